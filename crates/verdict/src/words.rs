//! The verdict in plain words.

use std::collections::BTreeSet;

use fabric_measure::phrases::{breach, counted, listed, listed_briefly};
use fabric_measure::{Figure, MetricKey, show};
use serde::Serialize;

use super::gap::MIN_SEEDS_IF_SURE;
use super::lead::Lead;
use super::{
    Assessment, CONFIDENCE, Certainty, Gap, Grade, RelativeRank, RequirementStatus, RunResult,
    SchemeResult, Termination, Verdict, basis, drawback, on_sale, queue_limit, watchdog,
};
use crate::marks::{is_estimate, with_sign};
use crate::scheme_words::{all_requirements, caveats, lacks, name_seeds};

/// What the ranking counts as lost, in the words of a sentence.
pub const LOSSES: &str = "reads, flows and iterations";

/// The verdict's words, divided by what they are about. Each is one or two short sentences.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Statements {
    /// Which scheme comes first, and whether it meets the requirements.
    pub answer: String,
    /// What the leader loses to a rival, if that outweighs what it gains.
    pub drawback: Option<String>,
    /// Whether the leader can be bought, and if not, the best scheme that can.
    pub on_sale: Option<String>,
    /// A warning that the figures were shaped by a queue limit at which real switches drop packets.
    pub queue_limit: Option<String>,
    /// Which engine the figures came from, unless every packet was simulated.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub basis: Option<String>,
    /// How sure the first place is.
    pub certainty: String,
    /// A warning that the figures were shaped by a watchdog which no switch has.
    pub caution: Option<String>,
}

pub(super) fn fill_in(verdict: &mut Verdict, runs: &[RunResult]) {
    let [answer, mut certainty] = match verdict.leader() {
        Some(leader) => [who_leads(verdict, leader), how_sure(verdict, leader)],
        None => no_ranking(verdict),
    };
    if let Some(sentence) = verdict.auto_seeds.as_ref().and_then(|it| it.sentence()) {
        certainty += &format!(" {sentence}");
    }
    let drawback = verdict.leader().and_then(|leader| drawback::sentence(verdict, leader));
    let on_sale = on_sale::statement(verdict, runs);
    let queue_limit = queue_limit::statement(&verdict.schemes);
    let basis = basis::statement(runs);
    let caution = watchdog::caution(&verdict.schemes);
    let paragraph = |first: &String, more: &[&Option<String>]| {
        more.iter().copied().flatten().fold(first.clone(), |text, next| text + " " + next)
    };
    verdict.sentences = [
        paragraph(&answer, &[&drawback, &on_sale, &queue_limit]),
        paragraph(&certainty, &[&basis, &caution]),
    ];
    verdict.statements =
        Statements { answer, drawback, on_sale, queue_limit, basis, certainty, caution };
    verdict.notes = notes(verdict, runs);
    let leader = verdict.leader().map(|leader| leader.scheme.clone()).unwrap_or_default();
    for result in &mut verdict.schemes {
        result.why = why(result, &leader, runs);
    }
}

fn no_ranking(verdict: &Verdict) -> [String; 2] {
    let reasons = [
        (Grade::Deadlocked, "deadlocked, and a scheme that deadlocks fails"),
        (
            Grade::Refused,
            "could not be run within `watchdog.bound`, which is too tight for this load",
        ),
        (
            Grade::InvariantViolated,
            "broke an invariant of the model, which is a bug of the simulator or of a plug-in",
        ),
        (Grade::Interrupted, "had not run to the end, and only a finished run is ranked"),
    ];
    let mut reasons: Vec<_> = (reasons.iter())
        .filter_map(|(grade, what)| Some(format!("{} {what}", graded(verdict, *grade)?)))
        .collect();
    if verdict.schemes.iter().any(|result| result.grade <= Grade::Fails) {
        reasons.insert(0, "the schemes finished no seed in common, so nothing is paired".into());
    }
    let reasons = if reasons.is_empty() { "nothing was run".into() } else { reasons.join("; ") };
    ["No scheme can be recommended.".to_owned(), format!("No scheme is ranked, because {reasons}.")]
}

fn graded(verdict: &Verdict, grade: Grade) -> Option<String> {
    let schemes = verdict.schemes.iter().filter(|result| result.grade == grade);
    listed_briefly(schemes.map(|result| &result.scheme))
}

fn who_leads(verdict: &Verdict, leader: &SchemeResult) -> String {
    let scheme = &leader.scheme;
    let all = all_requirements(leader.requirements.len());
    let passing = verdict.passing().count();
    let ranked = || verdict.schemes.iter().filter(|it| it.rank.is_some());
    let has_missing_seeds = ranked().any(|it| !it.missing_seeds.is_empty());
    let is_chosen = verdict.certainty == Certainty::Clear
        && verdict.rivals().all(|(_, lead)| !lead.rival_delivers_more)
        && ranked().all(|it| it.lossless_queues_at_limit == 0)
        && leader.grade == Grade::Passes
        && leader.hardware.as_ref().is_none_or(|it| it.is_on_sale() && it.beyond_chip.is_empty());
    let subject = if is_chosen { format!("Choose {scheme}: it") } else { scheme.clone() };
    let none = no_scheme(verdict, leader);
    let is_alone = verdict.certainty == Certainty::Unopposed;
    let first = first_place(verdict, leader);
    let closest = if is_first_within_error(verdict) { "may come closest" } else { "comes closest" };
    let claim = match (shortfalls(leader), leader.requirements.is_empty()) {
        (None, _) if leader.grade == Grade::Unsure => {
            let unsure = basis::unsure_titles(leader).unwrap_or_default();
            let place = if is_alone { String::new() } else { format!(" {first} and") };
            let why = basis::gap_of(leader).map(|it| format!(", because {it}")).unwrap_or_default();
            format!("{scheme}{place} fails no requirement, but is unsure on {unsure}{why}")
        }
        (None, _) if leader.grade == Grade::Unconfirmed && is_alone => {
            format!("{scheme} has failed nothing so far, but {}", lacks(leader))
        }
        (None, _) if leader.grade == Grade::Unconfirmed => {
            not_on_every_seed(verdict, leader, &lacks(leader))
        }
        (Some(missed), _) if is_alone && leader.shortfalls().count() > 2 => {
            format!("{scheme} fails {missed} requirements")
        }
        (Some(missed), _) if is_alone => format!("{scheme} fails {missed}"),
        (Some(missed), _) if has_missing_seeds => {
            not_on_every_seed(verdict, leader, &format!("fails {missed}"))
        }
        (Some(missed), _) if graded(verdict, Grade::Unsure).is_some() => {
            let unsure = graded(verdict, Grade::Unsure).unwrap_or_default();
            format!(
                "{none} is known to meet {all}, though {unsure} may. {scheme} {first}, but fails {missed}"
            )
        }
        (Some(missed), _) => match nearer_rivals(verdict) {
            Some(rivals) => {
                format!("{none} meets {all}. {scheme} meets the most, but fails {missed}. {rivals}")
            }
            None => format!("{none} meets {all}. {scheme} {closest}, but fails {missed}"),
        },
        (None, true) => without_requirements(verdict, leader, &subject),
        (None, false) if leader.grade == Grade::Fails => {
            let place = if is_alone { String::new() } else { format!(" {first} and") };
            let caveats = caveats(leader).unwrap_or_default();
            return format!("{scheme}{place} misses no limit, but fails because it {caveats}.");
        }
        (None, false) if is_alone => format!("{scheme} meets {all}"),
        (None, false)
            if passing == 1
                && ranked().any(|it| matches!(it.grade, Grade::Unconfirmed | Grade::Unsure)) =>
        {
            format!("{scheme} is the only scheme that is known to meet {all}")
        }
        (None, false) if passing == 1 => format!("{subject} alone meets {all}"),
        (None, false) => format!("{subject} {first} of the {passing} schemes that meet {all}"),
    };
    with_reservations(claim, leader)
}

/// Ends the `claim` about a `leader`, and adds what it leaves out.
fn with_reservations(claim: String, leader: &SchemeResult) -> String {
    let claim = match basis::unsure_titles(leader) {
        Some(unsure) if leader.shortfalls().next().is_some() && leader.mark_counts().unsure > 0 => {
            format!("{claim}. It is unsure on {unsure}")
        }
        _ => claim,
    };
    match caveats(leader) {
        Some(caveats) => format!("{claim}. Note that {} {caveats}.", leader.scheme),
        None => format!("{claim}."),
    }
}

/// The answer if no requirements are stated. The `subject` names the `leader`.
fn without_requirements(verdict: &Verdict, leader: &SchemeResult, subject: &str) -> String {
    let (scheme, is_alone) = (&leader.scheme, verdict.certainty == Certainty::Unopposed);
    let judged = || verdict.schemes.iter().filter(|it| it.grade <= Grade::Fails);
    match judged().filter(|it| it.missing_seeds.is_empty()).count() {
        _ if !leader.missing_seeds.is_empty() => not_on_every_seed(verdict, leader, &lacks(leader)),
        _ if is_alone && leader.undelivered > 0 => {
            format!("{scheme} did not finish its load, and no requirements are stated")
        }
        _ if is_alone => format!("{scheme} finished, and no requirements are stated"),
        1 if judged().count() > 1 => {
            format!(
                "{scheme} is the only ranked scheme with a result on each seed on which one failed"
            )
        }
        1 if leader.undelivered > 0 => {
            format!("{scheme} did not finish its load, but it alone had no deadlock")
        }
        1 => format!("{subject} alone finished without a deadlock"),
        count => {
            format!(
                "{subject} {} of {}",
                first_place(verdict, leader),
                field_and_rule(verdict, count)
            )
        }
    }
}

/// Says that the leader is first, alone or with its nearest rival, in words that follow "it".
fn first_place(verdict: &Verdict, leader: &SchemeResult) -> String {
    let is_tied = |rival: &&SchemeResult| {
        (rival.rank, rival.grade) == (Some(2), leader.grade)
            && rival.shortfalls().next().is_none()
            && rival.broken_promises == leader.broken_promises
            && !lost_more(rival)
            && rival.gaps.iter().all(|gap| gap.lead == RelativeRank::Tied)
    };
    match verdict.schemes.iter().find(is_tied) {
        Some(rival) => format!("ties with {} for first", rival.scheme),
        None if is_first_within_error(verdict) => "may rank first".to_owned(),
        None => "ranks first".to_owned(),
    }
}

/// Whether the intervals of estimates overlap on all that the leader has over some rival.
fn is_first_within_error(verdict: &Verdict) -> bool {
    verdict.rivals().any(|(_, lead)| lead.is_within_error())
}

/// Among which of the `passing` schemes the leader is first and by what, if there are no requirements.
fn field_and_rule(verdict: &Verdict, passing: usize) -> String {
    let rule = "when fast, fair and free of pauses count equally";
    match verdict.rivals().filter(|(_, lead)| !lead.is_by_losses()).count() {
        level if level == verdict.rivals().count() => format!("{passing} schemes {rule}"),
        0 => format!("{passing} schemes, because it lost the fewest {LOSSES}"),
        level => format!("the {} schemes that lost the fewest {LOSSES}, {rule}", level + 1),
    }
}

/// The subject of a sentence that says that no scheme passes. It leaves out those that rank behind the
/// `leader` only because of their losses.
fn no_scheme(verdict: &Verdict, leader: &SchemeResult) -> String {
    let mut leads = verdict.rivals().map(|(_, lead)| lead);
    match leads.find(|it| it.is_by_losses() && it.rivals_key.misses <= it.leaders_key.misses) {
        Some(_) if leader.undelivered == 0 => "No scheme that delivers every message".to_owned(),
        Some(lead) if lead.leaders_key.losses == 0.0 => {
            "No scheme that keeps within the allowed losses".to_owned()
        }
        Some(_) => format!("No scheme that loses the fewest {LOSSES}"),
        None => "No scheme".to_owned(),
    }
}

/// Whether `rival` ranks behind the leader for what it lost.
fn lost_more(rival: &SchemeResult) -> bool {
    rival.lead.as_ref().is_some_and(Lead::is_by_losses)
}

/// The answer if the leader does not pass, and some scheme lacks a seed on which another failed. The
/// `reservation` says why the leader does not pass.
fn not_on_every_seed(verdict: &Verdict, leader: &SchemeResult, reservation: &str) -> String {
    let goal = match leader.requirements.len() {
        0 => "run to the end".to_owned(),
        count => format!("meet {}", all_requirements(count)),
    };
    let passing = verdict.schemes.iter().filter(|it| it.grade == Grade::Passes && !lost_more(it));
    let passing = Vec::from_iter(passing.map(|it| &it.scheme));
    let verb = if passing.len() > 1 { "are" } else { "is" };
    let subject = listed_briefly(passing).unwrap_or_else(|| no_scheme(verdict, leader));
    format!(
        "{subject} {verb} known to {goal} on every seed. {} ranks first on the seeds that it shares \
         with each rival, but {reservation}",
        leader.scheme
    )
}

/// Counting requirements can put first a scheme that misses one of them by far.
fn nearer_rivals(verdict: &Verdict) -> Option<String> {
    let misses_more_by_less = |Lead { leaders_key, rivals_key, .. }: &Lead| {
        rivals_key.misses > leaders_key.misses && rivals_key.distance < leaders_key.distance
    };
    // The key counts an unsure requirement by its estimate, which a sentence must not call a miss.
    let is_sure = |result: &SchemeResult| result.mark_counts().unsure == 0;
    verdict.leader().filter(|it| is_sure(it))?;
    let rivals = verdict.rivals().filter(|(it, lead)| is_sure(it) && misses_more_by_less(lead));
    let rivals = Vec::from_iter(rivals.map(|(rival, _)| rival));
    let verb = if rivals.len() == 1 { "fails" } else { "fail" };
    let names = listed_briefly(rivals.iter().map(|rival| &rival.scheme))?;
    Some(format!("{names} {verb} more of them, but by less in total"))
}

/// One requirement with its figure, two by their names, or else their number. The scheme's `why`
/// has them all in full.
fn shortfalls(result: &SchemeResult) -> Option<String> {
    match &Vec::from_iter(result.shortfalls())[..] {
        [] => None,
        [only] => Some(missed(only)),
        both @ [_, _] => listed(both.iter().map(|it| it.requirement.key().title())),
        many => Some(format!("{} of the {}", many.len(), result.requirements.len())),
    }
}

fn missed(assessment: &Assessment) -> String {
    let metric = assessment.requirement.metric;
    let figure = match (assessment.status, assessment.worst) {
        (RequirementStatus::Fail, Some(Figure(worst))) => {
            let figure = with_sign(show(metric.unit(), worst), is_estimate(&assessment.source));
            let seed = if assessment.seeds > 1 { " on its worst seed" } else { "" };
            figure + seed + &assessment.source.remark(metric)
        }
        _ => "not measured".to_owned(),
    };
    format!("{} ({figure})", assessment.title())
}

fn how_sure(verdict: &Verdict, leader: &SchemeResult) -> String {
    let mut deciding = verdict.rivals().filter(|(_, lead)| lead.certainty == verdict.certainty);
    let Some((rival, lead)) = deciding.next() else {
        return without_rivals(verdict);
    };
    let seeds = counted(lead.seeds as u64, "seed");
    let confidence = format!("Over {seeds}, with {:.0}% confidence", 100.0 * CONFIDENCE);
    let evidence = |counts| against(leader, rival, lead, counts);
    let too_few = match lead.seeds {
        ..MIN_SEEDS_IF_SURE => format!(": no lead is sure on fewer than {MIN_SEEDS_IF_SURE}"),
        _ => String::new(),
    };
    let (scheme, is_sure): (_, fn(&Gap) -> bool) = (&leader.scheme, |gap| gap.is_sure);
    match verdict.certainty {
        Certainty::QuickLook => {
            format!("This is one seed: a quick look, in which {}.", evidence(Gap::is_difference))
        }
        Certainty::TooClose => {
            let close = [rival].into_iter().chain(deciding.map(|(rival, _)| rival));
            let close = Vec::from_iter(close.map(|rival| &rival.scheme));
            let names = listed_briefly(&close).unwrap_or_default();
            match close.len() {
                1 => format!("Over {seeds}, {scheme} and {names} are too close to call{too_few}."),
                _ => format!(
                    "Over {seeds}, {scheme} is too close to call against each of {names}{too_few}."
                ),
            }
        }
        Certainty::Unsure => {
            let evidence = match lead.is_wide_on_every_seed() {
                true => evidence(|gap| gap.is_wide_on_every_seed),
                false => format!("{scheme} has a better score than {}", rival.scheme),
            };
            format!("On each of {seeds}, {evidence}. Their order is not sure, though{too_few}.")
        }
        Certainty::TradeOff => format!("{confidence}, it is a trade-off: {}.", evidence(is_sure)),
        _ if lead.gaps.iter().chain([&lead.losses]).any(is_sure) => {
            format!("{confidence}, {}.", evidence(is_sure))
        }
        _ => format!("That is over {seeds}, and {}.", evidence(is_sure)),
    }
}

/// How sure a first place is if no ranked rival decides that.
fn without_rivals(verdict: &Verdict) -> String {
    let alone = "there is no other scheme to compare it with";
    match (verdict.seeds.len(), graded(verdict, Grade::Deadlocked)) {
        (1, Some(others)) => {
            format!("This is one seed: a quick look, in which {others} deadlocked.")
        }
        (1, None) => format!("This is one seed: a quick look, and {alone}."),
        (seeds, Some(others)) if verdict.certainty == Certainty::Unsure => {
            format!(
                "That is over {seeds} seeds, and {others} deadlocked, though on too few to rule out luck."
            )
        }
        (seeds, Some(others)) => format!("That is over {seeds} seeds, and {others} deadlocked."),
        (seeds, None) => format!("That is over {seeds} seeds, and {alone}."),
    }
}

/// What sets two schemes apart, from the gaps that `counts` accepts.
fn against(
    leader: &SchemeResult,
    rival: &SchemeResult,
    lead: &Lead,
    counts: fn(&Gap) -> bool,
) -> String {
    let metrics = |side| {
        let is_named = |gap: &&Gap| gap.lead == side && counts(gap);
        let losses = Some(&lead.losses).filter(is_named).map(|_| "losses".to_owned());
        let is_objected = |key: &MetricKey| lead.objections.iter().any(|(it, _)| it == key);
        let others = lead.gaps.iter().filter(is_named).map(Gap::key);
        let others = others.filter(|key| !is_objected(key)).map(|key| key.title());
        let objections = lead.objections.iter().filter(|(_, it)| *it == side);
        let objections = objections.map(|(key, _)| key.title());
        listed_briefly(losses.into_iter().chain(objections).chain(others))
    };
    let (one, other) = (&leader.scheme, &rival.scheme);
    let figures = match (metrics(RelativeRank::Behind), metrics(RelativeRank::Ahead)) {
        (Some(won), Some(lost)) => {
            Some(format!("{one} beats {other} on {won}, but loses on {lost}"))
        }
        (Some(won), None) => Some(format!("{one} beats {other} on {won}")),
        (None, Some(lost)) => Some(format!("{one} loses to {other} on {lost}")),
        (None, None) => None,
    };
    let broke =
        listed(rival.broken_promises.difference(&leader.broken_promises).map(|it| breach(it)));
    match (figures, broke) {
        (Some(figures), Some(broke)) => format!("{figures}, and {other} {broke}"),
        (None, Some(broke)) => format!("{other} {broke}"),
        (Some(figures), None) => figures,
        (None, None) if lead.gaps.iter().any(|gap| gap.is_within_error) => {
            format!("the intervals of the estimates do not set {one} apart from {other}")
        }
        (None, None) => format!("no figure sets {one} apart from {other}"),
    }
}

fn why(result: &SchemeResult, leader: &str, runs: &[RunResult]) -> Vec<String> {
    if result.grade == Grade::Interrupted {
        return vec!["It has not run to the end, so it is not ranked.".to_owned()];
    }
    let mut why = Vec::new();
    let own = || runs.iter().filter(|run| run.scheme == result.scheme);
    let refused = own().filter(|run| run.termination == Termination::Refused);
    if let Some(seeds) = name_seeds(refused.map(|run| run.seed)) {
        return vec![format!(
            "On {seeds} a pause exceeded `watchdog.bound`, which is too tight for this load, so it \
             is not ranked. `describe` names a bound that holds under the lossless watchdog."
        )];
    }
    let violated = own().filter(|run| run.termination == Termination::InvariantViolated);
    if let Some(seeds) = name_seeds(violated.map(|run| run.seed)) {
        return vec![format!(
            "On {seeds} it broke an invariant of the model, so it is not ranked. That is a bug of the \
             simulator or of a plug-in."
        )];
    }
    if !result.missing_seeds.is_empty() {
        why.push(format!("It {}.", lacks(result)));
    }
    let deadlocks = [
        (Termination::Stuck, "The fabric stopped for good"),
        (Termination::Finished, "A watchdog had to break a deadlock"),
    ];
    for (termination, what) in deadlocks {
        let struck = own().filter(|run| run.termination == termination && run.has_deadlocked());
        let seeds = name_seeds(struck.map(|run| run.seed));
        why.extend(seeds.map(|seeds| format!("{what} on {seeds}, so it fails.")));
    }
    why.extend(listed(result.shortfalls().map(missed)).map(|it| format!("It fails {it}.")));
    why.extend(basis::why_unsure(result));
    why.extend(caveats(result).map(|caveats| format!("It {caveats}.")));
    why.extend(result.lead.as_ref().filter(|lead| lead.is_by_losses()).map(|lead| {
        let verb = if lead.losses.is_within_error { "may lose" } else { "lost" };
        format!("It {verb} more {LOSSES} than {leader}.")
    }));
    for (lead, side) in [(RelativeRank::Behind, "behind"), (RelativeRank::Ahead, "ahead of")] {
        let gaps = result.gaps.iter().filter(|gap| gap.lead == lead && !gap.is_within_error);
        let (sure, unsure): (Vec<_>, Vec<_>) = gaps.partition(|gap| gap.is_sure);
        for (gaps, verb) in [(sure, "is"), (unsure, "may be")] {
            let metrics = listed(gaps.iter().map(|gap| gap.key().title()));
            why.extend(metrics.map(|metrics| format!("It {verb} {side} {leader} on {metrics}.")));
        }
    }
    why
}

fn notes(verdict: &Verdict, runs: &[RunResult]) -> Vec<String> {
    let mut notes = Vec::new();
    for result in &verdict.schemes {
        let scheme = &result.scheme;
        let own = runs.iter().filter(|run| run.scheme == *scheme);
        let ended_by = |termination| {
            name_seeds(own.clone().filter(|run| run.termination == termination).map(|it| it.seed))
        };
        notes.extend(ended_by(Termination::Stopped).map(|seeds| {
            format!("{scheme} was stopped before the end on {seeds}, as its scenario asks, so it is not ranked.")
        }));
        notes.extend(ended_by(Termination::Interrupted).map(|seeds| {
            format!("{scheme} has not run to the end on {seeds}, which counts for nothing here.")
        }));
        if let Some(auto_seeds) = &verdict.auto_seeds {
            let has_fewer = verdict.schemes.iter().any(|it| it.seeds.len() > result.seeds.len());
            if has_fewer && result.rank.is_some() {
                let seeds = counted(result.seeds.len() as u64, "seed");
                notes.push(match auto_seeds.open.contains(scheme) {
                    true => format!("{scheme} has only {seeds}, and is compared on those."),
                    false if auto_seeds.unsure.contains(scheme) => {
                        format!("{scheme} failed within {seeds}, so it got no more.")
                    }
                    false => format!(
                        "The place of {scheme} was settled after {seeds}, so it got no more."
                    ),
                });
            }
            continue;
        }
        let unshared = result.seeds.iter().filter(|seed| !verdict.seeds.contains(seed));
        notes.extend(result.rank.and(name_seeds(unshared.copied())).map(|seeds| {
            format!(
                "Not every scheme finished {seeds}, so there {scheme} is held to the \
                 requirements, but compared only with those that did."
            )
        }));
    }
    notes.extend(unplaced(verdict));
    notes.extend(super::out_of_reach::notes(verdict));
    notes.extend(unmeasurable(verdict));
    notes.extend(note_on_unfinished(verdict));
    notes.extend(freed(verdict, runs));
    notes.extend(watchdog::notes(&verdict.schemes));
    notes.extend(queue_limit::note(&verdict.schemes));
    notes.extend(note_on_pfc(&verdict.schemes));
    notes.extend(sameness(verdict, runs));
    notes
}

/// Names the schemes that have results, but that the ranking has left out.
fn unplaced(verdict: &Verdict) -> Option<String> {
    verdict.leader()?;
    let left_out =
        verdict.schemes.iter().filter(|it| it.grade <= Grade::Fails && it.rank.is_none());
    let schemes = listed(left_out.map(|it| &it.scheme))?;
    Some(format!(
        "There is no rank for {schemes}, whose seeds put the other schemes in another order than \
         theirs do. Run every scheme on the same seeds."
    ))
}

/// What must be said if schemes were compared on what did finish.
fn note_on_unfinished(verdict: &Verdict) -> Option<String> {
    let keys = BTreeSet::from_iter(verdict.rivals().flat_map(|(_, lead)| &lead.of_finished));
    let titles = listed(keys.into_iter().map(MetricKey::title))?;
    Some(format!(
        "Schemes that did not finish the load are compared on what did finish, for {titles}."
    ))
}

/// What must be said if schemes with PFC and schemes without it are ranked together.
fn note_on_pfc(results: &[SchemeResult]) -> Option<String> {
    let ranked = || results.iter().filter(|result| result.rank.is_some());
    let without = listed(ranked().filter(|it| it.is_pfc_off).map(|it| &it.scheme))?;
    ranked().any(|result| !result.is_pfc_off).then(|| {
        format!(
            "PFC is off under {without}, where packets are trimmed or dropped and never paused. \
             That counts as free of pauses. Drops and trims count only through the time that they \
             cost, or a requirement that names them."
        )
    })
}

/// Says that the loads with these `tags` have hosts in one scale-up domain, lest their passes be credited to a scheme.
/// A read or a write may use only some of its load's servers, so those hosts need not have sent each other anything.
pub fn note_on_domains(tags: &BTreeSet<String>) -> Option<String> {
    let loads = listed_briefly(tags.iter().map(|tag| format!("`{tag}`")))?;
    Some(format!(
        "Between hosts that share a scale-up domain, any messages of {loads} stay off the network, \
         and so do not test it or the scheme."
    ))
}

/// A scenario keeps its requirements when `--flows` replaces the loads that they were about.
fn unmeasurable(verdict: &Verdict) -> Option<String> {
    let assessments = || verdict.schemes.iter().flat_map(|result| &result.requirements);
    let metrics = verdict.leader()?.requirements.iter().map(|it| it.requirement.key());
    let is_absent = |key: &MetricKey| {
        assessments().all(|it| it.requirement.key() != *key || it.worst.is_none())
    };
    let absent: Vec<_> = metrics.filter(is_absent).collect();
    let titles = listed(absent.iter().map(MetricKey::title))?;
    let flags = absent.iter().map(|key| format!("--set requirements.{key}=any"));
    let flags = Vec::from_iter(flags).join(" ");
    Some(format!("No run of this load has a figure for {titles}. To judge without, add `{flags}`."))
}

/// Lest "deadlocked" be read as a run that never ended.
fn freed(verdict: &Verdict, runs: &[RunResult]) -> Option<String> {
    let was_freed = |result: &&SchemeResult| {
        let mut own = runs.iter().filter(|run| run.scheme == result.scheme);
        result.grade == Grade::Deadlocked && own.all(|run| run.termination != Termination::Stuck)
    };
    let schemes = listed(verdict.schemes.iter().filter(was_freed).map(|it| &it.scheme))?;
    Some(format!(
        "A watchdog broke every deadlock of {schemes}, and the runs finished. That still fails, \
         because switches that can be bought break a deadlock by dropping packets."
    ))
}

fn sameness(verdict: &Verdict, runs: &[RunResult]) -> Option<String> {
    let is_alike = |result: &SchemeResult| {
        let own = runs.iter().filter(|run| run.scheme == result.scheme);
        let compared = Vec::from_iter(own.filter(|run| verdict.seeds.contains(&run.seed)));
        let metrics = verdict.schemes.iter().flat_map(|it| &it.gaps).map(|gap| gap.key());
        let figures =
            |run: &RunResult| Vec::from_iter(metrics.clone().map(|it| run.metrics.get(it)));
        compared.array_windows().all(|[a, b]| figures(a) == figures(b))
    };
    let ranked = || verdict.schemes.iter().filter(|result| result.rank.is_some());
    (verdict.seeds.len() > 1 && ranked().count() > 1 && ranked().all(is_alike)).then(|| {
        format!(
            "These {} all gave the same figures, so they say no more than one seed does. Another \
             seed may still differ, as when two hashes collide.",
            counted(verdict.seeds.len() as u64, "seed")
        )
    })
}

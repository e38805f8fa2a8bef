//! Turns the trials of a search into its advice.

use fabric_config::export::{Omission, omissions};
use fabric_config::rounding::Rounding;
use fabric_measure::phrases::counted;
use fabric_records::PathRecords;
use fabric_verdict::advice::{
    self, Advice, AdvisedChange, ChangeClass, Configuration, Confirmation, Evaluation, Gain,
    Impossibility, NotExported, Outcome, Premises, StressTest, Worth,
};
use itertools::Itertools;

use super::candidate::Candidate;
use super::driver::{Driver, Reason};
use super::lost_tail::can_aim_at_last_packets;
use super::trials::{Trial, TrialId, Trials};
use super::{Advised, scenario_file};
use crate::changes::{Catalogue, Change, Class, Difference};
use crate::{Error, MeasuredRun, SearchRuns};

/// What a search came to.
pub(super) enum Conclusion {
    Meets { id: TrialId, confirmation: Confirmation, stress_tests: Vec<StressTest> },
    Impossible(Vec<Impossibility>),
    NotFound(Reason),
}

/// Of the search's runs, `reused_runs` were found done.
pub(super) fn of(mut driver: Driver, conclusion: Conclusion, reused_runs: u64) -> Advised {
    let best = conclusion.best(&driver);
    let advice = advice(&mut driver, conclusion, reused_runs);
    let Driver { trials, baselines, confirmer, .. } = driver;
    // The seed draws the load, so the same load needs the same seed.
    let job = trials.job(best.unwrap_or(baselines[0]), trials.first_seed);
    let scenario = format!("{}\n{}", header(&advice), scenario_file::shortened(&job));
    let warnings = trials.warnings(best, confirmer.next_seed);
    Advised { advice, scenario, files: job.files, warnings }
}

impl Conclusion {
    /// The trial that the advice is about, unless none has been run.
    fn best(&self, driver: &Driver) -> Option<TrialId> {
        match *self {
            Self::Meets { id, .. } | Self::NotFound(Reason::Unconfirmed(id)) => Some(id),
            Self::NotFound(Reason::UnderWay) => driver.best_pass().or_else(|| driver.trials.best()),
            Self::NotFound(_) | Self::Impossible(_) => driver.trials.best(),
        }
    }
}

/// The advice of a search that has come to this `conclusion`, which may be an interim one.
pub(super) fn advice(driver: &mut Driver, conclusion: Conclusion, reused_runs: u64) -> Advice {
    let (outcome, open_purchases) = match conclusion {
        Conclusion::Meets { id, .. } => (Outcome::Meets, driver.open_purchases(id)),
        Conclusion::NotFound(_) => (Outcome::NotFound, 0),
        Conclusion::Impossible(_) => (Outcome::Impossible, 0),
    };
    let best = conclusion.best(driver);
    let Driver { trials, baselines, confirmer, .. } = driver;
    let mut search_seeds = trials.search_seeds.clone();
    search_seeds.sort_unstable();
    let written = best.unwrap_or(baselines[0]);
    let mut advice = Advice {
        outcome,
        headline: String::new(),
        runs: trials.used() - reused_runs,
        reused_runs,
        budget: trials.budget,
        scenario: trials[written].candidate.scenario.name().to_owned(),
        premises: premises(trials, written),
        currency: trials[written].candidate.scenario.currency().cloned(),
        requirements: trials.goal.requirements.clone(),
        search_seeds,
        first_unused_seed: confirmer.next_seed,
        baselines: baselines.iter().filter_map(|&id| trials[id].result.clone()).collect(),
        best: best.map(|id| configuration(trials, id, baselines)),
        impossible: Vec::new(),
        trials: listed_trials(trials),
        notes: notes(trials, written, &conclusion),
    };
    advice.notes.splice(..0, trials.note_on_domains([written], confirmer.next_seed));
    let stopped = trials.tried().filter(|(_, trial)| trial.was_stopped_by_until()).count();
    if stopped > 0 && (outcome != Outcome::Meets || !trials[written].candidate.changes.is_empty()) {
        let candidates = counted(stopped as u64, "candidate");
        advice.notes.insert(0, format!(
            "`until` stopped runs of {candidates}, which may pass. Give a later time, or none, to judge them."
        ));
    }
    if let Conclusion::Meets { confirmation, .. } = &conclusion
        && let (done, promised) =
            (confirmation.result.seeds.len(), confirmer.seeds_promised(trials))
        && (done as u64) < promised
    {
        advice.notes.insert(0, format!(
            "The budget allowed only {done} of the {promised} fresh seeds that an answer should pass, so it \
             may be lucky. Give a larger --budget with the same --out to go on."
        ));
    }
    if open_purchases > 0 {
        let purchases = counted(open_purchases as u64, "cheaper purchase");
        advice.notes.insert(0, format!(
            "The budget did not allow a full search of the settings on {purchases}. Give a larger \
             --budget with the same --out before you buy."
        ));
    }
    match (conclusion, &mut advice.best) {
        (Conclusion::Meets { confirmation, stress_tests, .. }, Some(best)) => {
            best.confirmation = Some(confirmation);
            best.stress_tests = stress_tests;
        }
        (Conclusion::Impossible(impossible), _) => advice.impossible = impossible,
        _ => {}
    }
    advice.headline = advice.write_headline();
    advice
}

fn premises(trials: &Trials, id: TrialId) -> Premises {
    let candidate = &trials[id].candidate;
    let experiment = candidate.scenario.build(candidate.label(), trials.first_seed);
    experiment.map(|it| Premises::of(candidate.label(), &it)).unwrap_or_default()
}

fn configuration(trials: &mut Trials, id: TrialId, baselines: &[TrialId]) -> Configuration {
    let worths = (0..trials[id].candidate.changes.len()).map(|it| worth(trials, id, it));
    let worths = Vec::from_iter(worths);
    let candidate = &trials[id].candidate;
    let catalogue = &trials.catalogues[candidate.scheme];
    let changes = with_side_effects(catalogue, candidate);
    let advised = |(change, worth): (&Change, Worth)| AdvisedChange {
        title: change.title.clone(),
        sets: change.overrides.iter().map(|(key, value)| format!("{key}={value}")).collect(),
        class: match change.class {
            Class::Setting => ChangeClass::Setting,
            Class::Placement => ChangeClass::Placement,
            Class::Hardware => ChangeClass::Hardware,
        },
        price: change.price,
        special_hardware: change.special_hardware.clone(),
        worth,
    };
    Configuration {
        scheme: candidate.label().to_owned(),
        hardware: trials[id].hardware(),
        changes: changes.iter().zip(worths).map(advised).collect(),
        pinned: catalogue.changed_by_pins(),
        price: changes.iter().filter_map(|it| it.price).reduce(|a, b| a + b),
        roundings: candidate.roundings.iter().map(Rounding::to_string).collect(),
        not_exported: not_exported(&trials[id], trials.first_seed),
        result: trials[id].result.clone().expect("the best trial has been run"),
        gain: (!changes.is_empty())
            .then(|| on_shared_seeds(trials, [baselines[candidate.scheme], id]))
            .flatten()
            .map(|[before, after]| Gain { before, after }),
        confirmation: None,
        stress_tests: Vec::new(),
        failing_run: trials.failing_run(id),
    }
}

fn not_exported(trial: &Trial, seed: u64) -> Vec<NotExported> {
    let label = trial.candidate.label();
    let experiment = trial.candidate.scenario.build(label, seed);
    let omitted = experiment.map(|it| omissions(&it, label)).unwrap_or_default();
    let mut counts = trial.runs.values().map(|run| run.summary.watchdog);
    let has_watchdog_acted = counts.any(|it| it.releases + it.escapes > 0);
    let item = |Omission { settings, reason, is_lossless_watchdog }| NotExported {
        settings,
        reason,
        may_affect_results: !is_lossless_watchdog || has_watchdog_acted,
    };
    omitted.into_iter().map(item).collect()
}

/// The changes of the `candidate`, each with the further keys that it moves. With its roundings, these
/// are all of its differences from the scenario.
fn with_side_effects(catalogue: &Catalogue, candidate: &Candidate) -> Vec<Change> {
    let effects =
        |changes: &[Change]| catalogue.side_effects(&catalogue.load(changes).ok()?, changes).ok();
    let mut unlisted = effects(&candidate.changes).unwrap_or_default();
    // The candidate has set these back.
    unlisted.retain(|effect| !catalogue.is_pinned(&effect.key));
    let mut changes = catalogue.priced_together(&candidate.changes);
    for (position, change) in changes.iter_mut().enumerate() {
        // An effect belongs to the first change without which it is gone, or else to the last.
        let is_last = position + 1 == candidate.changes.len();
        let without = effects(&candidate.without(position));
        let alone = effects(change.parts()).unwrap_or_default();
        let is_own = |effect: &mut Difference| {
            is_last
                || alone.contains(effect)
                || without.as_ref().is_some_and(|it| !it.contains(effect))
        };
        let own = Vec::from_iter(unlisted.extract_if(.., is_own));
        // That a chip brings its own values needs no saying.
        if change.class != Class::Hardware && !own.is_empty() {
            let moves = own.iter().map(|it| format!("`{}` from {} to {}", it.key, it.from, it.to));
            change.title += &format!(", which moves {}", Vec::from_iter(moves).join(" and "));
        }
        change.overrides.extend(own.into_iter().map(|it| (it.key, it.to)));
    }
    changes
}

/// What the change at `position` of the trial `id` is worth. The driver has run the trial without
/// it already, to see whether it is needed.
fn worth(trials: &mut Trials, id: TrialId, position: usize) -> Worth {
    let (scheme, rest) = (trials[id].candidate.scheme, trials[id].candidate.without(position));
    let without = match trials.prepare(scheme, rest) {
        Ok(without) => without,
        Err(reason) => return Worth::Required { reason },
    };
    match on_shared_seeds(trials, [id, without]) {
        Some([with, without]) => Worth::Measured { with, without },
        None => Worth::Unmeasured,
    }
}

/// Judges `both` trials on the seeds on which each has had a full run, if there are any.
fn on_shared_seeds(trials: &Trials, both: [TrialId; 2]) -> Option<[Evaluation; 2]> {
    let is_shared = |&seed: &u64| both.iter().all(|&id| trials[id].has_full_run(seed));
    let seeds = Vec::from_iter(trials[both[0]].runs.keys().copied().filter(is_shared));
    (!seeds.is_empty()).then(|| both.map(|id| trials.evaluate(id, &seeds)))
}

/// If the best trial shares no seed with its scheme's baseline, runs the baseline on one, so that the advice can show
/// what the changes gain. That takes a run only if the budget has one left.
pub(super) fn pair_with_baseline(
    driver: &mut Driver,
    conclusion: &Conclusion,
    search_runs: &mut SearchRuns<'_>,
) -> Result<(), Error> {
    let Some(best) = conclusion.best(driver) else { return Ok(()) };
    let trials = &mut driver.trials;
    let baseline = driver.baselines[trials[best].candidate.scheme];
    let is_wanted = !matches!(conclusion, Conclusion::Impossible(_))
        && trials.remaining() > 0
        && on_shared_seeds(trials, [baseline, best]).is_none();
    match trials[best].runs.keys().find(|&&seed| trials[best].has_full_run(seed)) {
        Some(&seed) if is_wanted => {
            search_runs.announce("running the scenario as it is, on the same seed".to_owned());
            trials.run(search_runs, [(baseline, seed)])
        }
        _ => Ok(()),
    }
}

fn listed_trials(trials: &Trials) -> Vec<advice::Trial> {
    let mut listed = Vec::from_iter(trials.tried().filter_map(|(_, trial)| {
        Some(advice::Trial {
            changes: trial.candidate.changes.iter().map(|it| it.title.clone()).collect(),
            after_runs: trial.after_runs,
            has_estimate: trial.estimated_seed.is_some(),
            result: trial.result.clone()?,
        })
    }));
    listed.sort_by_key(|trial| trial.after_runs);
    listed
}

fn notes(trials: &Trials, best: TrialId, conclusion: &Conclusion) -> Vec<String> {
    let candidate = &trials[best].candidate;
    let mut notes = Vec::new();
    match conclusion {
        Conclusion::Meets { .. } => {
            let others = trials.tried().filter(|(_, it)| it.passes());
            let cheaper = others.filter(|(_, it)| it.expense() < trials[best].expense());
            if let Some((_, Trial { candidate, .. })) = cheaper.max_by_key(|(_, it)| it.runs.len()) {
                let titles = Vec::from_iter(candidate.changes.iter().map(|it| &it.title[..]));
                let with = if titles.is_empty() { "no change".into() } else { titles.join(" and ") };
                let scheme = candidate.label();
                notes.push(format!("With {with}, {scheme} is cheaper and failed on no seed, but it has less room and was not confirmed."));
            }
            notes.extend(losses_note(&trials[best]));
            notes.extend(survival_note(trials, best).or_else(|| unaimed_cuts_note(trials, best)));
            notes.extend(on_sale_note(trials, best));
            notes.extend(missing_price_note(&trials.catalogues[candidate.scheme], candidate));
        }
        Conclusion::NotFound(Reason::Unconfirmed(_)) => notes.push(
            "It failed on no seed, but the budget ended before it could be confirmed. Give a larger \
             --budget with the same --out to go on."
                .to_owned(),
        ),
        Conclusion::NotFound(Reason::OutOfBudget) if trials.budget == 0 => notes.push(
            "A budget of 0 checks only the bounds, and none of them rules a requirement out. Give a \
             larger --budget to search.".to_owned(),
        ),
        Conclusion::NotFound(Reason::OutOfBudget) => notes.push(
            "The budget ended the search, because any runs that are left were kept for confirming an \
             answer. Give a larger --budget with the same --out to go on.".to_owned(),
        ),
        Conclusion::NotFound(Reason::UnderWay) => return Vec::new(),
        Conclusion::NotFound(Reason::Exhausted) => {
            notes.push("The search ran out of changes to try, which is no proof that none would do.".to_owned());
        }
        Conclusion::NotFound(Reason::Unmeasurable(position)) => {
            let key = trials.goal.requirements[*position].key();
            return vec![format!(
                "The search stopped, because this scenario's load gives no `{key}`. Remove that \
                 requirement, or add a load that has such a figure."
            )];
        }
        Conclusion::Impossible(_) => notes.push(
            "The bound takes the packet size, and NCCL's algorithm, channels and buffers, as the \
             scenario has them, unless they are listed with --vary or in [advise]."
                .to_owned(),
        ),
    }
    if matches!(conclusion, Conclusion::NotFound(Reason::Exhausted | Reason::OutOfBudget)) {
        notes.extend(allowance_note(trials));
        notes.extend(unlisted_placements_note(&trials.catalogues[candidate.scheme]));
    }
    let mut changes = trials.catalogues.iter().flat_map(|catalogue| catalogue.changes());
    if !matches!(conclusion, Conclusion::Meets { .. })
        && changes.all(|it| it.class != Class::Hardware)
    {
        notes.push(
            "No other hardware was considered. List what could be bought with --vary or in [advise]."
                .to_owned(),
        );
    }
    let pinned = trials.catalogues[candidate.scheme].pinned();
    if !pinned.is_empty() {
        notes.push(format!("These were pinned, and not searched: {}.", pinned.join(", ")));
    }
    notes.extend(candidate.pinned_roundings.iter().map(|Rounding { key, from, to, reason }| {
        format!("`{key}` is pinned at {from}, but an export will make it {to}, because {reason}.")
    }));
    notes
}

/// Says how many messages an `answer` loses, if it loses any.
fn losses_note(answer: &Trial) -> Option<String> {
    let most = counted(Some(answer.most_undelivered()).filter(|&it| it > 0)?, "message");
    Some(format!("It leaves up to {most} undelivered on a seed."))
}

/// Warns that the cuts may have missed the worst moment, if none could be aimed at the last packets of the `answer`.
fn unaimed_cuts_note(trials: &Trials, answer: TrialId) -> Option<String> {
    let seed = trials[answer].runs.keys().find(|&&seed| trials.is_surveyed(answer, seed))?;
    let run = trials.uncut_run(answer, *seed);
    if run.busiest_link.is_none() || can_aim_at_last_packets(run) {
        return None;
    }
    let why = match run.summary.path_records {
        Some(PathRecords::Congested) => "Its packets take many paths",
        _ => "Its runs do not record every packet's path",
    };
    let timeout = trials[answer].candidate.timeouts.nic;
    Some(format!(
        "{why}, so no cut could be aimed at the last of a message. Losing that costs at least `nic.rto`, \
         which is {timeout}."
    ))
}

/// If the `answer` had to survive cuts, says what that rests on.
fn survival_note(trials: &Trials, answer: TrialId) -> Option<String> {
    let cuts = Some(&trials[answer].tried_cuts).filter(|it| !it.is_empty())?;
    let seeds = counted(cuts.iter().map(|&(seed, _)| seed).unique().count() as u64, "seed");
    Some(format!(
        "In all, it passed {} on {seeds}, and another may hurt more. A cut can take the last packet of a \
         message at any time. Each confirmed time or rate that this could move therefore includes one timeout.",
        counted(cuts.len() as u64, "simulated link failure")
    ))
}

/// If only its losses have ruled out some trial, says how to allow for them.
fn allowance_note(trials: &Trials) -> Option<String> {
    let fails_for_losses = |trial: &Trial| {
        let results = Vec::from_iter(trial.runs.values().map(MeasuredRun::result));
        !trial.passes() && Evaluation::of(&results, &trials.goal.requirements, true).passes
    };
    trials.tried().any(|(_, trial)| fails_for_losses(trial)).then(|| {
        "A configuration missed no limit, but is not known to deliver every message. To allow for losses, \
         give the scenario a limit on `undelivered`."
            .to_owned()
    })
}

/// If some loads were left where they are only because the user did not list them, says how to.
fn unlisted_placements_note(catalogue: &Catalogue) -> Option<String> {
    let keys = catalogue.unlisted_placements();
    let flags = Vec::from_iter(keys.iter().map(|key| format!("--vary {key}=packed,spread")));
    (!flags.is_empty()).then(|| {
        format!(
            "The hosts of storage and background traffic were not searched, because they are seldom \
             yours to choose. If they are, add `{}`.",
            flags.join(" ")
        )
    })
}

/// If the answer's scheme cannot be bought, says how to search only the schemes that can.
fn on_sale_note(trials: &Trials, best: TrialId) -> Option<String> {
    let baselines = trials.tried().map(|(_, it)| &it.candidate).filter(|it| it.changes.is_empty());
    let on_sale =
        Vec::from_iter(baselines.filter(|it| it.hardware.is_on_sale()).map(|it| it.label()));
    let best = &trials[best].candidate;
    let is_for_its_scheme = !best.hardware.is_on_sale() && !on_sale.contains(&best.label());
    (is_for_its_scheme && !on_sale.is_empty()).then(|| {
        format!("To search only schemes that can be bought, add --scheme {}.", on_sale.join(","))
    })
}

/// The comment at the top of `advised.toml`.
fn header(advice: &Advice) -> String {
    let mut lines = vec![format!("Written by `fabric-bench advise`. {}", advice.headline)];
    if let Some(best) = &advice.best {
        if advice.outcome != Outcome::Meets {
            let count = counted(best.changes.len() as u64, "change");
            lines
                .push(format!("This is the closest that was found: {} with {count}.", best.scheme));
        }
        lines.extend(
            best.changes.iter().map(|it| format!("- {} ({})", it.title, it.sets.join(" "))),
        );
        lines.extend(best.roundings.iter().map(|rounding| format!("- {rounding}")));
        lines.extend(best.export_sentence());
    }
    let seed = advice.first_unused_seed;
    lines.push(format!(
        "To check it on seeds that the search never used, add --seed {seed} --seeds 5."
    ));
    // A line break in a title would end the comment.
    lines.iter().map(|line| format!("# {}\n", line.replace(char::is_control, " "))).collect()
}

/// Warns of an answer that buys something, if only some of the listed hardware has a price.
fn missing_price_note(catalogue: &Catalogue, answer: &Candidate) -> Option<String> {
    let hardware = || catalogue.changes().iter().filter(|it| it.class == Class::Hardware);
    let bought = answer.purchase();
    hardware().find(|it| it.price.is_some() && !bought.is_empty())?;
    let title = &bought.iter().chain(hardware()).find(|it| it.price.is_none())?.title;
    Some(format!(
        "No price was given for {title}, so it was taken to be dear, and another purchase may be cheaper. \
         Give one in [advise]."
    ))
}

//! For each scheme, whether any queue overflowed and whether senders backed off in time. A few
//! schemes get sentences, and more of them get a row each.

use fabric_explain::{BackoffTiming, Incast};
use fabric_measure::phrases::{counted, listed};
use fabric_measure::text::{MAX_NAME_WIDTH, WIDTH, aligned, clipped, shortened};
use fabric_measure::units::Nanos;
use fabric_verdict::{Cause, Comparison, Grade, RequirementStatus, SchemeResult, Variant};
use itertools::Itertools;
use thousands::Separable;

use super::{Detail, by_importance};
use crate::render::answers::QUESTION;
use crate::render::backoffs;

/// With more schemes than this, not all have a column of figures, so each needs a row that says
/// how it fared.
const MAX_SCHEMES_IN_SENTENCES: usize = 3;

pub(super) fn lines(comparison: &Comparison, detail: Detail) -> Vec<String> {
    let schemes = Vec::from_iter(comparison.verdict.schemes.iter().filter_map(|result| {
        Some((result, comparison.variants.iter().find(|it| it.scheme == result.scheme)?))
    }));
    if schemes.len() > MAX_SCHEMES_IN_SENTENCES || !detail.has_answers_in_sentences {
        return table(comparison, &schemes, detail.scheme_rows);
    }
    let answers = schemes.iter().flat_map(|(_, variant)| {
        let start = format!("  {}: ", shortened(&variant.scheme, MAX_NAME_WIDTH));
        clipped(&start, &sentences(variant), detail.paragraph_lines)
    });
    let is_fluid = comparison.variants.iter().any(Variant::has_fluid_tables);
    let question = if is_fluid { format!("{QUESTION} (fluid model)") } else { QUESTION.to_owned() };
    [question].into_iter().chain(answers).collect()
}

fn sentences(variant: &Variant) -> String {
    if variant.measured().next().is_none() {
        return "It has not run far enough to write its records.".to_owned();
    }
    let overflow = match losses(variant) {
        [0, 0, 0] if queues_at_limit(variant) > 0 => format!(
            "A real switch would have overflowed, as {} reached the limit",
            counted(queues_at_limit(variant), "lossless queue")
        ),
        [0, 0, 0] if variant.has_fluid_tables() => "No overflow was seen".to_owned(),
        [0, 0, 0] => "No queue overflowed".to_owned(),
        [lossless, lossy, trimmed] => {
            let deeds = [
                (lossless, format!("dropped {}", counted(lossless, "lossless packet"))),
                (lossy, format!("dropped {}", counted(lossy, "lossy packet"))),
                (trimmed, format!("trimmed {}", counted(trimmed, "packet"))),
            ];
            let deeds = deeds.into_iter().filter(|(count, _)| *count > 0).map(|(_, deed)| deed);
            format!("Full queues {}", listed(deeds).unwrap_or_default())
        }
    };
    let over_seeds = match variant.measured().count() {
        1 => String::new(),
        seeds => format!(" over {seeds} seeds"),
    };
    format!("{overflow}{over_seeds}. {}", backoff_sentences(variant))
}

/// The lossless packets that overflow dropped, the lossy ones, and the packets that were trimmed.
fn losses(variant: &Variant) -> [u64; 3] {
    [
        variant.total(|run| run.losses_at_full_queues()[0]),
        variant.total(|run| run.losses_at_full_queues()[1]),
        variant.total(|run| run.losses_at_full_queues()[2]),
    ]
}

fn queues_at_limit(variant: &Variant) -> u64 {
    variant.congestion.lossless_queues_at_limit
}

fn count(variant: &Variant, timing: BackoffTiming) -> usize {
    variant.incast_sum(Some(timing), |it| it.incasts) as usize
}

fn count_of_all(variant: &Variant) -> usize {
    variant.incast_sum(None, |it| it.incasts) as usize
}

fn backoff_sentences(variant: &Variant) -> String {
    let (all, unknown) = (count_of_all(variant), count(variant, BackoffTiming::Unknown));
    let not_judged = |noun| {
        format!("The condensed records are too few to judge {}.", counted(unknown as u64, noun))
    };
    match (all - unknown, unknown) {
        (_, 0) => judged_backoffs(variant, all),
        (0, _) => not_judged("incast"),
        (judged, _) => {
            format!("{} {}", judged_backoffs(variant, judged), not_judged("more incast"))
        }
    }
}

/// Whether senders backed off in time, in so many `incasts` that can be judged.
fn judged_backoffs(variant: &Variant, incasts: usize) -> String {
    if incasts == 0 {
        let worst = variant.seeds.iter().max_by_key(|run| run.summary.pause.total_ns);
        let sentence = worst.and_then(|run| {
            backoffs::without_incasts(
                &run.summary,
                run.congestion.as_ref()?,
                run.explanation.as_ref()?,
            )
        });
        return sentence.unwrap_or_else(|| "Ports were paused.".to_owned());
    }
    let which = |some: usize| match (some, incasts) {
        (1, 1) => "the incast".to_owned(),
        _ => format!("{} of {}", some.separate_with_commas(), counted(incasts as u64, "incast")),
    };
    let [late, not_enough, calm] =
        [BackoffTiming::TooLate, BackoffTiming::NotEnough, BackoffTiming::NoPauseNeeded]
            .map(|timing| count(variant, timing));
    let crowded = incasts - late - not_enough - calm;
    if calm == incasts {
        // Pauses that began elsewhere may have held up these senders too.
        return match (variant.congestion.first_pause, incasts) {
            (None, _) => format!("No pause was needed in {}.", which(calm)),
            (Some(_), 1) => "Ports were paused, but no pause was traced to the incast.".to_owned(),
            (Some(_), _) => format!(
                "Ports were paused, but no pause was traced to any of the {}.",
                counted(incasts as u64, "incast")
            ),
        };
    }
    if late + not_enough == 0 {
        return format!("Other traffic had filled the queue in {}.", which(crowded));
    }
    let failures = [(late, "too late"), (not_enough, "too little")];
    let failures = failures.into_iter().filter(|&(some, _)| some > 0).enumerate();
    let failures = failures.map(|(index, (some, how))| match (incasts, index) {
        (1, _) => how.to_owned(),
        (_, 0) => format!("{how} in {}", which(some)),
        _ => format!("{how} in {}", some.separate_with_commas()),
    });
    let has_backoffs = variant.congestion.first_backoff.is_some();
    let answer = match has_backoffs {
        true => format!("Senders backed off {}", listed(failures).unwrap_or_default()),
        false => "No sender backed off".to_owned(),
    };
    match Incast::worst(variant.incasts()).and_then(|worst| race(worst, has_backoffs)) {
        Some(race) if incasts == 1 => format!("{answer}: {race}."),
        Some(race) => format!("{answer}. In the worst incast {race}."),
        None => format!("{answer}."),
    }
}

/// How soon an incast's queue was in trouble, and how long its senders took, if they were too late.
fn race(incast: &Incast, has_backoffs: bool) -> Option<String> {
    let deadline_ns =
        incast.deadline_after_ns().filter(|_| incast.timeliness() == BackoffTiming::TooLate)?;
    let events = [
        (incast.queue_full_after_ns, "the queue filled"),
        (incast.first_pause_after_ns, "pauses began"),
        (incast.first_drop_after_ns, "drops began"),
        (incast.first_trim_after_ns, "trims began"),
    ];
    let (_, event) = events.into_iter().find(|&(after_ns, _)| after_ns == Some(deadline_ns))?;
    let reaction = match incast.half_backed_off_after_ns.map(Nanos::from) {
        Some(half) => format!(", but half of the senders took {half} or more"),
        None if has_backoffs => ", and most senders never backed off".to_owned(),
        None => String::new(),
    };
    Some(format!("{event} after {}{reaction}", Nanos::from(deadline_ns)))
}

fn table(
    comparison: &Comparison,
    schemes: &[(&SchemeResult, &Variant)],
    max_rows: usize,
) -> Vec<String> {
    // A line that names one hidden scheme would take as much room as its row.
    let count = if schemes.len() > max_rows + 1 { max_rows } else { schemes.len() };
    let place = |result: &SchemeResult| schemes.iter().position(|it| it.0.scheme == result.scheme);
    let mut places = Vec::from_iter(by_importance(comparison).filter_map(place));
    let mut hidden = places.split_off(count);
    places.sort_unstable();
    hidden.sort_unstable();

    let has_requirements = schemes.iter().any(|(result, _)| !result.requirements.is_empty());
    let last = if has_requirements { "Requirements met" } else { "" };
    let is_fluid = comparison.variants.iter().any(Variant::has_fluid_tables);
    let backoffs = if is_fluid { "Senders backed off (fluid)" } else { "Senders backed off" };
    let heading = ["Ranking", "Hardware", "Overflow", backoffs, last].map(String::from);
    let rows =
        Vec::from_iter([heading].into_iter().chain(places.iter().map(|&it| row(schemes[it]))));
    let mut lines = aligned(rows.iter().map(|cells| &cells[..]));
    for line in &mut lines {
        *line = shortened(line, WIDTH);
    }
    if !hidden.is_empty() {
        let names = hidden.iter().map(|&place| &schemes[place].0.scheme).join(", ");
        lines.extend(clipped(&format!("  and {} more: ", hidden.len()), &names, 1));
    }
    lines
}

fn row((result, variant): (&SchemeResult, &Variant)) -> [String; 5] {
    let rank = result.rank.map_or("-".to_owned(), |rank| format!("{rank}."));
    let name = format!("{rank:>4} {}", shortened(&result.scheme, MAX_NAME_WIDTH));
    let hardware = result.hardware.as_ref().map(|it| it.availability.to_string());
    let hardware =
        hardware.map_or("-".to_owned(), |it| it.trim_end_matches(" hardware").to_owned());
    [name, hardware, overflow_cell(variant), backoff_cell(variant), outcome(result)]
}

/// What full queues dropped or trimmed, over all seeds.
pub fn overflow_cell(variant: &Variant) -> String {
    let may_overflow = |run: &fabric_verdict::AnalysedRun| {
        let source = run.sources.get(&fabric_measure::Metric::Overflow.into());
        source.and_then(|it| it.interval).is_some_and(|[_, most]| most.0 > 0.0)
    };
    match losses(variant) {
        _ if variant.measured().next().is_none() => "-".to_owned(),
        [0, 0, _] if queues_at_limit(variant) > 0 => "at limit".to_owned(),
        [0, 0, 0] if variant.seeds.iter().any(may_overflow) => "not known".to_owned(),
        [0, 0, 0] => "none".to_owned(),
        [0, 0, trimmed] => counted(trimmed, "trim"),
        [lossless, lossy, _] => counted(lossless + lossy, "drop"),
    }
}

/// Whether senders backed off in time, in a few words.
pub fn backoff_cell(variant: &Variant) -> String {
    if variant.measured().next().is_none() {
        return "-".to_owned();
    }
    let all = count_of_all(variant) - count(variant, BackoffTiming::Unknown);
    let [late, not_enough] =
        [BackoffTiming::TooLate, BackoffTiming::NotEnough].map(|it| count(variant, it));
    let has_trouble = variant.congestion.first_pause.is_some() || losses(variant) != [0; 3];
    match (late, not_enough) {
        _ if variant.congestion.first_backoff.is_none() && has_trouble => "never".to_owned(),
        (1.., 1..) => format!("late in {late}, too little in {not_enough} of {all}"),
        (1.., 0) => format!("late in {late} of {}", counted(all as u64, "incast")),
        (0, 1..) => format!("too little in {not_enough} of {all}"),
        _ if count(variant, BackoffTiming::Unknown) > 0 => "unknown".to_owned(),
        _ if variant.congestion.first_pause.is_some() => "some, but ports paused".to_owned(),
        _ if has_trouble => "some, but queues filled".to_owned(),
        _ => "no pause was needed".to_owned(),
    }
}

/// "all", or "1 of 3 (pauses, line rate)" with the causes of those that it fails.
fn outcome(result: &SchemeResult) -> String {
    let counts = result.mark_counts();
    match (result.grade, counts.failed) {
        (Grade::Deadlocked, _) => "deadlocked".to_owned(),
        (Grade::Refused | Grade::InvariantViolated | Grade::Interrupted, _) => {
            "did not finish".to_owned()
        }
        (Grade::Unconfirmed, _) => {
            format!("all, but on {}", counted(result.seeds.len() as u64, "seed"))
        }
        _ if result.requirements.is_empty() => String::new(),
        (Grade::Fails, 0) if !result.broken_promises.is_empty() => "broke a promise".to_owned(),
        (Grade::Fails, 0) => "lost messages".to_owned(),
        (Grade::Unsure, 0) if counts.unsure == 0 => "all, but may lose messages".to_owned(),
        (_, 0) => counts.cell(),
        _ => {
            let causes = result.shortfalls().filter_map(|it| match (it.status, it.cause()) {
                (RequirementStatus::Fail, Some(Cause::Unknown)) => None,
                (RequirementStatus::Fail, Some(cause)) => Some(cause.to_string()),
                _ => Some("not measured".to_owned()),
            });
            // After a count of unsure marks, causes would read as theirs.
            match causes.unique().join(", ") {
                causes if causes.is_empty() || counts.unsure > 0 => counts.cell(),
                causes => format!("{} ({causes})", counts.cell()),
            }
        }
    }
}

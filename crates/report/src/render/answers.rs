//! The plain answer for each scheme. A sentence claims only what the records show: that one thing
//! came before another, never that it was the cause.

use fabric_explain::Explanation;
use fabric_measure::Congestion;
use fabric_measure::phrases::counted;
use fabric_measure::units::{Bytes, Nanos};
use fabric_records::Summary;
use fabric_verdict::{Comparison, Variant};

use super::backoffs;

pub const QUESTION: &str =
    "Did any queue overflow, and did senders back off before pauses were needed?";

/// What must be read along with the answers, and the lines of detail under it.
pub struct Note<'a> {
    pub text: String,
    pub details: &'a [String],
}

pub fn notes(comparison: &Comparison) -> Vec<Note<'_>> {
    let mut notes = Vec::new();
    for run in comparison.summaries() {
        if let Some(reason) = run.why_incomplete() {
            let text = format!("{}, seed {}, is incomplete ({reason}).", run.scheme, run.seed);
            notes.push(Note { text, details: &run.diagnosis });
        }
    }
    notes.extend(unsaved(comparison).map(|text| Note { text, details: &[] }));
    notes
}

pub fn unsaved(comparison: &Comparison) -> Option<String> {
    comparison.summaries().any(|run| !run.saved).then(|| where_kept(comparison).to_owned())
}

/// Only a result that is on two machines is called saved. The words must not suggest that any
/// other is lost.
pub fn where_kept(comparison: &Comparison) -> &'static str {
    match comparison.summaries().filter(|run| !run.saved).count() {
        0 => "The results are saved on two machines.",
        unsaved if unsaved < comparison.summaries().count() => {
            "Some results are on one machine's disk, but not saved to a second; `fabric-bench save` does that."
        }
        _ => {
            "The results are on one machine's disk, but not saved to a second; `fabric-bench save` does that."
        }
    }
}

/// Times from different seeds cannot be set against each other, so for several seeds this counts
/// those that went wrong and then tells the story of the worst.
pub fn answer(variant: &Variant) -> String {
    let severity = |run: &Summary, congestion: &Congestion| {
        let is_incomplete = run.why_incomplete().is_some();
        (
            run.drops.overflow,
            run.drops.lossy,
            run.trimmed_packets,
            is_incomplete,
            run.pause.total_ns,
            congestion.ports_at_limit,
        )
    };
    let measured = variant.seeds.iter().filter_map(|seed| {
        Some((&seed.summary, seed.congestion.as_ref()?, seed.explanation.as_ref()?))
    });
    let worst = measured.max_by_key(|(run, congestion, _)| severity(run, congestion));
    let Some((run, congestion, explanation)) = worst else {
        return "No answer: it has not run far enough to write its records.".to_owned();
    };
    let story = story(run, congestion, explanation);
    if variant.seeds.len() == 1 {
        return story;
    }
    let trimmed = match variant.measured().filter(|(run, _)| run.trimmed_packets > 0).count() {
        0 => String::new(),
        seeds => format!(", packets were trimmed in {seeds}"),
    };
    format!(
        "Of {} with records, a queue overflowed in {}{trimmed} and ports were paused in {}. \
         The worst was seed {}. {story}",
        counted(variant.measured().count() as u64, "seed"),
        variant
            .measured()
            .filter(|(run, it)| overflowed(run) || it.lossless_queues_at_limit > 0)
            .count(),
        variant.measured().filter(|(_, congestion)| congestion.first_pause.is_some()).count(),
        run.seed,
    )
}

fn story(run: &Summary, congestion: &Congestion, explanation: &Explanation) -> String {
    let sentences = [
        incomplete(run),
        Some(overflow(run, congestion)),
        explanation.headroom_overflow.clone(),
        trims(run),
        limit(run, congestion),
        Some(backoffs::sentences(run, congestion, explanation).join(" ")),
        storms(run),
        other_drops(run),
    ];
    sentences.into_iter().flatten().collect::<Vec<_>>().join(" ")
}

fn overflowed(run: &Summary) -> bool {
    run.losses_at_full_queues()[..2] != [0, 0]
}

fn incomplete(run: &Summary) -> Option<String> {
    let (reason, time) = (run.why_incomplete()?, Nanos::from(run.simulated_time_ns));
    Some(format!("The run is incomplete ({reason}), so this covers only its first {time}."))
}

fn overflow(run: &Summary, congestion: &Congestion) -> String {
    let [lossless_drops, lossy_drops, _] = run.losses_at_full_queues();
    let lossless = counted(lossless_drops, "lossless packet");
    let lossy = counted(lossy_drops, "packet");
    match (lossless_drops, lossy_drops) {
        (0, 0) if congestion.lossless_queues_at_limit > 0 => {
            "The model dropped nothing, but a real switch would have overflowed.".to_owned()
        }
        (0, 0) if !run.basis().is_packet() => "No overflow was seen.".to_owned(),
        (0, 0) if run.trimmed_packets > 0 => "No packet was dropped for lack of room.".to_owned(),
        (0, 0) => "No queue overflowed.".to_owned(),
        (0, _) => format!("No lossless queue overflowed, but full lossy queues dropped {lossy}."),
        (_, 0) => format!("Overflow dropped {lossless}."),
        _ => format!("Overflow dropped {lossless}, and full lossy queues dropped {lossy}."),
    }
}

fn trims(run: &Summary) -> Option<String> {
    let packets = counted(run.trimmed_packets, "packet");
    (run.trimmed_packets > 0)
        .then(|| format!("Full queues trimmed {packets}, which senders then had to resend."))
}

fn limit(run: &Summary, congestion: &Congestion) -> Option<String> {
    congestion.first_at_limit?;
    let queues = counted(congestion.ports_at_limit, "queue");
    let its = if congestion.ports_at_limit == 1 { "its" } else { "their" };
    let size = run.queue_limit_bytes.map(|bytes| format!("{} ", Bytes::from(bytes)));
    let has_lost = overflowed(run) || run.drops.watchdog > 0 || run.trimmed_packets > 0;
    let was_held = congestion.first_pause.is_some() && !has_lost;
    Some(format!(
        "{queues} reached {its} {}limit{}.",
        size.unwrap_or_default(),
        if was_held { ", and pauses held the rest" } else { "" },
    ))
}

/// A storm's pauses owe nothing to the scheme.
fn storms(run: &Summary) -> Option<String> {
    let storms = counted(run.watchdog.storms, "pause storm");
    (run.watchdog.storms > 0)
        .then(|| format!("That includes {storms}, which no sender can prevent."))
}

fn other_drops(run: &Summary) -> Option<String> {
    let dropped = run.drops.total() - run.drops.overflow - run.drops.lossy;
    (dropped > 0)
        .then(|| format!("Causes other than overflow dropped {}.", counted(dropped, "packet")))
}

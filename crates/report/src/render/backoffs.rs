//! Whether senders backed off in time, in words. A back-off is only ever set against a pause of
//! the same traffic.

use fabric_explain::{BackoffTiming, Explanation, Incast, IncastTotal};
use fabric_measure::phrases::{counted, listed};
use fabric_measure::units::{Nanos, Timestamp};
use fabric_measure::{Congestion, Unit, show};
use fabric_records::Summary;
use thousands::Separable;

/// The part of a run's answer that is about back-offs and pauses.
pub fn sentences(run: &Summary, congestion: &Congestion, explanation: &Explanation) -> Vec<String> {
    let incasts = &explanation.incasts[..];
    if incasts.is_empty() {
        let paused = congestion.first_pause.map(|_| format!("{}.", time_paused(run, congestion)));
        return without_incasts(run, congestion, explanation).into_iter().chain(paused).collect();
    }
    let mut sentences = overview(explanation, congestion.first_pause.is_some());
    sentences
        .extend(Incast::worst(incasts.iter()).and_then(|incast| story(incast, incasts.len() > 1)));
    if congestion.first_pause.is_some() {
        let others_ns = run.pause.total_ns.saturating_sub(explanation.incast_paused_ns);
        let others = (others_ns > 0).then(|| {
            let share = show(Unit::Share, others_ns as f64 / run.pause.total_ns as f64);
            format!("; {share} of that was not traced to an incast")
        });
        sentences.push(format!("{}{}.", time_paused(run, congestion), others.unwrap_or_default()));
    }
    sentences
}

/// How many incasts had each outcome. If the run `has_pauses`, those that began elsewhere may have held
/// up the senders of an incast that caused none.
fn overview(explanation: &Explanation, has_pauses: bool) -> Vec<String> {
    let sentence = |timeliness| {
        let alike = explanation.incast_totals.get(&timeliness)?;
        let (which, their) = match (alike.incasts, explanation.incast_count()) {
            (1, 1) => ("the incast".to_owned(), "its"),
            (some, all) => (
                format!("{} of {}", some.separate_with_commas(), counted(all, "incast")),
                if some == 1 { "its" } else { "their" },
            ),
        };
        let counted_senders =
            if alike.with_deadline > 0 { alike.backed_off_in_time } else { alike.backed_off };
        let senders = format!(
            "{} of {their} {}",
            counted_senders.separate_with_commas(),
            counted(alike.senders, "sender")
        );
        let already_slow = match alike.already_slow {
            0 => String::new(),
            slow => format!(" ({} still slow from earlier messages)", slow.separate_with_commas()),
        };
        let deadline = deadline(alike);
        Some(match timeliness {
            BackoffTiming::TooLate => format!(
                "Senders did not back off in time in {which}: {senders} had backed off before \
                 {deadline}{already_slow}."
            ),
            BackoffTiming::NotEnough => format!(
                "Backing off was not enough in {which}, although {senders} had done so before \
                 {deadline}{already_slow}."
            ),
            BackoffTiming::AlreadyPaused => {
                format!("Earlier traffic was already causing pauses at the start of {which}.")
            }
            BackoffTiming::OtherTraffic => format!(
                "Other traffic made up most of the queue in {which}, which had too few bytes to \
                 have built it."
            ),
            BackoffTiming::Unknown => {
                format!("The run has too few records of drops, trims or slices to judge {which}.")
            }
            BackoffTiming::NoPauseNeeded if has_pauses => {
                format!("No pause was traced to {which}: {senders} backed off{already_slow}.")
            }
            BackoffTiming::NoPauseNeeded => {
                format!("No pause was needed in {which}: {senders} backed off{already_slow}.")
            }
        })
    };
    let outcomes = [
        BackoffTiming::TooLate,
        BackoffTiming::NotEnough,
        BackoffTiming::OtherTraffic,
        BackoffTiming::AlreadyPaused,
        BackoffTiming::Unknown,
        BackoffTiming::NoPauseNeeded,
    ];
    outcomes.into_iter().filter_map(sentence).collect()
}

/// Names the events that came first in any of these incasts.
fn deadline(incasts: &IncastTotal) -> String {
    let events = ["the queue filled", "the first pause", "the first drop", "the first trim"];
    let first = events.into_iter().zip(incasts.deadlines).filter(|&(_, is_first)| is_first);
    Vec::from_iter(first.map(|(event, _)| event)).join(" or ")
}

/// One incast's events in order, on its own clock. `None` if nothing happened.
fn story(incast: &Incast, is_one_of_several: bool) -> Option<String> {
    let first_backoff =
        if incast.already_slow > 0 { "first new back-off" } else { "first back-off" };
    let events = [
        (incast.queue_full_after_ns, "queue full"),
        (incast.first_pause_after_ns, "first pause"),
        (incast.first_drop_after_ns, "first drop"),
        (incast.first_trim_after_ns, "first trim"),
        (incast.first_backoff_after_ns, first_backoff),
        (incast.half_backed_off_after_ns, "half of the senders backed off"),
    ];
    let mut events = Vec::from_iter(events.into_iter().filter_map(|(ns, what)| Some((ns?, what))));
    events.sort_by_key(|&(after_ns, _)| after_ns);
    let events = events.iter().map(|&(ns, what)| format!("{what} at {}", Nanos::from(ns)));
    let which = match (is_one_of_several, incast.timeliness()) {
        (false, _) => "its start",
        (true, BackoffTiming::NoPauseNeeded) => "the start of the largest",
        (true, _) => "the start of the worst",
    };
    Some(format!(
        "Counted from {which} (to {}, {} into the run): {}.",
        incast.receiver_name,
        Timestamp::from(incast.start_ns),
        listed(events)?,
    ))
}

/// Without incasts, the senders behind the worst episode of pauses answer the question.
pub(super) fn without_incasts(
    run: &Summary,
    congestion: &Congestion,
    explanation: &Explanation,
) -> Option<String> {
    let has_overflowed = run.drops.overflow > 0 || run.drops.lossy > 0 || run.trimmed_packets > 0;
    if congestion.first_pause.is_none() {
        return Some(match congestion.first_backoff.map(Timestamp) {
            None => "No port was paused, and no sender backed off.".to_owned(),
            Some(_) if has_overflowed => "No port was paused.".to_owned(),
            Some(at) => format!("Senders backed off, first at {at}, and no pauses were needed."),
        });
    }
    let worst = explanation.episodes.first().filter(|it| it.connections_at_start > 0);
    match worst {
        _ if congestion.first_backoff.is_none() => Some("No sender backed off.".to_owned()),
        Some(episode) => Some(format!(
            "When the worst episode of pauses began, at {}, {} of the {} through {} had backed off.",
            Timestamp::from(episode.from_ns),
            episode.backed_off_at_start.separate_with_commas(),
            counted(episode.connections_at_start, "QP"),
            episode.origin,
        )),
        None => None,
    }
}

/// The sum over all ports can be hundreds of times as long as the run, and would look like a
/// mistake, so this gives the mean.
fn time_paused(run: &Summary, congestion: &Congestion) -> String {
    match congestion.paused_ports.values().sum::<u64>() {
        0 | 1 => format!("A port was paused for {}", Nanos::from(run.pause.total_ns)),
        ports => format!(
            "{} were paused, for {} each on average",
            counted(ports, "port"),
            Nanos(run.pause.total_ns as f64 / ports as f64)
        ),
    }
}

/// The headings of a table with a row for each incast.
pub const HEADINGS: [&str; 13] = [
    "Start",
    "To host",
    "In time?",
    "Senders",
    "Already slow",
    "Backed off in time",
    "Backed off at all",
    "Queue full",
    "First pause",
    "First drop",
    "First trim",
    "First back-off",
    "Half backed off",
];

/// An incast's cells under [`HEADINGS`].
pub fn cells(incast: &Incast) -> [String; 13] {
    let count = |count: u64| count.separate_with_commas();
    let time = |ns: Option<u64>| ns.map_or("-".to_owned(), |ns| Nanos::from(ns).to_string());
    let answer = match incast.timeliness() {
        BackoffTiming::NoPauseNeeded => "no pause",
        BackoffTiming::Unknown => "unknown",
        BackoffTiming::AlreadyPaused => "already paused",
        BackoffTiming::OtherTraffic => "other traffic",
        BackoffTiming::NotEnough => "not enough",
        BackoffTiming::TooLate => "too late",
    };
    let overlap = if incast.overlaps_earlier { "*" } else { "" };
    [
        format!("{}{overlap}", Timestamp::from(incast.start_ns)),
        incast.receiver_name.to_string(),
        answer.to_owned(),
        count(incast.senders),
        count(incast.already_slow),
        incast.backed_off_in_time.map_or("-".to_owned(), count),
        count(incast.backed_off),
        time(incast.queue_full_after_ns),
        time(incast.first_pause_after_ns),
        time(incast.first_drop_after_ns),
        time(incast.first_trim_after_ns),
        time(incast.first_backoff_after_ns),
        time(incast.half_backed_off_after_ns),
    ]
}

//! The words for what a run has done so far. The terminal, the pages and Python all show these.

use std::time::UNIX_EPOCH;

use fabric_measure::phrases::counted;
use fabric_measure::text::{shortened, wrapped};
use fabric_measure::units::{Bytes, Nanos, Plain};
use fabric_records::{LoadSoFar, SoFar};
use itertools::Itertools;

/// What must be read with any figures so far.
pub const CAVEAT: &str = "These are figures so far, and not a result.";

/// Figures that are older than this say so, because their run may be suspended.
const MAX_AGE_SECONDS: u64 = 30;

const MAX_TAG_WIDTH: usize = 32;

/// "37%". It rounds down, so that nothing is at 100% before it has ended.
pub fn percent_done(share: f64) -> String {
    format!("{}%", (100.0 * share).clamp(0.0, 100.0) as u8)
}

/// "about 12 min left".
pub fn time_left(seconds: f64) -> String {
    match seconds {
        ..90.0 => format!("about {:.0} s left", seconds.max(1.0)),
        ..5400.0 => format!("about {:.0} min left", seconds / 60.0),
        _ => format!("about {:.1} hours left", seconds / 3600.0),
    }
}

/// The time left, or the age of the figures if they are too old to tell that.
pub fn outlook(so_far: &SoFar) -> Option<String> {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    match now.saturating_sub(so_far.taken_unix_seconds) {
        _ if so_far.taken_unix_seconds == 0 => None,
        age if age > MAX_AGE_SECONDS => Some(format!("as of {} ago", counted(age, "second"))),
        _ => so_far.seconds_left.map(time_left),
    }
}

/// "37% done, 1.2 s simulated, about 12 min left".
pub fn position(so_far: &SoFar) -> String {
    let (done, time) = (percent_done(so_far.share_done), simulated_time(so_far));
    [format!("{done} done, {time} simulated")].into_iter().chain(outlook(so_far)).join(", ")
}

/// "1.2 s".
pub fn simulated_time(so_far: &SoFar) -> String {
    Nanos::from(so_far.simulated_ns).to_string()
}

/// "1.2 GB of 8 GB".
pub fn payload(load: &LoadSoFar) -> String {
    let [acked, all] = [load.acked_bytes, load.expected_bytes].map(|bytes| match bytes as f64 {
        bytes @ 1e12.. => format!("{} TB", Plain(bytes / 1e12)),
        bytes => Bytes(bytes).to_string(),
    });
    format!("{acked} of {all}")
}

/// "1,204 pauses (the longest 80 µs), 0 drops".
pub fn mishaps(so_far: &SoFar) -> String {
    let mut pauses = counted(so_far.pauses, "pause");
    if so_far.pauses > 0 {
        pauses += &format!(" (the longest {})", Nanos::from(so_far.longest_pause_ns));
    }
    let rare =
        [(so_far.trimmed_packets, "trimmed packet"), (so_far.failed_messages, "failed message")];
    let rare = rare.into_iter().filter(|it| it.0 > 0).map(|(count, noun)| counted(count, noun));
    let all = [pauses, counted(so_far.drops, "drop")].into_iter().chain(rare).join(", ");
    if so_far.engine.is_packet() { all } else { format!("{all}, as an estimate") }
}

/// The indented lines that follow a run's name and [`position`] on a terminal.
pub fn details(so_far: &SoFar) -> Vec<String> {
    let load = |it: &LoadSoFar| {
        format!("{} {}", shortened(&it.tag, MAX_TAG_WIDTH), percent_done(it.share_done()))
    };
    let loads = so_far.loads.iter().map(load).join(", ");
    let misses = so_far.certain_misses.iter().map(|it| format!("certain to miss: {}", it.words));
    let lines = [format!("loads: {loads}"), format!("so far: {}", mishaps(so_far))];
    // A run that has written nothing yet has no loads, and its zeros mean nothing.
    let lines = lines.into_iter().filter(|_| !so_far.loads.is_empty());
    lines.chain(misses).flat_map(|line| wrapped(&line, "  ", "    ")).collect()
}

/// All of it for a terminal, with no final newline.
pub fn text(so_far: &SoFar) -> String {
    let heading =
        format!("{}, seed {} is under way: {}", so_far.scheme, so_far.seed, position(so_far));
    wrapped(&heading, "", "    ").into_iter().chain(details(so_far)).join("\n")
}

//! Finds incasts whose senders start together, or close together as answers to a request do.
//!
//! Many small messages reach a busy host within any few microseconds, and those are no incast. So
//! only messages count that are large enough for the fewest senders of an incast to offer twice
//! what the receiver's links carry in the window, or that so many senders start at one instant.

use std::collections::VecDeque;

use fabric_records::{PortRow, Table};
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{MIN_INCAST_SOURCES, SmallMessages};

/// About one round trip. Senders that start within it have had no feedback about each other.
const WINDOW_NS: u64 = 10_000;

/// For each node with these `ports`, the size from which a message to it counts.
pub(super) fn min_bytes(ports: &Table<PortRow>) -> FxHashMap<u32, u64> {
    let mut min_bytes = FxHashMap::<_, u64>::default();
    for port in ports {
        let in_window = port.rate_bps as f64 / 8e9 * WINDOW_NS as f64;
        *min_bytes.entry(port.node).or_default() +=
            (2.0 * in_window) as u64 / MIN_INCAST_SOURCES as u64;
    }
    min_bytes
}

/// The start of one message.
#[derive(Clone, Copy)]
pub(super) struct Start {
    pub at_ns: u64,
    pub src: u64,
    /// The bits of its [share](super::share).
    pub share: u64,
    pub bytes: u64,
}

/// The messages of one incast in order of time, and the instants at which even small ones count.
#[derive(Default)]
pub(super) struct Burst {
    pub starts: Vec<Start>,
    pub instants_ns: Vec<u64>,
}

/// The messages that count and have started within the last window, with how many each source has.
#[derive(Default)]
struct Window {
    starts: VecDeque<Start>,
    counts: FxHashMap<u64, u64>,
}

impl Window {
    fn add(&mut self, start: Start) {
        self.starts.push_back(start);
        *self.counts.entry(start.src).or_default() += 1;
    }

    fn move_to(&mut self, now_ns: u64) {
        while let Some(old) = self.starts.pop_front_if(|it| now_ns - it.at_ns > WINDOW_NS) {
            let count = self.counts.get_mut(&old.src).expect("it was counted when it entered");
            *count -= 1;
            if *count == 0 {
                self.counts.remove(&old.src);
            }
        }
    }
}

/// Gathers the incasts of large messages.
#[derive(Default)]
struct Search {
    window: Window,
    burst: Burst,
}

impl Search {
    /// Takes the messages that start at one instant, which `is_crowded` if it has enough sources by itself. Returns the
    /// incast that is then known to be complete, if any.
    fn add(&mut self, group: &[Start], is_crowded: bool) -> Option<Burst> {
        let (Self { window, burst }, at_ns) = (self, group.first()?.at_ns);
        window.move_to(at_ns);
        if is_crowded && group.iter().all(|it| window.counts.contains_key(&it.src)) {
            *window = Window::default();
        }
        group.iter().for_each(|&it| window.add(it));
        if window.counts.len() < MIN_INCAST_SOURCES {
            return None;
        }
        let has_ended = burst.starts.last().is_some_and(|last| last.at_ns < window.starts[0].at_ns);
        let ended = has_ended.then(|| std::mem::take(burst));
        let last_ns = burst.starts.last().map(|it| it.at_ns);
        let taken = window.starts.partition_point(|it| Some(it.at_ns) <= last_ns);
        burst.starts.extend(window.starts.range(taken..));
        burst.instants_ns.extend(is_crowded.then_some(at_ns));
        ended
    }
}

fn has_enough_sources<'a>(in_order: impl IntoIterator<Item = &'a Start>) -> bool {
    in_order.into_iter().map(|it| it.src).dedup().count() >= MIN_INCAST_SOURCES
}

/// Gathers the incasts of instants that have enough sources only with their small messages.
struct SmallSearch {
    min_bytes: u64,
    small: SmallMessages,
    /// The instants whose large messages may yet become part of an incast of large ones.
    undecided: VecDeque<Vec<Start>>,
    burst: Burst,
    /// The sources and the bytes of that burst.
    sources: FxHashSet<u64>,
    bytes: u64,
}

impl SmallSearch {
    /// Takes out of an `instant` those of its messages that the incast of `large` ones has.
    fn leave_to(large: &Burst, instant: &mut Vec<Start>, min_bytes: u64) {
        let has = |at_ns| large.starts.binary_search_by_key(&at_ns, |it| it.at_ns).is_ok();
        instant.retain(|it| it.bytes < min_bytes || !has(it.at_ns));
    }

    /// Decides the instants that start before `until_ns`. `large` is the latest incast of large messages.
    fn decide(&mut self, until_ns: u64, large: &Burst, visit: &mut impl FnMut(Burst, bool)) {
        let is_due = |it: &mut Vec<Start>| it.first().is_none_or(|it| it.at_ns < until_ns);
        while let Some(mut instant) = self.undecided.pop_front_if(is_due) {
            Self::leave_to(large, &mut instant, self.min_bytes);
            if !has_enough_sources(&instant) {
                continue;
            }
            let bytes = instant.iter().map(|it| it.bytes).fold(0, u64::saturating_add);
            if !self.is_joined_by(&instant, bytes) {
                self.end_burst(visit);
            }
            self.bytes = self.bytes.saturating_add(bytes);
            self.sources.extend(instant.iter().map(|it| it.src));
            self.burst.instants_ns.push(instant[0].at_ns);
            self.burst.starts.append(&mut instant);
        }
    }

    /// An `instant` with so many `bytes` is as good as simultaneous with the burst if it has another source, and follows
    /// the burst's start sooner than the receiver's links could carry either of them, and within a window.
    fn is_joined_by(&self, instant: &[Start], bytes: u64) -> bool {
        let Some(first) = self.burst.starts.first() else { return false };
        let in_window = self.min_bytes as f64 * MIN_INCAST_SOURCES as f64 / 2.0;
        let windows = (bytes.min(self.bytes) as f64 / in_window).min(1.0);
        self.small == SmallMessages::ByWindow
            && (instant[0].at_ns - first.at_ns) as f64 <= windows * WINDOW_NS as f64
            && instant.iter().any(|it| !self.sources.contains(&it.src))
    }

    fn end_burst(&mut self, visit: &mut impl FnMut(Burst, bool)) {
        if !self.burst.starts.is_empty() {
            visit(std::mem::take(&mut self.burst), true);
        }
        (self.sources, self.bytes) = Default::default();
    }
}

/// Takes the `starts` of one receiver's messages, in order of time and source. Every window in which enough different sources
/// start messages of `min_bytes` is part of an incast, and windows that overlap are part of the same one. But if enough sources
/// start together that have all just started before, they begin another.
///
/// Of the messages that this leaves, enough that start at one instant are an incast of small messages. Each incast is given
/// with whether it is one of those.
pub(super) fn for_each_burst(
    starts: impl Iterator<Item = Start>,
    min_bytes: u64,
    small: SmallMessages,
    mut visit: impl FnMut(Burst, bool),
) {
    let (undecided, burst, sources) = Default::default();
    let mut smalls = SmallSearch { min_bytes, small, undecided, burst, sources, bytes: 0 };
    let (mut larges, mut group) = (Search::default(), Vec::new());
    for (at_ns, together) in &starts.chunk_by(|it| it.at_ns) {
        smalls.decide(at_ns.saturating_sub(WINDOW_NS), &larges.burst, &mut visit);
        group.clear();
        group.extend(together);
        let is_crowded = has_enough_sources(group.iter().filter(|it| it.bytes >= min_bytes));
        if !is_crowded {
            smalls.undecided.extend(has_enough_sources(&group).then(|| group.clone()));
            group.retain(|it| it.bytes >= min_bytes);
        }
        if let Some(ended) = larges.add(&group, is_crowded) {
            smalls.undecided.iter_mut().for_each(|it| SmallSearch::leave_to(&ended, it, min_bytes));
            visit(ended, false);
        }
    }
    smalls.decide(u64::MAX, &larges.burst, &mut visit);
    smalls.end_burst(&mut visit);
    if !larges.burst.starts.is_empty() {
        visit(larges.burst, false);
    }
}

//! Finds incasts whose senders start together, or close together as answers to a request do.
//!
//! Many small messages reach a busy host within any few microseconds, and those are no incast. So
//! only messages count that are large enough for the fewest senders of an incast to offer twice
//! what the receiver's links carry in the window, or that so many senders start at one instant.

use std::collections::VecDeque;

use fabric_records::{PortRow, Table};
use itertools::Itertools;
use rustc_hash::FxHashMap;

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
    /// Whether it has its receiver's [`min_bytes`].
    pub is_large: bool,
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

/// Gathers the incasts of one size of message.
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

/// Takes the `starts` of one receiver's messages, in order of time and source. Every window with enough different sources
/// is part of an incast, and windows that overlap are part of the same one. But if enough sources start together that
/// have all just started before, they begin another.
///
/// Small messages do not join large ones of another instant. Each incast is given with whether it is one of small messages.
pub(super) fn for_each_burst(
    starts: impl Iterator<Item = Start>,
    small: SmallMessages,
    mut visit: impl FnMut(Burst, bool),
) {
    let (mut searches, mut group) = (<[Search; 2]>::default(), Vec::new());
    for (_, together) in &starts.chunk_by(|it| it.at_ns) {
        group.clear();
        group.extend(together);
        let are_enough = |only_large: bool| {
            let counted = group.iter().filter(|it| it.is_large || !only_large);
            counted.map(|it| it.src).dedup().count() >= MIN_INCAST_SOURCES
        };
        let is_crowded = are_enough(false);
        let is_small = is_crowded && !are_enough(true);
        group.retain(|it| is_crowded || it.is_large);
        let search = &mut searches[usize::from(is_small)];
        if is_small && small == SmallMessages::ByInstant {
            search.window = Window::default();
        }
        search.add(&group, is_crowded).into_iter().for_each(|it| visit(it, is_small));
    }
    for (search, is_small) in searches.into_iter().zip([false, true]) {
        if !search.burst.starts.is_empty() {
            visit(search.burst, is_small);
        }
    }
}

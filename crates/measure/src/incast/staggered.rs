//! Finds incasts whose senders start close together but not at the same instant, as answers to a
//! request do.
//!
//! Many small messages reach a busy host within any few microseconds, and those are no incast. So
//! only messages count that are large enough for the fewest senders of an incast to offer twice
//! what the receiver's links carry in the window.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use fabric_records::{PortRow, Table};
use rustc_hash::FxHashMap;

use super::MIN_INCAST_SOURCES;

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

/// Takes the start and the source of one receiver's messages, in order. Every window with enough
/// different sources is part of an incast, and windows that overlap are part of the same one. Returns the starts of each.
pub(super) fn bursts(messages: impl Iterator<Item = (u64, u64)>) -> Vec<RangeInclusive<u64>> {
    let mut incasts = Vec::<RangeInclusive<u64>>::new();
    let (mut window, mut counts) = (VecDeque::new(), FxHashMap::<u64, u64>::default());
    for (start_ns, src) in messages {
        window.push_back((start_ns, src));
        *counts.entry(src).or_default() += 1;
        while let Some((_, old)) =
            window.pop_front_if(|&mut (at_ns, _)| start_ns - at_ns > WINDOW_NS)
        {
            let count = counts.get_mut(&old).expect("it was counted when it entered");
            *count -= 1;
            if *count == 0 {
                counts.remove(&old);
            }
        }
        if counts.len() < MIN_INCAST_SOURCES {
            continue;
        }
        let first_ns = window[0].0;
        let ongoing = incasts.pop_if(|last| *last.end() >= first_ns);
        incasts.push(ongoing.map_or(first_ns, |it| *it.start())..=start_ns);
    }
    incasts
}

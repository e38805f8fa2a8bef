//! Finds incasts whose senders start close together but not at the same instant, as answers to a
//! request do.
//!
//! Many small messages reach a busy host within any few microseconds, and those are no incast. So
//! only messages count that are large enough for the fewest senders of an incast to offer twice
//! what the receiver's links carry in the window.

use std::collections::VecDeque;

use fabric_measure::MIN_INCAST_SOURCES;
use fabric_records::{Error, MessageRow, Records};
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use super::keys::Span;

/// About one round trip. Senders that start within it have had no feedback about each other.
const WINDOW_NS: u64 = 10_000;

pub(super) struct StaggeredIncasts {
    /// For each host, the size from which a message to it counts.
    min_bytes: FxHashMap<u32, u64>,
    /// For each host, its incasts in order.
    by_receiver: FxHashMap<u32, Vec<StaggeredIncast>>,
}

pub(super) struct StaggeredIncast {
    /// From its first message's start to that of its last.
    pub starts: Span,
    pub senders: u64,
}

impl StaggeredIncasts {
    /// Looks among the messages that are `is_candidate`.
    pub fn of(
        records: &Records,
        is_candidate: impl Fn(&MessageRow) -> bool,
    ) -> Result<Self, Error> {
        let mut min_bytes = FxHashMap::<_, u64>::default();
        for port in &records.ports {
            let in_window = port.rate_bps as f64 / 8e9 * WINDOW_NS as f64;
            *min_bytes.entry(port.node).or_default() +=
                (2.0 * in_window) as u64 / MIN_INCAST_SOURCES as u64;
        }
        let mut all = Self { min_bytes, by_receiver: FxHashMap::default() };
        let mut large = records.messages.sorter();
        records.messages.except_slices().for_each(|message| {
            if let Some(start_ns) = message.start_ns
                && all.is_large(message)
                && is_candidate(message)
            {
                large.push([message.dst.into(), start_ns, message.src.into()]);
            }
        })?;
        for (receiver, messages) in &large.sort().iter().chunk_by(|&[dst, ..]| dst) {
            let incasts = bursts(messages.map(|[_, start_ns, src]| (start_ns, src)));
            if !incasts.is_empty() {
                all.by_receiver.insert(receiver as u32, incasts);
            }
        }
        Ok(all)
    }

    pub fn is_empty(&self) -> bool {
        self.by_receiver.is_empty()
    }

    /// The incast that a candidate message is in, if any.
    pub fn containing(&self, message: &MessageRow) -> Option<&StaggeredIncast> {
        let incasts = self.by_receiver.get(&message.dst).filter(|_| self.is_large(message))?;
        Span::at(message.start_ns?).among(incasts, |incast| incast.starts).first()
    }

    fn is_large(&self, message: &MessageRow) -> bool {
        self.min_bytes.get(&message.dst).is_some_and(|&min_bytes| message.bytes >= min_bytes)
    }
}

/// Takes the start and the source of one receiver's messages, in order. Every window with enough
/// different sources is part of an incast, and windows that overlap are part of the same one.
fn bursts(messages: impl Iterator<Item = (u64, u64)>) -> Vec<StaggeredIncast> {
    let mut incasts = Vec::<StaggeredIncast>::new();
    let (mut window, mut counts) = (VecDeque::new(), FxHashMap::<u64, u64>::default());
    let mut senders = FxHashSet::default();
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
        let ongoing = incasts.pop_if(|last| last.starts.until_ns >= first_ns).map(|it| it.starts);
        if ongoing.is_none() {
            senders.clear();
        }
        let is_new = |&&(at_ns, _): &&(u64, u64)| ongoing.is_none_or(|it| at_ns > it.until_ns);
        senders.insert(src);
        senders.extend(window.iter().rev().take_while(is_new).map(|&(_, src)| src));
        let starts =
            Span { from_ns: ongoing.map_or(first_ns, |it| it.from_ns), until_ns: start_ns };
        incasts.push(StaggeredIncast { starts, senders: senders.len() as u64 });
    }
    incasts
}

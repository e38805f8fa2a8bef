//! Finds the incasts that were too small to have built the queue which they met.
//!
//! A queue cannot hold more of an incast than the incast has in all. If that is under half of the
//! queue's depth, most of the queue was other traffic, whatever the incast's senders did. Incasts
//! of a similar size to the same host are added up first, because they fill its queue together.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use fabric_records::Error;
use rustc_hash::FxHashMap;

use super::Analysis;
use super::incast::{ByReceiver, Incast};
use super::incast_pauses::IncastPauses;
use super::keys::Span;
use super::row_source::IndexedRows;
use super::run_index::RunIndex;

/// An incast shares the responsibility of those that are at most this many times as large.
const MAX_SIZE_RATIO: u64 = 2;

/// Sets [`Incast::is_minor`].
pub(super) fn note_minor(
    incasts: &mut [Incast],
    by_receiver: &ByReceiver,
    pauses: &IncastPauses,
    Analysis { run_index, row_source, .. }: &Analysis,
) -> Result<(), Error> {
    let deadline = |(index, incast): (usize, &Incast)| {
        Some((incast.start_ns + incast.deadline_after_ns()?, index))
    };
    let mut deadlines = Vec::from_iter(incasts.iter().enumerate().filter_map(deadline));
    deadlines.sort_unstable();
    let mut under_way = FxHashMap::<u32, UnderWay>::default();
    for nearby in deadlines.chunk_by(|a, b| row_source.chunk_at(a.0) == row_source.chunk_at(b.0)) {
        let span = Span { from_ns: nearby[0].0, until_ns: nearby[nearby.len() - 1].0 };
        row_source.during(span, |IndexedRows { depths, .. }| {
            for &(at_ns, index) in nearby {
                let incast = &incasts[index];
                let last_hops = (run_index.links_of(incast.receiver))
                    .map(|link| ((link.row.peer, link.row.peer_port), incast.priority))
                    .filter(|&queue| incast.may_use(queue, run_index));
                let origin = pauses.first[index].filter(|&(first_ns, _)| first_ns == at_ns);
                let queues = last_hops.chain(origin.map(|(_, queue)| queue));
                let sampled = queues.map(|queue| depths.depth(queue, Span::at(at_ns))).max();
                // A sample also covers the time after the deadline, when headroom was filling.
                let limit = run_index.summary.queue_limit_bytes.unwrap_or(u64::MAX);
                let depth = sampled.unwrap_or(0).min(limit);
                let others = under_way.entry(incast.receiver).or_default();
                others.advance(at_ns, incasts, &by_receiver[&incast.receiver]);
                let others = others.ends.iter().map(|&Reverse((_, it))| &incasts[it]);
                incasts[index].is_minor = !could_build(depth / 2, incast, others, run_index);
            }
        })?;
    }
    Ok(())
}

/// The incasts to one host that are under way, at a time that only goes forward.
#[derive(Default)]
struct UnderWay {
    /// How many of that host's incasts have started.
    started: usize,
    /// The end and the position of each.
    ends: BinaryHeap<Reverse<(u64, usize)>>,
}

impl UnderWay {
    /// Goes on to `at_ns`. The host's `incasts` are at these `positions`, in order of their start.
    fn advance(&mut self, at_ns: u64, incasts: &[Incast], positions: &[usize]) {
        for &it in positions[self.started..].iter().take_while(|&&it| incasts[it].start_ns <= at_ns)
        {
            self.ends.push(Reverse((incasts[it].span().until_ns, it)));
            self.started += 1;
        }
        while self.ends.peek().is_some_and(|&Reverse((until_ns, _))| until_ns < at_ns) {
            self.ends.pop();
        }
    }
}

/// Whether `incast` and the similar ones among those `under_way` to its host have `bytes` between them.
/// Those include `incast` itself.
fn could_build<'a>(
    bytes: u64,
    incast: &'a Incast,
    under_way: impl Iterator<Item = &'a Incast>,
    run_index: &RunIndex,
) -> bool {
    // A whole frame for each sender allows for the headers of very small messages.
    let size =
        |it: &Incast| it.bytes.saturating_add(it.senders * run_index.summary.full_frame_bytes);
    let mut similar = under_way.filter(|it| {
        it.priority == incast.priority
            && !it.networks.is_disjoint(&incast.networks)
            && it.bytes / MAX_SIZE_RATIO <= incast.bytes
    });
    // A few of them fill any queue, however many there are.
    let is_short = |sum: u64, it| Some(sum.saturating_add(size(it))).filter(|&sum| sum < bytes);
    size(incast) >= bytes || similar.try_fold(0, is_short).is_none()
}

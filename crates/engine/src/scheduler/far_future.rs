//! Keeps arrivals that are due far in the future out of a node's inbox.
//!
//! The whole inbox is scanned in every window. A long cable can hold thousands of frames, and if a
//! short cable makes the windows short, each of them would be scanned thousands of times before it
//! is due.

use std::collections::BTreeMap;

use fabric_model::packet::Arrival;
use fabric_model::units::Time;

use super::sorter::Sorter;

/// If more than this many arrivals remain in an inbox after a window, the distant ones are moved
/// out.
const MAX_LEFT_OVER: usize = 256;
/// An arrival that is due within this many windows is not distant, and stays in the inbox.
const NEAR_FUTURE_WINDOWS: u64 = 16;

/// The distant arrivals of one node, ordered by time. Most nodes never have any.
#[derive(Default)]
pub(super) struct FarFutureQueue(BTreeMap<Time, Vec<Arrival>>);

impl FarFutureQueue {
    pub fn iter(&self) -> impl Iterator<Item = &Arrival> {
        self.0.values().flatten()
    }

    /// Takes the arrivals that are due in the window from both the inbox and this queue, as
    /// [`Sorter::take`] does. Also returns the time of the earliest remaining arrival.
    #[inline(always)]
    pub fn take<'a>(
        &mut self,
        inbox: &mut Vec<Arrival>,
        window @ (start, end): (Time, Time),
        sorter: &'a mut Sorter,
    ) -> (&'a mut [Option<Arrival>], Time) {
        let next_here = if self.0.is_empty() { Time::NEVER } else { self.restore(inbox, end) };
        let (due, next_in_inbox) = sorter.take(inbox, window);
        if inbox.len() > MAX_LEFT_OVER {
            self.defer(inbox, end + (end - start) * NEAR_FUTURE_WINDOWS);
        }
        (due, next_in_inbox.min(next_here))
    }

    #[cold]
    fn defer(&mut self, inbox: &mut Vec<Arrival>, cutoff: Time) {
        for arrival in inbox.extract_if(.., |arrival| arrival.at >= cutoff) {
            self.0.entry(arrival.at).or_default().push(arrival);
        }
    }

    /// Moves the arrivals that are due before `end` back into the inbox, and returns the time of
    /// the earliest one that remains here.
    #[cold]
    pub fn restore(&mut self, inbox: &mut Vec<Arrival>, end: Time) -> Time {
        while let Some(first) = self.0.first_entry() {
            if *first.key() >= end {
                return *first.key();
            }
            inbox.extend(first.remove());
        }
        Time::NEVER
    }
}

#[cfg(test)]
mod tests {
    use fabric_model::ids::{NodeId, PortId};
    use fabric_model::units::Duration;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn windows_hand_out_everything_in_order_however_crowded_or_distant(
            window in prop_oneof![1..20u64, 1..3_000_000u64],
            windows in 1..40u64,
            drawn in prop::collection::vec((any::<u64>(), 0..128u16), 0..1_000),
        ) {
            let at = |picos| Time::ZERO + Duration::from_picos(picos);
            let key = |&(draw, port): &(u64, u16)| (at(draw % (window * windows)), PortId(port));
            let mut expected: Vec<_> = drawn.iter().map(key).collect();
            let (mut far_future, mut sorter) = (FarFutureQueue::default(), Sorter::default());
            let blank = |&(at, port)| Arrival::empty_pfc(at, NodeId(0), port);
            let mut inbox: Vec<_> = expected.iter().map(blank).collect();
            expected.sort_unstable();

            for start in (0..windows).map(|number| number * window) {
                let end = at(start + window);
                let (due, next) = far_future.take(&mut inbox, (at(start), end), &mut sorter);
                let taken = due.iter_mut().filter_map(Option::take).map(|it| (it.at, it.port));
                let count = expected.partition_point(|&(at, _)| at < end);
                prop_assert!(taken.eq(expected.drain(..count)));
                prop_assert_eq!(next, expected.first().map_or(Time::NEVER, |&(at, _)| at));
            }
        }
    }
}

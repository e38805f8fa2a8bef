//! Selects the arrivals that are due in a window from a node's inbox, and sorts them by time and
//! port.
//!
//! Arrival times are usually spread evenly over the window. One pass of a counting sort into time
//! buckets therefore leaves them nearly sorted, and an insertion sort finishes the job.

use fabric_model::packet::Arrival;
use fabric_model::units::Time;

/// If at most this many arrivals are due, the counting sort is skipped and insertion alone sorts
/// them.
const FEW: usize = 12;
/// An inbox with at most this many arrivals is first scanned to see whether only [`FEW`] are due.
/// That is common, because short windows leave most arrivals waiting.
const WORTH_COUNTING: usize = 96;
/// The largest number of time buckets into which a window is divided.
const BUCKETS: usize = 4096;
/// If the insertion sort takes more than this many steps for each arrival, it is abandoned for a
/// comparison sort.
const MAX_STEPS: usize = 6;

/// Scratch space for sorting. All the nodes of a partition share it, so that it stays in the cache.
pub(super) struct Sorter {
    /// Holds the sorted arrivals of one node's window. Every slot is `None` between windows.
    slots: Vec<Option<Arrival>>,
    starts: Box<[u32; BUCKETS]>,
}

impl Default for Sorter {
    fn default() -> Self {
        Self { slots: Vec::new(), starts: Box::new([0; BUCKETS]) }
    }
}

impl Sorter {
    /// Removes from `waiting` the arrivals that are due in the window, and returns them in order of
    /// time and port. Also returns the time of the earliest arrival that remains.
    ///
    /// The caller must take the arrival out of every slot that is returned.
    #[inline(always)]
    pub fn take(
        &mut self,
        waiting: &mut Vec<Arrival>,
        window @ (_, end): (Time, Time),
    ) -> (&mut [Option<Arrival>], Time) {
        if self.slots.len() < waiting.len() {
            self.slots.resize(waiting.len(), None);
        }
        let due = waiting.iter().filter(|arrival| arrival.at < end);
        let count = match (waiting.len() <= WORTH_COUNTING).then(|| due.count()) {
            Some(count @ ..=FEW) => self.pick(waiting, end, count),
            _ => self.spread(waiting, window),
        };
        let due = &mut self.slots[..count];
        finish_sorting(due);
        (due, waiting.iter().map(|arrival| arrival.at).fold(Time::NEVER, Time::min))
    }

    /// Moves the `count` arrivals that are due before `end` into the first slots. They keep the
    /// order that they have in `waiting`, which is usually already sorted, and so do the others.
    #[inline(always)]
    fn pick(&mut self, waiting: &mut Vec<Arrival>, end: Time, count: usize) -> usize {
        let due = waiting.extract_if(.., |arrival| arrival.at < end);
        self.slots[..count].iter_mut().zip(due).for_each(|(slot, arrival)| fill(slot, arrival));
        count
    }

    /// Moves the arrivals that are due in the window into the first slots, by a counting sort on
    /// their time buckets, and returns how many there are.
    #[inline(never)]
    fn spread(&mut self, waiting: &mut Vec<Arrival>, (start, end): (Time, Time)) -> usize {
        let span = (end - start).as_picos();
        let shift = (span / waiting.len().min(BUCKETS / 4) as u64).max(1).ilog2();
        // Buckets are numbered backwards from the end of the window, so that bucket 0 takes every
        // arrival that is not yet due.
        let round_up = (1 << shift) - 1;
        let bucket = |at: Time| (((end - at).as_picos() + round_up) >> shift) as usize % BUCKETS;
        let (slots, starts) = (&mut self.slots[..waiting.len()], &mut *self.starts);
        starts[..=bucket(start)].fill(0);
        waiting.iter().for_each(|arrival| starts[bucket(arrival.at)] += 1);
        let mut before = 0;
        for start in starts[..=bucket(start)].iter_mut().rev() {
            before += std::mem::replace(start, before);
        }
        assert_eq!(before as usize, waiting.len(), "an arrival came too late for its window");
        let count = starts[0] as usize;
        for arrival in waiting.drain(..) {
            let index = &mut starts[bucket(arrival.at)];
            arrival.prefetch();
            fill(&mut slots[*index as usize], arrival);
            *index += 1;
        }
        waiting.extend(slots[count..].iter_mut().filter_map(Option::take));
        count
    }
}

/// Sorts `slots` by insertion, which is fast because they are usually nearly sorted.
#[inline(always)]
fn finish_sorting(slots: &mut [Option<Arrival>]) {
    let (mut steps, mut latest) = (0, Time::ZERO);
    for next in 0..slots.len() {
        let Some(Arrival { at, port, .. }) = slots[next] else {
            unreachable!("the slot was filled")
        };
        if at > latest {
            latest = at;
            continue;
        }
        let mut index = next;
        while index > 0 && sort_key(&slots[index - 1]) > Some((at, port.0)) {
            slots.swap(index - 1, index);
            index -= 1;
        }
        steps += next - index;
        if steps > slots.len() * MAX_STEPS {
            // Senders that start at the same time put many arrivals in one bucket, where insertion
            // would take quadratic time.
            return slots.sort_unstable_by_key(sort_key);
        }
    }
}

#[inline(always)]
fn sort_key(slot: &Option<Arrival>) -> Option<(Time, u16)> {
    slot.as_ref().map(|arrival| (arrival.at, arrival.port.0))
}

/// Puts `arrival` in an empty `slot`. A plain assignment would first read the slot to see whether
/// there is an old value to drop.
#[inline(always)]
fn fill(slot: &mut Option<Arrival>, arrival: Arrival) {
    std::mem::forget(slot.replace(arrival));
}

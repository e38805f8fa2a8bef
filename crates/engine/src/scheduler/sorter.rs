//! Picks out one window's arrivals and sorts them. Their times spread evenly over it, so a
//! counting pass nearly does both.

use fabric_model::packet::Arrival;
use fabric_model::units::Time;

/// Up to this many are sorted by insertion alone.
const FEW: usize = 12;
/// Of so many, only a few may be due, since short windows leave most waiting.
const WORTH_COUNTING: usize = 96;
/// A window is cut into at most so many buckets.
const BUCKETS: usize = 4096;
/// Insertion is given up if it takes more steps than this for each arrival.
const MAX_STEPS: usize = 6;

/// Room for sorting, shared by the nodes of a shard so that it stays in the cache.
pub(super) struct Sorter {
    /// Empty between windows.
    slots: Vec<Option<Arrival>>,
    starts: Box<[u32; BUCKETS]>,
}

impl Default for Sorter {
    fn default() -> Self {
        Self { slots: Vec::new(), starts: Box::new([0; BUCKETS]) }
    }
}

impl Sorter {
    /// Takes out of `waiting` what is due in the window, in order of time and port, and says when
    /// the first of the rest is due. The caller must empty every slot that it is given.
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

    /// Moves the `count` that are due to the first slots, in the order in which they were added if
    /// that costs nothing, as it is usually the right one.
    #[inline(always)]
    fn pick(&mut self, waiting: &mut Vec<Arrival>, end: Time, count: usize) -> usize {
        let mut index = waiting.len();
        for slot in self.slots[..count].iter_mut().rev() {
            let due = waiting[..index].iter().rposition(|arrival| arrival.at < end);
            index = due.expect("they were counted");
            fill(slot, waiting.swap_remove(index));
        }
        count
    }

    /// Moves them there in order of bucket, and counts them.
    #[inline(never)]
    fn spread(&mut self, waiting: &mut Vec<Arrival>, (start, end): (Time, Time)) -> usize {
        let span = (end - start).as_picos();
        let shift = (span / waiting.len().min(BUCKETS / 4) as u64).max(1).ilog2();
        // Counted back from the window's end, so that bucket 0 takes all that is not yet due.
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

/// Sorts slots that are likely to be nearly in order.
#[inline(always)]
fn finish_sorting(slots: &mut [Option<Arrival>]) {
    let (mut steps, mut latest) = (0, Time::ZERO);
    for next in 0..slots.len() {
        let Some(Arrival { at, port, .. }) = slots[next] else { unreachable!("it was filled") };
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
            // Senders that start together do this.
            return slots.sort_unstable_by_key(sort_key);
        }
    }
}

#[inline(always)]
fn sort_key(slot: &Option<Arrival>) -> Option<(Time, u16)> {
    slot.as_ref().map(|arrival| (arrival.at, arrival.port.0))
}

/// Assigning would first look into the empty slot for something to drop.
#[inline(always)]
fn fill(slot: &mut Option<Arrival>, arrival: Arrival) {
    std::mem::forget(slot.replace(arrival));
}

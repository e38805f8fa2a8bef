//! Picks out one window's arrivals and sorts them. Their times spread evenly over it, so a
//! counting pass nearly does both.

use fabric_model::packet::Arrival;
use fabric_model::units::Time;

/// Up to this many are sorted by insertion, whether in all or in one bucket.
const FEW: usize = 12;

/// Room for sorting, shared by the inboxes of a shard so that it stays in the cache.
#[derive(Default)]
pub(super) struct Sorter {
    /// Empty between windows.
    slots: Vec<Option<Arrival>>,
    starts: Vec<u32>,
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
        let count = waiting.iter().filter(|arrival| arrival.at < end).count();
        let is_crowded = count > FEW && self.spread(waiting, window, count) > FEW;
        if count <= FEW {
            self.pick(waiting, end, count);
        }
        let due = &mut self.slots[..count];
        if is_crowded {
            // Senders that start together do this.
            due.sort_unstable_by_key(order);
        }
        for next in 1..due.len() {
            let (key, mut place) = (order(&due[next]), next);
            while place > 0 && order(&due[place - 1]) > key {
                due.swap(place - 1, place);
                place -= 1;
            }
        }
        (due, waiting.iter().map(|arrival| arrival.at).fold(Time::NEVER, Time::min))
    }

    /// Moves the `count` that are due to the first slots, in the order in which they were added if
    /// that costs nothing, as it is usually the right one.
    #[inline(always)]
    fn pick(&mut self, waiting: &mut Vec<Arrival>, end: Time, count: usize) {
        let mut place = waiting.len();
        for slot in self.slots[..count].iter_mut().rev() {
            let due = waiting[..place].iter().rposition(|arrival| arrival.at < end);
            place = due.expect("they were counted");
            fill(slot, waiting.swap_remove(place));
        }
    }

    /// Moves them there in order of bucket, and returns how many the fullest has.
    #[inline(never)]
    fn spread(&mut self, waiting: &mut Vec<Arrival>, window: (Time, Time), count: usize) -> usize {
        let (start, end) = window;
        let span = (end - start).as_picos();
        let shift = (span / count as u64).max(1).ilog2();
        // Counted back from the window's end, so that bucket 0 takes all that is not yet due.
        let round_up = (1 << shift) - 1;
        let bucket = |at: Time| (((end - at).as_picos().min(span) + round_up) >> shift) as usize;
        self.starts.clear();
        self.starts.resize(bucket(start) + 1, 0);
        waiting.iter().for_each(|arrival| self.starts[bucket(arrival.at)] += 1);
        let (mut before, mut fullest) = (0, 0);
        for start in self.starts[1..].iter_mut().rev() {
            fullest = fullest.max(*start);
            before += std::mem::replace(start, before);
        }
        self.starts[0] = before;
        let (slots, starts) = (&mut self.slots[..waiting.len()], &mut self.starts[..]);
        for arrival in waiting.drain(..) {
            let place = &mut starts[bucket(arrival.at)];
            arrival.warm();
            fill(&mut slots[*place as usize], arrival);
            *place += 1;
        }
        waiting.extend(slots[count..].iter_mut().filter_map(Option::take));
        fullest as usize
    }
}

#[inline(always)]
fn order(slot: &Option<Arrival>) -> u128 {
    let key = |it: &Arrival| u128::from(it.at.elapsed().as_picos()) << 64 | u128::from(it.port.0);
    slot.as_ref().map_or(0, key)
}

/// Assigning would first look into the empty slot for something to drop.
#[inline(always)]
fn fill(slot: &mut Option<Arrival>, arrival: Arrival) {
    std::mem::forget(slot.replace(arrival));
}

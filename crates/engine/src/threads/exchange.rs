//! An all-to-all exchange between partitions, in rounds, which moves few cache lines between cores.
//!
//! A cache line takes 100 to 400 ns to pass from one core to another, but a run of adjacent lines takes little longer than
//! one. So in each round a sender writes all its items once, into one *batch* that is sorted by recipient. In the next round
//! each recipient copies its part out, and writes nothing that another core reads. A sender has two batches, for even
//! and for odd rounds. `journal/1320-mail-in-one-batch.md` has the measurements.

use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::sync::Arc;

use crossbeam_utils::CachePadded;
use fabric_model::{prefetch, prefetch_start, prefetch_to_write};

use crate::partitioning::Partitioning;

const MAX_PARTIES: usize = Partitioning::MAX_FOR_THREADS;
const WORDS: usize = MAX_PARTIES / 64;

/// So many bytes at the start of a batch, or of a part of one, are prefetched. The hardware picks up a longer sequence.
const PREFETCHED_BYTES: usize = 1024;
const CACHE_LINE: usize = 64;

/// A bit for each party.
type Set = [u64; WORDS];

/// Moves items between numbered parties. Those that are not received in the round after they were sent are leaked.
pub(super) struct Exchange<T> {
    parties: Arc<[Party<T>]>,
    /// It counts from 1.
    round: u64,
    /// For each word of a [`Set`], the senders of the last round that had recipients in it.
    senders: [Vec<Sender>; WORDS],
    /// The parties that were sent anything in the last round.
    recipients: Set,
}

/// The sole right to send and receive as one party of one exchange.
pub(super) struct Endpoint<T> {
    parties: Arc<[Party<T>]>,
    number: usize,
    /// The last round in which it sent, and how many items.
    sent: (u64, usize),
    /// The last round in which it received.
    received: u64,
}

struct Party<T> {
    /// The last round in which it sent, and the recipients then.
    notice: CachePadded<UnsafeCell<(u64, Set)>>,
    batches: CachePadded<[UnsafeCell<Batch<T>>; 2]>,
}

/// The lists only ever grow, so that readers seldom have to fetch their addresses again.
struct Batch<T> {
    items: Vec<MaybeUninit<T>>,
    /// Where the items of each recipient begin, and where those of the last one end.
    starts: Vec<u32>,
}

#[derive(Clone, Copy)]
struct Sender {
    party: u16,
    /// How many recipients it had in the earlier words of the set.
    earlier: u16,
    recipients: u64,
}

// SAFETY: each item is moved to one other thread, and each use of a cell says why it is no race.
#[expect(
    unsafe_code,
    reason = "a lock for each pair of parties would move several more cache lines"
)]
unsafe impl<T: Send> Sync for Party<T> {}

impl<T> Exchange<T> {
    /// Returns an exchange between so many `parties`, and the endpoint of each.
    pub fn between(parties: usize) -> (Self, Vec<Endpoint<T>>) {
        assert!(parties <= MAX_PARTIES);
        let batch = |()| UnsafeCell::new(Batch { items: Vec::new(), starts: Vec::new() });
        let party =
            |_| Party { notice: CachePadded::default(), batches: [(); 2].map(batch).into() };
        let parties: Arc<[_]> = (0..parties).map(party).collect();
        let endpoint =
            |number| Endpoint { parties: parties.clone(), number, sent: (0, 0), received: 0 };
        let endpoints = (0..parties.len()).map(endpoint).collect();
        (
            Self { parties, round: 1, senders: Default::default(), recipients: Set::default() },
            endpoints,
        )
    }

    /// Returns the `word` of the set of parties that have items to receive in this round.
    pub fn recipients(&self, word: usize) -> u64 {
        self.recipients[word]
    }

    /// Starts taking back what a party will write in this round from the cores that have read it, if it has sent lately.
    pub fn prepare_to_send(&self, from: &mut Endpoint<T>) {
        let (round, count) = from.sent;
        if round + 2 >= self.round {
            let (notice, batch) = self.sending_side(from);
            prefetch_to_write(std::slice::from_ref(notice), 0);
            prefetch_to_write(&batch.starts, 0);
            let items = 0..count.min(PREFETCHED_BYTES / size_of::<T>());
            let lines = items.step_by((CACHE_LINE / size_of::<T>()).max(1));
            lines.for_each(|index| prefetch_to_write(&batch.items, index));
        }
    }

    /// Sends all the `items` of a party, which may do so once in a round. `recipients` is scratch space.
    pub fn send(
        &self,
        from: &mut Endpoint<T>,
        (items, recipients): (&mut Vec<T>, &mut Vec<u16>),
        recipient_of: impl Fn(&T) -> usize,
    ) {
        if items.is_empty() {
            return;
        }
        assert!(from.sent.0 != self.round, "{} has sent already", from.number);
        from.sent = (self.round, items.len());
        let (notice, batch) = self.sending_side(from);
        *notice = (self.round, batch.fill(items, recipients, recipient_of));
    }

    fn sending_side<'a>(
        &'a self,
        from: &'a mut Endpoint<T>,
    ) -> (&'a mut (u64, Set), &'a mut Batch<T>) {
        assert!(Arc::ptr_eq(&self.parties, &from.parties));
        let party = &self.parties[from.number];
        // SAFETY: the party's only endpoint is borrowed, and the round cannot end while `self` is. Recipients read
        // only the other batch, and only `end_round` reads the notice.
        #[expect(unsafe_code, reason = "see `Sync`")]
        unsafe {
            (&mut *party.notice.get(), &mut *party.batches[self.round as usize % 2].get())
        }
    }

    /// Appends all that a party was sent in the last round to the `items`, unless it has received that already.
    pub fn receive(&self, to: &mut Endpoint<T>, items: &mut Vec<T>) {
        assert!(Arc::ptr_eq(&self.parties, &to.parties));
        let (word, bit) = (to.number / 64, 1 << (to.number % 64));
        if self.recipients[word] & bit == 0
            || std::mem::replace(&mut to.received, self.round) == self.round
        {
            return;
        }
        let (mut found, mut count) = ([(0, 0); MAX_PARTIES], 0);
        for sender in &self.senders[word] {
            let rank = sender.earlier + (sender.recipients & (bit - 1)).count_ones() as u16;
            found[count % MAX_PARTIES] = (sender.party, rank);
            count += usize::from(sender.recipients & bit != 0);
        }
        let parts = found[..count].iter().map(|&(party, rank)| {
            let cell = &self.parties[usize::from(party)].batches[(self.round as usize - 1) % 2];
            // SAFETY: in this round, senders write only their other batch.
            #[expect(unsafe_code, reason = "see `Sync`")]
            (unsafe { &*cell.get() }, usize::from(rank))
        });
        // Each pass requests what the next needs, so that the cache misses of all senders overlap.
        parts.clone().for_each(|(batch, rank)| prefetch_start(&batch.starts[rank..]));
        let parts = parts.map(|(batch, rank)| &batch.items[batch.part(rank)]);
        let prefetch_part =
            |it: &[_]| prefetch(&it[..it.len().min(PREFETCHED_BYTES / size_of::<T>())]);
        let (mut ahead, mut bytes_ahead) = (parts.clone(), 0);
        for part in parts {
            while bytes_ahead < 4 * PREFETCHED_BYTES + size_of_val(part)
                && let Some(coming) = ahead.next()
            {
                prefetch_part(coming);
                bytes_ahead += size_of_val(coming);
            }
            bytes_ahead -= size_of_val(part);
            // SAFETY: `fill` wrote this part in the last round, for this party alone, which receives only once.
            #[expect(unsafe_code, reason = "taking an item safely would write to the batch")]
            items.extend(part.iter().map(|item| unsafe { item.assume_init_read() }));
        }
    }

    /// Starts loading what [`Self::end_round`] reads of a `sender`.
    pub fn prefetch_notice(&self, sender: usize) {
        prefetch_start(std::slice::from_ref(&self.parties[sender].notice));
    }

    /// Ends a round. The parties that may have sent in it are the `senders`, in ascending order.
    pub fn end_round(&mut self, senders: &[usize]) {
        assert!(senders.is_sorted_by(|a, b| a < b), "no sender is listed twice");
        self.senders.iter_mut().for_each(Vec::clear);
        self.recipients = Set::default();
        let words = self.parties.len().div_ceil(64);
        for &party in senders {
            // SAFETY: a notice is written only while `self` is borrowed by its writer.
            #[expect(unsafe_code, reason = "see `Sync`")]
            let (round, set) = unsafe { &*self.parties[party].notice.get() };
            if *round != self.round {
                continue;
            }
            let mut earlier = 0;
            for (word, &recipients) in set[..words].iter().enumerate().filter(|it| *it.1 != 0) {
                self.senders[word].push(Sender { party: party as u16, earlier, recipients });
                self.recipients[word] |= recipients;
                earlier += recipients.count_ones() as u16;
            }
        }
        self.round += 1;
    }
}

impl<T> Batch<T> {
    fn part(&self, rank: usize) -> Range<usize> {
        self.starts[rank] as usize..self.starts[rank + 1] as usize
    }

    /// Takes all the `items` by a counting sort, and returns the set of their `recipients`.
    #[inline(never)]
    fn fill(
        &mut self,
        items: &mut Vec<T>,
        recipients: &mut Vec<u16>,
        recipient_of: impl Fn(&T) -> usize,
    ) -> Set {
        assert!(u32::try_from(items.len()).is_ok());
        if self.items.len() < items.len() {
            self.items = Box::new_uninit_slice(items.len().next_power_of_two()).into();
            self.starts.resize(MAX_PARTIES + 1, 0);
        }
        let (batch, mut places) = (&mut self.items[..items.len()], [0_u32; MAX_PARTIES]);
        let mut set = Set::default();
        recipients.clear();
        recipients.extend(items.iter().enumerate().map(|(index, item)| {
            // The scattered writes below would wait for each line in turn.
            prefetch_to_write(batch, index);
            let to = recipient_of(item);
            places[to] += 1;
            set[to / 64] |= 1 << (to % 64);
            to as u16
        }));
        let mut end = 0;
        for (rank, to) in members(set).enumerate() {
            (places[to], end) = (end, end + places[to]);
            self.starts[rank + 1] = end;
        }
        for (item, &to) in items.drain(..).zip(&*recipients) {
            let place = &mut places[usize::from(to) % MAX_PARTIES];
            batch[*place as usize].write(item);
            *place += 1;
        }
        set
    }
}

/// Returns the parties of a `set` in ascending order.
fn members(set: Set) -> impl Iterator<Item = usize> {
    set.into_iter().enumerate().flat_map(|(word, bits)| {
        let rest = std::iter::successors(Some(bits), |it| Some(it & it.wrapping_sub(1)));
        rest.take_while(|&it| it != 0).map(move |it| word * 64 + it.trailing_zeros() as usize)
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use fabric_forkjoin::Pool;

    use super::*;

    #[test]
    fn each_item_reaches_its_recipient_once_and_in_the_next_round() {
        let (mut pool, (mut exchange, endpoints)) = (Pool::new(8), Exchange::between(MAX_PARTIES));
        let endpoints = Vec::from_iter(endpoints.into_iter().map(Mutex::new));
        let (all, alive) = (Vec::from_iter(0..MAX_PARTIES), Arc::new(()));
        let sent = |round: usize, from: usize| {
            let count =
                if round < 12 && (from + round).is_multiple_of(3) { from * round % 700 } else { 0 };
            (0..count).map(move |it| ((from + it * it) % MAX_PARTIES, from, it))
        };
        for round in 1..=12 {
            let received = Mutex::new(Vec::new());
            pool.run(8, &all, &|party| {
                let mut items =
                    Vec::from_iter(sent(round, party).map(|it| (it, Arc::clone(&alive))));
                let endpoint = &mut endpoints[party].lock().unwrap();
                exchange.prepare_to_send(endpoint);
                exchange.send(endpoint, (&mut items, &mut Vec::new()), |it| it.0.0);
                exchange.receive(endpoint, &mut items);
                exchange.receive(endpoint, &mut items);
                assert!(items.iter().all(|it| it.0.0 == party));
                received.lock().unwrap().extend(items.into_iter().map(|it| it.0));
            });
            exchange.end_round(&all);
            let mut received = received.into_inner().unwrap();
            let mut expected = Vec::from_iter(all.iter().flat_map(|&from| sent(round - 1, from)));
            received.sort_unstable();
            expected.sort_unstable();
            assert!(received == expected, "round {round}");
        }
        assert_eq!(Arc::strong_count(&alive), 1);
    }

    #[test]
    #[should_panic = "0 has sent already"]
    fn a_party_cannot_send_twice_in_a_round() {
        let (exchange, mut endpoints) = Exchange::between(2);
        for _ in 0..2 {
            exchange.send(&mut endpoints[0], (&mut vec![1], &mut Vec::new()), |&it| it);
        }
    }
}

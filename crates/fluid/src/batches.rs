//! Additions to the board, which a thread gathers during a phase and makes together. See journal/1520.
//!
//! An atomic addition waits for all earlier stores and holds up later loads, so one among the visits of QPs keeps their
//! cache misses from overlapping. Many QPs also add to the same number. No number is read in the phase that writes it,
//! so the delay changes no result.

use fabric_model::prefetch_to_write;

use crate::board::{Board, LinkId};
use crate::clock::Step;
use crate::meter::Meter;
use crate::shared::Count;

/// A batch remembers the places of this many recent targets, and adds later amounts for those to the earlier.
const RECENT: usize = 512;

/// A target's cache line is asked for so many additions in advance.
const AHEAD: usize = 12;

/// Amounts by target. One target may have several.
struct Batch<T> {
    amounts: Vec<(T, u64)>,
    recent: Vec<u32>,
}

impl<T> Default for Batch<T> {
    fn default() -> Self {
        Self { amounts: Vec::new(), recent: Vec::new() }
    }
}

impl<T: Copy> Batch<T> {
    #[inline]
    fn add(&mut self, target: T, hash: usize, amount: u64, is_same: impl Fn(T) -> bool) {
        if self.recent.len() != RECENT {
            self.recent = vec![0; RECENT];
        }
        let recent = &mut self.recent[hash % RECENT];
        match self.amounts.get_mut(*recent as usize) {
            Some((earlier, sum)) if is_same(*earlier) => *sum = sum.wrapping_add(amount),
            _ => {
                *recent = self.amounts.len() as u32;
                self.amounts.push((target, amount));
            }
        }
    }

    #[inline]
    fn drain(&mut self, prefetch: impl Fn(T), mut add: impl FnMut(T, u64)) {
        self.amounts.iter().take(AHEAD).for_each(|it| prefetch(it.0));
        for (index, &(target, amount)) in self.amounts.iter().enumerate() {
            if let Some(later) = self.amounts.get(index + AHEAD) {
                prefetch(later.0);
            }
            add(target, amount);
        }
        self.amounts.clear();
    }
}

/// Send: the bytes that QPs offer to links.
#[derive(Default)]
pub(crate) struct Offers(Batch<Offer>);

#[derive(Clone, Copy, PartialEq)]
struct Offer {
    link: LinkId,
    class: u8,
    /// The round in each of whose steps the bytes come, unless they are for this step alone.
    round: Option<u8>,
    /// Whether the link is a NIC's, whose bytes wait in the QPs and not in a queue.
    is_first: bool,
}

impl Offers {
    /// Offers `bytes` to the link at this `position` of a route, for one step or for each step of a `round`.
    #[inline]
    pub fn add(
        &mut self,
        (position, link): (usize, LinkId),
        class: u8,
        round: Option<u8>,
        bytes: u64,
    ) {
        let offer = Offer { link, class, round, is_first: position == 0 };
        self.0.add(offer, (link.wrapping_mul(0x9E37_79B9) >> 20) as usize, bytes, |it| it == offer);
    }

    /// Counts the bytes in the meters of their links. The links that have more than they can send, and that no thread serves
    /// yet, are put among the `listed`.
    pub fn make(&mut self, board: &Board, step: &Step, listed: &mut Vec<LinkId>) {
        let prefetch = |offer: Offer| prefetch_to_write(&board.links, offer.link as usize);
        self.0.drain(prefetch, |Offer { link, class, round, is_first }, bytes| {
            let add = |meter: &Meter| match round {
                Some(round) => meter.add_for_round(step, round.into(), bytes),
                None => meter.add(step, bytes),
            };
            if class > 0 {
                add(&board.queue(link, class).load);
            }
            let cell = board.link(link);
            // Each QP rounds its bytes, so a few too many do not count.
            let is_overloaded = add(&cell.load) > cell.capacity + cell.capacity / 1024;
            if is_overloaded && !is_first && board.is_listed.change_to(link, true) {
                listed.push(link);
            }
        });
    }
}

/// Settle: what QPs add to the counts of queues. An amount that wraps is subtracted.
#[derive(Default)]
pub(crate) struct Changes<'a>(Batch<&'a Count>);

impl<'a> Changes<'a> {
    #[inline]
    pub fn add(&mut self, count: &'a Count, amount: u64) {
        let address = std::ptr::from_ref(count).addr() as u32;
        let hash = (address.wrapping_mul(0x9E37_79B9) >> 20) as usize;
        self.0.add(count, hash, amount, |it| std::ptr::eq(it, count));
    }

    pub fn make(&mut self) {
        self.0.drain(|count| prefetch_to_write(std::slice::from_ref(count), 0), Count::add);
    }
}

//! Additions to the board, which a thread gathers during a phase and makes together. See journal/1520 and journal/2020.
//!
//! An atomic addition waits for all earlier stores and holds up later loads, so one among the visits of QPs keeps their
//! cache misses from overlapping. Many QPs also add to the same number. No number is read in the phase that writes it,
//! so the delay changes no result. A target's cache line is asked for at once, and has come by the time of the addition.

use std::cell::RefCell;
use std::hint::select_unpredictable;

use fabric_model::{prefetch, prefetch_to_write};

use crate::board::{LinkId, Sum};
use crate::context::Context;
use crate::meter::Meter;
use crate::random_queue::Pieces;

/// A batch is made once it has so many targets, whose lines are then still in the cache.
const SIZE: usize = 1 << u8::BITS;

/// A target's cache line is taken over from other cores so many additions in advance.
const AHEAD: usize = 12;

pub(crate) struct Batch {
    /// The first `len` are amounts, each after its [`Target`]. One target may have several.
    amounts: [(u64, u64); SIZE],
    len: usize,
    /// Where the last amount is, by a hash of its target. Later amounts for that target are added to it.
    recent: [u8; SIZE],
    ingresses: Vec<Ingress>,
    pieces: Vec<(LinkId, Pieces)>,
}

impl Default for Batch {
    fn default() -> Self {
        let (ingresses, pieces) = Default::default();
        Self { amounts: [(0, 0); SIZE], len: 0, recent: [0; SIZE], ingresses, pieces }
    }
}

thread_local!(static OF_THREAD: RefCell<Box<Batch>> = RefCell::default());

/// A number of one link and class.
#[derive(Clone, Copy)]
struct Target {
    link: LinkId,
    class: u8,
    /// For an offer, the round in each of whose steps the bytes come, or [`ONE_STEP`]. For a change, its [`Sum`].
    kind: u8,
}

const ONE_STEP: u8 = u8::MAX;

impl Target {
    #[inline]
    fn pack(self) -> u64 {
        u64::from(self.link) | u64::from(self.class) << 32 | u64::from(self.kind) << 40
    }

    #[inline]
    fn unpack(word: u64) -> Self {
        Self { link: word as LinkId, class: (word >> 32) as u8, kind: (word >> 40) as u8 }
    }
}

/// A link whose bytes wait at its far end, and what a QP wants to know of its pause threshold.
#[derive(Clone, Copy)]
pub(crate) struct Ingress {
    pub link: LinkId,
    pub class: u8,
    /// Whether the link is to be served, if its bytes are above the threshold.
    pub may_pause: bool,
    /// The index in [`Context::forecasts`] that becomes 1, if two more steps may take them there.
    pub answer: Option<u32>,
}

impl Batch {
    /// Returns whether the batch is now full. It does not branch on whether the target is new, which is unpredictable.
    #[inline]
    fn add(&mut self, target: Target, amount: u64) -> bool {
        let key = target.pack();
        let recent = &mut self.recent[(key.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 56) as usize];
        let (earlier, sum) = self.amounts[usize::from(*recent)];
        let is_known = (earlier == key) & (usize::from(*recent) < self.len);
        *recent = select_unpredictable(is_known, *recent, self.len as u8);
        let sum = select_unpredictable(is_known, sum, 0).wrapping_add(amount);
        self.amounts[usize::from(*recent)] = (key, sum);
        self.len += usize::from(!is_known);
        self.len == SIZE
    }

    #[inline]
    fn drain(&mut self, prefetch: impl Fn(Target), mut add: impl FnMut(Target, u64)) {
        let amounts = &self.amounts[..std::mem::take(&mut self.len)];
        amounts.iter().take(AHEAD).for_each(|it| prefetch(Target::unpack(it.0)));
        for (index, &(target, amount)) in amounts.iter().enumerate() {
            if let Some(later) = amounts.get(index + AHEAD) {
                prefetch(Target::unpack(later.0));
            }
            add(Target::unpack(target), amount);
        }
    }
}

impl Context<'_> {
    /// Swaps the batch with that of this thread, before and after a task. A thread steps many shards, and so needs only one
    /// batch in its cache.
    pub fn swap_batch(&mut self) {
        OF_THREAD.with_borrow_mut(|it| std::mem::swap(it, &mut self.batch));
    }

    /// Send: offers `bytes` to the `link` of a NIC, for one step or for each step of a `round`. They wait in the QPs and not
    /// in a queue, and no other thread adds to that link.
    #[inline]
    pub fn offer_to_own(&self, link: LinkId, class: u8, round: Option<usize>, bytes: u64) {
        if class > 0 {
            self.board.queue(link, class).load.add_alone(&self.step, round, bytes);
        }
        self.board.link(link).load.add_alone(&self.step, round, bytes);
    }

    /// Send: offers `bytes` to any later `link` of a route, likewise.
    #[inline]
    pub fn offer(&mut self, link: LinkId, class: u8, round: Option<usize>, bytes: u64) {
        prefetch(self.board.link(link));
        let kind = round.map_or(ONE_STEP, |it| it as u8);
        if self.batch.add(Target { link, class, kind }, bytes) {
            self.make_offers();
        }
    }

    /// Send: counts the `pieces` of one QP in the random queues of these `links`, to which it also makes an offer.
    #[inline]
    pub fn offer_pieces(&mut self, links: &[LinkId], pieces: Pieces) {
        self.batch.pieces.extend(links.iter().map(|&link| (link, pieces)));
    }

    /// Send: has an `ingress` compared with its threshold.
    #[inline]
    pub fn check(&mut self, ingress: Ingress) {
        prefetch(&self.board.queue(ingress.link, ingress.class).charged);
        prefetch(&self.net.link(ingress.link).xoff);
        self.batch.ingresses.push(ingress);
    }

    /// Counts the offers in the meters of their links. The links that have more than they can send or that must pause, and that no
    /// thread serves yet, are [listed](Self::listed).
    #[inline(never)]
    pub fn make_offers(&mut self) {
        let Self { net, board, step, batch, listed, forecasts, .. } = self;
        let mut list = |link| listed.extend(board.is_listed.change_to(link, true).then_some(link));
        let prefetch = |it: Target| prefetch_to_write(&board.links, it.link as usize);
        batch.drain(prefetch, |Target { link, class, kind }, bytes| {
            let add = |meter: &Meter| match kind {
                ONE_STEP => meter.add(step, bytes),
                round => meter.add_for_round(step, round.into(), bytes),
            };
            if class > 0 {
                add(&board.queue(link, class).load);
            }
            let cell = board.link(link);
            // Each QP rounds its bytes, so a few too many do not count.
            if add(&cell.load) > cell.capacity + cell.capacity / 1024 {
                list(link);
            }
        });
        for (link, pieces) in batch.pieces.drain(..) {
            let cell = board.link(link);
            cell.random_queue.add(pieces, cell.capacity, step);
        }
        for Ingress { link: id, class, may_pause, answer } in batch.ingresses.drain(..) {
            let (link, charged) = (net.link(id), board.queue(id, class).charged.get());
            // That is not so for most links, and the bytes of two more steps only make it likelier.
            if net.above_xoff(link, charged + 2 * link.capacity as u64, board) > 0.0 {
                answer.inspect(|&it| forecasts[it as usize] = 1);
                if may_pause && net.above_xoff(link, charged, board) > 0.0 {
                    list(id);
                }
            }
        }
    }

    /// Settle: adds to a `sum` of the queue of this `link` and `class`. An `amount` that wraps is subtracted.
    #[inline]
    pub fn change(&mut self, (link, class): (LinkId, u8), sum: Sum, amount: u64) {
        prefetch(self.board.queue(link, class).sum(sum));
        if self.batch.add(Target { link, class, kind: sum as u8 }, amount) {
            self.make_changes();
        }
    }

    #[inline(never)]
    pub fn make_changes(&mut self) {
        let board = self.board;
        let count = |it: Target| board.queue(it.link, it.class).sum(Sum::ALL[usize::from(it.kind)]);
        let prefetch = |it| prefetch_to_write(std::slice::from_ref(count(it)), 0);
        self.batch.drain(prefetch, |target, amount| count(target).add(amount));
    }
}

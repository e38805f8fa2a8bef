//! What QPs have to tell links. Each thread writes it into lists, one for each [link shard](crate::link_shard), which reads
//! them in the next phase. See journal/2020.
//!
//! So one thread makes all additions to a link, and needs no atomic operation. It also makes them in a short loop, in
//! which their cache misses overlap.

use crate::board::{LinkId, Sum};
use crate::context::Context;
use crate::meter::Span;
use crate::random_queue::Pieces;

/// The lists of one thread.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Batches {
    by_shard: Box<[Batch]>,
    /// Whether they are those of the current step.
    pub is_used: bool,
}

/// What one thread has to tell one link shard.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Batch {
    pub offers: Vec<Offer>,
    pub changes: Vec<Change>,
    pub ingresses: Vec<Ingress>,
    pub pieces: Vec<(LinkId, Pieces)>,
}

/// Send: bytes that come to a link.
#[derive(Clone, Copy)]
pub(crate) struct Offer {
    pub link: LinkId,
    pub class: u8,
    pub span: Span,
    pub bytes: u64,
}

/// Settle: an addition to a number of a queue. An amount that wraps is subtracted.
#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub link: LinkId,
    pub class: u8,
    pub sum: Sum,
    pub amount: u64,
}

/// Send: a link whose bytes wait at its far end, and which is to be compared with its pause threshold.
#[derive(Clone, Copy)]
pub(crate) struct Ingress {
    pub link: LinkId,
    pub class: u8,
    /// Whether the link is to be served, if its bytes are above the threshold.
    pub may_pause: bool,
    /// Whether it must pause in any case, because some of them are beyond the limit of their queue.
    pub is_forced: bool,
}

/// Returns which of so many link `shards` has a `link`. Neighbours, which mostly have one pool, share one.
#[inline]
pub(crate) fn shard_of(link: LinkId, shards: usize) -> usize {
    ((u64::from((link / 16).wrapping_mul(0x9E37_79B9)) * shards as u64) >> 32) as usize
}

impl Batches {
    pub fn new(shards: usize) -> Self {
        Self { by_shard: (0..shards).map(|_| Batch::default()).collect(), is_used: false }
    }

    /// Lets a task add to the lists. The first of a phase empties them.
    pub fn begin(&mut self) {
        if !std::mem::replace(&mut self.is_used, true) {
            for Batch { offers, changes, ingresses, pieces } in &mut self.by_shard {
                offers.clear();
                changes.clear();
                ingresses.clear();
                pieces.clear();
            }
        }
    }

    pub fn for_shard(&self, shard: usize) -> &Batch {
        &self.by_shard[shard]
    }

    #[inline]
    fn of(&mut self, link: LinkId) -> &mut Batch {
        &mut self.by_shard[shard_of(link, self.by_shard.len())]
    }
}

impl Context<'_> {
    /// Offers `bytes` to the `link` of a NIC, in each step of a `span`. They wait in the QPs and not in a queue, and no other
    /// thread adds to that link.
    #[inline]
    pub fn offer_to_own(&self, link: LinkId, class: u8, span: Span, bytes: u64) {
        if class > 0 {
            self.board.queue(link, class).load.add(&self.step, span, bytes);
        }
        self.board.link(link).load.add(&self.step, span, bytes);
    }

    /// Offers `bytes` to any later `link` of a route, likewise.
    #[inline]
    pub fn offer(&mut self, link: LinkId, class: u8, span: Span, bytes: u64) {
        let offers = &mut self.batches.of(link).offers;
        let len = offers.len();
        offers.push(Offer { link, class, span, bytes });
        // A branch on the bytes would be unpredictable.
        offers.truncate(len + usize::from(bytes > 0));
    }

    /// Counts the `pieces` of one QP in the random queues of these `links`.
    #[inline]
    pub fn offer_pieces(&mut self, links: &[LinkId], pieces: Pieces) {
        links.iter().for_each(|&link| self.batches.of(link).pieces.push((link, pieces)));
    }

    #[inline]
    pub fn check(&mut self, ingress: Ingress) {
        self.batches.of(ingress.link).ingresses.push(ingress);
    }

    /// Adds an `amount` to a `sum` of the queue of this `link` and `class`.
    #[inline]
    pub fn change(&mut self, (link, class): (LinkId, u8), sum: Sum, amount: u64) {
        let changes = &mut self.batches.of(link).changes;
        let len = changes.len();
        changes.push(Change { link, class, sum, amount });
        changes.truncate(len + usize::from(amount != 0));
    }
}

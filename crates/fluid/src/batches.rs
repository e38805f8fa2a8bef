//! What QPs have to tell links. Each thread writes it into lists, one for each [link shard](crate::link_shard), which reads
//! them in the next phase. See journal/2020.
//!
//! So one thread makes all additions to a link, and needs no atomic operation. It also makes them in a short loop, in
//! which their cache misses overlap.

use fabric_model::prefetch_to_write;

use crate::board::LinkId;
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
    pub charges: Vec<Charge>,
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

/// Settle: what a QP adds to the [numbers](crate::board::QueueCell) of these names, for one queue.
#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub link: LinkId,
    pub class: u8,
    pub holders: i8,
    pub joined: u64,
    pub uncharged: i64,
}

/// Settle: how many more bytes that have crossed a link wait at its far end.
#[derive(Clone, Copy)]
pub(crate) struct Charge {
    pub link: LinkId,
    pub class: u8,
    pub bytes: i64,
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

/// A list's memory is taken back from the core that has last read it, so many bytes in advance.
const AHEAD: usize = 256;

/// Adds an `item` to a `list` if it `is_needed`. A branch on that would be unpredictable.
#[inline(always)]
fn push_if<T>(is_needed: bool, item: T, list: &mut Vec<T>) {
    let len = list.len();
    prefetch_to_write(list, len + AHEAD / size_of::<T>());
    list.push(item);
    list.truncate(len + usize::from(is_needed));
}

impl Batches {
    pub fn new(shards: usize) -> Self {
        Self { by_shard: (0..shards).map(|_| Batch::default()).collect(), is_used: false }
    }

    /// Lets a task add to the lists. The first of a phase empties them.
    pub fn begin(&mut self) {
        if !std::mem::replace(&mut self.is_used, true) {
            for Batch { offers, changes, charges, ingresses, pieces } in &mut self.by_shard {
                offers.clear();
                changes.clear();
                charges.clear();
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
        push_if(bytes > 0, Offer { link, class, span, bytes }, &mut self.batches.of(link).offers);
    }

    /// Counts the `pieces` of one QP in the random queues of these `links`.
    #[inline]
    pub fn offer_pieces(&mut self, links: &[LinkId], pieces: Pieces) {
        links
            .iter()
            .for_each(|&link| push_if(true, (link, pieces), &mut self.batches.of(link).pieces));
    }

    #[inline]
    pub fn check(&mut self, ingress: Ingress) {
        push_if(true, ingress, &mut self.batches.of(ingress.link).ingresses);
    }

    #[inline]
    pub fn change(&mut self, change: Change) {
        let is_needed = (change.holders != 0) | (change.joined != 0) | (change.uncharged != 0);
        push_if(is_needed, change, &mut self.batches.of(change.link).changes);
    }

    #[inline]
    pub fn charge(&mut self, charge: Charge) {
        push_if(charge.bytes != 0, charge, &mut self.batches.of(charge.link).charges);
    }
}

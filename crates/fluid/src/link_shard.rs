//! A link shard is a fixed part of the links. One thread at a time counts what QPs have [told](crate::batches) them, and
//! serves those that are busy.

use fabric_model::{prefetch, prefetch_to_write};

use crate::batches::{Batch, Batches, Change, Charge, Ingress, Offer};
use crate::board::{Board, LinkId};
use crate::clock::Step;
use crate::context::Context;
use crate::queue::BusyLink;
use crate::shared::Count;

/// The cache lines of an item of a list are asked for so many items in advance.
const AHEAD: usize = 32;

/// A shard with fewer busy links than this finds them in the cache.
const MIN_PREFETCHED_LINKS: usize = 32;

#[repr(align(128))]
pub(crate) struct LinkShard<'a> {
    number: usize,
    pub cx: Context<'a>,
    pub links: Vec<BusyLink>,
    /// The links that have become busy in this step.
    listed: Vec<LinkId>,
    /// What serving the links has added to pools. Others read those until the step is closed.
    pools: Vec<(&'a Count, u64)>,
}

/// Returns how many link shards a run on so many `threads` has. A few threads have two each, so that they can share those of one
/// that has lost its core. But every thread has a list for every shard.
pub(crate) fn count_for(threads: usize) -> usize {
    if (2..=4).contains(&threads) { 2 * threads } else { threads }
}

/// Lets `act` handle each of the `items`, some time after it has been given to `prefetch`.
#[inline(always)]
fn for_each<T: Copy>(items: &[T], prefetch: impl Fn(T), mut act: impl FnMut(T)) {
    let (first, later) = items.split_at(items.len().min(AHEAD));
    first.iter().for_each(|&it| prefetch(it));
    for (&item, &later) in items.iter().zip(later) {
        prefetch(later);
        act(item);
    }
    items[later.len()..].iter().for_each(|&it| act(it));
}

/// Makes sure that a `link` is served in this `step`.
#[inline]
fn list(link: LinkId, listed: &mut Vec<LinkId>, step: &Step, board: &Board) {
    let cell = board.link(link);
    if !board.is_congested.get(link) && !cell.was_served(step) {
        cell.served_step.set(step.number as u32);
        listed.push(link);
    }
}

impl<'a> LinkShard<'a> {
    pub fn new(number: usize, cx: Context<'a>) -> Self {
        Self { number, cx, links: Vec::new(), listed: Vec::new(), pools: Vec::new() }
    }

    /// Counts the offers of a `step`. A link becomes busy if it has more than it can send, or must pause.
    pub fn count(&mut self, step: Step, batches: &[&Batches]) {
        self.cx.step = step;
        for batch in batches.iter().map(|it| it.for_shard(self.number)) {
            Self::count_offers(batch, &step, &mut self.listed, self.cx.board);
            Self::check_ingresses(batch, &mut self.listed, &self.cx);
        }
        let board = self.cx.board;
        let prefetch = |link| prefetch(&board.queue(link, 0).uncharged);
        for_each(&self.listed, prefetch, |link| self.links.push(BusyLink::new(link, &self.cx)));
        self.listed.clear();
    }

    #[inline(never)]
    fn count_offers(batch: &Batch, step: &Step, listed: &mut Vec<LinkId>, board: &Board) {
        let (cells, is_congested) = (&board.links[..], board.is_congested.reader());
        let prefetch = |link: LinkId| prefetch(&cells[link as usize]);
        let add = |Offer { link, class, span, bytes }| {
            if class > 0 {
                board.queue(link, class).load.add(step, span, bytes);
            }
            let cell = &cells[link as usize];
            cell.load.add(step, span, bytes);
            // Each QP rounds its bytes, so a few too many do not count.
            let is_overloaded = cell.load.in_step(step) > cell.capacity + cell.capacity / 1024;
            // Many offers go to busy links, so a branch on the load alone would be unpredictable.
            if is_overloaded & !is_congested(link) {
                list(link, listed, step, board);
            }
        };
        for_each(&batch.offers, |it| prefetch(it.link), add);
        let add = |(link, pieces): (LinkId, _)| {
            let cell = &cells[link as usize];
            cell.random_queue.add(pieces, cell.capacity, step);
        };
        for_each(&batch.pieces, |it| prefetch(it.0), add);
    }

    #[inline(never)]
    fn check_ingresses(batch: &Batch, listed: &mut Vec<LinkId>, cx: &Context<'_>) {
        let (net, board) = (cx.net, cx.board);
        let prefetch = |it: Ingress| {
            prefetch(&board.queue(it.link, it.class).charged);
            prefetch(&net.link(it.link).xoff);
        };
        let check = |Ingress { link: id, class, may_pause, is_forced }| {
            let (link, queue) = (net.link(id), board.queue(id, class));
            let is_above = |more| net.above_xoff(link, queue.charged.get() + more, board) > 0.0;
            let is_near = is_above(2 * link.capacity as i64 as u64);
            board.set_near_xoff(id, class, is_near);
            if is_forced {
                queue.forced_step.set(cx.step.number);
            }
            if is_forced || (is_near && may_pause && is_above(0)) {
                list(id, listed, &cx.step, board);
            }
        };
        for_each(&batch.ingresses, prefetch, check);
    }

    /// Serves the busy links, and lets go of those that are then no longer busy.
    pub fn serve(&mut self) {
        let is_large = self.links.len() >= MIN_PREFETCHED_LINKS;
        for index in (0..self.links.len()).rev() {
            let ahead = |count| self.links.get(index.wrapping_sub(count));
            if is_large {
                ahead(6).inspect(|&it| prefetch(it));
                ahead(4).inspect(|it| it.prefetch(0, &self.cx));
                ahead(2).inspect(|it| it.prefetch(1, &self.cx));
            }
            self.links[index].serve(&mut self.cx);
            if !self.links[index].end_step(&mut self.pools, &mut self.cx) {
                self.links.swap_remove(index);
            }
        }
    }

    /// Counts the bytes that QPs have moved, and brings the pools up to date.
    pub fn close(&mut self, batches: &[&Batches]) {
        let board = self.cx.board;
        let has_uncharged = board.has_uncharged.reader();
        let counts = |link, class| prefetch(&board.queue(link, class).joined);
        let add = |Change { link, class, holders, joined, uncharged }| {
            let queue = board.queue(link, class);
            queue.joined.add_alone(joined);
            queue.holders.add_alone(i64::from(holders) as u64);
            queue.uncharged.add_alone(uncharged as u64);
            if (uncharged > 0) & !has_uncharged(link) {
                board.has_uncharged.change_to(link, true);
            }
        };
        let charge = |Charge { link, class, bytes }| {
            board.queue(link, class).charged.add_alone(bytes as u64)
        };
        for batch in batches.iter().map(|it| it.for_shard(self.number)) {
            for_each(&batch.changes, |it| counts(it.link, it.class), add);
            for_each(&batch.charges, |it| counts(it.link, it.class), charge);
        }
        for_each(
            &self.pools,
            |it| prefetch_to_write(std::slice::from_ref(it.0), 0),
            |it| it.0.add(it.1),
        );
        self.pools.clear();
    }
}

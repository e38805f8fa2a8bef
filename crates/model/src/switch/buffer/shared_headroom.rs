//! Headroom that priority groups (PGs) take from a pool which is too small for all of them at once.
//!
//! Such a PG owns no headroom while it is idle. Its `headroom_size` grows out of its slice's
//! headroom pool as packets need it, up to `switch.headroom`, and shrinks as they leave. It never
//! includes unused room, so the lossless watchdog cannot promise a peer room that another PG might
//! take first.
//!
//! If a pool is large enough for all its PGs, they cannot affect each other. Each then simply keeps
//! its whole headroom, as if that were private.

use serde::{Deserialize, Serialize};

use super::{SharedBuffer, lookup};
use crate::ids::{PortId, Priority, PrioritySet};
use crate::switch::port_priority_table::PgId;
use crate::units::Bytes;

/// The oversubscribed headroom pool of one slice.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct HeadroomPool {
    pub size: Bytes,
    pub free: Bytes,
    /// See [`crate::SliceLayout::port_allowance`].
    pub port_allowance: Option<Bytes>,
}

impl SharedBuffer {
    /// Whether this PG shares one headroom with the other priorities of its port.
    #[inline(always)]
    pub fn shares_port_headroom(&self, ingress: PgId) -> bool {
        self.pgs[ingress].shares_headroom && self.port_allowance(ingress).is_some()
    }

    fn port_allowance(&self, ingress: PgId) -> Option<Bytes> {
        self.slices[usize::from(self.pgs[ingress].slice)].headroom_pool.as_ref()?.port_allowance
    }

    /// Whether the `lossless` priorities of a `port` have together taken more headroom than its allowance.
    pub fn exceeds_allowance(&self, port: PortId, lossless: PrioritySet) -> bool {
        let allowance = lossless.iter().next().and_then(|it| self.port_allowance((port, it)));
        let taken = || lossless.iter().map(|it| self.pgs[(port, it)].headroom_size).sum::<Bytes>();
        allowance.is_some_and(|allowance| taken() > allowance)
    }

    /// Grows the headroom of a PG from its slice's headroom pool, so that it can take `size` more.
    /// Returns false, and changes nothing, if there is no such pool, if the pool has too little
    /// left, or if the PG would exceed `switch.headroom`.
    #[inline(never)]
    pub(super) fn take_shared_headroom(&mut self, ingress: PgId, size: Bytes) -> bool {
        let pg = &mut self.pgs[ingress];
        let Some(pool) = &mut self.slices[usize::from(pg.slice)].headroom_pool else {
            return false;
        };
        let room = pg.most_in_headroom() + lookup(&self.watchdog_memory, ingress);
        let missing = pg.in_headroom() + size - room;
        let fits = pg.shares_headroom
            && missing <= pool.free
            && pg.headroom_size + missing <= self.headroom_limits[ingress.0.index()];
        if fits {
            pool.free -= missing;
            pg.headroom_size += missing;
        }
        fits
    }

    /// Gives the headroom that a PG no longer fills back to its slice's headroom pool.
    #[cold]
    pub(super) fn return_shared_headroom(&mut self, ingress: PgId) {
        debug_assert_ne!(ingress.1, Priority::ESCAPE, "the escape class has memory of its own");
        let pg = self.pgs.occupied(ingress);
        let unused = pg.headroom_size.saturating_sub(pg.in_headroom());
        pg.headroom_size -= unused;
        let pool = self.slices[usize::from(pg.slice)].headroom_pool.as_mut();
        pool.expect("a PG shares headroom only if its slice has a pool").free += unused;
    }

    /// Whether a PG must pause its peer because one of its packets has just been dropped.
    ///
    /// A packet that does not fit under the threshold normally goes to the headroom, and that
    /// pauses the peer. When other PGs have emptied the headroom pool the packet is dropped instead,
    /// and without this rule the peer would go on sending. An empty PG must not pause, because no
    /// departure would resume it.
    #[cold]
    pub fn must_pause_after_drop(&self, ingress: PgId) -> bool {
        self.pgs[ingress].shares_headroom && self.charged_to(ingress) > Bytes::ZERO
    }
}

//! The switch's memory management unit (MMU): admission to the shared buffer, and the XOFF and XON
//! thresholds.
//!
//! A lossless packet is charged to its ingress priority group (PG), which is the port and priority
//! that it came in on, whichever egress queue it waits in. A PG first fills its reserve, then the
//! shared pool up to its threshold, and then its headroom. It pauses its peer when it reaches the
//! threshold, so the headroom takes what is still on its way. A packet that finds the headroom full
//! is dropped.

mod invariants;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::port_priority_table::{PgId, PortPriority};
use super::tracked_table::TrackedTable;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority};
use crate::settings::SwitchSettings;
use crate::units::Bytes;

/// Counts how the packet memory of one switch is used. The packets themselves are in the queues.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct SharedBuffer {
    /// The size of the shared pool.
    pool: Bytes,
    /// What is unused of the shared pool.
    free: Bytes,
    /// The memory that all queued packets take, whether in reserves, in the pool or in headroom.
    held: Bytes,
    peak: Bytes,
    pgs: TrackedTable<IngressPg>,
    /// For each PG that is served by link credits: the watchdog's own memory, which the PG may fill
    /// beyond its headroom. That is on top of `switch.buffer`, like the escape class's.
    watchdog_memory: BTreeMap<PortPriority, Bytes>,
    /// For each PG that has expedited packets: how much memory they take.
    expedited: BTreeMap<PortPriority, Bytes>,
    /// The bytes that are beyond the limits of their queues, but that
    /// [`Self::reclassify_over_limit`] has stopped counting as such in their PGs.
    reclassified_bytes: Bytes,
}

/// The counters of one ingress priority group.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(align(64))]
struct IngressPg {
    /// The bytes in this PG's reserve and in the shared pool.
    shared_bytes: Bytes,
    /// The bytes that are in the headroom because this PG was over its threshold. The departure of
    /// any of its packets frees these first.
    headroom_bytes: Bytes,
    /// The bytes that are in the headroom because their egress queue was at its limit. They are
    /// freed only as that queue drains.
    over_limit_bytes: Bytes,
    /// The size of the headroom.
    headroom_size: Bytes,
    /// The room that the watchdog has added to the headroom, out of the shared pool.
    borrowed: Bytes,
    /// How much may be in the headroom before the peer is paused. The escape class has no share of
    /// the pool, so this is its XOFF threshold. It is zero for other priorities.
    escape_xoff: Bytes,
    /// What the escape class held when routes last changed. See
    /// [`SharedBuffer::exempt_escape_bytes`].
    escape_exempt_bytes: Bytes,
    alpha: f64,
}

impl SharedBuffer {
    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
        let settings = &fabric.settings.switch;
        let ports = fabric.topology.ports(id).iter().zip(fabric.headrooms(id));
        let pgs = ports.map(|(port, headroom_size)| IngressPg {
            headroom_size,
            alpha: settings.alpha_at(port.cable.rate),
            ..IngressPg::default()
        });
        let mut pgs = TrackedTable::new(pgs.collect());
        for (port, (escape_xoff, headroom_size)) in (0..).map(PortId).zip(fabric.escape_buffers(id))
        {
            let headroom_size = escape_xoff + headroom_size;
            pgs[(port, Priority::ESCAPE)] =
                IngressPg { headroom_size, escape_xoff, ..IngressPg::default() };
        }
        let pool = settings.buffer - fabric.reserved_buffer(id);
        Self {
            pool,
            free: pool,
            held: Bytes::ZERO,
            peak: Bytes::ZERO,
            pgs,
            watchdog_memory: BTreeMap::new(),
            expedited: BTreeMap::new(),
            reclassified_bytes: Bytes::ZERO,
        }
    }

    pub fn prefetch(&self, priority: Priority) {
        self.pgs.prefetch(priority);
    }

    pub fn held(&self) -> Bytes {
        self.held
    }

    pub fn peak(&self) -> Bytes {
        self.peak
    }

    /// Charges a lossless packet to its PG, and returns false if there is no room for it.
    #[inline(always)]
    pub fn admit(&mut self, ingress: PgId, size: Bytes, settings: &SwitchSettings) -> bool {
        let pg = &mut self.pgs[ingress];
        let in_pool = pg.in_pool(settings);
        let wanted = (pg.shared_bytes + size).saturating_sub(settings.reserve);
        let fits = wanted <= pg.threshold(self.free, settings) && wanted - in_pool <= self.free;
        if fits && ingress.1 != Priority::ESCAPE {
            pg.shared_bytes += size;
            self.free -= wanted - in_pool;
        } else if pg.has_headroom_for(size, || lookup(&self.watchdog_memory, ingress)) {
            pg.headroom_bytes += size;
        } else {
            return false;
        }
        self.hold(size);
        true
    }

    /// Charges a lossless packet whose egress queue is at its limit to its PG's headroom, and
    /// returns false if that is full.
    pub fn admit_over_limit(&mut self, ingress: PgId, size: Bytes) -> bool {
        let pg = &mut self.pgs[ingress];
        let fits = pg.has_headroom_for(size, || lookup(&self.watchdog_memory, ingress));
        if fits {
            pg.over_limit_bytes += size;
            self.hold(size);
        }
        fits
    }

    /// Moves a packet's charge out of the headroom if the thresholds allow, now that it is within
    /// its egress queue's limit.
    pub fn move_within_limit(&mut self, ingress: PgId, size: Bytes, settings: &SwitchSettings) {
        let still_over_limit = self.pgs[ingress].over_limit_bytes.min(size);
        self.reclassified_bytes -= size - still_over_limit;
        if still_over_limit == Bytes::ZERO {
            return;
        }
        let size = still_over_limit;
        self.pgs[ingress].over_limit_bytes -= size;
        self.held -= size;
        let fits = self.admit(ingress, size, settings);
        assert!(fits, "the headroom that it left can take it back");
    }

    /// Frees the memory of a lossless packet. Headroom is freed first, as it must be empty before
    /// an XON.
    #[inline(always)]
    pub fn release(&mut self, ingress: PgId, size: Bytes, settings: &SwitchSettings) {
        let pg = self.pgs.occupied(ingress);
        let in_pool = pg.in_pool(settings);
        let from_headroom = pg.headroom_bytes.min(size);
        pg.headroom_bytes -= from_headroom;
        pg.escape_exempt_bytes = pg.escape_exempt_bytes.min(pg.headroom_bytes);
        pg.shared_bytes -= size - from_headroom;
        self.free += in_pool - pg.in_pool(settings);
        self.held -= size;
    }

    /// Charges a lossy packet to the shared pool, and returns false if its egress queue, which
    /// already holds `queued`, is at its dynamic threshold.
    pub fn admit_lossy(&mut self, queued: Bytes, size: Bytes, settings: &SwitchSettings) -> bool {
        let fits = size <= self.free && queued + size <= self.free.scaled(settings.lossy_alpha);
        if fits {
            self.free -= size;
            self.hold(size);
        }
        fits
    }

    pub fn release_lossy(&mut self, size: Bytes) {
        self.free += size;
        self.held -= size;
    }

    /// All the bytes that are charged to a PG.
    pub fn charged_to(&self, ingress: PgId) -> Bytes {
        let pg = &self.pgs[ingress];
        pg.shared_bytes + pg.headroom_bytes + pg.over_limit_bytes
    }

    /// Grows a paused PG's headroom from the shared pool, so that it can take `more` bytes. Returns
    /// false, and changes nothing, if that needs more than `free / shares` of the pool.
    ///
    /// What the PG had borrowed and no longer needs goes back to the pool, so none of its packets
    /// may be on the link when this is called.
    pub fn borrow_from_pool(&mut self, ingress: PgId, more: Bytes, shares: u64) -> bool {
        let pg = &mut self.pgs[ingress];
        let own =
            pg.headroom_size + pg.escape_exempt_bytes + lookup(&self.watchdog_memory, ingress);
        let needed = (pg.headroom_bytes + pg.over_limit_bytes + more).saturating_sub(own);
        let is_affordable = needed.saturating_sub(pg.borrowed) * shares <= self.free;
        if is_affordable {
            self.free = self.free + pg.borrowed - needed;
            pg.borrowed = needed;
        }
        is_affordable
    }

    /// Prepares a paused PG for a link credit: it may use the watchdog's `memory`, and what it has
    /// borrowed and no longer fills goes back to the pool. None of its packets may be on the link.
    pub fn begin_credits(&mut self, ingress: PgId, memory: Bytes) {
        self.watchdog_memory.insert(ingress, memory);
        self.reclassify_over_limit(ingress);
        let pg = &mut self.pgs[ingress];
        let filled = pg.headroom_bytes.saturating_sub(pg.headroom_size + pg.escape_exempt_bytes);
        let unused = pg.borrowed.saturating_sub(filled);
        pg.borrowed -= unused;
        self.free += unused;
    }

    /// How much more a paused PG can take without borrowing from the pool.
    pub fn free_headroom(&self, ingress: PgId) -> Bytes {
        let pg = &self.pgs[ingress];
        let most = pg.most_in_headroom() + lookup(&self.watchdog_memory, ingress);
        most - (pg.headroom_bytes + pg.over_limit_bytes)
    }

    /// Counts a PG's over-limit bytes as ordinary headroom bytes, which any of its departures
    /// frees.
    ///
    /// The watchdog expedites a PG's oldest packets, but the over-limit ones are its newest.
    /// Without this, expediting would make no room in its headroom.
    pub fn reclassify_over_limit(&mut self, ingress: PgId) {
        let pg = &mut self.pgs[ingress];
        let over_limit_bytes = std::mem::take(&mut pg.over_limit_bytes);
        pg.headroom_bytes += over_limit_bytes;
        self.reclassified_bytes += over_limit_bytes;
    }

    /// The memory that a PG's expedited packets take.
    pub fn expedited(&self, ingress: PgId) -> Bytes {
        lookup(&self.expedited, ingress)
    }

    /// The memory that a PG's packets take, other than the expedited ones.
    pub fn unexpedited(&self, ingress: PgId) -> Bytes {
        self.charged_to(ingress) - self.expedited(ingress)
    }

    pub fn add_expedited(&mut self, ingress: PgId, size: Bytes) {
        *self.expedited.entry(ingress).or_default() += size;
    }

    pub fn remove_expedited(&mut self, ingress: PgId, size: Bytes) {
        let rest = self.expedited(ingress) - size;
        if rest == Bytes::ZERO {
            self.expedited.remove(&ingress);
        } else {
            self.expedited.insert(ingress, rest);
        }
    }

    /// Stops counting what the escape class now holds from `port` against its XOFF threshold. The
    /// class has a second buffer of the same size for this, which is used when routes change.
    pub fn exempt_escape_bytes(&mut self, port: PortId) {
        let pg = &mut self.pgs[(port, Priority::ESCAPE)];
        pg.escape_exempt_bytes = pg.headroom_bytes.min(pg.headroom_size);
    }

    /// Whether a PG has borrowed from the pool since its last ordinary XON.
    pub fn has_borrowed(&self, ingress: PgId) -> bool {
        self.pgs[ingress].borrowed > Bytes::ZERO
    }

    /// Takes back what the watchdog lent to a PG that is about to send an ordinary XON. Its own
    /// headroom is then empty, and is enough for the next pause.
    pub fn return_borrowed(&mut self, ingress: PgId) {
        self.free += std::mem::take(&mut self.pgs[ingress].borrowed);
        self.watchdog_memory.remove(&ingress);
    }

    /// Whether a PG has reached its XOFF threshold, or has had to use its headroom.
    #[inline(always)]
    pub fn must_pause(&self, ingress: PgId, settings: &SwitchSettings) -> bool {
        let pg = &self.pgs[ingress];
        let in_pool = pg.in_pool(settings);
        pg.uses_headroom()
            || (in_pool > Bytes::ZERO && in_pool >= pg.threshold(self.free, settings))
    }

    /// Whether a PG has drained to its XON threshold. Its headroom must be empty too, because the
    /// next XOFF may need all of it.
    pub fn may_resume(&self, ingress: PgId, settings: &SwitchSettings) -> bool {
        let pg = &self.pgs[ingress];
        let in_pool = pg.in_pool(settings);
        !pg.uses_headroom()
            && (in_pool == Bytes::ZERO
                || in_pool + settings.xon_offset <= pg.threshold(self.free, settings))
    }

    fn hold(&mut self, size: Bytes) {
        self.held += size;
        self.peak = self.peak.max(self.held);
    }
}

impl IngressPg {
    /// The bytes that this PG has in the shared pool, beyond its reserve.
    fn in_pool(&self, settings: &SwitchSettings) -> Bytes {
        self.shared_bytes.saturating_sub(settings.reserve)
    }

    /// The XOFF threshold: the static one if there is one, and otherwise alpha times the `free`
    /// pool.
    fn threshold(&self, free: Bytes, settings: &SwitchSettings) -> Bytes {
        settings.xoff.unwrap_or_else(|| free.scaled(self.alpha))
    }

    #[inline(always)]
    fn uses_headroom(&self) -> bool {
        self.headroom_bytes + self.over_limit_bytes > self.escape_xoff + self.escape_exempt_bytes
    }

    fn most_in_headroom(&self) -> Bytes {
        self.headroom_size + self.borrowed + self.escape_exempt_bytes
    }

    /// Whether the headroom can take `size` more. The lossless watchdog has extra buffer for the
    /// frames that it lets through a pause. `watchdog_memory` returns the size of that buffer, and
    /// is called only when the headroom is otherwise full, which is rare.
    #[inline(always)]
    fn has_headroom_for(&self, size: Bytes, watchdog_memory: impl FnOnce() -> Bytes) -> bool {
        let wanted = self.headroom_bytes + self.over_limit_bytes + size;
        wanted <= self.most_in_headroom() || wanted <= self.most_in_headroom() + watchdog_memory()
    }
}

fn lookup(sizes: &BTreeMap<PortPriority, Bytes>, pg: PgId) -> Bytes {
    sizes.get(&pg).copied().unwrap_or_default()
}

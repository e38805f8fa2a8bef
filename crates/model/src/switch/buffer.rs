//! The shared buffer's accounts: who may use how much, and when a port must pause its peer.
//!
//! Lossless bytes are charged to the port and priority that they came in on, wherever they are
//! queued. An account fills its reserve, then the shared pool up to its threshold, then its
//! headroom. When the headroom is full, packets are dropped.

mod invariants;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::port_priority_table::{PgId, PortPriority};
use super::tracked_table::TrackedTable;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority};
use crate::settings::SwitchSettings;
use crate::units::Bytes;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct SharedBuffer {
    /// The size of the shared pool.
    pool: Bytes,
    /// What is unused of the shared pool.
    free: Bytes,
    /// Everything in the switch, wherever it is charged.
    held: Bytes,
    peak: Bytes,
    pgs: TrackedTable<IngressPg>,
    /// For each account that is served by link credits: the watchdog's own memory, which it may
    /// fill beyond its headroom. That is on top of `switch.buffer`, like the escape class's.
    watchdog_memory: BTreeMap<PortPriority, Bytes>,
    /// For each account that has expedited packets: how much they take.
    expedited: BTreeMap<PortPriority, Bytes>,
    /// What is beyond the limits of queues, but no longer counts as parked in its accounts.
    reclassified_bytes: Bytes,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(align(64))]
struct IngressPg {
    /// In the reserve and the pool.
    shared_bytes: Bytes,
    /// In the headroom because this account was over its threshold. Any departure lowers it.
    headroom_bytes: Bytes,
    /// In the headroom because their queue was at its limit. Only that queue's progress lowers it.
    over_limit_bytes: Bytes,
    /// What the headroom can take.
    headroom_size: Bytes,
    /// What the watchdog has added to that, out of the pool.
    borrowed: Bytes,
    /// What may be in the headroom without a pause: all the buffer that the escape class has.
    escape_xoff: Bytes,
    /// What the escape class held when routes last changed, and counts against nothing.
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
        let pool = settings.buffer - fabric.set_aside(id);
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

    /// Finds room for a lossless packet, if there is any.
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

    /// Finds room in the headroom for a lossless packet whose queue is at its limit.
    pub fn admit_over_limit(&mut self, ingress: PgId, size: Bytes) -> bool {
        let pg = &mut self.pgs[ingress];
        let fits = pg.has_headroom_for(size, || lookup(&self.watchdog_memory, ingress));
        if fits {
            pg.over_limit_bytes += size;
            self.hold(size);
        }
        fits
    }

    /// Charges a parked packet like any other, now that it is within its queue's limit.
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

    /// Frees a lossless packet's room, the headroom first.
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

    /// Finds room in the pool for a lossy packet whose queue already holds `queued`.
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

    /// All that an account holds.
    pub fn charged_to(&self, ingress: PgId) -> Bytes {
        let pg = &self.pgs[ingress];
        pg.shared_bytes + pg.headroom_bytes + pg.over_limit_bytes
    }

    /// Makes sure that a paused port's headroom can take `more`, borrowing what it lacks from the
    /// pool if that is no more than one of so many `shares` of what is free. What it had borrowed
    /// and no longer needs goes back, so nothing may be on its way in.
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

    /// Prepares a paused account for a link credit: it may use the watchdog's `memory`, and what it
    /// has borrowed and no longer fills goes back to the pool. Nothing may be on its way in.
    pub fn begin_credits(&mut self, ingress: PgId, memory: Bytes) {
        self.watchdog_memory.insert(ingress, memory);
        self.reclassify_over_limit(ingress);
        let pg = &mut self.pgs[ingress];
        let filled = pg.headroom_bytes.saturating_sub(pg.headroom_size + pg.escape_exempt_bytes);
        let unused = pg.borrowed.saturating_sub(filled);
        pg.borrowed -= unused;
        self.free += unused;
    }

    /// How much more a paused account can take without the pool.
    pub fn free_headroom(&self, ingress: PgId) -> Bytes {
        let pg = &self.pgs[ingress];
        let most = pg.most_in_headroom() + lookup(&self.watchdog_memory, ingress);
        most - (pg.headroom_bytes + pg.over_limit_bytes)
    }

    /// Lets any departure free the headroom that an account's parked packets take. Otherwise
    /// expediting its oldest packets, which are not the parked ones, would make no room for it.
    pub fn reclassify_over_limit(&mut self, ingress: PgId) {
        let pg = &mut self.pgs[ingress];
        let over_limit_bytes = std::mem::take(&mut pg.over_limit_bytes);
        pg.headroom_bytes += over_limit_bytes;
        self.reclassified_bytes += over_limit_bytes;
    }

    /// What an account's expedited packets take.
    pub fn expedited(&self, ingress: PgId) -> Bytes {
        lookup(&self.expedited, ingress)
    }

    /// What an account holds besides its expedited packets.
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

    /// Sets aside what the escape class holds from `port`, in a second buffer of the same size.
    pub fn exempt_escape_bytes(&mut self, port: PortId) {
        let pg = &mut self.pgs[(port, Priority::ESCAPE)];
        pg.escape_exempt_bytes = pg.headroom_bytes.min(pg.headroom_size);
    }

    /// Whether an account has borrowed since it last resumed its peer by itself.
    pub fn has_borrowed(&self, ingress: PgId) -> bool {
        self.pgs[ingress].borrowed > Bytes::ZERO
    }

    /// Takes back the loan of a port that may resume. Its own headroom covers whatever comes next.
    pub fn return_borrowed(&mut self, ingress: PgId) {
        self.free += std::mem::take(&mut self.pgs[ingress].borrowed);
        self.watchdog_memory.remove(&ingress);
    }

    /// XOFF.
    #[inline(always)]
    pub fn must_pause(&self, ingress: PgId, settings: &SwitchSettings) -> bool {
        let pg = &self.pgs[ingress];
        let in_pool = pg.in_pool(settings);
        pg.uses_headroom()
            || (in_pool > Bytes::ZERO && in_pool >= pg.threshold(self.free, settings))
    }

    /// XON. The headroom must be empty, or it could not take a whole pause's worth again.
    pub fn may_resume(&self, ingress: PgId, settings: &SwitchSettings) -> bool {
        let pg = &self.pgs[ingress];
        let in_pool = pg.in_pool(settings);
        !pg.uses_headroom()
            && (in_pool == Bytes::ZERO
                || in_pool + settings.resume_gap <= pg.threshold(self.free, settings))
    }

    fn hold(&mut self, size: Bytes) {
        self.held += size;
        self.peak = self.peak.max(self.held);
    }
}

impl IngressPg {
    fn in_pool(&self, settings: &SwitchSettings) -> Bytes {
        self.shared_bytes.saturating_sub(settings.reserve)
    }

    fn threshold(&self, free: Bytes, settings: &SwitchSettings) -> Bytes {
        settings.pause_threshold.unwrap_or_else(|| free.scaled(self.alpha))
    }

    #[inline(always)]
    fn uses_headroom(&self) -> bool {
        self.headroom_bytes + self.over_limit_bytes > self.escape_xoff + self.escape_exempt_bytes
    }

    fn most_in_headroom(&self) -> Bytes {
        self.headroom_size + self.borrowed + self.escape_exempt_bytes
    }

    /// The watchdog's memory is looked up only when the headroom is full, which is rare.
    #[inline(always)]
    fn has_headroom_for(&self, size: Bytes, watchdog_memory: impl FnOnce() -> Bytes) -> bool {
        let wanted = self.headroom_bytes + self.over_limit_bytes + size;
        wanted <= self.most_in_headroom() || wanted <= self.most_in_headroom() + watchdog_memory()
    }
}

fn lookup(sizes: &BTreeMap<PortPriority, Bytes>, pg: PgId) -> Bytes {
    sizes.get(&pg).copied().unwrap_or_default()
}

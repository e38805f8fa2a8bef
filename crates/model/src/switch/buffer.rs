//! The switch's memory management unit (MMU): admission to the shared buffer, and the XOFF and XON
//! thresholds.
//!
//! A lossless packet is charged to its ingress priority group (PG), which is the port and priority
//! that it came in on, whichever egress queue it waits in. A PG first fills its reserve, then the
//! shared pool up to its threshold, and then its headroom. It pauses its peer when it reaches the
//! threshold, so the headroom takes what is still on its way. A packet that finds the headroom full
//! is dropped.
//!
//! The buffer may be split into slices, each with a shared pool of its own. A port draws only on its
//! own slice, both for its PGs and for its lossy egress queues.

mod invariants;
mod lane;
mod lending;
mod peaks;
mod shared_headroom;
mod watermarks;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::port_priority_table::{PgId, PortPriority, PortPriorityTable, QueueId};
use super::tracked_table::{Tracked, TrackedTable};
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority};
use crate::settings::{SwitchSettings, XonOffsetCounts};
use crate::units::{Bytes, Time};
pub(super) use lane::BufferLane;
use peaks::Candidates;
use shared_headroom::HeadroomPool;

/// Counts how the packet memory of one switch is used. The packets themselves are in the queues.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct SharedBuffer {
    slices: Vec<Slice>,
    /// The memory that all queued packets take, whether in reserves, in the pool or in headroom.
    held: Bytes,
    peak: Bytes,
    pgs: TrackedTable<IngressPg>,
    /// The most that each PG has had in its headroom.
    headroom_peaks: PortPriorityTable<Bytes>,
    /// For each port: its alpha. It is read only if that depends on the rate.
    alphas: Vec<f64>,
    /// The threshold of the ports with the least alpha.
    least_threshold: Threshold,
    /// For each port: the most that one of its PGs may take from a shared headroom pool.
    headroom_limits: Vec<Bytes>,
    /// For each PG that is served by link credits: the watchdog's own memory, which the PG may fill
    /// beyond its headroom. That is on top of `switch.buffer`, like the escape class's.
    watchdog_memory: BTreeMap<PortPriority, Bytes>,
    /// For each PG that has expedited packets: how much memory they take.
    expedited: BTreeMap<PortPriority, Bytes>,
    /// The bytes that are beyond the limits of their queues, but that
    /// [`Self::reclassify_over_limit`] has stopped counting as such in their PGs.
    reclassified_bytes: Bytes,
    #[serde(skip)]
    candidates: Candidates,
}

/// The counters of one slice of the buffer.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Slice {
    /// The size of the shared pool.
    pool: Bytes,
    /// What is unused of the shared pool.
    free: Bytes,
    /// The part of the shared pool that lossy packets take.
    lossy: Bytes,
    /// The shared headroom, if it is too small for all of the slice's PGs at once.
    headroom_pool: Option<HeadroomPool>,
}

/// The counters of one ingress priority group. They are sized to take one cache line.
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
    /// The size of the headroom. If this PG `shares_headroom`, it is what the PG has taken from the
    /// headroom pool.
    headroom_size: Bytes,
    /// The room that the watchdog has added to the headroom, out of the shared pool.
    borrowed: Bytes,
    /// How much may be in the headroom before the peer is paused. The escape class has no share of
    /// the pool, so this is its XOFF threshold. It is zero for other priorities.
    escape_xoff: u32,
    /// What the escape class held when routes last changed. See
    /// [`SharedBuffer::exempt_escape_bytes`].
    escape_exempt_bytes: Bytes,
    /// The most that this PG has had in the shared pool.
    pool_peak: Bytes,
    /// The index of the slice that this PG's port uses.
    slice: u8,
    /// Whether the headroom comes from the slice's headroom pool.
    shares_headroom: bool,
    /// The number of the last candidate for a peak that this PG has had. See `peaks.rs`.
    #[serde(skip)]
    candidate: u8,
    is_listed: bool,
}

impl Tracked for IngressPg {
    fn is_listed(&mut self) -> &mut bool {
        &mut self.is_listed
    }
}

/// The XOFF threshold of one port's PGs: a static size, plus so many times the free pool. One of them is zero.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Threshold {
    xoff: f64,
    alpha: f64,
}

impl Threshold {
    fn new(alpha: f64, settings: &SwitchSettings) -> Self {
        settings.xoff.map_or(Self { xoff: 0.0, alpha }, |it| Self { xoff: it.as_f64(), alpha: 0.0 })
    }

    /// Whether `bytes` are at most the threshold, when so much of the pool is `free`.
    #[inline(always)]
    fn allows(self, bytes: Bytes, free: Bytes) -> bool {
        bytes.as_f64() <= free.as_f64() * self.alpha + self.xoff
    }
}

/// What became of a packet that was offered to the buffer while its counters may have been too high.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Admission {
    Refused,
    Admitted,
    /// It was admitted, and may have set a peak. The caller must see to that.
    AtPeak,
}

impl SharedBuffer {
    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
        let settings = fabric.switch_settings(id);
        let slices = Vec::from_iter(fabric.buffer_layout(id).iter().map(|layout| Slice {
            pool: layout.pool(),
            free: layout.pool(),
            lossy: Bytes::ZERO,
            headroom_pool: (layout.is_headroom_oversubscribed()).then_some(HeadroomPool {
                size: layout.headroom,
                free: layout.headroom,
                port_allowance: layout.port_allowance,
            }),
        }));
        let headroom_limits = fabric.memory_outside_pool(id);
        let pgs = fabric.topology.port_ids(id).map(|port| {
            let slice = settings.slice_of(port);
            let shares_headroom = slices[slice].headroom_pool.is_some();
            IngressPg {
                headroom_size: if shares_headroom {
                    Bytes::ZERO
                } else {
                    headroom_limits[port.index()]
                },
                slice: slice as u8,
                shares_headroom,
                ..IngressPg::default()
            }
        });
        let mut pgs = TrackedTable::new(PortPriorityTable::new(pgs.collect()));
        for (port, (escape_xoff, headroom)) in (0..).map(PortId).zip(fabric.escape_buffers(id)) {
            *pgs.occupied((port, Priority::ESCAPE)) = IngressPg {
                headroom_size: escape_xoff + headroom,
                escape_xoff: escape_xoff.0.try_into().expect("it is the size of two frames"),
                slice: settings.slice_of(port) as u8,
                ..IngressPg::default()
            };
        }
        let rates = fabric.topology.ports(id).iter().map(|it| it.cable.rate);
        let alphas = Vec::from_iter(rates.map(|rate| settings.alpha_at(rate)));
        Self {
            slices,
            held: Bytes::ZERO,
            peak: Bytes::ZERO,
            pgs,
            headroom_peaks: PortPriorityTable::filled(headroom_limits.len(), Bytes::ZERO),
            least_threshold: Threshold::new(
                alphas.iter().copied().fold(f64::MAX, f64::min),
                settings,
            ),
            alphas,
            headroom_limits,
            watchdog_memory: BTreeMap::new(),
            expedited: BTreeMap::new(),
            reclassified_bytes: Bytes::ZERO,
            candidates: Candidates::default(),
        }
    }

    #[inline(always)]
    fn threshold(&self, port: PortId, settings: &SwitchSettings) -> Threshold {
        match settings.alpha_scales_with_rate {
            true => Threshold::new(self.alphas[port.index()], settings),
            false => self.least_threshold,
        }
    }

    #[inline(always)]
    pub fn prefetch_pg(&self, ingress: PgId) {
        crate::prefetch(&self.pgs[ingress]);
    }

    pub fn held(&self) -> Bytes {
        self.held
    }

    pub fn peak(&self) -> Bytes {
        self.peak
    }

    /// Does as [`BufferLane::admit_below_threshold`], with the port's own threshold.
    #[inline(always)]
    pub fn admit_below_threshold(
        &mut self,
        (port, priority): PgId,
        size: Bytes,
        settings: &SwitchSettings,
    ) -> Admission {
        let threshold = self.threshold(port, settings);
        let mut lane = self.lane(priority, self.alphas.len(), settings);
        lane.threshold = threshold;
        lane.admit_below_threshold(port, size)
    }

    /// Charges a lossless packet to its PG, and returns false if there is no room for it. The counters
    /// must be exact.
    #[inline(always)]
    pub fn admit(&mut self, ingress: PgId, size: Bytes, settings: &SwitchSettings) -> bool {
        let threshold = self.threshold(ingress.0, settings);
        let pg = &mut self.pgs[ingress];
        let free = &mut self.slices[usize::from(pg.slice)].free;
        let in_pool = pg.in_pool(settings);
        let wanted = (pg.shared_bytes + size).saturating_sub(settings.reserve);
        let fits = threshold.allows(wanted, *free) && wanted - in_pool <= *free;
        if fits && ingress.1 != Priority::ESCAPE {
            pg.shared_bytes += size;
            *free -= wanted - in_pool;
            pg.pool_peak = pg.pool_peak.max(wanted);
        } else if self.find_headroom(ingress, size) {
            self.pgs.occupied(ingress).headroom_bytes += size;
            self.observe_headroom(ingress);
        } else {
            return false;
        }
        self.hold(size);
        true
    }

    /// Charges a lossless packet whose egress queue is at its limit to its PG's headroom, and
    /// returns false if that is full.
    pub fn admit_over_limit(&mut self, ingress: PgId, size: Bytes) -> bool {
        let fits = self.find_headroom(ingress, size);
        if fits {
            self.pgs[ingress].over_limit_bytes += size;
            self.observe_headroom(ingress);
            self.hold(size);
        }
        fits
    }

    /// Charges a packet to the memory behind its PG's credits, which under CBFC takes the place of the headroom.
    /// Returns false if that is full.
    pub fn admit_to_own_memory(&mut self, ingress: PgId, size: Bytes) -> bool {
        let fits = self.find_headroom(ingress, size);
        if fits {
            self.pgs[ingress].headroom_bytes += size;
            self.observe_headroom(ingress);
            self.hold(size);
        }
        fits
    }

    /// Whether a PG's headroom can take `size` more, after growing from the headroom pool if it must.
    #[inline(always)]
    fn find_headroom(&mut self, ingress: PgId, size: Bytes) -> bool {
        self.pgs[ingress].has_headroom_for(size, || lookup(&self.watchdog_memory, ingress))
            || self.take_shared_headroom(ingress, size)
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
        if self.pgs[ingress].shares_headroom {
            self.return_shared_headroom(ingress);
        }
    }

    /// Frees the memory of a lossless packet. Headroom is freed first, as it must be empty before
    /// an XON.
    #[inline(always)]
    pub fn release(
        &mut self,
        ingress: PgId,
        size: Bytes,
        left_at: Time,
        settings: &SwitchSettings,
    ) {
        let pg = self.pgs.occupied(ingress);
        let (from_headroom, shares_headroom) = (pg.headroom_bytes.min(size), pg.shares_headroom);
        if from_headroom > Bytes::ZERO {
            pg.headroom_bytes -= from_headroom;
            pg.escape_exempt_bytes = pg.escape_exempt_bytes.min(pg.headroom_bytes);
        }
        let mut lane = self.lane(ingress.1, self.alphas.len(), settings);
        lane.release(ingress.0, (size, from_headroom), left_at);
        if shares_headroom {
            self.return_shared_headroom(ingress);
        }
    }

    /// See [`BufferLane::admit_lossy`].
    #[inline(always)]
    pub fn admit_lossy(
        &mut self,
        (egress, priority): QueueId,
        queued: Bytes,
        size: Bytes,
        settings: &SwitchSettings,
    ) -> Admission {
        self.lane(priority, self.alphas.len(), settings).admit_lossy(egress, queued, size)
    }

    /// See [`BufferLane::release_lossy`].
    #[inline(always)]
    pub fn release_lossy(
        &mut self,
        (egress, priority): QueueId,
        size: Bytes,
        left_at: Time,
        settings: &SwitchSettings,
    ) {
        self.lane(priority, self.alphas.len(), settings).release_lossy(egress, size, left_at);
    }

    /// All the bytes that are charged to a PG.
    pub fn charged_to(&self, ingress: PgId) -> Bytes {
        let pg = &self.pgs[ingress];
        pg.shared_bytes + pg.in_headroom()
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

    /// Whether a PG has reached its XOFF threshold, or has had to use its headroom.
    #[inline(always)]
    pub fn must_pause(&self, ingress: PgId, settings: &SwitchSettings) -> bool {
        let pg = &self.pgs[ingress];
        let in_pool = pg.in_pool(settings);
        pg.uses_headroom()
            || (in_pool > Bytes::ZERO
                && !self
                    .threshold(ingress.0, settings)
                    .allows(in_pool + Bytes(1), self.free_for(pg)))
    }

    /// Whether a PG has drained to its XON threshold. Its headroom must be empty too, because the
    /// next XOFF may need all of it.
    pub fn may_resume(&self, ingress: PgId, settings: &SwitchSettings) -> bool {
        let pg = &self.pgs[ingress];
        pg.may_resume(self.threshold(ingress.0, settings), self.free_for(pg), settings)
    }

    /// Whether a PG has to go on pausing whatever its threshold is, and the other PGs of its port do not depend on it.
    #[inline(always)]
    pub fn is_sure_to_pause(&self, ingress: PgId) -> bool {
        let pg = &self.pgs[ingress];
        pg.uses_headroom() && !pg.shares_headroom
    }

    /// What is unused of the shared pool that `pg` draws on.
    #[inline(always)]
    fn free_for(&self, pg: &IngressPg) -> Bytes {
        self.slices[usize::from(pg.slice)].free
    }

    #[inline]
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

    /// Whether this PG is at its XON threshold when so much of the pool is `free`.
    #[inline(always)]
    fn may_resume(&self, threshold: Threshold, free: Bytes, settings: &SwitchSettings) -> bool {
        let in_pool = self.in_pool(settings);
        let has_drained = || {
            let free = match settings.xon_offset_counts {
                XonOffsetCounts::Gap => free,
                // The threshold is taken as it would be if the PG held `xon_offset` more.
                XonOffsetCounts::Drained => free.saturating_sub(settings.xon_offset),
            };
            threshold.allows(in_pool + settings.xon_offset, free)
        };
        !self.uses_headroom() && (in_pool == Bytes::ZERO || has_drained())
    }

    #[inline(always)]
    fn in_headroom(&self) -> Bytes {
        self.headroom_bytes + self.over_limit_bytes
    }

    #[inline(always)]
    fn uses_headroom(&self) -> bool {
        self.in_headroom() > Bytes(self.escape_xoff.into()) + self.escape_exempt_bytes
    }

    fn most_in_headroom(&self) -> Bytes {
        self.headroom_size + self.borrowed + self.escape_exempt_bytes
    }

    /// Whether the headroom can take `size` more. The lossless watchdog has extra buffer for the
    /// frames that it lets through a pause. `watchdog_memory` returns the size of that buffer, and
    /// is called only when the headroom is otherwise full, which is rare.
    #[inline(always)]
    fn has_headroom_for(&self, size: Bytes, watchdog_memory: impl FnOnce() -> Bytes) -> bool {
        let wanted = self.in_headroom() + size;
        wanted <= self.most_in_headroom() || wanted <= self.most_in_headroom() + watchdog_memory()
    }
}

fn lookup(sizes: &BTreeMap<PortPriority, Bytes>, pg: PgId) -> Bytes {
    sizes.get(&pg).copied().unwrap_or_default()
}

//! The shared pool, as the packets of one priority use it while they are far from its limits.

use super::peaks::Candidates;
use super::{Admission, IngressPg, SharedBuffer, Slice, Threshold};
use crate::ids::{PortId, Priority};
use crate::prefetch::prefetch_item;
use crate::settings::SwitchSettings;
use crate::switch::tracked_table::Listing;
use crate::units::{Bytes, Time};

/// The counters that such packets change, with the settings that they need.
///
/// Its sums are of sizes that the buffer holds, so only its differences are checked.
pub(in crate::switch) struct BufferLane<'a> {
    priority: Priority,
    pgs: &'a mut [IngressPg],
    listing: Listing<'a>,
    slices: &'a mut [Slice],
    held: &'a mut Bytes,
    candidates: &'a mut Candidates,
    peak: Bytes,
    reserve: Bytes,
    pub(super) threshold: Threshold,
    settings: &'a SwitchSettings,
}

impl SharedBuffer {
    /// Returns the buffer as it is for a `priority`, at a switch with so many `ports`.
    #[inline(always)]
    pub fn lane<'a>(
        &'a mut self,
        priority: Priority,
        ports: usize,
        settings: &'a SwitchSettings,
    ) -> BufferLane<'a> {
        let (pgs, listing) = self.pgs.row(priority, ports);
        BufferLane {
            priority,
            pgs,
            listing,
            slices: &mut self.slices,
            held: &mut self.held,
            candidates: &mut self.candidates,
            peak: self.peak,
            reserve: settings.reserve,
            threshold: self.least_threshold,
            settings,
        }
    }
}

impl BufferLane<'_> {
    /// Charges a packet to a PG that uses no headroom, if that leaves the PG below the least XOFF threshold of any
    /// port. What passes with counters that are too high would pass with exact ones.
    #[inline(always)]
    pub fn admit_below_threshold(&mut self, ingress: PortId, size: Bytes) -> Admission {
        let pg = &mut self.pgs[ingress.index()];
        let free = &mut self.slices[usize::from(pg.slice)].free;
        let (before, after) = (pg.shared_bytes.0, pg.shared_bytes.0 + size.0);
        let filled = after.max(self.reserve.0);
        let (wanted, more) = (filled - self.reserve.0, filled - before.max(self.reserve.0));
        let Some(left) = free.0.checked_sub(more) else { return Admission::Refused };
        if !self.threshold.allows(Bytes(wanted + 1), Bytes(left)) {
            return Admission::Refused;
        }
        (pg.shared_bytes, *free) = (Bytes(after), Bytes(left));
        self.listing.list(ingress, pg);
        self.held.0 += size.0;
        if *self.held > self.peak || wanted > pg.pool_peak.0 {
            Admission::AtPeak
        } else {
            Admission::Admitted
        }
    }

    /// See [`Candidates::add`].
    #[inline(always)]
    pub fn add_candidate(&mut self, ingress: PortId, now: Time) -> bool {
        let pg = ((ingress, self.priority), &mut self.pgs[ingress.index()]);
        self.candidates.add(pg, *self.held, self.reserve, now)
    }

    #[inline(always)]
    pub fn prefetch_pg(&self, ingress: PortId) {
        prefetch_item(self.pgs, ingress.index());
    }

    /// Frees the memory of a lossless packet whose PG uses no headroom.
    #[inline(always)]
    pub fn release_shared(&mut self, ingress: PortId, size: Bytes, left_at: Time) {
        self.release(ingress, (size, Bytes::ZERO), left_at);
    }

    /// Frees the memory of a lossless packet, except for the part that the caller has taken `from_headroom`.
    #[inline(always)]
    pub(super) fn release(
        &mut self,
        ingress: PortId,
        (size, from_headroom): (Bytes, Bytes),
        left_at: Time,
    ) {
        let pg = &mut self.pgs[ingress.index()];
        if self.candidates.come_after(left_at) {
            self.candidates.correct((ingress, self.priority), pg.candidate, left_at, size);
        }
        *self.held -= size;
        let before = pg.shared_bytes.max(self.reserve);
        pg.shared_bytes -= size - from_headroom;
        self.slices[usize::from(pg.slice)].free.0 += before.0 - pg.shared_bytes.max(self.reserve).0;
    }

    /// Charges a lossy packet to the shared pool of its `egress` port's slice, unless its egress queue,
    /// which already holds `queued`, is at its dynamic threshold.
    #[inline(always)]
    pub fn admit_lossy(&mut self, egress: PortId, queued: Bytes, size: Bytes) -> Admission {
        let Slice { free, lossy, .. } = &mut self.slices[self.settings.slice_of(egress)];
        let depth = Bytes(queued.0 + size.0);
        if size > *free || depth.as_f64() > free.as_f64() * self.settings.lossy_alpha {
            return Admission::Refused;
        }
        *free -= size;
        lossy.0 += size.0;
        self.held.0 += size.0;
        if *self.held > self.peak { Admission::AtPeak } else { Admission::Admitted }
    }

    /// Frees the memory of a lossy packet that was queued at `egress`.
    #[inline(always)]
    pub fn release_lossy(&mut self, egress: PortId, size: Bytes, left_at: Time) {
        if self.candidates.come_after(left_at) {
            self.candidates.correct_held(left_at, size);
        }
        let slice = &mut self.slices[self.settings.slice_of(egress)];
        slice.free.0 += size.0;
        slice.lossy -= size;
        *self.held -= size;
    }
}

//! How a packet that cannot leave at once is charged to the buffer and queued, or else dropped.

use std::hint::cold_path;

use super::Switch;
use super::buffer::Admission;
use super::port_priority_table::{PgId, QueueId};
use super::queues::QueuedPacket;
use crate::context::Context;
use crate::descriptor::Descriptor;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority};
use crate::units::Bytes;

/// Returns how deep a packet may make a queue of switch `id` without meeting its limit or causing a CNP.
pub(super) fn max_plain_depth(fabric: &Fabric, id: NodeId) -> Bytes {
    let settings = fabric.switch_settings(id);
    match fabric.fast_cnp_interval() {
        // The express path has only one test of depth, so it cannot look for both CNPs and trims.
        Some(_) if settings.trimming.enabled => Bytes::ZERO,
        Some(_) => settings.queue_limit.into_iter().fold(fabric.ecn.lowest_kmin, Bytes::min),
        None => settings.queue_limit.unwrap_or(Bytes(u64::MAX)),
    }
}

impl Switch {
    /// Admits a packet to the buffer and queues it, or drops it. This may pause the ingress port's
    /// peer. The egress port must have caught up.
    #[inline(always)]
    pub(super) fn enqueue(
        &mut self,
        ingress: PortId,
        egress: PortId,
        packet: Descriptor,
        cx: &mut Context<'_>,
    ) {
        let settings = cx.fabric.switch_settings(cx.node);
        let (priority, size) = (packet.header.priority(), self.cells.taken_by(packet.header));
        let queue = self.queues.get_mut((egress, priority));
        let depth = queue.bytes();
        let admission = if depth + size > self.max_plain_depth {
            Admission::Refused
        } else if cx.fabric.settings.priorities.lossless.contains(priority) {
            if self.pausing_pgs > 0 && self.ports[ingress.index()].is_pausing(priority) {
                Admission::Refused
            } else {
                self.buffer.admit_below_threshold((ingress, priority), size, settings)
            }
        } else if priority == Priority::ESCAPE
            || (self.trimmer.as_ref())
                .is_some_and(|it| depth + size > it.max_depth_for(&packet, egress))
        {
            Admission::Refused
        } else {
            self.buffer.admit_lossy((egress, priority), depth, size, settings)
        };
        if admission == Admission::Refused {
            return self.enqueue_near_limits(ingress, egress, packet, cx);
        }
        queue.push(QueuedPacket::new(packet, ingress), size);
        self.queue_monitor.observe((egress, priority), queue, cx);
        let link = &mut self.ports[egress.index()];
        link.backlog.insert(priority);
        self.schedule.wake_for_work(egress, link, cx.now);
        if admission == Admission::AtPeak {
            self.keep_peaks_exact((ingress, priority), cx);
        }
    }

    /// Deals with a packet of `pg` that has just been admitted, and may have set a peak.
    #[inline(never)]
    pub(super) fn keep_peaks_exact(&mut self, pg: PgId, cx: &mut Context<'_>) {
        let settings = cx.fabric.switch_settings(cx.node);
        if self.schedule.first_lazy() < cx.now && self.buffer.add_candidate(pg, cx.now, settings) {
            return;
        }
        self.catch_up_all(cx.now, cx);
        self.buffer.observe_peaks(pg, settings);
    }

    /// Charges a lossy packet of `pg` to the buffer, and returns false if there is no room. Its queue at
    /// `egress` holds `depth`.
    pub(super) fn admit_lossy(
        &mut self,
        pg: PgId,
        egress: PortId,
        depth: Bytes,
        size: Bytes,
        cx: &mut Context<'_>,
    ) -> bool {
        let settings = cx.fabric.switch_settings(cx.node);
        let mut admission = self.buffer.admit_lossy((egress, pg.1), depth, size, settings);
        if admission == Admission::Refused && !self.schedule.is_timed() {
            self.time_wakes(cx);
            admission = self.buffer.admit_lossy((egress, pg.1), depth, size, settings);
        }
        if admission == Admission::AtPeak {
            self.keep_peaks_exact(pg, cx);
        }
        admission != Admission::Refused
    }

    /// Does as [`Self::enqueue`], for a packet that may need headroom, cause a pause or a CNP, or find no room.
    #[inline(never)]
    fn enqueue_near_limits(
        &mut self,
        ingress: PortId,
        egress: PortId,
        packet: Descriptor,
        cx: &mut Context<'_>,
    ) {
        let settings = cx.fabric.switch_settings(cx.node);
        let priority = packet.header.priority();
        let (pg, queue) = ((ingress, priority), (egress, priority));
        let (size, depth) = (self.cells.taken_by(packet.header), self.queues.bytes(queue));
        let is_full = settings.queue_limit.is_some_and(|limit| depth + size > limit)
            && priority != Priority::ESCAPE;
        if is_full {
            self.queue_monitor.observe_full(egress, cx.now);
        }
        if self.fast_cnp.is_some() {
            self.consider_cnp(egress, &packet, depth, cx);
        }

        let is_lossless = cx.is_lossless(priority);
        if is_lossless {
            self.time_wakes(cx);
        }
        let is_admitted = match (is_lossless, is_full) {
            (true, false) => self.buffer.admit(pg, size, settings),
            (true, true) => self.buffer.admit_over_limit(pg, size),
            (false, _) if self.trimmer.is_some() => {
                return self.enqueue_or_trim(ingress, egress, packet, cx);
            }
            (false, false) => self.admit_lossy(pg, egress, depth, size, cx),
            (false, true) => false,
        };
        if is_admitted {
            self.push(queue, QueuedPacket::new(packet, ingress), is_full, cx);
            self.schedule.wake_for_work(egress, &mut self.ports[egress.index()], cx.now);
        } else {
            cx.drop_for_room(if is_lossless { ingress } else { egress }, &packet);
        }
        // This runs even if the packet was dropped. `must_pause` is false for an empty PG, which
        // matters because no departure would ever resume it.
        if is_lossless
            && (self.buffer.must_pause(pg, settings)
                || (!is_admitted && self.buffer.must_pause_after_drop(pg)))
        {
            cold_path();
            self.pause(pg, cx);
            if self.buffer.shares_port_headroom(pg) {
                self.pause_all_beyond_allowance(ingress, cx);
            }
            self.serve(ingress, cx);
        }
    }

    /// Puts a packet that has been charged to the buffer at the tail of a `queue`.
    pub(super) fn push(
        &mut self,
        queue: QueueId,
        queued: QueuedPacket,
        is_over_limit: bool,
        cx: &Context<'_>,
    ) {
        let size = queued.size(cx.fabric.switch_settings(cx.node));
        let open = self.queues.get_mut(queue);
        open.push(queued, size);
        self.queue_monitor.observe(queue, open, cx);
        if is_over_limit {
            open.count_tail_over_limit(size);
        }
        self.ports[queue.0.index()].backlog.insert(queue.1);
    }
}

//! The invariants of the shared buffer: the counters of its ingress PGs add up, none is over its
//! limit, and a port pauses its peer when its PG requires that.

use super::{IngressPg, SharedBuffer, Slice, lookup};
use crate::buffer_layout::SliceLayout;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, PrioritySet};
use crate::invariants::{Checked, invariant};
use crate::port::Port;
use crate::settings::SwitchSettings;
use crate::switch::invariants::{QueueTotals, lossless_classes, named};
use crate::units::Bytes;

/// The sums of the counters of all ingress PGs.
#[derive(Default)]
struct PgTotals {
    in_reserves: Bytes,
    in_pool: Bytes,
    in_headroom: Bytes,
    over_limit_bytes: Bytes,
}

/// The sums of the counters of the PGs of one slice.
#[derive(Default, Clone, Copy)]
struct SliceTotals {
    in_pool: Bytes,
    borrowed: Bytes,
    shared_headroom: Bytes,
}

impl SharedBuffer {
    /// Checks each PG, and checks their sums against the pool and against what is `queued`.
    #[inline(always)]
    pub fn check_pgs<'a>(
        &mut self,
        fabric: &Fabric,
        id: NodeId,
        queued: &QueueTotals,
        port: impl Fn(PortId) -> &'a Port,
    ) -> Checked {
        let mut totals = PgTotals::default();
        let mut by_slice = [SliceTotals::default(); SwitchSettings::MAX_SLICES as usize];
        let mut pausing_but_empty = Vec::new();
        self.pgs.check_in_use(|cell_id, pg| {
            let shared_headroom = if pg.shares_headroom { pg.headroom_size } else { Bytes::ZERO };
            let amounts = [
                pg.shared_bytes,
                pg.in_headroom(),
                pg.borrowed,
                pg.escape_exempt_bytes,
                shared_headroom,
            ];
            let link = port(cell_id.0);
            if pg.shared_bytes + pg.in_headroom() == Bytes::ZERO
                && link.is_pausing(cell_id.1)
                && !link.has_credit_outstanding(cell_id.1)
            {
                pausing_but_empty.push(cell_id);
            }
            if amounts.iter().all(|&amount| amount == Bytes::ZERO) {
                return Ok(false);
            }
            let watchdog_memory = || lookup(&self.watchdog_memory, cell_id);
            let checked = pg.check(cell_id.1, port(cell_id.0), watchdog_memory, fabric, id);
            checked.map_err(|problem| format!("the PG of {} {problem}", named(cell_id)))?;
            let in_pool = pg.in_pool(fabric.switch_settings(id));
            totals.in_pool += in_pool;
            totals.in_reserves += pg.shared_bytes - in_pool;
            totals.in_headroom += pg.headroom_bytes + pg.over_limit_bytes;
            totals.over_limit_bytes += pg.over_limit_bytes;
            let most = || pg.in_headroom().min(self.headroom_limits[cell_id.0.index()]);
            invariant!(
                !pg.shares_headroom || shared_headroom <= most(),
                "the PG of {} has taken {} B of shared headroom, but may keep only {} B",
                named(cell_id),
                shared_headroom.0,
                most().0
            );
            let slice = &mut by_slice[usize::from(pg.slice)];
            slice.in_pool += in_pool;
            slice.borrowed += pg.borrowed;
            slice.shared_headroom += shared_headroom;
            Ok(true)
        })?;
        for pg in pausing_but_empty {
            invariant!(
                self.shares_port_headroom(pg)
                    && self.exceeds_allowance(pg.0, fabric.settings.priorities.lossless),
                "the PG of {} is empty, so no departure will resume the peer that it has paused",
                named(pg)
            );
        }
        self.check_totals(&totals, queued)?;
        self.slices.iter().zip(&by_slice).try_for_each(|(slice, totals)| slice.check(totals))
    }

    /// Checks the `totals` of all PGs against what is `queued`.
    #[inline(always)]
    fn check_totals(&self, totals: &PgTotals, queued: &QueueTotals) -> Checked {
        let &PgTotals { in_reserves, in_pool, in_headroom, over_limit_bytes } = totals;
        let over_limit_bytes = over_limit_bytes + self.reclassified_bytes;
        let in_queues = queued.lossless + queued.lossy;
        invariant!(
            self.held == in_queues,
            "its buffer holds {} B, but its queues hold {} B",
            self.held.0,
            in_queues.0
        );
        invariant!(
            in_reserves + in_pool + in_headroom + queued.lossy == self.held,
            "its buffer holds {} B, but its PGs have {} B in reserves, {} B in the pool and \
             {} B in headroom, beside {} B of lossy packets",
            self.held.0,
            in_reserves.0,
            in_pool.0,
            in_headroom.0,
            queued.lossy.0
        );
        invariant!(
            over_limit_bytes == queued.over_limit_bytes,
            "its PGs have {} B beyond the limits of queues, but its queues have {} B",
            over_limit_bytes.0,
            queued.over_limit_bytes.0
        );
        let lossy: Bytes = self.slices.iter().map(|slice| slice.lossy).sum();
        invariant!(
            lossy == queued.lossy,
            "it counts {} B of lossy packets in its slices, but its queues hold {} B",
            lossy.0,
            queued.lossy.0
        );
        Ok(())
    }

    pub fn include_idle_in_next_check(&mut self) {
        self.pgs.list_all();
    }

    /// Checks what never changes against the configuration.
    pub fn check_structure(&self, fabric: &Fabric, id: NodeId) -> Checked {
        let (ports, layouts) = (fabric.topology.ports(id).len(), fabric.buffer_layout(id));
        let is_as_laid_out = |(slice, layout): (&Slice, &SliceLayout)| {
            slice.pool == layout.pool()
                && slice.headroom_pool.as_ref().map(|pool| pool.size)
                    == layout.is_headroom_oversubscribed().then_some(layout.headroom)
        };
        let is_in_its_slice = |port: PortId, priority: Priority| {
            let (pg, slice) =
                (&self.pgs[(port, priority)], fabric.switch_settings(id).slice_of(port));
            let shares =
                layouts[slice].is_headroom_oversubscribed() && priority != Priority::ESCAPE;
            usize::from(pg.slice) == slice && pg.shares_headroom == shares
        };
        invariant!(
            self.pgs.is_for(ports)
                && self.headroom_peaks.is_for(ports)
                && self.alphas.len() == ports
                && self.slices.len() == layouts.len()
                && self.slices.iter().zip(&layouts).all(is_as_laid_out)
                && self.headroom_limits == fabric.memory_outside_pool(id)
                && (0..ports as u16).map(PortId).all(|port| {
                    PrioritySet::ALL.iter().all(|priority| is_in_its_slice(port, priority))
                }),
            "its buffer is not the one that is configured"
        );
        Ok(())
    }
}

impl Slice {
    /// Checks that what is free and what the PGs and lossy queues have taken add up to each pool.
    fn check(&self, totals: &SliceTotals) -> Checked {
        let used = totals.in_pool + self.lossy;
        invariant!(
            self.free + used + totals.borrowed == self.pool,
            "its shared pool has {} B, but {} B are free, {} B used and {} B lent",
            self.pool.0,
            self.free.0,
            used.0,
            totals.borrowed.0
        );
        if let Some(pool) = &self.headroom_pool {
            invariant!(
                pool.free + totals.shared_headroom == pool.size,
                "its shared headroom has {} B, but {} B are free and {} B taken",
                pool.size.0,
                pool.free.0,
                totals.shared_headroom.0
            );
        }
        Ok(())
    }
}

impl IngressPg {
    /// Checks one PG. The text of an error continues "the PG of port 1, priority 3".
    #[inline]
    fn check(
        &self,
        priority: Priority,
        port: &Port,
        watchdog_memory: impl FnOnce() -> Bytes,
        fabric: &Fabric,
        id: NodeId,
    ) -> Checked {
        let is_pausing = port.is_pausing(priority);
        let settings = fabric.switch_settings(id);
        let in_headroom = self.headroom_bytes + self.over_limit_bytes;
        let charged = self.shared_bytes + in_headroom;
        invariant!(
            charged == Bytes::ZERO || lossless_classes(fabric).contains(priority),
            "is charged for {} B, though that priority is lossy",
            charged.0
        );
        invariant!(
            self.has_headroom_for(Bytes::ZERO, watchdog_memory)
                && self.escape_exempt_bytes <= self.headroom_bytes,
            "has {} B in a headroom of {} B, with {} B borrowed and {} B exempt",
            in_headroom.0,
            self.headroom_size.0,
            self.borrowed.0,
            self.escape_exempt_bytes.0
        );
        // A dynamic threshold falls as other ports fill the pool, so a PG may be above it.
        invariant!(
            settings.xoff.is_none_or(|xoff| self.in_pool(settings) <= xoff),
            "has {} B in the pool, which is over the XOFF threshold",
            self.in_pool(settings).0
        );
        invariant!(
            is_pausing || port.has_room_by_cbfc(priority).unwrap_or(!self.uses_headroom()),
            "has {} B in its headroom, but has not paused its peer",
            in_headroom.0
        );
        invariant!(
            is_pausing || self.borrowed == Bytes::ZERO,
            "keeps {} B that it borrowed, though it has resumed its peer",
            self.borrowed.0
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CheckDepth;
    use crate::node_tests::harness::{FRAME, NodeHarness};
    use crate::settings::SharedHeadroom;
    use crate::switch::Switch;
    use crate::switch::invariants::fixture::{PAUSING, UNUSED, congested};

    #[track_caller]
    fn is_caught(depth: CheckDepth, words: &str, corrupt: impl FnOnce(&mut Switch)) {
        let mut stage = congested();
        corrupt(stage.node.as_switch());
        stage.assert_violation(depth, words);
    }

    #[test]
    fn one_byte_too_many_in_any_counter_of_the_buffer_is_caught_at_the_next_barrier() {
        let (depth, byte) = (CheckDepth::Counters, Bytes(1));
        is_caught(depth, "its shared pool has", |it| it.buffer.slices[0].free += byte);
        is_caught(depth, "of lossy packets in its slices", |it| it.buffer.slices[0].lossy += byte);
        is_caught(depth, "but its queues hold", |it| it.buffer.held += byte);
        for cell_id in [PAUSING, UNUSED] {
            is_caught(depth, "but its PGs have", |it| it.buffer.pgs[cell_id].shared_bytes += byte);
        }
        is_caught(depth, "but its PGs have", |it| it.buffer.pgs[PAUSING].headroom_bytes += byte);
        is_caught(depth, "but its PGs have", |it| it.buffer.pgs[PAUSING].over_limit_bytes += byte);
        is_caught(depth, "1 B lent", |it| it.buffer.pgs[PAUSING].borrowed += byte);
        is_caught(depth, "1 B exempt", |it| it.buffer.pgs[UNUSED].escape_exempt_bytes += byte);
    }

    #[test]
    fn memory_that_moves_between_slices_or_leaks_from_shared_headroom_is_caught() {
        let caught = |words, corrupt: fn(&mut SharedBuffer)| {
            let mut stage = NodeHarness::switch(|it| {
                it.switch.queue_limit = Some(FRAME * 8);
                it.switch.slices = 2;
                it.switch.shared_headroom = Some(SharedHeadroom::Percent(50.0));
            });
            corrupt(&mut stage.receive_data(11, 0, 1).node.as_switch().buffer);
            stage.assert_violation(CheckDepth::Full, words);
        };
        caught("its shared pool has", |it| {
            it.slices[0].free += Bytes(1);
            it.slices[1].free -= Bytes(1);
        });
        caught("its shared headroom has", |it| {
            it.slices[0].headroom_pool.as_mut().unwrap().free += Bytes(1);
        });
        caught("but may keep only", |it| it.pgs[UNUSED].headroom_size += Bytes(1));
        caught("not the one that is configured", |it| it.pgs[PAUSING].slice = 99);
    }

    #[test]
    fn a_pg_over_its_limit_is_caught() {
        is_caught(CheckDepth::Counters, "in a headroom of 1 B", |it| {
            it.buffer.pgs[PAUSING].headroom_size = Bytes(1);
        });
        let mut stage = congested();
        stage.fabric.settings.switch.xoff = Some(Bytes(1));
        stage.assert_violation(CheckDepth::Counters, "over the XOFF threshold");
    }

    #[test]
    fn a_port_whose_pauses_do_not_agree_with_its_pg_is_caught() {
        is_caught(
            CheckDepth::Counters,
            "port 1, priority 3 has 1960 B in its headroom, but",
            |it| {
                it.ports[0].set_pausing(Priority::ROCE, false);
            },
        );
        is_caught(CheckDepth::Full, "no departure will resume the peer", |it| {
            it.ports[3].set_pausing(Priority::ROCE, true);
        });
    }

    #[test]
    fn a_byte_that_is_charged_to_the_wrong_port_is_caught_by_the_full_check() {
        is_caught(CheckDepth::Full, "but its packets in the queues take", |it| {
            it.buffer.pgs[PAUSING].shared_bytes -= Bytes(1);
            it.buffer.pgs[(PortId(2), Priority::ROCE)].shared_bytes += Bytes(1);
        });
    }
}

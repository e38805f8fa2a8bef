//! Which queues keep the dynamic threshold of a paused ingress port low.
//!
//! A port that can lose none of its packets is still resumed if its threshold rises, which it does as
//! other ports and priorities leave the shared pool. So its pause is part of a deadlock only if enough
//! of the pool is held by queues that are stuck for good.

use std::collections::BTreeMap;

use super::Switch;
use super::port_priority_table::{PgId, QueueId};
use crate::context::Context;
use crate::control::PausedPort;
use crate::ids::{Priority, PrioritySet};
use crate::units::Bytes;

/// Paused queues that keep a threshold low, each as its port and its priority.
pub(super) type PoolHolders = Vec<(PausedPort, Priority)>;

impl Switch {
    /// Whether `pg` would resume its peer without losing a packet, if all but the `stuck` queues drained.
    pub(super) fn threshold_may_rise(
        &mut self,
        pg: PgId,
        stuck: impl IntoIterator<Item = QueueId>,
        cx: &Context<'_>,
    ) -> bool {
        let settings = &cx.fabric.settings.switch;
        // Only the refresh of an XOFF makes a switch look at a PG from which nothing departs.
        if !cx.fabric.settings.pfc.expires || !self.buffer.may_resume_at(pg, Bytes::ZERO, settings)
        {
            return false;
        }
        let taken = self.pool_kept_by(stuck, pg, cx);
        self.buffer.may_resume_at(pg, taken, settings)
    }

    /// Returns how much of the pool that `pg` draws on is sure to stay taken by the `stuck` queues.
    fn pool_kept_by(
        &mut self,
        stuck: impl IntoIterator<Item = QueueId>,
        pg: PgId,
        cx: &Context<'_>,
    ) -> Bytes {
        let settings = &cx.fabric.settings.switch;
        let mut remaining = BTreeMap::<PgId, Bytes>::new();
        for queue @ (_, priority) in stuck {
            for (&ingress, &bytes) in self.contents_of(queue, cx) {
                if settings.slice_of(ingress) == settings.slice_of(pg.0) {
                    *remaining.entry((ingress, priority)).or_default() += bytes;
                }
            }
        }
        let kept = |(holder, bytes)| self.buffer.pool_kept(holder, bytes, settings);
        remaining.into_iter().map(kept).sum()
    }

    /// Returns paused queues to other switches that keep the threshold of `pg` from ending its pause,
    /// together with the paused queues that hold its `own` packets. It returns `None` if all of them
    /// would not.
    pub(super) fn pool_holders(
        &mut self,
        pg: PgId,
        own: &[QueueId],
        cx: &Context<'_>,
    ) -> Option<PoolHolders> {
        self.fewest_holders(own, cx, |switch, stuck| !switch.threshold_may_rise(pg, stuck, cx))
    }

    /// Like [`Self::pool_holders`], for a PG that is sure to keep only the `part` of its packets that
    /// is in its `own` queues.
    pub(super) fn pool_holders_for_part(
        &mut self,
        pg: PgId,
        part: Bytes,
        own: &[QueueId],
        cx: &Context<'_>,
    ) -> Option<PoolHolders> {
        self.fewest_holders(own, cx, |switch, stuck| {
            let taken = switch.pool_kept_by(stuck, pg, cx);
            !switch.buffer.may_resume_with(pg, part, taken, &cx.fabric.settings.switch)
        })
    }

    /// Returns paused queues to other switches that `are_enough` together with the `own` ones.
    ///
    /// Each further queue could lead to one that drains. So none is returned that can be done without,
    /// and those that have been paused for longest are preferred.
    fn fewest_holders(
        &mut self,
        own: &[QueueId],
        cx: &Context<'_>,
        are_enough: impl Fn(&mut Self, Vec<QueueId>) -> bool,
    ) -> Option<PoolHolders> {
        let suffice = |switch: &mut Self, others: &[(PausedPort, Priority)]| {
            let others = others.iter().map(|&(paused, priority)| (paused.port, priority));
            are_enough(switch, own.iter().copied().chain(others).collect())
        };
        let mut holders = Vec::new();
        if suffice(self, &holders) {
            return Some(holders);
        }
        for port in self.port_ids() {
            let link = &self.ports[port.index()].link;
            for priority in PrioritySet::ALL.iter().filter(|&it| link.can_be_in_cycle(it)) {
                let is_other = !own.contains(&(port, priority));
                let paused = link.as_waiting(priority, cx).filter(|_| is_other);
                holders.extend(paused.map(|paused| (paused, priority)));
            }
        }
        if !suffice(self, &holders) {
            return None;
        }
        holders.sort_by_key(|(paused, _)| paused.since);
        for index in (0..holders.len()).rev() {
            let holder = holders.remove(index);
            if !suffice(self, &holders) {
                holders.insert(index, holder);
            }
        }
        Some(holders)
    }
}

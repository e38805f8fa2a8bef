//! Adds up slices where they end, so that a condensed run needs no records of them. See journal 1040.
//!
//! One tally serves all the hosts of an outbox, so it stays in the cache, and no node has more to save. Its sums
//! do not depend on their order, so it does not matter which hosts share one or how often it is recorded.

use std::collections::BTreeMap;

use crate::experiment::is_condensed;
use crate::fabric::Fabric;
use crate::fold::Fold;
use crate::ids::{MessageId, NodeId};
use crate::message::Message;
use crate::record::{Event, Record};
use crate::tallied::{CollectiveTally, Tallied};
use crate::units::{Bytes, Time};
use crate::workload::{Load, LoadKind, launch_of};

/// The totals that have not been recorded yet.
#[derive(Debug, Default)]
pub(crate) struct Tally {
    /// Whether it takes the slices inside a domain. Otherwise it only notes when collectives begin.
    pub takes_transfers: bool,
    open: Tallied,
    /// The position of each open collective, by its first id.
    positions: BTreeMap<u64, usize>,
    /// The position that was used last.
    last: usize,
    /// When and where something was last added.
    added: Option<(Time, NodeId)>,
}

impl Tally {
    /// Returns an empty tally, if a run of `fabric` has a use for one.
    pub fn of(fabric: &Fabric) -> Option<Self> {
        // The slices of training with stragglers have transfers even inside a domain.
        let has_stragglers = |load: &Load| match &load.kind {
            LoadKind::Collective(job) => !job.stragglers.ranks.is_empty(),
            _ => false,
        };
        let takes_transfers = fabric.folds_transfers() && !fabric.loads.iter().any(has_stragglers);
        (fabric.settings.has_all_packets() && is_condensed(&fabric.loads, &fabric.settings))
            .then(|| Self { takes_transfers, ..Self::default() })
    }

    /// Notes that `host` has worked on the slice `id` `since` then. Returns false if that is not a slice.
    #[inline(always)]
    pub fn begin(
        &mut self,
        (now, host): (Time, NodeId),
        id: MessageId,
        since: Time,
        loads: &[Load],
    ) -> bool {
        let Some(totals) = self.find(id, loads) else { return false };
        totals.began = totals.began.min(since);
        self.added = Some((now, host));
        true
    }

    /// Adds a `slice` from `src`, with the `times` of its start, its delivery and its ACK.
    #[inline]
    pub fn add(&mut self, src: NodeId, slice: &Message, times: [Time; 3], loads: &[Load]) {
        let [start, delivered, acked] = times;
        let totals = self.find(slice.id, loads).expect("NCCL's channels carry only slices");
        totals.slices += 1;
        totals.bytes += slice.bytes;
        totals.began = totals.began.min(start);
        totals.start = totals.start.min(start);
        totals.delivered = totals.delivered.max(delivered);
        totals.acked = totals.acked.max(acked);
        self.open.fold.add(Fold::of(src, slice, times));
        self.added = Some((acked, src));
    }

    /// Takes all that has been added, if anything has.
    pub fn take(&mut self) -> Option<Record> {
        let (at, node) = self.added.take()?;
        self.positions.clear();
        Some(Record { at, node, event: Event::Tallied(Box::new(std::mem::take(&mut self.open))) })
    }

    #[inline(always)]
    fn find(&mut self, id: MessageId, loads: &[Load]) -> Option<&mut CollectiveTally> {
        if !self.open.collectives.get(self.last).is_some_and(|it| it.ids.contains(&id.0)) {
            self.last = self.position_of(id, loads)?;
        }
        self.open.collectives.get_mut(self.last)
    }

    #[inline(never)]
    fn position_of(&mut self, id: MessageId, loads: &[Load]) -> Option<usize> {
        let all = &mut self.open.collectives;
        if let Some((_, &position)) = self.positions.range(..=id.0).next_back()
            && all[position].ids.contains(&id.0)
        {
            return Some(position);
        }
        let launch = launch_of(loads, id)?;
        let first_id = launch.first_id.0;
        self.positions.insert(first_id, all.len());
        all.push(CollectiveTally {
            ids: first_id..first_id.saturating_add(launch.plan.ids()),
            slices: 0,
            bytes: Bytes::ZERO,
            began: Time::NEVER,
            start: Time::NEVER,
            delivered: Time::ZERO,
            acked: Time::ZERO,
        });
        Some(all.len() - 1)
    }
}

//! What the fluid model does in a span, which the span's packets must do too.

use std::collections::{BTreeMap, BTreeSet};

use fabric_fluid::Signals;
use fabric_model::Fabric;
use fabric_model::hand_over::HandOver;
use fabric_model::ids::{MessageId, TagId};
use fabric_model::units::{Duration, Time};
use fabric_records::Inheritance;
use itertools::Itertools;
use rustc_hash::FxHashSet;

use super::drift::is_gathering;
use super::ledger::{Delivery, Ledger, Progress, Sent, Work};
use super::plan::{Bounds, MAX_OVERLAPS_APART};
use super::rates::{HeldBack, Pairs, held_back};
use super::units::Unit;
use crate::Error;
use crate::task::Replay;

/// The engines count the last bytes of a message differently, by up to so many packets.
const PACKETS_OF_SLACK: u64 = 2;

/// What the fluid model does in a span.
pub(super) struct FluidSide {
    pub start: HandOver,
    /// How far it has come at the next hand-over, or at its end.
    pub progress: Progress,
    /// The hosts between which it has had traffic by then, and the rates that it hands over for them.
    pub pairs: Pairs,
    pub held_back: BTreeMap<TagId, HeldBack>,
    pub longest_pause: Duration,
    /// What it has delivered by that hand-over, and not yet ended.
    pub deliveries: Vec<Delivery>,
    /// What it ends between the seams.
    pub messages: Vec<Sent>,
    pub operations: Vec<([u32; 4], Unit)>,
}

impl FluidSide {
    /// Returns `None` if no later span could start from the model's state.
    pub fn of(
        mut replay: Replay<'_>,
        bounds: Bounds,
        fabric: &Fabric,
    ) -> Result<Option<Self>, Error> {
        replay.advance(bounds.from, |_| {})?;
        let start = replay.fluid.snapshot();
        let mut ledger = Ledger::new(fabric, &start, &replay.fluid.pending_records());
        let until = bounds.next.unwrap_or(Time::NEVER);
        let Signals { longest_pause, .. } =
            replay.advance(until, |records| records.iter().for_each(|it| ledger.add(it)))?;
        let (snapshot, pending) =
            (replay.fluid.snapshot_for_later(), replay.fluid.pending_records());
        let state = &snapshot.awake;
        let (progress, mut deliveries) =
            (ledger.progress(state, &pending), ledger.deliveries_without_acks(state));
        let busy = state.hosts.iter().flat_map(|it| &it.qps).filter(|it| !it.messages.is_empty());
        let is_stalled = busy.map(|it| it.idle_until - state.now).max()
            > Some(bounds.overlap * MAX_OVERLAPS_APART);
        let pairs = bounds.next.map(|_| ledger.pairs(state, &pending)).unwrap_or_default();
        let used = FxHashSet::from_iter(pairs.values().flatten());
        let state = replay.fluid.complete(snapshot, |src, dst| used.contains(&(src, dst)));
        let held_back = held_back(&state, &pairs, fabric);
        drop(state);
        replay
            .advance(bounds.next_seam(), |records| records.iter().for_each(|it| ledger.add(it)))?;
        let is_own = |time: Time| bounds.seam() <= time && time < bounds.next_seam();
        deliveries.retain(|it| !ledger.messages.contains_key(&it.id));
        let operations = std::mem::take(&mut ledger.operations).into_iter();
        let operations = operations.filter(|(_, it)| is_own(it.1));
        let operations = operations.filter_map(|(key, it)| Some((key, ledger.unit_of(&it.0)?)));
        let operations = operations.sorted_unstable().collect();
        let messages = ledger.messages.into_values().filter(|it| is_own(it.acked));
        let side = Self {
            start,
            progress,
            pairs,
            held_back,
            longest_pause,
            deliveries,
            messages: messages.collect(),
            operations,
        };
        Ok((!is_stalled && !ledger.has_failure).then_some(side))
    }

    /// Returns how the rates that it hands over differ from those of the `packets` at that instant.
    pub fn inherited_in_place_of(
        &self,
        packets: &HandOver,
        fabric: &Fabric,
    ) -> Vec<(TagId, Inheritance)> {
        let of_packets = held_back(packets, &self.pairs, fabric);
        let all = self.held_back.iter();
        all.filter_map(|(tag, own)| Some((*tag, own.against(&of_packets[tag])?))).collect()
    }

    /// Returns the messages that had been delivered at the hand-over. Packets end those without a record.
    pub fn delivered_at_start(&self) -> BTreeSet<MessageId> {
        let all = self.start.hosts.iter().flat_map(|it| &it.qps).flat_map(|it| &it.messages);
        all.filter(|it| it.is_delivered).map(|it| it.message.message.id).collect()
    }

    /// Returns the units in which packets that have made this `progress` have not done all that the fluid model has.
    pub fn ahead_of(
        &self,
        packets: &Ledger<'_>,
        progress: &Progress,
        fabric: &Fabric,
    ) -> BTreeSet<Unit> {
        let slack = (fabric.settings.packet.payload.0 * PACKETS_OF_SLACK) as i64;
        let is_behind = |&(unit, fluid): &(&Unit, &Work)| match progress.units.get(unit) {
            _ if is_gathering(*unit, fluid, &fabric.loads) => false,
            // Packets begin in the model's state, so what they have no trace of was over by then. Only the model's records came later.
            None if !fluid.is_under_way && fluid.began <= self.start.now => false,
            None => fluid.bytes > 0 || !fluid.is_under_way,
            Some(own) if !own.is_under_way => false,
            Some(_) if !fluid.is_under_way && unit.is_of_training(&fabric.loads) => true,
            Some(own) => own.bytes + slack < fluid.bytes,
        };
        let operations =
            self.operations.iter().filter(|it| !packets.operations.contains_key(&it.0));
        let messages =
            self.messages.iter().filter(|it| !packets.messages.contains_key(&it.message.id));
        let behind = self.progress.units.iter().filter(is_behind).map(|it| *it.0);
        behind.chain(operations.map(|it| it.1)).chain(messages.map(|it| it.unit)).collect()
    }
}

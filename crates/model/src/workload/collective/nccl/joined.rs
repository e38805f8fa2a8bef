//! Joined units: one message for what a rank sends to one peer on all its channels and QPs.
//!
//! The channels of a peer carry equal shares at the same time, so a network without packets can spread one message over
//! their QPs. In an all-to-all, a joined unit is all that goes to the peer (`progress/joined.rs`). In a ring whose channels
//! all take one way, it is one step (`progress/joined_ring.rs`).
//!
//! A joined unit has the id of its first slice on channel 0, and so has a joined clear-to-send. Either can be *separated*
//! into those of its channels at any time.

use super::Schedule;
use super::dilation::MIN_STEPS;
use super::pattern::{ConnectionId, Slicing};
use super::transport::{Address, Leg, Path, Transport};
use crate::ids::MessageId;
use crate::units::{Bytes, Time};
use crate::workload::collective::{
    Algorithm, Communicator, Completion, CompletionKind, Launch, plan,
};
use crate::workload::{CompletionStatus, Granularity, Outcome, ReadyMessage, Role};

impl Schedule {
    /// Returns whether ranks that send in this `granularity` join their channels.
    pub(in crate::workload::collective) fn is_joined_in(&self, granularity: Granularity) -> bool {
        matches!(
            granularity,
            Granularity::Coarse { round_trip, joins_channels: true, .. }
                if self.joined_round_trip >= Some(round_trip)
        )
    }

    /// The same for a ring. All its ranks must agree, as they must on its dilation.
    pub(super) fn is_joined_ring(&self, granularity: Granularity) -> bool {
        matches!(granularity, Granularity::Coarse { dilates_rings: true, joins_channels: true, .. })
            && self.has_joinable_ring
    }

    /// Returns whether this is a long ring whose channels all take one way, with one rank in each server and no relay.
    ///
    /// A joined step hides no latency behind other channels, so each chunk must travel as two slices, which hide each other's.
    pub(super) fn can_join_ring(&self, communicator: &Communicator) -> bool {
        self.algorithm == Algorithm::Ring
            && communicator.servers() == communicator.ranks()
            && self.max_legs == 1
            && self.slices_per_chunk == 2
            && self.max_slices >= MIN_STEPS
    }
}

impl Transport<'_> {
    /// Returns the joined unit of a ring that has this `number`, and is a dilated one or a single slice. The `leg` and the
    /// `slicing` are those of channel 0.
    pub(super) fn joined_ring_unit(
        &self,
        leg: Leg,
        slicing: &Slicing,
        (number, is_dilated): (u32, bool),
        since: Time,
        status: CompletionStatus,
    ) -> ReadyMessage {
        let (schedule, whole) = (self.schedule, self.launch.plan.call().bytes);
        let dilation = schedule.dilation.filter(|_| is_dilated);
        let (slices, extra_latencies) =
            dilation.map_or((number..number + 1, 0.0), |it| it.unit(number));
        let of_channel = |channel| -> Bytes {
            let slicing = Slicing { whole: schedule.share(whole, channel), ..*slicing };
            slices.clone().map(|it| schedule.with_flags(slicing.bytes(it))).sum()
        };
        // The first few channels have one byte more than the others.
        let (all, larger) = (u64::from(schedule.channels), whole.0 % u64::from(schedule.channels));
        let bytes = of_channel(0) * larger + of_channel(larger as u32) * (all - larger);
        let role = Role::JoinedStep {
            since,
            count: slices.len() as u8,
            channels: schedule.channels,
            stripes: leg.stripes,
            extra_latencies,
        };
        leg.data(self.message(leg, number, bytes), status, role)
    }

    /// Returns the joined unit that takes the leg with this `number` of a `path` on channel 0.
    pub(super) fn joined_unit(
        &self,
        path: &Path,
        number: u8,
        since: Time,
        status: CompletionStatus,
    ) -> ReadyMessage {
        let (leg, schedule) = (path.forwards(number), self.schedule);
        let (bytes, slice) = (self.bytes_for(path), path.connection.slicing.round);
        let of_channel = |it| schedule.share(bytes, it).0.div_ceil(slice.0).max(1) as u32;
        let slices: u32 = (0..schedule.channels.into()).map(of_channel).sum();
        let role = Role::Joined {
            since,
            count: slices * u32::from(leg.stripes),
            channels: schedule.channels,
            stripes: leg.stripes,
            window: schedule.window as u8,
            is_for_relay: number + 1 < path.legs(),
        };
        leg.data(self.message(leg, 0, bytes), status, role)
    }

    /// Returns the joined clear-to-send that takes the leg with this `number` of a `path` on channel 0.
    pub(super) fn joined_clear_to_send(
        &self,
        path: &Path,
        number: u8,
        status: CompletionStatus,
    ) -> ReadyMessage {
        let first = self.clear_to_send(path.backwards(number), 0, status);
        let count = path.connection.slices.min(self.schedule.window);
        ReadyMessage { role: Role::JoinedClearToSends { count }, ..first }
    }

    /// Does what [`Self::forward`] does, for a joined `completion`.
    pub(super) fn forward_joined(
        &self,
        Address { connection, leg, .. }: Address,
        Completion { kind, status, .. }: Completion,
        ready: &mut Vec<ReadyMessage>,
    ) -> bool {
        let path = || self.path(connection);
        let onward = match kind {
            CompletionKind::Acked => return leg > 0,
            CompletionKind::Cleared => {
                leg.checked_sub(1).map(|it| self.joined_clear_to_send(&path(), it, status))
            }
            CompletionKind::Received => Some(path())
                .filter(|path| leg + 1 < path.legs())
                .map(|path| self.joined_unit(&path, leg + 1, Time::NEVER, status)),
        };
        onward.map(|it| ready.push(it)).is_some()
    }

    fn bytes_for(&self, path: &Path) -> Bytes {
        let ranks = self.launch.communicator.ranks() as u64;
        super::part(self.launch.plan.call().bytes, path.connection.receiver as u64, ranks)
    }
}

impl Launch<'_> {
    /// Returns the units or the clear-to-sends of the channels that a `joined` message stands for. The sender has had the
    /// data `since` then.
    pub(crate) fn separate(&self, joined: Outcome, since: Time) -> Vec<ReadyMessage> {
        let Outcome { id, slices, status, .. } = joined;
        let (transport, mut ready) = (Transport::new(*self), Vec::new());
        let Address { connection: first, slice, leg, .. } =
            transport.address_of(id.cleared_message().unwrap_or(id));
        let Schedule { algorithm, channels, stripes, .. } = *transport.schedule;
        for channel in 0..channels.into() {
            let path = transport.path(ConnectionId { number: first.number + channel, ..first });
            let (onward, slicing) = (path.forwards(leg), &path.connection.slicing);
            if id.is_clear_to_send() {
                let count = slices.min(path.connection.slices);
                let first = transport.clear_to_send(path.backwards(leg), slice, status);
                ready.push(ReadyMessage { role: Role::ClearToSends { count }, ..first });
            } else if algorithm == Algorithm::Direct {
                transport.append_units(&path, leg, since, status, &mut ready);
            } else if slices > u32::from(channels) * u32::from(stripes) {
                ready.extend(transport.dilated_stripes(onward, slicing, slice, since, status));
            } else {
                let role = Role::Slices { since, count: 1, window: 1, is_last: false };
                let messages = transport.stripes(onward, slicing, slice);
                ready.extend(messages.map(|it| onward.data(it, status, role)));
            }
        }
        ready
    }

    /// See [`ReadyMessage::ids_per_channel`].
    pub(crate) fn ids_per_channel(&self) -> u64 {
        let schedule = Transport::new(*self).schedule;
        u64::from(schedule.max_slices) * schedule.ids_per_slice()
    }

    /// Returns whether the ranks join their channels, if they send in this `granularity`.
    pub(in crate::workload::collective) fn is_joined_in(&self, granularity: Granularity) -> bool {
        matches!(&self.plan.schedule, plan::Schedule::Nccl(it) if it.is_joined_in(granularity))
    }
}

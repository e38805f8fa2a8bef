//! Joined units: one message for all that a rank of an all-to-all sends to one peer, on all its channels and QPs.
//!
//! The channels of a peer carry equal shares at the same time, so a network without packets can spread one message over
//! their QPs. A joined unit has the id of its first slice on channel 0, and so has a joined clear-to-send. Either can be
//! *separated* into those of its channels at any time. `progress/joined.rs` has the ranks' part.

use super::Schedule;
use super::pattern::ConnectionId;
use super::transport::{Address, Path, Transport};
use crate::ids::MessageId;
use crate::units::{Bytes, Time};
use crate::workload::collective::{Completion, CompletionKind, Launch, plan};
use crate::workload::{CompletionStatus, Granularity, ReadyMessage, Role};

impl Schedule {
    /// Returns whether ranks that send in this `granularity` join their channels.
    pub(in crate::workload::collective) fn is_joined_in(&self, granularity: Granularity) -> bool {
        matches!(
            granularity,
            Granularity::Coarse { round_trip, joins_channels: true, .. }
                if self.joined_round_trip >= Some(round_trip)
        )
    }
}

impl Transport<'_> {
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
        ReadyMessage { role: Role::JoinedClearToSends, ..first }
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
    /// Returns the units or the clear-to-sends of the channels that the joined message `id` stands for. The sender has had
    /// the data `since` then.
    pub(crate) fn separate(
        &self,
        id: MessageId,
        since: Time,
        status: CompletionStatus,
    ) -> Vec<ReadyMessage> {
        let (transport, mut ready) = (Transport::new(*self), Vec::new());
        let Address { connection: first, leg, .. } =
            transport.address_of(id.cleared_message().unwrap_or(id));
        for channel in 0..transport.schedule.channels.into() {
            let path = transport.path(ConnectionId { number: first.number + channel, ..first });
            if id.is_clear_to_send() {
                let count = path.connection.slices.min(transport.schedule.window);
                let first = transport.clear_to_send(path.backwards(leg), 0, status);
                ready.push(ReadyMessage { role: Role::ClearToSends { count }, ..first });
            } else {
                transport.append_units(&path, leg, since, status, &mut ready);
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

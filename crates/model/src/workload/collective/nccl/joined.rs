//! Joined units: one message for what a rank sends to one peer on all its channels and QPs.
//!
//! The channels of a peer carry equal shares at the same time, so a network without packets can spread one message over
//! their QPs. In an all-to-all, a joined unit is all that goes to the peer (`progress/joined.rs`). In a ring, it is one step of
//! the channels that take one way (`progress/joined_ring.rs`).
//!
//! A joined unit has the id of its first slice on the first of its channels, and so has a joined clear-to-send. Either can be *separated*
//! into those of its channels at any time.

use super::direct::bytes_per_peer;
use super::pattern::{ConnectionId, Slicing};
use super::transport::{Address, Leg, Path, Transport};
use super::{MAX_SLICES, Schedule};
use crate::units::{Bytes, Duration, Time};
use crate::workload::collective::{
    Algorithm, Call, Communicator, Completion, CompletionKind, Launch, Operation, Plan, plan,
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
            && self.ways.is_some()
    }

    /// Returns whether this is an all-to-all between servers in which every rank has its own NIC, and each channel has more
    /// than a window to send. A shorter send ends before the QPs of its channels have become alike.
    pub(super) fn can_join_sends(&self, call: &Call, communicator: &Communicator) -> bool {
        let per_channel = self.share(bytes_per_peer(call, communicator.ranks()), 0);
        call.operation == Operation::AllToAll
            && !self.may_crowd_receiver
            && self.max_legs <= 2
            && per_channel > self.chunk * u64::from(self.window)
            && call.bytes.0 / self.chunk.0.max(1) * u64::from(self.stripes) <= MAX_SLICES
    }

    /// Returns how many different ways the channels take, if this is a dilated ring in which each way has equally many, and several.
    ///
    /// A joined step hides no latency behind other channels. So each network hop must have other steps to send meanwhile: the
    /// second slice of a chunk, or those of other ranks of its server.
    pub(super) fn ways_to_join(&self, communicator: &Communicator) -> Option<u8> {
        let ways =
            u8::try_from(self.rings.ways(communicator.nics_in_server().max(1) as u32)).ok()?;
        let can_join = self.dilation.is_some()
            && self.max_legs <= 2
            && (self.slices_per_chunk == 2 || communicator.ranks() >= 2 * communicator.servers())
            && self.channels > ways
            && self.channels.is_multiple_of(ways);
        can_join.then_some(ways)
    }

    /// Returns how many channels are joined, and how far apart they are.
    pub(super) fn joined_channels(&self) -> (u8, u8) {
        let apart = self.ways.unwrap_or(1);
        (self.channels / apart, apart)
    }
}

impl Transport<'_> {
    /// Returns the joined unit of a ring that has this `number`, and is a dilated one or a single slice. The `leg` and the
    /// `slicing` are those of its first channel.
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
            slicing.sum(slices.clone(), |it| schedule.with_flags(it))
        };
        // The first few channels have one byte more than the others.
        let ((channels, apart), all) = (schedule.joined_channels(), u64::from(schedule.channels));
        let larger = (whole.0 % all).saturating_sub(leg.channel.into()).div_ceil(apart.into());
        let mut bytes = of_channel(all as u32 - 1) * (u64::from(channels) - larger);
        if larger > 0 {
            bytes += of_channel(0) * larger;
        }
        let role = Role::JoinedStep {
            since,
            count: slices.len() as u8,
            channels,
            apart,
            stripes: leg.stripes,
            extra_latencies: (extra_latencies * Role::PARTS_OF_A_LATENCY).round() as u16,
            is_last: slices.end == schedule.max_slices,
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

    /// Returns the joined clear-to-send for so many `slices` from the `first` on, on a backward `leg` of its first channel.
    pub(super) fn joined_clear_to_send(
        &self,
        leg: Leg,
        (first, slices): (u32, u32),
        status: CompletionStatus,
    ) -> ReadyMessage {
        let role = Role::JoinedClearToSends { count: slices };
        ReadyMessage { role, ..self.clear_to_send(leg, first, status) }
    }

    /// Does what [`Self::forward`] does, for a joined `completion`.
    pub(super) fn forward_joined(
        &self,
        Address { connection, slice, leg, .. }: Address,
        Completion { kind, slices, status, .. }: Completion,
        ready: &mut Vec<ReadyMessage>,
    ) -> bool {
        if kind == CompletionKind::Acked || (kind == CompletionKind::Cleared && leg == 0) {
            return leg > 0;
        }
        let path = self.path(connection);
        ready.push(match kind {
            CompletionKind::Cleared => {
                self.joined_clear_to_send(path.backwards(leg - 1), (slice, slices), status)
            }
            _ if leg + 1 == path.legs() => return false,
            _ if self.schedule.algorithm == Algorithm::Direct => {
                self.joined_unit(&path, leg + 1, Time::NEVER, status)
            }
            _ => {
                let (onward, slicing) = (path.forwards(leg + 1), &path.connection.slicing);
                let unit = (slice, self.is_dilated(onward, slices));
                self.joined_ring_unit(onward, slicing, unit, Time::NEVER, status)
            }
        });
        true
    }

    /// Returns whether a joined unit of a ring, which stands for so many `messages` on a `leg`, has several slices.
    fn is_dilated(&self, leg: Leg, messages: u32) -> bool {
        messages > u32::from(self.schedule.joined_channels().0) * u32::from(leg.stripes)
    }

    fn bytes_for(&self, path: &Path) -> Bytes {
        let ranks = self.launch.communicator.ranks() as u64;
        super::part(self.launch.plan.call().bytes, path.connection.receiver as u64, ranks)
    }
}

impl Plan {
    /// Returns whether this is an all-to-all whose runners can join its channels, in a network whose longest unloaded
    /// `round_trip` is this.
    pub fn can_join_channels(&self, round_trip: Duration) -> bool {
        let granularity =
            Granularity::Coarse { round_trip, dilates_rings: false, joins_channels: true };
        matches!(&self.schedule, plan::Schedule::Nccl(it) if it.is_joined_in(granularity))
    }
}

impl Launch<'_> {
    /// Returns the units or the clear-to-sends of the channels that a `joined` message stands for. The sender has had the
    /// data `since` then.
    pub(crate) fn separate(&self, joined: Outcome, since: Time) -> Vec<ReadyMessage> {
        let Outcome { id, slices, status, .. } = joined;
        let (transport, mut ready) = (Transport::new(self), Vec::new());
        let Address { connection: first, slice, leg, .. } =
            transport.address_of(id.cleared_message().unwrap_or(id));
        let (channels, apart) = transport.schedule.joined_channels();
        for channel in (0..channels).map(|it| u32::from(it * apart)) {
            let path = transport.path(ConnectionId { number: first.number + channel, ..first });
            let (onward, slicing) = (path.forwards(leg), &path.connection.slicing);
            if id.is_clear_to_send() {
                let count = slices.min(path.connection.slices);
                let first = transport.clear_to_send(path.backwards(leg), slice, status);
                ready.push(ReadyMessage { role: Role::ClearToSends { count }, ..first });
            } else if transport.schedule.algorithm == Algorithm::Direct {
                transport.append_units(&path, leg, since, status, &mut ready);
            } else if transport.is_dilated(onward, slices) {
                ready.extend(transport.dilated_stripes(onward, slicing, slice, since, status));
            } else {
                let role = Role::Slices { since, count: 1, window: 1, is_last: false };
                let messages = transport.stripes(onward, slicing, slice);
                ready.extend(messages.map(|it| onward.data(it, status, role)));
            }
        }
        ready
    }

    /// Returns how many slices of a connection may be in flight.
    pub(crate) fn window(&self) -> u32 {
        Transport::new(self).schedule.window
    }

    /// See [`ReadyMessage::ids_per_channel`].
    pub(crate) fn ids_per_channel(&self) -> u64 {
        let schedule = Transport::new(self).schedule;
        u64::from(schedule.max_slices) * schedule.ids_per_slice()
    }

    /// Returns whether the ranks join their channels, if they send in this `granularity`.
    pub(in crate::workload::collective) fn is_joined_in(&self, granularity: Granularity) -> bool {
        matches!(&self.plan.schedule, plan::Schedule::Nccl(it) if it.is_joined_in(granularity))
    }
}

//! Turns slices into messages, and message ids back into slices.
//!
//! A slice that crosses the network is split into *stripes*, one message for each. Its route may have
//! several *legs*, if it reaches a NIC through another GPU. Every stripe of every leg has an id of its
//! own, from which a host that only forwards can work out the next leg without any state. The
//! clear-to-send of a slice takes the same route backwards.

use serde::{Deserialize, Serialize};

use super::Schedule;
use super::any_pattern::AnyPattern;
use super::pattern::{Connection, ConnectionId, Pattern, Slicing, part};
use crate::ids::{MessageId, NodeId};
use crate::message::{ChannelKind, Message};
use crate::units::{Bytes, Time};
use crate::workload::collective::communicator::Route;
use crate::workload::collective::{Completion, CompletionKind, Crossing, Launch, SliceRoute, plan};
use crate::workload::{CompletionStatus, ReadyMessage, Role};

/// The size of a clear-to-send, which is an entry that a receiver writes into its sender's queue of
/// free slots.
pub const CLEAR_TO_SEND_BYTES: Bytes = Bytes(64);

/// One execution of a schedule.
#[derive(Clone, Copy)]
pub(in crate::workload::collective) struct Transport<'a> {
    /// A copy would wait for the stores with which the caller has just made it.
    pub(super) launch: &'a Launch<'a>,
    pub(super) schedule: &'a Schedule,
}

/// The place of a message in its operation.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Address {
    pub connection: ConnectionId,
    /// The id of the connection's first message.
    pub first_id: MessageId,
    pub slice: u32,
    pub leg: u8,
    pub stripe: u8,
}

/// A connection, with all that follows from where its ranks are.
pub(super) struct Path {
    pub connection: Connection,
    route: Route,
    first_leg: Leg,
    /// How many slices need no clear-to-send. A GPU writes straight into the buffer of another in its
    /// domain, and that buffer is empty when the operation begins.
    pub cleared_at_start: u32,
}

/// One leg of a connection's route, in one direction. It is all that a host needs in order to send there.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Leg {
    /// The id of the connection's first message, which is on the first leg.
    pub first_id: MessageId,
    dst: NodeId,
    pub number: u8,
    pub channel: u8,
    pub stripes: u8,
    /// Whether the whole route is inside one scale-up domain.
    pub is_in_domain: bool,
}

impl<'a> Transport<'a> {
    /// Returns the transport of `launch`, whose schedule must be NCCL's and not collapsed.
    #[inline(always)]
    pub fn new(launch: &'a Launch<'a>) -> Self {
        let plan::Schedule::Nccl(schedule) = &launch.plan.schedule else {
            unreachable!("only NCCL's schedule has a transport")
        };
        Self { launch, schedule }
    }

    pub(super) fn pattern(&self) -> AnyPattern<'a> {
        self.schedule.pattern(self.launch.plan.call(), self.launch.communicator)
    }

    /// Returns the channel of the message `id`, as the NIC knows it.
    pub fn channel_of(&self, id: MessageId) -> u8 {
        let connection = self.connection_of(id).and_then(|id| self.pattern().connection(id));
        ChannelKind::NcclData.channel(connection.map_or(0, |it| it.channel))
    }

    /// Returns whether the messages `a` and `b` carry slices of one connection.
    pub fn share_connection(&self, a: MessageId, b: MessageId) -> bool {
        self.address_of(a).connection == self.address_of(b).connection
    }

    /// See [`Launch::slice_of`].
    pub fn slice_of(&self, id: MessageId) -> Option<SliceRoute> {
        let id = self.connection_of(id)?;
        let Connection { receiver, .. } = self.pattern().connection(id)?;
        let (communicator, path) = (self.launch.communicator, self.path(id));
        let network_hop = communicator.network_hop(id.sender(), receiver, self.schedule.uses_pxn);
        Some(SliceRoute {
            delay: self.schedule.delay(network_hop.is_none()),
            receiver: communicator.hosts()[receiver],
            network_hop,
            scale_up_hops: u32::from(path.legs()) - u32::from(network_hop.is_some()),
            clear_to_send_priority: self
                .schedule
                .clear_to_send_priority
                .unwrap_or(self.launch.priority),
        })
    }

    /// See [`Launch::crossings`].
    pub fn crossings(&self) -> impl Iterator<Item = Crossing> {
        let (schedule, communicator) = (self.schedule, self.launch.communicator);
        let numbers = 0..self.pattern().connections_per_rank();
        let ids = (0..communicator.ranks())
            .flat_map(move |rank| numbers.clone().map(move |it| ConnectionId::new(rank, it)));
        ids.filter_map(move |id| {
            let Connection { receiver, channel, slices, bytes, slicing } =
                self.pattern().connection(id)?;
            let (src, dst) = communicator.network_hop(id.sender(), receiver, schedule.uses_pxn)?;
            let stripes = u64::from(schedule.stripes);
            Some(Crossing {
                src,
                dst,
                channel: ChannelKind::NcclData.channel(channel),
                messages: u64::from(slices) * stripes,
                bytes,
                last: part(schedule.with_flags(slicing.bytes(slices.checked_sub(1)?)), 0, stripes),
                window: Some(u64::from(schedule.window) * stripes),
            })
        })
    }

    /// See [`Launch::chain`].
    pub fn chain(&self) -> Vec<(NodeId, Message)> {
        let mut messages = Vec::new();
        for (id, slice) in self.pattern().chain() {
            let path = self.path(id);
            messages.extend((0..path.legs()).filter_map(|leg| self.stripe(&path, slice, leg, 0)));
        }
        messages
    }

    /// Iterates over the messages in which relays pass on the message `id`, with their senders.
    pub fn later_legs(&self, id: MessageId) -> impl Iterator<Item = (NodeId, Message)> {
        let Address { connection, slice, leg, stripe, .. } = self.address_of(id);
        let path = self.path(connection);
        (leg + 1..path.legs()).filter_map(move |leg| self.stripe(&path, slice, leg, stripe))
    }

    /// Handles a completion at a host that only forwards, and returns whether that is what the host is.
    /// Otherwise the completion is for the sender or the receiver of the slice.
    pub fn forward(&self, completion: Completion, ready: &mut Vec<ReadyMessage>) -> bool {
        self.forward_at(self.address_of(completion.id), completion, ready)
    }

    /// Does what [`Self::forward`] does, for a completion whose `address` is known.
    #[inline]
    pub(super) fn forward_at(
        &self,
        address: Address,
        completion: Completion,
        ready: &mut Vec<ReadyMessage>,
    ) -> bool {
        match completion.kind {
            _ if completion.is_joined => self.forward_joined(address, completion, ready),
            CompletionKind::Received => self.forward_data(address, completion, ready),
            CompletionKind::Cleared if address.leg > 0 => {
                let leg = self.path(address.connection).backwards(address.leg - 1);
                let onward = self.clear_to_send(leg, address.slice, completion.status);
                let role = Role::ClearToSends { count: completion.slices };
                ready.push(ReadyMessage { role, ..onward });
                true
            }
            CompletionKind::Cleared | CompletionKind::Acked => address.leg > 0,
        }
    }

    fn forward_data(
        &self,
        Address { connection, slice, leg, stripe, .. }: Address,
        Completion { slices, status, .. }: Completion,
        ready: &mut Vec<ReadyMessage>,
    ) -> bool {
        let path = self.path(connection);
        let is_relay = leg + 1 < path.legs();
        if is_relay && slices > 1 && self.schedule.dilation.is_some() {
            let (onward, slicing) = (path.forwards(leg + 1), &path.connection.slicing);
            ready.extend(
                self.dilated_stripes(onward, slicing, slice, Time::NEVER, status)
                    .nth(stripe.into()),
            );
        } else if is_relay && slices > 1 {
            self.append_units(&path, leg + 1, Time::NEVER, status, ready);
        } else if is_relay && let Some((_, message)) = self.stripe(&path, slice, leg + 1, stripe) {
            ready.push(path.first_leg.data(message, status, Role::Plain));
        }
        is_relay
    }

    pub(super) fn path(&self, id: ConnectionId) -> Path {
        let connection =
            self.pattern().connection(id).expect("only connections that exist are used");
        let (schedule, communicator) = (self.schedule, self.launch.communicator);
        let route = communicator.route(id.sender(), connection.receiver, schedule.uses_pxn);
        let is_in_domain = communicator.share_server(id.sender(), connection.receiver);
        // A collapsed send is larger than any buffer. And an operation is timed to its last
        // delivery, which must therefore not come before a rank that only receives has begun.
        let must_wait =
            !is_in_domain || schedule.is_collapsed || self.launch.plan.call().operation.has_root();
        let index =
            u64::from(id.number) * u64::from(schedule.max_slices) * schedule.ids_per_slice();
        let first_leg = Leg {
            first_id: self.launch.id(id.sender(), index),
            dst: route[1],
            number: 0,
            channel: connection.channel,
            stripes: if is_in_domain { 1 } else { schedule.stripes },
            is_in_domain,
        };
        let cleared_at_start = if must_wait { 0 } else { schedule.window };
        Path { connection, route, first_leg, cleared_at_start }
    }

    /// Returns the connection of the message `id`. An id from a damaged run folder may have none.
    fn connection_of(&self, id: MessageId) -> Option<ConnectionId> {
        Some(self.address_of(id).connection)
            .filter(|it| it.number < self.pattern().connections_per_rank())
    }

    #[inline(always)]
    pub(super) fn address_of(&self, id: MessageId) -> Address {
        let (sender, index) = self.launch.locate(id);
        let (schedule, ids_per_slice) = (self.schedule, self.schedule.ids_per_slice());
        let (slice_number, in_slice) = (index / ids_per_slice, (index % ids_per_slice) as u16);
        let (max_slices, stripes) = (u64::from(schedule.max_slices), u16::from(schedule.stripes));
        let slice = slice_number % max_slices;
        let leg = if in_slice < stripes { 0 } else { in_slice / stripes };
        Address {
            connection: ConnectionId::new(sender, (slice_number / max_slices) as u32),
            first_id: MessageId(id.0 - u64::from(in_slice) - slice * ids_per_slice),
            slice: slice as u32,
            leg: leg as u8,
            stripe: (in_slice - leg * stripes) as u8,
        }
    }

    /// Iterates over the messages in which a `slice` takes a `leg`.
    #[inline(always)]
    pub(super) fn stripes(
        &self,
        leg: Leg,
        slicing: &Slicing,
        slice: u32,
    ) -> impl Iterator<Item = Message> + use<> {
        let whole = self.message(leg, slice, self.schedule.with_flags(slicing.bytes(slice)));
        (0..u64::from(leg.stripes)).map(move |stripe| Message {
            id: MessageId(whole.id.0 + stripe),
            bytes: part(whole.bytes, stripe, leg.stripes.into()),
            ..whole
        })
    }

    /// Returns one stripe of a slice on one leg of its route, with its sender.
    pub(super) fn stripe(
        &self,
        path: &Path,
        slice: u32,
        leg: u8,
        stripe: u8,
    ) -> Option<(NodeId, Message)> {
        let mut stripes = self.stripes(path.forwards(leg), &path.connection.slicing, slice);
        Some((path.route[usize::from(leg)], stripes.nth(stripe.into())?))
    }

    /// Returns the message on a backward `leg` that lets the sender send `slice`.
    #[inline(always)]
    pub(super) fn clear_to_send(
        &self,
        leg: Leg,
        slice: u32,
        status: CompletionStatus,
    ) -> ReadyMessage {
        let mut message = self.message(leg, slice, CLEAR_TO_SEND_BYTES);
        message.id = message.id.clear_to_send();
        message.priority = self.schedule.clear_to_send_priority.unwrap_or(message.priority);
        let first = self.message(Leg { number: 0, ..leg }, slice, Bytes::ZERO).id;
        ReadyMessage {
            channel: ChannelKind::ClearToSend.channel(leg.channel),
            role: Role::ClearToSend { first, messages: leg.stripes.into() },
            ..ReadyMessage::new(message, status)
        }
    }

    /// Returns a message of these `bytes` that has the id of the first stripe of `slice` on `leg`.
    pub(super) fn message(&self, leg: Leg, slice: u32, bytes: Bytes) -> Message {
        let in_slice = u64::from(leg.number) * u64::from(self.schedule.stripes);
        let id =
            MessageId(leg.first_id.0 + u64::from(slice) * self.schedule.ids_per_slice() + in_slice);
        Message { id, dst: leg.dst, bytes, priority: self.launch.priority, tag: self.launch.tag }
    }
}

impl Path {
    pub fn legs(&self) -> u8 {
        self.route.len() as u8 - 1
    }

    /// Returns the leg with this `number`, as slices take it.
    pub fn forwards(&self, number: u8) -> Leg {
        Leg { dst: self.route[usize::from(number) + 1], number, ..self.first_leg }
    }

    /// Returns the leg with this `number`, as clear-to-sends take it.
    pub fn backwards(&self, number: u8) -> Leg {
        Leg { dst: self.route[usize::from(number)], number, ..self.first_leg }
    }
}

impl Leg {
    /// Returns the same leg on the channel that is so many `further` on.
    pub fn on_channel(self, further: u8, ids_per_channel: u64) -> Self {
        let first_id = MessageId(self.first_id.0 + u64::from(further) * ids_per_channel);
        Self { first_id, channel: self.channel + further, ..self }
    }

    /// Puts a `message` with data on the channel of this leg's connection.
    pub fn data(self, message: Message, status: CompletionStatus, role: Role) -> ReadyMessage {
        let channel = ChannelKind::NcclData.channel(self.channel);
        ReadyMessage { channel, role, ..ReadyMessage::new(message, status) }
    }
}

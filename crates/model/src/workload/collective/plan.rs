//! Plans: how a call is carried out on one communicator. A plan is a few numbers, from which each
//! rank computes its transfers when it needs them.

use serde::{Deserialize, Serialize};

use super::{Algorithm, Call, Communicator, Completion, ideal, nccl, simai};
use crate::ids::{MessageId, NodeId, Priority, TagId};
use crate::invalid::Invalid;
use crate::message::{ChannelKind, Message};
use crate::settings::{CollectiveSchedule, Protocol, Settings};
use crate::topology::Topology;
use crate::units::{Bytes, Duration};
use crate::workload::{CompletionStatus, ReadyMessage};

/// How one [`Call`] is carried out on one [`Communicator`]. Every repetition of the call can use the
/// same plan.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    call: Call,
    ranks: u32,
    /// The length of the range of message ids that each rank has to itself.
    pub(super) ids_per_rank: u64,
    pub(super) schedule: Schedule,
    volume: Volume,
}

/// How much one execution of a plan sends, from all ranks together. Bytes include the flags of the
/// protocol, and are counted on each leg of their route. Clear-to-send messages are left out.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Volume {
    /// The number of messages.
    pub messages: f64,
    /// How many of them cross the network. Under NCCL's schedule, each slice needs a clear-to-send too.
    pub network_messages: f64,
    /// The payload of those that cross the network.
    pub network_bytes: f64,
    /// The payload of those that stay inside a scale-up domain.
    pub scale_up_bytes: f64,
}

/// How one of NCCL's slices gets from its sender to its receiver.
#[derive(Debug, Clone, Copy)]
pub struct SliceRoute {
    /// How long the sender takes from having the data to sending it, if nothing else holds it back.
    pub delay: Duration,
    /// The host of the rank that receives the slice, and that sends its clear-to-send.
    pub receiver: NodeId,
    /// The two hosts between which the slice crosses the network, if it does.
    pub network_hop: Option<(NodeId, NodeId)>,
    /// How many times the slice crosses a scale-up domain.
    pub scale_up_hops: u32,
    /// The priority of its clear-to-send.
    pub clear_to_send_priority: Priority,
}

/// The rules by which ranks decide what to send and when, with their parameters.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Schedule {
    Ideal(ideal::Schedule),
    Nccl(nccl::Schedule),
    Collapsed(nccl::Collapsed),
    Simai(simai::Schedule),
}

/// One execution of a plan, with the ids and labels of its messages.
#[derive(Debug, Clone, Copy)]
pub struct Launch<'a> {
    /// The communicator that the plan was made for.
    pub communicator: &'a Communicator,
    /// How the operation is carried out.
    pub plan: &'a Plan,
    /// The first of the [`Plan::ids`] consecutive message ids that this execution has to itself.
    pub first_id: MessageId,
    /// The priority of its messages.
    pub priority: Priority,
    /// The label of its messages.
    pub tag: TagId,
}

impl Plan {
    /// Plans `call`, or refuses it with the keys of `[[training]]`.
    pub fn new(
        call: Call,
        communicator: &Communicator,
        topology: &Topology,
        settings: &Settings,
    ) -> Result<Self, Invalid> {
        let ranks = communicator.ranks();
        call.validate(ranks)?;
        settings.nccl.validate()?;
        // NCCL has no halving-doubling.
        let is_nccl = settings.nccl.schedule == CollectiveSchedule::Nccl
            && call.algorithm != Some(Algorithm::HalvingDoubling);
        let (ids_per_rank, volume, schedule) = if is_nccl {
            let stepwise = nccl::Schedule::new(&call, communicator, topology, settings)?;
            match topology.scale_up() {
                Some(link)
                    if settings.nccl.collapse_in_domain
                        && stepwise.can_collapse(&call, communicator, link) =>
                {
                    let ring = nccl::Collapsed::new(&stepwise, &call, communicator, link)?;
                    let ring = ring.or_nvls(&call, ranks, link, &settings.nccl);
                    (
                        nccl::Collapsed::IDS_PER_RANK,
                        ring.volume(&call, ranks),
                        Schedule::Collapsed(ring),
                    )
                }
                _ => (
                    stepwise.ids_per_rank(&call, communicator),
                    stepwise.volume(&call, communicator),
                    Schedule::Nccl(stepwise),
                ),
            }
        } else if settings.nccl.schedule == CollectiveSchedule::Simai
            && simai::Schedule::supports(call.operation)
        {
            let schedule = simai::Schedule::new(&call, communicator, topology, settings)?;
            (
                schedule.messages_per_rank(),
                schedule.volume(communicator, topology),
                Schedule::Simai(schedule),
            )
        } else {
            let schedule = ideal::Schedule::new(&call, settings)?;
            let ids_per_rank = schedule.pattern(&call, ranks).max_sends().into();
            (ids_per_rank, schedule.volume(&call, communicator), Schedule::Ideal(schedule))
        };
        Ok(Self { call, ranks: ranks as u32, ids_per_rank, schedule, volume })
    }

    /// Returns the call that this plan carries out.
    pub fn call(&self) -> &Call {
        &self.call
    }

    /// Returns how many message ids one execution needs. It may leave some of them unused.
    pub fn ids(&self) -> u64 {
        u64::from(self.ranks).saturating_mul(self.ids_per_rank)
    }

    /// Returns the algorithm that was chosen.
    pub fn algorithm(&self) -> Algorithm {
        match &self.schedule {
            Schedule::Ideal(schedule) => schedule.algorithm,
            Schedule::Nccl(schedule) => schedule.algorithm,
            Schedule::Collapsed(it) if it.is_nvls => Algorithm::Nvls,
            Schedule::Collapsed(_) => Algorithm::Ring,
            Schedule::Simai(schedule) => schedule.algorithm,
        }
    }

    /// Returns how many channels share the buffer.
    pub fn channels(&self) -> u8 {
        match &self.schedule {
            Schedule::Ideal(schedule) => schedule.channels,
            Schedule::Nccl(schedule) => schedule.channels,
            Schedule::Collapsed(ring) => ring.channels,
            Schedule::Simai(schedule) => schedule.channels(),
        }
    }

    /// Returns the protocol that NCCL chose, or `None` if the schedule is not NCCL's. Only NCCL's
    /// schedule finds its own way between rails, and has checked that the fabric has one.
    pub fn protocol(&self) -> Option<Protocol> {
        match &self.schedule {
            Schedule::Ideal(_) | Schedule::Simai(_) => None,
            Schedule::Nccl(schedule) => Some(schedule.protocol),
            Schedule::Collapsed(ring) => Some(ring.protocol),
        }
    }

    /// Returns whether the plan follows the textbook schedule of the `ideal` profile.
    pub fn is_textbook(&self) -> bool {
        matches!(self.schedule, Schedule::Ideal(_))
    }

    /// Returns whether the plan follows SimAI's schedule, in which [`Self::start_latency`] delays every
    /// message.
    pub fn is_simai(&self) -> bool {
        matches!(self.schedule, Schedule::Simai(_))
    }

    /// Returns whether this is a ring inside one domain whose steps are not simulated one by one.
    pub fn is_collapsed_ring(&self) -> bool {
        matches!(self.schedule, Schedule::Collapsed(_))
    }

    /// Returns how long after it has begun a rank can first work on the buffer. For a collapsed ring,
    /// this counts from when the last rank has begun, and includes the latency of all steps.
    pub fn start_latency(&self) -> Duration {
        match &self.schedule {
            Schedule::Ideal(_) => Duration::ZERO,
            Schedule::Nccl(schedule) => schedule.start_latency,
            Schedule::Collapsed(ring) => ring.delay,
            Schedule::Simai(schedule) => schedule.start_delay,
        }
    }

    /// Returns how much one execution sends.
    pub fn volume(&self) -> Volume {
        self.volume
    }

    /// Returns the payload bytes of all the messages of one execution.
    pub fn payload(&self) -> f64 {
        self.volume.network_bytes + self.volume.scale_up_bytes
    }
}

impl Launch<'_> {
    /// Describes the slice that the message `id` carries, which must be one of this execution's. Returns
    /// `None` unless NCCL's steps are simulated one by one.
    pub fn slice_of(&self, id: MessageId) -> Option<SliceRoute> {
        let is_stepwise = matches!(self.plan.schedule, Schedule::Nccl(_));
        is_stepwise.then(|| nccl::Transport::new(self).slice_of(id))?
    }

    /// Returns a long series of messages of which each waits for the one before, with their senders.
    /// Returns `None` unless NCCL's steps are simulated one by one.
    pub fn chain(&self) -> Option<Vec<(NodeId, Message)>> {
        let is_stepwise = matches!(self.plan.schedule, Schedule::Nccl(_));
        is_stepwise.then(|| nccl::Transport::new(self).chain())
    }

    /// Calls `visit` with each message of this execution and the host that sends it. That includes
    /// what other GPUs forward, and leaves out clear-to-sends.
    pub fn for_each_message(&self, mut visit: impl FnMut(NodeId, Message)) {
        let has_relays = matches!(&self.plan.schedule, Schedule::Nccl(it) if it.has_relays());
        let transport = has_relays.then(|| nccl::Transport::new(self));
        for (rank, &host) in self.communicator.hosts().iter().enumerate() {
            for message in
                super::Participant::new(rank, self.plan).remaining(*self, usize::MAX).listed
            {
                visit(host, message);
                for (relay, forwarded) in transport.iter().flat_map(|it| it.later_legs(message.id))
                {
                    visit(relay, forwarded);
                }
            }
        }
    }

    /// Returns the messages in which relays pass on the message `id`, with their senders.
    pub(in crate::workload) fn later_legs(&self, id: MessageId) -> Vec<(NodeId, Message)> {
        match &self.plan.schedule {
            Schedule::Nccl(it) if it.has_relays() => {
                nccl::Transport::new(self).later_legs(id).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Returns the message that is like the message `id`, but for the slice that is `distance` later on its
    /// connection, if there is one. `id` must be that of a slice or a clear-to-send of NCCL's steps.
    pub(crate) fn later_slice(
        &self,
        id: MessageId,
        distance: u32,
        status: CompletionStatus,
    ) -> Option<ReadyMessage> {
        nccl::Transport::new(self).later_slice(id, distance, status)
    }

    /// Returns whether a host that has `sent` a slice or a clear-to-send of this execution has another to send on that
    /// connection, and gets `received` over the same one. Each clear-to-send lets a slice go, and each slice calls for a
    /// clear-to-send, so that host will then send again.
    pub fn is_prompted_to_send_after(&self, sent: MessageId, received: MessageId) -> bool {
        let is_stepwise = matches!(self.plan.schedule, Schedule::Nccl(_));
        let own = self.first_id.0..self.first_id.0 + self.plan.ids();
        let [of_sent, of_received] = [sent, received].map(|it| it.cleared_message().unwrap_or(it));
        is_stepwise
            && own.contains(&of_received.0)
            && nccl::Transport::new(self).share_connection(of_sent, of_received)
            && self.later_slice(sent, 1, CompletionStatus::Succeeded).is_some()
    }

    /// Returns the channel of the message `id`, which must be one of this execution's.
    pub(crate) fn channel_of(&self, id: MessageId) -> u8 {
        let (_, index) = self.locate(id);
        match &self.plan.schedule {
            Schedule::Ideal(schedule) => (index % u64::from(schedule.channels)) as u8,
            Schedule::Nccl(_) => nccl::Transport::new(self).channel_of(id),
            Schedule::Collapsed(_) => ChannelKind::NcclData.channel(0),
            Schedule::Simai(_) => 0,
        }
    }

    /// Handles a completion at a host that only forwards the message, and returns whether that is what
    /// the host is. Such a host keeps no state, and need not be a rank. Otherwise the completion is for
    /// the host's [`super::Participant`].
    pub(crate) fn forward(&self, completion: Completion, ready: &mut Vec<ReadyMessage>) -> bool {
        match &self.plan.schedule {
            Schedule::Nccl(schedule) if schedule.has_relays() => {
                nccl::Transport::new(self).forward(completion, ready)
            }
            _ => false,
        }
    }

    /// Returns the rank in whose range of ids `id` lies, and its index within that range.
    pub(super) fn locate(&self, id: MessageId) -> (usize, u64) {
        let number = id.0 - self.first_id.0;
        ((number / self.plan.ids_per_rank) as usize, number % self.plan.ids_per_rank)
    }

    /// Returns the id that has this `index` within the range of `rank`.
    pub(super) fn id(&self, rank: usize, index: u64) -> MessageId {
        MessageId(self.first_id.0 + rank as u64 * self.plan.ids_per_rank + index)
    }

    /// Returns the message whose id has this `index` within the range of `rank`.
    pub(super) fn message(&self, rank: usize, index: u64, dst: NodeId, bytes: Bytes) -> Message {
        Message { id: self.id(rank, index), dst, bytes, priority: self.priority, tag: self.tag }
    }
}

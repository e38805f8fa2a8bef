//! The messages that a workload gives to the network.

use std::iter::StepBy;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Load, launch_of};
use crate::ids::MessageId;
use crate::message::{CompletionStatus, MAX_CHANNELS, Message, Outcome, Subscribers};
use crate::units::{Bytes, Duration, Time};

const ONLY_COLLECTIVES: &str = "only collectives join messages";

/// A message that is ready to be posted, because its start time has come and its dependencies are
/// resolved.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReadyMessage {
    /// What to send.
    pub message: Message,
    pub(crate) subscribers: Subscribers,
    /// `Failed` if any dependency failed. The message is then not sent, and fails too.
    pub(crate) status: CompletionStatus,
    /// The collective's channel. Each channel has its own QPs to the destination.
    pub channel: u8,
    pub(crate) role: Role,
}

/// What a message is to its collective. This decides what is recorded when it is posted.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Role {
    Plain,
    /// The sender has had the data `since` then, and has waited for software or for a clear-to-send.
    Held {
        since: Time,
    },
    /// This clear-to-send lets so many `messages` be sent, which have consecutive ids from `first`.
    ClearToSend {
        first: MessageId,
        messages: u16,
    },
    /// A coarse unit, which is one stripe of `count` consecutive slices. It has the id of the first.
    Slices {
        /// Since when the sender has had the data, or [`Time::NEVER`] if it is a relay.
        since: Time,
        count: u32,
        /// How many of the slices may be in flight.
        window: u8,
        /// Whether the connection has no more.
        is_last: bool,
    },
    /// A coarse unit on its way to a relay, which is all `stripes` of all `count` slices of a connection.
    /// The relay begins to pass it on when the first slice has arrived.
    ForRelay {
        since: Time,
        count: u32,
        stripes: u8,
    },
    /// A unit of a dilated ring, which is one stripe of `count` consecutive slices.
    Dilated {
        /// Since when the sender has had the data, or [`Time::NEVER`] if it is a relay.
        since: Time,
        count: u8,
        /// See [`ReadyMessage::extra_latencies`].
        extra_latencies: f32,
        is_last: bool,
    },
    /// The clear-to-sends of `count` consecutive slices. It has the id of the first. With a count of 0 it is a
    /// signal of a dilated ring, which arrives at once.
    ClearToSends {
        count: u32,
    },
    /// A joined unit, which is `count` messages: all stripes of all slices on all channels for one peer.
    Joined {
        /// Since when the sender has had the data, or [`Time::NEVER`] if it is a relay.
        since: Time,
        count: u32,
        channels: u8,
        stripes: u8,
        /// How many slices of each channel may be in flight.
        window: u8,
        /// Whether a relay passes it on, which it begins to do when the first slices have arrived.
        is_for_relay: bool,
    },
    /// A joined unit of a ring, which is `count` consecutive slices on each channel, with all their stripes.
    JoinedStep {
        since: Time,
        count: u8,
        channels: u8,
        /// How far apart the numbers of those channels are.
        apart: u8,
        stripes: u8,
        /// [`ReadyMessage::extra_latencies`], in [`Self::PARTS_OF_A_LATENCY`].
        extra_latencies: u16,
        is_last: bool,
    },
    /// The clear-to-sends of `count` consecutive slices on each channel of one peer.
    JoinedClearToSends {
        count: u32,
    },
}

impl Role {
    /// A fraction in 16 bits keeps a role as small as packets need it.
    pub const PARTS_OF_A_LATENCY: f32 = 256.0;
}

impl ReadyMessage {
    pub(super) fn new(message: Message, status: CompletionStatus) -> Self {
        Self { message, subscribers: Subscribers::new(), status, channel: 0, role: Role::Plain }
    }

    /// Returns a copy that has so many `bytes`.
    #[inline(always)]
    pub fn with_bytes(&self, bytes: Bytes) -> Self {
        Self {
            message: Message { bytes, ..self.message },
            subscribers: self.subscribers.clone(),
            ..*self
        }
    }

    /// Returns how many messages of a packet run this one stands for. Only a runner that
    /// [uses coarse units](crate::WorkloadRunner::use_coarse_units) makes any that stand for several.
    #[inline]
    pub fn slices(&self) -> u32 {
        match self.role {
            Role::Slices { count, .. }
            | Role::ForRelay { count, .. }
            | Role::Joined { count, .. }
            | Role::JoinedClearToSends { count }
            | Role::ClearToSends { count } => count,
            Role::JoinedStep { count, channels, stripes, .. } => {
                u32::from(count) * u32::from(channels) * u32::from(stripes)
            }
            Role::Dilated { count, .. } => count.into(),
            Role::Plain | Role::Held { .. } | Role::ClearToSend { .. } => 1,
        }
    }

    /// Returns whether this is a message as a packet run makes it.
    #[inline(always)]
    pub(crate) fn is_single(&self) -> bool {
        matches!(self.role, Role::Plain | Role::Held { .. } | Role::ClearToSend { .. })
    }

    /// Returns whether this stands for the units or the clear-to-sends of all channels of a peer.
    #[inline]
    pub fn is_joined(&self) -> bool {
        matches!(
            self.role,
            Role::Joined { .. } | Role::JoinedStep { .. } | Role::JoinedClearToSends { .. }
        )
    }

    /// If this is a joined unit, returns the channels over whose QPs it must be spread evenly.
    #[inline]
    pub fn joined_channels(&self) -> Option<StepBy<Range<u8>>> {
        let (channels, apart) = match self.role {
            Role::Joined { channels, .. } => (channels, 1),
            Role::JoinedStep { channels, apart, .. } => (channels, apart),
            _ => return None,
        };
        Some((self.channel..self.channel + channels * apart).step_by(apart.into()))
    }

    /// Returns by how much the ids of a joined unit's slices rise from one channel to the next.
    pub fn ids_per_channel(&self, loads: &[Load]) -> u64 {
        launch_of(loads, self.message.id).expect(ONLY_COLLECTIVES).ids_per_channel()
    }

    /// Returns what a [joined](Self::is_joined) message stands for, channel after channel and stripe after stripe.
    pub fn separated(&self, loads: &[Load]) -> Vec<Self> {
        let id = self.message.id;
        let launch = launch_of(loads, id.cleared_message().unwrap_or(id));
        let since = self.ready_at().unwrap_or(Time::NEVER);
        launch.expect(ONLY_COLLECTIVES).separate(self.outcome(self.status), since)
    }

    /// Returns how much of the payload may be unacknowledged, if this is a coarse unit that is larger than
    /// NCCL's window.
    #[inline]
    pub fn window(&self) -> Option<Bytes> {
        let (count, window) = match self.role {
            Role::Slices { count, window, .. } => (count, u32::from(window)),
            Role::Joined { count, channels, stripes, window, .. } => {
                (count, u32::from(window) * u32::from(channels) * u32::from(stripes))
            }
            _ => return None,
        };
        (count > window)
            .then(|| Bytes(self.message.bytes.0.div_ceil(count.into()) * u64::from(window)))
    }

    /// If this is a unit of a ring, returns how many bytes of such units NCCL's window would let a packet run post at a time.
    pub fn window_of_ring(&self, loads: &[Load]) -> Option<Bytes> {
        let (Role::Dilated { count, .. } | Role::JoinedStep { count, .. }) = self.role else {
            return None;
        };
        let window = launch_of(loads, self.message.id).expect(ONLY_COLLECTIVES).window();
        Some(Bytes(self.message.bytes.0.div_ceil(count.into()).max(1) * u64::from(window)))
    }

    /// If this is a unit of a dilated ring, returns how many more times than a slice it must take the latency
    /// of its way.
    #[inline]
    pub fn extra_latencies(&self) -> Option<f32> {
        match self.role {
            Role::Dilated { extra_latencies, .. } => Some(extra_latencies),
            Role::JoinedStep { count: 2.., extra_latencies, .. } => {
                Some(f32::from(extra_latencies) / Role::PARTS_OF_A_LATENCY)
            }
            _ => None,
        }
    }

    /// Returns how many of the messages that this one stands for are in flight at a time.
    #[inline]
    pub fn slices_at_once(&self) -> u64 {
        let slices = u64::from(self.slices());
        match self.role {
            Role::Dilated { .. } => 1,
            Role::JoinedStep { count, .. } => slices / u64::from(count),
            _ => self.window().map_or(slices, |it| it.0 * slices / self.message.bytes.0.max(1)),
        }
    }

    /// Returns since when the sender has had the data of a coarse unit. No record says so.
    #[inline]
    pub fn ready_at(&self) -> Option<Time> {
        match self.role {
            Role::Slices { since, .. }
            | Role::Dilated { since, .. }
            | Role::Joined { since, .. }
            | Role::JoinedStep { since, .. }
            | Role::ForRelay { since, .. } => Some(since).filter(|&it| it != Time::NEVER),
            _ => None,
        }
    }

    /// Returns since when the sender has had the data of a single slice that had to wait.
    pub fn held_since(&self) -> Option<Time> {
        let Role::Held { since } = self.role else { return None };
        Some(since)
    }

    #[inline(always)]
    pub(crate) fn outcome(&self, status: CompletionStatus) -> Outcome {
        let (slices, is_joined) =
            if self.is_single() { (1, false) } else { (self.slices(), self.is_joined()) };
        let channel = self.channel % MAX_CHANNELS;
        Outcome { id: self.message.id, slices, is_joined, status, channel }
    }
}

/// In what units NCCL's collectives send.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Granularity {
    /// Each stripe of a slice is a message, and so is each clear-to-send.
    #[default]
    Slices,
    /// One message may stand for several. `round_trip` is the longest of the unloaded network.
    Coarse { round_trip: Duration, dilates_rings: bool, joins_channels: bool },
}

impl Granularity {
    pub fn is_coarse(self) -> bool {
        matches!(self, Self::Coarse { .. })
    }
}

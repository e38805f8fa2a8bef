//! Identifiers of nodes, servers, ports, priorities, queue pairs and messages.

use std::fmt;

use derive_more::Display;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Identifies a host or a switch.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Display,
    Serialize,
    Deserialize,
    JsonSchema,
)]
#[schemars(
    description = "the id of a host or a switch, or its name, such as \"leaf-4\"",
    extend("type" = ["integer", "string"])
)]
pub struct NodeId(pub u32);

impl NodeId {
    /// All ids are below this, so that two fit in the input of the ECMP hash.
    pub const LIMIT: u32 = 1 << 24;

    /// Returns this node's index in a list of all nodes.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// Identifies a server, which is a group of hosts.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize,
)]
pub struct ServerId(pub u32);

impl ServerId {
    /// Returns this server's index in a list of all servers.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// Identifies a scale-up domain, which is a group of hosts that NVLink or the like joins.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize,
)]
pub struct DomainId(pub u32);

impl DomainId {
    /// Returns this domain's index in a list of all domains.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// Identifies a port within its node. Ports are counted from 0, in the order of the topology's
/// links, but users see them counted from 1; see [`Self::number`].
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PortId(pub u16);

impl PortId {
    /// The port that is named in the arrival of an out-of-band event, which crosses no link.
    pub const OUT_OF_BAND: Self = Self(u16::MAX);

    /// Returns this port's index in its node's list of ports.
    pub fn index(self) -> usize {
        self.0.into()
    }

    /// Returns the port's number as tables and messages show it, counted from 1.
    pub fn number(self) -> u16 {
        self.0 + 1
    }
}

/// One of Ethernet's eight priorities, or the watchdog's escape class.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, JsonSchema,
)]
#[serde(transparent)]
#[schemars(description = "0 to 7", extend("maximum" = 7))]
pub struct Priority(u8);

impl Priority {
    /// The number of Ethernet priorities.
    pub const COUNT: usize = 8;
    /// The number of traffic classes: the Ethernet priorities and the escape class.
    pub const CLASSES: usize = Self::COUNT + 1;
    /// The escape class, a ninth priority to which the lossless watchdog moves deadlocked packets.
    /// Its routes cannot form a cycle, it is lossless and it is served first. No input can name it.
    pub const ESCAPE: Self = Self(Self::COUNT as u8);
    /// The priority that RoCE traffic uses by convention.
    pub const ROCE: Self = Self(3);
    /// The default priority of trimmed packets.
    pub const TRIMMED: Self = Self(5);
    /// The priority on which NVIDIA's NICs send CNPs.
    pub const CNP: Self = Self(6);

    /// Returns the traffic class with this `number`, which must have come from a `Priority`.
    #[inline(always)]
    pub(crate) fn of_class(number: u8) -> Self {
        debug_assert!(usize::from(number) < Self::CLASSES);
        Self(number)
    }

    /// Returns this priority's index in a list of all traffic classes.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl Default for Priority {
    fn default() -> Self {
        Self::ROCE
    }
}

impl TryFrom<u8> for Priority {
    type Error = String;

    fn try_from(number: u8) -> Result<Self, String> {
        if usize::from(number) < Self::COUNT {
            Ok(Self(number))
        } else {
            Err(format!("there is no priority {number}; use 0 to 7"))
        }
    }
}

impl<'de> Deserialize<'de> for Priority {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let is_input = from.is_human_readable();
        match u8::deserialize(from)? {
            number if Self(number) == Self::ESCAPE && !is_input => Ok(Self::ESCAPE),
            number => number.try_into().map_err(serde::de::Error::custom),
        }
    }
}

impl From<Priority> for u8 {
    fn from(priority: Priority) -> u8 {
        priority.0
    }
}

/// A set of priorities. It is stored as a bit mask, and written in files as a list.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(from = "Vec<Priority>", into = "Vec<Priority>")]
pub struct PrioritySet(u16);

impl PrioritySet {
    /// The empty set.
    pub(crate) const EMPTY: Self = Self(0);
    /// Every priority, and the escape class.
    pub const ALL: Self = Self((1 << Priority::CLASSES) - 1);

    /// Returns the set that holds only `priority`.
    pub fn only(priority: Priority) -> Self {
        Self(1 << priority.0)
    }

    /// Whether `priority` is a member.
    pub fn contains(self, priority: Priority) -> bool {
        self.0 & 1 << priority.0 != 0
    }

    /// Adds `priority`.
    pub fn insert(&mut self, priority: Priority) {
        self.0 |= 1 << priority.0;
    }

    /// Removes `priority`.
    pub fn remove(&mut self, priority: Priority) {
        self.0 &= !(1 << priority.0);
    }

    /// Adds `priority` if `is_member`, and otherwise removes it.
    pub fn set(&mut self, priority: Priority, is_member: bool) {
        if is_member { self.insert(priority) } else { self.remove(priority) }
    }

    /// Whether the set has no members.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether the set has two members or more.
    pub(crate) fn has_several(self) -> bool {
        self.0 & self.0.wrapping_sub(1) != 0
    }

    /// Returns the intersection of the two sets.
    pub fn and(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// Returns the union of the two sets.
    pub fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// The members that are not in `other`.
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// The member with the highest number.
    pub fn highest(self) -> Option<Priority> {
        self.0.checked_ilog2().map(|bit| Priority(bit as u8))
    }

    /// The members, lowest first.
    pub fn iter(self) -> impl Iterator<Item = Priority> + Clone {
        let mut rest = self.0 & Self::ALL.0;
        std::iter::from_fn(move || {
            let lowest = std::num::NonZero::new(rest)?.trailing_zeros();
            rest &= rest - 1;
            Some(Priority(lowest as u8))
        })
    }
}

impl From<Vec<Priority>> for PrioritySet {
    fn from(members: Vec<Priority>) -> Self {
        Self(members.iter().fold(0, |bits, priority| bits | 1 << priority.0))
    }
}

impl From<PrioritySet> for Vec<Priority> {
    fn from(set: PrioritySet) -> Self {
        set.iter().collect()
    }
}

impl fmt::Debug for PrioritySet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// Identifies a queue pair (QP) among those of the host that sends on it, counting from 0.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct QpId(pub u32);

impl QpId {
    /// Returns the id of a host's `number`-th connection inside its scale-up domain. These have the
    /// highest bit set, so that they leave the numbers of the NIC's QPs as they are.
    pub(crate) fn scale_up(number: u32) -> Self {
        Self(1 << 31 | number)
    }

    /// Returns this QP's index in a list whose first QP has the id `first`.
    pub(crate) fn index_from(self, first: u32) -> usize {
        self.0.wrapping_sub(first) as usize
    }
}

/// Identifies a message. Ids are unique in a run.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize,
)]
pub struct MessageId(pub u64);

impl MessageId {
    /// The ids of a load stay below this, so that they fit the signed integers of other tools.
    /// The ids from here on are free for [work requests](crate::verbs::WorkRequest).
    pub const LIMIT: u64 = 1 << 63;
    /// The ids of collectives stay below this, so that each has a `clear_to_send`.
    pub const COLLECTIVE_LIMIT: u64 = 1 << 62;

    /// Returns the id of the clear-to-send that lets this message of a collective be sent. These ids
    /// are the highest quarter of all.
    pub(crate) fn clear_to_send(self) -> Self {
        Self(!self.0)
    }

    /// Returns whether this is the id of a clear-to-send, which has no row in a run's tables.
    pub fn is_clear_to_send(self) -> bool {
        self.cleared_message().is_some()
    }

    /// Returns the message that this one lets be sent, if this is a clear-to-send.
    #[inline]
    pub fn cleared_message(self) -> Option<Self> {
        (!self.0 < Self::COLLECTIVE_LIMIT).then_some(Self(!self.0))
    }
}

/// Identifies the label of a message, by its index in [`crate::workload::Traffic::tags`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TagId(pub u32);

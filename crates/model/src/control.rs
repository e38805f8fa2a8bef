//! Link-local control frames, by which neighbouring nodes exchange link state and run the PFC
//! watchdog.
//!
//! PFC never pauses a control frame. A port sends them after PFC frames and before all packets.

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, PortId, Priority};
use crate::units::{Bytes, Time};

/// A frame that the two ends of a link exchange about the link, its pauses or the routes. It carries
/// no message's data.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Control {
    /// Says that the link has come up at the sender's end. The two ends may not have noticed at the
    /// same time, so the receiver answers once with a `Hello` of its own.
    Hello { is_answer: bool },
    /// Sent by a port that has been paused for long. The peer answers with `Alive` if it is
    /// healthy, and forwards the probe along the paused queues that it waits for, in search of a
    /// cycle.
    Probe(PfcProbe),
    /// Says that the sender is forwarding packets, and sends XOFF only when its buffer requires it.
    Alive,
    /// Says that the sender has frozen, and so would no longer send keepalives. Simulating every
    /// keepalive would leave no idle time to skip, so only their end is simulated.
    KeepalivesStopped,
    /// Travels round a cycle that a probe has found, so that every switch on it breaks its
    /// own part. The path holds the ports that have yet to be told.
    Cycle(PfcProbe),
    /// A link-state advertisement, which switches flood to all other switches.
    Lsa(Lsa),
    /// Asks a peer that has paused `priority` for a link credit for the packets that are expedited.
    /// Link credits count bytes on the wire, and are described in `port/link_credit.rs`.
    CreditRequest { priority: Priority, bytes: Bytes },
    /// Lets the peer send this much of `priority`, although that stays paused.
    Credit { priority: Priority, bytes: Bytes },
    /// Follows the last packet that was sent on a credit, and may ask for the next.
    CreditReturn { priority: Priority, still_wanted: Bytes },
    /// CBFC's `CF_Update`: for some priorities, the count of credits up to which the peer may now spend.
    /// After an outage, the peer trusts only one that `answers_reset`.
    CreditsFreed { up_to: Vec<(Priority, u64)>, answers_reset: bool },
    /// CBFC's `CC_Update`: for each lossless priority, all the credits that the sender has spent. It
    /// `is_reset` if it follows a `Hello`.
    CreditsSpent { spent: Vec<(Priority, u64)>, is_reset: bool },
}

/// A probe for PFC deadlock. It records a chain of paused queues, each of which waits for the next,
/// so a probe that returns to its first port has found a cycle (Chandy, Misra and Haas, 1983).
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PfcProbe {
    pub priority: Priority,
    /// When the first port of `path` sent the probe.
    pub sent_at: Time,
    pub path: Vec<PausedPort>,
}

/// A link-state advertisement (LSA): the neighbours that one switch can no longer reach.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lsa {
    pub origin: NodeId,
    /// Orders the LSAs of one switch. A switch forgets its counter when it restarts, so the time
    /// comes first, and a new LSA always replaces one from before the restart.
    pub version: (Time, u64),
    pub lost: Vec<NodeId>,
}

/// A port that is paused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PausedPort {
    /// Its node.
    pub node: NodeId,
    /// Which port.
    pub port: PortId,
    /// When the pause began.
    pub since: Time,
}

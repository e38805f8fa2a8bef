//! What neighbours tell each other about links and pauses. These frames are never paused, and go
//! ahead of all but PFC frames.

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, Priority};
use crate::record::PausedPort;
use crate::units::{Bytes, Time};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Control {
    /// The link has come up at the sender's end. It is answered once, as the ends may not agree.
    Hello { is_answer: bool },
    /// Asks a peer that has paused us for long whether it is well, and follows what it waits for.
    Probe(PfcProbe),
    /// The sender is forwarding, and pauses only when it must.
    Alive,
    /// Stands for the keepalives between switches that stop when one freezes. Simulating each of
    /// them instead would leave no simulated time idle.
    KeepalivesStopped,
    /// Goes round a cycle that a probe has found. The trail holds the ports still to be told.
    Cycle(PfcProbe),
    /// Passed on by every switch to every other.
    Lsa(Lsa),
    /// Asks a peer that has paused `priority` for credit for the packets that are expedited. Like
    /// the next two, it counts bytes on the wire, and is described in `port/link_credit.rs`.
    CreditRequest { priority: Priority, bytes: Bytes },
    /// Lets the peer send this much of `priority`, although that stays paused.
    Credit { priority: Priority, bytes: Bytes },
    /// Follows the last packet that was sent on a credit, and may ask for the next.
    CreditReturn { priority: Priority, still_wanted: Bytes },
}

/// A chain of paused queues, each of which waits for the next (Chandy, Misra and Haas, 1983).
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PfcProbe {
    pub priority: Priority,
    /// When the first of them sent it.
    pub sent_at: Time,
    pub path: Vec<PausedPort>,
}

/// One switch's word on which of its neighbours it cannot reach.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lsa {
    pub origin: NodeId,
    /// Time comes first, so that a switch that has restarted outbids what it said before.
    pub version: (Time, u64),
    pub lost: Vec<NodeId>,
}

//! What nodes write down. Each record is made by the node where it happened.

use serde::{Deserialize, Serialize};

pub use crate::control::PausedPort;
use crate::ids::{MessageId, NodeId, PortId, Priority, QpId};
use crate::message::Message;
pub use crate::message::Waiting;
use crate::tap::CapturedFrame;
use crate::units::{Bytes, Duration, Time};

/// Something that happened at a node.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// When.
    pub at: Time,
    /// Where.
    pub node: NodeId,
    /// What.
    pub event: Event,
}

/// What a [`Record`] tells.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Event {
    /// A sender is done with a message, or the run has ended without it.
    Ended { message: Message, posting: Option<Posting>, ending: Ending },
    /// A receiver handed a message over.
    Delivered { id: MessageId, src: NodeId, qp: QpId, sequence: u64 },
    /// For the first time since a message was posted, its connection is held to about half the line
    /// rate or less. If the connection was already that slow, this is recorded as it is posted.
    BackedOff { id: MessageId, qp: QpId },
    /// A packet was thrown away. For a full buffer, the port is the one whose allowance ran out.
    Dropped { port: PortId, priority: Priority, src: NodeId, dst: NodeId, cause: DropCause },
    /// A port that was paused may send again, or the run has ended.
    PauseEnded { port: PortId, priority: Priority, since: Time },
    /// A queue's depth now, and its peak since the last sample.
    QueueSampled { port: PortId, priority: Priority, bytes: Bytes, peak: Bytes },
    /// So much more of one sender's streams has reached the metered host in order.
    Metered { src: NodeId, since: Time, bytes: Bytes },
    /// A watchdog found a cycle of these ports, or gave up on the peer of this one.
    Watchdog { incident: Incident, priority: Priority, ports: Vec<PausedPort> },
    /// A watchdog did something at a port, about a pause that began at `since`.
    WatchdogActed { step: WatchdogStep, port: PortId, priority: Priority, since: Time },
    /// At the end of the run: a port keeps its peer paused, and holds packets for a paused port.
    Blocked { ingress: PortId, egress: PortId, priority: Priority },
    /// At the end of the run: one port's totals.
    PortTotals { port: PortId, totals: Box<PortTotals> },
    /// At the end of the run: the node's totals.
    NodeTotals { buffer: Bytes, peak_buffer: Bytes, resent_packets: u64 },
    /// A frame arrived over the link that [`crate::Fabric::tap`] names.
    FrameCaptured(Box<CapturedFrame>),
}

/// When and where a message was put on a connection.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Posting {
    /// When.
    pub start: Time,
    /// On which of its source's connections.
    pub qp: QpId,
    /// Its place there, from 0.
    pub sequence: u64,
}

/// How a message ended for its sender.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    /// Its last packet was acknowledged.
    Acked,
    /// Retries ran out, or a message that it waited for failed.
    Failed,
    /// The run ended first.
    Unfinished(Waiting),
}

/// Why a packet was thrown away.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum DropCause {
    /// It was lossless, and the headroom was full.
    Overflow,
    /// It was lossy, and its queue was full.
    Lossy,
    /// The link that it came by corrupted it.
    LinkError,
    /// It was on, or queued for, a link or node that had failed or been cut off.
    CrashedOrCut,
    /// A shipping watchdog was discarding its queue.
    Watchdog,
    /// It had crossed too many switches.
    Ttl,
}

/// What a watchdog reports.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Incident {
    /// Paused queues wait for each other.
    Deadlock,
    /// A peer pauses without end.
    Storm,
}

/// What a watchdog does, besides reporting an [`Incident`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum WatchdogStep {
    /// It resumed the port's peer for a moment, with room that it borrowed from the shared pool.
    TimedXon,
    /// It sent an XON as soon as a NIC's headroom was free, without waiting for the XON threshold.
    EarlyXon,
    /// It gave the port's peer credit for a few frames.
    LinkCredit,
    /// It moved the port's queue to the escape class.
    Escape,
    /// It flushed the port's queue, and began to discard what comes for it.
    Flush,
    /// It went back to using a port whose packets it had discarded, or whose peer it had cut off.
    Restore,
    /// It failed to have the port released within the bound.
    Overrun,
}

/// What one port did in a run.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct PortTotals {
    /// What it carried.
    pub traffic: PortTraffic,
    /// Packets that it marked.
    pub marked_packets: u64,
    /// Pause frames that it sent, without resumes.
    pub pause_frames_sent: u64,
    /// How long its peer held it, summed over priorities.
    pub paused: Duration,
    /// Its deepest queue.
    pub peak_queue: Bytes,
    /// When a queue first reached the limit, and how long after the burst's first bit that was.
    pub filled: Option<(Time, Duration)>,
}

/// The packets that crossed one port, not counting PFC frames. Bytes are as on the wire.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it all")]
pub struct PortTraffic {
    pub sent_packets: u64,
    pub sent_bytes: Bytes,
    pub received_packets: u64,
    pub received_bytes: Bytes,
}

//! The log of what happens in a run. Each record is made by the node where the event happened, and
//! the engine turns records into the rows of the run's tables.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

pub use crate::control::PausedPort;
use crate::ids::{MessageId, NodeId, PortId, Priority, QpId, TagId};
use crate::message::Message;
pub use crate::message::Waiting;
use crate::tallied::Tallied;
use crate::tap::CapturedFrame;
use crate::units::{Bytes, Duration, Time};

/// Something that happened at a node.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The simulated time of the event.
    pub at: Time,
    /// The node where the event happened.
    pub node: NodeId,
    /// What happened.
    pub event: Event,
}

/// The kinds of event that a [`Record`] can describe.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Event {
    /// The sender has finished with a message, or the run has ended first. `posting` is `None` if
    /// the message was never posted to a QP.
    Ended { message: Message, posting: Option<Posting>, ending: Ending },
    /// The receiver has delivered a complete message to its application.
    Delivered { id: MessageId, src: NodeId, qp: QpId, sequence: u64 },
    /// The sender posts a message of a collective, whose data it has had `since` then.
    Held { id: MessageId, since: Time },
    /// The receiver posts the clear-to-send for so many `messages`, whose ids count up from `first`.
    Cleared { first: MessageId, messages: u16 },
    /// Congestion control has slowed a message's QP to about half the line rate or less, for the
    /// first time since the message was posted. If the QP was already that slow, this is recorded
    /// at the time of posting.
    BackedOff { id: MessageId, qp: QpId },
    /// An operation of a job's rank has ended, or the run has ended first.
    OperationEnded(Box<OperationRecord>),
    /// A packet was dropped. If the buffer was full, `port` is the port whose limit was reached.
    Dropped { port: PortId, priority: Priority, src: NodeId, dst: NodeId, cause: DropCause },
    /// A switch has cut some packets to their headers.
    Trimmed(Trims),
    /// A pause that began at `since` has ended, or the run has ended during it.
    PauseEnded { port: PortId, priority: Priority, since: Time },
    /// A sample of an egress queue: its current depth, and its peak since the previous sample.
    QueueSampled { port: PortId, priority: Priority, bytes: Bytes, peak: Bytes },
    /// A switch has sent a QP's data to some of its ports. See [`PathRecords`].
    PathUsed(PathUse),
    /// The metered host has received `bytes` more from `src`, in order, since the time `since`.
    Metered { src: NodeId, since: Time, bytes: Bytes },
    /// Samples of a traced QP, which sends to `dst`. They were taken since its last such record.
    QpTraced { qp: QpId, dst: NodeId, samples: Vec<QpSample> },
    /// A watchdog has found a cycle among these ports, or a pause storm from the peer of this
    /// one.
    Watchdog { incident: Incident, priority: Priority, ports: Vec<PausedPort> },
    /// A watchdog has acted at a port, because of a pause that began at `since`.
    WatchdogActed { step: WatchdogStep, port: PortId, priority: Priority, since: Time },
    /// At the end of the run, `ingress` keeps its peer paused and has packets queued for `egress`,
    /// which is itself paused. These records are the edges of a deadlock's wait-for graph.
    Blocked { ingress: PortId, egress: PortId, priority: Priority },
    /// One port's totals, recorded at the end of the run.
    PortTotals { port: PortId, totals: Box<PortTotals> },
    /// The node's totals, recorded at the end of the run.
    NodeTotals { buffer: Bytes, peak_buffer: Bytes, resent_packets: u64 },
    /// A frame arrived over the link that [`crate::Fabric::tap`] names.
    FrameCaptured(Box<CapturedFrame>),
    /// A long run has ended early, and the host has so many more `messages` with this `tag` that it
    /// has not sent. They get no [`Event::Ended`].
    Unlisted { tag: TagId, messages: u64 },
    /// Timeouts have moved a QP to this `port` and `entropy` value, in a run whose switches record no
    /// paths. [`crate::ecmp::Tracer`] needs them to follow the QP.
    QpMoved { qp: QpId, port: PortId, entropy: u16 },
    /// The sender has had the last ACK of some slices, which have no records of their own. Only an
    /// engine that does not simulate single slices gives this. It may come long after that ACK.
    SlicesEnded(Box<Slices>),
    /// In a condensed run, the sender posts a message that uses the network and will have a row. The
    /// recorder then knows which drops and queues that message meets.
    Posted { id: MessageId, dst: NodeId },
    /// A watchdog that drops has discarded so many `packets` as they arrived on `port`. Each also has an
    /// [`Event::Dropped`]. This comes at the end of the run, before the port's totals.
    ArrivalsDiscarded { port: PortId, priority: Priority, packets: u64 },
    /// A switch has decided to pause the peer of `port`, whose packets wait at these `egress` ports. Ports that
    /// are far apart take several records. There are none if they are the same as at the PG's last XOFF.
    XoffSent { port: PortId, priority: Priority, egress: PortGroup },
    /// Some hosts have added up slices that stayed in their domains, which have no other records, and have noted what
    /// [`Event::Held`] and [`Event::Cleared`] would say. See [`crate::Outbox::tallying`].
    Tallied(Box<Tallied>),
    /// The run ends with unfinished messages on a connection, whose first so many `messages` have been tallied.
    TalliedEarlier { qp: QpId, messages: u64 },
    /// A receiver has reported the delivery of a slice that is to be tallied, but that slice was not the next one
    /// that the sender had sent to it on that connection.
    Misdelivered { id: MessageId },
}

/// The totals of some acknowledged slices of one collective or send. On the network they share a QP.
/// Inside a scale-up domain they need not even share a sender.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Slices {
    /// The first slice, but with the payload of all.
    pub first: Message,
    /// How many slices there are.
    pub count: u64,
    /// The posting of the first.
    pub posting: Posting,
    /// The earliest time at which one was ready, cleared to send or posted.
    pub began: Time,
    /// When the last was delivered.
    pub delivered: Time,
    /// When the last was acknowledged.
    pub acked: Time,
    /// The time from posting to ACK, summed over the slices.
    pub in_flight: Duration,
}

impl Slices {
    /// Returns the totals of a single slice.
    #[inline]
    pub fn one(
        first: Message,
        posting: Posting,
        began: Time,
        delivered: Time,
        acked: Time,
    ) -> Self {
        Self { first, count: 1, posting, began, delivered, acked, in_flight: acked - posting.start }
    }

    /// Adds slices that were posted `later`.
    #[inline]
    pub fn add(&mut self, later: &Self) {
        self.first.bytes += later.first.bytes;
        self.count += later.count;
        self.began = self.began.min(later.began);
        self.delivered = self.delivered.max(later.delivered);
        self.acked = self.acked.max(later.acked);
        self.in_flight += later.in_flight;
    }
}

/// A pause that a port is still obeying. It gets an [`Event::PauseEnded`] when it ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PauseUnderWay {
    /// The port that is paused.
    pub port: PortId,
    /// The priority that it may not send.
    pub priority: Priority,
    /// When the pause began.
    pub since: Time,
}

/// An ingress port that keeps its peer paused, and has packets in a queue that is itself paused.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Blockage {
    /// The port that pauses its peer.
    pub ingress: PortId,
    /// The pause of the queue.
    pub egress: PauseUnderWay,
}

/// The rate, the window and the congestion-control state of a traced QP at one time.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct QpSample {
    /// The time of the event that left the QP in this state.
    pub at: Time,
    /// The name and the value of each variable that has changed since the QP's last sample.
    pub changed: Vec<(Cow<'static, str>, f64)>,
}

/// When a message was posted, and to which QP.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Posting {
    /// When the message was posted.
    pub start: Time,
    /// The QP, among those of the message's source.
    pub qp: QpId,
    /// The message's sequence number within that QP, counted from 0.
    pub sequence: u64,
}

/// What became of one operation of one rank of a job.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct OperationRecord {
    /// The index of the job in [`crate::Fabric::loads`].
    pub load: u32,
    /// The rank within the job.
    pub rank: u32,
    /// The iteration, from 0.
    pub iteration: u32,
    /// The operation's index in the rank's program.
    pub index: u32,
    /// When its dependencies had ended.
    pub ready: Option<Time>,
    /// When it began.
    pub began: Option<Time>,
    /// The index of the operation whose end let it begin, unless it began with the iteration.
    pub waited_for: Option<u32>,
    /// How it ended. `Acked` stands for success, even if the operation sends nothing.
    pub ending: Ending,
}

impl OperationRecord {
    /// Returns what tells this operation from every other of the run.
    pub fn key(&self) -> [u32; 4] {
        [self.load, self.rank, self.iteration, self.index]
    }
}

/// Which data packets switches record the ports of. [`crate::Fabric::path_records`] says when.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PathRecords {
    /// Every packet. A QP keeps to one path at a time, so this takes few records.
    All,
    /// The packets that meet congestion: their queue is paused or at least `records.queue_floor`
    /// deep, or their ingress port has paused its peer.
    Congested,
}

/// The data of one QP that a switch routed from some ports to others, within one interval.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct PathUse {
    /// The host that sent the data.
    pub src: NodeId,
    /// The QP, among those of that host.
    pub qp: QpId,
    /// The priority of the queues that the data joined.
    pub priority: Priority,
    /// The ports by which it came in.
    pub ingress: PortGroup,
    /// The ports that it was routed to.
    pub egress: PortGroup,
    /// When the first packet arrived, or was found waiting in a paused queue.
    pub from: Time,
    /// The latest time at which one is known to have been in its queue still.
    pub until: Time,
    /// The size on the wire of the packets that were recorded as they arrived.
    pub bytes: Bytes,
}

impl PathUse {
    /// Simulated time is divided into intervals of this length, and each has its own records.
    pub const INTERVAL: Duration = Duration::from_millis(1);
    /// The longest time that a record covers: its interval, and the wait of its last packet, which
    /// is counted only up to one more interval.
    pub const MAX_SPAN: Duration = Duration::from_millis(2);
}

/// One or more ports of a node, whose numbers are less than [`Self::MAX_SPREAD`] apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PortGroup {
    /// The lowest port.
    pub first: PortId,
    /// The others. Bit 0 stands for the port after `first`, bit 1 for the next, and so on.
    pub more: u64,
}

impl PortGroup {
    /// The most ports that a group can range over.
    pub const MAX_SPREAD: u16 = 64;

    pub(crate) fn only(port: PortId) -> Self {
        Self { first: port, more: 0 }
    }

    /// Adds `port`, which must be within [`Self::MAX_SPREAD`] of all the others.
    pub(crate) fn insert(&mut self, port: PortId) {
        let distance = u32::from(port.0.abs_diff(self.first.0));
        if port < self.first {
            self.more = (self.more << 1 | 1).unbounded_shl(distance - 1);
            self.first = port;
        } else if port > self.first {
            self.more |= 1u64.unbounded_shl(distance - 1);
        }
    }

    /// Returns the index of the highest port.
    pub(crate) fn last_index(self) -> usize {
        self.first.index() + (u64::BITS - self.more.leading_zeros()) as usize
    }
}

/// How a message ended for its sender.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    /// The message's last packet was acknowledged.
    Acked,
    /// The sender gave up retransmitting, or a message that this one depended on failed.
    Failed,
    /// The run ended before the message did.
    Unfinished(Waiting),
}

/// The packets from one host to another that were trimmed at one queue, within one interval.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Trims {
    /// The egress port whose queue had no room for them.
    pub port: PortId,
    /// Their priority before they were trimmed.
    pub priority: Priority,
    /// The host that sent them.
    pub src: NodeId,
    /// The host that they were for.
    pub dst: NodeId,
    /// When the first was trimmed.
    pub from: Time,
    /// When the last was trimmed.
    pub until: Time,
    /// How many there were.
    pub packets: u32,
}

impl Trims {
    /// The longest time that one record covers.
    pub const INTERVAL: Duration = Duration::from_micros(50);
}

/// Why a packet was dropped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum DropCause {
    /// The packet's priority is lossless, but the headroom was full.
    Overflow,
    /// The packet's priority is lossy, and there was no room in its queue or the shared pool.
    Lossy,
    /// The link corrupted the packet.
    LinkError,
    /// The packet was on, or queued for, a link or node that had failed or been cut off.
    CrashedOrCut,
    /// A watchdog that drops, as those of real switches do, was discarding the packet's priority at
    /// the port by which it came or was to leave.
    Watchdog,
    /// The packet's TTL ran out.
    Ttl,
}

/// What a watchdog reports.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Incident {
    /// Paused queues wait for each other in a cycle. A switch cannot know whether they would free
    /// themselves, so it reports every cycle as this, and the engine tests that after the run.
    Deadlock,
    /// A cycle of pauses that is not known to lead to a deadlock.
    SlowCycle,
    /// A peer keeps a port paused indefinitely.
    Storm,
}

/// What a watchdog does, besides reporting an [`Incident`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum WatchdogStep {
    /// The watchdog resumed the port's peer for a moment, with room borrowed from the shared pool.
    TimedXon,
    /// The watchdog sent XON as soon as a NIC's headroom was empty, without waiting for the XON
    /// threshold.
    EarlyXon,
    /// The watchdog gave the port's peer a link credit for a few frames.
    LinkCredit,
    /// The watchdog moved the port's queue to the escape class.
    Escape,
    /// The watchdog flushed the port's queue, and began to discard that priority in both directions.
    Flush,
    /// The watchdog restored a port whose packets it had been discarding, whose pauses it had been
    /// ignoring, or whose peer it had cut off.
    Restore,
    /// The watchdog failed to end a pause within the bound.
    Overrun,
    /// The watchdog began to send from the port's queue in spite of its pauses.
    Forward,
}

/// What one port did in a run.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct PortTotals {
    /// The packets that the port sent and received.
    pub traffic: PortTraffic,
    /// The number of packets that the port marked with ECN.
    pub marked_packets: u64,
    /// The number of data packets that were cut to their headers at the port's queues.
    pub trimmed_packets: u64,
    /// The number of XOFF frames that the port sent. XON frames are not counted. Under CBFC, each of the port's own
    /// waits for credit counts as one.
    pub pause_frames_sent: u64,
    /// How long the port was paused by its peer, summed over priorities.
    pub paused: Duration,
    /// The greatest depth of any of the port's egress queues.
    pub peak_queue: Bytes,
    /// When one of the port's queues first reached `switch.queue_limit`, and how long that was
    /// after the first bit of the burst that filled it.
    pub filled: Option<(Time, Duration)>,
    /// The counters of each priority that the port used, lowest first.
    pub by_priority: Vec<PriorityTotals>,
}

/// What one port did on one priority. Bytes are those of frames, without the preamble and the gap.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct PriorityTotals {
    /// The priority.
    pub priority: Priority,
    /// The packets that the port sent, not counting PFC frames.
    pub sent_packets: u64,
    /// Their size.
    pub sent_bytes: Bytes,
    /// The packets that the port received, not counting PFC frames.
    pub received_packets: u64,
    /// Their size.
    pub received_bytes: Bytes,
    /// The PFC frames for this priority that the port sent, whether XOFF or XON.
    pub pfc_frames_sent: u64,
    /// The PFC frames for this priority that the port received, whether XOFF or XON.
    pub pfc_frames_received: u64,
    /// How long the port was paused by its peer.
    pub paused: Duration,
    /// How often a pause ended, by an XON or by running out.
    pub resumes: u64,
    /// The packets that a switch marked with ECN here, or that a NIC received with a mark.
    pub marked_packets: u64,
    /// The greatest depth of a switch's egress queue.
    pub peak_queue: Bytes,
    /// The most that a switch's priority group held of the shared pool.
    pub peak_shared: Bytes,
    /// The most that a switch's priority group held in its headroom.
    pub peak_headroom: Bytes,
    /// The CNPs that a NIC sent, or that a switch made because this port was congested.
    pub cnps_sent: u64,
    /// The CNPs that a NIC passed to a QP.
    pub cnps_handled: u64,
    /// The CNPs that a NIC received for a QP that no longer existed.
    pub cnps_ignored: u64,
    /// The data packets that a NIC received beyond a gap.
    pub out_of_order_packets: u64,
    /// The NAKs that a NIC received.
    pub naks_received: u64,
    /// How often a QP's retransmission timeout made it resend.
    pub timeouts: u64,
}

impl PriorityTotals {
    /// Returns the entry for `priority` in the sorted list `all`, after adding it if it was missing.
    #[inline]
    pub fn find_or_add(all: &mut Vec<Self>, priority: Priority) -> &mut Self {
        let index = all.iter().take_while(|totals| totals.priority < priority).count();
        if all.get(index).is_none_or(|totals| totals.priority != priority) {
            all.reserve_exact(1);
            all.insert(index, Self { priority, ..Self::default() });
        }
        &mut all[index]
    }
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

//! Every table of a run folder. To add one, add it here and to `docs/records.md`.
//!
//! Times are whole nanoseconds of simulated time. Ports are numbered from 1.

use std::hash::Hash;
use std::sync::Arc;

use rustc_hash::FxHashSet;

use crate::cell::{Real, words};
use crate::table::tables;

/// The priority under which the watchdog's escape class is recorded. It is lossless.
pub const ESCAPE_PRIORITY: u8 = 8;

words! {
    /// How a message ended.
    Outcome {
        /// It reached its receiver.
        Delivered = "delivered",
        /// Its sender gave up on it, or on a message that it waited for.
        Failed = "failed",
        /// The run ended first.
        Unfinished = "unfinished",
    }
}

words! {
    /// Which way a message goes from its sender to its receiver.
    Via {
        /// Through the NICs and switches, as packets.
        Network = "network",
        /// Inside a scale-up domain such as NVLink. It touches no port, queue or pause of the network.
        ScaleUp = "scale_up",
    }
}

words! {
    /// Why a packet was dropped.
    DropCause {
        /// A lossless packet found no room in the buffer or the headroom.
        Overflow = "overflow",
        /// A watchdog had shut the port by which it came or was to leave.
        Watchdog = "watchdog",
        /// It looped until its hop limit ran out.
        Ttl = "ttl",
        /// It was on, queued for or addressed to a link or node that a fault had disabled.
        CrashedOrCut = "crashed_or_cut",
        /// It found a full queue on a lossy priority.
        Lossy = "lossy",
        /// It was corrupted on a link.
        LinkError = "link_error",
    }
}

words! {
    /// A node's level in the fabric.
    Tier {
        /// A host's NIC.
        Host = "host",
        /// A switch that hosts are attached to.
        Leaf = "leaf",
        /// A switch above the leaves.
        Spine = "aggregation" shown as "spine",
        /// A switch above the spines.
        Core = "core",
    }
}

words! {
    /// What a fault does.
    FaultKind {
        /// The links between `a` and `b` are cut.
        LinkDown = "link_down",
        /// `a` loses its links and everything that is not on its disk.
        Crash = "crash",
        /// All of `a`'s links are cut.
        Isolate = "isolate",
        /// `a` stops forwarding and sending.
        Freeze = "freeze",
        /// `a` sends pause frames without end.
        PauseStorm = "pause_storm",
        /// The links between `a` and `b` run at a lower rate.
        SlowLink = "slow_link",
        /// The links between `a` and `b` corrupt bits.
        BitErrors = "bit_errors",
        /// The host `a` takes packets in at a lower rate.
        SlowReceiver = "slow_receiver",
        /// The host `a` gives its NIC data at a lower rate.
        SlowSender = "slow_sender",
    }
}

words! {
    /// What a watchdog found, or what it did.
    Incident {
        /// Paused ports wait for each other in a cycle, and their pauses cannot end by themselves.
        Deadlock = "deadlock",
        /// A port was paused without end, and the watchdog gave up on its peer or its queue.
        Storm = "storm",
        /// A switch resumed its peer for a moment, with room that it borrowed from its shared pool.
        TimedXon = "timed_xon",
        /// A NIC resumed its peer before its receive buffer had drained to the XON threshold.
        EarlyXon = "early_xon",
        /// A node let its paused peer send a few frames on a link credit.
        LinkCredit = "link_credit",
        /// A deadlocked queue was moved to the escape class.
        Escape = "escape",
        /// A queue was flushed, and what came for it afterwards was discarded.
        Flush = "flush",
        /// A queue that had been flushed or had ignored its pauses, or a peer that had been cut off, was treated as before.
        Restore = "restore",
        /// The watchdog failed to have a port released within the bound.
        Overrun = "overrun",
        /// Paused ports formed a cycle, and a copy of the run drained without the watchdog's help.
        SlowCycle = "slow_cycle",
        /// Paused ports formed a cycle, and it is not known whether that was a deadlock.
        UntestedCycle = "untested_cycle",
        /// A queue began to send in spite of its pauses.
        Forward = "forward",
    }
}

words! {
    /// What an operation of a job does.
    OperationKind {
        /// The GPU computes.
        Compute = "compute",
        /// The rank takes part in a collective.
        Collective = "collective",
        /// The rank sends to one peer.
        Send = "send",
        /// The rank receives from one peer.
        Receive = "receive",
        /// The rank writes to storage, and waits until that has been acknowledged.
        Write = "write",
        /// The rank writes to storage, and nothing waits for that, not even the iteration's end.
        AsyncWrite = "async_write",
    }
}

impl Incident {
    /// Whether it is something wrong with the fabric that a watchdog found, and not what it did.
    pub fn is_finding(self) -> bool {
        matches!(self, Self::Deadlock | Self::Storm)
    }
}

impl FaultKind {
    /// Whether it leaves links in service, but makes them or the host at their end worse.
    pub fn degrades_links(self) -> bool {
        self.only_slows() || self == Self::BitErrors
    }

    /// Whether it only lowers a rate, and so excuses no loss.
    pub fn only_slows(self) -> bool {
        matches!(self, Self::SlowLink | Self::SlowReceiver | Self::SlowSender)
    }

    /// Whether it takes links down, so that routes change.
    pub fn cuts_links(self) -> bool {
        matches!(self, Self::LinkDown | Self::Crash | Self::Isolate)
    }
}

impl PathRow {
    /// The ports that the data was routed to, lowest first.
    pub fn ports(&self) -> impl Iterator<Item = u16> + use<> {
        ports_from(self.port, self.more_ports)
    }

    /// The ports by which the data came in, lowest first.
    pub fn ingress_ports(&self) -> impl Iterator<Item = u16> + use<> {
        ports_from(self.ingress_port, self.more_ingress_ports)
    }

    /// Whether `port` is one of [`Self::ports`].
    pub fn has_port(&self, port: u16) -> bool {
        is_among(port, self.port, self.more_ports)
    }

    /// Whether `port` is one of [`Self::ingress_ports`].
    pub fn has_ingress_port(&self, port: u16) -> bool {
        is_among(port, self.ingress_port, self.more_ingress_ports)
    }
}

impl XoffRow {
    /// Whether the paused link's packets waited at `port`.
    pub fn has_port(&self, port: u16) -> bool {
        is_among(port, self.port, self.more_ports)
    }
}

fn ports_from(first: u16, mut more: u64) -> impl Iterator<Item = u16> {
    let next = move || {
        let bit = more.trailing_zeros();
        more &= more.checked_sub(1)?;
        first.checked_add(bit as u16 + 1)
    };
    std::iter::once(first).chain(std::iter::from_fn(next))
}

fn is_among(port: u16, first: u16, more: u64) -> bool {
    port == first || (port > first && more.unbounded_shr((port - first - 1).into()) & 1 == 1)
}

tables! {
    /// One message of the load, whatever became of it.
    messages: LongTable<MessageRow> {
        /// The input's id, or its zero-based position.
        id: u64,
        /// The sending host.
        src: u32,
        /// The receiving host.
        dst: u32,
        /// Its payload.
        bytes: u64,
        /// The priority that it travelled on.
        priority: u8,
        /// The name of the traffic that it belongs to.
        tag: Arc<str>,
        /// The connection that carried it, if it got one.
        connection: Option<u64>,
        /// Its place among that connection's messages.
        sequence: Option<u64>,
        /// When it was handed to the sending NIC.
        start_ns: Option<u64>,
        /// When the receiver had all of it.
        delivered_ns: Option<u64>,
        /// When the sender was told so.
        acked_ns: Option<u64>,
        /// Start to acknowledgement for this message alone on an empty fabric.
        ideal_ns: u64,
        /// How it ended.
        outcome: Outcome,
        /// Which way it went, or would have gone.
        via: Via,
        /// For a slice of one of NCCL's collectives, when its sender had the data, which for the first
        /// slices is when the rank began. Until `start_ns` it waited for software or a clear-to-send.
        ready_ns: Option<u64>,
        /// When the receiver posted the clear-to-send for this slice, if the slice needed one.
        cleared_ns: Option<u64>,
        /// When the message failed, if it did.
        failed_ns: Option<u64>,
    }

    /// A receiver handed a message over.
    deliveries: LongTable<DeliveryRow> {
        /// When.
        at_ns: u64,
        /// The receiver.
        host: u32,
        /// The message.
        id: u64,
        /// The connection that it came on.
        connection: u64,
        /// Its place among that connection's messages.
        sequence: u64,
    }

    /// In a condensed run, the slices of one collective or send that were acknowledged within 10 ms. A job's
    /// collectives that stay inside a scale-up domain share a row, if they have one tag and iteration.
    collectives: LongTable<CollectiveRow> {
        /// The first of the message ids that the collective owns.
        first_id: u64,
        /// A label that is equal for the collectives that repeat one call on one communicator.
        series: u64,
        /// The name of the traffic that it belongs to.
        tag: Arc<str>,
        /// How many slices there were. It is 0 if the collective had only begun.
        slices: u64,
        /// Their payload.
        bytes: u64,
        /// The earliest time at which a slice was ready, cleared to send or started.
        began_ns: u64,
        /// When the first started.
        start_ns: Option<u64>,
        /// When the last was delivered.
        delivered_ns: Option<u64>,
        /// When the last was acknowledged.
        acked_ns: Option<u64>,
        /// Its place in its series. Earlier versions recorded none.
        place: Option<u64>,
    }

    /// In a condensed run, the acknowledged slices that one connection carried for one collective, or for
    /// several collectives of one series.
    transfers: LongTable<TransferRow> {
        /// The id of the first slice.
        id: u64,
        /// An id of the last collective.
        last_id: u64,
        /// The sending host.
        src: u32,
        /// The receiving host.
        dst: u32,
        /// The priority that they travelled on.
        priority: u8,
        /// The name of the traffic that they belong to.
        tag: Arc<str>,
        /// The connection that carried them.
        connection: u64,
        /// The place of the first among that connection's messages.
        sequence: u64,
        /// Which way they went. Only training with stragglers has transfers inside a scale-up domain.
        via: Via,
        /// How many there were.
        slices: u64,
        /// Their payload.
        bytes: u64,
        /// When the first started.
        start_ns: u64,
        /// When the last was delivered.
        delivered_ns: u64,
        /// When the last was acknowledged.
        acked_ns: u64,
        /// Their mean slowdown.
        slowdown: Real,
        /// Which collectives it carried. Bit `n` stands for the one that is `n` places after the first. Earlier
        /// versions did not record that.
        pattern: Option<u64>,
        /// After how many places the pattern repeats.
        period: Option<u64>,
    }

    /// In a condensed run, how many acknowledged slices on the network had one slowdown.
    slowdowns: LongTable<SlowdownRow> {
        /// The first message id of their job.
        first_id: u64,
        /// The name of the traffic that they belong to.
        tag: Arc<str>,
        /// Their size, rounded up to a power of ten.
        max_bytes: u64,
        /// The time from start to acknowledgement, over the ideal time.
        slowdown: Real,
        /// How many there were.
        slices: u64,
    }

    /// A packet was dropped.
    drops: CappedTable<DropRow> {
        /// When.
        at_ns: u64,
        /// The node that dropped it.
        node: u32,
        /// The port of that node.
        port: u16,
        /// The packet's priority.
        priority: u8,
        /// The host that sent it.
        src: u32,
        /// The host that it was for.
        dst: u32,
        /// Why.
        cause: DropCause,
    }

    /// Packets from one host to another that a switch cut to their headers at one queue, within 50
    /// µs. Rows are only roughly in order of time.
    trims: CappedTable<TrimRow> {
        /// When the first was trimmed.
        from_ns: u64,
        /// When the last was trimmed.
        until_ns: u64,
        /// The switch.
        node: u32,
        /// The egress port whose queue had no room for them.
        port: u16,
        /// Their priority before they were trimmed.
        priority: u8,
        /// The host that sent them.
        src: u32,
        /// The host that they were for.
        dst: u32,
        /// How many there were.
        packets: u32,
    }

    /// In a condensed run, packets from one host to another that one queue dropped or trimmed, and that have no
    /// rows in `drops` or `trims`.
    loss_totals: LongTable<LossTotalRow> {
        /// When the first was lost.
        from_ns: u64,
        /// When the last was lost.
        until_ns: u64,
        /// The node.
        node: u32,
        /// The port of that node.
        port: u16,
        /// Their priority.
        priority: u8,
        /// The host that sent them.
        src: u32,
        /// The host that they were for.
        dst: u32,
        /// Why they were dropped. There is none if they were trimmed.
        cause: Option<DropCause>,
        /// How many there were.
        packets: u64,
    }

    /// A port was paused by its peer.
    pauses: LongTable<PauseRow> {
        /// The node that had to stop sending.
        node: u32,
        /// Its port.
        port: u16,
        /// The priority that was paused.
        priority: u8,
        /// When the pause took effect.
        from_ns: u64,
        /// When it ended.
        until_ns: u64,
    }

    /// A switch sent XOFF, and the paused link's packets were in other queues than at its last XOFF.
    xoffs: LongTable<XoffRow> {
        /// When.
        at_ns: u64,
        /// The switch.
        node: u32,
        /// The port whose peer it paused.
        ingress_port: u16,
        /// The priority that it paused.
        priority: u8,
        /// The port at which those packets waited, or the lowest of several.
        port: u16,
        /// The others, where bit 0 stands for the port after `port`.
        more_ports: u64,
    }

    /// A sample of a queue's depth, written while it is above a floor and once more afterwards.
    queues: LongTable<QueueRow> {
        /// When.
        at_ns: u64,
        /// The queue's node.
        node: u32,
        /// Its port.
        port: u16,
        /// Its priority.
        priority: u8,
        /// The depth at this moment.
        bytes: u64,
        /// The greatest depth since the sample before.
        peak_bytes: u64,
    }

    /// What one sender got through to the receiver of the load's largest incast, between two
    /// readings. A sender that got nothing through has no row.
    incast: LongTable<IncastRow> {
        /// The reading before.
        from_ns: u64,
        /// This reading.
        until_ns: u64,
        /// The receiver.
        host: u32,
        /// The sender.
        src: u32,
        /// What arrived in order, as `nic.window_counts` counts it.
        bytes: u64,
    }

    /// A variable of a traced connection had changed when the connection was sampled.
    qp_trace: LongTable<QpTraceRow> {
        /// When.
        at_ns: u64,
        /// The connection.
        connection: u64,
        /// The sender.
        src: u32,
        /// The receiver.
        dst: u32,
        /// The variable's name, which ends in its unit if it has one, such as `rate_bps` or `alpha`.
        variable: Arc<str>,
        /// Its value.
        value: Real,
    }

    /// For the first time during a message, the scheme held its connection at or under about half
    /// the line rate. If the connection was already that slow, the time is the message's start.
    backoffs: LongTable<BackoffRow> {
        /// When.
        at_ns: u64,
        /// The sender.
        host: u32,
        /// The connection.
        connection: u64,
        /// The message.
        id: u64,
    }

    /// A switch routed some of a connection's data from these ports to those, within one
    /// millisecond. `path_records` in the summary says which packets are covered.
    paths: LongTable<PathRow> {
        /// When the first packet arrived, or was found waiting in a paused queue.
        from_ns: u64,
        /// The latest time at which one is known to have been in its queue still.
        until_ns: u64,
        /// The switch.
        node: u32,
        /// The connection.
        connection: u64,
        /// The priority of the queues that the data joined.
        priority: u8,
        /// The port by which it came in, or the lowest of several.
        ingress_port: u16,
        /// The others, where bit 0 stands for the port after `ingress_port`.
        more_ingress_ports: u64,
        /// The port that it was routed to, or the lowest of several.
        port: u16,
        /// The others, where bit 0 stands for the port after `port`.
        more_ports: u64,
        /// The size on the wire of the packets that were recorded as they arrived.
        bytes: u64,
    }

    /// Timeouts moved a connection to another path, in a run whose switches record no `paths`.
    moves: LongTable<MoveRow> {
        /// When.
        at_ns: u64,
        /// The sender.
        host: u32,
        /// The connection.
        connection: u64,
        /// The sender's port that it uses from then on.
        port: u16,
        /// Its new entropy value, which switches hash.
        entropy: u16,
    }

    /// One operation of one rank of a job, in one iteration. Rows are in the order in which the
    /// operations ended. A run that ends early has none for iterations that a rank had not begun.
    operations: LongTable<OperationRow> {
        /// The job, which is `job` of one of the summary's loads.
        job: u32,
        /// The rank within the job.
        rank: u32,
        /// The rank's host.
        host: u32,
        /// The iteration, from 0.
        iteration: u32,
        /// The operation's place in the rank's program, from 0.
        index: u32,
        /// What the program calls it.
        name: Arc<str>,
        /// What it does.
        kind: OperationKind,
        /// For a collective, which one, such as `all-reduce`.
        collective: Option<Arc<str>>,
        /// The tag of its messages.
        tag: Option<Arc<str>>,
        /// The number of its communicator within the job.
        communicator: Option<u32>,
        /// The size of its buffer, which is 0 for computation.
        bytes: u64,
        /// The first of the message ids that it owns. All the ranks of one collective have the
        /// same, and so do a send and its receive. Computation has none.
        first_id: Option<u64>,
        /// How many message ids it owns. It may leave some unused.
        ids: u64,
        /// When its dependencies had ended, or when the iteration began if it has none.
        ready_ns: Option<u64>,
        /// When it began, which is later if its stream or its communicator was busy.
        began_ns: Option<u64>,
        /// When it ended.
        ended_ns: Option<u64>,
        /// The `index` of the operation of the same rank and iteration whose end let it begin. There
        /// is none if it began with the iteration.
        waited_for: Option<u32>,
        /// `delivered` if it succeeded, and `failed` if one of its messages or dependencies did.
        outcome: Outcome,
    }

    /// A port's link, and its counters at the end of the run.
    ports: Table<PortRow> {
        /// The port's node.
        node: u32,
        /// Its number on that node.
        port: u16,
        /// The node at the other end of the link.
        peer: u32,
        /// The port at the other end.
        peer_port: u16,
        /// The link's rate in bits per second.
        rate_bps: u64,
        /// The link's one-way delay in picoseconds.
        delay_ps: u64,
        /// How many packets in a billion the link corrupts, rounded up.
        loss_ppb: u64,
        /// Packets sent.
        sent_packets: u64,
        /// Bytes sent.
        sent_bytes: u64,
        /// Packets received.
        received_packets: u64,
        /// Bytes received.
        received_bytes: u64,
        /// Packets marked with ECN.
        marked_packets: u64,
        /// Pause frames sent to the peer.
        pause_frames_sent: u64,
        /// Time for which the peer paused this port.
        paused_ns: u64,
        /// The greatest depth of any of its queues.
        peak_queue_bytes: u64,
        /// When one of its queues first reached the per-port queue limit.
        limit_reached_ns: Option<u64>,
        /// How long that took, from the first bit of the burst arriving at the switch.
        fill_ns: Option<u64>,
        /// Data packets that were cut to their headers at its queues.
        trimmed_packets: u64,
        /// The lowest rate of either direction, if a fault or `nic.efficiency` puts it below `rate_bps`.
        least_rate_bps: Option<u64>,
        /// The name that the scenario gives the port, such as `Ethernet80`.
        name: Option<Arc<str>>,
    }

    /// A port's counters for one priority at the end of the run, if any of them is not zero. Bytes
    /// are those of frames, without the preamble and the gap that the `ports` table includes.
    port_priorities: LongTable<PortPriorityRow> {
        /// The port's node.
        node: u32,
        /// Its number on that node.
        port: u16,
        /// The priority.
        priority: u8,
        /// Packets sent, not counting PFC frames.
        sent_packets: u64,
        /// Their bytes.
        sent_bytes: u64,
        /// Packets received, not counting PFC frames.
        received_packets: u64,
        /// Their bytes.
        received_bytes: u64,
        /// PFC frames sent, whether XOFF or XON.
        pfc_frames_sent: u64,
        /// PFC frames received, whether XOFF or XON.
        pfc_frames_received: u64,
        /// Time for which the peer paused this priority.
        paused_ns: u64,
        /// How often a pause ended, by an XON or by running out.
        resumes: u64,
        /// Packets that a switch marked with ECN here, or that a NIC received with a mark.
        marked_packets: u64,
        /// The greatest depth of a switch's egress queue.
        peak_queue_bytes: u64,
        /// The most that a switch's priority group held of the shared pool.
        peak_shared_bytes: u64,
        /// The most that a switch's priority group held in its headroom.
        peak_headroom_bytes: u64,
        /// CNPs that a NIC sent, or that a switch made because this port was congested.
        cnps_sent: u64,
        /// CNPs that a NIC passed to a queue pair.
        cnps_handled: u64,
        /// CNPs that a NIC received for a queue pair that no longer existed.
        cnps_ignored: u64,
        /// Data packets that a NIC received beyond a gap.
        out_of_order_packets: u64,
        /// NAKs that a NIC received.
        naks_received: u64,
        /// How often a retransmission timeout made one of a NIC's queue pairs resend.
        timeouts: u64,
        /// Packets that a dropping watchdog discarded as they arrived on this port, if there were any.
        watchdog_rx_drops: Option<u64>,
    }

    /// A node, and its counters at the end of the run.
    nodes: Table<NodeRow> {
        /// The node.
        node: u32,
        /// Its level in the fabric.
        tier: Tier,
        /// The size of its buffer.
        buffer_bytes: u64,
        /// The most of it that was in use at once.
        peak_buffer_bytes: u64,
        /// Packets that it sent again.
        resent_packets: u64,
        /// Its name, such as `leaf-4` or `server-12/nic-3`. Earlier versions recorded none.
        name: Option<Arc<str>>,
        /// The GPU server that it is in, if any.
        server: Option<u32>,
    }

    /// A fault of the scenario, whether or not the run lasted until it began.
    faults: Table<FaultRow> {
        /// When it begins.
        from_ns: u64,
        /// When it ends, if it does.
        until_ns: Option<u64>,
        /// What it does.
        kind: FaultKind,
        /// The node that it strikes, or one end of the links.
        a: u32,
        /// The other end of the links.
        b: Option<u32>,
        /// The port of `a`, if only one of the links is cut.
        port: Option<u16>,
        /// The priority of a pause storm, if it has only one.
        storm_priority: Option<u8>,
        /// The rate of a slow link, receiver or sender.
        slow_rate_bps: Option<u64>,
    }

    /// One thing that a watchdog found or did at a port. A deadlock has a row for each port of its
    /// cycle, in order, each waiting for the next.
    watchdog: Table<WatchdogRow> {
        /// When it was reported.
        at_ns: u64,
        /// The report's number, from 0.
        report: u64,
        /// What was found or done.
        incident: Incident,
        /// The node of the port. For an XON or a link credit, that is the node which had paused its
        /// peer. Otherwise it is the node which was paused.
        node: u32,
        /// The port.
        port: u16,
        /// The node at the other end of its link.
        peer: u32,
        /// The priority that was paused.
        priority: u8,
        /// Since when.
        paused_since_ns: u64,
    }
}

impl TransferRow {
    /// Returns whether it carried the collective that is so many `places` after its first, if that was recorded.
    pub fn carried(&self, places: u64) -> Option<bool> {
        Some(Self::pattern_has(self.pattern?, places.checked_rem(self.period?)?))
    }

    /// Returns whether a `pattern` has this `bit`. It has none beyond its 64.
    pub fn pattern_has(pattern: u64, bit: u64) -> bool {
        bit < u64::BITS.into() && pattern >> bit & 1 == 1
    }

    /// Returns the transfer as one long message, whose slowdown is the mean of its slices'.
    pub fn as_message(&self) -> MessageRow {
        let elapsed_ns = self.acked_ns.saturating_sub(self.start_ns);
        MessageRow {
            id: self.id,
            src: self.src,
            dst: self.dst,
            bytes: self.bytes,
            priority: self.priority,
            tag: self.tag.clone(),
            connection: Some(self.connection),
            sequence: Some(self.sequence),
            start_ns: Some(self.start_ns),
            delivered_ns: Some(self.delivered_ns),
            acked_ns: Some(self.acked_ns),
            ideal_ns: (elapsed_ns as f64 / self.slowdown.0.max(1.0)) as u64,
            outcome: Outcome::Delivered,
            via: self.via,
            ready_ns: None,
            cleared_ns: None,
            failed_ns: None,
        }
    }
}

impl Records {
    /// Does as [`Self::for_each_message_or_transfer`] with what `pick` finds in each, which it seeks side by side.
    /// Of equal finds that lie close together, only the first is given.
    pub fn pick_from_messages_or_transfers<T: Clone + Eq + Hash + Send>(
        &self,
        pick: impl Fn(&MessageRow) -> Option<T> + Sync,
        mut visit: impl FnMut(T),
    ) -> Result<(), crate::Error> {
        let distinct = |finds: &mut dyn Iterator<Item = T>| {
            let mut seen = FxHashSet::default();
            Vec::from_iter(finds.filter(|it| seen.insert(it.clone())))
        };
        let mut take = |finds: Vec<T>| finds.into_iter().for_each(&mut visit);
        self.messages.summarise(|rows| distinct(&mut rows.iter().filter_map(&pick)), &mut take)?;
        let of_transfer = |it: &TransferRow| pick(&it.as_message());
        self.transfers.summarise(|rows| distinct(&mut rows.iter().filter_map(of_transfer)), take)
    }

    /// Goes through the messages, and then through the transfers [as messages](TransferRow::as_message).
    pub fn for_each_message_or_transfer(
        &self,
        mut visit: impl FnMut(&MessageRow),
    ) -> Result<(), crate::Error> {
        self.messages.for_each(&mut visit)?;
        self.transfers.for_each(|transfer| visit(&transfer.as_message()))
    }
}

impl MessageRow {
    /// Returns the earliest time at which one of the message's hosts is known to have worked on it. That
    /// is its start, unless it is a slice of a collective that was ready or cleared before.
    #[inline]
    pub fn began_ns(&self) -> Option<u64> {
        let start_ns = self.start_ns?;
        Some([self.ready_ns, self.cleared_ns].into_iter().flatten().fold(start_ns, u64::min))
    }

    /// Returns when its sender was done with it, because it was acknowledged or failed. The run folders
    /// of earlier versions do not say when a message failed.
    #[inline]
    pub fn ended_ns(&self) -> Option<u64> {
        self.acked_ns.or(self.failed_ns)
    }

    /// Returns whether the message goes through NICs and switches, and not inside a scale-up domain.
    #[inline]
    pub fn uses_network(&self) -> bool {
        self.via == Via::Network
    }
}

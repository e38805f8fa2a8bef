//! The most that packets are expected to ask of each switch, going by the totals of the fluid pass.

use fabric_fluid::Observations;
use fabric_model::Fabric;
use fabric_model::ids::{NodeId, PortId};
use fabric_model::record::{Event, Record};
use fabric_model::schemes::AnyScheme;
use fabric_model::schemes::plugin::Handler;
use fabric_model::units::{Duration, Rate, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use super::FABRIC_ERROR;

/// How a fluid pass has used the fabric.
pub(crate) struct Usage {
    pub observed: Observations,
    /// When the pass ended.
    pub end: Time,
    pub longest_pause: Duration,
    /// The nodes that sent or received any data.
    pub(super) busy_nodes: FxHashSet<NodeId>,
    /// The switches among those.
    pub(super) switches: Vec<SwitchUsage>,
    /// The longest that each port between switches needed for its queue, if it had one.
    pub(super) waits: FxHashMap<(NodeId, PortId), Duration>,
}

pub(super) struct SwitchUsage {
    pub node: NodeId,
    /// The most bytes that the fluid model held in the switch, and in one of its queues.
    pub peak_buffer: f64,
    pub peak_queue: f64,
    /// The most bytes that can reach the switch before its senders react, and one of its ports in a step. That takes the
    /// [`Observations::blind_time`], and the wait of an RTT probe if they go by those.
    pub step_bytes: f64,
    pub step_bytes_of_port: f64,
    /// The longest that a port to another switch needed for its queue, and whether such a port was paused.
    pub longest_drain: Duration,
    pub was_paused_by_switch: bool,
    /// Whether the switch paused any of its peers.
    pub has_paused: bool,
    pub has_trimmed: bool,
}

impl SwitchUsage {
    /// Returns the upper end of the interval of the switch's deepest queue.
    pub fn deepest_queue(&self) -> f64 {
        self.peak_queue * FABRIC_ERROR + self.step_bytes
    }

    /// Returns the same for the bytes that one priority group holds.
    pub fn fullest_group(&self) -> f64 {
        (self.peak_buffer + self.step_bytes_of_port) * FABRIC_ERROR
    }
}

impl Usage {
    /// Returns whether any queue has held more than its port sends in a step.
    pub(super) fn has_queued(&self) -> bool {
        self.switches.iter().any(|it| it.peak_queue > it.step_bytes_of_port)
    }

    /// Reads the `totals` with which a pass has ended at the time `end`. They are in order of node, and do not show the
    /// longest pause.
    pub fn of(observed: Observations, totals: &[Record], end: Time, fabric: &Fabric) -> Self {
        let (mut busy_nodes, mut switches) = (FxHashSet::default(), Vec::new());
        let mut waits = FxHashMap::default();
        for records in totals.chunk_by(|a, b| a.node == b.node) {
            let mut switch = SwitchUsage {
                node: records[0].node,
                peak_buffer: 0.0,
                peak_queue: 0.0,
                step_bytes: 0.0,
                step_bytes_of_port: 0.0,
                longest_drain: Duration::ZERO,
                was_paused_by_switch: false,
                has_paused: false,
                has_trimmed: false,
            };
            let (mut bits_per_second, mut longest_wait) = (0.0, Duration::ZERO);
            for record in records {
                match &record.event {
                    Event::NodeTotals { peak_buffer, .. } => {
                        switch.peak_buffer = peak_buffer.as_f64()
                    }
                    Event::PortTotals { port, totals } if !totals.by_priority.is_empty() => {
                        busy_nodes.insert(switch.node);
                        let link = fabric.topology.outgoing(switch.node, *port);
                        let [in_step, unseen] = [observed.step, observed.blind_time].map(|it| {
                            link.cable.rate.bytes_in(it) + fabric.largest_frame().as_f64()
                        });
                        switch.has_paused |= totals.pause_frames_sent > 0;
                        switch.has_trimmed |= totals.trimmed_packets > 0;
                        switch.step_bytes += unseen;
                        switch.step_bytes_of_port = switch.step_bytes_of_port.max(in_step);
                        switch.peak_queue = switch.peak_queue.max(totals.peak_queue.as_f64());
                        let drain = link.cable.rate.byte_time().times(totals.peak_queue);
                        bits_per_second += link.cable.rate.as_bps();
                        longest_wait = longest_wait.max(drain);
                        if !link.to_host {
                            waits.insert((switch.node, *port), drain);
                            switch.longest_drain = switch.longest_drain.max(drain);
                            switch.was_paused_by_switch |= totals.paused > Duration::ZERO;
                        }
                    }
                    _ => {}
                }
            }
            if goes_by_probes(&fabric.scheme) {
                switch.step_bytes += Rate::from_bps(bits_per_second).bytes_in(longest_wait);
            }
            if busy_nodes.contains(&switch.node) && !fabric.topology.is_host(switch.node) {
                switches.push(switch);
            }
        }
        Self { observed, end, longest_pause: Duration::ZERO, busy_nodes, switches, waits }
    }
}

/// Returns whether senders keep their rates until an RTT probe is answered. That probe waits in the queue which they fill, so
/// the deeper a queue is, the longer it grows, and the order of a few answers decides its peak.
fn goes_by_probes(scheme: &AnyScheme) -> bool {
    matches!(scheme, AnyScheme::DocaRtt(_))
        || matches!(scheme, AnyScheme::Plugin(law) if law.defines(Handler::Rtt))
}

//! What every node knows from the start and nobody changes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::compatibility;
use crate::fault::Fault;
use crate::ids::{ConnectionId, NodeId, PortId};
use crate::invalid::{Invalid, require};
use crate::schemes::{AnyScheme, Marking, Needs};
use crate::settings::{
    BaseRttCounts, Settings, WatchdogSettings, WindowCounts, round_trip_of_pause,
};
use crate::topology::{Cable, Paths, Topology};
use crate::units::{Bytes, Duration, Time};
use crate::workload::{FlowList, Load, LoadKind, Step, Traffic};

/// One run, ready to start: a scheme and a seed on a fabric with its load.
#[derive(Debug, Clone, PartialEq)]
pub struct Experiment {
    /// What all nodes share.
    pub fabric: Fabric,
    /// Messages listed one by one. Each host is given only its own.
    pub flows: Arc<FlowList>,
    /// What hosts do between those messages.
    pub steps: Vec<Step>,
    /// The labels of messages.
    pub tags: Vec<String>,
}

/// The configuration that all nodes share.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Fabric {
    /// Nodes and links.
    pub topology: Topology,
    /// How they are configured.
    pub settings: Settings,
    /// The rate control on every connection.
    pub scheme: AnyScheme,
    /// The loads that generate messages.
    pub loads: Vec<Load>,
    /// What goes wrong, and when. Each node acts only on what strikes it or its own links.
    pub faults: Vec<Fault>,
    /// The source of all randomness.
    pub seed: u64,
    /// The longest unloaded round trip, unless the settings give another.
    pub base_rtt: Duration,
    /// The bound that pauses are judged by. The watchdog's own is longer if links are too slow.
    pub promised_bound: Duration,
    /// How long news takes between hosts, outside the fabric.
    pub notice_delay: Duration,
    /// What the scheme needs, with the scenario's own marking thresholds.
    pub needs: Needs,
    /// Whether nodes can really die, and hosts carry [`crate::parcel`]s and get no notices.
    pub is_live: bool,
    /// A port, the frames on whose link are written down at both ends.
    pub tap: Option<(NodeId, PortId)>,
    /// What a data frame adds to its payload, telemetry included.
    pub(crate) data_header: Bytes,
    /// An ACK frame, telemetry included.
    pub(crate) ack_frame: Bytes,
    /// Whether any link loses packets at random.
    pub(crate) has_link_loss: bool,
    /// Whether any listed message or step waits for another.
    has_dependencies: bool,
    /// The one host that writes down how much each of its senders gets through.
    pub metered_host: Option<NodeId>,
}

impl Experiment {
    /// Checks that the settings can work on this topology. A scheme's keys start with `scheme.`.
    pub fn new(
        topology: Topology,
        settings: Settings,
        scheme: AnyScheme,
        traffic: Traffic,
        seed: u64,
    ) -> Result<Self, Invalid> {
        settings.validate()?;
        scheme.validate().map_err(|mut invalid| {
            invalid.keys.iter_mut().for_each(|key| key.insert_str(0, "scheme."));
            invalid
        })?;
        let sizes = &settings.packet;
        let telemetry = match scheme.needs(Duration::ZERO) {
            Needs { telemetry: false, .. } => Bytes::ZERO,
            Needs { load_code: Some(code), .. } => code.header(),
            Needs { load_code: None, .. } => settings.telemetry.header,
        };
        let (data_header, ack_frame) =
            (sizes.header + sizes.timestamp + telemetry, sizes.ack + telemetry);
        let round_trip = |cable: Cable| {
            let time = |frame| sizes.time_on_link(frame, cable.rate.byte_time());
            let sending = match settings.nic.base_rtt_counts {
                BaseRttCounts::Frames => time(sizes.payload + data_header) + time(ack_frame),
                BaseRttCounts::Payload => cable.rate.byte_time().times(sizes.payload),
            };
            cable.delay * 2 + sending
        };
        let longest_round_trip =
            || Paths::new(&topology).longest(round_trip) + settings.nic.reaction;
        let base_rtt = settings.nic.base_rtt.unwrap_or_else(longest_round_trip);
        let longest_link = topology.cables().map(|cable| cable.delay).max().unwrap_or_default();
        let has_link_loss = topology.cables().any(|cable| cable.loss > 0.0);
        let mut needs = scheme.needs(base_rtt);
        needs.marking = needs.marking.map(|advice| marking(advice, &settings)).transpose()?;
        let notice_delay = settings.dependencies.notice_delay;
        let notice_delay = notice_delay.unwrap_or(longest_link.max(Duration::from_nanos(1)));

        let Traffic { tags, loads, flows, steps } = traffic;
        let mut fabric = Fabric {
            promised_bound: settings.watchdog.bound,
            metered_host: crate::workload::largest_incast(&loads, &flows),
            topology,
            settings,
            scheme,
            loads,
            faults: Vec::new(),
            seed,
            base_rtt,
            notice_delay,
            needs,
            is_live: false,
            tap: None,
            data_header,
            ack_frame,
            has_link_loss,
            has_dependencies: !steps.is_empty() || flows.tally().has_dependencies,
        };
        fabric.validate()?;
        fabric.fit_watchdog()?;
        compatibility::check(&fabric)?;
        Ok(Self { fabric, flows, steps, tags })
    }

    /// The payload of all messages; for background traffic, its expected value.
    pub fn expected_payload(&self) -> f64 {
        let topology = &self.fabric.topology;
        let of_load = |load: &Load| match &load.kind {
            LoadKind::Collective(job) => job.payload(load.hosts.len()),
            LoadKind::Reads(plan) => {
                plan.bytes.as_f64() * f64::from(plan.fan_in) * plan.reads.len() as f64
            }
            LoadKind::Background(plan) => {
                let rates = load.hosts.iter().map(|&host| topology.ports(host)[0].cable.rate);
                rates.map(|rate| rate.bytes_in(plan.until - plan.from) * plan.load).sum()
            }
        };
        self.fabric.loads.iter().map(of_load).sum::<f64>() + self.flows.tally().payload
    }
}

/// The scheme's advice, overridden by whatever the scenario sets.
fn marking(advice: Marking, settings: &Settings) -> Result<Marking, Invalid> {
    let ecn = &settings.switch.ecn;
    let (min, max) = (ecn.min.unwrap_or(advice.min), ecn.max.unwrap_or(advice.max));
    if min > max {
        let problem = format!("marking would start at {min}, above its end at {max}");
        let remedy = "set `switch.ecn.min` no higher than `switch.ecn.max`";
        return Err(Invalid::new(&["switch.ecn.min", "switch.ecn.max"], problem, remedy));
    }
    Ok(Marking { min, max, probability: ecn.probability.unwrap_or(advice.probability) })
}

impl Fabric {
    /// The least time that anything takes to cross `cable`: how far one end can run ahead.
    pub fn lookahead(&self, cable: Cable) -> Duration {
        let sizes = &self.settings.packet;
        cable.delay + sizes.time_on_link(sizes.smallest_frame(), cable.rate.byte_time())
    }

    /// No host sends a notice before this. Without dependencies, the only news is of failure.
    pub fn earliest_notice(&self) -> Time {
        if self.has_dependencies {
            Time::ZERO
        } else {
            Time::ZERO + self.settings.nic.give_up_after
        }
    }

    /// If packets wait and none has moved for this long, none ever will: every frame has landed,
    /// and every pause has been thought over and repeated.
    pub fn time_to_settle(&self) -> Duration {
        let Settings { packet, pfc, nic, watchdog, .. } = &self.settings;
        let rescue = if watchdog.is_on() { watchdog.bound * 2 } else { Duration::ZERO };
        let exchange = |cable: Cable| {
            let byte_time = cable.rate.byte_time();
            let crossing = cable.delay + packet.time_on_link(self.largest_frame(), byte_time);
            crossing * 4 + pfc.hold_time(byte_time).unwrap_or_default()
        };
        self.topology.cables().map(exchange).max().unwrap_or_default()
            + pfc.reaction
            + nic.reaction
            + rescue
    }

    /// The largest frame that any link carries.
    pub fn largest_frame(&self) -> Bytes {
        let sizes = &self.settings.packet;
        (sizes.payload + self.data_header).max(self.ack_frame).max(sizes.cnp).max(sizes.pause)
    }

    /// The headroom of each port of `switch`, for each lossless priority.
    pub fn headrooms(&self, switch: NodeId) -> Vec<Bytes> {
        let rule = self.settings.switch.headroom;
        let alike = self.topology.ports(switch).chunk_by(|a, b| a.cable == b.cable);
        alike
            .flat_map(|ports| {
                let headroom = rule.on(ports[0].cable, &self.settings, self.largest_frame());
                std::iter::repeat_n(headroom, ports.len())
            })
            .collect()
    }

    /// What `switch` sets aside for its ports, which the shared pool cannot use.
    pub(crate) fn set_aside(&self, switch: NodeId) -> Bytes {
        let reserve = self.settings.switch.reserve;
        let ports = self.headrooms(switch).into_iter();
        let each = ports.fold(0u64, |sum, headroom| sum.saturating_add((headroom + reserve).0));
        Bytes(each) * self.settings.priorities.lossless.iter().count() as u64
    }

    /// For each port of `switch`: what the escape class may hold before it pauses, and its
    /// headroom. This is memory of its own, on top of `switch.buffer`, so that a watchdog which
    /// nobody can buy yet takes nothing from the pool that is being sized.
    pub(crate) fn escape_buffers(&self, switch: NodeId) -> impl Iterator<Item = (Bytes, Bytes)> {
        let allowance = self.settings.switch.in_cells(self.largest_frame()) * 2;
        let ports = self.topology.ports(switch).iter().zip(self.headrooms(switch));
        ports.map(move |(port, headroom)| {
            let is_used = self.has_escape_class() && !self.topology.is_host(port.peer);
            if is_used { (allowance, headroom) } else { (Bytes::ZERO, Bytes::ZERO) }
        })
    }

    pub(crate) fn has_escape_class(&self) -> bool {
        self.settings.watchdog.is_lossless() && !self.settings.priorities.lossless.is_empty()
    }

    /// What a packet takes of a connection's stream, and so of its window, beyond its payload.
    pub(crate) fn stream_overhead(&self) -> Bytes {
        match self.settings.nic.window_counts {
            WindowCounts::Wire => self.data_header + self.settings.packet.gap,
            WindowCounts::Payload => Bytes::ZERO,
        }
    }

    /// How much of its connection's stream a message of this size takes.
    pub fn stream_span(&self, message: Bytes) -> Bytes {
        let packets = message.0.div_ceil(self.settings.packet.payload.0).max(1);
        (message + self.stream_overhead() * packets).max(Bytes(1))
    }

    /// The number in the tables of one of `src`'s connections. It is unique in the run.
    pub fn connection_number(&self, src: NodeId, connection: ConnectionId) -> u64 {
        u64::from(connection.0) * self.topology.node_count() as u64 + u64::from(src.0)
    }

    fn validate(&self) -> Result<(), Invalid> {
        let Settings { switch, pfc, packet, nic, .. } = &self.settings;
        let frame = switch.in_cells(self.largest_frame());
        let holds_a_frame = format!("at least one full frame, {frame}");
        let limit = switch.queue_limit.unwrap_or(frame);
        require(limit >= frame, "switch.queue_limit", &holds_a_frame)?;
        require(nic.receive_buffer >= frame, "nic.receive_buffer", &holds_a_frame)?;
        // The repeat is due at half time, and may have to wait for a full frame.
        let repeat = (self.largest_frame() + packet.pause + packet.gap * 2) * 2;
        let enough = format!("more than {}, so that a pause is repeated in time", repeat.0 / 64);
        require(!pfc.expires || pfc.hold_bytes() > repeat, "pfc.quanta", &enough)?;
        let mut slow = nic.slow_receivers.iter().flat_map(|slow| slow.hosts.iter());
        let are_hosts = slow.all(|host| self.topology.is_host(host));
        require(are_hosts, "nic.slow_receivers", "a list that names only hosts")?;

        for node in self.topology.nodes().filter(|&node| !self.topology.is_host(node)) {
            let needed = self.set_aside(node);
            if needed > switch.buffer.saturating_sub(frame) {
                let ports = self.topology.ports(node).len();
                return Err(Invalid::new(
                    &["switch.headroom", "switch.buffer", "priorities.lossless", "switch.reserve"],
                    format!(
                        "switch {node} needs {needed} of headroom and reserves for its {ports} \
                         ports, which leaves nothing of its {} buffer",
                        switch.buffer
                    ),
                    "raise `switch.buffer`, lower `switch.headroom`, or use fewer lossless \
                     priorities or shorter cables",
                ));
            }
        }
        Ok(())
    }

    /// Timers shorter than a link's round trip would cut off healthy nodes. A tight bound that
    /// needs them is refused. Under the default they are stretched, so that slow links can still be
    /// simulated, and any pause beyond it is reported.
    fn fit_watchdog(&mut self) -> Result<(), Invalid> {
        let watchdog = &self.settings.watchdog;
        let exchange = |cable| round_trip_of_pause(cable, &self.settings, self.largest_frame());
        let slowest = self.topology.cables().map(exchange).max().unwrap_or_default();
        let shortest = WatchdogSettings::shortest_bound(slowest);
        if watchdog.is_on() && watchdog.bound < shortest.min(WatchdogSettings::default().bound) {
            return Err(Invalid::new(
                &["watchdog.bound", "watchdog.action"],
                format!(
                    "a bound of {} cannot be kept: a pause takes {slowest} to act on the slowest link",
                    watchdog.bound
                ),
                format!(
                    "set `watchdog.bound` to {shortest} or more, or `watchdog.action` to \"off\""
                ),
            ));
        }
        self.settings.watchdog.bound = watchdog.bound.max(shortest);
        Ok(())
    }
}

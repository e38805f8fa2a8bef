//! All that the engine derives from an experiment. None of it is in a checkpoint.

use fabric_model::fault::{Fault, FaultKind};
use fabric_model::ids::Priority;
use fabric_model::invalid::Invalid;
use fabric_model::schemes::AnyScheme;
use fabric_model::schemes::plugin::Handler;
use fabric_model::settings::{CnpScope, WatchdogAction};
use fabric_model::units::{Bytes, Duration};
use fabric_model::workload::{ReadyMessage, launch_of};
use fabric_model::{Experiment, Fabric};

use crate::board::{Board, LinkId};
use crate::classes::{self, Class};
use crate::clock::{NEVER, Picos, picos};
use crate::corruption::Corruption;
use crate::links::{Link, Links, Pool};
use crate::qp::RingRoundTrips;
use crate::resolution::{LONG_STEP, MIN_CAPACITY, Resolution, shortest_round_trip};
use crate::routing::{Routing, time_to_converge};

/// The longest time between two turns of a QP at its NIC.
const MAX_TIME_BETWEEN_TURNS: Picos = 80_000_000;

pub(crate) struct Network<'a> {
    pub fabric: &'a Fabric,
    pub step: Picos,
    /// Whether a message can be sent and acknowledged within one step.
    pub has_acks_within_steps: bool,
    /// The steps in [`MAX_TIME_BETWEEN_TURNS`].
    pub max_stride: u8,
    /// Whether QPs take turns, and lanes plan rounds.
    pub has_shortcuts: bool,
    /// See [`Resolution::has_incasts`].
    pub has_incasts: bool,
    /// Whether a long ring may move several slices at once. Such units have no window and take the ring's mean latency,
    /// which is wrong if a long cable limits the ring.
    pub dilates_rings: bool,
    /// A pause is lifted after this time. Without a watchdog that is done only if pauses could form a cycle.
    pub longest_pause: Picos,
    /// Whether they could. A pause is then lifted for a whole step, or else a cycle would keep the run from ending.
    pub may_have_cycles: bool,
    pub classes: Vec<Class>,
    pub links: Links,
    pub corruption: Corruption,
    pub routing: Routing<'a>,
    pub ring_round_trips: RingRoundTrips,
    /// The starts of the steps in which faults begin or end or routes converge, and how many of those have passed.
    changes: Vec<Picos>,
    pub epoch: u32,
    /// The least time without an ACK after which any QP resends or gives up.
    pub shortest_timeout: Picos,
    /// The payload of a full packet, what a packet adds to that on the wire, and their sum.
    pub payload: u64,
    pub overhead: u64,
    pub packet: u64,
    /// What a full packet takes of a congestion window.
    pub window_packet: Bytes,
    /// What a trimmed packet takes on the wire, and the share of a link that such packets get beside data.
    pub trimmed_packet: u64,
    pub share_of_headers: f64,
    /// For each byte of data on the wire: the bytes of its ACKs, of a congestion window and of a buffer.
    pub ack_share: f64,
    pub window_share: f64,
    pub buffer_share: f64,
}

/// Returns the starts of the steps in which a `fault` changes a capacity, a route or a rate of errors.
fn changes_of(fault: &Fault, fabric: &Fabric, step: Picos) -> Vec<Picos> {
    let ends = [fault.from, fault.until].map(picos).into_iter().filter(|&at| at != NEVER);
    if matches!(fault.kind, FaultKind::BitErrors { .. }) {
        return ends.map(|at| at.next_multiple_of(step)).collect();
    }
    let FaultKind::SlowLink { peer, rate, .. } = fault.kind else {
        let times = ends.flat_map(|at| [at, at + time_to_converge(fabric)]);
        return times.map(|at| at.next_multiple_of(step)).collect();
    };
    let ports = fabric.topology.ports(fault.node);
    let is_slower = ports.iter().any(|it| it.peer == peer && rate < it.cable.rate);
    ends.filter(|_| is_slower).flat_map(|at| [at - at % step, at.next_multiple_of(step)]).collect()
}

impl<'a> Network<'a> {
    pub fn new(experiment: &'a Experiment, resolution: Resolution) -> Result<Self, Invalid> {
        let fabric = &experiment.fabric;
        refuse_what_is_not_modelled(fabric)?;
        let (Resolution { step, has_shortcuts, has_incasts }, sizes) =
            (resolution, &fabric.settings.packet);
        let mut changes =
            Vec::from_iter(fabric.faults.iter().flat_map(|it| changes_of(it, fabric, step)));
        changes.sort_unstable();
        changes.dedup();
        let mut links = Links::new(fabric, step)?;
        links.set_capacities(fabric, step, 0, |_, _| true);
        if links.all.iter().any(|link| link.capacity < MIN_CAPACITY) {
            let slowest = fabric_model::units::Rate::of(MIN_CAPACITY, Duration::from_picos(step));
            return Err(refusal("topology", &format!("links or receivers slower than {slowest}")));
        }
        let (header, ack) = fabric.header_and_ack();
        let packet = sizes.payload + header + sizes.gap;
        let share = |bytes: Bytes| bytes.as_f64() / packet.as_f64();
        let timers = [fabric.settings.plain_timers(), fabric.settings.job_timers()];
        let watchdog = &fabric.settings.watchdog;
        let may_have_cycles =
            fabric.faults.iter().any(|it| {
                !matches!(it.kind, FaultKind::SlowLink { .. } | FaultKind::BitErrors { .. })
            }) || fabric.topology.has_valley();
        Ok(Self {
            fabric,
            step,
            has_acks_within_steps: shortest_round_trip(fabric) < step,
            max_stride: (MAX_TIME_BETWEEN_TURNS / step) as u8,
            has_shortcuts,
            has_incasts,
            dilates_rings: fabric.topology.cables().all(|it| it.delay.as_picos() < LONG_STEP),
            longest_pause: if watchdog.is_on() || may_have_cycles {
                watchdog.release_after().as_picos()
            } else {
                NEVER
            },
            may_have_cycles,
            classes: classes::of(experiment),
            corruption: Corruption::new(fabric, &links),
            ring_round_trips: RingRoundTrips::default(),
            routing: Routing::new(fabric, &links),
            links,
            changes,
            epoch: 0,
            shortest_timeout: timers
                .map(|it| it.rto.min(it.give_up_after).as_picos())
                .into_iter()
                .fold(NEVER, Picos::min),
            payload: sizes.payload.0,
            overhead: (header + sizes.gap).0,
            packet: packet.0,
            window_packet: fabric.stream_span(sizes.payload),
            trimmed_packet: (fabric.settings.switch.trimming.size + sizes.gap).min(packet).0,
            share_of_headers: fabric.settings.switch.trimming.link_share,
            ack_share: share(ack + sizes.gap) / f64::from(fabric.ack_interval),
            window_share: share(fabric.stream_span(sizes.payload)),
            buffer_share: share(fabric.settings.switch.in_cells(sizes.payload + header)),
        })
    }

    /// Applies the faults that have begun or ended by `now`, and returns whether there were any.
    pub fn move_to(&mut self, now: Picos) -> bool {
        let epoch = self.changes.partition_point(|&at| at <= now) as u32;
        if std::mem::replace(&mut self.epoch, epoch) == epoch {
            return false;
        }
        self.routing.move_to(now);
        self.links.set_capacities(self.fabric, self.step, now, |node, port| {
            self.routing.works(node, port)
        });
        true
    }

    pub fn next_change(&self) -> Picos {
        self.changes.get(self.epoch as usize).copied().unwrap_or(NEVER)
    }

    #[inline]
    pub fn link(&self, link: LinkId) -> &Link {
        &self.links.all[link as usize]
    }

    /// Returns whether telemetry must tell the moments of a step apart. A small run with incasts has the shortest step instead.
    #[inline]
    pub fn splits_steps_for_telemetry(&self) -> bool {
        self.has_shortcuts || !self.has_incasts
    }

    /// Returns whether a `link` is the intake of a slow receiver, and several classes share it.
    #[inline]
    pub fn has_one_queue_for_classes(&self, link: &Link) -> bool {
        self.classes.len() > 1 && link.ports.is_empty()
    }

    /// Returns whether a message is recorded only in totals, as the slices of all collectives are.
    #[inline]
    pub fn is_tallied(&self, ready: &ReadyMessage) -> bool {
        ready.is_of_nccl() || launch_of(&self.fabric.loads, ready.message.id).is_some()
    }

    /// Returns the class of a priority, if any data has that priority.
    pub fn class_of(&self, priority: Priority) -> Option<u8> {
        self.classes.iter().position(|class| class.priority == priority).map(|it| it as u8)
    }

    /// Returns the bytes that a message of this size takes on the wire.
    #[inline]
    pub fn on_wire(&self, message: Bytes) -> u64 {
        message.0 + message.0.div_ceil(self.payload).max(1) * self.overhead
    }

    /// Returns how much buffer each switch of a `pool` uses, if they hold so many `bytes` together.
    pub fn in_one_switch(&self, pool: u32, bytes: u64) -> Bytes {
        let switches = self.links.pools[pool as usize].switches.max(1);
        Bytes((bytes as f64 * self.buffer_share) as u64 / switches)
    }

    /// Returns whether the scheme is a plug-in that has this `handler`.
    #[inline]
    pub fn plugin_defines(&self, handler: Handler) -> bool {
        matches!(&self.fabric.scheme, AnyScheme::Plugin(law) if law.defines(handler))
    }

    /// Returns what is free in one slice of a pool.
    pub fn free_in(&self, pool: u32, board: &Board) -> f64 {
        let [held, in_headroom] =
            [&board.pools, &board.headrooms].map(|it| it[pool as usize].get());
        let (used, pool) = (held.saturating_sub(in_headroom), self.links.pools[pool as usize]);
        (pool.size - used as f64 * self.buffer_share).max(0.0) / pool.slices.max(1.0)
    }

    /// Returns whether a priority group would reach its XOFF threshold if it held all the bytes of a pool, and so
    /// many `more`.
    pub fn may_pause(&self, pool: u32, more: u64, board: &Board) -> bool {
        let Pool { least_xoff, least_alpha, .. } = self.links.pools[pool as usize];
        let bytes = (board.pools[pool as usize].get() + more) as f64 * self.buffer_share;
        bytes > least_xoff + least_alpha * self.free_in(pool, board)
    }

    /// Returns by how much each priority group at the far end of a link is above its XOFF threshold, if
    /// they hold so many `charged` bytes together.
    pub fn above_xoff(&self, link: &Link, charged: u64, board: &Board) -> f64 {
        let threshold = link.xoff + link.alpha * self.free_in(link.peer_pool, board);
        charged as f64 * self.buffer_share / link.width - threshold
    }
}

fn refuse_what_is_not_modelled(fabric: &Fabric) -> Result<(), Invalid> {
    let settings = &fabric.settings;
    let has_fault =
        |is_such: fn(FaultKind) -> bool| fabric.faults.iter().any(|it| is_such(it.kind));
    let shares_cnp_timers =
        fabric.needs.cnp_interval.is_some() && settings.nic.cnp_interval_scope == CnpScope::Port;
    let has_watchdog =
        |action| settings.watchdog.action == action && !settings.priorities.lossless.is_empty();
    let has_pcie_limit = fabric.topology.hosts().any(|it| fabric.topology.pcie_limit(it).is_some());
    let features = [
        (has_fault(|it| it == FaultKind::Freeze), "faults", "a fault of the kind `freeze`"),
        (
            has_fault(|it| matches!(it, FaultKind::PauseStorm { .. })),
            "faults",
            "a fault of the kind `pause_storm`",
        ),
        (
            has_fault(|it| it.receive_rate().is_some()),
            "faults",
            "a fault of the kind `slow_receiver`",
        ),
        (has_fault(|it| it.send_rate().is_some()), "faults", "a fault of the kind `slow_sender`"),
        (
            has_pcie_limit,
            "servers.pcie_rate",
            "a `servers.pcie_rate` below the rate of a GPU's links",
        ),
        (fabric.topology.cables().any(|it| it.loss > 0.0), "topology", "cables that have a `loss`"),
        (shares_cnp_timers, "nic.cnp_interval_scope", "one CNP interval for a whole port"),
        (
            fabric.fast_cnp_interval().is_some(),
            "switch.fast_cnp.enabled",
            "switches that send CNPs",
        ),
        (settings.uses_cbfc(), "cbfc.enabled", "credit-based flow control"),
        (has_watchdog(WatchdogAction::Drop), "watchdog.action", "a watchdog that drops packets"),
        (
            has_watchdog(WatchdogAction::Forward),
            "watchdog.action",
            "a watchdog with the action `forward`",
        ),
    ];
    match features.into_iter().find(|&(is_used, ..)| is_used) {
        Some((_, key, feature)) => Err(refusal(key, feature)),
        None => Ok(()),
    }
}

fn refusal(key: &str, feature: &str) -> Invalid {
    Invalid::new(
        &[key],
        format!("the fluid engine does not model {feature}"),
        "use `--engine packet`",
    )
}

//! What a caller needs to know of a run, beyond its records, to tell how far its figures can be trusted.

use fabric_model::ids::{NodeId, Priority};
use fabric_model::settings::QpTimers;
use fabric_model::units::{Bytes, Duration};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::board::{Board, TAG_BUCKETS};
use crate::clock::Picos;
use crate::context::Context;
use crate::domain::Domain;
use crate::network::Network;
use crate::resolution::{has_chains, shortest_round_trip};
use crate::routing::Address;
use crate::shared::Count;

/// The conditions that a run has met.
#[derive(Debug, Clone)]
pub struct Observations {
    /// How the run has broken physics, if it has. That is a bug of the model.
    pub breach: Option<String>,
    /// The most bytes of trimmed headers that any port has held.
    pub deepest_headers: Bytes,
    /// The length of a step.
    pub step: Duration,
    /// For how long a queue can grow with packets, and not in this model. That is a step, or a round trip if senders set their
    /// rates by telemetry, since they then drift apart for that long.
    pub blind_time: Duration,
    /// Whether messages wait for each other, and one can cross the fabric in less than a step.
    pub slows_chains: bool,
    /// Whether senders wait for credit, and a grant can answer its request in less than a step.
    pub slows_grants: bool,
    /// The priorities that carry data.
    pub priorities: Vec<Priority>,
    /// The timers of the QPs, each kind once.
    pub timers: Vec<QpTimers>,
    /// Whether a QP has had messages while faults left its port no way to the receiver.
    pub has_disconnected: bool,
    /// Whether a QP or a clear-to-send has had a link that corrupts bits at some time.
    pub has_corruption: bool,
    /// The most QPs that the hosts of one switch have opened.
    pub most_qps_at_a_leaf: usize,
    /// Whether packets are sprayed over cables that differ in rate or delay, over a Clos that lacks several cables, or over
    /// several rails of a rail-only fabric.
    pub sprays_unevenly: bool,
    late_round_trips: Vec<Lateness>,
    has_yielded_to_ring: Vec<bool>,
}

/// The round trips of some messages that took over half of their QPs' timeouts. All is zero if there was none.
#[derive(Debug, Clone, Copy)]
pub struct Lateness {
    /// The longest.
    pub longest: Duration,
    /// The most timeouts that one of them lasted.
    pub in_timeouts: f64,
    /// For how much of the run there were any, in whole periods of the shortest timeout.
    pub during: Duration,
}

/// What a [`Lateness`] is made from, while the run goes on.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct LateRoundTrips {
    longest: Count,
    in_thousandths_of_timeouts: Count,
    /// The number of the last period that had one, from 1, and how many periods have had one.
    last_period: Count,
    periods: Count,
}

impl LateRoundTrips {
    pub fn add(&self, round_trip: Picos, timeout: Picos, cx: &Context<'_>) {
        self.longest.raise_to(round_trip);
        self.in_thousandths_of_timeouts.raise_to((1e3 * round_trip as f64 / timeout as f64) as u64);
        if self.last_period.is_raised_to(1 + cx.step.from / cx.net.shortest_timeout) {
            self.periods.add(1);
        }
    }
}

impl Observations {
    pub(crate) fn of(
        domains: &[Domain],
        board: &Board,
        net: &Network<'_>,
        breach: Option<String>,
    ) -> Self {
        let (mut qps, mut timers) = (FxHashMap::<NodeId, usize>::default(), Vec::new());
        let (topology, mut sprays_over_rails) = (&net.fabric.topology, false);
        for qp in domains.iter().flat_map(|it| &it.hosts).flat_map(|it| it.nic.outlines()) {
            let Address { src, dst, port, .. } = qp.address;
            let leaf = topology.ports(src)[port.index()].peer;
            sprays_over_rails |= net.fabric.settings.nic.sprays_over_ports()
                && topology.ports_towards(src, dst).any(|it| net.links.at(src, it) != qp.link);
            *qps.entry(leaf).or_default() += usize::from(!qp.is_bundle);
            let own = net.fabric.qp_timers(qp.channel);
            if !timers.contains(&own) {
                timers.push(own);
            }
        }
        let late = board.late_round_trips.iter().map(|it| Lateness {
            longest: Duration::from_picos(it.longest.get()),
            in_timeouts: it.in_thousandths_of_timeouts.get() as f64 / 1e3,
            during: Duration::from_picos(it.periods.get() * net.shortest_timeout),
        });
        let drift = if net.fabric.needs.telemetry { shortest_round_trip(net.fabric) } else { 0 };
        let classes = 0..net.classes.len() as u8;
        let queues = classes
            .flat_map(|class| (0..board.links.len() as u32).map(move |it| board.queue(it, class)));
        Self {
            breach,
            deepest_headers: Bytes(
                queues.map(|it| it.totals.peak_of_headers.get()).max().unwrap_or(0),
            ),
            step: Duration::from_picos(net.step),
            blind_time: Duration::from_picos(net.step.max(drift)),
            slows_chains: has_chains(net.fabric) && 2 * net.step > shortest_round_trip(net.fabric),
            slows_grants: net.fabric.needs.granting.is_some() && net.has_acks_within_steps,
            priorities: net.classes.iter().map(|it| it.priority).collect(),
            timers,
            has_disconnected: board.has_disconnected.get(),
            has_corruption: board.has_corruption.get(),
            most_qps_at_a_leaf: qps.into_values().max().unwrap_or(0),
            sprays_unevenly: sprays_over_rails || net.links.are_uneven(topology, net.step),
            late_round_trips: late.collect(),
            has_yielded_to_ring: board.has_yielded_to_ring.iter().map(|it| it.get()).collect(),
        }
    }

    /// Returns whether a unit whose tag has this id has taken turns on its QP with the units of a ring.
    pub fn has_yielded_to_ring(&self, tag: usize) -> bool {
        self.has_yielded_to_ring[tag % TAG_BUCKETS]
    }

    /// Returns the lateness of the messages whose tag has this id.
    pub fn lateness(&self, tag: usize) -> Lateness {
        self.late_round_trips[tag % TAG_BUCKETS]
    }
}

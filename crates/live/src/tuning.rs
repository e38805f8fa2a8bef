//! Suits a scenario to the wall clock: its pace and its timeouts.

use std::time::Duration as WallTime;

use anyhow::{Result, bail};
use fabric_model::Fabric;
use fabric_model::pause_bound::SafeBound;
use fabric_model::settings::NicSettings;
use fabric_model::units::Duration;
use serde::{Deserialize, Serialize};

use crate::wiring::neighbours;

/// The CPU time that is allowed for each null message, which tells a neighbour our clock. One takes
/// up to 40 µs (journal/012), so an idle fabric leaves most of its cores to its clients.
const NULL_MESSAGE_BUDGET: WallTime = WallTime::from_micros(100);
const MIN_TICK: WallTime = WallTime::from_millis(5);

/// Each timeout's key, what it should take of the wall clock, and the fewest round trips.
const TIMEOUTS: [(&str, WallTime, u64); 4] = [
    ("routing.reconvergence", WallTime::from_millis(300), 1),
    ("nic.rto", WallTime::from_secs(2), 16),
    ("watchdog.bound", WallTime::from_secs(10), 40),
    ("nic.give_up_after", WallTime::from_secs(120), 400),
];

/// By default, `nic.give_up_after` is at least this many times as long as a healthy fabric may hold
/// a packet up, in a pause, at a slow receiver or on a slow link.
const WAITS_BEFORE_GIVING_UP: f64 = 10.0;

/// By default, this many timeouts fit into a `nic.give_up_after` that the scenario sets. A sender
/// probes only at a timeout, and only in the first half of that time.
const TIMEOUTS_BEFORE_GIVING_UP: f64 = 4.0;

/// How simulated time stands to the wall clock.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Timing {
    /// Clocks move by this much at a time: as far as any node may be ahead of a neighbour.
    pub step: Duration,
    /// The simulated time in a second.
    pub pace: Duration,
    /// A neighbour that says nothing for this long is gone.
    pub silence: WallTime,
    /// The longest base round trip between any two hosts. Clients may take longer paths than the load does,
    /// and `nic.base_rtt` may be less than the cables take.
    pub longest_rtt: Duration,
}

impl Timing {
    pub fn new(
        fabric: &Fabric,
        cores: usize,
        pace: Option<Duration>,
        silence: Option<WallTime>,
    ) -> Self {
        let topology = &fabric.topology;
        let lookaheads = topology.directed_links().map(|link| fabric.lookahead(link));
        let step = lookaheads.min().unwrap_or(Duration::from_micros(1));
        let null_messages: usize = topology.nodes().map(|id| neighbours(fabric, id).len()).sum();
        let tick = NULL_MESSAGE_BUDGET * null_messages as u32 / cores as u32;
        let affordable = step.scaled(1.0 / tick.max(MIN_TICK).as_secs_f64());
        Self {
            step,
            pace: pace.unwrap_or_else(|| rounded(affordable)),
            // The more processes share a core, the longer a healthy one may have to wait for it.
            silence: silence.unwrap_or((tick * 200).max(WallTime::from_secs(2))),
            longest_rtt: fabric.longest_base_rtt().max(fabric.longest_round_trip()),
        }
    }

    /// A node's clock may be this far ahead of another's that it is connected to, by the delays of the cables
    /// between them.
    pub fn max_skew(&self) -> Duration {
        self.longest_rtt * 2
    }

    pub fn in_simulated_time(&self, wall: WallTime) -> Duration {
        self.pace.scaled(wall.as_secs_f64())
    }

    pub fn in_wall_time(&self, span: Duration) -> WallTime {
        WallTime::from_secs_f64(span.ratio(self.pace))
    }

    /// Assignments for the keys whose usual values would take hours at this pace. `fabric` is the
    /// scenario without them.
    pub fn timeouts(&self, fabric: &Fabric) -> Vec<String> {
        let safe_bound = SafeBound::for_any_traffic(fabric).map(|it| it.bound).unwrap_or_default();
        let longest_wait = safe_bound.max(slowest_drain(fabric)).max(slowest_crossing(fabric));
        let least = [
            Duration::ZERO,
            Duration::ZERO,
            safe_bound,
            longest_wait.scaled(WAITS_BEFORE_GIVING_UP),
        ];
        let most = [None, longest_rto(fabric, self.longest_rtt), None, None];
        let mut assignments = Vec::new();
        for (((key, wall, round_trips), least), most) in TIMEOUTS.into_iter().zip(least).zip(most) {
            let usual = rounded_up(self.in_simulated_time(wall))
                .max(rounded(self.longest_rtt * round_trips));
            let usual = most.map_or(usual, |most| usual.min(rounded(most)));
            assignments.push(format!("{key}={}", usual.max(least.min(Duration::MAX_INPUT))));
        }
        // A real NIC's timeout outlasts any queue. Ours is hundreds of times shorter, so that a
        // loss costs seconds of wall time, and senders must not take its expiry for a loss. A
        // scenario that chooses its own timeout gets what it would get in a measuring run.
        if fabric.settings.nic.rto == NicSettings::default().rto {
            assignments.push("nic.timeout_action=probe".to_owned());
        }
        assignments
    }

    /// The values that those keys have in the end, a line each.
    pub fn describe_timeouts(&self, fabric: &Fabric) -> impl Iterator<Item = String> {
        let (settings, nic) = (&fabric.settings, &fabric.settings.nic);
        let (reconvergence, bound) = (settings.routing.reconvergence, settings.watchdog.bound);
        let values = [reconvergence, nic.rto, bound, nic.give_up_after];
        TIMEOUTS.iter().zip(values).map(|((key, ..), value)| {
            format!("{key} = {value} ({:.1} s)", self.in_wall_time(value).as_secs_f64())
        })
    }
}

/// The longest timeout at which a sender still probes in time, if the scenario sets
/// `nic.give_up_after`. It is never less than two round trips.
fn longest_rto(fabric: &Fabric, round_trip: Duration) -> Option<Duration> {
    let give_up_after = fabric.settings.nic.give_up_after;
    (give_up_after != NicSettings::default().give_up_after)
        .then(|| give_up_after.scaled(1.0 / TIMEOUTS_BEFORE_GIVING_UP).max(round_trip * 2))
}

/// How long the slowest receiver takes to process a full receive buffer. The keepalives of the
/// scenario's load wait in that buffer too.
fn slowest_drain(fabric: &Fabric) -> Duration {
    let rates = fabric.topology.hosts().filter_map(|host| fabric.least_receive_rate(host));
    let drains = rates.map(|rate| rate.byte_time().times(fabric.settings.nic.receive_buffer));
    rounded(drains.max().unwrap_or_default())
}

/// How long a full frame takes on the slowest link. Even a keepalive waits for the frame ahead of it.
fn slowest_crossing(fabric: &Fabric) -> Duration {
    let topology = &fabric.topology;
    let at_node = |node| topology.port_ids(node).map(move |port| fabric.slowest_link(node, port));
    let crossings = topology.nodes().flat_map(at_node).map(|link| link.longest_crossing());
    rounded(crossings.max().unwrap_or_default())
}

/// Refuses a bound on pauses that some traffic would make impossible. A measuring run can wait to
/// see whether its load does so, but nobody knows what the clients of a live fabric will send.
pub(crate) fn check_pause_bound(fabric: &Fabric) -> Result<()> {
    let asked = fabric.promised_bound;
    match SafeBound::for_any_traffic(fabric) {
        Some(SafeBound { bound, limit }) if bound > asked => bail!(
            "a pause bound of {asked} cannot be kept whatever the clients send: {limit}; set \
             `watchdog.bound` to {bound} or more, or leave it out"
        ),
        _ => Ok(()),
    }
}

/// To two figures, for people to read.
fn rounded(span: Duration) -> Duration {
    let picos = span.as_picos().max(1);
    Duration::from_picos(picos - picos % second_figure(picos))
}

/// As [`rounded`], for a span that is promised at the least.
fn rounded_up(span: Duration) -> Duration {
    let picos = span.min(Duration::MAX_INPUT).as_picos().max(1);
    Duration::from_picos(picos.next_multiple_of(second_figure(picos)))
}

/// What the second figure of a `number` counts.
fn second_figure(number: u64) -> u64 {
    10u64.pow(number.ilog10().saturating_sub(1))
}

#[cfg(test)]
mod tests {
    use fabric_scenario::{Request, Scenario};

    use super::*;

    #[test]
    fn a_low_base_rtt_does_not_shorten_the_round_trip_by_which_nodes_compare_clocks() {
        let longest_rtt = |setting| {
            let text = Some(format!("topology = {{ kind = 'star', hosts = 2 }}\n{setting}"));
            let scenario =
                Scenario::load(&Request { text, allows_no_load: true, ..Request::default() });
            Timing::new(&scenario.unwrap().build("dcqcn", 1).unwrap().fabric, 1, None, None)
                .longest_rtt
        };
        assert_eq!(longest_rtt("nic.base_rtt = '100ns'"), longest_rtt(""));
    }

    #[test]
    fn no_default_timeout_takes_less_wall_time_than_is_promised() {
        let text = Some("topology = { kind = 'star', hosts = 2 }".to_owned());
        let scenario =
            Scenario::load(&Request { text, allows_no_load: true, ..Request::default() });
        let fabric = scenario.unwrap().build("dcqcn", 1).unwrap().fabric;
        for micros in [91, 100, 320, 999] {
            let timing = Timing::new(&fabric, 1, Some(Duration::from_micros(micros)), None);
            for (assignment, (_, least, _)) in timing.timeouts(&fabric).iter().zip(TIMEOUTS) {
                let value: Duration = assignment.split_once('=').unwrap().1.parse().unwrap();
                assert!(value >= timing.in_simulated_time(least), "{assignment} at {micros} us");
            }
        }
    }

    #[test]
    fn timeouts_allow_for_clients_on_longer_paths_than_the_scenarios_load_takes() {
        let timeouts = |client| {
            let text = format!(
                "topology = {{ kind = 'clos', hosts_per_leaf = 2, leaves = 2, spines = 1 }}
                 reads = [{{ servers = '0', clients = '{client}', bytes = '1kB' }}]"
            );
            let scenario = Scenario::load(&Request { text: Some(text), ..Request::default() });
            let fabric = scenario.unwrap().build("dcqcn", 1).unwrap().fabric;
            // At this pace, every timeout follows from the round trip.
            let timing = Timing::new(&fabric, 1, Some(Duration::from_nanos(1)), None);
            (timing.longest_rtt, timing.timeouts(&fabric))
        };
        assert_eq!(timeouts(1), timeouts(2));
    }
}

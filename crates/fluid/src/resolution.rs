//! How finely a run is simulated: the length of its steps, and whether it takes shortcuts.

use fabric_model::fault::FaultKind;
use fabric_model::settings::{CollectiveSchedule, FluidSteps};
use fabric_model::units::{Duration, Rate};
use fabric_model::workload::{LoadKind, Plan};
use fabric_model::{Experiment, Fabric};

use crate::clock::{Picos, SLOT};

/// The lengths that a short step may have, the longest first. Each divides a [`SLOT`].
const SHORT_STEPS: [Picos; 6] = [SLOT / 20, SLOT / 25, SLOT / 32, SLOT / 40, SLOT / 50, SLOT / 100];

/// By default, a run that plans more messages and bytes than these takes steps of [`LONG_STEP`]. That is faster and
/// less exact; see journal/212 and journal/313.
const MANY_MESSAGES: u64 = 20_000_000;
const MANY_BYTES: f64 = 25e12;
pub(crate) const LONG_STEP: Picos = SLOT / 10;

/// Turns and rounds save time and cost accuracy, so a run with short steps has them only if it plans more bytes than
/// this; see journal/601.
const MIN_BYTES_FOR_SHORTCUTS: f64 = 100e9;

/// Bytes are whole numbers, so a link must send this many in a step for its rate to be right to 1%.
pub(crate) const MIN_CAPACITY: f64 = 50.0;

/// How finely one run is simulated.
#[derive(Clone, Copy)]
pub struct Resolution {
    /// The picoseconds of a step.
    pub step: Picos,
    /// Whether QPs take turns, and lanes plan rounds.
    pub has_shortcuts: bool,
    /// Whether the run has reads, writes or flows, whose senders can start at one instant towards one receiver.
    pub has_incasts: bool,
}

impl Resolution {
    /// A step is no longer than the shortest round trip, so that feedback about it never arrives within it. A NIC sends
    /// once in each step, so with chains the limit is one way. A very large run takes longer steps.
    ///
    /// An incast brings many steps' worth of queue within one step, and telemetry then decides which senders starve. So a
    /// run that has both and can do without shortcuts takes the shortest step that its links allow; see journal/965.
    pub fn of(experiment: &Experiment) -> Self {
        let (fabric, payload) = (&experiment.fabric, experiment.expected_payload());
        let (round_trip, has_incasts) = (shortest_round_trip(fabric), has_incasts(experiment));
        let are_long = match fabric.settings.fluid_steps {
            FluidSteps::Auto => {
                experiment.planned_messages() > MANY_MESSAGES && payload > MANY_BYTES
            }
            chosen => chosen == FluidSteps::Long,
        };
        if are_long && round_trip * 5 >= LONG_STEP * 2 {
            return Self { step: LONG_STEP, has_shortcuts: true, has_incasts };
        }
        let has_shortcuts = payload > MIN_BYTES_FOR_SHORTCUTS;
        let mut longest = if has_chains(fabric) { round_trip / 2 } else { round_trip };
        if fabric.needs.telemetry && !has_shortcuts && has_incasts {
            longest = longest.min(shortest_for_slowest_link(fabric));
        }
        let [.., shortest] = SHORT_STEPS;
        let step = SHORT_STEPS.into_iter().find(|&step| step <= longest).unwrap_or(shortest);
        Self { step, has_shortcuts, has_incasts }
    }

    /// Returns whether this `plan` is an all-to-all that sends each peer one joined unit.
    pub fn joins(self, plan: &Plan, fabric: &Fabric) -> bool {
        self.has_shortcuts && plan.can_join_channels(fabric.base_rtt)
    }
}

fn has_incasts(experiment: &Experiment) -> bool {
    let mut kinds = experiment.fabric.loads.iter().map(|load| &load.kind);
    !experiment.flows.is_empty()
        || kinds.any(|it| matches!(it, LoadKind::Reads(_) | LoadKind::Writes(_)))
}

/// Returns the shortest step in which every link and every receiver always moves [`MIN_CAPACITY`], if there is one.
fn shortest_for_slowest_link(fabric: &Fabric) -> Picos {
    let (topology, nic) = (&fabric.topology, &fabric.settings.nic);
    let of_links = topology
        .directed_links()
        .map(|link| link.cable.rate * if link.from_host { nic.efficiency } else { 1.0 });
    let of_faults = fabric.faults.iter().filter_map(|fault| match fault.kind {
        FaultKind::SlowLink { rate, .. } => Some(rate),
        _ => None,
    });
    let of_receivers = topology.hosts().filter_map(|host| nic.receive_rate(host));
    let rates = of_links.chain(of_faults).chain(of_receivers);
    let slowest = Rate::from_bps(rates.map(Rate::as_bps).fold(f64::MAX, f64::min));
    let suffices = |&step: &Picos| slowest.bytes_in(Duration::from_picos(step)) >= MIN_CAPACITY;
    SHORT_STEPS.into_iter().rfind(suffices).unwrap_or(Picos::MAX)
}

/// Returns the round trip between two hosts of one switch.
pub(crate) fn shortest_round_trip(fabric: &Fabric) -> Picos {
    let (topology, latency) = (&fabric.topology, fabric.latency());
    let of_hosts = topology.directed_links().filter(|link| link.from_host);
    let across = |link| latency.hop(link, fabric.largest_frame()) + latency.fixed(link.reversed());
    of_hosts.map(across).min().unwrap_or_default().as_picos() * 2
}

/// Returns whether a message can start as soon as another has been delivered. NCCL's own latencies come between its
/// messages.
pub(crate) fn has_chains(fabric: &Fabric) -> bool {
    let mut kinds = fabric.loads.iter().map(|load| &load.kind);
    fabric.has_dependencies
        || (fabric.settings.nccl.schedule != CollectiveSchedule::Nccl
            && kinds.any(|it| matches!(it, LoadKind::Collective(_) | LoadKind::Job(_))))
}

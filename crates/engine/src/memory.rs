//! How much memory a run needs.
//!
//! The costs here were fitted to the peaks of whole commands. Journals 293 and 1341 have their errors.
//! An estimate only decides which runs begin, and when. What really happens is watched against the [`MemoryBounds`].

mod limit;
mod reservations;

use std::collections::BTreeSet;

use fabric_model::settings::{Engine, QpCount};
use fabric_model::topology::Tier;
use fabric_model::units::Time;
use fabric_model::workload::LoadKind;
use fabric_model::{Census, Experiment, Fabric};

use crate::Placement;
use crate::recorder::{planned_operations, thins_operations};
pub(crate) use limit::has_room_for_snapshots;
pub use limit::{MemoryBounds, is_memory_short};
pub use reservations::{Reservation, WindowMemory, is_any_run_in_memory};

const BASE_BYTES: f64 = 100e6;
/// What the topology, the totals and the report take for any port.
const BYTES_PER_PORT: f64 = 0.9e3;
/// What a port adds to that if packets reach its node.
const BYTES_PER_BUILT_PORT: f64 = 4e3;
/// What any port takes in the fluid model, and in a window, which hands over and measures the whole fabric.
const BYTES_PER_FLUID_PORT: f64 = 0.9e3;
const BYTES_PER_PORT_OF_WINDOW: f64 = 1.5e3;
/// What a span of a run with full coverage adds to that, since it holds two more hand-overs.
const BYTES_PER_PORT_OF_SPAN: f64 = 2.0 * BYTES_PER_PORT_OF_WINDOW;
/// What a message takes while it waits in its NIC.
const BYTES_PER_WAITING_MESSAGE: f64 = 350.0;
/// What the report takes for a read, while it judges that as an incast.
const BYTES_PER_READ: f64 = 500.0;
/// What a QP takes with packets, with the recorder's share and a checkpoint. The report takes as much later.
const BYTES_PER_QUEUE_PAIR: f64 = 1.5e3;
/// The same in the fluid model, with its route for clear-to-sends, and for a QP that sleeps there.
const BYTES_PER_FLUID_QUEUE_PAIR: f64 = 2.4e3;
const BYTES_PER_SLEEPING_QUEUE_PAIR: f64 = 0.6e3;
/// The part of the fluid model's memory that a window takes while it runs that model again, without a recorder.
const SHARE_FOR_REPLAY: f64 = 0.9;
/// What the restart points of a sampled run take.
const BYTES_OF_POINTS_PER_QUEUE_PAIR: f64 = 10e3;
const MAX_BYTES_OF_SAVED_STATES: u64 = 1 << 30;
/// Saved states and the report's tables only save time, so each kind takes at most one part in so many of the limit.
const LIMIT_DIVISOR: u64 = 4;
/// What a rank of a collective takes with its packets in flight, and in the fluid engine.
const BYTES_PER_RANK: f64 = 60e3;
const BYTES_PER_FLUID_RANK: f64 = 20e3;
/// What the report takes for a row of `messages`. It streams longer tables than these from disk.
const BYTES_PER_ROW: f64 = 300.0;
const MAX_ROWS_IN_MEMORY: f64 = 8e6;
/// A condensed run has a row of `transfers`, which takes as much, for about so many slices.
const SLICES_PER_TRANSFER: f64 = 50.0;
/// With a QP for each message it has one for each slice on the network. The report traces every QP, and cannot stream those.
const BYTES_PER_TRACED_TRANSFER: f64 = 550.0;
/// What the report takes for a row of `operations`.
const BYTES_PER_OPERATION: f64 = 200.0;
/// What the recorder takes for each operation, if it keeps only those that may be on a critical path.
const BYTES_PER_THINNED_OPERATION: f64 = 10.0;
/// The ranks' paths join in each iteration, so more iterations add little to a rank's share.
const MAX_BYTES_OF_PATH: f64 = 50e3;
/// How many switches a path has between its leaves in a fabric of three tiers.
const UPPER_SWITCHES_PER_PATH: f64 = 3.0;

/// The peak memory that one run is expected to need, with its report.
#[derive(Debug, Clone, Copy)]
pub struct MemoryNeeds {
    /// The bytes of the whole run. A sampled run is counted with one window at a time.
    pub bytes: f64,
    /// The bytes of each further window.
    window_bytes: f64,
    /// Those of the `bytes` that are the state of the packet engine's nodes.
    node_bytes: f64,
    /// Those of the `bytes` that only save time, so that no run is refused for them.
    optional_bytes: f64,
    has_windows: bool,
}

impl MemoryNeeds {
    /// Estimates the needs of `experiment`, which has this `census`, under the engine that it names.
    pub fn of(experiment: &Experiment, census: &Census) -> Self {
        Self::under(experiment, census, experiment.fabric.settings.engine)
    }

    /// Does as [`Self::of`], for any `engine`.
    pub fn under(experiment: &Experiment, census: &Census, engine: Engine) -> Self {
        let (fabric, built_ports) = (&experiment.fabric, built_ports(experiment, census));
        let collectives = || fabric.loads.iter().filter(|load| load.is_of_collectives());
        let ranks: f64 = collectives().map(|load| load.hosts.len() as f64).sum();
        let slices: f64 = collectives().map(|load| load.messages() as f64).sum();
        let is_condensed = experiment.is_condensed() || engine != Engine::Packet;
        let transfers = (slices / SLICES_PER_TRANSFER).min(MAX_ROWS_IN_MEMORY / 4.0);
        let all_rows = census.messages - if is_condensed { slices - transfers } else { 0.0 };
        // A run that is stopped only counts most of the messages that it has not sent.
        let sent = fabric.settings.until.map(|_| Census::until_stopped(experiment).messages);
        let share_sent = sent.map_or(1.0, |it| (it / census.messages.max(1.0)).min(1.0));
        let (reads, waiting) = reads_and_waiting_messages(fabric);
        let rows = all_rows * share_sent;

        let ports: usize = fabric.topology.nodes().map(|it| fabric.topology.ports(it).len()).sum();
        let (all_ports, queue_pairs) =
            (ports as f64 * BYTES_PER_PORT, census.queue_pairs * BYTES_PER_QUEUE_PAIR);
        let operations = planned_operations(fabric) as f64;
        let (operation_rows, paths) = match experiment.is_condensed() && thins_operations(fabric) {
            true => {
                (0.0, (operations * BYTES_PER_THINNED_OPERATION).min(ranks * MAX_BYTES_OF_PATH))
            }
            false => (operations.min(MAX_ROWS_IN_MEMORY), 0.0),
        };
        let tables = rows.clamp(0.0, MAX_ROWS_IN_MEMORY) * BYTES_PER_ROW
            + operation_rows * BYTES_PER_OPERATION;
        let tables = tables.min((limit::limit() / LIMIT_DIVISOR) as f64);
        // The census does not say how many slices stay inside domains, and those have no transfers.
        let has_transfer_for_each = is_condensed
            && fabric.settings.nic.qps == QpCount::PerMessage
            && fabric.topology.scale_up().is_none();
        let traced = if has_transfer_for_each { slices * share_sent } else { 0.0 };
        let of_load = reads * BYTES_PER_READ
            + waiting * BYTES_PER_WAITING_MESSAGE
            + traced * BYTES_PER_TRACED_TRANSFER;
        let nodes = built_ports * BYTES_PER_BUILT_PORT + ranks * BYTES_PER_RANK;
        let fluid = (census.data_queue_pairs - census.idle_queue_pairs)
            * BYTES_PER_FLUID_QUEUE_PAIR
            + census.idle_queue_pairs * BYTES_PER_SLEEPING_QUEUE_PAIR
            + ranks * BYTES_PER_FLUID_RANK;
        // The costs of QPs were fitted on busy fabrics, and so include those of the ports.
        let fluid = fluid.max(ports as f64 * BYTES_PER_FLUID_PORT);
        // A window drops its fluid model before it builds nodes, and opens only the QPs that are busy.
        // A span of a run with full coverage opens them all.
        let of_span = queue_pairs + ports as f64 * BYTES_PER_PORT_OF_SPAN;
        let of_span = if fabric.settings.has_all_packets() { of_span } else { 0.0 };
        let window_bytes = (nodes + of_span + ports as f64 * BYTES_PER_PORT_OF_WINDOW)
            .max(fluid * SHARE_FOR_REPLAY);
        let points = (census.queue_pairs * BYTES_OF_POINTS_PER_QUEUE_PAIR)
            .min(Self::for_saved_states() as f64);
        let own = match engine {
            Engine::Packet => nodes + queue_pairs,
            Engine::Fluid => fluid,
            Engine::Sampled => fluid + points + window_bytes,
        };
        let node_bytes = if engine == Engine::Packet { own } else { 0.0 };
        let bytes = BASE_BYTES + all_ports + tables + paths + of_load + own;
        let has_windows = engine == Engine::Sampled;
        let optional_bytes = tables + if has_windows { points } else { 0.0 };
        Self { bytes, window_bytes, node_bytes, optional_bytes, has_windows }
    }

    /// Returns the most bytes that a sampled run may take for saved states of its fluid model.
    pub fn for_saved_states() -> u64 {
        MAX_BYTES_OF_SAVED_STATES.min(limit::limit() / LIMIT_DIVISOR)
    }

    /// Leaves out the nodes that `placement` puts on other machines.
    pub fn on_this_machine(self, placement: &Placement) -> Self {
        let Placement::Machines(mesh) = placement else { return self };
        let node_bytes = self.node_bytes / mesh.size() as f64;
        Self { bytes: self.bytes - self.node_bytes + node_bytes, node_bytes, ..self }
    }

    /// Returns the bytes of a sampled run that has so many `windows` under way.
    pub fn with_windows(self, windows: f64) -> f64 {
        self.bytes + (windows - 1.0) * self.window_bytes
    }

    /// Returns how many of the machine's cores each window of a sampled run must take, so that no more run at
    /// once than fit into the memory that is not reserved.
    pub fn cores_per_window(self) -> usize {
        let windows = 1 + (Self::available() as f64 / self.window_bytes).min(1e6) as usize;
        std::thread::available_parallelism().map_or(1, usize::from).div_ceil(windows)
    }
}

/// Returns how many reads begin before the run is stopped, and how many of their messages must wait in NICs at once, because
/// the clients could not have received them yet.
fn reads_and_waiting_messages(fabric: &Fabric) -> (f64, f64) {
    let (mut begun, mut most_waiting) = (0.0, 0f64);
    let inside = fabric.topology.scale_up().map(|it| it.rate).unwrap_or_default();
    for load in &fabric.loads {
        let LoadKind::Reads(plan) = &load.kind else { continue };
        let Some(first) = plan.reads.first() else { continue };
        let rate = fabric.topology.nic_rate(first.client) + inside;
        let (mut waiting, mut since): (f64, Time) = (0.0, first.at);
        for read in plan.reads.iter().take_while(|it| it.at < fabric.settings.stop_time()) {
            let received = rate.bytes_in(read.at - since) * plan.clients as f64;
            waiting = (waiting - received / plan.bytes.as_f64()).max(0.0) + f64::from(plan.fan_in);
            (begun, since, most_waiting) = (begun + 1.0, read.at, most_waiting.max(waiting));
        }
    }
    (begun, most_waiting)
}

/// Estimates how many ports the nodes have that packets reach.
fn built_ports(experiment: &Experiment, census: &Census) -> f64 {
    let (fabric, topology) = (&experiment.fabric, &experiment.fabric.topology);
    let ranks = fabric.loads.iter().flat_map(|load| load.hosts.iter().copied());
    let their_leaves = ranks.clone().flat_map(|it| topology.ports(it)).map(|it| it.peer);
    let ends = BTreeSet::from_iter(ranks.chain(their_leaves));
    // Other loads do not list their receivers, and a fault can lead packets through any leaf.
    let are_ends_known = experiment.flows.is_empty()
        && fabric.faults.is_empty()
        && fabric.loads.iter().all(|load| load.is_of_collectives());
    let [mut hosts, mut leaves, mut upper] = [(0.0, 0.0); 3];
    for node in topology.nodes() {
        let (nodes, ports) = match topology.tier(node) {
            Tier::Spine | Tier::Core => &mut upper,
            _ if are_ends_known && !ends.contains(&node) => continue,
            Tier::Host => &mut hosts,
            Tier::Leaf => &mut leaves,
        };
        *nodes += 1.0;
        *ports += topology.ports(node).len() as f64;
    }
    let built =
        |(nodes, ports): (f64, f64), visits: f64| ports * (visits / nodes.max(1.0)).clamp(0.0, 1.0);
    let paths =
        if fabric.settings.has_one_path_per_qp() { census.queue_pairs } else { census.packets };
    let above_leaves = census.link_transmissions - census.ack_transmissions - 2.0 * census.packets;
    built(hosts, 2.0 * census.queue_pairs)
        + built(leaves, 2.0 * paths)
        + built(upper, above_leaves.min(UPPER_SWITCHES_PER_PATH * paths))
}

//! How much memory a run needs, and how much it may have.
//!
//! The costs here were fitted to the peaks of whole commands. `journal/293-estimates-for-three-engines.md` has their
//! errors.

use std::collections::BTreeSet;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};

use fabric_model::settings::Engine;
use fabric_model::topology::Tier;
use fabric_model::units::Bytes;
use fabric_model::{Census, Experiment};
use fabric_records::MEMORY_LIMIT;

use crate::Placement;
use crate::recorder::{planned_operations, thins_operations};

/// The environment variable that replaces the memory which the system reports.
const LIMIT_VARIABLE: &str = "FABRIC_BENCH_MEMORY";

const BASE_BYTES: f64 = 100e6;
/// What the topology, the totals and the report take for any port.
const BYTES_PER_PORT: f64 = 0.9e3;
/// What a port adds to that if packets reach its node.
const BYTES_PER_BUILT_PORT: f64 = 4e3;
/// What a QP takes with packets, with the recorder's share and a checkpoint. The report takes as much later.
const BYTES_PER_QUEUE_PAIR: f64 = 1.5e3;
/// The same in the fluid model, with its route for clear-to-sends, and for a QP that sleeps there.
const BYTES_PER_FLUID_QUEUE_PAIR: f64 = 2.8e3;
const BYTES_PER_SLEEPING_QUEUE_PAIR: f64 = 0.6e3;
/// The part of the fluid model's memory that a window takes while it runs that model again, without a recorder.
const SHARE_FOR_REPLAY: f64 = 0.9;
/// What the restart points of a sampled run take.
const BYTES_OF_POINTS_PER_QUEUE_PAIR: f64 = 10e3;
const MAX_BYTES_OF_POINTS: f64 = 1e9;
/// What a rank of a collective takes with its packets in flight, and in the fluid engine.
const BYTES_PER_RANK: f64 = 60e3;
const BYTES_PER_FLUID_RANK: f64 = 20e3;
/// What the report takes for a row of `messages`. It streams longer tables than these from disk.
const BYTES_PER_ROW: f64 = 300.0;
const MAX_ROWS_IN_MEMORY: f64 = 8e6;
/// A condensed run has a row of `transfers`, which takes as much, for about so many slices.
const SLICES_PER_TRANSFER: f64 = 50.0;
/// What the report takes for a row of `operations`.
const BYTES_PER_OPERATION: f64 = 200.0;
/// What the recorder takes for each operation, if it keeps only those that may be on a critical path.
const BYTES_PER_THINNED_OPERATION: f64 = 10.0;
/// The ranks' paths join in each iteration, so more iterations add little to a rank's share.
const MAX_BYTES_OF_PATH: f64 = 50e3;
/// How many switches a path has between its leaves in a fabric of three tiers.
const UPPER_SWITCHES_PER_PATH: f64 = 3.0;

/// The windows of all runs share their memory, and seldom all need it at once. So a sampled run keeps only this part of
/// a window's memory from other runs.
const WINDOWS_PER_RUN: f64 = 0.5;

/// What all [`Reservation`]s of this process hold.
static RESERVED: Mutex<Held> = Mutex::new(Held::NOTHING);
static RELEASED: Condvar = Condvar::new();

/// The peak memory that one run is expected to need, with its report.
#[derive(Debug, Clone, Copy)]
pub struct MemoryNeeds {
    /// The bytes of the whole run. A sampled run is counted with one window at a time.
    pub bytes: f64,
    /// The bytes of each further window.
    window_bytes: f64,
    /// Those of the `bytes` that are the state of the packet engine's nodes.
    node_bytes: f64,
    has_windows: bool,
}

/// Memory that is set aside for one run or window, until this is dropped.
#[derive(Debug)]
pub struct Reservation(Held);

/// The bytes of some reservations.
#[derive(Debug, Clone, Copy)]
struct Held {
    of_runs: u64,
    /// The part of those that any window may use.
    for_windows: u64,
    of_windows: u64,
}

impl Held {
    const NOTHING: Self = Self { of_runs: 0, for_windows: 0, of_windows: 0 };

    fn in_use(self) -> u64 {
        self.of_runs - self.for_windows + self.of_windows
    }

    fn reserve(&mut self, more: Self) -> Reservation {
        self.of_runs += more.of_runs;
        self.for_windows += more.for_windows;
        self.of_windows += more.of_windows;
        Reservation(more)
    }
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
        let rows = census.messages - if is_condensed { slices - transfers } else { 0.0 };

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
        let nodes = built_ports * BYTES_PER_BUILT_PORT + ranks * BYTES_PER_RANK;
        let fluid = (census.data_queue_pairs - census.idle_queue_pairs)
            * BYTES_PER_FLUID_QUEUE_PAIR
            + census.idle_queue_pairs * BYTES_PER_SLEEPING_QUEUE_PAIR
            + ranks * BYTES_PER_FLUID_RANK;
        // A window drops its fluid model before it builds nodes, and opens only the QPs that are busy.
        // A span of a run with full coverage opens them all.
        let of_span = if fabric.settings.has_all_packets() { queue_pairs } else { 0.0 };
        let window_bytes = (nodes + of_span).max(fluid * SHARE_FOR_REPLAY);
        let points = (census.queue_pairs * BYTES_OF_POINTS_PER_QUEUE_PAIR).min(MAX_BYTES_OF_POINTS);
        let own = match engine {
            Engine::Packet => nodes + queue_pairs,
            Engine::Fluid => fluid,
            Engine::Sampled => fluid + points + window_bytes,
        };
        let node_bytes = if engine == Engine::Packet { own } else { 0.0 };
        let bytes = BASE_BYTES + all_ports + tables + paths + own;
        Self { bytes, window_bytes, node_bytes, has_windows: engine == Engine::Sampled }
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

    /// Sets the run's memory aside, and first waits until the other runs of this process leave enough.
    /// Fails, with a message for the user, if the run would not fit even alone.
    pub fn reserve(self) -> Result<Reservation, String> {
        Ok(self.reserve_within(self.limit()?))
    }

    /// Does as [`Self::reserve`], but returns `None` in place of waiting.
    pub fn try_reserve(self) -> Result<Option<Reservation>, String> {
        let (limit, mut held) = (self.limit()?, reserved());
        Ok(self.fits(*held, limit).then(|| held.reserve(self.of_run())))
    }

    fn limit(self) -> Result<u64, String> {
        let (bytes, limit) = (self.bytes as u64, limit()?);
        if bytes > limit {
            return Err(format!(
                "this run needs about {:.2} GB of memory, but only {:.2} GB can be had; use a smaller fabric \
                 or load, or a larger machine, or set {LIMIT_VARIABLE} to a larger size to try all the same",
                self.bytes / 1e9,
                limit as f64 / 1e9
            ));
        }
        Ok(limit)
    }

    /// Windows that take more than their runs have reserved end soon, so they keep no run from beginning.
    fn fits(self, held: Held, limit: u64) -> bool {
        held.of_runs + self.bytes as u64 <= limit
    }

    fn of_run(self) -> Held {
        let window = if self.has_windows { self.window_bytes as u64 } else { 0 };
        let for_windows = (window as f64 * WINDOWS_PER_RUN) as u64;
        Held { of_runs: self.bytes as u64 - window + for_windows, for_windows, of_windows: 0 }
    }

    fn reserve_within(self, limit: u64) -> Reservation {
        let waited = RELEASED.wait_while(reserved(), |held| !self.fits(*held, limit));
        waited.unwrap_or_else(PoisonError::into_inner).reserve(self.of_run())
    }

    /// Sets the memory of one window of this run aside, if the process has that much now. It always has room for one.
    pub fn try_reserve_window(self) -> Option<Reservation> {
        self.try_reserve_window_within(limit().unwrap_or(*MEMORY_LIMIT))
    }

    fn try_reserve_window_within(self, limit: u64) -> Option<Reservation> {
        let (mut held, of_windows) = (reserved(), self.window_bytes as u64);
        (held.of_windows == 0 || held.in_use() + of_windows <= limit)
            .then(|| held.reserve(Held { of_windows, ..Held::NOTHING }))
    }

    /// Returns the bytes that this process may use, and that none of its runs has reserved.
    pub fn available() -> u64 {
        let held = *reserved();
        limit().unwrap_or(*MEMORY_LIMIT).saturating_sub(held.in_use().max(held.of_runs))
    }

    /// Returns how many of the machine's cores each window of a sampled run must take, so that no more run at
    /// once than fit into the memory that is not reserved.
    pub fn cores_per_window(self) -> usize {
        let windows = 1 + (Self::available() as f64 / self.window_bytes).min(1e6) as usize;
        std::thread::available_parallelism().map_or(1, usize::from).div_ceil(windows)
    }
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

fn reserved() -> MutexGuard<'static, Held> {
    RESERVED.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut held = reserved();
        held.of_runs -= self.0.of_runs;
        held.for_windows -= self.0.for_windows;
        held.of_windows -= self.0.of_windows;
        RELEASED.notify_all();
    }
}

fn limit() -> Result<u64, String> {
    let Some(text) = std::env::var_os(LIMIT_VARIABLE).filter(|it| !it.is_empty()) else {
        return Ok(*MEMORY_LIMIT);
    };
    let size = text.to_string_lossy().parse::<Bytes>();
    size.map(|it| it.0).map_err(|error| format!("{LIMIT_VARIABLE}: {error}"))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;

    #[test]
    fn runs_that_do_not_fit_together_take_turns_and_windows_share_what_runs_leave() {
        let needs =
            MemoryNeeds { bytes: 40.0, window_bytes: 20.0, node_bytes: 0.0, has_windows: true };
        let runs = [(); 3].map(|()| needs.reserve_within(100));
        let windows = |limit| [(); 6].map(|()| needs.try_reserve_window_within(limit));
        assert_eq!([100, 60].map(|it| windows(it).into_iter().flatten().count()), [2, 1]);
        drop(runs);

        let needs = MemoryNeeds { has_windows: false, ..needs };
        let running = AtomicU32::new(0);
        let run = || {
            for _ in 0..200 {
                let _memory = needs.reserve_within(100);
                assert!(running.fetch_add(1, Ordering::SeqCst) < 2);
                std::thread::yield_now();
                running.fetch_sub(1, Ordering::SeqCst);
            }
        };
        std::thread::scope(|scope| {
            for _ in 0..6 {
                scope.spawn(run);
            }
        });
    }
}

//! How much of a run gets packets.

use fabric_model::settings::{Coverage, Engine};
use fabric_model::{Census, Experiment, Fabric};

/// By default a run gets packets for at least this much work, in link transmissions, which takes 32 cores about
/// five seconds.
const MIN_DEFAULT_WORK: f64 = 1e9;

/// A run with more work than this gets more by default, by the cube root. A transmission takes longer in a large
/// fabric, and each window has more of every kind of traffic. See `journal/301-windows-during-the-pass.md`.
const MAX_WORK_AT_MIN_DEFAULT: f64 = 100e9;

/// A packed state of the fluid model takes about so many bytes for each QP, and for each node.
const BYTES_OF_QP: f64 = 150.0;
const BYTES_OF_NODE: f64 = 500.0;

/// A run whose states are larger than this cannot keep enough restart points to make replays short.
const MAX_BYTES_TO_LOOK_BACK: f64 = 24e6;

/// If the default is this share of a run or more, the fluid pass and the windows would save little. The run is then
/// simulated with packets from start to end.
pub(crate) const MIN_SHARE_FOR_EXACT: f64 = 0.4;

/// A message takes about as long as this many link transmissions.
const WORK_OF_MESSAGE: f64 = 30.0;

/// Building and measuring a window takes about so much work for each node.
const WORK_OF_NODE: f64 = 2e3;

/// The shares of a run's traffic that get packets.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    pub asked: f64,
    pub default: f64,
    /// The data packets that the run is expected to have, once for each link crossed.
    pub transmissions: f64,
    /// The work for each of those, with its share of ACKs and messages.
    work_per_transmission: f64,
    /// The work of a window without any traffic.
    fixed_work: f64,
    /// Whether windows may be chosen after the pass. If not, each is chosen before the pass reaches it.
    pub can_look_back: bool,
    pub memory: fabric_engine::MemoryNeeds,
}

impl Budget {
    /// Returns `None` if the run has no windows, because of its engine or because it is small.
    pub fn of(experiment: &Experiment) -> Option<Self> {
        let Fabric { settings, topology, .. } = &experiment.fabric;
        let census = (settings.engine == Engine::Sampled).then(|| Census::of(experiment))?;
        let share = share_before_stop(&experiment.fabric, &census);
        let work = share * (census.link_transmissions + WORK_OF_MESSAGE * census.messages);
        let default = MIN_DEFAULT_WORK * libm::cbrt(work / MAX_WORK_AT_MIN_DEFAULT).max(1.0) / work;
        let asked = match settings.coverage {
            Coverage::Auto => Some(default).filter(|&share| share < MIN_SHARE_FOR_EXACT)?,
            _ if settings.coverage.is_full() => 1.0,
            Coverage::Percent(percent) => percent / 100.0,
        };
        let transmissions = share * (census.link_transmissions - census.ack_transmissions);
        let nodes = topology.node_count() as f64;
        let state_bytes = census.queue_pairs * BYTES_OF_QP + nodes * BYTES_OF_NODE;
        Some(Self {
            asked,
            default,
            transmissions,
            work_per_transmission: work / transmissions.max(1.0),
            fixed_work: WORK_OF_NODE * nodes,
            can_look_back: state_bytes <= MAX_BYTES_TO_LOOK_BACK,
            memory: fabric_engine::MemoryNeeds::of(experiment, &census),
        })
    }

    /// Returns the work of a packet run.
    pub fn work(self) -> f64 {
        self.transmissions * self.work_per_transmission
    }

    /// Returns the work of a window that has so many `transmissions` of data packets.
    pub fn work_of_window(self, transmissions: f64) -> f64 {
        self.fixed_work + transmissions * self.work_per_transmission
    }
}

/// Returns the most of a load that the links could carry in full packets before the time in `until`.
fn share_before_stop(fabric: &Fabric, census: &Census) -> f64 {
    let Some(until) = fabric.settings.until else { return 1.0 };
    let bytes: f64 = fabric.topology.cables().map(|cable| cable.rate.bytes_in(until)).sum();
    let packets = bytes / fabric.largest_frame().as_f64();
    (packets / (census.link_transmissions - census.ack_transmissions)).min(1.0)
}

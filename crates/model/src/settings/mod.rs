//! The configuration of switches and NICs.
//!
//! Each struct is one table of a scenario file, and its defaults follow real hardware. The comments
//! on the fields are published as `docs/settings.md` and in the JSON Schema, so they are written
//! for users. The former names of keys are resolved by `fabric-scenario`, before these structs are
//! read.

mod ack_every;
mod cbfc;
mod ecn;
mod engine;
mod fast_cnp;
mod headroom;
mod host_list;
mod nccl;
mod nccl_lists;
mod nic;
mod packet;
mod priorities;
mod recovery;
mod routing;
mod shared_headroom;
mod switch;
mod tier;
mod timers;
mod trimming;
mod watchdog;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub use ack_every::AckEvery;
pub use cbfc::CbfcSettings;
pub use ecn::{EcnAtRate, EcnSettings};
pub use engine::{Coverage, Engine, FluidSteps, MaxExactWork};
pub use fast_cnp::FastCnpSettings;
pub use headroom::Headroom;
pub(crate) use headroom::{
    SharesOfRate, arrivals_within, beyond_an_xoff, round_trip_of_pause, round_trip_of_pause_at,
};
pub use host_list::HostList;
pub use nccl::{ChannelRules, CollectiveSchedule, NcclSettings, TunerRules};
pub(crate) use nccl_lists::Collective;
pub use nccl_lists::{Algorithms, NcclAlgorithm, Protocol, Protocols};
pub use nic::{
    BaseRttCounts, CnpScope, NicSettings, PathSelection, QpCount, SlowReceivers, TimeoutAction,
    WindowCounts,
};
pub use packet::{PacketSettings, TelemetrySettings};
pub use priorities::{PfcSettings, PrioritySettings};
pub use recovery::Recovery;
pub use routing::{AdaptiveSettings, Balance, Hash, RoutingSettings};
pub use shared_headroom::SharedHeadroom;
pub(crate) use switch::Cells;
pub use switch::{SwitchSettings, XonOffsetCounts};
pub use tier::{OwnTable, TierEcn, TierSettings};
pub use timers::QpTimers;
pub use trimming::{TrimSelection, TrimmingSettings};
pub use watchdog::{WatchdogAction, WatchdogSettings};

use crate::ids::Priority;
use crate::invalid::{Invalid, require, require_positive};
use crate::topology::DirectedLink;
use crate::units::{Bytes, Duration, Time};

/// Everything that configures a fabric, apart from its topology, its workload and the parameters of
/// its congestion-control scheme.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How the run is simulated: "packet" is exact, "fluid" is an estimate, and "sampled" corrects that
    /// estimate with windows of packets.
    // The packet engine is the default, because only it checks the promises on all the traffic. Use
    // "sampled" for a run that would take over ten minutes, and "fluid" to rank many settings. See
    // journal/221-combining-windows.md.
    pub engine: Engine,
    /// The share of the traffic that gets packets under the sampled engine. With "auto", the share
    /// falls as the run grows. Any share over 50% is full coverage.
    pub coverage: Coverage,
    /// How long each span of packets is at full coverage. Shorter spans can use more machines, and inherit more of the
    /// fluid model's errors. By default it is 20 ms, or longer if that has little traffic.
    pub span: Option<Duration>,
    /// A sampled run that may or may not meet its requirements is done again with every packet, if that
    /// takes at most so many link transmissions. A message counts as 30. With 0, the estimate always stands.
    pub max_exact_work: MaxExactWork,
    /// How long the steps of the fluid model are, under the fluid and the sampled engine.
    pub fluid_steps: FluidSteps,
    /// The simulated time at which a run stops, if its load has not ended by then. Such a run is
    /// incomplete, so no verdict ranks it.
    // Off by default, because a verdict needs whole runs. Set it to look at the start of a load that is
    // too long to simulate. See journal/256-until-and-require.md.
    pub until: Option<Duration>,
    /// The sizes of frames and of their headers.
    pub packet: PacketSettings,
    /// Which priorities are lossless, and how they share a link.
    pub priorities: PrioritySettings,
    /// Priority flow control (PFC, IEEE 802.1Qbb).
    pub pfc: PfcSettings,
    /// Credit-based flow control (CBFC), in place of PFC.
    pub cbfc: CbfcSettings,
    /// A switch's shared buffer, its PFC thresholds and its ECN marking.
    pub switch: SwitchSettings,
    /// How switches choose among equal-cost paths, and how soon they route around a failure.
    pub routing: RoutingSettings,
    /// The PFC watchdog, which limits how long a port may stay paused.
    pub watchdog: WatchdogSettings,
    /// In-band network telemetry (INT), for the schemes that use it.
    pub telemetry: TelemetrySettings,
    /// A NIC's queue pairs, acknowledgements and retransmissions.
    pub nic: NicSettings,
    /// How collectives are carried out.
    pub nccl: NcclSettings,
    /// Messages that start only after other messages have been delivered.
    pub dependencies: DependencySettings,
    /// How often a run samples its queues, and which QPs it traces.
    pub records: RecordSettings,
}

/// Settings for messages that start only after other messages have been delivered.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DependencySettings {
    /// How long a host takes to learn of a delivery at another host. That news travels out of band,
    /// and not through the fabric. Unset, it takes the delay of the longest cable between the load's
    /// hosts, plus the latencies of one switch and of the two NICs.
    pub out_of_band_delay: Option<Duration>,
    /// When a receiver's workload learns that a message has arrived, and so may start what waits for it.
    // Waiting for the ACK is off by default, because hardware does not do it. Turn it on only to
    // compare with SimAI. It brought an all-reduce of 1 MiB from 7.7% under SimAI's time to 0.4%
    // under. See journal/088-agreeing-with-simai.md.
    pub receiver_learns: ReceiverLearns,
}

/// When a receiver's workload learns that a message has arrived.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ReceiverLearns {
    /// When the message is delivered, as on hardware.
    #[default]
    AtDelivery,
    /// Out of band, after the sender has the last ACK. This is a convention of SimAI.
    AtAck,
}

/// How often a run samples its queues.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RecordSettings {
    /// The simulated time between two samples of an egress queue's depth.
    pub queue_interval: Duration,
    /// An egress queue is sampled only while it is at least this deep, which keeps idle queues out
    /// of the records.
    pub queue_floor: Bytes,
    /// The table `qp_trace` records the rate and state of the QPs that these hosts send on, up to 16
    /// for each host. If this and `trace_to` are unset, it has one QP of each kind of load.
    // Off by default, because one QP of each kind of load is traced anyway. Set this or `trace_to`
    // to see what the scheme does on other QPs. Tracing changes no result, so there is no gain to
    // measure. Three traces of Kestrel took 42 to 121 kB. See
    // journal/108-the-pause-tree-and-the-trace-of-a-qp.md.
    pub trace_from: Option<HostList>,
    /// Only QPs that send to these hosts are traced. Without `trace_from`, all of those are.
    pub trace_to: Option<HostList>,
    /// The simulated time between two samples of a traced QP. Unset, it begins at 1 µs and doubles
    /// after every 256 samples.
    pub trace_interval: Option<Duration>,
    /// A run whose collectives and sends plan more slices than this is condensed: it keeps totals in
    /// place of their rows. Unset, it is 8,000,000.
    pub max_slice_rows: Option<u64>,
    /// Whether switches record the ports that each QP uses, also under ECMP without faults, where they can be
    /// computed afterwards. Unset, they do not.
    // Off by default, because it takes about a fifth of a run's time. Turn it on to learn when each QP
    // last used a link, as `advise` does to aim its cuts. See journal/331-the-cost-of-recording-paths.md.
    pub paths: Option<bool>,
    /// Whether a host's unsent messages enter the digest before its ports' counters, as in versions up to
    /// 578639dc, whose stored scenarios imply this. It changes no result. Unset, they enter afterwards.
    pub unsent_before_ports: Option<bool>,
    /// Whether the messages inside scale-up domains enter the digest in the order of their ends, as in versions up to
    /// 8e71031c, whose stored scenarios imply this. It changes no result, but slows a condensed run. Unset, their order does not count.
    // Off by default, because it needs a record of each slice. See journal/1040-totals-of-slices-in-place.md.
    pub digest_in_order: Option<bool>,
}

impl RecordSettings {
    /// The tables and the checkpoints' log of this many slices stay under a gigabyte.
    pub const DEFAULT_MAX_SLICE_ROWS: u64 = 8_000_000;

    /// A host may open a QP for every message, so only the first that match are traced.
    pub(crate) const MAX_TRACED_PER_HOST: usize = 16;
}

impl Default for RecordSettings {
    fn default() -> Self {
        Self {
            queue_interval: Duration::from_micros(50),
            queue_floor: Bytes(100_000),
            trace_from: None,
            trace_to: None,
            trace_interval: None,
            max_slice_rows: None,
            paths: None,
            unsent_before_ports: None,
            digest_in_order: None,
        }
    }
}

impl Settings {
    /// Returns the settings of switches and NICs that take no time and acknowledge every packet, and
    /// of textbook collectives. They are those of the `ideal` profile.
    pub fn ideal() -> Self {
        let mut settings = Self::default();
        settings.switch.latency = Duration::ZERO;
        settings.nic.send_latency = Duration::ZERO;
        settings.nic.receive_latency = Duration::ZERO;
        settings.nic.ack_every = AckEvery::PACKET;
        settings.nic.base_rtt_per_qp = false;
        settings.nic.sprays_over_planes = false;
        settings.nccl.schedule = CollectiveSchedule::Ideal;
        settings
    }

    /// Returns whether all the traffic gets packets, in one simulation or in the spans of a run with full coverage.
    pub fn has_all_packets(&self) -> bool {
        self.engine == Engine::Packet || (self.engine == Engine::Sampled && self.coverage.is_full())
    }

    /// Returns the time at which a run stops at the latest.
    pub fn stop_time(&self) -> Time {
        self.until.map_or(Time::NEVER, |until| Time::ZERO + until)
    }

    /// Returns the time from when a packet's last bit comes off `link` until the node acts on it.
    pub fn receive_pipeline(&self, link: DirectedLink) -> Duration {
        if link.to_host { self.nic.receive_latency } else { self.switch.latency }
    }

    /// Returns the time that a packet spends in the pipelines at both ends of `link`. All of a
    /// switch's latency comes before its buffer, so only a NIC has a pipeline for sending.
    pub fn pipelines(&self, link: DirectedLink) -> Duration {
        let sending = if link.from_host { self.nic.send_latency } else { Duration::ZERO };
        sending + self.receive_pipeline(link)
    }

    /// Returns whether links use credits in place of PFC. Without a lossless priority they use neither.
    pub fn uses_cbfc(&self) -> bool {
        self.cbfc.enabled && !self.priorities.lossless.is_empty()
    }

    /// Returns whether switches trim the data of this `priority`. Data that shares the queue of
    /// trimmed packets is not trimmed, because its own headers would keep it out of that queue.
    pub fn trims(&self, priority: Priority) -> bool {
        let trimming = &self.switch.trimming;
        trimming.enabled
            && priority != trimming.priority
            && !self.priorities.lossless.contains(priority)
    }

    /// Returns the priority of trimmed packets, if switches trim and that priority is strict.
    #[inline(always)]
    pub fn strict_trimmed_priority(&self) -> Option<Priority> {
        let TrimmingSettings { enabled, priority, .. } = self.switch.trimming;
        (enabled && self.priorities.strict.contains(priority)).then_some(priority)
    }

    /// Returns whether all the packets of a QP take one path while nothing fails. That is so if
    /// NICs give them the same entropy value, and switches only hash it.
    pub fn has_one_path_per_qp(&self) -> bool {
        self.routing.balance == Balance::Ecmp && self.nic.path_selection == PathSelection::Fixed
    }

    /// Returns the most paths that the packets of one QP can take at once, which may be infinite.
    pub fn max_paths_at_once(&self) -> f64 {
        match self.routing.balance {
            balance if balance.is_per_packet() => f64::INFINITY,
            Balance::Ecmp if !self.has_one_path_per_qp() => self.nic.entropy_values.into(),
            _ => 1.0,
        }
    }

    /// Checks the settings, as far as that is possible without knowing the topology.
    pub(crate) fn validate(&self) -> Result<(), Invalid> {
        self.packet.validate()?;
        self.telemetry.validate()?;
        self.priorities.validate()?;
        self.pfc.validate()?;
        self.cbfc.validate()?;
        self.switch.validate()?;
        self.switch.validate_own_tables()?;
        self.routing.validate()?;
        self.nic.validate()?;
        self.nccl.validate()?;
        self.watchdog.validate()?;
        if let Some(span) = self.span {
            require_positive(span, "span")?;
        }
        let is_a_count = (0.0..f64::INFINITY).contains(&self.max_exact_work.0);
        require(is_a_count, "max_exact_work", "a finite number that is at least 0")?;
        if let Some(until) = self.until {
            require_positive(until, "until")?;
        }
        if let Some(delay) = self.dependencies.out_of_band_delay {
            require_positive(delay, "dependencies.out_of_band_delay")?;
        }
        // A run writes out its samples, and can be stopped, only at the barrier that ends each epoch
        // of 100 µs. This limits a queue to a thousand samples in between.
        let is_sparse = self.records.queue_interval >= Duration::from_nanos(100);
        require(is_sparse, "records.queue_interval", "at least 100ns")?;
        let is_sparse =
            self.records.trace_interval.is_none_or(|it| it >= Duration::from_nanos(100));
        require(is_sparse, "records.trace_interval", "at least 100ns")
    }
}

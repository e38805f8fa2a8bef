//! The settings that a calibration may fit.

use fabric_model::settings::{NicSettings, Protocol};
use fabric_model::units::{Duration, Rate};

use super::rack::Rack;

/// A fit stays below these, so that the scenario accepts every value that it tries.
const MAX_GBPS: f64 = 1e5;
const MAX_NANOS: f64 = 1e6;
/// No hardware is below these, so a fit that ends there makes up for some other difference.
const MIN_GBPS: f64 = 1.0;
const MIN_NANOS: f64 = 20.0;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Parameter {
    NicLatency,
    StartLatency,
    ScaleUpRate,
    ScaleUpStepLatency,
    NetworkStepLatency,
    NicEfficiency,
    StartLatencyOf(Protocol),
    NetworkStepLatencyOf(Protocol),
}

impl Parameter {
    /// Those that the output lists if they were not fitted. A protocol's own latencies only refine them.
    pub const MAIN: [Self; 6] = [
        Self::NicLatency,
        Self::StartLatency,
        Self::ScaleUpRate,
        Self::ScaleUpStepLatency,
        Self::NetworkStepLatency,
        Self::NicEfficiency,
    ];

    pub fn keys(self) -> &'static [&'static str] {
        match self {
            Self::NicLatency => &["nic.send_latency", "nic.receive_latency"],
            Self::NicEfficiency => &["nic.efficiency"],
            Self::StartLatency => &["nccl.start_latency"],
            Self::ScaleUpRate => &["servers.scale_up_rate"],
            Self::ScaleUpStepLatency => &["nccl.scale_up_step_latency"],
            Self::NetworkStepLatency => &["nccl.network_step_latency"],
            Self::StartLatencyOf(Protocol::Ll) => &["nccl.ll_start_latency"],
            Self::StartLatencyOf(Protocol::Ll128) => &["nccl.ll128_start_latency"],
            Self::StartLatencyOf(Protocol::Simple) => &["nccl.simple_start_latency"],
            Self::NetworkStepLatencyOf(Protocol::Ll) => &["nccl.ll_network_step_latency"],
            Self::NetworkStepLatencyOf(Protocol::Ll128) => &["nccl.ll128_network_step_latency"],
            Self::NetworkStepLatencyOf(Protocol::Simple) => &["nccl.simple_network_step_latency"],
        }
    }

    /// Returns the measurement that would determine it.
    pub fn needs(self) -> &'static str {
        match self {
            Self::NicLatency => "ib_write_lat between two hosts on one switch",
            Self::NicEfficiency => {
                "ib_write_bw with messages of 64 KiB and more, or nccl-tests across the network up to 1 GiB"
            }
            Self::StartLatency | Self::StartLatencyOf(_) => "nccl-tests from 8 bytes up",
            Self::ScaleUpRate => "nccl-tests inside one server, up to 1 GiB",
            Self::ScaleUpStepLatency => {
                "nccl-tests from 8 bytes up inside one server, on 2 GPUs and on all"
            }
            Self::NetworkStepLatency | Self::NetworkStepLatencyOf(_) => {
                "nccl-tests from 8 bytes up, on two different numbers of servers"
            }
        }
    }

    /// Returns the value from which a fit starts, if the `rack` has such a setting. It is in nanoseconds, in
    /// Gb/s, or the inverse of an efficiency.
    /// NCCL's latencies start from its own figures for the LL protocol.
    pub fn start(self, rack: &Rack) -> Option<f64> {
        let (nic, nccl) = (&rack.fabric.settings.nic, &rack.fabric.settings.nccl);
        let nanos = |given: Option<Duration>, usual| {
            given.map_or(usual, |it| it.as_nanos().max(100) as f64)
        };
        let scale_up = rack.fabric.topology.scale_up();
        match self {
            Self::NicLatency => Some(nanos(Some(nic.send_latency), 0.0)),
            Self::NicEfficiency => Some(1.0 / nic.efficiency),
            Self::StartLatency => Some(nanos(nccl.start_latency, 6600.0)),
            Self::ScaleUpRate => {
                scale_up.filter(|_| rack.has_servers).map(|it| it.rate.as_bps() / 1e9)
            }
            Self::ScaleUpStepLatency => scale_up.map(|_| nanos(nccl.scale_up_step_latency, 1000.0)),
            Self::NetworkStepLatency => Some(nanos(nccl.network_step_latency, 5000.0)),
            Self::StartLatencyOf(it) => Some(nanos(nccl.start_latency_of(it), 6600.0)),
            Self::NetworkStepLatencyOf(it) => Some(nanos(nccl.network_step_latency_of(it), 5000.0)),
        }
    }

    /// Returns whether a fit that ends at `value` has run into a limit of this setting.
    pub fn is_at_limit(self, value: f64) -> bool {
        let range = match self {
            Self::ScaleUpRate => MIN_GBPS..=MAX_GBPS,
            Self::NicEfficiency => NicSettings::MIN_EFFICIENCY..=1.0 / NicSettings::MIN_EFFICIENCY,
            _ => MIN_NANOS..=MAX_NANOS,
        };
        value <= *range.start() || value >= *range.end()
    }

    /// Returns the assignments that give it a `value`, as `--set` takes them.
    pub fn assignments(self, value: f64) -> impl Iterator<Item = String> {
        let value = match self {
            Self::ScaleUpRate => Rate::from_bps(value.ceil().min(MAX_GBPS) * 1e9).to_string(),
            // The inverse is mirrored at 1, so that a fit which starts there finds no plateau below it.
            Self::NicEfficiency => {
                format!("{:.3}", value.min(1.0 / value).max(NicSettings::MIN_EFFICIENCY))
            }
            _ => Duration::from_nanos(value.round().min(MAX_NANOS) as u64).to_string(),
        };
        self.keys().iter().map(move |key| format!("{key}={value}"))
    }
}

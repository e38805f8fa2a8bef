//! How the switches and NICs are configured. Each struct is a table of a scenario file, and its
//! defaults are those of real hardware.

mod ecn;
mod headroom;
mod host_list;
mod nic;
mod packet;
mod priorities;
mod routing;
mod switch;
mod watchdog;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub use ecn::{EcnAtRate, EcnSettings};
pub use headroom::Headroom;
pub(crate) use headroom::{arrivals_within, round_trip_of_pause};
pub use host_list::HostList;
pub use nic::{
    BaseRttCounts, NicSettings, QpCount, Recovery, SlowReceivers, TimeoutAction, WindowCounts,
};
pub use packet::{PacketSettings, TelemetrySettings};
pub use priorities::{PfcSettings, PrioritySettings};
pub use routing::{Balance, Hash, RoutingSettings};
pub use switch::SwitchSettings;
pub use watchdog::{WatchdogAction, WatchdogSettings};

use crate::invalid::{Invalid, require, require_positive};
use crate::units::{Bytes, Duration};

/// Everything about a fabric but its shape, its load and its scheme.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Frame sizes.
    pub packet: PacketSettings,
    /// Which priorities are lossless, and how they share a link.
    pub priorities: PrioritySettings,
    /// Priority flow control.
    pub pfc: PfcSettings,
    /// Switch buffers and marking.
    pub switch: SwitchSettings,
    /// How switches choose among equally short paths.
    pub routing: RoutingSettings,
    /// What is done about a port that stays paused.
    pub watchdog: WatchdogSettings,
    /// In-band telemetry, for the schemes that use it.
    pub telemetry: TelemetrySettings,
    /// Connections, acknowledgements and retries.
    pub nic: NicSettings,
    /// Messages that wait for others.
    pub dependencies: DependencySettings,
    /// What is written down.
    pub records: RecordSettings,
}

/// Messages that wait for others.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DependencySettings {
    /// How long a host takes to learn, outside the fabric, of a delivery at another host. By
    /// default, the longest link's delay.
    pub out_of_band_delay: Option<Duration>,
}

/// What is written down.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RecordSettings {
    /// The time between samples of a queue's depth.
    pub queue_interval: Duration,
    /// Queues are sampled only while they reach this depth.
    pub queue_floor: Bytes,
}

impl Default for RecordSettings {
    fn default() -> Self {
        Self { queue_interval: Duration::from_micros(50), queue_floor: Bytes(100_000) }
    }
}

impl Settings {
    /// Checks what can be checked without knowing the topology.
    pub(crate) fn validate(&self) -> Result<(), Invalid> {
        self.packet.validate()?;
        self.telemetry.validate()?;
        self.priorities.validate()?;
        self.pfc.validate()?;
        self.switch.validate()?;
        self.routing.validate()?;
        self.nic.validate()?;
        self.watchdog.validate()?;
        if let Some(delay) = self.dependencies.out_of_band_delay {
            require_positive(delay, "dependencies.out_of_band_delay")?;
        }
        // A run can neither write its samples out nor be stopped more often than every 100 µs.
        let is_sparse = self.records.queue_interval >= Duration::from_nanos(100);
        require(is_sparse, "records.queue_interval", "at least 100ns")
    }
}

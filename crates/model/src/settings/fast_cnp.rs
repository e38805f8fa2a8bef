//! The settings of fast CNP, by which a congested switch notifies senders itself.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::invalid::{Invalid, require};
use crate::units::Duration;

/// Fast CNP. A switch sends a CNP straight to the sender of a data packet that joins a congested queue,
/// with the probability that its ECN thresholds give. It affects only schemes that use CNPs.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FastCnpSettings {
    /// Whether switches send CNPs. `nic.cnp_priority` must be lossy.
    // Off by default, because few switches can do it. Turn it on to ask whether earlier notice prevents
    // pauses. It removed most of those of reads between two sites, and a tenth of Kestrel's. See
    // journal/1421-switches-that-send-cnps.md.
    pub enabled: bool,
    /// The least time between two CNPs from one switch to one QP. Unset, it is the scheme's interval
    /// between a receiver's CNPs.
    pub interval: Option<Duration>,
    /// The time from when the data packet joins its queue until the CNP joins its own.
    pub delay: Duration,
    /// Whether receivers still answer marked packets with CNPs of their own, so that a sender hears of
    /// the same congestion twice. They answer trimmed packets either way.
    // Off by default, as in the IETF's draft for senders that are known to accept a switch's CNPs. Turn it
    // on for NICs that cannot be silenced. See journal/1421-switches-that-send-cnps.md.
    pub receivers_too: bool,
}

impl Default for FastCnpSettings {
    fn default() -> Self {
        Self {
            enabled: false,
            interval: None,
            delay: Duration::from_micros(1),
            receivers_too: false,
        }
    }
}

impl FastCnpSettings {
    /// Returns whether receivers leave it to the switches to answer congestion.
    pub fn silences_receivers(&self) -> bool {
        self.enabled && !self.receivers_too
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        let is_short = |time| time <= Duration::from_millis(1000);
        require(self.interval.is_none_or(is_short), "switch.fast_cnp.interval", "at most 1s")?;
        require(is_short(self.delay), "switch.fast_cnp.delay", "at most 1s")
    }
}

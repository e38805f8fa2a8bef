//! Priorities, and the flow control that makes some of them lossless.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::ids::{Priority, PrioritySet};
use crate::invalid::{Invalid, require, require_positive};
use crate::units::{ByteTime, Bytes, Duration};

/// Which priorities are lossless, and how they share a link. Switches and NICs agree on this.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PrioritySettings {
    /// These are paused when buffers fill. The others are dropped.
    pub lossless: PrioritySet,
    /// These are served first, highest number first.
    pub strict: PrioritySet,
    /// The others share the rest of a link in these proportions, from priority 0 to 7.
    pub weights: [u16; Priority::COUNT],
}

impl Default for PrioritySettings {
    fn default() -> Self {
        Self {
            lossless: vec![Priority::ROCE].into(),
            strict: vec![Priority::CNP].into(),
            weights: [1; Priority::COUNT],
        }
    }
}

impl PrioritySettings {
    pub(super) fn validate(&self) -> Result<(), Invalid> {
        require(!self.weights.contains(&0), "priorities.weights", "eight numbers of 1 or more")
    }
}

/// Priority flow control (IEEE 802.1Qbb).
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PfcSettings {
    /// How long a pause frame holds, in units of 512 bit times. It is repeated at half that.
    pub quanta: u16,
    /// If false, a pause holds until it is lifted and is never repeated, as in HPCC's ns-3.
    pub expires: bool,
    /// How long a port takes to obey a PFC frame. The default is the most the standard allows.
    pub reaction: Duration,
}

impl Default for PfcSettings {
    fn default() -> Self {
        Self { quanta: u16::MAX, expires: true, reaction: Duration::from_picos(614_400) }
    }
}

impl PfcSettings {
    /// How long one pause frame holds a link, if pauses expire.
    pub(crate) fn hold_time(&self, byte_time: ByteTime) -> Option<Duration> {
        self.expires.then(|| byte_time.times(self.hold_bytes()))
    }

    /// What the link could have carried while one pause frame holds it.
    pub(crate) fn hold_bytes(&self) -> Bytes {
        Bytes(512 / 8) * self.quanta.into()
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        require_positive(self.quanta, "pfc.quanta")?;
        require(self.reaction <= Duration::from_millis(1000), "pfc.reaction", "at most 1s")
    }
}

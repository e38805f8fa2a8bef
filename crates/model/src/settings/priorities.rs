//! The settings of the eight priorities: which are lossless, how an egress port schedules them, and
//! the timing of priority flow control (PFC).

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::ids::{Priority, PrioritySet};
use crate::invalid::{Invalid, require, require_positive};
use crate::units::{ByteTime, Bytes, Duration};

/// Which priorities are lossless, and how they share a link. Switches and NICs use the same
/// settings.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PrioritySettings {
    /// The priorities that PFC pauses when buffers fill. Packets of the other priorities are
    /// dropped instead.
    pub lossless: PrioritySet,
    /// The priorities that an egress port serves before all others, highest number first.
    pub strict: PrioritySet,
    /// The weights of priorities 0 to 7. The priorities that are not `strict` share the rest of a
    /// link in these proportions.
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
    /// How long one pause frame holds a link, in quanta of 512 bit times. A port that is still
    /// congested repeats the frame after half of that time.
    pub quanta: u16,
    /// Whether a pause ends when its `quanta` run out. If false, a pause holds until XON and is
    /// never repeated, as in HPCC's ns-3.
    pub expires: bool,
    /// How long a port takes to obey a PFC frame. The default is the longest that the standard
    /// allows.
    pub reaction: Duration,
}

impl Default for PfcSettings {
    fn default() -> Self {
        Self { quanta: u16::MAX, expires: true, reaction: Duration::from_picos(614_400) }
    }
}

impl PfcSettings {
    /// Returns how long one pause frame holds a link, or `None` if pauses do not expire.
    pub(crate) fn hold_time(&self, byte_time: ByteTime) -> Option<Duration> {
        self.expires.then(|| byte_time.times(self.hold_bytes()))
    }

    /// Returns the bytes that a link could have carried during the time that one pause frame holds
    /// it.
    pub(crate) fn hold_bytes(&self) -> Bytes {
        Bytes(512 / 8) * self.quanta.into()
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        require_positive(self.quanta, "pfc.quanta")?;
        require(self.reaction <= Duration::from_millis(1000), "pfc.reaction", "at most 1s")
    }
}

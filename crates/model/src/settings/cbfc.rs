//! The settings of credit-based flow control (CBFC), which takes the place of PFC.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::invalid::{Invalid, require};
use crate::units::{Bytes, Duration};

/// Ultra Ethernet's credit-based flow control, in place of PFC on every link. A lossless frame may leave only
/// if the next node has promised it room. Time without credit counts as time paused. The defaults are SAI's.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CbfcSettings {
    /// Whether links use credits. The switches' PFC thresholds, reserves and headroom then have no effect, and
    /// `[pfc]` applies only to the watchdog.
    // Off by default, because few switches and NICs have it. Turn it on to compare it with PFC. On Kestrel
    // the deepest queue fell from 44 to 15 MB, but reads took a third longer or more. See
    // journal/1422-credit-based-flow-control.md.
    pub enabled: bool,
    /// How many credits each lossless priority of each port has. Unset, a switch gives each what automatic
    /// headroom would take with the default `pfc.reaction`, and an equal part of three quarters of the rest of its buffer. A NIC gives
    /// `nic.receive_buffer` in place of that part.
    pub credits: Option<u32>,
    /// The bytes that one credit pays for. A credit that is smaller than `switch.cell` wastes buffer, because a
    /// whole cell must be ready for it.
    pub credit_size: Bytes,
    /// The bytes that are added to a frame's size before it is divided into credits, from -16 to 127.
    pub packet_overhead: i8,
    /// A port returns credits (`CF_Update`) at most once in the time of so many bytes, or in an eighth of
    /// `watchdog.bound` if that is shorter.
    pub update_spacing: Bytes,
    /// How often a busy port reports the credits that it has spent (`CC_Update`), which recovers those of
    /// corrupted frames. An eighth of `watchdog.bound` applies if that is shorter.
    pub sync_period: Duration,
}

impl Default for CbfcSettings {
    fn default() -> Self {
        Self {
            enabled: false,
            credits: None,
            credit_size: Bytes(128),
            packet_overhead: 0,
            update_spacing: Bytes(6400),
            sync_period: Duration::from_micros(256),
        }
    }
}

impl CbfcSettings {
    /// Credits are counted in 20 bits.
    pub const MAX_CREDITS: u32 = (1 << 20) - 1;

    /// An update is an ordered set of this size for every two priorities, and needs no gap.
    pub const ORDERED_SET: Bytes = Bytes(8);

    /// Returns how many credits a `frame` costs.
    pub fn cost(&self, frame: Bytes) -> u64 {
        let counted = frame.0.saturating_add_signed(self.packet_overhead.into());
        counted.div_ceil(self.credit_size.0).max(1)
    }

    /// Returns the largest frame that costs at most so many `credits`.
    pub(crate) fn largest_frame_for(&self, credits: u64) -> Bytes {
        Bytes(
            (credits * self.credit_size.0).saturating_add_signed(-i64::from(self.packet_overhead)),
        )
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        let is_count = self.credits.is_none_or(|it| (1..=Self::MAX_CREDITS).contains(&it));
        require(is_count, "cbfc.credits", "1 to 1048575")?;
        require((16..=16_384).contains(&self.credit_size.0), "cbfc.credit_size", "16B to 16KiB")?;
        require(self.packet_overhead >= -16, "cbfc.packet_overhead", "-16 to 127")?;
        let is_spacing = (800..=1 << 20).contains(&self.update_spacing.0);
        require(is_spacing, "cbfc.update_spacing", "800B to 1MiB")?;
        let periods = Duration::from_micros(1)..=Duration::from_millis(250);
        require(periods.contains(&self.sync_period), "cbfc.sync_period", "1us to 250ms")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_costs_its_size_and_the_overhead_in_whole_credits() {
        let usual = CbfcSettings::default();
        assert_eq!([128, 129, 4158].map(|it| usual.cost(Bytes(it))), [1, 2, 33]);
        let tomahawk_ultra = CbfcSettings { credit_size: Bytes(56), packet_overhead: 16, ..usual };
        assert_eq!(tomahawk_ultra.cost(Bytes(4158)), 75);
        let negative = CbfcSettings { packet_overhead: -16, ..usual };
        assert_eq!([10, 144, 145].map(|it| negative.cost(Bytes(it))), [1, 1, 2]);
    }
}

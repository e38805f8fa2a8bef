//! A switch's buffer and its marking.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{EcnSettings, Headroom};
use crate::invalid::{Invalid, require};
use crate::units::{Bytes, Rate};

/// Switch buffers and marking.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SwitchSettings {
    /// The chip, such as "tomahawk-4", from which the scenario took `capacity`, `buffer` and `cell`.
    pub preset: Option<String>,
    /// The most that a switch's ports should add up to. More is only a warning.
    pub capacity: Option<Rate>,
    /// All of a switch's packet memory. What headroom and reserves leave is the shared pool.
    pub buffer: Bytes,
    /// The most that one queue may take. Further lossless arrivals for it go to their ingress
    /// port's headroom and pause that port; lossy ones are dropped. Unset, there is no limit.
    pub queue_limit: Option<Bytes>,
    /// Room for what still arrives after a pause is decided, for each port and lossless priority:
    /// "auto" (computed for each link), a share of that ("50%"), a size ("40kB"), or a multiple of
    /// the link's rate times its delay ("3bdp").
    pub headroom: Headroom,
    /// What each port and lossless priority may hold before it draws on the shared pool.
    pub reserve: Bytes,
    /// The dynamic threshold: an ingress port is paused once it holds this share of what is still
    /// free in the pool.
    pub alpha: f64,
    /// Whether a port uses `alpha` times its speed over 100 Gb/s, as HPCC's ns-3 does, instead of
    /// `alpha` itself. The `hpcc-ns3` profile sets it.
    pub alpha_scales_with_rate: bool,
    /// A static threshold, which replaces `alpha`.
    pub xoff: Option<Bytes>,
    /// How far under its threshold a paused port must fall to be resumed.
    pub xon_offset: Bytes,
    /// A lossy queue drops once it holds this share of what is still free in the pool.
    pub lossy_alpha: f64,
    /// Memory is handed out in cells of this size.
    pub cell: Bytes,
    /// ECN marking, by the depth of the queue as a packet leaves it. What you give is used as it is,
    /// on ports of every speed. What you leave unset takes the scheme's default, whose depths are in
    /// proportion to a port's speed. `describe` shows the values in force.
    pub ecn: EcnSettings,
}

impl Default for SwitchSettings {
    fn default() -> Self {
        Self {
            preset: None,
            capacity: None,
            buffer: Bytes(32_000_000),
            queue_limit: None,
            headroom: Headroom::Auto,
            reserve: Bytes(4096),
            alpha: 0.125,
            alpha_scales_with_rate: false,
            xoff: None,
            xon_offset: Bytes(8192),
            lossy_alpha: 1.0,
            cell: Bytes(1),
            ecn: EcnSettings::default(),
        }
    }
}

impl SwitchSettings {
    /// The memory that a frame takes.
    pub(crate) fn in_cells(&self, frame: Bytes) -> Bytes {
        if self.cell == Bytes(1) { frame } else { Bytes(frame.0.next_multiple_of(self.cell.0)) }
    }

    /// The dynamic threshold of a port of this `rate`.
    pub fn alpha_at(&self, rate: Rate) -> f64 {
        self.alpha * if self.alpha_scales_with_rate { rate.ratio(Rate::REFERENCE) } else { 1.0 }
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        require(self.alpha > 0.0 && self.alpha.is_finite(), "switch.alpha", "above 0")?;
        let lossy_alpha = self.lossy_alpha;
        require(lossy_alpha > 0.0 && lossy_alpha.is_finite(), "switch.lossy_alpha", "above 0")?;
        require((1..=4096).contains(&self.cell.0), "switch.cell", "1B to 4KiB")?;
        self.ecn.validate()
    }
}

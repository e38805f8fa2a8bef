//! The settings in which the switches of one tier differ from the others.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Headroom, SharedHeadroom, SwitchSettings, XonOffsetCounts};
use crate::invalid::{Invalid, require_fraction};
use crate::topology::Tier;
use crate::units::{Bytes, Rate};

/// The chip, buffer and thresholds of one tier's switches. A key that is unset has its value in `[switch]`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TierSettings {
    /// The tier's chip. It supplies what `switch.preset` does, except `latency`, which all switches share.
    pub preset: Option<String>,
    /// The tier's `switch.capacity`.
    pub capacity: Option<Rate>,
    /// The tier's `switch.buffer`.
    pub buffer: Option<Bytes>,
    /// The tier's `switch.slices`.
    pub slices: Option<u8>,
    /// The tier's `switch.cell`.
    pub cell: Option<Bytes>,
    /// The tier's `switch.headroom`.
    pub headroom: Option<Headroom>,
    /// The tier's `switch.shared_headroom`.
    pub shared_headroom: Option<SharedHeadroom>,
    /// The tier's `switch.reserve`.
    pub reserve: Option<Bytes>,
    /// The tier's `switch.alpha`. It replaces `switch.xoff` too.
    pub alpha: Option<f64>,
    /// The tier's `switch.xoff`.
    pub xoff: Option<Bytes>,
    /// The tier's `switch.xon_offset`.
    pub xon_offset: Option<Bytes>,
    /// The tier's `switch.xon_offset_counts`.
    pub xon_offset_counts: Option<XonOffsetCounts>,
    /// The tier's `switch.lossy_alpha`.
    pub lossy_alpha: Option<f64>,
    /// The tier's ECN thresholds, for ports of every speed.
    pub ecn: TierEcn,
}

/// The ECN thresholds of one tier's switches.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TierEcn {
    /// The tier's Kmin.
    pub kmin: Option<Bytes>,
    /// The tier's Kmax.
    pub kmax: Option<Bytes>,
    /// The tier's Pmax.
    pub pmax: Option<f64>,
}

impl SwitchSettings {
    /// Iterates over the tiers that have settings of their own, each with the name of its table.
    pub fn tiers(&self) -> impl Iterator<Item = (Tier, &'static str, &TierSettings)> {
        let all = [
            (Tier::Leaf, "leaf", &self.leaf),
            (Tier::Spine, "spine", &self.spine),
            (Tier::Core, "core", &self.core),
        ];
        all.into_iter().filter_map(|(tier, name, own)| Some((tier, name, own.as_deref()?)))
    }

    /// Iterates over the settings that tiers have of their own.
    pub fn tiers_mut(&mut self) -> impl Iterator<Item = &mut TierSettings> {
        [&mut self.leaf, &mut self.spine, &mut self.core].into_iter().flat_map(Option::as_deref_mut)
    }

    /// Returns the settings in force on the switches of `tier`. Their ECN thresholds are not among
    /// these, but in [`crate::Fabric::ecn_at`].
    pub fn of_tier(&self, tier: Tier) -> Self {
        let shared = Self { leaf: None, spine: None, core: None, ..self.clone() };
        let Some((.., own)) = self.tiers().find(|it| it.0 == tier) else { return shared };
        Self {
            preset: own.preset.as_ref().or(self.preset.as_ref()).cloned(),
            capacity: own.capacity.or(self.capacity),
            buffer: own.buffer.unwrap_or(self.buffer),
            slices: own.slices.unwrap_or(self.slices),
            cell: own.cell.unwrap_or(self.cell),
            headroom: own.headroom.unwrap_or(self.headroom),
            shared_headroom: own.shared_headroom.or(self.shared_headroom),
            reserve: own.reserve.unwrap_or(self.reserve),
            alpha: own.alpha.unwrap_or(self.alpha),
            xoff: own.xoff.or(self.xoff.filter(|_| own.alpha.is_none())),
            xon_offset: own.xon_offset.unwrap_or(self.xon_offset),
            xon_offset_counts: own.xon_offset_counts.unwrap_or(self.xon_offset_counts),
            lossy_alpha: own.lossy_alpha.unwrap_or(self.lossy_alpha),
            ..shared
        }
    }

    /// Returns the keys that decide the headroom and the shared headroom of the switches of `tier`.
    pub fn headroom_keys(&self, tier: Tier) -> [&'static str; 2] {
        let own = self.tiers().find(|it| it.0 == tier).map(|(.., own)| own);
        let [headroom, shared] = match tier {
            Tier::Host | Tier::Leaf => ["switch.leaf.headroom", "switch.leaf.shared_headroom"],
            Tier::Spine => ["switch.spine.headroom", "switch.spine.shared_headroom"],
            Tier::Core => ["switch.core.headroom", "switch.core.shared_headroom"],
        };
        [
            own.and_then(|it| it.headroom).map_or("switch.headroom", |_| headroom),
            own.and_then(|it| it.shared_headroom).map_or("switch.shared_headroom", |_| shared),
        ]
    }

    /// Returns whether any switch may have less headroom than the worst case needs.
    pub fn limits_headroom(&self) -> bool {
        let all = [Tier::Leaf, Tier::Spine, Tier::Core].map(|tier| self.of_tier(tier));
        all.iter().any(|it| {
            it.headroom != Headroom::Auto
                || it.shared_headroom.is_some_and(|rule| !rule.is_always_enough())
        })
    }

    /// Makes an error about a switch of `tier` name the keys of that tier's own table, if it has one.
    pub(crate) fn blame_tier(&self, tier: Tier, mut invalid: Invalid) -> Invalid {
        if let Some((_, name, _)) = self.tiers().find(|it| it.0 == tier) {
            let renamed = |text: &String| text.replace("switch.", &format!("switch.{name}."));
            invalid.keys = invalid.keys.iter().map(renamed).chain(invalid.keys.clone()).collect();
            invalid.problem = renamed(&invalid.problem);
            invalid.remedy = renamed(&invalid.remedy);
        }
        invalid
    }

    pub(super) fn validate_tiers(&self) -> Result<(), Invalid> {
        self.tiers().try_for_each(|(tier, _, own)| {
            require_fraction(own.ecn.pmax.unwrap_or(1.0), "switch.ecn.pmax")
                .and_then(|()| self.of_tier(tier).validate())
                .map_err(|invalid| self.blame_tier(tier, invalid))
        })
    }
}

//! The settings in which the switches of one tier, or single switches, differ from the others.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{EcnAtRate, EcnSettings, Headroom, SharedHeadroom, SwitchSettings, XonOffsetCounts};
use crate::ids::NodeId;
use crate::invalid::Invalid;
use crate::topology::{Tier, Topology};
use crate::units::{Bytes, Rate};

/// The chip, buffer and thresholds of some switches. A key that is unset has the value of their tier, or else of `[switch]`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TierSettings {
    /// Their chip. It supplies what `switch.preset` does, except `latency`, which all switches share.
    pub preset: Option<String>,
    /// Their `switch.capacity`.
    pub capacity: Option<Rate>,
    /// Their `switch.buffer`.
    pub buffer: Option<Bytes>,
    /// Their `switch.slices`.
    pub slices: Option<u8>,
    /// Their `switch.cell`.
    pub cell: Option<Bytes>,
    /// Their `switch.headroom`.
    pub headroom: Option<Headroom>,
    /// Their `switch.shared_headroom`.
    pub shared_headroom: Option<SharedHeadroom>,
    /// Their `switch.reserve`.
    pub reserve: Option<Bytes>,
    /// Their `switch.alpha`. It replaces `switch.xoff` too.
    pub alpha: Option<f64>,
    /// Their `switch.xoff`.
    pub xoff: Option<Bytes>,
    /// Their `switch.xon_offset`.
    pub xon_offset: Option<Bytes>,
    /// Their `switch.xon_offset_counts`.
    pub xon_offset_counts: Option<XonOffsetCounts>,
    /// Their `switch.lossy_alpha`.
    pub lossy_alpha: Option<f64>,
    /// Their ECN marking.
    pub ecn: TierEcn,
}

/// The ECN marking of some switches.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TierEcn {
    /// Whether they mark at all. Unset, they do if the scheme uses ECN.
    pub enabled: Option<bool>,
    /// Their Kmin, on ports of every speed.
    pub kmin: Option<Bytes>,
    /// Their Kmax, on ports of every speed.
    pub kmax: Option<Bytes>,
    /// Their Pmax, on ports of every speed.
    pub pmax: Option<f64>,
    /// Their thresholds on the ports of one speed, which replace those for every speed.
    pub by_rate: BTreeMap<String, EcnAtRate>,
}

impl TierEcn {
    /// Returns the thresholds that it gives, in the form of `[switch.ecn]`.
    pub fn thresholds(&self) -> EcnSettings {
        let Self { kmin, kmax, pmax, .. } = *self;
        EcnSettings { kmin, kmax, pmax, by_rate: self.by_rate.clone() }
    }
}

/// A table inside `[switch]` that gives some switches settings of their own.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct OwnTable<'a> {
    /// The name of the tier or of the switches.
    pub name: &'a str,
    /// The tier, if it is a tier's table and not one of `[switch.named]`.
    pub tier: Option<Tier>,
    /// What it sets.
    pub settings: &'a TierSettings,
}

impl OwnTable<'_> {
    /// Returns its key, such as `switch.leaf` or `switch.named.tor-a`.
    pub fn key(self) -> String {
        format!("switch.{}{}", if self.tier.is_some() { "" } else { "named." }, self.name)
    }

    /// Makes an error about one of its switches name its own keys, and not those of `[switch]`.
    pub(crate) fn blame(self, mut invalid: Invalid) -> Invalid {
        let key = self.key();
        let renamed = |text: &String| text.replace("switch.", &format!("{key}."));
        let keys = invalid.keys.iter().map(renamed).chain(invalid.keys.clone());
        invalid.keys = keys.collect();
        invalid.problem = renamed(&invalid.problem);
        invalid.remedy = renamed(&invalid.remedy);
        invalid
    }

    /// Returns its switches. There is at least one, and all are of one tier.
    pub fn switches(self, topology: &Topology) -> Result<Vec<NodeId>, Invalid> {
        let name = self.name;
        let refuse = |problem: String, remedy: &str| Invalid::new(&[&self.key()], problem, remedy);
        if let Some(tier) = self.tier {
            let remedy = "remove this table; `fabric-bench describe` lists the tiers";
            let switches = Some(topology.switches(tier).to_vec()).filter(|it| !it.is_empty());
            return switches
                .ok_or_else(|| refuse(format!("the fabric has no {name} switch"), remedy));
        }
        if name.contains('.') {
            let problem = "a dot separates keys, so no table can have one in its name".to_owned();
            return Err(refuse(problem, &format!("write `{}`", name.replace('.', "_"))));
        }
        let mut switches = topology.nodes().filter(|&node| !topology.is_host(node));
        let found = topology.find_named(name).or_else(|it| {
            let with_dots =
                switches.find(|&it| topology.name(it).to_string().replace('.', "_") == name);
            with_dots.map(|it| vec![it]).ok_or_else(|| {
                refuse(it.problem, "name a switch; `fabric-bench describe` lists them")
            })
        })?;
        let tier = topology.tier(found[0]);
        if tier == Tier::Host {
            return Err(refuse(
                format!("{name} is not a switch"),
                "name a switch; `fabric-bench describe` lists them",
            ));
        }
        if found.iter().any(|&it| topology.tier(it) != tier) {
            return Err(refuse(
                format!("{name} has switches of several tiers"),
                "give those of each tier a table",
            ));
        }
        Ok(found)
    }
}

impl SwitchSettings {
    /// Iterates over the tables of the tiers, and then over those of named switches.
    pub fn own_tables(&self) -> impl Iterator<Item = OwnTable<'_>> {
        let tiers = [
            (Tier::Leaf, "leaf", &self.leaf),
            (Tier::Spine, "spine", &self.spine),
            (Tier::Core, "core", &self.core),
        ];
        let tiers = tiers.into_iter().filter_map(|(tier, name, own)| {
            Some(OwnTable { name, tier: Some(tier), settings: own.as_deref()? })
        });
        tiers.chain(self.named.iter().map(|(name, settings)| OwnTable {
            name,
            tier: None,
            settings,
        }))
    }

    /// Iterates over the settings that tiers and named switches have of their own.
    pub fn own_settings_mut(&mut self) -> impl Iterator<Item = &mut TierSettings> {
        let tiers = [&mut self.leaf, &mut self.spine, &mut self.core];
        tiers.into_iter().flat_map(Option::as_deref_mut).chain(self.named.values_mut())
    }

    /// Returns the settings in force on the switches of `tier` that are not named. Their ECN thresholds are
    /// not among these, but in [`crate::Fabric::ecn_at`].
    pub fn of_tier(&self, tier: Tier) -> Self {
        let shared =
            Self { leaf: None, spine: None, core: None, named: BTreeMap::new(), ..self.clone() };
        match self.own_tables().find(|it| it.tier == Some(tier)) {
            Some(table) => shared.with(table.settings),
            None => shared,
        }
    }

    /// Returns these settings with the `own` ones of some switches laid over them.
    #[must_use]
    pub fn with(self, own: &TierSettings) -> Self {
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
            ..self
        }
    }

    /// Returns each table of named switches that `topology` has, with those switches and the settings in force on them.
    pub fn of_named<'a>(
        &'a self,
        topology: &'a Topology,
    ) -> impl Iterator<Item = (OwnTable<'a>, Vec<NodeId>, Self)> {
        let tiers = [Tier::Host, Tier::Leaf, Tier::Spine, Tier::Core].map(|it| self.of_tier(it));
        self.own_tables().filter(|it| it.tier.is_none()).filter_map(move |table| {
            let switches = table.switches(topology).ok()?;
            let in_force = tiers[topology.tier(switches[0]) as usize].clone().with(table.settings);
            Some((table, switches, in_force))
        })
    }

    /// Returns whether any switch may have less headroom than the worst case needs.
    pub fn limits_headroom(&self) -> bool {
        let tiers = [Tier::Leaf, Tier::Spine, Tier::Core].map(|tier| self.of_tier(tier));
        let named = self.named.values().map(|own| Self::default().with(own));
        tiers.into_iter().chain(named).any(|it| {
            it.headroom != Headroom::Auto
                || it.shared_headroom.is_some_and(|rule| !rule.is_always_enough())
        })
    }

    pub(super) fn validate_own_tables(&self) -> Result<(), Invalid> {
        let shared = self.of_tier(Tier::Host);
        self.own_tables().try_for_each(|table| {
            let checked = table.settings.ecn.thresholds().validate();
            let checked = checked.and_then(|()| shared.clone().with(table.settings).validate());
            checked.map_err(|invalid| table.blame(invalid))
        })
    }
}

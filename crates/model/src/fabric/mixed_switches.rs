//! The settings in force on one switch, in a fabric whose tiers or single switches may differ.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::ecn::PortEcn;
use crate::fabric::Fabric;
use crate::ids::NodeId;
use crate::invalid::Invalid;
use crate::settings::{OwnTable, Settings, SwitchSettings, TierSettings};
use crate::topology::{Tier, Topology};
use crate::units::Rate;

/// The settings of every switch, in a fabric where some have their own.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct MixedSwitches {
    /// One kind for each tier, and then one for each table of `[switch.named]`.
    kinds: Vec<SwitchKind>,
    /// The index of each node's kind.
    kind_of: Vec<u32>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct SwitchKind {
    settings: SwitchSettings,
    /// The name of its table in `[switch.named]`, if it has one.
    name: Option<String>,
}

impl MixedSwitches {
    fn new(settings: &SwitchSettings, topology: &Topology) -> Result<Self, Invalid> {
        let tiers = [Tier::Host, Tier::Leaf, Tier::Spine, Tier::Core];
        let mut mixed = Self {
            kinds: tiers.map(|it| SwitchKind { settings: settings.of_tier(it), name: None }).into(),
            kind_of: topology.nodes().map(|node| topology.tier(node) as u32).collect(),
        };
        for (table, switches, settings) in settings.of_named(topology) {
            for switch in switches {
                if let Some(other) = &mixed.of(switch).name {
                    let (switch, key) = (topology.name(switch), table.key());
                    let problem =
                        format!("both `switch.named.{other}` and `{key}` are for {switch}");
                    return Err(Invalid::new(&[&key], problem, "give each switch one table"));
                }
                mixed.kind_of[switch.index()] = mixed.kinds.len() as u32;
            }
            mixed.kinds.push(SwitchKind { settings, name: Some(table.name.to_owned()) });
        }
        Ok(mixed)
    }

    #[inline(always)]
    fn of(&self, switch: NodeId) -> &SwitchKind {
        &self.kinds[self.kind_of[switch.index()] as usize]
    }

    /// Iterates over all the settings that any switch may have.
    pub fn all(&self) -> impl Iterator<Item = &SwitchSettings> {
        self.kinds.iter().map(|kind| &kind.settings)
    }
}

impl Fabric {
    /// Returns the settings of the buffer of `switch`.
    #[inline(always)]
    pub fn switch_settings(&self, switch: NodeId) -> &SwitchSettings {
        match &self.mixed_switches {
            None => &self.settings.switch,
            Some(mixed) => &mixed.of(switch).settings,
        }
    }

    /// Returns the settings of a fabric in which all switches are like `switch`.
    pub fn settings_like(&self, switch: NodeId) -> Cow<'_, Settings> {
        let mut settings = Cow::Borrowed(&self.settings);
        if self.mixed_switches.is_some() {
            settings.to_mut().switch = self.switch_settings(switch).clone();
        }
        settings
    }

    /// Returns the table that `switch` has in `[switch.named]`, if it has one.
    pub fn named_table(&self, switch: NodeId) -> Option<OwnTable<'_>> {
        let name = self.mixed_switches.as_ref()?.of(switch).name.as_ref()?;
        let (name, settings) = self.settings.switch.named.get_key_value(name)?;
        Some(OwnTable { name, tier: None, settings })
    }

    /// Iterates over the tables that give `switch` settings of its own. Of two, the first wins.
    pub fn tables_of(&self, switch: NodeId) -> impl Iterator<Item = OwnTable<'_>> {
        let mut tiers = self.settings.switch.own_tables().take_while(|it| it.tier.is_some());
        let of_tier = tiers.find(|it| it.tier == Some(self.topology.tier(switch)));
        self.named_table(switch).into_iter().chain(of_tier)
    }

    /// Returns the whole key that decides the setting `name` on `switch`, given which tables have it.
    pub fn key_at(
        &self,
        switch: NodeId,
        name: &str,
        has_it: impl Fn(&TierSettings) -> bool,
    ) -> String {
        let table = self.tables_of(switch).find(|it| has_it(it.settings));
        format!("{}.{name}", table.map_or("switch".to_owned(), OwnTable::key))
    }

    /// Returns the keys that decide the headroom and the shared headroom of `switch`.
    pub fn headroom_keys(&self, switch: NodeId) -> [String; 2] {
        [
            self.key_at(switch, "headroom", |own| own.headroom.is_some()),
            self.key_at(switch, "shared_headroom", |own| own.shared_headroom.is_some()),
        ]
    }

    /// Returns the key that turns ECN off on `switch`, if the scheme would otherwise have it mark.
    pub fn key_that_stops_ecn(&self, switch: NodeId) -> Option<String> {
        let table = self.tables_of(switch).find(|it| it.settings.ecn.enabled.is_some())?;
        let is_off = table.settings.ecn.enabled == Some(false) && self.needs.marking.is_some();
        is_off.then(|| format!("{}.ecn.enabled", table.key()))
    }

    /// Returns the ECN thresholds of those ports of `switch` that have this `rate`, if they mark.
    pub fn ecn_at(&self, switch: NodeId, rate: Rate) -> Option<PortEcn> {
        let shared = self.ecn.at(rate)?;
        let own = || self.tables_of(switch).map(|table| &table.settings.ecn);
        let given = || own().map(|ecn| ecn.thresholds().given_for(rate));
        own().find_map(|ecn| ecn.enabled).unwrap_or(true).then(|| PortEcn {
            rate,
            kmin: given().find_map(|it| it.kmin).unwrap_or(shared.kmin),
            kmax: given().find_map(|it| it.kmax).unwrap_or(shared.kmax),
            pmax: given().find_map(|it| it.pmax).unwrap_or(shared.pmax),
        })
    }

    /// Returns whether every switch has settings of its own of which `holds` is true.
    pub fn all_tiers(&self, holds: impl Fn(&TierSettings) -> bool) -> bool {
        let mut switches = self.topology.nodes().filter(|&node| !self.topology.is_host(node));
        self.mixed_switches.is_some()
            && switches.all(|it| self.tables_of(it).any(|table| holds(table.settings)))
    }

    /// Makes an error about `switch` name the keys of its own table, if it has one.
    pub(crate) fn blame_switch(&self, switch: NodeId, invalid: Invalid) -> Invalid {
        match self.tables_of(switch).next() {
            Some(table) => table.blame(invalid),
            None => invalid,
        }
    }

    /// Puts the own settings of tiers and named switches in force, and checks them against the topology.
    pub(crate) fn apply_own_settings(&mut self) -> Result<(), Invalid> {
        let (topology, settings) = (&self.topology, &self.settings.switch);
        if settings.own_tables().next().is_none() {
            return Ok(());
        }
        settings.own_tables().try_for_each(|table| table.switches(topology).map(drop))?;
        self.mixed_switches = Some(Box::new(MixedSwitches::new(settings, topology)?));
        let mut lowest_kmin = self.ecn.lowest_kmin;
        for switch in self.topology.nodes().filter(|&node| !self.topology.is_host(node)) {
            for ports in self.topology.ports(switch).chunk_by(|a, b| a.cable.rate == b.cable.rate) {
                let Some(ecn) = self.ecn_at(switch, ports[0].cable.rate) else { continue };
                self.check_ecn(switch, ecn).map_err(|it| self.blame_switch(switch, it))?;
                lowest_kmin = lowest_kmin.min(ecn.kmin);
            }
        }
        self.ecn.lowest_kmin = lowest_kmin;
        Ok(())
    }

    fn check_ecn(
        &self,
        switch: NodeId,
        PortEcn { rate, kmin, kmax, .. }: PortEcn,
    ) -> Result<(), Invalid> {
        if kmin <= kmax {
            return Ok(());
        }
        let name = self.topology.name(switch);
        Err(Invalid::new(
            &["switch.ecn"],
            format!(
                "on {rate} ports of {name}, marking would start at {kmin}, above its end at {kmax}"
            ),
            "set `switch.ecn.kmin` no higher than `switch.ecn.kmax`",
        ))
    }
}

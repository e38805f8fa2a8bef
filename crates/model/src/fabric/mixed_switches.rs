//! The settings in force on one switch, in a fabric whose tiers may differ.

use std::borrow::Cow;

use crate::ecn::PortEcn;
use crate::fabric::Fabric;
use crate::ids::NodeId;
use crate::invalid::Invalid;
use crate::settings::{Settings, SwitchSettings, TierSettings};
use crate::topology::Tier;
use crate::units::Rate;

impl Fabric {
    /// Returns the settings of the buffer of `switch`.
    #[inline(always)]
    pub fn switch_settings(&self, switch: NodeId) -> &SwitchSettings {
        match &self.switches_by_tier {
            None => &self.settings.switch,
            Some(by_tier) => &by_tier[self.topology.tier(switch) as usize],
        }
    }

    /// Returns the settings of a fabric in which all switches are like `switch`.
    pub fn settings_like(&self, switch: NodeId) -> Cow<'_, Settings> {
        let mut settings = Cow::Borrowed(&self.settings);
        if self.switches_by_tier.is_some() {
            settings.to_mut().switch = self.switch_settings(switch).clone();
        }
        settings
    }

    /// Returns the ECN thresholds of those ports of `switch` that have this `rate`, if the scheme uses ECN.
    pub fn ecn_at(&self, switch: NodeId, rate: Rate) -> Option<PortEcn> {
        let shared = self.ecn.at(rate)?;
        let own = self.settings.switch.tiers().find(|it| it.0 == self.topology.tier(switch));
        let own = own.map(|(.., own)| own.ecn).unwrap_or_default();
        Some(PortEcn {
            rate,
            kmin: own.kmin.unwrap_or(shared.kmin),
            kmax: own.kmax.unwrap_or(shared.kmax),
            pmax: own.pmax.unwrap_or(shared.pmax),
        })
    }

    /// Returns whether every switch is of a tier with settings of its own, of which `holds` is true.
    pub fn all_tiers(&self, holds: impl Fn(&TierSettings) -> bool) -> bool {
        let (topology, tiers) = (&self.topology, || self.settings.switch.tiers());
        let mut switches = topology.nodes().filter(|&node| !topology.is_host(node));
        tiers().next().is_some()
            && switches
                .all(|it| tiers().any(|(tier, _, own)| tier == topology.tier(it) && holds(own)))
    }

    /// Puts the tiers' own settings in force, and checks them against the topology.
    pub(crate) fn apply_tier_settings(&mut self) -> Result<(), Invalid> {
        let (topology, settings) = (&self.topology, &self.settings.switch);
        for (tier, name, own) in settings.tiers() {
            let switches = Vec::from_iter(topology.nodes().filter(|&it| topology.tier(it) == tier));
            if switches.is_empty() {
                return Err(Invalid::new(
                    &[&format!("switch.{name}")],
                    format!("the fabric has no {name} switch"),
                    "remove this table; `fabric-bench describe` lists the tiers",
                ));
            }
            let checked = switches.into_iter().try_for_each(|switch| self.check_ecn(switch));
            checked.map_err(|invalid| settings.blame_tier(tier, invalid))?;
            if let Some(kmin) = own.ecn.kmin.filter(|_| self.needs.marking.is_some()) {
                self.ecn.lowest_kmin = self.ecn.lowest_kmin.min(kmin);
            }
        }
        if settings.tiers().next().is_some() {
            let tiers = [Tier::Host, Tier::Leaf, Tier::Spine, Tier::Core];
            self.switches_by_tier = Some(Box::new(tiers.map(|tier| settings.of_tier(tier))));
        }
        Ok(())
    }

    fn check_ecn(&self, switch: NodeId) -> Result<(), Invalid> {
        let ports = self.topology.ports(switch).iter();
        let mut thresholds = ports.filter_map(|port| self.ecn_at(switch, port.cable.rate));
        let Some(PortEcn { rate, kmin, kmax, .. }) = thresholds.find(|it| it.kmin > it.kmax) else {
            return Ok(());
        };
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

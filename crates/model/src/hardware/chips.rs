//! What the chip of each switch preset is known to do.
//!
//! A chip is listed only if the source of a need names it. We read no data sheets, so a chip that is
//! not listed may have the feature all the same, and no sentence here says that it lacks it.

use super::Need;
use super::features::{FAST_CNP, FLOWLETS, ROUTING_BY_PACKET, TRIMMING};
use crate::settings::{Settings, SwitchSettings};
use crate::topology::{Tier, Topology};
use crate::units::{Bytes, Rate};

/// A need that a switch's chip has to meet.
struct ChipFeature {
    need: Need,
    /// Words that complete "The chip is known to ...".
    ability: &'static str,
    /// The presets whose chips are known to have it.
    presets: &'static [&'static str],
    /// The only port speeds at which they have it, if it depends on the speed.
    only_at: Option<&'static [Rate]>,
}

const CHIP_FEATURES: [ChipFeature; 4] = [
    ChipFeature { need: FAST_CNP, ability: "send CNPs", presets: &[], only_at: None },
    ChipFeature {
        need: FLOWLETS,
        ability: "balance flowlets",
        presets: &["tomahawk-5"],
        only_at: None,
    },
    ChipFeature {
        need: ROUTING_BY_PACKET,
        ability: "route each packet",
        presets: &["spectrum-4"],
        only_at: Some(&[Rate::from_gbps(200.0), Rate::from_gbps(400.0)]),
    },
    ChipFeature {
        need: TRIMMING,
        ability: "trim packets",
        presets: &["spectrum-4"],
        only_at: None,
    },
];

/// The packet memory of each preset's chip. The presets' files give the sources.
const CHIP_BUFFERS: [(&str, u64); 9] = [
    ("tomahawk-2", 42 << 20),
    ("tomahawk-3", 64 << 20),
    ("tomahawk-4", 119_179_848),
    ("tomahawk-5", 173_268_640),
    ("tomahawk-6", 264_594_120),
    ("jericho-3", 12 << 30),
    ("spectrum-2", 42 << 20),
    ("spectrum-3", 64 << 20),
    ("spectrum-4", 160_000_000),
];

/// Returns the settings in force on each tier of switches that `topology` has, and on its named switches.
fn switches_in(settings: &Settings, topology: &Topology) -> Vec<SwitchSettings> {
    let exists = |&tier: &Tier| topology.nodes().any(|node| topology.tier(node) == tier);
    let tiers = [Tier::Leaf, Tier::Spine, Tier::Core].into_iter().filter(exists);
    let named = settings.switch.of_named(topology).map(|(.., in_force)| in_force);
    tiers.map(|tier| settings.switch.of_tier(tier)).chain(named).collect()
}

/// Returns a clause that says so, if some switch's buffer is more than its chip has. A chip can always
/// be configured to use less.
pub(super) fn excess_buffer(settings: &Settings, topology: &Topology) -> Option<String> {
    switches_in(settings, topology).iter().find_map(excess_over_chip)
}

/// Returns all the buffer that the chip of this preset has.
pub fn buffer_of_chip(preset: &str) -> Option<Bytes> {
    CHIP_BUFFERS.iter().find(|(name, _)| *name == preset).map(|&(_, bytes)| Bytes(bytes))
}

fn excess_over_chip(switch: &SwitchSettings) -> Option<String> {
    let (chip, given) = (switch.preset.as_deref()?, switch.buffer);
    let Bytes(own) = buffer_of_chip(chip)?;
    (given.0 > own)
        .then(|| format!("{chip} has a buffer of {:.1}MB, and not {given}", own as f64 / 1e6))
}

/// Whether the chip that a fabric names meets a need.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ChipSupport {
    /// The need is not for a chip to meet, or the fabric names no chip.
    NotApplicable,
    /// The chip is known to meet it, at the speeds of the fabric's ports.
    Known,
    /// The chip is not known to meet it. The clause says so, and says what is known instead.
    NotKnown(String),
}

impl ChipSupport {
    /// Returns whether the chips that these `settings` name meet `need` on the ports of `topology`.
    pub fn of(need: Need, settings: &Settings, topology: &Topology) -> Self {
        let mut support = Self::NotApplicable;
        for switch in switches_in(settings, topology) {
            match Self::of_chip(need, &switch, topology) {
                Self::NotApplicable => {}
                Self::Known => support = Self::Known,
                not_known => return not_known,
            }
        }
        support
    }

    fn of_chip(need: Need, switch: &SwitchSettings, topology: &Topology) -> Self {
        let feature = CHIP_FEATURES.iter().find(|feature| feature.need == need);
        let Some((feature, chip)) = feature.zip(switch.preset.as_deref()) else {
            return Self::NotApplicable;
        };
        let ability = feature.ability;
        if feature.presets.is_empty() {
            return Self::NotKnown(format!("{chip} is not known to {ability}"));
        }
        if !feature.presets.contains(&chip) {
            let others = feature.presets.join(" or ");
            return Self::NotKnown(format!("{chip} is not known to {ability}, but {others} is"));
        }
        let Some(supported) = feature.only_at else { return Self::Known };
        let rates = topology.switch_port_rates();
        match rates.iter().find(|rate| !supported.contains(rate)) {
            Some(rate) => Self::NotKnown(format!(
                "{chip} is known to {ability} only on ports of {}, and not of {rate}",
                Vec::from_iter(supported.iter().map(Rate::to_string)).join(" or ")
            )),
            None => Self::Known,
        }
    }
}

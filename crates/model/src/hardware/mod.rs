//! The hardware that a scheme or a setting needs, and whether it is on sale.
//!
//! Each scheme states its own [`Need`] in [`Scheme::HARDWARE`](crate::schemes::Scheme::HARDWARE), and
//! [`features`] has those of the settings. [`ChipSupport`] says whether a switch preset meets one,
//! and [`Hardware`] joins them for a whole fabric.
//! `docs/schemes/hardware.md` lists them all, and is generated from these statements.

mod chips;
pub mod features;
mod storm_handler;

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::settings::Settings;
use crate::topology::Topology;
pub use chips::{ChipSupport, buffer_of_chip};
pub(crate) use storm_handler::StormHandler;

/// Whether hardware can be bought, from the easiest to the hardest.
#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Availability {
    /// The usual RoCEv2 NICs and switches have it.
    #[display("standard hardware")]
    Standard,
    /// It is on sale, but only in some products.
    #[display("special hardware")]
    Special,
    /// It is on sale, but the chip that the scenario names is not known to have it.
    #[display("other switches")]
    OtherSwitches,
    /// We found no product that ships with it.
    #[display("not on sale")]
    NotOnSale,
}

/// How sure a statement about [`Availability`] is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    /// We read it in a vendor's own documentation.
    Vendor,
    /// We read it in someone else's report.
    SecondHand,
    /// Something like it has been announced, but we could not confirm that it is on sale.
    Unconfirmed,
    /// We looked for a product and found none, which does not prove that there is none.
    NoneFound,
}

/// A family of NICs. A host has one NIC, so everything that a fabric needs must be in one family.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NicFamily {
    /// NVIDIA's ConnectX, running RoCEv2.
    ConnectX,
    /// Intel's E810, running RoCEv2.
    E810,
    /// NICs that run Ultra Ethernet's transport or MRC.
    UltraEthernet,
}

impl NicFamily {
    /// Every family, for a need that any NIC meets.
    pub const ALL: &[Self] = &[Self::ConnectX, Self::E810, Self::UltraEthernet];
}

/// What one scheme or one setting needs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Need {
    /// A few words that complete "It needs ...".
    pub needs: &'static str,
    /// Whether that can be bought.
    pub availability: Availability,
    /// Sentences on the products that have it, or on what comes nearest.
    pub products: &'static str,
    /// Where we read that.
    pub source: &'static str,
    /// How sure it is.
    pub evidence: Evidence,
    /// The families of NICs that are known to meet the need.
    #[serde(skip)]
    pub nics: &'static [NicFamily],
}

impl Need {
    /// Returns the need of a scheme that no product is known to ship with.
    pub const fn not_on_sale(needs: &'static str) -> Self {
        Self {
            needs,
            availability: Availability::NotOnSale,
            products: "We found no NIC that ships with it. BlueField-3 lets its owner program a \
                       rate control, so a team could try to write it.",
            source: "NVIDIA, DOCA 3.0 documentation, \"DOCA PCC\"",
            evidence: Evidence::NoneFound,
            nics: &[],
        }
    }

    fn products_and_source(&self) -> String {
        format!("{} Source: {}.", self.products, self.source)
    }
}

/// What a whole fabric needs for its scheme and its settings together.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hardware {
    /// Whether all of it can be bought together.
    pub availability: Availability,
    /// The needs that decide the availability, each as words that complete "It needs ...".
    pub needs: Vec<String>,
    /// For every need, the products that meet it and the source.
    pub sources: Vec<String>,
    /// A clause for each need that the chip of the scenario's preset is not known to meet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub beyond_chip: Vec<String>,
}

impl Hardware {
    /// Returns what a scheme with this need and these `settings` need, whatever the switch preset.
    /// [`Fabric::hardware`](crate::Fabric::hardware) takes the preset into account.
    pub fn of(scheme: Need, settings: &Settings) -> Self {
        let all = Vec::from_iter([scheme].into_iter().chain(features::of(settings)));
        let sources = all.iter().map(Need::products_and_source).collect();
        let hardest = all.iter().map(|it| it.availability).max().expect("the scheme is listed");
        let has_all = |family| all.iter().all(|need| need.nics.contains(family));
        if hardest != Availability::NotOnSale && !NicFamily::ALL.iter().any(has_all) {
            let of_nics = all.iter().filter(|it| it.nics != NicFamily::ALL).map(|it| it.needs);
            let needs = vec![format!("{}, in one product", Vec::from_iter(of_nics).join(" and "))];
            return Self {
                availability: Availability::NotOnSale,
                needs,
                sources,
                beyond_chip: Vec::new(),
            };
        }
        let deciding = all.iter().filter(|it| it.availability == hardest);
        let needs = deciding.map(|it| it.needs.to_owned()).collect();
        Self { availability: hardest, needs, sources, beyond_chip: Vec::new() }
    }

    /// Adds what a fabric needs that its switch preset is not known to offer, such as `excess_capacity`.
    pub(crate) fn held_to_chip(
        mut self,
        settings: &Settings,
        topology: &Topology,
        excess_capacity: impl IntoIterator<Item = String>,
    ) -> Self {
        for need in features::of(settings) {
            if let ChipSupport::NotKnown(clause) = ChipSupport::of(need, settings, topology) {
                self.beyond_chip.push(clause);
            }
        }
        self.beyond_chip.extend(chips::excess_buffer(settings, topology));
        self.beyond_chip.extend(excess_capacity);
        if !self.beyond_chip.is_empty() {
            self.availability = self.availability.max(Availability::OtherSwitches);
        }
        self
    }

    /// Adds the [lossless watchdog](features::LOSSLESS_WATCHDOG), for a result that it has shaped.
    pub fn with_lossless_watchdog(mut self) -> Self {
        let need = features::LOSSLESS_WATCHDOG;
        if self.availability != need.availability {
            (self.availability, self.needs) = (need.availability, Vec::new());
        }
        self.needs.push(need.needs.to_owned());
        self.sources.push(need.products_and_source());
        self
    }

    /// Returns a sentence that says that `subject` needs other switches than the scenario's, if so.
    pub fn chip_sentence(&self, subject: &str) -> Option<String> {
        (!self.beyond_chip.is_empty()).then(|| {
            format!(
                "As far as we know, {subject} needs other switches than the scenario's: {}.",
                self.beyond_chip.join("; ")
            )
        })
    }

    /// Returns whether all of it can be bought together.
    pub fn is_on_sale(&self) -> bool {
        self.availability != Availability::NotOnSale
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schemes::AnyScheme;
    use crate::settings::{Balance, Recovery};

    fn availability(scheme: &str, settings: &Settings) -> Availability {
        Hardware::of(AnyScheme::named(scheme).unwrap().hardware(), settings).availability
    }

    fn adaptive() -> Settings {
        let mut settings = Settings::default();
        settings.routing.balance = Balance::AdaptivePacket;
        settings.nic.recovery = Recovery::SelectiveRepeat;
        settings
    }

    #[test]
    fn a_fabric_is_as_hard_to_buy_as_its_hardest_part() {
        assert_eq!(availability("dcqcn", &Settings::default()), Availability::Standard);
        assert_eq!(availability("dcqcn", &adaptive()), Availability::Special);
        assert_eq!(availability("swift", &adaptive()), Availability::NotOnSale);
    }

    #[test]
    fn parts_that_are_sold_only_in_different_nics_cannot_be_bought_together() {
        assert_eq!(availability("timely", &Settings::default()), Availability::Special);
        assert_eq!(availability("timely", &adaptive()), Availability::NotOnSale);
        assert_eq!(availability("nscc", &adaptive()), Availability::Special);
    }

    #[test]
    fn every_scheme_that_is_on_sale_names_a_nic_and_a_source() {
        for scheme in AnyScheme::all() {
            let need = scheme.hardware();
            let is_on_sale = need.availability != Availability::NotOnSale;
            assert_eq!(!need.nics.is_empty(), is_on_sale, "{}", scheme.name());
            assert!(!need.source.is_empty(), "{}", scheme.name());
        }
    }
}

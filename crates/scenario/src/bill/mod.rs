//! The bill of a fabric: the `parts` that it is built from, at the user's `prices`.

mod omissions;
mod parts;
mod prices;

use serde::Serialize;

pub use omissions::PriceKey;
pub(crate) use prices::Prices;

/// What a fabric is built from, and what that costs. Servers and their scale-up links are no part of it.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Bill {
    /// An item for each kind of each part.
    pub items: Vec<BillItem>,
    /// The sums over those.
    #[serde(flatten)]
    pub totals: BillTotals,
    /// What prices are counted in, if the scenario says.
    pub currency: Option<String>,
    /// For how many years the cost includes energy, if it does.
    pub years: Option<f64>,
    /// The price of a kilowatt-hour, if it does.
    #[serde(skip)]
    pub kwh: Option<f64>,
}

/// The sums of a [`Bill`]. A sum is `None` if the user gave no figure for it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct BillTotals {
    /// The switches of all tiers.
    pub switches: u64,
    /// The transceivers.
    pub optics: u64,
    /// The fibres and the copper cables.
    pub cables: u64,
    /// The NICs.
    pub nics: u64,
    /// What the parts draw.
    pub watts: Option<f64>,
    /// The price of the parts.
    pub price: Option<f64>,
    /// The price of their energy over `prices.years`.
    pub energy: Option<f64>,
    /// Both prices together.
    pub cost: Option<f64>,
}

/// The parts of one kind.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct BillItem {
    /// What they are.
    pub part: Part,
    /// A switch's tier, or the rate of any other part.
    pub kind: String,
    /// How many there are.
    pub count: u64,
    /// The price of one.
    pub price: Option<f64>,
    /// What one draws.
    pub watts: Option<f64>,
}

/// Something that is bought.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    /// A switch.
    Switch,
    /// A port of a switch that has a link.
    SwitchPort,
    /// A transceiver. Each fibre has two.
    Optic,
    /// An optical cable.
    Fibre,
    /// A passive copper cable.
    Copper,
    /// A NIC, with all its ports.
    Nic,
}

impl Part {
    const ALL: [Self; 6] =
        [Self::Switch, Self::SwitchPort, Self::Optic, Self::Fibre, Self::Copper, Self::Nic];

    /// Returns its key in `[prices]`.
    pub fn key(self) -> &'static str {
        match self {
            Self::Switch => "switch",
            Self::SwitchPort => "switch_port",
            Self::Optic => "optic",
            Self::Fibre => "fibre",
            Self::Copper => "copper",
            Self::Nic => "nic",
        }
    }
}

//! What the sums of a bill leave out, because the user gave no figure for it.

use std::collections::BTreeSet;
use std::fmt;

use super::{Bill, BillItem, Part};

/// A key of `[prices]` that holds a figure for one part.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PriceKey {
    /// The part's price.
    Price(Part),
    /// What the part draws.
    Watts(Part),
}

impl fmt::Display for PriceKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Price(part) => f.write_str(part.key()),
            Self::Watts(part) => write!(f, "watts.{}", part.key()),
        }
    }
}

impl Bill {
    /// Returns the keys that its sums lack, for the parts that its fabric has. A sum that it does not give lacks none.
    pub fn omissions(&self) -> BTreeSet<PriceKey> {
        let mut keys = BTreeSet::new();
        if self.totals.cost.is_some() {
            keys.extend(self.parts_without(|it| it.price).map(PriceKey::Price));
        }
        if self.totals.watts.is_some() {
            let is_active = |part: &Part| !matches!(part, Part::Fibre | Part::Copper);
            keys.extend(self.parts_without(|it| it.watts).filter(is_active).map(PriceKey::Watts));
        }
        keys
    }

    /// Returns a key that its cost lacks, for parts of which it has more than the `other` bill, and how many more.
    /// Some figure for that key would make it the dearer of the two.
    pub fn unpriced_excess_over(&self, other: &Self) -> Option<(PriceKey, u64)> {
        self.omissions().into_iter().find_map(|key| {
            let part = match key {
                PriceKey::Price(part) => part,
                PriceKey::Watts(part) => self.totals.energy.and(Some(part))?,
            };
            let count = |bill: &Self| {
                bill.items.iter().filter(|it| it.part == part).map(|it| it.count).sum::<u64>()
            };
            Some((key, count(self).checked_sub(count(other)).filter(|&more| more > 0)?))
        })
    }

    /// A switch may have its `figure` as a whole or by its ports.
    fn parts_without(&self, figure: fn(&BillItem) -> Option<f64>) -> impl Iterator<Item = Part> {
        let whole =
            |it: &BillItem| if it.part == Part::SwitchPort { Part::Switch } else { it.part };
        let has_figure =
            move |part| self.items.iter().any(|it| whole(it) == part && figure(it).is_some());
        self.items.iter().map(whole).filter(move |&part| !has_figure(part))
    }
}

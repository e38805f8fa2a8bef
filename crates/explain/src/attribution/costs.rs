//! The amount of each kind of wait, with its clearest example. A wait is labelled with the cause that it
//! resembles.

use std::collections::BTreeMap;

use crate::Cause;
pub(super) use fabric_measure::samples::sample_by_weight;

/// A share smaller than this is an error of rounding.
const ROUNDING: f64 = 1e-9;

/// Amounts by cause, all in one unit.
#[derive(Clone, Debug, Default)]
pub(super) struct Costs(BTreeMap<Cause, Cost>);

#[derive(Clone, Debug, Default)]
struct Cost {
    amount: f64,
    /// The largest single contribution, and the sentence that describes it.
    largest: f64,
    example: String,
}

impl Costs {
    /// Adds to a cause. `example` is called only if this is its largest contribution so far.
    pub fn add(&mut self, cause: Cause, amount: f64, example: impl FnOnce() -> String) {
        if !(amount > 0.0 && amount.is_finite()) {
            return;
        }
        let cost = self.0.entry(cause).or_default();
        cost.amount += amount;
        if amount > cost.largest {
            cost.largest = amount;
            cost.example = example();
        }
    }

    /// Adds all of `other`, multiplied by `factor`.
    pub fn add_scaled(&mut self, other: &Self, factor: f64) {
        for (&cause, cost) in &other.0 {
            self.add(cause, cost.amount * factor, || cost.example.clone());
        }
    }

    /// Takes up to `amount` away from a cause, and returns how much that was.
    pub fn take(&mut self, cause: Cause, amount: f64) -> f64 {
        let Some(cost) = self.0.get_mut(&cause) else { return 0.0 };
        let taken = amount.max(0.0).min(cost.amount);
        cost.amount -= taken;
        taken
    }

    pub fn amount(&self, cause: Cause) -> f64 {
        self.0.get(&cause).map_or(0.0, |cost| cost.amount)
    }

    pub fn total(&self) -> f64 {
        self.0.values().map(|cost| cost.amount).sum()
    }

    pub fn examples(&self) -> BTreeMap<Cause, String> {
        self.0.iter().map(|(&cause, cost)| (cause, cost.example.clone())).collect()
    }

    /// Each cause's share of the total. Causes that cost nothing are left out.
    pub fn shares(&self) -> BTreeMap<Cause, f64> {
        let total = self.total();
        let costs = self.0.iter().filter(|(_, cost)| cost.amount > total * ROUNDING);
        costs.map(|(&cause, cost)| (cause, cost.amount / total)).collect()
    }
}

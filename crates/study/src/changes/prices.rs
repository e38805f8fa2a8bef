//! Prices hardware by what it adds to the cost of the parts in `[prices]`.

use fabric_scenario::PriceKey;

use super::known_costs::CostOfParts;
use super::{Catalogue, Change, Class};
use crate::Error;

impl Catalogue {
    /// Gives hardware that has no price of its own what it adds to the cost of the parts if it is bought alone.
    /// A change that leaves that cost as it is buys something that the table does not price.
    pub(super) fn price_by_parts(&self, changes: &mut [Change]) -> Result<(), Error> {
        for change in
            changes.iter_mut().filter(|it| it.class == Class::Hardware && it.price.is_none())
        {
            let Some(before) = self.cost_of_parts(&[])? else { break };
            let after = self.cost_of_parts(change.parts())?.filter(|&after| after != before);
            change.price = after.map(|after| to_cents((after - before).max(0.0)));
            change.is_priced_by_parts = true;
        }
        Ok(())
    }

    /// Returns the `changes` with prices whose sum is what they cost together. Twice the links at twice the
    /// rate cost more than the two changes do alone, so each gets what it adds to those before it.
    pub(crate) fn priced_together(&self, changes: &[Change]) -> Vec<Change> {
        let cost = |bought: &[Change]| self.cost_of_parts(bought).ok().flatten();
        let (mut changes, mut bought, mut paid) = (changes.to_vec(), Vec::new(), 0.0);
        for change in changes.iter_mut().filter(|it| it.is_priced_by_parts) {
            bought.push(change.clone());
            if let Some((before, after)) = cost(&[]).zip(cost(&bought)) {
                let added = to_cents((after - before).max(0.0) - paid);
                change.price = (change.price.is_some() || added != 0.0).then_some(added);
            }
            paid += change.price.unwrap_or(0.0);
        }
        changes
    }

    /// Returns the cost of the fabric with these `changes`, unless it has no prices or they cannot be run.
    /// There is none either if they bring in a part without a price, since they would seem to save what it replaces.
    fn cost_of_parts(&self, changes: &[Change]) -> Result<Option<f64>, Error> {
        let Some(before) = self.known_cost(&[])? else { return Ok(None) };
        let after = self.known_cost(changes)?;
        Ok(after.filter(|it| it.omissions.is_subset(&before.omissions)).map(|it| it.amount))
    }

    fn known_cost(&self, changes: &[Change]) -> Result<Option<CostOfParts>, Error> {
        let (overrides, known) = (self.overrides(changes), || {
            self.known_costs.lock().expect("nothing panics while it is locked")
        });
        if let Some(cost) = known().get(&overrides) {
            return Ok(cost.clone());
        }
        let cost = match self.load(changes) {
            Ok(scenario) => {
                let bill = scenario.bill(self.label(), &scenario)?;
                let mut omissions = bill.omissions();
                omissions.retain(|key| {
                    matches!(key, PriceKey::Price(_)) || bill.totals.energy.is_some()
                });
                bill.totals.cost.map(|amount| CostOfParts { amount, omissions })
            }
            Err(_) => None,
        };
        known().insert(overrides, cost.clone());
        Ok(cost)
    }
}

fn to_cents(amount: f64) -> f64 {
    (amount * 100.0).round() / 100.0
}

//! Where a changed scenario differs from the user's, found by comparing the two in full.
//!
//! A change can alter more than the keys that it sets. A Kmin above the default Kmax moves Kmax too,
//! and a preset brings a dozen values. Pins and the list of changes must cover those as well.

use fabric_model::Fabric;
use fabric_model::ecn::EcnTable;
use fabric_model::settings::EcnSettings;
use fabric_scenario::{Difference, Scenario};

use super::baseline::Baseline;
use super::key_path::KeyPath;
use super::{Catalogue, Change};
use crate::Error;

const ECN: &str = "switch.ecn";

impl Catalogue {
    /// Returns the differences that `scenario` has from the user's, in keys that none of the `changes`
    /// which made it sets.
    pub fn side_effects(
        &self,
        scenario: &Scenario,
        changes: &[Change],
    ) -> Result<Vec<Difference>, Error> {
        let changed = Baseline::of(scenario, self.label())?;
        let mut differences = of_ecn(&self.baseline, &changed);
        let written = Difference::all(&self.baseline.resolved, &changed.resolved);
        differences
            .extend(written.into_iter().filter(|it| !it.key.starts_with(&format!("{ECN}."))));
        differences.retain(|difference| {
            let key = KeyPath::new(&difference.key);
            !changes.iter().flat_map(Change::keys).any(|set| set.overlaps(&key))
        });
        Ok(differences)
    }
}

/// Default thresholds depend on the speed of a port. So the `changed` ones are compared with those that
/// the `original` settings would give on the changed links.
fn of_ecn(original: &Baseline, changed: &Baseline) -> Vec<Difference> {
    let fabric = &changed.experiment.fabric;
    let Some(expected) = unchanged_ecn(original, fabric) else { return Vec::new() };
    let mut differences = Vec::new();
    for (from, to) in expected.by_rate().iter().zip(fabric.ecn.by_rate()) {
        let table = match expected.by_rate() {
            [_] => ECN.to_owned(),
            _ => format!("{ECN}.by_rate.{}", EcnSettings::key_for(to.rate)),
        };
        let values = [
            ("kmin", from.kmin.to_string(), to.kmin.to_string()),
            ("kmax", from.kmax.to_string(), to.kmax.to_string()),
            ("pmax", format!("{:?}", from.pmax), format!("{:?}", to.pmax)),
        ];
        for (name, from, to) in values.into_iter().filter(|(_, from, to)| from != to) {
            differences.push(Difference { key: format!("{table}.{name}"), from, to });
        }
    }
    differences
}

/// Returns the thresholds that the `original` settings give on the links of this `fabric`.
pub(super) fn unchanged_ecn(original: &Baseline, fabric: &Fabric) -> Option<EcnTable> {
    EcnTable::new(fabric.needs.marking, &original.settings().switch.ecn, &fabric.topology).ok()
}

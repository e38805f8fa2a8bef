//! Scenarios as the configuration of real switches and NICs.

mod chip_limits;
mod export;
mod import;
mod import_fabrics;
mod import_scripts;
mod import_sources;
mod import_tables;
mod import_watchdog;
mod round_trip;
mod rounding;

use fabric_scenario::{Request, Scenario};

/// Loads one scheme of a shipped scenario, with these overrides.
fn load(name: &str, label: &str, sets: &[impl AsRef<str>]) -> Scenario {
    let request = Request {
        scenario: Some(name.into()),
        schemes: vec![label.to_owned()],
        sets: sets.iter().map(|set| set.as_ref().to_owned()).collect(),
        ..Request::default()
    };
    Scenario::load(&request).unwrap()
}

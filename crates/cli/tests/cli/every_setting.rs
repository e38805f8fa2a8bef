//! Scenarios that draw every setting and every kind of fault keep the promises that their settings make. They give
//! the same results without lazy ports and fast paths.
//!
//! `EVERY_SEEDS=0..2000` tries other seeds, and `CAMPAIGN_THREADS` limits the cores.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::ops::Range;

use fabric_check::Promise;
use fabric_model::Experiment;
use fabric_model::pause_bound::SafeBound;
use fabric_model::settings::{Headroom, Settings, SharedHeadroom, TierSettings};
use fabric_records::{FaultKind, PortPriorityRow, PortRow, QueueRow, Run, Summary};
use serde_json::Value;

use crate::campaign::{rows, run_experiment, try_all, try_on_test_dir};
use crate::harness::TestDir;
use crate::random_scenario::everything::write_everything;
use crate::random_scenario::seeds;
use crate::side_by_side::map_seeds;

const SEEDS: Range<u64> = 0..60;
/// The settings that only estimates read.
const NOT_OF_PACKETS: [&str; 5] = ["engine", "coverage", "span", "max_exact_work", "fluid_steps"];

fn drawn(test_dir: &TestDir, seed: u64) -> Experiment {
    let (scenario, scheme) = write_everything(test_dir, seed);
    scenario.build(scheme, scenario.seed()).unwrap()
}

#[test]
fn any_settings_keep_their_promises_and_their_result_on_the_general_paths() {
    try_all(seeds("EVERY_SEEDS", SEEDS), |seed| {
        try_on_test_dir("EVERY_SEEDS", seed, |test_dir| {
            let mut experiment = drawn(test_dir, seed);
            let run = run_experiment(test_dir, &experiment, "fast");
            check_promises(&experiment, &run)?;

            experiment.fabric.takes_general_paths = true;
            let general = run_experiment(test_dir, &experiment, "general");
            assert_eq!(
                general.summary.digest, run.summary.digest,
                "{:?}",
                general.summary.diagnosis
            );
            assert_eq!(rows::<PortRow>(&general), rows::<PortRow>(&run));
            assert_eq!(rows::<PortPriorityRow>(&general), rows::<PortPriorityRow>(&run));
            assert_eq!(rows::<QueueRow>(&general), rows::<QueueRow>(&run));
            Ok(vec![
                ("pauses", run.summary.pause.frames > 0),
                ("a deadlock", run.summary.watchdog.deadlocks > 0),
                ("a refusal", run.summary.reason.as_deref() == Some("bound_too_tight")),
            ])
        })
    });
}

fn check_promises(experiment: &Experiment, run: &Run) -> Result<(), String> {
    let Settings { watchdog, switch, nic, .. } = &experiment.fabric.settings;
    let reason = run.summary.reason.as_deref();
    let may_end_so = match reason {
        None => true,
        Some(Summary::TIME_LIMIT) => experiment.fabric.settings.until.is_some(),
        Some(Summary::DEADLOCK) => !watchdog.is_on(),
        Some("bound_too_tight") => {
            watchdog.is_timed() || SafeBound::if_above_requested(experiment).is_some()
        }
        Some(_) => false,
    };
    let may_overflow = nic.acks_ignore_pause
        || switch.headroom == Headroom::Percent(30.0)
        || switch.shared_headroom.is_some_and(|it| it != SharedHeadroom::Auto);
    let may_break = |promise| match promise {
        Promise::NoDrops => watchdog.is_timed() || (may_overflow && run.summary.drops.overflow > 0),
        Promise::BoundedPauses => !watchdog.enforces_bound() || reason == Some("bound_too_tight"),
        _ => false,
    };
    let report = fabric_check::check(run).unwrap();
    let is_kept =
        report.findings.iter().all(|it| it.violations.is_empty() || may_break(it.promise));
    match may_end_so && is_kept {
        true => Ok(()),
        false => Err(format!("{reason:?}\n{report}\n{}", run.summary.diagnosis.join("\n"))),
    }
}

/// Returns each value of `settings` under its dotted key.
fn flattened(settings: Value, prefix: &str) -> BTreeMap<String, Value> {
    match settings {
        Value::Object(table) if !table.is_empty() => table
            .into_iter()
            .flat_map(|(key, it)| flattened(it, &format!("{prefix}{key}.")))
            .collect(),
        value => BTreeMap::from([(prefix.trim_end_matches('.').to_owned(), value)]),
    }
}

#[test]
fn every_setting_and_fault_is_drawn() {
    let values = |settings: &Settings| flattened(serde_json::to_value(settings).unwrap(), "");
    let own = |own: &TierSettings| flattened(serde_json::to_value(own).unwrap(), "switch.TIER.");
    let (mut undrawn, mut undrawn_own) =
        (values(&Settings::default()), own(&TierSettings::default()));
    undrawn.retain(|key, _| !NOT_OF_PACKETS.contains(&key.as_str()));
    let (mut kinds, mut schemes) = (Vec::new(), BTreeSet::new());
    for fabric in map_seeds(SEEDS, |seed| drawn(&TestDir::new(), seed).fabric) {
        let drawn = values(&fabric.settings);
        undrawn.retain(|key, default| drawn.get(key) == Some(default));
        for drawn in fabric.settings.switch.own_tables().map(|it| own(it.settings)) {
            undrawn_own.retain(|key, default| drawn.get(key) == Some(default));
        }
        for kind in fabric.faults.iter().map(|it| discriminant(&it.kind)) {
            kinds.extend((!kinds.contains(&kind)).then_some(kind));
        }
        schemes.insert(fabric.scheme.name().to_owned());
    }
    let undrawn = Vec::from_iter(undrawn.keys().chain(undrawn_own.keys()));
    assert!(undrawn.is_empty(), "add these to `random_scenario/everything.rs`: {undrawn:?}");
    assert_eq!(kinds.len(), FaultKind::ALL.len(), "some kind of fault is never drawn");
    assert_eq!(schemes.len(), fabric_model::schemes::AnyScheme::all().len(), "{schemes:?}");
}

//! The fault tests again, under the `ideal` profile.
//!
//! `main.rs` runs them on the default hardware. This is the root of a second test program, which is
//! built from the same files. Its harness adds [`PROFILE`] to every scenario that a test writes.

// The helpers are shared with tests that only `main.rs` runs.
#![allow(dead_code)]

mod auto_seeds;
mod backoffs;
mod calibration;
mod campaign;
mod causes;
#[cfg(target_os = "linux")]
mod chaos;
mod check;
#[cfg(target_os = "linux")]
mod cluster;
mod condensed;
mod condensed_commands;
mod counters;
mod designs;
mod dilution;
mod ecn;
mod engines;
mod explain;
mod harness;
#[cfg(target_os = "linux")]
mod intruder;
mod invariants;
mod iterations;
mod jobs;
mod library;
mod link_order;
#[cfg(target_os = "linux")]
mod live;
mod mixed_switches;
mod namespace;
mod odd_hosts;
mod pause_bound;
mod pcap;
mod perfetto;
mod placement;
mod plugins;
#[cfg(target_os = "linux")]
mod power_loss;
#[cfg(target_os = "linux")]
mod processes;
mod python;
mod random_scenario;
mod recorded_paths;
mod report;
mod resume;
mod scale_up;
mod send_and_recv;
mod sick_links;
mod side_by_side;
mod site;
mod sweep;
mod todays_jobs;
mod until_and_require;

/// The profile of every scenario that names none itself.
const PROFILE: Option<&str> = Some("ideal");

#[test]
fn the_harness_runs_scenarios_under_the_profile() {
    let test_dir = harness::TestDir::with_scenario(harness::INCAST);
    test_dir.call("run scenario.toml --out out").exits(0);
    let resolved =
        std::fs::read_to_string(test_dir.run_folder("out", "hpcc", 1).path("scenario.toml"));
    assert!(resolved.unwrap().contains("profile = \"ideal\""));
}

//! The tests of whole fabrics again, under the `ideal` profile.
//!
//! `main.rs` runs them on the default hardware. This is the root of a second test program, which is
//! built from the same files. Its harness adds [`PROFILE`] to every scenario.

// The helpers are shared with tests that only `main.rs` runs.
#![allow(dead_code)]

mod bounds;
mod cbfc;
mod collectives;
mod conformance;
mod credit;
mod deadlock;
mod dependencies;
mod failures;
mod fast_cnp;
mod faults;
mod forgery;
mod giving_up;
mod harness;
mod headroom;
mod incast_meter;
mod jobs;
mod link_loss;
mod loads;
mod lone_message;
mod nccl;
mod pauses;
mod planes;
mod priorities;
mod published;
mod queue_pairs;
mod routing;
mod scale_up;
mod schedules;
mod selective_repeat;
mod slow_hosts;
mod thread_counts;
mod watchdog;

/// The profile of every scenario for which a test sets none.
const PROFILE: Option<&str> = Some("ideal");

#[test]
fn the_harness_runs_scenarios_under_the_profile() {
    let settings = harness::Setup::incast(2, 1000).experiment().fabric.settings;
    assert_eq!(settings, fabric_model::settings::Settings::ideal());
}

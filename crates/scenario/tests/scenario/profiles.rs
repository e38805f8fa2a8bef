//! Profiles lie under what the user writes.

use fabric_model::settings::Settings;
use fabric_model::units::{Bytes, Duration};

use crate::{SMALL, assert_refused, first_run, load};

fn profiled(more: &str) -> String {
    format!("profile = 'hpcc-ns3'\n{SMALL}{more}")
}

#[test]
fn a_profile_sets_the_hardware_and_each_scheme() {
    let scenario = load(&profiled(""), &[]).unwrap();
    let fabric = |label| scenario.build(label, 1).unwrap().fabric;
    assert_eq!(fabric("dcqcn").settings.packet.ack, Bytes(60));
    assert_eq!(fabric("hpcc").settings.packet.ack, Bytes(46));
    assert_eq!(fabric("hpcc").base_rtt, Duration::from_nanos(4160));
}

#[test]
fn the_scenario_wins_even_over_what_a_profile_sets_for_one_scheme() {
    let run = first_run(load(&profiled("[packet]\nack = '70B'"), &["schemes=['hpcc']"]));
    assert_eq!(run.fabric.settings.packet.ack, Bytes(70));
    assert_eq!(run.fabric.settings.packet.payload, Bytes(1000));
}

#[test]
fn a_profile_can_be_taken_away_again() {
    assert_eq!(first_run(load(&profiled(""), &["profile=none"])), first_run(load(SMALL, &[])));
}

#[test]
fn mistakes_are_blamed_on_the_user_and_not_on_the_profile() {
    assert_refused(load(&format!("profile = 'hpcc'\n{SMALL}"), &[]), "s.toml:1", "`hpcc-ns3`?");
    assert_refused(load("profile = 'hpcc-ns3'", &[]), "s.toml:1", "no topology");
}

#[test]
fn the_ideal_profile_holds_the_ideal_settings_of_the_model() {
    let run = first_run(load(SMALL, &["profile=ideal", "schemes=['pfc-only']"]));
    assert_eq!(run.fabric.settings, Settings::ideal());
}

#[test]
fn a_users_file_is_not_taken_for_a_profile_because_of_its_name() {
    let warnings = |path: &str| {
        let toml = format!("switch.headroom = '2kB'\n{}", crate::SMALL);
        let loader = fabric_scenario::Loader::sealed([(path.into(), toml.into())]);
        loader.load(&crate::request(path.into(), &[])).unwrap().warnings().len()
    };
    assert!(warnings("s.toml") > 0);
    assert_eq!(warnings("profiles/uet-htsim.toml"), warnings("s.toml"));
}

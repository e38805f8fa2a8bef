//! The measurements of hardware, on the default settings: the gates pass, and the published results
//! are those of this code.

use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs};

use fabric_validation::hardware::{CaseResult, Figure, Plan, Role, render, validate};

/// Every case is simulated once, for all the tests.
static RESULTS: LazyLock<Vec<CaseResult>> = LazyLock::new(|| simulate(&[], &[]));

fn simulate(cases: &[u32], sets: &[&str]) -> Vec<CaseResult> {
    let sets = sets.iter().map(|&set| set.to_owned()).collect();
    validate(&Plan { cases: cases.into(), sets, threads: 2, ..Plan::default() }, &|_| {}).unwrap()
}

#[track_caller]
fn assert_gate_passes(case: u32) {
    let result = RESULTS.iter().find(|result| result.case == case).unwrap();
    assert_eq!(result.role, Role::Gate);
    assert!(!result.figures.is_empty() && !result.is_missed_gate(), "{result:#?}");
}

#[test]
fn the_published_results_are_those_of_this_code() {
    const BEGIN: &str = "rewrites them. -->\n";
    const END: &str = "<!-- The results of `validate hardware` end here. -->";
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../validation/hardware.md");
    let page = fs::read_to_string(&path).unwrap();
    let (before, rest) = page.split_once(BEGIN).unwrap();
    let (published, after) = rest.split_once(END).unwrap();
    let current = format!("\n{}\n\n", render::markdown(&RESULTS));
    if env::var_os("UPDATE_EXPECT").is_some() {
        return fs::write(&path, [before, BEGIN, &current, END, after].concat()).unwrap();
    }
    let difference = published.lines().zip(current.lines()).find(|(old, new)| old != new);
    assert!(
        published == current,
        "{difference:#?}\nUPDATE_EXPECT=1 rewrites validation/hardware.md"
    );
}

#[test]
fn every_miss_of_a_guide_is_explained() {
    for result in RESULTS.iter().filter(|result| result.role == Role::Guide) {
        for figure in result.figures.iter().filter(|figure| !figure.passes()) {
            assert!(figure.cause_of_miss.is_some(), "case {}: {figure:?}", result.case);
        }
    }
}

/// The explanation of that case's miss says so.
#[test]
fn without_its_byte_counter_dcqcn_regains_its_rate_about_as_slowly_as_a_connectx_5() {
    let results = simulate(&[15], &["scheme.dcqcn.increase_bytes=0B"]);
    assert!(results[0].figures.iter().all(Figure::passes), "{}", render::text(&results));
}

/// Those explanations were established on the defaults, and need not be true of other settings.
#[test]
fn a_miss_under_other_settings_is_not_explained_and_fails_only_a_gate() {
    let results = simulate(&[7, 8], &["switch.latency=5us"]);
    let mut figures = results.iter().flat_map(|result| &result.figures);
    assert!(figures.all(|figure| figure.cause_of_miss.is_none()));
    assert!(results.iter().all(|result| !result.figures.iter().all(Figure::passes)));
    assert_eq!(Vec::from_iter(results.iter().map(CaseResult::is_missed_gate)), [false, true]);
}

#[test]
fn goodput_on_an_idle_path_is_that_of_real_nics() {
    assert_gate_passes(1);
}

#[test]
fn four_switches_pause_where_sonic_expects_from_their_configuration_alone() {
    assert_gate_passes(2);
}

#[test]
fn thirteen_ports_of_one_slice_pause_where_sonic_expects() {
    assert_gate_passes(3);
}

#[test]
fn ports_drop_and_resume_where_sonic_expects_and_the_thirteenth_finds_little_headroom() {
    assert_gate_passes(4);
}

#[test]
fn the_gates_of_the_buffer_fail_with_other_slices_alpha_shared_headroom_or_xon() {
    for (case, change) in [
        (2, "switch.slices=1"),
        (3, "switch.alpha=0.5"),
        (4, "switch.shared_headroom=40MB"),
        (4, "switch.xon_offset_counts=gap"),
    ] {
        let plan = Plan { cases: vec![case], sets: vec![change.into()], ..Plan::default() };
        assert!(validate(&plan, &|_| {}).unwrap()[0].is_missed_gate(), "{change}");
    }
}

#[test]
fn marking_and_scheduling_pass_sonic_s_tests() {
    assert_gate_passes(5);
}

#[test]
fn one_write_at_a_time_is_as_slow_as_on_a_connectx_5() {
    assert_gate_passes(8);
}

#[test]
fn a_ring_on_two_servers_is_a_little_faster_than_real_ones_and_slower_than_its_ports() {
    assert_gate_passes(9);
}

#[test]
fn rings_inside_a_server_are_as_fast_as_on_a100s_and_h200s() {
    assert_gate_passes(10);
}

#[test]
fn a_gather_pauses_no_switch_because_its_buffers_are_limited() {
    assert_gate_passes(12);
    assert!(simulate(&[12], &["nccl.schedule=ideal"])[0].is_missed_gate());
}

#[test]
fn pfc_is_as_unfair_and_hurts_a_victim_as_much_as_on_the_dcqcn_testbed() {
    assert_gate_passes(11);
}

#[test]
fn the_ideal_profile_has_the_right_goodput_but_answers_a_write_far_too_soon() {
    let plan = Plan { cases: vec![1, 8], profile: Some("ideal".into()), threads: 2, sets: vec![] };
    let results = validate(&plan, &|_| {}).unwrap();
    assert_eq!(Vec::from_iter(results.iter().map(CaseResult::is_missed_gate)), [false, true]);
}

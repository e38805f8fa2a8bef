//! Which reruns are done, where their figures are kept, and who reads them.

use std::fs;

use fabric_records::Run;
use serde_json::Value;

use super::{READ, TWO_LEAVES, assert_cause, evidence, json_in};
use crate::harness::TestDir;

const RERUNS: &str = "out/pfc-only/seed-1/reruns.json";

/// A read that misses its limit only because a switch is frozen for a millisecond.
fn frozen_read() -> TestDir {
    let more = "[[faults]]\nkind = 'freeze'\na = 16\nat = '10us'\nfor = '1ms'\n\
                [requirements]\nread_max = 'under 500us'\n";
    let test_dir = TestDir::with_scenario(&[TWO_LEAVES, READ, more].concat());
    test_dir.call("run scenario.toml --out out").exits(0);
    test_dir
}

fn verdict_in(test_dir: &TestDir) -> Value {
    json_in(test_dir, "out/verdict.json")
}

fn reported(test_dir: &TestDir) -> Value {
    test_dir.call("report out").exits(0);
    verdict_in(test_dir)
}

#[test]
fn run_does_cheap_reruns_which_report_repeats_and_which_are_not_taken_for_runs() {
    let test_dir = frozen_read();
    let verdict = verdict_in(&test_dir);
    assert_cause(&verdict, "fault");
    assert_eq!(reported(&test_dir), verdict);
    assert_eq!(Run::find(&test_dir.path("")).unwrap().len(), 1);
    test_dir.call("check out").exits(0);

    let stored = fs::read(test_dir.path(RERUNS)).unwrap();
    test_dir.call("explain out --causes").exits(0).prints("fault. A rerun without faults gives");
    assert_eq!(fs::read(test_dir.path(RERUNS)).unwrap(), stored);
}

#[test]
fn a_large_run_shows_its_waits_and_has_no_cause_until_explain_is_asked() {
    // The reads make 400,000 messages, which is more work than `run` spends on reruns.
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 101 }
        requirements.read_max = 'under 500us'
        faults = [{ kind = 'freeze', a = 101, at = '10us', for = '1ms' }]
        reads = [{ servers = 100, clients = 1, bytes = '1B', count = 4000, every = '2us' }]";
    let test_dir = TestDir::with_scenario(scenario);
    let ended = test_dir.call("run scenario.toml --out out").exits(0);
    ended.prints("not tested (time spent: ").prints("explain DIR --causes");
    let failed = assert_cause(&verdict_in(&test_dir), "unknown");
    assert_eq!(failed["needs_reruns"], true);
    assert!(evidence(&failed).contains("at failed links or nodes"), "{failed}");
    assert!(!test_dir.path(RERUNS).exists());

    test_dir.call("explain out --causes --threads 2").exits(0);
    let verdict = verdict_in(&test_dir);
    assert_eq!(assert_cause(&verdict, "fault")["needs_reruns"], false);
    assert!(fs::read_to_string(test_dir.path("out/report.html")).unwrap().contains("cause: fault"));
    assert_eq!(reported(&test_dir), verdict);
}

#[test]
fn explain_takes_the_folder_of_one_run_and_writes_no_report_there() {
    let test_dir = frozen_read();
    fs::remove_file(test_dir.path(RERUNS)).unwrap();
    assert_cause(&reported(&test_dir), "unknown");
    test_dir.call("explain out/pfc-only/seed-1 --causes").exits(0).prints(": fault.");
    assert!(!test_dir.path("out/pfc-only/seed-1/verdict.json").exists());
    assert_cause(&reported(&test_dir), "fault");
}

#[test]
fn reruns_that_are_damaged_or_of_another_run_are_not_believed_and_are_done_again() {
    let test_dir = frozen_read();
    let sound = fs::read_to_string(test_dir.path(RERUNS)).unwrap();
    test_dir.call("run scenario.toml --set faults.0.for=2ms --out other").exits(0);
    let foreign = fs::read_to_string(test_dir.path("other/pfc-only/seed-1/reruns.json")).unwrap();
    for text in [sound.replace("\"read_max\":3", "\"read_max\":2"), foreign] {
        assert_ne!(text, sound);
        test_dir.write(RERUNS, text);
        assert_cause(&reported(&test_dir), "unknown");
        test_dir.call("explain out --causes").exits(0);
        assert_eq!(fs::read_to_string(test_dir.path(RERUNS)).unwrap(), sound);
    }
}

#[test]
fn a_users_own_file_of_that_name_is_kept() {
    let test_dir = frozen_read();
    test_dir.write(RERUNS, "my notes");
    let ended = test_dir.call("explain out --causes").exits(3);
    ended.complains("move it away").prints("fault. A rerun without faults gives");
    assert_eq!(fs::read_to_string(test_dir.path(RERUNS)).unwrap(), "my notes");
}

#[test]
fn a_run_of_another_build_is_rerun_only_if_this_build_repeats_it() {
    for (is_same, code, cause) in [(true, 0, "fault"), (false, 3, "unknown")] {
        let test_dir = frozen_read();
        fs::remove_file(test_dir.path(RERUNS)).unwrap();
        let mut run = Run::open(&test_dir.path("out/pfc-only/seed-1")).unwrap();
        run.summary.build = Some("0123456789abcdef".to_owned());
        if !is_same {
            run.summary.digest = run.summary.digest.map(|it| it.chars().rev().collect());
        }
        run.write_summary().unwrap();
        test_dir.call("explain out --causes").exits(code);
        assert_cause(&verdict_in(&test_dir), cause);
    }
}

#[test]
fn reruns_are_done_again_for_a_load_that_they_did_not_measure() {
    // With so many tags, only those that a requirement names get figures of their own.
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 2 }
        flows = [{ file = 'flows.csv' }]
        faults = [{ kind = 'freeze', a = 2, at = '0us', for = '1ms' }]";
    let test_dir = TestDir::with_scenario(scenario);
    let rows = String::from_iter((0..40).map(|it| format!("0,1,1000,0,load{it}\n")));
    test_dir.write("flows.csv", format!("src,dst,bytes,start_ns,tag\n{rows}"));
    for seed in [1, 2] {
        let asked = format!("--seed {seed} --set requirements.load{seed}.last_delivery=100us");
        test_dir.call(&format!("run scenario.toml {asked} --out out")).exits(0);
        let failed = assert_cause(&verdict_in(&test_dir), "fault");
        assert_eq!(failed["seed"], 1);
        assert!(evidence(&failed).contains("A rerun without faults gives"), "{failed}");
    }
}

#[test]
fn the_causes_are_printed_although_the_report_cannot_be_written() {
    let test_dir = frozen_read();
    test_dir.write("out/report.html", "my notes");
    let ended = test_dir.call("explain out --causes");
    ended.prints("fault. A rerun without faults gives").complains("report.html");
}

#[test]
fn reruns_that_other_code_made_are_done_again() {
    let test_dir = frozen_read();
    let run = Run::open(&test_dir.path("out/pfc-only/seed-1")).unwrap();
    let simulated = |measuring| fabric_explain::Reruns::of(&run, measuring).unwrap().simulated();
    assert!(simulated(fabric_study::MEASURING) > 0 && simulated("other") == 0);

    fabric_explain::Reruns::of(&run, "other").unwrap().add_control(&run, Vec::new()).unwrap();
    assert_eq!(assert_cause(&reported(&test_dir), "unknown")["needs_reruns"], true);
    assert!(
        fs::read_to_string(test_dir.path("out/report.html")).unwrap().contains("lack the reruns")
    );
    test_dir.call("explain out --causes").exits(0);
    assert_cause(&reported(&test_dir), "fault");
}

#[test]
fn a_sampled_run_is_repeated_with_the_windows_that_all_its_requirements_chose() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
        engine = 'sampled'
        coverage = '10%'
        topology = { kind = 'star', hosts = 12 }
        training = [{ ranks = '0-3', bytes = '8MiB', iterations = 10 }]
        reads = [{ clients = '4', servers = '5-11', bytes = '256KiB', count = 12, within = '40ms' }]
        faults = [{ kind = 'slow_link', a = 0, b = 12, rate = '25Gbps', at = '0s' }]
        requirements = { training.bus_bandwidth = 'over 8GB/s', read_max = 'under 1s' }",
    );
    test_dir.call("run scenario.toml --out out").exits(0);
    // The run of another build must first be repeated bit for bit.
    let mut run = Run::open(&test_dir.path("out/dcqcn/seed-1")).unwrap();
    run.summary.build = Some("another".into());
    run.write_summary().unwrap();
    fs::remove_file(run.dir.join("reruns.json")).unwrap();
    test_dir.call("explain out --causes").exits(0);
    assert!(run.dir.join("reruns.json").exists());
}

//! `--profile uet-htsim` and `validate uet-htsim`, from the command line.

use std::path::Path;

use fabric_scenario::{Request, Scenario};

use crate::harness::{TestDir, names_in, wait_for};
use crate::resume::assert_survives_interruptions;

const INPUTS: &str = "--profile uet-htsim --topology case/fabric.topo --flows case/flows.cm";

/// Returns a test folder whose `case` is a copy of a shipped one.
fn test_dir_with(case: &str) -> TestDir {
    let shipped = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../validation/uet-htsim");
    let test_dir = TestDir::new();
    std::fs::create_dir(test_dir.path("case")).unwrap();
    for name in ["fabric.topo", "flows.cm", "expected.csv"] {
        let contents = std::fs::read(shipped.join(case).join(name)).unwrap();
        test_dir.write(&format!("case/{name}"), contents);
    }
    test_dir
}

#[test]
fn the_profile_needs_no_other_flag_and_its_runs_repeat_in_every_placement() {
    let test_dir = test_dir_with("three-tier-25g-incasts");
    test_dir.call(&format!("run {INPUTS} --scheme nscc,rccc --threads 1 --out one")).exits(0);
    test_dir.call("check one").exits(0);
    test_dir.call(&format!("run {INPUTS} --threads 3 --out threads")).exits(0);
    for scheme in ["nscc", "rccc"] {
        let run = test_dir.run_folder("one", scheme, 1);
        test_dir.call(&format!("run {}/scenario.toml --processes 2 --out again", run.dir)).exits(0);
        for out in ["threads", "again"] {
            assert_eq!(test_dir.run_folder(out, scheme, 1).digest(), run.digest(), "{out}");
        }
    }
}

#[test]
fn its_runs_survive_checkpoints() {
    for scheme in ["nscc", "rccc"] {
        let test_dir = test_dir_with("three-tier-25g-incasts");
        let request = Request {
            profile: Some("uet-htsim".to_owned()),
            topology: Some(test_dir.path("case/fabric.topo")),
            flows: Some(test_dir.path("case/flows.cm")),
            ..Request::default()
        };
        assert_survives_interruptions(&test_dir, &Scenario::load(&request).unwrap(), scheme);
    }
}

#[test]
fn a_malformed_fat_tree_is_bad_input() {
    let test_dir = test_dir_with("incast-16");
    test_dir.write("case/fabric.topo", "Nodes 128\nTiers 5\n");
    let called = test_dir.call(&format!("run {INPUTS} --out out")).exits(2);
    assert!(called.stderr.contains("fabric.topo:2"), "{}", called.stderr);
}

#[test]
fn validate_exits_with_1_on_a_miss_and_with_2_on_bad_input() {
    let test_dir = test_dir_with("lone-flow");
    test_dir.call("validate uet-htsim --case lone-flow").exits(0).prints("Mode pfc");
    test_dir.call("validate uet-htsim case --mode trim").exits(0).prints("30 of 30 times");
    test_dir
        .call("validate uet-htsim case --mode trim --set switch.latency=1us")
        .exits(1)
        .prints("MISS");
    for wrong in ["--case lone", "--mode trimmed", "nowhere", "case --mode pfc"] {
        test_dir.call(&format!("validate uet-htsim {wrong}")).exits(2);
    }
    test_dir.write("case/flows.cm", "Nodes 128\nConnections 1\n0->1 start 0 size 1\n");
    test_dir.call("validate uet-htsim case --mode trim").exits(2);
}

#[test]
fn every_message_is_delivered_across_faults_that_heal() {
    let test_dir = test_dir_with("three-tier-25g-incasts");
    // Hosts 0 and 4 receive, and 9 sends. The leaves start at 54, the spines at 72 and the core at 90.
    let faults = "at_ns,kind,a,b,for_ns\n50000,crash,0,,300000\n200000,crash,9,,100000\n\
                  400000,link_down,54,72,2000000\n600000,freeze,73,,500000\n900000,isolate,4,,50000\n";
    test_dir.write("faults.csv", faults);
    for (out, placement) in [("out", "--threads 1"), ("again", "--processes 2")] {
        test_dir
            .call(&format!("run {INPUTS} --faults faults.csv {placement} --out {out}"))
            .exits(0);
    }
    test_dir.call("check out").exits(0);
    for scheme in ["nscc", "rccc"] {
        let run = test_dir.run_folder("out", scheme, 1);
        assert_eq!(run.summary()["messages"]["delivered"], 40, "{scheme}");
        assert_eq!(test_dir.run_folder("again", scheme, 1).digest(), run.digest(), "{scheme}");
    }
}

#[test]
fn on_one_thread_the_comparison_does_one_run_at_a_time() {
    let test_dir = test_dir_with("three-tier-25g-incasts");
    let scratch = test_dir.path("scratch");
    std::fs::create_dir(&scratch).unwrap();
    let wrapper = format!("env TMPDIR={}", scratch.display());
    let mut running = test_dir.start_under(&wrapper, "validate uet-htsim case --threads 1");
    let mut most_at_once = 0;
    wait_for("its end", || {
        // Each is looked for again, since one may go and the next come while they are being listed.
        let folders = names_in(&scratch);
        let still_there = folders.iter().filter(|name| scratch.join(name).exists());
        most_at_once = most_at_once.max(still_there.count());
        running.child.try_wait().unwrap()
    });
    running.wait().exits(0);
    assert!(most_at_once <= 1, "{most_at_once} runs were under way at once");
}

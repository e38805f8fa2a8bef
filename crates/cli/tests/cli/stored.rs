//! Run folders that earlier releases wrote still open whole.
//!
//! Each archive in `stored/` was made with the commit that it is named after, from a 4-to-1 read of
//! 64 KiB on a star of 5 hosts. It has a comparison `o`, without its page, into which DCQCN was run with
//! `read_p99` under 8 ms, and then HPCC with that under 10 µs. `hpcc-messages.csv` is what that commit
//! exported. That of 8e71031c also has `starter` under the fluid engine and under the sampled engine.
//! Never make them again with a later build.

use std::fs;
use std::process::Command;

use crate::harness::{INCAST, TestDir};
use crate::site::Site;

const COMMITS: [&str; 4] = ["9a084fb", "95afe40e", "578639dc", "8e71031c"];

fn unpacked(commit: &str) -> TestDir {
    let test_dir = TestDir::new();
    let archive = format!("{}/tests/cli/stored/{commit}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut tar = Command::new("tar");
    tar.args(["--no-same-owner", "-xzf", &archive]).current_dir(test_dir.path(""));
    assert!(tar.status().unwrap().success());
    test_dir
}

#[test]
fn the_runs_of_each_release_are_checked_explained_and_judged_by_their_latest_requirements() {
    for (commit, read_p99) in COMMITS.into_iter().zip(["23.7 µs", "25.8 µs", "25.8 µs", "25.8 µs"])
    {
        let test_dir = unpacked(commit);
        test_dir.call("check o").exits(0).prints("2 kept every promise");
        test_dir.call("explain o").exits(0);
        test_dir.call("report o").exits(0).prints("No scheme meets").prints(read_p99);
    }
}

#[test]
fn the_runs_of_each_release_are_compared_with_their_repetition_by_this_one() {
    for commit in COMMITS {
        let test_dir = unpacked(commit);
        let compared =
            test_dir.call("compare o o/hpcc/seed-1/scenario.toml --scheme hpcc --out c").exits(0);
        compared.prints("No setting").prints("Every figure is the same").prints("Different builds");
    }
    let test_dir = unpacked("8e71031c");
    test_dir
        .call("compare fluid sampled")
        .exits(0)
        .prints("engine: fluid → sampled")
        .prints("intervals overlap");
}

#[test]
fn stored_estimates_are_checked_explained_and_judged() {
    let test_dir = unpacked("8e71031c");
    for engine in ["fluid", "sampled"] {
        test_dir.call(&format!("check {engine}")).exits(0);
        test_dir.call(&format!("explain {engine}")).exits(0);
        test_dir.call(&format!("report {engine}")).exits(0).prints(&format!("{engine} engine"));
        let stored = test_dir.run_folder(engine, "dcqcn", 1).export("messages --stored");
        assert_eq!(stored.lines().count(), 848);
    }
    test_dir.call("report sampled").exits(0).prints("1.22 ms");
}

#[test]
fn no_mark_of_a_stored_estimate_of_the_earlier_model_is_sure() {
    let test_dir = unpacked("8e71031c");
    for engine in ["fluid", "sampled"] {
        test_dir.call(&format!("report {engine}")).exits(0).prints("another version made");
        let verdict = fs::read_to_string(test_dir.path(&format!("{engine}/verdict.json"))).unwrap();
        assert!(!verdict.contains("Intervals hold"), "{verdict}");
        let verdict: serde_json::Value = serde_json::from_str(&verdict).unwrap();
        let requirements = verdict["standings"][0]["requirements"].as_array().unwrap();
        assert!(!requirements.is_empty());
        assert!(requirements.iter().all(|it| it["mark"] == "unsure"), "{requirements:?}");
    }
}

#[test]
fn the_messages_of_each_release_are_exported_as_it_exported_them() {
    for commit in COMMITS {
        let test_dir = unpacked(commit);
        let then = fs::read_to_string(test_dir.path("hpcc-messages.csv")).unwrap();
        let now = test_dir.run_folder("o", "hpcc", 1).export("messages");
        assert_eq!(then.lines().count(), now.lines().count(), "{commit}");
        // Columns have only been added at the end.
        assert!(then.lines().zip(now.lines()).all(|(then, now)| now.starts_with(then)), "{now}");
    }
}

#[test]
fn the_scenario_of_each_release_repeats_its_run() {
    for commit in COMMITS {
        let test_dir = unpacked(commit);
        test_dir.call("run o/hpcc/seed-1/scenario.toml --threads 1 --out again").exits(0);
        let [then, now] = ["o", "again"].map(|out| test_dir.run_folder(out, "hpcc", 1).digest());
        assert_eq!(then, now, "{commit}");
    }
}

#[test]
fn serve_says_that_the_verdict_of_an_earlier_release_does_not_name_its_runs() {
    let test_dir = unpacked("578639dc");
    let page = ("report.html", r#"<meta name="description" content="Its answer.">"#);
    fabric_study::reports::in_folder(&test_dir.path("o")).write(&[page]).unwrap();
    let site = Site::of(test_dir.start("serve o --listen 127.0.0.1:0"));
    assert!(site.get("/").contains("Its answer. The verdict does not say which runs"));
}

#[test]
fn a_run_folder_has_a_format_number_and_a_later_one_is_refused() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let run = test_dir.run_folder("o", "hpcc", 1);
    let mut summary = run.summary();
    assert_eq!(summary["format"], 1);

    summary["format"] = 2.into();
    run.doctor("summary.json", summary.to_string());
    for command in ["report o", "check o", "run --resume o", "export o/hpcc/seed-1 messages"] {
        test_dir.call(command).exits(2).complains("it has format 2");
    }
}

/// `578639dc-frozen` has the scenarios, inputs and summaries of a run that a pause storm froze, and whose flow file has a
/// column `Priority`. 578639dc made `578639dc`, and c35146c9 made `c35146c9` from the same files.
#[test]
fn a_frozen_run_with_a_column_in_capitals_repeats_as_each_release_ran_it() {
    let test_dir = unpacked("578639dc-frozen");
    for commit in ["578639dc", "c35146c9"] {
        let outs = [commit.to_owned(), format!("{commit}-again"), format!("{commit}-twice")];
        for [from, to] in outs.array_windows() {
            test_dir.call(&format!("run {from}/dcqcn/seed-1/scenario.toml --threads 1 --out {to}"));
            let [then, now] = [from, to].map(|out| test_dir.run_folder(out, "dcqcn", 1).digest());
            assert_eq!(then, now, "{to}");
        }
    }
}

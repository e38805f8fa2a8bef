//! Run folders of versions whose switches and NICs took no time are read under the `ideal` profile.

use std::fs;

use fabric_records::Run;
use fabric_study::MeasuredRun;
use serde_json::json;

use crate::harness::{INCAST, RunFolder, TestDir};
use crate::report::covered;

/// What commit ed2f925 resolved for [`INCAST`] under DCQCN, and the digest that it got.
const RESOLVED: &str = include_str!("resolved-by-ed2f925.toml");
const DIGEST: &str = "985a35107dc84e669dc913ad9d7193a57a305ecb37f06e9266f679535757d3c8";

const RUN: &str = "run scenario.toml --set name=incast --out o";

/// Leaves the folder that ed2f925 would have left in `o`.
fn earlier_run(test_dir: &TestDir) -> RunFolder<'_> {
    test_dir.call(&format!("{RUN} --scheme dcqcn --profile ideal")).exits(0);
    let run = test_dir.run_folder("o", "dcqcn", 1);
    assert_eq!(run.digest(), DIGEST);
    run.doctor("scenario.toml", RESOLVED);
    run
}

#[test]
fn a_resolved_scenario_repeats_its_run_unless_hardware_is_asked_for() {
    let test_dir = TestDir::with_scenario(RESOLVED);
    let digest = |out| test_dir.run_folder(out, "dcqcn", 1).digest();
    test_dir
        .call("run --verbose scenario.toml --out again")
        .exits(0)
        .complains("the profile `ideal`");
    assert_eq!(digest("again"), DIGEST);

    let hardware = test_dir.call("run scenario.toml --out hardware --profile none").exits(0);
    assert!(!hardware.stderr.contains("earlier version"), "{}", hardware.stderr);
    test_dir.write("scenario.toml", INCAST);
    test_dir.call("run scenario.toml --out new").exits(0);
    assert_eq!(digest("hardware"), digest("new"));
    assert_ne!(digest("new"), DIGEST);
}

#[test]
fn a_preset_adds_none_of_the_keys_that_it_has_gained_since() {
    let test_dir =
        TestDir::with_scenario(&RESOLVED.replace("preset = \"none\"", "preset = \"tomahawk-2\""));
    test_dir.call("run scenario.toml --out plain --set switch.preset=none").exits(0);
    test_dir.call("run scenario.toml --out preset").exits(0);
    let [plain, preset] = ["plain", "preset"].map(|out| {
        fs::read_to_string(test_dir.run_folder(out, "dcqcn", 1).path("scenario.toml")).unwrap()
    });
    assert_eq!(preset.replace("\"tomahawk-2\"", "\"none\""), plain);
}

#[test]
fn a_run_is_replayed_and_explained_with_the_hardware_that_it_had() {
    let test_dir = TestDir::with_scenario(INCAST);
    earlier_run(&test_dir);
    // A capture is refused unless the replay ends with the run's digest.
    test_dir.call("export o/dcqcn/seed-1 pcap --port 0 --out port.pcap").exits(0);
    test_dir.call("explain o").exits(0).prints("add no latency");
}

#[test]
fn an_unfinished_run_is_resumed_with_the_hardware_that_it_had() {
    let test_dir = TestDir::with_scenario(INCAST);
    let run = earlier_run(&test_dir);
    let interrupt = || {
        run.make_interrupted();
        run.doctor("scenario.toml", RESOLVED);
    };
    interrupt();
    test_dir.call("run --resume o").exits(0);
    assert_eq!(run.digest(), DIGEST);

    interrupt();
    let again = format!("{RUN} --scheme dcqcn --resume");
    test_dir.call(&again).exits(2).complains("was begun with other inputs");
    test_dir.call(&format!("{again} --profile ideal")).exits(0);
    assert_eq!(run.digest(), DIGEST);
}

#[test]
fn a_run_is_ranked_with_ideal_runs_and_not_with_those_on_hardware() {
    let test_dir = TestDir::with_scenario(INCAST);
    earlier_run(&test_dir);
    test_dir.call(&format!("{RUN} --scheme dcqcn --seed 2 --profile ideal")).exits(0);
    assert_eq!(covered(&test_dir), json!({"dcqcn": [1, 2]}));

    test_dir.call(&format!("{RUN} --scheme hpcc --verbose")).exits(0).prints("are left out: 2.");
    assert_eq!(covered(&test_dir), json!({"hpcc": [1]}));
}

#[test]
fn a_sweep_does_not_reuse_the_runs_of_other_hardware() {
    let test_dir = TestDir::with_scenario(INCAST);
    let [ideal, hardware] = ["--profile ideal", ""].map(|flags| {
        test_dir.call(&format!("sweep scenario.toml --scheme dcqcn --out o {flags}")).exits(0);
        fs::read_to_string(test_dir.path("o/sweep.csv")).unwrap()
    });
    assert!(
        ideal.contains(&DIGEST[..12]) && !hardware.contains(&DIGEST[..12]),
        "{ideal}{hardware}"
    );
}

#[test]
fn runs_of_another_or_an_unknown_build_do_not_share_a_verdict_with_those_of_this_one() {
    for is_known in [true, false] {
        let test_dir = TestDir::with_scenario(INCAST);
        test_dir.call(&format!("{RUN} --scheme dcqcn")).exits(0);
        let run = test_dir.run_folder("o", "dcqcn", 1);
        if is_known {
            let mut summary = run.summary();
            summary["build"] = "0123456789abcdef".into();
            run.doctor("summary.json", summary.to_string());
        } else {
            run.make_as_before_hashes();
        }

        let before = test_dir.contents();
        test_dir.call(&format!("{RUN} --resume")).exits(2).complains("made by another build");
        assert!(test_dir.contents() == before);
        test_dir.call(&format!("{RUN} --scheme hpcc")).exits(0).prints("another build made");
        assert_eq!(covered(&test_dir), json!({"hpcc": [1]}));
        test_dir.call(&format!("report o --like {}", run.dir)).exits(0);
        assert_eq!(covered(&test_dir), json!({"dcqcn": [1]}));

        // A run that was cut short begins again, and is then this build's.
        run.make_interrupted();
        test_dir.call(&format!("{RUN} --resume")).exits(0);
        assert_eq!(covered(&test_dir), json!({"dcqcn": [1], "hpcc": [1]}));
        assert_eq!(run.summary()["build"], fabric_study::BUILD);
    }
}

#[test]
fn a_run_whose_scenario_is_now_refused_is_still_held_to_its_requirements() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call(&format!("{RUN} --scheme dcqcn --set requirements.read_p99=1us")).exits(0);
    let run = test_dir.run_folder("o", "dcqcn", 1);
    let resolved = fs::read_to_string(run.path("scenario.toml")).unwrap();
    run.doctor("scenario.toml", resolved.replace("[topology]", "[topology]\nretired_key = 1"));

    test_dir.call("report o").exits(0).prints("taken without its scenario");
    let verdict = fs::read_to_string(test_dir.path("o/verdict.json")).unwrap();
    let verdict: serde_json::Value = serde_json::from_str(&verdict).unwrap();
    assert_eq!(verdict["standings"][0]["grade"], "fails");
    // This is what `save` sends to a cluster.
    let measured = MeasuredRun::of(&Run::open(&run.path("")).unwrap()).unwrap();
    assert_eq!(measured.requirements.len(), 1);
}

/// Gives the scenario of the run of `scheme` a key that this version refuses.
fn make_refused(test_dir: &TestDir, scheme: &str) {
    let run = test_dir.run_folder("o", scheme, 1);
    let resolved = fs::read_to_string(run.path("scenario.toml")).unwrap();
    run.doctor("scenario.toml", resolved.replace("[topology]", "[topology]\nretired_key = 1"));
}

#[test]
fn requirements_that_a_refused_scenario_lifted_stay_lifted() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 5 }
        reads = [{ servers = 4, clients = 1, bytes = '100kB' }]",
    );
    test_dir.call(&format!("{RUN} --scheme dcqcn --set requirements.read_p99=1us")).exits(0);
    test_dir.call(&format!("{RUN} --scheme pfc-only")).exits(0);
    make_refused(&test_dir, "dcqcn");
    make_refused(&test_dir, "pfc-only");

    let verdict = crate::harness::report(&test_dir, "--like o/pfc-only/seed-1");
    assert_eq!(verdict["standings"][0]["requirements"], json!([]));
    assert!(verdict["notes"].to_string().contains("state different requirements"), "{verdict}");
}

#[test]
fn a_time_that_may_lack_a_straggler_is_unmeasured_without_the_scenario() {
    for (collective, mark) in [("reduce", "unmeasured"), ("all-gather", "fail")] {
        let test_dir = TestDir::with_scenario(&format!(
            "nccl.schedule = 'ideal'
            topology = {{ kind = 'star', hosts = 4 }}
            requirements.collective_time = 'under 250us'
            training = [{{ ranks = '0-3', collective = '{collective}', bytes = '1MB', stragglers = {{ ranks = '1-1', delay = '300us' }} }}]"
        ));
        test_dir.call(&format!("{RUN} --scheme pfc-only")).exits(0);
        make_refused(&test_dir, "pfc-only");
        let verdict = crate::harness::report(&test_dir, "");
        assert_eq!(verdict["standings"][0]["requirements"][0]["mark"], mark, "{collective}");
    }
}

#[test]
fn jobs_keep_the_channels_the_buckets_and_the_timers_that_they_had() {
    let test_dir = TestDir::with_scenario(include_str!("jobs-resolved-by-578639dc.toml"));
    test_dir.call("run scenario.toml --out again").exits(0);
    let run = test_dir.run_folder("again", "dcqcn", 1);
    assert_eq!(run.digest(), "091065e51806c20fe1dd92c657f8a037fec57df54a5b836e9c1b30121fcf27d9");
    test_dir.call("run again/dcqcn/seed-1/scenario.toml --out third").exits(0);
    assert_eq!(test_dir.run_folder("third", "dcqcn", 1).digest(), run.digest());

    test_dir.call("run scenario.toml --out condensed --set records.max_slice_rows=0").exits(0);
    assert_eq!(test_dir.run_folder("condensed", "dcqcn", 1).digest(), run.digest());
    test_dir.call("run scenario.toml --out folded --set records.digest_in_order=false").exits(0);
    let folded = test_dir.run_folder("folded", "dcqcn", 1);
    assert!(folded.digest() != run.digest() && folded.export("messages") == run.export("messages"));
}

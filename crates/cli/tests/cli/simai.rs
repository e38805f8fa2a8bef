//! `--profile simai` and `validate simai`, from the command line.

use std::path::Path;

use fabric_scenario::{Request, Scenario};
use fastrand::Rng;

use crate::harness::{TestDir, number};
use crate::placement::same_everywhere;
use crate::random_scenario;
use crate::resume::assert_survives_interruptions;
use crate::side_by_side::check_seeds;

/// Returns a test folder whose `case` is a copy of the shipped `rail-16`.
fn test_dir_with_case() -> TestDir {
    let shipped = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../validation/simai/rail-16");
    let test_dir = TestDir::new();
    std::fs::create_dir(test_dir.path("case")).unwrap();
    for file in std::fs::read_dir(shipped).unwrap().map(Result::unwrap) {
        let name = file.file_name().into_string().unwrap();
        test_dir.write(&format!("case/{name}"), std::fs::read(file.path()).unwrap());
    }
    test_dir
}

#[test]
fn the_profile_needs_no_other_flag_and_every_transfer_has_a_row() {
    let test_dir = test_dir_with_case();
    let inputs = "--profile simai --topology case/topology.txt --flows case/all-reduce-1MiB.txt";
    let ended = test_dir.call(&format!("run {inputs} --threads 1 --out one")).exits(0);
    assert!(!ended.stderr.contains("warning"), "{}", ended.stderr);
    test_dir.call("check one").exits(0);
    let run = test_dir.run_folder("one", "dcqcn-window", 1);
    let messages = run.rows("messages");
    assert_eq!(messages.len(), 16 * 8 * 30);
    assert_eq!(messages.iter().filter(|it| it["via"] == "network").count(), 16 * 30);
    assert!(messages.iter().all(|it| number(it, "bytes") == 8192 && number(it, "sequence") == 0));

    test_dir.call(&format!("run {}/scenario.toml --processes 2 --out again", run.dir)).exits(0);
    assert_eq!(test_dir.run_folder("again", "dcqcn-window", 1).digest(), run.digest());
}

/// Draws a few servers, a collective over all their GPUs, and faults of which some are permanent.
fn random_collective(seed: u64) -> TestDir {
    let rng = &mut Rng::with_seed(seed);
    let (servers, gpus) = (rng.u32(2..4), rng.u32(1..5));
    let collective =
        ["all-reduce", "all-gather", "reduce-scatter", "all-to-all"][seed as usize % 4];
    TestDir::with_scenario(&format!(
        "profile = 'simai'
         topology = {{ kind = 'star', hosts = {ranks} }}
         servers = {{ gpus = {gpus} }}
         nccl = {{ pxn_disable = {} }}
         nic = {{ give_up_after = '500us', rto = '100us' }}
         training = [{{ collective = '{collective}', ranks = {ranks}, bytes = '{}kB', iterations = 3, placement = 'packed' }}]
         random_faults = [{{ count = 3, kinds = ['crash', 'freeze', 'isolate'], strike = 'hosts', within = '200us', longest = '700us', permanent = 0.1 }}]",
        rng.u8(..3) == 0,
        rng.u32(1..3000),
        ranks = servers * gpus,
    ))
}

/// `SIMAI_SEEDS=100..200` tries other seeds.
#[test]
fn random_collectives_with_faults_end_and_give_the_same_records_in_every_placement() {
    check_seeds("SIMAI_SEEDS", random_scenario::seeds("SIMAI_SEEDS", 0..8), |seed| {
        let test_dir = random_collective(seed);
        let run = same_everywhere(&test_dir, "dcqcn-window", &["--threads 2", "--processes 3"]);
        assert_eq!(run.summary()["status"], "finished");
        test_dir.call(&format!("check {}", run.dir)).exits(0);
    });
}

#[test]
fn its_collectives_survive_checkpoints() {
    for seed in 0..4 {
        let test_dir = random_collective(seed);
        let request =
            Request { scenario: Some(test_dir.path("scenario.toml")), ..Request::default() };
        assert_survives_interruptions(
            &test_dir,
            &Scenario::load(&request).unwrap(),
            "dcqcn-window",
        );
    }
}

#[test]
fn the_start_delay_of_a_small_ring_is_explained_as_latency() {
    let test_dir = TestDir::with_scenario(
        "profile = 'simai'\ntopology = { kind = 'star', hosts = 8 }\nservers = { gpus = 4 }
         training = [{ ranks = 8, bytes = '64kB', placement = 'packed' }]
         requirements = { collective_time = '30us' }",
    );
    test_dir
        .call("run --verbose scenario.toml --threads 1 --out out")
        .exits(0)
        .prints("SimAI's schedule");
    let verdict = std::fs::read(test_dir.path("out/verdict.json")).unwrap();
    let verdict: serde_json::Value = serde_json::from_slice(&verdict).unwrap();
    let requirement = &verdict["standings"][0]["requirements"][0];
    assert_eq!(requirement["cause"], "latency", "{requirement}");
    assert!(!requirement.to_string().contains("unknown"), "{requirement}");
}

#[test]
fn what_simai_cannot_do_is_refused() {
    for (keys, problem) in [
        ("ranks = 6", "the same number of consecutive ranks in each server"),
        ("ranks = 8, algorithm = 'tree'", "always uses the ring algorithm"),
    ] {
        let test_dir = TestDir::with_scenario(&format!(
            "profile = 'simai'\ntopology = {{ kind = 'star', hosts = 8 }}\nservers = {{ gpus = 4 }}\n\
             training = [{{ bytes = '1MB', placement = 'packed', {keys} }}]"
        ));
        test_dir.call("describe scenario.toml").exits(2).complains(problem);
    }
}

#[test]
fn validate_exits_with_1_on_a_miss_and_with_2_on_bad_input() {
    let test_dir = test_dir_with_case();
    test_dir.call("validate simai case --size 1MiB").exits(0).prints("3 of 3 times");
    test_dir
        .call("validate simai case --size 1MiB --set nccl.start_latency=6us")
        .exits(1)
        .prints("MISS");
    for wrong in ["--case rail", "--size 3MiB", "nowhere"] {
        test_dir.call(&format!("validate simai {wrong}")).exits(2);
    }
    test_dir.write("case/topology.txt", "28 8 2 10 48 H100\n16 17\n");
    test_dir.call("validate simai case --size 1MiB").exits(2);
}

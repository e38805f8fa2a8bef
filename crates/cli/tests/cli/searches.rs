//! `tune`, `buffer` and the numeric search of `advise`, from their arguments to what they leave.

use serde_json::Value;

use crate::harness::{INCAST, TestDir};

fn json(test_dir: &TestDir, name: &str) -> Value {
    serde_json::from_slice(&std::fs::read(test_dir.path(name)).unwrap()).unwrap()
}

#[test]
fn tuning_leaves_a_scenario_that_runs_and_gives_nvidias_names() {
    let test_dir = TestDir::new();
    test_dir.write(
        "star.toml",
        "topology = { kind = 'star', hosts = 4 }\nrequirements.peak_queue = '300kB'",
    );
    test_dir.write(
        "flows.csv",
        "src,dst,bytes,start_ns\n0,3,2000000,0\n1,3,2000000,0\n2,3,2000000,0\n",
    );
    test_dir.call("tune star.toml --flows flows.csv --budget 8 --seeds 1 --fresh-seeds 2 --threads 2 --out out")
        .exits(0)
        .prints("Changes to [scheme.dcqcn]: ")
        .prints("set.switch.ecn.kmin=")
        .prints("rpg_time_reset")
        .prints("on seeds 2 to 3")
        .prints("Tuned against tuned");
    let tuned = std::fs::read_to_string(test_dir.path("out/tuned.toml")).unwrap();
    assert!(tuned.contains("[scheme.dcqcn.set.switch.ecn]"), "{tuned}");
    std::fs::remove_file(test_dir.path("flows.csv")).unwrap();
    test_dir.call("run out/tuned.toml --out again").exits(0);
    // Seed 1 searched, and seeds 2 and 3 confirmed.
    assert_eq!(test_dir.run_folder("again", "dcqcn", 4).summary()["seed"], 4);
    assert_eq!(json(&test_dir, "out/tuning.json")["schemes"][1]["candidates"], 8);
}

#[test]
fn tuning_does_not_buy_a_short_queue_with_dropped_packets() {
    let test_dir = TestDir::with_scenario(INCAST);
    let tune = "tune scenario.toml --scheme pfc-only --objective peak_queue --budget 4 --seeds 1 \
                --fresh-seeds 2 --threads 2";
    test_dir
        .call(&format!("{tune} --vary switch.headroom=5kB,6kB --out out"))
        .exits(0)
        .prints("pfc-only (3 tried): nothing beat the defaults");

    test_dir
        .call(&format!("{tune} --set switch.headroom=5kB --out forced"))
        .exits(0)
        .prints("It breaks promise 1");
}

#[test]
fn a_tuning_that_could_find_nothing_is_refused() {
    let test_dir = TestDir::with_scenario(INCAST);
    let tune = "tune scenario.toml --budget 4 --threads 2 --out out";
    test_dir.call(tune).exits(2).complains("--objective");
    for (flags, complaint) in [
        ("--objective read_p99 --vary scheme.hpcc.max_stag=1..3", "max_stage"),
        ("--objective read_p99 --vary scheme.swift.per_hop=1us..2us", "not being tuned"),
        ("--objective read_p99 --seeds 3", "budget"),
        ("--objective bus_bandwidth", "no `bus_bandwidth`"),
    ] {
        test_dir.call(&format!("{tune} {flags}")).exits(2).complains(complaint);
    }
}

#[test]
fn the_buffer_that_is_found_passes_and_the_size_just_under_it_does_not() {
    let test_dir = TestDir::with_scenario(INCAST);
    let inputs = "scenario.toml --seeds 2 --threads 2 --set switch.queue_limit=none \
                  --set requirements.pause_frames=0";
    test_dir
        .call(&format!("buffer {inputs} --from 1MB --out out"))
        .exits(0)
        .prints("fails \"no pause frames\"");

    let found = json(&test_dir, "out/buffer.json");
    let bytes = |scheme: usize| found[scheme]["bytes"].as_u64().unwrap();
    assert!(bytes(1) < bytes(0), "HPCC's window should need less than DCQCN does");
    let tried =
        found[0]["tried"].as_array().unwrap().iter().map(|it| it["bytes"].as_u64().unwrap());
    let under = tried.filter(|&size| size < bytes(0)).max().unwrap();
    assert!(under as f64 * 1.05 >= bytes(0) as f64);
    let pauses = |size: u64| {
        test_dir
            .call(&format!("run {inputs} --scheme dcqcn --set switch.buffer={size}B --out {size}"))
            .exits(0);
        let frames = |seed| {
            test_dir.run_folder(&size.to_string(), "dcqcn", seed).summary()["pause"]["frames"]
                .as_u64()
        };
        frames(1).max(frames(2)).unwrap()
    };
    assert_eq!(pauses(bytes(0)), 0);
    assert!(pauses(under) > 0);
}

#[test]
fn without_requirements_a_lossless_fabric_needs_only_its_headroom() {
    let test_dir = TestDir::with_scenario(INCAST);
    let buffer = "buffer scenario.toml --scheme pfc-only --seeds 1 --threads 2 --out out \
                  --set switch.queue_limit=none";
    test_dir
        .call(buffer)
        .exits(0)
        .prints("overflow = none, undelivered = none")
        .prints("of headroom");
    test_dir
        .call(&format!("{buffer} --set requirements.read_p99=1us"))
        .exits(0)
        .prints("no size up to");
}

#[test]
fn limits_can_keep_their_share_of_the_buffer() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir
        .call(
            "buffer scenario.toml --set switch.buffer=8MB --set switch.queue_limit=1MB --from 4MB \
               --to 4MB --seeds 1 --threads 2 --scale-limits --out out",
        )
        .exits(0);
    assert!(
        std::fs::read_to_string(test_dir.path("out/sweep.csv"))
            .unwrap()
            .contains("4MB,500kB,dcqcn")
    );
}

#[test]
fn the_buffer_that_is_found_is_tried_on_seeds_that_did_not_choose_it() {
    // How far these reads overlap depends on the seed, and so does the buffer that they need.
    // On seed 4 they overlap unusually little.
    let test_dir = TestDir::with_scenario(INCAST);
    let inputs = "scenario.toml --scheme pfc-only --threads 2 --set switch.queue_limit=none \
                  --set reads.count=4 --set reads.within=1ms --set requirements.pause_frames=0";
    test_dir
        .call(&format!("buffer {inputs} --seed 4 --seeds 1 --fresh-seeds 2 --from 1MB --out out"))
        .exits(0)
        .prints("is not enough on seeds 5 to 6");
    let found = json(&test_dir, "out/buffer.json");
    assert_eq!(found[0]["confirmed"], false);

    let size = &found[0]["bytes"];
    test_dir
        .call(&format!("run {inputs} --seed 5 --seeds 2 --set switch.buffer={size}B --out again"))
        .prints("FAIL");
    test_dir
        .call(&format!("buffer {inputs} --seeds 1 --from 64MB --to 64MB --out ample"))
        .prints("It also passes on seeds 2 to 4");
}

#[test]
fn advice_finds_a_value_that_lies_between_the_steps_of_a_range() {
    // With an XOFF of 60 kB the ports are paused for too long, and with 100 kB the queue is too deep.
    // Those are neighbours among the range's five steps.
    let test_dir = TestDir::with_scenario(
        r#"schemes = ["pfc-only"]
        topology = { kind = "star", hosts = 9 }
        reads = [{ servers = 8, clients = 1, bytes = "256KiB" }]
        switch = { queue_limit = "none" }
        requirements = { peak_queue = "under 1.17MB", paused_share = "under 12.5%" }"#,
    );
    let advise =
        "advise scenario.toml --pin nic,routing,priorities,pfc,switch.queue_limit --threads 2";
    for (values, outcome) in [("20kB..180kB:5", "not_found"), ("20kB..180kB", "meets")] {
        test_dir.call(&format!("{advise} --vary switch.xoff={values} --out out")).exits(0);
        assert_eq!(json(&test_dir, "out/advice.json")["outcome"], outcome, "{values}");
    }
}

#[test]
fn a_buffer_is_sought_within_the_scenarios_chip_unless_more_is_asked_for() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 61 }
        switch.preset = 'tomahawk-3'
        reads = [{ servers = 60, clients = 1, bytes = '2MiB' }]
        requirements.pause_frames = 0",
    );
    let sizing = "buffer scenario.toml --seeds 1 --fresh-seeds 1 --from 50MB";
    test_dir.call(&format!("{sizing} --out a")).prints("no size up to 67.1 MB will do");
    test_dir
        .call(&format!("{sizing} --to 300MB --out b"))
        .prints("tomahawk-3 has a buffer of 67.1MB");
    assert!(
        std::fs::read_to_string(test_dir.path("b/buffer.json")).unwrap().contains("tomahawk-3")
    );
}

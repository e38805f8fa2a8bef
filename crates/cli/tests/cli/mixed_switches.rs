//! Tiers that have their own chip, buffer and thresholds.

use crate::harness::{TestDir, number};
use crate::placement::same_everywhere;
use crate::todays_jobs::{assert_near, figure};

const TWO_SITES: &str = include_str!("../../../../scenarios/two-sites.toml");

/// A host sends to one at the other site that takes data in at half the rate, so a long link is paused.
fn pauses_across_sites() -> TestDir {
    let load = "reads = [{ servers = '0', clients = '4', bytes = '100MB' }]
                nic.slow_receivers = [{ hosts = '4', rate = '200Gbps' }]";
    let scenario = TWO_SITES.replace("training = [{ ranks = \"all\", bytes = \"256MiB\" }]", load);
    TestDir::with_scenario(
        &scenario.replace("\"dcqcn\"", "'pfc-only'").replace("ecn =", "xoff = '5MB'\necn ="),
    )
}

#[test]
fn a_lossless_link_of_80_km_needs_a_deep_buffer_only_at_its_ends() {
    let test_dir = pauses_across_sites();
    let run = same_everywhere(&test_dir, "pfc-only", &["--processes 2"]);
    test_dir.call(&format!("check {}", run.dir)).exits(0);
    test_dir.call(&format!("run {}/scenario.toml --out again", run.dir)).exits(0);
    assert_eq!(test_dir.run_folder("again", "pfc-only", 1).digest(), run.digest());
    let nodes = run.rows("nodes");
    let buffers = Vec::from_iter(nodes[8..].iter().map(|row| number(row, "buffer_bytes") >> 20));
    assert_eq!(buffers, [64, 64, 12 << 10, 12 << 10]);

    let shallow = test_dir.call("run scenario.toml --set switch.spine.preset=tomahawk-3");
    shallow.exits(2).complains("east-router needs").complains("switch.spine.buffer");
    assert!(figure(&test_dir, "overflow", "--set switch.spine.headroom=1MB") > 0.0);
}

/// After each XOFF, a link's round trip of 0.8 ms brings 40 MB more, and half of that drains meanwhile.
#[test]
fn the_far_router_holds_its_thresholds_and_what_was_on_the_way() {
    let test_dir = pauses_across_sites();
    assert_near(figure(&test_dir, "peak_buffer", ""), 5e6 + 20e6, 0.1);
}

#[test]
fn every_engine_marks_by_the_thresholds_of_the_tier() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dctcp']\nswitch.ecn = { kmin = '20MB', kmax = '20MB' }
         topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 2, spines = 1 }
         reads = [{ servers = '0-2', clients = '3', bytes = '20MB' }]",
    );
    for engine in ["packet", "fluid"] {
        let [leaf, spine] = ["leaf", "spine"].map(|tier| {
            let ecn = format!("--set switch.{tier}.ecn");
            figure(
                &test_dir,
                "peak_queue",
                &format!("--engine {engine} {ecn}.kmin=50kB {ecn}.kmax=50kB"),
            )
        });
        assert!(leaf < spine, "{engine}: {leaf}, {spine}");
    }
}

#[test]
fn a_tier_that_cannot_work_is_refused_at_its_own_key() {
    let test_dir = TestDir::with_scenario(TWO_SITES);
    for (set, words) in [
        ("core.buffer=1GB", "has no core switch"),
        ("spine.alpha=0", "switch.spine.alpha"),
        ("spine.ecn.kmin=1GB", "switch.spine.ecn.kmax"),
        ("spine.latency=3us", "latency"),
        ("leaf.preset=tomahawk6", "tomahawk-6"),
    ] {
        test_dir
            .call(&format!("describe scenario.toml --set switch.{set}"))
            .exits(2)
            .complains(words);
    }
    let export = test_dir.call("config export scenario.toml --format sonic --out files");
    export.exits(0);
    let switches = std::fs::read_to_string(test_dir.path("files/switches.csv")).unwrap();
    assert_eq!(switches.matches("jericho-3").count(), 2);
    test_dir.call("describe scenario.toml").exits(0).prints("jericho-3");
}

#[test]
fn a_long_link_between_shallow_switches_is_told_that_a_tier_can_have_its_own_buffer() {
    let (start, rest) = TWO_SITES.split_once("\n[switch.spine]").unwrap();
    let topology = &rest[rest.find("[topology]").unwrap()..];
    let test_dir = TestDir::with_scenario(&format!("{start}{topology}"));
    test_dir.call("describe scenario.toml").exits(2).complains("mixed-switches.md");
}

#[test]
fn the_search_for_a_buffer_says_which_tiers_keep_their_own() {
    let test_dir = TestDir::with_scenario(&TWO_SITES.replace("256MiB", "1MiB"));
    let ended = test_dir.call("buffer scenario.toml --seeds 1 --threads 2 --out o").exits(0);
    ended.prints("for each switch, other than the spine switches,");
}

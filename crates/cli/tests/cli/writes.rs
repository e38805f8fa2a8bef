//! Storage writes, and the checkpoints of jobs that repeat a collective.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::harness::{Row, TestDir, number};

const STAR: &str = "schemes = ['hpcc']\n[topology]\nkind = 'star'\nhosts = 10\n";
const WRITE: &str = "[[writes]]\nclients = '0'\nservers = '4-9'\nbytes = '4MB'\nstripes = 2\n\
                     replicas = 3\nblock = '250kB'\n";
const JOB: &str = "[[training]]\nranks = '0-3'\nbytes = '100kB'\niterations = 5\ncompute = '10us'\n\
                   checkpoint = { servers = '4-9', bytes = '8MB', every = 2 }\n";

/// Runs `load` on a star, and returns the folder with the rows of its messages.
fn run(load: &str, flags: &str) -> (TestDir, Vec<Row>) {
    let test_dir = TestDir::with_scenario(&format!("{STAR}{load}"));
    test_dir.call(&format!("run scenario.toml --out out {flags}")).exits(0);
    test_dir.call("check out").exits(0);
    let messages = test_dir.run_folder("out", "hpcc", 1).rows("messages");
    (test_dir, messages)
}

fn assessment(test_dir: &TestDir) -> Value {
    let verdict = std::fs::read(test_dir.path("out/verdict.json")).unwrap();
    serde_json::from_slice::<Value>(&verdict).unwrap()["standings"][0]["requirements"][0].take()
}

#[test]
fn a_write_sends_every_replica_and_is_judged_by_the_writer_s_line_rate() {
    let (test_dir, messages) = run(WRITE, "--set requirements.writes.write_p99=500us");
    assert_eq!(messages.iter().map(|it| number(it, "bytes")).sum::<u64>(), 12_000_000);
    assert_eq!(BTreeSet::from_iter(messages.iter().map(|it| number(it, "dst"))).len(), 6);
    // 12 MB take 960 µs at 100 Gb/s, so the requirement is impossible.
    let assessment = assessment(&test_dir);
    assert_eq!(assessment["cause"], "line_rate", "{assessment}");
    let best = assessment["best_possible"]["figure"].as_f64().unwrap();
    let took = messages.iter().map(|it| number(it, "delivered_ns")).max().unwrap();
    assert!((960_000.0..=took as f64).contains(&best), "{best} ns, and it took {took}");
}

#[test]
fn a_write_of_one_small_block_at_a_time_waits_for_round_trips() {
    let flags = "--set writes.depth=1 --set writes.block=4kB --set writes.replicas=1 \
                 --set requirements.write_max=1ms";
    let (test_dir, messages) = run(WRITE, flags);
    for [earlier, later] in messages.array_windows() {
        assert_eq!(number(later, "start_ns"), number(earlier, "acked_ns"));
    }
    assert_eq!(assessment(&test_dir)["cause"], "latency");
}

#[test]
fn a_rank_waits_for_a_blocking_checkpoint_and_not_for_another() {
    for is_blocking in [true, false] {
        let (_test_dir, messages) =
            run(JOB, &format!("--set training.checkpoint.blocking={is_blocking}"));
        let of_rank = |tag: &'static str| {
            messages.iter().filter(move |it| it["tag"] == tag && number(it, "src") == 0)
        };
        let shards = Vec::from_iter(of_rank("training-checkpoint"));
        assert_eq!(Vec::from_iter(shards.iter().map(|it| number(it, "bytes"))), [2_000_000; 2]);
        let writing = number(shards[0], "start_ns") + 1..number(shards[0], "acked_ns");
        let overlaps = of_rank("training").any(|it| writing.contains(&number(it, "start_ns")));
        assert_eq!(overlaps, !is_blocking);
    }
}

#[test]
fn a_checkpoint_to_a_dead_server_fails_the_job_that_waits_for_it() {
    let test_dir = TestDir::with_scenario(&format!("{STAR}{JOB}"));
    test_dir.write("faults.csv", "at_ns,kind,a,b,for_ns\n0,isolate,4,,\n");
    let flags = "--faults faults.csv --set nic.give_up_after=5ms \
                 --set requirements.training-checkpoint.write_max=1ms";
    test_dir.call(&format!("run scenario.toml --out out {flags}")).exits(0);
    let messages = test_dir.run_folder("out", "hpcc", 1).rows("messages");
    for tag in ["training", "training-checkpoint"] {
        assert!(messages.iter().any(|it| it["tag"] == tag && it["outcome"] == "failed"), "{tag}");
    }
    assert_eq!(assessment(&test_dir)["cause"], "fault");
}

#[test]
fn writes_that_cannot_be_made_are_refused() {
    let test_dir = TestDir::with_scenario(&format!("{STAR}{WRITE}{JOB}"));
    for (set, words) in [
        ("writes.replicas=7", "from 1 to 6"),
        ("writes.stripes=0", "from 1 to 6"),
        ("writes.depth=0", "from 1 to 1024"),
        ("writes.block=0B", "block"),
        ("writes.clients=4-5", "both a server and a client"),
        ("training.checkpoint.every=6", "from 1 to 5"),
        ("training.checkpoint.bytes=none", "the size of the whole checkpoint"),
        ("training.checkpoint.servers=3-9", "both a rank and"),
        ("training.checkpoint.servers=storage", "[storage]"),
        ("requirements.training.write_p99=1ms", "only [[writes]] and the checkpoints"),
    ] {
        test_dir.call(&format!("describe scenario.toml --set {set}")).exits(2).complains(words);
    }
}

#[test]
fn a_striped_write_may_begin_on_any_server() {
    let writes = "[[writes]]\nclients = '0'\nservers = '2-9'\nbytes = '5kB'\nblock = '1kB'\n\
                  stripes = 4\ncount = 200\nwithin = '1ms'\n";
    let (_, messages) = run(writes, "");
    let firsts = messages.iter().filter(|it| number(it, "id").is_multiple_of(5));
    assert_eq!(BTreeSet::from_iter(firsts.map(|it| number(it, "dst"))).len(), 8);
}

#[test]
fn a_block_keeps_its_place_in_the_queue_until_its_slowest_replica_has_answered() {
    let writes = "[[writes]]\nclients = '0'\nservers = '1-3'\nbytes = '2MB'\nblock = '100kB'\n\
                  replicas = 3\ndepth = 4\n[[nic.slow_receivers]]\nhosts = '1'\nrate = '5Gbps'\n";
    let (_, mut messages) = run(writes, "");
    messages.sort_by_key(|it| number(it, "id"));
    let span = |copies: &[Row]| {
        let acked = copies.iter().map(|it| number(it, "acked_ns")).max().unwrap();
        number(&copies[0], "start_ns")..acked
    };
    let spans = Vec::from_iter(messages.chunks(3).map(span));
    let open_at = |at| spans.iter().filter(|span| span.contains(&at)).count();
    assert_eq!(spans.iter().map(|span| open_at(span.start)).max(), Some(4));
}

//! Requirements on one load, and what the output says about where a figure comes from.

use std::fs;

use serde_json::Value;

use crate::harness::{INCAST, TestDir};

/// A slow load of reads, a fast one, and a flow file.
const MIXED: &str = r#"schemes = ["dcqcn", "hpcc"]
[topology]
kind = "star"
hosts = 16
[switch]
queue_limit = "200kB"
[[reads]]
tag = "restore"
servers = "1-8"
clients = "0"
bytes = "1MB"
[[reads]]
tag = "lookup"
servers = "10-11"
clients = "9"
bytes = "4kB"
count = 100
within = "1ms"
[[flows]]
file = "flows.csv"
"#;

/// The flow file has the tag `checkpoint`, and `more_tags` others.
fn mixed(more_tags: u32) -> TestDir {
    let test_dir = TestDir::with_scenario(MIXED);
    let others: String =
        (1..=more_tags).map(|id| format!("{id},14,15,1000,0,3,,t{id}\n")).collect();
    let first = "id,src,dst,bytes,start_ns,priority,after,tag\n0,12,13,1000000,0,3,,checkpoint\n";
    test_dir.write("flows.csv", [first, &others].concat());
    test_dir
}

fn assessments(test_dir: &TestDir) -> Vec<Value> {
    let mut verdict: Value =
        serde_json::from_slice(&fs::read(test_dir.path("out/verdict.json")).unwrap()).unwrap();
    serde_json::from_value(verdict["standings"][0]["requirements"].take()).unwrap()
}

#[test]
fn a_requirement_that_names_a_load_judges_that_load_alone_however_many_tags_there_are() {
    for more_tags in [0, 100] {
        let test_dir = mixed(more_tags);
        let limits = "read_p99=100us lookup.read_p99=100us checkpoint.last_delivery=100us \
                      checkpoint.paused_share=1% restore.paused_share=1%";
        let flags: String =
            limits.split(' ').map(|it| format!(" --set requirements.{it}")).collect();
        test_dir
            .call(&format!("run scenario.toml --scheme pfc-only --out out {flags}"))
            .exits(0)
            .prints("read p99 of lookup at most 100 µs");

        let marks = Vec::from_iter(assessments(&test_dir).iter().map(|it| {
            format!("{} {} {}", it["requirement"]["load"], it["requirement"]["metric"], it["mark"])
                .replace('"', "")
        }));
        let expected = [
            "null read_p99 fail",
            "checkpoint last_delivery pass",
            "checkpoint paused_share pass",
            "lookup read_p99 pass",
            "restore paused_share fail",
        ];
        assert_eq!(marks, expected);
        assert_eq!(assessments(&test_dir)[0]["source"]["part"], "restore");
        let report = fs::read_to_string(test_dir.path("out/report.html")).unwrap();
        assert!(report.contains("time to deliver everything of checkpoint at most 100 µs"));
    }
}

#[test]
fn sweeps_and_tuning_take_the_metric_of_one_load() {
    let test_dir = mixed(0);
    test_dir
        .call("sweep scenario.toml --vary switch.buffer=8MB,9MB --show lookup.read_p99 --out out")
        .exits(0)
        .prints("lookup.read_p99");
    let table = fs::read_to_string(test_dir.path("out/sweep.csv")).unwrap();
    assert!(table.contains(",checkpoint.last_delivery,"), "{table}");

    let tune = "tune scenario.toml --scheme hpcc --budget 2 --seeds 1 --fresh-seeds 2";
    test_dir
        .call(&format!("{tune} --set requirements.restore.read_p99=1us --out tuned"))
        .exits(0)
        .prints("It fails \"read p99 of restore at most 1 µs\"");
    test_dir.call("describe tuned/tuned.toml").exits(0);
    test_dir
        .call(&format!("{tune} --objective restor.read_p99"))
        .exits(2)
        .complains("no `restor.read_p99`");
}

#[test]
fn a_job_that_fails_is_not_hidden_by_the_mean_of_the_others_and_is_named() {
    let test_dir = TestDir::new();
    test_dir
        .call("run collectives --scheme dcqcn --set requirements.bus_bandwidth=4GB/s --out out")
        .exits(0)
        .prints("dcqcn fails bus bandwidth at least 4 GB/s");
    let part = assessments(&test_dir)[0]["source"]["part"].to_string();
    assert!(part.contains("of training, the ") && part.contains("on 16 ranks"), "{part}");
}

#[test]
fn a_p99_of_under_a_hundred_samples_says_that_it_is_their_maximum() {
    let test_dir = TestDir::with_scenario(INCAST);
    let flags = "--set requirements.read_p99=1us --set reads.within=1ms --set reads.bytes=4kB";
    let note = "the maximum of 16 reads";
    test_dir
        .call(&format!("run --verbose scenario.toml {flags} --set reads.count=16 --out out"))
        .prints("(maximum of 16)")
        .prints(&format!("read p99 ({note})"))
        .prints(&format!("over ({note})"));
    assert_eq!(assessments(&test_dir)[0]["source"]["maximum_of"], 16);
    let report = fs::read_to_string(test_dir.path("out/report.html")).unwrap();
    assert!(report.contains(&format!("read p99 ({note})")));
    test_dir
        .call(&format!("sweep scenario.toml {flags} --vary reads.count=16 --out sweep"))
        .prints(&format!("read_p99 is {note}"));

    let enough = test_dir
        .call(&format!("run --verbose scenario.toml {flags} --set reads.count=100 --out more"));
    assert!(!enough.stdout.contains("maximum of"), "{}", enough.stdout);
}

#[test]
fn a_load_is_not_paused_by_an_incast_on_another_priority() {
    // The incast pauses host 1, which also sends the flow.
    const SHARED_SENDER: &str = "schemes = ['pfc-only']\nrequirements.flow.paused_share = '10%'\n\
        topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 4, spines = 1 }\n\
        switch.queue_limit = '200kB'\npriorities.lossless = [3, 4]\n\
        reads = [{ servers = '1-6', clients = '0', bytes = '4MB' }]\n\
        flows = [{ file = 'flows.csv' }]\n";
    for routing in ["", "--set routing.balance=spray --set nic.recovery=selective-repeat"] {
        let paused_share = |flags: &str| {
            let test_dir = TestDir::with_scenario(SHARED_SENDER);
            test_dir.write("flows.csv", "src,dst,bytes,start_ns\n1,7,10000000,0\n");
            test_dir.call(&format!("run scenario.toml --out out {routing} {flags}")).exits(0);
            assessments(&test_dir)[0]["worst"].as_f64().unwrap()
        };
        assert!(paused_share("") > 0.3, "{routing}");
        assert!(paused_share("--set reads.priority=4") < 0.1, "{routing}");
    }
}

#[test]
fn empty_messages_that_arrive_have_no_throughput_and_fail_no_requirement() {
    for empty_senders in [1, 8] {
        let test_dir = TestDir::with_scenario(
            "schemes = ['pfc-only']
            topology = { kind = 'star', hosts = 9 }
            flows = [{ file = 'flows.csv' }]
            requirements = { paused_share = 'under 5%', fairness = 'over 0.9', throughput = 'over 1Gbps' }",
        );
        let rows = (1..=8).map(|src| {
            let (bytes, tag) = if src <= empty_senders { (0, "barrier") } else { (50_000, "data") };
            format!("{src},0,{bytes},0,{tag}\n{src},0,50000,100000,data\n")
        });
        test_dir
            .write("flows.csv", format!("src,dst,bytes,start_ns,tag\n{}", String::from_iter(rows)));
        test_dir.call("run scenario.toml --out o").exits(0);
        let verdict = crate::harness::report(&test_dir, "");
        for requirement in verdict["standings"][0]["requirements"].as_array().unwrap() {
            assert_eq!(requirement["mark"], "pass", "{requirement}");
        }
    }
}

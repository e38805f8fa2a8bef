//! Runs with scale-up domains: placements, checkpoints, the checker, and what the verdict says.

use std::fmt::Write;

use fabric_scenario::{Request, Scenario};
use serde_json::Value;

use crate::harness::TestDir;
use crate::placement::same_everywhere;
use crate::resume::assert_survives_interruptions;

/// Two servers of four GPUs in SimAI's format, with a leaf for each rail and one spine. Inside a
/// server, 1 MB takes 10 µs.
fn two_servers(rest_of_scenario: &str, flows: &str) -> TestDir {
    let test_dir = TestDir::with_scenario(&format!(
        "topology = {{ kind = 'file', file = 'topology.txt' }}\nflows = [{{ file = 'flows.csv' }}]\n\
         {rest_of_scenario}"
    ));
    let mut topology = "15 4 2 5 20 H100\n8 9 10 11 12 13 14\n".to_owned();
    for gpu in 0..8 {
        writeln!(topology, "{gpu} {} 800Gbps 250ns 0", 8 + gpu / 4).unwrap();
        writeln!(topology, "{gpu} {} 100Gbps 1us 0", 10 + gpu % 4).unwrap();
    }
    topology.extend((10..14).map(|leaf| format!("{leaf} 14 100Gbps 1us 0\n")));
    test_dir.write("topology.txt", topology);
    test_dir.write("flows.csv", format!("id,src,dst,bytes,start_ns,priority,after,tag\n{flows}"));
    test_dir
}

/// Messages between all pairs of GPUs, while three of the GPUs fail.
fn busy_with_faults() -> TestDir {
    let flow = |id: u64| {
        let (src, bytes) = (id % 8, 1_000 + id * 7_919 % 900_000);
        format!("{id},{src},{},{bytes},{},3,,\n", (src + 1 + id / 8 % 7) % 8, id * 4_000)
    };
    two_servers(
        "nic = { give_up_after = '1ms', rto = '200us' }
         faults = [
             { kind = 'crash', a = 1, at = '150us', for = '220us' },
             { kind = 'freeze', a = 6, at = '290us', for = '130us' },
             { kind = 'isolate', a = 3, at = '505us' },
         ]",
        &String::from_iter((0..224).map(flow)),
    )
}

#[test]
fn every_placement_gives_the_same_records_under_faults_and_the_checker_accepts_them() {
    let test_dir = busy_with_faults();
    let placements = ["--threads 3", "--processes 3", "--processes per-node"];
    let run = same_everywhere(&test_dir, "dcqcn", &placements);
    let messages = run.rows("messages");
    for outcome in ["delivered", "failed"] {
        assert!(messages.iter().any(|it| it["via"] == "scale_up" && it["outcome"] == outcome));
    }
    test_dir.call(&format!("check {}", run.dir)).exits(0);
}

#[test]
fn transfers_survive_checkpoints() {
    let test_dir = busy_with_faults();
    let request = Request { scenario: Some(test_dir.path("scenario.toml")), ..Request::default() };
    assert_survives_interruptions(&test_dir, &Scenario::load(&request).unwrap(), "dcqcn");
}

/// Runs the scenario, and returns the verdict on its first requirement.
fn first_requirement(test_dir: &TestDir) -> Value {
    test_dir.call("run scenario.toml --scheme dcqcn --threads 1 --out out").exits(0);
    let verdict: Value =
        serde_json::from_slice(&std::fs::read(test_dir.path("out/verdict.json")).unwrap()).unwrap();
    verdict["standings"][0]["requirements"][0].clone()
}

#[test]
fn a_miss_inside_a_domain_is_explained_by_the_scale_up_link() {
    let requirement = "requirements = { 'last_delivery' = '20us' }";
    let incast = "0,1,0,1000000,0,3,,\n1,2,0,1000000,0,3,,\n2,3,0,1000000,0,3,,\n";
    let verdict = first_requirement(&two_servers(requirement, incast));
    assert_eq!(verdict["cause"], "line_rate");
    let text = verdict.to_string();
    assert!(text.contains("the scale-up link into server-0/nic-0 must carry 3"), "{text}");

    let frozen =
        format!("{requirement}\nfaults = [{{ kind = 'freeze', a = 0, at = '1us', for = '90us' }}]");
    assert_eq!(first_requirement(&two_servers(&frozen, "0,1,0,1000000,0,3,,\n"))["cause"], "fault");
}

#[test]
fn transfers_inside_a_domain_do_not_flatter_the_throughput_of_the_network() {
    let requirement = "requirements = { throughput = '95Gbps' }";
    let on_network = "0,0,4,1000000,0,3,,\n";
    let alone = first_requirement(&two_servers(requirement, on_network));
    let both = first_requirement(&two_servers(
        requirement,
        &format!("{on_network}1,0,1,90000000,0,3,,\n"),
    ));
    assert_eq!(both, alone);
}

#[test]
fn the_live_fabric_refuses_domains() {
    let test_dir = two_servers("", "0,0,1,1000,0,3,,\n");
    test_dir.call("live up scenario.toml --dir live").exits(2).complains("scale-up domains");
}

#[test]
fn a_load_that_stays_in_a_domain_only_on_a_later_seed_gets_a_warning() {
    // On seed 4, the reads leave only servers of the domain in which the background traffic is packed.
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
         servers = { gpu = 'gb200', count = 36 }
         topology = { kind = 'rail-optimised', servers_per_leaf = 6 }
         reads = [{ servers = 30, clients = 2, bytes = '1kB' }]
         background = [{ hosts = 2, placement = 'packed', bytes = '1kB', load = 0.1, duration = '2us' }]",
    );
    for command in [
        "run scenario.toml --seed 4 --out one",
        "run scenario.toml --seeds 4 --out four",
        "sweep scenario.toml --vary switch.alpha=0.5,1 --seed 4 --out sweep",
    ] {
        let ended = test_dir.call(&format!("{command} --threads 1"));
        ended.exits(0).complains("on seed 4, all hosts of `background` share a scale-up domain");
    }
}

#[test]
fn a_search_warns_of_a_load_that_stays_in_a_domain_on_a_seed_that_confirms_its_answer() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
         servers = { gpu = 'gb200', count = 36 }
         topology = { kind = 'rail-optimised', servers_per_leaf = 6 }
         reads = [{ servers = 30, clients = 2, bytes = '1kB' }]
         background = [{ hosts = 2, placement = 'packed', bytes = '1kB', load = 0.1, duration = '2us' }]
         requirements = { read_p99 = '1ms' }",
    );
    for command in ["advise", "tune --budget 2", "buffer --from 10MB --to 11MB"] {
        let options = "--seed 2 --seeds 1 --fresh-seeds 2 --threads 1 --out out";
        let ended = test_dir.call(&format!("{command} scenario.toml {options}"));
        ended.exits(0).complains("on seed 4, all hosts of `background` share a scale-up domain");
    }
}

#[test]
fn a_verdict_or_an_answer_says_which_loads_stayed_in_a_domain_on_its_seeds() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
         servers = { gpu = 'gb200', count = 36 }
         topology = { kind = 'rail-optimised', servers_per_leaf = 6 }
         reads = [{ servers = 30, clients = 2, bytes = '1kB' }]
         background = [{ hosts = 2, placement = 'packed', bytes = '1kB', load = 0.1, duration = '2us' }]
         requirements = { read_p99 = '1ms' }",
    );
    let read = |name: &str| std::fs::read_to_string(test_dir.path(name)).unwrap();
    // The reads fill both domains, but only seed 4 leaves the background traffic in one.
    let (note, search) = ("`background` and `storage` stay", "--seed 2 --seeds 1 --fresh-seeds 2");
    for (command, options, file) in [
        ("run", "--seeds 4", "verdict.json"),
        ("sweep", "--vary switch.alpha=0.5,1 --seeds 4 --verdicts", "verdicts.json"),
        ("advise", search, "advice.json"),
        ("tune", &format!("--budget 2 {search}"), "tuning.json"),
        ("buffer", &format!("--from 10MB --to 11MB {search}"), "buffer.json"),
    ] {
        let args = format!("{command} scenario.toml {options} --threads 1 --out {command}");
        test_dir.call(&args).exits(0).prints(note);
        assert!(read(&format!("{command}/{file}")).contains(note), "{command}");
    }
    test_dir.call("report run").exits(0).prints(note);
    test_dir.call("run scenario.toml --seeds 3 --threads 1 --out three").exits(0);
    assert!(read("three/verdict.json").contains("messages of `storage` stay"));
}

#[test]
fn a_verdict_does_not_claim_that_a_read_which_crossed_the_network_stayed_in_a_domain() {
    // Only server 71 is in the client's domain, and the one read draws another.
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
         servers = { gpu = 'gb200', count = 36 }
         topology = { kind = 'rail-optimised', servers_per_leaf = 6 }
         reads = [{ servers = '71-100', clients = '0', fan_in = 1, bytes = '1MB' }]
         requirements = { read_p99 = '10us' }",
    );
    // Inside the domain, the read would take less than 3 µs and pass.
    let ended = test_dir.call("run scenario.toml --threads 1 --out out");
    ended.prints("FAIL").prints("Between hosts that share a scale-up domain, any messages");
}

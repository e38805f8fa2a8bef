//! Causes that lie in how packets are routed: reordering, uneven links and the way back of ACKs.

use super::{assert_cause, evidence, json_in, verdict};
use crate::harness::TestDir;

const SHORT_FLOWLETS: &str = r#"schemes = ["dcqcn"]
requirements = { bus_bandwidth = "over 5GB/s" }
routing = { balance = "adaptive-flowlet", flowlet_gap = "1us" }
[topology]
kind = "clos"
hosts_per_leaf = 8
leaves = 4
spines = 4
length = "3m"
leaf_spine.length = "10m-300m"
[[training]]
collective = "all-to-all"
ranks = "0-31"
bytes = "16MiB"
"#;

/// What `explain` says of one message, with its lines joined.
fn explained(test_dir: &TestDir, id: &str) -> String {
    let ended = test_dir.call(&format!("explain out --message {id}"));
    Vec::from_iter(ended.stdout.split_whitespace()).join(" ")
}

#[test]
fn flowlets_that_overtake_each_other_under_go_back_n_are_not_put_down_to_the_scheme() {
    let mut timeouts = 0;
    for change in ["flowlet_gap=1us", "flowlet_gap=5us"] {
        let test_dir = TestDir::with_scenario(SHORT_FLOWLETS);
        test_dir.call(&format!("run scenario.toml --out out --set routing.{change}"));
        let failed = assert_cause(&json_in(&test_dir, "out/verdict.json"), "reordering");
        // An iteration lasts longer than the RTO of 67 ms only if a message waited for it.
        let has_timed_out = failed["worst"].as_f64().unwrap() < 0.25;
        timeouts += u32::from(has_timed_out);
        let (_, rest) = evidence(&failed).split_once("Message ").unwrap();
        let trace = explained(&test_dir, rest.split(' ').next().unwrap());
        for text in [evidence(&failed), &trace] {
            assert!(text.contains("out of order") && text.contains("were resends"), "{text}");
            assert_eq!(text.contains("retransmission timeout"), has_timed_out, "{text}");
        }
    }
    assert!(timeouts > 0);
}

#[test]
fn resends_after_drops_or_early_timeouts_are_not_called_reordering() {
    let lossy =
        "--set priorities.lossless=[] --set switch.buffer=1MB --set routing.flowlet_gap=256us";
    let hasty = "--set nic.rto=20us --set routing.flowlet_gap=256us";
    for change in [lossy, hasty] {
        let asked = format!("{change} --set requirements.bus_bandwidth=12GB/s");
        let standings = verdict(SHORT_FLOWLETS, "", &asked)["standings"].to_string();
        assert!(standings.contains("cause_shares"), "{standings}");
        assert!(!standings.contains("\"reordering\""), "{standings}");
    }
}

#[test]
fn a_timeout_that_is_shorter_than_the_round_trip_is_named_and_not_the_line_rate() {
    let scenario = r#"schemes = ["dcqcn"]
priorities.lossless = []
requirements.last_delivery = "under 1.5ms"
flows = [{ file = "flows.csv" }]
nic.rto = "100us"
[topology]
kind = "cables"
devices = [{ role = "host", names = ["east", "west"] }, { role = "switch", names = ["one", "two"] }]
cables = [{ a = "east", b = "one" }, { a = "west", b = "two" }, { a = "one", b = "two", delay = "150us" }]
"#;
    let verdict = verdict(scenario, "src,dst,bytes,start_ns\neast,west,10000000,0\n", "");
    let failed = assert_cause(&verdict, "early_timeouts");
    assert_eq!(failed["causes"].as_array().unwrap().len(), 1, "{failed}");
    assert!(evidence(&failed).contains("`nic.rto`"), "{failed}");
}

/// Three flows cross four links each way, which could carry them all at line rate. It always runs on
/// the default hardware, because under `ideal` REPS avoids a slow link and meets the requirement.
const THREE_FLOWS: &str = r#"profile = "none"
requirements = { last_delivery = "under 1.2ms" }
nic = { recovery = "selective-repeat" }
flows = [{ file = "flows.csv" }]
[topology]
kind = "clos"
hosts_per_leaf = 4
leaves = 2
spines = 4
leaf_uplinks = 4
length = "3m"
"#;

#[test]
fn one_slow_link_among_those_that_packets_are_spread_over_is_named() {
    let flows = "src,dst,bytes,start_ns\n0,4,10000000,0\n1,5,10000000,40000\n2,6,10000000,80000\n";
    for (leaf, port) in [(8, "leaf-0 port 5"), (9, "spine-0 port 2")] {
        let slow = format!("[[topology.links]]\na = {leaf}\nb = 10\nrate = '25G'\n");
        for variant in [
            "nscc --set nic.path_selection=reps",
            "nscc --set nic.path_selection=oblivious",
            "pfc-only --set routing.balance=spray",
            "dcqcn --set routing.balance=spray",
        ] {
            let test_dir = TestDir::with_scenario(&[THREE_FLOWS, &slow].concat());
            test_dir.write("flows.csv", flows);
            test_dir.call(&format!("run scenario.toml --out out --scheme {variant}"));
            let failed = assert_cause(&json_in(&test_dir, "out/verdict.json"), "path_collisions");
            assert!(!failed["causes"].to_string().contains("line_rate"), "{failed}");

            // Only the packets that met a queue are recorded, so they give no share of the link.
            let trace = explained(&test_dir, "1");
            assert!(trace.contains(&format!("at least 2 other QPs at {port}")), "{trace}");
            assert!(!trace.contains("took about"), "{trace}");
        }
    }
}

#[test]
fn pauses_that_hold_up_only_the_acks_are_not_placed_on_the_path_of_the_data() {
    let scenario = "schemes = ['pfc-only']\n\
                    topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 8, spines = 4 }\n\
                    switch = { buffer = '6MB' }\nnic = { recovery = 'selective-repeat' }\n\
                    requirements = { reverse.slowdown_p99 = 'under 2x' }\n\
                    flows = [{ file = 'flows.csv' }]\n\
                    [[reads]]\nservers = '16-39'\nclients = '0'\nbytes = '2MB'\n";
    for balance in ["adaptive-packet", "spray"] {
        let test_dir = TestDir::with_scenario(scenario);
        test_dir.write("flows.csv", "src,dst,bytes,start_ns,tag\n3,50,1000000,500000,reverse\n");
        test_dir.call(&format!("run scenario.toml --out out --set routing.balance={balance}"));
        let failed = assert_cause(&json_in(&test_dir, "out/verdict.json"), "pauses");
        let text = evidence(&failed);
        assert!(text.contains("ACKs can take from host-50 back to host-3"), "{text}");

        let trace = explained(&test_dir, "0");
        assert!(trace.contains("but the ACK took another"), "{trace}");
        assert!(trace.contains("mostly because of leaf-0 port 1 (to host-0)"), "{trace}");
    }
}

#[test]
fn a_sender_that_waits_for_paused_acks_is_not_said_to_be_held_back_by_its_scheme() {
    let scenario = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 8, spines = 4 }\n\
                    switch = { buffer = '6MB', xoff = '20kB' }\n\
                    routing = { balance = 'spray' }\nnic.recovery = 'selective-repeat'\n\
                    nic.slow_receivers = [{ hosts = '0', rate = '10Gbps' }]\n\
                    requirements = { reverse.slowdown_p99 = 'under 2x' }\n\
                    flows = [{ file = 'flows.csv' }]\n\
                    [[reads]]\nservers = '16-39'\nclients = '0'\nbytes = '2MB'\n";
    for scheme in ["nscc", "dctcp", "swift"] {
        let test_dir = TestDir::with_scenario(scenario);
        test_dir.write("flows.csv", "src,dst,bytes,start_ns,tag\n3,50,1000000,500000,reverse\n");
        test_dir.call(&format!("run scenario.toml --out out --scheme {scheme}"));
        let failed = assert_cause(&json_in(&test_dir, "out/verdict.json"), "pauses");
        assert!(evidence(&failed).contains("switches never pause"), "{failed}");
        let trace = explained(&test_dir, "0");
        assert!(trace.contains("depends on prompt ACKs"), "{trace}");
    }
}

#[test]
fn collisions_between_jobs_are_named_although_the_rerun_without_other_loads_meets_the_limit() {
    let ranks =
        Vec::from_iter((0..32).map(|rank| (rank % 4 * 16 + rank / 4).to_string())).join(",");
    let scenario = format!(
        "schemes = ['dcqcn']
        requirements.bus_bandwidth = 'over 9GB/s'
        topology = {{ kind = 'clos', hosts_per_leaf = 16, leaves = 4, spines = 4 }}
        switch = {{ buffer = '4MB', queue_limit = '300kB' }}
        training = [{{ jobs = 8, ranks = '{ranks}', bytes = '4MiB' }}]
        [[reads]]
        servers = '9-15,25-31,41-47,57-63'
        clients = '8,24,40,56'
        count = 4
        in_turn = true
        bytes = '2MiB'"
    );
    let failed = &verdict(&scenario, "", "")["standings"][0]["requirements"][0];
    assert_eq!(failed["causes"], serde_json::json!(["pauses", "path_collisions"]), "{failed}");
    let proof = match crate::PROFILE {
        None => "A rerun without the other loads",
        Some(_) => "Even with the other causes taken away, a rerun with pauses",
    };
    assert!(evidence(failed).starts_with(proof), "{failed}");
}

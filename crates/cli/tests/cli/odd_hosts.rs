//! Hosts that are slow for a while or behind PCIe, storms of one priority, the watchdog that forwards, and reads
//! among all hosts. The campaign here draws named switches too.

use std::collections::{BTreeMap, BTreeSet};

use fabric_check::{CheckStatus, Promise};

use crate::campaign::{
    Troubles, needless_failures, run_scenario, troubles, try_all, try_on_test_dir,
};
use crate::harness::{TestDir, number};
use crate::placement::same_everywhere;
use crate::random_scenario::{odd_devices, seeds};
use crate::resume::assert_survives_interruptions;
use crate::side_by_side::check_seeds;
use crate::todays_jobs::{assert_near, figure};

/// The transfer takes 2.04 ms between healthy hosts.
const TRANSFER: &str = "schemes = ['pfc-only']\ntopology = { kind = 'star', hosts = 2 }
    reads = [{ servers = '0', clients = '1', bytes = '25MB' }]\n";

/// Two GPUs with four NICs of 400 Gb/s each.
const FOUR_NICS: &str = "schemes = ['pfc-only']\nservers = { count = 2, gpus = 1, nics = 4 }
    topology.kind = 'rail-optimised'\n";

fn words(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ")
}

#[test]
fn a_slow_host_delays_a_transfer_by_the_rate_that_it_lacks_and_only_a_receiver_pauses() {
    for (kind, host) in [("slow_sender", 0), ("slow_receiver", 1)] {
        let test_dir = TestDir::with_scenario(&format!(
            "{TRANSFER}faults = [{{ kind = '{kind}', a = {host}, rate = '25Gbps', at = '500us', for = '1ms' }}]"
        ));
        assert_near(figure(&test_dir, "last_delivery", ""), 2.04e6 + 0.75e6, 0.01);
        let run = same_everywhere(&test_dir, "pfc-only", &["--processes per-node"]);
        test_dir.call(&format!("check {}", run.dir)).exits(0);
        let pauses = run.column("pauses", "from_ns");
        assert_eq!(pauses.is_empty(), host == 0);
        assert!(pauses.iter().all(|at_ns| (500_000..1_510_000).contains(at_ns)), "{pauses:?}");
        let explained = words(&test_dir.call(&format!("explain {}", run.dir)).exits(0).stdout);
        assert_eq!(explained.contains("host-1 is a slow receiver"), host == 1, "{explained}");
        test_dir.call("run scenario.toml --engine fluid").exits(2).complains(kind);
    }
}

#[test]
fn a_slow_sender_still_acknowledges_at_once_and_a_slow_receiver_still_sends() {
    for (kind, host) in [("slow_sender", 1), ("slow_receiver", 0)] {
        let test_dir = TestDir::with_scenario(&format!(
            "{TRANSFER}faults = [{{ kind = '{kind}', a = {host}, rate = '1Mbps', at = '0s' }}]"
        ));
        let slowed = figure(&test_dir, "last_delivery", "--scheme hpcc");
        assert_eq!(slowed, figure(&test_dir, "last_delivery", "--scheme hpcc --set faults=[]"));
    }
}

#[test]
fn pcie_limits_what_a_gpu_sends_and_what_it_receives_through_all_its_nics() {
    let flows = |pairs: &str| format!("src,dst,bytes,start_ns\n{}", pairs.repeat(4));
    for (count, file) in
        [(2, flows("0,1,25000000,0\n")), (3, flows("0,2,12500000,0\n1,2,12500000,0\n"))]
    {
        let test_dir =
            TestDir::with_scenario(&format!("{FOUR_NICS}flows = [{{ file = 'f.csv' }}]"));
        test_dir.write("f.csv", file);
        let gb_per_s = |flags: &str| {
            1e8 / figure(
                &test_dir,
                "last_delivery",
                &format!("--set servers.count={count} {flags}"),
            )
        };
        assert_near(gb_per_s(""), 195.0, 0.02);
        assert_near(gb_per_s("--set servers.pcie_rate=400Gbps"), 49.0, 0.01);
        assert_near(gb_per_s("--set servers.pcie_rate=1Tbps"), 122.5, 0.02);
        test_dir
            .call("describe scenario.toml --set servers.count=3")
            .exits(0)
            .complains("servers.pcie_rate");
        let fluid = "run scenario.toml --engine fluid --set servers.count=3 --set servers.pcie_rate=400Gbps";
        test_dir.call(fluid).exits(2).complains("servers.pcie_rate");
    }
}

#[test]
fn one_port_can_have_all_of_pcie_and_a_limit_above_the_links_changes_nothing() {
    let test_dir = TestDir::with_scenario(&format!(
        "{FOUR_NICS}reads = [{{ servers = '0', clients = '1', bytes = '100MB' }}]"
    ));
    let gb_per_s = 1e8 / figure(&test_dir, "last_delivery", "--set servers.pcie_rate=400Gbps");
    assert_near(gb_per_s, 49.0, 0.01);
    test_dir.call("run scenario.toml --out a").exits(0);
    test_dir.call("run scenario.toml --out b --set servers.pcie_rate=1600Gbps").exits(0);
    let [a, b] = ["a", "b"].map(|out| test_dir.run_folder(out, "pfc-only", 1).digest());
    assert_eq!(a, b);
    test_dir.call("compare a b").exits(0).prints("servers.pcie_rate");
}

#[test]
fn a_storm_of_one_priority_holds_up_only_that_priority() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\ntopology = { kind = 'star', hosts = 3 }\npriorities.lossless = [3, 4]
         reads = [{ servers = '0', clients = '2', bytes = '5MB', priority = 3, tag = 'three' },
                  { servers = '1', clients = '2', bytes = '5MB', priority = 4, tag = 'four' }]
         fault_file = 'f.csv'",
    );
    test_dir.write("f.csv", "at_ns,kind,a,b,for_ns,storm_priority\n0,pause_storm,2,,2000000,4\n");
    let run = same_everywhere(&test_dir, "pfc-only", &["--processes per-node"]);
    test_dir.call(&format!("check {}", run.dir)).exits(0);
    assert_eq!(BTreeSet::from_iter(run.column("pauses", "priority")), [4].into());
    for row in run.rows("messages") {
        assert_eq!(number(&row, "delivered_ns") > 2_000_000, row["tag"] == "four");
    }
    assert_eq!(run.column("faults", "storm_priority"), [4]);
}

#[test]
fn the_watchdog_that_forwards_sends_to_a_storming_host_and_obeys_it_again_afterwards() {
    let test_dir = TestDir::with_scenario(&format!(
        "{TRANSFER}watchdog = {{ action = 'forward', detection_time = '200us' }}
         faults = [{{ kind = 'pause_storm', a = 1, at = '100us', for = '800us' }},
                   {{ kind = 'pause_storm', a = 1, at = '1800us', for = '100us' }}]"
    ));
    assert_near(figure(&test_dir, "last_delivery", ""), 2.04e6 + 0.3e6, 0.01);
    let run = same_everywhere(&test_dir, "pfc-only", &["--processes per-node"]);
    test_dir.call(&format!("check {}", run.dir)).exits(0);
    assert!(run.rows("drops").is_empty());
    let incidents =
        Vec::from_iter(run.rows("watchdog").into_iter().map(|row| row["incident"].clone()));
    assert_eq!(
        BTreeSet::from_iter(incidents),
        ["forward", "restore", "storm"].map(String::from).into()
    );
    test_dir
        .call("run scenario.toml --engine fluid --set faults=[]")
        .exits(2)
        .complains("`forward`");
}

#[test]
fn the_watchdog_that_forwards_overflows_a_peer_that_really_has_no_room() {
    let test_dir = TestDir::with_scenario(&format!(
        "{TRANSFER}watchdog = {{ action = 'forward', detection_time = '100us' }}\nnic.rto = '500us'
         faults = [{{ kind = 'slow_receiver', a = 1, rate = '1Gbps', at = '0s', for = '1ms' }}]"
    ));
    test_dir.call("run scenario.toml --out o").exits(0);
    let summary = test_dir.run_folder("o", "pfc-only", 1).summary();
    assert!(
        summary["drops"]["overflow"].as_u64() > Some(0) && summary["messages"]["delivered"] == 1
    );
    test_dir.call("check o").exits(1);
}

#[test]
fn each_read_among_all_hosts_draws_its_servers_evenly_from_the_others() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\ntopology = { kind = 'clos', hosts_per_leaf = 4, leaves = 2, spines = 2 }
         reads = [{ servers = 'all', clients = 'all', fan_in = 5, bytes = '8kB', count = 800, within = '5ms' }]",
    );
    let run = same_everywhere(&test_dir, "dcqcn", &["--processes 3"]);
    test_dir.call(&format!("check {}", run.dir)).exits(0);
    let (mut reads, mut pairs) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::<_, u32>::new());
    for row in run.rows("messages") {
        let (src, dst) = (number(&row, "src"), number(&row, "dst"));
        reads.entry(number(&row, "id") / 5).or_default().insert(src);
        *pairs.entry((src, dst)).or_default() += 1;
    }
    assert!(reads.len() == 800 && reads.values().all(|servers| servers.len() == 5));
    assert!(pairs.len() == 8 * 7 && pairs.keys().all(|(src, dst)| src != dst));
    // Each pair expects 71 messages.
    assert!(pairs.values().all(|count| (40..110).contains(count)), "{pairs:?}");
    for engine in ["fluid", "sampled"] {
        let estimate = figure(&test_dir, "last_delivery", &format!("--engine {engine}"));
        assert_near(estimate, figure(&test_dir, "last_delivery", ""), 0.01);
    }
    test_dir.call("describe scenario.toml --set reads.0.fan_in=8").exits(2).complains("1 to 7");
}

#[test]
fn a_fault_of_a_host_that_cannot_be_is_refused() {
    for (keys, words) in [
        ("kind = 'slow_sender', a = 0", "`rate`"),
        ("kind = 'slow_receiver', a = 0, rate = '1kbps'", "at least 1Mbps"),
        ("kind = 'slow_receiver', a = 'leaf-0', rate = '1Gbps'", "leaf-0 is a switch"),
        ("kind = 'crash', a = 0, priority = 3", "`pause_storm`"),
        ("kind = 'pause_storm', a = 0, priority = 5", "not lossless"),
        ("kind = 'crash', a = 0, a_port = '1'", "a whole node"),
        ("kind = 'link_down', a = 0, a_port = 'eth7'", "has no port `eth7`"),
        ("kind = 'link_down', a = 2, a_port = '1', b = 1", "host-0"),
    ] {
        let test_dir =
            TestDir::with_scenario(&format!("{TRANSFER}faults = [{{ {keys}, at = '1us' }}]"));
        test_dir.call("describe scenario.toml").exits(2).complains(words);
    }
    let random =
        "random_faults = [{ count = 1, within = '1ms', longest = '1ms', kinds = ['slow_sender'] }]";
    let test_dir = TestDir::with_scenario(&format!("{TRANSFER}{random}"));
    test_dir.call("describe scenario.toml").exits(2).complains("need a `rate`");
}

fn try_seed(seed: u64) -> Option<Troubles> {
    try_on_test_dir("ODD_SEEDS", seed, |test_dir| {
        let (scenario, scheme) = odd_devices::write(test_dir, seed, false);
        let (experiment, run) = run_scenario(test_dir, &scenario, scheme, "run");
        let report = fabric_check::check(&run).unwrap();
        if report.status() != CheckStatus::Kept {
            return Err(format!("{report}\n{}", run.summary.diagnosis.join("\n")));
        }
        match needless_failures(test_dir, &experiment, &run).first() {
            None => Ok(troubles(&run)),
            Some(first) => Err(format!("a message failed needlessly: {first:?}")),
        }
    })
}

/// `ODD_SEEDS=0..2000` tries other seeds.
#[test]
fn random_odd_devices_break_no_promise_and_stop_no_message_that_has_a_path() {
    try_all(seeds("ODD_SEEDS", 0..60), try_seed);
    let paused_by_pcie_before_any_fault = [1048, 1320];
    assert!(paused_by_pcie_before_any_fault.into_iter().all(|seed| try_seed(seed).is_some()));
}

/// That watchdog drops packets and lets pauses last, but messages must still arrive once and in order.
#[test]
fn random_faults_under_the_watchdog_that_forwards_leave_delivery_sound() {
    let met = try_all(seeds("FORWARD_SEEDS", 0..30), |seed| {
        try_on_test_dir("FORWARD_SEEDS", seed, |test_dir| {
            let (scenario, scheme) = odd_devices::write(test_dir, seed, true);
            let (_, run) = run_scenario(test_dir, &scenario, scheme, "run");
            let report = fabric_check::check(&run).unwrap();
            let may_break = [Promise::NoDrops, Promise::BoundedPauses];
            let mut others = report.findings.iter().filter(|it| !may_break.contains(&it.promise));
            if others.any(|it| !it.violations.is_empty()) || run.summary.reason.is_some() {
                return Err(format!("{report}\n{}", run.summary.diagnosis.join("\n")));
            }
            Ok(vec![("a queue forwarded", run.summary.watchdog.forwards > 0)])
        })
    });
    assert!(met["a queue forwarded"] > 0 || std::env::var_os("FORWARD_SEEDS").is_some());
}

#[test]
fn random_odd_devices_give_one_result_in_every_placement_and_across_checkpoints() {
    check_seeds("ODD_SEEDS", seeds("ODD_SEEDS", 0..9), |seed| {
        let test_dir = TestDir::new();
        let (scenario, scheme) = odd_devices::write(&test_dir, seed, seed % 3 == 0);
        same_everywhere(&test_dir, scheme, &["--threads 3", "--processes 2"]);
        assert_survives_interruptions(&test_dir, &scenario, scheme);
    });
}

#[test]
fn the_verdict_names_a_parameter_that_makes_a_scheme_collapse_at_a_slow_receiver() {
    for slow in [
        "nic.slow_receivers = [{ hosts = '0', rate = '200Mbps' }]",
        "faults = [{ kind = 'slow_receiver', a = 0, at = '0s', rate = '200Mbps' }]",
    ] {
        let test_dir = TestDir::with_scenario(&format!(
            "schemes = ['doca-rtt']\ntopology = {{ kind = 'star', hosts = 2 }}\n{slow}
             reads = [{{ servers = '1', clients = '0', bytes = '10kB' }}]"
        ));
        test_dir
            .call("run scenario.toml")
            .exits(0)
            .prints("Under doca-rtt, `max_rtt` (150us) is too low");
    }
}

#[test]
fn the_same_list_of_hosts_may_serve_and_read() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 8 }
        reads = [{ servers = '2-5', clients = '2-5', fan_in = 2, count = 20, bytes = '1kB' }]",
    );
    test_dir.call("run scenario.toml --out out").exits(0);
    let run = test_dir.run_folder("out", "dcqcn", 1);
    let pairs = Vec::from_iter(
        run.column("messages", "src").into_iter().zip(run.column("messages", "dst")),
    );
    assert_eq!(pairs.len(), 40);
    assert!(
        pairs.iter().all(|(src, dst)| src != dst && (2..6).contains(src) && (2..6).contains(dst)),
        "{pairs:?}"
    );
}

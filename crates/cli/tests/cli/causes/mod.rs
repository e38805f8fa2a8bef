//! Each failed requirement names its cause, in scenarios where the cause was planted.

mod by_load;
mod campaign;
mod job_campaign;
mod jobs;
mod outcome;
mod plan;
mod plants;
mod reruns;
mod routing;
mod several;

use fabric_records::Run;
use fabric_verdict::Comparison;
use serde_json::{Value, json};

use crate::harness::{TestDir, latency_ns, profile_flags};

/// Eight rings of 16 ranks, placed at random on a non-blocking fabric, with one queue pair each.
const RINGS: &str = r#"schemes = ["dcqcn", "pfc-only"]
[topology]
kind = "clos"
leaves = 8
hosts_per_leaf = 16
spines = 16
rate = "400Gbps"
delay = "500ns"
[switch]
buffer = "165MB"
[[training]]
jobs = 8
ranks = 16
bytes = "16MiB"
"#;

/// Hosts 0 to 7 are on leaf 16, and the others on leaf 17. One link joins each leaf to node 18.
const TWO_LEAVES: &str = r#"schemes = ["pfc-only"]
[topology]
kind = "clos"
leaves = 2
hosts_per_leaf = 8
spines = 1
leaf_uplinks = 1
[topology.leaf_spine]
rate = "800Gbps"
[switch]
queue_limit = "200kB"
"#;

/// Four servers send 1 MB each to host 0, which takes 326 µs at line rate.
const READ: &str = "[[reads]]\nservers = '8-11'\nclients = '0'\nbytes = '1MB'\n";

fn json_in(test_dir: &TestDir, name: &str) -> Value {
    serde_json::from_slice(&std::fs::read(test_dir.path(name)).unwrap()).unwrap()
}

fn verdict(scenario: &str, flows: &str, args: &str) -> Value {
    let test_dir = TestDir::with_scenario(scenario);
    test_dir.write("flows.csv", flows);
    test_dir.call(&format!("run scenario.toml --out out {args}"));
    test_dir.call("explain out --causes").exits(0);
    json_in(&test_dir, "out/verdict.json")
}

/// Checks the cause of every requirement of every scheme, and returns the first of them.
#[track_caller]
fn assert_cause(verdict: &Value, cause: &str) -> Value {
    let results = verdict["standings"].as_array().unwrap();
    for assessment in results.iter().flat_map(|it| it["requirements"].as_array().unwrap()) {
        assert_eq!(assessment["cause"], cause, "{assessment:#}");
    }
    results[0]["requirements"][0].clone()
}

#[test]
fn ecmp_is_not_blamed_for_a_straggler_for_latency_or_for_the_line_rate() {
    let cases = [
        ("20GB/s", "--set training.stragglers={ranks=1,delay='50ms'}", "straggler", "50 ms late"),
        ("20GB/s", "--set training.bytes=16KiB", "latency", "round trip"),
        ("100GB/s", "", "line_rate", "at 400 Gb/s"),
    ];
    for (limit, change, cause, figure) in cases {
        let verdict =
            verdict(RINGS, "", &format!("--set requirements.bus_bandwidth={limit} {change}"));
        let failed = assert_cause(&verdict, cause);
        assert!(failed["evidence"].as_str().unwrap().contains(figure), "{failed}");
        assert!(verdict["notes"][0].as_str().unwrap().starts_with("No scheme can give"));
        // These rings also collide, which matters only once the late rank has been cured.
        let names_collisions = verdict.to_string().contains("packed placement");
        assert!(!names_collisions || cause == "straggler", "{verdict}");
    }
}

#[test]
fn slow_switches_and_nics_are_latency_and_lower_the_best_possible_figure() {
    let failed_with = |[switch, nic]: [&str; 2]| {
        let sets = format!(
            "--set requirements.bus_bandwidth=20GB/s --set training.bytes=16KiB --set \
             switch.latency={switch} --set nic.send_latency={nic} --set nic.receive_latency={nic}"
        );
        let failed = assert_cause(&verdict(RINGS, "", &sets), "latency");
        [&failed["best_possible"]["figure"], &failed["worst"]].map(|it| it.as_f64().unwrap())
    };
    let [best_without, _] = failed_with(["0", "0"]);
    for latencies in [["20us", "0"], ["0", "20us"]] {
        let [best, achieved] = failed_with(latencies);
        assert!(achieved <= best && best < 2.0 * achieved, "{achieved} of {best}");
        assert!(best < best_without / 10.0, "{best} and {best_without}");
    }
}

#[test]
fn the_hash_is_blamed_when_spreading_the_flows_would_meet_the_requirement() {
    let asked = "--set requirements.bus_bandwidth=30GB/s";
    let hashed = verdict(RINGS, "", asked);
    let failed = assert_cause(&hashed, "path_collisions");
    assert!(failed["best_possible"]["figure"].as_f64().unwrap() > 30.0);
    assert!(evidence(&failed).contains("packed placement"), "{failed}");

    let packed = verdict(RINGS, "", &format!("{asked} --set training.placement=packed"));
    let met = &packed["standings"][0]["requirements"][0];
    assert_eq!((&met["mark"], met.get("cause")), (&"pass".into(), None));
}

#[test]
fn a_scheme_that_hides_a_collision_is_not_blamed_alone_or_beside_others() {
    let scenario = "seed = 532
        schemes = ['swift', 'pfc-only', 'credit', 'hpcc']
        requirements.bus_bandwidth = '30GB/s'
        switch = { buffer = '40MB', queue_limit = '4MB' }
        nic.qps = 1
        [topology]
        kind = 'clos'
        leaves = 4
        hosts_per_leaf = 8
        spines = 8
        leaf_uplinks = 8
        rate = '400Gbps'
        delay = '828ns'
        [[training]]
        bytes = '34593400B'
        algorithm = 'halving-doubling'
        ranks = '0,8,16,24,1,9,17,25,2,10,18,26,3,11,19,27'
        jobs = 2
        iterations = 1
        channels = 1";
    assert_cause(&verdict(scenario, "", ""), "path_collisions");
    assert_cause(&verdict(scenario, "", "--scheme swift"), "path_collisions");

    let sprayed = "--scheme swift --set routing.balance=spray --set nic.recovery=selective-repeat";
    assert_eq!(verdict(scenario, "", sprayed)["standings"][0]["grade"], "passes");

    // This one is held to a quarter of its links, and so would be far too slow on any paths.
    let poor = format!("{scenario}\n[scheme.credit]\nlink_share = 0.25");
    let compared = verdict(&poor, "", "--scheme pfc-only --scheme credit");
    let cause = |place: usize| &compared["standings"][place]["requirements"][0]["cause"];
    assert_eq!([cause(0), cause(1)], ["path_collisions", "congestion_control"], "{compared:#}");
}

#[test]
fn the_hash_is_not_blamed_when_there_is_only_one_path() {
    let rings = "[[training]]\njobs = 4\nranks = '0,8,1,9,2,10,3,11'\nbytes = '4MB'\n";
    let args = "--set topology.leaf_spine.rate=100Gbps --set requirements.bus_bandwidth=10GB/s";
    // Each ring of two ranks could meet the requirement alone, but not one above its hosts' rate.
    let scenario = [TWO_LEAVES, rings].concat();
    assert_cause(&verdict(&scenario, "", args), "other_traffic");
    assert_cause(&verdict(&scenario, "", &args.replace("10GB/s", "40GB/s")), "line_rate");
    // One ring of all eight ranks crosses the uplink four times each way, which is too slow.
    assert_cause(&verdict(&scenario.replace("jobs = 4", "jobs = 1"), "", args), "line_rate");
}

#[test]
fn reads_that_queue_for_one_client_are_called_impossible_only_if_line_rate_is_too_slow() {
    // Three reads take 979 µs at line rate, with their headers.
    let scenario = [TWO_LEAVES, READ, "count = 3\n"].concat();
    let asked = |limit| verdict(&scenario, "", &format!("--set requirements.read_p99={limit}"));
    let impossible = asked("970us");
    assert_cause(&impossible, "line_rate");
    let note = impossible["notes"][0].as_str().unwrap();
    assert!(note.contains("into host-0 must carry 3 reads") && note.ends_with("979 µs."), "{note}");
    assert!(!asked("980us")["notes"].to_string().contains("No scheme can"));
}

#[test]
fn two_loads_that_miss_their_own_requirements_each_get_their_own_cause() {
    let loads = "[[training]]\nranks = '4-7'\nbytes = '1MB'\nstragglers = { ranks = 1, delay = '2ms' }\n\
                 [[training]]\ntag = 'other'\nranks = '12-15'\nbytes = '1MB'\n\
                 [[nic.slow_receivers]]\nhosts = '12'\nrate = '10Gbps'\n";
    for (tag, cause) in [("training", "straggler"), ("other", "slow_receiver")] {
        let asked = format!("[requirements]\n{tag}.bus_bandwidth = 'over 8GB/s'\n");
        assert_cause(&verdict(&[TWO_LEAVES, loads, &asked].concat(), "", ""), cause);
    }
}

#[test]
fn a_victim_is_held_up_by_pauses_and_a_rival_by_other_traffic() {
    let flows = |victim_dst| {
        let incast: String = (8..15).map(|src| format!("{src},0,4000000,0,incast\n")).collect();
        format!(
            "src,dst,bytes,start_ns,tag\n{incast}15,{victim_dst},2000000,50000,victim\n2,3,2000000,0,control\n"
        )
    };
    let asked = "[[flows]]\nfile = 'flows.csv'\n[requirements]\nvictim_share = 'over 80%'\n\
                 victim.throughput = 'over 80Gbps'\nvictim.slowdown_p99 = 'under 2x'\n";
    let scenario = [TWO_LEAVES, asked].concat();
    assert_cause(&verdict(&scenario, &flows(1), ""), "pauses");
    assert_cause(&verdict(&scenario, &flows(0), ""), "other_traffic");
}

#[test]
fn a_ring_that_shares_its_connections_with_another_load_is_held_up_by_other_traffic() {
    let loads = "[[training]]\nranks = '0-7'\nbytes = '4MB'\n\
                 [[background]]\nhosts = '0-7'\nbytes = '1MB'\nload = 0.8\nduration = '5ms'\n";
    let args = "--set requirements.bus_bandwidth=10GB/s --set switch.queue_limit=none";
    assert_cause(&verdict(&[TWO_LEAVES, loads].concat(), "", args), "other_traffic");
}

#[test]
fn pauses_queues_and_drops_lead_back_to_the_scheme_a_slow_receiver_or_a_storm() {
    let asked = "[requirements]\npaused_share = 'under 1%'\nlongest_pause = 'under 1us'\n\
                 pause_frames = 'none'\npeak_queue = 'under 100kB'\npeak_buffer = 'under 100kB'\n";
    let scenario = [TWO_LEAVES, READ, asked].concat();
    assert_cause(&verdict(&scenario, "", ""), "congestion_control");

    let alone = "--set reads.servers='8'";
    let slow = "[[nic.slow_receivers]]\nhosts = '0'\nrate = '10Gbps'\n";
    assert_cause(&verdict(&(scenario.clone() + slow), "", alone), "slow_receiver");
    let storm = "[[faults]]\nkind = 'pause_storm'\na = 0\nat = '10us'\nfor = '1ms'\n";
    assert_cause(&verdict(&(scenario + storm), "", alone), "fault");

    let lossy = "--set priorities.lossless=[] --set requirements.overflow=none --set requirements.drops=none";
    assert_cause(&verdict(&[TWO_LEAVES, READ].concat(), "", lossy), "congestion_control");
}

#[test]
fn a_storm_that_blocks_only_the_acks_is_not_put_down_to_the_scheme() {
    let storm = "[[faults]]\nkind = 'pause_storm'\na = 8\nat = '10us'\nfor = '3ms'\n";
    let args = "--scheme hpcc,swift --set reads.servers='8' --set requirements.read_p99=200us";
    assert_cause(&verdict(&[TWO_LEAVES, READ, storm].concat(), "", args), "fault");
}

#[test]
fn an_unfair_incast_is_put_down_to_the_scheme_unless_something_holds_some_senders_up() {
    // Pauses share the client's link by ingress port, and seven of the eight servers use one port.
    let read = "[[reads]]\nservers = '1,8-14'\nclients = '0'\nbytes = '1MB'\n\
                [requirements]\nfairness = 'over 0.95'\n";
    let scenario = [TWO_LEAVES, read].concat();
    let by_port = "--set switch.queue_limit=none --set switch.xoff=50kB";
    assert_cause(&verdict(&scenario, "", by_port), "congestion_control");

    let frozen = "[[faults]]\nkind = 'freeze'\na = 17\nat = '1us'\nfor = '5ms'\n";
    assert_cause(&verdict(&(scenario + frozen), "", "--scheme credit"), "fault");
}

#[test]
fn what_never_finishes_is_put_down_to_the_fault_or_the_deadlock_that_stopped_it() {
    let crash = "[[faults]]\nkind = 'crash'\na = 9\nat = '10us'\n[requirements]\n\
                 read_max = 'under 1ms'\nundelivered = 'none'\nlast_delivery = 'under 1ms'\n\
                 drops = 'none'\nslowdown_p99 = 'under 50x'\n";
    assert_cause(&verdict(&[TWO_LEAVES, READ, crash].concat(), "", ""), "fault");

    // Seven switches in a ring, each of whose hosts sends three switches on.
    let test_dir = TestDir::new();
    let links: String = (0..7)
        .map(|it| {
            format!(
                "{it} {} 100Gbps 1us 0\n{} {} 100Gbps 1us 0\n",
                it + 7,
                it + 7,
                (it + 1) % 7 + 7
            )
        })
        .collect();
    test_dir.write("ring.txt", format!("14 7 14\n7 8 9 10 11 12 13\n{links}"));
    let flows: String = (0..7).map(|it| format!("{it},{},20000000,0\n", (it + 3) % 7)).collect();
    test_dir.write("flows.csv", format!("src,dst,bytes,start_ns\n{flows}"));
    let args = "run --topology ring.txt --flows flows.csv --scheme pfc-only --out out \
                --set watchdog.action=off --set switch.xoff=50kB \
                --set requirements.deadlocks=none --set requirements.last_delivery=10ms";
    test_dir.call(&format!("{args} {}", profile_flags())).exits(3);
    assert_cause(&json_in(&test_dir, "out/verdict.json"), "pauses");
}

#[test]
fn what_the_records_cannot_explain_is_unknown() {
    // The second message waits a millisecond after the first, for a reason that only its file knows.
    let flows = "id,src,dst,bytes,start_ns,after\n0,0,8,1000,0,\n1,8,0,1000,1000000,0\n";
    let scenario = [TWO_LEAVES, "[[flows]]\nfile = 'flows.csv'\n"].concat();
    let asked = "--set requirements.last_delivery=100us --set requirements.read_p99=1ms";
    assert_cause(&verdict(&scenario, flows, asked), "unknown");
}

#[test]
fn the_cause_is_in_the_terminal_the_page_and_the_verdicts_of_a_sweep() {
    let asked = "[[nic.slow_receivers]]\nhosts = '0'\nrate = '10Gbps'\n[requirements]\nread_p99 = 'under 1ms'\n";
    let test_dir = TestDir::with_scenario(&[TWO_LEAVES, READ, asked].concat());
    test_dir
        .call("run --verbose scenario.toml --seeds 2 --out out")
        .prints("read p99 under 1 ms: slow receiver. Seed ");
    let page = std::fs::read_to_string(test_dir.path("out/report.html")).unwrap();
    assert!(page.contains("host-0 takes data in at only 10 Gb/s."));

    test_dir.call("sweep scenario.toml --vary reads.bytes=1MB,2MB --verdicts --out swept").exits(0);
    for point in json_in(&test_dir, "swept/verdicts.json").as_array().unwrap() {
        assert_cause(&point["verdict"], "slow_receiver");
    }
}

#[test]
fn causes_are_the_same_when_the_tables_are_streamed() {
    let loads = "[[training]]\nranks = '1-3,12-15'\nbytes = '200kB'\niterations = 100\n\
                 stragglers = { ranks = 1, jitter = '20us' }\n\
                 [[reads]]\nservers = '8-11'\nclients = '0'\ncount = 20\nwithin = '5ms'\nbytes = '500kB'\n\
                 [[background]]\nhosts = '0-15'\nbytes = '50kB'\nload = 0.1\nduration = '5ms'\n\
                 [requirements]\nbus_bandwidth = '9GB/s'\nread_p99 = '200us'\nthroughput = '90Gbps'\n\
                 slowdown_p99 = '1.1x'\nlast_delivery = '1ms'\npaused_share = '1%'\nfairness = 1\n";
    let test_dir = TestDir::with_scenario(&[TWO_LEAVES, loads].concat());
    test_dir.call("run scenario.toml --out out").exits(0);
    let runs = Run::find(&test_dir.path("out")).unwrap();
    let [held, streamed] =
        [usize::MAX, 200_000].map(|it| Comparison::within(&runs, it).unwrap().verdict);
    assert_eq!(held.failures().count(), 7);
    assert_eq!(held, streamed);
}

fn evidence(failed: &Value) -> &str {
    failed["evidence"].as_str().unwrap()
}

#[test]
fn drops_for_want_of_headroom_and_the_time_that_they_cost_are_not_put_down_to_the_scheme() {
    let scenario = "topology = { kind = 'star', hosts = 33 }\n\
                    switch = { buffer = '4MB', headroom = '5kB' }\n\
                    requirements = { overflow = 'none', read_p99 = 'under 4ms' }\n\
                    [[reads]]\nservers = 32\nclients = 1\nbytes = '1MB'\n";
    let failed = assert_cause(&verdict(scenario, "", "--scheme pfc-only"), "headroom");
    assert!(evidence(&failed).contains("only 5 kB"), "{failed}");

    let enough = verdict(scenario, "", "--scheme pfc-only --set switch.headroom=auto");
    assert!(!enough["standings"].to_string().contains("\"cause\""), "{enough}");
}

/// One read to a host that has a link of 10 Gb/s and one of 100 Gb/s. The seed decides which it takes.
fn read_over_unequal_links(seed: u64) -> Value {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'file', file = 'links.txt' }\nrequirements = { read_p99 = '10us' }\n\
         [[reads]]\nservers = '1-1'\nclients = '0-0'\nbytes = '10MB'\n",
    );
    let links = "3 1 3\n2\n0 2 10Gbps 1us 0\n0 2 100Gbps 1us 0\n1 2 100Gbps 1us 0\n";
    test_dir.write("links.txt", links);
    test_dir.call(&format!("run scenario.toml --scheme dcqcn --seed {seed} --out out"));
    json_in(&test_dir, "out/verdict.json")
}

#[test]
fn a_lone_flow_that_is_hashed_onto_a_slow_link_is_not_said_to_share_it() {
    let failed = assert_cause(&read_over_unequal_links(3), "path_collisions");
    assert!(evidence(&failed).contains("runs at 10 Gb/s"), "{failed}");
    assert!(evidence(&failed).contains("put 1 connection on"), "{failed}");
}

#[test]
fn a_bound_agrees_with_its_reason_and_needs_no_rerun() {
    let verdict = read_over_unequal_links(1);
    let failed = assert_cause(&verdict, "line_rate");
    assert!(evidence(&failed).starts_with("The best possible is"), "{failed}");
    assert!(!evidence(&failed).contains("rerun"), "{failed}");
    let note = verdict["notes"][0].as_str().unwrap();
    let best = format!("{} µs", 818 + latency_ns(1) / 1000);
    assert!(note.contains(&format!("possible is {best}")), "{note}");
    assert!(note.contains(&format!("needs {best}")), "{note}");
}

#[test]
fn parallel_links_from_hosts_to_their_leaf_do_not_make_a_full_uplink_a_collision() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'file', file = 'links.txt' }\nflows = [{ file = 'flows.csv' }]\n",
    );
    let to_leaf = (0..16).map(|it| format!("{} {} 100Gbps 1us 0\n", it / 2, 8 + it / 8));
    let uplinks = "8 10 100Gbps 1us 0\n9 10 100Gbps 1us 0\n";
    test_dir
        .write("links.txt", format!("11 3 18\n8 9 10\n{}{uplinks}", String::from_iter(to_leaf)));
    let flows = (0..4).map(|src| format!("{src},{},2500000,0\n", src + 4));
    test_dir.write("flows.csv", format!("src,dst,bytes,start_ns\n{}", String::from_iter(flows)));
    // The uplink needs 817 µs, so the bound proves the first miss, and only reruns explain the second.
    for limit in ["500us", "820us"] {
        let asked = format!("--set requirements.last_delivery={limit}");
        test_dir.call(&format!("run scenario.toml --scheme pfc-only {asked} --out {limit}"));
        let failed =
            assert_cause(&json_in(&test_dir, &format!("{limit}/verdict.json")), "line_rate");
        assert_eq!(failed["causes"], json!(["line_rate"]));
    }
}

#[test]
fn a_second_job_on_the_same_uplinks_is_other_traffic_although_it_has_the_same_tag() {
    // One ring alone can reach 12 GB/s over the uplink, and two together half of that.
    let ring = |ranks| format!("[[training]]\nranks = '{ranks}'\nbytes = '4MB'\n");
    let scenario = [TWO_LEAVES, &ring("0,1,8,9"), &ring("2,3,10,11")].concat();
    let args = "--set topology.leaf_spine.rate=100Gbps --set requirements.bus_bandwidth=10GB/s";
    let failed = assert_cause(&verdict(&scenario, "", args), "other_traffic");
    assert!(evidence(&failed).contains("without the other loads"), "{failed}");
}

#[test]
fn the_capacity_that_several_faults_take_away_is_not_put_down_to_one() {
    let fabric = "topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 4, spines = 4 }\n\
                  nic = { qps = 16 }\nrequirements = { bus_bandwidth = '7GB/s' }\n\
                  [[training]]\nranks = '0,4,1,5,2,6,3,7'\nbytes = '8MiB'\nstart = '3ms'\n";
    let down = |b| format!("[[faults]]\nkind = 'link_down'\na = 8\nb = {b}\nat = '0us'\n");
    let scenario = fabric.to_owned() + &[10, 11, 12].map(down).concat();
    let failed = assert_cause(&verdict(&scenario, "", "--scheme pfc-only"), "fault");
    assert!(evidence(&failed).contains(" other faults"), "{failed}");
}

#[test]
fn a_backlog_is_put_down_to_the_fault_that_left_it_and_not_to_one_that_left_none() {
    // A message takes 82 µs to send, and the switch is frozen for the first millisecond.
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 2 }
        flows = [{ file = 'flows.csv' }]
        faults = [{ kind = 'freeze', a = 2, at = '1us', for = '1ms' }]
        requirements.slowdown_p50 = 'under 2x'";
    let cause_is = |start_us: fn(u64) -> u64, cause| {
        let rows = (0..60).map(|it| format!("0,1,1000000,{}\n", 1000 * start_us(it)));
        let flows = "src,dst,bytes,start_ns\n".to_owned() + &String::from_iter(rows);
        assert_cause(&verdict(scenario, &flows, ""), cause);
    };
    cause_is(|number| 100 * number, "fault");
    // The first message meets the fault, and the others come faster than the link can send them.
    cause_is(|number| if number == 0 { 0 } else { 5000 + 50 * number }, "line_rate");
}

#[test]
fn a_fault_is_not_blamed_for_a_percentile_that_other_messages_miss_nearly_as_far() {
    // A message takes 82 µs to send. The fault's backlog makes six as slow as a burst of ten would be.
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 2 }
        flows = [{ file = 'flows.csv' }]
        faults = [{ kind = 'freeze', a = 2, at = '1us', for = '330us' }]
        requirements.slowdown_p99 = 'under 7x'";
    let cause_is = |later_burst: u64, cause| {
        let starts_us = [0; 4].into_iter().chain([340; 6]).chain((0..later_burst).map(|_| 5000));
        let rows = starts_us.map(|it| format!("0,1,1000000,{}\n", 1000 * it));
        let flows = "src,dst,bytes,start_ns\n".to_owned() + &String::from_iter(rows);
        assert_cause(&verdict(scenario, &flows, ""), cause);
    };
    cause_is(3, "fault");
    cause_is(9, "line_rate");
}

#[test]
fn a_short_fault_is_blamed_for_a_percentile_of_background_traffic_only_if_it_moves_it() {
    let scenario = "seed = 2029
        schemes = ['pfc-only']
        requirements.slowdown_p99 = 'under 16.8x'
        topology = { kind = 'star', hosts = 6 }
        background = [{ hosts = '0-5', pairs = true, bytes = '250kB', load = 0.9, duration = '10ms' }]";
    let without = assert_cause(&verdict(scenario, "", ""), "line_rate")["worst"].as_f64().unwrap();
    for (length, cause, growth) in [("100us", "line_rate", 1.0..1.1), ("500us", "fault", 1.5..3.0)]
    {
        let fault =
            format!("faults = [{{ kind = 'freeze', a = 6, at = '2460us', for = '{length}' }}]");
        let failed = assert_cause(&verdict(&format!("{scenario}\n{fault}"), "", ""), cause);
        assert!(growth.contains(&(failed["worst"].as_f64().unwrap() / without)), "{failed}");
    }
}

#[test]
fn a_fault_is_blamed_for_the_wait_behind_the_backlog_that_it_left_on_other_qps() {
    let scenario = "seed = 100124
        schemes = ['pfc-only']
        requirements.slowdown_p99 = 'under 8x'
        topology = { kind = 'star', hosts = 32 }
        background = [{ hosts = 'all', bytes = '64kB', load = 0.7, duration = '300us' }]";
    assert_eq!(verdict(scenario, "", "")["standings"][0]["grade"], "passes");
    let fault = "faults = [{ kind = 'freeze', a = 32, at = '100us', for = '100us' }]";
    let failed = assert_cause(&verdict(&format!("{scenario}\n{fault}"), "", ""), "fault");
    assert!(evidence(&failed).starts_with("A rerun without faults gives"), "{failed}");
}

#[test]
fn a_load_that_starts_after_the_deadline_is_a_late_start() {
    let loads = [
        "[[reads]]\nservers = 2\nclients = 1\nbytes = '10kB'\nstart = '5ms'\n",
        "[[training]]\nranks = 4\nbytes = '10kB'\nstart = '5ms'\n",
        "[[flows]]\nfile = 'flows.csv'\n",
    ];
    for load in loads {
        let flows = "src,dst,bytes,start_ns\n0,1,1000,5000000\n";
        let asked = "--set requirements.last_delivery=2ms";
        let failed =
            assert_cause(&verdict(&[TWO_LEAVES, load].concat(), flows, asked), "late_start");
        assert!(evidence(&failed).contains("only at 5 ms"), "{failed}");
    }
}

#[test]
fn a_second_cause_is_named_only_if_it_would_miss_the_limit_by_itself() {
    let causes_for = |limit: &str| {
        let flags = format!(
            "--scheme pfc-only --set requirements.bus_bandwidth={limit} \
             --set training.stragglers={{ranks=1,delay='3ms'}}"
        );
        assert_cause(&verdict(RINGS, "", &flags), "straggler")["causes"].clone()
    };
    assert_eq!(causes_for("30GB/s"), json!(["straggler", "path_collisions"]));
    assert_eq!(causes_for("10GB/s"), json!(["straggler"]));
}

#[test]
fn collisions_that_miss_the_limit_by_themselves_are_named_beside_the_pauses_that_hide_them() {
    let scenario = "seed = 8
        schemes = ['dcqcn']
        requirements.bus_bandwidth = 'over 9.19GB/s'
        topology = { kind = 'clos', hosts_per_leaf = 16, leaves = 4, spines = 4 }
        switch = { buffer = '16MB', queue_limit = '500kB' }
        training = [{ ranks = '0,16,32,48,1,17,33,49,2,18,34,50,3,19,35,51', bytes = '8MiB' }]
        [[reads]]
        servers = '8-15,24-31,40-47,56-63'
        clients = '4,20,36,52'
        count = 4
        in_turn = true
        within = '1ms'
        bytes = '256KiB'";
    let failed = &verdict(scenario, "", "")["standings"][0]["requirements"][0];
    let causes = failed["causes"].as_array().unwrap();
    assert!(causes.contains(&"path_collisions".into()), "{failed}");
    assert!(failed["cause_shares"]["pauses"].as_f64() > Some(0.2), "{failed}");
}

#[test]
fn a_short_fault_is_not_blamed_for_a_percentile_that_shared_links_miss_anyway() {
    let scenario = "seed = 651
        schemes = ['pfc-only']
        requirements.slowdown_p50 = 'under 1.49x'
        topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 2, spines = 2, leaf_uplinks = 2 }
        background = [{ hosts = '0-3', bytes = '1000kB', load = 0.3, duration = '4ms' }]
        faults = [{ kind = 'freeze', a = 'leaf-0', at = '1554us', for = '20us' }]";
    let failed = &verdict(scenario, "", "")["standings"][0]["requirements"][0];
    assert_eq!((&failed["mark"], &failed["needs_reruns"]), (&"fail".into(), &false.into()));
    assert!(!failed["causes"].to_string().contains("fault"), "{failed}");
}

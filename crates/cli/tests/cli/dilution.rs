//! No metric may improve because traffic was added that has nothing to do with what it measured.

use fabric_measure::{Metric, MetricKey, Metrics};
use fabric_records::Run;
use fabric_study::MeasuredRun;

use crate::harness::TestDir;

/// Hosts 0 to 31 are under the first leaf, and so on. Every load is congested, and between them they
/// have every metric. The unrelated loads use hosts 16 to 31, which share the first leaf with the
/// congested receivers, and hosts 96 to 127, which have a leaf of their own.
const CONGESTED: &str = r#"schemes = ["pfc-only"]
[topology]
kind = "clos"
hosts_per_leaf = 32
leaves = 4
spines = 2
leaf_uplinks = 4
[switch]
queue_limit = "200kB"
[[flows]]
file = "flows.csv"
[[training]]
ranks = "2,34,3,35"
bytes = "2MB"
[[reads]]
servers = "1,36-43,64-66"
clients = "0"
bytes = "500kB"
[[writes]]
servers = "44-47"
clients = "7"
bytes = "500kB"
stripes = 4
[[jobs]]
ranks = "8,48,9,49"
model = { parameters = 1e6, layers = 2, hidden = 64, sequence = 64 }
"#;

const FLOWS: &str = "id,src,dst,bytes,start_ns,priority,after,tag\n\
                     0,44,4,1000000,20000,3,,victim\n\
                     1,5,6,1000000,20000,3,,control\n";

/// Where they can, these have the same tags as the congested loads.
const UNRELATED: [(&str, &str); 9] = [
    (
        "a small whole job",
        "[[jobs]]\nranks = \"96-97\"\niterations = 20\n\
         model = { parameters = 1e4, layers = 2, hidden = 64, sequence = 64 }",
    ),
    (
        "many small writes",
        "[[writes]]\nservers = \"97-98\"\nclients = \"96\"\nbytes = \"1kB\"\ncount = 500\n\
         within = \"20ms\"",
    ),
    (
        "a trickle on another leaf",
        "[[background]]\nhosts = \"96-127\"\nbytes = \"1kB\"\nload = 0.01\nduration = \"2ms\"",
    ),
    (
        "a trickle that shares the leaf and lengthens the run a hundredfold",
        "[[background]]\nhosts = \"16-31\"\nbytes = \"1kB\"\nload = 0.0005\nduration = \"60ms\"",
    ),
    (
        "heavy traffic that shares the leaf",
        "[[background]]\nhosts = \"16-31\"\npairs = true\nbytes = \"1MB\"\nload = 0.5\n\
         start = \"2ms\"\nduration = \"10ms\"",
    ),
    (
        "many small reads",
        "[[reads]]\nservers = \"97-98\"\nclients = \"96\"\nbytes = \"1kB\"\ncount = 500\n\
         within = \"20ms\"",
    ),
    ("fast jobs", "[[training]]\njobs = 8\nranks = \"96-127\"\nbytes = \"2MB\"\niterations = 4"),
    ("a fast job of a larger size", "[[training]]\nranks = \"96-99\"\nbytes = \"20MB\""),
    (
        "light pauses on many ports elsewhere",
        "[[reads]]\nservers = \"97-127\"\nclients = \"96\"\nbytes = \"12kB\"\ncount = 20\n\
         within = \"20ms\"",
    ),
];

fn measure(extra_load: &str, flags: &str) -> Metrics {
    measure_scenario(&[CONGESTED, extra_load].concat(), FLOWS, flags)
}

fn measure_scenario(scenario: &str, flows: &str, flags: &str) -> Metrics {
    let test_dir = TestDir::with_scenario(scenario);
    test_dir.write("flows.csv", flows);
    test_dir.call(&format!("run scenario.toml --out out --threads 1 {flags}")).exits(0);
    let run = Run::open(&test_dir.path("out/pfc-only/seed-1")).unwrap();
    MeasuredRun::of(&run).unwrap().metrics
}

fn assert_nothing_is_diluted(flags: &str) {
    let alone = measure("", flags);
    assert!(alone.get(Metric::PausedShare) > Some(0.25), "the congested loads must be paused");
    let mut diluted = Vec::new();
    for (name, load) in UNRELATED {
        let together = measure(load, flags);
        for &metric in Metric::ALL {
            let before = alone.get(metric).unwrap_or_else(|| {
                panic!("add a load that has `{metric}` to the scenario of this test")
            });
            let after = together.get(metric).unwrap();
            if metric.better().lead(after, before) > 0.01 * before {
                diluted.push(format!("{name} took {metric} from {before} to {after}"));
            }
        }
    }
    assert!(diluted.is_empty(), "{}", diluted.join("\n"));
}

#[test]
fn unrelated_traffic_improves_no_metric() {
    assert_nothing_is_diluted("");
}

#[test]
fn unrelated_traffic_improves_no_metric_when_paths_cannot_be_traced() {
    assert_nothing_is_diluted("--set routing.balance=spray --set nic.recovery=selective-repeat");
}

#[test]
fn a_trickle_through_the_paused_ports_themselves_hardly_lowers_their_share() {
    let trickle =
        "[[background]]\nhosts = \"0-127\"\nbytes = \"1kB\"\nload = 0.00005\nduration = \"60ms\"";
    let [alone, together] =
        ["", trickle].map(|it| measure(it, "").get(Metric::PausedShare).unwrap());
    assert!(together > 0.95 * alone, "{together} against {alone}");
}

#[test]
fn an_easy_background_load_does_not_hide_a_congested_one_with_the_same_tag_and_size() {
    let load = |hosts: &str, load: f64, duration: &str| {
        format!(
            "[[background]]\nhosts = \"{hosts}\"\nbytes = \"50kB\"\nload = {load}\n\
             duration = \"{duration}\"\n"
        )
    };
    let congested = load("16-23,48-55", 0.9, "200us");
    let alone = measure(&congested, "");
    let together = measure(&(congested + &load("96-127", 0.05, "20ms")), "");
    for metric in [Metric::SlowdownP50, Metric::SlowdownP99, Metric::Throughput] {
        let key = MetricKey::of_load("background", metric);
        let [before, after] = [&alone, &together].map(|metrics| metrics.get(&key).unwrap());
        assert!(metric.better().lead(after, before) < 0.01 * before, "{key}: {before}, {after}");
    }
}

const STAR: &str = "schemes = ['pfc-only']\n[topology]\nkind = 'star'\nhosts = 24\n\
                    [switch]\nbuffer = '8MB'\n";
const FLOW_FILE: &str = "[[flows]]\nfile = 'flows.csv'\n";

/// Makes a flow file without tags, from the source, destination, size and start of each flow.
fn untagged_flows(flows: impl IntoIterator<Item = [u64; 4]>) -> String {
    let rows = flows.into_iter().enumerate().map(|(id, [src, dst, bytes, start_ns])| {
        format!("{id},{src},{dst},{bytes},{start_ns},3,,\n")
    });
    String::from("id,src,dst,bytes,start_ns,priority,after,tag\n") + &rows.collect::<String>()
}

#[test]
fn later_traffic_from_the_paused_hosts_leaves_the_share_paused_as_it_was() {
    let read = format!("{STAR}[[reads]]\nservers = '1-8'\nclients = '0'\nbytes = '1MB'\n");
    let flows = untagged_flows((1..=8).map(|src| [src, 23, 16_000, 3_000_000]));
    let shares = |later: &str| {
        let metrics = measure_scenario(&format!("{read}{later}"), &flows, "");
        [Metric::PausedShare.into(), MetricKey::of_load("storage", Metric::PausedShare)]
            .map(|key| metrics.get(key).unwrap())
    };
    let alone = shares("");
    assert!(alone[0] > 0.25, "the read must be paused");
    let background = "[[background]]\nhosts = '1-8'\nbytes = '100kB'\nload = 0.05\n\
                      start = '2ms'\nduration = '100ms'";
    let slow = format!("{FLOW_FILE}[[nic.slow_receivers]]\nhosts = '23'\nrate = '10Mbps'");
    assert_eq!(shares(background), alone);
    assert_eq!(shares(&slow), alone);
}

#[test]
fn untagged_flows_between_other_hosts_improve_no_figure_of_a_flow_file() {
    // The first flow is short, which makes the incast unfair.
    let congested = (1..=8).map(|src| [src, 0, if src == 1 { 1_000 } else { 2_000_000 }, 0]);
    let pair = (0..800).map(|turn| [22, 23, 2_000_000, turn * 200_000]);
    let fair_incasts = (0..80).map(|id| [10 + id % 8, 9, 100_000, id / 8 * 1_000_000]);
    let scenario = format!("{STAR}{FLOW_FILE}");
    let alone = measure_scenario(&scenario, &untagged_flows(congested.clone()), "");
    let all = untagged_flows(congested.chain(pair).chain(fair_incasts));
    let together = measure_scenario(&scenario, &all, "");
    for metric in [Metric::SlowdownP50, Metric::SlowdownP99, Metric::Throughput, Metric::Fairness] {
        let [before, after] = [&alone, &together].map(|metrics| metrics.get(metric).unwrap());
        assert!(metric.better().lead(after, before) < 0.01 * before, "{metric}: {before}, {after}");
    }
}

#[test]
fn work_that_finished_does_not_make_up_for_work_that_never_does() {
    // Each load has finished nearly all its work when one of its hosts crashes for good.
    let crash = |host| format!("[[faults]]\nkind = 'crash'\na = {host}\nat = '4.8ms'\n");
    let scenario = format!(
        "{STAR}[nic]\ngive_up_after = '20ms'\n{FLOW_FILE}\
         [[training]]\nranks = '0-3'\nbytes = '4MiB'\niterations = 10\n\
         [[reads]]\nservers = '5-6'\nclients = '4'\nbytes = '10kB'\ncount = 200\nwithin = '5ms'\n{}",
        [1, 5, 20].map(crash).concat()
    );
    let mut flows = String::from("id,src,dst,bytes,start_ns,priority,after,tag\n");
    for turn in 0..200 {
        let start_ns = turn * 25_000;
        flows += &format!("{},20,21,10000,{start_ns},3,,victim\n", 2 * turn);
        flows += &format!("{},22,23,10000,{start_ns},3,,control\n", 2 * turn + 1);
    }
    let metrics = measure_scenario(&scenario, &flows, "");
    use Metric::*;
    for metric in [ReadP50, ReadP99, CollectiveTime, SlowdownP50, SlowdownP99, LastDelivery] {
        assert_eq!(metrics.get(metric), Some(f64::INFINITY), "{metric}");
    }
    for metric in [BusBandwidth, BusBandwidthMin, Throughput, Fairness, FairnessMin, VictimShare] {
        assert_eq!(metrics.get(metric), Some(0.0), "{metric}");
    }
    assert!(metrics.get(MetricKey::of_load("control", Throughput)) > Some(1.0));
}

#[test]
fn flows_of_other_tags_change_no_figure_of_a_tag() {
    let metrics_with = |rows: &str| {
        let test_dir = TestDir::with_scenario(
            "schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 16 }\nflows = [{ file = 'f.csv' }]",
        );
        test_dir.write("f.csv", format!("src,dst,bytes,start_ns,tag\n{rows}"));
        let json = test_dir.call("run scenario.toml --json --threads 1 --out o").exits(0).stdout;
        serde_json::from_str::<serde_json::Value>(&json).unwrap()["runs"][0]["metrics"].take()
    };
    let incast = |rest: &str| String::from_iter((2..9).map(|src| format!("{src},0,{rest}\n")));

    let lone = (5..55).map(|it| format!("10,11,1000000,{},data\n", it * 200_000));
    let bridged = incast("1000000,0,data") + &String::from_iter(lone) + "2,10,100,50000000,data\n";
    let [alone, pinged] =
        ["", "15,10,100,50000000,ping\n"].map(|it| metrics_with(&[&bridged, it].concat()));
    assert!(alone["data.throughput"].is_f64());
    assert_eq!(alone["data.throughput"], pinged["data.throughput"]);

    let victim = bridged.replace(",0,data", ",0,bulk").replacen("bulk", "data", 1);
    assert!(metrics_with(&victim)["data.throughput"].as_f64().unwrap() < 20.0);

    let fair = (1..9).map(|it| incast(&format!("100000,{it}000000,fair")));
    let mixed = incast("500,0,unfair") + "1,0,1000000,0,unfair\n" + &String::from_iter(fair);
    let tenants = String::from_iter((50..90).map(|it| format!("14,15,100,{it}000000,t{it}\n")));
    let [few, many] = ["", &tenants].map(|it| metrics_with(&[&mixed, it].concat()));
    assert!(few["fairness"].as_f64().unwrap() < 0.5);
    assert_eq!(few["fairness"], many["fairness"]);
}

fn figures_of(test_dir: &TestDir) -> serde_json::Value {
    let printed = test_dir.call("run scenario.toml --json").exits(0).stdout;
    serde_json::from_str::<serde_json::Value>(&printed).unwrap()["runs"][0]["metrics"].take()
}

#[test]
fn an_incast_is_as_unfair_if_its_senders_start_a_nanosecond_apart() {
    // Pauses share the receiver's link by ingress port, and seven of the eight senders use one port.
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']
        topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 8, spines = 1, leaf_uplinks = 1 }
        switch.xoff = '50kB'
        flows = [{ file = 'f.csv' }]",
    );
    let [together, apart] = [0, 1].map(|gap_ns| {
        let rows =
            [1].into_iter().chain(8..15).map(|src| format!("{src},0,1000000,{}\n", src * gap_ns));
        test_dir.write("f.csv", format!("src,dst,bytes,start_ns\n{}", String::from_iter(rows)));
        figures_of(&test_dir)["fairness_min"].as_f64().unwrap()
    });
    assert!(together < 0.8 && (apart - together).abs() < 0.01, "{together} and {apart}");
}

#[test]
fn an_incast_is_as_unfair_if_each_rack_has_its_own_instant() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']
        topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 40, spines = 1, leaf_uplinks = 1 }
        switch.xoff = '50kB'
        flows = [{ file = 'f.csv' }]",
    );
    for (bytes, far) in [(1_000_000, 24), (1_000_000, 7), (30_000, 24)] {
        let [together, apart] = [0, 1].map(|gap_ns| {
            let starts = (1..9).map(|src| (src, 0)).chain((40..40 + far).map(|src| (src, gap_ns)));
            let rows = starts.map(|(src, at_ns)| format!("{src},0,{bytes},{at_ns}\n"));
            test_dir.write("f.csv", format!("src,dst,bytes,start_ns\n{}", String::from_iter(rows)));
            figures_of(&test_dir)["fairness_min"].as_f64().unwrap()
        });
        assert!(together < 0.97 && (apart - together).abs() < 0.01, "{together} and {apart}");
    }
}

/// Takes the senders, bytes and start of each group of messages to host 0. Hosts from 40 on share one uplink.
fn worst_fairness(groups: &[(std::ops::Range<u32>, u64, u64)]) -> f64 {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']
        topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 40, spines = 1, leaf_uplinks = 1 }
        switch.xoff = '50kB'
        flows = [{ file = 'f.csv' }]",
    );
    let rows = groups.iter().flat_map(|(senders, bytes, at_ns)| {
        senders.clone().map(move |src| format!("{src},0,{bytes},{at_ns}\n"))
    });
    test_dir.write("f.csv", format!("src,dst,bytes,start_ns\n{}", String::from_iter(rows)));
    figures_of(&test_dir)["fairness_min"].as_f64().unwrap()
}

#[test]
fn rounds_of_small_messages_do_not_merge_into_one_incast() {
    let mut groups = vec![(1..9, 30_000, 0), (40..64, 30_000, 0)];
    let alone = worst_fairness(&groups);
    groups.extend((1..=200).map(|it| ([10..18, 20..28][it % 2].clone(), 1000, 8000 * it as u64)));
    let followed = worst_fairness(&groups);
    assert!(alone < 0.8 && (followed - alone).abs() < 0.05, "{alone} and {followed}");
    assert!(worst_fairness(&[(1..9, 64, 0), (10..18, 10_000, 9000)]) > 0.95);
}

#[test]
fn one_small_message_does_not_split_an_incast_of_large_ones() {
    for far in [40..64, 40..47] {
        let mut groups = vec![(1..8, 1_000_000, 0), (far, 1_000_000, 1)];
        let alone = worst_fairness(&groups);
        groups.push((8..9, 20_000, 0));
        let beside = worst_fairness(&groups);
        assert!(alone < 0.97 && (beside - alone).abs() < 0.01, "{alone} and {beside}");
    }
}

#[test]
fn a_quick_job_does_not_hide_the_slow_iterations_of_a_training_load() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
        topology = { kind = 'star', hosts = 8 }
        training = [{ ranks = '0-3', bytes = '1MiB', iterations = 3, compute = '7ms' }]
        [[jobs]]
        ranks = '4-7'
        model = { parameters = 1e5, layers = 2, hidden = 64, sequence = 64 }
        compute.forward = '50us'",
    );
    let figures = figures_of(&test_dir);
    let [mean, p99] = ["iteration_time", "iteration_p99"].map(|it| figures[it].as_f64().unwrap());
    assert!(mean > 7e6 && (mean..1.05 * mean).contains(&p99), "{figures}");
}

//! What must hold of every verdict, on drawn scenarios with reads, writes, jobs and faults.
//!
//! `VERDICT_SEEDS=0..3000` draws more of them.

use fastrand::Rng;
use serde_json::Value;

use crate::harness::{TestDir, report};
use crate::random_scenario::seeds;
use crate::side_by_side::check_seeds;

pub const SCHEMES: [&str; 7] = ["dcqcn", "pfc-only", "timely", "dctcp", "swift", "credit", "hpcc"];

/// No run meets these, so that each of them gets its bound. The second field says whether a lower
/// figure is better.
const REQUIREMENTS: [(&str, bool, &str); 12] = [
    ("last_delivery", true, "1ns"),
    ("read_p50", true, "1ns"),
    ("read_p99", true, "1ns"),
    ("read_max", true, "1ns"),
    ("write_p50", true, "1ns"),
    ("write_p99", true, "1ns"),
    ("write_max", true, "1ns"),
    ("collective_time", true, "1ns"),
    ("iteration_time", true, "1ns"),
    ("bus_bandwidth", false, "100000GB/s"),
    ("bus_bandwidth_min", false, "100000GB/s"),
    ("throughput", false, "100000Gbps"),
];

pub fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

fn size(rng: &mut Rng) -> &'static str {
    pick(rng, &["1kB", "100kB", "512KiB", "2MiB"])
}

/// The keys that say what is written, and where.
fn spread(rng: &mut Rng) -> String {
    format!(
        "servers = '{}', stripes = {}, replicas = {}, depth = {}, block = '{}', bytes = '{}'",
        pick(rng, &["8-9", "8-15"]),
        rng.u32(1..3),
        rng.u32(1..3),
        rng.u32(1..4),
        pick(rng, &["64KiB", "4MiB"]),
        size(rng),
    )
}

fn checkpoint(rng: &mut Rng) -> String {
    match rng.bool() {
        true => {
            format!("checkpoint = {{ {}, every = 1, blocking = {} }}\n", spread(rng), rng.bool())
        }
        false => String::new(),
    }
}

fn fault(rng: &mut Rng) -> String {
    format!(
        "[[faults]]\nkind = '{}'\na = {}\nat = '{}us'\nfor = '{}us'\n",
        pick(rng, &["freeze", "isolate", "crash", "pause_storm"]),
        rng.u32(..17),
        rng.u32(..400),
        rng.u32(1..900),
    )
}

/// Draws a scenario on 16 hosts. The first 8 compute, and the others store.
fn draw(rng: &mut Rng) -> String {
    let fabric = pick(
        rng,
        &[
            "topology = { kind = 'star', hosts = 16 }",
            "topology = { kind = 'clos', leaves = 4, hosts_per_leaf = 4, spines = 2 }",
            "topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 8, spines = 2, leaf_uplinks = 2 }",
            "topology.kind = 'rail-optimised'\nservers = { count = 4, gpus = 4 }",
        ],
    );
    let mut text = format!(
        "{fabric}\nswitch.queue_limit = '{}'\nnic.rto = '1048576ns'\nnic.give_up_after = '20ms'\n",
        pick(rng, &["none", "100kB"])
    );
    let loads = rng.u8(1..32);
    if loads & 1 != 0 {
        text += &format!(
            "[[reads]]\nservers = '8-15'\nclients = '0-3'\ncount = {}\nwithin = '{}'\nbytes = '{}'\n",
            rng.u32(1..5),
            pick(rng, &["1us", "300us"]),
            size(rng)
        );
    }
    if loads & 2 != 0 {
        text += &format!(
            "[[writes]]\n{}\nclients = '{}'\ncount = {}\nwithin = '{}'\n",
            spread(rng).replace(", ", "\n"),
            pick(rng, &["0-7", "10-11", "0,10"]),
            rng.u32(1..9),
            pick(rng, &["1us", "300us"]),
        )
        .replace("8-15", "8-9");
    }
    if loads & 4 != 0 {
        text += &format!(
            "[[training]]\nranks = '{}'\ncollective = '{}'\nbytes = '{}'\niterations = {}\n\
             compute = '{}'\n{}",
            pick(rng, &["0-3", "0-7"]),
            pick(rng, &["all-reduce", "all-to-all", "all-gather", "broadcast"]),
            size(rng),
            rng.u32(1..4),
            pick(rng, &["0us", "50us"]),
            checkpoint(rng),
        );
    }
    if loads & 8 != 0 {
        text += &format!(
            "[[jobs]]\ntag = 'model'\nranks = '0-7'\niterations = {}\n\
             model = {{ parameters = 5e5, layers = 2, hidden = 128, sequence = 128 }}\n\
             parallelism = {{ tensor = {}, pipeline = {}, micro_batches = 2 }}\n\
             compute = {{ forward = '{}' }}\n{}",
            rng.u32(1..3),
            rng.u32(1..3),
            rng.u32(1..3),
            pick(rng, &["2us", "30us"]),
            checkpoint(rng),
        );
    }
    if loads & 16 != 0 {
        text += "[[flows]]\nfile = 'flows.csv'\n";
    }
    for _ in 0..rng.u8(..4).saturating_sub(1) {
        text += &fault(rng);
    }
    let limits = REQUIREMENTS.map(|(metric, _, limit)| format!("{metric} = '{limit}'\n"));
    text + "[requirements]\n" + &limits.concat()
}

/// JSON has an infinite figure as a string.
pub fn figure(value: &Value) -> Option<f64> {
    value.as_f64().or_else(|| value.as_str()?.parse().ok())
}

/// Draws a `scenario.toml` and its flow file into a new folder. Returns that, and the scenario.
pub fn drawn(rng: &mut Rng) -> (TestDir, String) {
    let scenario = draw(rng);
    let test_dir = TestDir::with_scenario(&scenario);
    let flow = |src| format!("{src},15,{},{}\n", rng.u32(1..500_000), rng.u32(..100_000));
    test_dir.write(
        "flows.csv",
        format!("src,dst,bytes,start_ns\n{}", String::from_iter((0..6).map(flow))),
    );
    (test_dir, scenario)
}

/// Returns how many bounds it has checked.
fn check(seed: u64) -> usize {
    let mut rng = Rng::with_seed(seed);
    let (test_dir, scenario) = drawn(&mut rng);
    let context = format!("VERDICT_SEEDS={seed}..{}\n{scenario}", seed + 1);
    let mut schemes = SCHEMES;
    rng.shuffle(&mut schemes);
    let flags = format!("--scheme {} --seed {} --threads 1", schemes[..3].join(","), seed + 1);
    let ended = test_dir.call(&format!("run scenario.toml {flags} --out o --json"));
    // A run that deadlocks or stalls has a verdict too.
    assert!(matches!(ended.code, Some(0 | 3)), "{context}\n{}", ended.stderr);
    let results: Value = serde_json::from_str(&ended.stdout).unwrap();

    // `report` takes the schemes in the order of the alphabet, and `run` had them shuffled.
    assert!(report(&test_dir, "") == results["verdict"], "`report` differs from `run`: {context}");

    let standings = results["verdict"]["standings"].as_array().unwrap();
    let mut checked = 0;
    for missed in standings.iter().flat_map(|it| it["requirements"].as_array().unwrap()) {
        let Some(bound) = figure(&missed["best_possible"]["figure"]) else { continue };
        let metric = missed["requirement"]["metric"].as_str().unwrap();
        let (_, is_lower_better, _) = REQUIREMENTS.into_iter().find(|it| it.0 == metric).unwrap();
        for run in results["runs"].as_array().unwrap() {
            let Some(reached) = figure(&run["metrics"][metric]) else { continue };
            assert!(
                if is_lower_better { reached >= bound } else { reached <= bound },
                "{} has {metric} {reached}, and beats {}: {context}",
                run["scheme"],
                missed["best_possible"]
            );
            checked += 1;
        }
    }
    checked
}

#[test]
fn no_run_beats_a_bound_and_report_repeats_run_whatever_the_order_of_the_schemes() {
    let counts = check_seeds("VERDICT_SEEDS", seeds("VERDICT_SEEDS", 0..30), check);
    assert!(counts.iter().sum::<usize>() > 0);
}

#[test]
fn a_fault_that_ends_before_the_load_begins_changes_no_figure_and_no_cause() {
    // On the last four, two causes are so close that a small error in a link's load swaps them.
    check_seeds(
        "VERDICT_SEEDS",
        seeds("VERDICT_SEEDS", 0..16).chain([1402, 1537, 1781, 2820]),
        |seed| {
            let mut rng = Rng::with_seed(seed);
            let drawn = draw(&mut rng);
            let (loads, _) = drawn.split_once("[requirements]").unwrap();
            let mut scenario = loads.split("[[faults]]").next().unwrap().to_owned();
            for table in ["[[reads]]\n", "[[writes]]\n", "[[training]]\n", "[[jobs]]\n"] {
                scenario = scenario.replace(table, &format!("{table}start = '30ms'\n"));
            }
            let flags =
                format!("--scheme {} --seed {} --threads 1", pick(&mut rng, &SCHEMES), seed + 1);
            let asked = "[requirements]\npaused_share = '0.01%'\nslowdown_p99 = '1x'\nread_max = '1ns'\n\
                     write_max = '1ns'\niteration_time = '1ns'\n";
            let fault = fault(&mut rng);
            let [healthy, healed] = ["", &fault].map(|fault| {
                let test_dir = TestDir::with_scenario(&[&scenario, fault, asked].concat());
                let flow = |src| format!("{src},15,400000,30000000\n");
                test_dir.write(
                    "flows.csv",
                    format!("src,dst,bytes,start_ns\n{}", String::from_iter((0..6).map(flow))),
                );
                let ended =
                    test_dir.call(&format!("run scenario.toml {flags} --out o --json")).exits(0);
                let results: Value = serde_json::from_str(&ended.stdout).unwrap();
                let assessments =
                    results["verdict"]["standings"][0]["requirements"].as_array().unwrap();
                Vec::from_iter(
                    assessments.iter().map(|it| [&it["worst"], &it["cause"]].map(Value::to_string)),
                )
            });
            assert_eq!(healed, healthy, "VERDICT_SEEDS={seed}..{}\n{scenario}{fault}", seed + 1);
        },
    );
}

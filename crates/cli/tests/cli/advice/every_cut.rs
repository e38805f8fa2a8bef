//! Answers of `--survive link` against brute force, which cuts every link between switches at many times.

use std::collections::{BTreeSet, HashMap};

use fastrand::Rng;
use serde_json::Value;

use super::{advise, seeds, sets};
use crate::harness::TestDir;
use crate::random_scenario::seeds as drawn_seeds;
use crate::side_by_side::check_seeds;

/// Cuts each link of a Clos with so many `leaves` and `spines` at each of these times, in the answer's run on
/// a `seed`. Returns the cuts with which it misses or deadlocks.
fn missed_cuts(
    test_dir: &TestDir,
    seed: u64,
    (leaves, spines): (u32, u32),
    times_ns: &BTreeSet<u64>,
) -> Vec<String> {
    let links = (0..leaves).flat_map(|leaf| (0..spines).map(move |spine| (leaf, spine)));
    let faults = links.flat_map(|link| times_ns.iter().map(move |at| (link, at))).map(
        |((leaf, spine), at)| {
            format!("[{{kind='link_down',a='leaf-{leaf}',b='spine-{spine}',link=1,at='{at}ns'}}]")
        },
    );
    let faults = Vec::from_iter(faults);
    test_dir
        .call(&format!(
            "sweep out/advised.toml --seed {seed} --seeds 1 --threads 2 --metrics-only --out cuts --vary faults={}",
            faults.join(",")
        ))
        .exits(0);
    let mut table = csv::Reader::from_path(test_dir.path("cuts/sweep.csv")).unwrap();
    let rows: Vec<HashMap<String, String>> = table.deserialize().map(Result::unwrap).collect();
    assert_eq!(rows.len(), faults.len());
    let has_missed = |row: &HashMap<_, String>| {
        row["requirements"] != "pass" || row["deadlocks"].parse() != Ok(0.0)
    };
    rows.into_iter().filter(has_missed).map(|row| row["faults"].clone()).collect()
}

/// The figures of a `scenario` on a `seed`, without any cut.
fn figures(test_dir: &TestDir, scenario: &str, seed: u64) -> Value {
    let command = format!("run {scenario} --seed {seed} --seeds 1 --threads 1 --json");
    let printed = test_dir.call(&command).exits(0).stdout;
    serde_json::from_str::<Value>(&printed).unwrap()["runs"][0]["metrics"].take()
}

/// Draws a scenario without requirements, and a time that it has.
fn draw(rng: &mut Rng) -> (String, &'static str) {
    let job = "model = { parameters = 2e5, layers = 2, hidden = 64, sequence = 64 }, compute.forward = '10us'";
    let checkpoint = "checkpoint = { every = 2, bytes = '256kB', servers = '0' }";
    let loads = [
        ("reads = [{ servers = '4-11', clients = '0-1', fan_in = 4, bytes = '128KiB', count = 3, within = '100us' }]".into(), "read_max"),
        (
            "reads = [{ servers = '4-7', clients = '0', fan_in = 2, bytes = '2KiB', count = 120, within = '600us' }, \
                      { servers = '8', clients = '5', bytes = '4KiB', start = '200us' }]".into(),
            "read_p99",
        ),
        ("writes = [{ servers = '0-3', clients = '6-9', count = 4, bytes = '256KiB', within = '50us' }]".into(), "write_max"),
        ("training = [{ ranks = 6, placement = 'random', bytes = '512KiB', iterations = 2 }]".into(), "collective_time"),
        ("training = [{ ranks = '1,5,9,10', collective = 'all-to-all', bytes = '512KiB' }]".into(), "last_delivery"),
        (format!("jobs = [{{ ranks = '4,5,8,9', iterations = 2, {job}, {checkpoint} }}]"), "iteration_time"),
    ];
    let (load, metric): (String, _) = rng.choice(loads).unwrap();
    let mut pick = |options: &[&'static str]| *rng.choice(options).unwrap();
    let lines = [
        "topology = { kind = 'clos', leaves = 3, hosts_per_leaf = 4, spines = 2, leaf_uplinks = 2 }",
        &load,
        pick(&["schemes = ['dcqcn']", "schemes = ['dcqcn']", "schemes = ['pfc-only']"]),
        pick(&["", "", "routing.balance = 'spray'\nnic.recovery = 'selective-repeat'"]),
        pick(&["", "routing.reconvergence = '50us'"]),
        pick(&["", "nic.rto = '1048576ns'\nnccl.rto = '1048576ns'", "nccl.rto = '262144ns'"]),
    ];
    (lines.join("\n"), metric)
}

#[test]
fn no_cut_of_any_link_breaks_an_answer_on_drawn_scenarios() {
    let check = |number: u64| {
        let mut rng = Rng::with_seed(number);
        let (scenario, metric) = draw(&mut rng);
        let test_dir = TestDir::with_scenario(&scenario);
        let room_ns = rng.choice([5e5, 1.5e6, 4e6, 1e8]).unwrap();
        let limit = figures(&test_dir, "scenario.toml", 1)[metric].as_f64().unwrap() + room_ns;
        let scenario = format!("{scenario}\nrequirements.{metric} = '{limit:.0}ns'\n");
        test_dir.write("scenario.toml", &scenario);
        let (advice, _) = advise(&test_dir, "--survive link --fresh-seeds 3 --budget 600");
        if advice["outcome"] != "meets" {
            return false;
        }
        let seed = seeds(&advice["best"]["confirmation"])[0];
        let end_ns =
            figures(&test_dir, "out/advised.toml", seed)["last_delivery"].as_f64().unwrap();
        let spread = (0..24).map(|step| (end_ns * (f64::from(step) + rng.f64()) / 24.0) as u64);
        let last = (1..=6).map(|step| (end_ns as u64).saturating_sub(step * 900));
        let times_ns = BTreeSet::from_iter(spread.chain(last).chain([0]));
        let missed = missed_cuts(&test_dir, seed, (3, 2), &times_ns);
        assert!(
            missed.is_empty(),
            "seed {seed} misses with {missed:?}\n{scenario}{}",
            advice["headline"]
        );
        true
    };
    let answers = check_seeds("SURVIVAL_SEEDS", drawn_seeds("SURVIVAL_SEEDS", 0..8), check);
    assert!(answers.contains(&true));
}

const CLOS: &str = "schemes = ['dcqcn']\ntopology = { kind = 'clos', leaves = 4, hosts_per_leaf = 4, spines = 4 }\n";

/// The advice on a `scenario` that may not be changed.
fn as_it_is(scenario: &str, flags: &str) -> Value {
    let pins = "--pin scheme,switch,pfc,priorities,nic,nccl,routing,placement";
    advise(&TestDir::with_scenario(scenario), &format!("--survive link {pins} {flags}")).0
}

#[test]
fn a_deadlock_after_an_early_cut_refutes_an_answer_and_the_run_is_named() {
    let advice = as_it_is(
        "schemes = ['doca-rtt']\ntopology = { kind = 'clos', leaves = 4, hosts_per_leaf = 4, spines = 2, leaf_uplinks = 2 }\n\
         switch.queue_limit = '600kB'\nnic.rto = '1048576ns'\nrequirements.last_delivery = '20ms'\n\
         writes = [{ servers = 4, clients = 4, count = 4, bytes = '1MiB', within = '200us' }]",
        "",
    );
    assert_eq!(advice["outcome"], "not_found");
    assert!(advice["best"]["result"]["defects"].to_string().contains("deadlock"), "{advice:#}");
    assert!(advice["best"]["failing_run"]["sets"].to_string().contains("link_down"));
}

#[test]
fn a_percentile_of_many_messages_or_reads_is_judged_by_cuts_that_delay_many() {
    for load in [
        "reads = [{ servers = '4-11', clients = '0', count = 1000, fan_in = 2, bytes = '1KiB', within = '900us' }]\n\
         requirements.read_p99 = '200us'",
        "topology.leaf_spine.rate = '400Gbps'\nnic.rto = '1048576ns'\nnccl.rto = '1048576ns'\n\
         training = [{ ranks = 16, bytes = '8MiB', placement = 'random' }]\nrequirements.slowdown_p99 = 'under 4'",
    ] {
        let clos = "schemes = ['dcqcn']\ntopology.kind = 'clos'\ntopology.leaves = 4\n\
                    topology.hosts_per_leaf = 4\ntopology.spines = 4\n";
        let advice = as_it_is(&format!("{clos}{load}"), "--fresh-seeds 2");
        assert_eq!(advice["outcome"], "not_found", "{load}");
        assert!(advice["best"]["failing_run"]["sets"].to_string().contains("link_down"), "{load}");
    }
}

#[test]
fn a_small_table_of_reads_is_cut_although_a_large_one_has_its_tag() {
    let advice = as_it_is(
        &format!(
            "{CLOS}requirements.read_p99 = '10ms'\nreads = [\
             {{ servers = '4-7', clients = '0', fan_in = 2, count = 400, bytes = '16KiB', within = '10ms' }}, \
             {{ servers = '8-9', clients = '12', bytes = '4KiB', start = '2500us' }}]"
        ),
        "--fresh-seeds 2",
    );
    assert_eq!(advice["outcome"], "not_found");
    assert!(
        advice["best"]["failing_run"]["sets"].to_string().contains("at = \\\"250"),
        "{advice:#}"
    );
}

#[test]
fn an_iteration_must_outlast_the_timeout_of_each_qp_that_it_waits_for() {
    let job = "jobs = [{ ranks = '4,8,12,13', iterations = 2, compute.forward = '20us', \
               model = { parameters = 5e5, layers = 2, hidden = 128, sequence = 128 }, \
               checkpoint = { every = 2, bytes = '1MB', servers = '0', blocking = BLOCKS } }]";
    let sprayed = "routing.balance = 'spray'\nnic.recovery = 'selective-repeat'";
    let [short, long] = ["1048576ns", "67108864ns"];
    for routing in ["", sprayed] {
        for (nic, nccl, blocks, outcome) in [
            (short, long, true, "not_found"),
            (long, short, true, "not_found"),
            (long, short, false, "meets"),
            (short, short, true, "meets"),
        ] {
            let scenario = format!(
                "{CLOS}{routing}\nnic.rto = '{nic}'\nnccl.rto = '{nccl}'\n{}\nrequirements.iteration_time = '10ms'",
                job.replace("BLOCKS", &blocks.to_string())
            );
            assert_eq!(
                as_it_is(&scenario, "--fresh-seeds 2 --budget 100")["outcome"],
                outcome,
                "{scenario}"
            );
        }
    }
}

#[test]
fn an_answer_says_how_many_cuts_it_has_passed() {
    let test_dir = TestDir::with_scenario(&format!(
        "{CLOS}reads = [{{ servers = '4-7', clients = '0', bytes = '64KiB' }}]\nrequirements.read_max = '1s'"
    ));
    let (_, ended) = advise(&test_dir, "--survive link --seeds 1 --fresh-seeds 2 --budget 200");
    let table = std::fs::read_to_string(test_dir.path("out/sweep.csv")).unwrap();
    let cuts = table.lines().filter(|row| row.contains("link 1 from")).count();
    assert!(cuts > 50, "{cuts}");
    ended.prints(&format!("passed {cuts} simulated link failures"));
}

/// About one cut in several hundred takes the last packets of three of these four writes.
#[test]
fn a_timeout_that_a_rare_cut_has_shown_in_a_median_rules_out_all_candidates_that_have_it() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['hpcc']\nrouting.reconvergence = '50us'\nrequirements.write_p50 = '525290ns'\n\
         topology = { kind = 'clos', leaves = 3, hosts_per_leaf = 4, spines = 2, leaf_uplinks = 2 }\n\
         writes = [{ servers = '0-3', clients = '6-9', count = 4, bytes = '512KiB', within = '50us' }]",
    );
    let (advice, ended) = advise(&test_dir, "--survive link");
    assert!(sets(&advice).iter().any(|it| it.starts_with("nic.rto=")), "{}", ended.stdout);
}

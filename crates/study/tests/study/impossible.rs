//! Bounds that are worked out before any run, and the proofs that rest on them.

use std::sync::Arc;

use fabric_explain::best_possible;
use fabric_scenario::{Metric, Request};
use fabric_study::changes::{impossible, is_ruled_out};
use fabric_study::{Batch, Outcome, Planner, Retention};
use fabric_verdict::advice::Impossibility;
use fastrand::Rng;

use crate::changes::catalogues;
use crate::{TestDir, run};

fn proofs(text: &str, sets: &[&str], vary: &[&str]) -> Vec<Impossibility> {
    impossible(&catalogues(text, sets, vary).unwrap(), &[1])
}

#[test]
fn the_read_of_the_pinned_kestrel_cannot_take_under_8_ms() {
    let request = Request { scenario: Some("kestrel-pinned".into()), ..Request::default() };
    let planner = Planner::new(request, Arc::default());
    let catalogues =
        fabric_study::changes::Catalogue::for_each_scheme(&planner, &Default::default());
    let proofs = impossible(&catalogues.unwrap(), &[1]);
    let [Impossibility { requirement, best_possible, reason, .. }] = &proofs[..] else {
        panic!("{proofs:?}")
    };
    assert_eq!(requirement.metric, Metric::ReadP99);
    assert!((24.0e6..24.2e6).contains(&best_possible.0), "{best_possible:?}");
    assert!(reason.contains("6 reads"), "{reason}");
}

/// Each leaf has 8 hosts and one uplink, which a ring in a random order crosses about 6 times.
const SCATTERED_RING: &str = r#"
topology = { kind = "clos", hosts_per_leaf = 8, leaves = 4, spines = 1, leaf_uplinks = 1 }
training = [{ ranks = 32, bytes = "64MiB", algorithm = "ring" }]
requirements.bus_bandwidth = "over 8GB/s"
"#;

#[test]
fn a_bound_proves_nothing_while_placement_or_listed_hardware_can_move_it() {
    let pinned = "advise.pin=['placement']";
    assert_eq!(proofs(SCATTERED_RING, &[], &[]), []);
    assert_eq!(proofs(SCATTERED_RING, &[pinned], &[]).len(), 1);
    assert_eq!(proofs(SCATTERED_RING, &[pinned], &["topology.leaf_uplinks=2,8"]), []);

    let [as_it_is, with_more] = [&[][..], &["topology.leaf_uplinks=1,2"]]
        .map(|vary| proofs(SCATTERED_RING, &[pinned], vary).remove(0));
    let ratio = with_more.best_possible.0 / as_it_is.best_possible.0;
    assert!(
        (1.99..2.01).contains(&ratio) && with_more.reason.contains("2 uplinks"),
        "{with_more:?}"
    );
}

#[test]
fn changes_that_help_only_together_are_tried_together() {
    let sets = ["advise.pin=['placement']", "requirements.bus_bandwidth=over 14GB/s"];
    let vary = ["topology.leaf_uplinks=1,8", "topology.rate=100Gbps,200Gbps"];
    assert_eq!(proofs(SCATTERED_RING, &sets, &vary[..1]).len(), 1);
    assert_eq!(proofs(SCATTERED_RING, &sets, &vary[1..]).len(), 1);
    assert_eq!(proofs(SCATTERED_RING, &sets, &vary), []);
}

#[test]
fn a_purchase_is_not_ruled_out_if_two_other_changes_together_make_it_do() {
    let incast = r#"
        topology = { kind = "star", hosts = 18 }
        packet.payload = "256B"
        reads = [{ servers = 8, clients = 1, bytes = "1MB" }]
        requirements.read_max = "under 700us"
    "#;
    let rings = r#"
        topology = { kind = "clos", hosts_per_leaf = 8, leaves = 8, spines = 1, leaf_uplinks = 1 }
        training = [{ ranks = 32, bytes = "64MiB", algorithm = "ring" }]
        packet.payload = "256B"
        requirements.bus_bandwidth = "over 11GB/s"
    "#;
    let is_hopeless = |text, vary: &[&str]| {
        let vary = [&["switch.buffer=80MB,90MB"], vary].concat();
        let catalogue = catalogues(text, &[], &vary).unwrap().remove(0);
        let buffer = catalogue.changes().iter().find(|it| it.group == "switch.buffer").unwrap();
        is_ruled_out(&catalogue, buffer.parts(), catalogue.load(&[]).unwrap().requirements(), 1)
    };
    for text in [incast, rings] {
        assert!(is_hopeless(text, &[]));
        // The ring needs both the larger packet and its ranks packed.
        assert!(!is_hopeless(text, &["packet.payload=256B,4KiB"]), "{text}");
    }
}

#[test]
fn what_only_the_flags_of_a_protocol_rule_out_is_not_called_impossible() {
    let ring = r#"
        topology = { kind = "star", hosts = 4 }
        nccl.proto = "ll128"
        training = [{ ranks = 4, bytes = "256MiB", algorithm = "ring" }]
        requirements.bus_bandwidth = "over 12GB/s"
    "#;
    assert_eq!(proofs(ring, &[], &[]), []);
    assert_eq!(proofs(ring, &["advise.pin=['nccl']"], &[]).len(), 1);
}

#[test]
fn a_larger_packet_can_meet_what_the_headers_of_a_small_one_rule_out() {
    let incast = r#"
        topology = { kind = "star", hosts = 9 }
        packet.payload = "256B"
        reads = [{ servers = 8, clients = 1, bytes = "1MB" }]
        requirements.read_max = "under 700us"
    "#;
    assert_eq!(proofs(incast, &[], &[]).len(), 1);
    assert_eq!(proofs(incast, &[], &["packet.payload=256B,4KiB"]), []);
    assert_eq!(proofs(incast, &[], &["packet.payload=256B..4KiB"]), []);
}

fn random_scenario(random: &mut Rng) -> String {
    let fabrics = [
        "topology = { kind = 'star', hosts = 32 }",
        "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, leaf_uplinks = 2 }",
        "topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 8, spines = 4, core = 2, pods = 2, \
         spine_uplinks = 2 }",
        "topology = { kind = 'rail-optimised', servers_per_leaf = 2, oversubscription = 2 }\n\
         servers = { count = 8, gpus = 4 }\nstorage.hosts = 4",
        "topology = { kind = 'multi-plane', servers_per_leaf = 4 }\n\
         servers = { count = 8, gpus = 4, nics = 2 }\nstorage.hosts = 4",
    ];
    let mut pick = |choices: &[&'static str]| choices[random.usize(..choices.len())];
    let training = format!(
        "training = [{{ ranks = 8, collective = '{}', bytes = {}, iterations = {}, compute = '{}'{} }}]",
        pick(&["all-reduce", "all-reduce", "all-gather", "all-to-all", "broadcast", "gather"]),
        pick(&["'4kB'", "'2MB'", "['1MB', '64kB']", "['64kB', '1MB']"]),
        pick(&["1", "1", "3"]),
        pick(&["0us", "50us"]),
        pick(&[
            "",
            ", stragglers = { ranks = 1, delay = '300us' }",
            ", checkpoint = { bytes = '2MB', servers = 2, blocking = false }",
        ]),
    );
    let job = "jobs = [{ ranks = 8, model = { parameters = 2e6, layers = 4, hidden = 128, sequence = 256 }, \
               parallelism = { tensor = 2, pipeline = 2, micro_batches = 2 }, iterations = 2 }]";
    let starts = pick(&["", ", within = '100us'", ", every = '30us'"]);
    let reads =
        format!("reads = [{{ servers = 2, clients = 2, bytes = '300kB', count = 4{starts} }}]");
    let writes = format!(
        "writes = [{{ servers = 2, clients = 2, bytes = '300kB', block = '64kB', replicas = 2, count = 3{starts} }}]"
    );
    let settings = pick(&[
        "",
        "profile = 'ideal'",
        "nic.qps = 4\nnccl.ib_split_data_on_qps = true",
        "routing.balance = 'spray'\nnic.recovery = 'selective-repeat'",
        "nic.slow_receivers = [{ hosts = '0-15', rate = '20Gbps' }]",
        "random_faults = [{ count = 3, kinds = ['freeze'], within = '100us', longest = '200us' }]",
        "packet.payload = '1KiB'\nnccl.proto = 'll'",
    ]);
    let background =
        "background = [{ hosts = 2, bytes = '200kB', load = 0.3, duration = '100us' }]";
    let parts = [settings, pick(&fabrics), pick(&["", background]), pick(&[job, "", "", ""])];
    let storage = if pick(&["reads", "writes"]) == "reads" { reads } else { writes };
    format!("schemes = ['pfc-only']\n{}\n{training}\n{storage}", parts.join("\n"))
}

/// Set `BOUND_SEEDS=0..500` to search further.
#[test]
fn no_run_of_a_random_scenario_beats_its_bounds_and_some_come_close() {
    let range = std::env::var("BOUND_SEEDS").unwrap_or("0..24".to_owned());
    let (first, end) = range.split_once("..").unwrap();
    let (mut compared, mut close) = (0, 0);
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let text = random_scenario(&mut Rng::with_seed(seed));
        let dir = TestDir::with(&text);
        let planner = Planner::new(dir.request(&[]), Arc::default());
        // Some loads need more servers than the fabrics with rails have.
        let Ok(scenario) = planner.load(None, &[]) else { continue };
        let jobs = planner.jobs(&scenario, "pfc-only", seed..seed + 1);
        let batch = Batch {
            jobs: jobs.into_iter().map(|job| (job, Vec::new())).collect(),
            ..Batch::default()
        };
        let (outcomes, _) = run(&dir.runner(Retention::Metrics), &batch);
        let Outcome::Done(measured) = &outcomes[0] else { panic!("{outcomes:?}\n{text}") };
        let mut experiment = scenario.build("pfc-only", seed).unwrap();
        // Where no GPU relays, proofs take the bounds of whole slices to hold for split ones.
        if experiment.fabric.topology.scale_up().is_none() {
            let whole = [("nccl.ib_split_data_on_qps".to_owned(), "false".to_owned())];
            experiment = planner.load(None, &whole).unwrap().build("pfc-only", seed).unwrap();
        }
        for (key, figure) in measured.metrics.iter() {
            let Some(bound) = best_possible(&experiment, key) else { continue };
            let lead = key.metric.better().lead(figure, bound.figure.0);
            assert!(
                lead <= 0.0,
                "BOUND_SEEDS={seed}..{}: {key} is {figure}: {bound:?}\n{text}",
                seed + 1
            );
            compared += 1;
            close += usize::from(-lead < 0.1 * bound.figure.0);
        }
    }
    println!("{close} of {compared} figures are within 10% of their bounds");
    assert!(close * 10 > compared, "{close} of {compared}");
}

#[test]
fn a_packed_job_is_not_ruled_out_if_it_could_be_spread() {
    let all_to_all = r#"
        topology = { kind = "clos", leaves = 8, hosts_per_leaf = 4, spines = 1, leaf_uplinks = 1 }
        training = [{ ranks = 8, placement = "packed", collective = "all-to-all", bytes = "8MiB" }]
        requirements.bus_bandwidth = "over 7GB/s""#;
    assert_eq!(proofs(all_to_all, &[], &[]), []);
    assert_eq!(proofs(all_to_all, &["advise.pin=['placement']"], &[]).len(), 1);
}

//! A fault leaves open only the marks of the loads that it can hurt, and all of those.

use fabric_measure::Metric::{self, *};
use fabric_measure::MetricKey;
use fabric_model::random::Random;

use crate::gaps::{FLUID, SAMPLED, interval, run, run_under};
use crate::runs::Outcome;

const CLOS: &str = "topology = { kind = 'clos', leaves = 4, hosts_per_leaf = 8, spines = 8 }\n";
const SPRAYED: &str = "routing.balance = 'adaptive-packet'\nnic.recovery = 'selective-repeat'\n";

/// `near` has a rank at the first leaf, and `far` has none. Each collective begins a little after a multiple of 20 ms.
const JOBS: &str = "training = [
    { tag = 'near', ranks = '0,1,8,9', collective = 'all-to-all', bytes = '8MiB', iterations = 4, compute = '20ms' },
    { tag = 'far', ranks = '16,17,24,25', collective = 'all-to-all', bytes = '8MiB', iterations = 4, compute = '20ms' }]\n";

/// This is far beyond any iteration here, and far below NCCL's timeout.
const STALLED_NS: f64 = 500e6;

fn link_down(at_ns: u64) -> String {
    format!("faults = [{{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '{at_ns}ns' }}]\n")
}

fn high(outcome: &Outcome, tag: &str, metric: Metric) -> f64 {
    interval(outcome, MetricKey::of_load(tag, metric))[1]
}

#[test]
fn a_failed_link_can_stall_only_the_job_that_crosses_it() {
    let text = format!("{CLOS}{SPRAYED}{JOBS}{}", link_down(200_000));
    for engine in [FLUID, SAMPLED] {
        let outcome = run(&text, engine);
        assert!(high(&outcome, "near", IterationTime) > STALLED_NS);
        assert!(high(&outcome, "far", IterationTime) < 25e6);
    }
}

#[test]
fn a_link_that_fails_while_its_job_computes_stalls_nothing_and_locks_nothing() {
    let text = format!("{CLOS}{SPRAYED}{JOBS}{}", link_down(10_000_000));
    for engine in [FLUID, SAMPLED] {
        let outcome = run(&text, engine);
        assert!(high(&outcome, "near", IterationTime) < 21e6);
        assert_eq!(outcome.sources[&Deadlocks.into()].unbounded, None);
        assert_eq!(interval(&outcome, Undelivered), [0.0; 2]);
    }
}

#[test]
fn a_sender_that_probes_has_no_timeout_to_fear() {
    let trims = "priorities.lossless = []\nswitch.trimming.enabled = true
        nic = { recovery = 'selective-repeat', path_selection = 'reps' }\n";
    let outcome = run_under("nscc", &format!("{CLOS}{trims}{JOBS}{}", link_down(200_000)), SAMPLED);
    assert!(high(&outcome, "near", IterationTime) < 22e6);
}

#[test]
fn every_stall_at_a_drawn_instant_lies_within_the_intervals() {
    let (mut random, mut stalls, mut spared) = (Random::new(1, "instants", 0), 0, 0);
    for _ in 0..24 {
        let at_ns =
            [random.below(700_000), 20_500_000 + random.below(1_000_000), random.below(60_000_000)];
        let text = format!("{CLOS}{SPRAYED}{JOBS}{}", link_down(at_ns[random.below(3)] as u64));
        let [packets, estimates @ ..] = [&[], FLUID, SAMPLED].map(|it| run(&text, it));
        for tag in ["near", "far"] {
            let exact = packets.metrics.get(MetricKey::of_load(tag, IterationTime)).unwrap();
            let least =
                estimates.iter().map(|it| high(it, tag, IterationTime)).fold(f64::MAX, f64::min);
            assert!(
                exact <= least,
                "{tag} takes {exact} ns, and an interval ends at {least}, in {text}"
            );
            stalls += u32::from(exact > STALLED_NS);
            spared += u32::from(tag == "near" && least < STALLED_NS);
        }
    }
    assert!(stalls > 0 && spared > 0, "{stalls} stalls, and {spared} runs were spared");
}

#[test]
fn a_lost_packet_holds_up_the_later_reads_of_its_qp() {
    let reads = "reads = [{ servers = '8-15', clients = '0', bytes = '128KiB', count = 400, every = '100us' }]\n";
    let text = |at_ns| format!("{CLOS}{SPRAYED}{reads}{}", link_down(at_ns));
    let is_stalled = |text: &String| run(text, &[]).metrics.get(ReadP99) > Some(10e6);
    let stalled = (0..20).map(|it| text(10_005_000 + 2_000 * it)).find(is_stalled).unwrap();
    let exact = run(&stalled, &[]).metrics.get(ReadP99).unwrap();
    assert!(interval(&run(&stalled, SAMPLED), ReadP99)[1] >= exact);
}

#[test]
fn a_window_through_the_stale_routes_rules_a_deadlock_out() {
    let text = format!("{CLOS}{JOBS}{SPRAYED}{}", link_down(200_000));
    assert!(run(&text, FLUID).sources[&Deadlocks.into()].unbounded.is_some());
    let outcome = run(&text, &["engine=sampled", "coverage=30%"]);
    assert_eq!(interval(&outcome, Deadlocks), [0.0; 2]);
}

#[test]
fn routes_that_converge_on_a_valley_leave_deadlocks_open() {
    let text = "topology = { kind = 'clos', leaves = 3, hosts_per_leaf = 2, spines = 2 }
        training = [{ ranks = 'all', bytes = '1MiB', start = '10ms' }]
        faults = [{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '1ms' },
                  { kind = 'link_down', a = 'leaf-1', b = 'spine-1', at = '1ms' }]";
    assert_eq!(interval(&run(text, SAMPLED), Deadlocks)[1], f64::INFINITY);
}

#[test]
fn a_host_that_is_cut_off_for_a_time_leaves_open_only_its_own_job() {
    let fault = "faults = [{ kind = 'isolate', a = 0, at = '10ms', for = '30ms' }]";
    let outcome = run(&format!("{CLOS}{JOBS}{fault}"), SAMPLED);
    assert_eq!(high(&outcome, "near", IterationTime), f64::INFINITY);
    assert!(high(&outcome, "far", IterationTime) < 21e6);
    assert_eq!(interval(&outcome, Undelivered), [0.0; 2]);
}

#[test]
fn hashed_qps_go_round_a_dead_end_unless_their_detour_loops() {
    let reads = "reads = [{ servers = '8-31', clients = '0-7', fan_in = 4, bytes = '64KiB', count = 40, every = '10us', start = '1100us' }]\n";
    let text = format!("{CLOS}{reads}{}", link_down(1_000_000));
    let [fluid, packets] = [FLUID, &[]].map(|it| run(&text, it).metrics.get(ReadP50).unwrap());
    assert!((fluid / packets - 1.0).abs() < 0.25, "{fluid} for {packets}");
}

#[test]
fn timeouts_in_queues_have_a_bound_unless_a_round_trip_lasts_many() {
    let text = |rto| {
        format!(
            "topology = {{ kind = 'star', hosts = 25 }}
             reads = [{{ servers = '1-24', clients = '0', bytes = '1MiB' }}]
             nic.rto = '{rto}'"
        )
    };
    let [near, far] = ["1ms", "100us"].map(|it| run(&text(it), FLUID));
    let exact = run(&text("1ms"), &[]).metrics.get(ReadMax).unwrap();
    assert!(near.sources[&ReadMax.into()].unbounded.as_ref().unwrap().contains("wait in queues"));
    assert!((exact..10.0 * exact).contains(&interval(&near, ReadMax)[1]));
    assert_eq!(interval(&far, ReadMax)[1], f64::INFINITY);
}

#[test]
fn bit_errors_leave_open_only_the_load_that_may_lose_a_last_packet() {
    let reads = "reads = [{ tag = 'small', servers = '8-15', clients = '2-7', bytes = '4kB', count = 4000, every = '500us' }]\n";
    let text = |ber: &str| {
        let fault =
            format!("kind = 'bit_errors', a = 'leaf-0', b = 'spine-0', at = '0us', ber = {ber}");
        format!("{CLOS}{JOBS}{reads}faults = [{{ {fault} }}]")
    };
    assert!(
        run(&text("2e-8"), &[]).metrics.get(ReadMax) > Some(1e6),
        "no read waited for a later one"
    );
    let [rare, some, many] = ["1e-12", "2e-8", "1e-6"].map(|it| run(&text(it), SAMPLED));
    assert!(high(&rare, "small", ReadMax) < 1e6);
    assert_eq!(high(&some, "small", ReadMax), f64::INFINITY);
    assert!(high(&some, "far", IterationTime) < 21e6);
    assert_eq!(high(&many, "far", IterationTime), f64::INFINITY);
}

#[test]
fn a_slow_link_that_telemetry_does_not_show_leaves_times_open() {
    let text = "seed = 910
        topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 4, spines = 2, leaf_uplinks = 4 }
        reads = [{ servers = '4-15', clients = '0,1', zipf = 1.5, fan_in = 4, bytes = '128KiB', count = 60, within = '2ms' }]
        switch.buffer = '4MB'
        training = [{ ranks = '2,6,10,14', bytes = '512KiB', iterations = 10, compute = '100us' }]
        faults = [{ kind = 'slow_link', a = 'leaf-1', b = 'spine-1', at = '422us', rate = '10Gbps' }]";
    let exact = run_under("hpcc", text, &[]).metrics.get(CollectiveTime).unwrap();
    for engine in [FLUID, SAMPLED] {
        let [low, high] = interval(&run_under("hpcc", text, engine), CollectiveTime);
        assert!((low..=high).contains(&exact), "{engine:?}: {low} to {high} for {exact}");
    }
}

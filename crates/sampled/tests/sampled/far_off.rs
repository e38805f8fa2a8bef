//! Estimates that are far off, as expected failures. Each has a scenario of its name in `tests/far_off`.
//!
//! The claim of a case is that an engine's interval of one metric is finite, and holds the figures of three packet runs whose
//! switches differ by 1 ns. The case lists the engines for which that is false. It fails if the claim is true for one of
//! those, so that the engine is taken off the list, and also if the claim is false for any other.
//!
//! Where the sampled engine is listed, a run that has a limit near the packets' figure must go on until it has that figure.
//!
//! Schemes are ranked by figures, and a wide interval can hold a figure that is far off. So some cases also claim that the figure
//! is within a quarter of that of packets.
//!
//! The first cases are those of journals 600, 721, 960 and 967; see `journal/962-expected-failures-of-the-estimates.md`.

use std::path::Path;

use fabric_measure::Metric::{self, *};
use fabric_measure::{Better, Unit};
use fabric_records::Engine::{self, Fluid, Sampled};
use fabric_scenario::{Request, Scenario};

use crate::gaps::{FLUID, SAMPLED, interval};
use crate::runs::{Means, Outcome, run_scenario};

fn load(name: &str, sets: &[&str]) -> Scenario {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/far_off/{name}.toml"));
    let sets = crate::for_estimates(sets);
    Scenario::load(&Request { scenario: Some(file), sets, ..Request::default() }).unwrap()
}

fn run(name: &str, sets: &[&str]) -> Outcome {
    let scenario = load(name, sets);
    run_scenario(&scenario, &scenario.labels()[0], &Means::default())
}

/// A share that may be the whole, and a bandwidth that may be zero, stand for a time without a bound.
fn is_finite([low, high]: [f64; 2], metric: Metric) -> bool {
    high < if metric == PausedShare { 1.0 } else { f64::INFINITY }
        && (low > 0.0 || metric.better() == Better::Lower)
}

fn check(name: &str, metric: Metric, wrong: &[Engine]) {
    let packets = [699, 700, 701]
        .map(|ns| run(name, &[&format!("switch.latency={ns}ns")]).metrics.get(metric).unwrap());
    for (engine, sets) in [(Fluid, FLUID), (Sampled, SAMPLED)] {
        let estimate = run(name, sets);
        let (ends @ [low, high], figure) =
            (interval(&estimate, metric), estimate.metrics.get(metric).unwrap());
        let holds = is_finite(ends, metric) && packets.iter().all(|it| (low..=high).contains(it));
        let told =
            format!("{engine:?} gives {figure} in {low} to {high}, and packets give {packets:?}");
        match wrong.contains(&engine) {
            true => {
                assert!(!holds, "{told}. That is right, so take the engine off this case's list")
            }
            false => assert!(holds, "{told}"),
        }
    }
    if wrong.contains(&Sampled) {
        let limit = format!("requirements.{metric}={}", limit_at(packets[1], metric));
        let decided = run(name, &[SAMPLED, &["max_exact_work=20e9", &limit]].concat());
        let (figure, source) = (decided.metrics.get(metric), decided.sources.get(&metric.into()));
        assert_eq!((figure, source.and_then(|it| it.interval)), (Some(packets[1]), None));
    }
}

/// The figure is that of the scenario's one requirement. It must be `wrong` under just these engines, and only the intervals
/// of those that are `missing` may fail to hold that of packets.
fn check_figure(name: &str, wrong: &[Engine], missing: &[Engine]) {
    let scenario = load(name, &[]);
    let key = &scenario.requirements()[0].key();
    let packets = run(name, &[]).metrics.get(key).unwrap();
    for (engine, sets) in [(Fluid, FLUID), (Sampled, SAMPLED)] {
        let estimate = run(name, sets);
        let ([low, high], figure) =
            (interval(&estimate, key.clone()), estimate.metrics.get(key).unwrap());
        let told =
            format!("{engine:?} gives {figure} in {low} to {high}, and packets give {packets}");
        assert_eq!(estimate.summary.estimation.unwrap().breach, None);
        assert_eq!((low..=high).contains(&packets), !missing.contains(&engine), "{told}");
        let is_near = (0.8..=1.25).contains(&(figure / packets));
        assert_eq!(
            is_near,
            !wrong.contains(&engine),
            "{told}. If that is near, take the engine off this case's list"
        );
    }
}

/// Returns a limit that is near this `figure`.
fn limit_at(figure: f64, metric: Metric) -> String {
    let word = if metric.better() == Better::Lower { "under" } else { "over" };
    match metric.unit() {
        Unit::Share => format!("{word} {}%", 100.0 * figure + 1.0),
        Unit::GigabytesPerSecond => format!("{word} {figure}GB/s"),
        Unit::Nanoseconds => format!("{word} {}ns", figure.ceil()),
        _ => format!("{word} {}", figure.ceil() + 1.0),
    }
}

macro_rules! cases {
    ($($name:ident: $metric:ident, wrong under $engines:expr;)*) => {$(
        #[test]
        fn $name() {
            check(stringify!($name), $metric, &$engines);
        }
    )*};
}

cases! {
    flap_under_a_ring: LastDelivery, wrong under [];
    flap_under_a_longer_ring: LastDelivery, wrong under [];
    crashed_spine: CollectiveTime, wrong under [];
    failed_link_under_spraying: CollectiveTime, wrong under [];
    drops_at_a_dead_host: Drops, wrong under [Fluid, Sampled];
    reads_without_headroom_1: ReadP99, wrong under [Fluid, Sampled];
    reads_without_headroom_2: ReadP99, wrong under [Fluid, Sampled];
    reads_without_headroom_3: ReadP99, wrong under [Fluid, Sampled];
    ring_without_headroom: CollectiveTime, wrong under [Fluid, Sampled];
    overflow_on_long_links: Overflow, wrong under [Fluid, Sampled];
    flowlets_that_overtake: CollectiveTime, wrong under [Fluid, Sampled];
    two_entropy_values: LastDelivery, wrong under [Fluid, Sampled];
    eight_flowlet_entries: CollectiveTime, wrong under [Fluid, Sampled];
    two_lost_spines: CollectiveTime, wrong under [Fluid, Sampled];
    cnps_behind_strict_data: PausedShare, wrong under [Fluid, Sampled];
    acks_behind_strict_data: ReadP99, wrong under [Fluid, Sampled];
    grants_of_a_small_weight: ReadP50, wrong under [Fluid, Sampled];
    large_grants: SlowdownP99, wrong under [Fluid, Sampled];
    no_repacing: ReadP99, wrong under [Fluid, Sampled];
    jumbo_frames_on_slow_links: ReadP50, wrong under [Fluid, Sampled];
    lossy_go_back_n: ReadP99, wrong under [Fluid, Sampled];
    lossy_go_back_n_with_longer_queues: ReadP99, wrong under [Fluid, Sampled];
    tree_beside_a_checkpoint: BusBandwidthMin, wrong under [Fluid, Sampled];
    slow_receivers: CollectiveTime, wrong under [Fluid, Sampled];
    peak_buffer_of_an_all_to_all: PeakBuffer, wrong under [];
    queues_that_fill_together: PeakBuffer, wrong under [];
    repeated_reads_under_hpcc: ReadP99, wrong under [];
    job_beside_short_bursts_under_hpcc: CollectiveTime, wrong under [];
    job_under_pint: IterationTime, wrong under [];
    all_to_all_on_a_chain_under_hpcc: CollectiveTime, wrong under [];
    timely_at_an_incast: ReadP99, wrong under [Fluid, Sampled];
    isolation_under_credit: IterationTime, wrong under [Fluid, Sampled];
}

macro_rules! figures {
    ($($name:ident: wrong under $engines:expr $(, missed by $missing:expr)?;)*) => {$(
        #[test]
        fn $name() {
            check_figure(stringify!($name), &$engines, &[$($missing)?]);
        }
    )*};
}

figures! {
    writes_behind_trimming_uplinks: wrong under [];
    all_to_alls_on_adaptive_flowlets: wrong under [];
    many_short_reads: wrong under [];
    reads_from_a_host_that_crashes: wrong under [Sampled];
    slowest_token: wrong under [];
    reads_from_the_same_leaf: wrong under [Fluid];
    ring_that_meets_a_read: wrong under [Fluid, Sampled];
    all_to_all_that_reads_have_slowed: wrong under [Fluid, Sampled];
    unlike_jobs_with_one_tag: wrong under [Fluid, Sampled];
    short_all_to_alls_beside_a_job_under_hpcc: wrong under [Fluid, Sampled], missed by Fluid;
    tail_of_a_busy_client_under_nscc: wrong under [Fluid, Sampled];
    median_of_busy_clients_under_nscc: wrong under [Fluid, Sampled];
}

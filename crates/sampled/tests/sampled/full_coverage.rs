//! Runs with full coverage, in which spans of packets hold all the traffic.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use fabric_engine::{
    CheckpointFolder, Checkpoints, CoreShare, RunControl, WindowEvent, run_window,
};
use fabric_fluid::Fluid;
use fabric_measure::{Metric, MetricKey};
use fabric_model::record::{Event, OperationRecord, Record};
use fabric_model::units::Time;
use fabric_model::workload::LoadKind;
use fabric_model::workload::job::{Replay, Timing};
use fabric_records::{Effect, Engine, Summary};
use fabric_sampled::{Error, Sample, WindowExecutor, WindowTask};

use crate::experiment;
use crate::gaps::{interval, run_under};
use crate::runs::{Means, Outcome, Worker, run};

const FULL: [&str; 3] = ["engine=sampled", "coverage=100%", "span=3ms"];

/// Two iterations of a pipeline with stragglers, whose gradients and checkpoints outlast a span.
const JOB: [&str; 6] = [
    "training=[]",
    "reads=[]",
    "background=[]",
    "requirements={ iteration_time = 'under 1s' }",
    "storage={ hosts = 4 }",
    "jobs=[{ ranks = 16, placement = 'random', iterations = 2, model = { parameters = 0.04e9, layers = 4, hidden = 1024, \
     sequence = 1024 }, parallelism = { pipeline = 2, micro_batches = 4 }, compute = { forward = '500us' }, \
     stragglers = { ranks = 2, jitter = '2ms' }, checkpoint = { blocking = true, bytes = '100MB' } }]",
];

/// A sprayed ring that loses packets to a fault after the first span, and waits for their timeout.
fn with_timeout(rto: &str) -> Vec<&str> {
    vec![
        "requirements.read_p99=any",
        "background=[]",
        "reads=[]",
        "training=[{ ranks = 32, placement = 'random', bytes = '16MiB', iterations = 3 }]",
        "faults=[{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '4500us' }]",
        "routing.balance=adaptive-packet",
        "nic.recovery=selective-repeat",
        rto,
    ]
}

fn exact_and_full(sets: &[&str]) -> [Outcome; 2] {
    [sets, &[sets, &FULL].concat()].map(|it| run(it, &Means::default()))
}

/// Checks that each figure of a `full` run is within its share of the range of three packet runs whose switches differ by
/// 1 ns, and that its interval meets that range.
fn assert_near(full: &Outcome, sets: &[&str], shares: &[(Metric, f64)]) {
    let latencies = ["switch.latency=699ns", "switch.latency=700ns", "switch.latency=701ns"];
    let exact = latencies.map(|it| run(&[sets, &[it]].concat(), &Means::default()).metrics);
    for &(metric, share) in shares {
        let mut range = exact.each_ref().map(|it| it.get(metric).unwrap());
        range.sort_by(f64::total_cmp);
        let (figure, [least, _, most]) = (full.metrics.get(metric).unwrap(), range);
        let [low, high] = full.sources[&MetricKey::from(metric)].interval.unwrap().map(|it| it.0);
        let error = figure / figure.clamp(least, most) - 1.0;
        assert!(error.abs() <= share, "{metric}: {figure} for {range:?}");
        assert!(low <= most && least <= high, "{metric}: {low} to {high} for {range:?}");
    }
}

#[test]
fn the_tables_have_every_message_once_and_the_pauses_of_packets() {
    let [exact, full] = &exact_and_full(&[]);
    let (seams, [wanted, counts]) =
        (full.summary.seams(), [exact, full].map(|it| it.summary.messages));
    assert!(seams.len() > 4 && seams.is_sorted_by_key(|it| it.at_ns), "{seams:?}");
    assert!(seams.iter().flat_map(|it| it.drifts.values()).any(|it| it.lag_ns != 0));
    let slices = full.summary.condensed.as_ref().unwrap().slices;
    assert_eq!(full.message_rows as u64 + slices, counts.total);
    assert!(counts.total.abs_diff(wanted.total) < wanted.total / 100, "{counts:?} {wanted:?}");
    assert!(counts.delivered_bytes.abs_diff(wanted.delivered_bytes) < wanted.delivered_bytes / 100);
    let without_slices = exact_and_full(&["training=[]", "requirements.bus_bandwidth=any"]);
    assert_eq!(without_slices[0].summary.messages, without_slices[1].summary.messages);
    let metrics =
        [Metric::ReadP99, Metric::BusBandwidth, Metric::IterationTime, Metric::PauseFrames];
    assert_near(full, &[], &metrics.map(|it| (it, 0.03)));
    let sent = full.summary.link_transmissions as f64 / exact.summary.link_transmissions as f64;
    assert!((sent - 1.0).abs() < 0.03, "{sent}");
    assert!(full.broken_promises.is_empty(), "{:?}", full.broken_promises);
}

#[test]
fn gaps_of_the_fluid_model_close_unless_a_drift_could_fill_a_queue() {
    for (limit, open) in [("switch.queue_limit=none", 0), ("switch.queue_limit=5MB", 1)] {
        let sets = ["watchdog.bound=1ms", "nic.rto=200us", limit];
        let [fluid, full] =
            [&["engine=fluid"][..], &FULL].map(|it| run(&[&sets, it].concat(), &Means::default()));
        assert!(fluid.summary.estimation.unwrap().gaps.len() > open);
        let mut gaps = full.summary.estimation.unwrap().gaps;
        let of_luck = gaps.extract_if(.., |it| matches!(it.effects[..], [Effect::Luck { .. }]));
        let of_luck = Vec::from_iter(of_luck);
        let is_of_marks = |reason: &str| reason.contains("which packets are marked");
        assert!(matches!(&of_luck[..], [gap] if is_of_marks(&gap.reason)), "{of_luck:?}");
        assert_eq!(gaps.len(), open, "{gaps:?}");
        assert!(gaps.iter().all(|it| it.reason.contains("switch.queue_limit")), "{gaps:?}");
        let overflow = full.sources[&Metric::Overflow.into()].interval.unwrap().map(|it| it.0);
        assert_eq!(overflow, [0.0, if open == 0 { 0.0 } else { f64::INFINITY }]);
    }
}

#[test]
fn a_job_whose_operations_cross_seams_has_the_iteration_time_of_packets() {
    let full = &run(&[&JOB[..], &FULL].concat(), &Means::default());
    assert!(full.summary.seams().len() > 8);
    assert_near(full, &JOB, &[(Metric::IterationTime, 0.03), (Metric::WriteMax, 0.05)]);
}

#[test]
fn a_replay_of_the_durations_of_a_packet_run_ends_every_operation_when_that_did() {
    let experiment = &experiment("dcqcn", &JOB);
    let (fabric, mut start) = (&experiment.fabric, Fluid::new(experiment).unwrap().snapshot());
    start.split_units(fabric);
    let ended = |records: Vec<Record>| {
        records.into_iter().filter_map(|record| match record.event {
            Event::OperationEnded(it) => Some((it.key(), (*it, record.at))),
            _ => None,
        })
    };
    let (mut exact, should_stop) = (BTreeMap::new(), &AtomicBool::new(false));
    let (cores, control) =
        (&CoreShare::fixed(1), &RunControl { on_progress: &|_| {}, should_stop });
    let on_event = |event| {
        if let WindowEvent::Records(records) = event {
            exact.extend(ended(records));
        }
    };
    run_window(experiment, start.clone(), Time::ZERO..Time::NEVER, cores, control, on_event)
        .unwrap();
    let first_id = |it: &OperationRecord| {
        let load = &fabric.loads[it.load as usize];
        let LoadKind::Job(job) = &load.kind else { return None };
        Some(job.ids_of(load, it.iteration, it.rank, it.index)?.start)
    };
    let mut last_starts = BTreeMap::new();
    for (operation, _) in exact.values() {
        let last = last_starts.entry(first_id(operation)).or_insert(None);
        *last = operation.began.max(*last);
    }
    let timing_of = |key| {
        let (operation, end) = exact[&key];
        match last_starts[&first_id(&operation)].unwrap() {
            last if last <= end => Timing::AfterLastRank(end - last),
            _ => Timing::AfterOwnStart(end - operation.began.unwrap()),
        }
    };
    let (mut replay, mut records) = (Replay::new(&fabric.loads, &fabric.faults), Vec::new());
    while replay.step(&fabric.loads, timing_of, &mut records) {}
    assert!(exact.len() > 500 && records.is_sorted_by_key(|it| it.at));
    let times = |all: BTreeMap<_, (OperationRecord, Time)>| {
        Vec::from_iter(all.into_iter().map(|(key, (it, end))| (key, it.began, end)))
    };
    assert_eq!(times(ended(records).collect()), times(exact));
}

#[test]
fn the_result_is_the_same_on_any_threads_and_on_any_executor() {
    for sets in [FULL.to_vec(), [&JOB[..], &FULL].concat()] {
        let alone = run(&sets, &Means::default());
        let worker = Worker { experiment: experiment("dcqcn", &sets), windows: 0.into() };
        let threads = Means { further_threads: 3, ..Means::default() };
        for means in [threads, Means { executor: Some(&worker), ..Means::default() }] {
            let other = run(&sets, &means);
            assert_eq!(other.summary.digest, alone.summary.digest);
            assert_eq!((&other.metrics, &other.sources), (&alone.metrics, &alone.sources));
        }
        assert_eq!(worker.windows.into_inner(), alone.summary.seams().len());
    }
}

#[test]
fn a_run_that_has_lacked_memory_takes_turns_with_its_spans_and_has_the_same_result() {
    struct Short(Worker);
    impl WindowExecutor for Short {
        fn run(
            &self,
            task: &WindowTask,
            experiment: &fabric_model::Experiment,
            should_stop: &AtomicBool,
        ) -> Result<Sample, Error> {
            self.0.run(task, experiment, should_stop)
        }

        fn is_short_of_memory(&self) -> bool {
            true
        }
    }
    for sets in [vec![], JOB.to_vec(), with_timeout("nic.rto=1ms")] {
        let sets = [&sets[..], &FULL, &["span=1ms"]].concat();
        let short = Short(Worker { experiment: experiment("dcqcn", &sets), windows: 0.into() });
        let [whole, in_turns] = [None, Some(&short as &dyn WindowExecutor)]
            .map(|executor| run(&sets, &Means { executor, ..Means::default() }).summary);
        assert!(whole.seams().len() > 8, "{} spans need no second turn", whole.seams().len());
        assert_eq!((in_turns.digest, in_turns.estimation), (whole.digest, whole.estimation));
    }
}

#[test]
fn a_run_resumes_wherever_it_is_stopped_and_keeps_its_spans() {
    for sets in [[&JOB[..], &FULL].concat(), [&with_timeout("nic.rto=1ms")[..], &FULL].concat()] {
        let whole = run(&sets, &Means::default());
        let folder = tempfile::tempdir().unwrap();
        let (store, interval) = (&CheckpointFolder::of(folder.path()), Some(Duration::ZERO));
        let checkpoints = Some(Checkpoints { store, key: "test", interval });
        for stop_at in [0.0, 0.3, 0.6] {
            let means = Means { checkpoints, stop_at: Some(stop_at), ..Means::default() };
            let stopped = run(&sets, &means).summary;
            assert!(stopped.can_resume() || stopped.digest == whole.summary.digest);
        }
        let worker = Worker { experiment: experiment("dcqcn", &sets), windows: 0.into() };
        let resumed =
            run(&sets, &Means { checkpoints, executor: Some(&worker), ..Means::default() });
        assert_eq!(resumed.summary.digest, whole.summary.digest);
        assert_eq!(resumed.summary.estimation, whole.summary.estimation);
        assert_eq!(resumed.metrics, whole.metrics);
        assert!(worker.windows.into_inner() < whole.summary.seams().len());
    }
}

#[test]
fn a_run_of_one_span_is_a_packet_run() {
    for more in ["span=1s", "until=5ms"] {
        let [exact, full] = [&[more][..], &[&FULL[..], &[more]].concat()]
            .map(|it| run(it, &Means::default()).summary);
        assert_eq!((full.basis(), full.digest), (Engine::Packet, exact.digest));
    }
}

#[test]
fn a_span_waits_for_a_short_timeout_and_a_long_one_makes_the_run_exact() {
    let sets = &with_timeout("nic.rto=8ms");
    let short = &run(&[&sets[..], &FULL].concat(), &Means::default());
    let lags = short.summary.seams().iter().flat_map(|it| it.drifts.values()).map(|it| it.lag_ns);
    assert!(lags.max() > Some(4_000_000), "{:?}", short.summary.seams());
    assert_near(short, sets, &[(Metric::IterationTime, 0.1)]);
    let [exact, full] = exact_and_full(&with_timeout("nic.rto=400ms")).map(|it| it.summary);
    assert!(exact.simulated_time_ns > 400_000_000);
    assert_eq!((full.basis(), full.digest), (Engine::Packet, exact.digest));
    assert_eq!(full.path_records, exact.path_records);
}

#[test]
fn the_promises_are_checked_in_every_span() {
    let late = "reads=[{ servers = 16, clients = 1, bytes = '1MiB', count = 1, start = '12ms' }]";
    let sets = [
        "switch.headroom=10kB",
        "nic.rto=1ms",
        "training=[]",
        "requirements.bus_bandwidth=any",
        late,
    ];
    let full = run(&[&sets[..], &FULL].concat(), &Means::default());
    let seams = full.summary.seams();
    assert!(seams[0].overflow == 0 && seams.iter().any(|it| it.overflow > 0), "{seams:?}");
    assert_eq!(full.broken_promises, ["promise 1 (no drops but by a fault)"]);
}

#[test]
fn a_run_whose_span_violates_an_invariant_has_no_results() {
    struct Broken;
    impl WindowExecutor for Broken {
        fn run(
            &self,
            _: &WindowTask,
            _: &fabric_model::Experiment,
            _: &AtomicBool,
        ) -> Result<Sample, Error> {
            Err(fabric_engine::Error::InvariantViolated("a queue is negative".to_owned()).into())
        }
    }
    let outcome = run(&FULL, &Means { executor: Some(&Broken), ..Means::default() });
    assert_eq!(outcome.summary.reason.as_deref(), Some(Summary::INVARIANT_VIOLATED));
    assert_eq!((outcome.summary.messages.total, outcome.message_rows), (0, 0));
}

/// Returns the packet run of a scenario, and the one at full coverage.
fn both_of(text: &str, sets: &[&str]) -> [Outcome; 2] {
    [sets, &[sets, &FULL[..2]].concat()].map(|it| run_under("dcqcn", text, it))
}

/// Incasts cut some QPs of the ring in the first span, and DCQCN holds them back until the end of the run.
fn ring_that_meets_incasts(seed: u64, sets: &[&str]) -> [Outcome; 2] {
    let own = [&format!("seed={seed}"), "load_scale=8", "requirements.read_p99=any"];
    both_of(include_str!("../../../../scenarios/starter.toml"), &[&own, sets].concat())
}

#[test]
fn an_interval_allows_for_the_rates_that_spans_inherit() {
    for seed in [1, 6, 9, 11, 12] {
        let [packets, full] = ring_that_meets_incasts(seed, &[]);
        let figure = packets.metrics.get(Metric::BusBandwidth).unwrap();
        let [low, high] = interval(&full, Metric::BusBandwidth);
        assert!(full.summary.seams().len() > 1 && high.is_finite());
        assert!((low..=high).contains(&figure), "seed {seed}: {low} to {high} for {figure}");
    }
}

#[test]
fn a_run_whose_spans_leave_it_unsure_becomes_the_packet_run() {
    for (limit, basis) in [("5.4GB/s", Engine::Packet), ("100MB/s", Engine::Sampled)] {
        let limit = format!("requirements.bus_bandwidth=over {limit}");
        let sets = [&limit, "requirements.overflow=any", "max_exact_work=20e9"];
        let [packets, full] = ring_that_meets_incasts(9, &sets);
        assert_eq!(full.summary.basis(), basis);
        assert_eq!(full.summary.digest == packets.summary.digest, basis == Engine::Packet);
    }
}

/// The gathers overflow their root's queue in the fluid model alone. On this seed, one of them then waits for a timeout.
const GATHERS: &str = "seed = 2
    topology = { kind = 'star', hosts = 24, rate = '100Gbps' }
    training = [{ ranks = '0-7', collective = 'gather', bytes = '8MiB', iterations = 30, compute = '2ms' }]
    switch.queue_limit = '3.5MB'
    priorities.lossless = []
    span = '20ms'";

#[test]
fn a_long_timeout_that_only_the_fluid_model_has_makes_the_run_exact() {
    assert!(run_under("dcqcn", GATHERS, &["engine=fluid"]).summary.simulated_time_ns > 4e9 as u64);
    let [packets, full] = both_of(GATHERS, &[]).map(|it| it.summary);
    assert_eq!((full.basis(), full.digest), (Engine::Packet, packets.digest));
}

#[test]
fn ranks_do_not_wait_for_a_short_timeout_that_only_the_fluid_model_has() {
    let [packets, full] = both_of(GATHERS, &["nccl.rto=60ms"]);
    let lags = full.summary.seams().iter().flat_map(|it| it.drifts.values()).map(|it| it.lag_ns);
    assert!(lags.min() < Some(-50_000_000), "{:?}", full.summary.seams());
    // One wait of that length would add 2 ms to the mean of the 30 collectives.
    let [exact, figure] = [packets, full].map(|it| it.metrics.get(Metric::CollectiveTime).unwrap());
    assert!((figure - exact).abs() < 0.5e6, "{figure} for {exact}");
}

#[test]
fn a_timeout_that_both_engines_have_is_not_cut_by_a_hand_over() {
    let text = "topology = { kind = 'star', hosts = 24, rate = '100Gbps' }
        reads = [{ servers = '8-13', clients = '0', bytes = '200KiB', start = '5ms' }]
        background = [{ hosts = '20-23', load = 0.05, duration = '60ms', bytes = '64kB' }]
        switch.queue_limit = '500kB'
        priorities.lossless = []
        nic.rto = '8ms'
        span = '6ms'";
    let [packets, full] = both_of(text, &[]);
    assert!(full.summary.seams().len() > 4 && packets.metrics.get(Metric::ReadMax) > Some(8e6));
    for metric in [Metric::ReadMax, Metric::Drops] {
        assert_eq!(full.metrics.get(metric), packets.metrics.get(metric), "{metric}");
    }
}

/// Few packets are marked, and a QP that gets a CNP takes tens of milliseconds to recover.
const RARE_CUTS: &str = "topology = { kind = 'star', hosts = 8, rate = '100Gbps' }
    background = [{ hosts = 'all', load = 0.1, duration = '6ms', bytes = '500kB' }]
    scheme.dcqcn = { rate_on_first_cnp = '100Mbps', clamp_target = true, hyper_increase = '5Mbps' }
    span = '1ms'";

#[test]
fn an_interval_allows_for_a_mark_that_no_span_drew() {
    let [packets, full] = both_of(RARE_CUTS, &["seed=4"]);
    let [exact, figure] = [&packets, &full].map(|it| it.metrics.get(Metric::LastDelivery).unwrap());
    assert!(exact > 2.0 * figure, "{figure} for {exact}");
    assert!(interval(&full, Metric::LastDelivery)[1] >= exact);
}

#[test]
fn a_span_waits_for_a_qp_that_is_slow_and_has_lost_nothing() {
    let [packets, full] = both_of(RARE_CUTS, &["seed=3"]);
    let drifts = full.summary.seams().iter().flat_map(|it| it.drifts.values());
    let slowest = drifts.map(|it| it.packets_ns.saturating_sub(it.fluid_ns)).max();
    assert!(slowest > Some(10_000_000), "{:?}", full.summary.seams());
    assert_eq!(full.summary.messages, packets.summary.messages);
}

/// Eight ranks write a checkpoint to one host, whose queue drops some of their first packets.
fn lossy_checkpoint(scheme: &str, start: &str, sets: &[&str]) -> Outcome {
    let text = format!(
        "topology = {{ kind = 'star', hosts = 16, rate = '100Gbps' }}
        jobs = [{{ ranks = '0-7', iterations = 1, start = '{start}', compute = {{ forward = '10us' }}, \
            model = {{ parameters = 1e6, layers = 1, hidden = 256, sequence = 256 }}, \
            checkpoint = {{ blocking = true, bytes = '32MB' }} }}]
        background = [{{ hosts = '10-13', load = 0.05, duration = '3ms', bytes = '64kB' }}]
        storage.hosts = 1
        switch.queue_limit = '100kB'
        priorities.lossless = []
        nic.recovery = 'go-back-n'
        span = '1ms'"
    );
    run_under(scheme, &text, sets)
}

#[test]
fn a_timeout_of_packets_counts_although_other_qps_make_up_its_bytes() {
    let [packets, fluid, full] = [&[][..], &["engine=fluid"], &FULL[..2]]
        .map(|it| lossy_checkpoint("hpcc", "0s", it).metrics.get(Metric::WriteMax).unwrap());
    assert!(packets > 10.0 * fluid, "{packets} and {fluid}");
    assert_eq!(full, packets);
}

#[test]
fn an_interval_allows_for_a_timeout_that_other_losses_would_cost() {
    let packets = lossy_checkpoint("dctcp", "3ms", &["seed=3", "switch.latency=701ns"]);
    let full = lossy_checkpoint("dctcp", "3ms", &[&FULL[..2], &["seed=3"]].concat());
    let [exact, figure] = [&packets, &full].map(|it| it.metrics.get(Metric::WriteMax).unwrap());
    assert!(exact > 10.0 * figure, "{figure} for {exact}");
    assert!(interval(&full, Metric::WriteMax)[1] >= exact);
    assert!(interval(&full, Metric::Overflow)[0] > 0.0);
}

#[test]
fn time_paused_is_not_surely_nothing_if_the_fluid_model_had_pauses() {
    let text = "seed = 150258
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4, leaf_uplinks = 4, rate = '25Gbps' }
        training = [{ ranks = '9,4,24,13,23,26,10,15', bytes = '16MiB', iterations = 4, collective = 'all-reduce' }]
        switch.headroom = '200kB'
        span = '2ms'";
    let [packets, full] = [&[][..], &FULL[..2]].map(|it| run_under("pfc-only", text, it));
    let [exact, figure] = [&packets, &full].map(|it| it.metrics.get(Metric::PausedShare).unwrap());
    assert!(exact > 0.2 && figure == 0.0, "{figure} for {exact}");
    assert!(interval(&full, Metric::PausedShare)[1] >= exact);
}

#[test]
fn an_interval_allows_for_the_other_paths_of_flowlets() {
    let text = "seed = 152210
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4, rate = '100Gbps' }
        training = [{ ranks = '17,24,15,25,21,13,3,14', bytes = '8MiB', iterations = 2, collective = 'all-gather', compute = '500us' }]
        reads = [{ servers = '15,13,5,26,12,27,3,14,22,20,0,2', clients = '10,9,6,21', count = 1, bytes = '4kB', every = '2ms', priority = 4 }]
        priorities.lossless = [3, 4]
        routing = { balance = 'adaptive-flowlet', flowlet_gap = '256us' }
        span = '200us'";
    let [packets, full] = [&[][..], &FULL[..2]].map(|it| run_under("swift", text, it));
    let exact = packets.metrics.get(Metric::CollectiveTime).unwrap();
    let reason = full.sources[&Metric::CollectiveTime.into()].unbounded.as_deref();
    assert!(reason.is_some_and(|it| it.contains("flowlets")), "{reason:?}");
    assert!(interval(&full, Metric::CollectiveTime)[0] <= exact);
}

#[test]
fn pauses_that_only_later_spans_had_are_not_sure() {
    let text = "seed = 151079
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, rate = '25Gbps' }
        nic = { rto = '1ms', cnp_priority = 3, recovery = 'selective-repeat' }
        reads = [{ servers = '6,3,7,12,31,8,13,21,17,27,15,2,1,29,4,24,10,18,20,11', clients = '25,30', count = 6, bytes = '64KiB', within = '70ms' }]
        background = [{ hosts = '17,27,15,2,1,29,4,24', load = 0.05, duration = '70ms', bytes = '2MB' }]
        jobs = [{ ranks = '9,0,28,14,6,3,7,12,31,8,13,21,17,27,15,2', model = { parameters = 4e6, layers = 4, hidden = 512, sequence = 256, experts = 16, experts_per_token = 2, expert_parameters = 3e6 }, parallelism = { expert = 8 }, routing = { imbalance = 3 }, compute = { forward = '3ms' }, iterations = 4 }]
        faults = [{ kind = 'slow_link', a = 'leaf-0', b = 'spine-0', rate = '2500Mbps', at = '4292us' }]
        span = '20ms'";
    let [packets, full] = [&[][..], &FULL[..2]].map(|it| run_under("dcqcn-paper", text, it));
    assert!(full.summary.seams().iter().filter(|it| it.longest_pause_ns > 0).count() > 1);
    for metric in [Metric::PauseFrames, Metric::LongestPause] {
        assert_eq!((packets.metrics.get(metric), interval(&full, metric)[0]), (Some(0.0), 0.0));
    }
}

#[test]
fn an_interval_allows_for_a_pause_that_outlasts_a_span() {
    let text = "seed = 154163
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4, rate = '25Gbps' }
        reads = [{ servers = '12,28,14,13,17,29,23,16,19,20,26,25', clients = '6,8', count = 12, bytes = '1MiB', every = '300us' }]
        packet.payload = '9000B'
        span = '200us'";
    let [packets, full] = both_of(text, &[]);
    assert!(
        Some(interval(&full, Metric::LongestPause)[1]) >= packets.metrics.get(Metric::LongestPause)
    );
}

#[test]
fn a_read_whose_ack_crosses_a_hand_over_keeps_the_time_of_its_delivery() {
    let text = "topology = { kind = 'star', hosts = 20 }
        writes = [{ servers = '0', clients = '1-16', in_turn = true, count = 16, bytes = '16MB' }]
        reads = [{ servers = '0', clients = '17-19', bytes = '16KiB', count = 400, within = '18ms' }]";
    let [packets, full] = [&[][..], &FULL].map(|it| run_under("pfc-only", text, it));
    assert!(full.summary.seams().len() > 4);
    let [exact, figure] = [packets, full].map(|it| it.metrics.get(Metric::ReadMax).unwrap());
    assert!((figure / exact - 1.0).abs() < 0.25, "{figure} for {exact}");
}

#[test]
fn no_span_ends_while_the_fluid_model_waits_for_a_timeout_after_an_outage() {
    let text = "topology = { kind = 'star', hosts = 4 }
        nic.rto = '8ms'
        reads = [{ tag = 'cut', servers = '1', clients = '0', bytes = '256KiB', start = '1ms' },
                 { servers = '3', clients = '2', bytes = '256KiB', count = 40, every = '500us' }]
        faults = [{ kind = 'isolate', a = 0, at = '1010us', for = '1ms' }]";
    let [fluid, full] = [&["engine=fluid"][..], &FULL].map(|it| run_under("dcqcn", text, it));
    let waited = fluid.metrics.get(MetricKey::of_load("cut", Metric::LastDelivery)).unwrap();
    assert!(waited > 8e6 && full.summary.seams().len() > 1);
    assert!(
        full.sampling().windows[0].until_ns as f64 > waited - 100e3,
        "{:?}",
        full.sampling().windows
    );
}

#[test]
fn the_senders_of_collectives_back_off_at_full_coverage_too() {
    let text = "topology = { kind = 'star', hosts = 16 }
        training = [{ ranks = 16, collective = 'gather', bytes = '16MB', iterations = 4, compute = '3ms' }]";
    let [packets, full] = [&[][..], &FULL].map(|it| run_under("dcqcn", text, it));
    assert!(full.summary.seams().len() > 1 && !packets.backed_off.is_empty());
    assert_eq!(full.backed_off, packets.backed_off);
}

//! Packets go on from the state that either engine hands over.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use fabric_engine::{CoreShare, RunControl, WindowEvent, run_window};
use fabric_fluid::Fluid;
use fabric_model::Experiment;
use fabric_model::hand_over::{HandOver, HostState};
use fabric_model::random::Random;
use fabric_model::record::{Ending, Event, Record};
use fabric_model::schemes::AnyScheme;
use fabric_model::units::{Duration, Time};
use fabric_model::workload::Message;
use fabric_scenario::{Request, Scenario};

use crate::experiment;

const SHORT: [&str; 4] =
    ["training.iterations=1", "reads.count=4", "reads.within=1ms", "background.duration=1ms"];

fn at(micros: u64) -> Time {
    Time::ZERO + Duration::from_micros(micros)
}

fn fluid_at(experiment: &Experiment, time: Time) -> HandOver {
    let mut fluid = Fluid::new(experiment).unwrap();
    fluid.advance(time, 1, &mut Vec::new());
    let mut state = fluid.snapshot();
    state.split_units(&experiment.fabric);
    state
}

fn packets(experiment: &Experiment, start: &HandOver, until: Time) -> (Vec<Record>, HandOver) {
    let control = RunControl { on_progress: &|_| {}, should_stop: &AtomicBool::new(false) };
    let threads = &CoreShare::fixed(1);
    let mut records = Vec::new();
    let end = run_window(experiment, start.clone(), start.now..until, threads, &control, |event| {
        if let WindowEvent::Records(batch) = event {
            records.extend(batch);
        }
    });
    (records, end.unwrap().state)
}

/// Returns the microseconds of pauses and the payload that was acknowledged, `from` a time on.
fn totals(records: &[Record], from: Time) -> [f64; 2] {
    let [mut paused, mut bytes] = [0.0; 2];
    for record in records.iter().filter(|record| record.at >= from) {
        match record.event {
            Event::PauseEnded { since, .. } => {
                paused += (record.at - since.max(from)).ratio(Duration::from_micros(1));
            }
            Event::Ended { message, ending: Ending::Acked, .. } => bytes += message.bytes.as_f64(),
            _ => {}
        }
    }
    [paused, bytes]
}

#[test]
fn every_scheme_finishes_the_load_that_the_fluid_model_hands_over() {
    for scheme in AnyScheme::all() {
        let sets = [&SHORT[..], &["nic.recovery=selective-repeat"]].concat();
        let experiment = experiment(scheme.name(), &sets);
        let start = fluid_at(&experiment, at(600));
        assert!(start.hosts.iter().flat_map(|host| &host.qps).any(|qp| !qp.messages.is_empty()));
        let (records, end) = packets(&experiment, &start, at(100_000));
        for host in &end.hosts {
            let is_sending = host.qps.iter().any(|qp| !qp.messages.is_empty());
            let progress = host.runner.progress(&experiment.fabric, is_sending);
            assert_eq!(progress.busy_hosts, 0, "{}", scheme.name());
        }
        let is_loss = |it: &Record| {
            matches!(it.event, Event::Dropped { .. } | Event::Ended { ending: Ending::Failed, .. })
        };
        assert!(!records.iter().any(is_loss), "{}", scheme.name());
    }
}

#[test]
fn a_window_that_has_warmed_up_agrees_with_the_run_that_was_not_interrupted() {
    let experiment = experiment("dcqcn", &["reads.within=3ms"]);
    let start = fluid_at(&experiment, Time::ZERO);
    let (whole, _) = packets(&experiment, &start, at(3000));
    let (_, middle) = packets(&experiment, &start, at(1000));
    let (handed, _) = packets(&experiment, &middle, at(3000));
    for (handed, whole) in totals(&handed, at(1200)).into_iter().zip(totals(&whole, at(1200))) {
        assert!(whole > 1000.0 && (0.85..1.15).contains(&(handed / whole)), "{handed} for {whole}");
    }
}

#[test]
fn a_link_that_failed_before_the_hand_over_is_down_and_routed_around() {
    let fault = "faults=[{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '10us' }]";
    let experiment = experiment("dcqcn", &[fault, "routing.reconvergence=100us", "nic.rto=1ms"]);
    let topology = &experiment.fabric.topology;
    let (records, _) = packets(&experiment, &fluid_at(&experiment, at(5000)), at(10_000));
    let sent_to = |spine: &str| {
        let sent = records.iter().find_map(|record| {
            let Event::PortTotals { port, totals } = &record.event else { return None };
            let ends = [record.node, topology.ports(record.node)[port.index()].peer];
            let is_link = ends.map(|it| topology.name(it).to_string()) == ["leaf-0", spine];
            is_link.then_some(totals.traffic.sent_packets)
        });
        sent.unwrap()
    };
    assert!(sent_to("spine-0") == 0 && sent_to("spine-1") > 0);
    assert!(!records.iter().any(|it| matches!(it.event, Event::Dropped { .. })));
}

#[test]
fn packets_send_the_bytes_that_a_dilated_ring_has_left() {
    let sets = [
        &SHORT[..],
        &[
            "nccl.max_nchannels=2",
            "nccl.buffsize=128KiB",
            "training.algorithm=ring",
            "nccl.proto=simple",
        ],
    ]
    .concat();
    let experiment = experiment("dctcp", &sets);
    let of_ring = |records: &[Record]| -> f64 {
        let messages = records.iter().filter_map(|record| match &record.event {
            Event::Ended { message, ending: Ending::Acked, .. } => Some(*message),
            Event::SlicesEnded(slices) => Some(slices.first),
            _ => None,
        });
        let is_of_ring = |it: &Message| experiment.tags[it.tag.0 as usize] == "training";
        messages.filter(is_of_ring).map(|message| message.bytes.as_f64()).sum()
    };
    for micros in [200, 400, 700, 1000] {
        let (mut fluid, mut before) = (Fluid::new(&experiment).unwrap(), Vec::new());
        fluid.advance(at(micros), 1, &mut before);
        before.extend(fluid.pending_records());
        let mut start = fluid.snapshot();
        let mut under_way = start.hosts.iter().flat_map(|it| &it.qps).flat_map(|it| &it.messages);
        assert!(under_way.any(|it| it.message.extra_latencies().is_some()));
        start.split_units(&experiment.fabric);
        let (after, _) = packets(&experiment, &start, at(100_000));
        // The slices that had arrived of unfinished units are in neither engine's records.
        let share = (of_ring(&before) + of_ring(&after)) / f64::from(14 * (8 << 20));
        assert!((0.96..=1.0).contains(&share), "{share} at {micros} µs");
    }
}

#[test]
fn packets_finish_the_joined_units_of_a_large_run_wherever_they_take_them_over() {
    let loads = [
        "collective = 'all-to-all', bytes = '60MB'",
        "algorithm = 'ring', bytes = '20MB'",
        "algorithm = 'ring', bytes = '3MB'",
    ];
    for (load, scheme) in loads.into_iter().zip(["dcqcn", "hpcc", "dcqcn"]) {
        let text = format!(
            "fluid_steps = 'long'
             servers = {{ count = 4, gpus = 2 }}
             topology = {{ kind = 'multi-plane', planes = 2, servers_per_leaf = 2, rate = '200Gbps' }}
             nccl = {{ proto = 'simple', buffsize = '128KiB', min_nchannels = 4, max_nchannels = 4, ib_qps_per_connection = 2 }}
             training = [{{ ranks = 'all', iterations = 2, {load} }}]"
        );
        let request =
            Request { text: Some(text), schemes: vec![scheme.to_owned()], ..Request::default() };
        let experiment = Scenario::load(&request).unwrap().build(scheme, 1).unwrap();
        let on_network = |records: &[Record]| -> f64 {
            let messages = records.iter().filter_map(|record| match &record.event {
                Event::Ended { message, ending: Ending::Acked, .. } => {
                    Some((record.node, *message))
                }
                Event::SlicesEnded(slices) => Some((record.node, slices.first)),
                _ => None,
            });
            let crosses =
                |(src, it): &(_, Message)| !experiment.fabric.topology.share_domain(*src, it.dst);
            messages.filter(crosses).map(|it| it.1.bytes.as_f64()).sum()
        };
        let whole =
            on_network(&packets(&experiment, &fluid_at(&experiment, Time::ZERO), at(100_000)).0);
        for micros in [100, 200, 300] {
            let (mut fluid, mut before) = (Fluid::new(&experiment).unwrap(), Vec::new());
            fluid.advance(at(micros), 1, &mut before);
            before.extend(fluid.pending_records());
            let (after, end) =
                packets(&experiment, &fluid_at(&experiment, at(micros)), at(100_000));
            let is_done =
                |it: &HostState| it.runner.progress(&experiment.fabric, false).busy_hosts == 0;
            assert!(end.hosts.iter().all(is_done), "{load} at {micros} µs");
            // The slices that had arrived of unfinished units are in neither engine's records.
            let share = (on_network(&before) + on_network(&after)) / whole;
            assert!((0.85..=1.0).contains(&share), "{share} of {load} at {micros} µs");
        }
    }
}

#[test]
fn messages_that_took_turns_on_a_qp_begin_in_the_order_of_their_numbers() {
    let job = |tag: &str, bytes: &str, compute: &str| {
        format!(
            "{{ tag = '{tag}', ranks = '0,8,16,24', collective = 'all-to-all', bytes = '{bytes}', \
             iterations = 20, compute = '{compute}' }}"
        )
    };
    let jobs =
        format!("training=[{}, {}]", job("long", "64MiB", "0us"), job("short", "64KiB", "50us"));
    let experiment = experiment("hpcc", &[&SHORT[1..], &[&jobs]].concat());
    let mut overtaken = 0;
    for micros in (100..900).step_by(100) {
        let start = fluid_at(&experiment, at(micros));
        let qps = start.hosts.iter().flat_map(|host| &host.qps);
        overtaken += qps.filter(|qp| !qp.messages.is_sorted_by_key(|it| it.posted_at)).count();
        let (records, _) = packets(&experiment, &start, at(micros + 100));
        let mut starts = BTreeMap::<_, BTreeMap<_, _>>::new();
        for record in records {
            if let Event::Ended { posting: Some(posting), .. } = record.event {
                let of_qp = starts.entry((record.node, posting.qp)).or_default();
                of_qp.insert(posting.sequence, posting.start);
            }
        }
        assert!(starts.values().all(|it| it.values().is_sorted()), "at {micros} µs");
    }
    assert!(overtaken > 0);
}

/// Returns a scheme, and a small scenario whose collective is joined in long steps.
fn drawn_with_joined_units(seed: u64) -> (&'static str, String) {
    let mut random = Random::new(seed, "joined units", 0);
    let mut one_of = |choices: &[&'static str]| choices[random.below(choices.len())];
    let text = format!(
        "seed = {seed}
         servers = {{ count = 4, gpus = {} }}
         topology = {{ {}, servers_per_leaf = 2, spines = 2, rate = '200Gbps' }}
         nccl = {{ proto = 'simple', buffsize = '64KiB', rto = '1ms', min_nchannels = 4, max_nchannels = 4, {} }}
         training = [{{ ranks = 'all', iterations = 2, {} }}]
         faults = [{}]
         {}",
        one_of(&["1", "2", "4"]),
        one_of(&["kind = 'rail-optimised'", "kind = 'multi-plane', planes = 2"]),
        one_of(&["ib_qps_per_connection = 1", "ib_qps_per_connection = 3", "pxn_disable = true"]),
        one_of(&["collective = 'all-to-all', bytes = '9000001B'", "algorithm = 'ring', bytes = '7000003B'"]),
        one_of(&[
            "",
            "{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '130us', for = '300us' }",
            "{ kind = 'link_down', a = 0, b = 'leaf-0', at = '130us', for = '100us' }",
            "{ kind = 'bit_errors', a = 0, b = 'leaf-0', ber = 3e-8, at = '50us' }",
            "{ kind = 'crash', a = 'leaf-0', at = '130us' }",
            "{ kind = 'isolate', a = 1, at = '130us', for = '200us' }",
        ]),
        one_of(&[
            "",
            "nic.recovery = 'selective-repeat'\nrouting.balance = 'adaptive-packet'",
            "nic = { recovery = 'selective-repeat', path_selection = 'reps' }\npriorities.lossless = []\nswitch.trimming.enabled = true",
        ]),
    );
    (one_of(&["dcqcn", "hpcc", "nscc", "swift", "credit"]), text)
}

#[test]
fn drawn_joined_units_end_in_the_fluid_model_and_after_a_hand_over() {
    let mut ran = 0;
    for seed in 0..60 {
        let (scheme, text) = drawn_with_joined_units(seed);
        let build = |steps: &str| {
            let (schemes, sets) = (vec![scheme.to_owned()], vec![format!("fluid_steps={steps}")]);
            let request = Request { text: Some(text.clone()), schemes, sets, ..Request::default() };
            Scenario::load(&request).ok()?.build(scheme, seed).ok()
        };
        // Some schemes cannot be sprayed.
        let Some((joined, plain)) = build("long").zip(build("short")) else { continue };
        ran += 1;
        let [of_joined, of_plain] = [&joined, &plain].map(|experiment| {
            let (mut fluid, mut records) = (Fluid::new(experiment).unwrap(), Vec::new());
            fluid.advance(Time::NEVER, 1, &mut records);
            assert_eq!(fluid.progress().busy_hosts, 0, "{scheme}: {text}");
            fluid.finish(&mut records);
            records.iter().try_fold((0, 0), |(slices, bytes), record| match &record.event {
                Event::SlicesEnded(it) => Some((slices + it.count, bytes + it.first.bytes.0)),
                Event::Ended { message, ending: Ending::Acked, .. } => {
                    Some((slices + 1, bytes + message.bytes.0))
                }
                Event::Ended { .. } => None,
                _ => Some((slices, bytes)),
            })
        });
        assert!(of_joined.zip(of_plain).is_none_or(|(a, b)| a == b), "{scheme}: {text}");
        let (_, end) = packets(&joined, &fluid_at(&joined, at(100 + seed % 3 * 100)), at(300_000));
        let is_done = |it: &HostState| it.runner.progress(&joined.fabric, false).busy_hosts == 0;
        assert!(end.hosts.iter().all(is_done), "{scheme}: {text}");
    }
    assert!(ran > 40, "{ran}");
}

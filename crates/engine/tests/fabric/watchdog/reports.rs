//! Which cycles of pauses are reported as deadlocks, and what it costs to find that out.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_engine::{CheckpointFolder, Checkpoints, Placement, RunControl, RunOutput};
use fabric_model::Experiment;
use fabric_model::ids::{NodeId, Priority};
use fabric_model::record::{self, Event, PausedPort, Record, WatchdogStep};
use fabric_model::units::{Duration, Time};
use fabric_records::{Incident, PauseRow, Run, RunWriter, Summary, WatchdogRow};

use super::{crowded_ring, cycle_with_slow_receivers, looping_clos};
use crate::deadlock::ring;
use crate::harness::{Setup, assert_within, flow};

fn locks_unwatched(setup: &Setup) -> bool {
    !setup.clone().set("watchdog.action", "off").run().summary().cycle.is_empty()
}

/// Returns the number of barriers of a run that is never idle. Progress is reported at each, and at each
/// barrier of a replay or a copy.
fn barriers(summary: &Summary) -> u64 {
    summary.simulated_time_ns / 100_000 + 1
}

/// Returns whether a whole run locks under a watchdog that only probes. Probes take time on links, so a
/// run without any watchdog may take another course. This one takes the same until the watchdog acts.
fn locks_unhelped(setup: &Setup) -> bool {
    let mut experiment = setup.experiment();
    experiment.fabric.settings.watchdog.is_passive = true;
    // Its pauses outlast the bound, for which the run must not be refused.
    experiment.fabric.promised_bound = Duration::from_millis(1_000_000);
    let control = RunControl { on_progress: &|_| {}, should_stop: &AtomicBool::new(false) };
    let (summary, _) = written(&experiment, |output| {
        fabric_engine::run(&experiment, &Placement::Threads(1), output, &control).unwrap();
    });
    !summary.cycle.is_empty()
}

/// Checks that each watchdog reports a deadlock on exactly those `seeds` that lock without its help.
#[track_caller]
fn assert_reported_if_locked(setup: impl Fn(u64) -> Setup, seeds: std::ops::Range<u64>) {
    let runs = seeds.flat_map(|seed| [(seed, "drop"), (seed, "lossless")]);
    let locked = runs.filter(|&(seed, action)| {
        let setup = setup(seed).set("watchdog.action", action);
        let (is_locked, rows) = (locks_unhelped(&setup), setup.run().rows::<WatchdogRow>());
        let pauses = |incident| {
            let rows = rows.iter().filter(|row| row.incident == incident);
            BTreeSet::from_iter(rows.map(|it| (it.node, it.port, it.priority, it.paused_since_ns)))
        };
        let deadlocks = pauses(Incident::Deadlock);
        assert_eq!(!deadlocks.is_empty(), is_locked, "seed {seed} under {action}");
        assert!(deadlocks.is_disjoint(&pauses(Incident::Storm)), "seed {seed} under {action}");
        // A run that has no watchdog at all may differ only if it parted before the watchdog first acted.
        if locks_unwatched(&setup) != is_locked {
            let first_act_ns = rows.iter().map(|row| row.at_ns).min().unwrap_or(u64::MAX);
            let early_pauses = |setup: Setup| {
                let pauses = setup.run().rows::<PauseRow>().into_iter();
                let early = pauses.filter(|pause| pause.from_ns < first_act_ns);
                BTreeSet::from_iter(early.map(|it| (it.from_ns, it.node, it.port, it.priority)))
            };
            let unwatched = setup.clone().set("watchdog.action", "off");
            assert!(early_pauses(unwatched) != early_pauses(setup), "seed {seed} under {action}");
        }
        is_locked
    });
    assert!(locked.count() > 0);
}

#[test]
fn a_cycle_that_moving_traffic_keeps_paused_until_it_locks_is_a_deadlock() {
    let setup = |seed| {
        crowded_ring(seed)
            .set("switch.alpha", 0.125)
            .set("switch.buffer", "1MB")
            .set("nic.slow_receivers", "[{ hosts = [0, 1], rate = '2Gbps' }]")
            .set("watchdog.bound", "11938us")
    };
    assert_reported_if_locked(setup, 142..147);
}

#[test]
fn a_cycle_that_waits_for_a_queue_which_moves_once_more_is_a_deadlock() {
    let names = |kind, count| Vec::from_iter((0..count).map(|it| format!("{kind}{it}")));
    let to_host = |(host, switch)| format!("{{ a = 'h{host}', b = 's{switch}' }}");
    let onwards = |it| format!("{{ a = 's{it}', b = 's{}' }}", (it + 1) % 6);
    let cables = ((0..18).map(|host| to_host((host, host % 6))))
        .chain([0, 0, 1, 1, 2, 2, 3, 3, 4, 5].map(onwards))
        .chain([(16, 0), (17, 2)].map(to_host));
    let (hosts, switches, cables) =
        (names('h', 18), names('s', 6), Vec::from_iter(cables).join(", "));
    let ring = Setup::new(&format!(
        "priorities.lossless = [3, 4]
        switch = {{ buffer = '8MB', alpha = 0.02 }}
        nic.slow_receivers = [{{ hosts = [0], rate = '1Gbps' }}]
        topology.kind = 'cables'
        topology.rate = '400Gbps'
        topology.delay = '10ns'
        topology.devices = [
            {{ role = 'host', names = {hosts:?} }},
            {{ role = 'switch', names = {switches:?} }},
        ]
        topology.cables = [{cables}]
        background = [
            {{ hosts = 'all', duration = '60us', load = 0.95, priority = 3, bytes = '300kB' }},
            {{ hosts = 'all', duration = '30us', load = 0.95, priority = 4, bytes = '120kB' }},
        ]"
    ));
    assert_reported_if_locked(|seed| ring.clone().set("seed", seed), 563..568);
}

#[test]
fn a_deadlock_counts_although_an_early_release_keeps_its_cycle_from_forming() {
    let onwards = (0..5).map(|it| (10 + it, 10 + (it + 1) % 5));
    let links = onwards.chain((0..10).map(|host| (host, 10 + host / 2)));
    let ring =
        Setup::graph(10, 5, &Vec::from_iter(links.map(|(a, b)| format!("{a} {b} 100Gbps 1us"))))
            .scheme("dcqcn")
            .set("switch.buffer", "600kB")
            .set("nic.slow_receivers", "[{ hosts = [2, 4], rate = '500Mbps' }]")
            .load("background", "hosts = 'all', duration = '600us', load = 0.5, bytes = '512KiB'");
    let setup = |seed| ring.clone().set("seed", seed);
    // About one seed in a hundred locks only without the watchdog.
    for seed in if crate::PROFILE.is_some() { [88, 164] } else { [321, 725] } {
        assert!(locks_unwatched(&setup(seed)), "seed {seed}");
        let rows = setup(seed).run().rows::<WatchdogRow>();
        let deadlock = rows.iter().find(|it| it.incident == Incident::Deadlock).unwrap();
        assert_eq!(deadlock.paused_since_ns, deadlock.at_ns, "seed {seed}");
    }
}

#[test]
fn a_deadlock_counts_although_its_senders_give_up_before_the_first_probe() {
    let impatient = ring().set("nic.give_up_after", "20ms").set("nic.waits_while_answered", false);
    let dropping = impatient.set("watchdog.action", "drop");
    let results = dropping.set("watchdog.detection_time", "200ms").run();
    assert_within(results.summary().simulated_time_ns, ..50_000_000);
    assert_eq!(results.summary().watchdog.deadlocks, 1);
}

#[test]
fn a_deadlock_counts_although_a_later_fault_would_have_flushed_it() {
    // The lossy traffic keeps the fabric from standing still until after the cut.
    let elsewhere = "hosts = '0-1', bytes = '64B', load = 0.001, duration = '30ms', priority = 1";
    let setup = (ring().load("background", elsewhere).set("routing.reconvergence", 0))
        .load("faults", "kind = 'link_down', a = 9, b = 10, at = '20ms'");
    assert!(!locks_unwatched(&setup));
    let rows = setup.run().rows::<WatchdogRow>();
    assert!(rows.iter().any(|row| row.incident == Incident::Deadlock && row.at_ns < 3_000_000));
}

#[test]
fn a_deadlock_counts_although_a_link_is_repaired_only_long_after_the_run() {
    let cut = "[{ kind = 'link_down', a = 16, b = 21, at = '10us', for = '200s' }]";
    let setup = looping_clos().set("faults", cut);
    assert!(locks_unwatched(&setup));
    assert_eq!(setup.run().rows::<WatchdogRow>(), looping_clos().run().rows::<WatchdogRow>());
    assert_within(setup.run().summary().watchdog.deadlocks, 1..);
}

/// Returns a run with a cycle that ends by itself.
fn slow_cycle() -> Setup {
    let has_slow_cycle = |setup: &Setup| {
        let rows = setup.run().rows::<WatchdogRow>();
        !locks_unwatched(setup) && rows.iter().any(|row| row.incident == Incident::SlowCycle)
    };
    (1..=20).map(|seed| cycle_with_slow_receivers(seed, "1Gbps")).find(has_slow_cycle).unwrap()
}

#[test]
fn a_cycle_that_ends_by_itself_does_not_hide_the_deadlock_of_a_later_fault() {
    let cut = |a, b, at| format!("{{ kind = 'link_down', a = '{a}', b = '{b}', at = '{at}' }}");
    let cuts = [
        ("leaf-0", "spine-0", "0us"),
        ("leaf-1", "spine-1", "0us"),
        ("leaf-3", "spine-0", "500010us"),
    ];
    let later = (0..6).map(|src| flow(src, 6 + src % 2, 20_000_000).start_ns(500_000_000));
    let setup = (slow_cycle().flows(later))
        .set("faults", format!("[{}]", cuts.map(|(a, b, at)| cut(a, b, at)).join(", ")))
        .set("routing.reconvergence", "1ms");
    assert!(locks_unwatched(&setup));
    let rows = setup.run().rows::<WatchdogRow>();
    let times =
        |incident| rows.iter().filter(move |row| row.incident == incident).map(|row| row.at_ns);
    assert_within(times(Incident::SlowCycle).min().unwrap(), ..500_000_000);
    assert_within(times(Incident::Deadlock).min().unwrap(), 500_000_000..);
}

#[test]
fn a_cycle_that_only_waits_for_hosts_that_have_hung_is_no_deadlock() {
    let setup = slow_cycle();
    let rows = setup.run().rows::<WatchdogRow>();
    let at_ns = rows.iter().find(|row| row.incident == Incident::SlowCycle).unwrap().at_ns - 1_000;
    let hung_for = |duration| {
        let faults = format!(
            "[{{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '0us' }}, \
              {{ kind = 'link_down', a = 'leaf-1', b = 'spine-1', at = '0us' }}, \
              {{ kind = 'pause_storm', a = 0, at = '{at_ns}ns', for = '{duration}' }}, \
              {{ kind = 'pause_storm', a = 2, at = '{at_ns}ns', for = '{duration}' }}]"
        );
        setup.clone().set("faults", faults)
    };
    assert!(locks_unwatched(&hung_for("none")));
    for action in ["lossless", "drop"] {
        for duration in ["none", "100ms"] {
            let setup = hung_for(duration).set("watchdog.action", action);
            let (rows, case) = (setup.run().rows::<WatchdogRow>(), (action, duration));
            assert!(rows.iter().any(|row| row.incident == Incident::SlowCycle), "{case:?}");
            assert!(rows.iter().all(|row| row.incident != Incident::Deadlock), "{case:?}");
        }
    }
}

#[test]
fn a_run_whose_routes_cannot_form_a_cycle_is_not_simulated_again() {
    // Each rack sends to a slow host in the other, so the links between them are paused in a circle.
    let setup = Setup::clos("hosts_per_leaf = 4, leaves = 2, spines = 2, leaf_uplinks = 2")
        .load("nic.slow_receivers", "hosts = [0, 4], rate = '5Gbps'")
        .set("switch.xoff", "100kB")
        .set("routing.balance", "spray")
        .set("nic.recovery", "selective-repeat")
        .set("watchdog.bound", "300us")
        .flows([1, 2, 3, 5, 6, 7].map(|src| flow(src, 4 - src / 4 * 4, 1_000_000)));
    let results = setup.deliver();
    assert!(results.rows::<WatchdogRow>().iter().any(|row| row.node >= 10), "no spine has acted");
    assert_eq!(setup.progress().len() as u64, barriers(results.summary()));

    // No switch makes a detour for these faults.
    for fault in [
        "kind = 'link_down', a = 1, b = 'leaf-0'",
        "kind = 'slow_link', a = 'leaf-0', b = 'spine-0', rate = '50Gbps'",
    ] {
        let setup = setup.clone().load("faults", &format!("{fault}, at = '0us', for = '10us'"));
        assert_within(setup.progress().len() as u64, ..=barriers(setup.deliver().summary()));
    }
}

#[test]
fn a_run_with_very_many_deadlocks_tests_only_the_first_and_still_counts_them_all() {
    // A copy goes on for as long as this traffic does, so a copy for each would take the square of the run.
    let elsewhere = "hosts = '0-1', bytes = '64B', load = 0.001, duration = '100ms', priority = 1";
    let onwards = (0..7).map(|host| format!("{host},{},100000000,0\n", (host + 3) % 7));
    let setup = (ring().set("watchdog.bound", "200us").load("background", elsewhere))
        .file("flows.csv", format!("src,dst,bytes,start_ns\n{}", String::from_iter(onwards)));
    let results = setup.run();
    assert_within(results.summary().watchdog.deadlocks, 50..);
    let barriers = barriers(results.summary());
    assert_within(setup.progress().len() as u64, barriers + 1..barriers * 20);
}

/// Runs `experiment` with checkpoints, and stops it after so many `barriers`.
fn run_for(
    experiment: &Experiment,
    barriers: usize,
    checkpoints: &CheckpointFolder,
) -> (Summary, Vec<WatchdogRow>) {
    let (should_stop, seen) = (&AtomicBool::new(false), Cell::new(0));
    let on_progress =
        &|_| should_stop.store(seen.replace(seen.get() + 1) >= barriers, Ordering::Relaxed);
    let checkpoints = Checkpoints { store: checkpoints, key: "test", interval: None };
    written(experiment, |output| {
        let (placement, control) = (Placement::Threads(2), RunControl { on_progress, should_stop });
        fabric_engine::run_with_checkpoints(experiment, &placement, output, &control, checkpoints)
            .unwrap();
    })
}

/// Returns the summary and the `watchdog` table that `write` leaves in a run folder.
fn written(experiment: &Experiment, write: impl FnOnce(RunOutput)) -> (Summary, Vec<WatchdogRow>) {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path().join("run");
    let summary = fabric_engine::initial_summary(experiment, "test", "pfc-only");
    write(RunOutput { writer: RunWriter::create(&dir, &summary, "").unwrap(), summary });
    let run = Run::open(&dir).unwrap();
    let rows = run.rows().unwrap().map(Result::unwrap).collect();
    (run.summary, rows)
}

#[test]
fn a_run_that_is_stopped_at_any_time_and_resumed_reports_the_same_cycles() {
    for setup in [looping_clos(), slow_cycle()] {
        let (expected, barriers) = (setup.run().rows::<WatchdogRow>(), setup.progress().len());
        // The last stop falls in the copy.
        for stop in [barriers / 8, barriers / 3, barriers / 2, barriers - 1] {
            let (experiment, folder) = (setup.experiment(), tempfile::tempdir().unwrap());
            let checkpoints = CheckpointFolder::of(folder.path());
            let (stopped, rows) = run_for(&experiment, stop, &checkpoints);
            // No copy has ended, so nothing shows that a cycle is harmless.
            assert!(rows.iter().all(|row| row.incident != Incident::SlowCycle), "after {stop}");
            assert!(stopped.watchdog.untested_cycles > 0 || stop < barriers - 1);
            assert_eq!(
                (stopped.reason.as_deref(), stopped.watchdog.deadlocks),
                (Some("interrupted"), 0)
            );
            assert_eq!(run_for(&experiment, usize::MAX, &checkpoints).1, expected, "after {stop}");
        }
    }
}

#[test]
fn a_fabric_that_cannot_be_copied_reports_the_cycles_that_a_probe_or_a_release_breaks() {
    let experiment = ring().experiment();
    let (priority, time) = (Priority::ROCE, |micros| Time::ZERO + Duration::from_micros(micros));
    let onwards = |step: u32| {
        let (node, next, topology) =
            (NodeId(7 + step), NodeId(7 + (step + 1) % 7), &experiment.fabric.topology);
        let port =
            topology.port_ids(node).find(|port| topology.ports(node)[port.index()].peer == next);
        PausedPort { node, port: port.unwrap(), since: time(10) }
    };
    let ports = Vec::from_iter((0..7).map(onwards));
    let probe =
        Event::Watchdog { incident: record::Incident::Deadlock, priority, ports: ports.clone() };
    let step = WatchdogStep::TimedXon;
    let release = Event::WatchdogActed { step, port: ports[0].port, priority, since: time(10) };
    for (event, paused, expected) in [
        (probe, 7, Some(Incident::Deadlock)),
        (release.clone(), 7, Some(Incident::UntestedCycle)),
        (release, 6, None),
    ] {
        let ended = ports[..paused].iter().map(|&PausedPort { node, port, since }| Record {
            at: time(30),
            node,
            event: Event::PauseEnded { port, priority, since },
        });
        let records = ended.chain([Record { at: time(20), node: ports[0].node, event }]).collect();
        let (_, rows) = written(&experiment, |output| {
            fabric_engine::write_records(&experiment, records, output).unwrap();
        });
        let found = rows.iter().map(|row| row.incident).filter(|&it| it != Incident::TimedXon);
        assert_eq!(Vec::from_iter(found), expected.map_or(vec![], |it| vec![it; 7]));
    }
}

#[test]
fn a_fault_of_any_kind_that_comes_after_a_deadlock_leaves_its_report_as_it_is() {
    let job = "ranks = '12-15', iterations = 20, compute.forward = '100us', \
               model = { parameters = 1e5, layers = 2, hidden = 64, sequence = 64 }";
    let first_deadlock = |later: &str| {
        let cut = "{ kind = 'link_down', a = 16, b = 21, at = '10us' }";
        let setup = looping_clos().load("jobs", job).set("faults", format!("[{cut}, {later}]"));
        let results = setup.run();
        assert_eq!(results.summary().reason, None, "{:?}", results.summary().diagnosis);
        let rows = results.rows::<WatchdogRow>().into_iter();
        let mut deadlocks = rows.filter(|it| it.incident == Incident::Deadlock);
        deadlocks.next().map(|it| (it.at_ns, it.node, it.port))
    };
    let expected = first_deadlock("");
    assert_within(expected.unwrap().0, ..3_500_000);
    for fault in [
        "kind = 'crash', a = 12",
        "kind = 'freeze', a = 12",
        "kind = 'slow_receiver', a = 12, rate = '1Gbps', for = '1ms'",
        "kind = 'slow_sender', a = 12, rate = '1Gbps', for = '1ms'",
        "kind = 'slow_link', a = 17, b = 21, rate = '10Gbps', for = '1ms'",
        "kind = 'bit_errors', a = 17, b = 21, ber = 1e-3, for = '1ms'",
    ] {
        assert_eq!(first_deadlock(&format!("{{ {fault}, at = '3500us' }}")), expected, "{fault}");
    }
}

#[test]
fn a_cycle_that_only_the_lossless_watchdogs_releases_have_closed_is_no_deadlock() {
    let mut cycles = 0;
    for latency in ["695ns", "700ns", "705ns"] {
        let setup = Setup::new(include_str!("released-ring.toml")).set("switch.latency", latency);
        let watchdog = setup.run().summary().watchdog;
        assert_eq!(watchdog.deadlocks > 0, locks_unwatched(&setup), "{latency}");
        cycles += u64::from(watchdog.deadlocks == 0 && watchdog.escapes > 0);
    }
    assert!(cycles > 0 || crate::PROFILE.is_some());
}

#[test]
fn faults_between_harmless_cycles_do_not_have_the_run_repeated_for_each() {
    // This traffic gives the long time before the cycles its barriers.
    let early = "{ hosts = '4-5', bytes = '64B', load = 0.0001, duration = '300ms', priority = 1 }";
    let burst = |it| {
        let keys = "hosts = '0,1,3,4,6,7,9,10', duration = '300us', load = 0.9, bytes = '128KiB'";
        format!("{{ {keys}, start = '{}ms', tag = 'b{it}' }}", 300 + 45 * it)
    };
    let bursts = Vec::from_iter((0..6).map(burst)).join(", ");
    let cuts = "{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '0us' }, \
                { kind = 'link_down', a = 'leaf-1', b = 'spine-1', at = '0us' }";
    let with = |seed: u64, blips: &str| {
        cycle_with_slow_receivers(seed, "1Gbps")
            .set("topology.hosts_per_leaf", 3)
            .set("nic.slow_receivers", "[{ hosts = [0, 3], rate = '1Gbps' }]")
            .set("watchdog.bound", "1ms")
            .set("background", format!("[{early}, {bursts}]"))
            .set("faults", format!("[{cuts}, {blips}]"))
    };
    // Counts the bursts that have slow cycles, if there is no other kind.
    let slow_cycles = |setup: &Setup| {
        let results = setup.run();
        let watchdog = results.summary().watchdog;
        let rows = results.rows::<WatchdogRow>().into_iter();
        let slow = rows.filter(|it| it.incident == Incident::SlowCycle);
        let bursts = BTreeSet::from_iter(slow.map(|it| (it.at_ns / 1_000_000 - 300) / 45));
        (watchdog.deadlocks + watchdog.untested_cycles == 0).then_some(bursts.len())
    };
    let seed = (1..=20).find(|&seed| slow_cycles(&with(seed, "")) >= Some(4)).unwrap();
    let usual = with(seed, "").progress().len();
    // Host 11 has no traffic, so none of these changes the cycles.
    for fault in [
        "kind = 'slow_sender', a = 11, rate = '50Gbps'",
        "kind = 'slow_receiver', a = 11, rate = '50Gbps'",
        "kind = 'slow_link', a = 11, b = 'leaf-3', rate = '50Gbps'",
        "kind = 'bit_errors', a = 11, b = 'leaf-3', ber = 1e-9",
        "kind = 'link_down', a = 11, b = 'leaf-3'",
        "kind = 'freeze', a = 11",
        "kind = 'crash', a = 11",
    ] {
        let blips = format!("{{ {fault}, at = '300ms', for = '1us', times = 27, every = '10ms' }}");
        let setup = with(seed, &blips);
        assert!(slow_cycles(&setup) >= Some(4), "{fault}");
        // The one repeat has to reach the last burst, which adds up to 2,700 barriers. Each other would add 3,000.
        let barriers = setup.progress().len();
        assert!(barriers < usual + 5_000, "{fault}: {barriers}, against {usual}");
    }
}

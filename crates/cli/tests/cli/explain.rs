//! Explanations of causes that were planted, and the verdict as the command gives it.

use std::collections::BTreeMap;

use fabric_explain::{
    Episode, Explanation, InactivityReason, MessageTrace, PauseTrigger, TrafficKind,
};
use fabric_measure::{Setup, Traffic};
use fabric_records::{PortRow, Records, Run};
use fabric_verdict::Comparison;
use serde_json::Value;

use crate::harness::{INCAST, TestDir};

/// 32 hosts in two pods. The leaves are 32 to 35, with eight hosts each.
const CLOS: &str = r#"schemes = ["pfc-only"]
[topology]
kind = "clos"
hosts_per_leaf = 8
leaves = 4
spines = 4
core = 4
pods = 2
[switch]
buffer = "8MB"
queue_limit = "300kB"
"#;

/// Runs a scenario under one scheme, and opens the run.
fn run(test_dir: &TestDir, args: &str) -> Run {
    test_dir.call(&format!("run scenario.toml --out out {args}"));
    Run::find(&test_dir.path("out")).unwrap().remove(0)
}

fn explained(test_dir: &TestDir, args: &str) -> Explanation {
    let mut comparison = Comparison::of(&[run(test_dir, args)]).unwrap();
    comparison.variants.remove(0).seeds.remove(0).explanation.unwrap()
}

/// The worst episode, which must hold nine tenths of all time paused.
#[track_caller]
fn main_episode(explanation: &Explanation) -> &Episode {
    let worst = &explanation.episodes[0];
    assert!(10 * worst.paused_ns > 9 * explanation.paused_ns, "{}", explanation.text(""));
    worst
}

fn read(servers: &str, client: u32, tag: &str) -> String {
    format!(
        "[[reads]]\nservers = \"{servers}\"\nclients = \"{client}\"\nbytes = \"1MB\"\ntag = \"{tag}\"\n"
    )
}

#[test]
fn the_victim_scenario_is_traced_to_host_0_and_only_victims_are_named() {
    let test_dir = TestDir::with_scenario(include_str!("../../../../scenarios/victim.toml"));
    test_dir.write("victim.csv", include_str!("../../../../scenarios/victim.csv"));
    let explanation = explained(&test_dir, "--scheme pfc-only");
    let episode = main_episode(&explanation);
    assert_eq!((episode.cause, episode.origin.peer), (PauseTrigger::Overload, 0));
    let [culprit] = &episode.culprits[..] else { panic!("{:?}", episode.culprits) };
    assert!(culprit.senders.iter().copied().eq(512..960));
    assert_eq!(episode.ports_by_tier().len(), 4);
    assert_eq!(Vec::from_iter(episode.victims.iter().map(|victim| &*victim.tag)), ["victim"]);
    assert_eq!(explanation.inaction, Some(InactivityReason::NoBackoff));

    // Each victim is followed by its control.
    let victim = explanation.slowest[&TrafficKind::Other].message.id;
    let args = format!("explain out --message {victim}");
    test_dir.call(&args).exits(0).prints("`victim`").prints("mostly because of leaf-0 port");
    let run = &Run::find(&test_dir.path("out")).unwrap()[0];
    let control = MessageTrace::of_message(run, victim + 1).unwrap().unwrap();
    assert_eq!(Vec::from_iter(control.hops.iter().map(|hop| hop.paused_ns)), [0; 6]);
}

#[test]
fn two_incasts_on_one_switch_are_told_apart_by_their_paths() {
    let star = INCAST[..INCAST.find("[[reads]]").unwrap()].replace("hosts = 9", "hosts = 18");
    let test_dir =
        TestDir::with_scenario(&(star + &read("2-13", 0, "wide") + &read("14-17", 1, "narrow")));
    let episodes = explained(&test_dir, "--scheme pfc-only").episodes;
    assert_eq!(episodes.len(), 2);
    for (episode, (client, servers)) in episodes.iter().zip([(0, 2..14), (1, 14..18)]) {
        let mut paused: Vec<_> = episode.ports.iter().map(|paused| paused.port.node).collect();
        paused.sort_unstable();
        assert_eq!((episode.origin.peer, paused), (client, servers.collect()));
        assert_eq!(episode.victims, []);
    }
}

#[test]
fn a_narrow_uplink_is_blamed_although_no_receiver_is_overloaded() {
    let narrow = CLOS.replace("spines = 4", "spines = 2\nleaf_uplinks = 1");
    let test_dir = TestDir::with_scenario(&narrow);
    let flows = (0..8).map(|host| format!("{host},{},1000000,0\n", host + 8));
    test_dir.write("flows.csv", "src,dst,bytes,start_ns\n".to_owned() + &flows.collect::<String>());
    let explanation = explained(&test_dir, "--flows flows.csv");
    let episode = main_episode(&explanation);
    assert_eq!((episode.origin.node, episode.origin.peer), (32, 36));
    assert_eq!(episode.culprits[0].receivers.len(), 8);
}

#[test]
fn a_slow_receiver_and_a_storm_are_not_blamed_on_the_senders() {
    let slow = "[[nic.slow_receivers]]\nhosts = \"0\"\nrate = \"10Gbps\"\n";
    let storm = "[[faults]]\nkind = \"pause_storm\"\na = 0\nat = \"1us\"\nfor = \"2ms\"\n";
    for (planted, cause) in [(slow, PauseTrigger::SlowReceiver), (storm, PauseTrigger::Storm)] {
        let test_dir = TestDir::with_scenario(&[CLOS, planted, &read("16-17", 0, "read")].concat());
        let explanation = explained(&test_dir, "--set reads.bytes=4MB");
        let episode = main_episode(&explanation);
        assert_eq!((episode.cause, episode.origin.peer), (cause, 0));
    }
}

#[test]
fn the_pause_storm_scenario_is_traced_to_the_hung_nic_and_names_the_bystanders() {
    let test_dir = TestDir::with_scenario(include_str!("../../../../scenarios/pause-storm.toml"));
    let explanation = explained(&test_dir, "--scheme dcqcn");
    let episode = main_episode(&explanation);
    assert_eq!((episode.cause, episode.origin.peer), (PauseTrigger::Storm, 0));
    assert_eq!(&*episode.victims[0].tag, "bystander");
    test_dir.call("explain out").exits(0).prints("left 16 messages undelivered");
}

#[test]
fn a_deadlock_is_blamed_on_its_cycle_and_the_cut_link_and_fails_the_scheme() {
    for action in ["lossless", "off"] {
        let test_dir = TestDir::with_scenario(include_str!("../../../../scenarios/deadlock.toml"));
        let explanation = explained(&test_dir, &format!("--set watchdog.action={action}"));
        // The reads are incasts too, but only the deadlock may be said to last.
        let (deadlocks, others): (Vec<_>, Vec<_>) = explanation
            .episodes
            .iter()
            .partition(|episode| episode.cause == PauseTrigger::Deadlock);
        assert!(others.iter().all(|episode| !episode.is_unended));
        let episode = deadlocks[0];
        assert!([episode.origin.node, episode.origin.peer].contains(&2080), "{}", episode.origin);
        assert_eq!(episode.after_fault.as_ref().map(|it| (it.a, it.b)), Some((2048, Some(2080))));
        assert_eq!(
            (episode.is_unended, episode.cycle.is_empty()),
            (action == "off", action == "off")
        );
        test_dir.call("explain out").exits(0).prints("dcqcn deadlocked");
    }
}

#[test]
fn recomputed_paths_account_for_every_data_packet_on_every_link() {
    let load = "[[training]]\njobs = 1\nranks = 4\nplacement = \"random\"\nbytes = \"72kB\"\n\
                channels = 2\n[[reads]]\nservers = 8\nclients = 2\ncount = 5\nbytes = \"20kB\"\n";
    for setting in ["nic.qps=1", "nic.qps=3", "nic.qps=per-message", "routing.hash=murmur3"] {
        let test_dir = TestDir::with_scenario(&[CLOS, load].concat());
        let run = run(&test_dir, &format!("--seed 3 --set {setting} --set packet.payload=1000B"));
        let records = Records::read(&run).unwrap();
        let mut traced = BTreeMap::<_, u64>::new();
        for message in records.messages.held().unwrap() {
            for hop in MessageTrace::of_message(&run, message.id).unwrap().unwrap().hops {
                *traced.entry((hop.port.node, hop.port.port)).or_default() += message.bytes / 1_000;
            }
        }
        // Every frame is a full data packet or an ACK, so a port's two counters give both numbers.
        let (data_frame, ack_frame) = (1_082, 86);
        for &PortRow { node, port, sent_bytes, sent_packets, .. } in &records.ports {
            let sent = (sent_bytes - ack_frame * sent_packets) / (data_frame - ack_frame);
            assert_eq!(traced.remove(&(node, port)).unwrap_or(0), sent, "{setting}: {node}/{port}");
        }
    }
}

#[test]
fn a_run_that_is_too_long_to_hold_is_measured_judged_and_explained_all_the_same() {
    let load = "[[training]]\njobs = 1\nranks = 12\nplacement = \"random\"\nbytes = \"48kB\"\n\
                algorithm = \"ring\"\niterations = 300\n[[reads]]\nservers = 16\nclients = 2\ncount = 30\n\
                within = \"12ms\"\nbytes = \"300kB\"\n";
    let test_dir = TestDir::with_scenario(&[CLOS, load].concat());
    let run = run(&test_dir, "--scheme dcqcn");
    let fabric = Setup::of(&run).unwrap().fabric;
    let [held, on_disk] = [usize::MAX, 500_000].map(|bytes_max| {
        let records = Records::read_within(&run, bytes_max).unwrap();
        assert_eq!(records.messages.held().is_some(), bytes_max == usize::MAX);
        assert!(records.messages.group_count() > 1);
        (
            Traffic::of(&run.summary, &records, Some(&fabric)).unwrap(),
            format!("{:?}", fabric_check::check_records(&run, &records).unwrap()),
            Explanation::of(&run.summary, &records, Some(&fabric)).unwrap(),
        )
    });
    assert!(held.2.episodes.iter().any(|episode| !episode.victims.is_empty()));
    assert_eq!(held, on_disk);
}

#[test]
fn the_report_is_the_same_when_every_table_is_streamed_and_sorted_on_disk() {
    let load = "[[reads]]\nservers = 16\nclients = 2\ncount = 12\nwithin = \"3ms\"\n\
                bytes = \"300kB\"\n[[background]]\nhosts = 12\nbytes = \"4kB\"\nload = 0.05\n\
                duration = \"3ms\"\n";
    let test_dir = TestDir::with_scenario(&[CLOS, load].concat());
    let run = run(&test_dir, "--scheme pfc-only,dcqcn --seeds 2");
    let records = Records::read_within(&run, 8_000).unwrap();
    assert!(records.pauses.held().is_none() && records.pauses.len() > 100);
    assert!(records.incast.held().is_none() && records.incast.len() > 100);

    let runs = Run::find(&test_dir.path("out")).unwrap();
    let [held, on_disk] = [usize::MAX, 8_000].map(|it| Comparison::within(&runs, it).unwrap());
    assert_eq!(fabric_report::table(&held), fabric_report::table(&on_disk));
    assert_eq!(fabric_report::explanations(&held), fabric_report::explanations(&on_disk));
    assert!(fabric_report::html(&held) == fabric_report::html(&on_disk), "the pages differ");
}

#[test]
fn a_message_that_failed_long_before_is_not_blamed_when_tables_are_streamed() {
    let test_dir = TestDir::with_scenario(INCAST);
    let mut flows = "src,dst,bytes,start_ns,tag\n".to_owned();
    flows += "1,0,1000,0,failed\n1,0,1000,0,failed\n1,0,1000,2000000,next\n";
    flows.extend((0..140).map(|k| format!("{},0,100000,3000000,incast\n", 2 + k % 7)));
    test_dir.write("flows.csv", flows);
    test_dir.write("faults.csv", "at_ns,kind,a,b,for_ns\n0,isolate,1,,1000000\n");
    let impatient = "--set nic.give_up_after=500us --set nic.rto=100us";
    let files = "--flows flows.csv --faults faults.csv";
    let runs = [run(&test_dir, &format!("--scheme pfc-only {files} {impatient}"))];
    assert_eq!(runs[0].summary.messages.failed, 2);

    for bytes_max in [usize::MAX, 8_000] {
        let comparison = Comparison::within(&runs, bytes_max).unwrap();
        let episode = main_episode(comparison.variants[0].seeds[0].explanation.as_ref().unwrap());
        assert_eq!(Vec::from_iter(episode.culprits.iter().map(|it| &*it.tag)), ["incast"]);
        assert_eq!(episode.connections_at_start, 7);
    }
}

#[test]
fn a_qp_that_short_messages_keep_busy_is_not_said_to_have_had_no_chance() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 2 }
         background = [{ hosts = 'all', bytes = '4kB', load = 0.8, duration = '500us' }]",
    );
    assert_eq!(explained(&test_dir, "--scheme dcqcn").inaction, Some(InactivityReason::NoMarks));
}

#[test]
fn a_scheme_that_had_nothing_to_act_on_is_said_to() {
    let inaction = |args| explained(&TestDir::with_scenario(INCAST), args).inaction;
    assert_eq!(
        inaction("--scheme hpcc --set reads.bytes=4kB"),
        Some(InactivityReason::ShortMessages)
    );
    // Pauses hold the queue under the depth at which marking starts.
    let unmarked = "--scheme dcqcn --set switch.ecn.kmin=5MB --set switch.ecn.kmax=6MB";
    assert_eq!(inaction(unmarked), Some(InactivityReason::NoMarks));
    assert_eq!(inaction("--scheme hpcc"), None);
}

#[test]
fn credit_is_said_to_act_once_a_receiver_shares_its_link() {
    let inaction = |servers| {
        let args = format!("--scheme credit --set reads.servers={servers}");
        explained(&TestDir::with_scenario(INCAST), &args).inaction
    };
    assert_eq!([1, 2, 8].map(inaction), [Some(InactivityReason::NoBackoff), None, None]);
}

#[test]
fn the_verdict_comes_last_and_is_written_as_json_and_given_again_by_explain() {
    let asked = "[requirements]\nread_p99 = \"under 1ms\"\nbus_bandwidth = \"over 1GB/s\"\n";
    let test_dir = TestDir::with_scenario(&[INCAST, asked].concat());
    let printed = test_dir.call("run --verbose scenario.toml --out out").exits(0).stdout;
    let json = std::fs::read(test_dir.path("out/verdict.json")).unwrap();
    let verdict: Value = serde_json::from_slice(&json).unwrap();
    let [first, second] = [0, 1].map(|index| verdict["sentences"][index].as_str().unwrap());
    assert!(first.contains("bus bandwidth over 1 GB/s (not measured)"), "{first}");
    assert!(second.contains("one seed: a quick look"), "{second}");
    assert!(printed.ends_with(&format!("  {first}\n  {second}\n")), "{printed}");
    assert_eq!(verdict["standings"][0]["requirements"][0]["mark"], "pass");

    let assumed = verdict["assumptions"].to_string();
    for fact in ["as NVIDIA describes", "per-hop telemetry in switches", "No switch on sale has it"]
    {
        assert!(assumed.contains(fact), "{assumed}");
    }
    test_dir.call("explain out").exits(0).prints(first).prints("It began at leaf-0 port");
}

#[test]
fn a_broken_promise_is_in_the_verdict() {
    let test_dir = TestDir::with_scenario(INCAST);
    let args = "run scenario.toml --scheme hpcc --set switch.headroom=5kB";
    test_dir.call(args).prints("Note that hpcc dropped lossless packets");
}

#[test]
fn explain_refuses_a_folder_without_runs_and_a_message_that_is_not_there() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("explain .").exits(2).complains("there are no runs");
    run(&test_dir, "--scheme hpcc");
    test_dir.call("explain out --message 99").exits(2).complains("there is no message 99");
}

#[test]
fn no_branch_of_a_pause_map_is_reached_before_the_one_that_paused_it() {
    let test_dir = TestDir::new();
    test_dir.call("run victim --scheme pfc-only --out o").exits(0);
    let comparison = Comparison::of(&Run::find(&test_dir.path("o")).unwrap()).unwrap();
    let branches =
        &comparison.variants[0].seeds[0].explanation.as_ref().unwrap().episodes[0].branches;
    let reached_ns = |position: usize| branches[position].ports.iter().map(|it| it.from_ns).min();
    assert!(branches.len() > 3);
    for (position, branch) in branches.iter().enumerate() {
        assert!(reached_ns(position) >= branch.parent.and_then(reached_ns), "{branch:?}");
    }
}

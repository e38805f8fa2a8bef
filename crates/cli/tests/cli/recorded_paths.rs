//! Explanations where the ECMP hash does not give the paths, checked against what is known to have
//! happened.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_engine::{Placement, RunControl};
use fabric_explain::{Explanation, MessageTrace};
use fabric_records::{MessageRow, PathRow, PortRow, Records, Run, Tier};
use fabric_scenario::{Request, Scenario};
use fabric_study::{PreparedRun, Recovery};
use fabric_verdict::Comparison;

use crate::harness::TestDir;
use crate::placement::same_everywhere;

/// 32 hosts in two pods. The leaves are 32 to 35, the spines 36 to 39 and the cores 40 to 43.
const CLOS: &str = r#"schemes = ["pfc-only"]
flows = [{ file = "flows.csv" }]
topology.kind = "clos"
topology.hosts_per_leaf = 8
topology.leaves = 4
topology.spines = 4
topology.core = 4
topology.pods = 2
switch.buffer = "8MB"
switch.queue_limit = "300kB"
nic.recovery = "selective-repeat"
nic.qps = "per-message"
nic.rto = "4ms"
routing.reconvergence = "20us"
"#;

/// Every way of choosing paths that the ECMP hash does not predict. Without a fault, it predicts
/// the first.
const ROUTINGS: [&str; 7] = [
    "routing.balance = 'ecmp'",
    "routing.balance = 'flowlet'",
    "routing.balance = 'adaptive-flowlet'",
    "routing.balance = 'spray'",
    "routing.balance = 'adaptive-packet'",
    "nic.path_selection = 'oblivious'",
    "nic.path_selection = 'reps'",
];

/// One of the links from the core into pod 0 fails, soon after the incast has begun.
const CUT: &str = "faults = [{ kind = 'link_down', a = 36, b = 40, at = '20us' }]\n";

fn scenario(routing: &str, more: &str, flows: &str) -> TestDir {
    let test_dir = TestDir::with_scenario(&format!("{CLOS}{routing}\n{more}"));
    test_dir.write("flows.csv", format!("src,dst,bytes,start_ns,tag\n{flows}"));
    test_dir
}

fn run(test_dir: &TestDir) -> Run {
    test_dir.call("run scenario.toml --threads 1 --out out");
    Run::find(&test_dir.path("out")).unwrap().remove(0)
}

fn rows<R: fabric_records::Row>(run: &Run) -> Vec<R> {
    run.rows().unwrap().map(Result::unwrap).collect()
}

fn explained(run: Run) -> Explanation {
    let mut comparison = Comparison::of(&[run]).unwrap();
    comparison.variants.remove(0).seeds.remove(0).explanation.unwrap()
}

/// The number of one-packet messages that sample the fabric.
const PROBES: u64 = 400;

/// Hosts 16 to 23 of pod 1 overload host 0. Probes, which have the first ids, cross between the
/// pods in both directions, on leaves that the incast does not use.
fn incast_and_probes(tag_of: impl Fn(u64) -> &'static str) -> String {
    let probe = |id| {
        let (near, far) = (8 + id / 2 % 8, 24 + id / 2 % 8);
        let (src, dst) = if id % 2 == 0 { (far, near) } else { (near, far) };
        format!("{src},{dst},1000,{},{}\n", 400_000 + id * 5_000, tag_of(id))
    };
    let incast = (16..24).map(|src| format!("{src},0,6000000,0,incast\n"));
    (0..PROBES).map(probe).chain(incast).collect()
}

/// A probe's own one-way time shows whether it waited, without any record of its path. Tags do not
/// affect a run, so a second run can tag each probe by that, and the victims are then counted by
/// tag. A probe can also wait behind a queue that is not paused, and is then rightly not named.
#[test]
fn the_victims_that_are_named_are_those_that_waited() {
    for (routing, fault) in ROUTINGS.iter().flat_map(|routing| [(routing, ""), (routing, CUT)]) {
        let untagged = scenario(routing, fault, &incast_and_probes(|_| "probe"));
        let mut probes = rows::<MessageRow>(&run(&untagged));
        probes.retain(|message| message.id < PROBES);
        let one_way_ns = |it: &MessageRow| it.delivered_ns.unwrap() - it.start_ns.unwrap();
        let fastest_ns = probes.iter().map(one_way_ns).min().unwrap();
        let wait_ns =
            BTreeMap::from_iter(probes.iter().map(|it| (it.id, one_way_ns(it) - fastest_ns)));
        let tag_of = |id| match wait_ns[&id] {
            _ if id % 2 == 1 => "opposite",
            0 => "prompt",
            1..50_000 => "either",
            _ => "held",
        };
        let held = (0..PROBES).filter(|&id| tag_of(id) == "held").count() as u64;

        let tagged = scenario(routing, fault, &incast_and_probes(tag_of));
        let explanation = explained(run(&tagged));
        let episode = &explanation.episodes[0];
        let named =
            BTreeMap::from_iter(episode.victims.iter().map(|it| (&*it.tag, it.messages.unwrap())));
        let case = format!("{routing} {fault}: {held} were held, and {named:?} are named");
        println!("{case}");
        assert_eq!((episode.origin.peer, episode.are_paths_certain), (0, true), "{case}");
        assert_eq!(episode.culprits[0].senders, BTreeSet::from_iter(16..24), "{case}");
        assert!(held >= 10 && named["held"] * 100 >= held * 95, "{case}");
        assert!(!named.contains_key("opposite"), "{case}");
        // The hash gives no times, so a probe counts if a pause began before its ACK came back.
        let is_traced = routing.contains("ecmp") && fault.is_empty();
        assert!(is_traced || !named.contains_key("prompt"), "{case}");
    }
}

#[test]
fn a_victims_trace_shows_the_port_inside_the_fabric_that_held_it() {
    for routing in &ROUTINGS[1..] {
        let test_dir = scenario(routing, "", &incast_and_probes(|_| "probe"));
        let run = run(&test_dir);
        let probes = rows::<MessageRow>(&run).into_iter().filter(|it| it.id < PROBES);
        let slowest = probes.max_by_key(|it| it.delivered_ns.unwrap() - it.start_ns.unwrap());
        let trace = MessageTrace::of_message(&run, slowest.unwrap().id).unwrap().unwrap();
        let worst = trace.hops.iter().max_by_key(|hop| hop.paused_ns).unwrap();
        assert_ne!(worst.port.tier, Tier::Host, "{routing}");
        assert_eq!(worst.paused_from.map(|origin| origin.peer), Some(0), "{routing}");
        assert_eq!(trace.is_path_whole, routing.contains("flowlet"), "{routing}");
        if trace.is_path_whole {
            assert_eq!(trace.hops.len(), 6);
            assert!(trace.hops.array_windows().all(|[a, b]| a.port.peer == b.port.node));
        }
    }
}

#[test]
fn two_incasts_on_one_switch_are_told_apart_under_every_routing() {
    let wide = (2..6).map(|src| format!("{src},0,2000000,0,wide\n"));
    let flows: String =
        wide.chain((6..8).map(|src| format!("{src},1,2000000,0,narrow\n"))).collect();
    for routing in &ROUTINGS[1..] {
        let episodes = explained(run(&scenario(routing, "", &flows))).episodes;
        assert_eq!(episodes.len(), 2, "{routing}");
        for (episode, (client, servers)) in episodes.iter().zip([(0, 2..6), (1, 6..8)]) {
            let paused = BTreeSet::from_iter(episode.ports.iter().map(|paused| paused.port.node));
            assert_eq!((episode.origin.peer, paused), (client, servers.collect()), "{routing}");
            assert_eq!(episode.victims, []);
        }
    }
}

#[test]
fn senders_that_overload_their_uplinks_are_culprits_and_not_victims() {
    let flows: String = (0..8).map(|src| format!("{src},{},3000000,0,up\n", src + 8)).collect();
    for routing in &ROUTINGS[1..] {
        let explanation = explained(run(&scenario(routing, "topology.leaf_uplinks = 2\n", &flows)));
        let episode = &explanation.episodes[0];
        assert_eq!((episode.origin.node, episode.origin.peer_tier), (32, Tier::Spine), "{routing}");
        let paused = BTreeSet::from_iter(episode.ports.iter().map(|paused| paused.port.node));
        assert!(episode.culprits[0].senders.is_superset(&paused), "{routing}");
        assert_eq!(episode.victims, [], "{routing}");
    }
}

#[test]
fn recorded_paths_account_for_every_data_packet_at_every_switch() {
    // Every message is posted on a QP that has been idle for longer than the flowlet gap.
    let burst = |id| format!("{},{},40960,{},data\n", id % 8, 24 + id % 4, id / 8 * 100_000);
    let flows: String = (0..160).map(burst).collect();
    for routing in &ROUTINGS[1..3] {
        let test_dir = scenario(routing, "routing.flowlet_gap = '30us'\n", &flows);
        test_dir.call("run scenario.toml --out out --set nic.qps=1").exits(0);
        let run = Run::find(&test_dir.path("out")).unwrap().remove(0);
        let mut recorded = BTreeMap::<_, u64>::new();
        for PathRow { node, port, bytes, .. } in rows(&run) {
            *recorded.entry((node, port)).or_default() += bytes;
        }
        // Data goes only from leaf 32 to leaf 35, so no port carries both data and ACKs.
        assert!(recorded.len() > 12);
        for PortRow { node, port, sent_bytes, sent_packets, .. } in rows(&run) {
            let is_data = node >= 32 && sent_bytes > 4_000 * sent_packets;
            assert_eq!(recorded.remove(&(node, port)), is_data.then_some(sent_bytes));
        }
    }
}

fn cause_and_evidence(test_dir: &TestDir) -> (String, String) {
    run(test_dir);
    let verdict = std::fs::read(test_dir.path("out/verdict.json")).unwrap();
    let verdict: serde_json::Value = serde_json::from_slice(&verdict).unwrap();
    let missed = &verdict["standings"][0]["requirements"][0];
    ["cause", "evidence"].map(|field| missed[field].as_str().unwrap_or("").to_owned()).into()
}

#[test]
fn the_verdict_blames_pauses_for_the_victims_under_every_routing() {
    let flows = incast_and_probes(|id| if id % 2 == 0 { "probe" } else { "opposite" });
    for (routing, fault) in ROUTINGS.iter().flat_map(|routing| [(routing, ""), (routing, CUT)]) {
        let asked = format!("{fault}requirements.probe.slowdown_p99 = 'under 2'\n");
        let (cause, evidence) = cause_and_evidence(&scenario(routing, &asked, &flows));
        assert_eq!(cause, "pauses", "{routing} {fault}: {evidence}");
    }
}

#[test]
fn the_verdict_names_the_link_on_which_flowlets_collided() {
    // Four flows start together, so even adaptive routing has no reading to part them by.
    let flows: String = (0..4).map(|src| format!("{src},{},3000000,0,up\n", src + 8)).collect();
    let asked = "topology.leaf_uplinks = 4\nrequirements.slowdown_p99 = 'under 1.3'\n";
    for (routing, chooser) in ROUTINGS[1..].iter().zip(["Flowlet switching", "Adaptive routing"]) {
        let (cause, evidence) = cause_and_evidence(&scenario(routing, asked, &flows));
        assert_eq!(cause, "path_collisions", "{routing}: {evidence}");
        assert!(evidence.contains(&format!("{chooser} put")), "{evidence}");
    }
}

#[test]
fn paths_and_explanations_are_the_same_however_the_run_is_placed_resumed_or_read() {
    for routing in ROUTINGS.iter().filter(|routing| routing.contains("adaptive")) {
        let asked = format!("{CUT}requirements.probe.slowdown_p99 = 'under 2'\n");
        let test_dir = scenario(routing, &asked, &incast_and_probes(|_| "probe"));
        let calm = same_everywhere(&test_dir, "pfc-only", &["--threads 3", "--processes 3"]);

        let request =
            Request { scenario: Some(test_dir.path("scenario.toml")), ..Request::default() };
        let (scenario, resumed) =
            (Scenario::load(&request).unwrap(), test_dir.run_folder("o", "pfc-only", 1));
        let go_on = || {
            let (barriers, should_stop) = (Cell::new(0), AtomicBool::new(false));
            let count =
                |_| should_stop.store(barriers.replace(barriers.get() + 1) >= 6, Ordering::Relaxed);
            let control = RunControl { on_progress: &count, should_stop: &should_stop };
            let ready = PreparedRun::new(&scenario, "pfc-only", 1).unwrap();
            let ready = ready.with(Recovery { may_resume: true, ..Recovery::default() });
            ready.run(&resumed.path(""), &Placement::Threads(1), &control).unwrap().summary
        };
        while go_on().can_resume() {}
        assert!(resumed.summary()["resumed_from_ns"].is_u64());
        resumed.assert_same_result_as(&calm);

        let runs = [Run::open(&calm.path("")).unwrap()];
        assert!(Records::read_within(&runs[0], 8_000).unwrap().paths.held().is_none());
        let [held, on_disk] = [usize::MAX, 8_000].map(|it| Comparison::within(&runs, it).unwrap());
        assert_eq!(fabric_report::explanations(&held), fabric_report::explanations(&on_disk));
        assert!(fabric_report::html(&held) == fabric_report::html(&on_disk), "the pages differ");
    }
}

#[test]
fn a_folder_from_before_paths_were_recorded_is_explained_with_its_doubts() {
    let test_dir = scenario(ROUTINGS[3], "", &incast_and_probes(|_| "probe"));
    let dir = run(&test_dir).dir;
    std::fs::remove_file(dir.join("paths.parquet")).unwrap();
    fabric_records::renew_hashes(&dir).unwrap();
    let mut run = Run::open(&dir).unwrap();
    assert!(Records::read(&run).is_err(), "a table that the summary promises is missing");
    run.summary.path_records = None;
    run.write_summary().unwrap();
    test_dir.call("check out").exits(0);
    test_dir.call("explain out --message 0").exits(0).prints("Only the two ends");
    let episode = &explained(run).episodes[0];
    assert_eq!((episode.origin.peer, episode.are_paths_certain), (0, false));
}

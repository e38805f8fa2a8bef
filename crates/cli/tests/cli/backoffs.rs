//! "Did senders back off in time?" is answered for each incast, from its own senders and pauses.

use fabric_explain::{BackoffTiming, Incast};
use fabric_records::Run;
use fabric_verdict::Comparison;
use serde_json::Value;

use crate::harness::{TestDir, latency_ns};

/// Four leaves of 16 hosts each.
const CLOS: &str = r#"
topology = { kind = "clos", hosts_per_leaf = 16, leaves = 4, spines = 16 }
switch = { buffer = "16MB", queue_limit = "300kB" }
"#;

/// 32 servers on the second and third leaves answer host 0, a millisecond into the run.
const READ: &str = r#"
[[reads]]
servers = "16-47"
clients = "0"
bytes = "256KiB"
start = "1ms"
"#;

const HEADER: &str = "src,dst,bytes,start_ns,tag\n";

fn flows(senders: std::ops::Range<u32>, dst: u32, bytes: u64, start_ns: u64, tag: &str) -> String {
    senders.map(|src| format!("{src},{dst},{bytes},{start_ns},{tag}\n")).collect()
}

/// A folder with the scenario, and these rows of a flow file added to its load.
fn test_dir(scenario: &str, rows: &str) -> TestDir {
    let flows = if rows.is_empty() { "" } else { "[[flows]]\nfile = \"flows.csv\"\n" };
    let test_dir = TestDir::with_scenario(&[scenario, flows].concat());
    test_dir.write("flows.csv", [HEADER, rows].concat());
    test_dir
}

/// Runs the scenario with these rows of a flow file, and gives its incasts and its answer.
fn run(scenario: &str, rows: &str, args: &str) -> (Vec<Incast>, String) {
    let test_dir = test_dir(scenario, rows);
    test_dir.call(&format!("run scenario.toml --out out --threads 2 {args}")).exits(0);
    let comparison = Comparison::of(&Run::find(&test_dir.path("out")).unwrap()).unwrap();
    (comparison.variants[0].seeds[0].incasts().to_vec(), fabric_report::answers(&comparison))
}

#[test]
fn unrelated_traffic_that_backs_off_and_pauses_first_changes_nothing_in_the_answer_for_a_read() {
    // These stay within the last leaf, and are still under way when the read starts.
    let unrelated = flows(49..56, 48, 4_000_000, 0, "unrelated");
    for scheme in ["hpcc", "dcqcn", "dctcp"] {
        let (scenario, args) = ([CLOS, READ].concat(), format!("--scheme {scheme}"));
        let (alone, _) = run(&scenario, "", &args);
        let (mixed, answer) = run(&scenario, &unrelated, &args);

        let [read] = &mixed[..] else { panic!("{mixed:?}") };
        assert_eq!(
            (read.senders, read.start_ns, read.backed_off_in_time),
            (32, 1_000_000, Some(0))
        );
        assert_eq!(read.first_pause_after_ns, alone[0].first_pause_after_ns);
        assert!(read.queue_full_after_ns.unwrap() < read.first_pause_after_ns.unwrap());
        assert!(read.first_pause_after_ns < Some(10_000 + latency_ns(3)), "{read:?}");
        assert!(read.first_backoff_after_ns > read.queue_full_after_ns, "{read:?}");
        assert!(answer.contains("did not back off in time in the incast: 0 of its 32"), "{answer}");
        assert!(answer.contains("of that was not traced to an incast"), "{answer}");
    }
}

#[test]
fn pauses_of_other_traffic_on_its_path_are_not_an_incasts_own() {
    // Seven long flows overload the only uplink, which two of the incast's senders also take.
    let narrow = CLOS.replace("spines = 16", "spines = 1, leaf_uplinks = 1");
    let others: String =
        (0..7).map(|k| flows(16 + k..17 + k, 32 + k, 1_000_000, 0, "other")).collect();
    let small =
        flows(2..8, 0, 8_000, 100_000, "small") + &flows(30..32, 0, 8_000, 100_000, "small");
    let (incasts, answer) = run(&narrow, &(others + &small), "--scheme pfc-only");

    let [incast] = &incasts[..] else { panic!("{incasts:?}") };
    assert_eq!((incast.senders, incast.timeliness()), (8, BackoffTiming::NoPauseNeeded));
    assert!(answer.contains("100% of that was not traced to an incast"), "{answer}");
}

#[test]
fn pauses_are_an_incasts_own_when_its_bottleneck_is_upstream_of_its_receiver() {
    let narrow = CLOS.replace("spines = 16", "spines = 1, leaf_uplinks = 1");
    let (incasts, answer) = run(&narrow, &flows(16..32, 0, 500_000, 0, "wide"), "--scheme hpcc");

    assert_eq!(
        (incasts[0].queue_full_after_ns, incasts[0].timeliness()),
        (None, BackoffTiming::TooLate)
    );
    assert!(!answer.contains("not traced"), "{answer}");
}

#[test]
fn senders_that_an_earlier_incast_has_slowed_are_counted_as_already_slow() {
    // The second incast waits behind the first on 16 connections, and brings 4 new ones.
    let rows =
        flows(16..32, 0, 1_000_000, 0, "first") + &flows(16..36, 0, 100_000, 600_000, "second");
    // Marking every packet above a shallow threshold leaves no DCQCN sender uncut by chance.
    let marking = "--set switch.ecn.kmin=20kB --set switch.ecn.kmax=21kB";
    for scheme in ["hpcc", "dcqcn", "credit"] {
        let (incasts, _) = run(CLOS, &rows, &format!("--scheme {scheme} {marking}"));

        let [first, second] = &incasts[..] else { panic!("{incasts:?}") };
        assert_eq!((first.senders, first.already_slow, second.senders), (16, 0, 20), "{scheme}");
        assert_eq!((first.backed_off, second.already_slow), (16, 16), "{scheme}");
        assert!(second.overlaps_earlier && !first.overlaps_earlier);
    }
}

#[test]
fn an_idle_connection_is_already_slow_only_if_its_scheme_has_kept_it_so() {
    let rows =
        flows(16..32, 0, 1_000_000, 0, "first") + &flows(16..32, 0, 100_000, 900_000_000, "second");
    // HPCC keeps its window, DCQCN's timer restores its rate, and a receiver forgets its grants.
    for (scheme, is_slow) in [("hpcc", true), ("dcqcn", false), ("credit", false)] {
        let (incasts, _) = run(CLOS, &rows, &format!("--scheme {scheme}"));
        assert_eq!(incasts[1].already_slow > 8, is_slow, "{scheme}: {:?}", incasts[1]);
        assert!(!incasts[1].overlaps_earlier);
    }
}

#[test]
fn an_incast_that_starts_under_anothers_pauses_is_not_blamed_for_them() {
    let rows =
        flows(16..32, 0, 1_000_000, 0, "first") + &flows(32..40, 0, 100_000, 200_000, "second");
    let (incasts, answer) = run(CLOS, &rows, "--scheme pfc-only");

    let answers = Vec::from_iter(incasts.iter().map(Incast::timeliness));
    assert_eq!(answers, [BackoffTiming::TooLate, BackoffTiming::AlreadyPaused]);
    assert!(answer.contains("already causing pauses at the start of 1 of 2 incasts"), "{answer}");
}

#[test]
fn senders_that_start_a_little_apart_are_one_incast_but_a_stream_of_small_messages_is_none() {
    let staggered = |bytes| -> String {
        let row = |k: u32| flows(16 + k..17 + k, 0, bytes, 5_000 + 500 * u64::from(k), "answers");
        (0..32).map(row).collect()
    };
    let (incasts, _) = run(CLOS, &staggered(256_000), "--scheme hpcc");

    let [incast] = &incasts[..] else { panic!("{incasts:?}") };
    assert_eq!((incast.senders, incast.start_ns, incast.last_start_after_ns), (32, 5_000, 15_500));
    assert_eq!((incast.already_slow, incast.backed_off), (0, 32));
    assert_eq!(incast.timeliness(), BackoffTiming::TooLate);
    assert_eq!(run(CLOS, &staggered(1_000), "--scheme hpcc").0, []);
}

#[test]
fn without_an_incast_the_senders_behind_the_worst_pauses_give_the_answer() {
    let (incasts, answer) = run(CLOS, &flows(1..6, 0, 1_000_000, 0, "five"), "--scheme hpcc");

    assert_eq!(incasts, []);
    assert!(answer.contains("0 of the 5 QPs through leaf-0 port"), "{answer}");
}

#[test]
fn under_credit_no_pause_is_needed_and_every_sender_is_held_back() {
    let (incasts, answer) = run(&[CLOS, READ].concat(), "", "--scheme credit");

    assert_eq!((incasts[0].backed_off_in_time, incasts[0].backed_off), (None, 32));
    assert!(answer.contains("No pause was needed in the incast: 32 of its 32 senders"), "{answer}");
}

#[test]
fn an_incast_on_a_lossy_priority_is_too_late_at_its_first_drop() {
    let args = "--scheme dctcp --set reads.priority=1 --set switch.queue_limit=none \
                --set switch.buffer=4MB --set reads.bytes=100kB";
    let (incasts, answer) = run(&[CLOS, READ].concat(), "", args);

    assert_eq!(
        (incasts[0].first_pause_after_ns, incasts[0].timeliness()),
        (None, BackoffTiming::TooLate)
    );
    assert!(answer.contains("before the first drop"), "{answer}");
}

#[test]
fn the_json_and_the_page_have_every_incast_of_reads_and_of_flow_files() {
    let test_dir = test_dir(&[CLOS, READ].concat(), &flows(49..59, 48, 100_000, 5_000, "listed"));
    test_dir.call("run scenario.toml --scheme hpcc --seeds 2 --out out").exits(0);
    let read = |name| std::fs::read_to_string(test_dir.path(name)).unwrap();

    let verdict: Value = serde_json::from_str(&read("out/verdict.json")).unwrap();
    let figures = |it: &Value| ["seed", "receiver", "senders"].map(|key| it[key].as_u64().unwrap());
    let found = Vec::from_iter(verdict["incasts"].as_array().unwrap().iter().map(figures));
    assert_eq!(found, [[1, 48, 10], [1, 0, 32], [2, 48, 10], [2, 0, 32]]);
    assert_eq!(verdict["incasts"][1]["answer"], "too_late");
    assert_eq!(read("out/report.html").matches("<td>too late</td>").count(), 4);
}

#[test]
fn a_long_pause_that_began_elsewhere_does_not_make_a_new_incast_already_paused() {
    // The first incast keeps its senders paused. Early in such a pause, the second one builds a
    // deeper queue at the same switch, so the rest of that pause is traced to it.
    let args = "--scheme pfc-only --set switch.queue_limit=1MB --set switch.buffer=64MB \
                --set switch.xon_offset=900kB";
    let star = "topology = { kind = 'star', hosts = 40 }\n";
    for start_ns in [100_000, 150_000, 200_000, 250_000] {
        let first = flows(2..10, 0, 2_000_000, 0, "first");
        let second = flows(2..40, 1, 500_000, start_ns, "second");
        let (incasts, _) = run(star, &(first + &second), args);

        let [_, second] = &incasts[..] else { panic!("{incasts:?}") };
        assert_eq!(second.timeliness(), BackoffTiming::TooLate, "{second:?}");
        // No pause can answer its packets in less than a round trip of the link.
        assert!(second.first_pause_after_ns > Some(2_000), "{second:?}");
    }
}

#[test]
fn a_small_incast_is_not_blamed_for_a_queue_that_other_traffic_fills() {
    let large = flows(9..16, 0, 2_000_000, 0, "large");
    let small = flows(1..9, 0, 1_000, 3_000, "small");
    let (incasts, answer) = run(CLOS, &(large + &small), "--scheme pfc-only");

    assert_eq!(incasts[0].timeliness(), BackoffTiming::OtherTraffic);
    assert!(!answer.contains("did not back off"), "{answer}");
    assert!(answer.contains("100% of that was not traced to an incast"), "{answer}");
}

#[test]
fn small_incasts_that_fill_a_queue_together_are_all_too_late() {
    let incast = |k: u32| flows(16 + 8 * k..24 + 8 * k, 0, 12_000, k.into(), "small");
    let (incasts, _) = run(CLOS, &String::from_iter((0..6).map(incast)), "--scheme pfc-only");

    assert_eq!(Vec::from_iter(incasts.iter().map(Incast::timeliness)), [BackoffTiming::TooLate; 6]);
}

#[test]
fn pauses_that_go_on_after_an_incast_has_ended_are_not_its_own() {
    let incast = flows(1..9, 0, 100_000, 0, "incast");
    let lasting = flows(9..13, 0, 4_000_000, 20_000, "lasting");
    let (incasts, answer) = run(CLOS, &(incast + &lasting), "--scheme pfc-only");

    assert_eq!(incasts[0].timeliness(), BackoffTiming::TooLate);
    assert!(answer.contains("of that was not traced to an incast"), "{answer}");
}

#[test]
fn a_small_message_of_another_priority_does_not_clear_an_incast() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 65 }\nswitch.xoff = '50kB'\nflows = [{ file = 'f.csv' }]",
    );
    let rows = String::from_iter((2..65).map(|src| format!("{src},0,1000000,0,3\n")));
    test_dir.write("f.csv", format!("src,dst,bytes,start_ns,priority\n1,0,1000,0,0\n{rows}"));
    test_dir.call("run scenario.toml --out out").exits(0);
    let verdict: Value =
        serde_json::from_slice(&std::fs::read(test_dir.path("out/verdict.json")).unwrap()).unwrap();
    let incasts = verdict["incasts"].as_array().unwrap();
    assert!(incasts.len() == 1 && incasts[0]["priority"] == 3, "{incasts:#?}");
    assert_eq!(incasts[0]["answer"], "too_late");
}

use fabric_records::*;

use crate::records::{BOUND_NS, FAR, NEAR, Records};

/// Something of every kind has happened, and the summary admits to none of it.
fn troubled() -> Records {
    let mut run = Records::clean();
    let drop = |(priority, cause)| DropRow {
        at_ns: 9,
        node: NEAR,
        port: 2,
        priority,
        src: 0,
        dst: 1,
        cause,
    };
    let lossless = [DropCause::Overflow; 4].into_iter().chain([DropCause::CrashedOrCut]);
    let lossy = [DropCause::Lossy, DropCause::CrashedOrCut].map(|cause| (1, cause));
    run.drops = lossless.map(|cause| (3, cause)).chain(lossy).map(drop).collect();
    run.faults = vec![FaultRow {
        from_ns: 0,
        until_ns: None,
        kind: FaultKind::Freeze,
        a: FAR,
        b: None,
        port: None,
        storm_priority: None,
        slow_rate_bps: None,
    }];

    run.deliveries.push(run.deliveries[0].clone());
    (run.messages[1].outcome, run.messages[2].outcome) = (Outcome::Failed, Outcome::Unfinished);

    run.pauses =
        vec![PauseRow { node: NEAR, port: 2, priority: 3, from_ns: 5, until_ns: BOUND_NS + 6 }];
    let port = |(report, incident, node, peer)| WatchdogRow {
        at_ns: 9,
        report,
        incident,
        node,
        port: 2,
        peer,
        priority: 3,
        paused_since_ns: 0,
    };
    let (storm, cycle) = (Incident::Storm, Incident::Deadlock);
    run.watchdog =
        [(0, storm, NEAR, FAR), (1, cycle, NEAR, FAR), (1, cycle, FAR, NEAR)].map(port).to_vec();
    run
}

#[test]
fn each_promise_is_printed_with_its_counts_and_the_first_few_offending_rows() {
    let printed = troubled().printed();
    let expected = "finished
  promise 1 (no drops but by a fault): BROKEN; 4 lossless packets dropped without excuse, 1 with one
    overflow drops: 4
      at 9 ns, leaf-0 port 2 priority 3, from host-0 to host-1
      at 9 ns, leaf-0 port 2 priority 3, from host-0 to host-1
      at 9 ns, leaf-0 port 2 priority 3, from host-0 to host-1
  promise 2 (exactly once, in order): BROKEN; 1 messages delivered, 1 failed, 1 unfinished
    duplicate deliveries: 1
      at 5000 ns, host-1 got message 0, number 0 on connection 7
    unfinished messages in a finished run: 1
      message 2 from host-0 to host-1
  promise 3 (bounded pauses): BROKEN; 1 pauses, the longest 1000001 ns of 1000000 ns allowed; \
    1 deadlocks and 1 storms reported
    pauses beyond the bound: 1
      leaf-0 port 2 priority 3, from 5 ns until 1000006 ns
  promise 4 (honest status): BROKEN";
    assert!(printed.contains(expected), "{printed}");
}

#[test]
fn a_summary_that_admits_to_all_that_happened_is_honest() {
    let mut run = troubled();
    let summary = &mut run.summary;
    summary.messages = MessageCounts { total: 3, delivered: 1, failed: 1, delivered_bytes: 100 };
    // Faults count only the lossless packets that they cost.
    summary.drops =
        DropCounts { overflow: 4, crashed_or_cut: 1, lossy: 1, ..DropCounts::default() };
    (summary.pause.total_ns, summary.pause.longest_ns) = (BOUND_NS + 1, BOUND_NS + 1);
    summary.watchdog = WatchdogCounts { deadlocks: 1, storms: 1, ..WatchdogCounts::default() };
    let others = [
        "promise 1 (no drops but by a fault)",
        "promise 2 (exactly once, in order)",
        "promise 3 (bounded pauses)",
    ];
    assert_eq!(run.judge().broken(), others);
}

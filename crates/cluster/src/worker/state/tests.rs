//! Single cases. `server/simulation` runs this code under drawn loads and faults.

use super::*;
use crate::WorkerId;
use crate::worker::task::Instruction;

const MEGABYTE: u64 = 1_000_000;

/// A worker of one core and 1,000 MB.
fn worker() -> WorkerState {
    clock::advance(Duration::ZERO);
    WorkerState::new(1, 1000 * MEGABYTE, 1.0)
}

/// Begins a run whose sweep has the same `name`. It starts at once, and then simulates for 3 s.
fn begin(
    worker: &mut WorkerState,
    name: &str,
    is_interactive: bool,
    lenders: &[AttemptId],
) -> AttemptId {
    let attempt = AttemptId { worker: WorkerId(1), claim: 0, run: Hash::of(name.as_bytes()) };
    let assignment = serde_json::json!({
        "attempt": attempt, "job": { "label": "dcqcn", "seed": 1, "scenario": "", "inputs": {} },
        "role": "First", "threads": 1, "sweep": attempt.run, "is_interactive": is_interactive,
        "lenders": Vec::from_iter(lenders.iter().map(|it| it.run)), "work_done": 0.0,
    });
    assert!(worker.begin(&serde_json::from_value(assignment).unwrap()));
    worker.handle(attempt, Event::Prepared);
    worker.handle(attempt, Event::Reported(Report::Share(0.1)));
    clock::advance(Duration::from_secs(3));
    attempt
}

fn measure(worker: &mut WorkerState, id: AttemptId, megabytes: u64) {
    let (bytes, cpu_time) = (megabytes * MEGABYTE, Duration::ZERO);
    worker.handle(id, Event::Measured { bytes, cpu_time, available: u64::MAX });
}

fn kill(worker: &mut WorkerState, id: AttemptId, is_by_kernel: bool) {
    let how = Exit::Killed { is_by_kernel: Some(is_by_kernel) };
    worker.handle(id, Event::Exited { how, message: "it was killed".into() });
}

/// What is to be done for one attempt since the last call, in words.
fn actions(worker: &mut WorkerState, of: AttemptId) -> Vec<String> {
    let own = worker.take_actions().into_iter().filter(|it| it.0 == of);
    let word = |(_, action)| match action {
        Action::Start(_) => "start".into(),
        Action::Tell(Instruction::HandOn) => "hand on".into(),
        Action::Tell(Instruction::Cores(cores)) => format!("{cores} more"),
        Action::Tell(Instruction::Idle(cores)) => format!("{cores} idle"),
        Action::Tell(Instruction::EndTurn(is_so)) => format!("end turn: {is_so}"),
        Action::Interrupt(AttemptFailure(cause, _)) => format!("{cause:?}"),
        _ => "other".into(),
    };
    own.map(word).collect()
}

#[test]
fn the_end_of_a_turn_breaks_off_no_work_that_lacks_a_checkpoint() {
    let reports =
        [Report::Share(0.5), Report::WindowsBegin, Report::PastCheckpoints, Report::NoCheckpoints];
    let outcomes = reports.map(|report| {
        let mut worker = worker();
        let lender = begin(&mut worker, "lender", true, &[]);
        worker.handle(lender, Event::Reported(report));
        begin(&mut worker, "borrower", false, &[lender]);
        actions(&mut worker, lender).join(", ")
    });
    assert_eq!(outcomes, ["start, hand on", "start, end turn: true", "start", "start"]);
}

#[test]
fn a_sampled_run_keeps_its_worker_if_the_borrower_ends_first_and_is_handed_on_once_it_has_packets()
{
    let mut worker = worker();
    let lender = begin(&mut worker, "lender", true, &[]);
    worker.handle(lender, Event::Reported(Report::WindowsBegin));
    let short = begin(&mut worker, "short", true, &[lender]);
    measure(&mut worker, lender, 1);
    assert_eq!(actions(&mut worker, lender), ["start", "end turn: true"]);
    worker.forget(|&id| id == short);
    assert_eq!(actions(&mut worker, lender), ["end turn: false"]);
    assert_eq!(worker.room_by_lending().unwrap().lenders, [lender.run]);

    begin(&mut worker, "long", false, &[lender]);
    worker.handle(lender, Event::Reported(Report::PastCheckpoints));
    worker.handle(lender, Event::Reported(Report::WindowsEnd));
    assert_eq!(actions(&mut worker, lender), ["end turn: true", "hand on"]);
}

#[test]
fn a_run_is_too_large_only_if_the_kernel_kills_it_twice_before_it_gets_further() {
    let mut worker = worker();
    let run = begin(&mut worker, "large", false, &[]);
    for is_stored in [true, false, false] {
        measure(&mut worker, run, 700);
        kill(&mut worker, run, true);
        let report = Report::Checkpointed { transfer_time: Duration::ZERO, is_stored };
        worker.handle(run, Event::Reported(report));
    }
    assert_eq!(actions(&mut worker, run), ["start", "start", "start", "OutOfMemory"]);
}

#[test]
fn only_a_kill_by_the_kernel_lowers_a_workers_limit() {
    for (is_by_kernel, cause) in [(false, "Crashed"), (true, "Crowded")] {
        let mut worker = WorkerState::new(2, 1000 * MEGABYTE, 1.0);
        let runs = ["first", "second"].map(|name| begin(&mut worker, name, false, &[]));
        runs.into_iter().for_each(|run| measure(&mut worker, run, 20));
        kill(&mut worker, runs[1], is_by_kernel);
        assert_eq!(actions(&mut worker, runs[1]), ["start", cause]);
        clock::advance(Duration::from_secs(1));
        assert_eq!(worker.free_room().unwrap().too_large.is_empty(), !is_by_kernel);
    }
}

#[test]
fn kills_that_recur_beside_other_runs_are_taken_for_a_lack_of_memory() {
    for (seconds, cause) in [(1, "Crowded"), (100, "Crashed")] {
        clock::advance(Duration::ZERO);
        let mut worker = WorkerState::new(3, 1000 * MEGABYTE, 1.0);
        let runs = ["first", "second", "third"].map(|name| begin(&mut worker, name, false, &[]));
        runs.into_iter().for_each(|run| measure(&mut worker, run, 20));
        kill(&mut worker, runs[2], false);
        clock::advance(Duration::from_secs(seconds));
        kill(&mut worker, runs[1], false);
        assert_eq!(actions(&mut worker, runs[1]), ["start", cause]);
    }
}

#[test]
fn a_newcomer_that_does_not_fit_is_given_back_and_then_starts_once_its_lender_is_handed_on() {
    let mut worker = worker();
    let large = begin(&mut worker, "large", false, &[]);
    worker.handle(large, Event::Reported(Report::NoCheckpoints));
    measure(&mut worker, large, 700);
    let newcomer = begin(&mut worker, "newcomer", true, &[large]);
    measure(&mut worker, newcomer, 300);
    assert_eq!(actions(&mut worker, newcomer), ["start", "Crowded"]);
    worker.forget(|&id| id == newcomer);
    let room = worker.room_by_lending().unwrap();
    assert!(room.lacking.contains(&(newcomer.run, 100 * MEGABYTE)), "{room:?}");
    assert_eq!(room.holders, [(large.run, 700 * MEGABYTE)]);

    begin(&mut worker, "newcomer", true, &[large]);
    assert!(worker.take_actions().is_empty());
    worker.handle(large, Event::Reported(Report::HandedOn));
    assert_eq!(actions(&mut worker, newcomer), ["start"]);
}

/// A worker of three cores with a run of 600 MB that has made a `report`, and a second of that size that waits for it.
fn with_a_run_that_waits_for_memory(report: Report) -> (WorkerState, [AttemptId; 2]) {
    clock::advance(Duration::ZERO);
    let mut worker = WorkerState::new(3, 1000 * MEGABYTE, 1.0);
    for (name, megabytes) in [("small", 200), ("medium", 400), ("waiting", 600)] {
        let earlier = begin(&mut worker, name, false, &[]);
        measure(&mut worker, earlier, megabytes);
        worker.forget(|_| true);
    }
    let lender = begin(&mut worker, "lender", false, &[]);
    worker.handle(lender, Event::Reported(report));
    measure(&mut worker, lender, 600);
    let waiting = begin(&mut worker, "waiting", true, &[lender]);
    assert!(actions(&mut worker, waiting).is_empty());
    (worker, [lender, waiting])
}

#[test]
fn a_run_that_waits_for_memory_keeps_out_only_those_that_would_not_fit_beside_it() {
    for report in [Report::NoCheckpoints, Report::WindowsBegin] {
        let (worker, _) = with_a_run_that_waits_for_memory(report);
        let too_large = worker.free_room().unwrap().too_large;
        let fits = |name: &str| !too_large.contains(&Hash::of(name.as_bytes()));
        assert_eq!(["small", "medium"].map(fits), [true, false]);
    }
}

#[test]
fn no_run_waits_for_the_memory_of_a_long_one_that_cannot_be_handed_on() {
    let (mut worker, [lender, waiting]) = with_a_run_that_waits_for_memory(Report::NoCheckpoints);
    clock::advance(Duration::from_secs(4));
    measure(&mut worker, lender, 600);
    assert_eq!(actions(&mut worker, waiting), ["Released"]);
    worker.forget(|&id| id == waiting);
    assert_eq!(worker.free_room().unwrap().holders, []);
}

#[test]
fn a_run_that_has_got_some_way_makes_room_through_a_checkpoint_unless_memory_is_exhausted() {
    let mut worker = WorkerState::new(2, 1000 * MEGABYTE, 1.0);
    let [older, newer] = ["older", "newer"].map(|name| begin(&mut worker, name, false, &[]));
    measure(&mut worker, newer, 400);
    measure(&mut worker, older, 520);
    assert_eq!(actions(&mut worker, newer), ["start", "hand on"]);
    measure(&mut worker, older, 590);
    assert_eq!(actions(&mut worker, newer), ["Crowded"]);
}

#[test]
fn a_sweep_whose_runs_keep_crashing_holds_up_no_other() {
    let mut worker = worker();
    for _ in 0..10 {
        let run = begin(&mut worker, "broken", false, &[]);
        kill(&mut worker, run, false);
        worker.forget(|_| true);
    }
    let too_large = |worker: &WorkerState| worker.free_room().unwrap().too_large;
    clock::advance(Duration::from_secs(25));
    assert_eq!(too_large(&worker), [Hash::of(b"broken")]);
    clock::advance(Duration::from_secs(1));
    assert_eq!(too_large(&worker), []);
}

/// Begins a helper on one core, whose spans then `lack` so many.
fn begin_helper(worker: &mut WorkerState, name: &str, lack: usize) -> AttemptId {
    let attempt = AttemptId { worker: WorkerId(2), claim: 0, run: Hash::of(name.as_bytes()) };
    let invitation =
        serde_json::json!({ "address": "127.0.0.1:1", "keys": { "certificate": "", "key": "" } });
    let assignment = serde_json::json!({
        "attempt": attempt, "job": { "label": "dcqcn", "seed": 1, "scenario": "", "inputs": {} },
        "role": { "Helper": invitation }, "threads": 1, "sweep": attempt.run, "is_interactive": true,
        "lenders": [], "work_done": 0.0,
    });
    assert!(worker.begin(&serde_json::from_value(assignment).unwrap()));
    worker.handle(attempt, Event::Prepared);
    worker.handle(attempt, Event::Reported(Report::SpansLack(Some(lack))));
    attempt
}

#[test]
fn a_span_gets_the_cores_that_it_lacks_from_other_helpers_and_uses_idle_ones_until_they_have_work()
{
    let mut worker = WorkerState::new(4, 1000 * MEGABYTE, 1.0);
    let other = begin_helper(&mut worker, "other", 2);
    let late = begin_helper(&mut worker, "late", 1);
    assert_eq!(actions(&mut worker, late), ["start"]);
    worker.handle(other, Event::Reported(Report::SpansLack(None)));
    worker.handle(other, Event::Reported(Report::Freed(3)));
    assert_eq!(actions(&mut worker, late), ["1 more"]);

    worker.share_idle_cores();
    assert_eq!((actions(&mut worker, late), worker.free_cores()), (vec!["2 idle".to_owned()], 2));
    begin(&mut worker, "run", true, &[]);
    assert_eq!(actions(&mut worker, late), ["1 idle"]);
}

use fabric_records::{RankTotals, Summary};

use super::*;

fn queued() -> RunRecord {
    RunRecord::new(Hash::of(b"run"), "incast", "hpcc", 1, "ann")
}

fn begin(record: &mut RunRecord) -> AttemptId {
    let worker = WorkerId(record.attempts.len() as i64);
    let id = AttemptId { worker, claim: 0, run: record.key };
    record.begin(id, &WorkerStatus::default(), Timestamp::now());
    id
}

fn end_an_attempt(record: &mut RunRecord, cause: Cause) -> State {
    let id = begin(record);
    record.interrupt(id, cause, "it went");
    record.state
}

pub(crate) fn result(bundle: &str) -> RunResult {
    let summary = Summary { status: Status::Finished, ..Summary::default() };
    let measured = MeasuredRun {
        summary,
        metrics: Default::default(),
        sources: Default::default(),
        requirements: Vec::new(),
        diagnoses: Vec::new(),
        broken_promises: Vec::new(),
        hardware: None,
        kinds_of_failure: None,
        busiest_link: None,
        weak_points: Vec::new(),
        lost_tails: Default::default(),
        certain_misses: Vec::new(),
        lossless_queues_at_limit: 0,
        settings_hash: None,
        measuring: None,
    };
    RunResult::new(Hash::of(bundle.as_bytes()), measured)
}

#[test]
fn a_run_that_takes_its_workers_with_it_is_given_up_on_at_the_sixth() {
    let mut record = queued();
    let states = [Cause::Lost; 6].map(|cause| end_an_attempt(&mut record, cause));

    assert_eq!(states[..5], [State::Queued; 5]);
    assert_eq!(states[5], State::Failed);
    assert_eq!(record.reason.unwrap(), "given up on after 6 attempts; the last: it went");
}

#[test]
fn heirs_do_not_keep_a_run_alive_that_has_lost_six_workers() {
    let mut record = queued();
    let mut doomed = begin(&mut record);
    while record.may_begin(1) && record.attempts.len() < 100 {
        let heir = begin(&mut record);
        record.interrupt(std::mem::replace(&mut doomed, heir), Cause::Lost, "it went");
    }
    assert_eq!((record.attempts.len(), record.state), (7, State::Running));

    record.interrupt(doomed, Cause::Lost, "it went");
    assert_eq!(record.state, State::Failed);
}

#[test]
fn a_run_that_is_too_large_for_any_disk_is_given_up_on_in_the_end() {
    let mut record = queued();
    let states = [Cause::WorkerFault; 6].map(|cause| end_an_attempt(&mut record, cause));
    assert_eq!(states[4..], [State::Queued, State::Failed]);

    let mut record = queued();
    let fails_on_one_worker = |&claim: &u64| {
        let id = AttemptId { worker: WorkerId(1), claim, run: record.key };
        record.begin(id, &WorkerStatus::default(), Timestamp::now());
        record.interrupt(id, Cause::WorkerFault, "no space left");
        record.state == State::Failed
    };
    assert_eq!((1..100).find(fails_on_one_worker), Some(50));
}

#[test]
fn workers_that_stop_in_good_order_never_count_against_a_run() {
    let mut record = queued();
    assert!((0..50).all(|_| end_an_attempt(&mut record, Cause::Released) == State::Queued));
}

#[test]
fn a_failed_run_that_is_asked_for_again_starts_afresh() {
    let mut record = queued();
    let states = [Cause::Crashed; 3].map(|cause| end_an_attempt(&mut record, cause));
    assert_eq!(states[2], State::Failed);

    record.queue();
    assert_eq!(end_an_attempt(&mut record, Cause::Crashed), State::Queued);
}

#[test]
fn of_two_attempts_only_the_first_to_commit_counts() {
    let mut record = queued();
    let (slow, quick) = (begin(&mut record), begin(&mut record));
    record.commit(quick, result("quick")).unwrap();
    let committed = record.clone();

    assert_eq!(record.commit(slow, result("slow")).unwrap_err().kind, Kind::Gone);
    record.commit(quick, result("sent twice")).unwrap();
    record.interrupt(quick, Cause::Lost, "too late");
    assert_eq!(record, committed);
}

#[test]
fn a_result_whose_summary_has_numbers_for_keys_is_read_as_it_was_written() {
    let mut result = result("bundle");
    let condensed = result.measured.summary.condensed.get_or_insert_default();
    let totals = RankTotals { rank: 1, host: 2, compute_ns: 3, exposed_communication_ns: 4 };
    condensed.most_exposed_ranks.insert(31, totals);

    let json = serde_json::to_string(&result).unwrap();
    assert_eq!(serde_json::from_str::<RunResult>(&json).unwrap(), result);
}

#[test]
fn lost_heirs_and_busy_workers_do_not_count_against_a_run() {
    let mut record = queued();
    let first = begin(&mut record);
    (0..10).for_each(|_| _ = end_an_attempt(&mut record, Cause::Lost));
    record.interrupt(first, Cause::Released, "its worker was told to stop");
    assert_eq!(record.state, State::Queued);
    assert!((0..100).all(|_| end_an_attempt(&mut record, Cause::Crowded) == State::Queued));
}

#[test]
fn two_outages_in_the_middle_of_moves_leave_a_run_queued() {
    let mut record = queued();
    for _ in 0..2 {
        for attempt in [begin(&mut record), begin(&mut record)] {
            record.interrupt(attempt, Cause::Lost, "it went");
        }
        assert_eq!(record.state, State::Queued);
    }
}

#[test]
fn an_outage_in_the_middle_of_a_move_is_one_loss_whichever_lease_ends_first() {
    for order in [[0, 1], [1, 0]] {
        let mut record = queued();
        let states = [(); 6].map(|()| {
            let attempts = [begin(&mut record), begin(&mut record)];
            order.into_iter().for_each(|at| record.interrupt(attempts[at], Cause::Lost, "it went"));
            record.state
        });
        assert_eq!(states[4..], [State::Queued, State::Failed]);
    }
}

#[test]
fn the_loss_of_an_heir_counts_once_it_has_stored_a_checkpoint() {
    let mut record = queued();
    let (giver, heir) = (begin(&mut record), begin(&mut record));
    record.interrupt(giver, Cause::Lost, "it went");
    record.forgive_attempts_before(heir);
    record.interrupt(heir, Cause::Lost, "it went");

    let states = [Cause::Lost; 5].map(|cause| end_an_attempt(&mut record, cause));
    assert_eq!(states[3..], [State::Queued, State::Failed]);
}

#[test]
fn a_run_lists_a_bounded_number_of_attempts_and_forgets_none_that_count() {
    let mut record = queued();
    (0..3).for_each(|_| _ = end_an_attempt(&mut record, Cause::Crashed));
    record.queue();
    for expected in [State::Queued, State::Queued, State::Failed] {
        (0..1000).for_each(|_| _ = end_an_attempt(&mut record, Cause::Released));
        assert_eq!(end_an_attempt(&mut record, Cause::Crashed), expected);
    }
    assert_eq!(record.attempts.len(), MAX_UNCOUNTED_ATTEMPTS + 3);
    assert_eq!(record.attempts.len() + record.attempts_dropped, 3006);
}

#[test]
fn workers_that_are_too_small_or_too_few_never_use_up_a_runs_tries() {
    let mut record = queued();
    for cause in [Cause::OutOfMemory, Cause::TooFewFollowers] {
        assert!((0..100).all(|_| end_an_attempt(&mut record, cause) == State::Queued));
    }
}

#[test]
fn a_result_takes_only_the_files_of_a_second_simulation_and_only_if_the_digests_agree() {
    let (first, mut again) = (RunResult { is_metrics_only: true, ..result("a") }, result("b"));
    again.measured.summary.wall_seconds = 2.0;
    assert_eq!(first.clone().with_files_of(again.clone()).unwrap(), result("b"));

    again.measured.summary.digest = Some("another".into());
    assert_eq!(first.with_files_of(again).unwrap_err().kind, Kind::Invalid);
}

#[test]
fn the_workers_of_one_machine_with_a_bad_disk_count_once() {
    let mut record = queued();
    let broken = WorkerStatus { machine: "broken".into(), ..WorkerStatus::default() };
    for worker in 0..20 {
        let id = AttemptId { worker: WorkerId(worker), claim: 0, run: record.key };
        record.begin(id, &broken, Timestamp::now());
        record.interrupt(id, Cause::WorkerFault, "no space left");
    }
    assert_eq!(record.state, State::Queued);
    assert!(record.failed_on().contains(&broken.machine));
}

#[test]
fn nothing_that_grows_with_a_run_is_in_its_record() {
    let mut whole = result("bundle");
    let summary = &mut whole.measured.summary;
    (summary.digest, summary.seed) = (Some("digest".into()), 7);
    summary.sampling.get_or_insert_default().late_ns.extend((0..100_000).map(|it| (it, 1)));
    summary.cycle.extend(0..100_000);
    summary.diagnosis.push("word ".repeat(200_000));

    let (kept, file) = whole.clone().for_ledger();
    assert!(serde_json::to_vec(&kept).unwrap().len() < 4096 && kept.measured.is_result());
    let file: MeasuredRun = serde_json::from_slice(&file.unwrap()).unwrap();
    assert_eq!(with_outline_of(&kept.measured.summary, file.summary), whole.measured.summary);
}

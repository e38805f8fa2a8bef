use fabric_check::{CheckStatus, check};
use fabric_records::{Run, RunWriter, Status, Summary, TABLES, renew_hashes};

use crate::records::Records;

#[test]
fn clean_records_keep_every_promise() {
    assert_eq!(Records::clean().judge().status(), CheckStatus::Kept);
}

#[test]
fn saved_needs_two_copies() {
    let mut records = Records::clean();
    records.summary.saved = true;
    assert_eq!(records.violations(4), ["saved on fewer than two machines"]);
    records.summary.copies = 2;
    assert!(records.keeps(4));
}

#[test]
fn a_summary_must_agree_with_its_rows() {
    let mut records = Records::clean();
    records.summary.drops.overflow = 5;
    let printed = records.printed();
    assert!(printed.contains("drops.overflow is 5, but the rows give 0"), "{printed}");
}

#[test]
fn a_finished_run_needs_every_table() {
    for table in TABLES {
        let (_desk, run) = Records::clean().write();
        std::fs::write(run.dir.join(format!("{table}.parquet")), "PAR1").unwrap();
        renew_hashes(&run.dir).unwrap();
        assert_eq!(
            check(&Run::open(&run.dir).unwrap()).unwrap().status(),
            CheckStatus::Broken,
            "{table}"
        );
    }
}

#[test]
fn a_run_that_died_is_incomplete_and_is_not_said_to_have_kept_anything_of_the_fabric() {
    let desk = tempfile::tempdir().unwrap();
    let dir = desk.path().join("run");
    drop(RunWriter::create(&dir, &Records::clean().summary, "").unwrap());

    let report = check(&Run::open(&dir).unwrap()).unwrap();

    assert_eq!(report.status(), CheckStatus::Incomplete);
    assert_eq!(report.to_string().matches("not judged").count(), 3);
}

#[test]
fn a_run_that_died_cannot_pass_by_calling_itself_finished() {
    let desk = tempfile::tempdir().unwrap();
    let dir = desk.path().join("run");
    drop(RunWriter::create(&dir, &Records::clean().summary, "").unwrap());
    let mut run = Run::open(&dir).unwrap();
    run.summary.status = Status::Finished;

    let printed = check(&run).unwrap().to_string();

    assert!(printed.contains("finished although it stopped early"), "{printed}");
    assert!(printed.contains("unreadable tables in a finished run"), "{printed}");
}

#[test]
fn a_run_whose_records_were_discarded_is_not_said_to_have_kept_anything_of_the_fabric() {
    let desk = tempfile::tempdir().unwrap();
    let dir = desk.path().join("run");
    let summary = Summary { reason: Some(Summary::PROCESS_LOST.into()), ..Summary::default() };
    RunWriter::create(&dir, &summary, "").unwrap().finish(&summary).unwrap();

    let report = check(&Run::open(&dir).unwrap()).unwrap();

    assert_eq!(report.status(), CheckStatus::Incomplete);
    assert_eq!(report.to_string().matches("not judged").count(), 3);
}

/// Leaves a run that was stopped in good order, with its tables closed.
fn stopped_run() -> (tempfile::TempDir, Run) {
    let mut records = Records::clean();
    records.summary.status = Status::Incomplete;
    records.summary.reason = Some(Summary::INTERRUPTED.into());
    records.write()
}

#[test]
fn a_run_that_died_between_closing_its_tables_and_writing_its_summary_is_only_incomplete() {
    let (desk, run) = stopped_run();
    let begun = desk.path().join("begun");
    drop(RunWriter::create(&begun, &Summary::default(), "").unwrap());
    std::fs::rename(begun.join("summary.json"), run.dir.join("summary.json")).unwrap();

    let report = check(&Run::open(&run.dir).unwrap()).unwrap();

    assert_eq!(report.status(), CheckStatus::Incomplete, "{report}");
}

#[test]
fn a_run_that_is_resumed_while_it_is_checked_is_not_called_damaged() {
    let (_desk, run) = stopped_run();
    let _resumed = RunWriter::reopen(&run.dir, &[]).unwrap();

    let report = check(&run).unwrap();

    assert_eq!(report.status(), CheckStatus::Incomplete, "{report}");
}

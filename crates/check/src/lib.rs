//! The four promises, judged from a run's records alone.
//!
//! This crate does not depend on the model or the engine, so a mistake there cannot excuse itself
//! here. The summary is trusted for settings, never for totals.
//!
//! Promise 1 is `drops`, promise 2 `deliveries` and `order`, promise 3 `pauses`, and promise 4
//! `folder`. They know the links from `wiring`, and what faults had disabled from `outages`.
//! `unrecorded` says what a live fabric's record cannot show.

mod deliveries;
mod drops;
mod estimated;
mod folder;
mod order;
mod outages;
mod pauses;
mod report;
mod unrecorded;
mod wiring;

use fabric_records::{Error, Records, Run, Status};

pub use outages::Outages;
pub use report::{CheckReport, CheckStatus, Finding, Promise, Violation};
pub use wiring::Wiring;

use folder::Totals;

/// Judges a run.
///
/// Tables that cannot be read are an error only where they break no promise and no interruption
/// explains them, or where the machine is at fault and not the run, as when it lacks file descriptors
/// or a read gives an I/O error.
pub fn check(run: &Run) -> Result<CheckReport, Error> {
    let report = check_as_opened(run);
    // A run that has been resumed since it was opened has replaced the tables that its summary listed.
    let latest = run.summary.can_resume().then(|| Run::open_unverified(&run.dir).ok()).flatten();
    match latest {
        Some(latest) if latest.summary.attempts > run.summary.attempts => check(&latest),
        _ => report,
    }
}

fn check_as_opened(run: &Run) -> Result<CheckReport, Error> {
    let mut saving = folder::check_status(run);
    let judged = Records::read(run).and_then(|records| {
        // No hash vouches for the tables that are too long to hold, and some are used by no promise.
        if !run.has_hashes() {
            records.read_through()?;
        }
        // Every fabric has nodes, so without them the tables were emptied and show nothing.
        if run.summary.status == Status::Incomplete && records.nodes.is_empty() {
            return Ok(CheckReport::without_records(run, saving.clone()));
        }
        check_records(run, &records)
    });
    let mut unreadable = None;
    let mut report = match judged {
        Ok(report) => report,
        Err(Error::Unclosed(_)) if run.summary.status == Status::Incomplete => {
            CheckReport::new(run, vec![saving])
        }
        Err(error) if run.summary.status == Status::Finished && !error.leaves_files_unknown() => {
            saving.add_violation("unreadable tables in a finished run", || error.to_string());
            CheckReport::new(run, vec![saving])
        }
        Err(error) if error.leaves_files_unknown() => {
            unreadable = Some(error);
            CheckReport::new(run, vec![saving])
        }
        Err(error) => return Err(error),
    };
    let status = report.findings.last_mut().expect("the last promise is always judged");
    for error in run.damage() {
        if error.leaves_files_unknown() {
            unreadable.get_or_insert(error);
        } else {
            status.add_violation("files that are not as the run wrote them", || error.to_string());
        }
    }
    // A file that cannot be read does not undo what another shows to be broken.
    unreadable.filter(|_| report.status() != CheckStatus::Broken).map_or(Ok(report), Err)
}

/// Makes the `report` on a run's first folder hold for a copy of it, whose summary may say that it is saved.
pub fn check_copy(copy: &Run, mut report: CheckReport) -> CheckReport {
    let (fresh, status) = (folder::check_status(copy), report.findings.last_mut());
    let status = status.expect("the last promise is always judged");
    status.evidence = fresh.evidence;
    status.violations.extend(fresh.violations);
    report.dir.clone_from(&copy.dir);
    report
}

/// Judges a run whose tables have been read.
pub fn check_records(run: &Run, records: &Records) -> Result<CheckReport, Error> {
    let summary = &run.summary;
    if !summary.basis().is_packet() {
        return Ok(estimated::report(run, folder::check_status(run)));
    }
    let wiring = Wiring::from_rows(summary, &records.ports, &records.nodes);
    let outages = Outages::from_rows(&records.faults, &wiring);
    let mut totals = Totals::default();
    let findings = vec![
        drops::check(summary, records, &wiring, outages, &mut totals)?,
        deliveries::check(summary, records, &wiring.names, &mut totals)?,
        pauses::check(summary, records, &wiring, &mut totals)?,
        folder::check_totals(run, &totals),
    ];
    Ok(CheckReport::new(run, findings))
}

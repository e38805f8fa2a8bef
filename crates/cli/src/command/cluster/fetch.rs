//! `fabric-bench runs fetch`: copies run folders from a cluster, with what a verdict on them must know.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use fabric_bench::Withdrawn;
use fabric_cluster::api::Sweep;
use fabric_cluster::{Remote, RunRecord};
use fabric_records::run_dir;
use fabric_study::{Plan, PlanFile};

use crate::exit::{Exit, Failure, Outcome, eprint_line, print_line};

/// Fetches the runs with these `records`, which may be those of a whole `sweep`.
///
/// Runs that differ only in their settings would share a folder, so then each gets one of its own.
/// A run that was fetched in other company stays where it is.
pub fn fetch(remote: &Remote, records: &[RunRecord], sweep: Option<&Sweep>, out: &Path) -> Outcome {
    let mut keys = HashSet::new();
    let records = Vec::from_iter(records.iter().filter(|run| keys.insert(run.key)));
    // The results are worth having even if the list of their sweep is lost.
    let outline = sweep.and_then(|sweep| remote.wait(remote.client.outline(sweep)).ok());
    let jobs = outline.iter().flat_map(|it| &it.jobs);
    let deleted = jobs.filter(|job| keys.insert(job.key.into())).map(|job| (&job.label, job.seed));
    let places =
        BTreeSet::from_iter(records.iter().map(|run| (&run.scheme, run.seed)).chain(deleted));
    // Runs without a result count too, so that a later fetch puts each run in the same place.
    let is_crowded = places.len() < keys.len();
    let comparison = sweep.filter(|_| !is_crowded);
    let (done, missing): (Vec<&RunRecord>, Vec<_>) =
        records.iter().partition(|it| it.result.is_some());
    missing.iter().for_each(|run| {
        eprint_line(format_args!("run {} has no result: it is {}", run.key.short(), run.state))
    });
    let place = |run: &&RunRecord| {
        let [shared, own] = [out.to_owned(), out.join(run.key.short())]
            .map(|parent| run_dir(&parent, &run.scheme, run.seed));
        let (usual, other) = if is_crowded { (own, shared) } else { (shared, own) };
        (
            run.key,
            if run.result.as_ref().is_some_and(|it| it.is_in(&other)) { other } else { usual },
        )
    };
    let (wanted, mut last_error) = (Vec::from_iter(done.iter().map(place)), None);

    // Folders that are there already come first, so that a refusal of one changes nothing.
    let (old, absent): (Vec<_>, Vec<_>) =
        wanted.iter().cloned().partition(|(_, dir)| dir.symlink_metadata().is_ok());
    let mut checked = remote.wait(remote.client.fetch_available(&old))?.into_iter();

    let new = Vec::from_iter(absent.iter().map(|(_, dir)| dir.as_path()));
    let withdrawn = Withdrawn::covering(&new, out);
    let plans = if comparison.is_some() { plans(&places) } else { Vec::new() };
    let plan_files = Vec::from_iter(plans.iter().filter_map(|it| PlanFile::write(out, it)));
    let fetched = remote.wait(remote.client.fetch_available(&absent));
    let present = wanted.iter().filter(|(_, dir)| dir.exists()).count();
    // The folder may have a run from before it was deleted.
    let has_all = places.iter().all(|&(scheme, seed)| run_dir(out, scheme, seed).exists());
    if present == 0 || present == keys.len() || has_all {
        plan_files.into_iter().for_each(PlanFile::remove);
    }
    if new.iter().any(|dir| dir.exists()) {
        for warning in withdrawn.warnings() {
            eprint_line(format_args!("warning: {warning}"));
        }
    } else {
        withdrawn.restore();
    }

    let mut fetched = fetched?.into_iter();
    let has_auto_seeds = !is_crowded && outline.as_ref().is_some_and(|it| it.has_auto_seeds);
    let new = HashSet::<_>::from_iter(new);
    for (run, (_, dir)) in done.iter().zip(&wanted) {
        let fetches = if new.contains(dir.as_path()) { &mut fetched } else { &mut checked };
        match fetches.next().expect("each run has an outcome") {
            Ok(mut run) => {
                // A run that was in the folder already may have been asked for in another way.
                if has_auto_seeds && new.contains(run.dir.as_path()) {
                    run.summary.auto_seeds = true;
                    run.write_summary().map_err(Failure::incomplete)?;
                }
                print_line(run.dir.display())?;
            }
            Err(mut error) => {
                error.message = format!("cannot fetch run {}: {error}", run.key.short());
                last_error.replace(error).into_iter().for_each(eprint_line);
            }
        }
    }
    last_error.map_or(Ok(()), Err)?;
    Ok(if missing.is_empty() { Exit::Done } else { Exit::Incomplete })
}

/// Returns plans that together have exactly these schemes and seeds.
fn plans(runs: &BTreeSet<(&String, u64)>) -> Vec<Plan> {
    let runs = Vec::from_iter(runs.iter().copied());
    let mut by_seeds = BTreeMap::<_, Vec<String>>::new();
    for span in runs.chunk_by(|a, b| a.0 == b.0 && a.1 + 1 == b.1) {
        let ((scheme, first), (_, last)) = (span[0], span[span.len() - 1]);
        by_seeds.entry((first, last)).or_default().push(scheme.clone());
    }
    let plan =
        |((first, last), schemes)| Plan { schemes, seeds: first..=last, asked_unix_micros: None };
    by_seeds.into_iter().map(plan).collect()
}

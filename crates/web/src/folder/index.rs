//! One look through a folder. It follows no symbolic link, and reads only what has changed.

use std::cell::LazyCell;
use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use fabric_cluster::State;
use fabric_records::Run;
use fabric_study::reports;
use fabric_study::sweep::SweepFolder;
use fabric_study::{PlanFile, RunCounts};
use jiff::Timestamp;
use serde::Deserialize;

use super::indexed_run::{IndexedRun, SUMMARY, changed, id_of};
use super::reports::StoredReports;
use super::varied::{Inputs, describe};
use super::verdict::{Identities, StoredVerdict};
use crate::source::{SweepEntry, SweepState};

pub const REPORT: &str = "report.html";

pub struct Index {
    /// Newest first.
    pub runs: Vec<Arc<IndexedRun>>,
    /// By their ids.
    pub sweeps: BTreeMap<String, IndexedSweep>,
    /// Names the folders that could not be listed.
    pub warnings: Vec<String>,
    pub made: Instant,
    pub took: Duration,
}

/// A sweep or a comparison, as it was when the index was made.
pub struct IndexedSweep {
    pub entry: SweepEntry,
    pub dir: PathBuf,
    /// Only a comparison has one.
    pub verdict: Option<StoredVerdict>,
    reports: Arc<StoredReports>,
    pub inputs: Arc<Inputs>,
    /// Why its stored answer cannot be repeated, if it cannot.
    pub objection: Option<String>,
    /// Whether another build made its newest run.
    pub is_of_other_build: bool,
}

/// What one walk through the folder found.
struct Walk {
    /// Each run's file, with when it changed.
    files: Vec<(PathBuf, Timestamp)>,
    /// The folders that have a report or a sweep's state.
    sweeps: Vec<PathBuf>,
    warnings: Vec<String>,
}

impl Index {
    pub fn of(root: &Path, earlier: Option<&Self>) -> Self {
        let started = Instant::now();
        let known = earlier.iter().flat_map(|index| &index.runs);
        let known: HashMap<_, _> = known.map(|it| (it.file.as_os_str(), it)).collect();
        let Walk { files, sweeps: sweep_dirs, warnings } = walk(root);
        let current = |(file, changed): (PathBuf, Timestamp)| match known.get(file.as_os_str()) {
            // A run without a result can die, or go on, with no change to its summary.
            Some(&old) if old.entry.when == changed && old.entry.durability.is_some() => {
                Some(old.clone())
            }
            _ => IndexedRun::read(root, file).map(Arc::new),
        };
        let mut runs: Vec<_> = files.into_iter().filter_map(current).collect();
        runs.sort_by(|a, b| b.sort_key().cmp(&a.sort_key()));
        let sweeps = sweeps(root, sweep_dirs, &runs, earlier);
        Self { runs, sweeps, warnings, made: Instant::now(), took: started.elapsed() }
    }
}

fn walk(root: &Path) -> Walk {
    let (mut files, mut sweeps, mut warnings) = (Vec::new(), Vec::new(), Vec::new());
    let mut unvisited = vec![root.to_owned()];
    while let Some(dir) = unvisited.pop() {
        let summary = dir.join(SUMMARY);
        if let Some(changed) = changed(&summary).filter(|_| Run::is_run_folder(&dir)) {
            files.push((summary, changed));
            continue;
        }
        let entries = match fs::read_dir(&dir).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
            Ok(entries) => entries,
            // It has just been removed, or it is the file system's own.
            Err(error)
                if error.kind() == io::ErrorKind::NotFound || dir.ends_with("lost+found") =>
            {
                continue;
            }
            Err(error) => {
                warnings.push(format!("Any runs in {} are not shown: {error}.", dir.display()));
                continue;
            }
        };
        for entry in entries {
            let (path, name) = (entry.path(), entry.file_name());
            let is_result = dir.ends_with("runs") && has_name_of_result(&path);
            if name.as_encoded_bytes().starts_with(b".") {
                // It is being put together, or is not ours.
            } else if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                unvisited.push(path);
            } else if name == REPORT || name == "state.json" {
                sweeps.push(dir.clone());
            } else if is_result && !path.with_extension("").exists() {
                files.extend(changed(&path).map(|changed| (path, changed)));
            }
        }
    }
    warnings.sort();
    Walk { files, sweeps, warnings }
}

/// Whether a file is named as a sweep's stored result is, by its job's key of 64 hexadecimal digits.
fn has_name_of_result(path: &Path) -> bool {
    let key = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".json"));
    key.is_some_and(|key| key.len() == 64 && key.bytes().all(|it| it.is_ascii_hexdigit()))
}

fn sweeps(
    root: &Path,
    dirs: Vec<PathBuf>,
    runs: &[Arc<IndexedRun>],
    earlier: Option<&Index>,
) -> BTreeMap<String, IndexedSweep> {
    let mut members: BTreeMap<String, (PathBuf, Vec<&IndexedRun>)> = BTreeMap::new();
    members
        .extend(dirs.into_iter().filter_map(|dir| Some((id_of(&dir, root)?, (dir, Vec::new())))));
    for run in runs {
        let Some(id) = &run.sweep else { continue };
        members.entry(id.clone()).or_insert_with(|| (root.join(id), Vec::new())).1.push(run);
    }
    let identities: LazyCell<Identities<'_>, _> =
        LazyCell::new(|| runs.iter().map(|run| (&*run.entry.id, run.identity())).collect());
    let indexed = |(id, (dir, runs)): (String, (PathBuf, Vec<&IndexedRun>))| {
        let before = earlier.and_then(|index| index.sweeps.get(&id));
        let earlier = before.and_then(|it| it.verdict.as_ref());
        // A sweep writes its page over that of a comparison, but leaves the comparison's verdict.
        let verdict = changed(&dir.join(reports::of_verdict_in(&dir)[0]))
            .filter(|&written| changed(&dir.join("state.json")).is_none_or(|it| it <= written))
            .map(|written| StoredVerdict::check(&dir, &id, written, earlier, &identities));
        let is_of_other_build =
            runs.first().is_some_and(|run| run.is_of_other_build || run.is_measured_otherwise());
        let published: Published =
            SweepFolder(dir.clone()).state().ok().flatten().unwrap_or_default();
        let is_local =
            verdict.is_none() && published.runner.as_ref().is_some_and(|it| it.cluster.is_none());
        let reports = StoredReports::read(&dir, is_local, before.map(|it| &it.reports));
        let verdict = verdict.filter(|_| reports.damaged.is_none_or(|name| name == REPORT));
        let outdated =
            verdict.as_ref().filter(|it| it.is_out_of_date()).and_then(StoredVerdict::caveat);
        let objection = outdated
            .or_else(|| reports.objection(&runs.iter().filter_map(|it| it.key()).collect()));
        let mut entry = sweep(id.clone(), &dir, published, &runs);
        // The runs of a verdict on designs lie further down.
        if let (0, Some(verdict)) = (entry.total, &verdict) {
            (entry.total, entry.ended) = (verdict.run_count(), verdict.run_count());
        }
        let inputs = Inputs::read(&runs, before.map(|it| &it.inputs));
        (id, IndexedSweep { entry, dir, verdict, reports, inputs, objection, is_of_other_build })
    };
    let mut sweeps: BTreeMap<_, _> = members.into_iter().map(indexed).collect();
    let given = Vec::from_iter(sweeps.values().map(|it| (it.entry.name.as_str(), &*it.inputs)));
    let all = describe(&given);
    for (sweep, varied) in sweeps.values_mut().zip(all) {
        sweep.entry.varied = varied;
    }
    sweeps
}

/// What the driver of a sweep or a search publishes, of which only this matters here.
#[derive(Default, Deserialize)]
struct Published {
    progress: Option<RunCounts>,
    budget: Option<String>,
    runner: Option<PublishedRunner>,
}

#[derive(Deserialize)]
struct PublishedRunner {
    cluster: Option<serde::de::IgnoredAny>,
}

/// `runs` are those in the folder, newest first. A sweep's driver knows of those still to come too.
fn sweep(id: String, dir: &Path, published: Published, runs: &[&IndexedRun]) -> SweepEntry {
    let (folder, published_at) = (SweepFolder(dir.to_owned()), changed(&dir.join("state.json")));
    let is_driven = published_at.is_some() && folder.is_locked();
    let Published { progress: published, budget, .. } = published;
    let mut plans = PlanFile::read_all(dir);
    plans.retain(|(plan, is_alive)| {
        let is_own =
            |run: &&IndexedRun| plan.owns(&run.entry.scheme, run.entry.seed, run.asked_unix_micros);
        // The latest command counts even if it was killed before any of its runs had a folder.
        let is_latest = runs.iter().all(|run| run.asked_unix_micros <= plan.asked_unix_micros);
        *is_alive || is_latest || runs.iter().any(is_own)
    });
    let runs = Vec::from_iter(runs.iter().map(|run| &run.entry));
    let present = || runs.iter().map(|run| (&run.scheme, run.seed));
    let not_begun = plans.iter().map(|(plan, _)| plan.missing(present())).max().unwrap_or(0);
    let is_driven = is_driven || plans.iter().any(|&(_, is_alive)| is_alive);
    let progress = published.unwrap_or_else(|| RunCounts {
        total: runs.len().saturating_add(not_begun),
        done: runs.iter().filter(|run| run.durability.is_some()).count(),
        running: runs.iter().filter(|run| run.state == State::Running).count(),
        ..RunCounts::default()
    });
    let (ended, reported_at) = (progress.done + progress.failed, changed(&dir.join(REPORT)));
    let state = if is_driven || published.is_none() && progress.running > 0 {
        SweepState::UnderWay
    } else if ended == progress.total {
        SweepState::Ended
    } else {
        SweepState::CutShort
    };
    let newest = runs.first();
    SweepEntry {
        name: newest.map_or(&id, |run| &run.name).clone(),
        varied: String::new(),
        origin: id.clone(),
        when: newest.map(|run| run.when).max(published_at).max(reported_at).unwrap_or_default(),
        total: progress.total,
        is_total_final: published.is_some() || !plans.is_empty(),
        budget,
        running: if state == SweepState::UnderWay { progress.running } else { 0 },
        has_report: reported_at.is_some() && state != SweepState::UnderWay,
        id,
        state,
        ended,
    }
}

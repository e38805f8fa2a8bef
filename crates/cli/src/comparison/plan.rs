//! The runs of a comparison, checked before any is started.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use fabric_durable::{OutputError, WriteTimes};
use fabric_measure::has_fabric_and_load;
use fabric_records::{Run, RunWriter, Summary};
use fabric_scenario::{Loader, Request};
use fabric_study::{
    JobFactory, Plan, PlanFile, PlannedRun, ensure_resumable, other_input, reports,
};

use super::selection::runs_in;
use super::{Simulated, find_runs};
use crate::backend::Backend;
use crate::output::OutputDir;
use crate::{Error, Options, Processes, Result, Scenario};

/// A tenth of the usual lookahead, at which processes wait about ten times as often.
const SHORT_LOOKAHEAD_NS: u64 = 100;

/// The runs of a comparison, checked but not started.
///
/// [`Scenario::compare`] takes all the steps at once. Take them one by one to show the plan's
/// warnings, to resume a folder, or to judge the runs that ended before a cancellation:
///
/// ```
/// # use fabric_bench::{ComparisonPlan, Options, Scenario};
/// # let scenario: Scenario = r#"topology = { kind = "star", hosts = 3 }
/// #     reads = [{ servers = 2, clients = 1, bytes = "64KiB" }]"#.parse()?;
/// let plan = ComparisonPlan::new(&scenario, &Options::new())?;
/// assert!(plan.warnings().is_empty());
/// let simulated = plan.simulate()?;
/// assert!(simulated.is_complete());
/// let results = simulated.judge()?;
/// # Ok::<(), fabric_bench::Error>(())
/// ```
pub struct ComparisonPlan {
    pub(super) runs: Vec<PlannedRun>,
    /// Set only when a whole folder is resumed: its runs that have a result already.
    pub(super) ended_before: Option<Vec<Run>>,
    /// The folders of the runs that were there when this was planned.
    pub(super) found_before: BTreeSet<PathBuf>,
    pub(super) out: OutputDir,
    pub(super) options: Options,
    warnings: Vec<String>,
}

impl ComparisonPlan {
    /// Plans every scheme of the `scenario` on every seed of the `options`.
    pub fn new(scenario: &Scenario, options: &Options) -> Result<Self> {
        options.check()?;
        let seeds = options.seed_range().of(&scenario.loaded)?;
        let out = OutputDir::of(options)?;
        let runs = PlannedRun::all(&scenario.loaded, seeds.clone(), out.path());
        // A verdict would not find a run behind a link, and resuming would write to another folder.
        let outputs = reports::in_folder(out.path());
        for run in &runs {
            outputs.check_no_link(run.dir.strip_prefix(out.path()).unwrap_or(&run.dir))?;
            ensure_usable(&run.dir, options.resume)?;
        }
        let present = runs_in(out.path(), Error::InvalidInput)?.runs;
        if options.resume {
            ensure_all_resumable(&runs)?;
            ensure_begun_with(&runs, &present, out.path())?;
        }
        let mut warnings = scenario.loaded.warnings_of_seeds(seeds);
        if let (Some(first), Some(processes)) = (runs.first(), options.processes) {
            warnings.extend(short_lookahead_warning(first, processes)?);
        }
        let found_before = present.into_iter().map(|run| run.dir).collect();
        Ok(Self { runs, ended_before: None, found_before, out, options: options.clone(), warnings })
    }

    /// Plans to finish the runs in or below `dir` that were cut short, each with the scenario and
    /// seed that its own folder holds. The seeds and the folder of the `options` are not used.
    pub fn resume(dir: impl AsRef<Path>, options: &Options) -> Result<Self> {
        let options = options.clone().resume(true);
        options.check()?;
        let found = find_runs(&dir)?;
        for run in &found {
            RunWriter::ensure_idle(&run.dir).map_err(Error::invalid_input)?;
        }
        let found_before = found.iter().map(|run| run.dir.clone()).collect();
        let (cut_short, ended): (Vec<_>, Vec<_>) =
            found.into_iter().partition(|run| run.summary.can_resume());
        let runs: Vec<_> = cut_short.into_iter().map(plan_again).collect::<Result<_>>()?;
        ensure_all_resumable(&runs)?;
        let out = OutputDir::Named(dir.as_ref().to_owned());
        Ok(Self {
            runs,
            ended_before: Some(ended),
            found_before,
            out,
            options,
            warnings: Vec::new(),
        })
    }

    /// What will make the runs slow, and what is odd on only some of their seeds. [`Scenario::warnings`] has those about the scenario itself.
    pub fn warnings(&self) -> &[String] {
        &self.warnings
    }

    /// Does the runs. An earlier `report.html` and `verdict.json`, which would lack them, are removed first.
    ///
    /// If it is cancelled on this machine, it returns the runs that were started. A cluster goes on
    /// with its runs, so there a cancellation gives [`Error::Cancelled`], with the batch's id.
    pub fn simulate(self) -> Result<Simulated> {
        let backend = Backend::open(&self.options)?;
        let out = self.out.path();
        reports::in_folder(out).check(&[reports::PAGE, reports::VERDICT])?;
        let has_result = |run: &PlannedRun| {
            Run::open_unverified(&run.dir).is_ok_and(|run| !run.summary.can_resume())
        };
        let stages =
            || Vec::from_iter(self.runs.iter().map(|it| (it.dir.exists(), has_result(it))));
        let earlier_stages = stages();
        let adds_results = !earlier_stages.iter().all(|&(_, has_result)| has_result);
        let are_runs_sound = |dir: &Path| {
            let is_sound = |run: &Run| run.summary.can_resume() || run.verify().is_ok();
            runs_in(dir, Error::InvalidInput).is_ok_and(|it| it.runs.iter().all(is_sound))
        };
        let withdraw = |dir: &Path| reports::Withdrawn::of_comparison(dir, || are_runs_sound(dir));
        let (mut earlier_reports, mut warnings) = (Vec::new(), Vec::new());
        if adds_results {
            earlier_reports.push(withdraw(out)?);
            // These reports may be edited or another user's, which is no reason not to resume.
            for dir in self.other_judged_folders() {
                match withdraw(&dir) {
                    Ok(withdrawn) => earlier_reports.push(withdrawn),
                    Err(error) => warnings
                        .push(format!("a report that lacks the resumed runs stays: {error}")),
                }
            }
        }
        // A run may have been killed between writing its result and removing its checkpoints.
        for run in self.ended_before.iter().flatten() {
            fabric_engine::CheckpointFolder::of(&run.dir).remove();
        }
        let plan_file = self.plan_file();
        let runs = self.runs.iter().zip(&earlier_stages);
        let new = runs.filter_map(|(run, (existed, _))| (!existed).then_some(run));
        let asked_at = SystemTime::now();
        // One of several runs may begin after those of a later command, which must not take it for later.
        let has_several = plan_file.is_some();
        let recorded = has_several.then(|| self.record_when_asked(new.clone(), asked_at));
        let folders = backend.fill_folders(
            &self.runs,
            &self.options,
            asked_at.duration_since(std::time::UNIX_EPOCH).unwrap_or_default().as_micros() as u64,
        );
        let recorded = recorded
            .unwrap_or_else(|| self.record_when_asked(new.filter(|it| it.dir.exists()), asked_at));
        // A command that fails before any of its runs has begun leaves the folder as it was.
        let has_begun = self.runs.iter().any(|run| run.dir.exists());
        let is_cut_short = match &folders {
            Ok(folders) => folders.missing.iter().any(|run| run.failure.is_none()),
            Err(_) => has_begun,
        };
        // The runs that a resumption found there are no reason to do without the reports.
        let are_current = || !has_begun || (folders.is_err() && stages() == earlier_stages);
        if adds_results && are_current() {
            earlier_reports.into_iter().for_each(reports::Withdrawn::restore);
        }
        if let Some(plan_file) = plan_file.filter(|_| !is_cut_short) {
            plan_file.remove();
        }
        let folders = folders?;
        recorded?;
        Ok(Simulated::new(self, folders, warnings))
    }

    /// The other folders that have a verdict on a run which is to be resumed. The folder that was given may be
    /// above that of the run's comparison, or below it.
    fn other_judged_folders(&self) -> BTreeSet<PathBuf> {
        let resumed = self.runs.iter().filter(|_| self.ended_before.is_some());
        let mut folders = BTreeSet::new();
        for run in resumed.filter_map(|run| run.dir.canonicalize().ok()) {
            // A run is in COMPARISON/SCHEME/SEED.
            folders.extend(run.ancestors().take(3).map(Path::to_owned));
        }
        let out = self.out.path().canonicalize().ok();
        folders.retain(|dir| Some(dir) != out.as_ref() && dir.join(reports::VERDICT).exists());
        folders
    }

    /// Records that these `new` runs were asked for at `time`. The latest run's requirements hold for
    /// all, and neither the times of a copy's files nor those of a cluster's results show which that is.
    fn record_when_asked<'a>(
        &self,
        new: impl Iterator<Item = &'a PlannedRun>,
        time: SystemTime,
    ) -> Result<()> {
        let out = self.out.path();
        if !self.out.is_kept() {
            return Ok(());
        }
        let scenario = |run: &PlannedRun| {
            let name = run.dir.strip_prefix(out).ok()?.join("scenario.toml");
            Some((name, run.scenario.resolved(&run.label, run.seed).toml))
        };
        let recorded = WriteTimes::record(out, &Vec::from_iter(new.filter_map(scenario)), time);
        Ok(recorded.map_err(|error| OutputError::Failed(out.to_owned(), error))?)
    }

    /// Records the plan in its folder, if stopping between two runs, or two fetches, would leave no sign.
    fn plan_file(&self) -> Option<PlanFile> {
        let is_new = self.ended_before.is_none();
        let [first, .., last] = &self.runs[..] else { return None };
        let plan =
            Plan { schemes: first.scenario.labels().to_vec(), seeds: first.seed..=last.seed };
        (is_new && self.out.is_kept()).then(|| PlanFile::write(self.out.path(), &plan))?
    }
}

/// Refuses a run folder that holds results, unless it `may_exist`, or that is being written.
fn ensure_usable(dir: &Path, may_exist: bool) -> Result<()> {
    if !may_exist && dir.symlink_metadata().is_ok() {
        let exists = fabric_records::Error::Exists(dir.to_owned());
        let remedy = "give another --out, or --resume to do only what is missing";
        return Err(Error::InvalidInput(format!("{exists}; {remedy}")));
    }
    if dir.exists() {
        RunWriter::ensure_idle(dir).map_err(Error::invalid_input)?;
    }
    Ok(())
}

/// Compares each of the `planned` runs that has a folder with its inputs. Runs are done side by side,
/// so others would have begun if that were left until each one's turn.
fn ensure_all_resumable(planned: &[PlannedRun]) -> Result<()> {
    let factory = JobFactory::default();
    for run in planned.iter().filter(|run| run.dir.symlink_metadata().is_ok()) {
        let job = factory.job(&run.scenario, &run.label, run.seed);
        ensure_resumable(&run.dir, &job).map_err(Error::invalid_input)?;
    }
    Ok(())
}

/// Refuses to resume in a folder whose runs all had other inputs than the `planned` ones, although
/// they are of other schemes or seeds. A folder may hold the runs of several commands, so it is
/// enough that one run has these inputs.
fn ensure_begun_with(planned: &[PlannedRun], present: &[Run], out: &Path) -> Result<()> {
    let has_begun = planned.iter().any(|run| run.dir.exists());
    let Some(first) = planned.first().filter(|_| !has_begun) else { return Ok(()) };
    let (scenario, factory) = (&first.scenario, JobFactory::default());
    let has_these_inputs = |run: &Run| {
        let Summary { scheme, seed, .. } = &run.summary;
        if scenario.labels().contains(scheme) {
            other_input(run, &factory.job(scenario, scheme, *seed)).is_none()
        } else {
            has_fabric_and_load(run, &scenario.resolved(&first.label, *seed))
        }
    };
    if present.is_empty() || present.iter().any(has_these_inputs) {
        return Ok(());
    }
    Err(Error::InvalidInput(format!(
        "{} was begun with other inputs; give only the folder to go on with those, or leave out \
         --resume to add these runs to it",
        out.display()
    )))
}

/// Plans a run with the resolved scenario that it was begun with.
fn plan_again(run: Run) -> Result<PlannedRun> {
    let label = run.summary.scheme.clone();
    let schemes = vec![label.clone()];
    let request = Request { scenario: Some(run.scenario()), schemes, ..Request::default() };
    let scenario = Arc::new(Loader::within(&run.dir).load(&request)?);
    Ok(PlannedRun { scenario, label, seed: run.summary.seed, dir: run.dir })
}

/// Processes wait for each other once in every lookahead, however little happens in it.
fn short_lookahead_warning(run: &PlannedRun, processes: Processes) -> Result<Option<String>> {
    let fabric = run.scenario.build(&run.label, run.seed)?.fabric;
    let lookahead = fabric_engine::lookahead_between_processes(&fabric, processes.count());
    let is_slow = lookahead.as_nanos() < SHORT_LOOKAHEAD_NS && processes.count() != Some(1);
    Ok(is_slow.then(|| {
        format!(
            "a short cable or `dependencies.out_of_band_delay` makes the processes wait for each other \
             every {lookahead} of simulated time, which is very slow; without --processes the \
             result is the same"
        )
    }))
}

//! The runs of a comparison, checked before any is started.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use fabric_measure::has_fabric_and_load;
use fabric_records::{Run, RunWriter, Summary};
use fabric_scenario::{Loader, Request, SeedCount};
use fabric_study::{
    JobFactory, Plan, PlanFile, PlannedRun, Seeds, ensure_resumable, other_input, reports,
};
use fabric_verdict::AutoSeeds;

use super::carry_over::{carry_over, ensure_same_inputs, is_set_aside};
use super::find_runs;
use super::outdated::Withdrawn;
use super::search::{ensure_not_of_sweep, runs_in};
use crate::backend::{Backend, RunFolders};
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
    /// With automatic seeds, the runs that the verdict has not asked for yet, in order of seed.
    pub(super) reserve: Option<Vec<PlannedRun>>,
    /// Set only when a whole folder is resumed: its runs that have a result already.
    pub(super) ended_before: Option<Vec<Run>>,
    /// When the latest run in the folder was asked for, in microseconds since 1970.
    latest_asked: Option<u64>,
    pub(super) out: OutputDir,
    pub(super) options: Options,
    warnings: Vec<String>,
}

impl ComparisonPlan {
    /// Plans every scheme of the `scenario` on every seed of the `options`.
    pub fn new(scenario: &Scenario, options: &Options) -> Result<Self> {
        options.check()?;
        let seed_count = options.seed_count.unwrap_or(scenario.loaded.seed_count());
        let count = match seed_count {
            SeedCount::Fixed(count) => count,
            SeedCount::Auto => AutoSeeds::LIMIT,
        };
        let seeds = Seeds { count, ..options.seed_range() }.of(&scenario.loaded)?;
        let out = OutputDir::of(options)?;
        let runs = PlannedRun::all(&scenario.loaded, seeds.clone(), out.path());
        // A verdict would not find a run behind a link, and resuming would write to another folder.
        let outputs = reports::in_folder(out.path());
        for run in &runs {
            outputs.check_no_link(run.dir.strip_prefix(out.path()).unwrap_or(&run.dir))?;
            match options.cluster {
                Some(_) => ensure_absent_or_fetched(run)?,
                None => ensure_usable(&run.dir, options.resume)?,
            }
        }
        ensure_drawn_faults_are_modelled(&runs)?;
        ensure_room_for_report(out.path())?;
        let present = runs_in(out.path(), Error::InvalidInput)?.runs;
        if options.resume {
            ensure_all_resumable(&runs)?;
            ensure_begun_with(&runs, &present, out.path())?;
        }
        let mut warnings = scenario.loaded.warnings_of_seeds(seeds);
        if let (Some(first), Some(processes)) = (runs.first(), options.processes) {
            warnings.extend(short_lookahead_warning(first, processes)?);
        }
        let latest_asked = present.iter().filter_map(|run| run.summary.asked_unix_micros).max();
        let options = scenario.to_builder().with_settings_in(options);
        let mut plan =
            Self { runs, reserve: None, ended_before: None, latest_asked, out, options, warnings };
        if seed_count == SeedCount::Auto {
            plan.reserve = Some(std::mem::take(&mut plan.runs));
            plan.add_seeds(scenario.schemes());
        }
        Ok(plan)
    }

    /// Moves the next round of each of these `schemes` out of the reserve. Returns whether there was any.
    pub(super) fn add_seeds(&mut self, schemes: &[String]) -> bool {
        let Some(reserve) = &mut self.reserve else { return false };
        let (first_seed, known) =
            (self.runs.first().or(reserve.first()).map_or(0, |it| it.seed), self.runs.len());
        let is_next = |run: &mut PlannedRun| {
            let count = self.runs.iter().filter(|it| it.label == run.label).count() as u64;
            schemes.contains(&run.label)
                && Some(run.seed - first_seed) < AutoSeeds::next_count(count)
        };
        let round = Vec::from_iter(reserve.extract_if(.., is_next));
        self.runs.extend(round);
        self.runs.len() > known
    }

    /// The scheme of each run in the reserve that has a folder.
    pub(super) fn begun_in_reserve(&self) -> Vec<String> {
        let begun = self.reserve.iter().flatten().filter(|run| run.dir.exists());
        begun.map(|run| run.label.clone()).collect()
    }

    /// Plans to finish the runs in or below `dir` that were cut short, each with the scenario and
    /// seed that its own folder holds. The seeds and the folder of the `options` are not used.
    ///
    /// If another build has left a comparison unfinished, all its runs are planned again. This moves the earlier ones to
    /// a folder such as `build-1a2b3c4d` in it, which [`Self::warnings`] names.
    pub fn resume(dir: impl AsRef<Path>, options: &Options) -> Result<Self> {
        let options = options.clone().resume(true);
        options.check()?;
        let mut found = find_runs(&dir)?;
        ensure_not_of_sweep(dir.as_ref(), &found)?;
        for run in &found {
            RunWriter::ensure_idle(&run.dir).map_err(Error::invalid_input)?;
        }
        let warnings = carry_over(dir.as_ref(), &found, false)?;
        if !warnings.is_empty() {
            found = find_runs(&dir)?;
        }
        found.retain(|run| !is_set_aside(run, dir.as_ref()));
        let (cut_short, ended): (Vec<_>, Vec<_>) =
            found.into_iter().partition(|run| run.summary.can_resume());
        let runs: Vec<_> = cut_short.into_iter().map(plan_again).collect::<Result<_>>()?;
        ensure_all_resumable(&runs)?;
        let out = OutputDir::Named(dir.as_ref().to_owned());
        Ok(Self {
            runs,
            reserve: None,
            ended_before: Some(ended),
            latest_asked: None,
            out,
            options,
            warnings,
        })
    }

    /// Moves another build's runs aside in the folder of each of the `designs`, as [`Self::resume`] does, even if they are
    /// all finished. A command that is resumed there then does them again. Returns the warnings. If any of those runs had
    /// other inputs than its design, it moves none.
    #[doc(hidden)]
    pub fn carry_over(designs: &[(PathBuf, &Scenario)]) -> Result<Vec<String>> {
        let mut checked = Vec::new();
        for (dir, scenario) in designs.iter().filter(|it| it.0.exists()) {
            let found = Run::find(dir).map_err(Error::invalid_input)?;
            found
                .iter()
                .try_for_each(|run| RunWriter::ensure_idle(&run.dir))
                .map_err(Error::invalid_input)?;
            ensure_same_inputs(dir, &found, &scenario.loaded)?;
            ensure_room_for_report(dir)?;
            checked.push((dir, found));
        }
        let notes = checked.iter().map(|(dir, found)| carry_over(dir, found, true));
        Ok(notes.collect::<Result<Vec<_>>>()?.concat())
    }

    /// What will make the runs slow, and what is odd on only some of their seeds. [`Scenario::warnings`] has those about the scenario itself.
    pub fn warnings(&self) -> &[String] {
        &self.warnings
    }

    /// Does the runs from the position `first` on. Returns their folders, and any warnings.
    pub(super) fn simulate_from(
        &self,
        first: usize,
        asked: u64,
    ) -> Result<(RunFolders, Vec<String>)> {
        let backend = Backend::open(&self.options)?;
        let (out, round) = (self.out.path(), &self.runs[first..]);
        ensure_room_for_report(out)?;
        if let (Backend::Cluster(cluster), 0) = (&backend, first) {
            let all = Vec::from_iter(round.iter().chain(self.reserve.iter().flatten()));
            cluster.ensure_fetched(&all, &self.options)?;
        }
        let earlier_stages = stages(round);
        let runs = round.iter().zip(&earlier_stages);
        let to_do = runs.filter(|(_, stage)| **stage != Stage::Ended).map(|(run, _)| &*run.dir);
        let withdrawn = Withdrawn::before(&Vec::from_iter(to_do), out)?;
        // With one run, there is no moment at which some have begun and others have not.
        let is_published = round.len() > 1 && self.out.is_kept() && self.ended_before.is_none();
        let plans = if is_published { self.plans(round, asked) } else { Vec::new() };
        let plan_files = Vec::from_iter(plans.iter().filter_map(|it| PlanFile::write(out, it)));
        let folders =
            backend.fill_folders(&self.runs, first, &self.options, asked, self.reserve.is_some());

        let stages = stages(round);
        let absent = stages.iter().filter(|&&stage| stage == Stage::Absent).count();
        if absent == 0 || absent == self.runs.len() {
            plan_files.into_iter().for_each(PlanFile::remove);
        }
        let mut warnings = Vec::new();
        if stages == earlier_stages {
            withdrawn.restore();
        } else {
            warnings = withdrawn.warnings();
        }
        let mut folders = folders?;
        if self.reserve.is_some() {
            for run in folders.runs.iter_mut().filter(|run| !run.summary.can_resume()) {
                run.summary.auto_seeds = true;
                run.write_summary().map_err(Error::incomplete)?;
            }
        }
        Ok((folders, warnings))
    }

    /// The time in microseconds since 1970, but after every run in the folder even if the clock is behind.
    pub(super) fn time_of_asking(&self) -> u64 {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        now.max(self.latest_asked.map_or(0, |latest| latest + 1))
    }

    /// The seeds that the schemes of a `round` will then have, with one plan for each number of seeds.
    fn plans(&self, round: &[PlannedRun], asked: u64) -> Vec<Plan> {
        let mut by_last_seed = BTreeMap::<u64, Vec<String>>::new();
        for label in round[0].scenario.labels() {
            if let Some(last) = round.iter().rfind(|run| run.label == *label) {
                by_last_seed.entry(last.seed).or_default().push(label.clone());
            }
        }
        let first = self.runs[0].seed;
        let plan =
            |(last, schemes)| Plan { schemes, seeds: first..=last, asked_unix_micros: Some(asked) };
        by_last_seed.into_iter().map(plan).collect()
    }
}

/// Refuses a folder whose report may not be replaced.
fn ensure_room_for_report(out: &Path) -> Result<()> {
    reports::ensure_not_of_designs(out)?;
    Ok(reports::in_folder(out).check(&[reports::PAGE, reports::VERDICT])?)
}

fn stages(runs: &[PlannedRun]) -> Vec<Stage> {
    let stage = |run: &PlannedRun| match Run::open_unverified(&run.dir) {
        Ok(run) if !run.summary.can_resume() => Stage::Ended,
        _ if run.dir.exists() => Stage::Begun,
        _ => Stage::Absent,
    };
    runs.iter().map(stage).collect()
}

/// How far a planned run has come, as its folder shows.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Absent,
    Begun,
    Ended,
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

/// Refuses the folder of a `run` on a cluster, unless it has a result of the same inputs, as when the command is
/// repeated. Before any run begins, the cluster is asked whether it is its very result.
fn ensure_absent_or_fetched(run: &PlannedRun) -> Result<()> {
    let job = || JobFactory::default().job(&run.scenario, &run.label, run.seed);
    if run.dir.symlink_metadata().is_err()
        || ensure_resumable(&run.dir, &job()).is_ok_and(|it| !it.summary.can_resume())
    {
        return Ok(());
    }
    let exists = fabric_records::Error::Exists(run.dir.clone());
    Err(Error::InvalidInput(format!("{exists}; give another --out")))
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

/// Refuses the `runs` if any seed has drawn a kind of fault that its engine cannot simulate.
fn ensure_drawn_faults_are_modelled(runs: &[PlannedRun]) -> Result<()> {
    for run in runs.iter().filter(|it| it.scenario.has_random_faults()) {
        if run.scenario.engine(&run.label)? != fabric_model::settings::Engine::Packet {
            let experiment = run.scenario.build(&run.label, run.seed)?;
            fabric_sampled::check_engine(&experiment, &fabric_engine::Placement::Threads(1))
                .map_err(fabric_study::Error::from)?;
        }
    }
    Ok(())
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

//! Takes a comparison from its plan to its run folders, and from those to its results.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_measure::Setup;
use fabric_measure::units::Nanos;
use fabric_records::Run;
use fabric_study::Effort;
use fabric_verdict::EncodedAnalyses;

use super::selection::{Lead, Selection};
use super::{ComparisonPlan, Results};
use crate::backend::RunFolders;
use crate::missing_run::MissingRun;
use crate::scenario::Scenario;
use crate::{Error, Options, Result};

/// The run folders that a [`ComparisonPlan`] left, before they are measured and judged.
pub struct Simulated {
    pub(super) plan: ComparisonPlan,
    /// The runs of a resumed folder that had ended before, and then those that were just done.
    runs: Vec<Run>,
    missing: Vec<MissingRun>,
    analyses: EncodedAnalyses,
    warnings: Vec<String>,
    /// The results, if the runs were measured to see whether they need more seeds.
    measured: Option<Results>,
}

/// Whose requirements the runs in a folder are held to.
#[derive(Clone, Copy)]
enum Requirements {
    /// Those of this command, as in its answer.
    Own,
    /// Those of the run that was asked for last, as in the folder's report.
    Latest,
}

impl Simulated {
    /// The state before the `plan` has done any run.
    pub(super) fn new(plan: ComparisonPlan) -> Self {
        let runs = plan.ended_before.clone().unwrap_or_default();
        let (missing, analyses, warnings) = Default::default();
        Self { plan, runs, missing, analyses, warnings, measured: None }
    }

    /// Takes in a round of runs.
    pub(super) fn add(&mut self, folders: RunFolders, warnings: Vec<String>) {
        self.runs.extend(folders.runs);
        self.missing.extend(folders.missing);
        self.analyses.extend(folders.analyses);
        self.warnings.extend(warnings);
        self.measured = None;
    }

    /// Judges the runs so far, and returns the schemes whose results are not settled. There are none
    /// if a run is missing, because no later round could then be judged.
    pub(super) fn schemes_that_need_seeds(&mut self) -> Result<Vec<String>> {
        if !self.is_complete() || self.ensure_accepted().is_err() {
            return Ok(Vec::new());
        }
        let results = self.measured.insert(self.measure(Requirements::Own, &Arc::default())?);
        // A command that is resumed must decide as it did before, when the later runs had not begun.
        let later = || self.plan.reserve.iter().flatten();
        let verdict = results.verdict_among(|run| {
            !later().any(|it| (&it.label, it.seed) == (&run.scheme, run.seed))
        });
        Ok(verdict.auto_seeds.into_iter().flat_map(|it| it.open).collect())
    }

    /// Names the reports in other folders that these runs have put out of date.
    pub fn warnings(&self) -> &[String] {
        &self.warnings
    }

    /// The runs that have a folder, including any that were cut short.
    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    /// The runs that were planned and have no folder.
    pub fn missing(&self) -> &[MissingRun] {
        &self.missing
    }

    /// Whether every planned run has a result, which may be a deadlock. If not, resuming does the
    /// rest.
    pub fn is_complete(&self) -> bool {
        self.missing.is_empty() && self.cut_short().is_none()
    }

    /// Measures the runs and judges the schemes, on the seeds that all of them finished.
    ///
    /// It does the reruns that show the causes of misses, if those are cheap.
    ///
    /// The verdict also covers earlier runs in the output folder that are comparable with these. If
    /// the caller named that folder, `report.html` and `verdict.json` are written into it. Those go by
    /// the requirements of the latest run there, but the results always go by this plan's own.
    ///
    /// # Errors
    /// [`Error::PauseBoundTooTight`] if a run refused the scenario.
    pub fn judge(&self) -> Result<Results> {
        self.judge_unless(Arc::default())
    }

    /// Does as [`Self::judge`], but gives [`Error::Cancelled`] if `should_stop` is set meanwhile.
    pub(crate) fn judge_unless(&self, should_stop: Arc<AtomicBool>) -> Result<Results> {
        self.ensure_accepted()?;
        let ComparisonPlan { out, options, .. } = &self.plan;
        let results =
            self.measured.clone().map_or_else(|| self.measure(Requirements::Own, &should_stop), Ok);
        if should_stop.load(Ordering::Relaxed) {
            return Err(Error::Cancelled("the runs have ended, but were not judged".into()));
        }
        let mut results = results?;
        // A run that cannot be repeated keeps its unknown causes, and `explain --causes` says why.
        within_threads(options.cores(), || Ok(results.do_reruns(Effort::Cheap, options)))?;
        if !out.is_kept() {
            return Ok(results);
        }
        let mut stored = results.clone();
        if results.requirements_differ() {
            stored = self.measure(Requirements::Latest, &should_stop)?;
            within_threads(options.cores(), || Ok(stored.do_reruns(Effort::Cheap, options)))?;
        }
        let stored = within_threads(options.cores(), || stored.update_report())?;
        let is_own = stored.verdict().scope.requirements == results.verdict().scope.requirements;
        Ok(if is_own { stored } else { results })
    }

    fn measure(
        &self,
        requirements: Requirements,
        should_stop: &Arc<AtomicBool>,
    ) -> Result<Results> {
        let ComparisonPlan { runs: planned, out, options, .. } = &self.plan;
        let folders = planned.iter().map(|run| run.dir.clone());
        let names = planned.iter().map(|run| (run.label.clone(), run.seed));
        let lead = match self.plan.ended_before {
            None => Lead::Planned(folders.collect(), names.collect()),
            // A resumed folder may hold the runs of several commands, which must not share a verdict.
            Some(_) => Lead::LatestOf(folders.collect()),
        };
        let mut selection = Selection::of(out.path(), &lead)?;
        if let Requirements::Own = requirements {
            selection.judged_by = selection.first.clone();
        }
        // A large flow file is slow to parse, so a scenario that is at hand is not read again.
        let at_hand: HashMap<_, _> = planned.iter().map(|run| (&run.dir, &run.scenario)).collect();
        let setup_of = |run: &Run| match at_hand.get(&run.dir) {
            Some(scenario) => Setup::given(scenario, run),
            None => Setup::of(run),
        };
        selection.runs = selection.runs.into_iter().map(|it| it.stopped_by(should_stop)).collect();
        within_threads(options.cores(), || {
            Results::of(selection, lead, out, &setup_of, &self.analyses)
        })
    }

    /// Fails unless [`Self::is_complete`].
    pub(crate) fn ensure_complete(&self) -> Result<()> {
        let problem = match (self.cut_short(), self.missing.first()) {
            (Some(Run { summary, .. }), _) => {
                let reason = summary.reason.as_deref().unwrap_or_default();
                format!("{}, seed {} did not finish: {reason}", summary.scheme, summary.seed)
            }
            (None, Some(missing)) => missing.to_string(),
            (None, None) => return Ok(()),
        };
        if self.plan.options.cancellation.is_cancelled() {
            return Err(Error::Cancelled(problem));
        }
        Err(Error::Incomplete(problem))
    }

    fn cut_short(&self) -> Option<&Run> {
        self.runs.iter().find(|run| run.summary.can_resume())
    }

    /// Refuses the scenario if any of its runs found that the watchdog's bound cannot be kept.
    ///
    /// Each refused run names a bound for its own scheme and seed, so the longest of those is given.
    /// Under the watchdog that drops, none can be named.
    fn ensure_accepted(&self) -> Result<()> {
        let summaries = self.runs.iter().map(|run| &run.summary);
        let refused = summaries
            .filter(|it| it.reason.as_deref() == Some(fabric_records::Summary::BOUND_TOO_TIGHT));
        let Some(summary) = refused.max_by_key(|it| it.pause.safe_bound_ns) else {
            return Ok(());
        };
        let message = format!(
            "{}.\nUnder {}, seed {}, a pause exceeded the bound {} into the run, so that was stopped.",
            summary.diagnosis.join(";\n"),
            summary.scheme,
            summary.seed,
            Nanos::from(summary.simulated_time_ns),
        );
        Err(match summary.pause.safe_bound_ns {
            Some(safe_bound_ns) => Error::PauseBoundTooTight { safe_bound_ns, message },
            None => Error::InvalidInput(message),
        })
    }
}

/// Does `work`, whose parallel parts use at most so many `threads`. The library must not configure
/// rayon's global pool, so if that pool is larger, `work` gets one of its own.
fn within_threads<T: Send>(threads: usize, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    if rayon::current_num_threads() <= threads {
        return work();
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build();
    pool.map_err(Error::no_thread)?.install(work)
}

impl ComparisonPlan {
    /// Does the runs. Every `report.html` and `verdict.json` that would lack them is removed first.
    /// With automatic seeds it judges them, and does more for as long as the verdict asks for them.
    ///
    /// If it is cancelled on this machine, it returns the runs that were started. A cluster goes on
    /// with its runs, so there a cancellation gives [`Error::Cancelled`], with the batch's id.
    pub fn simulate(self) -> Result<Simulated> {
        let (simulated, cancellation) = self.simulate_until_cancelled()?;
        cancellation.map_or(Ok(simulated), Err)
    }

    /// Does as [`Self::simulate`], but returns a cluster's [`Error::Cancelled`] beside the runs of the
    /// earlier rounds. Those of the last round are missing.
    pub fn simulate_until_cancelled(self) -> Result<(Simulated, Option<Error>)> {
        // A run may have been killed between writing its result and removing its checkpoints.
        for run in self.ended_before.iter().flatten() {
            fabric_engine::CheckpointFolder::of(&run.dir).remove();
        }
        let asked = self.time_of_asking();
        let (mut simulated, mut done) = (Simulated::new(self), 0);
        loop {
            let (folders, warnings) = match simulated.plan.simulate_from(done, asked) {
                Err(cancellation @ Error::Cancelled(_)) => {
                    let left = simulated.plan.runs[done..].iter();
                    simulated.missing.extend(left.map(|run| MissingRun::of(run, None)));
                    simulated.measured = None;
                    return Ok((simulated, Some(cancellation)));
                }
                round => round?,
            };
            done = simulated.plan.runs.len();
            simulated.add(folders, warnings);
            if simulated.plan.reserve.as_ref().is_none_or(Vec::is_empty) {
                return Ok((simulated, None));
            }
            let open = simulated.schemes_that_need_seeds()?;
            // Another command may have begun rounds that this verdict does not ask for.
            let begun = if simulated.is_complete() {
                simulated.plan.begun_in_reserve()
            } else {
                Vec::new()
            };
            if !simulated.plan.add_seeds(&open) && !simulated.plan.add_seeds(&begun) {
                return Ok((simulated, None));
            }
        }
    }
}

impl Scenario {
    /// Runs every scheme on every seed, and judges them.
    ///
    /// # Errors
    /// It never gives a verdict on only some of the runs. If it is cancelled or a run is lost, it
    /// returns an error; [`ComparisonPlan`] has the separate steps, which can judge what there is.
    /// A deadlock is no error, but a result that the verdict reports.
    pub fn compare(&self, options: &Options) -> Result<Results> {
        self.compare_with_warnings(options, |_| ())
    }

    /// Does as [`Self::compare`], and gives `warn` the warnings that come before and after the runs.
    pub fn compare_with_warnings(
        &self,
        options: &Options,
        warn: impl Fn(&[String]),
    ) -> Result<Results> {
        let plan = ComparisonPlan::new(self, options)?;
        warn(plan.warnings());
        let simulated = plan.simulate()?;
        warn(simulated.warnings());
        simulated.ensure_complete()?;
        simulated.judge_unless(options.cancellation.stop_flag())
    }
}

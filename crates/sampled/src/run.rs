//! One run into one folder, under whichever engine its settings name.

use std::ops::ControlFlow;
use std::time::Instant;

use fabric_engine::{
    Attempts, Checkpoints, CoreShare, ModelRun, Observer, Placement, RunControl, RunOutput,
};
use fabric_fluid::Fluid;
use fabric_measure::estimates::rests_on_few_operations;
use fabric_measure::{Loads, Metric, MetricKey, Metrics, Provenances, Requirement, Unit};
use fabric_model::Experiment;
use fabric_model::settings::Engine;
use fabric_model::units::{Duration, Time};
use fabric_records::{Effect, Estimation, Records, Run, RunWriter, Summary};

use crate::budget::Budget;
use crate::choice::Chooser;
use crate::combine::{Combined, FluidRun, combine};
use crate::cost::seconds_of_window;
use crate::fluid_pass::{FluidPass, Notes};
use crate::gaps::{self, Evidence};
use crate::sample::{Sample, Window};
use crate::sampler::{Means, Sampler};
use crate::share_done::ShareDone;
use crate::span::Span;
use crate::survey::Survey;
use crate::task::{WindowExecutor, WindowTask};
use crate::window::setup_of;
use crate::work_left::WorkLeft;
use crate::{Error, candidates, solo};

/// The windows after the pass get at least this share of the budget, however much the early ones have taken.
pub(crate) const MIN_LATE_SHARE: f64 = 0.3;

/// Requirements that are unsure get so much more, as a share of the first budget.
const SHARE_FOR_UNSURE: f64 = 0.5;

/// More windows than this are rarely under way at once.
const MAX_USEFUL_THREADS: usize = 256;

/// The summary of an estimate that stands, or else the writer of its folder, with empty tables.
type Estimated = Result<ControlFlow<Summary, RunWriter>, Error>;

/// What is simulated, and with what means.
pub struct Simulation<'a> {
    /// The fabric and the load, whose settings name the engine.
    pub experiment: &'a Experiment,
    /// The requirements, by which a sampled run chooses its windows.
    pub requirements: &'a [Requirement],
    /// Where it runs. Only the packet engine can use processes or machines.
    pub placement: &'a Placement,
    /// Its progress and cancellation.
    pub control: &'a RunControl<'a>,
    /// Where it resumes from and takes checkpoints, if it does.
    pub checkpoints: Option<Checkpoints<'a>>,
    /// What runs the windows of a sampled run, if not its own cores.
    pub executor: Option<&'a dyn WindowExecutor>,
    /// Who follows its records. Those of windows are left out.
    pub observer: Option<&'a dyn Observer>,
}

/// Refuses an `experiment` that its engine cannot simulate, or not in this `placement`.
pub fn check_engine(experiment: &Experiment, placement: &Placement) -> Result<(), Error> {
    if experiment.fabric.settings.engine == Engine::Fluid || Budget::of(experiment).is_some() {
        share_of(placement)?;
        Fluid::new(experiment)?;
    }
    Ok(())
}

/// Returns the cores that a `placement` gives a fluid pass.
fn share_of(placement: &Placement) -> Result<CoreShare, Error> {
    match placement {
        &Placement::Threads(threads) => Ok(CoreShare::fixed(threads)),
        Placement::Shared(share) => Ok(share.clone()),
        _ => {
            let problem = "only the packet engine can split a run over processes or machines; \
                           leave out --processes";
            Err(Error::Refused(problem.to_owned()))
        }
    }
}

/// Returns the most threads that are likely to make a run of `experiment` faster.
pub fn useful_threads(experiment: &Experiment) -> usize {
    match Budget::of(experiment) {
        Some(_) => MAX_USEFUL_THREADS,
        None => fabric_engine::useful_threads(&experiment.fabric.topology),
    }
}

/// Runs a `simulation` into the run folder `output`, and returns the run's final summary.
///
/// A run that deadlocks, stalls or is cancelled is not an error: its summary gives the reason.
pub fn run(simulation: &Simulation<'_>, output: RunOutput) -> Result<Summary, Error> {
    let Simulation { experiment, placement, control, checkpoints, observer, .. } = *simulation;
    let (budget, output) = (Budget::of(experiment), of_this_build(output));
    if let Some(budget) = budget.filter(|it| it.asked >= 1.0) {
        return crate::full_coverage::run(simulation, budget, share_of(placement)?, output);
    }
    if budget.is_some() || experiment.fabric.settings.engine == Engine::Fluid {
        return simulation.estimate(budget, output);
    }
    Ok(Attempts { experiment, placement, checkpoints, control, observer }.run(output)?)
}

/// Does as [`run()`], but chooses and thins the windows as those of a very large fabric are. That way of sampling can
/// then be compared with packets on a small one.
pub fn run_as_large(simulation: &Simulation<'_>, output: RunOutput) -> Result<Summary, Error> {
    match Budget::of(simulation.experiment).filter(|it| it.asked < 1.0) {
        Some(mut budget) => {
            budget.can_look_back = false;
            simulation.estimate(Some(budget), of_this_build(output))
        }
        None => run(simulation, output),
    }
}

/// Only an estimate that names this build [has bounds](fabric_measure::estimates::is_current).
fn of_this_build(mut output: RunOutput) -> RunOutput {
    output.summary.build.get_or_insert_with(|| fabric_measure::BUILD.to_owned());
    output
}

impl Simulation<'_> {
    /// Makes an estimate, and then a packet run if that is needed.
    fn estimate(&self, budget: Option<Budget>, output: RunOutput) -> Result<Summary, Error> {
        if self.has_begun_exact_run() {
            return self.exact_run(output);
        }
        let summary = output.summary.clone();
        match self.pass_and_windows(budget, output)? {
            ControlFlow::Break(summary) => Ok(summary),
            ControlFlow::Continue(writer) => self.exact_run(RunOutput { writer, summary }),
        }
    }

    /// Does the fluid pass, and then the windows if there is a `budget` for them.
    fn pass_and_windows(&self, budget: Option<Budget>, mut output: RunOutput) -> Estimated {
        let Self { experiment, checkpoints, .. } = *self;
        // The fluid model records no paths, so they are traced from the hash.
        output.summary.path_records = None;
        let initial = output.summary.clone();
        let loads = &Loads::of(&initial);
        let notes = budget.map(|it| Notes::new(experiment, self.requirements, &initial, it));
        let means = &Means {
            experiment,
            executor: budget.and(self.executor).inspect(|it| it.pass_has_begun(false)),
            checkpoints,
            memory: budget.map(|it| it.memory),
            should_stop: self.control.should_stop,
            is_over: false.into(),
        };
        std::thread::scope(|scope| {
            let sampler = Sampler::new(scope, means, share_of(self.placement)?);
            self.record(FluidPass::new(experiment, sampler, loads, notes)?, output)
        })
    }

    fn record(&self, mut pass: FluidPass<'_, '_>, mut output: RunOutput) -> Estimated {
        let (started, Self { experiment, checkpoints, .. }) = (Instant::now(), self);
        pass.sampler.cores.expect(pass.effort.seconds());
        let solos = pass.notes.as_ref().map_or(Vec::new(), |notes| {
            let solos = solo::choose(experiment, &notes.required_tags, notes.budget);
            for (window, transmissions) in &solos {
                let cost = notes.budget.work_of_window(*transmissions);
                pass.sampler.add(WindowTask { cost, ..notes.task(window) });
            }
            solos
        });
        pass.share.expect_solos(pass.sampler.seconds());
        let threads = pass.sampler.cores.cores();
        let recording = ModelRun {
            experiment,
            threads,
            control: self.control,
            checkpoints: *checkpoints,
            observer: self.observer,
        };
        let initial = output.summary.clone();
        let summary = recording.record(&mut pass, &mut output)?;
        let FluidPass { notes, sampler, usage, waits, exposure, share, work_left, .. } = &mut pass;
        sampler.end_pass();
        output.writer.finish_with(summary, |run| {
            let mut summary = run.summary.clone();
            if let Some(usage) = usage.as_mut().filter(|_| summary.digest.is_some()) {
                usage.longest_pause = Duration::from_nanos(summary.pause.longest_ns);
                let (meter, waits) = (exposure.as_ref(), waits.as_ref());
                let waiting =
                    &waits.map(|it| it.of_percentiles(&summary.loads)).unwrap_or_default();
                let evidence = Evidence {
                    experiment,
                    usage,
                    meter,
                    waiting,
                    survey: None,
                    samples: &[],
                    seams: &[],
                };
                summary.estimation = Some(Box::new(gaps::find(&evidence)));
                if let Some(notes) = notes {
                    let mut run = run;
                    run.summary = summary.clone();
                    let windows = self.sample(
                        run.clone(),
                        (notes, evidence),
                        &solos,
                        sampler,
                        (share, work_left),
                    );
                    let Some(windows) = windows.transpose() else { return Ok(None) };
                    summary = with_windows(summary, initial, windows)?;
                    run.summary = summary.clone();
                    if self.needs_exact_run(&run, notes.budget)? {
                        return Ok(None);
                    }
                }
            }
            summary.wall_seconds += started.elapsed().as_secs_f64();
            summary.placement =
                fabric_measure::phrases::counted(sampler.most_cores as u64, "thread");
            Ok(Some(summary))
        })
    }

    /// Chooses and runs the other windows of a `run` whose fluid pass has ended, and combines all. Returns `None` if the run
    /// goes on with packets without them.
    fn sample(
        &self,
        mut run: Run,
        (notes, evidence): (&Notes, Evidence<'_>),
        solos: &[(Window, f64)],
        sampler: &mut Sampler<'_, '_>,
        progress: (&ShareDone, &WorkLeft),
    ) -> Result<Option<(Combined, Estimation)>, Error> {
        let Self { experiment, requirements, .. } = *self;
        run.summary.engine = Some(fabric_records::Engine::Fluid);
        // The early windows answer the gaps, so the intervals by which the others are chosen leave the gaps out.
        let found = std::mem::take(&mut run.summary.estimation.get_or_insert_default().gaps);
        let (summary, records) = (&run.summary, &Records::read(&run)?);
        let setup = setup_of(experiment, requirements.to_vec());
        let (metrics, sources) = &Metrics::of(summary, records, Some(&setup))?;
        let fluid = &FluidRun {
            experiment,
            survey: &notes.survey,
            summary,
            records,
            metrics,
            sources,
            may_pause: found.iter().any(|gap| gap.effects.contains(&Effect::Pauses)),
            can_look_back: notes.budget.can_look_back,
        };
        if self.skips_windows(fluid, &evidence, notes.budget) {
            return Ok(None);
        }
        self.rounds(fluid, (notes, evidence), solos, sampler, progress).map(Some)
    }

    /// Runs rounds of windows for a `fluid` run, until no further round would help.
    fn rounds(
        &self,
        fluid: &FluidRun<'_>,
        (notes, evidence): (&Notes, Evidence<'_>),
        solos: &[(Window, f64)],
        sampler: &mut Sampler<'_, '_>,
        (share, work_left): (&ShareDone, &WorkLeft),
    ) -> Result<(Combined, Estimation), Error> {
        let [pass, first, second] = share.stages(sampler.seconds());
        let Self { experiment, requirements, control, .. } = *self;
        let Notes { budget, survey, early, .. } = notes;
        let can_look_back = budget.can_look_back;
        let usual_budget = budget.asked.min(budget.default) * survey.transmissions();
        let mut windows = early.windows.clone();
        let charged = windows.iter().filter(|it| it.purpose != candidates::OF_A_FAULT);
        let spent: f64 = charged.map(|it| survey.transmissions_in(it.span)).sum();
        let mut chooser = Chooser::new(survey, &experiment.fabric, usual_budget).after(&windows);
        let mut choose = |lists, transmissions: f64| {
            if can_look_back { chooser.choose(lists, transmissions) } else { Vec::new() }
        };
        let mut round = |chosen: Vec<Window>, shares: Option<[f64; 2]>, then: f64| {
            for window in chosen {
                sampler.add(notes.task(&window));
                windows.push(window);
            }
            let [from, until] = shares.unwrap_or([share.with_further(sampler.seconds()), 1.0]);
            sampler.wait(&|sampler, done| {
                let left = work_left.seconds(1.0, sampler.seconds().left + then, sampler.taken());
                sampler.cores.set_core_seconds_left(left);
                (control.on_progress)(from + done * (until - from));
            })?;
            windows.sort_by_key(|window| window.span);
            let all = Vec::from_iter(windows.iter().filter_map(|it| sampler.sample_of(it)));
            let exact = Vec::from_iter(all.iter().filter(|it| it.is_exact()));
            let kept = all.iter().filter(|own| !exact.iter().any(|it| it.supersedes(own)));
            let samples = Vec::from_iter(kept.map(|&it| it.clone()));
            let solos = solos.iter().filter_map(|(window, _)| sampler.sample_of(window));
            let recheck = recheck_of_drops(&samples, survey, *budget);
            let solos = Vec::from_iter(solos);
            let all = &Vec::from_iter(samples.iter().chain(solos.iter().copied()));
            let left_open =
                gaps::find(&Evidence { survey: Some(survey), samples: all, ..evidence });
            Ok::<_, Error>(((combine(fluid, &samples, &solos)?, left_open), recheck))
        };
        let keys = Vec::from_iter(requirements.iter().map(Requirement::key));
        let all = budget.asked * survey.transmissions();
        let left = (all - spent).max(all * MIN_LATE_SHARE);
        let then = seconds_of_second_round(requirements, fluid, *budget);
        let chosen = choose(candidates::of(fluid, &keys), left);
        let mut outcome = round(chosen, Some([pass, first]), then)?;
        let unsure = unsure_keys(requirements, &outcome.0.0.sources);
        if !unsure.is_empty() {
            let mut lists = candidates::of(fluid, &unsure);
            lists.retain(|list| list.is_decisive);
            // A second round seldom decides what the first has left unsure.
            let then = self.seconds_of_exact_run(fluid.summary, *budget);
            outcome = round(choose(lists, all * SHARE_FOR_UNSURE), Some([first, second]), then)?;
        }
        let unsure = unsure_keys(requirements, &outcome.0.0.sources);
        if let Some(recheck) = recheck_of_operations(&unsure, &outcome.0.0.sources, fluid, *budget)
        {
            outcome = round(vec![recheck], None, 0.0)?;
        }
        let limits_drops =
            keys.iter().any(|it| matches!(it.metric, Metric::Overflow | Metric::Drops));
        match outcome {
            (_, Some(recheck)) if limits_drops => Ok(round(vec![recheck], None, 0.0)?.0),
            (combined, _) => Ok(combined),
        }
    }
}

/// Returns the seconds that one core is expected to take for the second round of windows of a `fluid` run. That round is likely if the pass
/// has left a time or a bandwidth unsure. The pass alone never decides the figures of the fabric, which the first round mostly does.
fn seconds_of_second_round(
    requirements: &[Requirement],
    fluid: &FluidRun<'_>,
    budget: Budget,
) -> f64 {
    let is_of_load =
        |key: &MetricKey| matches!(key.metric.unit(), Unit::Nanoseconds | Unit::GigabytesPerSecond);
    let is_likely =
        budget.can_look_back && unsure_keys(requirements, fluid.sources).iter().any(is_of_load);
    let transmissions = SHARE_FOR_UNSURE * budget.asked * fluid.survey.transmissions();
    if is_likely { seconds_of_window(budget.work_of_window(transmissions)) } else { 0.0 }
}

/// Returns a window from the start of the run that holds the lossy drops of these `samples`, as far as the default `budget`
/// would pay for it. A window that begins later inherits the phases of its loads, and may drop where the run does not.
fn recheck_of_drops(samples: &[Sample], survey: &Survey, budget: Budget) -> Option<Window> {
    let dropping = || samples.iter().filter(|it| it.has_lossy_drops());
    let spans = dropping().map(|it| Span { from: Time::ZERO, ..it.window.span });
    let most = budget.default * survey.transmissions();
    let span = spans.filter(|&it| survey.transmissions_in(it) <= most).max()?;
    (budget.can_look_back && !dropping().any(Sample::is_exact))
        .then(|| Window { span, purpose: "the drops of other windows".to_owned() })
}

/// Returns a window from the start of the run that holds all the reads or writes of some `unsure` figures, as far as the
/// default `budget` would pay for it. If those are few, the timing of other loads decides them, and any later window inherits that.
fn recheck_of_operations(
    unsure: &[MetricKey],
    sources: &Provenances,
    run: &FluidRun<'_>,
    budget: Budget,
) -> Option<Window> {
    let spans = unsure.iter().filter_map(|key| {
        let tag =
            run.tag_of(key).filter(|it| rests_on_few_operations(key.metric, it, run.summary))?;
        let (others, own): (Vec<_>, Vec<_>) =
            run.summary.loads.iter().partition(|it| it.tag != tag);
        let operations = own.iter().flat_map(|it| run.survey.operations_of(it.first_id));
        let last_start = operations.map(|it| it.span.from).max().filter(|_| !others.is_empty())?;
        let slowest = [Metric::ReadMax, Metric::WriteMax].map(|it| MetricKey::of_load(tag, it));
        let longest = slowest.iter().find_map(|it| Some(sources.get(it)?.interval?[1].0))?;
        let until =
            longest.is_finite().then(|| last_start + Duration::from_nanos(longest as u64))?;
        Some(Span { from: Time::ZERO, until: until.next_multiple(run.survey.step) })
    });
    let most = budget.default * run.survey.transmissions();
    let span = spans.filter(|&it| run.survey.transmissions_in(it) <= most).max()?;
    budget
        .can_look_back
        .then(|| Window { span, purpose: "all of a few reads or writes".to_owned() })
}

/// Returns the keys of the figures whose intervals hold the limit of one of the `requirements`, and that windows can
/// correct. A requirement on the whole run applies to the figure of each load.
fn unsure_keys(requirements: &[Requirement], sources: &Provenances) -> Vec<MetricKey> {
    use Metric::{Fairness, FairnessMin, SlowdownP50, SlowdownP99};
    let unsure = sources.iter().filter(|(key, source)| {
        let Some([low, high]) = source.interval.map(|it| it.map(|end| end.0)) else { return false };
        let mut own = requirements
            .iter()
            .filter(|it| it.metric == key.metric && (it.load.is_none() || it.load == key.load));
        source.never_finished.is_none()
            && !matches!(key.metric, SlowdownP50 | SlowdownP99 | Fairness | FairnessMin)
            && own.any(|it| it.is_met_by(low) != it.is_met_by(high))
    });
    unsure.map(|(key, _)| key.clone()).collect()
}

/// Returns the final summary of a run whose fluid pass has this `summary`, and began with the `initial` one.
fn with_windows(
    mut summary: Summary,
    initial: Summary,
    windows: Result<(Combined, Estimation), Error>,
) -> Result<Summary, Error> {
    use fabric_engine::Error::{InvariantViolated, StoppedInWindow, StoppedWhileTestingCycles};
    let (reason, problem) = match windows {
        Ok((Combined { sampling, watchdog: [releases, escapes], .. }, left_open)) => {
            summary.estimation = Some(Box::new(left_open));
            summary.watchdog.releases = summary.watchdog.releases.max(releases);
            summary.watchdog.escapes = escapes;
            let hashed =
                postcard::to_stdvec(&(&summary.digest, &sampling)).expect("it is plain data");
            let digest = Some(blake3::hash(&hashed).to_string());
            return Ok(Summary { digest, sampling: Some(Box::new(sampling)), ..summary });
        }
        Err(Error::Engine(error @ (StoppedInWindow | StoppedWhileTestingCycles))) => {
            (Summary::INTERRUPTED, error.to_string())
        }
        Err(Error::Engine(InvariantViolated(problem))) => {
            summary = Summary { attempts: summary.attempts, ..initial };
            (Summary::INVARIANT_VIOLATED, problem)
        }
        Err(error) => return Err(error),
    };
    Ok(Summary {
        status: fabric_records::Status::Incomplete,
        reason: Some(reason.to_owned()),
        digest: None,
        diagnosis: vec![problem],
        sampling: Some(Box::default()),
        ..summary
    })
}

//! One run into one folder, under whichever engine its settings name.

use std::time::Instant;

use fabric_engine::{Checkpoints, ModelRun, Placement, RunControl, RunOutput};
use fabric_fluid::Fluid;
use fabric_measure::{Loads, MetricKey, Metrics, Requirement};
use fabric_model::settings::{Coverage, Engine};
use fabric_model::{Census, Experiment, Fabric};
use fabric_records::{Records, Run, Sampling, Summary};

use crate::choice::Chooser;
use crate::combine::{FluidRun, combine};
use crate::cores::Cores;
use crate::fluid_pass::{FluidPass, Notes};
use crate::restart_points::RestartPoints;
use crate::sampler::Sampler;
use crate::saved_samples::SavedSamples;
use crate::survey::Survey;
use crate::window::{WindowExecutor, setup_of};
use crate::{Error, candidates};

/// By default a run gets packets for this much work, in link transmissions, which takes 32 cores about ten
/// seconds. A run that has no more is simulated with packets from start to end.
const MIN_DEFAULT_WORK: f64 = 1e9;

/// A larger run gets this share by default, up to [`MAX_DEFAULT_WORK`].
const DEFAULT_SHARE: f64 = 0.015;
const MAX_DEFAULT_WORK: f64 = 20e9;

/// A message takes about as long as this many link transmissions.
const WORK_OF_MESSAGE: f64 = 30.0;

/// Requirements that are unsure get so much more, as a share of the first budget.
const SHARE_FOR_UNSURE: f64 = 0.5;

/// The share of a sampled run's progress at which its fluid pass ends, and each of its rounds of windows.
const STAGES: [f64; 3] = [0.4, 0.9, 1.0];

/// More windows than this are rarely under way at once.
const MAX_USEFUL_THREADS: usize = 256;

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
}

/// The shares of a run's traffic that get packets.
#[derive(Clone, Copy)]
struct Budget {
    asked: f64,
    default: f64,
    /// The data packets that the run is expected to have, once for each link crossed.
    transmissions: f64,
}

impl Budget {
    /// Returns `None` if the run has no windows, because of its engine or because it is small.
    fn of(experiment: &Experiment) -> Option<Self> {
        let settings = &experiment.fabric.settings;
        let census = (settings.engine == Engine::Sampled).then(|| Census::of(experiment))?;
        let share = share_before_stop(&experiment.fabric, &census);
        let work = share * (census.link_transmissions + WORK_OF_MESSAGE * census.messages);
        let default = (DEFAULT_SHARE * work).clamp(MIN_DEFAULT_WORK, MAX_DEFAULT_WORK) / work;
        let asked = match settings.coverage {
            Coverage::Auto => Some(default).filter(|&share| share < 1.0)?,
            Coverage::Percent(percent) => percent / 100.0,
        };
        let transmissions = share * (census.link_transmissions - census.ack_transmissions);
        Some(Self { asked, default, transmissions })
    }
}

/// Returns the most of a load that the links could carry in full packets before the time in `until`.
fn share_before_stop(fabric: &Fabric, census: &Census) -> f64 {
    let Some(until) = fabric.settings.until else { return 1.0 };
    let bytes: f64 = fabric.topology.cables().map(|cable| cable.rate.bytes_in(until)).sum();
    let packets = bytes / fabric.largest_frame().as_f64();
    (packets / (census.link_transmissions - census.ack_transmissions)).min(1.0)
}

/// Refuses an `experiment` that its engine cannot simulate, or not in this `placement`.
pub fn check_engine(experiment: &Experiment, placement: &Placement) -> Result<(), Error> {
    if experiment.fabric.settings.engine == Engine::Fluid || Budget::of(experiment).is_some() {
        Cores::of(placement)?;
        Fluid::new(experiment)?;
    }
    Ok(())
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
    let Simulation { experiment, placement, control, checkpoints, .. } = *simulation;
    let budget = Budget::of(experiment);
    if budget.is_some() || experiment.fabric.settings.engine == Engine::Fluid {
        return simulation.estimate(budget, output);
    }
    Ok(match checkpoints {
        Some(it) => {
            fabric_engine::run_with_checkpoints(experiment, placement, output, control, it)?
        }
        None => fabric_engine::run(experiment, placement, output, control)?,
    })
}

impl Simulation<'_> {
    /// Does the fluid pass, and then the windows if there is a `budget` for them.
    fn estimate(&self, budget: Option<Budget>, mut output: RunOutput) -> Result<Summary, Error> {
        let Self { experiment, checkpoints, .. } = *self;
        // The fluid model records no paths, so they are traced from the hash.
        output.summary.path_records = None;
        let (started, initial) = (Instant::now(), output.summary.clone());
        let (cores, loads) = (&Cores::of(self.placement)?, &Loads::of(&initial));
        let notes = budget.map(|budget| Notes {
            loads,
            survey: Survey::default(),
            restart_points: RestartPoints::new(budget.transmissions),
        });
        let saved = &SavedSamples::read(checkpoints);
        let mut pass = FluidPass::new(experiment, cores, notes)?;
        let share = if budget.is_some() { STAGES[0] } else { 1.0 };
        let on_progress = &|done| (self.control.on_progress)(done * share);
        let control = &RunControl { on_progress, ..*self.control };
        let recording = ModelRun { experiment, threads: cores.count(), control, checkpoints };
        let summary = recording.record(&mut pass, &mut output)?;
        output.writer.finish_with(summary, |run| {
            let mut summary = match budget.zip(pass.notes).filter(|_| run.summary.digest.is_some())
            {
                Some((budget, notes)) => {
                    let sampling = self.sample(run.clone(), &notes, budget, cores, saved);
                    with_sampling(run.summary, sampling)?
                }
                None => run.summary,
            };
            summary.wall_seconds += started.elapsed().as_secs_f64();
            summary.placement = fabric_measure::phrases::counted(cores.count() as u64, "thread");
            Ok(summary)
        })
    }

    /// Chooses, runs and combines the windows of a `run` whose fluid pass has ended.
    fn sample(
        &self,
        mut run: Run,
        notes: &Notes<'_>,
        budget: Budget,
        cores: &Cores,
        saved: &SavedSamples<'_>,
    ) -> Result<Sampling, Error> {
        let Self { experiment, requirements, executor, control, .. } = *self;
        run.summary.engine = Some(fabric_records::Engine::Fluid);
        let (summary, survey, records) = (&run.summary, &notes.survey, &Records::read(&run)?);
        let setup = setup_of(experiment, requirements.to_vec());
        let (metrics, sources) = &Metrics::of(summary, records, Some(&setup))?;
        let fluid = FluidRun { experiment, survey, summary, records, metrics, sources };
        let should_stop = control.should_stop;
        let sampler =
            Sampler { experiment, requirements, notes, cores, executor, saved, should_stop };
        let usual_budget = budget.asked.min(budget.default) * survey.transmissions();
        let mut chooser = Chooser::new(survey, &experiment.fabric, usual_budget);
        let mut samples = Vec::new();
        let mut round = |lists, share: f64, [from, until]: [f64; 2]| {
            let windows = chooser.choose(lists, share * survey.transmissions());
            let on_progress = |done: f64| (control.on_progress)(from + done * (until - from));
            samples.extend(sampler.sample(windows, on_progress)?);
            samples.sort_by_key(|sample| sample.window.span);
            combine(&fluid, &samples)
        };
        let keys = Vec::from_iter(requirements.iter().map(Requirement::key));
        let sampling = round(candidates::of(&fluid, &keys), budget.asked, [STAGES[0], STAGES[1]])?;
        let unsure = unsure_keys(requirements, &sampling);
        if unsure.is_empty() {
            return Ok(sampling);
        }
        let mut lists = candidates::of(&fluid, &unsure);
        lists.retain(|list| list.is_decisive);
        round(lists, budget.asked * SHARE_FOR_UNSURE, [STAGES[1], STAGES[2]])
    }
}

/// Returns the keys of the `requirements` whose limits are within the intervals of their estimates.
fn unsure_keys(requirements: &[Requirement], sampling: &Sampling) -> Vec<MetricKey> {
    let is_unsure = |requirement: &&Requirement| {
        sampling.estimates.get(&requirement.key().to_string()).is_some_and(|it| {
            requirement.is_met_by(it.low) != requirement.is_met_by(it.high.unwrap_or(f64::INFINITY))
        })
    };
    requirements.iter().filter(is_unsure).map(Requirement::key).collect()
}

/// Returns the final summary of a run whose fluid pass has this `summary`.
fn with_sampling(summary: Summary, sampling: Result<Sampling, Error>) -> Result<Summary, Error> {
    use fabric_engine::Error::{InvariantViolated, StoppedInWindow, StoppedWhileTestingCycles};
    let (reason, problem) = match sampling {
        Ok(sampling) => {
            let hashed =
                postcard::to_stdvec(&(&summary.digest, &sampling)).expect("it is plain data");
            let digest = Some(blake3::hash(&hashed).to_string());
            return Ok(Summary { digest, sampling: Some(Box::new(sampling)), ..summary });
        }
        Err(Error::Engine(error @ (StoppedInWindow | StoppedWhileTestingCycles))) => {
            (Summary::INTERRUPTED, error.to_string())
        }
        Err(Error::Engine(InvariantViolated(problem))) => (Summary::INVARIANT_VIOLATED, problem),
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

//! Does the reruns that show why requirements were missed. `docs/causes.md` describes them.
//! One more rerun, the control, shows what a failure costs. `docs/failure-rates.md` describes that.
//!
//! Each rerun is simulated in a temporary folder, and only its figures are kept. Whether reruns are
//! cheap follows from counted work, so every machine does the same ones.

mod changes;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_engine::{Placement, RunControl, RunOutput};
use fabric_explain::{Inquiry, IterationEnds, Rerun, RerunFigures, Reruns};
use fabric_measure::metrics::Measures;
use fabric_measure::{JobIterations, Requirement, Setup, load_scenario};
use fabric_model::Experiment;
use fabric_records::{Records, Run, RunWriter, ScratchFolder, Summary};
use fabric_verdict::Termination;

use crate::cores::run_on_cores;
use crate::error::At;
use crate::{BUILD, Error};

/// The most work, in link transmissions, that the cheap reruns of one run may take between them.
const CHEAP_WORK: f64 = 20e6;
/// Recording and measuring a message takes about as long as this many link transmissions.
const WORK_OF_MESSAGE: f64 = 50.0;
/// So does building a node.
const WORK_OF_NODE: f64 = 1000.0;
/// A change can make a load resend without end. So a cheap rerun is given up once it has been busy for this
/// many epochs more than its run lasted. An epoch is 100 µs, and ends with a barrier.
const MAX_EXTRA_EPOCHS: u64 = 2000;

/// Which reruns are done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Only as many as take a few seconds of one core for each run.
    Cheap,
    /// All that the causes need.
    Full,
}

/// A run, and what its reruns are to show.
pub struct RunInquiries<'a> {
    /// The run.
    pub run: &'a Run,
    /// The misses whose causes are wanted.
    pub inquiries: Vec<&'a Inquiry>,
    /// Whether it is to be repeated without the failure that `[failures]` drew. That is done at any [`Effort`].
    pub needs_control: bool,
}

/// What [`do_reruns`] did.
#[derive(Debug, Default)]
pub struct RerunOutcome {
    /// How many reruns it did.
    pub added: usize,
    /// All the reruns of each run that got more, by the run's folder. That folder may be read-only.
    pub reruns: BTreeMap<PathBuf, Reruns>,
    /// For each run whose reruns could not be done or kept, a sentence that says why.
    pub failures: Vec<String>,
}

/// Does the reruns that the `runs` lack, on so many `cores`, and stores their figures with each run.
pub fn do_reruns(
    runs: &[RunInquiries<'_>],
    effort: Effort,
    cores: usize,
    should_stop: &AtomicBool,
) -> RerunOutcome {
    let is_due = |it: &&RunInquiries<'_>| {
        let is_affordable = effort == Effort::Full || counted_work(&it.run.summary) <= CHEAP_WORK;
        it.needs_control || (is_affordable && !it.inquiries.is_empty())
    };
    let runs = Vec::from_iter(runs.iter().filter(is_due));
    let done = run_on_cores(&runs, cores, should_stop, |wanted, allocation| {
        let RunInquiries { run, inquiries, .. } = wanted;
        let mut outcome = RerunOutcome::default();
        let ended = Repeater::new(run, inquiries, effort, should_stop).and_then(|repeater| {
            let threads = fabric_engine::useful_threads(&repeater.original.fabric.topology);
            repeater.answer(wanted, &allocation.placement(threads), &mut outcome)
        });
        let failure = ended.err().map(|it| format!("{} was not rerun: {it}.", run.dir.display()));
        outcome.failures.extend(failure);
        Ok::<_, std::convert::Infallible>(outcome)
    });
    let Ok(done) = done;
    let mut all = RerunOutcome::default();
    for RerunOutcome { added, reruns, failures } in done {
        all.added += added;
        all.reruns.extend(reruns);
        all.failures.extend(failures);
    }
    all
}

/// The work that a run took, in link transmissions.
fn counted_work(summary: &Summary) -> f64 {
    summary.link_transmissions as f64 + WORK_OF_MESSAGE * summary.messages.total as f64
}

/// Repeats one run with changes.
struct Repeater<'a> {
    run: &'a Run,
    original: Experiment,
    /// Has only the requirements whose causes are wanted.
    setup: Setup,
    /// All that the run itself required, since a sampled run chose its windows by those.
    requirements: Vec<Requirement>,
    effort: Effort,
    should_stop: &'a AtomicBool,
}

impl<'a> Repeater<'a> {
    fn new(
        run: &'a Run,
        inquiries: &[&Inquiry],
        effort: Effort,
        should_stop: &'a AtomicBool,
    ) -> Result<Self, Error> {
        let scenario = load_scenario(run)?;
        let requirements = inquiries.iter().map(|it| it.judged()).collect();
        let setup = Setup { requirements, ..Setup::given(&scenario, run)? };
        let original = scenario.build(&run.summary.scheme, run.summary.seed)?;
        let requirements = scenario.requirements().to_vec();
        Ok(Self { run, original, setup, requirements, effort, should_stop })
    }

    /// Does one rerun after another until no more are `wanted`, and notes each in the `outcome`.
    fn answer(
        &self,
        wanted: &RunInquiries<'_>,
        placement: &Placement,
        outcome: &mut RerunOutcome,
    ) -> Result<(), Error> {
        let mut reruns = Reruns::of(self.run, crate::MEASURING)?;
        let mut is_repeatable = self.run.summary.build.as_deref() == Some(BUILD);
        loop {
            // The control goes first, because a cheap rerun may be given up.
            let is_control = wanted.needs_control && reruns.control().is_none();
            let rerun = wanted.inquiries.iter().find_map(|it| it.next_rerun(&reruns));
            let rerun = rerun.filter(|_| !is_control && self.can_afford(reruns.simulated() + 1));
            if rerun.is_none() && !is_control {
                return Ok(());
            }
            // A rerun differs from its run by the changes alone only if this build repeats that run.
            if !is_repeatable {
                let repeated = self.simulate(&self.original, placement, |_, _| Ok(()))?;
                let Some((same, _)) = repeated else { return Ok(()) };
                if same.digest != self.run.summary.digest {
                    let problem =
                        "this build gives other results for it, so run its scenario again";
                    return Err(Error::Refused(problem.to_owned()));
                }
                is_repeatable = true;
            }
            let stored = if let Some(rerun) = rerun {
                let Some(figures) = self.figures_of(&rerun, placement)? else { return Ok(()) };
                reruns.add(self.run, rerun, &self.setup.requirements, figures)
            } else {
                let Some(control) = self.control(placement)? else { return Ok(()) };
                reruns.add_control(self.run, control)
            };
            let unkept = stored.at(&self.run.dir.join(Reruns::FILE)).err();
            outcome.failures =
                Vec::from_iter(unkept.map(|it| format!("Reruns were not kept: {it}.")));
            outcome.reruns.insert(self.run.dir.clone(), reruns.clone());
            outcome.added += 1;
        }
    }

    /// A fault may have cut the run's load short, so a rerun is taken to send each packet at least twice.
    fn can_afford(&self, reruns: usize) -> bool {
        let (summary, fabric) = (&self.run.summary, &self.original.fabric);
        let packets = self.original.expected_payload() / fabric.settings.packet.payload.as_f64();
        let delivered = summary.messages.delivered == summary.messages.total;
        let work = counted_work(summary).max(if delivered { 0.0 } else { 2.0 * packets })
            + WORK_OF_NODE * fabric.topology.node_count() as f64;
        self.effort == Effort::Full || reruns as f64 * work <= CHEAP_WORK
    }

    /// Returns what is to be stored for `rerun`, or `None` if it was stopped.
    fn figures_of(
        &self,
        rerun: &Rerun,
        placement: &Placement,
    ) -> Result<Option<Option<RerunFigures>>, Error> {
        let has_overflowed = self.run.summary.drops.overflow > 0;
        let Some(experiment) = changes::apply(rerun, &self.original, has_overflowed) else {
            return Ok(Some(None));
        };
        let ended = self.simulate(&experiment, placement, |summary, records| {
            let setup = Setup { fabric: experiment.fabric.clone(), ..self.setup.clone() };
            let Measures { metrics, sources, of_jobs, .. } =
                Measures::of(summary, records, Some(&setup))?;
            Ok(RerunFigures(metrics, sources, of_jobs))
        })?;
        Ok(ended.map(|(_, figures)| figures))
    }

    /// Returns the iterations of the run without its drawn failure, or `None` if that was stopped. A job
    /// that does not finish even then has none.
    fn control(&self, placement: &Placement) -> Result<Option<IterationEnds>, Error> {
        let mut experiment = self.original.clone();
        // A scenario puts the drawn failure after all its other faults.
        let mut faults = experiment.fabric.faults.clone();
        faults.pop();
        experiment.fabric.set_faults(faults);
        let ends = |job: JobIterations| match job.unfinished {
            0 => job.spans_ns.iter().map(|&(_, end_ns)| end_ns).collect(),
            _ => Vec::new(),
        };
        let ended = self.simulate(&experiment, placement, |summary, records| {
            Ok(JobIterations::all(summary, &records.operations)?.into_iter().map(ends).collect())
        })?;
        Ok(ended.map(|(_, jobs)| jobs.unwrap_or_default()))
    }

    /// Returns the summary of `experiment` and, if it has a result, what `measure` takes from that. Returns
    /// `None` if it was stopped.
    fn simulate<T>(
        &self,
        experiment: &Experiment,
        placement: &Placement,
        measure: impl FnOnce(&Summary, &Records) -> Result<T, Error>,
    ) -> Result<Option<(Summary, Option<T>)>, Error> {
        let scratch = ScratchFolder::new()?;
        let dir = scratch.path().join("rerun");
        let Summary { scenario, scheme, simulated_time_ns, .. } = &self.run.summary;
        let summary = fabric_engine::initial_summary(experiment, scenario, scheme);
        let output = RunOutput { writer: RunWriter::create(&dir, &summary, "")?, summary };

        let barriers_left = Cell::new(match self.effort {
            Effort::Cheap => simulated_time_ns / 100_000 + MAX_EXTRA_EPOCHS,
            Effort::Full => u64::MAX,
        });
        let should_stop = &AtomicBool::new(false);
        let on_progress = &|_| {
            barriers_left.set(barriers_left.get().saturating_sub(1));
            let is_over = barriers_left.get() == 0 || self.should_stop.load(Ordering::Relaxed);
            should_stop.store(is_over, Ordering::Relaxed);
        };
        let control = RunControl { on_progress, should_stop };
        let simulation = fabric_sampled::Simulation {
            experiment,
            observer: None,
            requirements: &self.requirements,
            placement,
            control: &control,
            checkpoints: None,
            executor: None,
        };
        let summary = fabric_sampled::run(&simulation, output)?;
        let figures = match Termination::of(&summary) {
            Termination::Stopped | Termination::StoppedAtMiss | Termination::Interrupted => {
                return Ok(None);
            }
            Termination::Refused | Termination::InvariantViolated => None,
            Termination::Finished | Termination::Stuck => {
                let records = Records::read(&Run::with_summary(&dir, summary.clone())?)?;
                Some(measure(&summary, &records)?)
            }
        };
        Ok(Some((summary, figures)))
    }
}

//! One run into one folder: the step that the scheduler and a cluster's workers share.

use std::io;
use std::path::Path;

use fabric_check::check_records;
use fabric_engine::{
    Attempts, CheckpointFolder, Checkpoints, MemoryNeeds, Placement, Reservation, RunControl,
    RunOutput,
};
use fabric_explain::{Diagnoses, Inquiry, Reruns, inquire};
use fabric_measure::{
    Metrics, Provenances, Requirement, Setup, estimates, has_records, lossless_queues_at_limit,
    note_queues_at_limit, settings_of, stated_requirements, unless_read_failed,
};
use fabric_model::hardware::Hardware;
use fabric_model::{Census, Experiment};
use fabric_records::{Records, Run, SoFar, Summary, add_checksum, has_valid_checksum, read_plain};
use fabric_sampled::{Simulation, WindowExecutor};
use fabric_scenario::Scenario;
use fabric_verdict::RunResult;
use serde::{Deserialize, Serialize};

use crate::certain_miss::{CERTAIN_MISS, MissWatch, can_stop, forecast, misses_of, stop_rule};
use crate::error::At;
use crate::recovery::{Opened, with_remedy_for_full_disk};
use crate::so_far::{Publisher, Tracker};
use crate::{
    BUILD, BusiestLink, Error, JobFactory, MEASURING, Recovery, WeakPoint, files, weak_points,
};

/// A run that is built and has not begun.
pub struct PreparedRun<'a> {
    scenario: &'a Scenario,
    label: &'a str,
    seed: u64,
    experiment: Experiment,
    census: Census,
    needs: MemoryNeeds,
    memory: Option<Reservation>,
    recovery: Recovery<'a>,
    asked_unix_micros: Option<u64>,
    auto_seeds: bool,
    executor: Option<&'a dyn WindowExecutor>,
}

/// The summary and metrics of a run that has ended. Unlike its tables, they are small enough to keep
/// for every run of a sweep.
///
/// When it is read, the estimates of another build lose their bounds, as they do when their folders are measured.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct MeasuredRun {
    /// Its status and totals.
    pub summary: Summary,
    /// Its figures.
    pub metrics: Metrics,
    /// What those figures were taken from.
    #[serde(default)]
    pub sources: Provenances,
    /// What its scenario requires, so that it can be judged where the scenario is not at hand.
    #[serde(default)]
    pub requirements: Vec<Requirement>,
    /// Why it missed each requirement that it missed.
    #[serde(default)]
    pub diagnoses: Diagnoses,
    /// The promises that it broke, by name.
    #[serde(default)]
    pub broken_promises: Vec<String>,
    /// The hardware that its scheme and settings need, if its scenario could be read.
    #[serde(default)]
    pub hardware: Option<Hardware>,
    /// How many kinds of failure the seeds of its scenario take in turn, if it has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kinds_of_failure: Option<usize>,
    /// The link between switches that it used most, if it used any.
    #[serde(default)]
    pub busiest_link: Option<BusiestLink>,
    /// Where and when a link is worth cutting. Only a run that meets its requirements, and was asked to record
    /// paths, has any.
    #[serde(default)]
    pub weak_points: Vec<WeakPoint>,
    /// What the wait for a lost last packet would do to each required figure that it can move: the amount that
    /// it adds, or for a rate the factor. It is found with the weak points.
    #[serde(default)]
    pub lost_tails: Metrics,
    /// The requirements that it could no longer have met, if `stop_at_miss` stopped it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub certain_misses: Vec<Requirement>,
    /// How many lossless queues reached `switch.queue_limit`, at which a real switch drops packets.
    #[serde(default)]
    pub lossless_queues_at_limit: u64,
    /// The [hash](fabric_scenario::RunSettings::hash) of its settings, which outlasts its folder. Earlier versions recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settings_hash: Option<String>,
    /// The [`MEASURING`] that took its figures. Earlier versions recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub measuring: Option<String>,
}

impl Serialize for MeasuredRun {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for MeasuredRun {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut run = Self::deserialize(deserializer)?;
        if !estimates::is_current(run.summary.build.as_deref()) {
            run.sources.values_mut().for_each(estimates::withdraw);
        }
        Ok(run)
    }
}

impl<'a> PreparedRun<'a> {
    /// Builds the run for one of the `scenario`'s labels.
    pub fn new(scenario: &'a Scenario, label: &'a str, seed: u64) -> Result<Self, Error> {
        let experiment = scenario.build(label, seed)?;
        if scenario.stops_at_miss() && !can_stop(&experiment) {
            let needs = "the packet engine, and no more slices than `records.max_slice_rows`";
            return Err(Error::Refused(format!("`stop_at_miss` needs {needs}")));
        }
        check_payload(&experiment)?;
        let census = Census::of(&experiment);
        Ok(Self {
            scenario,
            label,
            seed,
            census,
            needs: MemoryNeeds::of(&experiment, &census),
            memory: None,
            experiment,
            recovery: Recovery::default(),
            asked_unix_micros: None,
            auto_seeds: false,
            executor: None,
        })
    }

    /// The most threads that are likely to make the run faster.
    pub fn useful_threads(&self) -> usize {
        fabric_sampled::useful_threads(&self.experiment)
    }

    /// Returns about how many seconds the run takes on one core.
    pub(crate) fn expected_seconds(&self) -> f64 {
        fabric_sampled::Cost::of(&self.experiment, &self.census).seconds()
    }

    /// Sets the run's memory aside, and returns whether the other runs leave enough for that.
    pub(crate) fn try_reserve_memory(&mut self) -> Result<bool, Error> {
        self.memory = self.needs.try_reserve().map_err(Error::Refused)?;
        Ok(self.memory.is_some())
    }

    /// Changes how the run takes checkpoints and resumes.
    pub fn with(self, recovery: Recovery<'a>) -> Self {
        Self { recovery, ..self }
    }

    /// Has the windows of a sampled run done by `executor`, and not on the run's own cores.
    pub fn with_windows_on(self, executor: &'a dyn WindowExecutor) -> Self {
        Self { executor: Some(executor), ..self }
    }

    /// Sets when the run was asked for, and whether by `--seeds auto`. A run that is resumed keeps its first such time.
    pub(crate) fn asked_for(self, asked_unix_micros: Option<u64>, auto_seeds: bool) -> Self {
        Self { asked_unix_micros, auto_seeds, ..self }
    }

    /// Makes the folder `dir` of a run that was cut short before it began, and was asked for as the one with the
    /// `earlier` summary was.
    pub fn leave_to_resume(self, dir: &Path, earlier: &Summary) -> Result<(), Error> {
        let summary = Summary {
            build: Some(BUILD.to_owned()),
            asked_unix_micros: earlier.asked_unix_micros,
            auto_seeds: earlier.auto_seeds,
            ..fabric_engine::initial_summary(&self.experiment, self.scenario.name(), self.label)
        };
        let job = JobFactory::default().job(self.scenario, self.label, self.seed);
        Recovery::default().open(dir, &job, summary).map(drop)
    }

    /// Simulates the run into `dir`, which must not exist yet unless its [`Recovery`] says so.
    pub fn run(
        self,
        dir: &Path,
        placement: &Placement,
        control: &RunControl<'_>,
    ) -> Result<Run, Error> {
        self.run_followed(dir, placement, control, &|_| {})
    }

    /// Does as [`Self::run`], and gives the `follower` what the run has done so far whenever its folder gets that.
    pub fn run_followed(
        self,
        dir: &Path,
        placement: &Placement,
        control: &RunControl<'_>,
        follower: &dyn Fn(&SoFar),
    ) -> Result<Run, Error> {
        let Self {
            scenario,
            label,
            seed,
            experiment,
            needs,
            memory,
            recovery,
            asked_unix_micros,
            auto_seeds,
            executor,
            ..
        } = self;
        let _memory = match memory {
            Some(memory) => memory,
            None => needs.on_this_machine(placement).reserve().map_err(Error::Refused)?,
        };
        fabric_sampled::check_engine(&experiment, placement)?;
        let summary = Summary {
            build: Some(BUILD.to_owned()),
            asked_unix_micros,
            auto_seeds,
            ..fabric_engine::initial_summary(&experiment, scenario.name(), label)
        };
        let job = JobFactory::default().job(scenario, label, seed);
        let with_remedy = |error| with_remedy_for_full_disk(error, dir);
        let begun = match recovery.open(dir, &job, summary).map_err(with_remedy)? {
            Opened::Writable(writer, summary) => RunOutput { writer: *writer, summary },
            Opened::Ended(run) => {
                // The last attempt may have been killed after it wrote its result.
                CheckpointFolder::of(dir).remove();
                return Ok(run);
            }
        };
        let (folder, key) = (CheckpointFolder::of(dir), job.key().to_hex());
        let store = recovery.store.unwrap_or(&folder);
        let checkpoints = Checkpoints { store, key: &key, interval: recovery.interval };
        let tracker = Tracker::new(&experiment, &begun.summary, scenario.requirements());
        let publisher =
            Publisher::start(dir, (&experiment, &begun.summary), placement, &tracker, follower);
        let on_progress = |work| (control.on_progress)(publisher.advance(work));
        let control = &RunControl { on_progress: &on_progress, ..*control };
        let simulation = Simulation {
            experiment: &experiment,
            requirements: scenario.requirements(),
            placement,
            control,
            checkpoints: (recovery.interval != Some(Recovery::NEVER)).then_some(checkpoints),
            executor,
            observer: Some(&tracker),
        };
        let summary = if scenario.stops_at_miss() {
            let watch = MissWatch::new(&begun.summary, &experiment, scenario.requirements());
            let Simulation { experiment, observer, .. } = simulation;
            Attempts { experiment, placement, checkpoints: None, control, observer }
                .run_until(begun, &|| Box::new(stop_rule(watch.clone())))
                .map_err(Into::into)
        } else {
            fabric_sampled::run(&simulation, begun)
        };
        let summary = summary.map_err(|error| with_remedy(error.into()))?;
        if !summary.can_resume() {
            folder.remove();
        }
        Ok(Run::with_summary(dir, summary)?)
    }
}

impl MeasuredRun {
    /// Measures and checks a run folder.
    pub fn of(run: &Run) -> Result<Self, Error> {
        let records = has_records(run)?.then(|| Records::read(run)).transpose()?;
        let setup = unless_read_failed(Setup::of(run), run)?.ok();
        let mut certain_misses = Vec::new();
        let (metrics, sources, diagnoses, broken_promises) = match &records {
            Some(records) => {
                let (mut metrics, mut sources) =
                    Metrics::of(&run.summary, records, setup.as_ref())?;
                if let (Some(setup), Some(CERTAIN_MISS)) = (&setup, run.summary.reason.as_deref()) {
                    certain_misses = misses_of(&run.summary, records, setup, &metrics)?;
                    forecast(&run.summary, records, setup, (&mut metrics, &mut sources))?;
                }
                let inquiries = match &setup {
                    Some(setup) => inquire(&run.summary, records, setup, &metrics, &sources)?,
                    None => Vec::new(),
                };
                let diagnoses = Inquiry::diagnoses(&inquiries, &Reruns::default());
                (metrics, sources, diagnoses, check_records(run, records)?.broken())
            }
            None => Default::default(),
        };
        let hardware = setup.as_ref().map(Setup::hardware);
        let kinds_of_failure = setup.as_ref().map(Setup::kinds_of_failure).filter(|&it| it > 0);
        let busiest_link = (records.as_ref().zip(setup.as_ref()))
            .and_then(|(records, setup)| BusiestLink::of(&records.ports, &setup.fabric.topology));
        let (weak_points, lost_tails) = match records.as_ref().zip(setup.as_ref()) {
            Some((records, setup)) if diagnoses.is_empty() && !setup.requirements.is_empty() => {
                weak_points::survey(&run.summary, records, setup, &metrics)?
            }
            _ => Default::default(),
        };
        let at_limit =
            records.as_ref().map(|records| lossless_queues_at_limit(&run.summary, records));
        let requirements = match setup {
            Some(setup) => setup.requirements,
            None => stated_requirements(run)?.unwrap_or_default(),
        };
        Ok(Self {
            summary: run.summary.clone(),
            metrics,
            sources,
            requirements,
            diagnoses,
            broken_promises,
            hardware,
            busiest_link,
            weak_points,
            lost_tails,
            certain_misses,
            kinds_of_failure,
            lossless_queues_at_limit: at_limit.transpose()?.unwrap_or(0),
            settings_hash: settings_of(run)?.map(|it| it.hash()),
            measuring: Some(MEASURING.to_owned()),
        })
    }

    /// Measures a job's run for a store, where the figures will be reused without the folder. So it
    /// fails if the folder is damaged, or if its requirements and its paths could not be read.
    pub fn for_reuse(run: &Run) -> Result<Self, Error> {
        let measured = Self::of(run)?;
        run.verify()?;
        match measured.hardware {
            Some(_) => Ok(measured),
            None => Err("it could not be loaded again").at(&run.scenario()),
        }
    }

    /// Writes it to a file, with a checksum and with the key that the file is named after.
    pub(crate) fn store(&self, path: &Path) -> Result<(), Error> {
        #[derive(Serialize)]
        struct Stored<'a> {
            #[serde(flatten)]
            measured: &'a MeasuredRun,
            key: Option<&'a str>,
        }
        let stored = Stored { measured: self, key: key_in_name(path) };
        files::write(path, &add_checksum(&serde_json::to_vec(&stored).at(path)?))
    }

    /// Reads a result that a sweep or a search has stored, unless that is damaged or is another job's.
    pub fn read_stored(path: &Path) -> Result<Self, Error> {
        #[derive(Deserialize)]
        struct Stored {
            /// Earlier builds wrote none.
            key: Option<String>,
        }
        let json = read_plain(path).at(path)?;
        let measured: Self = serde_json::from_slice(&json).at(path)?;
        // The versions that wrote no checksum did not record their build either.
        if measured.summary.build.is_some() && !has_valid_checksum(&json) {
            return Err(io::Error::other("it has changed since it was written")).at(path);
        }
        let Stored { key } = serde_json::from_slice(&json).at(path)?;
        if let Some(key) = key.filter(|key| key_in_name(path) != Some(key)) {
            return Err(io::Error::other(format!("it is the result of run {key}"))).at(path);
        }
        Ok(measured)
    }

    /// The sources by which its figures are judged. Figures that an earlier build stored count the
    /// queues that reached their limit, but lack the mark which makes that an overflow.
    pub fn judged_sources(&self) -> Provenances {
        let mut sources = self.sources.clone();
        note_queues_at_limit(&mut sources, self.lossless_queues_at_limit);
        sources
    }

    /// Whether this program would take the same figures from the run's tables.
    pub fn is_current(&self) -> bool {
        self.measuring.as_deref() == Some(MEASURING)
    }

    pub(crate) fn was_stopped_by_until(&self) -> bool {
        self.summary.reason.as_deref() == Some(Summary::TIME_LIMIT)
    }

    /// The run, as a verdict takes it.
    pub fn result(&self) -> RunResult {
        let Self { summary, metrics, diagnoses, broken_promises, hardware, .. } = self.clone();
        let sources = self.judged_sources();
        RunResult {
            hardware,
            kinds_of_failure: self.kinds_of_failure.unwrap_or(0),
            lossless_queues_at_limit: self.lossless_queues_at_limit,
            ..RunResult::new(&summary, metrics, sources, diagnoses, broken_promises)
        }
    }

    /// Whether doing the run again would give the same. A deadlock is a result, and so is a broken
    /// invariant; an interruption is not.
    pub fn is_result(&self) -> bool {
        self.summary.digest.is_some()
            || self.summary.reason.as_deref() == Some(Summary::INVARIANT_VIOLATED)
    }
}

/// Refuses a run that may deliver more bytes than its totals can hold.
fn check_payload(experiment: &Experiment) -> Result<(), Error> {
    // This leaves room for headers, and for what is sent again.
    const MAX_PAYLOAD: f64 = (1u64 << 63) as f64;
    let (topology, until) = (&experiment.fabric.topology, experiment.fabric.settings.until);
    let by_then = |until| {
        let inside = topology.scale_up().map_or(0.0, |it| it.rate.bytes_in(until));
        topology.hosts().map(|host| topology.nic_rate(host).bytes_in(until) + inside).sum()
    };
    let payload = experiment.expected_payload().min(until.map_or(f64::INFINITY, by_then));
    if payload > MAX_PAYLOAD {
        return Err(Error::Refused(format!(
            "this run would send {:.1} EB, and the most is {:.1} EB; use fewer iterations, reads or bytes, or set `until`",
            payload / 1e18,
            MAX_PAYLOAD / 1e18
        )));
    }
    Ok(())
}

fn key_in_name(stored: &Path) -> Option<&str> {
    stored.file_stem()?.to_str()
}

#[cfg(test)]
mod tests {
    use fabric_measure::Metric;
    use serde_json::json;

    use super::*;

    #[test]
    fn figures_that_an_earlier_build_stored_overflow_if_a_queue_reached_its_limit() {
        let none = Requirement::parse(Metric::Overflow, "none").unwrap();
        let meets = |at_limit: u64| {
            let metrics = Metrics::from_iter([(Metric::Overflow, 0.0)]);
            let stored = json!({
                "summary": Summary::default(),
                "metrics": metrics,
                "lossless_queues_at_limit": at_limit,
            });
            let run = serde_json::from_value::<MeasuredRun>(stored).unwrap().result();
            run.metrics.meets(&none, &run.sources)
        };
        assert_eq!([meets(0), meets(1)], [Some(true), Some(false)]);
    }
}

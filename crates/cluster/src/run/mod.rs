//! One run, and the rules by which its attempts change it. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use fabric_records::{Status, Summary};
use fabric_study::MeasuredRun;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::api::{RunVersion, WorkerStatus};
use crate::error::{Kind, Result};

/// A run is given up on after this many crashes.
const MAX_CRASHES: usize = 3;
/// Or after this many crashes and lost workers. Most workers are lost through no fault of the run.
/// A machine with a fault of its own counts as lost once, however often its workers take the run.
const MAX_CRASHES_AND_LOSSES: usize = 6;
/// A run that is too large for the disks of a few workers must not be tried for ever.
const MAX_WORKER_FAULTS: usize = 50;
/// A run's entry must fit in one of etcd's requests. So it lists only this many ended attempts that do
/// not count against it. The limits above bound the others.
const MAX_UNCOUNTED_ATTEMPTS: usize = 32;
/// A result with more than this keeps its figures in the store. It leaves room for the bundle's name.
const MAX_FIGURES_BYTES: usize = crate::api::MAX_TEXT_BYTES - 1024;
/// One run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RunRecord {
    /// Its job's key.
    pub key: Hash,
    /// The name of the scenario or sweep that first asked for it.
    pub name: String,
    /// What that sweep was given with `--set`.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub settings: String,
    /// What that sweep varied, as in `switch.buffer=8MB nic.qps=2`.
    #[serde(default)]
    pub varied: String,
    /// The scheme's label.
    pub scheme: String,
    /// The seed.
    pub seed: u64,
    /// Who first asked for it.
    pub owner: String,
    /// The owners of the other sweeps that have it. A server adds them when it answers.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub also_asked_by: BTreeSet<String>,
    /// It was deleted, and has returned with a result that the deletion had not seen. A server sets this when it answers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_returned: bool,
    /// When it was first asked for.
    pub submitted: Timestamp,
    /// How far it has come.
    pub state: State,
    /// Why it failed, or is incomplete.
    pub reason: Option<String>,
    /// The files that its scenario names.
    pub inputs: BTreeMap<String, Hash>,
    /// The sweeps that wait for it.
    pub wanted_by: Vec<SweepRequest>,
    /// The times that a worker took it, but for those that have been dropped.
    pub attempts: Vec<Attempt>,
    /// How many of those no longer count against it: it has since been asked for again, or got
    /// further.
    pub attempts_forgiven: usize,
    /// How many early attempts are no longer listed. None of them counted against it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub attempts_dropped: usize,
    /// Set by the commit. A later attempt can only make the files that it lacks.
    pub result: Option<RunResult>,
    /// Names it for a deletion. A server adds it if it is [asked to](crate::api::Versioned).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<RunVersion>,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

/// How far a run has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It waits for a worker.
    Queued,
    /// A worker has it.
    Running,
    /// Its result is committed.
    Finished,
    /// Its result is committed, and is that the fabric never drains, as in a deadlock.
    Incomplete,
    /// It was given up on.
    Failed,
    /// Nobody waits for it any more.
    Cancelled,
    /// It was deleted. Only a sweep tells of such a run, in [`crate::api::SweepUpdate`].
    Deleted,
}

/// A sweep's request for a run, which gives the run a position in that sweep's queue.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SweepRequest {
    /// The sweep.
    pub sweep: Hash,
    /// Who submitted it.
    pub owner: String,
    /// The run's position in it.
    pub position: usize,
    /// See [`crate::api::Sweep::is_interactive`].
    #[serde(default)]
    pub is_interactive: bool,
}

/// A committed result.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RunResult {
    /// The run folder without its inputs, as a tar file in the store.
    pub bundle: Hash,
    /// Whether the bundle lacks the tables, which a fetch then makes again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_metrics_only: bool,
    /// A file in the store with the whole of `measured` as JSON, if that is too long for a record.
    /// The record then has only an outline of it, and a server adds the rest when it answers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub figures: Option<Hash>,
    /// The summary has `saved` and `copies` as they were at the commit.
    #[serde(flatten, deserialize_with = "through_json")]
    pub measured: MeasuredRun,
}

/// JSON writes a map's numeric keys as strings, and serde's own buffer for flattened fields cannot read them back.
fn through_json<'de, D: serde::Deserializer<'de>>(fields: D) -> Result<MeasuredRun, D::Error> {
    serde_json::from_value(serde_json::Value::deserialize(fields)?)
        .map_err(serde::de::Error::custom)
}

/// A worker, from when it joins until its lease runs out. It is the lease's id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId(pub i64);

/// Names an attempt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AttemptId {
    /// Who makes it.
    pub worker: WorkerId,
    /// Counts that worker's requests for work.
    pub claim: u64,
    /// The run.
    pub run: Hash,
}

/// One worker's go at a run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    /// Its name.
    pub id: AttemptId,
    /// What people call the worker.
    pub worker: String,
    /// That worker's machine, if it is known.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub machine: String,
    /// When it began.
    pub started: Timestamp,
    /// The attempt that had the run then, if this one began as its heir.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heir_of: Option<AttemptId>,
    /// Absent while it is under way.
    pub ending: Option<Ending>,
}

/// How an attempt ended.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    /// When.
    pub at: Timestamp,
    /// `finished` only for the attempt that committed a finished run.
    pub status: Status,
    /// What ended it.
    pub cause: Cause,
    /// Why it is incomplete.
    pub reason: Option<String>,
    /// Whether an older attempt was still under way, as when an heir had yet to get its run. It is also set for
    /// an heir that was lost after that attempt, and before it stored a checkpoint: one outage may have taken both.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_backup: bool,
}

/// What ends an attempt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Its result became the run's.
    Committed,
    /// It made the files that the run's result lacked: its tables, or all of them if no copy was sound.
    Remade,
    /// The scenario is wrong, and would be so on any worker.
    #[serde(rename = "unsound")]
    InvalidScenario,
    /// The run's process died.
    Crashed,
    /// Its worker's lease ran out.
    Lost,
    /// Its worker's own disk or system failed it. The run may also be too large for that disk.
    #[serde(rename = "unfit")]
    WorkerFault,
    /// Its worker ran out of memory, and had other runs too. Or a follower could not hold its partition.
    Crowded,
    /// It needs more memory than its worker has.
    OutOfMemory,
    /// The leader of a split run lacked memory, while workers that might have followed it were busy or away.
    TooFewFollowers,
    /// No server that is up has one of its inputs. A server records this as a crash if every server
    /// is up, and otherwise releases the attempt.
    MissingInput,
    /// It was stopped for a reason that says nothing against the run.
    Released,
}

impl Cause {
    /// Whether the attempt's files were kept.
    pub(crate) fn is_success(self) -> bool {
        matches!(self, Self::Committed | Self::Remade)
    }
}

impl State {
    /// Whether more is to happen.
    pub fn is_pending(self) -> bool {
        matches!(self, Self::Queued | Self::Running)
    }

    pub(crate) fn has_result(self) -> bool {
        matches!(self, Self::Finished | Self::Incomplete)
    }
}

/// Refuses the deletion of a `run` that any sweep waits for.
pub(crate) fn check_may_delete(run: Hash, wanted_by: &[SweepRequest]) -> Result<()> {
    let problem = format!("run {} is queued or running; cancel its sweep first", run.short());
    if wanted_by.is_empty() { Ok(()) } else { Err(Kind::Invalid.because(problem)) }
}

impl std::fmt::Display for State {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(out)
    }
}

pub(crate) fn warning_of_return(run: Hash) -> String {
    format!(
        "run {} was deleted, but has returned with a result that the deletion had not seen. That may \
         be the later one, so it is kept until you delete it again",
        run.short()
    )
}

impl RunRecord {
    /// A run that nobody waits for yet.
    pub(crate) fn new(key: Hash, name: &str, scheme: &str, seed: u64, owner: &str) -> Self {
        Self {
            key,
            name: name.to_owned(),
            settings: String::new(),
            varied: String::new(),
            scheme: scheme.to_owned(),
            seed,
            owner: owner.to_owned(),
            also_asked_by: BTreeSet::new(),
            has_returned: false,
            submitted: Timestamp::now(),
            state: State::Queued,
            reason: None,
            inputs: BTreeMap::new(),
            wanted_by: Vec::new(),
            attempts: Vec::new(),
            attempts_forgiven: 0,
            attempts_dropped: 0,
            result: None,
            version: None,
        }
    }

    /// Its name, its settings, and what sets it apart from the rest of its sweep.
    pub fn title(&self) -> String {
        let parts = [&self.name, &self.settings, &self.varied].map(String::as_str);
        Vec::from_iter(parts.into_iter().filter(|part| !part.is_empty())).join(" ")
    }

    /// What its user must be told, if it [has returned](Self::has_returned).
    pub fn warning(&self) -> Option<String> {
        self.has_returned.then(|| warning_of_return(self.key))
    }

    /// Everyone who has asked for it, its owner first.
    pub fn askers(&self) -> String {
        Vec::from_iter([&self.owner].into_iter().chain(&self.also_asked_by).map(String::as_str))
            .join(", ")
    }

    /// The stored files that it needs.
    pub(crate) fn files(&self) -> BTreeSet<Hash> {
        self.inputs.values().copied().chain(self.result.iter().flat_map(RunResult::files)).collect()
    }

    /// The attempts that have not ended.
    pub fn open_attempts(&self) -> Vec<AttemptId> {
        self.attempts.iter().filter(|it| it.ending.is_none()).map(|it| it.id).collect()
    }

    /// Only its oldest open attempt may store checkpoints, and so they have one writer.
    pub(crate) fn may_checkpoint(&self, id: AttemptId) -> bool {
        self.open_attempts().first() == Some(&id)
    }

    /// An attempt has stored a checkpoint, so the losses before it no longer count.
    pub(crate) fn forgive_attempts_before(&mut self, id: AttemptId) {
        self.attempts_forgiven = self.attempts.iter().take_while(|it| it.id != id).count();
    }

    /// The attempt whose files its result has.
    pub(crate) fn committed_by(&self) -> Option<AttemptId> {
        let last = self.attempts.iter().rfind(|it| it.cause().is_some_and(Cause::is_success));
        last.filter(|_| self.result.is_some()).map(|it| it.id)
    }

    /// The machines of the crashes and of the workers' faults that count against it.
    pub(crate) fn failed_on(&self) -> Vec<String> {
        let counted = self.attempts[self.attempts_forgiven..].iter();
        let failed =
            counted.filter(|it| matches!(it.cause(), Some(Cause::Crashed | Cause::WorkerFault)));
        failed.map(|it| it.machine.clone()).collect()
    }

    /// Whether it has had an attempt, other than one that found no room beside other runs.
    pub(crate) fn was_tried(&self) -> bool {
        self.attempts.iter().any(|it| it.cause() != Some(Cause::Crowded))
    }

    /// The workers of the attempts that have not been forgiven, and that this `cause` has ended.
    pub(crate) fn workers_of(&self, cause: Cause) -> Vec<WorkerId> {
        let counted = self.attempts[self.attempts_forgiven..].iter();
        counted.filter(|it| it.cause() == Some(cause)).map(|it| it.id.worker).collect()
    }

    /// How many of the last attempts that have ended, in a row, had this `cause`.
    pub(crate) fn streak_of(&self, cause: Cause) -> usize {
        let causes = self.attempts.iter().rev().filter_map(Attempt::cause);
        causes.take_while(|&it| it == cause).count()
    }

    /// Queues a run that has no result. One that failed or was cancelled starts afresh.
    pub(crate) fn queue(&mut self) {
        (self.state, self.reason, self.result) = (State::Queued, None, None);
        self.attempts_forgiven = self.attempts.len();
    }

    pub(crate) fn cancel(&mut self) {
        self.settle(State::Cancelled, None, "the sweep was cancelled");
    }

    /// Whether an attempt may begin while exactly `open_attempt_count` others are open. A run that
    /// is over its limit of failures is given up only when its last attempt ends, so heirs
    /// could otherwise take down one worker after another for ever.
    pub(crate) fn may_begin(&self, open_attempt_count: usize) -> bool {
        self.state.is_pending()
            && self.open_attempts().len() == open_attempt_count
            && self.failures_if_over_limit().is_none()
    }

    pub(crate) fn begin(&mut self, id: AttemptId, worker: &WorkerStatus, started: Timestamp) {
        let (worker, machine) = (worker.name.clone(), worker.machine.clone());
        let heir_of = self.open_attempts().first().copied();
        self.attempts.push(Attempt { id, worker, machine, started, heir_of, ending: None });
        self.state = State::Running;
        let is_spare = |&at: &usize| {
            self.attempts[at].cause().is_some_and(|cause| !cause.is_success())
                && (at < self.attempts_forgiven || self.attempts[at].fault().is_none())
        };
        let spare = Vec::from_iter((0..self.attempts.len()).rev().filter(is_spare));
        for at in spare.into_iter().skip(MAX_UNCOUNTED_ATTEMPTS) {
            self.attempts.remove(at);
            self.attempts_forgiven -= usize::from(at < self.attempts_forgiven);
            self.attempts_dropped += 1;
        }
    }

    /// Records an attempt as incomplete, and queues the run again or gives up on it.
    pub(crate) fn interrupt(&mut self, id: AttemptId, cause: Cause, reason: &str) {
        if !self.end(id, Status::Incomplete, cause, Some(reason)) {
            // A leader sees only that a follower has hung up, and may say so before that one says why.
            let ending =
                self.attempts.iter_mut().find(|it| it.id == id).and_then(|it| it.ending.as_mut());
            if let Some(ending) =
                ending.filter(|it| (it.cause, cause) == (Cause::Lost, Cause::Crowded))
            {
                (ending.cause, ending.reason) = (cause, Some(reason.to_owned()));
            }
            return;
        }
        if cause == Cause::InvalidScenario {
            self.settle(State::Failed, Some(reason.to_owned()), "the scenario is wrong");
        } else if !self.open_attempts().is_empty() {
            // Another worker may yet manage it.
        } else if let Some(failures) = self.failures_if_over_limit() {
            let reason = format!("given up on after {failures} attempts; the last: {reason}");
            self.settle(State::Failed, Some(reason), "");
        } else {
            self.state = State::Queued;
        }
    }

    /// Fails a run that is queued, because no worker could do it.
    pub(crate) fn give_up(&mut self, reason: String) {
        if self.state == State::Queued {
            self.settle(State::Failed, Some(reason), "");
        }
    }

    /// Returns the number of failed attempts that count against the run, if a limit has been
    /// reached.
    fn failures_if_over_limit(&self) -> Option<usize> {
        let counted = &self.attempts[self.attempts_forgiven..];
        let count = |cause| counted.iter().filter(|it| it.fault() == Some(cause)).count();
        let [crashes, losses, worker_faults] =
            [Cause::Crashed, Cause::Lost, Cause::WorkerFault].map(count);
        let faulted_attempts = counted.iter().filter(|it| it.fault() == Some(Cause::WorkerFault));
        let machines =
            faulted_attempts.map(|it| (&it.machine, it.machine.is_empty().then_some(it.id.worker)));
        let faulty_machines = BTreeSet::from_iter(machines).len();
        let is_over_limit = crashes >= MAX_CRASHES
            || crashes + losses + faulty_machines >= MAX_CRASHES_AND_LOSSES
            || worker_faults >= MAX_WORKER_FAULTS;
        is_over_limit.then_some(crashes + losses + worker_faults)
    }

    /// Takes the result of an attempt that is still open. Saying so twice changes nothing.
    pub(crate) fn commit(&mut self, id: AttemptId, mut result: RunResult) -> Result<()> {
        result.measured.summary.attempts = (self.attempts.len() + self.attempts_dropped) as u32;
        self.succeed(id, Cause::Committed, result)
    }

    /// Does as [`Self::commit`], for an earlier result [with new files](RunResult::with_files_of).
    pub(crate) fn remake(&mut self, id: AttemptId, result: RunResult) -> Result<()> {
        self.succeed(id, Cause::Remade, result)
    }

    fn succeed(&mut self, id: AttemptId, cause: Cause, result: RunResult) -> Result<()> {
        if self.attempts.iter().any(|it| it.id == id && it.cause().is_some_and(Cause::is_success)) {
            return Ok(());
        }
        let summary = &result.measured.summary;
        if !self.end(id, summary.status, cause, summary.reason.as_deref()) {
            return Err(Kind::Gone.because("the attempt has ended"));
        }
        self.keep(result);
        Ok(())
    }

    pub(crate) fn keep(&mut self, result: RunResult) {
        let summary = &result.measured.summary;
        let state = match summary.status {
            Status::Finished => State::Finished,
            Status::Incomplete => State::Incomplete,
        };
        self.settle(state, summary.reason.clone(), "another attempt was first");
        self.result = Some(result);
    }

    fn settle(&mut self, state: State, reason: Option<String>, reason_for_attempts: &str) {
        for id in self.open_attempts() {
            self.end(id, Status::Incomplete, Cause::Released, Some(reason_for_attempts));
        }
        (self.state, self.reason) = (state, reason);
        self.wanted_by.clear();
    }

    /// Whether `id` is the only open attempt, and is the heir of one whose loss counts against the run.
    fn follows_a_counted_loss(&self, id: AttemptId) -> bool {
        let counted = &self.attempts[self.attempts_forgiven..];
        let find = |id| counted.iter().find(|it| it.id == id);
        let giver = find(id).and_then(|it| find(it.heir_of?));
        self.open_attempts() == [id] && giver.is_some_and(|it| it.fault() == Some(Cause::Lost))
    }

    /// Whether the attempt was open.
    fn end(&mut self, id: AttemptId, status: Status, cause: Cause, reason: Option<&str>) -> bool {
        let was_backup = self.open_attempts().first() != Some(&id)
            || cause == Cause::Lost && self.follows_a_counted_loss(id);
        let open = self.attempts.iter_mut().find(|it| it.id == id && it.ending.is_none());
        let ending = Ending {
            at: Timestamp::now(),
            status,
            cause,
            reason: reason.map(Into::into),
            was_backup,
        };
        open.map(|attempt| attempt.ending = Some(ending)).is_some()
    }
}

impl RunResult {
    /// A result whose `bundle` has its tables.
    pub fn new(bundle: Hash, measured: MeasuredRun) -> Self {
        Self { bundle, is_metrics_only: false, figures: None, measured }
    }

    /// Makes a result that fits in a record. If its figures do not, it also returns the contents
    /// of the file that [`Self::figures`] names, which must be uploaded with the bundle.
    pub(crate) fn for_ledger(mut self) -> (Self, Option<Vec<u8>>) {
        let measured = &mut self.measured;
        let json = serde_json::to_vec(&measured).expect("it is plain data");
        let apart = (json.len() > MAX_FIGURES_BYTES).then_some(json);
        if apart.is_some() {
            (measured.metrics, measured.sources, measured.diagnoses) = Default::default();
            (measured.requirements, measured.certain_misses) = Default::default();
            (measured.weak_points, measured.lost_tails) = Default::default();
            measured.summary = with_outline_of(&measured.summary, Summary::default());
        }
        (Self { figures: apart.as_deref().map(Hash::of), ..self }, apart)
    }

    /// This result, with the files of a run that was simulated `again`. It fails unless that had the same outcome.
    pub(crate) fn with_files_of(self, again: Self) -> Result<Self> {
        let (own, other) = (&self.measured.summary, &again.measured.summary);
        if (&own.digest, own.status) != (&other.digest, other.status) {
            return Err(Kind::Invalid.because("its digest differs from that of the run's result"));
        }
        let measured = match (self.figures, again.figures) {
            (None, None) => self.measured,
            // The file of figures may be among those that are lost.
            _ => MeasuredRun {
                summary: with_outline_of(&self.measured.summary, again.measured.summary),
                ..again.measured
            },
        };
        Ok(Self { measured, ..again })
    }

    /// The stored files that hold it.
    pub(crate) fn files(&self) -> BTreeSet<Hash> {
        [self.bundle].into_iter().chain(self.figures).collect()
    }
}

/// Returns the `rest` of a summary, with all that a record keeps of it if its figures are a file. Nothing in that
/// outline grows with the run.
pub(crate) fn with_outline_of(outline: &Summary, rest: Summary) -> Summary {
    Summary {
        reason: outline.reason.clone(),
        digest: outline.digest.clone(),
        scenario: outline.scenario.clone(),
        scheme: outline.scheme.clone(),
        version: outline.version.clone(),
        build: outline.build.clone(),
        placement: outline.placement.clone(),
        status: outline.status,
        engine: outline.engine,
        saved: outline.saved,
        copies: outline.copies,
        seed: outline.seed,
        attempts: outline.attempts,
        resumed_from_ns: outline.resumed_from_ns,
        wall_seconds: outline.wall_seconds,
        began_unix_seconds: outline.began_unix_seconds,
        simulated_time_ns: outline.simulated_time_ns,
        ..rest
    }
}

impl Attempt {
    /// "under way", what it achieved, or why it is incomplete.
    pub fn outcome(&self) -> String {
        match self.ending.as_ref().map(|ending| &ending.reason) {
            None => "under way".into(),
            _ if self.cause() == Some(Cause::Remade) => "made the result's files again".into(),
            Some(None) => "finished".into(),
            Some(Some(reason)) => format!("incomplete: {reason}"),
        }
    }

    /// What ended it, if that may be the run's own fault. A run that takes its workers with it also
    /// takes that of its oldest attempt, so the workers of heirs need not count.
    fn fault(&self) -> Option<Cause> {
        let Ending { cause, was_backup, .. } = *self.ending.as_ref()?;
        let counts = match cause {
            Cause::InvalidScenario | Cause::Crashed => true,
            Cause::Lost | Cause::WorkerFault => !was_backup,
            Cause::Committed
            | Cause::Remade
            | Cause::Crowded
            | Cause::OutOfMemory
            | Cause::TooFewFollowers
            | Cause::MissingInput
            | Cause::Released => false,
        };
        counts.then_some(cause)
    }

    fn cause(&self) -> Option<Cause> {
        self.ending.as_ref().map(|ending| ending.cause)
    }
}

#[cfg(test)]
pub(crate) mod tests;

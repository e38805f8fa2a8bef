//! What the ledger knows of one run, and the rules by which that changes. It does no I/O.

mod deletion;

use std::collections::{BTreeMap, BTreeSet};

use fabric_records::Status;
use fabric_study::MeasuredRun;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::error::{Kind, Result};
pub(crate) use deletion::{Absence, Deletion, Era, Occasion, RecordId, Unheard};

/// A run is given up on after this many crashes.
const MAX_CRASHES: usize = 3;
/// Or after this many crashes and lost workers. Most workers are lost through no fault of the run.
/// A worker with a fault of its own counts as lost once, however often it takes the run.
const MAX_CRASHES_AND_LOSSES: usize = 6;
/// A run that is too large for the disks of a few workers must not be tried for ever.
const MAX_WORKER_FAULTS: usize = 50;
/// A result with more than this keeps its figures in the store. It leaves room for the bundle's name.
const MAX_FIGURES_BYTES: usize = crate::api::MAX_TEXT_BYTES - 1024;
const WHY_DISPUTED: &str = "it was deleted while a server was away, and the cluster cannot tell \
    if this result was saved before or after that";
const HOW_TO_SETTLE: &str = "`runs fetch` gets the result, submitting or saving the run again \
    keeps it, and `runs delete` removes it";

/// One run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RunRecord {
    /// Its job's key.
    pub key: Hash,
    /// The name of the scenario or sweep that first asked for it.
    pub name: String,
    /// What that sweep varied, as in `switch.buffer=8MB nic.qps=2`.
    #[serde(default)]
    pub varied: String,
    /// The scheme's label.
    pub scheme: String,
    /// The seed.
    pub seed: u64,
    /// Who first asked for it.
    pub owner: String,
    /// When.
    pub submitted: Timestamp,
    /// How far it has come.
    pub state: State,
    /// Why it failed, or is incomplete or disputed.
    pub reason: Option<String>,
    /// The files that its scenario names.
    pub inputs: BTreeMap<String, Hash>,
    /// The sweeps that wait for it.
    pub wanted_by: Vec<SweepRequest>,
    /// Every time that a worker took it.
    pub attempts: Vec<Attempt>,
    /// How many of those no longer count against it: it has since been asked for again, or got
    /// further.
    pub attempts_forgiven: usize,
    /// Set once, by the commit.
    pub result: Option<RunResult>,
    /// Other results of this run that the stores hold, because it was done again while the ledger
    /// had forgotten them, or while no copy of them was sound. They are deleted with this record, so
    /// that none then takes its place.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) duplicates: Vec<Deletion>,
    /// When it was made or last renewed.
    #[serde(flatten)]
    pub(crate) occasion: Occasion,
    /// How far renewals have moved its id from `submitted`.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub(crate) moved_us: i64,
    /// The ids that it had before it was renewed. A store keeps this record in their place.
    /// It must keep any other duplicate, which a deletion from before that one does not name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) former_ids: Vec<RecordId>,
    /// The deletions for unheard stores that it has met. Unless it is disputed, it is later than they.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) known_deletions: BTreeSet<RecordId>,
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
    /// It has a result, and nothing shows whether that has since been deleted. The result is kept
    /// until somebody asks for the run again, or deletes it again.
    Disputed,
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
}

/// A committed result.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RunResult {
    /// The run folder without its inputs, as a tar file in the store.
    pub bundle: Hash,
    /// A file in the store with the whole of `measured` as JSON, if that is too long for the ledger.
    /// The ledger then has it without its figures, and a server adds them when it answers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub figures: Option<Hash>,
    /// The summary has `saved` and `copies` as they were at the commit.
    #[serde(flatten)]
    pub measured: MeasuredRun,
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
    /// When it began.
    pub started: Timestamp,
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
}

/// What ends an attempt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Its result became the run's.
    Committed,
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
    /// It was stopped for a reason that says nothing against the run.
    Released,
}

impl State {
    /// Whether more is to happen.
    pub fn is_pending(self) -> bool {
        matches!(self, Self::Queued | Self::Running)
    }
}

impl std::fmt::Display for State {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(out)
    }
}

impl RunRecord {
    /// A run that nobody waits for yet.
    pub(crate) fn new(key: Hash, name: &str, scheme: &str, seed: u64, owner: &str) -> Self {
        Self {
            key,
            name: name.to_owned(),
            varied: String::new(),
            scheme: scheme.to_owned(),
            seed,
            owner: owner.to_owned(),
            submitted: Timestamp::now(),
            state: State::Queued,
            reason: None,
            inputs: BTreeMap::new(),
            wanted_by: Vec::new(),
            attempts: Vec::new(),
            attempts_forgiven: 0,
            result: None,
            duplicates: Vec::new(),
            occasion: Occasion::default(),
            moved_us: 0,
            former_ids: Vec::new(),
            known_deletions: BTreeSet::new(),
        }
    }

    /// Its name, and what sets it apart from the rest of its sweep.
    pub fn title(&self) -> String {
        format!("{} {}", self.name, self.varied).trim().to_owned()
    }

    /// The stored files that it needs.
    pub(crate) fn files(&self) -> BTreeSet<Hash> {
        self.inputs.values().copied().chain(self.result.iter().flat_map(RunResult::files)).collect()
    }

    pub(crate) fn id(&self) -> RecordId {
        self.first_id().moved_by(self.moved_us)
    }

    /// The id by which a caller names it, which no renewal changes.
    pub(crate) fn first_id(&self) -> RecordId {
        RecordId::new(self.key, self.submitted)
    }

    /// What deleting it records. Without a result it spares its former ids, since a store may have
    /// a result under one.
    pub(crate) fn deletions(&self) -> impl Iterator<Item = Deletion> {
        let is_due = |id: &&RecordId| {
            self.result.is_some() && self.duplicates.iter().all(|it| it.id != **id)
        };
        let ids = [self.id()].into_iter().chain(self.former_ids.iter().filter(is_due).copied());
        ids.map(|id| Deletion::new(id, self.files())).chain(self.duplicates.iter().cloned())
    }

    pub(crate) fn deletion(&self) -> Deletion {
        Deletion::new(self.id(), self.files())
    }

    /// Puts this record, which a store has kept, in the place of what the ledger has for its run,
    /// and says whether it did. A result that the ledger has stays, since it has been confirmed too,
    /// unless this one is known to have come after it. A disputed one gives way to any that is not.
    pub(crate) fn restore_to(&self, current: &mut Option<Self>) -> bool {
        let stays = |it: &&mut Self| match (it.is_disputed(), self.is_disputed()) {
            (one, other) if one != other => it.result.is_some() && other,
            _ => it.result.is_some() && (it.covers(self) || !self.covers(it)),
        };
        let Some(present) = current.as_mut().filter(stays) else {
            let mut restored = self.clone();
            if let Some(request) = current.as_ref().filter(|it| it.state.is_pending()) {
                restored.end_dispute();
                // It now answers a request that may be later than a deletion of it.
                if !self.covers(request) {
                    restored.renew(request.occasion);
                }
            }
            *current = Some(restored);
            return true;
        };
        if !present.covers(self) {
            present.duplicates.push(self.deletion());
        }
        false
    }

    /// Gives it another id, once after each break, so that no deletion that the ledger lacks names it.
    pub(crate) fn renew(&mut self, now: Occasion) {
        if now.calls_for_renewal_of(self.occasion) {
            self.occasion = now;
            self.take_another_id();
        }
    }

    /// Takes note of its run's among these deletions for unheard stores. A result that had not met
    /// one may be earlier or later, so it is disputed. A result that is still to come is later.
    pub(crate) fn meet(&mut self, deletions: &[RecordId]) {
        for &deletion in deletions {
            let is_news = deletion.key == self.key && self.known_deletions.insert(deletion);
            if is_news && self.result.is_some() {
                self.dispute(WHY_DISPUTED);
            }
        }
    }

    pub(crate) fn dispute(&mut self, why: &str) {
        (self.state, self.reason) = (State::Disputed, Some(format!("{why}. {HOW_TO_SETTLE}")));
    }

    /// Follows a request for the run, which is later than every deletion that it has met. The stores
    /// learn of that by its new id.
    pub(crate) fn end_dispute(&mut self) {
        if let Some(result) = self.result.clone().filter(|_| self.is_disputed()) {
            self.take_another_id();
            self.keep(result);
        }
    }

    pub(crate) fn is_disputed(&self) -> bool {
        self.state == State::Disputed
    }

    fn take_another_id(&mut self) {
        self.former_ids.push(self.id());
        self.moved_us += RecordId::step_us();
    }

    /// Whether `other` is this record, or one of its duplicates.
    fn covers(&self, other: &Self) -> bool {
        self.deletions().any(|it| it.id == other.id())
    }

    /// Whether it is being simulated again because no copy of `lost` was sound.
    pub(crate) fn is_queued_in_place_of(&self, lost: &Self) -> bool {
        self.state.is_pending() && self.duplicates.iter().any(|it| it.id == lost.id())
    }

    pub(crate) fn open_attempts(&self) -> Vec<AttemptId> {
        self.attempts.iter().filter(|it| it.ending.is_none()).map(|it| it.id).collect()
    }

    /// The workers of the crashes that count against it.
    pub(crate) fn crashed_on(&self) -> Vec<WorkerId> {
        let counted = self.attempts[self.attempts_forgiven..].iter();
        counted.filter(|it| it.cause() == Some(Cause::Crashed)).map(|it| it.id.worker).collect()
    }

    /// Queues it for a sweep, unless it has a result. One that failed or was cancelled starts afresh.
    pub(crate) fn request(&mut self, request: SweepRequest) {
        if self.result.is_some() || self.wanted_by.iter().any(|it| it.sweep == request.sweep) {
            return;
        }
        if !self.state.is_pending() {
            (self.state, self.reason) = (State::Queued, None);
            self.attempts_forgiven = self.attempts.len();
        }
        self.wanted_by.push(request);
    }

    /// Cancels it, unless another sweep waits for it too.
    pub(crate) fn withdraw_request(&mut self, sweep: Hash) {
        self.wanted_by.retain(|request| request.sweep != sweep);
        if self.state.is_pending() && self.wanted_by.is_empty() {
            self.settle(State::Cancelled, None, "the sweep was cancelled");
        }
    }

    /// Whether an attempt may begin while exactly `open_attempt_count` others are open. A run that
    /// is over its limit of failures is given up only when its last attempt ends, so backup
    /// attempts could otherwise take down one worker after another for ever.
    pub(crate) fn may_begin(&self, open_attempt_count: usize) -> bool {
        self.state.is_pending()
            && self.open_attempts().len() == open_attempt_count
            && self.failures_if_over_limit().is_none()
    }

    pub(crate) fn begin(&mut self, id: AttemptId, worker: &str) {
        let (worker, started) = (worker.to_owned(), Timestamp::now());
        self.attempts.push(Attempt { id, worker, started, ending: None });
        self.state = State::Running;
    }

    /// Records an attempt as incomplete, and queues the run again or gives up on it.
    pub(crate) fn interrupt(&mut self, id: AttemptId, cause: Cause, reason: &str) {
        if !self.end(id, Status::Incomplete, cause, Some(reason)) {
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

    /// Returns the number of failed attempts that count against the run, if a limit has been
    /// reached.
    fn failures_if_over_limit(&self) -> Option<usize> {
        let counted = &self.attempts[self.attempts_forgiven..];
        let count = |cause| counted.iter().filter(|it| it.cause() == Some(cause)).count();
        let [crashes, losses, worker_faults] =
            [Cause::Crashed, Cause::Lost, Cause::WorkerFault].map(count);
        let faulted_attempts = counted.iter().filter(|it| it.cause() == Some(Cause::WorkerFault));
        let faulty_workers = BTreeSet::from_iter(faulted_attempts.map(|it| it.id.worker)).len();
        let is_over_limit = crashes >= MAX_CRASHES
            || crashes + losses + faulty_workers >= MAX_CRASHES_AND_LOSSES
            || worker_faults >= MAX_WORKER_FAULTS;
        is_over_limit.then_some(crashes + losses + worker_faults)
    }

    /// Takes the result of an attempt that is still open. Saying so twice changes nothing.
    pub(crate) fn commit(&mut self, id: AttemptId, mut result: RunResult) -> Result<()> {
        if self.attempts.iter().any(|it| it.id == id && it.cause() == Some(Cause::Committed)) {
            return Ok(());
        }
        let summary = &mut result.measured.summary;
        if !self.end(id, summary.status, Cause::Committed, summary.reason.as_deref()) {
            return Err(Kind::Gone.because("the attempt has ended"));
        }
        summary.attempts = self.attempts.len() as u32;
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

    /// Whether the attempt was open.
    fn end(&mut self, id: AttemptId, status: Status, cause: Cause, reason: Option<&str>) -> bool {
        let open = self.attempts.iter_mut().find(|it| it.id == id && it.ending.is_none());
        let ending = Ending { at: Timestamp::now(), status, cause, reason: reason.map(Into::into) };
        open.map(|attempt| attempt.ending = Some(ending)).is_some()
    }
}

impl RunResult {
    /// Makes a result that fits in the ledger. If its figures do not, it also returns the contents
    /// of the file that [`Self::figures`] names, which must be uploaded with the bundle.
    pub(crate) fn for_ledger(bundle: Hash, mut measured: MeasuredRun) -> (Self, Option<Vec<u8>>) {
        let json = serde_json::to_vec(&measured).expect("it is plain data");
        let apart = (json.len() > MAX_FIGURES_BYTES).then_some(json);
        if apart.is_some() {
            (measured.metrics, measured.sources, measured.diagnoses) = Default::default();
            (measured.requirements, measured.summary.loads) = Default::default();
        }
        (Self { bundle, figures: apart.as_deref().map(Hash::of), measured }, apart)
    }

    /// The stored files that hold it.
    pub(crate) fn files(&self) -> BTreeSet<Hash> {
        [self.bundle].into_iter().chain(self.figures).collect()
    }
}

impl Attempt {
    /// "under way", "finished", or why it is incomplete.
    pub fn outcome(&self) -> String {
        match self.ending.as_ref().map(|ending| &ending.reason) {
            None => "under way".into(),
            Some(None) => "finished".into(),
            Some(Some(reason)) => format!("incomplete: {reason}"),
        }
    }

    fn cause(&self) -> Option<Cause> {
        self.ending.as_ref().map(|ending| ending.cause)
    }
}

pub(crate) fn is_zero(number: &i64) -> bool {
    *number == 0
}

#[cfg(test)]
mod tests;

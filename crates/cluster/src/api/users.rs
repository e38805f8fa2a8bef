//! What users ask of a cluster.

use std::collections::BTreeMap;

use fabric_study::{BUILD, Job};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::{RequestId, WorkerStatus};
pub use crate::delta::Delta;
use crate::{Hash, RunRecord, RunResult, State};

/// Who is there, and how much is there to do?
#[derive(Serialize, Deserialize)]
pub struct GetStatus {}

/// The answer to [`GetStatus`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The build of the server that answered.
    pub build: String,
    /// The servers that answer, have caught up and have a quorum.
    pub servers: Vec<ServerStatus>,
    /// The workers whose leases hold.
    pub workers: Vec<WorkerStatus>,
    /// Runs that wait for a worker.
    pub queued: usize,
    /// Runs under way.
    pub running: usize,
    /// What an operator should know.
    pub warnings: Vec<String>,
    /// The workers' tasks in Slurm. Only the cluster's folder knows of them, not its servers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub slurm: Vec<crate::slurm::Task>,
}

/// What a server says of itself, every second.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ServerStatus {
    /// Such as `server-1`.
    pub name: String,
    /// Its API.
    pub url: String,
    /// Its build.
    pub build: String,
    /// What counts it as a machine, or `unknown`.
    pub machine: String,
    /// Its process.
    pub pid: u32,
    /// Its etcd member's process.
    pub etcd_pid: Option<u32>,
    /// Whether that member leads.
    pub is_leader: bool,
    /// How much more its store may take.
    pub room_bytes: u64,
    /// How many changes of the list of servers it has taken up.
    #[serde(default)]
    pub members_version: u32,
    /// Whether it is refusing files.
    pub is_full: bool,
    /// Whether its store has little room left.
    #[serde(default)]
    pub is_nearly_full: bool,
    /// Copies that it has made again since it started.
    pub repaired: u64,
    /// Files that it lacked when it last looked, and has not copied since. `None` if it has not
    /// looked since it was last without a quorum.
    pub lacking: Option<u64>,
    /// Those that it tried to copy, and could not.
    pub unobtainable: u64,
    /// Files that it keeps although no record uses them, since no deletion names them either.
    #[serde(default)]
    pub unnamed: u64,
    /// The most memory of the workers that it has seen in the last few minutes.
    #[serde(default)]
    pub largest_worker_bytes: u64,
}

/// Runs that were asked for together. A `run` with one job is a sweep too.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Sweep {
    /// Its batch's id.
    pub id: Hash,
    /// What listings call it.
    pub name: String,
    /// Who submitted it. Workers are shared evenly between owners.
    pub owner: String,
    /// When.
    pub submitted: Timestamp,
    /// How many different runs it has.
    pub runs: usize,
    /// Its [`fabric_study::BatchManifest`], as JSON in the store.
    pub outline: Hash,
    /// Whether it was cancelled, and has not been submitted again.
    pub is_cancelled: bool,
    /// Whether it is a few runs that somebody is waiting for. They then start at once, even on busy cores.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_interactive: bool,
    /// What was given with `--set`, as in `switch.buffer=8MB nic.qps=2`.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub settings: String,
}

/// Make a sweep, or submit it again. Its outline has been uploaded, and its parts submitted. It is
/// answered once the whole of it is on two machines.
#[derive(Serialize, Deserialize)]
pub struct OpenSweep {
    /// The caller's build.
    pub build: String,
    /// The sweep.
    pub sweep: Sweep,
    /// The answers to [`Submit`] that hold all of its jobs, in order.
    pub parts: Vec<Hash>,
    /// The same in every try.
    #[serde(default)]
    pub request: RequestId,
}

/// A job whose files are in the store.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct JobSpec {
    /// The scheme's label.
    pub label: String,
    /// The seed.
    pub seed: u64,
    /// The resolved scenario, unless that is `shared`.
    pub scenario: String,
    /// A long scenario is given as its differences from a stored file, which its sweep's jobs share.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shared: Option<SharedScenario>,
    /// The only files that it can read, by plain names.
    pub inputs: BTreeMap<String, Hash>,
    /// Its values of what the sweep varies, for listings.
    #[serde(default)]
    pub varied: String,
    /// How it is to be run.
    #[serde(default)]
    #[serde(rename = "manner")]
    pub job_options: super::JobOptions,
}

/// A resolved scenario, most of which is in the store.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SharedScenario {
    /// The stored text.
    pub base: Hash,
    /// How the scenario differs from it.
    pub delta: Delta,
}

/// Store some of a sweep's jobs. The answer names that part. Nothing is run until [`OpenSweep`].
#[derive(Serialize, Deserialize)]
pub struct Submit {
    /// The caller's build.
    pub build: String,
    /// The jobs.
    pub jobs: Vec<JobSpec>,
    /// Stands for the jobs' own `scenario`s, which are then empty.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scenarios: Option<Scenarios>,
}

/// The scenarios of some jobs.
#[derive(Serialize, Deserialize)]
pub struct Scenarios {
    /// That of the first.
    pub base: String,
    /// How that of each differs from it.
    pub deltas: Vec<Delta>,
}

impl Scenarios {
    /// Takes the texts out of the `jobs`.
    pub(crate) fn take_from(jobs: &mut [JobSpec]) -> Self {
        let text = jobs.first().map(|job| job.scenario.clone()).unwrap_or_default();
        let base = crate::delta::Base::new(&text);
        let deltas = jobs.iter_mut().map(|job| base.delta_to(&std::mem::take(&mut job.scenario)));
        Self { deltas: deltas.collect(), base: text }
    }
}

/// The answer to [`OpenSweep`].
#[derive(Serialize, Deserialize)]
pub struct Submitted {
    /// How many had a result already.
    pub reused: usize,
}

/// What has become of a sweep's runs?
#[derive(Serialize, Deserialize)]
pub struct Follow {
    /// The sweep.
    pub sweep: Hash,
    /// The `revision` of the last answer, or 0.
    #[serde(default)]
    pub since: i64,
}

/// The answer to [`Follow`].
#[derive(Serialize, Deserialize)]
pub struct SweepUpdate {
    /// What to give as `since` next time.
    pub revision: i64,
    /// The runs that may have changed since, or all of them. One that is under way shows as `queued`.
    pub changed: Vec<(Hash, State)>,
    /// The sweep now.
    pub status: SweepStatus,
    /// What may be holding it up.
    pub warnings: Vec<String>,
    /// What its runs that are under way have done so far, unless those are over 64. A run's figures are empty at first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub under_way: Vec<(Hash, fabric_records::SoFar)>,
}

/// A sweep, and what is left of it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SweepStatus {
    /// The sweep.
    #[serde(flatten)]
    pub sweep: Sweep,
    /// Its runs that wait for a worker.
    pub queued: usize,
    /// Those under way.
    pub running: usize,
    /// A number that changes whenever any run of the cluster is deleted. While it stays the same,
    /// the results that a reader has seen are still there.
    #[serde(default)]
    pub deletion_mark: i64,
}

/// The sweeps that have runs left, and then the newest of the rest.
#[derive(Serialize, Deserialize)]
pub struct ListSweeps {
    /// The most to give.
    pub limit: usize,
}

/// The one sweep whose id starts so.
#[derive(Serialize, Deserialize)]
pub struct FindSweep {
    /// The id, or its start.
    pub id: String,
}

/// Ask for the cluster's revision, with which to date a request. See [`super::Call::IS_DATED`].
#[derive(Serialize, Deserialize)]
pub struct GetRevision {}

/// Stop those of a sweep's runs that no other sweep waits for.
#[derive(Serialize, Deserialize)]
pub struct CancelSweep {
    /// The sweep.
    pub sweep: Hash,
}

/// Take a sweep that has no runs left off the list. Its results stay.
#[derive(Serialize, Deserialize)]
pub struct ForgetSweep {
    /// The sweep.
    pub sweep: Hash,
    /// Leaves the sweep, with [`crate::Kind::Gone`], unless all of its runs are deleted. A deletion
    /// ends with this, and so spares a sweep that was submitted again meanwhile.
    #[serde(default)]
    pub only_if_empty: bool,
}

/// A page of runs, newest first, or in order of key for one sweep.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ListRuns {
    /// The most to give: from 1 to [`super::MAX_RUNS`].
    pub limit: usize,
    /// The `next` of the page before.
    pub after: Option<String>,
    /// Only this sweep's.
    pub sweep: Option<Hash>,
    /// Only those in this state.
    pub state: Option<State>,
    /// Only those that have each of these words in their name, settings, varied values, scheme or
    /// owner, or in those of any sweep that has asked for them. A word may also be `seed=N`, or the
    /// first six or more digits of a run's key.
    pub search: String,
}

/// Asks for the runs that a sweep had before it was submitted again for another build, with their versions.
/// The answer is a page of them in order of key, which is empty after the last.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindEarlierRuns {
    pub sweep: Hash,
    pub after: Option<Hash>,
}

/// The answer to [`ListRuns`].
#[derive(Default, Serialize, Deserialize)]
pub struct RunPage {
    /// The runs.
    pub runs: Vec<RunRecord>,
    /// Where the next page starts, if there may be one.
    pub next: Option<String>,
    /// Why results may be missing from it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

/// The one run whose key starts so.
#[derive(Serialize, Deserialize)]
pub struct FindRun {
    /// The key, or its start.
    pub key: String,
}

/// A [`ListRuns`] or a [`FindRun`] that may ask for each record's [`RunRecord::version`].
#[derive(Serialize, Deserialize)]
pub struct Versioned<C> {
    /// The request.
    #[serde(flatten)]
    pub call: C,
    /// Whether to give the versions.
    #[serde(default)]
    pub with_versions: bool,
}

/// Names a run as a caller saw it. It changes when the run gets a result, or is saved, reused or queued.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunVersion(pub(crate) Hash);

/// These runs' records, in order.
#[derive(Serialize, Deserialize)]
pub struct ReadRuns {
    /// Their keys.
    pub runs: Vec<Hash>,
    /// Gives `null` for a run of which most stores have no record, without hearing the rest.
    #[serde(default)]
    pub ledger_only: bool,
}

/// Check and repair every copy of a result. The answer has `saved` and `copies` as they are now.
#[derive(Serialize, Deserialize)]
pub struct VerifyRun {
    /// The run.
    pub run: Hash,
}

/// Keep a result that was made elsewhere. Its bundle has been uploaded, and is its key.
#[derive(Serialize, Deserialize)]
pub struct SaveRun {
    /// Whose it is.
    pub owner: String,
    /// The result.
    pub result: RunResult,
    /// Its `reruns.json`, which has been uploaded too. Without one, it keeps any that it has.
    #[serde(default)]
    pub reruns: Option<Hash>,
    /// The same in every try.
    #[serde(default)]
    pub request: RequestId,
}

/// Delete runs that have ended, and their files. The answer is how many there were.
#[derive(Serialize, Deserialize)]
pub struct DeleteRuns {
    /// Their keys.
    pub runs: Vec<Hash>,
    /// The `submitted` of each of those records, as the caller saw them. A run that has been deleted
    /// and asked for again since then is left alone. Without it, the records are those that the
    /// server finds when it takes up the request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub submitted: Option<Vec<Timestamp>>,
    /// By key, the `version` that the caller saw. A run that has another by now is left alone.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub versions: BTreeMap<Hash, RunVersion>,
}

/// What a deletion of any number of runs has done.
#[derive(Debug, Default)]
pub struct Deleted {
    /// How many of the runs that it found are gone.
    pub count: usize,
    /// Those that are there, because they were saved or asked for again after it had found them.
    pub kept: Vec<Hash>,
    /// Whether their sweep is still listed, because it has a run again.
    pub is_sweep_kept: bool,
}

/// Whether a run's `text` matches one `word` of a search. `nic.qps=1` does not match `nic.qps=16`.
pub fn has_word(text: &str, word: &str) -> bool {
    match word.starts_with("seed=") {
        true => text.split(' ').any(|it| it == word),
        false if word.contains('=') && word.ends_with(|it: char| it.is_ascii_digit()) => {
            let goes_on =
                |rest: &str| rest.starts_with(|it: char| it.is_ascii_digit() || it == '.');
            text.split(word).skip(1).any(|rest| !goes_on(rest))
        }
        false => text.contains(word),
    }
}

impl DeleteRuns {
    /// Asks to delete exactly these records.
    pub fn of(records: &[RunRecord]) -> Self {
        let (runs, submitted) = records.iter().map(|it| (it.key, it.submitted)).unzip();
        let versions = records.iter().filter_map(|it| Some((it.key, it.version?))).collect();
        Self { runs, submitted: Some(submitted), versions }
    }
}

impl JobSpec {
    /// Its run's key on this build, unless its scenario is shared.
    pub fn key(&self) -> Hash {
        self.key_with(&self.scenario)
    }

    /// Its run's key on this build, given the whole text of its `scenario`.
    pub(crate) fn key_with(&self, scenario: &str) -> Hash {
        let inputs = self.inputs.iter().map(|(name, &hash)| (name.as_str(), hash.into()));
        Job::key_of(BUILD, &self.label, self.seed, scenario, inputs).into()
    }

    /// Its inputs, and the text that its scenario shares under a name that no input can have.
    pub(crate) fn stored_files(&self) -> BTreeMap<String, Hash> {
        let shared =
            self.shared.iter().map(|it| (format!(".scenario-{}", it.base.short()), it.base));
        self.inputs.clone().into_iter().chain(shared).collect()
    }
}

impl From<&Job> for JobSpec {
    fn from(job: &Job) -> Self {
        let inputs = job.files.iter().map(|(name, file)| (name.clone(), file.hash().into()));
        let (label, scenario) = (job.label.clone(), job.scenario.text().into());
        Self {
            label,
            seed: job.seed,
            scenario,
            shared: None,
            inputs: inputs.collect(),
            varied: String::new(),
            job_options: super::JobOptions::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_for_a_setting_matches_only_whole_numbers() {
        let is_found = |word| has_word("nic.qps=16 load=0.5 switch.buffer=32mb", word);
        assert_eq!(["qps=16", "qps=", "buffer=32", "load=0.5", "3"].map(is_found), [true; 5]);
        assert_eq!(["qps=1", "buffer=3", "load=0"].map(is_found), [false; 3]);
    }
}

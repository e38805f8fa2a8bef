//! The immutable records that the stores hold, and the rule by which one replaces another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::api::{RequestId, Sweep};
use crate::{Hash, RunRecord, State};

/// Says one thing of a run, a sweep or a part of a sweep's manifest.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// The run's key, the sweep's id, or the part's hash.
    pub subject: Hash,
    /// The request that made it. Two servers that take up one request may each make a record.
    pub id: RequestId,
    /// A Lamport time, which is later than that of every record that it has `seen`.
    pub time: i64,
    /// The ids of the subject's earlier records, and all that those had seen. A run that has failed
    /// or was deleted also has the submissions that had asked for it, which then ask no more.
    /// The deletion of a result also has the boots that its server knew of, and its witnesses.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub seen: BTreeSet<RequestId>,
    /// The files of those records. A store may remove them, unless something else uses them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub released: BTreeSet<Hash>,
    /// The wall-clock time of a result's deletion. It can only make the deletion take less.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted_at: Option<Timestamp>,
    pub body: Body,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Body {
    /// A run has ended. Its whole [`RunRecord`] follows in the record's text.
    Run(Listing),
    Sweep(Submission),
    Part(Part),
    /// A run or a sweep was deleted. It says whether that had been saved, as a run without a result
    /// has not.
    Deletion(bool),
}

/// What a server keeps in memory of a run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Listing {
    /// The name, the settings, the scheme, the owner and the seed, in lower case, for searches.
    pub words: String,
    pub submitted: Timestamp,
    /// In a record, `queued` means that the result has no sound copy, and is to be made again.
    pub state: State,
    pub files: BTreeSet<Hash>,
    /// Whether its result was stored without its tables.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_tables: bool,
    /// Whether it has failed or was cancelled, and keeps an earlier result that has no sound copy.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_lost_result: bool,
    /// When the attempt that ended it did so.
    pub ended: Option<Timestamp>,
    /// The submission that it was simulated for, or that has reused it.
    pub asked_by: Option<RequestId>,
    #[serde(flatten)]
    pub origin: Origin,
}

/// In which of a cluster's histories a record was made.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// The boots of the servers that its own server had read from.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub boots: Vec<RequestId>,
    /// The time at which the servers had last gone on without some disks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overridden_at: Option<i64>,
}

/// A whole sweep, as it was asked for once.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Submission {
    pub sweep: Sweep,
    /// The request that submitted it. Cancelling it keeps this.
    pub id: RequestId,
    /// When that request was made.
    pub at: Timestamp,
    /// The subjects of its parts, in order.
    pub parts: Vec<Hash>,
    /// The other parts that it had when it was submitted for earlier builds. Their results are deleted with it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_parts: Vec<Hash>,
    #[serde(flatten)]
    pub origin: Origin,
}

/// Some of a sweep's runs.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Part {
    /// The stored file that has their scenarios. A sweep of an earlier version has none.
    pub jobs: Option<Hash>,
    pub runs: Vec<PlannedRun>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PlannedRun {
    pub key: Hash,
    pub scheme: String,
    pub seed: u64,
    pub varied: String,
    pub inputs: BTreeMap<String, Hash>,
    /// Whether only a result with its tables will do.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_tables: bool,
}

/// A record's subject, its time, and the checksum of its text.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Name(pub Hash, pub i64, pub Hash);

/// A record as it is stored and sent: a line of JSON, and for a run a second one. No server writes
/// the text anew, so its checksum is the same on every disk and in every build.
#[derive(Debug, Clone)]
pub(crate) struct Sealed {
    pub name: Name,
    pub record: Arc<Record>,
    pub text: String,
}

impl Record {
    /// A record that has seen no other, and releases no file.
    pub fn new(subject: Hash, id: RequestId, time: i64, body: Body) -> Self {
        let (seen, released) = Default::default();
        Self { subject, id, time, seen, released, deleted_at: None, body }
    }

    /// Whether `other`, which has the same subject, no longer counts.
    ///
    /// A record replaces only what it has seen, so no clock is asked, and a disk that returns after
    /// any time takes nothing that was saved since.
    pub fn replaces(&self, other: &Self) -> bool {
        // A late try of a request may have the same time as the record that has seen another try.
        (other.time, other.seen.len()) < (self.time, self.seen.len())
            && (self.seen.contains(&other.id) && !self.lacks_files_of(other)
                || other.listing().is_some_and(|it| self.overtakes(other.id, it)))
    }

    /// Whether both are results, and `other` is a try of a request that has merged something of which this
    /// knows nothing. Two servers that take up one save make records with one id, and only one of them
    /// may have the reruns of a second save.
    fn lacks_files_of(&self, other: &Self) -> bool {
        self.listing().zip(other.listing()).is_some_and(|(own, theirs)| {
            own.state.has_result()
                && theirs.state.has_result()
                && !self.seen.is_superset(&other.seen)
                && theirs.files.difference(&own.files).any(|file| !self.released.contains(file))
        })
    }

    /// Whether this deletes a result that only an absent server had, since it has seen all of that
    /// result's boots. Servers that were running before a deletion would have read it, so what they
    /// made without it is not later. See journal 170.
    ///
    /// Machines that are rolled back with their memory keep their boots. So the result must also be
    /// from before its disks were given up, or be for a request that the deletion has answered and
    /// not be the later of the two by the clock. A renewal for such a request is always taken, since
    /// the deletion has released its files.
    fn overtakes(&self, id: RequestId, listing: &Listing) -> bool {
        let Listing { origin: Origin { boots, .. }, asked_by, ended, .. } = listing;
        let has_seen = |id| self.seen.contains(&id);
        let is_later = ended.zip(self.deleted_at).is_some_and(|(ended, deleted)| ended > deleted);
        let is_earlier = !is_later && boots.iter().copied().all(has_seen);
        let is_answered =
            asked_by.is_some_and(|it| has_seen(it) && (is_earlier || id == renewal(it)));
        self.body == Body::Deletion(true)
            && !boots.is_empty()
            && (is_answered || boots.iter().copied().map(given_up).all(has_seen))
    }

    /// Whether a store that has this record can do without `other`, whatever else it comes to hold.
    pub fn makes_obsolete(&self, other: &Self) -> bool {
        self.replaces(other)
            && self.seen.is_superset(&other.seen)
            && (self.body == other.body || other.body != Body::Deletion(true))
    }

    pub fn is_deletion(&self) -> bool {
        matches!(self.body, Body::Deletion(_))
    }

    pub fn is_lost_result(&self) -> bool {
        self.listing().is_some_and(|it| it.state == State::Queued || it.keeps_lost_result)
    }

    pub fn listing(&self) -> Option<&Listing> {
        if let Body::Run(listing) = &self.body { Some(listing) } else { None }
    }

    pub fn submission(&self) -> Option<&Submission> {
        if let Body::Sweep(submission) = &self.body { Some(submission) } else { None }
    }

    pub fn origin(&self) -> Option<&Origin> {
        self.listing().map(|it| &it.origin).or(self.submission().map(|it| &it.origin))
    }

    pub fn part(&self) -> Option<&Part> {
        if let Body::Part(part) = &self.body { Some(part) } else { None }
    }

    pub fn seal(self) -> Sealed {
        self.seal_with("")
    }

    /// Seals it together with `details`, which is a [`RunRecord`] as one line of JSON.
    pub fn seal_with(self, details: &str) -> Sealed {
        let head = serde_json::to_string(&self).expect("it is plain data");
        Sealed::new(self, format!("{head}\n{details}"))
    }
}

/// The id which says that a boot was before the servers went on without some disks.
pub(super) fn given_up(boot: RequestId) -> RequestId {
    RequestId::of(&("given up", boot))
}

/// The id of the record that a result gets when `submission` reuses it.
pub(super) fn renewal(submission: RequestId) -> RequestId {
    RequestId::of(&("renewal", submission))
}

impl Listing {
    pub fn of(run: &RunRecord) -> Self {
        let RunRecord { name, settings, varied, scheme, seed, owner, .. } = run;
        let endings = run.attempts.iter().filter_map(|attempt| attempt.ending.as_ref());
        Self {
            words: format!("{name} {settings} {varied} {scheme} {owner} seed={seed}")
                .to_lowercase(),
            submitted: run.submitted,
            state: run.state,
            files: run.files(),
            lacks_tables: run.result.as_ref().is_some_and(|it| it.is_metrics_only),
            keeps_lost_result: run.result.is_some()
                && matches!(run.state, State::Failed | State::Cancelled),
            ended: endings.map(|ending| ending.at).max(),
            asked_by: None,
            origin: Origin::default(),
        }
    }
}

impl Part {
    /// Its record, which is the same whoever makes it.
    pub fn seal(self, subject: Hash) -> Sealed {
        Record::new(subject, RequestId::of(&subject), 0, Body::Part(self)).seal()
    }

    pub fn files(&self) -> impl Iterator<Item = Hash> {
        self.runs.iter().flat_map(|run| run.inputs.values().copied()).chain(self.jobs)
    }
}

impl Sealed {
    fn new(record: Record, text: String) -> Self {
        Self {
            name: Name(record.subject, record.time, Hash::of(text.as_bytes())),
            record: record.into(),
            text,
        }
    }

    pub fn parse(text: String) -> Option<Self> {
        let record = serde_json::from_str(text.split_once('\n')?.0).ok()?;
        Some(Self::new(record, text))
    }

    /// The whole of a run that has ended.
    pub fn run(&self) -> serde_json::Result<RunRecord> {
        serde_json::from_str(self.details())
    }

    pub(super) fn details(&self) -> &str {
        self.text.split_once('\n').map_or("", |(_, details)| details)
    }
}

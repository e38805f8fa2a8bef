//! What tells apart the records that one run has over time, and what is kept of a deleted one.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::Hash;

/// Names one record. A run that is deleted and asked for again has the same key as before, so the
/// key alone does not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RecordId {
    pub key: Hash,
    /// When it was submitted, and a little later for each time that it was renewed.
    pub submitted_us: i64,
}

/// Says that a record was deleted. It is kept for ever, so that no old disk brings the record back.
/// A sweep that is forgotten and an upload that is refused leave one too, for their files' sake.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Deletion {
    pub id: RecordId,
    /// A store may remove these, unless something else uses them.
    pub files: BTreeSet<Hash>,
    /// If there are any, it stands for the run's earlier results in these servers' stores, which
    /// were unheard when a result of the run was deleted. Its id then has the time of that deletion.
    /// A result that may be earlier or later is [disputed](crate::State::Disputed).
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unheard: BTreeSet<usize>,
    /// The absences of those servers. One that the ledger still lists has lasted ever since.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absences: Vec<Absence>,
}

/// A random name for a time during which some stores are unheard.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Absence(pub u32);

/// A random name for the time between two breaks, at each of which the ledger may have gone back.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Era(pub u32);

/// When a record is made or renewed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Occasion {
    /// A ledger of an earlier build has none until its next break.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub era: Option<Era>,
    /// There is one if a store is unheard.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub absence: Option<Absence>,
}

/// The indices of the unheard servers, each with its absence if that has a name.
pub(crate) type Unheard = BTreeMap<usize, Option<Absence>>;

impl Deletion {
    pub fn new(id: RecordId, files: BTreeSet<Hash>) -> Self {
        Self { id, files, unheard: BTreeSet::new(), absences: Vec::new() }
    }

    /// Stands for the earlier results of `run` in the stores that are `unheard`.
    pub fn for_unheard(run: Hash, unheard: &Unheard) -> Self {
        Self {
            id: RecordId::new(run, Timestamp::now()),
            files: BTreeSet::new(),
            unheard: unheard.keys().copied().collect(),
            absences: unheard.values().flatten().copied().collect(),
        }
    }
}

impl RecordId {
    pub fn new(key: Hash, submitted: Timestamp) -> Self {
        Self { key, submitted_us: submitted.as_microsecond() }
    }

    /// Returns how far to move an id. It is random, since a ledger that is now forgotten may have
    /// moved the same id.
    pub fn step_us() -> i64 {
        fastrand::i64(1..1_000_000)
    }

    pub fn moved_by(self, moved_us: i64) -> Self {
        Self { submitted_us: self.submitted_us.saturating_add(moved_us), ..self }
    }
}

impl Occasion {
    /// Whether a deletion that the ledger lacks may name a record from `earlier`.
    pub fn calls_for_renewal_of(self, earlier: Self) -> bool {
        self.era != earlier.era || (self.absence.is_some() && self.absence != earlier.absence)
    }
}

//! The collectives inside jobs, from the `operations` table.

use std::collections::BTreeMap;
use std::sync::Arc;

use fabric_model::workload::Operation;
use fabric_records::{Error, OperationRow, Outcome, Records};
use serde::Deserialize;
use serde::de::value::{self, StrDeserializer};

use crate::units::Nanos;

/// One collective of a job.
pub(super) struct JobCollective {
    pub tag: Arc<str>,
    pub operation: Operation,
    pub ranks: u32,
    pub bytes: u64,
    /// When the last rank began it, and when the last rank ended it.
    began_ns: u64,
    ended_ns: u64,
    /// Whether it failed on some rank, or the run ended first.
    is_unfinished: bool,
    /// The job and the communicator.
    group: (u32, Option<u32>),
}

impl JobCollective {
    /// Returns those of a run. The wait for a rank that is still computing is no part of their time.
    pub fn all(records: &Records) -> Result<Vec<Self>, Error> {
        let mut by_first_id = BTreeMap::new();
        let mut members = BTreeMap::<_, rustc_hash::FxHashSet<u32>>::new();
        records.operations.for_each(|row| {
            let Some((first_id, new)) = row.first_id.zip(Self::of(row)) else { return };
            members.entry(new.group).or_default().insert(row.rank);
            let whole = by_first_id.entry(first_id).or_insert(new);
            whole.is_unfinished |= row.outcome != Outcome::Delivered;
            if let Some((began_ns, ended_ns)) = row.began_ns.zip(row.ended_ns) {
                whole.ranks += 1;
                whole.began_ns = whole.began_ns.max(began_ns);
                whole.ended_ns = whole.ended_ns.max(ended_ns);
            }
        })?;
        let with_all_ranks = |it: Self| {
            let ranks = members[&it.group].len() as u32;
            (it.is_unfinished || it.ranks == ranks).then_some(Self { ranks, ..it })
        };
        Ok(by_first_id.into_values().filter_map(with_all_ranks).collect())
    }

    fn of(row: &OperationRow) -> Option<Self> {
        let name = StrDeserializer::<value::Error>::new(row.collective.as_deref()?);
        Some(Self {
            operation: Operation::deserialize(name).ok()?,
            tag: row.tag.clone()?,
            ranks: 0,
            bytes: row.bytes,
            began_ns: 0,
            ended_ns: 0,
            is_unfinished: false,
            group: (row.job, row.communicator),
        })
    }

    pub fn time(&self) -> Nanos {
        if self.is_unfinished {
            return Nanos::NEVER;
        }
        Nanos::from(self.ended_ns.saturating_sub(self.began_ns))
    }
}

//! What the partitions report to the coordinator at a barrier.

use std::io;

use fabric_model::record::Record;
use fabric_model::units::Time;
use fabric_model::{Experiment, Fabric, ProgressCounters};
use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::initial_state::Snapshot;
use crate::violation::Violation;
use crate::wire::ensure;

/// The state of a set of nodes at a barrier. Each partition makes one, and the executor merges them
/// into a report for the whole fabric.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BarrierReport {
    /// The time of the earliest pending event of any of the nodes.
    pub next_event: Time,
    /// The sum of the nodes' progress counters.
    pub progress: ProgressCounters,
    /// The records that the nodes have produced since the last report, in one list for each
    /// partition that produced any. The lists are not concatenated, because all partitions would
    /// wait while that was done.
    pub records: Vec<Vec<Record>>,
    /// A snapshot of each node, if the report answers a command to save. Otherwise it is empty.
    pub snapshots: Vec<Snapshot>,
    /// The violation to report, if any of the nodes has broken an invariant.
    pub violation: Option<Box<Violation>>,
}

impl BarrierReport {
    /// Returns the report for no nodes, which changes nothing when it is merged into another.
    pub fn empty() -> Self {
        Self {
            next_event: Time::NEVER,
            progress: ProgressCounters::default(),
            records: Vec::new(),
            snapshots: Vec::new(),
            violation: None,
        }
    }

    /// Checks that the counters in a report from another process are small enough to be added up.
    pub fn validated(self) -> io::Result<Self> {
        ensure(self.progress.is_plausible(), "a progress counter is impossible")?;
        Ok(self)
    }

    /// Checks the counters in a report from another process, and also that its records fit
    /// `experiment`, so that the recorder can write them.
    pub fn validated_for(self, experiment: &Experiment) -> io::Result<Self> {
        let mut records = self.records.iter().flatten();
        ensure(records.all(|it| it.is_well_formed(experiment)), "a record is malformed")?;
        self.validated()
    }

    /// Returns the error that ends the run at the barrier at `now`, if a node has broken an
    /// invariant.
    pub fn ensure_no_violation(&self, fabric: &Fabric, now: Time) -> Result<(), Error> {
        match &self.violation {
            Some(violation) => Err(violation.to_error(fabric, now)),
            None => Ok(()),
        }
    }

    /// Adds the report of `other` nodes at the same barrier.
    pub fn merge(&mut self, mut other: Self) {
        self.next_event = self.next_event.min(other.next_event);
        self.progress = self.progress + other.progress;
        self.records.append(&mut other.records);
        self.snapshots.append(&mut other.snapshots);
        Violation::keep_least(&mut self.violation, other.violation);
    }
}

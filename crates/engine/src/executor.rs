//! What the conductor asks of a run's nodes, whether they are on threads, in processes or on
//! machines, and what they answer.

use std::io;

use fabric_model::record::Record;
use fabric_model::units::Time;
use fabric_model::{Experiment, Fabric, ProgressCounters};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::initial_state::Snapshot;
use crate::validator::expect;
use crate::violation::Violation;

/// All the nodes of a run, wherever they are.
pub(crate) trait Executor {
    /// Runs everyone until `until`. Nothing is due before `from`.
    fn advance(&mut self, from: Time, until: Time) -> Result<BarrierReport, Error>;
    /// Takes a snapshot of every node, in no order, at the stop that it has advanced to.
    fn save(&mut self) -> Result<Vec<Snapshot>, Error>;
    /// Ends the run at `now`, and returns the last records.
    fn finish(&mut self, now: Time) -> Result<BarrierReport, Error>;
    /// For the summary, such as "4 threads".
    fn placement(&self) -> String;
}

/// So many of what is called `one` or `several`.
pub(crate) fn count_with_noun(count: usize, one: &str, several: &str) -> String {
    format!("{count} {}", if count == 1 { one } else { several })
}

/// The state of some nodes at a stop.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BarrierReport {
    pub next_event: Time,
    pub progress: ProgressCounters,
    /// All that they wrote down since the last survey, in a piece for each shard that wrote any.
    /// Joining the pieces here would keep everyone waiting.
    pub records: Vec<Vec<Record>>,
    /// Empty unless they were told to save.
    pub snapshots: Vec<Snapshot>,
    /// Set if one of them has broken an invariant.
    pub violation: Option<Box<Violation>>,
}

impl BarrierReport {
    /// The survey of no nodes.
    pub fn empty() -> Self {
        Self {
            next_event: Time::NEVER,
            progress: ProgressCounters::default(),
            records: Vec::new(),
            snapshots: Vec::new(),
            violation: None,
        }
    }

    /// One from another program, if its counts can be added up.
    pub fn validated(self) -> io::Result<Self> {
        expect(self.progress.is_plausible(), "a census is impossible").map(|()| self)
    }

    /// The same, if its records can also be written.
    pub fn validated_for(self, experiment: &Experiment) -> io::Result<Self> {
        let mut records = self.records.iter().flatten();
        expect(records.all(|it| it.is_well_formed(experiment)), "a record is malformed")?;
        self.validated()
    }

    /// Returns the error that ends the run at the stop at `now`, if a node has broken an invariant.
    pub fn ensure_no_violation(&self, fabric: &Fabric, now: Time) -> Result<(), Error> {
        match &self.violation {
            Some(violation) => Err(violation.to_error(fabric, now)),
            None => Ok(()),
        }
    }

    pub fn merge(&mut self, mut other: Self) {
        self.next_event = self.next_event.min(other.next_event);
        self.progress = self.progress + other.progress;
        self.records.append(&mut other.records);
        self.snapshots.append(&mut other.snapshots);
        Violation::keep_least(&mut self.violation, other.violation);
    }
}

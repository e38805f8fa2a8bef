//! What lets queries go on while the servers that are up are all on one machine.
//!
//! A write that was under way as the other machine died can be neither confirmed nor taken back.
//! Queries show it, since the other machine may have confirmed it, but they do not call it saved.

use super::Server;
use crate::catalog::Sealed;
use crate::error::Result;
use crate::ledger::Slot;
use crate::replica::{Reading, Replica};
use crate::{Hash, RunRecord};

impl Server {
    /// Does as [`Self::read`], for a request that confirms nothing and removes no file.
    pub(super) async fn read_for_query(&self) -> Result<Reading> {
        let reading = self.replica().begin_query();
        self.finish_reading(reading).await
    }

    /// Does as [`Self::tidy`]. While no record can be written, it only passes over those entries.
    pub(super) async fn tidy_for_query(&self, runs: &[Hash]) -> Result<Vec<Slot>> {
        if !self.replica().lacks_second_machine() {
            return self.tidy(runs).await;
        }
        let mut slots = self.ledger()?.slots(runs).await?;
        slots.iter_mut().for_each(|slot| slot.run = None);
        Ok(slots)
    }

    /// Counts the copies of the results that were committed while the cluster had only one machine.
    pub(super) async fn count_later_copies(&self, runs: &mut [Option<RunRecord>]) {
        let has_two_machines = |it: &Replica| !it.is_one_machine() && !it.lacks_second_machine();
        if !has_two_machines(&self.replica()) {
            return;
        }
        let unsaved = runs
            .iter_mut()
            .flatten()
            .filter(|run| run.result.as_ref().is_some_and(|it| !it.measured.summary.saved));
        let unsaved = Vec::from_iter(unsaved);
        let found = self.find_copies(&unsaved.iter().flat_map(|run| run.files()).collect()).await;
        for run in unsaved {
            let copies = found.only_of(&run.files());
            run.result.iter_mut().for_each(|result| copies.record_in(result));
        }
    }

    /// The run that a record of the catalog tells of.
    pub(super) fn run_in(&self, record: &Sealed) -> serde_json::Result<RunRecord> {
        let mut run = record.run()?;
        if let Some(result) =
            run.result.as_mut().filter(|_| self.replica().is_unsettled(record.name))
        {
            let summary = &mut result.measured.summary;
            (summary.saved, summary.copies) = (false, 1);
        }
        Ok(run)
    }
}

//! The interface between the coordinator and the nodes, which hides whether the nodes run on
//! threads, in processes or on several machines.

use fabric_model::units::Time;

use crate::barrier_report::BarrierReport;
use crate::checkpoint::StateSender;
use crate::error::Error;
use crate::horizon::Horizon;
use crate::initial_state::{InitialState, MigratingNode, Snapshot};

/// Runs all the partitions of a run, and keeps them synchronised between barriers.
pub(crate) trait Executor {
    /// Runs every node up to the barrier at `until`. The caller guarantees that no node has an
    /// event before `from`, so the time until then can be skipped.
    fn advance(&mut self, from: Time, until: Time) -> Result<BarrierReport, Error>;
    /// Does as [`Self::advance`], up to the `horizon`. The executor may let that recede meanwhile.
    fn advance_to(&mut self, from: Time, horizon: &mut Horizon) -> Result<BarrierReport, Error> {
        self.advance(from, horizon.time())
    }
    /// Takes a snapshot of every node at the current barrier. The snapshots are in no particular
    /// order.
    fn save(&mut self) -> Result<Vec<Snapshot>, Error>;
    /// Does as [`Self::save`], and encodes the snapshots one after the other into `out`, whose failures it ignores. An
    /// executor that has the nodes in this process makes no copy of them.
    fn save_to(&mut self, out: &mut StateSender) -> Result<(), Error> {
        self.save()?.into_iter().for_each(|it| _ = postcard::to_io(&it, &mut *out));
        Ok(())
    }
    /// Gives up every node with its pending arrivals, in no particular order. Nothing may follow.
    fn unload(&mut self) -> Result<Vec<MigratingNode>, Error> {
        let moved = |it: Snapshot| MigratingNode {
            id: it.node,
            state: InitialState::Snapshot(it),
            events: 0,
        };
        Ok(self.save()?.into_iter().map(moved).collect())
    }
    /// Ends the run at `now`. The report holds the nodes' final records, such as their port
    /// counters.
    fn finish(&mut self, now: Time) -> Result<BarrierReport, Error>;
    /// Describes the placement for the run's summary, such as "4 threads".
    fn placement(&self) -> String;
}

/// Formats `count` with the right form of a noun, such as "1 thread" or "4 threads".
pub(crate) fn count_with_noun(count: usize, singular: &str, plural: &str) -> String {
    format!("{count} {}", if count == 1 { singular } else { plural })
}

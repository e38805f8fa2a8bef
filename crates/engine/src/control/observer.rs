//! Lets a caller see a run's records while the run goes on.

use fabric_model::record::Record;
use fabric_model::units::Time;

/// Follows one run, and cannot change it. Its state is kept in the run's checkpoints.
pub trait Observer: Sync {
    /// Forgets all records, because an attempt begins.
    fn restart(&self);

    /// Takes in all the next records up to some barrier, in pieces and in no order. This may be called on any thread.
    fn observe(&self, pieces: &[&[Record]]);

    /// Notes that the simulation has reached `now`. The records follow about a second of wall time later.
    fn reach(&self, now: Time);

    /// Returns what it has made of the records so far.
    fn save(&self) -> Vec<u8>;

    /// Takes on what it has `saved`, which is empty if the earlier attempt had no observer.
    fn restore(&self, saved: &[u8]);
}

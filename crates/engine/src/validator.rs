//! Validates the arrivals and commands that a partition receives from another process or machine.
//!
//! The peer runs the same program, so an invalid message means a bug or an attacker. In both cases
//! the attempt must end with an error that gives the reason, and not with a panic or a hang. See
//! `docs/bad-input.md`.

use std::io;

use fabric_model::Fabric;
use fabric_model::packet::Arrival;
use fabric_model::units::Time;

use crate::barrier::EPOCH;
use crate::partitioning::Partitioning;
use crate::scheduler::Scheduler;
use crate::wire::ensure;

/// Checks what one partition receives, before it reaches that partition's scheduler.
pub(crate) struct Validator<'a> {
    fabric: &'a Fabric,
    partitioning: &'a Partitioning,
    partition: usize,
    /// The time up to which the scheduler has run. Any arrival before it would violate causality.
    pub clock: Time,
}

impl<'a> Validator<'a> {
    pub fn new(fabric: &'a Fabric, partitioning: &'a Partitioning, partition: usize) -> Self {
        Self { fabric, partitioning, partition, clock: Time::ZERO }
    }

    /// Checks that `arrival` is well formed and not in the past, and returns the partition that it
    /// is addressed to.
    pub fn destination(&self, arrival: &Arrival) -> io::Result<usize> {
        ensure(arrival.is_well_formed(self.fabric), "a frame is malformed")?;
        ensure(arrival.at >= self.clock, "a frame came too late")?;
        Ok(self.partitioning.partition_of(arrival.node))
    }

    /// Checks that each of the `arrivals` is valid and addressed to this partition, and passes it
    /// to the `scheduler`.
    pub fn deliver(&self, arrivals: Vec<Arrival>, scheduler: &mut Scheduler<'_>) -> io::Result<()> {
        for arrival in arrivals {
            let is_ours = self.destination(&arrival)? == self.partition;
            ensure(is_ours, "a frame is for another partition")?;
            scheduler.accept(arrival);
        }
        Ok(())
    }

    /// Checks the span of simulated time that a command asks the scheduler to run.
    ///
    /// A genuine barrier is never more than [`EPOCH`] after the next event. Rejecting later times
    /// ensures that no command can keep the scheduler busy for more than one epoch.
    pub fn check_command(
        &self,
        from: Time,
        until: Time,
        scheduler: &mut Scheduler<'_>,
    ) -> io::Result<()> {
        let latest = from.min(scheduler.next_event()) + EPOCH;
        ensure([self.clock, from, until, latest].is_sorted(), "a command's time is impossible")
    }
}

//! Checks on what another process or machine says. It is the same program, so nonsense means a bug
//! or a forger. Either way the attempt ends with a reason. See `docs/bad-input.md`.

use std::io;

use fabric_model::Fabric;
use fabric_model::packet::Arrival;
use fabric_model::units::Time;

use crate::barrier::EPOCH;
use crate::partitioning::Partitioning;
use crate::scheduler::Scheduler;

/// Stands between one part's links and its shard.
pub(crate) struct Validator<'a> {
    fabric: &'a Fabric,
    partitioning: &'a Partitioning,
    partition: usize,
    /// The shard has run until this.
    pub clock: Time,
}

/// An error unless it `is_so`.
pub(crate) fn expect(is_so: bool, otherwise: &str) -> io::Result<()> {
    if is_so { Ok(()) } else { Err(io::Error::new(io::ErrorKind::InvalidData, otherwise)) }
}

impl<'a> Validator<'a> {
    pub fn new(fabric: &'a Fabric, partitioning: &'a Partitioning, partition: usize) -> Self {
        Self { fabric, partitioning, partition, clock: Time::ZERO }
    }

    /// The part that `arrival` is for.
    pub fn destination(&self, arrival: &Arrival) -> io::Result<usize> {
        expect(arrival.is_well_formed(self.fabric), "a frame is malformed")?;
        expect(arrival.at >= self.clock, "a frame came too late")?;
        Ok(self.partitioning.partition_of(arrival.node))
    }

    /// Gives `shard` mail that must all be its own.
    pub fn deliver(&self, arrivals: Vec<Arrival>, scheduler: &mut Scheduler<'_>) -> io::Result<()> {
        arrivals.into_iter().try_for_each(|arrival| {
            expect(self.destination(&arrival)? == self.partition, "a frame is for another part")?;
            scheduler.accept(arrival);
            Ok(())
        })
    }

    /// Checks the stretch of time that an order names. No stop is more than an epoch after the next
    /// event, so no order can keep the shard busy for longer than that.
    pub fn check_command(
        &self,
        from: Time,
        until: Time,
        scheduler: &mut Scheduler<'_>,
    ) -> io::Result<()> {
        let latest = from.min(scheduler.next_event()) + EPOCH;
        expect([self.clock, from, until, latest].is_sorted(), "an order's time is impossible")
    }
}

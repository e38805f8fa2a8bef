//! Checks on what another process or machine says. It is the same program, so nonsense means a bug
//! or a forger. Either way the attempt ends with a reason. See `docs/bad-input.md`.

use std::io;

use fabric_model::Fabric;
use fabric_model::packet::Arrival;
use fabric_model::units::Time;

use crate::partition::Partition;
use crate::shard::Shard;
use crate::stop::EPOCH;

/// Stands between one part's links and its shard.
pub(crate) struct Screen<'a> {
    fabric: &'a Fabric,
    partition: &'a Partition,
    part: usize,
    /// The shard has run until this.
    pub clock: Time,
}

/// An error unless it `is_so`.
pub(crate) fn expect(is_so: bool, otherwise: &str) -> io::Result<()> {
    if is_so { Ok(()) } else { Err(io::Error::new(io::ErrorKind::InvalidData, otherwise)) }
}

impl<'a> Screen<'a> {
    pub fn new(fabric: &'a Fabric, partition: &'a Partition, part: usize) -> Self {
        Self { fabric, partition, part, clock: Time::ZERO }
    }

    /// The part that `arrival` is for.
    pub fn address(&self, arrival: &Arrival) -> io::Result<usize> {
        expect(arrival.is_well_formed(self.fabric), "a frame is malformed")?;
        expect(arrival.at >= self.clock, "a frame came too late")?;
        Ok(self.partition.part_of(arrival.node))
    }

    /// Gives `shard` mail that must all be its own.
    pub fn deliver(&self, mail: Vec<Arrival>, shard: &mut Shard<'_>) -> io::Result<()> {
        mail.into_iter().try_for_each(|arrival| {
            expect(self.address(&arrival)? == self.part, "a frame is for another part")?;
            shard.accept(arrival);
            Ok(())
        })
    }

    /// Checks the stretch of time that an order names. No stop is more than an epoch after the next
    /// event, so no order can keep the shard busy for longer than that.
    pub fn check_order(&self, from: Time, until: Time, shard: &mut Shard<'_>) -> io::Result<()> {
        let latest = from.min(shard.next_event()) + EPOCH;
        expect([self.clock, from, until, latest].is_sorted(), "an order's time is impossible")
    }
}

//! Times the packets of a host that gives data to its NIC, or takes data from it, more slowly than its links could.

use serde::{Deserialize, Serialize};

use crate::fabric::Fabric;
use crate::ids::NodeId;
use crate::units::{ByteTime, Duration, Rate, Time};

/// The limits on one direction of one host. Each entry has a time, and the limit from then on. The first is at time zero.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct HostRates(Box<[(Time, Option<ByteTime>)]>);

impl HostRates {
    /// Returns the limits on what `host` receives, if it ever has any.
    pub fn of_receiving(host: NodeId, fabric: &Fabric) -> Option<Self> {
        Self::new(fabric.receive_rates(host))
    }

    /// Returns the limits on what `host` sends, if it ever has any.
    pub fn of_sending(host: NodeId, fabric: &Fabric) -> Option<Self> {
        Self::new(fabric.send_rates(host))
    }

    fn new(rates: Vec<(Time, Option<Rate>)>) -> Option<Self> {
        let limits = rates.iter().map(|&(time, rate)| (time, rate.map(Rate::byte_time)));
        (!rates.is_empty()).then(|| Self(limits.collect()))
    }

    /// Returns the entry that is in force at `time`, and all later ones.
    fn since(&self, time: Time) -> &[(Time, Option<ByteTime>)] {
        &self.0[self.0.partition_point(|&(at, _)| at <= time) - 1..]
    }

    /// Returns whether any limit is in force `now`.
    pub fn is_limited(&self, now: Time) -> bool {
        self.since(now)[0].1.is_some()
    }

    /// Returns when a packet that begins at `start` has passed, given the `time` that it takes at each rate. A packet
    /// that is under way changes its rate with the host.
    pub fn done_at(&self, mut start: Time, time: impl Fn(ByteTime) -> Duration) -> Time {
        let (mut entries, mut left) = (self.since(start), 1.0);
        loop {
            let whole = entries[0].1.map_or(Duration::ZERO, &time);
            let end = start + whole.scaled(left);
            entries = &entries[1..];
            match entries.first() {
                Some(&(next, _)) if next < end => {
                    left = f64::max(0.0, left - (next - start).ratio(whole));
                    start = next;
                }
                _ => return end,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::units::Bytes;

    #[test]
    fn a_packet_changes_its_rate_with_the_host_and_takes_no_time_without_a_limit() {
        let at = |nanos| Time::ZERO + Duration::from_nanos(nanos);
        let limit = |gbps| Some(Rate::from_gbps(gbps).byte_time());
        let rates = HostRates(
            [(at(0), None), (at(1000), limit(8.0)), (at(2000), limit(2.0)), (at(3000), None)]
                .into(),
        );
        let done = |start| rates.done_at(at(start), |it| it.times(Bytes(100))).as_nanos();
        assert_eq!([999, 1000, 1950, 2900, 3000].map(done), [999, 1100, 2200, 3000, 3000]);
    }
}

//! How fast a host gives data to its NIC and takes data from it, where that is slower than its links.
//!
//! PCIe limits both directions for the whole run, and `nic.slow_receivers` one of them. The faults `slow_sender` and
//! `slow_receiver` limit one direction for a while. Of several limits, the lowest holds.

use serde::{Deserialize, Serialize};

use crate::fabric::Fabric;
use crate::fault::FaultKind;
use crate::ids::NodeId;
use crate::units::{ByteTime, Duration, Rate, Time};

/// The limits on one direction of one host. Each entry has a time, and the limit from then on. The first is at time zero.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct HostRates(Box<[(Time, Option<ByteTime>)]>);

fn least(rates: impl IntoIterator<Item = Rate>) -> Option<Rate> {
    rates.into_iter().reduce(|a, b| if b < a { b } else { a })
}

impl Fabric {
    /// Returns the rate at which `host` takes data in while it has no fault, if anything but its links limits that.
    pub fn receive_rate(&self, host: NodeId) -> Option<Rate> {
        least(
            self.settings.nic.receive_rate(host).into_iter().chain(self.topology.pcie_limit(host)),
        )
    }

    /// Returns the lowest rate at which `host` ever takes data in, if anything but its links limits that. This
    /// reads every fault.
    pub fn least_receive_rate(&self, host: NodeId) -> Option<Rate> {
        let faults = self.faults.iter().filter(|it| it.node == host);
        least(faults.filter_map(|it| it.kind.receive_rate()).chain(self.receive_rate(host)))
    }

    /// Iterates over every limit on what any host sends or receives, with repeats.
    pub(crate) fn all_host_rates(&self) -> impl Iterator<Item = Rate> {
        let lasting = self.settings.nic.slow_receivers.iter().map(|slow| slow.rate);
        let of_pcie = self.topology.hosts().filter_map(|host| self.topology.pcie_limit(host));
        let kinds = self.faults.iter().map(|fault| fault.kind);
        lasting.chain(of_pcie).chain(kinds.filter_map(|it| it.receive_rate().or(it.send_rate())))
    }
}

impl HostRates {
    /// Returns the limits on what `host` receives, if it ever has any.
    pub fn of_receiving(host: NodeId, fabric: &Fabric) -> Option<Self> {
        Self::new(host, fabric.receive_rate(host), FaultKind::receive_rate, fabric)
    }

    /// Returns the limits on what `host` sends, if it ever has any.
    pub fn of_sending(host: NodeId, fabric: &Fabric) -> Option<Self> {
        Self::new(host, fabric.topology.pcie_limit(host), FaultKind::send_rate, fabric)
    }

    fn new(
        host: NodeId,
        lasting: Option<Rate>,
        rate_of: fn(FaultKind) -> Option<Rate>,
        fabric: &Fabric,
    ) -> Option<Self> {
        let own = fabric.faults.iter().filter(|it| it.node == host);
        let faults = Vec::from_iter(own.filter_map(|it| Some((it, rate_of(it.kind)?))));
        if faults.is_empty() && lasting.is_none() {
            return None;
        }
        let mut times = Vec::from_iter(faults.iter().flat_map(|(it, _)| [it.from, it.until]));
        times.push(Time::ZERO);
        times.sort_unstable();
        times.dedup();
        times.retain(|&time| time != Time::NEVER);
        let limit_at = |time| {
            let in_force = faults.iter().filter(|(it, _)| it.is_in_force(time));
            (time, least(in_force.map(|&(_, rate)| rate).chain(lasting)).map(Rate::byte_time))
        };
        Some(Self(times.into_iter().map(limit_at).collect()))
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

//! A port's counters, in all and for each priority.

use std::collections::BTreeMap;
use std::hint::cold_path;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use super::Port;
use super::by_priority::{ByPriority, Initial};
use crate::context::Context;
use crate::ids::{Priority, PrioritySet};
use crate::record::{Event, PortTraffic, PriorityTotals};
use crate::units::Bytes;

/// After so many packets of another priority, a port checks whether that one is now its busiest.
const PACKETS_BETWEEN_REVIEWS: u64 = 64;

/// A port's traffic, with bytes as on the wire. The narrow counters hold only the low bits, so that
/// the port fits in a cache line. They carry into [`PriorityCounters::carried`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct TrafficCounters {
    /// Telemetry reads this for every packet, so it is whole.
    sent_bytes: u64,
    received_bytes: u32,
    sent_packets: u16,
    received_packets: u16,
}

/// A port's counters for each priority, divided by how often they change.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct PriorityCounters {
    per_packet: PacketCountersByPriority,
    /// All other counters, for only the priorities that have had such an event.
    per_event: Vec<PriorityTotals>,
    /// What has overflowed from the [`TrafficCounters`].
    carried: PortTraffic,
    /// The packets that the watchdog discarded as they arrived on this port.
    discarded_arrivals: BTreeMap<Priority, u64>,
}

/// The counters of one priority that any packet may change.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct PacketCounters {
    /// Its bytes are as on the wire. It is out of date while the priority is the port's usual one.
    traffic: PortTraffic,
    marked_packets: u64,
}

impl Initial for PacketCounters {
    const INITIAL: &Self = &Self {
        traffic: PortTraffic {
            sent_packets: 0,
            sent_bytes: Bytes::ZERO,
            received_packets: 0,
            received_bytes: Bytes::ZERO,
        },
        marked_packets: 0,
    };
}

/// Counting a packet of a priority that is in use by default needs no search and follows no pointer.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct PacketCountersByPriority {
    roce: PacketCounters,
    cnp: PacketCounters,
    trimmed: PacketCounters,
    others: ByPriority<PacketCounters>,
}

impl Index<Priority> for PacketCountersByPriority {
    type Output = PacketCounters;

    #[inline(always)]
    fn index(&self, priority: Priority) -> &PacketCounters {
        match priority {
            Priority::ROCE => &self.roce,
            Priority::CNP => &self.cnp,
            Priority::TRIMMED => &self.trimmed,
            _ => &self.others[priority],
        }
    }
}

impl IndexMut<Priority> for PacketCountersByPriority {
    #[inline(always)]
    fn index_mut(&mut self, priority: Priority) -> &mut PacketCounters {
        match priority {
            Priority::ROCE => &mut self.roce,
            Priority::CNP => &mut self.cnp,
            Priority::TRIMMED => &mut self.trimmed,
            _ => &mut self.others[priority],
        }
    }
}

/// Adds to one of a port's narrow [`TrafficCounters`].
macro_rules! add_with_carry {
    ($port:ident.$counter:ident, $amount:expr, $carry:expr) => {
        let has_overflowed;
        ($port.traffic.$counter, has_overflowed) = $port.traffic.$counter.overflowing_add($amount);
        if has_overflowed {
            cold_path();
            $port.cold.counters.carried.$counter += $carry;
        }
    };
}

impl Port {
    /// Returns the traffic of all priorities together, with bytes as on the wire.
    pub fn traffic(&self) -> PortTraffic {
        let (low, carried) = (&self.traffic, &self.cold.counters.carried);
        PortTraffic {
            sent_packets: carried.sent_packets + u64::from(low.sent_packets),
            sent_bytes: self.sent_bytes(),
            received_packets: carried.received_packets + u64::from(low.received_packets),
            received_bytes: carried.received_bytes + Bytes(low.received_bytes.into()),
        }
    }

    /// Returns the bytes that the port has sent, as on the wire.
    pub fn sent_bytes(&self) -> Bytes {
        Bytes(self.traffic.sent_bytes)
    }

    /// Returns the counters of `priority`. They have to be searched for, so use them only for what
    /// does not happen to every packet.
    #[inline(never)]
    pub fn counters(&mut self, priority: Priority) -> &mut PriorityTotals {
        PriorityTotals::find_or_add(&mut self.cold.counters.per_event, priority)
    }

    /// Starts loading the counters that a packet changes if its `priority` is not the usual one.
    #[inline(always)]
    pub fn prefetch_counters(&self, priority: Priority) {
        crate::prefetch(&self.cold.counters.per_packet[priority].traffic);
    }

    /// Counts a packet that a switch has marked with ECN, or that a NIC has received with a mark.
    #[inline(always)]
    pub fn count_marked(&mut self, priority: Priority) {
        self.cold.counters.per_packet[priority].marked_packets += 1;
    }

    /// Counts a packet that the watchdog has discarded as it arrived.
    pub(super) fn count_discarded_arrival(&mut self, priority: Priority) {
        *self.cold.counters.discarded_arrivals.entry(priority).or_default() += 1;
    }

    /// Records those counts, at the end of the run.
    pub(super) fn record_discarded_arrivals(&self, cx: &mut Context<'_>) {
        for (&priority, &packets) in &self.cold.counters.discarded_arrivals {
            cx.record(Event::ArrivalsDiscarded { port: self.cold.id, priority, packets });
        }
    }

    /// Counts a packet of the usual priority that is being sent.
    #[inline(always)]
    pub(super) fn count_plain_departure(&mut self, on_wire: Bytes) {
        add_with_carry!(self.sent_packets, 1, 1 << u16::BITS);
        // At 800 Gb/s this count would overflow after five years, so it is not checked.
        self.traffic.sent_bytes += on_wire.0;
    }

    /// Counts a packet of the usual priority that has arrived.
    #[inline(always)]
    pub fn count_plain_arrival(&mut self, on_wire: Bytes) {
        add_with_carry!(self.received_packets, 1, 1 << u16::BITS);
        add_with_carry!(self.received_bytes, on_wire.0 as u32, Bytes(1 << u32::BITS));
    }

    /// Counts a packet that is being sent, in all and under its priority.
    ///
    /// Most packets of a port are on one priority. So that they need not touch the cold state, only
    /// the others are counted, and that priority's traffic is what remains of the port's totals.
    #[inline(always)]
    pub(super) fn count_sent(&mut self, priority: Priority, on_wire: Bytes) {
        self.count_plain_departure(on_wire);
        if priority != self.usual_priority {
            cold_path();
            let traffic = &mut self.cold.counters.per_packet[priority].traffic;
            traffic.sent_packets += 1;
            traffic.sent_bytes.0 += on_wire.0;
            if traffic.sent_packets.is_multiple_of(PACKETS_BETWEEN_REVIEWS) {
                self.review_usual_priority(priority);
            }
        }
    }

    /// Counts a packet that has arrived, in the same way as [`Self::count_sent`] does.
    #[inline(always)]
    pub(super) fn count_received(&mut self, priority: Priority, on_wire: Bytes) {
        self.count_plain_arrival(on_wire);
        if priority != self.usual_priority {
            cold_path();
            let traffic = &mut self.cold.counters.per_packet[priority].traffic;
            traffic.received_packets += 1;
            traffic.received_bytes.0 += on_wire.0;
            if traffic.received_packets.is_multiple_of(PACKETS_BETWEEN_REVIEWS) {
                self.review_usual_priority(priority);
            }
        }
    }

    /// Makes `candidate` the usual priority if it has had more packets than the present one.
    #[cold]
    fn review_usual_priority(&mut self, candidate: Priority) {
        let packets = |traffic: PortTraffic| traffic.sent_packets + traffic.received_packets;
        let usual = self.traffic_of(self.usual_priority);
        if packets(self.traffic_of(candidate)) > packets(usual) {
            self.cold.counters.per_packet[self.usual_priority].traffic = usual;
            self.usual_priority = candidate;
            self.update_plainness();
        }
    }

    /// Returns the traffic of one priority, with bytes as on the wire.
    fn traffic_of(&self, priority: Priority) -> PortTraffic {
        let counted = |priority: Priority| self.cold.counters.per_packet[priority].traffic;
        if priority != self.usual_priority {
            return counted(priority);
        }
        let mut rest = self.traffic();
        for other in PrioritySet::ALL.without(PrioritySet::only(priority)).iter().map(counted) {
            rest.sent_packets -= other.sent_packets;
            rest.sent_bytes -= other.sent_bytes;
            rest.received_packets -= other.received_packets;
            rest.received_bytes -= other.received_bytes;
        }
        rest
    }

    /// Returns the counters of each priority that was used.
    pub(super) fn totals_by_priority(&self, cx: &Context<'_>) -> Vec<PriorityTotals> {
        let mut all = self.cold.counters.per_event.clone();
        self.cold.pfc.complete(&mut all);
        let gap = cx.fabric.settings.packet.gap;
        let has_traffic = self.traffic() != PortTraffic::default();
        for priority in PrioritySet::ALL.iter().filter(|_| has_traffic) {
            let traffic = self.traffic_of(priority);
            if traffic != PortTraffic::default() {
                let totals = PriorityTotals::find_or_add(&mut all, priority);
                totals.sent_packets = traffic.sent_packets;
                totals.sent_bytes = traffic.sent_bytes - gap * traffic.sent_packets;
                totals.received_packets = traffic.received_packets;
                totals.received_bytes = traffic.received_bytes - gap * traffic.received_packets;
            }
            let marked = self.cold.counters.per_packet[priority].marked_packets;
            if marked > 0 {
                PriorityTotals::find_or_add(&mut all, priority).marked_packets = marked;
            }
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{NodeId, PortId};
    use crate::node_tests::harness::NodeHarness;

    #[test]
    fn narrow_counters_carry() {
        let fabric = NodeHarness::host(&[(0, 10)], |_| {}).fabric;
        let mut port = Port::new(PortId(0), &fabric.topology.ports(NodeId(0))[0], &fabric);
        let (packets, size) = (200_000, Bytes(33_000));
        for number in 0..packets {
            let priority = if number % 3 == 0 { Priority::ROCE } else { Priority::CNP };
            port.count_sent(priority, size);
            port.count_received(priority, size);
        }
        let traffic = |packets| PortTraffic {
            sent_packets: packets,
            sent_bytes: size * packets,
            received_packets: packets,
            received_bytes: size * packets,
        };
        assert_eq!(port.traffic(), traffic(packets));
        assert_eq!(port.traffic_of(Priority::CNP), traffic(133_333));
    }
}

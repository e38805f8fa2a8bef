//! How many credits each port has under credit-based flow control, and how much memory stands behind them.

use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId};
use crate::settings::{CbfcSettings, Headroom, PfcSettings};
use crate::units::Bytes;

/// Automatic credits take this share of the buffer that is left after every port has enough for its round trip.
/// The rest is for lossy packets.
const SHARE_OF_SPARE_BUFFER: f64 = 0.75;

/// What a port promises to each lossless priority of its peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CreditLimit {
    /// The most credits that may be in use.
    pub credits: u64,
    /// The most memory that frames which cost so much can take.
    pub memory: Bytes,
}

impl Fabric {
    /// Returns the limit of each port of `node`, for a fabric that uses CBFC.
    pub fn credit_limits(&self, node: NodeId) -> Vec<CreditLimit> {
        let (cbfc, per_credit) = (&self.settings.cbfc, self.memory_per_credit(node));
        let least = cbfc.cost(self.largest_frame());
        let limit = |memory: Bytes| {
            let fitting = ((memory.as_f64() / per_credit) as u64).max(least);
            let credits =
                cbfc.credits.map_or(fitting.min(CbfcSettings::MAX_CREDITS.into()), u64::from);
            CreditLimit { credits, memory: Bytes((credits as f64 * per_credit).ceil() as u64) }
        };
        self.memory_for_credits(node).into_iter().map(limit).collect()
    }

    /// Returns the memory that each port of `node` can promise to each lossless priority.
    fn memory_for_credits(&self, node: NodeId) -> Vec<Bytes> {
        let round_trips = self.memory_for_round_trips(node);
        if self.topology.is_host(node) {
            return round_trips
                .into_iter()
                .map(|it| it + self.settings.nic.receive_buffer)
                .collect();
        }
        let (settings, priorities) = (self.switch_settings(node), self.lossless_priority_count());
        let slice_size = Bytes(settings.buffer.0 / u64::from(settings.slices));
        let mut slices = vec![(slice_size, 0); settings.slices.into()];
        let ports = || (0..).map(PortId).zip(&round_trips);
        for (port, &round_trip) in ports() {
            let (spare, groups) = &mut slices[settings.slice_of(port)];
            *spare = spare.saturating_sub(round_trip * priorities);
            *groups += priorities;
        }
        let of_port = |(port, &round_trip): (PortId, &Bytes)| {
            let (spare, groups) = slices[settings.slice_of(port)];
            round_trip + Bytes(spare.scaled(SHARE_OF_SPARE_BUFFER).0 / groups)
        };
        ports().map(of_port).collect()
    }

    /// Returns the memory that keeps the link of each port of `node` busy. That is about PFC's headroom, with the
    /// default reaction to a pause standing for the wait for an update. A NIC has no cells.
    fn memory_for_round_trips(&self, node: NodeId) -> Vec<Bytes> {
        let mut settings = self.settings_like(node).into_owned();
        settings.pfc = PfcSettings::default();
        if self.topology.is_host(node) {
            settings.switch.cell = Bytes(1);
        }
        self.headrooms_with(Headroom::Auto, node, &settings)
    }

    /// Returns the most memory of `node` that a frame can take for each credit that it costs.
    fn memory_per_credit(&self, node: NodeId) -> f64 {
        let is_host = self.topology.is_host(node);
        let cell = if is_host { 1 } else { self.switch_settings(node).cell.0 };
        let per_credit = |frame: u64| {
            frame.next_multiple_of(cell) as f64 / self.settings.cbfc.cost(Bytes(frame)) as f64
        };
        // Of the frames that take equally many cells, the smallest costs least. So only those count, and of those
        // that cost the same, only the largest.
        let (cbfc, largest) = (&self.settings.cbfc, self.largest_frame().0);
        let last_at_its_cost = |frame: u64| {
            let most = cbfc.largest_frame_for(cbfc.cost(Bytes(frame))).0.min(largest);
            frame.max((most.next_multiple_of(cell) + 1).saturating_sub(cell))
        };
        let next = |frame: &u64| Some(last_at_its_cost(frame.next_multiple_of(cell) + 1));
        let frames = std::iter::successors(Some(self.settings.packet.smallest_frame().0), next);
        frames.take_while(|&it| it <= largest).map(per_credit).fold(1.0, f64::max)
    }
}

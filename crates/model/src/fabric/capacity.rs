//! What a link or a host can carry. Whatever needs such a rate takes it from here.
//!
//! Limits are of three kinds, and each user says which it counts:
//!
//! | Kind | Limits | Who counts it |
//! |---|---|---|
//! | The hardware | A cable's rate, `nic.efficiency` and PCIe | All, and ideal times count nothing else |
//! | Lasting troubles | `nic.slow_receivers`, and too few credits under CBFC | Causes and the pause bound |
//! | Faults | `slow_link`, `slow_receiver`, `slow_sender`, and credits that corrupted frames take | The pause bound |
//!
//! A receiver's grants follow its own rate of the moment, whichever kind limits that.

use crate::fabric::{Fabric, SlowestLink};
use crate::fault::{Fault, FaultKind, least_in_force};
use crate::ids::{NodeId, PortId};
use crate::units::{Bytes, Duration, Rate, Time};

fn least(rates: impl IntoIterator<Item = Rate>) -> Option<Rate> {
    rates.into_iter().reduce(|a, b| if b < a { b } else { a })
}

/// Hosts. PCIe limits both directions, and `nic.slow_receivers` one. Of several limits, the lowest holds.
impl Fabric {
    /// Returns the rate at which `host` gives its NIC data while it has no fault, if anything but its links
    /// limits that.
    pub fn send_rate(&self, host: NodeId) -> Option<Rate> {
        self.topology.pcie_limit(host)
    }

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

    /// Returns each time at which the limit on what `host` receives may change, with the limit from then on. The
    /// first is time zero. There are none if the host never has a limit.
    pub(crate) fn receive_rates(&self, host: NodeId) -> Vec<(Time, Option<Rate>)> {
        self.host_rates(host, self.receive_rate(host), FaultKind::receive_rate)
    }

    /// Does as [`Self::receive_rates`] for what `host` sends.
    pub(crate) fn send_rates(&self, host: NodeId) -> Vec<(Time, Option<Rate>)> {
        self.host_rates(host, self.send_rate(host), FaultKind::send_rate)
    }

    fn host_rates(
        &self,
        host: NodeId,
        lasting: Option<Rate>,
        rate_of: fn(FaultKind) -> Option<Rate>,
    ) -> Vec<(Time, Option<Rate>)> {
        let own = self.faults.iter().filter(|it| it.node == host);
        let faults = Vec::from_iter(own.filter_map(|it| Some((it, rate_of(it.kind)?.as_bps()))));
        if faults.is_empty() && lasting.is_none() {
            return Vec::new();
        }
        let with_lasting = |(time, bps): (Time, Option<f64>)| {
            (time, least(bps.map(Rate::from_bps).into_iter().chain(lasting)))
        };
        least_in_force(faults).into_iter().map(with_lasting).collect()
    }
}

/// Links.
impl Fabric {
    /// Returns the share of its link's rate at which `port` of `node` sends, while these faults are `in_force`.
    pub fn share_of_rate<'a>(
        &self,
        node: NodeId,
        port: PortId,
        in_force: impl Iterator<Item = &'a Fault>,
    ) -> f64 {
        let own = if self.topology.is_host(node) { self.settings.nic.efficiency } else { 1.0 };
        in_force.filter_map(|it| it.share_of_rate(node, port, &self.topology)).fold(own, f64::min)
    }

    /// Returns the rate at which `port` of `node` sends while it has no fault and is not paused.
    pub fn line_rate(&self, node: NodeId, port: PortId) -> Rate {
        let share = self.share_of_rate(node, port, std::iter::empty());
        self.topology.ports(node)[port.index()].cable.rate * share
    }

    /// Iterates over every rate at which some port sends at some time, with repeats.
    pub(crate) fn sending_rates(&self) -> impl Iterator<Item = Rate> {
        let of_ports =
            move |node| self.topology.port_ids(node).map(move |it| self.line_rate(node, it));
        let when_healthy = self.topology.nodes().flat_map(of_ports);
        when_healthy.chain(self.faults.iter().filter_map(|fault| match fault.kind {
            FaultKind::SlowLink { rate, .. } => Some(rate),
            _ => None,
        }))
    }

    /// Iterates over the links that have too few credits for their line rate, even if every frame leaves the next
    /// node at once. Each is given by the port that sends on it, with the most that it carries in full frames of
    /// one priority. There are none under PFC.
    pub fn links_short_of_credits(&self) -> impl Iterator<Item = ((NodeId, PortId), Rate)> {
        let (topology, latency, frame) = (&self.topology, self.latency(), self.largest_frame());
        self.credits_of_all_ports().filter_map(move |((node, port), credits)| {
            let (link, incoming) =
                (topology.ports(node)[port.index()], topology.incoming(node, port));
            let sender = (link.peer, link.peer_port);
            let round_trip = latency.hop(incoming, frame) + latency.fixed(incoming.reversed());
            let bytes =
                self.settings.packet.on_wire(frame) * (credits / self.settings.cbfc.cost(frame));
            let rate =
                Rate::of(bytes.as_f64(), round_trip.max(self.spacing_of_updates(link.cable.rate)));
            (rate < self.line_rate(sender.0, sender.1)).then_some((sender, rate))
        })
    }

    /// Iterates over the links into every port under CBFC, each with the least rate at which its credits let it
    /// carry frames of any size, if the node of that port keeps none.
    pub(crate) fn least_rates_by_credits(&self) -> impl Iterator<Item = (SlowestLink<'_>, Rate)> {
        let links = self.credits_of_all_ports().zip(self.slowest_links());
        links.map(|((_, credits), link)| {
            let cable = link.incoming.cable;
            let may_lose = self.has_bit_errors || cable.loss > 0.0;
            let recovery = if may_lose { self.settings.cbfc.sync_period } else { Duration::ZERO };
            // The watchdog's bound may shorten these waits, but this rate must hold under any bound.
            let spacing = cable.rate.byte_time().times(self.settings.cbfc.update_spacing);
            let cycle = link.round_trip_of_credit() + spacing + recovery;
            (link, Rate::of(self.least_bytes_on(credits), cycle))
        })
    }

    /// Iterates over all ports in order, each with the credits that it gives a priority. There are none under PFC.
    fn credits_of_all_ports(&self) -> impl Iterator<Item = ((NodeId, PortId), u64)> {
        self.topology.nodes().filter(|_| self.settings.uses_cbfc()).flat_map(|node| {
            let ports = self.topology.port_ids(node).zip(self.credit_limits(node));
            ports.map(move |(port, limit)| ((node, port), limit.credits))
        })
    }

    /// Returns the fewest bytes on the wire that a port sends before so many `credits` stop it. It stops when it
    /// could not pay for a full frame, and a small frame may pay for far more than its size.
    fn least_bytes_on(&self, credits: u64) -> f64 {
        let (cbfc, sizes) = (&self.settings.cbfc, &self.settings.packet);
        let (smallest, largest) = (sizes.smallest_frame(), self.largest_frame());
        // Of the frames that cost the same, the smallest carries least. The ratio of those is monotonic.
        let frames = [smallest, largest].map(|it| cbfc.largest_frame_for(cbfc.cost(it)) + Bytes(1));
        let frames = [smallest, frames[0], frames[1]].into_iter();
        let per_credit = |frame| sizes.on_wire(frame).as_f64() / cbfc.cost(frame) as f64;
        let least = frames.map(per_credit).fold(f64::INFINITY, f64::min);
        let spare = credits.saturating_sub(cbfc.cost(largest));
        (least * (spare + 1) as f64).max(sizes.on_wire(smallest).as_f64())
    }

    /// Returns the least time between two returns of credits on a link of this `rate`.
    pub(crate) fn spacing_of_updates(&self, rate: Rate) -> Duration {
        self.within_bound(rate.byte_time().times(self.settings.cbfc.update_spacing))
    }

    /// Returns how long after it has spent credits a port reports that, which recovers any that were lost.
    pub(crate) fn period_of_reports(&self) -> Duration {
        self.within_bound(self.settings.cbfc.sync_period)
    }

    /// Shortens a `wait` for credits that could make a pause exceed the watchdog's bound.
    fn within_bound(&self, wait: Duration) -> Duration {
        wait.min(self.settings.watchdog.bound.scaled(0.125))
    }
}

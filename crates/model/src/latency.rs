//! How long frames and messages take on an unloaded fabric.
//!
//! Ports time their frames with this module. So does everything that must agree with them: the
//! engine's lookahead, the base RTT that schemes are given, the ideal completion time from which
//! slowdown is computed, and the report's lower bounds.
//!
//! A pipeline delays every packet equally and accepts them at line rate, just as a longer cable
//! does. So the latencies of switches and NICs are not events of their own. The sending port adds
//! them to the time at which a packet arrives, which costs nothing and lengthens the lookahead:
//!
//! ```text
//! scheduler → nic.send_latency → MAC → cable → MAC → switch.latency or    → buffer and queues,
//!             (only at a host)                       nic.receive_latency    or the queue pair
//! ```
//!
//! Control frames take as long as packets, because the watchdog relies on their order among the
//! packets. PFC frames go from MAC to MAC, so they take only the cable's delay and `pfc.reaction`.
//!
//! The time that a PFC pause takes to act is worked out with the headroom in [`crate::settings`].

mod several_ports;

use crate::ids::NodeId;
use crate::settings::{BaseRttCounts, Settings};
use crate::topology::{DirectedLink, LinkProperties, Paths};
use crate::units::{Bytes, Duration, Rate};

/// Computes latencies without queueing. Switches store and forward, so every hop costs a frame's
/// whole serialisation time, plus a fixed latency. [`crate::Fabric::latency`] returns one of these.
#[derive(Debug, Clone, Copy)]
pub struct Latency<'a> {
    settings: &'a Settings,
}

impl<'a> Latency<'a> {
    pub(crate) fn new(settings: &'a Settings) -> Self {
        Self { settings }
    }

    /// The part of a hop's latency that does not depend on the packet: the time from when a port
    /// has serialised it until the node at the far end acts on it.
    pub fn fixed(self, link: DirectedLink) -> Duration {
        link.cable.delay + self.settings.pipelines(link)
    }

    /// The part of `pfc.reaction` that has passed already when a PFC frame is handed to the node at
    /// the end of `link`. Counting it on the link keeps PFC frames from limiting the lookahead.
    /// Packets limit that too, so nothing is gained by counting more than their pipelines take.
    pub fn pfc_reaction_on_link(self, link: DirectedLink) -> Duration {
        self.settings.pfc.reaction.min(self.settings.pipelines(link))
    }

    /// The time from when a port has serialised a PFC frame until the node at the far end is given
    /// it. It is never longer than [`Self::fixed`].
    pub fn fixed_for_pfc(self, link: DirectedLink) -> Duration {
        link.cable.delay + self.pfc_reaction_on_link(link)
    }

    /// The sum of the fixed latencies of a `path` from one host to another, which is the same in
    /// both directions.
    pub fn fixed_on_path(self, path: &[LinkProperties]) -> Duration {
        let directed = path.iter().enumerate().map(|(index, &cable)| DirectedLink {
            cable,
            from_host: index == 0,
            to_host: index + 1 == path.len(),
        });
        directed.map(|link| self.fixed(link)).sum()
    }

    /// The time that a packet spends in the NICs at both ends of its path.
    pub fn in_nics(self) -> Duration {
        self.settings.nic.send_latency + self.settings.nic.receive_latency
    }

    /// How long a frame of this size occupies `cable`, with its preamble and inter-frame gap.
    pub fn serialisation(self, cable: LinkProperties, frame: Bytes) -> Duration {
        self.settings.packet.time_on_link(frame, cable.rate.byte_time())
    }

    /// The time from when a port starts to send a packet until the node at the far end acts on it.
    pub fn hop(self, link: DirectedLink, frame: Bytes) -> Duration {
        self.serialisation(link.cable, frame) + self.fixed(link)
    }

    /// What `cable` adds to the round trip of a full data packet and its ACK, with a switch at one end.
    /// The sizes of the headers are passed in because they depend on the scheme's INT.
    pub(crate) fn link_round_trip(
        self,
        cable: LinkProperties,
        (data_header, ack_frame): (Bytes, Bytes),
    ) -> Duration {
        let Settings { packet, nic, switch, .. } = self.settings;
        let serialisation = match nic.base_rtt_counts {
            BaseRttCounts::Frames => {
                self.serialisation(cable, packet.payload + data_header)
                    + self.serialisation(cable, ack_frame)
            }
            BaseRttCounts::Payload => cable.rate.byte_time().times(packet.payload),
        };
        serialisation + (cable.delay + switch.latency) * 2
    }

    /// The round trip of a path, given the sum of [`Self::link_round_trip`] `over_links`. A path has
    /// one switch fewer than it has cables, so one is taken off.
    pub(crate) fn round_trip(self, over_links: Duration) -> Duration {
        let Settings { nic, switch, .. } = self.settings;
        over_links.saturating_sub(switch.latency * 2) + self.in_nics() * 2 + nic.reaction
    }

    /// The completion time of a message that has `path` to itself and is sent at line rate, from
    /// its start until its last ACK has been received. It is the same for all schemes, so it leaves
    /// out INT headers. It also leaves out `packet.timestamp`.
    pub fn ideal_completion_time(self, path: &[LinkProperties], message: Bytes) -> Duration {
        let [full, last] = self.arrival_times(path, &[], false, message);
        full.max(last) + self.ack_time(path)
    }

    /// The same for a message from `src` to `dst`, on whichever of their shortest `paths` are the
    /// quickest for it and for its last ACK. This counts the PCIe of both hosts too.
    pub fn ideal_time_between(
        self,
        paths: &Paths,
        (src, dst): (NodeId, NodeId),
        message: Bytes,
    ) -> Duration {
        let [mut there, back] = self.ideal_times_on_links(paths, (src, dst), message);
        let limits = [src, dst].map(|host| paths.topology().pcie_limit(host));
        if limits == [None; 2] {
            return there + back;
        }
        let sizes = &self.settings.packet;
        let full_packets = message.0.saturating_sub(1) / sizes.payload.0;
        let last = message - sizes.payload * full_packets;
        let trip = |payload| self.ideal_times_on_links(paths, (src, dst), payload)[0];
        let time =
            |payload, rate: Rate| sizes.time_on_link(payload + sizes.header, rate.byte_time());
        if let Some(rate) = limits[0] {
            // The NIC fetches one packet ahead, so the first two may leave at once.
            let fetched = |packets: u64| time(sizes.payload, rate) * packets.saturating_sub(1);
            there = there.max(fetched(full_packets) + trip(last));
        }
        if let Some(rate) = limits[1] {
            // The receiver takes each packet in after it has arrived. A short last one may arrive first.
            let may_overtake =
                self.settings.max_paths_at_once() > 1.0 || self.settings.nic.sprays_over_ports();
            let first = if may_overtake { last } else { message.min(sizes.payload) };
            let all = time(sizes.payload, rate) * full_packets + time(last, rate);
            there = (there + time(last, rate)).max(trip(first) + all);
        }
        there + back
    }

    /// The time until all of a message has arrived if only the links limit it, and the time of its last ACK.
    fn ideal_times_on_links(
        self,
        paths: &Paths,
        (src, dst): (NodeId, NodeId),
        message: Bytes,
    ) -> [Duration; 2] {
        if let Some(times) = self.ideal_times_over_ports(paths, (src, dst), message) {
            return times;
        }
        let contenders = paths.contenders(src, dst);
        let max_width = self.settings.max_paths_at_once();
        let arrivals = contenders.iter().map(|path| {
            let widths = paths.widths((src, dst), path, max_width);
            self.arrival_times(path, &widths, max_width > 1.0, message)
        });
        let there = if max_width > 1.0 {
            // The last packet may be short, and then another path may be the quickest for it.
            let quickest = arrivals.reduce(|a, b| [a[0].min(b[0]), a[1].min(b[1])]);
            quickest.map(|[full, last]| full.max(last))
        } else {
            arrivals.map(|[full, last]| full.max(last)).min()
        };
        let back = contenders.iter().map(|path| self.ack_time(path));
        [there, back.min()].map(Option::unwrap_or_default)
    }

    /// The time from when a packet has come along `path` until its ACK is back.
    fn ack_time(self, path: &[LinkProperties]) -> Duration {
        self.settings.nic.reaction
            + self.sending_times(path.iter().rev(), self.settings.packet.ack)
            + self.fixed_on_path(path)
    }

    /// The time that a lone `frame` occupies these `cables`, of which the first is its sender's.
    fn sending_times<'b>(
        self,
        cables: impl Iterator<Item = &'b LinkProperties>,
        frame: Bytes,
    ) -> Duration {
        cables.enumerate().map(|(hop, cable)| self.sending_time(hop, cable.rate, frame)).sum()
    }

    /// How long a `frame` occupies the link of this `rate` at this `hop` of its path.
    fn sending_time(self, hop: usize, rate: Rate, frame: Bytes) -> Duration {
        let time = self.settings.packet.time_on_link(frame, rate.byte_time());
        time.scaled(1.0 / self.share_at(hop))
    }

    /// The share of its cable's rate at which a frame crosses this `hop` of its path. At the first hop a NIC
    /// sends it, at `nic.efficiency`.
    pub fn share_at(self, hop: usize) -> f64 {
        if hop == 0 { self.settings.nic.efficiency } else { 1.0 }
    }

    /// The times until all packets of a message but the last have arrived, and until the last has. If
    /// it `takes_many_paths`, its packets can use several cables at once in place of each of `path`.
    /// [`Paths::widths`] gives their numbers, and any that is left out is one.
    fn arrival_times(
        self,
        path: &[LinkProperties],
        widths: &[f64],
        takes_many_paths: bool,
        message: Bytes,
    ) -> [Duration; 2] {
        let sizes = &self.settings.packet;
        let full_packets = message.0.saturating_sub(1) / sizes.payload.0;
        let last_frame = message - sizes.payload * full_packets + sizes.header;

        // The packets form a pipeline. These are the times at which the first and the last packet
        // have left the current link, without the fixed latencies, which are the same for both.
        let mut first_done = Duration::ZERO;
        let mut last_done = Duration::ZERO;
        // How far the last full packet is behind the first, which the slowest hop so far decides.
        let mut lag = Duration::ZERO;
        let mut is_spread = false;
        for (hop, &cable) in path.iter().enumerate() {
            if full_packets > 0 {
                let full = self.sending_time(hop, cable.rate, sizes.payload + sizes.header);
                let width = widths.get(hop).copied().unwrap_or(1.0);
                // How long a packet waits behind this many others, which the cables carry side by side.
                let wait_behind = |packets: u64| full * (packets as f64 / width) as u64;
                lag = lag.max(wait_behind(full_packets - 1));
                // Widths are not worked out for cables that keep up with the host. Between switches
                // there may still be others beside them, on which the last packet waits for none.
                let has_free_cable = takes_many_paths
                    && (1..path.len() - 1).contains(&hop)
                    && cable.rate >= path[0].rate;
                is_spread |= width > 1.0 || has_free_cable;
                // On another path, a short last packet may have overtaken some or all of the others.
                if !is_spread {
                    last_done = last_done.max(first_done + full + lag);
                } else if last_done >= first_done && !has_free_cable {
                    last_done = last_done.max(first_done + wait_behind(full_packets));
                }
                first_done += full;
            }
            last_done += self.sending_time(hop, cable.rate, last_frame);
        }
        [first_done + lag, last_done].map(|done| done + self.fixed_on_path(path))
    }
}

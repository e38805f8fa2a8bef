//! Collectives as NCCL runs them. `docs/collectives.md` describes this for users.
//!
//! `rings` and `sends` count the channels, the `tuner` chooses how a call is carried out, and this file
//! turns that into a [`Schedule`]. The `ring`, the `tree` and the `direct` sends each implement a `pattern`,
//! which says who sends which slices to whom. The `transport` turns a slice into messages, and `progress`
//! decides from a rank's `connections` when it may send them. A ring inside one scale-up domain is
//! `collapsed` instead. For an engine without packets, `units` joins the slices of a send into one message,
//! `joined` does so for all channels of a peer, and `dilation` joins the slices of a ring.

mod any_pattern;
mod collapsed;
mod connections;
mod dilation;
mod direct;
mod joined;
mod pattern;
mod progress;
mod ring;
mod rings;
mod sends;
mod totals;
mod transport;
mod tree;
mod tuner;
mod units;

use serde::{Deserialize, Serialize};

pub(super) use collapsed::{Collapsed, CollapsedProgress};
pub(crate) use dilation::RingPlace;
pub(super) use progress::Joined;
pub(crate) use progress::Progress;
pub use transport::CLEAR_TO_SEND_BYTES;
pub(super) use transport::Transport;

use super::{Algorithm, Call, Communicator, Operation};
use crate::ids::Priority;
use crate::invalid::{Invalid, require};
use crate::settings::{NcclSettings, Protocol, QpCount, Settings};
use crate::topology::{ScaleUp, Topology};
use crate::units::{Bytes, Duration, Rate};
use any_pattern::AnyPattern;
use dilation::Dilation;
use pattern::{Pattern, part};
use rings::Rings;
use sends::{SENDS_PER_CHANNEL, Sends};
use tuner::Tuner;

/// The buffer of a connection is divided into this many slots.
const SLOTS: u64 = 8;
/// The sends or receives that a channel works on at once share a buffer with this many slots.
const SHARED_SLOTS: u64 = 16;
/// The size of the slices of a send inside a domain (`NCCL_P2P_NVL_CHUNKSIZE`).
const SCALE_UP_SEND_CHUNK: Bytes = Bytes(512 << 10);
/// The most messages that one slice is split into.
const MAX_STRIPES: usize = 128;
/// The most slices that one connection may carry, so that they can be counted in 32 bits.
const MAX_SLICES: u64 = 1 << 31;

/// Everything that NCCL has decided about one call on one communicator.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Schedule {
    pub algorithm: Algorithm,
    pub protocol: Protocol,
    /// How many channels share the buffer or, for sends, the part of it that is for one peer.
    pub channels: u8,
    rings: Rings,
    /// The most data that one step passes on, without the protocol's flags.
    chunk: Bytes,
    /// The chunk of a send inside a domain.
    scale_up_chunk: Bytes,
    slices_per_chunk: u64,
    /// The most slices that any connection carries.
    max_slices: u32,
    /// How many slices fit into the buffer of a connection.
    window: u32,
    /// The longest round trip on which the windows of all sends together keep a NIC busy. It is `None` if
    /// the slices of a connection cannot be joined into one coarse unit for each stripe.
    covered_round_trip: Option<Duration>,
    /// The same for [`joined`] units. It is `None` if this is no all-to-all that can have them.
    joined_round_trip: Option<Duration>,
    /// If this is a ring that can have them, how many different ways its channels take. The others repeat the first so many.
    ways: Option<u8>,
    /// How the slices of a ring are joined into coarse units, if they can be.
    dilation: Option<Dilation>,
    /// How many rounds of an all-to-all run at once.
    concurrent_rounds: u32,
    /// How many messages a slice is split into, each on its own QP, if it crosses the network.
    stripes: u8,
    max_legs: u8,
    uses_pxn: bool,
    /// Whether a receiver's link may limit the transfers inside a domain, as it does in a gather.
    may_crowd_receiver: bool,
    /// Whether this is a send or an all-to-all inside one domain, with one message for each peer.
    pub is_collapsed: bool,
    pub clear_to_send_priority: Option<Priority>,
    /// How long after it has begun a rank can first work on a slice.
    pub start_latency: Duration,
    /// How long a rank takes from having the data of a slice to sending it, inside a domain.
    pub scale_up_delay: Duration,
    /// The same for a slice that crosses the network.
    pub network_delay: Duration,
}

impl Schedule {
    pub fn new(
        call: &Call,
        communicator: &Communicator,
        topology: &Topology,
        settings: &Settings,
    ) -> Result<Self, Invalid> {
        let nccl = &settings.nccl;
        let rings = Rings::new(communicator, topology, nccl);
        let tuner = Tuner::new(communicator, rings, topology, nccl);
        let (algorithm, protocol) = tuner.choose(call);
        let latencies = tuner.latencies(algorithm, protocol);
        let domain_latency = topology.scale_up().map_or(Duration::ZERO, |it| it.latency);
        // NCCL merges the ports of a NIC, and splits every slice among them.
        let ports = (0..communicator.ranks())
            .map(|rank| topology.nic_ports(communicator.nic(rank)).count());
        let ports = settings.nic.visible_ports(ports.min().unwrap_or_default());
        let stripes =
            if nccl.ib_split_data_on_qps { nccl.qps(&settings.nic, ports) } else { ports };
        let buffer = without_flags(nccl.buffer(protocol), protocol);
        let slot = without_flags(Bytes(nccl.buffer(protocol).0 / SLOTS), protocol);
        let mut schedule = Self {
            algorithm,
            protocol,
            channels: call.channels.unwrap_or(tuner.channels(call.bytes, algorithm, protocol)),
            rings,
            chunk: slot,
            scale_up_chunk: slot.min(SCALE_UP_SEND_CHUNK),
            slices_per_chunk: 1,
            max_slices: 0,
            window: SLOTS as u32,
            covered_round_trip: None,
            joined_round_trip: None,
            ways: None,
            dilation: None,
            concurrent_rounds: 1,
            stripes: stripes.clamp(1, MAX_STRIPES) as u8,
            max_legs: communicator.max_legs(),
            uses_pxn: !nccl.pxn_disable,
            may_crowd_receiver: call.operation == Operation::Gather
                || communicator.is_in_one_domain(),
            is_collapsed: false,
            clear_to_send_priority: nccl.ib_fifo_priority,
            start_latency: latencies.start,
            scale_up_delay: latencies.scale_up_step.saturating_sub(domain_latency),
            network_delay: latencies.network_step.saturating_sub(nccl.wire_latency),
        };
        let share = schedule.share(call.bytes, 0);
        if algorithm == Algorithm::Direct {
            schedule.plan_sends(call, communicator, topology, nccl);
            schedule.allow_units(call, communicator, topology, settings, ports);
        } else if algorithm == Algorithm::Tree || call.operation.has_root() {
            schedule.chunk = match (call.chunk, algorithm) {
                (Some(chunk), _) => call.checked_chunk(chunk)?.min(buffer),
                (None, Algorithm::Tree) => tuner.tree_chunk(share, slot, protocol),
                (None, _) => slot,
            };
            schedule.window = SLOTS.min(buffer.0 / schedule.chunk.0) as u32;
        } else if protocol == Protocol::Simple {
            // A chunk has four slots and travels as two slices, so that the next rank can pass on the
            // first while the second arrives. A small chunk leaves its second slice empty.
            schedule.chunk = slot * 4;
            let is_small = share.0.div_ceil(communicator.ranks() as u64) <= slot.0 / 16;
            schedule.slices_per_chunk = if is_small { 1 } else { 2 };
            schedule.window = 2 * schedule.slices_per_chunk as u32;
        }
        let slices = schedule.pattern(call, communicator).max_slices();
        require(slices <= MAX_SLICES, "bytes", "small enough for 2^31 slices on a connection")?;
        schedule.max_slices = slices as u32;
        schedule.dilation =
            Dilation::of(ring::Ring { communicator, call, schedule: &schedule }, settings);
        schedule.ways = schedule.ways_to_join(communicator);
        schedule.check_routes(call, communicator, topology)?;
        Ok(schedule)
    }

    /// Sets on which networks the sends of NICs with so many `ports` can be coarse units.
    fn allow_units(
        &mut self,
        call: &Call,
        communicator: &Communicator,
        topology: &Topology,
        settings: &Settings,
        ports: usize,
    ) {
        let nic_rate = Rate::from_bps(communicator.slowest_nic(topology));
        let covered = self
            .round_trip_covered_at(nic_rate)
            .filter(|_| settings.nic.qps != QpCount::PerMessage);
        // Slices that take several QPs in turn use more paths than the message of one stripe can.
        let (nccl, qps) = (&settings.nccl, settings.nccl.qps(&settings.nic, ports));
        self.covered_round_trip = covered.filter(|_| nccl.ib_split_data_on_qps || qps == ports);
        self.joined_round_trip = covered.filter(|_| self.can_join_sends(call, communicator));
    }

    /// Sets the channels, chunks and window of sends.
    fn plan_sends(
        &mut self,
        call: &Call,
        communicator: &Communicator,
        topology: &Topology,
        nccl: &NcclSettings,
    ) {
        let (per_peer, peers) =
            (direct::bytes_per_peer(call, communicator.ranks()), communicator.ranks() as u32 - 1);
        let sends = Sends::new(communicator, topology, nccl, self.rings.channels, call.channels);
        let (most, all_channels) = (sends.per_peer, sends.shared);
        self.concurrent_rounds = (SENDS_PER_CHANNEL * all_channels / u32::from(most)).min(peers);
        // Rounds that must wait for earlier ones take longer than one message for each peer would.
        let is_one_wave = self.concurrent_rounds == peers || call.operation == Operation::Send;
        if communicator.is_in_one_domain() && nccl.collapse_in_domain && is_one_wave {
            self.is_collapsed = true;
            self.channels = 1;
            self.chunk = per_peer;
            self.scale_up_chunk = per_peer;
            self.concurrent_rounds = peers;
            return;
        }
        let (needed, chunk) = sends.split(per_peer, self.chunk.min(nccl.p2p_net_chunksize));
        self.chunk = chunk;
        self.channels = call.channels.unwrap_or(needed);
        let per_channel = (self.concurrent_rounds * u32::from(most)).div_ceil(all_channels);
        self.window = SLOTS.min(SHARED_SLOTS / u64::from(per_channel)) as u32;
    }

    /// Returns whether the ring of this schedule can be replaced by a [`Collapsed`] one.
    pub fn can_collapse(&self, call: &Call, communicator: &Communicator, link: ScaleUp) -> bool {
        self.algorithm == Algorithm::Ring
            && communicator.is_in_one_domain()
            && collapsed::is_time_known(ring::Ring { communicator, call, schedule: self }, link)
    }

    /// Returns whether any slice may pass through a host between its sender and its receiver.
    pub fn has_relays(&self) -> bool {
        self.max_legs > 1
    }

    /// Returns how many message ids each rank needs.
    pub fn ids_per_rank(&self, call: &Call, communicator: &Communicator) -> u64 {
        let pattern = self.pattern(call, communicator);
        let slices = u64::from(self.max_slices) * u64::from(pattern.connections_per_rank());
        slices.saturating_mul(self.ids_per_slice())
    }

    /// Returns how many message ids each slice has, for all its stripes on all its legs.
    fn ids_per_slice(&self) -> u64 {
        u64::from(self.max_legs) * u64::from(self.stripes)
    }

    fn pattern<'a>(&'a self, call: &'a Call, communicator: &'a Communicator) -> AnyPattern<'a> {
        AnyPattern { communicator, call, schedule: self }
    }

    /// Returns how long a rank takes from having the data of a slice to sending it.
    fn delay(&self, is_in_domain: bool) -> Duration {
        if is_in_domain { self.scale_up_delay } else { self.network_delay }
    }

    /// Returns the part of `bytes` that `channel` carries. No channel has more than channel 0.
    fn share(&self, bytes: Bytes, channel: u32) -> Bytes {
        part(bytes, channel.into(), self.channels.into())
    }

    /// Returns the size of a message that carries this much `data` and the protocol's flags.
    fn with_flags(&self, data: Bytes) -> Bytes {
        let (line, data_in_line) = line_of(self.protocol);
        Bytes(data.0.div_ceil(data_in_line) * line)
    }
}

/// Returns the size of the unit in which `protocol` sends, and how much of that is data and not flags.
fn line_of(protocol: Protocol) -> (u64, u64) {
    match protocol {
        Protocol::Ll => (16, 8),
        Protocol::Ll128 => (128, 120),
        Protocol::Simple => (1, 1),
    }
}

/// Returns how much data fits into `room`, beside the flags of `protocol`.
fn without_flags(room: Bytes, protocol: Protocol) -> Bytes {
    let (line, data_in_line) = line_of(protocol);
    Bytes(room.0 / line * data_in_line)
}

//! The receiver's side of credit: each link is granted to the connections that want it, in turn.
//!
//! A grant names the place in the stream up to which the sender may go, and a [`CreditDemand`] says all
//! that the receiver needs to know. So any of them can be lost, late or repeated, and a receiver
//! that has forgotten everything carries on from the next demand.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, QpId};
use crate::packet::{CreditDemand, Kind, Packet};
use crate::units::{ByteTime, Bytes, Duration, Rate, Time};

type Peer = (NodeId, QpId);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct GrantScheduler {
    peers: FxHashMap<Peer, PeerState>,
    /// By port.
    pacers: Vec<GrantPacer>,
    /// The most that one grant adds.
    quantum: Bytes,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct PeerState {
    granted: Bytes,
    wanted: Bytes,
    is_queued: bool,
    /// Where the sender was last heard, which is the link that its data will take.
    port: PortId,
    entropy: u16,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct GrantPacer {
    /// What a byte of stream takes of the link.
    byte_time: ByteTime,
    free_at: Time,
    round_robin: VecDeque<Peer>,
}

/// Credit for a connection, and how long until more is due.
#[derive(Debug, Clone, Copy)]
pub(super) struct Grant {
    peer: Peer,
    pub port: PortId,
    entropy: u16,
    up_to: Bytes,
    next_within: Duration,
}

impl GrantScheduler {
    /// Host `id`'s, if the scheme needs any.
    pub fn new(fabric: &Fabric, id: NodeId) -> Option<Self> {
        let granting = fabric.needs.granting?;
        let sizes = &fabric.settings.packet;
        let span = sizes.payload + fabric.stream_overhead();
        let on_wire = sizes.payload + fabric.data_header + sizes.gap;
        let share = granting.link_share * span.as_f64() / on_wire.as_f64();
        let ports = fabric.topology.ports(id);
        let receive_rate =
            fabric.settings.nic.receive_rate(id).map(|all| all * (1.0 / ports.len() as f64));
        let usable = |link: Rate| receive_rate.filter(|&slow| slow < link).unwrap_or(link);
        let rates = ports.iter().map(|port| usable(port.cable.rate) * share);
        Some(Self::paced_at(rates, span * granting.packets.into()))
    }

    fn paced_at(rates: impl Iterator<Item = Rate>, quantum: Bytes) -> Self {
        let pacer = |rate: Rate| GrantPacer {
            byte_time: rate.byte_time(),
            free_at: Time::ZERO,
            round_robin: VecDeque::new(),
        };
        Self { peers: FxHashMap::default(), pacers: rates.map(pacer).collect(), quantum }
    }

    /// Notes what a data packet or a request asks for. A request is answered with what has been
    /// granted so far, which replaces a lost grant and shows that this host is alive.
    pub fn on_demand(&mut self, port: PortId, packet: &Packet, now: Time) -> Option<Grant> {
        let peer = (packet.src, packet.qp);
        self.record_demand(peer, (port, packet.entropy), packet.ext.as_ref()?.demand, now);
        if packet.kind != Kind::Request {
            return None;
        }
        // Requests take the link too, and a crowd's would leave a queue of data behind.
        let pacer = &mut self.pacers[port.index()];
        pacer.free_at = pacer.free_at.max(now) + pacer.byte_time.times(packet.frame());
        Some(self.current_grant(peer))
    }

    fn record_demand(&mut self, peer: Peer, way: (PortId, u16), demand: CreditDemand, now: Time) {
        let state = self.peers.entry(peer).or_default();
        (state.port, state.entropy) = way;
        state.granted = state.granted.max(demand.held);
        state.wanted = state.wanted.max(demand.wanted);
        if state.wanted > state.granted && !std::mem::replace(&mut state.is_queued, true) {
            self.pacers[state.port.index()].enqueue(peer, now);
        }
    }

    pub fn next_due(&self) -> Time {
        self.pacers.iter().map(GrantPacer::next_due).min().unwrap_or(Time::NEVER)
    }

    /// The next grant, if one is due by `now`.
    pub fn take_due(&mut self, now: Time) -> Option<Grant> {
        let pacer = self.pacers.iter_mut().find(|pacer| pacer.next_due() <= now)?;
        let peer = pacer.round_robin.pop_front()?;
        let state = self.peers.get_mut(&peer).expect("it stood in line");
        let amount = state.wanted.saturating_sub(state.granted).min(self.quantum);
        state.granted += amount;
        pacer.free_at = now + pacer.byte_time.times(amount);
        state.is_queued = state.wanted > state.granted;
        if state.is_queued {
            self.pacers[state.port.index()].enqueue(peer, now);
        }
        Some(self.current_grant(peer))
    }

    fn current_grant(&self, peer: Peer) -> Grant {
        let PeerState { granted: up_to, port, entropy, .. } = self.peers[&peer];
        let pacer = &self.pacers[port.index()];
        let next_within =
            pacer.byte_time.times(self.quantum) * (pacer.round_robin.len() as u64 + 1);
        Grant { peer, port, entropy, up_to, next_within }
    }
}

impl GrantPacer {
    fn enqueue(&mut self, peer: Peer, now: Time) {
        self.free_at = self.free_at.max(now);
        self.round_robin.push_back(peer);
    }

    fn next_due(&self) -> Time {
        if self.round_robin.is_empty() { Time::NEVER } else { self.free_at }
    }
}

impl Grant {
    pub fn into_packet(self, cx: &Context<'_>) -> Packet {
        let stamp = u32::try_from(self.next_within.as_nanos()).unwrap_or(u32::MAX);
        let blank =
            super::credit_requester::control_packet(Kind::Grant, self.peer, self.entropy, cx);
        Packet { offset: self.up_to, stamp, ..blank }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two links, on each of which a full grant of 4,000 bytes takes 4 µs.
    fn receiver() -> GrantScheduler {
        GrantScheduler::paced_at([Rate::from_gbps(8.0); 2].into_iter(), Bytes(4000))
    }

    fn ask(
        scheduler: &mut GrantScheduler,
        micros: u64,
        (host, port): (u32, u16),
        held: u64,
        wanted: u64,
    ) {
        let demand = CreditDemand { held: Bytes(held), wanted: Bytes(wanted) };
        let now = Time::ZERO + Duration::from_micros(micros);
        scheduler.record_demand((NodeId(host), QpId(0)), (PortId(port), 0), demand, now);
    }

    /// Every grant that follows: when in µs, to which host, and up to where.
    fn drain(scheduler: &mut GrantScheduler) -> Vec<(u64, u32, u64)> {
        let next = || {
            let now = Some(scheduler.next_due()).filter(|&due| due < Time::NEVER)?;
            let grant = scheduler.take_due(now)?;
            Some((now.as_nanos() / 1000, grant.peer.0.0, grant.up_to.0))
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn senders_take_turns_and_a_short_grant_takes_a_short_turn() {
        let mut scheduler = receiver();
        ask(&mut scheduler, 0, (1, 0), 0, 5000);
        ask(&mut scheduler, 0, (2, 0), 0, 8000);
        assert_eq!(drain(&mut scheduler), [(0, 1, 4000), (4, 2, 4000), (8, 1, 5000), (9, 2, 8000)]);
    }

    #[test]
    fn each_link_is_granted_by_itself() {
        let mut scheduler = receiver();
        ask(&mut scheduler, 0, (1, 0), 0, 4000);
        ask(&mut scheduler, 0, (2, 1), 0, 4000);
        assert_eq!(drain(&mut scheduler), [(0, 1, 4000), (0, 2, 4000)]);
    }

    #[test]
    fn repeated_and_late_demands_get_nothing_twice() {
        let mut scheduler = receiver();
        ask(&mut scheduler, 0, (1, 0), 0, 8000);
        ask(&mut scheduler, 0, (1, 0), 0, 8000);
        assert_eq!(drain(&mut scheduler), [(0, 1, 4000), (4, 1, 8000)]);
        ask(&mut scheduler, 20, (1, 0), 0, 4000);
        assert_eq!(drain(&mut scheduler), []);
    }

    #[test]
    fn a_receiver_that_has_forgotten_carries_on_from_what_the_sender_holds() {
        let mut scheduler = receiver();
        ask(&mut scheduler, 50, (1, 0), 900_000, 908_000);
        assert_eq!(drain(&mut scheduler), [(50, 1, 904_000), (54, 1, 908_000)]);
    }
}

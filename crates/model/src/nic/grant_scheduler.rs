//! The receiver's side of receiver-driven congestion control (the schemes `credit` and `rccc`).
//! The bandwidth of each of the host's links is granted round-robin to the QPs that want to send
//! over it.
//!
//! A grant is cumulative: it names the offset up to which the sender may send. A [`CreditDemand`]
//! is cumulative too, and says all that the receiver needs to know about the sender. Either can
//! therefore be lost, late or duplicated without harm, and a receiver that has lost its state
//! carries on from the next demand. The sender's side is in `credit_requester.rs`.
//!
//! Under RCCC the offsets count credit and not the QP's stream (see `credit_account.rs`), which makes
//! no difference here. But an RCCC sender that has run out of credit cannot tell the receiver about
//! packets that it must resend. So while no QP is asking, the receiver grants unasked to the QPs that
//! it has served, in a second round-robin queue.
//!
//! A QP that sprays over several links takes each turn at whichever of them has the shortest queue.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::credit_account::CREDIT_UNIT;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, QpId};
use crate::packet::{CreditDemand, Kind, Packet};
use crate::schemes::CreditRules;
use crate::units::{ByteTime, Bytes, Duration, Rate, Time};

/// Under RCCC, a turn in which a QP needs no more credit holds the pacer as long as a grant of this
/// size does, as in uet-htsim.
const EMPTY_TURN: Bytes = Bytes(1024);

/// A queue of satisfied QPs takes no more repeats once it is this long, which bounds its memory.
const MAX_REPEATS: usize = 1 << 14;

/// A QP gets all the credit that it may have unasked in about this many grants at most, which are made larger
/// if necessary. On a very fast or long link, each small message would otherwise be followed by hundreds
/// of thousands of them.
const MAX_UNASKED_GRANTS: u64 = 1024;

/// A QP that sprays counts as using a link until it has passed that link over for this many rounds of
/// all the host's links.
const ROUNDS_REMEMBERED: u64 = 4;

/// A sending host, and the number that it gave its QP.
type Peer = (NodeId, QpId);

/// Decides when each sender to this host gets its next grant.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct GrantScheduler {
    peers: FxHashMap<Peer, PeerState>,
    /// One pacer for each port of the host.
    pacers: Vec<GrantPacer>,
    /// If the host is a slow receiver that cannot keep up with all its links, how long it needs for
    /// each byte of credit. Its links share that rate, so a grant on one holds up the pacers of all.
    intake_byte_time: Option<ByteTime>,
    /// The changes of the host's rate that faults are still to make, the next one last.
    later_paces: Vec<Pace>,
    /// The pacer that is first in turn if several that share the host's rate are due.
    next_pacer: usize,
    /// The most credit that one grant adds.
    quantum: Bytes,
    /// Under RCCC, how far the grants to a QP may go beyond what it has asked for.
    max_unasked: Option<Bytes>,
    /// Whether a QP may be in a queue of satisfied QPs more than once.
    queues_repeatedly: bool,
    /// Whether the packets of one QP may arrive on several links in turn.
    is_sprayed: bool,
}

/// What the receiver knows about one sending QP.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct PeerState {
    /// The offset up to which the sender has credit.
    granted: Bytes,
    /// The offset up to which the sender has asked for credit.
    wanted: Bytes,
    /// Whether the QP is in the round-robin queue of a pacer.
    is_queued: bool,
    /// Whether the QP is in a pacer's queue of satisfied QPs.
    is_listed_as_satisfied: bool,
    /// The port on which the sender's last packet arrived, and by which its grants leave.
    port: PortId,
    entropy: u16,
    /// If QPs spray, the ports that this one has lately used, each with the number of its packets that
    /// have arrived on other ports since.
    recent_ports: Vec<(PortId, u64)>,
}

impl PeerState {
    fn note_arrival(&mut self, port: PortId, links: usize) {
        self.recent_ports.retain_mut(|(known, passed_over)| {
            *passed_over += 1;
            *known != port && *passed_over < ROUNDS_REMEMBERED * links as u64
        });
        self.recent_ports.push((port, 0));
    }

    /// Iterates over the indexes of the pacers of the links that the QP's next data will use.
    fn links(&self) -> impl Iterator<Item = usize> {
        let only = self.recent_ports.is_empty().then_some(self.port);
        self.recent_ports.iter().map(|&(port, _)| port).chain(only).map(PortId::index)
    }

    /// Returns the pacer at which the QP, which is asking for credit, gets its turn soonest.
    fn pacer<'a>(&self, pacers: &'a mut [GrantPacer]) -> &'a mut GrantPacer {
        let wait = |&link: &usize| (pacers[link].round_robin.len(), pacers[link].free_at);
        &mut pacers[self.links().min_by_key(wait).unwrap_or_default()]
    }

    /// Returns the pacer at which the QP, which is satisfied, gets its turn soonest.
    fn pacer_for_unasked<'a>(&self, pacers: &'a mut [GrantPacer]) -> &'a mut GrantPacer {
        let wait = |&link: &usize| {
            let pacer = &pacers[link];
            (
                pacer.round_robin.len(),
                pacer.satisfied.len(),
                pacer.free_at.max(pacer.unasked_free_at),
            )
        };
        &mut pacers[self.links().min_by_key(wait).unwrap_or_default()]
    }
}

/// Spaces the grants for one link, so that the data they allow arrives no faster than the link can
/// carry it.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct GrantPacer {
    /// How long the pacer waits for each byte of credit that it grants.
    byte_time: ByteTime,
    /// The earliest time of the next grant.
    free_at: Time,
    /// The earliest time of the next unasked grant. A large one holds up only other unasked grants for
    /// longer than usual, because its QP is likely to be idle and to leave the link free.
    unasked_free_at: Time,
    round_robin: VecDeque<Peer>,
    /// Under RCCC, the QPs that have been granted all that they asked for. They take turns while
    /// `round_robin` is empty.
    satisfied: VecDeque<Peer>,
}

/// A grant that is ready to be sent: the offset up to which a QP may send, and how long the QP may
/// have to wait for its next grant.
#[derive(Debug, Clone, Copy)]
pub(super) struct Grant {
    peer: Peer,
    pub port: PortId,
    entropy: u16,
    up_to: Bytes,
    next_within: Duration,
}

/// How long a byte of credit takes `from` some time on, at the host and at each of its ports.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Pace {
    from: Time,
    intake: Option<ByteTime>,
    of_ports: Vec<ByteTime>,
}

impl GrantScheduler {
    /// Returns the scheduler of host `id`, or `None` if the scheme does not use credit.
    pub fn new(fabric: &Fabric, id: NodeId) -> Option<Self> {
        let granting = fabric.needs.granting?;
        let sizes = &fabric.settings.packet;
        let span = sizes.payload + fabric.stream_overhead();
        let on_wire = sizes.payload + fabric.data_header + sizes.gap;
        let share = granting.link_share * span.as_f64() / on_wire.as_f64();
        let ports = fabric.topology.ports(id);
        let of_links: f64 = ports.iter().map(|port| port.cable.rate.as_bps()).sum();
        let pace = |(from, limit): (Time, Option<Rate>)| {
            let limit = limit.filter(|it| it.as_bps() < of_links);
            let usable = |link: Rate| limit.filter(|&slow| slow < link).unwrap_or(link);
            let of_ports = ports.iter().map(|port| (usable(port.cable.rate) * share).byte_time());
            Pace {
                from,
                intake: limit.map(|it| (it * share).byte_time()),
                of_ports: of_ports.collect(),
            }
        };
        let rates = ports.iter().map(|port| port.cable.rate * share);
        let quantum = span * granting.packets.into();
        let is_sprayed = ports.len() > 1 && fabric.settings.nic.sprays_over_ports();
        let scheduler = match granting.rules {
            CreditRules::StreamOffsets => Self::paced_at(rates, quantum),
            CreditRules::Rccc { queues_repeatedly } => {
                let ahead = ports.iter().map(|port| port.cable.rate.bytes_in(granting.ahead));
                let most = if is_sprayed { ahead.sum() } else { ahead.fold(0.0, f64::max) };
                let max_unasked = Some(Bytes(most as u64));
                let quantum = quantum.rounded_down(CREDIT_UNIT).max(CREDIT_UNIT);
                Self { max_unasked, queues_repeatedly, ..Self::paced_at(rates, quantum) }
            }
        };
        Some(Self {
            later_paces: fabric.receive_rates(id).into_iter().rev().map(pace).collect(),
            is_sprayed,
            ..scheduler
        })
    }

    /// Replaces the paces that it has yet to take up with those that `fabric` gives host `id`.
    pub fn adopt_rates(&mut self, fabric: &Fabric, id: NodeId) {
        let Some(next) = self.later_paces.last().map(|it| it.from) else { return };
        self.later_paces = Self::new(fabric, id).map(|it| it.later_paces).unwrap_or_default();
        self.later_paces.retain(|it| it.from >= next);
    }

    fn paced_at(rates: impl Iterator<Item = Rate>, quantum: Bytes) -> Self {
        let pacer = |rate: Rate| GrantPacer {
            byte_time: rate.byte_time(),
            free_at: Time::ZERO,
            unasked_free_at: Time::ZERO,
            round_robin: VecDeque::new(),
            satisfied: VecDeque::new(),
        };
        Self {
            peers: FxHashMap::default(),
            pacers: rates.map(pacer).collect(),
            intake_byte_time: None,
            later_paces: Vec::new(),
            next_pacer: 0,
            quantum,
            max_unasked: None,
            queues_repeatedly: false,
            is_sprayed: false,
        }
    }

    /// Notes the demand in a data packet, a trimmed packet or a request. For a request, returns a
    /// grant that repeats the credit given so far. That replaces a grant that was lost, and shows
    /// that this host is alive.
    pub fn on_demand(&mut self, port: PortId, packet: &Packet, now: Time) -> Option<Grant> {
        // A reply names a QP of this host, and its sender may have one with the same id.
        if !matches!(packet.kind, Kind::Data | Kind::Trimmed | Kind::Request) {
            return None;
        }
        let peer = (packet.src, packet.qp);
        self.follow_host(now);
        self.record_demand(peer, port, packet.entropy, packet.ext.as_ref()?.demand, now);
        // The sender of a trimmed packet needs credit to resend it, and has not asked for that.
        if packet.kind == Kind::Trimmed && self.max_unasked.is_some() {
            self.give_turn(peer, now);
        }
        if packet.kind != Kind::Request {
            return None;
        }
        // Requests use the link too. If they were not charged to the pacer, the requests of many
        // senders would make data queue up in the last switch.
        let pacer = &mut self.pacers[port.index()];
        pacer.free_at = pacer.free_at.max(now) + pacer.byte_time.times(packet.frame());
        Some(self.current_grant(peer))
    }

    fn record_demand(
        &mut self,
        peer: Peer,
        port: PortId,
        entropy: u16,
        demand: CreditDemand,
        now: Time,
    ) {
        let state = self.peers.entry(peer).or_default();
        state.port = port;
        state.entropy = entropy;
        if self.is_sprayed {
            state.note_arrival(port, self.pacers.len());
        }
        state.granted = state.granted.max(demand.held);
        // Under RCCC every higher demand earns a turn, even if unasked grants have already met it.
        // After that turn the QP is among the satisfied ones again.
        let has_asked_anew = self.max_unasked.is_some() && demand.wanted > state.wanted;
        state.wanted = state.wanted.max(demand.wanted);
        if state.wanted > state.granted || has_asked_anew {
            self.give_turn(peer, now);
        }
    }

    /// Puts a QP in the round-robin queue of its port, unless it is in one.
    fn give_turn(&mut self, peer: Peer, now: Time) {
        let state = self.peers.get_mut(&peer).expect("its demand has been recorded");
        if !std::mem::replace(&mut state.is_queued, true) {
            state.pacer(&mut self.pacers).enqueue(peer, now);
        }
    }

    /// Takes up the rate that the host has `now`. A wait that was worked out for another rate ends with that rate.
    #[inline(always)]
    fn follow_host(&mut self, now: Time) {
        while let Some(pace) = self.later_paces.pop_if(|it| it.from <= now) {
            self.intake_byte_time = pace.intake;
            for (pacer, byte_time) in self.pacers.iter_mut().zip(pace.of_ports) {
                pacer.byte_time = byte_time;
                pacer.free_at = pacer.free_at.min(now);
                pacer.unasked_free_at = pacer.unasked_free_at.min(now);
            }
        }
    }

    /// Returns when the next grant is due on any port.
    pub fn next_due(&self) -> Time {
        let paced = self.pacers.iter().map(GrantPacer::next_due).min().unwrap_or(Time::NEVER);
        self.later_paces
            .last()
            .filter(|_| paced != Time::NEVER)
            .map_or(paced, |it| paced.min(it.from))
    }

    /// Issues the next grant, if one is due by `now`.
    pub fn take_due(&mut self, now: Time) -> Option<Grant> {
        self.follow_host(now);
        let index = self.choose_pacer(now)?;
        let pacer = &mut self.pacers[index];
        let Some(peer) = pacer.round_robin.pop_front() else {
            let peer = pacer.satisfied.pop_front()?;
            let least = Bytes(self.max_unasked.unwrap_or_default().0 / MAX_UNASKED_GRANTS);
            let amount = self.quantum.max(least.rounded_down(CREDIT_UNIT));
            pacer.free_at = now + pacer.byte_time.times(self.quantum);
            pacer.unasked_free_at = now + pacer.byte_time.times(amount);
            self.charge_intake(self.quantum, amount, now);
            return Some(self.grant_unasked(peer, amount, now));
        };
        let state = self.peers.get_mut(&peer).expect("a queued peer has a state");
        let amount = state.wanted.saturating_sub(state.granted).min(self.quantum);
        state.granted += amount;
        let is_empty_turn = self.max_unasked.is_some() && amount == Bytes::ZERO;
        let charged = if is_empty_turn { EMPTY_TURN } else { amount };
        pacer.free_at = now + pacer.byte_time.times(charged);
        state.is_queued = state.wanted > state.granted;
        if state.is_queued {
            state.pacer(&mut self.pacers).enqueue(peer, now);
        } else if self.max_unasked.is_some() {
            let pacer = state.pacer_for_unasked(&mut self.pacers);
            let may_repeat = self.queues_repeatedly && pacer.satisfied.len() < MAX_REPEATS;
            if !std::mem::replace(&mut state.is_listed_as_satisfied, true) || may_repeat {
                pacer.enqueue_satisfied(peer, now);
            }
        }
        self.charge_intake(charged, Bytes::ZERO, now);
        Some(self.current_grant(peer))
    }

    /// Returns the index of a pacer that is due by `now`. Those that share the host's rate take turns,
    /// and one with a QP that is asking goes before any that would grant unasked.
    fn choose_pacer(&mut self, now: Time) -> Option<usize> {
        let in_turn = (self.next_pacer..self.pacers.len()).chain(0..self.next_pacer);
        let mut due = in_turn.filter(|&index| self.pacers[index].next_due() <= now);
        if self.intake_byte_time.is_none() {
            return due.next();
        }
        let chosen = due.min_by_key(|&index| self.pacers[index].round_robin.is_empty())?;
        self.next_pacer = chosen + 1;
        Some(chosen)
    }

    /// Holds up the grants on all links of a slow receiver while it takes in so many `bytes`, and its
    /// unasked grants while it takes in the `unasked` ones.
    fn charge_intake(&mut self, bytes: Bytes, unasked: Bytes, now: Time) {
        let Some(byte_time) = self.intake_byte_time else { return };
        for pacer in &mut self.pacers {
            pacer.free_at = pacer.free_at.max(now + byte_time.times(bytes));
            pacer.unasked_free_at = pacer.unasked_free_at.max(now + byte_time.times(unasked));
        }
    }

    /// Grants an `amount` to a QP that has just left the queue of satisfied QPs, and returns it to
    /// that queue unless it has had all the unasked credit that it may.
    fn grant_unasked(&mut self, peer: Peer, amount: Bytes, now: Time) -> Grant {
        let state = self.peers.get_mut(&peer).expect("a queued peer has a state");
        state.granted += amount;
        let unasked = state.granted.saturating_sub(state.wanted);
        state.is_listed_as_satisfied = self.max_unasked.is_some_and(|most| unasked < most);
        if state.is_listed_as_satisfied {
            state.pacer_for_unasked(&mut self.pacers).enqueue_satisfied(peer, now);
        }
        self.current_grant(peer)
    }

    /// Returns a grant for all the credit that `peer` has been given so far.
    fn current_grant(&self, peer: Peer) -> Grant {
        let state @ &PeerState { granted: up_to, port, entropy, .. } = &self.peers[&peer];
        let pacer = &self.pacers[port.index()];
        let mut turn = pacer.byte_time.times(self.quantum);
        if let Some(byte_time) = self.intake_byte_time {
            let is_busy =
                |index: usize| index == port.index() || !self.pacers[index].round_robin.is_empty();
            let busy_links = (0..self.pacers.len()).filter(|&index| is_busy(index)).count();
            turn = turn.max(byte_time.times(self.quantum) * busy_links as u64);
        }
        let waiting: usize = state.links().map(|link| self.pacers[link].round_robin.len()).sum();
        let picos = (turn * (waiting as u64 + 1)).as_picos() / state.links().count() as u64;
        let next_within = Duration::from_picos(picos);
        Grant { peer, port, entropy, up_to, next_within }
    }
}

impl GrantPacer {
    fn enqueue(&mut self, peer: Peer, now: Time) {
        self.free_at = self.free_at.max(now);
        self.round_robin.push_back(peer);
    }

    fn enqueue_satisfied(&mut self, peer: Peer, now: Time) {
        self.free_at = self.free_at.max(now);
        self.satisfied.push_back(peer);
    }

    fn next_due(&self) -> Time {
        if !self.round_robin.is_empty() {
            self.free_at
        } else if !self.satisfied.is_empty() {
            self.free_at.max(self.unasked_free_at)
        } else {
            Time::NEVER
        }
    }
}

impl Grant {
    pub fn into_packet(self, cx: &Context<'_>) -> Packet {
        let stamp = u32::try_from(self.next_within.as_nanos()).unwrap_or(u32::MAX);
        let (dst, qp) = self.peer;
        let grant = super::credit_requester::control_packet(Kind::Grant, dst, qp, self.entropy, cx);
        Packet { offset: self.up_to, stamp, ..grant }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node_tests::harness::packet;

    /// Returns the scheduler of a host with two links. On each, a full grant of 4,000 bytes takes 4
    /// µs.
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
        scheduler.record_demand((NodeId(host), QpId(0)), PortId(port), 0, demand, now);
    }

    /// Issues all the remaining grants, and returns the time in µs, the host and the offset of
    /// each.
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
    fn a_reply_to_this_hosts_qp_does_not_move_the_grants_of_the_peers_qp_with_the_same_id() {
        for kind in [Kind::Ack, Kind::Nak, Kind::TrimNack] {
            let mut scheduler = receiver();
            ask(&mut scheduler, 0, (1, 0), 0, 8000);
            let reply = Packet { entropy: 7, ext: Some(Box::default()), ..packet(kind, (1, 0), 0) };
            assert!(scheduler.on_demand(PortId(1), &reply, Time::ZERO).is_none());
            let grant = scheduler.take_due(Time::ZERO).unwrap();
            assert_eq!(
                (grant.peer, grant.port, grant.entropy),
                ((reply.src, reply.qp), PortId(0), 0)
            );
        }
    }

    #[test]
    fn under_rccc_unasked_grants_wait_until_nobody_asks_and_stop_at_their_limit() {
        let mut scheduler = GrantScheduler { max_unasked: Some(Bytes(8000)), ..receiver() };
        ask(&mut scheduler, 0, (1, 0), 0, 1000);
        ask(&mut scheduler, 0, (2, 0), 0, 8000);
        let asked = [(0, 1, 1000), (1, 2, 4000), (5, 2, 8000)];
        let unasked = [(9, 1, 5000), (13, 2, 12_000), (17, 1, 9000), (21, 2, 16_000)];
        assert_eq!(drain(&mut scheduler), [&asked[..], &unasked].concat());
    }

    #[test]
    fn a_huge_unasked_credit_takes_few_grants_and_comes_no_faster() {
        let mut scheduler = GrantScheduler { max_unasked: Some(Bytes(1 << 28)), ..receiver() };
        ask(&mut scheduler, 0, (1, 0), 0, 1000);
        let grants = drain(&mut scheduler);
        assert_eq!(grants.len(), 1 + 1024);
        assert_eq!(grants.last(), Some(&((1000 + (1023 << 18)) / 1000, 1, 1000 + (1 << 28))));
    }

    #[test]
    fn a_large_unasked_grant_holds_up_a_qp_that_asks_no_longer_than_any_other_grant() {
        let mut scheduler = GrantScheduler { max_unasked: Some(Bytes(1 << 28)), ..receiver() };
        ask(&mut scheduler, 0, (1, 0), 0, 1000);
        for _ in 0..2 {
            scheduler.take_due(scheduler.next_due()).unwrap();
        }
        ask(&mut scheduler, 2, (2, 0), 0, 1000);
        assert_eq!(drain(&mut scheduler)[..2], [(5, 2, 1000), (263, 1, 1000 + (2 << 18))]);
    }

    #[test]
    fn a_qp_that_may_queue_repeatedly_gets_an_unasked_grant_for_each_demand_that_was_met() {
        for (queues_repeatedly, unasked_grants) in [(false, 1), (true, 3)] {
            let max_unasked = Some(Bytes(4000));
            let mut scheduler = GrantScheduler { max_unasked, queues_repeatedly, ..receiver() };
            for micros in 0..3 {
                ask(&mut scheduler, micros, (1, 0), 0, 1000 * (micros + 1));
                scheduler.take_due(Time::ZERO + Duration::from_micros(micros)).unwrap();
            }
            assert_eq!(drain(&mut scheduler).len(), unasked_grants);
        }
    }

    #[test]
    fn each_link_is_granted_by_itself() {
        let mut scheduler = receiver();
        ask(&mut scheduler, 0, (1, 0), 0, 4000);
        ask(&mut scheduler, 0, (2, 1), 0, 4000);
        assert_eq!(drain(&mut scheduler), [(0, 1, 4000), (0, 2, 4000)]);
    }

    #[test]
    fn the_links_of_a_slow_receiver_take_turns_and_an_idle_one_leaves_its_turns_to_the_other() {
        let intake_byte_time = Some(Rate::from_gbps(8.0).byte_time());
        let mut scheduler = GrantScheduler { intake_byte_time, ..receiver() };
        ask(&mut scheduler, 0, (1, 0), 0, 12_000);
        ask(&mut scheduler, 0, (2, 1), 0, 4000);
        let expected = [(0, 1, 4000), (4, 2, 4000), (8, 1, 8000), (12, 1, 12_000)];
        assert_eq!(drain(&mut scheduler), expected);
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

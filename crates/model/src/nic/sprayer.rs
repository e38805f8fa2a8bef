//! How a QP that sprays chooses the port and the entropy value of each packet.
//!
//! A NIC that sprays uses all its ports that lead to the receiver, with one window and one rate for
//! all of them. An entropy value names a path only within one plane, so each port has a `path_selector`
//! and a range of values of its own. Each packet takes the port on which it can start first.

use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::path_selector::PathSelector;
use super::tx_port::TxPort;
use crate::context::Context;
use crate::ids::{NodeId, PortId, Priority, QpId};
use crate::invariants::{Checked, invariant};
use crate::schemes::{AnyState, SendLimits};
use crate::units::{Duration, Rate, Time};

/// The ports and paths of one QP whose packets each have an entropy value of their own.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Sprayer {
    /// If there is only one, it stands for whichever port the QP is on.
    ports: SmallVec<[SprayedPort; 2]>,
    /// The index of the port that is first in turn, among those that are equally good.
    next: usize,
    /// Whether the QP has lost a packet without a trace, and has not yet probed its ports for that.
    pub suspects_a_port: bool,
    /// When the QP last sent probes that overtake data, and whether it has yet to act on their answers.
    pub planes_probed_at: Time,
    pub awaits_probes: bool,
    /// When the QP last sent on a port that it has since found dead.
    pub left_dead_port_at: Option<Time>,
    pub unexplained_loss: Option<Box<UnexplainedLoss>>,
}

/// A loss of which the scheme has been told, although a dead plane may have caused it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct UnexplainedLoss {
    pub found_at: Time,
    pub scheme_before: (AnyState, SendLimits),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct SprayedPort {
    port: PortId,
    selector: PathSelector,
    rate: Rate,
    /// How long a full packet takes on this port.
    turn: Duration,
    /// When the QP last sent data on this port.
    used_at: Option<Time>,
}

/// What [`Sprayer::choose_port`] judges the ports by.
struct Choice {
    dst: NodeId,
    priority: Priority,
    earliest: Time,
    patience: Duration,
    follows_acks: bool,
    now: Time,
}

impl Choice {
    /// Returns the criteria, most important first. They are packed into integers, to be compared with few
    /// branches.
    #[inline(always)]
    fn cost(&self, sprayed: &SprayedPort, tx_ports: &[TxPort]) -> (u128, u128) {
        let tx_port = &tx_ports[sprayed.port.index()];
        let queued = sprayed.turn * tx_port.waiting_qps(self.priority) as u64;
        let silent_for = tx_port.silences.silent_for(self.dst, self.patience, self.now);
        let start = (tx_port.link.free_at().max(self.now) + queued).max(self.earliest);
        let mut health = u128::from(!tx_port.link.is_usable());
        health = health << u64::BITS | u128::from(silent_for.as_picos());
        let mut wait = u128::from(tx_port.link.is_blocked(self.priority));
        wait = wait << u64::BITS | u128::from(start.elapsed().as_picos());
        let reuses = self.follows_acks && sprayed.selector.has_value_to_reuse();
        (health, wait << 1 | u128::from(!reuses))
    }
}

impl Sprayer {
    /// Returns the sprayer of a new QP to `dst` that starts on `port`, or `None` if NICs do not spray.
    pub fn new(qp: QpId, dst: NodeId, port: PortId, cx: &Context<'_>) -> Option<Self> {
        let selector = PathSelector::new(qp, cx)?;
        let ports = match cx.fabric.settings.nic.sprays_over_ports() {
            true => SmallVec::<[_; 8]>::from_iter(cx.fabric.topology.ports_towards(cx.node, dst)),
            false => SmallVec::from_slice(&[port]),
        };
        let next = ports.iter().position(|&it| it == port).unwrap_or_default();
        let links = cx.fabric.topology.ports(cx.node);
        let turn =
            |port: PortId| links[port.index()].cable.rate.byte_time().times(cx.fabric.full_span());
        let ports = ports
            .into_iter()
            .map(|port| SprayedPort {
                port,
                selector: selector.clone(),
                rate: links[port.index()].cable.rate,
                turn: turn(port),
                used_at: None,
            })
            .collect();
        Some(Self {
            ports,
            next,
            suspects_a_port: false,
            planes_probed_at: Time::ZERO,
            left_dead_port_at: None,
            unexplained_loss: None,
            awaits_probes: false,
        })
    }

    #[inline(always)]
    pub fn has_several_ports(&self) -> bool {
        self.ports.len() > 1
    }

    pub fn ports(&self) -> impl Iterator<Item = PortId> {
        self.ports.iter().map(|it| it.port)
    }

    /// Returns when the QP last sent data on `port`.
    pub fn used_at(&self, port: PortId) -> Option<Time> {
        self.ports[self.index_of(port)].used_at
    }

    /// Returns the rate of `port`.
    #[inline(always)]
    pub fn rate_of(&self, port: PortId, cx: &Context<'_>) -> Rate {
        match &self.ports[self.index_of(port)] {
            own if own.port == port => own.rate,
            _ => cx.fabric.topology.ports(cx.node)[port.index()].cable.rate,
        }
    }

    /// Returns the rate of all the QP's ports together, if it has several.
    pub fn line_rate(&self, cx: &Context<'_>) -> Option<Rate> {
        let links = cx.fabric.topology.ports(cx.node);
        let rates = self.ports().map(|port| links[port.index()].cable.rate);
        rates.reduce(|sum, rate| sum + rate).filter(|_| self.has_several_ports())
    }

    /// Returns the best port for a packet of this `priority` to `dst`, which may not start before
    /// `ready_at`. A port that `dst` has left unanswered for the time `patience` is avoided.
    ///
    /// Among ports that are free, one goes first that has an entropy value to reuse. Such a value has
    /// come back unmarked, so a congested plane loses its share, just as a congested path does.
    pub fn choose_port(
        &self,
        (dst, priority): (NodeId, Priority),
        ready_at: Time,
        patience: Duration,
        tx_ports: &[TxPort],
        cx: &Context<'_>,
    ) -> PortId {
        let earliest = if ready_at == Time::NEVER { cx.now } else { ready_at.max(cx.now) };
        // A receiver that grants credit paces the links that a QP has lately used, so those must be all.
        let follows_acks = cx.fabric.needs.granting.is_none();
        let choice = Choice { dst, priority, earliest, patience, follows_acks, now: cx.now };
        if let [a, b] = &self.ports[..] {
            let (first, other) = select_unpredictable(self.next == 0, (a, b), (b, a));
            let is_better = choice.cost(other, tx_ports) < choice.cost(first, tx_ports);
            return select_unpredictable(is_better, other.port, first.port);
        }
        let in_turn = self.ports[self.next..].iter().chain(&self.ports[..self.next]);
        in_turn.min_by_key(|it| choice.cost(it, tx_ports)).expect("a QP has a port").port
    }

    /// Returns the entropy value of a packet that leaves by `port`, if the QP's values begin at `first`.
    #[inline(never)]
    pub fn next_entropy(&mut self, port: PortId, first: u16, cx: &Context<'_>) -> u16 {
        let index = self.index_of(port);
        self.next = if index + 1 < self.ports.len() { index + 1 } else { 0 };
        let offset = (index as u32).wrapping_mul(cx.fabric.settings.nic.entropy_values);
        self.ports[index].used_at = Some(cx.now);
        self.ports[index].selector.next_entropy(first.wrapping_add(offset as u16), cx)
    }

    /// Returns the selector that must hear of a reply which has arrived on `port`. A reply stays in the
    /// plane of its packet.
    pub fn selector_of(&mut self, port: PortId) -> &mut PathSelector {
        let index = self.index_of(port);
        &mut self.ports[index].selector
    }

    pub fn selectors(&mut self) -> impl Iterator<Item = &mut PathSelector> {
        self.ports.iter_mut().map(|it| &mut it.selector)
    }

    #[inline(always)]
    fn index_of(&self, port: PortId) -> usize {
        match &self.ports[..] {
            // Which of two ports it is cannot be predicted, so that is found without a branch.
            [_, second] => usize::from(second.port == port),
            all => all.iter().position(|it| it.port == port).unwrap_or_default(),
        }
    }

    pub fn check_invariants(&self) -> Checked {
        invariant!(self.next < self.ports.len(), "has lost its turn among its ports");
        self.ports.iter().try_for_each(|it| it.selector.check_invariants())
    }
}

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
use crate::units::{Bytes, Duration, Rate, Time};

/// The ports and paths of one QP whose packets each have an entropy value of their own.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(64))]
pub(super) struct Sprayer {
    /// If there is only one, it stands for whichever port the QP is on.
    ports: SmallVec<[SprayedPort; 2]>,
    /// The index of the port that is first in turn, among those that are equally good.
    next: u16,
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
    /// How long a full packet takes on this port.
    turn: Duration,
    /// The [`Sprayer::slack`] of a full packet.
    slack: Duration,
    /// When the QP last sent data on this port, or [`Time::NEVER`].
    used_at: Time,
}

impl SprayedPort {
    /// Does as [`Choice::wait`] for a port that [is well](TxPort::is_well_for), and a QP without credit.
    #[inline(always)]
    fn wait_if_well(&self, tx_port: &TxPort, earliest: Time, now: Time) -> u64 {
        let queued = self.turn.as_picos() * tx_port.usual_qps().len() as u64;
        let start = tx_port.link.free_at().max(now).elapsed().as_picos() + queued;
        start.max(earliest.elapsed().as_picos()) * 2
            + u64::from(!self.selector.has_value_to_reuse())
    }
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
    /// Returns the criteria that count first. They are zero unless the port is down or has silences.
    fn ailments(&self, sprayed: &SprayedPort, tx_ports: &[TxPort]) -> (bool, Duration) {
        let tx_port = &tx_ports[sprayed.port.index()];
        (!tx_port.link.is_usable(), tx_port.silent_for(self.dst, self.patience, self.now))
    }

    /// Returns the other criteria. They are packed into an integer, to be compared without branches.
    #[inline(always)]
    fn wait(&self, sprayed: &SprayedPort, tx_port: &TxPort) -> u128 {
        let queued = sprayed.turn * tx_port.waiting_qps(self.priority) as u64;
        let start = (tx_port.link.free_at().max(self.now) + queued).max(self.earliest);
        let reuses = self.follows_acks & sprayed.selector.has_value_to_reuse();
        let is_blocked = u128::from(tx_port.link.is_blocked(self.priority));
        (is_blocked << u64::BITS | u128::from(start.elapsed().as_picos())) << 1
            | u128::from(!reuses)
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
        let next = ports.iter().position(|&it| it == port).unwrap_or_default() as u16;
        let links = cx.fabric.topology.ports(cx.node);
        let turn =
            |port: PortId| links[port.index()].cable.rate.byte_time().times(cx.fabric.full_span());
        let ports = ports
            .into_iter()
            .map(|port| SprayedPort {
                port,
                selector: selector.clone(),
                turn: turn(port),
                slack: Duration::ZERO,
                used_at: Time::NEVER,
            })
            .collect();
        let mut sprayer = Self {
            ports,
            next,
            suspects_a_port: false,
            planes_probed_at: Time::ZERO,
            left_dead_port_at: None,
            unexplained_loss: None,
            awaits_probes: false,
        };
        for index in 0..sprayer.ports.len() {
            let port = sprayer.ports[index].port;
            sprayer.ports[index].slack = sprayer.work_out_slack(port, cx.fabric.full_frame(), cx);
        }
        Some(sprayer)
    }

    /// Returns whether the QP neither awaits the answers to probes nor has a loss to explain.
    #[inline(always)]
    pub fn is_at_ease(&self) -> bool {
        !self.awaits_probes && self.unexplained_loss.is_none()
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
        Some(self.ports[self.index_of(port)].used_at).filter(|&at| at != Time::NEVER)
    }

    /// Returns how much longer a `frame` takes on `port` than at the rate of all the QP's ports together.
    pub fn slack(&self, port: PortId, frame: Bytes, cx: &Context<'_>) -> Duration {
        match &self.ports[self.index_of(port)] {
            own if own.port == port && frame == cx.fabric.full_frame() => own.slack,
            _ => self.work_out_slack(port, frame, cx),
        }
    }

    fn work_out_slack(&self, port: PortId, frame: Bytes, cx: &Context<'_>) -> Duration {
        let time_at = |rate: Rate| cx.fabric.settings.packet.time_on_link(frame, rate.byte_time());
        let own = cx.fabric.topology.ports(cx.node)[port.index()].cable.rate;
        self.line_rate(cx).map_or(Duration::ZERO, |all| time_at(own).saturating_sub(time_at(all)))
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
        let (later, first) = self.ports.split_at(self.next.into());
        let wait = |it: &SprayedPort| choice.wait(it, &tx_ports[it.port.index()]);
        let in_turn = first.iter().chain(later);
        let best = match tx_ports.iter().all(|it| it.link.is_usable() && !it.has_silences()) {
            true => in_turn.min_by_key(|it| wait(it)),
            false => in_turn.min_by_key(|it| (choice.ailments(it, tx_ports), wait(it))),
        };
        best.expect("a QP has a port").port
    }

    /// Does as [`Self::choose_port`] for a QP without credit, if its host has two ports and all is well with both.
    /// Which is better cannot be predicted, so that is found without a branch.
    #[inline(always)]
    pub fn choose_of_two(
        &self,
        priority: Priority,
        ready_at: Time,
        tx_ports: &[TxPort],
        now: Time,
    ) -> Option<PortId> {
        let ([a, b], [port_a, port_b]) = (&self.ports[..], tx_ports) else { return None };
        let earliest = select_unpredictable(ready_at == Time::NEVER, now, ready_at.max(now));
        if !port_a.is_well_for(priority)
            || !port_b.is_well_for(priority)
            || earliest.elapsed() > Duration::MAX_INPUT
        {
            return None;
        }
        debug_assert_eq!((a.port, b.port), (PortId(0), PortId(1)));
        let (a, b) = (a.wait_if_well(port_a, earliest, now), b.wait_if_well(port_b, earliest, now));
        // The port that is first in turn wins a tie.
        Some(PortId((b < a + u64::from(self.next)).into()))
    }

    /// Notes that a packet leaves by `port`. Returns its entropy value, if the QP's values begin at `first`, and
    /// its [`Self::slack`] if it is full.
    #[inline(always)]
    pub fn on_sent(&mut self, port: PortId, first: u16, cx: &Context<'_>) -> (u16, Duration) {
        let index = self.index_of(port);
        self.next = select_unpredictable(index + 1 < self.ports.len(), index as u16 + 1, 0);
        let offset = (index as u32).wrapping_mul(cx.fabric.settings.nic.entropy_values);
        let sprayed = &mut self.ports[index];
        sprayed.used_at = cx.now;
        (sprayed.selector.next_entropy(first.wrapping_add(offset as u16), cx), sprayed.slack)
    }

    /// Returns the selector that must hear of a reply which has arrived on `port`. A reply stays in the
    /// plane of its packet.
    #[inline(always)]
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
        invariant!(usize::from(self.next) < self.ports.len(), "has lost its turn among its ports");
        self.ports.iter().try_for_each(|it| it.selector.check_invariants())
    }
}

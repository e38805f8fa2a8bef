//! How a QP that probes (`nic.timeout_action = "probe"`) learns that its plane has failed.
//!
//! Such a QP does not take an RTO as a sign of loss, because its data may only be waiting in a queue.
//! But if its host has another plane, it should not wait long on a dead one. So halfway to each RTO it
//! sends a keepalive, which overtakes queued data. If that is still unanswered when the RTO expires,
//! the QP resends on the next plane, just as it would without probes.

use serde::{Deserialize, Serialize};

use super::{QpAttrs, QueuePair};
use crate::context::Context;
use crate::ids::PortId;
use crate::nic::tx_port::TxPort;
use crate::packet::QpProbe;
use crate::settings::TimeoutAction;
use crate::units::{Bytes, Duration, Time};

/// What a QP remembers of its latest check of its plane.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct PlaneCheck {
    checked_at: Time,
    pub is_unanswered: bool,
}

impl PlaneCheck {
    /// Returns the state of a new QP, or `None` if it does not probe or has only one plane.
    pub fn new(attrs: QpAttrs, cx: &Context<'_>) -> Option<Self> {
        let topology = &cx.fabric.topology;
        let leaf_at = |port: PortId| topology.ports(cx.node)[port.index()].peer;
        let is_wanted = cx.fabric.settings.nic.timeout_action == TimeoutAction::Probe
            && topology.uses_all_planes()
            && topology
                .ports_towards(cx.node, attrs.dst)
                .any(|port| !topology.in_one_network(leaf_at(port), leaf_at(attrs.port)));
        is_wanted.then(Self::default)
    }
}

impl QueuePair {
    /// Returns how long after a message is posted the QP's RTO timer should first fire.
    pub fn first_timer_delay(&self, cx: &Context<'_>) -> Duration {
        let timers = self.timers(cx);
        let delay = if self.plane_check.is_some() { self.check_delay(cx) } else { timers.rto };
        let until_keepalive = self.keepalive_period(cx).or(self.time_until_running_out(cx));
        let delay = until_keepalive.map_or(delay, |it| delay.min(it));
        delay.min(timers.give_up_after - self.last_try_margin(cx))
    }

    /// Sends a keepalive if a check is due. Returns when the next check is due, which is never if
    /// the RTO must be restarted first.
    pub(super) fn check_plane(&mut self, tx_port: &mut TxPort, cx: &mut Context<'_>) -> Time {
        let due_at = self.rto_started_at() + self.check_delay(cx);
        let Some(check) = &mut self.plane_check else { return Time::NEVER };
        if due_at > cx.now {
            return due_at;
        }
        if check.checked_at < due_at {
            check.checked_at = cx.now;
            check.is_unanswered = self.send_queue.in_flight() > Bytes::ZERO;
            if check.is_unanswered {
                tx_port.add_probe(self.make_probe(QpProbe::Keepalive, cx));
            }
        }
        Time::NEVER
    }

    /// Returns how long after the RTO is restarted the QP checks its plane.
    fn check_delay(&self, cx: &Context<'_>) -> Duration {
        self.rto(cx).scaled(0.5)
    }

    /// Returns whether the plane has been checked since the RTO was restarted, and has not answered.
    pub(super) fn is_plane_silent(&self) -> bool {
        let check = self.plane_check.as_ref();
        check.is_some_and(|it| it.is_unanswered && it.checked_at > self.rto_started_at())
    }
}

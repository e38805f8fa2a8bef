//! How a QP that sprays over several ports takes a port for its next packet, and finds out which of
//! its ports still lead to its receiver. journal/152 has the measurements.

use super::QueuePair;
use crate::context::Context;
use crate::ids::PortId;
use crate::nic::tx_port::TxPort;
use crate::packet::QpProbe;
use crate::random::mix;
use crate::units::{Duration, Time};

/// A port is avoided if its probe has had no answer in this many base round trips.
const ROUND_TRIPS_FOR_ANSWER: u64 = 2;
/// A QP that expects no loss probes its ports after this many base round trips without progress.
const ROUND_TRIPS_OF_STALL: u64 = 16;

impl QueuePair {
    /// Returns whether each packet of this QP may take another port of its host.
    #[inline(always)]
    pub fn has_several_ports(&self) -> bool {
        self.sprayer.as_ref().is_some_and(|it| it.has_several_ports())
    }

    /// As [`Self::next_send_time`], but also moves the QP to the best port for its next packet. The QP
    /// must not be in the queue of a port.
    #[inline(never)]
    pub fn next_send_time_and_port(
        &mut self,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) -> (Time, Time) {
        let next_check = self.check_ports_if_stalled(tx_ports, cx);
        let (ready_at, next_tick) = self.next_send_time::<true>(cx);
        self.take_best_port(ready_at, tx_ports, cx);
        (ready_at, next_tick.min(next_check))
    }

    /// Sends the probes that are due, and moves the QP to the best port for a packet that may not start
    /// before `ready_at`.
    fn take_best_port(&mut self, ready_at: Time, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        // A tail loss probe and a repeated request for credit are signs of loss too.
        let is_asking_again = self.lacks_credit()
            && self.credit_requester.as_ref().is_some_and(|it| it.next_retry() <= cx.now);
        let is_probing = self.scoreboard.as_ref().is_some_and(|it| it.is_probing());
        let Some(sprayer) = &mut self.sprayer else { return };
        let is_suspected = std::mem::take(&mut sprayer.suspects_a_port);
        let is_suspected = is_suspected || is_asking_again || is_probing;

        self.probe_ports(is_suspected, QpProbe::Path, tx_ports, cx);
        let Some(sprayer) = &self.sprayer else { return };
        let to = (self.attrs.dst, self.attrs.priority);
        self.attrs.port = sprayer.choose_port(to, ready_at, self.patience(), tx_ports, cx);
    }

    /// Finds the losses of a QP that expects none, and returns when to call this again.
    ///
    /// On a lossless priority, a packet that is late has usually only been paused, and an RTO may take
    /// seconds. So a stalled QP probes its ports at the priority of CNPs, which no data holds up. If
    /// only some are answered, the other planes are dead, and the QP resends what may have taken them.
    fn check_ports_if_stalled(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) -> Time {
        if !self.awaits_ack(cx.fabric)
            || self.scoreboard.as_ref().is_none_or(|it| it.expects_loss())
        {
            return Time::NEVER;
        }
        let patience = self.patience();
        let long_stall = self.base_rtt() * ROUND_TRIPS_OF_STALL;
        let Some(sprayer) = &mut self.sprayer else { return Time::NEVER };
        if sprayer.awaits_probes {
            let answered_by = sprayer.stall_probed_at + patience;
            if cx.now < answered_by {
                return answered_by;
            }
            sprayer.awaits_probes = false;
            self.lose_packets_of_dead_ports(tx_ports, cx);
        }
        let Some(sprayer) = &mut self.sprayer else { return Time::NEVER };
        // The wait doubles while the stall lasts.
        let since = self.last_progress_at.max(sprayer.stall_probed_at);
        let due_at = since + long_stall.max(since - self.last_progress_at);
        if cx.now < due_at {
            return due_at;
        }
        sprayer.stall_probed_at = cx.now;
        sprayer.awaits_probes = true;
        self.probe_ports(true, QpProbe::Plane, tx_ports, cx);
        cx.now + patience
    }

    /// Counts as lost all that is in flight and was sent before the QP left its dead ports, unless none
    /// of its ports is alive.
    fn lose_packets_of_dead_ports(&mut self, tx_ports: &[TxPort], cx: &Context<'_>) {
        let (dst, patience) = (self.attrs.dst, self.patience());
        let (Some(sprayer), Some(scoreboard)) = (&self.sprayer, &mut self.scoreboard) else {
            return;
        };
        let is_dead = |port: &PortId| {
            let TxPort { link, silences, .. } = &tx_ports[port.index()];
            !link.is_usable() || silences.silent_for(dst, patience, cx.now) > Duration::ZERO
        };
        let left_at = sprayer.ports().filter(is_dead).filter_map(|it| sprayer.used_at(it)).max();
        let is_any_alive = !sprayer.ports().all(|port| is_dead(&port));
        if is_any_alive && left_at.is_some_and(|at| scoreboard.lose_sent_by(at)) {
            self.signal_loss(cx);
        }
    }

    /// Sends a probe of this `kind` from each port that is silent and due for one, and from the
    /// others too if they `are_suspected`.
    fn probe_ports(
        &self,
        are_suspected: bool,
        kind: QpProbe,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) {
        for port in self.sprayer.iter().flat_map(|it| it.ports()) {
            let tx_port = &mut tx_ports[port.index()];
            if tx_port.link.is_usable()
                && tx_port.silences.take_probe(
                    self.attrs.dst,
                    are_suspected,
                    self.patience(),
                    cx.now,
                )
            {
                // Each probe takes another path, so that one broken path does not hide a whole plane.
                let mut probe = self.make_probe(kind, cx);
                probe.entropy = mix(cx.now.as_nanos() << 16 | port.index() as u64) as u16;
                tx_port.add_probe(probe);
            }
        }
    }

    /// Has the QP probe its ports when it next takes one, because a packet has vanished.
    pub(super) fn suspect_ports(&mut self) {
        if let Some(sprayer) = &mut self.sprayer {
            sprayer.suspects_a_port = true;
        }
    }

    /// Probes the ports before the QP resends after a timeout or a NAK. Otherwise the same packet could
    /// take a dead plane again, which would cost another timeout.
    pub(super) fn check_ports_before_resending(&mut self, cx: &Context<'_>) {
        if self.has_several_ports() {
            self.suspect_ports();
            let wait = self.limit_backoff(self.patience(), cx);
            self.backoff_until = self.backoff_until.max(cx.now + wait);
        }
    }

    fn patience(&self) -> Duration {
        self.base_rtt() * ROUND_TRIPS_FOR_ANSWER
    }
}

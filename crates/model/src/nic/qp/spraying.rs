//! How a QP that sprays over several ports takes a port for its next packet, and finds out which of
//! its ports still lead to its receiver. journal/152 has the measurements.

use super::QueuePair;
use crate::context::Context;
use crate::nic::tx_port::TxPort;
use crate::packet::QpProbe;
use crate::random::mix;
use crate::units::{Duration, Time};

/// A port is avoided if its probe has had no answer in this many base round trips.
const ROUND_TRIPS_FOR_ANSWER: u64 = 2;

impl QueuePair {
    /// Returns whether each packet of this QP may take another port of its host.
    #[inline(always)]
    pub fn has_several_ports(&self) -> bool {
        self.sprayer.as_ref().is_some_and(|it| it.has_several_ports())
    }

    /// Sends the probes that are due, and moves the QP to the best port for a packet that may not start
    /// before `ready_at`. The QP must not be in the queue of a port.
    #[inline(never)]
    pub fn take_best_port(
        &mut self,
        ready_at: Time,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) {
        // A tail loss probe and a repeated request for credit are signs of loss too.
        let is_asking_again = self.lacks_credit()
            && self.credit_requester.as_ref().is_some_and(|it| it.next_retry() <= cx.now);
        let is_probing = self.scoreboard.as_ref().is_some_and(|it| it.is_probing());
        let Some(sprayer) = &mut self.sprayer else { return };
        let is_suspected = std::mem::take(&mut sprayer.suspects_a_port);
        let is_suspected = is_suspected || is_asking_again || is_probing;

        let Some(sprayer) = &self.sprayer else { return };
        let (dst, patience) = (self.attrs.dst, self.patience());
        for port in sprayer.ports() {
            let tx_port = &mut tx_ports[port.index()];
            if tx_port.link.is_usable()
                && tx_port.silences.take_probe(dst, is_suspected, patience, cx.now)
            {
                // Each probe takes another path, so that one broken path does not hide a whole plane.
                let mut probe = self.make_probe(QpProbe::Path, cx);
                probe.entropy = mix(cx.now.as_nanos() << 16 | port.index() as u64) as u16;
                tx_port.add_probe(probe);
            }
        }
        let to = (dst, self.attrs.priority);
        self.attrs.port = sprayer.choose_port(to, ready_at, patience, tx_ports, cx);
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

//! Probing after an RTO, instead of resending (`nic.timeout_action = "probe"`).
//!
//! A timer cannot tell a lost packet from one that waits in a long queue, and on a lossless fabric
//! that wait grows with the number of senders. So the sender asks the receiver, with data packets
//! that have no payload, like zero-length RDMA writes. journal/054 has the measurements. There are
//! two kinds of probe:
//!
//! - A loss probe follows the QP's data through the same queues. When it arrives, everything that
//!   was sent before it has either arrived or been lost. The receiver answers with an ACK or a NAK
//!   accordingly, and only a NAK makes the sender go back.
//! - A keepalive takes the same path, but overtakes the queued data and ignores pauses. Its
//!   answer shows that the path works and the data is only waiting, so the message should not fail.
//!   Work requests have keepalives of their own, which are in `keepalive`.

use super::QueuePair;
use crate::context::Context;
use crate::nic::tx_port::TxPort;
use crate::packet::{Packet, PacketExt, QpProbe, Urgent};
use crate::schemes::CcEvent;
use crate::settings::TimeoutAction;
use crate::units::{Bytes, Duration, Time};

/// A QP sends keepalives once it has made no progress for this share of `nic.give_up_after`.
pub(super) const KEEPALIVE_AFTER: f64 = 0.125;
/// A QP resends, even though no loss has been reported, once it has made no progress for this share
/// of `nic.give_up_after`.
const RESEND_AFTER: f64 = 0.5;
/// With flowlets or spraying, a loss probe may overtake data that took another path. Its NAK then
/// counts as a loss only if the QP has made no progress for this many of the probe's round trips.
const ROUND_TRIPS_FOR_REORDERING: u64 = 4;

impl QueuePair {
    /// Sends the probes that are due when the RTO expires. Returns true if a loss probe was due, in
    /// which case the caller must not resend.
    #[cold]
    pub(super) fn send_probes(&self, tx_port: &mut TxPort, cx: &mut Context<'_>) -> bool {
        if cx.fabric.settings.nic.timeout_action != TimeoutAction::Probe
            && !self.is_losing_patience(cx)
        {
            return false;
        }
        let stalled_for = cx.now - self.stalled_since();
        let give_up_after = self.timers(cx).give_up_after;
        let is_due = stalled_for >= give_up_after.scaled(KEEPALIVE_AFTER);
        if is_due && is_waiting_bounded(cx) && !self.has_work_requests {
            tx_port.add_probe(self.make_probe(QpProbe::Keepalive, cx));
        }
        // A frozen switch holds probes as well as data. A sender that hears nothing at all must
        // therefore resend in the end, and repeated resending also makes it try another path.
        let is_probing = self.send_queue.in_flight() > Bytes::ZERO
            && stalled_for < give_up_after.scaled(RESEND_AFTER);
        if is_probing {
            tx_port.add_probe(self.make_probe(QpProbe::Loss, cx));
        }
        is_probing
    }

    /// Sends a keepalive with the last try of a QP that does not probe otherwise, if pauses may be what
    /// holds it up. They would hold up the rest of that try too.
    pub(super) fn send_last_keepalive(&self, tx_port: &mut TxPort, cx: &mut Context<'_>) {
        if cx.fabric.settings.nic.timeout_action == TimeoutAction::Resend
            && is_waiting_bounded(cx)
            && cx.is_lossless(self.attrs.priority)
        {
            tx_port.add_probe(self.make_probe(QpProbe::Keepalive, cx));
        }
    }

    /// Queues an RTT probe behind the packet that is being sent, if the scheme has asked for one.
    #[inline(always)]
    pub fn send_rtt_probe_if_asked(&mut self, tx_port: &mut TxPort, cx: &mut Context<'_>) {
        if self.rate_limiter.take_rtt_request() {
            std::hint::cold_path();
            tx_port.add_probe(self.make_probe(QpProbe::Rtt, cx));
        }
    }

    #[cold]
    pub(super) fn on_rtt_answer(&mut self, rtt: Duration, cx: &mut Context<'_>) {
        self.rate_limiter.signal(cx.now, CcEvent::Rtt(rtt), cx.fabric);
        if self.rate_limiter.is_backed_off(rtt) {
            self.record_backoff(cx);
        }
    }

    /// Returns the time from which `nic.give_up_after` is counted.
    pub(super) fn stalled_since(&self) -> Time {
        self.last_progress_at().max(self.kept_alive_at)
    }

    /// Processes the answer to a keepalive, which shows that the path works. Unless the QP is
    /// recovering from a loss or a trim, its data is only waiting in a queue, so its messages get
    /// more time. The keepalive of a work request shows more, and counts during a recovery too.
    #[cold]
    pub(super) fn on_keepalive(&mut self, answer: &Packet, cx: &mut Context<'_>) {
        if let Some(plane_check) = &mut self.plane_check {
            plane_check.is_unanswered = false;
        }
        let is_recovering = self.retry_count > 0 || self.trim_recovery.is_recovering;
        if self.has_work_requests && is_recovering && self.has_run_out_of_patience(cx) {
            return;
        }
        if self.keeps_requests_alive(cx) || (is_waiting_bounded(cx) && !is_recovering) {
            self.kept_alive_at = cx.now;
            self.report_progress(cx);
        } else if self.outwaits_congestion(cx) && answer.offset >= self.send_queue.head_offset() {
            self.kept_alive_at = cx.now;
        } else if is_waiting_bounded(cx) {
            self.extend_after_last_try(answer, cx);
        }
    }

    /// Returns whether a NAK, whose round trip took `rtt`, should make the QP go back. An ordinary
    /// NAK always should. The NAK of a loss probe should not if the QP has gone back since it sent
    /// the probe, or if the probe may merely have overtaken the data.
    #[cold]
    pub(super) fn shows_loss(&self, nak: &Packet, rtt: Duration, cx: &Context<'_>) -> bool {
        let is_stale = rtt >= cx.now - self.went_back_at;
        let may_have_overtaken = !cx.fabric.settings.has_one_path_per_qp()
            && cx.now - self.last_progress_at() < rtt * ROUND_TRIPS_FOR_REORDERING;
        nak.probe().is_none() || !(is_stale || may_have_overtaken)
    }

    /// Processes a NAK that shows no loss. It still acknowledges everything before its gap.
    #[cold]
    pub(super) fn on_harmless_nak(&mut self, nak: &Packet) {
        if let Some(scoreboard) = &mut self.scoreboard {
            scoreboard.acknowledge(nak.offset);
        }
    }

    pub(super) fn make_probe(&self, probe: QpProbe, cx: &mut Context<'_>) -> Box<Packet> {
        let urgent = if probe == QpProbe::Keepalive && self.keeps_requests_alive(cx) {
            Some(Urgent {
                watched: self.lossless_priorities_in_use(cx),
                payload_of_data: self.payload_of_data(cx),
                ..Urgent::default()
            })
        } else {
            self.attrs.is_urgent.then(Urgent::default)
        };
        let packet = Packet {
            priority: match probe {
                QpProbe::Loss | QpProbe::Path | QpProbe::NotReady | QpProbe::Rtt => {
                    self.attrs.priority
                }
                QpProbe::Keepalive | QpProbe::Plane => cx.fabric.settings.nic.cnp_priority,
            },
            ext: Some(Box::new(PacketExt { probe: Some(probe), urgent, ..PacketExt::default() })),
            ..self.data_packet(self.send_queue.snd_nxt(), cx.fabric.data_header, cx)
        };
        cx.out.packet_pool.allocate(packet, cx.fabric.needs.telemetry)
    }
}

/// Returns whether queued data is sure to move on in the end, which only the lossless watchdog
/// guarantees. Without it, keepalives could keep a deadlocked message from ever failing.
pub(super) fn is_waiting_bounded(cx: &Context<'_>) -> bool {
    let watchdog = &cx.fabric.settings.watchdog;
    watchdog.is_lossless() && !watchdog.is_passive
}

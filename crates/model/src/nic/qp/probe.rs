//! Probing after a timeout, instead of resending (`nic.timeout_action = "probe"`).
//!
//! A timer cannot tell a lost packet from one that waits in a long queue, and on a lossless fabric
//! the wait grows with the fan-in. So the sender asks, with data packets that have no payload, like
//! zero-length RDMA writes. See journal/054.
//!
//! - A loss probe follows the connection's data through the same queues. When it arrives, whatever
//!   was sent before it has either arrived or been lost. The receiver answers with an ACK or a NAK
//!   accordingly, and only a NAK makes the sender go back.
//! - A keepalive takes the same path at the priority of CNPs, and so passes the queues. Its answer
//!   shows that the data is only waiting, so that the message should not be given up.

use super::QueuePair;
use crate::context::Context;
use crate::nic::tx_port::TxPort;
use crate::packet::{Kind, Packet, PacketExt, QpProbe};
use crate::settings::{Balance, TimeoutAction, WatchdogAction};
use crate::units::{Bytes, Duration};

/// The shares of `nic.give_up_after` without progress after which a sender sends keepalives, and
/// after which it resends even though no loss has been reported.
const KEEPALIVE_AFTER: f64 = 0.125;
const RESEND_AFTER: f64 = 0.5;
/// Where a probe may overtake data on another path, a gap must have lasted for this many of the
/// probe's round trips before it counts as a loss.
const ROUND_TRIPS_FOR_REORDERING: u64 = 4;

impl QueuePair {
    /// Sends the probes that are due at a timeout. Returns whether a loss probe takes the place of
    /// resending.
    #[cold]
    pub(super) fn send_probes(&self, tx_port: &mut TxPort, cx: &mut Context<'_>) -> bool {
        let settings = &cx.fabric.settings;
        if settings.nic.timeout_action != TimeoutAction::Probe {
            return false;
        }
        let (stalled_for, give_up_after) =
            (cx.now - self.last_progress_at, settings.nic.give_up_after);
        // Only the lossless watchdog ensures that queued data moves on in the end. Without it,
        // keepalives could keep a deadlocked message alive for ever.
        if settings.watchdog.action == WatchdogAction::Lossless
            && stalled_for >= give_up_after.scaled(KEEPALIVE_AFTER)
        {
            tx_port.add_probe(self.make_probe(QpProbe::Keepalive, cx));
        }
        // A frozen switch swallows probes too. So a sender that hears nothing at all resends in
        // the end, which also makes it try another path.
        let is_probing = self.send_queue.in_flight() > Bytes::ZERO
            && stalled_for < give_up_after.scaled(RESEND_AFTER);
        if is_probing {
            tx_port.add_probe(self.make_probe(QpProbe::Loss, cx));
        }
        is_probing
    }

    /// A keepalive was answered, so the path works. Data that is not known to be lost is then
    /// waiting in a queue, which is no reason for a message to fail.
    #[cold]
    pub(super) fn on_keepalive(&mut self, cx: &mut Context<'_>) {
        if self.retry_count == 0 {
            self.last_progress_at = cx.now;
            self.report_progress(cx);
        }
    }

    /// Whether a NAK, which took `rtt`, is a reason to go back. Only that of a probe may not be.
    #[cold]
    pub(super) fn shows_loss(&self, nak: &Packet, rtt: Duration, cx: &Context<'_>) -> bool {
        let is_stale = rtt >= cx.now - self.went_back_at;
        let may_have_overtaken = cx.fabric.settings.routing.balance != Balance::Ecmp
            && cx.now - self.last_progress_at < rtt * ROUND_TRIPS_FOR_REORDERING;
        nak.probe().is_none() || !(is_stale || may_have_overtaken)
    }

    fn make_probe(&self, probe: QpProbe, cx: &mut Context<'_>) -> Box<Packet> {
        let packet = Packet {
            kind: Kind::Data,
            src: cx.node,
            dst: self.attrs.dst,
            qp: self.attrs.id,
            entropy: self.attrs.entropy,
            offset: self.send_queue.snd_nxt(),
            stamp: cx.now.as_nanos() as u32,
            frame_bytes: cx.fabric.data_header.0 as u16,
            priority: match probe {
                QpProbe::Loss => self.attrs.priority,
                QpProbe::Keepalive => cx.fabric.settings.nic.cnp_priority,
            },
            ttl: Packet::INITIAL_TTL,
            is_marked: false,
            telemetry: None,
            ext: Some(Box::new(PacketExt { probe: Some(probe), ..PacketExt::default() })),
        };
        cx.out.packet_pool.allocate(packet, cx.fabric.needs.telemetry)
    }
}

//! How a QP recovers a packet that a switch has trimmed.
//!
//! The NACK names the packet, so the QP resends just that one, as soon as its congestion window and
//! its pacer allow. If the trimmed packet or its NACK is lost too, the QP hears nothing, and finds
//! the loss as it finds any other: by later ACKs, by a tail loss probe or by its RTO.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::QueuePair;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::PortId;
use crate::packet::Packet;
use crate::schemes::{CcEvent, Trim};
use crate::units::Bytes;

/// A QP is starved if it gets a NACK when it has made no progress for this many round trips.
const STARVED_ROUND_TRIPS: u64 = 32;

/// What a QP remembers of the trims that it has met.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct TrimRecovery {
    /// Whether a packet has been trimmed since `snd_una` last advanced.
    pub is_recovering: bool,
    /// A limit on the full packets in flight, beside the scheme's, if the QP has ever been starved. It
    /// falls to one packet then and grows with each ACK, like TCP's window in slow start. Senders
    /// without a window would otherwise make far more headers than a link can carry, and each would
    /// hear of its oldest packet too seldom to get that packet through.
    window: Option<NonZeroU32>,
}

impl TrimRecovery {
    /// Notes that `snd_una` has advanced.
    #[inline(always)]
    pub fn on_progress(&mut self) {
        self.is_recovering = false;
        if let Some(window) = &mut self.window {
            *window = window.saturating_add(1);
        }
    }

    /// Returns whether so many bytes `in_flight` leave no room for another packet.
    pub fn is_window_full(&self, in_flight: Bytes, fabric: &Fabric) -> bool {
        self.window.is_some_and(|window| in_flight >= fabric.full_span() * u64::from(window.get()))
    }
}

impl QueuePair {
    /// Processes the NACK of a trimmed packet.
    ///
    /// A NACK does not count as progress. Otherwise a message whose packets are all trimmed
    /// would never end.
    #[inline(never)]
    pub(super) fn on_trim_nack(&mut self, port: PortId, nack: &Packet, cx: &mut Context<'_>) {
        self.stop_speculating();
        if nack.offset >= self.send_queue.snd_una() {
            self.note_trim(cx);
        }
        let (Some(scoreboard), Some(info)) = (&mut self.scoreboard, nack.trim_info()) else {
            return;
        };
        let Some(trimmed) = scoreboard.on_trim(cx.now, nack.offset, nack.stamp, cx.fabric) else {
            return;
        };
        // All paths share the last hop, so a trim there says nothing against this one.
        if let Some(path_selector) = self.sprayer.as_mut().map(|it| it.selector_of(port)) {
            if info.is_last_hop && !nack.is_marked {
                path_selector.on_good_path(nack.entropy);
            } else {
                path_selector.on_congested_path(nack.entropy, !info.is_last_hop);
            }
        }
        let trim = Trim {
            bytes: trimmed.span,
            in_flight: scoreboard.in_flight(),
            is_last_hop: info.is_last_hop,
            is_marked: nack.is_marked,
            rtt: nack.age(cx.now),
            is_first_in_round_trip: trimmed.is_first_in_round_trip,
        };
        self.rate_limiter.signal(cx.now, CcEvent::Trim(&trim), cx.fabric);
        if self.rate_limiter.is_backed_off(self.base_rtt()) {
            self.record_backoff(cx);
        }
    }

    /// Notes that a packet which has not been acknowledged was trimmed.
    ///
    /// Simulated clocks are exact, so a QP that resends at once can reach a full queue at the same
    /// point of that queue's cycle for ever, while other QPs take every place that comes free. A
    /// starved QP therefore waits for a random part of a round trip. It draws at most one wait in a
    /// round trip, or a stream of NACKs would keep it from ever sending.
    fn note_trim(&mut self, cx: &Context<'_>) {
        self.trim_recovery.is_recovering = true;
        let base_rtt = self.base_rtt();
        if cx.now < self.last_progress_at() + base_rtt.max(self.last_rtt()) * STARVED_ROUND_TRIPS {
            return;
        }
        // NACKs keep the RTO from expiring, so they must do what keepalives do after an RTO.
        if self.outwaits_congestion(cx) {
            self.kept_alive_at = cx.now;
        }
        self.trim_recovery.window = Some(NonZeroU32::MIN);
        if cx.now >= self.backoff_until + base_rtt {
            self.back_off_randomly(base_rtt, cx);
        }
    }

    /// Returns whether the packet at `snd_una` was trimmed and waits to be resent. The RTO times
    /// that packet, so it does not run until the packet is in flight again.
    pub(super) fn is_waiting_to_resend(&self) -> bool {
        self.scoreboard.as_ref().is_some_and(|it| it.is_oldest_trimmed())
    }
}

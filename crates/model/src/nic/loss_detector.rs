//! When selective repeat takes a packet for lost, after TCP's RACK and tail loss probe (RFC 8985).
//!
//! A packet is lost once one that left later has been acknowledged, and reordering can no longer
//! explain that. Going by time rather than by place in the stream finds lost resends too.
//! journal/007-paths.md has the rules that were tried.

use serde::{Deserialize, Serialize};

use crate::fabric::Fabric;
use crate::ids::Priority;
use crate::settings::Balance;
use crate::units::{Duration, Time};

/// Each round trip leaves this much of the reordering seen, so that one bad moment soon wears off.
const REORDERING_DECAY: f64 = 7.0 / 8.0;
/// By then the retransmission timeout has long taken over.
const MAX_DOUBLINGS: u32 = 16;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct LossDetector {
    /// If not, a missing packet is far likelier to be paused than lost.
    expects_loss: bool,
    /// Of the packets acknowledged, when the last to leave left, and its round trip.
    newest_sent_at: Time,
    newest_rtt: Duration,
    /// How much longer an overtaken packet has been seen to take.
    reordering: Duration,
    /// The present round trip ends with the ACK of a packet that left at this time or later.
    round_started_at: Time,
    /// The last time that a packet left or an ACK came.
    last_activity_at: Time,
    unanswered_probes: u32,
    /// Losses among the packets that left before this have been reported.
    reported_until: Time,
}

impl LossDetector {
    pub fn new(priority: Priority, fabric: &Fabric) -> Self {
        let (nic, lossless) = (&fabric.settings.nic, fabric.settings.priorities.lossless);
        let is_lossless =
            lossless.contains(priority) && lossless.contains(nic.ack_priority.unwrap_or(priority));
        Self {
            expects_loss: !is_lossless || fabric.has_link_loss || nic.reorder_window.is_some(),
            newest_sent_at: Time::ZERO,
            newest_rtt: Duration::ZERO,
            reordering: Duration::ZERO,
            round_started_at: Time::ZERO,
            last_activity_at: Time::ZERO,
            unanswered_probes: 0,
            reported_until: Time::ZERO,
        }
    }

    pub fn on_sent(&mut self, now: Time) {
        self.last_activity_at = now;
    }

    /// `rtt` is in whole nanoseconds, as packets carry it.
    pub fn on_ack(&mut self, now: Time, rtt: Duration) {
        (self.last_activity_at, self.unanswered_probes) = (now, 0);
        let sent_at = Time::ZERO + Duration::from_nanos(now.as_nanos() - rtt.as_nanos());
        let rtt = now - sent_at;
        if sent_at >= self.round_started_at {
            (self.round_started_at, self.reordering) =
                (now, self.reordering.scaled(REORDERING_DECAY));
        }
        if sent_at >= self.newest_sent_at {
            (self.newest_sent_at, self.newest_rtt) = (sent_at, rtt);
        } else {
            self.reordering = self.reordering.max(rtt - self.newest_rtt);
        }
    }

    /// Returns whether this loss starts a round. Schemes hear of one in each, as under go-back-N.
    pub fn on_loss(&mut self, sent_at: Time, now: Time) -> bool {
        let starts_round = sent_at >= self.reported_until;
        if starts_round {
            self.reported_until = now;
        }
        starts_round
    }

    pub fn on_probe(&mut self) {
        self.unanswered_probes += 1;
    }

    /// When a packet that is still in flight is lost, as things stand.
    pub fn lost_at(&self, sent_at: Time, fabric: &Fabric) -> Time {
        match self.reorder_window(fabric) {
            Some(window) if sent_at < self.newest_sent_at => sent_at + self.newest_rtt + window,
            _ => Time::NEVER,
        }
    }

    /// When to break a silence by resending one packet, whose ACK will show up a lost tail.
    pub fn probe_at(&self, fabric: &Fabric) -> Time {
        let Some(window) = self.reorder_window(fabric).filter(|_| self.expects_loss) else {
            return Time::NEVER;
        };
        let probe_timeout = self.newest_rtt.max(fabric.base_rtt) * 2 + window;
        self.last_activity_at + probe_timeout * (1 << self.unanswered_probes.min(MAX_DOUBLINGS))
    }

    /// How far a packet may fall behind a later one. A pause can hold one path for any time, so
    /// there is no limit where paths vary and nothing should be lost.
    fn reorder_window(&self, fabric: &Fabric) -> Option<Duration> {
        fabric.settings.nic.reorder_window.or(match fabric.settings.routing.balance {
            Balance::Ecmp => Some(Duration::ZERO),
            Balance::Flowlet | Balance::Spray => {
                self.expects_loss.then(|| fabric.base_rtt.max(self.reordering * 2))
            }
        })
    }
}

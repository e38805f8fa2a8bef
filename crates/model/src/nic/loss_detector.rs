//! Loss detection for selective repeat, modelled on TCP's RACK and tail loss probe (RFC 8985).
//!
//! A packet counts as lost once a packet that was sent after it has been acknowledged, and so much
//! time has passed that reordering cannot be the explanation. The rule compares send times and not
//! offsets, so it also detects the loss of a retransmission. journal/007-paths.md compares the
//! rules that were tried.

use serde::{Deserialize, Serialize};

use crate::fabric::Fabric;
use crate::ids::Priority;
use crate::round_trips::UnloadedPaths;
use crate::units::{Duration, Time};

/// The estimate of reordering is multiplied by this once in each round trip, so that one bad moment
/// does not delay loss detection for long.
const REORDERING_DECAY: f64 = 7.0 / 8.0;
/// How often the wait for a tail loss probe doubles while probes go unanswered.
const PROBE_DOUBLINGS: u32 = 2;
/// After those doublings, the wait grows by this factor with each probe. A full queue drops probes
/// too, and a sender learns that it has drained only from its next one. If the wait went on doubling,
/// the link could then stay idle for as long as it had been congested. With this factor it stays
/// idle for about an eighth of that time. journal/070 has the measurements.
const PROBE_BACKOFF: f64 = 9.0 / 8.0;
/// The most by which the wait for a tail loss probe is multiplied. The limit only prevents overflow,
/// because the RTO expires long before it is reached.
const MAX_PROBE_BACKOFF: f64 = 65_536.0;

/// The RACK state of one QP.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct LossDetector {
    /// How far a packet may fall behind a later one before it counts as lost.
    window: Duration,
    /// How long after `last_activity_at` a tail loss probe is due.
    probe_wait: Duration,
    /// When the QP last sent a packet or received an ACK.
    last_activity_at: Time,
    /// The send time of the most recently sent packet that has been acknowledged (RACK's
    /// `xmit_ts`).
    newest_sent_at: Time,
    /// The round-trip time of the packet that was sent at `newest_sent_at`.
    newest_rtt: Duration,
    /// The estimate of reordering: how much longer than `newest_rtt` an overtaken packet has taken.
    reordering: Duration,
    /// When the current round trip began. It ends with the ACK of a packet sent at this time or
    /// later.
    round_started_at: Time,
    base_rtt: Duration,
    /// How many tail loss probes have been sent since the last ACK.
    unanswered_probes: u32,
    /// False if the QP's data and ACKs are lossless, none of its links corrupts packets and no reorder window
    /// is set. A missing packet is then far more likely to be held by a pause than to be lost.
    expects_loss: bool,
    /// Whether `window` follows `reordering`.
    has_adaptive_window: bool,
}

impl Fabric {
    /// Returns for how long a QP under selective repeat is silent before it sends a tail loss probe, or `None` if it
    /// sends none. Its newest round trip took `rtt`, and so many probes have gone `unanswered`.
    pub fn wait_for_tail_loss_probe(
        &self,
        priority: Priority,
        paths: UnloadedPaths,
        rtt: Duration,
        unanswered: u32,
    ) -> Option<Duration> {
        let fresh = LossDetector::new(priority, paths, self)?;
        let mut detector = LossDetector { newest_rtt: rtt, unanswered_probes: unanswered, ..fresh };
        detector.renew_waits();
        let at = detector.probe_at();
        (at != Time::NEVER).then(|| at.elapsed())
    }
}

impl LossDetector {
    /// Returns `None` if the QP needs no detector. PFC can delay one path for any time, so if packets take
    /// different paths and no loss is expected, reordering is never treated as loss.
    pub fn new(priority: Priority, paths: UnloadedPaths, fabric: &Fabric) -> Option<Self> {
        let nic = &fabric.settings.nic;
        let lossless = fabric.settings.priorities.lossless;
        let is_lossless =
            lossless.contains(priority) && lossless.contains(nic.ack_priority.unwrap_or(priority));
        let expects_loss = !is_lossless || paths.has_link_loss || nic.reorder_window.is_some();
        let fixed_window =
            nic.reorder_window.or(fabric.settings.has_one_path_per_qp().then_some(Duration::ZERO));
        let mut detector = Self {
            window: fixed_window.unwrap_or_default(),
            probe_wait: Duration::from_picos(u64::MAX),
            expects_loss,
            has_adaptive_window: fixed_window.is_none(),
            base_rtt: paths.base_rtt,
            newest_sent_at: Time::ZERO,
            newest_rtt: Duration::ZERO,
            reordering: Duration::ZERO,
            round_started_at: Time::ZERO,
            last_activity_at: Time::ZERO,
            unanswered_probes: 0,
        };
        detector.renew_waits();
        (expects_loss || fixed_window.is_some()).then_some(detector)
    }

    /// Returns whether a silence or a gap is likely to mean a loss.
    pub fn expects_loss(&self) -> bool {
        self.expects_loss
    }

    pub fn on_sent(&mut self, now: Time) {
        self.last_activity_at = now;
    }

    /// Notes an ACK for a packet that was sent `rtt` ago. Packets carry their send time in whole
    /// nanoseconds, so `rtt` is a whole number of nanoseconds too.
    #[inline(always)]
    pub fn on_ack(&mut self, now: Time, rtt: Duration) {
        self.last_activity_at = now;
        self.unanswered_probes = 0;
        let sent_at = Time::ZERO + Duration::from_nanos(now.as_nanos() - rtt.as_nanos());
        let rtt = now - sent_at;
        if sent_at >= self.round_started_at {
            self.round_started_at = now;
            self.reordering = self.reordering.scaled(REORDERING_DECAY);
        }
        if sent_at >= self.newest_sent_at {
            self.newest_sent_at = sent_at;
            self.newest_rtt = rtt;
        } else {
            self.reordering = self.reordering.max(rtt - self.newest_rtt);
        }
        self.renew_waits();
    }

    /// Notes the NACK of a trimmed packet, which shows that the path still answers.
    pub fn on_nack(&mut self, now: Time) {
        self.last_activity_at = now;
        self.unanswered_probes = 0;
        self.renew_waits();
    }

    pub fn on_probe(&mut self) {
        self.unanswered_probes += 1;
        self.renew_waits();
    }

    /// Returns when an unacknowledged packet that was sent at `sent_at` will count as lost, unless
    /// an ACK changes the picture first. That is never, if no later packet has been acknowledged.
    #[inline(always)]
    pub fn lost_at(&self, sent_at: Time, fabric: &Fabric) -> Time {
        // If ACKs are coalesced, a packet that was overtaken may have arrived since without
        // causing an ACK. Only an ACK that left after the reorder window shows that it has not.
        let window_ends = sent_at + self.window;
        let may_have_arrived = (fabric.ack_interval > 1) & (self.newest_sent_at < window_ends);
        let is_overtaken = !may_have_arrived & (sent_at < self.newest_sent_at);
        if is_overtaken { window_ends + self.newest_rtt } else { Time::NEVER }
    }

    /// Returns when to send a tail loss probe. If the last packets of a burst are lost, no later
    /// ACK reveals it. After a silence the sender therefore resends one packet, whose ACK will do
    /// so.
    #[inline(always)]
    pub fn probe_at(&self) -> Time {
        self.last_activity_at + self.probe_wait
    }

    /// Works out `window` and `probe_wait`, which every packet reads, after a change to what they follow from.
    #[inline(always)]
    fn renew_waits(&mut self) {
        if self.has_adaptive_window {
            self.window = self.base_rtt.max(self.reordering * 2);
        }
        if self.expects_loss {
            let probe_timeout = self.newest_rtt.max(self.base_rtt) * 2 + self.window;
            self.probe_wait = if self.unanswered_probes <= PROBE_DOUBLINGS {
                probe_timeout * (1 << self.unanswered_probes)
            } else {
                self.wait_after_doublings(probe_timeout)
            };
        }
    }

    #[cold]
    fn wait_after_doublings(&self, probe_timeout: Duration) -> Duration {
        let growth = libm::pow(PROBE_BACKOFF, f64::from(self.unanswered_probes - PROBE_DOUBLINGS));
        probe_timeout.scaled((f64::from(1 << PROBE_DOUBLINGS) * growth).min(MAX_PROBE_BACKOFF))
    }
}

//! The readings on which adaptive routing chooses: each egress port's congestion, quantised into a
//! few bands and refreshed once in each sampling period.
//!
//! A periodic timer would keep idle switches busy, and a run could no longer skip quiet time. So
//! the first packet that needs a choice in a period takes that period's reading. A busy switch
//! therefore reads its ports at the start of each period, as hardware does.

use serde::{Deserialize, Serialize};

use super::queues::Queues;
use crate::context::Context;
use crate::ids::PortId;
use crate::port::Port;
use crate::random::Random;
use crate::units::{Bytes, Time};

/// The band of a port that has failed, which is worse than that of any port that works.
const UNUSABLE: u8 = u8::MAX;

/// The egress ports of a switch, as adaptive routing sees them.
#[derive(Clone, Copy)]
pub(super) struct EgressState<'a> {
    pub ports: &'a [Port],
    pub queues: &'a Queues,
}

impl EgressState<'_> {
    pub fn is_usable(&self, port: PortId) -> bool {
        self.ports.get(port.index()).is_some_and(|port| port.is_usable())
    }
}

/// The latest reading of every port of one switch.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct PortGrades {
    /// Each port's band, where 0 is the least congested.
    bands: Vec<u8>,
    /// The bytes that each port had sent by `read_at`.
    sent: Vec<Bytes>,
    read_at: Time,
    /// The end of the sampling period in which the reading was taken.
    expires: Time,
    /// The candidates of the last draw on this reading. Most draws of a leaf have the same ones.
    #[serde(skip)]
    candidates: Vec<PortId>,
    /// Those of `candidates` that are in the best band.
    #[serde(skip)]
    best: Vec<PortId>,
}

impl PortGrades {
    pub fn new(ports: usize) -> Self {
        Self { bands: vec![0; ports], sent: vec![Bytes::ZERO; ports], ..Self::default() }
    }

    pub fn port_count(&self) -> Option<usize> {
        (self.bands.len() == self.sent.len()).then_some(self.bands.len())
    }

    /// Whether the sampling period that includes `now` has no reading yet.
    pub fn is_stale(&self, now: Time) -> bool {
        self.expires <= now
    }

    /// Takes a new reading, unless this sampling period already has one.
    pub fn refresh(&mut self, state: EgressState<'_>, cx: &Context<'_>) {
        if !self.is_stale(cx.now) {
            return;
        }
        let routing = &cx.fabric.settings.routing;
        let (bands, load_weight) = (routing.adaptive.bands, routing.load_weight());
        let elapsed = cx.now - self.read_at.min(cx.now);
        let readings = self.bands.iter_mut().zip(&mut self.sent);
        let attachments = cx.fabric.topology.ports(cx.node);
        let ports = (0..).map(PortId).zip(state.ports).zip(attachments);
        for ((band, earlier), ((port, link), attachment)) in readings.zip(ports) {
            let queued = link.backlog.iter().map(|it| state.queues.bytes((port, it)));
            let queue = queued.sum::<Bytes>().as_f64() / routing.adaptive.full_queue.as_f64();
            let sent = link.sent_bytes();
            let recently_sent = sent.saturating_sub(std::mem::replace(earlier, sent));
            // A paused port sends little, and would otherwise look like one with room to spare.
            let load = if link.backlog.iter().any(|priority| link.is_blocked(priority)) {
                1.0
            } else {
                recently_sent.as_f64() / attachment.cable.rate.bytes_in(elapsed).max(1.0)
            };
            let congestion = load_weight * load.min(1.0) + (1.0 - load_weight) * queue.min(1.0);
            let quantised = ((congestion * f64::from(bands)) as u8).min(bands - 1);
            *band = if link.is_usable() { quantised } else { UNUSABLE };
        }
        self.candidates.clear();
        self.read_at = cx.now;
        self.expires = cx.now.next_multiple(routing.sampling_period());
    }

    /// Draws one of the `candidates` that are in the best band. There must be at least one.
    pub fn draw_best(&mut self, candidates: &[PortId], random: &mut Random) -> PortId {
        if self.candidates != candidates {
            let band = |port: &PortId| self.bands[port.index()];
            let best_band = candidates.iter().map(band).min();
            self.best.clear();
            self.best.extend(candidates.iter().filter(|port| Some(band(port)) == best_band));
            candidates.clone_into(&mut self.candidates);
        }
        self.best[random.below(self.best.len())]
    }
}

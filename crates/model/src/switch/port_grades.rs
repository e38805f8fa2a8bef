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
use crate::topology::{Attachment, EcmpGroup};
use crate::units::{Bytes, Rate, Time};

/// The band of a port that has failed, which is worse than that of any port that works.
const UNUSABLE: u8 = u8::MAX;

/// Equal-cost ports, and their group if they are one of the installed table.
pub(super) type Choice<'a> = (&'a [PortId], Option<EcmpGroup>);

/// The latest reading of every port of one switch.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct PortGrades {
    readings: Vec<Reading>,
    read_at: Time,
    /// The end of the sampling period in which the reading was taken.
    expires: Time,
    /// By the start of each group that has had a draw on this reading, how many of its ports are in the best band.
    #[serde(skip)]
    best_counts: Vec<u16>,
    /// From the start of each such group, those ports.
    #[serde(skip)]
    best: Vec<PortId>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Reading {
    rate: Rate,
    /// The bytes that the port had sent by then.
    sent: Bytes,
    /// The port's band, where 0 is the least congested.
    band: u8,
}

impl PortGrades {
    pub fn new(ports: &[Attachment]) -> Self {
        let reading =
            |port: &Attachment| Reading { rate: port.cable.rate, sent: Bytes::ZERO, band: 0 };
        Self { readings: ports.iter().map(reading).collect(), ..Self::default() }
    }

    pub fn port_count(&self) -> usize {
        self.readings.len()
    }

    pub fn prefetch(&self) {
        crate::prefetch(&self.readings[..]);
    }

    /// Whether the sampling period that includes `now` has no reading yet.
    pub fn is_stale(&self, now: Time) -> bool {
        self.expires <= now
    }

    /// Takes the reading of a new sampling period.
    #[inline(never)]
    pub fn refresh(&mut self, ports: &[Port], queues: &Queues, cx: &Context<'_>) {
        let routing = &cx.fabric.settings.routing;
        let (bands, load_weight) = (routing.adaptive.bands, routing.load_weight());
        let (elapsed, full_queue) = (cx.now - self.read_at, routing.adaptive.full_queue.as_f64());
        for ((reading, link), port) in self.readings.iter_mut().zip(ports).zip(0..) {
            let sent = link.sent_bytes();
            let recently_sent = sent.saturating_sub(std::mem::replace(&mut reading.sent, sent));
            if recently_sent == Bytes::ZERO && link.backlog.is_empty() && link.is_usable() {
                reading.band = 0;
                continue;
            }
            let (mut queued, mut is_paused) = (Bytes::ZERO, false);
            for priority in link.backlog.iter() {
                queued += queues.bytes((PortId(port), priority));
                is_paused |= link.is_blocked(priority);
            }
            let queue = queued.as_f64() / full_queue;
            // A paused port sends little, and would otherwise look like one with room to spare.
            let load = if is_paused {
                1.0
            } else {
                recently_sent.as_f64() / reading.rate.bytes_in(elapsed).max(1.0)
            };
            let congestion = load_weight * load.min(1.0) + (1.0 - load_weight) * queue.min(1.0);
            let quantised = ((congestion * f64::from(bands)) as u8).min(bands - 1);
            reading.band = if link.is_usable() { quantised } else { UNUSABLE };
        }
        self.forget_groups();
        self.read_at = cx.now;
        self.expires = cx.now.next_multiple(routing.sampling_period());
    }

    pub fn forget_groups(&mut self) {
        self.best_counts.fill(0);
    }

    /// Draws one of the candidates that are in the best band. There must be at least one.
    #[inline(always)]
    pub fn draw_best(&mut self, choice @ (_, group): Choice<'_>, random: &mut Random) -> PortId {
        let known =
            group.and_then(|it| Some((it.start, usize::from(*self.best_counts.get(it.start)?))));
        let (start, count) = known.filter(|it| it.1 > 0).unwrap_or_else(|| self.list_best(choice));
        self.best[start + random.below(count)]
    }

    /// Lists the candidates that are in the best band, and returns where that list starts and how long it is.
    /// Candidates that are no group are listed behind all groups.
    #[inline(never)]
    fn list_best(&mut self, (candidates, group): Choice<'_>) -> (usize, usize) {
        let start = group.map_or(self.best_counts.len(), |it| it.start);
        let end = start + candidates.len();
        self.best.resize(self.best.len().max(end), PortId(0));
        let band = |port: &PortId| self.readings[port.index()].band;
        let (best, best_band) = (&mut self.best[start..end], candidates.iter().map(band).min());
        let mut count = 0;
        for port in candidates {
            best[count] = *port;
            count += usize::from(Some(band(port)) == best_band);
        }
        if group.is_some() {
            self.best_counts.resize(self.best_counts.len().max(end), 0);
            self.best_counts[start] = count as u16;
        }
        (start, count)
    }
}

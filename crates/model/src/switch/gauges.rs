//! Measuring queues: peaks, samples over time, and how fast the limit was reached.

use serde::{Deserialize, Serialize};

use super::grid::{Grid, Lane};
use super::queues::Queues;
use crate::context::Context;
use crate::ids::{PortId, Priority, PrioritySet};
use crate::record::{Event, PortTotals};
use crate::units::{Bytes, Duration, Time};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Gauges {
    next_sample: Time,
    gauges: Grid<Gauge>,
    /// The queues that the next sample is to cover.
    watched: Vec<Lane>,
    filled: Vec<Option<(Time, Duration)>>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Gauge {
    /// Since the last sample.
    recent_peak: Bytes,
    /// Before it.
    earlier_peak: Bytes,
    is_watched: bool,
}

impl Gauges {
    pub fn new(ports: usize) -> Self {
        Self {
            next_sample: Time::NEVER,
            gauges: Grid::new(vec![Gauge::default(); ports]),
            watched: Vec::new(),
            filled: vec![None; ports],
        }
    }

    pub fn warm(&self, priority: Priority) {
        self.gauges.warm(priority);
    }

    pub fn next_sample(&self) -> Time {
        self.next_sample
    }

    /// Notes that a queue has grown to `depth`.
    pub fn observe(&mut self, queue: Lane, depth: Bytes, cx: &Context<'_>) {
        let settings = &cx.fabric.settings.records;
        let gauge = &mut self.gauges[queue];
        gauge.recent_peak = gauge.recent_peak.max(depth);
        if depth >= settings.queue_floor && !gauge.is_watched {
            gauge.is_watched = true;
            self.watched.push(queue);
            self.next_sample = self.next_sample.min(cx.now.next_multiple(settings.queue_interval));
        }
    }

    /// Notes that a queue of `port` has reached its limit, in a burst that began at `since`.
    pub fn observe_full(&mut self, port: PortId, since: Time, now: Time) {
        self.filled[port.index()].get_or_insert((now, now - since));
    }

    /// Writes down every watched queue, and stops watching those that have drained.
    pub fn sample(&mut self, queues: &Queues, cx: &mut Context<'_>) {
        let settings = &cx.fabric.settings.records;
        self.watched.retain(|&queue @ (port, priority)| {
            let (gauge, bytes) = (&mut self.gauges[queue], queues.bytes(queue));
            let peak = std::mem::replace(&mut gauge.recent_peak, bytes);
            gauge.earlier_peak = gauge.earlier_peak.max(peak);
            cx.record(Event::QueueSampled { port, priority, bytes, peak });
            gauge.is_watched = bytes >= settings.queue_floor && bytes > Bytes::ZERO;
            gauge.is_watched
        });
        self.next_sample =
            if self.watched.is_empty() { Time::NEVER } else { cx.now + settings.queue_interval };
    }

    /// Adds what it knows of `port` to its totals.
    pub fn complete(&self, port: PortId, totals: &mut PortTotals) {
        let gauges = PrioritySet::ALL.iter().map(|priority| &self.gauges[(port, priority)]);
        let peaks = gauges.map(|gauge| gauge.recent_peak.max(gauge.earlier_peak));
        totals.peak_queue = peaks.max().unwrap_or_default();
        totals.filled = self.filled[port.index()];
    }
}

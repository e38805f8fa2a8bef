//! Measures a switch's egress queues for the records: their peaks, their depths over time, and how
//! fast they reached their limit.

use serde::{Deserialize, Serialize};

use super::port_priority_table::{PortPriority, PortPriorityTable, QueueId};
use super::queues::Queues;
use crate::context::Context;
use crate::ids::{PortId, Priority, PrioritySet};
use crate::record::{Event, PortTotals, PriorityTotals};
use crate::units::{Bytes, Duration, Time};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct QueueMonitor {
    next_sample: Time,
    peaks: PortPriorityTable<QueuePeaks>,
    /// The queues that are at or above `records.queue_floor`, which the next sample covers.
    sampled: Vec<PortPriority>,
    /// When the present burst began at each port: the arrival of the first bit of the last packet that
    /// found the port idle. It is kept only if queues have a limit.
    busy_since: Vec<Time>,
    filled: Vec<Option<(Time, Duration)>>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct QueuePeaks {
    /// The greatest depth since the last sample.
    recent_peak: Bytes,
    /// The greatest depth before the last sample.
    earlier_peak: Bytes,
    is_sampled: bool,
}

impl QueueMonitor {
    pub fn new(ports: usize) -> Self {
        Self {
            next_sample: Time::NEVER,
            peaks: PortPriorityTable::new(vec![QueuePeaks::default(); ports]),
            sampled: Vec::new(),
            busy_since: vec![Time::ZERO; ports],
            filled: vec![None; ports],
        }
    }

    pub fn prefetch(&self, priority: Priority) {
        self.peaks.prefetch(priority);
    }

    pub fn prefetch_bursts(&self) {
        crate::prefetch(&self.busy_since[..]);
    }

    pub fn next_sample(&self) -> Time {
        self.next_sample
    }

    /// Notes that a queue has grown to `depth`.
    #[inline(always)]
    pub fn observe(&mut self, queue: QueueId, depth: Bytes, cx: &Context<'_>) {
        let settings = &cx.fabric.settings.records;
        let peaks = &mut self.peaks[queue];
        peaks.recent_peak = peaks.recent_peak.max(depth);
        if depth >= settings.queue_floor && !peaks.is_sampled {
            peaks.is_sampled = true;
            self.sampled.push(queue);
            self.next_sample = self.next_sample.min(cx.now.next_multiple(settings.queue_interval));
        }
    }

    /// Notes a packet for `port`, whose `first_bit` arrived at this time.
    #[inline(always)]
    pub fn observe_arrival(&mut self, port: PortId, first_bit: Time, begins_burst: bool) {
        let since = &mut self.busy_since[port.index()];
        *since = std::hint::select_unpredictable(begins_burst, first_bit, *since);
    }

    /// Notes that a queue of `port` has reached its limit.
    pub fn observe_full(&mut self, port: PortId, now: Time) {
        let since = self.busy_since[port.index()];
        self.filled[port.index()].get_or_insert((now, now - since));
    }

    /// Records the depth of every queue that is being sampled, and stops sampling those that have
    /// drained.
    pub fn sample(&mut self, queues: &Queues, cx: &mut Context<'_>) {
        let settings = &cx.fabric.settings.records;
        self.sampled.retain(|&queue @ (port, priority)| {
            let (peaks, bytes) = (&mut self.peaks[queue], queues.bytes(queue));
            let peak = std::mem::replace(&mut peaks.recent_peak, bytes);
            peaks.earlier_peak = peaks.earlier_peak.max(peak);
            cx.record(Event::QueueSampled { port, priority, bytes, peak });
            peaks.is_sampled = bytes >= settings.queue_floor && bytes > Bytes::ZERO;
            peaks.is_sampled
        });
        self.next_sample =
            if self.sampled.is_empty() { Time::NEVER } else { cx.now + settings.queue_interval };
    }

    /// Adds the peak depth of `port`'s queues, and when one reached its limit, to the port's
    /// totals.
    pub fn complete(&self, port: PortId, totals: &mut PortTotals) {
        for priority in PrioritySet::ALL.iter() {
            let peaks = &self.peaks[(port, priority)];
            let peak = peaks.recent_peak.max(peaks.earlier_peak);
            if peak > Bytes::ZERO {
                PriorityTotals::find_or_add(&mut totals.by_priority, priority).peak_queue = peak;
                totals.peak_queue = totals.peak_queue.max(peak);
            }
        }
        totals.filled = self.filled[port.index()];
    }
}

//! Measures a switch's egress queues for the records: their peaks, their depths over time, and how
//! fast they reached their limit.

use serde::{Deserialize, Serialize};

use super::port_priority_table::{PortPriority, PortPriorityTable, QueueId};
use super::queues::{Queue, Queues};
use crate::context::Context;
use crate::ids::{PortId, PrioritySet};
use crate::record::{Event, PortTotals, PriorityTotals};
use crate::units::{Bytes, Duration, Time};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct QueueMonitor {
    next_sample: Time,
    /// The greatest depth of each queue before its last sample.
    earlier_peaks: PortPriorityTable<Bytes>,
    /// The queues that are at or above `records.queue_floor`, which the next sample covers.
    sampled: Vec<PortPriority>,
    /// When the present burst began at each port: the arrival of the first bit of the last packet that
    /// found the port idle. It is kept only if queues have a limit.
    busy_since: Vec<Time>,
    filled: Vec<Option<(Time, Duration)>>,
}

impl QueueMonitor {
    pub fn new(ports: usize) -> Self {
        Self {
            next_sample: Time::NEVER,
            earlier_peaks: PortPriorityTable::filled(ports, Bytes::ZERO),
            sampled: Vec::new(),
            busy_since: vec![Time::ZERO; ports],
            filled: vec![None; ports],
        }
    }

    pub fn prefetch_bursts(&self) {
        crate::prefetch(&self.busy_since[..]);
    }

    pub fn next_sample(&self) -> Time {
        self.next_sample
    }

    /// Notes that a `queue` has grown, and returns whether that may have set a timer.
    #[inline(always)]
    pub fn observe(&mut self, id: QueueId, queue: &mut Queue, cx: &Context<'_>) -> bool {
        let settings = &cx.fabric.settings.records;
        queue.recent_peak = queue.recent_peak.max(queue.bytes());
        let begins = (queue.bytes() >= settings.queue_floor) & !queue.is_sampled;
        if begins {
            std::hint::cold_path();
            queue.is_sampled = true;
            self.sampled.push(id);
            self.next_sample = self.next_sample.min(cx.now.next_multiple(settings.queue_interval));
        }
        begins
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
    pub fn sample(&mut self, queues: &mut Queues, cx: &mut Context<'_>) {
        let settings = &cx.fabric.settings.records;
        self.sampled.retain(|&id @ (port, priority)| {
            let queue = queues.get_mut(id);
            let bytes = queue.bytes();
            let peak = std::mem::replace(&mut queue.recent_peak, bytes);
            self.earlier_peaks[id] = self.earlier_peaks[id].max(peak);
            cx.record(Event::QueueSampled { port, priority, bytes, peak });
            queue.is_sampled = bytes >= settings.queue_floor && bytes > Bytes::ZERO;
            queue.is_sampled
        });
        self.next_sample =
            if self.sampled.is_empty() { Time::NEVER } else { cx.now + settings.queue_interval };
    }

    /// Adds the peak depth of `port`'s queues, and when one reached its limit, to the port's
    /// totals.
    pub fn complete(&self, port: PortId, queues: &Queues, totals: &mut PortTotals) {
        for priority in PrioritySet::ALL.iter() {
            let id = (port, priority);
            let peak = queues.get(id).recent_peak.max(self.earlier_peaks[id]);
            if peak > Bytes::ZERO {
                PriorityTotals::find_or_add(&mut totals.by_priority, priority).peak_queue = peak;
                totals.peak_queue = totals.peak_queue.max(peak);
            }
        }
        totals.filled = self.filled[port.index()];
    }
}

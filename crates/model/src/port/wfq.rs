//! Weighted sharing of a link between priorities, by start-time fair queueing (Goyal et al., 1996).

use serde::{Deserialize, Serialize};

use super::by_priority::{ByPriority, Initial};
use crate::ids::{Priority, PrioritySet};
use crate::settings::Settings;
use crate::units::Bytes;

/// Chooses among the priorities that are neither strict nor urgent, in proportion to their weights.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct WfqScheduler {
    /// For each priority, its virtual finish time: the bytes that it has sent while others were
    /// waiting, divided by its weight.
    served: ByPriority<u64>,
    /// The virtual start time of the last packet that was chosen. A priority that was idle or
    /// paused starts from here, so that it gains no credit for that time.
    virtual_time: u64,
}

impl Initial for u64 {
    const INITIAL: &Self = &0;
}

impl WfqScheduler {
    /// Returns the priority in `ready` that has the earliest virtual start time.
    pub fn choose(&self, ready: PrioritySet) -> Option<Priority> {
        ready.iter().min_by_key(|&priority| self.served[priority].max(self.virtual_time))
    }

    /// Charges `priority` for a packet of so many `bytes` that it sent while others were waiting.
    /// `ready` holds the priorities that still have something to send.
    pub fn charge(
        &mut self,
        priority: Priority,
        bytes: Bytes,
        ready: PrioritySet,
        settings: &Settings,
    ) {
        let weight = |priority: Priority| u64::from(settings.priorities.weights[priority.index()]);
        let trimming = &settings.switch.trimming;
        let cost = if trimming.enabled && priority == trimming.priority {
            // Trimmed packets get a fixed share of the link, so their weight is in proportion to the
            // sum of the weights that they compete with.
            let others = ready.iter().filter(|&it| it != priority && it != Priority::ESCAPE);
            let others = others.map(weight).sum::<u64>().max(1) as f64;
            let weight = others * trimming.link_share / (1.0 - trimming.link_share);
            ((bytes.0 << 16) as f64 / weight) as u64
        } else {
            (bytes.0 << 16) / weight(priority)
        };
        let served = &mut self.served[priority];
        self.virtual_time = self.virtual_time.max(*served);
        *served = self.virtual_time + cost;
    }
}

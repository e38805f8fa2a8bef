//! Weighted sharing of a link between priorities, by start-time fair queueing (Goyal et al., 1996).

use serde::{Deserialize, Serialize};

use crate::ids::{Priority, PrioritySet};
use crate::settings::PrioritySettings;
use crate::units::Bytes;

/// Chooses among the priorities that are neither strict nor urgent, in proportion to their weights.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct WfqScheduler {
    /// For each priority, its virtual finish time: the bytes that it has sent while others were
    /// waiting, divided by its weight.
    served: [u64; Priority::COUNT],
    /// The virtual start time of the last packet that was chosen. A priority that was idle or
    /// paused starts from here, so that it gains no credit for that time.
    virtual_time: u64,
}

impl WfqScheduler {
    /// Returns the priority in `ready` that has the earliest virtual start time.
    pub fn choose(&self, ready: PrioritySet) -> Option<Priority> {
        ready.iter().min_by_key(|priority| self.served[priority.index()].max(self.virtual_time))
    }

    /// Charges `priority` for a packet of so many `bytes` that it sent while others were waiting.
    pub fn charge(&mut self, priority: Priority, bytes: Bytes, settings: &PrioritySettings) {
        let served = &mut self.served[priority.index()];
        self.virtual_time = self.virtual_time.max(*served);
        *served =
            self.virtual_time + (bytes.0 << 16) / u64::from(settings.weights[priority.index()]);
    }
}

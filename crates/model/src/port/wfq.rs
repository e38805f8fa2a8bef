//! Weighted sharing of a link between priorities, by start-time fair queueing (Goyal et al., 1996).

use serde::{Deserialize, Serialize};

use crate::ids::{Priority, PrioritySet};
use crate::settings::PrioritySettings;
use crate::units::Bytes;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct WfqScheduler {
    /// For each priority, bytes sent under contention, divided by its weight.
    served: [u64; Priority::COUNT],
    /// Where the last winner stood. One that was idle or paused catches up to here, and no more.
    virtual_time: u64,
}

impl WfqScheduler {
    pub fn choose(&self, ready: PrioritySet) -> Option<Priority> {
        ready.iter().min_by_key(|priority| self.served[priority.index()].max(self.virtual_time))
    }

    pub fn charge(&mut self, priority: Priority, bytes: Bytes, settings: &PrioritySettings) {
        let served = &mut self.served[priority.index()];
        self.virtual_time = self.virtual_time.max(*served);
        *served =
            self.virtual_time + (bytes.0 << 16) / u64::from(settings.weights[priority.index()]);
    }
}

//! Pauses at a port whose lossless priorities share one headroom.
//!
//! A link brings only so much before a pause takes effect, whichever priorities that has. So one headroom is enough for
//! all of them if they pause together. They need to only once they have used up the port's allowance, and until then
//! each pauses alone.

use super::Switch;
use crate::context::Context;
use crate::ids::PortId;

impl Switch {
    /// Pauses every lossless priority of `port`, if it has exceeded its allowance.
    #[cold]
    pub(super) fn pause_all_beyond_allowance(&mut self, port: PortId, cx: &mut Context<'_>) {
        let lossless = cx.fabric.settings.priorities.lossless;
        if self.buffer.exceeds_allowance(port, lossless) {
            lossless.iter().for_each(|it| self.pause((port, it), cx));
        }
    }

    /// Resumes each lossless priority of `port` that has drained, if the port is within its allowance.
    #[cold]
    pub(super) fn resume_all_within_allowance(&mut self, port: PortId, cx: &mut Context<'_>) {
        let lossless = cx.fabric.settings.priorities.lossless;
        for priority in lossless.iter() {
            if self.ports[port.index()].is_pausing(priority) {
                let is_held = self.buffer.exceeds_allowance(port, lossless);
                self.resume_unless_held((port, priority), is_held, cx);
            }
        }
    }
}

//! Asks for the memory of the nodes whose turns are next. It changes nothing but speed.

use fabric_model::packet::Arrival;
use fabric_model::{Node, prefetch};

use super::Scheduler;

/// So many nodes fit in a core's cache, and need no warming.
const FEW_NODES: usize = 200;

/// All that a NIC usually has in a window.
const USUAL_ARRIVALS: usize = 12;

impl Scheduler<'_> {
    /// Starts loading what the `coming` hosts will need. The nearer its turn, the more of a host's
    /// pointers have been followed.
    #[inline(always)]
    pub(super) fn prefetch_hosts(&self, coming: &[usize]) {
        if self.slots.len() > FEW_NODES {
            for step in 0..Node::PREFETCH_STEPS {
                if let Some(&index) = coming.get(Node::PREFETCH_STEPS - 1 - step) {
                    self.slots[index].node.prefetch(step);
                }
            }
            prefetch(self.first_arrivals(coming.get(3)));
            self.first_arrivals(coming.get(1)).iter().for_each(Arrival::prefetch);
        }
        if self.fabric.needs.telemetry {
            self.first_arrivals(coming.first()).iter().for_each(Arrival::prefetch_echoed_int);
        }
    }

    /// The same for the switch that is about to run, and the one after it.
    #[inline(always)]
    pub(super) fn prefetch_switches(&self, coming: &[usize]) {
        if self.slots.len() > FEW_NODES {
            self.slots[coming[0]].node.prefetch_for(self.inboxes[coming[0]].len());
            prefetch(self.first_arrivals(coming.get(2)));
            self.first_arrivals(coming.get(1)).iter().for_each(Arrival::prefetch);
        }
    }

    #[inline(always)]
    fn first_arrivals(&self, index: Option<&usize>) -> &[Arrival] {
        let inbox = index.map_or(&[][..], |&index| &self.inboxes[index]);
        &inbox[..inbox.len().min(USUAL_ARRIVALS)]
    }
}

//! Prefetches the state and the arrivals of the nodes that are about to run. This affects only
//! speed.

use fabric_model::packet::Arrival;
use fabric_model::{Node, prefetch};

use super::Scheduler;

/// A partition with at most this many nodes fits in a core's cache, so their state needs no
/// prefetching.
const FEW_NODES: usize = 200;

/// At most this many arrivals of a node are prefetched. A NIC rarely has more in one window.
const USUAL_ARRIVALS: usize = 20;

impl Scheduler<'_> {
    /// Prefetches for the `coming` hosts, which are in the order in which they will run.
    ///
    /// A pointer can be followed only once the memory that holds it has been loaded. The
    /// prefetching is therefore pipelined: the sooner a host runs, the deeper the level of its
    /// state that is requested.
    #[inline(always)]
    pub(super) fn prefetch_hosts(&self, coming: &[usize]) {
        if self.slots.len() > FEW_NODES {
            if let Some(&index) = coming.get(Node::PREFETCH_STEPS + 1) {
                prefetch(&self.slots[index]);
                prefetch(&self.inboxes[index]);
            }
            // The steps are written out, because the compiler does not unroll a loop over them.
            const { assert!(Node::PREFETCH_STEPS == 4) };
            self.prefetch_host(coming.get(3), 0);
            self.prefetch_host(coming.get(2), 1);
            self.prefetch_host(coming.get(1), 2);
            self.prefetch_host(coming.first(), 3);
            prefetch(self.first_arrivals(coming.get(3)));
            self.first_arrivals(coming.get(1)).iter().for_each(Arrival::prefetch);
            if let Some(index) = coming.first() {
                self.slots[*index].node.prefetch_for_arrivals(self.first_arrivals(Some(index)));
            }
        }
    }

    #[inline(always)]
    fn prefetch_host(&self, index: Option<&usize>, step: usize) {
        if let Some(&index) = index {
            self.slots[index].node.prefetch(step);
        }
    }

    /// Prefetches for the `coming` switches: the state of the first, which is about to run, and the
    /// arrivals of the next two.
    #[inline(always)]
    pub(super) fn prefetch_switches(&self, coming: &[usize]) {
        if self.slots.len() > FEW_NODES {
            self.slots[coming[0]].node.prefetch_for(self.inboxes[coming[0]].len());
            if let Some(&next) = coming.get(1) {
                self.slots[next].node.prefetch_for(0);
            }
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

//! Prefetches the state and the packets of the nodes that are about to run.

use std::ops::Range;

use fabric_model::inboxes::InboxEntry;
use fabric_model::units::Time;
use fabric_model::{Node, prefetch};

use super::{NodeSlot, Scheduler};

/// At most this many nodes fit in a core's cache.
pub(crate) const MAX_CACHED_NODES: usize = 200;

/// At most this many entries of an inbox are prefetched. The hardware picks up a longer sequence.
const USUAL_ENTRIES: usize = 64;

/// The prefetching of a host begins this many hosts before it runs.
pub(super) const HOSTS_AHEAD: usize = Node::PREFETCH_STEPS + 1;

impl Scheduler<'_> {
    /// Begins to prefetch the host at the position `newest` of those that are `due`, and goes on with
    /// the ones before it. They will run through this `window`. It also sorts their inboxes, because
    /// only that tells which packets come first.
    ///
    /// A pointer can be followed only once the memory that holds it has been loaded. The
    /// prefetching is therefore pipelined: the sooner a host runs, the deeper the level of its
    /// state that is requested.
    #[inline(always)]
    pub(super) fn prefetch_hosts(
        &mut self,
        due: &[usize],
        newest: usize,
        window @ (_, end): (Time, Time),
    ) {
        let host = |age: usize| due.get(newest.wrapping_sub(age)).copied();
        if let Some(index) = host(2) {
            self.sorter.sort(&mut self.outbox.inboxes[index].entries, window);
        }
        self.prefetch_packets(host(2), 0, window);
        self.prefetch_packets(host(4), 1, window);
        if self.is_cached {
            return;
        }
        if let Some(index) = host(0) {
            prefetch(&self.slots[index]);
            prefetch(self.first_entries(index));
        }
        // The steps are written out, because the compiler does not unroll a loop over them.
        const { assert!(Node::PREFETCH_STEPS == 6 && Node::PACKET_STEPS == 4) };
        self.prefetch_host(host(1), 0, end);
        self.prefetch_host(host(2), 1, end);
        self.prefetch_host(host(3), 2, end);
        self.prefetch_host(host(4), 3, end);
        self.prefetch_host(host(5), 4, end);
        self.prefetch_host(host(6), 5, end);
        self.prefetch_packets(host(5), 2, window);
        self.prefetch_packets(host(6), 3, window);
    }

    #[inline(always)]
    fn prefetch_packets(&self, index: Option<usize>, step: usize, window: (Time, Time)) {
        if let Some(index) = index
            && let inbox @ [_, ..] = &self.outbox.inboxes[index].entries[..]
        {
            self.slots[index].node.prefetch_for_packets(step, inbox, window);
        }
    }

    #[inline(always)]
    fn prefetch_host(&self, index: Option<usize>, step: usize, end: Time) {
        if let Some(index) = index {
            let NodeSlot { node, heap, .. } = &self.slots[index];
            if !heap.is_empty() {
                heap.prefetch(step);
            }
            // An arrival that is no packet needs all that any timer could.
            node.prefetch(step, if heap.is_empty() { end } else { Time::NEVER });
        }
    }

    /// Prefetches for the `coming` switches: the state of the first, which is about to run, and the
    /// inbox of the next.
    #[inline(always)]
    pub(super) fn prefetch_switches(&self, coming: &[usize]) {
        let inbox = &self.outbox.inboxes[coming[0]].entries;
        Node::prefetch_packets(inbox);
        if !self.is_cached {
            self.slots[coming[0]].node.prefetch_for(inbox.len());
            if let Some(&next) = coming.get(1) {
                self.slots[next].node.prefetch_for(0);
                prefetch(self.first_entries(next));
            }
        }
    }

    /// Prefetches the places in the inboxes of these `hosts` at which their leaves will put packets.
    pub(super) fn prefetch_inboxes(&self, hosts: Range<usize>) {
        if !self.is_cached && hosts.len() <= MAX_CACHED_NODES {
            for index in hosts {
                let entries = &self.outbox.inboxes[index].entries;
                fabric_model::prefetch_start(&entries[entries.len()..]);
            }
        }
    }

    #[inline(always)]
    fn first_entries(&self, index: usize) -> &[InboxEntry] {
        let entries = &self.outbox.inboxes[index].entries;
        &entries[..entries.len().min(USUAL_ENTRIES)]
    }
}

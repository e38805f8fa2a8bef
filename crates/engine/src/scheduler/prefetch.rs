//! Prefetches the state and the packets of the nodes that are about to run.

use std::ops::Range;

use fabric_model::inboxes::InboxEntry;
use fabric_model::units::Time;
use fabric_model::{ComingRun, Forecast, Node, prefetch};

use super::{NodeSlot, Scheduler};

/// At most this many nodes surely fit in a core's cache. Prefetching costs under a tenth if they do, and gains a
/// fifth if they do not.
pub(crate) const MAX_CACHED_NODES: usize = 48;

/// The inboxes of a group of hosts are prefetched only if it has at most this many.
const MAX_PREFETCHED_INBOXES: usize = 200;

/// At most this many entries of an inbox are prefetched. The hardware picks up a longer sequence.
const USUAL_ENTRIES: usize = 48;

/// The prefetching of a host begins this many hosts before it runs.
pub(super) const HOSTS_AHEAD: usize = Node::PREFETCH_STEPS + 1;

/// The forecast of each host that is being prefetched, by its position among the due ones.
pub(super) type Forecasts = [Forecast; 8];

impl Scheduler<'_> {
    /// Begins to prefetch the host at the position `newest` of those that are `due`, and goes on with
    /// the ones before it. They will run through this `window`. It also sorts their inboxes, because
    /// only that tells which packets come first.
    ///
    /// A pointer can be followed only once the memory that holds it has been loaded. The
    /// prefetching is therefore pipelined: the sooner a host runs, the deeper the level of its
    /// state that is requested.
    #[inline(always)]
    pub(super) fn prefetch_hosts(&mut self, due: &[usize], newest: usize, window: (Time, Time)) {
        let host = |age: usize| due.get(newest.wrapping_sub(age)).copied();
        if let Some(index) = host(2) {
            self.scratch.sorter.sort(&mut self.outbox.inboxes[index].entries, window);
        }
        if self.is_cached {
            if let Some(index) = host(2) {
                self.first_entries(index).iter().for_each(InboxEntry::prefetch);
            }
            if let Some(index) = host(4).filter(|_| self.fabric.needs.telemetry) {
                Node::prefetch_echoed_int(self.first_entries(index));
            }
            return;
        }
        if let Some(index) = host(0) {
            prefetch(&self.slots[index]);
            prefetch(self.first_entries(index));
        }
        // The steps are written out, because the compiler does not unroll a loop over them.
        const { assert!(Node::PREFETCH_STEPS == 6) };
        self.prefetch_host::<0>(due, newest, window);
        self.prefetch_host::<1>(due, newest, window);
        self.prefetch_host::<2>(due, newest, window);
        self.prefetch_host::<3>(due, newest, window);
        self.prefetch_host::<4>(due, newest, window);
        self.prefetch_host::<5>(due, newest, window);
    }

    #[inline(always)]
    fn prefetch_host<const STEP: usize>(
        &mut self,
        due: &[usize],
        newest: usize,
        window: (Time, Time),
    ) {
        let position = newest.wrapping_sub(STEP + 1);
        if let Some(&index) = due.get(position) {
            let NodeSlot { node, heap, .. } = &self.slots[index];
            let inbox = &self.outbox.inboxes[index].entries;
            if !heap.is_empty() && matches!(STEP, 0 | 2) {
                heap.prefetch(STEP);
            }
            let run = ComingRun { inbox, window, has_other_arrivals: !heap.is_empty() };
            let forecasts = &mut self.scratch.forecasts;
            node.prefetch(STEP, run, &mut forecasts[position % forecasts.len()], self.fabric);
        }
    }

    /// Prefetches for the `coming` switches, of which the first is about to run.
    #[inline(always)]
    pub(super) fn prefetch_switches(&self, coming: &[usize]) {
        if let Some(&next) = coming.get(1) {
            self.slots[next].node.prefetch_switch();
            fabric_model::prefetch_start(&self.outbox.inboxes[next].entries);
        }
        if let Some(&later) = coming.get(2) {
            prefetch(&self.slots[later]);
        }
    }

    /// Prefetches the places in the inboxes of these `hosts` at which their leaves will put packets.
    pub(super) fn prefetch_inboxes(&self, hosts: Range<usize>) {
        if !self.is_cached && hosts.len() <= MAX_PREFETCHED_INBOXES {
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

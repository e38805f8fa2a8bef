//! Runs the nodes of one tier through one time window, and delivers what they send.

use std::ops::Range;

use fabric_model::inboxes::InboxEntry;
use fabric_model::packet::Arrival;
use fabric_model::units::{Duration, Time};

use super::prefetch::HOSTS_AHEAD;
use super::{NodeSlot, Scheduler};
use crate::heartbeat::beat;
use crate::lookahead::HOST_LP;
use crate::violation::{Violation, catching_panics};

/// A host's window can be as short as a look at the clock, so only one in this many is followed by
/// a heartbeat.
const HOSTS_PER_HEARTBEAT: usize = 32;

/// With fewer hosts in a window, there is no work behind which their prefetches could hide.
const MIN_PREFETCHED_HOSTS: usize = 4;

/// The whole inbox is scanned in every window, and a long cable can hold thousands of packets. So if more
/// than this many are left after a window, the distant ones are moved out.
const MAX_LEFT_OVER: usize = 1024;
/// A packet that is due within this many windows is not distant.
const NEAR_FUTURE_WINDOWS: u64 = 16;

impl Scheduler<'_> {
    /// Runs the nodes of `lp` at these `indices` through a window, from `start` until just before `end`.
    pub(super) fn run_nodes(&mut self, lp: usize, indices: &Range<usize>, window: (Time, Time)) {
        let mut due = std::mem::take(&mut self.due_indices);
        loop {
            self.outbox.inboxes.list_due(indices, window.1, &mut due);
            if due.is_empty() {
                break;
            }
            let outcome = catching_panics(|| {
                match lp {
                    HOST_LP => self.run_hosts(&due, window),
                    _ => self.run_switches(&due, window),
                }
                Ok(())
            });
            let Err(problem) = outcome else { break };
            // The nodes that have run are no longer due, so the window can simply be begun again.
            self.fail(self.running, problem);
            self.dispatch_arrivals();
            self.dispatch_events(window.0);
        }
        self.outbox.inboxes.refresh(indices, window.1);
        self.due_indices = due;
    }

    #[inline(never)]
    fn run_switches(&mut self, due: &[usize], window: (Time, Time)) {
        for (position, &index) in due.iter().enumerate() {
            self.prefetch_switches(&due[position..]);
            self.run_node::<false>(index, window, window.1);
            beat(self.heartbeat);
        }
    }

    /// The hosts of a scale-up domain can reach each other sooner than the window ends. They therefore
    /// take turns, in parts of the window that are as long as the domain's latency. One domain is
    /// finished before the next is begun, so that its hosts are loaded into the cache only once.
    #[inline(never)]
    fn run_hosts(&mut self, due: &[usize], window @ (start, end): (Time, Time)) {
        let latency = self.fabric.topology.scale_up().map_or(Duration::ZERO, |it| it.latency);
        let is_prefetched = due.len() >= MIN_PREFETCHED_HOSTS;
        if is_prefetched {
            (0..HOSTS_AHEAD).for_each(|newest| self.prefetch_hosts(due, newest, window));
        } else {
            due.iter().for_each(|&it| {
                self.scratch.sorter.sort(&mut self.outbox.inboxes[it].entries, window)
            });
        }
        for (position, &index) in due.iter().enumerate() {
            if is_prefetched {
                self.prefetch_hosts(due, position + HOSTS_AHEAD, window);
            }
            let domain =
                self.domains.get(index).map_or(0..0, |it| it.start as usize..it.end as usize);
            let until = if domain.is_empty() { end } else { end.min(start + latency) };
            if self.outbox.inboxes[index].next_event < until {
                self.run_node::<true>(index, window, until);
            }
            if until < end && due.get(position + 1).is_none_or(|next| !domain.contains(next)) {
                self.finish_domain(domain, window, latency);
            }
            beat(self.heartbeat.filter(|_| position % HOSTS_PER_HEARTBEAT == 0));
        }
    }

    /// Runs the hosts of a `domain`, whose inboxes are sorted, through the rest of a window.
    #[inline(never)]
    fn finish_domain(&mut self, domain: Range<usize>, window: (Time, Time), latency: Duration) {
        loop {
            let events = domain.clone().map(|index| self.outbox.inboxes[index].next_event);
            let first = events.fold(Time::NEVER, Time::min);
            if first >= window.1 {
                return;
            }
            let until = window.1.min(first + latency);
            for index in domain.clone() {
                if self.outbox.inboxes[index].next_event < until {
                    self.run_node::<true>(index, window, until);
                }
            }
            beat(self.heartbeat);
        }
    }

    /// Runs the node at `index` until just before `until`. The inbox of a host must be sorted for the window.
    #[inline(always)]
    fn run_node<const IS_HOST: bool>(
        &mut self,
        index: usize,
        (start, end): (Time, Time),
        until: Time,
    ) {
        self.running = index;
        let NodeSlot { node, heap, events, is_unchanged, has_failed } = &mut self.slots[index];
        let inbox = &mut self.outbox.inboxes[index];
        let first_event = std::mem::replace(&mut inbox.next_event, Time::NEVER);
        let mut entries = std::mem::take(&mut inbox.entries);
        if *is_unchanged {
            if *has_failed {
                return *heap = Default::default();
            }
            *is_unchanged = false;
            self.changed.push(index);
        }
        let is_late = first_event < start && first_event < node.next_timer();
        assert!(!is_late, "an arrival came too late for its window");

        let mut handled = entries.len();
        let others = std::iter::from_fn(|| heap.pop_before(until)).inspect(|_| handled += 1);
        let (fabric, out) = (self.fabric, &mut self.outbox);
        let next = if IS_HOST {
            let timer = node.advance_host(fabric, &mut entries, others, until, out);
            timer.min(earliest(&entries, (start, end)))
        } else {
            node.advance_switch(
                fabric,
                &mut entries,
                others,
                (start, until),
                &mut self.scratch.switches,
                out,
            )
        };
        *events = events.saturating_add((1 + handled - entries.len()) as u32);

        if entries.len() > MAX_LEFT_OVER {
            let cutoff = end + (end - start) * NEAR_FUTURE_WINDOWS;
            let distant = entries.extract_if(.., |entry| entry.at(start) >= cutoff);
            distant.for_each(|entry| heap.push(entry.into_arrival(start)));
        }
        let inbox = self.outbox.inboxes.schedule(index, next.min(heap.next_time()));
        let sent_to_itself = std::mem::replace(&mut inbox.entries, entries);
        assert!(sent_to_itself.capacity() == 0, "no link joins a node to itself");
        if !self.outbox.arrivals.is_empty() {
            self.dispatch_arrivals();
        }
        if self.outbox.events.as_ref().is_some_and(|it| !it.is_empty()) {
            self.dispatch_events(until);
        }
    }

    /// Delivers what the nodes have sent and the inboxes have not taken.
    #[inline(never)]
    fn dispatch_arrivals(&mut self) {
        while let Some(arrival) = self.outbox.arrivals.pop() {
            self.put_in_heap(arrival);
        }
    }

    /// Adds `arrival` to the heap of its node, or to the exports.
    #[inline]
    pub(super) fn put_in_heap(&mut self, arrival: Arrival) {
        let number = self.outbox.inboxes.number_of(arrival.node);
        self.outbox.inboxes.schedule(number, arrival.at);
        match self.slots.get_mut(number) {
            Some(slot) => slot.heap.push(arrival),
            None => self.exported_arrivals.push(arrival),
        }
    }

    /// Marks the node at `index` as failed, and keeps the violation for the next report.
    #[cold]
    pub(super) fn fail(&mut self, index: usize, problem: String) {
        let slot = &mut self.slots[index];
        // `run_node` tests `has_failed` only if this flag is set, which saves a branch in most
        // windows.
        slot.is_unchanged = true;
        if !std::mem::replace(&mut slot.has_failed, true) {
            let violation = Violation { node: slot.node.id(), problem };
            Violation::keep_least(&mut self.violation, Some(Box::new(violation)));
        }
    }
}

/// Returns the time of the earliest of the `entries`, which are sorted for this window.
#[inline(always)]
fn earliest(entries: &[InboxEntry], (start, end): (Time, Time)) -> Time {
    let mut earliest = Time::NEVER;
    for entry in entries {
        earliest = earliest.min(entry.at(start));
        if earliest < end {
            break;
        }
    }
    earliest
}

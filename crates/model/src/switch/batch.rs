//! How a switch takes the packets of a time window: it routes them all, and then forwards them in order.
//!
//! Routing is a long chain of loads, and whether a packet must then wait is unpredictable. In one loop the CPU
//! would start that chain afresh after every wrong guess. A loop that only routes has no such branch.

use super::Switch;
use super::express::{PREFETCH_AHEAD, Stop, prefetch_telemetry};
use super::path_log::Notes;
use crate::context::Context;
use crate::descriptor::Descriptor;
use crate::ids::{PortId, Priority};
use crate::inboxes::{InboxEntry, Key, Origin, Sorter};
use crate::prefetch::{prefetch, prefetch_item};
use crate::settings::{Balance, Hash};
use crate::topology::Route;
use crate::units::Time;

/// At most this many entries of an inbox are prefetched. The hardware picks up a longer sequence.
const PREFETCHED_ENTRIES: usize = 512;

/// The space in which a switch orders and routes the packets of a window. Switches that run in turn should share one,
/// which then stays in the cache.
#[derive(Debug, Default)]
pub struct SwitchScratch {
    sorter: Sorter,
    routes: Vec<Route>,
    notes: Notes,
}

impl SwitchScratch {
    /// See [`Sorter::remove_due`].
    #[inline(always)]
    pub(crate) fn remove_due(&self, inbox: &mut Vec<InboxEntry>, origin: Origin) -> Time {
        self.sorter.remove_due(inbox, origin)
    }
}

/// The packets that reach a switch in one window.
pub(crate) struct Batch<'a> {
    pub(super) entries: &'a mut [InboxEntry],
    /// Their keys in order, and the route of each.
    pub(super) keys: &'a [Key],
    pub(super) routes: &'a mut [Route],
    /// The position of the first that the switch has yet to handle.
    pub(super) next: usize,
    pub(super) origin: Origin,
    pub(super) notes: &'a mut Notes,
    /// The revision of the forwarding table that gave the routes.
    revision: u64,
}

impl Batch<'_> {
    pub fn origin(&self) -> Origin {
        self.origin
    }

    /// Returns the time of the next packet, if it is below `end_rank`.
    #[inline(always)]
    pub fn next_time(&self, end_rank: u64) -> Option<Time> {
        self.keys.get(self.next).filter(|key| key.is_below(end_rank)).map(|key| key.at(self.origin))
    }

    /// Removes the next packet, and returns it with its port.
    #[inline(always)]
    pub fn take_next(&mut self) -> (PortId, Descriptor) {
        let key = self.keys[self.next];
        self.next += 1;
        (key.port(), self.entries[key.index()].take_descriptor())
    }
}

impl Switch {
    /// Orders and routes the `entries` that are due in a `window`, and starts loading what they will need into the cache.
    ///
    /// The prefetches are spread over the steps, so that each step hides the wait for the next one's data.
    #[inline(always)]
    pub fn prepare<'a>(
        &self,
        entries: &'a mut [InboxEntry],
        window: (Time, Time),
        SwitchScratch { sorter, routes, notes }: &'a mut SwitchScratch,
        cx: &Context<'_>,
    ) -> Batch<'a> {
        prefetch(&entries[..entries.len().min(PREFETCHED_ENTRIES)]);
        self.router.prefetch_for(entries.len());
        let is_busy = entries.len() > self.ports.len() / 4;
        if is_busy && self.has_telemetry {
            self.transmitter.ecn_and_int.prefetch_rates();
        }
        if is_busy && self.has_queue_limit {
            self.queue_monitor.prefetch_bursts();
        }
        if !entries.is_empty() && self.load_balancer.is_reading_due(window.1) {
            prefetch(&self.ports[..]);
            self.load_balancer.prefetch_readings();
        }
        let (keys, origin) = sorter.order(entries, window);
        if routes.len() < keys.len() {
            routes.resize(keys.len(), Route::UNKNOWN);
        }
        let (routes, routing) = (&mut routes[..keys.len()], &cx.fabric.settings.routing);
        let first = |count| keys.iter().take(count).map(|key| &entries[key.index()]);
        let waiting = || self.schedule.waiting().map(|port| (port, self.recent_priority));
        waiting().for_each(|queue| prefetch(self.queues.get(queue)));
        if self.has_telemetry {
            first(2 * PREFETCH_AHEAD).for_each(InboxEntry::prefetch_data);
        }
        match (routing.balance, routing.hash) {
            _ if keys.is_empty() => {}
            (Balance::Ecmp, Hash::Seeded) => self.look_up::<true>(entries, keys, routes, cx),
            _ => self.look_up::<false>(entries, keys, routes, cx),
        }
        waiting().for_each(|queue| self.queues.get(queue).prefetch_ends());
        if self.has_telemetry {
            first(PREFETCH_AHEAD).for_each(InboxEntry::prefetch_telemetry);
        }
        Batch { entries, keys, routes, next: 0, origin, notes, revision: self.router.revision() }
    }

    /// Fills in the `routes`. If the switch `HASHES`, the flow alone decides among equal-cost ports.
    #[inline(never)]
    fn look_up<const HASHES: bool>(
        &self,
        entries: &[InboxEntry],
        keys: &[Key],
        routes: &mut [Route],
        cx: &Context<'_>,
    ) {
        let table = self.router.installed().table(&cx.fabric.topology);
        let (hash_key, ports) = (self.load_balancer.hash_key(), &self.ports[..]);
        for (key, route) in keys.iter().zip(routes) {
            let header = entries[key.index()].header();
            let flow = header.flow();
            *route = match HASHES {
                true => table.hashed_route(flow.dst(), flow.seeded_hash(hash_key)),
                false => table.open_route(flow.dst()),
            };
            prefetch_item(ports, key.port().index());
            prefetch_item(ports, route.index_to_prefetch());
            if header.priority() != self.recent_priority {
                self.prefetch_counters(header.priority(), key.port(), *route);
            }
        }
    }

    /// Starts loading the counters of a `priority` that is probably not the usual one of a packet's ports.
    #[cold]
    #[inline(never)]
    fn prefetch_counters(&self, priority: Priority, ingress: PortId, route: Route) {
        for port in [ingress, route.port().unwrap_or(ingress)] {
            self.ports[port.index()].prefetch_counters(priority);
        }
    }

    /// Starts loading what the general path will need for a packet that comes some way after the next of a `batch`.
    #[inline(always)]
    fn prefetch_coming(&self, batch: &Batch<'_>, cx: &Context<'_>) {
        let position = batch.next + PREFETCH_AHEAD;
        let Some(key) = batch.keys.get(position) else { return };
        self.buffer.prefetch_pg((key.port(), self.recent_priority));
        if let Some(egress) = batch.routes[position].port() {
            prefetch(self.queues.get((egress, self.recent_priority)));
            self.ports[egress.index()].prefetch_peers_inbox(cx);
        }
        if self.has_telemetry {
            prefetch_telemetry(batch.entries, batch.keys, batch.next);
        }
    }

    /// Handles the packets of a `batch` that are below `end_rank`, and the timers before the last of them.
    #[inline(never)]
    pub fn receive_below(&mut self, batch: &mut Batch<'_>, end_rank: u64, cx: &mut Context<'_>) {
        while let Some(at) = batch.next_time(end_rank) {
            let timer = self.run_timers(at, cx);
            cx.move_to(at);
            if batch.revision != self.router.revision() {
                batch.revision = self.router.revision();
                batch.routes.fill(Route::UNKNOWN);
            }
            let (key, route) = (batch.keys[batch.next], batch.routes[batch.next]);
            let header = batch.entries[key.index()].header();
            if self.schedule.is_timed()
                || !header.is_ordinary(header.priority())
                || !self.ports[key.port().index()].is_plain_for(header.class())
            {
                self.prefetch_coming(batch, cx);
                let (ingress, packet) = batch.take_next();
                self.forward(ingress, packet, route, cx);
                continue;
            }
            // A timer fires after the arrivals of its instant.
            let end_rank = end_rank.min(batch.origin.first_rank_after(timer));
            match self.forward_express(header.priority(), batch, end_rank, cx) {
                Stop::Accepted(packet) => {
                    let (key, route) = (batch.keys[batch.next - 1], batch.routes[batch.next - 1]);
                    self.forward_accepted::<false>(key.port(), packet, route, cx);
                }
                Stop::AtPeak(pg) => self.keep_peaks_exact(pg, cx),
                Stop::Done => {}
            }
        }
    }
}

//! The express path, which takes the packets to which nothing notable happens.
//!
//! Nearly every packet has a switch's usual priority, passes between two [plain](Port::is_plain_for) ports, and
//! either leaves at once or waits well within the buffer's limits. An [`Express`] borrows what such packets need, and
//! has the settings at hand, so that its loops test little and look nothing up twice. It stops at the first packet
//! that is not so, and the general path in `arrivals.rs` takes it.
//!
//! So a new feature belongs in the general path. It must only make the express path decline the packets that it
//! concerns: by their class, by a port that is not plain, or by a test in [`Express::forward`].
//! `journal/1100-a-switch-that-forwards-descriptors.md` has the measurements.

use super::Switch;
use super::batch::Batch;
use super::buffer::{Admission, BufferLane};
use super::departures::Transmitter;
use super::load_balancer::LoadBalancer;
use super::path_log::{Notes, PathLog, Visit};
use super::port_priority_table::PgId;
use super::queue_monitor::QueueMonitor;
use super::queues::{Queue, QueuedPacket};
use super::router::Router;
use super::schedule::{Group, Schedule};
use super::tracked_table::Listing;
use super::trimming::Trimmer;
use crate::context::Context;
use crate::descriptor::{Class, Descriptor, Header};
use crate::ids::{PortId, Priority};
use crate::inboxes::{InboxEntry, Key};
use crate::port::Port;
use crate::prefetch::prefetch_item;
use crate::settings::Cells;
use crate::topology::Route;
use crate::units::{Bytes, Time};

/// What a packet needs is prefetched when so many are still before it. A packet with telemetry is loaded at twice that.
pub(super) const PREFETCH_AHEAD: usize = 6;

/// Why the express path has stopped.
pub(super) enum Stop {
    /// It has finished with every packet that it took.
    Done,
    /// It has accepted the last packet at its ingress port, but cannot forward it.
    Accepted(Descriptor),
    /// It has queued the last packet, which may have set a peak of this PG or of the buffer.
    AtPeak(PgId),
}

/// What the packets of one priority need of a switch whose wakes are lazy, besides its ports and queues.
/// The priority is `LOSSLESS` or not, and the switch `STAMPS` telemetry or not.
struct Express<'a, 'cx, const LOSSLESS: bool, const STAMPS: bool> {
    priority: Priority,
    class: Class,
    gap: Bytes,
    cells: Cells,
    max_plain_depth: Bytes,
    has_queue_limit: bool,
    listing: Listing<'a>,
    buffer: BufferLane<'a>,
    schedule: &'a mut Schedule,
    transmitter: &'a mut Transmitter,
    monitor: &'a mut QueueMonitor,
    path_log: Option<&'a mut PathLog>,
    trimmer: Option<&'a Trimmer>,
    router: &'a Router,
    balancer: &'a mut LoadBalancer,
    cx: &'a mut Context<'cx>,
}

/// The ports, and their queues of the express path's priority.
struct Rows<'a> {
    ports: &'a mut [Port],
    queues: &'a mut [Queue],
}

/// Calls a method of a switch with the parameters of [`Express`] that fit a priority.
macro_rules! call_for_priority {
    ($switch:ident.$method:ident($priority:ident, $($argument:expr),*; $cx:ident)) => {
        match ($cx.is_lossless($priority), $switch.has_telemetry) {
            (true, false) => $switch.$method::<true, false>($priority, $($argument),*, $cx),
            (true, true) => $switch.$method::<true, true>($priority, $($argument),*, $cx),
            (false, false) => $switch.$method::<false, false>($priority, $($argument),*, $cx),
            (false, true) => $switch.$method::<false, true>($priority, $($argument),*, $cx),
        }
    };
}

impl Switch {
    /// Forwards packets from the front of a `batch` for as long as they are ordinary ones of this `priority`, and are
    /// below `end_rank`. The wakes must be lazy, and no timer may be due before any of them.
    #[inline(always)]
    pub(super) fn forward_express(
        &mut self,
        priority: Priority,
        batch: &mut Batch<'_>,
        end_rank: u64,
        cx: &mut Context<'_>,
    ) -> Stop {
        self.recent_priority = priority;
        call_for_priority!(self.forward_ordinary(priority, batch, end_rank; cx))
    }

    /// Has the ports that are `due` send all that they should have before `until`. Returns those that it must leave to
    /// the general path.
    #[inline(always)]
    pub(super) fn catch_up_express(
        &mut self,
        due: Group,
        until: Time,
        cx: &mut Context<'_>,
    ) -> Group {
        let priority = self.recent_priority;
        call_for_priority!(self.catch_up_ordinary(priority, due, until; cx))
    }

    #[inline(never)]
    fn forward_ordinary<const LOSSLESS: bool, const STAMPS: bool>(
        &mut self,
        priority: Priority,
        batch: &mut Batch<'_>,
        end_rank: u64,
        cx: &mut Context<'_>,
    ) -> Stop {
        let (mut express, mut rows) = Express::<LOSSLESS, STAMPS>::of(self, priority, cx);
        let (entries, keys, origin) = (&mut *batch.entries, batch.keys, batch.origin);
        let (routes, notes, mut next) =
            (&mut batch.routes[..keys.len()], &mut *batch.notes, batch.next);
        let mut stop = Stop::Done;
        while let Some(&key) = keys.get(next).filter(|key| key.is_below(end_rank)) {
            if STAMPS {
                prefetch_telemetry(entries, keys, next);
            }
            if let Some(key) = keys.get(next + PREFETCH_AHEAD) {
                express.prefetch(&rows, key.port(), routes[next + PREFETCH_AHEAD]);
            }
            let (entry, ingress) = (&mut entries[key.index()], key.port());
            let link = &mut rows.ports[ingress.index()];
            if !entry.header().is_ordinary(priority) || !link.is_plain_for(express.class) {
                break;
            }
            link.count_plain_arrival(express.on_wire(entry.header()));
            let route = &mut routes[next];
            next += 1;
            express.cx.now = key.at(origin);
            if let Err(reason) = express.forward(&mut rows, ingress, (entry, route), notes) {
                stop = reason;
                break;
            }
        }
        express.path_log.into_iter().for_each(|log| log.take_notes(notes));
        batch.next = next;
        stop
    }

    #[inline(never)]
    fn catch_up_ordinary<const LOSSLESS: bool, const STAMPS: bool>(
        &mut self,
        priority: Priority,
        mut due: Group,
        until: Time,
        cx: &mut Context<'_>,
    ) -> Group {
        let (mut express, Rows { ports, queues }) =
            Express::<LOSSLESS, STAMPS>::of(self, priority, cx);
        for port in due {
            let (link, queue) = (&mut ports[port.index()], &mut queues[port.index()]);
            if express.can_drain(link, queue) {
                express.send_before(until, (port, link), queue);
                express.schedule.note_next(&mut due, port, link.wake_time(), until);
            }
        }
        due
    }
}

impl<'a, 'cx, const LOSSLESS: bool, const STAMPS: bool> Express<'a, 'cx, LOSSLESS, STAMPS> {
    #[inline(always)]
    fn of(
        switch: &'a mut Switch,
        priority: Priority,
        cx: &'a mut Context<'cx>,
    ) -> (Self, Rows<'a>) {
        let (settings, ports) = (cx.fabric.switch_settings(cx.node), &mut switch.ports[..]);
        let (queues, listing) = switch.queues.row(priority, ports.len());
        let express = Self {
            priority,
            class: Class::ordinary(priority),
            gap: cx.fabric.settings.packet.gap,
            cells: switch.cells,
            max_plain_depth: switch.max_plain_depth,
            has_queue_limit: switch.has_queue_limit,
            listing,
            buffer: switch.buffer.lane(priority, ports.len(), settings),
            schedule: &mut switch.schedule,
            transmitter: &mut switch.transmitter,
            monitor: &mut switch.queue_monitor,
            path_log: switch.path_log.as_deref_mut(),
            trimmer: switch.trimmer.as_deref().filter(|_| switch.fast_cnp.is_none()),
            router: &switch.router,
            balancer: &mut switch.load_balancer,
            cx,
        };
        (express, Rows { ports, queues })
    }

    /// Starts loading what a packet from `ingress` on this `route` will need, besides its ports.
    #[inline(always)]
    fn prefetch(&self, rows: &Rows<'_>, ingress: PortId, route: Route) {
        if LOSSLESS {
            self.buffer.prefetch_pg(ingress);
        }
        prefetch_item(rows.queues, route.index_to_prefetch());
        if let Some(link) = rows.ports.get(route.index_to_prefetch()) {
            link.prefetch_peers_inbox(self.cx);
        }
    }

    /// Forwards the packet of an `entry` that `ingress` has accepted now.
    #[inline(always)]
    fn forward(
        &mut self,
        Rows { ports, queues }: &mut Rows<'_>,
        ingress: PortId,
        (entry, route): (&mut InboxEntry, &mut Route),
        notes: &mut Notes,
    ) -> Result<(), Stop> {
        let Some(egress) = route.port().or_else(|| self.balance(entry.header(), route, ports))
        else {
            return decline(entry);
        };
        let (link, queue) = (&mut ports[egress.index()], &mut queues[egress.index()]);
        if !link.is_plain_for(self.class) {
            return decline(entry);
        }
        if link.wake_time() < self.cx.now {
            if !self.can_drain(link, queue) {
                return decline(entry);
            }
            self.send_before(self.cx.now, (egress, link), queue);
        }
        let (now, header) = (self.cx.now, entry.header());
        if link.is_idle_unpredictably(now) {
            let begins_burst = self.has_queue_limit && link.begins_burst(now);
            self.log(header, (ingress, egress), (link, Bytes::ZERO), notes);
            self.send(entry.take_forwarded(), (egress, link), Bytes::ZERO, now);
            if self.has_queue_limit {
                let first_bit = now - ports[ingress.index()].plain_time_for(self.on_wire(header));
                self.monitor.observe_arrival(egress, first_bit, begins_burst);
            }
            return Ok(());
        }
        let (depth, size) = (queue.bytes(), self.cells.taken_by(header));
        let admission = self.admit(header, (ingress, egress), depth, size);
        if admission == Admission::Refused {
            return decline(entry);
        }
        let queued = QueuedPacket {
            packet: entry.take_forwarded(),
            ingress,
            charged_to: self.priority,
            is_expedited: false,
        };
        let has_set_timer = self.queue(queued, size, (egress, link), queue);
        self.log(header, (ingress, egress), (link, depth), notes);
        if admission == Admission::AtPeak
            && !(self.schedule.first_lazy() < now && self.buffer.add_candidate(ingress, now))
        {
            return Err(Stop::AtPeak((ingress, self.priority)));
        }
        if has_set_timer { Err(Stop::Done) } else { Ok(()) }
    }

    /// Chooses among the ports of a `route`, unless that needs a new reading. The route keeps the choice.
    #[inline(always)]
    fn balance(&mut self, packet: Header, route: &mut Route, ports: &[Port]) -> Option<PortId> {
        let group = route.group().filter(|_| !self.balancer.is_reading_due(self.cx.now))?;
        let candidates = self.router.installed().ports_in(group);
        let port = self.balancer.pick(packet, (candidates, Some(group)), ports, self.cx);
        route.decide(port);
        Some(port)
    }

    /// Charges a packet of this `size` to the buffer, if that and its queue of this `depth` clearly have room.
    #[inline(always)]
    fn admit(
        &mut self,
        header: Header,
        (ingress, egress): (PortId, PortId),
        depth: Bytes,
        size: Bytes,
    ) -> Admission {
        let limit = match self.trimmer {
            Some(trimmer) if !LOSSLESS => {
                trimmer.max_depth(self.priority, header.is_data(), egress)
            }
            _ => self.max_plain_depth,
        };
        if depth.0 + size.0 > limit.0 {
            Admission::Refused
        } else if LOSSLESS {
            self.buffer.admit_below_threshold(ingress, size)
        } else {
            self.buffer.admit_lossy(egress, depth, size)
        }
    }

    /// Queues a packet that has been admitted, and returns whether that may have set a timer.
    #[inline(always)]
    fn queue(
        &mut self,
        queued: QueuedPacket,
        size: Bytes,
        (egress, link): (PortId, &mut Port),
        queue: &mut Queue,
    ) -> bool {
        self.listing.list(egress, queue);
        queue.push(queued, size);
        link.backlog.insert(self.priority);
        self.schedule.wake_lazily(egress, link);
        self.monitor.observe((egress, self.priority), queue, self.cx)
    }

    /// Whether a port has only ordinary packets of this priority to send.
    #[inline(always)]
    fn can_drain(&self, link: &Port, queue: &Queue) -> bool {
        link.is_plain_for(self.class) && link.has_only(self.priority) && queue.is_plain()
    }

    /// Has a port that [can drain](Self::can_drain) send what is due before `until`, which is at least one packet.
    #[inline(always)]
    fn send_before(&mut self, until: Time, (port, link): (PortId, &mut Port), queue: &mut Queue) {
        loop {
            self.send_head(port, link, queue);
            if link.wake_time() >= until {
                break;
            }
        }
    }

    /// Sends the packet at the head of a `queue`, as of the time at which its port became free.
    #[inline(always)]
    fn send_head(&mut self, port: PortId, link: &mut Port, queue: &mut Queue) {
        let (at, QueuedPacket { packet, ingress, .. }) = (link.free_at(), queue.take_head());
        let size = self.cells.taken_by(packet.header);
        let depth = queue.shrink(size);
        if STAMPS {
            queue.prefetch_for_stamps();
        }
        link.set_sole_backlog(self.priority, depth > Bytes::ZERO);
        self.send(packet, (port, link), depth, at);
        if LOSSLESS {
            self.buffer.release_shared(ingress, size, at);
        } else {
            self.buffer.release_lossy(port, size, at);
        }
    }

    /// Starts sending a packet `at` this time. `depth` is what it leaves behind in its queue.
    #[inline(always)]
    fn send(
        &mut self,
        mut packet: Descriptor,
        (port, link): (PortId, &mut Port),
        depth: Bytes,
        at: Time,
    ) {
        self.transmitter.prepare(&mut packet, (port, link), (depth, at), STAMPS, self.cx);
        let on_wire = self.on_wire(packet.header);
        link.send_plain(packet, on_wire, at, self.cx);
    }

    /// Logs the path of a packet that finds this `depth` in its queue at `link`, if the switch logs such packets.
    #[inline(always)]
    fn log(
        &mut self,
        header: Header,
        ports: (PortId, PortId),
        (link, depth): (&Port, Bytes),
        notes: &mut Notes,
    ) {
        let bytes = self.on_wire(header);
        if let Some(log) = &mut self.path_log
            && log.wants((ports.1, self.priority), depth, header.is_data())
        {
            let (connection, wait) = (header.connection(), link.plain_time_for(depth));
            log.note(Visit { connection, ports, wait, bytes }, notes, self.cx);
        }
    }

    #[inline(always)]
    fn on_wire(&self, header: Header) -> Bytes {
        Bytes(header.frame().0 + self.gap.0)
    }
}

/// Leaves the packet of an `entry`, which has been accepted, to the general path.
#[inline(always)]
fn decline(entry: &mut InboxEntry) -> Result<(), Stop> {
    std::hint::cold_path();
    Err(Stop::Accepted(entry.take_forwarded()))
}

/// Prefetches the telemetry of the packets that come some way after the `next`, in two steps.
#[inline(always)]
pub(super) fn prefetch_telemetry(entries: &[InboxEntry], keys: &[Key], next: usize) {
    if let Some(later) = keys.get(next + 2 * PREFETCH_AHEAD) {
        entries[later.index()].prefetch_data();
    }
    if let Some(sooner) = keys.get(next + PREFETCH_AHEAD) {
        entries[sooner.index()].prefetch_telemetry();
    }
}

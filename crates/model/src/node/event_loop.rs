//! The event loop of one node, which merges the packets in its inbox, its other arrivals and its timers.
//! A host's packets and timers are in `host_loop`.

use super::host_loop::run_host;
use super::{AnyDevice, Node};
use crate::context::{Context, Outbox};
use crate::device::{Device, Timers};
use crate::fabric::Fabric;
use crate::ids::PortId;
use crate::inboxes::InboxEntry;
use crate::ingress_filter::IngressFilter;
use crate::packet::{Arrival, Frame};
use crate::switch::Switch;
use crate::units::Time;

/// What a packet needs of the node is prefetched this many packets ahead, and the packet itself twice as many.
const PREFETCH_DISTANCE: usize = 6;

/// The part of an inbox that a node has yet to handle.
pub(super) struct Cursor<'a> {
    pub entries: &'a mut [InboxEntry],
    pub base: Time,
    /// Only the entries below this rank are due.
    pub end_rank: u64,
    /// Only the timers before this time are due.
    pub until: Time,
}

impl Node {
    /// Simulates this node up to, but not including, the time `until`.
    ///
    /// `arrivals` must be everything that reaches the node before `until`, sorted by time and then
    /// by port. What the node sends and records is appended to `out`.
    pub fn advance(
        &mut self,
        fabric: &Fabric,
        arrivals: impl Iterator<Item = Arrival>,
        until: Time,
        out: &mut Outbox,
    ) {
        self.advance_with_inbox(fabric, &mut Vec::new(), arrivals, until, out);
    }

    /// Does as [`Self::advance`], for a node that also has an `inbox` from [`Outbox::inboxes`], and returns
    /// [`Self::next_timer`]. The entries that are due must come first, in order. They are removed.
    #[inline(always)]
    pub fn advance_with_inbox(
        &mut self,
        fabric: &Fabric,
        inbox: &mut Vec<InboxEntry>,
        arrivals: impl Iterator<Item = Arrival>,
        until: Time,
        out: &mut Outbox,
    ) -> Time {
        let base = out.inboxes.base();
        let cx = &mut Context { fabric, node: self.id, now: Time::ZERO, out };
        let cursor = &mut Cursor { entries: inbox, base, end_rank: 0, until };
        for arrival in arrivals {
            self.run_through(cursor, arrival, cx);
        }
        cursor.end_rank = InboxEntry::first_rank_at(until, base);
        cursor.until = until;
        let mut next_timer = self.run(cursor, cx);
        if let AnyDevice::Switch(switch) = &mut self.device {
            switch.end_window(until, cx);
            next_timer = switch.next_event();
        }
        let left = cursor.entries.len();
        // The entries are empty, and forgetting them saves checking that.
        inbox.drain(..inbox.len() - left).for_each(std::mem::forget);
        next_timer
    }

    /// Starts loading the first packets of an `inbox` into the CPU cache.
    #[inline(always)]
    pub fn prefetch_packets(inbox: &[InboxEntry]) {
        inbox.iter().take(PREFETCH_DISTANCE * 2).for_each(InboxEntry::prefetch);
    }

    /// Handles all that comes before `arrival`, and then `arrival` itself.
    #[inline(never)]
    fn run_through(&mut self, cursor: &mut Cursor<'_>, arrival: Arrival, cx: &mut Context<'_>) {
        cursor.end_rank = InboxEntry::rank_of(&arrival, cursor.base);
        cursor.until = arrival.at;
        self.build(cx.fabric);
        self.run(cursor, cx);
        let (Arrival { at, port, frame, .. }, filter) = (arrival, self.filter.as_deref_mut());
        cx.move_to(at);
        match &mut self.device {
            AnyDevice::Host(host) => filter_and_receive(&mut **host, filter, port, frame, cx),
            AnyDevice::Switch(switch) => filter_and_receive(&mut **switch, filter, port, frame, cx),
            AnyDevice::Idle => unreachable!("the node has been built"),
        };
    }

    /// Handles the packets and timers that are due, and returns the time of the next timer.
    #[inline(always)]
    fn run(&mut self, cursor: &mut Cursor<'_>, cx: &mut Context<'_>) -> Time {
        loop {
            let filter = self.filter.as_deref_mut();
            match &mut self.device {
                AnyDevice::Host(host) => return run_host(host, filter, cursor, cx),
                AnyDevice::Switch(switch) => return run_switch(switch, filter, cursor, cx),
                AnyDevice::Idle if cursor.entries.is_empty() => return Time::NEVER,
                AnyDevice::Idle => self.build(cx.fabric),
            }
        }
    }
}

// This is not generic, so it is compiled in this crate, where all that it calls can be inlined.
#[inline(never)]
fn run_switch(
    switch: &mut Switch,
    filter: Option<&mut IngressFilter>,
    cursor: &mut Cursor<'_>,
    cx: &mut Context<'_>,
) -> Time {
    if filter.is_none() {
        let count = cursor.entries.partition_point(|it| it.rank(cursor.base) < cursor.end_rank);
        let due = cursor.entries.split_off_mut(..count).unwrap_or_default();
        switch.receive_all(due, cursor.base, cx);
    }
    run(switch, filter, cursor, cx)
}

#[inline(always)]
fn run(
    device: &mut impl Device,
    mut filter: Option<&mut IngressFilter>,
    cursor: &mut Cursor<'_>,
    cx: &mut Context<'_>,
) -> Time {
    let mut entries = std::mem::take(&mut cursor.entries);
    let mut timer = device.next_timer();
    loop {
        let next = entries.first().filter(|it| it.rank(cursor.base) < cursor.end_rank);
        let next = next.map(|entry| entry.at(cursor.base));
        while timer < next.unwrap_or(cursor.until) {
            cx.move_to(timer);
            device.on_timer(cx);
            timer = device.next_timer();
        }
        let Some(at) = next else { break };
        if let Some(coming) = entries.get(PREFETCH_DISTANCE).and_then(InboxEntry::packet) {
            device.prefetch_for_packet(coming);
            entries.get(PREFETCH_DISTANCE * 2).map(InboxEntry::prefetch);
        }
        let entry = entries.split_off_first_mut().expect("an entry is due");
        let (port, packet) = (entry.port(), entry.take_packet());
        cx.move_to(at);
        let timers = match filter.as_deref_mut() {
            None => device.receive_packet(port, packet, cx),
            filter => filter_and_receive(device, filter, port, Frame::Packet(packet), cx),
        };
        if timers == Timers::MayHaveChanged {
            timer = device.next_timer();
        }
    }
    cursor.entries = entries;
    timer
}

/// The slow path, for frames that are in no inbox and for all frames of a node that has a filter.
#[inline(never)]
pub(super) fn filter_and_receive(
    device: &mut impl Device,
    filter: Option<&mut IngressFilter>,
    port: PortId,
    frame: Frame,
    cx: &mut Context<'_>,
) -> Timers {
    let arrival = Arrival { at: cx.now, node: cx.node, port, frame };
    if !filter.is_some_and(|it| it.should_drop(&arrival, cx)) {
        device.receive(port, arrival.frame, cx);
    }
    Timers::MayHaveChanged
}

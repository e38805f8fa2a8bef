//! How an engine runs one node through a time window. The loops themselves are in `host_loop` and `switch_loop`.

use super::host_loop::run_host;
use super::switch_loop::run_switch;
use super::{AnyDevice, Node};
use crate::context::{Context, Outbox};
use crate::device::Device;
use crate::fabric::Fabric;
use crate::ids::PortId;
use crate::inboxes::InboxEntry;
use crate::ingress_filter::IngressFilter;
use crate::packet::{Arrival, Frame};
use crate::switch::SwitchScratch;
use crate::units::Time;

/// The part of an inbox that a host has yet to handle.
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
        let mut arrivals = arrivals.peekable();
        if fabric.topology.is_host(self.id) {
            self.advance_host(fabric, &mut Vec::new(), arrivals, until, out);
        } else if arrivals.peek().is_some() || !matches!(self.device, AnyDevice::Idle) {
            self.advance_switch(
                fabric,
                &mut Vec::new(),
                arrivals,
                (Time::ZERO, until),
                &mut SwitchScratch::default(),
                out,
            );
        }
    }

    /// Does as [`Self::advance`], for a switch that also has an `inbox` from [`Outbox::inboxes`]. The entries that
    /// are due in the `window` are removed. Returns the time of the switch's next timer or entry.
    #[inline(always)]
    pub fn advance_switch(
        &mut self,
        fabric: &Fabric,
        inbox: &mut Vec<InboxEntry>,
        mut arrivals: impl Iterator<Item = Arrival>,
        window: (Time, Time),
        scratch: &mut SwitchScratch,
        out: &mut Outbox,
    ) -> Time {
        self.build(fabric);
        let AnyDevice::Switch(switch) = &mut self.device else { panic!("it is a host") };
        let cx = &mut Context { fabric, node: self.id, now: Time::ZERO, out };
        run_switch(switch, self.filter.as_deref_mut(), inbox, &mut arrivals, window, scratch, cx)
    }

    /// Does as [`Self::advance`], for a host that also has an `inbox` from [`Outbox::inboxes`], and returns
    /// [`Self::next_timer`]. The entries that are due must come first, in order. They are removed.
    #[inline(always)]
    pub fn advance_host(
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
        let next_timer = self.run(cursor, cx);
        let left = cursor.entries.len();
        // The entries are empty, and forgetting them saves checking that.
        inbox.drain(..inbox.len() - left).for_each(std::mem::forget);
        next_timer
    }

    /// Has a host handle all that comes before `arrival`, and then `arrival` itself.
    #[inline(never)]
    fn run_through(&mut self, cursor: &mut Cursor<'_>, arrival: Arrival, cx: &mut Context<'_>) {
        cursor.end_rank = InboxEntry::rank_of(&arrival, cursor.base);
        cursor.until = arrival.at;
        self.build(cx.fabric);
        self.run(cursor, cx);
        let (Arrival { at, port, frame, .. }, filter) = (arrival, self.filter.as_deref_mut());
        cx.move_to(at);
        let AnyDevice::Host(host) = &mut self.device else { unreachable!("it has run as a host") };
        filter_and_receive(&mut **host, filter, port, frame, cx);
    }

    /// Has a host handle the packets and timers that are due, and returns the time of the next timer.
    #[inline(always)]
    fn run(&mut self, cursor: &mut Cursor<'_>, cx: &mut Context<'_>) -> Time {
        loop {
            let filter = self.filter.as_deref_mut();
            match &mut self.device {
                AnyDevice::Host(host) => return run_host(host, filter, cursor, cx),
                AnyDevice::Switch(_) => panic!("it is a switch"),
                AnyDevice::Idle if cursor.entries.is_empty() => return Time::NEVER,
                AnyDevice::Idle => self.build(cx.fabric),
            }
        }
    }
}

/// The slow path, for frames that are in no inbox and for all frames of a node that has a filter.
#[inline(never)]
pub(super) fn filter_and_receive(
    device: &mut impl Device,
    filter: Option<&mut IngressFilter>,
    port: PortId,
    frame: Frame,
    cx: &mut Context<'_>,
) {
    let arrival = Arrival { at: cx.now, node: cx.node, port, frame };
    if !filter.is_some_and(|it| it.should_drop(&arrival, cx)) {
        device.receive(port, arrival.frame, cx);
    }
}

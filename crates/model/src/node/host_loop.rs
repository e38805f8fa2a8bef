//! The event loop of a host, and the prefetching of what its packets need.
//! `journal/1031-prefetching-in-batches.md` and `journal/1032-a-nic-that-sends-in-one-loop.md` have the
//! measurements.

use super::event_loop::{Cursor, filter_and_receive};
use super::{AnyDevice, Node};
use crate::context::Context;
use crate::device::{Device, Timers};
use crate::host::Host;
use crate::inboxes::InboxEntry;
use crate::ingress_filter::IngressFilter;
use crate::packet::Frame;
use crate::units::Time;

/// Packets are prefetched in batches of this many. A cold line costs a walk of the page tables, and only
/// the walks of prefetches that follow each other closely overlap.
const BATCH: usize = 64;

impl Node {
    /// The number of steps that [`Self::prefetch_for_packets`] has.
    pub const PACKET_STEPS: usize = 4;

    /// Starts loading the first packets of a host's `inbox`, which is sorted for this window, into the CPU
    /// cache in `step` 0. Each further step follows the pointers that the one before has loaded. It does
    /// nothing for a switch.
    #[inline(always)]
    pub fn prefetch_for_packets(
        &self,
        step: usize,
        inbox: &[InboxEntry],
        (start, end): (Time, Time),
    ) {
        if let AnyDevice::Host(host) = &self.device {
            // The event loop goes on from here, whenever a multiple of `BATCH` entries is left.
            let first = &inbox[..inbox.len().min(inbox.len() % BATCH + BATCH)];
            let end_rank = InboxEntry::first_rank_at(end, start);
            prefetch_batch(host, step, first.iter().take_while(|it| it.rank(start) < end_rank));
        }
    }
}

#[inline(always)]
fn prefetch_batch<'a>(host: &Host, step: usize, batch: impl Iterator<Item = &'a InboxEntry>) {
    match step {
        0 => batch.for_each(InboxEntry::prefetch),
        1 => {
            batch.filter_map(InboxEntry::packet).for_each(|packet| host.prefetch_for_packet(packet))
        }
        _ => host.prefetch_further(step - 2, batch.filter_map(InboxEntry::packet)),
    }
}

#[inline(never)]
fn prefetch_all_steps(host: &Host, batch: &[InboxEntry]) {
    (0..Node::PACKET_STEPS).for_each(|step| prefetch_batch(host, step, batch.iter()));
}

/// Handles the packets and timers that are due, and returns the time of the next timer.
///
/// Packets and timers are handled in order of time, except that a data packet which needs no answer may go
/// before the NIC's earlier transmissions. Neither can affect the other, and the NIC can then send many
/// packets in one loop.
#[inline(never)]
pub(super) fn run_host(
    host: &mut Host,
    mut filter: Option<&mut IngressFilter>,
    cursor: &mut Cursor<'_>,
    cx: &mut Context<'_>,
) -> Time {
    let mut entries = std::mem::take(&mut cursor.entries);
    let coalesces_acks = cx.fabric.ack_interval > 1;
    let mut timer = host.next_timer();
    loop {
        if entries.len().is_multiple_of(BATCH)
            && let Some(batch) = entries.get(BATCH..BATCH * 2)
        {
            prefetch_all_steps(host, batch);
        }
        let entry = match entries.first() {
            Some(first) if first.rank(cursor.base) < cursor.end_rank => {
                entries.split_off_first_mut()
            }
            _ => None,
        };
        let Some(entry) = entry else {
            cursor.entries = entries;
            return run_timers(host, timer, cursor.until, cx);
        };
        let (at, port) = (entry.at(cursor.base), entry.port());
        let packet = entry.take_packet();
        if coalesces_acks && filter.is_none() && host.nic.try_receive_quietly(at, port, &packet, cx)
        {
            cx.out.packet_pool.recycle(packet);
            continue;
        }
        timer = run_timers(host, timer, at, cx);
        cx.move_to(at);
        let timers = match filter.as_deref_mut() {
            None => host.receive_packet(port, packet, cx),
            filter => filter_and_receive(host, filter, port, Frame::Packet(packet), cx),
        };
        if timers == Timers::MayHaveChanged {
            timer = host.next_timer();
        }
    }
}

/// Runs the timers before `until`, of which the first is due at `timer`, and returns the time of the next.
#[inline(always)]
fn run_timers(host: &mut Host, mut timer: Time, until: Time, cx: &mut Context<'_>) -> Time {
    while timer < until {
        if !(cx.fabric.ack_interval > 1 && host.nic.send_bursts(until, cx)) {
            cx.move_to(timer);
            host.on_timer(cx);
        }
        timer = host.next_timer();
    }
    timer
}

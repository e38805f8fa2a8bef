//! The event loop of a host, and the prefetching of what it needs.
//!
//! Nearly all events are routine, and the NIC handles those in a loop of its own (`nic/routine.rs`). The loop
//! here takes the others one by one.

use super::event_loop::{Cursor, filter_and_receive};
use super::{AnyDevice, Node};
use crate::context::Context;
use crate::device::Device;
use crate::fabric::Fabric;
use crate::host::Host;
use crate::inboxes::InboxEntry;
use crate::ingress_filter::IngressFilter;
use crate::nic::{Forecast, Stretch};
use crate::packet::Frame;
use crate::units::Time;

/// A host that is about to run through a window.
#[derive(Debug, Clone, Copy)]
pub struct ComingRun<'a> {
    /// Its inbox, which is sorted for the window.
    pub inbox: &'a [InboxEntry],
    /// The start and the end of the window.
    pub window: (Time, Time),
    /// Whether it has arrivals that are not in its inbox.
    pub has_other_arrivals: bool,
}

impl Node {
    /// The number of steps that [`Self::prefetch`] has.
    pub const PREFETCH_STEPS: usize = 6;

    /// Starts loading what a host needs for a `run` into the CPU cache. Each `step`, counted from 0, follows the
    /// pointers that the one before has loaded, and they share a `forecast`. Step 0 does not need the inbox to
    /// be sorted. This affects only speed, and does nothing for a switch.
    #[inline(always)]
    pub fn prefetch(
        &self,
        step: usize,
        run: ComingRun<'_>,
        forecast: &mut Forecast,
        fabric: &Fabric,
    ) {
        if let AnyDevice::Host(host) = &self.device {
            prefetch_step(host, step, run, forecast, fabric);
        }
    }

    /// Starts loading the INT that the replies in an `inbox` echo, for a host whose own state is in the cache. The
    /// packets themselves must have been prefetched.
    #[inline(always)]
    pub fn prefetch_echoed_int(inbox: &[InboxEntry]) {
        for entry in inbox.iter().filter(|it| !it.header().is_data()) {
            if let Some(reply) = entry.packet() {
                reply.prefetch_echoed_int(entry.header().ttl());
            }
        }
    }
}

#[inline(always)]
fn prefetch_step(
    host: &Host,
    step: usize,
    run: ComingRun<'_>,
    forecast: &mut Forecast,
    fabric: &Fabric,
) {
    let (nic, ComingRun { inbox, window: (start, end), has_other_arrivals }) = (&host.nic, run);
    let has_rare_events = || has_other_arrivals || nic.is_slow_path_due(end);
    match step {
        0 => nic.prefetch_self(),
        1 => {
            forecast.begin(inbox, start, InboxEntry::first_rank_at(end, start));
            nic.prefetch_tables();
        }
        // A host that gets frames but no packets is most likely being paused or resumed.
        2.. if has_other_arrivals && inbox.is_empty() => nic.prefetch_for_pauses(step - 2),
        2 => {
            nic.prefetch_for_packets(inbox, forecast, fabric);
            if forecast.has_endings() || has_rare_events() {
                host.prefetch_slow_path(0);
            }
        }
        3 => nic.prefetch_qps(end, forecast, fabric),
        4 => {
            nic.prefetch_parts(inbox, forecast, fabric);
            if forecast.has_endings() || has_rare_events() {
                host.prefetch_slow_path(1);
            }
        }
        _ => {
            nic.prefetch_queues(inbox, forecast);
            if has_rare_events() {
                host.runner.prefetch_tables();
            }
        }
    }
}

/// Handles the packets and timers that are due, and returns the time of the next timer.
#[inline(never)]
pub(super) fn run_host(
    host: &mut Host,
    mut filter: Option<&mut IngressFilter>,
    cursor: &mut Cursor<'_>,
    cx: &mut Context<'_>,
) -> Time {
    if cx.fabric.takes_general_paths {
        return run_by_general_path(host, filter, cursor, cx);
    }
    if cursor.entries.len() > Forecast::PACKETS {
        run_full_batches(host, filter.as_deref_mut(), cursor, cx);
    }
    let Cursor { ref mut entries, base, end_rank, until } = *cursor;
    let is_in_turn = host.nic.is_slow_path_due(until) && host.begin_turn(until, cx);
    loop {
        let mut stretch = Stretch { entries, base, end_rank, until };
        if filter.is_some() {
            stretch.leave_entries();
        }
        if host.nic.run_routine(stretch, cx) {
            host.end_event(cx);
            continue;
        }
        let timer = host.next_timer();
        let entry = entries.first().filter(|it| it.rank(base) < end_rank);
        if entry.is_some_and(|it| it.at(base) <= timer) {
            let entry = entries.split_off_first_mut().expect("an entry is due");
            cx.move_to(entry.at(base));
            let frame = Frame::Packet(entry.take_packet());
            filter_and_receive(host, filter.as_deref_mut(), entry.port(), frame, cx);
        } else if timer < until {
            let until = entry.map_or(until, |it| it.at(base).min(until));
            if !(host.nic.is_slow_path_due(timer) && host.run_workload(until, cx)) {
                cx.move_to(timer);
                run_timer(host, cx);
            }
        } else if is_in_turn {
            host.end_turn(until, cx);
            return host.next_timer();
        } else {
            return timer;
        }
    }
}

/// Does as [`run_host`] without any of its short cuts, so that tests can compare the two.
#[cold]
fn run_by_general_path(
    host: &mut Host,
    mut filter: Option<&mut IngressFilter>,
    &mut Cursor { ref mut entries, base, end_rank, until }: &mut Cursor<'_>,
    cx: &mut Context<'_>,
) -> Time {
    loop {
        let timer = host.next_timer();
        if entries.first().is_some_and(|it| it.rank(base) < end_rank && it.at(base) <= timer) {
            let entry = entries.split_off_first_mut().expect("an entry is due");
            cx.move_to(entry.at(base));
            let frame = Frame::Packet(entry.take_packet());
            filter_and_receive(host, filter.as_deref_mut(), entry.port(), frame, cx);
        } else if timer < until {
            cx.move_to(timer);
            host.on_timer(cx);
        } else {
            return timer;
        }
    }
}

#[inline(never)]
fn run_timer(host: &mut Host, cx: &mut Context<'_>) {
    host.nic.run_pfc_timers_early(cx);
    host.on_timer(cx);
}

/// Handles a long inbox in batches, each of which is prefetched as a whole, until only the last is left.
#[cold]
fn run_full_batches(
    host: &mut Host,
    mut filter: Option<&mut IngressFilter>,
    cursor: &mut Cursor<'_>,
    cx: &mut Context<'_>,
) {
    let base = cursor.base;
    while let Some(next) = cursor.entries.get(Forecast::PACKETS)
        && next.rank(base) < cursor.end_rank
    {
        let until = next.at(base);
        let entries = cursor.entries.split_off_mut(..Forecast::PACKETS).expect("they are there");
        let batch = &mut Cursor { entries, base, end_rank: cursor.end_rank, until };
        run_host(host, filter.as_deref_mut(), batch, cx);
        let window = (base, cursor.until);
        let run = ComingRun { inbox: cursor.entries, window, has_other_arrivals: false };
        let forecast = &mut Forecast::default();
        (1..Node::PREFETCH_STEPS)
            .for_each(|step| prefetch_step(host, step, run, forecast, cx.fabric));
    }
}

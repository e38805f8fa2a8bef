//! The event loop of a switch, which merges the packets in its inbox, its other arrivals and its timers.

use super::event_loop::filter_and_receive;
use crate::context::Context;
use crate::inboxes::InboxEntry;
use crate::ingress_filter::IngressFilter;
use crate::packet::{Arrival, Frame};
use crate::switch::{Batch, Switch, SwitchScratch};
use crate::units::Time;

/// Runs a switch through a window, and returns the time of its next event. The entries that were due are
/// removed from its `inbox`. The `others` are its arrivals that are in no inbox.
// This is not generic, so it is compiled in this crate, where all that it calls can be inlined.
#[inline(never)]
pub(super) fn run_switch(
    switch: &mut Switch,
    mut filter: Option<&mut IngressFilter>,
    inbox: &mut Vec<InboxEntry>,
    others: &mut dyn Iterator<Item = Arrival>,
    window: (Time, Time),
    scratch: &mut SwitchScratch,
    cx: &mut Context<'_>,
) -> Time {
    let batch = &mut switch.prepare(inbox, window, scratch, cx);
    let origin = batch.origin();
    for arrival in others {
        receive_below(switch, filter.as_deref_mut(), batch, origin.rank_of(&arrival), cx);
        switch.run_timers(arrival.at, cx);
        cx.move_to(arrival.at);
        filter_and_receive(switch, filter.as_deref_mut(), arrival.port, arrival.frame, cx);
    }
    receive_below(switch, filter, batch, u64::MAX, cx);
    switch.end_window(window.1, cx);
    let next_packet = scratch.remove_due(inbox, origin);
    next_packet.min(switch.next_event())
}

/// Has the switch handle the packets of a `batch` that are below `end_rank`.
#[inline(always)]
fn receive_below(
    switch: &mut Switch,
    mut filter: Option<&mut IngressFilter>,
    batch: &mut Batch<'_>,
    end_rank: u64,
    cx: &mut Context<'_>,
) {
    if filter.is_none() && !cx.fabric.takes_general_paths {
        return switch.receive_below(batch, end_rank, cx);
    }
    while let Some(at) = batch.next_time(end_rank) {
        switch.run_timers(at, cx);
        cx.move_to(at);
        let (port, packet) = batch.take_next();
        filter_and_receive(switch, filter.as_deref_mut(), port, Frame::Packet(packet.open()), cx);
    }
}

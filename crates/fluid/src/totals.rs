//! The counters of every port and node, as they are recorded at the end of a run.

use fabric_model::ids::{NodeId, PortId};
use fabric_model::record::{Event, PortTotals, PriorityTotals};
use fabric_model::units::{Bytes, Duration};

use crate::board::LinkId;
use crate::clock::time;
use crate::context::Context;

pub(crate) fn record(cx: &mut Context<'_>) {
    let (fabric, now) = (cx.net.fabric, cx.step.from);
    for node in fabric.topology.nodes() {
        let first_link = fabric.topology.port_ids(node).next().map(|it| cx.net.links.at(node, it));
        let pool = first_link.map_or(node.0, |it| cx.net.link(it).pool);
        let held = cx.net.in_one_switch(pool, cx.board.pool_peaks[pool as usize].get());
        let (mut peak_buffer, mut resent_packets) = (held, 0);
        for port in fabric.topology.port_ids(node) {
            let totals = Box::new(of_port(node, port, cx));
            peak_buffer = peak_buffer.max(totals.peak_queue);
            resent_packets += lost_from(node, port, cx);
            cx.record(now, node, Event::PortTotals { port, totals });
        }
        let buffer = if fabric.topology.is_host(node) {
            Bytes::ZERO
        } else {
            fabric.switch_settings(node).buffer
        };
        let peak_buffer = peak_buffer.min(buffer);
        cx.record(now, node, Event::NodeTotals { buffer, peak_buffer, resent_packets });
    }
}

/// Returns how many packets of a link were lost later on their way, if this is the link's first port.
fn lost_from(node: NodeId, port: PortId, cx: &Context<'_>) -> u64 {
    let link = cx.net.links.at(node, port);
    if cx.net.link(link).ports[0] != (node, port) {
        return 0;
    }
    (0..cx.net.classes.len() as u8)
        .map(|it| cx.board.queue(link, it).totals.lost_packets.get())
        .sum()
}

/// Returns one port's share of the bytes of a `class` that a link has sent.
fn sent_by(link: LinkId, class: u8, cx: &Context<'_>) -> u64 {
    let of_class = |class| cx.board.queue(link, class).load.total();
    let others = || (1..cx.net.classes.len() as u8).map(of_class).sum::<u64>();
    let all =
        if class == 0 { cx.board.link(link).load.total() - others() } else { of_class(class) };
    let all = all.saturating_add_signed(cx.board.queue(link, class).uncharged.get() as i64);
    all / cx.net.link(link).ports.len() as u64
}

fn of_port(node: NodeId, port: PortId, cx: &Context<'_>) -> PortTotals {
    let net = cx.net;
    let far = net.fabric.topology.ports(node)[port.index()];
    let (out, back) = (net.links.at(node, port), net.links.at(far.peer, far.peer_port));
    let (width, gap) = (net.link(out).ports.len() as u64, net.fabric.settings.packet.gap.0);
    let mut totals = PortTotals::default();
    for (index, class) in (0..).zip(&net.classes) {
        let [own, peer] = [out, back].map(|link| &cx.board.queue(link, index).totals);
        let [sent, received] = [out, back].map(|link| sent_by(link, index, cx));
        if sent + received == 0 {
            continue;
        }
        let [sent_packets, received_packets] = [sent, received].map(|it| it.div_ceil(net.packet));
        let of_class = PriorityTotals {
            priority: class.priority,
            sent_packets,
            sent_bytes: Bytes(sent.saturating_sub(sent_packets * gap)),
            received_packets,
            received_bytes: Bytes(received.saturating_sub(received_packets * gap)),
            pfc_frames_sent: peer.pauses.get() * 2,
            pfc_frames_received: own.pauses.get() * 2,
            paused: Duration::from_picos(own.paused.get()),
            resumes: own.pauses.get(),
            marked_packets: own.marked_bytes.get() / net.packet / width,
            peak_queue: Bytes(own.peak.get()),
            ..PriorityTotals::default()
        };
        totals.traffic.sent_packets += sent_packets;
        totals.traffic.sent_bytes += Bytes(sent);
        totals.traffic.received_packets += received_packets;
        totals.traffic.received_bytes += Bytes(received);
        totals.marked_packets += of_class.marked_packets;
        totals.trimmed_packets += own.trimmed_packets.get() / width;
        totals.pause_frames_sent += peer.pauses.get();
        totals.paused += of_class.paused;
        totals.peak_queue = totals.peak_queue.max(of_class.peak_queue);
        let filled = (time(own.filled_at.get()), Duration::from_picos(own.filled_after.get()));
        if own.filled_at.get() > 0 && totals.filled.is_none_or(|earlier| filled < earlier) {
            totals.filled = Some(filled);
        }
        totals.by_priority.push(of_class);
    }
    totals
}

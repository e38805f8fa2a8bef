//! What one unlucky cut of a QP's rate can cost.
//!
//! Switches mark at random, and the engines draw different marks. Under a scheme that recovers by timers, a QP that gets
//! a CNP in only one of them stays slower there long after the queue has gone. Windows inherit the fluid model's luck.

use fabric_model::Fabric;
use fabric_model::schemes::{CcEvent, Path};
use fabric_model::units::{Duration, Rate, Time};
use fabric_records::Effect;

use super::usage::{SwitchUsage, Usage};
use super::{ANY_SPEED, FABRIC_ERROR, Gaps};

/// A scheme that has not recovered after so many ticks of its timers is taken never to recover.
const MAX_TICKS: usize = 100_000;

pub(super) fn find(fabric: &Fabric, usage: &Usage, gaps: &mut Gaps) {
    if !usage.switches.iter().any(|it| may_mark(it, fabric)) {
        return;
    }
    let reason =
        "luck decides which packets are marked, and a sender needs time to recover from each cut";
    // A plug-in unwinds if it fails.
    let lost = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| time_lost(fabric)));
    match lost.ok().flatten().map(Duration::as_nanos) {
        Some(ns) => gaps.add_if(ns > 0, reason, &[Effect::Luck { ns }]),
        None => gaps.add_if(true, reason, ANY_SPEED),
    }
}

/// The fluid model does not show a queue that is shorter than a step.
fn may_mark(switch: &SwitchUsage, fabric: &Fabric) -> bool {
    let deepest = switch.peak_queue * FABRIC_ERROR + switch.step_bytes_of_port;
    let ports = fabric.topology.ports(switch.node).iter();
    ports
        .filter_map(|port| fabric.ecn_at(switch.node, port.cable.rate))
        .any(|ecn| deepest > ecn.kmin.as_f64())
}

/// Gives the scheme two CNPs in a row, and returns how far its QP has fallen behind when it has recovered, if it does.
/// Only a second CNP shows whether a scheme lowers the rate to which it returns.
fn time_lost(fabric: &Fabric) -> Option<Duration> {
    let of_hosts = fabric.topology.directed_links().filter(|it| it.from_host);
    let fastest = Rate::from_bps(of_hosts.map(|it| it.cable.rate.as_bps()).fold(0.0, f64::max));
    let path = &Path {
        line_rate: fastest,
        receiver_rate: fastest,
        base_rtt: fabric.base_rtt,
        network_rtt: fabric.base_rtt,
        packet: fabric.stream_span(fabric.settings.packet.payload),
        is_trimmed: false,
    };
    let (mut state, first) = fabric.scheme.start(path);
    let mut signal = |at, event| fabric.scheme.on_event(&mut state, path, at, event);
    let second_cnp = Time::ZERO + fabric.needs.cnp_interval.unwrap_or_default().max(path.base_rtt);
    let (mut now, mut lost) = (Time::ZERO, Duration::ZERO);
    let (mut limits, mut next_cnp) = (signal(now, CcEvent::Cnp), second_cnp);
    for _ in 0..MAX_TICKS {
        let next = limits.next_tick.min(next_cnp).max(now);
        if next.elapsed() > Duration::MAX_INPUT {
            break;
        }
        lost += (next - now).scaled((1.0 - limits.rate.ratio(first.rate)).max(0.0));
        now = next;
        limits = if limits.next_tick <= now {
            signal(now, CcEvent::Tick)
        } else {
            next_cnp = Time::NEVER;
            signal(now, CcEvent::Cnp)
        };
    }
    (limits.rate >= first.rate).then_some(lost)
}

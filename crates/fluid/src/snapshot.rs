//! The state of the hosts, in the form in which the packet engine takes it over.

use fabric_model::hand_over::{HandOver, HostState, QpState, UnderWay};
use fabric_model::ids::{NodeId, QpId};
use fabric_model::units::{Bytes, Time};
use rustc_hash::FxHashSet;

use crate::clock::{Picos, time};
use crate::domain::Domain;
use crate::network::Network;
use crate::qp::Qp;

/// The sender, QP and sequence number of each message that has left all queues and has yet to arrive.
type Arriving = FxHashSet<(NodeId, u32, u64)>;

/// Returns the hosts, with the QPs that it is to `keep`. These must include all that have messages.
pub(crate) fn take(
    domains: &[Domain],
    now: Picos,
    net: &Network<'_>,
    keep: fn(&Qp) -> bool,
) -> HandOver {
    let mut hosts = Vec::from_iter(domains.iter().flat_map(|domain| &domain.hosts));
    hosts.sort_by_key(|host| host.runner.host());
    let deliveries = || hosts.iter().flat_map(|host| &host.deliveries);
    let mut arriving = Arriving::from_iter(deliveries().map(|it| (it.src, it.qp, it.sequence)));
    let mut states = Vec::from_iter(hosts.iter().map(|host| {
        HostState {
            runner: host.runner.clone(),
            qps: host
                .nic
                .open_qps()
                .filter(|qp| keep(qp))
                .map(|qp| state_of(qp, &mut arriving, now, net))
                .collect(),
            clear_to_sends: Vec::new(),
        }
    }));
    for state in &mut states {
        state.qps.sort_by_key(|qp| qp.id);
    }
    // The deliveries that no QP has claimed are those of clear-to-sends.
    for delivery in deliveries().filter(|it| arriving.contains(&(it.src, it.qp, it.sequence))) {
        let sender = hosts.partition_point(|host| host.runner.host() < delivery.src);
        states[sender].clear_to_sends.push(UnderWay {
            message: delivery.ready.clone(),
            posted_at: time(now),
            sent: delivery.ready.message.bytes,
            arrived: Bytes::ZERO,
            is_delivered: false,
        });
    }
    HandOver { now: time(now), hosts: states }
}

fn state_of(qp: &Qp, arriving: &mut Arriving, now: Picos, net: &Network<'_>) -> QpState {
    let first = qp.posted - qp.messages.len() as u64;
    // The offsets up to which earlier messages account for the bytes that have yet to be sent, and to arrive. Interleaved
    // messages have some of each other's offsets.
    let (mut unsent_from, mut missing_from) = (qp.sent, qp.arrived);
    let messages = (0..).zip(&qp.messages).map(|(index, posted)| {
        let bytes = posted.ready.message.bytes;
        let payload_up_to = |offset: &mut u64| {
            let on_wire = net.on_wire(bytes);
            let done = on_wire.saturating_sub(posted.end.saturating_sub(*offset));
            *offset += on_wire - done;
            Bytes((u128::from(bytes.0) * u128::from(done) / u128::from(on_wire)) as u64)
        };
        let is_arriving = arriving.remove(&(qp.address.src, qp.id, first + index));
        let sent = payload_up_to(&mut unsent_from);
        let arrived = payload_up_to(&mut missing_from).min(sent);
        UnderWay {
            message: posted.ready.clone(),
            posted_at: time(posted.posted_at),
            sent,
            arrived: if is_arriving { payload_up_to(&mut (posted.end - 1)) } else { arrived },
            is_delivered: index < u64::from(qp.arriving) && !is_arriving,
        }
    });
    let (state, limits, acked) = qp.control_at(now, net);
    QpState {
        id: QpId(qp.id),
        dst: qp.address.dst,
        priority: qp.priority,
        channel: qp.channel,
        port: qp.address.port,
        entropy: qp.address.entropy,
        state,
        limits,
        posted: qp.posted,
        acked,
        idle_until: qp.outage.as_ref().map_or(Time::ZERO, |outage| time(outage.silent_until())),
        messages: messages.collect(),
    }
}

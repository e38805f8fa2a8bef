//! The state of the hosts, in the form in which the packet engine takes it over.

use fabric_model::WorkloadRunner;
use fabric_model::hand_over::{HandOver, HostState, QpState, UnderWay};
use fabric_model::ids::{NodeId, QpId};
use fabric_model::units::{Bytes, Time};
use fabric_model::workload::{ReadyMessage, Workload};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::clock::{NEVER, Picos, picos, time};
use crate::domain::Domain;
use crate::joins::{ALL_QPS, Join, JoinId};
use crate::network::Network;
use crate::nic::Nic;
use crate::nic::sleep::Sleepers;
use crate::qp::Qp;
use crate::spread::Spread;

/// The sender, QP and sequence number of each message that has left all queues and has yet to arrive.
type Arriving = FxHashSet<(NodeId, u32, u64)>;

/// The shares of the pieces on QPs that have been sent, and that have arrived, by their joins and the slots of those QPs.
type Pieces = FxHashMap<(JoinId, u32), [f64; 2]>;

/// The state of all hosts, in which the QPs that sleep are still bytes.
pub struct Snapshot {
    /// It lacks those QPs.
    pub awake: HandOver,
    sleepers: FxHashMap<NodeId, Sleepers>,
}

impl Snapshot {
    pub(crate) fn take(domains: &[Domain], now: Picos, net: &Network<'_>) -> Self {
        let nics = domains.iter().flat_map(|domain| &domain.hosts).map(|host| &host.nic);
        let sleepers = nics.map(|nic| (nic.host, nic.sleepers.clone())).collect();
        Self { awake: take(domains, now, net, true), sleepers }
    }

    pub(crate) fn complete(
        self,
        are_needed: impl Fn(NodeId, NodeId) -> bool,
        net: &Network<'_>,
    ) -> HandOver {
        let (now, mut state) = (picos(self.awake.now), self.awake);
        for host in &mut state.hosts {
            let src = host.runner.host();
            host.qps.retain(|qp| are_needed(src, qp.dst));
            let sleepers = self.sleepers[&src].values();
            for sleeper in sleepers.filter(|it| are_needed(src, it.outline.address.dst)) {
                let qp = &sleeper.awake();
                host.qps.push(state_of(qp, qp, Vec::new(), now, net));
            }
            host.qps.sort_by_key(|qp| qp.id);
            host.qps.shrink_to_fit();
        }
        state
    }
}

/// Returns the hosts, without the QPs that sleep. Others that have no message are left out too, and so are the workloads,
/// unless it `is_whole`.
pub(crate) fn take(domains: &[Domain], now: Picos, net: &Network<'_>, is_whole: bool) -> HandOver {
    let mut hosts = Vec::from_iter(domains.iter().flat_map(|domain| &domain.hosts));
    hosts.sort_by_key(|host| host.runner.host());
    let deliveries = || hosts.iter().flat_map(|host| host.deliveries.iter());
    let mut arriving = Arriving::from_iter(deliveries().map(|it| (it.src, it.qp, it.sequence)));
    let mut states = Vec::from_iter(hosts.iter().map(|host| HostState {
        runner: match is_whole {
            true => host.runner.clone(),
            false => WorkloadRunner::new(net.fabric, host.runner.host(), Workload::default()),
        },
        qps: qps_of(&host.nic, is_whole, &mut arriving, now, net),
        clear_to_sends: Vec::new(),
    }));
    // The deliveries that no QP has claimed are those of clear-to-sends.
    for delivery in deliveries().filter(|it| arriving.contains(&(it.src, it.qp, it.sequence))) {
        let sender = hosts.partition_point(|host| host.runner.host() < delivery.src);
        let message = delivery.envelope.clear_to_send();
        states[sender].clear_to_sends.push(UnderWay {
            sent: message.message.bytes,
            message,
            posted_at: time(now),
            arrived: Bytes::ZERO,
            is_delivered: false,
        });
    }
    HandOver { now: time(now), hosts: states }
}

fn qps_of(
    nic: &Nic,
    keeps_idle_qps: bool,
    arriving: &mut Arriving,
    now: Picos,
    net: &Network<'_>,
) -> Vec<QpState> {
    let (mut messages, mut pieces) = (vec![Vec::new(); nic.qps.len()], Pieces::default());
    for qp in nic.open_qps() {
        messages[qp.slot as usize] = messages_of(qp, &mut pieces, arriving, net);
    }
    let mut joins = Vec::from_iter(nic.completions.joins.iter());
    joins.sort_by_key(|(_, join)| join.sequence);
    for (id, join) in joins {
        let is_arriving = arriving.remove(&(nic.host, ALL_QPS, join.sequence));
        let spread = &nic.spreads[join.spread as usize];
        for (slot, mut unit) in separate((id, join), spread, &pieces, net) {
            unit.is_delivered = join.undelivered == 0 && !is_arriving;
            messages[slot as usize].push(unit);
        }
    }
    // A member has the state of the QP that has last sent for it.
    let mut senders = Vec::from_iter(&nic.qps);
    for carrier in nic.spreads.iter().flat_map(|it| &it.carriers) {
        let qp = &nic.qps[carrier.slot as usize];
        for &member in &carrier.members {
            let sender = &mut senders[member as usize];
            if (qp.outage.is_some(), qp.sent_until) > (sender.outage.is_some(), sender.sent_until) {
                *sender = qp;
            }
        }
    }
    let all = nic.qps.iter().zip(senders).zip(messages);
    let kept = all.filter(|((qp, _), messages)| {
        qp.is_open && !qp.is_bundle() && (keeps_idle_qps || !messages.is_empty())
    });
    let mut states = Vec::from_iter(
        kept.map(|((qp, sender), messages)| state_of(qp, sender, messages, now, net)),
    );
    states.sort_by_key(|qp| qp.id);
    states
}

/// Returns a `qp` with these `messages`, and with the state of the `sender` that has last sent for it.
fn state_of(
    qp: &Qp,
    sender: &Qp,
    messages: Vec<UnderWay>,
    now: Picos,
    net: &Network<'_>,
) -> QpState {
    let (state, limits, acked) = sender.control_at(now, net);
    QpState {
        id: QpId(qp.id),
        dst: qp.address.dst,
        priority: qp.priority,
        channel: qp.channel,
        port: sender.address.port,
        entropy: qp.address.entropy,
        state,
        limits,
        posted: qp.posted,
        acked,
        idle_until: sender.outage.as_ref().map_or(Time::ZERO, |it| time(it.silent_until())),
        messages,
    }
}

/// Returns the messages of a `qp`. Those that are pieces of joined units go to `pieces` instead.
fn messages_of(
    qp: &Qp,
    pieces: &mut Pieces,
    arriving: &mut Arriving,
    net: &Network<'_>,
) -> Vec<UnderWay> {
    let first = qp.posted - qp.messages.len() as u64;
    // The offsets up to which earlier messages account for the bytes that have yet to be sent, and to arrive. Interleaved
    // messages have some of each other's offsets.
    let (mut unsent_from, mut missing_from) = (qp.sent, qp.arrived);
    let messages = (0..).zip(&qp.messages).filter_map(|(index, posted)| {
        let bytes = posted.ready.message.bytes;
        let payload_up_to = |offset: &mut u64| {
            let on_wire = net.on_wire(bytes);
            let done = on_wire.saturating_sub(posted.end.saturating_sub(*offset));
            *offset += on_wire - done;
            Bytes((u128::from(bytes.0) * u128::from(done) / u128::from(on_wire)) as u64)
        };
        let sent = payload_up_to(&mut unsent_from);
        let arrived = payload_up_to(&mut missing_from).min(sent);
        if let Some(id) = posted.join {
            pieces.insert(
                (id.whole(), qp.slot),
                [sent, arrived].map(|it| it.as_f64() / bytes.as_f64().max(1.0)),
            );
            return None;
        }
        let is_arriving = arriving.remove(&(qp.address.src, qp.id, first + index));
        Some(UnderWay {
            message: posted.ready.clone(),
            posted_at: time(posted.posted_at),
            sent,
            arrived: if is_arriving { payload_up_to(&mut (posted.end - 1)) } else { arrived },
            is_delivered: index < u64::from(qp.arriving) && !is_arriving,
        })
    });
    messages.collect()
}

/// Returns the units of the channels and stripes of a `join`, each with the slot of its QP. A unit whose slices take several
/// QPs in turn has come as far as their pieces have on average.
fn separate(
    (id, join): (JoinId, &Join),
    spread: &Spread,
    pieces: &Pieces,
    net: &Network<'_>,
) -> Vec<(u32, UnderWay)> {
    let mut shares = FxHashMap::default();
    for piece in &join.pieces {
        let when_ended = [if piece.acked_at == NEVER { 0.0 } else { 1.0 }; 2];
        let own = pieces.get(&(id, piece.slot)).copied().unwrap_or(when_ended);
        shares.extend(spread.carriers[piece.carrier as usize].members.iter().map(|&it| (it, own)));
    }
    let units = join.unit.separated(&net.fabric.loads);
    let channels = join.unit.joined_channels().map_or(1, |it| it.len());
    let (stripes, in_pool) = (units.len() / channels, spread.members.len() / channels);
    let with_slot = |(index, message): (usize, ReadyMessage)| {
        let pool = &spread.members[index / stripes * in_pool..][..in_pool];
        let own = &pool[index % stripes % in_pool..];
        let known = || own.iter().step_by(stripes).filter_map(|it| shares.get(it));
        let [sent, arrived] = [0, 1].map(|kind| {
            let mean = known().map(|it| it[kind]).sum::<f64>() / known().count().max(1) as f64;
            message.message.bytes.scaled(mean)
        });
        let posted_at = time(join.posted_at);
        (own[0], UnderWay { message, posted_at, sent, arrived, is_delivered: false })
    };
    units.into_iter().enumerate().map(with_slot).collect()
}

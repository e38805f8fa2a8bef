//! Finds the parts of the load that a fault or an overflow has left waiting for a retransmission timeout.
//!
//! A timeout is far longer than a window, and the fluid model resends without one. So neither shows the delay.

use std::collections::{BTreeMap, BTreeSet};

use fabric_measure::Loads;
use fabric_model::Fabric;
use fabric_model::hand_over::{HandOver, QpState};
use fabric_model::ids::NodeId;
use fabric_model::record::{DropCause, Event, Record};
use fabric_model::settings::Recovery;
use fabric_model::units::{Duration, Time};
use fabric_model::workload::launch_of;

use crate::parts::Part;

/// Returns each part that waits for a timeout at the `end` of a window, with the length of that timeout.
///
/// A message waits if its hosts lost a packet `before` that time, its QP will send nothing more, and no packet between
/// those hosts is `in_flight`. The fluid model has the timeouts of lossy queues itself.
pub(crate) fn at_end(
    (end, in_flight): (&HandOver, &BTreeSet<(NodeId, NodeId)>),
    records: &[Record],
    before: Time,
    loads: &Loads<'_>,
    fabric: &Fabric,
) -> BTreeMap<Part, Duration> {
    let losses =
        records.iter().filter(|it| it.at < before).filter_map(|record| match record.event {
            Event::Dropped { src, dst, cause, .. } if cause != DropCause::Lossy => {
                Some(((src.min(dst), src.max(dst)), record.at))
            }
            _ => None,
        });
    let (last_losses, mut timeouts) = (BTreeMap::from_iter(losses), BTreeMap::new());
    for (src, qp) in end.hosts.iter().flat_map(|it| it.qps.iter().map(|qp| (it.runner.host(), qp)))
    {
        if let Some(&lost_at) = last_losses.get(&(src.min(qp.dst), src.max(qp.dst)))
            && let Some(oldest) = qp.messages.first()
            && oldest.posted_at <= lost_at
            && !in_flight.contains(&(src, qp.dst))
            && !in_flight.contains(&(qp.dst, src))
            && !sends_again(src, qp, end.now, fabric)
            && !is_prompted_by_peer(src, qp, end, fabric)
        {
            let part = Part::of(&oldest.message.message, loads);
            timeouts.insert(part, fabric.qp_timers(qp.channel).rto);
        }
    }
    timeouts
}

/// Returns whether a `qp` of `src` that gets no more answers from `now` on sends again before its timeout.
fn sends_again(src: NodeId, qp: &QpState, now: Time, fabric: &Fabric) -> bool {
    let paths = fabric.unloaded_paths(src, qp.dst);
    let probes = fabric.settings.nic.recovery != Recovery::GoBackN
        && fabric.wait_for_tail_loss_probe(qp.priority, paths, paths.base_rtt, 0).is_some();
    let waits_for_link = fabric
        .faults
        .iter()
        .any(|it| it.is_in_force(now) && it.cuts(src, qp.port, &fabric.topology));
    let has_unsent = qp.messages.iter().any(|it| it.sent < it.message.message.bytes);
    // A QP that lacks credit repeats its request.
    let may_send = qp.limits.window.is_infinite() || fabric.needs.granting.is_some();
    probes || (has_unsent && (may_send || waits_for_link))
}

/// Returns whether the peer of a `qp` of `src` has yet to deliver a slice or a clear-to-send that leads to a further
/// message on that QP. That message arrives out of order, and so reveals the loss.
fn is_prompted_by_peer(src: NodeId, qp: &QpState, end: &HandOver, fabric: &Fabric) -> bool {
    let Some(sent) = qp.messages.last().map(|it| it.message.message.id) else { return false };
    let Some(launch) = launch_of(&fabric.loads, sent.cleared_message().unwrap_or(sent)) else {
        return false;
    };
    let Ok(peer) = end.hosts.binary_search_by_key(&qp.dst, |it| it.runner.host()) else {
        return false;
    };
    let back = end.hosts[peer].qps.iter().filter(|it| it.dst == src);
    back.filter(|it| sends_again(qp.dst, it, end.now, fabric))
        .flat_map(|it| &it.messages)
        .any(|it| !it.is_delivered && launch.is_prompted_to_send_after(sent, it.message.message.id))
}

/// Returns the parts that wait for a timeout in this `state` of the fluid model.
pub(crate) fn of_fluid_model(state: &HandOver, loads: &Loads<'_>) -> BTreeSet<Part> {
    let silent = state.hosts.iter().flat_map(|it| &it.qps).filter(|qp| qp.idle_until > state.now);
    silent.flat_map(|qp| &qp.messages).map(|it| Part::of(&it.message.message, loads)).collect()
}

#[cfg(test)]
mod tests {
    use fabric_fluid::Fluid;
    use fabric_model::hand_over::UnderWay;
    use fabric_model::units::Bytes;
    use fabric_scenario::{Request, Scenario};

    use super::*;

    #[test]
    fn a_lost_slice_is_charged_no_timeout_if_the_peer_will_clear_another() {
        let text = "topology = { kind = 'star', hosts = 2, rate = '100Gbps' }
            training = [{ ranks = 2, bytes = '64MiB' }]
            nccl.max_nchannels = 1";
        let (text, schemes) = (Some(text.to_owned()), vec!["dcqcn".to_owned()]);
        let scenario = Scenario::load(&Request { text, schemes, ..Request::default() }).unwrap();
        let experiment = scenario.build("dcqcn", 1).unwrap();
        let (fabric, mut fluid) = (&experiment.fabric, Fluid::new(&experiment).unwrap());
        let mut states = (1..400).map(|step| {
            fluid.advance(Time::ZERO + Duration::from_micros(5 * step), 1, &mut Vec::new());
            let mut state = fluid.snapshot();
            state.hosts.iter_mut().for_each(|it| it.qps.retain(|qp| !qp.messages.is_empty()));
            state.split_units(fabric);
            state
        });
        let has_slices = |qps: &[QpState]| qps.first().is_some_and(|it| !it.messages.is_empty());
        let mut end = states
            .find(|it| has_slices(&it.hosts[0].qps) && !it.hosts[1].clear_to_sends.is_empty())
            .expect("slices and a clear-to-send are under way together");

        // The sender has sent its slices into a fault, and the peer has yet to send its clear-to-send.
        let [src, dst] = [0, 1].map(|it| end.hosts[it].runner.host());
        for slice in &mut end.hosts[0].qps[0].messages {
            (slice.sent, slice.is_delivered) = (slice.message.message.bytes, false);
        }
        let qp = end.hosts[0].qps[0].clone();
        let clear_to_send = end.hosts[1].clear_to_sends.remove(0);
        let unsent = UnderWay { sent: Bytes::ZERO, is_delivered: false, ..clear_to_send };
        end.hosts[1].qps = vec![QpState { dst: src, messages: vec![unsent], ..qp.clone() }];

        let QpState { port, priority, .. } = qp;
        let event = Event::Dropped { port, priority, src, dst, cause: DropCause::CrashedOrCut };
        let loss = [Record { at: end.now, node: dst, event }];
        let summary = fabric_engine::initial_summary(&experiment, "test", "dcqcn");
        let timeouts = |end: &HandOver| {
            let loads = Loads::of(&summary);
            Vec::from_iter(
                at_end((end, &BTreeSet::new()), &loss, Time::NEVER, &loads, fabric).into_values(),
            )
        };
        assert_eq!(timeouts(&end), []);
        end.hosts[1].qps.clear();
        assert_eq!(timeouts(&end), [fabric.qp_timers(qp.channel).rto]);
    }
}

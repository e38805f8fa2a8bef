//! Finds the parts of the load that a fault or an overflow has left waiting for a retransmission timeout.
//!
//! A timeout is far longer than a window, and the fluid model resends without one. So neither shows the delay.

use std::collections::{BTreeMap, BTreeSet};

use fabric_measure::Loads;
use fabric_model::Fabric;
use fabric_model::hand_over::HandOver;
use fabric_model::ids::NodeId;
use fabric_model::record::{DropCause, Event, Record};
use fabric_model::units::{Duration, Time};

use crate::parts::Part;

/// Returns each part that waits for a timeout at the `end` of a window, with the length of that timeout.
///
/// A message waits if its hosts lost a packet `before` that time, its QP has sent all that it can, and no packet
/// between those hosts is `in_flight`. The fluid model has the timeouts of lossy queues itself.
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
            && (qp.limits.window.is_finite()
                || qp.messages.iter().all(|it| it.sent == it.message.message.bytes))
        {
            let part = Part::of(&oldest.message.message, loads);
            timeouts.insert(part, fabric.qp_timers(qp.channel).rto);
        }
    }
    timeouts
}

/// Returns the parts that wait for a timeout in this `state` of the fluid model.
pub(crate) fn of_fluid_model(state: &HandOver, loads: &Loads<'_>) -> BTreeSet<Part> {
    let silent = state.hosts.iter().flat_map(|it| &it.qps).filter(|qp| qp.idle_until > state.now);
    silent.flat_map(|qp| &qp.messages).map(|it| Part::of(&it.message.message, loads)).collect()
}

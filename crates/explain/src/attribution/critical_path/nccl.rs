//! The links of a critical path that only NCCL's collectives have.
//!
//! A slice starts some time after its sender had the data, because software takes time, or because the
//! receiver had not cleared it yet. A sender may also have had to wait for room in its own buffer.

use fabric_measure::delivered_ns;
use fabric_measure::units::Nanos;
use fabric_model::ids::MessageId;
use fabric_model::workload::{Launch, SliceRoute, launch_of};
use fabric_records::{MessageRow, Via};

use super::{ByHost, Cursor, PathWalk, ROUNDING_NS};
use crate::Cause;
use crate::attribution::failures::stoppage;
use crate::attribution::outages::span_of;
use crate::attribution::transfer::Transfer;
use crate::keys::Span;

/// The messages that `host` sent and that were under way during `span`.
fn sent_by<'a>(
    host: u32,
    span: Span,
    by_host: &ByHost<'a>,
) -> impl Iterator<Item = &'a MessageRow> {
    let qps = by_host.get(&host).into_iter().flatten().filter(move |qp| qp.src == host);
    qps.flat_map(move |qp| qp.during(span)).map(|message| message.row)
}

/// Continues the walk at whatever happened at `host` at `at_ns`, in the operation of `message`.
fn at_rank(host: u32, at_ns: u64, message: MessageRow) -> Cursor {
    Cursor::RankReady { message: MessageRow { src: host, ..message }, at_ns, iterations_back: 0 }
}

/// Whether a slice that started `held_ns` after its data was ready, and `since_cleared_ns` after its
/// clear-to-send was posted, was waiting for that message and not for software.
///
/// Software holds every slice for the step's delay, and the first slices for some or all of the
/// start-up as well. A time in between could have either reason, and is put down to the clear-to-send
/// only if that was posted recently.
fn waited_for_clear_to_send(
    held_ns: u64,
    since_cleared_ns: u64,
    route: SliceRoute,
    launch: Launch,
) -> bool {
    let (least_ns, most_ns) =
        (route.delay.as_nanos(), (route.delay + launch.plan.start_latency()).as_nanos());
    let is_in_between = least_ns + ROUNDING_NS < held_ns && held_ns + ROUNDING_NS < most_ns;
    held_ns > most_ns + ROUNDING_NS || (is_in_between && since_cleared_ns <= most_ns)
}

impl PathWalk<'_> {
    /// Accounts for the time from when the data of a slice was ready until the slice started.
    pub(super) fn held(&mut self, message: MessageRow, by_host: &ByHost) -> Cursor {
        let id = MessageId(message.id);
        let (Some(launch), Some(ready_ns), Some(start_ns)) =
            (launch_of(&self.cx.fabric.loads, id), message.ready_ns, message.start_ns)
        else {
            return Cursor::Done;
        };
        if launch.plan.is_collapsed_ring() {
            return self.collapsed_ring(message, launch, start_ns, by_host);
        }
        let route = launch.slice_of(id);
        let held_ns = start_ns.saturating_sub(ready_ns);
        if let Some((route, cleared_ns)) = route.zip(message.cleared_ns) {
            let span = Span { from_ns: cleared_ns.min(start_ns), until_ns: start_ns };
            if waited_for_clear_to_send(held_ns, span.length_ns(), route, launch) {
                self.clear_to_send(&message, route, span);
                return at_rank(route.receiver.0, cleared_ns, message);
            }
        }
        let waiting = Span { from_ns: ready_ns, until_ns: start_ns };
        let held_ns = held_ns - self.spend_stopped(&[message.src], waiting);
        let cx = self.cx;
        self.spend(Cause::Latency, held_ns as f64, || {
            let round_trip = Nanos(Transfer::of(cx, &message, Span::at(start_ns)).round_trip_ns);
            format!(
                "NCCL takes {} on {} before it sends a slice to {}, and a round trip between them \
                 takes {round_trip} without any queue.",
                Nanos::from(held_ns),
                cx.node(message.src),
                cx.node(message.dst)
            )
        });
        at_rank(message.src, ready_ns, message)
    }

    /// Finds a slice of `host` itself that let it take a step within `around`. That is one whose ACK
    /// made room in the send buffer, or the last one for the previous peer of an all-to-all.
    pub(super) fn released_by_own_slice(
        &mut self,
        host: u32,
        around: Span,
        by_host: &ByHost,
    ) -> Option<Cursor> {
        let is_around = |at_ns: Option<u64>| {
            at_ns.is_some_and(|it| (around.from_ns..=around.until_ns).contains(&it))
        };
        let slices = || sent_by(host, around, by_host).filter(|row| row.ready_ns.is_some());
        if let Some(acked) = slices().find(|row| is_around(row.acked_ns)) {
            let span = Span { from_ns: delivered_ns(acked)?, until_ns: acked.acked_ns? };
            self.add_transfer(Transfer::of_reply(self.cx, acked, span));
            return Some(Cursor::Transfer(acked.clone()));
        }
        let posted =
            slices().find(|row| is_around(row.start_ns) && row.ready_ns < Some(around.from_ns));
        posted.cloned().map(Cursor::Held)
    }

    /// Accounts for the way of the clear-to-send of `message`, which took all of `span`.
    fn clear_to_send(&mut self, message: &MessageRow, route: SliceRoute, span: Span) {
        let mut hop =
            MessageRow { priority: route.clear_to_send_priority.into(), ..message.clone() };
        if let Some((exit, entry)) = route.network_hop {
            hop = MessageRow { src: exit.0, dst: entry.0, via: Via::Network, ..hop };
        }
        // The links of the hop say nothing of the GPUs that the route reaches by scale-up links.
        let mut others = vec![message.src, message.dst, route.receiver.0];
        others.retain(|&host| host != hop.src && host != hop.dst);
        let from_ns = span.from_ns + self.spend_stopped(&others, span);
        let mut transfer = Transfer::of_reply(self.cx, &hop, Span { from_ns, ..span });
        if let Some(scale_up) = self.cx.fabric.topology.scale_up().filter(|_| hop.uses_network()) {
            transfer.latency_ns +=
                (scale_up.latency * route.scale_up_hops.into()).as_nanos() as f64;
        }
        self.add_transfer(transfer);
    }

    /// All ranks of a collapsed ring send a fixed time after the last of them has begun.
    fn collapsed_ring(
        &mut self,
        message: MessageRow,
        launch: Launch,
        start_ns: u64,
        by_host: &ByHost,
    ) -> Cursor {
        let ids = launch.first_id.0..launch.first_id.0 + launch.plan.ids();
        let around = Span {
            from_ns: start_ns.saturating_sub(ROUNDING_NS),
            until_ns: start_ns + ROUNDING_NS,
        };
        // The last rank of a broadcast or a reduce sends nothing, so the records do not say when it
        // began. It was the last to begin if no other rank accounts for the time.
        let mut earliest_ns =
            start_ns.saturating_sub(launch.plan.start_latency().as_nanos() + ROUNDING_NS);
        // A rank that a fault stops after the ring has begun sends alone, when that fault ends.
        let own_wait = Span { from_ns: message.ready_ns.unwrap_or(start_ns), until_ns: start_ns };
        if let Some((stopped_ns, fault)) = stoppage(self.cx.run_index, &[message.src], own_wait)
            && span_of(fault).until_ns >= earliest_ns
        {
            earliest_ns = earliest_ns.saturating_sub(stopped_ns);
        }
        let began = |host: u32| {
            let own = sent_by(host, around, by_host).find(|row| ids.contains(&row.id));
            (own.and_then(|row| row.ready_ns).unwrap_or(earliest_ns + 1), host)
        };
        let hosts = Vec::from_iter(launch.communicator.hosts().iter().map(|host| host.0));
        let Some((began_ns, host)) = hosts.iter().copied().map(began).max() else {
            return Cursor::Done;
        };
        // The ring needs all of its ranks, so it waits for any that a fault has stopped.
        let waiting = Span { from_ns: began_ns, until_ns: start_ns };
        let held = Nanos::from(waiting.length_ns() - self.spend_stopped(&hosts, waiting));
        self.spend(Cause::Latency, held.0, || {
            format!("NCCL takes {held} to start a ring inside a scale-up domain and to pass its slices on.")
        });
        at_rank(host, began_ns, message)
    }
}

//! How a switch finds a deadlock that its own release or flush may break.
//!
//! A deadlock counts against a scheme however lately it has closed. So whenever the watchdog lets
//! another switch send, or flushes a queue, last probes follow the pauses as they were at that instant
//! (`wait_history.rs`). Young pauses may be passing ones, so a last probe that has gone round reports
//! nothing by itself, and a query decides (`deadlock_query.rs`).

use super::Switch;
use super::port_priority_table::{PgId, QueueId};
use super::wait_history::{Wait, remembered_from};
use super::watchdog::{Forwarded, note_probe};
use crate::context::Context;
use crate::control::{Control, PfcProbe};
use crate::ids::{NodeId, PortId};
use crate::units::Time;

/// The last probes that a switch has forwarded: when each was sent, its origin if it had one, and the
/// queue that it was forwarded along.
pub(super) type LastProbes = Forwarded<(Time, Option<(NodeId, PortId)>, QueueId)>;

impl Switch {
    /// Sends a last probe along each queue that keeps `pg` paused, because the watchdog is about to
    /// end that pause or to empty such a queue.
    pub(super) fn send_last_probes(&mut self, pg: PgId, cx: &mut Context<'_>) {
        if let Some(wait) = self.remember_wait(pg, cx) {
            let probe =
                PfcProbe { priority: pg.1, sent_at: cx.now, path: vec![], may_drain: false };
            self.pass_on_last_probe(pg.0, &probe, wait, cx);
        }
    }

    /// Forwards a last probe along the queues that kept its `ingress` port paused when it was sent.
    pub(super) fn follow_last_probe(
        &mut self,
        ingress: PortId,
        probe: &PfcProbe,
        cx: &mut Context<'_>,
    ) {
        if probe.sent_at >= remembered_from(cx)
            && let Some(wait) = self.wait_at((ingress, probe.priority), probe.sent_at, cx)
        {
            self.pass_on_last_probe(ingress, probe, wait, cx);
        }
    }

    /// Sends a last probe along the queues of `wait`, or asks whether the cycle is a deadlock if the
    /// probe has come back to where it began.
    ///
    /// A port that is higher than the probe's origin does not drop it, because it may send no probe
    /// of its own. It becomes the origin instead, so the highest port still reports the cycle once
    /// (Chang and Roberts, 1979).
    ///
    /// Every origin has a probe of its own, which would flood a large incast. So a probe has no origin
    /// and no path until it passes a valley, and a Clos has none of those while its routes are intact.
    fn pass_on_last_probe(
        &mut self,
        ingress: PortId,
        probe: &PfcProbe,
        wait: Wait,
        cx: &mut Context<'_>,
    ) {
        let passed_on = &mut self.probe_cache.last_probes;
        while passed_on.keys().next().is_some_and(|&(sent_at, ..)| sent_at < remembered_from(cx)) {
            passed_on.pop_first();
        }
        let origin = probe.path.first().copied();
        let needs_pool_holders = wait.pool_holders.is_none_or(|holders| !holders.is_empty());
        for (here, bytes) in wait.queues {
            if origin == Some(here) {
                self.begin_query(probe, cx);
                continue;
            }
            let is_lower = origin.is_some_and(|it| (here.node, here.port) < (it.node, it.port));
            let before = if is_lower { &probe.path[..] } else { &[] };
            let added = (origin.is_some() || is_valley([ingress, here.port], cx)).then_some(here);
            let path: Vec<_> = before.iter().copied().chain(added).collect();
            let first = path.first().map(|it| (it.node, it.port));
            let key = (probe.sent_at, first, (here.port, probe.priority));
            let may_drain =
                is_lower && (probe.may_drain || bytes < wait.needed || needs_pool_holders);
            if note_probe(&mut self.probe_cache.last_probes, key, may_drain) {
                let link = &mut self.ports[here.port.index()].link;
                link.send_control(Control::LastProbe(PfcProbe { path, may_drain, ..*probe }));
                self.serve(here.port, cx);
            }
        }
    }
}

/// Whether both `ports` lead to higher nodes than this switch, by tier and then by id. Every cycle has
/// such a valley, at its lowest switch.
fn is_valley(ports: [PortId; 2], cx: &Context<'_>) -> bool {
    let topology = &cx.fabric.topology;
    let height = |node| (topology.tier(node), node);
    ports.iter().all(|port| height(topology.ports(cx.node)[port.index()].peer) > height(cx.node))
}

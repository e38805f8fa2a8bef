//! What kept a switch's ingress ports paused at an earlier instant.
//!
//! A release can break a deadlock sooner than any frame can go round it. So last probes and queries
//! ask about the instant at which they began, and a switch that has changed since answers from memory.
//!
//! Remembering at the end of every pause would slow all runs down, and is not needed. Nothing in a
//! deadlock moves until a watchdog acts. So a switch remembers a wait only when its own watchdog is
//! about to disturb that, or a link credit is, or an XON that says that it follows a release. The XON
//! that then ends the wait says so in turn, so the memory spreads exactly as fast as the effect.
//!
//! Any later look at a wait will do for an earlier instant, if it counts only the pauses that have
//! lasted since then.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Switch;
use super::pool_holders::PoolHolders;
use super::port_priority_table::{PgId, QueueId};
use crate::context::Context;
use crate::control::PausedPort;
use crate::ids::PortId;
use crate::units::{Bytes, Time};

/// Frames need up to four rounds to find and confirm a cycle, and a cycle may be several times as long
/// as any route. So waits are remembered for this many base round trips, if the bound is shorter.
const ROUND_TRIPS_REMEMBERED: u64 = 32;

/// The recent waits of each ingress PG, by when they were seen.
pub(super) type WaitHistory = BTreeMap<PgId, BTreeMap<Time, Wait>>;

/// What holds the packets of an ingress PG that is pausing another switch.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Wait {
    /// When the PG's XOFF took effect. Until then its peer may have had an earlier XON to obey.
    since: Time,
    /// The paused ports to other switches that hold the PG's packets, each with the size of those.
    /// One that keeps the PG paused by itself counts as at least `needed`.
    pub queues: Vec<(PausedPort, Bytes)>,
    /// The PG stays paused for as long as it holds this much.
    pub needed: Bytes,
    /// The other queues that must be stuck too, so that the PG's threshold stays low. It is `None` if
    /// those that are paused would not suffice.
    pub pool_holders: Option<PoolHolders>,
}

impl Wait {
    /// Returns the wait as it was at `time`, if the queues that were paused then kept the PG paused.
    fn at(mut self, time: Time) -> Option<Self> {
        self.queues.retain(|(paused, _)| paused.since <= time);
        self.pool_holders.take_if(|holders| holders.iter().any(|(paused, _)| paused.since > time));
        let held: Bytes = self.queues.iter().map(|&(_, bytes)| bytes).sum();
        (self.since <= time && held > Bytes::ZERO && held >= self.needed).then_some(self)
    }
}

/// Returns the earliest instant about which a switch still answers.
pub(super) fn remembered_from(cx: &Context<'_>) -> Time {
    let for_long_cycles = cx.fabric.base_rtt * ROUND_TRIPS_REMEMBERED;
    cx.now - cx.fabric.settings.watchdog.time_to_act().max(for_long_cycles)
}

impl Switch {
    /// Returns what kept `pg` paused at `time`, if its pause could not end before some of those of
    /// this switch's ports to other switches.
    pub(super) fn wait_at(&mut self, pg: PgId, time: Time, cx: &Context<'_>) -> Option<Wait> {
        let history = self.probe_cache.waits.get(&pg);
        match history.and_then(|it| it.range(time..).next()) {
            Some((_, wait)) => wait.clone().at(time),
            None => self.present_wait(pg, time, cx)?.at(time),
        }
    }

    /// Remembers what holds the packets of `pg`, and returns it if it could be part of a deadlock.
    ///
    /// A wait that could not is remembered too, because a link credit may add packets to it.
    pub(super) fn remember_wait(&mut self, pg: PgId, cx: &Context<'_>) -> Option<Wait> {
        let wait = self.present_wait(pg, cx.now, cx)?;
        let history = self.probe_cache.waits.entry(pg).or_default();
        *history = history.split_off(&remembered_from(cx));
        let wait = history.entry(cx.now).or_insert(wait).clone().at(cx.now)?;
        self.ports[pg.0.index()].link.mark_next_xon(pg.1);
        Some(wait)
    }

    /// Remembers the waits of all PGs that depend on the packets in `queue`, which are about to leave it.
    #[cold]
    pub(super) fn remember_waits_for(&mut self, queue: QueueId, cx: &Context<'_>) {
        for pg in self.pgs_waiting_for(queue, cx) {
            self.remember_wait(pg, cx);
        }
        if !self.ports[queue.0.index()].link.can_be_in_cycle(queue.1) {
            return;
        }
        for port in self.port_ids() {
            for priority in cx.fabric.settings.priorities.lossless.iter() {
                self.remember_pool_wait((port, priority), queue, cx);
            }
        }
    }

    /// Remembers the wait of `pg` if `queue` is one of its pool holders.
    fn remember_pool_wait(&mut self, pg: PgId, queue: QueueId, cx: &Context<'_>) {
        if let Some(wait) = self.present_wait(pg, cx.now, cx)
            && wait
                .pool_holders
                .iter()
                .flatten()
                .any(|&(it, priority)| (it.port, priority) == queue)
        {
            let history = self.probe_cache.pool_waits.entry(pg).or_default();
            *history = history.split_off(&remembered_from(cx));
            history.entry(cx.now).or_insert(wait);
        }
    }

    /// Returns the wait of `pg` at `time`, if a release has since disturbed what kept its threshold low.
    pub(super) fn disturbed_wait(&self, pg: PgId, time: Time) -> Option<Wait> {
        let (_, wait) = self.probe_cache.pool_waits.get(&pg)?.range(time..).next()?;
        wait.clone().at(time)
    }

    /// Returns the PGs that have packets in `queue`, if that could be part of a cycle.
    pub(super) fn pgs_waiting_for(&mut self, queue: QueueId, cx: &Context<'_>) -> Vec<PgId> {
        let (egress, priority) = queue;
        if !self.ports[egress.index()].link.can_be_in_cycle(priority) {
            return Vec::new();
        }
        self.contents_of(queue, cx).keys().map(|&ingress| (ingress, priority)).collect()
    }

    /// Whether `pg` must use its headroom until the queue at `egress` drains, because it has packets
    /// beyond that queue's limit.
    fn pins_headroom(&self, egress: PortId, pg @ (ingress, priority): PgId) -> bool {
        let beyond = |port| self.queues.over_limit_from((port, priority), ingress);
        let elsewhere = self.port_ids().filter(|&port| port != egress).map(beyond);
        // After a link credit, the buffer may count fewer such bytes than the queues do.
        let counted = self.buffer.over_limit(pg);
        counted > Bytes::ZERO && beyond(egress) > Bytes::ZERO && elsewhere.sum::<Bytes>() < counted
    }

    /// Returns what holds the packets of `pg` now, if this switch is healthy and pauses another by it.
    /// Only the queues that have been paused since `time` count.
    fn present_wait(
        &mut self,
        pg @ (ingress, priority): PgId,
        time: Time,
        cx: &Context<'_>,
    ) -> Option<Wait> {
        let link = &self.ports[ingress.index()].link;
        if !link.can_be_in_cycle(priority) || !link.is_pausing(priority) || !link.is_healthy() {
            return None;
        }
        let since = link.xoff_obeyed_at(priority, cx)?;
        let mut queues = Vec::new();
        for egress in self.port_ids() {
            let link = &self.ports[egress.index()].link;
            if link.can_be_in_cycle(priority)
                && let Some(paused) = link.as_waiting(priority, cx)
                && paused.since <= time
                && let Some(&bytes) = self.contents_of((egress, priority), cx).get(&ingress)
            {
                queues.push((paused, bytes));
            }
        }
        let needed = self.buffer.least_to_stay_paused(pg, &cx.fabric.settings.switch);
        for (paused, bytes) in &mut queues {
            if *bytes < needed && self.pins_headroom(paused.port, pg) {
                *bytes = needed;
            }
        }
        let own = Vec::from_iter(queues.iter().map(|(paused, _)| (paused.port, priority)));
        let held: Bytes = queues.iter().map(|&(_, bytes)| bytes).sum();
        let (needed, pool_holders) = if held >= needed {
            (needed, self.pool_holders(pg, &own, cx))
        } else if held > Bytes::ZERO
            && let Some(holders) = self.pool_holders_for_part(pg, held, &own, cx)
        {
            // These packets would be too few in an empty pool, but other stuck ones fill it.
            (held, Some(holders))
        } else {
            (needed, None)
        };
        Some(Wait { since, queues, needed, pool_holders })
    }
}

//! How the PFC watchdog tells a deadlock from a cycle of pauses that will dissolve by itself.
//!
//! An ingress port's packets may wait in several queues, and its pause ends when enough of them
//! drain. So a cycle is a deadlock only if the other queues that its pauses depend on are stuck for
//! good too, and the queues that those depend on, and so on. One that waits for a slow or hung host
//! is not. The queues that keep a port's dynamic threshold low are among those that it depends on,
//! whatever their priority (`pool_holders.rs`).
//!
//! The port that has found the cycle learns this by a diffusing computation (Chandy, Misra and Haas,
//! 1983). It sends a query, which each switch passes on along the stuck queues that keep the asking
//! port paused. A switch answers once those have answered, and does not wait for a queue that the
//! query has passed already. A node whose pause may end stays silent, so the first port gets its
//! answer only if nothing can drain.
//!
//! A query is about one instant, which is when the probe of its cycle was sent. Every switch answers
//! for that instant (`wait_history.rs`), so a pause may be of any age, and may have been broken since.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Switch;
use super::port_priority_table::{PgId, QueueId};
use super::wait_history::remembered_from;
use crate::context::Context;
use crate::control::{Control, PfcProbe, PfcQuery};
use crate::ids::{NodeId, PortId, Priority};
use crate::units::{Bytes, Time};

/// Names a query by the probe that found its cycle: when that was sent, from which port, for which
/// priority, and whether its path may drain. Two copies of a last probe that differ in that can return.
type QueryId = (Time, NodeId, PortId, Priority, bool);

/// The recent queries that have come through one switch.
pub(super) type Queries = BTreeMap<QueryId, Query>;

/// What a switch remembers of one query.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Query {
    /// The queues for which the query has been sent.
    asked: BTreeSet<QueueId>,
    /// Those that have not had their answers, each with the ingress PG that waits for it. That is
    /// `None` for the queue at which the query began.
    unanswered: BTreeMap<QueueId, Option<PgId>>,
}

fn id_of(cycle: &PfcProbe) -> QueryId {
    (cycle.sent_at, cycle.path[0].node, cycle.path[0].port, cycle.priority, cycle.may_drain)
}

impl Switch {
    /// Asks whether a cycle that begins at this switch is a deadlock.
    pub(super) fn begin_query(&mut self, cycle: &PfcProbe, cx: &mut Context<'_>) {
        self.forget_old_queries(cx);
        self.ask((cycle.path[0].port, cycle.priority), None, cycle, cx);
    }

    /// Passes a query on along stuck queues that suffice to keep its `ingress` port paused. If there
    /// are none, the query is not answered.
    pub(super) fn follow_query(&mut self, ingress: PortId, query: &PfcQuery, cx: &mut Context<'_>) {
        let (cycle, pg) = (&query.cycle, (ingress, query.priority));
        if cycle.sent_at < self.forget_old_queries(cx) {
            return;
        }
        let Some(mut wait) = self.wait_at(pg, cycle.sent_at, cx) else { return };
        if wait.pool_holders.is_none() {
            // Pool holders suffice only together with the queues for which they were chosen.
            wait = self.disturbed_wait(pg, cycle.sent_at).unwrap_or(wait);
        }
        let Some(pool_holders) = wait.pool_holders else { return };
        // Each further queue could lead to one that drains, so as few as possible are asked.
        let is_on_cycle = |port| {
            query.priority == cycle.priority
                && cycle.path.iter().any(|it| (it.node, it.port) == (cx.node, port))
        };
        let long = cx.fabric.settings.watchdog.stuck_after();
        wait.queues.sort_by_key(|&(paused, bytes)| {
            (!is_on_cycle(paused.port), cycle.sent_at - paused.since < long, Reverse(bytes))
        });
        let mut held = Bytes::ZERO;
        for (paused, bytes) in wait.queues {
            if held < wait.needed {
                self.ask((paused.port, query.priority), Some(pg), cycle, cx);
            }
            held += bytes;
        }
        for (paused, priority) in pool_holders {
            self.ask((paused.port, priority), Some(pg), cycle, cx);
        }
        self.answer_if_all_are_stuck(pg, cycle, cx);
    }

    /// Takes the answer to a query that was sent on the port `egress`.
    pub(super) fn on_stuck(&mut self, egress: PortId, answer: PfcQuery, cx: &mut Context<'_>) {
        let (cycle, queue) = (answer.cycle, (egress, answer.priority));
        let query = self.probe_cache.queries.get_mut(&id_of(&cycle));
        let Some(asker) = query.and_then(|it| it.unanswered.remove(&queue)) else { return };
        match asker {
            Some(pg) => self.answer_if_all_are_stuck(pg, &cycle, cx),
            None => self.break_deadlock(cycle, cx),
        }
    }

    /// Sends the query along `queue` for the ingress PG `asker`, unless it has been sent there before.
    fn ask(
        &mut self,
        queue @ (egress, priority): QueueId,
        asker: Option<PgId>,
        cycle: &PfcProbe,
        cx: &mut Context<'_>,
    ) {
        let query = self.probe_cache.queries.entry(id_of(cycle)).or_default();
        if query.asked.insert(queue) {
            query.unanswered.insert(queue, asker);
            let question = PfcQuery { cycle: cycle.clone(), priority };
            self.ports[egress.index()].link.send_control(Control::Query(question));
            self.serve(egress, cx);
        }
    }

    fn answer_if_all_are_stuck(
        &mut self,
        pg @ (ingress, priority): PgId,
        cycle: &PfcProbe,
        cx: &mut Context<'_>,
    ) {
        let query = &self.probe_cache.queries[&id_of(cycle)];
        if !query.unanswered.values().any(|&asker| asker == Some(pg)) {
            let answer = PfcQuery { cycle: cycle.clone(), priority };
            self.ports[ingress.index()].link.send_control(Control::Stuck(answer));
            self.serve(ingress, cx);
        }
    }

    /// Forgets the queries whose probes were sent too long ago to be answered, and returns that time.
    fn forget_old_queries(&mut self, cx: &Context<'_>) -> Time {
        let too_old = remembered_from(cx);
        self.probe_cache.queries.retain(|&(sent_at, ..), _| sent_at >= too_old);
        too_old
    }
}

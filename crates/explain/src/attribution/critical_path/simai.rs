//! The steps of a critical path that only SimAI's conventions have: a delay before every message, and
//! receivers that learn of a message from its last ACK.

use fabric_measure::delivered_ns;
use fabric_measure::units::Nanos;
use fabric_model::ids::MessageId;
use fabric_model::workload::launch_of;
use fabric_records::MessageRow;

use super::{ByHost, Cursor, PathWalk};
use crate::Cause;
use crate::keys::Span;

impl PathWalk<'_> {
    /// Accounts for the delay before a collective's `message`, and returns its length. It is zero
    /// unless the collective follows SimAI's schedule.
    pub(super) fn simai_start_delay(&mut self, message: &MessageRow) -> u64 {
        let plan = launch_of(&self.cx.fabric.loads, MessageId(message.id)).map(|it| it.plan);
        let Some(plan) = plan.filter(|plan| plan.is_simai()) else { return 0 };
        let delay_ns = plan.start_latency().as_nanos();
        self.spend(Cause::Latency, delay_ns as f64, || {
            format!("Each message starts {} after it is ready.", Nanos::from(delay_ns))
        });
        delay_ns
    }

    /// If receivers learn of messages from their ACKs, continues with the message of a collective to
    /// the sender of `message` whose ACK it learnt of within `span`.
    pub(super) fn released_by_senders_ack(
        &mut self,
        message: &MessageRow,
        span: Span,
        by_host: &ByHost,
    ) -> Option<Cursor> {
        // In SimAI's own schedule, the time that the news takes is part of the delay before each message.
        let launch = launch_of(&self.cx.fabric.loads, MessageId(message.id));
        let is_simai = launch.is_some_and(|it| it.plan.is_simai());
        let news_ns = if is_simai { 0 } else { self.cx.fabric.out_of_band_delay.as_nanos() };
        let (host, span) = (message.src, span.with_lead(news_ns));
        let qps = by_host.get(&host).filter(|_| self.cx.fabric.receivers_learn_at_ack())?;
        let arrivals = qps.iter().filter(|qp| qp.src != host).flat_map(|qp| qp.during(span));
        let is_trigger = |row: &&MessageRow| {
            row.acked_ns.is_some_and(|at_ns| at_ns <= span.until_ns)
                && self.cx.is_of_collective(row.id)
        };
        let trigger = arrivals.map(|it| it.row).filter(is_trigger).max_by_key(|row| row.id)?;
        let ack = Nanos::from(trigger.acked_ns?.saturating_sub(delivered_ns(trigger)?) + news_ns);
        self.spend(Cause::Latency, ack.0, || {
            format!("A rank waits {ack} until the sender of its data has the last ACK.")
        });
        Some(Cursor::Transfer(trigger.clone()))
    }
}

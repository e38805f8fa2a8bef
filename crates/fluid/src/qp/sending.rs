//! What a QP does in the first phase of a step: it learns what it may send, sends, and tells the links.

use fabric_model::ids::QpId;
use fabric_model::record::Event;

use super::control::BYTES_PER_PICO;
use super::telemetry::Sending;
use super::{Allowance, Posted, Qp, Turns};
use crate::arbiter::least;
use crate::clock::{NEVER, Picos, Step};
use crate::completions::Completions;
use crate::context::Context;
use crate::random_queue::Pieces;

/// What a QP has yet to send, and its highest rate in bytes per picosecond.
pub(crate) struct Demand {
    pub bytes: f64,
    pub rate: f64,
}

impl Qp {
    /// Dates the next message back, as if it had begun when it was posted or when its link was `free`.
    #[inline]
    pub fn date_back(&mut self, free: Picos, cx: &Context<'_>) {
        if let Some(message) = self.messages.get_mut(self.sending as usize) {
            message.lateness =
                cx.step.from.saturating_sub(message.sends_from().max(free)).min(cx.net.step) as u32;
        }
    }

    /// Returns whether so little of the next message is left that the QP should keep its turn, on a link with this
    /// `capacity` in a step.
    ///
    /// If every such rest waited for its next turn, the messages of a ring's channels would end together, and the
    /// link would idle until their successors came. With packets, channels drift apart; see journal/211.
    #[inline]
    pub fn is_nearly_sent(&self, capacity: u64) -> bool {
        self.next_to_send().is_some_and(|(_, left)| left * 3 <= capacity)
    }

    /// Returns what the QP would send in a round, or `None` if feedback may soon change that.
    #[inline]
    pub fn calm_demand(&self, cx: &Context<'_>) -> Option<Demand> {
        let mut queues = cx.board.congested_along(&self.route.data, self.class);
        let is_calm = queues.all(|queue| queue.is_calm.get() && !self.reads_acks)
            && self.recovery.as_ref().is_none_or(|it| it.is_over())
            && self.credit.is_none()
            && self.corruption == 0.0
            && !self.route.data.is_empty();
        is_calm.then(|| Demand {
            bytes: (self.end - self.sent) as i64 as f64,
            rate: self.control.rate(),
        })
    }

    pub fn pauses_nic(&self, cx: &Context<'_>) -> bool {
        self.transit.pauses_nic(&self.route.data, self.class, cx)
    }

    /// Notes that the rest of the message that was being sent has left `at` that time.
    #[inline]
    pub fn send_rest(&mut self, at: Picos) {
        let message = &mut self.messages[self.sending as usize];
        message.last_byte_at = at - u64::from(message.lateness);
        self.sent_in_step += message.end - std::mem::replace(&mut self.sent, message.end);
        self.sending += 1;
        self.renew_next();
    }

    /// Takes in the feedback that is due, and returns what the QP may send in a `span`, if anything.
    #[inline]
    pub fn prepare(
        &mut self,
        (turns, span): (Turns, &Step),
        completions: &mut Completions,
        cx: &Context<'_>,
    ) -> Option<Allowance> {
        let (net, step) = (cx.net, &cx.step);
        self.pacer.held_until = 0;
        self.stride = turns.stride;
        if self.route.data.is_empty() {
            if self.sent < self.end {
                self.retry(completions, cx);
            }
            return None;
        }
        self.control.catch_up(step, &mut self.random, net);

        if self.recovery.is_some() {
            let resends_at = self.recover(completions, cx);
            if resends_at >= span.until {
                self.pacer.held_until = resends_at;
                return None;
            }
        }
        if self.sent_until >= span.until {
            self.pacer.held_until = self.sent_until;
            return None;
        }
        if self.next.sends_from >= span.until {
            return None;
        }
        let round_trip =
            || (self.route.fixed + self.route.back) as i64 as f64 + f64::from(self.queueing);
        let (mut bytes, horizon) =
            (f64::INFINITY, u64::from(turns.stride) * (span.until - span.from));
        if self.control.limits.window < f64::INFINITY {
            bytes = self.control.room(step.from + horizon, net)
                * (horizon as i64 as f64 / round_trip()).max(1.0);
        }
        if let Some(credit) = &mut self.credit {
            credit.catch_up(&mut self.control, cx);
            // A limit is spread over the step, which must not delay a rest that has all its credit.
            if credit.balance < self.end - self.sent {
                bytes = bytes.min(credit.balance as f64);
            }
        }
        if bytes < 1.0 {
            self.pacer.held_until = NEVER;
            return None;
        }
        let mut rate = self.control.rate();
        if self.next.window < f64::INFINITY {
            rate = least(rate, self.next.window / round_trip());
        }
        let line_rate = self.control.path.line_rate.as_bps() * BYTES_PER_PICO;
        let mut allowance = self.pacer.allow(rate, line_rate, (turns, span), cx)?;
        if allowance.bytes == f64::INFINITY
            && (self.control.in_flight > 0 || (self.end - self.sent) as i64 as f64 > bytes)
        {
            // The window opens as ACKs arrive, which they do throughout the step.
            allowance.rate = least(allowance.rate, bytes / span.length);
        }
        Some(Allowance {
            bytes: least(allowance.bytes, bytes),
            from: allowance.from.max(self.sent_until),
            ..allowance
        })
    }

    /// Notes that the NIC has sent from `from` to `until`, and has `left` so much of its last message.
    #[inline]
    pub fn end_sending(&mut self, (from, until): (Picos, Picos), left: u64, cx: &mut Context<'_>) {
        if let Some((_, unsent)) = self.next_to_send() {
            let bytes = unsent.saturating_sub(left.max(1));
            self.sent += bytes;
            self.sent_in_step += bytes;
        }
        if self.sent_in_step == 0 {
            return;
        }
        if !self.has_backed_off && self.control.is_backed_off() {
            self.record_backoff(cx);
        }
        let routing = &cx.net.fabric.settings.routing;
        if routing.balance.has_flowlets() {
            self.starts_flowlet =
                self.sent_until == 0 || from >= self.sent_until + routing.flowlet_gap.as_picos();
        }
        (self.sent_from, self.sent_until) = (from, until);

        let rate = self.control.rate();
        self.pacer.on_sent(self.sent_in_step, rate);
        let (bytes, is_last) = (self.sent_in_step, self.sent == self.end);
        if cx.net.fabric.needs.telemetry {
            let goes_on = !is_last && self.stride == 1;
            self.control.acking().last_sending =
                Sending { from, until, bytes: bytes as f32, goes_on };
        }
        let rtt = || {
            let waits =
                [&self.route.data, &self.route.acks].map(|it| cx.board.wait_along(it, self.class));
            self.route.there(cx.net.packet) + self.route.back + waits[0] + waits[1]
        };
        // A round's bytes leave after this step too, and no event may be later than a hand-over at its end.
        let times = (from.min(cx.step.until - 1), until.min(cx.step.until - 1));
        self.control.on_sent((times, cx.step.middle()), (bytes, is_last), rtt, cx.net);
        if let Some(credit) = &mut self.credit {
            credit.balance = credit.balance.saturating_sub(self.sent_in_step);
        }
        cx.signals.bytes.0 += self.sent_in_step;
        cx.link_bytes += self.sent_in_step * self.route.data.len() as u64;
    }

    #[cold]
    fn record_backoff(&mut self, cx: &mut Context<'_>) {
        self.has_backed_off = true;
        let Posted { posted_at, ref ready, .. } = self.messages[0];
        if !ready.message.id.is_clear_to_send() {
            let event = Event::BackedOff { id: ready.message.id, qp: QpId(self.id) };
            cx.record(posted_at.max(cx.step.from), self.address.src, event);
        }
    }

    /// Returns whether all that the QP has under way was sent in this step, and counts among the
    /// [bursts](crate::bursts). NCCL's slices do not, because clear-to-sends space them out.
    #[inline]
    pub(super) fn is_burst(&self, cx: &Context<'_>) -> bool {
        self.ends_without_nccl()
            && self.end - self.arrived == self.sent_in_step
            && self.sent_in_step > 0
            && self.sent_until <= cx.step.until
    }

    /// Tells the links of the route what to expect in this step. The QP's lane stands for so many QPs `in_lane`.
    #[inline]
    pub fn offer(&mut self, round: Option<usize>, in_lane: u32, cx: &mut Context<'_>) {
        let Some(&last_link) = self.route.data.last() else { return };
        let (route, sent) = (&self.route.data, self.sent_in_step);
        if self.is_burst(cx) {
            cx.board.bursts[last_link as usize].add(
                sent,
                (self.sent_from, self.sent_until),
                &cx.step,
            );
        }
        if cx.net.fabric.needs.telemetry && sent > 0 && self.carries_piece() {
            let steps = round.map_or(self.stride.into(), |it| cx.step.left_of(it));
            cx.offer_pieces(&route[1..], Pieces::new(sent, steps, in_lane));
        }
        if self.starts_flowlet && cx.net.fabric.settings.routing.balance.is_adaptive() {
            let in_step = sent / round.map_or(1, |it| cx.step.left_of(it));
            route[1..]
                .iter()
                .for_each(|&it| cx.board.starting[it as usize].add(cx.step.number, in_step));
        }
        match round {
            Some(round) if sent > 0 => {
                self.transit.offer_for_round(route, self.class, (sent, round), cx)
            }
            _ => self.transit.offer(route, self.class, sent, cx),
        }
        if let Some(config) = &cx.net.fabric.needs.granting
            && let from = self.next_to_send().map_or(0, |it| it.0)
            && from < cx.step.until
            && let Some(credit) = &mut self.credit
        {
            credit.ask(last_link, (from, self.end - self.sent), config, &self.control, cx);
            self.count_as_sharer(cx);
        }
    }
}

//! Serves the links that have a backlog or a pause. All other links cost nothing.
//!
//! A queue knows only how many bytes joined it in each step, and serves those first in, first out. Each QP
//! remembers its own part of them (`qp/transit.rs`). Bytes that will leave within one more step are passed
//! on early, with their wait as a delay, so a QP keeps nothing for a shallow queue.

use std::collections::VecDeque;

use fabric_model::ids::{NodeId, PortId};
use fabric_model::record::{Event, Record, WatchdogStep};
use fabric_model::units::{Bytes, Duration};
use fabric_model::{prefetch, prefetch_lines};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::board::{LinkId, PLACES, Position, QueueCell};
use crate::classes::{self, ByClass, Class};
use crate::clock::{Picos, time};
use crate::context::Context;
use crate::links::Link;
use crate::shared::Count;

/// A queue is not calm if its link needs more steps than this for it.
const MAX_CALM_STEPS: f64 = 2.0;

/// A QP's bytes of one step stay together if a link sends at least this many times as much in a step.
const MIN_WHOLE_BATCHES_IN_A_STEP: u64 = 3;

/// A link has an incast if it is offered more than this many times what it can send.
pub(crate) const MIN_INCAST_LOAD: u64 = 2;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct BusyLink {
    pub id: LinkId,
    queues: SmallVec<[Queue; 1]>,
    /// The bytes of the queues that the pool counts.
    in_pool: u64,
    /// The bytes from this link that the pool at its far end counts as in the headroom.
    in_headroom: u64,
    since: Picos,
    /// How much more it could have sent in the last step.
    spare: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Queue {
    /// The bytes that have been passed on early, and that the link has yet to send.
    ahead: u64,
    /// What [`QueueCell::uncharged`] was before the last step.
    uncharged: u64,
    /// The part of that for which the link has had no time.
    excess: u64,
    /// The number and the bytes of each step whose arrivals wait, and how many of the first have left.
    batches: VecDeque<(u64, u64)>,
    head_sent: u64,
    /// The bytes of `batches` that have not left.
    waiting: u64,
    /// An estimate of the current step's batch, which the QPs have yet to report.
    joining: u64,
    /// The part of `joining` that rounds have brought. No QP holds or reports it, but it takes its turn.
    of_rounds: u64,
    /// The headers of the packets that it has trimmed, which wait in a queue of their own.
    headers: u64,
    /// The bytes that leave in a step, averaged over about the time for which they have waited.
    mean_sent: f32,
    paused_since: Option<Picos>,
    /// Whether the last PFC frame that the far end has sent is an XOFF.
    has_xoff: bool,
    /// How much of this queue's bytes the far end then had in its pool, and how much is in its headroom now.
    charged_to_pool: u64,
    in_headroom: u64,
    /// The step in which each PFC frame takes effect that is still in a long cable.
    pfc_frames: VecDeque<u64>,
    /// Whether an XON is on its way, which takes a step.
    is_resuming: bool,
    /// The greatest depth of a port since the last sample, and whether that sample was above the floor.
    peak: u64,
    was_sampled: bool,
}

/// One queue's place in the fabric.
#[derive(Clone, Copy)]
struct Place<'a> {
    id: LinkId,
    link: &'a Link,
    class: Class,
    cell: &'a QueueCell,
}

impl<'a> Place<'a> {
    fn of(id: LinkId, class: usize, cx: &Context<'a>) -> Self {
        let (link, cell) = (cx.net.link(id), cx.board.queue(id, class as u8));
        Self { id, link, class: cx.net.classes[class], cell }
    }

    /// Returns how many bytes of one QP stay together, in a step in which so many are `offered` in all.
    ///
    /// An incast puts many other packets between those of a QP, and each can then cause a CNP. If they left
    /// together, the interval between CNPs would hide all but the first.
    fn max_whole_batch(self, offered: u64, cx: &Context<'_>) -> u64 {
        let capacity = self.link.capacity as u64;
        let most = capacity / MIN_WHOLE_BATCHES_IN_A_STEP;
        let is_incast = offered > MIN_INCAST_LOAD * capacity;
        if is_incast && cx.net.fabric.needs.cnp_interval.is_some() {
            most.min(cx.net.packet)
        } else {
            most
        }
    }

    fn record(self, cx: &mut Context<'_>, event: impl Fn(PortId) -> Event) {
        for &(node, port) in &self.link.ports {
            cx.link_records
                .push((self.id, Record { at: time(cx.step.from), node, event: event(port) }));
        }
    }
}

impl BusyLink {
    pub fn new(id: LinkId, cx: &Context<'_>) -> Self {
        let queue = |class| Queue {
            uncharged: cx.board.queue(id, class).uncharged.get(),
            ..Queue::default()
        };
        let queues = (0..cx.net.classes.len() as u8).map(queue).collect();
        Self { id, queues, in_pool: 0, in_headroom: 0, since: cx.step.from, spare: 0 }
    }

    /// Starts loading what serving the link will need. The second `stage` reads what the first has loaded.
    #[inline]
    pub fn prefetch(&self, stage: usize, cx: &Context<'_>) {
        if stage == 0 {
            prefetch_lines(cx.net.link(self.id), 0..2);
            prefetch(cx.board.link(self.id));
            return (0..self.queues.len())
                .for_each(|it| prefetch_lines(cx.board.queue(self.id, it as u8), 0..2));
        }
        prefetch(cx.board.link(cx.board.link(self.id).reverse));
        let pool = cx.net.link(self.id).pool as usize;
        prefetch(&cx.board.pools[pool]);
        prefetch(&cx.board.headrooms[pool]);
        for Queue { batches, .. } in &self.queues {
            [batches.front(), batches.back()].into_iter().flatten().for_each(|it| prefetch(&it.0));
        }
    }

    /// Sends one step's bytes, and tells the QPs which those are.
    pub fn serve(&mut self, cx: &mut Context<'_>) {
        let (link, cell, step) = (cx.net.link(self.id), cx.board.link(self.id), cx.step.number);
        let total = if link.is_from_host { 0 } else { cell.load.in_step(&cx.step) };
        let mut of_rounds = cell.load.of_rounds(&cx.step).min(total);
        let (mut offered, mut shares, mut rest) = ([0; 8], ByClass::default(), total);
        for (class, queue) in self.queues.iter_mut().enumerate().rev() {
            let place = Place::of(self.id, class, cx);
            offered[class] =
                if class == 0 { rest } else { place.cell.load.in_step(&cx.step).min(rest) };
            rest -= offered[class];
            if !cx.net.has_one_queue_for_classes(link) {
                queue.charge(place, self.spare);
            }
            queue.collect(place, step);
            queue.of_rounds = if class == 0 {
                of_rounds
            } else {
                place.cell.load.of_rounds(&cx.step).min(of_rounds)
            };
            of_rounds -= queue.of_rounds;
            if !queue.obey_pfc(place, cx) {
                let bytes = (queue.ahead + queue.waiting + offered[class]) as f64;
                shares[class] = bytes.min(cx.most_in_release(self.id, place.cell));
            }
        }
        let capacity = link.capacity - cx.acks_on(self.id).min(link.capacity / 2.0);
        let capacity = capacity - self.send_headers(capacity, &shares, cx);
        if cx.net.has_one_queue_for_classes(link) {
            shares = self.oldest_first(capacity, &offered, step);
        } else {
            classes::share(&cx.net.classes, capacity, &mut shares);
        }
        let (mut all_sent, mut is_congested) = (0, false);
        for (class, queue) in self.queues.iter_mut().enumerate() {
            let (place, sent) = (Place::of(self.id, class, cx), shares[class] as u64);
            queue.send(offered[class], sent, place, cx);
            queue.admit(place, cx);
            queue.forecast(offered[class], sent, place, cx);
            queue.forecast_wait(sent, place, cx);
            queue.observe(sent, self.since, place, cx);
            if class > 0 {
                place.cell.load.correct(offered[class], sent);
            }
            all_sent += sent;
            is_congested |= queue.depth() + queue.headers > 0
                || queue.paused_since.is_some()
                || queue.has_xoff
                || !queue.pfc_frames.is_empty();
        }
        assert!(all_sent <= cell.capacity, "a link has sent more than its rate allows");
        self.spare = cell.capacity - all_sent;
        cell.load.correct(total, all_sent);
        cell.served_step.set(step as u32);
        let held = cx.board.pools[link.pool as usize].get();
        cx.board.pool_peaks[link.pool as usize].raise_to(held);
        cx.signals.fullest_buffer =
            cx.signals.fullest_buffer.max(cx.net.in_one_switch(link.pool, held));
        cx.board.is_congested.change_to(self.id, is_congested);
    }

    /// Sends trimmed headers, and returns how much of the `capacity` they take. They have their share of the link, or all that the
    /// `demands` of data leave.
    #[inline]
    fn send_headers(&mut self, capacity: f64, demands: &ByClass, cx: &Context<'_>) -> f64 {
        let waiting: u64 = self.queues.iter().map(|it| it.headers).sum();
        if waiting == 0 {
            return 0.0;
        }
        let most = (capacity * cx.net.share_of_headers).max(capacity - demands.iter().sum::<f64>());
        // A dead link loses them.
        let kept = if capacity > 0.0 { (1.0 - most / waiting as f64).max(0.0) } else { 0.0 };
        self.queues.iter_mut().for_each(|it| it.headers = (it.headers as f64 * kept) as u64);
        most.min(waiting as f64)
    }

    /// Shares the `capacity` of a slow receiver, which has one queue for all classes, in the order in which their bytes came.
    fn oldest_first(&self, mut capacity: f64, offered: &[u64], step: u64) -> ByClass {
        let mut batches = Vec::new();
        for (class, queue) in self.queues.iter().enumerate() {
            let (mut sent, mut listed) = (queue.head_sent, 0);
            for &(number, bytes) in &queue.batches {
                if listed as f64 >= capacity {
                    break;
                }
                let left = bytes - std::mem::take(&mut sent);
                batches.push((number, class, left));
                listed += left;
            }
            batches.push((step, class, offered[class]));
        }
        batches.sort_unstable();
        let mut shares = ByClass::default();
        for of_step in batches.chunk_by(|a, b| a.0 == b.0) {
            let bytes = of_step.iter().map(|it| it.2).sum::<u64>() as f64;
            let served = capacity.min(bytes);
            for &(_, class, own) in of_step {
                shares[class] += own as f64 * (served / bytes.max(1.0));
            }
            capacity -= served;
        }
        shares
    }

    /// Says what the link's service has changed in the `pools`, and returns whether it must be served again.
    #[inline]
    pub fn end_step<'a>(
        &mut self,
        pools: &mut Vec<(&'a Count, u64)>,
        cx: &mut Context<'a>,
    ) -> bool {
        let link = cx.net.link(self.id);
        let in_pool = self.queues.iter().map(|it| it.waiting + it.joining + it.headers).sum();
        let in_headroom = self.queues.iter().map(|queue| queue.in_headroom).sum();
        let mut change = |sum: &'a Count, old: &mut u64, new: u64| {
            let more = new.wrapping_sub(std::mem::replace(old, new));
            match pools.last_mut() {
                _ if more == 0 => {}
                Some(last) if std::ptr::eq(last.0, sum) => last.1 = last.1.wrapping_add(more),
                _ => pools.push((sum, more)),
            }
        };
        change(&cx.board.pools[link.pool as usize], &mut self.in_pool, in_pool);
        change(&cx.board.headrooms[link.peer_pool as usize], &mut self.in_headroom, in_headroom);
        let is_congested = cx.board.is_congested.get(self.id);
        if !is_congested {
            for (class, queue) in self.queues.iter_mut().enumerate() {
                let place = Place::of(self.id, class, cx);
                place.cell.was_paused.set(false);
                if queue.was_sampled {
                    queue.sample(0, place, cx);
                }
            }
        }
        is_congested
    }

    pub fn pauses(&self) -> u64 {
        self.queues.iter().filter(|queue| queue.paused_since.is_some()).count() as u64
    }

    /// Ends the pauses that are under way at the end of the run.
    pub fn finish(mut self, cx: &mut Context<'_>) {
        for (class, queue) in self.queues.iter_mut().enumerate() {
            queue.resume(Place::of(self.id, class, cx), cx);
        }
    }
}

fn ratio(part: u64, whole: u64) -> f32 {
    (part as f32 / whole.max(1) as f32).min(1.0)
}

/// Returns the position of this `share` of the bytes that joined in a `step`.
fn position(step: u64, share: f32) -> Position {
    step * PLACES + (share * PLACES as f32) as u64
}

impl Queue {
    fn depth(&self) -> u64 {
        self.ahead + self.waiting + self.joining
    }

    /// Adds up what QPs have moved beyond their offers, as far as the link had no time to spare. Whatever that has beyond the bytes
    /// of a step counts as passed on early, so the link makes up for it.
    ///
    /// Small batches pass or wait whole, by lot. Without this, a full link would pass more than its rate while they are lucky.
    fn charge(&mut self, Place { link, cell, .. }: Place<'_>, spare: u64) {
        let more = cell.uncharged.get().wrapping_sub(self.uncharged) as i64;
        let excess = self.excess.saturating_add_signed(more).saturating_sub(spare);
        self.excess = excess.min(link.capacity as u64);
        self.ahead += excess - self.excess;
        self.uncharged = cell.uncharged.get().wrapping_sub(excess - self.excess);
        cell.uncharged.set(self.uncharged);
    }

    /// Takes in the bytes that QPs left waiting in the step before this one.
    fn collect(&mut self, place: Place<'_>, step: u64) {
        let joined = place.cell.joined.get() + self.of_rounds;
        if joined > 0 {
            place.cell.joined.set(0);
            self.batches.push_back((step - 1, joined));
            self.waiting += joined;
        }
        self.joining = 0;
        if place.link.is_slowed {
            place.cell.was_paused.set(true);
        }
        if place.link.capacity == 0.0 {
            // A dead link loses its bytes. Its pause must still come to an end.
            (self.ahead, self.waiting, self.head_sent) = (0, 0, 0);
            self.batches.clear();
        }
    }

    /// Returns whether the buffer at the far end asks for a pause.
    fn is_peer_full(&mut self, place: Place<'_>, cx: &Context<'_>) -> bool {
        let charged = place.cell.charged.get();
        self.in_headroom = 0;
        if charged == 0 {
            return false;
        }
        let excess = cx.net.above_xoff(place.link, charged, cx.board);
        if !self.has_xoff {
            // The threshold was passed during the last step.
            let overshoot =
                (excess * place.link.width / cx.net.buffer_share).min(place.link.capacity);
            self.charged_to_pool = if excess > 0.0 {
                charged.saturating_sub(overshoot.ceil() as u64)
            } else {
                u64::MAX
            };
        }
        // What comes after the threshold goes into the headroom, which must be empty for an XON. So a threshold that
        // rises ends no pause, until that many of the priority group's own bytes have left.
        self.in_headroom = charged.saturating_sub(self.charged_to_pool);
        self.in_headroom > 0
            || (self.has_xoff && excess + place.link.xon_offset > 0.0)
            || place.cell.forced_step.get() == cx.step.number
    }

    /// Pauses or resumes the queue as the buffer at the far end demands, and returns whether it is paused.
    fn obey_pfc(&mut self, place: Place<'_>, cx: &mut Context<'_>) -> bool {
        let is_full = self.is_peer_full(place, cx);
        if std::mem::replace(&mut self.has_xoff, is_full) != is_full {
            self.pfc_frames.push_back(cx.step.number + place.link.steps_in_cable);
        }
        self.pfc_frames.pop_front_if(|step| *step <= cx.step.number);
        // XOFFs and XONs alternate, so the frames that are on their way tell which was the last to arrive.
        let must_pause = is_full == self.pfc_frames.len().is_multiple_of(2);
        if self.is_resuming {
            self.resume(place, cx);
        } else if must_pause || self.paused_since.is_some() {
            let since = *self.paused_since.get_or_insert(cx.step.from);
            let (length, watchdog) = (cx.step.until - since, &cx.net.fabric.settings.watchdog);
            cx.signals.longest_pause = cx.signals.longest_pause.max(Duration::from_picos(length));

            // A long pause is lifted for a step even without a watchdog, so no cycle of pauses locks.
            let is_released = must_pause && length > cx.net.longest_pause;
            if is_released && watchdog.is_lossless() {
                let (step, priority, since) =
                    (WatchdogStep::TimedXon, place.class.priority, time(since));
                let peer = Place { link: cx.net.link(place.link.reverse), ..place };
                peer.record(cx, |port| Event::WatchdogActed { step, port, priority, since });
            }
            if is_released && !cx.net.may_have_cycles {
                place.cell.released_step.set(cx.step.number + 1);
            }
            self.is_resuming = !must_pause || is_released;
            place.cell.is_paused.set(!self.is_resuming);
            place.cell.was_paused.set(true);
        }
        self.paused_since.is_some()
    }

    fn resume(&mut self, place: Place<'_>, cx: &mut Context<'_>) {
        let Some(since) = self.paused_since.take() else { return };
        self.is_resuming = false;
        place.cell.is_paused.set(false);
        place.cell.totals.paused.add(cx.step.from - since);
        place.cell.totals.pauses.add(1);
        cx.signals.pauses += 1;
        let priority = place.class.priority;
        place.record(cx, |port| Event::PauseEnded { port, priority, since: time(since) });
    }

    /// Works out which bytes are passed on, if so many are `offered` and the link has `sent` so many.
    fn send(&mut self, offered: u64, sent: u64, place: Place<'_>, cx: &Context<'_>) {
        let (cell, step) = (place.cell, cx.step);
        let depth = self.ahead + self.waiting + offered - sent;
        let most_ahead = self.most_ahead(sent, place, cx);
        let was_ahead = std::mem::replace(&mut self.ahead, depth.min(most_ahead));
        let mut leaving = sent + self.ahead - was_ahead;
        let (all_leaving, mut byte_steps) = (leaving, 0);
        while let Some(&(number, bytes)) = self.batches.front() {
            let taken = leaving.min(bytes - self.head_sent);
            byte_steps += taken * (step.number - number);
            leaving -= taken;
            self.waiting -= taken;
            self.head_sent += taken;
            if self.head_sent < bytes {
                break;
            }
            self.batches.pop_front();
            self.head_sent = 0;
        }
        self.joining = offered - leaving;
        self.of_rounds = self.joining * self.of_rounds.min(offered) / offered.max(1);

        let (head_step, head_bytes) = self.batches.front().copied().unwrap_or((step.number, 1));
        let head = position(head_step, ratio(self.head_sent, head_bytes));
        cell.head.set(if sent == 0 && self.waiting > 0 { 0 } else { head });
        cell.max_whole_batch.set(place.max_whole_batch(offered, cx).min(u32::MAX.into()) as u32);
        let is_open = self.waiting + self.joining == 0 && self.paused_since.is_none();
        cell.passing.set(if is_open { 1.0 } else { ratio(leaving, offered) });

        let mean_ahead = (was_ahead + self.ahead) / 2;
        let of_whole_link = mean_ahead as f32 / (place.link.capacity as f32).max(1.0);
        let ahead = ratio(mean_ahead, sent).max(of_whole_link) * step.length as f32;
        let steps_waited = match all_leaving {
            0 => (step.number - head_step) as f32,
            _ => byte_steps as f32 / all_leaving as f32,
        };
        let paused = self.paused_since.map_or(0, |since| step.middle() - since) as f32;
        cell.wait_ahead.set(ahead);
        cell.wait.set((ahead + steps_waited * step.length as f32).max(paused));
    }

    /// Returns how many bytes may have been passed on early, after a step in which the link has `sent` so many.
    fn most_ahead(&self, sent: u64, place: Place<'_>, cx: &Context<'_>) -> u64 {
        // Bytes that were passed on early would keep their class's share of a slow receiver for ever.
        if cx.net.has_one_queue_for_classes(place.link) {
            return 0;
        }
        sent.min(self.limit(place, cx) as u64).max(self.ahead.saturating_sub(sent))
    }

    /// Tells the QPs what will be passed on in the next step, if the link sends as much again and is offered as much again.
    /// The bytes that the queue loses must have been taken out.
    fn forecast(&self, offered: u64, sent: u64, place: Place<'_>, cx: &Context<'_>) {
        let (cell, step) = (place.cell, cx.step);
        let sent = if self.is_resuming { place.link.capacity as u64 } else { sent };
        let mut room =
            (sent + self.most_ahead(sent, place, cx)).saturating_sub(self.ahead) + self.head_sent;
        let mut batches = self.batches.iter().copied().chain([(step.number, self.joining)]);
        let next_head =
            batches.find(|&(_, bytes)| room.checked_sub(bytes).map(|rest| room = rest).is_none());
        let (next_head_step, bytes) = next_head.unwrap_or((step.number + 1, offered));
        cell.next_head.set(if sent == 0 {
            0
        } else {
            position(next_head_step, ratio(room, bytes))
        });
        cell.next_passing.set(match next_head {
            _ if cell.passing.get() >= 1.0 && self.paused_since.is_none() && self.waiting == 0 => {
                1.0
            }
            Some(_) => 0.0,
            None => ratio(room, offered),
        });
    }

    /// Returns the depth above which the queue loses packets, which is infinite if it is lossless.
    fn limit(&self, Place { link, class, .. }: Place<'_>, cx: &Context<'_>) -> f64 {
        if class.is_lossless {
            return f64::INFINITY;
        }
        let switch = cx.net.fabric.switch_settings(NodeId(link.pool));
        let alpha = switch.lossy_alpha;
        // The queue's own growth takes from the free pool, to which its threshold is proportional.
        let own = self.waiting as f64 * cx.net.buffer_share / link.width;
        let dynamic = (cx.net.free_in(link.pool, cx.board) + own) * alpha / (1.0 + alpha);
        let fixed = switch.queue_limit.map_or(f64::INFINITY, Bytes::as_f64);
        let trimming = if class.is_trimmed { link.trims_at } else { f64::INFINITY };
        dynamic.min(fixed).min(trimming) * link.width / cx.net.buffer_share
    }

    /// Decides what becomes of the arrivals for which the queue has no room.
    fn admit(&mut self, place: Place<'_>, cx: &Context<'_>) {
        let (cell, mut over_limit_step, mut room) = (place.cell, u64::MAX, u64::MAX);
        let mut is_near_limit = false;
        if !place.class.is_lossless {
            let of_qps = self.joining - self.of_rounds;
            let excess = self.depth().saturating_sub(self.limit(place, cx) as u64).min(of_qps);
            cell.losing.set(excess as f32 / of_qps.max(1) as f32);
            self.joining -= excess;
            if place.class.is_trimmed {
                self.add_headers(excess, place, cx);
            }
        } else if let Some(limit) = cx.net.fabric.settings.switch.queue_limit {
            let limit = (limit.as_f64() * place.link.width / cx.net.buffer_share) as u64;
            let newest_first = std::iter::once((cx.step.number, self.joining))
                .chain(self.batches.iter().rev().copied());
            let mut depth = self.depth();
            room = limit.saturating_sub(self.ahead + self.waiting);
            // QPs may bring more than they have offered.
            is_near_limit = 2 * (depth + place.link.capacity as u64) > limit;
            for (number, bytes) in newest_first {
                if depth <= limit {
                    break;
                }
                over_limit_step = number;
                depth = depth.saturating_sub(bytes);
            }
        }
        if cx.net.fabric.settings.switch.queue_limit.is_some() {
            cell.over_limit_step.set(over_limit_step);
            cell.room.set(if is_near_limit { room } else { u64::MAX });
        }
        let may_pause =
            || is_near_limit || cx.net.may_pause(place.link.pool, self.depth(), cx.board);
        cell.may_pause
            .set(place.class.is_lossless && self.waiting + self.joining > 0 && may_pause());
    }

    /// Queues the headers of so many `trimmed` bytes. They need their share of the link only for those that wait already.
    fn add_headers(&mut self, trimmed: u64, Place { link, cell, .. }: Place<'_>, cx: &Context<'_>) {
        let per_step = (link.capacity * cx.net.share_of_headers).max(1.0);
        cell.wait_of_headers.set((self.headers as f64 / per_step * cx.step.length) as f32);
        let of_port = (self.headers as f64 / link.width) as u64;
        if of_port > 0 {
            cell.totals.peak_of_headers.raise_to(of_port);
            cell.totals.peak.raise_to(of_port);
        }
        self.headers += trimmed * cx.net.trimmed_packet / cx.net.packet;
    }

    /// Works out how long a packet that joins now will wait, after a step in which the link has `sent` so many bytes.
    ///
    /// That is at least the link's time for the queue. Pauses and other classes make it longer, as far as they have slowed
    /// the bytes that leave now. Those may have joined a far deeper queue, so their own wait is only a limit.
    fn forecast_wait(&mut self, sent: u64, Place { link, cell, .. }: Place<'_>, cx: &Context<'_>) {
        let (waited, step) = (cell.wait.get(), cx.step.length as f32);
        self.mean_sent += (sent as f32 - self.mean_sent) * step / waited.max(step);
        let drain_time = (self.depth() as f64 / link.capacity.max(1.0) * cx.step.length) as f32;
        let at_recent_rate = self.depth() as f32 * step / self.mean_sent;
        if cx.net.fabric.needs.telemetry {
            cell.shown.advance(
                [cell.drain_time.get(), drain_time],
                cell.wait_ahead.get(),
                link,
                cx,
            );
        }
        cell.drain_time.set(drain_time);
        cell.wait_of_next.set(at_recent_rate.min(waited).max(drain_time));
    }

    /// Sets the marking probability, and keeps the counters, the signals and the samples.
    fn observe(&mut self, sent: u64, busy_since: Picos, place: Place<'_>, cx: &mut Context<'_>) {
        let (Place { link, cell, .. }, settings) = (place, &cx.net.fabric.settings);
        let depth = (self.depth() as f64 * cx.net.buffer_share / link.width) as u64;
        let marking = match link.ecn {
            Some(ecn) if depth > ecn.kmax.0 => 1.0,
            Some(ecn) if depth > ecn.kmin.0 => {
                ecn.pmax * (depth - ecn.kmin.0) as f64 / (ecn.kmax.0 - ecn.kmin.0) as f64
            }
            _ => 0.0,
        };
        cell.marking.set(marking as f32);
        let is_shallow = self.depth() as f64
            <= (link.capacity * MAX_CALM_STEPS).min(self.limit(place, cx) / 2.0);
        cell.is_calm
            .set(is_shallow && marking == 0.0 && !cell.was_paused.get() && !cell.may_pause.get());
        if cx.net.fabric.needs.pint.is_some() {
            let utilisation = (sent as f64 / link.capacity.max(1.0)) as f32;
            cell.port_load.add(utilisation, cell.drain_time.get(), cx);
        }
        let totals = &cell.totals;
        totals.marked_bytes.set(totals.marked_bytes.get() + (marking * sent as f64) as u64);
        totals.peak.set(totals.peak.get().max(depth));
        let is_full = settings.switch.queue_limit.is_some_and(|it| depth + cx.net.packet > it.0);
        if is_full && totals.filled_at.get() == 0 {
            totals.filled_at.set(cx.step.middle());
            totals.filled_after.set(cx.step.middle() - busy_since);
        }
        let fan_in = (cell.holders.get() as f64 / link.width) as u32;
        cx.signals.largest_fan_in = cx.signals.largest_fan_in.max(fan_in);
        cx.signals.deepest_queue = cx.signals.deepest_queue.max(Bytes(depth));
        self.peak = self.peak.max(depth);
        if self.peak >= settings.records.queue_floor.0
            && cx.step.from % settings.records.queue_interval.as_picos() < cx.net.step
        {
            self.sample(depth, place, cx);
        }
    }

    fn sample(&mut self, depth: u64, place: Place<'_>, cx: &mut Context<'_>) {
        let (priority, peak) =
            (place.class.priority, Bytes(std::mem::replace(&mut self.peak, depth)));
        self.was_sampled = depth >= cx.net.fabric.settings.records.queue_floor.0;
        place.record(cx, |port| Event::QueueSampled { port, priority, bytes: Bytes(depth), peak });
    }
}

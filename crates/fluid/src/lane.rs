//! The active QPs of one link and class of a NIC, and which of them a step has to visit.
//!
//! A collective can keep a hundred QPs busy on one NIC, and each would then send about one packet in a step.
//! So a lane with many QPs lets only a few send in each step, in turn, and each sends for several steps at
//! once. A QP that waits for its turn, its pacer, an ACK or a queue costs only a look at its [`Entry`].

mod prefetching;

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::arbiter::{Sender, least};
use crate::board::LinkId;
use crate::clock::{NEVER, Picos, Step};
use crate::completions::Completions;
use crate::context::Context;
use crate::qp::{Allowance, Qp, Turns, Wait};
use crate::round::Rounds;

/// How QPs take turns in a lane that meets no queue, and in one that does. `stride` is the most that it may
/// be, and more QPs send at once if that takes. Larger bursts are faster and less exact; see journal/211.
const CLEAR: Turns = Turns { senders: 1, stride: 16 };
const CONGESTED: Turns = Turns { senders: 2, stride: 16 };

/// The same under a scheme that reads telemetry, which shows it every burst; see journal/966.
const WITH_TELEMETRY: Turns = Turns { senders: 8, stride: 8 };

/// The same while a lane has pieces of joined units. The NICs of an all-to-all keep every link nearly full, so larger bursts
/// would make queues that packets lack; see journal/1200.
const CONGESTED_PIECES: Turns = Turns { senders: 4, stride: 16 };
const PIECES_WITH_TELEMETRY: Turns = Turns { senders: 16, stride: 8 };

/// For how many steps a lane counts as congested once one of its QPs has met a queue.
const CONGESTED_STEPS: u64 = 64;

/// A bundle has the turns of all its members, so it sends in every step, unless its lane has more bundles than this.
const MAX_STEADY_BUNDLES: u32 = 8;
const EVERY_STEP: Turns = Turns { senders: 1, stride: 1 };

/// ACKs that take less of a link than this are not worth a look at its other direction.
const MIN_ACK_SHARE: f64 = 0.001;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Lane {
    pub link: LinkId,
    /// The link of the other direction.
    reverse: LinkId,
    /// The bytes that the link can send in a step.
    in_step: u64,
    pub class: u8,
    /// The bytes that ACKs took of the link in the last step, and how many bytes of data that leaves it in a picosecond.
    acks: f32,
    capacity: f64,
    /// When the lane last sent a byte.
    pub sent_until: Picos,
    /// The index of the entry that is next in turn.
    turn: u32,
    /// How many entries before `turn` the current step, or else the last, has offered a turn.
    looked_at: u32,
    /// How many entries watch a queue.
    watching: u32,
    /// How many of those have nothing to send.
    draining: u32,
    /// How many entries are [bundles](crate::spread).
    bundles: u32,
    /// For how many QPs all entries stand.
    members: u32,
    /// When a QP next has something to do.
    pub wakes_at: Picos,
    /// The end of the last step in which a QP met a queue that held or marked its bytes.
    congested_at: Picos,
    /// Whether it may have turns and rounds. With a dilated ring it always may; see journal/601.
    has_shortcuts: bool,
    /// Whether it has had a piece of a joined unit since it was last empty.
    has_pieces: bool,
    rounds: Rounds,
    /// The end of the round that the current step has planned, or 0.
    planned_until: Picos,
    entries: Vec<Entry>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Entry {
    wait: Wait,
    qp: u32,
    /// Whether the current step has visited the QP.
    is_visited: bool,
    is_bundle: bool,
}

impl Lane {
    pub fn new(link: LinkId, class: u8, cx: &Context<'_>) -> Self {
        let mut lane = Self {
            capacity: 0.0,
            link,
            reverse: cx.board.link(link).reverse,
            in_step: cx.board.link(link).capacity,
            class,
            acks: 0.0,
            sent_until: 0,
            turn: 0,
            looked_at: 0,
            watching: 0,
            draining: 0,
            bundles: 0,
            members: 0,
            wakes_at: NEVER,
            congested_at: 0,
            has_shortcuts: false,
            has_pieces: false,
            rounds: Rounds::default(),
            planned_until: 0,
            entries: Vec::new(),
        };
        lane.renew_capacity(cx);
        lane
    }

    /// Returns how the lane's QPs take turns.
    #[inline]
    fn turns(&self, span: Step, cx: &Context<'_>) -> Turns {
        let is_congested =
            self.congested_at > 0 && span.from < self.congested_at + CONGESTED_STEPS * cx.net.step;
        let Turns { senders, stride } = match is_congested {
            _ if span.until > cx.step.until || !self.has_shortcuts => return EVERY_STEP,
            _ if cx.net.fabric.needs.telemetry && self.has_pieces => PIECES_WITH_TELEMETRY,
            _ if cx.net.fabric.needs.telemetry => WITH_TELEMETRY,
            false => CLEAR,
            true if self.has_pieces => CONGESTED_PIECES,
            true => CONGESTED,
        };
        let stride = stride.min(cx.net.max_stride);
        Turns {
            senders,
            stride: (self.taking_turns() >> senders.ilog2()).clamp(1, stride.into()) as u8,
        }
    }

    #[inline]
    fn has_steady_bundles(&self) -> bool {
        (1..=MAX_STEADY_BUNDLES).contains(&self.bundles)
    }

    /// Returns how many QPs may have more to send, and must wait for their turns.
    #[inline]
    fn taking_turns(&self) -> usize {
        if !self.has_steady_bundles() {
            return self.unsent();
        }
        self.entries.iter().filter(|it| !it.is_bundle && it.wait.sends_at != NEVER).count()
    }

    #[inline]
    fn renew_capacity(&mut self, cx: &Context<'_>) {
        let in_step = self.in_step.max(1) as i64 as f64;
        self.capacity = (in_step - least(f64::from(self.acks), in_step / 2.0)) / cx.step.length;
    }

    /// Returns the part of the capacity that no round has taken.
    #[inline]
    pub fn spare(&self, cx: &Context<'_>) -> f64 {
        self.rounds.spare(self.capacity, cx.step.from)
    }

    /// Returns the longest round that the lane can plan now, if any.
    #[inline]
    pub fn choose_round(
        &mut self,
        limits: (f64, Picos),
        qps: &[Qp],
        cx: &Context<'_>,
    ) -> Option<usize> {
        if self.watching > 0 || !self.has_shortcuts {
            return None;
        }
        let due = self.entries.iter().filter(|it| it.wait.sends_at < cx.step.until);
        self.rounds.choose(due.map(|it| &qps[it.qp as usize]), limits, cx)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns how many QPs may have more to send.
    pub fn unsent(&self) -> usize {
        self.entries.len() - self.draining as usize
    }

    /// Iterates over the [slots](Qp::slot) of the lane's QPs.
    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.entries.iter().map(|entry| entry.qp)
    }

    /// Gives each QP the route that holds after a fault. Those that it affects leave the lane, and are put among the
    /// `moved`. The others keep their turns.
    pub fn follow_routes(&mut self, qps: &mut [Qp], moved: &mut Vec<u32>, cx: &Context<'_>) {
        self.in_step = cx.board.link(self.link).capacity;
        self.renew_capacity(cx);
        let mut kept = 0;
        self.entries.retain(|entry| {
            let qp = &mut qps[entry.qp as usize];
            qp.is_active = qp.follow_routes(cx);
            if qp.is_active {
                kept += 1;
            } else {
                self.watching -= u32::from(entry.wait.watch.is_set());
                self.draining -= u32::from(entry.wait.sends_at == NEVER);
                self.bundles -= u32::from(entry.is_bundle);
                self.members -= u32::from(qp.control.members);
                self.turn -= u32::from(kept < self.turn);
                moved.push(qp.slot);
            }
            qp.is_active
        });
    }

    /// Returns a range that has the indexes of all entries whose bytes may move in this step.
    #[inline]
    fn candidates(&self) -> Range<usize> {
        let (turn, looked_at) = (self.turn as usize, self.looked_at as usize);
        let is_narrow = (self.watching + self.bundles == 0) & (looked_at <= turn);
        if is_narrow { turn - looked_at..turn } else { 0..self.entries.len() }
    }

    /// Gives a QP a turn soon, after adding it if it is not in the lane.
    #[inline]
    pub fn wake(&mut self, qp: &mut Qp, cx: &Context<'_>) {
        self.has_shortcuts = self.has_shortcuts
            || cx.net.has_shortcuts
            || qp.messages.back().is_some_and(|it| it.ready.extra_latencies().is_some());
        self.has_pieces = (self.has_pieces && !self.is_empty())
            || qp.messages.back().is_some_and(|it| it.join.is_some());
        qp.date_back(self.sent_until, cx);
        self.rounds.on_wake(qp, self.sent_until, cx.step.from);
        let bytes = qp.next_to_send().map_or(0, |it| it.1) as i64 as f64;
        let (count, capacity) = (self.entries.len(), self.capacity);
        let sends_at = self.rounds.admits_at(bytes, capacity, cx);
        self.wakes_at = self.wakes_at.min(sends_at);

        if std::mem::replace(&mut qp.is_active, true) {
            let entry = self.entries.iter_mut().find(|it| it.qp == qp.slot);
            let wait = &mut entry.expect("an active QP is in its lane").wait;
            self.draining -= u32::from(std::mem::replace(&mut wait.sends_at, sends_at) == NEVER);
            return;
        }
        // Packet by packet, a message would end when every other QP had sent as much. It waits about that long
        // for its turn, and at most until all others have had theirs.
        let steps = bytes * count as f64 / (capacity * cx.step.length);
        let ahead = ((steps * count.div_ceil(self.turns(cx.step, cx).stride.into()) as f64)
            as usize)
            .min(count);
        let mut index = self.turn as usize + ahead;
        if index > count {
            index -= count;
            self.turn += 1;
        }
        // After a fault the QP may have bytes in queues, which must move on even if the lane is paused.
        let wait = Wait { sends_at, watch: qp.watch() };
        self.watching += u32::from(wait.watch.is_set());
        let is_bundle = qp.is_bundle();
        self.bundles += u32::from(is_bundle);
        self.members += u32::from(qp.control.members);
        self.entries.insert(index, Entry { wait, qp: qp.slot, is_visited: false, is_bundle });
    }

    /// Adds the QPs that send in this step to `senders`.
    #[inline]
    pub fn choose_senders(
        &mut self,
        senders: &mut Vec<Sender>,
        (capacity, span): (f64, Step),
        qps: &mut [Qp],
        completions: &mut Completions,
        cx: &Context<'_>,
    ) {
        self.looked_at = 0;
        self.wakes_at = 0;
        let queue = cx.board.congested(self.link, self.class);
        // A NIC obeys a pause from its second step on, but a timed XON ends by itself.
        if queue
            .is_some_and(|it| it.is_paused.get() || it.released_step.get() + 1 == cx.step.number)
        {
            return;
        }
        let most = queue.map_or(f64::INFINITY, |it| cx.most_in_release(self.link, it));
        // At a full queue, what a NIC sends until it is paused is its whole share. So it does not wait for the next
        // step to obey that pause.
        let mut watching = self.entries.iter().filter(|it| it.wait.watch.is_set());
        if self.watching > 0
            && cx.net.fabric.settings.switch.queue_limit.is_some()
            && watching.any(|it| qps[it.qp as usize].pauses_nic(cx))
        {
            return;
        }
        let (count, turns, waiting) =
            (self.entries.len(), self.turns(span, cx), self.taking_turns());
        let has_steady_bundles = self.has_steady_bundles() && most == f64::INFINITY;
        let mut wanted = capacity * span.length;
        // Returns how many bytes the link still wants, if the QP of this entry sends.
        let mut invite = |entry: &mut Entry, turns| {
            entry.is_visited = true;
            cx.ahead.advance();
            let qp = &mut qps[entry.qp as usize];
            let allowance = qp.prepare((turns, &span), completions, cx)?;
            let allowance = Allowance { bytes: least(allowance.bytes, most), ..allowance };
            wanted -= senders.push_mut(Sender::new(qp, allowance, turns, cx)).sure_bytes(&span);
            Some(wanted)
        };
        let is_due = |entry: &Entry| entry.wait.sends_at < span.until;
        if has_steady_bundles {
            for entry in self.entries.iter_mut().filter(|it| it.is_bundle && is_due(it)) {
                invite(entry, EVERY_STEP);
            }
        }
        let (mut index, mut chosen) = (self.turn as usize, 0);
        for _ in 0..count {
            index = if index < count { index } else { 0 };
            let entry = &mut self.entries[index];
            index += 1;
            self.looked_at += 1;
            if is_due(entry)
                && !(has_steady_bundles && entry.is_bundle)
                && let Some(wanted) = invite(entry, turns)
            {
                chosen += usize::from(turns.stride);
                if most < f64::INFINITY || (chosen >= waiting && wanted < 1.0) {
                    break;
                }
            }
        }
        self.turn = index as u32;
    }

    /// Lets the QPs offer the bytes that they have `sent` to the links, for this step or for a `round`. Their slots
    /// are added to the `visited`.
    #[inline]
    pub fn offer(
        &mut self,
        (round, sent): (Option<usize>, f64),
        qps: &mut [Qp],
        visited: &mut Vec<u32>,
        cx: &mut Context<'_>,
    ) {
        self.planned_until = round.map_or(0, |round| self.rounds.begin(round, sent, cx));
        let candidates = self.candidates();
        for entry in &mut self.entries[candidates] {
            entry.is_visited = entry.is_visited
                || entry.wait.watch.is_reached(self.class, cx, |queue| queue.next_head.get());
            if entry.is_visited {
                visited.push(entry.qp);
                cx.ahead.advance();
                qps[entry.qp as usize].offer(round, self.members, cx);
            }
        }
    }

    /// Ends the step, and returns when any QP next has something to do. A QP that has gone to another link
    /// is put among the `moved`.
    #[inline]
    pub fn settle(
        &mut self,
        qps: &mut [Qp],
        completions: &mut Completions,
        moved: &mut Vec<u32>,
        cx: &mut Context<'_>,
    ) -> Picos {
        let (mut is_busy, mut keeper) = (false, None);
        if self.wakes_at >= cx.step.until {
            return self.wakes_at;
        }
        for index in self.candidates().rev() {
            let entry = &mut self.entries[index];
            if !std::mem::take(&mut entry.is_visited)
                && !entry.wait.watch.is_reached(self.class, cx, |queue| queue.head.get())
            {
                continue;
            }
            let qp = &mut qps[entry.qp as usize];
            self.watching -= u32::from(entry.wait.watch.is_set());
            self.draining -= u32::from(entry.wait.sends_at == NEVER);
            cx.ahead.advance();
            entry.wait = qp.settle(completions, cx);
            entry.wait.sends_at = entry.wait.sends_at.max(self.planned_until);
            self.sent_until = self.sent_until.max(qp.sent_until);
            if qp.meets_congestion {
                self.congested_at = cx.step.until;
                self.rounds.on_feedback(cx.step.from);
            }
            if entry.wait.is_for_ever() || qp.link != self.link {
                qp.is_active = false;
                moved.extend((!entry.wait.is_for_ever()).then_some(qp.slot));
                self.turn -= u32::from(index < self.turn as usize);
                self.members -= u32::from(qp.control.members);
                self.bundles -= u32::from(self.entries.remove(index).is_bundle);
            } else {
                self.watching += u32::from(entry.wait.watch.is_set());
                self.draining += u32::from(entry.wait.sends_at == NEVER);
                is_busy |= entry.wait.sends_at == 0;
                if entry.wait.sends_at == 0 && qp.is_nearly_sent(self.in_step) {
                    keeper = Some(qp.slot);
                }
            }
        }
        if let Some(slot) = keeper.filter(|_| self.turns(cx.step, cx).senders == 1) {
            self.turn = self.entries.iter().take_while(|it| it.qp != slot).count() as u32;
        }
        if cx.net.ack_share > MIN_ACK_SHARE {
            self.acks = cx.acks_for(self.reverse) as f32;
            self.renew_capacity(cx);
        }
        let waits = self.entries.iter().map(|entry| entry.wait.sends_at);
        self.wakes_at = if is_busy || self.watching > 0 { 0 } else { waits.min().unwrap_or(NEVER) };
        self.wakes_at
    }
}

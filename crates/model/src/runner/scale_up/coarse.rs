//! Coarse units inside a scale-up domain.
//!
//! A coarse unit shares its sender's link with all other transfers, but takes none of its receiver's. When
//! its last byte has left, one event tells the receiver, and the sender takes it as acknowledged.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{latency, time_on_link};
use crate::context::Context;
use crate::ids::{NodeId, QpId};
use crate::message::MAX_CHANNELS;
use crate::prefetch::prefetch_table;
use crate::record::{Ending, Event, Posting, Slices, Waiting};
use crate::runner::Endings;
use crate::units::{Duration, Time};
use crate::workload::{CompletionStatus, Message, Outcome, ReadyMessage, Role, launch_of};

/// The coarse units that one GPU is sending, each of which is known by an index.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Units {
    units: Vec<Unit>,
    free_indexes: SmallVec<[u32; 4]>,
    /// The newest unit of each destination and channel that has any. Those are sent one after another.
    newest: SmallVec<[((NodeId, u8), u32); 4]>,
    /// Whether units are recorded. Those that end after a hand-over belong to neither engine's run.
    keeps_totals: bool,
    /// The message ids of the collective whose unit ended last.
    collective: Range<u64>,
    /// The totals of its units that have ended and have not been recorded.
    totals: Option<Slices>,
    /// Whether the totals must be recorded when no unit is left, because no more may follow.
    has_ended_a_connection: bool,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Unit {
    message: Message,
    slices: u32,
    stripes: u8,
    is_joined: bool,
    channel: u8,
    is_last: bool,
    extra_latencies: f32,
    ready_at: Time,
    posted_at: Time,
    /// The work until the receiver is told.
    work: Duration,
    /// The work that is left when the receiver is told, or `None` once it has been.
    work_after_news: Option<Duration>,
    /// The unit that waits for this one.
    next: Option<u32>,
}

impl Unit {
    fn outcome(&self) -> Outcome {
        let Self { message, slices, is_joined, channel, .. } = *self;
        Outcome { id: message.id, slices, is_joined, status: CompletionStatus::Succeeded, channel }
    }
}

impl Units {
    pub fn is_empty(&self) -> bool {
        self.units.len() == self.free_indexes.len()
    }

    /// Starts loading the units into the CPU cache, unless they take more than so many `bytes`.
    pub fn prefetch_all(&self, bytes: usize) {
        prefetch_table(&self.units, bytes);
        prefetch_table(&self.newest, bytes);
        prefetch_table(&self.free_indexes, bytes);
    }

    pub fn keep_totals(&mut self, keeps_totals: bool) {
        self.keeps_totals = keeps_totals;
        self.totals = None;
    }

    /// Adds a unit. If it can begin, returns its index, and the work after which [`Self::on_sent`] is due.
    #[inline]
    pub fn add(&mut self, ready: &ReadyMessage, cx: &Context<'_>) -> Option<(u32, Duration)> {
        let work = time_on_link(ready.message.bytes, cx.fabric);
        let (first_work, stripes, is_last) = match ready.role {
            Role::ForRelay { count, stripes, .. } => {
                (Duration::from_picos(work.as_picos() / u64::from(count)), stripes, true)
            }
            Role::Joined { count, channels, stripes, is_for_relay, .. } => {
                let slices = count.div_ceil(u32::from(channels) * u32::from(stripes));
                let parts = if is_for_relay { slices.into() } else { 1 };
                (Duration::from_picos(work.as_picos() / parts), 1, true)
            }
            role => (
                work,
                1,
                matches!(
                    role,
                    Role::Slices { is_last: true, .. }
                        | Role::Dilated { is_last: true, .. }
                        | Role::JoinedStep { is_last: true, .. }
                ),
            ),
        };
        let unit = Unit {
            message: ready.message,
            slices: ready.slices(),
            stripes,
            is_joined: ready.is_joined(),
            channel: ready.channel % MAX_CHANNELS,
            is_last,
            extra_latencies: ready.extra_latencies().unwrap_or_default(),
            ready_at: ready.ready_at().unwrap_or(cx.now),
            posted_at: cx.now,
            work: first_work,
            next: None,
            work_after_news: Some(work.saturating_sub(first_work)),
        };
        let index = self.free_indexes.pop().unwrap_or(self.units.len() as u32);
        match self.units.get_mut(index as usize) {
            Some(place) => *place = unit,
            None => self.units.push(unit),
        }
        // The slices for a relay take turns with those of other connections, so their units do not queue.
        if !matches!(ready.role, Role::ForRelay { .. } | Role::Joined { is_for_relay: true, .. }) {
            let queue = (ready.message.dst, ready.channel);
            if let Some((_, newest)) = self.newest.iter_mut().find(|it| it.0 == queue) {
                self.units[std::mem::replace(newest, index) as usize].next = Some(index);
                return None;
            }
            self.newest.push((queue, index));
        }
        Some((index, first_work))
    }

    /// Goes on with the unit at `index`, whose work the link has done. Returns the unit that takes its
    /// place on the link, if any, and its work.
    #[inline]
    pub fn on_sent(
        &mut self,
        index: u32,
        endings: &mut Endings,
        cx: &mut Context<'_>,
    ) -> Option<(u32, Duration)> {
        let unit = &mut self.units[index as usize];
        let (dst, outcome) = (unit.message.dst, unit.outcome());
        if let Some(work) = unit.work_after_news.take() {
            cx.announce_unit(
                dst,
                latency(cx).scaled(1.0 + f64::from(unit.extra_latencies)),
                outcome,
            );
            if work > Duration::ZERO {
                return Some((index, work));
            }
        }
        let next = unit.next;
        endings.push(outcome);
        self.free_indexes.push(index);
        if self.keeps_totals {
            self.count(self.units[index as usize], cx);
        }
        if next.is_none()
            && let Some(position) = self.newest.iter().position(|it| it.1 == index)
        {
            self.newest.swap_remove(position);
        }
        next.map(|next| (next, self.units[next as usize].work))
    }

    /// Offers to `replace` each unit. It keeps its time on the link.
    pub fn change(&mut self, mut replace: impl FnMut(Outcome) -> Option<ReadyMessage>) {
        for (index, unit) in (0..).zip(&mut self.units) {
            if !self.free_indexes.contains(&index)
                && let Some(new) = replace(unit.outcome())
            {
                unit.message = new.message;
                unit.slices = new.slices();
                unit.is_joined = new.is_joined();
                unit.extra_latencies = 0.0;
            }
        }
    }

    fn count(&mut self, unit: Unit, cx: &mut Context<'_>) {
        if !self.collective.contains(&unit.message.id.0) {
            self.record_totals(cx);
            let launch = launch_of(&cx.fabric.loads, unit.message.id);
            let launch = launch.expect("only collectives have coarse units");
            self.collective = launch.first_id.0..launch.first_id.0 + launch.plan.ids();
        }
        let latency = latency(cx);
        let (count, delivered) =
            (u64::from(unit.slices) * u64::from(unit.stripes), cx.now + latency);
        let posting = Posting { start: unit.posted_at, qp: QpId::scale_up(0), sequence: 0 };
        let in_flight = (cx.now - unit.posted_at) * u64::from(unit.stripes) + latency * (2 * count);
        let slices = Slices {
            first: unit.message,
            count,
            posting,
            began: unit.ready_at,
            delivered,
            acked: cx.now,
            in_flight,
        };
        match &mut self.totals {
            Some(totals) => totals.add(&slices),
            None => self.totals = Some(slices),
        }
        self.has_ended_a_connection |= unit.is_last;
        if self.has_ended_a_connection && self.is_empty() {
            self.has_ended_a_connection = false;
            self.record_totals(cx);
        }
    }

    /// Records the totals so far, and the units that are still unfinished at the end of the run.
    pub fn finish(mut self, cx: &mut Context<'_>) {
        self.record_totals(cx);
        for (index, Unit { message, slices, stripes, .. }) in (0..).zip(self.units) {
            if !self.free_indexes.contains(&index) {
                let ending = Ending::Unfinished(Waiting::ForScaleUp);
                cx.record(Event::Ended { message, posting: None, ending });
                if let messages @ 1.. = (u64::from(slices) * u64::from(stripes)).saturating_sub(1) {
                    cx.record(Event::Unlisted { tag: message.tag, messages });
                }
            }
        }
    }

    fn record_totals(&mut self, cx: &mut Context<'_>) {
        if let Some(totals) = self.totals.take() {
            cx.record(Event::SlicesEnded(Box::new(totals)));
        }
    }
}

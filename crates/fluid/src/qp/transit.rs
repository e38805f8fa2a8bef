//! The bytes of one QP that wait in the queues of its route.
//!
//! Bytes cross a whole route in the step in which they are sent, unless a queue holds them. The route's
//! latency is added when they arrive. What reaches a link depends on what the links before it let through,
//! but all links are served at once. So a QP first offers each link what it expects to get that far, and
//! then moves the bytes that the links have really passed on. Where those differ from its offer, it counts the
//! difference, by which [`crate::physics`] checks the link.

use fabric_model::prefetch_start;
use fabric_model::random::{Random, mix};
use serde::{Deserialize, Serialize};

use super::backlog::{Backlog, Batch};
use crate::batches::{Change, Charge, Ingress};
use crate::board::{LinkId, PLACES, Position, QueueCell};
use crate::context::Context;
use crate::hop_set::HopSet;
use crate::meter::Span;

/// An entry of [`Context::forecasts`] has this bit if the QP has asked whether the link before is near its XOFF threshold.
const HAS_ASKED: u64 = 1 << 63;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Transit {
    /// The bytes in all queues.
    pub held: u64,
    /// Whether the links were offered different amounts when they last had an offer for one step.
    is_uneven: bool,
    /// Whether the QP has to see in the next step if its bytes call for a pause.
    may_pause: bool,
    /// Whether the bytes that were last offered unevenly may be enough to cause a pause.
    is_near_xoff: bool,
    /// Whether the bytes of this step were offered for a whole round. No queue holds those.
    is_for_round: bool,
    /// The hops that were congested when the QP last looked, for its data and for its ACKs. They guide prefetching.
    congested: HopSet,
    congested_for_acks: HopSet,
    /// What makes the places of this QP's batches differ from those of others.
    salt: u32,
    /// One more than the index of this step's uneven offers in [`Context::forecasts`], or 0.
    forecasts: u32,
    backlog: Backlog,
}

/// Says when a QP's bytes next move: when the head of a link's queue reaches a position.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Watch {
    links: [LinkId; 2],
    heads: [Position; 2],
}

impl Watch {
    /// The watch of a QP that has no bytes in any queue.
    pub const NOTHING: Self = Self { links: [0; 2], heads: [u64::MAX; 2] };
    const EVERY_STEP: Self = Self { links: [0; 2], heads: [0; 2] };

    #[inline]
    pub fn is_set(&self) -> bool {
        self.heads[0] != u64::MAX
    }

    /// Returns whether the `head` of a watched queue has reached the QP's bytes.
    #[inline]
    pub fn is_reached(
        &self,
        class: u8,
        cx: &Context<'_>,
        head: impl Fn(&QueueCell) -> u64,
    ) -> bool {
        let mut watched = self.links.iter().zip(&self.heads).take_while(|it| *it.1 != u64::MAX);
        watched.any(|(&link, &position)| {
            cx.board.congested(link, class).is_none_or(|it| head(it) >= position)
        })
    }
}

/// What became of a QP's bytes in one step.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Passage {
    pub arrived: u64,
    /// The probability that an arriving packet has an ECN mark.
    pub marking: f32,
    /// The time that the arriving bytes spend in queues, and the part of it that is still to come.
    pub wait: f32,
    pub wait_ahead: f32,
    /// How early the queues pass on the last bytes of the step, together.
    pub lead: f32,
    pub loss: Option<Loss>,
    /// Whether the bytes were sent after a packet that a link has corrupted in this step.
    pub follows_corruption: bool,
}

impl Passage {
    /// Goes on with the bytes that leave a queue: those that are `passing` at once, and those that it has `released`.
    #[inline]
    fn leave(&mut self, passing: u64, (released, marked): (u64, f32)) {
        self.arrived = passing + released;
        if released > 0 {
            let marked = marked + passing as i64 as f32 * self.marking;
            self.marking = (marked / self.arrived as i64 as f32).min(1.0);
        }
    }

    /// Notes that the `queue` of a `hop` has `lost` so many of the bytes that were `arriving`.
    fn lose(&mut self, [lost, arriving]: [u64; 2], hop: usize, queue: &QueueCell) {
        if lost > 0 {
            let bytes = lost + self.loss.map_or(0, |it| it.bytes);
            let (share, wait) = (lost as f64 / arriving as f64, queue.wait_of_headers.get());
            self.loss = Some(Loss { bytes, hop, share, wait });
        }
    }

    #[inline]
    fn mark(&mut self, queue: &QueueCell) {
        self.marking += (1.0 - self.marking) * queue.marking.get();
    }
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Loss {
    pub bytes: u64,
    /// The position in the route of the last queue that lost any. It is beyond the route if the bytes were corrupted.
    pub hop: usize,
    /// The share of that link's arrivals that it lost.
    pub share: f64,
    /// How long the headers of trimmed packets wait there.
    pub wait: f32,
}

impl Transit {
    /// Offers each link of `route` the bytes that should reach it, if the NIC has `sent` so many.
    #[inline]
    pub fn offer(&mut self, route: &[LinkId], class: u8, sent: u64, cx: &mut Context<'_>) {
        (self.is_uneven, self.may_pause) = (false, false);
        if sent == 0 && self.held == 0 {
            return;
        }
        cx.offer_to_own(route[0], class, Span::STEP, sent);
        let hops = cx.board.congested_hops(route).without_first();
        self.congested = hops;
        let mut queues = cx.board.congested_among(hops, route, class);
        if self.held > 0 || queues.any(|it| it.next_passing.get() < 1.0) {
            self.is_uneven = true;
            return self.offer_unevenly((route, hops), class, sent, cx);
        }
        route[1..].iter().for_each(|&link| cx.offer(link, class, Span::STEP, sent));
    }

    /// Offers the links of `route` the bytes that the NIC has `sent` for the rest of a `round`.
    #[inline]
    pub fn offer_for_round(
        &mut self,
        route: &[LinkId],
        class: u8,
        (sent, round): (u64, usize),
        cx: &mut Context<'_>,
    ) {
        self.is_for_round = true;
        let (span, bytes) = (Span::of_round(round), sent / cx.step.left_of(round));
        cx.offer_to_own(route[0], class, span, bytes);
        route[1..].iter().for_each(|&link| cx.offer(link, class, span, bytes));
    }

    /// The `congested` hops of the `route` may hold back some of the `bytes`, and earlier ones may be released.
    fn offer_unevenly(
        &mut self,
        (route, congested): (&[LinkId], HopSet),
        class: u8,
        mut bytes: u64,
        cx: &mut Context<'_>,
    ) {
        let is_lossless = cx.net.classes[usize::from(class)].is_lossless;
        let (hops, mut batches) = (congested.union(self.backlog.holding), 0..0);
        self.forecasts = cx.forecasts.len() as u32 + 1;
        for (hop, &[before, link]) in (1..).zip(route.array_windows()) {
            cx.offer(link, class, Span::STEP, bytes);
            let forecast = cx.forecasts.push_mut(bytes);
            if !hops.contains(hop) {
                continue;
            }
            batches = self.backlog.of_hop(hop, batches.end);
            let Some(queue) = cx.board.congested(link, class) else {
                bytes += self.backlog.bytes(&batches);
                continue;
            };
            let (may_pause, asks) =
                (!batches.is_empty() & queue.may_pause.get(), (bytes > 0) & is_lossless);
            *forecast |= u64::from(asks) * HAS_ASKED;
            if may_pause | asks {
                let is_forced = may_pause & self.backlog.is_over_limit(&batches, queue, cx);
                cx.check(Ingress { link: before, class, may_pause, is_forced });
                self.may_pause |= is_forced;
            }
            bytes = self.backlog.due(&batches, queue.next_head.get())
                + part(bytes, queue.next_passing.get());
        }
    }

    /// Moves the bytes that the links have passed on in this step. The `passage` begins with those that
    /// the NIC has sent.
    #[inline]
    pub fn advance(
        &mut self,
        route: &[LinkId],
        class: u8,
        passage: &mut Passage,
        random: &mut Random,
        cx: &mut Context<'_>,
    ) {
        let mut is_clear = self.held == 0 && !self.is_uneven;
        let hops = cx.board.congested_hops(route).without_first();
        self.congested = hops;
        for queue in cx.board.congested_among(hops, route, class) {
            is_clear &= queue.passing.get() >= 1.0;
            passage.mark(queue);
            passage.wait += queue.wait.get();
            passage.wait_ahead += queue.wait_ahead.get();
            passage.lead += queue.drain_time.get().min(cx.step.length as f32);
        }
        if !std::mem::take(&mut self.is_for_round) && !is_clear {
            self.advance_through_queues((route, hops), class, passage, random, cx);
        }
    }

    fn advance_through_queues(
        &mut self,
        (route, congested): (&[LinkId], HopSet),
        class: u8,
        passage: &mut Passage,
        random: &mut Random,
        cx: &mut Context<'_>,
    ) {
        if self.salt == 0 {
            self.salt = random.bits() as u32;
        }
        let forecasts = (std::mem::take(&mut self.forecasts) as usize).checked_sub(1);
        self.is_near_xoff &= forecasts.is_none();
        let (sent, is_lossless) = (passage.arrived, cx.net.classes[usize::from(class)].is_lossless);
        // A mark travels with its packet, so it reaches the receiver only after all later queues.
        passage.marking = 0.0;
        let (hops, mut batches) = (congested.union(self.backlog.holding), 0..0);
        let mut joins_full_switch = false;
        for (hop, &[before, link]) in (1..).zip(route.array_windows()) {
            let (forecast, arriving) =
                (forecasts.map_or(sent, |it| cx.forecasts[it + hop - 1]), passage.arrived);
            if !hops.contains(hop) & (forecast == arriving) {
                continue;
            }
            self.is_near_xoff |= (forecast >= HAS_ASKED) & cx.board.is_near_xoff(before, class);
            batches = self.backlog.of_hop(hop, batches.end);
            let (was_held, offered) = (!batches.is_empty(), forecast & !HAS_ASKED);
            if !was_held && arriving == 0 && offered == 0 {
                continue;
            }
            let queue = cx.board.congested(link, class);
            let head = queue.map_or(Position::MAX, |it| it.head.get());
            let released = self.backlog.release(&mut batches, head);
            let (mut staying, mut uncharged) = (0, arriving.wrapping_sub(offered));
            if let Some(queue) = queue {
                let (passing, place) = self.passing(hop, [arriving, offered], queue, cx);
                uncharged = passing.wrapping_sub(part(offered, queue.passing.get()));
                let earlier_marking = passage.marking;
                passage.leave(passing, released);
                passage.mark(queue);
                staying = arriving - passing;
                if !is_lossless && staying > 0 && queue.losing.get() > 0.0 {
                    let lost = draw_loss(staying, queue.losing.get(), cx.net.packet, random);
                    passage.lose([lost, arriving], hop, queue);
                    staying -= lost;
                }
                if staying > 0 {
                    let batch = Batch::new(hop, cx.step.number, place, staying, earlier_marking);
                    self.backlog.join(&mut batches, batch);
                    joins_full_switch |= queue.may_pause.get();
                    self.may_pause |= is_near_limit(queue, cx) & queue.may_pause.get();
                }
            } else {
                passage.leave(arriving, released);
            }
            let (bytes, uncharged) = (staying.wrapping_sub(released.0) as i64, uncharged as i64);
            self.held = self.held.wrapping_add_signed(bytes);
            let holders = i8::from(!batches.is_empty()) - i8::from(was_held);
            cx.change(Change { link, class, holders, joined: staying, uncharged });
            if is_lossless {
                cx.charge(Charge { link: before, class, bytes });
            }
        }
        self.may_pause |= joins_full_switch & (self.is_near_xoff | !self.is_uneven);
    }

    /// Returns how many of the bytes that are `arriving` pass the `queue` of a `hop` at once, if it was `offered` so many.
    /// If they stay together, it also returns their place.
    #[inline]
    fn passing(
        &self,
        hop: usize,
        [arriving, offered]: [u64; 2],
        queue: &QueueCell,
        cx: &Context<'_>,
    ) -> (u64, Option<u64>) {
        let (salt, is_small) =
            (u64::from(self.salt) << 32, arriving <= queue.max_whole_batch.get().into());
        let place = (is_small && arriving > 0)
            .then(|| mix(cx.step.number << 8 ^ (hop - 1) as u64 ^ salt) % PLACES);
        let passing = match (queue.passing.get(), place) {
            (1.0.., _) => arriving,
            (share, Some(place)) => arriving * u64::from(place < part(PLACES, share)),
            (share, None) => part(offered, share).min(arriving),
        };
        (passing, place)
    }

    /// Starts loading what the next offer or advance along the `route` is likely to need.
    #[inline]
    pub fn prefetch(&self, route: &[LinkId], class: u8, cx: &Context<'_>) {
        if self.congested.is_empty() & (self.held == 0) {
            return;
        }
        cx.board.prefetch_queues(self.congested, route, class);
        self.backlog.prefetch();
        prefetch_start(cx.forecasts.get(self.forecasts as usize..).unwrap_or_default());
    }

    #[inline]
    pub fn prefetch_acks(&self, links: &[LinkId], class: u8, cx: &Context<'_>) {
        cx.board.prefetch_queues(self.congested_for_acks, links, class);
    }

    /// Returns how long the QP's ACKs wait on their way over these `links`.
    #[inline]
    pub fn wait_of_acks(&mut self, links: &[LinkId], class: u8, cx: &Context<'_>) -> u64 {
        self.congested_for_acks = cx.board.congested_hops(links);
        cx.board.wait_among(self.congested_for_acks, links, class)
    }

    /// Returns whether bytes are beyond the limit of the first switch's queue, which pauses the NIC.
    pub fn pauses_nic(&self, route: &[LinkId], class: u8, cx: &Context<'_>) -> bool {
        let batches = self.backlog.of_hop(1, 0);
        !batches.is_empty()
            && (cx.board.congested(route[1], class))
                .is_some_and(|queue| self.backlog.is_over_limit(&batches, queue, cx))
    }

    #[inline(always)]
    pub fn watch(&self, route: &[LinkId]) -> Watch {
        if self.held == 0 {
            return Watch::NOTHING;
        } else if self.may_pause {
            return Watch::EVERY_STEP;
        }
        // A watch that was filled in by index would be in memory, and a copy of it would wait for all earlier stores.
        let mut hops = self.backlog.hops();
        let mut next = || match hops.next() {
            Some((hop, batches)) => (route[hop], self.backlog.position(&batches) + 1),
            None => (0, u64::MAX),
        };
        let (first, second) = (next(), next());
        match hops.next() {
            Some(_) => Watch::EVERY_STEP,
            None => Watch { links: [first.0, second.0], heads: [first.1, second.1] },
        }
    }

    /// Returns the bytes that wait at the link at this position in the route, or beyond it.
    pub fn held_from(&self, position: usize) -> u64 {
        self.backlog.hops().filter(|it| it.0 >= position).map(|it| self.backlog.bytes(&it.1)).sum()
    }

    /// Takes the QP's bytes out of the queues of its `old` route that are not on the `new` one, and returns how many
    /// those were.
    pub fn change_route(
        &mut self,
        old: &[LinkId],
        new: &[LinkId],
        class: u8,
        cx: &Context<'_>,
    ) -> u64 {
        self.account(old, class, u64::wrapping_neg, cx);
        self.backlog.move_hops(|hop| Some(new.iter().skip(1).position(|&it| it == old[hop])? + 1));
        self.account(new, class, std::convert::identity, cx);
        let kept = self.held_from(1);
        std::mem::replace(&mut self.held, kept) - kept
    }

    /// Takes all the QP's bytes out of the queues, and returns how many those were.
    pub fn clear(&mut self, route: &[LinkId], class: u8, cx: &Context<'_>) -> u64 {
        self.account(route, class, u64::wrapping_neg, cx);
        std::mem::take(self).held
    }

    /// Adds all the QP's bytes to the sums of the queues of a `route`, with a `sign`.
    fn account(&self, route: &[LinkId], class: u8, sign: fn(u64) -> u64, cx: &Context<'_>) {
        for (hop, batches) in self.backlog.hops() {
            if cx.net.classes[usize::from(class)].is_lossless {
                let bytes = self.backlog.bytes(&batches);
                cx.board.queue(route[hop - 1], class).charged.add(sign(bytes));
            }
            cx.board.queue(route[hop], class).holders.add(sign(1));
        }
    }
}

/// Returns whether a lossless `queue` may reach `switch.queue_limit` in this step.
#[inline]
fn is_near_limit(queue: &QueueCell, cx: &Context<'_>) -> bool {
    cx.net.fabric.settings.switch.queue_limit.is_some() && queue.room.get() != u64::MAX
}

#[inline]
fn part(bytes: u64, share: f32) -> u64 {
    (bytes as i64 as f64 * f64::from(share)) as i64 as u64
}

/// Draws how many of these `bytes` are lost, if that is this `share` on average. Packets are lost whole.
fn draw_loss(bytes: u64, share: f32, packet: u64, random: &mut Random) -> u64 {
    let packets = bytes.div_ceil(packet);
    let lost = (packets as f64 * f64::from(share) + random.unit()) as u64;
    bytes * lost.min(packets) / packets
}

//! The bytes of one QP that wait in the queues of its route.
//!
//! Bytes cross a whole route in the step in which they are sent, unless a queue holds them. The route's
//! latency is added when they arrive. What reaches a link depends on what the links before it let through,
//! but all links are served at once. So a QP first offers each link what it expects to get that far, and
//! then moves the bytes that the links have really passed on.

use std::collections::VecDeque;

use fabric_model::random::Random;
use serde::{Deserialize, Serialize};

use crate::board::{LinkId, QueueCell};
use crate::context::Context;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Transit {
    /// The bytes in all queues.
    pub held: u64,
    /// Whether the links were offered different amounts in this step, which `hops` then has.
    is_uneven: bool,
    /// Whether the QP has to see in the next step if its bytes call for a pause.
    may_pause: bool,
    /// One entry for each link after the NIC's, from when the QP first needs them.
    hops: Vec<Hop>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Hop {
    held: u64,
    offered: u64,
    /// The number and the bytes of each step whose arrivals wait, and how many of the first have left.
    batches: VecDeque<(u64, u64)>,
    head_sent: u64,
}

/// Says when a QP's bytes next move: when the queue of a link reaches those that joined in a step.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Watch {
    links: [LinkId; 2],
    steps: [u64; 2],
}

impl Watch {
    /// The watch of a QP that has no bytes in any queue.
    pub const NOTHING: Self = Self { links: [0; 2], steps: [u64::MAX; 2] };
    const EVERY_STEP: Self = Self { links: [0; 2], steps: [0; 2] };

    #[inline]
    pub fn is_set(&self) -> bool {
        self.steps[0] != u64::MAX
    }

    /// Returns whether the `head` of a watched queue has reached the QP's bytes.
    #[inline]
    pub fn is_reached(
        &self,
        class: u8,
        cx: &Context<'_>,
        head: impl Fn(&QueueCell) -> u64,
    ) -> bool {
        let mut watched = self.links.iter().zip(&self.steps).take_while(|it| *it.1 != u64::MAX);
        watched
            .any(|(&link, &step)| cx.board.congested(link, class).is_none_or(|it| head(it) >= step))
    }
}

/// What became of a QP's bytes in one step.
#[derive(Debug, Default)]
pub(super) struct Passage {
    pub arrived: u64,
    /// The probability that an arriving packet has an ECN mark.
    pub marking: f32,
    /// The time that the arriving bytes spend in queues, and the part of it that is still to come.
    pub wait: f32,
    pub wait_ahead: f32,
    pub loss: Option<Loss>,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Loss {
    pub bytes: u64,
    /// The position in the route of the last link that lost any.
    pub hop: usize,
    /// The share of that link's arrivals that it lost.
    pub share: f64,
}

impl Transit {
    /// Offers each link of `route` the bytes that should reach it, if the NIC has `sent` so many.
    #[inline]
    pub fn offer(&mut self, route: &[LinkId], class: u8, sent: u64, cx: &mut Context<'_>) {
        let holds_back =
            |&link| cx.board.congested(link, class).is_some_and(|it| it.next_passing.get() < 1.0);
        self.is_uneven = self.held > 0 || (sent > 0 && route[1..].iter().any(holds_back));
        self.may_pause = false;
        if sent > 0 {
            cx.load(route[0], class, sent);
        }
        if self.is_uneven {
            return self.offer_unevenly(route, class, sent, cx);
        }
        for &link in &route[1..] {
            if sent > 0 && cx.load(link, class, sent) {
                cx.list(link);
            }
        }
    }

    fn offer_unevenly(
        &mut self,
        route: &[LinkId],
        class: u8,
        mut bytes: u64,
        cx: &mut Context<'_>,
    ) {
        self.hops.resize_with(route.len() - 1, Hop::default);
        for (hop, &[before, link]) in self.hops.iter_mut().zip(route.array_windows()) {
            hop.offered = bytes;
            if bytes > 0 && cx.load(link, class, bytes) {
                cx.list(link);
            }
            let Some(queue) = cx.board.congested(link, class) else {
                bytes += hop.held;
                continue;
            };
            bytes = hop.due(queue.next_head_step.get(), queue.next_head_share.get())
                + part(bytes, queue.next_passing.get());
            if hop.held > 0 && queue.may_pause.get() {
                self.may_pause |= hop.ask_for_pause(before, class, queue, cx);
            }
        }
    }

    /// Moves the bytes that the links have passed on in this step, of which the NIC has `sent` so many.
    #[inline]
    pub fn advance(
        &mut self,
        route: &[LinkId],
        class: u8,
        sent: u64,
        random: &mut Random,
        cx: &Context<'_>,
    ) -> Passage {
        let mut passage = Passage { arrived: sent, ..Passage::default() };
        let mut is_clear = self.held == 0;
        for queue in route[1..].iter().filter_map(|&link| cx.board.congested(link, class)) {
            is_clear &= queue.passing.get() >= 1.0;
            passage.marking += (1.0 - passage.marking) * queue.marking.get();
            passage.wait += queue.wait.get();
            passage.wait_ahead += queue.wait_ahead.get();
        }
        if !is_clear {
            self.advance_through_queues(route, class, &mut passage, random, cx);
        }
        passage
    }

    fn advance_through_queues(
        &mut self,
        route: &[LinkId],
        class: u8,
        passage: &mut Passage,
        random: &mut Random,
        cx: &Context<'_>,
    ) {
        self.hops.resize_with(route.len() - 1, Hop::default);
        let (sent, is_lossless) = (passage.arrived, cx.net.classes[usize::from(class)].is_lossless);
        for (index, hop) in self.hops.iter_mut().enumerate() {
            let (held, arriving) = (hop.held, passage.arrived);
            let offered = if self.is_uneven { std::mem::take(&mut hop.offered) } else { sent };
            if held == 0 && arriving == 0 {
                continue;
            }
            if let Some(queue) = cx.board.congested(route[index + 1], class) {
                let passing = match queue.passing.get() {
                    1.0.. => arriving,
                    share => part(offered, share).min(arriving),
                };
                passage.arrived =
                    hop.release(queue.head_step.get(), queue.head_share.get()) + passing;
                let mut staying = arriving - passing;
                if !is_lossless && staying > 0 && queue.losing.get() > 0.0 {
                    let lost = draw_loss(staying, queue.losing.get(), cx.net.packet, random);
                    if lost > 0 {
                        let bytes = lost + passage.loss.map_or(0, |it| it.bytes);
                        let share = lost as f64 / arriving as f64;
                        passage.loss = Some(Loss { bytes, hop: index + 1, share });
                    }
                    staying -= lost;
                }
                if staying > 0 {
                    queue.joined.add(staying);
                    hop.batches.push_back((cx.step.number, staying));
                    hop.held += staying;
                    self.may_pause |= queue.may_pause.get();
                }
            } else if held > 0 {
                passage.arrived += hop.release(u64::MAX, 0.0);
            }
            if hop.held != held {
                self.held = self.held + hop.held - held;
                account(&route[index..], class, held, hop.held, cx);
            }
        }
    }

    /// Returns whether bytes are beyond the limit of the first switch's queue, which pauses the NIC.
    pub fn pauses_nic(&self, route: &[LinkId], class: u8, cx: &Context<'_>) -> bool {
        self.hops.first().is_some_and(|hop| {
            cx.board.congested(route[1], class).is_some_and(|queue| hop.is_over_limit(queue, cx))
        })
    }

    #[inline]
    pub fn watch(&self, route: &[LinkId]) -> Watch {
        let mut watch = Watch::NOTHING;
        if self.held == 0 {
            return watch;
        }
        let oldest = self
            .hops
            .iter()
            .zip(&route[1..])
            .filter_map(|(hop, &link)| Some((link, hop.batches.front()?.0)));
        for (index, (link, step)) in oldest.enumerate() {
            if self.may_pause || index == watch.links.len() {
                return Watch::EVERY_STEP;
            }
            watch.links[index] = link;
            watch.steps[index] = step;
        }
        watch
    }

    /// Returns the bytes that wait at the link at this position in the route, or beyond it.
    pub fn held_from(&self, position: usize) -> u64 {
        self.hops.iter().skip(position - 1).map(|hop| hop.held).sum()
    }

    /// Takes all the QP's bytes out of the queues, and returns how many those were.
    pub fn clear(&mut self, route: &[LinkId], class: u8, cx: &Context<'_>) -> u64 {
        for (index, hop) in self.hops.iter().enumerate().filter(|(_, hop)| hop.held > 0) {
            account(&route[index..], class, hop.held, 0, cx);
        }
        std::mem::take(self).held
    }
}

/// Tells the board that a QP holds `new` bytes in place of `old` between the first two of these `links`.
fn account(links: &[LinkId], class: u8, old: u64, new: u64, cx: &Context<'_>) {
    if cx.net.classes[usize::from(class)].is_lossless {
        cx.board.queue(links[0], class).charged.change(old, new);
    }
    cx.board.queue(links[1], class).holders.change((old > 0).into(), (new > 0).into());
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

impl Hop {
    /// Returns the bytes that [`Self::release`] would.
    fn due(&self, head_step: u64, share: f32) -> u64 {
        let batches = self.batches.iter().take_while(|it| it.0 <= head_step);
        let each = batches
            .map(|&(step, bytes)| if step == head_step { part(bytes, share) } else { bytes });
        each.sum::<u64>().saturating_sub(self.head_sent)
    }

    /// Removes and returns the bytes that joined before `head_step`, and this `share` of that step's.
    fn release(&mut self, head_step: u64, share: f32) -> u64 {
        let mut released = 0;
        while let Some(&(step, bytes)) = self.batches.front().filter(|it| it.0 <= head_step) {
            if step == head_step {
                let sent = part(bytes, share).max(self.head_sent);
                released += sent - std::mem::replace(&mut self.head_sent, sent);
                break;
            }
            released += bytes - std::mem::take(&mut self.head_sent);
            self.batches.pop_front();
        }
        self.held -= released;
        released
    }

    /// Returns whether the newest bytes are beyond the limit of their `queue`, at the start of a step.
    fn is_over_limit(&self, queue: &QueueCell, cx: &Context<'_>) -> bool {
        self.batches.back().is_some_and(|&(step, _)| {
            step >= queue.over_limit_step.get()
                || (step + 1 == cx.step.number && queue.joined.get() > queue.room.get())
        })
    }

    /// Has the link `before` this hop's `queue` served, if the bytes that crossed it call for a pause.
    /// Returns whether any are beyond the queue's limit.
    fn ask_for_pause(
        &self,
        before: LinkId,
        class: u8,
        queue: &QueueCell,
        cx: &mut Context<'_>,
    ) -> bool {
        let (ingress, is_over_limit) =
            (cx.board.queue(before, class), self.is_over_limit(queue, cx));
        if is_over_limit {
            ingress.forced_step.set(cx.step.number);
        }
        if is_over_limit
            || cx.net.above_xoff(cx.net.link(before), ingress.charged.get(), cx.board) > 0.0
        {
            cx.list(before);
        }
        is_over_limit
    }
}

//! The bytes of one QP that wait in the queues of its route.
//!
//! Bytes cross a whole route in the step in which they are sent, unless a queue holds them. The route's
//! latency is added when they arrive. What reaches a link depends on what the links before it let through,
//! but all links are served at once. So a QP first offers each link what it expects to get that far, and
//! then moves the bytes that the links have really passed on. Where those differ from its offer, it counts the
//! difference, by which [`crate::physics`] checks the link.

use fabric_model::prefetch;
use fabric_model::random::{Random, mix};
use serde::{Deserialize, Serialize};

use super::backlog::Backlog;
use crate::board::{Board, LinkId, PLACES, Position, QueueCell};
use crate::context::Context;
use crate::network::Network;
use crate::shared::Count;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Transit {
    /// The bytes in all queues.
    pub held: u64,
    /// Whether the links were offered different amounts in this step, which `hops` then has.
    is_uneven: bool,
    /// Whether the QP has to see in the next step if its bytes call for a pause.
    may_pause: bool,
    /// Whether the bytes that were offered unevenly in this step may be enough to cause a pause.
    is_near_xoff: bool,
    /// Whether the bytes of this step were offered for a whole round. No queue holds those.
    is_for_round: bool,
    /// What makes the places of this QP's batches differ from those of others.
    salt: u32,
    /// One entry for each link after the NIC's, from when the QP first needs them.
    hops: Vec<Backlog>,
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
        let holds_back =
            |&link| cx.board.congested(link, class).is_some_and(|it| it.next_passing.get() < 1.0);
        self.is_uneven = self.held > 0 || (sent > 0 && route[1..].iter().any(holds_back));
        self.may_pause = false;
        if sent > 0 {
            cx.offers.add((0, route[0]), class, None, sent);
        }
        if self.is_uneven {
            return self.offer_unevenly(route, class, sent, cx);
        }
        if sent > 0 {
            (1..)
                .zip(&route[1..])
                .for_each(|(at, &link)| cx.offers.add((at, link), class, None, sent));
        }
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
        let bytes = sent / cx.step.left_of(round);
        for (hop, &link) in route.iter().enumerate() {
            cx.offers.add((hop, link), class, Some(round as u8), bytes);
        }
    }

    fn offer_unevenly(
        &mut self,
        route: &[LinkId],
        class: u8,
        mut bytes: u64,
        cx: &mut Context<'_>,
    ) {
        self.hops.resize_with(route.len() - 1, Backlog::default);
        let is_lossless = cx.net.classes[usize::from(class)].is_lossless;
        self.is_near_xoff = false;
        let links = (1..).zip(route.array_windows());
        for (hop, (position, &[before, link])) in self.hops.iter_mut().zip(links) {
            hop.offered = bytes;
            if bytes > 0 {
                cx.offers.add((position, link), class, None, bytes);
            }
            let Some(queue) = cx.board.congested(link, class) else {
                bytes += hop.held;
                continue;
            };
            if bytes > 0 && !self.is_near_xoff && is_lossless {
                let most = cx.board.queue(before, class).charged.get()
                    + 2 * cx.board.link(before).capacity;
                self.is_near_xoff = cx.net.above_xoff(cx.net.link(before), most, cx.board) > 0.0;
            }
            bytes = hop.due(queue.next_head.get()) + part(bytes, queue.next_passing.get());
            if hop.held > 0 && queue.may_pause.get() {
                self.may_pause |= hop.ask_for_pause(before, class, queue, cx);
            }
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
        for queue in route[1..].iter().filter_map(|&link| cx.board.congested(link, class)) {
            is_clear &= queue.passing.get() >= 1.0;
            passage.mark(queue);
            passage.wait += queue.wait.get();
            passage.wait_ahead += queue.wait_ahead.get();
            passage.lead += queue.drain_time.get().min(cx.step.length as f32);
        }
        if !std::mem::take(&mut self.is_for_round) && !is_clear {
            self.advance_through_queues(route, class, passage, random, cx);
        }
    }

    fn advance_through_queues(
        &mut self,
        route: &[LinkId],
        class: u8,
        passage: &mut Passage,
        random: &mut Random,
        cx: &mut Context<'_>,
    ) {
        self.hops.resize_with(route.len() - 1, Backlog::default);
        if self.salt == 0 {
            self.salt = random.bits() as u32;
        }
        let salt = u64::from(self.salt) << 32;
        let (sent, is_lossless) = (passage.arrived, cx.net.classes[usize::from(class)].is_lossless);
        // A mark travels with its packet, so it reaches the receiver only after all later queues.
        passage.marking = 0.0;
        for (index, hop) in self.hops.iter_mut().enumerate() {
            let (held, arriving) = (hop.held, passage.arrived);
            let offered = if self.is_uneven { std::mem::take(&mut hop.offered) } else { sent };
            let link = route[index + 1];
            if held == 0 && arriving == 0 && offered == 0 {
                continue;
            }
            if let Some(queue) = cx.board.congested(link, class) {
                let is_small = arriving <= queue.max_whole_batch.get();
                let place = (is_small && arriving > 0)
                    .then(|| mix(cx.step.number << 8 ^ index as u64 ^ salt) % PLACES);
                let passing = match (queue.passing.get(), place) {
                    (1.0.., _) => arriving,
                    (share, Some(place)) => {
                        if place < part(PLACES, share) {
                            arriving
                        } else {
                            0
                        }
                    }
                    (share, None) => part(offered, share).min(arriving),
                };
                note_passing(passing, part(offered, queue.passing.get()), (link, class), cx);
                let earlier_marking = passage.marking;
                passage.leave(passing, hop.release(queue.head.get()));
                passage.mark(queue);
                let mut staying = arriving - passing;
                if !is_lossless && staying > 0 && queue.losing.get() > 0.0 {
                    let lost = draw_loss(staying, queue.losing.get(), cx.net.packet, random);
                    if lost > 0 {
                        let bytes = lost + passage.loss.map_or(0, |it| it.bytes);
                        let share = lost as f64 / arriving as f64;
                        passage.loss = Some(Loss {
                            bytes,
                            hop: index + 1,
                            share,
                            wait: queue.wait_of_headers.get(),
                        });
                    }
                    staying -= lost;
                }
                if staying > 0 {
                    cx.changes.add(&queue.joined, staying);
                    hop.join(cx.step.number, place, staying, earlier_marking);
                    self.may_pause |= queue.may_pause.get()
                        && (self.is_near_xoff || !self.is_uneven || queue.room.get() != u64::MAX);
                }
            } else {
                note_passing(arriving, offered, (link, class), cx);
                passage.leave(arriving, hop.release(Position::MAX));
            }
            if hop.held != held {
                self.held = self.held + hop.held - held;
                let add = |count, amount| cx.changes.add(count, amount);
                account(&route[index..], class, [held, hop.held], cx.net, cx.board, add);
            }
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        if self.held > 0 {
            prefetch(&self.hops[..]);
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
            .filter_map(|(hop, &link)| Some((link, hop.position()? + 1)));
        for (index, (link, head)) in oldest.enumerate() {
            if self.may_pause || index == watch.links.len() {
                return Watch::EVERY_STEP;
            }
            watch.links[index] = link;
            watch.heads[index] = head;
        }
        watch
    }

    /// Returns the bytes that wait at the link at this position in the route, or beyond it.
    pub fn held_from(&self, position: usize) -> u64 {
        self.hops.iter().skip(position - 1).map(|hop| hop.held).sum()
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
        let held = std::mem::take(&mut self.held);
        for (index, hop) in std::mem::take(&mut self.hops).into_iter().enumerate() {
            account(&old[index..], class, [hop.held, 0], cx.net, cx.board, Count::add);
            if let Some(index) = new.iter().skip(1).position(|&it| it == old[index + 1]) {
                account(&new[index..], class, [0, hop.held], cx.net, cx.board, Count::add);
                self.held += hop.held;
                self.hops.resize_with(new.len() - 1, Backlog::default);
                self.hops[index] = hop;
            }
        }
        held - self.held
    }

    /// Takes all the QP's bytes out of the queues, and returns how many those were.
    pub fn clear(&mut self, route: &[LinkId], class: u8, cx: &Context<'_>) -> u64 {
        for (index, hop) in self.hops.iter().enumerate().filter(|(_, hop)| hop.held > 0) {
            account(&route[index..], class, [hop.held, 0], cx.net, cx.board, Count::add);
        }
        std::mem::take(self).held
    }
}

/// Notes that so many bytes are `passing` a link at once, for which it has `counted` so many.
#[inline]
fn note_passing(passing: u64, counted: u64, (link, class): (LinkId, u8), cx: &mut Context<'_>) {
    if passing != counted {
        cx.changes.add(&cx.board.queue(link, class).uncharged, passing.wrapping_sub(counted));
        if passing > counted {
            cx.board.has_uncharged.change_to(link, true);
        }
    }
}

/// Has `add` tell the `board` that a QP holds `new` bytes in place of `old` between the first two of these `links`.
#[inline]
fn account<'a>(
    links: &[LinkId],
    class: u8,
    [old, new]: [u64; 2],
    net: &Network<'_>,
    board: &'a Board,
    mut add: impl FnMut(&'a Count, u64),
) {
    if net.classes[usize::from(class)].is_lossless && old != new {
        add(&board.queue(links[0], class).charged, new.wrapping_sub(old));
    }
    if (old > 0) != (new > 0) {
        add(
            &board.queue(links[1], class).holders,
            u64::from(new > 0).wrapping_sub((old > 0).into()),
        );
    }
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

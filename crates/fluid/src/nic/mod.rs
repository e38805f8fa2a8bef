//! The sending half of a host's NIC: it opens QPs, and steps those that have bytes to move.

mod joined;
pub(crate) mod sleep;

use fabric_model::ecmp::QpOpener;
use fabric_model::ids::{NodeId, Priority, QpId};
use fabric_model::record::Posting;
use fabric_model::units::Bytes;
use fabric_model::workload::{ReadyMessage, launch_of};
use fabric_model::{Fabric, prefetch};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::arbiter::{self, Sender};

use crate::clear_to_send::ClearToSends;
use crate::clock::{NEVER, Picos, time};
use crate::completions::Completions;
use crate::context::{Context, Post};
use crate::directory::Directory;
use crate::joins::JoinId;
use crate::lane::Lane;
use crate::qp::Qp;
use crate::routing::Address;
use crate::spread::Spread;
use sleep::{ASLEEP, MIN_SLOTS_TO_SLEEP, Sleepers};

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct Nic {
    pub completions: Completions,
    /// When the first QP of any lane has something to do.
    pub wakes_at: Picos,
    /// Whether the last message that was posted belongs to no collective.
    has_timed_messages: bool,
    /// The QPs, by [`Qp::slot`].
    pub qps: Vec<Qp>,
    /// The QPs that have bytes to send or on their way, by link and class.
    lanes: SmallVec<[Lane; 2]>,
    /// The QPs of each destination, priority and channel.
    pools: Directory<Pool>,
    clear_to_sends: ClearToSends,
    pub host: NodeId,
    /// The [lag](crate::qp::lag) of the last message that was posted.
    lag: u32,
    /// How many QPs have ever been opened.
    opened: u32,
    /// Idle QPs [sleep] once there are so many slots.
    sleeps_at: u32,
    /// The slots of the QPs that sleep, and of those that were opened for a single message which has ended.
    free_slots: Vec<u32>,
    pub sleepers: Sleepers,
    opener: Box<QpOpener>,
    /// The spreads, and the index of each by the key of its units.
    pub spreads: Vec<Spread>,
    spread_indexes: Directory<u32>,
}

/// What the NICs of one shard note while they send.
#[derive(Default)]
pub(crate) struct Visits {
    /// The senders of the current link.
    senders: Vec<Sender>,
    /// The slots of the QPs that the step has visited, NIC after NIC.
    pub slots: Vec<u32>,
}

/// QPs that carry messages in turn.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Pool {
    /// Their slots, unless they are [`ASLEEP`].
    qps: SmallVec<[u32; 4]>,
    /// How many QPs it will have. That is 0 if each message gets its own.
    size: u32,
    turn: u32,
}

impl Nic {
    pub fn new(fabric: &Fabric, host: NodeId) -> Self {
        Self {
            host,
            qps: Vec::new(),
            clear_to_sends: ClearToSends::default(),
            has_timed_messages: false,
            lag: 0,
            opened: 0,
            sleeps_at: MIN_SLOTS_TO_SLEEP,
            free_slots: Vec::new(),
            sleepers: Sleepers::new(),
            lanes: SmallVec::new(),
            wakes_at: NEVER,
            completions: Completions::default(),

            pools: Directory::default(),
            spreads: Vec::new(),
            spread_indexes: Directory::default(),
            opener: Box::new(QpOpener::new(fabric, host)),
        }
    }

    pub fn open_qps(&self) -> impl Iterator<Item = &Qp> {
        self.qps.iter().filter(|qp| qp.is_open)
    }

    /// Returns those of the open QPs that are `wanted`, in the order in which they were opened.
    pub fn in_order(&self, wanted: impl Fn(&Qp) -> bool) -> impl Iterator<Item = &Qp> {
        let mut qps = Vec::from_iter(self.open_qps().filter(|qp| wanted(qp)));
        qps.sort_by_key(|qp| qp.id);
        qps.into_iter()
    }

    /// Iterates over the messages that have not ended, other than clear-to-sends.
    pub fn unfinished(&self) -> impl Iterator<Item = (&ReadyMessage, Posting)> {
        let of_qps = self.in_order(|qp| !qp.messages.is_empty()).flat_map(|qp| {
            let messages = (qp.posted - qp.messages.len() as u64..).zip(&qp.messages);
            let own = messages
                .filter(|(_, it)| it.join.is_none() && !it.ready.message.id.is_clear_to_send());
            own.map(|(sequence, it)| {
                (&it.ready, Posting { start: time(it.posted_at), qp: QpId(qp.id), sequence })
            })
        });
        of_qps.chain(self.completions.joins.iter().map(|(_, it)| (&it.unit, self.posting_of(it))))
    }

    pub fn close(&mut self, slot: u32) {
        self.qps[slot as usize].is_open = false;
        self.free_slots.push(slot);
    }

    /// Starts loading the NIC's own fields that a step needs.
    #[inline]
    pub fn prefetch(&self) {
        prefetch(&self.qps);
        prefetch(&self.lanes);
    }

    /// Starts loading what its lanes point to. The NIC `has_sent` in this step, or not.
    #[inline]
    pub fn prefetch_lanes(&self, has_sent: bool, cx: &Context<'_>) {
        self.lanes.iter().for_each(|lane| lane.prefetch(has_sent, cx));
    }

    /// Adds the slots of the QPs that this step is likely to visit to the `expected`.
    #[inline]
    pub fn expect_visits(&self, expected: &mut Vec<u32>, cx: &Context<'_>) {
        self.lanes.iter().for_each(|lane| lane.expect_visits(expected, cx));
    }

    #[inline]
    pub fn prefetch_connection(&self, ready: &ReadyMessage) {
        if ready.message.id.is_clear_to_send() {
            self.clear_to_sends.prefetch(key_of(ready));
        } else if let Some(channels) = ready.joined_channels() {
            self.spread_indexes.prefetch(joined::key_of_unit(ready, channels));
        } else {
            self.pools.prefetch(key_of(ready));
        }
    }

    /// Chooses the QP for a message that is `ready`, unless that is a joined unit or can be sent without one.
    #[inline]
    pub fn assign(&mut self, ready: &ReadyMessage, post: &mut Post, cx: &mut Context<'_>) {
        let key = key_of(ready);
        if ready.message.id.is_clear_to_send()
            && !cx.net.fabric.receivers_learn_at_ack()
            && self.clear_to_sends.send((self.host, key), ready, post.at, &mut self.opener, cx)
        {
            post.slot = Post::SENT;
        } else if let Some(channels) = ready.joined_channels() {
            self.prefetch_spread(ready, channels, post);
        } else {
            post.slot = self.qp_for(key, ready, cx);
            self.qps[post.slot as usize].prefetch_for_posting();
        }
    }

    /// Starts loading what a message will need after it has been assigned.
    #[inline]
    pub fn prefetch_for_posting(&self, ready: &ReadyMessage, post: Post) {
        if ready.joined_channels().is_some() {
            self.prefetch_carriers(post);
        } else if let Some(qp) = self.qps.get(post.slot as usize) {
            qp.prefetch_place_of_message();
        }
    }

    #[inline]
    pub fn post(&mut self, ready: &ReadyMessage, post: Post, cx: &Context<'_>) {
        match ready.joined_channels() {
            Some(channels) => self.post_joined(ready, post, channels, cx),
            None => self.post_to_qp(ready, post, None, cx),
        }
    }

    #[inline]
    fn post_to_qp(
        &mut self,
        ready: &ReadyMessage,
        post: Post,
        piece: Option<(JoinId, Bytes)>,
        cx: &Context<'_>,
    ) {
        let Post { at: now, slot: id, .. } = post;
        let qp = &mut self.qps[id as usize];
        if qp.epoch != cx.net.epoch {
            qp.follow_routes(cx);
        }
        self.has_timed_messages = !ready.is_of_nccl()
            && !ready.message.id.is_clear_to_send()
            && launch_of(&cx.net.fabric.loads, ready.message.id).is_none();
        let had_more = qp.next_to_send().is_some();
        qp.post(ready, piece, now, cx);
        if cx.net.fabric.needs.telemetry && (self.has_timed_messages || self.lag > 0) {
            self.share_lag(id, had_more, cx);
        }
        if had_more {
            self.qps[id as usize].interleave_newest(cx);
            if self.qps[id as usize].outage.is_some() {
                self.wake(id, cx);
            }
        } else {
            let others = || self.lanes.iter().map(Lane::unsent).sum();
            self.qps[id as usize].join_turns(others, cx);
            self.wake(id, cx);
        }
    }

    /// Gives the message that has just been posted to the QP `id` its [lag](crate::qp::lag). That QP `had_more` to send, or
    /// not. Messages that wait for the NIC together must keep their order, so all of them take the least lag of any.
    fn share_lag(&mut self, id: u32, had_more: bool, cx: &Context<'_>) {
        let own = if self.has_timed_messages { self.qps[id as usize].lag_of_newest(cx) } else { 0 };
        if !had_more && !self.lanes.iter().any(|it| it.unsent() > 0) {
            self.lag = own;
        } else if own < self.lag {
            self.lag = own;
            for slot in self.lanes.iter().flat_map(Lane::slots) {
                self.qps[slot as usize].limit_lags(own, cx);
            }
        }
        self.qps[id as usize].lag_newest(self.lag);
    }

    #[inline]
    fn wake(&mut self, id: u32, cx: &Context<'_>) {
        let qp = &mut self.qps[id as usize];
        let index =
            self.lanes.iter().take_while(|it| (it.link, it.class) < (qp.link, qp.class)).count();
        if self.lanes.get(index).is_none_or(|it| (it.link, it.class) != (qp.link, qp.class)) {
            self.lanes.insert(index, Lane::new(qp.link, qp.class, cx));
        }
        self.lanes[index].wake(qp, cx);
        self.wakes_at = self.wakes_at.min(self.lanes[index].wakes_at);
    }

    /// Returns the slot of the QP that should carry a message of the pool `key`, and opens it if it is new.
    #[inline]
    fn qp_for(&mut self, key: u64, ready: &ReadyMessage, cx: &Context<'_>) -> u32 {
        let (message, src) = (&ready.message, self.host);
        let pool = self.pools.get_or_insert_with(key, || {
            let size = cx.net.fabric.pool_size((src, message.dst), ready.channel).unwrap_or(0);
            Pool { qps: SmallVec::new(), size: size as u32, turn: 0 }
        });
        let turn = pool.turn;
        pool.turn = if turn + 1 < pool.size { turn + 1 } else { 0 };
        match pool.qps.get(turn as usize) {
            Some(&slot) if slot & ASLEEP == 0 => return slot,
            Some(&entry) => {
                let slot = self.wake_sleeper(entry);
                self.pool(key).qps[turn as usize] = slot;
                return slot;
            }
            None => {}
        }
        let (slot, is_pooled) =
            (self.free_slots.pop().unwrap_or(self.qps.len() as u32), pool.size > 0);
        if is_pooled {
            pool.qps.push(slot);
        }
        self.open_qp(slot, ready, is_pooled.then_some(turn.into()), cx);
        slot
    }

    fn pool(&mut self, key: u64) -> &mut Pool {
        self.pools.get_mut(key).expect("the pool has a QP")
    }

    #[inline(never)]
    fn open_qp(&mut self, slot: u32, ready: &ReadyMessage, turn: Option<u64>, cx: &Context<'_>) {
        let path = self.opener.open(&cx.net.routing.healthy, &ready.message, ready.channel, turn);
        let (port, entropy) = path.expect("a message's hosts are connected");
        let address = Address { src: self.host, dst: ready.message.dst, port, entropy };
        let qp = Qp::new((self.opened, slot), address, ready, cx);
        self.opened += 1;
        self.put_in_slot(qp);
    }

    /// Puts a `qp` into its slot, which is free or is the next new one, and returns that.
    fn put_in_slot(&mut self, qp: Qp) -> u32 {
        let slot = qp.slot;
        match self.qps.get_mut(slot as usize) {
            Some(closed) => *closed = qp,
            None => append(qp, &mut self.qps),
        }
        slot
    }

    /// Moves the active QPs to the routes that hold after a fault has begun or ended.
    pub fn follow_routes(&mut self, cx: &Context<'_>) {
        let mut moved = Vec::new();
        for lane in &mut self.lanes {
            lane.follow_routes(&mut self.qps, &mut moved, cx);
        }
        for id in moved {
            self.wake(id, cx);
        }
    }

    /// Sends for one step. The workload is next called at `next_event`.
    pub fn send(&mut self, next_event: Picos, visits: &mut Visits, cx: &mut Context<'_>) {
        let Visits { senders, slots } = visits;
        // A new message would wait for the end of a round. That matters only if its own time is measured.
        let next_post = if self.has_timed_messages { next_event } else { NEVER };
        for lanes in self.lanes.chunk_by_mut(|a, b| a.link == b.link) {
            senders.clear();
            let capacity = lanes.iter().map(|lane| lane.spare(cx)).fold(f64::INFINITY, f64::min);
            let mut busy = lanes.iter_mut().filter(|it| !it.is_empty());
            let Some(first) = busy.next() else { continue };
            let is_alone = busy.next().is_none();
            if is_alone && first.wakes_at >= cx.step.until {
                continue;
            }
            let round = if is_alone {
                first.choose_round((capacity, next_post), &self.qps, cx)
            } else {
                None
            };
            let span = round.map_or(cx.step, |round| cx.step.to_end_of(round));
            for lane in lanes.iter_mut().filter(|it| !it.is_empty()) {
                lane.choose_senders(
                    senders,
                    (capacity, span),
                    &mut self.qps,
                    &mut self.completions,
                    cx,
                );
            }
            let sent = arbiter::run(senders, (capacity, &span), &mut self.qps, cx);
            for lane in lanes.iter_mut().filter(|it| !it.is_empty()) {
                lane.offer((round, sent), &mut self.qps, slots, cx);
            }
        }
    }

    /// Ends the step in which the NIC has sent.
    pub fn settle(&mut self, cx: &mut Context<'_>) {
        let mut moved = Vec::new();
        self.wakes_at = NEVER;
        for lane in self.lanes.iter_mut().filter(|it| !it.is_empty()) {
            self.wakes_at = self.wakes_at.min(lane.settle(
                &mut self.qps,
                &mut self.completions,
                &mut moved,
                cx,
            ));
        }
        if self.completions.settle(cx) {
            self.wakes_at = 0;
        }
        for id in moved {
            self.wake(id, cx);
        }
    }
}

/// QPs take most of a run's memory, so their list grows in small steps.
fn append(qp: Qp, qps: &mut Vec<Qp>) {
    if qps.len() == qps.capacity() {
        qps.reserve_exact(qps.len() / 4 + 2);
    }
    qps.push(qp);
}

#[inline]
fn key_of(ready: &ReadyMessage) -> u64 {
    pool_key(ready.message.dst, ready.message.priority, ready.channel)
}

/// Returns a destination, a priority and a channel as one number.
#[inline]
fn pool_key(dst: NodeId, priority: Priority, channel: u8) -> u64 {
    u64::from(dst.0) << 16 | (priority.index() as u64) << 8 | u64::from(channel)
}

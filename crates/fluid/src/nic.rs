//! The sending half of a host's NIC: it opens QPs, and steps those that have bytes to move.

use std::collections::VecDeque;

use fabric_model::Fabric;
use fabric_model::ecmp::QpOpener;
use fabric_model::ids::NodeId;
use fabric_model::workload::ReadyMessage;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::arbiter::{self, Sender, open};
use crate::board::LinkId;
use crate::clock::{NEVER, Picos};
use crate::context::Context;
use crate::qp::{Completion, Qp};
use crate::routing::Address;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Nic {
    host: NodeId,
    /// The QPs by id. One that was opened for a single message is `None` once that has ended.
    pub qps: Vec<Option<Box<Qp>>>,
    /// The QPs that have bytes to send or on their way.
    active: SmallVec<[u32; 8]>,
    /// When the first of those has something to do.
    pub wakes_at: Picos,
    /// The ends of messages that the host has yet to learn of, in order of time.
    pub completions: VecDeque<Completion>,
    /// The links that the NIC sent on in its last step, each with the bytes that ACKs took of it.
    acks: SmallVec<[(LinkId, f32); 2]>,
    /// The QPs of each destination, priority and channel.
    pools: FxHashMap<u64, Pool>,
    opener: Box<QpOpener>,
}

/// QPs that carry messages in turn.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Pool {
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
            active: SmallVec::new(),
            wakes_at: NEVER,
            completions: VecDeque::new(),
            acks: SmallVec::new(),
            pools: FxHashMap::default(),
            opener: Box::new(QpOpener::new(fabric, host)),
        }
    }

    #[inline]
    pub fn post(&mut self, ready: ReadyMessage, now: Picos, cx: &mut Context<'_>) {
        let (id, is_pooled) = self.qp_for(&ready, cx);
        let qp = open(&mut self.qps, id);
        if qp.epoch != cx.net.epoch {
            qp.follow_routes(cx);
        }
        // Nothing waits for the ACK of a clear-to-send, unless receivers learn of messages only after that.
        if ready.message.id.is_clear_to_send()
            && qp.messages.is_empty()
            && !qp.route.data.is_empty()
            && !cx.net.fabric.receivers_learn_at_ack()
        {
            qp.pass(ready, now, cx);
            if !is_pooled {
                self.qps[id as usize] = None;
            }
            return;
        }
        qp.post(ready, now, cx);
        if !std::mem::replace(&mut qp.is_active, true) {
            self.active.push(id);
        }
        self.wakes_at = 0;
    }

    /// Returns the QP that should carry a message, which is opened if it is new, and whether it is in a pool.
    #[inline]
    fn qp_for(&mut self, ready: &ReadyMessage, cx: &Context<'_>) -> (u32, bool) {
        let (message, src) = (&ready.message, self.host);
        let key = u64::from(message.dst.0) << 16
            | (message.priority.index() as u64) << 8
            | u64::from(ready.channel);
        let pool = self.pools.entry(key).or_insert_with(|| {
            let size = cx.net.fabric.pool_size((src, message.dst), ready.channel).unwrap_or(0);
            Pool { qps: SmallVec::new(), size: size as u32, turn: 0 }
        });
        let turn = pool.turn;
        pool.turn = if turn + 1 < pool.size { turn + 1 } else { 0 };
        if let Some(&id) = pool.qps.get(turn as usize) {
            return (id, true);
        }
        let (id, is_pooled) = (self.qps.len() as u32, pool.size > 0);
        if is_pooled {
            pool.qps.push(id);
        }
        self.open_qp(ready, is_pooled.then_some(turn.into()), cx);
        (id, is_pooled)
    }

    #[inline(never)]
    fn open_qp(&mut self, ready: &ReadyMessage, turn: Option<u64>, cx: &Context<'_>) {
        let path = self.opener.open(&cx.net.routing.healthy, &ready.message, ready.channel, turn);
        let (port, entropy) = path.expect("a message's hosts are connected");
        let address = Address { src: self.host, dst: ready.message.dst, port, entropy };
        self.qps.push(Some(Box::new(Qp::new(self.qps.len() as u32, address, ready, cx))));
    }

    /// Moves the active QPs to the routes that hold after a fault has begun or ended.
    pub fn follow_routes(&mut self, cx: &Context<'_>) {
        for &id in &self.active {
            open(&mut self.qps, id).follow_routes(cx);
            self.wakes_at = 0;
        }
    }

    /// Sends for one step. `senders` is scratch space.
    pub fn send(&mut self, senders: &mut Vec<Sender>, cx: &mut Context<'_>) {
        senders.clear();
        for &id in &self.active {
            let qp = open(&mut self.qps, id);
            if let Some(allowance) = qp.prepare(&mut |it| complete(&mut self.completions, it), cx) {
                senders.push(Sender::new(qp, allowance, cx));
            }
        }
        senders.sort_by_key(|sender| sender.link);
        let earlier = std::mem::take(&mut self.acks);
        for senders in senders.chunk_by_mut(|a, b| a.link == b.link) {
            let link = senders[0].link;
            let capacity = cx.board.link(link).capacity as i64 as f64;
            let acks = earlier.iter().find(|it| it.0 == link).map_or(0.0, |it| f64::from(it.1));
            arbiter::run(
                senders,
                (capacity - acks.min(capacity / 2.0)) / cx.step.length,
                &mut self.qps,
                cx,
            );
            self.acks.push((link, 0.0));
        }
        for &id in &self.active {
            open(&mut self.qps, id).offer(cx);
        }
    }

    /// Ends the step in which the NIC has sent.
    pub fn settle(&mut self, cx: &mut Context<'_>) {
        self.wakes_at = NEVER;
        self.active.retain(|&mut id| {
            let qp = open(&mut self.qps, id);
            let next = qp.settle(&mut |it| complete(&mut self.completions, it), cx);
            self.wakes_at = self.wakes_at.min(next);
            qp.is_active = next != NEVER;
            qp.is_active
        });
        for (link, bytes) in &mut self.acks {
            *bytes = cx.acks_on(*link) as f32;
        }
    }
}

#[inline]
fn complete(completions: &mut VecDeque<Completion>, new: Completion) {
    match completions.iter().rev().take_while(|it| it.at > new.at).count() {
        0 => completions.push_back(new),
        later => completions.insert(completions.len() - later, new),
    }
}

//! What hosts and links can reach while a thread steps them.

use fabric_model::Outbox;
use fabric_model::ids::NodeId;
use fabric_model::record::{Event, Record};
use fabric_model::workload::{Envelope, ReadyMessage};
use serde::{Deserialize, Serialize};

use crate::batches::Batches;
use crate::board::{Board, LinkId, QueueCell};
use crate::clock::{Picos, Step, time};
use crate::joins::PieceDelivery;
use crate::lookahead::Lookahead;
use crate::network::Network;
use crate::signals::Signals;
use crate::timetable::Timed;

/// How many frames a switch lets through when it releases a port that stays full.
const FRAMES_OF_TIMED_XON: f64 = 2.0;

/// A message whose last byte will reach its receiver at a known time. It fills one cache line.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(64))]
pub(crate) struct Delivery {
    pub at: Picos,
    pub posted_at: Picos,
    pub src: NodeId,
    pub qp: u32,
    pub sequence: u64,
    pub envelope: Envelope,
}

const _: () = assert!(size_of::<Delivery>() == 64);

impl Timed for Delivery {
    #[inline(always)]
    fn at(&self) -> Picos {
        self.at
    }

    /// The order is the same on any number of threads.
    #[inline(always)]
    fn is_after(&self, other: &Self) -> bool {
        let rest = |it: &Self| (it.src, it.qp, it.sequence);
        self.at > other.at || (self.at == other.at && rest(self) > rest(other))
    }
}

/// When and by whom a message has been made due that its NIC has yet to take.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Post {
    pub at: Picos,
    /// The index of the host in its domain.
    pub host: u32,
    /// The slot of the QP, or one of the constants.
    pub slot: u32,
}

impl Post {
    pub const UNASSIGNED: u32 = u32::MAX - 1;
    /// The message has been sent without a QP.
    pub const SENT: u32 = u32::MAX;
}

pub(crate) struct Context<'a> {
    pub net: &'a Network<'a>,
    pub board: &'a Board,
    pub step: Step,
    /// The records of hosts, and the out-of-band events of their workloads.
    pub out: Outbox,
    /// The records of links, each with its link.
    pub link_records: Vec<(LinkId, Record)>,
    /// The records of drops and trims, each with the host whose data it was.
    pub loss_records: Vec<(NodeId, Record)>,
    /// The messages that the workloads of one domain have made due, and a post for each.
    pub due: Vec<ReadyMessage>,
    pub posts: Vec<Post>,
    pub deliveries: Vec<Delivery>,
    pub pieces: Vec<PieceDelivery>,
    /// Those of the thread, while it sends or settles.
    pub batches: Batches,
    /// The bytes that QPs have offered to each link of their routes in this step, if those differ.
    pub forecasts: Vec<u64>,
    pub signals: Signals,
    pub ahead: Lookahead,
    /// The bytes that NICs have sent, times the links of their routes.
    pub link_bytes: u64,
    /// The bytes that receivers have accepted.
    pub arrived_bytes: u64,
}

impl<'a> Context<'a> {
    pub fn new(net: &'a Network<'a>, board: &'a Board, now: Picos) -> Self {
        let mut out = Outbox::default();
        out.events = Some(Vec::new());
        Self {
            net,
            board,
            step: Step::around(now, net.step),
            out,
            link_records: Vec::new(),
            loss_records: Vec::new(),
            due: Vec::new(),
            posts: Vec::new(),
            deliveries: Vec::new(),
            pieces: Vec::new(),
            batches: Batches::default(),
            forecasts: Vec::new(),
            signals: Signals::default(),
            ahead: Lookahead::default(),
            link_bytes: 0,
            arrived_bytes: 0,
        }
    }

    #[inline]
    pub fn record(&mut self, at: Picos, node: NodeId, event: Event) {
        self.out.records.push(Record { at: time(at), node, event });
    }

    /// Returns how many bytes a timed XON lets the `queue` of a `link` send in this step, which is infinite without one.
    #[inline]
    pub fn most_in_release(&self, link: LinkId, queue: &QueueCell) -> f64 {
        if queue.released_step.get() != self.step.number {
            return f64::INFINITY;
        }
        FRAMES_OF_TIMED_XON * self.net.packet as f64 * self.net.link(link).width
    }

    /// Returns the bytes of the ACKs that a link carries in this step. They are taken to be those of the
    /// data in its other direction.
    #[inline]
    pub fn acks_on(&self, link: LinkId) -> f64 {
        self.acks_for(self.board.link(link).reverse)
    }

    /// Returns the bytes of the ACKs for the data that the link `reverse` carries in this step.
    #[inline]
    pub fn acks_for(&self, reverse: LinkId) -> f64 {
        let reverse = self.board.link(reverse);
        reverse.load.in_step(&self.step).min(reverse.capacity) as f64 * self.net.ack_share
    }
}

/// Moves the records of all shards to `records`. Those of one node and instant end up in an order that
/// does not depend on the threads, because each host's, each link's and each sender's come from one shard.
pub(crate) fn gather_records(contexts: &mut [&mut Context<'_>], records: &mut Vec<Record>) {
    let (mut of_links, mut of_losses) = (Vec::new(), Vec::new());
    for cx in contexts.iter_mut() {
        of_links.append(&mut cx.link_records);
        of_losses.append(&mut cx.loss_records);
    }
    of_links.sort_by_key(|(link, record)| (record.at, *link));
    of_losses.sort_by_key(|(sender, record)| (record.at, *sender));
    records.extend(of_links.into_iter().map(|(_, record)| record));
    records.extend(of_losses.into_iter().map(|(_, record)| record));
    for cx in contexts {
        records.append(&mut cx.out.records);
    }
}

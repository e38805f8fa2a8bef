//! What QPs and links tell each other. Each field's comment names the phase that writes it.

use std::mem::offset_of;

use fabric_model::prefetch;
use serde::{Deserialize, Serialize};

use crate::bursts::Bursts;
use crate::clock::Step;
use crate::hop_set::HopSet;
use crate::meter::Meter;
use crate::observations::LateRoundTrips;
use crate::port_load::PortLoad;
use crate::random_queue::RandomQueue;
use crate::shared::{Count, Flag, Flags, Real, ShortCount, Stamped};
use crate::shown_queue::ShownQueue;

/// The index of a link: one port, or all the ports over which packets are sprayed.
pub(crate) type LinkId = u32;

/// A position in a queue: the number of a step times [`PLACES`], plus a place among the bytes that joined in it.
pub(crate) type Position = u64;

pub(crate) const PLACES: u64 = 1 << 16;

/// A flow file may have a tag for every message, so what is kept by tag has only so many entries.
pub(crate) const TAG_BUCKETS: usize = 256;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Board {
    pub links: Vec<LinkCell>,
    /// The queues of the first class by link, then those of the second, and so on.
    queues: Vec<QueueCell>,
    /// Serve: whether each link has a backlog or a pause. If so, it is served in the next step. If not, its queues'
    /// figures mean nothing.
    pub is_congested: Flags,
    /// Count: whether the bytes of two more steps may cause a pause, for each of the `queues` about which a QP has asked.
    is_near_xoff: Flags,
    /// Close: whether QPs have moved more across each link than it has counted, since its rate was last checked.
    pub has_uncharged: Flags,
    /// Send: the bytes of each link's load with which adaptive flowlets begin.
    pub starting: Vec<Stamped>,
    /// Send and settle: the latest time at which a QP without a route was to try again.
    pub last_retry: Count,
    /// Send: the credit that QPs ask of the host to which each link leads.
    pub asked: Vec<Stamped>,
    /// Send: under RCCC, how many QPs have bytes to send over each link of a host.
    pub sharers: Vec<Stamped>,
    /// Close: the bytes in each shared pool.
    pub pools: Vec<Count>,
    /// Close: the part of those that is in the headroom of paused priority groups, and so leaves the pool free.
    pub headrooms: Vec<Count>,
    /// Serve: the most bytes that each pool has held.
    pub pool_peaks: Vec<Count>,
    /// Send: the short messages whose last link is each link.
    pub bursts: Vec<Bursts>,
    /// Settle: the round trips that came near their QPs' timeouts, by tag modulo [`TAG_BUCKETS`].
    pub late_round_trips: Vec<LateRoundTrips>,
    /// Send: whether a QP has had messages while faults left its port no way to the receiver.
    pub has_disconnected: Flag,
    /// Send: whether the data or the ACKs of a QP have had a link that corrupts bits at some time.
    pub has_corruption: Flag,
    /// Send: whether a unit has taken turns on its QP with the units of a ring, by tag modulo [`TAG_BUCKETS`].
    pub has_yielded_to_ring: Vec<Flag>,
}

/// It fills one cache line.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(crate) struct LinkCell {
    /// Count, or send for a NIC's: the bytes that are offered to the link. Its total is what the link has sent.
    pub load: Meter,
    /// The bytes that the link can send in a step.
    pub capacity: u64,
    /// The link of the other direction.
    pub reverse: LinkId,
    /// Count and serve: the low bits of the last step in which the link was served.
    pub served_step: ShortCount,
    /// Count: the queue that is too short for the link to be served.
    pub random_queue: RandomQueue,
}

impl LinkCell {
    /// Returns whether the link has been served in this `step`. Its queues may have ended it empty.
    #[inline]
    pub fn was_served(&self, step: &Step) -> bool {
        self.served_step.get() == step.number as u32
    }
}

const _: () = assert!(size_of::<LinkCell>() == 64);

/// The egress queue of one link and class. QPs read its first cache line, and serving it needs the second too.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(crate) struct QueueCell {
    /// Serve: all bytes before this position have left. It is 0 while the queue stands still.
    pub head: Count,
    /// Serve: what `head` is expected to be in the next step.
    pub next_head: Count,
    /// Serve: the most bytes of one QP and this step that stay together in the queue.
    pub max_whole_batch: ShortCount,
    /// Serve: the share of this step's arrivals that leaves at once.
    pub passing: Real,
    /// Serve: the share of the other arrivals that is dropped or trimmed.
    pub losing: Real,
    /// Serve: the probability of an ECN mark.
    pub marking: Real,
    /// Serve: how long the bytes that leave have waited and will wait, in picoseconds.
    pub wait: Real,
    /// Serve: the part of `wait` that is still to come.
    pub wait_ahead: Real,
    /// Serve: how long the link needs for all bytes of the queue.
    pub drain_time: Real,
    /// Serve: how long a packet that joins the queue now is expected to wait.
    pub wait_of_next: Real,
    /// Serve: whether the class is paused, and stays so in the next step.
    pub is_paused: Flag,
    /// Serve: whether the class has been paused or slowed for a time since the link became congested.
    pub was_paused: Flag,
    /// Serve: whether the class is lossless, and the switch holds enough to pause any of its peers.
    pub may_pause: Flag,
    /// Serve: whether the queue only delays its bytes, so that they may be offered for whole rounds.
    pub is_calm: Flag,
    /// Serve: what `passing` is expected to be in the next step.
    pub next_passing: Real,
    /// Serve: what telemetry shows of the queue.
    pub shown: ShownQueue,

    /// Close: the bytes that QPs have left waiting in this step.
    pub joined: Count,
    /// Serve and close: the bytes that QPs have moved across the link in the whole run, less those that it has counted. It may be negative.
    pub uncharged: Count,
    /// Close: how many QPs have bytes waiting.
    pub holders: Count,
    /// Close: the bytes that have crossed this link and wait at its peer, in one priority group.
    pub charged: Count,
    /// Count: the last step in which some of the `charged` bytes were beyond the limit of their queue.
    pub forced_step: Count,
    /// Serve: the last step for which the watchdog has lifted a pause with a timed XON.
    pub released_step: Count,
    /// Serve: the queue's counters.
    pub totals: QueueTotals,

    /// Serve: how long the headers of a packet that is trimmed now wait for the link.
    pub wait_of_headers: Real,
    /// Serve, if there is a `switch.queue_limit`: the first step that has bytes beyond it, or `u64::MAX`.
    pub over_limit_step: Count,
    /// Serve, likewise: how many bytes can join in this step without passing that limit.
    pub room: Count,
    /// The class's part of the link's load. The first class has the rest, and counts nothing here.
    pub load: Meter,
    /// Serve: what the port writes into packets under PINT.
    pub port_load: PortLoad,
}

const _: () = assert!(offset_of!(QueueCell, joined) == 64);
const _: () = assert!(offset_of!(QueueCell, totals.paused) == 128);
const _: () = assert!(size_of::<QueueCell>() == 320);

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct QueueTotals {
    pub peak: Count,
    pub marked_bytes: Count,
    pub paused: Count,
    pub pauses: Count,
    pub trimmed_packets: Count,
    /// The most bytes of trimmed headers that one port has held.
    pub peak_of_headers: Count,
    /// On the link of a host, the packets that it has sent and that were dropped or trimmed.
    pub lost_packets: Count,
    /// When the queue first reached `switch.queue_limit`, or 0, and how long it had been filling.
    pub filled_at: Count,
    pub filled_after: Count,
}

impl Board {
    pub fn new(links: usize, classes: usize, pools: usize) -> Self {
        Self {
            links: vec![LinkCell::default(); links],
            queues: vec![QueueCell::default(); links * classes],
            is_congested: Flags::new(links),
            is_near_xoff: Flags::new(links * classes),
            has_uncharged: Flags::new(links),
            starting: vec![Stamped::default(); links],
            last_retry: Count::default(),
            sharers: vec![Stamped::default(); links],
            asked: vec![Stamped::default(); links],
            pools: vec![Count::default(); pools],
            headrooms: vec![Count::default(); pools],
            pool_peaks: vec![Count::default(); pools],
            bursts: vec![Bursts::default(); links],
            late_round_trips: vec![LateRoundTrips::default(); TAG_BUCKETS],
            has_disconnected: Flag::default(),
            has_corruption: Flag::default(),
            has_yielded_to_ring: vec![Flag::default(); TAG_BUCKETS],
        }
    }

    pub fn has_size(&self, links: usize, classes: usize, pools: usize) -> bool {
        [self.links.len(), self.queues.len(), self.pools.len()] == [links, links * classes, pools]
            && self.is_congested.has_size(links)
            && self.is_near_xoff.has_size(links * classes)
            && self.has_uncharged.has_size(links)
            && [self.asked.len(), self.sharers.len(), self.starting.len()] == [links; 3]
    }

    /// Keeps what was noted in the `last` step or before from being taken for that of a far later one, if the `next` begins
    /// another [period](Stamped::PERIOD).
    #[inline]
    pub fn expire(&self, last: &Step, next: &Step) {
        if last.number / Stamped::PERIOD == next.number / Stamped::PERIOD {
            return;
        }
        let meters = self.links.iter().map(|it| &it.load);
        meters.chain(self.queues.iter().map(|it| &it.load)).for_each(|it| it.expire(last, next));
        let sums = [&self.asked, &self.sharers, &self.starting].into_iter().flatten();
        sums.chain(self.bursts.iter().map(|it| &it.bytes)).for_each(|it| it.expire(None));
        self.links.iter().for_each(|it| it.served_step.set((next.number as u32).wrapping_sub(1)));
    }

    /// Returns the sum of [`QueueCell::uncharged`] over the classes of a `link`.
    pub fn uncharged(&self, link: LinkId) -> i64 {
        let queues = self.queues.iter().skip(link as usize).step_by(self.links.len());
        queues.map(|it| it.uncharged.get() as i64).sum()
    }

    /// Returns whether no pool, priority group or queue holds any bytes.
    pub fn is_empty(&self) -> bool {
        let of_queues = self.queues.iter().flat_map(|it| [&it.charged, &it.holders]);
        of_queues.chain(&self.pools).chain(&self.headrooms).all(|it| it.get() == 0)
    }

    #[inline]
    pub fn link(&self, link: LinkId) -> &LinkCell {
        &self.links[link as usize]
    }

    #[inline]
    pub fn queue(&self, link: LinkId, class: u8) -> &QueueCell {
        &self.queues[self.index_of(link, class)]
    }

    /// Returns a queue if its link has a backlog or a pause.
    #[inline]
    pub fn congested(&self, link: LinkId, class: u8) -> Option<&QueueCell> {
        self.is_congested.get(link).then(|| self.queue(link, class))
    }

    /// Returns the hops of a route with these `links` that may be [congested](Self::congested).
    #[inline(always)]
    pub fn congested_hops(&self, links: &[LinkId]) -> HopSet {
        HopSet::of(links, self.is_congested.reader())
    }

    /// Iterates over the [congested](Self::congested) queues of these `links`.
    #[inline]
    pub fn congested_along(&self, links: &[LinkId], class: u8) -> impl Iterator<Item = &QueueCell> {
        self.congested_among(self.congested_hops(links), links, class)
    }

    /// Does as [`Self::congested_along`], for some of the `hops`.
    #[inline]
    pub fn congested_among(
        &self,
        hops: HopSet,
        links: &[LinkId],
        class: u8,
    ) -> impl Iterator<Item = &QueueCell> {
        hops.iter(links.len()).filter_map(move |hop| self.congested(links[hop], class))
    }

    /// Starts loading what QPs read of the queues at these `hops` of a route.
    #[inline]
    pub fn prefetch_queues(&self, hops: HopSet, links: &[LinkId], class: u8) {
        let links = hops.iter(0).filter_map(|hop| links.get(hop));
        links.for_each(|&link| prefetch(&self.queue(link, class).head));
    }

    /// Returns whether pauses make [`Self::wait_along`] these `links` a guess.
    #[inline]
    pub fn has_pauses(&self, links: &[LinkId], class: u8) -> bool {
        self.congested_along(links, class).any(|it| it.was_paused.get())
    }

    /// Returns how long a small packet would wait on its way over these `links`.
    #[inline]
    pub fn wait_along(&self, links: &[LinkId], class: u8) -> u64 {
        self.wait_among(self.congested_hops(links), links, class)
    }

    /// Does as [`Self::wait_along`], if only these `hops` may be congested.
    #[inline]
    pub fn wait_among(&self, hops: HopSet, links: &[LinkId], class: u8) -> u64 {
        self.congested_among(hops, links, class).map(|it| it.wait_of_next.get() as u64).sum()
    }

    #[inline]
    pub fn is_near_xoff(&self, link: LinkId, class: u8) -> bool {
        self.is_near_xoff.get(self.index_of(link, class) as u32)
    }

    #[inline]
    pub fn set_near_xoff(&self, link: LinkId, class: u8, is_near: bool) {
        self.is_near_xoff.change_to(self.index_of(link, class) as u32, is_near);
    }

    #[inline]
    fn index_of(&self, link: LinkId, class: u8) -> usize {
        usize::from(class) * self.links.len() + link as usize
    }
}

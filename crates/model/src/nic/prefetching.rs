//! Loads what a NIC is about to need into the CPU's cache, which affects only speed.
//!
//! A NIC's state is behind several levels of pointers, and a pointer can be followed only once the memory
//! that holds it has been loaded. So there are several steps, and the engine runs other hosts between them.
//! `journal/1031-prefetching-in-batches.md` and `journal/1120-a-nic-in-one-loop.md` have the measurements.

use super::Nic;
use super::flat_map::FIBONACCI;
use super::qp::QueuePair;
use crate::fabric::Fabric;
use crate::ids::QpId;
use crate::inboxes::InboxEntry;
use crate::packet::{Kind, Packet};
use crate::prefetch::{CACHE_LINE, prefetch, prefetch_lines};
use crate::units::Time;

/// How many cache lines at the start of a [`Nic`] hold what every packet touches.
const HOT_LINES: usize = 3;
/// So many of the QPs that wait at a port are prefetched before the NIC runs.
pub(super) const PREFETCHED_QPS: usize = 16;
/// The most QPs that are prefetched in all.
const MAX_QPS: usize = 64;
/// A QP is near the end of its message if it has no more than so many ordinary packets left.
const LAST_PACKETS: i32 = 3;

/// What the steps of prefetching have found out about one host's next run.
#[derive(Debug, Clone)]
pub struct Forecast {
    /// How many of the inbox's first entries are due. It is at most [`Self::PACKETS`].
    due: usize,
    /// A bit for each of those that is no data packet.
    replies: u128,
    /// A bit for each of those that ends a message, or answers such a packet.
    endings: u128,
    /// A bit for one data packet of most QPs that send here.
    one_of_each: u128,
    /// The QPs that will be used. Most are listed only once.
    qps: [u32; MAX_QPS],
    count: usize,
    /// So many of the first get replies.
    answered: usize,
    /// So many of the first need all their state. The others may be in bursts.
    whole: usize,
    /// A bit for each QP that is near the end of a message, by its place in the list.
    finishing: u64,
    /// The least TTL of a reply.
    least_ttl: u8,
    /// A bit for each listed QP, by its id modulo 512.
    listed: [u64; 8],
}

impl Default for Forecast {
    fn default() -> Self {
        Self {
            due: 0,
            replies: 0,
            endings: 0,
            one_of_each: 0,
            qps: [0; MAX_QPS],
            count: 0,
            answered: 0,
            whole: 0,
            finishing: 0,
            least_ttl: 0,
            listed: [0; 8],
        }
    }
}

impl Forecast {
    /// The most packets that are prefetched at once.
    pub(crate) const PACKETS: usize = u128::BITS as usize;

    /// Begins with the entries of an `inbox` whose rank is below `end_rank`, and prefetches their packets.
    #[inline(always)]
    pub(crate) fn begin(&mut self, inbox: &[InboxEntry], base: Time, end_rank: u64) {
        let first = &inbox[..inbox.len().min(Self::PACKETS)];
        let mut due = first.len();
        while due > 0 && first[due - 1].rank(base) >= end_rank {
            due -= 1;
        }
        let mut replies = 0;
        for entry in first[..due].iter().rev() {
            entry.prefetch();
            replies = replies << 1 | u128::from(!entry.header().is_data());
        }
        (self.due, self.replies, self.endings) = (due, replies, 0);
        (self.count, self.listed, self.least_ttl) = (0, [0; 8], Packet::INITIAL_TTL);
    }

    /// Returns whether a packet ends a message, or answers one that does.
    #[inline(always)]
    pub(crate) fn has_endings(&self) -> bool {
        self.endings != 0
    }

    /// Picks the last data packet of each QP in the `inbox`. A QP whose hash is that of another is left out.
    #[inline(always)]
    fn pick_one_of_each(&mut self, inbox: &[InboxEntry]) {
        let (mut is_seen, mut picked) = ([false; 1 << u8::BITS], 0);
        for entry in inbox.get(..self.due).unwrap_or_default().iter().rev() {
            let header = entry.header();
            let hash = header.connection().0.wrapping_mul(FIBONACCI) >> (u64::BITS - u8::BITS);
            let is_new = !std::mem::replace(&mut is_seen[hash as usize], true);
            picked = picked << 1 | u128::from(is_new);
        }
        self.one_of_each = picked & !self.replies;
    }

    /// Lists a QP. Whether it is listed already cannot be predicted, so this does not branch.
    #[inline(always)]
    fn add(&mut self, id: QpId) {
        let (word, bit) =
            (&mut self.listed[(id.0 / u64::BITS % 8) as usize], 1 << (id.0 % u64::BITS));
        let is_new = (*word & bit == 0) & (self.count < MAX_QPS - 1);
        self.qps[self.count % MAX_QPS] = id.0;
        self.count += usize::from(is_new);
        *word |= bit;
    }
}

/// Calls `visit` with each of the `entries` whose bit is set.
#[inline(always)]
fn for_each_of<'a>(
    bits: u128,
    entries: &'a [InboxEntry],
    mut visit: impl FnMut(&'a InboxEntry, usize),
) {
    let (mut word, mut next_word, mut first) = (bits as u64, (bits >> u64::BITS) as u64, 0);
    loop {
        while word != 0 {
            let index = first + word.trailing_zeros() as usize;
            word &= word - 1;
            let Some(entry) = entries.get(index) else { return };
            visit(entry, index);
        }
        if next_word == 0 {
            return;
        }
        (word, next_word, first) = (next_word, 0, u64::BITS as usize);
    }
}

impl Nic {
    /// The first step.
    #[inline(always)]
    pub fn prefetch_self(&self) {
        prefetch_lines(self, 0..HOT_LINES);
    }

    /// The second step: the ports, the timers and the table of QPs.
    #[inline(always)]
    pub fn prefetch_tables(&self) {
        match &*self.tx_ports {
            [only] => prefetch(only),
            [a, b] => _ = (prefetch(a), prefetch(b)),
            all => prefetch(all),
        }
        self.sender.prefetch_tables();
    }

    /// The third step: the ports' queues, and what the packets in the `inbox` need.
    #[inline(always)]
    pub fn prefetch_for_packets(
        &self,
        inbox: &[InboxEntry],
        forecast: &mut Forecast,
        fabric: &Fabric,
    ) {
        for tx_port in &self.tx_ports {
            tx_port.prefetch_queue(fabric.ack_interval <= 4);
        }
        let Some(inbox @ [_, ..]) = inbox.get(..forecast.due) else { return };
        let (replies, mut endings) = (forecast.replies, 0);
        let data = !replies & u128::MAX >> (Forecast::PACKETS - inbox.len());
        for_each_of(data, inbox, |entry, index| {
            let Some(data) = entry.packet() else { return };
            self.receiver.prefetch(data);
            if let Some(ext) = &data.ext {
                std::hint::cold_path();
                prefetch(&**ext);
                endings |= u128::from(data.ends_message) << index;
            }
        });
        for_each_of(replies, inbox, |entry, index| {
            let Some(reply) = entry.packet() else { return };
            forecast.add(reply.qp);
            let ttl = entry.header().ttl();
            forecast.least_ttl = forecast.least_ttl.min(ttl);
            reply.prefetch_echoed_int(ttl);
            if reply.ends_message | reply.ext.is_some() {
                std::hint::cold_path();
                reply.ext.as_deref().map(prefetch);
                endings |= u128::from(reply.ends_message) << index;
            }
        });
        forecast.endings = endings;
    }

    /// The fourth step: the QPs that get replies, and those that will send before `until`.
    #[inline(always)]
    pub fn prefetch_qps(&self, until: Time, forecast: &mut Forecast, fabric: &Fabric) {
        forecast.answered = forecast.count;
        self.sender.paced_qps_before(until, |id| forecast.add(id));
        forecast.whole = forecast.count;
        for tx_port in &self.tx_ports {
            let waiting = tx_port.usual_qps();
            for others in 0..waiting.len().min(PREFETCHED_QPS) {
                forecast.add(waiting.get(others).copied().unwrap_or_default());
            }
        }
        if !self.sender.has_bursts {
            forecast.whole = forecast.count;
        }
        let has_options = self.sender.has_options || forecast.has_endings();
        let hops = fabric.needs.telemetry.then_some(Packet::INITIAL_TTL - forecast.least_ttl);
        self.for_each_qp(forecast, 0..forecast.whole, |qp| qp.prefetch_ordinary(has_options, hops));
        self.for_each_qp(forecast, forecast.whole..forecast.count, |qp| qp.prefetch_burst());
    }

    /// The fifth step: the QPs whose messages or bursts are ending, scoreboards and sprayers, and the messages that
    /// end.
    #[inline(always)]
    pub fn prefetch_parts(&self, inbox: &[InboxEntry], forecast: &mut Forecast, fabric: &Fabric) {
        forecast.finishing = 0;
        for (place, &id) in forecast.qps.iter().take(forecast.count).enumerate() {
            let Some(qp) = self.sender.qp(QpId(id)) else { continue };
            let is_finishing = qp.ends_plan_within(LAST_PACKETS, fabric);
            if is_finishing || (place >= forecast.whole && !qp.has_burst()) {
                qp.prefetch_all();
                forecast.finishing |= u64::from(is_finishing) << place;
            }
        }
        if self.sender.has_options {
            self.for_each_qp(forecast, 0..forecast.count, QueuePair::prefetch_options);
            forecast.pick_one_of_each(inbox);
            self.for_each_sender(inbox, forecast, 0);
        }
        if forecast.has_endings() {
            self.sender.prefetch_completion();
            self.receiver.prefetch_completion();
            for_each_of(forecast.endings, inbox, |entry, _| {
                let ack = entry.packet().filter(|it| it.kind == Kind::Ack);
                ack.and_then(|it| self.sender.qp(it.qp)).map(QueuePair::prefetch_oldest_message);
            });
        }
    }

    /// The last step: the messages in send queues, and the packets in scoreboards and reorder buffers.
    #[inline(always)]
    pub fn prefetch_queues(&self, inbox: &[InboxEntry], forecast: &Forecast) {
        let mut finishing = forecast.finishing;
        while finishing != 0 {
            let id = forecast.qps[finishing.trailing_zeros() as usize % MAX_QPS];
            self.sender.qp(QpId(id)).map(QueuePair::prefetch_messages);
            finishing &= finishing - 1;
        }
        if forecast.has_endings() {
            self.sender.prefetch_likely_posts();
        }
        if self.sender.has_options {
            self.for_each_qp(forecast, 0..forecast.answered, QueuePair::prefetch_oldest_packets);
            self.for_each_qp(forecast, 0..forecast.count, QueuePair::prefetch_newest_packet);
            self.for_each_sender(inbox, forecast, 1);
        }
    }

    /// Takes the place of the last four steps for a NIC that gets PFC frames and no packets. `step` counts from 0.
    #[inline(always)]
    pub fn prefetch_for_pauses(&self, step: usize) {
        let Some(tx_port) = self.tx_ports.first() else { return };
        match step {
            0 => {
                self.prefetch_slow_path();
                tx_port.link.prefetch_cold();
                tx_port.prefetch_queue(false);
            }
            2 => {
                self.pfc_timers.prefetch();
                tx_port.link.prefetch_pauses();
                let first = tx_port.usual_qps().get(0).and_then(|&id| self.sender.qp(id));
                first.map(QueuePair::prefetch_burst);
            }
            _ => {}
        }
    }

    /// Prefetches the fields that few packets touch.
    #[inline(always)]
    pub fn prefetch_slow_path(&self) {
        prefetch_lines(self, HOT_LINES..size_of::<Self>() / CACHE_LINE);
    }

    #[inline(always)]
    fn for_each_qp(
        &self,
        forecast: &Forecast,
        range: std::ops::Range<usize>,
        visit: impl Fn(&QueuePair),
    ) {
        for &id in forecast.qps.get(range).unwrap_or_default() {
            self.sender.qp(QpId(id)).map(&visit);
        }
    }

    #[inline(always)]
    fn for_each_sender(&self, inbox: &[InboxEntry], forecast: &Forecast, step: usize) {
        let due = inbox.get(..forecast.due).unwrap_or_default();
        for_each_of(forecast.one_of_each, due, |entry, _| {
            if let Some(data) = entry.packet() {
                self.receiver.prefetch_options(data, step);
            }
        });
    }
}

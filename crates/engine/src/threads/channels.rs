//! The shared memory through which partitions exchange arrivals and clocks after each step.
//!
//! Every mailbox exists twice, for even and for odd steps. Mail is collected in the step after it was
//! sent, so nobody writes what another is reading, and no lock is ever contended.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Instant;

use crossbeam_utils::CachePadded;
use crossbeam_utils::atomic::AtomicCell;
use fabric_model::prefetch;
use fabric_model::units::Time;

use crate::lookahead::LP_TIERS;
use crate::partitioning::Partitioning;
use crate::scheduler::{Mail, Scheduler};

/// Only this many arrivals of a mailbox are prefetched. The hardware picks up a longer sequence.
const PREFETCHED_ARRIVALS: usize = 32;

/// The number of words in a set of partitions.
const WORDS: usize = Partitioning::MAX_FOR_THREADS / 64;

/// How far one partition, or the slowest of several, has come.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Position {
    /// The clock of each tier's logical process.
    pub clocks: [Time; LP_TIERS.len()],
    /// The earliest event that is pending.
    pub next_event: Time,
}

/// What a partition publishes at the end of a step.
#[derive(Default)]
struct Status {
    clocks: [AtomicCell<Time>; LP_TIERS.len()],
    next_event: AtomicCell<Time>,
    /// The earliest arrival in the mail that it has sent.
    next_in_mail: AtomicCell<Time>,
    /// The nanoseconds for which it ran.
    busy_nanos: AtomicU64,
    /// A bit for each partition that it has sent mail.
    recipients: [AtomicU64; WORDS],
}

#[derive(Default)]
#[repr(align(64))]
struct Mailbox(Mutex<Mail>);

/// The channels between all the partitions of a run.
pub(super) struct Channels {
    statuses: Vec<CachePadded<Status>>,
    /// By sender and then by recipient. Most pairs never need any.
    mailboxes: Vec<OnceLock<Box<[Mailbox; 2]>>>,
    /// Where each partition was when it last ran.
    positions: Vec<Position>,
    /// The nanoseconds for which each partition has run. The owner may reduce them.
    pub work: Vec<u64>,
    step: usize,
    /// For each word of [`Status::recipients`], the senders of the last step with their bits.
    senders: [Vec<(usize, u64)>; WORDS],
    /// A bit for each partition that was sent mail in the last step.
    recipients: [u64; WORDS],
}

impl Channels {
    pub fn between(partitions: usize) -> Self {
        Self {
            statuses: (0..partitions).map(|_| CachePadded::default()).collect(),
            mailboxes: (0..partitions * partitions).map(|_| OnceLock::new()).collect(),
            positions: vec![Position::default(); partitions],
            work: vec![0; partitions],
            step: 0,
            senders: Default::default(),
            recipients: [0; WORDS],
        }
    }

    /// Returns whether `partition` has mail, which it must collect in this step.
    pub fn has_mail(&self, partition: usize) -> bool {
        self.recipients[partition / 64] >> (partition % 64) & 1 == 1
    }

    /// Returns whether `partition`, which has no mail and will get nothing that is due before `safe_time`, has
    /// no event before then. It then need not run, and its clocks count as that far.
    pub fn pass_over(&mut self, partition: usize, safe_time: Time) -> bool {
        let Position { clocks, next_event } = &mut self.positions[partition];
        if *next_event >= safe_time {
            *clocks = clocks.map(|clock| clock.max(safe_time));
        }
        *next_event >= safe_time
    }

    /// Gives the `scheduler` of `partition` all that it was sent in the last step.
    pub fn collect(&self, partition: usize, scheduler: &mut Scheduler<'_>) {
        if !self.has_mail(partition) {
            return;
        }
        let (mut senders, mut count) = ([0; Partitioning::MAX_FOR_THREADS], 0);
        for &(sender, bits) in &self.senders[partition / 64] {
            senders[count] = sender as u16;
            count += (bits >> (partition % 64) & 1) as usize;
        }
        let mailboxes =
            senders[..count].iter().map(|&it| self.mailbox(it.into(), partition, self.step - 1));
        // Each pass requests what the next needs, so that the cache misses of all senders overlap.
        mailboxes.clone().for_each(prefetch);
        for mail in mailboxes.clone().map(Mailbox::open) {
            prefetch(&mail.entries[..mail.entries.len().min(PREFETCHED_ARRIVALS)]);
            prefetch(&mail.arrivals[..mail.arrivals.len().min(PREFETCHED_ARRIVALS)]);
        }
        mailboxes.for_each(|mailbox| scheduler.accept_mail(&mut mailbox.open()));
    }

    /// Takes the mail of the `scheduler` of `partition`, and notes how far that has come since it `began`.
    pub fn publish(&self, partition: usize, scheduler: &mut Scheduler<'_>, began: Instant) {
        let status = &self.statuses[partition];
        prefetch(status);
        scheduler.recipients().for_each(|to| prefetch(self.mailbox(partition, to, self.step)));
        let (next_in_mail, mut recipients) = (scheduler.next_export(), [0; WORDS]);
        scheduler.export(|to, mail| {
            // Unlocking waits for every earlier store, so copying the mail would wait for each cache miss.
            std::mem::swap(&mut *self.mailbox(partition, to, self.step).open(), mail);
            recipients[to / 64] |= 1 << (to % 64);
        });
        status.clocks.iter().enumerate().for_each(|(lp, cell)| cell.store(scheduler.clock(lp)));
        status.next_event.store(scheduler.next_event());
        status.next_in_mail.store(next_in_mail);
        status.recipients.iter().zip(recipients).for_each(|(word, bits)| word.store(bits, Relaxed));
        status.busy_nanos.store(began.elapsed().as_nanos() as u64, Relaxed);
    }

    /// Ends a step in which these `partitions` have published, and returns the least position of all.
    /// Its next event includes the mail.
    pub fn end_step(&mut self, partitions: &[usize]) -> Position {
        let mut least = Position { clocks: LP_TIERS.map(|_| Time::NEVER), next_event: Time::NEVER };
        // This loop has no branches, so its cache misses overlap.
        self.recipients = [0; WORDS];
        for &partition in partitions {
            let status = &self.statuses[partition];
            let clocks = status.clocks.each_ref().map(AtomicCell::load);
            self.positions[partition] = Position { clocks, next_event: status.next_event.load() };
            self.work[partition] += status.busy_nanos.load(Relaxed);
            least.next_event = least.next_event.min(status.next_in_mail.load());
            for (all, word) in self.recipients.iter_mut().zip(&status.recipients) {
                *all |= word.load(Relaxed);
            }
        }
        for (word, senders) in self.senders.iter_mut().enumerate() {
            senders.clear();
            if self.recipients[word] != 0 {
                let bits_of = |&it: &usize| (it, self.statuses[it].recipients[word].load(Relaxed));
                senders.extend(partitions.iter().map(bits_of).filter(|&(_, bits)| bits != 0));
            }
        }
        for position in &self.positions {
            least.clocks = std::array::from_fn(|lp| least.clocks[lp].min(position.clocks[lp]));
            least.next_event = least.next_event.min(position.next_event);
        }
        self.step += 1;
        least
    }

    #[inline]
    fn mailbox(&self, from: usize, to: usize, step: usize) -> &Mailbox {
        &self.mailboxes[from * self.statuses.len() + to].get_or_init(Box::default)[step % 2]
    }
}

impl Mailbox {
    fn open(&self) -> MutexGuard<'_, Mail> {
        self.0.lock().expect("no thread of this run has panicked")
    }
}

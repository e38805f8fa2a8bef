//! The shared memory through which partitions exchange arrivals and clocks after each step.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use crossbeam_utils::atomic::AtomicCell;
use fabric_model::inboxes::InboxEntry;
use fabric_model::packet::{Arrival, HostEvent};
use fabric_model::units::Time;
use fabric_model::{prefetch_start, prefetch_to_write};

use super::exchange::{Endpoint, Exchange};
use crate::lookahead::LP_TIERS;
use crate::scheduler::{Directory, Mail, Scheduler, Workspace};

/// How far one partition, or the slowest of several, has come.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Position {
    /// The clock of each tier's logical process.
    pub clocks: [Time; LP_TIERS.len()],
    /// The earliest event that is pending.
    pub next_event: Time,
}

/// The wall time that tasks took.
#[derive(Clone, Copy, Default)]
pub(super) struct TaskTime {
    /// That of all of them together.
    pub busy: Duration,
    /// The longest that the thread of one of them had no core.
    pub stalled: Duration,
}

/// What a partition publishes at the end of a step, in one cache line.
#[derive(Default)]
struct Status {
    clocks: [AtomicCell<Time>; LP_TIERS.len()],
    next_event: AtomicCell<Time>,
    /// The earliest arrival in the mail that it has sent.
    next_in_mail: AtomicCell<Time>,
    /// The nanoseconds for which it ran, and those of them in which its thread had no core.
    busy_nanos: AtomicU64,
    stalled_nanos: AtomicU64,
}

/// The channels between all the partitions of a run.
pub(super) struct Channels {
    statuses: Vec<CachePadded<Status>>,
    directory: Directory,
    entries: Exchange<InboxEntry>,
    events: Exchange<HostEvent>,
    arrivals: Exchange<Arrival>,
    /// Where each partition was when it last ran.
    positions: Vec<Position>,
    /// The nanoseconds for which each partition has run. The owner may reduce them.
    pub work: Vec<u64>,
}

/// One partition's end of the [`Channels`].
pub(super) struct Endpoints {
    entries: Endpoint<InboxEntry>,
    events: Endpoint<HostEvent>,
    arrivals: Endpoint<Arrival>,
}

impl Channels {
    /// Returns the channels between so many `partitions`, and the endpoints of each.
    pub fn between(
        partitions: usize,
        directory: Directory,
    ) -> (Self, impl Iterator<Item = Endpoints> + use<>) {
        let (entries, of_entries) = Exchange::between(partitions);
        let (events, of_events) = Exchange::between(partitions);
        let (arrivals, of_arrivals) = Exchange::between(partitions);
        let endpoints = of_entries.into_iter().zip(of_events).zip(of_arrivals);
        let channels = Self {
            statuses: (0..partitions).map(|_| CachePadded::default()).collect(),
            directory,
            entries,
            events,
            arrivals,
            positions: vec![Position::default(); partitions],
            work: vec![0; partitions],
        };
        (
            channels,
            endpoints.map(|((entries, events), arrivals)| Endpoints { entries, events, arrivals }),
        )
    }

    /// Returns whether `partition` has mail, which it must collect in this step.
    pub fn has_mail(&self, partition: usize) -> bool {
        let word = partition / 64;
        let recipients = self.entries.recipients(word)
            | self.events.recipients(word)
            | self.arrivals.recipients(word);
        recipients >> (partition % 64) & 1 == 1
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

    /// Adds all that `partition` was sent in the last step to its `mail`.
    pub fn collect(&self, partition: usize, endpoints: &mut Endpoints, mail: &mut Mail) {
        self.entries.receive(&mut endpoints.entries, &mut mail.entries);
        self.events.receive(&mut endpoints.events, &mut mail.events);
        self.arrivals.receive(&mut endpoints.arrivals, &mut mail.arrivals);
        prefetch_to_write(&self.statuses, partition);
        self.entries.prepare_to_send(&mut endpoints.entries);
        self.events.prepare_to_send(&mut endpoints.events);
        self.arrivals.prepare_to_send(&mut endpoints.arrivals);
    }

    /// Sends all the mail in a `workspace`.
    pub fn send(&self, endpoints: &mut Endpoints, workspace: &mut Workspace) {
        let Workspace { mail: Mail { entries, events, arrivals }, recipients, .. } = workspace;
        let partition_of = |node| self.directory.partition_of(node);
        self.entries
            .send(&mut endpoints.entries, (entries, recipients), |it| partition_of(it.node()));
        self.events.send(&mut endpoints.events, (events, recipients), |it| partition_of(it.host));
        self.arrivals
            .send(&mut endpoints.arrivals, (arrivals, recipients), |it| partition_of(it.node));
    }

    /// Notes how far the `scheduler` of `partition` has come in this `time`, and the earliest time in its mail.
    pub fn publish(
        &self,
        partition: usize,
        scheduler: &Scheduler<'_>,
        next_in_mail: Time,
        time: TaskTime,
    ) {
        let status = &self.statuses[partition];
        status.clocks.iter().enumerate().for_each(|(lp, cell)| cell.store(scheduler.clock(lp)));
        status.next_event.store(scheduler.next_event());
        status.next_in_mail.store(next_in_mail);
        status.busy_nanos.store(time.busy.as_nanos() as u64, Relaxed);
        status.stalled_nanos.store(time.stalled.as_nanos() as u64, Relaxed);
    }

    /// Ends a step in which these `partitions`, in ascending order, have published. Returns the least position of all,
    /// whose next event includes the mail, and the time of the step's tasks.
    pub fn end_step(&mut self, partitions: &[usize]) -> (Position, TaskTime) {
        let mut least = Position { clocks: LP_TIERS.map(|_| Time::NEVER), next_event: Time::NEVER };
        for &partition in partitions {
            prefetch_start(&self.statuses[partition..]);
            self.entries.prefetch_notice(partition);
        }
        self.entries.end_round(partitions);
        self.events.end_round(partitions);
        self.arrivals.end_round(partitions);
        let (mut busy, mut stalled) = (0, 0);
        for &partition in partitions {
            let status = &self.statuses[partition];
            let clocks = status.clocks.each_ref().map(AtomicCell::load);
            self.positions[partition] = Position { clocks, next_event: status.next_event.load() };
            self.work[partition] += status.busy_nanos.load(Relaxed);
            busy += status.busy_nanos.load(Relaxed);
            stalled = status.stalled_nanos.load(Relaxed).max(stalled);
            least.next_event = least.next_event.min(status.next_in_mail.load());
        }
        for position in &self.positions {
            least.clocks = std::array::from_fn(|lp| least.clocks[lp].min(position.clocks[lp]));
            least.next_event = least.next_event.min(position.next_event);
        }
        (
            least,
            TaskTime { busy: Duration::from_nanos(busy), stalled: Duration::from_nanos(stalled) },
        )
    }
}

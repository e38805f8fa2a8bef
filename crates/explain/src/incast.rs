//! For each incast, whether its own senders backed off before it filled its queue or caused a
//! pause.
//!
//! An incast is a read, or other messages that start at the same instant (`measure/incast.rs`) or
//! nearly so. Back-offs are matched to it by message id, so those of other
//! traffic cannot count, and `incast_pauses` finds the pauses that are its own.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::NodeName;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::keys::{EgressQueue, Span};
use super::run_index::RunIndex;

/// Many senders that start to send to one host at the same time: a read, or such writes or
/// messages in a flow file. Times that end in `after_ns` are counted from `start_ns`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Incast {
    /// The tag of its messages, or of the first if they differ.
    pub tag: Arc<str>,
    /// The host that it is for.
    pub receiver: u32,
    /// The name of that host.
    pub receiver_name: NodeName,
    /// Its priority.
    pub priority: u8,
    /// How many hosts send in it.
    pub senders: u64,
    /// The payload of all its messages.
    pub bytes: u64,
    /// When its first message starts.
    pub start_ns: u64,
    /// When the last of its messages starts.
    pub last_start_after_ns: u64,
    /// Until its last message was delivered or failed, or else until the run ended.
    pub duration_ns: u64,
    /// Whether an earlier incast to the same host was still under way when it started.
    pub overlaps_earlier: bool,
    /// When its queue in front of the receiver reached `switch.queue_limit`. Only the first time
    /// for each port is recorded, so a later incast to the same host has none.
    pub queue_full_after_ns: Option<u64>,
    /// When a pause that began at one of its queues first took effect. Zero if one was already in
    /// force.
    pub first_pause_after_ns: Option<u64>,
    /// When a packet for its receiver was first dropped for lack of buffer.
    pub first_drop_after_ns: Option<u64>,
    /// When a packet for its receiver was first trimmed.
    pub first_trim_after_ns: Option<u64>,
    /// Whether it is too small to have made half of the queue that there was at its
    /// [deadline](Self::deadline_after_ns), so that most of that queue was other traffic.
    pub is_minor: bool,
    /// How many senders were already held to about half their line rate or less as they started,
    /// because their QPs had been slowed during earlier messages.
    pub already_slow: u64,
    /// How many had backed off before [`Self::deadline_after_ns`], including those that were
    /// already slow. `None` if there was no such deadline.
    pub backed_off_in_time: Option<u64>,
    /// How many backed off at any time, including those that were already slow.
    pub backed_off: u64,
    /// When the first sender backed off that was not already slow.
    pub first_backoff_after_ns: Option<u64>,
    /// When half of all its senders had backed off.
    pub half_backed_off_after_ns: Option<u64>,
    /// When all of them had.
    pub all_backed_off_after_ns: Option<u64>,
    /// Whether its deadline may be a drop, a trim or a pause that the run's records cannot tie to it.
    #[serde(skip)]
    pub(super) lacks_records: bool,
    /// The lowest and the highest id of its messages.
    #[serde(skip)]
    pub(super) ids: (u64, u64),
    /// The [networks](RunIndex::network_to) through which its messages can reach the receiver.
    #[serde(skip)]
    pub(super) networks: BTreeSet<u16>,
}

/// Whether an incast's senders backed off in time.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum BackoffTiming {
    /// It did not fill its queue, and caused no pause, drop or trim.
    NoPauseNeeded,
    /// Its deadline is not known, because the run is condensed, and its records do not show whose a pause was,
    /// or when its later drops or trims were.
    Unknown,
    /// Its queue was already causing pauses when it started, so no sender could have prevented
    /// them.
    AlreadyPaused,
    /// Its queue filled, paused or dropped while it was under way, but mostly held other traffic.
    OtherTraffic,
    /// It filled its queue or caused a pause, a drop or a trim, although at least half of its senders had
    /// backed off by then.
    NotEnough,
    /// That happened before half of its senders had backed off.
    TooLate,
}

impl Incast {
    /// The earliest of its queue filling, its first pause, its first drop and its first trim.
    pub fn deadline_after_ns(&self) -> Option<u64> {
        self.events_after_ns().into_iter().flatten().min()
    }

    pub(crate) fn events_after_ns(&self) -> [Option<u64>; 4] {
        [
            self.queue_full_after_ns,
            self.first_pause_after_ns,
            self.first_drop_after_ns,
            self.first_trim_after_ns,
        ]
    }

    /// The answer for this incast.
    pub fn timeliness(&self) -> BackoffTiming {
        match self.backed_off_in_time {
            _ if self.lacks_records => BackoffTiming::Unknown,
            None => BackoffTiming::NoPauseNeeded,
            Some(_) if self.first_pause_after_ns == Some(0) => BackoffTiming::AlreadyPaused,
            Some(_) if self.is_minor => BackoffTiming::OtherTraffic,
            Some(in_time) if 2 * in_time >= self.senders => BackoffTiming::NotEnough,
            Some(_) => BackoffTiming::TooLate,
        }
    }

    pub(super) fn span(&self) -> Span {
        Span { from_ns: self.start_ns, until_ns: self.start_ns + self.duration_ns }
    }

    /// Whether a switch's `queue` has its priority, and is in a network that its messages can take.
    pub(super) fn may_use(&self, ((node, _), priority): EgressQueue, run_index: &RunIndex) -> bool {
        priority == self.priority
            && self.networks.contains(&run_index.network_to(self.receiver, node))
    }

    /// Widens its times to take in a message with this start and end.
    pub(crate) fn cover(&mut self, start_ns: u64, end_ns: u64) {
        let until_ns = self.span().until_ns.max(end_ns);
        let last_start_ns = start_ns.max(self.start_ns + self.last_start_after_ns);
        self.start_ns = self.start_ns.min(start_ns);
        self.last_start_after_ns = last_start_ns - self.start_ns;
        self.duration_ns = until_ns - self.start_ns;
    }

    /// The time from its start to `at_ns`, if it was under way then.
    pub(crate) fn offset_of(&self, at_ns: u64) -> Option<u64> {
        at_ns.checked_sub(self.start_ns).filter(|&offset| offset <= self.duration_ns)
    }

    /// Takes the time at which each sender that backed off first did so, counted from the start.
    pub(crate) fn count_backoffs(&mut self, mut after_ns: Vec<u64>) {
        after_ns.sort_unstable();
        let already_slow = after_ns.partition_point(|&it| it == 0);
        let in_time = |deadline| after_ns.partition_point(|&it| it < deadline).max(already_slow);
        let when_so_many = |count: u64| after_ns.get(count.checked_sub(1)? as usize).copied();
        self.already_slow = already_slow as u64;
        self.backed_off_in_time = self.deadline_after_ns().map(|it| in_time(it) as u64);
        self.backed_off = after_ns.len() as u64;
        self.first_backoff_after_ns = after_ns.get(already_slow).copied();
        self.half_backed_off_after_ns = when_so_many(self.senders.div_ceil(2));
        self.all_backed_off_after_ns = when_so_many(self.senders);
    }
}

/// The positions of the incasts to each host, in order of their start.
pub(super) type ByReceiver = FxHashMap<u32, Vec<usize>>;

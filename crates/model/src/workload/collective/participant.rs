//! One rank's part in one collective operation, as a state machine that does not depend on what
//! starts it.

use serde::{Deserialize, Serialize};

use super::plan::Schedule;
use super::{Launch, Plan, ideal, nccl, simai};
use crate::ids::MessageId;
use crate::units::Time;
use crate::workload::{CompletionStatus, Granularity, Message, ReadyMessage};

/// The news that a message has ended, as one of its two hosts hears it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Completion {
    /// The message. The id is always within the range of the operation that it belongs to.
    pub id: MessageId,
    pub kind: CompletionKind,
    /// See [`ReadyMessage::slices`].
    pub slices: u32,
    /// See [`ReadyMessage::is_joined`].
    pub is_joined: bool,
    pub status: CompletionStatus,
}

/// What a [`Completion`] reports.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum CompletionKind {
    /// A message to this host has been delivered, or has failed.
    Received,
    /// A message from this host has been acknowledged, or has failed.
    Acked,
    /// The clear-to-send for a message from this host has arrived, or has failed.
    Cleared,
}

/// The messages that a rank has yet to send in one operation.
#[derive(Default)]
pub(crate) struct Remaining {
    /// The first ones.
    pub listed: Vec<Message>,
    /// How many others there are, with the legs on which relays would pass those on.
    pub unlisted: u64,
}

/// The state of one rank in one execution of a [`Plan`].
///
/// Completions that arrive before [`Self::begin`] must be kept until after it. Each method appends
/// the messages to send to `ready`. After each, the owner must look at [`Self::outcome`], and arrange
/// to call [`Self::on_timer`] at [`Self::next_timer`]. Once there is an outcome the participant can be
/// dropped, and any further completions of its operation must be ignored.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Participant {
    progress: Progress,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(u8)]
enum Progress {
    Ideal(ideal::Progress),
    Nccl(nccl::Progress),
    Collapsed(nccl::CollapsedProgress),
    Simai(simai::Progress),
    Joined(nccl::Joined),
}

impl Participant {
    /// Returns the state of `rank` before it has begun.
    pub fn new(rank: usize, plan: &Plan) -> Self {
        let progress = match &plan.schedule {
            Schedule::Ideal(_) => Progress::Ideal(ideal::Progress::new(rank)),
            Schedule::Nccl(_) => Progress::Nccl(nccl::Progress::new(rank)),
            Schedule::Collapsed(_) => Progress::Collapsed(nccl::CollapsedProgress::new(rank)),
            Schedule::Simai(schedule) => Progress::Simai(simai::Progress::new(rank, schedule)),
        };
        Self { progress }
    }

    /// Sets in what units the rank sends from now on. Only NCCL's schedules have coarse ones.
    pub fn set_granularity(&mut self, granularity: Granularity) {
        match &mut self.progress {
            Progress::Nccl(progress) => progress.set_granularity(granularity),
            Progress::Joined(progress) => progress.set_granularity(granularity),
            Progress::Collapsed(progress) => progress.is_coarse = granularity.is_coarse(),
            Progress::Ideal(_) | Progress::Simai(_) => {}
        }
    }

    /// See [`nccl::Progress::surplus_slices`].
    pub fn surplus_slices(&self) -> Vec<(MessageId, u32)> {
        match &self.progress {
            Progress::Nccl(progress) => progress.surplus_slices().collect(),
            _ => Vec::new(),
        }
    }

    /// See [`nccl::Progress::separate_channels`].
    pub fn separate_channels(&mut self) {
        if let Progress::Nccl(progress) = &mut self.progress {
            progress.separate_channels();
        }
    }

    /// See [`nccl::Progress::undilate`].
    pub fn undilate(&mut self, now: Time, shift: impl Fn(MessageId) -> Option<u32>) {
        if let Progress::Nccl(progress) = &mut self.progress {
            progress.undilate(now, shift);
        }
    }

    /// Begins the operation. If `status` is `Failed`, because something that the rank waited for has
    /// failed, all its messages fail without being sent, so that no other rank waits for ever.
    pub fn begin(
        &mut self,
        now: Time,
        status: CompletionStatus,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        match &mut self.progress {
            Progress::Ideal(progress) => progress.begin(status, launch, ready),
            Progress::Nccl(progress) if progress.can_join(status, launch) => {
                self.progress = Progress::Joined(progress.begin_joined(now, launch, ready));
            }
            Progress::Joined(_) => unreachable!("it has begun"),
            Progress::Nccl(progress) => progress.begin(now, status, launch, ready),
            Progress::Collapsed(progress) => progress.begin(now, status, launch, ready),
            Progress::Simai(progress) => progress.begin(now, status, launch),
        }
    }

    /// Handles the end of one of the operation's messages, which may be one that its host only forwards.
    #[inline(always)]
    pub fn on_completion(
        &mut self,
        now: Time,
        completion: Completion,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        match &mut self.progress {
            Progress::Ideal(progress) => progress.on_completion(completion, launch, ready),
            Progress::Nccl(progress) => progress.on_completion(now, completion, launch, ready),
            Progress::Collapsed(progress) => progress.on_completion(now, completion, launch, ready),
            Progress::Simai(progress) => progress.on_completion(now, completion, launch),
            Progress::Joined(progress) => {
                if let Some(separate) = progress.on_event(now, Some(completion), launch, ready) {
                    self.progress = Progress::Nccl(separate);
                }
            }
        }
    }

    #[inline(always)]
    pub fn of_nccl(&self) -> Option<&nccl::Progress> {
        if let Progress::Nccl(progress) = &self.progress { Some(progress) } else { None }
    }

    #[inline(always)]
    pub fn of_nccl_mut(&mut self) -> Option<&mut nccl::Progress> {
        if let Progress::Nccl(progress) = &mut self.progress { Some(progress) } else { None }
    }

    /// Lets a `channel` go on, after [`nccl::Progress::count_in_ring`] has found that it may.
    #[inline(always)]
    pub fn advance_ring(
        &mut self,
        now: Time,
        channel: u8,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        self.of_nccl_mut().expect("it is a ring").advance_ring(now, channel, launch, ready);
    }

    /// Does whatever is due by `now`. A call when nothing is due is harmless.
    #[inline(always)]
    pub fn on_timer(&mut self, now: Time, launch: Launch<'_>, ready: &mut Vec<ReadyMessage>) {
        match &mut self.progress {
            Progress::Ideal(_) => {}
            Progress::Nccl(progress) => progress.on_timer(now, launch, ready),
            Progress::Collapsed(progress) => progress.on_timer(now, launch, ready),
            Progress::Simai(progress) => progress.on_timer(now, launch, ready),
            Progress::Joined(progress) => {
                if let Some(separate) = progress.on_event(now, None, launch, ready) {
                    self.progress = Progress::Nccl(separate);
                }
            }
        }
    }

    /// Returns when [`Self::on_timer`] must next be called, which may be [`Time::NEVER`].
    #[inline(always)]
    pub fn next_timer(&self) -> Time {
        match &self.progress {
            Progress::Ideal(_) => Time::NEVER,
            Progress::Nccl(progress) => progress.next_timer(),
            Progress::Collapsed(progress) => progress.next_timer(),
            Progress::Simai(progress) => progress.next_timer(),
            Progress::Joined(progress) => progress.next_timer(),
        }
    }

    /// Returns how the operation ended on this rank, or `None` if it has not yet.
    #[inline(always)]
    pub fn outcome(&self) -> Option<CompletionStatus> {
        match &self.progress {
            Progress::Ideal(progress) => progress.outcome(),
            Progress::Nccl(progress) => progress.outcome(),
            Progress::Collapsed(progress) => progress.outcome(),
            Progress::Simai(progress) => progress.outcome(),
            Progress::Joined(progress) => progress.outcome(),
        }
    }

    /// Returns how many slices wait for their latency to pass.
    #[inline]
    pub fn timers(&self) -> usize {
        if let Progress::Nccl(progress) = &self.progress { progress.timers() } else { 0 }
    }

    /// Starts loading what the next event is likely to need into the CPU cache.
    #[inline]
    pub fn prefetch(&self) {
        if let Progress::Nccl(progress) = &self.progress {
            progress.prefetch();
        }
    }

    /// Starts loading each table into the CPU cache that takes at most so many `bytes`.
    #[inline]
    pub fn prefetch_all(&self, bytes: usize) {
        if let Progress::Nccl(progress) = &self.progress {
            progress.prefetch_all(bytes);
        }
    }

    /// Returns the messages that this rank has not yet handed to the NIC, and lists at `most` so many.
    pub fn remaining(&self, launch: Launch<'_>, most: usize) -> Remaining {
        let mut listed = match &self.progress {
            Progress::Nccl(progress) => return progress.remaining(launch, most),
            Progress::Joined(progress) => return progress.remaining(launch, most),
            Progress::Ideal(progress) => progress.remaining(launch),
            Progress::Collapsed(progress) => progress.remaining(launch),
            Progress::Simai(progress) => progress.remaining(launch),
        };
        let unlisted = listed.len().saturating_sub(most) as u64;
        listed.truncate(most);
        Remaining { listed, unlisted }
    }

    /// Counts all the messages of `rank`, with the legs on which relays pass them on.
    pub fn count_messages(rank: usize, launch: Launch<'_>) -> u64 {
        Self::new(rank, launch.plan).remaining(launch, 0).unlisted
    }
}

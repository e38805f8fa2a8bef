//! The timers of a queue pair (QP). The application that opens a QP chooses them, so NCCL's QPs have
//! other timers than those of plain flows and storage.

use super::{CollectiveSchedule, NcclSettings, Settings};
use crate::message::ChannelKind;
use crate::units::Duration;

/// When a QP resends, and when it gives up.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct QpTimers {
    /// The retransmission timeout.
    pub rto: Duration,
    /// How long the QP retries without progress before its message fails.
    pub give_up_after: Duration,
    /// Whether the QP goes on for longer than that if its receiver still answers.
    pub waits_while_answered: bool,
    /// Whether the QP has a fixed number of tries, one for each RTO, as in the verbs API. Such a QP
    /// does not cut an RTO short when its time is running out.
    pub counts_tries: bool,
}

impl QpTimers {
    /// Returns the longest of the random waits before a retry, for a QP that has already made so many `retries` of
    /// the same packet. It doubles with each, up to 256 base round trips.
    pub fn longest_backoff(base_rtt: Duration, retries: u32) -> Duration {
        base_rtt * (1 << retries.min(8))
    }
}

impl Settings {
    /// Returns the timers of every QP that is not NCCL's.
    #[inline(always)]
    pub fn plain_timers(&self) -> QpTimers {
        QpTimers {
            rto: self.nic.rto,
            give_up_after: self.nic.give_up_after,
            waits_while_answered: self.nic.waits_while_answered,
            counts_tries: false,
        }
    }

    /// Returns the timers of the QPs that carry collectives and a job's sends.
    #[inline(always)]
    pub fn job_timers(&self) -> QpTimers {
        let NcclSettings { schedule, rto, ib_retry_cnt, .. } = self.nccl;
        if schedule != CollectiveSchedule::Nccl || (rto.is_none() && ib_retry_cnt.is_none()) {
            return self.plain_timers();
        }
        let rto = rto.unwrap_or(self.nic.rto);
        let tries = 1 + ib_retry_cnt.unwrap_or(NcclSettings::MAX_RETRIES);
        QpTimers {
            rto,
            give_up_after: rto * u64::from(tries),
            waits_while_answered: false,
            counts_tries: true,
        }
    }

    /// Returns the timers of the QPs on channels of this `kind`.
    pub(crate) fn timers_of(&self, kind: ChannelKind) -> QpTimers {
        if kind == ChannelKind::Plain { self.plain_timers() } else { self.job_timers() }
    }

    /// Returns the least time without progress after which any message fails.
    #[inline(always)]
    pub fn earliest_give_up(&self) -> Duration {
        self.nic.give_up_after.min(self.job_timers().give_up_after)
    }

    /// Returns how long ACK coalescing may leave a busy QP without an ACK. A receiver does not know
    /// its sender's timers, so this is a quarter of the time after which any sender would resend or
    /// give up.
    #[inline(always)]
    pub(crate) fn max_ack_silence(&self) -> Duration {
        let shortest = self.nic.rto.min(self.nic.give_up_after).min(self.job_timers().rto);
        Duration::from_picos(shortest.as_picos() / 4)
    }
}

//! The form in which operations are sorted, and the samples of them that causes are found with.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::OperationRow;

use super::survey::{Activity, OperationId};
use crate::samples::sample_by_weight;

/// When a [`StepSample`] has this many steps, it is thinned to half as many.
const MAX_STEPS_HELD: usize = 512;

/// Stands for `None` in a packed operation.
const ABSENT: u32 = u32::MAX;

/// One rank's part in one collective, send, receive or write, from when all its ranks had begun it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Step {
    /// The rank's host.
    pub host: u32,
    /// The ids of the operation's messages.
    pub ids: Range<u64>,
    /// When the step began.
    pub from_ns: u64,
    /// When it ended.
    pub until_ns: u64,
}

/// A sample of steps, each with the time in the mean iteration that it stands for.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StepSample(pub Vec<(Step, f64)>);

impl StepSample {
    pub(super) fn add(&mut self, step: Step, time_ns: f64) {
        self.0.push((step, time_ns));
        if self.0.len() >= MAX_STEPS_HELD {
            self.0 = sample_by_weight(std::mem::take(&mut self.0), MAX_STEPS_HELD / 2);
        }
    }
}

/// An operation, packed for sorting. It sorts latest end first, then by job, and then by rank.
pub(super) type Packed = [u64; 8];

/// An operation that has been unpacked.
pub(super) struct Operation {
    pub index: u32,
    pub iteration: u32,
    /// The number of its kind of communication. A computation has none.
    pub kind: Option<u32>,
    pub predecessor: OperationId,
    pub is_bound_to_follow: bool,
    pub step: Step,
}

pub(super) fn encode(row: &OperationRow, activity: &Activity, kind: Option<u32>) -> Packed {
    let pair = |high: u32, low: u32| u64::from(high) << 32 | u64::from(low);
    let Activity { job, span: (from_ns, until_ns), predecessor, is_bound_to_follow, .. } =
        *activity;
    [
        !until_ns,
        job as u64,
        pair(row.rank, row.host),
        pair(row.iteration, row.index),
        from_ns,
        pair(predecessor.rank, predecessor.index.unwrap_or(ABSENT)),
        pair(kind.unwrap_or(ABSENT), row.ids.min(u32::MAX.into()) as u32),
        // Message ids are below 2^63.
        row.first_id.unwrap_or(0) << 1 | u64::from(is_bound_to_follow),
    ]
}

pub(super) fn decode(
    [end, _, place, id, from_ns, predecessor, kind, first_id]: Packed,
) -> Operation {
    let split = |pair: u64| ((pair >> 32) as u32, pair as u32);
    let present = |number: u32| (number != ABSENT).then_some(number);
    let ((iteration, index), (rank, waited_for), (kind, ids)) =
        (split(id), split(predecessor), split(kind));
    let ids = first_id >> 1..(first_id >> 1) + u64::from(ids);
    Operation {
        index,
        iteration,
        kind: present(kind),
        predecessor: OperationId { rank, iteration, index: present(waited_for) },
        is_bound_to_follow: first_id & 1 == 1,
        step: Step { host: split(place).1, ids, from_ns, until_ns: !end },
    }
}

/// Returns the place of a packed operation's job, its rank, and a key that is the same for equal ends.
pub(super) fn job_rank_and_end(&[end, job, place, ..]: &Packed) -> (usize, u32, u64) {
    (job as usize, (place >> 32) as u32, end)
}

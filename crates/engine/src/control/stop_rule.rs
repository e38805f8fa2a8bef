//! Lets a caller end a run early, at a barrier that is the same in every placement.

use std::collections::BTreeMap;

use fabric_model::record::{Ending, Event, Record};
use fabric_model::units::Time;
use fabric_model::workload::{Load, next_leg};

/// Decides at each barrier whether a run has gone far enough, and if so returns the reason for its summary.
///
/// It is given the time, the share of the work that is done, and the records since the last barrier. Their
/// order depends on the placement, so the answer must not depend on it.
pub type StopRule = Box<dyn FnMut(Time, f64, &[Vec<Record>]) -> Option<&'static str>>;

/// Makes a rule that has seen nothing yet, for each attempt at a run.
pub type NewStopRule<'a> = dyn Fn() -> StopRule + 'a;

/// Replaces most records of messages that were never posted with their count, because their rows would
/// cost much of what stopping saves. Each host keeps its first such record for each tag. The count
/// includes the legs on which relays would have passed the messages on.
pub(crate) fn count_unsent(records: &mut Vec<Record>, loads: &[Load]) {
    let mut unlisted = BTreeMap::new();
    records.retain(|&Record { at, node, ref event }| {
        let Event::Ended { message, posting: None, ending: Ending::Unfinished(_) } = event else {
            return true;
        };
        let legs = std::iter::successors(Some(*message), |leg| next_leg(loads, leg.id));
        let add = |count: &mut u64| *count += legs.count() as u64;
        *unlisted.entry((at, node, message.tag)).and_modify(add).or_insert(0) == 0
    });
    let counted = unlisted.into_iter().filter(|&(_, messages)| messages > 0);
    records.extend(counted.map(|((at, node, tag), messages)| Record {
        at,
        node,
        event: Event::Unlisted { tag, messages },
    }));
}

/// Returns whether the last `records` of some hosts have a message or an operation that has not ended.
pub(crate) fn lists_unfinished_work(records: &[Record]) -> bool {
    records.iter().any(|record| {
        matches!(
            record.event,
            Event::Ended { ending: Ending::Unfinished(_), .. }
                | Event::Unlisted { .. }
                | Event::OperationEnded(_)
        )
    })
}

//! What the verdict says about lossless queues that have reached `switch.queue_limit`.
//!
//! The model then pauses their senders, where a real switch drops packets. Such a run meets no
//! requirement on `overflow`, and its other figures are not those that a buyer would get either.

use fabric_measure::phrases::{counted, listed_briefly};

use super::SchemeResult;

fn at_limit(results: &[SchemeResult]) -> impl Iterator<Item = &SchemeResult> {
    results.iter().filter(|result| result.lossless_queues_at_limit > 0)
}

/// The sentence that is added to the verdict itself, if a lossless queue has reached the limit.
pub(super) fn statement(results: &[SchemeResult]) -> Option<String> {
    let schemes = listed_briefly(at_limit(results).map(|result| &result.scheme))?;
    Some(format!(
        "A real switch with this queue limit would have dropped packets under {schemes}, where the \
         model pauses the senders."
    ))
}

/// How many queues that concerns, and how to see a real switch.
pub(super) fn note(results: &[SchemeResult]) -> Option<String> {
    let count = |SchemeResult { scheme, lossless_queues_at_limit, seeds, .. }: &SchemeResult| {
        let over = (seeds.len() > 1).then(|| format!(" over {} seeds", seeds.len()));
        let queues = counted(*lossless_queues_at_limit, "lossless queue");
        format!("{queues} under {scheme}{}", over.unwrap_or_default())
    };
    let counts = listed_briefly(at_limit(results).map(count))?;
    Some(format!(
        "To see a real switch, which must go without the queue limit, add `--set \
         switch.queue_limit=none`. The limit was reached by {counts}, and `config export` does not \
         write it."
    ))
}

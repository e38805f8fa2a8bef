//! Turns measured numbers into text. [`scorecard`] and [`answers`](mod@answers) say what is shown;
//! the terminal and the page only lay it out.

pub mod answers;
mod explanation;
mod journey;
mod nccl_tests;
pub mod scorecard;
mod terminal;
mod verdict;

use fabric_records::{Status, Summary};
use thousands::Separable;

pub use nccl_tests::{compared as collectives, nccl_tests};
pub use terminal::{answers, explanations, table};
pub use verdict::{gap_word, verdict};

/// "1 queue", "2,048 queues".
pub(crate) fn counted(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", count.separate_with_commas(), if count == 1 { "" } else { "s" })
}

/// "a", "a and b", "a, b and c"; or `None` if there are none.
pub(crate) fn listed(items: impl IntoIterator<Item: ToString>) -> Option<String> {
    let mut items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    let last = items.pop()?;
    Some(if items.is_empty() { last } else { format!("{} and {last}", items.join(", ")) })
}

/// Why a run is incomplete, or `None` if it finished.
pub(crate) fn why_incomplete(summary: &Summary) -> Option<&str> {
    let reason = summary.reason.as_deref().unwrap_or("no reason recorded");
    (summary.status == Status::Incomplete).then_some(reason)
}

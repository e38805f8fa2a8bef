//! What the summary of a condensed run says about the rows that it leaves out.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    BackoffRow, DeliveryRow, DropCounts, MessageRow, RankTotals, Row, Summary, TransferRow, Via,
};

/// What a run has left out of its tables, because it is too large. See `docs/large-runs.md`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Condensed {
    /// How many acknowledged slices have totals in place of rows.
    pub slices: u64,
    /// How many messages were checked for exactly-once, in-order delivery during the run.
    pub checked_messages: u64,
    /// What that check found, by kind.
    pub violations: BTreeMap<String, Occurrences>,
    /// Whether the table `slowdowns` is rounded up, by less than 0.01%.
    pub slowdowns_are_rounded: bool,
    /// The tables that have less detail after some time, each with that time.
    pub thinned_from_ns: BTreeMap<String, u64>,
    /// For each tag, the slices that failed without being sent, and are counted but have no rows.
    #[serde(default)]
    pub unlisted_failures: BTreeMap<String, u64>,
    /// The same slices, divided as their slowdowns are. Earlier versions recorded only their tags.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unsent_slices: Vec<UnsentSlices>,
    /// The drops that are counted but have no rows.
    pub unlisted_drops: DropCounts,
    /// The trimmed packets that are counted but have no rows.
    pub unlisted_trims: u64,
    /// If `operations` is thinned, each job's rank that has the most exposed communication.
    #[serde(default)]
    pub most_exposed_ranks: BTreeMap<u32, RankTotals>,
}

/// Some slices that failed without being sent, and have no rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnsentSlices {
    /// The first message id of their job.
    pub first_id: u64,
    /// The name of the traffic that they belong to.
    pub tag: String,
    /// Their size, rounded up to a power of ten.
    pub max_bytes: u64,
    /// Which way they would have gone.
    pub via: Via,
    /// How many there are.
    pub slices: u64,
}

/// How often one kind of violation was found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Occurrences {
    /// How often.
    pub count: u64,
    /// One of the messages or connections that had it.
    pub example: String,
}

impl Summary {
    /// About how many rows the `messages` table has.
    pub fn message_rows(&self) -> u64 {
        let condensed = self.condensed.iter();
        let in_totals = condensed.flat_map(|it| it.unlisted_failures.values().chain([&it.slices]));
        let listed = self.messages.total.saturating_sub(self.unlisted());
        in_totals.copied().fold(listed, u64::saturating_sub)
    }

    /// Whether the table of this name would have more rows if the run were not condensed.
    pub fn lacks_rows_of(&self, table: &str) -> bool {
        self.condensed.as_ref().is_some_and(|condensed| {
            [MessageRow::TABLE, DeliveryRow::TABLE, BackoffRow::TABLE].contains(&table)
                || (table != TransferRow::TABLE && condensed.thinned_from_ns.contains_key(table))
        })
    }
}

impl Condensed {
    /// Adds `count` violations of one `kind`. The example that is kept does not depend on the order of the calls.
    pub fn add_violation(&mut self, kind: &str, count: u64, example: String) {
        let first = || Occurrences { count: 0, example: example.clone() };
        let found = self.violations.entry(kind.to_owned()).or_insert_with(first);
        found.count = found.count.saturating_add(count);
        if example < found.example {
            found.example = example;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_that_are_only_counted_have_no_rows() {
        let unlisted_failures = [("a".to_owned(), 20)].into();
        let mut summary = Summary {
            condensed: Some(Box::new(Condensed {
                slices: 300,
                unlisted_failures,
                ..Condensed::default()
            })),
            unlisted_messages: [("a".to_owned(), 4000)].into(),
            ..Summary::default()
        };
        summary.messages.total = 4321;
        assert_eq!(summary.message_rows(), 1);
    }
}

//! Pages of runs. A search reads an index of short entries, and then only the records that match.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Ledger, keys};
use crate::api::{ListRuns, MAX_RUNS, RunPage};
use crate::error::Result;
use crate::etcd::Range;
use crate::record::{RecordId, is_zero};
use crate::{RunRecord, State};

/// A run's state, the text that searches look in, and how far its id has moved.
#[derive(Serialize, Deserialize)]
pub(super) struct Listing(State, String, #[serde(default, skip_serializing_if = "is_zero")] i64);

impl Listing {
    pub fn of(record: &RunRecord) -> Self {
        let RunRecord { name, varied, scheme, owner, .. } = record;
        let text = format!("{name} {varied} {scheme} {owner}").to_lowercase();
        Self(record.state, text, record.moved_us)
    }

    /// A disputed run may have been deleted, so it is listed only for its state or its sweep.
    fn matches(&self, query: &ListRuns) -> bool {
        let is_ordinary = self.0 != State::Disputed || query.sweep.is_some();
        query.state.map_or(is_ordinary, |state| state == self.0)
            && query.search.split_whitespace().all(|word| self.1.contains(&word.to_lowercase()))
    }
}

impl Ledger {
    /// Names every record that has a result.
    pub async fn results(&self) -> Result<BTreeSet<RecordId>> {
        let mut results = BTreeSet::new();
        for entry in self.etcd.whole_range(Range::under(keys::LISTINGS)).await?.entries {
            let Listing(state, _, moved_us) = entry.parse()?;
            if matches!(state, State::Finished | State::Incomplete | State::Disputed) {
                let submitted_us =
                    i64::MAX.saturating_sub(entry.key_part(1)?).saturating_add(moved_us);
                results.insert(RecordId { key: entry.key_part(2)?, submitted_us });
            }
        }
        Ok(results)
    }

    pub async fn list(&self, query: &ListRuns) -> Result<RunPage> {
        let limit = query.limit.clamp(1, MAX_RUNS);
        let index = query.sweep.map_or(keys::LISTINGS.to_owned(), keys::members);
        let mut range = Range::under(&index);
        if let Some(after) = &query.after {
            range = range.after(&format!("{index}{after}"));
        }
        // Most listings are answered by one small page.
        let (full_page, mut runs) = (range.limit, Vec::new());
        range.limit = limit;
        loop {
            let page = self.etcd.range(&range).await?;
            let mut candidates = Vec::new();
            for entry in &page.entries {
                if query.sweep.is_some() || entry.parse::<Listing>()?.matches(query) {
                    candidates.push((entry.key_part(2)?, &entry.key[index.len()..]));
                }
            }
            for candidates in candidates.chunks(limit) {
                let records = self.read(&Vec::from_iter(candidates.iter().map(|it| it.0))).await?;
                for (record, &(_, place)) in records.into_iter().zip(candidates) {
                    runs.extend(record.filter(|record| Listing::of(record).matches(query)));
                    if runs.len() == limit {
                        return Ok(RunPage {
                            runs,
                            next: Some(place.to_owned()),
                            ..RunPage::default()
                        });
                    }
                }
            }
            match page.entries.last().filter(|_| page.more) {
                Some(last) => range = range.after(&last.key).at_most(full_page),
                None => return Ok(RunPage { runs, ..RunPage::default() }),
            }
        }
    }
}

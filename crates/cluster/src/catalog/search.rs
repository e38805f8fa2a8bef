//! Whether a run matches the words of a search.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::{Catalog, Listing};
use crate::Hash;
use crate::api::Sweep;

/// Fewer digits would match ids by chance, as in a search for `100`.
const MIN_ID_DIGITS: usize = 6;

pub(crate) struct Search<'a> {
    catalog: &'a Catalog,
    words: Vec<Word>,
}

struct Word {
    text: String,
    /// The keys that begin with it.
    keys: Option<RangeInclusive<Hash>>,
    /// The sweeps that have it in their name, owner or settings.
    sweeps: BTreeSet<Hash>,
}

impl<'a> Search<'a> {
    pub fn new(catalog: &'a Catalog, words: &str) -> Self {
        let word = |text: String| {
            let has_it = |Sweep { name, owner, settings, .. }: &&Sweep| {
                [name, owner, settings]
                    .iter()
                    .any(|it| crate::api::has_word(&it.to_lowercase(), &text))
            };
            let sweeps =
                catalog.sweeps().map(|it| &it.sweep).filter(has_it).map(|it| it.id).collect();
            let ends = Hash::first_starting_with(&text).zip(format!("{text:f<64}").parse().ok());
            let keys =
                ends.filter(|_| text.len() >= MIN_ID_DIGITS).map(|(first, last)| first..=last);
            Word { text, keys, sweeps }
        };
        Self { catalog, words: words.split_whitespace().map(str::to_lowercase).map(word).collect() }
    }

    pub fn matches(&self, run: Hash, listing: &Listing) -> bool {
        self.words.iter().all(|Word { text, keys, sweeps }| {
            crate::api::has_word(&listing.words, text)
                || keys.as_ref().is_some_and(|keys| keys.contains(&run))
                || !sweeps.is_empty() && self.catalog.sweeps_of(run).any(|it| sweeps.contains(&it))
                || self
                    .catalog
                    .varied(run)
                    .any(|(_, it)| crate::api::has_word(&it.to_lowercase(), text))
        })
    }
}

impl Catalog {
    /// Each sweep that names a run, with the values that it varied there. The run's record has only the first.
    pub fn varied(&self, run: Hash) -> impl Iterator<Item = (Hash, &str)> {
        let places = self.places.get(&run).into_iter().flatten();
        places.filter_map(|it| Some((it.sweep, it.part.part()?.runs[it.index].varied.as_str())))
    }
}

//! Keeps replaced records and their files for a day, so that a plain copy of a running store is whole.
//!
//! A program that copies a folder lists it first and reads it later. It never sees the record that has replaced
//! another meanwhile, so it must still find the earlier one, and the files that this names. A deletion or a full
//! disk ends the wait. See journal 1701.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use super::{Server, lock};
use crate::Hash;
use crate::catalog::{Catalog, Name};
use crate::store::Store;

/// The longest that a backup may take.
pub(super) const LONGEST_BACKUP: Duration = Duration::from_secs(24 * 3600);
const LOOK_AT_ALL_EVERY: Duration = Duration::from_secs(3600);

/// The records on the disk that the catalog does without.
#[derive(Default)]
pub(super) struct Replaced {
    /// Each with the time at which it was found to be replaced, which a restart renews.
    by_subject: HashMap<Hash, Vec<(Name, Instant)>>,
    looked_at_all: Option<Instant>,
}

impl Server {
    /// Takes the replaced records that no copy of the store can still need. The caller must remove them.
    pub(super) async fn take_expired_records(&self) -> Vec<Name> {
        let (obsolete, now) = (self.replica().take_obsolete(), Instant::now());
        let store = self.store.clone();
        let is_full = tokio::task::spawn_blocking(move || store.is_full()).await.unwrap_or(false);
        let mut subjects = BTreeSet::from_iter(obsolete.iter().map(|name| name.0));
        {
            let replaced = &mut *lock(&self.replaced);
            for name in obsolete {
                replaced.by_subject.entry(name.0).or_default().push((name, now));
            }
            if is_full || replaced.looked_at_all.is_none_or(|at| now - at > LOOK_AT_ALL_EVERY) {
                replaced.looked_at_all = Some(now);
                subjects.extend(replaced.by_subject.keys());
            }
        }
        if subjects.is_empty() {
            return Vec::new();
        }
        let successors = |subject| (subject, successors(&self.replica().catalog, subject));
        let (subjects, store) =
            (Vec::from_iter(subjects.into_iter().map(successors)), self.store.clone());
        let judge = move |(subject, names): (Hash, Vec<Name>)| {
            (subject, is_full || !has_recent_record(&store, &names))
        };
        let judged =
            tokio::task::spawn_blocking(|| Vec::from_iter(subjects.into_iter().map(judge)));
        let (judged, mut expired) = (judged.await.unwrap_or_default(), Vec::new());
        let mut replaced = lock(&self.replaced);
        for (subject, are_all_old) in judged {
            let mut kept = replaced.by_subject.remove(&subject).unwrap_or_default();
            let is_old = |it: &mut (Name, Instant)| are_all_old || now - it.1 > LONGEST_BACKUP;
            expired.extend(kept.extract_if(.., is_old).map(|it| it.0));
            replaced.by_subject.extend((!kept.is_empty()).then_some((subject, kept)));
        }
        drop(replaced);
        // A store that has lost the later record goes on with the earlier one.
        expired.retain(|&name| !self.replica().holds(name));
        expired
    }
}

/// The records that have released some of `files` and are no deletions, with those files.
pub(super) fn releases_of(
    catalog: &Catalog,
    files: &BTreeSet<Hash>,
) -> Vec<(Name, BTreeSet<Hash>)> {
    let records = catalog.live_records().filter(|(_, record)| !record.is_deletion());
    let releases = records.map(|(name, record)| (*name, &record.released & files));
    releases.filter(|(_, released)| !released.is_empty()).collect()
}

/// The files of these [`releases_of`] that a copy of the store may still need.
pub(super) fn files_to_keep(
    store: &Store,
    releases: Vec<(Name, BTreeSet<Hash>)>,
) -> BTreeSet<Hash> {
    let is_recent = |(name, _): &(Name, _)| !store.is_full() && has_recent_record(store, &[*name]);
    releases.into_iter().filter(is_recent).flat_map(|(_, files)| files).collect()
}

/// The records that count for `subject`, of which one that is deleted has none.
fn successors(catalog: &Catalog, subject: Hash) -> Vec<Name> {
    let live = catalog.live_records_of(subject).filter(|(_, record)| !record.is_deletion());
    live.map(|&(name, _)| name).collect()
}

fn has_recent_record(store: &Store, names: &[Name]) -> bool {
    names.iter().any(|&name| store.records.age(name).is_none_or(|age| age < LONGEST_BACKUP))
}

//! The union of records, by subject. Any order of arrival gives the same union.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::record::{Name, Record};
use crate::Hash;
use crate::api::RequestId;

#[derive(Default)]
pub(super) struct Subjects(BTreeMap<Hash, Vec<(Name, Arc<Record>)>>);

impl Subjects {
    /// Adds a record, and returns those that have become obsolete. It may be one of them.
    pub fn insert(&mut self, name: Name, record: Arc<Record>) -> Vec<Name> {
        if self.is_obsolete(&record) {
            return vec![name];
        }
        let records = self.0.entry(record.subject).or_default();
        let obsolete = records.extract_if(.., |(_, other)| record.makes_obsolete(other));
        let obsolete = obsolete.map(|(name, _)| name).collect();
        records.push((name, record));
        obsolete
    }

    pub fn is_obsolete(&self, record: &Record) -> bool {
        self.all(record.subject).any(|other| other.makes_obsolete(record))
    }

    /// A subject's records, replaced or not.
    pub fn all(&self, subject: Hash) -> impl Iterator<Item = &Arc<Record>> {
        self.0.get(&subject).into_iter().flatten().map(|(_, record)| record)
    }

    /// Those that nothing replaces. There are several if they were made without knowing of each other.
    pub fn live(&self, subject: Hash) -> impl Iterator<Item = &(Name, Arc<Record>)> {
        let records = self.0.get(&subject).into_iter().flatten();
        records.filter(move |(_, record)| !self.all(subject).any(|other| other.replaces(record)))
    }

    /// Whether a record of the subject was made by this request, or has seen it.
    pub fn knows(&self, subject: Hash, id: RequestId) -> bool {
        self.all(subject).any(|record| record.id == id || record.seen.contains(&id))
    }

    /// The subjects from `first` on, in order.
    pub fn from(&self, first: Hash) -> impl Iterator<Item = Hash> {
        self.0.range(first..).map(|(&subject, _)| subject)
    }
}

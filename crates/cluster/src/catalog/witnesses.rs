//! Deleting what turns up on an absent disk after a later copy of it has been deleted.
//!
//! A deletion's *witnesses* are the boots of the servers that made what it deletes. Every record is
//! made after a read of most servers, and names their boots. So while most servers are witnesses
//! that are still running, a record that names none of them was made before they all ran, and so
//! before what was deleted. No disk can show that later, so it is written down when it is found.
//! See journal 240.

use super::{Body, Catalog, Record, Sealed};
use crate::Hash;
use crate::api::RequestId;

impl Catalog {
    /// The ids by which a deletion of `subject` names its witnesses.
    pub(super) fn witnesses_of(&self, subject: Hash) -> impl Iterator<Item = RequestId> {
        let origins = self.subjects.live(subject).filter_map(|(_, record)| record.origin());
        origins.flat_map(|origin| origin.boots.iter().copied().map(witness))
    }

    /// Makes a deletion that takes `earlier` too. It is the same record on every server.
    pub fn extend_deletion(&self, deletion: &Record, earlier: &Record) -> Sealed {
        let mut record = deletion.clone();
        record.id = RequestId::of(&(deletion.id, earlier.id));
        record.time = deletion.time.max(earlier.time).saturating_add(1);
        record.seen.extend(earlier.seen.iter().chain([&deletion.id, &earlier.id]));
        record.seen.extend(earlier.listing().and_then(|listing| listing.asked_by));
        record.released.extend(earlier.released.iter().chain(&self.files_in(&earlier.body)));
        record.seal()
    }
}

impl Record {
    /// Whether this is a deletion, and `boot` is one of its witnesses and had no part in `other`.
    ///
    /// An operator may have replaced witnesses that were only cut off. That takes a flag, so a
    /// record that was made after a later use of one is never judged.
    pub fn has_witness_against(&self, other: &Self, boot: RequestId) -> bool {
        self.body == Body::Deletion(true)
            && self.subject == other.subject
            && self.seen.contains(&witness(boot))
            && !self.replaces(other)
            && !other.seen.contains(&self.id)
            && other.origin().is_some_and(|origin| {
                !origin.boots.is_empty()
                    && !origin.boots.contains(&boot)
                    && origin.overridden_at < Some(self.time)
            })
    }
}

fn witness(boot: RequestId) -> RequestId {
    RequestId::of(&("witness", boot))
}

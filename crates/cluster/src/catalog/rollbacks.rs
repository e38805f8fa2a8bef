//! Keeping a confirmed result from a deletion that was made before its servers were rolled back.
//!
//! A deletion takes an unseen result of a submission that it has answered, since that was never confirmed.
//! After a rollback with memory, a confirmed result has the same form. A running server can tell them
//! apart: its catalog has the result, and none of those that were deleted. No disk can show that later,
//! so it is written down before the deletion is stored. See journal 640.

use super::record::renewal;
use super::{Body, Catalog, Name, Record, Sealed};
use crate::api::RequestId;

impl Catalog {
    /// The results that need [`Sealed::confirmed`] before a store may take `deletion`.
    pub fn results_to_keep_from(&self, deletion: &Record) -> Vec<Name> {
        let results = self.subjects.live(deletion.subject);
        let results = Vec::from_iter(
            results.filter(|(_, record)| record.listing().is_some_and(|it| it.state.has_result())),
        );
        if !results.iter().all(|(_, record)| deletion.takes_for_unconfirmed(record)) {
            return Vec::new();
        }
        results.into_iter().map(|&(name, _)| name).collect()
    }
}

impl Record {
    /// Whether this deletion has not seen `result`, and takes it only because it has answered its submission.
    pub fn takes_for_unconfirmed(&self, result: &Self) -> bool {
        self.subject == result.subject
            && self.replaces(result)
            && !self.replaces(&for_no_submission(result))
            && result.listing().and_then(|it| it.asked_by).map(renewal) != Some(result.id)
    }
}

impl Sealed {
    /// A record of this result that no deletion takes for an unconfirmed one. It is the same on every server.
    pub fn confirmed(&self) -> Self {
        let mut record = for_no_submission(&self.record);
        record.seen.insert(record.id);
        record.id = RequestId::of(&("confirmed", record.id));
        record.time = record.time.saturating_add(1);
        record.seal_with(self.details())
    }
}

fn for_no_submission(result: &Record) -> Record {
    let mut record = result.clone();
    if let Body::Run(listing) = &mut record.body {
        listing.asked_by = None;
    }
    record
}

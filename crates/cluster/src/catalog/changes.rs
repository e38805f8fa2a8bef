//! The records with which a server answers a request. Each is made from a catalog that has all that
//! was confirmed before the request arrived.

use std::collections::BTreeSet;

use jiff::Timestamp;

use super::record::{given_up, renewal};
use super::{Body, Boots, Catalog, Listing, Origin, Record, Sealed, Submission};
use crate::api::{RequestId, RunVersion, Sweep};
use crate::error::{Kind, Result};
use crate::run::check_may_delete;
use crate::{Hash, RunRecord, State};

/// The catalog's time when a request was sent, if it says. A request that is held up may arrive
/// long after its caller has gone on through another server, and must not undo what was done since.
#[derive(Debug, Clone, Copy)]
pub(crate) struct AsOf(pub Option<i64>);

impl AsOf {
    pub const NOW: Self = Self(None);
}

impl Catalog {
    /// Records that an operator has had the servers go on without some disks, which may know more.
    ///
    /// Its time is later than any that those disks have seen, so the stores that go on do not look
    /// old if one of them turns up.
    pub fn go_on_without_some_disks(&self, high_water_mark: i64, now: Timestamp) -> Sealed {
        let date = high_water_mark.max(now.as_microsecond());
        let mut record =
            self.successor_at(overrides(), RequestId::default(), Body::Deletion(false), date);
        record.seen.extend(self.boots.earlier.iter().copied().map(given_up));
        record.seal()
    }

    /// Whether `submission` reuses a result of `run` that has no record for that yet. An absent disk
    /// may have a deletion of that result, which must not undo this later request. Servers that were
    /// rolled back with their memory cannot know of such a disk, so every reuse is recorded.
    pub fn is_due_for_renewal(&self, run: Hash, submission: RequestId) -> bool {
        let listing = self.last_ending(run).and_then(|(_, record)| record.listing());
        listing.is_some_and(|it| it.state.has_result() && it.asked_by != Some(submission))
            && self.submissions_of(run).any(|id| id == submission)
            && [submission, renewal(submission)].iter().all(|&id| !self.knows(run, id))
    }

    /// Gives a result a new record, if it is due for one and is still `run`. The record has the
    /// earliest time that it can, so any deletion that knows of the `submission` takes it.
    ///
    /// The submission must be in the catalog. It then keeps the result's files from a deletion that
    /// does not know of it: see [`Self::released_files`].
    pub fn renew(&self, submission: RequestId, run: &RunRecord) -> Option<Sealed> {
        let is_same = self.run(run.key)?.listing.files == run.files();
        let date = self.subjects.all(run.key).map(|record| record.time).max()?;
        (is_same && self.is_due_for_renewal(run.key, submission)).then(|| {
            let body = self.body_of(run, Some(submission));
            self.successor_at(run.key, renewal(submission), body, date).seal_with(&json(run))
        })
    }

    /// Records a result that was made elsewhere. One that is there already gets a new record all the
    /// same, so that no deletion on an absent disk has seen it.
    pub fn save(&self, id: RequestId, run: &RunRecord, as_of: AsOf) -> Result<Sealed> {
        let record = self.successor(run.key, id, self.body_of(run, None), as_of)?;
        Ok(record.seal_with(&json(run)))
    }

    /// Records how a run has ended in the queue, or that its result is lost.
    pub fn end(&self, id: RequestId, run: &RunRecord) -> Sealed {
        self.ending(id, run).seal_with(&json(run))
    }

    fn ending(&self, id: RequestId, run: &RunRecord) -> Record {
        let body = self.body_of(run, self.wanted(run.key).map(|it| it.submission));
        let mut record = self.successor_at(run.key, id, body, self.time);
        if run.state == State::Failed {
            record.seen.extend(self.submissions_of(run.key));
        }
        // A paused server may yet write a renewal of the deleted result, whose files can now go.
        if run.state.has_result() && self.subjects.all(run.key).any(|it| it.is_deletion()) {
            record.seen.extend(self.wanted(run.key).map(|it| renewal(it.submission)));
        }
        record
    }

    /// Records the result that the request `id` has committed. A worker that was rolled back with its memory
    /// repeats its ids, so the record's own id also depends on the files.
    pub fn commit(&self, id: RequestId, run: &RunRecord) -> Sealed {
        let mut record = self.ending(RequestId::of(&(id, run.files())), run);
        record.seen.insert(id);
        record.seal_with(&json(run))
    }

    /// Records that the tables of a result, which is `run`, could not be made. The result stays, and the
    /// sweeps that needed them ask no more.
    pub fn give_up_tables(&self, id: RequestId, run: &RunRecord) -> Sealed {
        let mut record = self.ending(id, run);
        record.seen.extend(self.submissions_of(run.key));
        record.seal_with(&json(run))
    }

    /// Records that a lost result has a sound copy after all, unless the run has gone on since.
    pub fn restore(&self, id: RequestId, run: &RunRecord) -> Option<Sealed> {
        self.last_ending(run.key).filter(|(_, it)| it.is_lost_result()).map(|_| self.end(id, run))
    }

    /// Names a run as it is now, for a later deletion. The name changes whenever the run gets a result,
    /// is saved, reused or queued.
    pub fn version(&self, run: Hash) -> RunVersion {
        let results = self.subjects.live(run).map(|(_, record)| record).filter(|record| {
            record.is_lost_result() || record.listing().is_some_and(|it| it.state.has_result())
        });
        let is_pending = self.run(run).is_some_and(|it| !it.wanted_by.is_empty());
        let ids = BTreeSet::from_iter(results.map(|record| record.id));
        let sweeps = self.sweeps_of(run).filter_map(|sweep| self.sweep(sweep));
        let submissions = BTreeSet::from_iter(sweeps.map(|submission| submission.id));
        RunVersion(Hash::of(json(&(ids, submissions, is_pending)).as_bytes()))
    }

    /// Deletes a run, unless it is not there or has another time of submission than the caller saw.
    pub fn delete(
        &self,
        id: RequestId,
        run: Hash,
        submitted: Option<Timestamp>,
        as_of: AsOf,
    ) -> Result<Option<Sealed>> {
        let Some(entry) = self.run(run) else { return Ok(None) };
        let listings = self.subjects.live(run).filter_map(|(_, record)| record.listing());
        let mut times = listings.chain([&entry.listing]).map(|listing| listing.submitted);
        if submitted.is_some_and(|seen| !times.any(|at| at == seen)) {
            return Ok(None);
        }
        let body = Body::Deletion(entry.listing.state.has_result());
        let mut record = self.successor(run, id, body, as_of)?;
        check_may_delete(run, &entry.wanted_by)?;
        record.seen.extend(self.submissions_of(run));
        if entry.listing.state.has_result() {
            let Boots { heard, recent, earlier } = &self.boots;
            record.seen.extend(heard.values().chain(recent).chain(earlier));
            record.seen.extend(self.subjects.all(overrides()).flat_map(|it| &it.seen));
            record.seen.extend(self.witnesses_of(run));
            record.deleted_at = Some(Timestamp::now());
        }
        Ok(Some(record.seal()))
    }

    /// Lets the stores remove the files that were uploaded for a commit which was then refused.
    pub fn discard(&self, id: RequestId, released: BTreeSet<Hash>) -> Sealed {
        let subject = Hash::of(json(&released).as_bytes());
        Record { released, ..Record::new(subject, id, self.time, Body::Deletion(false)) }.seal()
    }

    /// Records a sweep, if `parts` hold all of its runs. A sweep that is there already keeps its
    /// time of submission, and its owner unless it was cancelled.
    pub fn submit(
        &self,
        id: RequestId,
        mut sweep: Sweep,
        parts: Vec<Hash>,
        as_of: AsOf,
    ) -> Result<Sealed> {
        if let Some(part) = parts.iter().find(|&&part| self.part(part).is_none()) {
            return Err(Kind::MissingFile.because(format!("there is no part {}", part.short())));
        }
        let runs = BTreeSet::from_iter(self.runs_in(&parts));
        if runs.len() != sweep.runs {
            let problem =
                format!("the sweep has {} runs, and its parts {}", sweep.runs, runs.len());
            return Err(Kind::Invalid.because(problem));
        }
        let now = self.date(as_of)?;
        let mut records = runs.iter().flat_map(|&run| self.subjects.all(run));
        if records.any(|record| record.is_deletion() && record.time > now) {
            return Err(overtaken());
        }
        let at = sweep.submitted;
        sweep.is_cancelled = false;
        let mut earlier_parts = Vec::new();
        if let Some(last @ Submission { sweep: before, .. }) = self.sweep(sweep.id) {
            let had = last.earlier_parts.iter().chain(&last.parts);
            earlier_parts.extend(had.filter(|part| !parts.contains(part)));
            sweep.submitted = before.submitted;
            if !before.is_cancelled {
                sweep.owner.clone_from(&before.owner);
            }
        }
        let (subject, submission) =
            (sweep.id, Submission { sweep, id, at, parts, earlier_parts, origin: self.origin() });
        Ok(self.successor(subject, id, Body::Sweep(submission), as_of)?.seal())
    }

    /// Returns `None` if the sweep is cancelled already.
    pub fn cancel(&self, sweep: Hash, as_of: AsOf) -> Result<Option<Sealed>> {
        let mut submission = self.sweep(sweep).ok_or_else(|| no_sweep(sweep))?.clone();
        if std::mem::replace(&mut submission.sweep.is_cancelled, true) {
            return Ok(None);
        }
        submission.origin = self.origin();
        // Every try has the same id, so a late one cannot bring back a sweep that is forgotten.
        let id = RequestId::of(&("cancel", submission.id));
        Ok(Some(self.successor(sweep, id, Body::Sweep(submission), as_of)?.seal()))
    }

    pub fn forget(&self, id: RequestId, sweep: Hash, as_of: AsOf) -> Result<Sealed> {
        let submission = self.sweep(sweep).ok_or_else(|| no_sweep(sweep))?;
        let mut record = self.successor(sweep, id, Body::Deletion(true), as_of)?;
        if self.runs_in(&submission.parts).any(|run| self.state_in(submission, run).is_pending()) {
            return Err(Kind::Invalid.because("the sweep has runs left; cancel it first"));
        }
        record.seen.insert(RequestId::of(&("cancel", submission.id)));
        record.seen.extend(self.witnesses_of(sweep));
        Ok(record.seal())
    }

    fn body_of(&self, run: &RunRecord, asked_by: Option<RequestId>) -> Body {
        Body::Run(Listing { asked_by, origin: self.origin(), ..Listing::of(run) })
    }

    fn origin(&self) -> Origin {
        let overridden_at = self.subjects.all(overrides()).map(|record| record.time).max();
        Origin { boots: self.boots.heard.values().copied().collect(), overridden_at }
    }

    /// Every submission so far of the sweeps that name `run`.
    fn submissions_of(&self, run: Hash) -> impl Iterator<Item = RequestId> {
        let sweeps = self.places.get(&run).into_iter().flatten().map(|place| place.sweep);
        let records = sweeps.flat_map(|sweep| self.subjects.all(sweep));
        records.flat_map(|record| record.seen.iter().copied().chain([record.id]))
    }

    /// A date that is later than now is from before every store was rolled back, and says nothing.
    fn date(&self, AsOf(date): AsOf) -> Result<i64> {
        Some(date.unwrap_or(self.time)).filter(|&date| date <= self.time).ok_or_else(overtaken)
    }

    /// Makes a record that replaces all of the subject's, unless one is later than the request.
    fn successor(&self, subject: Hash, id: RequestId, body: Body, as_of: AsOf) -> Result<Record> {
        let date = self.date(as_of)?;
        if self.subjects.all(subject).any(|record| record.time > date) {
            return Err(overtaken());
        }
        Ok(self.successor_at(subject, id, body, date))
    }

    fn successor_at(&self, subject: Hash, id: RequestId, body: Body, date: i64) -> Record {
        let (mut seen, mut released) = (BTreeSet::new(), self.files_of(subject));
        for record in self.subjects.all(subject) {
            seen.extend(record.seen.iter().chain([&record.id]));
            released.extend(&record.released);
        }
        let released = &released - &self.files_in(&body);
        Record { seen, released, ..Record::new(subject, id, date.saturating_add(1), body) }
    }
}

fn overrides() -> Hash {
    Hash::of(b"going on without some disks")
}

fn json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("it is plain data")
}

fn no_sweep(sweep: Hash) -> crate::Error {
    Kind::NotFound.because(format!("there is no sweep `{sweep}`"))
}

/// A caller that still waits sends its request afresh.
fn overtaken() -> crate::Error {
    Kind::Unavailable.because("another request has overtaken this one")
}

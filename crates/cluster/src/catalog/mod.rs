//! What the records say: which runs and sweeps there are, and which runs are wanted. It does no I/O.
//!
//! The catalog is a function of a set of records, so servers that hold the same set agree. A run
//! that has not ended has no record of its own. It is there because a sweep's manifest names it.

mod changes;
mod record;
mod rollbacks;
mod search;
mod subjects;
#[cfg(test)]
mod tests;
mod witnesses;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

pub(crate) use changes::AsOf;
use jiff::{SignedDuration, Timestamp};
pub(crate) use record::{
    Body, Listing, Name, Origin, Part, PlannedRun, Record, Sealed, Submission,
};
pub(crate) use search::Search;
use subjects::Subjects;

use crate::api::{RequestId, Sweep};
use crate::{Hash, RunRecord, State, SweepRequest};

#[derive(Default)]
pub(crate) struct Catalog {
    subjects: Subjects,
    /// The record that counts for each sweep.
    sweeps: BTreeMap<Hash, Arc<Record>>,
    /// The sweeps of which no store has some part. They ask for no run.
    partial: BTreeSet<Hash>,
    /// Where each run is in the sweeps that name it.
    places: HashMap<Hash, Vec<Place>>,
    runs: BTreeMap<Hash, Entry>,
    newest_first: BTreeSet<(Reverse<Timestamp>, Hash)>,
    /// The runs that are listed only because their deletions had not seen their results.
    returned: BTreeSet<Hash>,
    /// How many records have been added, and the count at which each subject last got one.
    changes: u32,
    changed_at: HashMap<Hash, u32>,
    /// The runs that have changed since [`Self::take_changed_runs`].
    changed_runs: BTreeSet<Hash>,
    time: i64,
    deletion_mark: i64,
    /// They go into the records that it makes, and have no bearing on what it says.
    pub boots: Boots,
}

/// The starts of servers that one server knows of, by their random names.
#[derive(Default, Clone)]
pub(crate) struct Boots {
    /// By index, its own and the last of each other server that it has read from.
    pub heard: BTreeMap<usize, RequestId>,
    /// The last few of each server that it has been told of.
    pub recent: BTreeSet<RequestId>,
    /// Those that its disk had when it started.
    pub earlier: BTreeSet<RequestId>,
}

/// A run that is not deleted.
pub(crate) struct Entry {
    /// Its state is `queued` for as long as it has no result and a sweep waits for it.
    pub listing: Listing,
    /// The record of how it last ended, if it has.
    pub record: Option<Name>,
    /// Oldest sweep first. A result without its tables is wanted by the sweeps that need them.
    pub wanted_by: Vec<SweepRequest>,
}

#[derive(Clone)]
struct Place {
    sweep: Hash,
    position: usize,
    part: Arc<Record>,
    index: usize,
}

impl Place {
    fn needs_tables(&self) -> bool {
        self.part.part().is_some_and(|part| part.runs[self.index].needs_tables)
    }
}

/// Where to find the job of a run that is wanted.
pub(crate) struct Wanted {
    /// The part's file of jobs, and the index in it.
    pub job: Option<(Hash, usize)>,
    pub sweep: Hash,
    pub submission: RequestId,
    /// No sweep had asked for the run before this time.
    pub first_asked_at: i64,
}

impl Catalog {
    /// Adds a record that it does not have, and returns those that the store can now do without.
    pub fn insert(&mut self, name: Name, record: Arc<Record>) -> Vec<Name> {
        let (subject, is_part) = (record.subject, record.part().is_some());
        self.time = self.time.max(record.time);
        self.changes += 1;
        self.changed_at.insert(subject, self.changes);
        if record.is_deletion() {
            self.deletion_mark ^= (record.id.0 >> 12) as i64;
        }
        let obsolete = self.subjects.insert(name, record);
        if is_part {
            for sweep in self.partial.clone() {
                self.index_sweep(sweep);
            }
        } else {
            self.index_sweep(subject);
            self.index_run(subject);
        }
        obsolete
    }

    pub fn is_obsolete(&self, record: &Record) -> bool {
        self.subjects.is_obsolete(record)
    }

    /// The latest Lamport time of any record.
    pub fn time(&self) -> i64 {
        self.time
    }

    /// A number that changes with every deletion.
    pub fn deletion_mark(&self) -> i64 {
        self.deletion_mark
    }

    pub fn knows(&self, subject: Hash, id: RequestId) -> bool {
        self.subjects.knows(subject, id)
    }

    /// Whether the catalog has the last word on something whose key starts so. The deletion of a run
    /// that had no result says nothing of a result that an absent store may have.
    pub fn knows_of(&self, start: &str) -> bool {
        let subjects =
            Hash::first_starting_with(start).into_iter().flat_map(|it| self.subjects.from(it));
        let subjects = subjects.take_while(|subject| subject.starts_with(start));
        subjects.flat_map(|it| self.subjects.all(it)).any(|it| it.body != Body::Deletion(false))
    }

    /// A subject's records, replaced or not.
    pub fn records_of(&self, subject: Hash) -> impl Iterator<Item = &Arc<Record>> {
        self.subjects.all(subject)
    }

    /// Those of a subject's records that no other replaces.
    pub fn live_records_of(&self, subject: Hash) -> impl Iterator<Item = &(Name, Arc<Record>)> {
        self.subjects.live(subject)
    }

    /// Those of every subject.
    pub fn live_records(&self) -> impl Iterator<Item = &(Name, Arc<Record>)> {
        self.subjects.from(Hash::MIN).flat_map(|subject| self.subjects.live(subject))
    }

    pub fn run(&self, run: Hash) -> Option<&Entry> {
        self.runs.get(&run)
    }

    /// The runs from `first` on, in order of key.
    pub fn runs_from(&self, first: Hash) -> impl Iterator<Item = (Hash, &Entry)> {
        self.runs.range(first..).map(|(&run, entry)| (run, entry))
    }

    /// The runs that are older than `last`, newest first.
    pub fn runs_before(&self, last: Option<(Timestamp, Hash)>) -> impl Iterator<Item = Hash> {
        use std::ops::Bound::{Excluded, Unbounded};
        let start = last.map_or(Unbounded, |(at, run)| Excluded((Reverse(at), run)));
        self.newest_first.range((start, Unbounded)).map(|&(_, run)| run)
    }

    pub fn take_changed_runs(&mut self) -> BTreeSet<Hash> {
        std::mem::take(&mut self.changed_runs)
    }

    /// Counts the records that have been added. It means nothing to another catalog.
    pub fn changes(&self) -> u32 {
        self.changes
    }

    pub fn has_changed_since(&self, subject: Hash, changes: u32) -> bool {
        self.changed_at.get(&subject).is_some_and(|&at| at > changes)
    }

    /// A run that has no record, as the first sweep to ask for it describes it.
    pub fn planned(&self, run: Hash) -> Option<RunRecord> {
        let place = self.unanswered(run).next()?;
        let Submission { sweep, at, .. } = self.sweep(place.sweep)?;
        let planned = &place.part.part()?.runs[place.index];
        let later = SignedDuration::from_micros(place.position as i64);
        Some(RunRecord {
            settings: sweep.settings.clone(),
            varied: planned.varied.clone(),
            inputs: planned.inputs.clone(),
            submitted: at.checked_add(later).unwrap_or(*at),
            ..RunRecord::new(run, &sweep.name, &planned.scheme, planned.seed, &sweep.owner)
        })
    }

    /// The job is that of the oldest waiting sweep that needs tables, or else of the oldest. For a lost
    /// result it is that of the latest submission, since the earlier ones' files may be lost too.
    pub fn wanted(&self, run: Hash) -> Option<Wanted> {
        let waiting = self.run(run)?.wanted_by.iter().filter_map(|it| self.place(run, it.sweep));
        let place = if self.last_ending(run).is_some_and(|(_, it)| it.is_lost_result()) {
            waiting.max_by_key(|place| self.sweeps.get(&place.sweep).map(|it| it.time))?
        } else {
            waiting.min_by_key(|place| !place.needs_tables())?
        };
        // A sweep that has been submitted again does not say when it first was.
        let records = self.sweeps_of(run).filter_map(|sweep| self.sweeps.get(&sweep));
        let times = records.map(|record| if record.seen.is_empty() { record.time } else { 0 });
        Some(Wanted {
            job: place.part.part()?.jobs.map(|file| (file, place.index)),
            sweep: place.sweep,
            submission: self.sweep(place.sweep)?.id,
            first_asked_at: times.min()?,
        })
    }

    /// Whether `sweep` has this run, and needs its tables.
    pub fn needs_tables(&self, sweep: Hash, run: Hash) -> bool {
        self.place(run, sweep).is_some_and(Place::needs_tables)
    }

    /// The runs that are listed only because their deletions had not seen their results.
    pub fn returned(&self) -> &BTreeSet<Hash> {
        &self.returned
    }

    pub fn sweep(&self, sweep: Hash) -> Option<&Submission> {
        self.sweeps.get(&sweep)?.submission()
    }

    pub fn sweeps(&self) -> impl Iterator<Item = &Submission> {
        self.sweeps.values().filter_map(|record| record.submission())
    }

    pub fn is_in_sweep(&self, run: Hash, sweep: Hash) -> bool {
        self.sweeps_of(run).any(|it| it == sweep)
    }

    /// The sweeps that name a run, oldest first.
    pub fn sweeps_of(&self, run: Hash) -> impl Iterator<Item = Hash> {
        self.places.get(&run).into_iter().flatten().map(|place| place.sweep)
    }

    /// The runs that a sweep had before it was submitted again for another build, and that are still there.
    pub fn earlier_runs_of(&self, sweep: Hash) -> impl Iterator<Item = Hash> {
        let parts = self.sweep(sweep).map_or(&[][..], |it| &it.earlier_parts);
        self.runs_in(parts).filter(|&run| self.run(run).is_some())
    }

    pub fn has_parts(&self, parts: &[Hash]) -> bool {
        parts.iter().all(|&part| self.part(part).is_some())
    }

    pub fn is_partial(&self, sweep: Hash) -> bool {
        self.partial.contains(&sweep)
    }

    /// The keys of the runs in those of `parts` that are here, in order.
    pub fn runs_in<'a>(&'a self, parts: &'a [Hash]) -> impl Iterator<Item = Hash> + 'a {
        let parts = parts.iter().filter_map(|&part| self.part(part)?.part());
        parts.flat_map(|part| part.runs.iter().map(|run| run.key))
    }

    /// What has become of a run, for one sweep. A run that is under way counts as queued.
    pub fn state_in(&self, submission: &Submission, run: Hash) -> State {
        let ended = self.last_ending(run).and_then(|(_, it)| it.listing());
        let lacks_tables =
            ended.is_some_and(|it| it.lacks_tables) && self.needs_tables(submission.sweep.id, run);
        match (ended.map(|it| it.state), self.knows(run, submission.id)) {
            (Some(state), _) if state.has_result() && !lacks_tables => state,
            (_, false) if submission.sweep.is_cancelled => State::Cancelled,
            (_, false) => State::Queued,
            (Some(State::Cancelled), true) => State::Cancelled,
            (Some(_), true) => State::Failed,
            (None, true) => State::Deleted,
        }
    }

    /// The records of the results that are to be made again for want of a sound copy.
    pub fn lost_results(&self) -> Vec<Name> {
        let endings = self.runs.iter().filter(|(_, entry)| !entry.listing.state.has_result());
        let endings = endings.filter_map(|(&run, _)| self.last_ending(run));
        endings.filter(|(_, record)| record.is_lost_result()).map(|&(name, _)| name).collect()
    }

    /// The files of the subject's records that count.
    pub fn files_of(&self, subject: Hash) -> BTreeSet<Hash> {
        self.subjects.live(subject).flat_map(|(_, record)| self.files_in(&record.body)).collect()
    }

    pub fn files_in(&self, body: &Body) -> BTreeSet<Hash> {
        match body {
            Body::Run(listing) => listing.files.clone(),
            Body::Sweep(Submission { sweep, parts, .. }) => {
                let parts = parts.iter().filter_map(|&part| self.part(part)?.part());
                parts.flat_map(Part::files).chain([sweep.outline]).collect()
            }
            Body::Part(_) | Body::Deletion(_) => BTreeSet::new(),
        }
    }

    /// The files of those parts of a `submission` that have a queued run.
    pub fn files_awaited_by(&self, submission: &Submission) -> BTreeSet<Hash> {
        let is_queued = |run: &PlannedRun| self.state_in(submission, run.key) == State::Queued;
        let parts = submission.parts.iter().filter_map(|&part| self.part(part)?.part());
        parts.filter(|part| part.runs.iter().any(is_queued)).flat_map(Part::files).collect()
    }

    /// Every file that the stores should hold.
    pub fn files_in_use(&self) -> BTreeSet<Hash> {
        self.subjects.from(Hash::MIN).flat_map(|subject| self.files_of(subject)).collect()
    }

    /// Every file that a replaced record used. Some may be in use again.
    ///
    /// A run that is wanted releases nothing yet. Its sweep may have been submitted during its deletion,
    /// and be about to renew the result.
    pub fn released_files(&self) -> BTreeSet<Hash> {
        let is_unwanted = |run: &Hash| self.run(*run).is_none_or(|it| it.wanted_by.is_empty());
        let subjects = self.subjects.from(Hash::MIN).filter(is_unwanted);
        let records = subjects.flat_map(|it| self.subjects.all(it));
        records.flat_map(|record| record.released.iter().copied()).collect()
    }

    fn place(&self, run: Hash, sweep: Hash) -> Option<&Place> {
        self.places.get(&run)?.iter().find(|place| place.sweep == sweep)
    }

    fn part(&self, subject: Hash) -> Option<&Arc<Record>> {
        self.subjects.all(subject).find(|record| record.part().is_some())
    }

    /// Of records that did not know of each other, a result goes before any other, then one with
    /// its tables, and then the later one, since the earlier was never confirmed.
    fn last_ending(&self, run: Hash) -> Option<&(Name, Arc<Record>)> {
        let endings = self.subjects.live(run).filter(|(_, record)| record.listing().is_some());
        endings.max_by_key(|(name, record)| {
            record
                .listing()
                .map(|it| (it.state.has_result(), !it.lacks_tables, record.time, it.ended, *name))
        })
    }

    /// The places of a run in the sweeps that have had neither a failure nor a deletion for an answer.
    fn unanswered(&self, run: Hash) -> impl Iterator<Item = &Place> {
        let places = self.places.get(&run).into_iter().flatten();
        places.filter(move |it| self.sweep(it.sweep).is_some_and(|it| !self.knows(run, it.id)))
    }

    fn index_sweep(&mut self, sweep: Hash) {
        // A submission that a cancellation had not seen goes on.
        let live = self.subjects.live(sweep).filter(|(_, record)| record.submission().is_some());
        let current = live.max_by_key(|(name, record)| {
            record.submission().map(|it| (!it.sweep.is_cancelled, record.time, *name))
        });
        let current = current.map(|(_, record)| record.clone());

        let mut runs = BTreeSet::new();
        if let Some(before) = self.sweeps.remove(&sweep)
            && !self.partial.remove(&sweep)
        {
            runs.extend(self.runs_in(before.submission().map_or(&[], |it| &it.parts)));
            for run in &runs {
                self.places.entry(*run).or_default().retain(|place| place.sweep != sweep);
            }
        }
        if let Some(record) = current {
            self.sweeps.insert(sweep, record.clone());
            let parts = record.submission().into_iter().flat_map(|it| &it.parts);
            match parts.map(|&part| self.part(part).cloned()).collect::<Option<Vec<_>>>() {
                Some(parts) => runs.extend(self.add_places(sweep, &parts)),
                None => _ = self.partial.insert(sweep),
            }
        }
        for run in runs {
            self.index_run(run);
        }
    }

    fn add_places(&mut self, sweep: Hash, parts: &[Arc<Record>]) -> Vec<Hash> {
        let mut runs = Vec::new();
        for part in parts {
            for (index, run) in part.part().into_iter().flat_map(|it| &it.runs).enumerate() {
                let places = self.places.entry(run.key).or_default();
                if places.iter().all(|place| place.sweep != sweep) {
                    places.reserve_exact(1);
                    places.push(Place { sweep, position: runs.len(), part: part.clone(), index });
                    let submitted = |it| Some(self.sweeps.get(&it)?.submission()?.sweep.submitted);
                    places.sort_by_key(|place| (submitted(place.sweep), place.sweep));
                    runs.push(run.key);
                }
            }
        }
        runs
    }

    fn index_run(&mut self, run: Hash) {
        if let Some(before) = self.runs.remove(&run) {
            self.newest_first.remove(&(Reverse(before.listing.submitted), run));
        }
        self.returned.remove(&run);
        if let Some(entry) = self.entry(run) {
            let is_deleted = self.subjects.live(run).any(|it| it.1.body == Body::Deletion(true));
            self.returned.extend((is_deleted && entry.listing.state.has_result()).then_some(run));
            self.newest_first.insert((Reverse(entry.listing.submitted), run));
            self.runs.insert(run, entry);
        }
        self.changed_runs.insert(run);
    }

    fn entry(&self, run: Hash) -> Option<Entry> {
        let ending = self.last_ending(run);
        let mut listing = match ending {
            Some((_, record)) => record.listing()?.clone(),
            None => Listing::of(&self.planned(run)?),
        };
        let mut wanted_by = Vec::new();
        for place @ &Place { sweep, position, .. } in self.unanswered(run) {
            let Sweep { ref owner, is_cancelled, is_interactive, .. } = self.sweep(sweep)?.sweep;
            let lacks_tables = listing.lacks_tables && place.needs_tables();
            if !is_cancelled && (!listing.state.has_result() || lacks_tables) {
                wanted_by.push(SweepRequest {
                    sweep,
                    owner: owner.clone(),
                    position,
                    is_interactive,
                });
            }
        }
        if !listing.state.has_result() {
            let is_unanswered = self.unanswered(run).next().is_some();
            listing.state = match listing.state {
                _ if !wanted_by.is_empty() => State::Queued,
                State::Failed if !is_unanswered => State::Failed,
                _ => State::Cancelled,
            };
        }
        Some(Entry { listing, record: ending.map(|&(name, _)| name), wanted_by })
    }
}

//! Listing, showing, checking, saving and deleting runs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fabric_study::Reruns;
use jiff::Timestamp;

use super::Server;
use super::limits::{check_limit, check_name, check_result};
use super::reruns::saves_of;
use crate::api::{
    DeleteRuns, FindEarlierRuns, FindRun, ListRuns, MAX_RUNS, ReadRuns, RequestId, RunPage,
    SaveRun, VerifyRun, Versioned,
};
use crate::catalog::{AsOf, Catalog, Name, Search};
use crate::error::{Error, Kind, Result};
use crate::ledger::keys;
use crate::process::run_blocking;
use crate::replica::Reading;
use crate::{Hash, RunRecord, State};

/// A deletion needs room for its record before it frees any, so full stores take only so many at once.
const DELETIONS_ON_A_FULL_DISK: usize = 16;
const MAX_SEARCH_BYTES: usize = 1000;

impl Server {
    pub(super) async fn list_runs(
        self: Arc<Self>,
        Versioned { call: query, with_versions }: Versioned<ListRuns>,
    ) -> Result<RunPage> {
        check_name(query.after.as_deref().unwrap_or_default())?;
        check_limit("bytes in a search", query.search.len(), MAX_SEARCH_BYTES)?;
        self.read_for_query().await?;
        let running = self.mirror().running();
        let (keys, next) = page(&self.replica().catalog, &query, &running)?;
        let mut runs = self.present_runs(&keys, with_versions).await?;
        runs.retain(|run| query.state.is_none_or(|state| state == run.state));
        for run in &mut runs {
            if let Some((_, varied)) =
                self.replica().catalog.varied(run.key).find(|it| Some(it.0) == query.sweep)
            {
                varied.clone_into(&mut run.varied);
            }
            // A result whose files are lost must still be there to see, and to delete.
            _ = self.load_figures(run).await;
        }
        let mut warnings = self.warnings_of_doubt();
        warnings.extend(runs.iter().filter_map(RunRecord::warning));
        Ok(RunPage { runs, next, warnings })
    }

    pub(super) async fn find_run(
        self: Arc<Self>,
        Versioned { call: find, with_versions }: Versioned<FindRun>,
    ) -> Result<RunRecord> {
        check_name(&find.key)?;
        let mut run = self.run_starting_with(&find.key, with_versions).await?;
        _ = self.load_figures(&mut run).await;
        Ok(run)
    }

    pub(super) async fn find_earlier_runs(
        self: Arc<Self>,
        FindEarlierRuns { sweep, after }: FindEarlierRuns,
    ) -> Result<Vec<RunRecord>> {
        self.read_for_query().await?;
        let keys = BTreeSet::from_iter(self.replica().catalog.earlier_runs_of(sweep));
        let keys = keys.into_iter().filter(|&key| Some(key) > after).take(MAX_RUNS);
        self.present_runs(&Vec::from_iter(keys), true).await
    }

    pub(super) async fn read_runs(
        self: Arc<Self>,
        read: ReadRuns,
    ) -> Result<Vec<Option<RunRecord>>> {
        check_limit("runs", read.runs.len(), MAX_RUNS)?;
        let (mut runs, reading) = self.runs(&read.runs).await?;
        if !read.ledger_only && runs.contains(&None) {
            self.check_may_deny_absent(&reading, &read.runs).await?;
            runs = self.runs(&read.runs).await?.0;
        }
        for run in runs.iter_mut().flatten() {
            self.load_figures(run).await?;
        }
        Ok(runs)
    }

    pub(super) async fn verify_run(self: Arc<Self>, verify: VerifyRun) -> Result<RunRecord> {
        let mut record = self.run_starting_with(&verify.run.to_string(), false).await?;
        if record.result.is_some() {
            let (reruns, _) = self.all_reruns(record.key, None).await?;
            self.release_unrecorded(record.key, BTreeSet::from_iter(reruns)).await;
            record.inputs.extend(reruns.map(|file| (Reruns::FILE.to_owned(), file)));
        }
        let files = record.files();
        let Some(result) = &mut record.result else {
            let (run, state) = (record.key.short(), record.state);
            return Err(Kind::Gone.because(format!("run {run} has no result: it is {state}")));
        };
        self.recount(files).await?.record_in(result);
        self.load_figures(&mut record).await?;
        Ok(record)
    }

    pub(super) async fn save_run(self: Arc<Self>, save: SaveRun, as_of: AsOf) -> Result<RunRecord> {
        let SaveRun { owner, mut result, reruns: added, request } = save;
        check_result(&result)?;
        check_name(&owner)?;
        let (key, summary) = (result.bundle, result.measured.summary.clone());
        let mut stored = BTreeSet::from_iter(added);
        let copies = loop {
            let (reruns, saves) = self.all_reruns(key, added).await?;
            stored.extend(reruns);
            let saved = self.replica().catalog.files_of(key);
            let to_copy = reruns.filter(|file| added.is_some() || !saved.contains(file));
            let files = result.files().into_iter().chain(to_copy).collect();
            let copies = self.replicate(files, Some((key, request))).await?;
            copies.record_in(&mut result);
            self.read().await?;
            if self.replica().catalog.knows(key, request) {
                break copies;
            }
            let before = self.catalogued(&[key]).await?.pop().flatten();
            let fresh =
                RunRecord::new(key, &summary.scenario, &summary.scheme, summary.seed, &owner);
            let mut run = before.unwrap_or(fresh);
            run.inputs.extend(reruns.map(|file| (Reruns::FILE.to_owned(), file)));
            run.keep(result.clone());
            let record = {
                let catalog = &self.replica().catalog;
                // The new record would replace a save whose reruns it lacks.
                if saves_of(catalog, key) != saves {
                    continue;
                }
                catalog.save(request, &run, as_of)?
            };
            self.write(vec![record]).await?;
            break copies;
        };
        self.release_unrecorded(key, stored).await;
        let run = self.catalogued(&[key]).await?.pop().flatten();
        let mut run = run.ok_or(Kind::Gone.because("the result has been deleted since"))?;
        if let Some(result) = &mut run.result {
            copies.record_in(result);
        }
        self.load_figures(&mut run).await?;
        Ok(run)
    }

    pub(super) async fn delete_runs(
        self: Arc<Self>,
        DeleteRuns { runs, submitted, versions }: DeleteRuns,
        as_of: AsOf,
    ) -> Result<usize> {
        check_limit("runs", runs.len(), MAX_RUNS)?;
        if submitted.as_ref().is_some_and(|times| times.len() != runs.len()) {
            return Err(Kind::Invalid.because("`submitted` needs a time for each run"));
        }
        self.check_may_deny_absent(&self.read().await?, &runs).await?;
        let mut deletions = BTreeMap::new();
        {
            let catalog = &self.replica().catalog;
            for (at, &run) in runs.iter().enumerate() {
                if versions.get(&run).is_some_and(|&seen| seen != catalog.version(run)) {
                    continue;
                }
                let submitted = submitted.as_ref().map(|times| times[at]);
                if let Some(deletion) =
                    catalog.delete(RequestId::default(), run, submitted, as_of)?
                {
                    deletions.insert(run, deletion);
                }
            }
        }
        let is_full = self.mirror().servers.values().any(|server| server.is_full);
        let deletions = Vec::from_iter(deletions.into_values());
        for deletions in deletions.chunks(if is_full { DELETIONS_ON_A_FULL_DISK } else { MAX_RUNS })
        {
            self.write(deletions.to_vec()).await?;
            let files = deletions.iter().flat_map(|it| &it.record.released).copied().collect();
            self.collect_garbage_everywhere(files).await;
        }
        Ok(deletions.len())
    }

    /// Lets those of `runs` be simulated again that need a file of which no server has a sound copy. Each keeps
    /// its record, since a disk that has one may yet come back.
    pub(super) async fn give_up_lost_results(&self, runs: &[Hash]) -> Result<()> {
        let has_result = |run: &Hash| {
            self.replica().catalog.run(*run).is_some_and(|it| it.listing.state.has_result())
        };
        if !runs.iter().any(has_result) {
            return Ok(());
        }
        let unsound = self.unsound_anywhere().await;
        let is_suspect = |run: &&Hash| {
            let replica = self.replica();
            let listing = replica.catalog.run(**run).map(|entry| &entry.listing);
            listing.is_some_and(|it| it.state.has_result() && !it.files.is_disjoint(&unsound))
        };
        let suspects = Vec::from_iter(runs.iter().filter(is_suspect).copied());
        for mut run in self.catalogued(&suspects).await?.into_iter().flatten() {
            let files = run.files();
            for &file in files.intersection(&unsound) {
                if run.state.has_result() && self.is_lost(file).await? {
                    tracing::warn!("run {} has no sound copy, and is done again", run.key);
                    run.state = State::Queued;
                    let record = self.replica().catalog.end(RequestId::default(), &run);
                    self.write(vec![record]).await?;
                }
            }
        }
        Ok(())
    }

    /// Gives new records to those of `runs` whose results a `submission` reuses.
    pub(super) async fn renew_results(&self, runs: &[Hash], submission: RequestId) -> Result<()> {
        let is_due = |run: &Hash| self.replica().catalog.is_due_for_renewal(*run, submission);
        for due in Vec::from_iter(runs.iter().copied().filter(is_due)).chunks(MAX_RUNS) {
            let runs = self.catalogued(due).await?.into_iter().flatten();
            let renew = |run: RunRecord| self.replica().catalog.renew(submission, &run);
            self.write(runs.filter_map(renew).collect()).await?;
        }
        Ok(())
    }

    pub(super) async fn restore_results_found_again(&self) -> Result<()> {
        let lost = self.replica().catalog.lost_results();
        for mut run in self.stored_runs(lost).await? {
            let (store, mut files) = (self.store.clone(), run.files());
            let placement = self.placement();
            files.retain(|&file| placement.holders_of(file).contains(&self.file.index()));
            files.extend(run.result.as_ref().map(|result| result.bundle));
            let is_sound = run_blocking(move || Ok(files.iter().all(|&it| store.is_intact(it))));
            if let (true, Some(result)) = (is_sound.await?, run.result.clone()) {
                let id = RequestId::default();
                // Another server's share may still be lost, which must not hold up the other results.
                if self.replicate(run.files(), Some((run.key, id))).await.is_err() {
                    continue;
                }
                run.keep(result);
                self.read().await?;
                let record = self.replica().catalog.restore(id, &run);
                self.write(Vec::from_iter(record)).await?;
            }
        }
        Ok(())
    }

    /// The runs as the catalog has them now, without the attempts that are in the ledger.
    pub(super) async fn catalogued(&self, keys: &[Hash]) -> Result<Vec<Option<RunRecord>>> {
        loop {
            let changes = self.replica().catalog.changes();
            let runs = self.load_catalogued(keys).await;
            // A record may be replaced, and then removed, before it has been read.
            let has_changed = |&key: &Hash| self.replica().catalog.has_changed_since(key, changes);
            if runs.is_ok() || !keys.iter().any(has_changed) {
                return runs;
            }
        }
    }

    async fn load_catalogued(&self, keys: &[Hash]) -> Result<Vec<Option<RunRecord>>> {
        let mut found = Vec::new();
        {
            let catalog = &self.replica().catalog;
            for &key in keys {
                found.push(catalog.run(key).map(|entry| {
                    let planned = entry.record.is_none().then(|| catalog.planned(key)).flatten();
                    (entry.record, planned, entry.listing.state, entry.wanted_by.clone())
                }));
            }
        }
        let names = found.iter().flatten().filter_map(|it| it.0).collect();
        let mut stored = self.stored_runs(names).await?.into_iter();
        let runs = found.into_iter().map(|found| {
            let (name, planned, state, wanted_by) = found?;
            let mut run = if name.is_some() { stored.next() } else { planned }?;
            if matches!(state, State::Queued | State::Cancelled) {
                run.queue();
                (run.state, run.wanted_by) = (state, wanted_by);
            }
            run.result.take_if(|_| !state.has_result());
            Some(run)
        });
        Ok(runs.collect())
    }

    pub(super) async fn stored_runs(&self, names: Vec<Name>) -> Result<Vec<RunRecord>> {
        let unreadable = |key: Hash, error| Kind::Local.because(format!("run {key}: {error}"));
        let records = self.load_records(names).await?;
        records
            .iter()
            .map(|it| self.run_in(it).map_err(|error| unreadable(it.name.0, error)))
            .collect()
    }

    /// Reads runs linearizably, each with its attempts so far.
    async fn runs(&self, keys: &[Hash]) -> Result<(Vec<Option<RunRecord>>, Reading)> {
        let ledger = self.ledger()?;
        if keys.is_empty() {
            ledger.etcd.get(keys::RENDEZVOUS.into()).await?;
        }
        let slots = ledger.slots(keys).await?.into_iter();
        let mut attempted = BTreeMap::from_iter(slots.filter_map(|it| Some((it.key, it.run?))));
        let reading = self.read_for_query().await?;
        let is_over = |(&key, run): (&Hash, &RunRecord)| {
            let is_wanted = self.replica().catalog.wanted(key).is_some();
            (!run.state.is_pending() || !is_wanted).then_some(key)
        };
        for slot in
            self.tidy_for_query(&Vec::from_iter(attempted.iter().filter_map(is_over))).await?
        {
            attempted.remove(&slot.key);
            attempted.extend(slot.run.map(|run| (slot.key, run)));
        }
        let mut runs = self.catalogued(keys).await?;
        self.count_later_copies(&mut runs).await;
        for run in runs.iter_mut().flatten().filter(|run| run.state.is_pending()) {
            if let Some(entry) = attempted.get(&run.key) {
                run.state = entry.state;
                run.attempts.clone_from(&entry.attempts);
                run.attempts_forgiven = entry.attempts_forgiven;
                run.attempts_dropped = entry.attempts_dropped;
            }
        }
        let catalog = &self.replica().catalog;
        for run in runs.iter_mut().flatten() {
            if let Some(entry) = catalog.run(run.key).filter(|it| it.listing.lacks_tables) {
                run.wanted_by.clone_from(&entry.wanted_by);
            }
            let sweeps = catalog.sweeps_of(run.key).filter_map(|sweep| catalog.sweep(sweep));
            let owners = sweeps.map(|it| &it.sweep.owner).filter(|&owner| *owner != run.owner);
            run.also_asked_by = owners.cloned().collect();
            run.has_returned = catalog.returned().contains(&run.key);
        }
        Ok((runs, reading))
    }

    /// Those of the runs that there are. The versions are taken first, so none is later than its record.
    async fn present_runs(&self, keys: &[Hash], with_versions: bool) -> Result<Vec<RunRecord>> {
        let version = |&key: &Hash| with_versions.then(|| self.replica().catalog.version(key));
        let versions = Vec::from_iter(keys.iter().map(version));
        let runs = self.runs(keys).await?.0.into_iter().zip(versions);
        Ok(runs.filter_map(|(run, version)| Some(RunRecord { version, ..run? })).collect())
    }

    async fn run_starting_with(&self, start: &str, with_version: bool) -> Result<RunRecord> {
        let find = || {
            let replica = self.replica();
            let first = Hash::first_starting_with(start);
            let runs = first.into_iter().flat_map(|first| replica.catalog.runs_from(first));
            only("run", start, runs.map(|(key, _)| key))
        };
        let reading = self.read_for_query().await?;
        if find()?.is_none() {
            self.check_may_deny(&reading, start).await?;
        }
        let run = self.present_runs(&Vec::from_iter(find()?), with_version).await?.pop();
        run.ok_or_else(|| Kind::NotFound.because(format!("there is no run `{start}`")))
    }

    async fn check_may_deny_absent(&self, reading: &Reading, runs: &[Hash]) -> Result<()> {
        for &run in runs {
            if self.replica().catalog.run(run).is_none() {
                self.check_may_deny(reading, &run.to_string()).await?;
            }
        }
        Ok(())
    }
}

/// The one key that starts so, of `keys` which begin with the least that could.
pub(super) fn only(
    what: &str,
    start: &str,
    keys: impl Iterator<Item = Hash>,
) -> Result<Option<Hash>, Error> {
    match Vec::from_iter(keys.take(2).filter(|key| key.starts_with(start)))[..] {
        [] => Ok(None),
        [key] if !start.is_empty() => Ok(Some(key)),
        _ => Err(Kind::Invalid.because(format!("`{start}` could be more than one {what}"))),
    }
}

/// The keys on a page of runs, and the place after the last of them if the page is full.
fn page(
    catalog: &Catalog,
    query: &ListRuns,
    running: &BTreeSet<Hash>,
) -> Result<(Vec<Hash>, Option<String>)> {
    let search = Search::new(catalog, &query.search);
    let is_match = |&run: &Hash| {
        catalog.run(run).is_some_and(|entry| {
            let is_running = entry.listing.state.is_pending() && running.contains(&run);
            let state = if is_running { State::Running } else { entry.listing.state };
            query.state.is_none_or(|wanted| wanted == state) && search.matches(run, &entry.listing)
        })
    };
    let limit = query.limit.clamp(1, MAX_RUNS);
    let after = query.after.as_deref().filter(|after| !after.is_empty());
    let no_place = || Kind::Invalid.because("`after` is not where a listing has ended");
    let keys: Vec<_> = match query.sweep {
        Some(sweep) => {
            let after = after.map(|it| it.parse().map_err(|_| no_place())).transpose()?;
            let runs = catalog.runs_from(after.unwrap_or(Hash::MIN)).map(|(run, _)| run);
            let runs = runs.filter(|&run| Some(run) != after && catalog.is_in_sweep(run, sweep));
            runs.filter(is_match).take(limit).collect()
        }
        None => {
            let after = after.map(|it| parse_place(it).ok_or_else(no_place)).transpose()?;
            catalog.runs_before(after).filter(is_match).take(limit).collect()
        }
    };
    let place = |&run: &Hash| match query.sweep {
        Some(_) => Some(run.to_string()),
        None => Some(format!("{}/{run}", catalog.run(run)?.listing.submitted.as_nanosecond())),
    };
    let next = keys.get(limit - 1).and_then(place);
    Ok((keys, next))
}

fn parse_place(place: &str) -> Option<(Timestamp, Hash)> {
    let (nanos, run) = place.split_once('/')?;
    Some((Timestamp::from_nanosecond(nanos.parse().ok()?).ok()?, run.parse().ok()?))
}

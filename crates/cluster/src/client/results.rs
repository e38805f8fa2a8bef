//! Moving run folders to and from a cluster.

use std::collections::HashMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, MutexGuard};
use std::{fs, io};

use fabric_durable::STAGING_PREFIX;
use fabric_engine::RunControl;
use fabric_records::{Run, ScratchFolder, Summary, ensure_plain_folder};
use fabric_study::{BUILD, MEASURING, MeasuredRun, Reruns, RunSettings, remake};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc::UnboundedReceiver;

use super::Client;
use crate::api::{ListRuns, RequestId, RunPage, SaveRun, SharedScenario, VerifyRun, Versioned};
use crate::bundle::{self, is_plain_name};
use crate::error::{At, Error, Kind, Result};
use crate::process::{local, run_blocking};
use crate::{Hash, RunRecord, RunResult};

const FETCHES_AT_ONCE: usize = 8;
/// The name of a bundle that has yet to be unpacked.
const BUNDLE: &str = "bundle";

/// A run that has been fetched.
pub struct Fetched {
    /// Its folder.
    pub run: Run,
    /// Its [`fabric_study::encoded_analysis`], if its worker made one.
    pub analysis: Option<Vec<u8>>,
}

/// Ends a simulation whose fetch has been given up.
#[derive(Default)]
struct StopOnDrop(Arc<AtomicBool>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Client {
    /// Puts a run's folder at `dir`, durably and whole or not at all. Its summary says on how many machines
    /// the result has just been found intact. If `dir` exists, it must hold that very result already.
    ///
    /// Tables that were not stored are made again on this machine, and checked against the digest. If they cannot
    /// be, `dir` gets all that is stored and the error is [`Kind::MissingFile`]. A later fetch can complete it.
    pub async fn fetch(&self, run: Hash, dir: &Path) -> Result<Run> {
        Ok(self.fetch_with(run, dir, self.cores).await?.run)
    }

    async fn fetch_with(&self, run: Hash, dir: &Path, threads: usize) -> Result<Fetched> {
        let record = self.call(&VerifyRun { run }).await?;
        record.warning().inspect(|warning| tracing::warn!("warning: {warning}"));
        let result = record.result.ok_or(Kind::Invalid.because("the run has no result"))?;
        let is_there = dir.symlink_metadata().is_ok();
        let lacks_tables = |it: Run| result.is_metrics_only && !has_a_table(&it.dir);
        if is_there && !open_if_same(dir, &result.measured.summary).is_some_and(lacks_tables) {
            let (dir, bundle) = (dir.to_owned(), result.bundle);
            let run = run_blocking(move || fetched_before(&dir, result.measured.summary)).await?;
            if record.key == bundle {
                self.compare_with_save(bundle, record.inputs.get(Reruns::FILE), &run.dir).await?;
            }
            return Ok(Fetched { run, analysis: None });
        }
        let parent = fabric_durable::folder_of(dir);
        fabric_durable::create_dir_all(parent).at(parent)?;
        let staging =
            tempfile::Builder::new().prefix(STAGING_PREFIX).tempdir_in(parent).at(parent)?;
        let (packed, folder) = (staging.path().join(BUNDLE), staging.path().join("run"));
        fs::create_dir(&folder).at(&folder)?;
        let analysis = self.download_bundle(result.bundle, &packed, &folder).await?;
        for (name, &file) in record.inputs.iter().filter(|(name, _)| is_plain_name(name)) {
            self.download(file, &folder.join(name)).await?;
        }
        let (summary, dir) = (result.measured.summary, dir.to_owned());
        let stop = StopOnDrop::default();
        let should_stop = stop.0.clone();
        run_blocking(move || {
            if is_there {
                check_same_files(&folder, &dir)?;
            }
            let (mut run, mut unmade) = (Run::with_summary(&folder, summary)?, None);
            if result.is_metrics_only {
                let remade = staging.path().join("remade");
                match make_tables(&run, &remade, &dir, threads, &should_stop) {
                    Ok(()) => run = Run::with_summary(&remade, run.summary)?,
                    Err(error) if is_there || should_stop.load(Relaxed) => return Err(error),
                    Err(error) => unmade = Some(error),
                }
            }
            run.write_summary()?;
            sync_files_in(&run.dir).at(&dir)?;
            if is_there {
                complete(&dir, &run)?;
            } else {
                fabric_durable::rename(&run.dir, &dir).at(&dir)?;
            }
            unmade.map_or(Ok(()), Err)?;
            drop(staging);
            run.dir = dir;
            Ok(Fetched { run, analysis })
        })
        .await
    }

    /// Fails unless the run in `dir` has every file of a saved `bundle`, and gives it the saved `reruns`. Two saves of
    /// one run have the same summary, and may differ in the user's own files.
    async fn compare_with_save(
        &self,
        bundle: Hash,
        reruns: Option<&Hash>,
        dir: &Path,
    ) -> Result<()> {
        let scratch = ScratchFolder::new()?;
        let (packed, folder) = (scratch.path().join(BUNDLE), scratch.path().join("run"));
        fs::create_dir(&folder).at(&folder)?;
        self.download_bundle(bundle, &packed, &folder).await?;
        let has_reruns = match reruns {
            Some(&file) => self.download(file, &packed).await.map(|()| true)?,
            None => false,
        };
        let dir = dir.to_owned();
        run_blocking(move || {
            check_same_files(&folder, &dir)?;
            let path = dir.join(Reruns::FILE);
            if has_reruns && (!path.exists() || Reruns::are_in(&path)) {
                let (own, saved) =
                    (fs::read(&path).unwrap_or_default(), fs::read(&packed).at(&packed)?);
                let merged = Reruns::merge(own.clone(), saved, MEASURING);
                if merged != own {
                    fabric_durable::write(&path, &merged).at(&path)?;
                }
            }
            Ok(())
        })
        .await
    }

    /// Unpacks a bundle into `folder`, with its whole scenario, and returns any analysis. It overwrites the file `scratch`.
    async fn download_bundle(
        &self,
        bundle: Hash,
        scratch: &Path,
        folder: &Path,
    ) -> Result<Option<Vec<u8>>> {
        let downloaded = self.downloaded().remove(&bundle);
        let packed = match &downloaded {
            Some(folder) => folder.path().join(BUNDLE),
            None => self.download(bundle, scratch).await.map(|()| scratch.to_owned())?,
        };
        let dir = folder.to_owned();
        let unpack =
            move || Ok((bundle::unpack(&packed, &dir)?, bundle::take_shared_scenario(&dir)?));
        let (analysis, shared) = run_blocking(unpack).await?;
        let Some(SharedScenario { base, delta }) = shared else { return Ok(analysis) };
        self.download(base, scratch).await?;
        let path = folder.join(bundle::SCENARIO);
        fs::write(&path, delta.apply(&fs::read(scratch).at(scratch)?)?).at(&path).map(|()| analysis)
    }

    /// Downloads `bundles` one after another, so that their fetches need not. One that fails is left to its fetch.
    pub(super) async fn download_ahead(&self, mut bundles: UnboundedReceiver<Hash>) -> Infallible {
        while let Some(bundle) = bundles.recv().await {
            if let Ok(folder) = ScratchFolder::new()
                && self.download(bundle, &folder.path().join(BUNDLE)).await.is_ok()
            {
                self.downloaded().insert(bundle, folder);
            }
        }
        std::future::pending().await
    }

    fn downloaded(&self) -> MutexGuard<'_, HashMap<Hash, ScratchFolder>> {
        self.downloaded.lock().expect("nothing panics while it is locked")
    }

    /// Fetches each run to its folder, a few at a time.
    pub async fn fetch_all(&self, runs: &[(Hash, PathBuf)]) -> Result<Vec<Run>> {
        self.fetch_each(runs).map_ok(|it| it.run).try_collect().await
    }

    /// Does as [`Self::fetch_all`], and keeps what the workers have worked out for a verdict.
    pub async fn fetch_for_verdict(&self, runs: &[(Hash, PathBuf)]) -> Result<Vec<Fetched>> {
        self.fetch_each(runs).try_collect().await
    }

    /// Does as [`Self::fetch_all`], but goes on past a run that is lost, is deleted or whose tables cannot be
    /// made. That run's error takes its place.
    pub async fn fetch_available(&self, runs: &[(Hash, PathBuf)]) -> Result<Vec<Result<Run>>> {
        use Kind::{Gone, MissingFile, OtherBuild};
        let fetches = self.fetch_each(runs).map(|fetched| match fetched {
            Err(error) if !matches!(error.kind, MissingFile | Gone | OtherBuild) => Err(error),
            fetched => Ok(fetched.map(|it| it.run)),
        });
        fetches.try_collect().await
    }

    fn fetch_each(&self, runs: &[(Hash, PathBuf)]) -> impl Stream<Item = Result<Fetched>> {
        let threads = (self.cores / runs.len().clamp(1, FETCHES_AT_ONCE)).max(1);
        let fetches = stream::iter(runs).map(move |(run, dir)| self.fetch_with(*run, dir, threads));
        // The caller has seen these runs, so one that is not found has been deleted since.
        fetches.buffered(FETCHES_AT_ONCE).map_err(|error| match error.kind {
            Kind::NotFound => Kind::Gone.because(error),
            _ => error,
        })
    }

    /// Lists up to any limit, in as many requests as that takes.
    pub async fn list(&self, call: ListRuns) -> Result<RunPage> {
        self.list_versioned(Versioned { call, with_versions: false }).await
    }

    pub(super) async fn list_versioned(&self, mut list: Versioned<ListRuns>) -> Result<RunPage> {
        let mut runs = Vec::new();
        loop {
            let mut page = self.call(&list).await?;
            let query = &mut list.call;
            query.limit = query.limit.saturating_sub(page.runs.len());
            runs.append(&mut page.runs);
            if query.limit == 0 || page.next.is_none() {
                return Ok(RunPage { runs, ..page });
            }
            query.after = page.next;
        }
    }

    /// Keeps a run that was made elsewhere, and then says so in its summary.
    pub async fn save(&self, run: &Run, owner: &str) -> Result<RunRecord> {
        let is_sound = ensure_plain_folder(&run.dir).and_then(|()| run.verify());
        is_sound.map_err(|error| Kind::Invalid.because(error))?;
        // A folder of an earlier version has no hashes, but every version wrote a scenario.
        if !run.scenario().metadata().is_ok_and(|it| it.len() > 0) {
            let problem = format!("{} is missing or empty", run.scenario().display());
            return Err(Kind::Invalid.because(problem));
        }
        let measured = MeasuredRun::of(run).map_err(|error| Kind::Invalid.because(error))?;
        if !measured.is_result() {
            let problem = format!("{} was interrupted, so it is no result", run.dir.display());
            return Err(Kind::Invalid.because(problem));
        }
        let packed = tempfile::NamedTempFile::new().map_err(local)?.into_temp_path();
        // Reruns are stored apart, since they would make the same run look like another result.
        let path = run.dir.join(Reruns::FILE);
        let reruns = Reruns::are_in(&path).then(|| fs::read(&path)).transpose().at(&path)?;
        let is_apart = |name: &str| Reruns::are_in(&run.dir.join(name));
        let bundle = bundle::pack(run, is_apart, None, None, &packed)?;
        for path in bundle::left_out(&run.dir).at(&run.dir)? {
            tracing::warn!(
                "warning: {} is not saved, since a result holds no folders, hidden files or names with a backslash",
                path.display()
            );
        }
        let (result, figures) = RunResult::new(bundle, measured).for_ledger();
        let mut save = SaveRun {
            owner: owner.to_owned(),
            result,
            reruns: reruns.as_deref().map(Hash::of),
            request: RequestId::default(),
        };
        let record = loop {
            let (call, packed, figures, reruns) = (&save, &packed, figures.as_deref(), &reruns);
            let saved = self.on_any_server(|server_client| async move {
                server_client.upload_result(&call.result, packed, figures).await?;
                if let Some((file, contents)) = call.reruns.zip(reruns.clone()) {
                    server_client.upload(file, contents.into()).await?;
                }
                server_client.call(call).await.map_err(upload_again)
            });
            match saved.await {
                // A try whose answer was lost has saved it, and somebody has deleted that since.
                Err(error) if error.kind == Kind::Gone => save.request = RequestId::default(),
                saved => break saved?,
            }
        };
        let mut run = run.clone();
        if let Some(RunResult { measured, .. }) = &record.result {
            (run.summary.saved, run.summary.copies) =
                (measured.summary.saved, measured.summary.copies);
        }
        run.write_summary()?;
        Ok(record)
    }

    /// Reads the settings of a run from its bundle, unless it has no result or its scenario is not understood.
    pub async fn settings_of(&self, record: &RunRecord) -> Result<Option<RunSettings>> {
        let Some(result) = &record.result else { return Ok(None) };
        let scratch = ScratchFolder::new()?;
        let (packed, folder) = (scratch.path().join(BUNDLE), scratch.path().join("run"));
        fs::create_dir(&folder).at(&folder)?;
        self.download_bundle(result.bundle, &packed, &folder).await?;
        let path = folder.join(bundle::SCENARIO);
        let hash_of = |name: &str| {
            let in_bundle = || Hash::of_file(&folder.join(name)).ok();
            record.inputs.get(name).copied().or_else(in_bundle).map(|it| it.to_string())
        };
        Ok(RunSettings::of(&fs::read_to_string(&path).at(&path)?, hash_of))
    }

    /// Writes a stored file to `path`, and checks it.
    pub async fn download(&self, file: Hash, path: &Path) -> Result<()> {
        self.on_any_server(|server_client| async move { server_client.download(file, path).await })
            .await
    }
}

impl RunResult {
    /// Whether it has been fetched to `dir`.
    pub fn is_in(&self, dir: &Path) -> bool {
        open_if_same(dir, &self.measured.summary).is_some()
    }
}

/// Opens the run in `dir`, if it has this `summary` but for the count of copies and for how it was asked for.
fn open_if_same(dir: &Path, summary: &Summary) -> Option<Run> {
    let run = ensure_plain_folder(dir).and_then(|()| Run::open(dir)).ok()?;
    let Summary { saved, copies, asked_unix_micros, auto_seeds, .. } = run.summary;
    (run.summary == Summary { saved, copies, asked_unix_micros, auto_seeds, ..summary.clone() })
        .then_some(run)
}

/// Opens the run in `dir`, if it is intact and has this `summary`, and updates its count of copies.
fn fetched_before(dir: &Path, summary: Summary) -> Result<Run> {
    let run = open_if_same(dir, &summary).filter(|run| run.verify().is_ok());
    let exists = || Kind::Invalid.because(fabric_records::Error::Exists(dir.to_owned()));
    let mut run = run.ok_or_else(exists)?;
    if (run.summary.saved, run.summary.copies) != (summary.saved, summary.copies) {
        run.summary = Summary { saved: summary.saved, copies: summary.copies, ..run.summary };
        run.write_summary()?;
    }
    Ok(run)
}

fn is_table(name: &std::ffi::OsStr) -> bool {
    Path::new(name).extension().is_some_and(|it| it == "parquet")
}

/// A folder that cannot be listed may have one.
fn has_a_table(dir: &Path) -> bool {
    fs::read_dir(dir)
        .map_or(true, |mut all| all.any(|it| it.map_or(true, |it| is_table(&it.file_name()))))
}

/// Fails unless `dir` has every file of the `stored` folder, its summary aside.
fn check_same_files(stored: &Path, dir: &Path) -> Result<()> {
    for entry in fs::read_dir(stored).at(stored)? {
        let name = entry.at(stored)?.file_name();
        let [saved, own] = [stored, dir].map(|it| Hash::of_file(&it.join(&name)).ok());
        if name != bundle::SUMMARY && saved != own {
            let exists = fabric_records::Error::Exists(dir.to_owned());
            return Err(Kind::Invalid
                .because(format!("{exists}; its {} is not as it was saved", name.display())));
        }
    }
    Ok(())
}

/// Simulates the stored `run` again in the folder `remade`, for a fetch to `dir`.
fn make_tables(
    run: &Run,
    remade: &Path,
    dir: &Path,
    threads: usize,
    should_stop: &AtomicBool,
) -> Result<()> {
    let (Summary { build, version, scheme, seed, .. }, place) = (&run.summary, dir.display());
    let made = match build.as_deref() {
        Some(BUILD) => {
            tracing::warn!("making the tables of {place} again here, since they were not stored");
            let control = RunControl { on_progress: &|_| {}, should_stop };
            remake(run, remade, threads, &control).map(drop).map_err(|error| error.to_string())
        }
        build => Err(format!(
            "only build {} of version {version} can make them. Give that program `run {} --scheme {scheme} \
             --seed {seed} --seeds 1`",
            build.unwrap_or("(unknown)"),
            dir.join(bundle::SCENARIO).display()
        )),
    };
    made.map_err(|why| {
        Kind::MissingFile
            .because(format!("it was stored without its tables, and {place} has the rest: {why}"))
    })
}

/// Gives a run that was fetched to `dir` without its tables those of the `remade` one, and last the summary with their hashes.
fn complete(dir: &Path, remade: &Run) -> Result<()> {
    for entry in fs::read_dir(&remade.dir).at(&remade.dir)? {
        let name = entry.at(&remade.dir)?.file_name();
        if is_table(&name) {
            fabric_durable::rename(&remade.dir.join(&name), &dir.join(&name)).at(dir)?;
        }
    }
    let mut run = remade.clone();
    run.dir = dir.to_owned();
    Ok(run.write_summary()?)
}

/// Makes the contents and the names of a folder's files durable.
fn sync_files_in(dir: &Path) -> io::Result<()> {
    let files = fs::read_dir(dir)?.map(|entry| Ok(entry?.path()));
    let paths = files.chain([Ok(dir.to_owned())]).collect::<io::Result<Vec<_>>>()?;
    fabric_durable::sync_together(&paths)
}

/// A file that was uploaded can be removed before it is committed. Its sender still has it.
pub(crate) fn upload_again(error: Error) -> Error {
    if error.kind == Kind::MissingFile { Kind::Unavailable.because(error) } else { error }
}

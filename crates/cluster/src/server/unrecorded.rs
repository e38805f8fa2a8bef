//! Takes in the results of a store from before the stores had records, if its ledger lacks them.
//!
//! Such a store has each result's bundle, the inputs, and each sweep's outline, which lists the keys
//! of its runs. A bundle that gives one of those keys is that run's. Any other was saved with `save`,
//! and then its own hash is its key.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fabric_records::Run;
use fabric_study::{BatchManifest, Job, MeasuredRun};
use tokio::time::sleep;

use super::Server;
use crate::api::{FindFiles, FoundFiles, MAX_RUNS};
use crate::bundle::{self, is_plain_name};
use crate::error::{At, Kind, Result};
use crate::process::run_blocking;
use crate::store::Store;
use crate::{Hash, RunRecord, RunResult};

/// The last build whose stores had no records. A run's key depends on its build, which no file of
/// such a store names.
const LAST_BUILD_WITHOUT_RECORDS: &str = "cbf128a656fda743";
/// Only the lost ledger said whose a run was.
const OWNER: &str = "unknown";
/// Nothing says which stored file is which input of a run, so this many choices are tried.
const MAX_CHOICES_OF_INPUTS: usize = 1 << 20;
/// A silent store can make a result disputed, so servers that are started together wait for each other.
const WAIT_FOR_OTHER_STORES: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// What a store holds besides bundles.
#[derive(Default)]
struct OtherFiles {
    /// The name and the varied values that a sweep's outline gives each run.
    runs: BTreeMap<Hash, (String, String)>,
    inputs: Vec<Hash>,
}

impl Server {
    /// Does it once for each store. Even a ledger that the earlier build has used may lack some of that
    /// build's results, since nothing shows that it has not gone back.
    pub(super) async fn take_in_unrecorded_results(&self, peers: &[usize]) -> Result<()> {
        self.take_in_unnamed_bundles(peers).await?;
        let store = self.store.clone();
        run_blocking(move || {
            store.note_recorded();
            Ok(())
        })
        .await
    }

    async fn take_in_unnamed_bundles(&self, peers: &[usize]) -> Result<()> {
        let at = self.ledger.gc_revision().await?;
        let mut named = self.ledger.files_in_use().await?;
        named.extend(self.ledger.deletions().await?.into_values().flat_map(|it| it.files));
        let store = self.store.clone();
        let (bundles, others) = run_blocking(move || Ok(sort_files(&store, &named))).await?;
        let (others, in_doubt) =
            (Arc::new(others), self.may_have_been_deleted(&bundles, peers).await?);
        // Another server may have taken one in meanwhile. Every store then gets a copy, even one that had
        // deleted it, so what the stores have said of it shows nothing.
        let named_since = self.ledger.files_in_use().await?;
        for bundle in &bundles - &named_since {
            let (store, others) = (self.store.clone(), others.clone());
            let mut record = match run_blocking(move || read_bundle(&store, bundle, &others))
                .await?
            {
                Ok(record) => record,
                Err(why) => {
                    tracing::warn!("file {bundle} is kept, but not taken in as a result: {why}");
                    continue;
                }
            };
            if in_doubt.contains(&bundle) {
                record.dispute("it may have been deleted by an earlier build");
            }
            let first = self.ledger.keep_unless_present(record.clone(), at).await?;
            // Of two bundles of one run, either may have been saved with `save`, unless the ledger knew
            // the first.
            if first.files() != record.files() {
                for record in [first, record].into_iter().filter(|it| it.owner == OWNER) {
                    let Some(RunResult { bundle: key, .. }) = record.result else { continue };
                    self.ledger.keep_unless_present(RunRecord { key, ..record }, at).await?;
                }
            }
            tracing::warn!("file {bundle} is a result of an earlier build, and has been taken in");
        }
        Ok(())
    }

    /// A deletion left nothing but the copies of the servers that were away. It took a quorum, or with
    /// a team's etcd one server. So these are the `bundles` that so many stores may not have, and that
    /// one which is not new lacks. If the ledger is that build's own, its silence counts as such a store.
    /// It fails if one of the `peers`, which have just answered, does not.
    async fn may_have_been_deleted(
        &self,
        bundles: &BTreeSet<Hash>,
        peers: &[usize],
    ) -> Result<BTreeSet<Hash>> {
        let is_own_ledger = self.ledger.is_of_an_earlier_build().await?;
        let servers = self.server_clients.len();
        let max_away = if self.file.runs_etcd() { servers / 2 } else { servers - 1 };
        let (began, mut in_doubt) = (Instant::now(), BTreeSet::new());
        for bundles in Vec::from_iter(bundles.iter().copied()).chunks(MAX_RUNS) {
            let (find, mut stores) =
                (FindFiles { files: bundles.iter().copied().collect() }, Vec::new());
            for peer in self.other_indices() {
                let ask = || self.server_clients[peer].call_although_unhealthy(&find);
                let mut found = ask().await;
                while found.is_err() && is_own_ledger && began.elapsed() < WAIT_FOR_OTHER_STORES {
                    sleep(RETRY_AFTER).await;
                    found = ask().await;
                }
                match found {
                    Err(_) if !peers.contains(&peer) => {}
                    found => stores.push(found?),
                }
            }
            in_doubt.extend(bundles.iter().filter(|bundle| {
                let holders = 1 + stores.iter().filter(|it| it.files.contains(bundle)).count();
                let lacks_it = |it: &FoundFiles| !it.is_store_new && !it.files.contains(bundle);
                holders <= max_away && (is_own_ledger || stores.iter().any(lacks_it))
            }));
        }
        Ok(in_doubt)
    }

    pub(super) async fn find_files(self: Arc<Self>, find: FindFiles) -> Result<FoundFiles> {
        let (FindFiles { mut files }, store) = (find, self.store.clone());
        super::runs::check_limit("files", files.len(), MAX_RUNS)?;
        run_blocking(move || {
            files.retain(|&file| store.path(file).exists());
            Ok(FoundFiles { files, is_store_new: store.is_new })
        })
        .await
    }
}

/// Returns the bundles that are not `named`, in order, and what the other files are.
fn sort_files(store: &Store, named: &BTreeSet<Hash>) -> (BTreeSet<Hash>, OtherFiles) {
    let (bundles, rest): (BTreeSet<_>, BTreeSet<_>) =
        store.list().into_iter().partition(|&file| is_tar(&store.path(file)));
    let (bundles, mut others) = (&bundles - named, OtherFiles::default());
    for file in rest.into_iter().filter(|_| !bundles.is_empty()) {
        let reader = File::open(store.path(file)).map(BufReader::new).ok();
        let outline = reader.and_then(|it| serde_json::from_reader::<_, BatchManifest>(it).ok());
        let Some(outline) = outline.filter(|_| store.is_intact(file)) else {
            others.inputs.push(file);
            continue;
        };
        for job in &outline.jobs {
            let set = outline.varied.iter().zip(&job.values).filter(|(_, value)| !value.is_empty());
            let varied = Vec::from_iter(set.map(|(key, value)| format!("{key}={value}")));
            others.runs.insert(job.key.into(), (outline.name.clone(), varied.join(" ")));
        }
    }
    (bundles, others)
}

fn is_tar(path: &Path) -> bool {
    let mut header = [0; 262];
    File::open(path).and_then(|mut file| file.read_exact(&mut header)).is_ok()
        && header.ends_with(b"ustar")
}

/// Makes a bundle's record, or says why it gets none. It fails if the disk has no room to unpack it.
fn read_bundle(
    store: &Store,
    bundle: Hash,
    others: &OtherFiles,
) -> Result<Result<RunRecord, String>> {
    if !store.is_intact(bundle) {
        return Ok(Err("it is damaged".into()));
    }
    let dir = store.scratch_folder()?;
    let unpacked = bundle::unpack(&store.path(bundle), dir.path());
    match unpacked.and_then(|()| record_of(store, bundle, dir.path(), others)) {
        Err(error) if error.kind == Kind::DiskFull => Err(error),
        record => Ok(record.map_err(|error| error.message)),
    }
}

fn record_of(store: &Store, bundle: Hash, dir: &Path, others: &OtherFiles) -> Result<RunRecord> {
    let run = Run::open(dir)?;
    if run.has_hashes() {
        return Err(Kind::Invalid.because("it is an upload that was never committed"));
    }
    let summary = &run.summary;
    let mut record =
        RunRecord::new(bundle, &summary.scenario, &summary.scheme, summary.seed, OWNER);
    let scenario = fs::read_to_string(run.scenario()).at(dir)?;
    let is_apart =
        |name: &&str| name.starts_with("input-") && is_plain_name(name) && !dir.join(name).exists();
    let lines = scenario.lines().filter(|line| !line.starts_with("name = "));
    let apart = BTreeSet::from_iter(lines.flat_map(|line| line.split('"')).filter(is_apart));
    if let Some((key, inputs)) = others.identify(&record, &scenario, &apart) {
        (record.name, record.varied) = others.runs[&key].clone();
        for (name, &file) in &inputs {
            fs::copy(store.path(file), dir.join(name)).at(dir)?;
        }
        (record.key, record.inputs) = (key, inputs);
    } else if !apart.is_empty() {
        return Err(Kind::Invalid.because("its input files cannot be found"));
    }
    let measured = MeasuredRun::of(&run).map_err(|error| Kind::Invalid.because(error))?;
    let (result, figures) = RunResult::for_ledger(bundle, measured);
    super::runs::check_result(&result)?;
    if let Some(figures) = figures {
        let path = store.path(Hash::of(&figures));
        fabric_durable::write(&path, &figures).at(&path)?;
    }
    let written = fs::metadata(store.path(bundle)).and_then(|it| it.modified()).at(dir)?;
    record.submitted = written.try_into().unwrap_or(record.submitted);
    record.keep(result);
    Ok(record)
}

impl OtherFiles {
    /// Finds the files, one for each of `names`, with which `run` has a key that an outline lists.
    fn identify(
        &self,
        run: &RunRecord,
        scenario: &str,
        names: &BTreeSet<&str>,
    ) -> Option<(Hash, BTreeMap<String, Hash>)> {
        let count = self.inputs.len();
        let choices = count.saturating_pow(names.len().try_into().ok()?);
        (0..choices.min(MAX_CHOICES_OF_INPUTS)).find_map(|mut choice| {
            let mut inputs = BTreeMap::new();
            for &name in names {
                inputs.insert(name.to_owned(), self.inputs[choice % count]);
                choice /= count;
            }
            let files = inputs.iter().map(|(name, &file)| (name.as_str(), file.into()));
            let build = LAST_BUILD_WITHOUT_RECORDS;
            let key = Job::key_of(build, &run.scheme, run.seed, scenario, files).into();
            self.runs.contains_key(&key).then_some((key, inputs))
        })
    }
}

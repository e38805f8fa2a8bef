//! Makes records from the files of a store of version 0, for the results that no ledger names.
//!
//! Such a store has each result's bundle, the inputs, and each sweep's outline, which lists the keys
//! of its runs. A bundle that gives one of those keys is that run's. Any other was saved with `save`,
//! and then its own hash is its key.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::Path;

use fabric_records::Run;
use fabric_study::{BatchManifest, Job, JobEntry, MeasuredRun};

use crate::bundle::{self, is_plain_name};
use crate::error::{At, Kind, Result};
use crate::store::Store;
use crate::{Hash, RunRecord, RunResult};

/// The last build whose stores had no records. A run's key depends on its build, which no file of
/// such a store names.
const LAST_BUILD_WITHOUT_RECORDS: &str = "cbf128a656fda743";
/// Only the lost ledger said whose a run was.
pub(crate) const OWNER: &str = "unknown";
/// Nothing says which stored file is which input of a run, so this many choices are tried.
const MAX_CHOICES_OF_INPUTS: usize = 1 << 20;

/// What a store holds besides bundles.
#[derive(Default)]
pub(crate) struct OtherFiles {
    /// The name and the varied values that a sweep's outline gives each run.
    runs: BTreeMap<Hash, (String, String)>,
    inputs: Vec<Hash>,
}

/// Returns the bundles that are not `named`, in order, and what the other files are.
pub(crate) fn sort_files(store: &Store, named: &BTreeSet<Hash>) -> (BTreeSet<Hash>, OtherFiles) {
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
            others.runs.insert(job.key.into(), (outline.name.clone(), varied(&outline, job)));
        }
    }
    (bundles, others)
}

pub(super) fn varied(outline: &BatchManifest, job: &JobEntry) -> String {
    let set = outline.varied.iter().zip(&job.values).filter(|(_, value)| !value.is_empty());
    Vec::from_iter(set.map(|(key, value)| format!("{key}={value}"))).join(" ")
}

pub(crate) fn is_tar(path: &Path) -> bool {
    let mut header = [0; 262];
    File::open(path).and_then(|mut file| file.read_exact(&mut header)).is_ok()
        && header.ends_with(b"ustar")
}

/// Makes a bundle's record, or says why it gets none. It fails if the disk has no room to unpack it.
pub(crate) fn read(
    store: &Store,
    bundle: Hash,
    others: &OtherFiles,
) -> Result<Result<RunRecord, String>> {
    if !store.is_intact(bundle) {
        return Ok(Err("it is damaged".into()));
    }
    let dir = store.scratch_folder()?;
    let unpacked = bundle::unpack(&store.path(bundle), dir.path());
    match unpacked.and_then(|_| record_of(store, bundle, dir.path(), others)) {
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
    if !measured.is_result() || !is_plain_name(&record.scheme) {
        return Err(Kind::Invalid.because("it is not a result"));
    }
    let (result, figures) = RunResult::new(bundle, measured).for_ledger();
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

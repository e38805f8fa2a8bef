//! Sending a batch to a cluster, with each of its files and long scenarios once.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use fabric_study::{BUILD, Batch, BatchManifest, JobEntry};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::{Client, upload_again};
use crate::api::{
    JobOptions, JobSpec, MAX_REQUEST_BYTES, MAX_SETTINGS_BYTES, MAX_VARIED_CHARS, OpenSweep,
    RequestId, SharedScenario, Submit, Sweep,
};
use crate::delta::Base;
use crate::error::{Kind, Result};
use crate::{Hash, bundle};

const JOBS_IN_A_REQUEST: usize = 200;
const REQUESTS_AT_ONCE: usize = 4;
/// A comparison with more runs than this takes its turns as a sweep does.
const MAX_INTERACTIVE_RUNS: usize = 64;
/// A job holds at most this much of its scenario. The rest is in a file that jobs share.
const MAX_OWN_TEXT_BYTES: usize = 32 << 10;
/// A scenario is compared with this many of the latest shared texts, before it becomes one itself.
const BASES_TRIED: usize = 8;

/// A batch as a cluster takes it.
pub(super) struct Submission<'a> {
    pub id: Hash,
    pub outline: BatchManifest,
    /// One for each different key, in order.
    pub jobs: Vec<(Hash, JobSpec)>,
    /// The contents of the files that the jobs need.
    pub files: BTreeMap<Hash, &'a [u8]>,
}

impl<'a> Submission<'a> {
    pub fn of(batch: &'a Batch, id: Hash, job_options: JobOptions) -> Self {
        let (outline, mut seen, mut bases) = (batch.manifest(), HashSet::new(), Vec::new());
        let (mut jobs, mut files) = (Vec::new(), BTreeMap::new());
        for ((job, values), entry) in batch.jobs.iter().zip(&outline.jobs) {
            if !seen.insert(entry.key) {
                continue;
            }
            let varied = batch.describe(values).chars().take(MAX_VARIED_CHARS).collect();
            let mut spec = JobSpec { varied, job_options, ..job.into() };
            if job.scenario.len() > MAX_OWN_TEXT_BYTES {
                let shared = share(&job.scenario, &mut bases);
                files.entry(shared.base).or_insert(job.scenario.as_bytes());
                (spec.scenario, spec.shared) = (String::new(), Some(shared));
            }
            files.extend(job.files.values().map(|it| (Hash::from(it.hash()), it.contents())));
            jobs.push((entry.key.into(), spec));
        }
        Self { id, outline, jobs, files }
    }

    /// A batch that has the workers measure these of its runs again, given the bundle of each. Its
    /// jobs are in the same order.
    pub fn to_measure_again(&self, bundles: &BTreeMap<Hash, Hash>) -> Result<Self> {
        let (specs, mut jobs) =
            (BTreeMap::from_iter(self.jobs.iter().map(|it| (it.0, &it.1))), Vec::new());
        for (run, &bundle) in bundles {
            let mut job = specs[run].clone();
            job.inputs.insert(bundle::to_measure_again(), bundle);
            job.job_options = JobOptions { is_metrics_only: true, ..JobOptions::default() };
            let whole =
                job.shared.as_ref().map(|it| it.delta.apply(self.files[&it.base])).transpose()?;
            jobs.push((job.key_with(whole.as_ref().unwrap_or(&job.scenario)), job));
        }
        let entries = jobs.iter().map(|(key, JobSpec { label, seed, .. })| JobEntry {
            key: (*key).into(),
            label: label.clone(),
            seed: *seed,
            values: Vec::new(),
        });
        let (name, varied) = ("measuring again".to_owned(), Vec::new());
        let outline =
            BatchManifest { name, varied, jobs: entries.collect(), has_auto_seeds: false };
        let id = Hash::of(&json(&outline));
        Ok(Self { id, outline, jobs, files: self.files.clone() })
    }
}

/// Gives a `scenario` as its differences from one of `bases`, to which it is added if none is near.
fn share<'a>(scenario: &'a str, bases: &mut Vec<(Hash, Base<'a>)>) -> SharedScenario {
    let against = |(file, base): &(Hash, Base<'_>)| SharedScenario {
        base: *file,
        delta: base.delta_to(scenario),
    };
    let mut tries = bases.iter().rev().take(BASES_TRIED).map(against);
    let near = tries.find(|shared| json(shared).len() <= MAX_OWN_TEXT_BYTES);
    near.unwrap_or_else(|| {
        against(bases.push_mut((Hash::of(scenario.as_bytes()), Base::new(scenario))))
    })
}

fn json(value: &impl serde::Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it is plain data")
}

impl Client {
    /// Returns how many of the runs had a result already.
    pub(super) async fn submit(&self, submission: &Submission<'_>, owner: &str) -> Result<usize> {
        let Submission { id, outline, jobs, files } = submission;
        let (name, outline) = (outline.name.clone(), &json(outline));
        let sweep = Sweep {
            id: *id,
            name,
            owner: owner.to_owned(),
            submitted: jiff::Timestamp::now(),
            runs: jobs.len(),
            outline: Hash::of(outline),
            is_cancelled: false,
            is_interactive: self.is_interactive
                && self.job_options.followers == 0
                && jobs.len() <= MAX_INTERACTIVE_RUNS,
            settings: self.settings[..self.settings.floor_char_boundary(MAX_SETTINGS_BYTES)]
                .to_owned(),
        };
        let lengths = jobs.iter().map(|(_, job)| json(job).len());
        let longest = lengths.max().unwrap_or(1);
        let size = (MAX_REQUEST_BYTES / 4 / longest).clamp(1, JOBS_IN_A_REQUEST);
        let mut requests = jobs.chunks(size).map(|jobs| self.submit_part(jobs, files));
        // The first goes alone, so that the inputs that all share are sent once.
        let mut parts = Vec::new();
        if let Some(first) = requests.next() {
            parts.push(first.await?);
        }
        let rest: Vec<_> = stream::iter(requests).buffered(REQUESTS_AT_ONCE).try_collect().await?;
        parts.extend(rest);

        let open = &OpenSweep { build: BUILD.into(), sweep, parts, request: RequestId::default() };
        let opened = self.on_any_server(|server_client| async move {
            server_client.upload(open.sweep.outline, outline.clone().into()).await?;
            server_client.call(open).await
        });
        match opened.await {
            Err(error) if error.kind == Kind::MissingFile => Err(Kind::NotFound.because(error)),
            opened => Ok(opened?.reused),
        }
    }

    /// The jobs' `files` are sent only if the cluster lacks one.
    async fn submit_part(
        &self,
        jobs: &[(Hash, JobSpec)],
        files: &BTreeMap<Hash, &[u8]>,
    ) -> Result<Hash> {
        let jobs = Vec::from_iter(jobs.iter().map(|(_, job)| job.clone()));
        let needed =
            &BTreeSet::from_iter(jobs.iter().flat_map(|it| it.stored_files().into_values()));
        let submit = &Submit { build: BUILD.into(), jobs };
        self.on_any_server(|server_client| async move {
            match server_client.call(submit).await {
                Err(error) if error.kind == Kind::MissingFile => {}
                answer => return answer,
            }
            for (&hash, contents) in files.iter().filter(|(hash, _)| needed.contains(hash)) {
                server_client.upload(hash, contents.to_vec().into()).await?;
            }
            server_client.call(submit).await.map_err(upload_again)
        })
        .await
    }
}

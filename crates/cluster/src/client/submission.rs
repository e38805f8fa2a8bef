//! Sending a batch to a cluster, with each of its files and long scenarios once.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, Instant};

use axum::body::Bytes;
use fabric_study::{BUILD, Batch, BatchManifest, JobEntry, ScenarioText};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::{Client, upload_again};
use crate::api::{
    JobOptions, JobSpec, MAX_REQUEST_BYTES, MAX_SETTINGS_BYTES, MAX_VARIED_CHARS, OpenSweep,
    RequestId, Scenarios, SharedScenario, Submit, Sweep,
};
use crate::delta::Base;
use crate::error::{Kind, Result};
use crate::{Hash, bundle};

const JOBS_IN_A_REQUEST: usize = 200;
const REQUESTS_AT_ONCE: usize = 16;
/// A batch of this many runs takes seconds to prepare.
const MANY_RUNS: usize = 50_000;
const TELL_PROGRESS_EVERY: Duration = Duration::from_secs(3);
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
    jobs: Jobs<'a>,
    /// The contents of the files that the jobs need.
    files: BTreeMap<Hash, &'a [u8]>,
}

/// One for each different key, in order.
enum Jobs<'a> {
    /// A large batch would not fit in memory as requests, so those are made as they are sent.
    Of(&'a Batch, JobOptions, Vec<(usize, Option<Box<SharedScenario>>)>),
    Made(Vec<JobSpec>),
}

impl Jobs<'_> {
    fn len(&self) -> usize {
        match self {
            Self::Of(.., jobs) => jobs.len(),
            Self::Made(jobs) => jobs.len(),
        }
    }

    /// A job, and its position in the outline.
    fn get(&self, index: usize) -> (usize, JobSpec) {
        let (batch, job_options, (position, shared)) = match self {
            Self::Of(batch, job_options, jobs) => (batch, *job_options, &jobs[index]),
            Self::Made(jobs) => return (index, jobs[index].clone()),
        };
        let (job, values) = &batch.jobs[*position];
        let varied = batch.describe(values).chars().take(MAX_VARIED_CHARS).collect();
        let mut spec = JobSpec { varied, job_options, ..job.into() };
        if let Some(shared) = shared {
            (spec.scenario, spec.shared) = (String::new(), Some(*shared.clone()));
        }
        (*position, spec)
    }

    /// Cuts them into parts that fit in a request.
    fn parts(&self) -> impl Iterator<Item = Submit> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let mut count = JOBS_IN_A_REQUEST.min(self.len() - next);
            while count > 0 {
                let mut jobs = Vec::from_iter((next..next + count).map(|index| self.get(index).1));
                let scenarios = Some(Scenarios::take_from(&mut jobs));
                let submit = Submit { build: BUILD.into(), jobs, scenarios };
                if count == 1 || json(&submit).len() <= MAX_REQUEST_BYTES / 4 {
                    next += count;
                    return Some(submit);
                }
                count /= 2;
            }
            None
        })
    }
}

impl<'a> Submission<'a> {
    pub fn of(batch: &'a Batch, job_options: JobOptions) -> Self {
        if batch.jobs.len() >= MANY_RUNS {
            tracing::warn!("preparing {} runs for the cluster", batch.jobs.len());
        }
        let (outline, mut seen, mut bases) = (batch.manifest(), HashSet::new(), Vec::new());
        let (mut jobs, mut files) = (Vec::new(), BTreeMap::new());
        for (position, ((job, _), entry)) in batch.jobs.iter().zip(&outline.jobs).enumerate() {
            if !seen.insert(entry.key) {
                continue;
            }
            let shared = (job.scenario.text().len() > MAX_OWN_TEXT_BYTES).then(|| {
                let shared = share(&job.scenario, &mut bases);
                files.entry(shared.base).or_insert_with(|| job.scenario.as_bytes());
                shared.into()
            });
            files.extend(job.files.values().map(|it| (Hash::from(it.hash()), it.contents())));
            jobs.push((position, shared));
        }
        let id = outline.id(!job_options.is_metrics_only).into();
        Self { id, outline, jobs: Jobs::Of(batch, job_options, jobs), files }
    }

    /// A batch that has the workers measure these of its runs again, given the bundle of each. Its
    /// jobs are in the same order.
    pub fn to_measure_again(&self, bundles: &BTreeMap<Hash, Hash>) -> Result<Self> {
        let specs = (0..self.jobs.len()).map(|index| self.jobs.get(index));
        let specs = specs.map(|(position, job)| (Hash::from(self.outline.jobs[position].key), job));
        let specs = BTreeMap::from_iter(specs.filter(|(run, _)| bundles.contains_key(run)));
        let mut jobs = Vec::new();
        for (run, mut job) in specs {
            job.inputs.insert(bundle::to_measure_again(), bundles[&run]);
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
        let jobs = Jobs::Made(jobs.into_iter().map(|(_, job)| job).collect());
        Ok(Self { id, outline, jobs, files: self.files.clone() })
    }
}

/// Gives a `scenario` as its differences from one of `bases`, to which it is added if none is near.
fn share<'a>(scenario: &'a ScenarioText, bases: &mut Vec<(Hash, Base<'a>)>) -> SharedScenario {
    let text = scenario.text();
    let against = |(file, base): &(Hash, Base<'_>)| SharedScenario {
        base: *file,
        delta: base.delta_to(&text),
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
        let (name, outline) = (outline.name.clone(), &Bytes::from(json(outline)));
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
        let (sent, next_word) = (Cell::new(0), Cell::new(Instant::now() + TELL_PROGRESS_EVERY));
        let mut requests = jobs.parts().map(|part| async {
            let (count, name) = (part.jobs.len(), self.submit_part(part, files).await?);
            sent.set(sent.get() + count);
            if next_word.get() <= Instant::now() {
                next_word.set(Instant::now() + TELL_PROGRESS_EVERY);
                tracing::warn!("sent {} of {} runs to the cluster", sent.get(), jobs.len());
            }
            Ok::<_, crate::Error>(name)
        });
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
    async fn submit_part(&self, submit: Submit, files: &BTreeMap<Hash, &[u8]>) -> Result<Hash> {
        let inputs = submit.jobs.iter().flat_map(|it| it.stored_files().into_values());
        let (needed, submit) = (&BTreeSet::from_iter(inputs), &submit);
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

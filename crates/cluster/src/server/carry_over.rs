//! Moves the sweeps that another build has left unfinished to this one.
//!
//! A run's key has its build in it, and builds may give other results. So such a sweep is submitted
//! again whole, under its own id, and none of its rows is from the earlier build. Only here does a server read
//! a scenario. See journal 1703.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use fabric_study::{BUILD, BatchManifest, InputFile, Job};
use tokio::time::sleep;

use super::{Server, lock};
use crate::Hash;
use crate::api::{JobSpec, OpenSweep, RequestId, Submit};
use crate::catalog::{AsOf, Submission};
use crate::delta::Base;
use crate::error::{Kind, Result};
use crate::process::run_blocking;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Every server reads a job's files at the same time, so none may run out of memory for that.
const MAX_INPUT_BYTES: usize = 256 << 20;

impl Server {
    pub(super) async fn carry_over_sweeps(self: &Arc<Self>) {
        let mut settled = BTreeSet::new();
        loop {
            sleep(POLL_INTERVAL).await;
            let sweeps = self.mirror().queue.sweeps();
            for sweep in sweeps {
                let submission = self.replica().catalog.sweep(sweep).map(|it| it.id);
                if self.check_health().is_err() || settled.contains(&submission) {
                    continue;
                }
                if let Err(error) = self.carry_over(sweep).await {
                    tracing::warn!("cannot move sweep {} to this build: {error}", sweep.short());
                    let partners = self.replica().partners(self.uptime()).count();
                    if error.kind.is_transient() || partners < self.other_indices().count() {
                        continue;
                    }
                    lock(&self.jobs).stranded.insert(sweep);
                }
                settled.insert(submission);
            }
        }
    }

    /// Does nothing to a sweep of this build. Every server makes the same request, so it counts once.
    async fn carry_over(self: &Arc<Self>, sweep: Hash) -> Result<()> {
        self.read().await?;
        let (submission, as_of) = {
            let catalog = &self.replica().catalog;
            (catalog.sweep(sweep).cloned(), AsOf(Some(catalog.time())))
        };
        let submission = submission.filter(|it| !it.sweep.is_cancelled);
        let Some(Submission { mut sweep, id, mut parts, .. }) = submission else { return Ok(()) };
        let mut new_keys = HashMap::new();
        for part in &mut parts {
            let stored = self.jobs_in(*part).await?;
            if stored.build == BUILD {
                return Ok(());
            }
            let mut jobs = Vec::from_iter((0..).map_while(|index| stored.get(index)));
            for jobs in jobs.chunk_by_mut(|one, next| one.stored_files() == next.stored_files()) {
                self.resolve_again(jobs).await?;
            }
            let new =
                self.clone().submit(Submit { build: BUILD.into(), jobs, scenarios: None }).await?;
            let (catalog, old) = (&self.replica().catalog, std::mem::replace(part, new));
            new_keys.extend(catalog.runs_in(&[old]).zip(catalog.runs_in(&[new])));
        }
        let unreadable = || Kind::Invalid.because("its jobs cannot be read");
        let outline = serde_json::from_slice(&self.read_file(sweep.outline).await?);
        let mut outline: BatchManifest = outline.map_err(|_| unreadable())?;
        for job in &mut outline.jobs {
            job.key = (*new_keys.get(&job.key.into()).ok_or_else(unreadable)?).into();
        }
        let outline = serde_json::to_vec(&outline).expect("it is plain data");
        sweep.outline = self.store_file(outline).await?;
        tracing::info!("sweep {} is submitted again for this build", sweep.id.short());
        let request = RequestId::of(&(id, BUILD));
        let open = OpenSweep { build: BUILD.into(), sweep, parts, request };
        self.clone().open_sweep(open, as_of).await.map(drop)
    }

    /// Gives `jobs`, which have the same files, the scenarios that this build's command would have sent. They then
    /// have this build's corrections, and the keys of that command's runs.
    async fn resolve_again(&self, jobs: &mut [JobSpec]) -> Result<()> {
        let (mut files, mut room) = (BTreeMap::new(), MAX_INPUT_BYTES);
        for (name, &file) in &jobs[0].inputs {
            let contents = self.read_file(file).await?;
            let problem =
                "its input files are too large for a server to read, so repeat its command";
            room = room.checked_sub(contents.len()).ok_or(Kind::TooLarge.because(problem))?;
            files.insert(name.clone(), InputFile::new(contents.into()));
        }
        let base = match &jobs[0].shared {
            Some(shared) => self.read_file(shared.base).await?,
            None => Vec::new(),
        };
        let specs = jobs.to_vec();
        jobs.clone_from_slice(&run_blocking(move || resolved_again(specs, &base, &files)).await?);
        Ok(())
    }
}

/// A scenario may be large, so this holds one at a time, and loads each once for all its seeds.
fn resolved_again(
    mut specs: Vec<JobSpec>,
    base: &[u8],
    files: &BTreeMap<String, InputFile>,
) -> Result<Vec<JobSpec>> {
    let whole = |spec: &JobSpec| -> Result<Job> {
        let shared = spec.shared.as_ref().map(|it| it.delta.apply(base)).transpose()?;
        let scenario = shared.unwrap_or_else(|| spec.scenario.clone()).into();
        Ok(Job { label: spec.label.clone(), seed: spec.seed, scenario, files: files.clone() })
    };
    let mut alike = HashMap::<_, Vec<&mut JobSpec>>::new();
    for spec in &mut specs {
        alike.entry(whole(spec)?.key_without_seed()).or_default().push(spec);
    }
    let base = String::from_utf8_lossy(base);
    let base = Base::new(&base);
    for group in alike.into_values() {
        let (job, seeds) = (whole(group[0])?, Vec::from_iter(group.iter().map(|it| it.seed)));
        let mut group = group.into_iter();
        job.carry_over(&seeds, |text| {
            let spec = group.next().expect("each seed is that of a job");
            match &mut spec.shared {
                Some(shared) => shared.delta = base.delta_to(text),
                None => spec.scenario = text.into(),
            }
        });
    }
    Ok(specs)
}

#[cfg(test)]
mod tests {
    use fabric_study::JobFactory;

    use super::*;
    use crate::api::SharedScenario;

    fn jobs(buffer: &str) -> Vec<Job> {
        let text = format!(
            "topology = {{ kind = 'star', hosts = 4 }}\nswitch.buffer = '{buffer}'\n\
             training = [{{ ranks = 4, bytes = '1MiB' }}]"
        );
        let job = Job { label: "hpcc".into(), seed: 1, scenario: text.into(), files: [].into() };
        JobFactory::default().jobs(&job.load().unwrap(), "hpcc", 8..13)
    }

    #[test]
    fn the_seeds_of_one_scenario_are_loaded_together_and_each_gets_the_text_of_its_command() {
        let jobs = [jobs("16MB"), jobs("32MB")].concat();
        let keys = Vec::from_iter(jobs.iter().map(Job::key_without_seed));
        assert_eq!(keys, [[keys[0]; 5], [keys[5]; 5]].concat());
        assert_ne!(keys[0], keys[5]);

        // An earlier release lacks this key.
        let earlier = |job: &Job| {
            let lines = job.scenario.split_inclusive('\n');
            String::from_iter(lines.filter(|it| !it.contains("tuner_rules")))
        };
        let text = earlier(&jobs[0]);
        assert_ne!(text, *jobs[0].scenario);
        let spec = |job: &Job| JobSpec {
            label: job.label.clone(),
            seed: job.seed,
            shared: Some(SharedScenario {
                base: Hash::of(text.as_bytes()),
                delta: Base::new(&text).delta_to(&earlier(job)),
            }),
            scenario: String::new(),
            inputs: [].into(),
            varied: String::new(),
            job_options: Default::default(),
        };
        let specs = jobs.iter().map(spec).collect();
        let specs = resolved_again(specs, text.as_bytes(), &BTreeMap::new()).unwrap();
        for (spec, job) in specs.into_iter().zip(&jobs) {
            assert_eq!(spec.shared.unwrap().delta.apply(text.as_bytes()).unwrap(), *job.scenario);
        }
    }
}

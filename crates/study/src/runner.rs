//! What sweeps and searches ask of a machine or a cluster.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::outcome::Outcome;
use crate::{BatchControl, Error, Job, Key};

/// The keys of this many jobs take long enough to be worth several threads.
const MANY_JOBS: usize = 10_000;

/// Somewhere that runs jobs and remembers their results.
pub trait Runner {
    /// Runs those of the jobs that have no result yet, and waits for them. It gives an outcome for
    /// each job, in order. Several jobs may have the same key.
    ///
    /// A runner that outlives this process goes on without it, even after `should_stop`. Running
    /// the same batch again, which has the same [id](Self::id_of), then attaches to it.
    fn run(&self, batch: &Batch, control: &BatchControl<'_>) -> Result<Vec<Outcome>, Error>;

    /// The id by which it knows a batch.
    fn id_of(&self, batch: &Batch) -> Key {
        batch.id()
    }

    /// Ends whatever of a batch would go on without this process. Results so far are kept.
    fn cancel(&self, batch: Key) -> Result<(), Error>;
}

/// Jobs that are asked for together.
#[derive(Debug, Clone, Default)]
pub struct Batch {
    /// What listings call it.
    pub name: String,
    /// The keys that differ between its jobs, such as `switch.buffer`.
    pub varied: Vec<String>,
    /// Each job, with its values for those keys. A key that it does not set has an empty one.
    pub jobs: Vec<(Job, Vec<String>)>,
    /// Whether it is a round of `--seeds auto`, whose verdict has wider intervals.
    pub has_auto_seeds: bool,
}

/// A batch without its scenarios: what it takes to lay out its table, on any machine.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BatchManifest {
    /// The batch's name.
    pub name: String,
    /// The keys that differ between its jobs.
    pub varied: Vec<String>,
    /// Its jobs, in order.
    pub jobs: Vec<JobEntry>,
    /// See [`Batch::has_auto_seeds`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_auto_seeds: bool,
}

/// One job of an [`BatchManifest`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct JobEntry {
    /// Its key.
    pub key: Key,
    /// The scheme's label.
    pub label: String,
    /// The seed.
    pub seed: u64,
    /// Its value for each varied key.
    pub values: Vec<String>,
}

impl Batch {
    /// Leaves out the scenarios and their files.
    pub fn manifest(&self) -> BatchManifest {
        let jobs = self.jobs.iter().zip(self.keys()).map(|((job, values), key)| JobEntry {
            key,
            label: job.label.clone(),
            seed: job.seed,
            values: values.clone(),
        });
        BatchManifest {
            name: self.name.clone(),
            varied: self.varied.clone(),
            jobs: jobs.collect(),
            has_auto_seeds: self.has_auto_seeds,
        }
    }

    /// One job's values, as in `switch.buffer=8MB nic.qps=2`.
    pub fn describe(&self, values: &[String]) -> String {
        let set = self.varied.iter().zip(values).filter(|(_, value)| !value.is_empty());
        Vec::from_iter(set.map(|(key, value)| format!("{key}={value}"))).join(" ")
    }

    /// The same for the same name, jobs, build and way of choosing seeds.
    pub fn id(&self) -> Key {
        id_of(&self.name, self.keys().into_iter(), self.has_auto_seeds)
    }

    /// Its id on a cluster that is asked for the figures alone. That request ends at another time than
    /// one for the tables, so the two are separate sweeps that share their runs.
    pub fn id_without_tables(&self) -> Key {
        without_tables(self.id())
    }

    fn keys(&self) -> Vec<Key> {
        let key = |(job, _): &(Job, _)| job.key();
        if self.jobs.len() < MANY_JOBS {
            return self.jobs.iter().map(key).collect();
        }
        self.jobs.par_iter().map(key).collect()
    }
}

impl BatchManifest {
    /// Its batch's [`Batch::id`], or else [`Batch::id_without_tables`].
    pub fn id(&self, has_tables: bool) -> Key {
        let id = id_of(&self.name, self.jobs.iter().map(|job| job.key), self.has_auto_seeds);
        if has_tables { id } else { without_tables(id) }
    }
}

fn id_of(name: &str, keys: impl Iterator<Item = Key>, has_auto_seeds: bool) -> Key {
    let mut hasher = blake3::Hasher::new();
    hasher.update(blake3::hash(name.as_bytes()).as_bytes());
    keys.for_each(|key| _ = hasher.update(key.as_bytes()));
    if has_auto_seeds {
        hasher.update(b"automatic seeds");
    }
    hasher.finalize()
}

fn without_tables(id: Key) -> Key {
    blake3::keyed_hash(id.as_bytes(), b"without tables")
}

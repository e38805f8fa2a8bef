//! What rows need that their records do not hold: the names of tags, and the ideal times of messages.

use std::sync::{Arc, Mutex};

use fabric_model::Experiment;
use fabric_model::ids::{NodeId, TagId};
use fabric_model::topology::Paths;
use fabric_model::units::Bytes;
use fabric_records::Via;
use rustc_hash::FxHashMap;

/// A cache of ideal times is emptied when it has this many, because random sizes never repeat.
const MAX_IDEAL_TIMES: usize = 1 << 16;

/// Lends a [`Lookup`] to each task.
pub(super) struct Lookups<'a> {
    pub experiment: &'a Experiment,
    paths: Paths<'a>,
    spare: Mutex<Vec<Cache>>,
}

/// What one thread has looked up. Threads would contend for the reference counts of shared names.
#[derive(Default)]
pub(super) struct Cache {
    tags: FxHashMap<u32, Arc<str>>,
    ideal_times: FxHashMap<(NodeId, NodeId, u64), (Via, u64)>,
}

pub(super) struct Lookup<'a> {
    pub experiment: &'a Experiment,
    paths: &'a Paths<'a>,
    cache: &'a mut Cache,
}

impl<'a> Lookups<'a> {
    pub fn new(experiment: &'a Experiment) -> Self {
        Self { experiment, paths: Paths::new(&experiment.fabric.topology), spare: Mutex::default() }
    }

    /// Does a `task` with whichever cache is free.
    pub fn lend<T>(&self, task: impl FnOnce(&mut Lookup<'_>) -> T) -> T {
        let spare = || self.spare.lock().expect("nothing panics with this lock");
        let mut cache = spare().pop().unwrap_or_default();
        let result = task(&mut self.with(&mut cache));
        spare().push(cache);
        result
    }

    /// Returns a lookup that uses the caller's own `cache`.
    pub fn with<'c>(&'c self, cache: &'c mut Cache) -> Lookup<'c> {
        Lookup { experiment: self.experiment, paths: &self.paths, cache }
    }
}

impl Lookup<'_> {
    #[inline]
    pub fn tag(&mut self, tag: TagId) -> Arc<str> {
        let name = || self.experiment.tags.get(tag.0 as usize).map_or("", String::as_str).into();
        self.cache.tags.entry(tag.0).or_insert_with(name).clone()
    }

    /// Returns which way a message goes, and how many nanoseconds it takes alone on an empty fabric.
    #[inline]
    pub fn ideal(&mut self, src: NodeId, dst: NodeId, bytes: Bytes) -> (Via, u64) {
        match self.cache.ideal_times.get(&(src, dst, bytes.0)) {
            Some(&known) => known,
            None => self.compute_ideal(src, dst, bytes),
        }
    }

    fn compute_ideal(&mut self, src: NodeId, dst: NodeId, bytes: Bytes) -> (Via, u64) {
        let (fabric, known) = (&self.experiment.fabric, &mut self.cache.ideal_times);
        let topology = &fabric.topology;
        let (via, time) = match topology.scale_up().filter(|_| topology.share_domain(src, dst)) {
            Some(scale_up) => (Via::ScaleUp, scale_up.ideal_completion_time(bytes)),
            None => {
                (Via::Network, fabric.latency().ideal_time_between(self.paths, (src, dst), bytes))
            }
        };
        if known.len() >= MAX_IDEAL_TIMES {
            known.clear();
        }
        known.insert((src, dst, bytes.0), (via, time.as_nanos()));
        (via, time.as_nanos())
    }
}

//! What the workers have said of each run's pace, and what the runs that have ended say about that. It does no I/O.
//!
//! A worker times its cores on a small trial, which does not see slow memory or a busy neighbour. Those make a run
//! seem to need more work. So a worker is taken to be slow if its run needs more than the other seeds of that scheme.

use std::collections::{HashMap, HashSet, VecDeque};

use crate::api::{RunPace, WorkerPace};
use crate::{Hash, WorkerId};

/// The usual work of a kind of run is the median of at least and at most so many of the last that have ended.
const MIN_PEERS: usize = 8;
const MAX_PEERS: usize = 64;

#[derive(Default)]
pub(super) struct Paces {
    /// The last that was heard of each pending run. It outlasts the attempt, for the sake of the next.
    by_run: HashMap<Hash, RunPace>,
    /// Those of them that have had several attempts. Their work says nothing about any one worker.
    moved: HashSet<Hash>,
    /// By [`RunPace::kind`].
    peers: HashMap<u64, Peers>,
    /// What the last run of each worker that could be compared has shown.
    slowdowns: HashMap<WorkerId, f64>,
}

#[derive(Default)]
struct Peers {
    works: VecDeque<f64>,
    usual_work: Option<f64>,
}

impl Paces {
    pub fn note(&mut self, worker: &WorkerPace) {
        for &pace in &worker.runs {
            let (run, last) = (pace.attempt.run, self.by_run.get(&pace.attempt.run));
            self.moved.extend(last.is_some_and(|it| it.attempt != pace.attempt).then_some(run));
            // A new attempt has no estimate of its own at first.
            let work_left = pace.work_left.or(last.and_then(|it| it.work_left));
            self.by_run.insert(run, RunPace { work_left, ..pace });
            let usual = self.peers.get(&pace.kind).and_then(|it| it.usual_work);
            if let Some((own, usual)) = whole_work(&pace).zip(usual)
                && !self.moved.contains(&run)
            {
                self.slowdowns.insert(pace.attempt.worker, (own / usual).max(1.0));
            }
        }
    }

    /// Learns from the runs that have ended, and forgets them and the workers that have left.
    pub fn retain(
        &mut self,
        is_pending: impl Fn(Hash) -> bool,
        is_present: impl Fn(WorkerId) -> bool,
    ) {
        for (run, pace) in self.by_run.extract_if(|&run, _| !is_pending(run)) {
            self.moved.remove(&run);
            if let Some(work) = whole_work(&pace) {
                self.peers.entry(pace.kind).or_default().add(work);
            }
        }
        let kinds = HashSet::<u64>::from_iter(self.all().map(|it| it.kind));
        self.peers.retain(|kind, _| kinds.contains(kind));
        self.slowdowns.retain(|&worker, _| !self.peers.is_empty() && is_present(worker));
    }

    pub fn get(&self, run: Hash) -> Option<&RunPace> {
        self.by_run.get(&run)
    }

    pub fn all(&self) -> impl Iterator<Item = &RunPace> {
        self.by_run.values()
    }

    pub fn has_any(&self) -> bool {
        !self.by_run.is_empty()
    }

    /// How many times slower than its measured speed a `worker` seems to be. It is at least 1.
    pub fn slowdown(&self, worker: WorkerId) -> f64 {
        self.slowdowns.get(&worker).copied().unwrap_or(1.0)
    }

    /// The work that a run's next attempt need not do.
    pub fn work_done(&self, run: Hash) -> f64 {
        let pace = self.get(run).filter(|it| !it.would_restart);
        pace.map_or(0.0, |it| it.work_done / self.slowdown(it.attempt.worker))
    }

    pub fn runs_with_several_threads(&self) -> impl Iterator<Item = Hash> {
        self.all().filter(|it| it.threads > 1).map(|it| it.attempt.run)
    }
}

impl Peers {
    fn add(&mut self, work: f64) {
        if self.works.len() == MAX_PEERS {
            self.works.pop_front();
        }
        self.works.push_back(work);
        let mut works = Vec::from(self.works.clone());
        works.sort_by(f64::total_cmp);
        self.usual_work = (works.len() >= MIN_PEERS).then(|| works[works.len() / 2]);
    }
}

fn whole_work(pace: &RunPace) -> Option<f64> {
    pace.work_left.map(|left| pace.work_done + left).filter(|&work| work > 0.0)
}

//! Works out what a run has done so far, from the records that it makes anyway. See journal 1240.
//!
//! A [`Tracker`] takes in the records on the recorder's threads, and a [`Publisher`] turns its state into a
//! [`SoFar`] from time to time. Whoever shows a run's progress shows that.

mod loads;
mod pace;

use std::cell::RefCell;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant, UNIX_EPOCH};

use fabric_engine::{CoreShare, Observer, Placement};
use fabric_measure::{Better, Requirement, show};
use fabric_model::Experiment;
use fabric_model::record::{Event, Record};
use fabric_model::units::Time;
use fabric_records::{CertainMiss, LoadSoFar, ProgressFile, SoFar, Summary, Work};
use fabric_verdict::requirement_title;
use serde::{Deserialize, Serialize};

use crate::certain_miss::{Mishaps, MissWatch, SavedWatch};
use loads::LoadRows;
pub use pace::BatchPace;
use pace::{MeanCores, Pace};

/// The figures are renewed this often, unless that would take more than one part in [`MIN_REST_FACTOR`] of the time.
const INTERVAL: Duration = Duration::from_millis(500);
const MIN_REST_FACTOR: u32 = 500;
const MAX_INTERVAL: Duration = Duration::from_secs(5);

/// Follows the records of one run.
pub struct Tracker {
    /// The state before any record.
    initial: State,
    state: Mutex<State>,
    loads: LoadRows,
    simulated_ns: AtomicU64,
    /// It has a lock of its own, since the run must not wait for the records to be taken in.
    effort: Mutex<Effort>,
}

/// The core-seconds that a run has taken over all its attempts, and its pace in those.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Effort {
    core_seconds: f64,
    pace: Pace,
}

#[derive(Clone)]
struct State {
    counts: Counts,
    /// A run whose figures are estimates has none, and nor has one that resumed without its state.
    watch: Option<MissWatch>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Counts {
    /// The time of the last record. No earlier one is still to come.
    until: Time,
    /// By the row of the load.
    acked_bytes: Vec<u64>,
    trimmed_packets: u64,
    mishaps: Mishaps,
}

impl Tracker {
    /// For the run of this `experiment` that has this initial `summary`.
    pub fn new(experiment: &Experiment, summary: &Summary, requirements: &[Requirement]) -> Self {
        let loads = LoadRows::of(experiment);
        let is_exact = summary.engine.unwrap_or_default().is_packet();
        let initial = State {
            counts: Counts { acked_bytes: vec![0; loads.rows.len()], ..Counts::default() },
            watch: (is_exact && !requirements.is_empty())
                .then(|| MissWatch::new(summary, experiment, requirements)),
        };
        let (simulated_ns, effort) = Default::default();
        Self { state: initial.clone().into(), initial, loads, simulated_ns, effort }
    }

    fn effort(&self) -> MutexGuard<'_, Effort> {
        self.effort.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    /// Notes that this `share` is done after so many more `core_seconds`, and returns the run's work if it has a pace.
    fn work_after(&self, core_seconds: f64, share: f64) -> Option<Work> {
        let Effort { core_seconds: done, pace } = &mut *self.effort();
        *done += core_seconds;
        Some(Work { done: *done, left: pace.seconds_left(*done, share)? })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    /// Fills in all of `so_far` that the records show.
    pub fn fill(&self, so_far: &mut SoFar) {
        let State { counts, watch } = &*self.state();
        let with_bytes =
            |(row, &acked_bytes): (&LoadSoFar, _)| LoadSoFar { acked_bytes, ..row.clone() };
        so_far.loads = self.loads.rows.iter().zip(&counts.acked_bytes).map(with_bytes).collect();
        so_far.pauses = counts.mishaps.pauses;
        so_far.longest_pause_ns = counts.mishaps.longest_pause_ns;
        so_far.drops = counts.mishaps.drops;
        so_far.failed_messages = counts.mishaps.failed_messages;
        so_far.trimmed_packets = counts.trimmed_packets;
        let misses = watch.iter().flat_map(|it| it.misses(counts.until, &counts.mishaps));
        so_far.certain_misses = misses.map(|(it, figure)| in_words(it, figure)).collect();
    }
}

fn in_words(requirement: &Requirement, best_possible: f64) -> CertainMiss {
    let figure = show(requirement.metric.unit(), best_possible);
    let way = if requirement.metric.better() == Better::Lower { "more" } else { "less" };
    CertainMiss {
        key: requirement.key().to_string(),
        best_possible,
        words: format!("{} (it will be {figure} or {way})", requirement_title(requirement)),
    }
}

impl Observer for Tracker {
    fn restart(&self) {
        *self.state() = self.initial.clone();
        *self.effort() = Effort::default();
    }

    fn observe(&self, pieces: &[&[Record]]) {
        let State { counts, watch } = &mut *self.state();
        for record in pieces.iter().copied().flatten() {
            counts.until = counts.until.max(record.at);
            self.loads.count(record, &mut counts.acked_bytes);
            counts.mishaps.add(record);
            if let Event::Trimmed(trims) = &record.event {
                counts.trimmed_packets =
                    counts.trimmed_packets.saturating_add(trims.packets.into());
            }
            if let Some(watch) = watch {
                watch.add(record);
            }
        }
    }

    fn reach(&self, now: Time) {
        self.simulated_ns.store(now.as_nanos(), Relaxed);
    }

    fn save(&self) -> Vec<u8> {
        let State { counts, watch } = &*self.state();
        postcard::to_stdvec(&(counts, watch.as_ref().map(MissWatch::save), &*self.effort()))
            .expect("it is plain data")
    }

    fn restore(&self, saved: &[u8]) {
        let State { counts, watch } = &mut *self.state();
        let saved = postcard::from_bytes::<(Counts, Option<SavedWatch>, Effort)>(saved).ok();
        let saved = saved.filter(|it| it.0.acked_bytes.len() == counts.acked_bytes.len());
        let (earlier, of_watch, effort) =
            saved.unwrap_or_else(|| (counts.clone(), None, Effort::default()));
        (*counts, *self.effort()) = (earlier, effort);
        *watch = watch.take().zip(of_watch).and_then(|(watch, saved)| watch.restored(saved));
    }
}

/// Gives a run's figures so far to its folder and to its caller.
pub(crate) struct Publisher<'a> {
    tracker: &'a Tracker,
    cores: Option<&'a CoreShare>,
    file: Option<ProgressFile>,
    follower: &'a dyn Fn(&SoFar),
    /// The setting `until`, if the run has it.
    stop_time: Option<Time>,
    began: Instant,
    latest: RefCell<Latest>,
}

#[derive(Default)]
struct Latest {
    so_far: SoFar,
    cores: MeanCores,
    /// The core-seconds that the run's placement had given it at its last report of progress.
    core_seconds: Option<f64>,
    /// When the next figures are due, counted from the start.
    due: Duration,
}

impl<'a> Publisher<'a> {
    /// Marks the run in `dir`, which has this initial `summary`, as under way until this is dropped.
    pub fn start(
        dir: &Path,
        (experiment, summary): (&Experiment, &Summary),
        placement: &'a Placement,
        tracker: &'a Tracker,
        follower: &'a dyn Fn(&SoFar),
    ) -> Self {
        let (scheme, engine) = (summary.scheme.clone(), summary.engine.unwrap_or_default());
        let so_far = SoFar { scheme, seed: summary.seed, engine, ..SoFar::default() };
        let publisher = Self {
            tracker,
            cores: if let Placement::Shared(share) = placement { Some(share) } else { None },
            file: ProgressFile::start(dir),
            follower,
            stop_time: Some(experiment.fabric.settings.stop_time()).filter(|&it| it < Time::NEVER),
            began: Instant::now(),
            latest: Latest { so_far, ..Latest::default() }.into(),
        };
        publisher.publish(0.0, None);
        publisher
    }

    /// Notes that this share of the load's `work` is done, and returns the share of the run that is.
    pub fn advance(&self, work: f64) -> f64 {
        let simulated_ns = self.tracker.simulated_ns.load(Relaxed) as f64;
        let of_time = self.stop_time.map_or(0.0, |it| simulated_ns / it.as_nanos().max(1) as f64);
        let (share, now) = (work.max(of_time).min(1.0), self.began.elapsed());
        let work = self.tracker.work_after(self.new_core_seconds(now), share);
        if now >= self.latest.borrow().due {
            self.publish(share, work);
            (self.follower)(&self.latest.borrow().so_far);
        }
        share
    }

    /// Returns the core-seconds that the run has had since the last call. Before the first it was being built or restored.
    fn new_core_seconds(&self, now: Duration) -> f64 {
        // Without a share its cores do not change, so any number of them gives the same time.
        let all = self.cores.map_or(now.as_secs_f64(), CoreShare::core_seconds);
        let Latest { cores, core_seconds, .. } = &mut *self.latest.borrow_mut();
        let new = all - core_seconds.replace(all).unwrap_or(all);
        cores.add(now, new);
        new
    }

    fn publish(&self, share: f64, work: Option<Work>) {
        let (Latest { so_far, due, cores, .. }, began) =
            (&mut *self.latest.borrow_mut(), Instant::now());
        // The pass and the windows of an estimate each have a pace of their own.
        let planned = self.cores.and_then(CoreShare::core_seconds_left);
        let work = work.map(|it| Work { left: planned.unwrap_or(it.left), ..it });
        (so_far.share_done, so_far.work) = (share, work);
        let left = work.and_then(|it| cores.time_for(it.left, self.began.elapsed()));
        so_far.seconds_left = left.map(|it| it.as_secs_f64());
        so_far.taken_unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        so_far.simulated_ns = self.tracker.simulated_ns.load(Relaxed);
        self.tracker.fill(so_far);
        if let Some(file) = &self.file {
            file.set(so_far);
        }
        // The figures are due again even if this thread was kept waiting for a while.
        let rest = (began.elapsed() * MIN_REST_FACTOR).clamp(INTERVAL, MAX_INTERVAL);
        *due = self.began.elapsed() + rest;
    }
}

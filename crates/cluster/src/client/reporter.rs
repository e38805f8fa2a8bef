//! Tells the caller of a batch how it is going, as a machine's own scheduler would.

use std::collections::{BTreeMap, HashMap};

use fabric_records::SoFar;
use fabric_study::{
    BatchControl, BatchManifest, JobEntry, Outcome, Progress, RunCounts, RunProgress, RunStage,
};

use crate::Hash;

pub(super) struct Reporter<'a> {
    control: &'a BatchControl<'a>,
    jobs: &'a [JobEntry],
    /// The positions of each run among the `jobs`.
    positions: HashMap<Hash, Vec<usize>>,
    /// How many jobs each scheme has. It is `None` if only counts are reported.
    runs_of_scheme: Option<HashMap<&'a str, usize>>,
    counts: RunCounts,
    /// Whether each run that has ended has a result.
    ended: HashMap<Hash, bool>,
    /// The runs that have been reported as started and not as ended, with their last figures.
    started: BTreeMap<Hash, SoFar>,
    reports: usize,
    has_reported_a_run: bool,
}

impl<'a> Reporter<'a> {
    /// The `reused` runs of the `outline` had results already. Each other run is reported if it `names_runs`.
    pub fn new(
        outline: &'a BatchManifest,
        reused: usize,
        names_runs: bool,
        control: &'a BatchControl<'a>,
    ) -> Self {
        let (mut positions, mut runs_of_scheme) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
        for (position, job) in outline.jobs.iter().enumerate() {
            positions.entry(job.key.into()).or_default().push(position);
            *runs_of_scheme.entry(&*job.label).or_default() += 1;
        }
        Self {
            control,
            jobs: &outline.jobs,
            positions,
            runs_of_scheme: names_runs.then_some(runs_of_scheme),
            counts: RunCounts { total: outline.jobs.len(), reused, ..RunCounts::default() },
            ended: HashMap::new(),
            started: BTreeMap::new(),
            reports: 0,
            has_reported_a_run: false,
        }
    }

    /// Whether the batch has this run.
    pub fn has(&self, run: Hash) -> bool {
        self.positions.contains_key(&run)
    }

    /// Takes in what has become of a run. One that had ended may be pending again.
    pub fn note(&mut self, run: Hash, outcome: &Outcome) {
        let has_result = (*outcome != Outcome::Pending).then(|| outcome.measured().is_some());
        let before = self.ended.remove(&run);
        if let Some(had_result) = before {
            *self.count_of(had_result) -= self.positions[&run].len();
        }
        let Some(has_result) = has_result else { return };
        // The runs that had ended before the first report took none of this command's time.
        let is_news = self.reports > 0 && before.is_none();
        if is_news {
            self.start(run);
        }
        self.ended.insert(run, has_result);
        *self.count_of(has_result) += self.positions[&run].len();
        if is_news {
            self.started.remove(&run);
            self.report_run(run, if has_result { RunStage::Done } else { RunStage::Failed }, None);
        }
    }

    pub fn note_running(&mut self, running: usize) {
        self.counts.running = running;
    }

    /// Reports the counts, and the figures of the runs that are `under_way`.
    pub fn report(&mut self, under_way: Vec<(Hash, SoFar)>) {
        self.reports += 1;
        if !self.has_reported_a_run {
            (self.control.on_progress)(&self.counts.into());
        }
        let mut under_way = HashMap::<_, _>::from_iter(under_way);
        under_way.retain(|&run, _| self.has(run) && !self.ended.contains_key(&run));
        under_way.keys().for_each(|&run| self.start(run));
        // A run that moves, or waits for its next turn, keeps its last figures.
        for (run, last) in self.started.clone() {
            let fresh = under_way.remove(&run).filter(|it| *it != last && !it.loads.is_empty());
            let share = fresh.as_ref().unwrap_or(&last).share_done;
            self.started.extend(fresh.clone().map(|it| (run, it)));
            self.report_run(run, RunStage::Running(share), fresh.as_ref());
        }
    }

    /// Says that the runs under way are no longer followed.
    pub fn finish(&mut self) {
        for run in std::mem::take(&mut self.started).into_keys() {
            self.report_run(run, RunStage::Interrupted, None);
        }
    }

    fn start(&mut self, run: Hash) {
        if self.runs_of_scheme.is_some() && !self.started.contains_key(&run) {
            self.started.insert(run, SoFar::default());
            self.report_run(run, RunStage::Started, None);
        }
    }

    fn count_of(&mut self, has_result: bool) -> &mut usize {
        if has_result { &mut self.counts.done } else { &mut self.counts.failed }
    }

    fn report_run(&mut self, run: Hash, stage: RunStage, so_far: Option<&SoFar>) {
        let Some(runs_of_scheme) = &self.runs_of_scheme else { return };
        self.has_reported_a_run = true;
        let partial_runs = self.started.values().map(|it| it.share_done).sum();
        for &id in &self.positions[&run] {
            let job = &self.jobs[id];
            let run = RunProgress::elsewhere(id, job, runs_of_scheme[&*job.label], stage, so_far);
            (self.control.on_progress)(&Progress::about(run, self.counts, partial_runs));
        }
    }
}

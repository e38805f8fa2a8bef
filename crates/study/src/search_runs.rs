//! A search's runs, which it asks for one batch at a time, and which are kept for its table.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};

use fabric_verdict::advice::Advice;

use crate::sweep::Table;
use crate::{
    Batch, BatchControl, Error, Job, MeasuredRun, Outcome, Overrides, Progress, RunCounts, Runner,
    SearchProgress, failed_schemes,
};

/// All the runs of one search.
pub struct SearchRuns<'a> {
    runner: &'a dyn Runner,
    control: &'a BatchControl<'a>,
    /// The jobs of all batches so far, and what became of them.
    all: Batch,
    outcomes: Vec<Outcome>,
    /// How many of those the runner had done before.
    reused: u64,
    /// What the next batch is for.
    purpose: Option<String>,
    /// The advice so far, and how many runs are expected after the next batch.
    interim: Option<(Advice, u64)>,
}

/// One scheme with one choice of settings, on several seeds.
pub(crate) struct Candidate {
    /// What sets it apart, for tables.
    pub changes: Overrides,
    pub jobs: Vec<Job>,
}

impl<'a> SearchRuns<'a> {
    /// `control` is told of each batch's progress in turn.
    pub fn new(name: String, runner: &'a dyn Runner, control: &'a BatchControl<'a>) -> Self {
        let all = Batch { name, ..Batch::default() };
        Self { runner, control, all, outcomes: Vec::new(), reused: 0, purpose: None, interim: None }
    }

    /// Says what the next batch is for, in words that the reports of its progress will carry.
    pub(crate) fn announce(&mut self, purpose: String) {
        self.purpose = Some(purpose);
    }

    /// Has the reports of progress carry this `advice`, and expect so many `later_runs` after each batch.
    pub(crate) fn publish(&mut self, advice: Advice, later_runs: u64) {
        self.interim = Some((advice, later_runs));
    }

    /// How many of the runs so far were found among the runner's stored results.
    pub(crate) fn reused(&self) -> u64 {
        self.reused
    }

    /// Returns the search's `answer`, with a line for each scheme whose plug-in or model failed in some run.
    /// If every run failed so, those lines are the error, because no answer can rest on such runs. It is an
    /// error too if `until` stopped every run.
    pub fn with_failures<Answer>(
        &self,
        answer: Result<Answer, Error>,
    ) -> Result<(Answer, Vec<String>), Error> {
        let lines =
            failed_schemes(self.outcomes.iter().filter_map(|it| Some(&it.measured()?.summary)));
        if !lines.is_empty() && self.outcomes.iter().all(|it| it.failure().is_some()) {
            return Err(Error::Runner(lines.join("\n").into()));
        }
        let was_stopped =
            |it: &Outcome| it.measured().is_some_and(MeasuredRun::was_stopped_by_until);
        if !self.outcomes.is_empty() && self.outcomes.iter().all(was_stopped) {
            return Err(Error::Refused(
                "`until` stopped every run before its load had ended, so none can be judged; give a later time, or none".into(),
            ));
        }
        Ok((answer?, lines))
    }

    /// Writes all the runs so far into `dir`, as a sweep's are written, with this name for the `page`.
    pub fn write_table(&self, dir: &Path, page: &str) -> Result<(), Error> {
        Table { manifest: &self.all.manifest(), outcomes: &self.outcomes }
            .write_with_page(dir, page)
    }

    /// Runs the candidates as one batch, and gives each one's results. A search cannot go on without
    /// all of them: a run that was lost says nothing about its settings.
    pub(crate) fn run(&mut self, candidates: &[Candidate]) -> Result<Vec<Vec<MeasuredRun>>, Error> {
        let first = self.all.jobs.len();
        for candidate in candidates {
            self.add(candidate);
        }
        if self.all.jobs.len() > first {
            let Batch { name, varied, jobs, .. } = &self.all;
            let batch = Batch {
                name: name.clone(),
                varied: varied.clone(),
                jobs: jobs[first..].into(),
                has_auto_seeds: false,
            };
            self.run_batch(&batch)?;
        }
        let mut outcomes = self.outcomes[first..].iter();
        let mut result = |job: &Job| match outcomes.next() {
            Some(Outcome::Done(measured)) => Ok(MeasuredRun::clone(measured)),
            Some(Outcome::Failed(why)) => Err(Error::Runner(
                format!("{} failed on seed {}: {why}", job.label, job.seed).into(),
            )),
            _ => Err(Error::Stopped(RunCounts::of(&self.outcomes).done)),
        };
        candidates
            .iter()
            .map(|candidate| candidate.jobs.iter().map(&mut result).collect())
            .collect()
    }

    fn run_batch(&mut self, batch: &Batch) -> Result<(), Error> {
        let (first, last) = (self.outcomes.len() + 1, self.all.jobs.len());
        let numbers =
            if first == last { format!("Run {last}") } else { format!("Runs {first} to {last}") };
        let step = self.purpose.take().map(|purpose| format!("{numbers}: {purpose}"));
        let (reused, report) = (AtomicUsize::new(0), self.control.on_progress);
        let earlier_runs = (self.outcomes.len() as u64 - self.reused) as f64;
        let on_progress = |progress: &Progress<'_>| {
            reused.store(progress.counts.reused, Ordering::Relaxed);
            let RunCounts { total, reused, .. } = progress.counts;
            let behind = progress.fraction * total as f64;
            let search = self.interim.as_ref().map(|(advice, later_runs)| SearchProgress {
                advice,
                runs_simulated: (earlier_runs + behind - reused as f64).max(0.0),
                runs_left: total as f64 - behind + *later_runs as f64,
            });
            report(&Progress { step: step.as_deref(), search, ..*progress });
        };
        let control = BatchControl { on_progress: &on_progress, ..*self.control };
        self.outcomes.extend(self.runner.run(batch, &control)?);
        self.reused += reused.into_inner() as u64;
        Ok(())
    }

    fn add(&mut self, Candidate { changes, jobs }: &Candidate) {
        for (key, _) in changes {
            if !self.all.varied.contains(key) {
                self.all.varied.push(key.clone());
                self.all.jobs.iter_mut().for_each(|(_, values)| values.push(String::new()));
            }
        }
        let value = |key: &String| changes.iter().find(|it| it.0 == *key).map(|it| it.1.clone());
        let values: Vec<_> =
            self.all.varied.iter().map(|key| value(key).unwrap_or_default()).collect();
        self.all.jobs.extend(jobs.iter().map(|job| (job.clone(), values.clone())));
    }
}

//! Analyses each large run of a comparison as soon as it ends. The verdict then has only the last runs' tables to read.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Condvar, Mutex};

use fabric_measure::Setup;
use fabric_records::Run;
use fabric_scenario::Scenario;
use fabric_verdict::{EncodedAnalyses, encoded_analysis_with, runs_to_read_at_once};

const NOT_POISONED: &str = "nothing panics while it is locked";

/// The verdict reads the tables of a smaller run in a moment.
const MIN_MESSAGES: u64 = 10_000_000;

/// One analysis keeps about so many cores busy. More at once would only take memory.
const CORES_PER_ANALYSIS: usize = 6;

/// The analyses of the runs that have ended.
pub struct EarlyAnalyses {
    /// How many schemes the verdict will compare.
    schemes: usize,
    min_messages: u64,
    done: Mutex<EncodedAnalyses>,
    under_way: Mutex<usize>,
    has_ended: Condvar,
}

/// One of the analyses that are under way, until it is dropped.
struct Turn<'a>(&'a EarlyAnalyses);

impl EarlyAnalyses {
    /// For a comparison of so many `schemes`.
    pub fn new(schemes: usize) -> Self {
        let (done, under_way, has_ended) = Default::default();
        Self { schemes, min_messages: MIN_MESSAGES, done, under_way, has_ended }
    }

    /// Takes those that have been made.
    pub fn take(&self) -> EncodedAnalyses {
        std::mem::take(&mut self.done.lock().expect(NOT_POISONED))
    }

    /// Analyses a `run` of this `scenario`, unless that would take more than the command's `cores` or the memory that the
    /// other runs leave. The verdict reads the tables of any run that has no analysis.
    pub(super) fn add(
        &self,
        run: &Run,
        scenario: &Scenario,
        cores: usize,
        should_stop: &Arc<AtomicBool>,
    ) {
        let is_large =
            run.summary.digest.is_some() && run.summary.messages.total >= self.min_messages;
        if !is_large || rayon::current_num_threads() > cores {
            return;
        }
        let Some(_turn) = self.wait_for_turn(run, cores) else { return };
        let run = &run.clone().stopped_by(should_stop);
        let analysis = encoded_analysis_with(run, self.schemes, &|it| Setup::given(scenario, it));
        self.done.lock().expect(NOT_POISONED).extend(analysis.map(|it| (run.dir.clone(), it)));
    }

    fn wait_for_turn(&self, run: &Run, cores: usize) -> Option<Turn<'_>> {
        let most = || runs_to_read_at_once([run]).min(cores.div_ceil(CORES_PER_ANALYSIS));
        let under_way = self.under_way.lock().expect(NOT_POISONED);
        let waited = self.has_ended.wait_while(under_way, |it| *it > 0 && *it >= most());
        let mut under_way = waited.expect(NOT_POISONED);
        (*under_way < most()).then(|| {
            *under_way += 1;
            Turn(self)
        })
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *self.0.under_way.lock().expect(NOT_POISONED) -= 1;
        self.0.has_ended.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use fabric_scenario::Request;
    use fabric_verdict::Comparison;

    use super::*;
    use crate::{BatchControl, PlannedRun, Scheduler};

    #[test]
    fn large_runs_are_analysed_as_they_end_and_the_verdict_then_needs_none_of_their_tables() {
        let text = "schemes = ['dcqcn', 'hpcc']\ntopology = { kind = 'star', hosts = 4 }\n\
                    training = [{ ranks = 4, bytes = '4MiB' }]";
        let request = Request { text: Some(text.to_owned()), ..Request::default() };
        let scenario = Arc::new(Scenario::load(&request).unwrap());
        for (min_messages, analysed) in [(MIN_MESSAGES, 0), (1, 4)] {
            let out = tempfile::tempdir().unwrap();
            let early = Arc::new(EarlyAnalyses { min_messages, ..EarlyAnalyses::new(2) });
            let scheduler = Scheduler::new(rayon::current_num_threads());
            let scheduler = Scheduler { analyses: Some(early.clone()), ..scheduler };
            let control = BatchControl { on_progress: &|_| {}, should_stop: &Arc::default() };
            let runs =
                scheduler.run(&PlannedRun::all(&scenario, 1..3, out.path()), &control).unwrap();
            let verdict = |analyses: &EncodedAnalyses| {
                let comparison =
                    Comparison::with_analyses(&runs, runs.first(), &Setup::of, analyses);
                comparison.unwrap().verdict.json()
            };
            let (analyses, from_tables) = (early.take(), verdict(&EncodedAnalyses::new()));
            assert_eq!(analyses.len(), analysed);
            analyses
                .keys()
                .for_each(|dir| std::fs::remove_file(dir.join("messages.parquet")).unwrap());
            assert_eq!(verdict(&analyses), from_tables);
        }
    }
}

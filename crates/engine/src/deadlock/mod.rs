//! Decides which of the cycles of pauses in a run are deadlocks.
//!
//! Whether a cycle would end by itself depends on the future of the whole fabric, so the engine tries
//! it out. After the run, the records show the `cycles` on which a watchdog acted. The engine simulates
//! the run again up to the instant before such an action, and continues a `copy` without the watchdog's
//! help. The cycle is a deadlock if the copy locks, and its `waits` then name the ports. The `work` of
//! all copies is limited.
//!
//! A release, a flush or even a probe may also keep a cycle from ever forming. So if no cycle was a deadlock, one
//! more copy repeats the whole run without the watchdog.
//!
//! Runs are deterministic, so the answer depends on neither the placement nor a checkpoint. The run
//! itself does no work for this, and is not simulated again if its watchdog never acted or its routes cannot
//! form a cycle.

mod copy;
mod cycles;
mod waits;
mod work;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use fabric_model::Experiment;
use fabric_model::units::Time;
use fabric_records::Incident;

pub(crate) use cycles::{Cycle, CycleFinder, Interventions};
pub(crate) use work::Work;

use crate::barrier::barrier_interval;
use crate::control::RunControl;
use crate::error::Error;
use crate::executor::Executor;
use crate::initial_state::InitialState;
use crate::threads::{ThreadBudget, with_executor};
use copy::{Copier, Outcome, next_fault};

/// What is known of a cycle.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Finding {
    /// A copy has locked.
    Locked,
    /// A copy has shown that no deadlock begins with this cycle.
    Harmless,
    /// There was no copy. A probe's report is believed, as it is on a real switch.
    Presumed,
    /// There was no copy, and the run has no deadlock so far.
    Untested,
}

/// The cycles that a run reports, each as a deadlock, a slow cycle or an untested cycle.
pub(crate) type Reports = Vec<(Incident, Cycle)>;

/// Returns the reports of a run that cannot be copied, as a live fabric's cannot.
pub(crate) fn presume(Interventions { cycles, .. }: Interventions) -> Reports {
    reports(cycles.into_iter().zip(std::iter::repeat(Finding::Presumed)))
}

/// Returns the reports of a run that was cancelled.
pub(crate) fn leave_untested(Interventions { cycles, .. }: Interventions) -> Reports {
    reports(cycles.into_iter().zip(std::iter::repeat(Finding::Untested)))
}

/// Tests the cycles of one run.
pub(crate) struct DeadlockTest<'a> {
    pub experiment: &'a Experiment,
    pub control: &'a RunControl<'a>,
    pub threads: usize,
    /// The work that the run has taken.
    pub work: Work,
    /// The share of its load that the run has done, which stays its progress.
    pub progress: f64,
}

impl DeadlockTest<'_> {
    /// Returns the reports of a run whose watchdog has made these `interventions`.
    pub fn judge(&self, interventions: &Interventions) -> Result<Reports, Error> {
        let Some(first_at) = interventions.first_at else { return Ok(Vec::new()) };
        let states = || InitialState::of_all_nodes(self.experiment);
        let mut found = self.judge_cycles(states, &interventions.cycles)?;
        if found.iter().all(|(incident, _)| *incident == Incident::SlowCycle) {
            self.on_barrier()?;
            let (incident, waits) = match self
                .copier(&|| self.on_barrier())
                .repeat(states(), self.work.limit_to_find())?
            {
                Outcome::Free => return Ok(found),
                Outcome::Locked(waits) => (Incident::Deadlock, waits),
                Outcome::Undecided(waits) => (Incident::UntestedCycle, waits),
            };
            found.extend(waits.averted_cycle(first_at).map(|cycle| (incident, cycle)));
        }
        Ok(found)
    }

    /// Returns the reports for the `cycles` of a run, or of a part of one, whose nodes began in these
    /// `states`. The cycles must be in order of time.
    pub fn judge_cycles(
        &self,
        states: impl FnOnce() -> Vec<InitialState>,
        cycles: &[Cycle],
    ) -> Result<Reports, Error> {
        if cycles.is_empty() {
            return Ok(Vec::new());
        }
        self.on_barrier()?;
        let budget = ThreadBudget { threads: self.threads, ..ThreadBudget::default() };
        let mut cycles = cycles.to_vec();
        let findings = with_executor(&self.experiment.fabric, budget, states(), |replay| {
            self.find(replay, &mut self.copier(&|| self.on_barrier()), &mut cycles)
        })?;
        Ok(reports(cycles.into_iter().zip(findings)))
    }

    fn copier<'a>(&'a self, on_barrier: &'a dyn Fn() -> Result<(), Error>) -> Copier<'a> {
        let fabric = &self.experiment.fabric;
        Copier { fabric, threads: self.threads, on_barrier, work: Work::default() }
    }

    fn find(
        &self,
        replay: &mut dyn Executor,
        copier: &mut Copier<'_>,
        cycles: &mut [Cycle],
    ) -> Result<Vec<Finding>, Error> {
        let fabric = &self.experiment.fabric;
        let mut max_work = self.work.limit_to_find();
        let (mut findings, mut locked_pauses) = (Vec::new(), BTreeSet::new());
        let mut next_event = Time::ZERO;
        while let Some(cycle) = cycles.get(findings.len()) {
            if cycle.pauses().any(|pause| locked_pauses.contains(&pause)) {
                findings.push(Finding::Locked);
                continue;
            }
            self.replay_until(replay, &mut next_event, cycle.at)?;
            // The copy shows what the run would have come to until its next fault. So it also answers
            // for the other cycles of that time, which follow from the watchdog's own actions.
            let (start, next_fault) = (cycle.at, next_fault(fabric, cycle.at));
            let end = cycles.partition_point(|it| it.at <= next_fault);
            let covered = &mut cycles[findings.len()..end];
            match copier.continue_from(replay.save()?, start, max_work)? {
                Outcome::Free => findings.extend(covered.iter().map(|_| Finding::Harmless)),
                Outcome::Locked(waits) => {
                    if locked_pauses.is_empty() {
                        max_work = self.work.limit_to_count(copier.work);
                    }
                    let index = waits.blame(covered, &locked_pauses);
                    findings.extend(std::iter::repeat_n(Finding::Harmless, index));
                    findings.push(Finding::Locked);
                    locked_pauses.extend(covered[index].pauses());
                }
                Outcome::Undecided(_) => {
                    let has_locked = !locked_pauses.is_empty();
                    let untested = if has_locked { Finding::Presumed } else { Finding::Untested };
                    findings.resize(cycles.len(), untested);
                }
            }
        }
        Ok(findings)
    }

    /// Has `replay` handle all events before `end`. It has none before `next_event`.
    fn replay_until(
        &self,
        replay: &mut dyn Executor,
        next_event: &mut Time,
        end: Time,
    ) -> Result<(), Error> {
        let fabric = &self.experiment.fabric;
        let interval = barrier_interval(fabric);
        while *next_event < end {
            self.on_barrier()?;
            let until = next_event.next_multiple(interval).min(end);
            let report = replay.advance(*next_event, until)?;
            report.ensure_no_violation(fabric, until)?;
            *next_event = report.next_event;
        }
        Ok(())
    }

    fn on_barrier(&self) -> Result<(), Error> {
        (self.control.on_progress)(self.progress);
        let should_stop = self.control.should_stop.load(Ordering::Relaxed);
        if should_stop { Err(Error::StoppedWhileTestingCycles) } else { Ok(()) }
    }
}

/// Turns findings into reports. Cycles that share a pause are one incident, which is reported again
/// only if a later finding is graver.
fn reports(findings: impl Iterator<Item = (Cycle, Finding)>) -> Reports {
    let mut gravest = BTreeMap::new();
    let mut reports = Reports::new();
    for (cycle, finding) in findings {
        let (incident, gravity) = match (finding, cycle.report) {
            // No probe has shown that these ports waited for each other.
            (Finding::Harmless, None) => continue,
            (Finding::Harmless, Some(_)) => (Incident::SlowCycle, 0),
            (Finding::Untested, _) | (Finding::Presumed, None) => (Incident::UntestedCycle, 1),
            (Finding::Locked, _) | (Finding::Presumed, Some(_)) => (Incident::Deadlock, 2),
        };
        if cycle.pauses().all(|pause| gravest.get(&pause) < Some(&gravity)) {
            gravest.extend(cycle.pauses().map(|pause| (pause, gravity)));
            reports.push((incident, cycle));
        }
    }
    reports
}

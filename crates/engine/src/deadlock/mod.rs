//! Decides which of the cycles of pauses in a run are deadlocks.
//!
//! Whether a cycle would end by itself depends on the future of the whole fabric, so the engine tries
//! it out. After the run, the records show the `cycles` on which a watchdog acted. The engine simulates
//! the run again up to the instant before such an action, and continues a `copy` without the watchdog's
//! help. The cycle is a deadlock if the copy locks, and its `waits` then name the ports. The `work` of
//! all copies is limited.
//!
//! A later fault could flush a locked queue or lock another, so a copy's nodes are rid of those. That is not possible
//! once a node has work under way that depends on the fault, such as a computation that it will interrupt. The second
//! simulation lacks such a fault from its start, and so begins afresh for a cycle that comes after it.
//!
//! The lossless watchdog's releases let more packets in, and may be what closes a cycle. No switch has that watchdog.
//! So if it has released a peer before the first deadlock, that counts only if the run also locks without its help.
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

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::Ordering;

use fabric_model::units::Time;
use fabric_model::{Experiment, Fabric};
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
use cycles::PauseId;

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
        let states = |fabric: &Fabric| InitialState::of_all_nodes_in(self.experiment, fabric);
        let found = self.judge_cycles(Origin { at: Time::ZERO, states: &states }, interventions)?;
        self.with_averted_deadlock(found, first_at)
    }

    /// Adds a report if the run locks without its watchdog, which first acted at `first_at`, and no deadlock has
    /// been `found`. This copy has a limit of its own, so it is made even if the others have used theirs up.
    fn with_averted_deadlock(&self, mut found: Reports, first_at: Time) -> Result<Reports, Error> {
        let has = |wanted| found.iter().any(|(incident, _)| *incident == wanted);
        if has(Incident::Deadlock) {
            return Ok(found);
        }
        let fabric = &self.experiment.fabric;
        self.on_barrier()?;
        let (incident, waits) = match self.copier(&|| self.on_barrier()).repeat_unwatched(
            InitialState::of_all_nodes(self.experiment),
            fabric,
            self.work.limit_to_find(),
        )? {
            Outcome::Locked(waits) => (Incident::Deadlock, waits),
            Outcome::Undecided(waits) if !has(Incident::UntestedCycle) => {
                (Incident::UntestedCycle, waits)
            }
            Outcome::Free | Outcome::Undecided(_) => return Ok(found),
        };
        found.extend(waits.averted_cycle(first_at).map(|cycle| (incident, cycle)));
        Ok(found)
    }

    /// Returns the reports for the cycles among the `interventions` of a run, or of a part of one, that began at
    /// this `origin`.
    pub fn judge_cycles(
        &self,
        origin: Origin<'_>,
        interventions: &Interventions,
    ) -> Result<Reports, Error> {
        let on_barrier = || self.on_barrier();
        let mut search = Search {
            test: self,
            origin,
            first_release: interventions.first_release,
            foreseen: OnceCell::new(),
            copier: self.copier(&on_barrier),
            max_work: self.work.limit_to_find(),
            replayed: Work::default(),
            max_replayed: self.work.limit_to_find(),
            cycles: interventions.cycles.clone(),
            findings: Vec::new(),
            locked_pauses: BTreeSet::new(),
        };
        while search.next_cycle().is_some() {
            self.on_barrier()?;
            search.judge_until_foreseen_fault()?;
        }
        Ok(reports(search.cycles.into_iter().zip(search.findings)))
    }

    fn copier<'a>(&self, on_barrier: &'a dyn Fn() -> Result<(), Error>) -> Copier<'a> {
        Copier { threads: self.threads, on_barrier, work: Work::default() }
    }

    fn on_barrier(&self) -> Result<(), Error> {
        (self.control.on_progress)(self.progress);
        let should_stop = self.control.should_stop.load(Ordering::Relaxed);
        if should_stop { Err(Error::StoppedWhileTestingCycles) } else { Ok(()) }
    }
}

/// Where a run, or a part of one, began.
#[derive(Clone, Copy)]
pub(crate) struct Origin<'a> {
    pub at: Time,
    /// Returns the states of the nodes at that time, for a copy that has the faults of this fabric.
    pub states: &'a dyn Fn(&Fabric) -> Vec<InitialState>,
}

/// Goes through the cycles of a run in order of time.
struct Search<'a> {
    test: &'a DeadlockTest<'a>,
    origin: Origin<'a>,
    first_release: Option<Time>,
    /// For each fault, when a node may first have work under way that depends on it.
    foreseen: OnceCell<Vec<Time>>,
    copier: Copier<'a>,
    max_work: Work,
    /// The work of simulating the run again up to its cycles, and how much of that may precede another start.
    replayed: Work,
    max_replayed: Work,
    cycles: Vec<Cycle>,
    /// One for each of the cycles that have been judged.
    findings: Vec<Finding>,
    locked_pauses: BTreeSet<PauseId>,
}

impl Search<'_> {
    /// Returns the time of the next cycle that needs a copy. One that shares a pause with a deadlock needs none.
    fn next_cycle(&mut self) -> Option<Time> {
        loop {
            let cycle = self.cycles.get(self.findings.len())?;
            if !cycle.pauses().any(|pause| self.locked_pauses.contains(&pause)) {
                return Some(cycle.at);
            }
            self.findings.push(Finding::Locked);
        }
    }

    /// Returns when the first fault begins that is still to come at `time`, and cannot then be taken away.
    fn next_foreseen_fault(&self, time: Time) -> Time {
        let experiment = self.test.experiment;
        let foreseen = self.foreseen.get_or_init(|| experiment.when_faults_are_foreseen());
        let faults = experiment.fabric.faults.iter().zip(foreseen);
        let binding = faults.filter(|&(fault, &since)| since < time && time <= fault.from);
        binding.map(|(fault, _)| fault.from).min().unwrap_or(Time::NEVER)
    }

    /// Simulates the run again, and judges the next cycle and all others for which that simulation can be copied.
    fn judge_until_foreseen_fault(&mut self) -> Result<(), Error> {
        if !self.replayed.is_within(self.max_replayed) {
            self.give_up();
            return Ok(());
        }
        let mut fabric = self.test.experiment.fabric.clone();
        let end = self.next_foreseen_fault(self.cycles[self.findings.len()].at);
        fabric.put_off_faults_from(end);
        let budget = ThreadBudget { threads: self.test.threads, ..ThreadBudget::default() };
        with_executor(&fabric, budget, (self.origin.states)(&fabric), |replay| {
            let (interval, earlier) = (barrier_interval(&fabric), self.replayed.transmissions);
            let mut next_event = self.origin.at;
            while let Some(start) = self.next_cycle()
                && start <= end
                && end <= self.next_foreseen_fault(start)
            {
                while next_event < start {
                    self.test.on_barrier()?;
                    let until = next_event.next_multiple(interval).min(start);
                    let report = replay.advance(next_event, until)?;
                    report.ensure_no_violation(&fabric, until)?;
                    next_event = report.next_event;
                    self.replayed.transmissions = earlier + report.progress.transmissions;
                    self.replayed.barriers += 1;
                }
                let mut so_far = self.test.experiment.fabric.clone();
                let span = start..next_fault(&so_far, start);
                so_far.put_off_faults_from(span.end);
                self.judge_from(replay, &so_far, span)?;
            }
            Ok(())
        })
    }

    /// Continues a copy of `replay`, which has reached the next cycle at the start of this `span`.
    ///
    /// The copy shows what the run would have come to until its next fault, which ends the span. So it also answers
    /// for the other cycles of that time, which follow from the watchdog's own actions. It has the faults of `fabric`.
    fn judge_from(
        &mut self,
        replay: &mut dyn Executor,
        fabric: &Fabric,
        span: Range<Time>,
    ) -> Result<(), Error> {
        let covered = self.findings.len()..self.cycles.partition_point(|it| it.at <= span.end);
        let mut outcome =
            self.copier.continue_from(replay.save()?, fabric, span.clone(), self.max_work)?;
        let is_first = self.locked_pauses.is_empty();
        let follows_release = self.first_release.is_some_and(|at| at < span.start);
        if matches!(outcome, Outcome::Locked(_)) && is_first && follows_release {
            let (states, whole) = ((self.origin.states)(fabric), self.origin.at..span.end);
            match self.copier.repeat_unhelped(states, fabric, whole, self.max_work)? {
                Outcome::Locked(_) => {}
                other => outcome = other,
            }
        }
        match outcome {
            Outcome::Free => self.findings.resize(covered.end, Finding::Harmless),
            Outcome::Locked(waits) => {
                if is_first {
                    self.max_work = self.test.work.limit_to_count(self.copier.work);
                    self.max_replayed = self.test.work.limit_to_count(self.replayed);
                }
                let index =
                    covered.start + waits.blame(&mut self.cycles[covered], &self.locked_pauses);
                self.findings.resize(index, Finding::Harmless);
                self.findings.push(Finding::Locked);
                self.locked_pauses.extend(self.cycles[index].pauses());
            }
            Outcome::Undecided(_) => self.give_up(),
        }
        Ok(())
    }

    /// Leaves all remaining cycles without a copy.
    fn give_up(&mut self) {
        let has_locked = !self.locked_pauses.is_empty();
        let untested = if has_locked { Finding::Presumed } else { Finding::Untested };
        self.findings.resize(self.cycles.len(), untested);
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use fabric_model::ids::Priority;
    use fabric_scenario::{Request, Scenario};

    use super::*;

    #[test]
    fn a_deadlock_is_still_found_after_cycles_that_were_left_untested() {
        let read = |src| format!("{{ servers = '{src}', clients = '{}', bytes = '4MB' }}", src % 4);
        let text = format!(
            "topology = {{ kind = 'clos', hosts_per_leaf = 4, leaves = 4, spines = 2, leaf_uplinks = 2 }}
            schemes = ['pfc-only']
            switch.xoff = '100kB'
            routing.reconvergence = '1ms'
            faults = [{{ kind = 'link_down', a = 16, b = 21, at = '10us' }}]
            reads = [{}]",
            Vec::from_iter((4..16).map(read)).join(", ")
        );
        let scenario = Scenario::load(&Request { text: Some(text), ..Request::default() }).unwrap();
        let experiment = &scenario.build("pfc-only", 1).unwrap();
        let control = &RunControl { on_progress: &|_| {}, should_stop: &AtomicBool::new(false) };
        let test =
            DeadlockTest { experiment, control, threads: 1, work: Work::default(), progress: 1.0 };
        let cycle =
            Cycle { at: Time::ZERO, priority: Priority::ROCE, ports: Vec::new(), report: None };
        let found = test.with_averted_deadlock(vec![(Incident::UntestedCycle, cycle)], Time::ZERO);
        let incidents = Vec::from_iter(found.unwrap().into_iter().map(|it| it.0));
        assert_eq!(incidents, [Incident::UntestedCycle, Incident::Deadlock]);
    }
}

//! Continues a copy of a run without the watchdog's help, to see whether it locks.
//!
//! The copy's watchdog is passive. It still gives up on a peer that has hung, because a fabric that
//! stands still behind a pause storm is not deadlocked. Faults that have begun end when they are due.

use std::ops::Range;

use fabric_model::Fabric;
use fabric_model::fault::{Fault, FaultKind};
use fabric_model::settings::WatchdogAction;
use fabric_model::units::{Bytes, Time};

use super::waits::Waits;
use super::work::Work;
use crate::barrier::{BarrierState, EndReason, QuietPeriods, barrier_interval};
use crate::error::Error;
use crate::executor::Executor;
use crate::initial_state::{InitialState, Snapshot};
use crate::threads::{ThreadBudget, with_executor};

/// Copying one port takes about as long as this many link transmissions.
const WORK_TO_COPY_A_PORT: u64 = 64;

/// The part of a run's time that a copy stands for.
#[derive(Clone, Copy)]
struct Course {
    start: Time,
    /// When the run has been stopped, or has had a fault that the copy lacks.
    end: Time,
    /// Whether the copy has faults that begin after its start.
    has_new_faults: bool,
}

/// What became of a copy.
pub(super) enum Outcome {
    /// It has stood still for good, with a cycle among these waits.
    Locked(Waits),
    /// It has drained, or had no cycle at some time after it had ceased to stand for the run.
    Free,
    /// It has used up its work before either, and had these waits then.
    Undecided(Waits),
}

/// The means to continue copies of one run.
pub(super) struct Copier<'a> {
    pub threads: usize,
    /// Is called at every barrier, and ends the copy if it fails.
    pub on_barrier: &'a dyn Fn() -> Result<(), Error>,
    /// The work of all copies so far.
    pub work: Work,
}

impl Copier<'_> {
    /// Continues the nodes whose `snapshots` were taken at the start of this `span`, until the outcome is known or
    /// the work of all copies exceeds `max_work`. They go on with the faults of `fabric`, none of which begins later.
    pub fn continue_from(
        &mut self,
        snapshots: Vec<Snapshot>,
        fabric: &Fabric,
        span: Range<Time>,
        max_work: Work,
    ) -> Result<Outcome, Error> {
        let fabric = passive(fabric);
        let (states, transmissions) = self.restore(snapshots, &fabric, span.start);
        let course = Course { start: span.start, end: span.end, has_new_faults: false };
        self.run(&fabric, states, course, transmissions, max_work)
    }

    /// Repeats this `span` of a run of `fabric`, whose nodes began in these `states`, within `max_work`. The copy
    /// takes the run's own course until the watchdog would release a peer or break a cycle.
    pub fn repeat_unhelped(
        &mut self,
        states: Vec<InitialState>,
        fabric: &Fabric,
        span: Range<Time>,
        max_work: Work,
    ) -> Result<Outcome, Error> {
        let end = span.end.min(fabric.settings.stop_time());
        let course = Course { start: span.start, end, has_new_faults: true };
        self.run(&passive(fabric), states, course, 0, max_work)
    }

    /// Repeats the whole run of `fabric`, whose nodes began in these `states`, within `max_work`.
    ///
    /// Unless a node hangs, this copy has no watchdog at all. It is then the very run that a user gets
    /// with `watchdog.action = "off"`.
    pub fn repeat_unwatched(
        &mut self,
        states: Vec<InitialState>,
        fabric: &Fabric,
        max_work: Work,
    ) -> Result<Outcome, Error> {
        let fabric = off_unless_a_node_hangs(fabric.clone(), Time::ZERO);
        self.repeat_unhelped(states, &fabric, Time::ZERO..Time::NEVER, max_work)
    }

    fn run(
        &mut self,
        fabric: &Fabric,
        states: Vec<InitialState>,
        course: Course,
        transmissions: u64,
        max_work: Work,
    ) -> Result<Outcome, Error> {
        let budget = ThreadBudget { threads: self.threads, ..ThreadBudget::default() };
        with_executor(fabric, budget, states, |executor| {
            self.coordinate(executor, fabric, course, transmissions, max_work)
        })
    }

    /// Returns the states of the copy's nodes, and how many link transmissions they have made so far.
    fn restore(
        &mut self,
        mut snapshots: Vec<Snapshot>,
        fabric: &Fabric,
        start: Time,
    ) -> (Vec<InitialState>, u64) {
        snapshots.sort_by_key(|snapshot| snapshot.node);
        let mut transmissions = 0;
        let states = snapshots.iter().map(|snapshot| {
            let (mut node, arrivals) = snapshot.decode();
            node.adopt_faults(fabric, start);
            let progress = node.progress(fabric);
            transmissions += progress.transmissions;
            self.work.transmissions += fabric.topology.ports(node.id()).len() as u64
                * WORK_TO_COPY_A_PORT
                + progress.buffered.0 / fabric.largest_frame().0;
            InitialState::Moved(node, arrivals)
        });
        (states.collect(), transmissions)
    }

    fn coordinate(
        &mut self,
        executor: &mut dyn Executor,
        fabric: &Fabric,
        Course { start, end, has_new_faults }: Course,
        mut transmissions: u64,
        max_work: Work,
    ) -> Result<Outcome, Error> {
        let (quiet_periods, interval) = (quiet_periods(fabric, start), barrier_interval(fabric));
        let (mut barrier, settle) = (BarrierState::starting_at(start), fabric.time_to_settle());
        let mut next_look = end;
        while self.work.is_within(max_work) {
            (self.on_barrier)()?;
            let now = barrier.next(interval);
            let mut report = executor.advance(barrier.from, now)?;
            report.ensure_no_violation(fabric, now)?;
            let progress = &mut report.progress;
            self.work.transmissions += progress.transmissions - transmissions;
            self.work.barriers += 1;
            transmissions = progress.transmissions;
            let may_resume = has_new_faults
                && progress.busy_hosts > 0
                && progress.nodes_with_pending_faults > 0
                && now < next_look;
            if progress.buffered > Bytes::ZERO {
                // Senders give up on messages that are in a deadlock, so the copy goes on without them.
                progress.busy_hosts += 1;
                // It does not wait for a repair, which frees no locked queue and may be hours away.
                progress.nodes_with_pending_faults = 0;
            }
            match barrier.advance(&report, now, quiet_periods) {
                Some(EndReason::Deadlock) => {
                    let waits = Waits::of(executor, &fabric.topology)?;
                    if waits.has_cycle() {
                        return Ok(Outcome::Locked(waits));
                    }
                    // Packets that a hung node holds move again when it recovers, and may lock then.
                    if !may_resume || report.next_event == Time::NEVER {
                        return Ok(Outcome::Free);
                    }
                    barrier = BarrierState::starting_at(report.next_event);
                }
                Some(_) => return Ok(Outcome::Free),
                // The run has been stopped by now, or has had a fault that the copy lacks. Only a cycle
                // that the copy already has is worth following.
                None if now >= next_look => {
                    if !Waits::of(executor, &fabric.topology)?.has_cycle() {
                        return Ok(Outcome::Free);
                    }
                    next_look = now + settle;
                }
                None => {}
            }
        }
        Ok(Outcome::Undecided(Waits::of(executor, &fabric.topology)?))
    }
}

/// Returns when the first fault begins that a copy from `start` does not get.
pub(super) fn next_fault(fabric: &Fabric, start: Time) -> Time {
    let beginnings = fabric.faults.iter().map(|fault| fault.from);
    beginnings.filter(|&from| from >= start).min().unwrap_or(Time::NEVER)
}

/// Returns `fabric` with a watchdog that leaves healthy peers alone.
fn passive(fabric: &Fabric) -> Fabric {
    let mut fabric = fabric.clone();
    fabric.settings.watchdog.is_passive = true;
    fabric
}

/// Returns how long a copy from `start` must stand still. A passive watchdog changes nothing then,
/// unless it has a hung node to give up on. So there is otherwise no need to wait for its timers.
fn quiet_periods(fabric: &Fabric, start: Time) -> QuietPeriods {
    QuietPeriods::of(&off_unless_a_node_hangs(fabric.clone(), start))
}

/// Turns the watchdog of `fabric` off, unless a node is hung at `start` or later.
fn off_unless_a_node_hangs(mut fabric: Fabric, start: Time) -> Fabric {
    let is_hung = |fault: &Fault| {
        matches!(fault.kind, FaultKind::Freeze | FaultKind::PauseStorm { .. })
            && fault.from != Time::NEVER
            && start <= fault.until
    };
    if !fabric.faults.iter().any(is_hung) {
        fabric.settings.watchdog.action = WatchdogAction::Off;
    }
    fabric
}

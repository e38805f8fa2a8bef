//! The windows that are chosen while the fluid pass runs, so that they can run beside it.
//!
//! They are a stratified sample of the traffic. Each stratum is a run of transmissions that pays for one window,
//! which begins at a random place in it. Most windows therefore fall on the heaviest traffic, where they take
//! longest, and those that must wait for the end of the pass are mostly light.
//!
//! Each change of a link also gets a window, which lasts until the routes have converged and the QPs have had time to
//! recover. A run that cannot look back has no other windows, and adds those of its `triggers`.

use fabric_fluid::Fluid;
use fabric_model::fault::FaultKind;
use fabric_model::random::Random;
use fabric_model::units::{Duration, Time};
use fabric_model::workload::LoadKind;
use fabric_model::{Experiment, Fabric};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::budget::Budget;
use crate::candidates::OF_A_FAULT;
use crate::gaps;
use crate::sample::Window;
use crate::span::Span;
use crate::survey::Survey;
use crate::triggers::{Room, Triggers};
use crate::window::warm_up;

/// The share of the budget that the random windows take. It is smaller if the run has reads or writes, because only the
/// end of the pass shows which of those are slow.
const SHARE: f64 = 0.7;
const SHARE_WITH_OPERATIONS: f64 = 0.25;

/// The same in a run that has triggers.
const SHARE_WITH_TRIGGERS: f64 = 0.3;

/// The default budget is enough for so many windows.
const USUAL_WINDOWS: f64 = 16.0;

/// A budget far above the default is for many machines. Its windows are up to so many times smaller, so that each
/// machine gets several.
const MAX_SHRINKING: f64 = 4.0;

/// The shortest and the longest window, in warm-ups.
const MIN_WARM_UPS: u64 = 6;
const MAX_WARM_UPS: u64 = 50;

/// A window goes on for so many warm-ups after the routes have converged. A QP that is silent by then waits for a timeout.
const WARM_UPS_TO_RECOVER: u64 = 3;

/// At most so many changes of links get windows. Those take at most as much as all the other windows together.
const MAX_FAULT_WINDOWS: usize = 64;

/// The first of them begins with the run if that takes at most this share of what they may take. It then inherits no error.
const MAX_SHARE_BEFORE_FAULT: f64 = 0.25;

#[derive(Serialize, Deserialize)]
pub(crate) struct EarlyWindows {
    /// The share of all traffic that they are to have.
    share: f64,
    /// The transmissions of a usual window.
    size: f64,
    warm_up: Duration,
    random: Random,
    /// The transmissions of the strata that have had their windows.
    covered: f64,
    /// Where in its stratum the next window begins, from 0 to 1.
    place: f64,
    open: Option<Open>,
    triggers: Option<Triggers>,
    /// The share of all traffic that triggered windows are to have, and the transmissions that they have had.
    triggered_share: f64,
    triggered: f64,
    /// The times that the faults which are still to come need packets for, the last first.
    at_faults: Vec<Span>,
    /// The transmissions that those may still take.
    left_for_faults: f64,
    /// The windows so far, in order of time.
    pub windows: Vec<Window>,
}

/// A window whose end the pass has yet to reach.
#[derive(Clone, Serialize, Deserialize)]
struct Open {
    from: Time,
    /// Its least length counts from this time.
    at_least_from: Time,
    /// The purpose that a trigger gave it.
    trigger: Option<String>,
    /// If it has a fault, until when that needs packets.
    fault_until: Option<Time>,
}

impl Open {
    fn new(from: Time, trigger: Option<String>) -> Self {
        Self { from, at_least_from: from, trigger, fault_until: None }
    }
}

impl EarlyWindows {
    /// The `tags` are the ids of those that can decide a requirement.
    pub fn new(experiment: &Experiment, tags: &[u32], budget: Budget) -> Self {
        let (fabric, Budget { asked, default, transmissions, .. }) = (&experiment.fabric, budget);
        let mut kinds = fabric.loads.iter().map(|load| &load.kind);
        let share = match kinds.any(|it| matches!(it, LoadKind::Reads(_) | LoadKind::Writes(_))) {
            _ if !budget.can_look_back => SHARE_WITH_TRIGGERS,
            true => SHARE_WITH_OPERATIONS,
            false => SHARE,
        };
        let has_triggers = !budget.can_look_back;
        let shrinking = (asked / default).sqrt().clamp(1.0, MAX_SHRINKING);
        let mut random = Random::new(fabric.seed, "windows", 2);
        Self {
            share: asked * share,
            size: asked.min(default) * transmissions / USUAL_WINDOWS / shrinking,
            warm_up: warm_up(fabric),
            covered: 0.0,
            place: random.unit(),
            random,
            open: None,
            triggers: has_triggers.then(|| Triggers::new(experiment, tags, budget)),
            triggered_share: asked * (1.0 - share),
            triggered: 0.0,
            at_faults: times_of_faults(fabric),
            left_for_faults: asked * transmissions,
            windows: Vec::new(),
        }
    }

    /// Adds the open window if it has ended by `now`, up to which the `survey` goes.
    pub fn close(&mut self, survey: &Survey, now: Time) {
        if let Some(mut open) = self.open.take() {
            let mut until = self.end_of(&open, survey);
            while self.hold_fault(&mut open, until.min(now)) {
                until = self.end_of(&open, survey);
            }
            if until >= now {
                self.open = Some(open);
                return;
            }
            let span = Span { from: open.from, until };
            // If the traffic ended within the warm-up, the stratum gets another try.
            let measured = Span { from: span.from + self.warm_up, until };
            if survey.transmissions_in(measured) == 0.0 {
                return;
            }
            // Thinning may save less than is asked of it.
            let cost = survey.transmissions_in(span) * self.share_to_keep(span, survey).sqrt();
            let fault = open.fault_until;
            if fault.is_some() {
                self.left_for_faults -= cost;
            }
            if open.trigger.is_some() {
                self.triggered += if fault.is_some() { cost.min(self.size) } else { cost };
            } else {
                self.covered += cost.max(self.size) / self.share;
                self.place = self.random.unit();
            }
            let purpose = open.trigger.unwrap_or_else(|| "at random".to_owned());
            self.windows.push(Window { span, purpose });
        }
    }

    /// Returns whether a window begins in the slot that `fluid` is about to take, which lasts `until` then.
    pub fn open(
        &mut self,
        survey: &Survey,
        fluid: &Fluid<'_>,
        until: Time,
        experiment: &Experiment,
    ) -> bool {
        let (now, was_open) = (fluid.now(), self.open.is_some());
        if let Some(slot) = survey.slots.last().filter(|slot| slot.span.until == now) {
            let earned = self.triggered_share * survey.transmissions();
            let room = match self.triggered + self.size <= earned {
                _ if was_open => Room::InWindow,
                true => Room::ForAny,
                false => Room::OnlyForFirsts,
            };
            let triggers = self.triggers.as_mut();
            let trigger =
                triggers.and_then(|it| it.after_slot(&slot.signals, fluid, room, experiment));
            if !was_open && (trigger.is_some() || self.is_stratum_due(survey, now)) {
                self.open = Some(Open::new(now, trigger));
            }
        }
        let lead = self.warm_up + survey.step;
        let start_for = |at: Time| ((at - lead).next_multiple(survey.step) - survey.step).max(now);
        let fault = self.at_faults.last().filter(|it| it.from < until + lead);
        if let Some(fault) = fault.filter(|_| self.left_for_faults > 0.0) {
            let from = start_for(fault.from);
            let open = self.open.get_or_insert(Open::new(from, Some(OF_A_FAULT.to_owned())));
            if survey.transmissions() <= MAX_SHARE_BEFORE_FAULT * self.left_for_faults
                && self.windows.iter().all(|it| it.purpose != OF_A_FAULT)
            {
                open.from = Time::ZERO;
            }
            open.fault_until = open.fault_until.max(self.at_faults.pop().map(|it| it.until));
        }
        while let Some((at, purpose)) =
            self.triggers.as_mut().and_then(|it| it.take_scheduled(until + lead))
        {
            let from = start_for(at);
            self.open.get_or_insert(Open::new(from, Some(purpose))).at_least_from = from;
        }
        !was_open && self.open.is_some()
    }

    /// Returns a time before which no window begins that is still to be closed, if there is such a window.
    pub fn next_start(&self) -> Option<Time> {
        self.open.as_ref().map(|open| open.from)
    }

    /// Returns the share of its traffic to which a window is to be [thinned](crate::thinning). That is done only
    /// where there are triggers, and never around a fault, whose victims might be left out.
    pub fn share_to_keep(&self, span: Span, survey: &Survey) -> f64 {
        let is_whole =
            self.triggers.is_none() || survey.slots_in(span).iter().any(|it| it.signals.has_fault);
        if is_whole { 1.0 } else { (self.size / survey.transmissions_in(span)).min(1.0) }
    }

    fn is_stratum_due(&self, survey: &Survey, now: Time) -> bool {
        // The traffic of the last moments tells what the shortest window would cost now.
        let last = Span { from: now - self.warm_up, until: now };
        let cost = (survey.transmissions_in(last) * MIN_WARM_UPS as f64).max(self.size);
        let cost = if self.triggers.is_some() { (cost * self.size).sqrt() } else { cost };
        survey.transmissions() > self.covered + self.place * cost / self.share
    }

    /// Makes an `open` window hold the next fault too, if that comes too soon after `until` for another to warm up.
    fn hold_fault(&mut self, open: &mut Open, until: Time) -> bool {
        let fault = self.at_faults.pop_if(|it| it.from < until + self.warm_up);
        let held = fault.filter(|it| it.from >= open.from);
        open.fault_until = open.fault_until.max(held.map(|it| it.until));
        fault.is_some()
    }

    /// Returns the end of an `open` window, as far as the `survey` shows it.
    fn end_of(&self, open: &Open, survey: &Survey) -> Time {
        let time_with = |transmissions: f64| {
            let full = survey.transmissions_before(open.from) + transmissions;
            if full < survey.transmissions() { survey.time_of(full) } else { Time::NEVER }
        };
        let [earliest, latest] =
            [MIN_WARM_UPS, MAX_WARM_UPS].map(|it| open.at_least_from + self.warm_up * it);
        // A window that is only for a fault ends with it, so that the later faults can have theirs.
        let is_of_fault = open.trigger.as_deref() == Some(OF_A_FAULT);
        let usual = time_with(if is_of_fault { 0.0 } else { self.size }).clamp(earliest, latest);
        let for_fault = open.fault_until.map(|it| it.min(time_with(self.left_for_faults.max(0.0))));
        usual.max(for_fault.unwrap_or(usual)).next_multiple(survey.step)
    }
}

/// Returns the times that the first faults need packets for, the last first.
fn times_of_faults(fabric: &Fabric) -> Vec<Span> {
    let slow = fabric.faults.iter().filter(|it| matches!(it.kind, FaultKind::SlowLink { .. }));
    let all = gaps::stale_spans(fabric).into_iter().chain(slow.map(|it| Span::at(it.from)));
    let recovery = warm_up(fabric) * WARM_UPS_TO_RECOVER;
    let first = all.k_smallest(MAX_FAULT_WINDOWS);
    first.rev().map(|it| Span { until: it.until + recovery, ..it }).collect()
}

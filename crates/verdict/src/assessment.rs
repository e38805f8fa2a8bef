//! One scheme against one requirement.

use fabric_explain::longest_wait;
use fabric_measure::metrics::show_difference;
use fabric_measure::{Figure, Metrics, Provenance, Provenances, show};
use fabric_records::Engine;
use fabric_scenario::{Better, Metric, Requirement, Unit};
use serde::{Deserialize, Serialize};

use super::{
    Bound, Cause, Diagnosis, OverSeeds, RequirementStatus, RunResult, ShownFigure, is_estimate,
    with_sign,
};

/// One scheme against one requirement. Its worst seed decides, since nobody gets to choose the
/// hash that their fabric draws.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assessment {
    /// What was asked.
    pub requirement: Requirement,
    /// The answer.
    #[serde(rename = "mark")]
    pub status: RequirementStatus,
    /// The least exact engine that the figure of any seed rests on.
    #[serde(default)]
    pub basis: Engine,
    /// The worst figure of any seed.
    pub worst: Option<Figure>,
    /// What that figure was taken from, such as the job that has it.
    pub source: Provenance,
    /// The room that this leaves. See [`Requirement::margin`].
    pub margin: Option<Figure>,
    /// On how many seeds it was met.
    pub seeds_met: usize,
    /// Of how many.
    pub seeds: usize,
    /// Why it does not pass, from its worst seed. The bound is the tightest of any seed, since all
    /// of them must pass.
    #[serde(flatten)]
    pub diagnosis: Option<Diagnosis>,
}

impl Assessment {
    /// Judges the figures of one run for each seed.
    pub fn of(requirement: &Requirement, runs: &[(&Metrics, &Provenances)]) -> Self {
        let key = requirement.key();
        let measured = || runs.iter().copied().filter(|run| run.0.get(&key).is_some());
        let are_met = || measured().filter_map(|(it, sources)| it.meets(requirement, sources));
        let status = runs.iter().map(|(metrics, sources)| metrics.mark(requirement, sources)).max();
        // A figure that would pass, but meets no limit, misses by as much as it can.
        let is_void = |(metrics, sources): &(&Metrics, &Provenances)| {
            metrics.get(&key).is_some_and(|figure| requirement.is_met_by(figure))
                && metrics.meets(requirement, sources) == Some(false)
        };
        let has_void = measured().any(|run| is_void(&run));
        let is_unfinished = |it: &Provenance| it.never_finished.is_some();
        let deciding = measured()
            .filter(|run| !has_void || is_void(run) || run.1.get(&key).is_some_and(is_unfinished));
        let (worst, source) = OverSeeds::of(&key, deciding).map(|it| it.worst()).unzip();
        let source = source
            .unwrap_or_else(|| Provenance { load: key.load.clone(), ..Provenance::default() });
        let is_hopeless =
            has_void || is_unfinished(&source) && key.metric.better() == Better::Lower;
        let margin =
            |it| Figure(if is_hopeless { f64::NEG_INFINITY } else { requirement.margin(it) });
        Self {
            requirement: requirement.clone(),
            status: status.unwrap_or(RequirementStatus::Unmeasured),
            basis: measured()
                .filter_map(|it| Some(it.1.get(&key)?.basis))
                .max()
                .unwrap_or_default(),
            worst: worst.map(Figure),
            source,
            margin: worst.map(margin),
            seeds_met: are_met().filter(|&it| it).count(),
            seeds: runs.len(),
            diagnosis: None,
        }
    }

    /// Adds the reason why it does not pass, from the `runs` that it was assessed on.
    pub(super) fn with_diagnosis(self, runs: &[&RunResult]) -> Self {
        let key = self.requirement.key();
        let worst = runs.iter().find(|run| {
            let never_finished = run.sources.get(&key).and_then(|source| source.never_finished);
            run.metrics.get(&key).map(Figure) == self.worst
                && never_finished == self.source.never_finished
        });
        let diagnosis = match (self.status, worst) {
            (RequirementStatus::Pass | RequirementStatus::Unsure, _) => None,
            (RequirementStatus::Fail, Some(worst)) => {
                Some(diagnose(&self.requirement, worst, runs))
            }
            _ => Some(Diagnosis::unknown("Not every run has this figure.")),
        };
        Self { diagnosis, ..self }
    }

    /// Whether it passes, or is unsure although the estimate of every seed meets the limit.
    pub fn is_likely_met(&self) -> bool {
        matches!(self.status, RequirementStatus::Pass | RequirementStatus::Unsure)
            && self.seeds_met == self.seeds
    }

    /// If the worst figure is an estimate, its engine and its interval, as in "sampled, 5 ms to 7 ms".
    pub fn basis_in_words(&self) -> Option<String> {
        let words = self.source.basis_in_words(self.requirement.metric)?;
        let reason =
            self.source.unbounded.as_ref().filter(|_| self.status == RequirementStatus::Unsure);
        Some(reason.map_or(words.clone(), |reason| format!("{words}, because {reason}")))
    }

    /// The main reason why it does not pass.
    pub fn cause(&self) -> Option<Cause> {
        self.diagnosis.as_ref().map(|diagnosis| diagnosis.cause)
    }

    /// If it fails, its causes, as in "pauses and path collisions". If none is known, the longest wait
    /// is added, as in "not tested (time spent: 62% paused)".
    pub fn causes_in_words(&self) -> Option<String> {
        let diagnosis =
            self.diagnosis.as_ref().filter(|_| self.status == RequirementStatus::Fail)?;
        let cause = cause_in_words(diagnosis);
        Some(match longest_wait(self.requirement.metric, &diagnosis.waits) {
            Some(wait) if diagnosis.cause == Cause::Unknown => {
                format!("{cause} (time spent: {wait})")
            }
            _ => cause,
        })
    }

    /// Whether any run came to an end by which it can be judged. If none did, it has neither passed nor failed.
    pub fn is_judged(&self) -> bool {
        self.seeds > 0 || self.status == RequirementStatus::Fail
    }

    /// The word that a table has for its mark.
    pub fn word(&self) -> &'static str {
        if self.is_judged() { self.status.word() } else { "not judged" }
    }

    /// The worst seed's figure, or its [objection](Self::objection).
    pub fn figure(&self) -> Option<ShownFigure> {
        let shown = ShownFigure::of(self.requirement.metric, self.worst?.0, Some(&self.source));
        Some(match self.objection() {
            Some(objection) => ShownFigure { text: objection.to_owned(), ..shown },
            None => shown,
        })
    }

    /// If the figure is the share of one transfer's time that was paused, both times, as in "paused for 500 µs of 2 ms".
    pub fn pause_in_words(&self) -> Option<String> {
        let is_share =
            matches!(self.requirement.metric, Metric::PausedShare | Metric::PausedShareMax);
        // Windows of packets correct the share, and not the times that it was taken from.
        let (from_ns, until_ns) =
            self.source.during_ns.filter(|_| is_share && !is_estimate(&self.source))?;
        let whole_ns = until_ns.saturating_sub(from_ns) as f64;
        let [paused, whole] =
            [self.worst?.0 * whole_ns, whole_ns].map(|it| show(Unit::Nanoseconds, it));
        Some(format!("paused for {paused} of {whole}"))
    }

    /// If it fails although its figure would pass, the words to show in place of that figure.
    pub fn objection(&self) -> Option<&'static str> {
        let would_pass = self.worst.is_some_and(|worst| self.requirement.is_met_by(worst.0));
        let words = if self.source.queues_at_limit.is_some() { "at limit" } else { "unfinished" };
        (self.status == RequirementStatus::Fail && would_pass).then_some(words)
    }

    /// What was asked: "read p99 under 8 ms", "no overflow".
    pub fn title(&self) -> String {
        requirement_title(&self.requirement)
    }

    /// The verb for its mark, which follows "it" and comes before its [title](Self::title).
    pub fn verb(&self) -> &'static str {
        match self.status {
            _ if !self.is_judged() => "is not judged on",
            RequirementStatus::Pass => "meets",
            RequirementStatus::Unsure => "may or may not meet",
            RequirementStatus::Fail | RequirementStatus::Unmeasured => "fails",
        }
    }

    /// What was measured: "6 ms, 2 ms to spare", "9 ms, 1 ms over; met on 3 of 5 seeds".
    pub fn finding(&self) -> String {
        let metric = self.requirement.metric;
        let (
            Some(Figure(worst)),
            RequirementStatus::Pass | RequirementStatus::Fail | RequirementStatus::Unsure,
        ) = (self.worst, self.status)
        else {
            let words = if self.is_judged() { "could not be measured" } else { "no run ended" };
            return words.to_owned();
        };
        let mut text = with_sign(show(metric.unit(), worst), is_estimate(&self.source));
        if let Some(margin) = self.margin_in_words() {
            text += &format!(", {margin}");
        }
        if let Some(remark) = self.source.remark(metric).strip_prefix(", ") {
            text += &format!(" ({remark})");
        }
        if let Some(basis) = self.basis_in_words() {
            text += &format!("; {basis}");
        }
        if self.status == RequirementStatus::Fail && self.seeds > 1 {
            text += &format!("; met on {} of {} seeds", self.seeds_met, self.seeds);
        }
        text
    }

    /// "2 ms to spare", "1 ms over" or "3 GB/s short". A limit of 0 leaves nothing to add to the figure.
    pub fn margin_in_words(&self) -> Option<String> {
        let Requirement { metric, limit, .. } = self.requirement;
        let worst = self.worst.filter(|worst| limit > 0.0 && worst.0.is_finite())?.0;
        let side = match (self.status, metric.better()) {
            (RequirementStatus::Unmeasured | RequirementStatus::Unsure, _) => return None,
            _ if self.objection().is_some() => return None,
            (RequirementStatus::Pass, _) => "to spare",
            (_, Better::Lower) => "over",
            (_, Better::Higher) => "short",
        };
        let about = if is_estimate(&self.source) { "about " } else { "" };
        Some(format!("{about}{} {side}", show_difference(metric.unit(), (worst - limit).abs())))
    }
}

/// The causes of a miss, as in "pauses and path collisions". Only a bound or a rerun names one, so if there is none,
/// this says whether the reruns are still to be done.
pub fn cause_in_words(diagnosis: &Diagnosis) -> String {
    match diagnosis.cause {
        Cause::Unknown if diagnosis.needs_reruns => "not tested".to_owned(),
        Cause::Unknown => "not found".to_owned(),
        _ => diagnosis.causes_in_words(),
    }
}

/// A requirement in words: "read p99 under 8 ms", "no overflow".
pub fn requirement_title(requirement: &Requirement) -> String {
    let Requirement { metric, limit, is_strict, .. } = *requirement;
    let subject = requirement.key().title();
    let comparison = match (metric.better(), is_strict) {
        (Better::Lower, _) if limit == 0.0 => return format!("no {subject}"),
        (Better::Lower, true) => "under",
        (Better::Lower, false) => "at most",
        (Better::Higher, true) => "over",
        (Better::Higher, false) => "at least",
    };
    format!("{subject} {comparison} {}", show(metric.unit(), limit))
}

fn diagnose(requirement: &Requirement, worst: &RunResult, runs: &[&RunResult]) -> Diagnosis {
    let Some(own) = worst.diagnosis(requirement) else {
        return Diagnosis::unknown("The run's records were not examined for this requirement.");
    };
    let mut diagnosis = Diagnosis { seed: Some(worst.seed), ..own.clone() };
    if runs.len() > 1 {
        diagnosis.evidence = format!("Seed {}: {}", worst.seed, diagnosis.evidence);
    }
    let margin = |bound: &Bound| requirement.margin(bound.figure.0);
    let bounds = runs.iter().filter_map(|run| run.diagnosis(requirement)?.best_possible.clone());
    diagnosis.best_possible = bounds.min_by(|a, b| margin(a).total_cmp(&margin(b)));
    diagnosis
}

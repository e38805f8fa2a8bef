//! The rule that names causes. `docs/causes.md` describes it.
//!
//! A cause is named only if a bound proves it, if a rerun without it closes most of the gap, or if it
//! misses the limit in a rerun from which the other causes have been taken away. The rule simulates
//! nothing. It reads the [`Reruns`] that have been done, and asks for the next one that it needs.

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_measure::phrases::{capitalised, listed, listed_briefly};
use fabric_measure::{Better, Metric, MetricKey, Metrics, Provenances, Requirement, Unit, show};
use fabric_records::encoding;
use itertools::Itertools;

use crate::reruns::{Removal, Rerun, RerunFigures, Reruns};
use crate::waits::Waits;
use crate::{Bound, Cause, Diagnoses, Diagnosis};

/// A requirement that one run missed, with all that its own records say about that. If several loads miss it,
/// each has an inquiry of its own.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Inquiry {
    /// What was missed.
    #[borsh(serialize_with = "encoding::write_json", deserialize_with = "encoding::read_json")]
    pub requirement: Requirement,
    /// If the requirement is on the worst of all loads, the tag of the one by whose figure every rerun is judged.
    pub(crate) load: Option<String>,
    /// The name of the job that has the figure, if other jobs have its tag.
    pub(crate) job: Option<String>,
    /// The run's figure, which is the worst possible if its load never finished.
    pub(crate) figure: f64,
    /// The best possible figure, and the cause that sets it.
    pub(crate) bound: Option<(Bound, Cause)>,
    /// What the run has that could be to blame, from the most exceptional to the most ordinary.
    pub(crate) suspects: Vec<Suspect>,
    /// The schemes that are tried in place of the run's own.
    #[borsh(deserialize_with = "encoding::read_words")]
    pub(crate) other_schemes: Vec<&'static str>,
    /// Whether any port of the run was paused, or waited for credit.
    pub(crate) has_pauses: bool,
    pub(crate) waits: Waits,
}

/// A possible cause, and the change that takes it away.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Suspect {
    pub cause: Cause,
    pub removal: Removal,
    /// Whether the change brings selective repeat to a run that resent dropped packets by go-back-N. It
    /// then also repairs drops sooner, so it shows its cause only if the other changes end the drops.
    pub repairs_drops: bool,
}

/// A cause that has been shown.
struct Finding {
    cause: Cause,
    /// How much of the gap it explains, in the metric's unit.
    explains: f64,
    proof: String,
}

/// Each step of the rule gives its answer, or the rerun that it lacks.
type Step<T> = Result<T, Rerun>;

/// A rerun that has a figure.
#[derive(Clone)]
struct Trial {
    rerun: Rerun,
    figure: f64,
}

impl Inquiry {
    /// The requirement on the load that is meant.
    pub fn judged(&self) -> Requirement {
        let load = self.load.clone().or_else(|| self.requirement.load.clone());
        Requirement { load, ..self.requirement.clone() }
    }

    /// The next rerun that is needed, unless these `reruns` settle the causes.
    pub fn next_rerun(&self, reruns: &Reruns) -> Option<Rerun> {
        self.find(reruns, &mut Vec::new()).err()
    }

    /// The causes that the bounds and these `reruns` show, for each requirement that has `inquiries`.
    pub fn diagnoses(inquiries: &[Self], reruns: &Reruns) -> Diagnoses {
        let of_requirement = |loads: &[Self]| {
            let requirement = &loads[0].requirement;
            let each = loads.iter().map(|inquiry| {
                let mut diagnosis = inquiry.diagnosis(reruns);
                if let Some(tag) = inquiry.load.as_ref().filter(|_| loads.len() > 1) {
                    diagnosis.evidence = format!("For {tag}: {}", diagnosis.evidence);
                }
                diagnosis
            });
            let mut all =
                each.reduce(|all, next| all.joined(next, requirement)).unwrap_or_default();
            if all.needs_reruns {
                let sought = if all.causes.is_empty() { "the cause" } else { "any further cause" };
                let hint = format!("`fabric-bench explain RUN --causes` finds {sought} by reruns.");
                all.evidence = format!("{} {hint}", all.evidence).trim_start().to_owned();
            }
            (requirement.clone(), all)
        };
        inquiries.chunk_by(|a, b| a.requirement == b.requirement).map(of_requirement).collect()
    }

    /// The causes that the bound and these `reruns` show for one load.
    fn diagnosis(&self, reruns: &Reruns) -> Diagnosis {
        let mut findings = Vec::new();
        let needs_reruns = self.find(reruns, &mut findings).is_err();
        findings.extend(self.proved_by_bound());
        findings.sort_by(|a, b| b.explains.total_cmp(&a.explains));
        let findings = Vec::from_iter(findings.into_iter().unique_by(|it| it.cause as u8));
        let causes = Vec::from_iter(findings.iter().map(|it| it.cause));

        let mut sentences = Vec::from_iter(findings.into_iter().map(|it| it.proof).dedup());
        if causes.is_empty() && !needs_reruns {
            sentences.extend(self.no_single_cause(reruns));
        }
        sentences.extend(self.waits.sentences(&causes));
        if causes.contains(&Cause::PathCollisions) {
            let cure = "More `nic.qps`, spraying or packed placement would reduce the collisions.";
            sentences.push(cure.to_owned());
        }
        if causes.contains(&Cause::EarlyTimeouts) {
            let cure = "`nic.rto`, and `nccl.rto` for collectives, should be longer than a round trip with its queues.";
            sentences.push(cure.to_owned());
        }
        Diagnosis {
            cause: causes.first().copied().unwrap_or_default(),
            causes,
            needs_reruns,
            evidence: sentences.join(" "),
            waits: self.waits.shares.clone(),
            seed: None,
            best_possible: self.bound.as_ref().map(|(bound, _)| bound.clone()),
        }
    }

    /// Adds the causes that reruns show to the `findings`, as far as these `reruns` go.
    fn find(&self, reruns: &Reruns, findings: &mut Vec<Finding>) -> Step<()> {
        // No rerun beats a bound whose cause it cannot take away, so none would close most of the gap.
        let floor = self.proved_by_bound().filter(|it| !self.is_suspect(it.cause));
        if floor.as_ref().is_some_and(|it| self.is_most(it.explains)) {
            return Ok(());
        }
        let (mut closing, mut meeting) = (None, None);
        let mut has_tried_mending = false;
        for (cause, rerun) in self.single_removals() {
            // Another scheme or more buffer may get by with two defects, of which neither alone mends the miss.
            if !cause.is_defect()
                && !std::mem::replace(&mut has_tried_mending, true)
                && let Some(defects) = self.shown_together(reruns)?
            {
                findings.extend(closing.into_iter().chain(defects));
                return Ok(());
            }
            let Some(trial) = self.trial_alone(reruns, rerun)? else { continue };
            if self.is_met(&trial) {
                meeting = Some((self.shown_alone(reruns, cause, &trial)?, trial));
                break;
            }
            if closing.is_none() && self.closes_most(trial.figure) {
                closing = Some(self.shown_alone(reruns, cause, &trial)?);
            }
        }
        findings.extend(closing);
        let met_without = meeting.as_ref().map(|(finding, _)| finding.cause);
        if let Some((finding, trial)) = meeting {
            findings.push(finding);
            // Every other suspect is still there in this rerun, so none of them misses the limit by
            // itself. But other loads take the pauses and the collisions that they cause away with them.
            if !matches!(trial.rerun.without[..], [Removal::OtherLoads { .. }]) {
                return Ok(());
            }
        }
        let harmful = self.harmful_suspects(reruns)?;
        let suspects = self.testable_suspects(reruns, &harmful)?;
        let Some(clean) = self.clean_trial(reruns, &suspects)? else { return Ok(()) };
        let (mut others, cured) = self.put_back(reruns, &suspects, clean)?;
        if let Some(cause) = met_without {
            // If curing other causes is enough, the other loads did their harm only through those.
            let is_named = |it: &Finding| [cause, Cause::OtherTraffic].contains(&it.cause);
            if self.is_met(&cured) && !others.is_empty() && !others.iter().any(is_named) {
                findings.pop();
            }
        } else if floor.is_none()
            && !self.is_met(&cured)
            && let Some(clean) = self.clean_trial(reruns, &harmful)?
            && !self.is_met(&clean)
        {
            others.extend(self.floor(reruns, &clean)?);
        }
        findings.extend(others);
        Ok(())
    }

    /// The defects that are causes, if the run has several and meets the limit once all are mended.
    fn shown_together(&self, reruns: &Reruns) -> Step<Option<Vec<Finding>>> {
        let mut defects = self.harmful_suspects(reruns)?;
        defects.retain(|it| it.cause.is_defect() && !it.repairs_drops);
        if defects.len() < 2 {
            return Ok(None);
        }
        let mended = self.trial(reruns, Rerun { without: removals(&defects), scheme: None })?;
        let Some(mended) = mended.filter(|it| self.is_met(it)) else { return Ok(None) };
        Ok(Some(self.put_back(reruns, &defects, mended)?.0))
    }

    /// The suspects, less any table of `[switch.named]` without which the figure is worse.
    fn harmful_suspects(&self, reruns: &Reruns) -> Step<Vec<Suspect>> {
        let mut kept = Vec::new();
        for suspect in &self.suspects {
            let rerun = Rerun { without: vec![suspect.removal.clone()], scheme: None };
            let is_worse = |it: Trial| self.excess(it.figure) > self.excess(self.figure);
            if suspect.cause != Cause::OddSwitch
                || !self.trial(reruns, rerun)?.is_some_and(is_worse)
            {
                kept.push(suspect.clone());
            }
        }
        Ok(kept)
    }

    /// The finding of a `trial` that takes only `cause` away.
    fn shown_alone(&self, reruns: &Reruns, cause: Cause, trial: &Trial) -> Step<Finding> {
        let proof = format!("{}.", capitalised(&self.outcome(trial)));
        let finding = Finding { cause, explains: f64::INFINITY, proof };
        if cause == Cause::OtherTraffic
            && let Some(more) = self.harm_by_pauses(reruns)?
        {
            let proof = format!("{} {more}", finding.proof);
            return Ok(Finding { cause: Cause::Pauses, proof, ..finding });
        }
        Ok(finding)
    }

    /// The proof that other loads do their harm with their pauses, and not with their data.
    ///
    /// Unlimited buffers alone may not show that, because an incast that is never paused fills the uplinks
    /// that it shares. So the pauses are taken away from a control in which those links are much faster.
    fn harm_by_pauses(&self, reruns: &Reruns) -> Step<Option<String>> {
        if !self.suspects.iter().any(|it| it.removal == Removal::Pauses) {
            return Ok(None);
        }
        let trial = |without| self.trial(reruns, Rerun { without, scheme: None });
        let control = trial(vec![Removal::FabricBottlenecks])?;
        let Some(control) = control.filter(|it| !self.closes_most(it.figure)) else {
            return Ok(None);
        };
        let unpaused = trial(vec![Removal::FabricBottlenecks, Removal::Pauses])?;
        Ok(unpaused.filter(|it| self.closes_most(it.figure)).map(|unpaused| {
            let (outcome, figure) = (self.outcome(&control), self.shown(unpaused.figure));
            format!("With those loads, {outcome}, but {figure} if switches also never pause.")
        }))
    }

    /// The `suspects`, less those whose removal [repairs drops](Suspect::repairs_drops) that remain when
    /// all the others are taken away.
    fn testable_suspects(&self, reruns: &Reruns, suspects: &[Suspect]) -> Step<Vec<Suspect>> {
        let others = Vec::from_iter(suspects.iter().filter(|it| !it.repairs_drops).cloned());
        if others.is_empty() || others.len() == suspects.len() {
            return Ok(others);
        }
        let rerun = Rerun { without: removals(&others), scheme: None };
        let figures = reruns.get(&rerun, &self.judged()).ok_or(rerun)?;
        let drops = figures.and_then(|it| it.0.get(Metric::Drops));
        Ok(if drops == Some(0.0) { suspects.to_vec() } else { others })
    }

    /// The trial of a `rerun` that takes one suspect away. If the run's scheme does not allow that, the
    /// last of the other schemes stands in, unless it closes most of the gap by itself.
    fn trial_alone(&self, reruns: &Reruns, rerun: Rerun) -> Step<Option<Trial>> {
        let trial = self.trial(reruns, rerun.clone())?;
        if trial.is_some() || rerun.scheme.is_some() {
            return Ok(trial);
        }
        let scheme = self.other_schemes.last().map(|&name| name.to_owned());
        match self.trial(reruns, Rerun { without: Vec::new(), scheme: scheme.clone() })? {
            Some(control) if !self.is_met(&control) && !self.closes_most(control.figure) => {
                self.trial(reruns, Rerun { scheme, ..rerun })
            }
            _ => Ok(None),
        }
    }

    /// The reruns that each take one suspect away. The scheme comes last, because it may only be
    /// reacting to one of the others.
    fn single_removals(&self) -> impl Iterator<Item = (Cause, Rerun)> {
        let without = self.suspects.iter().filter(|it| !it.repairs_drops).map(|suspect| {
            (suspect.cause, Rerun { without: vec![suspect.removal.clone()], scheme: None })
        });
        let under = self.other_schemes.iter().map(|&name| {
            (Cause::CongestionControl, Rerun { without: Vec::new(), scheme: Some(name.to_owned()) })
        });
        without.chain(under)
    }

    /// Takes all the `suspects` away. Returns the first trial that meets the limit, under the run's own scheme
    /// or another, or else the best.
    fn clean_trial(&self, reruns: &Reruns, suspects: &[Suspect]) -> Step<Option<Trial>> {
        let others = self.other_schemes.iter().map(|&name| Some(name.to_owned()));
        let mut trials = Vec::new();
        for scheme in [None].into_iter().chain(others) {
            trials.extend(self.trial(reruns, Rerun { without: removals(suspects), scheme })?);
            if trials.last().is_some_and(|it| self.is_met(it)) {
                break;
            }
        }
        Ok(trials
            .into_iter()
            .min_by(|a, b| self.excess(a.figure).total_cmp(&self.excess(b.figure))))
    }

    /// Puts the run's own scheme and then each of the `suspects` back into the `clean` trial, the most
    /// ordinary first. One that makes most of the resulting trial's gap is a cause, and is left out again.
    /// Returns those causes, and the trial that lacks only them.
    fn put_back(
        &self,
        reruns: &Reruns,
        suspects: &[Suspect],
        clean: Trial,
    ) -> Step<(Vec<Finding>, Trial)> {
        // Some can come back only with the run's own routing, even if that is a cause. One is a scheme that
        // needs one path for each QP. The other is go-back-N, as a path for each packet needs selective repeat.
        let mut steps = vec![(Cause::CongestionControl, None, false)];
        for Suspect { cause, removal, .. } in suspects.iter().rev() {
            steps.push((*cause, Some(removal), *removal == Removal::Reordering));
            if matches!(removal, Removal::Collisions { .. }) {
                steps.push((Cause::CongestionControl, None, true));
            }
        }
        let (mut base, mut findings) = (clean, Vec::new());
        for (cause, removal, needs_own_routing) in steps {
            let mut rerun = base.rerun.clone();
            if needs_own_routing {
                rerun.without.retain(|it| !matches!(it, Removal::Collisions { .. }));
            }
            let Some(before) = self.trial(reruns, rerun)? else { continue };
            let mut rerun = before.rerun.clone();
            match removal {
                Some(removal) => rerun.without.retain(|it| it != removal),
                None => rerun.scheme = None,
            }
            let Some(whole) = self.trial(reruns, rerun)? else { continue };
            // The other jobs of the tag come back with the other loads, and their own misses are no harm to this one.
            let brings_jobs_back = matches!(removal, Some(Removal::OtherLoads { .. }));
            let of_job = self.figure_of_job(reruns, &whole.rerun).filter(|_| brings_jobs_back);
            let trial = Trial { figure: of_job.unwrap_or(whole.figure), ..whole.clone() };
            let remaining = self.excess(before.figure).max(0.0);
            let explains = self.excess(trial.figure) - remaining;
            if (self.is_met(&before) && !self.is_met(&trial)) || explains > remaining {
                let [with, without] = [trial.figure, before.figure].map(|it| self.shown(it));
                let others = if before.rerun == base.rerun {
                    "the other causes"
                } else {
                    "all but the collisions"
                };
                let proof = format!(
                    "Even with {others} taken away, a rerun with {cause} gives {with}, against {without}."
                );
                findings.push(Finding {
                    cause,
                    explains: explains.min(self.excess(self.figure)),
                    proof,
                });
            } else if before.rerun == base.rerun {
                base = whole;
            }
        }
        Ok((findings, base))
    }

    /// Explains a `clean` rerun that still misses the limit. Faster links divide its time into the part
    /// that the line rate sets and the rest, which is latency, computation or the wait for the start.
    fn floor(&self, reruns: &Reruns, clean: &Trial) -> Step<Vec<Finding>> {
        let metric = self.requirement.metric;
        let is_slowdown = matches!(metric, Metric::SlowdownP50 | Metric::SlowdownP99);
        let is_time = matches!(
            metric.unit(),
            Unit::Nanoseconds | Unit::GigabytesPerSecond | Unit::GigabitsPerSecond
        );
        if !(is_slowdown || is_time) || metric == Metric::LongestPause {
            return Ok(Vec::new());
        }
        // Faster links need larger buffers, so it must first be known what those alone do. Too few credits, or a low
        // XOFF threshold, let a link run dry.
        if self.has_pauses && !clean.rerun.without.contains(&Removal::Pauses) {
            let mut rerun = clean.rerun.clone();
            rerun.without.push(Removal::Pauses);
            let closes_most = |it: &Trial| self.excess(it.figure) < self.excess(clean.figure) / 2.0;
            if let Some(unpaused) = self.trial(reruns, rerun)?.filter(closes_most) {
                let proof = format!("{}.", capitalised(&self.outcome(&unpaused)));
                let explains = self.excess(clean.figure) - self.excess(unpaused.figure).max(0.0);
                let mut findings = vec![Finding { cause: Cause::Pauses, explains, proof }];
                if !self.is_met(&unpaused) {
                    findings.extend(self.floor(reruns, &unpaused)?);
                }
                return Ok(findings);
            }
        }
        let without = clean.rerun.without.iter().cloned().chain([Removal::LineRate]).collect();
        // Another scheme's parameters would not suit the faster links.
        let rerun = Rerun { without, scheme: Some("pfc-only".to_owned()) };
        let Some(fast) = self.trial(reruns, rerun)? else { return Ok(Vec::new()) };

        // A bandwidth is the inverse of a time, so one function converts both ways.
        let as_time = |it: f64| if metric.better() == Better::Higher { it.recip() } else { it };
        let (time, limit) = (as_time(clean.figure), as_time(self.requirement.limit));
        let sending = (time - as_time(fast.figure)) / (1.0 - Removal::SPEED_UP.recip());
        // A slowdown is relative to the latency, so the rest of it is no cause.
        let rest = if is_slowdown { 0.0 } else { time - sending };
        let closes_most = self.excess(fast.figure) < self.excess(clean.figure) / 2.0;
        let mut parts = Vec::new();
        if closes_most || (sending > limit && time.is_finite()) {
            parts.push((Cause::LineRate, sending));
        }
        if rest > limit {
            parts.push((self.waits.apart_from_links(1.0 - time / as_time(self.figure)), rest));
        }
        parts.sort_by(|a, b| b.1.total_cmp(&a.1));
        let proof = format!(
            "With no other trouble it is still {}, and a rerun with links {} times as fast gives {}.",
            self.shown(clean.figure),
            Removal::SPEED_UP,
            self.shown(fast.figure)
        );
        let explains = self.excess(clean.figure);
        let known =
            parts.into_iter().map(|(cause, _)| cause).filter(|&cause| cause != Cause::Unknown);
        Ok(known.map(|cause| Finding { cause, explains, proof: proof.clone() }).collect())
    }

    fn proved_by_bound(&self) -> Option<Finding> {
        let (Bound { figure, reason, .. }, cause) = self.bound.as_ref()?;
        (!self.requirement.is_met_by(figure.0)).then(|| Finding {
            cause: *cause,
            explains: self.excess(figure.0),
            proof: format!("The best possible is {}, because {reason}", self.shown(figure.0)),
        })
    }

    /// Says what the reruns gave, if none of them shows a cause.
    fn no_single_cause(&self, reruns: &Reruns) -> Option<String> {
        let trials = self.single_removals().filter_map(|(_, it)| self.trial(reruns, it).ok()?);
        let outcomes = listed(trials.map(|it| self.outcome(&it)))?;
        Some(format!("No single cause explains most of the gap: {outcomes}."))
    }

    /// The figure of a `rerun`, unless it could not be simulated or has no such figure.
    fn trial(&self, reruns: &Reruns, rerun: Rerun) -> Step<Option<Trial>> {
        if rerun == Rerun::default() {
            return Ok(Some(Trial { rerun, figure: self.figure }));
        }
        let judged = self.judged();
        let Some(figures) = reruns.get(&rerun, &judged) else { return Err(rerun) };
        // Other loads may leave empty messages behind, which must not count.
        let alone = rerun.without.iter().find_map(|removal| match removal {
            Removal::OtherLoads { judged: tag, .. } => {
                Some(Requirement { load: Some(tag.clone()), ..judged.clone() })
            }
            _ => None,
        });
        let figure = figures.and_then(|RerunFigures(metrics, sources, _)| {
            alone.iter().chain([&judged]).find_map(|it| judged_figure(it, metrics, sources))
        });
        Ok(figure.map(|figure| Trial { rerun, figure }))
    }

    /// The figure of this inquiry's own job in a `rerun` that has been done, if other jobs have its tag.
    fn figure_of_job(&self, reruns: &Reruns, rerun: &Rerun) -> Option<f64> {
        let key = MetricKey::of_load(self.job.as_ref()?, self.requirement.metric);
        reruns.get(rerun, &self.judged())??.2.get(key)
    }

    fn is_suspect(&self, cause: Cause) -> bool {
        self.suspects.iter().any(|it| it.cause == cause)
    }

    fn is_met(&self, trial: &Trial) -> bool {
        self.requirement.is_met_by(trial.figure)
    }

    /// How far `figure` lies beyond the limit. For the run's own figure, this is the gap.
    fn excess(&self, figure: f64) -> f64 {
        self.requirement.metric.better().lead(self.requirement.limit, figure)
    }

    /// Whether this `amount` is most of the gap.
    fn is_most(&self, amount: f64) -> bool {
        amount >= self.excess(self.figure) / 2.0
    }

    fn closes_most(&self, figure: f64) -> bool {
        !self.is_most(self.excess(figure))
    }

    fn shown(&self, figure: f64) -> String {
        match self.requirement.metric {
            Metric::Overflow | Metric::Drops if figure == at_queue_limit(&self.requirement) => {
                "a queue at its limit".to_owned()
            }
            _ if figure.is_infinite() => "a load that never finishes".to_owned(),
            metric => show(metric.unit(), figure),
        }
    }

    /// "a rerun without the faults gives 1.2 ms".
    fn outcome(&self, Trial { rerun, figure }: &Trial) -> String {
        let under = rerun.scheme.iter().map(|scheme| format!("under `{scheme}`"));
        let changes = rerun.without.iter().map(words_for).chain(under).join(" and ");
        format!("a rerun {changes} gives {}", self.shown(*figure))
    }
}

/// "without faults".
fn words_for(removal: &Removal) -> String {
    let words = match removal {
        Removal::Faults => "without faults",
        Removal::HeadroomLimits => "with enough headroom",
        Removal::SlowReceivers(_) | Removal::SlowReceiverFaults => "without its slow receivers",
        Removal::Stragglers | Removal::LateSenders => "in which no sender starts late",
        Removal::Reordering => "with selective repeat",
        Removal::EarlyTimeouts => "in which a timeout resends only what was lost",
        Removal::Pauses => "with buffers so large that switches never pause",
        Removal::Collisions { .. } => "that avoids collisions by choosing a path for each packet",
        Removal::OtherLoads { .. } => "without the other loads",
        Removal::FabricBottlenecks => "with faster links between switches",
        Removal::LineRate => "with faster links",
        Removal::NamedSwitches(names) => &format!(
            "without the special settings of {}",
            listed_briefly(names).unwrap_or_default()
        ),
    };
    words.to_owned()
}

fn removals(suspects: &[Suspect]) -> Vec<Removal> {
    suspects.iter().map(|it| it.removal.clone()).collect()
}

/// Stands for the drops of a run that has few enough, but fails because a lossless queue reached its limit.
pub(crate) fn at_queue_limit(requirement: &Requirement) -> f64 {
    requirement.limit + 0.5
}

/// The figure for a `requirement`. One that would pass, but misses because its load never finished, is
/// replaced by the worst possible.
pub(crate) fn judged_figure(
    requirement: &Requirement,
    metrics: &Metrics,
    sources: &Provenances,
) -> Option<f64> {
    let figure = metrics.get(requirement.key())?;
    let is_void = requirement.is_met_by(figure) && !metrics.meets(requirement, sources)?;
    Some(match requirement.metric.better() {
        _ if is_void && matches!(requirement.metric, Metric::Overflow | Metric::Drops) => {
            at_queue_limit(requirement)
        }
        Better::Lower if is_void => f64::INFINITY,
        Better::Higher if is_void => 0.0,
        _ => figure,
    })
}

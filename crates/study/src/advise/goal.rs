//! What a search aims for, and how close a candidate's runs come to it.

use fabric_measure::{Better, Metric, MetricKey, Requirement};
use fabric_verdict::advice::Evaluation;
use fabric_verdict::{Assessment, RankKey, RequirementStatus, unexcused_losses};

use crate::MeasuredRun;

/// A missed requirement counts for at least this, so that meeting one is progress even if it was
/// only just missed.
const MIN_MISS: f64 = 0.02;

/// What a candidate must achieve, besides keeping the promises and never deadlocking.
#[derive(Debug, Clone)]
pub(crate) struct Goal {
    pub requirements: Vec<Requirement>,
    /// A figure to make as good as possible, in place of any requirements.
    pub objective: Option<MetricKey>,
    /// Whether the search compares candidates that lose messages, and accounts for those losses itself.
    /// Losing fewer is better even then.
    pub allows_undelivered: bool,
}

impl Goal {
    /// Judges the `runs` of one candidate. There is at least one.
    pub fn evaluate<'a>(&self, runs: impl IntoIterator<Item = &'a MeasuredRun>) -> Evaluation {
        let results = Vec::from_iter(runs.into_iter().map(MeasuredRun::result));
        Evaluation::of(&results, &self.requirements, self.allows_undelivered)
    }

    /// Counts the reads, flows and iterations that a `run` lost and that no requirement excuses.
    pub fn losses(&self, run: &MeasuredRun) -> u64 {
        unexcused_losses((&run.metrics, &run.sources), &self.evaluate([run]).requirements)
    }

    /// Scores the `runs` of one candidate. There is at least one.
    pub fn score(&self, runs: &[&MeasuredRun]) -> Score {
        let assessments = self.evaluate(runs.iter().copied()).requirements;
        let figures = Vec::from_iter(runs.iter().map(|run| (&run.metrics, &run.sources)));
        // A broken promise is a defect, which sorts before the key.
        let key = RankKey::of(&figures, &assessments, false);
        let mut score = Score { has_deadlocked: false, defects: 0, key, mean: 0.0 };
        for &run in runs {
            let result = self.evaluate([run]);
            score.has_deadlocked |= run.result().has_deadlocked();
            score.defects = score.defects.max(result.defects.len());
            let loss = match &self.objective {
                None => shortfall(&result),
                Some(key) => {
                    let lead = run.metrics.get(key).map(|it| key.metric.better().lead(it, 0.0));
                    lead.map_or(f64::INFINITY, |lead| -lead)
                }
            };
            score.mean += loss / runs.len() as f64;
        }
        if score.mean.is_nan() {
            score.mean = f64::INFINITY;
        }
        score
    }

    /// Returns the worst of some `runs` on one seed, but with each requirement's figure from the run that
    /// is worst for that requirement. One cut may delay a read, and another a collective.
    pub fn worst_of(&self, runs: &[&MeasuredRun]) -> MeasuredRun {
        let mut worst = first_greatest(runs, |run| self.score(&[run])).clone();
        // The losses of loads must add up to those of their run, and the score has put the most losses last.
        let all = self.requirements.iter().enumerate();
        for (position, requirement) in all.filter(|(_, it)| it.metric != Metric::Undelivered) {
            let harm = |run: &MeasuredRun| {
                let assessment = &self.evaluate([run]).requirements[position];
                (miss(assessment), sure_margin(assessment).map(|margin| -margin))
            };
            let (run, key) = (first_greatest(runs, harm), requirement.key());
            let Some(figure) = run.metrics.get(&key).filter(|_| harm(run) > harm(&worst)) else {
                continue;
            };
            let others = worst.metrics.iter().filter(|it| *it.0 != key);
            let others = others.map(|(key, figure)| (key.clone(), figure));
            worst.metrics = others.chain([(key.clone(), figure)]).collect();
            worst.sources.remove(&key);
            worst.sources.extend(run.judged_sources().remove_entry(&key));
            worst.diagnoses.retain(|it| it.0 != *requirement);
            worst.diagnoses.extend(run.diagnoses.iter().filter(|it| it.0 == *requirement).cloned());
        }
        worst
    }

    /// The metrics that decide the [`Score`].
    pub fn metrics(&self) -> Vec<MetricKey> {
        match &self.objective {
            Some(key) => vec![key.clone()],
            None => self.requirements.iter().map(Requirement::key).collect(),
        }
    }
}

/// The first of the `runs` that has the greatest `key`. There is at least one.
fn first_greatest<'a, Key: PartialOrd>(
    runs: &[&'a MeasuredRun],
    key: impl Fn(&MeasuredRun) -> Key,
) -> &'a MeasuredRun {
    let greater = |kept, run| if key(run) > key(kept) { run } else { kept };
    runs.iter().copied().reduce(greater).expect("there is a run")
}

/// How well a candidate does, from its own runs alone. Less is better, and each field counts only if
/// those above it are equal.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
pub(crate) struct Score {
    has_deadlocked: bool,
    /// The most defects that any of its runs has.
    defects: usize,
    /// The key that ranks schemes in a verdict.
    key: RankKey,
    /// The mean of the runs' [`shortfall`]s, or of their figures for the objective.
    mean: f64,
}

/// How far a result is from passing. Less is better, and it is never NaN. Unlike a [`Score`] it shows
/// the size of a gain, so it steers a search.
///
/// For a result that fails it is positive, and is the sum of its misses, so that no room under one
/// requirement makes up for missing another. Dropping packets improves many a figure, so a defect
/// counts for more than missing everything. For a result that passes it is the room under the
/// tightest requirement, negated.
pub(crate) fn shortfall(result: &Evaluation) -> f64 {
    if result.passes {
        let with_room = result.requirements.iter().filter(|it| it.requirement.limit > 0.0);
        return -with_room.filter_map(sure_margin).reduce(f64::min).unwrap_or(0.0);
    }
    let of_defect = (result.requirements.len() + 1) as f64;
    result.requirements.iter().map(miss).sum::<f64>() + of_defect * result.defects.len() as f64
}

/// The room that the bad end of a figure's interval leaves, or the figure itself if it is exact.
fn sure_margin(assessment: &Assessment) -> Option<f64> {
    let ends = assessment.source.interval.into_iter().flatten();
    Some(ends.map(|end| assessment.requirement.margin(end.0)).fold(assessment.margin?.0, f64::min))
}

/// A miss counts for at most 1, so that a hopeless requirement does not drown the others. Being too
/// slow by some factor counts the same whether it is a time or a bandwidth.
///
/// An estimate passes only with its whole interval, so half of its miss is that of the interval's bad end.
fn miss(assessment: &Assessment) -> f64 {
    let Requirement { metric, limit, .. } = assessment.requirement;
    let margin = match (assessment.status, assessment.margin) {
        (RequirementStatus::Pass, _) => return 0.0,
        (RequirementStatus::Fail | RequirementStatus::Unsure, Some(margin)) => margin.0,
        _ => return 1.0,
    };
    let share = |margin: f64| {
        let excess = (-margin).max(0.0);
        match metric.better() {
            // Against a limit of zero the excess is a count, of which the logarithm shows progress.
            Better::Lower if limit == 0.0 && excess > 0.0 => {
                1.0 - 1.0 / (2.0 + libm::log10(1.0 + excess))
            }
            Better::Lower => 1.0 - 1.0 / (1.0 + excess),
            Better::Higher => excess.min(1.0),
        }
    };
    let share = share(margin).midpoint(share(sure_margin(assessment).unwrap_or(margin)));
    MIN_MISS + (1.0 - MIN_MISS) * share
}

#[cfg(test)]
pub(crate) mod tests {
    use fabric_measure::{Metric, Metrics, Provenances};
    use fabric_records::{Status, Summary};

    use super::*;

    /// A finished run that has only these `metrics`.
    pub(crate) fn run_with(seed: u64, metrics: Metrics) -> MeasuredRun {
        MeasuredRun {
            summary: Summary { seed, status: Status::Finished, ..Summary::default() },
            metrics,
            sources: Provenances::new(),
            requirements: Vec::new(),
            diagnoses: Vec::new(),
            broken_promises: Vec::new(),
            hardware: None,
            kinds_of_failure: None,
            busiest_link: None,
            weak_points: Vec::new(),
            lost_tails: Metrics::default(),
            certain_misses: Vec::new(),
            lossless_queues_at_limit: 0,
            settings_hash: None,
            measuring: None,
        }
    }

    /// The score of a run against some requirements, each of which is given with the run's figure.
    fn score(figures: &[(Metric, &str, f64)]) -> f64 {
        let parse =
            |&(metric, limit, _): &(Metric, _, _)| Requirement::parse(metric, limit).unwrap();
        let requirements = figures.iter().map(parse).collect();
        let goal = Goal { requirements, objective: None, allows_undelivered: false };
        goal.score(&[&run_with(1, figures.iter().map(|it| (it.0, it.2)).collect())]).mean
    }

    fn score_at(read_ms: f64, paused_share: f64) -> f64 {
        score(&[
            (Metric::ReadP99, "8ms", read_ms * 1e6),
            (Metric::PausedShare, "1%", paused_share),
            (Metric::Overflow, "none", 0.0),
        ])
    }

    #[test]
    fn meeting_everything_narrowly_beats_missing_anything() {
        assert!(score_at(7.99, 0.0099) < score_at(8.01, 0.0));
    }

    #[test]
    fn of_candidates_that_all_lose_messages_the_one_that_loses_more_scores_worse() {
        let objective = Some(Metric::PausedShare.into());
        let goal = Goal { requirements: Vec::new(), objective, allows_undelivered: false };
        let score = |paused, lost| {
            let metrics = [(Metric::PausedShare, paused), (Metric::Undelivered, lost)];
            goal.score(&[&run_with(1, metrics.into_iter().collect())])
        };
        assert!(score(0.9, 1.0) < score(0.0, 9.0));
    }

    #[test]
    fn a_search_orders_candidates_as_a_verdict_does() {
        let asked = [(Metric::ReadP99, "8ms"), (Metric::PausedShare, "1%")];
        let requirements = asked.map(|(it, limit)| Requirement::parse(it, limit).unwrap()).to_vec();
        let goal = Goal { requirements, objective: None, allows_undelivered: true };
        let mut runs = Vec::new();
        for read_ms in [7.0, 8.1, 80.0] {
            for paused in [0.0, 0.011, 0.5] {
                for lost in [0.0, 1.0] {
                    let metrics = [Metric::ReadP99, Metric::PausedShare, Metric::Undelivered];
                    let figures = metrics.into_iter().zip([read_ms * 1e6, paused, lost]);
                    let mut run = run_with(1, figures.collect());
                    run.summary.scheme = runs.len().to_string();
                    runs.push(run);
                }
            }
        }
        let results = Vec::from_iter(runs.iter().map(MeasuredRun::result));
        let verdict = fabric_verdict::Verdict::of(&results, &goal.requirements);
        runs.sort_by(|a, b| goal.score(&[a]).partial_cmp(&goal.score(&[b])).unwrap());
        let ranked = Vec::from_iter(verdict.schemes.iter().map(|it| &it.scheme));
        assert_eq!(Vec::from_iter(runs.iter().map(|run| &run.summary.scheme)), ranked);
    }

    #[test]
    fn each_requirement_is_judged_by_the_cut_that_harms_it_most() {
        let asked = [(Metric::ReadP99, "8ms"), (Metric::BusBandwidth, "over 9GB/s")];
        let requirements = asked.map(|(it, limit)| Requirement::parse(it, limit).unwrap()).to_vec();
        let goal = Goal { requirements, objective: None, allows_undelivered: false };
        let run =
            |figures: [f64; 2]| run_with(1, asked.iter().map(|it| it.0).zip(figures).collect());
        let worst = goal.worst_of(&[&run([5e6, 10.0]), &run([7e6, 10.0]), &run([5e6, 9.1])]);
        assert_eq!(worst.metrics, run([7e6, 9.1]).metrics);
    }

    #[test]
    fn a_loss_that_a_limit_allows_under_one_cut_excuses_none_under_another() {
        let key = |tag: &str| MetricKey { load: Some(tag.into()), metric: Metric::Undelivered };
        let limit = Requirement::parse(Metric::Undelivered, "9").unwrap();
        let requirements = vec![Requirement { load: Some("spare".into()), ..limit }];
        let goal = Goal { requirements, objective: None, allows_undelivered: false };
        let run = |vital: f64, spare: f64| {
            let figures =
                [(Metric::Undelivered.into(), 1.0), (key("vital"), vital), (key("spare"), spare)];
            run_with(1, figures.into_iter().collect())
        };
        assert!(!goal.evaluate([&goal.worst_of(&[&run(1.0, 0.0), &run(0.0, 1.0)])]).passes);
    }

    #[test]
    fn once_everything_is_met_the_tightest_requirement_counts() {
        assert_eq!(score_at(6.0, 0.001), -0.25);
    }

    #[test]
    fn a_quarter_of_the_bandwidth_is_as_bad_as_four_times_the_time() {
        assert_eq!(score(&[(Metric::BusBandwidth, "over 10GB/s", 2.5)]), score_at(32.0, 0.0));
    }

    #[test]
    fn a_read_that_never_finishes_still_leaves_pauses_to_improve() {
        assert!(score_at(f64::INFINITY, 0.02) < score_at(f64::INFINITY, 0.5));
    }
}

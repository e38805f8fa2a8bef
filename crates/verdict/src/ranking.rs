//! Puts schemes in order, and says how sure the first place is.

use std::cmp::Reverse;

use fabric_measure::phrases::listed;
use fabric_measure::{Better, Figure, Metrics, maximum_note};
use fabric_model::hardware::Availability;
use fabric_scenario::{Metric, MetricKey};

use super::gap::{log, typical};
use super::{
    Assessment, Candidate, Certainty, Gap, Grade, LossPlace, LossUnit, Losses, RelativeRank,
    RequirementStatus, SchemeResult, unallowed_losses,
};

/// How a scheme did on the seeds that all ranked schemes finished. A seed that only some of them have
/// must not count for those that lack it.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Compared {
    requirements: Vec<Assessment>,
    has_broken_promises: bool,
    /// How the losses of all ranked schemes are counted.
    unit: LossUnit,
    /// Its failed and unfinished messages, in that unit.
    pub undelivered: u64,
    /// The same, message by message.
    undelivered_messages: u64,
    /// Those of them that no requirement allows for.
    unallowed_losses: Losses,
    /// Where those put it among the ranked schemes.
    pub loss_place: LossPlace,
    /// The [`log_utility`] of what it typically loses on a seed.
    loss_utility: f64,
    /// Its typical figures from what did finish, for the metrics that are infinitely bad under every scheme.
    of_finished: Metrics,
}

impl Compared {
    fn of(candidate: &Candidate, seeds: &[u64], unit: LossUnit) -> Self {
        let runs = || candidate.runs_on(seeds);
        let figures = Vec::from_iter(runs().map(|run| (&run.metrics, &run.sources)));
        let assess = |it: &Assessment| Assessment::of(&it.requirement, &figures);
        let lost = |unit: LossUnit| {
            let key = Metric::Undelivered.into();
            let counts = figures.iter().map(|(it, sources)| unit.count(&key, it, sources));
            counts.fold(0, u64::saturating_add)
        };
        let requirements = Vec::from_iter(candidate.result.requirements.iter().map(assess));
        Self {
            unallowed_losses: Losses::of(runs().map(|run| (run.seed, &run.sources)), |unit| {
                unallowed_losses(&figures, &requirements, unit)
            }),
            requirements,
            has_broken_promises: runs().any(|run| !run.broken_promises.is_empty()),
            unit,
            undelivered: lost(unit),
            undelivered_messages: lost(LossUnit::Message),
            ..Self::default()
        }
    }

    /// Whether it lost less than `other`, allowed or not.
    pub fn delivers_more_than(&self, other: &Self) -> bool {
        if self.unallowed_losses.is_comparable_with(&other.unallowed_losses) {
            self.undelivered_messages < other.undelivered_messages
        } else {
            self.undelivered < other.undelivered
        }
    }

    pub fn shortfalls(&self) -> impl Iterator<Item = &Assessment> {
        self.requirements.iter().filter(|it| it.status != RequirementStatus::Pass)
    }
}

/// The metrics that stand for fast, fair and free of pauses, with their weights.
pub(super) struct Criteria(Vec<(Metric, f64)>);

impl Criteria {
    /// Each aspect that the load gives a meaning has the same weight, which its metrics share.
    pub fn of(results: &[&SchemeResult]) -> Self {
        let measured = |metrics: &[Metric]| -> Vec<_> {
            let all_have = |&it: &Metric| results.iter().all(|one| one.typical.get(it).is_some());
            metrics.iter().copied().filter(all_have).collect()
        };
        let mut fast = measured(&[Metric::ReadP99, Metric::WriteP99, Metric::BusBandwidth]);
        // A repeated collective has an iteration time too, but its bus bandwidth already stands for it.
        if !measured(&[Metric::ExposedCommunication]).is_empty() {
            fast.extend(measured(&[Metric::IterationTime]));
        }
        if fast.is_empty() {
            fast = measured(&[Metric::SlowdownP99]);
        }
        if results.iter().any(|result| result.compared.undelivered > 0) {
            fast.push(Metric::Undelivered);
        }
        let fair = measured(&[Metric::Fairness, Metric::VictimShare]);
        let free_of_pauses = if pauses_count(results.iter().copied()) {
            measured(&[Metric::PausedShare])
        } else {
            Vec::new()
        };
        let aspects = [fast, fair, free_of_pauses];
        let shares = aspects
            .iter()
            .flat_map(|metrics| metrics.iter().map(|&metric| (metric, 1.0 / metrics.len() as f64)));
        Self(shares.collect())
    }

    /// What each metric adds to a scheme's score.
    fn points(&self, result: &SchemeResult) -> Vec<f64> {
        let of = |&(metric, weight)| {
            if metric == Metric::Undelivered {
                return Some(weight * result.compared.loss_utility);
            }
            let figure = result.compared.of_finished.get(metric).or(result.typical.get(metric))?;
            Some(weight * log_utility(metric, figure))
        };
        self.0.iter().filter_map(of).collect()
    }

    /// How sure it is that `leader` beats `rival`.
    pub fn certainty(&self, leader: &SchemeResult, rival: &SchemeResult) -> Certainty {
        let keeps_promises = leader.broken_promises.is_empty() && leader.missing_seeds.is_empty();
        if keeps_promises && !rival.broken_promises.is_empty() {
            return Certainty::Clear;
        }
        let gap = |key: MetricKey| rival.gaps.iter().find(|gap| gap.key() == key);
        let is_surely = |lead| move |gap: &Gap| gap.is_sure && gap.lead == lead;
        let (ours, theirs) = (&leader.compared, &rival.compared);
        let wins_on_requirement = theirs.requirements.iter().zip(&ours.requirements).any(
            |(rivals, leaders)| match rivals.status {
                RequirementStatus::Pass => false,
                RequirementStatus::Fail => {
                    gap(rivals.requirement.key()).is_some_and(is_surely(RelativeRank::Behind))
                }
                RequirementStatus::Unmeasured => leaders.status == RequirementStatus::Pass,
            },
        );
        if wins_on_requirement && theirs.shortfalls().count() > ours.shortfalls().count() {
            return Certainty::Clear;
        }
        // A lead that may be luck counts against the leader, but not for it.
        let sure_points = self.0.iter().filter_map(|&(metric, weight)| {
            let gap =
                gap(metric.into()).filter(|it| it.is_sure || it.lead == RelativeRank::Ahead)?;
            Some(weight * (log_utility(metric, gap.leader.0) - log_utility(metric, gap.figure.0)))
        });
        // If a figure is infinitely bad for both, it is not known which of them is better at it.
        let are_all_compared = (self.points(leader).into_iter().zip(self.points(rival)))
            .all(|(ours, theirs)| ours.is_finite() || theirs.is_finite());
        let wins_on_score = are_all_compared && sure_points.sum::<f64>() > 0.0;
        let any = |lead| rival.gaps.iter().any(is_surely(lead));
        match (any(RelativeRank::Behind), any(RelativeRank::Ahead)) {
            (true, true) => Certainty::TradeOff,
            (true, false) if wins_on_requirement || wins_on_score => Certainty::Clear,
            _ => Certainty::TooClose,
        }
    }
}

/// Whether time paused counts in a ranking of these `results`. A fabric without PFC would be free of
/// pauses by definition, whatever it lost instead, so it counts only if all of them have PFC.
pub(super) fn pauses_count<'a>(results: impl IntoIterator<Item = &'a SchemeResult>) -> bool {
    results.into_iter().all(|result| !result.is_pfc_off)
}

/// What must be said if schemes with PFC and schemes without it are ranked together.
pub(super) fn note_on_pfc(results: &[SchemeResult]) -> Option<String> {
    let ranked = || results.iter().filter(|result| result.rank.is_some());
    let without = listed(ranked().filter(|it| it.is_pfc_off).map(|it| &it.scheme))?;
    ranked().any(|result| !result.is_pfc_off).then(|| {
        format!(
            "PFC is off under {without}, where packets are trimmed or dropped and never paused. So \
             time paused does not count in this ranking, and neither do drops and trims, except \
             through the time that they cost or a requirement that names them."
        )
    })
}

/// The logarithm of how good a figure is, so that being twice as fast and twice as fair are worth
/// the same. The paused share is that of the worst port, which often comes near 100%, so a port that
/// is always paused is set to cost a factor of two, and not everything.
pub(super) fn log_utility(metric: Metric, figure: f64) -> f64 {
    match (metric, metric.better()) {
        (Metric::PausedShare | Metric::PausedShareMax, _) => (1.0 - figure / 2.0).max(0.0).ln(),
        (_, Better::Higher) => log(metric, figure),
        (_, Better::Lower) => -log(metric, figure),
    }
}

/// Ranks one or more schemes on their shared seeds. Returns the least sure call against any
/// rival, if the leader has one.
pub(super) fn rank(rankable: &mut Vec<Candidate>, seeds: &[u64]) -> Option<Certainty> {
    let compared_runs = rankable.iter().flat_map(|candidate| candidate.runs_on(seeds));
    let unit = LossUnit::of(compared_runs.map(|run| (run.seed, &run.metrics, &run.sources)));
    for candidate in rankable.iter_mut() {
        let required = candidate.result.requirements.iter().map(|it| it.requirement.key());
        let keys = Metric::ALL.iter().copied().map(MetricKey::from).chain(required);
        let of = |key: MetricKey| {
            let figure = typical(key.metric, &candidate.figures(&key, seeds)?);
            Some((key, figure))
        };
        candidate.result.typical = keys.filter_map(of).collect();
        candidate.result.compared = Compared::of(candidate, seeds, unit);
    }
    compare_losses(rankable, seeds, unit);
    compare_on_what_finished(rankable, seeds);
    let results: Vec<_> = rankable.iter().map(|candidate| &candidate.result).collect();
    let criteria = Criteria::of(&results);
    let keys: Vec<_> = rankable.iter().map(|it| RankingKey::of(it, rankable, &criteria)).collect();
    let mut ranked: Vec<_> = keys.into_iter().zip(rankable.drain(..)).collect();
    ranked.sort_by(|(a, _), (b, _)| b.partial_cmp(a).expect("no figure is NaN"));
    for (rank, (_, mut candidate)) in (1..).zip(ranked) {
        candidate.result.rank = Some(rank);
        rankable.push(candidate);
    }

    let runs = Vec::from_iter(rankable.iter().flat_map(|candidate| candidate.runs.clone()));
    let shortfalls = rankable.iter().flat_map(|candidate| candidate.result.compared.shortfalls());
    let missed = Vec::from_iter(shortfalls.map(|it| it.requirement.key()));
    let (leader, rivals) = rankable.split_first_mut()?;
    let required = leader.result.requirements.iter().map(|it| it.requirement.key());
    let mut metrics: Vec<_> =
        criteria.0.iter().map(|&(metric, _)| metric.into()).chain(required).collect();
    metrics.sort();
    metrics.dedup();
    // The same figures have picked the leader, so any pair of schemes might have been compared.
    let pairs = rivals.len() * (rivals.len() + 1) / 2;
    let family = pairs * metrics.len();
    for rival in rivals.iter_mut() {
        let gap = |key: &MetricKey| {
            if leader.result.compared.of_finished.get(key).is_some() {
                let [ours, theirs] =
                    [&*leader, &*rival].map(|it| it.figures_of_finished(key, seeds));
                let note = Some("of those that finished".to_owned());
                return Some(Gap::paired(key, &theirs?, &ours?, family).with_note(note));
            }
            let figures = rival.figures(key, seeds)?;
            // A limit is on messages, so it takes those to show how surely one is missed.
            if (key.metric, unit) == (Metric::Undelivered, LossUnit::Iteration)
                && !missed.contains(key)
                && !(rival.result.compared.unallowed_losses)
                    .is_comparable_with(&leader.result.compared.unallowed_losses)
            {
                let [ours, theirs] = [&*leader, &*rival].map(|it| it.losses(key, seeds, unit));
                let note = Some(LossUnit::BY_ITERATION.to_owned());
                return Some(Gap::paired(key, &theirs, &ours, family).with_note(note));
            }
            let gap = Gap::paired(key, &figures, &leader.figures(key, seeds)?, family);
            Some(gap.with_note(maximum_note(key, runs.iter().map(|run| &run.sources))))
        };
        rival.result.gaps = metrics.iter().filter_map(gap).collect();
        Gap::allow_for_luck(&mut rival.result.gaps, seeds.len());
    }
    rivals.iter().map(|rival| criteria.certainty(&leader.result, &rival.result)).min()
}

/// Gives each scheme its place by losses, and their term in its score. Of schemes that cut their collectives
/// alike, the one that loses least is scored in the `unit`, and the others fall behind it by their messages.
fn compare_losses(rankable: &mut [Candidate], seeds: &[u64], unit: LossUnit) {
    let utilities = |unit| {
        let lost = rankable.iter().map(|it| it.losses(&Metric::Undelivered.into(), seeds, unit));
        let figures = lost.map(|it| typical(Metric::Undelivered, &it));
        Vec::from_iter(figures.map(|it| log_utility(Metric::Undelivered, it)))
    };
    let (by_message, in_unit) = (utilities(LossUnit::Message), utilities(unit));
    let losses = Vec::from_iter(rankable.iter().map(|it| &it.result.compared.unallowed_losses));
    let utility = |ours: usize| {
        let alike = (0..losses.len()).filter(|&it| losses[ours].is_cut_like(losses[it]));
        let best = alike.max_by(|&a, &b| {
            by_message[a].total_cmp(&by_message[b]).then(in_unit[a].total_cmp(&in_unit[b]))
        });
        match best.filter(|_| unit == LossUnit::Iteration) {
            Some(best) => in_unit[best] + (by_message[ours] - by_message[best]),
            None => in_unit[ours],
        }
    };
    let utilities = Vec::from_iter((0..losses.len()).map(utility));
    let places = Losses::places(&losses, unit);
    for ((candidate, place), utility) in rankable.iter_mut().zip(places).zip(utilities) {
        candidate.result.compared.loss_place = place;
        candidate.result.compared.loss_utility = utility;
    }
}

/// One read that fails under every scheme makes a metric infinitely bad for all of them, which would
/// take it out of the ranking. So such a metric is compared on what did finish, if all have some of that.
fn compare_on_what_finished(rankable: &mut [Candidate], seeds: &[u64]) {
    let keys = rankable.iter().take(1).flat_map(|first| first.result.typical.iter());
    let of_all = |(key, _): (&MetricKey, f64)| {
        let of_one = |candidate: &Candidate| {
            candidate.result.typical.get(key).filter(|&it| log(key.metric, it).is_infinite())?;
            let figure = typical(key.metric, &candidate.figures_of_finished(key, seeds)?);
            log(key.metric, figure).is_finite().then_some(figure)
        };
        Some((key.clone(), rankable.iter().map(of_one).collect::<Option<Vec<_>>>()?))
    };
    let figures = Vec::from_iter(keys.filter_map(of_all));
    for (place, candidate) in rankable.iter_mut().enumerate() {
        candidate.result.compared.of_finished =
            figures.iter().map(|(key, all)| (key, all[place])).collect();
    }
}

/// What must be said if schemes were compared on what did finish.
pub(super) fn note_on_unfinished(results: &[SchemeResult]) -> Option<String> {
    let rival = results.get(1)?;
    let keys = rival.gaps.iter().map(Gap::key);
    let titles = listed(
        keys.filter(|key| rival.compared.of_finished.get(key).is_some()).map(|it| it.title()),
    )?;
    Some(format!(
        "No scheme finished the whole load, so for {titles} they are compared on what did finish."
    ))
}

/// What must be said if losses were not compared message by message.
pub(super) fn note_on_losses(results: &[SchemeResult]) -> Option<String> {
    (results.first()?.compared.unit == LossUnit::Iteration).then(|| {
        format!(
            "The schemes cut their collectives into different numbers of messages, so their losses \
             are compared by {}. Those that cut them alike are still compared by messages.",
            LossUnit::BY_ITERATION
        )
    })
}

/// What schemes are ranked by, in order. More is better.
///
/// Only the seeds that are compared count, except that a scheme which has passed on a seed goes before
/// one that failed there. It must not lack any such seed itself.
#[derive(PartialEq, PartialOrd)]
struct RankingKey {
    loss_place: Reverse<LossPlace>,
    passes_every_seed: bool,
    requirements_met: usize,
    keeps_promises_on_every_seed: bool,
    keeps_promises: bool,
    nearness: Score,
    score: Score,
    /// Ties go to the faster, and then to the fairer.
    points: Vec<f64>,
    /// Equal figures are no reason to buy special hardware.
    availability: Reverse<Option<Availability>>,
    /// The order in which the schemes were given must decide nothing.
    label: Reverse<String>,
}

/// A sum in which one infinitely bad term does not hide the others.
#[derive(PartialEq, PartialOrd)]
struct Score {
    infinite_terms: Reverse<usize>,
    rest: f64,
}

impl FromIterator<f64> for Score {
    fn from_iter<I: IntoIterator<Item = f64>>(terms: I) -> Self {
        let (finite, infinite): (Vec<_>, Vec<_>) = terms.into_iter().partition(|it| it.is_finite());
        Self { infinite_terms: Reverse(infinite.len()), rest: finite.iter().sum() }
    }
}

impl RankingKey {
    fn of(Candidate { result, .. }: &Candidate, all: &[Candidate], criteria: &Criteria) -> Self {
        let (points, compared) = (criteria.points(result), &result.compared);
        let runs = all.iter().flat_map(|candidate| &candidate.runs);
        let mut breaches = runs.filter(|run| !run.broken_promises.is_empty());
        Self {
            loss_place: Reverse(compared.loss_place),
            passes_every_seed: result.grade == Grade::Passes,
            requirements_met: compared.requirements.len() - compared.shortfalls().count(),
            keeps_promises_on_every_seed: breaches
                .all(|run| run.scheme != result.scheme && result.seeds.contains(&run.seed)),
            keeps_promises: !compared.has_broken_promises,
            nearness: nearness(compared),
            score: points.iter().copied().collect(),
            points,
            availability: Reverse(result.hardware.as_ref().map(|it| it.availability)),
            label: Reverse(result.scheme.clone()),
        }
    }
}

/// Less the logarithm of the factor of each miss. Room to spare does not decide anything.
fn nearness(result: &Compared) -> Score {
    let misses = result.shortfalls().filter(|it| it.status == RequirementStatus::Fail);
    misses.map(|miss| -miss_factor(miss)).collect()
}

/// The logarithm of the factor by which a requirement is missed. Without a figure, or if the load never
/// finished, it is infinite.
pub fn miss_factor(miss: &Assessment) -> f64 {
    let (RequirementStatus::Fail, Some(Figure(worst))) = (miss.status, miss.worst) else {
        return f64::INFINITY;
    };
    if miss.source.never_finished.is_some() {
        return f64::INFINITY;
    }
    let metric = miss.requirement.metric;
    metric.better().lead(log(metric, worst), log(metric, miss.requirement.limit)).abs()
}

/// Whether `rival` fails more requirements than `leader`, but by less, all misses taken together.
pub(super) fn misses_more_by_less(rival: &SchemeResult, leader: &SchemeResult) -> bool {
    let (rival, leader) = (&rival.compared, &leader.compared);
    let unmeasured =
        |of: &Compared| of.shortfalls().filter(|it| it.status != RequirementStatus::Fail).count();
    rival.shortfalls().count() > leader.shortfalls().count()
        && unmeasured(rival) <= unmeasured(leader)
        && nearness(rival) > nearness(leader)
}

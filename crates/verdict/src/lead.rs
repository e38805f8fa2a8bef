//! How sure it is that one scheme beats another. Only the runs of those two count.

use fabric_measure::{Metrics, Provenances, maximum_note};
use fabric_scenario::{Better, Metric, MetricKey};
use serde::Serialize;

use crate::gap::{
    Covers, Gap, MIN_SEEDS_IF_SURE, RelativeRank, WIDE_FACTOR, log, log_utility, student_interval,
};
use crate::mishaps::Mishaps;
use crate::rank_key::{RankKey, unexcused_losses};
use crate::ranking::Standing;
use crate::score::{Score, aspects};
use crate::{Assessment, OverSeeds, RequirementStatus};

/// The numbers of seeds at which `--seeds auto` examines a verdict.
pub(crate) const LOOKS: [u64; 3] = [5, 10, 15];

/// Two schemes are level if the figure that orders them surely differs by less than this factor.
pub(crate) const LEVEL_FACTOR: f64 = 1.05;

/// Whether more seeds could change the order of the leader and a rival.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Order {
    /// The rival surely ranks behind.
    Sure,
    /// They differ too little for their order to matter.
    Level,
    /// Their order is not sure, but it decides nothing. Each is surely better at something, and both have
    /// failed a requirement, which no further seed can undo.
    Moot,
    /// The seeds agree, but the figures are estimates whose intervals allow either order. More seeds cannot narrow those.
    WithinError,
    /// None of these is shown.
    Open,
}

/// How sure the first place is, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Certainty {
    /// No scheme could be ranked.
    NoRanking,
    /// There is only one seed to compare on.
    QuickLook,
    /// The leader's lead over some rival could be luck, and neither is far behind on every seed.
    TooClose,
    /// The leader and some rival are far apart on every seed, but that does not yet settle their order.
    Unsure,
    /// A rival that meets as many requirements is surely better at something.
    TradeOff,
    /// The leader surely beats every rival.
    Clear,
    /// No other scheme has results.
    Unopposed,
}

/// The leader against one rival, on the seeds that both finished.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Lead {
    /// How many seeds those are.
    pub seeds: usize,
    pub certainty: Certainty,
    pub order: Order,
    pub leaders_key: RankKey,
    pub rivals_key: RankKey,
    /// Where the rival stands on each metric that counts.
    pub gaps: Vec<Gap>,
    /// The metrics that are compared on what did finish, because neither finished all.
    pub of_finished: Vec<MetricKey>,
    /// The requirements that one of the two passes and the other fails on every seed, for a reason that
    /// no figure shows. Each comes with where that puts the rival.
    pub objections: Vec<(MetricKey, RelativeRank)>,
    /// Where the rival stands on the losses that no requirement excuses.
    pub losses: Gap,
    /// Whether the rival lost fewer operations, if the excused ones count too.
    pub rival_delivers_more: bool,
}

impl Lead {
    /// The rival's `broken_promises` settle the lead if they are more than luck.
    /// If the test `is_sequential`, its intervals must hold at all the [`LOOKS`] together. They must also
    /// hold together with those of so many `pairs` of schemes in all.
    pub fn of<'a>(
        leader: &'a Standing,
        rival: &'a Standing,
        broken_promises: Mishaps,
        is_sequential: bool,
        pairs: usize,
    ) -> Self {
        let required = leader.assessments.iter().map(|it| it.requirement.key());
        let scored = aspects(&leader.runs).into_iter().flatten().map(MetricKey::from);
        let mut keys = Vec::from_iter(scored.chain(required));
        keys.sort();
        keys.dedup();
        let losses = [rival, leader].map(|it| {
            let key = Metric::Undelivered.into();
            let lost = |&run: &(_, &'a Provenances)| {
                (unexcused_losses(run, &it.assessments) as f64, run.1.get(&key))
            };
            OverSeeds::of_figures(&key, it.runs.iter().map(lost)).expect("they share a seed")
        });
        let looks = looks(is_sequential);
        let family =
            pairs * looks * (keys.len() + usize::from(losses[0].figures() != losses[1].figures()));
        let mut lead = Self {
            seeds: leader.runs.len(),
            certainty: Certainty::QuickLook,
            order: Order::Open,
            leaders_key: leader.key,
            rivals_key: rival.key,
            gaps: Vec::new(),
            of_finished: Vec::new(),
            objections: objections(leader, rival),
            losses: Gap::between(&losses[0], &losses[1], family),
            rival_delivers_more: rival.lost < leader.lost,
        };
        for key in keys {
            lead.add_gap(key, [rival, leader], family);
        }
        Gap::allow_for_luck(&mut lead.gaps, lead.seeds);
        if lead.seeds > 1 {
            let is_decided = broken_promises.rule_out_luck(looks);
            lead.certainty = if is_decided { Certainty::Clear } else { lead.call(leader, rival) };
        }
        if LOOKS.contains(&(lead.seeds as u64).min(LOOKS[LOOKS.len() - 1])) {
            let interval_if = |view| student_interval(&deciding_leads(leader, rival, view), looks);
            let interval = interval_if([View::AsEstimated; 2]);
            let least = interval_if([View::AtWorst, View::AtBest]).map(|[low, _]| low);
            let most = interval_if([View::AtBest, View::AtWorst]).map(|[_, high]| high);
            let is_level = |(low, high): (f64, f64)| high.max(-low) < LEVEL_FACTOR.ln();
            let unless_in_doubt = |order, holds| if holds { order } else { Order::WithinError };
            lead.order = match (lead.certainty, interval) {
                (Certainty::Clear, _) => Order::Sure,
                (Certainty::TradeOff, Some([low, _])) if low > 0.0 => {
                    unless_in_doubt(Order::Sure, least > Some(0.0))
                }
                (_, Some([low, high])) if is_level((low, high)) => {
                    unless_in_doubt(Order::Level, least.zip(most).is_some_and(is_level))
                }
                (Certainty::TradeOff, _) if has_failed(leader) && has_failed(rival) => Order::Moot,
                _ => Order::Open,
            };
        }
        lead
    }

    /// Whether the rival ranks behind for what it lost.
    pub fn is_by_losses(&self) -> bool {
        self.rivals_key.losses > self.leaders_key.losses
    }

    /// Whether the leader is ahead only on estimates whose intervals overlap.
    pub fn is_within_error(&self) -> bool {
        let gains = || {
            self.gaps.iter().chain([&self.losses]).filter(|gap| gap.lead == RelativeRank::Behind)
        };
        self.objections.is_empty()
            && gains().next().is_some()
            && gains().all(|gap| gap.is_within_error)
    }

    /// Whether the two are far apart on every seed, on some metric or by an objection.
    pub fn is_wide_on_every_seed(&self) -> bool {
        let mut gaps = self.gaps.iter().chain([&self.losses]);
        !self.objections.is_empty() || gaps.any(|gap| gap.is_wide_on_every_seed)
    }

    fn add_gap(&mut self, key: MetricKey, both: [&Standing; 2], family: usize) {
        let [Some(theirs), Some(ours)] =
            both.map(|it| OverSeeds::of(&key, it.runs.iter().copied()))
        else {
            return;
        };
        let note = maximum_note(&key, both.iter().flat_map(|it| &it.runs).map(|run| run.1));
        let gap = Gap::between(&theirs, &ours, family).with_note(note);
        if gap.covers == Covers::Finished {
            self.of_finished.push(key);
        }
        self.gaps.push(gap);
    }

    fn call(&self, leader: &Standing, rival: &Standing) -> Certainty {
        let is_surely_behind = |gap: &Gap| gap.is_sure && gap.lead == RelativeRank::Behind;
        let is_sure_objection = |key: &MetricKey, side| {
            self.seeds >= MIN_SEEDS_IF_SURE && self.objections.contains(&(key.clone(), side))
        };
        let wins = |(theirs, ours): (&Assessment, &Assessment)| match theirs.status {
            RequirementStatus::Pass | RequirementStatus::Unsure => false,
            RequirementStatus::Fail => {
                let key = theirs.requirement.key();
                self.gap(&key).is_some_and(is_surely_behind)
                    || is_sure_objection(&key, RelativeRank::Behind)
            }
            RequirementStatus::Unmeasured => ours.status == RequirementStatus::Pass,
        };
        let wins_on_requirement = rival.assessments.iter().zip(&leader.assessments).any(wins);
        if wins_on_requirement && rival.key.misses > leader.key.misses {
            return Certainty::Clear;
        }
        let all = || self.gaps.iter().chain([&self.losses]);
        let any = |lead| all().any(|gap| gap.is_sure && gap.lead == lead);
        let wins =
            wins_on_requirement || is_surely_behind(&self.losses) || self.wins_on_score(leader);
        let mut objections = self.objections.iter();
        let loses = any(RelativeRank::Ahead)
            || objections.any(|(key, _)| is_sure_objection(key, RelativeRank::Ahead));
        match (any(RelativeRank::Behind), loses) {
            (true, true) => Certainty::TradeOff,
            (true, false) if wins => Certainty::Clear,
            _ if self.is_wide_on_every_seed() => Certainty::Unsure,
            _ if scores_far_better_on_every_seed(leader, rival) => Certainty::Unsure,
            _ => Certainty::TooClose,
        }
    }

    fn gap(&self, key: &MetricKey) -> Option<&Gap> {
        self.gaps.iter().find(|gap| gap.key() == *key)
    }

    /// A gap that may be luck counts against the leader here, but not for it.
    fn wins_on_score(&self, leader: &Standing) -> bool {
        let mut sum = 0.0;
        for metrics in aspects(&leader.runs) {
            for gap in metrics.iter().filter_map(|&metric| self.gap(&metric.into())) {
                let lead =
                    log_utility(gap.metric, gap.leader.0) - log_utility(gap.metric, gap.figure.0);
                // If a figure is infinitely bad for both, it is not known which is better at it.
                if lead.is_nan() {
                    return false;
                }
                if gap.is_sure || gap.lead == RelativeRank::Ahead {
                    sum += lead / metrics.len() as f64;
                }
            }
        }
        sum > 0.0
    }
}

/// How many looks at a verdict must hold together.
pub(crate) fn looks(is_sequential: bool) -> usize {
    if is_sequential { LOOKS.len() } else { 1 }
}

fn has_failed(standing: &Standing) -> bool {
    standing.assessments.iter().any(|it| it.status == RequirementStatus::Fail)
}

/// Which value stands for a figure that has an interval.
#[derive(Clone, Copy)]
enum View {
    AsEstimated,
    AtBest,
    AtWorst,
}

impl View {
    fn of(self, (metrics, sources): (&Metrics, &Provenances)) -> Metrics {
        let end = |key: &MetricKey| {
            let [low, high] = sources.get(key)?.interval?;
            match (self, key.metric.better()) {
                (Self::AsEstimated, _) => None,
                (Self::AtBest, Better::Lower) | (Self::AtWorst, Better::Higher) => Some(low.0),
                _ => Some(high.0),
            }
        };
        metrics.iter().map(|(key, figure)| (key.clone(), end(key).unwrap_or(figure))).collect()
    }
}

/// The leader's lead on each seed, as a logarithm, in the figure that orders the two. That is the size
/// of their misses, or else their score. There are none if an earlier step of the ranking orders them.
/// The `views` are that of the leader's figures, and that of the rival's.
fn deciding_leads(leader: &Standing, rival: &Standing, views: [View; 2]) -> Vec<f64> {
    let earlier_steps = |key: RankKey| (key.losses, key.misses, key.has_broken_promises);
    if earlier_steps(leader.key) != earlier_steps(rival.key) {
        return Vec::new();
    }
    let room = |standing: &Standing, metrics: &Metrics| -> f64 {
        let missed = standing.assessments.iter().filter(|it| it.status != RequirementStatus::Pass);
        let room = |Assessment { requirement, .. }: &Assessment| {
            let figure = metrics.get(requirement.key())?;
            let metric = requirement.metric;
            Some(metric.better().lead(log(metric, figure), log(metric, requirement.limit)))
        };
        missed.filter_map(room).sum()
    };
    let lead = |position: usize| {
        let (leaders_run, rivals_run) = (leader.runs[position], rival.runs[position]);
        let (ours, theirs) = (&views[0].of(leaders_run), &views[1].of(rivals_run));
        match leader.key.distance == rival.key.distance {
            true => {
                Score::of(&[(ours, leaders_run.1)]).lead_over(&Score::of(&[(theirs, rivals_run.1)]))
            }
            false => room(leader, ours) - room(rival, theirs),
        }
    };
    (0..leader.runs.len()).map(lead).collect()
}

/// See [`Lead::objections`].
fn objections(leader: &Standing, rival: &Standing) -> Vec<(MetricKey, RelativeRank)> {
    let loses = |one: &Assessment, other: &Assessment| {
        one.objection().is_some() && one.seeds_met == 0 && other.status == RequirementStatus::Pass
    };
    let of = |(ours, theirs): (&Assessment, &Assessment)| {
        let behind = loses(theirs, ours).then_some(RelativeRank::Behind);
        let side = behind.or(loses(ours, theirs).then_some(RelativeRank::Ahead))?;
        Some((ours.requirement.key(), side))
    };
    leader.assessments.iter().zip(&rival.assessments).filter_map(of).collect()
}

/// Where figures are estimates, that must hold at any point of their intervals.
fn scores_far_better_on_every_seed(leader: &Standing, rival: &Standing) -> bool {
    leader.runs.iter().zip(&rival.runs).all(|(&ours, &theirs)| {
        let ours = Score::of(&[(&View::AtWorst.of(ours), ours.1)]);
        ours.lead_over(&Score::of(&[(&View::AtBest.of(theirs), theirs.1)])) >= WIDE_FACTOR.ln()
    })
}

//! Holds each point of a sweep to its requirements, and says which point is best.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;

use fabric_measure::phrases::{counted, listed};
use fabric_measure::{Figure, Metric, MetricKey, Requirement};
use fabric_verdict::{
    Assessment, Gap, LOSSES, OverSeeds, RankKey, RelativeRank, RequirementStatus,
    estimates_sentence, overall_status,
};
use itertools::Itertools;

use super::{Sweep, SweepRun};

/// The most points that the summary names.
const MAX_POINTS_LISTED: usize = 5;

const BEST_RUN: &str = r#"<meta name="best-run" content=""#;

/// The key of a sweep's best run, given the start of its page.
pub fn best_run_of_page(start: &str) -> Option<&str> {
    Some(start.split_once(BEST_RUN)?.1.split_once('"')?.0)
}

/// One scheme with one choice of settings, on all its seeds.
pub(super) struct Point<'a> {
    /// The indices of its runs in the sweep.
    pub runs: Vec<usize>,
    pub assessments: Vec<Assessment>,
    pub status: RequirementStatus,
    first: &'a SweepRun,
    /// Whether any of its runs is incomplete, deadlocked or broke a promise.
    has_trouble: bool,
    /// Its failed and unfinished messages, over all its runs.
    undelivered: u64,
    key: RankKey,
}

/// Says in a sentence how a point did against one requirement.
fn finding(it: &Assessment) -> String {
    let seed =
        if it.seeds > 1 { format!(", on the worst of {} seeds", it.seeds) } else { String::new() };
    format!("It {} {}{seed}: {}.", it.verb(), it.title(), it.finding())
}

impl Point<'_> {
    pub fn meets_requirements(&self) -> bool {
        self.status == RequirementStatus::Pass
    }

    pub fn misses(&self) -> impl Iterator<Item = &Assessment> {
        self.assessments.iter().filter(|assessment| assessment.status != RequirementStatus::Pass)
    }

    /// The room that it leaves under each limit, tightest first. A limit of zero leaves none.
    fn margins(&self) -> Vec<f64> {
        let with_room = self.assessments.iter().filter(|it| it.requirement.limit > 0.0);
        with_room.filter_map(|it| Some(it.margin?.0)).sorted_by(f64::total_cmp).collect()
    }

    /// "hpcc with switch.buffer=8MB and nic.qps=4".
    fn name(&self, settings: &[String]) -> String {
        let set = settings.iter().zip(&self.first.values).filter(|(_, value)| !value.is_empty());
        match listed(set.map(|(key, value)| format!("{key}={value}"))) {
            Some(values) => format!("{} with {values}", self.first.scheme),
            None => self.first.scheme.clone(),
        }
    }
}

/// What a sweep says about its requirements.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SweepSummary {
    /// How many points meet the requirements, and which is the best or the nearest miss.
    pub headline: String,
    /// How that point fares against each requirement.
    pub findings: Vec<String>,
    /// The other points that meet the requirements, and the requirements that points miss.
    pub remarks: Vec<String>,
}

impl Sweep {
    /// Which points meet the requirements, or `None` if no run states any.
    pub fn summary(&self) -> Option<SweepSummary> {
        self.summary_of(&self.points())
    }

    /// The index of the first run of the point that the summary calls the best, or the nearest miss.
    pub fn best_run(&self) -> Option<usize> {
        let points = self.points();
        let best =
            points.first().filter(|best| !best.has_trouble && !best.assessments.is_empty())?;
        best.runs.first().copied()
    }

    /// Adds to the `page` the key of the [best run](Self::best_run), for [`best_run_of_page`].
    pub(super) fn naming_best_run(&self, page: String) -> String {
        let Some(best) = self.best_run() else { return page };
        page.replacen("<title>", &format!("{BEST_RUN}{}\"><title>", self.runs[best].key), 1)
    }

    /// Whether the `best` point is ahead of its `rival` only by figures that noise or the error of estimates could
    /// reverse. Points that differ in their limits, their losses or their number of misses are never that close.
    fn is_too_close(&self, best: &Point, rival: &Point) -> bool {
        let standing =
            |it: &Point| (it.status, it.has_trouble, it.key.losses, it.first.requirements.clone());
        let has_same_misses =
            best.key.misses == rival.key.misses || best.status == RequirementStatus::Unsure;
        if best.has_trouble || standing(best) != standing(rival) || !has_same_misses {
            return false;
        }
        let runs = |point: &Point| point.runs.iter().map(|&index| &self.runs[index]).collect_vec();
        let theirs = runs(rival).into_iter().map(|run| (run.seed, run)).collect::<BTreeMap<_, _>>();
        let pairs = runs(best)
            .into_iter()
            .filter_map(|run| Some([*theirs.get(&run.seed)?, run]))
            .collect_vec();
        let is_behind = |assessment: &Assessment| {
            let key = assessment.requirement.key();
            let of_side = |side: usize| {
                OverSeeds::of(&key, pairs.iter().map(|it| (&it[side].metrics, &it[side].sources)))
            };
            let (Some(theirs), Some(ours)) = (of_side(0), of_side(1)) else { return true };
            let gap = Gap::between(&theirs, &ours, best.assessments.len());
            gap.lead == RelativeRank::Behind && gap.is_difference()
        };
        pairs.is_empty() || !best.assessments.iter().any(is_behind)
    }

    /// Every point, best first, by the key that ranks schemes in a verdict. Those with trouble come last,
    /// and ties go to the one that leaves the most room.
    pub(super) fn points(&self) -> Vec<Point<'_>> {
        let groups = (0..self.runs.len())
            .into_group_map_by(|&index| (&self.runs[index].scheme, &self.runs[index].values));
        let mut points = Vec::from_iter(groups.into_values().map(|runs| self.point(runs)));
        let order = |point: &Point| (point.status, point.has_trouble, point.key);
        points.sort_by(|a, b| {
            order(a)
                .cmp(&order(b))
                .then_with(|| compare_room(&b.margins(), &a.margins()))
                .then(a.runs[0].cmp(&b.runs[0]))
        });
        points
    }

    fn point(&self, indices: Vec<usize>) -> Point<'_> {
        let runs = Vec::from_iter(indices.iter().map(|&index| &self.runs[index]));
        let whole = || runs.iter().filter(|run| run.is_whole());
        let figures = Vec::from_iter(whole().map(|run| (&run.metrics, &run.sources)));
        // A run that has no result yet does not know its requirements.
        let requirements = runs.iter().map(|run| &run.requirements).find(|it| !it.is_empty());
        let assess = |requirement: &Requirement| {
            let assessment = Assessment::of(requirement, &figures);
            let is_missed = runs.iter().any(|run| run.certain_misses.contains(requirement));
            let status = match figures.len() {
                _ if is_missed => RequirementStatus::Fail,
                0 => RequirementStatus::Unsure,
                count if count < runs.len() => assessment.status.max(RequirementStatus::Unsure),
                _ => assessment.status,
            };
            Assessment { status, ..assessment }
        };
        let undelivered = whole().filter_map(|run| run.metrics.get(Metric::Undelivered));
        let assessments = Vec::from_iter(requirements.into_iter().flatten().map(assess));
        let has_trouble = runs.iter().any(|run| run.trouble.is_some());
        Point {
            status: overall_status(&figures, &assessments, has_trouble),
            // A broken promise is trouble, which sorts before the key.
            key: RankKey::of(&figures, &assessments, false),
            undelivered: undelivered.sum::<f64>() as u64,
            assessments,
            first: runs[0],
            has_trouble,
            runs: indices,
        }
    }

    /// Says how many of the `points` meet the requirements, and which is the best. There is at least one.
    fn headline(&self, points: &[Point]) -> String {
        let best = &points[0];
        let (name, all) = (best.name(&self.settings), counted(points.len() as u64, "point"));
        let passing = points.iter().filter(|point| point.meets_requirements()).count();
        let loses_more = |point: &Point| !point.has_trouble && point.key.losses > best.key.losses;
        let the = match points.iter().any(loses_more) {
            true => format!("Of those that lose the fewest {LOSSES}, the"),
            false => "The".to_owned(),
        };
        let misses_a_limit =
            |point: &Point| point.misses().any(|it| it.status == RequirementStatus::Fail);
        let was_any_stopped = self.runs.iter().any(|run| !run.certain_misses.is_empty());
        let unsure = points.iter().filter(|it| it.status == RequirementStatus::Unsure).count();
        let meet = if unsure > 0 { "are sure to meet" } else { "meet" };
        let headline = match passing {
            _ if best.has_trouble && self.shortfall().is_some() => {
                "No point has a sound result on all its seeds yet.".to_owned()
            }
            _ if best.has_trouble && was_any_stopped && points.iter().all(misses_a_limit) => {
                format!("None of {all} meets the requirements.")
            }
            _ if best.has_trouble => {
                "No point is known to meet the requirements, because each has a run that \
                                      is incomplete, deadlocked or broke a promise."
                    .to_owned()
            }
            0 if unsure > 0 => {
                format!(
                    "None of {all} is sure to meet the requirements. {the} likeliest is {name}."
                )
            }
            0 => format!("None of {all} meets the requirements. {the} nearest miss is {name}."),
            1 if unsure > 0 => format!("1 of {all} is sure to meet the requirements: {name}."),
            1 => format!("1 of {all} meets the requirements: {name}."),
            _ => format!(
                "{passing} of {all} {meet} the requirements. {the} one with the most room under its \
                 tightest limit is {name}."
            ),
        };
        let rival = points.get(1).filter(|rival| self.is_too_close(best, rival));
        let rival =
            rival.map(|it| format!("It is too close to call against {}.", it.name(&self.settings)));
        let estimates = estimates_sentence(self.engines_of_estimates());
        self.shortfall().into_iter().chain([headline]).chain(rival).chain(estimates).join(" ")
    }

    pub(super) fn summary_of(&self, points: &[Point]) -> Option<SweepSummary> {
        points.iter().find(|point| !point.assessments.is_empty())?;
        let (best, all) = (&points[0], counted(points.len() as u64, "point"));
        let meeting = || points.iter().filter(|point| point.meets_requirements());
        let lost = Some(best.undelivered).filter(|&count| count > 0);
        let lost =
            lost.map(|count| format!("It leaves {} undelivered.", counted(count, "message")));
        let findings = best.assessments.iter().map(finding).chain(lost);
        let findings = findings.filter(|_| !best.has_trouble).collect();

        let remark = |point: &Point| format!("{} also meets them.", point.name(&self.settings));
        let mut remarks = Vec::from_iter(meeting().take(MAX_POINTS_LISTED).skip(1).map(remark));
        if meeting().count() > MAX_POINTS_LISTED {
            remarks.push("The table of runs has the others that meet them.".to_owned());
        }
        let unsure = points.iter().filter(|it| it.status == RequirementStatus::Unsure).count();
        if unsure > 0 {
            remarks.push(format!("The answer is unsure at {unsure} of {all}."));
        }
        let fails_by_losses = |point: &&Point| {
            point.status == RequirementStatus::Fail
                && !point.has_trouble
                && point.misses().next().is_none()
        };
        for point in points.iter().skip(1).filter(fails_by_losses).take(MAX_POINTS_LISTED) {
            let (name, lost) = (point.name(&self.settings), counted(point.undelivered, "message"));
            remarks.push(format!("{name} misses no limit, but leaves {lost} undelivered."));
        }
        let missed =
            points.iter().flat_map(Point::misses).filter(|it| it.status == RequirementStatus::Fail);
        let missed = missed.counts_by(Assessment::title).into_iter();
        for (title, count) in
            missed.sorted_by_key(|(title, count)| (Reverse(*count), title.clone()))
        {
            remarks.push(format!("The requirement \"{title}\" fails at {count} of {all}."));
        }
        Some(SweepSummary { headline: self.headline(points), findings, remarks })
    }
}

/// Compares two lists of margins by the first in which they differ.
fn compare_room(a: &[f64], b: &[f64]) -> Ordering {
    let mut orders = a.iter().zip(b).map(|(a, b)| a.total_cmp(b));
    orders.find(|order| order.is_ne()).unwrap_or(a.len().cmp(&b.len()))
}

/// The metrics that have requirements, most decisive first: those that the most points miss, and
/// then those with the least room.
pub(super) fn decisive_metrics(points: &[Point]) -> Vec<MetricKey> {
    let mut tallies = BTreeMap::new();
    for assessment in points.iter().flat_map(|point| &point.assessments) {
        let (misses, least_margin) =
            tallies.entry(assessment.requirement.key()).or_insert((0, f64::INFINITY));
        *misses += usize::from(assessment.status == RequirementStatus::Fail);
        if let Some(Figure(margin)) = assessment.margin {
            *least_margin = margin.min(*least_margin);
        }
    }
    let sorted =
        tallies.into_iter().sorted_by(|(_, a), (_, b)| b.0.cmp(&a.0).then(a.1.total_cmp(&b.1)));
    sorted.map(|(key, _)| key).collect()
}

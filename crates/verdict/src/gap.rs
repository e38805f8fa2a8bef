//! Two schemes on one metric, seed by seed. `journal/023-paired-intervals.md` has the methods that
//! were tried.

use fabric_measure::phrases::counted;
use fabric_measure::{Figure, show, with_note};
use fabric_scenario::{Better, Metric, MetricKey, Unit};
use serde::Serialize;
use statrs::distribution::{ContinuousCDF, StudentsT};
use statrs::statistics::Statistics;

use crate::mishaps::Mishaps;
use crate::{OverSeeds, with_sign};

/// The chance that all the intervals between two schemes hold at once.
pub const CONFIDENCE: f64 = 0.95;

/// Figures whose ratio is closer to 1 than this are tied: nobody buys a fabric for that.
const TIE_TOLERANCE: f64 = 0.01;

/// Figures that differ by this factor are far apart.
pub(super) const WIDE_FACTOR: f64 = 1.2;

/// With few seeds Student's t is very large, and its exponential can reach any size. An interval that
/// reaches beyond this many times the larger figure only shows that the seeds set no upper limit.
const MAX_INTERVAL_FACTOR: f64 = 10.0;

/// On fewer seeds no lead is sure, however large: one of two equal schemes can have the only collision of
/// paths on both of two seeds one time in eight, and the figures are then those of a scheme that is slower.
pub(super) const MIN_SEEDS_IF_SURE: usize = 3;

/// From this many seeds on, Student's t alone decides. One scheme has the only collision on all of them at
/// most one time in 512, which leaves room for 25 metrics.
const AMPLE_SEEDS: usize = 5;

/// A scheme against the leader, on one metric.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Gap {
    /// What is compared.
    pub metric: Metric,
    /// The tag of the load on which it is compared, or `None` for the whole run.
    pub load: Option<String>,
    /// If the metric is a percentile of too few samples, words that say so, such as "the maximum of
    /// 16 reads".
    pub note: Option<String>,
    /// The scheme's typical figure.
    pub figure: Figure,
    /// The leader's.
    pub leader: Figure,
    /// The confidence interval of the first less the second. One seed gives none, and nor do
    /// figures that are infinite, or a lead that a few seeds may have repeated by luck. Its upper end is infinite if the seeds are too few to set one.
    pub interval: Option<[Figure; 2]>,
    /// Where the scheme stands.
    pub lead: RelativeRank,
    /// Whether it is ahead or behind by more than luck.
    pub is_sure: bool,
    /// Whether it is ahead, or behind, by 20% or more on every seed. With few seeds that may not be sure.
    pub is_wide_on_every_seed: bool,
    /// Whether either figure is an estimate.
    pub has_estimates: bool,
    /// Whether the intervals of those estimates overlap, so that packets could give either order on any number of seeds.
    pub is_within_error: bool,
    /// What is compared, if something did not finish.
    #[serde(skip)]
    pub(crate) covers: Covers,
    /// How many seeds were compared.
    #[serde(skip)]
    pub(crate) seeds: usize,
    /// The largest difference on any seed, as the ranking values it, if the seeds disagree about the lead.
    #[serde(skip)]
    luck: f64,
}

/// What the two figures of a [`Gap`] are taken from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Covers {
    /// The whole load. A side that did not finish it on some seed has an infinitely bad figure.
    All,
    /// What did finish, because neither side finished all.
    Finished,
    /// Nothing, because no seed has a figure of both sides, and neither side is unfinished more often.
    Nothing,
}

/// Where one scheme stands against another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RelativeRank {
    /// It is better.
    Ahead,
    /// They are within 1%.
    #[serde(rename = "level")]
    Tied,
    /// It is worse.
    Behind,
}

impl RelativeRank {
    /// Where `figure` stands against `other`.
    pub fn of(metric: Metric, figure: f64, other: f64) -> Self {
        match metric.better().lead(log(metric, figure), log(metric, other)) {
            lead if lead > TIE_TOLERANCE => Self::Ahead,
            lead if lead < -TIE_TOLERANCE => Self::Behind,
            _ => Self::Tied,
        }
    }
}

impl Gap {
    /// Compares a scheme's `own` figures with the `leaders`, which are on the same seeds. The interval is widened
    /// for being one of `family` that are read together, and by the errors of any estimates.
    ///
    /// If both sides have seeds that did not finish, the side with fewer is ahead provided that this is more than luck, or
    /// that nothing else sets them apart. Otherwise they are compared on what did finish.
    pub fn between(own: &OverSeeds<'_>, leaders: &OverSeeds<'_>, family: usize) -> Self {
        let of = |[own, leaders]: [&OverSeeds<'_>; 2]| {
            Self::paired(own.key(), &own.figures(), &leaders.figures(), family)
                .allowing_for_estimates([own, leaders])
        };
        let whole = of([own, leaders]);
        let counts = [own, leaders].map(OverSeeds::unfinished_count);
        if counts[0] == 0 && counts[1] == 0 {
            return whole;
        }
        let pairs = || own.unfinished().zip(leaders.unfinished());
        let lone = pairs().filter(|(own, leaders)| own != leaders).count();
        let excess = counts[0].abs_diff(counts[1]);
        // An estimate cannot tell whether a load finishes.
        let is_sure = lone == excess
            && !whole.has_estimates
            && Mishaps { count: excess, seeds: whole.seeds }.rule_out_luck(family)
            && whole.seeds >= MIN_SEEDS_IF_SURE;
        if counts.contains(&0) {
            return Self { is_sure: whole.is_sure || is_sure, ..whole };
        }
        let finished = OverSeeds::both_finished([own, leaders]).map(|it| of(it.each_ref()));
        match finished {
            Some(gap) if excess == 0 || !is_sure && gap.lead != RelativeRank::Tied => Self {
                covers: Covers::Finished,
                note: Some("of those that finished".to_owned()),
                ..gap
            },
            _ if excess == 0 => Self { covers: Covers::Nothing, ..whole },
            _ => Self {
                lead: if counts[0] < counts[1] {
                    RelativeRank::Ahead
                } else {
                    RelativeRank::Behind
                },
                is_sure,
                note: Some(format!(
                    "unfinished on {} against {}",
                    counted(counts[0] as u64, "seed"),
                    counts[1]
                )),
                ..whole
            },
        }
    }

    /// Compares exact figures that are paired by seed, with Student's t on their log ratios. The interval
    /// is widened for being one of `family` that are read together (Bonferroni).
    pub fn paired(key: &MetricKey, figures: &[f64], leaders: &[f64], family: usize) -> Self {
        let MetricKey { metric, load } = key.clone();
        let (figure, leader) = (typical(metric, figures), typical(metric, leaders));
        let lead = RelativeRank::of(metric, figure, leader);
        let pairs = figures.iter().zip(leaders);
        let ratios: Vec<_> =
            pairs.clone().map(|(&a, &b)| log(metric, a) - log(metric, b)).collect();
        // A mishap that befalls the same scheme on every seed, such as a read that never finishes or one
        // lost message, leaves no spread for Student's t. Only the number of seeds can rule out luck.
        let is_mishap = ratios.iter().all(|&ratio| ratio == ratios[0] && ratio != 0.0)
            && (ratios[0].is_infinite() || metric.unit() == Unit::Count);
        let may_be_luck = is_mishap && chance_of_mishaps(ratios.len()) > allowed_error(family);
        let is_believable = |&[low, high]: &[f64; 2]| {
            !may_be_luck && (ratios.len() >= MIN_SEEDS_IF_SURE || (low..=high).contains(&0.0))
        };
        let interval = student_interval(&ratios, family).filter(is_believable);
        let (interval, is_one_sided) = match interval {
            Some([low, high]) => {
                let [least, most] = [low, high].map(|ratio| match metric.unit() {
                    // A rate cannot grow at will, so the ratio sets the lower of the two by the higher.
                    Unit::GigabytesPerSecond | Unit::GigabitsPerSecond => {
                        leader - figure.max(leader) * (-ratio.abs()).exp_m1() * ratio.signum()
                    }
                    _ => (leader + (leader + floor(metric)) * ratio.exp_m1()).max(0.0),
                });
                // No message is faster than it is alone.
                let least = match metric.unit() {
                    Unit::Times => least.max(figure.min(1.0)),
                    _ => least,
                };
                let most = match ceiling(metric) {
                    Some(ceiling) => most.min(ceiling),
                    None if most > MAX_INTERVAL_FACTOR * figure.max(leader) => f64::INFINITY,
                    None => most,
                };
                (Some([least, most].map(|end| Figure(end - leader))), low > 0.0 || high < 0.0)
            }
            None => (None, is_mishap && !may_be_luck),
        };
        let is_sure = is_one_sided && lead != RelativeRank::Tied;
        let is_wide_on_every_seed = [1.0, -1.0]
            .iter()
            .any(|side| ratios.iter().all(|ratio| side * ratio >= WIDE_FACTOR.ln()));
        let luck = match pairs.clone().all(|(&a, &b)| RelativeRank::of(metric, a, b) == lead) {
            true => 0.0,
            false => pairs.map(|(&a, &b)| distance(metric, a, b)).fold(0.0, f64::max),
        };
        let (figure, leader) = (Figure(figure), Figure(leader));
        Self {
            metric,
            load,
            note: None,
            figure,
            leader,
            interval,
            lead,
            is_sure,
            is_wide_on_every_seed,
            has_estimates: false,
            is_within_error: false,
            covers: Covers::All,
            seeds: ratios.len(),
            luck,
        }
    }

    /// Widens the gap by the intervals of `both` its figures, if they are estimates.
    ///
    /// An engine errs alike on every seed, so more seeds do not narrow this part.
    fn allowing_for_estimates(mut self, both: [&OverSeeds<'_>; 2]) -> Self {
        self.has_estimates = both.iter().any(|it| it.has_estimates());
        if !self.has_estimates {
            return self;
        }
        // How far a typical figure may be too high, and too low.
        let errors = |seeds: &OverSeeds<'_>, Figure(figure)| {
            seeds.typical_ends().map(|end| if end == figure { 0.0 } else { (end - figure).abs() })
        };
        let (own, leaders) = (errors(both[0], self.figure), errors(both[1], self.leader));
        let difference = Figure(self.figure.0 - self.leader.0);
        let widened = |[Figure(low), Figure(high)]: [Figure; 2]| {
            [low - own[0] - leaders[1], high + own[1] + leaders[0]]
        };
        let is_one_sided = |[low, high]: [f64; 2]| low > 0.0 || high < 0.0;
        self.is_within_error = !is_one_sided(widened([difference; 2]));
        self.is_wide_on_every_seed &= !self.is_within_error;
        let [low, high] = widened(self.interval.unwrap_or([difference; 2]));
        self.is_sure &= is_one_sided([low, high]);
        let most = ceiling(self.metric).unwrap_or(f64::INFINITY);
        let [low, high] = [low, high].map(|end| end.clamp(-most, most));
        self.interval = self.interval.and(low.is_finite().then_some([Figure(low), Figure(high)]));
        self
    }

    /// Takes back the leads among two schemes' `gaps` that may be luck, if there are few `seeds`.
    ///
    /// A collision of paths that befalls one scheme on every seed leaves no spread for Student's t, and with
    /// several metrics that is not rare. But the other metrics then show how much luck can do, so some
    /// lead must be larger than that. All leads stand or fall together, lest a trade-off become a clear call.
    pub fn allow_for_luck(gaps: &mut [Self], seeds: usize) {
        if seeds >= AMPLE_SEEDS || chance_of_mishaps(seeds) <= allowed_error(gaps.len()) {
            return;
        }
        let luck = gaps.iter().filter(|it| !it.is_sure).map(|it| it.luck).fold(0.0, f64::max);
        let exceeds_luck = |gap: &Self| gap.is_sure && gap.size() >= luck + TIE_TOLERANCE;
        if luck > 0.0 && !gaps.iter().any(exceeds_luck) {
            for gap in gaps.iter_mut().filter(|it| it.is_sure) {
                (gap.is_sure, gap.interval) = (false, None);
            }
        }
    }

    /// Whether the scheme may be said to be ahead or behind. One seed says nothing of luck, so its difference
    /// counts, and whoever states it says that it is one seed's.
    pub fn is_difference(&self) -> bool {
        self.lead != RelativeRank::Tied
            && !self.is_within_error
            && (self.is_sure || self.seeds == 1 || self.is_wide_on_every_seed)
    }

    /// Where the scheme stands, for a table.
    pub fn word(&self) -> &'static str {
        match (self.lead, self.is_sure || self.seeds == 1) {
            _ if self.is_within_error => "intervals overlap",
            _ if self.covers == Covers::Nothing => "both unfinished",
            (RelativeRank::Tied, _) => "tied",
            _ if !self.is_difference() => "too close",
            (RelativeRank::Ahead, false) => "ahead on each seed",
            (RelativeRank::Behind, false) => "behind on each seed",
            (RelativeRank::Ahead, true) => "ahead",
            (RelativeRank::Behind, true) => "behind",
        }
    }

    /// One of its two figures, with the sign of an estimate if it has those.
    pub fn shown(&self, Figure(figure): Figure) -> String {
        with_sign(show(self.metric.unit(), figure), self.has_estimates && figure.is_finite())
    }

    /// The logarithm of the factor between the two figures, as the ranking values it.
    pub(super) fn size(&self) -> f64 {
        match distance(self.metric, self.figure.0, self.leader.0) {
            // Both are infinitely bad, and the counts of such seeds decide.
            size if size.is_nan() && self.lead != RelativeRank::Tied => f64::INFINITY,
            size => size,
        }
    }

    /// The same gap with this `note`, unless it has one on what did not finish.
    pub fn with_note(self, note: Option<String>) -> Self {
        Self { note: self.note.or(note), ..self }
    }

    /// The figure that is compared.
    pub fn key(&self) -> MetricKey {
        MetricKey { load: self.load.clone(), metric: self.metric }
    }

    /// What to call it beside its figures: "read p99 (the maximum of 16 reads)".
    pub fn title(&self) -> String {
        with_note(self.key().title(), self.note.as_deref())
    }

    /// "9 ms against 6 ms (by +2.1 ms to +3.8 ms)".
    pub fn finding(&self) -> String {
        format!("{} against {}{}", self.shown(self.figure), self.shown(self.leader), self.by())
    }

    /// " (by +2.1 ms to +3.8 ms)", or nothing if there is no interval.
    pub fn by(&self) -> String {
        let show = |Figure(figure)| show(self.metric.unit(), figure);
        let signed = |it: Figure| match it.0 {
            ..0.0 => show(it),
            // A zero may be negative.
            figure => format!("+{}", show(Figure(figure.abs()))),
        };
        if let Some([low, Figure(f64::INFINITY)]) = self.interval {
            return match low.0 > 0.0 {
                true => format!(" (by {} or more)", signed(low)),
                false if self.has_estimates => " (no interval)".to_owned(),
                false => " (too few seeds for an interval)".to_owned(),
            };
        }
        match self.interval.map(|ends| ends.map(signed)) {
            Some([low, high]) if low == high => format!(" (by {low})"),
            Some([low, high]) => format!(" (by {low} to {high})"),
            None => String::new(),
        }
    }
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

fn distance(metric: Metric, figure: f64, other: f64) -> f64 {
    (log_utility(metric, figure) - log_utility(metric, other)).abs()
}

/// The chance of being wrong that each of a `family` of comparisons may have.
pub(crate) fn allowed_error(family: usize) -> f64 {
    (1.0 - CONFIDENCE) / family.max(1) as f64
}

/// The most that the chance can be that one of two equal schemes has a mishap on all of so many `seeds`,
/// and the other on none. It is greatest if each has one on half of all seeds.
fn chance_of_mishaps(seeds: usize) -> f64 {
    2.0 * 0.25_f64.powf(seeds as f64)
}

/// The interval of the mean of the `samples`, as one of a `family`. It is `None` if one is infinite.
pub(super) fn student_interval(samples: &[f64], family: usize) -> Option<[f64; 2]> {
    let count = samples.len() as f64;
    let t = StudentsT::new(0.0, 1.0, count - 1.0).ok()?;
    let tail = allowed_error(family) / 2.0;
    let (mean, error) = (samples.mean(), samples.std_dev() / count.sqrt());
    let reach = t.inverse_cdf(1.0 - tail) * error;
    samples.iter().all(|sample| sample.is_finite()).then_some([mean - reach, mean + reach])
}

/// The geometric mean of one or more figures.
pub fn typical(metric: Metric, figures: &[f64]) -> f64 {
    if figures.iter().all(|&figure| figure == figures[0]) {
        return figures[0];
    }
    let logs: f64 = figures.iter().map(|&figure| log(metric, figure)).sum();
    ((logs / figures.len() as f64).exp() - floor(metric)).max(0.0)
}

pub(super) fn log(metric: Metric, figure: f64) -> f64 {
    (figure + floor(metric)).ln()
}

/// The most that a metric can be, if it has such a limit.
fn ceiling(metric: Metric) -> Option<f64> {
    use Metric::*;
    matches!(metric, PausedShare | PausedShareMax | Fairness | FairnessMin).then_some(1.0)
}

/// An amount too small to matter, which is added before logarithms to a metric whose ideal is
/// zero. Where zero means that nothing got through, it stays infinitely bad.
fn floor(metric: Metric) -> f64 {
    match (metric.better(), metric.unit()) {
        (Better::Higher, _) => 0.0,
        (Better::Lower, Unit::Share | Unit::Times) => 0.001,
        (Better::Lower, _) => 1.0,
    }
}

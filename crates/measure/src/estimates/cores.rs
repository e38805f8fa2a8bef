//! The *core* of an interval: how far a figure can be from that of packets although the model has no error.
//!
//! Each allowance here follows from the run's own figures. The measured [widths](super::widths) come on top.

use fabric_records::{Engine, Load, LoadKind, Summary};
use itertools::Itertools;

use super::widths::Width;
use crate::{Metric, MetricKey, Metrics, Unit};

/// With fewer operations, the 99th percentile is only the slowest.
const MIN_OPERATIONS_FOR_P99: u64 = 100;

/// The length of the steps of a very large run, and how many of them an operation must last for them to resolve it.
const LONG_STEP_NS: u64 = 10_000;
const MIN_LONG_STEPS: f64 = 10.0;

/// One figure of the fluid model, among the others of its run.
#[derive(Clone, Copy)]
pub(super) struct Subject<'a> {
    pub metric: Metric,
    /// The load that has the figure, which for one of the whole run is the worst.
    pub tag: Option<&'a str>,
    pub fluid: f64,
    /// See [`crate::Provenance::neighbours`].
    pub neighbours: Option<[f64; 2]>,
    /// The time of the fastest collective of its load, if that has any.
    pub fastest_ns: Option<f64>,
    pub all: &'a Metrics,
    pub run: &'a Summary,
}

/// Returns whether a `metric` of the load with this `tag` is a time of so few reads or writes that the luck of one decides it.
pub fn rests_on_few_operations(metric: Metric, tag: &str, run: &Summary) -> bool {
    let mut loads = run.loads.iter().filter(|it| it.tag == tag);
    is_of_operations(metric) && loads.any(|it| it.operations < MIN_OPERATIONS_FOR_P99)
}

fn is_of_operations(metric: Metric) -> bool {
    use Metric::*;
    matches!(metric, ReadP50 | ReadP99 | ReadMax | WriteP50 | WriteP99 | WriteMax)
}

impl<'a> Subject<'a> {
    /// Returns another figure of the same load.
    pub fn sibling(self, metric: Metric) -> Option<f64> {
        self.all.get(MetricKey { load: self.tag.map(str::to_owned), metric })
    }

    /// Returns the loads that have its tag, or whose traffic has.
    pub fn loads(self) -> impl Iterator<Item = &'a Load> {
        self.run.loads.iter().filter(move |load| {
            let tags = if let LoadKind::Job { tags, .. } = &load.kind { &tags[..] } else { &[] };
            self.tag.is_none_or(|tag| load.tag == tag || tags.iter().any(|it| it == tag))
        })
    }

    pub fn is_of_a_job(self) -> bool {
        self.loads().any(|it| matches!(it.kind, LoadKind::Job { .. } | LoadKind::Collective { .. }))
    }

    /// An estimate keeps only the totals of a connection's slices. Those lack the spread of single slices, and the
    /// size class of a short last slice, whose slowdown may be the worst by far.
    pub fn is_percentile_of_slices(self) -> bool {
        matches!(self.metric, Metric::SlowdownP50 | Metric::SlowdownP99) && self.is_of_a_job()
    }

    /// Returns the metric whose width it has. An iteration of `[[training]]` has the error of its one collective.
    pub fn metric_of_width(self) -> Metric {
        let is_collective =
            self.metric == Metric::IterationTime && self.sibling(Metric::CollectiveTime).is_some();
        if is_collective { Metric::CollectiveTime } else { self.metric }
    }

    /// Returns the time that an iteration of its job spends on the network.
    fn communication_ns(self) -> Option<f64> {
        use Metric::*;
        let parts = [ExposedCommunication, CriticalCollectiveTime, CollectiveTime];
        parts.into_iter().filter_map(|it| self.sibling(it)).reduce(f64::max)
    }

    /// See [`super::Evidence::network_share`]. All that the slowest iteration has beyond the mean may be the network's.
    pub fn network_share(self) -> f64 {
        let beyond_mean = match self.metric {
            Metric::IterationTime => 0.0,
            Metric::IterationP99 => self.fluid - self.sibling(Metric::IterationTime).unwrap_or(0.0),
            _ => return 1.0,
        };
        let share = self.communication_ns().map(|it| (it + beyond_mean.max(0.0)) / self.fluid);
        share.filter(|it| it.is_normal()).map_or(1.0, |it| it.min(1.0))
    }

    /// Returns whether a job's collective can begin before its last has ended. If unlike jobs share the tag, its worst collective
    /// and its worst iteration may be of different ones, and so do not tell.
    pub fn may_overlap(self) -> bool {
        let times = self.communication_ns().zip(self.sibling(Metric::IterationTime));
        let are_alike = self.loads().map(|it| (&it.kind, it.operations)).all_equal();
        times.is_some_and(|(own, all)| own > all || !are_alike)
    }

    /// Returns the core of a `figure`, for which windows have already left open all that is between these `ends`.
    /// It `has_luck` unless it is a share or a count, or all its traffic has had packets.
    pub fn core(self, figure: f64, ends: [f64; 2], has_luck: bool) -> [f64; 2] {
        // What a few windows have corrected may have been their own luck.
        let luck = [
            Some([self.fluid; 2]),
            self.neighbours,
            self.at_any_time(figure),
            self.with_skew(figure),
            self.with_fastest(),
        ];
        let luck = luck.map(|it| it.filter(|_| has_luck));
        let unresolved = self.within_long_steps().filter(|_| has_luck);
        let waits = self.with_waits(figure).or_else(|| self.slowdown_with_waits(figure));
        let others = [waits, self.on_any_critical_path(), unresolved];
        let all = others.into_iter().chain(luck).flatten();
        let [low, high] = all.fold(ends, |[low, high], it| [low.min(it[0]), high.max(it[1])]);
        let step = self.resolution().filter(|_| high > 0.0 || self.metric.unit() == Unit::Bytes);
        [(low - step.unwrap_or_default()).max(0.0), high + step.unwrap_or_default()]
    }

    /// The fluid model knows no time more exactly than a step, and no queue more exactly than the bytes of a step. Windows
    /// begin in its state.
    fn resolution(self) -> Option<f64> {
        let estimation = self.run.estimation.as_ref()?;
        match self.metric.unit() {
            Unit::Nanoseconds => Some(estimation.step_ns as f64),
            Unit::Bytes => Some(estimation.step_bytes as f64),
            _ => None,
        }
    }

    /// A long step outlasts a round trip, so each wait for a message or a queue is rounded up to it. An operation of only a few
    /// such steps may consist of those waits, and can be any amount quicker with packets.
    fn within_long_steps(self) -> Option<[f64; 2]> {
        use Metric::*;
        let step_ns =
            self.run.estimation.as_ref().map(|it| it.step_ns).filter(|&it| it >= LONG_STEP_NS)?;
        let longest =
            [CollectiveTime, ReadMax, WriteMax].into_iter().find_map(|it| self.sibling(it))?;
        let best = match self.metric.unit() {
            Unit::Nanoseconds if self.metric != LongestPause => {
                self.fluid * (1.0 - self.network_share())
            }
            Unit::GigabytesPerSecond => f64::INFINITY,
            _ => return None,
        };
        (longest < MIN_LONG_STEPS * step_ns as f64).then_some([best; 2])
    }

    /// Other loads have their queues and their phases at other times with packets, and a window inherits the fluid model's
    /// timing of them. So a few reads or writes can miss the deepest queue of the run or meet it, and can have the
    /// slowdown of its slowest load.
    fn at_any_time(self, figure: f64) -> Option<[f64; 2]> {
        let tag = self.tag.filter(|tag| rests_on_few_operations(self.metric, tag, self.run))?;
        self.run.loads.iter().find(|it| it.tag != tag)?;
        let (worst, own) = (self.all.get(Metric::SlowdownP99)?, self.sibling(Metric::SlowdownP99)?);
        let queue_ns = self.run.estimation.as_ref()?.longest_queueing_ns as f64;
        Some([
            (figure / own).max(figure - queue_ns),
            (self.fluid * worst / own).max(figure + queue_ns),
        ])
        .filter(|_| own.is_finite())
    }

    /// A read or a write that waits on its QP behind a long message or a backlog inherits the whole error of that.
    fn with_waits(self, figure: f64) -> Option<[f64; 2]> {
        let key = MetricKey::of_load(self.tag?, self.metric).to_string();
        let waiting = self.run.estimation.as_ref()?.waiting.get(&key)?;
        let is_decisive = waiting.fluid_ns as f64 >= self.fluid;
        let earlier =
            if is_decisive { waiting.fluid_ns.saturating_sub(waiting.least_ns) } else { 0 };
        Some([figure - earlier as f64, waiting.most_ns as f64 + figure - self.fluid])
    }

    /// A slowdown is a time over a constant, so waits stretch it as they do the same percentile of its reads or writes.
    fn slowdown_with_waits(self, figure: f64) -> Option<[f64; 2]> {
        use Metric::*;
        let times = match self.metric {
            SlowdownP50 => [ReadP50, WriteP50],
            SlowdownP99 => [ReadP99, WriteP99],
            _ => return None,
        };
        let ends_by = |metric| {
            let time = self.sibling(metric).filter(|it| it.is_normal())?;
            let ends = Self { metric, fluid: time, ..self }.with_waits(time)?;
            Some(ends.map(|end| figure + self.fluid * (end / time - 1.0)))
        };
        times.into_iter().filter_map(ends_by).reduce(|a, b| [a[0].min(b[0]), a[1].max(b[1])])
    }

    /// Where several kinds of traffic overlap, a microsecond can move the critical path from one to another. So one kind can
    /// have none of that path, or the part of the others too.
    fn on_any_critical_path(self) -> Option<[f64; 2]> {
        let of_loads =
            self.all.iter().filter(|(key, _)| key.metric == self.metric && key.load.is_some());
        let times = Vec::from_iter(of_loads.map(|it| it.1));
        (self.metric == Metric::CriticalCollectiveTime && times.len() > 1)
            .then(|| [0.0, times.iter().sum()])
    }

    /// An iteration of `[[training]]` is as much shorter as its collective can be.
    fn with_fastest(self) -> Option<[f64; 2]> {
        let saved = self.sibling(Metric::CollectiveTime)? - self.fastest_ns?;
        (self.metric == Metric::IterationTime).then_some([self.fluid - saved; 2])
    }

    /// A checkpoint is timed from the start of its first rank, and each rank starts when its own iteration ends. With packets
    /// those starts can be nearer together or further apart, by as much as an iteration can be off.
    fn with_skew(self, figure: f64) -> Option<[f64; 2]> {
        let job =
            self.tag?.strip_suffix("-checkpoint").filter(|_| is_of_operations(self.metric))?;
        let network_ns =
            Self { tag: Some(job), ..self }.communication_ns().filter(|it| it.is_finite())?;
        let skew = network_ns * (fluid_error_of_transfers() - 1.0);
        Some([figure - skew, figure + skew])
    }
}

/// Returns the factor by which the fluid model may be off in the time of a large transfer, in any run.
pub fn fluid_error_of_transfers() -> f64 {
    fluid_error(Metric::CollectiveTime)
}

/// Returns the same for the time of a read or a write, and so for the rate that one QP gets among others.
pub fn fluid_error_of_operations() -> f64 {
    fluid_error(Metric::ReadP50)
}

fn fluid_error(metric: Metric) -> f64 {
    let width = Width::of((Engine::Fluid, metric), None);
    width.map_or(f64::INFINITY, |it| libm::exp(it.usual * it.reach))
}

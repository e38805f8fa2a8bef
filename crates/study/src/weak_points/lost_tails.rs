//! What it does to a run's figures if one message of a part waits for that part's timeout.

use fabric_measure::samples::is_maximum;
use fabric_measure::{Better, Metric, MetricKey, Metrics, Requirement, Setup};
use fabric_records::{Load, LoadKind, Summary};

use super::parts::{Crossing, has_all_rows};

/// Returns a `figure` after a `harm`, which is added if less is better, and is a factor otherwise. In that
/// form a harm also applies to the ends of an estimate's interval.
pub(crate) fn with_harm(metric: Metric, figure: f64, harm: f64) -> f64 {
    match metric.better() {
        Better::Lower => figure + harm,
        Better::Higher => figure * harm,
    }
}

pub(super) struct LostTails<'a> {
    summary: &'a Summary,
    requirements: &'a [Requirement],
    metrics: &'a Metrics,
}

impl<'a> LostTails<'a> {
    pub fn new(summary: &'a Summary, setup: &'a Setup, metrics: &'a Metrics) -> Self {
        Self { summary, requirements: &setup.requirements, metrics }
    }

    /// The greatest [harm](with_harm) to each required figure, if a late message of any of the `parts` can move it.
    pub fn harms(&self, parts: &[Crossing]) -> Metrics {
        let harm = |requirement: &Requirement| {
            let figure = self.metrics.get(requirement.key())?;
            let delayed = parts.iter().flat_map(|part| self.delayed(requirement, part));
            let harm = match requirement.metric.better() {
                Better::Lower => {
                    Some(delayed.fold(figure, f64::max) - figure).filter(|&it| it > 0.0)
                }
                Better::Higher => {
                    Some(delayed.fold(figure, f64::min) / figure).filter(|&it| it < 1.0)
                }
            };
            Some((requirement.key(), harm?))
        };
        self.requirements.iter().filter_map(harm).collect()
    }

    /// Iterates over the metrics that a late message of this `part` can move, each with the room that is then left.
    pub fn margins(&self, part: &Crossing) -> impl Iterator<Item = (Metric, f64)> {
        self.requirements.iter().flat_map(move |requirement| {
            let figures = self.delayed(requirement, part).into_iter();
            figures.map(|figure| (requirement.metric, requirement.margin(figure)))
        })
    }

    /// The figures that a late message of this `part` gives to itself and to the jobs that wait for it, as far as
    /// the `requirement` covers them.
    fn delayed(&self, requirement: &Requirement, part: &Crossing) -> Vec<f64> {
        let owner = self.summary.loads.iter().find(|job| has_kind(job, &part.tag));
        let is_covered = requirement
            .load
            .as_deref()
            .is_none_or(|tag| *tag == *part.tag || owner.is_some_and(|job| job.tag == tag));
        let own = is_covered.then(|| self.of_part(requirement.metric, part)).flatten();
        let of_jobs =
            part.waiting_jobs.iter().filter_map(|job| self.of_job(requirement, part, job));
        of_jobs.chain(own).collect()
    }

    /// The figure of the load with this `tag`. If a run has many tags, that of the whole run stands for it.
    fn figure(&self, tag: &str, metric: Metric) -> Option<f64> {
        let has_own = |metric| self.metrics.get(MetricKey::of_load(tag, metric));
        match has_own(Metric::Undelivered) {
            Some(_) => has_own(metric),
            None => has_own(metric).or_else(|| self.metrics.get(metric)),
        }
    }

    /// The figure that the messages of a `part` have if one of them is late, unless one cannot move it.
    fn of_part(&self, metric: Metric, part: &Crossing) -> Option<f64> {
        use Metric::*;
        let (wait_ns, kind) = (part.wait_ns, part.load.map(|it| &it.kind));
        let percent = match metric {
            ReadP50 | WriteP50 | SlowdownP50 => 50.0,
            ReadP99 | WriteP99 | SlowdownP99 => 99.0,
            _ => 100.0,
        };
        // An estimate's figures are corrected, and its rows are not.
        let time_ns = |of_rows: Option<u64>| match has_all_rows(self.summary) {
            true => of_rows.map(|it| it as f64),
            false => self.figure(&part.tag, metric),
        };
        let share_of_throughput = || {
            let busy_ns = 8.0 * part.bytes / self.figure(&part.tag, Throughput)?;
            Some(busy_ns / (busy_ns + wait_ns))
        };
        match (metric, kind) {
            (ReadP50 | ReadP99 | ReadMax, Some(LoadKind::Reads))
            | (WriteP50 | WriteP99 | WriteMax, Some(LoadKind::Writes))
                if is_maximum(percent, part.load?.operations as usize) =>
            {
                Some(time_ns(part.longest.score())? + wait_ns)
            }
            (SlowdownP50 | SlowdownP99, _) => {
                let classes = part.slowdowns.values();
                let few = classes.filter(|&&(count, _)| is_maximum(percent, count as usize));
                few.map(|&(_, slowdown)| slowdown).reduce(f64::max)
            }
            (LastDelivery, _) => Some(time_ns(part.last.score())? + wait_ns),
            (Throughput, None) => Some(self.figure(&part.tag, metric)? * share_of_throughput()?),
            (VictimShare, None) if *part.tag == *"victim" => {
                Some(self.metrics.get(metric)? * share_of_throughput()?)
            }
            // Rates that are lowered by a factor of at most k keep 4k / (k + 1)² of an even index (Kantorovich).
            (Fairness | FairnessMin, _) => {
                // The senders of an incast of flows may have different tags.
                let of_all_tags = || self.metrics.get(metric).filter(|_| kind.is_none());
                let figure = self.figure(&part.tag, metric).or_else(of_all_tags)?;
                let quickest = part.quickest.message()?;
                let k =
                    1.0 + wait_ns / quickest.end_ns.saturating_sub(quickest.start_ns).max(1) as f64;
                let reads = part.load.filter(|it| metric == Fairness && it.kind == LoadKind::Reads);
                let lost = 1.0 - 4.0 * k / (k + 1.0) / (k + 1.0);
                Some(figure * (1.0 - lost / reads.map_or(1, |it| it.operations.max(1)) as f64))
            }
            _ => None,
        }
    }

    /// The figure that a `job` has if it waits for a late message of the `part`, unless that cannot move it.
    fn of_job(&self, requirement: &Requirement, part: &Crossing, job: &Load) -> Option<f64> {
        use Metric::*;
        let (metric, wait_ns, iterations) =
            (requirement.metric, part.wait_ns, job.operations.max(1));
        let tag = requirement.load.as_deref().unwrap_or(&job.tag);
        // Each kind of a job's traffic may wait for any other, but only its own time is its share of the critical path.
        let is_covered = tag == job.tag
            || *tag == *part.tag
            || (metric != CriticalCollectiveTime && has_kind(job, tag));
        if !is_covered {
            return None;
        }
        let figure = self.figure(tag, metric)?;
        match metric {
            LastDelivery => Some(figure + wait_ns),
            _ if !self.is_measured(job) => None,
            IterationP99 => is_maximum(99.0, iterations as usize).then_some(figure + wait_ns),
            CollectiveTime | IterationTime | ExposedCommunication | CriticalCollectiveTime => {
                Some(figure + wait_ns / iterations as f64)
            }
            BusBandwidth | BusBandwidthMin => {
                let LoadKind::Collective { bytes, bus_factor, .. } = job.kind else { return None };
                let iterations = if metric == BusBandwidth { iterations } else { 1 };
                let bus_bytes = bytes as f64 * bus_factor * iterations as f64;
                Some(1.0 / (1.0 / figure + wait_ns / bus_bytes)).filter(|it| it.is_finite())
            }
            _ => None,
        }
    }

    /// Whether a `job`'s times are taken from this load. Those of `[[training]]` are taken at its largest size.
    fn is_measured(&self, job: &Load) -> bool {
        let size = |load: &Load| match load.kind {
            LoadKind::Collective { bytes, .. } if load.job == job.job => Some(bytes),
            _ => None,
        };
        size(job).is_none_or(|own| self.summary.loads.iter().filter_map(size).all(|it| it <= own))
    }
}

/// Whether a `job` of programs has a kind of traffic with this `tag`.
fn has_kind(job: &Load, tag: &str) -> bool {
    matches!(&job.kind, LoadKind::Job { tags, .. } if tags.iter().any(|it| it == tag))
}

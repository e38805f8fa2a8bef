//! Carries what windows have made of a sampled run's metrics over to the figures of its tables and plots.
//!
//! The run's tables are the fluid model's. Whatever is measured from them is stretched here until it agrees with the
//! metrics, so that a run has one set of figures.

use fabric_records::{Estimate, Summary};
use itertools::Itertools;

use crate::units::{Bytes, Nanos};
use crate::{Congestion, MeanIteration, Metric, MetricKey};

/// The corrections of one load, or of a whole run. They change nothing unless the run is sampled.
#[derive(Clone, Copy)]
pub(crate) struct Corrections<'a> {
    pub run: &'a Summary,
    pub tag: Option<&'a str>,
}

impl<'a> Corrections<'a> {
    pub fn of_load(run: &'a Summary, tag: &'a str) -> Self {
        Self { run, tag: Some(tag) }
    }

    fn estimate(self, metric: Metric) -> Option<&'a Estimate> {
        let estimates = &self.run.sampling.as_ref()?.estimates;
        estimates.get(&MetricKey { load: self.tag.map(str::to_owned), metric }.to_string())
    }

    /// Returns the corrected figure of a `metric` over the fluid model's.
    pub fn factor(self, metric: Metric) -> f64 {
        self.estimate(metric)
            .map(|it| it.figure / it.fluid)
            .filter(|it| it.is_normal())
            .unwrap_or(1.0)
    }

    /// Stretches the `times` of reads or writes so that they have the corrected `percentiles`, which must be in rising
    /// order. Times between two of those keep their place between them.
    pub fn correct_operations(self, times: &mut [Nanos], percentiles: [Metric; 3]) {
        let known = percentiles.into_iter().filter_map(|it| self.estimate(it));
        let points =
            Vec::from_iter([(0.0, 0.0)].into_iter().chain(known.map(|it| (it.fluid, it.figure))));
        for Nanos(time) in times {
            let around = points.iter().tuple_windows().find(|(a, b)| a.0 < *time && *time <= b.0);
            if let Some((a, b)) = around {
                *time = b.1 - (b.0 - *time) * (b.1 - a.1) / (b.0 - a.0);
            }
        }
    }

    /// Stretches the `times` of a job's collectives so that they have the corrected mean, and the corrected longest.
    pub fn correct_collectives(self, times: &mut [Nanos]) {
        let sum: f64 = times.iter().map(|it| it.0).sum();
        let slowest = times.iter().position_max_by(|a, b| a.0.total_cmp(&b.0));
        let is_corrected = sum.is_finite() && self.estimate(Metric::CollectiveTime).is_some();
        let Some(slowest) = slowest.filter(|_| is_corrected) else { return };
        let (corrected_sum, longest) =
            (sum * self.factor(Metric::CollectiveTime), times[slowest].0);
        let corrected_longest = (longest / self.factor(Metric::BusBandwidthMin)).min(corrected_sum);
        let of_others = (corrected_sum - corrected_longest) / (sum - longest).max(1.0);
        times.iter_mut().for_each(|time| time.0 *= of_others);
        times[slowest].0 = corrected_longest;
    }

    /// Gives the `congestion` of a whole run its corrected peaks.
    pub fn correct_peaks(self, congestion: &mut Congestion) {
        let figure = |metric, fluid| self.estimate(metric).map_or(fluid, |it| it.figure);
        congestion.peak_queue = Bytes(figure(Metric::PeakQueue, congestion.peak_queue.0));
        congestion.longest_pause = Nanos(figure(Metric::LongestPause, congestion.longest_pause.0));
        if let Some(buffer) = &mut congestion.peak_buffer {
            buffer.used = Bytes(figure(Metric::PeakBuffer, buffer.used.0));
        }
    }

    /// Gives the `mean` iteration of a job its corrected time. The difference goes to its communication, so its parts
    /// still add up.
    pub fn correct_iteration(self, mean: &mut MeanIteration) {
        let (factor, path) = (self.factor(Metric::IterationTime), &mut mean.critical_path);
        if factor == 1.0 {
            return;
        }
        let time_ns = mean.iteration_time_ns * factor;
        for part in &mut path.communication {
            part.time_ns *=
                Corrections::of_load(self.run, &part.tag).factor(Metric::CriticalCollectiveTime);
        }
        let left_ns = (time_ns - path.compute_ns - path.late_start_ns).max(0.0);
        let of_parts: f64 = path.communication.iter().map(|it| it.time_ns).sum();
        for part in &mut path.communication {
            part.time_ns *= left_ns / of_parts.max(1.0);
            part.share = part.time_ns / time_ns;
        }
        let rank = &mut mean.most_exposed_rank;
        rank.exposed_communication_ns *= self.factor(Metric::ExposedCommunication);
        rank.waiting_ns = (time_ns - rank.compute_ns - rank.exposed_communication_ns).max(0.0);
        if let Some((from, until)) = mean.timeline.as_mut().map(|it| &mut it.span) {
            *until = *from + ((*until - *from) as f64 * factor).round() as u64;
        }
        mean.iteration_time_ns = time_ns;
    }
}

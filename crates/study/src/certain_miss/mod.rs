//! Runs that end as soon as they have certainly missed a requirement. A scenario asks for that with
//! `stop_at_miss`, as a search does for its first look at a candidate.
//!
//! [`MissWatch`] follows a run's records from barrier to barrier. [`forecast`] then gives the stopped run
//! the figures that it was heading for, so that it can be ranked. Both rest on [`OperationTimes`].

mod operation_times;

use std::ops::RangeInclusive;

use fabric_measure::{Metric, MetricKey, Metrics, Provenances, Requirement, Setup};
use fabric_model::record::{DropCause, Ending, Event, Record};
use fabric_model::settings::Engine;
use fabric_model::units::Time;
use fabric_model::{Experiment, Fabric};
use fabric_records::{Error, Records, Summary};

use operation_times::{OperationTimes, Outlook};

pub(crate) use fabric_verdict::CERTAIN_MISS;

/// The shares of its work at which a run may be stopped. A shorter run ranks candidates badly, and the
/// rest of a longer one is worth its exact figures.
const SHARES_DONE: RangeInclusive<f64> = 0.25..=0.8;

/// Whether a run of this `experiment` has the single messages that its watch and its forecast need.
pub(crate) fn can_stop(experiment: &Experiment) -> bool {
    experiment.fabric.settings.engine == Engine::Packet && !experiment.is_condensed()
}

/// Whether a stopped run has a useful figure for this `metric`.
pub(crate) fn can_forecast(metric: Metric) -> bool {
    use Metric::*;
    !matches!(
        metric,
        IterationTime | IterationP99 | ExposedCommunication | CriticalCollectiveTime | LastDelivery
    )
}

/// Stops a run once no way of going on could meet some requirement.
#[derive(Clone)]
pub(crate) struct MissWatch {
    requirements: Vec<Requirement>,
    times: OperationTimes,
    overflows: u64,
}

impl MissWatch {
    /// Watches the run of this `fabric` that has this initial `summary`.
    pub fn new(summary: &Summary, fabric: &Fabric, requirements: &[Requirement]) -> Self {
        Self {
            requirements: requirements.to_vec(),
            times: OperationTimes::new(summary, fabric),
            overflows: 0,
        }
    }

    /// Takes in the `records` up to the barrier at `now`, and returns a reason if the run should end there.
    pub fn reason_to_stop(
        &mut self,
        now: Time,
        share_done: f64,
        records: &[Vec<Record>],
    ) -> Option<&'static str> {
        for Record { at, node, event } in records.iter().flatten() {
            match *event {
                Event::Ended { message, posting: Some(posting), ending: Ending::Acked } => {
                    self.times.add_start(message.id.0, posting.start.as_nanos());
                    self.times.add_bytes(message.id.0, node.0, message.bytes.0);
                }
                Event::Delivered { id, .. } => self.times.add_delivery(id.0, at.as_nanos()),
                Event::Dropped { cause: DropCause::Overflow | DropCause::Lossy, .. } => {
                    self.overflows += 1
                }
                _ => {}
            }
        }
        let is_missed = |requirement: &Requirement| {
            let best_possible = match requirement.metric {
                Metric::Overflow | Metric::Drops => Some(self.overflows as f64),
                _ => self.times.figure(&requirement.key(), now.as_nanos(), Outlook::BestCase),
            };
            best_possible.is_some_and(|figure| !requirement.is_met_by(figure))
        };
        (SHARES_DONE.contains(&share_done) && self.requirements.iter().any(is_missed))
            .then_some(CERTAIN_MISS)
    }
}

/// Returns the requirements that a stopped run could no longer have met, given its `metrics` so far.
pub(crate) fn misses_of(
    summary: &Summary,
    records: &Records,
    setup: &Setup,
    metrics: &Metrics,
) -> Result<Vec<Requirement>, Error> {
    let mut times = OperationTimes::new(summary, &setup.fabric);
    let now_ns = summary.simulated_time_ns;
    records.messages.for_each(|message| {
        let Some(start_ns) = message.start_ns else { return };
        times.add_start(message.id, start_ns);
        times.add_delivery(message.id, message.delivered_ns.unwrap_or(now_ns));
        if message.acked_ns.is_some() {
            times.add_bytes(message.id, message.src, message.bytes);
        }
    })?;
    let is_missed = |requirement: &&Requirement| {
        let best_possible = match requirement.metric {
            Metric::Overflow | Metric::Drops => metrics.get(requirement.key()),
            _ => times.figure(&requirement.key(), now_ns, Outlook::BestCase),
        };
        best_possible.is_some_and(|figure| !requirement.is_met_by(figure))
    };
    Ok(setup.requirements.iter().filter(is_missed).cloned().collect())
}

/// Replaces the `metrics` of a stopped run, which count all that was left as lost, with a forecast.
/// Collectives are taken to go on at their pace so far. Every other figure is that of the run so far.
pub(crate) fn forecast(
    summary: &Summary,
    records: &Records,
    setup: &Setup,
    (metrics, sources): (&mut Metrics, &mut Provenances),
) -> Result<(), Error> {
    let (mut times, now_ns) =
        (OperationTimes::new(summary, &setup.fabric), summary.simulated_time_ns);
    records.messages.for_each(|message| {
        let Some(start_ns) = message.start_ns else { return };
        times.add_start(message.id, start_ns);
        times.add_delivery(message.id, message.delivered_ns.unwrap_or(now_ns));
        if message.delivered_ns.is_some() {
            times.add_bytes(message.id, message.src, message.bytes);
        }
    })?;
    let forecast = |(key, figure): (&MetricKey, f64)| {
        let so_far = match key.metric {
            Metric::Undelivered => Some(figure.min(summary.messages.failed as f64)),
            // The pauses that an iteration has met so far are a smaller share of its whole time.
            Metric::PausedShare | Metric::PausedShareMax => sources.get(key).and_then(|source| {
                let (from_ns, until_ns) = source.during_ns?;
                let of_time = MetricKey::of_load(source.load.as_ref()?, Metric::CollectiveTime);
                let whole_ns = times.figure(&of_time, now_ns, Outlook::SamePace)?;
                Some(figure * (until_ns.saturating_sub(from_ns) as f64 / whole_ns).min(1.0))
            }),
            _ => sources.get(key).and_then(|it| it.of_finished).map(|it| it.0),
        };
        (key.clone(), times.figure(key, now_ns, Outlook::SamePace).or(so_far).unwrap_or(figure))
    };
    *metrics = metrics.iter().filter(|(key, _)| can_forecast(key.metric)).map(forecast).collect();
    for source in sources.values_mut() {
        (source.never_finished, source.of_finished, source.lost_operations) = (None, None, None);
        source.lost_checkpoints.clear();
    }
    Ok(())
}

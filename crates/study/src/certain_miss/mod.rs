//! The requirements that a run has certainly missed before it has ended. Whoever follows the run is told of
//! them. A scenario with `stop_at_miss` ends there, as a search's first look at a candidate does.
//!
//! [`MissWatch`] follows a run's records from barrier to barrier. [`forecast`] then gives the stopped run
//! the figures that it was heading for, so that it can be ranked. Both rest on [`OperationTimes`].

mod operation_times;
mod watch;

use std::ops::RangeInclusive;

use fabric_measure::{Metric, MetricKey, Metrics, Provenances, Requirement, Setup};
use fabric_model::Experiment;
use fabric_model::record::Record;
use fabric_model::settings::Engine;
use fabric_model::units::Time;
use fabric_records::{Error, Records, Summary};

use operation_times::{OperationTimes, Outlook};

pub(crate) use fabric_verdict::CERTAIN_MISS;
pub(crate) use watch::{Mishaps, MissWatch, SavedWatch};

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

/// Returns a rule that stops a run once the `watch` has seen a miss.
pub(crate) fn stop_rule(
    mut watch: MissWatch,
) -> impl FnMut(Time, f64, &[Vec<Record>]) -> Option<&'static str> {
    let mut mishaps = Mishaps::default();
    move |now, share_done, records| {
        for record in records.iter().flatten() {
            watch.add(record);
            mishaps.add(record);
        }
        // A run that faults have harmed is worth its exact figures.
        let overflows = mishaps.overflows;
        let of_congestion = Mishaps { overflows, drops: overflows, ..Mishaps::default() };
        let is_missed = || watch.misses(now, &of_congestion).any(|it| can_forecast(it.0.metric));
        (SHARES_DONE.contains(&share_done) && is_missed()).then_some(CERTAIN_MISS)
    }
}

/// Returns the progress that the operations of a stopped run had made.
fn times_of(summary: &Summary, records: &Records, setup: &Setup) -> Result<OperationTimes, Error> {
    let mut times = OperationTimes::new(summary, Some(&setup.fabric));
    records.messages.for_each(|message| {
        let Some(start_ns) = message.start_ns else { return };
        times.add_start(message.id, start_ns);
        times.add_delivery(message.id, message.delivered_ns.unwrap_or(summary.simulated_time_ns));
        if message.delivered_ns.is_some() {
            times.add_bytes(message.id, message.dst, message.bytes);
        }
    })?;
    Ok(times)
}

/// Returns the requirements that a stopped run could no longer have met, given its `metrics` so far.
pub(crate) fn misses_of(
    summary: &Summary,
    records: &Records,
    setup: &Setup,
    metrics: &Metrics,
) -> Result<Vec<Requirement>, Error> {
    let (times, now_ns) = (times_of(summary, records, setup)?, summary.simulated_time_ns);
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
    let (times, now_ns) = (times_of(summary, records, setup)?, summary.simulated_time_ns);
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

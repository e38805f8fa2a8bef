//! How many of a run's lost messages are only further pieces of an iteration that had failed already.

use fabric_records::{Error, Load, LoadKind, LongTable, MessageRow, Outcome, Summary};
use rustc_hash::FxHashMap;

use super::operations::Loads;
use crate::provenance::LostPieces;
use crate::{Metric, MetricKey, Metrics, Provenance, Provenances};

/// Adds [`LostPieces`] to the `sources` of the figures of `undelivered`, if the run lost anything.
pub fn note_lost_pieces(
    summary: &Summary,
    messages: &LongTable<MessageRow>,
    metrics: &Metrics,
    sources: &mut Provenances,
) -> Result<(), Error> {
    if metrics.get(Metric::Undelivered).is_none_or(|it| it == 0.0) {
        return Ok(());
    }
    let is_job = |load: &Load| matches!(load.kind, LoadKind::Job { .. });
    let is_cut = |load: &Load| is_job(load) || matches!(load.kind, LoadKind::Collective { .. });
    let loads = Loads::of(summary);
    let mut lost = FxHashMap::default();
    messages.for_each(|message| {
        if message.outcome != Outcome::Delivered
            && let Some((load, iteration)) = loads.checkpoint_or_owner(message)
            && is_cut(load)
        {
            let job = is_job(load).then_some(load.tag.as_str());
            *lost.entry((load.first_id, iteration, message.tag.clone(), job)).or_insert(0) += 1;
        }
    })?;

    let ids = summary.loads.iter().filter(|it| is_cut(it)).map(|it| it.ids_per_operation);
    let cut = (!lost.is_empty()).then(|| ids.fold(0, u64::saturating_add));
    let mut add = |tag: Option<&str>, further: u64, job: Option<&str>| {
        let load = tag.map(str::to_owned);
        let key = MetricKey { load: load.clone(), metric: Metric::Undelivered };
        if metrics.get(&key).is_some() {
            let source = sources.entry(key).or_insert(Provenance { load, ..Provenance::default() });
            let pieces = source.pieces.get_or_insert(LostPieces { cut, ..LostPieces::default() });
            pieces.further += further;
            if let Some(job) = job {
                *pieces.also_under.entry(job.to_owned()).or_default() += further;
            }
        }
    };
    // This tells a run that lost nothing of a collective from one that an earlier version measured.
    add(None, 0, None);
    for ((_, _, tag, job), count) in lost {
        let job = job.filter(|&job| *job != *tag);
        add(None, count - 1, None);
        add(Some(&tag), count - 1, job);
        if job.is_some() {
            add(job, count - 1, None);
        }
    }
    Ok(())
}

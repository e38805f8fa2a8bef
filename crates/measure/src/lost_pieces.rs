//! What share of each failed iteration a run lost, however many messages that was.

use fabric_records::{Error, Load, LoadKind, LongTable, MessageRow, Outcome, Summary};
use rustc_hash::FxHashMap;

use super::operations::Loads;
use crate::{LostPieces, Metric, MetricKey, Metrics, Provenance, Provenances};

/// The messages of one iteration under one tag.
#[derive(Default)]
struct Iteration {
    bytes: f64,
    lost_bytes: f64,
    lost_messages: u64,
}

impl Iteration {
    fn add(&mut self, message: &MessageRow) {
        let bytes = message.bytes.max(1) as f64;
        self.bytes += bytes;
        if message.outcome != Outcome::Delivered {
            self.lost_bytes += bytes;
            self.lost_messages += 1;
        }
    }

    /// What it adds to [`LostPieces::excess`], if it lost anything.
    fn excess(&self) -> u64 {
        let parts = (self.lost_bytes / self.bytes * LostPieces::PARTS as f64).round() as u64;
        self.lost_messages * LostPieces::PARTS - parts.max(1)
    }
}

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
    let mut lost = FxHashMap::<_, Iteration>::default();
    messages.for_each(|message| {
        if let Some((load, iteration)) = loads.checkpoint_or_owner(message)
            && is_cut(load)
        {
            let job = is_job(load).then_some(load.tag.as_str());
            let key = (load.first_id, iteration, message.tag.clone(), job);
            lost.entry(key).or_default().add(message);
        }
    })?;
    lost.retain(|_, iteration| iteration.lost_messages > 0);

    let ids = summary.loads.iter().filter(|it| is_cut(it)).map(|it| it.ids_per_operation);
    let cut = (!lost.is_empty()).then(|| ids.fold(0, u64::saturating_add));
    let mut add = |tag: Option<&str>, excess: u64, job: Option<&str>| {
        let load = tag.map(str::to_owned);
        let key = MetricKey { load: load.clone(), metric: Metric::Undelivered };
        if metrics.get(&key).is_some() {
            let source = sources.entry(key).or_insert(Provenance { load, ..Provenance::default() });
            let pieces = source.pieces.get_or_insert(LostPieces { cut, ..LostPieces::default() });
            pieces.excess += excess;
            if let Some(job) = job {
                *pieces.excess_under.entry(job.to_owned()).or_default() += excess;
            }
        }
    };
    // This tells a run that lost nothing of a collective from one that an earlier version measured.
    add(None, 0, None);
    for ((_, _, tag, job), iteration) in lost {
        let job = job.filter(|&job| *job != *tag);
        let excess = iteration.excess();
        add(None, excess, None);
        add(Some(&tag), excess, job);
        if job.is_some() {
            add(job, excess, None);
        }
    }
    Ok(())
}

//! Limits the rows of drops, trims and queue samples. No metric is taken from those rows.

use std::collections::BTreeMap;

use fabric_model::Fabric;
use fabric_model::ids::{NodeId, PortId};
use fabric_model::record::{Event, Record};
use fabric_model::settings::RecordSettings;
use fabric_model::units::Time;
use fabric_records::{DropCause, DropCounts, Summary};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::recorder::totals::drop_cause;

/// Returns how many rows a table may have before it is thinned.
pub(super) fn budget(fabric: &Fabric) -> u64 {
    let most = fabric.settings.records.max_slice_rows;
    (most.unwrap_or(RecordSettings::DEFAULT_MAX_SLICE_ROWS) / 4).max(MIN_BUDGET)
}

const MIN_BUDGET: u64 = 64;

/// The drops of each cause have a budget of their own, and so do lossless packets, so that whatever breaks a
/// promise has rows. Beyond the budget of queue samples, the depth from which they are kept doubles with each
/// further quarter of it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Thinning {
    /// For lossy and for lossless packets, the drops of each cause.
    drops: [[u64; DropCause::ALL.len()]; 2],
    /// For lossy and for lossless packets, the records of trims.
    trims: [u64; 2],
    unlisted_trims: u64,
    samples: u64,
    /// The queues whose last kept sample was deep enough, so that one more must show them falling.
    deep_queues: FxHashSet<(NodeId, PortId, u8)>,
    /// When each table began to be thinned.
    since: BTreeMap<String, Time>,
}

impl Thinning {
    /// Returns whether `record` keeps its row.
    pub fn keeps(&mut self, record: &Record, fabric: &Fabric) -> bool {
        let budget = budget(fabric);
        let class = |priority| usize::from(fabric.settings.priorities.lossless.contains(priority));
        let has_room = |count: &mut u64| {
            *count = count.saturating_add(1);
            *count <= budget
        };
        let (table, is_kept) = match record.event {
            Event::Posted { .. } => return false,
            Event::Dropped { priority, cause, .. } => {
                ("drops", has_room(&mut self.drops[class(priority)][drop_cause(cause) as usize]))
            }
            Event::Trimmed(trims) => {
                let is_kept = has_room(&mut self.trims[class(trims.priority)]);
                let unlisted = if is_kept { 0 } else { trims.packets.into() };
                self.unlisted_trims = self.unlisted_trims.saturating_add(unlisted);
                ("trims", is_kept)
            }
            Event::QueueSampled { port, priority, peak, .. } => {
                let floor = self.samples.checked_sub(budget).map_or(0, |excess| {
                    let doublings = (1 + excess / (budget / 4)).min(48);
                    fabric.settings.records.queue_floor.0.max(1).saturating_mul(1 << doublings)
                });
                let queue = (record.node, port, priority.into());
                let is_deep = peak.0 >= floor;
                if is_deep {
                    self.deep_queues.insert(queue);
                }
                let is_kept = is_deep || self.deep_queues.remove(&queue);
                self.samples = self.samples.saturating_add(is_kept.into());
                ("queues", is_kept)
            }
            _ => return true,
        };
        if !is_kept {
            self.note(table, record.at);
        }
        is_kept
    }

    /// Notes that `table` is thinned `at` this time.
    pub fn note(&mut self, table: &str, at: Time) {
        if !self.since.contains_key(table) {
            self.since.insert(table.to_owned(), at);
        }
    }

    /// Adds what has no rows to the totals of the `summary`, and lists it there.
    pub fn complete(self, summary: &mut Summary, fabric: &Fabric) {
        let budget = budget(fabric);
        let mut unlisted = DropCounts::default();
        for (is_lossless, counts) in [false, true].into_iter().zip(self.drops) {
            for (&cause, count) in DropCause::ALL.iter().zip(counts).filter(|it| it.1 > budget) {
                unlisted.add(cause, is_lossless, count - budget);
                summary.drops.add(cause, is_lossless, count - budget);
            }
        }
        summary.trimmed_packets = summary.trimmed_packets.saturating_add(self.unlisted_trims);
        let condensed = summary.condensed.get_or_insert_default();
        condensed.unlisted_drops = unlisted;
        condensed.unlisted_trims = self.unlisted_trims;
        condensed.thinned_from_ns =
            self.since.into_iter().map(|(table, at)| (table, at.as_nanos())).collect();
    }
}

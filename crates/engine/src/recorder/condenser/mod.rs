//! Replaces the records of a large run's slices with totals, so that its folder and its checkpoints
//! stay small. `docs/large-runs.md` says what is kept.
//!
//! Each sender belongs to one `shard`, which pairs its messages with their deliveries and checks their
//! `order`. It adds each acknowledged slice to the totals of its collective (`collectives`), to a transfer
//! of its connection (`transfers`) and to the `slowdowns`. `failures`, `operations`, `paths` and `thinning` limit the other tables.
//! Slices inside a domain mostly arrive checked and added up already, in a [`fabric_model::tallied`].
//! `losses` adds up the drops and trims that get no rows, and `incasts` spares the records by which incasts are judged.
//!
//! Where a batch ends depends on when checkpoints are taken, so nothing here may depend on it. Whatever is
//! decided for all shards together is decided at the end of a [`PERIOD`] of simulated time.

mod collectives;
mod connections;
mod failures;
mod incasts;
mod losses;
pub(crate) mod operations;
mod order;
mod paths;
mod shard;
mod slowdowns;
mod thinning;
mod transfers;
mod turns;

use std::collections::BTreeMap;

use fabric_model::Fabric;
use fabric_model::ids::TagId;
use fabric_model::record::{Event, Record};
use fabric_model::settings::QpCount;
use fabric_model::units::{Duration, Time};
use fabric_records::{Error, RunWriter, Summary, UnsentSlices, parallel};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::RECORDS_PER_TASK;
use super::lookups::Lookups;
use super::shards::{RecordTimes, SHARDS, Shards, shard_of};
use collectives::CollectiveTotals;
use incasts::Incasts;
use losses::{LossTotal, Losses};
use operations::Operations;
use shard::{Limits, Shard, ShardOutput};
use slowdowns::Slowdowns;
use thinning::Thinning;
use transfers::Transfer;

const PERIOD: Duration = Duration::from_millis(1);
/// The totals of the collectives that are under way become rows this often.
const COLLECTIVES_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Condenser {
    shards: [Shard; SHARDS],
    slowdowns: Slowdowns,
    thinning: Thinning,
    losses: Losses,
    incasts: Incasts,
    operations: Operations,
    period_end: Time,
    interval_end: Time,
    limits: Limits,
    /// How many transfers and records of paths have been given out.
    transfers: u64,
    paths: u64,
}

/// Totals that are complete, and ready to become rows.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SliceTotals {
    collectives: Vec<CollectiveTotals>,
    transfers: Vec<Transfer>,
    losses: Vec<LossTotal>,
}

/// A record that may keep its row. Records are large and the condenser makes few, so unlike a `Cow` this takes two words.
pub(super) enum Kept<'r> {
    Given(&'r Record),
    Made(Box<Record>),
}

impl Kept<'_> {
    fn made(record: Record) -> Self {
        Self::Made(Box::new(record))
    }
}

impl std::ops::Deref for Kept<'_> {
    type Target = Record;

    fn deref(&self) -> &Record {
        match self {
            Self::Given(record) => record,
            Self::Made(record) => record,
        }
    }
}

/// What is left of a batch of records.
#[derive(Default)]
pub(super) struct Remainder<'r> {
    /// The records that keep their rows, in order.
    pub records: Vec<Kept<'r>>,
    pub totals: SliceTotals,
}

/// Returns the sender of the data that a record is about, or the receiver for a clear-to-send.
fn owner(record: &Record) -> Option<u64> {
    let node = match record.event {
        Event::Delivered { src, .. } => src,
        Event::PathUsed(used) => used.src,
        Event::Ended { .. }
        | Event::SlicesEnded(_)
        | Event::Tallied(_)
        | Event::TalliedEarlier { .. }
        | Event::Misdelivered { .. }
        | Event::Held { .. }
        | Event::Cleared { .. }
        | Event::QpMoved { .. }
        | Event::BackedOff { .. } => record.node,
        _ => return None,
    };
    Some(node.0.into())
}

impl Condenser {
    /// Makes it thin the records of incasts as it does all others.
    pub fn spare_no_incasts(&mut self) {
        self.incasts.is_estimate = true;
    }

    /// Condenses sorted `records`. It calls `on_paired` for successive parts of them, with the time of
    /// delivery of each message that ends there.
    pub fn condense<'r>(
        &mut self,
        records: &[&'r Record],
        lookups: &Lookups<'_>,
        on_paired: impl FnMut(&[&Record], &RecordTimes) + Send,
    ) -> Remainder<'r> {
        let fabric = &lookups.experiment.fabric;
        if !operations::are_thinned(fabric) {
            return self.condense_periods(records, lookups, on_paired);
        }
        let (of_operations, others): (Vec<_>, Vec<_>) = (records.par_iter())
            .with_min_len(RECORDS_PER_TASK)
            .partition(|record| matches!(record.event, Event::OperationEnded(_)));
        if !of_operations.is_empty() {
            self.thinning.note("operations", Time::ZERO);
        }
        let mut operations = std::mem::take(&mut self.operations);
        let ((), remainder) = parallel::join(
            || operations.add(&of_operations, fabric),
            || self.condense_periods(&others, lookups, on_paired),
        );
        self.operations = operations;
        remainder
    }

    /// Does as [`Self::condense`], but gives every operation its row.
    fn condense_periods<'r>(
        &mut self,
        mut records: &[&'r Record],
        lookups: &Lookups<'_>,
        mut on_paired: impl FnMut(&[&Record], &RecordTimes) + Send,
    ) -> Remainder<'r> {
        let mut remainder = Remainder::default();
        let route_changes = route_changes(&lookups.experiment.fabric);
        while let Some(first) = records.first() {
            if first.at >= self.period_end {
                self.renew_limits(thinning::budget(&lookups.experiment.fabric));
                self.period_end = first.at.next_multiple(PERIOD);
                if lookups.experiment.fabric.settings.nic.qps == QpCount::PerMessage {
                    self.retire_connections(&mut remainder);
                }
            }
            if first.at >= self.interval_end {
                self.take_collectives(&mut remainder.totals);
                self.interval_end = first.at.next_multiple(COLLECTIVES_INTERVAL);
            }
            let length = records.partition_point(|it| it.at < self.period_end).max(1);
            let (part, rest) = records.split_at(length);
            let shards = Shards::of(part, |record| owner(record).map_or(0, |it| 1 << shard_of(it)));
            let batch =
                shard::Batch { records: part, limits: self.limits, route_changes: &route_changes };
            let outputs: Vec<_> = (self.shards.par_iter_mut().enumerate())
                .map(|(number, shard)| {
                    shard.condense(batch, &Vec::from_iter(shards.positions(number)), lookups)
                })
                .collect();
            let found = Vec::from_iter(outputs.iter().map(|it| &it.deliveries));
            let deliveries = RecordTimes::merge(part.len(), &found);
            let (fabric, others) = (&lookups.experiment.fabric, shards.other_positions());
            let gather = || self.gather(batch, (outputs, others), fabric, &mut remainder);
            parallel::join(gather, || on_paired(part, &deliveries));
            records = rest;
        }
        remainder
    }

    /// Adds what the shards have made of a `batch` to the `remainder`, with the records at the positions
    /// that are no shard's.
    fn gather<'r>(
        &mut self,
        batch: shard::Batch<'_, 'r>,
        (outputs, others): (Vec<ShardOutput<'r>>, impl Iterator<Item = usize>),
        fabric: &Fabric,
        remainder: &mut Remainder<'r>,
    ) {
        let given = |at: usize| (at as u32, true, Kept::Given(batch.records[at]));
        let mut kept = Vec::from_iter(others.map(given));
        let mut transfers = Vec::new();
        for mut output in outputs {
            kept.extend(output.records.into_iter().map(|(at, it)| (at as u32, true, it)));
            kept.extend(output.thinned.into_iter().map(|(at, it)| (at as u32, false, it)));
            transfers.append(&mut output.transfers);
            self.paths = self.paths.saturating_add(output.paths);
            self.slowdowns.add(output.slowdowns);
        }
        self.slowdowns.compact_if_large();
        kept.sort_by_key(|&(position, ..)| position);
        for (_, is_wanted, record) in kept {
            self.incasts.release(record.at, |it| remainder.records.push(Kept::made(it)));
            self.incasts.observe(&record, fabric);
            self.losses.observe(&record, batch.route_changes, &mut remainder.totals.losses);
            let is_kept = is_wanted && self.thinning.keeps(&record, fabric);
            if self.incasts.passes(&record, is_kept, fabric) {
                remainder.records.push(record);
            } else {
                self.losses.add(&record);
            }
        }
        transfers.sort_by_cached_key(|&(position, _)| position);
        self.transfers = self.transfers.saturating_add(transfers.len() as u64);
        remainder.totals.transfers.extend(transfers.into_iter().map(|(_, transfer)| transfer));
    }

    /// With a QP for each message, a run has about as many connections as slices, so it cannot keep them to its end.
    fn retire_connections(&mut self, remainder: &mut Remainder<'_>) {
        let (transfers, paths): (Vec<_>, Vec<_>) =
            self.shards.par_iter_mut().map(Shard::retire).unzip();
        let (mut transfers, mut paths) =
            (transfers.concat(), Vec::from_iter(paths.into_iter().flatten()));
        transfers.par_sort_by_cached_key(Transfer::order);
        paths.sort_by_key(|record| (record.at, record.node));
        remainder.totals.transfers.append(&mut transfers);
        remainder.records.extend(paths.into_iter().map(Kept::made));
    }

    fn take_collectives(&mut self, totals: &mut SliceTotals) {
        let mut all = BTreeMap::<_, CollectiveTotals>::new();
        for (key, own) in self.shards.iter_mut().flat_map(|shard| shard.collectives.drain()) {
            all.entry(key).and_modify(|sum| sum.add(&own)).or_insert(own);
        }
        totals.collectives.extend(all.into_values());
    }

    fn renew_limits(&mut self, budget: u64) {
        self.limits = Limits {
            max_transfer_span: transfers::max_span(self.transfers, budget),
            thins_paths: self.paths > budget,
        };
        if self.limits.max_transfer_span.is_some() {
            self.thinning.note("transfers", self.period_end);
        }
        if self.limits.thins_paths {
            self.thinning.note("paths", self.period_end);
        }
    }

    /// Returns whether a state that was read from a checkpoint is possible.
    pub fn is_valid(&self) -> bool {
        self.shards.iter().all(Shard::is_valid)
    }

    /// Returns all that is still held, once the run has no more records.
    pub fn drain(&mut self, fabric: &Fabric) -> Remainder<'static> {
        let mut rest = Remainder::default();
        self.take_collectives(&mut rest.totals);
        self.losses.drain(&route_changes(fabric), &mut rest.totals.losses);
        let (transfers, paths): (Vec<_>, Vec<_>) =
            self.shards.par_iter_mut().map(Shard::drain).unzip();
        rest.totals.transfers = transfers.concat();
        rest.totals.transfers.par_sort_by_cached_key(Transfer::order);
        rest.records = paths.into_iter().flatten().map(Kept::made).collect();
        self.incasts.release(Time::NEVER, |it| rest.records.push(Kept::made(it)));
        rest.records.par_sort_by_cached_key(|record| (record.at, record.node));
        rest.records.extend(self.operations.drain(fabric).into_iter().map(Kept::made));
        rest
    }

    /// Writes the slowdowns, and completes the `summary`. The condenser must have been drained.
    pub fn finish(
        self,
        lookups: &Lookups<'_>,
        writer: &RunWriter,
        summary: &mut Summary,
    ) -> Result<(), Error> {
        let condensed = summary.condensed.get_or_insert_default();
        for shard in &self.shards {
            shard.report_order(&lookups.experiment.fabric, condensed);
        }
        condensed.most_exposed_ranks =
            self.operations.most_exposed_ranks(&lookups.experiment.fabric);
        condensed.slowdowns_are_rounded = self.slowdowns.write(lookups, writer)?;
        let mut unsent = BTreeMap::<_, u64>::new();
        for (&kind, &count) in self.shards.iter().flat_map(|shard| &shard.failures.unlisted) {
            let total = unsent.entry(kind).or_default();
            *total = total.saturating_add(count);
        }
        for ((group, via), count) in unsent {
            let tag = lookups.lend(|it| it.tag(TagId(group.tag))).to_string();
            condensed.unsent_slices.push(UnsentSlices {
                first_id: group.load,
                tag: tag.clone(),
                max_bytes: group.max_bytes(),
                via,
                slices: count,
            });
            let of_tag = condensed.unlisted_failures.entry(tag).or_default();
            for total in [of_tag, &mut summary.messages.total, &mut summary.messages.failed] {
                *total = total.saturating_add(count);
            }
        }
        self.thinning.complete(summary, &lookups.experiment.fabric);
        Ok(())
    }
}

/// Returns the times, in order, at which a fault begins or ends, or at which routes have adapted to that.
fn route_changes(fabric: &Fabric) -> Vec<Time> {
    let times = fabric.faults.iter().flat_map(|it| [it.from, it.until]);
    let lag = fabric.settings.routing.reconvergence;
    let mut all =
        Vec::from_iter(times.filter(|&it| it != Time::NEVER).flat_map(|it| [it, it + lag]));
    all.sort_unstable();
    all
}

impl SliceTotals {
    pub fn is_empty(&self) -> bool {
        self.collectives.is_empty() && self.transfers.is_empty() && self.losses.is_empty()
    }

    /// Adds the slices to the counts in `summary`.
    pub(super) fn count(&self, summary: &mut Summary) {
        for totals in &self.collectives {
            let (counts, condensed) =
                (&mut summary.messages, summary.condensed.get_or_insert_default());
            for count in [&mut counts.total, &mut counts.delivered, &mut condensed.slices] {
                *count = count.saturating_add(totals.slices);
            }
            counts.delivered_bytes = counts.delivered_bytes.saturating_add(totals.bytes);
        }
    }

    pub(super) fn write(&self, lookups: &Lookups<'_>, writer: &RunWriter) -> Result<(), Error> {
        let of_collectives = self.collectives.par_chunks(RECORDS_PER_TASK).map(|some| {
            lookups.lend(|lookup| some.iter().map(|totals| totals.row(lookup)).collect())
        });
        writer.append(of_collectives.collect())?;
        let of_transfers = self.transfers.par_chunks(RECORDS_PER_TASK).map(|some| {
            lookups.lend(|lookup| some.iter().map(|transfer| transfer.row(lookup)).collect())
        });
        writer.append(of_transfers.collect())?;
        writer.extend(self.losses.iter().map(LossTotal::row))
    }
}

//! When each operation's messages were under way, for the share of that time which was paused.
//!
//! An iteration of a job of programs is mostly computation, which would dilute any pause. So its
//! operations are its collectives, sends and writes, which are known by their first message ids.

use std::collections::BTreeMap;

use fabric_records::{Error, LoadKind, MessageRow, OperationRow, Records, Summary, TransferRow};
use itertools::Itertools;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::Loads;
use crate::pause_history::Interval;

/// The interval of each operation, by its load's first id and by its number or its own first id.
#[derive(Default)]
struct Intervals(FxHashMap<(u64, u64), Interval>);

impl Extend<((u64, u64), Interval)> for Intervals {
    fn extend<I: IntoIterator<Item = ((u64, u64), Interval)>>(&mut self, parts: I) {
        for (operation, part) in parts {
            self.0.entry(operation).and_modify(|all| all.include(part)).or_insert(part);
        }
    }
}

pub struct OperationIntervals<'a> {
    pub loads: Loads<'a>,
    /// The first ids of the operations of jobs, in order.
    first_ids: Vec<u64>,
    intervals: Intervals,
    /// In a condensed run, the series of each collective by its first id.
    series: BTreeMap<u64, u64>,
    /// The place of each in its series, by that series and its first id.
    places: BTreeMap<(u64, u64), u64>,
}

impl<'a> OperationIntervals<'a> {
    pub fn of(summary: &'a Summary, records: &Records) -> Result<Self, Error> {
        let mut first_ids = Vec::new();
        let of_rows =
            |rows: &[OperationRow]| rows.iter().filter_map(|it| it.first_id).sorted_unstable();
        records.operations.summarise(of_rows, |ids| first_ids.extend(ids.dedup()))?;
        // If the operations are thinned, most collectives have only their totals.
        records.collectives.for_each(|totals| first_ids.push(totals.first_id))?;
        first_ids.par_sort_unstable();
        first_ids.dedup();
        let (intervals, series, places) = Default::default();
        let all = Self { loads: Loads::of(summary), first_ids, intervals, series, places };

        let (mut intervals, mut series) = (Intervals::default(), Vec::new());
        let of_rows = |rows: &[MessageRow]| {
            let mut found = Intervals::default();
            found
                .extend(rows.iter().filter_map(|it| all.operation_of(it.id).zip(Interval::of(it))));
            found
        };
        records.messages.summarise(of_rows, |found| intervals.extend(found.0))?;
        records.collectives.for_each(|totals| {
            let span = totals.start_ns.zip(totals.acked_ns);
            let own = span.map(|(from_ns, until_ns)| Interval { from_ns, until_ns });
            intervals.extend(all.operation_of(totals.first_id).zip(own));
            series.push(((totals.series, totals.first_id), totals.place.unwrap_or(0)));
        })?;
        let places = BTreeMap::from_iter(series);
        let series = places.keys().map(|&(series, first_id)| (first_id, series)).collect();
        Ok(Self { intervals, series, places, ..all })
    }

    fn operation_of(&self, id: u64) -> Option<(u64, u64)> {
        let (load, number) = self.loads.owner(id)?;
        let first_id = || self.first_ids[..self.first_ids.partition_point(|&it| it <= id)].last();
        match load.kind {
            LoadKind::Job { .. } => Some((load.first_id, *first_id()?)),
            _ => Some((load.first_id, number)),
        }
    }

    /// The interval of the operation that the message `id` belongs to, if any.
    pub fn interval_of(&self, id: u64) -> Option<Interval> {
        self.intervals.0.get(&self.operation_of(id)?).copied()
    }

    /// The first ids of the collectives whose slices a `transfer` may have carried, each with whether it is known to
    /// have. Earlier versions recorded only the first and the last.
    pub fn collectives_of(&self, transfer: &TransferRow) -> impl Iterator<Item = (u64, bool)> {
        let first = self.series.range(..=transfer.id).next_back();
        first.into_iter().flat_map(move |(&first_id, &series)| {
            let last_id = transfer.last_id.max(first_id);
            let first_place = self.places[&(series, first_id)];
            let all = self.places.range((series, first_id)..=(series, last_id));
            all.filter_map(move |(&(_, id), place)| {
                match transfer.carried(place.saturating_sub(first_place)) {
                    Some(is_carried) => is_carried.then_some((id, true)),
                    None => Some((id, id == first_id || id == last_id)),
                }
            })
        })
    }
}

//! Figures that no run of the same load on the same hosts and links can beat, from a run's records.

use fabric_model::workload::{self, WriteStarts, Writes};
use fabric_records::{Error, Load, LoadKind, MessageRow};

use super::Context;
use super::demand::{
    DeliveryDemand, IterationDemand, Limit, MinTime, StorageDemand, Transfer, throughput_bound,
};
use super::planned_bounds::iteration_demand;

/// For any iteration of `load`. They all send the same. A late rank is sure to hold up only a
/// job's very first iteration, so it counts only if the metric `needs_first_alone`.
pub(super) fn iteration(
    cx: &Context,
    load: &Load,
    needs_first_alone: bool,
) -> Result<MinTime, Error> {
    let (records, mut demand) = (cx.run_index.records, IterationDemand::default());
    if cx.run_index.summary.condensed.is_none() {
        records.messages.for_each(|message| {
            if load.operation_of(message.id) == Some(0) {
                demand.add(&cx.cuts, Transfer::of_row(message));
            }
        })?;
    } else if let Some((given, _, iteration)) = cx.job_of(load.first_id)
        && let Some(planned) = iteration_demand(&cx.cuts, given, iteration)
    {
        demand = planned;
    } else {
        records.transfers.for_each(|it| {
            if load.operation_of(it.last_id) == Some(0) && it.id >= load.first_id {
                demand.add(&cx.cuts, Transfer::of_row(&it.as_message()));
            }
        })?;
        // A transfer is many steps, so only its bytes bound the time.
        return Ok(demand.min_time(&cx.cuts));
    }
    Ok(match (cx.job_of(load.first_id), &load.kind) {
        (Some((given, _, iteration)), LoadKind::Collective { .. }) => {
            demand.min_time_of_collective(&cx.cuts, given, iteration, needs_first_alone)
        }
        _ => demand.min_time(&cx.cuts),
    })
}

/// For a percentile of the reads or writes of `load`.
pub(super) fn storage(cx: &Context, load: &Load, percent: f64) -> Result<MinTime, Error> {
    let mut demand = StorageDemand::new(load.kind == LoadKind::Reads);
    cx.run_index.records.messages.except_slices().for_each(|message| {
        // The checkpoints of a job of programs share their range of ids with its other messages.
        let is_own = *message.tag == *load.tag;
        if let Some(number) = load.operation_of(message.id).filter(|_| is_own) {
            // An operation is timed from when it does start, which a crash of its host can put off.
            let start_ns = message.start_ns.filter(|_| fixed_start_ns(cx, message).is_some());
            demand.add(&cx.cuts, number, start_ns, Transfer::of_row(message));
        }
    })?;
    Ok(demand.min_time(&cx.cuts, percent))
}

/// For the last delivery of the messages with this `tag`, or of all.
pub(super) fn last_delivery(cx: &Context, tag: Option<&str>) -> Result<MinTime, Error> {
    let mut demand = DeliveryDemand::default();
    cx.run_index.records.messages.for_each(|message| {
        if !cx.is_under(&message.tag, tag) {
            return;
        }
        demand.add(&cx.cuts, fixed_start_ns(cx, message).unwrap_or(0), Transfer::of_row(message));
    })?;
    Ok(demand.min_time(&cx.cuts))
}

/// The time before which the scenario lets no run start `message`, if it fixes one. When a message
/// starts that waits for another depends on the scheme, so a bound must not rest on that.
fn fixed_start_ns(cx: &Context, message: &MessageRow) -> Option<u64> {
    let Some(load) = cx.owner(message.id) else {
        return message.start_ns.filter(|_| !cx.fabric.has_dependencies);
    };
    match &load.kind {
        workload::LoadKind::Reads(_) | workload::LoadKind::Background(_) => message.start_ns,
        // A write's later blocks wait for the ACKs of its earlier ones.
        workload::LoadKind::Writes(Writes { starts: WriteStarts::Planned(writes), .. }) => {
            let (_, ids_of_each) = load.operations()?;
            let number = (message.id - load.first_id.0).checked_div(ids_of_each)?;
            Some(writes.get(number as usize)?.at.as_nanos())
        }
        workload::LoadKind::Writes(_)
        | workload::LoadKind::Collective(_)
        | workload::LoadKind::Job(_) => None,
    }
}

/// The highest throughput, in Gb/s, of any QP of the messages with this `tag`, and what
/// sets it.
pub(super) fn connection_rate(cx: &Context, tag: Option<&str>) -> Result<Option<Limit>, Error> {
    let mut highest = (0.0, 0.0);
    cx.run_index.records.messages.for_each(|message| {
        if message.uses_network() && tag.is_none_or(|tag| *message.tag == *tag) {
            let rates = Transfer::of_row(message).highest_rate(&cx.cuts);
            if rates.0 > highest.0 {
                highest = rates;
            }
        }
    })?;
    Ok(throughput_bound(highest))
}

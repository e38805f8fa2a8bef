//! Makes the rows of the `operations` table. A record holds only an operation's place and times, and the rest
//! of its row is looked up in the job.

use std::sync::Arc;

use fabric_model::Experiment;
use fabric_model::record::{Ending, Event, OperationRecord, Record};
use fabric_model::units::Time;
use fabric_model::workload::LoadKind;
use fabric_model::workload::job::OpKind;
use fabric_records::{OperationKind, OperationRow};
use rustc_hash::FxHashMap;

use super::messages::outcome;

/// The texts of some rows. Rows that share one copy of a text are quicker to make and to write.
#[derive(Default)]
pub(super) struct Words<'a> {
    names: FxHashMap<&'a str, Arc<str>>,
    collectives: FxHashMap<u8, Arc<str>>,
}

pub(super) fn row<'a>(
    Record { at, node, event }: &Record,
    experiment: &'a Experiment,
    Words { names, collectives }: &mut Words<'a>,
) -> Option<OperationRow> {
    let mut shared = |text: &'a str| names.entry(text).or_insert_with(|| text.into()).clone();
    let Event::OperationEnded(record) = event else { return None };
    let OperationRecord { rank, iteration, index, ending, .. } = **record;
    let load = &experiment.fabric.loads[record.load as usize];
    let LoadKind::Job(job) = &load.kind else { return None };
    let programs = job.programs();
    let op = &programs.of(rank).ops[index as usize];
    let (kind, collective, slot) = match op.kind {
        OpKind::Compute { .. } => (OperationKind::Compute, None, None),
        OpKind::Collective { communicator, operation, .. } => {
            (OperationKind::Collective, Some(operation), Some(communicator))
        }
        OpKind::Send(send) => (OperationKind::Send, None, Some(send.communicator)),
        OpKind::Receive(receive) => (OperationKind::Receive, None, Some(receive.communicator)),
        OpKind::Write { is_blocking: true, .. } => (OperationKind::Write, None, None),
        OpKind::Write { is_blocking: false, .. } => (OperationKind::AsyncWrite, None, None),
    };
    let ids = job.ids_of(load, iteration, rank, index);
    let tag = || experiment.tags[job.tag(load, op.traffic).0 as usize].as_str();
    Some(OperationRow {
        job: record.load,
        rank,
        host: node.0,
        iteration,
        index,
        name: shared(op.name.as_str()),
        kind,
        collective: collective
            .map(|it| collectives.entry(it as u8).or_insert_with(|| it.to_string().into()).clone()),
        tag: ids.is_some().then(|| shared(tag())),
        communicator: slot.map(|slot| programs.communicator(rank, slot)),
        bytes: op.kind.bytes().0,
        first_id: ids.as_ref().map(|ids| ids.start),
        ids: ids.map_or(0, |ids| ids.end - ids.start),
        ready_ns: record.ready.map(Time::as_nanos),
        began_ns: record.began.map(Time::as_nanos),
        ended_ns: (!matches!(ending, Ending::Unfinished(_))).then(|| at.as_nanos()),
        waited_for: record.waited_for,
        outcome: outcome(ending),
    })
}

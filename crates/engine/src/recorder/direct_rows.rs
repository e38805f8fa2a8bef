//! Writes the tables in which each row is copied from one record. They need no shared state,
//! so they are written in parallel.

use fabric_model::record::{Event, Record};
use fabric_model::{Experiment, Fabric};
use fabric_records::{
    BackoffRow, DeliveryRow, Error, IncastRow, OperationRow, PathRow, QpTraceRow, QueueRow, Real,
    Row, RunWriter, XoffRow,
};
use rayon::prelude::*;

use super::RECORDS_PER_TASK;
use super::operations::{self, Words};

/// The rows for one chunk of records.
#[derive(Default)]
struct Rows {
    deliveries: Vec<DeliveryRow>,
    queues: Vec<QueueRow>,
    backoffs: Vec<BackoffRow>,
    incast: Vec<IncastRow>,
    paths: Vec<PathRow>,
    xoffs: Vec<XoffRow>,
    qp_trace: Vec<QpTraceRow>,
    operations: Vec<OperationRow>,
}

impl Rows {
    fn of(records: &[&Record], experiment: &Experiment) -> Self {
        let (fabric, mut rows, mut words) = (&experiment.fabric, Self::default(), Words::default());
        for record in records {
            match record.event {
                Event::Delivered { .. } => rows.deliveries.extend(delivery(record, fabric)),
                Event::QueueSampled { .. } => rows.queues.extend(queue(record)),
                Event::BackedOff { .. } => rows.backoffs.extend(backoff(record, fabric)),
                Event::Metered { .. } => rows.incast.extend(incast(record)),
                Event::PathUsed(_) => rows.paths.extend(path(record, fabric)),
                Event::XoffSent { .. } => rows.xoffs.extend(xoff(record)),
                Event::QpTraced { .. } => {
                    rows.qp_trace.extend(qp_trace(record, fabric).unwrap_or_default());
                }
                Event::OperationEnded(_) => {
                    rows.operations.extend(operations::row(record, experiment, &mut words));
                }
                _ => {}
            }
        }
        rows
    }
}

pub(super) fn write(
    records: &[&Record],
    experiment: &Experiment,
    writer: &RunWriter,
) -> Result<(), Error> {
    type Task<'a> = Box<dyn FnOnce() -> Result<(), Error> + Send + 'a>;
    fn task<'a, R: Row>(
        pieces: &mut [Rows],
        table: fn(&mut Rows) -> &mut Vec<R>,
        writer: &'a RunWriter,
    ) -> Task<'a> {
        let rows = pieces.iter_mut().map(|piece| std::mem::take(table(piece))).collect();
        Box::new(move || writer.append(rows))
    }
    let pieces = records.par_chunks(RECORDS_PER_TASK).map(|some| Rows::of(some, experiment));
    let pieces = &mut pieces.collect::<Vec<_>>();
    let tasks = [
        task(pieces, |it| &mut it.deliveries, writer),
        task(pieces, |it| &mut it.queues, writer),
        task(pieces, |it| &mut it.backoffs, writer),
        task(pieces, |it| &mut it.incast, writer),
        task(pieces, |it| &mut it.paths, writer),
        task(pieces, |it| &mut it.xoffs, writer),
        task(pieces, |it| &mut it.qp_trace, writer),
        task(pieces, |it| &mut it.operations, writer),
    ];
    tasks.into_par_iter().try_for_each(|write| write())
}

fn delivery(Record { at, node, event }: &Record, fabric: &Fabric) -> Option<DeliveryRow> {
    let &Event::Delivered { id, src, qp, sequence } = event else { return None };
    let connection = fabric.qp_number(src, qp);
    Some(DeliveryRow { at_ns: at.as_nanos(), host: node.0, id: id.0, connection, sequence })
}

fn backoff(Record { at, node, event }: &Record, fabric: &Fabric) -> Option<BackoffRow> {
    let &Event::BackedOff { id, qp } = event else { return None };
    let connection = fabric.qp_number(*node, qp);
    Some(BackoffRow { at_ns: at.as_nanos(), host: node.0, connection, id: id.0 })
}

fn queue(Record { at, node, event }: &Record) -> Option<QueueRow> {
    let &Event::QueueSampled { port, priority, bytes, peak } = event else { return None };
    let (at_ns, node, port, priority) = (at.as_nanos(), node.0, port.number(), priority.into());
    Some(QueueRow { at_ns, node, port, priority, bytes: bytes.0, peak_bytes: peak.0 })
}

fn path(Record { node, event, .. }: &Record, fabric: &Fabric) -> Option<PathRow> {
    let Event::PathUsed(used) = event else { return None };
    Some(PathRow {
        from_ns: used.from.as_nanos(),
        until_ns: used.until.as_nanos(),
        node: node.0,
        connection: fabric.qp_number(used.src, used.qp),
        priority: used.priority.into(),
        ingress_port: used.ingress.first.number(),
        more_ingress_ports: used.ingress.more,
        port: used.egress.first.number(),
        more_ports: used.egress.more,
        bytes: used.bytes.0,
    })
}

fn xoff(Record { at, node, event }: &Record) -> Option<XoffRow> {
    let &Event::XoffSent { port, priority, egress } = event else { return None };
    Some(XoffRow {
        at_ns: at.as_nanos(),
        node: node.0,
        ingress_port: port.number(),
        priority: priority.into(),
        port: egress.first.number(),
        more_ports: egress.more,
    })
}

fn qp_trace(Record { node, event, .. }: &Record, fabric: &Fabric) -> Option<Vec<QpTraceRow>> {
    let Event::QpTraced { qp, dst, samples } = event else { return None };
    let rows = samples.iter().flat_map(|sample| {
        sample.changed.iter().map(|(variable, value)| QpTraceRow {
            at_ns: sample.at.as_nanos(),
            connection: fabric.qp_number(*node, *qp),
            src: node.0,
            dst: dst.0,
            variable: variable.as_ref().into(),
            value: Real(*value),
        })
    });
    Some(rows.collect())
}

fn incast(Record { at, node, event }: &Record) -> Option<IncastRow> {
    let &Event::Metered { src, since, bytes } = event else { return None };
    let (from_ns, until_ns) = (since.as_nanos(), at.as_nanos());
    Some(IncastRow { from_ns, until_ns, host: node.0, src: src.0, bytes: bytes.0 })
}

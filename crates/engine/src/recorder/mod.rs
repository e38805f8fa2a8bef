//! Turns what the nodes wrote down into tables, totals and the digest.

mod diagnosis;
mod digest;
mod incidents;
mod messages;
mod outline;
mod plain;
mod totals;

use fabric_model::pause_bound::SafeBound;
use fabric_model::record::Record;
use fabric_model::units::Time;
use fabric_model::{Experiment, ProgressCounters};
use fabric_records::{Error, RunWriter, Status, Summary};
use rayon::prelude::*;

pub use outline::initial_summary;
pub(crate) use totals::port_row;

use crate::stop::End;
use diagnosis::Diagnosis;
use digest::Digest;
use messages::Messages;
use totals::Totals;

/// The records of one stretch of simulated time, in a piece from each shard that wrote any.
pub(crate) type Stretch = Vec<Vec<Record>>;

/// A thread takes so many records at a time, which fit in its cache.
const RECORDS_PER_TASK: usize = 1 << 12;

/// Its parts work side by side, since the run stands still meanwhile.
pub(crate) struct Recorder<'a> {
    totals: Totals<'a>,
    messages: Messages<'a>,
    digest: Digest,
}

impl<'a> Recorder<'a> {
    pub fn new(
        experiment: &'a Experiment,
        writer: &'a RunWriter,
        outline: Summary,
    ) -> Result<Self, Error> {
        let (fabric, diagnosis) = (&experiment.fabric, Diagnosis::default());
        let mut totals =
            Totals { fabric, writer, summary: outline, diagnosis, watchdog_reports: 0 };
        totals.write_faults()?;
        Ok(Self { totals, messages: Messages::new(experiment), digest: Digest::default() })
    }

    /// Puts the records of successive stretches in order, without moving them. It is stable, so that
    /// each node's own order stands. This is what makes the order of the rows, and with it the
    /// digest, the same in every placement.
    pub fn sort(stretches: &[Stretch]) -> Vec<&Record> {
        let length = |stretch: &Stretch| stretch.iter().map(Vec::len).sum::<usize>();
        let mut records = Vec::with_capacity(stretches.iter().map(length).sum());
        stretches.iter().flatten().for_each(|piece| records.extend(piece));
        let mut rest = records.as_mut_slice();
        let parts =
            Vec::from_iter(stretches.iter().map_while(|it| rest.split_off_mut(..length(it))));
        parts.into_par_iter().for_each(|part| part.par_sort_by_key(|it| (it.at, it.node)));
        records
    }

    /// Writes records that have been through [`Self::sort`].
    pub fn write(&mut self, records: &[&Record]) -> Result<(), Error> {
        let Self { totals, messages, digest } = self;
        let (fabric, writer) = (totals.fabric, totals.writer);
        let of_messages = || {
            let pairs = messages.pair(records);
            let write = || messages.write(&pairs, writer);
            rayon::join(write, || digest.add(records, &pairs)).0
        };
        let counted = || records.iter().try_for_each(|record| totals.write(record));
        let others = || rayon::join(counted, || plain::write(records, fabric, writer));
        let (messages, (counted, plain)) = rayon::join(of_messages, others);
        messages.and(counted).and(plain)
    }

    pub fn into_summary(self) -> Summary {
        self.totals.summary
    }

    pub fn conclude(self, end: End, census: ProgressCounters, now: Time) -> Summary {
        let Totals { fabric, mut summary, diagnosis, .. } = self.totals;
        // If other traffic never lets the fabric fall still, a cycle shows only once its senders
        // have given up.
        let is_locked = summary.messages.failed > 0 && !diagnosis.cycle().is_empty();
        let is_unwatched = !fabric.settings.watchdog.is_on();
        let end =
            if end == End::Drained && is_unwatched && is_locked { End::Deadlock } else { end };
        let reason = match end {
            End::Drained => None,
            End::Deadlock => Some(Summary::DEADLOCK),
            End::Stalled => Some(Summary::STALLED),
            End::Refused(_) => Some(Summary::BOUND_TOO_TIGHT),
            End::Interrupted => Some(Summary::INTERRUPTED),
        };
        let is_stuck = matches!(end, End::Deadlock | End::Stalled);
        let cycle = if is_stuck { diagnosis.cycle() } else { Vec::new() };
        let mut lines = if is_stuck { diagnosis.into_lines() } else { Vec::new() };
        if end == End::Stalled && lines.is_empty() {
            lines.push("no message waits, but a step of a schedule does, such as a receive".into());
        }
        if let End::Refused(SafeBound { bound, limit }) = end {
            summary.pause.safe_bound_ns = Some(bound.as_nanos());
            lines.push(format!(
                "a pause bound of {} cannot be kept under this load: {limit}",
                fabric.promised_bound
            ));
            lines.push(format!("set `watchdog.bound` to {bound} or more"));
        }
        Summary {
            status: if reason.is_none() { Status::Finished } else { Status::Incomplete },
            reason: reason.map(str::to_owned),
            digest: (end != End::Interrupted).then(|| self.digest.finish()),
            link_transmissions: census.transmissions,
            fabric_time_ns: now.as_nanos(),
            cycle,
            diagnosis: lines,
            ..summary
        }
    }
}

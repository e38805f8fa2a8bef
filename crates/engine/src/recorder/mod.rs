//! Turns the nodes' records into the tables of the run folder, the totals in its summary, and the
//! digest.

mod diagnosis;
mod digest;
mod direct_rows;
mod incidents;
mod initial_summary;
mod messages;
mod operations;
mod totals;

use fabric_model::pause_bound::SafeBound;
use fabric_model::record::Record;
use fabric_model::settings::TimeoutAction;
use fabric_model::units::Time;
use fabric_model::{Experiment, ProgressCounters};
use fabric_records::{Error, RunWriter, Status, Summary};
use rayon::prelude::*;

pub use initial_summary::initial_summary;
pub(crate) use totals::port_row;

use crate::barrier::EndReason;
use crate::deadlock::{Cycle, CycleFinder, Reports};
use diagnosis::StallDiagnosis;
use digest::Digest;
use messages::Messages;
use totals::Totals;

/// The records of one epoch, in one list for each partition that produced any.
pub(crate) type EpochRecords = Vec<Vec<Record>>;

/// The number of records in one parallel task, chosen so that they fit in a core's cache.
const RECORDS_PER_TASK: usize = 1 << 12;

/// Consumes the records of one run. The simulation is paused while records are written, so the
/// recorder's components work in parallel.
pub(crate) struct Recorder<'a> {
    experiment: &'a Experiment,
    totals: Totals<'a>,
    messages: Messages<'a>,
    digest: Digest,
}

impl<'a> Recorder<'a> {
    pub fn new(
        experiment: &'a Experiment,
        writer: &'a RunWriter,
        initial_summary: Summary,
    ) -> Result<Self, Error> {
        let (fabric, diagnosis) = (&experiment.fabric, StallDiagnosis::default());
        let (tags, summary) = (&experiment.tags, initial_summary);
        let mut totals = Totals {
            fabric,
            tags,
            writer,
            summary,
            diagnosis,
            watchdog_reports: 0,
            cycles: CycleFinder::default(),
            storms: Vec::new(),
        };
        totals.write_faults()?;
        Ok(Self {
            experiment,
            totals,
            messages: Messages::new(experiment),
            digest: Digest::default(),
        })
    }

    /// Returns references to the records of successive `epochs`, sorted by time and node within
    /// each epoch.
    ///
    /// The sort is stable, so one node's records of the same instant keep their order. This is what
    /// makes the order of the rows, and therefore the digest, the same in every placement.
    pub fn sort(epochs: &[EpochRecords]) -> Vec<&Record> {
        let length = |epoch: &EpochRecords| epoch.iter().map(Vec::len).sum::<usize>();
        let mut records = Vec::with_capacity(epochs.iter().map(length).sum());
        epochs.iter().flatten().for_each(|piece| records.extend(piece));
        let mut rest = records.as_mut_slice();
        let slices = Vec::from_iter(epochs.iter().map_while(|it| rest.split_off_mut(..length(it))));
        slices.into_par_iter().for_each(|slice| slice.par_sort_by_key(|it| (it.at, it.node)));
        records
    }

    /// Writes `records`, which must be in the order that [`Self::sort`] gives.
    pub fn write(&mut self, records: &[&Record]) -> Result<(), Error> {
        let Self { experiment, totals, messages, digest } = self;
        let (fabric, writer) = (totals.fabric, totals.writer);
        let of_messages = || {
            let pairs = messages.pair(records);
            let write = || messages.write(records, &pairs, writer);
            let written = rayon::join(write, || digest.add(records, &pairs)).0;
            written.map(|()| messages::unsent_legs(&pairs, fabric))
        };
        let totalled = || records.iter().try_for_each(|record| totals.write(record));
        let direct = || {
            direct_rows::write(records, fabric, writer)?;
            operations::write(records, experiment, writer)
        };
        let others = || rayon::join(totalled, direct);
        let (messages, (totalled, direct)) = rayon::join(of_messages, others);
        let legs = messages?;
        totalled.and(direct)?;
        // Unfinished messages come only in a run's last records, so this order is the same in every placement.
        if legs.is_empty() { Ok(()) } else { self.write(&Vec::from_iter(&legs)) }
    }

    /// Returns the cycles of pauses on which a watchdog has acted. All records must have been written.
    pub fn take_cycles(&mut self) -> Vec<Cycle> {
        std::mem::take(&mut self.totals.cycles).into_cycles(self.totals.fabric)
    }

    /// Completes the `watchdog` table with the `reports` on those cycles, and with the storms.
    pub fn write_cycles(&mut self, reports: &Reports) -> Result<(), Error> {
        self.totals.write_cycles(reports)
    }

    /// Returns the summary with the totals so far, and with no status or digest added.
    pub fn into_summary(self) -> Summary {
        self.totals.summary
    }

    /// Returns the final summary of a run that ended for the reason `end`, at the barrier at `now`.
    pub fn conclude(self, end: EndReason, progress: ProgressCounters, now: Time) -> Summary {
        let Totals { fabric, mut summary, diagnosis, .. } = self.totals;
        // If other traffic keeps moving, the deadlock detector never fires. The senders behind a
        // cycle of pauses then give up, and the run seems to have drained. Without a watchdog, that
        // is still reported as a deadlock.
        let is_locked = summary.messages.failed > 0 && !diagnosis.cycle().is_empty();
        let is_unwatched = !fabric.settings.watchdog.is_on();
        let end = if end == EndReason::Drained && is_unwatched && is_locked {
            EndReason::Deadlock
        } else {
            end
        };
        let reason = match end {
            EndReason::Drained => None,
            EndReason::Deadlock => Some(Summary::DEADLOCK),
            EndReason::Stalled => Some(Summary::STALLED),
            EndReason::Refused(_) | EndReason::HostNotReleased => Some(Summary::BOUND_TOO_TIGHT),
            EndReason::Interrupted => Some(Summary::INTERRUPTED),
        };
        let is_stuck = matches!(end, EndReason::Deadlock | EndReason::Stalled);
        let cycle = if is_stuck { diagnosis.cycle() } else { Vec::new() };
        let mut lines = if is_stuck {
            diagnosis.into_lines(&self.experiment.fabric.topology)
        } else {
            Vec::new()
        };
        if end == EndReason::Stalled && lines.is_empty() {
            lines.push("no message waits, but a step of a schedule does, such as a receive".into());
        }
        if is_stuck && summary.unlisted() > 0 {
            lines.push(format!("{} more unsent messages are not listed", summary.unlisted()));
        }
        if end == EndReason::HostNotReleased {
            lines.push(format!(
                "a pause bound of {} cannot be kept under this load: the watchdog that drops \
                 releases no host that a healthy switch has paused, so it can promise no bound",
                fabric.promised_bound
            ));
            lines.push(
                "raise `watchdog.bound`, or give your switches' `watchdog.detection_time`, such as \
                 \"200ms\", to let such pauses last and have `check` report them"
                    .to_owned(),
            );
        }
        if let EndReason::Refused(SafeBound { bound, limit }) = end {
            summary.pause.safe_bound_ns = Some(bound.as_nanos());
            lines.push(format!(
                "a pause bound of {} cannot be kept under this load: {limit}",
                fabric.promised_bound
            ));
            lines.push(format!("set `watchdog.bound` to {bound} or more"));
            let nic = &fabric.settings.nic;
            if bound > nic.rto && nic.timeout_action == TimeoutAction::Resend {
                lines.push(
                    "pauses may then outlast `nic.rto`, and needless resends can make messages \
                     fail; `nic.timeout_action = \"probe\"` avoids those resends"
                        .to_owned(),
                );
            }
        }
        Summary {
            status: if reason.is_none() { Status::Finished } else { Status::Incomplete },
            reason: reason.map(str::to_owned),
            digest: (end != EndReason::Interrupted).then(|| self.digest.finish()),
            link_transmissions: progress.transmissions,
            simulated_time_ns: now.as_nanos(),
            cycle,
            diagnosis: lines,
            ..summary
        }
    }
}

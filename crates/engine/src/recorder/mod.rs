//! Turns the nodes' records into the tables of the run folder, the totals in its summary, and the
//! digest.

mod awaited_legs;
mod condenser;
mod diagnosis;
mod digest;
mod direct_rows;
mod incidents;
mod initial_summary;
mod lookups;
mod messages;
mod operations;
mod shards;
mod totals;

use std::ops::Deref;

use fabric_model::pause_bound::SafeBound;
use fabric_model::record::{Event, Record};
use fabric_model::settings::TimeoutAction;
use fabric_model::units::Time;
use fabric_model::{Experiment, ProgressCounters};
use fabric_records::{Error, RunWriter, Status, Summary, parallel};
use rayon::prelude::*;

pub(crate) use condenser::SliceTotals;
pub(crate) use condenser::operations::{
    are_thinned as thins_operations, planned as planned_operations,
};
pub use initial_summary::initial_summary;
pub(crate) use shards::prefetching;
pub(crate) use totals::port_row;

use crate::barrier::EndReason;
use crate::control::observer::Observer;
use crate::deadlock::{CycleFinder, Interventions, Reports};
use awaited_legs::AwaitedLegs;
use condenser::{Condenser, Remainder};
use diagnosis::StallDiagnosis;
use digest::Digest;
use lookups::Lookups;
use messages::Messages;
use totals::Totals;

/// The records of one epoch, in one list for each partition that produced any.
pub(crate) type EpochRecords = Vec<Vec<Record>>;

/// The number of records in one parallel task, chosen so that they fit in a core's cache.
const RECORDS_PER_TASK: usize = 1 << 12;

/// Takes what the tables are made from, so that [`Recorder::replay`] can make them again.
pub(crate) type Log<'a> = &'a mut (dyn FnMut(&[&Record], &SliceTotals) + Send);

/// Consumes the records of one run. Its components work in parallel.
pub(crate) struct Recorder<'a> {
    experiment: &'a Experiment,
    pub observer: Option<&'a dyn Observer>,
    totals: Totals<'a>,
    lookups: Lookups<'a>,
    messages: Messages,
    /// Whether single slices are condensed. Totals that arrive as such always go to the condenser.
    is_condensed: bool,
    condenser: Condenser,
    digest: Digest,
    awaited_legs: AwaitedLegs,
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
            discarded_arrivals: Default::default(),
        };
        totals.write_faults()?;
        Ok(Self {
            experiment,
            observer: None,
            totals,
            lookups: Lookups::new(experiment),
            messages: Messages::default(),
            is_condensed: experiment.is_condensed(),
            condenser: Condenser::default(),
            digest: Digest::default(),
            awaited_legs: AwaitedLegs::default(),
        })
    }

    /// Has an `observer` begin again, and keeps its state with the recorder's own.
    pub fn observed_by(self, observer: Option<&'a dyn Observer>) -> Self {
        Self { observer: observer.inspect(|it| it.restart()), ..self }
    }

    /// Tells the recorder that its records are those of another model or of a part of a run, so that no incast is judged by them.
    pub fn of_estimate(mut self) -> Self {
        self.condenser.spare_no_incasts();
        self
    }

    /// Makes the recorder give every message a row, however many there are.
    pub fn with_all_rows(self) -> Self {
        Self { is_condensed: false, ..self }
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
        slices.into_par_iter().for_each(sort_epoch);
        records
    }

    /// Writes `records`, which must be in the order that [`Self::sort`] gives.
    pub fn write(&mut self, records: &[&Record], log: Log<'_>) -> Result<(), Error> {
        let Self { condenser, lookups, digest, awaited_legs, .. } = self;
        if self.is_condensed {
            let add_to_digest = |records: &[&Record], times: &_| {
                digest.add(records, times, &lookups.experiment.fabric);
                awaited_legs.observe(records, times, &lookups.experiment.fabric);
            };
            let Remainder { records, totals } = condenser.condense(records, lookups, add_to_digest);
            let records = Vec::from_iter(records.iter().map(Deref::deref));
            parallel::join(|| self.write_rows(&records, &totals, false), || log(&records, &totals))
                .0
        } else {
            let all = records.par_iter().with_min_len(RECORDS_PER_TASK).copied();
            let of_slices: Vec<_> =
                all.filter(|it| matches!(it.event, Event::SlicesEnded(_))).collect();
            let totals = condenser.condense(&of_slices, lookups, |_, _| {}).totals;
            parallel::join(|| self.write_rows(records, &totals, true), || log(records, &totals)).0
        }
    }

    /// Writes the rows of `records` and of the totals of `slices`, and adds both to the summary.
    fn write_rows(
        &mut self,
        records: &[&Record],
        slices: &SliceTotals,
        adds_to_digest: bool,
    ) -> Result<(), Error> {
        let Self { experiment, totals, lookups, messages, digest, awaited_legs, .. } = self;
        let (fabric, writer) = (totals.fabric, totals.writer);
        slices.count(&mut totals.summary);
        let of_messages = || {
            let times = messages.pair(records, fabric);
            let hash = || {
                if adds_to_digest {
                    digest.add(records, &times.delivered, fabric);
                    awaited_legs.observe(records, &times.delivered, fabric);
                }
                times.unsent_legs(records, fabric)
            };
            let (written, legs) = parallel::join(|| times.write(records, lookups, writer), hash);
            written.map(|()| legs)
        };
        let direct = || direct_rows::write(records, experiment, writer);
        let ((legs, totalled), (direct, of_slices)) = parallel::join(
            || parallel::join(of_messages, || totals.write_all(records)),
            || parallel::join(direct, || slices.write(lookups, writer)),
        );
        let legs = totalled.and(direct).and(of_slices).and(legs)?;
        if legs.is_empty() {
            return Ok(());
        }
        // Unfinished messages come only in a run's last records, so this order is the same in every placement.
        self.write_rows(&Vec::from_iter(&legs), &SliceTotals::default(), true)
    }

    /// Lists what relays still owe, in a run that has ended early at `now`. All records must have been written.
    pub fn write_awaited_legs(&mut self, now: Time) -> Result<(), Error> {
        let legs = std::mem::take(&mut self.awaited_legs).into_records(now);
        self.write_rows(&Vec::from_iter(&legs), &SliceTotals::default(), true)
    }

    /// Returns the state that a checkpoint needs besides its [`Log`].
    pub fn save(&self) -> Vec<u8> {
        let observed = self.observer.map(Observer::save).unwrap_or_default();
        postcard::to_stdvec(&(&self.digest, &self.condenser, &self.awaited_legs, observed))
            .expect("the state is plain data")
    }

    /// Takes over a state from [`Self::save`], and returns whether it was valid.
    pub fn restore(&mut self, state: &[u8]) -> bool {
        let Ok(restored) = postcard::from_bytes(state) else { return false };
        let observed: Vec<u8>;
        (self.digest, self.condenser, self.awaited_legs, observed) = restored;
        if let Some(observer) = self.observer {
            observer.restore(&observed);
        }
        self.digest.is_valid() && self.condenser.is_valid()
    }

    /// Writes the rows of one entry of a [`Log`] again.
    pub fn replay(&mut self, records: &[&Record], slices: &SliceTotals) -> Result<(), Error> {
        self.write_rows(records, slices, false)
    }

    /// Returns the cycles of pauses on which a watchdog has acted. All records must have been written.
    pub fn take_cycles(&mut self) -> Interventions {
        std::mem::take(&mut self.totals.cycles).finish(self.totals.fabric)
    }

    /// Completes the tables: `watchdog` with the `reports` on those cycles and with the storms, and the others
    /// with the totals that are still open.
    pub fn write_cycles(&mut self, reports: &Reports) -> Result<(), Error> {
        let mut condenser = std::mem::take(&mut self.condenser);
        let Remainder { records, totals } = condenser.drain(&self.experiment.fabric);
        self.replay(&Vec::from_iter(records.iter().map(Deref::deref)), &totals)?;
        let Totals { writer, summary, .. } = &mut self.totals;
        if self.is_condensed || summary.condensed.is_some() {
            condenser.finish(&self.lookups, writer, summary)?;
        }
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
            EndReason::Stopped(reason) => Some(reason),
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
                "a pause bound of {} cannot be kept under this load: a watchdog that drops or forwards \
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

/// Sorts the records of one epoch by time and node, and keeps the order of ties. Sorting keys that hold each
/// record's position is several times faster than following references for every comparison.
fn sort_epoch(records: &mut [&Record]) {
    let key = |(position, record): (usize, &&Record)| {
        let place = u64::from(record.node.0) << u32::BITS | position as u64;
        u128::from(record.at.elapsed().as_picos()) << u64::BITS | u128::from(place)
    };
    let unsorted = records.to_vec();
    let mut keys: Vec<_> =
        unsorted.par_iter().enumerate().with_min_len(RECORDS_PER_TASK).map(key).collect();
    keys.par_sort_unstable();
    for (record, key) in records.iter_mut().zip(keys) {
        *record = unsorted[key as u32 as usize];
    }
}

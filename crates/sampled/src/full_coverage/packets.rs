//! The packets of a span, and what is noted of their records.

use std::collections::BTreeSet;

use fabric_check::check_records;
use fabric_engine::{OpenWindow, RunOutput, WindowEnd, write_batches};
use fabric_model::hand_over::HandOver;
use fabric_model::ids::NodeId;
use fabric_model::record::{Event, Record};
use fabric_model::units::Time;
use fabric_model::{Experiment, Fabric};
use fabric_records::{Records, Run, RunWriter, Summary};

use super::ledger::Ledger;
use super::output;
use super::plan::Bounds;
use crate::Error;
use crate::span::Span;
use crate::window::{WindowResult, after_warm_up, broken_promises, kept, scratch_folder};

/// Takes the records on which the promises are checked.
pub(super) type ToCheck<'a> = &'a mut dyn FnMut(Vec<Record>);

/// What packets have given, unless the engines have diverged.
pub(super) type Simulated<T> = Result<Option<(T, WindowResult)>, Error>;

/// What has been noted of the packets of a span.
pub(super) struct Packets<'a> {
    fabric: &'a Fabric,
    bounds: Bounds,
    pub ledger: Ledger<'a>,
    pub events: Vec<Record>,
    /// The times of stale routes, and the switches with pauses between them at such a time.
    stale: Vec<Span>,
    pub paused_switches: BTreeSet<NodeId>,
}

/// Checks the promises on the records of what `simulate` does. If that returns anything, it comes with their summary, and
/// the promises that they break are added to its result.
pub(super) fn checked<T>(
    experiment: &Experiment,
    simulate: impl FnOnce(ToCheck<'_>) -> Simulated<T>,
) -> Result<Option<(T, WindowResult, Summary)>, Error> {
    let scratch = scratch_folder()?;
    let dir = scratch.path().join("span");
    let summary = fabric_engine::initial_summary(experiment, "span", "span");
    let summary = Summary { engine: None, ..summary };
    let folder = RunOutput { writer: RunWriter::create(&dir, &summary, "")?, summary };
    let simulated = write_batches(experiment, folder, simulate)?;
    let Some((own, mut result)) = simulated else { return Ok(None) };
    let run = Run::open(&dir)?;
    result.broken_promises.extend(broken_promises(&check_records(&run, &Records::read(&run)?)?));
    Ok(Some((own, result, run.summary)))
}

impl<'a> Packets<'a> {
    pub fn new(fabric: &'a Fabric, bounds: Bounds, start: &HandOver) -> Self {
        let (events, paused_switches) = Default::default();
        let (ledger, stale) = (Ledger::new(fabric, start, &[]), crate::gaps::stale_spans(fabric));
        Self { fabric, bounds, ledger, events, stale, paused_switches }
    }

    fn note(&mut self, records: Vec<Record>, is_at_end: bool, to_check: ToCheck<'_>) {
        let Self { fabric, bounds, .. } = *self;
        let within = Span { from: bounds.seam(), until: bounds.next_seam() };
        for record in &records {
            if !is_at_end {
                self.ledger.add(record);
            }
            self.events.extend(output::event_within(record, within));
            if let Event::PauseEnded { port, since, .. } = record.event {
                let ends = [record.node, fabric.topology.ports(record.node)[port.index()].peer];
                let is_near =
                    |it: &Span| it.from <= record.at && since <= it.until + bounds.overlap;
                if self.stale.iter().any(is_near)
                    && !ends.iter().any(|&it| fabric.topology.is_host(it))
                {
                    self.paused_switches.extend(ends);
                }
            }
        }
        let settled = after_warm_up(Span { from: bounds.from, until: Time::NEVER }, fabric).from;
        let needed = records.into_iter().filter(|it| !matches!(it.event, Event::PathUsed(_)));
        to_check(needed.filter_map(|it| kept(it, settled, fabric)).collect());
    }

    pub fn run_until(
        &mut self,
        window: &mut OpenWindow<'_>,
        until: Time,
        to_check: ToCheck<'_>,
    ) -> Result<(), Error> {
        let until = until.min(self.fabric.settings.stop_time());
        Ok(window.run_until(until, |records| self.note(records, false, to_check))?)
    }

    /// Ends the `window`. Returns `None` if the fabric may have locked.
    pub fn finish(
        &mut self,
        window: OpenWindow<'_>,
        to_check: ToCheck<'_>,
    ) -> Result<Option<WindowEnd>, Error> {
        let end = window.finish(|records| self.note(records, true, to_check))?;
        Ok(Some(end).filter(|it| it.deadlocks + it.untested_cycles == 0))
    }
}

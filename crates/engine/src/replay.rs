//! Lives through a run again, for a caller who wants to see what its tap sees.

use fabric_model::Experiment;
use fabric_model::ids::NodeId;
use fabric_model::record::Event;
use fabric_model::tap::CapturedFrame;
use fabric_model::units::Time;
use fabric_records::PortRow;

use crate::Error;
use crate::barrier::EPOCH;
use crate::initial_state::InitialState;
use crate::recorder::{Recorder, port_row};
use crate::threads::{ThreadBudget, with_executor};

/// Runs `experiment` until `end` and writes nothing. `on_sighting` hears, in order of time, when
/// each frame on the tapped link reached which end. Returns the `ports` table that the run would
/// have had.
pub fn replay<E: From<Error>>(
    experiment: &Experiment,
    threads: usize,
    end: Time,
    mut on_sighting: impl FnMut(Time, NodeId, CapturedFrame) -> Result<(), E>,
) -> Result<Vec<PortRow>, E> {
    let topology = &experiment.fabric.topology;
    let budget = ThreadBudget { threads, ..ThreadBudget::default() };
    with_executor(&experiment.fabric, budget, InitialState::of_all_nodes(experiment), |executor| {
        let mut from = Time::ZERO;
        while from < end {
            let until = from.next_multiple(EPOCH).min(end);
            let report = executor.advance(from, until)?;
            report.ensure_no_violation(&experiment.fabric, until)?;
            for record in Recorder::sort(&[report.records]) {
                if let Event::FrameCaptured(sighting) = &record.event {
                    on_sighting(record.at, record.node, **sighting)?;
                }
            }
            from = report.next_event;
        }
        let last = executor.finish(end)?;
        last.ensure_no_violation(&experiment.fabric, end)?;
        let ports = last.records.into_iter().flatten().filter_map(|record| {
            let Event::PortTotals { port, totals } = record.event else { return None };
            Some(port_row(topology, record.node, port, &totals))
        });
        Ok(ports.collect())
    })
}

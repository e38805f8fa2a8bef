//! Lives through a run again, for a caller who wants to see what its tap sees.

use fabric_model::Experiment;
use fabric_model::ids::NodeId;
use fabric_model::record::Event;
use fabric_model::tap::CapturedFrame;
use fabric_model::units::Time;
use fabric_records::PortRow;

use crate::Error;
use crate::origin::Origin;
use crate::recorder::{Recorder, port_row};
use crate::stop::EPOCH;
use crate::threads::{Staffing, with_crew};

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
    let staffing = Staffing { threads, ..Staffing::default() };
    with_crew(&experiment.fabric, staffing, Origin::deal(experiment), |crew| {
        let mut from = Time::ZERO;
        while from < end {
            let until = from.next_multiple(EPOCH).min(end);
            let survey = crew.advance(from, until)?;
            survey.ensure_no_violation(&experiment.fabric, until)?;
            for record in Recorder::sort(&[survey.records]) {
                if let Event::FrameCaptured(sighting) = &record.event {
                    on_sighting(record.at, record.node, **sighting)?;
                }
            }
            from = survey.next_event;
        }
        let last = crew.finish(end)?;
        last.ensure_no_violation(&experiment.fabric, end)?;
        let ports = last.records.into_iter().flatten().filter_map(|record| {
            let Event::PortTotals { port, totals } = record.event else { return None };
            Some(port_row(topology, record.node, port, &totals))
        });
        Ok(ports.collect())
    })
}

//! The fluid model's pass over a whole run, in the form in which the engine records it.

use fabric_engine::NetworkModel;
use fabric_fluid::{Fluid, State};
use fabric_measure::Loads;
use fabric_model::record::Record;
use fabric_model::units::{Duration, Time};
use fabric_model::{Experiment, ProgressCounters};

use crate::Error;
use crate::cores::Cores;
use crate::restart_points::RestartPoints;
use crate::span::Span;
use crate::survey::Survey;

/// The model is advanced by slots, which are the resolution of the survey. Each takes a barrier of all threads,
/// so they are short only until [`SHORT_SLOTS_UNTIL`], within which a small run has ended.
const SHORT_SLOT: Duration = Duration::from_micros(100);
const LONG_SLOT: Duration = Duration::from_micros(500);
const SHORT_SLOTS_UNTIL: Duration = Duration::from_millis(50);

const NOT_FINISHED: &str = "nothing follows the end of a run";

/// What a sampled run notes during the pass.
pub(crate) struct Notes<'a> {
    pub loads: &'a Loads<'a>,
    pub survey: Survey,
    pub restart_points: RestartPoints,
}

pub(crate) struct FluidPass<'a> {
    experiment: &'a Experiment,
    cores: &'a Cores,
    max_threads: usize,
    /// It is `None` once the run has ended.
    fluid: Option<Fluid<'a>>,
    pub notes: Option<Notes<'a>>,
}

impl<'a> FluidPass<'a> {
    pub fn new(
        experiment: &'a Experiment,
        cores: &'a Cores,
        notes: Option<Notes<'a>>,
    ) -> Result<Self, Error> {
        let max_threads = fabric_engine::useful_threads(&experiment.fabric.topology);
        Ok(Self { experiment, cores, max_threads, fluid: Some(Fluid::new(experiment)?), notes })
    }

    fn fluid(&self) -> &Fluid<'a> {
        self.fluid.as_ref().expect(NOT_FINISHED)
    }
}

impl NetworkModel for FluidPass<'_> {
    fn advance(&mut self, records: &mut Vec<Record>) -> bool {
        let fluid = self.fluid.as_mut().expect(NOT_FINISHED);
        if fluid.is_idle() {
            return false;
        }
        let stop_time = self.experiment.fabric.settings.stop_time();
        let from = fluid.next_event().min(stop_time - Duration::from_picos(1)).max(fluid.now());
        let slot = if from.elapsed() < SHORT_SLOTS_UNTIL { SHORT_SLOT } else { LONG_SLOT };
        let threads = self.cores.count().min(self.max_threads);
        let signals = fluid.advance(from.next_multiple(slot).min(stop_time), threads, records);
        if let Some(Notes { loads, survey, restart_points }) = &mut self.notes {
            survey.step = fluid.step();
            survey.add_slot(Span { from, until: fluid.now() }, signals);
            survey.add_records(records, loads, &self.experiment.fabric.topology);
            restart_points.offer(fluid, survey.transmissions());
        }
        !fluid.is_idle()
    }

    fn now(&self) -> Time {
        self.fluid().now()
    }

    fn progress(&self) -> ProgressCounters {
        self.fluid().progress()
    }

    fn save(&self) -> Vec<u8> {
        let noted = self.notes.as_ref().map(|notes| (&notes.survey, &notes.restart_points));
        postcard::to_stdvec(&(self.fluid().state(), noted)).expect("a state is plain data")
    }

    fn restore(&mut self, saved: &[u8]) -> bool {
        let Ok((state, noted)) = postcard::from_bytes::<(State, Option<_>)>(saved) else {
            return false;
        };
        let Ok(fluid) = Fluid::from_state(self.experiment, state) else { return false };
        self.fluid = Some(fluid);
        if let Some((notes, (survey, restart_points))) = self.notes.as_mut().zip(noted) {
            notes.restart_points = restart_points;
            notes.survey = survey;
        }
        true
    }

    fn finish(&mut self, records: &mut Vec<Record>) {
        self.fluid.take().expect(NOT_FINISHED).finish(records);
        // The totals of each QP's last slices come only now.
        if let Some(Notes { loads, survey, .. }) = &mut self.notes {
            survey.add_records(records, loads, &self.experiment.fabric.topology);
        }
    }
}

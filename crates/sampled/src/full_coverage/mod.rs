//! A sampled run with full coverage, in which long *spans* of packets hold all the traffic.
//!
//! 1. The `pass` runs the fluid model only to find the state from which each span starts, where the `plan` says.
//! 2. Each span is a `task` that any worker can do. It overlaps the one before it while it warms up, and goes on until it has
//!    done all that the fluid model did before the next. A `ledger` of each engine shows that, for all the `units` of the load.
//!    If its `packets` take long to `catch_up` with its `fluid_side`, only the hosts of the `laggards` go on.
//! 3. Its `output` has the records of that part of the load, its `counters`, and the `drift` between the engines and their `rates`.
//! 4. The pass has the outputs joined in order (`stitch`), and gives them to the recorder as one run's records.
//!
//! If the engines diverge in a span, no later one can be trusted. The run then has packets from start to end, as
//! has one whose verdict is unsure if that is affordable.

mod catch_up;
mod counters;
mod drift;
mod fluid_side;
mod laggards;
mod ledger;
mod output;
mod packets;
mod pass;
mod plan;
mod rates;
mod stitch;
mod task;
mod units;

use std::ops::ControlFlow;
use std::time::Instant;

use fabric_engine::{CoreShare, ModelRun, RunOutput};
use fabric_measure::Loads;
use fabric_records::{Run, Status, Summary};

pub(crate) use plan::Bounds;
pub(crate) use task::{Outcome, run_span};

use crate::budget::Budget;
use crate::error::catching_panics;
use crate::sampler::{Means, Sampler};
use crate::{Error, Simulation};
use pass::{SpanPass, Stop};

/// Runs a `simulation` into the run folder `output`, and returns the run's final summary.
pub(crate) fn run(
    simulation: &Simulation<'_>,
    budget: Budget,
    cores: CoreShare,
    mut output: RunOutput,
) -> Result<Summary, Error> {
    let Simulation { experiment, control, .. } = *simulation;
    // If the fluid model fails, so does the pass, which reports that.
    let may_have_spans = || {
        catching_panics(|| Ok(pass::may_have_spans(experiment, budget, &cores, control)))
            .unwrap_or(true)
    };
    if !simulation.has_begun_exact_run() && may_have_spans() {
        match in_spans(simulation, budget, cores, &mut output)? {
            Some(summary) => {
                let stands = |run: Run| {
                    let needs_packets = simulation.needs_exact_run(&run, budget)?;
                    Ok::<_, Error>((!needs_packets).then_some(run.summary))
                };
                match output.writer.finish_with(summary, stands)? {
                    ControlFlow::Break(summary) => return Ok(summary),
                    ControlFlow::Continue(writer) => output.writer = writer,
                }
            }
            None => output.writer.restart()?,
        }
    }
    simulation.exact_run(output)
}

/// Fills the tables of `output` and returns the run's summary, unless the engines diverge.
fn in_spans(
    simulation: &Simulation<'_>,
    budget: Budget,
    cores: CoreShare,
    output: &mut RunOutput,
) -> Result<Option<Summary>, Error> {
    let Simulation { experiment, control, checkpoints, observer, .. } = *simulation;
    let (started, initial) = (Instant::now(), output.summary.clone());
    let means = &Means {
        experiment,
        executor: simulation.executor.inspect(|it| it.pass_has_begun(true)),
        checkpoints: None,
        memory: Some(budget.memory),
        should_stop: control.should_stop,
        is_over: false.into(),
    };
    let loads = &Loads::of(&initial);
    std::thread::scope(|scope| {
        let threads = cores.cores();
        let sampler = Sampler::new(scope, means, cores);
        let mut pass = SpanPass::new((experiment, loads), budget, sampler, simulation)?;
        // No span keeps the records of paths, so they are traced from the hash.
        output.summary.path_records = None;
        let summary = ModelRun { experiment, threads, control, checkpoints, observer }
            .record(&mut pass, output);
        output.summary.path_records = initial.path_records;
        let mut summary = match (summary?, pass.stop.take()) {
            (_, Some(Stop::Diverged)) => return Ok(None),
            (_, Some(Stop::Failed(Error::Engine(fabric_engine::Error::InvariantViolated(it))))) => {
                output.writer.restart()?;
                let reason = Some(Summary::INVARIANT_VIOLATED.to_owned());
                Summary { reason, diagnosis: vec![it], ..initial.clone() }
            }
            (_, Some(Stop::Failed(error))) => return Err(error),
            (summary, None) if summary.status == Status::Finished => pass.complete(summary),
            (summary, None) => summary,
        };
        summary.sampling.get_or_insert_default();
        summary.wall_seconds += started.elapsed().as_secs_f64();
        summary.placement =
            fabric_measure::phrases::counted(pass.sampler.most_cores as u64, "thread");
        Ok(Some(summary))
    })
}

//! `fabric-bench run --cluster`: the cluster does the runs, and their folders are fetched.

use std::ops::Range;
use std::path::Path;

use fabric_cluster::Hash;
use fabric_cluster::api::{MAX_GUESTS, Manner};
use fabric_records::{Status, run_dir};
use fabric_scenario::Scenario;
use fabric_study::{Batch, BatchControl, JobFactory, Outcome, Runner};

use super::args::{Args, Processes};
use crate::exit::{self, Exit, Failure, eprint_line};
use crate::progress::BatchBar;
use crate::report::after_run;
use crate::signals::stop_on_signals;

pub fn run(
    args: &Args,
    cluster: &Path,
    scenario: &Scenario,
    seeds: Range<u64>,
    out: &Path,
) -> exit::Outcome {
    let manner = Manner { guests: guests(args)?, checkpoint_every: args.recovery.checkpoint_every };
    let (mut remote, maker) = (crate::cluster::open(cluster)?, JobFactory::default());
    remote.client.manner = manner;
    let runs = seeds.flat_map(|seed| scenario.labels().iter().map(move |label| (label, seed)));
    let jobs = runs.map(|(label, seed)| (maker.job(scenario, label, seed), Vec::new()));
    let batch = Batch { name: scenario.name().into(), varied: Vec::new(), jobs: jobs.collect() };

    let should_stop = stop_on_signals().map_err(Failure::incomplete)?;
    let bar = BatchBar::new();
    let on_progress = |progress| bar.show(progress);
    let outcomes = remote
        .run(&batch, &BatchControl { on_progress: &on_progress, should_stop: &should_stop })?;
    drop(bar);
    if should_stop.load(std::sync::atomic::Ordering::Relaxed) {
        return Err(Failure::incomplete(format!(
            "the runs go on without this command; repeat it, or end them with `sweeps cancel {}`",
            Hash::from(batch.id()).short()
        )));
    }

    let mut done = Vec::new();
    for ((job, _), outcome) in batch.jobs.iter().zip(&outcomes) {
        match outcome {
            Outcome::Done(_) => done.push((job.key().into(), run_dir(out, &job.label, job.seed))),
            Outcome::Failed(why) => {
                eprint_line(format_args!("{}, seed {} failed: {why}", job.label, job.seed))
            }
            Outcome::Pending => {
                eprint_line(format_args!("{}, seed {} was cancelled", job.label, job.seed))
            }
        }
    }
    let runs = remote.wait(remote.client.fetch_all(&done))?;
    super::ensure_accepted(&runs)?;
    if !runs.is_empty() {
        after_run(&runs, out, &fabric_report::Setup::of)?;
    }
    let finished = runs.iter().filter(|run| run.summary.status == Status::Finished).count();
    Ok(if finished == batch.jobs.len() { Exit::Done } else { Exit::Incomplete })
}

/// How many workers join the one that takes a run.
fn guests(args: &Args) -> Result<usize, Failure> {
    match args.processes {
        None => Ok(0),
        Some(Processes(Some(workers))) if workers.get() - 1 <= MAX_GUESTS => Ok(workers.get() - 1),
        Some(_) => Err(Failure::bad_input(format!(
            "with --cluster, --processes is a number of workers, from 1 to {}",
            MAX_GUESTS + 1
        ))),
    }
}

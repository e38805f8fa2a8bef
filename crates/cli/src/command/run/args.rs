//! The flags of `run`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use fabric_bench::{Checkpointing, Processes, SeedCount};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub what: crate::study::ScenarioArgs,
    /// More scenarios with the same load, to find the cheapest design that meets the requirements
    #[arg(value_name = "OTHER_DESIGNS")]
    pub designs: Vec<PathBuf>,
    /// How many seeds to run each scheme on. With auto, 5 to 15: as many as settle the verdict
    /// (default: the scenario's, or 1)
    #[arg(long, value_name = "N|auto")]
    pub seeds: Option<SeedCount>,
    /// Where to put the results (default: a new folder in results/)
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// The most threads to use, over all runs (default: every core)
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Put the nodes in separate processes, joined by sockets, and do one run at a time; with
    /// --cluster, split each run over this many workers
    // Off by default, because threads are far faster. With `per-node`, an eighth of
    // `kestrel-pinned` took 19.4 s, and threads did all of it in 4.82 s (docs/benchmarks.md). Use
    // it if each node must be a process, or with --cluster if a run does not fit in one machine.
    // That gain was not measured, and splitting Kestrel over 8 machines made it seven to ten times
    // slower. See journal/002-placement.md and journal/020-splitting-a-run.md.
    #[arg(long, value_name = "N|per-node")]
    pub processes: Option<Processes>,
    /// Have this cluster do the runs and save them, and fetch the results (default:
    /// $FABRIC_BENCH_CLUSTER)
    // Off by default, because it needs a cluster that has been set up. Use it to have results saved
    // on two machines, or if there are many runs. Its gain was measured only for sweeps, and
    // docs/benchmarks.md has those figures. See journal/016-store.md and journal/018-dispatch.md.
    #[arg(long, value_name = "CLUSTER.toml", conflicts_with = "resume")]
    pub cluster: Option<PathBuf>,
    /// Exit with 1 unless some scheme meets every requirement, as a gate for CI
    #[arg(long)]
    pub require: bool,
    /// Print every figure, assumption and explanation, and not only one screen
    #[arg(long, short)]
    pub verbose: bool,
    /// Print only JSON: the verdict, and each run's summary, metrics and folder
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub recovery: ResumeArgs,
}

impl Args {}

#[derive(clap::Args)]
pub struct ResumeArgs {
    /// Go on with runs that were cut short: repeat their command, or give only their folder
    // Off by default, so that a folder which already holds runs is refused. Use it after a run was
    // cut short, to keep its work up to the last checkpoint. The time that it saves was not
    // measured. See journal/019-checkpoints.md.
    #[arg(long)]
    pub resume: bool,
    /// The wall time between checkpoints, such as 30s, or never (default: 10 s, or more if they are slow)
    #[arg(long, value_name = "TIME", value_parser = parse_interval)]
    pub checkpoint_every: Option<Checkpointing>,
}

fn parse_interval(text: &str) -> Result<Checkpointing, humantime::DurationError> {
    if text == "never" {
        return Ok(Checkpointing::Never);
    }
    humantime::parse_duration(text).map(Checkpointing::Every)
}

//! `fabric-bench sweep`: its arguments, and the plan that they make.

mod detached;
mod drive;

use std::num::NonZeroUsize;
use std::path::PathBuf;

use fabric_report::MetricKey;
use fabric_study::sweep::{Plan, Sweep, SweepFile, SweepFolder};
use fabric_study::{Axis, Planner, Seeds};

use super::{RunnerArgs, ScenarioArgs};
use crate::exit::{Failure, Outcome, eprint_line};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    what: ScenarioArgs,
    /// A key and its values: a list (8MB,16MB), a range in steps (4MB..64MB:5, 4MB..64MB:5:log),
    /// or for --samples a whole range (4MB..64MB, 4MB..64MB:log)
    #[arg(long, value_name = "KEY=VALUES")]
    vary: Vec<Axis>,
    /// Draw this many points at random, instead of running the whole grid
    #[arg(long, value_name = "N")]
    samples: Option<NonZeroUsize>,
    /// How many seeds to run each point and scheme on (default: 1)
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    seeds: Option<u64>,
    /// Read the sweep from a file, which flags add to; see docs/sweeps.md
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
    /// Leave out points that cannot be run, instead of refusing the sweep
    #[arg(long)]
    skip_invalid: bool,
    /// The metrics for the terminal's table, such as read_p99 or storage.read_p99. The files have them all
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    show: Vec<MetricKey>,
    /// Also say which scheme to choose at each point, and write verdicts.json
    #[arg(long)]
    verdicts: bool,
    /// Keep only each run's summary and metrics on this machine, not its tables
    #[arg(long)]
    metrics_only: bool,
    #[command(flatten)]
    runner: RunnerArgs,
    /// Leave the sweep running in the background
    #[arg(long)]
    detach: bool,
    /// Follow the sweep in this folder to its end, and print its table
    #[arg(long, value_name = "DIR", exclusive = true)]
    watch: Option<PathBuf>,
    /// Cancel the sweep in this folder. Its finished runs are kept
    #[arg(long, value_name = "DIR", exclusive = true)]
    cancel: Option<PathBuf>,
    /// Be the process that --detach leaves behind
    #[arg(long, hide = true)]
    in_background: bool,
}

pub fn sweep(args: &Args) -> Outcome {
    if let Some(dir) = &args.watch {
        return detached::watch(&SweepFolder(dir.clone()));
    }
    if let Some(dir) = &args.cancel {
        return detached::cancel(&SweepFolder(dir.clone()));
    }
    if args.in_background {
        detached::leave_terminal()?;
    }
    let plan = plan(args)?;
    plan.warnings.iter().for_each(|warning| eprint_line(format_args!("warning: {warning}")));
    let folder = SweepFolder(args.runner.dir(&plan.batch.name, "sweep"));
    let runner = args.runner.located();
    match args.detach && !args.in_background {
        true => detached::start(&folder),
        false => drive::drive(args, runner, &folder, &plan),
    }
}

/// Flags win over the file, key by key.
fn plan(args: &Args) -> Result<Plan, Failure> {
    let file = args.plan.as_deref().map(SweepFile::read).transpose()?.unwrap_or_default();
    let mut request = args.what.request();
    request.scenario = request.scenario.or(file.scenario);
    request.sets.splice(..0, file.set);
    if request.schemes.is_empty() {
        request.schemes = file.schemes;
    }
    let is_kept = |axis: &Axis| args.vary.iter().all(|flag| flag.key != axis.key);
    let sweep = Sweep {
        axes: file.vary.into_iter().filter(is_kept).chain(args.vary.clone()).collect(),
        samples: args.samples.or(file.samples).map(usize::from),
        seeds: Seeds {
            first: args.what.seed.or(file.seed).map(u64::from),
            count: args.seeds.or(file.seeds.map(u64::from)).unwrap_or(1),
        },
        skips_invalid: args.skip_invalid,
    };
    Ok(sweep.plan(&Planner::new(request), args.runner.cores())?)
}

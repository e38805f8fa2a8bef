//! `fabric-bench sweep`: its arguments, and the sweep that they describe.

mod detached;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use fabric_bench::{Axis, MetricKey, Options, Sweep, SweepHandle, SweepStatus};
use fabric_scenario::canonical_key;
use fabric_study::sweep::SweepFile;

use super::{RunnerArgs, ScenarioArgs};
use crate::command::cluster::choice;
use crate::exit::{Exit, Failure, Outcome, print_line, print_warnings};
use crate::progress::ProgressDisplay;
use crate::signals::Interrupts;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    what: ScenarioArgs,
    /// A key and its values: a list (8MB,16MB), a range in steps (4MB..64MB:5, 4MB..64MB:5:log),
    /// or for --samples a whole range (4MB..64MB, 4MB..64MB:log)
    #[arg(long, value_name = "KEY=VALUES")]
    vary: Vec<Axis>,
    /// Draw this many points at random, instead of running the whole grid
    // Off by default, so that no combination is missed. Use it if the grid is too large, or a range
    // has no steps. No gain was measured for sweeps, and no journal entry covers it; see
    // docs/sweeps.md.
    #[arg(long, value_name = "N")]
    samples: Option<NonZeroUsize>,
    /// How many seeds to run each point and scheme on (default: 1)
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    seeds: Option<u64>,
    /// Read the sweep from a file, which flags add to; see docs/sweeps.md
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
    /// Leave out points that cannot be run, instead of refusing the sweep
    // Off by default, so that a mistake is refused before anything runs. Use it if some
    // combinations cannot work, as in a sample of both Kmin and Kmax. No gain was measured, and no
    // journal entry covers it; see docs/sweeps.md.
    #[arg(long)]
    skip_invalid: bool,
    /// The metrics for the terminal's table, such as read_p99 or storage.read_p99. The files have them all
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    show: Vec<MetricKey>,
    /// Also say which scheme to choose at each point, and write verdicts.json
    // Off by default, and no reason is recorded. Use it to see whether the choice of scheme changes
    // from point to point. No gain was measured, and no journal entry covers it; see
    // docs/sweeps.md.
    #[arg(long)]
    verdicts: bool,
    /// Keep only each run's summary and metrics on this machine, not its tables
    // Off by default, because `explain`, `export` and `check` need the tables. Use it if a sweep
    // would fill the disk, since each run then keeps only a few kilobytes. The saving was not
    // measured further, and no journal entry covers it; see docs/sweeps.md.
    #[arg(long)]
    metrics_only: bool,
    #[command(flatten)]
    pub runner: RunnerArgs,
    /// Leave the sweep running in the background
    // Off by default, so that the table and the exit code reach the caller. Use it if a sweep must
    // outlive its terminal. No gain was measured. See journal/021-jobs-and-sweeps.md.
    #[arg(long)]
    detach: bool,
    /// Follow the sweep in this folder to its end, and print its table
    #[arg(long, value_name = "DIR", exclusive = true)]
    watch: Option<PathBuf>,
    /// Cancel the sweep or search in this folder. Its finished runs are kept
    #[arg(long, value_name = "DIR", exclusive = true)]
    cancel: Option<PathBuf>,
    /// Be the process that --detach leaves behind
    #[arg(long, hide = true)]
    in_background: bool,
}

pub fn sweep(args: &Args) -> Outcome {
    if let Some(dir) = &args.watch {
        return detached::watch(&SweepHandle::new(dir));
    }
    if let Some(dir) = &args.cancel {
        return detached::cancel(&SweepHandle::new(dir));
    }
    if args.in_background {
        detached::leave_terminal()?;
    }
    let display = ProgressDisplay::one_bar();
    let interrupts = Interrupts::default();
    let (sweep, options) = merge_flags_and_file(args)?;
    let plan =
        sweep.plan(&options.on_progress(display.callback()).cancellation(interrupts.token()))?;
    print_warnings(plan.warnings());
    let dir = args.runner.dir(plan.name(), "sweep");
    choice::announce(args.runner.cluster.as_deref());
    if args.detach && !args.in_background {
        detached::ensure_readable_again(plan.input_files().iter().chain(&args.plan))?;
        return detached::start(&SweepHandle::new(dir));
    }
    interrupts.install()?;
    let results = plan.out(dir).simulate()?;
    drop(display);
    print_ending(results.status())
}

/// Prints how a sweep ended, as the process that ran it does and as `--watch` does.
fn print_ending(status: &SweepStatus) -> Outcome {
    let Some(summary) = &status.summary else {
        print_line("The sweep's process is gone. Give the same command again to go on.")?;
        return Ok(Exit::Incomplete);
    };
    print_line(summary)?;
    let is_done = status.counts.is_some_and(|counts| counts.done == counts.total);
    Ok(if is_done { Exit::Done } else { Exit::Incomplete })
}

/// Flags win over the `--plan` file, key by key.
fn merge_flags_and_file(args: &Args) -> Result<(Sweep, Options), Failure> {
    let mut file = args.plan.as_deref().map(SweepFile::read).transpose()?.unwrap_or_default();
    let mut what = args.what.clone();
    what.scenario = what.scenario.or(file.scenario);
    let key_of = |set: &String| set.split('=').next().unwrap_or_default().to_owned();
    let of_flags = what.sets.iter().map(key_of).chain(args.vary.iter().map(|it| it.key.clone()));
    let of_flags = Vec::from_iter(of_flags);
    let is_kept =
        |key: &str| of_flags.iter().all(|it| canonical_key(it.trim()) != canonical_key(key));
    file.vary.retain(|axis| is_kept(&axis.key));
    let of_file = file.set.iter().map(key_of).chain(file.vary.iter().map(|it| it.key.clone()));
    let of_file = of_file.filter(|key| !of_flags.contains(key)).collect();
    let folder = args.plan.as_deref().and_then(Path::parent).unwrap_or(Path::new(""));
    what.sets.splice(..0, file.set);
    what.seed = what.seed.or(file.seed);
    if what.schemes.is_empty() {
        what.schemes = file.schemes;
    }
    let mut sweep = Sweep::new(what.builder().paths_from(folder, of_file))
        .axes(file.vary.into_iter().chain(args.vary.clone()))
        .skip_invalid(args.skip_invalid)
        .metrics_only(args.metrics_only)
        .show(args.show.clone())
        .verdicts(args.verdicts);
    if let Some(samples) = args.samples.or(file.samples) {
        sweep = sweep.samples(samples.get());
    }
    let seeds = args.seeds.or(file.seeds.map(u64::from)).unwrap_or(1);
    Ok((sweep, args.runner.options(&what, seeds)))
}

//! `fabric-bench run`: every scheme on every seed, then the comparison.

mod args;
mod designs;
mod gate;
mod long_run;
mod next;
mod output;
mod resume;

use std::mem::ManuallyDrop;
use std::path::{Path, PathBuf};

use fabric_bench::verdict::AutoSeeds;
use fabric_bench::{ComparisonPlan, Options, Scenario, SeedCount};

pub use args::Args;
use next::NextStep;
pub use next::quoted;

use crate::command::cluster::choice;
use crate::exit::{Failure, Outcome, eprint_line};
use crate::folders::{folder_name, fresh_folder, latest_folder};
use crate::progress::ProgressDisplay;
use crate::signals::Interrupts;

pub fn run(args: &Args) -> Outcome {
    let cluster = if args.recovery.resume {
        choice::note_that_resuming_is_local();
        None
    } else {
        choice::chosen(args.cluster.as_deref())
    };
    if !args.designs.is_empty() {
        return designs::run(args, cluster.as_deref());
    }
    let display =
        if cluster.is_some() { ProgressDisplay::one_bar() } else { ProgressDisplay::bar_per_run() };
    let interrupts = Interrupts::default();
    let options = options(args, cluster.as_deref())?;
    let options = options.on_progress(display.callback()).cancellation(interrupts.token());

    let (output, mut warnings) = (args.output(), Vec::new());
    // The process ends next, which frees a million flows sooner than this thread could.
    let mut scenario = ManuallyDrop::new(None);
    let lone_folder = resume::lone_folder(args)?;
    let plan = match lone_folder {
        Some(folder) => ComparisonPlan::resume(folder, &options).map_err(Failure::from),
        None => plan(args, options, &mut scenario, &mut warnings),
    };
    warnings.extend(plan.iter().flat_map(ComparisonPlan::warnings).cloned());
    output.warn(&warnings);
    let plan = plan?;
    if !args.recovery.resume {
        choice::announce(args.cluster.as_deref());
    }
    interrupts.install()?;
    let simulated = plan.simulate_until_cancelled();
    drop(display);
    crate::memory::release_freed();
    let (simulated, cancellation) = simulated?;
    output.warn(simulated.warnings());
    warnings.extend_from_slice(simulated.warnings());

    if cluster.is_some() && cancellation.is_none() {
        output.name_missing(simulated.missing());
    }
    let results = (!simulated.runs().is_empty()).then(|| simulated.judge()).transpose()?;
    let can_resume = cluster.is_none() && !simulated.is_complete();
    if can_resume {
        eprint_line("To go on from where this stopped, repeat the command with --resume.");
    }
    let with_next = |results| {
        (results, NextStep::after(args, scenario.as_ref(), simulated.runs(), results, can_resume))
    };
    output.print(results.as_ref().map(with_next), simulated.missing(), &warnings)?;
    if let Some(cancellation) = cancellation {
        return Err(cancellation.into());
    }
    if args.require && results.as_ref().is_some_and(|it| it.verdict().scope.requirements.is_empty())
    {
        return Err(gate::nothing_required());
    }
    Ok(gate::Ending::of(&simulated, results.as_ref(), lone_folder.is_some()).exit(args.require))
}

fn options(args: &Args, cluster: Option<&Path>) -> Result<Options, Failure> {
    let mut options = args.what.options(args.seeds, args.threads, cluster);
    if let Some(processes) = args.processes {
        let program = fabric_engine::program::path().map_err(Failure::incomplete)?;
        options = options.processes(processes).node_program(program);
    }
    let checkpointing = args.recovery.checkpoint_every.unwrap_or_default();
    Ok(options.checkpointing(checkpointing).resume(args.recovery.resume))
}

/// Puts the scenario in `loaded`, adds to the `warnings`, and chooses the folder for its results.
fn plan(
    args: &Args,
    options: Options,
    loaded: &mut Option<Scenario>,
    warnings: &mut Vec<String>,
) -> Result<ComparisonPlan, Failure> {
    let scenario = &*loaded.insert(args.what.builder().load()?);
    check(args, scenario, warnings)?;
    Ok(ComparisonPlan::new(scenario, &options.out(folder(args, scenario.name())?))?)
}

/// Checks the `scenario` against the flags, and adds to the `warnings`.
fn check(args: &Args, scenario: &Scenario, warnings: &mut Vec<String>) -> Result<(), Failure> {
    warnings.extend_from_slice(scenario.warnings());
    if args.require && scenario.requirements().is_empty() {
        return Err(gate::nothing_required());
    }
    // Seeds that are too large must be refused before a folder is made for them.
    let count = match args.seeds.unwrap_or(scenario.as_ref().seed_count()) {
        SeedCount::Fixed(count) => count,
        SeedCount::Auto => AutoSeeds::LIMIT,
    };
    args.what.seeds(count).of(scenario.as_ref())?;
    // It comes first, because a short screen has room for only a few warnings.
    warnings.splice(..0, long_run::warning(args, scenario, count));
    Ok(())
}

/// Chooses the folder for the results of a scenario with this `name`.
fn folder(args: &Args, name: &str) -> Result<PathBuf, Failure> {
    match &args.out {
        Some(out) => Ok(out.clone()),
        None if args.recovery.resume => latest_folder(&folder_name(name)),
        None => fresh_folder(&folder_name(name)),
    }
}

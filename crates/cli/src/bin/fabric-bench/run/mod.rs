//! `fabric-bench run`: every scheme on every seed, then the comparison.

mod args;
mod on_cluster;
mod resume;

use std::mem::ManuallyDrop;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::{Path, PathBuf};

use fabric_engine::{Placement, RunControl};
use fabric_records::{Run, RunWriter, Status, run_dir};
use fabric_report::Setup;
use fabric_report::units::Nanos;
use fabric_scenario::Scenario;
use fabric_study::cores::run_on_cores;
use fabric_study::{Planner, PreparedRun};

pub use args::Args;

use crate::cluster::choice;
use crate::cores::cores;
use crate::exit::{Exit, Failure, Outcome, eprint_line};
use crate::folders::{folder_name, fresh_folder, latest_folder};
use crate::progress::Bars;
use crate::signals::stop_on_signals;
use crate::{report, study};
use args::Processes;

/// A tenth of the usual window, and so about ten times the waiting.
const SHORT_WINDOW_NS: u64 = 100;

/// One scheme on one seed.
struct Planned<'a> {
    scenario: &'a Scenario,
    label: &'a str,
    seed: u64,
    dir: PathBuf,
}

pub fn run(args: &Args) -> Outcome {
    // This fails only if the threads are there already.
    let helpers = cores(args.threads).min(cores(None));
    _ = rayon::ThreadPoolBuilder::new().num_threads(helpers).build_global();
    if args.recovery.resume {
        choice::note_that_resuming_is_local();
    }
    if let Some(folder) = resume::lone_folder(args)? {
        return resume_folder(args, folder);
    }
    // The process ends next, which frees a million flows sooner than this thread could.
    let scenario = ManuallyDrop::new(study::load(&Planner::new(args.what.request()))?);
    let seeds = args.what.seeds(args.seeds).of(&scenario)?;
    let name = folder_name(scenario.name());
    let out = match &args.out {
        Some(out) => out.clone(),
        None if args.recovery.resume => latest_folder(&name)?,
        None => fresh_folder(&name)?,
    };
    let plan = plan(&scenario, seeds.clone(), &out, args.recovery.resume)?;
    plan.first().map_or(Ok(()), |first| warn_of_short_windows(args, first))?;
    if !args.recovery.resume
        && let Some(cluster) = choice::choose_for_runs(args.cluster.as_deref())
    {
        return on_cluster::run(args, &cluster, &scenario, seeds, &out);
    }
    let runs = carry_out(args, &plan)?;
    ensure_accepted(&runs)?;
    report::after_run(&runs, &out, &|run| match plan.iter().any(|job| job.dir == run.dir) {
        true => Setup::given(&scenario, run),
        false => Setup::of(run),
    })?;
    Ok(conclude(&runs, plan.len()))
}

/// Processes wait for each other at every window, however little happens in it.
fn warn_of_short_windows(args: &Args, first: &Planned<'_>) -> Result<(), Failure> {
    let Some(Processes(count)) = args.processes else { return Ok(()) };
    let fabric = first.scenario.build(first.label, first.seed)?.fabric;
    let window = fabric_engine::lookahead_between_processes(&fabric, count.map(NonZeroUsize::get));
    if window.as_nanos() < SHORT_WINDOW_NS && count != Some(NonZeroUsize::MIN) {
        eprint_line(format_args!(
            "warning: a short cable or `dependencies.notice_delay` makes the processes wait for \
             each other every {window} of simulated time, which is very slow; without --processes \
             the result is the same"
        ));
    }
    Ok(())
}

/// Goes on with the runs in `folder` that were cut short, each from its own resolved scenario.
fn resume_folder(args: &Args, folder: &Path) -> Outcome {
    let (cut_short, ended): (Vec<_>, Vec<_>) =
        resume::idle_runs(folder)?.into_iter().partition(|run| run.summary.can_resume());
    let scenarios = cut_short.iter().map(resume::scenario_of).collect::<Result<Vec<_>, _>>()?;
    let jobs = cut_short.iter().zip(&scenarios).map(|(Run { dir, summary }, scenario)| Planned {
        scenario,
        label: &summary.scheme,
        seed: summary.seed,
        dir: dir.clone(),
    });
    let resumed = carry_out(args, &jobs.collect::<Vec<_>>())?;
    // The folder may hold the runs of several commands, which must not share a verdict.
    let all = [&ended[..], &resumed].concat();
    ensure_accepted(&all)?;
    report::like_the_latest(if resumed.is_empty() { &all } else { &resumed }, &all, folder)?;
    Ok(conclude(&all, ended.len() + cut_short.len()))
}

/// It gives fewer runs than there are `jobs` if it is stopped.
fn carry_out(args: &Args, jobs: &[Planned<'_>]) -> Result<Vec<Run>, Failure> {
    let should_stop = &*stop_on_signals().map_err(Failure::incomplete)?;
    let cores = if args.processes.is_some() { 1 } else { cores(args.threads) };
    // Threads that the user asked for are used, even on a fabric too small to gain from them.
    let (is_exact, bars) = (args.threads.is_some() && jobs.len() <= cores, Bars::default());
    let runs = run_on_cores(jobs, cores, should_stop, |planned, allocation| {
        let bar = bars.add(format!("{}, seed {}", planned.label, planned.seed));
        let ready = PreparedRun::new(planned.scenario, planned.label, planned.seed)?;
        let ready = ready.with(args.recovery.recovery());
        let threads = allocation.placement(if is_exact { cores } else { ready.useful_threads() });
        let placement = placement(args, &planned.dir, threads).map_err(Failure::incomplete)?;
        let control = RunControl { on_progress: &|share| bar.set(share), should_stop };
        Ok(ready.run(&planned.dir, &placement, &control)?)
    });
    crate::memory::release_freed();
    runs
}

fn placement(args: &Args, dir: &Path, on_threads: Placement) -> std::io::Result<Placement> {
    Ok(match args.processes {
        Some(Processes(count)) => Placement::Processes {
            count: count.map(NonZeroUsize::get),
            command: vec![std::env::current_exe()?.into(), "node".into()],
            dir: dir.join("processes"),
        },
        None => on_threads,
    })
}

/// Refuses the scenario if any of its runs found that the watchdog's bound cannot be kept.
///
/// Each refused run names a bound for its own scheme and seed, so the longest of those is given.
fn ensure_accepted(runs: &[Run]) -> Result<(), Failure> {
    let refused = runs.iter().filter(|run| run.summary.pause.safe_bound_ns.is_some());
    let Some(Run { summary, .. }) = refused.max_by_key(|run| run.summary.pause.safe_bound_ns)
    else {
        return Ok(());
    };
    Err(Failure::bad_input(format!(
        "{}.\nUnder {}, seed {}, a pause exceeded the bound {} into the run, so that was stopped.",
        summary.diagnosis.join(";\n"),
        summary.scheme,
        summary.seed,
        Nanos::from(summary.fabric_time_ns),
    )))
}

fn conclude(runs: &[Run], expected: usize) -> Exit {
    if runs.len() < expected || runs.iter().any(|run| run.summary.can_resume()) {
        eprint_line("To go on from where this stopped, repeat the command with --resume.");
    }
    let finished = runs.iter().filter(|run| run.summary.status == Status::Finished).count();
    if finished == expected { Exit::Done } else { Exit::Incomplete }
}

fn plan<'a>(
    scenario: &'a Scenario,
    seeds: Range<u64>,
    out: &Path,
    may_exist: bool,
) -> Result<Vec<Planned<'a>>, Failure> {
    let mut jobs = Vec::new();
    for seed in seeds {
        for label in scenario.labels() {
            let dir = run_dir(out, label, seed);
            if !may_exist && dir.symlink_metadata().is_ok() {
                let exists = fabric_records::Error::Exists(dir);
                let remedy = "give another --out, or --resume to do only what is missing";
                return Err(Failure::bad_input(format!("{exists}; {remedy}")));
            }
            if dir.exists() {
                RunWriter::ensure_idle(&dir).map_err(Failure::bad_input)?;
            }
            jobs.push(Planned { scenario, label, seed, dir });
        }
    }
    Ok(jobs)
}

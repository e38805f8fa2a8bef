//! `fabric-bench explain`.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use fabric_bench::{Options, Results, find_runs};
use fabric_explain::MessageTrace;
use fabric_measure as measure;
use fabric_measure::comparable_groups;
use fabric_records::{Run, run_dir};
use fabric_study::planned_beside;
use fabric_verdict::Comparison;

use crate::exit::{Exit, Failure, Outcome, eprint_line, print_line};
use crate::remake::with_all_rows;
use crate::signals::Interrupts;

#[derive(clap::Args)]
pub struct Args {
    /// A run folder, or a folder with runs below it
    run: PathBuf,
    /// Follow the message with this id instead: its path, and the queues and pauses that it met
    #[arg(long, value_name = "ID")]
    message: Option<u64>,
    /// Find why requirements were missed instead, by reruns that each take as long as a run. The
    /// verdict.json and report.html of a comparison's folder are updated
    #[arg(long, conflicts_with = "message")]
    causes: bool,
    /// For condensed runs, simulate each again, to show what its single slices met
    #[arg(long, conflicts_with_all = ["message", "causes"])]
    slices: bool,
    /// The most threads for those reruns (default: every core)
    #[arg(long, value_name = "N", requires = "causes")]
    pub threads: Option<NonZeroUsize>,
}

pub fn explain(args: &Args) -> Outcome {
    let runs = find_runs(&args.run)?;
    let mut is_any_readable = false;
    for run in &runs {
        is_any_readable |= measure::has_records(run).map_err(Failure::bad_input)?;
    }
    if !is_any_readable {
        let dir = args.run.display();
        return Err(Failure::incomplete(match runs.iter().any(|run| run.summary.is_under_way) {
            true => format!("{dir} is still running, and has no records yet"),
            false => format!("{dir} was interrupted, and left no records"),
        }));
    }
    match args.message {
        Some(id) => follow(id, &runs),
        None if args.causes => find_causes(args),
        None if args.slices => runs.iter().try_fold(Exit::Done, |_, run| {
            with_all_rows(run, None, |run| explain_runs(vec![run.clone()], &run.dir))
        }),
        None => explain_runs(runs, &args.run),
    }
}

fn find_causes(args: &Args) -> Outcome {
    let interrupts = Interrupts::default();
    let mut options = Options::new().cancellation(interrupts.token());
    if let Some(threads) = args.threads {
        options = options.threads(threads.get());
    }
    let mut results = Results::open(&args.run)?;
    if results.verdict().failures().any(|(.., diagnosis)| diagnosis.needs_reruns) {
        eprint_line(
            "Each rerun takes about as long as its run. If you stop this, those done are kept.",
        );
    }
    interrupts.install()?;
    // The causes that were found are worth having, even if some run could not be repeated.
    let found = results.find_causes(&options);
    let written =
        if Run::is_run_folder(&args.run) { Ok(()) } else { results.write_report(&args.run) };
    let none = || "No requirement is missed, so there is no cause to find.".to_owned();
    let mut lines = vec![results.verdict().causes_text().unwrap_or_else(none)];
    lines.extend(results.verdict().failure_sentences());
    let printed = print_line(lines.join("\n"));
    found.and(written).map_err(Failure::from).and(printed)
}

/// Runs share a verdict only if they would share a report: if they are in the same `--out`, and
/// comparable. A sweep's runs are named otherwise, and each is explained alone.
fn explain_runs(mut runs: Vec<Run>, dir: &Path) -> Outcome {
    let home = |Run { dir, summary, .. }: &Run| {
        let out = dir.ancestors().nth(2);
        let out = out.filter(|out| run_dir(out, &summary.scheme, summary.seed) == *dir);
        out.unwrap_or(dir).to_owned()
    };
    runs.sort_by_key(home);
    let together = runs.chunk_by(|a, b| home(a) == home(b));
    let groups: Result<Vec<_>, _> = together.map(|runs| comparable_groups(runs.to_vec())).collect();
    for runs in groups.map_err(Failure::bad_input)?.into_iter().flatten() {
        let comparison = Comparison::of(&runs).map_err(Failure::bad_input)?;
        // The verdict is on their home, or on the part of it that was asked about.
        let own = home(&runs[0]);
        let planned = planned_beside(&runs, if own.starts_with(dir) { &own } else { dir });
        print_line(fabric_report::explanations(&comparison.expecting(&planned)) + "\n")?;
    }
    Ok(Exit::Done)
}

fn follow(id: u64, runs: &[Run]) -> Outcome {
    let mut is_found = false;
    for run in runs {
        if !measure::has_records(run).map_err(Failure::bad_input)? {
            continue;
        }
        let mut print = |trace: Option<MessageTrace>| {
            is_found |= trace.is_some();
            trace.map_or(Ok(Exit::Done), |it| {
                print_line(it.text(&run.dir.display().to_string()) + "\n")
            })
        };
        let find = |run: &Run| MessageTrace::of_message(run, id).map_err(Failure::bad_input);
        match find(run)? {
            None if measure::Loads::of(&run.summary).owner(id).is_some()
                && run.summary.condensed.is_some() =>
            {
                with_all_rows(run, None, |run| print(find(run)?))?
            }
            Some(it) if it.drops.is_lower_bound || it.trimmed_packets.is_lower_bound => {
                with_all_rows(run, None, |run| print(find(run)?))?
            }
            found => print(found)?,
        };
    }
    let remedy = "`fabric-bench export RUN messages` lists the ids";
    let missing = || Failure::bad_input(format!("there is no message {id}; {remedy}"));
    is_found.then_some(Exit::Done).ok_or_else(missing)
}

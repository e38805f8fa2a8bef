//! `fabric-bench report`, and the report that ends every `run`.

use std::fs;
use std::path::{Path, PathBuf};

use fabric_records::Run;
use fabric_report::{Comparison, Setup, SetupOf, comparable_groups};

use crate::exit::{Failure, Outcome, print_line};
use crate::folders::runs_in;
use crate::whole;

#[derive(clap::Args)]
pub struct Args {
    /// A folder with runs below it, into which report.html and verdict.json are written
    dir: PathBuf,
    /// Cover the runs that are comparable with this one (default: with the latest)
    #[arg(long, value_name = "RUN")]
    like: Option<PathBuf>,
}

pub fn report(args: &Args) -> Outcome {
    if args.dir.join("sweep.csv").exists() {
        return Err(Failure::bad_input(
            "this folder's report.html is a sweep's; name a folder of runs below it",
        ));
    }
    let all = runs_in(&args.dir)?;
    let Some(like) = &args.like else { return like_the_latest(&all, &all, &args.dir) };
    let is_meant = |run: &&Run| run.dir.canonicalize().ok() == like.canonicalize().ok();
    let meant = all.iter().find(is_meant).ok_or_else(|| {
        let (like, dir) = (like.display(), args.dir.display());
        Failure::bad_input(format!("{like} is not one of the runs in {dir}"))
    })?;
    like_the_latest(std::slice::from_ref(meant), &all, &args.dir)
}

/// Reports on the latest of the `candidates`, with those of `all` that are comparable with it.
pub fn like_the_latest(candidates: &[Run], all: &[Run], out: &Path) -> Outcome {
    let written = |run: &&Run| fs::metadata(run.scenario()).and_then(|it| it.modified()).ok();
    let latest = Vec::from_iter(candidates.iter().max_by_key(written).cloned());
    let (mut runs, left_out) = with_comparable(&latest, all.to_vec());
    runs.sort_by_key(place);
    publish(&runs, left_out, out, &Setup::of)
}

/// Reports on runs that one command has just made in `out`, with the comparable ones that were
/// there before.
pub fn after_run(runs: &[Run], out: &Path, setup_of: &SetupOf<'_>) -> Outcome {
    // `out` may be any folder, such as a home folder, so only the places of runs are searched.
    let below =
        |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    let places = below(out.to_owned()).flat_map(below).filter(|dir| !Run::is_staged(dir));
    let mut there: Vec<_> = places.filter_map(|dir| Run::open(&dir).ok()).collect();
    there.sort_by_key(place);
    let (runs, left_out) = with_comparable(runs, there);
    publish(&runs, left_out, out, setup_of)
}

fn place(run: &Run) -> (String, u64) {
    (run.summary.scheme.clone(), run.summary.seed)
}

/// The `runs`, those `others` that are comparable with them, and how many are not.
fn with_comparable(runs: &[Run], mut others: Vec<Run>) -> (Vec<Run>, usize) {
    others.retain(|other| runs.iter().all(|run| run.dir != other.dir));
    if runs.is_empty() || others.is_empty() {
        return (runs.to_vec(), others.len());
    }
    let count = runs.len() + others.len();
    let covered = comparable_groups(runs.iter().cloned().chain(others)).swap_remove(0);
    let left_out = count - covered.len();
    (covered, left_out)
}

fn publish(runs: &[Run], left_out: usize, out: &Path, setup_of: &SetupOf<'_>) -> Outcome {
    let mut comparison = Comparison::with_setups(runs, setup_of).map_err(Failure::incomplete)?;
    if left_out > 0 {
        comparison.verdict.notes.push(format!(
            "Runs in this folder that had other inputs, or repeat a seed, are left out: {left_out}. \
             `fabric-bench report DIR --like RUN` reports on them."
        ));
    }
    let page = out.join("report.html");
    whole::write(&page, comparison.html().as_bytes())?;
    whole::write(&out.join("verdict.json"), comparison.verdict.json().as_bytes())?;
    let (table, answers) = (comparison.table(), comparison.answers());
    let collectives = comparison.collectives().map(|rows| rows + "\n\n").unwrap_or_default();
    let (page, verdict) = (page.display(), comparison.verdict.text());
    print_line(format_args!("Report: {page}\n\n{table}\n\n{collectives}{answers}\n\n{verdict}"))
}

//! `fabric-bench report`, which prints what `run --verbose` does.

use std::path::{Path, PathBuf};

use fabric_bench::search::rewrite_advice_report;
use fabric_bench::{Results, Run};
use fabric_report::so_far;
use fabric_study::SearchKind;

use crate::exit::{Failure, Outcome, print_line};

#[derive(clap::Args)]
pub struct Args {
    /// A folder with runs below it, into which report.html and verdict.json are written, or a
    /// folder that `advise` wrote
    dir: PathBuf,
    /// Cover the runs that are comparable with this one (default: with the latest)
    #[arg(long, value_name = "RUN")]
    like: Option<PathBuf>,
}

pub fn report(args: &Args) -> Outcome {
    let printed = report_results(args);
    // If the folder cannot be searched, that has been said.
    let under_way = fabric_bench::so_far(&args.dir).unwrap_or_default();
    if !under_way.is_empty() {
        let runs = Vec::from_iter(under_way.iter().map(|it| so_far::text(&it.so_far)));
        print_line(format_args!("\n{}\n{}", runs.join("\n"), so_far::CAVEAT))?;
    }
    printed
}

fn report_results(args: &Args) -> Outcome {
    if args.like.is_none() && args.dir.join("advice.json").exists() {
        let advice = rewrite_advice_report(&args.dir)?;
        let page = args.dir.join("report.html");
        return print_line(format_args!("Report: {}\n\n{}", page.display(), advice.text()));
    }
    if args.like.is_none() && is_of_unanswered_search(&args.dir) {
        return Err(Failure::incomplete(format!(
            "the latest search in {} has no answer, because it was stopped or is under way; \
             if it was stopped, give the same `advise` again to go on",
            args.dir.display()
        )));
    }
    let results = match &args.like {
        Some(like) => Results::open_like(&args.dir, like)?,
        None => Results::open(&args.dir)?,
    };
    print_results(&results.update_report()?)
}

/// Whether the only runs below `dir` are those of a search for advice. The caller found no advice.
fn is_of_unanswered_search(dir: &Path) -> bool {
    let is_of_search = |run: &Run| run.dir.starts_with(dir.join("runs"));
    SearchKind::latest_in(dir) == Some(SearchKind::Advise)
        && Run::find(dir).unwrap_or_default().iter().all(is_of_search)
}

/// Prints results whose report has been written into their folder.
pub fn print_results(results: &Results) -> Outcome {
    let page = results.dir().join("report.html");
    print_line(format_args!("Report: {}\n\n{results}", page.display()))
}

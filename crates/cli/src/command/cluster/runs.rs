//! `fabric-bench runs` and `save`: the results that a cluster keeps.

use std::path::PathBuf;

use clap::Subcommand;
use fabric_bench::find_runs;
use fabric_cluster::api::{Deleted, FindRun, FindSweep, GetStatus, ListRuns, VerifyRun};
use fabric_cluster::{Attempt, Hash, Kind, Remote, RunRecord, State};
use fabric_measure::phrases::counted;
use fabric_measure::show;
use fabric_records::Summary;
use serde::Deserialize;

use super::fetch::fetch;
use super::left_out::left_out;
use super::{ClusterArg, local_time, print_json, table};
use crate::exit::{Exit, Failure, Outcome, eprint_line, print_line, print_warnings};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    cluster: ClusterArg,
}

#[derive(Subcommand)]
enum Command {
    /// List runs, newest first
    List(ListArgs),
    /// Show a run's attempts and figures, and check its copies
    Show {
        /// The run's id, or the start of it
        run: String,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Copy run folders to this machine
    Fetch {
        #[command(flatten)]
        which: Which,
        /// The folder to put them below
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Delete runs, and their files on every server
    Delete(Which),
}

#[derive(clap::Args)]
struct ListArgs {
    /// Only runs with each of these words in their name, settings, scheme or askers. A word may be seed=N, or the start of an id
    words: Vec<String>,
    /// Only those that are queued, running, finished, incomplete, failed or cancelled
    #[arg(long, value_parser = |text: &str| State::deserialize(serde_json::Value::from(text)))]
    state: Option<State>,
    /// Only this sweep's
    #[arg(long, value_name = "ID")]
    sweep: Option<String>,
    /// The most to list
    #[arg(long, value_name = "N", default_value_t = 40)]
    limit: usize,
    /// Go on from where an earlier listing ended
    #[arg(long, value_name = "PLACE")]
    after: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Which {
    /// The runs' ids, or the starts of them
    runs: Vec<String>,
    /// All of this sweep's runs
    #[arg(long, value_name = "ID")]
    sweep: Option<String>,
}

#[derive(clap::Args)]
pub struct SaveArgs {
    /// A run folder, or a folder with runs below it
    dir: PathBuf,
    #[command(flatten)]
    cluster: ClusterArg,
}

pub fn runs(args: &Args) -> Outcome {
    let remote = args.cluster.open()?;
    match &args.command {
        Command::List(args) => list(&remote, args),
        Command::Show { run, json } => {
            let mut record = remote.call(&FindRun { key: run.clone() })?;
            if record.result.is_some() {
                record = remote.call(&VerifyRun { run: record.key })?;
            }
            print_warnings(record.warning().as_slice());
            if *json { print_json(&record) } else { print_line(describe(&record)) }
        }
        Command::Fetch { which, out } => {
            let (records, is_whole) = which.records(&remote)?;
            let sweep = which.sweep.clone().map(|id| remote.call(&FindSweep { id })).transpose()?;
            let fetched = fetch(&remote, &records, sweep.as_ref(), out)?;
            Ok(if is_whole { fetched } else { Exit::Incomplete })
        }
        Command::Delete(which) => delete(&remote, which),
    }
}

pub fn save(args: &SaveArgs) -> Outcome {
    let (remote, mut exit) = (args.cluster.open()?, Exit::Done);
    for line in left_out(&args.dir) {
        eprint_line(line);
        exit = Exit::Incomplete;
    }
    for run in find_runs(&args.dir)? {
        if run.summary.can_resume() {
            eprint_line(format_args!(
                "{} was interrupted, so there is nothing to save",
                run.dir.display()
            ));
            exit = Exit::Incomplete;
            continue;
        }
        let record = remote.wait(remote.client.save(&run, &remote.owner))?;
        if !summary(&record).is_some_and(|summary| summary.saved) {
            exit = Exit::Incomplete;
        }
        print_line(format_args!(
            "{}: run {}, {}",
            run.dir.display(),
            record.key.short(),
            copies(&record)
        ))?;
    }
    Ok(exit)
}

impl Which {
    /// The runs that the cluster has, and whether those are all. It says which are not there.
    fn records(&self, remote: &Remote) -> Result<(Vec<RunRecord>, bool), Failure> {
        let Some(id) = self.sweep.clone() else {
            let mut records = Vec::new();
            let impatient = remote.client.with_retry_timeout(std::time::Duration::ZERO);
            let is_up = || remote.wait(impatient.call(&GetStatus {})).is_ok();
            for key in &self.runs {
                match remote.call(&FindRun { key: key.clone() }) {
                    Err(error) if error.kind == Kind::NotFound => eprint_line(error),
                    // While a server is away, the others cannot tell that a run does not exist.
                    Err(error) if error.kind == Kind::Unavailable && is_up() => {
                        eprint_line(format_args!("cannot find run `{key}`: {error}"))
                    }
                    found => records.push(found?),
                }
            }
            let is_whole = records.len() == self.runs.len();
            return Ok((records, is_whole));
        };
        let sweep = remote.call(&FindSweep { id })?;
        let query = ListRuns { sweep: Some(sweep.id), limit: usize::MAX, ..ListRuns::default() };
        let records = remote.wait(remote.client.list(query))?.runs;
        let (found, wanted) = (records.len(), sweep.runs);
        if found < wanted {
            eprint_line(format_args!(
                "the cluster has {found} of the sweep's {}; the rest were deleted",
                counted(wanted as u64, "run")
            ));
        }
        Ok((records, found >= wanted))
    }
}

fn find_sweep(remote: &Remote, id: &Option<String>) -> Result<Option<Hash>, Failure> {
    id.clone().map(|id| Ok(remote.call(&FindSweep { id })?.id)).transpose()
}

fn list(remote: &Remote, args: &ListArgs) -> Outcome {
    let page = remote.wait(remote.client.list(ListRuns {
        limit: args.limit,
        after: args.after.clone(),
        sweep: find_sweep(remote, &args.sweep)?,
        state: args.state,
        search: args.words.join(" "),
    }))?;
    page.warnings.iter().for_each(|warning| eprint_line(format_args!("warning: {warning}")));
    if args.json {
        return print_json(&page);
    }
    let rows = page.runs.iter().map(|run| {
        let saved = summary(run).map_or("", |summary| if summary.saved { "yes" } else { "no" });
        let (id, submitted) = (run.key.short(), local_time(run.submitted));
        let cells: [&dyn ToString; 8] = [
            &id,
            &run.title(),
            &run.scheme,
            &run.seed,
            &run.state,
            &saved,
            &run.askers(),
            &submitted,
        ];
        cells.map(ToString::to_string)
    });
    print_line(table(
        ["run", "name", "scheme", "seed", "state", "saved", "owner", "submitted"],
        rows,
    ))?;
    page.next
        .map_or(Ok(Exit::Done), |next| print_line(format_args!("\nFor more, add --after {next}")))
}

fn delete(remote: &Remote, which: &Which) -> Outcome {
    let Deleted { count, kept, is_sweep_kept } = match find_sweep(remote, &which.sweep)? {
        Some(sweep) => remote.wait(remote.client.delete_sweep(sweep))?,
        None => remote.wait(remote.client.delete_runs(&which.runs))?,
    };
    for run in kept.iter().map(|run| run.short()) {
        eprint_line(format_args!(
            "run {run} is kept, since it has just been saved or asked for again"
        ));
    }
    if is_sweep_kept {
        eprint_line("the sweep stays listed, since it has runs again");
    }
    print_line(format_args!("Deleted {count} runs."))?;
    Ok(if kept.is_empty() && !is_sweep_kept { Exit::Done } else { Exit::Incomplete })
}

fn summary(record: &RunRecord) -> Option<&Summary> {
    record.result.as_ref().map(|result| &result.measured.summary)
}

fn copies(record: &RunRecord) -> String {
    match summary(record) {
        Some(summary) if summary.saved => format!("saved on {} machines", summary.copies),
        Some(_) => "not saved: the servers that have it are all one machine".into(),
        None => "no result".into(),
    }
}

fn describe(run: &RunRecord) -> String {
    let RunRecord { key, scheme, seed, state, .. } = run;
    let owner = run.askers();
    let reason = run.reason.as_ref().map(|reason| format!(" ({reason})")).unwrap_or_default();
    let (title, submitted, copies) = (run.title(), local_time(run.submitted), copies(run));
    let mut parts = vec![format!(
        "run {key}\n{title}, {scheme}, seed {seed}, from {owner} at {submitted}\n{state}{reason}; {copies}"
    )];
    if !run.attempts.is_empty() {
        parts.push(table(["worker", "started", "outcome"], run.attempts.iter().map(attempt_row)));
    }
    if let Some(result) = &run.result {
        let figures = result.measured.observed_metrics().into_iter().flat_map(|it| it.iter());
        let rows = figures.map(|(key, figure)| {
            let remark = result.measured.sources.get(key).map(|source| source.remark(key.metric));
            [key.to_string(), show(key.metric.unit(), figure) + &remark.unwrap_or_default()]
        });
        parts.push(table(["metric", "figure"], rows));
        parts
            .extend(result.measured.summary.digest.iter().map(|digest| format!("digest {digest}")));
    }
    parts.join("\n\n")
}

fn attempt_row(attempt: &Attempt) -> [String; 3] {
    [attempt.worker.clone(), local_time(attempt.started), attempt.outcome()]
}

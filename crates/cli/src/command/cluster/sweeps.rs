//! `fabric-bench sweeps`: the sweeps that a cluster has, from whoever submitted them.

use std::path::{Path, PathBuf};

use clap::Subcommand;
use fabric_cluster::Remote;
use fabric_cluster::api::{CancelSweep, FindSweep, Follow, ListSweeps, SweepStatus};
use fabric_study::stored::StudyKind;
use fabric_study::sweep::Table;
use fabric_study::{BatchControl, RunCounts};

use super::{ClusterArg, local_time, print_json, table};
use crate::exit::{Exit, Failure, Outcome, print_line};
use crate::progress::BatchBar;
use crate::signals::stop_on_signals;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    cluster: ClusterArg,
}

#[derive(Subcommand)]
enum Command {
    /// List the sweeps that are under way, and then the newest
    List {
        /// The most to list
        #[arg(long, value_name = "N", default_value_t = 40)]
        limit: usize,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Follow a sweep to its end, and print its table
    Attach {
        /// The sweep's id, or the start of it
        sweep: String,
        /// Also write the table and its page to this folder
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
    /// Stop a sweep. Its results so far are kept
    Cancel {
        /// The sweep's id, or the start of it
        sweep: String,
    },
}

pub fn sweeps(args: &Args) -> Outcome {
    let remote = args.cluster.open()?;
    match &args.command {
        &Command::List { limit, json } => {
            let sweeps = remote.call(&ListSweeps { limit })?;
            let header = ["sweep", "name", "runs", "state", "owner", "submitted"];
            if json {
                print_json(&sweeps)
            } else {
                print_line(table(header, sweeps.iter().map(row)))
            }
        }
        Command::Attach { sweep, out } => {
            attach(&remote, &args.cluster.path()?, sweep, out.as_deref())
        }
        Command::Cancel { sweep } => {
            let sweep = remote.call(&FindSweep { id: sweep.clone() })?.id;
            remote.call(&CancelSweep { sweep })?;
            let has_ended = |it: SweepStatus| !it.sweep.is_cancelled && it.queued + it.running == 0;
            if remote.call(&Follow { sweep, since: 0 }).is_ok_and(|it| has_ended(it.status)) {
                return print_line(format_args!("Sweep {} has ended already.", sweep.short()));
            }
            print_line(format_args!("Cancelled sweep {}.", sweep.short()))
        }
    }
}

fn attach(remote: &Remote, cluster: &Path, id: &str, out: Option<&Path>) -> Outcome {
    let sweep = remote.call(&FindSweep { id: id.to_owned() })?;
    let (bar, should_stop) = (BatchBar::new(), &stop_on_signals().map_err(Failure::incomplete)?);
    let control = BatchControl { on_progress: &|progress| bar.show(progress), should_stop };
    let (outline, outcomes) = remote.attach(&sweep, &control)?;
    drop(bar);
    let table = Table { manifest: &outline, outcomes: &outcomes };
    let progress = RunCounts::of(&outcomes);
    let text = format!("{}{}\n\n{progress}.", table.text(&[]), table.ecn_text());
    if let Some(out) = out {
        fabric_durable::create_dir_all(out).map_err(|error| Failure::cannot_write(out, &error))?;
        table.replace(out)?;
        StudyKind::Sweep.keep_printed(out, &text, Some(cluster))?;
    }
    print_line(text)?;
    Ok(if progress.done == progress.total { Exit::Done } else { Exit::Incomplete })
}

fn row(SweepStatus { sweep, queued, running, .. }: &SweepStatus) -> [String; 6] {
    let state = match queued + running {
        0 if sweep.is_cancelled => "cancelled".into(),
        0 => "ended".into(),
        _ => format!("{running} running, {queued} queued"),
    };
    let (name, owner) = (sweep.name.clone(), sweep.owner.clone());
    [sweep.id.short(), name, sweep.runs.to_string(), state, owner, local_time(sweep.submitted)]
}

//! `fabric-bench cluster status`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use fabric_cluster::api::ClusterStatus;
use fabric_cluster::local::Folder;
use fabric_cluster::slurm::Task;
use fabric_measure::phrases::counted;
use indicatif::DecimalBytes;

use super::{ClusterArg, USUAL_DIR, print_json, table};
use crate::exit::{Outcome, print_line};

/// More workers than this are only counted.
const MAX_WORKERS_SHOWN: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    /// A local cluster's folder (default: cluster, unless --cluster or its variable names one)
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArg,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn status(args: &Args) -> Outcome {
    let status = match (&args.dir, args.cluster.path()) {
        (None, Ok(_)) => {
            let remote = args.cluster.open()?;
            remote.wait(remote.client.status())?
        }
        (dir, _) => Folder::new(dir.as_deref().unwrap_or(USUAL_DIR.as_ref()))?.status()?,
    };
    if args.json { print_json(&status) } else { print_line(text(&status)) }
}

fn text(status: &ClusterStatus) -> String {
    let ClusterStatus { servers, workers, queued, running, .. } = status;
    let rows = servers.iter().map(|server| {
        let role = match server.url.is_empty() {
            true => "not answering",
            false if server.is_leader => "up, leads etcd",
            false => "up",
        };
        let (room, repaired) = (DecimalBytes(server.room_bytes), server.repaired);
        let cells: [&dyn ToString; 6] =
            [&server.name, &server.pid, &server.url, &role, &room, &repaired];
        cells.map(ToString::to_string)
    });
    let mut parts = vec![table(["server", "pid", "address", "state", "room", "repaired"], rows)];
    if (1..=MAX_WORKERS_SHOWN).contains(&workers.len()) {
        let rows = workers.iter().map(|it| {
            [
                it.name.clone(),
                it.pid.to_string(),
                it.threads.to_string(),
                DecimalBytes(it.memory_bytes).to_string(),
            ]
        });
        parts.push(table(["worker", "pid", "threads", "memory"], rows));
    }
    let count = counted(workers.len() as u64, "worker");
    let cores = counted(workers.iter().map(|it| it.threads as u64).sum(), "core");
    parts.push(format!("{count} with {cores}; {running} running, {queued} queued."));
    parts.extend(slurm(&status.slurm));
    parts.extend(status.warnings.iter().map(|warning| format!("warning: {warning}")));
    parts.join("\n\n")
}

/// Counts tasks by state, if there are any, and says why the first that waits does so.
pub fn slurm(tasks: &[Task]) -> Option<String> {
    let mut counts = BTreeMap::<_, usize>::new();
    tasks.iter().for_each(|task| *counts.entry(task.state.to_lowercase()).or_default() += 1);
    let counts: Vec<_> = counts.iter().map(|(state, count)| format!("{count} {state}")).collect();
    let restarts: u32 = tasks.iter().map(|task| task.restarts).sum();
    let waiting = tasks.iter().find(|task| task.state == "PENDING");
    let why = waiting.map(|it| format!(" Task {}_{} waits {}.", it.job, it.index, it.place));
    let line =
        format!("Slurm: {}; {restarts} restarts.{}", counts.join(", "), why.unwrap_or_default());
    (!tasks.is_empty()).then_some(line)
}

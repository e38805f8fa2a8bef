//! Workers as a Slurm job array. Its tasks are found by their job's name, so there is no
//! list of job ids to go stale.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use fabric_durable::{AtomicFile, OutputError, Outputs};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use crate::error::{At, Kind, Result};
use crate::process::local;
use crate::setup::cluster_file;
use crate::{ClusterFile, Hash};

const FOLDER: &str = "slurm";
const JOB_PREFIX: &str = "fabric-";
const SCRIPT_NAME: &str = "worker.sh";
/// Lists the Slurm clusters that may have tasks.
const CLUSTERS: &str = ".clusters";
const SCRIPT: &str = include_str!("worker.sh");
/// Slurm kills a task that is still there 30 s after it was cancelled.
const TIME_TO_END: Duration = Duration::from_secs(45);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The state of a task that Slurm is ending. Only that of one that is to come back is then pending.
const ENDING: &str = "COMPLETING";

/// The workers that a cluster's folder has in Slurm.
pub(crate) struct Array {
    /// Holds the script, the program and the logs. The nodes must be able to see it.
    dir: PathBuf,
    cluster_file: PathBuf,
    job_name: String,
}

/// One worker's place in Slurm's queue.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Task {
    /// Its array's job id.
    pub job: u64,
    /// Its index in that array, from 1.
    pub index: usize,
    /// Slurm's word, such as `PENDING` or `RUNNING`.
    pub state: String,
    /// Its node, or in brackets why it waits.
    pub place: String,
    /// How often Slurm has requeued it.
    pub restarts: u32,
}

impl Array {
    pub fn of(folder: &Path) -> Result<Self> {
        let cluster_file = cluster_file(folder);
        let cluster = Hash::of(ClusterFile::read(&cluster_file)?.token.as_bytes()).short();
        let job_name = format!("{JOB_PREFIX}{cluster}");
        Ok(Self { dir: folder.join(FOLDER), cluster_file, job_name })
    }

    /// Refuses a cluster's `folder` in which the script would replace a user's own.
    pub fn check_folder(folder: &Path) -> Result<()> {
        outputs(&folder.join(FOLDER)).check(&[SCRIPT_NAME]).map_err(of_output)
    }

    /// Submits those of the tasks from 1 to `workers` that are not in the queue.
    pub fn fill(
        &self,
        workers: usize,
        threads: usize,
        are_machines: bool,
        flags: &[String],
    ) -> Result<()> {
        let present: Vec<_> = self.tasks()?.iter().map(|task| task.index).collect();
        let missing: Vec<_> = (1..=workers).filter(|index| !present.contains(index)).collect();
        if missing.is_empty() {
            return Ok(());
        }
        let range = |run: &[usize]| format!("{}-{}", run[0], run[run.len() - 1]);
        let ranges: Vec<_> = missing.chunk_by(|a, b| a + 1 == *b).map(range).collect();
        let chosen = chosen_clusters(flags, |name| std::env::var(name).ok())?;
        let program = self.install()?;
        self.remember_clusters(&chosen)?;
        let mut sbatch = Command::new("sbatch");
        sbatch.args(["--nodes=1", "--ntasks=1", "--output=%a.log", "--open-mode=append"]);
        // The last flag wins, and the user's must not undo those that this depends on.
        sbatch.args(["--signal=B:USR1@60", &format!("--cpus-per-task={threads}")]).args(flags);
        sbatch.args(["--requeue", "--job-name", &self.job_name, "--array", &ranges.join(",")]);
        sbatch.arg("--chdir").args([&self.dir, &self.script(), &program, &self.cluster_file]);
        call(sbatch.args(are_machines.then_some("--machine"))).map(drop)
    }

    /// In order of index. A folder that has submitted none needs no Slurm to say so.
    pub fn tasks(&self) -> Result<Vec<Task>> {
        let each = self.clusters().into_iter().map(|cluster| self.tasks_in(&cluster));
        let mut tasks = each.collect::<Result<Vec<_>>>()?.concat();
        tasks.sort_by_key(|task| task.index);
        // The local cluster may also have been chosen by its name.
        tasks.dedup_by_key(|task| (task.job, task.index));
        Ok(tasks)
    }

    fn tasks_in(&self, cluster: &str) -> Result<Vec<Task>> {
        let Ok(script) = self.script().metadata() else { return Ok(Vec::new()) };
        let users = [script.uid(), self.dir.metadata().at(&self.dir)?.uid(), geteuid().as_raw()];
        let mut squeue = command_for("squeue", cluster);
        squeue.args(["--noheader", "--all", "--array", "--user"]);
        squeue.arg(users.map(|it| it.to_string()).join(","));
        squeue.arg("--Format=ArrayJobID:|,ArrayTaskID:|,State:|,RestartCnt:|,ReasonList:|,Name:|");
        let unclear = |line| Kind::Local.because(format!("squeue said `{line}`"));
        let listed = call(&mut squeue)?;
        let own = listed.lines().filter(|line| self.is_own(line));
        own.map(|line| Task::parse(line).ok_or_else(|| unclear(line))).collect()
    }

    /// The Slurm clusters to which this folder has submitted. An empty name stands for the local one.
    fn clusters(&self) -> BTreeSet<String> {
        let names = fs::read_to_string(self.dir.join(CLUSTERS)).unwrap_or_default();
        names.split(',').map(str::to_owned).collect()
    }

    fn remember_clusters(&self, chosen: &str) -> Result<()> {
        let (path, mut all) = (self.dir.join(CLUSTERS), self.clusters());
        all.extend(chosen.split(',').map(str::to_owned));
        fabric_durable::write(&path, Vec::from_iter(all).join(",").as_bytes()).at(&path)
    }

    /// Whether a `line` of squeue's is about one of this array's tasks. A job's name comes from the token
    /// at the time, so the folder has an empty file for each name that it has used.
    fn is_own(&self, line: &str) -> bool {
        let name = line.split('|').nth(5).unwrap_or_default().trim();
        name == self.job_name || name.starts_with(JOB_PREFIX) && self.note_of_job(name).is_file()
    }

    /// It is named after the folder's inode too, which a renamed folder keeps and a copy does not.
    fn note_of_job(&self, name: &str) -> PathBuf {
        let inode = self.dir.metadata().map_or(0, |it| it.ino());
        self.dir.join(format!(".{name}-{inode}"))
    }

    /// Cancels every task, waits for them to end, and counts them.
    pub fn cancel(&self) -> Result<usize> {
        let count = self.clusters().iter().map(|it| self.cancel_in(it)).sum::<Result<_>>()?;
        // Slurm may hide another user's tasks, and that user must still find them.
        if self.script().metadata().is_ok_and(|it| it.uid() == geteuid().as_raw()) {
            _ = outputs(&self.dir).remove(&[SCRIPT_NAME]);
            _ = fs::remove_file(self.dir.join(CLUSTERS));
        }
        Ok(count)
    }

    fn cancel_in(&self, cluster: &str) -> Result<usize> {
        let (mut tasks, began) = (self.tasks_in(cluster)?, Instant::now());
        let count = tasks.len();
        while !tasks.is_empty() {
            // More than once, in case one has requeued itself at the same moment.
            if tasks.iter().any(|task| task.state != ENDING) || began.elapsed() < POLL_INTERVAL {
                let mut jobs: Vec<_> = tasks.iter().map(|task| task.job.to_string()).collect();
                jobs.dedup();
                call(command_for("scancel", cluster).arg("--quiet").args(jobs))?;
            }
            if began.elapsed() > TIME_TO_END {
                let (left, name) = (tasks.len(), &self.job_name);
                return Err(
                    Kind::Local.because(format!("Slurm has yet to end {left} tasks of {name}"))
                );
            }
            std::thread::sleep(POLL_INTERVAL);
            tasks = self.tasks_in(cluster)?;
        }
        Ok(count)
    }

    /// Writes the script, and keeps this program where the nodes can find it after an upgrade too.
    fn install(&self) -> Result<PathBuf> {
        let own = fabric_engine::program::path().map_err(local)?;
        let name = format!("fabric-bench-{}", Hash::of_file(&own).at(&own)?.short());
        let program = self.dir.join(name);
        outputs(&self.dir).write(&[(SCRIPT_NAME, SCRIPT)]).map_err(of_output)?;
        let note = self.note_of_job(&self.job_name);
        fabric_durable::write(&note, &[]).at(&note)?;
        if !program.exists() {
            let staged = AtomicFile::replacing(&program).at(&program)?;
            fs::copy(own, staged.staged_path()).at(&program)?;
            staged.commit().at(&program)?;
        }
        Ok(program)
    }

    fn script(&self) -> PathBuf {
        self.dir.join(SCRIPT_NAME)
    }
}

/// Every release's script begins with the same two lines, and some releases wrote no receipt.
fn outputs(dir: &Path) -> Outputs {
    Outputs::new(dir, "cluster up").recognising(|it| it.lines().take(2).eq(SCRIPT.lines().take(2)))
}

fn of_output(error: OutputError) -> crate::error::Error {
    match error {
        OutputError::Refused(..) => Kind::Invalid.because(error),
        OutputError::Failed(..) => Kind::Local.because(error),
    }
}

impl Task {
    fn parse(line: &str) -> Option<Self> {
        let mut fields = line.split('|').map(str::trim);
        Some(Self {
            job: fields.next()?.parse().ok()?,
            index: fields.next()?.parse().ok()?,
            state: fields.next()?.to_owned(),
            restarts: fields.next()?.parse().ok()?,
            place: fields.next()?.to_owned(),
        })
    }

    /// What `worker.sh` calls its worker this time, if it is running.
    pub(crate) fn worker(&self) -> Option<String> {
        let Self { job, index, restarts, .. } = self;
        (self.state == "RUNNING").then(|| format!("slurm-{job}_{index}.{restarts}"))
    }
}

/// The Slurm clusters among which `sbatch` will choose, by its `flags` and its environment.
fn chosen_clusters(flags: &[String], variable: impl Fn(&str) -> Option<String>) -> Result<String> {
    let given = flags.iter().enumerate().rev().find_map(|(at, flag)| {
        let rest = ["--clusters", "--cluster", "-M"].iter().find_map(|it| flag.strip_prefix(it))?;
        match rest.strip_prefix('=') {
            _ if rest.is_empty() => flags.get(at + 1).cloned(),
            None => flag.starts_with("-M").then(|| rest.to_owned()),
            Some(names) => Some(names.to_owned()),
        }
    });
    let names = given.or(variable("SBATCH_CLUSTERS")).or(variable("SLURM_CLUSTERS"));
    match names.unwrap_or_default() {
        names if names == "all" => Err(Kind::Invalid.because(
            "with --clusters=all the workers could not be found again; name the Slurm clusters",
        )),
        names => Ok(names),
    }
}

/// One of Slurm's commands, for a `cluster` or for the local one.
fn command_for(name: &str, cluster: &str) -> Command {
    let mut command = Command::new(name);
    command.args((!cluster.is_empty()).then(|| format!("--clusters={cluster}")));
    command
}

/// What one of Slurm's commands printed.
fn call(command: &mut Command) -> Result<String> {
    let name = command.get_program().to_string_lossy().into_owned();
    // These would hide some of the cluster's tasks, or keep them from being cancelled.
    for (variable, _) in std::env::vars_os() {
        if ["SQUEUE_", "SCANCEL_"].iter().any(|it| variable.to_string_lossy().starts_with(it)) {
            command.env_remove(variable);
        }
    }
    let output = command.output().map_err(|error| match error.kind() {
        ErrorKind::NotFound => Kind::Invalid
            .because(format!("there is no {name}; use a machine that can submit to Slurm")),
        _ => Kind::Local.because(format!("cannot start {name}: {error}")),
    })?;
    if !output.status.success() {
        return Err(Kind::Local.because(String::from_utf8_lossy(&output.stderr).trim()));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slurm_clusters_that_were_chosen_are_remembered() {
        let dir = tempfile::tempdir().unwrap();
        let (cluster_file, job_name) = Default::default();
        let array = Array { dir: dir.path().to_owned(), cluster_file, job_name };
        let chosen = |flags: &str| {
            let flags = Vec::from_iter(flags.split(' ').map(str::to_owned));
            chosen_clusters(&flags, |name| (name == "SLURM_CLUSTERS").then(|| "e".into()))
        };
        for flags in ["--clusters=a,b", "-M x -Mc", "--clusters d", "--cluster-constraint=x"] {
            array.remember_clusters(&chosen(flags).unwrap()).unwrap();
        }
        assert_eq!(Vec::from_iter(array.clusters()), ["", "a", "b", "c", "d", "e"]);
        assert!(chosen("--clusters=all").is_err());
    }

    #[test]
    fn a_users_own_script_is_not_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let (cluster_file, job_name) = Default::default();
        let array = Array { dir: dir.path().to_owned(), cluster_file, job_name };
        fs::write(array.script(), "mine").unwrap();
        assert_eq!(array.install().unwrap_err().kind, Kind::Invalid);
        assert_eq!(fs::read(array.script()).unwrap(), b"mine");
    }

    #[test]
    fn another_program_of_the_same_build_is_not_taken_for_this_one() {
        let dir = tempfile::tempdir().unwrap();
        let (cluster_file, job_name) = (PathBuf::new(), "fabric-new".into());
        let array = Array { dir: dir.path().to_owned(), cluster_file, job_name };
        let earlier = format!("fabric-bench-{}", Hash::of(fabric_study::BUILD.as_bytes()).short());
        fs::write(dir.path().join(earlier), "another protocol").unwrap();
        let paths = [array.install().unwrap(), std::env::current_exe().unwrap()];
        let [installed, own] = paths.map(|it| Hash::of_file(&it).unwrap());
        assert_eq!(installed, own);
    }

    #[test]
    fn an_earlier_releases_script_may_be_replaced() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join(FOLDER)).unwrap();
        let earlier = "#!/bin/sh\n# One task of the job array: a fabric-bench worker. \
                       The arguments are the program, the cluster's\nexit $status\n";
        fs::write(dir.path().join(FOLDER).join(SCRIPT_NAME), earlier).unwrap();
        Array::check_folder(dir.path()).unwrap();
    }

    #[test]
    fn a_folders_tasks_are_found_whatever_their_token_was_and_no_others() {
        let dir = tempfile::tempdir().unwrap();
        let (cluster_file, job_name) = (PathBuf::new(), "fabric-new".into());
        let array = Array { dir: dir.path().to_owned(), cluster_file, job_name };
        fs::write(array.note_of_job("fabric-old"), "").unwrap();
        let is_own = |name| array.is_own(&format!("7|1|RUNNING|0|n1|{name}|"));
        assert!(is_own("fabric-old") && is_own("fabric-new"));
        assert!(!is_own("fabric-other") && !is_own("analysis"));
    }

    #[test]
    fn a_renamed_folder_keeps_its_tasks_and_a_copy_has_none() {
        let dir = tempfile::tempdir().unwrap();
        let [first, copy, renamed] = ["first", "copy", "renamed"].map(|name| {
            let dir = dir.path().join(name);
            fs::create_dir(&dir).unwrap();
            Array { dir, cluster_file: PathBuf::new(), job_name: format!("fabric-{name}") }
        });
        let note = first.note_of_job(&first.job_name);
        fs::write(&note, "").unwrap();
        fs::copy(&note, copy.dir.join(note.file_name().unwrap())).unwrap();
        fs::rename(&first.dir, &renamed.dir).unwrap();
        let task = "7|1|RUNNING|0|n1|fabric-first|";
        assert!(renamed.is_own(task) && !copy.is_own(task));
    }
}

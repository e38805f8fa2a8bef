//! The processes that do a worker's runs.
//!
//! Starting a process costs more than a small run does. So one whose run was short stays for the next run of
//! the same sweep. See `journal/340-many-short-runs.md`.

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::{fs, io};

use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use super::task::{Instruction, Report, identity};
use crate::Hash;
use crate::error::{At, Result};
use crate::process::own_command;

/// The allocator's usual settings are a fifth faster, but its huge pages keep much that has been freed.
const FRUGAL_ALLOCATOR: (&str, &str) =
    ("_RJEM_MALLOC_CONF", "thp:default,bin_shards:1-14336:1,dirty_decay_ms:0");

/// A process that has been given a task. It is killed when this is dropped.
pub(super) struct TaskProcess {
    pub child: Child,
    pub pid: u32,
    pub reports: Lines<BufReader<ChildStdout>>,
    /// The file of its standard error.
    pub log: PathBuf,
    is_of_this_build: bool,
    /// The process ends when this closes, even if the worker is killed.
    instructions: ChildStdin,
    /// The folder of its first task, which also holds its log and its temporary files.
    _home: Arc<TempDir>,
}

/// What the tasks of one process have in common.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct TaskKind {
    pub sweep: Hash,
    pub threads: usize,
    /// How often the list of servers had changed when it began. An idle process hears of no later change.
    pub servers: u32,
    /// Whether it gives the system back at once what it frees.
    pub is_frugal: bool,
}

/// The processes that wait for another task.
#[derive(Default)]
pub(super) struct IdleProcesses(Vec<(TaskKind, TaskProcess)>);

impl TaskProcess {
    /// Gives the task in `dir` to the `idle` process, or to a new one if there is none or it has ended.
    pub async fn with_task(dir: &Arc<TempDir>, kind: TaskKind, idle: Option<Self>) -> Result<Self> {
        let name = dir.path().file_name().expect("a temporary folder has a name");
        if let Some(mut process) = idle
            && process.tell(&Instruction::Next(name.display().to_string())).await.is_ok()
        {
            return Ok(process);
        }
        let (path, log) = (dir.path(), dir.path().join("stderr"));
        let mut command = Command::from(own_command("attempt"));
        command.arg(path).env("TMPDIR", path).kill_on_drop(true);
        command.envs(kind.is_frugal.then_some(FRUGAL_ALLOCATOR));
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.stderr(fs::File::create(&log).at(&log)?).spawn().at(path)?;
        Ok(Self {
            pid: child.id().expect("it has just begun"),
            reports: BufReader::new(child.stdout.take().expect("it is piped")).lines(),
            instructions: child.stdin.take().expect("it is piped"),
            is_of_this_build: fabric_engine::program::script().is_none(),
            child,
            log,
            _home: dir.clone(),
        })
    }

    /// Whether it is known to be of the worker's build, after this `report`. The Python package's command is a script
    /// that loads whatever release is installed now.
    pub fn is_of_this_build(&mut self, report: Option<&Report>) -> bool {
        self.is_of_this_build |= matches!(report, Some(Report::Began(its)) if *its == identity());
        self.is_of_this_build
    }

    pub async fn tell(&mut self, instruction: &Instruction) -> io::Result<()> {
        let line = serde_json::to_string(instruction)? + "\n";
        self.instructions.write_all(line.as_bytes()).await
    }
}

impl IdleProcesses {
    pub fn add(&mut self, kind: TaskKind, process: TaskProcess) {
        self.0.push((kind, process));
    }

    /// Takes a process of this `kind`. Those of other kinds are ended, since nothing counts their memory, and so
    /// are those whose folders a cleaner has removed.
    pub fn take(&mut self, kind: TaskKind) -> Option<TaskProcess> {
        self.0.retain(|(other, process)| *other == kind && process.log.exists());
        self.0.pop().map(|(_, process)| process)
    }

    pub fn end_all(&mut self) {
        self.0.clear();
    }
}

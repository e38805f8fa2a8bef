//! The executor that runs each partition in a subprocess, down to one for every switch and NIC.
//!
//! The user's own process is the *launcher*, which runs the coordinator and no node. The
//! subprocesses form a spanning `tree`. The launcher sends each command to the root, and gets back
//! one reply for the whole tree, which includes the time of the next event. Packets go directly
//! from one subprocess to another, and `sync_mode` chooses how the subprocesses synchronise.

mod affinity;
mod as_threads;
#[cfg(target_os = "linux")]
mod aslr;
mod channel;
mod folder;
mod protocol;
mod silence;
mod sockets;
mod subprocess;
mod sync_mode;
mod tree;

use std::ffi::OsString;
use std::fs;
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_model::Experiment;
use fabric_model::packet::Arrival;
use fabric_model::units::Time;

pub use as_threads::run_subprocesses_as_threads;
pub use folder::is_left_by_subprocesses;
pub use subprocess::serve_as_subprocess;

use crate::barrier_report::BarrierReport;
use crate::error::Error;
use crate::executor::{Executor, count_with_noun};
use crate::initial_state::{InitialState, Snapshot};
use crate::partitioning::Partitioning;
use crate::wire::ensure;
use affinity::RackAffinity;
use channel::Channel;
use protocol::{ASSIGNMENT_FILE, Assignment, Command, PLAN_FILE, Plan, Reply, write_file};
use silence::Silence;
use sync_mode::SyncModeSelector;

/// Subprocesses send heartbeats while they make progress. If one of them stops or spins, the others
/// soon wait for it, so this long with neither a reply nor a heartbeat means that one is lost.
const MAX_SILENT_SECONDS: u32 = 30;

/// Once the run has been cancelled, a silence of this length is enough.
const MAX_SILENT_SECONDS_WHEN_STOPPING: u32 = 4;

/// How long to wait for a subprocess to exit after it has closed its sockets.
const EXIT_TIMEOUT_MILLIS: u32 = 2_000;

/// The [`Executor`] in the launcher. It starts the subprocesses and sends them commands. Dropping
/// it kills them.
pub(crate) struct ProcessExecutor<'a> {
    experiment: &'a Experiment,
    /// The channel to the subprocess at the root of the tree.
    root: Channel,
    /// The other end of every subprocess's standard output, to which it sends its heartbeats.
    heartbeats: Option<UnixStream>,
    sync_mode: SyncModeSelector,
    /// Each subprocess, with the number of its partition.
    subprocesses: Vec<(usize, Child)>,
    dir: PathBuf,
    should_stop: &'a AtomicBool,
}

impl<'a> ProcessExecutor<'a> {
    /// Starts `program` once for each partition, with the folders `dir/0`, `dir/1` and so on.
    pub fn launch(
        experiment: &'a Experiment,
        partitioning: &Partitioning,
        states: Vec<InitialState>,
        program: &[OsString],
        dir: &Path,
        should_stop: &'a AtomicBool,
    ) -> Result<Self, Error> {
        let launch = || {
            let (near_end, far_end) = UnixStream::pair()?;
            near_end.set_read_timeout(Some(std::time::Duration::from_secs(
                MAX_SILENT_SECONDS.into(),
            )))?;
            let plan = Plan::new(&experiment.fabric, partitioning);
            let mut executor = Self {
                experiment,
                root: Channel::new(near_end.try_clone()?, near_end),
                heartbeats: None,
                sync_mode: SyncModeSelector::new(&plan),
                subprocesses: Vec::new(),
                dir: dir.to_owned(),
                should_stop,
            };
            executor.start_subprocesses(&plan, states, program, far_end).map(|()| executor)
        };
        launch().map_err(|error| {
            let partitions = partitioning.partitions();
            Error::ProcessLost(format!(
                "could not start {partitions} processes: {error}; ask for fewer"
            ))
        })
    }

    fn start_subprocesses(
        &mut self,
        plan: &Plan<'_>,
        states: Vec<InitialState>,
        program: &[OsString],
        to_launcher: UnixStream,
    ) -> io::Result<()> {
        if is_left_by_subprocesses(&self.dir) {
            fs::remove_dir_all(&self.dir)?;
        } else if self.dir.symlink_metadata().is_ok() {
            fabric_durable::set_aside(&self.dir)?;
        }
        // The sockets are inside this folder, and only this user may connect to them.
        fs::DirBuilder::new().mode(0o700).create(&self.dir)?;
        write_file(&self.dir.join(PLAN_FILE), plan)?;

        #[cfg(target_os = "linux")]
        let _aslr_disabled = aslr::AslrDisabled::begin();
        let affinity = RackAffinity::plan(&plan.fabric.topology, plan.partitioning.partitions());
        let mut root_input = Some(Stdio::from(OwnedFd::from(to_launcher)));
        let (heartbeats, output) = UnixStream::pair()?;
        heartbeats.set_nonblocking(true)?;
        self.heartbeats = Some(heartbeats);
        let mut states = plan.partitioning.split(states);
        for &partition in &plan.tree.top_down {
            let folder = self.dir.join(partition.to_string());
            fs::create_dir(&folder)?;
            let assignment =
                Assignment { partition, states: std::mem::take(&mut states[partition]) };
            write_file(&folder.join(ASSIGNMENT_FILE), &assignment)?;
            let subprocess = std::process::Command::new(&program[0])
                .args(&program[1..])
                .arg(&folder)
                .stdin(root_input.take().unwrap_or_else(Stdio::null))
                .stdout(OwnedFd::from(output.try_clone()?))
                .stderr(fs::File::create(folder.join("log"))?)
                // In a process group of its own, a subprocess does not get Ctrl-C. Only the
                // launcher does, and it ends the run cleanly.
                .process_group(0)
                .spawn()?;
            if let Some(affinity) = &affinity {
                affinity.assign(assignment.states[0].0, &subprocess);
            }
            let pid = subprocess.id();
            self.subprocesses.push((partition, subprocess));
            fs::write(folder.join("pid"), format!("{pid}\n"))?;
            let nodes: String = assignment.states.iter().map(|(id, _)| format!("{id}\n")).collect();
            fs::write(folder.join("nodes"), nodes)?;
        }
        Ok(())
    }

    /// Sends `command` to the tree and returns the reply. On failure, names the subprocess that was
    /// killed, if one was.
    fn request(&mut self, command: Command) -> Result<BarrierReport, Error> {
        self.try_request(command).map_err(|error| {
            let logs =
                format!("a process failed ({error}); see the logs in {}", self.dir.display());
            let is_silent = error.kind() == io::ErrorKind::TimedOut;
            let killed = if is_silent { None } else { self.find_killed() };
            Error::ProcessLost(killed.unwrap_or(logs))
        })
    }

    /// Describes the subprocess that was ended by a signal, if there is one. That is the cause of
    /// the failure, because the others exit with an error when they lose a neighbour.
    fn find_killed(&mut self) -> Option<String> {
        // A dying process closes its sockets some time before it can be reaped, so keep polling.
        for _ in 0..EXIT_TIMEOUT_MILLIS {
            let mut is_any_alive = false;
            for (partition, subprocess) in &mut self.subprocesses {
                let status = subprocess.try_wait().ok()?;
                if let Some(signal) = status.and_then(|status| status.signal()) {
                    return Some(format!("process {partition} was ended by signal {signal}"));
                }
                is_any_alive |= status.is_none();
            }
            if !is_any_alive {
                break;
            }
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        None
    }

    fn try_request(&mut self, command: Command) -> io::Result<BarrierReport> {
        self.root.send(&(command, Vec::<Arrival>::new()))?;
        let mut silence = Silence::default();
        loop {
            if self.root.is_readable() {
                let report = self.root.receive::<Reply>()?.report;
                if let Command::RunWindow { until, .. } = command {
                    ensure(report.next_event >= until, "an event is in the past")?;
                }
                return report.validated_for(self.experiment);
            }
            // A subprocess that dies before it has connected closes no socket, so its neighbours
            // would not notice.
            for (partition, subprocess) in &mut self.subprocesses {
                if let Some(status) = subprocess.try_wait()?.filter(|status| !status.success()) {
                    return Err(io::Error::other(format!(
                        "process {partition} ended with {status}"
                    )));
                }
            }
            if self.take_heartbeats() {
                silence = Silence::default();
                continue;
            }
            let silent_seconds = silence.add_second(self.subprocesses.iter().map(|it| it.1.id()));
            let is_stopping = self.should_stop.load(Ordering::Relaxed);
            let limit =
                if is_stopping { MAX_SILENT_SECONDS_WHEN_STOPPING } else { MAX_SILENT_SECONDS };
            if silent_seconds >= limit.into() {
                let problem = format!("no answer for {silent_seconds} s");
                return Err(io::Error::new(io::ErrorKind::TimedOut, problem));
            }
        }
    }

    /// Reads the heartbeats that have arrived, and returns whether there were any.
    fn take_heartbeats(&mut self) -> bool {
        let mut beats = Vec::new();
        if let Some(socket) = &mut self.heartbeats {
            // This ends with an error as soon as the socket is empty.
            _ = socket.read_to_end(&mut beats);
        }
        !beats.is_empty()
    }
}

impl Executor for ProcessExecutor<'_> {
    fn advance(&mut self, mut from: Time, until: Time) -> Result<BarrierReport, Error> {
        while from < until {
            let command = self.sync_mode.command(from, until);
            let next_event = self.request(command)?.next_event;
            from = match command {
                // The reported time can be too early, because it includes arrivals that were
                // forwarded and then handled during the pairwise run.
                Command::RunPairwise { until, .. } => next_event.max(until),
                _ => next_event,
            };
        }
        self.request(Command::Report { now: until })
            .inspect(|report| self.sync_mode.observe(report.progress, until))
    }

    fn save(&mut self) -> Result<Vec<Snapshot>, Error> {
        Ok(self.request(Command::Save)?.snapshots)
    }

    fn finish(&mut self, now: Time) -> Result<BarrierReport, Error> {
        self.request(Command::Finish { now })
    }

    fn placement(&self) -> String {
        count_with_noun(self.subprocesses.len(), "process", "processes")
    }
}

impl Drop for ProcessExecutor<'_> {
    fn drop(&mut self) {
        // Errors are ignored, since nothing more could be done about any of them.
        self.subprocesses.iter_mut().for_each(|(_, subprocess)| _ = subprocess.kill());
        self.subprocesses.iter_mut().for_each(|(_, subprocess)| _ = subprocess.wait());
        _ = fs::remove_file(self.dir.join(PLAN_FILE));
    }
}

//! A shard in each of several processes, down to one for every switch and NIC.
//!
//! The launcher, which is the user's process, runs no node. It gives its orders to the root of the
//! `tree` and is told when the next event is. Packets go from process to process, and `pace`
//! chooses how those keep in step.

mod channel;
mod homes;
#[cfg(target_os = "linux")]
mod layout;
mod pace;
mod post;
mod protocol;
mod rehearsal;
mod tree;
mod worker;

use std::ffi::OsString;
use std::fs;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_model::Experiment;
use fabric_model::packet::Arrival;
use fabric_model::units::Time;

pub use rehearsal::run_subprocesses_as_threads;
pub use worker::serve_as_subprocess;

use crate::Error;
use crate::crew::{Crew, Survey, counted};
use crate::origin::{Origin, Snapshot};
use crate::partition::Partition;
use crate::screen::expect;
use channel::Channel;
use homes::Homes;
use pace::Pace;
use protocol::{Order, PLAN_FILE, Plan, Report, SHARE_FILE, Share, write_file};

/// A window takes milliseconds. After this long without an answer, some process is stopped.
const PATIENCE_SECONDS: u32 = 30;

/// How long a process that has closed its sockets is given to end.
const DYING_MILLIS: u32 = 2_000;

/// Starts the processes of one run, and gives them their orders. Dropping it ends them all.
pub(crate) struct Launcher<'a> {
    experiment: &'a Experiment,
    root: Channel,
    pace: Pace,
    workers: Vec<(usize, Child)>,
    dir: PathBuf,
    should_stop: &'a AtomicBool,
}

impl<'a> Launcher<'a> {
    /// Starts `command` once for each part, in the folders `dir/0`, `dir/1` and so on.
    pub fn launch(
        experiment: &'a Experiment,
        partition: &Partition,
        origins: Vec<Origin>,
        command: &[OsString],
        dir: &Path,
        should_stop: &'a AtomicBool,
    ) -> Result<Self, Error> {
        let launch = || {
            let (near_end, far_end) = UnixStream::pair()?;
            near_end
                .set_read_timeout(Some(std::time::Duration::from_secs(PATIENCE_SECONDS.into())))?;
            let plan = Plan::new(&experiment.fabric, partition);
            let mut crew = Self {
                experiment,
                root: Channel::new(near_end.try_clone()?, near_end),
                pace: Pace::new(&plan),
                workers: Vec::new(),
                dir: dir.to_owned(),
                should_stop,
            };
            crew.start_workers(&plan, origins, command, far_end).map(|()| crew)
        };
        launch().map_err(|error| {
            let parts = partition.parts();
            Error::ProcessLost(format!("could not start {parts} processes: {error}; ask for fewer"))
        })
    }

    fn start_workers(
        &mut self,
        plan: &Plan<'_>,
        origins: Vec<Origin>,
        command: &[OsString],
        to_launcher: UnixStream,
    ) -> io::Result<()> {
        if self.dir.exists() {
            fs::remove_dir_all(&self.dir)?;
        }
        // The sockets are inside, and only this user may reach them.
        fs::DirBuilder::new().mode(0o700).create(&self.dir)?;
        write_file(&self.dir.join(PLAN_FILE), plan)?;

        #[cfg(target_os = "linux")]
        let _same_layout = layout::SameLayout::begin();
        let homes = Homes::plan(&plan.fabric.topology, plan.partition.parts());
        let mut root_input = Some(Stdio::from(OwnedFd::from(to_launcher)));
        let mut origins = plan.partition.split(origins);
        for &part in &plan.tree.order {
            let folder = self.dir.join(part.to_string());
            fs::create_dir(&folder)?;
            let share = Share { part, origins: std::mem::take(&mut origins[part]) };
            write_file(&folder.join(SHARE_FILE), &share)?;
            let worker = Command::new(&command[0])
                .args(&command[1..])
                .arg(&folder)
                .stdin(root_input.take().unwrap_or_else(Stdio::null))
                .stdout(Stdio::null())
                .stderr(fs::File::create(folder.join("log"))?)
                // Ctrl-C then reaches only the launcher, which ends the run in good order.
                .process_group(0)
                .spawn()?;
            homes.iter().for_each(|homes| homes.assign(share.origins[0].0, &worker));
            let pid = worker.id();
            self.workers.push((part, worker));
            fs::write(folder.join("pid"), format!("{pid}\n"))?;
            let nodes: String = share.origins.iter().map(|(id, _)| format!("{id}\n")).collect();
            fs::write(folder.join("nodes"), nodes)?;
        }
        Ok(())
    }

    fn ask(&mut self, order: Order) -> Result<Survey, Error> {
        self.try_ask(order).map_err(|error| {
            let logs =
                format!("a process failed ({error}); see the logs in {}", self.dir.display());
            Error::ProcessLost(self.find_killed().unwrap_or(logs))
        })
    }

    /// Says which process was killed, if one was. The others end with an error of their own.
    fn find_killed(&mut self) -> Option<String> {
        // A dying process closes its sockets some time before it can be reaped.
        for _ in 0..DYING_MILLIS {
            let mut is_any_alive = false;
            for (part, worker) in &mut self.workers {
                let status = worker.try_wait().ok()?;
                if let Some(signal) = status.and_then(|status| status.signal()) {
                    return Some(format!("process {part} was ended by signal {signal}"));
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

    fn try_ask(&mut self, order: Order) -> io::Result<Survey> {
        self.root.send(&(order, Vec::<Arrival>::new()))?;
        for waited in 0..PATIENCE_SECONDS {
            if self.root.is_readable() {
                let survey = self.root.receive::<Report>()?.survey;
                let is_done =
                    !matches!(order, Order::Run { until, .. } if survey.next_event < until);
                expect(is_done, "an event is in the past")?;
                return survey.screened_for(self.experiment);
            }
            if waited > 0 && self.should_stop.load(Ordering::Relaxed) {
                return Err(io::ErrorKind::Interrupted.into());
            }
            // One that dies before it has connected closes no socket.
            for (part, worker) in &mut self.workers {
                if let Some(status) = worker.try_wait()?.filter(|status| !status.success()) {
                    return Err(io::Error::other(format!("process {part} ended with {status}")));
                }
            }
        }
        Err(io::Error::other(format!("no answer for {PATIENCE_SECONDS} s")))
    }
}

impl Crew for Launcher<'_> {
    fn advance(&mut self, mut from: Time, until: Time) -> Result<Survey, Error> {
        while from < until {
            let order = self.pace.order(from, until);
            let next_event = self.ask(order)?.next_event;
            from = match order {
                // Mail that went by in a stride still counts towards the next event.
                Order::Stride { until, .. } => next_event.max(until),
                _ => next_event,
            };
        }
        self.ask(Order::Survey { now: until })
            .inspect(|survey| self.pace.observe(survey.census, until))
    }

    fn save(&mut self) -> Result<Vec<Snapshot>, Error> {
        Ok(self.ask(Order::Save)?.snapshots)
    }

    fn finish(&mut self, now: Time) -> Result<Survey, Error> {
        self.ask(Order::Finish { now })
    }

    fn placement(&self) -> String {
        counted(self.workers.len(), "process", "processes")
    }
}

impl Drop for Launcher<'_> {
    fn drop(&mut self) {
        // None of these can fail in a way that leaves anything to be done.
        self.workers.iter_mut().for_each(|(_, worker)| _ = worker.kill());
        self.workers.iter_mut().for_each(|(_, worker)| _ = worker.wait());
        _ = fs::remove_file(self.dir.join(PLAN_FILE));
    }
}

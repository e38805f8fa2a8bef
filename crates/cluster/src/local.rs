//! A whole cluster on this machine, in one folder.
//!
//! Each process `<name>` has `<name>.log` and `<name>.pid` there, and a folder `<name>/`. The pid
//! file is locked and is the process's standard input, so the lock lasts as long as the process
//! does and a stale pid is never taken for a live one.

use std::fs::{self, File};
use std::io::Write;
use std::net::Ipv4Addr;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use rustix::net::sockopt::socket_cookie;
use rustix::process::{Pid, Signal, kill_process};

use crate::api::{ClusterStatus, FolderId, GetPeerStatus, GetStatus, ServerStatus, WorkerStatus};
use crate::error::{At, Kind, Result};
use crate::members::server_name;
use crate::process::{own_command, single_threaded_runtime};
use crate::server_client::ServerClient;
use crate::setup::{DEFAULT_COPIES, DEFAULT_PORT, Setup, cluster_file, server_file, servers_in};
use crate::slurm::{Array, Task};
use crate::{Client, ClusterFile, ServerFile, first_start};

/// Generous, since a thousand workers may be starting on a busy machine.
const TIME_TO_START: Duration = Duration::from_secs(120);
const TIME_TO_STOP: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const SERVER: &str = "server-";
const WORKER: &str = "worker-";

/// The folder of a local cluster.
pub struct Folder(PathBuf);

/// What `up` is to start.
pub struct UpOptions {
    /// How many servers (default: as before, or 3).
    pub servers: Option<usize>,
    /// How many of them hold each file, if the cluster is new.
    pub copies: Option<usize>,
    /// How many workers.
    pub workers: usize,
    /// How many cores each of them uses.
    pub threads: usize,
    /// Count every process as a machine of its own. It is for tests.
    pub as_separate_machines: bool,
}

/// One of Linux's 16 million loopback addresses, so that many clusters can use the same ports.
///
/// All processes take them in turn, since an address must stay its owner's while nothing listens on
/// it. Only a kernel that cannot say whose turn it is leaves that to chance.
pub fn own_loopback() -> Ipv4Addr {
    let turn = next_turn().unwrap_or_else(|| fastrand::u64(..));
    let [b, c, d] = [turn / (254 * 256) % 254 + 1, turn / 254 % 256, turn % 254 + 1];
    Ipv4Addr::new(127, b as u8, c as u8, d as u8)
}

/// A number that no other process gets. The kernel counts up for each socket that is asked for its
/// cookie. It counts afresh after a reboot, which a folder outlasts, so each boot has its own start.
fn next_turn() -> Option<u64> {
    let start = u32::from_str_radix(crate::machine::identity()?.get(..8)?, 16).ok()?;
    let cookie = socket_cookie(UnixDatagram::unbound().ok()?).ok()?;
    Some(cookie.wrapping_add(start.into()))
}

impl Folder {
    /// It need not exist yet.
    pub fn new(dir: &Path) -> Result<Self> {
        std::path::absolute(dir).map(Self).at(dir)
    }

    /// Its `cluster.toml`.
    pub fn cluster_file(&self) -> PathBuf {
        cluster_file(&self.0)
    }

    /// Starts whatever is not running, and waits until all of it answers.
    pub fn up(&self, options: &UpOptions) -> Result<ClusterStatus> {
        crate::server::etcd_version()?;
        let first = self.set_up(options)?;
        let cluster = ClusterFile::read(&self.cluster_file())?;
        let servers = servers_in(&self.0)?.into_iter().map(|index| {
            let (name, mut command) = (server_name(index), own_command("server"));
            command.arg(server_file(&self.0, index)).arg("--dir").arg(self.0.join(&name));
            (name, command)
        });
        let (runtime, server_clients) =
            (single_threaded_runtime()?, ServerClient::to_each(&cluster)?);
        runtime.block_on(self.check_servers_are_own(&server_clients))?;
        self.start_all(servers, || {
            server_clients.iter().try_for_each(|it| runtime.block_on(it.probe()))?;
            runtime.block_on(self.check_servers_are_own(&server_clients))
        })?;

        let names: Vec<_> =
            (1..=options.workers).map(|number| format!("{WORKER}{number}")).collect();
        let workers = names.iter().map(|name| {
            let mut command = own_command("worker");
            command.arg("--cluster").arg(self.cluster_file());
            command.arg("--scratch").arg(self.0.join(name));
            command.args(["--name", name, "--threads", &options.threads.to_string()]);
            command.args(first.machine.iter().flat_map(|_| ["--machine", name]));
            (name.clone(), command)
        });
        let client = Client::new(&cluster)?;
        self.start_all(workers, || {
            let status = runtime.block_on(client.call(&GetStatus {}))?;
            let has_joined = |pid| status.workers.iter().any(|worker| worker.pid == pid);
            match names.iter().find(|name| !self.pid(name).is_some_and(has_joined)) {
                Some(name) => Err(Kind::Unavailable.because(format!("{name} has not joined"))),
                None => Ok(status),
            }
        })
    }

    /// As [`Self::up`], but leaves the workers to Slurm, with these `flags` for `sbatch`, and does
    /// not wait for them. Servers that were set up elsewhere stay there, unless `is_local`.
    pub fn up_with_slurm(
        &self,
        options: &UpOptions,
        is_local: bool,
        flags: &[String],
    ) -> Result<ClusterStatus> {
        Array::check_folder(&self.0)?;
        let are_machines = if is_local || !self.has_servers_elsewhere() {
            self.up(&UpOptions { workers: 0, ..*options })?;
            self.set_up(options)?.machine.is_some()
        } else {
            false
        };
        Array::of(&self.0)?.fill(options.workers, options.threads, are_machines, flags)?;
        self.status()
    }

    /// Lists exactly the processes that are running, whether or not the cluster knows of them, and
    /// then the workers that Slurm has started and that have joined.
    pub fn status(&self) -> Result<ClusterStatus> {
        let client = Client::new(&ClusterFile::read(&self.cluster_file())?)?;
        let client = client.with_retry_timeout(Duration::ZERO);
        let known = single_threaded_runtime()?.block_on(client.status());
        let mut known = known.unwrap_or_else(|error| ClusterStatus {
            warnings: vec![error.message],
            ..ClusterStatus::default()
        });
        match Array::of(&self.0)?.tasks() {
            Ok(tasks) => known.slurm = tasks,
            Err(error) => known.warnings.push(format!("Slurm does not answer: {error}")),
        }
        if self.has_servers_elsewhere() {
            return Ok(known);
        }
        let servers = self.running(SERVER).into_iter().map(|(name, pid)| {
            let known = known.servers.iter().find(|server| server.pid == pid).cloned();
            known.unwrap_or(ServerStatus { name, pid, ..ServerStatus::default() })
        });
        let workers = self.running(WORKER).into_iter().map(|(name, pid)| {
            let known = known.workers.iter().find(|worker| worker.pid == pid).cloned();
            known.unwrap_or(WorkerStatus { name, pid, ..WorkerStatus::default() })
        });
        let in_slurm = known.slurm.iter().filter_map(Task::worker);
        let joined = |name| known.workers.iter().find(|worker| worker.name == name).cloned();
        let workers = workers.chain(in_slurm.filter_map(joined)).collect();
        Ok(ClusterStatus { servers: servers.collect(), workers, ..known })
    }

    /// Ends every process and task in Slurm, and counts them. The servers' data stays.
    pub fn down(&self) -> Result<usize> {
        // Trouble with Slurm must not keep this machine's processes alive.
        let cancelled = Array::of(&self.0)?.cancel();
        let count = self.running("").len();
        for role in [WORKER, SERVER] {
            for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
                let pids =
                    self.running(role).into_iter().filter_map(|it| Pid::from_raw(it.1 as i32));
                pids.for_each(|pid| {
                    signals.iter().for_each(|&signal| _ = kill_process(pid, signal))
                });
                let signalled = Instant::now();
                while !self.running(role).is_empty() && signalled.elapsed() < TIME_TO_STOP {
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
        }
        match self.running("").first() {
            Some((name, pid)) => Err(Kind::Local.because(format!("{name} ({pid}) will not end"))),
            None => Ok(count + cancelled?),
        }
    }

    /// Fails if any of these `servers` answers from another folder. A copy of a cluster's folder has the
    /// same addresses and the same token, so its users would reach the original.
    async fn check_servers_are_own(&self, servers: &[ServerClient]) -> Result<()> {
        let ask = servers.iter().map(|it| it.call_although_unhealthy(&GetPeerStatus {}));
        let mut folders = join_all(ask).await.into_iter().filter_map(|it| it.ok()?.folder);
        let own = servers_in(&self.0)?.into_iter().map(|index| self.0.join(server_name(index)));
        let own = Vec::from_iter(own.filter_map(|dir| FolderId::of(&dir)));
        if folders.all(|it| own.contains(&it)) {
            return Ok(());
        }
        Err(Kind::Invalid.because(format!(
            "the servers of another folder are running at the addresses of {}, as happens when a \
             cluster's folder is copied. End them first, with `cluster down` on that folder",
            self.0.display()
        )))
    }

    /// Whether this is a folder from `cluster setup` that has never started a server itself.
    fn has_servers_elsewhere(&self) -> bool {
        self.cluster_file().exists() && !self.file(&server_name(0), "pid").exists()
    }

    /// Makes the cluster's files if they are not there, and gives the first server's.
    fn set_up(&self, options: &UpOptions) -> Result<ServerFile> {
        if !self.cluster_file().exists() {
            let hosts = (0..options.servers.unwrap_or(3)).map(|_| own_loopback().to_string());
            let setup = Setup {
                hosts: hosts.collect(),
                port: DEFAULT_PORT,
                has_tls: false,
                copies: options.copies.unwrap_or(DEFAULT_COPIES),
                as_separate_machines: options.as_separate_machines,
                team_etcd: None,
            };
            setup.write(&self.0)?;
        }
        let servers = servers_in(&self.0)?;
        let first = ServerFile::read(&server_file(&self.0, servers[0]))?;
        if options.servers.is_some_and(|count| count != servers.len())
            || options.copies.is_some_and(|copies| Some(copies) != first.copies)
            || options.as_separate_machines && first.machine.is_none()
        {
            let problem = format!("{} has a cluster of another shape", self.0.display());
            return Err(Kind::Invalid.because(problem));
        }
        // The servers take no copy of the permit, and this folder may have been copied before they ever ran.
        let has_run = servers.iter().any(|&index| self.0.join(server_name(index)).exists());
        if first_start::has_permit(&self.0) && !has_run {
            first_start::write_permit(&self.0, &first)?;
        }
        Ok(first)
    }

    /// Says whether it had to be started.
    fn start(&self, name: &str, command: &mut Command) -> Result<bool> {
        let (pid_path, log) = (self.file(name, "pid"), self.file(name, "log"));
        let mut open_options = File::options();
        let mut pid_file = open_options
            .read(true)
            .append(true)
            .create(true)
            .mode(0o600)
            .open(&pid_path)
            .at(&pid_path)?;
        if pid_file.try_lock().is_err() {
            return Ok(false);
        }
        if name.starts_with(WORKER) {
            let folder = self.0.join(name);
            fabric_durable::create_private_dir(&folder).at(&folder)?;
            crate::worker::remove_scratch_folders(&folder);
        }
        let log = open_options.open(&log).at(&log)?;
        let mut start = || {
            pid_file.set_len(0)?;
            command.stdin(pid_file.try_clone()?).stdout(log.try_clone()?).stderr(log.try_clone()?);
            let pid = command.spawn()?.id();
            // The command would keep the files open, and with them the lock.
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
            writeln!(pid_file, "{pid}")
        };
        start().at(&pid_path).map(|()| true)
    }

    /// Starts each process that is not running, at most once, until `ask` is answered. One that
    /// was killed a moment ago may still seem to be running at the first look.
    fn start_all<T>(
        &self,
        processes: impl Iterator<Item = (String, Command)>,
        ask: impl Fn() -> Result<T>,
    ) -> Result<T> {
        let mut processes: Vec<_> =
            processes.map(|(name, command)| (name, command, false)).collect();
        let began = Instant::now();
        loop {
            for (name, command, is_started) in &mut processes {
                if !*is_started {
                    *is_started = self.start(name, command)?;
                } else if self.pid(name).is_none() {
                    let log = self.file(name, "log");
                    return Err(
                        Kind::Local.because(format!("{name} has ended; see {}", log.display()))
                    );
                }
            }
            match ask() {
                Err(error) if error.message.contains(first_start::ALL_EMPTY) => {
                    return Err(first_start::explain(&self.0, error));
                }
                Err(_) if began.elapsed() < TIME_TO_START => std::thread::sleep(POLL_INTERVAL),
                answer => return answer,
            }
        }
    }

    /// The names and pids of the running processes whose names start so, in order.
    fn running(&self, role: &str) -> Vec<(String, u32)> {
        let names = fs::read_dir(&self.0).into_iter().flatten().filter_map(|entry| {
            let name = entry.ok()?.file_name().to_str()?.strip_suffix(".pid")?.to_owned();
            name.starts_with(role).then(|| self.pid(&name).map(|pid| (name, pid)))?
        });
        let mut running: Vec<_> = names.collect();
        running.sort_by_key(|(name, _)| (name.len(), name.clone()));
        running
    }

    fn pid(&self, name: &str) -> Option<u32> {
        let path = self.file(name, "pid");
        File::open(&path).ok()?.try_lock_shared().err()?;
        fs::read_to_string(path).ok()?.trim().parse().ok()
    }

    fn file(&self, name: &str, extension: &str) -> PathBuf {
        self.0.join(name).with_extension(extension)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    /// Among so many random addresses, about 75 would be drawn twice.
    #[test]
    fn no_loopback_address_is_given_out_twice() {
        const COUNT: usize = 50_000;
        let addresses = BTreeSet::from_iter((0..COUNT).map(|_| super::own_loopback()));
        assert_eq!(addresses.len(), COUNT);
        assert!(addresses.iter().all(|it| it.is_loopback() && it.octets()[1] != 0));
    }
}

//! Starts and ends the processes of this machine's nodes.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration as WallTime, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use fabric_model::ids::NodeId;
use fabric_model::topology::NodeName;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use crate::folder::Folder;
use crate::plan::Plan;
use crate::status::{Health, NodeStatus};

const POLL_INTERVAL: WallTime = WallTime::from_millis(20);
/// How long nodes get to end, once asked and once more when killed.
const TIME_TO_END: WallTime = WallTime::from_secs(20);
/// How long a restarted node that is serving gets to find its other neighbours, who may be dead.
const TIME_FOR_STRAGGLERS: WallTime = WallTime::from_secs(1);

/// Starts nodes.
pub struct Launcher<'a> {
    /// Where the plan is kept.
    pub folder: &'a Folder,
    /// The fabric.
    pub plan: &'a Plan,
    /// The build of the program.
    pub build: &'a str,
    /// The program and arguments that call [`crate::serve`] on the folder and id that follow.
    pub command: Vec<OsString>,
    /// How long to wait for links.
    pub patience: WallTime,
}

impl Launcher<'_> {
    /// Starts every node that is not running, and waits until all links are up. Whatever has
    /// started is left running, even after an error.
    pub fn up(&self) -> Result<()> {
        if self.plan.local_nodes().next().is_none() {
            // If the others are not up yet, the first client asks again.
            let patience = self.patience.min(self.plan.timing.silence);
            return crate::node::learn_id(self.folder, self.build, patience);
        }
        let lock = self.folder.lock_for_starting()?;
        // A NIC that refuses to serve may have been given its latest folder back since.
        let is_refusing = |&id: &NodeId| self.status(id).state == Health::Refusing;
        // A process that has just been killed holds its node's lock until it has finished exiting.
        let must_end =
            |id: &NodeId| is_refusing(id) || self.folder.process(*id).is_some_and(is_killed);
        let ending: Vec<_> = self.plan.local_nodes().filter(must_end).collect();
        end(self.folder, &ending, &[Signal::KILL])?;
        let dead = self.plan.local_nodes().filter(|&id| self.folder.process(id).is_none());
        // Nodes dial those with higher ids, which had better be listening by then.
        let dead = dead.collect::<Vec<_>>().into_iter().rev();
        let mut children = dead.map(|id| Ok((id, self.start(id)?))).collect::<Result<Vec<_>>>()?;
        let deadline = Instant::now() + self.patience;
        self.wait_for_claims(&mut children, deadline)?;
        drop(lock);
        let mut waiting: Vec<_> = self.plan.local_nodes().collect();
        loop {
            waiting.retain(|&id| !self.status(id).is_ready());
            children.iter_mut().try_for_each(|(id, child)| self.check_alive(*id, child))?;
            waiting.iter().try_for_each(|&id| check_not_refusing(&self.status(id)))?;
            let Some(&first) = waiting.first() else {
                return Ok(());
            };
            let NodeStatus { neighbours, neighbours_up, awaited_backup, unanswered_host, .. } =
                self.status(first);
            let first = self.plan.name(first);
            if let Some(backup) = awaited_backup.filter(|_| neighbours_up == neighbours) {
                let backup = self.plan.name(backup);
                ensure!(
                    Instant::now() < deadline,
                    "{first} cannot catch up until {backup} answers, which keeps a copy \
                     of its journal. It keeps trying"
                );
            }
            if let Some(host) = unanswered_host.filter(|_| neighbours_up == neighbours) {
                let host = self.plan.name(host);
                ensure!(
                    Instant::now() < deadline,
                    "{first} serves nobody until {host} answers, which may know that its journal \
                     is old. It keeps trying"
                );
            }
            ensure!(
                Instant::now() < deadline,
                "{} nodes still lack links; {first} has reached {neighbours_up} of its \
                 {neighbours} neighbours. They keep trying. Every machine needs the same scenario, \
                 options and token, the same plug-in if any, and a folder that is not from another \
                 fabric",
                waiting.len()
            );
            sleep(POLL_INTERVAL * 5);
        }
    }

    /// Kills a node if it runs, starts it again, and waits until it has rejoined, if it can.
    pub fn restart(&self, id: NodeId) -> Result<NodeStatus> {
        end(self.folder, &[id], &[Signal::KILL])?;
        // Its folder may have come back from before an upgrade.
        crate::upgrade(self.folder, self.build)?;
        let mut child = self.start(id)?;
        let mut deadline = Instant::now() + self.patience;
        loop {
            let status = self.status(id);
            self.check_alive(id, &mut child)?;
            check_not_refusing(&status)?;
            if status.is_ready() || (Instant::now() >= deadline && status.pid.is_some()) {
                return Ok(status);
            } else if status.is_serving {
                deadline = deadline.min(Instant::now() + TIME_FOR_STRAGGLERS);
            }
            sleep(POLL_INTERVAL);
        }
    }

    /// Waits until each of these processes has claimed its node or has ended. Until then, another
    /// command would take the node for dead, and start it a second time.
    fn wait_for_claims(
        &self,
        children: &mut [(NodeId, Child)],
        deadline: Instant,
    ) -> io::Result<()> {
        for (id, child) in children {
            while self.folder.process(*id).is_none()
                && child.try_wait()?.is_none()
                && Instant::now() < deadline
            {
                sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }

    fn status(&self, id: NodeId) -> NodeStatus {
        NodeStatus::of(self.folder, self.plan, id)
    }

    fn start(&self, id: NodeId) -> Result<Child> {
        self.folder.make_node_dir(id)?;
        let start = || {
            Command::new(&self.command[0])
                .args(&self.command[1..])
                .arg(self.folder.root())
                .arg(id.to_string())
                .stdin(Stdio::null())
                .stdout(Stdio::null())
                .stderr(new_log(&self.folder.log(id))?)
                .spawn()
        };
        start().with_context(|| format!("cannot start {}", self.plan.name(id)))
    }

    fn check_alive(&self, id: NodeId, child: &mut Child) -> Result<()> {
        let Some(exit) = child.try_wait()? else { return Ok(()) };
        let name = self.plan.name(id);
        bail!("{name} has ended: {}", self.status(id).error.unwrap_or(exit.to_string()))
    }
}

/// Returns whether the process has been sent SIGKILL.
fn is_killed(pid: Pid) -> bool {
    let path = format!("/proc/{}/status", pid.as_raw_nonzero());
    let status = fs::read_to_string(path).unwrap_or_default();
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    pending.is_some_and(|mask| mask & (1 << (Signal::KILL.as_raw() - 1)) != 0)
}

fn check_not_refusing(status: &NodeStatus) -> Result<()> {
    ensure!(
        status.state != Health::Refusing,
        "{} runs only as a backup of other hosts: {}",
        status.name,
        status.error.as_deref().unwrap_or_default()
    );
    Ok(())
}

/// It has a block set aside, so that a node can still say that its disk is full.
fn new_log(path: &Path) -> io::Result<File> {
    let log = File::create(path)?;
    #[cfg(target_os = "linux")]
    if let Err(full @ (Errno::NOSPC | Errno::DQUOT)) =
        rustix::fs::fallocate(&log, rustix::fs::FallocateFlags::KEEP_SIZE, 0, 4096)
    {
        return Err(full.into());
    }
    Ok(log)
}

impl Plan {
    /// Returns the name of a node.
    pub fn name(&self, id: NodeId) -> NodeName {
        self.fabric.topology.name(id)
    }

    /// The node with this name or id, if it is on this machine.
    pub fn local_node(&self, text: &str) -> Result<NodeId> {
        let found = self.fabric.topology.find_node(text);
        let id = found.map_err(|it| anyhow!("{}; see `live status`", it.problem))?;
        let (name, home) = (self.name(id), self.layout.homes.get(id.index()));
        let home = home.with_context(|| format!("there is no node {id}; see `live status`"))?;
        ensure!(self.layout.is_here(id), "{name} is on machine {home}; run the command there");
        Ok(id)
    }
}

/// Tells this machine's NICs to wait no more for the host with this name or id, until it returns.
/// If it runs here as a replacement, that is said of the machine which this one has replaced.
pub fn mark_gone(folder: &Folder, plan: &Plan, host: &str) -> Result<NodeName> {
    let topology = &plan.fabric.topology;
    let id = topology.find_node(host).map_err(|it| anyhow!("{}; see `live status`", it.problem))?;
    ensure!(
        topology.hosts().any(|host| host == id),
        "{host} is not a host. A switch that is gone for good can be started with an empty disk"
    );
    let name = plan.name(id);
    if folder.process(id).is_none() {
        folder.mark_gone(id)?;
    } else {
        ensure!(folder.is_replacement(id), "{name} is running");
        plan.local_hosts().try_for_each(|host| folder.unmark_replacement(host))?;
    }
    Ok(name)
}

/// Ends every node of this machine.
pub fn down(folder: &Folder, plan: &Plan) -> Result<()> {
    let nodes: Vec<_> = plan.local_nodes().collect();
    // Signals take effect at different times. A node that sees a neighbour end before its own
    // signal has come must not take that for a fault.
    let _announcement = folder.announce_shutdown().context("cannot lock the fabric's plan")?;
    end(folder, &nodes, &[Signal::TERM, Signal::CONT])
        .or_else(|_| end(folder, &nodes, &[Signal::KILL]))
}

fn end(folder: &Folder, nodes: &[NodeId], signals: &[Signal]) -> Result<()> {
    for &signal in signals {
        // It may have ended by itself just now.
        nodes
            .iter()
            .filter_map(|&id| folder.process(id))
            .for_each(|it| _ = kill_process(it, signal));
    }
    let deadline = Instant::now() + TIME_TO_END;
    for &id in nodes {
        while folder.process(id).is_some() {
            ensure!(Instant::now() < deadline, "node {id} does not end");
            sleep(POLL_INTERVAL);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_counts_as_killed_from_the_signal_until_it_is_gone() {
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let pid = Pid::from_child(&child);
        let before = is_killed(pid);
        child.kill().unwrap();
        let after = is_killed(pid);
        child.wait().unwrap();
        assert_eq!((before, after), (false, true));
    }
}

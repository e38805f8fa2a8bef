//! How each node of this machine is, as its lock, its status report and its log tell.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;

use anyhow::Result;
use fabric_model::ids::NodeId;
use fabric_model::units::Time;
use serde::{Deserialize, Serialize};

use crate::checksum;
use crate::folder::{self, Folder, WARNING_FILE};
use crate::plan::Plan;
use crate::wiring::neighbours;

pub(crate) const STATUS_FILE: &str = "pulse";

/// The state that a node's process keeps writing to a file, for `live status` and for its own
/// restart.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StatusReport {
    pub pid: u32,
    pub now: Time,
    pub neighbours_up: usize,
    /// Some link is up, and the node is either a switch or a NIC that has caught up. A node without any cable
    /// always serves.
    pub is_serving: bool,
    pub awaited_backup: Option<NodeId>,
    /// A host that this NIC waits for, because it may know that the journal is not the latest.
    pub unanswered_host: Option<NodeId>,
    /// A node that this NIC's load waits for, because it may know what has become of that load.
    pub awaited_keeper: Option<NodeId>,
    #[serde(default)]
    pub is_backup_only: bool,
}

impl StatusReport {
    pub fn file(folder: &Folder, id: NodeId) -> Result<File> {
        folder::open(&folder.node(id).join(STATUS_FILE))
    }

    /// In place and at one length, which costs far less than a new file.
    pub fn write(&self, file: &File) -> Result<()> {
        Ok(file.write_all_at(&self.encode()?, 0)?)
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        Ok(checksum::append(format!("{:247}\n", serde_json::to_string(self)?).as_bytes()))
    }

    /// A damaged one is as good as none: a wrong clock would spread to the whole fabric.
    pub fn read(folder: &Folder, id: NodeId) -> Option<Self> {
        serde_json::from_value(Self::read_fields(folder, id)?).ok()
    }

    /// Returns the report as it is stored, with the fields of the build that wrote it.
    pub fn read_fields(folder: &Folder, id: NodeId) -> Option<serde_json::Value> {
        serde_json::from_slice(checksum::verify(
            &fs::read(folder.node(id).join(STATUS_FILE)).ok()?,
        )?)
        .ok()
    }
}

/// The state of a node's process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// It runs.
    Up,
    /// A signal has stopped it. Only Linux tells.
    Stopped,
    /// The NIC refuses to serve from an old journal, and runs only as a backup of other hosts.
    Refusing,
    /// There is none.
    Down,
}

/// One node.
#[derive(Debug, Clone, Serialize)]
pub struct NodeStatus {
    /// Its id in the topology.
    pub id: NodeId,
    /// Its name, such as `leaf-4`.
    pub name: String,
    /// `host` or `switch`.
    pub kind: &'static str,
    /// The state of its process.
    pub state: Health,
    /// That process.
    pub pid: Option<u32>,
    /// Where its neighbours reach it.
    pub link: SocketAddr,
    /// Where clients reach it.
    pub client: Option<SocketAddr>,
    /// How many nodes it has cables to.
    pub neighbours: usize,
    /// How many of them it is connected to.
    pub neighbours_up: usize,
    /// Whether it carries traffic.
    pub is_serving: bool,
    /// A backup that does not answer, if this NIC's clients must wait until one does.
    pub awaited_backup: Option<NodeId>,
    /// Its clock, when last heard of.
    pub fabric_time_ns: u64,
    /// What its latest process complained of, or else the warning.
    pub error: Option<String>,
    /// Why this NIC may lack confirmed data, if it cannot prove that its journal is the latest, and
    /// what its load waits for.
    pub warning: Option<String>,
    #[serde(skip)]
    pub(crate) unanswered_host: Option<NodeId>,
}

/// The nodes of this machine.
pub fn status(folder: &Folder, plan: &Plan) -> Vec<NodeStatus> {
    plan.local_nodes().map(|id| NodeStatus::of(folder, plan, id)).collect()
}

impl NodeStatus {
    /// How node `id` is. One on another machine reads as down.
    pub fn of(folder: &Folder, plan: &Plan, id: NodeId) -> Self {
        let pid = folder.process(id).map(|pid| pid.as_raw_pid() as u32);
        let last = StatusReport::read(folder, id).unwrap_or_default();
        let current = if pid == Some(last.pid) { last } else { StatusReport::default() };
        let log = fs::read_to_string(folder.log(id)).unwrap_or_default();
        let complaint = log.split_whitespace().collect::<Vec<_>>().join(" ");
        let unanswered_host = current.unanswered_host;
        let warning = warning(folder, plan, id, &current);
        let state = match pid.map_or(Health::Down, health_of) {
            Health::Up if current.is_backup_only => Health::Refusing,
            state => state,
        };
        Self {
            id,
            name: plan.name(id).to_string(),
            kind: plan.kind(id),
            state,
            pid,
            link: plan.layout.link_address(id),
            client: plan.client_address(id),
            neighbours: neighbours(&plan.fabric, id).len(),
            neighbours_up: current.neighbours_up,
            is_serving: current.is_serving,
            awaited_backup: current.awaited_backup,
            fabric_time_ns: last.now.as_nanos(),
            error: (!complaint.is_empty()).then_some(complaint).or_else(|| warning.clone()),
            warning,
            unanswered_host,
        }
    }

    /// Says whom this NIC must hear from before it answers its clients, if anybody.
    pub fn hold_up(&self, plan: &Plan) -> Option<String> {
        let for_backup =
            |id| format!("waits for {}, which keeps a copy of its journal", plan.name(id));
        let for_host = |id| {
            format!("serves nobody until every host has answered, and {} has not", plan.name(id))
        };
        self.awaited_backup.map(for_backup).or_else(|| self.unanswered_host.map(for_host))
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.neighbours_up == self.neighbours && self.is_serving
    }
}

fn warning(folder: &Folder, plan: &Plan, id: NodeId, report: &StatusReport) -> Option<String> {
    let path = folder.node(id).join(WARNING_FILE);
    let lasting = fs::read(&path).ok().map(|text| {
        format!("{} Delete {} to dismiss this.", String::from_utf8_lossy(&text), path.display())
    });
    let passing = report.unanswered_host.map(|host| plan.name(host)).map(|host| {
        format!(
            "This NIC has restarted, and its leaves cannot prove that its journal is the latest. \
             So it serves nobody until every other host has answered, and {host} has not. Start \
             that host, or if it is gone for good, run `live gone {host}`."
        )
    });
    let of_load = report.awaited_keeper.map(|keeper| match plan.name(keeper) {
        host if keeper == id => format!(
            "This NIC has replaced another, which may only be cut off and may go on delivering. So \
             its part of the scenario's load waits for your word that the other is gone. End that \
             process if it still runs, and then run `live gone {host}` on this machine."
        ),
        node => format!(
            "This NIC has restarted, and its part of the scenario's load waits for {node}, which \
             may know what has been delivered. Start that node, if need be with an empty disk."
        ),
    });
    lasting
        .into_iter()
        .chain(passing)
        .chain(of_load)
        .reduce(|first, second| format!("{first} {second}"))
}

fn health_of(pid: u32) -> Health {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    let is_stopped = stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('T'));
    if is_stopped { Health::Stopped } else { Health::Up }
}

//! All that the nodes of a fabric are told when they start.
//!
//! A plan is worked out from a scenario (`working_out`), and kept in the fabric's folder (`storage`) in
//! a form that later builds can read (`file`). Beside it are the scenario (`origin`), the nodes' shares of
//! the load (`workloads`) and what clients need to know (`directory`). Several machines then agree on
//! its id (`identity`).

mod directory;
mod file;
mod identity;
mod origin;
mod storage;
mod working_out;
mod workloads;

use anyhow::{Result, ensure};
use fabric_model::ids::{NodeId, TagId};
use fabric_model::{Experiment, Fabric};
use serde::{Deserialize, Serialize};

use crate::layout::Layout;
use crate::tuning::Timing;
pub(crate) use file::NodeFormat;
pub(crate) use identity::{Arrival, Identity};
pub(crate) use origin::Origin;
pub use working_out::Options;
pub(crate) use working_out::fingerprint;
pub(crate) use workloads::{encode_workloads, workload};

/// A fabric, as one machine knows it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Random, and the same on all its machines. Until they have agreed on it, this is the id in the
    /// folders of this machine's nodes, or else the fingerprint.
    pub(crate) id: u128,
    pub(crate) is_id_agreed: bool,
    /// A hash of what was asked for.
    pub(crate) fingerprint: u128,
    pub(crate) fabric: Fabric,
    pub(crate) timing: Timing,
    pub(crate) layout: Layout,
    /// Only a fabric from a version that needed none lacks it, and that cannot start until it has one.
    pub(crate) token: Option<String>,
    /// What clients' messages are called in the record.
    pub(crate) client_tag: TagId,
    /// Whether the scenario has messages of its own.
    pub(crate) has_load: bool,
    /// If another build wrote the folder, the format of its nodes' files, and its load as this build has it.
    #[serde(skip)]
    pub(crate) outdated: Option<(NodeFormat, Box<Experiment>)>,
}

impl Plan {
    /// Whether there is a load, and a second process could take the place of a node that still runs.
    /// On a single machine, the node's lock keeps it from starting.
    pub(crate) fn can_load_be_taken_over(&self) -> bool {
        self.has_load && self.layout.machines.len() > 1
    }

    /// The fabric's token, unless it is from a version that needed none.
    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// Whether another build wrote its folder.
    pub fn needs_upgrade(&self) -> bool {
        self.outdated.is_some()
    }

    /// Refuses to run nodes on a folder that needs an upgrade, or without a token.
    pub fn ensure_can_start(&self) -> Result<()> {
        ensure!(
            !self.needs_upgrade() && self.token.is_some(),
            "another build of fabric-bench started this fabric. Run `live down` on every machine, and \
             then `live up`, which keeps the fabric's messages"
        );
        Ok(())
    }

    /// What was chosen, for people.
    pub fn describe(&self) -> String {
        let Self { fabric, timing, layout, .. } = self;
        let hosts = fabric.topology.hosts().count();
        let (switches, here) = (layout.homes.len() - hosts, self.local_nodes().count());
        let seconds = |span| timing.in_wall_time(span).as_secs_f64();
        let mut lines = vec![
            format!("{hosts} hosts and {switches} switches, {here} of them on this machine"),
            format!("scheme: {}", fabric.scheme.name()),
            format!("pace: {} of simulated time a second", timing.pace),
            format!("longest round trip: {:.2} s", seconds(timing.longest_rtt)),
            format!("a silent neighbour is gone after {:.1} s", timing.silence.as_secs_f64()),
        ];
        lines.extend(timing.describe_timeouts(fabric));
        lines.join("\n")
    }

    /// The nodes that this machine runs.
    pub fn local_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.fabric.topology.nodes().filter(|&id| self.layout.is_here(id))
    }

    pub(crate) fn local_hosts(&self) -> impl Iterator<Item = NodeId> {
        self.local_nodes().filter(|&id| self.fabric.topology.is_host(id))
    }

    /// The nodes that keep a copy of the journal of `id`. A switch has none.
    pub(crate) fn backups_of(&self, id: NodeId) -> Vec<NodeId> {
        crate::wiring::backups_of(&self.fabric, &self.layout.homes, id)
    }

    pub(crate) fn kind(&self, id: NodeId) -> &'static str {
        if self.fabric.topology.is_host(id) { "host" } else { "switch" }
    }

    pub(crate) fn client_address(&self, id: NodeId) -> Option<std::net::SocketAddr> {
        self.fabric.topology.is_host(id).then(|| self.layout.client_address(id))
    }
}

//! The `checkpoint` table of a job.

use std::collections::BTreeSet;

use fabric_model::ids::{NodeId, Priority};
use fabric_model::invalid::{Invalid, require};
use fabric_model::topology::Topology;
use fabric_model::units::Bytes;
use fabric_model::workload::Storage;
use fabric_model::workload::job::{OpKind, Programs};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::TrafficBuilder;
use super::hosts::{Hosts, Placement};
use super::pool::{HostPool, HostRequest, Role};
use super::writes::{check_storage, default_block};
use crate::document::TomlNode;
use crate::error::Error;
use crate::keys::one;
use crate::topology::reach;

/// Periodic checkpoints. At the end of an iteration, each rank writes an equal shard to storage.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Checkpoint {
    /// The hosts that are written to. Successive ranks take successive hosts. A number of hosts is
    /// chosen by the job's `placement`.
    #[serde(default = "storage_hosts")]
    pub servers: Hosts,
    /// A checkpoint ends the last of every so many iterations.
    #[serde(default = "one::<u32>")]
    pub every: u32,
    /// Whether a rank waits for its shard to be acknowledged before its next iteration.
    #[serde(default = "yes")]
    pub blocking: bool,
    /// The size of the whole checkpoint of one job, before it is replicated. For a job that has a
    /// model, it is 14 bytes for each parameter unless it is set.
    bytes: Option<Bytes>,
    /// The largest message of a shard.
    #[serde(default = "default_block")]
    block: Bytes,
    /// How many blocks a rank may have unacknowledged.
    #[serde(default = "default_depth")]
    depth: u32,
    /// How many of the hosts each rank spreads its shard over, not counting replicas.
    #[serde(default = "one::<u32>")]
    stripes: u32,
    /// How many different hosts get each block. The rank sends every copy itself.
    #[serde(default = "one::<u32>")]
    replicas: u32,
    /// The priority of the writes. Unset, it is that of the job.
    priority: Option<Priority>,
}

fn storage_hosts() -> Hosts {
    Hosts::Storage
}

fn yes() -> bool {
    true
}

fn default_depth() -> u32 {
    Storage::default().depth
}

impl Checkpoint {
    /// Returns the request for its servers.
    pub fn request(&self, placement: Placement) -> HostRequest<'_> {
        HostRequest::new(&self.servers, Role::StorageServer, placement)
    }

    /// Takes its servers, and returns how the `ranks` of the job's `table` write to them.
    pub fn storage(
        &self,
        ranks: &[NodeId],
        placement: Placement,
        builder: &mut TrafficBuilder,
        table: &TomlNode,
    ) -> Result<Storage, Error> {
        let topology = builder.topology;
        builder
            .pool
            .apart_if_possible(|pool| self.take_and_check(ranks, placement, pool, topology, table))
    }

    fn take_and_check(
        &self,
        ranks: &[NodeId],
        placement: Placement,
        pool: &mut HostPool,
        topology: &Topology,
        table: &TomlNode,
    ) -> Result<Storage, Error> {
        let at_servers = |error: Error| error.at(table.location_of("checkpoint.servers"));
        let hosts = pool.take_apart_from(self.request(placement), ranks);
        let mut hosts = hosts.map_err(at_servers)?;
        let training = BTreeSet::from_iter(ranks);
        if matches!(self.servers, Hosts::All) {
            hosts.retain(|host| !training.contains(host));
        }
        let problem = match hosts.iter().find(|host| training.contains(host)) {
            Some(&both) => {
                let both = topology.name(both);
                Some(format!("{both} is both a rank and a checkpoint's server"))
            }
            None => hosts.is_empty().then(|| "no host is left for the checkpoint".to_owned()),
        };
        if let Some(problem) = problem {
            let remedy = "add a [storage] table, or name hosts that are not in the job";
            return Err(at_servers(Error::new(problem, remedy)));
        }
        let Self { block, depth, stripes, replicas, priority, .. } = *self;
        let mut storage =
            Storage { hosts, block, depth, stripes, replicas, priority, ..Storage::default() };
        storage.add_relays(ranks, topology);
        let senders = Vec::from_iter(ranks.iter().map(|&rank| storage.sender_for(rank)));
        let reached = reach::check_between(topology, &senders, &storage.hosts);
        reached.map_err(|error| {
            at_servers(error.offering("write to the hosts of a [storage] table"))
        })?;
        check_storage(&storage, "checkpoint.").map_err(|invalid| table.locate_error(invalid))?;
        Ok(storage)
    }

    /// Checks it for a job of this many `ranks` and `iterations`, and returns what each rank writes.
    /// The whole checkpoint has the `usual` size unless it is given one.
    pub fn shard(
        &self,
        ranks: usize,
        iterations: u32,
        usual: Option<Bytes>,
    ) -> Result<Bytes, Invalid> {
        let range = format!("from 1 to {iterations}, the number of iterations");
        require((1..=iterations).contains(&self.every), "checkpoint.every", &range)?;
        let whole = self.bytes.or(usual).unwrap_or_default();
        require(whole > Bytes::ZERO, "checkpoint.bytes", "the size of the whole checkpoint")?;
        Ok(Bytes(whole.0.div_ceil(ranks as u64)))
    }

    /// Ends each of the `programs` with a write, which waits for all its other operations. The
    /// checkpoint has the `usual` size unless it is given one.
    pub fn append_to(
        &self,
        programs: &mut Programs,
        iterations: u32,
        usual: Option<Bytes>,
    ) -> Result<(), Invalid> {
        let bytes = self.shard(programs.ranks.len(), iterations, usual)?;
        let write = OpKind::Write { bytes, every: self.every, is_blocking: self.blocking };
        let traffic = programs.traffic_named("checkpoint");
        for program in &mut programs.programs {
            let mut is_last = vec![true; program.ops.len()];
            for &earlier in program.ops.iter().flat_map(|op| &op.after) {
                if let Some(flag) = is_last.get_mut(earlier as usize) {
                    *flag = false;
                }
            }
            let last = (0..).zip(is_last).filter_map(|(index, is_last)| is_last.then_some(index));
            program.push("checkpoint", write, last, traffic);
        }
        Ok(())
    }
}

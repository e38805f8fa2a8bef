//! The `[[reads]]` tables.

use std::collections::BTreeSet;

use fabric_model::ids::{NodeId, Priority};
use fabric_model::invalid::{Invalid, require, require_positive};
use fabric_model::random::Random;
use fabric_model::topology::Topology;
use fabric_model::units::{Bytes, Duration};
use fabric_model::workload::{self, LoadKind, Read};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::TrafficBuilder;
use super::arrivals::{Arrival, Arrivals};
use super::hosts::{Hosts, Placement};
use super::pool::{HostPool, HostRequest, Role};
use crate::document::TomlNode;
use crate::error::Error;
use crate::keys::one;
use crate::topology::reach;

/// Storage reads, in each of which many servers answer one client at the same instant.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Reads {
    /// The hosts that answer. "all" leaves out the clients, or if those are "all" too, the client of each
    /// read. With `[storage]`, a number or "all" is taken from the storage hosts.
    servers: Hosts,
    /// The hosts that read. "all" leaves out the servers. With `[storage]`, a number or "all" is
    /// taken from the GPUs, whether or not they also train.
    clients: Hosts,
    /// How a number of servers or clients is chosen.
    #[serde(default)]
    placement: Placement,
    /// How many reads there are.
    #[serde(default = "one::<u32>")]
    count: u32,
    /// How many servers, drawn afresh each time, answer a read. Unset, all of them do.
    fan_in: Option<u32>,
    /// What each of those servers sends.
    bytes: Bytes,
    /// No read starts before this.
    #[serde(default)]
    start: Duration,
    /// Reads start at uniformly random times within this span.
    within: Option<Duration>,
    /// Reads start this far apart. With neither this nor `within`, they start together.
    every: Option<Duration>,
    /// The nth client reads in proportion to 1 / n^zipf. With 0, all read equally often.
    // Off by default, so that no client is favoured. Set it to model a few clients that do most of
    // the reading. It shapes the load, so no gain was measured. No journal entry covers it; see
    // docs/scenarios.md.
    #[serde(default)]
    zipf: f64,
    /// Whether the clients take turns, instead of being drawn at random.
    // Off by default, and no reason is recorded. Turn it on so that chance cannot give one client
    // several reads at once, which can make a requirement impossible. Its gain was not measured
    // alone. See journal/095-a-kestrel-that-someone-would-build.md.
    #[serde(default)]
    in_turn: bool,
    /// The label of its messages.
    #[serde(default = "default_tag")]
    tag: String,
    /// The priority of its messages.
    #[serde(default)]
    priority: Priority,
}

fn default_tag() -> String {
    "storage".into()
}

/// Adds a load for each of `all`, whose `tables` are in the same order.
pub(super) fn add_all(
    all: &[Reads],
    tables: &[TomlNode],
    seed: u64,
    builder: &mut TrafficBuilder,
) -> Result<(), Error> {
    let mut total = 0;
    for (number, (reads, table)) in (0..).zip(all.iter().zip(tables)) {
        let are_clients_servers = reads.is_among_same_hosts(builder);
        let (servers, clients) = match are_clients_servers {
            true => take_all(reads.requests()[0], builder)
                .map(|it| (it.clone(), it))
                .map_err(|it| it.at(table.location_of("servers")))?,
            false => take_servers_and_clients(reads.requests(), builder, table)?,
        };
        let most_fan_in = servers.len() - usize::from(are_clients_servers);
        let Reads { count, start, within, every, zipf, in_turn, .. } = *reads;
        let arrivals = Arrivals { count, start, within, every, zipf, in_turn };
        total += u64::from(count);
        let checked = arrivals.check(total, "reads").and_then(|()| reads.check(most_fan_in));
        checked.map_err(|invalid| table.locate_error(invalid))?;
        let drawn = arrivals.draw(clients.len(), Random::new(seed, "reads", number));
        let read = |Arrival { at, client, draw }| Read { at, client: clients[client], draw };
        let plan = workload::Reads {
            reads: drawn.into_iter().map(read).collect(),
            clients: clients.len(),
            fan_in: reads.fan_in.unwrap_or(most_fan_in as u32),
            are_clients_servers,
            bytes: builder.scale.bytes(reads.bytes),
        };
        let added = builder.add(&reads.tag, reads.priority, servers, LoadKind::Reads(plan));
        added.map_err(|error| error.at(&table.location))?;
    }
    Ok(())
}

impl Reads {
    /// For its servers and for its clients.
    pub fn requests(&self) -> [HostRequest<'_>; 2] {
        storage_requests(&self.servers, &self.clients, self.placement)
    }

    /// Its servers and its clients.
    pub fn sides_mut(&mut self) -> [&mut Hosts; 2] {
        [&mut self.servers, &mut self.clients]
    }

    /// Whether each read draws its client and its servers from the same hosts.
    fn is_among_same_hosts(&self, builder: &mut TrafficBuilder) -> bool {
        match (&self.servers, &self.clients) {
            (Hosts::All, Hosts::All) => builder.topology.storage_hosts().is_empty(),
            (Hosts::All | Hosts::Count(_), _) | (_, Hosts::All | Hosts::Count(_)) => false,
            _ => {
                let hosts = |it| BTreeSet::from_iter(builder.pool.take(it).unwrap_or_default());
                let [servers, clients] = self.requests().map(hosts);
                servers.len() > 1 && servers == clients
            }
        }
    }

    fn check(&self, servers: usize) -> Result<(), Invalid> {
        let fits = self.fan_in.is_none_or(|fan_in| (1..=servers).contains(&(fan_in as usize)));
        require(fits, "fan_in", &format!("1 to {servers}, the number of servers"))?;
        require_positive(self.bytes, "bytes")
    }
}

/// Returns the hosts of a `request` that serve and read alike, in ascending order. There are at least two, and all reach each other.
fn take_all(request: HostRequest, builder: &mut TrafficBuilder) -> Result<Vec<NodeId>, Error> {
    let mut hosts = builder.pool.take(request)?;
    if hosts.len() < 2 {
        return Err(Error::new("a read needs two hosts", "add hosts to the topology"));
    }
    hosts.sort_unstable();
    reach::check_all(builder.topology, &hosts)?;
    Ok(hosts)
}

/// Returns the requests for the `servers` and the `clients` of a table of reads or writes.
pub(super) fn storage_requests<'a>(
    servers: &'a Hosts,
    clients: &'a Hosts,
    placement: Placement,
) -> [HostRequest<'a>; 2] {
    let roles = [(servers, Role::StorageServer), (clients, Role::StorageClient)];
    roles.map(|(hosts, role)| HostRequest::new(hosts, role, placement))
}

/// Returns the hosts of [`storage_requests`]: at least one server and one client, and no host is both.
pub(super) fn take_servers_and_clients(
    requests: [HostRequest; 2],
    builder: &mut TrafficBuilder,
    table: &TomlNode,
) -> Result<(Vec<NodeId>, Vec<NodeId>), Error> {
    let topology = builder.topology;
    builder.pool.apart_if_possible(|pool| take_and_check(requests, pool, topology, table))
}

fn take_and_check(
    requests: [HostRequest; 2],
    pool: &mut HostPool,
    topology: &Topology,
    table: &TomlNode,
) -> Result<(Vec<NodeId>, Vec<NodeId>), Error> {
    let at = |key| move |error: Error| error.at(table.location_of(key));
    let [servers, clients] = pool.take_apart(requests);
    let (mut servers, mut clients) =
        (servers.map_err(at("servers"))?, clients.map_err(at("clients"))?);

    let serving: BTreeSet<_> = servers.iter().collect();
    let both: BTreeSet<_> = clients.iter().copied().filter(|host| serving.contains(host)).collect();
    match (requests[0].hosts, requests[1].hosts) {
        (Hosts::All, _) => servers.retain(|host| !both.contains(host)),
        (_, Hosts::All) => clients.retain(|host| !both.contains(host)),
        _ => {
            if let Some(host) = both.first() {
                let host = topology.name(*host);
                let problem = format!("{host} is both a server and a client");
                return Err(at("clients")(Error::new(problem, "list it as only one of them")));
            }
        }
    }
    if servers.is_empty() || clients.is_empty() {
        let problem = "no host is left over for \"all\"";
        return Err(at("servers")(Error::new(problem, "split the hosts into servers and clients")));
    }
    reach::check_between(topology, &servers, &clients).map_err(at("servers"))?;
    Ok((servers, clients))
}

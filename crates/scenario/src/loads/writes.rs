//! The `[[writes]]` tables.

use fabric_model::ids::Priority;
use fabric_model::invalid::{Invalid, require, require_positive};
use fabric_model::random::Random;
use fabric_model::units::{Bytes, Duration};
use fabric_model::workload::{self, LoadKind, Storage, Write, WriteStarts};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::TrafficBuilder;
use super::arrivals::{Arrival, Arrivals};
use super::hosts::{Hosts, Placement};
use super::pool::HostRequest;
use super::reads::{storage_requests, take_servers_and_clients};
use crate::document::TomlNode;
use crate::error::Error;
use crate::keys::one;

const MAX_DEPTH: u32 = 1024;
const MAX_REPLICAS: usize = 16;

/// Storage writes, in each of which one client sends its data and all replicas to several servers.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Writes {
    /// The hosts that are written to. "all" leaves out the clients. With `[storage]`, a number or
    /// "all" is taken from the storage hosts.
    servers: Hosts,
    /// The hosts that write. "all" leaves out the servers. With `[storage]`, a number or "all" is
    /// taken from the GPUs, whether or not they also train.
    clients: Hosts,
    /// How a number of servers or clients is chosen.
    #[serde(default)]
    placement: Placement,
    /// How many writes there are.
    #[serde(default = "one::<u32>")]
    count: u32,
    /// The size of each write, before it is replicated.
    bytes: Bytes,
    /// The fan-out: how many servers a write is spread over, not counting replicas. They are
    /// consecutive, and the first is drawn afresh each time.
    #[serde(default = "one::<u32>")]
    stripes: u32,
    /// How many different servers get each block. The client sends every copy itself.
    #[serde(default = "one::<u32>")]
    replicas: u32,
    /// The largest message of a write.
    #[serde(default = "default_block")]
    block: Bytes,
    /// How many blocks of one write may be unacknowledged. Unset, it is 8 or `stripes`, whichever is
    /// more.
    depth: Option<u32>,
    /// No write starts before this.
    #[serde(default)]
    start: Duration,
    /// Writes start at uniformly random times within this span.
    within: Option<Duration>,
    /// Writes start this far apart. With neither this nor `within`, they start together.
    every: Option<Duration>,
    /// The nth client writes in proportion to 1 / n^zipf. With 0, all write equally often.
    // Off by default, so that no client is favoured. Set it to model a few clients that do most of
    // the writing. It shapes the load, so no gain was measured. No journal entry covers it; see
    // docs/scenarios.md.
    #[serde(default)]
    zipf: f64,
    /// Whether the clients take turns, instead of being drawn at random.
    // Off by default, and no reason is recorded. Turn it on so that chance cannot give one client
    // several writes at once. No gain was measured.
    // journal/095-a-kestrel-that-someone-would-build.md covers it only for reads.
    #[serde(default)]
    in_turn: bool,
    /// The label of its messages.
    #[serde(default = "default_tag")]
    tag: String,
    /// The priority of its messages.
    #[serde(default)]
    priority: Priority,
}

pub(super) fn default_block() -> Bytes {
    Storage::default().block
}

fn default_tag() -> String {
    "writes".into()
}

/// Adds a load for each of `all`, whose `tables` are in the same order.
pub(super) fn add_all(
    all: &[Writes],
    tables: &[TomlNode],
    seed: u64,
    builder: &mut TrafficBuilder,
) -> Result<(), Error> {
    let mut total = 0;
    for (number, (writes, table)) in (0..).zip(all.iter().zip(tables)) {
        let (servers, clients) = take_servers_and_clients(writes.requests(), builder, table)?;
        let Writes { count, start, within, every, zipf, in_turn, .. } = *writes;
        let Writes { bytes, block, stripes, replicas, .. } = *writes;
        let arrivals = Arrivals { count, start, within, every, zipf, in_turn };
        let depth = writes.depth.unwrap_or(stripes.clamp(Storage::default().depth, MAX_DEPTH));
        let storage =
            Storage { hosts: servers, block, depth, stripes, replicas, ..Storage::default() };
        total += u64::from(count);
        (arrivals.check(total, "writes"))
            .and_then(|()| require_positive(bytes, "bytes"))
            .and_then(|()| check_storage(&storage, ""))
            .map_err(|invalid| table.locate_error(invalid))?;

        let write =
            |Arrival { at, client, draw }| Write { at, writer: client as u32, draw: draw as u32 };
        let drawn = arrivals.draw(clients.len(), Random::new(seed, "writes", number));
        let starts = WriteStarts::Planned(drawn.into_iter().map(write).collect());
        let bytes = builder.scale.bytes(bytes);
        let kind = LoadKind::Writes(workload::Writes { storage, bytes, starts });
        let added = builder.add(&writes.tag, writes.priority, clients, kind);
        added.map_err(|error| error.at(&table.location))?;
    }
    Ok(())
}

impl Writes {
    /// For its servers and for its clients.
    pub fn requests(&self) -> [HostRequest<'_>; 2] {
        storage_requests(&self.servers, &self.clients, self.placement)
    }

    /// Its servers and its clients.
    pub fn sides_mut(&mut self) -> [&mut Hosts; 2] {
        [&mut self.servers, &mut self.clients]
    }
}

/// Checks the keys that say how writes are spread. Each is blamed with this `prefix` before it.
pub(super) fn check_storage(storage: &Storage, prefix: &str) -> Result<(), Invalid> {
    let require_up_to = |value: u32, key: &str, most: usize, reason: &str| {
        let range = format!("from 1 to {most}{reason}");
        require((1..=most).contains(&(value as usize)), &format!("{prefix}{key}"), &range)
    };
    let servers = storage.hosts.len();
    require_positive(storage.block, &format!("{prefix}block"))?;
    require_up_to(storage.depth, "depth", MAX_DEPTH as usize, "")?;
    require_up_to(storage.stripes, "stripes", servers, ", the number of servers")?;
    require_up_to(storage.replicas, "replicas", servers, ", the number of servers")?;
    require_up_to(storage.replicas, "replicas", MAX_REPLICAS, "")
}

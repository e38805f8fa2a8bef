//! The `[[background]]` tables.

use fabric_model::ids::{NodeId, Priority};
use fabric_model::invalid::{Invalid, require, require_fraction, require_positive};
use fabric_model::topology::Topology;
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::workload::{self, LoadKind, Sizes};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::hosts::{Hosts, Placement};
use super::pool::{HostRequest, Role};
use super::sizes::Distribution;
use super::{LoadScale, TrafficBuilder, check_end, placement};
use crate::document::TomlNode;
use crate::error::Error;
use crate::inputs::Inputs;
use crate::topology::reach;

/// Messages that each host starts at the times of a Poisson process.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Background {
    /// The hosts that send and receive.
    hosts: Hosts,
    /// How a number of hosts is chosen.
    #[serde(default)]
    placement: Placement,
    /// Whether hosts send only to a partner: the first with the second, and so on. Otherwise each
    /// message goes to any of the others. Hosts that are not listed get partners in other scale-up domains.
    // Off by default, and no reason is recorded. Turn it on for bystanders that share no receiver,
    // as in Kestrel. It shapes the load, so no gain was measured. No journal entry covers it; see
    // docs/scenarios.md.
    #[serde(default)]
    pairs: bool,
    /// The size of every message. Give this or `sizes`.
    bytes: Option<Bytes>,
    /// A distribution of sizes.
    sizes: Option<Distribution>,
    /// The payload that each host offers, as a share of its link's rate. A host with several links
    /// offers that share of their rates added up, apart from a link to a separate storage network.
    load: f64,
    /// No message starts before this.
    #[serde(default)]
    start: Duration,
    /// For how long messages keep starting.
    duration: Duration,
    /// The label of its messages.
    #[serde(default = "default_tag")]
    tag: String,
    /// The priority of its messages.
    #[serde(default)]
    priority: Priority,
}

fn default_tag() -> String {
    "background".into()
}

/// Adds a load for each of `all`, whose `tables` are in the same order. No load may follow them.
pub(super) fn add_all(
    all: &[Background],
    tables: &[TomlNode],
    builder: &mut TrafficBuilder,
) -> Result<(), Error> {
    let mut placed = Vec::new();
    for (load, table) in all.iter().zip(tables) {
        let hosts = load.hosts(builder).map_err(|error| error.at(table.location_of("hosts")))?;
        placed.push((load, table, hosts));
    }
    let id_stride = placed.iter().map(|(_, _, hosts)| hosts.len() as u64).sum();
    for (load, table, hosts) in placed {
        let locate_error = |invalid| table.locate_error(invalid);
        let plan = load.plan(id_stride, builder.scale).map_err(locate_error)?;
        let ids =
            max_messages(&plan, builder.topology).map_err(locate_error)?.saturating_mul(id_stride);
        let added = builder
            .id_after(ids)
            .and_then(|_| builder.add(&load.tag, load.priority, hosts, LoadKind::Background(plan)));
        added.map_err(|error| error.at(&table.location))?;
    }
    Ok(())
}

impl Background {
    pub fn import(
        &mut self,
        table: &TomlNode,
        inputs: &mut Inputs,
        warnings: &mut Vec<String>,
    ) -> Result<(), Error> {
        self.sizes.as_mut().map_or(Ok(()), |sizes| sizes.import(table, inputs, warnings))
    }

    /// If `is_crowded`, packed or scheduled hosts leave as many servers as they can to other loads.
    pub fn request(&self, is_crowded: bool) -> HostRequest<'_> {
        let request = HostRequest::new(&self.hosts, Role::Peer, self.placement);
        let is_drawn = matches!(self.hosts, Hosts::Count(_));
        HostRequest {
            in_pairs: self.pairs,
            is_compact: is_crowded && is_drawn && request.is_packed(),
            ..request
        }
    }

    fn hosts(&self, builder: &mut TrafficBuilder) -> Result<Vec<NodeId>, Error> {
        let mut hosts = builder.pool.take(self.request(builder.is_crowded))?;
        require(hosts.len() >= 2, "hosts", "at least 2 hosts")?;
        let group = if self.pairs { 2 } else { hosts.len() };
        require(hosts.len().is_multiple_of(group), "hosts", "an even number, to make pairs")?;
        if self.pairs && !matches!(self.hosts, Hosts::Listed(_)) {
            placement::separate_partners(&mut hosts, builder.topology);
        }
        hosts.chunks(group).try_for_each(|group| reach::check_all(builder.topology, group))?;
        Ok(hosts)
    }

    fn plan(&self, id_stride: u64, scale: LoadScale) -> Result<workload::Background, Invalid> {
        require_fraction(self.load, "load")?;
        require_positive(self.duration, "duration")?;
        check_end(self.start, self.duration, "duration")?;
        let sizes = match (self.bytes, &self.sizes) {
            (Some(bytes), None) => {
                require_positive(bytes, "bytes").map(|()| Sizes::fixed(bytes))?
            }
            (None, Some(distribution)) => distribution.sizes(),
            _ => {
                let remedy = "give exactly one of them; \"none\" unsets the other";
                return Err(Invalid::new(
                    &["sizes"],
                    "this needs either `bytes` or `sizes`",
                    remedy,
                ));
            }
        };
        let from = Time::ZERO + self.start;
        let until = from + self.duration;
        Ok(workload::Background {
            in_pairs: self.pairs,
            sizes,
            load: scale.share_of_link(self.load),
            from,
            until,
            id_stride,
        })
    }
}

/// More messages than any host will start, wherever the seed has placed the load.
fn max_messages(plan: &workload::Background, topology: &Topology) -> Result<u64, Invalid> {
    let rates = topology.hosts().map(|host| topology.nic_rate(host));
    let offered = |span| rates.map(|rate| rate.bytes_in(span)).fold(0.0, f64::max) * plan.load;
    let per_nanosecond = offered(Duration::from_nanos(1)) / plan.sizes.mean();
    if per_nanosecond > 1.0 {
        let problem = "a host would start more than one message every nanosecond";
        return Err(Invalid::new(
            &["bytes", "sizes"],
            problem,
            "use larger messages or a lower `load`",
        ));
    }
    let expected = per_nanosecond * (plan.until - plan.from).as_nanos() as f64;
    Ok(2 * expected as u64 + 1000)
}

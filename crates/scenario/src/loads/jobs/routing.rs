//! The `routing` table: how tokens get to their experts and back.

use fabric_model::ids::NodeId;
use fabric_model::invalid::{Invalid, require};
use fabric_model::topology::Topology;
use fabric_model::workload::Operation::AllToAll;
use fabric_model::workload::job::{OpKind, PointToPoint, Slot};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::builder::{ProgramBuilder, whole};
use super::model::{Shape, VALUE_BYTES};
use super::slots::{EXPERT, EXPERT_LOCAL};

/// An FP8 value takes a byte, and each 128 of them share a scale of four bytes.
const FP8_VALUE_BYTES: f64 = 1.0 + 4.0 / 128.0;

/// How tokens get to their experts and back.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct TokenRouting {
    /// How many bits a value has on its way to the experts: 16, or 8 for FP8. It returns in 16.
    dispatch_bits: u32,
    /// Whether a token crosses the network only once for each server that has some of its experts,
    /// and is passed on there over NVLink, as in DeepEP's normal kernels.
    // Off by default, since NCCL's all-to-all sends a copy for each expert. Turn it on for a job that
    // uses DeepEP. It halves DeepSeek-V3's expert traffic on the network. See journal/350-todays-jobs.md.
    once_per_server: bool,
    /// How many times the mean number of tokens the busiest rank of an expert group gets. The other
    /// ranks share the rest equally.
    imbalance: f64,
    /// Whether `once_per_server` also holds for the tokens that the busiest rank gets beyond the others, as
    /// in DeepEP. Otherwise those travel once for each expert.
    merges_excess: bool,
}

impl Default for TokenRouting {
    fn default() -> Self {
        Self { dispatch_bits: 16, once_per_server: false, imbalance: 1.0, merges_excess: true }
    }
}

/// A rank's place in its expert group, which decides its program if the experts are uneven.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Place {
    Other,
    /// The first rank of the group, which gets the most tokens.
    Busiest,
    /// A rank that passes tokens on to the busiest over NVLink.
    BesideBusiest,
}

/// The two exchanges of a layer's tokens.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Exchange {
    Dispatch,
    Combine,
}

/// The exchanges of an expert group. Sizes are in copies of one rank's tokens.
///
/// Each exchange is an even all-to-all on [`EXPERT`], and another on [`EXPERT_LOCAL`] at the same time.
/// What the busiest rank gets beyond the others travels in sends beside them.
pub(super) struct Routes {
    /// The size of an [`EXPERT`] communicator.
    servers: u32,
    /// The size of an [`EXPERT_LOCAL`] communicator.
    per_server: u32,
    copies: Copies,
    /// The size of a dispatch over that of a combine.
    dispatch_share: f64,
    /// The tokens of the busiest rank over the mean.
    heavy_load: f64,
    /// The same for any other rank.
    light_load: f64,
}

/// How many copies of one rank's tokens each part of an exchange has.
struct Copies {
    /// The buffer of the all-to-all on [`EXPERT`].
    across: f64,
    /// The buffer of the all-to-all on [`EXPERT_LOCAL`].
    local: f64,
    /// The same on the busiest rank's server.
    local_at_busiest: f64,
    /// What each rank has for the busiest rank's server beyond the all-to-all.
    excess_across: f64,
    /// What each rank has for the busiest rank itself beyond the all-to-all.
    excess_local: f64,
}

impl TokenRouting {
    /// Returns the routes of groups of this many `ranks`, whose members lie `stride` apart among the `hosts`.
    pub fn routes(
        &self,
        shape: &Shape,
        (ranks, stride): (u32, u32),
        hosts: &[NodeId],
        topology: &Topology,
    ) -> Result<Routes, Invalid> {
        require([8, 16].contains(&self.dispatch_bits), "routing.dispatch_bits", "8 or 16")?;
        let (size, heavy_load) = (f64::from(ranks), self.imbalance);
        let range = format!("1, or between 1 and the {ranks} ranks of an expert group");
        let is_possible = heavy_load == 1.0 || (1.0..size).contains(&heavy_load);
        require(is_possible, "routing.imbalance", &range)?;
        let light_load = if ranks > 1 { (size - heavy_load) / (size - 1.0) } else { 1.0 };
        let per_server = match self.once_per_server {
            true => ranks_per_domain(ranks, stride, hosts, topology)?,
            false => 1,
        };
        let servers = ranks / per_server;
        let experts = f64::from(shape.experts_per_token);
        let with_plain_excess = |across: f64, local: f64| {
            let excess = experts * (heavy_load - light_load) / size;
            let (across, local) = (across * light_load, local * light_load);
            Copies {
                across,
                local,
                local_at_busiest: local,
                excess_across: excess,
                excess_local: excess,
            }
        };
        let copies = if !self.once_per_server {
            with_plain_excess(experts, 0.0)
        } else if self.merges_excess {
            Copies::merged(shape, (servers, per_server), (heavy_load, light_load))
        } else {
            let even = Copies::merged(shape, (servers, per_server), (1.0, 1.0));
            with_plain_excess(even.across, even.local)
        };
        let dispatched = if self.dispatch_bits == 8 { FP8_VALUE_BYTES } else { VALUE_BYTES };
        let dispatch_share = dispatched / VALUE_BYTES;
        Ok(Routes { servers, per_server, copies, dispatch_share, heavy_load, light_load })
    }
}

impl Copies {
    /// Returns the copies if no server and no rank gets a token twice. The loads are multiples of the mean.
    ///
    /// Each of a token's experts is on a rank with a chance in proportion to that rank's load. A token that
    /// may use only some servers chooses those in the same proportions.
    fn merged(
        shape: &Shape,
        (servers, per_server): (u32, u32),
        (heavy_load, light_load): (f64, f64),
    ) -> Self {
        let allowed = f64::from(servers.min(shape.servers_per_token.unwrap_or(servers)));
        let (servers, per_server) = (f64::from(servers), f64::from(per_server));
        let [heavy_rank, light_rank] =
            [heavy_load, light_load].map(|it| it / (servers * per_server));
        let light_server = light_rank * per_server;
        let heavy_server = light_server + (heavy_rank - light_rank);
        let heavy_chosen = (allowed * heavy_server).min(1.0);
        let light_chosen =
            if servers > 1.0 { (allowed - heavy_chosen) / (servers - 1.0) } else { 1.0 };
        // The chance that any of a token's experts is in a place that has this share of them.
        let any =
            |share: f64| 1.0 - libm::pow(1.0 - share.min(1.0), shape.experts_per_token.into());
        let reaches_server = |share: f64, chosen: f64| any(share).min(chosen);
        let reaches_rank = |share: f64, chosen: f64| chosen * any(share / chosen);
        let to_light_server = reaches_server(light_server, light_chosen);
        let beside_busiest = reaches_rank(light_rank, heavy_chosen);
        Self {
            across: servers * to_light_server,
            local: servers * per_server * reaches_rank(light_rank, light_chosen),
            local_at_busiest: servers * per_server * beside_busiest,
            excess_across: reaches_server(heavy_server, heavy_chosen) - to_light_server,
            excess_local: reaches_rank(heavy_rank, heavy_chosen) - beside_busiest,
        }
    }
}

/// Returns how many members of each expert group share a scale-up domain.
fn ranks_per_domain(
    ranks: u32,
    stride: u32,
    hosts: &[NodeId],
    topology: &Topology,
) -> Result<u32, Invalid> {
    let mut counts = Vec::new();
    for groups in hosts.chunks((ranks * stride) as usize) {
        for first in 0..stride as usize {
            let members = Vec::from_iter(groups[first..].iter().step_by(stride as usize));
            let domains = members.chunk_by(|&&a, &&b| topology.share_domain(a, b));
            counts.extend(domains.map(|it| it.len() as u32));
        }
    }
    if counts.iter().all(|&count| count == counts[0]) {
        return Ok(counts[0]);
    }
    Err(Invalid::new(
        &["routing.once_per_server", "routing"],
        "the expert groups do not have equally many ranks in each scale-up domain",
        "give each group whole servers, or remove `routing.once_per_server`",
    ))
}

impl Routes {
    /// Refuses a load above what the busiest rank would get if every token chose all of its experts.
    pub fn check_imbalance(&self, shape: &Shape) -> Result<(), Invalid> {
        let (ranks, chosen) = (self.servers * self.per_server, shape.experts_per_token.max(1));
        let held = shape.experts.div_ceil(ranks).clamp(1, chosen);
        let most = f64::from(ranks) * f64::from(held) / f64::from(chosen);
        let limit =
            format!("at most {most}, at which every token goes to all of one rank's experts");
        require(self.heavy_load <= most, "routing.imbalance", &limit)
    }

    /// Returns the size of an [`EXPERT_LOCAL`] communicator.
    pub fn local_ranks(&self) -> u32 {
        self.per_server
    }

    /// Returns the places that need a program each, in the order of their numbers.
    pub fn places(&self) -> &'static [Place] {
        match (self.heavy_load > 1.0, self.per_server > 1) {
            (false, _) => &[Place::Other],
            (true, false) => &[Place::Other, Place::Busiest],
            (true, true) => &[Place::Other, Place::Busiest, Place::BesideBusiest],
        }
    }

    /// Returns the place of the rank at this `position` in its group.
    pub fn place(&self, position: u32) -> Place {
        match position {
            _ if self.heavy_load == 1.0 || position >= self.per_server => Place::Other,
            0 => Place::Busiest,
            _ => Place::BesideBusiest,
        }
    }

    /// Returns how many times the mean number of tokens a rank at this `place` computes.
    pub fn load(&self, place: Place) -> f64 {
        if place == Place::Busiest { self.heavy_load } else { self.light_load }
    }

    /// Adds an `exchange` of tokens that take so many `bytes` in 16 bits. Everything after it waits for it.
    pub fn add(
        &self,
        builder: &mut ProgramBuilder,
        name: &str,
        exchange: Exchange,
        place: Place,
        bytes: f64,
    ) {
        let is_dispatch = exchange == Exchange::Dispatch;
        let bytes = if is_dispatch { bytes * self.dispatch_share } else { bytes };
        let (after, mut ends) = (builder.frontier.clone(), Vec::new());
        let Copies { across, local, local_at_busiest, excess_across, excess_local } = self.copies;
        let local = if place == Place::Other { local } else { local_at_busiest };
        for (on, ranks, copies) in
            [(EXPERT, self.servers, across), (EXPERT_LOCAL, self.per_server, local)]
        {
            if ranks > 1 {
                ends.push(builder.call(name, on, AllToAll, bytes * copies, &after));
            }
        }
        // The first rank of a communicator has the excess from all the others, and returns it to them.
        let mut add_excess = |communicator: Slot, ranks: u32, is_first: bool, copies: f64| {
            for peer in if is_first { 1..ranks } else { 0..1 } {
                let it = PointToPoint { communicator, peer, key: 0, bytes: whole(bytes * copies) };
                let kind = if is_first == is_dispatch { OpKind::Receive } else { OpKind::Send };
                ends.push(builder.communicate(name, communicator, kind(it), &after));
            }
        };
        if self.heavy_load > 1.0 {
            add_excess(EXPERT, self.servers, place != Place::Other, excess_across);
        }
        if place != Place::Other {
            let of_rail = excess_local * f64::from(self.servers);
            add_excess(EXPERT_LOCAL, self.per_server, place == Place::Busiest, of_rail);
        }
        if !ends.is_empty() {
            builder.frontier = ends;
        }
    }
}

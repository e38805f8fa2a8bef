//! The `[topology]` table: a star, a Clos, a fabric with rails, a list of cables, or any graph from a file. The
//! `[servers]` and `[storage]` tables say what its hosts are.

mod cabled;
mod cables;
mod clos;
mod hpcc;
mod htsim;
mod lengths;
mod rails;
pub(crate) mod reach;
mod roles;
mod servers;
mod simai;
mod storage;
mod upper_tiers;
mod wiring;

use fabric_model::invalid::{Invalid, require};
use fabric_model::topology::{Link, Medium, Topology};
use fabric_model::units::{Duration, Rate};
use schemars::JsonSchema;
use serde::de::Error as _;
use serde::{Deserialize, Serialize};

use crate::document::TomlNode;
use crate::error::Error;
use crate::inputs::Inputs;
use cabled::Cabled;
pub(crate) use cables::clear_overridden;
use cables::{DEFAULT_CABLE, LinkOverrides, NamedLinks, apply_overrides};
use clos::Clos;
use lengths::Lengths;
use rails::{RailKind, Rails};
use roles::Roles;
pub use servers::Gpu;
pub(crate) use servers::Servers;
pub(crate) use storage::Storage;
use wiring::{Wiring, check_ports};

/// Nodes and links.
#[derive(Debug, Clone, Serialize, JsonSchema)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub(crate) enum TopologySpec {
    /// Hosts on one switch.
    Star(Star),
    /// A Clos of two or three tiers.
    Clos(Box<Clos>),
    /// NIC k of every server in a group goes to the same leaf, and spines join all leaves. The
    /// kind "rail-only" has nothing that joins one rail to another, and "multi-plane" splits each NIC
    /// over separate copies of the fabric. Counts of switches are for each plane, and in a rail-only
    /// fabric for each rail.
    RailOptimised(Box<Rails>),
    /// As rail-optimised, but nothing joins one rail to another.
    RailOnly(Box<Rails>),
    /// As rail-optimised, but each NIC is split over two or more separate copies of the fabric.
    MultiPlane(Box<Rails>),
    /// Any fabric, as lists of its named devices and its cables. `config import` writes these.
    Cables(Box<Cabled>),
    /// Any graph in the format of HPCC's ns-3 or of SimAI, or a fat tree in that of htsim.
    File(Graph),
}

/// A topology, with what its file says about the switches.
#[derive(Debug)]
pub(crate) struct BuiltTopology {
    pub topology: Topology,
    /// The value for `switch.latency`, if the file gives one.
    pub switch_latency: Option<Duration>,
}

/// Hosts on one switch, whose id follows theirs.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Star {
    /// How many hosts there are.
    hosts: u32,
    /// Every link's rate.
    #[serde(default = "default_rate")]
    rate: Rate,
    /// Every link's delay, one way. It is 1 µs if there is no `length` either.
    delay: Option<Duration>,
    /// The length of every link's cable, in place of `delay`. Hosts take a list in turn.
    length: Option<Lengths>,
    /// What cables that have a `length` are made of. Unset, they are copper up to 5 m, and
    /// otherwise fibre.
    medium: Option<Medium>,
    /// The probability that a link loses a packet.
    // Off by default, so that links are healthy. Set it to test recovery from loss. It has no gain,
    // and journal/007-paths.md has what it costs.
    #[serde(default)]
    loss: f64,
    /// Overrides for the links between two nodes. Of two that name the same link, the later wins.
    #[serde(default)]
    links: Vec<NamedLinks>,
}

/// A topology file.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Graph {
    /// The path of the file, relative to the scenario file.
    file: String,
    /// Replaces every link's rate.
    rate: Option<Rate>,
    /// Replaces every link's delay.
    delay: Option<Duration>,
    /// Replaces every link's delay by that of a cable of this length. The file's links take a list
    /// in turn.
    length: Option<Lengths>,
    /// What cables that have a `length` are made of. Unset, they are copper up to 5 m, and
    /// otherwise fibre.
    medium: Option<Medium>,
    /// Replaces every link's probability of losing a packet.
    loss: Option<f64>,
    /// Overrides for the links between two nodes. Of two that name the same link, the later wins.
    #[serde(default)]
    links: Vec<NamedLinks>,
}

fn default_rate() -> Rate {
    DEFAULT_CABLE.rate
}

/// Gives a generated fabric the default `delay` if it has no `length` either, so that the resolved
/// scenario shows it.
fn fill_in_delay(delay: &mut Option<Duration>, length: Option<&Lengths>) {
    if length.is_none() {
        delay.get_or_insert(DEFAULT_CABLE.delay);
    }
}

const KINDS: &[&str] =
    &["star", "clos", "rail-optimised", "rail-only", "multi-plane", "cables", "file"];

impl TopologySpec {
    /// Looks at `kind` first, because serde forgets locations when it reads a tagged enum.
    pub fn read(table: &TomlNode) -> Result<Self, Error> {
        table.entries()?;
        let rest = table.only(|key| key != "kind");
        let shape = match table.read("kind")? {
            Some("star") => Star::deserialize(&rest).map(Self::Star),
            Some("clos") => Box::deserialize(&rest).map(Self::Clos),
            Some("rail-optimised" | "rail-optimized") => {
                Box::deserialize(&rest).map(Self::RailOptimised)
            }
            Some("rail-only") => Box::deserialize(&rest).map(Self::RailOnly),
            Some("multi-plane") => Box::deserialize(&rest).map(Self::MultiPlane),
            Some("cables") => Box::deserialize(&rest).map(Self::Cables),
            Some("file") => Graph::deserialize(&rest).map(Self::File),
            Some(other) => Err(Error::unknown("kind", other, KINDS)),
            None => Err(Error::missing_field("kind")),
        };
        shape.map_err(|error| error.at(table.location_of("kind")))
    }

    /// Builds it with these `servers` and this `storage`, and fills in the defaults that depend on
    /// other keys. `root` is the whole scenario.
    pub fn build(
        &mut self,
        (servers, storage): (Option<&mut Servers>, Option<&mut Storage>),
        root: &TomlNode,
        inputs: &mut Inputs,
        warnings: &mut Vec<String>,
    ) -> Result<BuiltTopology, Error> {
        let table = root.get("topology").unwrap_or(root);
        // Keys are those of `[topology]`, unless they start with the name of one of the other tables.
        let mut tables = root.only(|key| ["servers", "storage"].contains(&key));
        tables.location = table.location.clone();
        tables.merge(table)?;
        let locate_error = |invalid| tables.locate_error(invalid);
        let mut roles = Roles::new(servers, storage).map_err(locate_error)?;
        let topology = match self {
            Self::Star(star) => star.build(roles),
            Self::Clos(clos) => clos.build(roles),
            Self::RailOptimised(rails) => rails.build(RailKind::Optimised, roles),
            Self::RailOnly(rails) => rails.build(RailKind::Only, roles),
            Self::MultiPlane(rails) => rails.build(RailKind::MultiPlane, roles),
            Self::Cables(cabled) => {
                let expected =
                    "left out, since storage hosts have the role \"storage\" in `devices`";
                require(roles.storage.is_none(), "storage", expected).map_err(locate_error)?;
                Ok(cabled.build(roles.servers_table(), &tables)?)
            }
            Self::File(graph) => {
                let mut built = graph.build(table, inputs, warnings)?;
                built.topology = roles.apply_to_file(built.topology).map_err(locate_error)?;
                return Ok(built);
            }
        };
        Ok(BuiltTopology { topology: topology.map_err(locate_error)?, switch_latency: None })
    }
}

impl Star {
    fn build(&mut self, mut roles: Roles) -> Result<Topology, Invalid> {
        let (hosts, most) = (self.hosts as usize, Topology::MAX_PORTS);
        let expected = format!("2 to {most}, the most ports that a switch may have");
        require((2..=most).contains(&hosts), "hosts", &expected)?;
        fill_in_delay(&mut self.delay, self.length.as_ref());
        let Self { rate, delay, length, medium, loss, .. } = self.clone();
        let all = LinkOverrides { rate: Some(rate), delay, length, medium, loss: Some(loss) };
        all.check("")?;
        let mut wiring = Wiring::default();
        let (hosts, switch) = (wiring.add_hosts(self.hosts), wiring.add_switches(1));
        roles.assign(vec![hosts.iter().collect()])?;
        let ports = hosts.iter().map(|host| u64::from(roles.links_of(host))).sum();
        check_ports(ports, "the switch", &["hosts"])?;
        roles.link_hosts(&mut wiring, (hosts, switch), &all);
        roles.finish(wiring, hosts, [&all, &all], &self.links)
    }
}

impl Graph {
    fn build(
        &mut self,
        table: &TomlNode,
        inputs: &mut Inputs,
        warnings: &mut Vec<String>,
    ) -> Result<BuiltTopology, Error> {
        let locate_error = |invalid| table.locate_error(invalid);
        let Self { rate, delay, length, medium, loss, .. } = self.clone();
        let all = LinkOverrides { rate, delay, length, medium, loss };
        all.check("").map_err(locate_error)?;
        let source = inputs.import(&mut self.file, table.location_of("file"))?;
        warnings.extend(source.warning_if_cut());
        if htsim::recognises(&source) {
            return htsim::read(&source, &all, &self.links, warnings);
        }
        let change = |links: &mut [Link]| {
            apply_overrides(links, |index, _| (&all, index), &self.links).map_err(locate_error)
        };
        let topology = if simai::recognises(&source) {
            simai::read(&source, change, warnings)?
        } else {
            hpcc::read(&source, change, warnings)?
        };
        Ok(BuiltTopology { topology, switch_latency: None })
    }
}

/// Refuses a fabric whose forwarding tables would not fit in memory.
fn check_tables(topology: &Topology, keys: &[&str]) -> Result<(), Invalid> {
    const MAX_ENTRIES: usize = 1 << 28;
    let switches = topology.node_count() - topology.hosts().count();
    let entries = switches * topology.forwarding_entries();
    if entries <= MAX_ENTRIES {
        return Ok(());
    }
    Err(Invalid::new(
        keys,
        format!("the forwarding tables of its {switches} switches would have {entries} entries"),
        format!("use fewer switches, for at most {MAX_ENTRIES}"),
    ))
}

/// Refuses a fabric that is too large to build, and blames `keys`.
fn check_size(nodes: u64, switches: u64, links: u64, keys: &[&str]) -> Result<(), Invalid> {
    let limits =
        [(nodes, 1 << 20, "nodes"), (switches, 1 << 16, "switches"), (links, 1 << 23, "links")];
    match limits.into_iter().find(|(count, most, _)| count > most) {
        Some((count, most, what)) => Err(Invalid::new(
            keys,
            format!("the fabric would have {count} {what}"),
            format!("use at most {most}"),
        )),
        None => Ok(()),
    }
}

//! Faults: listed in `[[faults]]` tables or a file, or drawn from the seed.

mod csv;
mod effect;
mod nodes;
mod random;
mod rates;

use fabric_model::fault::{FailurePlan, Fault, FaultKind};
use fabric_model::ids::{NodeId, PortId, Priority};
use fabric_model::invalid::{Invalid, require};
use fabric_model::settings::Settings;
use fabric_model::topology::Topology;
use fabric_model::units::{Duration, Rate, Time};
use fabric_model::workload::{Load, LoadKind};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::document::TomlNode;
use crate::error::Error;
use crate::inputs::Inputs;
use crate::keys::one;
use effect::{Effect, Kind};
use nodes::Nodes;
use random::RandomFaults;
use rates::Failures;

/// The keys that describe faults.
pub(crate) const FAULT_KEYS: [&str; 4] = ["faults", "failures", "fault_file", "random_faults"];

/// The most faults that one table may make.
const MOST: u32 = 100_000;
/// The most in a scenario, since every node looks through all of them.
const MAX_IN_ALL: usize = 1_000_000;

/// What goes wrong in a scenario.
#[derive(Debug, Clone, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub(crate) struct Faults {
    /// Faults at set times.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    faults: Vec<Listed>,
    /// A CSV file of more faults, with the columns `at_ns,kind,a,b,for_ns`.
    #[serde(skip_serializing_if = "Option::is_none")]
    fault_file: Option<String>,
    /// Faults drawn from the seed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    random_faults: Vec<RandomFaults>,
    /// How often parts fail. Each seed has one such failure, and the verdict gives the GPU-hours that
    /// failures cost in a year.
    #[serde(skip_serializing_if = "Option::is_none")]
    failures: Option<Failures>,
}

/// A fault at a set time.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Listed {
    /// What it does.
    kind: Kind,
    /// The node that it strikes, or one end of the links. Several nodes are struck together.
    a: Nodes,
    /// The other end of the links.
    b: Option<NodeId>,
    /// Strikes only this one of the links between them, counted from 1.
    link: Option<usize>,
    /// Strikes only the link at this port of `a`, by a name such as "Ethernet80" or by its number in quotes. Then
    /// `b` may be left out.
    #[serde(skip_serializing_if = "Option::is_none")]
    a_port: Option<String>,
    /// The one priority that a `pause_storm` pauses.
    #[serde(skip_serializing_if = "Option::is_none")]
    priority: Option<Priority>,
    /// The rate that a `slow_link`, a `slow_receiver` or a `slow_sender` has. A link's is at least a sixteenth of its own.
    rate: Option<Rate>,
    /// The share of bits that `bit_errors` corrupts, after error correction.
    ber: Option<f64>,
    /// When it begins.
    at: Duration,
    /// How long it lasts. Unset, it is for ever.
    #[serde(rename = "for")]
    lasts: Option<Duration>,
    /// How many times it strikes. More than once makes a flapping link.
    #[serde(default = "one::<u32>")]
    times: u32,
    /// The time from one of those to the next.
    every: Option<Duration>,
}

impl Faults {
    /// Whether the seed decides any of them.
    pub fn are_drawn(&self) -> bool {
        !self.random_faults.is_empty() || self.failures.is_some()
    }

    /// The faults that no seed changes, checked against `topology`.
    pub fn import(
        &mut self,
        root: &TomlNode,
        topology: &Topology,
        inputs: &mut Inputs,
        warnings: &mut Vec<String>,
    ) -> Result<Vec<Fault>, Error> {
        let mut faults = Vec::new();
        for (listed, table) in self.faults.iter().zip(root.items("faults")) {
            faults.extend(listed.expand(topology).map_err(|invalid| table.locate_error(invalid))?);
            require_few(faults.len()).map_err(|error| error.at(&table.location))?;
        }
        let mut drawn = 0;
        for (random, table) in self.random_faults.iter().zip(root.items("random_faults")) {
            random.validate(topology).map_err(|invalid| table.locate_error(invalid))?;
            drawn += random.count as usize;
            require_few(faults.len() + drawn).map_err(|error| error.at(&table.location))?;
        }
        if let Some((failures, table)) = self.failures.as_ref().zip(root.get("failures")) {
            failures.validate(topology, table)?;
        }
        if let Some(name) = &mut self.fault_file {
            let source = inputs.import(name, root.location_of("fault_file"))?;
            faults.extend(csv::read(&source, topology, inputs.are_of_stored_run(), warnings)?);
            warnings.extend(source.warning_if_cut());
        }
        Ok(faults)
    }

    /// Refuses failure rates unless the `loads` have jobs whose iterations can show what a failure costs.
    pub fn check_jobs(&self, root: &TomlNode, loads: &[Load]) -> Result<(), Error> {
        let iterations = loads.iter().filter_map(|load| match &load.kind {
            LoadKind::Job(job) => Some(job.iterations),
            _ => None,
        });
        if self.failures.is_none() || iterations.min() >= Some(3) {
            return Ok(());
        }
        let problem =
            "what a failure costs is measured on the iterations of jobs before and after it";
        let remedy =
            "have `[[jobs]]`, `[[inference]]` or an imported job, each with at least 3 iterations";
        Err(Error::new(problem, remedy).at(root.location_of("failures")))
    }

    /// The faults that `seed` draws.
    pub fn draw(&self, topology: &Topology, seed: u64) -> impl Iterator<Item = Fault> {
        let tables = (0..).zip(&self.random_faults);
        let random = tables.flat_map(move |(number, table)| table.draw(topology, seed, number));
        random.chain(self.failures.as_ref().map(|it| it.draw(topology, seed)))
    }

    /// The failure rates, and the failure that `seed` draws.
    pub fn failures(&self, topology: &Topology, seed: u64) -> Option<FailurePlan> {
        self.failures.as_ref().map(|it| it.plan(topology, seed))
    }
}

/// Refuses a storm on a priority that none of the `variants` makes lossless, since it would pause nothing.
pub(crate) fn check_storms<'a>(
    faults: &[Fault],
    variants: impl Iterator<Item = &'a Settings> + Clone,
    root: &TomlNode,
) -> Result<(), Error> {
    for fault in faults {
        if let FaultKind::PauseStorm { priority: Some(priority) } = fault.kind
            && !variants.clone().any(|it| it.priorities.lossless.contains(priority))
        {
            let problem = format!("a pause storm is on priority {priority}, which is not lossless");
            let table = root.get("faults").or(root.get("fault_file")).unwrap_or(root);
            return Err(
                Error::new(problem, "give it one of `priorities.lossless`").at(&table.location)
            );
        }
    }
    Ok(())
}

fn require_few(faults: usize) -> Result<(), Error> {
    if faults <= MAX_IN_ALL {
        return Ok(());
    }
    Err(Error::new(format!("by here there are over {MAX_IN_ALL} faults"), "use fewer"))
}

impl Listed {
    fn effect(&self) -> Effect {
        Effect { kind: self.kind, rate: self.rate, ber: self.ber, priority: self.priority }
    }

    fn expand(&self, topology: &Topology) -> Result<Vec<Fault>, Invalid> {
        let mut faults = Vec::new();
        for node in self.a.0.iter() {
            faults.extend(self.expand_at(node, topology)?);
            let expected = format!("few enough nodes, for at most {MOST} faults with `times`");
            require(faults.len() <= MOST as usize, "a", &expected)?;
        }
        Ok(faults)
    }

    fn expand_at(
        &self,
        node: NodeId,
        topology: &Topology,
    ) -> Result<impl Iterator<Item = Fault> + use<>, Invalid> {
        let nodes = format!("a node's id, from 0 to {}", topology.node_count() - 1);
        require(node.index() < topology.node_count(), "a", &nodes)?;
        require((1..=MOST).contains(&self.times), "times", &format!("1 to {MOST}"))?;
        require(self.times == 1 || self.every.is_some(), "times", "1, or give `every` too")?;
        let every = self.every.unwrap_or_default();
        require(every * self.times.into() <= Duration::MAX_INPUT, "every", "shorter")?;
        self.effect().check()?;
        let of_node = self.effect().on_node(node, topology)?;
        require(
            of_node.is_none() || self.a_port.is_none(),
            "a_port",
            "left out, since this kind strikes a whole node",
        )?;
        let kind = of_node.map_or_else(|| self.links(node, topology), Ok)?;
        let Self { at, lasts, .. } = *self;
        Ok((0..self.times).map(move |turn| {
            let from = Time::ZERO + at + every * turn.into();
            Fault { from, until: lasts.map_or(Time::NEVER, |lasts| from + lasts), node, kind }
        }))
    }

    fn links(&self, a: NodeId, topology: &Topology) -> Result<FaultKind, Invalid> {
        if let Some(name) = &self.a_port {
            let port = topology
                .find_port(a, name)
                .map_err(|it| Invalid::new(&["a_port"], it.problem, it.remedy))?;
            let peer = topology.ports(a)[port.index()].peer;
            let expected = format!("left out or {}, to which that port leads", topology.name(peer));
            require(self.b.is_none_or(|b| b == peer), "b", &expected)?;
            require(self.link.is_none(), "link", "left out, since `a_port` gives the link")?;
            return self.effect().on_links(a, peer, Some(port), topology);
        }
        let Some(peer) = self.b else {
            let remedy = "give the other as `b`, or name the port as `a_port`";
            return Err(Invalid::new(&["kind"], "a link has two ends", remedy));
        };
        let nodes = format!("a node's id, from 0 to {}", topology.node_count() - 1);
        require(peer.index() < topology.node_count(), "b", &nodes)?;
        let all = (0..).map(PortId).zip(topology.ports(a));
        let ports: Vec<_> =
            all.filter(|(_, link)| link.peer == peer).map(|(port, _)| port).collect();
        if ports.is_empty() {
            let problem = format!("no link joins {} and {}", topology.name(a), topology.name(peer));
            let remedy =
                "name two neighbours; `fabric-bench describe` lists the nodes of each tier";
            return Err(Invalid::new(&["b"], problem, remedy));
        }
        let exists = self.link.is_none_or(|link| (1..=ports.len()).contains(&link));
        require(exists, "link", &format!("1 to {}", ports.len()))?;
        self.effect().on_links(a, peer, self.link.map(|link| ports[link - 1]), topology)
    }
}

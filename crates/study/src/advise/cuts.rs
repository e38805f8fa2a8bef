//! The failures of single links that a configuration is tested with.

use fabric_measure::units::Nanos;
use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_records::Engine;
use itertools::Itertools;
use toml::{Table, Value};

use super::scenario_file::edited;
use crate::{Job, MeasuredRun, WeakPoint};

/// The most cuts that a run on a new seed is repeated with. One of them is [from the start](Cut::from_start).
pub(super) const MAX_CUTS: u64 = 5;

/// So many of the cuts [during a run](Cut::during) are tried first. They take last packets, which nearly
/// always hurts most.
pub(super) const FIRST_CUTS: usize = 2;

/// One link between two switches, which fails and stays down.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Cut {
    ends: [NodeId; 2],
    /// The link's place among those between its ends, from 1.
    number: u32,
    at_ns: u64,
    /// Whether it has been down for so long that routes avoid it.
    pub is_known: bool,
}

impl Cut {
    /// Returns a `job` that gives the same run, but has weak points, because its switches record paths.
    pub fn surveying(job: Job) -> Result<Job, String> {
        edited(job, |scenario| {
            let records = scenario.entry("records").or_insert_with(|| Table::new().into());
            if let Value::Table(records) = records {
                records.insert("paths".into(), true.into());
            }
        })
    }

    /// The cut that measures life without the busiest link of a `run`, if it used any.
    pub fn from_start(run: &MeasuredRun, fabric: &Fabric) -> Option<Self> {
        let link = run.busiest_link?;
        let cut = Self::at(WeakPoint { node: link.node, port: link.port, at_ns: 0 }, fabric)?;
        Some(Self { is_known: true, ..cut })
    }

    /// The cuts that measure the moment of a failure, the most promising first. A `run` without weak
    /// points loses its busiest link halfway through.
    pub fn all_during(run: &MeasuredRun, fabric: &Fabric) -> Vec<Self> {
        let at_ns = run.summary.simulated_time_ns / 2;
        let halfway = run.busiest_link.map(|it| WeakPoint { node: it.node, port: it.port, at_ns });
        let points = run.weak_points.iter().copied();
        let points = points.chain(halfway.filter(|_| run.weak_points.is_empty()));
        points.filter_map(|point| Self::at(point, fabric)).unique().collect()
    }

    /// Those of [all the cuts](Self::all_during) that every seed gets. A fluid or sampled `run` is slow to repeat.
    pub fn during(run: &MeasuredRun, fabric: &Fabric) -> Vec<Self> {
        let is_estimate = run.summary.basis() != Engine::Packet;
        let mut cuts = Self::all_during(run, fabric);
        cuts.truncate(if is_estimate { FIRST_CUTS } else { MAX_CUTS as usize - 1 });
        cuts
    }

    fn at(WeakPoint { node, port, at_ns }: WeakPoint, fabric: &Fabric) -> Option<Self> {
        let ports = fabric.topology.ports(NodeId(node)).get(..usize::from(port))?;
        let peer = ports.last()?.peer;
        let number = ports.iter().filter(|link| link.peer == peer).count() as u32;
        Some(Self { ends: [NodeId(node), peer], number, at_ns, is_known: false })
    }

    /// The same cut, earlier or later by a drawn time from that of one packet to that of a deep queue.
    pub fn moved(self, random: &mut fastrand::Rng) -> Self {
        let most_ns = 256 << random.u32(..8);
        Self { at_ns: self.at_ns.saturating_add_signed(random.i64(-most_ns..=most_ns)), ..self }
    }

    /// "leaf-1 to spine-0".
    pub fn ends_in_words(self, fabric: &Fabric) -> String {
        let [a, b] = self.ends.map(|node| fabric.topology.name(node));
        format!("{a} to {b}")
    }

    /// "link 2 from leaf-1 to spine-0, at 2.14 ms".
    pub fn in_words(self, fabric: &Fabric) -> String {
        format!(
            "link {} from {}, at {}",
            self.number,
            self.ends_in_words(fabric),
            Nanos::from(self.at_ns)
        )
    }

    /// The cut as an item of a scenario's `faults`.
    pub fn as_fault(self) -> Value {
        let ([a, b], number, at) =
            (self.ends.map(|node| node.0), self.number, format!("{}ns", self.at_ns));
        toml::toml! { kind = "link_down" a = a b = b link = number at = at }.into()
    }

    /// Returns the arguments of `--set` that [add the cut](Self::added_to) to the scenario of `job`.
    pub fn as_sets(self, job: Job, fabric: &Fabric) -> Option<Vec<String>> {
        let scenario: Table = self.added_to(job, fabric).ok()?.scenario.parse().ok()?;
        let mut sets = vec![format!("faults={}", scenario.get("faults")?)];
        if self.is_known {
            sets.push(format!(
                "routing.reconvergence={}",
                scenario.get("routing")?.get("reconvergence")?
            ));
        }
        Some(sets)
    }

    /// Returns the `job`, which has this `fabric`, with the cut. Routes avoid a known cut at
    /// once, unless the scenario has faults of its own, which must take as long as the user says.
    pub fn added_to(self, job: Job, fabric: &Fabric) -> Result<Job, String> {
        edited(job, |scenario| {
            // Single packets decide what a cut costs, and no coverage narrows an estimate of that. With the default
            // coverage, a small run has packets throughout.
            scenario.remove("coverage");
            if self.is_known
                && fabric.faults.is_empty()
                && let Some(Value::Table(routing)) = scenario.get_mut("routing")
            {
                routing.insert("reconvergence".into(), "0ps".into());
            }
            let faults = scenario.entry("faults").or_insert_with(|| Value::Array(Vec::new()));
            if let Value::Array(faults) = faults {
                faults.push(self.as_fault());
            }
        })
    }
}

//! How the load fared, from the `messages` table.

mod of_jobs;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_model::Fabric;
use fabric_records::{
    Error, Load, LoadKind, MessageRow, OperationRow, Records, Row, Summary, parallel,
};

use super::incast::fairnesses;
use super::operations::{Operation, Operations};
use super::throughput::{self, Throughput};
use crate::corrections::Corrections;
use crate::loads::Loads;
use crate::phrases::counted;
use crate::slowdowns;
use crate::slowdowns::SizeClass;
use crate::units::{Fairness, GigabytesPerSecond, Nanos, Slowdown};
use crate::{Metric, Samples};

/// How the load fared, in one run or pooled over several.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Traffic {
    /// The time of each whole read.
    pub read_time: Samples<Nanos>,
    /// The time of each whole write or checkpoint.
    pub write_time: Samples<Nanos>,
    /// The collectives, by series and then by the size of their buffer.
    pub collectives: BTreeMap<Series, BTreeMap<u64, Collective>>,
    /// The slowdown of each message, by size.
    pub slowdown: BTreeMap<SizeClass, Samples<Slowdown>>,
    /// The fairness within each incast.
    pub fairness: Samples<Fairness>,
    /// The messages outside reads and collectives, by tag.
    pub throughput: BTreeMap<Arc<str>, Throughput>,
}

/// What one run of nccl-tests would measure, at one size or several.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Series {
    /// Such as `all-reduce`.
    pub name: String,
    /// Such as `ring`. For a collective inside a job, it is the tag of its traffic.
    pub algorithm: String,
    /// How many hosts each job has.
    pub ranks: u32,
}

impl Series {
    /// The series that a load belongs to, if it is a collective.
    pub fn of(kind: &LoadKind) -> Option<Self> {
        let LoadKind::Collective { name, algorithm, ranks, nccl, .. } = kind else { return None };
        // The sizes of one job belong together, whichever algorithm NCCL chose for each.
        let varies = nccl.as_ref().is_some_and(|it| it.algorithm_varies);
        let algorithm = if varies { "tree or ring" } else { algorithm };
        Some(Self { name: name.clone(), algorithm: algorithm.to_owned(), ranks: *ranks })
    }
}

impl fmt::Display for Series {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} on {} ranks", self.algorithm, self.name, self.ranks)
    }
}

/// Every iteration of every job of one series, at one size.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Collective {
    /// The time of each.
    pub time: Samples<Nanos>,
    /// The bus bandwidth of each; zero for one that never finished.
    pub bus_bandwidth: Samples<GigabytesPerSecond>,
    /// Bus bandwidth over algorithm bandwidth.
    pub bus_factor: f64,
    /// What NCCL chose, such as `ring, Simple, 16 channels`. Jobs on different hosts may differ in this.
    pub choices: BTreeSet<String>,
}

/// The bus bandwidth of a collective on a buffer of these `bytes` that takes this `time`. For several
/// iterations, give their mean time: a mean of their bandwidths would hide a stall of any length.
pub fn bus_bandwidth(bytes: u64, bus_factor: f64, time: Nanos) -> GigabytesPerSecond {
    GigabytesPerSecond(bytes as f64 * bus_factor / time.0.max(1.0))
}

impl Collective {
    /// The bus bandwidth of all iterations together, each on a buffer of these `bytes`.
    pub fn overall_bus_bandwidth(&self, bytes: u64) -> Option<GigabytesPerSecond> {
        Some(bus_bandwidth(bytes, self.bus_factor, self.time.mean()?))
    }

    fn add(&mut self, bytes: u64, times: impl Iterator<Item = Nanos> + Clone) {
        let bandwidth = |time| bus_bandwidth(bytes, self.bus_factor, time);
        self.bus_bandwidth.add(times.clone().map(bandwidth));
        self.time.add(times);
    }
}

impl Traffic {
    /// Measures one run, with the collectives inside its jobs unless their operations are thinned.
    /// Its `fabric` is `None` if its scenario could not be read.
    pub fn of(
        summary: &Summary,
        records: &Records,
        fabric: Option<&Fabric>,
    ) -> Result<Self, Error> {
        let operations = Operations::by_load(summary, records, fabric)?;
        let mut all = Self::of_messages(summary, records)?.with_operations(&operations, summary);
        if summary.lacks_rows_of(OperationRow::TABLE) {
            return Ok(all);
        }
        // Adding samples sorts them all, so each collective gets its own at once.
        let mut gathered = BTreeMap::<_, (f64, Vec<Nanos>)>::new();
        for one in of_jobs::JobCollective::all(records)? {
            let (name, algorithm) = (one.operation.to_string(), one.tag.to_string());
            let series = Series { name, algorithm, ranks: one.ranks };
            let (bus_factor, times) = gathered.entry((series, one.bytes)).or_default();
            *bus_factor = one.operation.bus_factor(one.ranks as usize);
            times.push(one.time());
        }
        for ((series, bytes), (bus_factor, times)) in gathered {
            let collective = all.collectives.entry(series).or_default().entry(bytes).or_default();
            collective.bus_factor = bus_factor;
            collective.add(bytes, times.into_iter());
        }
        Ok(all)
    }

    /// The figures that do not depend on whole reads or collectives.
    pub(crate) fn of_messages(summary: &Summary, records: &Records) -> Result<Self, Error> {
        let (loads, messages) = (Loads::of(summary), records.messages.except_slices());
        let is_standalone = |message: &MessageRow| loads.owner(message.id).is_none();
        let tag_of = |message: &MessageRow| is_standalone(message).then(|| message.tag.clone());
        let throughput = || throughput::by_key(messages, tag_of, summary.simulated_time_ns);
        let incasts = || fairnesses(records, is_standalone);
        let ((throughput, incasts), slowdown) = parallel::join(
            || parallel::join(throughput, incasts),
            || slowdowns::by_size(summary, records),
        );
        Ok(Self {
            throughput: throughput?,
            slowdown: slowdown?,
            fairness: incasts?,
            ..Self::default()
        })
    }

    /// Adds the figures of each load's reads or collectives.
    pub(crate) fn with_operations(
        mut self,
        loads: &[(&Load, Vec<Operation>)],
        run: &Summary,
    ) -> Self {
        for (load, operations) in loads {
            self.add_operations(load, operations, run);
        }
        self
    }

    /// Gives each tag the throughput that the windows of a sampled `run` have found. The metrics are taken before this.
    pub(crate) fn correct_throughputs(&mut self, run: &Summary) {
        for (tag, throughput) in &mut self.throughput {
            throughput.busy.0 /= Corrections::of_load(run, tag).factor(Metric::Throughput);
        }
    }

    /// Takes in another run's figures.
    pub fn pool(&mut self, other: Self) {
        self.read_time.add(other.read_time.iter());
        self.write_time.add(other.write_time.iter());
        self.fairness.add(other.fairness.iter());
        for (class, slowdowns) in other.slowdown {
            self.slowdown.entry(class).or_default().pool(slowdowns);
        }
        for (tag, throughput) in other.throughput {
            let pooled = self.throughput.entry(tag).or_default();
            *pooled = pooled.plus(throughput);
        }
        for (series, sizes) in other.collectives {
            let pooled = self.collectives.entry(series).or_default();
            for (bytes, collective) in sizes {
                let pooled = pooled.entry(bytes).or_default();
                pooled.bus_factor = collective.bus_factor;
                pooled.choices.extend(collective.choices);
                pooled.time.add(collective.time.iter());
                pooled.bus_bandwidth.add(collective.bus_bandwidth.iter());
            }
        }
    }

    /// The throughput of the messages tagged `victim` over that of those tagged `control`.
    pub fn victim_share(&self) -> Option<f64> {
        let rate = |tag| Some(self.throughput.get(tag)?.rate().0);
        Some(rate("victim")? / rate("control").filter(|&rate| rate > 0.0)?)
    }

    fn add_operations(&mut self, load: &Load, operations: &[Operation], run: &Summary) {
        use Metric::*;
        let (kind, corrections) = (&load.kind, Corrections::of_load(run, &load.tag));
        let mut times = Vec::from_iter(operations.iter().filter_map(|it| it.time(run.status)));
        match kind {
            LoadKind::Reads => {
                corrections.correct_operations(&mut times, [ReadP50, ReadP99, ReadMax]);
                self.read_time.add(times);
                self.fairness.add(operations.iter().filter_map(Operation::fairness));
            }
            LoadKind::Writes => {
                corrections.correct_operations(&mut times, [WriteP50, WriteP99, WriteMax]);
                self.write_time.add(times);
            }
            LoadKind::Collective { algorithm, bytes, bus_factor, nccl, .. } => {
                let Some(series) = Series::of(kind) else { return };
                let sizes = self.collectives.entry(series).or_default();
                let collective = sizes.entry(*bytes).or_default();
                collective.bus_factor = *bus_factor;
                collective.choices.extend(nccl.as_ref().map(|it| {
                    format!(
                        "{algorithm}, {}, {}",
                        it.protocol,
                        counted(it.channels.into(), "channel")
                    )
                }));
                corrections.correct_collectives(&mut times);
                collective.add(*bytes, times.into_iter());
            }
            LoadKind::Job { .. } | LoadKind::Background | LoadKind::Flows => {}
        }
    }
}

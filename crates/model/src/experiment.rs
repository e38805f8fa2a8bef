//! Assembles a run from its topology, settings, scheme and traffic. This validates them, and
//! derives the values that depend on several of them, such as the base RTT and the ECN thresholds.

mod foreseen_faults;

use std::sync::Arc;

use crate::compatibility;
use crate::ecn::EcnTable;
use crate::fabric::{Fabric, ProbedPaths};
use crate::ids::NodeId;
use crate::invalid::{Invalid, require};
use crate::latency::Latency;
use crate::path_lengths::PathCache;
use crate::round_trips::{RoundTrips, UnloadedPaths};
use crate::schemes::{AnyScheme, Needs};
use crate::settings::{AckEvery, Settings, WindowCounts};
use crate::topology::Topology;
use crate::units::{Bytes, Duration};
use crate::workload::{FlowList, Load, LoadKind, Step, Traffic, Workload, WorkloadBuilder};

/// The complete input of one simulation: a fabric, its traffic, one scheme and one seed.
#[derive(Debug, Clone, PartialEq)]
pub struct Experiment {
    /// The configuration that all nodes share.
    pub fabric: Fabric,
    /// The messages that flow files list one by one. There may be millions, so they are not part of
    /// the [`Fabric`], and each host is given only its own.
    pub flows: Arc<FlowList>,
    /// The operations of flow files that send nothing, such as computation.
    pub steps: Vec<Step>,
    /// The labels that messages can have, indexed by [`crate::ids::TagId`].
    pub tags: Vec<String>,
}

pub(crate) fn is_condensed(loads: &[Load], settings: &Settings) -> bool {
    let loads = loads.iter().filter(|load| load.is_of_collectives());
    let most = settings.records.max_slice_rows;
    loads.map(Load::messages).fold(0, u64::saturating_add)
        > most.unwrap_or(crate::settings::RecordSettings::DEFAULT_MAX_SLICE_ROWS)
}

fn validate(topology: &Topology, settings: &Settings, scheme: &AnyScheme) -> Result<(), Invalid> {
    settings.validate()?;
    let is_numbered = topology.node_count() <= NodeId::LIMIT as usize;
    require(is_numbered, "topology", "one of at most 16,777,216 hosts and switches")?;
    scheme.validate().map_err(|mut invalid| {
        invalid.keys.iter_mut().for_each(|key| key.insert_str(0, "scheme."));
        invalid
    })
}

/// Returns the bytes of in-band telemetry that the `scheme` adds to a frame.
fn telemetry_header(scheme: &AnyScheme, settings: &Settings) -> Bytes {
    match scheme.needs(Duration::ZERO) {
        Needs { telemetry: false, .. } => Bytes::ZERO,
        Needs { pint: Some(code), .. } => code.header(),
        Needs { pint: None, .. } => settings.telemetry.header,
    }
}

impl Experiment {
    /// Validates the parts of a run and assembles them. In an error, the keys of the scheme's
    /// parameters start with `scheme.`.
    pub fn new(
        topology: Topology,
        settings: Settings,
        scheme: AnyScheme,
        traffic: Traffic,
        seed: u64,
    ) -> Result<Self, Invalid> {
        Self::with_cache(topology, settings, scheme, traffic, seed, &PathCache::default())
    }

    /// Does as [`Self::new`], with the lengths of the `paths` that an earlier call has found.
    pub fn with_cache(
        topology: Topology,
        settings: Settings,
        mut scheme: AnyScheme,
        traffic: Traffic,
        seed: u64,
        paths: &PathCache,
    ) -> Result<Self, Invalid> {
        validate(&topology, &settings, &scheme)?;
        let sizes = &settings.packet;
        let telemetry = telemetry_header(&scheme, &settings);
        let (data_header, ack_frame) =
            (sizes.header + sizes.timestamp + telemetry, sizes.ack + telemetry);
        let frames = (data_header, ack_frame);
        let round_trips = RoundTrips { topology: &topology, settings: &settings, frames };
        let leaf_distances =
            settings.nic.base_rtt_per_qp.then(|| round_trips.leaf_distances(paths));
        let used = round_trips.used_by(&traffic, leaf_distances.as_ref());
        let UnloadedPaths { base_rtt, has_link_loss } = round_trips.of(used);
        let rtt = Latency::new(&settings).round_trip(used.round_trip);
        let probed_paths = ProbedPaths::fitting(&mut scheme, &traffic, &topology, (rtt, base_rtt));
        let needs = scheme.needs(base_rtt);
        let in_packets = |every: AckEvery| every.in_packets(sizes.payload + data_header);
        let ack_interval = in_packets(settings.nic.ack_every)
            .or(needs.ack_every.filter(|it| it.suits(settings.nic.recovery)).and_then(in_packets))
            .unwrap_or(1);
        let stream_overhead = match settings.nic.window_counts {
            WindowCounts::Wire => data_header + sizes.gap,
            WindowCounts::Payload => Bytes::ZERO,
        };
        let max_ack_silence = settings.max_ack_silence();
        let ecn = EcnTable::new(needs.marking, &settings.switch.ecn, &topology)?;
        let via_a_switch =
            used.longest_link + settings.switch.latency + Latency::new(&settings).in_nics();
        let out_of_band_delay = settings.dependencies.out_of_band_delay;
        let out_of_band_delay =
            out_of_band_delay.unwrap_or(via_a_switch.max(Duration::from_nanos(1)));

        let Traffic { tags, loads, flows, steps, connected_pairs } = traffic;
        let metered_host = crate::workload::largest_incast(&loads, &flows);
        let mut fabric = Fabric {
            promised_bound: settings.watchdog.bound,
            metered_host,
            records_postings: is_condensed(&loads, &settings),
            traced_pairs: crate::workload::traced_pairs(&loads, &flows, metered_host),
            topology,
            settings,
            scheme,
            loads,
            faults: Vec::new(),
            failures: None,
            seed,
            base_rtt,
            out_of_band_delay,
            needs,
            ack_interval,
            stream_overhead,
            max_ack_silence,
            ecn,
            mixed_switches: None,
            nics_can_restart: false,
            takes_general_paths: false,
            tap: None,
            data_header,
            ack_frame,
            has_link_loss,
            has_bit_errors: false,
            leaf_distances,
            probed_paths,
            connected_pairs,
            has_dependencies: !steps.is_empty() || flows.totals().has_dependencies,
        };
        fabric.apply_own_settings()?;
        compatibility::check(&mut fabric)?;
        compatibility::check_trimming(&fabric)?;
        Ok(Self { fabric, flows, steps, tags })
    }

    /// Returns what builds the workloads of single nodes, so that they can be built in parallel.
    pub fn workload_builder(&self) -> WorkloadBuilder<'_> {
        self.workload_builder_under(&self.fabric.faults)
    }

    /// Does as [`Self::workload_builder`] for a run that has these `faults` in place of its own.
    pub fn workload_builder_under<'a>(
        &'a self,
        faults: &'a [crate::fault::Fault],
    ) -> WorkloadBuilder<'a> {
        let Fabric { topology, seed, loads, .. } = &self.fabric;
        WorkloadBuilder::new(topology, *seed, loads, faults, &self.flows, &self.steps)
    }

    /// Builds the workload of every node, in the order of node ids. A switch's workload is empty.
    pub fn workloads(&self) -> Vec<Workload> {
        let builder = self.workload_builder();
        self.fabric.topology.nodes().map(|node| builder.workload(node)).collect()
    }

    /// Returns about how many messages the collectives and storage reads send.
    pub fn planned_messages(&self) -> u64 {
        self.fabric.loads.iter().map(Load::messages).sum()
    }

    /// Returns whether the run plans so many slices that it keeps totals in place of their rows.
    pub fn is_condensed(&self) -> bool {
        is_condensed(&self.fabric.loads, &self.fabric.settings)
    }

    /// Returns the payload bytes of all messages. Background traffic is random, so it counts with
    /// its expected value.
    pub fn expected_payload(&self) -> f64 {
        let of_loads = self.fabric.loads.iter().map(|load| self.expected_payload_of(load));
        of_loads.sum::<f64>() + self.flows.totals().payload
    }

    /// Returns the part of [`Self::expected_payload`] that is this `load`'s.
    pub fn expected_payload_of(&self, load: &Load) -> f64 {
        let topology = &self.fabric.topology;
        match &load.kind {
            LoadKind::Collective(job) => job.payload(),
            LoadKind::Job(job) => job.payload(),
            LoadKind::Reads(plan) => {
                plan.bytes.as_f64() * f64::from(plan.fan_in) * plan.reads.len() as f64
            }
            LoadKind::Writes(plan) => plan.payload(load.hosts.len()),
            LoadKind::Background(plan) => {
                let rates = load.hosts.iter().map(|&host| topology.nic_rate(host));
                rates.map(|rate| rate.bytes_in(plan.until - plan.from) * plan.load).sum()
            }
        }
    }
}

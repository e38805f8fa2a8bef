//! The part of a run's summary that is known before the run starts.

use fabric_model::ecn::PortEcn;
use fabric_model::ids::TagId;
use fabric_model::record::PathRecords;
use fabric_model::settings::Engine;
use fabric_model::units::{Duration, Rate};
use fabric_model::workload::job::{Job, OpKind};
use fabric_model::workload::{self, Load, Plan};
use fabric_model::{Experiment, InForce};
use fabric_records::{EcnThresholds, JobCheckpoints, LoadKind, NcclChoice, PauseTotals, Summary};

/// Returns the summary of a run that has not started, with which its run folder is created.
/// `scenario` is the scenario's name, and `label` names the scheme.
pub fn initial_summary(experiment: &Experiment, scenario: &str, label: &str) -> Summary {
    let fabric = &experiment.fabric;
    let numbered = (0..).zip(&fabric.loads);
    let mut loads: Vec<_> =
        numbered.flat_map(|(index, load)| generated(load, index, experiment)).collect();
    let tags = (0..).map(TagId).zip(&experiment.tags);
    let listed = tags.filter(|&(id, _)| experiment.flows.totals().has_tag(id));
    loads.extend(listed.map(|(_, tag)| fabric_records::Load {
        tag: tag.clone(),
        kind: LoadKind::Flows,
        first_id: 0,
        operations: 0,
        ids_per_operation: 0,
        job: None,
    }));
    let mut ecn = fabric.ecn_in_force();
    ecn.retain(|it| it.ports.switch.is_none());
    let usual_ecn = ecn.iter().find(|it| it.ports.rate == Rate::REFERENCE).or(ecn.first());
    Summary {
        engine: Some(match fabric.settings.engine {
            Engine::Packet => fabric_records::Engine::Packet,
            Engine::Fluid => fabric_records::Engine::Fluid,
            Engine::Sampled => fabric_records::Engine::Sampled,
        }),
        scenario: scenario.to_owned(),
        scheme: label.to_owned(),
        seed: fabric.seed,
        version: env!("CARGO_PKG_VERSION").to_owned(),
        copies: 1,
        pause: PauseTotals {
            bound_ns: Some(fabric.promised_bound.as_nanos()),
            ..PauseTotals::default()
        },
        watchdog_action: Some(fabric.settings.watchdog.action.to_string()),
        queue_limit_bytes: fabric.settings.switch.queue_limit.map(|limit| limit.0),
        ecn: ecn.iter().map(thresholds).collect(),
        ecn_of_switches: ecn_of_switches(fabric),
        ecn_bytes: usual_ecn.map(|it| (it.value.kmin.0, it.value.kmax.0)),
        queue_interval_ns: fabric.settings.records.queue_interval.as_nanos(),
        queue_floor_bytes: fabric.settings.records.queue_floor.0,
        path_records: fabric.path_records().map(|scope| match scope {
            PathRecords::All => fabric_records::PathRecords::All,
            PathRecords::Congested => fabric_records::PathRecords::Congested,
        }),
        lossless_priorities: fabric.settings.priorities.lossless.iter().map(u8::from).collect(),
        full_frame_bytes: (fabric.largest_frame() + fabric.settings.packet.gap).0,
        control_frame_bytes: (fabric.settings.packet.pause + fabric.settings.packet.gap).0,
        smallest_frame_bytes: fabric.settings.packet.smallest_on_wire().0,
        uses_cbfc: fabric.settings.uses_cbfc(),
        pause_reaction_ns: fabric.settings.pfc.reaction.as_nanos(),
        switch_latency_ns: rounded_up_ns(fabric.settings.switch.latency),
        nic_send_latency_ns: rounded_up_ns(fabric.settings.nic.send_latency),
        nic_receive_latency_ns: rounded_up_ns(fabric.settings.nic.receive_latency),
        loads,
        ..Summary::default()
    }
}

/// Returns the thresholds of the switches that are named in the scenario, or that do not mark.
fn ecn_of_switches(fabric: &fabric_model::Fabric) -> Vec<fabric_records::EcnOfSwitch> {
    let mut all = Vec::new();
    let is_odd =
        |&it: &_| fabric.named_table(it).is_some() || fabric.key_that_stops_ecn(it).is_some();
    for switch in fabric.topology.nodes().filter(is_odd) {
        let has_such_port = |it: &&PortEcn| {
            fabric.topology.ports(switch).iter().any(|port| port.cable.rate == it.rate)
        };
        all.extend(fabric.ecn.by_rate().iter().filter(has_such_port).map(|usual| {
            fabric_records::EcnOfSwitch {
                node: switch.0,
                rate_bps: usual.rate.as_bps() as u64,
                bytes: fabric.ecn_at(switch, usual.rate).map(|it| (it.kmin.0, it.kmax.0)),
            }
        }));
    }
    all
}

fn rounded_up_ns(time: Duration) -> u64 {
    time.as_picos().div_ceil(1_000)
}

fn thresholds(&InForce { ports, value: ecn }: &InForce<PortEcn>) -> EcnThresholds {
    EcnThresholds {
        rate_bps: ecn.rate.as_bps() as u64,
        kmin_bytes: ecn.kmin.0,
        kmax_bytes: ecn.kmax.0,
        pmax: ecn.pmax,
        tier: ports.tier.map(super::totals::tier_in_tables),
    }
}

/// Describes the checkpoints of `job`, which is this `load`. All ranks write the same size in the same
/// iterations, so any one write describes them all.
fn checkpoints_of(job: &Job, load: &Load, experiment: &Experiment) -> Option<JobCheckpoints> {
    let (_, op, _) = job.writes().next()?;
    let OpKind::Write { bytes, every, .. } = op.kind else { return None };
    let writes = fabric_records::Load {
        tag: experiment.tags[job.tag(load, op.traffic).0 as usize].clone(),
        kind: LoadKind::Writes,
        first_id: load.first_id.0,
        operations: (job.iterations / every).into(),
        ids_per_operation: job.ids_per_iteration() * u64::from(every),
        job: None,
    };
    let storage = job.storage();
    let legs = |rank: u32| 1 + u64::from(storage.relays.contains_key(&load.hosts[rank as usize]));
    let messages = job.writes().map(|(rank, ..)| storage.messages(bytes) * legs(rank)).sum();
    Some(JobCheckpoints { writes, messages })
}

/// Describes a generated load for the summary. A collective job that sweeps through several sizes
/// is described as one load for each size.
fn generated(load: &Load, index: u32, experiment: &Experiment) -> Vec<fabric_records::Load> {
    let kinds = match &load.kind {
        workload::LoadKind::Collective(job) => {
            let algorithm_varies =
                job.plans().iter().any(|it| it.algorithm() != job.plan(0).algorithm());
            let at_size = |plan: &Plan| LoadKind::Collective {
                name: plan.call().operation.to_string(),
                algorithm: plan.algorithm().to_string(),
                ranks: load.hosts.len() as u32,
                bytes: plan.call().bytes.0,
                bus_factor: plan.call().operation.bus_factor(load.hosts.len()),
                nccl: plan.protocol().map(|protocol| NcclChoice {
                    protocol: protocol.to_string(),
                    channels: plan.channels(),
                    algorithm_varies,
                }),
            };
            job.plans().iter().map(at_size).collect()
        }
        workload::LoadKind::Job(job) => vec![LoadKind::Job {
            ranks: load.hosts.len() as u32,
            start_ns: job.start.as_nanos(),
            tags: job.tags.iter().map(|tag| experiment.tags[tag.0 as usize].clone()).collect(),
            checkpoints: checkpoints_of(job, load, experiment).map(Box::new),
        }],
        workload::LoadKind::Reads(_) => vec![LoadKind::Reads],
        workload::LoadKind::Writes(_) => vec![LoadKind::Writes],
        workload::LoadKind::Background(_) => vec![LoadKind::Background],
    };
    let (all_operations, ids_per_operation) = load.operations().unwrap_or_default();
    let operations = all_operations / kinds.len() as u64;
    let describe = |(number, kind): (u64, _)| fabric_records::Load {
        tag: experiment.tags[load.tag.0 as usize].clone(),
        kind,
        first_id: load.first_id.0 + number * operations * ids_per_operation,
        operations,
        ids_per_operation,
        job: matches!(load.kind, workload::LoadKind::Collective(_) | workload::LoadKind::Job(_))
            .then_some(index),
    };
    (0..).zip(kinds).map(describe).collect()
}

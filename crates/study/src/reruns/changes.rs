//! Builds the experiment of a rerun from that of its run.
//!
//! The changes are made to the experiment and not to the scenario, so that every host keeps its role and
//! every load keeps its random numbers.

use std::collections::BTreeMap;
use std::sync::Arc;

use fabric_explain::{Removal, Rerun};
use fabric_model::Experiment;
use fabric_model::fault::FaultKind;
use fabric_model::schemes::AnyScheme;
use fabric_model::settings::{Balance, Headroom, PathSelection, Recovery, Settings, TimeoutAction};
use fabric_model::topology::Topology;
use fabric_model::units::{Bytes, Duration};
use fabric_model::workload::{Flow, LoadKind, Reads, Traffic};

/// No load fills a buffer of this size.
const UNLIMITED_BUFFER: Bytes = Bytes(1 << 40);

/// Returns the experiment of `rerun`, unless its changes cannot be made together. `has_overflowed` tells
/// whether the run itself dropped lossless packets for want of headroom.
pub(super) fn apply(
    rerun: &Rerun,
    original: &Experiment,
    has_overflowed: bool,
) -> Option<Experiment> {
    let Experiment { fabric, flows, steps, tags } = original.clone();
    let mut traffic = Traffic {
        tags,
        loads: fabric.loads,
        flows,
        steps,
        connected_pairs: fabric.connected_pairs,
    };
    let (mut topology, mut settings, mut faults) =
        (fabric.topology, fabric.settings, fabric.faults);
    settings.watchdog.bound = fabric.promised_bound;
    for removal in &rerun.without {
        match removal {
            Removal::Faults => {
                faults.retain(|it| matches!(it.kind, FaultKind::SlowReceiver(_)));
                topology.remove_loss();
            }
            Removal::HeadroomLimits => give_headroom(&mut settings, &topology, original),
            Removal::SlowReceivers(entries) => {
                let all = settings.nic.slow_receivers.drain(..).enumerate();
                let kept = all.filter(|(position, _)| !entries.contains(position));
                settings.nic.slow_receivers = kept.map(|(_, entry)| entry).collect();
            }
            Removal::SlowReceiverFaults => {
                faults.retain(|it| !matches!(it.kind, FaultKind::SlowReceiver(_)));
            }
            Removal::NamedSwitches(names) => {
                settings.switch.named.retain(|it, _| !names.contains(it))
            }
            Removal::Stragglers => remove_stragglers(&mut traffic),
            Removal::LateSenders => start_late_senders_sooner(&mut traffic),
            Removal::Reordering => settings.nic.recovery = Recovery::SelectiveRepeat,
            Removal::EarlyTimeouts => probe_at_timeouts(&mut settings, fabric.base_rtt * 2),
            Removal::Pauses => unlimit_buffers(&mut settings),
            Removal::Collisions { by_nics } => {
                // A switch sees only its own queues, so it could not avoid a slow link further on.
                topology.level_uplinks();
                (settings.routing.balance, settings.nic.path_selection) = if *by_nics {
                    (Balance::Ecmp, PathSelection::Oblivious)
                } else {
                    (Balance::AdaptivePacket, PathSelection::Fixed)
                };
                settings.routing.adaptive = Default::default();
                settings.nic.sprays_over_planes = true;
                settings.nic.recovery = Recovery::SelectiveRepeat;
            }
            Removal::OtherLoads { loads, kept_flows, .. } => {
                remove_loads(&mut traffic, loads);
                keep_flows(&mut traffic, kept_flows, fabric.has_dependencies);
            }
            Removal::FabricBottlenecks => {
                topology.scale_rates_between_switches(Removal::SPEED_UP);
                give_headroom(&mut settings, &topology, original);
            }
            Removal::LineRate => {
                speed_up(&mut topology, &mut traffic);
                unlimit_buffers(&mut settings);
            }
        }
    }
    // Another scheme shows nothing about the run's own if it meets a trouble that the run did not have.
    if rerun.scheme.is_some() && settings.switch.limits_headroom() && !has_overflowed {
        give_headroom(&mut settings, &topology, original);
    }
    let scheme = match &rerun.scheme {
        Some(name) => AnyScheme::named(name)?,
        None => fabric.scheme,
    };
    let mut experiment = Experiment::new(topology, settings, scheme, traffic, fabric.seed).ok()?;
    experiment.fabric.set_faults(faults);
    Some(experiment)
}

/// Gives every port the headroom that it needs, and adds that to the buffer, so that it is sure to fit.
fn give_headroom(settings: &mut Settings, topology: &Topology, original: &Experiment) {
    let (frame, groups) =
        (original.fabric.largest_frame(), settings.priorities.lossless.iter().count());
    let needed = |node| {
        let switch = original.fabric.switch_settings(node).clone();
        let settings = Settings { switch, ..settings.clone() };
        let links = topology.port_ids(node).map(|port| topology.incoming(node, port));
        links.map(|link| Headroom::Auto.on(link, &settings, frame).0).sum::<u64>()
    };
    let most = topology.nodes().filter(|&node| !topology.is_host(node)).map(needed).max();
    let added = Bytes(most.unwrap_or(0) * groups as u64);
    settings.switch.headroom = Headroom::Auto;
    settings.switch.shared_headroom = None;
    settings.switch.buffer += added;
    for tier in settings.switch.own_settings_mut() {
        tier.headroom = None;
        tier.shared_headroom = None;
        tier.buffer = tier.buffer.map(|buffer| buffer + added);
    }
}

/// Makes senders ask their receivers before they resend, and wait for at `least` this long first.
fn probe_at_timeouts(settings: &mut Settings, least: Duration) {
    settings.nic.timeout_action = TimeoutAction::Probe;
    settings.nic.rto = settings.nic.rto.max(least);
    settings.nccl.rto = settings.nccl.rto.map(|rto| rto.max(least));
}

fn unlimit_buffers(settings: &mut Settings) {
    settings.switch.buffer = UNLIMITED_BUFFER;
    // Credits have a limit, however large the buffer is.
    settings.cbfc.enabled = false;
    settings.switch.queue_limit = None;
    settings.switch.xoff = None;
    for tier in settings.switch.own_settings_mut() {
        tier.buffer = tier.buffer.max(Some(UNLIMITED_BUFFER));
        tier.xoff = None;
    }
}

fn remove_stragglers(traffic: &mut Traffic) {
    for load in &mut traffic.loads {
        match &mut load.kind {
            LoadKind::Collective(job) => job.stragglers = Default::default(),
            LoadKind::Job(job) => job.stragglers = Default::default(),
            _ => {}
        }
    }
}

/// Brings forward the flows of each host that begins later than the median host, by that much.
fn start_late_senders_sooner(traffic: &mut Traffic) {
    let mut first_starts = BTreeMap::new();
    for flow in traffic.flows.iter().filter(|flow| flow.after.is_empty()) {
        let first = first_starts.entry(flow.src).or_insert(flow.delay);
        *first = flow.delay.min(*first);
    }
    let mut starts = Vec::from_iter(first_starts.values().copied());
    starts.sort();
    let Some(&median) = starts.get(starts.len().saturating_sub(1) / 2) else { return };
    let sooner = |mut flow: Flow| {
        if flow.after.is_empty() && first_starts[&flow.src] > median {
            flow.delay -= first_starts[&flow.src] - median;
        }
        flow
    };
    traffic.flows = Arc::new(Vec::from_iter(traffic.flows.iter().cloned().map(sooner)).into());
}

/// A load's position seeds its random numbers, so each of those at these `positions` is replaced by one
/// that sends nothing.
fn remove_loads(traffic: &mut Traffic, positions: &[usize]) {
    for &position in positions {
        traffic.loads[position].kind = LoadKind::Reads(Reads {
            bytes: Bytes(1),
            fan_in: 1,
            clients: 0,
            are_clients_servers: false,
            reads: Vec::new(),
        });
    }
}

/// Takes away the flows that have none of the `kept` tags. If the flow files have dependencies, those
/// flows shrink to one byte instead, because others may wait for them.
fn keep_flows(traffic: &mut Traffic, kept: &[String], has_dependencies: bool) {
    let flows = traffic.flows.iter().cloned().filter_map(|mut flow| {
        if kept.contains(&traffic.tags[flow.message.tag.0 as usize]) {
            return Some(flow);
        }
        flow.message.bytes = Bytes(1);
        has_dependencies.then_some(flow)
    });
    traffic.flows = Arc::new(Vec::from_iter(flows).into());
}

/// Speeds up every link. Background traffic is given as a share of a link, so that share shrinks.
fn speed_up(topology: &mut Topology, traffic: &mut Traffic) {
    topology.scale_rates(Removal::SPEED_UP);
    topology.scale_rate_in_domains(Removal::SPEED_UP);
    for load in &mut traffic.loads {
        if let LoadKind::Background(background) = &mut load.kind {
            background.load /= Removal::SPEED_UP;
        }
    }
}

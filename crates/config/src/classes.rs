//! Traffic classes: the DSCP value that stands for each priority, and the priorities' shares of a link.
//!
//! A priority has the same number as its traffic class, its queue and, if it is lossless, its priority
//! group.

use std::ops::Range;

use fabric_model::ids::{Priority, PrioritySet};
use fabric_model::workload::Load;
use fabric_model::{Experiment, Fabric};

/// Iterates over the loads that NCCL would carry.
pub(crate) fn jobs(fabric: &Fabric) -> impl Iterator<Item = &Load> {
    fabric.loads.iter().filter(|load| load.is_of_collectives())
}

/// Returns the DSCP value with which NICs send packets of this `priority`.
///
/// NICs and Cumulus Linux give each priority eight DSCP values in a row. Within those, RoCE data
/// conventionally has 26, and CNPs have 48.
pub fn dscp(priority: Priority) -> u8 {
    u8::from(priority) * 8 + if priority == Priority::ROCE { 2 } else { 0 }
}

/// Returns all the DSCP values that stand for this `priority`.
pub fn dscp_range(priority: Priority) -> Range<u8> {
    let first = u8::from(priority) * 8;
    first..first + 8
}

/// Returns the IP header's whole traffic-class byte for `priority`: its DSCP value, and ECT(0).
pub fn traffic_class_byte(priority: Priority) -> u8 {
    dscp(priority) * 4 + 2
}

/// Iterates over Ethernet's eight priorities.
pub fn all() -> impl Iterator<Item = Priority> + Clone {
    PrioritySet::ALL.iter().take(Priority::COUNT)
}

/// Returns the priorities of the experiment's messages. Without a load, that is RoCE's usual one.
pub fn of_data(experiment: &Experiment) -> PrioritySet {
    let listed = experiment.flows.iter().map(|flow| flow.message.priority);
    let mut used = PrioritySet::default();
    for priority in experiment.fabric.loads.iter().flat_map(Load::priorities).chain(listed) {
        used.insert(priority);
    }
    if used.is_empty() { PrioritySet::only(Priority::ROCE) } else { used }
}

/// Returns the priorities of all the experiment's packets: data, ACKs, CNPs and trimmed packets.
pub fn in_use(experiment: &Experiment) -> PrioritySet {
    let (settings, needs) = (&experiment.fabric.settings, &experiment.fabric.needs);
    let has_cnps = needs.cnp_interval.is_some() || needs.granting.is_some();
    let trimming = &settings.switch.trimming;
    let others = [
        settings.nic.ack_priority,
        settings.nccl.ib_fifo_priority,
        has_cnps.then_some(settings.nic.cnp_priority),
        trimming.enabled.then_some(trimming.priority),
    ];
    others.into_iter().flatten().map(PrioritySet::only).fold(of_data(experiment), PrioritySet::or)
}

/// Returns the priorities in use that share a link by `priorities.weights`.
pub(crate) fn weighted(experiment: &Experiment) -> Vec<Priority> {
    let settings = &experiment.fabric.settings;
    let trimming = &settings.switch.trimming;
    let sharing = in_use(experiment).without(settings.priorities.strict).iter();
    sharing.filter(|&priority| !trimming.enabled || priority != trimming.priority).collect()
}

/// Returns the weight of each priority in a switch's scheduler, for an experiment that has been rounded.
///
/// These are `priorities.weights`, unless trimmed packets have a share of the link. A scheduler has only
/// weights, so then the priorities in use get percentages.
pub(crate) fn weights(experiment: &Experiment) -> [u16; Priority::COUNT] {
    let settings = &experiment.fabric.settings;
    let (mut weights, trimming) = (settings.priorities.weights, &settings.switch.trimming);
    if trimming.enabled && !settings.priorities.strict.contains(trimming.priority) {
        let (share, others) = ((trimming.link_share * 100.0).round() as u16, weighted(experiment));
        let of_others = Vec::from_iter(others.iter().map(|priority| weights[priority.index()]));
        for (priority, part) in others.iter().zip(apportion(100 - share, &of_others)) {
            weights[priority.index()] = part;
        }
        weights[trimming.priority.index()] = share;
    }
    weights
}

/// Returns each priority's percentage of a link, which is 0 if it is strict. They add up to 100, and those
/// of the priorities in use have the ratios of their [`weights`].
pub(crate) fn percentages(experiment: &Experiment) -> [u16; Priority::COUNT] {
    let (strict, used) = (experiment.fabric.settings.priorities.strict, in_use(experiment));
    let sharing = all().filter(|&priority| !strict.contains(priority));
    let (busy, idle): (Vec<_>, Vec<_>) = sharing.partition(|&priority| used.contains(priority));
    let weights = weights(experiment);
    let lowest = in_lowest_terms(&Vec::from_iter(busy.iter().map(|it| weights[it.index()])));
    // Other traffic on a real fabric must not starve, so each idle priority gets 1% if there is room.
    let sum = lowest.iter().sum::<u16>().max(1);
    let factor = ((100 - idle.len() as u16) / sum).max(1);
    let mut percentages = [0; Priority::COUNT];
    for (priority, weight) in busy.iter().zip(lowest) {
        percentages[priority.index()] = weight * factor;
    }
    let rest = 100u16.saturating_sub(percentages.iter().sum());
    let takers = if idle.is_empty() { &busy } else { &idle };
    for priority in takers.iter().cycle().take(rest.into()) {
        percentages[priority.index()] += 1;
    }
    percentages
}

/// Divides `weights` by their greatest common divisor.
pub(crate) fn in_lowest_terms(weights: &[u16]) -> Vec<u16> {
    fn gcd(a: u16, b: u16) -> u16 {
        if b == 0 { a } else { gcd(b, a % b) }
    }
    let divisor = weights.iter().copied().fold(0, gcd);
    weights.iter().map(|weight| weight / divisor).collect()
}

/// Divides `total` into whole parts of at least 1, as nearly as possible in proportion to `weights`.
pub(crate) fn apportion(total: u16, weights: &[u16]) -> Vec<u16> {
    let mut parts = vec![1; weights.len()];
    // This is the method of Sainte-Laguë: each unit goes to the part that lags its weight the most.
    for _ in weights.len()..total.into() {
        let claim = |index: usize| f64::from(weights[index]) / (f64::from(parts[index]) + 0.5);
        let Some(next) = (0..weights.len()).max_by(|&a, &b| claim(a).total_cmp(&claim(b))) else {
            break;
        };
        parts[next] += 1;
    }
    parts
}

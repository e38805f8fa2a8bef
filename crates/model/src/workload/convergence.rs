//! Where the load converges.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{FlowList, Load, LoadKind};
use crate::ids::NodeId;

/// How many hosts send to one, and how many messages.
pub(super) type Intake = (usize, usize);

/// For each receiver, given the source of each of its messages.
pub(super) fn intakes(sources: Vec<Vec<NodeId>>) -> Vec<Intake> {
    let nodes = sources.iter().flatten().max().map_or(0, |last| last.index() + 1);
    let mut last_receivers = vec![None; nodes];
    let intake = |(receiver, sources): (usize, Vec<NodeId>)| {
        let is_new =
            |src: &&NodeId| last_receivers[src.index()].replace(receiver) != Some(receiver);
        (sources.iter().filter(is_new).count(), sources.len())
    };
    sources.into_iter().enumerate().map(intake).collect()
}

/// The host that the most senders answer or send listed flows to, if any has two. Among equals it
/// is the one that gets the most messages.
pub(crate) fn largest_incast(loads: &[Load], flows: &FlowList) -> Option<NodeId> {
    let mut senders_and_messages = BTreeMap::<NodeId, Intake>::new();
    let mut add = |receiver, senders, messages| {
        let counts = senders_and_messages.entry(receiver).or_default();
        *counts = (counts.0.max(senders), counts.1 + messages);
    };
    for load in loads {
        if let LoadKind::Reads(plan) = &load.kind {
            let fan_in = plan.fan_in as usize;
            plan.reads.iter().for_each(|read| add(read.client, fan_in, fan_in));
        }
    }
    for (receiver, &(senders, messages)) in (0..).map(NodeId).zip(&flows.tally().intakes) {
        add(receiver, senders, messages);
    }
    let incasts = senders_and_messages.into_iter().filter(|&(_, (senders, _))| senders > 1);
    incasts.min_by_key(|&(_, counts)| Reverse(counts)).map(|(receiver, _)| receiver)
}

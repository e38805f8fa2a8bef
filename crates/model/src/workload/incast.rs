//! Finds the largest incast in a run's traffic. Its receiver records each sender's throughput.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{FlowList, Load, LoadKind};
use crate::ids::NodeId;

/// The traffic towards one host. Values compare by the number of senders first, and then of
/// messages.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct IncomingTraffic {
    senders: usize,
    messages: usize,
}

/// Computes the inflow of each receiver, given the sources of all its messages.
pub(super) fn inflows(sources: Vec<Vec<NodeId>>) -> Vec<IncomingTraffic> {
    let nodes = sources.iter().flatten().max().map_or(0, |last| last.index() + 1);
    let mut last_receivers = vec![None; nodes];
    let inflow = |(receiver, sources): (usize, Vec<NodeId>)| {
        let is_new =
            |src: &&NodeId| last_receivers[src.index()].replace(receiver) != Some(receiver);
        IncomingTraffic { senders: sources.iter().filter(is_new).count(), messages: sources.len() }
    };
    sources.into_iter().enumerate().map(inflow).collect()
}

/// Returns the host with the most senders, in one storage read or in the flow files, or `None` if
/// no host has two. A tie goes to the host that receives the most messages.
pub(crate) fn largest_incast(loads: &[Load], flows: &FlowList) -> Option<NodeId> {
    let mut inflows = BTreeMap::<NodeId, IncomingTraffic>::new();
    let mut add = |receiver, IncomingTraffic { senders, messages }| {
        let all = inflows.entry(receiver).or_default();
        *all = IncomingTraffic {
            senders: all.senders.max(senders),
            messages: all.messages + messages,
        };
    };
    for load in loads {
        if let LoadKind::Reads(plan) = &load.kind {
            let each =
                IncomingTraffic { senders: plan.fan_in as usize, messages: plan.fan_in as usize };
            plan.reads.iter().for_each(|read| add(read.client, each));
        }
    }
    for (receiver, &listed) in (0..).map(NodeId).zip(&flows.totals().inflows) {
        add(receiver, listed);
    }
    let incasts = inflows.into_iter().filter(|(_, inflow)| inflow.senders > 1);
    incasts.min_by_key(|&(_, inflow)| Reverse(inflow)).map(|(receiver, _)| receiver)
}

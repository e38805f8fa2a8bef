//! An episode's pause tree, summed up so that it can be drawn.
//!
//! In a Clos, every core switch is paused by many spines, so a line for each paused link would hide
//! the shape of the tree. Ports are therefore put together in a branch if they are of one tier and
//! were paused by ports of one other branch. A fabric of any size then has only a few branches.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::Tier;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::keys::{PortKey, Span};
use super::pauses::Pause;
use crate::run_index::Port;

/// Ports that are further from the origin than this stay in the last branch of their tier.
const MAX_DEPTH: u16 = 7;
/// An episode's time is divided into this many equal intervals.
const INTERVALS: usize = 200;

/// Ports of one tier that the pauses reached by the same way.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Branch {
    /// The branch whose nodes paused these ports. It is `None` if the episode's origin did.
    pub parent: Option<usize>,
    /// The tier of the ports' nodes.
    pub tier: Tier,
    /// Whether these are hosts that sent nothing through the origin.
    pub are_victims: bool,
    /// The ports.
    pub ports: Vec<PausedPort>,
    /// For each interval of the episode, how many of the ports were paused on average.
    pub paused_over_time: Vec<f32>,
    depth: u16,
}

/// Returns the branches of an episode that paused these `ports` in this `span`. Each comes after its
/// parent.
pub fn branches(
    ports: &[PausedPort],
    pauses: impl Iterator<Item = Pause>,
    span: Span,
    is_victim: impl Fn(u32) -> bool,
) -> Vec<Branch> {
    let mut nearest_first = ports.to_vec();
    nearest_first.sort_by_key(|paused| (paused.hops, Reverse(paused.paused_ns)));
    let mut branches = Vec::<Branch>::new();
    let mut branch_of = FxHashMap::<PortKey, usize>::default();
    // For each node and number of hops, the branch of its most paused port.
    let mut of_nodes = FxHashMap::<(u32, u16), usize>::default();
    for paused in nearest_first {
        let PausedPort { port, hops, .. } = paused;
        let mut parent = (1..hops).rev().find_map(|it| of_nodes.get(&(port.peer, it)).copied());
        if let Some(last) = parent.filter(|&it| branches[it].depth == MAX_DEPTH) {
            parent = branches[last].parent;
        }
        let (tier, are_victims) = (port.tier, port.tier == Tier::Host && is_victim(port.node));
        let is_alike =
            |it: &Branch| (it.parent, it.tier, it.are_victims) == (parent, tier, are_victims);
        let position = branches.iter().position(is_alike).unwrap_or_else(|| {
            let depth = parent.map_or(1, |it| branches[it].depth + 1);
            let (ports, paused_over_time) = (Vec::new(), vec![0.0; INTERVALS]);
            branches.push(Branch { parent, tier, are_victims, ports, paused_over_time, depth });
            branches.len() - 1
        });
        branches[position].ports.push(paused);
        branch_of.insert((port.node, port.port), position);
        of_nodes.entry((port.node, hops)).or_insert(position);
    }
    // A pause that began for another reason counts from when this episode could have taken it over.
    for position in 0..branches.len() {
        let Some(parent) = branches[position].parent else { continue };
        let reached_ns = branches[parent].ports.iter().map(|it| it.from_ns).min().unwrap_or(0);
        for port in &mut branches[position].ports {
            port.from_ns = port.from_ns.max(reached_ns);
        }
    }
    for pause in pauses {
        if let Some(&position) = branch_of.get(&pause.egress.0) {
            add_pause(&mut branches[position].paused_over_time, pause.span, span);
        }
    }
    branches
}

/// Adds to each of the equal `intervals` of `whole` the share of it that `pause` covers.
fn add_pause(intervals: &mut [f32], pause: Span, whole: Span) {
    let per_ns = intervals.len() as f64 / whole.length_ns().max(1) as f64;
    let position = |at_ns: u64| at_ns.saturating_sub(whole.from_ns) as f64 * per_ns;
    let (from, until) = (position(pause.from_ns), position(pause.until_ns));
    let covered = intervals.iter_mut().enumerate().take(until.ceil() as usize).skip(from as usize);
    for (index, paused) in covered {
        *paused += (until.min(index as f64 + 1.0) - from.max(index as f64)).max(0.0) as f32;
    }
}

/// A port that an episode paused.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct PausedPort {
    /// The port.
    pub port: Port,
    /// The fewest links that pauses crossed to get here, with its own.
    pub hops: u16,
    /// When it was first paused.
    pub from_ns: u64,
    /// For how long in all.
    pub paused_ns: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_counts_in_each_interval_for_the_share_of_it_that_it_covers() {
        let mut intervals = [0.0; 4];
        let whole = Span { from_ns: 100, until_ns: 132 };
        add_pause(&mut intervals, Span { from_ns: 104, until_ns: 118 }, whole);
        add_pause(&mut intervals, Span { from_ns: 50, until_ns: 102 }, whole);
        assert_eq!(intervals, [0.75, 1.0, 0.25, 0.0]);
    }
}

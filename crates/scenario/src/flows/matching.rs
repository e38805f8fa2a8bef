//! Checks that some order of matching gives every receive a send of its own.

use std::collections::BTreeMap;

use fabric_model::ids::NodeId;
use fabric_model::workload::{Action, MatchKey, Step};
use petgraph::algo::dinics;
use petgraph::graph::DiGraph;
use rustc_hash::FxHashMap;

/// A token's key or a taker's pattern, with the host of its mailbox.
type Key = (NodeId, MatchKey);

/// Returns the position of a taker that gets no token when as many as possible get one.
pub(super) fn first_without_a_token(steps: &[Step]) -> Option<usize> {
    let mut tokens = FxHashMap::<Key, u32>::default();
    for step in steps {
        if let Action::Put(token) = step.action {
            *tokens.entry((step.host, token)).or_default() += 1;
        }
    }
    // No other taker has less choice than one whose pattern is a token's very key, so those go first.
    let mut waiting = BTreeMap::<Key, Vec<usize>>::new();
    for (position, step) in steps.iter().enumerate() {
        let Action::Take(pattern) = step.action else { continue };
        match tokens.get_mut(&(step.host, pattern)) {
            Some(left @ 1..) => *left -= 1,
            _ => waiting.entry((step.host, pattern)).or_default().push(position),
        }
    }
    tokens.retain(|_, left| *left > 0);
    first_unserved(&tokens, &waiting)
}

/// Shares the `tokens` out among the patterns of the `waiting` takers, as a maximum flow.
fn first_unserved(
    tokens: &FxHashMap<Key, u32>,
    waiting: &BTreeMap<Key, Vec<usize>>,
) -> Option<usize> {
    let mut graph = DiGraph::<(), u32>::new();
    let (source, sink) = (graph.add_node(()), graph.add_node(()));
    let mut patterns = FxHashMap::default();
    for (pattern, takers) in waiting {
        let node = graph.add_node(());
        graph.add_edge(node, sink, takers.len() as u32);
        patterns.insert(pattern, node);
    }
    for (&(host, token), &count) in tokens {
        let node = graph.add_node(());
        graph.add_edge(source, node, count);
        for &pattern in token.patterns().iter().filter_map(|&it| patterns.get(&(host, it))) {
            graph.add_edge(node, pattern, count);
        }
    }
    // The edges to the sink were added first, in the order of `waiting`.
    let (_, served) = dinics(&graph, source, sink);
    waiting
        .values()
        .zip(served)
        .filter_map(|(takers, served)| takers.get(served as usize))
        .min()
        .copied()
}

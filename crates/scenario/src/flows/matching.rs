//! Checks that some order of matching gives every receive a send of its own.
//!
//! This is the bipartite matching of Pothen and Fan, in which the takers of one pattern share a vertex.

use fabric_model::workload::{Action, Step};
use rustc_hash::FxHashMap;

/// The takers that ask for the same thing at one mailbox.
#[derive(Default)]
struct Pattern {
    /// The positions of those that have no token yet, the first one last.
    waiting: Vec<usize>,
    /// The positions of the tokens that fit.
    tokens: Vec<usize>,
    /// So many of the first `tokens` are known to be taken.
    taken: usize,
    /// So many of the first `tokens` have been asked for in this round.
    asked: usize,
}

/// Returns the position of a taker that gets no token when as many as possible get one.
pub(super) fn first_without_a_token(steps: &[Step]) -> Option<usize> {
    let mut patterns = patterns_of(steps);
    let mut holders = vec![None; steps.len()];
    let mut has_gained = true;
    while std::mem::take(&mut has_gained) {
        let mut is_asked_for = vec![false; steps.len()];
        patterns.iter_mut().for_each(|pattern| pattern.asked = 0);
        for index in 0..patterns.len() {
            while !patterns[index].waiting.is_empty()
                && augment(index, &mut patterns, &mut holders, &mut is_asked_for)
            {
                patterns[index].waiting.pop();
                has_gained = true;
            }
        }
    }
    patterns.iter().filter_map(|pattern| pattern.waiting.last()).min().copied()
}

fn patterns_of(steps: &[Step]) -> Vec<Pattern> {
    let (mut patterns, mut indexes) = (Vec::new(), FxHashMap::default());
    for (position, step) in steps.iter().enumerate() {
        let Action::Take(key) = step.action else { continue };
        let index = *indexes.entry((step.host, key)).or_insert(patterns.len());
        patterns.resize_with(indexes.len(), Pattern::default);
        patterns[index].waiting.push(position);
    }
    for (position, step) in steps.iter().enumerate() {
        let Action::Put(key) = step.action else { continue };
        for &index in key.patterns().iter().filter_map(|&it| indexes.get(&(step.host, it))) {
            patterns[index].tokens.push(position);
        }
    }
    patterns.iter_mut().for_each(|pattern| pattern.waiting.reverse());
    patterns
}

/// Finds one more token for the pattern `first`, if need be by having other patterns take others than they hold.
fn augment(
    first: usize,
    patterns: &mut [Pattern],
    holders: &mut [Option<usize>],
    is_asked_for: &mut [bool],
) -> bool {
    // Each pattern on the path asks the next one for a token.
    let (mut path, mut index) = (Vec::new(), first);
    loop {
        let Pattern { tokens, taken, asked, .. } = &mut patterns[index];
        *taken += tokens[*taken..].iter().take_while(|&&it| holders[it].is_some()).count();
        if let Some(&free) = tokens.get(*taken) {
            for (pattern, token) in path.into_iter().chain([(index, free)]) {
                holders[token] = Some(pattern);
            }
            return true;
        }
        *asked += tokens[*asked..].iter().take_while(|&&it| is_asked_for[it]).count();
        if let Some(&token) = tokens.get(*asked) {
            is_asked_for[token] = true;
            path.push((index, token));
            index = holders[token].expect("all of this pattern's tokens are taken");
        } else if let Some((earlier, _)) = path.pop() {
            index = earlier;
        } else {
            return false;
        }
    }
}

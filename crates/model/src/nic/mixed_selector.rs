//! uet-htsim's default choice of entropy values, which it calls "mixed".
//!
//! Like REPS it reuses the values that came back unmarked, but it keeps all of them and not only the
//! latest. When it has none, it takes the QP's values in turn, and skips those that have a penalty
//! for a recent ECN mark or trim.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::random::Random;

/// The penalties are uet-htsim's. One is taken off when a search for a value starts at that value.
const MARK_PENALTY: u8 = 1;
const TRIM_PENALTY: u8 = 4;
const MAX_PENALTY: u8 = 15;

/// What one QP knows about its entropy values.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct MixedSelector {
    /// The values that came back unmarked and have not been reused, oldest first. Each answers a
    /// packet, and each packet takes one, so they are no more than the packets once in flight.
    unused: VecDeque<u16>,
    /// The values that have a penalty, which is above zero.
    penalties: BTreeMap<u16, u8>,
    /// How many turns of the current round have been taken.
    turns: u32,
    /// A turn's number XOR this is the index of its value. It is drawn anew for each round, so that
    /// the order changes.
    order: u32,
    random: Random,
}

impl MixedSelector {
    pub fn new(random: Random) -> Self {
        Self { unused: VecDeque::new(), penalties: BTreeMap::new(), turns: 0, order: 0, random }
    }

    /// Returns the value for the next packet of a QP that has `count` values, from `first` on.
    pub fn next_entropy(&mut self, first: u16, count: u32) -> u16 {
        if let Some(entropy) = self.unused.pop_front() {
            return entropy;
        }
        let entropy = self.take_turn(first, count);
        let Some(penalty) = self.penalties.remove(&entropy) else { return entropy };
        if penalty > 1 {
            self.penalties.insert(entropy, penalty - 1);
        }
        for _ in 0..count {
            let other = self.take_turn(first, count);
            if !self.penalties.contains_key(&other) {
                return other;
            }
        }
        // Every value has a penalty.
        self.take_turn(first, count)
    }

    pub fn has_value_to_reuse(&self) -> bool {
        !self.unused.is_empty()
    }

    pub fn on_good_path(&mut self, entropy: u16) {
        self.unused.push_back(entropy);
    }

    pub fn on_congested_path(&mut self, entropy: u16, is_trimmed: bool) {
        let added = if is_trimmed { TRIM_PENALTY } else { MARK_PENALTY };
        let penalty = self.penalties.entry(entropy).or_default();
        *penalty = penalty.saturating_add(added).min(MAX_PENALTY);
    }

    pub fn forget_paths(&mut self) {
        self.unused.clear();
        self.penalties.clear();
    }

    /// Returns the value whose turn it is. In each round, every value has one turn.
    fn take_turn(&mut self, first: u16, count: u32) -> u16 {
        let round = count.next_power_of_two();
        loop {
            if self.turns >= round {
                self.turns = 0;
                self.order = self.random.below(round as usize) as u32;
            }
            let index = (self.turns ^ self.order) % round;
            self.turns += 1;
            if index < count {
                return first.wrapping_add(index as u16);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn selector() -> MixedSelector {
        MixedSelector::new(Random::new(1, "test", 0))
    }

    /// Returns the next values of a QP whose values are 10 to 15.
    fn next(selector: &mut MixedSelector, packets: usize) -> Vec<u16> {
        (0..packets).map(|_| selector.next_entropy(10, 6)).collect()
    }

    #[test]
    fn each_round_uses_every_value_once_and_the_order_changes() {
        let mut selector = selector();
        let rounds: Vec<_> = (0..10).map(|_| next(&mut selector, 6)).collect();
        for round in &rounds {
            assert_eq!(BTreeSet::from_iter(round.iter().copied()), BTreeSet::from_iter(10..16));
        }
        assert!(BTreeSet::from_iter(rounds).len() > 1);
    }

    #[test]
    fn every_good_value_is_reused_once_before_the_values_take_turns_again() {
        let mut selector = selector();
        for _ in 0..20 {
            selector.on_good_path(15);
        }
        assert_eq!(next(&mut selector, 20), [15; 20]);
        assert_eq!(next(&mut selector, 2), [10, 11]);
    }

    #[test]
    fn a_marked_value_misses_one_round_and_a_trimmed_one_four() {
        for (is_trimmed, missed_rounds) in [(false, 1), (true, 4)] {
            let mut selector = selector();
            selector.on_congested_path(10, is_trimmed);
            assert!(!next(&mut selector, 5 * missed_rounds).contains(&10));
            assert!(next(&mut selector, 12).contains(&10));
        }
    }

    #[test]
    fn a_qp_whose_values_all_have_penalties_still_spreads_its_packets() {
        let mut selector = selector();
        for entropy in 10..16 {
            selector.on_congested_path(entropy, true);
        }
        assert!(BTreeSet::from_iter(next(&mut selector, 10)).len() > 2);
    }
}

//! One server's part in choosing the next list of servers, by single-decree Paxos. It does no I/O.

use serde::{Deserialize, Serialize};

use crate::members::Members;

/// Names one attempt to choose a list. A later round goes first, and a random number breaks ties.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ballot {
    round: u64,
    random: u64,
}

/// What an acceptor has promised and accepted.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Votes {
    /// The version of the list whose successor is being chosen.
    pub version: u32,
    pub promised: Ballot,
    pub accepted: Option<(Ballot, Members)>,
}

impl Ballot {
    pub fn next(self) -> Self {
        Self { round: self.round.saturating_add(1), random: fastrand::u64(..) }
    }
}

impl Votes {
    /// Returns these votes with a promise for `ballot`, and with the `proposal` accepted if there is
    /// one. They stay as they are if a later ballot has a promise.
    pub fn after(&self, version: u32, ballot: Ballot, proposal: Option<Members>) -> Self {
        let mut votes = self.clone();
        if (version, ballot) >= (self.version, self.promised) {
            votes.merge(Self {
                version,
                promised: ballot,
                accepted: proposal.map(|it| (ballot, it)),
            });
        }
        votes
    }

    /// Takes over what another acceptor has promised and accepted. A server's disk may be old, so it
    /// does this with each server that it catches up from, before it votes.
    pub fn merge(&mut self, other: Self) {
        if other.version > self.version {
            *self = other;
        } else if other.version == self.version {
            self.promised = self.promised.max(other.promised);
            self.accepted = self.accepted.take().max(other.accepted);
        }
    }

    /// The list that may have been chosen to follow this `version`.
    pub fn pending_after(&self, version: u32) -> Option<&Members> {
        self.accepted.as_ref().filter(|_| self.version == version).map(|(_, members)| members)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// A proposer's attempt. It has a `proposal` once most acceptors have promised.
    #[derive(Default)]
    struct Attempt {
        ballot: Ballot,
        heard: Votes,
        proposal: Option<Members>,
        agreeing: BTreeSet<usize>,
    }

    #[test]
    fn proposers_that_compete_never_have_two_lists_chosen() {
        for seed in 0..300 {
            let (mut rng, mut chosen) = (fastrand::Rng::with_seed(seed), BTreeSet::new());
            fastrand::seed(seed);
            let (mut acceptors, mut attempts) = <([Votes; 5], [Attempt; 3])>::default();
            attempts.iter_mut().for_each(|it| it.ballot = it.ballot.next());
            for _ in 0..2000 {
                let (proposer, at) = (rng.usize(..3), rng.usize(..5));
                if rng.u8(..20) == 0 {
                    let other = acceptors[rng.usize(..5)].clone();
                    acceptors[at].merge(other);
                }
                let attempt = &mut attempts[proposer];
                acceptors[at] = acceptors[at].after(1, attempt.ballot, attempt.proposal.clone());
                if acceptors[at].promised != attempt.ballot {
                    if rng.u8(..10) == 0 {
                        *attempt =
                            Attempt { ballot: acceptors[at].promised.next(), ..Attempt::default() };
                    }
                    continue;
                }
                attempt.heard.merge(acceptors[at].clone());
                attempt.agreeing.insert(at);
                if attempt.agreeing.len() == 3 {
                    chosen.extend(attempt.proposal.clone());
                    let own = Members { newcomer: Some(proposer), ..Members::default() };
                    attempt.proposal = Some(attempt.heard.pending_after(1).cloned().unwrap_or(own));
                    attempt.agreeing.clear();
                }
            }
            assert_eq!(chosen.len(), 1, "with seed {seed}");
        }
    }
}

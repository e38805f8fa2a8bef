//! How much of the cluster each owner has, and whose runs give way to interactive work. It does no I/O.

use std::collections::BTreeMap;

use super::mirror::Mirror;
use super::queue::Turn;
use crate::ledger::{Suspension, Suspensions};
use crate::{Hash, SweepRequest, WorkerId};

/// What the ledger says of suspended runs.
#[derive(Default)]
pub(super) struct Suspended {
    pub by_worker: BTreeMap<WorkerId, Suspensions>,
    /// That of the last change.
    pub revision: i64,
}

impl Suspended {
    /// A worker's suspensions of the runs that `is_kept` accepts.
    pub fn on(&self, worker: WorkerId, is_kept: impl Fn(&Hash) -> bool) -> Vec<Suspension> {
        let all = self.by_worker.get(&worker).into_iter().flat_map(|it| &it.runs);
        all.copied().filter(|it| is_kept(&it.run)).collect()
    }

    /// What is left of a worker's suspensions, if its heartbeat shows that some have ended.
    pub fn after_heartbeat(
        &self,
        worker: WorkerId,
        suspended: &[Hash],
        next_claim: u64,
    ) -> Option<Suspensions> {
        let known = self.by_worker.get(&worker).filter(|it| it.claim < next_claim)?;
        let runs = self.on(worker, |run| suspended.contains(run));
        (runs.len() < known.runs.len()).then_some(Suspensions { claim: known.claim, runs })
    }
}

impl Mirror {
    /// Each owner's runs that are under way and not suspended, and one for each core of their helpers.
    /// `is_going` tells of the runs that a worker has taken up again since its last heartbeat.
    pub fn shares(&self, is_going: impl Fn(WorkerId, Hash) -> bool) -> BTreeMap<&str, usize> {
        let owners = self.queue.owners().into_iter();
        let mut shares = BTreeMap::from_iter(owners.map(|(owner, (running, _))| (owner, running)));
        let workers = self.suspended.by_worker.keys();
        let suspended = Vec::from_iter(
            workers.flat_map(|&id| self.suspended.on(id, |&run| !is_going(id, run))),
        );
        for offer in self.offers.keys().filter_map(|&run| self.offer_of(run)) {
            let run = offer.left.attempt.run;
            // A leader counts a helper only once that has arrived.
            let lent = suspended.iter().filter(|it| it.for_windows_of == Some(run)).count();
            let helping = offer.left.helping.max(lent);
            self.adjust(&mut shares, run, |share| share.saturating_add(helping));
        }
        for Suspension { run, .. } in suspended {
            self.adjust(&mut shares, run, |share| share.saturating_sub(1));
        }
        shares
    }

    pub fn windows_go_first(&self, windows: &Turn<'_>, fresh: &Turn<'_>) -> bool {
        let (owners, shares) = (self.queue.owners(), self.shares(|_, _| false));
        let (own, other) = (windows.owner, fresh.owner);
        let has_more = owners[own].0 > owners[other].0 || shares[own] > shares[other];
        windows.is_interactive && !fresh.is_interactive && !has_more
    }

    /// Those of a `worker`'s `runs` that interactive work of `owner` may suspend, one after another. Another
    /// owner's run gives way only while that owner has the larger share, and nobody with a smaller one is waiting.
    pub fn victims<'a>(
        &'a self,
        owner: &'a str,
        worker: WorkerId,
        runs: &'a [Hash],
    ) -> impl Iterator<Item = Hash> {
        let mut shares = self.shares(|id, run| id == worker && runs.contains(&run));
        let mut own = shares.get(owner).copied().unwrap_or(0);
        runs.iter().copied().filter(move |&run| {
            let mut rivals = self.queue.waiting_owners().filter(|&it| it != owner);
            let is_next = rivals.all(|it| shares[it] >= own);
            let gives_way = |it: &SweepRequest| {
                !it.is_interactive && (it.owner == owner || is_next && shares[&*it.owner] > own)
            };
            let victim = self.queue.pending(run).filter(|it| it.wanted_by.iter().all(gives_way));
            if let Some(victim) = victim {
                own += usize::from(victim.wanted_by.iter().all(|it| it.owner != owner));
                self.adjust(&mut shares, run, |share| share.saturating_sub(1));
            }
            victim.is_some()
        })
    }

    fn adjust(&self, shares: &mut BTreeMap<&str, usize>, run: Hash, to: impl Fn(usize) -> usize) {
        for request in self.queue.pending(run).into_iter().flat_map(|it| &it.wanted_by) {
            if let Some(share) = shares.get_mut(&*request.owner) {
                *share = to(*share);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AttemptId;
    use crate::server::offers::Offer;
    use crate::server::queue::PendingRun;

    fn begin<const N: usize>(mirror: &mut Mirror, owner: &str, is_interactive: bool) -> [Hash; N] {
        std::array::from_fn(|number| {
            let run = Hash::of(format!("{owner} {number}").as_bytes());
            let open = vec![AttemptId { worker: WorkerId(0), claim: 0, run }];
            mirror
                .queue
                .set(run, Some(PendingRun { open, ..PendingRun::of(owner, is_interactive) }));
            run
        })
    }

    fn victims(mirror: &Mirror, owner: &str, runs: &[Hash]) -> Vec<Hash> {
        mirror.victims(owner, WorkerId(0), runs).collect()
    }

    #[test]
    fn an_interactive_run_suspends_only_sweeps_of_its_owner_or_of_one_who_has_more() {
        for are_reserved in [false, true] {
            let mut mirror = Mirror::default();
            let [anns, second] = begin(&mut mirror, "ann", false);
            let ([bobs], [own]) =
                (begin(&mut mirror, "bob", false), begin(&mut mirror, "cy", true));
            // A run that is still being handed out counts as much as one whose attempt is open.
            for run in [anns, second, bobs, own].into_iter().filter(|_| are_reserved) {
                let waiting =
                    PendingRun { open: Vec::new(), ..mirror.queue.pending(run).unwrap().clone() };
                mirror.queue.set(run, Some(waiting));
                mirror.queue.reserve(run);
            }
            assert_eq!(victims(&mirror, "cy", &[anns, bobs, own]), [anns]);
            assert_eq!(victims(&mirror, "bob", &[anns, bobs, own]), [anns, bobs]);

            // An owner who has nothing under way comes first.
            mirror.queue.set(Hash::of(b"d"), Some(PendingRun::of("dee", false)));
            assert_eq!(victims(&mirror, "bob", &[anns, bobs, own]), [bobs]);
            for run in [anns, bobs] {
                assert_eq!(victims(&mirror, "eve", &[run, own]), [run]);
            }
            // With one run suspended, her share is as large as Bob's, and larger than Dee's.
            assert_eq!(victims(&mirror, "eve", &[anns, bobs, own]), [anns]);
        }
    }

    #[test]
    fn windows_suspend_runs_only_until_the_shares_are_even() {
        let mut mirror = Mirror::default();
        let ([sampled], bobs) =
            (begin(&mut mirror, "ann", true), begin::<3>(&mut mirror, "bob", false));
        let attempt = AttemptId { worker: WorkerId(0), claim: 0, run: sampled };
        mirror.offers.insert(sampled, Offer::of(attempt, 100));
        assert_eq!(victims(&mirror, "ann", &bobs), bobs[..1]);

        let runs = vec![Suspension { run: bobs[0], for_windows_of: Some(sampled) }];
        mirror.suspended.by_worker.insert(WorkerId(0), Suspensions { claim: 7, runs });
        assert_eq!(victims(&mirror, "ann", &bobs[1..]), []);
        // A worker that offers the run again has taken it up again.
        assert_eq!(victims(&mirror, "ann", &bobs), bobs[..1]);

        let has_ended = |suspended: &[Hash], next_claim| {
            mirror.suspended.after_heartbeat(WorkerId(0), suspended, next_claim).is_some()
        };
        assert_eq!(
            [has_ended(&[], 7), has_ended(&bobs, 8), has_ended(&[], 8)],
            [false, false, true]
        );
    }
}

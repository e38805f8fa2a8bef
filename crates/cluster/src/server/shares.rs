//! How much of the cluster each owner has, and whose runs must lend their cores. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::mirror::Mirror;
use super::queue::{Turn, USAGE_MARGIN};
use crate::api::Room;
use crate::ledger::{Loan, Loans};
use crate::{Hash, SweepRequest, WorkerId};

/// An owner must be ahead by this factor besides the margin, since the shares of many short runs fluctuate.
const USAGE_RATIO: f64 = 1.05;
/// A run that two owners want gives way to an interactive run of one of them that is urgent, or has stood still so long.
const TURN_OF_A_COMMON_RUN: Duration = Duration::from_secs(10);

/// The cores of each owner who has pending runs.
pub(super) type Shares<'a> = BTreeMap<&'a str, usize>;

/// Work that would borrow from the runs of one worker.
pub(super) struct Borrower<'a> {
    pub turn: Turn<'a>,
    pub shares: Shares<'a>,
    /// The owners of the waiting runs that the worker could take.
    pub rivals: &'a [&'a str],
    pub room: &'a Room,
}

/// What the ledger says of the runs that have lent their cores.
#[derive(Default)]
pub(super) struct Lent {
    pub by_worker: BTreeMap<WorkerId, Loans>,
    /// That of the last change.
    pub revision: i64,
}

impl Lent {
    /// A worker's loans by the runs that `is_kept` accepts.
    pub fn on(&self, worker: WorkerId, is_kept: impl Fn(&Hash) -> bool) -> Vec<Loan> {
        let all = self.by_worker.get(&worker).into_iter().flat_map(|it| &it.runs);
        all.copied().filter(|it| is_kept(&it.run)).collect()
    }

    /// What is left of a worker's loans, if its heartbeat shows that some have ended.
    pub fn after_heartbeat(
        &self,
        worker: WorkerId,
        lenders: &[Hash],
        next_claim: u64,
    ) -> Option<Loans> {
        let known = self.by_worker.get(&worker).filter(|it| it.claim < next_claim)?;
        let runs = self.on(worker, |run| lenders.contains(run));
        (runs.len() < known.runs.len()).then_some(Loans { claim: known.claim, runs })
    }
}

impl Mirror {
    /// The cores of each owner's runs and helpers, less those that they have lent.
    /// `has_core_back` tells of the loans that have ended since their worker's last heartbeat.
    pub fn shares(&self, has_core_back: impl Fn(WorkerId, Hash) -> bool) -> Shares<'_> {
        let owners = self.queue.owners().into_iter();
        let mut shares = BTreeMap::from_iter(owners.map(|(owner, (running, _))| (owner, running)));
        for run in self.paces.runs_with_several_threads() {
            self.adjust(&mut shares, run, |share| share + self.threads_of(run) - 1);
        }
        let loans = Vec::from_iter(self.lent.by_worker.keys().flat_map(|&id| {
            let is_there = |run| self.queue.first_attempt(run).is_some_and(|it| it.worker == id);
            self.lent.on(id, |&run| is_there(run) && !has_core_back(id, run))
        }));
        for offer in self.offers.keys().filter_map(|&run| self.offer_of(run)) {
            let run = offer.left.attempt.run;
            // A leader counts a helper only once that has arrived.
            let borrowed = loans.iter().filter(|it| it.for_windows_of == Some(run)).count();
            let helping = offer.left.helping.max(borrowed);
            self.adjust(&mut shares, run, |share| share.saturating_add(helping));
        }
        for Loan { run, .. } in loans {
            self.adjust(&mut shares, run, |share| share.saturating_sub(self.threads_of(run)));
        }
        shares
    }

    /// A run that waits for its lenders' memory uses nothing, and they go on meanwhile.
    pub fn note_usage(&mut self, passed: Duration) {
        let loans = self.lent.by_worker.values().flat_map(|it| &it.runs);
        let awaited = loans.filter(|it| self.queue.first_attempt(it.run).is_some());
        let awaited = BTreeMap::from_iter(awaited.filter_map(|it| Some((it.run, it.awaited_by?))));
        let mut shares = self.shares(|_, run| awaited.contains_key(&run));
        for &run in BTreeSet::from_iter(awaited.values()) {
            self.adjust(&mut shares, run, |share| share.saturating_sub(self.threads_of(run)));
        }
        let cores = shares.into_iter().map(|(owner, cores)| (owner.to_owned(), cores)).collect();
        self.queue.note_usage(cores, passed);
    }

    pub fn windows_go_first(&self, windows: &Turn<'_>, fresh: &Turn<'_>) -> bool {
        let (owners, shares) = (self.queue.owners(), self.shares(|_, _| false));
        let (own, other) = (windows.owner, fresh.owner);
        let has_more = owners[own].0 > owners[other].0 || shares[own] > shares[other];
        windows.is_interactive && !fresh.is_interactive && !has_more
    }

    /// Whether the work of a `turn` may borrow a core from some run, wherever that is.
    pub fn may_borrow(&self, turn: &Turn<'_>, shares: &Shares<'_>) -> bool {
        turn.is_interactive
            || shares[turn.owner] > self.queue.counts_of(turn.sweep).1
            || shares.keys().any(|owner| self.owes(owner, turn, shares, &[]))
    }

    /// The runs whose cores may be borrowed, one after another, and how many each has.
    pub fn lenders(&self, mut borrower: Borrower<'_>) -> Vec<(Hash, usize)> {
        let (turn, room) = (borrower.turn, borrower.room);
        let is_waiting = self.queue.first_attempt(turn.run).is_none();
        let lenders = room.lenders.iter().filter_map(|&run| {
            let threads = self.cores_in(room, run);
            let has_too_many = is_waiting && threads > 1 && threads > self.even_share(run);
            self.gives_way(run, &borrower, has_too_many).then_some(())?;
            *borrower.shares.get_mut(turn.owner)? += 1;
            self.adjust(&mut borrower.shares, run, |share| share.saturating_sub(threads));
            Some((run, threads))
        });
        lenders.collect()
    }

    /// The runs that must leave a worker so that a run which is too large for it fits, if that is fair. It is if they
    /// would have to lend their cores. An owner who has nothing under way may need them all.
    pub fn lenders_of_memory(&self, mut borrower: Borrower<'_>) -> Option<Vec<(Hash, usize)>> {
        let (turn, room) = (borrower.turn, borrower.room);
        let mut lacking = room.lacking.iter().find(|it| it.0 == turn.sweep)?.1;
        let (has_any, mut lenders) = (borrower.shares[turn.owner] > 0, Vec::new());
        for &(run, bytes) in &room.holders {
            if lacking == 0 || !self.gives_way(run, &borrower, false) {
                continue;
            }
            let threads = self.cores_in(room, run);
            if has_any {
                self.adjust(&mut borrower.shares, run, |share| share.saturating_sub(threads));
            }
            lenders.push((run, threads));
            lacking = lacking.saturating_sub(bytes);
        }
        (lacking == 0).then_some(lenders)
    }

    /// Whether a run of this `turn`'s owner has lent its cores, and still shares them. That can take minutes, in which
    /// the owner seems to have fewer, and would start ever more runs there. Only an urgent run may.
    pub fn has_yet_to_leave(&self, turn: &Turn<'_>, room: &Room) -> bool {
        let mut lending = room.lending.iter().filter_map(|&run| self.queue.pending(run));
        let is_own = |it: &SweepRequest| {
            it.owner == turn.owner && (it.is_interactive || !turn.is_interactive)
        };
        !turn.is_urgent() && lending.any(|it| it.wanted_by.iter().any(is_own))
    }

    /// The helpers in a worker's `room` that must give their cores to a run of their own owner, and how many each has.
    pub fn own_helpers(&self, turn: &Turn<'_>, room: &Room) -> Vec<(Hash, usize)> {
        let is_own = |it: &SweepRequest| {
            it.owner == turn.owner && (turn.is_interactive || !it.is_interactive)
        };
        let helpers = room.helping.iter().copied();
        helpers
            .filter(|it| self.queue.pending(it.0).is_some_and(|it| it.wanted_by.iter().all(is_own)))
            .collect()
    }

    /// The cores that a `run` has in a worker's `room`, where it may have only a helper.
    fn cores_in(&self, room: &Room, run: Hash) -> usize {
        room.helping.iter().find(|it| it.0 == run).map_or_else(|| self.threads_of(run), |it| it.1)
    }

    /// Whether everybody who wants a `run` must let the borrower go first. The borrower's own owner also must if the run
    /// `has_too_many` cores.
    fn gives_way(&self, run: Hash, borrower: &Borrower<'_>, has_too_many: bool) -> bool {
        let Borrower { turn, shares, rivals, room } = borrower;
        let Some(pending) = self.queue.pending(run) else { return false };
        let is_waiting = self.queue.first_attempt(turn.run).is_none();
        let is_helper = room.helping.iter().any(|it| it.0 == run);
        // A run that two owners want counts for both, so their shares cannot say whose turn it is.
        let has_had_turn = || {
            let stalled_for = self.queue.stalled_for(turn.sweep);
            turn.is_urgent() || stalled_for.is_some_and(|it| it >= TURN_OF_A_COMMON_RUN)
        };
        let is_own_turn =
            turn.is_interactive && is_waiting && pending.is_wanted_by(turn.owner) && has_had_turn();
        pending.wanted_by.iter().all(|request| match request.owner == turn.owner {
            true => {
                turn.is_interactive && !request.is_interactive
                    || turn.is_urgent() && self.queue.counts_of(turn.sweep).1 == 0
                    || is_waiting && is_helper && turn.is_interactive == request.is_interactive
                    || has_too_many
            }
            false => is_own_turn || self.owes(&request.owner, turn, shares, rivals),
        })
    }

    /// Whether an `owner` must give a core to the work of a `turn`. That takes a larger share, and that none of the
    /// `rivals` has a still smaller one.
    fn owes(&self, owner: &str, turn: &Turn<'_>, shares: &Shares<'_>, rivals: &[&str]) -> bool {
        let own = shares[turn.owner];
        let [usage, own_usage] = [owner, turn.owner].map(|it| self.queue.usage_of(it));
        shares[owner] > own
            && (turn.is_urgent() || usage > own_usage * USAGE_RATIO + USAGE_MARGIN)
            && rivals.iter().all(|&it| it == turn.owner || shares[it] >= own)
    }

    fn adjust(&self, shares: &mut Shares<'_>, run: Hash, to: impl Fn(usize) -> usize) {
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

    /// The `runs` that would lend their cores to one more run of `owner`.
    fn lenders(mirror: &mut Mirror, owner: &str, is_urgent: bool, runs: &[Hash]) -> Vec<Hash> {
        let run = Hash::of(b"one more");
        let mut pending = PendingRun::of(owner, is_urgent);
        pending.wanted_by[0].sweep = run;
        mirror.queue.set(run, Some(pending));
        let turn = mirror.queue.turns().find(|it| it.run == run).unwrap();
        let shares = mirror.shares(|_, run| runs.contains(&run));
        let room = &Room { lenders: runs.to_vec(), ..Room::default() };
        let rivals = &Vec::from_iter(mirror.queue.waiting_owners());
        let lenders = mirror.lenders(Borrower { turn, shares, rivals, room });
        let lenders = lenders.into_iter().map(|it| it.0).collect();
        mirror.queue.set(run, None);
        lenders
    }

    fn victims(mirror: &mut Mirror, owner: &str, runs: &[Hash]) -> Vec<Hash> {
        lenders(mirror, owner, true, runs)
    }

    #[test]
    fn a_run_that_is_not_urgent_takes_a_core_once_its_holder_is_ahead_in_usage() {
        let mut mirror = Mirror::default();
        let anns = begin::<1>(&mut mirror, "ann", true);
        assert_eq!(lenders(&mut mirror, "bob", true, &anns), anns);
        assert_eq!(lenders(&mut mirror, "bob", false, &anns), []);

        (0..6).for_each(|_| mirror.note_usage(Duration::from_secs(1)));
        assert_eq!(lenders(&mut mirror, "bob", false, &anns), anns);
        assert_eq!(lenders(&mut mirror, "ann", false, &anns), []);
    }

    #[test]
    fn an_urgent_run_borrows_only_from_its_owner_or_from_one_who_has_more() {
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
            assert_eq!(victims(&mut mirror, "cy", &[anns, bobs, own]), [anns, own]);
            assert_eq!(victims(&mut mirror, "bob", &[anns, bobs, own]), [anns, bobs]);

            // An owner who has nothing under way comes first.
            mirror.queue.set(Hash::of(b"d"), Some(PendingRun::of("dee", false)));
            assert_eq!(victims(&mut mirror, "bob", &[anns, bobs, own]), [bobs]);
            for run in [anns, bobs] {
                assert_eq!(victims(&mut mirror, "eve", &[run, own]), [run]);
            }
            // With one core lent, her share is as large as Bob's, and larger than Dee's.
            assert_eq!(victims(&mut mirror, "eve", &[anns, bobs, own]), [anns]);
        }
    }

    #[test]
    fn windows_borrow_cores_only_until_the_shares_are_even() {
        let mut mirror = Mirror::default();
        let ([sampled], bobs) =
            (begin(&mut mirror, "ann", true), begin::<3>(&mut mirror, "bob", false));
        let attempt = AttemptId { worker: WorkerId(0), claim: 0, run: sampled };
        mirror.offers.insert(sampled, Offer::of(attempt, 100));
        assert_eq!(victims(&mut mirror, "ann", &bobs), bobs[..1]);

        let runs = vec![Loan { run: bobs[0], for_windows_of: Some(sampled), awaited_by: None }];
        mirror.lent.by_worker.insert(WorkerId(0), Loans { claim: 7, runs });
        assert_eq!(victims(&mut mirror, "ann", &bobs[1..]), []);
        // A worker that offers the run again has taken it up again.
        assert_eq!(victims(&mut mirror, "ann", &bobs), bobs[..1]);

        let has_ended = |lenders: &[Hash], next_claim| {
            mirror.lent.after_heartbeat(WorkerId(0), lenders, next_claim).is_some()
        };
        assert_eq!(
            [has_ended(&[], 7), has_ended(&bobs, 8), has_ended(&[], 8)],
            [false, false, true]
        );
    }
}

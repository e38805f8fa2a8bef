//! Which runs should move, so that their sweep ends sooner. It does no I/O.
//!
//! Runs that can be interrupted end soonest if those with the most work left have the fastest cores. That
//! would take endless moves. So a run moves only if it would hold up its sweep, and gains more than the move costs.

use std::cell::LazyCell;
use std::time::Duration;

use super::mirror::Mirror;
use super::offers::Offer;
use super::queue::Turn;
use crate::api::RunPace;
use crate::{AttemptId, Hash, WorkerId};

/// Measured speeds that differ by less than this factor may be equal.
pub(super) const NOTICEABLY_FASTER: f64 = 1.2;
/// A run's speed grows as this power of its threads.
const THREAD_SCALING: f64 = 0.7;
/// A move must gain twice what it costs, and this many seconds more.
const MIN_GAIN_SECONDS: f64 = 2.0;
/// After its first move a run stays for as long as a move takes, and at least so long.
const MIN_STAY_SECONDS: f64 = 1.0;
/// A run gives its core to one whose cost is unknown only if it has this many times the least gain left.
const GAINS_FOR_A_TRIAL: f64 = 5.0;
/// A run gives its core to another of its sweep only if it has less than this share of that one's work left.
const SWAP_BELOW: f64 = 0.75;
/// A waiting run is started once it needs this share of the time in which its sweep could end.
const LATE_ABOVE: f64 = 0.85;
/// With more runs than this pending, their order makes little difference to a sweep's end.
const MAX_RUNS_TO_ORDER: usize = 64;
/// Checkpoints go through the servers, so more moves than this would only slow each other down.
const MOVES_AT_ONCE: usize = 12;
/// An heir waits this long for its run, and as long as this many moves should take.
const PATIENCE: Duration = Duration::from_secs(10);
const MOVES_OF_PATIENCE: f64 = 5.0;

/// The cores of one worker that a run could have.
pub(super) struct Cores {
    pub count: usize,
    /// The sweep that waits for them, if any does.
    pub wanted_by: Option<Hash>,
}

/// A pending run as far as it has been measured.
#[derive(Clone, Copy)]
struct Load {
    run: Hash,
    work_left: Option<f64>,
    move_seconds: f64,
    /// The work that it does in a second, which is 0 while it waits.
    rate: f64,
    /// Whether it waits, or has one attempt that has been measured and would lose nothing by a move.
    can_move: bool,
}

impl Mirror {
    pub fn forget_paces_of_ended_runs(&mut self) {
        self.paces.retain(|run| self.queue.has(run), |worker| self.workers.contains_key(&worker));
    }

    /// The cores of a run that is under way, or 1 if that is not known.
    pub fn threads_of(&self, run: Hash) -> usize {
        self.present_pace(run).map_or(1, |it| it.threads.max(1))
    }

    /// Whether the attempt before an `heir` should have handed the run on by now.
    pub fn has_waited_in_vain(&self, heir: AttemptId) -> bool {
        let Some(waited) = self.queue.age_of(heir) else { return false };
        let pace = self.present_pace(heir.run);
        let moves = pace.map_or(0.0, |it| MOVES_OF_PATIENCE * it.move_seconds);
        self.is_stalled(heir.run) || waited.as_secs_f64() > PATIENCE.as_secs_f64() + moves
    }

    pub fn is_stalled(&self, run: Hash) -> bool {
        self.present_pace(run).is_some_and(|it| it.is_stalled)
    }

    /// Changes a `turn` to the waiting run of its sweep that has the most work left. Runs of unknown cost go first.
    pub fn longest_of_sweep<'a>(
        &self,
        turn: Turn<'a>,
        is_eligible: impl Fn(Hash) -> bool,
    ) -> Turn<'a> {
        let Some(own) = self.load_of(turn.run).work_left else { return turn };
        let [waiting, _] = self.loads_of(turn.sweep);
        let longer = waiting.into_iter().filter(|it| is_eligible(it.run) && it.most_work() > own);
        let longest = longer.rev().max_by(|a, b| a.most_work().total_cmp(&b.most_work()));
        longest.map_or(turn, |it| Turn { run: it.run, ..turn })
    }

    /// Of the runs that would gain by moving to a `worker` whose cores have this `speed`, the one
    /// that would otherwise end last. While some sweep waits for those cores, a run moves only if it is
    /// stalled, or if it is interactive, of another sweep, and gains without more cores.
    pub fn run_to_move(
        &self,
        worker: WorkerId,
        speed: f64,
        cores_for: impl Fn(&Turn<'_>) -> Cores,
        may_come: impl Fn(&Turn<'_>) -> bool,
    ) -> Option<Turn<'_>> {
        let may_begin = self.queue.moves() < MOVES_AT_ONCE;
        let paces = self.paces.all();
        let paces = paces.filter(|it| it.attempt.worker != worker && (may_begin || it.is_stalled));
        let cores = LazyCell::new(|| self.cores());
        let candidates = paces.filter(|it| self.queue.is_settled(it.attempt)).filter_map(|pace| {
            let load = self.load_of(pace.attempt.run);
            let turn = self.queue.turn_of(load.run, Duration::ZERO)?;
            let Cores { count: free @ 1.., wanted_by: waiting } = cores_for(&turn) else {
                return None;
            };
            // A sampled run's leader rightly waits for its helpers.
            let seconds = if pace.is_stalled && self.offer_of(load.run).is_none() {
                f64::INFINITY
            } else {
                let most =
                    free.min(if waiting.is_some() { pace.threads } else { pace.useful_threads });
                let work = load.work_left.filter(|_| self.may_move(load.run))?;
                let work_there = work + if pace.would_restart { pace.work_done } else { 0.0 };
                let pays = |threads| {
                    let there = rate(speed, threads);
                    there > NOTICEABLY_FASTER * load.rate
                        && work / load.rate - work_there / there > least_gain(load.move_seconds)
                };
                // The first test is the cheaper one.
                let pays = load.rate > 0.0
                    && pays(most)
                    && (most == 1 || pays(most.min(self.share_of(*cores, load.run))));
                pays.then_some(work / load.rate)?
            };
            let goes_first = waiting.is_none_or(|sweep| turn.is_interactive && turn.sweep != sweep);
            ((goes_first || seconds.is_infinite()) && may_come(&turn)).then_some((seconds, turn))
        });
        candidates.max_by(|a, b| a.0.total_cmp(&b.0).then(a.1.run.cmp(&b.1.run))).map(|it| it.1)
    }

    /// A run that would hold up its sweep where it is, and the one among a busy worker's `runs` whose cores it
    /// should have. Nothing is swapped while another owner waits.
    pub fn runs_to_swap(
        &self,
        speed: f64,
        runs: &[Hash],
        may_come: impl Fn(&Turn<'_>) -> bool,
    ) -> Option<(Turn<'_>, Hash)> {
        let mut own = Vec::from_iter(runs.iter().map(|&run| self.load_of(run)));
        own.retain(|it| it.can_move && it.rate > 0.0 && it.work_left.is_some());
        own.sort_by(|a, b| a.most_work().total_cmp(&b.most_work()));
        let mut sweeps = Vec::new();
        own.into_iter().find_map(|lender| {
            let turn = self.queue.turn_of(lender.run, Duration::ZERO)?;
            if sweeps.contains(&turn.sweep)
                || self.queue.waiting_owners().any(|it| it != turn.owner)
            {
                return None;
            }
            sweeps.push(turn.sweep);
            let [waiting, running] = self.loads_of(turn.sweep);
            let all = || waiting.iter().chain(&running);
            let sum_of_rates: f64 = running.iter().map(|it| it.rate).sum();
            let end = all().filter_map(|it| it.work_left).sum::<f64>() / sum_of_rates;
            let (mean_rate, here) =
                (sum_of_rates / running.len() as f64, rate(speed, self.threads_of(lender.run)));
            let pays = |other: &&Load| {
                let least = least_gain(lender.move_seconds + other.move_seconds);
                let Some(work) = other.work_left else {
                    let is_long = lender.most_work() / here > GAINS_FOR_A_TRIAL * least;
                    let is_new = self.queue.pending(other.run).is_some_and(|it| !it.was_tried);
                    return turn.is_interactive && is_new && is_long;
                };
                let surplus = work - lender.most_work();
                let (is_late, gain) = match other.rate > 0.0 {
                    true => (
                        work / other.rate > end && here > NOTICEABLY_FASTER * other.rate,
                        surplus / other.rate - surplus / here,
                    ),
                    false => (work / mean_rate > LATE_ABOVE * end, surplus / here),
                };
                is_late && gain > least && lender.most_work() < SWAP_BELOW * work
            };
            let others = all().filter(|it| it.can_move).filter(pays);
            let others = others.filter(|it| may_come(&Turn { run: it.run, ..turn }));
            let longest = others.rev().max_by(|a, b| a.most_work().total_cmp(&b.most_work()))?;
            Some((Turn { run: longest.run, ..turn }, lender.run))
        })
    }

    /// Whether a run that is under way may move for the sake of speed.
    ///
    /// Speeds and the work left are only estimates, so each move doubles the time that a run must stay. A sampled run
    /// also stays while it depends on windows: its leader's speed then matters little, and a move would throw them away.
    fn may_move(&self, run: Hash) -> bool {
        let (Some(pending), Some(pace)) = (self.queue.pending(run), self.present_pace(run)) else {
            return false;
        };
        let stay = pace.move_seconds.max(MIN_STAY_SECONDS) * ((pending.moves as f64).exp2() - 1.0);
        let depends_on_windows =
            |it: &Offer| it.left.is_awaited || it.left.helping > self.threads_of(run);
        self.queue.age_of(pace.attempt).is_some_and(|age| age.as_secs_f64() >= stay)
            && !self.offer_of(run).is_some_and(depends_on_windows)
    }

    fn present_pace(&self, run: Hash) -> Option<&RunPace> {
        self.paces.get(run).filter(|it| self.queue.first_attempt(run) == Some(it.attempt))
    }

    /// The runs of a `sweep` that wait and those that are under way, unless they are too many to order.
    fn loads_of(&self, sweep: Hash) -> [Vec<Load>; 2] {
        let (waiting, running) = self.queue.counts_of(sweep);
        if waiting + running > MAX_RUNS_TO_ORDER {
            return Default::default();
        }
        self.queue
            .runs_of(sweep)
            .map(|runs| runs.into_iter().map(|run| self.load_of(run)).collect())
    }

    fn load_of(&self, run: Hash) -> Load {
        let (pace, attempt) = (self.paces.get(run), self.queue.first_attempt(run));
        let speed =
            attempt.and_then(|id| self.workers.get(&id.worker)).map_or(0.0, |it| it.pace.speed);
        let has_checkpoints = self.present_pace(run).is_some_and(|it| !it.would_restart);
        // The work that a sampled run has left is mostly its windows', so it says too little for a swap.
        let loses_nothing = has_checkpoints && self.offer_of(run).is_none() && self.may_move(run);
        let is_measured = |id| speed > 0.0 && self.queue.is_settled(id) && loses_nothing;
        let slowdown = pace.map_or(1.0, |it| self.paces.slowdown(it.attempt.worker));
        Load {
            run,
            work_left: pace.and_then(|it| Some(it.work_left? / slowdown)),
            move_seconds: pace.map_or(0.0, |it| it.move_seconds),
            rate: rate(speed, self.threads_of(run)) / slowdown,
            can_move: attempt.map_or(self.queue.is_waiting(run), is_measured),
        }
    }
}

impl Load {
    /// The most work that it may have left.
    fn most_work(&self) -> f64 {
        self.work_left.unwrap_or(f64::INFINITY)
    }
}

fn rate(speed: f64, threads: usize) -> f64 {
    speed * (threads as f64).powf(THREAD_SCALING)
}

fn least_gain(move_seconds: f64) -> f64 {
    2.0 * move_seconds + MIN_GAIN_SECONDS
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Room, WorkerPace, WorkerStatus};
    use crate::clock;
    use crate::server::matching::Work;
    use crate::server::queue::PendingRun;

    /// Gives a worker of speed 1 a run that has so much work behind it, and 100 left.
    fn begin(mirror: &mut Mirror, number: i64, work_done: f64, would_restart: bool) {
        let (worker, run) = (WorkerId(number), Hash::of(&number.to_le_bytes()));
        let attempt = AttemptId { worker, claim: 0, run };
        let pending = PendingRun { open: vec![attempt], ..PendingRun::of("ann", false) };
        mirror.queue.set(run, Some(pending));
        let runs = vec![RunPace {
            attempt,
            threads: 1,
            useful_threads: 1,
            work_done,
            work_left: Some(100.0),
            move_seconds: 1.0,
            is_stalled: false,
            would_restart,
            kind: 0,
        }];
        let pace = WorkerPace { speed: 1.0, runs };
        mirror.note_worker(worker, WorkerStatus { threads: 1, pace, ..WorkerStatus::default() });
    }

    fn one_core(_: &Turn<'_>) -> Cores {
        Cores { count: 1, wanted_by: None }
    }

    fn run_for_a_fast_worker(mirror: &Mirror) -> Option<Hash> {
        mirror.run_to_move(WorkerId(-1), 2.0, one_core, |_| true).map(|it| it.run)
    }

    #[test]
    fn a_run_without_checkpoints_moves_only_if_it_ends_sooner_although_it_begins_again() {
        let moves = [(20.0, true), (120.0, true), (120.0, false)].map(|(done, would_restart)| {
            let mut mirror = Mirror::default();
            begin(&mut mirror, 0, done, would_restart);
            run_for_a_fast_worker(&mirror).map(|run| mirror.paces.work_done(run))
        });
        assert_eq!(moves, [Some(0.0), None, Some(120.0)]);
    }

    #[test]
    fn no_run_moves_to_a_worker_whose_last_attempt_crashed() {
        let mut mirror = Mirror::default();
        begin(&mut mirror, 0, 20.0, false);
        let pace = WorkerPace { speed: 2.0, runs: Vec::new() };
        let fast = WorkerStatus { threads: 1, pace, ..WorkerStatus::default() };
        let moves = [true, false].map(|has_just_crashed| {
            let room = Room { has_just_crashed, ..Room::default() };
            mirror.find_work((0, 1), WorkerId(-1), &fast, &room).is_some()
        });
        assert_eq!(moves, [false, true]);
    }

    #[test]
    fn a_run_that_needs_far_more_than_its_peers_moves_once_to_a_worker_that_seems_no_faster() {
        let mut mirror = Mirror::default();
        let to_move = |mirror: &Mirror| {
            mirror.run_to_move(WorkerId(-1), 1.0, one_core, |_| true).map(|it| it.run)
        };
        (0..10).for_each(|number| begin(&mut mirror, number, 0.0, false));
        begin(&mut mirror, 10, 200.0, false);
        assert_eq!(to_move(&mirror), None);

        (0..9_i64).for_each(|number| mirror.queue.set(Hash::of(&number.to_le_bytes()), None));
        mirror.forget_paces_of_ended_runs();
        mirror.note_worker(WorkerId(10), mirror.workers[&WorkerId(10)].clone());
        assert_eq!([9, 10].map(|it| mirror.paces.slowdown(WorkerId(it))), [1.0, 3.0]);
        let slow = to_move(&mirror).unwrap();
        assert_eq!(slow, Hash::of(&10_i64.to_le_bytes()));

        let mut status = mirror.workers[&WorkerId(10)].clone();
        status.pace.runs[0].attempt.worker = WorkerId(0);
        let open = vec![status.pace.runs[0].attempt];
        mirror.queue.set(slow, Some(PendingRun { open, ..PendingRun::of("ann", false) }));
        mirror.note_worker(WorkerId(0), status);
        assert_eq!(to_move(&mirror), None);

        // The worker that it has left looks faster than this one, but takes nothing from it.
        let pace = WorkerPace { speed: 2.0, runs: Vec::new() };
        let idle = WorkerStatus { threads: 1, pace, ..WorkerStatus::default() };
        let moves = [10, 1].map(|worker| {
            mirror.note_worker(WorkerId(worker), idle.clone());
            mirror.find_work((0, 1), WorkerId(worker), &idle, &Room::default()).is_some()
        });
        assert_eq!(moves, [false, true]);
    }

    #[test]
    fn a_sampled_run_whose_helpers_do_most_of_its_work_stays_with_its_leader() {
        let mut mirror = Mirror::default();
        begin(&mut mirror, 0, 20.0, false);
        let attempt = mirror.queue.attempts().next().unwrap();
        let moves = [1, 2].map(|helping| {
            let mut offer = Offer::of(attempt, 0);
            offer.left.helping = helping;
            mirror.offers.insert(attempt.run, offer);
            run_for_a_fast_worker(&mirror).is_some()
        });
        assert_eq!(moves, [true, false]);
    }

    #[test]
    fn a_run_moves_to_the_cores_that_a_helper_has_and_not_to_those_of_the_helpers_leader() {
        let moves = [1, 3].map(|cores| {
            let mut mirror = Mirror::default();
            let [long, short] = [0, 1].map(|number| {
                begin(&mut mirror, number, 20.0, false);
                let mut status = mirror.workers[&WorkerId(number)].clone();
                let pace = &mut status.pace.runs[0];
                (pace.useful_threads, pace.threads) = (8, if number == 0 { 1 } else { 3 });
                pace.work_left = Some(if number == 0 { 1000.0 } else { 100.0 });
                let run = pace.attempt.run;
                mirror.note_worker(WorkerId(number), WorkerStatus { threads: 3, ..status });
                run
            });
            let pace = WorkerPace { speed: 1.0, runs: Vec::new() };
            let helper = WorkerStatus { threads: cores, pace, ..WorkerStatus::default() };
            let room =
                Room { lenders: vec![short], helping: vec![(short, cores)], ..Room::default() };
            let found = mirror.find_work((0, 1), WorkerId(2), &helper, &room);
            found.map(|it| {
                matches!(it.work, Work::Attempt { run, .. } if run == long) && it.threads == 3
            })
        });
        assert_eq!(moves, [None, Some(true)]);
    }

    #[test]
    fn each_move_doubles_the_time_that_a_run_must_stay() {
        clock::advance(Duration::ZERO);
        let mut mirror = Mirror::default();
        begin(&mut mirror, 0, 20.0, false);
        let run = mirror.queue.attempts().next().unwrap().run;
        let pending = PendingRun { moves: 5, ..mirror.queue.pending(run).unwrap().clone() };
        mirror.queue.set(run, Some(pending));
        let moves = [30, 2].map(|seconds| {
            clock::advance(Duration::from_secs(seconds));
            run_for_a_fast_worker(&mirror).is_some()
        });
        assert_eq!(moves, [false, true]);
    }

    #[test]
    fn at_the_end_of_a_large_sweep_only_a_few_runs_move_at_once() {
        let mut mirror = Mirror::default();
        (0..500).for_each(|number| begin(&mut mirror, number, 20.0, false));
        let mut heirs = Vec::new();
        while let Some(run) = run_for_a_fast_worker(&mirror) {
            let mut pending = mirror.queue.pending(run).unwrap().clone();
            pending.open.push(*heirs.push_mut(AttemptId { worker: WorkerId(-1), claim: 0, run }));
            mirror.queue.set(run, Some(pending));
        }
        assert_eq!(heirs.len(), MOVES_AT_ONCE);

        mirror.queue.set(heirs[0].run, None);
        assert!(run_for_a_fast_worker(&mirror).is_some());
    }
}

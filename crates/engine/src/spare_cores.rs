//! One pool of cores for all that simulates in a command: packet runs, fluid passes and windows.
//!
//! Each of those has a [`CoreShare`], and asks it at its barriers how many threads it may use. A thread is the more
//! efficient the fewer it has to wait for, so every share gets one core first. Each further core goes to the share that
//! would end last, which makes all end together. No result depends on any of this. See journal/1340.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

/// Work goes faster by this power of the number of its threads.
const SPEEDUP_EXPONENT: f64 = 0.8;

/// A core stays with a share until another would end this many times later, since moving it takes time.
const ADVANTAGE_OF_HOLDER: f64 = 1.15;

/// The time that some work was expected to take counts as much as the measured pace of this part of it.
const WEIGHT_OF_EXPECTATION: f64 = 0.05;

/// The cores are divided again whenever some work has advanced by this part.
const PROGRESS_STEP: f64 = 0.002;

/// A pool of cores. Clones refer to the same pool.
#[derive(Debug, Clone, Default)]
pub struct SpareCores(Arc<Mutex<Division>>);

#[derive(Debug, Default)]
struct Division {
    /// The cores that no share holds. It is negative until the holders have given up those that they owe.
    spare: isize,
    /// The shares by age.
    shares: BTreeMap<u64, Demand>,
    next_id: u64,
}

/// What the pool knows of one share.
#[derive(Debug)]
struct Demand {
    counts: Arc<Counts>,
    /// The most cores that it can use now. That is 0 while it is paused.
    max: usize,
    kind: Kind,
    /// The seconds that all its work was expected to take on one core.
    expected: f64,
    /// The progress at which that was said or which it first reported, and its latest.
    progress: Option<[f64; 2]>,
    /// The seconds that one core would have taken for the work between those.
    spent: f64,
    counted_until: Instant,
    /// The same for its work that is left, and for other work that cannot begin before its end.
    left: f64,
    behind: f64,
    /// The sum over time of the cores that it has held, and of those that it was [charged](CoreShare::charge) for.
    core_seconds: f64,
    /// How many more it has said that it needs.
    core_seconds_left: Option<f64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Kind {
    Run,
    /// It cannot begin until another run has ended.
    WaitingRun,
    Window,
}

/// The part of a [`Demand`] that its share reads without the pool's lock.
#[derive(Debug, Default)]
struct Counts {
    held: AtomicUsize,
    due: AtomicUsize,
    steps_of_progress: AtomicU64,
}

/// The cores of one piece of work, which grow and shrink. Dropping the last clone returns them.
#[derive(Debug, Clone)]
pub struct CoreShare(Arc<Membership>);

#[derive(Debug)]
struct Membership {
    pool: SpareCores,
    id: u64,
    /// The cores that it brought to the pool, and takes out again.
    own: usize,
    max: usize,
    counts: Arc<Counts>,
}

impl SpareCores {
    /// Adds `cores` to the pool.
    pub fn give(&self, cores: usize) {
        let mut division = self.division();
        division.spare += cores.cast_signed();
        division.divide();
    }

    /// Removes so many `cores` from the pool. The shares that hold them give them up at their next barriers.
    pub fn withdraw(&self, cores: usize) {
        let mut division = self.division();
        division.spare -= cores.cast_signed();
        division.divide();
    }

    /// Removes up to `max` cores that no share holds, and returns how many were removed.
    pub fn take(&self, max: usize) -> usize {
        let mut division = self.division();
        let cores = division.spare.max(0).cast_unsigned().min(max);
        division.spare -= cores.cast_signed();
        division.divide();
        cores
    }

    /// Returns how many cores the pool has, with those that shares hold.
    pub fn total(&self) -> usize {
        self.division().total()
    }

    /// Returns a share for work that can use up to `max` cores. The `own` cores that the caller has for it belong to
    /// the pool for as long as the share lasts.
    pub fn share(&self, own: usize, max: usize) -> CoreShare {
        self.add(&mut self.division(), own, max.max(own))
    }

    /// Does as [`Self::share`] for work that brings no cores, unless each core has a share already.
    pub fn try_share(&self, max: usize) -> Option<CoreShare> {
        let mut division = self.division();
        division.has_room().then(|| self.add(&mut division, 0, max))
    }

    fn add(&self, division: &mut Division, own: usize, max: usize) -> CoreShare {
        let (id, max) = (division.next_id, max.max(1));
        let counts = Arc::new(Counts { held: own.into(), ..Counts::default() });
        let demand = Demand {
            counts: counts.clone(),
            max,
            kind: if own > 0 { Kind::Run } else { Kind::Window },
            expected: 1.0,
            progress: None,
            spent: 0.0,
            counted_until: Instant::now(),
            left: 1.0,
            behind: 0.0,
            core_seconds: 0.0,
            core_seconds_left: None,
        };
        division.next_id += 1;
        division.shares.insert(id, demand);
        division.divide();
        CoreShare(Arc::new(Membership { pool: self.clone(), id, own, max, counts }))
    }

    fn division(&self) -> MutexGuard<'_, Division> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

impl Division {
    fn total(&self) -> usize {
        let held: usize = self.shares.values().map(Demand::held).sum();
        held.saturating_add_signed(self.spare)
    }

    fn has_room(&self) -> bool {
        self.shares.values().filter(|it| it.max > 0).count() < self.total()
    }

    /// Works out how many cores each share is due.
    fn divide(&mut self) {
        let demands = Vec::from_iter(self.shares.values());
        let mut work = Vec::from_iter(demands.iter().map(|it| it.left + it.behind));
        // A run that waits will follow one of those that can end first. Otherwise it would begin when all others end.
        let mut runs = Vec::from_iter((0..work.len()).filter(|&it| demands[it].kind == Kind::Run));
        runs.sort_by(|&a, &b| demands[a].left.total_cmp(&demands[b].left));
        for (waiting, run) in demands.iter().filter(|it| it.kind == Kind::WaitingRun).zip(runs) {
            work[run] += waiting.left;
        }
        let mut dues = Vec::from_iter(demands.iter().map(|it| it.max.min(1)));
        let claim = |index: usize, cores| demands[index].claim_beyond(cores, work[index]);
        let mut claims =
            Vec::from_iter(dues.iter().enumerate().map(|(it, &cores)| claim(it, cores)));
        for _ in dues.iter().sum()..self.total() {
            let all = claims.iter().enumerate().filter_map(|(index, it)| Some((index, (*it)?)));
            let Some((last, _)) = all.max_by(|a, b| a.1.total_cmp(&b.1)) else { break };
            dues[last] += 1;
            claims[last] = claim(last, dues[last]);
        }
        demands
            .iter()
            .zip(dues)
            .for_each(|(demand, cores)| demand.counts.due.store(cores, Relaxed));
    }

    /// Gives the share `id` what it is due, as far as that is spare. It may owe its first core, which the others give up at
    /// their next barriers.
    fn settle(&mut self, id: u64) -> usize {
        let demand = self.shares.get_mut(&id).expect("a share is in its pool");
        let (held, due) = (demand.held(), demand.counts.due.load(Relaxed));
        let cores = due.min(held + self.spare.max(0).cast_unsigned()).max(due.min(1));
        demand.count_time();
        demand.counts.held.store(cores, Relaxed);
        self.spare += held.cast_signed() - cores.cast_signed();
        cores
    }
}

impl Demand {
    fn held(&self) -> usize {
        self.counts.held.load(Relaxed)
    }

    /// Returns how strong its claim is to one more than so many `cores`, with this much `work`, if it could use that.
    fn claim_beyond(&self, cores: usize, work: f64) -> Option<f64> {
        let advantage = if cores < self.held() { ADVANTAGE_OF_HOLDER } else { 1.0 };
        (cores < self.max).then(|| work / speedup(cores) * advantage)
    }

    fn count_time(&mut self) {
        let now = Instant::now();
        let seconds = (now - self.counted_until).as_secs_f64();
        self.spent += seconds * speedup(self.held());
        self.core_seconds += seconds * self.held() as f64;
        self.counted_until = now;
    }

    fn advance_to(&mut self, done: f64) {
        self.count_time();
        // A run that resumes leaps ahead, and one that has lost a process goes back.
        let first = self.progress.map(|[first, _]| first).filter(|&first| first <= done);
        if first.is_none() {
            self.spent = 0.0;
        }
        let first = first.unwrap_or(done);
        self.progress = Some([first, done]);
        let whole = (self.spent + self.expected * WEIGHT_OF_EXPECTATION)
            / (done - first + WEIGHT_OF_EXPECTATION);
        self.left = whole * (1.0 - done).max(PROGRESS_STEP);
    }
}

/// Returns how many times faster work is expected to go on so many `cores` than on one.
pub fn speedup(cores: usize) -> f64 {
    (cores as f64).powf(SPEEDUP_EXPONENT)
}

impl CoreShare {
    /// Returns a share of so many `cores`, in a pool of its own.
    pub fn fixed(cores: usize) -> Self {
        SpareCores::default().share(cores.max(1), cores)
    }

    /// Returns the pool of which it is a share.
    pub fn pool(&self) -> &SpareCores {
        &self.0.pool
    }

    /// Returns the most cores that it can ever have.
    pub fn max(&self) -> usize {
        self.0.max
    }

    /// Returns how many cores it holds now.
    pub fn held(&self) -> usize {
        self.0.counts.held.load(Relaxed)
    }

    /// Takes or returns cores as is due, and says how many threads the work may use until it next asks.
    pub fn cores(&self) -> usize {
        let Counts { held, due, .. } = &*self.0.counts;
        let held = held.load(Relaxed);
        let is_settled = held == due.load(Relaxed);
        if is_settled { held } else { self.0.pool.division().settle(self.0.id) }.max(1)
    }

    /// Says that the work can use at most so many `cores` for now, and returns any others. With 0 it is paused.
    pub fn limit_to(&self, cores: usize) {
        self.change(|demand| demand.max = cores.min(self.0.max)).settle(self.0.id);
    }

    /// Says whether this run has to wait for the end of another. It is paused meanwhile.
    pub fn set_waiting(&self, is_waiting: bool) {
        drop(self.change(|it| it.kind = if is_waiting { Kind::WaitingRun } else { Kind::Run }));
        self.limit_to(if is_waiting { 0 } else { self.0.max });
    }

    /// Ends a pause with a limit of so many `cores`, unless each core has a share already. Returns whether it has ended.
    pub fn try_resume(&self, cores: usize) -> bool {
        let has_room = self.0.pool.division().has_room();
        if has_room {
            self.limit_to(cores);
        }
        has_room
    }

    /// Says that work begins which would take about so many `seconds` on one core.
    pub fn expect(&self, seconds: f64) {
        self.0.counts.steps_of_progress.store(u64::MAX, Relaxed);
        self.note(|it| it.core_seconds_left = None);
        drop(self.change(|it| (it.expected, it.left, it.progress) = (seconds, seconds, None)));
    }

    /// Says that this part of that work is `done`, from 0 to 1.
    pub fn set_progress(&self, done: f64) {
        let steps = (done / PROGRESS_STEP) as u64;
        if self.0.counts.steps_of_progress.swap(steps, Relaxed) != steps {
            drop(self.change(|demand| demand.advance_to(done)));
        }
    }

    /// Returns about what [`Self::set_progress`] last said of that work.
    pub fn progress(&self) -> f64 {
        match self.0.counts.steps_of_progress.load(Relaxed) {
            u64::MAX => 0.0,
            steps => steps as f64 * PROGRESS_STEP,
        }
    }

    /// Says that other work, of so many `seconds` on one core, has to wait for the end of this.
    pub fn set_work_behind(&self, seconds: f64) {
        drop(self.change(|demand| demand.behind = seconds));
    }

    /// Returns the seconds that its work still needs on one core, at its pace so far.
    pub fn seconds_left(&self) -> f64 {
        self.0.pool.division().shares[&self.0.id].left
    }

    /// Returns the cores that it has held times the time for which it has held them, with all that it was charged.
    pub fn core_seconds(&self) -> f64 {
        self.note(|demand| {
            demand.count_time();
            demand.core_seconds
        })
    }

    /// Counts the `core_seconds` that other cores have spent on its work.
    pub fn charge(&self, core_seconds: f64) {
        self.note(|demand| demand.core_seconds += core_seconds);
    }

    /// Says how many more core-seconds its work needs, on any cores. That is only for those who follow it.
    pub fn set_core_seconds_left(&self, core_seconds: f64) {
        self.note(|demand| demand.core_seconds_left = Some(core_seconds));
    }

    /// Returns what was last said of that, since its present work [began](Self::expect).
    pub fn core_seconds_left(&self) -> Option<f64> {
        self.note(|demand| demand.core_seconds_left)
    }

    /// Reads or changes what has no bearing on the division of the cores.
    fn note<T>(&self, note: impl FnOnce(&mut Demand) -> T) -> T {
        note(self.0.pool.division().shares.get_mut(&self.0.id).expect("a share is in its pool"))
    }

    fn change(&self, change: impl FnOnce(&mut Demand)) -> MutexGuard<'_, Division> {
        let mut division = self.0.pool.division();
        change(division.shares.get_mut(&self.0.id).expect("a share is in its pool"));
        division.divide();
        division
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        let mut division = self.pool.division();
        division.shares.remove(&self.id);
        division.spare += self.counts.held.load(Relaxed).cast_signed() - self.own.cast_signed();
        division.divide();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the cores of the `shares` once each has passed two barriers.
    fn settled<const N: usize>(shares: [&CoreShare; N]) -> [usize; N] {
        shares.iter().for_each(|share| _ = share.cores());
        shares.map(CoreShare::cores)
    }

    #[test]
    fn cores_go_to_the_work_that_would_end_last_and_none_is_idle_that_any_could_use() {
        let pool = SpareCores::default();
        let [long, short, narrow] = [20, 20, 2].map(|max| pool.share(2, max));
        pool.give(4);
        for (share, seconds) in [(&long, 400.0), (&short, 100.0), (&narrow, 1e6)] {
            share.expect(seconds);
        }
        assert_eq!(settled([&long, &short, &narrow]), [6, 2, 2]);
        short.set_work_behind(1e4);
        assert_eq!(settled([&long, &short, &narrow]), [1, 7, 2]);
        short.limit_to(0);
        assert_eq!(settled([&long, &narrow]), [8, 2]);
        drop((long, short, narrow));
        assert_eq!(pool.take(100), 4);
    }

    #[test]
    fn the_shortest_run_is_hurried_while_another_waits_for_an_end() {
        let pool = SpareCores::default();
        let [long, short, waiting] = [(); 3].map(|()| pool.share(3, 9));
        for (share, seconds) in [(&long, 150.0), (&short, 100.0), (&waiting, 200.0)] {
            share.expect(seconds);
        }
        waiting.set_waiting(true);
        assert_eq!(settled([&long, &short]), [3, 6]);
        waiting.set_waiting(false);
        assert_eq!(settled([&long, &short, &waiting]), [3, 2, 4]);
    }

    #[test]
    fn no_more_work_begins_than_there_are_cores() {
        let pass = CoreShare::fixed(3);
        let windows = Vec::from_iter(std::iter::from_fn(|| pass.pool().try_share(8)));
        assert_eq!(settled([&windows[0], &windows[1], &pass]), [1; 3]);
        assert_eq!(windows.len(), 2);
        pass.limit_to(0);
        let third = pass.pool().try_share(8).unwrap();
        assert!(!pass.try_resume(3));
        drop((windows, third));
        assert!(pass.try_resume(3));
        assert_eq!((pass.cores(), pass.pool().total()), (3, 3));
    }

    #[test]
    fn work_that_is_nearly_done_gives_its_cores_up() {
        let pool = SpareCores::default();
        let [ahead, behind] = [(); 2].map(|()| pool.share(4, 8));
        for (share, done) in [(&ahead, 0.99), (&behind, 0.01)] {
            share.expect(1e6);
            share.set_progress(done);
        }
        assert_eq!(settled([&ahead, &behind]), [1, 7]);
    }
}

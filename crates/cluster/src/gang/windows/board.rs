//! The windows of a sampled run that wait for a result, and who should do which. It does no I/O.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use super::copy::{Standing, WindowCopy};
use super::sources::{Source, Sources};
use super::totals::Totals;
use super::wire::{News, Request};
use crate::Hash;

const MAX_COPIES: usize = 3;
/// If so many helpers have failed at a window, the cause may be the window or the path between helpers. So the
/// leader gets the first chance to do it, and otherwise sends its state itself.
const SUSPICIOUS_LOSSES: usize = 2;
/// The leader also feeds the helpers, so it does a window only if none of them has taken it in this time.
const WAIT_FOR_A_HELPER: Duration = Duration::from_millis(700);
/// The run has taken a window's result in by this long after it has left the board.
const TIME_TO_COLLECT: Duration = Duration::from_millis(250);

/// While the fluid pass goes on, a span gets enough threads to end within this share of the time that its run should take.
const SHARE_OF_RUN_FOR_A_SPAN: f64 = 0.4;

/// A span waits this long for each unit of its cost for a helper with half of the cores that it deserves, and at most so long.
/// That is about 0.5% of its time on one core.
const WAIT_FOR_CORES_PER_COST: f64 = 1e-9;
const MAX_WAIT_FOR_CORES: Duration = Duration::from_secs(10);
/// A span outlasts a wait of the pass, and would then slow the pass down, on which all helpers depend. So a leader whose
/// helpers have this many times its cores begins one only if the pass is far ahead, which is when a span waits for every so
/// many of their threads. That span gets all the leader's cores, so that it ends soon and leaves the memory to the pass.
const HELPERS_TO_KEEP_CORES: usize = 4;
const THREADS_FOR_EACH_WAITING: usize = 2;
/// A span that has reached its expected end may still have to catch up, so it counts as no more done than this.
const MOST_DONE: f64 = 0.95;

/// `T` is what it takes to simulate a window.
pub(crate) struct Board<T> {
    windows: BTreeMap<usize, Window<T>>,
    /// Counts the windows and their copies.
    last_number: usize,
    /// The seconds that each finished window would have taken one thread for a unit of cost, in order.
    paces: Vec<f64>,
    /// The run's share of the cluster's cores.
    pub cores: usize,
    /// Whether the run waits for its windows. Otherwise its fluid pass has the leader's cores.
    pub is_awaited: bool,
    /// The cost of all windows, if that is known before the pass has ended, as it is at full coverage.
    pub work_of_run: Option<f64>,
    /// Whether the run has full coverage.
    pub has_spans: bool,
    /// Whether the run is to stop once no window is under way.
    pub is_closing: bool,
    pub totals: Totals,
}

struct Window<T> {
    task: T,
    /// The state that it starts from.
    start: Hash,
    cost: f64,
    /// When it was added, or last lost a copy.
    since: Instant,
    copies: BTreeMap<usize, WindowCopy>,
    losses: usize,
}

/// Names a copy of a window, and says how many threads it deserves.
#[derive(Clone, Copy)]
pub(crate) struct Ticket {
    window: usize,
    copy: usize,
    pub threads: usize,
    /// How many more it deserves than its taker has free.
    pub missing: usize,
    /// The cost that each of a span's threads should have at most. It is infinite for any other window.
    pub cost_per_thread: f64,
    pub source: Option<Source>,
}

#[derive(Clone, Copy)]
pub(crate) enum Taker<'a> {
    /// With so many free cores.
    Leader(usize),
    Helper(&'a Request),
}

impl<T: Clone> Board<T> {
    pub fn new(cores: usize) -> Self {
        let (windows, paces, totals, work_of_run) = Default::default();
        let (is_awaited, has_spans, is_closing) = (false, false, false);
        Self {
            windows,
            last_number: 0,
            paces,
            cores,
            is_awaited,
            work_of_run,
            has_spans,
            is_closing,
            totals,
        }
    }

    /// Returns the window's number.
    pub fn add(&mut self, task: T, start: Hash, cost: f64, now: Instant) -> usize {
        let (cost, copies) = (cost.max(1.0), BTreeMap::new());
        self.last_number += 1;
        self.totals.first_added.get_or_insert(now);
        self.windows
            .insert(self.last_number, Window { task, start, cost, since: now, copies, losses: 0 });
        self.last_number
    }

    /// How many more cores of helpers could be used.
    pub fn wanted(&self, now: Instant) -> usize {
        let cost_per_core = self.cost_per_core();
        self.open_to(false, now).map(|(_, it)| threads_for(it.cost, cost_per_core)).sum()
    }

    /// How many cores of helpers have windows.
    pub fn helping(&self) -> usize {
        let copies = self.windows.values().flat_map(|it| it.copies.values());
        copies.filter(|it| it.helper.is_some()).map(|it| it.threads).sum()
    }

    /// How many threads all copies have.
    #[cfg(test)]
    pub fn threads(&self) -> usize {
        self.windows.values().flat_map(|it| it.copies.values()).map(|it| it.threads).sum()
    }

    /// How many windows nobody has, beyond one for each core of the helpers, which will be back for more.
    pub fn backlog(&self) -> usize {
        self.waiting().saturating_sub(self.helping())
    }

    fn waiting(&self) -> usize {
        self.windows.values().filter(|it| it.copies.is_empty()).count()
    }

    /// The part of the cost of the spans on the board that has been done.
    pub fn cost_done(&self) -> f64 {
        let done = |it: &Window<T>| it.copies.values().map(|it| it.done).fold(0.0, f64::max);
        self.windows.values().map(|it| it.cost * done(it)).sum()
    }

    /// How far the copy with this `ticket` has come.
    pub fn standing(&self, ticket: Ticket) -> Option<Standing> {
        let copy = self.windows.get(&ticket.window)?.copies.get(&ticket.copy)?;
        let &WindowCopy { core_seconds, done, .. } = copy;
        let (helper, time) = (copy.helper.map(|it| it.0), copy.counted_until - copy.began);
        Some(Standing { helper, time, core_seconds, done })
    }

    /// Any task that has this `start`.
    pub fn task_with(&self, start: Hash) -> Option<T> {
        self.windows.values().find(|it| it.start == start).map(|it| it.task.clone())
    }

    /// Hands out a window that nobody has, or else a straggler, if its state can be had now. It prefers a state
    /// that the `taker` has, then one that no helper has, and then the costliest window. Spans that deserve equally
    /// many threads go in order, since a run that resumes repeats its fluid pass from the first that is missing.
    pub fn take(&mut self, taker: Taker<'_>, now: Instant) -> Option<(Ticket, T)> {
        let (request, free_cores) = match taker {
            Taker::Leader(free_cores) => (None, free_cores),
            Taker::Helper(request) => (Some(request), request.free_cores),
        };
        let many_helpers = request.is_none().then(|| self.many_helpers(free_cores, now)).flatten();
        if many_helpers.is_some_and(|it| it > THREADS_FOR_EACH_WAITING * self.waiting()) {
            return None;
        }
        let (sources, cost_per_core) = (self.sources(now), self.cost_per_core());
        let choices = self.open_to(request.is_none(), now).filter_map(|(&number, it)| {
            let deserved = threads_for(it.cost, cost_per_core);
            let wait = Duration::from_secs_f64(it.cost * WAIT_FOR_CORES_PER_COST);
            let may_wait = self.has_spans && now < it.since + wait.min(MAX_WAIT_FOR_CORES);
            if may_wait && 2 * free_cores < deserved {
                return None;
            }
            let source = match request.is_none_or(|request| request.has_start == Some(it.start)) {
                true => None,
                false => Some(sources.free_for(it.start, it.losses < SUSPICIOUS_LOSSES)?),
            };
            let rank = (it.copies.len(), source.map(|_| sources.is_spread(it.start)));
            Some((rank, if self.has_spans { deserved as f64 } else { it.cost }, number, source))
        });
        let (.., number, source) =
            choices.min_by(|a, b| a.0.cmp(&b.0).then(b.1.total_cmp(&a.1)))?;
        let (in_pass, window) = (self.cost_per_core_in_pass(), self.windows.get_mut(&number)?);
        let deserved = many_helpers.map_or(threads_for(window.cost, cost_per_core), |_| free_cores);
        let threads = deserved.min(free_cores.max(1));
        // Any other window has ended before further cores could help it.
        let missing = self.work_of_run.map_or(0, |_| deserved - threads);
        let copy = WindowCopy::new(threads, now, request.map(|it| it.address), source);
        self.last_number += 1;
        self.totals.copies += 1;
        window.copies.insert(self.last_number, copy);
        Some((
            Ticket {
                window: number,
                copy: self.last_number,
                threads,
                missing,
                cost_per_thread: in_pass,
                source,
            },
            window.task.clone(),
        ))
    }

    /// Notes a helper's `news`, and returns whether its result is needed.
    pub fn hear(&mut self, ticket: Ticket, news: &News, now: Instant) -> bool {
        let window = self.windows.get_mut(&ticket.window);
        let Some(copy) = window.and_then(|it| it.copies.get_mut(&ticket.copy)) else {
            return false;
        };
        copy.helper = copy.helper.map(|(address, _)| (address, now));
        copy.source.take_if(|_| !matches!(news, News::Fetching));
        copy.count_until(now);
        match *news {
            News::Fetching | News::Building => {
                *copy = WindowCopy::new(copy.threads, now, copy.helper.map(|it| it.0), copy.source);
            }
            News::InSpan { done, threads } => {
                (copy.done, copy.threads) = (done.clamp(copy.done, MOST_DONE), threads.max(1));
            }
            News::Simulating { threads } => copy.threads = threads.max(1),
            News::Done(_) => {}
        }
        let is_needed = !self.is_needless_backup(ticket, now);
        if !is_needed {
            self.windows.entry(ticket.window).and_modify(|it| _ = it.copies.remove(&ticket.copy));
        }
        is_needed
    }

    /// Whether a helper's copy of a span would end after an earlier one that needs no backup, as when that was only silent for a moment.
    fn is_needless_backup(&self, ticket: Ticket, now: Instant) -> bool {
        let window = &self.windows[&ticket.window];
        let (own, usual) = (&window.copies[&ticket.copy], self.usual_seconds(window));
        let mut earlier = window.copies.range(..ticket.copy).map(|it| it.1);
        own.helper.is_some()
            && earlier.any(|it| {
                it.due(usual).is_none_or(|due| now < due) && it.seconds_left() < own.seconds_left()
            })
    }

    /// Notes that a copy has ended without a result.
    pub fn lose(&mut self, ticket: Ticket, now: Instant) {
        if let Some(window) = self.windows.get_mut(&ticket.window)
            && window.copies.remove(&ticket.copy).is_some()
        {
            window.since = now;
            window.losses += 1;
        }
    }

    /// Takes a window off the board because a copy has its result. Returns whether that is the first.
    pub fn finish(&mut self, ticket: Ticket, now: Instant) -> bool {
        let Some(mut window) = self.windows.remove(&ticket.window) else { return false };
        let copy = window.copies.get_mut(&ticket.copy).expect("a copy with a result is needed");
        copy.count_until(now);
        let (WindowCopy { began, helper, core_seconds, serial_seconds, .. }, totals) =
            (*copy, &mut self.totals);
        totals.windows += 1;
        totals.helped += usize::from(helper.is_some());
        totals.core_seconds += core_seconds;
        totals.longest = totals.longest.max(now - began);
        totals.last_finished = Some(now);
        let pace = serial_seconds / window.cost;
        self.paces.insert(self.paces.partition_point(|&it| it < pace), pace);
        true
    }

    /// Takes a window off the board because nobody needs it.
    pub fn remove(&mut self, number: usize) {
        self.windows.remove(&number);
    }

    /// Takes all windows off the board, and returns their tasks.
    pub fn clear(&mut self) -> impl Iterator<Item = T> + use<T> {
        std::mem::take(&mut self.windows).into_values().map(|it| it.task)
    }

    /// Whether the run is to stop, and would lose no window by that. A run that waits for none goes on, as it may be
    /// about to end.
    pub fn is_drained(&self, now: Instant) -> bool {
        self.is_closed()
            && self.windows.values().all(|it| it.copies.is_empty())
            && !(self.is_awaited && self.windows.is_empty())
            && self.totals.last_finished.is_none_or(|at| now >= at + TIME_TO_COLLECT)
    }

    /// A run first gets a window done, so that it gets on however often it is stopped. Only a fluid pass that has
    /// checkpoints of its own need not, and one that cuts spans has none.
    fn is_closed(&self) -> bool {
        let has_got_on = self.totals.windows > 0 || !(self.is_awaited || self.has_spans);
        self.is_closing && has_got_on
    }

    /// The threads of the helpers that depend on a pass that cuts spans, if those are far more than so many `cores` of the leader.
    fn many_helpers(&self, cores: usize, now: Instant) -> Option<usize> {
        let copies = self.windows.values().flat_map(|it| it.copies.values());
        let helping = copies.filter(|it| it.helper.is_some() && it.is_heard(now));
        let helping: usize = helping.map(|it| it.threads).sum();
        let has_pass = self.has_spans && self.totals.pass_ended.is_none();
        (has_pass && helping >= HELPERS_TO_KEEP_CORES * cores).then_some(helping)
    }

    /// The work that each core has left, if all are to end together.
    fn cost_per_core(&self) -> f64 {
        let left: f64 = self.windows.values().map(|window| window.cost).sum();
        let in_pass = self.cost_per_core_in_pass();
        // A pass that waits for spans has more to come.
        let has_all =
            if self.has_spans { self.totals.pass_ended.is_some() } else { self.is_awaited };
        if has_all { in_pass.min(left / self.cores as f64) } else { in_pass }
    }

    fn cost_per_core_in_pass(&self) -> f64 {
        self.work_of_run.map_or(f64::INFINITY, |it| it * SHARE_OF_RUN_FOR_A_SPAN)
            / self.cores as f64
    }

    /// Only helpers that are at work and are being heard count.
    fn sources(&self, now: Instant) -> Sources {
        let mut sources = Sources::default();
        for window in self.windows.values() {
            for copy in window.copies.values() {
                match (copy.helper.filter(|_| copy.is_heard(now)), copy.source) {
                    (Some(_), Some(source)) => sources.add_transfer(source),
                    (Some((address, _)), None) => sources.add_holder(window.start, address),
                    (None, _) => {}
                }
            }
        }
        sources
    }

    fn open_to(&self, is_leader: bool, now: Instant) -> impl Iterator<Item = (&usize, &Window<T>)> {
        self.windows.iter().filter(move |(_, window)| {
            let is_suspect = window.losses >= SUSPICIOUS_LOSSES;
            let (may_take, waits) = match is_leader {
                true => (self.is_awaited, 1),
                false => (window.copies.len() < MAX_COPIES, if is_suspect { 2 } else { 0 }),
            };
            may_take
                && !self.is_closed()
                && self.due(window).is_some_and(|due| now >= due + WAIT_FOR_A_HELPER * waits)
        })
    }

    /// From when on a window wants another copy, as far as is known.
    fn due(&self, window: &Window<T>) -> Option<Instant> {
        let usual = self.usual_seconds(window);
        window.copies.values().try_fold(window.since, |due, copy| Some(due.max(copy.due(usual)?)))
    }

    /// What one thread takes for a `window` at the median pace so far.
    fn usual_seconds(&self, window: &Window<T>) -> Option<f64> {
        self.paces.get(self.paces.len() / 2).map(|median| median * window.cost)
    }
}

/// Says for the log how far the run has come.
impl<T: Clone> fmt::Display for Board<T> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let waiting = self.waiting();
        let (ended, under_way) = (self.totals.windows, self.windows.len() - waiting);
        let pass = match self.totals.pass_ended {
            Some(_) => "has ended",
            None if self.is_awaited => "waits",
            None => "goes on",
        };
        write!(
            out,
            "{ended} spans have ended, {under_way} are under way, and {waiting} wait. Helpers have {} threads \
             for them, and the fluid pass {pass}",
            self.helping()
        )
    }
}

/// One thread is the most efficient, so a window gets more only if it would otherwise end last by far.
fn threads_for(cost: f64, cost_per_core: f64) -> usize {
    ((cost / cost_per_core).round() as usize).max(1)
}

#[cfg(test)]
mod tests {
    use super::Taker::{Helper, Leader};
    use super::*;

    fn request(port: u16, free_cores: usize) -> Request {
        Request { address: ([127, 0, 0, 1], port).into(), free_cores, has_start: None }
    }

    /// Returns a board on which each window's task is its cost, and a clock that takes seconds.
    fn board(cores: usize, costs: &[u32]) -> (Board<u32>, impl Fn(u64) -> Instant + use<>) {
        let (mut board, start) = (Board::new(cores), Instant::now());
        costs.iter().for_each(|&cost| _ = board.add(cost, Hash::MIN, cost.into(), start));
        (board, move |seconds| start + Duration::from_secs(seconds))
    }

    #[test]
    fn a_window_gets_a_backup_when_it_is_slow_for_its_cost_and_its_first_result_counts() {
        let (mut board, at) = board(2, &[1, 10]);
        let [large, small] = [(); 2].map(|()| board.take(Helper(&request(1, 1)), at(0)).unwrap().0);
        assert!(board.finish(small, at(1)));
        // The time to build the fabric does not count.
        board.hear(large, &News::Building, at(3));
        board.hear(large, &News::Simulating { threads: 1 }, at(22));
        assert_eq!([22, 23].map(|time| board.wanted(at(time))), [0, 1]);

        let (backup, cost) = board.take(Helper(&request(1, 1)), at(23)).unwrap();
        assert_eq!((cost, board.wanted(at(23))), (10, 0));
        assert!(board.finish(backup, at(24)));
        assert!(
            !board.hear(large, &News::Simulating { threads: 1 }, at(24))
                && !board.finish(large, at(24))
        );
    }

    #[test]
    fn a_long_span_deserves_several_threads_although_the_pass_goes_on() {
        let (mut board, at) = board(100, &[32, 4]);
        assert_eq!(board.wanted(at(0)), 2);
        board.work_of_run = Some(1000.0);
        assert_eq!(board.wanted(at(0)), 9);
        let tickets = [(); 2].map(|()| board.take(Helper(&request(1, 3)), at(0)).unwrap().0);
        assert_eq!(tickets.map(|it| (it.threads, it.missing)), [(3, 5), (1, 0)]);
    }

    #[test]
    fn a_span_that_is_late_and_nearly_done_gets_no_backup() {
        let (mut board, at) = board(2, &[1, 10]);
        let [large, small] = [(); 2].map(|()| board.take(Helper(&request(1, 1)), at(0)).unwrap().0);
        board.finish(small, at(1));
        let wanted = [0.2, 0.9].map(|done| {
            board.hear(large, &News::InSpan { done, threads: 1 }, at(50));
            board.wanted(at(50)) > 0
        });
        assert_eq!((wanted, board.cost_done()), ([true, false], 9.0));
    }

    #[test]
    fn the_backup_of_a_span_ends_when_the_first_copy_is_heard_again_and_is_ahead() {
        let (mut board, at) = board(1, &[1]);
        let [first, backup] =
            [0, 50].map(|time| board.take(Helper(&request(1, 1)), at(time)).unwrap().0);
        let news = |done| News::InSpan { done, threads: 1 };
        assert!(board.hear(backup, &news(0.01), at(51)) && board.hear(first, &news(0.5), at(52)));
        assert!(!board.hear(backup, &news(0.02), at(52)));
        board.lose(backup, at(52));
        assert_eq!((board.helping(), board.wanted(at(52))), (1, 0));
        assert!(board.finish(first, at(53)));
    }

    #[test]
    fn a_long_span_goes_first_and_waits_a_little_for_a_helper_with_enough_cores() {
        let (mut board, at) = board(80, &[400_000_000, 4_000_000_000, 4_000_000_000]);
        (board.has_spans, board.work_of_run) = (true, Some(100e9));
        let mut take = |cores, time| {
            let taken = board.take(Helper(&request(1, cores)), at(time));
            taken.map(|(ticket, cost)| (cost / 400_000_000, ticket.threads))
        };
        assert_eq!([take(8, 0), take(1, 0), take(1, 1)], [Some((10, 8)), Some((1, 1)), None]);
        assert_eq!(take(1, 4), Some((10, 1)));
    }

    #[test]
    fn a_leader_with_many_helpers_keeps_its_cores_until_its_pass_is_far_ahead_or_has_ended() {
        let (mut board, at) = board(1, &[1; 12]);
        (board.has_spans, board.is_awaited) = (true, true);
        let has_state = Request { has_start: Some(Hash::MIN), ..request(1, 1) };
        (0..8).for_each(|_| _ = board.take(Helper(&has_state), at(0)).unwrap());
        let threads = [2, 2, 3].map(|cores| Some(board.take(Leader(cores), at(1))?.0.threads));
        assert_eq!(threads, [Some(2), None, Some(1)]);
        board.totals.pass_ended = Some(at(1));
        assert!(board.take(Leader(1), at(1)).is_some());
    }

    #[test]
    fn a_window_is_handed_out_again_if_its_helper_is_silent_or_lost_and_then_first_to_the_leader() {
        let (mut board, at) = board(1, &[1]);
        let (silent, _) = board.take(Helper(&request(1, 1)), at(0)).unwrap();
        assert_eq!([1, 2].map(|time| board.wanted(at(time))), [0, 1]);
        board.lose(silent, at(5));
        for _ in 1..SUSPICIOUS_LOSSES {
            let (ticket, _) = board.take(Helper(&request(1, 1)), at(5)).unwrap();
            board.lose(ticket, at(5));
        }
        assert_eq!([6, 7].map(|time| board.wanted(at(time))), [0, 1]);
        assert!(board.take(Leader(1), at(9)).is_none());
        board.is_awaited = true;
        assert_eq!([5, 6].map(|time| board.take(Leader(1), at(time)).is_some()), [false, true]);
    }

    #[test]
    fn a_run_that_is_to_stop_gets_a_window_done_and_waits_for_those_under_way() {
        let (mut board, at) = board(2, &[1, 1, 1]);
        board.is_closing = true;
        assert!(board.is_drained(at(0)), "a pass has checkpoints");
        board.is_awaited = true;
        assert!(!board.is_drained(at(0)));

        let [first, second] = [(); 2].map(|()| board.take(Leader(1), at(1)).unwrap().0);
        board.finish(first, at(60));
        assert!(board.take(Leader(1), at(61)).is_none() && !board.is_drained(at(61)));
        board.finish(second, at(62));
        assert_eq!([62, 63].map(|time| board.is_drained(at(time))), [false, true]);
    }

    #[test]
    fn a_pass_that_cuts_spans_is_stopped_only_once_the_first_of_them_is_done() {
        let (mut board, at) = board(1, &[1, 5, 9]);
        (board.has_spans, board.is_closing) = (true, true);
        assert_eq!((board.is_drained(at(0)), board.backlog()), (false, 3));

        let (ticket, cost) = board.take(Helper(&request(1, 1)), at(1)).unwrap();
        assert_eq!((cost, board.backlog()), (1, 1));
        board.finish(ticket, at(2));
        assert!(board.is_drained(at(3)));
    }

    #[test]
    fn the_leader_sends_few_states_at_once_and_helpers_that_are_heard_pass_them_on() {
        let (mut board, at) = board(1, &[1; 20]);
        let take = |board: &mut Board<_>, port, time| {
            board.take(Helper(&request(port, 1)), at(time)).map(|(ticket, _)| ticket)
        };
        let first = Vec::from_iter((1..).map_while(|port| take(&mut board, port, 0)));
        assert_eq!(Vec::from_iter(first.iter().map(|it| it.source)), [Some(Source::Leader); 4]);

        board.hear(first[0], &News::Building, at(0));
        let next = Vec::from_iter((5..).map_while(|port| take(&mut board, port, 0)?.source));
        let holder = Source::Helper(request(1, 1).address);
        assert_eq!(next, [holder, holder, Source::Leader]);
        let has_it = Request { has_start: Some(Hash::MIN), ..request(1, 1) };
        assert_eq!(board.take(Helper(&has_it), at(0)).unwrap().0.source, None);
        assert_eq!(take(&mut board, 9, 2).unwrap().source, Some(Source::Leader));
    }

    #[test]
    fn a_large_window_goes_first_and_gets_several_cores_once_the_run_waits_for_it() {
        let (mut board, at) = board(8, &[1, 6, 1]);
        assert_eq!(board.wanted(at(0)), 3);
        board.is_awaited = true;
        assert_eq!(board.wanted(at(0)), 8);
        let mut take = || {
            board.take(Helper(&request(1, 4)), at(0)).map(|(ticket, cost)| (cost, ticket.threads))
        };
        assert_eq!([take(), take()], [Some((6, 4)), Some((1, 1))]);
    }
}

//! The windows of a sampled run that wait for a result, and who should do which. It does no I/O.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A window gets a backup once it has taken this many times as long as the median one.
const STRAGGLER_FACTOR: f64 = 1.5;
const MIN_STRAGGLER_TIME: Duration = Duration::from_secs(1);
const MAX_COPIES: usize = 3;

pub(super) struct Board<R> {
    /// Oldest first.
    windows: BTreeMap<usize, Window<R>>,
    added: usize,
    /// How long each finished window took, in order.
    times: Vec<Duration>,
}

struct Window<R> {
    ticket: Ticket,
    /// When it was added, or last handed out.
    since: Instant,
    /// How many are working on it.
    copies: usize,
    result: Option<R>,
}

/// One window, for whoever simulates it.
#[derive(Clone)]
pub(super) struct Ticket {
    pub number: usize,
    /// Its packed task.
    pub task: Arc<[u8]>,
    /// Set once somebody has its result, or nobody needs it.
    pub is_over: Arc<AtomicBool>,
}

impl<R> Default for Board<R> {
    fn default() -> Self {
        Self { windows: BTreeMap::new(), added: 0, times: Vec::new() }
    }
}

impl<R> Board<R> {
    pub fn add(&mut self, task: Arc<[u8]>, now: Instant) -> Ticket {
        let ticket = Ticket { number: self.added, task, is_over: Arc::default() };
        let window = Window { ticket: ticket.clone(), since: now, copies: 0, result: None };
        self.windows.insert(self.added, window);
        self.added += 1;
        ticket
    }

    /// How many more cores could be used.
    pub fn wanted(&self, now: Instant) -> usize {
        self.windows.values().filter(|window| self.wants_a_core(window, now)).count()
    }

    /// Hands out the oldest window that nobody has, or else a straggler.
    pub fn take(&mut self, now: Instant) -> Option<Ticket> {
        let wanting = self.windows.values().filter(|window| self.wants_a_core(window, now));
        let number = wanting.min_by_key(|window| window.copies)?.ticket.number;
        self.hand_out(number, now)
    }

    /// Hands out this window, if it has wanted a core for at least so long.
    pub fn take_if_neglected(&mut self, number: usize, time: Duration, now: Instant) -> bool {
        let window = &self.windows[&number];
        let is_neglected = now >= window.since + time && self.wants_a_core(window, now - time);
        is_neglected && self.hand_out(number, now).is_some()
    }

    /// Notes that one who took a window has ended, with its result and the time for it or without.
    pub fn give_back(&mut self, number: usize, outcome: Option<(R, Duration)>) {
        let Some(window) = self.windows.get_mut(&number) else { return };
        window.copies -= 1;
        if let (Some((result, time)), None) = (outcome, &window.result) {
            window.result = Some(result);
            window.ticket.is_over.store(true, Relaxed);
            self.times.insert(self.times.partition_point(|&it| it < time), time);
        }
    }

    /// Takes a window off the board, and returns its result if it has one.
    pub fn remove(&mut self, number: usize) -> Option<R> {
        let window = self.windows.remove(&number)?;
        window.ticket.is_over.store(true, Relaxed);
        window.result
    }

    fn hand_out(&mut self, number: usize, now: Instant) -> Option<Ticket> {
        let window = self.windows.get_mut(&number)?;
        window.copies += 1;
        window.since = now;
        Some(window.ticket.clone())
    }

    fn wants_a_core(&self, window: &Window<R>, now: Instant) -> bool {
        let is_straggler = |median: &Duration| {
            let usual = MIN_STRAGGLER_TIME.max(median.mul_f64(STRAGGLER_FACTOR));
            window.copies < MAX_COPIES && now >= window.since + usual
        };
        window.result.is_none()
            && (window.copies == 0
                || self.times.get(self.times.len() / 2).is_some_and(is_straggler))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_is_handed_out_again_if_it_is_lost_or_slow_and_its_first_result_counts() {
        let (mut board, start, second) = (Board::default(), Instant::now(), Duration::from_secs(1));
        let tickets = [(); 3].map(|()| board.add(Arc::default(), start));
        let take =
            |board: &mut Board<char>, at| board.take(start + second * at).map(|it| it.number);
        assert_eq!([0; 4].map(|at| take(&mut board, at)), [Some(0), Some(1), Some(2), None]);

        board.give_back(0, Some(('a', second * 2)));
        board.give_back(2, None);
        assert_eq!([2, 2, 3, 3].map(|at| take(&mut board, at)), [Some(2), None, Some(1), None]);

        ['b', 'c'].into_iter().for_each(|result| board.give_back(1, Some((result, second))));
        assert_eq!(tickets.map(|ticket| ticket.is_over.load(Relaxed)), [true, true, false]);
        assert_eq!([0, 1, 2].map(|number| board.remove(number)), [Some('a'), Some('b'), None]);
    }
}

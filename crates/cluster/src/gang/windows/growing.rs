//! The cores of the windows that one process has under way.
//!
//! A span may take many minutes. So one that began with too few cores gets the next free ones, and all windows use the
//! cores that their worker has no work for. Those that would end last get the most.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use fabric_engine::{CoreShare, SpareCores};

#[derive(Default)]
pub(super) struct Growing {
    pool: SpareCores,
    holdings: Mutex<Holdings>,
}

#[derive(Default)]
struct Holdings {
    /// The windows that are under way, oldest first, and how many have begun.
    windows: BTreeMap<usize, Window>,
    begun: usize,
    /// The cores of the pool that belong to no window.
    idle: usize,
}

struct Window {
    cores: usize,
    /// Those of them that its share has brought to the pool.
    began_with: usize,
    deserved: usize,
    most: usize,
    /// When it next deserves twice as many, and how long it then has until the time after.
    overdue: Option<(Instant, Duration)>,
}

/// The cores of one window.
pub(super) struct Cores {
    number: usize,
    pub share: CoreShare,
}

impl Growing {
    fn holdings(&self) -> MutexGuard<'_, Holdings> {
        self.holdings.lock().expect("nothing panics while it is locked")
    }

    /// Adds a window that has so many `cores` now, and has `deserved` so many. With idle ones it can use so many at `most`.
    pub fn begin(&self, cores: usize, deserved: usize, most: usize) -> Cores {
        let Holdings { windows, begun, .. } = &mut *self.holdings();
        *begun += 1;
        windows.insert(*begun, Window { cores, began_with: cores, deserved, most, overdue: None });
        Cores { number: *begun, share: self.pool.share(cores, most) }
    }

    /// Says in what time the window with these `cores` should end. A span may take many times its cost, as when it catches up. So
    /// it deserves twice as many cores after that time, and again after each further half of it.
    pub fn allow(&self, cores: &Cores, time: Option<Duration>) {
        if let Some(window) = self.holdings().windows.get_mut(&cores.number) {
            window.overdue = time.and_then(|it| Some((Instant::now().checked_add(it)?, it / 2)));
        }
    }

    /// Raises what the windows deserve that are overdue `now`.
    pub fn note_overdue(&self, now: Instant) {
        for window in self.holdings().windows.values_mut() {
            if let Some((at, further)) = window.overdue.as_mut().filter(|it| it.0 <= now) {
                *at += *further;
                window.deserved = (2 * window.deserved.max(1)).min(window.most);
            }
        }
    }

    /// Returns how many more cores the windows deserve.
    pub fn lacking(&self) -> usize {
        self.holdings().windows.values().map(|it| it.deserved.saturating_sub(it.cores)).sum()
    }

    /// Gives the windows what they lack of so many `free` cores, and returns how many are left.
    pub fn top_up(&self, mut free: usize) -> usize {
        for window in self.holdings().windows.values_mut() {
            let more = window.deserved.saturating_sub(window.cores).min(free);
            self.pool.give(more);
            window.cores += more;
            free -= more;
        }
        free
    }

    /// Lets the windows use so many `idle` cores besides their own, until this is called again.
    pub fn use_idle(&self, idle: usize) {
        let mut holdings = self.holdings();
        let before = std::mem::replace(&mut holdings.idle, idle);
        match idle.checked_sub(before) {
            Some(0) => {}
            Some(more) => self.pool.give(more),
            None => self.pool.withdraw(before - idle),
        }
    }

    /// Removes a window, and returns how many cores it has had as its own.
    pub fn end(&self, Cores { number, share }: Cores) -> usize {
        let mut holdings = self.holdings();
        let Some(Window { cores, began_with, .. }) = holdings.windows.remove(&number) else {
            return 0;
        };
        drop(share);
        self.pool.withdraw(cores - began_with);
        cores
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn free_cores_go_to_the_oldest_window_that_lacks_some_and_all_come_back() {
        let growing = Growing::default();
        let windows =
            [(2, 2), (1, 4), (1, 2)].map(|(cores, most)| growing.begin(cores, most, most));
        assert_eq!(growing.lacking(), 4);
        assert_eq!([growing.top_up(2), growing.top_up(5)], [0, 3]);
        assert_eq!(windows.each_ref().map(|it| it.share.cores()), [2, 4, 2]);
        assert_eq!(windows.map(|it| growing.end(it)), [2, 4, 2]);
        assert_eq!(growing.pool.total(), 0);
    }

    #[test]
    fn a_span_that_is_overdue_lacks_ever_more_cores() {
        let growing = Growing::default();
        growing.allow(&growing.begin(1, 1, 6), Some(Duration::from_secs(100)));
        let lacking = [90, 110, 140, 160, 210].map(|seconds| {
            growing.note_overdue(Instant::now() + Duration::from_secs(seconds));
            growing.lacking()
        });
        assert_eq!(lacking, [0, 1, 1, 3, 5]);
    }

    #[test]
    fn idle_cores_go_to_the_span_that_would_end_last_until_they_are_needed() {
        let growing = Growing::default();
        let spans = [1.0, 100.0].map(|seconds| {
            let cores = growing.begin(1, 1, 8);
            cores.share.expect(seconds);
            cores
        });
        let threads = [6, 1, 0].map(|idle| {
            growing.use_idle(idle);
            spans.each_ref().map(|it| it.share.cores())
        });
        assert_eq!(threads, [[1, 7], [1, 2], [1, 1]]);
        assert_eq!(spans.map(|it| growing.end(it)), [1, 1]);
    }
}

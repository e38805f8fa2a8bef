//! The cores of a helper's windows. A span may take many minutes, so one that began with too few gets the next free ones.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use fabric_engine::{CoreShare, SpareCores};

/// The windows that are under way, oldest first, and how many have begun.
#[derive(Default)]
pub(super) struct Growing(Mutex<(BTreeMap<usize, Window>, usize)>);

struct Window {
    pool: SpareCores,
    cores: usize,
    most: usize,
}

/// The cores of one window.
pub(super) struct Cores {
    number: usize,
    pub share: CoreShare,
}

impl Growing {
    fn all(&self) -> MutexGuard<'_, (BTreeMap<usize, Window>, usize)> {
        self.0.lock().expect("nothing panics while it is locked")
    }

    /// Adds a window that has so many `cores` now, and can use so many at `most`.
    pub fn begin(&self, cores: usize, most: usize) -> Cores {
        let (pool, (windows, begun)) = (SpareCores::default(), &mut *self.all());
        let share = pool.share(cores, most);
        *begun += 1;
        windows.insert(*begun, Window { pool, cores, most });
        Cores { number: *begun, share }
    }

    /// Gives the windows what they lack of so many `free` cores, and returns how many are left.
    pub fn top_up(&self, mut free: usize) -> usize {
        for window in self.all().0.values_mut() {
            let more = (window.most - window.cores).min(free);
            window.pool.give(more);
            window.cores += more;
            free -= more;
        }
        free
    }

    /// Removes a window, and returns how many cores it has had.
    pub fn end(&self, cores: &Cores) -> usize {
        self.all().0.remove(&cores.number).map_or(0, |it| it.cores)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn free_cores_go_to_the_oldest_window_that_lacks_some_and_all_come_back() {
        let growing = Growing::default();
        let windows = [(2, 2), (1, 4), (1, 2)].map(|(cores, most)| growing.begin(cores, most));
        assert_eq!([growing.top_up(2), growing.top_up(5)], [0, 3]);
        assert_eq!(windows.each_ref().map(|it| it.share.cores()), [2, 4, 2]);
        assert_eq!(windows.each_ref().map(|it| growing.end(it)), [2, 4, 2]);
    }
}

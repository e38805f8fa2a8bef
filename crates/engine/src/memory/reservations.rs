//! Divides the memory that this process may use among its runs and their windows.

use std::collections::BTreeMap;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use super::MemoryNeeds;
use super::limit::{LIMIT_VARIABLE, checked_limit, limit, resident_bytes};

/// The windows of all runs share their memory, and seldom all need it at once. So a sampled run keeps only this part of
/// a window's memory from other runs.
const WINDOWS_PER_RUN: f64 = 0.5;

/// A run reserves what it will need at its end. Until then windows may have that memory, while the process really takes
/// less than this share of its limit. A window is taken to have grown to its size after this time.
const MAX_SHARE_FOR_MORE_WINDOWS: f64 = 0.75;
const TIME_TO_GROW: Duration = Duration::from_secs(15);

/// Estimates can be too low, so no further window begins while the process really takes more than this share.
const MAX_SHARE_FOR_WINDOWS: f64 = 0.92;

static LEDGER: Mutex<Ledger> = Mutex::new(Ledger::EMPTY);
static RELEASED: Condvar = Condvar::new();

/// What all [`Reservation`]s of this process hold, and who waits.
struct Ledger {
    held: Held,
    /// When the latest windows began, with their bytes.
    growing: Vec<(Instant, u64)>,
    /// The bytes of the next window of each run that has been refused, in the order in which they asked.
    queue: BTreeMap<u64, u64>,
    next_place: u64,
}

/// The bytes of some reservations.
#[derive(Debug, Clone, Copy)]
struct Held {
    of_runs: u64,
    /// The part of those that any window may use.
    for_windows: u64,
    of_windows: u64,
}

/// Memory that is set aside for one run or window, until this is dropped.
#[derive(Debug)]
pub struct Reservation(Held);

/// Reserves memory for the windows of one run. When memory is short, runs take turns.
pub struct WindowMemory {
    bytes: u64,
    /// Its place in the [`Ledger::queue`].
    place: Option<u64>,
    reservations: u64,
}

impl Held {
    const NOTHING: Self = Self { of_runs: 0, for_windows: 0, of_windows: 0 };

    fn in_use(self) -> u64 {
        self.of_runs - self.for_windows + self.of_windows
    }
}

impl Ledger {
    const EMPTY: Self =
        Self { held: Held::NOTHING, growing: Vec::new(), queue: BTreeMap::new(), next_place: 0 };

    fn lock() -> MutexGuard<'static, Self> {
        LEDGER.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn reserve(&mut self, more: Held) -> Reservation {
        self.held.of_runs += more.of_runs;
        self.held.for_windows += more.for_windows;
        self.held.of_windows += more.of_windows;
        Reservation(more)
    }
}

impl MemoryNeeds {
    /// Sets the run's memory aside, and first waits until the other runs of this process leave enough.
    /// Fails, with a message for the user, if the run would not fit even alone.
    pub fn reserve(self) -> Result<Reservation, String> {
        Ok(self.reserve_within(self.limit()?))
    }

    /// Does as [`Self::reserve`], but returns `None` in place of waiting.
    pub fn try_reserve(self) -> Result<Option<Reservation>, String> {
        Ok(self.try_reserve_within(self.limit()?))
    }

    /// Returns what reserves the memory of this run's windows.
    pub fn of_windows(self) -> WindowMemory {
        WindowMemory { bytes: self.window_bytes as u64, place: None, reservations: 0 }
    }

    /// Returns the bytes that this process may use, and that none of its runs has reserved.
    pub fn available() -> u64 {
        let held = Ledger::lock().held;
        limit().saturating_sub(held.in_use().max(held.of_runs))
    }

    fn limit(self) -> Result<u64, String> {
        let (limit, least) = (checked_limit()?, self.bytes - self.optional_bytes);
        if least as u64 > limit {
            return Err(format!(
                "this run needs about {:.2} GB of memory, but only {:.2} GB can be had; use a smaller fabric \
                 or load, or a larger machine, or set {LIMIT_VARIABLE} to a larger size to try all the same",
                least / 1e9,
                limit as f64 / 1e9
            ));
        }
        Ok(limit)
    }

    /// Windows that take more than their runs have reserved end soon, so they keep no run from beginning.
    fn fits(self, held: Held, limit: u64) -> bool {
        held.of_runs == 0 || held.of_runs + self.bytes as u64 <= limit
    }

    fn of_run(self) -> Held {
        let window = if self.has_windows { self.window_bytes as u64 } else { 0 };
        let for_windows = (window as f64 * WINDOWS_PER_RUN) as u64;
        Held { of_runs: self.bytes as u64 - window + for_windows, for_windows, of_windows: 0 }
    }

    fn try_reserve_within(self, limit: u64) -> Option<Reservation> {
        let mut ledger = Ledger::lock();
        self.fits(ledger.held, limit).then(|| ledger.reserve(self.of_run()))
    }

    fn reserve_within(self, limit: u64) -> Reservation {
        let waited = RELEASED.wait_while(Ledger::lock(), |it| !self.fits(it.held, limit));
        waited.unwrap_or_else(PoisonError::into_inner).reserve(self.of_run())
    }
}

impl WindowMemory {
    /// Sets the memory of one window aside, if that leaves enough for the runs that have asked earlier. A process always has
    /// room for one window.
    pub fn try_reserve(&mut self) -> Option<Reservation> {
        self.try_reserve_within(limit(), resident_bytes)
    }

    fn try_reserve_within(
        &mut self,
        limit: u64,
        resident_bytes: impl FnOnce() -> Option<u64>,
    ) -> Option<Reservation> {
        let mut ledger = Ledger::lock();
        let (held, place) = (ledger.held, self.place.unwrap_or(ledger.next_place));
        let wanted = self.bytes + ledger.queue.range(..place).map(|it| it.1).sum::<u64>();
        ledger.growing.retain(|(began, _)| began.elapsed() < TIME_TO_GROW);
        let to_come = ledger.growing.iter().map(|it| it.1).sum::<u64>().min(held.of_windows);
        let is_reserved = held.in_use() + wanted <= limit;
        let has_room = |resident: u64| {
            let is_within = |bytes: u64, share: f64| bytes as f64 <= limit as f64 * share;
            (is_reserved && is_within(resident, MAX_SHARE_FOR_WINDOWS))
                || is_within(resident + to_come + wanted, MAX_SHARE_FOR_MORE_WINDOWS)
        };
        let fits = held.of_windows == 0 || resident_bytes().map_or(is_reserved, has_room);
        self.place = (!fits).then_some(place);
        if !fits {
            ledger.queue.insert(place, self.bytes);
            ledger.next_place = ledger.next_place.max(place + 1);
            return None;
        }
        ledger.queue.remove(&place);
        self.reservations += 1;
        ledger.growing.push((Instant::now(), self.bytes));
        Some(ledger.reserve(Held { of_windows: self.bytes, ..Held::NOTHING }))
    }

    /// Returns how many reservations it has made. Each counts against later ones for some time, even if it is dropped at once.
    pub fn reservations(&self) -> u64 {
        self.reservations
    }

    /// Gives up its place, because the run no longer has a window that could begin.
    pub fn stop_waiting(&mut self) {
        if let Some(place) = self.place.take() {
            Ledger::lock().queue.remove(&place);
        }
    }
}

impl Drop for WindowMemory {
    fn drop(&mut self) {
        self.stop_waiting();
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let held = &mut Ledger::lock().held;
        held.of_runs -= self.0.of_runs;
        held.for_windows -= self.0.for_windows;
        held.of_windows -= self.0.of_windows;
        RELEASED.notify_all();
    }
}

/// Returns whether any run of this process has memory set aside, as each has while it simulates.
pub fn is_any_run_in_memory() -> bool {
    Ledger::lock().held.of_runs > 0
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;

    #[test]
    fn runs_that_do_not_fit_together_take_turns_and_windows_share_what_runs_leave() {
        let needs = MemoryNeeds {
            bytes: 40.0,
            window_bytes: 20.0,
            node_bytes: 0.0,
            optional_bytes: 0.0,
            has_windows: true,
        };
        let runs = [(); 3].map(|()| needs.reserve_within(100));
        let windows = |limit, resident| {
            let mut memory = needs.of_windows();
            Vec::from_iter(std::iter::from_fn(|| memory.try_reserve_within(limit, || resident)))
        };
        let cases = [(100, None), (60, None), (100, Some(90)), (100, Some(95)), (100, Some(5))];
        assert_eq!(cases.map(|(limit, resident)| windows(limit, resident).len()), [2, 1, 2, 1, 3]);
        assert!(resident_bytes() > Some(100_000));

        let mut under_way = windows(100, None);
        let [mut first, mut second] = [(); 2].map(|()| needs.of_windows());
        let is_given = |it: &mut WindowMemory| it.try_reserve_within(100, || None).is_some();
        assert_eq!([&mut first, &mut second].map(is_given), [false, false]);
        under_way.pop();
        assert_eq!([&mut second, &mut first].map(is_given), [false, true]);
        drop((runs, under_way, second));

        let needs = MemoryNeeds { has_windows: false, ..needs };
        let first = [(); 6].map(|()| needs.try_reserve_within(100));
        assert_eq!(first.into_iter().flatten().count(), 2);

        let running = AtomicU32::new(0);
        let run = || {
            for _ in 0..200 {
                let _memory = needs.reserve_within(100);
                assert!(running.fetch_add(1, Ordering::SeqCst) < 2);
                std::thread::yield_now();
                running.fetch_sub(1, Ordering::SeqCst);
            }
        };
        std::thread::scope(|scope| {
            for _ in 0..6 {
                scope.spawn(run);
            }
        });
    }
}

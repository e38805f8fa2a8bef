//! Tells a task that was long from one whose thread lost its core, to another program or to the host of a virtual machine.
//!
//! Only the second is a reason to use fewer threads. Reading a thread's CPU time takes a system call, so it is done seldom.

use std::cell::Cell;
use std::time::{Duration, Instant};

use cpu_time::ThreadTime;

/// A thread reads its CPU time before a task only if it has not done so for this long.
const READING_INTERVAL: Duration = Duration::from_micros(250);

thread_local! {
    /// When this thread last read its CPU time, and what that was.
    static READING: Cell<Option<(Instant, ThreadTime)>> = const { Cell::new(None) };
}

/// Must be called when a task `began`.
pub(super) fn begin_task(began: Instant) {
    if READING.get().is_none_or(|(at, _)| began - at >= READING_INTERVAL) {
        READING.set(Some((began, ThreadTime::now())));
    }
}

/// Returns for how long this thread had no core during the task that `began` then, and has now `ended`. That is zero if
/// the task was short.
pub(super) fn end_task(began: Instant, ended: Instant) -> Duration {
    let reading = READING.get().filter(|_| ended - began >= READING_INTERVAL);
    reading.map_or(Duration::ZERO, |(at, cpu_time)| {
        (ended - at).saturating_sub(cpu_time.elapsed()).min(ended - began)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_without_a_core_is_a_stall() {
        let (work, sleep) = (Duration::from_millis(20), Duration::from_millis(30));
        let began = Instant::now();
        begin_task(began);
        let cpu_time = ThreadTime::now();
        while cpu_time.elapsed() < work {}
        std::thread::sleep(sleep);
        let ended = Instant::now();

        let stall = end_task(began, ended);
        assert!(stall > sleep / 2 && stall <= ended - began - work, "{stall:?}");
    }
}

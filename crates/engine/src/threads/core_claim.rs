//! Keeps the simulation threads of this process on different cores, without pinning them.
//!
//! When nearly every core is busy, Linux stops searching for an idle one, and may wake a thread on
//! a core that another is using. The two then take turns, and since all threads wait for the
//! slowest, the whole run goes at half speed. Pinning would prevent that, but two separate commands
//! would then compete for the same cores while others stood idle. So a thread stays wherever the
//! kernel puts it, unless another thread of this process has claimed that core.

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// For each core, whether a thread of this process has claimed it.
static TAKEN: [AtomicBool; CpuSet::MAX_CPU] = [const { AtomicBool::new(false) }; CpuSet::MAX_CPU];

/// A thread without a core of its own makes system calls to look for one, so it does not look more often.
const REFRESH_INTERVAL: Duration = Duration::from_micros(250);

thread_local! {
    /// This thread's claim, and when it was last refreshed.
    static CLAIM: RefCell<(CoreClaim, Option<Instant>)> = RefCell::default();
}

/// See [`CoreClaim::refresh`]. The claim lasts until [`release`], or until the thread ends.
pub(super) fn refresh(now: Instant) {
    CLAIM.with_borrow_mut(|(claim, last)| {
        if last.is_none_or(|last| now - last >= REFRESH_INTERVAL) {
            *last = Some(now);
            claim.refresh();
        }
    });
}

/// Releases the core that this thread has claimed, if any.
pub(super) fn release() {
    CLAIM.take();
}

/// One thread's claim to a core, if it has one. Dropping it releases the core.
#[derive(Default)]
struct CoreClaim(Option<ClaimedCore>);

struct ClaimedCore(usize);

impl CoreClaim {
    /// Claims the core that this thread is running on. If another thread has claimed that core,
    /// moves this thread back to the core that it claimed before, or else to an unclaimed one.
    pub fn refresh(&mut self) {
        let here = sched_getcpu();
        if self.0.as_ref().is_some_and(|claim| claim.0 == here) {
            return;
        }
        if let Some(claim) = ClaimedCore::to(here) {
            self.0 = Some(claim);
        } else if let Ok(allowed) = sched_getaffinity(None) {
            let mut cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
            let kept = self.0.take().filter(|claim| allowed.is_set(claim.0));
            self.0 = kept.or_else(|| cores.find_map(ClaimedCore::to));
            if let Some(claim) = &self.0 {
                move_to(claim.0, &allowed);
            }
        }
    }
}

/// Migrates this thread to `core`, and then allows it all the `allowed` cores again. A failure is
/// ignored, because it costs only speed.
fn move_to(core: usize, allowed: &CpuSet) {
    let mut only = CpuSet::new();
    only.set(core);
    _ = sched_setaffinity(None, &only).and_then(|()| sched_setaffinity(None, allowed));
}

impl ClaimedCore {
    fn to(core: usize) -> Option<Self> {
        (!TAKEN.get(core)?.swap(true, Ordering::Relaxed)).then(|| Self(core))
    }
}

impl Drop for ClaimedCore {
    fn drop(&mut self) {
        TAKEN[self.0].store(false, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    /// Claims are global to the process, so these tests must not run concurrently.
    static SERIAL: Mutex<()> = Mutex::new(());

    fn allowed_cores() -> Vec<usize> {
        let allowed = sched_getaffinity(None).unwrap();
        (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
    }

    fn confine_to(core: usize) {
        let mut only = CpuSet::new();
        only.set(core);
        sched_setaffinity(None, &only).unwrap();
    }

    fn claimed() -> CoreClaim {
        let mut core_claim = CoreClaim::default();
        core_claim.refresh();
        core_claim
    }

    fn core_of(core_claim: &CoreClaim) -> Option<usize> {
        core_claim.0.as_ref().map(|claim| claim.0)
    }

    #[test]
    fn each_thread_gets_its_own_core_until_there_are_none_and_no_thread_is_left_pinned() {
        let (_serial, cores) = (SERIAL.lock(), allowed_cores());

        let mut claims = Vec::from_iter(cores.iter().map(|_| claimed()));
        claims.sort_by_key(core_of);
        assert_eq!(Vec::from_iter(claims.iter().filter_map(core_of)), cores);
        assert_eq!(allowed_cores(), cores);

        let mut latecomer = claimed();
        assert_eq!(core_of(&latecomer), None);
        claims.pop();
        latecomer.refresh();
        assert_eq!(core_of(&latecomer), cores.last().copied());
        assert_eq!(allowed_cores(), cores);
    }

    #[test]
    fn a_thread_does_not_go_back_to_a_core_that_has_been_taken_from_it() {
        let _serial = SERIAL.lock();
        let [first, .., last] = allowed_cores()[..] else {
            let skipped = b"SKIPPED in core_claim: there is only one core\n";
            return std::io::Write::write_all(&mut std::io::stderr(), skipped).unwrap();
        };
        let body = || {
            confine_to(first);
            let mut core_claim = claimed();
            confine_to(last);
            let _neighbour = claimed();

            core_claim.refresh();
            assert_eq!(core_of(&core_claim), None);
        };
        std::thread::scope(|scope| _ = scope.spawn(body));
    }
}

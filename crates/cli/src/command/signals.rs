//! Ctrl-C. The first ends the runs in good order, and a second ends the command at once.
//!
//! Measuring a large run can take minutes, and can be done again later. So after the first signal,
//! whatever follows the runs gets only a few seconds. The runs get longer, to store their checkpoints.

use std::io;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fabric_bench::CancellationToken;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::{Handle, Signals};

use crate::exit::{Exit, Failure, eprint_line};

const SIGNALS: [i32; 2] = [SIGINT, SIGTERM];

/// How long a cancelled command may compute after its runs have ended. It gets this much of both wall
/// time and CPU time, so that a small report is not lost to a busy machine or a slow disk.
const GRACE: Duration = Duration::from_secs(4);
/// How long a cancelled command may take in all. This ends one whose node spins or whose disk hangs,
/// and one whose next barrier is too far away. Its runs then go on from their earlier checkpoints.
const LIMIT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const NOT_POISONED: &str = "nothing panics while it is locked";

/// Closing this wakes the thread that waits for the first signal.
static FIRST_SIGNAL: Mutex<Option<Handle>> = Mutex::new(None);

/// Does what a first Ctrl-C would, if [`Interrupts`] are installed.
pub fn interrupt() {
    FIRST_SIGNAL.lock().expect(NOT_POISONED).iter().for_each(Handle::close);
}

/// Turns Ctrl-C into the cancellation of a token.
#[derive(Default)]
pub struct Interrupts {
    token: CancellationToken,
    /// Whether the command has done its work. Whoever ends it early holds this lock until the exit.
    is_done: Arc<Mutex<bool>>,
}

impl Drop for Interrupts {
    fn drop(&mut self) {
        *self.is_done.lock().expect(NOT_POISONED) = true;
    }
}

impl Interrupts {
    pub fn token(&self) -> &CancellationToken {
        &self.token
    }

    /// Until this is called, Ctrl-C ends the command at once, as it should while inputs are read.
    pub fn install(&self) -> Result<(), Failure> {
        // Cancelling takes a lock, which a signal handler must not do, so a thread does it.
        let mut signals = Signals::new(SIGNALS).map_err(Failure::incomplete)?;
        *FIRST_SIGNAL.lock().expect(NOT_POISONED) = Some(signals.handle());
        let (token, is_done) = (self.token.clone(), self.is_done.clone());
        let cancel = move || {
            signals.forever().next();
            token.cancel();
            let mut waited = Duration::ZERO;
            wait_out_grace(|| {
                std::thread::sleep(POLL_INTERVAL);
                waited += POLL_INTERVAL;
                let cpu_time = fabric_engine::cpu_time_between_runs();
                if waited == GRACE && cpu_time.is_none() {
                    eprint_line(format_args!(
                        "Waiting up to {} s for the runs to store their checkpoints. Another signal \
                         ends the command at once.",
                        LIMIT.as_secs()
                    ));
                }
                cpu_time
            });
            let is_done = is_done.lock().expect(NOT_POISONED);
            if *is_done {
                return;
            }
            eprint_line(
                "Stopped before the results were written. The runs are kept: to go on, give the \
                 command again, with --resume if it was `run`.",
            );
            signal_hook::low_level::exit(Exit::Incomplete as i32);
        };
        std::thread::Builder::new().spawn(cancel).map_err(Failure::no_thread)?;
        stop_on_signals().map(drop).map_err(Failure::incomplete)
    }
}

/// Returns once the command has used up its [`GRACE`] or its [`LIMIT`]. `poll` waits for one
/// [`POLL_INTERVAL`], and gives the CPU time so far, or `None` while a run is under way.
fn wait_out_grace(mut poll: impl FnMut() -> Option<Duration>) {
    let (mut cpu_time_at_start, mut waited) = (None, Duration::ZERO);
    for _ in 0..LIMIT.as_millis() / POLL_INTERVAL.as_millis() {
        let Some(cpu_time) = poll() else {
            (cpu_time_at_start, waited) = (None, Duration::ZERO);
            continue;
        };
        let computed = cpu_time.saturating_sub(*cpu_time_at_start.get_or_insert(cpu_time));
        if computed >= GRACE && waited >= GRACE {
            return;
        }
        waited += POLL_INTERVAL;
    }
}

/// Has a signal remove this temporary file or folder before it ends the command. It is hidden, and may
/// be large. If no thread can be had for that, a signal only ends the command.
pub fn remove_on_signal(staged: &Path) {
    let (staged, (ready, is_ready)) = (staged.to_owned(), std::sync::mpsc::channel::<()>());
    _ = std::thread::Builder::new().spawn(move || {
        let signals = Signals::new(SIGNALS);
        drop(ready);
        if let Some(signal) = signals.ok().and_then(|mut signals| signals.forever().next()) {
            _ = std::fs::remove_file(&staged).or_else(|_| std::fs::remove_dir_all(&staged));
            _ = signal_hook::low_level::emulate_default_handler(signal);
        }
    });
    _ = is_ready.recv();
}

/// A flag that the first signal sets. The second ends the command.
pub fn stop_on_signals() -> io::Result<Arc<AtomicBool>> {
    let should_stop = Arc::new(AtomicBool::new(false));
    for signal in SIGNALS {
        let code = Exit::Incomplete as i32;
        signal_hook::flag::register_conditional_shutdown(signal, code, should_stop.clone())?;
        signal_hook::flag::register(signal, should_stop.clone())?;
    }
    Ok(should_stop)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds until a command is ended, whose runs take `stopping` seconds to end, and which
    /// then computes on so many `cores`.
    fn seconds_until_exit(stopping: u64, cores: f64) -> u64 {
        let mut now = Duration::ZERO;
        wait_out_grace(|| {
            now += POLL_INTERVAL;
            assert!(now.as_secs() < 3600, "it waits for ever");
            (now.as_secs() >= stopping).then(|| now.mul_f64(cores))
        });
        now.as_secs()
    }

    #[test]
    fn a_cancelled_command_waits_for_its_runs_and_then_computes_for_only_a_few_seconds() {
        assert_eq!(seconds_until_exit(0, 32.0), 4);
        assert_eq!(seconds_until_exit(60, 32.0), 64);
        assert_eq!(seconds_until_exit(0, 0.25), 16);
    }

    #[test]
    fn a_cancelled_command_ends_although_a_run_never_stops_or_it_waits_without_computing() {
        assert_eq!(seconds_until_exit(u64::MAX, 1.0), 120);
        assert_eq!(seconds_until_exit(0, 0.0), 120);
    }
}

//! Ctrl-C. The first ends the runs in good order, and a second ends the command at once.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use fabric_bench::CancellationToken;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::exit::{Exit, Failure};

const SIGNALS: [i32; 2] = [SIGINT, SIGTERM];

/// Turns Ctrl-C into the cancellation of a token.
#[derive(Default)]
pub struct Interrupts(CancellationToken);

impl Interrupts {
    pub fn token(&self) -> &CancellationToken {
        &self.0
    }

    /// Until this is called, Ctrl-C ends the command at once, as it should while inputs are read.
    pub fn install(&self) -> Result<(), Failure> {
        // Cancelling takes a lock, which a signal handler must not do, so a thread does it.
        let mut signals = Signals::new(SIGNALS).map_err(Failure::incomplete)?;
        let token = self.0.clone();
        let cancel = move || signals.forever().for_each(|_| token.cancel());
        std::thread::Builder::new().spawn(cancel).map_err(Failure::incomplete)?;
        stop_on_signals().map(drop).map_err(Failure::incomplete)
    }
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

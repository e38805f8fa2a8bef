//! Ctrl-C.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::consts::{SIGINT, SIGTERM};

use crate::exit::Exit;

/// The first Ctrl-C ends the runs in good order. A second ends the command at once.
pub fn stop_on_signals() -> std::io::Result<Arc<AtomicBool>> {
    let should_stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        let code = Exit::Incomplete as i32;
        signal_hook::flag::register_conditional_shutdown(signal, code, should_stop.clone())?;
        signal_hook::flag::register(signal, should_stop.clone())?;
    }
    Ok(should_stop)
}

//! Tells whether the program was started without a standard output.
//!
//! Rust's runtime puts `/dev/null` in the place of a closed one before `main`, so this must look sooner.

use std::sync::atomic::{AtomicBool, Ordering};

static WAS_CLOSED: AtomicBool = AtomicBool::new(false);

#[cfg(target_os = "linux")]
#[used]
#[expect(unsafe_code, reason = "it must run before the runtime starts")]
// SAFETY: the function needs nothing of the runtime.
#[unsafe(link_section = ".init_array")]
static LOOK: extern "C" fn() = {
    extern "C" fn look() {
        // SAFETY: this request takes no pointer, and may name a descriptor that is not open.
        let flags = unsafe { libc::fcntl(libc::STDOUT_FILENO, libc::F_GETFD) };
        WAS_CLOSED.store(flags < 0, Ordering::Relaxed);
    }
    look
};

pub fn was_closed() -> bool {
    WAS_CLOSED.load(Ordering::Relaxed)
}

//! Ends a command in good order when its memory runs out, whatever was estimated.
//!
//! Near the limit its runs are stopped as by Ctrl-C, and store their checkpoints. If it grows on, or the system refuses it
//! memory, it exits at once. Its runs then say `incomplete`, and go on from their earlier checkpoints.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use fabric_engine::{MemoryBounds, is_any_run_in_memory};
use fabric_measure::units::Bytes;

use crate::args::Command;
use crate::exit::{Exit, eprint_line};
use crate::{memory, signals};

/// A run grows by up to a gigabyte or two in a second.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
const STACK_BYTES: usize = 256 << 10;

const OUT_OF_MEMORY: &str = "The command has run out of memory. Its runs are kept: give it again with more memory or \
    fewer --threads, and with --resume if it was `run`.\n";

static WAS_REFUSED: AtomicBool = AtomicBool::new(false);

/// An allocator that notes when the system has refused it memory.
pub struct Watched<A>(pub A);

#[inline]
fn noted(memory: *mut u8) -> *mut u8 {
    if memory.is_null() {
        WAS_REFUSED.store(true, Ordering::Relaxed);
    }
    memory
}

#[expect(unsafe_code, reason = "stable Rust has no hook for a failed allocation")]
// SAFETY: each call goes to the allocator inside, with the same arguments, and returns what that returns.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Watched<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        noted(unsafe { self.0.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        noted(unsafe { self.0.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn realloc(&self, memory: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above.
        noted(unsafe { self.0.realloc(memory, layout, size) })
    }

    #[inline]
    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { self.0.dealloc(memory, layout) }
    }
}

/// Guards this `command`, if it simulates or reads runs on its own. A cluster's workers watch their processes themselves.
pub fn start_for(command: &Command) {
    use Command::*;
    if !matches!(
        command,
        Run(_)
            | Compare(_)
            | Advise(_)
            | Sweep(_)
            | Tune(_)
            | Buffer(_)
            | Explain(_)
            | Report(_)
            | Export(_)
            | Check { .. }
            | Describe(_)
            | Config(_)
            | Calibrate(_)
            | Validate(_)
    ) {
        return;
    }
    // Rust aborts when an allocation fails that the caller cannot do without.
    let on_abort = || {
        if WAS_REFUSED.load(Ordering::Relaxed) {
            end();
        }
    };
    #[expect(unsafe_code, reason = "no crate has a safe way to write from a signal's handler")]
    // SAFETY: the handler only loads an atomic, and calls `write` and `_exit`.
    let _ = unsafe { signal_hook::low_level::register(signal_hook::consts::SIGABRT, on_abort) };
    let bounds = MemoryBounds::of_process();
    _ = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(move || watch(bounds));
}

fn watch(MemoryBounds { to_stop, to_end }: MemoryBounds) {
    let mut has_stopped = false;
    loop {
        std::thread::sleep(LOOK_INTERVAL);
        // Only a run has anything to store before the end.
        let should_stop = !has_stopped && is_any_run_in_memory();
        let bound = if should_stop { to_stop } else { to_end };
        let beyond_bound = || MemoryBounds::bytes_in_use().filter(|&bytes| bytes > bound);
        if beyond_bound().is_none() {
            continue;
        }
        memory::release_freed_now();
        match beyond_bound() {
            None => {}
            Some(bytes) if should_stop => {
                eprint_line(format_args!(
                    "The runs are being stopped, because the command takes {} of memory, which is nearly all that it \
                     may. To go on, give it more memory or fewer --threads.",
                    Bytes::from(bytes)
                ));
                signals::interrupt();
                has_stopped = true;
            }
            Some(_) => end(),
        }
    }
}

/// It takes no lock and no memory, so a signal's handler may call it.
fn end() -> ! {
    #[expect(unsafe_code, reason = "the standard error of `std` has a lock")]
    // SAFETY: the pointer and the length are those of one string.
    unsafe {
        libc::write(libc::STDERR_FILENO, OUT_OF_MEMORY.as_ptr().cast(), OUT_OF_MEMORY.len());
    }
    signal_hook::low_level::exit(Exit::Incomplete as i32)
}

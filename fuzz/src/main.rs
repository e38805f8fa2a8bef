//! Feeds libFuzzer's inputs to the target that `FUZZ_TARGET` names. `scripts/fuzz` runs it.
#![no_main]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::LazyLock;

use fabric_fuzz::Target;

static TARGET: LazyLock<&Target> = LazyLock::new(Target::chosen);

libfuzzer_sys::fuzz_target!(init: fabric_fuzz::prepare_if_asked(), |input: &[u8]| (TARGET.run)(input));

/// Fails any single request for more than this, which aborts. libFuzzer's own limit needs a
/// sanitizer, and the cheapest of those took half of the time.
#[global_allocator]
static ALLOCATOR: AtMost = AtMost(512 << 20);

struct AtMost(usize);

// SAFETY: every request goes to `System` unchanged, or fails.
unsafe impl GlobalAlloc for AtMost {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > self.0 { std::ptr::null_mut() } else { unsafe { System.alloc(layout) } }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

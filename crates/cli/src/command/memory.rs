//! The allocator: jemalloc, on huge pages.
//!
//! A large fabric touches more small pages in one window than a core can remember the addresses
//! of. See `journal/035-allocator-and-builds.md`.

use std::ffi::CStr;
use std::ptr::null_mut;
use std::time::Duration;

/// What an arena has freed serves only its own threads, and windows come and go on any. So there is one, which also has the
/// largest allocations. Threads share its small sizes in eight groups, each with its own locks. See journal 2051.
pub const MALLOC_CONF: &CStr = c"thp:always,narenas:1,oversize_threshold:0,bin_shards:1-14336:8";

/// For how many milliseconds a run keeps the memory that it has freed. jemalloc gives that back bit by bit
/// throughout that time, so it must be far longer than any run.
const KEEPING_MILLIS: isize = 2_000_000_000;
const LARGE_BYTES: isize = 8 << 20;
const LOOK_INTERVAL: Duration = Duration::from_secs(2);

/// Gives the command's allocator to the program in which it is expanded. The library's other users
/// choose their own.
#[doc(hidden)]
#[macro_export]
macro_rules! command_allocator {
    () => {
        #[global_allocator]
        static ALLOCATOR: $crate::command::Watched<tikv_jemallocator::Jemalloc> =
            $crate::command::Watched(tikv_jemallocator::Jemalloc);

        // SAFETY: jemalloc declares this symbol weakly, as a pointer to a C string, for programs to define.
        #[allow(unsafe_code, reason = "it must be read before anything is allocated")]
        #[unsafe(export_name = "_rjem_malloc_conf")]
        static SETTINGS: &u8 = &$crate::command::MALLOC_CONF.to_bytes_with_nul()[0];
    };
}

/// What the processes that this one starts are to use.
pub enum Pages {
    /// As this one. They simulate whole runs, and there is at most one for each core.
    Huge,
    /// There may be thousands, and most need less memory than one huge page holds.
    Small,
    /// As `Small`, for the nodes of a live fabric. Their threads mostly wait for sockets, so an
    /// arena and a cache for each thread would only take memory.
    SmallAndShared,
}

/// It must be called before there is a second thread.
pub fn configure_children(pages: Pages) {
    const OVERRIDE: &str = "_RJEM_MALLOC_CONF";
    #[expect(unsafe_code, reason = "children are started in several crates, and inherit this")]
    // SAFETY: `main` calls this before any command, so no other thread can read the environment.
    unsafe {
        match pages {
            Pages::Huge => std::env::remove_var(OVERRIDE),
            Pages::Small => std::env::set_var(OVERRIDE, "thp:default"),
            Pages::SmallAndShared => {
                std::env::set_var(OVERRIDE, "thp:default,bin_shards:1-14336:1,tcache:false")
            }
        }
    }
}

/// Keeps glibc's allocator, which only C libraries use, to one arena if the address space is limited. It would
/// reserve 64 MiB for each thread. This must be called before there is a second thread.
pub fn spare_address_space() {
    #[cfg(target_env = "gnu")]
    if rustix::process::getrlimit(rustix::process::Resource::As).current.is_some() {
        #[expect(unsafe_code, reason = "no crate has a safe way to give this order")]
        // SAFETY: it takes no pointer, and only changes a setting.
        unsafe {
            libc::mallopt(libc::M_ARENA_MAX, 1);
        }
    }
}

/// Has the allocator keep what is freed for use again, unless memory is short.
///
/// It would give back any small page that has been free for ten seconds, and the kernel splits a huge page for that.
/// After some minutes most of a run would be on small pages. See `journal/1341-the-memory-of-estimates.md`.
pub fn keep_huge_pages_whole() {
    let watch = || {
        loop {
            std::thread::sleep(LOOK_INTERVAL);
            if fabric_engine::is_memory_short() {
                release_freed_now();
            }
        }
    };
    if std::thread::Builder::new().spawn(watch).is_ok() {
        control(c"arena.0.dirty_decay_ms", Some(KEEPING_MILLIS));
    }
}

/// Has the allocator give large pieces back as soon as they are freed, for a command that may then be idle for long.
pub fn release_large_pieces_at_once() {
    control(c"arena.0.oversize_threshold", Some(LARGE_BYTES));
}

/// Gives the system back all that has been freed.
pub fn release_freed_now() {
    control(c"arena.0.purge", None);
}

/// Gives jemalloc the order of this `name`, or gives that setting a new `value`.
fn control(name: &CStr, mut value: Option<isize>) {
    let (new, size) =
        value.as_mut().map_or((null_mut(), 0), |it| (&raw mut *it, size_of::<isize>()));
    #[expect(unsafe_code, reason = "no crate has a safe way to give these orders")]
    // SAFETY: the name is a C string, and jemalloc reads at most `size` bytes of the value. It writes nothing.
    unsafe {
        tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), new.cast(), size);
    }
}

/// Starts giving the system back all that has been freed.
///
/// What a simulation frees is in pieces too small for a report's tables. Without this the report
/// would take its memory on top.
pub fn release_freed() {
    rayon::spawn(release_freed_now);
}

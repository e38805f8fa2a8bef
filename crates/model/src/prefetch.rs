//! Asking for memory ahead of its use.
//!
//! A large fabric does not fit in a core's cache, and each packet would wait for several loads in
//! turn. What a node is about to touch is known early enough to have them all under way at once.

const CACHE_LINE: usize = 64;

/// Starts loading `value` into the cache. It changes nothing but speed.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let first = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE) {
        prefetch_line(first.wrapping_add(offset));
    }
    if align_of_val(value) < size_of_val(value).min(CACHE_LINE) {
        prefetch_line(first.wrapping_add(size_of_val(value) - 1));
    }
}

/// The same for the line in which `value` begins, if it is `wanted`. No branch depends on that.
#[inline(always)]
pub fn prefetch_if<T>(wanted: bool, value: &T) {
    let at_hand = std::mem::MaybeUninit::<u8>::uninit();
    let address = std::ptr::from_ref(value).cast();
    prefetch_line(std::hint::select_unpredictable(wanted, address, at_hand.as_ptr()));
}

/// The same for where `items` begin, or would if there were any.
#[inline(always)]
pub fn prefetch_start<T>(items: &[T]) {
    prefetch_line(items.as_ptr().cast());
}

/// Asks for the line in order to write it. One that came from another core would otherwise be
/// fetched twice: once to share it, and once to own it.
#[cfg(all(target_arch = "x86_64", not(miri)))]
#[expect(unsafe_code, reason = "stable Rust has no safe prefetch")]
#[inline(always)]
fn prefetch_line(address: *const u8) {
    // SAFETY: every x86-64 processor since 2006 has this instruction or ignores it. It is a hint, which
    // changes nothing that the program can see and cannot fault, whatever the address.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, preserves_flags, readonly));
    }
}

#[cfg(any(not(target_arch = "x86_64"), miri))]
fn prefetch_line(_: *const u8) {}

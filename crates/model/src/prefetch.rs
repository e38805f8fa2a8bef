//! Software prefetching, which affects only speed.
//!
//! A large fabric does not fit in a core's cache, so each packet would wait for several cache
//! misses, one after another. What a node is about to touch is known early enough to start those
//! loads together.

pub(crate) const CACHE_LINE: usize = 64;

/// Starts loading all of `value` into the CPU cache. This affects only speed.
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

/// Starts loading all the `items`, unless they take more than so many `bytes`.
#[inline]
pub(crate) fn prefetch_table<T>(items: &[T], bytes: usize) {
    if (1..=bytes).contains(&size_of_val(items)) {
        prefetch(items);
    }
}

/// Starts loading these cache `lines` of `value`, which are counted from its start.
#[inline(always)]
pub fn prefetch_lines<T>(value: &T, lines: std::ops::Range<usize>) {
    let first = std::ptr::from_ref(value).cast::<u8>();
    lines.for_each(|line| prefetch_line(first.wrapping_add(line * CACHE_LINE)));
}

/// Starts loading the cache line that has this `address`. This is harmless if nothing is there any longer.
#[inline(always)]
pub fn prefetch_at(address: usize) {
    prefetch_line(std::ptr::without_provenance(address));
}

/// Starts loading the first cache line of `value`, if it is `wanted`. The condition is often
/// unpredictable, so instead of branching this prefetches a stack address when it is false.
#[inline(always)]
pub fn prefetch_if<T>(wanted: bool, value: &T) {
    let at_hand = std::mem::MaybeUninit::<u8>::uninit();
    let address = std::ptr::from_ref(value).cast();
    prefetch_line(std::hint::select_unpredictable(wanted, address, at_hand.as_ptr()));
}

/// Starts loading the first cache line of a `value`. It does not branch on whether there is one.
#[inline(always)]
pub(crate) fn prefetch_optional<T>(value: Option<&T>) {
    prefetch_line(value.map_or(std::ptr::null(), std::ptr::from_ref).cast());
}

/// Starts loading the cache lines at these `offsets` of a `value`. It does not branch on whether there is one.
#[inline(always)]
pub(crate) fn prefetch_parts<T, const N: usize>(value: Option<&T>, offsets: [usize; N]) {
    let at_hand = std::mem::MaybeUninit::<u8>::uninit();
    let address = value.map_or(std::ptr::null(), std::ptr::from_ref).cast::<u8>();
    let first = std::hint::select_unpredictable(value.is_some(), address, at_hand.as_ptr());
    offsets.into_iter().for_each(|offset| prefetch_line(first.wrapping_add(offset)));
}

/// Starts loading the first cache line of `items`. This is harmless if the slice is empty.
#[inline(always)]
pub fn prefetch_start<T>(items: &[T]) {
    prefetch_line(items.as_ptr().cast());
}

/// Starts loading the place of the first of the `items`. This is harmless if the slice is empty.
#[inline(always)]
pub fn prefetch_place<T>(items: &[T]) {
    let first = items.as_ptr().cast::<u8>();
    (0..size_of::<T>()).step_by(CACHE_LINE).for_each(|it| prefetch_line(first.wrapping_add(it)));
    prefetch_line(first.wrapping_add(size_of::<T>() - 1));
}

/// Starts loading the first cache line of the item at `index`. This is harmless if there is none.
#[inline(always)]
pub(crate) fn prefetch_item<T>(items: &[T], index: usize) {
    prefetch_line(items.as_ptr().wrapping_add(index).cast());
}

/// Starts loading the place of the item that is so many `items` beyond the end of a list which is growing.
#[inline(always)]
pub(crate) fn prefetch_beyond<T>(list: &[T], items: usize) {
    prefetch_line(list.as_ptr_range().end.wrapping_add(items).cast());
}

/// Starts loading the first cache line of `value`, if there is one, into the first-level cache. That suits what is
/// needed within a few hundred instructions, and is probably in the second level already.
#[inline(always)]
pub(crate) fn prefetch_soon<T>(value: Option<&T>) {
    prefetch_line_into::<true>(value.map_or(std::ptr::null(), std::ptr::from_ref).cast());
}

/// Starts taking over the cache line of the item at `index` from the other cores that have read it, so that a write
/// need not wait for them. This is harmless if there is no such item.
#[inline(always)]
pub fn prefetch_to_write<T>(items: &[T], index: usize) {
    prefetch_line_into::<true>(items.as_ptr().wrapping_add(index).cast());
}

/// Prefetches one cache line into the second-level cache. Zen 4 drops prefetches into the first level once about 24
/// are under way, and the engine asks for more at a time. `journal/1121-prefetches-that-are-dropped.md` has the measurements.
#[inline(always)]
fn prefetch_line(address: *const u8) {
    prefetch_line_into::<false>(address);
}

#[cfg(all(target_arch = "x86_64", not(miri)))]
#[expect(unsafe_code, reason = "stable Rust has no safe prefetch")]
#[inline(always)]
fn prefetch_line_into<const FIRST_LEVEL: bool>(address: *const u8) {
    // SAFETY: every x86-64 processor since 2006 has these instructions or ignores them. They are hints, which
    // change nothing that the program can see and cannot fault, whatever the address.
    unsafe {
        if FIRST_LEVEL {
            std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, preserves_flags, readonly));
        } else {
            std::arch::asm!("prefetcht2 [{}]", in(reg) address, options(nostack, preserves_flags, readonly));
        }
    }
}

#[cfg(any(not(target_arch = "x86_64"), miri))]
fn prefetch_line_into<const FIRST_LEVEL: bool>(_: *const u8) {}

//! Rings of arrivals from one thread to each of the others.
//!
//! A library's ring has its end in a cache line of its own. Writing to eight of them then waits for
//! eight lines in turn. Here one sender's ends lie together, and every line is asked for ahead.

#![expect(unsafe_code, reason = "a slot passes between two threads without a lock")]

use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use crossbeam_utils::CachePadded;
use fabric_model::packet::Arrival;
use fabric_model::prefetch;

const ENDS_IN_A_LINE: usize = 16;

#[repr(align(64))]
#[derive(Default)]
struct Ends([AtomicU32; ENDS_IN_A_LINE]);

#[repr(align(32))]
struct Slot(UnsafeCell<MaybeUninit<Arrival>>);

// SAFETY: only one end may touch a slot at a time, as the two counts say.
unsafe impl Sync for Slot {}

#[derive(Clone)]
struct Ring {
    slots: Arc<[Slot]>,
    ends: Arc<[Ends]>,
    number: usize,
    read: Arc<CachePadded<AtomicU32>>,
}

impl Ring {
    #[inline(always)]
    fn written(&self) -> &AtomicU32 {
        &self.ends[self.number / ENDS_IN_A_LINE].0[self.number % ENDS_IN_A_LINE]
    }

    #[inline(always)]
    fn slot(&self, count: u32) -> &Slot {
        &self.slots[count as usize & (self.slots.len() - 1)]
    }
}

pub struct Writer {
    ring: Ring,
    written: u32,
    read: u32,
}
pub struct Reader {
    ring: Ring,
    read: u32,
    told: u32,
}

pub fn fan(rooms: &[usize]) -> Vec<(Writer, Reader)> {
    let ends: Arc<[Ends]> =
        (0..rooms.len().div_ceil(ENDS_IN_A_LINE)).map(|_| Ends::default()).collect();
    rooms
        .iter()
        .enumerate()
        .map(|(number, room)| {
            let slots = (0..room.next_power_of_two())
                .map(|_| Slot(UnsafeCell::new(MaybeUninit::uninit())))
                .collect();
            let ring = Ring { slots, ends: ends.clone(), number, read: Arc::default() };
            (Writer { ring: ring.clone(), written: 0, read: 0 }, Reader { ring, read: 0, told: 0 })
        })
        .collect()
}

impl Writer {
    #[inline]
    pub fn write(&mut self, mail: &mut Vec<Arrival>) {
        let room = |read| self.ring.slots.len() - self.written.wrapping_sub(read) as usize;
        if room(self.read) < mail.len() {
            self.read = self.ring.read.load(Ordering::Acquire);
        }
        let staying = mail.len().saturating_sub(room(self.read));
        for arrival in mail.drain(staying..) {
            let slot = self.ring.slot(self.written);
            prefetch(slot);
            unsafe { (*slot.0.get()).write(arrival) };
            self.written = self.written.wrapping_add(1);
        }
        prefetch(self.ring.slot(self.written.wrapping_add(2)));
        prefetch(self.ring.written());
        self.ring.written().store(self.written, Ordering::Release);
    }
}

impl Reader {
    #[inline]
    pub fn waiting(&self) -> u32 {
        self.ring.written().load(Ordering::Acquire).wrapping_sub(self.read)
    }

    #[inline]
    pub fn warm(&self) {
        for ahead in (0..self.waiting().min(16)).step_by(2) {
            prefetch(self.ring.slot(self.read.wrapping_add(ahead)));
        }
    }

    #[inline]
    pub fn read(&mut self, mut accept: impl FnMut(Arrival)) {
        for _ in 0..self.waiting() {
            let arrival = unsafe { (*self.ring.slot(self.read).0.get()).assume_init_read() };
            self.read = self.read.wrapping_add(1);
            accept(arrival);
        }
        if self.read != self.told {
            self.told = self.read;
            self.ring.read.store(self.read, Ordering::Release);
        }
    }
}

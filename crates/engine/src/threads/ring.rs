//! Lock-free single-producer, single-consumer ring buffers that carry arrivals between threads.
//!
//! A library's ring keeps its write counter in a cache line of its own, so a thread that reads 32
//! rings must fetch 32 lines to learn what has arrived. Here the counters of one reader's rings are
//! packed together, and 32 of them take two lines. See `journal/040-threads-again.md`.
//!
//! After any change, run `cargo +nightly miri test -p fabric-engine --lib threads::ring`.

#![expect(unsafe_code, reason = "a slot passes between two threads without a lock")]

use std::cell::UnsafeCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use crossbeam_utils::CachePadded;
use fabric_model::packet::Arrival;
use fabric_model::prefetch;

const COUNTERS_PER_CACHE_LINE: usize = 16;
/// Only this many slots are prefetched, because the hardware prefetcher picks up the rest of a
/// longer sequence.
const MAX_PREFETCHED_SLOTS: u32 = 16;

/// The producer's end of a ring. Its counters count slots since the ring was created, and wrap
/// around.
pub(super) struct Writer {
    ring: Ring,
    written: u32,
    /// A cached copy of the reader's counter, which is reloaded only when the ring seems too full.
    read: u32,
}

/// The consumer's end of a ring.
pub(super) struct Reader {
    ring: Ring,
    read: u32,
}

/// The memory that both ends share. The slots from the read counter up to the write counter belong
/// to the reader, and the others belong to the writer. Each end hands slots to the other by storing
/// its counter with release ordering.
#[derive(Clone)]
struct Ring {
    /// The slots, whose number is a power of two.
    slots: Arc<[Slot]>,
    read: Arc<CachePadded<AtomicU32>>,
    /// The write counters of all the rings that have the same reader.
    write_counters: Arc<[WriteCounters]>,
    /// The index of this ring's counter in `write_counters`.
    number: usize,
}

#[derive(Default)]
#[repr(align(64))]
struct WriteCounters([AtomicU32; COUNTERS_PER_CACHE_LINE]);

#[derive(Default)]
#[repr(align(32))]
struct Slot(UnsafeCell<Option<Arrival>>);

// SAFETY: a slot belongs to one end at a time, as `Ring` explains, and an arrival may be sent to
// another thread.
unsafe impl Sync for Slot where Arrival: Send {}

/// Creates all the rings of one reader, with at least the given `capacities`.
pub(super) fn rings(capacities: &[usize]) -> Vec<(Writer, Reader)> {
    let write_counters: Arc<[_]> =
        capacities.chunks(COUNTERS_PER_CACHE_LINE).map(|_| WriteCounters::default()).collect();
    let ring = |(number, &capacity): (usize, &usize)| {
        assert!(capacity <= 1 << 31, "the difference of the counters must fit in 32 bits");
        let slots = (0..capacity.next_power_of_two()).map(|_| Slot::default()).collect();
        let ring =
            Ring { slots, read: Arc::default(), write_counters: write_counters.clone(), number };
        (Writer { ring: ring.clone(), written: 0, read: 0 }, Reader { ring, read: 0 })
    };
    capacities.iter().enumerate().map(ring).collect()
}

impl Ring {
    #[inline(always)]
    fn written(&self) -> &AtomicU32 {
        &self.write_counters[self.number / COUNTERS_PER_CACHE_LINE].0
            [self.number % COUNTERS_PER_CACHE_LINE]
    }

    #[inline(always)]
    fn slot(&self, count: u32) -> &Slot {
        &self.slots[count as usize & (self.slots.len() - 1)]
    }
}

impl Writer {
    /// Moves as many of the `arrivals` into the ring as fit, and leaves the rest in the vector.
    #[inline]
    pub fn write(&mut self, arrivals: &mut Vec<Arrival>) {
        let room = |read| self.ring.slots.len() - self.written.wrapping_sub(read) as usize;
        if room(self.read) < arrivals.len() {
            self.read = self.ring.read.load(Ordering::Acquire);
        }
        let staying = arrivals.len().saturating_sub(room(self.read));
        // Stores wait for their cache lines one after another, whereas prefetches overlap.
        prefetch(self.ring.written());
        for arrival in arrivals.drain(staying..) {
            let slot = self.ring.slot(self.written);
            prefetch(slot);
            // SAFETY: there was room, so the reader has handed this slot back, empty.
            unsafe { slot.0.get().write(Some(arrival)) };
            self.written = self.written.wrapping_add(1);
        }
        prefetch(self.ring.slot(self.written.wrapping_add(2)));
        self.ring.written().store(self.written, Ordering::Release);
    }
}

impl Reader {
    /// Starts loading the filled slots into the cache.
    #[inline]
    pub fn prefetch(&self) {
        let waiting = self.waiting().min(MAX_PREFETCHED_SLOTS);
        (0..waiting).step_by(2).for_each(|it| prefetch(self.ring.slot(self.read.wrapping_add(it))));
    }

    /// Empties the ring, and passes each arrival to `accept`.
    #[inline]
    pub fn read(&mut self, mut accept: impl FnMut(Arrival)) {
        let waiting = self.waiting();
        for _ in 0..waiting {
            // SAFETY: the writer has handed this slot over, and it has not been handed back.
            let arrival = unsafe { (*self.ring.slot(self.read).0.get()).take() };
            self.read = self.read.wrapping_add(1);
            accept(arrival.expect("the writer has filled it"));
        }
        if waiting > 0 {
            self.ring.read.store(self.read, Ordering::Release);
        }
    }

    #[inline(always)]
    fn waiting(&self) -> u32 {
        self.ring.written().load(Ordering::Acquire).wrapping_sub(self.read)
    }
}

#[cfg(test)]
mod tests {
    use fabric_model::ids::{NodeId, PortId};
    use fabric_model::units::Time;

    use super::*;

    fn numbered(numbers: std::ops::Range<u32>) -> Vec<Arrival> {
        numbers.map(|number| Arrival::empty_pfc(Time::ZERO, NodeId(number), PortId(0))).collect()
    }

    #[test]
    fn what_does_not_fit_stays_with_the_writer_until_there_is_room() {
        let (mut writer, mut reader) = rings(&[4]).remove(0);
        let (mut arrivals, mut count) = (numbered(0..7), 0);
        writer.write(&mut arrivals);
        writer.write(&mut arrivals);
        assert_eq!(arrivals.len(), 3);

        reader.read(|_| count += 1);
        writer.write(&mut arrivals);
        assert_eq!((count, arrivals.len()), (4, 0));
    }

    #[test]
    fn everything_arrives_once_from_several_threads_even_as_the_counts_wrap() {
        const EACH: u32 = if cfg!(miri) { 60 } else { 6_000 };
        let (mut writers, mut readers): (Vec<_>, Vec<_>) = rings(&[1, 8, 30]).into_iter().unzip();
        let late = u32::MAX - EACH / 2;
        for (writer, reader) in writers.iter_mut().zip(&mut readers) {
            writer.written = late;
            writer.read = late;
            reader.read = late;
            writer.ring.written().store(late, Ordering::Relaxed);
            writer.ring.read.store(late, Ordering::Relaxed);
        }

        let mut got = Vec::new();
        std::thread::scope(|scope| {
            for (first, mut writer) in (0..).step_by(EACH as usize).zip(writers) {
                let mut arrivals = numbered(first..first + EACH);
                scope.spawn(move || {
                    while !arrivals.is_empty() {
                        writer.write(&mut arrivals);
                        std::thread::yield_now();
                    }
                });
            }
            while got.len() < 3 * EACH as usize {
                readers.iter_mut().for_each(|it| it.read(|arrival| got.push(arrival.node.0)));
                std::thread::yield_now();
            }
        });
        got.sort_unstable();
        assert_eq!(got, Vec::from_iter(0..3 * EACH));
    }
}

//! Passes free packets from the threads that have too many to those that have too few.
//!
//! A packet that gets no ACK of its own is freed by its receiver, so the threads of receivers gather packets and those of
//! senders run out. Passing them back one by one, through the allocator, would have the threads wait for its locks.

use crossbeam_deque::Injector;
use fabric_model::PacketPool;

/// Packets are passed on in batches of this many.
const BATCH: usize = 512;
/// A thread keeps at least and at most this many packets of a kind, if it can.
const MIN_KEPT: usize = 4 * BATCH;
const MAX_KEPT: usize = 8 * BATCH;
/// At most this many batches of a kind wait. Any more are freed.
const MAX_BATCHES: usize = 256;

/// Batches of free packets, for each list of a pool.
#[derive(Default)]
pub(super) struct SparePackets([Injector<PacketPool>; PacketPool::LISTS]);

impl SparePackets {
    /// Takes the packets that a thread's `pool` can spare, or gives it some if it has few.
    pub fn even_out(&self, pool: &mut PacketPool) {
        for (list, batches) in self.0.iter().enumerate() {
            while pool.count(list) > MAX_KEPT {
                let batch = pool.split_off(list, BATCH);
                if batches.len() < MAX_BATCHES {
                    batches.push(batch);
                }
            }
            while pool.count(list) < MIN_KEPT
                && !batches.is_empty()
                && let Some(batch) = batches.steal().success()
            {
                pool.merge(batch);
            }
        }
    }
}

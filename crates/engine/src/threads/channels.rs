//! The shared memory through which threads communicate within an epoch: a ring of arrivals from
//! each thread to each other thread, and the published clock of every logical process (LP).

use std::sync::Arc;

use crossbeam_utils::CachePadded;
use crossbeam_utils::atomic::AtomicCell;
use fabric_model::packet::Arrival;
use fabric_model::prefetch;
use fabric_model::topology::Topology;
use fabric_model::units::Time;

use super::ring::{Reader, Writer, rings};
use crate::lookahead::LP_TIERS;
use crate::partitioning::Partitioning;

/// A ring has this many slots for each link between its two partitions, which is enough for most
/// windows. Larger rings would only evict other data from the cache.
const CAPACITY_PER_LINK: usize = 16;
const MIN_CAPACITY: usize = 64;

/// The published clocks of one partition's LPs, each in a cache line of its own.
type Clocks = [CachePadded<AtomicCell<Time>>; LP_TIERS.len()];

/// One thread's ends of the rings to and from all threads, and its view of all their clocks.
pub(super) struct Channels {
    partition: usize,
    /// The published clocks, indexed by partition.
    clocks: Arc<[Clocks]>,
    outgoing: Vec<Writer>,
    incoming: Vec<Reader>,
    /// The arrivals that did not fit in their ring, with the partition that they are for.
    unsent: Vec<(usize, Vec<Arrival>)>,
}

impl Channels {
    /// Creates the rings between all partitions, and returns the ends for each partition in order.
    pub fn between(topology: &Topology, partitioning: &Partitioning) -> Vec<Self> {
        let partitions = partitioning.partitions();
        let mut links = vec![vec![0; partitions]; partitions];
        for node in topology.nodes() {
            let peers =
                topology.ports(node).iter().map(|port| partitioning.partition_of(port.peer));
            peers.for_each(|peer| links[partitioning.partition_of(node)][peer] += 1);
        }
        let clocks: Arc<[Clocks]> = (0..partitions).map(|_| Clocks::default()).collect();
        let new_endpoint = |partition| Self {
            partition,
            clocks: clocks.clone(),
            outgoing: Vec::new(),
            incoming: Vec::new(),
            unsent: Vec::new(),
        };
        let mut all_channels: Vec<_> = (0..partitions).map(new_endpoint).collect();
        for (to, links) in links.iter().enumerate() {
            let capacity =
                |from| if from == to { 1 } else { MIN_CAPACITY + links[from] * CAPACITY_PER_LINK };
            let rings = rings(&Vec::from_iter((0..partitions).map(capacity)));
            for (from, (writer, reader)) in rings.into_iter().enumerate() {
                all_channels[from].outgoing.push(writer);
                all_channels[to].incoming.push(reader);
            }
        }
        all_channels
    }

    pub fn partitions(&self) -> usize {
        self.clocks.len()
    }

    /// Moves `arrivals` into the ring to `partition`. Those that do not fit are kept until
    /// [`Self::flush`].
    #[inline]
    pub fn send(&mut self, partition: usize, arrivals: &mut Vec<Arrival>) {
        self.outgoing[partition].write(arrivals);
        if !arrivals.is_empty() {
            self.unsent.push((partition, arrivals.split_off(0)));
        }
    }

    /// Retries the arrivals that did not fit in their rings, and returns whether all have now been
    /// sent.
    pub fn flush(&mut self) -> bool {
        for (partition, mut arrivals) in std::mem::take(&mut self.unsent) {
            self.send(partition, &mut arrivals);
        }
        self.unsent.is_empty()
    }

    /// Promises the other threads that everything which this partition's `lp` sends before `clock`
    /// is already in their rings.
    pub fn publish_clock(&self, lp: usize, clock: Time) {
        prefetch(&*self.clocks[self.partition][lp]);
        self.clocks[self.partition][lp].store(clock);
    }

    /// Returns the clock that `lp` of `partition` last published. Read the clock first and collect
    /// the arrivals afterwards, or arrivals that the clock covers could be missed.
    pub fn clock(&self, partition: usize, lp: usize) -> Time {
        self.clocks[partition][lp].load()
    }

    /// Starts loading the arrivals from `partition` into the cache.
    #[inline]
    pub fn prefetch(&self, partition: usize) {
        self.incoming[partition].prefetch();
    }

    /// Passes `accept` all the arrivals that are in the ring from `partition`.
    #[inline]
    pub fn collect(&mut self, partition: usize, accept: impl FnMut(Arrival)) {
        self.incoming[partition].read(accept);
    }
}

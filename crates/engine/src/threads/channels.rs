//! What threads pass to each other as they run: mail, and how far their bands have got.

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

/// Enough for most windows. More would only push other things out of the cache.
const CAPACITY_PER_LINK: usize = 16;
const MIN_CAPACITY: usize = 64;

type Clocks = [CachePadded<AtomicCell<Time>>; LP_TIERS.len()];

/// One thread's ends of the rings between all of them.
pub(super) struct Channels {
    partition: usize,
    /// By part.
    clocks: Arc<[Clocks]>,
    outgoing: Vec<Writer>,
    incoming: Vec<Reader>,
    /// What found its ring full, and for which part it is.
    unsent: Vec<(usize, Vec<Arrival>)>,
}

impl Channels {
    /// One for each part.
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

    /// Empties `mail` into the ring to `part`, or keeps what does not fit.
    #[inline]
    pub fn send(&mut self, partition: usize, arrivals: &mut Vec<Arrival>) {
        self.outgoing[partition].write(arrivals);
        self.unsent.extend((!arrivals.is_empty()).then(|| (partition, arrivals.split_off(0))));
    }

    /// Tries again with what found its ring full, and says whether all has now gone.
    pub fn flush(&mut self) -> bool {
        for (partition, mut arrivals) in std::mem::take(&mut self.unsent) {
            self.send(partition, &mut arrivals);
        }
        self.unsent.is_empty()
    }

    /// Tells the others that all that `band` sends before `clock` is in their rings.
    pub fn publish_clock(&self, lp: usize, clock: Time) {
        prefetch(&*self.clocks[self.partition][lp]);
        self.clocks[self.partition][lp].store(clock);
    }

    /// What `part` last announced. Collect its mail after asking this, not before.
    pub fn clock(&self, partition: usize, lp: usize) -> Time {
        self.clocks[partition][lp].load()
    }

    /// Starts loading the mail from `part` into the cache.
    #[inline]
    pub fn prefetch(&self, partition: usize) {
        self.incoming[partition].prefetch();
    }

    #[inline]
    pub fn collect(&mut self, partition: usize, accept: impl FnMut(Arrival)) {
        self.incoming[partition].read(accept);
    }
}

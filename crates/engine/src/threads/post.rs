//! What threads pass to each other as they run: mail, and how far their bands have got.

use std::sync::Arc;

use crossbeam_utils::CachePadded;
use crossbeam_utils::atomic::AtomicCell;
use fabric_model::packet::Arrival;
use fabric_model::prefetch;
use fabric_model::topology::Topology;
use fabric_model::units::Time;

use super::ring::{Reader, Writer, rings};
use crate::lookahead::BANDS;
use crate::partition::Partition;

/// Enough for most windows. More would only push other things out of the cache.
const ROOM_PER_LINK: usize = 16;
const MIN_ROOM: usize = 64;

type Clocks = [CachePadded<AtomicCell<Time>>; BANDS.len()];

/// One thread's ends of the rings between all of them.
pub(super) struct Post {
    part: usize,
    /// By part.
    clocks: Arc<[Clocks]>,
    outgoing: Vec<Writer>,
    incoming: Vec<Reader>,
    /// What found its ring full, and for which part it is.
    unsent: Vec<(usize, Vec<Arrival>)>,
}

impl Post {
    /// One for each part.
    pub fn between(topology: &Topology, partition: &Partition) -> Vec<Self> {
        let parts = partition.parts();
        let mut links = vec![vec![0; parts]; parts];
        for node in topology.nodes() {
            let peers = topology.ports(node).iter().map(|port| partition.part_of(port.peer));
            peers.for_each(|peer| links[partition.part_of(node)][peer] += 1);
        }
        let clocks: Arc<[Clocks]> = (0..parts).map(|_| Clocks::default()).collect();
        let post = |part| Self {
            part,
            clocks: clocks.clone(),
            outgoing: Vec::new(),
            incoming: Vec::new(),
            unsent: Vec::new(),
        };
        let mut posts: Vec<_> = (0..parts).map(post).collect();
        for (to, links) in links.iter().enumerate() {
            let room = |from| if from == to { 1 } else { MIN_ROOM + links[from] * ROOM_PER_LINK };
            let rings = rings(&Vec::from_iter((0..parts).map(room)));
            for (from, (writer, reader)) in rings.into_iter().enumerate() {
                posts[from].outgoing.push(writer);
                posts[to].incoming.push(reader);
            }
        }
        posts
    }

    pub fn parts(&self) -> usize {
        self.clocks.len()
    }

    /// Empties `mail` into the ring to `part`, or keeps what does not fit.
    #[inline]
    pub fn send(&mut self, part: usize, mail: &mut Vec<Arrival>) {
        self.outgoing[part].write(mail);
        self.unsent.extend((!mail.is_empty()).then(|| (part, mail.split_off(0))));
    }

    /// Tries again with what found its ring full, and says whether all has now gone.
    pub fn flush(&mut self) -> bool {
        for (part, mut mail) in std::mem::take(&mut self.unsent) {
            self.send(part, &mut mail);
        }
        self.unsent.is_empty()
    }

    /// Tells the others that all that `band` sends before `clock` is in their rings.
    pub fn announce(&self, band: usize, clock: Time) {
        prefetch(&*self.clocks[self.part][band]);
        self.clocks[self.part][band].store(clock);
    }

    /// What `part` last announced. Collect its mail after asking this, not before.
    pub fn clock(&self, part: usize, band: usize) -> Time {
        self.clocks[part][band].load()
    }

    /// Starts loading the mail from `part` into the cache.
    #[inline]
    pub fn warm(&self, part: usize) {
        self.incoming[part].warm();
    }

    #[inline]
    pub fn collect(&mut self, part: usize, accept: impl FnMut(Arrival)) {
        self.incoming[part].read(accept);
    }
}

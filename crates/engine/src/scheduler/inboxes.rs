//! The events that wait for their destinations, with one inbox for each destination.

use fabric_model::packet::Arrival;
use fabric_model::units::Time;

/// Numbered, unsorted lists of arrivals. A scheduler has one inbox for each node that it runs, and
/// one for each partition, which collects what is to be sent there.
pub(super) struct Inboxes {
    /// The number of the inbox for each node of the fabric, by node id.
    inbox_of: Vec<u32>,
    inboxes: Vec<Inbox>,
    /// One bit for each inbox, which is set if it has had an arrival since `visit_updated` last
    /// ran.
    is_updated: Vec<u64>,
}

/// Aligned, so that adding an arrival never touches two cache lines of the list of inboxes.
#[derive(Clone)]
#[repr(align(32))]
struct Inbox {
    arrivals: Vec<Arrival>,
    /// The time of the earliest arrival that was added since `visit_updated` last ran.
    earliest_new: Time,
}

impl Inboxes {
    /// Makes `count` empty inboxes. `inbox_of` gives the number of each node's inbox, by node id.
    pub fn new(count: usize, inbox_of: Vec<u32>) -> Self {
        let empty = Inbox { arrivals: Vec::new(), earliest_new: Time::NEVER };
        Self { inbox_of, inboxes: vec![empty; count], is_updated: vec![0; count.div_ceil(64)] }
    }

    /// Adds `arrival` to the inbox for its destination.
    #[inline(always)]
    pub fn put(&mut self, arrival: Arrival) {
        let number = self.inbox_of[arrival.node.index()] as usize;
        self.is_updated[number / 64] |= 1 << (number % 64);
        let inbox = &mut self.inboxes[number];
        inbox.earliest_new = inbox.earliest_new.min(arrival.at);
        inbox.arrivals.push(arrival);
    }

    /// Moves everything in `sent` to the inboxes for its destinations.
    #[inline(never)]
    pub fn put_all(&mut self, sent: &mut Vec<Arrival>) {
        for arrival in sent.drain(..) {
            self.put(arrival);
        }
    }

    /// Returns the inboxes from the number `first` on.
    pub fn starting_at(&mut self, first: usize) -> impl Iterator<Item = &mut Vec<Arrival>> {
        self.inboxes[first..].iter_mut().map(|inbox| &mut inbox.arrivals)
    }

    /// Calls `visit` for each inbox that has had an arrival since the last call. It is given the
    /// inbox's number, and the time of the earliest of the new arrivals.
    #[inline]
    pub fn visit_updated(&mut self, mut visit: impl FnMut(usize, Time)) {
        for (word, bits) in self.is_updated.iter_mut().enumerate() {
            while *bits != 0 {
                let number = word * 64 + bits.trailing_zeros() as usize;
                *bits &= *bits - 1;
                let earliest_new = &mut self.inboxes[number].earliest_new;
                visit(number, std::mem::replace(earliest_new, Time::NEVER));
            }
        }
    }
}

impl std::ops::Index<usize> for Inboxes {
    type Output = Vec<Arrival>;

    #[inline]
    fn index(&self, number: usize) -> &Vec<Arrival> {
        &self.inboxes[number].arrivals
    }
}

impl std::ops::IndexMut<usize> for Inboxes {
    #[inline]
    fn index_mut(&mut self, number: usize) -> &mut Vec<Arrival> {
        &mut self.inboxes[number].arrivals
    }
}

//! What switches write into a data packet, and its ACK brings back.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::units::{Bytes, Rate, Time};

/// The longest path in a Clos of three tiers.
const INLINE_HOPS: usize = 5;

/// What the switches on a packet's way wrote in it.
///
/// It is laid out by hand so that the place of each hop is known without reading anything, and a
/// switch can ask for that cache line ahead of time. It fills three.
#[derive(Debug, Clone, Default)]
#[repr(C)]
pub struct Telemetry {
    /// A hash of the ports that it left by.
    pub path: u32,
    /// The load of the busiest of them, if a [`crate::pint::PintEncoding`] replaces the rest.
    pub pint_code: u16,
    count: u8,
    /// All the hops, once there are more than usual.
    on_heap: Vec<Hop>,
    inline: [Hop; INLINE_HOPS],
}

/// The state of a switch's port as a packet left by it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Hop {
    /// When.
    pub at: Time,
    /// All that the port had put on the wire before.
    pub sent: Bytes,
    /// What the packet left behind in its queue.
    pub queued: Bytes,
    /// The link's rate.
    pub rate: Rate,
}

impl Telemetry {
    /// A packet that goes round a loop fills its header, and is not stamped after that.
    const MAX_HOPS: u8 = 64;

    /// That of a packet which has left by these `hops`.
    pub fn new(path: u32, pint_code: u16, hops: &[Hop]) -> Self {
        let mut telemetry = Self { path, pint_code, ..Self::default() };
        hops.iter().take(Self::MAX_HOPS.into()).for_each(|&hop| telemetry.push(hop));
        telemetry
    }

    /// One entry for each switch, in order.
    #[inline]
    pub fn hops(&self) -> &[Hop] {
        self.inline.get(..self.count.into()).unwrap_or(&self.on_heap)
    }

    /// Becomes a copy of `other`, quickly.
    #[inline]
    pub fn copy_from(&mut self, other: &Self) {
        (self.path, self.pint_code, self.count) = (other.path, other.pint_code, other.count);
        self.inline = other.inline;
        if usize::from(other.count) > INLINE_HOPS {
            self.on_heap.clone_from(&other.on_heap);
        }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.count >= Self::MAX_HOPS
    }

    #[inline(always)]
    pub(crate) fn push(&mut self, hop: Hop) {
        match self.inline.get_mut(usize::from(self.count)) {
            Some(slot) => *slot = hop,
            None => self.push_on_heap(hop),
        }
        self.count += 1;
    }

    #[cold]
    fn push_on_heap(&mut self, hop: Hop) {
        if usize::from(self.count) == INLINE_HOPS {
            self.on_heap = self.inline.to_vec();
        }
        self.on_heap.push(hop);
    }

    pub(crate) fn clear(&mut self) {
        (self.path, self.pint_code, self.count) = (0, 0, 0);
    }

    /// Where hop `number` begins, or the last usual one. It reads nothing.
    #[inline(always)]
    pub(crate) fn slot_of(&self, number: usize) -> &Time {
        &self.inline[number.min(INLINE_HOPS - 1)].at
    }
}

impl Serialize for Telemetry {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (self.path, self.pint_code, self.hops()).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Telemetry {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (path, pint_code, hops): (_, _, SmallVec<[Hop; INLINE_HOPS]>) =
            Deserialize::deserialize(from)?;
        Ok(Self::new(path, pint_code, &hops))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hops(count: u64) -> Vec<Hop> {
        (0..count).map(|sent| Hop { sent: Bytes(sent), ..Hop::default() }).collect()
    }

    #[test]
    fn paths_of_any_length_are_kept_and_copied_whatever_was_there_before() {
        let (mut reused, mut copy) = (Telemetry::default(), Telemetry::default());
        for count in [0, 5, 9, 6, 1, 7] {
            reused.clear();
            hops(count).into_iter().for_each(|hop| reused.push(hop));
            copy.copy_from(&reused);
            assert_eq!((reused.hops(), copy.hops()), (&hops(count)[..], &hops(count)[..]));
        }
    }
}

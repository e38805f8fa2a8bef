//! What switches write into a data packet, and its ACK brings back.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::units::{Bytes, Rate, Time};

/// The longest path in a Clos of three tiers.
const USUAL_HOPS: usize = 5;

/// What the switches on a packet's way wrote in it.
///
/// It is laid out by hand so that the place of each hop is known without reading anything, and a
/// switch can ask for that cache line ahead of time. It fills three.
#[derive(Debug, Clone, Default)]
#[repr(C)]
pub struct Telemetry {
    /// A hash of the ports that it left by.
    pub path: u32,
    /// The load of the busiest of them, if a [`crate::load_code::LoadCode`] replaces the rest.
    pub coded_load: u16,
    count: u8,
    /// All the hops, once there are more than usual.
    many: Vec<Hop>,
    usual: [Hop; USUAL_HOPS],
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
    pub fn new(path: u32, coded_load: u16, hops: &[Hop]) -> Self {
        let mut telemetry = Self { path, coded_load, ..Self::default() };
        hops.iter().take(Self::MAX_HOPS.into()).for_each(|&hop| telemetry.push(hop));
        telemetry
    }

    /// One entry for each switch, in order.
    #[inline]
    pub fn hops(&self) -> &[Hop] {
        self.usual.get(..self.count.into()).unwrap_or(&self.many)
    }

    /// Becomes a copy of `other`, quickly.
    #[inline]
    pub fn copy_from(&mut self, other: &Self) {
        (self.path, self.coded_load, self.count) = (other.path, other.coded_load, other.count);
        self.usual = other.usual;
        if usize::from(other.count) > USUAL_HOPS {
            self.many.clone_from(&other.many);
        }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.count >= Self::MAX_HOPS
    }

    #[inline(always)]
    pub(crate) fn push(&mut self, hop: Hop) {
        match self.usual.get_mut(usize::from(self.count)) {
            Some(place) => *place = hop,
            None => self.push_unusual(hop),
        }
        self.count += 1;
    }

    #[cold]
    fn push_unusual(&mut self, hop: Hop) {
        if usize::from(self.count) == USUAL_HOPS {
            self.many = self.usual.to_vec();
        }
        self.many.push(hop);
    }

    pub(crate) fn clear(&mut self) {
        (self.path, self.coded_load, self.count) = (0, 0, 0);
    }

    /// Where hop `number` begins, or the last usual one. It reads nothing.
    #[inline(always)]
    pub(crate) fn place_of(&self, number: usize) -> &Time {
        &self.usual[number.min(USUAL_HOPS - 1)].at
    }
}

impl Serialize for Telemetry {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (self.path, self.coded_load, self.hops()).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Telemetry {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (path, coded_load, hops): (_, _, SmallVec<[Hop; USUAL_HOPS]>) =
            Deserialize::deserialize(from)?;
        Ok(Self::new(path, coded_load, &hops))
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

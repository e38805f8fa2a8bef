//! In-band network telemetry (INT), as HPCC uses it. Each switch appends the state of its egress
//! port to a data packet, and the ACK echoes all of that to the sender.

use std::mem::offset_of;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::prefetch::prefetch_parts;
use crate::units::{Bytes, Rate, Time};

/// The number of hops that are stored inline. It is the most switches on a path in a three-tier
/// Clos.
const INLINE_HOPS: usize = 5;

/// The INT header of one packet.
///
/// It takes three cache lines. The layout is fixed by hand, and not left to a `SmallVec`, so that
/// the address of each hop's slot is known without reading memory and can be prefetched.
#[derive(Debug, Clone, Default)]
#[repr(C, align(64))]
pub struct Telemetry {
    /// A hash of the egress ports on the packet's path, by which a sender notices a change of path.
    pub path: u32,
    /// Under PINT, the highest utilisation on the path as a [`crate::pint::PintEncoding`] encodes
    /// it. There are then no per-hop entries.
    pub pint_code: u16,
    count: u8,
    /// All the hops, if there are more than `INLINE_HOPS`. Otherwise this is stale and unused.
    on_heap: Vec<Hop>,
    inline: [Hop; INLINE_HOPS],
}

/// The state of a switch's egress port at the moment when a packet left it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Hop {
    /// When the packet left.
    pub at: Time,
    /// The bytes that the port had sent before this packet: HPCC's txBytes.
    pub sent: Bytes,
    /// The bytes that remained in the packet's queue: HPCC's qLen.
    pub queued: Bytes,
    /// The link's rate.
    pub rate: Rate,
}

impl Telemetry {
    /// The capacity of the header. It fills only if a packet is caught in a routing loop, and later
    /// switches then add nothing.
    const MAX_HOPS: u8 = 64;

    /// Creates the header of a packet that has passed these `hops`.
    pub fn new(path: u32, pint_code: u16, hops: &[Hop]) -> Self {
        let mut telemetry = Self { path, pint_code, ..Self::default() };
        hops.iter().take(Self::MAX_HOPS.into()).for_each(|&hop| telemetry.push(hop));
        telemetry
    }

    /// Returns one entry for each switch that the packet has passed, in order.
    #[inline]
    pub fn hops(&self) -> &[Hop] {
        self.inline.get(..self.count.into()).unwrap_or(&self.on_heap)
    }

    /// Makes this `hop` the only entry.
    #[inline]
    pub fn set_only_hop(&mut self, hop: Hop) {
        (self.inline[0], self.count) = (hop, 1);
    }

    #[inline(always)]
    pub(crate) fn has_inline_slot(&self) -> bool {
        usize::from(self.count) < INLINE_HOPS
    }

    pub(crate) fn is_full(&self) -> bool {
        self.count >= Self::MAX_HOPS
    }

    #[inline(always)]
    pub(crate) fn push(&mut self, hop: Hop) {
        // If `hop` were passed to the cold function, it would first be put together in memory.
        let index = usize::from(self.count);
        *if index < INLINE_HOPS { &mut self.inline[index] } else { self.add_slot_on_heap() } = hop;
        self.count += 1;
    }

    #[cold]
    fn add_slot_on_heap(&mut self) -> &mut Hop {
        if usize::from(self.count) == INLINE_HOPS {
            self.on_heap = self.inline.to_vec();
        }
        self.on_heap.push_mut(Hop::default())
    }

    pub(crate) fn clear(&mut self) {
        self.path = 0;
        self.pint_code = 0;
        self.count = 0;
    }

    /// Starts loading what the switch of hop `number` will write, if there is a `header`.
    #[inline(always)]
    pub(crate) fn prefetch_for_hop(header: Option<&Self>, number: usize) {
        let slot = offset_of!(Self, inline) + number.min(INLINE_HOPS - 1) * size_of::<Hop>();
        prefetch_parts(header, [0, slot]);
    }

    /// Returns the start of the slot for hop `number`, or of the last inline slot, for prefetching.
    /// It computes an address and reads no memory.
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
    fn paths_of_any_length_are_kept_whatever_was_there_before() {
        let mut reused = Telemetry::default();
        for count in [0, 5, 9, 6, 1, 7] {
            reused.clear();
            hops(count).into_iter().for_each(|hop| reused.push(hop));
            assert_eq!(reused.hops(), hops(count));
        }
    }
}

//! A free list of packets, so that sending a packet does not usually call the allocator.
//!
//! An ACK that has reached the sender is put here, and its memory holds the next data packet. The
//! list is last in, first out, so that memory is usually still in the CPU cache.

use crate::ids::{NodeId, Priority, QpId};
use crate::packet::{Kind, Packet};
use crate::units::Bytes;

/// CNPs and grants are allocated by one host and freed by another, so without a limit they would
/// accumulate here.
const MAX_FREE_PACKETS: usize = 16_384;
/// While hosts send more than they receive, the list shrinks into packets that have left the cache. So
/// the packet this far from the top is prefetched.
const PREFETCH_DEPTH: usize = 16;

/// Packets that are free to be used again.
///
/// It has one list for the packets without an INT header, and one for those with. A packet without is then
/// reused without being read.
#[derive(Debug, Default)]
#[expect(clippy::vec_box, reason = "the boxes are what is being kept")]
pub struct PacketPool([Vec<Box<Packet>>; Self::LISTS]);

impl PacketPool {
    /// The number of lists.
    pub const LISTS: usize = 2;

    /// Returns the number of packets in a `list`.
    pub fn count(&self, list: usize) -> usize {
        self.0[list].len()
    }

    /// Moves the `count` packets that have been in a `list` the longest into a pool of their own.
    pub fn split_off(&mut self, list: usize, count: usize) -> Self {
        let mut part = Self::default();
        part.0[list].extend(self.0[list].drain(..count));
        part
    }

    /// Takes the packets of an `other` pool, which will be used after its own.
    pub fn merge(&mut self, other: Self) {
        for (own, others) in self.0.iter_mut().zip(other.0) {
            own.splice(..0, others);
        }
    }

    pub(crate) fn recycle(&mut self, mut packet: Box<Packet>) {
        packet.ext = None;
        self.recycle_plain(packet);
    }

    /// Does as [`Self::recycle`], for a packet that has no extension.
    #[inline(always)]
    pub(crate) fn recycle_plain(&mut self, packet: Box<Packet>) {
        debug_assert!(packet.ext.is_none());
        let spares = &mut self.0[usize::from(packet.telemetry.is_some())];
        if spares.len() < MAX_FREE_PACKETS {
            spares.push(packet);
        } else {
            std::hint::cold_path();
        }
    }

    /// Boxes a new data packet, which has no INT header, reusing a free one if possible. If it `carries_telemetry`, it is
    /// given an empty INT header.
    #[inline(always)]
    pub(crate) fn allocate(&mut self, packet: Packet, carries_telemetry: bool) -> Box<Packet> {
        let spares = &mut self.0[usize::from(carries_telemetry)];
        let mut spare = spares.pop().unwrap_or_else(|| blank(carries_telemetry));
        if let Some(coming) = spares.get(spares.len().wrapping_sub(PREFETCH_DEPTH)) {
            crate::prefetch(&**coming);
        }
        let mut telemetry = if carries_telemetry { spare.telemetry.take() } else { None };
        if let Some(telemetry) = &mut telemetry {
            telemetry.clear();
        }
        // The spare owns nothing more, and forgetting it saves checking that.
        std::mem::forget(std::mem::replace(&mut *spare, Packet { telemetry, ..packet }));
        spare
    }
}

#[cold]
fn blank(carries_telemetry: bool) -> Box<Packet> {
    Box::new(Packet {
        kind: Kind::Data,
        src: NodeId(0),
        dst: NodeId(0),
        qp: QpId(0),
        entropy: 0,
        offset: Bytes::ZERO,
        stamp: 0,
        frame_bytes: 0,
        priority: Priority::ROCE,
        ttl: 0,
        is_marked: false,
        ack_request: false,
        coalesced: 0,
        early: [0; 4],
        is_routine: false,
        ends_message: false,
        telemetry: carries_telemetry.then(Box::default),
        ext: None,
    })
}

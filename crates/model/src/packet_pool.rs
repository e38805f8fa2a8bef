//! A free list of packets, so that sending a packet does not usually call the allocator.
//!
//! An ACK that has reached the sender is put here, and its memory holds the next data packet. The
//! list is last in, first out, so that memory is usually still in the CPU cache.

use crate::packet::Packet;

/// CNPs and grants are allocated by one host and freed by another, so without a limit they would
/// accumulate here.
const MAX_FREE_PACKETS: usize = 16_384;
/// While hosts send more than they receive, the list shrinks into packets that have left the cache. So
/// the packet this far from the top is prefetched.
const PREFETCH_DEPTH: usize = 4;

#[derive(Debug, Default)]
#[expect(clippy::vec_box, reason = "the boxes are what is being kept")]
pub(crate) struct PacketPool(Vec<Box<Packet>>);

impl PacketPool {
    pub fn recycle(&mut self, mut packet: Box<Packet>) {
        packet.ext = None;
        self.recycle_plain(packet);
    }

    /// Does as [`Self::recycle`], for a packet that has no extension.
    #[inline(always)]
    pub fn recycle_plain(&mut self, packet: Box<Packet>) {
        debug_assert!(packet.ext.is_none());
        if self.0.len() < MAX_FREE_PACKETS {
            self.0.push(packet);
        } else {
            std::hint::cold_path();
        }
    }

    /// Boxes a new data packet, reusing a free one if possible. If it `carries_telemetry`, it is
    /// given an empty INT header.
    #[inline(always)]
    pub fn allocate(&mut self, packet: Packet, carries_telemetry: bool) -> Box<Packet> {
        let fits = |spare: &mut Box<Packet>| spare.telemetry.is_some() == carries_telemetry;
        let Some(mut spare) = self.0.pop_if(fits) else {
            std::hint::cold_path();
            return self.allocate_anew(Box::new(packet), carries_telemetry);
        };
        if let Some(coming) = self.0.get(self.0.len().wrapping_sub(PREFETCH_DEPTH)) {
            crate::prefetch(&**coming);
        }
        let mut telemetry = spare.telemetry.take();
        if let Some(telemetry) = &mut telemetry {
            telemetry.clear();
        }
        // The spare owns nothing more, and forgetting it saves checking that.
        std::mem::forget(std::mem::replace(&mut *spare, Packet { telemetry, ..packet }));
        spare
    }

    #[cold]
    fn allocate_anew(&mut self, mut packet: Box<Packet>, carries_telemetry: bool) -> Box<Packet> {
        // A spare that does not fit would otherwise hide all the others.
        self.0.pop();
        packet.telemetry = carries_telemetry.then(Box::default);
        packet
    }
}

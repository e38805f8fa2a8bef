//! A free list of packets, so that sending a packet does not usually call the allocator.
//!
//! An ACK that has reached the sender is put here, and its memory holds the next data packet. The
//! list is last in, first out, so that memory is usually still in the CPU cache.

use crate::packet::Packet;

/// CNPs and grants are allocated by one host and freed by another, so without a limit they would
/// accumulate here.
const MAX_FREE_PACKETS: usize = 4096;

#[derive(Debug, Default)]
#[expect(clippy::vec_box, reason = "the boxes are what is being kept")]
pub(crate) struct PacketPool(Vec<Box<Packet>>);

impl PacketPool {
    #[inline(always)]
    pub fn recycle(&mut self, packet: Box<Packet>) {
        if self.0.len() < MAX_FREE_PACKETS {
            self.0.push(packet);
        }
    }

    /// Boxes a new data packet, reusing a free one if possible. If it `carries_telemetry`, it is
    /// given an empty INT header.
    #[inline(always)]
    pub fn allocate(&mut self, packet: Packet, carries_telemetry: bool) -> Box<Packet> {
        let Some(mut spare) = self.0.pop() else {
            return Box::new(Packet { telemetry: carries_telemetry.then(Box::default), ..packet });
        };
        let telemetry = spare.telemetry.take().filter(|_| carries_telemetry);
        *spare = Packet { telemetry, ..packet };
        if carries_telemetry {
            spare.telemetry.get_or_insert_default().clear();
        }
        spare
    }
}

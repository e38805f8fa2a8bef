//! The memory of packets that have ended their round trip, kept for the next to be sent.
//!
//! The last one in is still in the cache, which an allocator's choice seldom is.

use crate::packet::Packet;

/// CNPs and grants travel one way, and would pile up here without a limit.
const MOST: usize = 4096;

#[derive(Debug, Default)]
#[expect(clippy::vec_box, reason = "the boxes are what is being kept")]
pub(crate) struct PacketPool(Vec<Box<Packet>>);

impl PacketPool {
    #[inline(always)]
    pub fn recycle(&mut self, packet: Box<Packet>) {
        if self.0.len() < MOST {
            self.0.push(packet);
        }
    }

    /// Puts a new data packet in a box, with blank telemetry if it is to `carry` any.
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

//! The receiving side of a live NIC: puts parcels together again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Nic;
use super::receiver::{ReceiveOutcome, Receiver};
use crate::context::Context;
use crate::ids::{NodeId, QpId};
use crate::packet::Packet;
use crate::parcel::{Cargo, Restart, Slice};
use crate::units::Time;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Unpacker {
    /// Messages of the load that were posted before this may have been delivered already.
    started_at: Time,
    partial: BTreeMap<Place, Partial>,
    next_sweep: Time,
}

/// A connection, and a place among its messages.
type Place = ((NodeId, QpId), u64);

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Partial {
    slices: BTreeMap<u64, Vec<u8>>,
    count: u64,
    heard_at: Time,
}

impl Unpacker {
    /// Unloads a data packet, and passes it on to the `receiver`.
    pub fn receive(
        &mut self,
        mut packet: Box<Packet>,
        receiver: &mut Receiver,
        cx: &mut Context<'_>,
    ) -> ReceiveOutcome {
        let qp = (packet.src, packet.qp);
        match packet.ext.as_mut().and_then(|ext| ext.cargo.take()).map(|cargo| *cargo) {
            // Delivering might be the second time, and acknowledging might be a lie. It will fail.
            Some(Cargo::Load(posted_at)) if posted_at < self.started_at => {
                return ReceiveOutcome::default();
            }
            Some(Cargo::Slice(slice)) if packet.offset >= receiver.rcv_nxt(qp) => {
                self.keep(qp, slice, cx);
            }
            _ => {}
        }
        let reception = receiver.receive(packet, cx);
        for trailer in &reception.delivered {
            let partial = self.partial.remove(&(qp, trailer.sequence));
            if let Some(whole) = partial.filter(|it| it.slices.len() as u64 == it.count) {
                let bytes = whole.slices.into_values().collect::<Vec<_>>().concat();
                cx.out.parcels.push((qp.0, bytes));
            }
        }
        reception
    }

    fn keep(&mut self, qp: (NodeId, QpId), slice: Slice, cx: &Context<'_>) {
        // The rest of a parcel never comes if its sender has died or given up.
        if cx.now >= self.next_sweep {
            let patience = cx.fabric.settings.nic.give_up_after * 2;
            self.partial.retain(|_, partial| cx.now - partial.heard_at < patience);
            self.next_sweep = cx.now + patience;
        }
        let partial = self.partial.entry((qp, slice.sequence)).or_default();
        (partial.count, partial.heard_at) = (slice.count, cx.now);
        partial.slices.insert(slice.number, slice.bytes);
    }
}

impl Nic {
    /// Takes the place of a NIC that has died. It must not have sent anything yet.
    pub fn succeed(&mut self, restart: Restart) {
        // Far from the numbers of the first NIC, and from overflowing.
        self.sender.first_id = 1 << 30 | restart.random >> 2;
        self.unpacker = Some(Box::new(Unpacker { started_at: restart.at, ..Unpacker::default() }));
    }
}

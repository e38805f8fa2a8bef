//! A NIC's part in a [hand-over](crate::hand_over).

use super::Nic;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::hand_over::QpState;
use crate::ids::{NodeId, QpId};
use crate::units::Bytes;

impl Nic {
    /// Opens a QP as another engine has left it. QPs must come in order of id, before any message is
    /// posted, and without the messages that have been delivered. [`Self::schedule_tx`] must follow.
    pub fn adopt(&mut self, qp: QpState, cx: &mut Context<'_>) {
        self.sender.adopt(qp, &mut self.tx_ports, cx);
    }

    /// Returns the offset up to which the stream of a QP of `src` has arrived.
    pub fn arrived_from(&self, src: NodeId, qp: QpId) -> Bytes {
        self.receiver.rcv_nxt((src, qp))
    }

    /// Returns the state of each open QP. `arrived` asks a QP's receiver for [`Self::arrived_from`].
    pub fn qp_states(
        &self,
        arrived: impl Fn(NodeId, QpId) -> Bytes,
        fabric: &Fabric,
    ) -> Vec<QpState> {
        self.sender.qp_states(arrived, fabric)
    }
}

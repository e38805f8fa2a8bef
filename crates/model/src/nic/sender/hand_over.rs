//! Opens the QPs of a [hand-over](crate::hand_over), and lists those that are open.

use rustc_hash::FxHashMap;

use super::Sender;
use crate::context::Context;
use crate::ecmp::QpIdentity;
use crate::fabric::Fabric;
use crate::hand_over::QpState;
use crate::ids::{MessageId, NodeId, QpId, TagId};
use crate::nic::tx_port::TxPort;
use crate::settings::QpCount;
use crate::units::Bytes;
use crate::workload::Message;

impl Sender {
    /// See [`crate::nic::Nic::adopt`].
    pub fn adopt(&mut self, state: QpState, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        let QpState { id, dst, priority, channel, .. } = state;
        let mut identity = QpIdentity::Message(MessageId(0));
        if cx.fabric.qps_between(cx.node, dst) != QpCount::PerMessage {
            let pool = self.pools.get_or_default((dst, priority, channel));
            identity = QpIdentity::Pool { turn: pool.qps.len() as u64, priority, channel };
            pool.qps.push(id);
            pool.messages += state.posted;
        } else if state.messages.is_empty() {
            return;
        }
        let index = id.index_from(self.first_id);
        assert!(index >= self.qps.len(), "QPs are handed over in order of id");
        self.qps.resize_with(index, || None);
        // The QP is opened as any other is, so that later QPs take their turns at the planes after it.
        let first = Message { id: MessageId(0), dst, bytes: Bytes::ZERO, priority, tag: TagId(0) };
        self.open(&first, channel, identity, false, cx);
        let qp = self.qps[index].as_mut().expect("the QP is open");
        qp.adopt(state, tx_ports, &mut self.counters, cx);
        if !qp.is_idle() {
            self.busy_qps += 1;
            qp.note_change(&mut self.unchecked);
            qp.leave_dead_port(tx_ports, cx);
            qp.has_rto_timer = true;
            self.rto_timers.add(cx.now + qp.first_timer_delay(cx), id);
            qp.schedule(tx_ports, &mut self.pacing_timers, cx);
        }
    }

    /// See [`crate::nic::Nic::qp_states`].
    pub fn qp_states(
        &self,
        arrived: impl Fn(NodeId, QpId) -> Bytes,
        fabric: &Fabric,
    ) -> Vec<QpState> {
        let mut channels = FxHashMap::default();
        for ((.., channel), pool) in self.pools.iter() {
            channels.extend(pool.qps.iter().map(|&id| (id, channel)));
        }
        let states = self.qps.iter().flatten().map(|qp| {
            let attrs = qp.attrs;
            let channel = channels.get(&attrs.id).copied().unwrap_or(attrs.kind.channel(0));
            qp.state(channel, arrived(attrs.dst, attrs.id), fabric)
        });
        states.collect()
    }
}

//! Turns a QP into its state in a [hand-over](crate::hand_over), and back.

use super::{QueuePair, SendCounters};
use crate::context::Context;
use crate::fabric::Fabric;
use crate::hand_over::{QpState, UnderWay};
use crate::nic::tx_port::TxPort;
use crate::units::{Bytes, Time};
use crate::workload::{CompletionStatus, ReadyMessage, Role};

impl QueuePair {
    /// Gives a new QP the path, the congestion control and the messages of `state`.
    pub fn adopt(
        &mut self,
        state: QpState,
        tx_ports: &mut [TxPort],
        counters: &mut SendCounters,
        cx: &mut Context<'_>,
    ) {
        let has_moved = (state.port, state.entropy) != (self.attrs.port, self.attrs.entropy);
        if has_moved && !self.has_several_ports() {
            self.change_path(state.port, state.entropy, cx);
        }
        // Under a scheme that uses credit, the state that matters is the receiver's. The QP asks
        // again, which takes one round trip.
        let uses_credit = self.credit_requester.is_some();
        if !uses_credit {
            self.rate_limiter.adopt(state.state, state.limits);
            self.rewound = state.acked;
        }
        self.backoff_until = state.idle_until;
        let (mut in_flight, mut latest) = (Bytes::ZERO, Time::ZERO);
        for UnderWay { mut message, posted_at, sent, arrived, .. } in state.messages {
            let whole = message.message.bytes;
            message.message.bytes = whole.saturating_sub(arrived);
            self.post(message, None, cx);
            // In the fluid model a message can get ahead of an older unit, whose slices are then posted after it.
            latest = latest.max(posted_at);
            self.send_queue.backdate_newest(whole, latest);
            in_flight += sent.saturating_sub(arrived);
        }
        if !uses_credit && state.idle_until <= cx.now {
            self.refill_queues(in_flight, tx_ports, counters, cx);
        }
    }

    /// Queues packets for the payload that was `in_flight`, whatever the scheme's limits are.
    fn refill_queues(
        &mut self,
        in_flight: Bytes,
        tx_ports: &mut [TxPort],
        counters: &mut SendCounters,
        cx: &mut Context<'_>,
    ) {
        let payload = cx.fabric.settings.packet.payload.0;
        let ports = match self.has_several_ports() {
            true => Vec::from_iter(cx.fabric.topology.ports_towards(cx.node, self.attrs.dst)),
            false => vec![self.attrs.port],
        };
        for (_, &port) in (0..(in_flight.0 + payload / 2) / payload).zip(ports.iter().cycle()) {
            let tx_port = &mut tx_ports[port.index()];
            if self.send_queue.has_unsent()
                && tx_port.link.is_usable()
                && !tx_port.link.is_blocked(self.attrs.priority)
            {
                self.attrs.port = port;
                let packet = self.send(tx_port, counters, cx);
                // Like a probe, the packet is made already and travels as data.
                tx_port.add_probe(packet);
            }
        }
    }

    /// Returns the state of this QP, which carries `channel`, and whose stream has arrived up to the
    /// offset `rcv_nxt`.
    pub fn state(&self, channel: u8, rcv_nxt: Bytes, fabric: &Fabric) -> QpState {
        let payload_share = fabric.settings.packet.payload.as_f64() / fabric.full_span().as_f64();
        let snd_nxt = self.send_queue.snd_nxt().max(rcv_nxt);
        let messages = self.send_queue.with_end_offsets().map(|(wqe, end)| {
            let payload_before = |offset| {
                wqe.message.bytes.saturating_sub(end.saturating_sub(offset).scaled(payload_share))
            };
            let message = ReadyMessage {
                message: wqe.message,
                subscribers: wqe.subscribers.clone(),
                status: CompletionStatus::Succeeded,
                channel,
                role: Role::Plain,
            };
            UnderWay {
                message,
                posted_at: wqe.posted_at,
                sent: payload_before(snd_nxt),
                arrived: payload_before(rcv_nxt),
                is_delivered: end <= rcv_nxt,
            }
        });
        let (state, limits) = self.rate_limiter.state();
        QpState {
            id: self.attrs.id,
            dst: self.attrs.dst,
            priority: self.attrs.priority,
            channel,
            port: self.attrs.port,
            entropy: self.attrs.entropy,
            state,
            limits,
            posted: self.send_queue.posted(),
            acked: self.send_queue.snd_una() + self.rewound,
            idle_until: self.backoff_until,
            messages: messages.collect(),
        }
    }
}

//! The receive path of a NIC, which passes each packet to the sender or the receiver, and queues
//! the replies.

use super::receiver::{ReceiveOutcome, turn_into_nack};
use super::{Cqe, Nic};
use crate::context::Context;
use crate::ids::PortId;
use crate::packet::{Detour, Kind, Packet, QpProbe};
use crate::units::Time;
use crate::verbs::Completion;

impl Nic {
    /// Acts on any packet that has arrived on `port` and does not have to wait in the receive buffer.
    /// [`Self::schedule_tx`] must follow.
    #[inline(never)]
    pub(super) fn handle_packet(
        &mut self,
        port: PortId,
        packet: Box<Packet>,
        cx: &mut Context<'_>,
    ) {
        let is_plain = packet.ext.is_none() && self.grant_scheduler.is_none();
        let packet = if is_plain { Some(packet) } else { self.intercept(port, packet, cx) };
        match packet {
            Some(data) if data.kind == Kind::Data => self.receive_data(port, data, cx),
            Some(reply) => self.receive_reply(port, reply, cx),
            None => {}
        }
    }

    /// Acts on a keepalive's detour and on a demand for credit. Returns the packet if its QP must still
    /// handle it.
    fn intercept(
        &mut self,
        port: PortId,
        packet: Box<Packet>,
        cx: &mut Context<'_>,
    ) -> Option<Box<Packet>> {
        if packet.is_on_detour() {
            self.send_back(port, packet);
            return None;
        }
        if let Some(grant_scheduler) = &mut self.grant_scheduler
            && !matches!(packet.probe(), Some(QpProbe::Path | QpProbe::Plane))
        {
            let response = grant_scheduler.on_demand(port, &packet, cx.now);
            self.next_slow_path_timer = self.next_slow_path_timer.min(grant_scheduler.next_due());
            if let Some(response) = response {
                self.queue_reply(cx.now, port, Box::new(response.into_packet(cx)), cx);
                return None;
            }
        }
        Some(packet)
    }

    /// Handles any packet other than data.
    #[inline(never)]
    fn receive_reply(&mut self, port: PortId, packet: Box<Packet>, cx: &mut Context<'_>) {
        match packet.kind {
            Kind::Ack => {}
            Kind::Trimmed => return self.receive_trimmed(port, packet, cx),
            _ => self.count_reply(port, &packet),
        }
        self.sender.on_reply(port, &packet, &mut self.tx_ports, cx);
        cx.out.packet_pool.recycle(packet);
    }

    /// Returns a keepalive that has followed this NIC's pause to the switch. If that pause is a storm,
    /// the port discards it.
    #[cold]
    fn send_back(&mut self, port: PortId, mut keepalive: Box<Packet>) {
        if let Some(urgent) = keepalive.ext.as_mut().and_then(|ext| ext.urgent.as_mut())
            && let Detour::Following(priority) = urgent.detour
        {
            urgent.detour = Detour::Returning(priority);
            self.tx_ports[port.index()].link.send_urgent(keepalive);
        }
    }

    /// Counts a reply that has arrived on `port`, if it is a CNP or a NAK.
    #[inline(never)]
    fn count_reply(&mut self, port: PortId, reply: &Packet) {
        let link = &mut self.tx_ports[port.index()].link;
        match reply.kind {
            Kind::Cnp if self.sender.is_open(reply.qp) => {
                link.counters(reply.priority).cnps_handled += 1;
            }
            Kind::Cnp => link.counters(reply.priority).cnps_ignored += 1,
            Kind::Nak => link.counters(reply.priority).naks_received += 1,
            _ => {}
        }
    }

    /// Handles a data packet, and reports the messages that it completes.
    #[inline(never)]
    fn receive_data(&mut self, port: PortId, mut data: Box<Packet>, cx: &mut Context<'_>) {
        let qp = (data.src, data.qp);
        if let Some(fragment) = data.ext.as_mut().and_then(|ext| ext.payload.take())
            && data.offset >= self.receiver.rcv_nxt(qp)
        {
            self.reassembler.get_or_insert_default().insert(qp, *fragment, cx);
        }
        if let Some(reassembler) = &mut self.reassembler
            && data.probe() == Some(QpProbe::Keepalive)
        {
            reassembler.note_keepalive(qp, cx.now);
        }
        let priority = data.priority;
        if data.is_marked && data.probe().is_none() {
            self.tx_ports[port.index()].link.count_marked(priority);
            if !cx.fabric.settings.switch.fast_cnp.silences_receivers() {
                self.notify_congestion(port, &data, cx);
            }
        }
        let ReceiveOutcome { response, delivered, is_out_of_order } =
            self.receiver.receive(data, cx);
        if is_out_of_order {
            self.tx_ports[port.index()].count_out_of_order(priority);
        }
        if let Some(response) = response {
            self.queue_reply(cx.now, port, response, cx);
        }
        for trailer in delivered {
            if let Some(reassembler) = &mut self.reassembler
                && let Some(payload) = reassembler.take(qp, trailer.sequence)
            {
                cx.out.completions.push(Completion::Received { src: qp.0, payload });
            }
            self.sender.completion_queue.push(Cqe::Received(trailer));
        }
    }

    /// Answers a trimmed packet with a NACK at once, and with a CNP if one is due.
    #[inline(never)]
    fn receive_trimmed(&mut self, port: PortId, trimmed: Box<Packet>, cx: &mut Context<'_>) {
        // A queue that trims may never be deep enough to mark, so a trimmed packet counts as marked.
        self.notify_congestion(port, &trimmed, cx);
        self.queue_reply(cx.now, port, turn_into_nack(trimmed, cx), cx);
    }

    /// Queues a CNP for the sender of `packet`, if the scheme uses CNPs and one is due.
    fn notify_congestion(&mut self, port: PortId, packet: &Packet, cx: &Context<'_>) {
        if let Some((at, cnp)) = self.receiver.make_cnp(port, packet, cx) {
            self.queue_reply(at, port, cnp, cx);
        }
    }

    /// Queues a reply for `port`, to be sent once the NIC's reaction time has passed after `due`.
    #[inline(always)]
    pub(super) fn queue_reply(
        &mut self,
        due: Time,
        port: PortId,
        reply: Box<Packet>,
        cx: &Context<'_>,
    ) {
        let at = due + cx.fabric.settings.nic.reaction;
        if at == cx.now {
            self.tx_ports[port.index()].add_reply(reply, cx);
        } else {
            self.delay_reply(at, port, reply);
        }
    }

    #[inline(never)]
    fn delay_reply(&mut self, at: Time, port: PortId, reply: Box<Packet>) {
        let index = self.delayed_replies.partition_point(|&(other, ..)| other <= at);
        self.delayed_replies.insert(index, (at, port, reply));
        self.next_slow_path_timer = self.next_slow_path_timer.min(at);
    }
}

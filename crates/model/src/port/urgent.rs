//! How a port sends [urgent](crate::packet::Urgent) packets, which only work requests cause, and the
//! probes that overtake data.

use super::Port;
use crate::packet::Packet;

impl Port {
    /// Whether urgent packets may be sent. Only a fault stops them, and never a pause.
    pub fn can_send_urgent(&self) -> bool {
        self.is_usable() && !self.is_frozen() && self.cold.health.awaiting_first_pfc.is_empty()
    }

    /// Returns whether `packet` goes by [`Self::send_urgent`], and not by the queue of its priority.
    ///
    /// Data may share or starve any priority, so a probe that must overtake data cannot rely on its own.
    /// But unlike an urgent packet, it waits in that queue while a fault stops the port.
    #[inline(always)]
    pub fn sends_urgently(&self, packet: &Packet) -> bool {
        !packet.is_routine
            && (packet.is_urgent() || (packet.overtakes_data() && self.can_send_urgent()))
    }

    /// Returns whether `packet`, which has arrived on this port, is a probe that ignores the port's
    /// pause. The headroom has no room for it, so a node that cannot pass it on must discard it.
    #[inline(always)]
    pub fn is_pause_ignored_by(&self, packet: &Packet) -> bool {
        !packet.is_routine && packet.overtakes_data() && self.is_pausing(packet.priority)
    }

    /// Queues an urgent packet behind the control frames, and ahead of all other packets.
    ///
    /// If a fault stops it, or stops a priority that it watches, it is discarded. It holds no buffer,
    /// so as with a control frame no drop is recorded.
    #[cold]
    pub fn send_urgent(&mut self, packet: Box<Packet>) {
        let is_stopped =
            |priority| self.cold.health.storming.contains(priority) || !self.accepts(priority);
        if self.can_send_urgent() && !packet.watched().iter().any(is_stopped) {
            self.cold.urgent_packets.push_back(packet);
            self.has_control_frames = true;
        }
    }
}

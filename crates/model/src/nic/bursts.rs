//! The NIC's short paths for the middle of a message, when receivers coalesce their ACKs. Most packets
//! are then sent as part of a burst (`qp/burst`), and are received without an answer.

use std::hint::select_unpredictable;

use super::Nic;
use super::tx_port::TxPort;
use crate::context::Context;
use crate::ids::PortId;
use crate::packet::{Kind, Packet};
use crate::units::Time;

impl Nic {
    /// Takes a `packet` that arrives `at` this time, if that changes only the counters of its port and the
    /// state of its receiver, and returns whether it has.
    ///
    /// The NIC's ports and pacing timers need not have been run until then. They read neither, and can
    /// start nothing that does unless a control frame is waiting, which may set a timer of the watchdog.
    #[inline(always)]
    pub fn try_receive_quietly(
        &mut self,
        at: Time,
        port: PortId,
        packet: &Packet,
        cx: &mut Context<'_>,
    ) -> bool {
        let link = &mut self.tx_ports[port.index()].link;
        let cx = &mut Context { now: at, out: cx.out, ..*cx };
        packet.kind == Kind::Data
            && at <= self.next_slow_path_timer.min(self.sender.next_rto_timer())
            && self.rx_buffer.is_none()
            && self.grant_scheduler.is_none()
            && link.accepts_every_arrival(at)
            && !link.has_control_frames()
            && self.receiver.try_coalesce(packet, cx)
            && link.accept_packet(packet, cx)
    }

    /// Sends packets of bursts for as long as those are all that the NIC has to do before `until`, and
    /// returns whether there were any.
    #[inline(never)]
    pub fn send_bursts(&mut self, until: Time, cx: &mut Context<'_>) -> bool {
        let until = until.min(self.next_slow_path_timer).min(self.sender.next_timer());
        let mut has_sent = false;
        while let Some(tx_port) = first_to_wake(&mut self.tx_ports)
            && tx_port.link.wake_time() < until
            && self.sender.try_continue_burst(tx_port, cx)
        {
            has_sent = true;
        }
        has_sent
    }
}

/// Returns the port whose timer is next. Of several, that is the first.
#[inline(always)]
fn first_to_wake(tx_ports: &mut [TxPort]) -> Option<&mut TxPort> {
    match tx_ports {
        [only] => Some(only),
        [a, b] => Some(select_unpredictable(b.link.wake_time() < a.link.wake_time(), b, a)),
        all => all.iter_mut().min_by_key(|tx_port| tx_port.link.wake_time()),
    }
}

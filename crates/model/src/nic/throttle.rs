//! Starts the frames of a NIC whose host gives it data more slowly than its links could carry it, because of PCIe
//! or of the fault `slow_sender`.
//!
//! All ports share the host's rate, and take turns at it. Frames still cross their links at the full rate. Those
//! that the NIC makes itself, such as ACKs and PFC frames, do not wait for the host.
//!
//! Such a NIC never takes the loop in `routine.rs`, and this file takes the place of `transmitter.rs` while the host
//! is slow.

use serde::{Deserialize, Serialize};

use super::Nic;
use super::tx_port::NextToSend;
use crate::context::Context;
use crate::fabric::{Fabric, HostRates};
use crate::ids::NodeId;
use crate::units::{Bytes, Duration, Time};

/// When a slow host has the next packet ready.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Throttle {
    rates: HostRates,
    /// No QP may send before this time.
    ready_at: Time,
    /// How long the host took for the last packet.
    last_packet: Duration,
    /// The index of the port that has the next turn.
    next_port: usize,
    /// This is `ready_at` if a QP waits for that, and otherwise never.
    timer: Time,
}

impl Throttle {
    /// Returns that of host `id`, if it is ever slow to send.
    pub fn new(fabric: &Fabric, id: NodeId) -> Option<Self> {
        Some(Self {
            rates: HostRates::of_sending(id, fabric)?,
            ready_at: Time::ZERO,
            last_packet: Duration::ZERO,
            next_port: 0,
            timer: Time::NEVER,
        })
    }

    pub fn adopt_rates(&mut self, fabric: &Fabric, id: NodeId) {
        self.rates =
            HostRates::of_sending(id, fabric).expect("a fault that is put off still counts");
    }

    pub fn timer(&self) -> Time {
        self.timer
    }

    /// Clears the timer if it is due. [`Nic::schedule_tx`] must follow.
    pub fn wake(&mut self, now: Time) {
        if self.timer <= now {
            self.timer = Time::NEVER;
        }
    }

    /// Returns whether the host is slow `now`, or has yet to give a packet that it began while it was. If not,
    /// nothing is left of its earlier packets.
    pub fn is_in_force(&mut self, now: Time) -> bool {
        let is_in_force = self.ready_at > now || self.rates.is_limited(now);
        if !is_in_force {
            self.last_packet = Duration::ZERO;
        }
        is_in_force
    }

    /// Charges the host for a packet that begins `now`. The NIC fetches one packet ahead, so the host loses no
    /// time if a packet has waited a little for its port.
    fn charge(&mut self, on_wire: Bytes, now: Time) {
        let is_slow = self.rates.is_limited(now);
        let start = if is_slow { self.ready_at.max(now - self.last_packet) } else { now };
        self.ready_at = self.rates.done_at(start, |byte_time| byte_time.times(on_wire));
        self.last_packet = self.ready_at - start;
    }
}

impl Nic {
    /// Does as [`Self::schedule_tx`] for a NIC that has a throttle.
    #[cold]
    pub(super) fn schedule_throttled(&mut self, cx: &mut Context<'_>) {
        let Some(mut throttle) = self.throttle.take() else { return };
        let count = self.tx_ports.len();
        // A QP that sprays may queue itself at any port after its turn, so this goes round until none has sent.
        let (mut port, mut ports_at_rest) = (throttle.next_port, 0);
        while ports_at_rest < count {
            if self.start_throttled_frame(port, &mut throttle, cx) {
                ports_at_rest = 0;
            } else {
                ports_at_rest += 1;
                port = (port + 1) % count;
            }
        }
        for tx_port in &mut self.tx_ports {
            if !tx_port.link.is_idle(cx.now) {
                tx_port.link.set_wake_if(tx_port.has_work());
            } else if tx_port.has_work() {
                throttle.timer = throttle.ready_at;
            }
        }
        self.throttle = Some(throttle);
        self.update_slow_path_timer();
    }

    /// Gives the turn to whatever is next at the port at this index, and returns whether anything could have it.
    fn start_throttled_frame(
        &mut self,
        port: usize,
        throttle: &mut Throttle,
        cx: &mut Context<'_>,
    ) -> bool {
        let tx_port = &mut self.tx_ports[port];
        if !tx_port.link.is_idle(cx.now) || !tx_port.has_work() {
            return false;
        }
        if tx_port.link.send_control_frame(&mut self.pfc_timers, cx) {
            return true;
        }
        let is_ready = throttle.ready_at <= cx.now;
        match if is_ready { tx_port.dequeue(cx) } else { tx_port.dequeue_without_data(cx) } {
            None => return false,
            Some(NextToSend::Reply(reply)) => tx_port.send_reply(reply, cx),
            Some(NextToSend::QueuePair(id)) => {
                let before = tx_port.link.sent_bytes();
                self.sender.send_from(id, &mut self.tx_ports, cx);
                let sent = self.tx_ports[port].link.sent_bytes() - before;
                if sent > Bytes::ZERO {
                    throttle.charge(sent, cx.now);
                    throttle.next_port = (port + 1) % self.tx_ports.len();
                }
            }
        }
        true
    }
}

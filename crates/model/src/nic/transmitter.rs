//! Starts the frames of a NIC's ports. A port sends when it is idle and has something that may go, and
//! otherwise sets a timer, its *wake*, for when it will be free.

use std::hint::cold_path;

use super::Nic;
use super::sender::Sender;
use super::tx_port::{NextToSend, TxPort};
use crate::context::Context;
use crate::port::PfcTimer;
use crate::timer_queue::TimerQueue;
use crate::units::Time;

/// The parts of a NIC that send. Its methods are inlined into code that knows the number of ports, and the
/// compiler then leaves out all that only more ports would need.
pub(super) struct Transmitter<'a> {
    pub tx_ports: &'a mut [TxPort],
    pub sender: &'a mut Sender,
    pub pfc_timers: &'a mut TimerQueue<PfcTimer>,
    pub next_slow_path_timer: &'a mut Time,
}

impl Nic {
    /// Starts a frame on each idle port that has one ready, and sets a timer on each busy port that
    /// has more to send.
    #[inline(always)]
    pub fn schedule_tx(&mut self, cx: &mut Context<'_>) {
        if let Some(port) = next_to_serve(&self.tx_ports, 0) {
            self.serve_from(port, cx);
        }
    }

    /// Starts the next frame on each port that has become free.
    #[inline(always)]
    pub fn wake_ports(&mut self, cx: &mut Context<'_>) {
        self.tx_ports.iter_mut().for_each(|tx_port| tx_port.link.wake_if_free(cx.now));
        self.schedule_tx(cx);
    }

    #[inline(never)]
    fn serve_from(&mut self, port: usize, cx: &mut Context<'_>) {
        if self.throttle.as_mut().is_some_and(|it| it.is_in_force(cx.now)) {
            return self.schedule_throttled(cx);
        }
        let Self { tx_ports, sender, pfc_timers, next_slow_path_timer, .. } = self;
        let mut transmitter = Transmitter { tx_ports, sender, pfc_timers, next_slow_path_timer };
        transmitter.serve_from(port, true, cx.now, cx);
    }
}

/// Returns the index of the first port that needs scheduling, searching in a circle `from` this one.
#[inline(always)]
pub(super) fn next_to_serve(tx_ports: &[TxPort], from: usize) -> Option<usize> {
    match tx_ports {
        [only] => only.needs_scheduling().then_some(0),
        // Which of two ports it is cannot be predicted, so that is found without a branch.
        [a, b] => {
            let (a, b) = (a.needs_scheduling(), b.needs_scheduling());
            (a | b).then_some(usize::from(b & (!a | (from == 1))))
        }
        all => (from..all.len()).chain(0..from).find(|&port| all[port].needs_scheduling()),
    }
}

impl Transmitter<'_> {
    /// Serves the port at this index. If it `may_affect_others`, because a QP that sprays may queue itself
    /// anywhere, this goes on until no port needs scheduling. Nothing else may happen to the NIC before the
    /// time `until`, so bursts are sent ahead until then.
    #[inline(always)]
    pub fn serve_from(
        &mut self,
        mut port: usize,
        may_affect_others: bool,
        until: Time,
        cx: &mut Context<'_>,
    ) {
        loop {
            self.serve(port, until, cx);
            if self.tx_ports.len() == 1 || !may_affect_others {
                return;
            }
            let Some(next) = next_to_serve(self.tx_ports, port + 1) else { return };
            port = next;
        }
    }

    /// Starts the next frame of the port at this index if that is idle, and sets its wake if it has more to send.
    #[inline(always)]
    fn serve(&mut self, port: usize, until: Time, cx: &mut Context<'_>) {
        while let tx_port = &mut self.tx_ports[port]
            && tx_port.link.is_idle(cx.now)
        {
            if tx_port.has_only_usual() {
                if tx_port.send_usual_reply(cx) {
                    return;
                }
                self.sender.send_from_usual_queue((self.tx_ports, port), until, cx);
            } else if tx_port.has_work() {
                cold_path();
                let Self { tx_ports, sender, pfc_timers, next_slow_path_timer } = self;
                Transmitter { tx_ports, sender, pfc_timers, next_slow_path_timer }
                    .start_any_frame(port, cx);
            } else {
                return;
            }
        }
        let tx_port = &mut self.tx_ports[port];
        tx_port.link.set_wake_if(tx_port.has_work());
    }

    /// Gives the turn to whatever is next at the idle port at this index, which has work.
    #[inline(never)]
    fn start_any_frame(self, port: usize, cx: &mut Context<'_>) {
        let tx_port = &mut self.tx_ports[port];
        if tx_port.link.send_control_frame(self.pfc_timers, cx) {
            *self.next_slow_path_timer =
                self.pfc_timers.next_time().min(*self.next_slow_path_timer);
            return;
        }
        match tx_port.dequeue(cx).expect("the port has work") {
            NextToSend::Reply(reply) => tx_port.send_reply(reply, cx),
            NextToSend::QueuePair(id) => self.sender.send_from(id, self.tx_ports, cx),
        }
    }
}

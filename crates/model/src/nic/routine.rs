//! The loop in which a NIC sends and receives. It takes the events that concern the NIC alone, and that make
//! up nearly all of a run: data packets and ACKs in the middle of a message, pacing timers, and ports that
//! become free. Anything else ends the loop, and `node/host_loop.rs` begins it again afterwards.
//!
//! The result is as if all events were handled in order of time, with arrivals before the timers of their
//! instant. The loop departs from that order in two ways that nothing can notice:
//!
//! - The receiver takes a data packet before the NIC's earlier transmissions, which never read its state. So
//!   a packet that needs no ACK does not interrupt the sending.
//! - A port sends bursts without waiting for the other ports, since only QPs that spray tie ports together.
//!
//! `journal/1120-a-nic-in-one-loop.md` has the measurements.

use std::hint::{cold_path, select_unpredictable};

use super::Nic;
use super::receiver::{FastPath, Receiver};
use super::transmitter::{Transmitter, next_to_serve};
use super::tx_port::TxPort;
use crate::context::Context;
use crate::ids::PortId;
use crate::inboxes::InboxEntry;
use crate::packet::{Kind, Packet};
use crate::prefetch::prefetch_soon;
use crate::units::{Duration, Time};

/// A packet, and the state of its receiver, are brought into the first-level cache this many packets before their turn.
const PACKETS_AHEAD: usize = 3;

/// The part of a host's inbox that the loop may handle, and the time until which it may run timers.
pub(crate) struct Stretch<'a, 'b> {
    /// The loop removes those that it handles.
    pub entries: &'b mut &'a mut [InboxEntry],
    pub base: Time,
    /// Only the entries below this rank are due.
    pub end_rank: u64,
    /// Only the timers before this time are due.
    pub until: Time,
}

/// Why the loop has ended.
enum Stop {
    /// The next event is beyond the stretch, or is not for this loop.
    Horizon,
    /// An ACK has completed a message.
    Completion,
    /// The port has accepted this packet, but it is not routine.
    Packet(PortId, Box<Packet>),
    /// This ACK does not simply join its port's queue.
    Reply(PortId, Box<Packet>),
}

/// What is left to do about an arrival, once the timers before it have run.
enum Task {
    /// Queue the ACK that the packet has become.
    Answer,
    /// Pass the packet, which is an ACK, to its QP.
    Acknowledge,
    /// Leave the packet to [`Nic::handle_packet`].
    Decline,
}

impl Nic {
    /// Handles the routine events at the start of a `stretch`. Returns true if it has stopped in the middle of
    /// one. The host must then take the completions, and call [`Self::schedule_tx`].
    #[inline(always)]
    pub fn run_routine(&mut self, mut stretch: Stretch<'_, '_>, cx: &mut Context<'_>) -> bool {
        // No routine event sets these timers, unless a port sends a PFC frame or a control frame.
        let rare = self.next_slow_path_timer.min(self.sender.next_rto_timer());
        if rare <= stretch.until {
            let after_rare =
                InboxEntry::first_rank_at(rare + Duration::from_picos(1), stretch.base);
            stretch.end_rank = stretch.end_rank.min(after_rare);
            stretch.until = rare;
        }
        if self.rx_buffer.is_some() || self.grant_scheduler.is_some() || self.throttle.is_some() {
            cold_path();
            // Under CBFC any packet may set a rare timer.
            if self.throttle.is_some() || cx.fabric.settings.uses_cbfc() {
                return false;
            }
            stretch.leave_entries();
        }
        if stretch.first_due().is_none() && self.next_timer() >= stretch.until {
            return false;
        }
        let stop = match self.tx_ports.len() {
            1 => self.run_ports::<1>(stretch, cx),
            2 => self.run_ports::<2>(stretch, cx),
            _ => self.run_ports::<0>(stretch, cx),
        };
        match stop {
            Stop::Horizon => return false,
            Stop::Completion => {}
            Stop::Packet(port, packet) => self.handle_packet(port, packet, cx),
            Stop::Reply(port, ack) => self.queue_reply(cx.now, port, ack, cx),
        }
        true
    }

    /// Runs the loop of a NIC that has so many `PORTS`, or any number if that is 0.
    #[inline(never)]
    fn run_ports<const PORTS: usize>(
        &mut self,
        stretch: Stretch<'_, '_>,
        cx: &mut Context<'_>,
    ) -> Stop {
        let Self { tx_ports, receiver, sender, pfc_timers, next_slow_path_timer, .. } = self;
        let tx_ports = if PORTS == 0 { &mut tx_ports[..] } else { &mut tx_ports[..PORTS] };
        if tx_ports.iter().any(|tx_port| tx_port.link.has_control_frames()) {
            return Stop::Horizon;
        }
        let tx = Transmitter { tx_ports, sender, pfc_timers, next_slow_path_timer };
        let Stretch { entries: place, base, end_rank, until } = stretch;
        let entries = &mut std::mem::take(place);
        let stop = Routine { tx, receiver }.run(Stretch { entries, base, end_rank, until }, cx);
        *place = std::mem::take(entries);
        stop
    }
}

impl Stretch<'_, '_> {
    #[inline(always)]
    fn first_due(&self) -> Option<&InboxEntry> {
        self.entries.first().filter(|it| it.rank(self.base) < self.end_rank)
    }

    /// Ends the stretch before its first entry.
    #[inline(always)]
    pub fn leave_entries(&mut self) {
        if let Some(first) = self.first_due() {
            self.until = self.until.min(first.at(self.base));
        }
        self.end_rank = 0;
    }
}

struct Routine<'a> {
    tx: Transmitter<'a>,
    receiver: &'a mut Receiver,
}

impl Routine<'_> {
    #[inline(always)]
    fn run(&mut self, mut stretch: Stretch<'_, '_>, cx: &mut Context<'_>) -> Stop {
        loop {
            let arrival = self.next_arrival(&mut stretch, cx);
            let at = arrival.as_ref().map_or(stretch.until, |&(at, ..)| at);
            self.run_timers(at, cx);
            let Some((_, id, packet, task)) = arrival else { return Stop::Horizon };
            cx.move_to(at);
            match task {
                Task::Decline => return Stop::Packet(id, packet),
                Task::Answer if !self.tx.sender.answers_plainly => return Stop::Reply(id, packet),
                Task::Answer => self.tx.tx_ports[self.index_of(id)].answer(packet.into(), cx),
                Task::Acknowledge => {
                    self.tx.sender.on_ack(id, packet, self.tx.tx_ports, cx);
                    if !self.tx.sender.completion_queue.is_empty() {
                        return Stop::Completion;
                    }
                    if let Some(port) = next_to_serve(self.tx.tx_ports, 0) {
                        self.tx.serve_from(port, self.sprays(), at, cx);
                    }
                }
            }
        }
    }

    /// Takes the data packets that need no answer, and returns the packet after them, with its time and port.
    #[inline(always)]
    fn next_arrival(
        &mut self,
        stretch: &mut Stretch<'_, '_>,
        cx: &mut Context<'_>,
    ) -> Option<(Time, PortId, Box<Packet>, Task)> {
        loop {
            let entry = stretch.first_due()?;
            let (at, id) = (entry.at(stretch.base), entry.port());
            let tx_port = &mut self.tx.tx_ports[self.index_of(id)];
            if !tx_port.link.try_accept(entry.header(), at, cx) {
                cold_path();
                stretch.until = at;
                return None;
            }
            if let Some(coming) = stretch.entries.get(PACKETS_AHEAD) {
                prefetch_soon(coming.packet());
                self.receiver.prefetch_soon((coming.header().flow().src(), coming.header().qp()));
            }
            let mut packet = stretch.entries.split_off_first_mut()?.take_packet();
            let cx = &mut Context { now: at, out: cx.out, ..*cx };
            let task = match packet.kind {
                _ if packet.ext.is_some() => Task::Decline,
                Kind::Data => match self.receiver.try_fast_path(&mut packet, tx_port, cx) {
                    FastPath::Coalesced => {
                        cx.out.packet_pool.recycle_plain(packet);
                        continue;
                    }
                    FastPath::Acknowledged => Task::Answer,
                    FastPath::Declined => Task::Decline,
                },
                Kind::Ack => Task::Acknowledge,
                _ => Task::Decline,
            };
            return Some((at, id, packet, task));
        }
    }

    /// Runs the pacing timers and the ports' wakes that are due before `until`.
    #[inline(always)]
    fn run_timers(&mut self, until: Time, cx: &mut Context<'_>) {
        loop {
            let (mut port, wake) = first_to_wake(self.tx.tx_ports);
            let paced = self.tx.sender.next_pacing_timer();
            let now = wake.min(paced);
            if now >= until {
                return;
            }
            cx.move_to(now);
            let mut may_affect_others = self.sprays();
            if paced == now {
                match self.tx.sender.run_pacing_timers(self.tx.tx_ports, cx) {
                    Some(only) => port = self.index_of(only),
                    None => may_affect_others = self.tx.tx_ports.len() > 1,
                }
            }
            if may_affect_others {
                self.tx.tx_ports.iter_mut().for_each(|tx_port| tx_port.link.wake_if_free(now));
                let Some(first) = next_to_serve(self.tx.tx_ports, 0) else { continue };
                port = first;
            } else {
                self.tx.tx_ports[port].link.wake_if_free(now);
            }
            self.tx.serve_from(port, may_affect_others, until, cx);
        }
    }

    /// Returns whether a QP may move from port to port.
    #[inline(always)]
    fn sprays(&self) -> bool {
        self.tx.tx_ports.len() > 1 && self.tx.sender.sprays_over_ports
    }

    #[inline(always)]
    fn index_of(&self, port: PortId) -> usize {
        if self.tx.tx_ports.len() == 1 { 0 } else { port.index() }
    }
}

/// Returns the index of the port whose wake is next, and the time of that. Of several, it is the first.
#[inline(always)]
fn first_to_wake(tx_ports: &[TxPort]) -> (usize, Time) {
    let wakes = tx_ports.iter().map(|tx_port| tx_port.link.wake_time()).enumerate();
    let earlier = |a: (usize, Time), b: (usize, Time)| select_unpredictable(b.1 < a.1, b, a);
    wakes.reduce(earlier).unwrap_or((0, Time::NEVER))
}

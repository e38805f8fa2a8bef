//! A device's view of the world while it handles an event: the fabric's configuration, the
//! simulated time, and the outbox that takes its output.

use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, QpId};
use crate::inboxes::Inboxes;
use crate::message::{Message, Outcome};
use crate::packet::{
    Arrival, HostEvent, MessageTrailer, OutOfBandEvent, Packet, TransferEvent, TransferStep,
};
use crate::packet_pool::PacketPool;
use crate::record::{DropCause, Event, Record};
use crate::tally::Tally;
use crate::units::{Duration, Time};
use crate::verbs::Completion;

/// Everything outside a switch or NIC that it may read or write while it handles an event.
pub(crate) struct Context<'a> {
    pub fabric: &'a Fabric,
    pub node: NodeId,
    pub now: Time,
    pub out: &'a mut Outbox,
}

/// The output of nodes. Nodes only append to these lists, and the caller empties them. One outbox
/// can serve any number of nodes.
#[derive(Debug, Default)]
pub struct Outbox {
    /// The frames and out-of-band events that nodes have sent, for the caller to deliver. Each is
    /// due at least [`Fabric::lookahead`] (a frame), [`Fabric::out_of_band_delay`] (an event) or the
    /// latency of a scale-up domain (a step of a transfer) after it was sent, which
    /// is what lets nodes run in parallel.
    pub arrivals: Vec<Arrival>,
    /// An engine may set up inboxes, which then take most packets in place of `arrivals`.
    pub inboxes: Inboxes,
    /// If an engine puts a list here, that takes the out-of-band events in place of `arrivals`.
    pub events: Option<Vec<HostEvent>>,
    /// What nodes have recorded. The records of any one node are in order of time.
    pub records: Vec<Record>,
    /// What NICs report about work requests, in order. It stays empty unless someone posts one.
    pub completions: Vec<Completion>,
    /// The packets that nodes have finished with. An engine may move them between outboxes.
    pub packet_pool: PacketPool,
    /// If present, it takes the place of most records of slices.
    pub(crate) tally: Option<Tally>,
}

impl Outbox {
    /// Returns an outbox that adds up slices, if the run is condensed. The caller must then call
    /// [`Self::record_tally`] whenever it takes the records.
    pub fn tallying(fabric: &Fabric) -> Self {
        Self { tally: Tally::of(fabric), ..Self::default() }
    }

    #[inline(never)]
    fn add_event(&mut self, event: HostEvent) {
        match &mut self.events {
            Some(events) => events.push(event),
            None => self.arrivals.push(event.into()),
        }
    }

    /// Turns what has been added up into a record. Its time is that of one of the things that it stands for.
    pub fn record_tally(&mut self) {
        self.records.extend(self.tally.as_mut().and_then(Tally::take));
    }
}

impl Context<'_> {
    /// Advances the simulated time, which must never go backwards.
    #[inline]
    pub fn move_to(&mut self, time: Time) {
        assert!(time >= self.now, "time went backwards at node {}", self.node);
        self.now = time;
    }

    /// Records that `event` happened at this node at the current time.
    ///
    /// A clear-to-send travels like any message, but it is a part of the transport of the slice that
    /// it is for. So it has no records of its own, and does not count among the messages of a run.
    /// If NICs can restart, it has records all the same, from which a successor resumes the workload.
    #[inline]
    pub fn record(&mut self, event: Event) {
        if let Event::Ended { message: Message { id, .. }, .. }
        | Event::Delivered { id, .. }
        | Event::BackedOff { id, .. } = event
            && id.is_clear_to_send()
            && !self.fabric.nics_can_restart
        {
            return;
        }
        self.out.records.push(Record { at: self.now, node: self.node, event });
    }

    /// Records that `packet` was dropped because the buffer had no room for it.
    pub fn drop_for_room(&mut self, port: PortId, packet: &Packet) {
        let is_lossless = self.is_lossless(packet.priority);
        let cause = if is_lossless { DropCause::Overflow } else { DropCause::Lossy };
        self.record_drop(port, packet, cause);
    }

    pub fn record_drop(&mut self, port: PortId, packet: &Packet, cause: DropCause) {
        let (priority, src, dst) = (packet.original_priority(), packet.src, packet.dst);
        self.record(Event::Dropped { port, priority, src, dst, cause });
    }

    /// Returns whether PFC protects `priority`. It always protects the escape class.
    pub fn is_lossless(&self, priority: Priority) -> bool {
        self.fabric.settings.priorities.lossless.contains(priority) || priority == Priority::ESCAPE
    }

    /// Sends `event` to another host. It crosses no link, and arrives after a fixed delay.
    pub fn send_out_of_band(&mut self, host: NodeId, event: OutOfBandEvent) {
        self.send_event(host, self.fabric.out_of_band_delay, || event);
    }

    /// Tells a receiver that the last ACK of a message is back, if its workload waits for that news.
    /// `acked` returns the receiver and the message.
    pub fn announce_ack(&mut self, acked: impl FnOnce() -> (NodeId, MessageTrailer)) {
        if self.fabric.receivers_learn_at_ack() {
            let (host, trailer) = acked();
            self.send_out_of_band(host, OutOfBandEvent::MessageAcked(trailer));
        }
    }

    /// Tells `host`, which is in this host's scale-up domain, of a step in the transfer of a message.
    #[inline(always)]
    pub fn send_in_domain(&mut self, host: NodeId, qp: QpId, sequence: u64, step: TransferStep) {
        let latency = self.fabric.topology.scale_up().expect("there is a domain").latency;
        let from = self.node;
        self.send_event(host, latency, || {
            OutOfBandEvent::Transfer(TransferEvent { from, qp, sequence, step })
        });
    }

    /// Tells `host` after a `delay` that a coarse unit or a clear-to-send has arrived there.
    #[inline(always)]
    pub fn announce_unit(&mut self, host: NodeId, delay: Duration, outcome: Outcome) {
        self.send_event(host, delay, || OutOfBandEvent::UnitEnded(outcome));
    }

    /// The `event` is made in its place. A copy through the stack would wait for the stores of its fields.
    #[inline(always)]
    fn send_event(
        &mut self,
        host: NodeId,
        delay: Duration,
        event: impl FnOnce() -> OutOfBandEvent,
    ) {
        let at = self.now + delay;
        match &mut self.out.events {
            Some(events) if events.len() < events.capacity() => {
                events.push(HostEvent { at, host, event: event() });
            }
            _ => self.out.add_event(HostEvent { at, host, event: event() }),
        }
    }
}

//! Delivers the out-of-band events that hosts send.
//!
//! Most are steps of transfers inside a scale-up domain, and there are several for each slice. An event goes straight
//! into the queue of its host's workload, so it costs no allocation, and does not interrupt the NIC's event loop.

use fabric_model::packet::HostEvent;
use fabric_model::units::Time;

use super::Scheduler;

/// An event and what follows from it take a host about as long as this many packets.
const PACKETS_PER_EVENT: u32 = 6;

impl Scheduler<'_> {
    /// Delivers the events of the host that has just run. No host of this partition has passed `until`.
    #[inline(never)]
    pub(super) fn dispatch_events(&mut self, until: Time) {
        let mut events = self.outbox.events.replace(Vec::new()).unwrap_or_default();
        self.deliver_events(&mut events, until);
        self.outbox.events = Some(events);
    }

    /// Delivers or exports all the `events`. No host of this partition has passed `until`.
    #[inline(always)]
    pub(super) fn deliver_events(&mut self, events: &mut Vec<HostEvent>, until: Time) {
        for event in events.drain(..) {
            assert!(event.at >= until, "an event came too late for its window");
            let number = self.outbox.inboxes.number_of(event.host);
            self.outbox.inboxes.schedule(number, event.at);
            match self.slots.get_mut(number) {
                None => self.exported_events.push(event),
                Some(slot) if slot.has_failed => slot.heap.push(event.into()),
                Some(slot) => {
                    slot.events = slot.events.saturating_add(PACKETS_PER_EVENT);
                    slot.node.receive_event(self.fabric, event);
                }
            }
        }
    }
}

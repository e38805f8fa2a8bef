//! Delivers the out-of-band events that hosts send.
//!
//! Most are steps of transfers inside a scale-up domain, whose hosts share a partition. Such an event goes straight
//! into the queue of its host's workload, so it costs no allocation, and does not interrupt the NIC's event loop.

use fabric_model::units::Time;

use super::Scheduler;

impl Scheduler<'_> {
    /// Delivers the events of the host that has just run. No host of this partition has passed `until`.
    #[inline(never)]
    pub(super) fn dispatch_events(&mut self, until: Time) {
        let mut events = self.outbox.events.replace(Vec::new()).unwrap_or_default();
        for event in events.drain(..) {
            assert!(event.at >= until, "an event came too late for its window");
            let number = self.outbox.inboxes.number_of(event.host);
            match self.slots.get_mut(number) {
                Some(slot) if !slot.has_failed => {
                    self.outbox.inboxes.schedule(number, event.at);
                    slot.events = slot.events.saturating_add(1);
                    slot.node.receive_event(self.fabric, event);
                }
                _ => self.put_in_heap(event.into()),
            }
        }
        self.outbox.events = Some(events);
    }
}

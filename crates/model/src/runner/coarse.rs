//! Coarse units, and how they become single slices again when the packet engine takes over.
//!
//! The ranks of a unit that is under way have already done their part. So its source sends the rest by
//! itself: it posts one window of slices, and each of those releases the one that is a window later.

use super::WorkloadRunner;
use super::scale_up::stops_a_gpu;
use crate::context::{Context, Outbox};
use crate::fabric::Fabric;
use crate::ids::MessageId;
use crate::units::{Bytes, Time};
use crate::workload::{CompletionStatus, Granularity, Outcome, ReadyMessage, Role, launch_of};

/// A coarse unit, divided at the last slice that has arrived whole.
pub(crate) struct Split {
    /// The slices that have arrived, of which there may be none.
    pub arrived: Outcome,
    pub arrived_bytes: Bytes,
    /// The messages to post in the unit's place.
    pub next: Vec<ReadyMessage>,
}

impl WorkloadRunner {
    /// Lets NCCL's collectives use fewer and larger messages, for an engine that has no packets.
    ///
    /// - All slices of one stripe of a send, or of a connection of an all-to-all, are one message. The
    ///   network should keep to its [`ReadyMessage::window`].
    /// - If it `joins_channels`, all that an all-to-all sends to one peer is one message, and so is a step of some rings.
    ///   The network must spread it over the QPs of its [`ReadyMessage::joined_channels`].
    /// - Several consecutive slices of a ring are one message, which must take its
    ///   [`ReadyMessage::extra_latencies`]. That needs `may_dilate_rings`, and that no fault takes any GPU out of service.
    /// - One clear-to-send may stand for several.
    /// - Inside a scale-up domain, a slice is limited only by its sender's link. Such slices are
    ///   recorded as totals.
    ///
    /// This does nothing if a fault ever takes a GPU of the host's domain out of service, or if receivers
    /// learn of messages only at their ACKs. [`crate::hand_over::HandOver::split_units`] undoes it.
    pub fn use_coarse_units(
        &mut self,
        fabric: &Fabric,
        may_dilate_rings: bool,
        joins_channels: bool,
    ) {
        let has_outages = self.scale_up.as_ref().is_some_and(|link| link.has_outages());
        if !has_outages && !fabric.receivers_learn_at_ack() {
            // All ranks of a ring must agree, and one whose domain has outages sends single slices.
            let dilates_rings =
                may_dilate_rings && !fabric.faults.iter().any(|fault| stops_a_gpu(fault, fabric));
            self.set_granularity(Granularity::Coarse {
                round_trip: fabric.base_rtt,
                dilates_rings,
                joins_channels,
            });
        }
    }

    /// Makes the channels of joined rings go on separately from `now` on.
    ///
    /// The units of dilated ones are about to be renumbered, each channel by itself, so those that are under way outside the
    /// network are separated too. Any other joined message is separated when it arrives.
    pub(crate) fn separate_channels(&mut self, now: Time, fabric: &Fabric) {
        self.workload.visit_participants(|it| it.separate_channels());
        let separate = |unit: Outcome| {
            let id = unit.id.cleared_message().unwrap_or(unit.id);
            let launch = unit.is_joined.then(|| launch_of(&fabric.loads, id)).flatten();
            let dilated = launch.filter(|it| it.ring_place(id).is_some());
            dilated.map_or(Vec::new(), |it| it.separate(unit, Time::NEVER))
        };
        for &(at, unit) in std::mem::take(&mut self.ended_units).iter() {
            let parts = separate(unit);
            if parts.is_empty() {
                self.ended_units.add((at, unit));
            }
            for part in parts {
                self.ended_units.add((at, part.outcome(part.status)));
            }
        }
        if let Some(link) = &mut self.scale_up {
            let out = &mut Outbox::default();
            link.separate_units(separate, &Context { fabric, node: self.host, now, out });
            self.update_scale_up_timer();
        }
    }

    /// Makes the collectives send single slices from now on.
    pub(crate) fn use_slices(&mut self) {
        self.set_granularity(Granularity::Slices);
    }

    fn set_granularity(&mut self, granularity: Granularity) {
        self.is_coarse = granularity.is_coarse();
        self.workload.set_granularity(granularity);
        if let Some(link) = &mut self.scale_up {
            link.keep_totals(self.is_coarse);
        }
    }

    /// Turns this host's `unit`, of which so much has `arrived`, into single messages.
    pub(crate) fn split(&mut self, unit: &ReadyMessage, arrived: Bytes, fabric: &Fabric) -> Split {
        let (id, count) = (unit.message.id, unit.slices());
        let slices = (0..count).filter_map(|it| later_slice(id, it, unit.status, fabric));
        let mut slices = slices.peekable();
        let mut split = Split {
            arrived: Outcome { slices: 0, ..Outcome::of(id, CompletionStatus::Succeeded) },
            arrived_bytes: Bytes::ZERO,
            next: Vec::new(),
        };
        let Role::Slices { window, .. } = unit.role else {
            return Split { next: slices.collect(), ..split };
        };
        while let Some(slice) = slices.next_if(|it| {
            split.arrived_bytes + it.message.bytes <= arrived && arrived > Bytes::ZERO
        }) {
            split.arrived.slices += 1;
            split.arrived_bytes += slice.message.bytes;
        }
        split.next.extend(slices.take(window.into()));
        self.windows.extend(split.next.iter().map(|it| (it.message.id, window)));
        split
    }

    /// Splits the coarse units among the messages that are due after the `earlier` ones. A relay makes
    /// them from those that it receives, even if it uses single slices itself.
    #[cold]
    pub(super) fn split_due(&mut self, earlier: usize, cx: &Context<'_>) {
        let separated = |it: ReadyMessage| match it.is_joined() {
            true => it.separated(&cx.fabric.loads),
            false => vec![it],
        };
        for ready in self.due.split_off(earlier).into_iter().flat_map(separated) {
            if ready.slices() > 1 {
                let split = self.split(&ready, Bytes::ZERO, cx.fabric);
                self.due.extend(split.next);
            } else {
                self.due.push(ready);
            }
        }
    }

    /// Makes due the slices of split units that the messages which have just ended release.
    #[cold]
    pub(super) fn continue_split_units(&mut self, fabric: &Fabric) {
        for &Outcome { id, status, .. } in &self.endings {
            if let Some(window) = self.windows.remove(&id)
                && let Some(next) = later_slice(id, window.into(), status, fabric)
            {
                self.windows.insert(next.message.id, window);
                self.due.push(next);
            }
        }
    }
}

fn later_slice(
    id: MessageId,
    distance: u32,
    status: CompletionStatus,
    fabric: &Fabric,
) -> Option<ReadyMessage> {
    launch_of(&fabric.loads, id.cleared_message().unwrap_or(id))?.later_slice(id, distance, status)
}

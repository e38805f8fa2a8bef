//! Turns dilated rings back into rings of slices, when the packet engine takes over.
//!
//! Each unit that is under way becomes one slice, so a ring keeps as many messages under way as it had, in the
//! same places. The unit's slices that had arrived count as sent, and its other slices go back to their sender.
//! Both ends of each connection then add one *shift* to the numbers of all its units.

use rustc_hash::FxHashMap;

use super::WorkloadRunner;
use crate::fabric::Fabric;
use crate::ids::MessageId;
use crate::units::Time;
use crate::workload::{Outcome, ReadyMessage, RingPlace, Role, launch_of};

/// The shifts of all open connections of dilated rings.
pub(crate) struct Shifts<'a> {
    fabric: &'a Fabric,
    /// By the first message id of the connection.
    shifts: FxHashMap<MessageId, u32>,
    /// How many slices each unit has given back, by its connection and number. Its slowest stripe decides.
    returned: FxHashMap<(MessageId, u32), u32>,
}

impl<'a> Shifts<'a> {
    /// Returns the shifts as they are before any unit has given slices back.
    pub fn new<'r>(
        runners: impl Iterator<Item = &'r mut WorkloadRunner>,
        fabric: &'a Fabric,
    ) -> Self {
        let mut shifts = FxHashMap::default();
        for runner in runners {
            runner.workload.visit_participants(|it| shifts.extend(it.surplus_slices()));
        }
        Self { fabric, shifts, returned: FxHashMap::default() }
    }

    /// Notes that so many slices of the message `id` are `missing` at its receiver.
    pub fn give_back(&mut self, id: MessageId, missing: u32) {
        if let Some(place) = self.place_of(id)
            && let Some(shift) = self.shifts.get_mut(&place.connection)
        {
            let returned = self.returned.entry((place.connection, place.unit)).or_default();
            let more = missing.saturating_sub(*returned + 1);
            *returned += more;
            *shift -= more;
        }
    }

    fn place_of(&self, id: MessageId) -> Option<RingPlace> {
        launch_of(&self.fabric.loads, id)?.ring_place(id)
    }

    /// Returns what takes the place of a `unit`, or of some clear-to-sends, of a dilated ring.
    pub fn renumber(&self, unit: Outcome) -> Option<ReadyMessage> {
        let id = unit.id.cleared_message().unwrap_or(unit.id);
        let place = self.place_of(id)?;
        // A large unit outlasts its connection only inside a domain, where it gives nothing back.
        let when_closed = (id == unit.id && unit.slices > 1).then_some(place.surplus_slices);
        let shift = self.shifts.get(&place.connection).copied().or(when_closed)?;
        let mut first =
            launch_of(&self.fabric.loads, id)?.later_slice(unit.id, shift, unit.status)?;
        if unit.id.is_clear_to_send() {
            first.role = Role::ClearToSends { count: unit.slices };
        }
        Some(first)
    }
}

impl WorkloadRunner {
    /// Gives back the slices of the units that are on their way through the scale-up domain to a relay.
    pub(crate) fn give_back(&mut self, shifts: &mut Shifts<'_>) {
        self.change_units(|unit| {
            if !unit.id.is_clear_to_send()
                && shifts.place_of(unit.id).is_some_and(|place| place.is_for_relay)
            {
                shifts.give_back(unit.id, unit.slices);
            }
            None
        });
    }

    /// Makes the host's dilated rings count in slices from `now` on.
    pub(crate) fn undilate(&mut self, now: Time, shifts: &Shifts<'_>) {
        self.change_units(|unit| shifts.renumber(unit));
        let shift = |connection| shifts.shifts.get(&connection).copied();
        self.workload.visit_participants(|it| it.undilate(now, shift));
    }

    /// Offers to `replace` each unit that is under way outside the network.
    fn change_units(&mut self, mut replace: impl FnMut(Outcome) -> Option<ReadyMessage>) {
        for &(at, unit) in std::mem::take(&mut self.ended_units).iter() {
            self.ended_units.add((at, replace(unit).map_or(unit, |new| new.outcome(unit.status))));
        }
        if let Some(link) = &mut self.scale_up {
            link.change_units(replace);
        }
    }
}

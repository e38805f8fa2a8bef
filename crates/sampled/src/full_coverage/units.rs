//! The parts of the load that are timed as a whole across the seams between spans.

use std::ops::Range;

use fabric_model::ids::MessageId;
use fabric_model::workload::{Load, LoadKind, owner_of};
use serde::{Deserialize, Serialize};

/// Each has the first of its message ids.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Unit {
    /// One collective, or one send with its receive.
    Collective(u64),
    /// One write or checkpoint, with all its ranks. They share their storage hosts, so one gains what another loses.
    Writes(u64),
    /// Any other message.
    Message(u64),
}

impl Unit {
    /// Returns the generated load that it belongs to, if any.
    pub fn load(self, loads: &[Load]) -> Option<&Load> {
        let (Self::Collective(id) | Self::Writes(id) | Self::Message(id)) = self;
        owner_of(loads, MessageId(id))
    }

    /// Returns whether it is an iteration of `[[training]]`, whose ranks record no operations.
    pub fn is_of_training(self, loads: &[Load]) -> bool {
        self.load(loads).is_some_and(|it| matches!(it.kind, LoadKind::Collective(_)))
    }
}

/// Finds the units of messages.
pub(super) struct Units<'a> {
    loads: &'a [Load],
    /// A direct-mapped cache of the ids of collectives.
    known: Vec<Range<u64>>,
}

impl<'a> Units<'a> {
    const ENTRIES: usize = 4093;
    /// Ids that differ only in this many low bits mostly belong to one collective.
    const LOW_BITS: u32 = 10;

    pub fn new(loads: &'a [Load]) -> Self {
        Self { loads, known: vec![0..0; Self::ENTRIES] }
    }

    #[inline]
    pub fn of(&mut self, id: MessageId) -> Unit {
        let entry = &mut self.known[(id.0 >> Self::LOW_BITS) as usize % Self::ENTRIES];
        if entry.contains(&id.0) {
            return Unit::Collective(entry.start);
        }
        let Some(load) = owner_of(self.loads, id) else { return Unit::Message(id.0) };
        if let Some(launch) = load.launch_of(id) {
            *entry = launch.first_id.0..launch.first_id.0.saturating_add(launch.plan.ids());
            return Unit::Collective(entry.start);
        }
        let is_write = matches!(load.kind, LoadKind::Job(_) | LoadKind::Writes(_));
        match load.operations().filter(|_| is_write) {
            Some((count, ids)) if id.0 - load.first_id.0 < count.saturating_mul(ids) => {
                Unit::Writes(id.0 - (id.0 - load.first_id.0) % ids)
            }
            _ => Unit::Message(id.0),
        }
    }
}

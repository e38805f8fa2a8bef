//! Finds a message's thread group from its channel. That is far quicker than to work it out from the message's id, and it is
//! known early enough to prefetch the group.

use serde::{Deserialize, Serialize};

use super::{Event, Progress};
use crate::ids::MessageId;
use crate::prefetch::prefetch;
use crate::units::Time;
use crate::workload::collective::nccl::Schedule;
use crate::workload::collective::nccl::transport::{Leg, Transport};
use crate::workload::collective::{Algorithm, Launch};
use crate::workload::{CompletionStatus, Outcome, ReadyMessage};

/// What a rank needs of its schedule in order to count a message.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Numbering {
    /// How many slices a connection has, or 0 if this is no ring.
    slices: u32,
    ids_per_slice: u16,
    window: u8,
    /// How many consecutive thread groups each channel has, which is 1 or 2, or else 0 if they are not in that order.
    groups_per_channel: u8,
}

impl Numbering {
    pub const NONE: Self = Self { slices: 0, ids_per_slice: 1, window: 0, groups_per_channel: 0 };

    pub fn of(schedule: &Schedule) -> Self {
        match schedule.algorithm {
            Algorithm::Ring => Self {
                slices: schedule.max_slices,
                ids_per_slice: schedule.ids_per_slice() as u16,
                window: schedule.window as u8,
                groups_per_channel: 1,
            },
            Algorithm::Tree => Self { groups_per_channel: 2, ..Self::NONE },
            _ => Self::NONE,
        }
    }

    /// Returns the slice of the message `id`, if that is on the connection of this `leg`, and whether it takes the first leg.
    #[inline(always)]
    fn slice_of(self, id: MessageId, leg: Leg) -> Option<(u32, bool)> {
        let (index, ids) = (id.0.wrapping_sub(leg.first_id.0), u64::from(self.ids_per_slice));
        let slice = index / ids;
        (slice < self.slices.into()).then_some((slice as u32, index % ids < leg.stripes.into()))
    }
}

impl Progress {
    /// Counts the `outcome` of a message on an open connection of a ring, as [`Self::on_completion`] would. The message `IS_OWN`
    /// if this rank has sent it. A timer of the rank `is_due`, or not.
    ///
    /// Returns whether [`Self::advance_ring`] must follow. Returns `None`, and does nothing, for any other outcome.
    #[inline(always)]
    pub fn count_in_ring<const IS_OWN: bool>(
        &mut self,
        outcome: Outcome,
        is_due: bool,
    ) -> Option<bool> {
        let (Outcome { id, slices, is_joined, status, channel }, shared) =
            (outcome, &mut self.shared);
        let numbering = shared.numbering;
        if numbering.slices == 0
            || slices == 0
            || status.max(shared.status) == CompletionStatus::Failed
            || is_joined != shared.joined.is_some()
        {
            return None;
        }
        let group = self.thread_groups.get_mut(usize::from(channel))?;
        if !IS_OWN && let Some(id) = id.cleared_message() {
            let outbound = group.outbound.first_mut()?;
            let (slice, true) = numbering.slice_of(id, outbound.leg)? else { return None };
            return Some(outbound.clear(slice, slices) || is_due);
        }
        // A joined unit counts as each of its stripes in turn. A slice that is due would be posted after the first of them.
        let stripes_of = |leg: Leg| match is_joined {
            true => (leg.stripes == 1 || !is_due).then_some(leg.stripes),
            false => Some(1),
        };
        let (is_unit, mut may_go_on) = (shared.dilated.is_some(), is_due);
        let slices = if is_unit { 1 } else { slices };
        if IS_OWN {
            let outbound = group.outbound.first_mut()?;
            let (slice, true) = numbering.slice_of(id, outbound.leg)? else { return None };
            for _ in 0..stripes_of(outbound.leg)? {
                shared.unacked -= u64::from(slices);
                may_go_on |= outbound.acknowledge(slice, numbering.window.into());
            }
            may_go_on |= is_unit && outbound.has_arrived();
        } else {
            let inbound = group.inbound.first_mut()?;
            let (slice, _) = numbering.slice_of(id, inbound.back)?;
            for _ in 0..stripes_of(inbound.back)? {
                may_go_on |= inbound.receive(slice, slices);
            }
        }
        Some(may_go_on)
    }

    /// Lets the thread group of a ring's `channel` do all that it can.
    #[inline(always)]
    pub fn advance_ring(
        &mut self,
        now: Time,
        channel: u8,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        let event = &mut Event { now, transport: Transport::new(&launch), ready };
        self.shared.advance(&mut self.thread_groups[usize::from(channel)], channel.into(), event);
    }

    /// Starts loading the thread groups of some `channels`, which have one bit each, and those whose timers are due before `until`.
    #[inline(always)]
    pub fn prefetch_due(&self, until: Time, mut channels: u64) {
        let shift = match self.shared.numbering.groups_per_channel {
            0 => return,
            groups => groups / 2,
        };
        for &(_, number) in self.shared.timers.iter().take_while(|it| it.0 < until) {
            channels |= 1_u64.wrapping_shl(number >> shift);
        }
        while channels != 0 {
            let first = (channels.trailing_zeros() as usize) << shift;
            channels &= channels - 1;
            self.thread_groups.get(first).inspect(|it| prefetch(*it));
            if shift > 0 {
                self.thread_groups.get(first + 1).inspect(|it| prefetch(*it));
            }
        }
    }
}

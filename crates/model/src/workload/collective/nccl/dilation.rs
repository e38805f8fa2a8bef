//! Dilated rings, in which one coarse unit stands for several consecutive slices of a connection.
//!
//! A ring repeats one step many times. If its messages and its latencies are all made some times larger, it
//! needs that many times fewer steps, and takes as long as before. Its ranks then count units where they
//! would count slices, and unit number `n` has the message ids of slice number `n`.
//!
//! `progress/dilated.rs` has the ranks' part, and `runner/dilated.rs` turns units back into slices.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::pattern::{Slicing, part};
use super::ring::Ring;
use super::transport::{Leg, Transport};
use crate::ids::{MessageId, NodeId};
use crate::settings::{QpCount, Settings};
use crate::units::{Bytes, Duration, Time};
use crate::workload::collective::{Algorithm, plan};
use crate::workload::{CompletionStatus, Launch, Message, ReadyMessage, Role};

/// A unit has at most this many slices, and a stripe of it at most about this many bytes.
const MAX_SLICES_IN_A_UNIT: u64 = 16;
const MAX_STRIPE: Bytes = Bytes(2 << 20);

/// A dilated ring still takes at least this many steps. Its channels begin in step and drift apart, which costs
/// about one step more than it should; see journal/280.
const MIN_STEPS: u32 = 30;

/// About this many hops of a ring are enough to know its mean latency.
const SAMPLED_HOPS: usize = 32;

/// How the slices of each connection of a ring are divided into units.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Dilation {
    pub units: u32,
    slices: u32,
    /// How many slices a rank sends before it has received any. Each of these is a unit by itself.
    pub lead: u32,
    /// How many times its usual latency a unit waits in addition, so that all units wait as long as all slices.
    pub extra_latencies: f32,
    /// How many slices or units fit into the buffer of a connection.
    pub window: u32,
    /// The longest time that a rank takes from having the data of a single slice to sending it.
    pub longest_delay: Duration,
}

impl Dilation {
    /// Returns the dilation of a schedule, if it is a ring over the network with many small slices.
    pub fn of(
        Ring { communicator, call, schedule }: Ring<'_>,
        settings: &Settings,
    ) -> Option<Self> {
        if schedule.algorithm != Algorithm::Ring
            || call.operation.has_root()
            || communicator.is_in_one_domain()
            || settings.nic.qps == QpCount::PerMessage
        {
            return None;
        }
        let (slices, lead) = (schedule.max_slices, schedule.slices_per_chunk as u32);
        let chunk = schedule.share(call.bytes, 0).0.div_ceil(communicator.ranks() as u64);
        let stripe = chunk.min(schedule.chunk.0) / u64::from(lead * u32::from(schedule.stripes));
        let factor = (MAX_STRIPE.0 / stripe.max(1)).clamp(1, MAX_SLICES_IN_A_UNIT) as u32;
        // Every chain of units should cross the network equally often.
        let period = lead * (communicator.ranks() / communicator.servers()) as u32;
        let fewest = (MIN_STEPS * lead).next_multiple_of(period);
        let later = (slices.checked_sub(lead)? / factor / period * period).max(fewest);
        let units = lead + later;
        (2..u32::from(u8::MAX)).contains(&((slices - lead) / later)).then(|| {
            let extra_latencies = (slices - units) as f32 / (later - lead) as f32;
            Self {
                units,
                slices,
                lead,
                extra_latencies,
                window: schedule.window,
                longest_delay: schedule.network_delay.max(schedule.scale_up_delay),
            }
        })
    }

    /// Returns the slices of a `unit`, and its [extra latencies](ReadyMessage::extra_latencies).
    pub fn unit(&self, unit: u32) -> (Range<u32>, f32) {
        // The last units have no later ones behind which to hide their latency.
        let is_passed_on = unit + self.lead < self.units;
        let extra_latencies = if is_passed_on { self.extra_latencies } else { 0.0 };
        (self.slices_before(unit)..self.slices_before(unit + 1), extra_latencies)
    }

    /// Returns how many slices come before this `unit`.
    pub fn slices_before(&self, unit: u32) -> u32 {
        let Some(later) = unit.checked_sub(self.lead) else { return unit };
        let slices = u64::from(later) * u64::from(self.slices - self.lead);
        self.lead + (slices / u64::from(self.units - self.lead)) as u32
    }
}

impl Transport<'_> {
    /// Iterates over the messages in which a `unit` of a dilated ring takes a `leg`.
    pub(super) fn dilated_stripes(
        &self,
        leg: Leg,
        slicing: &Slicing,
        unit: u32,
        since: Time,
        status: CompletionStatus,
    ) -> impl Iterator<Item = ReadyMessage> + use<> {
        let dilation = self.schedule.dilation.expect("the ring is dilated");
        let (slices, extra_latencies) = dilation.unit(unit);
        let role = Role::Dilated {
            since,
            count: slices.len() as u8,
            extra_latencies,
            is_last: unit + 1 == dilation.units,
        };
        let bytes = slicing.sum(slices, |it| self.schedule.with_flags(it));
        let whole = self.message(leg, unit, bytes);
        (0..u64::from(leg.stripes)).map(move |stripe| {
            let (id, bytes) =
                (MessageId(whole.id.0 + stripe), part(bytes, stripe, leg.stripes.into()));
            leg.data(Message { id, bytes, ..whole }, status, role)
        })
    }
}

/// The place of a message in a ring that can be dilated.
pub(crate) struct RingPlace {
    /// The first message id of its connection.
    pub connection: MessageId,
    pub unit: u32,
    /// How many more slices than units the connection has.
    pub surplus_slices: u32,
    /// Whether a relay will pass it on.
    pub is_for_relay: bool,
}

impl Launch<'_> {
    /// Returns the mean `round_trip` between the NICs of the servers that follow each other in a ring.
    pub fn mean_round_trip(&self, round_trip: impl Fn(NodeId, NodeId) -> Duration) -> Duration {
        let (communicator, uses_pxn) = (self.communicator, Transport::new(self).schedule.uses_pxn);
        let servers = communicator.servers();
        let first_rank = |server| communicator.ranks_of(server % servers)[0] as usize;
        // An odd stride does not keep meeting the ends of leaves.
        let sample = (0..servers).step_by((servers / SAMPLED_HOPS) | 1);
        let hops = sample.clone().filter_map(|it| {
            communicator.network_hop(first_rank(it), first_rank(it + 1), uses_pxn)
        });
        let sum: Duration = hops.map(|(src, dst)| round_trip(src, dst)).sum();
        sum.scaled(1.0 / sample.len() as f64)
    }

    /// Returns the place of the message `id`, if this operation is a ring that can be dilated.
    pub(crate) fn ring_place(&self, id: MessageId) -> Option<RingPlace> {
        let plan::Schedule::Nccl(schedule) = &self.plan.schedule else {
            return None;
        };
        let dilation = schedule.dilation?;
        let transport = Transport::new(self);
        let address = transport.address_of(id);
        Some(RingPlace {
            connection: address.first_id,
            unit: address.slice,
            surplus_slices: dilation.slices - dilation.units,
            is_for_relay: address.leg + 1 < transport.path(address.connection).legs(),
        })
    }
}

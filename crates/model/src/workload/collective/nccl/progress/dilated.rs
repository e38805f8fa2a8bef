//! What a rank does besides its steps in [a dilated ring](super::super::dilation).
//!
//! A dilated ring has too few steps for a late rank to hold up all others. So its ranks wait for each other
//! through rank 0 before they post the second half of their units.

use serde::{Deserialize, Serialize};

use super::{Event, Progress, Shared, ThreadGroup};
use crate::ids::MessageId;
use crate::units::{Bytes, Duration, Time};
use crate::workload::collective::nccl::connections::Inbound;
use crate::workload::collective::nccl::dilation::Dilation;
use crate::workload::collective::nccl::pattern::Steps;
use crate::workload::collective::nccl::transport::Address;
use crate::workload::{CompletionStatus, ReadyMessage, Role};

/// A signal is a clear-to-send for no slices, which takes no time. The number of its slice says what it means.
const HAS_BEGUN: u32 = 0;
const ALL_HAVE_BEGUN: u32 = 1;
/// A receiver tells its sender this, if a relay is between them. Until then a hand-over may give slices back to the sender.
const HAS_RECEIVED_ALL: u32 = 2;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Dilated {
    pub dilation: Dilation,
    /// How many more signals the rank needs in order to know that all have begun.
    pub missing_signals: u32,
    /// How long the rank takes from having the data of a large unit to sending it, across the network and inside a domain.
    pub delays: [Duration; 2],
}

impl Shared {
    /// Begins to count in units.
    pub(super) fn dilate(&mut self, dilation: Dilation, event: &mut Event<'_>) {
        let launch = event.transport.launch;
        let missing_signals = if self.rank == 0 { launch.communicator.ranks() - 1 } else { 1 };
        let delays = [false, true].map(|is_in_domain| {
            event
                .transport
                .schedule
                .delay(is_in_domain)
                .scaled(1.0 + f64::from(dilation.extra_latencies))
        });
        self.dilated = Some(Dilated { dilation, missing_signals: missing_signals as u32, delays });
        if self.rank > 0 {
            self.signal(launch.id(0, 0), HAS_BEGUN, event);
        }
    }

    #[cold]
    pub(super) fn confirm(&self, inbound: &Inbound, event: &mut Event<'_>) {
        self.signal(inbound.back.first_id, HAS_RECEIVED_ALL, event);
    }

    /// Sends a signal to the sender of the `connection` that has this first message id.
    fn signal(&self, connection: MessageId, meaning: u32, event: &mut Event<'_>) {
        let (launch, schedule) = (event.transport.launch, event.transport.schedule);
        let (rank, first) = launch.locate(connection);
        let index = first + u64::from(meaning) * schedule.ids_per_slice();
        let mut message =
            launch.message(rank, index, launch.communicator.hosts()[rank], Bytes::ZERO);
        message.id = message.id.clear_to_send();
        let role = Role::ClearToSends { count: 0 };
        event.ready.push(ReadyMessage { role, ..ReadyMessage::new(message, self.status) });
    }
}

impl Progress {
    #[inline(never)]
    pub(super) fn on_signal(
        &mut self,
        address: Address,
        status: CompletionStatus,
        event: &mut Event<'_>,
    ) {
        let shared = &mut self.shared;
        let Some(dilated) = &mut shared.dilated else { return };
        shared.status = shared.status.max(status);
        if address.slice == HAS_RECEIVED_ALL {
            let number = address.connection.number;
            let group = &mut self.thread_groups[number as usize];
            group.outbound[0].is_unconfirmed = false;
            return shared.advance(group, number, event);
        }
        dilated.missing_signals -= 1;
        if dilated.missing_signals > 0 {
            return;
        }
        if shared.rank == 0 {
            let launch = event.transport.launch;
            for rank in 1..launch.communicator.ranks() {
                shared.signal(launch.id(rank, 0), ALL_HAVE_BEGUN, event);
            }
        }
        for (number, group) in (0..).zip(&mut self.thread_groups) {
            shared.advance(group, number, event);
        }
    }

    /// Iterates over the open outbound connections of a dilated ring, each by its first message id. With each
    /// comes how many more slices than units it has posted.
    pub fn surplus_slices(&self) -> impl Iterator<Item = (MessageId, u32)> {
        self.shared.dilated.into_iter().flat_map(|Dilated { dilation, .. }| {
            let open = self.thread_groups.iter().flat_map(|group| &group.outbound);
            open.map(move |it| (it.leg.first_id, dilation.slices_before(it.posted) - it.posted))
        })
    }

    /// Makes a dilated ring count in slices from `now` on. Unit number `n` of an open connection becomes slice
    /// number `n` plus its `shift`.
    pub fn undilate(&mut self, now: Time, shift: impl Fn(MessageId) -> Option<u32>) {
        let Some(Dilated { dilation, .. }) = self.shared.dilated.take() else { return };
        let slices = dilation.slices_before(dilation.units);
        for (number, group) in (0..).zip(&mut self.thread_groups) {
            let ThreadGroup { inbound, outbound, steps, .. } = group;
            let ([inbound], [outbound]) = (&mut inbound[..], &mut outbound[..]) else { continue };
            // A sender whose connection is not open has either finished or not begun.
            let when_closed = if inbound.consumed > 0 { slices - dilation.units } else { 0 };
            if outbound.leg.is_in_domain {
                outbound.clear(0, dilation.window);
            }
            inbound.renumber(slices, shift(inbound.back.first_id).unwrap_or(when_closed));
            outbound.renumber(slices, shift(outbound.leg.first_id).expect("it is open"));
            *steps = Steps::uneven(slices - inbound.consumed, slices - outbound.produced);
            self.shared.timers.add((now, number));
            self.shared.timers.add((now + dilation.longest_delay, number));
        }
    }
}

//! A rank of a ring that sends [joined units](super::super::joined). Of the channels that take one way, only the first has a thread
//! group, which stands for all.

use serde::{Deserialize, Serialize};

use super::{Event, Progress, Shared};
use crate::ids::MessageId;
use crate::units::{Bytes, Time};
use crate::workload::ReadyMessage;
use crate::workload::collective::nccl::pattern::part;
use crate::workload::collective::nccl::transport::{Leg, Transport};
use crate::workload::collective::{Completion, CompletionKind, Launch};

/// What the thread groups of the other channels can be made from.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct JoinedRing {
    channels: u8,
    ids_per_channel: u64,
    bytes: Bytes,
}

impl Shared {
    /// Makes one thread group stand for each way, if the operation is a ring that allows that.
    pub(super) fn join_if_possible(&mut self, event: &Event<'_>) {
        let Transport { launch, schedule } = event.transport;
        if schedule.is_joined_ring(self.granularity) {
            let (ids_per_channel, bytes) = (launch.ids_per_channel(), launch.plan.call().bytes);
            self.joined = Some(JoinedRing { channels: schedule.channels, ids_per_channel, bytes });
            self.running = schedule.joined_channels().1.into();
        }
    }
}

impl Progress {
    /// Handles a joined `completion` as that of all stripes on its first channel.
    pub(super) fn on_completion_of_joined_ring(
        &mut self,
        now: Time,
        completion: Completion,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        let transport = Transport::new(&launch);
        let address = transport.address_of(completion.id);
        let group = &self.thread_groups[address.connection.number as usize];
        let is_own = |leg: &Leg| leg.first_id == address.first_id;
        let own = match completion.kind {
            CompletionKind::Received => group.inbound.iter().map(|it| it.back).find(is_own),
            _ => group.outbound.iter().map(|it| it.leg).find(is_own).filter(|_| address.leg == 0),
        };
        if own.is_none() && transport.forward_at(address, completion, ready) {
            return;
        }
        let leg = || own.unwrap_or_else(|| transport.path(address.connection).forwards(0));
        let (stripes, slices) = match completion.kind {
            CompletionKind::Cleared => (1, completion.slices),
            _ => (leg().stripes, 1),
        };
        for stripe in 0..stripes.into() {
            let id = MessageId(completion.id.0 + stripe);
            let part = Completion { id, slices, is_joined: false, ..completion };
            self.on_completion(now, part, launch, ready);
        }
    }

    /// Gives each channel of a joined ring a thread group, which has come as far as the one that stood for it.
    pub fn separate_channels(&mut self) {
        let shared = &mut self.shared;
        let Some(JoinedRing { channels, ids_per_channel, bytes }) = shared.joined.take() else {
            return;
        };
        let (ways, timers) =
            (self.thread_groups.len() as u8, Vec::from_iter(shared.timers.iter().copied()));
        for channel in ways..channels {
            let (way, further) = (channel % ways, channel - channel % ways);
            let mut group = self.thread_groups[usize::from(way)].clone();
            for inbound in &mut group.inbound {
                inbound.back = inbound.back.on_channel(further, ids_per_channel);
            }
            for outbound in &mut group.outbound {
                outbound.leg = outbound.leg.on_channel(further, ids_per_channel);
                outbound.slicing.whole = part(bytes, channel.into(), channels.into());
            }
            self.thread_groups.push(group);
            for &(at, _) in timers.iter().filter(|it| it.1 == u32::from(way)) {
                shared.timers.add((at, channel.into()));
            }
        }
        shared.running *= u32::from(channels / ways);
        shared.unacked *= u64::from(channels / ways);
    }
}

//! A rank of a ring that sends [joined units](super::super::joined). Only its thread group of channel 0 runs, and stands for all.

use serde::{Deserialize, Serialize};

use super::{Event, Progress, Shared};
use crate::ids::MessageId;
use crate::units::{Bytes, Time};
use crate::workload::ReadyMessage;
use crate::workload::collective::nccl::pattern::part;
use crate::workload::collective::nccl::transport::Transport;
use crate::workload::collective::{Completion, CompletionKind, Launch};

/// What the thread groups of the other channels can be made from.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct JoinedRing {
    channels: u8,
    ids_per_channel: u64,
    bytes: Bytes,
}

impl Shared {
    /// Makes one thread group stand for all, if the operation is a ring that allows that.
    pub(super) fn join_if_possible(&mut self, event: &Event<'_>) {
        let Transport { launch, schedule } = event.transport;
        if schedule.is_joined_ring(self.granularity) {
            let (ids_per_channel, bytes) = (launch.ids_per_channel(), launch.plan.call().bytes);
            self.joined = Some(JoinedRing { channels: schedule.channels, ids_per_channel, bytes });
            self.running = 1;
        }
    }
}

impl Progress {
    /// Handles a joined `completion` as that of all stripes on channel 0.
    pub(super) fn on_completion_of_joined_ring(
        &mut self,
        now: Time,
        completion: Completion,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        let (stripes, slices) = match completion.kind {
            CompletionKind::Cleared => (1, completion.slices),
            _ => (Transport::new(launch).schedule.stripes, 1),
        };
        for stripe in 0..stripes.into() {
            let id = MessageId(completion.id.0 + stripe);
            let part = Completion { id, slices, is_joined: false, ..completion };
            self.on_completion(now, part, launch, ready);
        }
    }

    /// Gives each channel of a joined ring a thread group, which has come as far as that of channel 0.
    pub fn separate_channels(&mut self) {
        let shared = &mut self.shared;
        let Some(JoinedRing { channels, ids_per_channel, bytes }) = shared.joined.take() else {
            return;
        };
        let timers = Vec::from_iter(shared.timers.iter().map(|it| it.0));
        for channel in 1..channels {
            let mut group = self.thread_groups[0].clone();
            for inbound in &mut group.inbound {
                inbound.back = inbound.back.on_channel(channel, ids_per_channel);
            }
            for outbound in &mut group.outbound {
                outbound.leg = outbound.leg.on_channel(channel, ids_per_channel);
                outbound.slicing.whole = part(bytes, channel.into(), channels.into());
            }
            self.thread_groups.push(group);
            timers.iter().for_each(|&at| shared.timers.add((at, channel.into())));
        }
        shared.running *= u32::from(channels);
        shared.unacked *= u64::from(channels);
    }
}

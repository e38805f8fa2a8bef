//! The state that one engine hands to another in the middle of a run.
//!
//! A [`HandOver`] holds only what outlasts a round trip: each host's workload, the messages under way,
//! and each QP's path and congestion control. It has no packets and nothing of any switch.
//!
//! - **Queues** are filled again by their senders. A NIC that takes over sends at once, unpaced, the bytes
//!   that had been sent and had not arrived. They wait where they waited before, under the usual
//!   thresholds, so a hand-over can neither overflow a lossless buffer nor break an invariant.
//! - **Faults** follow from the scenario. The engine runs the empty fabric up to the hand-over, which
//!   takes links down and lets routes converge.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, QpId};
use crate::packet::OutOfBandEvent;
use crate::runner::{Shifts, WorkloadRunner};
use crate::schemes::{AnyState, SendLimits};
use crate::units::{Bytes, Time};
use crate::workload::{CompletionStatus, Message, Outcome, ReadyMessage};

/// The state of all hosts at one instant.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HandOver {
    /// The instant. Everything before it has happened.
    pub now: Time,
    /// The hosts, in order of id. One that is left out has no workload.
    pub hosts: Vec<HostState>,
}

/// The state of one host.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HostState {
    /// Its workload, with the out-of-band events that are on their way to it.
    pub runner: WorkloadRunner,
    /// The open QPs on which it sends, in order of id.
    pub qps: Vec<QpState>,
    /// Its clear-to-sends that are under way without a QP.
    pub clear_to_sends: Vec<UnderWay>,
}

/// The sending end of one QP.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct QpState {
    /// Its id on its host.
    pub id: QpId,
    /// The host that it sends to.
    pub dst: NodeId,
    /// The priority of its data.
    pub priority: Priority,
    /// The [channel](ReadyMessage::channel) of its messages.
    pub channel: u8,
    /// The host's port that it sends on.
    pub port: PortId,
    /// The UDP source port, which switches hash.
    pub entropy: u16,
    /// The state of its scheme.
    pub state: AnyState,
    /// The limits that the scheme last gave.
    pub limits: SendLimits,
    /// How many messages have ever been posted to it. The QPs of a pool take turns by the sum of these.
    pub posted: u64,
    /// The offset that the scheme was last told had been acknowledged.
    pub acked: Bytes,
    /// It sends nothing before this time, as when it waits for a timeout.
    pub idle_until: Time,
    /// Its messages that have not ended, oldest first.
    pub messages: Vec<UnderWay>,
}

/// A message that has been posted and has not ended.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct UnderWay {
    /// The whole message.
    pub message: ReadyMessage,
    /// When it was posted.
    pub posted_at: Time,
    /// How much of its payload has left the sender.
    pub sent: Bytes,
    /// How much of its payload has reached the receiver.
    pub arrived: Bytes,
    /// Whether the receiver has delivered it, so that only its last ACK is missing.
    pub is_delivered: bool,
}

impl HandOver {
    /// Undoes [`WorkloadRunner::use_coarse_units`], as the packet engine needs. Of each unit that is under
    /// way, the slices that have arrived whole are done, and one window of the others takes its place.
    pub fn split_units(&mut self, fabric: &Fabric) {
        self.separate_channels(fabric);
        self.undilate(fabric);
        let mut arrived = Vec::new();
        for HostState { runner, qps, clear_to_sends } in &mut self.hosts {
            runner.use_slices();
            for messages in qps.iter_mut().map(|qp| &mut qp.messages).chain([clear_to_sends]) {
                for under_way in std::mem::take(messages) {
                    if under_way.message.slices() == 1 {
                        messages.push(under_way);
                    } else {
                        arrived.extend(under_way.split(runner, fabric, messages));
                    }
                }
            }
        }
        for (host, outcome) in arrived {
            if let Ok(index) = self.hosts.binary_search_by_key(&host, |it| it.runner.host()) {
                let event = OutOfBandEvent::UnitEnded(outcome);
                self.hosts[index].runner.add_event(self.now, event);
            }
        }
    }

    /// Turns each [joined](ReadyMessage::is_joined) message into those of its channels.
    fn separate_channels(&mut self, fabric: &Fabric) {
        for HostState { runner, qps, clear_to_sends } in &mut self.hosts {
            runner.separate_channels(self.now, fabric);
            for messages in qps.iter_mut().map(|qp| &mut qp.messages).chain([clear_to_sends]) {
                *messages = messages.drain(..).flat_map(|it| it.separated(fabric)).collect();
            }
        }
    }

    /// Turns each unit of a dilated ring into one slice; see `runner/dilated.rs`.
    fn undilate(&mut self, fabric: &Fabric) {
        let mut shifts = Shifts::new(self.hosts.iter_mut().map(|host| &mut host.runner), fabric);
        for HostState { runner, qps, clear_to_sends } in &mut self.hosts {
            runner.give_back(&mut shifts);
            for unit in qps.iter().flat_map(|qp| &qp.messages).chain(&*clear_to_sends) {
                if unit.message.extra_latencies().is_some() {
                    let Message { id, bytes, .. } = unit.message.message;
                    let missing = (bytes - unit.arrived).0 * u64::from(unit.message.slices());
                    shifts.give_back(id, missing.div_ceil(bytes.0.max(1)) as u32);
                }
            }
        }
        for HostState { runner, qps, clear_to_sends } in &mut self.hosts {
            runner.undilate(self.now, &shifts);
            for unit in qps.iter_mut().flat_map(|qp| &mut qp.messages).chain(clear_to_sends) {
                let outcome = unit.message.outcome(CompletionStatus::Succeeded);
                let Some(slice) = shifts.renumber(outcome) else { continue };
                if unit.message.extra_latencies().is_some() {
                    let (bytes, in_flight) =
                        (slice.message.bytes, unit.sent.saturating_sub(unit.arrived));
                    let missing = (unit.message.message.bytes - unit.arrived).0;
                    unit.arrived = Bytes(missing.next_multiple_of(bytes.0.max(1)) - missing);
                    if missing == 0 {
                        unit.arrived = bytes;
                    }
                    unit.sent = bytes.min(unit.arrived + in_flight);
                }
                unit.message = slice;
            }
        }
    }
}

impl UnderWay {
    /// Returns the messages of the channels that a [joined](ReadyMessage::is_joined) one stands for, all of which have come
    /// equally far. Any other message stands for itself.
    fn separated(self, fabric: &Fabric) -> SmallVec<[Self; 1]> {
        if !self.message.is_joined() {
            return smallvec![self];
        }
        let whole = self.message.message.bytes.as_f64().max(1.0);
        let of_channel = |message: ReadyMessage| {
            let part = |bytes: Bytes| message.message.bytes.scaled(bytes.as_f64() / whole);
            Self { sent: part(self.sent), arrived: part(self.arrived), message, ..self }
        };
        self.message.separated(&fabric.loads).into_iter().map(of_channel).collect()
    }

    /// Appends to `messages` what takes the place of this unit, which `runner` has sent. Returns its
    /// receiver, with the slices that have arrived there and of which it has yet to be told.
    fn split(
        self,
        runner: &mut WorkloadRunner,
        fabric: &Fabric,
        messages: &mut Vec<Self>,
    ) -> Option<(NodeId, Outcome)> {
        if self.is_delivered {
            runner.note_outcome(self.message.outcome(CompletionStatus::Succeeded));
            return None;
        }
        let split = runner.split(&self.message, self.arrived, fabric);
        let mut before = split.arrived_bytes;
        for message in split.next {
            let bytes = message.message.bytes;
            let [sent, arrived] =
                [self.sent, self.arrived].map(|it| it.saturating_sub(before).min(bytes));
            messages.push(Self {
                message,
                posted_at: self.posted_at,
                sent,
                arrived,
                is_delivered: false,
            });
            before += bytes;
        }
        (split.arrived.slices > 0).then(|| {
            runner.note_outcome(split.arrived);
            (self.message.message.dst, split.arrived)
        })
    }
}

//! How far one rank has come in one operation of the textbook schedule.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::pattern::Channels;
use crate::workload::collective::plan::Schedule;
use crate::workload::collective::{Completion, CompletionKind, Launch};
use crate::workload::{CompletionStatus, Message, ReadyMessage};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::workload::collective) struct Progress {
    rank: usize,
    /// For each transfer that has had some of its prerequisites, how many are missing.
    missing_receipts: BTreeMap<u32, u32>,
    /// For each transfer, whether it has been handed to the NIC. It is empty until the rank begins.
    made: Vec<bool>,
    /// What ends the operation: its receipts or, if the rank only sends, the ACKs of its transfers.
    awaited_kind: CompletionKind,
    /// How many completions of that kind are still to come.
    awaited: u32,
    /// `Failed` once any of them has failed. Everything that this rank has yet to send then fails too.
    status: CompletionStatus,
}

impl Progress {
    pub fn new(rank: usize) -> Self {
        Self {
            rank,
            missing_receipts: BTreeMap::new(),
            made: Vec::new(),
            awaited_kind: CompletionKind::Received,
            awaited: 0,
            status: CompletionStatus::Succeeded,
        }
    }

    pub fn begin(
        &mut self,
        status: CompletionStatus,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        let pattern = pattern_of(launch);
        let sends = pattern.sends(self.rank);
        self.status = status;
        self.made = vec![false; sends as usize];
        (self.awaited_kind, self.awaited) = match pattern.receives(self.rank) {
            0 => (CompletionKind::Acked, sends),
            receives => (CompletionKind::Received, receives),
        };
        for index in 0..sends {
            if pattern.prerequisite_count(self.rank, index) == 0 {
                self.make(index, &pattern, launch, ready);
            }
        }
    }

    #[inline(never)]
    pub fn on_completion(
        &mut self,
        completion: Completion,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        if completion.kind != self.awaited_kind {
            return;
        }
        self.awaited -= 1;
        self.status = self.status.max(completion.status);
        if completion.kind != CompletionKind::Received {
            return;
        }
        let (sender, index) = launch.locate(completion.id);
        let pattern = pattern_of(launch);
        for next in pattern.dependents(sender, index as u32) {
            let missing = self.missing_receipts.remove(&next);
            match missing.unwrap_or_else(|| pattern.prerequisite_count(self.rank, next)) {
                1 => self.make(next, &pattern, launch, ready),
                missing => _ = self.missing_receipts.insert(next, missing - 1),
            }
        }
    }

    pub fn outcome(&self) -> Option<CompletionStatus> {
        (self.awaited == 0).then_some(self.status)
    }

    pub fn remaining(&self, launch: Launch<'_>) -> Vec<Message> {
        let pattern = pattern_of(launch);
        let is_unmade = |&index: &u32| self.made.get(index as usize) != Some(&true);
        let unmade = (0..pattern.sends(self.rank)).filter(is_unmade);
        unmade.map(|index| self.message(index, &pattern, launch)).collect()
    }

    fn make(
        &mut self,
        index: u32,
        pattern: &Channels,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        self.made[index as usize] = true;
        ready.push(ReadyMessage {
            channel: pattern.channel(index) as u8,
            ..ReadyMessage::new(self.message(index, pattern, launch), self.status)
        });
    }

    fn message(&self, index: u32, pattern: &Channels, launch: Launch<'_>) -> Message {
        let transfer = pattern.transfer(self.rank, index);
        let dst = launch.communicator.hosts()[transfer.to];
        launch.message(self.rank, index.into(), dst, transfer.data.bytes)
    }
}

fn pattern_of(launch: Launch<'_>) -> Channels {
    let Schedule::Ideal(schedule) = &launch.plan.schedule else {
        unreachable!("a participant is made for the schedule of its plan")
    };
    schedule.pattern(launch.plan.call(), launch.communicator.ranks())
}

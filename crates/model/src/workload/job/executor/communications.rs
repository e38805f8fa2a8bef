//! The operations of a rank that are sending or receiving, and how a message finds its own.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Task;
use crate::ids::TagId;
use crate::units::Time;
use crate::workload::collective::Participant;
use crate::workload::storage::Writer;

/// An operation that has begun to communicate and has not ended.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Communication {
    pub task: Task,
    /// The ids of its messages.
    pub ids: Range<u64>,
    /// The time of the last timer that was set for it.
    pub timer: Time,
    pub state: State,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) enum State {
    /// A collective, a send or a receive, with the index of its plan in the job.
    Participant {
        participant: Participant,
        plan: u32,
        tag: TagId,
    },
    Writer(Writer),
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Communications {
    all: Vec<Communication>,
    /// The index in `all` of each, by its first message id.
    indexes: BTreeMap<u64, usize>,
    /// The index of the one that was found last. Most messages belong to the same one.
    recent: usize,
}

impl Communications {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Iterates in the order of message ids.
    pub fn iter(&self) -> impl Iterator<Item = &Communication> {
        self.indexes.values().map(|&index| &self.all[index])
    }

    /// Iterates in no particular order.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Communication> {
        self.all.iter_mut()
    }

    pub fn insert(&mut self, communication: Communication) {
        self.recent = self.all.len();
        self.indexes.insert(communication.ids.start, self.recent);
        self.all.push(communication);
    }

    /// Returns the one that the message `id` belongs to.
    #[inline]
    pub fn find(&mut self, id: u64) -> Option<&mut Communication> {
        if !self.all.get(self.recent).is_some_and(|it| it.ids.contains(&id)) {
            self.recent = self.search(id)?;
        }
        self.all.get_mut(self.recent)
    }

    fn search(&self, id: u64) -> Option<usize> {
        let (_, &index) = self.indexes.range(..=id).next_back()?;
        (id < self.all[index].ids.end).then_some(index)
    }

    pub fn remove(&mut self, first_id: u64) {
        let index = self.indexes.remove(&first_id).expect("it is under way");
        self.all.swap_remove(index);
        if let Some(moved) = self.all.get(index) {
            self.indexes.insert(moved.ids.start, index);
        }
    }
}

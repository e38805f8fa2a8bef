//! The messages that a rank has not sent when a run ends early.

use std::collections::BTreeMap;

use super::Executor;
use crate::message::Waiting;
use crate::workload::collective::Participant;
use crate::workload::job::{Job, Op, OpKind};
use crate::workload::participants::Participants;
use crate::workload::{Load, Unsent};

impl Executor {
    /// Adds the messages that have not been handed to the NIC. Those of operations that have not begun are
    /// only counted.
    pub fn add_remaining(
        &self,
        loads: &[Load],
        job: &Job,
        participants: &Participants,
        unsent: &mut Unsent<'_>,
    ) {
        for (&first_id, communication) in &self.communications {
            unsent.begin_part();
            if let Some(writer) = &communication.writer {
                unsent.add_of_writer(writer, &job.storage, Waiting::ForEarlierStep);
            } else if let Some((launch, participant)) = participants.under_way(first_id, loads) {
                unsent.add_of_launch(participant, launch);
            }
        }
        self.count_later_operations(&loads[self.owner.load as usize], job, unsent);
    }

    fn count_later_operations(&self, load: &Load, job: &Job, unsent: &mut Unsent<'_>) {
        if self.iteration == job.iterations {
            return;
        }
        let (host, mut by_plan) = (load.hosts[self.rank as usize], BTreeMap::new());
        for (index, times) in self.later_operations(job) {
            let Some(exchange) = job.exchange_of(load, self.iteration, self.rank, index) else {
                continue;
            };
            let messages = match (exchange.write, exchange.plan.zip(job.launch(load, &exchange))) {
                (Some((_, bytes)), _) => {
                    let legs = 1 + u64::from(job.storage.sender_for(host) != host);
                    job.storage.messages(bytes) * legs
                }
                (None, Some((plan, launch))) => *by_plan.entry(plan).or_insert_with(|| {
                    Participant::count_messages(self.position_in(launch, load), launch)
                }),
                (None, None) => 0,
            };
            unsent.count(job.tag(load, exchange.traffic), messages.saturating_mul(times));
        }
    }

    /// Lists the operations that communicate, each with how often it has yet to begin. A program repeats a few calls
    /// thousands of times, so one operation stands for those that are like it.
    fn later_operations(&self, job: &Job) -> Vec<(u32, u64)> {
        const MAX_COMPARED: usize = 16;
        let (ops, mut later) = (&job.programs.of(self.rank).ops, Vec::<(u32, u64)>::new());
        for &index in job.graph(self.rank).series.values().flatten() {
            let op = &ops[index as usize];
            let has_begun = self.was_ready(index) && !self.queued_collectives.contains_key(&index);
            let begun = self.iteration + u32::from(has_begun);
            let times = u64::from(match op.kind {
                OpKind::Write { every, .. } => job.iterations / every - begun / every,
                _ => job.iterations - begun,
            });
            let is_alike = |other: &Op| (other.kind, other.traffic) == (op.kind, op.traffic);
            let mut recent = later.iter_mut().rev().take(MAX_COMPARED);
            match recent.find(|it| is_alike(&ops[it.0 as usize])) {
                Some((_, sum)) => *sum += times,
                None => later.push((index, times)),
            }
        }
        later
    }
}

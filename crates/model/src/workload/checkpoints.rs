//! Joins a rank of a training job with the writer of its checkpoints, which is a member of another
//! load on the same host.

use super::{
    Checkpoints, CompletionStatus, Generator, Load, LoadKind, LoadMember, ReadyMessage, Workload,
    WriteStarts, Writes,
};
use crate::ids::MessageId;
use crate::units::Time;

impl Workload {
    /// Appends to `ready` the checkpoint of any rank that has just finished an iteration after which
    /// one is due. This must be called before the rank can begin its next iteration.
    pub(super) fn start_due_checkpoints(&mut self, loads: &[Load], ready: &mut Vec<ReadyMessage>) {
        for index in 1..self.memberships.len() {
            let load = &loads[self.memberships[index].load];
            let Some((plan, checkpoints)) = checkpoints_of(load) else { continue };
            let pair = [rank_index(&self.memberships, checkpoints), index];
            let Ok([of_job, own]) = self.memberships.get_disjoint_mut(pair) else { continue };
            if let (Generator::Rank(rank), Generator::StorageClient(client)) =
                (&mut of_job.generator, &mut own.generator)
                && u64::from(rank.iterations_ended() / checkpoints.every)
                    > client.checkpoints_begun()
            {
                client.begin(rank.status(), load, plan, ready);
                if checkpoints.is_blocking {
                    rank.block();
                    of_job.timer = Time::NEVER;
                }
            }
        }
    }

    /// Passes the last ACK or the failure of the message `id` to this host's writes. If that ends a
    /// blocking checkpoint, the rank goes on.
    pub(super) fn continue_writes(
        &mut self,
        now: Time,
        id: MessageId,
        status: CompletionStatus,
        loads: &[Load],
        ready: &mut Vec<ReadyMessage>,
    ) {
        for index in 0..self.memberships.len() {
            let member = &mut self.memberships[index];
            let (Generator::StorageClient(client), LoadKind::Writes(plan)) =
                (&mut member.generator, &loads[member.load].kind)
            else {
                continue;
            };
            let Some(outcome) = client.on_message_acked(id, status, plan, ready) else { continue };
            let WriteStarts::Checkpoints(checkpoints @ Checkpoints { is_blocking: true, .. }) =
                &plan.starts
            else {
                continue;
            };
            let number = rank_index(&self.memberships, checkpoints);
            if let (Generator::Rank(rank), LoadKind::Collective(job)) =
                (&mut self.memberships[number].generator, &loads[checkpoints.job as usize].kind)
            {
                rank.unblock(now, outcome, job);
                self.memberships[number].timer = rank.next_timer();
                self.find_next_timer();
            }
        }
    }
}

fn checkpoints_of(load: &Load) -> Option<(&Writes, &Checkpoints)> {
    match &load.kind {
        LoadKind::Writes(plan @ Writes { starts: WriteStarts::Checkpoints(checkpoints), .. }) => {
            Some((plan, checkpoints))
        }
        _ => None,
    }
}

/// Returns which of a host's `memberships` is the rank that writes these `checkpoints`.
fn rank_index(memberships: &[LoadMember], checkpoints: &Checkpoints) -> usize {
    let index = memberships.iter().position(|member| member.load == checkpoints.job as usize);
    index.expect("the hosts of checkpoints are those of their job")
}

//! Takes the steps of one call. Each phase of a step is a task for every shard that has something to do in it.
//! The tasks run on several threads if they are worth it, which affects only speed.

use std::sync::Mutex;

use fabric_forkjoin::Pool;

use crate::board::Board;
use crate::clock::{Picos, SLOT, Step};
use crate::network::Network;
use crate::physics::Physics;
use crate::shard::{Shard, Team};

/// A phase is shared among threads from this much work, which takes one thread about 10 µs.
const MIN_SHARED_WORK: u64 = 32;

/// A shard that is due usually has an event for each GPU of a server.
const WORK_PER_SHARD: u64 = 8;

pub(crate) struct Stepper<'a, 'b> {
    pub team: &'a Team,
    pub shards: Vec<Mutex<Shard<'b>>>,
    pub pool: &'a mut Pool,
    pub board: &'a Board,
    pub physics: &'a mut Physics,
    /// When the last step that was taken began, in this call or an earlier one.
    pub last_step: &'a mut Picos,
}

impl<'b> Stepper<'_, 'b> {
    /// Takes every step in which something happens, from that of `next` up to `until`.
    /// Returns the end of the last, and when something happens next.
    pub fn run(&mut self, mut next: Picos, until: Picos, net: &Network<'_>) -> (Picos, Picos) {
        let states = &self.team.states;
        let (mut due, mut serving, mut is_used) =
            (Vec::new(), Vec::new(), vec![false; states.len()]);
        let (mut now, mut work) = (0, 0);
        let mut last = Step::around(*self.last_step, net.step);
        while next < until {
            let step = Step::around(next, net.step);
            self.board.expire(&last, &step);
            self.physics.check_rates(last.number, &step, self.board, net);
            (last, *self.last_step) = (step, step.from);
            due.clear();
            due.extend((0..states.len()).filter(|&it| states[it].next_event.get() < step.until));
            // The work of a step is known only once it has been sent, and is often like that of the last.
            self.phase(&due, work.max(due.len() as u64 * WORK_PER_SHARD), |shard| shard.send(step));
            let mut links = 0;
            work = 0;
            serving.clear();
            for &shard in &due {
                is_used[shard] = true;
                work += states[shard].work.get();
                links += states[shard].links.get();
                serving.extend((states[shard].links.get() > 0).then_some(shard));
            }
            self.phase(&serving, links / 2, Shard::serve);
            self.phase(&due, work + links / 4, Shard::settle);
            if net.has_acks_within_steps && step.until.is_multiple_of(SLOT) {
                due.clear();
                due.extend(
                    (0..states.len()).filter(|&it| states[it].next_event.get() < step.until),
                );
                due.iter().for_each(|&shard| is_used[shard] = true);
                self.phase(&due, work, |shard| shard.catch_up(step));
                self.phase(&due, work, Shard::end_step);
            }
            now = step.until;
            next =
                states.iter().map(|it| it.next_event.get()).fold(Picos::MAX, Picos::min).max(now);
        }
        let is_open = |&shard: &usize| is_used[shard] || states[shard].has_mail.get();
        let open = Vec::from_iter((0..states.len()).filter(is_open));
        self.phase(&open, open.len() as u64 * WORK_PER_SHARD, Shard::end_call);
        (now, next)
    }

    fn phase(&mut self, shards: &[usize], work: u64, act: impl Fn(&mut Shard<'b>) + Sync) {
        let task =
            |shard: usize| act(&mut self.shards[shard].lock().expect("a panic ends the run"));
        if work < MIN_SHARED_WORK || shards.len() < 2 {
            shards.iter().copied().for_each(task);
        } else {
            self.pool.run(self.team.threads, shards, &task);
        }
    }
}

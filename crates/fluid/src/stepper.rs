//! Takes the steps of one call. Each phase of a step is a task for every shard or link shard that has something to do in it.
//! The tasks run on several threads if they are worth it, which affects only speed.

use std::sync::{Mutex, TryLockError};

use fabric_forkjoin::Pool;
use smallvec::SmallVec;

use crate::batches::Batches;
use crate::board::Board;
use crate::clock::{Picos, SLOT, Step};
use crate::link_shard::LinkShard;
use crate::network::Network;
use crate::physics::Physics;
use crate::shard::{Shard, Team};

/// A phase is shared among threads from this much work, which takes one thread about 10 µs.
const MIN_SHARED_WORK: u64 = 32;

/// A shard that is due usually has an event for each GPU of a server.
const WORK_PER_SHARD: u64 = 8;

/// Counting what a NIC has told its links takes this many times less than its visit.
const VISITS_PER_COUNT: u64 = 16;

const UNPOISONED: &str = "a panic ends the run";

pub(crate) struct Stepper<'a, 'b> {
    pub team: &'a Team,
    pub shards: Vec<Mutex<Shard<'b>>>,
    pub link_shards: Vec<Mutex<LinkShard<'b>>>,
    /// There is a set for each thread.
    pub batches: &'a mut [Mutex<Batches>],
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
        let (mut due, mut is_used) = (Vec::new(), vec![false; states.len()]);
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
            self.visit(&due, work.max(due.len() as u64 * WORK_PER_SHARD), |shard| shard.send(step));
            due.iter().for_each(|&shard| is_used[shard] = true);
            work = due.iter().map(|&shard| states[shard].work.get()).sum();
            self.link_phase(work / VISITS_PER_COUNT, |shard, batches| shard.count(step, batches));
            let links = self.busy_links();
            self.link_phase(links / 2, |shard, _| shard.serve());
            self.visit(&due, work, Shard::settle);
            self.link_phase(work / VISITS_PER_COUNT, LinkShard::close);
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
            let of_shards = states.iter().map(|it| it.next_event.get());
            next = match self.busy_links() {
                0 => of_shards.fold(Picos::MAX, Picos::min).max(now),
                _ => now,
            };
        }
        let is_open = |&shard: &usize| is_used[shard] || states[shard].has_mail.get();
        let open = Vec::from_iter((0..states.len()).filter(is_open));
        self.phase(&open, open.len() as u64 * WORK_PER_SHARD, Shard::end_call);
        (now, next)
    }

    fn busy_links(&mut self) -> u64 {
        let shards = self.link_shards.iter_mut().map(|it| it.get_mut().expect(UNPOISONED));
        shards.map(|it| it.links.len() as u64).sum()
    }

    fn phase(&mut self, shards: &[usize], work: u64, act: impl Fn(&mut Shard<'b>) + Sync) {
        let task = |shard: usize| act(&mut self.shards[shard].lock().expect(UNPOISONED));
        share(self.pool, self.team.threads, shards, work, task);
    }

    /// Takes a phase in which QPs write batches.
    fn visit(&mut self, shards: &[usize], work: u64, act: impl Fn(&mut Shard<'b>) + Sync) {
        let task = |number: usize| {
            let mut shard = self.shards[number].lock().expect(UNPOISONED);
            // Some batches are always free. A task tries those of its home thread first.
            let try_at = |index: usize| match self.batches[index % self.batches.len()].try_lock() {
                Err(TryLockError::WouldBlock) => None,
                free => Some(free.expect(UNPOISONED)),
            };
            let mut batches = (number..).find_map(try_at).expect("the search has no end");
            batches.begin();
            std::mem::swap(&mut shard.cx.batches, &mut batches);
            act(&mut shard);
            std::mem::swap(&mut shard.cx.batches, &mut batches);
        };
        share(self.pool, self.team.threads, shards, work, task);
    }

    /// Lets each link shard `act` on the batches of the last phase.
    fn link_phase(&mut self, work: u64, act: impl Fn(&mut LinkShard<'b>, &[&Batches]) + Sync) {
        let all = self.batches.iter_mut().map(|it| it.get_mut().expect(UNPOISONED));
        let used = all.filter_map(|it| std::mem::take(&mut it.is_used).then_some(&*it));
        let (used, threads) = (SmallVec::<[_; 8]>::from_iter(used), self.team.threads);
        if work < MIN_SHARED_WORK || threads == 1 {
            let shards = self.link_shards.iter_mut().map(|it| it.get_mut().expect(UNPOISONED));
            return shards.for_each(|shard| act(shard, &used));
        }
        let task = |it: usize| act(&mut self.link_shards[it].lock().expect(UNPOISONED), &used);
        self.pool.run_each(threads, 0..self.link_shards.len(), &task);
    }
}

/// Does a `task` for each of the `shards`, on so many `threads` if their `work` is worth it.
fn share(
    pool: &mut Pool,
    threads: usize,
    shards: &[usize],
    work: u64,
    task: impl Fn(usize) + Sync,
) {
    if work < MIN_SHARED_WORK || shards.len() < 2 {
        shards.iter().copied().for_each(task);
    } else {
        pool.run(threads, shards, &task);
    }
}

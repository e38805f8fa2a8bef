//! All that a worker decides: what becomes of its attempts, who has its cores and its memory, and what work it asks
//! for. It does no I/O. It takes [`Event`]s and gives [`Action`]s, so the queue's simulation runs this very code.

mod attempt;
mod crashes;
mod memory;
mod pace;
mod room;
mod spans;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

pub(crate) use attempt::{Action, Attempt, Start};
use attempt::{CROWDED, HEIR_WAITS, NO_ROOM_WAS_MADE, Order, Part, Phase, Stage, WORKER_STOPS};
use crashes::Crashes;
use memory::Memory;
pub(crate) use pace::is_news;

use super::task::{AttemptFailure, Report};
use crate::api::{Assignment, Role, RunPace};
use crate::{AttemptId, Cause, Hash, clock};

/// A run that may be short shares its lender's cores for at least this long.
const SHARE_FOR: Duration = Duration::from_secs(2);
/// A run waits this long for its lenders' memory. Another worker may have come free by then.
const WAIT_FOR_MEMORY: Duration = Duration::from_secs(60);
/// A program such as earlyoom also kills for memory, and the kernel does not count that. So two kills beside other
/// runs within this time are taken for a lack of it.
const KILLS_RECUR_WITHIN: Duration = Duration::from_secs(60);
/// The servers hear of no younger run's pace.
const REPORT_PACE_AFTER: Duration = Duration::from_secs(1);

/// What has happened to an attempt.
pub(crate) enum Event {
    /// It has its inputs, and an heir has its run.
    Prepared,
    Reported(Report),
    /// Its process has so much memory and has had so much CPU time, and the machine has so much memory left.
    Measured {
        bytes: u64,
        cpu_time: Duration,
        available: u64,
    },
    /// Its process has ended without saying why.
    Exited {
        how: Exit,
        message: String,
    },
    /// The worker could not prepare it, start its process or commit its result.
    Failed(AttemptFailure),
    Committed,
    /// Another worker waits to take its run over.
    HeirWaits,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Exit {
    /// By SIGKILL, and whether the kernel has killed any process for want of memory meanwhile, if it says so.
    Killed {
        is_by_kernel: Option<bool>,
    },
    Otherwise,
}

pub(crate) struct WorkerState {
    threads: usize,
    /// The work that one of its threads does in a second.
    pub speed: f64,
    attempts: BTreeMap<AttemptId, Attempt>,
    memory: Memory,
    crashes: Crashes,
    /// When a run's process was last killed beside others.
    killed_in_a_crowd: Option<Instant>,
    is_stopping: bool,
}

impl WorkerState {
    pub fn new(threads: usize, memory_bytes: u64, speed: f64) -> Self {
        let (attempts, memory) = (BTreeMap::new(), Memory::new(memory_bytes));
        let crashes = Crashes::default();
        Self {
            threads,
            speed,
            attempts,
            memory,
            crashes,
            killed_in_a_crowd: None,
            is_stopping: false,
        }
    }

    /// Returns what is to be done after the calls so far, in order for each attempt.
    pub fn take_actions(&mut self) -> Vec<(AttemptId, Action)> {
        self.settle_idle_cores();
        let each = self.attempts.iter_mut();
        each.flat_map(|(&id, it)| it.actions.drain(..).map(move |action| (id, action))).collect()
    }

    /// Takes work on. Returns whether it is a new attempt, which must be prepared.
    pub fn begin(&mut self, assignment: &Assignment) -> bool {
        let Assignment { attempt: id, sweep, threads, ref lenders, ref role, .. } = *assignment;
        // Two servers can each send a follower to the same leader.
        if self.attempts.get(&id).is_some_and(|it| it.part != Part::Helper) {
            return false;
        }
        // A part of an earlier attempt would hold its memory until the next heartbeat.
        self.attempts.retain(|&other, _| other == id || other.run != id.run);
        let is_own = !matches!(role, Role::Helper(_) | Role::Follower(_));
        let needs_memory = is_own && self.lacking().iter().any(|it| it.0 == sweep);
        let may_be_short = matches!(role, Role::First | Role::Helper(_))
            && assignment.is_interactive
            && !needs_memory;
        let (mut available, mut awaits) = (self.free_cores(), Vec::new());
        for &run in lenders {
            let lender = self.attempts.iter_mut().find(|(id, it)| id.run == run && !it.is_ending());
            let Some((_, lender)) = lender else { continue };
            if needs_memory || available < threads && lender.can_lend() {
                available += if lender.can_lend() { lender.cores } else { 0 };
                // It shares until it has had as much CPU time as the lender's move would waste.
                let waste =
                    lender.gauge.move_seconds(self.speed, lender.cores) * lender.cores as f64;
                let seconds = waste / threads.clamp(1, lender.cores.max(1)) as f64;
                let shared_for = Duration::try_from_secs_f64(seconds).unwrap_or_default();
                let shares = may_be_short && (lender.part != Part::Helper || !is_own);
                lender.lend(shares.then_some(shared_for.max(SHARE_FOR)));
                awaits.extend(needs_memory.then_some(run));
            }
        }
        let cores = threads.min(available).max(1);
        if let Some(helper) = self.attempts.get_mut(&id) {
            helper.give(cores);
            return false;
        }
        let mut attempt = Attempt::new(assignment, cores, self.threads);
        attempt.awaits = awaits;
        self.attempts.insert(id, attempt);
        true
    }

    pub fn handle(&mut self, id: AttemptId, event: Event) {
        let (held, limit) = (self.held_bytes(), self.memory.limit);
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        let (stage, earlier_actions) = (attempt.stage(), attempt.actions.len());
        let (mut lacks_memory, is_measured) = (false, matches!(event, Event::Measured { .. }));
        let is_of_spans = matches!(event, Event::Reported(Report::Freed(_) | Report::SpansLack(_)));
        match event {
            Event::Prepared if attempt.phase == Phase::Preparing => {
                attempt.phase = Phase::AwaitingMemory;
            }
            Event::Reported(report) => attempt.hear(report, !self.is_stopping),
            Event::Measured { bytes, cpu_time, available }
                if stage.is_some_and(|it| it != Stage::Joining) =>
            {
                attempt.gauge.note_cpu_time(cpu_time);
                // A process that is ending has none, and the last figure says why it ended.
                attempt.bytes = if bytes > 0 { bytes } else { attempt.bytes };
                self.memory.note(attempt.sweep, attempt.telling_bytes(), available);
                lacks_memory = bytes > limit;
                if lacks_memory {
                    attempt.outgrow(too_large_for(limit));
                }
            }
            Event::Exited { how, message } if stage.is_some() => {
                let is_for_memory = match how {
                    Exit::Killed { is_by_kernel } => {
                        let in_a_crowd = (held > attempt.bytes).then(clock::now);
                        let earlier = in_a_crowd.and_then(|it| self.killed_in_a_crowd.replace(it));
                        earlier.is_some_and(|it| clock::since(it) < KILLS_RECUR_WITHIN)
                            || is_by_kernel.unwrap_or(held > limit / 2)
                    }
                    Exit::Otherwise => false,
                };
                if is_for_memory && held > attempt.bytes {
                    self.memory.note_kill(held);
                    attempt.give_up(CROWDED);
                } else if is_for_memory && attempt.bytes > limit / 2 {
                    lacks_memory = true;
                    attempt.note_kill_near_limit(too_large_for(limit));
                } else {
                    let megabytes = attempt.bytes / 1_000_000;
                    let reason = match is_for_memory {
                        true => format!("{message} at {megabytes} MB, for want of memory"),
                        false => message,
                    };
                    attempt.fail(AttemptFailure(Cause::Crashed, reason));
                }
            }
            Event::Failed(failure) => attempt.fail(failure),
            Event::Committed => self.crashes.note_success(attempt.sweep),
            Event::HeirWaits if attempt.order() != Some(Order::Stay) => attempt.leave(HEIR_WAITS),
            Event::Prepared | Event::Measured { .. } | Event::Exited { .. } | Event::HeirWaits => {}
        }
        if lacks_memory && matches!(attempt.part, Part::Follower | Part::Helper) {
            self.memory.refuse(attempt.sweep, attempt.partial_gang);
        }
        if let [Action::Interrupt(AttemptFailure(Cause::Crashed | Cause::WorkerFault, _))] =
            attempt.actions[earlier_actions..]
        {
            self.crashes.note(attempt.sweep);
        }
        if is_measured {
            self.relieve_memory();
        }
        if is_of_spans {
            self.top_up_spans();
        }
        self.settle();
    }

    /// Brings the loans up to date, and starts the attempts whose lenders have gone.
    fn settle(&mut self) {
        let awaited = Vec::from_iter(self.live().flat_map(|(_, it)| it.awaits.iter().copied()));
        let is_overbooked = self.booked_cores() > self.threads;
        for (id, attempt) in &mut self.attempts {
            let is_awaited = awaited.contains(&id.run);
            attempt.settle_loan(is_overbooked || is_awaited);
            let has_no_work = attempt.is_idle() || attempt.stage().is_none();
            if is_awaited && has_no_work && !attempt.is_ending() {
                attempt.give_up(attempt::TURN_IS_OVER);
            }
        }
        let present = Vec::from_iter(self.live().map(|(id, _)| id.run));
        let staying = self.live().filter(|(_, it)| !it.can_lend_memory());
        let staying = Vec::from_iter(staying.map(|(id, _)| id.run));
        for attempt in self.attempts.values_mut().filter(|it| it.phase == Phase::AwaitingMemory) {
            let waits_in_vain = attempt.awaits.iter().any(|run| staying.contains(run));
            if attempt.awaits.iter().all(|run| !present.contains(run)) {
                attempt.start();
            } else if waits_in_vain || clock::since(attempt.began) >= WAIT_FOR_MEMORY {
                attempt.give_up(NO_ROOM_WAS_MADE);
            }
        }
    }

    /// If the runs hold too much together, the one that has least to lose is given back: a helper, or else the newest.
    /// The worker then knows its size, so it can come back in its turn, and have others handed on to make room.
    fn relieve_memory(&mut self) {
        let held = self.held_bytes();
        if held <= self.memory.budget(held) {
            return;
        }
        let is_exhausted = self.memory.is_exhausted(held);
        let holders = self.attempts.values_mut().filter(|it| it.bytes > 0 && !it.is_ending());
        let holders = Vec::from_iter(holders);
        if holders.len() < 2 || !is_exhausted && holders.iter().any(|it| it.is_leaving()) {
            return;
        }
        let rank = |it: &&mut Attempt| (it.is_idle(), it.part == Part::Helper, it.began);
        if let Some(newest) = holders.into_iter().max_by_key(rank) {
            newest.make_room(is_exhausted);
        }
    }

    /// Hands every run on.
    pub fn stop(&mut self) {
        self.is_stopping = true;
        self.attempts.values_mut().for_each(|it| it.leave(WORKER_STOPS));
    }

    /// The attempts of other workers that would count this one as lost if it ended now.
    pub fn followed(&self) -> Vec<AttemptId> {
        let followed = self.live().filter(|(_, it)| it.part == Part::Follower);
        followed.filter(|(_, it)| it.stage() == Some(Stage::Simulating)).map(|it| it.0).collect()
    }

    /// Forgets attempts that have ended, here or in the ledger.
    pub fn forget(&mut self, is_over: impl Fn(&AttemptId) -> bool) {
        self.attempts.retain(|id, _| !is_over(id));
        self.settle();
    }

    pub fn get(&self, id: AttemptId) -> Option<&Attempt> {
        self.attempts.get(&id)
    }

    /// See [`crate::worker::task::Task::too_few`].
    pub fn too_few_for(&self, partition: Hash) -> usize {
        self.memory.too_few_for(partition)
    }

    /// Each attempt, and how far it is in tenths.
    pub fn progress(&self) -> Vec<(AttemptId, u8)> {
        self.attempts.iter().map(|(&id, it)| (id, (it.gauge.share_done * 10.0) as u8)).collect()
    }

    /// What the attempts have done so far, oldest first.
    pub fn so_far(&self) -> Vec<(AttemptId, fabric_records::SoFar)> {
        let mut by_age = Vec::from_iter(&self.attempts);
        by_age.sort_by_key(|(_, it)| it.began);
        by_age.into_iter().filter_map(|(&id, it)| Some((id, *it.so_far.clone()?))).collect()
    }

    /// The runs whose cores or memory other runs have borrowed.
    pub fn lending(&self) -> Vec<Hash> {
        self.live().filter(|(_, it)| it.is_lending()).map(|(id, _)| id.run).collect()
    }

    /// The attempts that are being handed on, and those that cannot be since no server takes their checkpoints.
    pub fn leaving_and_staying(&self) -> [Vec<AttemptId>; 2] {
        [Attempt::is_leaving, |it: &Attempt| it.order() == Some(Order::Stay)].map(|is_so| {
            self.attempts.iter().filter(|(_, it)| is_so(it)).map(|(&id, _)| id).collect()
        })
    }

    /// Counts the runs' CPU time as work on a core of this `speed`. Returns the shares of a core that those have
    /// had which tell how busy the machine is.
    pub fn count_work(&mut self, speed: f64) -> Vec<f64> {
        let is_overbooked = self.booked_cores() > self.threads;
        let whole = self.attempts.values_mut().filter(|it| it.part == Part::Whole);
        let shares = whole.filter(|it| it.stage().is_some()).filter_map(|attempt| {
            let share = attempt.gauge.count_work(speed)?;
            // The threads of other runs also wait for each other, or for helpers.
            let is_telling = attempt.cores == 1 && attempt.stage() != Some(Stage::Windows);
            (is_telling && !is_overbooked).then_some(share)
        });
        shares.collect()
    }

    /// The runs that could go on elsewhere.
    pub fn paces(&self) -> Vec<RunPace> {
        let runs = self.live().filter(|(_, it)| it.part == Part::Whole && it.stage().is_some());
        let runs = runs.filter(|(_, it)| it.gauge.age() >= REPORT_PACE_AFTER).map(|(id, it)| {
            let pace = it.gauge.pace(id, it.cores, self.speed);
            let work_left = pace.work_left.filter(|_| it.order() != Some(Order::Stay));
            RunPace { work_left, would_restart: !it.has_checkpoints, kind: it.kind, ..pace }
        });
        runs.collect()
    }

    /// The attempts that have a process, or will have one.
    fn live(&self) -> impl Iterator<Item = (AttemptId, &Attempt)> {
        self.attempts.iter().filter(|(_, it)| !it.is_ending()).map(|(&id, it)| (id, it))
    }

    /// They are more than the worker has while it is overbooked, until a borrower or its lender ends.
    fn booked_cores(&self) -> usize {
        self.attempts.values().map(|it| it.cores).sum()
    }

    fn free_cores(&self) -> usize {
        self.threads.saturating_sub(self.booked_cores())
    }

    fn held_bytes(&self) -> u64 {
        self.live().map(|(_, it)| it.bytes).sum()
    }
}

fn too_large_for(limit: u64) -> String {
    format!("it needs more memory than its worker's {} MB", limit / 1_000_000)
}

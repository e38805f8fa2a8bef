//! One attempt on a worker, as a state machine. Every kind of run, and every part in one, goes through it.
//!
//! ```text
//! Preparing ──► AwaitingMemory ──► Running ──► Ending
//!     └───────────────────────────►  ▲ │
//!                                    └─┘ a new process: after a lack of memory, or if no server took its checkpoint
//! ```

use std::time::{Duration, Instant};

use fabric_study::Recovery;

use super::pace::Gauge;
use crate::api::{Assignment, RequestId, Role};
use crate::worker::task::{AttemptFailure, Instruction, Report};
use crate::{Cause, Hash, RunResult, clock};

/// A lender first simulates for this many times as long as it took to start, so that it gets on however often it moves.
const RUN_FOR_STARTS: u32 = 4;
/// A run that has simulated for less than this is ended at once if memory is short, since a checkpoint takes memory too.
const WORTH_A_CHECKPOINT: Duration = Duration::from_secs(2);
/// An owner whose turn it is borrows again within this time, if their last run was short and they have more.
const TURN_LAPSES_AFTER: Duration = Duration::from_secs(2);
/// A run that cannot be handed on frees its memory only by ending. Others wait for that until it is this old, so that a
/// sweep of short ones keeps no large run out.
const MAY_END_SOON_FOR: Duration = Duration::from_secs(10);

pub(super) const TURN_IS_OVER: Departure =
    Departure(Cause::Released, "it was handed on, since another run's turn had come");
pub(super) const HEIR_WAITS: Departure =
    Departure(Cause::Released, "it was handed on to a worker that will end it sooner");
pub(super) const WORKER_STOPS: Departure =
    Departure(Cause::Released, "its worker was told to stop");
pub(super) const CROWDED: Departure =
    Departure(Cause::Crowded, "its worker had too little memory for it and its other runs");
pub(super) const NO_ROOM_WAS_MADE: Departure =
    Departure(Cause::Released, "the other runs of its worker did not make room for it in time");
const FOLLOWER_LEAVES: Departure =
    Departure(Cause::Released, "it was handed on, since one of its workers had to leave it");
const PROCESS_STOPS: Departure = Departure(Cause::Released, "its process was told to stop");

/// Why an attempt gives its run up, although nothing is wrong with the run.
#[derive(Clone, Copy, PartialEq, Debug)]
pub(super) struct Departure(Cause, &'static str);

/// What the worker must do for an attempt. All but [`Self::Tell`] first end the process that it has.
pub(crate) enum Action {
    Start(Start),
    Tell(Instruction),
    Commit(Box<RunResult>),
    /// Says to the servers why the attempt has no result, and forgets it.
    Interrupt(AttemptFailure),
    /// The attempt is another worker's, and so is saying how it ends.
    Forget(Cause),
}

/// How to start a process.
#[derive(Clone, Copy)]
pub(crate) struct Start {
    pub threads: usize,
    /// The most that it may come to have.
    pub max_threads: usize,
    /// Whether the attempt has had a process before, which may have left checkpoints.
    pub is_repeat: bool,
    pub lacked_memory: bool,
}

/// What a worker is to a run.
#[derive(Clone, Copy, PartialEq, Debug)]
pub(super) enum Part {
    /// It has the run to itself, apart from any helpers.
    Whole,
    /// Of a split run.
    Leader,
    Follower,
    Helper,
}

#[derive(Clone, PartialEq, Debug)]
pub(super) enum Phase {
    /// It gets its inputs, and an heir waits for its run.
    Preparing,
    /// It waits for the end of its lenders' processes.
    AwaitingMemory,
    Running(Stage, Order),
    /// It has no process, and the servers are being told of its end.
    Ending {
        has_result: bool,
    },
}

/// What a process is doing, and so what a stop would lose.
#[derive(Clone, Copy, PartialEq, Debug)]
pub(super) enum Stage {
    /// A follower has no partition yet, and its leader may turn it away.
    Joining,
    /// It can store a checkpoint at any time, if its run takes any.
    Simulating,
    /// It has windows, and those under way have no checkpoints.
    Windows,
    PastCheckpoints,
}

/// What a process has been told.
#[derive(Clone, Copy, PartialEq, Debug)]
pub(super) enum Order {
    GoOn,
    /// It was to leave, and goes on because no server has taken a checkpoint since.
    Stay,
    /// See [`Instruction::EndTurn`].
    EndTurn,
    Leave(Departure),
}

/// What is left to try if a run outgrows its worker.
#[derive(Clone, Copy, PartialEq)]
enum Narrowing {
    Impossible,
    /// A sampled run does a window on each core, and so needs less memory on fewer.
    Possible,
    /// It has fewer cores and a frugal allocator, and gets no more.
    Done,
}

/// That another run has been given an attempt's cores or memory.
#[derive(Clone, Copy)]
struct Loan {
    /// When the lender's turn ends.
    due: Instant,
    /// How long it lasts after the worker has enough cores and memory again.
    lapses_after: Duration,
    unused_since: Option<Instant>,
}

pub(crate) struct Attempt {
    pub(super) part: Part,
    pub(super) phase: Phase,
    pub sweep: Hash,
    /// See [`crate::api::RunPace::kind`].
    pub(super) kind: u64,
    pub(super) is_interactive: bool,
    pub(super) has_checkpoints: bool,
    pub(super) began: Instant,
    pub(super) cores: usize,
    /// The cores that its process began with, the most that it has had, and the most that it may have.
    first_cores: usize,
    most_cores: usize,
    max_cores: usize,
    /// See [`Report::SpansLack`].
    pub(super) spans_lack: Option<usize>,
    /// The free cores that its spans may use meanwhile. They do not count as its own.
    pub(super) idle_cores: usize,
    pub(super) bytes: u64,
    /// The runs whose memory it needs before it can start.
    pub(super) awaits: Vec<Hash>,
    loan: Option<Loan>,
    narrowing: Narrowing,
    /// Whether the kernel has killed its process since its last checkpoint.
    was_killed: bool,
    /// See [`crate::api::Interrupt::partial_gang`].
    pub partial_gang: Option<usize>,
    pub(super) gauge: Gauge,
    pub(super) so_far: Option<Box<fabric_records::SoFar>>,
    pub(super) actions: Vec<Action>,
}

impl Attempt {
    /// It begins with so many `cores`, of a worker that has so many `threads`.
    pub(super) fn new(assignment: &Assignment, cores: usize, threads: usize) -> Self {
        let Assignment { sweep, is_interactive, ref job, ref role, work_done, .. } = *assignment;
        let part = match role {
            Role::Helper(_) => Part::Helper,
            Role::Follower(_) => Part::Follower,
            _ if job.job_options.followers > 0 => Part::Leader,
            _ => Part::Whole,
        };
        Self {
            part,
            phase: Phase::Preparing,
            sweep,
            kind: RequestId::of(&(sweep, &job.label, &job.varied)).0,
            is_interactive,
            has_checkpoints: job.job_options.checkpoint_every != Some(Recovery::NEVER),
            began: clock::now(),
            cores,
            first_cores: cores,
            most_cores: cores,
            max_cores: if is_interactive || part == Part::Helper { threads } else { cores },
            spans_lack: None,
            idle_cores: 0,
            bytes: 0,
            awaits: Vec::new(),
            loan: None,
            narrowing: Narrowing::Impossible,
            was_killed: false,
            partial_gang: None,
            gauge: Gauge::new(work_done),
            so_far: None,
            actions: Vec::new(),
        }
    }

    pub(super) fn stage(&self) -> Option<Stage> {
        if let Phase::Running(stage, _) = self.phase { Some(stage) } else { None }
    }

    pub(super) fn order(&self) -> Option<Order> {
        if let Phase::Running(_, order) = self.phase { Some(order) } else { None }
    }

    pub(super) fn is_ending(&self) -> bool {
        matches!(self.phase, Phase::Ending { .. })
    }

    pub(super) fn is_leaving(&self) -> bool {
        self.is_ending() || matches!(self.order(), Some(Order::Leave(_)))
    }

    /// Whether it is a helper that has no window, and only keeps its fabric for the next.
    pub(super) fn is_idle(&self) -> bool {
        self.part == Part::Helper && self.cores == 0
    }

    pub(super) fn is_lending(&self) -> bool {
        !self.is_ending() && self.loan.is_some_and(|it| it.unused_since.is_none())
    }

    pub(super) fn can_lend(&self) -> bool {
        self.cores > 0 && !self.is_lending() && !self.is_leaving()
    }

    /// Whether its memory is worth waiting for.
    pub(super) fn can_lend_memory(&self) -> bool {
        let can_leave = self.has_checkpoints && self.order() != Some(Order::Stay);
        can_leave || self.part == Part::Helper || clock::since(self.began) < MAY_END_SOON_FOR
    }

    /// Whether it would use cores that are idle.
    pub(super) fn can_grow(&self) -> bool {
        let has_use = match self.phase {
            Phase::Running(Stage::Windows, Order::GoOn | Order::Stay) => true,
            Phase::Running(Stage::Simulating, Order::GoOn | Order::Stay) => {
                self.has_checkpoints && self.cores < self.gauge.useful_threads
            }
            _ => false,
        };
        let may_grow = self.is_interactive && self.narrowing != Narrowing::Done;
        self.part == Part::Whole && has_use && may_grow
    }

    /// The memory that says what another run of its sweep will need. A helper's is that for each core.
    pub(super) fn telling_bytes(&self) -> u64 {
        self.bytes / if self.part == Part::Helper { self.most_cores.max(1) as u64 } else { 1 }
    }

    pub(super) fn give(&mut self, cores: usize) {
        if self.is_ending() {
            return;
        }
        self.cores += cores;
        self.spans_lack = self.spans_lack.map(|it| it.saturating_sub(cores));
        self.most_cores = self.most_cores.max(self.cores);
        if self.stage().is_some() {
            self.actions.push(Action::Tell(Instruction::Cores(cores)));
        }
    }

    /// Lets its spans use so many of the worker's free cores.
    pub(super) fn set_idle_cores(&mut self, cores: usize) {
        if std::mem::replace(&mut self.idle_cores, cores) != cores && self.stage().is_some() {
            self.actions.push(Action::Tell(Instruction::Idle(cores)));
        }
    }

    pub(super) fn start(&mut self) {
        self.awaits.clear();
        self.gauge.restart();
        self.start_process(Order::GoOn, false);
    }

    fn start_process(&mut self, order: Order, is_repeat: bool) {
        let stage = if self.part == Part::Follower { Stage::Joining } else { Stage::Simulating };
        self.phase = Phase::Running(stage, order);
        self.bytes = 0;
        self.partial_gang = None;
        self.cores = self.cores.max(1);
        self.first_cores = self.cores;
        self.most_cores = self.cores;
        self.actions.push(Action::Start(Start {
            threads: self.cores,
            max_threads: self.max_cores.max(self.cores),
            is_repeat,
            lacked_memory: self.narrowing == Narrowing::Done,
        }));
    }

    /// Takes in what its process says. `may_stay` is false on a worker that is stopping.
    pub(super) fn hear(&mut self, report: Report, may_stay: bool) {
        let Phase::Running(stage, order) = &mut self.phase else { return };
        match report {
            Report::Threads { now, useful } => {
                self.cores = self.cores.min(now);
                self.gauge.useful_threads = useful;
            }
            Report::Freed(count) => self.cores = self.cores.saturating_sub(count),
            Report::SpansLack(cores) => self.spans_lack = cores,
            Report::MostlyWaiting => {
                self.cores = 0;
                *stage = Stage::Simulating;
            }
            Report::IsSampled if self.narrowing == Narrowing::Impossible => {
                self.narrowing = Narrowing::Possible;
            }
            Report::WindowsBegin => *stage = Stage::Windows,
            Report::WindowsEnd => {
                *stage = Stage::Simulating;
                if *order == Order::EndTurn {
                    self.leave(TURN_IS_OVER);
                }
            }
            Report::PastCheckpoints if *stage == Stage::Simulating => {
                *stage = Stage::PastCheckpoints;
            }
            Report::NoCheckpoints => self.has_checkpoints = false,
            Report::PartialGang(size) => self.partial_gang = Some(size),
            Report::FollowerLeaves { at_once: true } => self.leave(FOLLOWER_LEAVES),
            Report::FollowerLeaves { at_once: false } => self.lend(None),
            Report::SoFar(figures) => self.so_far = Some(figures),
            Report::Share(done) => self.gauge.note_progress(done),
            Report::Checkpointed { transfer_time, is_stored } => {
                self.gauge.transfer_time = transfer_time;
                self.was_killed &= !is_stored;
                if is_stored && *order == Order::Stay {
                    *order = Order::GoOn;
                }
            }
            // A split run's followers have gone by now.
            Report::StoppedUnsaved
                if may_stay && self.part == Part::Whole && *order != Order::Leave(CROWDED) =>
            {
                self.loan = self.loan.filter(|it| it.unused_since.is_none());
                self.start_process(Order::Stay, true);
            }
            Report::StoppedUnsaved | Report::HandedOn => {
                let departure = match *order {
                    Order::Leave(departure) => departure,
                    Order::EndTurn => TURN_IS_OVER,
                    Order::GoOn | Order::Stay => PROCESS_STOPS,
                };
                self.give_up(departure);
            }
            Report::Done { result, .. } => {
                self.phase = Phase::Ending { has_result: true };
                self.cores = 0;
                self.actions.push(Action::Commit(result));
            }
            Report::Failed(Cause::OutOfMemory, reason) => self.outgrow(reason),
            Report::Failed(cause, reason) => self.fail(AttemptFailure(cause, reason)),
            Report::Began(_) | Report::IsSampled | Report::PastCheckpoints | Report::Note(_) => {}
        }
    }

    /// Has its run store a checkpoint and end, or ends at once if it takes none or has yet to simulate anything.
    pub(super) fn leave(&mut self, departure: Departure) {
        let is_asked = match self.part {
            Part::Whole | Part::Leader => self.has_checkpoints && self.gauge.has_run_for(0),
            // Its process asks the leader to do so.
            Part::Follower => self.stage() != Some(Stage::Joining),
            Part::Helper => false,
        };
        match &mut self.phase {
            Phase::Ending { .. } | Phase::Running(_, Order::Leave(_)) => {}
            Phase::Running(_, order) if is_asked => {
                *order = Order::Leave(departure);
                self.actions.push(Action::Tell(Instruction::HandOn));
            }
            _ => self.give_up(departure),
        }
    }

    /// Makes room for older runs. It gets no time for a checkpoint if memory is `exhausted`.
    pub(super) fn make_room(&mut self, is_exhausted: bool) {
        let has_work = self.part == Part::Follower || self.gauge.simulated() >= WORTH_A_CHECKPOINT;
        match has_work && !is_exhausted && self.order() != Some(Order::Stay) {
            true => self.leave(CROWDED),
            false => self.give_up(CROWDED),
        }
    }

    pub(super) fn give_up(&mut self, Departure(cause, reason): Departure) {
        self.fail(AttemptFailure(cause, reason.to_owned()));
    }

    /// It has needed more memory than its worker has. A sampled run is too large only if that also happens on one core.
    pub(super) fn outgrow(&mut self, reason: String) {
        let fewer = self.cores.max(self.first_cores) / 2;
        let can_narrow = match self.narrowing {
            Narrowing::Impossible => false,
            Narrowing::Possible => true,
            Narrowing::Done => fewer > 0,
        };
        if !can_narrow {
            return self.fail(AttemptFailure(Cause::OutOfMemory, reason));
        }
        self.narrowing = Narrowing::Done;
        self.cores = fewer;
        self.max_cores = fewer;
        self.start_again();
    }

    /// The kernel has killed its process when that held most of the worker's memory. Some other program may have
    /// taken the rest, so it has outgrown the worker only if that happens again before it has got any further.
    pub(super) fn note_kill_near_limit(&mut self, reason: String) {
        let leads = matches!(self.part, Part::Whole | Part::Leader);
        match leads && !std::mem::replace(&mut self.was_killed, true) {
            true => self.start_again(),
            false => self.outgrow(reason),
        }
    }

    fn start_again(&mut self) {
        match self.order() {
            Some(Order::Leave(departure)) => self.give_up(departure),
            _ => self.start_process(Order::GoOn, true),
        }
    }

    /// Ends it without a result. A follower that cannot hold its partition says so, since its leader takes it for lost.
    pub(super) fn fail(&mut self, AttemptFailure(cause, reason): AttemptFailure) {
        if self.phase == (Phase::Ending { has_result: false }) {
            return;
        }
        let has_partition = self.stage() == Some(Stage::Simulating);
        self.actions.push(match (self.part, cause) {
            (Part::Whole | Part::Leader, _) => Action::Interrupt(AttemptFailure(cause, reason)),
            (Part::Follower, Cause::OutOfMemory | Cause::Crowded) if has_partition => {
                let reason = "one of its workers had too little memory for its partition";
                Action::Interrupt(AttemptFailure(Cause::Crowded, reason.to_owned()))
            }
            (Part::Follower | Part::Helper, _) => Action::Forget(cause),
        });
        // A run that is handed on keeps its cores until it is queued, so that it can be the next to get them.
        if cause != Cause::Released {
            self.cores = 0;
        }
        self.phase = Phase::Ending { has_result: false };
    }

    /// Lends its cores or its memory. If the borrower may be short, the two first share the cores for so long.
    pub(super) fn lend(&mut self, shared_for: Option<Duration>) {
        let due = clock::now() + shared_for.unwrap_or_default();
        let due = self.loan.map_or(due, |earlier| earlier.due.min(due));
        let lapses_after = if shared_for.is_some() { Duration::ZERO } else { TURN_LAPSES_AFTER };
        self.loan = Some(Loan { due, lapses_after, unused_since: None });
    }

    /// Ends its turn if its loan is due, and takes that back if nobody `is_borrowing` any more.
    ///
    /// A turn breaks off no work that lacks a checkpoint. Such work may outlast a turn, and would never end.
    pub(super) fn settle_loan(&mut self, is_borrowing: bool) {
        let now = clock::now();
        self.loan.take_if(|loan| {
            loan.unused_since = loan.unused_since.or((!is_borrowing).then_some(now));
            loan.unused_since.is_some_and(|it| now - it >= loan.lapses_after)
        });
        let is_due = self.loan.is_some_and(|it| it.due <= now);
        let Phase::Running(stage, order) = &mut self.phase else { return };
        let has_had_turn = match self.part {
            Part::Whole | Part::Leader => {
                self.has_checkpoints && self.gauge.has_run_for(RUN_FOR_STARTS)
            }
            Part::Follower | Part::Helper => true,
        };
        let must_wait =
            matches!(self.part, Part::Follower | Part::Helper) || *stage == Stage::Windows;
        let is_over = is_due && has_had_turn;
        match (*order, is_over) {
            (Order::GoOn, true) if must_wait => {
                *order = Order::EndTurn;
                self.actions.push(Action::Tell(Instruction::EndTurn(true)));
            }
            (Order::GoOn, true) if *stage != Stage::PastCheckpoints => self.leave(TURN_IS_OVER),
            (Order::EndTurn, false) => {
                *order = Order::GoOn;
                self.actions.push(Action::Tell(Instruction::EndTurn(false)));
            }
            _ => {}
        }
    }
}

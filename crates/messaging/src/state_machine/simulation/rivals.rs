//! Several processes that run as one host at once, as they can on several machines.
//!
//! Each is started, paused, killed and cut off from any of its backups and leaves at random, while
//! those restart and lose their disks. Whichever process answers, no answer may contradict an earlier one.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;

use super::disks::{Backup, Disk, Leaf};
use crate::protocol::{Outgoing, Reply, Request, State};
use crate::replication::{BackupRequest, BackupResponse};
use crate::state::{DurableState, Progress};
use crate::state_machine::{Effect, StateMachine};
use crate::{Config, Error, LeafProgress};

const FAULTY_NS: u64 = 2000;
const QUIET_NS: u64 = 400;
const MAX_PROCESSES: usize = 3;
/// How long a process awaits its other leaves once the first has answered.
const SILENCE_NS: u64 = 20;

/// Whose disks may be old or empty after a restart. A new process may always have any disk.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Losses {
    OneBackupAndEveryLeaf,
    /// Every leaf, and any backup as long as another has got as far.
    AllButTheLatestCopy,
    /// The fabric has two hosts, so each of the two backups may have the only copy of a change.
    LeafOfTwoHosts,
}

enum ToLeaf {
    Join,
    Ping(u64),
    Report(Progress),
}

enum FromLeaf {
    Pong(u64),
    Progress(LeafProgress),
}

/// A process's connection to a node. Each direction keeps its order, and an answer of `None` ends it.
struct Connection<Asked, Answered> {
    number: u64,
    asked: VecDeque<Asked>,
    answered: VecDeque<Option<Answered>>,
}

impl<Asked, Answered> Connection<Asked, Answered> {
    fn open(connections: &mut u64, first: Asked) -> Self {
        *connections += 1;
        Self { number: *connections, asked: [first].into(), answered: VecDeque::new() }
    }
}

/// What a process knows of one leaf. The live NIC keeps the same, by the same rules.
#[derive(Default)]
struct LeafView {
    connection: Option<Connection<ToLeaf, FromLeaf>>,
    is_joining: bool,
    is_doubted: bool,
    ping_round: u64,
    pong_round: u64,
    answer: Option<LeafProgress>,
    reported: Option<Progress>,
}

struct Process {
    state_machine: StateMachine,
    is_paused: bool,
    /// Whether it is cut off from each backup, and then from each leaf.
    is_cut: Vec<bool>,
    backups: Vec<Option<Connection<BackupRequest, BackupResponse>>>,
    leaves: Vec<LeafView>,
    first_answer_ns: Option<u64>,
    /// For each `status` that it has yet to answer, what clients had been told when it was asked.
    statuses_owed: VecDeque<State>,
}

pub struct Rivals {
    seed: u64,
    losses: Losses,
    rng: Rng,
    now_ns: u64,
    config: Config,
    /// Faults of each kind come, on average, a small multiple of this time apart.
    calm_ns: u64,
    connections: u64,
    processes: Vec<Process>,
    /// Every state that any process has had on its disk.
    nic_disk: Disk<DurableState>,
    backups: Vec<Backup>,
    leaves: Vec<Leaf>,
    keys: u64,
    /// The key of each sequence number that was accepted or sent, and the last that was told `failed`.
    accepted: BTreeMap<u64, String>,
    last_failed: Option<(String, State)>,
    /// How many processes have stopped because another had taken their place.
    pub superseded: usize,
}

impl Rivals {
    pub fn run(seed: u64, losses: Losses) -> Self {
        let mut rng = Rng::with_seed(seed);
        let (backups, leaves) = match losses {
            Losses::LeafOfTwoHosts => (vec![1, 5], 1),
            _ => (vec![2, 3, 4], rng.u8(1..=2)),
        };
        let mut remote_backups = backups.clone();
        rng.shuffle(&mut remote_backups);
        remote_backups.truncate(rng.usize(1..=backups.len()));
        let config = Config {
            dir: "".into(),
            host: 0,
            hosts: vec![0, 1],
            backups,
            remote_backups,
            leaf: Some(5),
            fabric_id: 0,
            resend_after_ns: u64::MAX,
            give_up_after_ns: if rng.bool() { rng.u64(10..200) } else { u64::MAX },
            token: String::new(),
        };
        let mut world = Self {
            seed,
            losses,
            now_ns: 0,
            calm_ns: 8 << rng.u32(..4),
            connections: 0,
            processes: Vec::new(),
            nic_disk: Disk::default(),
            backups: config.backups.iter().map(|_| Backup::default()).collect(),
            leaves: (0..leaves).map(|_| Leaf::default()).collect(),
            keys: 0,
            accepted: BTreeMap::new(),
            last_failed: None,
            superseded: 0,
            config,
            rng,
        };
        while world.now_ns < FAULTY_NS {
            world.inject_faults();
            world.step();
        }
        world.judge_last_process();
        world
    }

    /// Once the faults end, one process must serve again, and have every message that any has accepted.
    fn judge_last_process(&mut self) {
        self.processes.truncate(1);
        for _ in 0..QUIET_NS {
            if self.processes.is_empty() {
                self.start_process();
            }
            self.processes[0].is_paused = false;
            self.processes[0].is_cut.fill(false);
            self.step();
        }
        let (seed, last) = (self.seed, &self.processes[0].state_machine);
        assert!(last.is_open() && last.doubt_round().is_none(), "seed {seed}: it waits for ever");
        for (&sequence, key) in &self.accepted {
            let kept = last.state().outbox.key_entry(key).map(|entry| entry.sequence);
            assert_eq!(kept, Some(sequence), "seed {seed}: {key} was lost");
        }
    }

    fn draw(&mut self, rarity: u64) -> bool {
        self.rng.u64(..self.calm_ns * rarity) == 0
    }

    fn inject_faults(&mut self) {
        if self.processes.is_empty() || self.draw(4) {
            if self.processes.len() == MAX_PROCESSES {
                self.processes.remove(self.rng.usize(..MAX_PROCESSES));
            }
            self.start_process();
        }
        for place in 0..self.processes.len() {
            let is_paused = self.processes[place].is_paused;
            self.processes[place].is_paused ^= self.draw(if is_paused { 2 } else { 3 });
            for node in 0..self.processes[place].is_cut.len() {
                let is_cut = self.processes[place].is_cut[node];
                self.processes[place].is_cut[node] ^= self.draw(if is_cut { 2 } else { 4 });
            }
        }
        if self.draw(2) {
            let index = self.rng.usize(..self.backups.len());
            let forgets = match self.losses {
                Losses::OneBackupAndEveryLeaf => index == 0,
                Losses::AllButTheLatestCopy => {
                    let progress = |backup: &Backup| backup.disk.read().progress();
                    let own = progress(&self.backups[index]);
                    self.backups.iter().filter(|it| progress(it).includes(own)).count() > 1
                }
                Losses::LeafOfTwoHosts => false,
            };
            if forgets {
                self.backups[index].disk.spoil(&mut self.rng);
            }
            if forgets || self.rng.bool() {
                self.backups[index].restart();
            }
        }
        if self.draw(8) {
            let index = self.rng.usize(..self.leaves.len());
            let leaf = &mut self.leaves[index];
            leaf.disk.spoil(&mut self.rng);
            (leaf.is_current, leaf.connection) = (false, 0);
        }
    }

    fn start_process(&mut self) {
        self.nic_disk.spoil(&mut self.rng);
        self.processes.push(Process {
            state_machine: StateMachine::new(self.config.clone(), self.nic_disk.read()),
            is_paused: false,
            is_cut: (0..self.backups.len() + self.leaves.len())
                .map(|_| self.rng.u8(..4) == 0)
                .collect(),
            backups: self.backups.iter().map(|_| None).collect(),
            leaves: self.leaves.iter().map(|_| LeafView::default()).collect(),
            first_answer_ns: None,
            statuses_owed: VecDeque::new(),
        });
    }

    fn step(&mut self) {
        for mut process in std::mem::take(&mut self.processes) {
            self.serve_as_backups(&mut process);
            self.serve_as_leaves(&mut process);
            match if process.is_paused { Ok(()) } else { self.poll(&mut process) } {
                Ok(()) => self.processes.push(process),
                Err(Error::Superseded { .. }) => self.superseded += 1,
                // The latest copy may move to a backup that the process has already asked.
                Err(_) if self.losses == Losses::AllButTheLatestCopy => {}
                Err(error) => panic!("seed {}: {error}", self.seed),
            }
        }
        self.now_ns += 1;
    }

    fn serve_as_backups(&mut self, process: &mut Process) {
        for (index, backup) in self.backups.iter_mut().enumerate() {
            let Some(connection) = &mut process.backups[index] else { continue };
            if process.is_cut[index] {
                // It may be long before the process notices.
                if self.rng.u8(..10) == 0 {
                    connection.answered = [None].into();
                }
            } else if self.rng.bool() {
                if let Some(request) = connection.asked.pop_front() {
                    connection.answered.push_back(backup.serve(connection.number, &request));
                } else if backup.session != Some(connection.number) && self.rng.u8(..4) == 0 {
                    connection.answered.push_back(None);
                }
            }
        }
    }

    fn serve_as_leaves(&mut self, process: &mut Process) {
        for (index, leaf) in self.leaves.iter_mut().enumerate() {
            let Some(connection) = &mut process.leaves[index].connection else { continue };
            if process.is_cut[self.backups.len() + index] || self.rng.bool() {
                continue;
            }
            let asked = connection.asked.pop_front();
            if matches!(asked, Some(ToLeaf::Join)) {
                leaf.connection = connection.number;
            }
            let answer = match asked {
                _ if leaf.connection != connection.number => None,
                None => continue,
                Some(ToLeaf::Ping(round)) => Some(FromLeaf::Pong(round)),
                Some(ToLeaf::Join) => Some(FromLeaf::Progress(leaf.leaf_progress())),
                Some(ToLeaf::Report(progress)) => {
                    leaf.hear(progress);
                    Some(FromLeaf::Progress(leaf.leaf_progress()))
                }
            };
            connection.answered.push_back(answer);
        }
    }

    fn poll(&mut self, process: &mut Process) -> Result<(), Error> {
        self.hear_leaves(process)?;
        let state_machine = &mut process.state_machine;
        for (index, slot) in process.backups.iter_mut().enumerate() {
            match slot.as_mut().and_then(|connection| connection.answered.pop_front()) {
                Some(Some(response)) => state_machine.handle_backup_response(index, response),
                Some(None) => {
                    *slot = None;
                    state_machine.handle_backup_disconnect(index);
                }
                None => {}
            }
        }
        if self.rng.u8(..8) == 0 {
            self.ask(process);
        }
        if !process.state_machine.decide(self.now_ns)?.is_empty() {
            self.nic_disk.write(process.state_machine.state().clone());
        }
        for effect in process.state_machine.release()? {
            match effect {
                Effect::AskBackup(index, request) => match (&mut process.backups[index], request) {
                    (slot, query @ BackupRequest::Query) => {
                        *slot = Some(Connection::open(&mut self.connections, query));
                    }
                    (slot, request) => slot.as_mut().unwrap().asked.push_back(request),
                },
                Effect::Reply(_, reply) => self.judge(process, reply),
                Effect::Datagram(datagram) => {
                    let state_machine = &process.state_machine;
                    let (stream, sequence) = state_machine.in_transport[&datagram.datagram_id];
                    if let Some(message) =
                        state_machine.state.outbox.stream(stream).message(sequence)
                    {
                        self.note_accepted(sequence, &message.key);
                    }
                }
            }
        }
        if !process.state_machine.needs_backups() {
            process.backups.fill_with(|| None);
        }
        process.tell_leaves();
        Ok(())
    }

    fn hear_leaves(&mut self, process: &mut Process) -> Result<(), Error> {
        let state_machine = &mut process.state_machine;
        for leaf in &mut process.leaves {
            let Some(connection) = &mut leaf.connection else {
                if self.rng.u8(..8) == 0 {
                    leaf.connection = Some(Connection::open(&mut self.connections, ToLeaf::Join));
                    leaf.is_joining = true;
                }
                continue;
            };
            match connection.answered.pop_front() {
                Some(Some(FromLeaf::Progress(answer))) if leaf.is_joining => {
                    *leaf = LeafView {
                        connection: leaf.connection.take(),
                        is_doubted: !answer.is_current && state_machine.handle_restarted_node(),
                        answer: Some(answer),
                        ..LeafView::default()
                    };
                }
                Some(Some(FromLeaf::Progress(answer))) => leaf.answer = Some(answer),
                Some(Some(FromLeaf::Pong(round))) => leaf.pong_round = round,
                Some(None) => leaf.connection = None,
                None => {}
            }
        }
        let answers = || process.leaves.iter().filter_map(|leaf| leaf.answer);
        let Some(progress) = answers().map(|it| it.progress).reduce(Progress::join) else {
            return Ok(());
        };
        let have_all_answered = answers().count() == process.leaves.len();
        let overdue_ns = *process.first_answer_ns.get_or_insert(self.now_ns) + SILENCE_NS;
        if have_all_answered || self.now_ns >= overdue_ns {
            let is_current = have_all_answered && answers().all(|answer| answer.is_current);
            state_machine.handle_leaf_progress(LeafProgress {
                progress,
                is_current,
                is_vouched_for: false,
            })?;
            state_machine.set_is_a_leaf_down(!have_all_answered);
            let rounds = process.leaves.iter().map(|leaf| leaf.pong_round);
            state_machine.handle_any_leaf_pong(rounds.clone().max().unwrap());
            if have_all_answered && !process.leaves.iter().any(|leaf| leaf.is_doubted) {
                state_machine.handle_leaves_pong(rounds.min().unwrap());
            }
        }
        Ok(())
    }

    /// A client sends a new message, or asks after the last that was accepted or that failed.
    fn ask(&mut self, process: &mut Process) {
        let last_accepted = self.accepted.values().last().map(|key| (key.clone(), State::Pending));
        let known = self.last_failed.clone().filter(|_| self.rng.bool()).or(last_accepted);
        if let Some((key, told)) = known.filter(|_| self.rng.u8(..4) > 0) {
            if process.state_machine.handle_request(0, &Request::Status { key }, self.now_ns) {
                process.statuses_owed.push_back(told);
            }
        } else {
            self.keys += 1;
            let key = format!("k{}", self.keys);
            let message = Outgoing { key, dst: 1, priority: 7, payload: "hi".into() };
            process.state_machine.handle_request(0, &Request::Send(message), self.now_ns);
        }
    }

    fn note_accepted(&mut self, sequence: u64, key: &str) {
        let first = self.accepted.entry(sequence).or_insert_with(|| key.to_owned());
        assert_eq!(first, key, "seed {}: both have the sequence number {sequence}", self.seed);
    }

    fn judge(&mut self, process: &mut Process, reply: Reply) {
        let seed = self.seed;
        process.state_machine.handle_written(0, 1, 0);
        match reply {
            Reply::Accepted { key, sequence } => self.note_accepted(sequence, &key),
            Reply::Ended { key, outcome, .. } => {
                self.last_failed = Some((key, State::Ended(outcome)));
            }
            Reply::Status { key, state } => {
                let told = process.statuses_owed.pop_front().unwrap();
                assert!(
                    state == told || matches!(state, State::Ended(_)),
                    "seed {seed}: {key} was {told:?}, and is now {state:?}"
                );
            }
            _ => unreachable!("nothing else is asked"),
        }
    }
}

impl Process {
    fn tell_leaves(&mut self) {
        let doubt_round = self.state_machine.doubt_round();
        for leaf in &mut self.leaves {
            leaf.is_doubted &= doubt_round.is_some();
            let Some(connection) = leaf.connection.as_mut().filter(|_| !leaf.is_joining) else {
                continue;
            };
            if let Some(round) = doubt_round.filter(|&round| round > leaf.ping_round) {
                leaf.ping_round = round;
                connection.asked.push_back(ToLeaf::Ping(round));
            }
            if let Some(progress) = self.state_machine.replicated()
                && !leaf.is_doubted
                && leaf.reported.replace(progress) != Some(progress)
            {
                connection.asked.push_back(ToLeaf::Report(progress));
            }
        }
    }
}

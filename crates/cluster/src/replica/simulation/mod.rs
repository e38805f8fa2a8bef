//! Servers that exchange records under crashes, old and empty disks, pauses and partitions.
//!
//! Each step of each request and exchange happens at a moment that the seed picks, so any message
//! may be late, lost or overtaken. Each subject has one client, which goes round a cycle of changes,
//! and moves to another server while its earlier tries go on. Readers check that every answer is
//! linearizable, and that no sweep is ever half there.

mod histories;
mod machines;
mod resizing;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use jiff::Timestamp;

use super::*;
use crate::api::{RequestId, Sweep};
use crate::catalog::{AsOf, Part, PlannedRun};
use crate::{Hash, RunRecord, State};

const SEEDS: u64 = 150;
const STEPS: usize = 20_000;
const STEP: Duration = Duration::from_millis(2);
/// Even ones are runs that are saved and deleted. Odd ones are sweeps that are submitted, cancelled
/// and forgotten.
const SUBJECTS: usize = 6;

#[derive(Clone, Default)]
struct Folder {
    records: BTreeMap<Name, Sealed>,
    memory: Memory,
    /// The list of servers that it has stored, if that has ever changed.
    servers: Option<BTreeSet<usize>>,
}

#[derive(Default)]
struct Machine {
    folder: Folder,
    backup: Folder,
    replica: Option<Replica>,
    /// It has gone back to its backup, and has not caught up since.
    has_forgotten: bool,
    /// Machines reach each other if they are on the same side.
    side: u8,
}

/// What a client has asked for so far. Its changes are numbered from 1.
#[derive(Default, Clone, Copy)]
struct Client {
    asked: u64,
    /// The last change that has been confirmed, or shown to any reader.
    shown: u64,
    confirmed: u64,
}

enum Work {
    Ask {
        peer: usize,
    },
    Deliver {
        peer: usize,
        question: Question,
        offers: Vec<Sealed>,
    },
    Receive {
        peer: usize,
        question: Question,
        answer: Answer,
    },
    Fetch {
        peer: usize,
        question: Question,
        answer: Answer,
        names: Vec<Name>,
    },
    Read {
        subject: usize,
        at_least: u64,
        reading: Reading,
    },
    /// The steps of one try of a change. Its parts, if it has any, are stored with its date.
    Date {
        subject: usize,
        change: u64,
        reading: Reading,
    },
    Send {
        subject: usize,
        change: u64,
        date: i64,
    },
    Decide {
        subject: usize,
        change: u64,
        date: i64,
        reading: Reading,
    },
    Store {
        subject: usize,
        change: u64,
        record: Option<Sealed>,
    },
    Confirm {
        subject: usize,
        change: u64,
        reading: Reading,
    },
}

struct Task {
    server: usize,
    boot: Boot,
    /// It does not go on before this step.
    asleep_until: usize,
    work: Work,
}

struct World {
    rng: Rng,
    step: usize,
    is_calm: bool,
    /// How a reader begins.
    begin_read: fn(&mut Replica) -> Reading,
    /// How many of the first machines the cluster began with.
    founders: usize,
    machines: Vec<Machine>,
    clients: [Client; SUBJECTS],
    tasks: Vec<Task>,
    reads: usize,
    rollbacks: usize,
}

fn key(subject: usize) -> Hash {
    Hash::of(&subject.to_le_bytes())
}

/// How many changes bring a subject back to not being there.
fn cycle(subject: usize) -> u64 {
    2 + subject as u64 % 2
}

fn parts(subject: usize, change: u64) -> [Sealed; 2] {
    [0, 1].map(|part| {
        let key = Hash::of(format!("{subject} {change} {part}").as_bytes());
        let (scheme, varied, inputs) = Default::default();
        Part {
            jobs: None,
            runs: vec![PlannedRun { key, scheme, seed: 1, varied, inputs, needs_tables: true }],
        }
        .seal(key)
    })
}

/// The record of a change, as a server makes it. It is `None` if the change has been made.
fn record_of(catalog: &Catalog, subject: usize, change: u64, date: i64) -> Result<Option<Sealed>> {
    let (key, id, as_of) = (key(subject), RequestId::of(&(subject, change)), AsOf(Some(date)));
    let (name, submitted) = (change.to_string(), Timestamp::UNIX_EPOCH);
    let own_id = RequestId::of(&(subject, change, date));
    match (cycle(subject), change % cycle(subject)) {
        (_, 1) if catalog.knows(key, id) => Ok(None),
        (2, 1) => {
            let run = RunRecord::new(key, &name, "hpcc", 1, "ann");
            catalog
                .save(id, &RunRecord { state: State::Finished, submitted, ..run }, as_of)
                .map(Some)
        }
        (2, _) => catalog.delete(own_id, key, None, as_of),
        (_, 1) => {
            let owner = "ann".to_owned();
            let sweep = Sweep {
                id: key,
                name,
                owner,
                submitted,
                runs: 2,
                outline: key,
                is_cancelled: false,
                is_interactive: false,
                settings: String::new(),
            };
            catalog
                .submit(id, sweep, parts(subject, change).map(|it| it.name.0).into(), as_of)
                .map(Some)
        }
        (_, 2) => catalog.cancel(key, as_of),
        _ if catalog.sweep(key).is_none() => Ok(None),
        _ => catalog.forget(own_id, key, as_of).map(Some),
    }
}

/// The change that a catalog shows, or `None` if it shows that the subject is not there.
fn shown_by(catalog: &Catalog, subject: usize) -> Option<u64> {
    let Some(submission) = catalog.sweep(key(subject)) else {
        return catalog.run(key(subject))?.listing.words.split(' ').next()?.parse().ok();
    };
    let Sweep { name, is_cancelled, .. } = &submission.sweep;
    let state = if *is_cancelled { State::Cancelled } else { State::Queued };
    let states =
        catalog.runs_in(&submission.parts).map(|run| Some(catalog.run(run)?.listing.state));
    assert_eq!(Vec::from_iter(states), [Some(state); 2], "a sweep is not whole");
    Some(name.parse::<u64>().ok()? + u64::from(*is_cancelled))
}

impl World {
    fn new(seed: u64, servers: usize) -> Self {
        let mut world = Self {
            rng: Rng::with_seed(seed),
            step: 0,
            is_calm: false,
            begin_read: Replica::begin_reading,
            founders: servers,
            machines: (0..servers).map(|_| Machine::default()).collect(),
            clients: Default::default(),
            tasks: Vec::new(),
            reads: 0,
            rollbacks: 0,
        };
        (0..servers).for_each(|server| world.start(server));
        world
    }

    fn start(&mut self, server: usize) {
        let (founders, boot) = (0..self.founders, Boot(self.rng.u64(..)));
        let Machine { folder, replica: replica @ None, .. } = &mut self.machines[server] else {
            return;
        };
        let (machine, memory) = (server.to_string(), folder.memory.clone());
        let own = Standing::new(boot, "build", &machine, Disk::Unverified, memory);
        let records = folder.records.values().map(|it| (it.name, it.record.clone()));
        let servers = folder.servers.clone().unwrap_or(founders.collect());
        *replica = Some(Replica::open(server, servers.clone(), own, records));
        for peer in servers.into_iter().filter(|&peer| peer != server) {
            self.tasks.push(Task { server, boot, asleep_until: 0, work: Work::Ask { peer } });
        }
    }

    /// Fewer than a majority of disks have forgotten something at any one time.
    fn strike(&mut self) {
        let (servers, server) = (self.machines.len(), self.rng.usize(..self.machines.len()));
        let forgetful = self.machines.iter().filter(|it| it.has_forgotten).count();
        let machine = &mut self.machines[server];
        match self.rng.u8(..16) {
            0 => machine.replica = None,
            1 if self.rng.u8(..4) == 0 => self.machines.iter_mut().for_each(|it| it.replica = None),
            2 | 3 if forgetful + 1 < majority(servers) => {
                let backup =
                    if self.rng.u8(..4) == 0 { Folder::default() } else { machine.backup.clone() };
                (machine.folder, machine.replica, machine.has_forgotten) = (backup, None, true);
                self.rollbacks += 1;
                self.start(server);
            }
            4 | 5 => machine.backup = machine.folder.clone(),
            6 | 7 => machine.side = self.rng.u8(..2),
            8 | 9 => self.machines.iter_mut().for_each(|it| it.side = 0),
            10 => self.pause(server, 2000),
            _ => (0..servers).for_each(|server| self.start(server)),
        }
    }

    fn pause(&mut self, server: usize, most_steps: usize) {
        let until = self.step + self.rng.usize(..most_steps);
        let paused = self.tasks.iter_mut().filter(|task| task.server == server);
        paused.for_each(|task| task.asleep_until = until);
    }

    fn call(&mut self) {
        let (server, subject) = (self.rng.usize(..self.machines.len()), self.rng.usize(..SUBJECTS));
        self.call_for(server, subject, !self.is_calm);
    }

    fn call_for(&mut self, server: usize, subject: usize, may_ask_for_more: bool) {
        let (client, is_read) = (&mut self.clients[subject], self.rng.bool());
        let Some(replica) = &self.machines[server].replica else { return };
        if !replica.standing().is_caught_up || self.tasks.len() > 200 {
            return;
        }
        let boot = replica.standing().boot;
        if !is_read && client.confirmed == client.asked && may_ask_for_more {
            client.asked += 1;
        }
        let (change, at_least) = (client.asked, client.shown);
        let work = if is_read || client.confirmed == change {
            Work::Read { subject, at_least, reading: (self.begin_read)(self.replica(server)) }
        } else {
            if cycle(subject) == 3 && change % 3 == 1 {
                self.store(server, parts(subject, change).into(), None);
            }
            Work::Date { subject, change, reading: self.replica(server).begin_reading() }
        };
        self.tasks.push(Task { server, boot, asleep_until: 0, work });
    }

    fn replica(&mut self, server: usize) -> &mut Replica {
        self.machines[server].replica.as_mut().expect("it is running")
    }

    fn store(&mut self, server: usize, records: Vec<Sealed>, offer: Option<&Question>) {
        for sealed in records {
            if self.replica(server).needs(&sealed) {
                self.replica(server).hold(sealed.name, sealed.record.clone(), offer);
                self.machines[server].folder.records.insert(sealed.name, sealed);
            }
        }
    }

    fn admit(&mut self, server: usize, records: Vec<Sealed>) -> Vec<Sealed> {
        let now = STEP * self.step as u32;
        records.into_iter().filter_map(|it| self.replica(server).admit(it, now)).collect()
    }

    fn load(&self, server: usize, names: &[Name]) -> Option<Vec<Sealed>> {
        names.iter().map(|name| self.machines[server].folder.records.get(name).cloned()).collect()
    }

    fn can_reach(&mut self, server: usize, peer: usize) -> bool {
        let [one, other] = [server, peer].map(|it| &self.machines[it]);
        one.side == other.side && other.replica.is_some() && (self.is_calm || self.rng.u8(..30) > 0)
    }

    fn advance(&mut self) {
        self.step += 1;
        if !self.is_calm && self.rng.u8(..100) == 0 {
            self.strike();
        }
        if self.rng.u8(..8) == 0 {
            self.call();
        }
        self.run_some_tasks();
    }

    fn run_some_tasks(&mut self) {
        for _ in 0..self.tasks.len().div_ceil(8) {
            let Some(at) = self.rng.choice(0..self.tasks.len()) else { return };
            if self.tasks[at].asleep_until > self.step && !self.is_calm {
                continue;
            }
            let Task { server, boot, work, .. } = self.tasks.swap_remove(at);
            let replica = self.machines[server].replica.as_ref();
            let is_alive = replica.is_some_and(|it| it.standing().boot == boot);
            // A question may arrive after the server that asked it has died.
            if !is_alive && !matches!(work, Work::Deliver { .. }) {
                continue;
            }
            if let Some(work) = self.go_on(server, work) {
                let asleep_until =
                    self.step + if self.rng.u8(..100) == 0 { self.rng.usize(..1500) } else { 0 };
                self.tasks.push(Task { server, boot, asleep_until, work });
            }
            self.keep_house(server);
        }
    }

    fn keep_house(&mut self, server: usize) {
        let Machine { folder, replica: Some(replica), has_forgotten, .. } =
            &mut self.machines[server]
        else {
            return;
        };
        *has_forgotten &= !replica.standing().is_caught_up;
        if self.rng.u8(..20) == 0 {
            folder.memory = replica.standing().memory.clone();
            replica.take_obsolete().iter().for_each(|name| _ = folder.records.remove(name));
        }
    }

    fn go_on(&mut self, server: usize, work: Work) -> Option<Work> {
        let now = STEP * self.step as u32;
        Some(match work {
            Work::Ask { peer } => {
                let (question, names) = self.replica(server).question(peer);
                Work::Deliver {
                    peer,
                    question,
                    offers: self.load(server, &names).expect("they are held"),
                }
            }
            Work::Deliver { peer, question, offers } if self.can_reach(server, peer) => {
                if self.replica(peer).takes_offers_from(&question) {
                    let offers = self.admit(peer, offers);
                    self.store(peer, offers, Some(&question));
                }
                Work::Receive { peer, answer: self.replica(peer).answer(&question), question }
            }
            Work::Receive { peer, question, answer } => {
                match self.replica(server).receive(peer, &question, &answer, now) {
                    Some(names) => Work::Fetch { peer, question, answer, names },
                    None => Work::Ask { peer },
                }
            }
            Work::Fetch { peer, question, answer, names } => {
                let is_sent = names.is_empty() || self.can_reach(server, peer);
                if let Some(records) = self.load(peer, &names).filter(|_| is_sent) {
                    let records = self.admit(server, records);
                    let is_whole = records.len() == names.len();
                    self.store(server, records, None);
                    if is_whole {
                        self.replica(server).complete(peer, &question, answer);
                    }
                }
                Work::Ask { peer }
            }
            Work::Deliver { peer, .. } => Work::Ask { peer },
            work => return self.serve(server, work),
        })
    }

    fn serve(&mut self, server: usize, mut work: Work) -> Option<Work> {
        if let Work::Read { reading, .. }
        | Work::Date { reading, .. }
        | Work::Decide { reading, .. }
        | Work::Confirm { reading, .. } = &mut work
            && !self.replica(server).has_read(reading).ok()?
        {
            return Some(work);
        }
        let replica = self.machines[server].replica.as_mut()?;
        match work {
            Work::Read { subject, at_least, .. } => {
                let (shown, client) =
                    (shown_by(&replica.catalog, subject), &mut self.clients[subject]);
                let absent = at_least.next_multiple_of(cycle(subject));
                let (change, asked) = (shown.unwrap_or(absent), client.asked);
                assert!(
                    (at_least..=asked).contains(&change),
                    "server {server} shows {shown:?} of subject {subject}, which is at {at_least} to {asked}"
                );
                client.shown = client.shown.max(change);
                self.reads += 1;
                None
            }
            // A client sends a request only while it still waits for that change.
            Work::Date { subject, change, .. } => (self.clients[subject].confirmed < change)
                .then(|| Work::Send { subject, change, date: replica.catalog.time() }),
            Work::Send { subject, change, date } => {
                Some(Work::Decide { subject, change, date, reading: replica.begin_reading() })
            }
            Work::Decide { subject, change, date, .. } => {
                let record = record_of(&replica.catalog, subject, change, date).ok()?;
                Some(Work::Store { subject, change, record })
            }
            Work::Store { subject, change, record } => {
                self.store(server, Vec::from_iter(record), None);
                Some(Work::Confirm {
                    subject,
                    change,
                    reading: self.replica(server).begin_reading(),
                })
            }
            Work::Confirm { subject, change, .. } => {
                let client = &mut self.clients[subject];
                client.confirmed = client.confirmed.max(change);
                client.shown = client.shown.max(change);
                None
            }
            _ => unreachable!("exchanges are not requests"),
        }
    }

    fn has_converged(&self) -> bool {
        let replicas = self.machines.iter().flat_map(|it| &it.replica);
        let is_ready = |it: &&Replica| it.own.is_caught_up && it.unsettled.is_empty();
        let held =
            Vec::from_iter(replicas.filter(is_ready).map(|it| BTreeSet::from_iter(it.held())));
        held.len() == self.machines.len()
            && held.iter().all(|it| *it == held[0])
            && self.clients.iter().all(|client| client.confirmed == client.asked)
            && self.tasks.iter().all(|it| !matches!(it.work, Work::Store { .. }))
    }

    /// Once the faults end, every request must end and every server must hold the same records.
    fn heal(&mut self) {
        self.is_calm = true;
        for server in 0..self.machines.len() {
            self.machines[server].side = 0;
            self.start(server);
        }
        let end = self.step + STEPS;
        while !self.has_converged() {
            assert!(self.step < end, "the servers do not come to agree");
            self.advance();
        }
        for replica in self.machines.iter().flat_map(|it| &it.replica) {
            for (subject, client) in self.clients.iter().enumerate() {
                let last = Some(client.asked).filter(|it| it % cycle(subject) != 0);
                assert_eq!(shown_by(&replica.catalog, subject), last, "of subject {subject}");
            }
        }
    }
}

/// Names the seed of a simulation that fails.
struct Witness(u64);

impl Drop for Witness {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("the seed was {}", self.0);
        }
    }
}

fn simulate(servers: usize) {
    let (mut changes, mut reads, mut rollbacks) = (0, 0, 0);
    for seed in 0..SEEDS {
        let (_witness, mut world) = (Witness(seed), World::new(seed, servers));
        (0..STEPS).for_each(|_| world.advance());
        world.heal();
        changes += world.clients.iter().map(|client| client.confirmed).sum::<u64>();
        (reads, rollbacks) = (reads + world.reads, rollbacks + world.rollbacks);
    }
    println!("{changes} changes, {reads} reads and {rollbacks} disks rolled back");
    assert!(changes > 50 * SEEDS && reads as u64 > 100 * SEEDS && rollbacks as u64 > 5 * SEEDS);
}

#[test]
fn three_servers_answer_linearizably_under_crashes_old_disks_and_partitions() {
    simulate(3);
}

#[test]
fn five_servers_answer_linearizably_under_crashes_old_disks_and_partitions() {
    simulate(5);
}

#[test]
fn queries_are_linearizable_although_they_pass_over_records_that_most_stores_lack() {
    for seed in 0..SEEDS / 3 {
        let (_witness, mut world) = (Witness(seed), World::new(seed, 3 + seed as usize % 3));
        world.begin_read = Replica::begin_query;
        (0..STEPS).for_each(|_| world.advance());
        world.heal();
        assert!(world.reads > 0);
    }
}

#[test]
fn a_last_survivor_goes_on_from_its_own_time_although_the_clock_has_gone_back() {
    let mut world = World::new(0, 3);
    let earlier = world.replica(0).override_record(Timestamp::MAX);
    world.store(0, vec![earlier.clone()], None);
    assert!(
        world.replica(0).override_record(Timestamp::UNIX_EPOCH).record.time > earlier.record.time
    );
}

/// The seeds seldom draw this order of events.
#[test]
fn a_copy_that_was_lost_does_not_help_to_settle_a_record() {
    let mut world = World::new(0, 5);
    world.is_calm = true;
    let exchange = |world: &mut World, server, peer| {
        for _ in 0..3 {
            let mut work = world.go_on(server, Work::Ask { peer });
            while let Some(next) = work.filter(|it| !matches!(it, Work::Ask { .. })) {
                work = world.go_on(server, next);
            }
        }
    };
    for _ in 0..3 {
        for (server, peer) in (0..25).map(|it| (it / 5, it % 5)).filter(|it| it.0 != it.1) {
            exchange(&mut world, server, peer);
        }
    }
    let [record, _] = parts(1, 1);
    world.store(0, vec![record.clone()], None);
    exchange(&mut world, 0, 1);

    // Server 1 loses its copy, and catches up from three servers that have none.
    (world.machines[1].folder, world.machines[1].replica) = (Folder::default(), None);
    world.start(1);
    [2, 3, 4, 2, 3].into_iter().for_each(|peer| exchange(&mut world, 1, peer));
    assert!(world.replica(1).own.is_caught_up && !world.replica(1).holds(record.name));

    exchange(&mut world, 0, 2);
    assert!(!world.replica(0).unsettled.is_empty(), "only two of five stores have it");
    exchange(&mut world, 0, 3);
    assert!(world.replica(0).unsettled.is_empty());
}

//! The simulated world: NICs, their leaves and backups, and the network between them.

use std::collections::BTreeMap;

use fastrand::Rng;

use super::clients::{Clients, HOSTS};
use super::disks::{Backup, Disk, Leaf};
use crate::protocol::Outcome;
use crate::replication::{BackupRequest, BackupResponse};
use crate::state::{DurableState, Progress, Role};
use crate::state_machine::{ClientId, Effect, StateMachine};
use crate::{Config, Error, Freshness, LeafProgress};

const BACKUPS: usize = 3;
const FAULTY_NS: u64 = 1500;
/// The faults are followed by a quiet period, and then by a last few messages that must all be
/// delivered.
const QUIET_NS: u64 = 300;
const CLIENT: ClientId = 0;

/// NICs, leaves and backups crash under every profile. This says whose disks may then be old or
/// empty.
#[derive(Clone, Copy)]
pub struct FaultProfile {
    pub give_up_after_ns: u64,
    pub nics_forget: bool,
    pub leaves_forget: bool,
    pub backups_forget: bool,
    /// Whether every host has a second leaf, which is down. The first can then prove nothing alone.
    pub is_a_plane_dead: bool,
}

enum Event {
    Datagram {
        src: u32,
        bytes: Vec<u8>,
    },
    Sent {
        incarnation: u64,
        datagram_id: u64,
        is_acked: bool,
    },
    Report {
        connection: u64,
        progress: Progress,
    },
    Echo {
        connection: u64,
        leaf_progress: LeafProgress,
    },
    Request {
        index: usize,
        connection: u64,
        request: BackupRequest,
    },
    /// Without a response, the connection has ended.
    Response {
        index: usize,
        connection: u64,
        response: Option<BackupResponse>,
    },
    Restart,
}

#[derive(Default)]
struct Host {
    state_machine: Option<StateMachine>,
    incarnation: u64,
    disk: Disk<DurableState>,
    leaf: Leaf,
    backups: [Backup; BACKUPS],
}

pub struct World {
    seed: u64,
    profile: FaultProfile,
    rng: Rng,
    now_ns: u64,
    /// The chance of each fault on the way, in percent.
    loss: u32,
    hosts: Vec<Host>,
    events: BTreeMap<u64, Vec<(u32, Event)>>,
    clients: Clients,
    /// How often a NIC has fetched a backup's copy, and has refused to run, while faults were
    /// injected.
    pub restores: usize,
    pub refusals: usize,
}

impl World {
    pub fn run(seed: u64, profile: FaultProfile) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut world = Self {
            seed,
            profile,
            loss: rng.u32(..40),
            rng,
            now_ns: 0,
            hosts: (0..HOSTS).map(|_| Host::default()).collect(),
            events: [(0, (0..HOSTS).map(|id| (id, Event::Restart)).collect())].into(),
            clients: Clients::new(seed),
            restores: 0,
            refusals: 0,
        };
        world.run_for(FAULTY_NS, true);
        world.run_for(QUIET_NS, false);
        let (first_after_faults, refusals) = (world.clients.sent.len(), world.refusals);
        (0..HOSTS).for_each(|id| world.lose_all_but_one_copy(id));
        world.run_for(50, true);
        world.run_for(QUIET_NS, false);
        assert_eq!(world.refusals, refusals, "seed {seed}: a lost copy was not made again");
        world.clients.judge(first_after_faults);
        world.judge_record();
        world.hosts.clear();
        world
    }

    pub fn failures(&self) -> usize {
        self.clients.sent.iter().filter(|sent| sent.outcome == Some(Outcome::Failed)).count()
    }

    fn run_for(&mut self, span_ns: u64, is_sending: bool) {
        for _ in 0..span_ns {
            for (id, event) in self.events.remove(&self.now_ns).unwrap_or_default() {
                if let Err(error) = self.handle(id, event) {
                    self.refuse(id, &error);
                }
            }
            for id in 0..HOSTS {
                if is_sending && self.rng.u32(..20) == 0 {
                    self.clients.compose(id, &mut self.rng);
                }
                if self.draw_fault(1, 200) {
                    self.restart_leaf(id);
                }
                if self.draw_fault(1, 60) {
                    self.crash_backup(id);
                }
                if let Err(error) = self.poll(id) {
                    self.refuse(id, &error);
                }
            }
            self.now_ns += 1;
        }
    }

    fn draw_fault(&mut self, chances: u32, among: u32) -> bool {
        self.now_ns < FAULTY_NS && self.rng.u32(..among) < chances
    }

    fn later(&mut self, id: u32, within_ns: u64, event: Event) {
        let delay_ns = if self.now_ns < FAULTY_NS { self.rng.u64(1..=within_ns) } else { 1 };
        self.events.entry(self.now_ns + delay_ns).or_default().push((id, event));
    }

    fn handle(&mut self, id: u32, event: Event) -> Result<(), Error> {
        let host = &mut self.hosts[id as usize];
        match (event, &mut host.state_machine) {
            (Event::Restart, _) => self.restart(id),
            (Event::Datagram { src, bytes }, Some(state_machine)) => {
                state_machine.handle_datagram(src, &bytes, self.now_ns);
            }
            (Event::Sent { incarnation, datagram_id, is_acked }, Some(state_machine))
                if incarnation == host.incarnation =>
            {
                state_machine.handle_sent(datagram_id, self.now_ns, is_acked);
            }
            (Event::Report { connection, progress }, _) if connection == host.leaf.connection => {
                host.leaf.hear(progress);
                self.echo(id);
            }
            (Event::Echo { connection, leaf_progress }, Some(state_machine))
                if connection == host.leaf.connection =>
            {
                let progress = leaf_progress.progress;
                state_machine.set_is_a_leaf_down(self.profile.is_a_plane_dead);
                return state_machine.handle_leaf_progress(if self.profile.is_a_plane_dead {
                    LeafProgress { progress, ..LeafProgress::default() }
                } else {
                    leaf_progress
                });
            }
            (Event::Request { index, connection, request }, _) => {
                let backup = &mut host.backups[index];
                let is_up = backup.down_until_ns <= self.now_ns;
                let response = is_up.then(|| backup.serve(connection, &request)).flatten();
                self.later(id, 3, Event::Response { index, connection, response });
            }
            (Event::Response { index, connection, response }, Some(state_machine))
                if connection == host.backups[index].connection =>
            {
                if let Some(response) = response {
                    let is_copy = matches!(response, BackupResponse::Copy(_));
                    self.restores += usize::from(is_copy && self.now_ns < FAULTY_NS);
                    state_machine.handle_backup_response(index, response);
                } else {
                    host.backups[index].connection += 1;
                    state_machine.handle_backup_disconnect(index);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn echo(&mut self, id: u32) {
        let leaf = &self.hosts[id as usize].leaf;
        self.later(
            id,
            4,
            Event::Echo { connection: leaf.connection, leaf_progress: leaf.leaf_progress() },
        );
    }

    fn restart(&mut self, id: u32) {
        let config = Config {
            dir: "".into(),
            host: id,
            hosts: (0..HOSTS).collect(),
            backups: (HOSTS..).take(BACKUPS).collect(),
            remote_backups: Vec::new(),
            leaf: None,
            fabric_id: 0,
            resend_after_ns: 16,
            give_up_after_ns: self.profile.give_up_after_ns,
            token: String::new(),
        };
        let host = &mut self.hosts[id as usize];
        host.incarnation += 1;
        host.state_machine = Some(StateMachine::new(config, host.disk.read()));
        host.backups.iter_mut().for_each(|backup| backup.connection += 1);
        host.leaf.reconnect();
        self.clients.reconnect(id, &mut self.rng);
        self.echo(id);
    }

    fn crash(&mut self, id: u32) {
        if self.profile.nics_forget && self.draw_fault(1, 2) {
            self.hosts[id as usize].disk.spoil(&mut self.rng);
        }
        self.hosts[id as usize].state_machine = None;
        if self.draw_fault(1, 3) {
            self.restart_leaf(id);
        }
        self.later(id, 100, Event::Restart);
    }

    fn restart_leaf(&mut self, id: u32) {
        if self.profile.leaves_forget && self.draw_fault(1, 2) {
            self.hosts[id as usize].leaf.disk.spoil(&mut self.rng);
        }
        let leaf = &mut self.hosts[id as usize].leaf;
        leaf.is_current = false;
        leaf.is_vouched_for = false;
        leaf.reconnect();
        self.echo(id);
    }

    fn crash_backup(&mut self, id: u32) {
        let index = self.rng.usize(..BACKUPS);
        let forgets = self.profile.backups_forget && self.draw_fault(1, 2);
        let backup = &mut self.hosts[id as usize].backups[index];
        if forgets {
            backup.disk.spoil(&mut self.rng);
        }
        backup.down_until_ns = self.now_ns + self.rng.u64(..100);
        backup.restart();
        let connection = backup.connection;
        self.later(id, 8, Event::Response { index, connection, response: None });
    }

    /// Whatever the faults did to a backup, it must by now hold a whole copy again.
    fn lose_all_but_one_copy(&mut self, id: u32) {
        let (host, kept) = (&mut self.hosts[id as usize], self.rng.usize(..BACKUPS));
        host.disk.empty();
        host.leaf.disk.empty();
        for index in (0..BACKUPS).filter(|&index| index != kept) {
            host.backups[index].disk.empty();
        }
        self.restart_leaf(id);
        self.crash(id);
    }

    fn refuse(&mut self, id: u32, error: &Error) {
        let (seed, host) = (self.seed, &mut self.hosts[id as usize]);
        let leaf_lsn = host.leaf.disk.read().lsn;
        assert!(host.disk.read().lsn < leaf_lsn, "seed {seed}: a good disk is refused: {error}");
        for backup in &host.backups {
            let held = backup.lsn_open_to_nic();
            assert!(held < leaf_lsn, "seed {seed}: a backup has LSN {held}, and yet: {error}");
        }
        host.disk.put_back_latest();
        host.state_machine = None;
        self.refusals += 1;
        self.later(id, 100, Event::Restart);
    }

    /// A round as the endpoint does it, with a chance to crash between any two steps.
    fn poll(&mut self, id: u32) -> Result<(), Error> {
        let [before_sync, after_sync] = [(); 2].map(|()| self.draw_fault(1, 400));
        let host = &mut self.hosts[id as usize];
        let Some(state_machine) = &mut host.state_machine else { return Ok(()) };
        let requests = &mut self.clients.each[id as usize].requests;
        let taken =
            requests.iter().take_while(|it| state_machine.handle_request(CLIENT, it, self.now_ns));
        requests.drain(..taken.count());
        let entries = state_machine.decide(self.now_ns)?;
        if !entries.is_empty() && !before_sync {
            let mut state = host.disk.read();
            entries.into_iter().for_each(|entry| state.apply(entry));
            host.disk.write(state);
        }
        if before_sync || after_sync {
            self.crash(id);
            return Ok(());
        }
        let effects =
            state_machine.release().unwrap_or_else(|error| panic!("seed {}: {error}", self.seed));
        if state_machine.has_caught_up() {
            host.leaf.is_vouched_for =
                host.incarnation == 1 || state_machine.freshness() == Some(Freshness::Proven);
        }
        if let Some(progress) = state_machine.replicated()
            && host.leaf.reported.replace(progress) != Some(progress)
        {
            let connection = host.leaf.connection;
            self.later(id, 4, Event::Report { connection, progress });
        }
        for effect in effects {
            if self.draw_fault(1, 300) {
                self.crash(id);
                break;
            }
            self.carry_out(id, effect);
        }
        Ok(())
    }

    fn carry_out(&mut self, id: u32, effect: Effect) {
        let host = &mut self.hosts[id as usize];
        match effect {
            Effect::Datagram(datagram) => {
                let (incarnation, datagram_id) = (host.incarnation, datagram.datagram_id);
                let [is_lost, is_repeated, is_given_up] =
                    [(); 3].map(|()| self.draw_fault(self.loss, 100));
                let arrival = || Event::Datagram { src: id, bytes: datagram.bytes.clone() };
                if !is_lost {
                    self.later(datagram.dst, 8, arrival());
                }
                if is_repeated {
                    self.later(datagram.dst, 200, arrival());
                }
                self.later(
                    id,
                    12,
                    Event::Sent { incarnation, datagram_id, is_acked: !is_given_up },
                );
            }
            Effect::Reply(_, reply) => {
                host.state_machine.as_mut().unwrap().handle_written(
                    CLIENT,
                    1,
                    reply.payload().len(),
                );
                self.clients.hear(id, reply, &mut self.rng);
            }
            Effect::AskBackup(index, request) => {
                let backup = &mut host.backups[index];
                let is_query = matches!(request, BackupRequest::Query);
                backup.connection += u64::from(is_query);
                let connection = backup.connection;
                // A write may be so slow that it arrives after its NIC has died and restarted.
                let within_ns = if !is_query && self.draw_fault(1, 20) { 150 } else { 3 };
                self.later(id, within_ns, Event::Request { index, connection, request });
            }
        }
    }

    /// The record must have one row for each message that was sent, and one for each that arrived.
    fn judge_record(&self) {
        for (id, host) in (0..).zip(&self.hosts) {
            let history = host.disk.read().history();
            let received = history.iter().filter(|entry| entry.role == Role::Receiver).count();
            let sent = self.clients.sent.iter().filter(|sent| sent.src == id).count();
            let expected = (self.clients.each[id as usize].received.len(), sent);
            assert_eq!((received, history.len() - received), expected, "seed {}", self.seed);
        }
    }
}

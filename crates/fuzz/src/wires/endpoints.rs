//! Two hosts' messaging endpoints: the datagrams between them, the journal of one, and what its
//! backups say. Checksums are made right.

use std::fs;
use std::path::Path;

use fabric_messaging::fuzzing::{
    BackupRequest, BackupResponse, DurableState, Effect, StateMachine, open_journal,
};
use fabric_messaging::protocol::{Outgoing, Reply, Request};
use fabric_messaging::{Config, Error, LeafProgress};

use super::forger::{Forger, forgers, seeds};
use crate::Target;

pub const DATAGRAMS: Target =
    Target { name: "datagrams", run: datagrams, seeds: datagram_seeds, words: Vec::new };
pub const BACKUPS: Target =
    Target { name: "backups", run: backups, seeds: || seeds(3), words: Vec::new };
pub const JOURNAL: Target =
    Target { name: "journal", run: journal, seeds: || seeds(12), words: Vec::new };

const ROUND_NS: u64 = 10;
const ROUNDS: u64 = 24;
const HEADER_BYTES: usize = 12;

pub fn config(host: u32, dir: &Path) -> Config {
    Config {
        dir: dir.to_owned(),
        host,
        hosts: vec![0, 1, 2],
        backups: Vec::new(),
        remote_backups: Vec::new(),
        leaf: None,
        fabric_id: 7,
        resend_after_ns: 3 * ROUND_NS,
        give_up_after_ns: 8 * ROUND_NS,
        token: String::new(),
    }
}

/// Hosts 0 and 1, each with one client. Host 2 is dead.
pub struct Pair {
    pub state_machines: [StateMachine; 2],
    pub now_ns: u64,
    pub forgers: Vec<Forger>,
    /// Host 0's, as its journal holds them.
    commits: Vec<Vec<u8>>,
}

impl Pair {
    pub fn new(forgers: Vec<Forger>) -> Self {
        let state_machines = [0, 1]
            .map(|host| StateMachine::new(config(host, "".as_ref()), DurableState::default()));
        let mut pair = Self { state_machines, now_ns: 0, forgers, commits: Vec::new() };
        // An endpoint starts to serve a few rounds after it is first asked for something.
        for state_machine in &mut pair.state_machines {
            state_machine.handle_request(0, &Request::Receive { after: None }, 0);
        }
        for _ in 0..3 {
            pair.take_turns().expect("nothing has been forged yet");
        }
        pair.now_ns = 0;
        pair
    }

    /// Gives what the clients are told, or why an endpoint refuses to go on.
    pub fn take_turns(&mut self) -> Result<Vec<Reply>, Error> {
        self.now_ns += ROUND_NS;
        let (now_ns, mut replies) = (self.now_ns, Vec::new());
        for host in 0..2 {
            let state_machine = &mut self.state_machines[host];
            let entries = state_machine.decide(now_ns)?;
            if host == 0 {
                self.commits.push(postcard::to_stdvec(&entries).unwrap());
            }
            state_machine.handle_leaf_progress(LeafProgress {
                progress: state_machine.state().progress(),
                is_current: true,
                is_vouched_for: false,
            })?;
            for effect in state_machine.release()? {
                match effect {
                    Effect::Datagram(datagram) => {
                        let forged =
                            frame(&self.forgers[host].forge(&datagram.bytes[HEADER_BYTES..]));
                        if let Some(receiver) = self.state_machines.get_mut(datagram.dst as usize) {
                            receiver.handle_datagram(host as u32, &forged, now_ns);
                        }
                        self.state_machines[host].handle_sent(
                            datagram.datagram_id,
                            now_ns,
                            datagram.dst < 2,
                        );
                    }
                    Effect::Reply(client, reply) => {
                        self.state_machines[host].handle_written(client, 1, reply.payload().len());
                        replies.push(reply);
                    }
                    Effect::AskBackup(..) => unreachable!("they have no backups"),
                }
            }
        }
        Ok(replies)
    }

    /// A round in which each client sends something, and now and then reads or acknowledges.
    fn chatter(&mut self) -> Result<Vec<Reply>, Error> {
        let round = self.now_ns / ROUND_NS;
        for (host, state_machine) in (0..).zip(&mut self.state_machines) {
            let (key, payload) = (format!("k{round}"), vec![0x81; round as usize % 3].into());
            let dst = if round % 5 == 4 { 2 } else { 1 - host };
            let mut requests = vec![Request::Send(Outgoing { key, dst, priority: 3, payload })];
            requests.extend((round == 2).then_some(Request::Receive { after: None }));
            requests
                .extend((round % 4 == 3).then_some(Request::Acknowledge { position: round / 3 }));
            requests.iter().for_each(|it| _ = state_machine.handle_request(0, it, self.now_ns));
        }
        self.take_turns()
    }
}

fn frame(body: &[u8]) -> Vec<u8> {
    let length = (body.len() as u32).to_le_bytes();
    let [of_length, of_body] = [&length, body].map(|part| crc32fast::hash(part).to_le_bytes());
    [&length, &of_length, &of_body, body].concat()
}

/// These hosts have no backups, so neither says that it is storing a message. The last seed makes
/// host 1's datagrams say so, by changing their tag and cutting them off after it.
fn datagram_seeds() -> Vec<Vec<u8>> {
    let set_tag = [1, 0, 0, 6, 1, 0, 0, 0, 4, 0, 0, 0];
    let cut_off = [1, 0, 0, 6, 2, 0, 10, 0, 0, 0, 0, 0];
    [seeds(4), vec![[&[0][..], &set_tag, &cut_off].concat()]].concat()
}

fn datagrams(input: &[u8]) {
    let mut pair = Pair::new(forgers(input, 2).1);
    for reply in (0..ROUNDS).map_while(|_| pair.chatter().ok()).flatten() {
        super::clients::assert_readable(&reply);
    }
}

/// Forges the answers of a NIC's three backups. Each says that it is writing before it stores anything.
/// The NIC restarts twice with an empty disk, so that it also fetches a copy.
fn backups(input: &[u8]) {
    let (_, mut forgers) = forgers(input, 3);
    let config = Config { backups: vec![3, 4, 5], ..config(0, "".as_ref()) };
    let mut copies = [(); 3].map(|()| (DurableState::default(), None));
    let (mut leaf, mut accepted) = (LeafProgress::default(), 0);
    let mut run = |first_round: u64| -> Result<(), Error> {
        let mut nic = StateMachine::new(config.clone(), DurableState::default());
        for round in first_round..first_round + ROUNDS {
            let message =
                Outgoing { key: format!("k{round}"), dst: 2, priority: 3, payload: "hi".into() };
            nic.handle_request(0, &Request::Send(message), round * ROUND_NS);
            nic.handle_leaf_progress(leaf)?;
            nic.decide(round * ROUND_NS)?;
            for effect in nic.release()? {
                let Effect::AskBackup(index, request) = effect else {
                    accepted +=
                        usize::from(matches!(effect, Effect::Reply(_, Reply::Accepted { .. })));
                    continue;
                };
                let (copy, last_stored) = &mut copies[index];
                let is_write = matches!(request, BackupRequest::Append(_));
                let writing = is_write.then_some(Some(BackupResponse::Writing));
                for response in writing.into_iter().chain([request.apply_to(copy, last_stored)]) {
                    let sent = response.map(|it| postcard::to_stdvec(&it).unwrap());
                    let forged = sent.map(|bytes| forgers[index].forge(&bytes));
                    let Some(response) = forged.and_then(|it| postcard::from_bytes(&it).ok())
                    else {
                        nic.handle_backup_disconnect(index);
                        break;
                    };
                    nic.handle_backup_response(index, response);
                }
            }
            if let Some(progress) = nic.replicated() {
                leaf = LeafProgress {
                    progress: leaf.progress.join(progress),
                    is_current: true,
                    is_vouched_for: false,
                };
            }
        }
        Ok(())
    };
    let has_refused = (0..3).any(|life| run(life * ROUNDS).is_err());
    let is_honest = forgers.iter().all(Forger::is_honest);
    assert!(!is_honest || (accepted > 0 && !has_refused), "honest backups are not believed");
}

/// Corrupts a journal. The snapshot and the commits each have a forger, and a third damages the
/// whole file.
fn journal(input: &[u8]) {
    let (rounds, mut forgers) = forgers(input, 3);
    let mut pair = Pair::new(vec![Forger::default(); 2]);
    (0..rounds % ROUNDS as usize).for_each(|_| drop(pair.chatter()));
    // What the other host sent last must be committed first.
    drop(pair.state_machines[0].decide(pair.now_ns));
    let snapshot =
        postcard::to_stdvec(&((5_u32, 7_u128, 0_u32), pair.state_machines[0].state())).unwrap();
    pair.commits.clear();
    (0..ROUNDS / 2).for_each(|_| drop(pair.chatter()));
    let mut file = frame(&forgers[0].forge(&snapshot));
    file.extend(pair.commits.iter().flat_map(|commit| frame(&forgers[1].forge(commit))));
    let dir = super::scratch();
    fs::write(dir.path().join("journal"), forgers[2].forge(&file)).unwrap();

    let opened = open_journal(&config(0, dir.path()));
    assert!(opened.is_ok() || !forgers.iter().all(Forger::is_honest), "a valid journal is refused");
    let Ok(state) = opened else { return };
    // A NIC waits for its journal's time. The limit leaves the clock room to go on counting.
    pair.now_ns = pair.now_ns.max(state.latest_ns.min(u64::MAX / 2));
    // The endpoint goes on as host 0 of the pair, whose client is still there.
    pair.state_machines[0] = StateMachine::new(config(0, dir.path()), state);
    (0..ROUNDS / 2).for_each(|_| drop(pair.chatter()));
}

//! The state machine, its journal, its backups and its clients, as the NIC's event loop sees them.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::Instant;

use crate::journal::{Journal, Owner};
use crate::replication::{Dialer, JournalCopy, Link};
use crate::server::Server;
use crate::state::Entry;
use crate::state_machine::{Effect, StateMachine, WallClock};
use crate::{
    Config, Datagram, DiskWrite, Error, Freshness, LeafProgress, MAX_WRITE_TIME, PeerAnswers,
    PeerEvidence, Progress,
};

/// A host's messaging endpoint. Once it is open, no call waits for a slow disk.
pub struct Endpoint {
    state_machine: StateMachine,
    server: Server,
    /// It is away while a commit is being written.
    journal: Option<Journal>,
    journal_path: PathBuf,
    commit: Option<Commit>,
    damage: Option<Error>,
    /// One for each backup, in the order of the configuration.
    links: Vec<Link>,
    /// Datagrams since the last poll, with their sources.
    arrivals: Vec<(u32, Vec<u8>)>,
    /// Copies of the journal that have been offered since then.
    copies: Vec<JournalCopy>,
    polls: u64,
    /// After a failed write the durable state is ahead of the disk, and nothing more may be let
    /// out.
    failure: Option<Error>,
}

/// The entries of a round, on their way to the disk. The round goes on when they are there.
struct Commit {
    write: DiskWrite<Result<Journal, Error>>,
    began_at: Instant,
}

/// What is left of an endpoint that refuses to serve. Other hosts may be waiting for its evidence.
pub struct Witness(StateMachine);

impl Witness {
    /// What this host's journal proves about `peer`'s. It is complete, since this host will learn
    /// no more.
    pub fn evidence_about(&self, peer: u32) -> PeerEvidence {
        let mut evidence = self.0.evidence_about(peer);
        evidence.is_complete = true;
        evidence
    }
}

impl Endpoint {
    /// Opens or creates the journal. Serves clients on `listener`, and reaches its backups through
    /// `dialer`, with threads of its own.
    pub fn open(config: Config, listener: TcpListener, dialer: &Dialer) -> Result<Self, Error> {
        let owner = Owner::new(config.fabric_id, config.host);
        let journal_path = Self::journal_path(&config.dir);
        let (mut journal, state) = Journal::open_or_set_aside(&journal_path, owner)?;
        let server =
            Server::start(&config, listener).map_err(|error| Error::Listener(error.to_string()))?;
        let links = config.backups.iter().map(|&id| Link::new(id, dialer.clone())).collect();
        let state_machine = StateMachine::new(config, state);
        Ok(Self {
            state_machine,
            server,
            damage: journal.damage.take(),
            journal: Some(journal),
            journal_path,
            commit: None,
            links,
            arrivals: Vec::new(),
            copies: Vec::new(),
            polls: 0,
            failure: None,
        })
    }

    /// The file in which a NIC whose folder is `dir` keeps its own journal.
    pub fn journal_path(dir: &Path) -> PathBuf {
        dir.join("journal")
    }

    /// What was wrong with the journal, if it was corrupt and has been set aside.
    pub fn damage(&self) -> Option<&Error> {
        self.damage.as_ref()
    }

    /// The latest simulated time in the journal.
    pub fn latest_ns(&self) -> u64 {
        self.state_machine.state().latest_ns
    }

    /// The LSN of the journal's last entry.
    pub fn lsn(&self) -> u64 {
        self.state_machine.state().lsn
    }

    /// The LSN from which this process has begun its epoch, or would begin it.
    pub fn lsn_before_epoch(&self) -> u64 {
        self.state_machine.lsn_before_epoch()
    }

    /// Makes it reserve an epoch above this one, which a history that was given up may have used.
    pub fn set_spent_epoch(&mut self, epoch: u64) {
        self.state_machine.set_spent_epoch(epoch);
    }

    /// How far the journal is fsynced both here and at a quorum of backups. The NIC reports this to
    /// its leaves, which fsync it and echo it. There is none until the endpoint is about to serve.
    pub fn replicated(&self) -> Option<Progress> {
        self.state_machine.replicated()
    }

    /// Whether the journal is known to hold all that this host has ever confirmed.
    pub fn has_caught_up(&self) -> bool {
        self.state_machine.has_caught_up()
    }

    /// How sure it is that the copy which it catches up from is the latest, once it has chosen one.
    /// That is at least one poll before a backup's copy replaces the journal.
    pub fn freshness(&self) -> Option<Freshness> {
        self.state_machine.freshness()
    }

    /// A backup that does not answer, if the endpoint can get no further without one that does.
    pub fn awaited_backup(&self) -> Option<u32> {
        self.state_machine.awaited_backup()
    }

    /// Takes in the progress that the leaf has stored for this host. The endpoint answers nobody
    /// before the first call, and holds each reply back until the leaf has stored the LSN that it
    /// depends on.
    pub fn handle_leaf_progress(&mut self, leaf_progress: LeafProgress) -> Result<(), Error> {
        self.unless_failed(|endpoint| endpoint.state_machine.handle_leaf_progress(leaf_progress))
    }

    /// A leaf has restarted while this process ran, and may have forgotten a successor of it. Returns
    /// whether that leaf is doubted. It must then be told nothing until there is no [`Self::doubt_round`].
    pub fn handle_restarted_leaf(&mut self) -> bool {
        self.state_machine.handle_restarted_node()
    }

    /// While the endpoint has yet to show that it has no successor, the number to ping the leaves with.
    pub fn doubt_round(&self) -> Option<u64> {
        self.state_machine.doubt_round()
    }

    /// One of the host's leaves has had its time to answer, and has not.
    pub fn set_is_a_leaf_down(&mut self, is_a_leaf_down: bool) {
        self.state_machine.set_is_a_leaf_down(is_a_leaf_down);
    }

    /// Whether a leaf that is up is storing what it was last told, so that the wait fails no message.
    pub fn set_is_a_leaf_writing(&mut self, is_a_leaf_writing: bool) {
        self.state_machine.set_is_a_leaf_writing(is_a_leaf_writing);
    }

    /// No leaf is doubted, and each has answered the ping with this number.
    pub fn handle_leaves_pong(&mut self, round: u64) {
        self.state_machine.handle_leaves_pong(round);
    }

    /// Some leaf, which may be doubted, has answered the ping with this number.
    pub fn handle_any_leaf_pong(&mut self, round: u64) {
        self.state_machine.handle_any_leaf_pong(round);
    }

    /// Whether any disk has shown that an earlier process has run as this endpoint.
    pub fn has_predecessor(&self) -> bool {
        self.state_machine.has_predecessor()
    }

    /// An endpoint that is not yet serving begins to only when enough hosts have answered. That
    /// gives the caller time to collect their evidence. Until the first call, it waits for none.
    pub fn set_peer_answers(&mut self, peer_answers: PeerAnswers) {
        self.state_machine.set_peer_answers(peer_answers);
    }

    /// An operator has said that these hosts will never return, so none is awaited as a backup.
    pub fn set_gone_hosts(&mut self, hosts: BTreeSet<u32>) {
        self.state_machine.set_gone_hosts(hosts);
    }

    /// Whether it has caught up, and would begin to serve if it did not await its peers.
    pub fn is_asking_peers(&self) -> bool {
        self.state_machine.is_asking_peers()
    }

    /// Whether it only awaits its peers, and nothing that they or its backups have said speaks against its
    /// journal. A poll that succeeds does not show that, since a refusal waits for the disk like any effect.
    pub fn is_unchallenged(&self) -> bool {
        self.state_machine.is_unchallenged()
    }

    /// Whether it has caught up, and has a journal or has been asked to serve.
    pub fn is_in_use(&self) -> bool {
        self.state_machine.has_caught_up() && !self.state_machine.is_unused()
    }

    /// What this host's journal proves about `peer`'s.
    pub fn evidence_about(&self, peer: u32) -> PeerEvidence {
        self.state_machine.evidence_about(peer)
    }

    /// Takes in what `peer` knows of this host. If the journal has forgotten any of it, a later
    /// [`Self::poll`] fails.
    pub fn handle_peer_evidence(&mut self, peer: u32, evidence: PeerEvidence) {
        self.state_machine.handle_peer_evidence(peer, evidence);
    }

    /// Hangs up on its clients and its backups, and keeps only what it can tell other hosts.
    pub fn into_witness(self) -> Witness {
        Witness(self.state_machine)
    }

    /// Offers a `copy` from a node that is no backup. It replaces the journal if it is further on, and the
    /// endpoint has yet to catch up.
    pub fn restore(&mut self, copy: JournalCopy) {
        self.copies.push(copy);
    }

    /// A datagram has arrived whole.
    pub fn receive(&mut self, src: u32, bytes: Vec<u8>) {
        self.arrivals.push((src, bytes));
    }

    /// The clock has skipped or hurried through time that the rest of the fabric had left behind,
    /// which must not count towards giving a message up.
    pub fn handle_clock_leap(&mut self) {
        self.state_machine.handle_clock_leap();
    }

    /// A message is given up only once it has waited by this clock too. Call it before every
    /// [`Self::poll`], or never if the simulated clock is the only one.
    pub fn set_wall_clock(&mut self, wall_clock: WallClock) {
        self.state_machine.set_wall_clock(wall_clock);
    }

    /// The transport has been replaced, and has dropped every datagram that it had.
    pub fn handle_transport_reset(&mut self, now_ns: u64) {
        self.state_machine.handle_transport_reset(now_ns);
    }

    /// The transport has got more of a datagram across, but not yet all.
    pub fn handle_send_progress(&mut self, datagram_id: u64) {
        self.state_machine.handle_send_progress(datagram_id);
    }

    /// The transport is done with a datagram: acknowledged, or given up. Every datagram must come
    /// to this, since its stream sends no second copy before.
    pub fn sent(&mut self, datagram_id: u64, now_ns: u64, is_acked: bool) {
        self.state_machine.handle_sent(datagram_id, now_ns, is_acked);
    }

    /// Takes the place of [`Self::poll`] while the NIC has no transport. It takes no request, but lets
    /// clients come and go. After a second without either call, new clients get no welcome until the next.
    pub fn idle(&mut self) {
        self.server.note_alive();
        self.server.remove_closed(&mut self.state_machine);
    }

    /// Takes in clients' requests and backups' answers, commits with one fsync, and returns what to
    /// send. Call it after any other method, and as often as clients should be served.
    pub fn poll(&mut self, now_ns: u64) -> Result<Vec<Datagram>, Error> {
        let mut datagrams = Vec::new();
        self.unless_failed(|endpoint| endpoint.run_rounds(now_ns, &mut datagrams))?;
        Ok(datagrams)
    }

    fn carry_out(&mut self, effects: Vec<Effect>, datagrams: &mut Vec<Datagram>) {
        for effect in effects {
            match effect {
                Effect::Datagram(datagram) => datagrams.push(datagram),
                Effect::Reply(client, reply) => self.server.reply(client, reply),
                Effect::AskBackup(index, request) => self.links[index].request(request),
            }
        }
    }

    fn release(&mut self, datagrams: &mut Vec<Datagram>) -> Result<(), Error> {
        let effects = self.state_machine.release()?;
        self.carry_out(effects, datagrams);
        if !self.state_machine.needs_backups() {
            self.links.iter_mut().for_each(Link::close);
        }
        Ok(())
    }

    /// Ends the round that was waiting for the disk, if it can, and then runs the next as far as it can.
    fn run_rounds(&mut self, now_ns: u64, datagrams: &mut Vec<Datagram>) -> Result<(), Error> {
        self.end_round(datagrams)?;
        if let Some(journal) = self.journal.take() {
            // A NIC whose disk hangs welcomes nobody, so that its clients give it up.
            self.server.note_alive();
            let entries = self.decide(now_ns)?;
            if entries.is_empty() && !journal.has_finished_rewrite() {
                self.journal = Some(journal);
                self.release(datagrams)?;
            } else {
                self.start_commit(journal, entries)?;
                self.end_round(datagrams)?;
            }
        }
        if self.commit.as_ref().is_some_and(|it| it.began_at.elapsed() < MAX_WRITE_TIME) {
            let effects = self.state_machine.await_own_disk(&self.arrivals, now_ns);
            self.carry_out(effects, datagrams);
        }
        Ok(())
    }

    fn start_commit(&mut self, mut journal: Journal, entries: Vec<Entry>) -> Result<(), Error> {
        let write = DiskWrite::start(move || journal.write(&entries).map(|()| journal));
        let write = write.map_err(|error| Error::disk(&self.journal_path, &error))?;
        self.commit = Some(Commit { write, began_at: Instant::now() });
        Ok(())
    }

    /// Ends the round whose commit has reached the disk, if one has.
    fn end_round(&mut self, datagrams: &mut Vec<Datagram>) -> Result<(), Error> {
        let Some(written) = self.commit.as_mut().and_then(|it| it.write.take_result()) else {
            return Ok(());
        };
        self.commit = None;
        self.journal.insert(written?).rewrite_if_due(self.state_machine.state())?;
        self.release(datagrams)
    }

    fn decide(&mut self, now_ns: u64) -> Result<Vec<Entry>, Error> {
        self.copies.drain(..).for_each(|copy| self.state_machine.restore(copy.0));
        for (index, link) in self.links.iter_mut().enumerate() {
            link.report(index, &mut self.state_machine);
        }
        for (src, bytes) in self.arrivals.drain(..) {
            self.state_machine.handle_datagram(src, &bytes, now_ns);
        }
        self.polls += 1;
        self.server.forward_requests(&mut self.state_machine, now_ns, self.polls);
        self.state_machine.decide(now_ns)
    }

    fn unless_failed<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.failure.clone().map_or(Ok(()), Err)?;
        work(self).inspect_err(|error| self.failure = Some(error.clone()))
    }
}

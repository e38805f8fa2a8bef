//! Connects a host's messaging endpoint to the model's NIC and to its leaves.
//!
//! The endpoint's datagrams become the NIC's work requests, and the NIC's completions go back to
//! the endpoint. The journal's progress is reported to the leaves, whose answers let the endpoint
//! commit.

use std::collections::BTreeSet;
use std::time::Duration as WallTime;

use anyhow::{Context, Result};
use fabric_messaging::{
    Config, Endpoint, Error, Freshness, LeafProgress, PeerAnswers, PeerEvidence, WallClock, Witness,
};
use fabric_model::ids::NodeId;
use fabric_model::units::Time;
use fabric_model::verbs::Completion;

use super::acceptor::listen;
use super::backups::dialer;
use super::credentials::Key;
use super::device::Device;
use super::former_backups::FormerBackups;
use super::leaf_cache::LeafCache;
use super::leaves::Leaves;
use super::links::{LinkEvent, Links};
use super::peer_check::{self, PeerCheck};
use super::rollback_warning::RollbackWarning;
use super::wire::Socket;
use super::work_requests::datagram_id_of;
use crate::client_rows;
use crate::folder::Folder;
use crate::plan::Plan;
use crate::wiring::leaves_of;

/// How often a NIC that waits for other nodes looks whether an operator has said that a host is gone.
const GONE_HOSTS_PERIOD: WallTime = WallTime::from_millis(200);

/// A sender asks for a missing receipt after at most this share of `nic.give_up_after`, so that the question
/// and then the message can each be lost and resent in the time that is left.
const MAX_RECEIPT_WAIT: f64 = 0.125;

const CANNOT_WARN: &str = "cannot record whether the journal is known to be the latest";

pub(super) struct NicAdapter<'a> {
    folder: &'a Folder,
    host: NodeId,
    key: Key,
    endpoint: Endpoint,
    /// Whether anything has shown that an earlier process may have run as this NIC.
    may_have_restarted: bool,
    /// Whether it has caught up at any time. Until then its leaves keep the word of its predecessor.
    has_ever_caught_up: bool,
    peer_check: Option<PeerCheck>,
    /// The hosts that have called and said all that they know, of which the check has yet to hear.
    callers: BTreeSet<NodeId>,
    /// Whether the other hosts' answers would let it serve.
    has_heard_enough_peers: bool,
    former_backups: FormerBackups,
    leaves: Leaves,
    leaf_cache: LeafCache,
    warning: RollbackWarning,
    /// The hosts that an operator has said are gone for good, and when to look for them again.
    gone_hosts: BTreeSet<NodeId>,
    read_gone_hosts_at: WallTime,
    /// When it last had a link. Like the time above, this is by the node's waking time.
    linked_at: WallTime,
}

impl<'a> NicAdapter<'a> {
    pub fn open(folder: &'a Folder, plan: &Plan, host: NodeId, key: Key) -> Result<Self> {
        let (topology, nic) = (&plan.fabric.topology, &plan.fabric.settings.nic);
        let (dir, backups) = (&folder.node(host), plan.backups_of(host));
        let remote_backups = backups.iter().filter(|&&id| !plan.layout.is_here(id));
        let config = Config {
            dir: dir.to_owned(),
            host: host.0,
            hosts: topology
                .hosts()
                .filter(|&it| topology.connects(host, it))
                .map(|it| it.0)
                .collect(),
            backups: backups.iter().map(|id| id.0).collect(),
            remote_backups: remote_backups.map(|id| id.0).collect(),
            leaf: leaves_of(&plan.fabric, host).first().map(|id| id.0),
            fabric_id: plan.id,
            resend_after_ns: (nic.rto * 2)
                .min(nic.give_up_after.scaled(MAX_RECEIPT_WAIT))
                .as_nanos(),
            give_up_after_ns: nic.give_up_after.as_nanos(),
            token: plan.token.clone().context("the fabric has no token")?,
        };
        let listener = listen(plan.layout.listening_address(plan.layout.client_address(host)))?;
        let had_journal = Endpoint::journal_path(dir).exists();
        let mut warning = RollbackWarning::open(dir);
        if !had_journal {
            warning.note_lost_journal().context(CANNOT_WARN)?;
        }
        let mut endpoint = Endpoint::open(config, listener, &dialer(plan, host, &backups, key))?;
        if let Some(damage) = endpoint.damage() {
            crate::log(format_args!(
                "At the start, {damage}. It was set aside, to catch up afresh."
            ));
            warning.note_lost_journal().context(CANNOT_WARN)?;
        }
        let leaf_cache = LeafCache::open(folder, plan.id, host)?;
        endpoint.set_spent_epoch(leaf_cache.spent_epoch());
        Ok(Self {
            folder,
            host,
            key,
            endpoint,
            may_have_restarted: had_journal || leaf_cache.progress().lsn > 0,
            has_ever_caught_up: false,
            peer_check: None,
            callers: BTreeSet::new(),
            former_backups: FormerBackups::ask(folder, plan, host, key)?,
            leaves: Leaves::new(plan, host),
            leaf_cache,
            has_heard_enough_peers: false,
            warning,
            gone_hosts: BTreeSet::new(),
            read_gone_hosts_at: WallTime::ZERO,
            linked_at: WallTime::ZERO,
        })
    }

    /// Hangs up on its clients and its backups, and keeps only what it can tell other hosts.
    pub fn into_witness(self) -> Witness {
        self.endpoint.into_witness()
    }

    /// Whether its journal, a backup or a leaf has shown that an earlier process ran as this NIC.
    pub fn has_predecessor(&self) -> bool {
        self.endpoint.has_predecessor()
    }

    /// The latest simulated time in the journal.
    pub fn latest_time(&self) -> Time {
        client_rows::time(self.endpoint.latest_ns())
    }

    /// Whether it has caught up, and has a leaf to confirm what it commits.
    pub fn is_serving(&self) -> bool {
        self.leaves.has_any_answered()
            && self.endpoint.has_caught_up()
            && !self.endpoint.is_asking_peers()
            && (self.endpoint.is_in_use() || self.endpoint.doubt_round().is_none())
    }

    pub fn awaited_backup(&self) -> Option<NodeId> {
        self.former_backups.awaited().or(self.endpoint.awaited_backup().map(NodeId))
    }

    /// A host that this NIC waits for, because it may know that the journal is not the latest.
    pub fn unanswered_host(&self) -> Option<NodeId> {
        let unanswered = self.peer_check.as_ref().filter(|_| self.needs_every_host())?.unanswered();
        unanswered.filter(|id| !self.gone_hosts.contains(id)).min()
    }

    /// Whether an operator had said that `host` is gone for good, when this NIC last had to wait.
    pub fn is_gone(&self, host: NodeId) -> bool {
        self.gone_hosts.contains(&host)
    }

    /// Whether it has proof, or has seen no sign of an earlier process. In the second case it serves without
    /// asking any host, so a successor that takes its word risks no more than it does itself.
    fn knows_whole_history(&self) -> bool {
        let is_first = !self.may_have_restarted && !self.has_predecessor();
        self.endpoint.has_caught_up()
            && (is_first || self.endpoint.freshness() == Some(Freshness::Proven))
    }

    /// Has it tell its leaves once more whether it knows its host's whole history.
    pub fn vouch_again(&mut self) {
        self.leaves.forget_vouching();
    }

    fn needs_every_host(&self) -> bool {
        self.endpoint.is_asking_peers() && self.endpoint.freshness() != Some(Freshness::Proven)
    }

    /// Lets clients come and go while the NIC waits for its first link.
    pub fn idle(&mut self) {
        self.endpoint.idle();
    }

    pub fn handle_link_event(&mut self, peer: NodeId, event: &LinkEvent) {
        self.leaves.handle_link_event(peer, event, &mut self.endpoint);
    }

    /// The model's NIC has been switched off, with all the datagrams that it had.
    pub fn handle_device_reset(&mut self, now: Time) {
        self.endpoint.handle_transport_reset(now.as_nanos());
    }

    pub fn handle_clock_leap(&mut self) {
        self.endpoint.handle_clock_leap();
    }

    /// Answers a restarted NIC. If the answer is lost, that NIC calls again.
    pub fn answer_peer(&mut self, peer: NodeId, socket: Socket, evidence: PeerEvidence) {
        self.callers.extend(evidence.is_complete.then_some(peer));
        self.endpoint.handle_peer_evidence(peer.0, evidence);
        peer_check::answer(socket, self.endpoint.evidence_about(peer.0));
        // If this fails, the operator's word stands, as it would if the host had not called.
        _ = self.folder.unmark_gone(peer);
    }

    /// Keeps a restarted NIC from serving until the other hosts have said what they know of it.
    ///
    /// Calls between all pairs of hosts would be too many in a large fabric. So none is made in a
    /// new fabric, where nobody knows anything, or by a NIC that has no journal and no client.
    pub fn check_with_peers(
        &mut self,
        plan: &Plan,
        device: &Device<'_>,
        links: &Links<'_>,
    ) -> Result<()> {
        let is_waiting =
            !self.is_serving() || self.endpoint.doubt_round().is_some() || device.awaits_history;
        if is_waiting && links.uptime >= self.read_gone_hosts_at {
            self.read_gone_hosts_at = links.uptime + GONE_HOSTS_PERIOD;
            self.gone_hosts = self.folder.gone_hosts();
            self.endpoint.set_gone_hosts(self.gone_hosts.iter().map(|id| id.0).collect());
        }
        self.may_have_restarted |= device.has_restarted || self.has_predecessor();
        if self.may_have_restarted && self.endpoint.is_in_use() {
            let check =
                self.peer_check.get_or_insert_with(|| PeerCheck::new(plan, self.host, self.key));
            if !self.callers.is_empty() {
                check.count_as_answered(std::mem::take(&mut self.callers));
            }
            let has_proof = self.endpoint.freshness() == Some(Freshness::Proven);
            let can_do_without = |id| has_proof || self.gone_hosts.contains(&id);
            // A host that was only cut off calls nobody when it returns.
            for host in check.advance(plan, &mut self.endpoint, links.uptime, can_do_without) {
                _ = self.folder.unmark_gone(host);
            }
        }
        let is_gone = |id| self.gone_hosts.contains(&id);
        let answers = match &self.peer_check {
            None if self.may_have_restarted => PeerAnswers::Pending,
            None => PeerAnswers::NotAsked,
            Some(check) if !check.has_heard_all_that_are_up() => PeerAnswers::Pending,
            Some(check) if check.unanswered().all(is_gone) => PeerAnswers::FromAll,
            Some(_) => PeerAnswers::FromAllThatAreUp,
        };
        if answers == PeerAnswers::FromAll
            && self.needs_every_host()
            && let Some(gone) = self.peer_check.as_ref().and_then(|it| it.unanswered().min())
        {
            let why = "was said to be gone for good";
            self.warning.note_unheard(plan.name(gone), why).context(CANNOT_WARN)?;
        }
        self.has_heard_enough_peers = answers == PeerAnswers::FromAll
            || (answers == PeerAnswers::FromAllThatAreUp && !self.needs_every_host());
        // An old journal must not get a new epoch, or it would outrank a later copy that is put back.
        self.endpoint.set_peer_answers(if self.is_behind_note() {
            PeerAnswers::Pending
        } else {
            answers
        });
        Ok(())
    }

    /// Whether the journal lacks a change that this machine has seen the leaves confirm.
    fn is_behind_note(&self) -> bool {
        self.endpoint.lsn() < self.leaf_cache.needed_lsn()
    }

    /// Refuses a journal that only the note shows to be old. Other hosts are heard first, because
    /// an operator can overrule the note, and cannot overrule them. A NIC without a journal refuses only once
    /// it is needed, so that a copy which is put back before then mends it.
    fn check_note(&self) -> Result<(), Error> {
        let would_serve = self.endpoint.is_unchallenged() && self.has_heard_enough_peers;
        if !(would_serve && self.is_behind_note()) {
            return Ok(());
        }
        Err(Error::RolledBack {
            own_lsn: self.endpoint.lsn(),
            noted_lsn: self.leaf_cache.needed_lsn(),
            note: self.folder.leaf_cache(self.host),
        })
    }

    /// Tells the endpoint what its leaves know. For one that is down, that is what the leaves last said.
    fn handle_leaf_progress(&mut self, mut known: LeafProgress) -> Result<()> {
        let cached = self.leaf_cache.progress();
        if !self.leaves.have_all_answered() && !self.endpoint.has_caught_up() {
            known.progress = known.progress.join(cached);
        }
        self.endpoint.handle_leaf_progress(known)?;
        if self.is_serving() {
            self.leaf_cache.set(known.progress.join(cached), self.endpoint.lsn_before_epoch());
        }
        Ok(())
    }

    /// Answers the clients of a host that has no cable at all. It can never send or receive, so it has nothing
    /// to lose, and stands in for its own leaf.
    pub fn serve_without_cables(&mut self, now: Time) -> Result<()> {
        let progress = self.endpoint.replicated().unwrap_or_default();
        self.endpoint.handle_leaf_progress(LeafProgress {
            progress,
            is_current: true,
            is_vouched_for: false,
        })?;
        self.endpoint.poll(now.as_nanos())?;
        Ok(())
    }

    /// Gives the endpoint what the NIC has done up to `now`, and the NIC what the endpoint would
    /// send.
    pub fn serve(
        &mut self,
        plan: &Plan,
        now: Time,
        device: &mut Device<'_>,
        links: &mut Links<'_>,
    ) -> Result<()> {
        let datagram_id =
            |id| datagram_id_of(id).expect("only datagrams are posted as work requests");
        // The endpoint hears of all progress before it hears of any datagram that has ended.
        let mut ended = Vec::new();
        for completion in device.out.completions.drain(..) {
            match completion {
                Completion::Received { src, payload } => self.endpoint.receive(src.0, payload),
                Completion::Progress(id) => self.endpoint.handle_send_progress(datagram_id(id)),
                Completion::Sent { id, is_acked } => ended.push((id, is_acked)),
            }
        }
        for (id, is_acked) in ended {
            self.endpoint.sent(datagram_id(id), now.as_nanos(), is_acked);
        }
        if links.join_times().next().is_some() {
            self.linked_at = links.uptime;
        }
        let paced_ns = |span| plan.timing.in_simulated_time(span).as_nanos();
        self.endpoint.set_wall_clock(WallClock {
            awake_ns: paced_ns(links.uptime),
            unlinked_ns: paced_ns(links.uptime - self.linked_at),
        });
        for copy in self.former_backups.take_copies(&self.gone_hosts) {
            if copy.lsn() > self.endpoint.lsn() {
                self.warning.assess(Freshness::Doubtful, true).context(CANNOT_WARN)?;
                self.endpoint.restore(copy);
            }
        }
        // The endpoint does not begin to catch up until it is told what the leaves know.
        if self.former_backups.awaited().is_none()
            && let Some(leaf_progress) = self.leaves.progress(links.uptime)
        {
            self.handle_leaf_progress(leaf_progress)?;
            self.endpoint.set_is_a_leaf_down(!self.leaves.have_all_answered());
            self.endpoint.handle_any_leaf_pong(self.leaves.any_pong_round());
            if let Some(round) = self.leaves.pong_round() {
                self.endpoint.handle_leaves_pong(round);
            }
        }
        self.endpoint.set_is_a_leaf_writing(self.leaves.is_any_writing(links));
        let had_caught_up = self.endpoint.has_caught_up() && !self.endpoint.is_asking_peers();
        for datagram in self.endpoint.poll(now.as_nanos())? {
            device.post(now, datagram)?;
        }
        if let Some(freshness) = self.endpoint.freshness() {
            self.warning.assess(freshness, device.has_restarted).context(CANNOT_WARN)?;
        }
        self.check_note()?;
        // A dead plane must not stop a NIC, although its leaf may be the only one to know of a later journal.
        if !had_caught_up
            && self.is_serving()
            && self.may_have_restarted
            && self.endpoint.freshness() != Some(Freshness::Proven)
            && let Some(leaf) = self.leaves.unanswered()
        {
            let why = "was down, and may know of a later one";
            self.warning.note_unheard(plan.name(leaf), why).context(CANNOT_WARN)?;
        }
        self.leaves.ping(self.endpoint.doubt_round(), links);
        self.has_ever_caught_up |= self.endpoint.has_caught_up();
        if self.has_ever_caught_up {
            self.leaves.vouch(self.knows_whole_history(), links);
        }
        if let Some(progress) = self.endpoint.replicated() {
            self.leaves.report(progress, links);
            self.former_backups.forget();
        }
        Ok(())
    }
}

//! Connects a host's messaging endpoint to the model's NIC and to its leaf.
//!
//! The endpoint's datagrams become the NIC's work requests, and the NIC's completions go back to
//! the endpoint. The journal's progress is reported to the leaf, whose answers let the endpoint
//! commit.

use std::path::Path;
use std::time::{Duration as WallTime, Instant};

use anyhow::{Context, Result};
use fabric_messaging::{Config, Endpoint, PeerEvidence, Progress};
use fabric_model::ids::NodeId;
use fabric_model::units::Time;
use fabric_model::verbs::Completion;

use super::acceptor::listen;
use super::backups::dialer;
use super::device::Device;
use super::links::{LinkEvent, Links};
use super::peer_check::PeerCheck;
use super::rollback_warning::RollbackWarning;
use super::wire::{Message, Socket};
use super::work_requests::datagram_id_of;
use crate::client_rows;
use crate::plan::Plan;
use crate::wiring::leaf_of;

/// A new fabric's clock may be this far ahead of what a NIC's own age and the pace account for.
const MAX_HEAD_START: WallTime = WallTime::from_secs(1);

const CANNOT_WARN: &str = "cannot record whether the journal is known to be the latest";

pub(super) struct NicAdapter {
    host: NodeId,
    endpoint: Endpoint,
    started_at: Instant,
    /// Whether anything has shown that an earlier process may have run as this NIC.
    may_have_restarted: bool,
    peer_check: Option<PeerCheck>,
    leaf: Option<NodeId>,
    /// Whether the leaf has answered on the present connection, and what it was last told on it.
    has_leaf_answered: bool,
    reported: Option<Progress>,
    warning: RollbackWarning,
    /// Whether the fabric's folder shows an earlier process of this NIC. If every node has lost its
    /// disk, the fabric's clock starts again from zero, and this is the only sign of a restart.
    pub has_run_before: bool,
}

impl NicAdapter {
    pub fn open(dir: &Path, plan: &Plan, host: NodeId) -> Result<Self> {
        let (topology, nic) = (&plan.fabric.topology, &plan.fabric.settings.nic);
        let leaf = leaf_of(&plan.fabric, host);
        let config = Config {
            dir: dir.to_owned(),
            host: host.0,
            hosts: topology
                .hosts()
                .filter(|&it| topology.connects(host, it))
                .map(|it| it.0)
                .collect(),
            backups: plan.backups_of(host).iter().map(|id| id.0).collect(),
            leaf: leaf.map(|id| id.0),
            fabric_id: plan.id,
            resend_after_ns: (nic.rto * 2).as_nanos(),
            give_up_after_ns: nic.give_up_after.as_nanos(),
            token: plan.token.clone(),
        };
        let listener = listen(plan.layout.listening_address(plan.layout.client_address(host)))?;
        let had_journal = Endpoint::journal_path(dir).exists();
        let mut warning = RollbackWarning::open(dir);
        if !had_journal {
            warning.note_lost_journal().context(CANNOT_WARN)?;
        }
        let endpoint = Endpoint::open(config, listener, &dialer(plan, host))?;
        if let Some(damage) = endpoint.damage() {
            crate::log(format_args!(
                "At the start, {damage}. It was set aside, to catch up afresh."
            ));
            warning.note_lost_journal().context(CANNOT_WARN)?;
        }
        Ok(Self {
            host,
            endpoint,
            started_at: Instant::now(),
            may_have_restarted: had_journal,
            peer_check: None,
            leaf,
            has_leaf_answered: false,
            reported: None,
            warning,
            has_run_before: false,
        })
    }

    /// The latest simulated time in the journal.
    pub fn latest_time(&self) -> Time {
        client_rows::time(self.endpoint.latest_ns())
    }

    /// Whether it has caught up, and has a leaf to confirm what it commits.
    pub fn is_serving(&self) -> bool {
        self.has_leaf_answered && self.endpoint.has_caught_up() && !self.endpoint.is_asking_peers()
    }

    pub fn awaited_backup(&self) -> Option<NodeId> {
        self.endpoint.awaited_backup().map(NodeId)
    }

    /// A host that has not answered, and may know that this NIC's journal is not the latest.
    pub fn unanswered_host(&self) -> Option<NodeId> {
        self.peer_check.as_ref().filter(|_| self.warning.is_unverified())?.first_unanswered()
    }

    pub fn handle_link_event(&mut self, peer: NodeId, event: &LinkEvent) -> Result<()> {
        match *event {
            _ if Some(peer) != self.leaf => {}
            LinkEvent::Joined => {
                self.has_leaf_answered = false;
                self.reported = None;
            }
            LinkEvent::LeafProgress(leaf_progress) => {
                self.endpoint.handle_leaf_progress(leaf_progress)?;
                self.has_leaf_answered = true;
            }
            LinkEvent::Progress(_) => {}
        }
        Ok(())
    }

    pub fn handle_clock_leap(&mut self) {
        self.endpoint.handle_clock_leap();
    }

    /// Answers a restarted NIC. If the answer is lost, that NIC calls again.
    pub fn answer_peer(&mut self, peer: NodeId, mut socket: Socket, evidence: PeerEvidence) {
        self.endpoint.handle_peer_evidence(peer.0, evidence);
        socket.put(&Message::PeerEvidence(self.endpoint.evidence_about(peer.0)));
        _ = socket.flush();
    }

    /// Keeps a restarted NIC from serving until the other hosts have said what they know of it.
    ///
    /// Calls between all pairs of hosts would be too many in a large fabric. So none is made in a
    /// new fabric, where nobody knows anything, or by a NIC that has no journal and no client.
    pub fn check_with_peers(&mut self, plan: &Plan, device: &Device<'_>, links: &Links<'_>) {
        let own_age = plan.timing.in_simulated_time(self.started_at.elapsed() + MAX_HEAD_START);
        let is_fabric_older = links.frontier.elapsed() > own_age;
        self.may_have_restarted |= self.has_run_before || device.has_restarted || is_fabric_older;
        if self.may_have_restarted && self.endpoint.is_in_use() {
            let check = self.peer_check.get_or_insert_with(|| PeerCheck::new(plan, self.host));
            check.advance(plan, &mut self.endpoint, links.uptime);
        }
        let has_heard = self.peer_check.as_ref().is_some_and(PeerCheck::has_heard_all_that_are_up);
        self.endpoint.set_awaits_peers(self.may_have_restarted && !has_heard);
    }

    /// Gives the endpoint what the NIC has done up to `now`, and the NIC what the endpoint would
    /// send.
    pub fn serve(
        &mut self,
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
        for datagram in self.endpoint.poll(now.as_nanos())? {
            device.post(now, datagram)?;
        }
        self.update_warning(device).context(CANNOT_WARN)?;
        if let Some(progress) = self.endpoint.replicated()
            && self.has_leaf_answered
            && self.reported != Some(progress)
            && let Some(leaf) = self.leaf.and_then(|id| links.neighbour(id))
        {
            leaf.send_message(&Message::Progress(progress));
            self.reported = Some(progress);
        }
        Ok(())
    }

    fn update_warning(&mut self, device: &Device<'_>) -> std::io::Result<()> {
        if let Some(freshness) = self.endpoint.freshness() {
            self.warning.assess(freshness, device.has_restarted || self.has_run_before)?;
        }
        let have_all_answered =
            self.peer_check.as_ref().is_some_and(|check| check.first_unanswered().is_none());
        if self.warning.is_unverified() && have_all_answered {
            self.warning.note_verified()?;
        }
        Ok(())
    }
}

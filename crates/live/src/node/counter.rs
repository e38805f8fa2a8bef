//! Where a host's post office meets its NIC: parcels both ways, and marks to and from the leaf.

use std::path::Path;
use std::time::{Duration as WallTime, Instant};

use anyhow::{Context, Result};
use fabric_messaging::{Config, Office, Progress, Testimony};
use fabric_model::ids::NodeId;
use fabric_model::units::Time;
use fabric_model::verbs::Completion;

use super::backups::dialer;
use super::device::Device;
use super::links::{Links, News};
use super::lobby::listen;
use super::peer_check::PeerCheck;
use super::rollback_warning::RollbackWarning;
use super::wire::{Message, Socket};
use super::work_requests::ticket_of;
use crate::client_rows;
use crate::plan::Plan;
use crate::wiring::witness_of;

/// A new fabric's clock may be this far ahead of what a NIC's own age and the pace account for.
const MAX_HEAD_START: WallTime = WallTime::from_secs(1);

const CANNOT_WARN: &str = "cannot record whether the journal is known to be the latest";

pub(super) struct Counter {
    host: NodeId,
    office: Office,
    started_at: Instant,
    /// Whether anything has shown that this may not be the NIC's first life.
    may_have_restarted: bool,
    peer_check: Option<PeerCheck>,
    witness: Option<NodeId>,
    /// Whether the witness has spoken on this connection, and what it has been told on it.
    has_witness_spoken: bool,
    reported: Option<Progress>,
    warning: RollbackWarning,
    /// Whether the fabric's folder shows an earlier process of this NIC. If every node has lost its
    /// disk, the fabric's clock starts again from zero, and this is the only sign of a restart.
    pub has_run_before: bool,
}

impl Counter {
    pub fn open(dir: &Path, plan: &Plan, host: NodeId) -> Result<Self> {
        let (topology, nic) = (&plan.fabric.topology, &plan.fabric.settings.nic);
        let witness = witness_of(&plan.fabric, host);
        let config = Config {
            dir: dir.to_owned(),
            host: host.0,
            hosts: topology
                .hosts()
                .filter(|&it| topology.connects(host, it))
                .map(|it| it.0)
                .collect(),
            backups: plan.backups_of(host).iter().map(|id| id.0).collect(),
            leaf: witness.map(|id| id.0),
            fabric_id: plan.id,
            resend_after_ns: (nic.rto * 2).as_nanos(),
            give_up_after_ns: nic.give_up_after.as_nanos(),
            token: plan.token.clone(),
        };
        let listener = listen(plan.layout.listening_address(plan.layout.client_address(host)))?;
        let had_journal = Office::journal_path(dir).exists();
        let mut warning = RollbackWarning::open(dir);
        if !had_journal {
            warning.note_lost_journal().context(CANNOT_WARN)?;
        }
        let office = Office::open(config, listener, &dialer(plan, host))?;
        if let Some(damage) = office.damage() {
            crate::log(format_args!(
                "At the start, {damage}. It was set aside, to catch up afresh."
            ));
            warning.note_lost_journal().context(CANNOT_WARN)?;
        }
        Ok(Self {
            host,
            office,
            started_at: Instant::now(),
            may_have_restarted: had_journal,
            peer_check: None,
            witness,
            has_witness_spoken: false,
            reported: None,
            warning,
            has_run_before: false,
        })
    }

    /// The latest simulated time in the journal.
    pub fn latest_time(&self) -> Time {
        client_rows::time(self.office.latest_ns())
    }

    /// Whether it has caught up, and has a leaf to confirm what it commits.
    pub fn is_serving(&self) -> bool {
        self.has_witness_spoken && self.office.has_caught_up() && !self.office.is_asking_peers()
    }

    pub fn awaited_backup(&self) -> Option<NodeId> {
        self.office.awaited_backup().map(NodeId)
    }

    /// A host that has not answered, and may know that this NIC's journal is not the latest.
    pub fn unanswered_host(&self) -> Option<NodeId> {
        self.peer_check.as_ref().filter(|_| self.warning.is_unverified())?.first_unanswered()
    }

    pub fn hear(&mut self, peer: NodeId, news: &News) -> Result<()> {
        match *news {
            _ if Some(peer) != self.witness => {}
            News::Joined => {
                self.has_witness_spoken = false;
                self.reported = None;
            }
            News::Witnessed(witnessed) => {
                self.office.witnessed(witnessed)?;
                self.has_witness_spoken = true;
            }
            News::Progress(_) => {}
        }
        Ok(())
    }

    /// Answers a restarted NIC. If the answer is lost, that NIC calls again.
    pub fn answer_peer(&mut self, peer: NodeId, mut socket: Socket, testimony: Testimony) {
        self.office.hear_testimony(peer.0, testimony);
        socket.put(&Message::Testimony(self.office.testimony(peer.0)));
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
        if self.may_have_restarted && self.office.is_in_use() {
            let check = self.peer_check.get_or_insert_with(|| PeerCheck::new(plan, self.host));
            check.advance(plan, &mut self.office, links.awake);
        }
        let has_heard = self.peer_check.as_ref().is_some_and(PeerCheck::has_heard_all_that_are_up);
        self.office.set_awaits_peers(self.may_have_restarted && !has_heard);
    }

    /// Gives the office what the NIC has done up to `now`, and the NIC what the office would send.
    pub fn serve(
        &mut self,
        now: Time,
        device: &mut Device<'_>,
        links: &mut Links<'_>,
    ) -> Result<()> {
        let ticket = |id| ticket_of(id).expect("only parcels are posted as work requests");
        // The office hears of all progress before it hears of any parcel that has ended.
        let mut ended = Vec::new();
        for completion in device.out.completions.drain(..) {
            match completion {
                Completion::Received { src, payload } => self.office.receive(src.0, payload),
                Completion::Progress(id) => self.office.moved(ticket(id)),
                Completion::Sent { id, is_acked } => ended.push((id, is_acked)),
            }
        }
        for (id, is_acked) in ended {
            self.office.sent(ticket(id), now.as_nanos(), is_acked);
        }
        for parcel in self.office.poll(now.as_nanos())? {
            device.post(now, parcel)?;
        }
        self.update_warning(device).context(CANNOT_WARN)?;
        if let Some(progress) = self.office.replicated()
            && self.has_witness_spoken
            && self.reported != Some(progress)
            && let Some(witness) = self.witness.and_then(|id| links.neighbour(id))
        {
            witness.tell(&Message::Progress(progress));
            self.reported = Some(progress);
        }
        Ok(())
    }

    fn update_warning(&mut self, device: &Device<'_>) -> std::io::Result<()> {
        if let Some(freshness) = self.office.freshness() {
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

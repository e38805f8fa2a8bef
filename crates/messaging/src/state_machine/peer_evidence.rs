//! What one host's journal proves about another's.
//!
//! If a NIC, its leaf and all its backups go back in time together, none of them can tell. But a
//! host that exchanged messages with it still holds its receipts or its messages. So a NIC that has
//! restarted compares its journal with what the other hosts hold, before it serves anyone.

use std::collections::BTreeSet;
use std::mem;

use serde::{Deserialize, Serialize};

use super::{Stage, StateMachine};
use crate::state::{Entry, Receipt, StreamId};

/// What a host knows of its streams with one peer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PeerEvidence {
    /// Whether the host has caught up. If not, what it says is true, but it may soon know more.
    pub is_complete: bool,
    streams: Vec<StreamEvidence>,
}

/// How many of the other hosts have said what they know of this one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PeerAnswers {
    /// None has been asked, because the caller has seen no sign of a restart.
    NotAsked,
    /// Some host has neither answered nor been found to be down.
    Pending,
    /// That is enough only for an endpoint whose copy is [`super::Freshness::Proven`].
    FromAllThatAreUp,
    /// Every host has answered, or is gone for good.
    FromAll,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct StreamEvidence {
    priority: u8,
    /// How many of the host's messages the peer has confirmed.
    confirmed: u64,
    /// How far the host has got with the peer's messages.
    receipt: Receipt,
}

impl StateMachine {
    /// What this host can tell `peer` about how far the peer's journal has been.
    pub fn evidence_about(&self, peer: u32) -> PeerEvidence {
        let streams = (0..8).map(|priority| {
            let stream = StreamId { peer, priority };
            let confirmed = self.state.outbox.stream(stream).confirmed;
            StreamEvidence { priority, confirmed, receipt: self.state.inbox.receipt(stream) }
        });
        let streams = streams.filter(|it| it.confirmed > 0 || it.receipt.next > 0).collect();
        PeerEvidence { is_complete: self.has_caught_up(), streams }
    }

    /// Keeps what `peer` has said until the durable state has caught up and can be compared with
    /// it.
    pub fn handle_peer_evidence(&mut self, peer: u32, evidence: PeerEvidence) {
        if self.config.hosts.contains(&peer) {
            self.is_needed |= !evidence.streams.is_empty();
            self.peer_evidence.insert(peer, evidence);
        }
    }

    /// An endpoint that is not yet serving begins to only when enough hosts have answered.
    pub fn set_peer_answers(&mut self, peer_answers: PeerAnswers) {
        self.peer_answers = peer_answers;
    }

    /// An operator has said that these hosts will never return, so none is awaited as a backup.
    pub fn set_gone_hosts(&mut self, hosts: BTreeSet<u32>) {
        self.gone_hosts = hosts;
    }

    /// Whether it has caught up, and waits only to hear what its peers know.
    pub fn is_asking_peers(&self) -> bool {
        self.stage == Stage::AskingPeers
    }

    /// Whether it only awaits its peers, and the durable state has been found to agree with all that they and
    /// the backups have said.
    pub fn is_unchallenged(&self) -> bool {
        self.is_asking_peers()
            && self.have_backups_answered()
            && self.peer_evidence.is_empty()
            && self.state.found_behind.is_none()
    }

    pub(super) fn check_peer_evidence(&mut self) {
        for (peer, evidence) in mem::take(&mut self.peer_evidence) {
            for StreamEvidence { priority, confirmed, receipt } in evidence.streams {
                let stream = StreamId { peer, priority };
                if self.state.found_behind.is_none() && self.check_confirmed(stream, confirmed) {
                    self.check_receipt(stream, receipt);
                }
            }
        }
    }

    /// Returns whether the inbox has had as many messages as their sender holds receipts for. If it
    /// has not, the endpoint stops.
    pub(super) fn check_confirmed(&mut self, stream: StreamId, confirmed: u64) -> bool {
        let next = self.state.inbox.receipt(stream).next;
        if confirmed > next {
            let evidence = format!(
                "host {} holds its receipt for {confirmed} messages at priority {}, but its \
                 journal knows of {next}",
                stream.peer, stream.priority
            );
            self.record(Entry::FoundBehind { evidence });
        }
        confirmed <= next
    }

    /// Returns whether the outbox accounts for what its receiver has had. If it does not, the
    /// endpoint stops.
    pub(super) fn check_receipt(&mut self, stream: StreamId, receipt: Receipt) -> bool {
        let agrees = self.state.outbox.stream(stream).agrees_with(receipt);
        if !agrees {
            let evidence = format!(
                "host {} has had {} messages from it at priority {}, and its journal does not \
                 account for them",
                stream.peer, receipt.next, stream.priority
            );
            self.record(Entry::FoundBehind { evidence });
        }
        agrees
    }
}

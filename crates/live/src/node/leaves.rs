//! A NIC's end of the exchange with its leaves, which store how far its journal has got.
//!
//! Any one leaf may confirm a position, so that a host with several outlasts the loss of a plane.
//! Only all of them together can therefore prove that no later position was ever confirmed.

use std::collections::BTreeMap;
use std::time::Duration as WallTime;

use fabric_messaging::{Endpoint, LeafProgress, MAX_WRITE_TIME, Progress};
use fabric_model::ids::NodeId;

use super::links::{LinkEvent, Links};
use super::wire::Message;
use crate::plan::Plan;
use crate::wiring::leaves_of;

pub(super) struct Leaves {
    each: BTreeMap<NodeId, Leaf>,
    /// How long the other leaves are awaited once the first has answered.
    silence: WallTime,
    /// When that was, by the node's waking time.
    first_answer_at: Option<WallTime>,
}

/// What has been said on the present connection to a leaf.
#[derive(Default)]
struct Leaf {
    /// Whether the leaf has restarted, and may have forgotten a successor of this process. One that is
    /// met for the first time may have too, if it was down when this process started.
    is_doubted: bool,
    /// The number of the last ping that it was sent, and that of the last which it has answered.
    ping_round: u64,
    pong_round: u64,
    answer: Option<LeafProgress>,
    reported: Option<Progress>,
    vouched: Option<bool>,
    /// Since when it has owed an answer to a report, without giving any.
    writing_since: Option<WallTime>,
}

impl Leaves {
    pub fn new(plan: &Plan, host: NodeId) -> Self {
        let each = leaves_of(&plan.fabric, host).into_iter().map(|id| (id, Leaf::default()));
        Self { each: each.collect(), silence: plan.timing.silence, first_answer_at: None }
    }

    pub fn handle_link_event(&mut self, peer: NodeId, event: &LinkEvent, endpoint: &mut Endpoint) {
        let Some(leaf) = self.each.get_mut(&peer) else { return };
        match *event {
            LinkEvent::Joined(_) => *leaf = Leaf::default(),
            LinkEvent::LeafProgress(answer) => {
                leaf.writing_since = None;
                if leaf.answer.replace(answer).is_none() && !answer.is_current {
                    leaf.is_doubted = endpoint.handle_restarted_leaf();
                }
            }
            LinkEvent::Pong(round) => leaf.pong_round = leaf.pong_round.max(round),
            LinkEvent::Progress(_)
            | LinkEvent::Vouch(_)
            | LinkEvent::Outcomes { .. }
            | LinkEvent::Bookmark(_)
            | LinkEvent::Relaying(_)
            | LinkEvent::LoadLeftOut => {}
        }
    }

    pub fn has_any_answered(&self) -> bool {
        self.each.values().any(|leaf| leaf.answer.is_some())
    }

    pub fn have_all_answered(&self) -> bool {
        self.unanswered().is_none()
    }

    /// Returns a leaf that has not answered, if there is one.
    pub fn unanswered(&self) -> Option<NodeId> {
        self.each.iter().find(|(_, leaf)| leaf.answer.is_none()).map(|(&id, _)| id)
    }

    /// What the leaves know together. There is nothing until all have answered or had their time,
    /// so that a leaf which is merely slower than another does not cost the NIC its proof.
    pub fn progress(&mut self, uptime: WallTime) -> Option<LeafProgress> {
        let answers = || self.each.values().map(|leaf| leaf.answer);
        let progress = answers().flatten().map(|answer| answer.progress).reduce(Progress::join)?;
        let is_current = answers().all(|answer| answer.is_some_and(|it| it.is_current));
        let is_vouched_for = answers().all(|answer| answer.is_some_and(|it| it.is_vouched_for));
        let have_all_answered = self.have_all_answered();
        let is_overdue = uptime >= *self.first_answer_at.get_or_insert(uptime) + self.silence;
        (have_all_answered || is_overdue).then_some(LeafProgress {
            progress,
            is_current,
            is_vouched_for,
        })
    }

    /// The latest ping that every leaf has answered, if none of them is doubted.
    pub fn pong_round(&self) -> Option<u64> {
        let round =
            |leaf: &Leaf| (leaf.answer.is_some() && !leaf.is_doubted).then_some(leaf.pong_round);
        self.each.values().map(round).min()?
    }

    /// The latest ping that any leaf has answered.
    pub fn any_pong_round(&self) -> u64 {
        self.each.values().map(|leaf| leaf.pong_round).max().unwrap_or(0)
    }

    /// Pings the leaves while the endpoint has a `doubt_round`, and doubts none of them after that.
    pub fn ping(&mut self, doubt_round: Option<u64>, links: &mut Links<'_>) {
        for (&id, leaf) in &mut self.each {
            leaf.is_doubted &= doubt_round.is_some();
            if let Some(round) = doubt_round.filter(|&round| round > leaf.ping_round)
                && leaf.answer.is_some()
                && let Some(neighbour) = links.neighbour(id)
            {
                leaf.ping_round = round;
                neighbour.send_message(&Message::Ping(round));
            }
        }
    }

    /// Tells each leaf that has answered whether this process `is_sure` of its host's whole history. It cannot
    /// be sure towards a leaf that is doubted, which may have forgotten a successor.
    pub fn vouch(&mut self, is_sure: bool, links: &mut Links<'_>) {
        for (&id, leaf) in &mut self.each {
            let is_sure = is_sure && !leaf.is_doubted;
            if leaf.answer.is_some()
                && leaf.vouched.replace(is_sure) != Some(is_sure)
                && let Some(neighbour) = links.neighbour(id)
            {
                neighbour.send_message(&Message::Vouch(is_sure));
            }
        }
    }

    /// Whether a leaf that is connected has yet to store what it was told, and its disk may only be slow.
    pub fn is_any_writing(&mut self, links: &mut Links<'_>) -> bool {
        let (uptime, mut is_any_writing) = (links.uptime, false);
        for (&id, leaf) in &mut self.each {
            let stored = leaf.answer.unwrap_or_default().progress;
            let is_owing = leaf.reported.is_some_and(|it| stored.join(it) != stored)
                && links.neighbour(id).is_some_and(|it| it.joined_at().is_some());
            is_any_writing |=
                is_owing && uptime < *leaf.writing_since.get_or_insert(uptime) + MAX_WRITE_TIME;
        }
        is_any_writing
    }

    pub fn forget_vouching(&mut self) {
        self.each.values_mut().for_each(|leaf| leaf.vouched = None);
    }

    /// Tells each leaf that has answered how far the journal has got, unless it has been told or is doubted.
    pub fn report(&mut self, progress: Progress, links: &mut Links<'_>) {
        for (&id, leaf) in &mut self.each {
            if leaf.answer.is_some()
                && !leaf.is_doubted
                && leaf.reported.replace(progress) != Some(progress)
                && let Some(neighbour) = links.neighbour(id)
            {
                neighbour.send_message(&Message::Progress(progress));
            }
        }
    }
}

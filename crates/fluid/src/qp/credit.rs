//! Receiver-driven credit. A receiver divides its link among the QPs that ask, and each grant reaches its
//! QP a round trip after the QP asked.

use std::collections::VecDeque;

use fabric_model::schemes::{CcEvent, CreditRules, GrantConfig};
use fabric_model::units::{Duration, Rate};
use serde::{Deserialize, Serialize};

use super::Qp;
use super::control::Control;
use super::unasked::BusyPeriod;
use crate::board::LinkId;
use crate::clock::Picos;
use crate::context::Context;

/// The credit of one QP. All amounts are bytes on the wire.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Credit {
    /// What the QP may send now.
    pub balance: u64,
    /// The speculative credit that it keeps only if its receiver's link has room.
    spare: u64,
    /// When each grant arrives that is on its way, with its amount, and the sum of those.
    grants: VecDeque<(Picos, u64)>,
    coming: u64,
    /// What the QP asks for in this step.
    asked: u64,
    /// Its weight at the receiver, which does not fall while it gets less than it asks for. Grants go in turn, so a QP
    /// keeps its share up to the end of its message.
    weight: u64,
    /// What it counts for in this step.
    claim: u64,
    /// The bytes by which it has yet to get ahead of an even share; see [`Qp::join_turns`].
    lead: u64,
    /// Whether its last grant was less than it had asked for.
    is_contested: bool,
    /// Under RCCC, the credit for which it has room beyond what it asks for.
    room: u64,
    pub period: BusyPeriod,
}

impl Qp {
    /// Notes that the QP begins to ask for credit, after so many `others` of its NIC.
    ///
    /// Grants go in turn, so each QP stays ahead of those that asked later, by up to a grant. The first gets one more, before
    /// the next request arrives. A chain of hops multiplies these differences; see `journal/975-turns-of-grants.md`.
    pub fn join_turns(&mut self, others: impl FnOnce() -> usize, cx: &Context<'_>) {
        if let (Some(credit), Some(config)) = (&mut self.credit, &cx.net.fabric.needs.granting) {
            credit.lead = 2 * u64::from(config.packets) * cx.net.packet / (others() as u64 + 1);
        }
    }
}

impl Credit {
    /// Gives a QP that was idle what it may send unasked. Under RCCC it may do so only until it has heard from the
    /// receiver, which takes a `round_trip` and a `step`. A receiver that has room then grants the rest unasked.
    ///
    /// Whatever exceeds the receiver's `intake` stays queued for as long as the QP is busy, since grants only replace what
    /// leaves. So the step and the rest count at that rate, if it is the lower one.
    pub fn wake(
        &mut self,
        config: &GrantConfig,
        [round_trip, step]: [Picos; 2],
        intake: Rate,
        control: &Control,
    ) {
        let share = intake.ratio(control.path.line_rate).min(1.0);
        let to_answer = round_trip + (step as f64 * share) as Picos;
        let unasked = match config.rules {
            CreditRules::StreamOffsets => config.speculative,
            CreditRules::Rccc { .. } => config.speculative.min(Duration::from_picos(to_answer)),
        };
        let [sure, all] =
            [unasked, config.speculative].map(|it| control.path.line_rate.bytes_in(it) as u64);
        if matches!(config.rules, CreditRules::Rccc { .. }) {
            self.grants.clear();
            (self.coming, self.balance) = (0, self.balance.min(all));
        }
        self.balance = self.balance.max(sure);
        self.spare = (all.saturating_sub(self.balance) as f64 * share) as u64;
    }

    /// Takes in the grants that have arrived.
    pub fn catch_up(&mut self, control: &mut Control, cx: &Context<'_>) {
        while let Some((at, amount)) = self.grants.pop_front_if(|it| it.0 <= cx.step.middle()) {
            self.coming -= amount;
            self.balance += amount;
            let mut up_to = control.in_window(control.in_flight + self.balance, cx.net);
            up_to += control.acked();
            control.signal(at, CcEvent::Grant(up_to), cx.net);
        }
    }

    /// Asks the receiver behind `link` for credit, for a QP that has so many `unsent` bytes `from` that time.
    pub fn ask(
        &mut self,
        link: LinkId,
        (from, unsent): (Picos, u64),
        config: &GrantConfig,
        control: &Control,
        cx: &Context<'_>,
    ) {
        let (rate, cell) = (control.path.line_rate, cx.board.link(link));
        let most = (rate.bytes_in(config.ahead) as u64).max(cx.net.packet);
        let in_step = (rate.as_bps() / 8e12 * cx.step.length) as u64;
        let wanted = unsent.min(most + in_step).saturating_sub(self.balance + self.coming);
        self.asked = wanted.min(in_step).min(cell.capacity);
        self.weight = if self.asked > 0 { self.weight.max(self.asked) } else { 0 };
        if self.asked > 0 {
            // A QP takes its turns only from when it asks, and counts double until it has its lead.
            let part = ((cx.step.until - from) as f64 / cx.step.length).min(1.0);
            let weight = self.weight << u32::from(self.lead > 0 && self.is_contested);
            self.claim = (weight as f64 * part).ceil() as u64;
            cx.board.asked[link as usize].add(cx.step.number, self.claim);
        }
        if matches!(config.rules, CreditRules::Rccc { .. }) {
            self.room = most.saturating_sub(self.balance + self.coming + self.asked);
        }
    }

    /// Sends the receiver's answer on its way, which arrives `at` that time.
    pub fn grant(&mut self, link: LinkId, at: Picos, config: &GrantConfig, cx: &Context<'_>) {
        let (asked, cell) = (std::mem::take(&mut self.asked), cx.board.link(link));
        let (spare, of_all) =
            (std::mem::take(&mut self.spare), cx.board.asked[link as usize].get(cx.step.number));
        if of_all <= cell.capacity {
            self.balance += spare;
        }
        let (grantable, mut amount) = (cell.capacity as f64 * config.link_share, 0);
        if asked > 0 {
            let share = grantable / of_all as f64;
            amount = ((self.claim as f64 * share + 0.5) as u64).clamp(1, asked);
            if self.is_contested && of_all > self.claim {
                self.lead = self.lead.saturating_sub(amount / 2);
            }
        }
        self.is_contested = amount < asked;
        if !self.is_contested {
            self.weight = 0;
        }
        // An RCCC receiver grants unasked what the others leave of its link.
        if let room @ 1.. = std::mem::take(&mut self.room) {
            let sharers = cx.board.sharers[link as usize].get(cx.step.number).max(1);
            amount += room.min((grantable as u64).saturating_sub(of_all) / sharers);
        }
        if amount > 0 {
            self.grants.push_back((at, amount));
            self.coming += amount;
        }
    }
}

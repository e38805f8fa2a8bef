//! Receiver-driven credit. A receiver divides its link among the QPs that ask, and each grant reaches its
//! QP a round trip after the QP asked.

use std::collections::VecDeque;

use fabric_model::schemes::{CcEvent, CreditRules, GrantConfig};
use fabric_model::units::Duration;
use serde::{Deserialize, Serialize};

use super::control::{Control, in_window};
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
    pub period: BusyPeriod,
}

impl Credit {
    /// Gives a QP that was idle what it may send unasked. Under RCCC it may do so only until it has heard from the
    /// receiver, which takes the time `to_answer`. A receiver that has room then grants the rest unasked.
    pub fn wake(&mut self, config: &GrantConfig, to_answer: Picos, control: &Control) {
        let unasked = match config.rules {
            CreditRules::StreamOffsets => config.speculative,
            CreditRules::Rccc { .. } => config.speculative.min(Duration::from_picos(to_answer)),
        };
        let [sure, all] =
            [unasked, config.speculative].map(|it| control.path.line_rate.bytes_in(it) as u64);
        self.balance = self.balance.max(sure);
        self.spare = all.saturating_sub(self.balance);
    }

    /// Takes in the grants that have arrived.
    pub fn catch_up(&mut self, control: &mut Control, cx: &Context<'_>) {
        while let Some((at, amount)) = self.grants.pop_front_if(|it| it.0 <= cx.step.middle()) {
            self.coming -= amount;
            self.balance += amount;
            let mut up_to = in_window(control.in_flight + self.balance, cx.net);
            up_to.0 += control.acked;
            control.signal(at, CcEvent::Grant(up_to), cx.net);
        }
    }

    /// Asks the receiver behind `link` for credit, for a QP that has so many `unsent` bytes.
    pub fn ask(
        &mut self,
        link: LinkId,
        unsent: u64,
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
            cx.board.asked[link as usize].add(cx.step.number, self.weight);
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
        if asked > 0 {
            let share = cell.capacity as f64 * config.link_share / of_all as f64;
            let amount = ((self.weight as f64 * share + 0.5) as u64).clamp(1, asked);
            if amount == asked {
                self.weight = 0;
            }
            self.grants.push_back((at, amount));
            self.coming += amount;
        }
    }
}

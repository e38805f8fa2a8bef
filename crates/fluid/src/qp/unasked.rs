//! The wait of an RCCC sender for the grant that ends its message.
//!
//! A QP that shares its link with others asks only for its share of the credit that it lacks. If that is less than a packet,
//! it lives on unasked grants, which a receiver gives to all its QPs in turn, whether they need them or not. Luck decides
//! whether the last of them needs one more such *cycle*. So the ranks of an all-to-all end a whole cycle apart, and the early
//! ones get incasts at the start of the next. See `journal/972-cycles-of-unasked-grants.md`.

use fabric_model::random::mix;
use fabric_model::schemes::{CreditRules, GrantConfig};
use fabric_model::workload::launch_of;
use serde::{Deserialize, Serialize};

use super::Qp;
use crate::board::LinkId;
use crate::clock::Picos;
use crate::context::Context;

/// What a QP has met since it was last idle.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct BusyPeriod {
    /// When it began, and at which offset.
    from: Picos,
    offset: u64,
    /// For how long the receiver had by then been granting to an idle QP.
    idle: Picos,
    /// The most QPs that have had bytes to send on the QP's first link, and towards its last.
    sharers: [u64; 2],
}

fn rccc<'a>(cx: &Context<'a>) -> Option<&'a GrantConfig> {
    cx.net.fabric.needs.granting.as_ref().filter(|it| matches!(it.rules, CreditRules::Rccc { .. }))
}

impl Qp {
    /// Returns the period of an idle QP that gets a message `now`.
    pub(super) fn busy_from(&self, now: Picos) -> BusyPeriod {
        let idle = if self.posted == 0 { 0 } else { now.saturating_sub(self.last_delivery) };
        BusyPeriod { from: now, offset: self.end, idle, sharers: [0; 2] }
    }

    fn first_and_last_link(&self) -> [LinkId; 2] {
        [0, self.route.data.len() - 1].map(|hop| self.route.data[hop])
    }

    /// Counts the QP among the sharers of this step, with those that wait for their turns.
    pub(super) fn count_as_sharer(&self, cx: &Context<'_>) {
        if rccc(cx).is_some() && self.sent < self.end {
            for link in self.first_and_last_link() {
                cx.board.sharers[link as usize].add(cx.step.number, self.stride.into());
            }
        }
    }

    pub(super) fn note_sharers(&mut self, cx: &Context<'_>) {
        let links = self.first_and_last_link();
        let Some(credit) = self.credit.as_mut().filter(|_| rccc(cx).is_some()) else { return };
        for (most, link) in credit.period.sharers.iter_mut().zip(links) {
            *most = cx.board.sharers[link as usize].get(cx.step.number).max(*most);
        }
    }

    /// Returns how much later than with a steady flow of credit the QP's last message arrives.
    pub(super) fn wait_for_unasked_grant(&self, cx: &Context<'_>) -> Picos {
        let (Some(config), Some(credit), Some(last)) =
            (rccc(cx), &self.credit, self.messages.back())
        else {
            return 0;
        };
        let (net, [_, link]) = (cx.net, self.first_and_last_link());
        let BusyPeriod { from, offset, idle, sharers: [at_sender, at_receiver] } = credit.period;
        let most_credit = self.control.path.line_rate.bytes_in(config.ahead) as u64;
        let (bytes, grant) = (self.end - offset, u64::from(config.packets) * net.packet);
        let asks_for_packets = bytes.min(most_credit) >= at_sender * net.packet;
        // A QP needs no grant until it has heard from its receiver, which its first packet makes answer.
        let round_trip = self.route.there(net.packet) + self.route.back;
        if asks_for_packets || bytes <= net.packet || last.last_byte_at < from + round_trip {
            return 0;
        }
        let rate = cx.board.link(link).capacity as f64 * config.link_share / cx.step.length;
        let cycle = (((at_receiver * grant) as f64 / rate) as Picos).max(1);
        if bytes <= (idle / cycle).saturating_mul(grant).min(most_credit) {
            return 0;
        }
        // An estimate should show the usual luck, so exactly half of the receivers are late in each collective. The parity of
        // their ids' bits halves every server, rail and leaf too.
        let launch =
            launch_of(&net.fabric.loads, last.ready.message.id).map_or(0, |it| it.first_id.0);
        let half = mix(net.fabric.seed ^ mix(launch));
        round_trip + cycle * ((half ^ u64::from(self.address.dst.0.count_ones())) & 1)
    }
}

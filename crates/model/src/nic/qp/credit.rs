//! How a QP asks for credit and receives grants, if its scheme is driven by the receiver.

use super::{QpAttrs, QueuePair};
use crate::context::Context;
use crate::nic::credit_account::CreditAccount;
use crate::nic::credit_requester::{self, Backlog};
use crate::nic::scoreboard::Scoreboard;
use crate::nic::tx_port::TxPort;
use crate::packet::{CreditDemand, Kind, Packet, PacketExt};
use crate::schemes::CcEvent;
use crate::units::{Bytes, Duration, Time};

impl QueuePair {
    /// Returns whether the QP has data to send and has used up its credit. That is never so if the
    /// scheme does not use credit.
    pub(super) fn lacks_credit(&self) -> bool {
        if self.has_exhausted_its_account() {
            let has_lost = self.scoreboard.as_ref().is_some_and(|it| it.has_lost());
            return has_lost || self.send_queue.has_unsent();
        }
        self.is_beyond_granted_offset()
    }

    /// Returns whether the QP has new data that the `credit` scheme does not yet let it send.
    #[inline(always)]
    pub(super) fn is_beyond_granted_offset(&self) -> bool {
        self.send_queue.snd_nxt() >= self.rate_limiter.up_to() && self.send_queue.has_unsent()
    }

    /// Returns whether the QP is under RCCC and has no credit, so that it may neither send nor
    /// resend.
    #[inline(always)]
    pub(super) fn has_exhausted_its_account(&self) -> bool {
        self.credit_account().is_some_and(CreditAccount::is_exhausted)
    }

    #[inline(always)]
    pub(super) fn credit_account(&self) -> Option<&CreditAccount> {
        self.credit_requester.as_ref()?.account.as_ref()
    }

    /// Pays for a data packet that takes `span` bytes of the stream and is about to leave by
    /// `tx_port`. Returns the demand that the packet carries, if the scheme uses credit.
    #[inline(always)]
    pub(super) fn spend_credit(
        &mut self,
        span: Bytes,
        tx_port: &TxPort,
        now: Time,
    ) -> Option<CreditDemand> {
        let credit_requester = self.credit_requester.as_mut()?;
        if let Some(account) = &mut credit_requester.account {
            account.spend(span);
        }
        let backlog = Backlog {
            send_queue: &self.send_queue,
            lost_packets: self.scoreboard.as_deref().map_or(0, Scoreboard::lost_packets),
            up_to: self.rate_limiter.up_to(),
        };
        let sharers = tx_port.waiting_qps(self.attrs.priority) + 1;
        Some(credit_requester.make_demand(backlog, sharers, now))
    }

    /// Under RCCC, gives up the QP's speculative credit, because a reply from the receiver has
    /// arrived.
    #[inline(always)]
    pub(super) fn stop_speculating(&mut self) {
        if let Some(account) = self.credit_requester.as_mut().and_then(|it| it.account.as_mut()) {
            account.stop_speculating();
        }
    }

    /// Queues a request for credit at `tx_port`, if the QP has run out of credit and a request is
    /// due. Returns when to call this again.
    pub fn request_credit_if_due(&mut self, tx_port: &mut TxPort, cx: &Context<'_>) -> Time {
        let lacks_credit = self.credit_requester.is_some() && self.lacks_credit();
        let Some(credit_requester) = self.credit_requester.as_mut().filter(|_| lacks_credit) else {
            return Time::NEVER;
        };
        let backlog = Backlog {
            send_queue: &self.send_queue,
            lost_packets: self.scoreboard.as_deref().map_or(0, Scoreboard::lost_packets),
            up_to: self.rate_limiter.up_to(),
        };
        if let Some(demand) = credit_requester.request_if_due(backlog, cx.now) {
            tx_port.add_reply(make_request(self.attrs, demand, cx), cx);
        }
        credit_requester.next_retry()
    }

    /// Queues a request for credit with this `entropy` at `tx_port`, if the QP has run out of credit.
    pub fn repeat_credit_request(&mut self, entropy: u16, tx_port: &mut TxPort, cx: &Context<'_>) {
        let lacks_credit = self.lacks_credit();
        let Some(credit_requester) = self.credit_requester.as_mut().filter(|_| lacks_credit) else {
            return;
        };
        let backlog = Backlog {
            send_queue: &self.send_queue,
            lost_packets: self.scoreboard.as_deref().map_or(0, Scoreboard::lost_packets),
            up_to: self.rate_limiter.up_to(),
        };
        let demand = credit_requester.make_demand(backlog, 1, cx.now);
        tx_port.add_reply(make_request(QpAttrs { entropy, ..self.attrs }, demand, cx), cx);
    }

    /// Processes a grant of credit from the receiver.
    pub(super) fn on_grant(&mut self, grant: &Packet, cx: &mut Context<'_>) {
        // A grant shows that the receiver is alive. A QP that awaits no ACK is then only waiting
        // for its share of the receiver's link, which must not make a message fail.
        if !self.awaits_ack(cx.fabric) {
            self.progress_noted_at = cx.now;
        }
        let timers = self.timers(cx);
        if let Some(credit_requester) = &mut self.credit_requester {
            let next_within = Duration::from_nanos(grant.stamp.into());
            credit_requester.on_grant(next_within, timers, cx);
            if let Some(account) = &mut credit_requester.account {
                account.on_grant(grant.offset);
            }
            self.is_grant_limited = credit_requester.is_grant_limited(next_within);
            if self.is_grant_limited {
                self.record_backoff(cx);
            }
        }
        self.rate_limiter.signal(cx.now, CcEvent::Grant(grant.offset), cx.fabric);
    }
}

/// Returns a request for credit that carries this `demand`.
fn make_request(attrs: QpAttrs, demand: CreditDemand, cx: &Context<'_>) -> Box<Packet> {
    let QpAttrs { id, dst, entropy, .. } = attrs;
    let request = credit_requester::control_packet(Kind::Request, dst, id, entropy, cx);
    let ext = Some(Box::new(PacketExt { demand, ..PacketExt::default() }));
    Box::new(Packet { ext, ..request })
}

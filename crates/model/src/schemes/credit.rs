//! Receiver-driven credit, in a variant of our own that no NIC implements.
//!
//! It takes turn-by-turn grants from Ultra Ethernet's RCCC, which is in `rccc.rs`. Unlike RCCC, by
//! default it sends nothing before its first grant, and it caps the bytes in flight.
//! `docs/schemes/credit.md` lists every difference that we know of.
//!
//! A sender goes at line rate as far as it has been granted. The NIC does the asking and the
//! granting (`nic/credit_requester.rs` and `nic/grant_scheduler.rs`).

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{CreditRules, GrantConfig, Needs, Path, Scheme, SendLimits, Tunable};
use crate::hardware::Need;
use crate::invalid::{Invalid, require};
use crate::units::{Bytes, Duration, Time};

/// The parameters of our own receiver-driven credit. A BDP is what the sender's link carries in the base
/// round trip.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Credit {
    /// The share of its link that a receiver grants (uet-htsim).
    pub link_share: f64,
    /// The most that one grant adds, in packets (uet-htsim).
    pub grant_packets: u16,
    /// The most credit that a sender asks to hold, as in uet-htsim. It also caps the bytes in flight,
    /// which is our own rule: RCCC has no such cap.
    pub max_credit_bdps: f64,
    /// What an idle QP may send without asking. Zero is our own choice. RCCC in uet-htsim has
    /// 1.5, and relies on switches that trim packets; on a lossless fabric that causes pauses.
    // Off by default, because a lossless fabric cannot trim the first burst. Set it if messages are
    // small and incasts rare, since it saves an idle QP a round trip. With 1.5, a 127-to-1 incast
    // ended 1% sooner but had 3,508 pauses instead of none, and the read p99 of `kestrel-pinned`
    // rose from 24.4 to 29.8 ms. See journal/006-credit-and-delay.md and
    // journal/062-credit-is-our-own.md.
    pub speculative_bdps: f64,
    /// A sender asks again once a grant is this many base round trips overdue (our choice).
    pub retry_round_trips: u16,
}

impl Default for Credit {
    fn default() -> Self {
        Self {
            link_share: 0.99,
            grant_packets: 4,
            max_credit_bdps: 1.5,
            speculative_bdps: 0.0,
            retry_round_trips: 4,
        }
    }
}

impl Credit {
    /// Returns how receivers grant credit with these parameters, under these `rules`.
    pub(super) fn granting(&self, rules: CreditRules, base_rtt: Duration) -> GrantConfig {
        GrantConfig {
            rules,
            link_share: self.link_share,
            packets: self.grant_packets,
            ahead: base_rtt.scaled(self.max_credit_bdps),
            speculative: base_rtt.scaled(self.speculative_bdps),
            retry_after: base_rtt * self.retry_round_trips.into(),
        }
    }
}

impl Scheme for Credit {
    const NAME: &'static str = "credit";
    const SUMMARY: &'static str = "Our own receiver-driven credit, not Ultra Ethernet's RCCC";
    const CAVEAT: Option<&'static str> = Some(
        "No NIC implements it. Unlike RCCC, it caps the bytes in flight and by default sends nothing \
         before its first grant, so its results do not predict RCCC's.",
    );
    const HARDWARE: Need = Need {
        products: "It is our own design, so no NIC has it.",
        source: "docs/schemes/credit.md",
        ..Need::not_on_sale("NICs that run our own credit scheme")
    };
    const TUNABLE: Tunable = &[
        ("link_share", "0.9..1.0"),
        ("grant_packets", "1..16:log"),
        ("max_credit_bdps", "0.75..4.0:log"),
        ("speculative_bdps", "0.0..1.5"),
    ];
    /// The highest offset in the QP's stream that has been granted.
    type State = Bytes;

    fn validate(&self) -> Result<(), Invalid> {
        require((0.001..=1.0).contains(&self.link_share), "link_share", "0.001 to 1")?;
        require(self.grant_packets > 0, "grant_packets", "above 0")?;
        require(self.retry_round_trips > 0, "retry_round_trips", "above 0")?;
        require((0.001..=1e3).contains(&self.max_credit_bdps), "max_credit_bdps", "0.001 to 1000")?;
        let is_within = (0.0..=self.max_credit_bdps).contains(&self.speculative_bdps);
        require(is_within, "speculative_bdps", "from 0 to `max_credit_bdps`")
    }

    fn needs(&self, base_rtt: Duration) -> Needs {
        let granting = self.granting(CreditRules::StreamOffsets, base_rtt);
        Needs { granting: Some(granting), ..Needs::default() }
    }

    fn start(&self, _: &Path) -> Bytes {
        Bytes::ZERO
    }

    fn on_grant(&self, granted: &mut Bytes, _: &Path, _: Time, up_to: Bytes) {
        *granted = up_to.max(*granted);
    }

    fn send_limits(&self, &granted: &Bytes, path: &Path) -> SendLimits {
        // Retransmissions need no new credit, so only the congestion window limits them.
        let window = path.line_rate.bytes_in(path.base_rtt) * self.max_credit_bdps;
        SendLimits { window, up_to: granted, ..SendLimits::paced(path.line_rate) }
    }
}

#[cfg(test)]
mod tests {
    use super::super::{AnyScheme, CcEvent, harness::SchemeHarness};
    use super::*;

    #[test]
    fn late_and_repeated_grants_add_nothing_and_a_lost_one_is_made_up_by_the_next() {
        let mut flow = SchemeHarness::new(AnyScheme::Credit(Credit::default()));
        assert_eq!(flow.send_limits.up_to, Bytes::ZERO);
        for (grant, up_to) in [(4000, 4000), (4000, 4000), (16_000, 16_000), (8000, 16_000)] {
            assert_eq!(flow.deliver(CcEvent::Grant(Bytes(grant))).send_limits.up_to, Bytes(up_to));
        }
        flow.expect_gbps(100.0);
        flow.expect_window(187_500.0);
    }
}

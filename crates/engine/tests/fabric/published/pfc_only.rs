//! What the DCQCN paper (SIGCOMM 2015) measured without any congestion control.

use super::dcqcn_testbed::{incast_shares, victim_gbps};
use crate::harness::assert_within;

/// Fig. 3: pauses share a link among ports, so a sender with a port to itself gets a third or half.
#[test]
fn the_sender_next_to_the_receiver_gets_more_than_its_share() {
    let shares = incast_shares("pfc-only");
    assert_within(shares[3] / shares.iter().sum::<f64>(), 0.32..0.51);
}

/// Fig. 4: 10 Gb/s instead of 20, and 4.5 with two more senders that share no link with it.
#[test]
fn pauses_spread_to_a_flow_that_goes_elsewhere() {
    assert_within(victim_gbps("pfc-only", 0) / 10.0, 0.8..1.2);
    assert_within(victim_gbps("pfc-only", 2) / 4.5, 0.8..1.2);
}

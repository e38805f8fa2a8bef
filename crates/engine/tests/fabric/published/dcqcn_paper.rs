//! DCQCN, SIGCOMM 2015.

use super::dcqcn_testbed::{assert_shares_are_equal, assert_victim_is_spared, many_to_one};
use crate::harness::assert_within;

#[test]
fn near_and_far_senders_get_equal_shares() {
    assert_shares_are_equal("dcqcn-paper");
}

#[test]
fn a_flow_beside_an_incast_is_spared() {
    assert_victim_is_spared("dcqcn-paper");
}

/// §6.1 has over 39 Gb/s and at most 100 kB for up to 19 senders. This much of it reproduces.
#[test]
fn up_to_eight_senders_keep_the_link_full_and_two_keep_the_queue_short() {
    let [two, four, eight] = [2, 4, 8].map(|senders| many_to_one("dcqcn-paper", senders));
    for (gbps, _) in [two, four, eight] {
        assert_within(gbps, 39.0..);
    }
    assert_within(two.1, ..=100_000);
}

/// The rest of §6.1 does not reproduce. These bounds are ours, and keep what the docs say of the
/// miss true.
#[test]
fn unlike_the_papers_hardware_nineteen_senders_hold_the_queue_at_kmax() {
    let (gbps, queued) = many_to_one("dcqcn-paper", 19);
    assert_within(gbps, 38.5..);
    assert_within(queued, 180_000..220_000);
}

//! Our own credit scheme keeps the last link of uet-htsim's large incast full, evenly and with next
//! to no queue. Any such scheme ends at the same time, so this does not show that it acts like
//! RCCC.

use fabric_records::{DeliveryRow, PortRow};

use super::uec::large_incast;
use crate::harness::assert_within;

#[test]
fn our_own_credit_variant_keeps_the_link_of_a_large_incast_full_and_pauses_nobody() {
    let results = large_incast("credit");
    let first_ns = results.rows::<DeliveryRow>()[0].at_ns;
    assert_within(first_ns as f64 / 20_354_600.0, 0.98..1.02);
    assert_within(results.last_delivery_ns() as f64 / 20_891_400.0, 0.98..1.02);
    assert_eq!(results.summary().pause.frames, 0);
    // Less than the fabric's bandwidth-delay product.
    assert!(results.rows::<PortRow>().iter().all(|port| port.peak_queue_bytes < 150_000));
}

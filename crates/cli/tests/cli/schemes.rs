//! What the command says about how faithful its schemes are.

use crate::harness::{INCAST, TestDir};

#[test]
fn credit_is_called_our_own_variant_in_the_list_and_in_every_verdict() {
    let test_dir = TestDir::with_scenario(INCAST);
    let label = "Our own receiver-driven credit, not Ultra Ethernet's RCCC";
    test_dir.call("schemes").prints(label);
    test_dir.call("schemes --json").prints(label).prints("No NIC implements it.");
    test_dir.call("run scenario.toml --scheme credit --out out").exits(0);
    let verdict = std::fs::read_to_string(test_dir.path("out/verdict.json")).unwrap();
    assert!(verdict.contains(label) && verdict.contains("do not predict RCCC's"), "{verdict}");
}

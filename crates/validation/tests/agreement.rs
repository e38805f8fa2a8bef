//! The star cases of `validation/`, against what the peer made of them.

use std::path::Path;

use fabric_validation::{Agreement, Plan, Statistic, validate};

fn compare(case: &str, schemes: &[&str]) -> Vec<Agreement> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../validation").join(case);
    let schemes = schemes.iter().map(|&scheme| scheme.to_owned()).collect();
    validate(&Plan { folder, schemes, threads: 2, ..Plan::default() }, &|_| {}).unwrap()
}

/// Checks every figure, and says for which schemes every flow took exactly as long as the peer's.
#[track_caller]
fn identical_after_agreeing(case: &str, schemes: &[&str]) -> Vec<String> {
    let mut identical = Vec::new();
    for agreement in compare(case, schemes) {
        assert_eq!(agreement.misses().next(), None, "{case}, {}", agreement.scheme);
        identical.extend((agreement.identical_share == 1.0).then_some(agreement.scheme));
    }
    identical
}

const ALL: &[&str] = &["dcqcn", "dctcp", "hpcc", "timely"];

#[test]
fn lone_flows_agree_to_the_nanosecond() {
    assert_eq!(identical_after_agreeing("single-flow", ALL), ALL);
}

#[test]
fn a_short_incast_agrees_to_the_nanosecond() {
    assert_eq!(identical_after_agreeing("incast-255-64k", ALL), ALL);
}

#[test]
fn sixteen_senders_agree() {
    assert_eq!(identical_after_agreeing("incast-16", ALL), ["dctcp", "timely"]);
}

#[test]
fn an_incast_that_pauses_agrees() {
    assert_eq!(identical_after_agreeing("incast-255-500k", ALL), ["hpcc"]);
}

#[test]
fn flows_that_join_one_by_one_agree() {
    assert_eq!(identical_after_agreeing("fair-4", &["dcqcn", "dctcp", "timely"]), ["dctcp"]);
}

/// How HPCC shares the link turns on the order of simultaneous arrivals; see validation/hpcc-ns3.md.
#[test]
fn under_hpcc_they_miss_only_the_median() {
    let misses = Vec::from_iter(compare("fair-4", &["hpcc"])[0].misses().map(|miss| miss.figure));
    assert_eq!(misses, [Statistic::P50]);
}

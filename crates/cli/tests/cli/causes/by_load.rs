//! Loads that miss one requirement for different reasons, and troubles that must not be put down to the scheme.
//!
//! `TWO_LOAD_SEEDS=0..200` draws more scenarios.

use std::collections::BTreeSet;

use fastrand::Rng;
use serde_json::Value;

use super::verdict;
use crate::random_scenario::seeds;
use crate::side_by_side::check_seeds;

fn failed(scenario: &str, args: &str) -> Value {
    let failed = verdict(scenario, "", args)["standings"][0]["requirements"][0].take();
    assert_eq!(failed["mark"], "fail", "{scenario}");
    failed
}

fn causes(failed: &Value) -> BTreeSet<&str> {
    failed["causes"].as_array().unwrap().iter().map(|it| it.as_str().unwrap()).collect()
}

const CLOS: &str = "schemes = ['dcqcn']
    topology = { kind = 'clos', leaves = 4, hosts_per_leaf = 16, spines = 4 }\n";

#[test]
fn two_jobs_that_share_no_link_each_get_their_own_cause() {
    let more = "requirements.bus_bandwidth = 'over 8GB/s'
        training = [
            { tag = 'a', ranks = '0-15', bytes = '8MiB', stragglers = { ranks = 1, delay = '2ms' } },
            { tag = 'b', ranks = '16,32,17,33,18,34,19,35,20,36,21,37,22,38,23,39', bytes = '8MiB' },
        ]";
    let failed = failed(&[CLOS, more].concat(), "--seeds 3");
    assert_eq!(causes(&failed), ["path_collisions", "straggler"].into(), "{failed:#}");
    assert!(failed["evidence"].as_str().unwrap().contains("For b: "), "{failed:#}");
}

#[test]
fn a_job_is_not_the_other_traffic_of_one_with_its_tag_because_it_misses_the_limit_itself() {
    // The second ring is so small that its latency alone misses the limit.
    let more = "requirements.bus_bandwidth = 'over 8GB/s'
        training = [
            { ranks = '0-15', bytes = '8MiB', stragglers = { ranks = 1, delay = '20ms' } },
            { ranks = '16-31', bytes = '256KiB' },
        ]";
    let failed = failed(&[CLOS, more].concat(), "");
    assert!(causes(&failed).contains("straggler"), "{failed:#}");
    assert!(!causes(&failed).contains("other_traffic"), "{failed:#}");
}

#[test]
fn a_slow_host_is_named_if_it_only_holds_up_the_acks_of_its_writes() {
    let more = "nic.slow_receivers = [{ hosts = '0', rate = '10Gbps' }]
        reads = [{ tag = 'loader', servers = '16-23', clients = '0', bytes = '256KiB' }]
        writes = [{ tag = 'save', servers = '24', clients = '0', bytes = '4MiB', start = '50us' }]
        requirements.write_p99 = 'under 400us'";
    let failed = failed(&[CLOS, more].concat(), "--scheme dctcp --set topology.rate=200Gbps");
    assert_eq!(failed["cause"], "slow_receiver", "{failed:#}");
}

#[test]
fn a_host_that_a_fault_slows_is_a_slow_receiver() {
    let more =
        "faults = [{ kind = 'slow_receiver', a = 0, rate = '10Gbps', at = '0us', for = '5ms' }]
        reads = [{ servers = '16', clients = '0', bytes = '1MiB' }]
        requirements.read_p99 = 'under 200us'";
    assert_eq!(causes(&failed(&[CLOS, more].concat(), "")), ["slow_receiver"].into());
}

#[test]
fn a_leaf_without_ecn_is_named_beside_a_leaf_whose_own_buffer_helps() {
    let more = "requirements.paused_share = 'under 5%'
        reads = [
            { tag = 'io', servers = '32-63', clients = '0', bytes = '2MiB' },
            { tag = 'cache', servers = '48-63', clients = '16', fan_in = 4, bytes = '16MiB', start = '10ms' },
        ]
        [switch]
        buffer = '32MB'
        ecn = { kmin = '100kB', kmax = '600kB' }
        named = { leaf-0.buffer = '128MB', leaf-1.ecn.enabled = false }";
    let failed = failed(&[CLOS, more].concat(), "");
    assert_eq!(causes(&failed), ["odd_switch"].into(), "{failed:#}");
    let evidence = failed["evidence"].as_str().unwrap();
    assert!(evidence.contains("settings of leaf-1 gives"), "{evidence}");
}

#[test]
fn a_link_that_too_few_credits_or_a_low_threshold_let_run_dry_is_not_too_slow() {
    let credits = "cbfc = { enabled = true, credits = 200 }
        training = [{ ranks = '0,16', bytes = '32MiB' }]
        requirements.bus_bandwidth = 'over 8GB/s'";
    let threshold = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 8, length = '500m' }
        switch.xoff = '10kB'
        reads = [{ servers = '3-4', clients = '0', bytes = '8MB' }]
        requirements.read_p99 = 'under 1.4ms'";
    for scenario in [&[CLOS, credits].concat(), threshold] {
        let failed = failed(scenario, "");
        assert_eq!(causes(&failed), ["pauses"].into(), "{failed:#}");
    }
}

/// Plants a trouble in each of two rings on leaves of their own, which pass without those.
fn check_two_loads(seed: u64) {
    let mut rng = Rng::with_seed(seed);
    let scheme = ["dcqcn", "hpcc", "pfc-only", "dctcp"][rng.usize(..4)];
    let mut text =
        format!("seed = {}\n{CLOS}requirements.bus_bandwidth = 'over 6GB/s'\n", seed + 1);
    let (shares_tag, mut planted) = (rng.bool(), BTreeSet::new());
    for (tag, first) in [("a", 0), ("b", 16)] {
        let (tag, host) = (if shares_tag { "rings" } else { tag }, first + rng.u32(..8));
        text += &format!(
            "[[training]]\ntag = '{tag}'\nranks = '{first}-{}'\nbytes = '4MiB'\n",
            first + 7
        );
        let (size, rate) = (rng.u32(1..5), rng.u32(5..25));
        let (cause, trouble) = match rng.u8(..3) {
            0 => ("straggler", format!("stragglers = {{ ranks = 1, delay = '{size}ms' }}")),
            1 => (
                "slow_receiver",
                format!("[[nic.slow_receivers]]\nhosts = '{host}'\nrate = '{rate}Gbps'"),
            ),
            _ => (
                "fault",
                format!("[[faults]]\nkind = 'freeze'\na = {host}\nat = '50us'\nfor = '{size}ms'"),
            ),
        };
        text += &(trouble + "\n");
        planted.insert(cause);
    }
    let failed = failed(&text, &format!("--scheme {scheme}"));
    let named = causes(&failed);
    assert!(!named.is_empty() && named.is_subset(&planted), "{text}\n{failed:#}");
    assert!(shares_tag || named == planted, "{text}\n{failed:#}");
}

#[test]
fn with_a_trouble_in_each_of_two_loads_no_other_cause_is_named() {
    check_seeds("TWO_LOAD_SEEDS", seeds("TWO_LOAD_SEEDS", 0..24), check_two_loads);
}

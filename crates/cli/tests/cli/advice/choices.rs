//! What `advise` offers to change, and what it says of the keys that the user has pinned or listed.

use super::{COLLISIONS, advise, sets};
use crate::harness::TestDir;

/// A read that takes 170 µs at 100 Gb/s.
const SLOW_READ: &str = "schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 3 }\n\
    reads = [{ servers = 2, clients = 1, bytes = '1MB' }]\nrequirements.read_p99 = '100us'\n";

#[test]
fn the_answer_names_a_pinned_value_that_the_scenario_does_not_have() {
    let test_dir = TestDir::with_scenario(SLOW_READ);
    let (advice, _) =
        advise(&test_dir, "--vary topology.rate=400Gbps --vary nic.qps=1 --fresh-seeds 2");
    let headline =
        "With `topology.rate=400Gbps`, and no other change, dcqcn meets the requirement.";
    assert_eq!(advice["headline"], headline);
}

#[test]
fn a_key_whose_values_are_listed_is_not_called_pinned() {
    let test_dir = TestDir::with_scenario(SLOW_READ);
    let flags = "--set topology.rate=100Gbps --set nic.qps=1 --vary topology.rate=100Gbps,400Gbps";
    let (_, ended) = advise(&test_dir, &format!("{flags} --fresh-seeds 2"));
    ended.prints("These were pinned, and not searched: nic.qps.");
}

#[test]
fn kv_caches_are_offered_a_priority_of_their_own() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\ntopology = { kind = 'star', hosts = 12, length = '20m' }\n\
         requirements.chat.iteration_p99 = 'under 500us'\n[[inference]]\ntag = 'chat'\nprefill = '0-7'\n\
         decode = '8-11'\nmodel = { name = 'deepseek-v3', layers = 2 }\nbatch = 4\ntokens = 6\n\
         layer_time = '50us'\ncount = 4\nfan_in = 8\nprompts = [8192]\n",
    );
    let (advice, ended) = advise(&test_dir, "--fresh-seeds 2");
    assert_eq!(advice["outcome"], "meets", "{}", ended.stdout);
    assert!(sets(&advice).contains(&"inference.0.kv_priority=4"), "{}", ended.stdout);
}

#[test]
fn the_manual_shows_the_answer_that_its_example_gives() {
    let manual = include_str!("../../../../../docs/advise.md");
    let shown = manual.split("```text\n").nth(1).unwrap().split("```").next().unwrap();
    let test_dir = TestDir::with_scenario(COLLISIONS);
    let printed = test_dir.call("advise scenario.toml --threads 2").exits(0).stdout;
    // The first three lines have the headline and the change.
    assert!(printed.lines().take(3).eq(shown.lines().take(3)), "{printed}");
}

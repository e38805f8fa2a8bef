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

#[test]
fn a_switch_that_differs_is_made_like_the_others() {
    let incast = "schemes = ['dcqcn']\ntopology = { kind = 'clos', leaves = 2, hosts_per_leaf = 4, spines = 2 }\n\
                  reads = [{ servers = '1-3', clients = '0', bytes = '12MiB' }]\nrequirements.pause_frames = 0\n";
    for (own, more, cure) in [
        ("ecn.enabled = false", "", "ecn.enabled=true"),
        ("ecn.enabled = false", "requirements.peak_queue = '3MB'", "ecn.enabled=true"),
        ("xoff = '100kB'", "", "xoff=none"),
    ] {
        let test_dir =
            TestDir::with_scenario(&format!("{incast}{more}\nswitch.named.leaf-0.{own}"));
        let (advice, ended) = advise(&test_dir, "--fresh-seeds 2 --budget 100");
        assert_eq!(advice["outcome"], "meets", "{}", ended.stdout);
        assert_eq!(sets(&advice), [format!("switch.named.leaf-0.{cure}")], "{}", ended.stdout);
    }
}

#[test]
fn jobs_can_keep_the_short_timeout_that_the_scenario_gives_to_all_qps() {
    for flags in ["", "--pin nic.rto"] {
        let test_dir = TestDir::with_scenario(
            "schemes = ['dcqcn']\ntopology = { kind = 'clos', leaves = 2, hosts_per_leaf = 4, spines = 2, loss = 0.001 }\n\
             training = [{ ranks = 8, collective = 'all-to-all', bytes = '4MiB', iterations = 2 }]\n\
             requirements.bus_bandwidth = 'over 1GB/s'\nnic.rto = '262144ns'",
        );
        let (advice, ended) = advise(&test_dir, &format!("--budget 100 --fresh-seeds 5 {flags}"));
        assert_eq!(advice["outcome"], "meets", "{}", ended.stdout);
        assert_eq!(advice["best"]["hardware"]["availability"], "standard", "{}", ended.stdout);
        assert!(sets(&advice).len() <= if flags.is_empty() { 2 } else { 0 }, "{}", ended.stdout);
    }
}

#[test]
fn an_answer_is_also_run_without_fast_cnp_and_without_spraying() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\ntopology = { kind = 'clos', leaves = 2, hosts_per_leaf = 8, spines = 2, delay = '10us' }\n\
         switch = { buffer = '64MB', fast_cnp.enabled = true }\nrequirements.peak_queue = 'under 4MB'\n\
         reads = [{ servers = '8-11', clients = '0', bytes = '8MiB' }]",
    );
    let (_, ended) = advise(&test_dir, "--fresh-seeds 3");
    ended.prints("with switch.fast_cnp.enabled unset it does not pass");

    let sprayed = "routing.balance = 'spray'\nnic.recovery = 'selective-repeat'";
    let scenario = COLLISIONS.replace("4GB/s", "6GB/s") + sprayed;
    let (_, ended) = advise(&TestDir::with_scenario(&scenario), "--fresh-seeds 2");
    ended.prints("with routing.balance unset it does not pass");
}

#[test]
fn an_answer_on_fewer_seeds_than_promised_says_so() {
    let scenario = SLOW_READ.replace("100us", "1ms");
    let (advice, ended) = advise(&TestDir::with_scenario(&scenario), "--budget 12");
    let count = super::seeds(&advice["best"]["confirmation"]).len();
    ended.prints(&format!("allowed only {count} of the 20 fresh seeds"));
    let (_, ended) = advise(&TestDir::with_scenario(&scenario), "");
    assert!(!ended.stdout.contains("allowed only"), "{}", ended.stdout);
}

#[test]
fn a_buffer_search_says_so_if_the_lossless_watchdog_acted_only_on_a_fresh_seed() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\ntopology = { kind = 'star', hosts = 6 }\nwatchdog.bound = '1ms'\n\
         reads = [{ servers = '1-2', clients = '0', bytes = '1MiB' }]\n\
         random_faults = [{ count = 1, kinds = ['pause_storm'], within = '100us', longest = '3ms' }]",
    );
    // The storm of seed 6 holds up the read, and those of seeds 4 and 5 do not.
    let has_acted = |seed| {
        let command =
            format!("buffer scenario.toml --seed {seed} --seeds 1 --fresh-seeds 1 --threads 2");
        test_dir.call(&command).exits(0).stdout.contains("the lossless watchdog acted")
    };
    assert_eq!([4, 5].map(has_acted), [false, true]);
}

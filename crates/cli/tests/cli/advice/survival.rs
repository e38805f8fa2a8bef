//! The stress test that looks for the worst failure of one link, and `--survive link`.

use serde_json::Value;

use super::{advise, read_json, seeds, sets};
use crate::harness::TestDir;

/// A read of 343 µs whose packets queue at the last hop. Three of the four spines would do.
const READ_OVER_SPINES: &str = r#"
schemes = ["dcqcn"]
topology = { kind = "clos", leaves = 3, hosts_per_leaf = 4, spines = 4 }
reads = [{ servers = "0-7", clients = "8", bytes = "512KiB" }]
requirements = { read_p99 = "under 3ms" }
"#;

/// A ring that crosses the spines twice.
const RING: &str = r#"
schemes = ["dcqcn"]
topology = { kind = "clos", leaves = 2, hosts_per_leaf = 4, spines = 4 }
training = [{ ranks = 8, placement = "packed", bytes = "16MiB" }]
requirements = { bus_bandwidth = "over 4GB/s" }
"#;

fn worst_cut(advice: &Value) -> &Value {
    let tests = advice["best"]["stress_tests"].as_array().unwrap();
    tests.iter().find(|it| it["kind"] == "worst_cut").unwrap()
}

/// Whether the advised scenario passes on this `seed` with this item as its `faults`.
fn passes_with(test_dir: &TestDir, fault: &str, seed: u64) -> bool {
    let advised = std::fs::read_to_string(test_dir.path("out/advised.toml")).unwrap();
    test_dir.write("cut.toml", format!("faults = [{fault}]\n{advised}"));
    _ = std::fs::remove_dir_all(test_dir.path("cut"));
    test_dir.call(&format!("run cut.toml --seed {seed} --threads 1 --out cut")).exits(0);
    read_json(test_dir, "cut/verdict.json")["standings"][0]["grade"] == "passes"
}

#[test]
fn a_cut_that_takes_the_last_packet_is_found_although_life_without_the_link_is_fine() {
    for scenario in [READ_OVER_SPINES, RING] {
        let test_dir = TestDir::with_scenario(scenario);
        let (advice, ended) = advise(&test_dir, "--fresh-seeds 3");
        assert_eq!(advice["outcome"], "meets");
        assert_eq!(advice["best"]["stress_tests"][0]["result"]["passes"], true);
        let test = worst_cut(&advice);
        assert_eq!(test["result"]["passes"], false, "{}", ended.stdout);
        assert!(!passes_with(
            &test_dir,
            test["fault"].as_str().unwrap(),
            seeds(&test["result"])[0]
        ));
    }
}

/// These cuts lose a few packets of a read, and the new routes let later ones overtake those that are queued.
#[test]
fn an_answer_survives_early_cuts_after_which_packets_overtake_each_other() {
    let test_dir = TestDir::with_scenario(
        r#"
        schemes = ["dcqcn"]
        topology = { kind = "clos", hosts_per_leaf = 8, leaves = 3, spines = 8 }
        nic.rto = "262144ns"
        nccl.rto = "1048576ns"
        seed = 4
        reads = [{ clients = "0-1", servers = "8-13,16-21", bytes = "256KiB", count = 1 }]
        training = [{ ranks = "6,14,22,7,15,23", bytes = "4MiB" }]
        routing.reconvergence = "10us"
        requirements.read_max = "2ms"
        "#,
    );
    let (advice, ended) = advise(&test_dir, "--survive link --seeds 1 --fresh-seeds 2 --budget 60");
    assert_eq!(advice["outcome"], "meets", "{}", ended.stdout);
    for (spine, at) in [(0, 20), (2, 15), (5, 5)] {
        let fault =
            format!("{{ kind = 'link_down', a = 'leaf-0', b = 'spine-{spine}', at = '{at}us' }}");
        assert!(passes_with(&test_dir, &fault, 4), "{fault}");
    }
}

#[test]
fn advice_that_must_survive_a_link_also_survives_cuts_that_it_never_tried() {
    for scenario in [READ_OVER_SPINES, RING] {
        let test_dir = TestDir::with_scenario(scenario);
        let (advice, ended) = advise(&test_dir, "--survive link --fresh-seeds 3");
        assert_eq!(advice["outcome"], "meets", "{}", ended.stdout);
        assert!(sets(&advice).iter().any(|it| it.contains(".rto=")), "{}", ended.stdout);
        let result = &worst_cut(&advice)["result"];
        assert_eq!(result["passes"], true);
        assert_eq!(seeds(result), seeds(&advice["best"]["confirmation"]));
        for number in 0..12 {
            let (spine, at) = (number % 4, 10 + 25 * number);
            let fault = format!(
                "{{ kind = 'link_down', a = 'leaf-1', b = 'spine-{spine}', at = '{at}us' }}"
            );
            assert!(passes_with(&test_dir, &fault, 5000 + number), "{fault}");
        }
    }
}

#[test]
fn a_search_builds_on_a_candidate_that_fails_only_with_a_cut() {
    let test_dir =
        TestDir::with_scenario(&format!("{RING}nccl.proto = 'll'").replace("4GB/s", "7GB/s"));
    let (advice, ended) = advise(&test_dir, "--survive link --fresh-seeds 2 --budget 240");
    assert_eq!(advice["outcome"], "meets", "{}", ended.stdout);
    assert!(sets(&advice).contains(&"nccl.proto=simple"), "{}", ended.stdout);
}

#[test]
fn the_cuts_never_take_a_search_beyond_its_budget() {
    let test_dir = TestDir::with_scenario(READ_OVER_SPINES);
    for budget in [0, 1, 6, 13, 30] {
        let (advice, _) = advise(&test_dir, &format!("--survive link --budget {budget}"));
        assert!(
            advice["runs"].as_u64().unwrap() + advice["reused_runs"].as_u64().unwrap() <= budget
        );
    }
}

#[test]
fn a_condensed_run_is_cut_at_the_end_of_its_collective() {
    let test_dir = TestDir::with_scenario(&format!("{RING}records.max_slice_rows = 400"));
    let (advice, ended) = advise(&test_dir, "--fresh-seeds 3");
    assert_eq!(worst_cut(&advice)["result"]["passes"], false, "{}", ended.stdout);
    ended.prints("do not record every packet's path");
}

#[test]
fn a_long_timeout_does_not_survive_only_because_no_cut_can_be_aimed_at_a_last_packet() {
    let sprayed = "--set routing.balance=spray --set nic.recovery=selective-repeat";
    for (scenario, flags) in [(READ_OVER_SPINES, sprayed), (RING, "--coverage 50%")] {
        let test_dir = TestDir::with_scenario(scenario);
        let (advice, ended) = advise(&test_dir, &format!("--survive link --fresh-seeds 2 {flags}"));
        assert_eq!(advice["outcome"], "meets", "{}", ended.stdout);
        assert!(sets(&advice).iter().any(|it| it.contains(".rto=")), "{}", ended.stdout);
        ended.prints("therefore includes one timeout");
    }
}

const SPRAYED: &str = "routing.balance = 'spray'\nnic.recovery = 'selective-repeat'\n";

#[test]
fn every_load_and_every_metric_must_outlast_a_lost_last_packet() {
    let far = "{ servers = '4-5', clients = '1', bytes = '64KiB', tag = 'far' }";
    let local = "{ servers = '1-3', clients = '0', bytes = '1MiB' }";
    let ring = "training = [{ ranks = '2,6,3,7', bytes = '1MiB' }]\nnccl.rto = '1048576ns'";
    let job = "jobs = [{ ranks = 8, iterations = 3, compute.forward = '10us', \
               model = { parameters = 2e5, layers = 2, hidden = 64, sequence = 64 } }]";
    for (load, requirement, timeout) in [
        (format!("reads = [{local}, {far}]"), "read_p99 = '2ms'", "nic.rto="),
        (format!("{SPRAYED}reads = [{far}]"), "slowdown_p99 = 'under 400'", "nic.rto="),
        (format!("{SPRAYED}reads = [{far}]\n{ring}"), "last_delivery = '10ms'", "nic.rto="),
        (format!("reads = [{far}]\n{ring}"), "last_delivery = '10ms'", "nic.rto="),
        (format!("{SPRAYED}{job}"), "iteration_p99 = '20ms'", "nccl.rto="),
    ] {
        let test_dir = TestDir::with_scenario(&format!(
            "schemes = ['dcqcn']\ntopology = {{ kind = 'clos', leaves = 2, hosts_per_leaf = 4, spines = 2 }}\n\
             {load}\nrequirements.{requirement}"
        ));
        let (advice, ended) = advise(&test_dir, "--survive link --fresh-seeds 2");
        assert_eq!(advice["outcome"], "meets", "{load}\n{}", ended.stdout);
        assert!(sets(&advice).iter().any(|it| it.starts_with(timeout)), "{load}\n{}", ended.stdout);
    }
}

#[test]
fn the_run_that_is_offered_to_show_a_failure_has_the_cut_that_caused_it() {
    let test_dir = TestDir::with_scenario(READ_OVER_SPINES);
    let (advice, ended) = advise(&test_dir, "--survive link --budget 20 --pin nic,nccl");
    let run = &advice["best"]["failing_run"];
    let set = run["sets"][0].as_str().unwrap();
    ended.prints(&format!("advised.toml --seed {} --set '{set}'", run["seed"]));
    let command = format!("run out/advised.toml --require --seed {}", run["seed"]);
    test_dir.call(&command).exits(0);
    test_dir.call(&format!("{command} --set {}", set.replace(' ', ""))).exits(1);
}

const PINNED: &str = "--survive link --pin scheme,switch,priorities,nic,routing --fresh-seeds 2";

#[test]
fn a_load_without_a_limit_must_be_delivered_without_any_one_link() {
    for (spines, meets) in [(1, false), (2, true)] {
        let test_dir = TestDir::with_scenario(&format!(
            "schemes = ['pfc-only']\nrequirements = {{ overflow = 'none', logs.undelivered = 5 }}\n\
             topology = {{ kind = 'clos', leaves = 4, hosts_per_leaf = 2, spines = {spines}, leaf_uplinks = {spines} }}\n\
             reads = [{{ servers = '0', clients = '2', bytes = '2MB', tag = 'logs' }}, \
                      {{ servers = '4', clients = '6', bytes = '200kB', tag = 'vital' }}]"
        ));
        let (advice, ended) = advise(&test_dir, PINNED);
        assert_eq!(advice["outcome"] == "meets", meets, "{}", ended.stdout);
    }
}

#[test]
fn the_only_uplink_of_a_quiet_sender_is_cut() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\ntopology = { kind = 'file', file = 't' }\nrequirements.read_max = '1s'\n\
         reads = [{ servers = '1', clients = '2', bytes = '2MB' }, { servers = '0', clients = '2', bytes = '1kB' }]",
    );
    let links = ["0 3", "1 4", "2 5", "3 6", "4 6", "4 7", "5 6", "5 7"];
    test_dir.write(
        "t",
        format!("8 5 8\n3 4 5 6 7\n{}", links.map(|it| format!("{it} 100Gbps 1us 0\n")).concat()),
    );
    let (advice, ended) = advise(&test_dir, PINNED);
    assert_eq!(advice["outcome"], "not_found", "{}", ended.stdout);
}

#[test]
fn a_percentile_gets_a_cut_that_holds_up_many_operations() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\ntopology = { kind = 'clos', leaves = 2, hosts_per_leaf = 2, spines = 2 }\n\
         reads = [{ servers = '2', clients = '1', bytes = '1kB', count = 200, every = '100us' }]\n\
         requirements.read_p99 = '200us'",
    );
    let (advice, ended) = advise(&test_dir, PINNED);
    assert_eq!(advice["outcome"], "not_found", "{}", ended.stdout);
}

#[test]
fn the_only_link_of_a_load_that_may_lose_a_few_messages_is_cut() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\nrequirements = { logs.undelivered = 5, many.undelivered = 5 }\n\
         topology = { kind = 'clos', leaves = 4, hosts_per_leaf = 2, spines = 1, leaf_uplinks = 1 }\n\
         reads = [{ servers = '0', clients = '2', bytes = '2MB', tag = 'logs' }, \
                  { servers = '4', clients = '6', bytes = '1kB', count = 50, every = '100us', tag = 'many' }]",
    );
    let (advice, ended) = advise(&test_dir, PINNED);
    assert_eq!(advice["outcome"], "not_found", "{}", ended.stdout);
}

#[test]
fn early_cuts_take_no_place_of_those_at_the_longest_reads() {
    let loads = [0, 1, 2, 3].map(|number| {
        format!("{{ servers = '4-7', clients = '0-3', fan_in = 4, bytes = '64kB', count = 100, within = '5ms', tag = 't{number}' }},")
    });
    let test_dir = TestDir::with_scenario(&format!(
        "schemes = ['pfc-only']\ntopology = {{ kind = 'clos', leaves = 2, hosts_per_leaf = 4, spines = 2 }}\n\
         reads = [{}]\nrequirements.read_p99 = '40ms'",
        loads.concat()
    ));
    let (advice, ended) = advise(&test_dir, PINNED);
    assert_eq!(advice["outcome"], "not_found", "{}", ended.stdout);
}

const SMALL_CLOS: &str = "schemes = ['dcqcn']\nrouting.reconvergence = '10us'\n\
    topology = { kind = 'clos', hosts_per_leaf = 2, leaves = 2, spines = 2 }\n";

fn survives_as_it_is(scenario: &str) -> bool {
    let flags = format!("{PINNED} --pin nccl,pfc,placement --budget 60");
    advise(&TestDir::with_scenario(scenario), &flags).0["outcome"] == "meets"
}

#[test]
fn each_of_the_jobs_that_share_a_tag_must_outlast_a_timeout() {
    for records in ["", "records.max_slice_rows = 10"] {
        let survives = |limit| {
            survives_as_it_is(&format!(
                "{SMALL_CLOS}{records}\nnic.rto = '1048576ns'\nnccl.rto = '1048576ns'\nrequirements.collective_time = '{limit}'\n\
                 training = [{{ ranks = '0,2', bytes = '256KiB', iterations = 20 }}, {{ ranks = '1,3', bytes = '64KiB', start = '300us' }}]"
            ))
        };
        assert_eq!(["400us", "3ms"].map(survives), [false, true], "{records}");
    }
}

#[test]
fn a_timeout_is_set_against_the_largest_size_of_a_job() {
    assert!(survives_as_it_is(&format!(
        "{SMALL_CLOS}{SPRAYED}nic.rto = '262144ns'\nnccl.rto = '262144ns'\nrequirements.bus_bandwidth = 'over 3GB/s'\n\
         training = [{{ ranks = '0,2', bytes = ['4KiB', '8MiB'] }}]"
    )));
}

#[test]
fn a_short_timeout_does_not_excuse_the_time_that_routes_take_to_change() {
    let survives = |limit| {
        survives_as_it_is(&format!(
            "schemes = ['dcqcn']\ntopology = {{ kind = 'clos', hosts_per_leaf = 8, leaves = 3, spines = 8 }}\n\
             reads = [{{ clients = '0', servers = '8-13,16-21', bytes = '256KiB' }}]\n\
             nic.rto = '262144ns'\nrouting.reconvergence = '1ms'\nrequirements.read_max = '{limit}'"
        ))
    };
    assert_eq!(["1ms", "3ms"].map(survives), [false, true]);
}

#[test]
fn only_a_load_that_leaves_its_leaf_waits_for_routes_to_change() {
    let survives = |far_limit| {
        survives_as_it_is(&format!(
            "schemes = ['dcqcn']\ntopology = {{ kind = 'clos', hosts_per_leaf = 4, leaves = 3, spines = 2 }}\n\
             reads = [{{ tag = 'local', clients = '0', servers = '1-3', bytes = '64KiB' }}, \
                      {{ tag = 'far', clients = '4', servers = '8-9', bytes = '64KiB' }}]\n\
             nic.rto = '262144ns'\nrouting.reconvergence = '1ms'\n\
             requirements.local.read_max = '200us'\nrequirements.{far_limit}"
        ))
    };
    let limits = ["far.read_max = '100ms'", "far.read_max = '1.2ms'", "read_max = '1.2ms'"];
    assert_eq!(limits.map(survives), [true, false, false]);
}

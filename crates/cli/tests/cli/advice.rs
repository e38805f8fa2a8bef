//! `advise` on planted problems whose cheapest cure is known.

mod choices;
mod every_cut;
mod screening;
mod survival;

use fabric_model::units::Bytes;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Ended, TestDir, names_in, signal, wait_for};

/// A ring that crosses the spines at almost every step, with one QP for each connection.
const COLLISIONS: &str = r#"
schemes = ["dcqcn"]
topology = { kind = "clos", leaves = 4, hosts_per_leaf = 4, spines = 4 }
training = [{ ranks = 16, placement = "random", bytes = "16MiB" }]
requirements = { bus_bandwidth = "over 4GB/s" }
"#;

/// An incast whose pauses hold up a bystander of the same priority.
const SHARED_PRIORITY: &str = r#"
schemes = ["pfc-only"]
topology = { kind = "clos", leaves = 2, hosts_per_leaf = 9, spines = 1 }
switch = { queue_limit = "200kB" }
reads = [{ servers = "0-7", clients = "9", bytes = "2MiB" }]
background = [{ tag = "bystander", hosts = "8,10", pairs = true, bytes = "64KiB", load = 0.3, duration = "1ms" }]
requirements = { bystander.slowdown_p99 = "under 10x", read_p99 = "under 2ms" }
"#;

/// Jobs that would each fit under one leaf, scattered over a fabric with few uplinks.
const SCATTERED: &str = r#"
schemes = ["dcqcn"]
topology = { kind = "clos", leaves = 4, hosts_per_leaf = 4, spines = 1, leaf_uplinks = 1 }
training = [{ jobs = 4, ranks = 4, placement = "random", bytes = "8MiB" }]
requirements = { bus_bandwidth = "over 8GB/s" }
"#;

/// Four fixed pairs that must all cross one uplink. One uplink takes 2.7 ms, and two take 1.4 ms.
const FEW_UPLINKS: &str = r#"
schemes = ["pfc-only"]
topology = { kind = "clos", leaves = 2, hosts_per_leaf = 4, spines = 1, leaf_uplinks = 1 }
flows = [{ file = "flows.csv" }]
routing = { balance = "spray" }
nic = { recovery = "selective-repeat" }
requirements = { last_delivery = "under 2ms" }
"#;
const PAIRS: &str =
    "src,dst,bytes,start_ns\n0,4,8000000,0\n1,5,8000000,0\n2,6,8000000,0\n3,7,8000000,0\n";

/// A read that takes 685 µs at the client's line rate.
const READ: &str = r#"
topology = { kind = "star", hosts = 9 }
reads = [{ servers = 8, clients = 1, bytes = "1MiB" }]
requirements = { read_p99 = "under 2ms" }
"#;

fn read_json(test_dir: &TestDir, name: &str) -> Value {
    serde_json::from_slice(&std::fs::read(test_dir.path(name)).unwrap()).unwrap()
}

fn advise(test_dir: &TestDir, flags: &str) -> (Value, Ended) {
    let ended =
        test_dir.call(&format!("advise scenario.toml --threads 2 --out out {flags}")).exits(0);
    let advice = read_json(test_dir, "out/advice.json");
    assert!(advice["runs"].as_u64() <= advice["budget"].as_u64());
    (advice, ended)
}

/// All the assignments of the best configuration.
fn sets(advice: &Value) -> Vec<&str> {
    let changes = advice["best"]["changes"].as_array().unwrap().iter();
    changes.flat_map(|it| it["sets"].as_array().unwrap()).map(|it| it.as_str().unwrap()).collect()
}

fn seeds(result: &Value) -> Vec<u64> {
    result["seeds"].as_array().unwrap().iter().map(|it| it.as_u64().unwrap()).collect()
}

/// Checks that the advice says `meets`, that it is true on other seeds, and that no change is needless.
fn assert_meets(test_dir: &TestDir, advice: &Value) {
    assert_eq!(advice["outcome"], "meets", "{advice:#}");
    let confirmed = seeds(&advice["best"]["confirmation"]);
    let searched = advice["search_seeds"].as_array().unwrap();
    assert!(searched.iter().all(|seed| !confirmed.contains(&seed.as_u64().unwrap())));
    for change in advice["best"]["changes"].as_array().unwrap() {
        assert_eq!(change["worth"]["without"]["passes"], false, "{change:#}");
    }
    test_dir.call("run out/advised.toml --seed 5000 --seeds 4 --threads 2 --out check").exits(0);
    let standings = &read_json(test_dir, "check/verdict.json")["standings"];
    assert_eq!(standings.as_array().unwrap().len(), 1);
    assert_eq!(standings[0]["grade"], "passes", "{standings:#}");
    test_dir.call("check check").exits(0);
}

#[test]
fn colliding_paths_are_cured_on_standard_hardware_if_they_can_be() {
    let test_dir = TestDir::with_scenario(COLLISIONS);
    let (advice, ended) = advise(&test_dir, "");
    assert_meets(&test_dir, &advice);
    assert_eq!(advice["best"]["hardware"]["availability"], "standard");
    assert!(sets(&advice).iter().any(|it| it.starts_with("nic.qps=")), "{:?}", sets(&advice));
    assert!(ended.stdout.lines().count() <= 20, "{}", ended.stdout);
    assert!(ended.stdout.starts_with("With "), "{}", ended.stdout);
    assert!(ended.stdout.lines().last().unwrap().contains("config export out/advised.toml"));
}

#[test]
fn a_cure_that_needs_special_hardware_is_marked() {
    let test_dir = TestDir::with_scenario(COLLISIONS);
    let (advice, ended) =
        advise(&test_dir, "--pin nic.qps,nccl,placement,scheme,switch --fresh-seeds 5");
    assert_meets(&test_dir, &advice);
    assert!(advice["best"]["changes"][0]["special_hardware"].is_string(), "{advice:#}");
    ended.prints("It needs special hardware");
}

#[test]
fn a_bystander_gets_a_priority_of_its_own() {
    let test_dir = TestDir::with_scenario(SHARED_PRIORITY);
    let (advice, _) = advise(&test_dir, "");
    assert_meets(&test_dir, &advice);
    assert_eq!(advice["best"]["changes"].as_array().unwrap().len(), 1);
    assert!(sets(&advice).iter().any(|it| it.contains(".priority=")), "{:?}", sets(&advice));
}

#[test]
fn scattered_jobs_are_packed_before_anything_is_bought() {
    let test_dir = TestDir::with_scenario(SCATTERED);
    let (advice, _) = advise(&test_dir, "--vary topology.leaf_uplinks=4,8 --fresh-seeds 5");
    assert_meets(&test_dir, &advice);
    assert_eq!(advice["best"]["changes"].as_array().unwrap().len(), 1);
    assert_eq!(advice["best"]["changes"][0]["class"], "placement");
}

#[test]
fn the_fewest_uplinks_that_suffice_are_bought_and_both_stress_tests_bite() {
    let test_dir = TestDir::with_scenario(FEW_UPLINKS);
    test_dir.write("flows.csv", PAIRS);
    let (advice, _) = advise(&test_dir, "");
    assert_eq!(advice["outcome"], "impossible");

    let (advice, _) = advise(&test_dir, "--vary topology.leaf_uplinks=2,4,8 --fresh-seeds 4");
    assert_meets(&test_dir, &advice);
    assert_eq!(sets(&advice), ["topology.leaf_uplinks=2"]);
    let time = |result: &Value| result["requirements"][0]["worst"].as_f64().unwrap();
    let usual = time(&advice["best"]["confirmation"]);
    let [failed_link, more_load] = [0, 1].map(|it| &advice["best"]["stress_tests"][it]["result"]);
    // With one of two uplinks left, it takes twice as long. It does not wait for a timeout.
    assert!((1.9..2.1).contains(&(time(failed_link) / usual)), "{failed_link:#}");
    assert!((1.15..1.25).contains(&(time(more_load) / usual)), "{more_load:#}");
    assert_eq!([&failed_link["passes"], &more_load["passes"]], [false, true]);
}

#[test]
fn the_users_prices_decide_between_purchases() {
    let table = "[[advise.vary]]\nkey = 'topology.leaf_uplinks'\nvalues = [2, 4]\nprices = [900, 1700]\n\
                 [[advise.vary]]\nkey = 'topology.leaf_spine.rate'\nvalues = ['400Gbps']\nprices = [700]";
    let test_dir = TestDir::with_scenario(&format!("{FEW_UPLINKS}{table}"));
    test_dir.write("flows.csv", PAIRS);
    let (advice, _) = advise(&test_dir, "--fresh-seeds 3");
    assert_eq!(sets(&advice), ["topology.leaf_spine.rate=400Gbps"]);
    assert_eq!(advice["best"]["price"], 700.0);
}

/// Every host of 4 leaves sends 2 MB to its peer under the next leaf.
fn permutation(topology: &str, limit: &str, advise_table: &str) -> TestDir {
    let test_dir = TestDir::with_scenario(&format!(
        "schemes = ['dcqcn']\nflows = [{{ file = 'flows.csv' }}]\n\
         topology = {{ kind = 'clos', leaves = 4, hosts_per_leaf = 8, {topology} }}\n\
         requirements = {{ last_delivery = 'under {limit}' }}\n{advise_table}"
    ));
    let rows = (0..32).map(|host| format!("{host},{},2000000,0\n", (host + 8) % 32));
    test_dir.write("flows.csv", format!("src,dst,bytes,start_ns\n{}", String::from_iter(rows)));
    test_dir
}

const CHEAP_OPTIONS: &str = "
    [[advise.options]]
    name = 'fast NICs'
    price = 100
    set = ['topology.host_leaf.rate=200Gbps']
    [[advise.options]]
    name = 'fast uplinks'
    price = 200
    set = ['topology.leaf_spine.rate=400Gbps']
    [[advise.options]]
    name = 'more uplinks'
    price = 50
    set = ['topology.leaf_uplinks=4']";

const DEAR_OPTION: &str = "
    [[advise.options]]
    name = 'the best of everything'
    price = 5000
    set = ['topology.leaf_uplinks=16', 'topology.rate=800Gbps']";

const UPLINKS: &str = "
    [[advise.vary]]
    key = 'topology.leaf_uplinks'
    values = [2, 4, 8, 16]
    prices = [1000, 3000, 7000, 15000]";

#[test]
fn cheap_hardware_that_needs_other_settings_is_found_whether_or_not_dear_hardware_passes() {
    for table in [CHEAP_OPTIONS.to_owned(), format!("{CHEAP_OPTIONS}{DEAR_OPTION}")] {
        let test_dir = permutation("spines = 2, leaf_uplinks = 2", "130us", &table);
        let (advice, _) = advise(&test_dir, "--budget 120 --fresh-seeds 5");
        assert_meets(&test_dir, &advice);
        assert_eq!(advice["best"]["price"], 350.0);
    }
}

#[test]
fn a_budget_that_leaves_cheaper_purchases_unsearched_is_named() {
    let table = format!("{CHEAP_OPTIONS}{DEAR_OPTION}");
    let test_dir = permutation("spines = 2, leaf_uplinks = 2", "130us", &table);
    let (advice, ended) = advise(&test_dir, "--budget 12");
    assert_eq!(advice["best"]["price"], 5000.0);
    ended.prints("1 cheaper purchase");
}

#[test]
fn load_balancing_is_offered_once_a_purchase_gives_several_paths() {
    let test_dir = permutation("spines = 1, leaf_uplinks = 1", "600us", UPLINKS);
    let (advice, ended) = advise(&test_dir, "");
    assert_eq!((&advice["outcome"], &advice["best"]["price"]), (&json!("meets"), &json!(3000.0)));
    ended.prints("(on seed");
}

#[test]
fn no_candidate_has_a_threshold_that_its_buffer_cannot_reach() {
    let test_dir = permutation("spines = 2, leaf_uplinks = 4", "400us", "");
    let (advice, _) = advise(&test_dir, "--set switch.buffer=4MB --budget 60");
    let trials = advice["trials"].as_array().unwrap().iter();
    let titles = trials.flat_map(|it| it["changes"].as_array().unwrap());
    let depths = titles.filter_map(|it| it.as_str()?.strip_prefix("an ECN K")?.rsplit(' ').next());
    let depths = Vec::from_iter(depths.map(|it| it.parse::<Bytes>().unwrap()));
    assert!(!depths.is_empty() && depths.iter().all(|it| it.0 < 4_000_000), "{depths:?}");
}

#[test]
fn a_key_that_follows_another_is_listed_and_is_held_by_a_pin() {
    let test_dir = permutation("spines = 1, leaf_uplinks = 2", "750us", "");
    let flags = "--set routing.balance=spray --set nic.recovery=selective-repeat --fresh-seeds 2 \
                 --vary switch.ecn.kmin=400kB,3.2MB \
                 --pin scheme,nic,pfc,priorities,switch.fast_cnp,switch.ecn.pmax";
    let (advice, ended) = advise(&test_dir, flags);
    assert_eq!(sets(&advice), ["switch.ecn.kmin=3.2MB", "switch.ecn.kmax=12.8MB"]);
    ended.prints("moves `switch.ecn.kmax` from 1.6MB to 12.8MB");

    let (advice, _) = advise(&test_dir, &format!("{flags},switch.ecn.kmax"));
    assert_eq!((&advice["outcome"], sets(&advice).len()), (&json!("not_found"), 0));
    let advised = std::fs::read_to_string(test_dir.path("out/advised.toml")).unwrap();
    assert!(!advised.contains("kmax ="), "{advised}");
}

#[test]
fn a_pass_that_the_budget_left_unconfirmed_is_not_said_to_fail() {
    let test_dir = TestDir::with_scenario(READ);
    let (advice, ended) = advise(&test_dir, "--scheme dcqcn --budget 2");
    assert_eq!(advice["outcome"], "not_found");
    assert!(ended.stdout.lines().last().unwrap().starts_with("Next, to confirm it"));
}

#[test]
fn a_read_that_is_faster_than_its_link_is_impossible_without_a_run() {
    let test_dir = TestDir::with_scenario(&READ.replace("2ms", "500us"));
    let (advice, ended) = advise(&test_dir, "");
    assert_eq!((&advice["outcome"], &advice["runs"]), (&json!("impossible"), &json!(0)));
    let best = advice["impossible"][0]["best_possible"].as_f64().unwrap();
    assert!((680e3..695e3).contains(&best), "{best}");
    ended.prints("The best possible read p99 is");
    test_dir.call("run out/advised.toml --out again").exits(0);
}

#[test]
fn a_scenario_that_passes_needs_no_change_and_is_confirmed() {
    let test_dir = TestDir::with_scenario(READ);
    let (advice, ended) = advise(&test_dir, "");
    assert_meets(&test_dir, &advice);
    assert_eq!((sets(&advice).len(), &advice["best"]["scheme"]), (0, &json!("dcqcn")));
    assert!(ended.stdout.starts_with("No change is needed"));
}

#[test]
fn a_pass_on_one_lucky_seed_is_not_an_answer() {
    // Two flows share one of two uplinks on half of all seeds, and then take twice as long.
    let scenario = r#"
        schemes = ["pfc-only"]
        topology = { kind = "clos", leaves = 2, hosts_per_leaf = 2, spines = 2 }
        flows = [{ file = "flows.csv" }]
        requirements = { last_delivery = "under 250us" }"#;
    let test_dir = TestDir::with_scenario(scenario);
    test_dir.write("flows.csv", "src,dst,bytes,start_ns\n0,2,2000000,0\n1,3,2000000,0\n");
    for seed in 1..=6 {
        let (advice, _) = advise(&test_dir, &format!("--seed {seed} --pin nic,routing"));
        assert_eq!(advice["outcome"], "not_found", "{advice:#}");
        let missed = &advice["best"]["result"]["requirements"][0];
        assert!(missed["cause_shares"]["path_collisions"].as_f64() > Some(0.25), "{missed}");
    }
}

#[test]
fn no_budget_is_exceeded_and_too_small_a_one_confirms_nothing() {
    let test_dir = TestDir::with_scenario(SHARED_PRIORITY);
    for budget in [0, 1, 2, 3, 5, 8, 12, 20] {
        let (advice, _) = advise(&test_dir, &format!("--budget {budget}"));
        let count = |field: &str| advice[field].as_u64().unwrap();
        assert!(count("runs") + count("reused_runs") <= budget);
        match budget {
            ..=3 => assert_eq!(advice["outcome"], "not_found"),
            12.. => assert_eq!(advice["outcome"], "meets", "{advice:#}"),
            _ => {}
        }
    }
}

#[test]
fn the_advised_scenario_needs_neither_the_flags_nor_the_files_that_it_came_from() {
    let test_dir = TestDir::with_scenario(&FEW_UPLINKS.replace("flows = ", "# "));
    test_dir.write("pairs.csv", PAIRS);
    let flags =
        "--profile ideal --flows pairs.csv --set topology.leaf_uplinks=2 --set packet.payload=2KiB";
    test_dir.call(&format!("run scenario.toml {flags} --out before")).exits(0);
    advise(&test_dir, &format!("{flags} --fresh-seeds 2"));
    std::fs::remove_file(test_dir.path("pairs.csv")).unwrap();
    std::fs::rename(test_dir.path("out"), test_dir.path("moved")).unwrap();
    test_dir.call("run moved/advised.toml --out after").exits(0);
    let digest = |out| test_dir.run_folder(out, "pfc-only", 1).digest();
    assert_eq!(digest("before"), digest("after"));
}

/// The advice in `out`, without the counts of which runs were started and which were found done.
fn findings(test_dir: &TestDir, out: &str) -> (Value, String) {
    let mut advice = read_json(test_dir, &format!("{out}/advice.json"));
    let [started, reused] = ["runs", "reused_runs"].map(|it| advice[it].take().as_u64().unwrap());
    advice["runs"] = (started + reused).into();
    (advice, std::fs::read_to_string(test_dir.path(out).join("advised.toml")).unwrap())
}

#[test]
fn the_answer_is_the_same_on_other_threads_and_after_interruptions() {
    let test_dir = TestDir::with_scenario(COLLISIONS);
    test_dir.call("advise scenario.toml --budget 60 --threads 3 --out whole").exits(0);

    let command = "advise scenario.toml --budget 60 --threads 1 --out out";
    for (how, results) in [(Signal::INT, 2), (Signal::KILL, 8)] {
        let running = test_dir.start(command);
        wait_for("some results", || {
            let store = Some(test_dir.path("out/runs")).filter(|store| store.exists())?;
            (names_in(&store).iter().filter(|it| it.ends_with(".json")).count() >= results)
                .then_some(())
        });
        signal(running.child.id(), how);
        let ended = running.wait();
        if how == Signal::INT {
            ended.exits(3).complains("Best so far, unconfirmed").prints("The closest was dcqcn");
        }
    }
    test_dir.call(command).exits(0).complains(" left).");
    assert!(read_json(&test_dir, "out/advice.json")["reused_runs"].as_u64() >= Some(8));
    assert_eq!(findings(&test_dir, "out"), findings(&test_dir, "whole"));
}

#[test]
fn a_search_without_requirements_or_of_the_load_is_refused() {
    let test_dir = TestDir::with_scenario(READ);
    test_dir
        .call("advise scenario.toml --set requirements.read_p99=any")
        .exits(2)
        .complains("nothing to meet");
    test_dir.call("advise scenario.toml --vary reads.bytes=1kB,2kB").exits(2).complains("load");
    test_dir.call("advise scenario.toml --vary load_scale=0.5,0.8").exits(2).complains("load");
}

#[test]
fn a_requirement_that_the_load_has_no_figure_for_stops_the_search_at_once() {
    let test_dir = TestDir::with_scenario(READ);
    let (advice, ended) = advise(&test_dir, "--set requirements.write_p99=1ms");
    assert_eq!((&advice["outcome"], &advice["runs"]), (&json!("not_found"), &json!(2)));
    ended.prints("gives no `write_p99`");
}

#[test]
fn an_answer_lists_what_the_export_of_every_format_cannot_express() {
    let test_dir = TestDir::with_scenario(&format!("{READ}switch.queue_limit = '300kB'"));
    let (advice, ended) = advise(&test_dir, "--scheme dcqcn --fresh-seeds 2");
    let listed = advice["best"]["not_exported"].as_array().unwrap();
    let caveats = Vec::from_iter(listed.iter().filter(|it| it["may_affect_results"] == true));
    assert_eq!(caveats.len(), 1, "{listed:?}");
    assert_eq!(caveats[0]["settings"], json!(["switch.queue_limit=300kB"]));

    let next = ended.stdout.lines().last().unwrap().strip_prefix("Next: fabric-bench ").unwrap();
    test_dir.call(next).exits(0);
    assert!(test_dir.path("out/config/nccl.env").exists());
    let read = |name| std::fs::read_to_string(test_dir.path(name)).unwrap();
    let notes = read("out/config/notes.md");
    assert!(listed.iter().all(|it| notes.contains(it["reason"].as_str().unwrap())));
    assert!(read("out/report.html").contains("switch.queue_limit=300kB"));
    ended.prints("No exported file can set `switch.queue_limit`");
}

#[test]
fn a_forced_protocol_that_wastes_the_link_is_replaced() {
    let test_dir = TestDir::with_scenario(
        r#"schemes = ["dcqcn"]
        topology = { kind = "star", hosts = 4 }
        nccl.proto = "ll"
        training = [{ ranks = 4, bytes = "8MiB" }]
        requirements.bus_bandwidth = "over 8GB/s""#,
    );
    let (advice, _) = advise(&test_dir, "--budget 12");
    assert_eq!((&advice["outcome"], sets(&advice)), (&json!("meets"), vec!["nccl.proto=simple"]));
    let (advice, ended) = advise(&test_dir, "--pin nccl.proto");
    assert_eq!(advice["outcome"], "impossible");
    ended.prints("pinned, and not searched: nccl.proto").prints("takes the packet size");
}

#[test]
fn a_search_that_left_storage_where_it_is_says_how_to_move_it() {
    let test_dir = TestDir::with_scenario(
        r#"schemes = ["dcqcn"]
        topology = { kind = "clos", hosts_per_leaf = 8, leaves = 4, spines = 1, leaf_uplinks = 1, leaf_spine.rate = "10Gbps" }
        reads = [{ servers = 6, clients = 1, bytes = "256KiB" }]
        requirements.read_p99 = "under 250us""#,
    );
    let flag = "--vary reads.0.placement=packed,spread";
    let (advice, ended) = advise(&test_dir, "--budget 12");
    assert_eq!(advice["outcome"], "not_found");
    ended.prints(flag);
    let (advice, _) = advise(&test_dir, &format!("--budget 20 {flag}"));
    assert_eq!(sets(&advice), ["reads.0.placement=packed"]);
}

#[test]
fn a_later_seed_that_nothing_can_carry_is_found_before_the_search_spends_runs() {
    // On seed 8, four of the reads go to one client.
    let test_dir = TestDir::new();
    let command = "advise starter --set reads.in_turn=false --threads 2 --out out";
    test_dir.call(command).exits(0).prints("under 2 ms on every seed");
    let advice = read_json(&test_dir, "out/advice.json");
    assert_eq!((&advice["outcome"], &advice["runs"]), (&json!("impossible"), &json!(2)));
}

#[test]
fn a_pass_that_rests_on_a_queue_limit_is_run_without_it_too() {
    let scenario = READ.replace("read_p99 = \"under 2ms\"", "peak_queue = \"under 1MB\"");
    let test_dir = TestDir::with_scenario(&format!("{scenario}switch.queue_limit = '200kB'"));
    let (advice, ended) = advise(&test_dir, "--scheme dcqcn --fresh-seeds 2");
    assert_eq!((&advice["outcome"], sets(&advice).len()), (&json!("meets"), 0));
    let test = &advice["best"]["stress_tests"][2];
    assert_eq!((&test["kind"], &test["result"]["passes"]), (&json!("as_exported"), &json!(false)));
    ended.prints("with switch.queue_limit unset it does not pass");
}

#[test]
fn an_answer_under_which_the_lossless_watchdog_acted_is_not_on_sale() {
    let test_dir = TestDir::with_scenario(READ);
    let availability = |bound: &str| {
        let sets = format!(
            "--set switch.xoff=900kB --set switch.xon_offset=800kB --set watchdog.bound={bound}"
        );
        let (mut advice, _) =
            advise(&test_dir, &format!("--scheme pfc-only --fresh-seeds 2 {sets}"));
        advice["best"]["hardware"]["availability"].take()
    };
    assert_eq!(["10ms", "200us"].map(availability), ["standard", "not_on_sale"]);
}

#[test]
fn the_answer_is_printed_once_and_before_the_stress_tests_begin() {
    let test_dir = TestDir::with_scenario(READ);
    test_dir.write("merged", "exec \"$@\" 2>&1");
    let command = "advise scenario.toml --scheme dcqcn --fresh-seeds 2 --threads 2";
    let printed = test_dir.start_under("sh merged", command).wait().exits(0).stdout;
    let (before, after) = printed.split_once("trying the answer").unwrap();
    assert!(before.contains("Confirmed on") && !after.contains("Confirmed on"), "{printed}");
    assert!(after.contains("With 20% more load"), "{printed}");
}

#[test]
fn an_answer_is_not_confirmed_on_fewer_seeds_than_were_asked_for() {
    let test_dir = TestDir::with_scenario(READ);
    let (advice, ended) = advise(&test_dir, "--scheme dcqcn --fresh-seeds 20 --budget 20");
    assert_eq!(advice["outcome"], "not_found", "{}", ended.stdout);
    assert!(advice["notes"][0].as_str().unwrap().contains("larger --budget"), "{advice:#}");

    let (advice, _) = advise(&test_dir, "--scheme dcqcn --fresh-seeds 20 --budget 21");
    assert_eq!(seeds(&advice["best"]["confirmation"]).len(), 20);
}

#[test]
fn a_scenario_that_was_run_only_once_it_was_rounded_is_not_said_to_need_no_change() {
    let test_dir = TestDir::with_scenario(&format!("{READ}switch.alpha = 0.024"));
    let (advice, _) = advise(&test_dir, "--scheme dcqcn --fresh-seeds 2");
    let headline = advice["headline"].as_str().unwrap();
    assert!(headline.starts_with("With `switch.alpha` rounded"), "{headline}");
}

/// Two of three servers are cut off for a moment. If they give up, there is no incast.
const BRIEF_CUTS: &str = r#"
schemes = ["pfc-only"]
topology = { kind = "star", hosts = 4 }
switch = { buffer = "1MB" }
nic = { rto = "1ms" }
reads = [{ servers = "0-2", clients = "3", bytes = "2MB" }]
faults = [
  { kind = "link_down", a = 0, b = 4, at = "0us", for = "500us" },
  { kind = "link_down", a = 1, b = 4, at = "0us", for = "500us" },
]
requirements = { peak_queue = "under 100kB" }
"#;

/// One read is always lost, which a limit allows. The other is lost only if it begins early and its sender soon gives up.
const LASTING_AND_BRIEF_CUT: &str = r#"
schemes = ["pfc-only"]
topology = { kind = "star", hosts = 4 }
nic = { rto = "100us", give_up_after = "10ms" }
reads = [
  { servers = "0", clients = "1", bytes = "1kB", tag = "lost" },
  { servers = "2", clients = "3", bytes = "1kB", count = 1, within = "10ms" },
]
faults = [
  { kind = "link_down", a = 1, b = 4, at = "0us" },
  { kind = "link_down", a = 3, b = 4, at = "0us", for = "5ms" },
]
requirements = { drops = "under 280", lost.undelivered = 1 }
"#;

/// How the defect of a candidate that loses messages ends.
const LOSES_MESSAGES: &str = " undelivered\"";

const ONLY_GIVING_UP: &str = "--pin scheme,switch,priorities,nic.rto --vary nic.give_up_after";

#[test]
fn a_fault_does_not_excuse_losses_that_another_configuration_avoids() {
    let test_dir = TestDir::with_scenario(BRIEF_CUTS);
    let (advice, _) = advise(&test_dir, &format!("{ONLY_GIVING_UP}=200us,1s"));
    assert_eq!(advice["outcome"], "not_found", "{advice:#}");
    assert!(sets(&advice).is_empty(), "{:?}", sets(&advice));
    assert!(advice["trials"].to_string().contains(LOSES_MESSAGES));

    let allowed = format!("--set requirements.undelivered=2 {ONLY_GIVING_UP}=200us,1s");
    let (advice, ended) = advise(&test_dir, &allowed);
    assert_eq!(advice["outcome"], "meets", "{advice:#}");
    ended.prints("It leaves up to 2 messages undelivered");
}

#[test]
fn losses_that_show_only_on_fresh_seeds_are_compared_too() {
    let test_dir = TestDir::with_scenario(LASTING_AND_BRIEF_CUT);
    let (advice, _) = advise(&test_dir, &format!("{ONLY_GIVING_UP}=1ms,10ms"));
    assert_eq!(advice["outcome"], "not_found", "{advice:#}");
    assert!(advice["first_unused_seed"].as_u64() > Some(4), "{advice:#}");

    // The loss that the limit allows stands in the way of none.
    let (advice, ended) =
        advise(&test_dir, &format!("--set faults.1.for=1us {ONLY_GIVING_UP}=1ms,10ms"));
    assert_eq!(advice["outcome"], "meets", "{advice:#}");
    ended.prints("It leaves up to 1 message undelivered");
}

#[test]
fn a_tuning_does_not_shorten_queues_by_giving_up_during_a_fault() {
    let test_dir = TestDir::with_scenario(BRIEF_CUTS);
    let tune = |flags: &str| {
        let search = "--vary nic.give_up_after=200us,1s --budget 8 --fresh-seeds 2 --threads 2";
        test_dir.call(&format!("tune scenario.toml {search} --out out {flags}")).exits(0)
    };
    tune("").prints("nothing beat the defaults");
    tune("--objective peak_queue").prints("nothing beat the defaults");
    tune("--set requirements.undelivered=2").prints("give_up_after=200us");
}

#[test]
fn losses_are_compared_on_every_seed_of_the_search() {
    let test_dir = TestDir::with_scenario(LASTING_AND_BRIEF_CUT);
    let (advice, _) = advise(&test_dir, &format!("--seeds 8 {ONLY_GIVING_UP}=1ms,10ms"));
    assert_eq!(advice["outcome"], "not_found", "{advice:#}");
}

#[test]
fn a_short_budget_leaves_no_loss_of_an_answer_uncompared() {
    // On seeds 14 to 16 the read begins so early that every sender gives up. On seed 17 only a hasty one does.
    let test_dir = TestDir::with_scenario(
        r#"schemes = ["pfc-only"]
        topology = { kind = "star", hosts = 2 }
        nic = { rto = "100us", give_up_after = "10ms" }
        reads = [{ servers = "0", clients = "1", bytes = "1kB", count = 1, within = "20ms" }]
        faults = [{ kind = "link_down", a = 1, b = 2, at = "0us", for = "19ms" }]
        requirements = { drops = "under 150" }"#,
    );
    let search = format!("--seed 14 --budget 8 {ONLY_GIVING_UP}=1ms,10ms");
    let (advice, _) = advise(&test_dir, &search);
    assert_eq!(advice["outcome"], "not_found", "{advice:#}");
    assert!(advice["trials"].to_string().contains(LOSES_MESSAGES));

    // The same budget still confirms an answer whose losses a limit allows.
    let allowed = format!("--set faults.0.for=1s --set requirements.undelivered=1 {search}");
    let (advice, _) = advise(&test_dir, &allowed);
    assert_eq!(advice["outcome"], "meets", "{advice:#}");
}

#[test]
fn an_answers_losses_on_fresh_seeds_are_compared_with_those_of_every_scheme() {
    // On seed 14 the read begins so early that both schemes give up. On seed 17 only `hasty` does.
    let test_dir = TestDir::with_scenario(
        r#"schemes = ["hasty", "patient"]
        topology = { kind = "star", hosts = 2 }
        nic = { rto = "100us", give_up_after = "10ms" }
        reads = [{ servers = "0", clients = "1", bytes = "1kB", count = 1, within = "20ms" }]
        faults = [{ kind = "link_down", a = 1, b = 2, at = "0us", for = "19ms" }]
        requirements = { drops = "under 150" }
        scheme.hasty = { base = "pfc-only", set.nic.give_up_after = "1ms" }
        scheme.patient = { base = "pfc-only" }"#,
    );
    let search = "--seed 14 --budget 30 --pin scheme,switch,priorities,nic";
    let (advice, _) = advise(&test_dir, search);
    assert_eq!(advice["outcome"], "not_found", "{advice:#}");
    assert!(advice["trials"].to_string().contains(LOSES_MESSAGES), "{advice:#}");

    // Losses that neither scheme avoids are excused by a limit, and by nothing else.
    let allowed = format!("--set faults.0.for=1s --set requirements.undelivered=1 {search}");
    assert_eq!(advise(&test_dir, &allowed).0["outcome"], "meets");
    let (advice, _) = advise(&test_dir, &format!("--set faults.0.for=1s {search}"));
    assert_eq!(advice["outcome"], "not_found", "{advice:#}");
}

#[test]
fn the_closest_candidate_is_the_one_that_a_run_on_the_same_seeds_puts_first() {
    // `hasty` is the faster on the first seed, but gives up on hosts that later seeds draw.
    let test_dir = TestDir::with_scenario(
        "schemes = ['hasty', 'patient']
        topology = { kind = 'star', hosts = 12 }
        nic = { rto = '100us', give_up_after = '2ms' }
        reads = [{ servers = 2, clients = 1, within = '200us', bytes = '200KiB' }]
        faults = [{ kind = 'isolate', a = 5, at = '0us', for = '6ms' }]
        scheme.hasty.base = 'pfc-only'
        scheme.patient = { base = 'hpcc', set.nic.give_up_after = '10ms' }
        requirements.fairness = 'over 0.9999999'
        requirements.slowdown_p99 = 'under 1.01'",
    );
    let first = |seeds| {
        test_dir
            .call(&format!("run scenario.toml --threads 2 --seeds {seeds} --out {seeds}"))
            .exits(0);
        read_json(&test_dir, &format!("{seeds}/verdict.json"))["best"].take()
    };
    assert_eq!([first(1), first(5)], ["hasty", "patient"]);
    let (advice, _) = advise(&test_dir, "--seeds 5 --pin scheme,switch,priorities,nic,routing");
    assert_eq!(advice["outcome"], "not_found", "{advice:#}");
    assert_eq!(advice["best"]["scheme"], "patient", "{advice:#}");
}

#[test]
fn a_stress_test_is_not_passed_by_losing_more_messages() {
    // The only link between the leaves carries the first read. The fault always costs the second.
    let test_dir = TestDir::with_scenario(
        r#"schemes = ["pfc-only"]
        topology = { kind = "clos", leaves = 2, hosts_per_leaf = 2, spines = 1, leaf_uplinks = 1 }
        nic = { rto = "100us", give_up_after = "2ms" }
        reads = [
          { servers = "0-1", clients = "2", bytes = "100kB" },
          { servers = "2", clients = "3", bytes = "1kB", tag = "lost" },
        ]
        faults = [{ kind = "link_down", a = 3, b = 5, at = "0us" }]
        requirements = { peak_queue = "under 1MB", lost.undelivered = 1 }"#,
    );
    let passes = |advice: &Value| {
        [0, 1].map(|test| advice["best"]["stress_tests"][test]["result"]["passes"] == true)
    };
    let (advice, _) = advise(&test_dir, "--fresh-seeds 6");
    assert_eq!(passes(&advice), [false, true], "{advice:#}");
    assert_eq!(
        advice["best"]["stress_tests"][0]["result"]["defects"],
        json!(["leaves 3 messages undelivered"])
    );
    let (advice, _) = advise(&test_dir, "--fresh-seeds 6 --set requirements.undelivered=3");
    assert_eq!(passes(&advice), [true, true], "{advice:#}");
}

#[test]
fn a_buffer_is_not_confirmed_without_the_messages_that_might_need_more() {
    let test_dir = TestDir::with_scenario(BRIEF_CUTS);
    let buffer = |flags: &str| {
        let search = "--set nic.give_up_after=200us --seeds 1 --fresh-seeds 1 --threads 2";
        let ended = test_dir.call(&format!("buffer scenario.toml {search} --out out {flags}"));
        (read_json(&test_dir, "out/buffer.json")[0].take(), ended.exits(0))
    };
    let (found, ended) = buffer("");
    assert_eq!([&found["confirmed"], &found["undelivered"]], [&json!(false), &json!(2)]);
    assert!(!ended.prints("up to 2 messages undelivered").stdout.contains("also passes on"));

    let (found, ended) = buffer("--set requirements.undelivered=2");
    assert_eq!(found["confirmed"], true);
    ended.prints("It also passes on seed 2");
}

#[test]
fn a_buffer_is_not_enough_if_it_loses_messages_that_another_size_delivers() {
    let test_dir = TestDir::with_scenario(
        r#"schemes = ["pfc-only"]
        topology = { kind = "star", hosts = 4 }
        priorities.lossless = []
        switch.queue_limit = "none"
        nic = { rto = "1ms", give_up_after = "100us", waits_while_answered = false }
        reads = [{ servers = "0-2", clients = "3", bytes = "100kB" }]
        requirements = { peak_queue = "under 1MB" }"#,
    );
    let search = "--from 62.5kB --to 1MB --seeds 1 --fresh-seeds 1 --threads 2";
    let ended = test_dir.call(&format!("buffer scenario.toml {search} --out out")).exits(0);
    let found = &read_json(&test_dir, "out/buffer.json")[0];
    assert!(found["bytes"].as_u64() > Some(125_000) && found["confirmed"] == true, "{found}");
    ended.prints("loses more reads, flows and iterations than with another size");
}

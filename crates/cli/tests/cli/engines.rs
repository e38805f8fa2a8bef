//! What the commands say about runs of the fluid and the sampled engine.

use serde_json::Value;

use crate::harness::{TestDir, wait_for};

const SCENARIO: &str = r#"schemes = ["dcqcn"]
requirements = { read_p99 = "under 1s", read_p50 = "under 10us", overflow = "none" }
topology = { kind = "clos", hosts_per_leaf = 8, leaves = 2, spines = 2 }
switch.queue_limit = "none"
reads = [{ servers = 12, clients = 2, bytes = "128KiB", count = 40, within = "40ms" }]
"#;

/// Returns the mark and the basis of the requirement on `metric`, in the verdict of the folder `o`.
fn judged(test_dir: &TestDir, metric: &str) -> [String; 2] {
    let verdict = std::fs::read(test_dir.path("o/verdict.json")).unwrap();
    let verdict: Value = serde_json::from_slice(&verdict).unwrap();
    let all = verdict["standings"][0]["requirements"].as_array().unwrap();
    let own = all.iter().find(|it| it["requirement"]["metric"] == metric).unwrap();
    ["mark", "basis"].map(|key| own[key].as_str().unwrap().to_owned())
}

#[test]
fn a_packet_run_says_that_it_is_one() {
    let test_dir = TestDir::with_scenario(SCENARIO);
    test_dir.call("run scenario.toml --out o").exits(0);
    assert_eq!(test_dir.run_folder("o", "dcqcn", 1).summary()["engine"], "packet");
    assert_eq!(judged(&test_dir, "overflow"), ["pass", "packet"]);
}

#[test]
fn a_fluid_run_is_an_estimate_and_claims_no_promise() {
    let test_dir = TestDir::on_default_hardware(SCENARIO);
    let ended = test_dir.call("run scenario.toml --engine fluid --out o").exits(0);
    ended.prints("estimates of the fluid engine");
    let summary = test_dir.run_folder("o", "dcqcn", 1).summary();
    assert!(summary["engine"] == "fluid" && summary["status"] == "finished");
    assert!(summary["digest"].is_string());
    assert_eq!(judged(&test_dir, "read_p99"), ["pass", "fluid"]);
    assert_eq!(judged(&test_dir, "read_p50"), ["fail", "fluid"]);
    assert_eq!(judged(&test_dir, "overflow"), ["unsure", "fluid"]);
    let checked = test_dir.call("check o").exits(0).prints("0 kept every promise");
    checked.prints("(bounded pauses): not judged; no packet was simulated");
    let page = std::fs::read_to_string(test_dir.path("o/report.html")).unwrap();
    assert!(page.contains("estimates of the fluid engine"));
}

#[test]
fn a_sampled_run_claims_the_promises_only_for_its_windows() {
    let test_dir = TestDir::on_default_hardware(SCENARIO);
    test_dir
        .call("run scenario.toml --coverage 30% --set requirements.read_p50=any --out o")
        .exits(0)
        .prints("from the sampled engine");
    assert_eq!(test_dir.run_folder("o", "dcqcn", 1).summary()["engine"], "sampled");
    assert_eq!(judged(&test_dir, "read_p99"), ["pass", "sampled"]);
    assert_eq!(judged(&test_dir, "overflow"), ["pass", "sampled"]);
    test_dir.call("check o").exits(0).prints("(bounded pauses): kept; judged only in the");
}

#[test]
fn a_sweep_says_that_its_figures_are_estimates() {
    let test_dir = TestDir::with_scenario(SCENARIO);
    let flags = "--engine fluid --set requirements.read_p50=any --vary switch.buffer=16MB,32MB";
    test_dir
        .call(&format!("sweep scenario.toml {flags} --out o"))
        .exits(0)
        .prints("2 runs are fluid estimates");
    let table = std::fs::read_to_string(test_dir.path("o/sweep.csv")).unwrap();
    assert!(table.contains(",read_p99_low,read_p99_high,") && table.contains(",coverage,basis\n"));
    assert_eq!(
        table.lines().filter(|it| it.contains(",unsure,") && it.ends_with(",fluid")).count(),
        2
    );
}

#[test]
fn a_run_of_one_engine_does_not_stand_for_another() {
    let test_dir = TestDir::with_scenario(SCENARIO);
    test_dir.call("run scenario.toml --engine fluid --out o").exits(0);
    test_dir.call("run scenario.toml --resume --out o").exits(2);
}

#[test]
fn a_sampled_run_that_is_killed_resumes_to_the_same_result() {
    let test_dir = TestDir::with_scenario(SCENARIO);
    let command = "run scenario.toml --coverage 30% --threads 1";
    test_dir.call(&format!("{command} --out whole")).exits(0);
    let mut running = test_dir.start(&format!("{command} --out o --checkpoint-every 1ms"));
    let run = test_dir.run_folder("o", "dcqcn", 1);
    wait_for("a checkpoint", || {
        let has_ended = running.child.try_wait().unwrap().is_some();
        (has_ended || run.path("checkpoints/latest").exists()).then_some(())
    });
    drop(running);
    test_dir.call(&format!("{command} --out o --resume")).exits(0);
    assert_eq!(run.digest(), test_dir.run_folder("whole", "dcqcn", 1).digest());
}

#[test]
fn what_an_engine_cannot_do_is_refused_before_a_run_begins() {
    let test_dir = TestDir::with_scenario(SCENARIO);
    for (flags, problem) in [
        ("--coverage 0%", "is not a coverage"),
        ("--set coverage=120%", "is not a coverage"),
        ("--set max_exact_work=-1", "at least 0"),
        ("--engine flow", "sampled"),
        ("--engine fluid --processes 2", "only the packet engine"),
    ] {
        test_dir.call(&format!("run scenario.toml {flags} --out o")).exits(2).complains(problem);
        assert!(!test_dir.run_folder("o", "dcqcn", 1).path("summary.json").exists());
    }
}

#[test]
fn the_validation_compares_both_ways_of_sampling_with_packets() {
    let test_dir = TestDir::with_scenario(SCENARIO);
    let ended = test_dir
        .call("validate fluid --seed 6 --scenarios 1 --halls 0 --packet-runs 1 --threads 2");
    ended
        .exits(0)
        .prints("6 victims sprayed")
        .prints("sampled as if large")
        .prints("one more packet run");
}

#[test]
fn validate_corpus_stores_its_packet_runs_and_counts_the_decided_marks() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
         topology = { kind = 'star', hosts = 4 }
         training = [{ ranks = 4, bytes = '1MiB' }]
         requirements.bus_bandwidth = 'over 1MB/s'",
    );
    test_dir.call("validate corpus . --threads 2").exits(0).prints("Marks decided").prints("of 1,");
    let table = std::fs::read_to_string(test_dir.path("exact-runs.csv")).unwrap();
    assert_eq!(table.lines().count(), 1 + 3);
    test_dir.call("validate corpus nowhere").exits(2);
}

#[test]
fn the_export_of_a_fluid_run_says_that_its_slices_have_no_rows() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
         nccl.schedule = 'nccl'
         topology = { kind = 'star', hosts = 4 }
         training = [{ ranks = 4, bytes = '1MiB' }]",
    );
    test_dir.call("run scenario.toml --engine fluid --out o").exits(0);
    test_dir.call("export o/dcqcn/seed-1 messages").exits(3).complains("the fluid engine");
}

#[test]
fn the_verdict_names_the_setting_that_makes_an_estimate_unsure() {
    let test_dir = TestDir::on_default_hardware(SCENARIO);
    let flags = "--coverage 30% --set nic.repace=false --set max_exact_work=0";
    let ended = test_dir.call(&format!("run scenario.toml {flags} --out o")).exits(0);
    ended.prints("nic.repace`").prints("--engine packet");
    assert_eq!(judged(&test_dir, "read_p99"), ["unsure", "sampled"]);
}

#[test]
fn an_unsure_run_goes_on_until_it_has_the_figures_and_the_promises_of_packets() {
    let test_dir = TestDir::with_scenario(SCENARIO);
    let run = "run scenario.toml --scheme dcqcn,hpcc --set nic.repace=false --threads 3";
    test_dir.call(&format!("{run} --coverage 30% --out o")).exits(0);
    test_dir.call(&format!("{run} --out packets")).exits(0);
    assert_eq!(judged(&test_dir, "read_p99"), ["pass", "packet"]);
    for scheme in ["dcqcn", "hpcc"] {
        let [own, exact] = ["o", "packets"].map(|it| test_dir.run_folder(it, scheme, 1).digest());
        assert_eq!(own, exact);
    }
    test_dir.call("check o").exits(0).prints("2 kept every promise");
    test_dir.call(&format!("{run} --coverage 30% --out o --resume")).exits(0);
}

#[test]
fn an_unsure_verdict_offers_packet_runs_of_only_the_best_two_schemes_with_their_time() {
    let test_dir = TestDir::with_scenario(SCENARIO);
    let flags = "--scheme dcqcn,hpcc,swift,dctcp --coverage 30% --set nic.repace=false \
                 --set max_exact_work=1000 --json";
    let printed = test_dir.call(&format!("run scenario.toml {flags} --out o")).exits(0).stdout;
    let json: serde_json::Value = serde_json::from_str(&printed).unwrap();
    let [purpose, command] = ["purpose", "command"].map(|it| json["next"][it].as_str().unwrap());
    let best = [0, 1].map(|it| json["verdict"]["standings"][it]["scheme"].as_str().unwrap());
    let schemes = command.split("--scheme ").nth(1).unwrap().split(' ').next().unwrap();
    let schemes = Vec::from_iter(schemes.split(','));
    assert!(schemes.len() == 2 && schemes.contains(&best[0]), "{command} for {best:?}");
    assert!(command.ends_with("--engine packet") && !command.contains("coverage"), "{command}");
    assert!(purpose.contains("which takes"), "{purpose}");
}

#[test]
fn an_estimate_has_no_counters_to_export() {
    let test_dir = TestDir::with_scenario(SCENARIO);
    test_dir.call("run scenario.toml --engine fluid --out o").exits(0);
    test_dir.call("export o/dcqcn/seed-1 counters").exits(2).complains("fluid engine");
}

#[test]
fn an_estimate_that_may_deadlock_or_outlast_the_bound_passes_no_gate() {
    let test_dir = TestDir::on_default_hardware(
        "schemes = ['dcqcn']
         topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 2, spines = 2 }
         reads = [{ clients = '0', servers = '8-15', bytes = '2MiB' }]
         switch = { xoff = '200kB', queue_limit = 'none' }
         requirements = { read_p99 = 'under 500ms' }",
    );
    let fault = "faults=[{kind=\"link_down\",a=\"leaf-0\",b=\"spine-0\",at=\"10us\"}]";
    let no_watchdog = "watchdog.action=off --set watchdog.bound=500us";
    for (index, (set, code)) in
        [("seed=1", 0), (fault, 1), (no_watchdog, 1)].into_iter().enumerate()
    {
        let line = format!("run scenario.toml --engine fluid --require --set {set} --out o{index}");
        test_dir.call(&line).exits(code);
    }
}

#[test]
fn a_drawn_fault_that_the_fluid_engine_lacks_is_refused_before_any_run() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
         topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 2, spines = 2 }
         reads = [{ clients = '0', servers = '4-7', bytes = '1MB' }]
         random_faults = [{ count = 1, within = '300us', longest = '1ms' }]",
    );
    test_dir
        .call("run scenario.toml --engine fluid --seeds 6 --out o")
        .exits(2)
        .complains("does not model");
    assert!(!test_dir.path("o").exists());
}

#[test]
fn no_estimate_is_sure_under_a_profile_that_validation_has_not_had() {
    let test_dir = TestDir::with_scenario(SCENARIO);
    let ended = test_dir.call("run scenario.toml --profile ideal --engine fluid --out o").exits(0);
    ended.prints("validated");
    assert_eq!(judged(&test_dir, "read_p99"), ["unsure", "fluid"]);
}

/// With packets, the median of these reads is 670 to 980 µs.
#[test]
fn windows_that_disagree_leave_an_untested_figure_unsure() {
    let test_dir = TestDir::on_default_hardware(
        "schemes = ['hpcc']
         topology = { kind = 'star', hosts = 32, rate = '25Gbps' }
         reads = [{ servers = '1-15', clients = '0', count = 500, bytes = '256B', within = '3ms' }]
         training = [{ ranks = '0-15', bytes = '16MiB', collective = 'all-to-all' }]
         requirements.read_p50 = 'under 400us'",
    );
    let flags = "--coverage 10% --set max_exact_work=0 --seeds 3";
    test_dir.call(&format!("run scenario.toml {flags} --out o")).exits(0);
    let runs = &crate::harness::report(&test_dir, "")["scope"]["runs"];
    assert!(runs.as_array().unwrap().iter().all(|it| it["mark"] == "unsure"), "{runs:#}");
}

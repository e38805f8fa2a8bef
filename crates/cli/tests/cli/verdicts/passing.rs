//! What it takes to pass: every planned run, a load that finished, and the command's own requirements.

use std::fs;

use fabric_bench::{CancellationToken, Options, Scenario};
use fabric_records::Run;
use serde_json::{Value, json};

use crate::harness::{INCAST, TestDir, names_in, report, signal, wait_for};

fn run(test_dir: &TestDir, args: &str, code: i32) -> Value {
    serde_json::from_str(&test_dir.call(&format!("run {args} --json")).exits(code).stdout).unwrap()
}

const RING: &str = "schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 4 }\n\
    training = [{ ranks = 4, bytes = '1MiB' }]\nrequirements.overflow = 'none'\n";
const CRASH: &str = "faults = [{ kind = 'crash', a = 1, at = '10us' }]\n";

#[test]
fn a_job_that_dies_passes_nowhere_unless_a_limit_on_undelivered_allows_it() {
    let test_dir = TestDir::with_scenario(&format!("{RING}{CRASH}prices.switch = 1"));
    test_dir.write("sound.toml", format!("{RING}prices.switch = 2"));
    let verdict = &run(&test_dir, "scenario.toml --require", 1)["verdict"];
    assert_eq!(
        [&verdict["standings"][0]["grade"], &verdict["scope"]["runs"][0]["mark"]],
        ["fails", "fail"]
    );
    assert!(verdict["sentences"][0].as_str().unwrap().contains("fails because it left"));
    assert_eq!(run(&test_dir, "scenario.toml sound.toml", 0)["cheapest"], "sound");
    let sweep = test_dir.call("sweep scenario.toml --vary nic.qps=1,2").exits(0);
    sweep.prints("None of 2 points meets");
    let advice = test_dir.call("advise scenario.toml --budget 8").exits(0);
    advice.prints("Nothing was confirmed").prints("a limit on `undelivered`");
    run(&test_dir, "scenario.toml --require --set requirements.undelivered=10000", 0);
}

#[test]
fn the_seeds_that_end_before_until_do_not_make_a_pass() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 3 }\n\
         reads = [{ servers = 2, clients = 1, bytes = '1kB', within = '2ms' }]\n\
         requirements.last_delivery = 'under 1ms'\n",
    );
    let verdict = &run(&test_dir, "scenario.toml --seeds 8 --until 1ms --require", 1)["verdict"];
    let standing = &verdict["standings"][0];
    assert!(standing["seeds"] != json!([]) && standing["unfinished_seeds"] != json!([]));
    assert_eq!((&verdict["best"], &standing["grade"]), (&Value::Null, &json!("interrupted")));
    assert_ne!(standing["requirements"][0]["mark"], "pass");
}

#[test]
fn a_gate_judges_by_its_own_requirements_after_a_later_command_with_looser_ones() {
    let test_dir = TestDir::with_scenario(INCAST);
    let gate = "scenario.toml --scheme dcqcn --set requirements.read_p99=1us --require --out o";
    run(&test_dir, gate, 1);
    run(&test_dir, "scenario.toml --scheme hpcc --set requirements.read_p99=1s --out o", 0);
    let verdict = &run(&test_dir, &format!("{gate} --resume"), 1)["verdict"];
    assert_eq!(verdict["scope"]["requirements"][0]["limit"], 1000.0);
}

#[test]
fn runs_that_never_began_keep_a_folder_and_its_copy_from_passing() {
    let test_dir = TestDir::with_scenario(RING);
    let running =
        test_dir.start("run scenario.toml --seeds 1000 --threads 1 --require --json --out all");
    wait_for("the third run", || test_dir.path("all/dcqcn/seed-3").exists().then_some(()));
    signal(running.child.id(), rustix::process::Signal::TERM);
    let printed: Value = serde_json::from_str(&running.wait().exits(3).stdout).unwrap();
    assert!(printed["next"]["command"].as_str().unwrap().ends_with("--require --resume"));

    run(&test_dir, "all --resume", 3);
    let next = &run(&test_dir, "all --resume --require", 3)["next"]["command"];
    let fewer = next
        .as_str()
        .unwrap()
        .replace("fabric-bench run ", "")
        .replace("--seeds 1000", "--seeds 9");
    assert_eq!(run(&test_dir, &fewer, 3)["verdict"]["standings"][0]["grade"], "unconfirmed");

    fs::create_dir(test_dir.path("o")).unwrap();
    for name in names_in(&test_dir.path("all")).iter().filter(|name| !name.starts_with('.')) {
        fs::rename(test_dir.path("all").join(name), test_dir.path("o").join(name)).unwrap();
    }
    let verdict = report(&test_dir, "");
    assert_eq!(verdict["standings"][0]["grade"], "unconfirmed");
    assert!(verdict["sentences"][0].as_str().unwrap().contains("but did not finish"));
}

#[test]
fn a_file_that_the_scenario_does_not_name_is_no_input() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 2 }\nflows = [{ file = 'f.csv' }]\n",
    );
    test_dir.write("f.csv", "src,dst,bytes,start_ns\n0,1,1000,0\n");
    run(&test_dir, "scenario.toml --seeds 2 --out o", 0);
    test_dir.write("o/dcqcn/seed-1/input-1.xlsx", "notes");
    assert_eq!(report(&test_dir, "")["scope"]["left_out"], json!([]));
}

#[test]
fn runs_are_comparable_if_they_differ_only_in_what_a_variant_may_set() {
    let job = "topology = { kind = 'star', hosts = 2 }\n[[jobs]]\nranks = 2\niterations = 4\n\
        model = { parameters = 1e5, layers = 1, hidden = 64, sequence = 64 }\ncompute.forward = '10us'\n";
    let failures = "[failures]\nat = '100us'\nrestart = '1h'\n\
        rates = [{ kind = 'slow_link', of = 'host_links', rate = '25Gbps', per_year = 1, for = '1h' }]\n";
    for (difference, schemes) in [(failures, 1), ("[nic]\nqps = 2\n", 2)] {
        let test_dir = TestDir::with_scenario(job);
        test_dir.write("other.toml", format!("{job}{difference}"));
        run(&test_dir, "other.toml --set name=scenario --scheme dcqcn --out o", 0);
        run(&test_dir, "scenario.toml --scheme hpcc --out o", 0);
        assert_eq!(report(&test_dir, "")["standings"].as_array().unwrap().len(), schemes);
    }
}

#[test]
fn a_gate_with_automatic_seeds_does_not_pass_on_a_first_round_that_was_resumed() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\nseeds = 'auto'\ntopology = { kind = 'star', hosts = 3 }\n\
         reads = [{ servers = 2, clients = 1, bytes = '1kB', within = '2ms' }]\n\
         requirements.last_delivery = 'under 2.1ms'\n",
    );
    let (token, dir) = (CancellationToken::new(), test_dir.path("o"));
    let options = Options::new().threads(1).out(&dir).cancellation(&token);
    let (sender, summaries) = std::sync::mpsc::channel();
    let options = options.on_progress(move |progress| {
        if progress.counts.done == 5 {
            _ = sender.send(Run::open(&dir.join("dcqcn/seed-5")).unwrap().summary);
            token.cancel();
        }
    });
    Scenario::load(test_dir.path("scenario.toml")).unwrap().compare(&options).unwrap_err();
    // A kill at that moment would have left this summary.
    assert!(summaries.try_recv().unwrap().auto_seeds);
    for name in names_in(&test_dir.path("o")).iter().filter(|it| it.starts_with("planned-")) {
        fs::remove_file(test_dir.path("o").join(name)).unwrap();
    }
    let next = &run(&test_dir, "o --resume --require", 3)["next"]["command"];
    let verdict =
        &run(&test_dir, &next.as_str().unwrap().replace("fabric-bench run ", ""), 0)["verdict"];
    assert!(verdict["seeds"].as_array().unwrap().len() > 5);
}

#[test]
fn the_seeds_that_stop_at_a_miss_keep_their_scheme_from_passing() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\ntopology = { kind = 'clos', leaves = 2, hosts_per_leaf = 2, spines = 2 }\n\
         reads = [{ clients = '0', servers = '2', bytes = '1MiB', count = 10, every = '1ms' }, \
                  { clients = '1', servers = '3', bytes = '1MiB', count = 10, every = '1ms' }]\n\
         requirements.read_max = 'under 130us'\nstop_at_miss = true\n",
    );
    let standing = &run(&test_dir, "scenario.toml --seeds 6", 3)["verdict"]["standings"][0];
    assert!(standing["seeds"] != json!([]) && standing["unfinished_seeds"] != json!([]));
    assert_eq!(standing["grade"], "interrupted");
}

#[test]
fn resuming_the_folder_of_a_sweep_leaves_its_answer() {
    let test_dir = TestDir::with_scenario(RING);
    test_dir.call("sweep scenario.toml --vary topology.rate=100Gbps,25Gbps --out s").exits(0);
    let before = test_dir.contents();
    test_dir.call("run --resume s").exits(2).complains("repeat the sweep's command");
    assert!(test_dir.contents() == before);
}

#[test]
fn a_users_summary_hides_no_run_below_it() {
    let test_dir = TestDir::with_scenario(RING);
    let printed = run(&test_dir, "scenario.toml --out results/o", 0);
    test_dir.write("results/summary.json", printed.to_string());
    test_dir.call("check results").exits(0).prints("1 kept every promise");
    assert!(crate::site::Site::serve(&test_dir, "").get("/runs").contains("dcqcn"));
}

#[test]
fn engines_share_a_verdict_only_if_one_command_asked_for_both() {
    let test_dir = TestDir::with_scenario(&format!("{INCAST}[requirements]\nread_p99 = '1s'"));
    run(&test_dir, "scenario.toml --engine fluid --out apart", 0);
    let verdict = &run(&test_dir, "scenario.toml --scheme dcqcn --seed 4 --require --out apart", 0)
        ["verdict"];
    assert_eq!(verdict["scope"]["left_out"].as_array().unwrap().len(), 2);

    let mixed = "--set scheme.hpcc.set.engine=fluid --set switch.headroom=5kB --seeds 3 --out o";
    let verdict = &run(&test_dir, &format!("scenario.toml {mixed}"), 0)["verdict"];
    assert!(verdict.to_string().contains("dropped lossless packets") && verdict["call"] != "clear");
    assert_eq!(report(&test_dir, ""), *verdict);
}

#[test]
fn a_design_that_has_failed_on_one_seed_is_not_unsure_because_another_was_stopped() {
    let scenario = "schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 3 }\n\
        reads = [{ servers = 2, clients = 1, bytes = '1kB', within = '2ms' }]\n";
    let test_dir = TestDir::with_scenario(scenario);
    test_dir.write("other.toml", scenario);
    let may_pass = |limit| {
        let flags = format!("--seeds 8 --until 1ms --set requirements.last_delivery={limit}");
        run(&test_dir, &format!("scenario.toml other.toml {flags}"), 0)["notes"]
            .to_string()
            .contains("may pass")
    };
    assert_eq!(["1us", "1s"].map(may_pass), [false, true]);
}

#[test]
fn a_cycle_that_could_not_be_tested_opens_no_gate() {
    let test_dir = TestDir::with_scenario(RING);
    run(&test_dir, "scenario.toml --require --out o", 0);
    let folder = test_dir.run_folder("o", "dcqcn", 1);
    let mut stored = Run::open(&folder.path("")).unwrap();
    let status = |run: &Run| {
        let mut measured = fabric_study::MeasuredRun::of(run).unwrap();
        // The summary no longer agrees with the watchdog's table.
        measured.broken_promises.clear();
        measured.result().status(&measured.requirements).word()
    };
    assert_eq!(status(&stored), "pass");
    stored.summary.watchdog.untested_cycles = 1;
    assert_eq!(status(&stored), "unsure");
}

#[test]
fn the_pages_of_runs_give_the_engine_and_the_interval_of_an_estimate() {
    let test_dir = TestDir::with_scenario(RING);
    run(&test_dir, "scenario.toml --engine fluid --out results/f", 0);
    run(&test_dir, "scenario.toml --out results/p", 0);
    let site = crate::site::Site::serve(&test_dir, "");
    let pages = [
        "run?run=p/dcqcn/seed-1",
        "run?run=f/dcqcn/seed-1",
        "compare?run=p/dcqcn/seed-1&run=f/dcqcn/seed-1",
    ];
    assert_eq!(
        pages.map(|it| site.get(&format!("/{it}")).contains("(fluid, ")),
        [false, true, true]
    );
}

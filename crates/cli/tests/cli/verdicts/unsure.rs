//! No command and no page turns an unsure estimate into a pass or a failure, or calls it a simulation.

use std::fs;

use serde_json::Value;

use crate::harness::TestDir;

/// A folder with a scenario whose limit is just above its fluid estimate, and so inside that one's interval.
fn near_the_limit() -> TestDir {
    let scenario = "schemes = ['dcqcn', 'pfc-only']\ntopology = { kind = 'star', hosts = 5 }\n\
        reads = [{ servers = 4, clients = 1, bytes = '256KiB' }]\nengine = 'fluid'\n";
    let test_dir = TestDir::with_scenario(scenario);
    let printed = test_dir.call("run scenario.toml --json").exits(0).stdout;
    let printed: Value = serde_json::from_str(&printed).unwrap();
    let limit_ns = printed["runs"][0]["metrics"]["read_p99"].as_f64().unwrap() + 100.0;
    for name in ["scenario.toml", "other.toml"] {
        test_dir.write(name, format!("{scenario}requirements.read_p99 = '{limit_ns:.0}ns'\n"));
    }
    test_dir
}

fn read(test_dir: &TestDir, name: &str) -> String {
    fs::read_to_string(test_dir.path(name)).unwrap()
}

#[test]
fn a_report_on_estimates_names_their_engine_and_does_not_say_that_they_pass_or_fail() {
    let test_dir = near_the_limit();
    test_dir.call("run scenario.toml --out o").exits(0);
    let page = read(&test_dir, "o/report.html");
    for words in ["estimated by the fluid engine", "best, but unsure"] {
        assert!(page.contains(words), "{words}");
    }
    assert!(!page.contains("packet by packet"));
    let tight = "--set switch.headroom=5kB --set switch.buffer=1MB";
    test_dir.call(&format!("run scenario.toml {tight} --out tight")).exits(0);
    assert!(read(&test_dir, "tight/report.html").contains("<td>not known</td>"));
    let verdict: Value = serde_json::from_str(&read(&test_dir, "o/verdict.json")).unwrap();
    let run = &verdict["scope"]["runs"][0];
    assert!(run["met"] == 0 && run["mark"] == "unsure", "{run}");

    test_dir
        .call("sweep scenario.toml --scheme dcqcn --vary switch.buffer=8MB,9MB --out s")
        .exits(0);
    assert_eq!(read(&test_dir, "s/report.html").matches(r#""mark":"unsure""#).count(), 2);
    let designs = test_dir.call("run scenario.toml other.toml").exits(0);
    let row = designs.stdout.lines().find(|it| it.contains("(fluid, "));
    assert!(row.is_some_and(|it| it.chars().count() <= 100), "{}", designs.stdout);
    designs.prints("It may pass.").prints("(fluid, ").prints("estimates of the fluid engine");
}

#[test]
fn searches_do_not_call_an_unsure_estimate_a_failure() {
    let test_dir = near_the_limit();
    for (command, words) in [
        ("buffer --from 4MB --to 8MB", "`--engine packet` can decide"),
        ("tune --budget 4 --fresh-seeds 3", "It may or may not meet"),
    ] {
        let ended = test_dir
            .call(&format!("{command} scenario.toml --scheme dcqcn"))
            .exits(0)
            .prints(words);
        assert!(
            !ended.stdout.contains("fails \"") && !ended.stdout.contains("will do"),
            "{}",
            ended.stdout
        );
    }
}

#[test]
fn the_scorecard_of_a_sampled_run_says_where_the_promises_were_checked() {
    let test_dir = TestDir::new();
    test_dir.call("run starter --scheme dcqcn --seeds 1 --coverage 10% --out o").exits(0);
    let page = read(&test_dir, "o/report.html");
    assert!(page.contains("where packets were simulated") && !page.contains("✓ kept"));
}

#[test]
fn a_report_says_that_packets_had_a_part_only_where_they_had() {
    let test_dir = TestDir::new();
    for (out, flags) in
        [("fluid", "--engine fluid"), ("sampled", "--coverage 10% --set max_exact_work=0")]
    {
        test_dir
            .call(&format!("run starter --scheme dcqcn --seeds 1 {flags} --out {out}"))
            .exits(0);
    }
    assert!(!read(&test_dir, "fluid/report.html").contains("where packets were simulated"));
    assert!(read(&test_dir, "sampled/report.html").contains("corrected only the figures with a ~"));
}

//! Which of a folder's runs its report covers.

use serde_json::{Value, json};

use crate::harness::{INCAST, TestDir, names_in};

/// Each scheme in the verdict, with its seeds.
pub fn covered(test_dir: &TestDir) -> Value {
    let verdict = std::fs::read(test_dir.path("o/verdict.json")).unwrap();
    let verdict: Value = serde_json::from_slice(&verdict).unwrap();
    let standings = verdict["standings"].as_array().unwrap().iter();
    standings.map(|it| (it["scheme"].as_str().unwrap(), it["seeds"].clone())).collect()
}

#[test]
fn runs_that_are_added_to_a_folder_join_its_one_report() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    test_dir.call("run scenario.toml --scheme hpcc --seed 2 --out o").exits(0);
    test_dir.call("run scenario.toml --scheme dctcp --set switch.buffer=9MB --out o").exits(0);

    assert_eq!(covered(&test_dir), json!({"hpcc": [1, 2], "dctcp": [1]}));
    assert_eq!(
        Vec::from_iter(names_in(&test_dir.path("o"))),
        [".fabric-bench-outputs", "dctcp", "hpcc", "report.html", "verdict.json"]
    );
    let page = std::fs::read_to_string(test_dir.path("o/report.html")).unwrap();
    assert!(page.contains("switch.buffer</th><td>9MB</td>"), "the page owns up to the difference");
}

#[test]
fn runs_of_another_load_or_other_settings_are_left_out_until_they_are_asked_for() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --out o").exits(0);
    let run = |flags: &str| test_dir.call(&format!("run scenario.toml --out o {flags}")).exits(0);

    run("--scheme hpcc --seed 2 --set switch.buffer=9MB").prints("out: 1.");
    assert_eq!(covered(&test_dir), json!({"hpcc": [2], "dcqcn": [1]}));
    run("--scheme dctcp --set reads.0.bytes=8KiB").prints("out: 3.");
    assert_eq!(covered(&test_dir), json!({"dctcp": [1]}));

    test_dir.call("report o --like o/hpcc/seed-1").exits(0);
    assert_eq!(covered(&test_dir), json!({"hpcc": [1], "dcqcn": [1]}));
}

#[test]
fn flow_files_of_one_name_and_other_contents_are_not_compared() {
    let test_dir = TestDir::with_scenario(INCAST);
    for (scheme, bytes) in [("hpcc", 1_000), ("dcqcn", 2_000)] {
        test_dir.write("flows.csv", format!("src,dst,bytes,start_ns\n0,1,{bytes},0\n"));
        test_dir
            .call(&format!("run scenario.toml --flows flows.csv --scheme {scheme} --out o"))
            .exits(0);
    }
    assert_eq!(covered(&test_dir), json!({"dcqcn": [1]}));
}

#[test]
fn runs_that_met_other_faults_are_not_compared() {
    let test_dir = TestDir::with_scenario(INCAST);
    for (scheme, for_ns) in [("hpcc", 500_000), ("dcqcn", 1)] {
        test_dir.write("faults.csv", format!("at_ns,kind,a,b,for_ns\n1000,freeze,9,,{for_ns}\n"));
        test_dir
            .call(&format!("run scenario.toml --faults faults.csv --scheme {scheme} --out o"))
            .exits(0);
    }
    assert_eq!(covered(&test_dir), json!({"dcqcn": [1]}));
}

#[test]
fn neither_explain_nor_resume_ranks_runs_of_different_loads() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    test_dir.call("run scenario.toml --scheme dcqcn --set reads.0.bytes=8KiB --out o").exits(0);

    let explained = test_dir.call("explain o").exits(0).stdout;
    assert_eq!(explained.matches("there is no other scheme").count(), 2, "{explained}");
    test_dir.call("run --resume o").exits(0).prints("out: 1.");
    assert_eq!(covered(&test_dir), json!({"dcqcn": [1]}));
}

#[test]
fn explain_does_not_rank_one_point_of_a_sweep_against_another() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("sweep scenario.toml --vary switch.buffer=8MB,16MB --out o").exits(0);

    let explained = test_dir.call("explain o").exits(0).stdout;
    assert_eq!(explained.matches("there is no other scheme").count(), 4, "{explained}");
}

#[test]
fn the_page_is_made_again_from_the_runs_alone() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --seeds 2 --out o").exits(0);
    let page = || std::fs::read(test_dir.path("o/report.html")).unwrap();
    let first = page();
    std::fs::remove_file(test_dir.path("o/report.html")).unwrap();
    std::fs::remove_file(test_dir.path("scenario.toml")).unwrap();

    test_dir.call("report o").exits(0).prints("o/report.html");
    assert!(page() == first);

    std::fs::create_dir(test_dir.path("empty")).unwrap();
    test_dir.call("report empty").exits(2).complains("no runs");
}

#[test]
#[cfg(target_os = "linux")]
fn a_slow_command_does_not_replace_the_verdict_of_one_that_added_a_run_meanwhile() {
    let run = "run scenario.toml --scheme hpcc --threads 2 --out o";
    for slow in [&format!("{run} --seed 2"), "run --resume o", "report o"] {
        let test_dir = TestDir::with_scenario(INCAST);
        test_dir.call(run).exits(0);
        let library = test_dir.compile_library("hold_report", include_str!("hold_report.c"));
        test_dir.write("hold", "");
        let command = test_dir.start_under(&format!("env LD_PRELOAD={}", library.display()), slow);
        crate::harness::wait_for("its report", || test_dir.path("held").exists().then_some(()));

        test_dir.call(&format!("{run} --seed 3")).exits(0);
        let latest = covered(&test_dir);
        std::fs::remove_file(test_dir.path("hold")).unwrap();
        command.wait().exits(0);
        assert_eq!(covered(&test_dir), latest, "{slow}");
    }
}

/// The requirements in `o/verdict.json`, as each scheme was held to them.
fn requirements_held_to(test_dir: &TestDir) -> Vec<String> {
    let verdict = std::fs::read(test_dir.path("o/verdict.json")).unwrap();
    let verdict: serde_json::Value = serde_json::from_slice(&verdict).unwrap();
    let standings = verdict["standings"].as_array().unwrap().iter();
    standings.map(|it| it["requirements"][0]["requirement"]["written"].to_string()).collect()
}

#[test]
#[cfg(target_os = "linux")]
fn a_slow_command_holds_the_runs_that_were_added_meanwhile_to_the_later_requirements() {
    let run = "run scenario.toml --threads 2 --out o --set requirements.read_p99";
    for (slow, limit) in [
        (&*format!("{run}=8ms --scheme swift"), "10us"),
        ("run --resume o", "10us"),
        ("report o", "10us"),
        ("report o --like o/hpcc/seed-1", "8ms"),
    ] {
        let test_dir = TestDir::with_scenario(INCAST);
        test_dir.call(&format!("{run}=8ms --scheme hpcc")).exits(0);
        let library = test_dir.compile_library("hold_report", include_str!("hold_report.c"));
        test_dir.write("hold", "");
        let command = test_dir.start_under(&format!("env LD_PRELOAD={}", library.display()), slow);
        crate::harness::wait_for("its report", || test_dir.path("held").exists().then_some(()));

        test_dir.call(&format!("{run}=10us --scheme dcqcn")).exits(0);
        std::fs::remove_file(test_dir.path("hold")).unwrap();
        command.wait().exits(0);
        let held_to = requirements_held_to(&test_dir);
        assert!(held_to.len() > 1 && held_to.iter().all(|it| it.contains(limit)), "{slow}");
    }
}

#[test]
fn a_comparison_that_is_judged_after_a_later_command_goes_by_that_ones_requirements() {
    use fabric_bench::{ComparisonPlan, Options, Scenario};
    let test_dir = TestDir::with_scenario(&format!("{INCAST}\n[requirements]\nread_p99 = '8ms'"));
    let scenario = Scenario::load(test_dir.path("scenario.toml")).unwrap();
    let plan = ComparisonPlan::new(&scenario, &Options::new().out(test_dir.path("o")));
    let simulated = plan.unwrap().simulate().unwrap();
    test_dir
        .call("run scenario.toml --scheme swift --set requirements.read_p99=10us --out o")
        .exits(0);
    let later = requirements_held_to(&test_dir);
    assert_eq!(later.len(), 3);

    simulated.judge().unwrap();
    assert_eq!(requirements_held_to(&test_dir), later);
}

#[test]
fn a_run_that_begins_after_a_later_command_does_not_count_as_the_later() {
    use fabric_bench::{Options, Scenario};
    let scenario = format!("{INCAST}\n[requirements]\nread_p99 = '8ms'");
    let test_dir = std::sync::Arc::new(TestDir::with_scenario(&scenario));
    let scenario = Scenario::load(test_dir.path("scenario.toml")).unwrap();
    // The later command comes and goes between the first run and the second.
    let (there, once) = (test_dir.clone(), std::sync::Once::new());
    let options = Options::new().threads(1).out(test_dir.path("o")).on_progress(move |progress| {
        if progress.counts.done == 1 {
            let later = "run scenario.toml --scheme swift --set requirements.read_p99=10us --out o";
            once.call_once(|| _ = there.call(later).exits(0));
        }
    });
    scenario.with_schemes(["hpcc"]).unwrap().compare(&options.seeds(4)).unwrap();
    let held_to = requirements_held_to(&test_dir);
    assert!(held_to.len() == 2 && held_to.iter().all(|it| it.contains("10us")), "{held_to:?}");
}

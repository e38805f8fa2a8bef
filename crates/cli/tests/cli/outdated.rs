//! A verdict names what it judged and what it lacks, and no reader takes an outdated one for current.

use std::fs;
use std::time::{Duration, SystemTime};

use fabric_bench::{CancellationToken, ComparisonPlan, Options, Scenario, Sweep};
use serde_json::{Value, json};

use crate::harness::{INCAST, TestDir, wait_for};
use crate::report::covered;
use crate::site::Site;

const RUN: &str = "run scenario.toml --threads 2";

fn scope(test_dir: &TestDir, out: &str) -> Value {
    let verdict = fs::read(test_dir.path(&format!("{out}/verdict.json"))).unwrap();
    serde_json::from_slice::<Value>(&verdict).unwrap()["scope"].take()
}

/// A lenient limit for DCQCN, and then one that nothing meets for HPCC.
fn with_two_limits(out: &str) -> TestDir {
    let test_dir = TestDir::with_scenario(INCAST);
    for (scheme, limit) in [("dcqcn", "8ms"), ("hpcc", "10us")] {
        let flags = format!("--scheme {scheme} --set requirements.read_p99={limit}");
        test_dir.call(&format!("{RUN} {flags} --out {out}")).exits(0);
    }
    test_dir
}

#[test]
fn a_verdict_names_its_runs_and_requirements() {
    let test_dir = with_two_limits("o");
    let named = ["dcqcn", "hpcc"].map(|scheme| {
        let (digest, dir) =
            (test_dir.run_folder("o", scheme, 1).digest(), format!("{scheme}/seed-1"));
        let hash = &test_dir.run_folder("o", scheme, 1).summary()["files"]["scenario.toml"];
        json!({"scheme": scheme, "seed": 1, "digest": digest, "scenario_hash": hash, "dir": dir, "met": 0, "mark": "fail"})
    });
    let scope = scope(&test_dir, "o");
    assert_eq!([&scope["runs"], &scope["missing"]], [&json!(named), &json!([])]);
    assert_eq!(scope["requirements"][0]["written"], "10us");
}

/// Options for three seeds in `results/o`, which stop once two runs are done.
fn stopping_early(test_dir: &TestDir) -> Options {
    let token = CancellationToken::new();
    let options = Options::new().threads(1).seeds(3).out(test_dir.path("results/o"));
    options.cancellation(&token).on_progress(move |progress| {
        if progress.counts.done == 2 {
            token.cancel();
        }
    })
}

#[test]
fn every_reader_is_told_of_the_runs_that_never_began() {
    let test_dir = TestDir::with_scenario(INCAST);
    let plan = ComparisonPlan::new(&INCAST.parse().unwrap(), &stopping_early(&test_dir)).unwrap();
    let brief = plan.simulate().unwrap().judge().unwrap().brief(40);
    assert!(brief.contains("INCOMPLETE: 4 of 6 runs did not finish"), "{brief}");

    let partial = "This is partial: 4 of 6 runs have no result so far.";
    test_dir.call("report results/o").exits(0).prints(partial);
    assert_eq!(scope(&test_dir, "results/o")["missing"].as_array().unwrap().len(), 4);
    let site = Site::serve(&test_dir, "");
    assert!(site.get("/").contains(partial));
    assert!(site.get("/report?sweep=o").contains("4 of 6 runs did not finish"));

    test_dir.call("explain results/o").exits(0).prints(partial);
    for command in ["report", "explain"] {
        let of_scheme = test_dir.call(&format!("{command} results/o/hpcc"));
        of_scheme.exits(0).prints("This is partial: 2 of 3 runs");
    }
    assert!(!test_dir.call("report results/o/hpcc/seed-1").exits(0).stdout.contains("partial"));
}

#[test]
fn the_plan_of_runs_that_were_removed_does_not_make_later_ones_partial() {
    let test_dir = TestDir::with_scenario(INCAST);
    let plan = ComparisonPlan::new(&INCAST.parse().unwrap(), &stopping_early(&test_dir)).unwrap();
    plan.simulate().unwrap();
    for scheme in ["dcqcn", "hpcc"] {
        fs::remove_dir_all(test_dir.path(&format!("results/o/{scheme}"))).unwrap();
    }
    test_dir.call(&format!("{RUN} --out results/o")).exits(0);
    assert_eq!(scope(&test_dir, "results/o")["missing"], json!([]));
    let page = Site::serve(&test_dir, "").get("/");
    assert!(page.contains("ended") && !page.contains("cut short"), "{page}");
}

#[test]
fn a_verdict_on_the_runs_of_an_unfinished_sweep_is_partial() {
    let test_dir = TestDir::with_scenario(INCAST);
    let sweep = Sweep::new(&INCAST.parse().unwrap());
    sweep.plan(&stopping_early(&test_dir)).unwrap().simulate().unwrap();
    // A sweep that is killed, or is still under way, has no table.
    fs::remove_file(test_dir.path("results/o/sweep.csv")).unwrap();
    test_dir.call("report results/o").exits(2).complains("is a sweep's");
    for dir in ["results", "results/o/runs"] {
        test_dir.call(&format!("report {dir}")).exits(0).prints("This is partial: 4 of 6 runs");
    }
}

#[test]
fn a_run_removes_a_verdict_on_the_runs_that_were_in_its_folder_before() {
    let test_dir = with_two_limits("all/o");
    test_dir.call("report all").exits(0);
    fs::remove_dir_all(test_dir.path("all/o")).unwrap();
    test_dir.call(&format!("{RUN} --out all/o")).exits(0).complains("was removed");
    assert!(!test_dir.path("all/verdict.json").exists());
}

#[test]
fn a_page_does_not_repeat_a_verdict_whose_run_now_has_other_requirements() {
    let test_dir = with_two_limits("results/o");
    test_dir.call(&format!("{RUN} --scheme hpcc --set requirements.read_p99=9ms --out p")).exits(0);
    let digest = |out| test_dir.run_folder(out, "hpcc", 1).digest();
    assert_eq!(digest("p"), digest("results/o"));
    fs::remove_dir_all(test_dir.path("results/o/hpcc")).unwrap();
    fs::rename(test_dir.path("p/hpcc"), test_dir.path("results/o/hpcc")).unwrap();
    let page = Site::serve(&test_dir, "").get("/");
    assert!(page.contains("is out of date") && !page.contains("No scheme meets"), "{page}");
}

#[test]
fn a_run_removes_each_verdict_that_covers_it_however_far_up_and_no_other() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call(&format!("{RUN} --set reads.0.bytes=8KiB --out far/all/other")).exits(0);
    test_dir.call("report far").exits(0);
    test_dir.call(&format!("{RUN} --out far/all/o")).exits(0);
    let is_there = |dir: &str| test_dir.path(&format!("{dir}/verdict.json")).exists();

    for adding in ["run --resume far/all/o", &format!("{RUN} --seed 2 --out far/all/o")] {
        if adding.contains("resume") {
            test_dir.run_folder("far/all/o", "hpcc", 1).make_interrupted();
        }
        test_dir.call("report far/all").exits(0);
        test_dir.call(adding).exits(0).complains("was removed");
        assert_eq!(["far", "far/all", "far/all/o"].map(is_there), [true, false, true], "{adding}");
    }
}

#[test]
fn a_command_prints_the_verdict_that_it_stores_if_its_later_runs_were_interrupted() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call(&format!("{RUN} --scheme dcqcn --set switch.buffer=9MB --out o")).exits(0);
    let scenario = Scenario::load(test_dir.path("scenario.toml")).unwrap();
    let plan =
        ComparisonPlan::new(&scenario, &Options::new().threads(1).seed(2).out(test_dir.path("o")));
    let simulated = plan.unwrap().simulate().unwrap();
    test_dir.run_folder("o", "dcqcn", 2).make_interrupted();

    // The older run would fit beside hpcc, but dcqcn has other settings in this command.
    let printed = simulated.judge().unwrap().verdict().json();
    assert_eq!(covered(&test_dir), json!({"hpcc": [2], "dcqcn": []}));
    assert_eq!(printed, fs::read_to_string(test_dir.path("o/verdict.json")).unwrap());
}

#[test]
fn a_copy_without_hidden_files_or_times_keeps_the_latest_requirements() {
    let test_dir = with_two_limits("o");
    for name in [".fabric-bench-outputs", "verdict.json", "report.html"] {
        fs::remove_file(test_dir.path(&format!("o/{name}"))).unwrap();
    }
    for (scheme, later) in [("hpcc", 100), ("dcqcn", 200)] {
        // A saved run may be a cluster's old result, so when it began says nothing.
        let run = test_dir.run_folder("o", scheme, 1);
        let mut summary = run.summary();
        (summary["saved"], summary["copies"]) = (true.into(), 2.into());
        run.doctor("summary.json", summary.to_string());
        let copied = SystemTime::now() + Duration::from_secs(later);
        fs::File::open(run.path("scenario.toml")).unwrap().set_modified(copied).unwrap();
    }
    test_dir.call("report o").exits(0).prints("No scheme meets");
}

#[test]
fn a_run_without_hashes_that_has_lost_its_scenario_gets_no_verdict() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir
        .call(&format!("{RUN} --scheme hpcc --set requirements.read_p99=10us --out o"))
        .exits(0);
    let run = test_dir.run_folder("o", "hpcc", 1);
    let scenario = fs::read_to_string(run.path("scenario.toml")).unwrap();
    run.make_as_before_hashes();
    for cut in [scenario.split_once("[requirements]").unwrap().0, ""] {
        fs::write(run.path("scenario.toml"), cut).unwrap();
        test_dir.call("report o").exits(3).complains("requirements are unknown");
    }
    fs::remove_file(run.path("scenario.toml")).unwrap();
    test_dir.call("report o").exits(3).complains("seed-1/scenario.toml");
}

#[test]
fn a_run_whose_requirements_are_not_understood_gets_no_verdict() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir
        .call(&format!("{RUN} --scheme hpcc --set requirements.read_p99=10us --out o"))
        .exits(0);
    let run = test_dir.run_folder("o", "hpcc", 1);
    let scenario = fs::read_to_string(run.path("scenario.toml")).unwrap();
    run.doctor("scenario.toml", scenario.replace("read_p99", "read_p9999"));
    test_dir
        .call("report o")
        .exits(3)
        .complains("read_p9999")
        .complains("requirements are unknown");
}

#[test]
fn a_page_marks_each_run_as_its_verdict_does() {
    let test_dir = with_two_limits("results/o");
    let site = Site::serve(&test_dir, "");
    for path in ["/sweep?sweep=o", "/runs", "/compare?run=o/dcqcn/seed-1&run=o/hpcc/seed-1"] {
        let has_marks =
            |page: &String| page.matches("✓ meets").chain(page.matches("✗ meets")).count() == 2;
        let page = wait_for("the marks", || Some(site.get(path)).filter(has_marks));
        assert_eq!(page.matches("✗ meets 0 of 1").count(), 2, "{page}");
        assert!(page.contains("read p99 at most 10"), "{page}");
    }

    let other = "--scheme swift --set reads.0.bytes=8KiB --set requirements.read_p99=8ms";
    test_dir.call(&format!("{RUN} {other} --out results/o")).exits(0);
    let left_out = || site.get("/sweep?sweep=o").matches("the verdict leaves it out").count();
    wait_for("the runs that are left out", || (left_out() == 2).then_some(()));
}

#[test]
fn a_page_does_not_repeat_a_verdict_whose_runs_were_removed_or_joined_by_others() {
    let test_dir = with_two_limits("results/o");
    let site = Site::serve(&test_dir, "");
    let wait_until_outdated = |is_outdated: bool| {
        let is_as_expected = |path: &&str| site.get(path).contains("is out of date") == is_outdated;
        let paths = ["/", "/sweep?sweep=o", "/report?sweep=o"];
        wait_for("the pages", || paths.iter().all(is_as_expected).then_some(()));
        assert_eq!(site.get("/").contains("No scheme meets"), !is_outdated);
    };
    wait_until_outdated(false);
    let (place, aside) = (test_dir.path("results/o/hpcc"), test_dir.path("aside"));
    fs::rename(&place, &aside).unwrap();
    wait_until_outdated(true);
    fs::rename(&aside, &place).unwrap();
    wait_until_outdated(false);

    test_dir.call(&format!("{RUN} --scheme swift --out elsewhere")).exits(0);
    fs::rename(test_dir.path("elsewhere/swift"), test_dir.path("results/o/swift")).unwrap();
    wait_until_outdated(true);
}

#[test]
fn a_page_says_that_another_build_gave_the_answer_of_a_sweep() {
    let test_dir = TestDir::with_scenario(INCAST);
    let flags = "--scheme hpcc --set requirements.read_p99=8ms --threads 2 --out results/w";
    test_dir.call(&format!("sweep scenario.toml {flags}")).exits(0);
    let is_said = || Site::serve(&test_dir, "").get("/").contains("Another build gave this");
    assert!(!is_said());
    let mut run = fabric_bench::find_runs(test_dir.path("results")).unwrap().remove(0);
    run.summary.build = Some("another".into());
    run.write_summary().unwrap();
    assert!(is_said());
}

#[test]
fn serve_names_a_folder_that_it_cannot_list() {
    let test_dir = TestDir::new();
    // No path to the innermost of these folders is short enough for the system, whoever asks.
    let deep = Vec::from_iter(std::iter::repeat_n("d".repeat(200), 3)).join("/");
    let mut top = test_dir.path("0");
    fs::create_dir(&top).unwrap();
    for number in 1..=8 {
        let above = test_dir.path(&number.to_string());
        fs::create_dir_all(above.join(&deep)).unwrap();
        fs::rename(&top, above.join(&deep).join("d")).unwrap();
        top = above;
    }
    fs::rename(&top, test_dir.path("results")).unwrap();
    let site = Site::serve(&test_dir, "");
    for path in ["/", "/runs"] {
        assert!(site.get(path).contains("are not shown: File name too long"), "{path}");
    }
}

#[test]
fn a_clusters_page_neither_counts_nor_judges_runs_that_were_deleted() {
    struct Down<'a>(&'a TestDir);
    impl Drop for Down<'_> {
        fn drop(&mut self) {
            self.0.call("cluster down --dir c");
        }
    }
    let test_dir = TestDir::with_scenario(INCAST);
    let _even_if_this_fails = Down(&test_dir);
    test_dir.call("cluster up --local --dir c --servers 1 --workers 1 --threads 1").exits(0);
    let call = |args: &str| test_dir.call(&format!("{args} --cluster c/cluster.toml")).exits(0);
    let list = |what| serde_json::from_str::<Value>(&call(&format!("{what} list --json")).stdout);
    call("run scenario.toml --seeds 2 --out out");
    let id = list("sweeps").unwrap()[0]["id"].as_str().unwrap().to_owned();
    let file = fabric_cluster::ClusterFile::read(&test_dir.path("c/cluster.toml")).unwrap();
    let site = Site::at(&file.servers[0], &file.token);
    let page_with = |texts: &[&str]| {
        let has_all = |page: &String| texts.iter().all(|text| page.contains(text));
        wait_for("the page", || Some(site.get(&format!("/sweep?sweep={id}"))).filter(has_all))
    };
    assert!(!page_with(&["4 finished", "class=\"headline\""]).contains("partial"));

    let runs = list("runs").unwrap()["runs"].take();
    for run in runs.as_array().unwrap().iter().filter(|run| run["scheme"] == "dcqcn") {
        call(&format!("runs delete {}", run["key"].as_str().unwrap()));
    }
    let partial = "This is partial: 2 of 4 runs have no result";
    assert!(!page_with(&["2 finished", "2 deleted", partial]).contains("dcqcn"));
    assert!(site.get(&format!("/report?sweep={id}")).contains("2 of 4 runs did not finish"));
}

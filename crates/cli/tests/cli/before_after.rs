//! `fabric-bench compare`.
//!
//! `COMPARE_SEEDS=0..500` draws more scenarios.

use std::fs;

use fabric_browser::Browser;
use fastrand::Rng;
use serde_json::{Value, json};

use crate::harness::{INCAST, TestDir};
use crate::plugins::build_example;
use crate::random_scenario::seeds;
use crate::side_by_side::check_seeds;
use crate::site::{Site, all_picks, follow};
use crate::verdict_properties::{SCHEMES, drawn, figure, pick};

fn compared(test_dir: &TestDir, args: &str) -> Value {
    serde_json::from_str(
        &test_dir.call(&format!("compare {args} --json --threads 2")).exits(0).stdout,
    )
    .unwrap()
}

fn json_in(test_dir: &TestDir, name: &str) -> Value {
    serde_json::from_slice(&fs::read(test_dir.path(name)).unwrap()).unwrap()
}

fn keys(settings: &Value) -> Vec<&str> {
    settings.as_array().unwrap().iter().map(|it| it["key"].as_str().unwrap()).collect()
}

fn metrics(scheme: &Value) -> &[Value] {
    scheme["metrics"].as_array().unwrap()
}

fn metric<'a>(scheme: &'a Value, name: &str) -> &'a Value {
    metrics(scheme).iter().find(|it| it["metric"] == name).unwrap()
}

/// Has the results `slow` and `fast`, of two schemes on three seeds.
fn with_two_rates() -> TestDir {
    let test_dir =
        TestDir::with_scenario(&format!("{INCAST}[requirements]\nread_p99 = 'under 100us'\n"));
    test_dir.call("run scenario.toml --seeds 3 --threads 2 --out results/slow").exits(0);
    test_dir.call("run scenario.toml --seeds 3 --threads 2 --set topology.rate=400Gbps --out results/fast").exits(0);
    test_dir
}

#[test]
fn a_change_is_shown_with_its_settings_on_the_terminal_and_on_both_pages() {
    let test_dir = with_two_rates();
    let all = compared(&test_dir, "results/slow results/fast");
    let rate = json!({ "key": "topology.rate", "before": "100Gbps", "after": "400Gbps" });
    assert!(all["settings"].as_array().unwrap().contains(&rate), "{all:#}");
    for scheme in all["schemes"].as_array().unwrap() {
        let read = metric(scheme, "read_p99");
        assert_eq!([&read["evidence"], &read["direction"]], ["beyond_noise", "better"]);
        assert_eq!(metric(scheme, "drops")["evidence"], "identical");
        assert_eq!(scheme["seeds"]["paired"], true);
        assert_eq!(
            [&scheme["requirements"][0]["before"], &scheme["requirements"][0]["after"]],
            ["fail", "pass"]
        );
    }
    let printed = test_dir.call("compare results/slow results/fast --out c").exits(0);
    printed
        .prints("topology.rate: 100Gbps → 400Gbps")
        .prints("better, beyond noise")
        .prints("Page: c/compare.html");
    assert_eq!(
        serde_json::from_slice::<Value>(&fs::read(test_dir.path("c/compare.json")).unwrap())
            .unwrap(),
        all
    );

    let site = Site::serve(&test_dir, "");
    let browser: Browser = site.open_in_browser();
    let picks = ["slow", "fast"]
        .map(|side| (1..=3).map(move |seed| format!("run={side}/dcqcn/seed-{seed}&")));
    browser.eval(&format!(
        "document.querySelector('nav a').href = '/compare?{}'",
        String::from_iter(picks.into_iter().flatten())
    ));
    follow(&browser, "nav a");
    let served = browser.texts(".changed-metrics tr");
    follow(&browser, "#swap");
    assert!(browser.text(".answer").contains("worse on read p99"));
    browser.open(&format!("file://{}", test_dir.path("c/compare.html").display()));
    assert!(served.len() > 10 && browser.texts(".changed-metrics tr").starts_with(&served));
    assert_eq!(browser.complaints(), [""; 0]);
}

#[test]
fn stored_figures_spare_the_tables_unless_they_have_been_edited() {
    let test_dir = with_two_rates();
    let from_stored = compared(&test_dir, "results/slow results/fast");
    let path = test_dir.path("results/slow/verdict.json");
    let verdict = fs::read_to_string(&path).unwrap();
    fs::write(&path, verdict.replace("\"read_p99\": ", "\"read_p99\": 1")).unwrap();
    assert_eq!(compared(&test_dir, "results/slow results/fast"), from_stored);

    fs::remove_file(test_dir.path("results/slow/hpcc/seed-2/messages.parquet")).unwrap();
    test_dir.call("compare results/slow results/fast").complains("messages.parquet");
    fs::write(&path, verdict).unwrap();
    assert_eq!(compared(&test_dir, "results/slow results/fast"), from_stored);
    compared(&test_dir, "results/slow/hpcc/seed-2 results/fast/hpcc");
}

#[test]
fn a_scenario_runs_on_the_seeds_and_schemes_of_the_other_side() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --seed 7 --seeds 3 --out o").exits(0);
    let all = compared(&test_dir, "o scenario.toml --out c");
    assert_eq!(
        all["schemes"][0]["seeds"],
        json!({ "paired": true, "before": [7, 8, 9], "after": [7, 8, 9], "unused": 0 })
    );
    assert_eq!(all["schemes"][0]["summary"], "Every figure is the same.");
    assert!(test_dir.path("c/after/hpcc").exists() && !test_dir.path("c/after/dcqcn").exists());
    let all = compared(&test_dir, "scenario.toml scenario.toml --scheme dcqcn");
    assert_eq!(all["schemes"][0]["seeds"]["after"], json!([1, 2, 3, 4, 5]));
}

#[test]
fn a_scenario_runs_on_the_seeds_of_the_other_side_even_if_they_are_not_consecutive() {
    let test_dir = TestDir::with_scenario(INCAST);
    for seeds in ["--seed 2 --seeds 2", "--seed 900"] {
        test_dir.call(&format!("run scenario.toml --scheme hpcc {seeds} --out o")).exits(0);
    }
    let paired =
        json!({ "paired": true, "before": [2, 3, 900], "after": [2, 3, 900], "unused": 0 });
    for flags in ["--out c", "--out c --resume"] {
        let all = compared(&test_dir, &format!("o scenario.toml {flags}"));
        assert_eq!(all["schemes"][0]["seeds"], paired);
    }
    let scenario: fabric_bench::Scenario = INCAST.parse().unwrap();
    let options = fabric_bench::Options::new();
    let unkept = fabric_bench::compare(test_dir.path("o").as_path(), &scenario, &options).unwrap();
    assert_eq!(json!(unkept.differences().schemes[0].seeds), paired);
}

#[test]
fn other_seeds_of_one_scenario_are_not_paired_and_show_no_change() {
    let test_dir = TestDir::new();
    for (out, seed) in [("a", 1), ("b", 5)] {
        test_dir
            .call(&format!(
                "run starter --scheme hpcc --seed {seed} --seeds 5 --threads 2 --out {out}"
            ))
            .exits(0);
    }
    let printed =
        test_dir.call("compare a b").exits(0).prints("cannot be paired").prints("No setting");
    assert!(!printed.prints("within noise").stdout.contains("beyond noise"));
    let one = compared(&test_dir, "a/hpcc/seed-1 b/hpcc/seed-6");
    assert_eq!(metric(&one["schemes"][0], "read_p99")["evidence"], "too_few_seeds");
}

#[test]
fn a_change_within_the_intervals_of_estimates_is_not_shown_by_any_seeds() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.write("larger.toml", INCAST.replace("256KiB", "270KiB"));
    let [exact, estimated] = ["packet", "fluid"].map(|engine| {
        let all = compared(
            &test_dir,
            &format!("scenario.toml larger.toml --scheme hpcc --engine {engine}"),
        );
        metric(&all["schemes"][0], "read_p99").clone()
    });
    assert_eq!([&exact["evidence"], &estimated["evidence"]], ["beyond_noise", "within_error"]);
    assert!(estimated["after"]["interval"].is_array() && exact["after"]["interval"].is_null());
}

#[test]
fn flow_files_that_differ_are_a_setting_that_differs() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['hpcc']\ntopology = { kind = 'star', hosts = 2 }\nflows = [{ file = 'f.csv' }]",
    );
    for bytes in [1000, 2000] {
        test_dir.write("f.csv", format!("src,dst,bytes,start_ns\n0,1,{bytes},0\n"));
        test_dir.call(&format!("run scenario.toml --out {bytes}")).exits(0);
    }
    assert_eq!(compared(&test_dir, "1000 2000")["settings"][0]["key"], "flows.0.file");
}

#[test]
fn what_cannot_be_compared_is_refused_with_the_reason() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --out o").exits(0);
    test_dir.call("run scenario.toml --scheme swift,dctcp --out others").exits(0);
    test_dir.call("run scenario.toml --until 10us --out stopped");
    test_dir.call("sweep scenario.toml --vary nic.qps=1,2 --out swept").exits(0);
    fs::create_dir(test_dir.path("mine")).unwrap();
    test_dir.write("mine/compare.html", "my own page");
    for (args, code, words) in [
        ("o nowhere", 2, "there is no nowhere"),
        ("o mine", 2, "there are no runs in mine"),
        ("o swept", 2, "has a sweep"),
        ("o others", 2, "no scheme is on both sides"),
        ("others scenario.toml --scheme dcqcn,hpcc", 2, "no scheme is on both sides"),
        ("o o --seeds 3", 2, "both sides are results"),
        ("o o --out mine", 2, "compare.html"),
        ("o stopped", 3, "no run of stopped has ended with a result"),
    ] {
        test_dir.call(&format!("compare {args}")).exits(code).complains(words);
    }
    assert_eq!(fs::read_dir(test_dir.path("results")).unwrap().count(), 0);
}

#[test]
fn seeds_that_lose_a_read_on_both_sides_do_not_hide_the_change_in_the_rest() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
        topology = { kind = 'clos', hosts_per_leaf = 16, leaves = 4, spines = 4 }
        reads = [{ servers = 12, clients = 2, count = 4, in_turn = true, bytes = '256KiB', within = '2ms' }]
        faults = [{ kind = 'crash', a = 5, at = '100us' }]",
    );
    for rate in ["100Gbps", "25Gbps"] {
        test_dir
            .call(&format!("run scenario.toml --seeds 10 --set topology.rate={rate} --out {rate}"));
    }
    let scheme = &compared(&test_dir, "100Gbps 25Gbps")["schemes"][0];
    let read = metric(scheme, "read_p99");
    assert!((1..5).contains(&read["before"]["unfinished_seeds"].as_u64().unwrap()), "{read:#}");
    assert_eq!([&read["evidence"], &read["direction"]], ["beyond_noise", "worse"]);
    assert!(read["relative_change"].as_f64() > Some(1.0), "{read:#}");
    assert!(scheme["summary"].as_str().unwrap().starts_with("On both sides it left messages"));
}

#[test]
fn the_answer_begins_with_a_deadlock_that_only_one_side_has() {
    let test_dir = TestDir::new();
    test_dir.call("run deadlock --seeds 1 --set routing.reconvergence=0us --out sound");
    test_dir.call("run deadlock --seeds 1 --out locked");
    for (sides, words) in [
        ("sound locked", "After the change it deadlocked"),
        ("locked sound", "Only before the change it deadlocked"),
    ] {
        let summary = compared(&test_dir, sides)["schemes"][0]["summary"].take();
        assert!(summary.as_str().unwrap().starts_with(words), "{summary}");
    }
}

#[test]
fn a_side_that_fails_only_on_a_seed_that_the_other_lacks_still_fails() {
    let test_dir = TestDir::new();
    let ended = test_dir.call("run starter --scheme hpcc --seeds 5 --json --out probe").exits(0);
    let runs = serde_json::from_str::<Value>(&ended.stdout).unwrap()["runs"].take();
    let time = |run: &Value| run["metrics"]["read_p99"].as_f64().unwrap();
    let mut runs = runs.as_array().unwrap().clone();
    runs.sort_by(|a, b| time(a).total_cmp(&time(b)));
    let limit = time(&runs[3]).midpoint(time(&runs[4])) as u64;
    let run = format!("run starter --scheme hpcc --set requirements.read_p99={limit}ns");
    test_dir.call(&format!("{run} --seeds 5 --out all"));
    for easy in &runs[..4] {
        test_dir.call(&format!("{run} --seeds 1 --seed {} --out easy", easy["summary"]["seed"]));
    }
    let of_read = |sides| {
        let scheme = compared(&test_dir, sides)["schemes"][0].take();
        let mut marks = scheme["requirements"].as_array().unwrap().iter();
        let mark = marks.find(|it| it["requirement"].as_str().unwrap().starts_with("read p99"));
        let marks = ["before", "after"].map(|side| mark.unwrap()[side].clone());
        (marks, scheme["summary"].as_str().unwrap().to_owned())
    };
    let (marks, summary) = of_read("easy all");
    assert!(
        marks == ["pass", "fail"] && summary.starts_with("It goes from pass to FAIL"),
        "{summary}"
    );
    let (marks, summary) = of_read("all easy");
    let lacks = format!("lacks seed {}, on which the first failed", runs[4]["summary"]["seed"]);
    assert!(marks == ["fail", "pass"] && summary.contains(&lacks), "{summary}");
}

#[test]
fn runs_that_compare_keeps_inside_a_side_never_count_for_that_side() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --seeds 2 --out all/study").exits(0);
    let verdict = json_in(&test_dir, "all/study/verdict.json")["standings"].take();
    let change = "scenario.toml --set nic.qps=2";
    for flags in [
        "all {} --out all/c",
        "all {} --out all/c --resume",
        "all/study {} --out all/study/c",
        "all/study {} --out all/study/c --resume",
        "all/study {} --out all/study/d",
    ] {
        let all = compared(&test_dir, &flags.replace("{}", change));
        assert_eq!(keys(&all["settings"]), ["nic.qps"], "{flags}");
    }
    test_dir.call("report all/study").exits(0);
    assert_eq!(json_in(&test_dir, "all/study/verdict.json")["standings"], verdict);
}

#[test]
fn a_scenario_runs_under_schemes_of_the_folder_that_it_does_not_list() {
    let test_dir = TestDir::with_scenario(INCAST);
    build_example(&test_dir, "dctcp");
    test_dir.call("run scenario.toml --scheme swift,dctcp.wasm --out o").exits(0);
    fs::remove_file(test_dir.path("dctcp.wasm")).unwrap();
    let all = compared(&test_dir, "o scenario.toml --set nic.qps=2");
    let schemes = all["schemes"].as_array().unwrap().iter();
    let pairs = Vec::from_iter(schemes.map(|it| [&it["before"], &it["after"], &it["settings"]]));
    let none = json!([]);
    assert_eq!(
        json!(pairs),
        json!([["dctcp-plugin", "dctcp-plugin", none], ["swift", "swift", none]])
    );
    assert!(all["notes"].to_string().contains("add `--scheme dcqcn,hpcc`"), "{all:#}");
    assert_eq!(keys(&all["settings"]), ["nic.qps"]);
}

#[test]
fn the_parameters_of_a_plug_in_that_was_built_again_are_listed() {
    let test_dir = TestDir::with_scenario(INCAST);
    build_example(&test_dir, "dctcp");
    test_dir.call("run scenario.toml --scheme dctcp.wasm --out a").exits(0);
    // A custom section, named `x`, changes the module's hash and nothing else.
    let module = fs::read(test_dir.path("dctcp.wasm")).unwrap();
    test_dir.write("dctcp.wasm", [&module[..], &[0, 2, 1, b'x']].concat());
    let set = "--set scheme.dctcp-plugin.gain=0.9";
    test_dir.call(&format!("run scenario.toml --scheme dctcp.wasm {set} --out b")).exits(0);
    assert_eq!(
        keys(&compared(&test_dir, "a b")["settings"]),
        ["scheme", "scheme.dctcp-plugin.gain"]
    );
}

#[test]
fn only_the_entry_that_one_side_lacks_is_listed_of_a_long_list() {
    let test_dir = TestDir::new();
    for (name, skipped) in [("whole", 0), ("less", 17)] {
        let fault =
            |at| format!("[[faults]]\nkind = 'freeze'\na = 0\nat = '{at}ms'\nfor = '1us'\n");
        let faults = String::from_iter((1..=20).filter(|&it| it != skipped).map(fault));
        test_dir.write(&format!("{name}.toml"), format!("{INCAST}{faults}"));
    }
    let all = compared(&test_dir, "whole.toml less.toml --scheme hpcc --seeds 1");
    assert_eq!(keys(&all["settings"]), ["faults.16"]);
    let gone = &all["settings"][0];
    assert!(gone["before"].as_str().unwrap().contains("17ms") && gone["after"] == "none", "{gone}");
}

#[test]
fn results_keep_their_settings_when_other_runs_take_their_folder() {
    let test_dir = TestDir::new();
    let before: fabric_bench::Scenario = INCAST.parse().unwrap();
    let after = before.to_builder().set("nic.qps", 2).load().unwrap();
    let [before, after] = [before, after].map(|scenario| {
        _ = fs::remove_dir_all(test_dir.path("o"));
        scenario.compare(&fabric_bench::Options::new().out(test_dir.path("o"))).unwrap()
    });
    let compared = fabric_bench::compare(&before, &after, &fabric_bench::Options::new()).unwrap();
    assert_eq!(keys(&json!(compared.differences().settings)), ["nic.qps"]);
}

#[test]
fn ticked_results_without_folders_are_on_one_side_only_if_they_had_the_same_settings() {
    let test_dir = TestDir::with_scenario(INCAST);
    for flags in ["--seeds 3", "--seed 3 --seeds 3 --set topology.rate=25Gbps"] {
        let sweep = "sweep scenario.toml --scheme hpcc --vary nic.qps=1 --metrics-only";
        test_dir.call(&format!("{sweep} {flags} --out results/s")).exits(0);
    }
    let site = Site::serve(&test_dir, "");
    let page = site.get(&format!("/compare?{}", all_picks(&site)));
    assert_eq!(page.matches("The runs cannot be paired").count(), 1, "{page}");
    assert!(page.contains("seeds 1 to 3") && page.contains("seeds 3 to 5"), "{page}");
}

fn check(seed: u64) {
    let mut rng = Rng::with_seed(seed);
    let (test_dir, text) = drawn(&mut rng);
    let (key, value) = pick(
        &mut rng,
        &[("topology.rate", "25Gbps"), ("nic.qps", "2"), ("packet.payload", "1024B")],
    );
    let (mut runs, mut verdicts) = (Vec::new(), Vec::new());
    for (out, change) in [("a", String::new()), ("b", format!("--set {key}={value}"))] {
        let (scheme, first, count) = (pick(&mut rng, &SCHEMES[..2]), rng.u64(1..4), rng.u64(1..5));
        let flags =
            format!("--scheme {scheme} --seed {first} --seeds {count} {change} --threads 1");
        let ended = test_dir.call(&format!("run scenario.toml {flags} --out {out} --json"));
        assert!(matches!(ended.code, Some(0 | 3)), "{text}\n{}", ended.stderr);
        verdicts.push(json_in(&test_dir, &format!("{out}/verdict.json"))["standings"][0].take());
        runs.push(serde_json::from_str::<Value>(&ended.stdout).unwrap()["runs"].take());
    }
    let [forth, back, same] = ["a b", "b a", "b b"].map(|sides| compared(&test_dir, sides));
    assert!(forth["settings"].as_array().unwrap().iter().any(|it| it["key"] == key), "{forth:#}");
    let [forth, back, same] = [forth, back, same].map(|mut it| it["schemes"][0].take());
    assert!(metrics(&same).iter().all(|it| it["evidence"] == "identical"), "{same:#}");
    assert_eq!(metrics(&forth).len(), metrics(&back).len());
    for (side, verdict) in ["before", "after"].into_iter().zip(&verdicts) {
        let marks = |of: &Value, field: &str| {
            Vec::from_iter(
                of["requirements"].as_array().unwrap().iter().map(|it| it[field].clone()),
            )
        };
        assert_eq!(marks(&forth, side), marks(verdict, "mark"), "{text}");
    }
    for (change, back) in metrics(&forth).iter().zip(metrics(&back)) {
        assert_eq!(
            [&change["evidence"], &change["before"]],
            [&back["evidence"], &back["after"]],
            "{text}"
        );
        assert_eq!(change["direction"] == "better", back["direction"] == "worse");
        for (side, runs) in ["before", "after"].into_iter().zip(&runs) {
            let Some(typical) = figure(&change[side]["figure"]) else { continue };
            let used = runs.as_array().unwrap().iter().filter(|it| {
                forth["seeds"][side].as_array().unwrap().contains(&it["summary"]["seed"])
            });
            let own = Vec::from_iter(
                used.map(|it| figure(&it["metrics"][change["metric"].as_str().unwrap()]).unwrap()),
            );
            let is_among = own.iter().any(|it| *it <= typical * 1.000_001)
                && own.iter().any(|it| *it >= typical * 0.999_999);
            assert!(is_among, "{change:#} from {own:?}");
            assert!(own.len() >= 3 || change["evidence"] != "beyond_noise");
        }
    }
    test_dir.call("compare a b --out c").exits(0).prints(key);
}

#[test]
fn drawn_results_compare_alike_in_both_orders_and_with_the_figures_of_their_runs() {
    check_seeds("COMPARE_SEEDS", seeds("COMPARE_SEEDS", 0..20), check);
}

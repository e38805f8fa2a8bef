//! Every interface gives the same runs the same marks, on drawn scenarios, faults, seeds, engines and limits.
//!
//! `MARK_SEEDS=0..500` draws more of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use fastrand::Rng;
use serde_json::Value;

use crate::harness::{Row, TestDir, report};
use crate::random_scenario::seeds;
use crate::side_by_side::check_seeds;
use crate::site::Site;
use crate::verdict_properties::{SCHEMES, drawn, figure, pick};

const TIMES: [&str; 5] =
    ["last_delivery", "read_p99", "write_max", "collective_time", "iteration_time"];

type Marks = BTreeMap<(String, usize), Value>;

fn items(list: &Value) -> &[Value] {
    list.as_array().unwrap()
}

fn text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

/// The `field` of each requirement of each of the `schemes`, which have their name under `name`.
fn marks(schemes: &Value, name: &str, field: &str) -> Marks {
    let of_scheme = |scheme: &Value| {
        let mark = |(place, it): (usize, &Value)| {
            let name = text(&scheme[name]);
            ((name, place), it[field].clone())
        };
        Vec::from_iter(items(&scheme["requirements"]).iter().enumerate().map(mark))
    };
    items(schemes).iter().flat_map(of_scheme).collect()
}

/// A run that deadlocks or stalls has a verdict too.
fn call(test_dir: &TestDir, args: &str) -> String {
    let ended = test_dir.call(&format!("{args} --threads 1"));
    assert!(matches!(ended.code, Some(0 | 3)), "{args}: {}", ended.stderr);
    ended.stdout
}

/// Draws a scenario whose limits are near the figures of one of its runs, so that all marks occur.
fn with_near_limits(rng: &mut Rng, engine: &str) -> TestDir {
    let (test_dir, mut scenario) = drawn(rng);
    if engine != "packet" {
        // The estimates refuse these two kinds of fault.
        scenario = scenario.replace("'freeze'", "'isolate'").replace("'pause_storm'", "'crash'");
        test_dir.write("scenario.toml", &scenario);
    }
    let probe: Value =
        serde_json::from_str(&call(&test_dir, "run scenario.toml --out probe --json")).unwrap();
    let mut limit = |metric: &str| {
        let reached = figure(&probe["runs"][0]["metrics"][metric])?.min(1e9);
        let limit = (reached * pick(rng, &[0.2, 0.9, 1.1, 5.0])).ceil().max(1.0);
        Some(format!("{metric} = 'under {limit}ns'\n"))
    };
    let limits = String::from_iter(TIMES.into_iter().filter_map(&mut limit));
    let (loads, _) = scenario.split_once("[requirements]").unwrap();
    test_dir.write("scenario.toml", format!("{loads}[requirements]\n{limits}"));
    test_dir
}

/// Returns the marks that it has met.
fn check(seed: u64) -> Vec<String> {
    let mut rng = Rng::with_seed(seed);
    let engine = pick(&mut rng, &["packet", "fluid", "sampled --coverage 30%"]);
    let test_dir = with_near_limits(&mut rng, engine);
    let mut schemes = SCHEMES;
    rng.shuffle(&mut schemes);
    let flags = format!(
        "scenario.toml --scheme {} --seeds {} --engine {engine}",
        schemes[..2].join(","),
        rng.u64(1..5),
    );
    let results: Value =
        serde_json::from_str(&call(&test_dir, &format!("run {flags} --out o --json"))).unwrap();
    let verdict = &results["verdict"];
    let own = marks(&verdict["standings"], "scheme", "mark");
    assert_eq!(own, marks(&report(&test_dir, "")["standings"], "scheme", "mark"), "report");

    let compared: Value = serde_json::from_str(&call(&test_dir, "compare o o --json")).unwrap();
    for side in ["before", "after"] {
        assert_eq!(own, marks(&compared["schemes"], "before", side), "compare");
    }

    call(&test_dir, &format!("sweep {flags} --vary nic.give_up_after=20ms --verdicts --out s"));
    let points: Value =
        serde_json::from_slice(&fs::read(test_dir.path("s/verdicts.json")).unwrap()).unwrap();
    assert_eq!(own, marks(&points[0]["verdict"]["standings"], "scheme", "mark"), "sweep");

    let mut table = csv::Reader::from_path(test_dir.path("s/sweep.csv")).unwrap();
    let rows: Vec<Row> = table.deserialize().map(Result::unwrap).collect();
    let site = Site::of(test_dir.start("serve o --listen 127.0.0.1:0"));
    for run in items(&verdict["scope"]["runs"]) {
        let row = rows.iter().find(|it| {
            run["digest"] == it["digest"]
                && run["scheme"] == it["scheme"]
                && run["seed"] == it["seed"].parse::<u64>().unwrap()
        });
        let row = row.unwrap();
        if row["status"] != "finished" {
            continue;
        }
        assert_eq!(run["mark"], row["requirements"], "the sweep's table");
        let page = site.get(&format!("/run?run={}", text(&run["dir"])));
        let (_, shown) = page.split_once("id=\"marks\"").expect(&page);
        let (shown, _) = shown.split_once("</table>").unwrap();
        assert_eq!(run["met"], shown.matches("<td class=\"good\">").count(), "{shown}");
    }
    own.values().map(text).collect()
}

#[test]
fn run_report_compare_sweep_and_the_pages_give_the_same_marks() {
    let met = check_seeds("MARK_SEEDS", seeds("MARK_SEEDS", 0..20), check).concat();
    let met = BTreeSet::from_iter(met.iter().map(String::as_str));
    assert!(["pass", "fail", "unsure"].iter().all(|it| met.contains(it)), "{met:?}");
}

//! The terminal and the pages say the same, and neither says more than the runs show.

use std::fs;

use fabric_browser::Browser;
use serde_json::Value;

use crate::harness::{INCAST, TestDir};
use crate::site::{Site, follow, wait_for_text};

/// Under the fluid engine, one of these requirements is sure to fail and two are unsure.
const ONE_MISS_AND_TWO_UNSURE: &str = "schemes = ['dcqcn']\nengine = 'fluid'
    topology = { kind = 'star', hosts = 5 }
    reads = [{ servers = 4, clients = 1, bytes = '256KiB' }]
    requirements = { read_p50 = '1us', read_p99 = '100us', read_max = '100us' }";

fn page(test_dir: &TestDir, out: &str) -> Browser {
    Browser::showing(&fs::read_to_string(test_dir.path(&format!("{out}/report.html"))).unwrap())
}

fn joined(printed: &str) -> String {
    Vec::from_iter(printed.split_whitespace()).join(" ")
}

#[test]
fn the_first_page_counts_the_incasts_as_the_terminal_does() {
    let test_dir = TestDir::new();
    test_dir.call("run starter --scheme dcqcn --seeds 3 --threads 2 --out o").exits(0);
    let verdict: Value =
        serde_json::from_slice(&fs::read(test_dir.path("o/verdict.json")).unwrap()).unwrap();
    let incasts = verdict["incasts"].as_array().unwrap();
    let count = |answer: &str| incasts.iter().filter(|it| it["answer"] == answer).count();
    let (late, too_little) = (count("too_late"), count("not_enough"));
    assert!(late > 0 && too_little > 0, "{incasts:?}");
    let expected = format!("late in {late}, too little in {too_little} of {}", incasts.len());
    assert!(page(&test_dir, "o").text(".decision").contains(&expected));
}

#[test]
fn no_list_ranking_or_plot_counts_an_unsure_mark_as_a_miss_or_hides_the_engine() {
    let test_dir = TestDir::with_scenario(ONE_MISS_AND_TWO_UNSURE);
    let schemes = "--scheme dcqcn,pfc-only,hpcc,dctcp";
    let ended = test_dir.call(&format!("run scenario.toml {schemes} --out results/o")).exits(0);
    let printed = ended.prints("1 failed, 2 unsure").prints("unsure ~").stdout;
    assert!(!printed.contains("0 of 3"), "{printed}");
    let report = page(&test_dir, "results/o");
    assert!(report.text(".key-to-marks").contains("? is unsure"));
    assert!(report.texts(".requirements .detail")[0].starts_with("fluid, "));

    let site = Site::serve(&test_dir, "");
    let browser = site.open_in_browser();
    assert!(browser.text(".headline").contains("That rests on fluid estimates."));
    follow(&browser, "nav a[href='/runs']");
    browser.wait_until("document.querySelectorAll('.engine').length === 4");
    assert!(browser.texts(".outcome .bad").contains(&"✗ 1 failed, 2 unsure".to_owned()));
    assert_eq!(browser.texts(".engine"), ["fluid estimate"; 4]);
    assert!(browser.texts(".figures").iter().all(|it| it.contains('~')));
    browser.open(&format!("http://{}/run?run=o/dcqcn/seed-1", site.token_and_host().1));
    assert_eq!(browser.texts("#marks td:nth-child(2)"), ["FAIL", "unsure", "unsure"]);

    test_dir
        .call("sweep scenario.toml --vary requirements.read_p50=1us,1s --out s")
        .exits(0)
        .prints("~");
    let plot = page(&test_dir, "s");
    plot.wait_for_plots();
    assert_eq!(
        plot.eval("byId('front').data[0].marker.symbol"),
        serde_json::json!(["square", "circle-open"])
    );
    assert_eq!(plot.eval("byId('front').data[0].error_y.visible"), true);
    assert!(plot.text("#best").contains("unsure on read p99"));
    plot.assert_is_quiet();
}

#[test]
fn json_has_the_engine_and_the_interval_of_each_estimate() {
    let test_dir = TestDir::with_scenario(ONE_MISS_AND_TWO_UNSURE);
    let data: Value =
        serde_json::from_str(&test_dir.call("run scenario.toml --json").exits(0).stdout).unwrap();
    let run = &data["runs"][0];
    assert_eq!(run["basis"], "fluid");
    assert!(run["intervals"]["read_p99"][1].as_f64() > run["metrics"]["read_p99"].as_f64());
    let judged = &data["verdict"]["scope"]["runs"][0];
    assert!(judged["met"] == 0 && judged["unsure"] == 2, "{judged}");
}

#[test]
fn what_a_sampled_report_draws_from_the_fluid_model_says_so_and_each_victims_share_is_named() {
    let test_dir = TestDir::new();
    test_dir
        .call("run victim --scheme dcqcn --seeds 1 --coverage 10% --set max_exact_work=0 --threads 2 --out o")
        .exits(0);
    let report = page(&test_dir, "o");
    for section in ["pauses", "queues"] {
        let caveat = report.text(&format!("#about-{section} .fluid"));
        assert!(
            caveat.contains("from the fluid model") && caveat.contains("peak queue is ~"),
            "{caveat}"
        );
    }
    assert!(report.text(".decision").contains("(worst victim)"));
    report.wait_for_plots();
    let note = report.text("#bystanders");
    assert!(note.contains("all flows together") && note.contains("worst victim ~"), "{note}");
}

#[test]
fn the_table_of_a_sampled_run_has_the_figures_of_its_verdict() {
    let test_dir = TestDir::new();
    let scenario = "schemes = ['hpcc']
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2 }
        reads = [{ servers = '16-31', clients = '0-3', count = 300, within = '20ms', bytes = '32KiB' }]
        training = [{ ranks = '4-11', bytes = '16MiB', iterations = 8 }]
        jobs = [{ ranks = '12-27', model = { parameters = 4e7, layers = 4, hidden = 512, sequence = 256 }, compute.forward = '200us' }]";
    fs::write(test_dir.path("scenario.toml"), scenario).unwrap();
    let call =
        |flag| test_dir.call(&format!("run scenario.toml --coverage 20% --threads 2 {flag}"));
    let data: Value = serde_json::from_str(&call("--json").exits(0).stdout).unwrap();
    let table = joined(&call("--verbose").exits(0).stdout).replace(['│', '┆'], "");
    for (key, label) in [
        ("read_p50", "Read time, p50"),
        ("read_p99", "Read time, p99"),
        ("read_max", "Read time, max"),
        ("bus_bandwidth", "all-reduce bus bandwidth, mean"),
        ("job.iteration_time", "Iteration time"),
        ("peak_queue", "Peak queue"),
    ] {
        let estimate = &data["runs"][0]["summary"]["sampling"]["estimates"][key];
        let unit = key.parse::<fabric_measure::MetricKey>().unwrap().metric.unit();
        let [figure, fluid] = ["figure", "fluid"].map(|it| estimate[it].as_f64().unwrap());
        assert_ne!(figure, fluid, "{key}");
        let row = format!("{label} ~{}", fabric_measure::show(unit, figure));
        assert!(joined(&table).contains(&row), "{row} is not in {table}");
    }
}

#[test]
fn a_run_that_until_stopped_is_neither_awaited_nor_failed_nor_given_figures_that_it_lacks() {
    let test_dir = TestDir::new();
    test_dir.call("run starter --seeds 1 --until 1ms --threads 2 --out results/o").exits(0);
    let list = Site::serve(&test_dir, "").get("/");
    assert!(
        list.contains("2 of 2 runs stopped before the load had ended") && !list.contains("so far"),
        "{list}"
    );
    let report = page(&test_dir, "results/o");
    for table in [".decision", ".scorecard", "#about-figures table"] {
        let text = report.text(table);
        assert!(text.contains("unfinished"), "{text}");
        assert!(["never", "0 GB/s", "✗"].iter().all(|it| !text.contains(it)), "{text}");
    }
    assert!(report.text("#about-speed .stopped").contains("says nothing of its speed"));
}

#[test]
fn a_missed_limit_on_pauses_has_the_share_of_all_traffic_beside_it() {
    let test_dir = TestDir::with_scenario(&format!("{INCAST}[requirements]\npaused_share = '1%'"));
    let printed = test_dir.call("run scenario.toml --scheme dcqcn --out o").exits(0).stdout;
    let run = test_dir.run_folder("o", "dcqcn", 1);
    let total = |column| run.column("ports", column).iter().sum::<u64>() as f64;
    let (paused_ns, sending_ns) = (total("paused_ns"), total("sent_bytes") * 8.0 / 100.0);
    let share =
        fabric_measure::show(fabric_measure::Unit::Share, paused_ns / (paused_ns + sending_ns));
    assert!(
        joined(&printed).contains(&format!("time paused (of ports' busy time) {share}")),
        "{printed}"
    );
    let table = page(&test_dir, "o").text(".decision");
    assert!(table.contains(&share) && table.contains("paused for "), "{table}");
}

#[test]
fn the_scheme_that_was_named_first_keeps_its_figures_and_its_rank_on_a_full_screen() {
    let limits =
        ["read_p50", "read_p99", "read_max", "last_delivery"].map(|it| format!("{it} = '1us'\n"));
    let test_dir = TestDir::with_scenario(&format!(
        "{INCAST}[scheme.old]\nbase = 'dcqcn'\nset.nic.receive_latency = '500us'\n[requirements]\n{}",
        limits.concat()
    ));
    let schemes = test_dir.schemes().join(",");
    let printed = test_dir
        .call(&format!("run scenario.toml --scheme old,{schemes} --threads 2"))
        .exits(0)
        .stdout;
    let heading = printed.lines().find(|line| line.starts_with("Results")).unwrap();
    assert!(heading.contains(" old") && printed.contains(". old "), "{printed}");
}

#[test]
fn the_next_step_after_an_unsure_rival_is_more_packets_and_not_more_seeds() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only', 'slow']\nengine = 'fluid'
        topology = { kind = 'star', hosts = 5 }
        reads = [{ servers = 4, clients = 1, bytes = '256KiB' }]
        scheme.slow = { base = 'pfc-only', set.nic.receive_latency = '200us' }
        requirements.read_p99 = '400us'",
    );
    let ended = test_dir.call("run scenario.toml").exits(0).prints("pass ~").prints("unsure ~");
    ended.prints("Next, to decide what is unsure, with more packets");
}

#[test]
fn pages_link_to_each_other_and_comparisons_of_one_scenario_say_how_they_differ() {
    let test_dir = TestDir::with_scenario(INCAST);
    for size in ["8MB", "9MB"] {
        test_dir
            .call(&format!("run scenario.toml --set switch.buffer={size} --out results/{size}"))
            .exits(0);
    }
    let vary = "--scheme hpcc --vary reads.0.bytes=1kB,2kB --metrics-only";
    test_dir.call(&format!("sweep scenario.toml {vary} --out results/s")).exits(0);
    let site = Site::serve(&test_dir, "");
    let browser = site.open_in_browser();
    let of_size = |size| format!("dcqcn and hpcc, with switch.buffer={size}");
    assert_eq!(
        browser.texts("#sweeps .varied"),
        ["reads.0.bytes".to_owned(), of_size("9MB"), of_size("8MB")]
    );

    follow(&browser, "#sweeps a.report");
    browser.wait_for_plots();
    follow(&browser, "#run-rows tr:nth-child(2) a");
    wait_for_text(&browser, "#run", "reads.0.bytes=2kB");
    follow(&browser, "#sweep-of-run");
    follow(&browser, "a.button");
    follow(&browser, "#site");
    wait_for_text(&browser, "h1", "Sweeps");
}

//! The pages of `serve`, in a real browser.

use std::fs;

use crate::harness::{INCAST, TestDir, wait_for};
use crate::site::{
    HOSTILE, Site, assert_shows_hostile_name_as_text, assert_status, follow, hostile_scenario,
    search, wait_for_text,
};

/// Makes a run that no test sees the end of.
const ENDLESS: &str = "--set reads.bytes=1TB --threads 1";

fn test_dir() -> TestDir {
    TestDir::with_scenario(&hostile_scenario())
}

#[test]
fn a_reader_goes_from_a_folders_sweeps_to_its_runs_and_reports() {
    let test_dir = test_dir();
    test_dir
        .call("sweep scenario.toml --vary switch.buffer=8MB,16MB --metrics-only --out results/s")
        .exits(0);
    test_dir.call("run scenario.toml --out results/a&b").exits(0);
    let site = Site::serve(&test_dir, "");
    let browser = site.open_in_browser();
    assert_eq!(browser.texts("#sweeps td:nth-child(2)"), ["ended 2 runs", "ended 4 runs"]);
    assert_shows_hostile_name_as_text(&browser, "#sweeps a");

    follow(&browser, "#sweeps tr:nth-child(2) a.report");
    browser.wait_until("document.querySelector('.main-svg')");
    assert_eq!(browser.eval("window.origin"), "null", "a report is kept apart from the site");
    assert_shows_hostile_name_as_text(&browser, "h1");

    browser.open(&format!("http://{}/", site.token_and_host().1));
    follow(&browser, "#sweeps a");
    assert_eq!(browser.texts("#tally a"), ["2 finished"]);
    assert_eq!(browser.texts(".keeping"), ["one disk"; 2]);
    search(&browser, "HPCC onerror", "finished");
    assert_eq!(browser.texts("#runs .scheme"), ["hpcc"]);

    follow(&browser, "#runs a");
    assert!(browser.text("dl").contains(&test_dir.run_folder("results/a&b", "hpcc", 1).digest()));
    assert!(browser.text("#figures").contains("p99"));
    assert_shows_hostile_name_as_text(&browser, "h1");
    follow(&browser, "a.button");
    assert_shows_hostile_name_as_text(&browser, "body");
}

#[test]
fn lists_show_verdicts_and_figures_and_ticked_runs_are_compared() {
    let test_dir = test_dir();
    let slow = "--set requirements.read_p99=<1us";
    test_dir.call(&format!("run scenario.toml {slow} --out results/a")).exits(0);
    test_dir.call("run scenario.toml --scheme hpcc --set reads.bytes=1kB --out results/b").exits(0);
    let site = Site::serve(&test_dir, "");
    let browser = site.open_in_browser();
    assert!(browser.texts(".headline")[1].starts_with("No scheme meets"));

    follow(&browser, "nav a[href='/runs']");
    browser.eval("document.querySelectorAll('.pick input[value^=a]').forEach(it => it.click())");
    browser.wait_until("document.querySelectorAll('.outcome span').length === 3");
    assert_eq!(browser.texts(".outcome .bad").len(), 2);
    assert!(browser.texts(".figures").iter().all(|it| it.starts_with("read p99 ")));
    follow(&browser, "#picked button");
    assert_eq!(browser.texts("#comparison thead a").len(), 2, "ticks outlast a renewal");
    assert_shows_hostile_name_as_text(&browser, "#comparison");
    follow(&browser, "a.button");
    assert_eq!(browser.texts(".decision thead .scheme").len(), 2);

    let unlike = "run=a/dcqcn/seed-1&run=b/hpcc/seed-1";
    assert_status(&site.get(&format!("/compare?{unlike}")), 200);
    assert!(!site.get(&format!("/compare?{unlike}")).contains("/report?"));
    assert_status(&site.get(&format!("/report?{unlike}")), 400);
    assert_status(&site.get("/compare?run=../secret"), 404);
}

#[test]
fn a_sweeps_best_row_links_to_its_run() {
    let test_dir = test_dir();
    let flags = "--scheme hpcc --set requirements.read_p99=9ms --vary reads.0.bytes=9kB,1kB,5kB";
    test_dir.call(&format!("sweep scenario.toml {flags} --out results/s")).exits(0);
    let site = Site::serve(&test_dir, "");
    let browser = site.open_in_browser();
    follow(&browser, "#sweeps a");
    follow(&browser, "#best");
    assert!(browser.text("#run").contains("reads.0.bytes=1kB"));
}

#[test]
fn a_search_under_way_gives_its_budget_and_no_total() {
    let test_dir = test_dir();
    fs::create_dir(test_dir.path("results")).unwrap();
    let site = Site::serve(&test_dir, "");
    let _tune =
        test_dir.start(&format!("tune scenario.toml --budget 24 --objective read_p99 {ENDLESS}"));
    let expected = "0 ended, 1 running. Its budget is 24 runs for each scheme";
    wait_for("the search", || site.get("/").contains(expected).then_some(()));
}

#[test]
fn a_sweeps_runs_show_their_values_and_are_found_by_them() {
    let test_dir = test_dir();
    test_dir.call("sweep scenario.toml --vary switch.buffer=8MB,16MB --out results/s").exits(0);
    let site = Site::serve(&test_dir, "");
    let browser = site.open_in_browser();
    follow(&browser, "#sweeps a");

    search(&browser, "buffer=16mb", "finished");
    assert_eq!(browser.texts("#runs .varied"), ["switch.buffer=16MB"; 2]);
}

#[test]
fn progress_arrives_by_itself_and_a_killed_run_never_looks_finished() {
    let test_dir = test_dir();
    fs::create_dir(test_dir.path("results")).unwrap();
    let site = Site::serve(&test_dir, "");
    let browser = site.open_in_browser();
    let long = "--vary switch.buffer=8MB,16MB --scheme dcqcn --out results/s";
    let sweep = test_dir.start(&format!("sweep scenario.toml {long} {ENDLESS}"));
    wait_for_text(&browser, "#sweeps", "0 of 2 ended, 1 running");
    follow(&browser, "#sweeps a");
    wait_for_text(&browser, "#runs .state", "running");

    drop(sweep);
    wait_for_text(&browser, "#sweep .state", "cut short");
    wait_for_text(&browser, "#runs", "incomplete interrupted");
    follow(&browser, "#runs a");
    assert_eq!(browser.texts(".state, .keeping, .button, #figures"), ["incomplete"]);
    assert_status(&site.get("/report?sweep=s"), 404);
    assert_eq!(browser.complaints(), [""; 0]);

    drop(site);
    wait_for_text(&browser, "#stale:not([hidden])", "This is how things stood at");
}

#[test]
fn a_run_under_way_says_how_far_it_has_come() {
    let test_dir = test_dir();
    fs::create_dir(test_dir.path("results")).unwrap();
    let site = Site::serve(&test_dir, "");
    let _run = test_dir.start(
        "run scenario.toml --scheme dcqcn --set reads.bytes=50GB --threads 1 --out results/o",
    );
    let is_part_way =
        |page: String| (1..100).any(|percent| page.contains(&format!("> {percent}%")));
    wait_for("progress", || is_part_way(site.get("/runs?state=running")).then_some(()));
    let page = site.get("/run?run=o/dcqcn/seed-1");
    assert!(page.contains(". It began ") && !page.contains("no result"), "{page}");
    assert!(is_part_way(page));
}

#[test]
fn a_report_tells_a_run_that_is_under_way_from_one_that_was_killed() {
    let test_dir = test_dir();
    let mut run = test_dir
        .start("run scenario.toml --scheme dcqcn --set reads.bytes=500GB --threads 1 --out o");
    let folder = test_dir.path("o/dcqcn/seed-1");
    wait_for("the run to begin", || fabric_records::ProgressFile::read(&folder));
    let report = test_dir.call("report o").exits(0).prints("still running");
    assert!(
        !["interrupted", "stopped"].iter().any(|it| report.stdout.contains(it)),
        "{}",
        report.stdout
    );
    test_dir.call("explain o").exits(3).complains("is still running");
    test_dir.call("check o").prints("incomplete (still running)");
    run.child.kill().unwrap();
    run.wait();
    let report = test_dir.call("report o").exits(0).prints("interrupted");
    assert!(!report.stdout.contains("still running"), "{}", report.stdout);
}

#[test]
fn a_comparison_that_was_cancelled_between_two_runs_is_cut_short_until_it_is_resumed() {
    use fabric_bench::{CancellationToken, Options, Scenario};

    let (test_dir, token) = (test_dir(), CancellationToken::new());
    let scenario: Scenario = crate::harness::INCAST.parse().unwrap();
    let options = Options::new().threads(1).seeds(3).out(test_dir.path("results/o"));
    let cancelling = options.clone().cancellation(&token).on_progress(move |progress| {
        if progress.counts.done == 1 {
            token.cancel();
        }
    });
    scenario.compare(&cancelling).unwrap_err();
    let site = Site::serve(&test_dir, "");
    let page = site.get("/");
    assert!(page.contains(">cut short</span> 6 runs"), "{page}");

    scenario.compare(&options.resume(true)).unwrap();
    wait_for("the end", || site.get("/").contains(">ended<").then_some(()));
}

#[test]
fn a_sweeps_page_says_when_it_counts_the_runs_of_an_earlier_one() {
    let test_dir = TestDir::with_scenario(INCAST);
    for (buffers, has_earlier) in [("8MB,16MB", false), ("32MB", true)] {
        let vary = format!("--scheme hpcc --vary switch.buffer={buffers}");
        test_dir.call(&format!("sweep scenario.toml {vary} --out results/s")).exits(0);
        let page = Site::serve(&test_dir, "").get("/sweep?sweep=s");
        assert_eq!(page.contains("all the runs in its folder"), has_earlier, "{page}");
    }
}

#[test]
fn many_runs_are_paged_and_searched_and_a_deadlock_is_incomplete() {
    let test_dir = test_dir();
    test_dir.call("run scenario.toml --scheme hpcc --out one").exits(0);
    let mut summary = test_dir.run_folder("one", "hpcc", 1).summary();
    for seed in 1..=120 {
        summary["seed"] = seed.into();
        if seed == 120 {
            (summary["status"], summary["reason"]) = ("incomplete".into(), "deadlock".into());
        }
        let dir = format!("results/batch-{}/hpcc/seed-{seed}", seed % 2);
        fs::create_dir_all(test_dir.path(&dir)).unwrap();
        test_dir.write(&format!("{dir}/summary.json"), summary.to_string());
        fabric_records::renew_hashes(&test_dir.path(&dir)).unwrap();
    }
    test_dir.write("results/batch-1/hpcc/seed-1/summary.json", r#"{"status": "finished""#);
    let site = Site::serve(&test_dir, "");
    let browser = site.open_in_browser();
    follow(&browser, "nav a[href='/runs']");

    let mut pages = vec![browser.texts(".seed")];
    while !browser.texts("#next").is_empty() {
        follow(&browser, "#next");
        pages.push(browser.texts(".seed"));
    }
    assert_eq!(Vec::from_iter(pages.iter().map(Vec::len)), [50, 50, 20]);
    assert_eq!(std::collections::BTreeSet::from_iter(pages.concat()).len(), 120);

    search(&browser, "batch-0", "finished");
    follow(&browser, "#next");
    assert_eq!(browser.texts("#runs .state"), ["finished"; 9]);
    search(&browser, "batch", "incomplete");
    let reasons = browser.text(".reason");
    assert!(reasons.contains("deadlock") && reasons.contains("cannot be read"), "{reasons}");
    search(&browser, HOSTILE, "any state");
    assert_eq!(browser.eval("document.querySelector('[type=search]').value"), HOSTILE);
    assert_shows_hostile_name_as_text(&browser, "#runs a");
}

#[test]
fn nothing_is_served_without_the_token_or_from_outside_the_folder() {
    let test_dir = test_dir();
    test_dir.call("run scenario.toml --scheme hpcc --out results/in").exits(0);
    test_dir.call("run scenario.toml --scheme hpcc --out secret").exits(0);
    std::os::unix::fs::symlink("../secret", test_dir.path("results/link")).unwrap();
    fs::create_dir(test_dir.path("results/page")).unwrap();
    std::os::unix::fs::symlink(
        "../../secret/report.html",
        test_dir.path("results/page/report.html"),
    )
    .unwrap();
    let site = Site::serve(&test_dir, "");

    for path in ["/", "/runs", "/site.js", "/report?sweep=in", "/run?run=in/hpcc/seed-1"] {
        assert_status(&site.get(path), 200);
        for headers in ["", "Host: rebound.example\r\n", "Authorization: Bearer \r\n"] {
            assert_status(&site.ask(&format!("GET {path}"), headers), 401);
        }
        assert_status(&site.ask(&format!("POST {path}"), &site.authorization_header()), 405);
    }
    let absolute = test_dir.path("secret").display().to_string();
    for outside in ["../secret", "in/../../secret", "%2e%2e%2fsecret", "link", "page", &absolute] {
        assert_status(&site.get(&format!("/report?sweep={outside}")), 404);
        assert_status(&site.get(&format!("/report?run={outside}/hpcc/seed-1")), 404);
        assert_status(&site.get(&format!("/{outside}/report.html")), 404);
    }
    let [table, secret] = ["results/in", "secret"]
        .map(|out| test_dir.run_folder(out, "hpcc", 1).path("messages.parquet"));
    fs::remove_file(&table).and_then(|()| std::os::unix::fs::symlink(secret, table)).unwrap();
    assert_status(&site.get("/report?run=in/hpcc/seed-1"), 503);
}

#[test]
fn with_tls_it_answers_only_those_who_speak_it_and_have_the_token() {
    let test_dir = test_dir();
    fs::create_dir(test_dir.path("results")).unwrap();
    let site = Site::serve(&test_dir, "--tls");
    assert!(!site.get("/").contains("HTTP"));
    let (token, host) = site.token_and_host();
    let program = format!(
        "import http.client, ssl
as_browsers_do = ssl._create_unverified_context()
as_browsers_do.set_alpn_protocols(['h2', 'http/1.1'])
for token in ['{token}', 'guess']:
    link = http.client.HTTPSConnection('{host}', context=as_browsers_do)
    link.connect()
    assert link.sock.selected_alpn_protocol() != 'h2', 'it agrees to what it does not speak'
    link.request('GET', '/', headers={{'Authorization': 'Bearer ' + token}})
    print(link.getresponse().status)"
    );
    assert_eq!(crate::python::run(&test_dir, &program), "200\n401\n");
}

#[test]
fn the_verdict_in_a_folder_called_runs_is_not_listed_as_a_run() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out results/runs").exits(0);
    let page = Site::serve(&test_dir, "").get("/runs");
    assert!(page.contains("hpcc") && !page.contains("verdict.json"), "{page}");
}

#[test]
fn no_answer_is_repeated_from_a_damaged_report_or_for_runs_that_are_gone() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("sweep scenario.toml --scheme hpcc --vary switch.buffer=8MB,9MB --metrics-only --out results/s").exits(0);
    test_dir.call("run scenario.toml --scheme hpcc --out results/c").exits(0);
    let page = || Site::serve(&test_dir, "").get("/");
    let sound = page();
    assert!(!sound.contains("out of date") && !sound.contains("damaged"), "{sound}");

    let runs = fs::read_dir(test_dir.path("results/s/runs")).unwrap().map(|it| it.unwrap().path());
    fs::remove_file(runs.filter(|it| it.extension().unwrap() == "json").min().unwrap()).unwrap();
    assert!(page().contains("out of date, because of 1 run removed"));
    for (folder, name) in [("s", "report.html"), ("c", "verdict.json")] {
        let path = test_dir.path(&format!("results/{folder}/{name}"));
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("hpcc", "hpcb")).unwrap();
        let page = page();
        assert!(
            page.contains(&format!("{name} has been damaged")) && !page.contains("hpcb"),
            "{page}"
        );
    }
}

#[test]
fn a_list_keeps_the_readers_focus_while_it_is_renewed_and_the_ticks_after_going_back() {
    let test_dir = test_dir();
    test_dir.call("run scenario.toml --out results/a").exits(0);
    let site = Site::serve(&test_dir, "");
    let browser = site.open_in_browser();
    follow(&browser, "nav a[href='/runs']");
    browser
        .eval("document.querySelectorAll('.pick input').forEach(it => { it.click(); it.focus() })");
    test_dir.call("run scenario.toml --scheme hpcc --out results/b").exits(0);
    browser.wait_until("document.querySelectorAll('.pick input').length === 3");
    browser.wait_until("document.activeElement.matches('.pick input:checked')");
    follow(&browser, "#picked button");
    browser.eval("history.back()");
    browser.wait_until("document.querySelectorAll('.pick input:checked').length === 2");
}

#[test]
fn a_stored_scenario_that_is_nested_too_deeply_does_not_end_the_server() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme dcqcn --out results/theirs").exits(0);
    let key = format!("{{{}=", ["a"; 79].join("."));
    let nested = format!("[zz]\nb = {}1{}\n", key.repeat(75), "}".repeat(75));
    fs::write(test_dir.path("results/theirs/dcqcn/seed-1/scenario.toml"), nested).unwrap();
    assert!(Site::serve(&test_dir, "").get("/runs").contains("theirs"));
}

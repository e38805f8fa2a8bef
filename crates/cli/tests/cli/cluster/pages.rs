//! The web pages of a cluster's servers, in a real browser.

use base64::prelude::{BASE64_STANDARD, Engine};
use fabric_cluster::ClusterFile;
use rustix::process::Signal;

use super::{Cluster, ENDLESS};
use crate::harness::{signal, wait_for};
use crate::site::{
    Site, assert_shows_hostile_name_as_text, assert_status, follow, hostile_scenario, wait_for_text,
};

#[test]
fn a_clusters_server_shows_its_workers_saved_runs_and_reports_to_those_with_its_token() {
    let cluster = Cluster::with_workers(2);
    cluster.test_dir.write("scenario.toml", hostile_scenario());
    let file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    let site = Site::at(&file.servers[1], &file.token);
    assert_status(&site.ask("GET /runs", ""), 401);
    // All that another site can make a browser send, with the token that it remembers.
    let form = format!(
        "{}Content-Type: text/plain\r\nContent-Length: 2\r\n\r\n{{}}",
        site.authorization_header()
    );
    assert_status(&site.ask("POST /api/status", &form), 415);

    cluster.call("run scenario.toml --out out").exits(0);
    let browser = site.open_in_browser();
    follow(&browser, "#sweeps a");
    assert_eq!(browser.texts("#tally a"), ["2 finished"]);
    assert!(browser.texts(".keeping").iter().all(|it| it.ends_with(" machines")));
    assert!(browser.text(".headline").contains("one seed"));
    assert!(browser.texts(".figures").iter().all(|it| it.contains("read p99")));
    follow(&browser, "#runs a");
    assert!(browser.text("#attempts").contains("worker-"));
    assert_shows_hostile_name_as_text(&browser, "h1");
    follow(&browser, "nav a[href='/']");
    follow(&browser, "a.report");
    assert!(["dcqcn", "hpcc"].iter().all(|scheme| browser.text("table").contains(scheme)));
    assert_shows_hostile_name_as_text(&browser, "body");

    browser.open(&format!("{}/machines", file.servers[1]));
    assert_eq!(browser.texts("#servers tbody tr").len(), 3);
    assert_eq!(browser.texts("#workers tbody tr").len(), 2);
    let _endless = cluster.start(&format!("run scenario.toml {ENDLESS} --seeds 2"));
    wait_for_text(&browser, "#machines", "2 under way, 2 queued");
    follow(&browser, "nav a[href='/']");
    wait_for_text(&browser, "#sweeps", "0 of 4 ended, 2 running");
    follow(&browser, "a.report");
    assert!(browser.text("body").contains("not done"), "runs without a result get no verdict");
    assert_eq!(browser.complaints(), [""; 0]);
}

#[test]
fn a_clusters_page_shows_what_a_run_has_done_so_far() {
    let cluster = Cluster::with_workers(1);
    cluster.test_dir.write("scenario.toml", crate::site::with_an_early_miss());
    let file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    let _endless = cluster.start("run scenario.toml --scheme dcqcn --out out");
    let browser = Site::at(&file.servers[2], &file.token).open_in_browser();
    follow(&browser, "nav a[href='/runs']");
    wait_for_text(&browser, "#runs", "certain to miss 1");
    follow(&browser, "#runs a");
    wait_for_text(&browser, "#so-far", "slowest read under 20 µs (it will be ");
}

#[test]
fn an_uploaded_file_is_never_served_as_a_page_or_to_a_browsers_sign_in() {
    let cluster = Cluster::with_workers(0);
    let file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    let site = Site::at(&file.servers[0], &file.token);
    let page = "<p><script>alert(1)</script>";
    let hash = fabric_cluster::Hash::of(page.as_bytes());
    let upload =
        format!("{}Content-Length: {}\r\n\r\n{page}", site.authorization_header(), page.len());
    let is_taken = || site.ask(&format!("PUT /api/files/{hash}"), &upload).contains(" 200 ");
    wait_for("the upload", || is_taken().then_some(()));

    let password = BASE64_STANDARD.encode(format!("me:{}", file.token));
    let basic = format!("Authorization: Basic {password}\r\n");
    let sign_in = format!("{basic}Sec-Fetch-Site: cross-site\r\n");
    assert_status(&site.ask("GET /theme.css", &sign_in), 200);
    assert_status(&site.ask("POST /api/runs/delete", &sign_in), 401);
    assert_status(&site.ask("POST /api/runs/delete", &format!("{basic}Origin: null\r\n")), 401);
    for path in [format!("/api/files/{hash}"), format!("/api/peer/files/{hash}")] {
        assert_status(&site.ask(&format!("GET {path}"), &sign_in), 401);
        let answer = wait_for("the file", || Some(site.get(&path)).filter(|it| it.contains(page)));
        for header in [
            "content-type: application/octet-stream",
            "content-disposition: attachment",
            "x-content-type-options: nosniff",
            "content-security-policy: sandbox;",
        ] {
            assert!(answer.contains(header), "{answer}");
        }
    }

    // A script in the pages' own origin has the browser's sign-in, and gets nothing for it.
    let post =
        "{method: 'POST', headers: {'content-type': 'application/json'}, body: '{\"limit\": 1}'}";
    for (path, options) in [("runs/list".to_owned(), post), (format!("files/{hash}"), "{}")] {
        let call = format!("fetch(location.origin + '/api/{path}', {options})");
        // A browser forgets a sign-in that was refused, so each call has a new one.
        let answer = site.open_in_browser().eval(&format!("{call}.then(it => it.text())"));
        assert!(answer.to_string().contains("only as a bearer token"), "{answer}");
    }
}

#[test]
fn a_program_may_give_the_api_its_token_by_basic_authentication() {
    let cluster = Cluster::with_workers(0);
    let file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    let site = Site::at(&file.servers[0], &file.token);
    let list = |password: &str| {
        let (basic, body) = (BASE64_STANDARD.encode(format!("me:{password}")), r#"{"limit": 1}"#);
        let json = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
        site.ask(
            "POST /api/runs/list",
            &format!("Authorization: Basic {basic}\r\n{json}\r\n\r\n{body}"),
        )
    };
    let is_healthy = |answer: &String| !answer.starts_with("HTTP/1.0 503");
    assert_status(&wait_for("a quorum", || Some(list(&file.token)).filter(is_healthy)), 200);
    assert_status(&list("guess"), 401);
}

#[test]
fn runs_are_found_by_their_settings_seeds_ids_and_askers_and_compared_across_searches() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let ask = |user: &str, args: &str| {
        let flags =
            format!("--scheme hpcc --set requirements.read_p99=9ms --out {user} {}", super::THERE);
        let wrapper = format!("env FABRIC_BENCH_USER={user}");
        cluster
            .test_dir
            .start_under(&wrapper, &format!("{args} scenario.toml {flags}"))
            .wait()
            .exits(0);
    };
    ask("ann", "sweep --seeds 12 --vary reads.0.bytes=9kB,1kB");
    ask("bob", "run --seed 12 --set reads.0.bytes=9kB");
    let file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    let site = Site::at(&file.servers[0], &file.token);
    let browser = site.open_in_browser();
    follow(&browser, "#sweeps tr:last-child a");
    follow(&browser, "#best");
    assert!(browser.text("#run").contains("requirements.read_p99=9ms reads.0.bytes=1kB"));

    follow(&browser, "nav a[href='/runs']");
    let seeds_found_by = |words: &str| {
        browser.eval(&format!("document.querySelector('[name=search]').value = '{words}'"));
        follow(&browser, "form:has([name=search]) button");
        browser.texts("td.seed")
    };
    let third = cluster.run_where("its record", |run| run.seed == 3);
    assert_eq!(seeds_found_by("read_p99=9ms seed=1"), ["1", "1"]);
    for (words, seed) in [(&*third.key.short(), "3"), ("BOB", "12")] {
        assert_eq!(seeds_found_by(words), [seed]);
        browser.eval("document.querySelector('.pick input').click()");
    }
    follow(&browser, "#picked button");
    assert_eq!(browser.texts("#comparison thead a"), ["hpcc, seed 3", "hpcc, seed 12"]);
    assert!(browser.text("#comparison thead").contains("ann, bob"));
}

#[test]
fn ticked_runs_are_on_one_side_if_they_have_the_same_settings_whoever_asked_for_them() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let ask = |user: &str, out: &str, seeds: &str| {
        let run = format!("run scenario.toml --scheme hpcc {seeds} --out {out} {}", super::THERE);
        cluster
            .test_dir
            .start_under(&format!("env FABRIC_BENCH_USER={user}"), &run)
            .wait()
            .exits(0);
    };
    ask("ann", "a", "--seeds 4");
    ask("bob", "b", "--seeds 2");
    let scenario = std::fs::read_to_string(cluster.test_dir.path("scenario.toml")).unwrap();
    cluster.test_dir.write("scenario.toml", format!("nic.qps = 2\n{scenario}"));
    ask("ann", "edited", "--seed 2 --seeds 4");
    let file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    let browser = Site::at(&file.servers[0], &file.token).open_in_browser();
    follow(&browser, "nav a[href='/runs']");
    browser.eval("document.querySelectorAll('.pick input').forEach(it => it.click())");
    follow(&browser, "#picked button");
    assert_eq!(browser.texts(".changed-settings code"), ["nic.qps"]);
    let seeds = browser.texts(".seeds");
    assert!(seeds.len() == 1 && seeds[0].contains("paired on seeds 2 to 4"), "{seeds:?}");
}

#[test]
fn a_clusters_last_verdict_on_automatic_seeds_has_all_of_them() {
    let cluster = Cluster::with_workers(1);
    cluster.test_dir.write(
        "scenario.toml",
        "schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 3 }\nrequirements.last_delivery = '2.1ms'\n\
         reads = [{ servers = 2, clients = 1, bytes = '1kB', within = '2ms' }]\n",
    );
    cluster.call("run scenario.toml --seeds auto --out out").exits(0).prints("15 seeds");
    let file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    let site = Site::at(&file.servers[0], &file.token);
    wait_for("the verdict", || site.get("/").contains("That is on seeds 1 to 15.").then_some(()));
    // The earlier looks stay in the list, without answers of their own.
    let has_looks = |page: &String| {
        ["5", "10"].iter().all(|last| page.contains(&format!("No verdict on seeds 1 to {last}:")))
    };
    let page = wait_for("the earlier looks", || Some(site.get("/")).filter(has_looks));
    assert_eq!(page.matches("That is on seeds").count(), 1, "{page}");
}

fn newest_sweep(cluster: &Cluster) -> String {
    let sweeps = cluster.call("sweeps list --json").exits(0).stdout;
    serde_json::from_str::<serde_json::Value>(&sweeps).unwrap()[0]["id"].as_str().unwrap().into()
}

#[test]
fn a_clusters_report_and_a_fetched_copy_know_whether_their_seeds_were_automatic() {
    let cluster = Cluster::with_workers(1);
    let file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    let site = Site::at(&file.servers[0], &file.token);
    let verdict_in = |dir: &str| {
        let json = std::fs::read(cluster.test_dir.path(dir).join("verdict.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&json).unwrap()
    };
    let mut sweeps = Vec::new();
    for seeds in ["5", "auto"] {
        let twins = "--set scheme.twin.base=dcqcn --scheme dcqcn --scheme twin";
        cluster.call(&format!("run scenario.toml {twins} --seeds {seeds} --out {seeds}")).exits(0);
        let (sweep, copy) = (newest_sweep(&cluster), format!("copy-of-{seeds}"));
        let page = site.get(&format!("/report?sweep={sweep}"));
        assert_eq!(page.contains("the leader is level with"), seeds == "auto");
        for _ in 0..2 {
            cluster.call(&format!("runs fetch --sweep {sweep} --out {copy}")).exits(0);
        }
        cluster.test_dir.call(&format!("report {copy}")).exits(0);
        for key in ["auto_seeds", "call", "sentences"] {
            assert_eq!(verdict_in(&copy)[key], verdict_in(seeds)[key]);
        }
        sweeps.push(sweep);
    }
    // The runs of automatic seeds include those five, which must not be relabelled where they lie already.
    let summary = || std::fs::read(cluster.test_dir.path("5/dcqcn/seed-1/summary.json")).unwrap();
    let before = summary();
    cluster.call(&format!("runs fetch --sweep {} --out 5", sweeps[1])).exits(0);
    assert!(summary() == before);
}

#[test]
fn a_fetch_removes_the_verdict_that_lacks_its_runs_and_records_the_runs_that_it_lacks() {
    let cluster = Cluster::with_workers(1);
    let run = "run scenario.toml --scheme dcqcn --set requirements.read_max=1s";
    cluster.call(&format!("{run} --out o")).exits(0);
    let fetch =
        |out| cluster.call(&format!("runs fetch --sweep {} --out {out}", newest_sweep(&cluster)));
    let has_verdict = || cluster.test_dir.path("o/verdict.json").exists();
    fetch("o").exits(0);
    assert!(has_verdict());
    cluster.call(&format!("{run} --seeds 2 --out both")).exits(0);
    fetch("o").exits(0).complains("was removed");
    assert!(!has_verdict());

    // Without a worker, the third seed stays queued.
    signal(cluster.status().workers[0].pid, Signal::KILL);
    let earlier = newest_sweep(&cluster);
    let _waiting = cluster.test_dir.start(&format!("{run} --seeds 3 --cluster c/cluster.toml"));
    wait_for("the sweep", || (newest_sweep(&cluster) != earlier).then_some(()));
    fetch("part").exits(3);
    cluster.test_dir.call("report part").prints("This is partial");
}

#[test]
fn a_run_that_two_sweeps_share_has_the_values_of_each() {
    let cluster = Cluster::with_workers(1);
    for varied in ["nic.qps=1,2", "switch.buffer=16MB,32MB"] {
        cluster.call(&format!("sweep scenario.toml --scheme dcqcn --vary {varied}")).exits(0);
    }
    let listed = |words: &str| {
        let json = cluster.call(&format!("runs list {words} --json")).exits(0).stdout;
        serde_json::from_str::<serde_json::Value>(&json).unwrap()["runs"]
            .as_array()
            .unwrap()
            .clone()
    };
    assert_eq!(["", "buffer=32MB"].map(|words| listed(words).len()), [3, 1]);
    let sweeps = cluster.call("sweeps list --json").exits(0).stdout;
    let newest = &serde_json::from_str::<serde_json::Value>(&sweeps).unwrap()[0]["id"];
    let runs = listed(&format!("--sweep {}", newest.as_str().unwrap()));
    assert_eq!(runs.iter().filter(|run| run["varied"].to_string().contains("buffer=")).count(), 2);
}

#[test]
fn a_request_that_the_api_cannot_read_gets_an_error_in_json() {
    let cluster = Cluster::with_workers(0);
    let file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    let site = Site::at(&file.servers[1], &file.token);
    for (request, kind, body) in [
        ("POST /api/runs/list", "application/json", "{\"limit\": -1}"),
        ("POST /api/runs/list", "application/json", "{"),
        ("POST /api/runs/list", "text/plain", "{}"),
        ("GET /api/runs/list", "text/plain", ""),
        ("GET /api/files/abc", "text/plain", ""),
        ("POST /api/nothing", "application/json", "{}"),
    ] {
        let (token, length) = (site.authorization_header(), body.len());
        let rest = format!("{token}Content-Type: {kind}\r\nContent-Length: {length}\r\n\r\n{body}");
        let answer = wait_for("an answer", || {
            Some(site.ask(request, &rest)).filter(|it| !it.contains(" 503 "))
        });
        let error: serde_json::Value =
            serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).expect(&answer);
        assert_eq!(error["kind"], "invalid", "{answer}");
        assert!(error["message"].is_string());
    }
}

#[test]
fn a_fetch_records_the_runs_that_were_deleted_from_its_sweep() {
    let cluster = Cluster::with_workers(1);
    cluster.call("run scenario.toml --scheme dcqcn --seeds 3 --out o").exits(0);
    let (sweep, run) = (newest_sweep(&cluster), cluster.runs()[0].key);
    cluster.call(&format!("runs delete {run}")).exits(0);
    cluster.call(&format!("runs fetch --sweep {sweep} --out part")).exits(3);
    cluster.test_dir.call("report part").prints("This is partial");
}

#[test]
fn a_fetch_goes_on_past_an_unknown_run_while_a_server_is_down() {
    let cluster = Cluster::with_workers(1);
    let run = cluster.finish_run(1).key;
    cluster.kill_server(super::SERVERS[2]);
    let ended = cluster.call(&format!("runs fetch 0123456789ab {run} --out copy"));
    ended.exits(3).complains("0123456789ab");
    assert_eq!(cluster.test_dir.run_folder("copy", "hpcc", 1).summary()["status"], "finished");
}

//! The verdict's figures and sentences are true of the runs that they are about.

mod passing;
mod unsure;
mod wording;

use std::time::{Duration, SystemTime};

use fabric_records::{MessageRow, Run};
use serde_json::{Value, json};

use crate::harness::{INCAST, TestDir, number, report};
use crate::report::covered;

/// Runs `scenario.toml` into `o`, and returns what `--json` prints.
fn run(test_dir: &TestDir, flags: &str) -> Value {
    let ended = test_dir.call(&format!("run scenario.toml --threads 2 --out o --json {flags}"));
    serde_json::from_str(&ended.exits(0).stdout).unwrap()
}

fn verdict_of(scenario: &str, flags: &str) -> Value {
    run(&TestDir::with_scenario(scenario), flags)["verdict"].take()
}

fn standing<'a>(verdict: &'a Value, scheme: &str) -> &'a Value {
    verdict["standings"].as_array().unwrap().iter().find(|it| it["scheme"] == scheme).unwrap()
}

fn unwrapped(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ")
}

/// The part of `o/report.html` that is for whoever signs the order.
fn first_page(test_dir: &TestDir) -> String {
    let page = std::fs::read_to_string(test_dir.path("o/report.html")).unwrap();
    let (from, until) = (page.find("What was tested"), page.find("What it assumes"));
    page[from.unwrap()..until.unwrap()].to_owned()
}

#[test]
fn a_lossless_queue_that_reaches_its_limit_is_said_to_drop_on_a_real_switch() {
    let said = "A real switch with this queue limit would have dropped packets under dcqcn";
    let test_dir = TestDir::with_scenario(INCAST);
    let printed = test_dir.call("run scenario.toml --scheme dcqcn --out o").exits(0).stdout;
    assert!(unwrapped(&printed).contains(said), "{printed}");
    assert!(
        printed.contains("runs on standard hardware, except for the queue limit."),
        "{printed}"
    );
    assert!(first_page(&test_dir).contains(said));
    assert!(report(&test_dir, "")["statements"].to_string().contains(said));

    test_dir.call("sweep scenario.toml --vary switch.buffer=8MB --verdicts --out s").exits(0);
    let verdicts = std::fs::read_to_string(test_dir.path("s/verdicts.json")).unwrap();
    assert!(verdicts.contains(said.trim_end_matches("dcqcn")), "{verdicts}");

    // A limit that is never reached changes nothing, and a lossy queue drops in the model too.
    for sets in ["switch.queue_limit=8MB", "reads.priority=1 --set nic.rto=1ms"] {
        let statements = &verdict_of(INCAST, &format!("--scheme dcqcn --set {sets}"))["statements"];
        assert!(!statements.to_string().contains("queue limit"), "{statements}");
    }
}

#[test]
fn a_lossless_queue_at_its_limit_fails_the_requirement_on_overflow_in_every_command() {
    let test_dir = TestDir::with_scenario(INCAST);
    let flags = "scenario.toml --scheme dcqcn --set requirements.overflow=none --threads 2";
    let call = |command: &str, more: &str| {
        let call = format!("{command} {flags} {more} --out {command}");
        unwrapped(&test_dir.call(&call).exits(0).stdout)
    };
    let reason = "reached `switch.queue_limit`, where a real switch drops packets";

    let said = call("run", "");
    assert!(said.contains("dcqcn fails no overflow") && said.contains(reason), "{said}");
    assert!(said.contains("FAIL at limit") && !said.contains("No queue overflowed"), "{said}");
    test_dir.call("check run").exits(0);

    let swept = call("sweep", "--vary switch.queue_limit=50kB,none");
    let only = "1 of 2 points meets the requirements: dcqcn with switch.queue_limit=none.";
    assert!(swept.contains(only), "{swept}");
    assert!(swept.contains("would have dropped packets in 1 of 2 runs"), "{swept}");

    let sized = call("buffer", "--from 32MB --to 32MB");
    assert!(sized.contains("no size up to") && sized.contains(reason), "{sized}");

    call("advise", "--budget 12");
    let advice = std::fs::read_to_string(test_dir.path("advise/advice.json")).unwrap();
    let advice: Value = serde_json::from_str(&advice).unwrap();
    assert_eq!(advice["baselines"][0]["requirements"][0]["mark"], "fail");
}

#[test]
fn the_smallest_buffer_comes_with_a_warning_if_its_queues_reach_their_limit() {
    let test_dir = TestDir::with_scenario(INCAST);
    let warns = |limit: &str| {
        let flags = format!("--from 32MB --to 32MB --set switch.queue_limit={limit} --out {limit}");
        let command = "buffer scenario.toml --scheme dcqcn --set requirements.read_p99=1s";
        let ended = test_dir.call(&format!("{command} {flags}")).exits(0);
        ended.stdout.contains("would have dropped packets")
    };
    assert_eq!([warns("50kB"), warns("none")], [true, false]);
}

#[test]
fn runs_on_other_servers_or_another_storage_network_are_not_compared() {
    let scenario = "servers = { count = 4, gpus = 4 }
        storage = { hosts = 4, rate = '400Gbps' }
        topology = { kind = 'rail-optimised', servers_per_leaf = 4, spines = 4 }
        training = [{ ranks = 'gpus', bytes = '64KiB' }]";
    for set in ["servers.domain=1", "servers.count=8", "storage.rate=25Gbps"] {
        let test_dir = TestDir::with_scenario(scenario);
        run(&test_dir, &format!("--scheme hpcc --set {set}"));
        run(&test_dir, "--scheme dcqcn");
        assert_eq!(covered(&test_dir), json!({"dcqcn": [1]}), "{set}");
    }
}

#[test]
fn report_repeats_the_verdict_of_run_by_the_latest_runs_requirements() {
    let test_dir = TestDir::with_scenario(INCAST);
    run(&test_dir, "--scheme dcqcn --set requirements.read_p99=8ms");
    let verdict =
        run(&test_dir, "--scheme hpcc --set requirements.read_p99=10us")["verdict"].take();

    let missed = &standing(&verdict, "dcqcn")["requirements"][0];
    assert_eq!([&missed["mark"], &missed["cause"]], ["fail", "line_rate"]);
    assert_eq!(report(&test_dir, ""), verdict);
    let explained = test_dir.call("explain o").exits(0).stdout;
    assert!(explained.contains("No scheme meets the requirement."), "{explained}");
    assert_eq!(standing(&report(&test_dir, "--like o/dcqcn/seed-1"), "hpcc")["grade"], "passes");

    // A plain copy of the folder gives its files new times, in any order.
    for (scheme, later) in [("hpcc", 100), ("dcqcn", 200)] {
        let copied = SystemTime::now() + Duration::from_secs(later);
        let path = test_dir.run_folder("o", scheme, 1).path("scenario.toml");
        std::fs::File::open(path).unwrap().set_modified(copied).unwrap();
    }
    assert_eq!(report(&test_dir, ""), verdict);
}

/// Fails each read of the file with this `ending` in turn. `report` must leave the `verdict` as it is.
#[cfg(target_os = "linux")]
fn assert_no_failed_read_changes(test_dir: &TestDir, ending: &str, verdict: &Value) {
    test_dir.call_with_each_failed_read(ending, "report o", |_| {
        let written = std::fs::read(test_dir.path("o/verdict.json")).unwrap();
        assert_eq!(&serde_json::from_slice::<Value>(&written).unwrap(), verdict);
    });
}

#[test]
#[cfg(target_os = "linux")]
fn no_failed_read_of_a_scenario_changes_the_verdict() {
    let test_dir = TestDir::with_scenario(INCAST);
    run(&test_dir, "--scheme dcqcn --set requirements.read_p99=8ms");
    let verdict =
        run(&test_dir, "--scheme hpcc --set requirements.read_p99=10us")["verdict"].take();
    for ending in ["hpcc/seed-1/scenario.toml", "dcqcn/seed-1/scenario.toml"] {
        assert_no_failed_read_changes(&test_dir, ending, &verdict);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn report_does_not_guess_the_latest_run_if_it_cannot_read_the_record_of_that() {
    let test_dir = TestDir::with_scenario(INCAST);
    run(&test_dir, "--scheme dcqcn --set requirements.read_p99=8ms");
    let verdict =
        run(&test_dir, "--scheme hpcc --set requirements.read_p99=10us")["verdict"].take();
    // By its file's time, which is all that a cluster's result has, it is now the earlier run.
    let scenario = std::fs::File::open(test_dir.run_folder("o", "hpcc", 1).path("scenario.toml"));
    scenario.unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    for ending in ["o/.fabric-bench-outputs", "hpcc/seed-1/scenario.toml"] {
        assert_no_failed_read_changes(&test_dir, ending, &verdict);
    }
}

#[test]
fn report_repeats_the_verdict_of_an_earlier_command_that_was_resumed() {
    let test_dir = TestDir::with_scenario(INCAST);
    let earlier = "--scheme dcqcn --set requirements.read_p99=8ms";
    run(&test_dir, earlier);
    run(&test_dir, "--scheme hpcc --set requirements.read_p99=10us");
    let verdict = run(&test_dir, &format!("{earlier} --resume"))["verdict"].take();
    let stored = std::fs::read(test_dir.path("o/verdict.json")).unwrap();
    let stored: Value = serde_json::from_slice(&stored).unwrap();
    assert_eq!(
        [&verdict, &stored].map(|it| &it["scope"]["requirements"][0]["written"]),
        ["8ms", "10us"]
    );
    assert_eq!(report(&test_dir, ""), stored);
}

#[test]
fn schemes_with_equal_figures_are_ranked_by_their_hardware_and_not_by_the_order_given() {
    let flags = "--set reads.0.bytes=1KiB --scheme swift,timely,pfc-only,dcqcn";
    let verdict = verdict_of(INCAST, flags);
    let order = verdict["standings"].as_array().unwrap().iter().map(|it| &it["scheme"]);
    assert_eq!(Vec::from_iter(order), ["dcqcn", "pfc-only", "timely", "swift"]);
}

#[test]
fn a_load_that_never_finished_does_not_pass_a_limit_on_its_time_paused() {
    let scenario = "schemes = ['dcqcn', 'impatient']
        scheme.impatient = { base = 'dcqcn', set = { nic.give_up_after = '10ms' } }
        topology = { kind = 'star', hosts = 8 }
        switch.queue_limit = '100kB'
        nic.rto = '1048576ns'
        training = [{ ranks = '0-7', collective = 'gather', bytes = '4MiB' }]
        faults = [{ kind = 'isolate', a = 'leaf-0', at = '0us', for = '20ms' }]
        [requirements]
        paused_share = 'under 1%'
        training.paused_share = 'under 1%'";
    let verdict = verdict_of(scenario, "--seeds 2");
    for missed in standing(&verdict, "impatient")["requirements"].as_array().unwrap() {
        assert_eq!([&missed["mark"], &missed["cause"]], ["fail", "fault"], "{missed}");
    }
    assert_eq!(verdict["best"], "dcqcn");
}

/// A bystander's message goes from the first leaf to the second, where an incast pauses the spines.
const BYSTANDER: &str = "schemes = ['dcqcn']
    topology = { kind = 'clos', hosts_per_leaf = 16, leaves = 4, spines = 2 }
    switch = { buffer = '16MB', queue_limit = '1MB' }
    reads = [{ servers = '32-63', clients = '16', bytes = '1MiB', start = '3ms' }]
    flows = [{ file = 'flows.csv' }]
";

/// The bystander's share of time paused on each of six seeds.
fn bystanders_shares(test_dir: &TestDir, (src, dst): (u32, u32)) -> Vec<f64> {
    let flows = format!("src,dst,bytes,start_ns,tag\n{src},{dst},500000,3100000,bystander\n");
    test_dir.write("flows.csv", flows);
    let results = run(test_dir, "--seeds 6");
    let runs = results["runs"].as_array().unwrap().iter();
    runs.map(|it| it["metrics"]["bystander.paused_share"].as_f64().unwrap()).collect()
}

fn with_link_down(leaf: &str, until: &str) -> TestDir {
    let fault = format!("kind = 'link_down', a = '{leaf}', b = 'spine-0', at = '0us'{until}");
    TestDir::with_scenario(&format!("{BYSTANDER}faults = [{{ {fault} }}]"))
}

#[test]
fn a_loads_time_paused_covers_the_detours_of_its_data_and_of_its_acks() {
    // One link leads into the incast's leaf, so the data must cross it, or in the other direction the ACKs.
    for hosts in [(0, 17), (17, 0)] {
        let test_dir = with_link_down("leaf-1", "");
        for (seed, share) in (1..).zip(bystanders_shares(&test_dir, hosts)) {
            let run = test_dir.run_folder("o", "dcqcn", seed);
            let (nodes, ports) = (run.rows("nodes"), run.rows("ports"));
            let node = |name| &nodes.iter().find(|it| it["name"] == name).unwrap()["node"];
            let is_detour = |port: &&crate::harness::Row| {
                port["node"] == *node("spine-1") && port["peer"] == *node("leaf-1")
            };
            let paused_ns = ports.iter().filter(is_detour).map(|it| number(it, "paused_ns")).min();
            assert!(paused_ns > Some(200_000) && share > 0.2, "{hosts:?}, seed {seed}: {share}");
        }
    }
}

#[test]
fn a_loads_time_paused_follows_a_qp_that_timeouts_move_in_a_run_without_faults() {
    // Only the path over the second spine gets packets into the incast's leaf, and it is paused.
    let lossy = "spines = 2, links = [{ a = 'leaf-1', b = 'spine-0', loss = 0.999 }]";
    let scenario = BYSTANDER.replace("spines = 2", lossy).replace("dcqcn", "pfc-only");
    for hosts in [(0, 17), (17, 0)] {
        let test_dir = TestDir::with_scenario(&format!("{scenario}nic.rto = '100us'"));
        let shares = bystanders_shares(&test_dir, hosts);
        assert!(shares.iter().all(|&share| share > 0.2), "{hosts:?}: {shares:?}");
    }
}

#[test]
fn a_link_that_fails_elsewhere_or_earlier_adds_nothing_to_a_loads_time_paused() {
    let healthy = bystanders_shares(&TestDir::with_scenario(BYSTANDER), (0, 17));
    assert_eq!(bystanders_shares(&with_link_down("leaf-1", ", for = '1ms'"), (0, 17)), healthy);
    assert_eq!(bystanders_shares(&with_link_down("leaf-1", ""), (0, 1)), [0.0; 6]);
}

#[test]
fn a_bound_does_not_rest_on_start_times_that_a_slow_scheme_made() {
    let star = |hosts| format!("topology = {{ kind = 'star', hosts = {hosts} }}\n");
    let writes = "writes = [{ servers = '0', clients = '1-8', count = 8, in_turn = true, \
                  bytes = '8MiB', block = '256KiB', depth = 2 }]";
    let job = "[[jobs]]
        ranks = 8
        iterations = 2
        model = { parameters = 2e6, layers = 4, hidden = 256, sequence = 256 }
        parallelism = { tensor = 2, pipeline = 2, micro_batches = 2 }
        compute = { forward = '30us' }";
    let checkpoints = "[[training]]
        ranks = '0-3'
        bytes = '2MiB'
        iterations = 3
        checkpoint = { servers = '4', bytes = '8MiB', every = 1, blocking = false }";
    for (scenario, slow, metric) in [
        (star(9) + writes, "timely", "last_delivery"),
        (star(8) + job, "credit", "last_delivery"),
        (star(5) + checkpoints, "timely", "write_max"),
    ] {
        let flags = format!("--scheme pfc-only,{slow} --set requirements.{metric}=1us");
        let verdict = verdict_of(&scenario, &flags);
        let missed = |scheme| &standing(&verdict, scheme)["requirements"][0];
        let bound = missed(slow)["best_possible"]["figure"].as_f64().unwrap();
        assert!(bound <= missed("pfc-only")["worst"].as_f64().unwrap(), "{scenario}: {bound}");
    }
}

#[test]
fn loss_probes_are_not_called_standard_hardware() {
    let verdict = verdict_of(INCAST, "--scheme dcqcn --set nic.timeout_action=probe");
    assert_ne!(standing(&verdict, "dcqcn")["hardware"]["availability"], "standard");
    assert!(verdict["statements"]["on_sale"].as_str().unwrap().contains("loss probes"));
}

#[test]
fn what_was_tested_gives_each_schemes_buffer_if_they_differ() {
    let test_dir = TestDir::with_scenario(INCAST);
    let results =
        run(&test_dir, "--set switch.buffer=4MB --set scheme.hpcc.set.switch.buffer=256MB");
    let buffers = "(4 MB of buffer under dcqcn and 256 MB under hpcc)";
    assert!(results["tested"]["fabric"].as_str().unwrap().ends_with(buffers), "{results}");
    assert!(first_page(&test_dir).contains(buffers));
}

#[test]
fn what_was_tested_gives_the_oversubscription_of_the_worst_leaf() {
    let training = "training = [{ ranks = 'gpus', bytes = '1KiB' }]\n";
    let partial_group = "servers = { count = 40, gpus = 2 }
        topology = { kind = 'rail-optimised', oversubscription = 1.6 }";
    let storage_network = "servers = { count = 16, gpus = 4 }
        storage = { hosts = 128, attach = 'own-network' }
        topology = { kind = 'rail-optimised', servers_per_leaf = 8, oversubscription = 2 }";
    for (fabric, ratio) in [(partial_group, "up to 1.6:1"), (storage_network, "up to 2:1")] {
        let results = run(&TestDir::with_scenario(&[training, fabric].concat()), "--scheme dcqcn");
        let tested = results["tested"]["fabric"].as_str().unwrap();
        assert!(tested.contains(&format!("{ratio} oversubscribed")), "{tested}");
    }
}

#[test]
fn the_first_page_shows_the_worst_seed() {
    // The two reads share an uplink only on seeds whose hashes collide.
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only', 'dcqcn']
        topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 2, spines = 4 }
        switch.buffer = '8MB'
        reads = [{ servers = '0', clients = '4', bytes = '16MB' },
                 { servers = '1', clients = '5', bytes = '16MB' }]",
    );
    let results = run(&test_dir, "--seeds 8");
    let runs = results["runs"].as_array().unwrap().iter();
    let shares = Vec::from_iter(runs.map(|it| it["metrics"]["paused_share"].as_f64().unwrap()));
    let worst = shares.iter().copied().fold(0.0, f64::max);
    assert!(worst > 0.1 && shares.contains(&0.0), "{shares:?}");
    assert!(first_page(&test_dir).contains(&format!("<td>{:.1}%</td>", 100.0 * worst)));
}

#[test]
fn a_read_that_fails_under_every_scheme_does_not_take_speed_out_of_the_ranking() {
    let scenario = "schemes = ['dcqcn', 'timely']
        topology = { kind = 'star', hosts = 40 }
        switch = { buffer = '16MB', queue_limit = '1MB' }
        faults = [{ kind = 'crash', a = 0, at = '85ms' }]
        [[reads]]
        servers = '0-31'
        clients = '32-35'
        count = 10
        in_turn = true
        every = '10ms'
        bytes = '256KiB'";
    let verdict = verdict_of(scenario, "--seeds 2");
    assert_eq!(verdict["best"], verdict_of(scenario, "--seeds 2 --set faults=[]")["best"]);
    let gap = &verdict["standings"][1]["gaps"][0];
    assert_eq!([&gap["metric"], &gap["lead"]], ["read_p99", "behind"], "{gap}");
    assert_eq!(verdict["standings"][0]["typical"]["read_p99"], "inf");
}

#[test]
fn a_requirement_under_a_jobs_tag_covers_all_of_its_traffic() {
    let scenario = "schemes = ['dcqcn']
        topology = { kind = 'star', hosts = 8 }
        [[jobs]]
        tag = 'llama'
        ranks = 8
        model = { parameters = 2e6, layers = 4, hidden = 256, sequence = 256 }
        parallelism = { tensor = 2, pipeline = 2, micro_batches = 2 }
        compute = { forward = '30us' }
        [requirements.llama]
        undelivered = 'none'
        last_delivery = 'under 1s'
        slowdown_p99 = 'under 1000x'";
    let results = run(&TestDir::with_scenario(scenario), "");
    assert_eq!(standing(&results["verdict"], "dcqcn")["grade"], "passes");
    let metrics = &results["runs"][0]["metrics"];
    for metric in ["undelivered", "last_delivery", "slowdown_p50", "slowdown_p99"] {
        assert_eq!(metrics[format!("llama.{metric}")], metrics[metric], "{metric}");
    }

    let tight =
        "--set requirements.llama.last_delivery=1us --set requirements.llama.slowdown_p99=1x";
    let verdict = verdict_of(scenario, tight);
    let assessments = standing(&verdict, "dcqcn")["requirements"].as_array().unwrap();
    for missed in assessments.iter().filter(|it| it["requirement"]["metric"] != "undelivered") {
        assert!(missed["cause_shares"]["line_rate"].is_f64(), "{missed}");
    }
}

#[test]
fn limits_on_a_job_and_on_one_of_its_parts_excuse_each_loss_once() {
    // The job loses as much under both variants. Only the impatient one loses the read too.
    let scenario = "schemes = ['impatient', 'patient']
        topology = { kind = 'star', hosts = 10 }
        nic = { rto = '100us', give_up_after = '10ms' }
        scheme.impatient = { base = 'dcqcn', set.nic.give_up_after = '2ms' }
        scheme.patient = { base = 'dcqcn' }
        faults = [
          { kind = 'link_down', a = 0, b = 10, at = '0us' },
          { kind = 'link_down', a = 9, b = 10, at = '0us', for = '5ms' },
        ]
        reads = [{ servers = '8', clients = '9', bytes = '1kB' }]
        [[jobs]]
        tag = 'llama'
        ranks = 8
        placement = 'packed'
        model = { parameters = 2e6, layers = 4, hidden = 256, sequence = 256 }
        parallelism = { tensor = 2, pipeline = 2, micro_batches = 2 }
        compute = { forward = '30us' }
        [requirements]
        llama.undelivered = 1000
        llama-data.undelivered = 1000
        drops = 'under 1300'";
    let verdict = verdict_of(scenario, "");
    // Giving up meets the limit on drops, and would rank first if the read's loss were excused.
    let marks = standing(&verdict, "impatient")["requirements"].as_array().unwrap();
    assert!(
        marks.iter().all(|it| it["mark"] == "pass")
            && standing(&verdict, "patient")["grade"] == "fails"
    );
    let deliveries = ["impatient", "patient"].map(|it| &standing(&verdict, it)["delivery"]);
    assert_eq!(deliveries, ["fail", "pass"], "{verdict:#}");
    assert_eq!(verdict["best"], "patient");
}

#[test]
fn a_tag_of_one_job_and_of_a_part_of_another_counts_the_losses_of_both() {
    let job = |tag: &str| {
        format!(
            "[[jobs]]
            tag = '{tag}'
            ranks = 8
            placement = 'packed'
            model = {{ parameters = 2e6, layers = 4, hidden = 256, sequence = 256 }}
            parallelism = {{ tensor = 2, pipeline = 2, micro_batches = 2 }}
            compute = {{ forward = '30us' }}\n"
        )
    };
    let fabric = "schemes = ['dcqcn']
        topology = { kind = 'star', hosts = 16 }
        nic = { rto = '100us', give_up_after = '2ms' }
        faults = [
          { kind = 'link_down', a = 0, b = 16, at = '0us' },
          { kind = 'link_down', a = 8, b = 16, at = '0us' },
        ]\n";
    let lost = |second_job: &str, tag: &str| {
        let scenario =
            format!("{fabric}{}{}[requirements]\n{tag}.undelivered = 1", job("a"), job(second_job));
        let verdict = verdict_of(&scenario, "");
        standing(&verdict, "dcqcn")["requirements"][0]["worst"].as_f64().unwrap()
    };
    let (of_part, of_job) = (lost("b", "a-data"), lost("b", "b"));
    assert!(of_part > 0.0 && of_job > 0.0);
    assert_eq!(lost("a-data", "a-data"), of_part + of_job);
}

#[test]
fn writes_that_start_together_for_one_server_are_an_incast() {
    let scenario = "schemes = ['dcqcn']
        topology = { kind = 'star', hosts = 20 }
        switch.queue_limit = '200kB'
        writes = [{ servers = '0', clients = '1-16', count = 16, in_turn = true, bytes = '1MiB' }]";
    let results = run(&TestDir::with_scenario(scenario), "");
    let incast = &results["verdict"]["incasts"][0];
    assert_eq!([&incast["tag"], &incast["answer"]], ["writes", "too_late"]);
    assert_eq!(incast["senders"], 16);
    assert!(results["runs"][0]["metrics"]["fairness"].is_f64());
}

#[test]
fn incasts_that_overload_an_uplink_together_own_its_pauses() {
    // Each read has one server on each of two leaves, and two reads have each client.
    let read = |k| {
        let (other, client) = (8 + k, 16 + 8 * (k / 2));
        format!("[[reads]]\nservers = '{k},{other}'\nclients = '{client}'\nbytes = '1MiB'\n")
    };
    let fabric = "schemes = ['dcqcn']
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 6, spines = 1, leaf_uplinks = 1 }
        switch.queue_limit = '500kB'\n";
    let verdict = verdict_of(&(fabric.to_owned() + &String::from_iter((0..8).map(read))), "");
    let answers = verdict["incasts"].as_array().unwrap().iter().map(|it| &it["answer"]);
    assert_eq!(Vec::from_iter(answers), ["too_late"; 8]);
}

#[test]
fn a_fault_that_ended_before_a_load_began_is_not_the_cause_of_its_time_paused() {
    let causes = ["", "faults = [{ kind = 'pause_storm', a = 'leaf-1', at = '0us', for = '2ms' }]"]
        .map(|faults| {
            let scenario = BYSTANDER.replace("spines = 2", "spines = 1, leaf_uplinks = 1");
            let test_dir = TestDir::with_scenario(&(scenario.replace("3ms", "20ms") + faults));
            test_dir
                .write("flows.csv", "src,dst,bytes,start_ns,tag\n0,17,50000,20100000,bystander\n");
            let sets = "--set requirements.bystander.paused_share=0.1% --set reads.bytes=256KiB \
                        --set switch.queue_limit=100kB --set reads.servers=18-63";
            let verdict = &run(&test_dir, sets)["verdict"];
            standing(verdict, "dcqcn")["requirements"][0]["cause_shares"].clone()
        });
    assert!(causes[0].is_object());
    assert_eq!(causes[1], causes[0]);
}

/// Runs a `scenario` with these `rows` of a flow file, each `src,dst,bytes,start_ns,tag`.
fn run_with_flows(scenario: &str, rows: &str, flags: &str) -> (TestDir, Value) {
    let test_dir =
        TestDir::with_scenario(&format!("flows = [{{ file = 'flows.csv' }}]\n{scenario}"));
    test_dir.write("flows.csv", format!("src,dst,bytes,start_ns,tag\n{rows}"));
    let results = run(&test_dir, flags);
    (test_dir, results)
}

/// A flow from each of the `senders`. The `rest` of each row begins with its receiver.
fn flows_from(senders: std::ops::Range<u32>, rest: &str) -> String {
    senders.map(|src| format!("{src},{rest}\n")).collect()
}

fn first_requirement(results: &Value) -> &Value {
    &results["verdict"]["standings"][0]["requirements"][0]
}

#[test]
fn messages_that_failed_long_before_have_no_part_in_a_later_incast() {
    let scenario = "schemes = ['pfc-only']
        nic = { give_up_after = '1ms', rto = '200us' }
        switch.queue_limit = '200kB'
        topology = { kind = 'star', hosts = 32 }
        faults = [{ kind = 'isolate', a = 0, at = '0us', for = '2ms' }]
        requirements.backup.paused_share = 'under 1%'";
    let rows = flows_from(16..32, "0,100000000,0,backup")
        + &flows_from(1..9, "0,1000000,50000000,storage");
    let (test_dir, results) = run_with_flows(scenario, &rows, "");
    let failed = &results["verdict"]["incasts"][0];
    assert!(failed["tag"] == "backup" && failed["first_pause_after_ns"].is_null(), "{failed}");
    assert_eq!(first_requirement(&results)["worst"], 0.0);

    let explained = unwrapped(&test_dir.call("explain o --message 16").exits(0).stdout);
    assert!(explained.contains("7 other QPs"), "{explained}");
}

#[test]
fn acks_that_are_hashed_onto_a_paused_link_are_not_blamed_on_the_scheme() {
    let scenario = "schemes = ['dctcp']
        nic = { slow_receivers = [{ hosts = [1], rate = '2Gbps' }], receive_buffer = '32kB' }
        switch.queue_limit = '20kB'
        topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 3, spines = 2, leaf_uplinks = 2 }
        requirements.judged.throughput = 'over 50Gbps'\n";
    // A fault that is long over changes nothing, although switches then record the paths.
    for faults in ["", "faults = [{ kind = 'freeze', a = 11, at = '0us', for = '1us' }]"] {
        let rows = "0,4,2000000,50000,judged\n8,1,4000000,0,other\n";
        let (_, results) = run_with_flows(&[scenario, faults].concat(), rows, "--seeds 8");
        assert_eq!(
            first_requirement(&results)["cause"],
            "pauses",
            "{}",
            first_requirement(&results)
        );
    }
}

#[test]
fn transfers_that_follow_each_other_because_paths_collide_do_not_count_as_line_rate() {
    let scenario = "seed = 612
        schemes = ['hpcc-pint']
        topology = { kind = 'clos', leaves = 4, hosts_per_leaf = 8, spines = 8, rate = '400Gbps', delay = '544ns' }
        switch = { buffer = '37MB', queue_limit = '4MB' }
        requirements.last_delivery = 'under 3.9ms'
        [[training]]
        bytes = '27904500B'
        algorithm = 'halving-doubling'
        ranks = '0,8,16,24,1,9,17,25,2,10,18,26,3,11,19,27'
        jobs = 2
        iterations = 3
        channels = 1
        stragglers = { ranks = 1, delay = '1ns' }";
    let results = run(&TestDir::with_scenario(scenario), "");
    let missed = first_requirement(&results);
    assert!(missed["best_possible"]["figure"].as_f64() < Some(3.9e6));
    assert_eq!(missed["cause"], "path_collisions", "{missed}");
}

#[test]
fn a_scheme_is_not_blamed_if_equal_shares_with_another_load_would_miss_too() {
    let scenario = "schemes = ['timely']
        topology = { kind = 'star', hosts = 12, rate = '200Gbps', delay = '246ns' }
        training = [{ ranks = '0-7', collective = 'all-gather', algorithm = 'ring', bytes = '8MB', channels = 1 }]
        requirements.bus_bandwidth = 'over 13GB/s'";
    assert_eq!(
        first_requirement(&run_with_flows(scenario, "8,9,1,0,other\n", "").1)["mark"],
        "pass"
    );
    let (_, results) = run_with_flows(scenario, &flows_from(8..12, "0,8000000,0,other"), "");
    assert_eq!(
        first_requirement(&results)["cause"],
        "other_traffic",
        "{}",
        first_requirement(&results)
    );
}

#[test]
fn a_sprayed_message_that_is_alone_takes_about_its_ideal_time() {
    let clos = "topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 2, spines = 4, leaf_uplinks = 16, \
                rate = '100Gbps', host_leaf = { rate = '400Gbps' } }";
    let planes =
        "servers = { count = 2, gpus = 4 }\ntopology = { kind = 'multi-plane', planes = 4 }";
    for (fabric, sets) in [
        (clos, "routing.balance=spray"),
        (clos, "routing.balance=adaptive-packet"),
        (clos, "nic.path_selection=oblivious"),
        (clos, "routing.balance=ecmp"),
        (planes, "nic.path_selection=oblivious"),
        (planes, "routing.balance=spray"),
    ] {
        let scenario =
            format!("schemes = ['pfc-only']\nnic.recovery = 'selective-repeat'\n{fabric}");
        let rows = "4,0,4000000,0,long\n4,0,9000,1000000,short\n";
        let (_, results) = run_with_flows(&scenario, rows, &format!("--set {sets}"));
        for tag in ["long", "short"] {
            let slowdown =
                results["runs"][0]["metrics"][format!("{tag}.slowdown_p99")].as_f64().unwrap();
            assert!((0.999..1.3).contains(&slowdown), "{fabric}, {sets}, {tag}: {slowdown}");
        }
    }
}

#[test]
fn the_ideal_time_is_that_of_the_quickest_path_for_the_message_s_size() {
    // One way between the hosts' switches is fast and long, and the other slow and short.
    let [fast, slow] = ["rate = '400Gbps', length = '1km'", "rate = '25Gbps'"];
    let link = |a: &str, b: &str, kind: &str| format!("{{ a = '{a}', b = '{b}', {kind} }}");
    let two_ways = [("s", "u", fast), ("u", "t", fast), ("s", "v", slow), ("v", "t", slow)];
    let parallel = [("s", "u", fast), ("s", "u", slow), ("u", "t", fast), ("t", "v", slow)];
    for links in [two_ways, parallel] {
        let links = links.map(|(a, b, kind)| link(a, b, kind)).join(", ");
        for (rate, bytes) in [("400Gbps", 1_000), ("400Gbps", 500_000), ("10Gbps", 500_000)] {
            let fabric = format!(
                "[topology]\nkind = 'cables'\nrate = '{rate}'\nlength = '1m'
                devices = [{{ role = 'host', names = ['a', 'b'] }}, {{ role = 'switch', names = ['s', 't', 'u', 'v'] }}]
                cables = [{{ a = 'a', b = 's' }}, {{ a = 'b', b = 't' }}, {links}]"
            );
            let least = least_slowdown(&format!("nic.qps = 64\n{fabric}"), bytes);
            assert!((0.999..1.01).contains(&least), "{links}, {rate}, {bytes} bytes: {least}");
        }
    }
}

#[test]
fn a_sprayed_message_of_a_few_packets_does_not_beat_its_ideal_time() {
    let scenario = "nic.recovery = 'selective-repeat'
        routing.balance = 'spray'
        topology = { kind = 'clos', hosts_per_leaf = 1, leaves = 2, spines = 4, leaf_uplinks = 4, rate = '25Gbps', host_leaf = { rate = '400Gbps' } }";
    for bytes in [8_192, 9_000, 16_384, 19_200] {
        let least = least_slowdown(scenario, bytes);
        assert!((0.999..1.15).contains(&least), "{bytes} bytes: {least}");
    }
}

#[test]
fn a_short_last_packet_that_is_sprayed_onto_another_path_does_not_beat_the_ideal_time() {
    let clos = "nic.recovery = 'selective-repeat'
        routing.balance = 'spray'
        topology = { kind = 'clos', hosts_per_leaf = 1, leaves = 2, spines = 4, leaf_uplinks = 4, rate = '10Gbps' }";
    for bytes in [5_000, 7_000, 8_192, 10_000] {
        let least = least_slowdown(clos, bytes);
        assert!((0.999..1.01).contains(&least), "{bytes} bytes: {least}");
    }
}

#[test]
fn a_message_that_is_sprayed_between_hosts_with_several_links_does_not_beat_its_ideal_time() {
    let two_links_to_the_receiver =
        "{ a = 'a', b = 's' }, { a = 's', b = 'b' }, { a = 's', b = 'b' }";
    // The way by `u` is the quicker for one packet, but only the fast link can fill both of `b`'s.
    let fast_and_slow_from_the_sender = "{ a = 'a', b = 's', rate = '100Gbps', length = '10m' },
        { a = 's', b = 't' }, { a = 's', b = 'v' }, { a = 't', b = 'b' }, { a = 'v', b = 'b' },
        { a = 'a', b = 'u' }, { a = 'u', b = 't', rate = '400Gbps' }";
    for (switches, cables, bytes) in [
        ("'s'", two_links_to_the_receiver, 5_968),
        ("'s', 't', 'u', 'v'", fast_and_slow_from_the_sender, 200_000),
    ] {
        let scenario = format!(
            "nic = {{ recovery = 'selective-repeat', qps = 64 }}
            routing.balance = 'spray'
            [topology]\nkind = 'cables'\nrate = '10Gbps'\nlength = '1m'
            devices = [{{ role = 'host', names = ['a', 'b'] }}, {{ role = 'switch', names = [{switches}] }}]
            cables = [{cables}]"
        );
        let least = least_slowdown(&scenario, bytes);
        assert!((0.999..1.1).contains(&least), "{bytes} bytes: {least}");
    }
}

#[test]
fn a_message_does_not_beat_its_ideal_time_on_a_path_that_has_the_same_rates_in_another_order() {
    // A short last packet arrives sooner if the slow cable comes before a fast one.
    let ends = ["a", "s", "t", "u", "b"];
    let other_ends = ["a", "v", "w", "x", "b"];
    for (slow, other_slow) in [(0, 3), (3, 0), (2, 3), (3, 2)] {
        let cables = [(ends, slow), (other_ends, other_slow)].map(|(ends, slow)| {
            let cable = |hop: usize| {
                let rate = if hop == slow { 100 } else { 400 };
                format!("{{ a = '{}', b = '{}', rate = '{rate}Gbps' }}", ends[hop], ends[hop + 1])
            };
            [0, 1, 2, 3].map(cable).join(", ")
        });
        let scenario = format!(
            "nic.qps = 64
            [topology]\nkind = 'cables'\nlength = '1m'
            devices = [
                {{ role = 'host', names = ['a', 'b'] }},
                {{ role = 'switch', names = ['s', 't', 'u', 'v', 'w', 'x'] }},
            ]
            cables = [{}]",
            cables.join(", ")
        );
        let least = least_slowdown(&scenario, 5_000);
        assert!((0.999..1.1).contains(&least), "slow hops {slow} and {other_slow}: {least}");
    }
}

/// The least slowdown of 64 messages of this size from host 0 to host 1, each of which is alone.
fn least_slowdown(scenario: &str, bytes: u64) -> f64 {
    let scenario = format!("schemes = ['pfc-only']\nflows = [{{ file = 'f.csv' }}]\n{scenario}");
    let test_dir = TestDir::with_scenario(&scenario);
    let rows: String = (0..64).map(|id| format!("{id},0,1,{bytes},{}\n", id * 1_000_000)).collect();
    test_dir.write("f.csv", format!("id,src,dst,bytes,start_ns\n{rows}"));
    run(&test_dir, "");
    let run = Run::find(&test_dir.path("o")).unwrap().remove(0);
    let slowdown =
        |it: &MessageRow| (it.acked_ns.unwrap() - it.start_ns.unwrap()) as f64 / it.ideal_ns as f64;
    run.table::<MessageRow>().unwrap().iter().map(slowdown).fold(f64::INFINITY, f64::min)
}

#[test]
fn a_slow_receiver_grants_its_whole_rate_and_no_more_however_many_of_its_links_are_used() {
    for (scheme, qps) in [("credit", 1), ("credit", 8), ("rccc", 1), ("rccc", 8)] {
        let scenario = format!(
            "schemes = ['{scheme}']
            servers = {{ count = 2, gpus = 1 }}
            topology = {{ kind = 'multi-plane', planes = 4, rate = '100Gbps' }}
            nic = {{ qps = {qps}, slow_receivers = [{{ hosts = '0', rate = '40Gbps' }}] }}"
        );
        let test_dir =
            TestDir::with_scenario(&format!("flows = [{{ file = 'f.csv' }}]\n{scenario}"));
        test_dir.write("f.csv", format!("src,dst,bytes,start_ns\n{}", "1,0,1000000,0\n".repeat(8)));
        run(&test_dir, "");
        let run = Run::find(&test_dir.path("o")).unwrap().remove(0);
        let messages = run.table::<MessageRow>().unwrap();
        let last_ns = messages.iter().map(|it| it.acked_ns.unwrap()).max().unwrap();
        // The payload alone takes 1.6 ms.
        assert!((1_600_000..1_750_000).contains(&last_ns), "{scheme}, {qps} QPs: {last_ns} ns");
        if scheme == "credit" {
            assert_eq!(test_dir.run_folder("o", scheme, 1).summary()["pause"]["frames"], 0);
        }
    }
}

#[test]
fn flows_between_other_hosts_do_not_improve_the_victims_share() {
    let scenario = "schemes = ['pfc-only']
        switch.queue_limit = '200kB'
        topology = { kind = 'clos', leaves = 4, hosts_per_leaf = 16, spines = 1, leaf_uplinks = 1, leaf_spine.rate = '400Gbps' }";
    let base = flows_from(16..28, "0,2000000,0,incast")
        + "30,1,1000000,50000,victim\n40,41,1000000,50000,control\n";
    let share = |added: &str| {
        let (_, results) = run_with_flows(scenario, &[&base, added].concat(), "");
        results["runs"][0]["metrics"]["victim_share"].as_f64().unwrap()
    };
    let alone = share("");
    assert!(alone < 0.5);
    assert_eq!(share("50,51,20000000,0,victim\n"), alone);
    assert_eq!(share(&flows_from(48..60, "60,1000000,0,control")), alone);
}

#[test]
fn a_victim_that_nothing_holds_up_has_its_full_share_whatever_the_sizes_of_the_others() {
    let scenario = "schemes = ['pfc-only']\ntopology = { kind = 'star', hosts = 8 }";
    let flows = "0,1,1000,0,victim\n2,3,1000,0,control\n\
                 4,5,1000000,0,victim\n6,7,1000000,0,control\n";
    let (_, results) = run_with_flows(scenario, flows, "");
    let share = results["runs"][0]["metrics"]["victim_share"].as_f64().unwrap();
    assert!((0.99..1.01).contains(&share), "{share}");
}

#[test]
fn a_flow_that_meets_no_other_does_not_pool_a_congested_group_with_an_easy_one() {
    let scenario = "schemes = ['pfc-only']\ntopology = { kind = 'star', hosts = 64 }";
    let easy =
        |turn: u32| format!("{},{},100000,{},flow\n", 32 + turn % 8, 33 + turn % 8, turn * 20_000);
    let base = flows_from(1..9, "0,100000,0,flow") + &String::from_iter((0..1_000).map(easy));
    for bridge in ["1,32,1,30000000,flow\n", "32,1,1,30000000,flow\n"] {
        let (_, results) = run_with_flows(scenario, &[&base, bridge].concat(), "");
        let figure = |metric| results["runs"][0]["metrics"][metric].as_f64().unwrap();
        assert!(figure("slowdown_p99") > 3.0 && figure("throughput") < 15.0, "{bridge}");
    }
}

/// The job `b` has a dead host. The job `a` is fast enough only if it splits its slices over four QPs.
const DEAD_RANK: &str = "schemes = ['dcqcn']
    topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4 }
    training = [
      { ranks = 16, bytes = '16MiB', tag = 'a' },
      { ranks = '30,31', bytes = '1MiB', tag = 'b' },
    ]
    nccl = { ib_split_data_on_qps = true }
    faults = [{ kind = 'crash', a = 31, at = '0us' }]
    requirements.a.bus_bandwidth = 'over 7GB/s'\n";

#[test]
fn losing_the_same_iterations_in_more_pieces_is_not_losing_more() {
    let scenario = DEAD_RANK.replace("['dcqcn']", "['one', 'four']")
        + "scheme.one = { base = 'dcqcn' }
        scheme.four = { base = 'dcqcn', set.nic.qps = 4 }";
    for flags in ["", "--set requirements.undelivered=1000"] {
        let verdict = verdict_of(&scenario, flags);
        let [one, four] = ["one", "four"].map(|it| standing(&verdict, it));
        assert_eq!([&one["undelivered"], &four["undelivered"]], [8, 32]);
        assert_eq!(verdict["best"], "four", "{verdict:#}");
        assert_eq!([&one["lost_operations"], &four["lost_operations"]], [1, 1]);
    }
}

#[test]
fn giving_up_on_a_read_is_losing_more_however_collectives_are_cut() {
    let scenario = "schemes = ['impatient', 'patient']
        topology = { kind = 'star', hosts = 4 }
        nic = { rto = '100us', give_up_after = '10ms' }
        nccl = { ib_split_data_on_qps = true }
        scheme.impatient = { base = 'dcqcn', set.nic.give_up_after = '2ms' }
        scheme.patient = { base = 'dcqcn', set.nic.qps = 4 }
        faults = [
          { kind = 'crash', a = 0, at = '0us' },
          { kind = 'link_down', a = 3, b = 4, at = '0us', for = '5ms' },
        ]
        training = [{ ranks = '0,1', bytes = '1MiB' }]
        reads = [{ servers = '2', clients = '3', bytes = '1kB' }]
        requirements.training.undelivered = 1000";
    for scenario in [scenario, scenario.rsplit_once('\n').unwrap().0] {
        let verdict = verdict_of(scenario, "");
        let lost = ["impatient", "patient"].map(|it| &standing(&verdict, it)["undelivered"]);
        assert_eq!(lost, [9, 32]);
        assert_eq!(verdict["best"], "patient", "{verdict:#}");
    }
}

#[test]
fn a_sweep_and_the_searches_do_not_hold_more_pieces_of_a_failed_iteration_against_a_point() {
    let test_dir = TestDir::with_scenario(DEAD_RANK);
    let call = |command: &str, flags: &str| {
        let shared = format!("scenario.toml --vary nic.qps=1,4 --threads 2 --out {command}");
        unwrapped(&test_dir.call(&format!("{command} {shared} {flags}")).exits(0).stdout)
    };
    let swept = call("sweep", "");
    assert!(swept.contains("The nearest miss is dcqcn with nic.qps=4."), "{swept}");
    let tuned = call("tune", "--budget 8 --seeds 1 --fresh-seeds 2");
    assert!(tuned.contains("nic.qps=4") && !tuned.contains("nothing beat"), "{tuned}");
    call(
        "advise",
        "--budget 12 --seeds 1 --fresh-seeds 2 --pin scheme,switch,priorities,nic,nccl,routing,placement",
    );
    let advice = std::fs::read_to_string(test_dir.path("advise/advice.json")).unwrap();
    let best = &serde_json::from_str::<Value>(&advice).unwrap()["best"];
    assert!(best["changes"].to_string().contains("nic.qps=4"), "{best}");

    // A job that dies passes only under such a limit.
    test_dir.write("scenario.toml", format!("{DEAD_RANK}requirements.b.undelivered = 1000"));
    let swept = call("sweep", "");
    assert!(
        swept.contains("1 of 2 points meets the requirements: dcqcn with nic.qps=4."),
        "{swept}"
    );
    let advice = call("advise", "--budget 12 --seeds 1 --fresh-seeds 2 --json");
    assert!(advice.contains("nic.qps=4") && !advice.contains("loses more"), "{advice}");
}

#[test]
fn smaller_slices_of_a_ring_with_a_dead_rank_are_not_losing_more() {
    let scenario = DEAD_RANK
        .replace("['dcqcn']", "['one', 'four']")
        .replace("'30,31', bytes = '1MiB'", "'28-31', bytes = '64MiB'")
        + "scheme.one = { base = 'dcqcn' }
        scheme.four = { base = 'dcqcn', set = { nic.qps = 4, nccl.buffsize = '2MiB' } }";
    assert_eq!(verdict_of(&scenario, "")["best"], "four");
}

/// Two outages each cost impatient NICs an iteration. Patient ones lose a read instead.
const READS_OR_ITERATIONS: &str = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4 }
    nic = { rto = '100us', give_up_after = '2ms' }
    scheme.one.base = 'dcqcn'
    scheme.four = { base = 'dcqcn', set.nic.give_up_after = '4ms', set.nccl = { ib_qps_per_connection = 4, ib_split_data_on_qps = true } }
    scheme.patient = { base = 'dcqcn', set.nic = { give_up_after = '10ms', rto = '6ms' } }
    training = [{ ranks = '30,31', bytes = '1MiB', tag = 'b' }, { ranks = '26,27', bytes = '1MiB', tag = 'c' }]
    reads = [{ servers = '0-15', clients = '28', bytes = '4kB' }]
    faults = [
      { kind = 'link_down', a = 27, b = 35, at = '0us', for = '3ms' },
      { kind = 'link_down', a = 31, b = 35, at = '0us', for = '5ms' },
      { kind = 'link_down', a = 28, b = 35, at = '0us', for = '500us' },
      { kind = 'link_down', a = 28, b = 35, at = '5ms', for = '20ms' },
    ]
    requirements.b.bus_bandwidth = 'over 0.01GB/s'";

#[test]
fn a_read_and_an_iteration_each_count_as_one_loss_whichever_variants_are_compared() {
    let order = |schemes: &str| {
        let verdict = verdict_of(READS_OR_ITERATIONS, &format!("--scheme {schemes}"));
        let standings = verdict["standings"].as_array().unwrap().iter();
        Value::from_iter(standings.map(|it| json!([it["scheme"], it["lost_operations"]])))
    };
    let [patient, four, one] = [json!(["patient", 1]), json!(["four", 1]), json!(["one", 2])];
    assert_eq!(order("one,four,patient"), json!([patient, four, one]));
    assert_eq!(order("one,four"), json!([four, one]));
}

#[test]
fn each_flow_that_is_lost_counts_and_so_does_each_iteration_after_a_failed_one() {
    let scenario = "schemes = ['dcqcn']
        topology = { kind = 'star', hosts = 8 }
        nic = { rto = '100us', give_up_after = '2ms' }
        training = [{ ranks = '0-3', bytes = '1MiB', iterations = 3 }]
        faults = [{ kind = 'crash', a = 0, at = '0us' }, { kind = 'crash', a = 7, at = '0us' }]";
    let (_, results) = run_with_flows(scenario, &flows_from(4..6, "7,1000,0,flow"), "");
    assert_eq!(results["verdict"]["standings"][0]["lost_operations"], 3 + 2);
}

#[test]
fn a_sweep_and_the_searches_do_not_pick_a_point_that_gives_up_on_a_read() {
    // The second read is faster if the NICs have given up on the first.
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
        topology = { kind = 'star', hosts = 10 }
        nic = { rto = '100us', give_up_after = '10ms' }
        nccl = { ib_split_data_on_qps = true }
        faults = [
          { kind = 'crash', a = 0, at = '0us' },
          { kind = 'link_down', a = 3, b = 10, at = '0us', for = '5ms' },
        ]
        training = [{ ranks = '0,1', bytes = '1MiB' }]
        reads = [
          { servers = '4-7', clients = '3', bytes = '20MB', tag = 'first' },
          { servers = '8', clients = '3', bytes = '20MB', start = '5010us', tag = 'second' },
        ]
        requirements.second.read_p99 = 'under 2ms'",
    );
    let call = |command: &str, flags: &str| {
        let varied = "--vary nic.qps=1,4 --vary nic.give_up_after=2ms,10ms";
        let call = format!("{command} scenario.toml {varied} --threads 2 --out {command} {flags}");
        unwrapped(&test_dir.call(&call).exits(0).stdout)
    };
    let swept = call("sweep", "");
    assert!(
        swept.contains("the nearest miss is dcqcn with nic.qps=1 and nic.give_up_after=10ms"),
        "{swept}"
    );
    let tuned = call("tune", "--budget 12 --seeds 1 --fresh-seeds 2");
    assert!(!tuned.contains("give_up_after=2ms"), "{tuned}");
    call("advise", "--budget 12 --seeds 1 --fresh-seeds 2");
    let advice = std::fs::read_to_string(test_dir.path("advise/advice.json")).unwrap();
    let best = &serde_json::from_str::<Value>(&advice).unwrap()["best"];
    assert!(!best["changes"].to_string().contains("give_up_after=2ms"), "{best}");
}

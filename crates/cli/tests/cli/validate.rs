//! `validate`, and the exports for HPCC's scripts.

use std::io::Read;
use std::path::{Path, PathBuf};

use crate::harness::{TestDir, names_in};

fn shipped(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../validation").join(name)
}

fn text_of(name: &str) -> String {
    let Ok(packed) = std::fs::File::open(shipped(&format!("{name}.gz"))) else {
        return std::fs::read_to_string(shipped(name)).unwrap();
    };
    let mut text = String::new();
    flate2::read::GzDecoder::new(packed).read_to_string(&mut text).unwrap();
    text
}

/// A test folder whose `cases/one` is a shipped case, unpacked, with the results of one scheme.
fn test_dir_with(case: &str, scheme: &str) -> TestDir {
    let test_dir = TestDir::new();
    std::fs::create_dir_all(test_dir.path("cases/one")).unwrap();
    for name in
        ["topology.txt", "flows.txt", &format!("{scheme}.json"), &format!("{scheme}.fct.csv")]
    {
        test_dir.write(&format!("cases/one/{name}"), text_of(&format!("{case}/{name}")));
    }
    test_dir
}

fn run_case(test_dir: &TestDir, scheme: &str) {
    let inputs = "--topology cases/one/topology.txt --flows cases/one/flows.txt";
    test_dir.call(&format!("run {inputs} --profile hpcc-ns3 --scheme {scheme} --out out")).exits(0);
}

#[test]
fn a_case_or_a_folder_of_them_passes_under_the_profile_and_misses_without_its_clock() {
    let test_dir = test_dir_with("single-flow", "timely");
    test_dir.call("validate cases").exits(0).prints("7 of 7 figures");
    test_dir.call("validate cases/one --threads 1").exits(0).prints("7 of 7 figures");
    test_dir.call("validate cases --set packet.clock_tick=none").exits(1).prints("MISS");
}

#[test]
fn the_page_keeps_what_a_person_wrote_and_replaces_its_own_part() {
    let test_dir = test_dir_with("single-flow", "hpcc");
    test_dir.write("page.md", "# By hand\n\n");
    let rewrite = || {
        test_dir.call("validate cases --page page.md").exits(0);
        std::fs::read_to_string(test_dir.path("page.md")).unwrap()
    };
    let page = rewrite();
    assert!(page.starts_with("# By hand\n") && page.contains("page/one.svg"), "{page}");
    assert_eq!(rewrite(), page);
    assert_eq!(Vec::from_iter(names_in(&test_dir.path("page"))), ["one.svg"]);
}

/// Without a receipt, `validate --page` would leave a copy of each plot that it redraws in a fresh clone.
#[test]
fn the_published_plots_come_with_their_receipts() {
    let folder = shipped("../validation");
    let plots = names_in(&folder.join("hpcc-ns3")).into_iter();
    let plots = Vec::from_iter(plots.map(|name| format!("hpcc-ns3/{name}")));
    assert!(!plots.is_empty());
    let checked = fabric_durable::Outputs::new(&folder, "validate").check(&plots);
    checked.expect("commit validation/.fabric-bench-outputs together with the plots");
}

#[test]
fn a_malformed_case_is_refused_with_its_file_and_line() {
    let times = text_of("single-flow/hpcc.fct.csv");
    for (name, contents, place) in [
        ("hpcc.fct.csv", times.replace("4235", "soon"), "hpcc.fct.csv:3:"),
        ("hpcc.fct.csv", times.replace(",64000,", ",64001,"), "hpcc.fct.csv:5:"),
        ("hpcc.fct.csv", times.split_inclusive('\n').take(6).collect(), "hpcc.fct.csv:6:"),
        ("hpcc.json", "{\n\"results\": {}\n}".to_owned(), "hpcc.json:2:"),
        ("flows.txt", "1\n0 1 3 100 many 2.0\n".to_owned(), "flows.txt:2:"),
    ] {
        let test_dir = test_dir_with("single-flow", "hpcc");
        test_dir.write(&format!("cases/one/{name}"), contents);
        test_dir.call("validate cases").exits(2).complains(place);
    }
}

#[test]
fn having_nothing_to_compare_is_not_a_pass() {
    let test_dir = test_dir_with("single-flow", "hpcc");
    test_dir.call("validate .").exits(2).complains("no case here");
    test_dir.call("validate cases --scheme hpcc,dctcp").exits(2).complains("`dctcp`");
    std::fs::remove_file(test_dir.path("cases/one/hpcc.fct.csv")).unwrap();
    test_dir.call("validate cases").exits(2).complains("hpcc.fct.csv");
}

#[test]
fn completions_are_exported_as_the_peer_wrote_them() {
    let test_dir = test_dir_with("single-flow", "timely");
    run_case(&test_dir, "timely");
    let times = text_of("single-flow/timely.fct.csv");
    let expected = (10_000..).zip(times.lines().skip(1)).map(|(port, row)| {
        format!("0b000001 0b000101 {port} 100 {}\n", row["0,1,".len()..].replace(',', " "))
    });
    assert_eq!(
        test_dir.run_folder("out", "timely", 1).export("hpcc-fct"),
        String::from_iter(expected)
    );
}

#[test]
fn exported_ideal_times_grow_with_the_latencies_as_the_times_taken_do() {
    let test_dir = test_dir_with("single-flow", "hpcc");
    let took_and_ideal = |out: &str, sets: &str| {
        let inputs = "--topology cases/one/topology.txt --flows cases/one/flows.txt";
        let flags = format!("--profile hpcc-ns3 --scheme hpcc --out {out} {sets}");
        test_dir.call(&format!("run {inputs} {flags}")).exits(0);
        let text = test_dir.run_folder(out, "hpcc", 1).export("hpcc-fct");
        let fields = Vec::from_iter(text.lines().next().unwrap().split(' '));
        [6, 7].map(|column| fields[column].parse::<u64>().unwrap())
    };
    let sets =
        "--set switch.latency=700ns --set nic.send_latency=1us --set nic.receive_latency=50ns";
    let without = took_and_ideal("without", "");
    assert_eq!(took_and_ideal("with", sets), without.map(|nanos| nanos + 2 * 1_750));
}

/// A fat tree has paths of several lengths and rates.
#[test]
fn ideal_times_are_exported_as_the_peer_reckons_them() {
    let test_dir = test_dir_with("fat320-websearch-30", "hpcc");
    let flows = text_of("fat320-websearch-30/flows.txt");
    test_dir.write("cases/one/flows.txt", format!("20\n{}", flows.split_once('\n').unwrap().1));
    run_case(&test_dir, "hpcc");
    let sorted_ideals = |text: String, header_lines| {
        let lines = text.lines().skip(header_lines).take(20);
        let mut ideals =
            Vec::from_iter(lines.map(|line| line.rsplit([' ', ',']).next().unwrap().to_owned()));
        ideals.sort();
        ideals
    };
    let ours = test_dir.run_folder("out", "hpcc", 1).export("hpcc-fct");
    assert_eq!(
        sorted_ideals(ours, 0),
        sorted_ideals(text_of("fat320-websearch-30/hpcc.fct.csv"), 1)
    );
}

#[test]
fn pauses_are_exported_in_order_as_frames_that_reach_hosts() {
    let test_dir = test_dir_with("incast-255-500k", "timely");
    run_case(&test_dir, "timely");
    let run = test_dir.run_folder("out", "timely", 1);
    let (mut paused_ns, mut latest) = (0, 0);
    for line in run.export("hpcc-pfc").lines() {
        let fields = Vec::from_iter(line.split(' ').map(|field| field.parse::<i64>().unwrap()));
        let [at, 1..=255, 0, 1, is_pause @ 0..=1] = fields[..] else { panic!("{line}") };
        assert!(at >= std::mem::replace(&mut latest, at));
        paused_ns += if is_pause == 1 { -at } else { at };
    }
    assert!(paused_ns > 0);
    assert_eq!(run.summary()["pause"]["total_ns"], paused_ns);
}

#[test]
fn hardware_needs_no_files_and_fails_when_a_setting_makes_a_gate_miss() {
    let test_dir = TestDir::new();
    let passed = test_dir.call("validate hardware --case 1,9 --threads 2");
    passed.exits(0).prints("98.01").prints("Case 9 (gate)");
    let missed = test_dir.call("validate hardware --case 1 --json --set packet.gap=0B --threads 2");
    let json: serde_json::Value = serde_json::from_str(&missed.exits(1).stdout).unwrap();
    assert_eq!(json["gates_pass"], false);
    assert_eq!(json["cases"][0]["figures"][0]["hardware"]["measured"], 98.01);
    assert_eq!(json["cases"][0]["figures"][0]["passes"], false);
    test_dir.call("validate hardware --case 99").exits(2).complains("no case 99");
    test_dir.call("validate hardware --set nic.rtto=1ms").exits(2).complains("rtto");
    test_dir.call("validate").exits(2);
}

#[test]
fn a_pause_that_never_ended_is_exported_without_a_resume() {
    for (length, unended) in [("", 9), (", for = '100us'", 0)] {
        let test_dir = TestDir::with_scenario(&format!(
            "topology = {{ kind = 'star', hosts = 9 }}\nwatchdog.action = 'off'\nswitch.buffer = '4MB'\n\
             reads = [{{ servers = '0-7', clients = '8', bytes = '4MiB' }}]\n\
             faults = [{{ kind = 'pause_storm', a = 8, at = '20us'{length} }}]"
        ));
        test_dir.call("run scenario.toml --scheme dcqcn --out o");
        let run = test_dir.run_folder("o", "dcqcn", 1);
        let exported = run.export("hpcc-pfc");
        let [pauses, resumes] = [" 1\n", " 0\n"].map(|end| exported.matches(end).count() as u64);
        assert_eq!(resumes, run.column("port_priorities", "resumes").iter().sum::<u64>());
        assert_eq!(pauses, resumes + unended);
    }
}

#[test]
fn the_messages_of_one_htsim_connection_share_a_qp_under_its_profile() {
    let test_dir = TestDir::with_scenario("topology = { kind = 'star', hosts = 3 }");
    let lines = "0->2 id 1 msg 1 start 0 size 90000\n0->2 id 1 msg 2 start 0 size 90000\n\
        0->2 id 1 msg 3 start 900 size 90000\n1->2 id 2 start 0 size 90000\n1->2 id 3 start 0 size 90000\n";
    test_dir.write("m.cm", format!("Nodes 3\nConnections 5\n{lines}"));
    for engine in ["packet", "fluid"] {
        let flags =
            format!("--scheme nscc --set profile=uet-htsim --engine {engine} --out {engine}");
        test_dir.call(&format!("run scenario.toml --flows m.cm {flags}")).exits(0);
        let rows = test_dir.run_folder(engine, "nscc", 1).rows("messages");
        let connections = ["0", "1"].map(|src| {
            let own = rows.iter().filter(|row| row["src"] == src);
            std::collections::BTreeSet::from_iter(own.map(|row| &row["connection"])).len()
        });
        assert_eq!(connections, [1, 2], "{engine}");
    }
}

#[test]
fn a_sprayed_message_is_not_exported_as_faster_than_its_ideal() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']
        topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 1, spines = 4, rate = '400Gbps', leaf_spine.rate = '100Gbps' }
        nic = { recovery = 'selective-repeat', path_selection = 'oblivious' }
        reads = [{ servers = '1', clients = '0', bytes = '4MB' }]",
    );
    test_dir.call("run scenario.toml --threads 1 --out o").exits(0);
    let text = test_dir.run_folder("o", "pfc-only", 1).export("hpcc-fct");
    let fields = Vec::from_iter(text.lines().last().unwrap().split(' '));
    let [took, ideal] = [6, 7].map(|column| fields[column].parse::<u64>().unwrap());
    assert!((ideal..2 * ideal).contains(&took), "{text}");
}

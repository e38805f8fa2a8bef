//! Single switches that differ from the others, and the names of ports.

use std::collections::BTreeSet;
use std::path::Path;

use crate::harness::{TestDir, number};
use crate::placement::same_everywhere;
use crate::todays_jobs::figure;

/// An incast at each of two leaves.
const TWO_INCASTS: &str = "schemes = ['dctcp']
    topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 2, spines = 2 }
    switch.ecn = { kmin = '50kB', kmax = '50kB' }
    reads = [{ servers = '1-3', clients = '0', bytes = '20MB' }, { servers = '5-7', clients = '4', bytes = '20MB' }]\n";

fn words(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ")
}

#[test]
fn a_leaf_without_ecn_marks_nothing_in_any_engine_while_the_others_do() {
    let test_dir =
        TestDir::with_scenario(&format!("{TWO_INCASTS}[switch.named.leaf-1]\necn.enabled = false"));
    let run = same_everywhere(&test_dir, "dctcp", &["--processes 2"]);
    let marking = run.rows("ports").into_iter().filter(|row| number(row, "marked_packets") > 0);
    let switches = marking.map(|row| number(&row, "node")).filter(|&node| node >= 8);
    assert_eq!(BTreeSet::from_iter(switches), [8].into());
    test_dir.call(&format!("run {}/scenario.toml --out again", run.dir)).exits(0);
    assert_eq!(test_dir.run_folder("again", "dctcp", 1).digest(), run.digest());
    test_dir.call("describe scenario.toml").exits(0).prints("ECN is off on leaf-1");
    for engine in ["packet", "fluid", "sampled"] {
        let [off, on] = [false, true].map(|marks| {
            let flags = format!("--engine {engine} --set switch.named.leaf-1.ecn.enabled={marks}");
            figure(&test_dir, "peak_buffer", &flags)
        });
        assert!(off > 3.0 * on, "{engine}: {off}, {on}");
    }
}

#[test]
fn a_named_switch_wins_over_its_tier_and_takes_the_rest_from_that() {
    let test_dir = TestDir::with_scenario(&format!(
        "{TWO_INCASTS}switch.leaf = {{ buffer = '20MB', ecn.enabled = false }}
         switch.named = {{ leaf-0.ecn.enabled = true, spine-1.preset = 'tomahawk-4' }}
         prices.switch = {{ leaf = 1, spine = 10, tomahawk-4 = 100 }}"
    ));
    test_dir.call("run scenario.toml --out o").exits(0);
    let run = test_dir.run_folder("o", "dctcp", 1);
    let buffers = &run.column("nodes", "buffer_bytes")[8..];
    assert!(buffers[..3] == [20_000_000, 20_000_000, 32_000_000] && buffers[3] > 100_000_000);
    let marking = run.rows("ports").into_iter().filter(|row| number(row, "marked_packets") > 0);
    assert_eq!(marking.map(|row| number(&row, "node")).max(), Some(8));
    let request = fabric_scenario::Request {
        scenario: Some(test_dir.path("scenario.toml")),
        ..Default::default()
    };
    let scenario = fabric_scenario::Scenario::load(&request).unwrap();
    assert_eq!(scenario.bill("dctcp", &scenario).unwrap().totals.price, Some(112.0));
}

#[test]
fn a_named_table_that_cannot_work_is_refused_at_its_own_key() {
    let test_dir = TestDir::with_scenario(TWO_INCASTS);
    for (sets, words) in [
        ("leaf-2.alpha=1", "there is no leaf-2"),
        ("host-0.alpha=1", "host-0 is not a switch"),
        ("leaf-1.alpha=0", "switch.named.leaf-1.alpha"),
        ("leaf-1.ecn.kmin=1GB", "switch.named.leaf-1.ecn.kmax"),
        ("leaf-1.ecn.by_rate.fast.kmin=1kB", "`fast` is not a rate"),
        ("leaf-1.buffer=10kB", "switch.named.leaf-1.buffer"),
        ("leaf-1.latency=1us", "latency"),
        ("leaf-1.alpha=1 --set switch.named.leaf-0-1.alpha=2", "are for leaf-1"),
    ] {
        test_dir
            .call(&format!("describe scenario.toml --set switch.named.{sets}"))
            .exits(2)
            .complains(words);
    }
    let sprayed = "run scenario.toml --engine fluid --set routing.balance=spray --set nic.recovery=selective-repeat";
    test_dir
        .call(&format!("{sprayed} --set switch.named.spine-1.alpha=1"))
        .exits(2)
        .complains("switch.named.spine-1");
    test_dir.call(&format!("{sprayed} --set switch.named.leaf-1.alpha=1")).exits(0);
}

/// Imports the shipped rack as `rack.toml`. Its switch `tor-b` has ECN off, and all hosts send to one of its own.
fn rack_with_a_leaf_without_ecn() -> TestDir {
    let test_dir = TestDir::new();
    let shipped = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/rack");
    std::fs::create_dir(test_dir.path("rack")).unwrap();
    for file in std::fs::read_dir(shipped).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), test_dir.path("rack").join(file.file_name())).unwrap();
    }
    test_dir.write(
        "rack/tor-b.json",
        r#"{"WRED_PROFILE": {"roce": {"ecn": "ecn_none", "wred_green_enable": "false"}}}"#,
    );
    let imported = test_dir.call("config import rack --out rack.toml").exits(0);
    assert!(words(&imported.stdout).contains("no marking (tor-b)"), "{}", imported.stdout);
    test_dir.write(
        "flows.csv",
        "src,dst,bytes,start_ns\ngpu01,gpu04,50000000,0\ngpu03,gpu04,50000000,0\n",
    );
    test_dir
}

const RUN_RACK: &str = "run rack.toml --flows flows.csv --scheme dcqcn";

#[test]
fn an_imported_leaf_without_ecn_is_found_by_its_real_names_and_compare_shows_the_fix() {
    let test_dir = rack_with_a_leaf_without_ecn();
    test_dir.call(&format!("{RUN_RACK} --out before")).exits(0);
    let explained = words(&test_dir.call("explain before/dcqcn/seed-1").exits(0).stdout);
    assert!(explained.contains("began at tor-b Ethernet4 (to gpu04)"), "{explained}");
    assert!(explained.contains("ECN is off on tor-b"), "{explained}");
    let page = std::fs::read_to_string(test_dir.path("before/report.html")).unwrap();
    assert!(page.contains("tor-b Ethernet4") && !page.contains("tor-b port "));
    let counters = test_dir.run_folder("before", "dcqcn", 1).export("counters");
    assert!(counters.contains("\ntor-b,Ethernet4,3,show queue wredcounters,UC3 EcnMarked/pkts,0,"));
    assert!(counters.contains("\ngpu04,eth2,3,ethtool -S,"));
    test_dir
        .call("export before/dcqcn/seed-1 pcap --port tor-b:Ethernet4 --until 20us --out p.pcap")
        .exits(0);

    test_dir
        .call(&format!("{RUN_RACK} --set switch.named.tor-b.ecn.enabled=true --out after"))
        .exits(0);
    let [before, after] = ["before", "after"].map(|out| {
        test_dir.run_folder(out, "dcqcn", 1).summary()["pause"]["total_ns"].as_u64().unwrap()
    });
    assert!(after < before / 2, "{before}, {after}");
    test_dir.call("compare before after").exits(0).prints("switch.named.tor-b.ecn.enabled");
}

#[test]
fn the_verdict_blames_the_switch_that_differs() {
    let test_dir = TestDir::with_scenario(&format!(
        "{TWO_INCASTS}requirements.peak_buffer = 'under 1MB'\nswitch.named.leaf-1.ecn.enabled = false"
    ));
    test_dir.call("run scenario.toml --seeds 1 --out o").exits(0);
    let explained = words(&test_dir.call("explain o --causes").exits(0).stdout);
    assert!(
        explained.contains("odd switch") && explained.contains("special settings of leaf-1"),
        "{explained}"
    );
}

#[test]
fn compare_lists_only_the_keys_that_a_new_named_table_sets() {
    let test_dir = TestDir::with_scenario(&TWO_INCASTS.replace("20MB", "100kB"));
    test_dir.call("run scenario.toml --out a").exits(0);
    test_dir.call("run scenario.toml --set switch.named.leaf-1.ecn.enabled=false --out b").exits(0);
    let listed =
        test_dir.call("compare a b").exits(0).prints("switch.named.leaf-1.ecn.enabled").stdout;
    assert_eq!(listed.matches("switch.").count(), 1, "{listed}");
}

#[test]
fn a_fault_strikes_the_link_at_a_named_port() {
    let test_dir = rack_with_a_leaf_without_ecn();
    test_dir
        .write("faults.csv", "at_ns,kind,a,a_port,for_ns\n1000,link_down,tor-a,Ethernet8,5000\n");
    test_dir.call(&format!("{RUN_RACK} --faults faults.csv --out o")).exits(0);
    let run = test_dir.run_folder("o", "dcqcn", 1);
    let (fault, ports) = (&run.rows("faults")[0], run.rows("ports"));
    let port =
        ports.iter().find(|it| it["node"] == fault["a"] && it["port"] == fault["port"]).unwrap();
    assert_eq!([&port["name"], &port["peer"]], ["Ethernet8", &fault["b"]]);
    let unknown = "describe rack.toml --set faults=[{kind='link_down',a='tor-a',a_port='Ethernet80',at='0s'}]";
    test_dir.call(unknown).exits(2).complains("tor-a has no port `Ethernet80`");
    let twice = "describe rack.toml --set topology.cables.1.b_port=Ethernet0";
    test_dir.call(twice).exits(2).complains("two cables");
    test_dir
        .call("describe rack.toml --set topology.cables.1.b_port=<b>")
        .exits(2)
        .complains("cannot name a port");
}

#[test]
fn the_export_writes_each_switchs_own_settings_to_its_own_ports() {
    let test_dir = rack_with_a_leaf_without_ecn();
    let text = std::fs::read_to_string(test_dir.path("rack.toml")).unwrap();
    test_dir.write("rack.toml", text.replace("Ethernet8\"", "Ethernet80\""));
    test_dir
        .call("config export rack.toml --scheme dcqcn --set switch.spine.alpha=0.6 --out files")
        .exits(0);
    let read =
        |name: &str| std::fs::read_to_string(test_dir.path(&format!("files/{name}"))).unwrap();
    let [a, b, spine] =
        ["tor-a", "tor-b", "spine1"].map(|it| read(&format!("sonic/{it}/config_db.json")));
    assert!(a.contains("ecn_green") && !a.contains("ecn_none") && a.contains("\"Ethernet80|3\""));
    assert!(b.contains("ecn_none") && !b.contains("ecn_green"));
    assert!(spine.contains("\"dynamic_th\": \"-1\"") && !a.contains("\"dynamic_th\": \"-1\""));
    assert!(
        read("nvue/tor-b.sh").contains("ecn disable")
            && read("nvue/spine1.sh").contains("alpha_1_2")
    );
    assert!(read("notes.md").contains("switch.spine.alpha"));
}

#[test]
fn a_watchdog_that_forwards_is_imported_and_exported() {
    let test_dir = rack_with_a_leaf_without_ecn();
    let read = |name: &str| std::fs::read_to_string(test_dir.path(name)).unwrap();
    test_dir
        .write("rack/config_db.json", read("rack/config_db.json").replace("drop\"", "forward\""));
    test_dir.call("config import rack --out forwards.toml").exits(0);
    assert!(read("forwards.toml").contains("action = \"forward\""));
    test_dir.call("config export forwards.toml --out files").exits(0);
    assert!(read("files/sonic/tor-a/config_db.json").contains("\"action\": \"forward\""));
}

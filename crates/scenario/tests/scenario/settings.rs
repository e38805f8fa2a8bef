//! Layers, labels, `--set`, and mistakes in the scenario file.

use fabric_model::schemes::AnyScheme;
use fabric_model::units::Bytes;
use fabric_scenario::{Request, Scenario};

use crate::{Folder, SMALL, assert_refused, first_run, load, request, shipped};

const TWO_DCQCNS: &str = r#"
[switch]
buffer = "10MB"
reserve = "1kB"
[scheme.dcqcn]
gain = 0.5
fast_recovery_steps = 2
set.switch = { buffer = "11MB", reserve = "2kB" }
[scheme.eager]
base = "dcqcn"
gain = 0.25
set.switch.buffer = "12MB"
"#;

#[test]
fn a_bare_scenario_compares_dcqcn_with_hpcc_on_seed_one() {
    let scenario = load(SMALL, &[]).unwrap();
    assert_eq!((scenario.name(), scenario.seed()), ("s", 1));
    assert_eq!(scenario.labels(), ["dcqcn", "hpcc"]);
}

#[test]
fn a_label_starts_from_its_base_and_changes_only_its_own_column() {
    let toml = format!("schemes = ['hpcc', 'dcqcn', 'eager']\n{SMALL}{TWO_DCQCNS}");
    let scenario = load(&toml, &[]).unwrap();
    let fabric = |label| scenario.build(label, 1).unwrap().fabric;
    let memory = ["hpcc", "dcqcn", "eager"].map(|label| {
        let switch = fabric(label).settings.switch;
        format!("{} {}", switch.buffer, switch.reserve)
    });
    assert_eq!(memory, ["10MB 1kB", "11MB 2kB", "12MB 2kB"]);

    let AnyScheme::Dcqcn(eager) = fabric("eager").scheme else { panic!("not its base") };
    assert_eq!((eager.gain, eager.fast_recovery_steps), (0.25, 2));
}

#[test]
fn the_last_flag_overrides_even_a_columns_own_settings() {
    let sets = ["schemes=['eager']", "switch.buffer=1MB", "switch.buffer=20MB"];
    let run = first_run(load(&format!("{SMALL}{TWO_DCQCNS}"), &sets));
    assert_eq!(run.fabric.settings.switch.buffer, Bytes(20_000_000));
}

#[test]
fn none_unsets_only_an_optional_key() {
    let run = first_run(shipped("incast", &["switch.queue_limit=none"]));
    assert_eq!(run.fabric.settings.switch.queue_limit, None);
    assert_refused(load(SMALL, &["switch.buffer=none"]), "--set switch.buffer=none", "not a size");
    assert_refused(load(SMALL, &["switch.limit=none"]), "--set switch.limit=none", "unknown key");
}

#[test]
fn an_index_is_optional_only_in_a_list_of_one() {
    let reads = |toml: &str, set| {
        let loads = first_run(load(toml, &[set])).fabric.loads;
        loads.iter().map(|load| load.operations().unwrap().0).collect::<Vec<_>>()
    };
    let two = format!("{SMALL}[[reads]]\nservers = 2\nclients = 1\nbytes = '1kB'");
    assert_eq!(reads(SMALL, "reads.count=4"), [4]);
    assert_eq!(reads(&two, "reads.1.count=4"), [1, 4]);
    for set in ["reads.count=4", "reads.2.count=4"] {
        assert_refused(load(&two, &[set]), &format!("--set {set}"), "list of 2");
    }
}

#[test]
fn a_mistake_in_the_file_gets_its_line_and_a_remedy() {
    for (addition, line, words) in [
        ("[swich]", 8, "did you mean `switch`?"),
        ("[switch]\nbufer = '1MB'", 9, "did you mean `buffer`?"),
        ("[switch]\nbuffer = '1Gbps'", 9, "such as \"2MB\""),
        ("[switch]\nbuffer = 64", 9, "such as \"2MB\""),
        ("[switch]\nbuffer = 64MB", 9, "need quotes"),
        ("[switch]\nalpha = nan", 9, "finite"),
        ("[switch]\nalpha = 0.0", 9, "above 0"),
        ("[switch]\nbuffer = '1MB'\nheadroom = '2MB'", 10, "raise `switch.buffer`"),
        ("[[switch]]", 8, "must be a table"),
        ("[priorities]\nlossless = [\n3,\n8]", 11, "use 0 to 7"),
        ("[priorities]\nweights = [1, 1, 1, 1, 1, 1, 1, 1, 1]", 9, "too long"),
        ("priority = 9", 8, "use 0 to 7"),
        ("count = -1", 8, "whole number"),
        ("placement = 'packd'", 8, "did you mean `packed`?"),
        ("start = '999999999s'", 8, "too large"),
        ("[training]\nranks = 2", 8, "[[name]]"),
        ("[[training]]\nranks = 2", 8, "`bytes` is missing"),
        ("[scheme.dcqcn]\ngian = 0.1", 9, "did you mean `gain`?"),
        ("[scheme.dcqcn]\ngain = 2.0", 9, "at most 1"),
        ("[scheme.dcqnc]", 8, "did you mean `dcqcn`?"),
        ("[scheme.mine]\nbase = 'tcp'", 9, "pfc-only"),
        ("[scheme.hpcc]\nbase = 'dcqcn'", 9, "another label"),
        ("[scheme.'../up']\nbase = 'hpcc'", 8, "folder"),
        ("[scheme.hpcc.set]\nseed = 2", 9, "a variant cannot change `seed`"),
        ("[scheme.hpcc.set]\nswitch.cell = '0B'", 9, "1B to 4KiB"),
        ("[[flows]]\nfile = 'absent.csv'", 9, "cannot read"),
    ] {
        assert_refused(load(&format!("{SMALL}{addition}"), &[]), &format!("s.toml:{line}"), words);
    }
}

#[test]
fn a_flag_that_breaks_a_good_file_takes_the_blame() {
    let result = shipped("incast", &["switch.buffer=1MB"]);
    assert_refused(result, "--set switch.buffer=1MB", "headroom");
    assert_refused(load(SMALL, &["switch.buffer"]), "--set switch.buffer", "KEY=VALUE");
}

#[test]
fn chosen_schemes_must_be_known_and_different() {
    let folder = Folder::new();
    let choose = |labels: &str| {
        let schemes = labels.split(',').map(String::from).collect();
        Scenario::load(&Request { schemes, ..request(folder.write("s.toml", SMALL), &[]) })
    };
    assert_eq!(choose("pfc-only,hpcc").unwrap().labels(), ["pfc-only", "hpcc"]);
    assert_refused(choose("hpcc,cubic"), "--scheme hpcc,cubic", "pfc-only");
    assert_refused(choose("hpcc,hpcc"), "--scheme hpcc,hpcc", "twice");
}

#[test]
fn a_diagnostic_quotes_the_line_and_gives_the_remedy() {
    let error = load(&format!("{SMALL}cuont = 3"), &[]).unwrap_err();
    let mut text = String::new();
    miette::NarratableReportHandler::new().render_report(&mut text, &error).unwrap();
    for part in ["s.toml:8: unknown key", "line 8: cuont = 3", "did you mean `count`?"] {
        assert!(text.contains(part), "{text}");
    }
}

#[test]
fn the_schema_describes_loads_and_settings_and_requires_only_a_topology() {
    let schema = fabric_scenario::schema().to_value();
    assert_eq!(schema["required"], serde_json::json!(["topology"]));
    for key in ["reads", "flows", "switch", "scheme"] {
        assert!(schema["properties"][key]["description"].is_string(), "{key}");
    }
}

#[test]
fn paths_that_cannot_work_with_the_recovery_or_the_scheme_are_refused() {
    let (spray, selective) = ("routing.balance=spray", "nic.recovery=selective-repeat");
    let place = format!("--set {spray}");
    assert_refused(load(SMALL, &[spray]), &place, "selective-repeat");
    assert_refused(load(SMALL, &[spray, selective]), &place, "leave `hpcc` out");
    load(SMALL, &[spray, selective, "scheme.hpcc.set.routing.balance=ecmp"]).unwrap();

    let gap = "routing.flowlet_gap=300ns";
    let flowlets = load(SMALL, &["routing.balance=flowlet", gap]);
    assert_refused(flowlets, &format!("--set {gap}"), "a flowlet of its own");
}

#[test]
fn adaptive_routing_refuses_what_cannot_work() {
    let (packets, selective) = ("routing.balance=adaptive-packet", "nic.recovery=selective-repeat");
    let place = format!("--set {packets}");
    assert_refused(load(SMALL, &[packets]), &place, "selective-repeat");
    assert_refused(load(SMALL, &[packets, selective]), &place, "leave `hpcc` out");

    let (flowlets, gap) = ("routing.balance=adaptive-flowlet", "routing.flowlet_gap=300ns");
    load(SMALL, &[flowlets]).unwrap();
    assert_refused(load(SMALL, &[flowlets, gap]), &format!("--set {gap}"), "a flowlet of its own");
    for absurd in ["sampling_period=0", "bands=1", "bands=255", "full_queue=0", "load_weight=1.5"] {
        let absurd = format!("routing.adaptive.{absurd}");
        assert_refused(load(SMALL, &[flowlets, &absurd]), &format!("--set {absurd}"), "range");
    }
}

#[test]
fn a_key_from_another_table_or_another_tool_is_answered_with_ours() {
    for (set, advice) in [
        ("buffer=8MB", "did you mean `switch.buffer`?"),
        ("ecn.min=8kB", "did you mean `switch.ecn`?"),
        ("packet.mtu=1024", "`packet.payload`"),
        ("topology.kind=fat-tree", "that is a `clos`"),
        ("switch.Buffer=8MB", "did you mean `buffer`?"),
    ] {
        assert_refused(load(SMALL, &[set]), set, advice);
    }
}

#[test]
fn a_latency_that_must_be_in_the_wrong_unit_is_refused() {
    for key in ["switch.latency", "nic.send_latency", "nic.receive_latency"] {
        let set = format!("{key}=800ms");
        assert_refused(load(SMALL, &[&set]), &format!("--set {set}"), "at most 1ms");
    }
}

#[test]
fn included_files_lie_under_the_scenario_in_their_order_and_cannot_include_others() {
    let folder = crate::Folder::new();
    folder.write(
        "a.toml",
        "nic.send_latency = '1us'\nnic.receive_latency = '1us'\nswitch.latency = '1us'\n",
    );
    folder.write("b.toml", "nic.receive_latency = '2us'\nswitch.latency = '2us'\n");
    folder.write("loop.toml", "include = ['loop.toml']\n");
    folder.write("wrong.toml", "\nnic.latncy = '1us'\n");
    let with = |files: &str| {
        folder.load(&format!("include = [{files}]\nswitch.latency = '3us'\n{SMALL}"), &[])
    };
    let settings = crate::first_run(with("'a.toml', 'b.toml'")).fabric.settings;
    let latencies =
        [settings.nic.send_latency, settings.nic.receive_latency, settings.switch.latency];
    assert_eq!(latencies.map(|it| it.as_nanos()), [1000, 2000, 3000]);
    assert_refused(with("'loop.toml'"), "loop.toml:1", "only the scenario file");
    assert_refused(with("'wrong.toml'"), "wrong.toml:2", "unknown key");
    assert_refused(with("'absent.toml'"), "s.toml:1", "absent.toml");
}

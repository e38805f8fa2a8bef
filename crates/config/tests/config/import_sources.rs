//! Each value of an import comes from the files of its own device.

use fabric_config::export::Format;
use fabric_config::import::NoteKind;
use fabric_model::units::{Bytes, Rate};
use itertools::Itertools;
use serde_json::{Value, json};

use crate::import::{Imported, try_import};
use crate::round_trip::{export_of, file};

const TOMAHAWK: &str = "Arista-7260CX3-C64";
const SPECTRUM: &str = "Mellanox-SN4600C-C64";

/// Returns the whole configuration of a switch whose ports, from `Ethernet0` to `Ethernet36`, are `etp1` to `etp10`.
pub fn switch(hostname: &str, model: &str) -> Value {
    let mut db = json!({
        "DEVICE_METADATA": {"localhost": {"hostname": hostname, "hwsku": model}},
        "WRED_PROFILE": {"roce": {"ecn": "ecn_all", "wred_green_enable": "true",
                                  "green_min_threshold": "400000", "green_max_threshold": "1600000"}},
        "DSCP_TO_TC_MAP": {"roce": {"26": "3"}},
    });
    for cage in 1..=10 {
        let port = format!("Ethernet{}", 4 * (cage - 1));
        db["PORT"][&port] = json!({"lanes": "0", "alias": format!("etp{cage}"), "speed": "100000"});
        db["CABLE_LENGTH"]["AZURE"][&port] = json!("5m");
        db["QUEUE"][format!("{port}|3")] = json!({"wred_profile": "roce"});
        db["PORT_QOS_MAP"][&port] = json!({"pfc_enable": "3", "dscp_to_tc_map": "roce"});
    }
    db
}

fn without_ecn(mut db: Value) -> Value {
    db.as_object_mut().unwrap().remove("QUEUE");
    db
}

/// Returns a graph in which each of the `leaves` has two hosts and a cable to `spine`.
fn graph(leaves: &[&str]) -> String {
    let cables = |(at, leaf)| {
        format!(
            r#""{leaf}":etp5 -- gpu{at}a:etp1; "{leaf}":etp6 -- gpu{at}b:eth2; "{leaf}":etp9 -- spine:etp{}
               gpu{at}a [function=host]"#,
            at + 1
        )
    };
    format!("graph {{ {} }}", leaves.iter().enumerate().map(cables).join("\n"))
}

fn with<T>(graph: &str, files: &[(&str, String)], import: impl Fn(&[(&str, &str)]) -> T) -> T {
    let files = files.iter().map(|(path, text)| (*path, text.as_str()));
    import(&Vec::from_iter([("topology.dot", graph)].into_iter().chain(files)))
}

fn marks(imported: &Imported, switch: &str) -> bool {
    imported
        .fabric
        .ecn_at(imported.node(switch), Rate::REFERENCE)
        .is_some_and(|it| it.kmin == Bytes(400_000))
}

const LEAVES: [&str; 3] =
    ["leaf1.pod1.example.net", "leaf1.pod2.example.net", "leaf2.pod1.example.net"];

#[test]
fn a_file_goes_to_the_switch_that_its_whole_hostname_or_its_folder_names() {
    for (path, hostname) in [
        ("odd.json", "leaf1.pod2"),
        ("odd.json", "LEAF1.pod2.example.net"),
        ("leaf1.pod2/config_db.json", "leaf1"),
        ("leaf1.pod2/config_db.json", "sonic"),
        ("leaf1.pod2.example.net.json", "leaf1"),
    ] {
        let files = [
            (path, without_ecn(switch(hostname, TOMAHAWK)).to_string()),
            ("x.json", switch("leaf2", TOMAHAWK).to_string()),
            ("y.json", switch("spine.example.net", TOMAHAWK).to_string()),
        ];
        let imported = with(&graph(&LEAVES), &files, Imported::of);
        assert_eq!(LEAVES.map(|it| marks(&imported, it)), [true, false, true], "{path} {hostname}");
    }
}

#[test]
fn a_name_that_fits_two_devices_is_refused_with_both() {
    let of = |hostname| switch(hostname, TOMAHAWK).to_string();
    let both = "leaf1.pod1.example.net and leaf1.pod2.example.net";
    for (leaves, files, words) in [
        (&LEAVES[..], vec![("x.json", of("leaf1"))], both),
        (&LEAVES[..], vec![("leaf1/config_db.json", of(""))], both),
        (&["leaf1", "leaf2"], vec![("leaf1/leaf2.json", of(""))], "leaf1 and leaf2"),
        (
            &["leaf1"],
            vec![("x.json", of("leaf1.a")), ("y.json", of("leaf1.b"))],
            "`leaf1.a` and `leaf1.b`",
        ),
        (&["leaf1"], vec![("x.json", of("tor1")), ("y.json", of("tor2"))], "tor1 and tor2"),
    ] {
        let error = with(&graph(leaves), &files, try_import).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn a_neighbour_without_its_domain_is_the_device_of_the_graph() {
    let mut spine = switch("spine", TOMAHAWK);
    spine["DEVICE_NEIGHBOR"]["Ethernet4"] = json!({"name": "leaf1.pod2", "port": "etp9"});
    let files = [
        ("x.json", spine.to_string()),
        ("y.json", without_ecn(switch("leaf1.pod2", TOMAHAWK)).to_string()),
    ];
    let imported = with(&graph(&LEAVES), &files, Imported::of);
    assert!(!marks(&imported, LEAVES[1]));
    assert!(
        imported.import.notes.iter().all(|it| !it.text.contains("disagree")),
        "{}",
        imported.import.toml
    );
}

#[test]
fn a_table_of_headroom_is_lent_only_to_a_switch_of_the_same_model() {
    let table = |xoff| format!("100000 5m 1248 1248 {xoff} 0\n");
    let switches = [
        ("leaf1/config_db.json", switch("leaf1", TOMAHAWK).to_string()),
        ("leaf2/config_db.json", switch("leaf2", SPECTRUM).to_string()),
        ("spine/config_db.json", switch("spine", SPECTRUM).to_string()),
        ("spine/pg_profile_lookup.ini", table(150_000)),
    ];
    let import = |more: &[_]| {
        with(&graph(&["leaf1", "leaf2"]), &[&switches[..], more].concat(), Imported::of)
    };
    let headroom = |imported: &Imported, leaf| imported.fabric.headrooms(imported.node(leaf))[0].0;
    let imported = import(&[]);
    assert_eq!(headroom(&imported, "leaf2"), 150_000);
    assert_ne!(headroom(&imported, "leaf1"), 150_000);
    imported.notes(NoteKind::Assumed, "spine/pg_profile_lookup.ini for leaf2.").notes(
        NoteKind::Assumed,
        "No lossless profile fits the speed and cable of 3 ports (leaf1:",
    );
    for path in ["leaf1.ini", "Arista-7260CX3-C64/pg_profile_lookup.ini"] {
        let imported = import(&[(path, table(110_000))]);
        assert_eq!(
            ["leaf1", "leaf2"].map(|it| headroom(&imported, it)),
            [110_000, 150_000],
            "{path}"
        );
    }
    import(&[("all.ini", table(110_000))])
        .notes(NoteKind::Check, "all.ini is used for several models");
}

#[test]
fn a_switch_whose_model_has_no_preset_gets_no_other_switchs_chip() {
    let plain = "Mellanox-SN2700";
    for models in [[plain, plain, TOMAHAWK], [TOMAHAWK, plain, TOMAHAWK]] {
        let names = ["leaf1", "leaf2", "spine"];
        let files = [0, 1, 2].map(|at| (names[at], switch(names[at], models[at]).to_string()));
        let imported = with(&graph(&names[..2]), &files, Imported::of);
        let presets =
            names.map(|it| imported.fabric.switch_settings(imported.node(it)).preset.as_deref());
        assert_eq!(presets, models.map(|it| (it == TOMAHAWK).then_some("tomahawk-2")));
        imported
            .notes(NoteKind::Check, "a chip without a preset")
            .notes(NoteKind::Assumed, "chip is not known on");
    }
    with(&graph(&["leaf1"]), &[("x", switch("spine", TOMAHAWK).to_string())], Imported::of)
        .notes(NoteKind::Assumed, "so it is a tomahawk-2, as on most others: leaf1.");
}

#[test]
fn one_file_for_all_switches_turns_their_aliases_into_names() {
    // The second form makes the alias of Ethernet20 the name of another port.
    for alias in [|cage| format!("etp{cage}"), |cage| format!("Ethernet{}", cage + 2)] {
        let (mut db, mut graph) = (switch("", SPECTRUM), graph(&["leaf1", "leaf2"]));
        for cage in 1..=10 {
            db["PORT"][format!("Ethernet{}", 4 * (cage - 1))]["alias"] = json!(alias(cage));
            graph = graph.replace(&format!("\":etp{cage} "), &format!("\":{} ", alias(cage)));
        }
        let imported = with(&graph, &[("config_db.json", db.to_string())], Imported::of);
        let files = export_of(&imported.import.toml).files(&[Format::Sonic]);
        let patch: Value =
            serde_json::from_str(&file(&files, "sonic/leaf1/config_db.json")).unwrap();
        assert_eq!(
            patch["PORT_QOS_MAP"].as_object().unwrap().keys().join(" "),
            "Ethernet16 Ethernet20 Ethernet32"
        );
        assert_eq!(patch["DEVICE_NEIGHBOR"]["Ethernet16"]["port"], "etp1");
    }
}

#[test]
fn ports_that_do_not_mark_are_exported_without_ecn() {
    let db = without_ecn(switch("", TOMAHAWK)).to_string();
    let export =
        export_of(&with(&graph(&["leaf1"]), &[("config_db.json", db)], Imported::of).import.toml);
    assert!(
        export.roundings().iter().all(|it| !it.key.contains("ecn")),
        "{:?}",
        export.roundings()
    );
    let files = export.files(&Format::ALL);
    let patch: Value = serde_json::from_str(&file(&files, "sonic/leaf1/config_db.json")).unwrap();
    assert_eq!(
        patch["WRED_PROFILE"],
        json!({"no_ecn": {"ecn": "ecn_none", "wred_green_enable": "false"}})
    );
    let script = file(&files, "nvue/leaf1.sh");
    assert!(script.contains("ecn disable") && !script.contains("max-threshold"), "{script}");
}

#[test]
fn a_server_has_a_gpu_for_each_cable_however_its_ports_are_counted() {
    let import = |port: &dyn Fn(usize, usize) -> String, cables: usize| {
        let cable = |(host, rail)| {
            format!("dgx{host}:{} -- leaf:swp{}", port(host, rail), 8 * host + rail + 1)
        };
        Imported::of(&[(
            "a",
            &format!("graph {{ {} }}", (0..2).cartesian_product(0..cables).map(cable).join(";")),
        )])
    };
    let forms: [&dyn Fn(usize, usize) -> String; 5] = [
        &|_, rail| format!("nic{rail}"),
        &|_, rail| format!("nic{}", rail + 1),
        &|_, rail| format!("gpu{rail}"),
        &|host, rail| format!("nic{}", rail + host),
        &|host, rail| format!("{}{rail}", ["nic", "eth"][host]),
    ];
    for port in forms {
        let imported = import(port, 8);
        assert_eq!(imported.fabric.topology.hosts().count(), 16, "{}", port(1, 0));
        assert_eq!(
            imported
                .fabric
                .topology
                .given_port_name(imported.node("dgx1/nic-7"), Default::default()),
            Some(&*port(1, 7))
        );
    }
    for cables in [1, 2] {
        assert_eq!(import(forms[1], cables).fabric.topology.hosts().count(), 2);
    }
    let stated =
        "graph { s; node [server=true, gpu=A100]; a:p1 -- s; a:p2 -- s; b:p1 -- s; b:p2 -- s }";
    let topology = Imported::of(&[("a", stated)]).fabric.topology;
    assert_eq!(
        (topology.hosts().count(), topology.scale_up().unwrap().rate),
        (4, Rate::from_gbps(1920.0))
    );
}

//! Fabrics whose files are incomplete, say one thing twice, or differ from port to port.

use fabric_config::import::NoteKind;
use fabric_model::units::Bytes;
use itertools::Itertools;
use serde_json::{Value, json};

use crate::import::Imported;

const PORTS: [&str; 4] = ["Ethernet0", "Ethernet4", "Ethernet8", "Ethernet12"];

/// Returns a graph of two leaves with three hosts each. `of_second` is for the second leaf's hosts.
fn two_leaves(of_second: &str) -> String {
    let host = |(leaf, host): (usize, usize)| {
        let attributes = if leaf == 2 { of_second } else { "" };
        format!("gpu{leaf}{host}:eth1 -- leaf{leaf}:{} {attributes}", PORTS[host])
    };
    let hosts = (1..3).cartesian_product(1..4).map(host).join("\n");
    format!("graph {{ leaf1:Ethernet0 -- leaf2:Ethernet0\n{hosts} }}")
}

fn leaf() -> Value {
    let each = |row: Value| Value::from_iter(PORTS.map(|port| (port, row.clone())));
    let profile = |xoff| json!({"size": "1248", "xoff": xoff, "dynamic_th": "-3"});
    json!({
        "DEVICE_METADATA": {"localhost": {"hostname": "leaf1"}},
        "PORT": each(json!({"lanes": "0", "speed": "100000"})),
        "CABLE_LENGTH": {"AZURE": each(json!("40m"))},
        "PORT_QOS_MAP": each(json!({"pfc_enable": "3"})),
        "BUFFER_PROFILE": {
            "pg_lossless_100000_40m_profile": profile("9000"),
            "pg_lossless_100000_300m_profile": profile("30000"),
        },
    })
}

fn import(graph: &str, leaf: &Value) -> Imported {
    Imported::of(&[("graph", graph), ("leaf", &leaf.to_string()), ("job", "NCCL_IB_TC=106")])
}

#[test]
fn a_switch_without_a_file_has_the_headroom_of_the_others() {
    for (attributes, headroom) in [
        ("", 9000),
        (r#"[length="40m"]"#, 9000),
        (r#"[length="3m"]"#, 9000),
        (r#"[length="300m"]"#, 30_000),
    ] {
        let imported = import(&two_leaves(attributes), &leaf());
        let headrooms = imported.fabric.headrooms(imported.node("leaf2"));
        assert_eq!(headrooms, [9000, headroom, headroom, headroom].map(Bytes), "{attributes}");
    }
    assert_eq!(import(&two_leaves(""), &leaf()).ports("gpu21"), ["leaf2 100Gbps 40m"]);
    for unlike in [r#"[length="2km"]"#, r#"[rate="400G"]"#] {
        import(&two_leaves(unlike), &leaf())
            .notes(NoteKind::Assumed, "speed and length of 3 cables whose switches have no file");
    }
}

#[test]
fn the_map_from_dscp_is_that_of_most_ports_whichever_port_has_another() {
    for odd in PORTS {
        let mut leaf = leaf();
        for port in PORTS {
            leaf["DSCP_TO_TC_MAP"][port] = json!({"26": if port == odd { "1" } else { "3" }});
            leaf["PORT_QOS_MAP"][port]["dscp_to_tc_map"] = json!(port);
        }
        let imported = import(&two_leaves(""), &leaf);
        assert_eq!(u8::from(imported.fabric.loads[0].priority), 3, "{odd}");
        imported.notes(NoteKind::Check, "as on 3 of 4 ports");
    }
}

#[test]
fn a_cable_that_is_listed_twice_has_the_attributes_of_both_lines() {
    let (slow, fast) = (r#"[rate="25G" length="2km"]"#, r#"[rate="400G" length="3m"]"#);
    let graph = |lines: &str| format!("graph {{ h2:eth1 -- leaf:swp2; {lines} }}");
    for (first, second) in [("", slow), (slow, ""), (fast, slow), (slow, fast)] {
        let lines =
            [format!("h1:eth1 -- leaf:swp1 {first}"), format!("leaf:swp1 -- h1:eth1 {second}")];
        let together = Imported::of(&[("a", &graph(&lines.join("\n")))]);
        let apart = Imported::of(&[("a", &graph(&lines[0])), ("b", &graph(&lines[1]))]);
        for imported in [together, apart] {
            assert_eq!(imported.ports("h1"), ["leaf 25Gbps 2km"], "{lines:?}");
            let is_noted = imported.import.notes.iter().any(|it| it.text.contains("two rates"));
            assert_eq!(is_noted, [first, second].contains(&fast), "{lines:?}");
        }
    }
}

#[test]
fn a_graph_may_name_any_preset() {
    for entry in std::fs::read_dir("../scenario/presets").unwrap() {
        let path = entry.unwrap().path();
        let chip = path.file_stem().unwrap().to_str().unwrap();
        let graph = format!(r#"graph {{ leaf [chip="{chip}"]; h1 -- leaf; h2 -- leaf }}"#);
        let preset = Imported::of(&[("a", &graph)]).fabric.settings.switch.preset;
        assert_eq!(preset.as_deref(), Some(chip));
    }
}

#[test]
fn an_nvidia_switch_without_a_preset_has_its_shared_headroom_beside_its_pool() {
    for hwsku in ["ACS-MSN2700", "Mellanox-SN5640-C512S2"] {
        let mut leaf = leaf();
        leaf["DEVICE_METADATA"]["localhost"]["hwsku"] = json!(hwsku);
        leaf["BUFFER_POOL"]["ingress_lossless_pool"] =
            json!({"size": "5000000", "xoff": "1000000"});
        let imported = import(&two_leaves(""), &leaf);
        assert_eq!(
            imported.fabric.buffer_layout(imported.node("leaf1"))[0].pool(),
            Bytes(5_000_000)
        );
    }
}

#[test]
fn the_longer_counts_of_a_length_and_a_delay_on_two_lines_of_a_cable() {
    let import = |first: &str, second: &str| {
        let lines = format!("h1:eth1 -- leaf:swp1 [{first}]; leaf:swp1 -- h1:eth1 [{second}]");
        Imported::of(&[("a", &format!("graph {{ h2:eth1 -- leaf:swp2; {lines} }}"))])
    };
    let delay = |it: &Imported| it.fabric.topology.ports(it.node("h1"))[0].cable.delay;
    for (long, short) in
        [(r#"length="300m""#, r#"delay="25ns""#), (r#"delay="2us""#, r#"length="3m""#)]
    {
        for imported in [import(long, short), import(short, long)] {
            assert_eq!(delay(&imported), delay(&import(long, long)), "{long}");
            imported.notes(NoteKind::Check, "two rates or lengths");
        }
    }
}

#[test]
fn a_marking_probability_of_zero_is_a_step_at_the_upper_threshold() {
    let mut file = leaf();
    file["WRED_PROFILE"]["roce"] = json!({
        "ecn": "ecn_all", "wred_green_enable": "true", "green_min_threshold": "150000",
        "green_max_threshold": "1500000", "green_drop_probability": "0",
    });
    for port in PORTS {
        file["QUEUE"][format!("{port}|3")] = json!({"wred_profile": "roce"});
    }
    let imported = Imported::of(&[("config_db.json", &file.to_string())]);
    let ecn = imported.fabric.ecn.by_rate()[0];
    assert_eq!((ecn.kmin.0, ecn.kmax.0), (1_500_000, 1_500_000));
    imported.notes(NoteKind::Check, "green_drop_probability of 0");
}

#[test]
fn only_a_tomahawks_own_ports_have_their_pmax_rounded() {
    let switch = |name: &str, model: &str| {
        let mut file = leaf();
        file["DEVICE_METADATA"]["localhost"] = json!({"hostname": name, "hwsku": model});
        file["WRED_PROFILE"]["roce"] = json!({
            "ecn": "ecn_all", "wred_green_enable": "true", "green_min_threshold": "150000",
            "green_max_threshold": "1500000", "green_drop_probability": "20",
        });
        for port in PORTS {
            file["QUEUE"][format!("{port}|3")] = json!({"wred_profile": "roce"});
        }
        file.to_string()
    };
    let graph = two_leaves("").replace("gpu23:eth1 -- leaf2:Ethernet12", "");
    let (nvidia, tomahawk) = ("Mellanox-SN2700", "DellEMC-Z9332f-O32");
    for (larger, smaller, pmax) in [(nvidia, tomahawk, 0.2), (tomahawk, nvidia, 0.1)] {
        let (first, second) = (switch("leaf1", larger), switch("leaf2", smaller));
        let imported = Imported::of(&[("a", &graph), ("b", &first), ("c", &second)]);
        assert_eq!(imported.fabric.ecn.by_rate()[0].pmax, pmax, "{larger}");
    }
}

//! Lists of cables and switches, as people and spreadsheets save them.

use fabric_config::import::NoteKind;
use itertools::Itertools;

use crate::import::{Imported, try_import};

const CABLES: &str = "a,a_port,b,b_port,rate,metres,delay\nh1,eth0,tor,swp1,100Gbps,2.5,\nh2,eth0,tor,swp2,100Gbps,182,1us\n";
const SWITCHES: &str = "switch,tier,chip,buffer_bytes\ntor,leaf,tomahawk-3,14012480\n";

fn settings(cables: &str, switches: &str) -> String {
    let import =
        try_import(&[("c", cables), ("s", switches)]).unwrap_or_else(|it| panic!("{it}\n{cables}"));
    import.toml.lines().filter(|line| !line.starts_with('#')).join("\n")
}

#[test]
fn a_list_gives_the_same_scenario_however_it_is_saved() {
    let forms: [fn(&str) -> String; 9] = [
        |text| text.replace(',', ";").replace('.', ","),
        |text| text.replace(',', "\t").replace('\n', "\r\n"),
        |text| text.lines().map(|it| format!("\"{}\"\n", it.replace(',', "\",\""))).collect(),
        |text| {
            text.split_once('\n')
                .map(|(header, rows)| format!("{}\n{rows}", header.to_uppercase()))
                .unwrap()
        },
        |text| text.lines().map(|it| it.rsplit(',').join(",") + "\n").collect(),
        |text| format!("Hall 2\n{text},,,\n  \n"),
        |text| text.replace("182", "1.82E+02"),
        |text| text.replace("14012480", "1.4012480E+07"),
        |text| text.replace("14012480", "\"14,012,480\""),
    ];
    let plain = settings(CABLES, SWITCHES);
    assert!(plain.contains("14012480") || plain.contains("14.01248MB"), "{plain}");
    for form in forms {
        assert_eq!(settings(&form(CABLES), &form(SWITCHES)), plain, "{}", form(CABLES));
    }
}

#[test]
fn columns_or_attributes_that_contradict_each_other_are_refused() {
    for (text, words) in [
        (
            CABLES.replace("182", "300"),
            "c:3: this cable is 300m long, but its delay of 1us is that of 181 metres",
        ),
        (CABLES.replace("182", "30"), "c:3: this cable is 30m long"),
        ("a,b,rate,speed\nh1,tor,100G,400G\n".to_owned(), "c:2: this cable has two rates"),
        (
            r#"graph { h1 -- s [length="2km", delay="1us"]; h2 -- s }"#.to_owned(),
            "c:1: this cable is 2km long",
        ),
    ] {
        let error = try_import(&[("c", &text)]).unwrap_err().to_string();
        assert!(error.starts_with(words), "{error}");
    }
}

#[test]
fn a_cables_own_length_replaces_the_graphs_default_delay() {
    let graph = r#"graph { edge [delay="1us"]; h1 -- s [length="2km"]; h2 -- s }"#;
    assert_eq!(Imported::of(&[("a", graph)]).ports("h1"), ["s 100Gbps 2km"]);
}

#[test]
fn a_column_without_effect_and_a_list_that_the_graph_overrules_are_reported() {
    let graph = r#"graph { tor [chip="spectrum-4"]; h1 -- tor; h2 -- tor }"#;
    Imported::of(&[("g", graph), ("s", SWITCHES), ("c", "a,b,metres,colour\nh1,tor,3,blue\n")])
        .notes(NoteKind::Check, "colour")
        .notes(NoteKind::Check, "chip spectrum-4 and not tomahawk-3 for tor");
}

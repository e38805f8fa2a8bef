//! The names that a scenario gives go out unchanged, and every number is one that SONiC can read.

use fabric_config::export::{Export, File, Format};
use fabric_scenario::{Request, Scenario};
use serde_json::Value;

pub fn export_of(text: &str) -> Export {
    Export::new("dcqcn", |overrides| {
        let sets = overrides.iter().map(|(key, value)| format!("{key}={value}")).collect();
        let request = Request {
            text: Some(text.to_owned()),
            schemes: vec!["dcqcn".into()],
            sets,
            ..Request::default()
        };
        Scenario::load(&request).map(Box::new)
    })
    .unwrap()
}

pub fn file(files: &[File], path: &str) -> String {
    String::from_utf8(files.iter().find(|it| it.path.as_os_str() == path).unwrap().contents.clone())
        .unwrap()
}

const NAMED: &str = "reads = [{ servers = 'a', clients = 'b', bytes = '1kB' }]
    [topology]
    kind = 'cables'
    devices = [{ role = 'host', names = ['a', 'b', 'c'] }, { role = 'switch', names = ['tor'] }]
    cables = [
        { a = 'c', b = 'tor' },
        { a = 'a', a_port = 'ens1f0np0', b = 'tor', b_port = 'swp1' },
        { a = 'b', b = 'tor', b_port = 'swp25' },
    ]";

#[test]
fn named_ports_keep_their_names_beside_one_that_has_none() {
    let export = export_of(NAMED);
    let files = export.files(&[Format::Nvue]);
    assert!(file(&files, "nvue/topology.dot").contains(r#""a":"ens1f0np0" -- "tor":"swp1""#));
    assert!(file(&files, "nvue/tor.sh").contains("interface swp2,swp1,swp25 link mtu"));
    let said = export.summary(&[Format::Nvue], "out").replace('\n', " ");
    assert!(said.contains("files: swp2 for port 1 of tor."), "{said}");
}

#[test]
fn an_alias_is_never_a_key_of_sonics_tables_and_the_guess_in_its_place_is_reported() {
    let export = export_of(&NAMED.replace("swp1", "Ethernet5/1").replace("swp25", "Ethernet4"));
    let patch: Value =
        serde_json::from_str(&file(&export.files(&[Format::Sonic]), "sonic/tor/config_db.json"))
            .unwrap();
    assert_eq!(
        Vec::from_iter(patch["PORT"].as_object().unwrap().keys()),
        ["Ethernet0", "Ethernet4", "Ethernet8"]
    );
    assert!(
        export
            .summary(&[Format::Sonic], "out")
            .replace('\n', " ")
            .contains("Ethernet8 for Ethernet5/1 of tor")
    );
}

#[test]
fn a_marking_threshold_is_rounded_down_to_what_sonic_reads() {
    let export = export_of(&format!("switch.ecn = {{ kmin = '100kB', kmax = '5GB' }}\n{NAMED}"));
    let patch: Value =
        serde_json::from_str(&file(&export.files(&[Format::Sonic]), "sonic/tor/config_db.json"))
            .unwrap();
    assert_eq!(patch["WRED_PROFILE"]["ecn_100000"]["green_max_threshold"], i32::MAX.to_string());
    assert!(export.roundings().iter().any(|it| it.key == "switch.ecn.kmax"));
}

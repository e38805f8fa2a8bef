//! The names that a scenario gives go out unchanged, and every number is one that SONiC can read.

use fabric_config::export::{Export, File, Format};
use fabric_scenario::{Request, Scenario};
use serde_json::Value;

use crate::import::Imported;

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
    assert!(file(&files, "nvue/topology.dot").contains(r#""tor":"swp1" -- "a":"ens1f0np0""#));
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

#[test]
fn a_switch_with_fewer_cables_than_slices_is_given_all_its_shared_headroom() {
    let export = export_of(&format!(
        "switch = {{ preset = 'tomahawk-2', shared_headroom = '832kB' }}\n{NAMED}"
    ));
    let patch: Value =
        serde_json::from_str(&file(&export.files(&[Format::Sonic]), "sonic/tor/config_db.json"))
            .unwrap();
    assert_eq!(patch["BUFFER_POOL"]["ingress_lossless_pool"]["xoff"], "832000");
}

#[test]
fn a_server_that_lacks_a_cable_comes_back_with_each_other_cable_at_its_own_gpu() {
    let cabled = |imported: &Imported| {
        let topology = &imported.fabric.topology;
        Vec::from_iter(topology.hosts().map(|it| topology.has_nic(it)))
    };
    for missing in [0, 2] {
        let ends = (0..8).filter(|&it| it != missing);
        let cables = ends.map(|it| format!("dgx{}:nic{} -- leaf:swp{};", it / 4, it % 4, it + 1));
        let first = Imported::of(&[("a", &format!("graph {{ {} }}", String::from_iter(cables)))]);
        assert_eq!(cabled(&first), Vec::from_iter((0..8).map(|it| it != missing)));
        let graph = file(&export_of(&first.import.toml).files(&[Format::Sonic]), "topology.dot");
        assert_eq!(cabled(&Imported::of(&[("a", &graph)])), cabled(&first));
    }
}

#[test]
fn a_server_whose_ports_count_from_one_stays_a_server_without_a_cable() {
    let ends = (0..24).filter(|&it| it != 18);
    let cables = ends.map(|it| format!("dgx{}:nic{} -- leaf:swp{};", it / 8, it % 8 + 1, it + 1));
    let imported = Imported::of(&[("a", &format!("graph {{ {} }}", String::from_iter(cables)))]);
    let topology = &imported.fabric.topology;
    assert!(topology.hosts().map(|it| topology.has_nic(it)).eq((0..24).map(|it| it != 18)));
}

#[test]
fn a_file_that_is_called_after_its_hostname_is_not_for_a_switch_whose_name_is_part_of_that() {
    let config = |name: &str, pool: u64| {
        serde_json::json!({
            "DEVICE_METADATA": { "localhost": { "hostname": name } },
            "PORT": { "Ethernet0": { "speed": "100000" }, "Ethernet4": { "speed": "100000" } },
            "BUFFER_POOL": { "ingress_lossless_pool": { "type": "ingress", "mode": "dynamic", "size": pool.to_string() } },
        })
        .to_string()
    };
    let graph = "graph { a:eth0 -- leaf1:Ethernet0; b:eth0 -- leaf2:Ethernet0; \
                 leaf1:Ethernet4 -- spine1:Ethernet0; leaf2:Ethernet4 -- spine1:Ethernet4 }";
    let [one, two, other] =
        [("leaf1", 12_000_000), ("leaf2", 12_000_000), ("storage-spine1", 3_000_000)]
            .map(|it| config(it.0, it.1));
    let files = [
        ("t.dot", graph),
        ("leaf1.json", &one),
        ("leaf2.json", &two),
        ("storage-spine1.json", &other),
    ];
    let settings = |files: &[(&str, &str)]| Imported::of(files).fabric.settings.switch.clone();
    assert_eq!(settings(&files), settings(&files[..3]));
}

//! Export followed by import, on drawn fabrics with names of their own, mixed chips and every kind of GPU.

use std::collections::BTreeSet;
use std::fmt::Write;

use fabric_model::Fabric;
use fabric_scenario::{Request, Scenario};
use fastrand::Rng;
use serde_json::Value;

use crate::config_import::{inexpressible, pick, replace_load};
use crate::harness::TestDir;
use crate::random_scenario::seeds;
use crate::side_by_side::check_seeds;

const LEAVES: [&str; 2] = ["leaf1.pod1.example.net", "leaf1.pod2.example.net"];
const SPINES: [&str; 2] = ["spine1", "spine1-b"];

/// Draws the names of a device's ports in one of these `forms`, in any order. Some ports have none.
fn port_names(rng: &mut Rng, forms: &[&str], first: usize, count: usize) -> Vec<Option<String>> {
    let (form, has_gaps) = (pick(rng, forms), rng.u8(..3) == 0);
    let name = |number: usize| {
        form.replace('N', &number.to_string()).replace('L', &(4 * number).to_string())
    };
    let mut names = Vec::from_iter((first..first + count).map(|it| Some(name(it))));
    rng.shuffle(&mut names);
    names.into_iter().map(|it| it.filter(|_| !has_gaps || rng.u8(..4) > 0)).collect()
}

/// Draws two leaves and two spines, with four GPU servers or plain hosts.
fn fabric(rng: &mut Rng) -> String {
    let (gpus, links) = ([None, Some(2), Some(4)][rng.usize(..3)], rng.usize(1..3));
    let mut text = "watchdog.action = 'off'\n".to_owned();
    if rng.u8(..4) == 0 {
        text += pick(
            rng,
            &["switch.ecn = { kmin = '1TB', kmax = '1TB' }\n", "switch.ecn.kmax = '9GB'\n"],
        );
    }
    for switch in LEAVES.iter().chain(&SPINES) {
        let chip = pick(rng, &["", "", "tomahawk-2", "tomahawk-4", "spectrum-3"]);
        if !chip.is_empty() {
            _ = writeln!(text, "switch.named.{}.preset = '{chip}'", switch.replace('.', "_"));
        }
    }
    // A cable between switches comes back with one headroom at both ends.
    text += "switch.headroom = '237952B'\n";
    if let Some(gpus) = gpus {
        let gpu = pick(rng, &["a100", "h800", "h100", "b200"]);
        _ = writeln!(text, "servers = {{ gpu = '{gpu}', gpus = {gpus} }}");
    }
    let of_switches = ["EthernetL", "swpN", "etpN", "EthernetN/1"];
    let mut free = [(); 4].map(|()| port_names(rng, &of_switches, 1, 24));
    let mut cables = Vec::new();
    let end = |key: &str, node: &str, port: Option<String>| {
        format!("{key} = '{node}'")
            + &port.map(|it| format!(", {key}_port = '{it}'")).unwrap_or_default()
    };
    for host in 0..4 {
        let (nics, first) = (gpus.unwrap_or(1), rng.usize(..2));
        let ports = port_names(rng, &["ensNf0np0", "nicN", "gpuN", "ethN"], first, nics * links);
        for (at, port) in ports.into_iter().enumerate() {
            let node =
                gpus.map_or(format!("dgx{host}"), |_| format!("dgx{host}/nic-{}", at / links));
            let leaf = (host + at) % 2;
            cables.push([end("a", &node, port), end("b", LEAVES[leaf], free[leaf].pop().unwrap())]);
        }
    }
    for (leaf, spine) in [(0, 0), (0, 1), (1, 0), (1, 1)].repeat(2) {
        let ends = [("a", LEAVES[leaf], leaf), ("b", SPINES[spine], 2 + spine)];
        cables.push(ends.map(|(key, node, at)| end(key, node, free[at].pop().unwrap())));
    }
    rng.shuffle(&mut cables);
    let cables = String::from_iter(cables.iter().map(|[a, b]| format!("{{ {a}, {b} }},\n")));
    let role = if gpus.is_some() { "server" } else { "host" };
    text + &format!(
        "[topology]\nkind = 'cables'\ncables = [\n{cables}]\ndevices = [
            {{ role = '{role}', names = ['dgx0', 'dgx1', 'dgx2', 'dgx3'] }},
            {{ role = 'switch', names = {:?} }},\n]\n",
        [LEAVES, SPINES].concat()
    )
}

fn built(test_dir: &TestDir, file: &str) -> (Fabric, Option<fabric_scenario::Gpu>) {
    let scenario =
        Scenario::load(&Request { scenario: Some(test_dir.path(file)), ..Request::default() })
            .unwrap();
    (scenario.build("dcqcn", 1).unwrap().fabric, scenario.gpu())
}

/// Returns each node with its chip, and each named port with the node at the other end of its cable.
fn names(fabric: &Fabric) -> BTreeSet<String> {
    let (topology, mut all) = (&fabric.topology, BTreeSet::new());
    for node in topology.nodes() {
        let chip = (!topology.is_host(node)).then(|| &fabric.switch_settings(node).preset);
        all.insert(format!("{node} {} {chip:?}", topology.name(node)));
        for (port, link) in topology.port_ids(node).zip(topology.ports(node)) {
            let name = topology.given_port_name(node, port);
            all.extend(name.map(|it| format!("{node} {} {it} {}", port.number(), link.peer)));
        }
    }
    all
}

/// Holds each number of a `patch` to what sonic-swss and SONiC's YANG models take.
fn assert_sonic_reads(patch: &Value) {
    let rows =
        patch.as_object().unwrap().values().flat_map(|table| table.as_object().unwrap().values());
    for (field, value) in rows.flat_map(|row| row.as_object().unwrap()) {
        let Ok(number) = value.as_str().unwrap().parse::<i64>() else { continue };
        let allowed = match field.as_str() {
            "green_min_threshold" | "green_max_threshold" => 0..=i32::MAX.into(),
            "green_drop_probability" => 0..=100,
            "weight" => 1..=100,
            "dynamic_th" => -8..=7,
            "mtu" => 68..=9216,
            _ => 0..=u32::MAX.into(),
        };
        assert!(allowed.contains(&number), "{field} is {number}");
    }
    let ports = patch["PORT"].as_object().unwrap().keys();
    ports.for_each(|it| {
        assert!(it.strip_prefix("Ethernet").unwrap().parse::<u32>().is_ok(), "{it}")
    });
}

#[test]
fn export_followed_by_import_keeps_every_name_the_chips_the_gpu_and_the_digest() {
    const VARIABLE: &str = "NAMED_IMPORT_SEEDS";
    check_seeds(VARIABLE, seeds(VARIABLE, 0..24), |seed| {
        let load = "[[training]]\nranks = 'all'\nbytes = '2MiB'\n";
        let test_dir = TestDir::with_scenario(&(fabric(&mut Rng::with_seed(seed)) + load));
        test_dir.call("config export scenario.toml --scheme dcqcn --out files").exits(0);
        for switch in LEAVES.iter().chain(&SPINES) {
            let text =
                std::fs::read(test_dir.path(&format!("files/sonic/{switch}/config_db.json")))
                    .unwrap();
            assert_sonic_reads(&serde_json::from_slice(&text).unwrap());
        }
        test_dir.call("config import files --out imported.toml").exits(0);
        replace_load(&test_dir, "imported.toml", load);

        let [before, after] = ["scenario.toml", "imported.toml"].map(|file| built(&test_dir, file));
        let lost = &names(&before.0) - &names(&after.0);
        assert!(lost.is_empty(), "{lost:#?}");
        assert_eq!(
            (before.1, before.0.topology.scale_up()),
            (after.1, after.0.topology.scale_up())
        );

        let sets = String::from_iter(
            inexpressible(&test_dir, "dcqcn").iter().map(|it| format!(" --set {it}")),
        );
        test_dir.call("run files/rounded.toml --threads 1 --out before").exits(0);
        test_dir.call(&format!("run imported.toml{sets} --threads 1 --out after")).exits(0);
        let [before, after] = ["before", "after"].map(|out| test_dir.run_folder(out, "dcqcn", 1));
        assert_eq!(before.digest(), after.digest(), "with{sets}");
    });
}

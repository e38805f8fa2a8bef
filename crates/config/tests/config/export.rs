//! Exported files say what was simulated, and no setting is dropped in silence.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fabric_config::export::{Account, Export, Fate, Format};
use fabric_model::schemes::AnyScheme;
use fabric_scenario::{Error, Request, Scenario};
use serde_json::Value as Json;

/// Eight hosts at 100 Gb/s under two leaves, whose uplinks run at 400 Gb/s. Training and storage have a
/// lossless priority each.
const SCENARIO: &str = r#"
[topology]
kind = "clos"
hosts_per_leaf = 4
leaves = 2
spines = 2
rate = "100Gbps"
leaf_spine.rate = "400Gbps"

[priorities]
lossless = [3, 4]
weights = [1, 1, 1, 3, 1, 1, 1, 1]

[[training]]
ranks = 4
bytes = "1MB"

[[reads]]
servers = 3
clients = 1
fan_in = 3
bytes = "64kB"
priority = 4
"#;

const TRIMMING: [&str; 3] =
    ["priorities.lossless=[]", "nic.recovery=selective-repeat", "switch.trimming.enabled=true"];

fn load(label: &str, sets: impl Iterator<Item = String>) -> Result<Scenario, Error> {
    let (text, schemes) = (Some(SCENARIO.to_owned()), vec![label.to_owned()]);
    Scenario::load(&Request { text, schemes, sets: sets.collect(), ..Request::default() })
}

fn export(label: &str, sets: &[&str]) -> Export {
    let export = Export::new(label, |overrides| {
        let rounding = overrides.iter().map(|(key, value)| format!("{key}={value}"));
        load(label, sets.iter().map(|&set| set.to_owned()).chain(rounding)).map(Arc::new)
    });
    export.unwrap_or_else(|error| panic!("{sets:?}: {error}"))
}

fn text(export: &Export, path: &str) -> String {
    let file = export.files(&Format::ALL).into_iter().find(|file| file.path.as_os_str() == path);
    String::from_utf8(file.unwrap().contents).unwrap()
}

fn leaf(export: &Export) -> Json {
    serde_json::from_str(&text(export, "sonic/leaf-0/config_db.json")).unwrap()
}

fn number(field: &Json) -> i64 {
    field.as_str().unwrap().parse().unwrap()
}

/// Returns the row of `table` that the `field` of another row names.
fn referred<'a>(patch: &'a Json, table: &str, field: &Json) -> &'a Json {
    &patch[table][field.as_str().unwrap()]
}

fn account(export: &Export, key: &str) -> Account {
    export.accounts().into_iter().find(|account| account.key == key).unwrap()
}

#[test]
fn every_setting_under_every_scheme_has_a_known_fate() {
    for scheme in AnyScheme::all() {
        for Account { key, fate, gaps, .. } in export(scheme.name(), &[]).accounts() {
            assert_ne!(fate, Fate::Unknown, "say in export/coverage.rs what becomes of `{key}`");
            assert!(
                fate != Fate::Written(&[]) || !gaps.is_empty(),
                "`{key}` is dropped in silence"
            );
        }
    }
}

/// A change to each setting that some format carries, after the settings that put it in force.
const CHANGES: &[(&[&str], &str)] = &[
    (&[], "topology.rate=200Gbps"),
    (&[], "packet.payload=1024B"),
    (&[], "priorities.lossless=[3]"),
    (&[], "priorities.strict=[4,6]"),
    (&[], "priorities.weights=[1,1,1,2,1,1,1,1]"),
    (&[], "switch.alpha=0.5"),
    (&[], "switch.alpha_scales_with_rate=true"),
    (&[], "switch.lossy_alpha=2"),
    (&[TRIMMING[0]], "switch.queue_limit=200kB"),
    (&[], "switch.xoff=200kB"),
    (&[], "switch.headroom=200kB"),
    (&[], "switch.shared_headroom=50%"),
    (&[], "switch.reserve=8kB"),
    (&["switch.xoff=200kB"], "switch.reserve=8kB"),
    (&[], "switch.xon_offset=2kB"),
    (&["switch.xoff=200kB"], "switch.xon_offset=2kB"),
    (&[], "switch.ecn.by_rate.100Gbps.kmin=100kB"),
    (&[], "switch.ecn.by_rate.100Gbps.kmax=900kB"),
    (&[], "switch.ecn.by_rate.100Gbps.pmax=0.5"),
    (&[], "switch.ecn.by_rate.400Gbps.kmin=100kB"),
    (&[], "switch.ecn.by_rate.400Gbps.kmax=9MB"),
    (&[], "switch.ecn.by_rate.400Gbps.pmax=0.5"),
    (&[TRIMMING[0], TRIMMING[1]], TRIMMING[2]),
    (&TRIMMING, "switch.trimming.size=512B"),
    (&TRIMMING, "switch.trimming.priority=2"),
    (&TRIMMING, "switch.trimming.threshold=50kB"),
    (&TRIMMING, "switch.trimming.threshold_bdps=2"),
    (&TRIMMING, "switch.trimming.base_rtt=40us"),
    (&TRIMMING, "switch.trimming.last_hop_factor=1"),
    (&TRIMMING, "switch.trimming.queue_limit=50kB"),
    (&TRIMMING, "switch.trimming.link_share=0.4"),
    (&["nic.recovery=selective-repeat"], "routing.balance=adaptive-packet"),
    (&[], "watchdog.action=off"),
    (&["watchdog.action=drop"], "watchdog.detection_time=350ms"),
    (&["watchdog.action=drop"], "watchdog.restoration_time=350ms"),
    (&[], "nic.qps=4"),
    (&[], "nccl.rto=1ms"),
    (&[], "nccl.ib_retry_cnt=3"),
    (&[], "nic.cnp_priority=7"),
    (&[], "nic.recovery=selective-repeat"),
    (&[], "nccl.algo=tree"),
    (&[], "nccl.proto=ll"),
    (&[], "nccl.min_nchannels=4"),
    (&[], "nccl.max_nchannels=4"),
    (&[], "nccl.buffsize=8MiB"),
    (&[], "nccl.ll_buffsize=1MiB"),
    (&[], "nccl.ll128_buffsize=2400KiB"),
    (&[], "nccl.p2p_net_chunksize=512KiB"),
    (&[], "nccl.nchannels_per_net_peer=4"),
    (&[], "nccl.ib_qps_per_connection=4"),
    (&[], "nccl.ib_split_data_on_qps=true"),
    (&[], "nccl.ib_fifo_priority=4"),
    (&[], "nccl.pxn_disable=true"),
    (&[], "nccl.nvls_enable=true"),
    (&[], "scheme.dcqcn.cnp_interval=8us"),
    (&[], "scheme.dcqcn.alpha_period=8us"),
    (&[], "scheme.dcqcn.gain=0.5"),
    (&[], "scheme.dcqcn.initial_alpha=0.5"),
    (&[], "scheme.dcqcn.cut_period=8us"),
    (&[], "scheme.dcqcn.clamp_target=true"),
    (&[], "scheme.dcqcn.rate_on_first_cnp=1Gbps"),
    (&[], "scheme.dcqcn.increase_period=8us"),
    (&[], "scheme.dcqcn.increase_bytes=64kB"),
    (&[], "scheme.dcqcn.fast_recovery_steps=5"),
    (&[], "scheme.dcqcn.additive_increase=1Gbps"),
    (&[], "scheme.dcqcn.hyper_increase=1Gbps"),
    (&[], "scheme.dcqcn.min_rate=1Gbps"),
];

#[test]
fn a_setting_that_is_said_to_be_written_changes_the_files_of_those_formats() {
    let (mut claimed, mut tried) = (BTreeSet::new(), BTreeSet::from(["scheme".to_owned()]));
    for &(base, change) in CHANGES {
        let (before, after) = (export("dcqcn", base), export("dcqcn", &[base, &[change]].concat()));
        let key = change.split_once('=').unwrap().0;
        let Fate::Written(formats @ [_, ..]) = account(&after, key).fate else {
            panic!("`{change}` is not written");
        };
        for &format in formats {
            assert_ne!(before.files_of(format), after.files_of(format), "`{change}` in {format}");
        }
        tried.insert(key.to_owned());
        let is_written = |account: &Account| matches!(account.fate, Fate::Written([_, ..]));
        claimed.extend(after.accounts().into_iter().filter(is_written).map(|account| account.key));
    }
    // The keys of ECN thresholds depend on which speeds a fabric has.
    let untried = claimed.difference(&tried).filter(|key| !key.starts_with("switch.ecn."));
    assert_eq!(Vec::from_iter(untried), [""; 0]);
}

#[test]
fn what_a_format_cannot_express_is_named_on_the_terminal_and_in_the_notes() {
    for (label, sets, format, key) in [
        ("hpcc", &[][..], Format::Sonic, "scheme=hpcc"),
        ("hpcc", &[], Format::Mlxconfig, "scheme.hpcc.target_utilisation="),
        ("dcqcn-window", &[], Format::Mlxconfig, "scheme=dcqcn-window"),
        ("dcqcn", &[], Format::Sonic, "watchdog.action=lossless"),
        ("dcqcn", &["switch.queue_limit=2MB"], Format::Nvue, "switch.queue_limit=2MB"),
        ("dcqcn", &["routing.balance=flowlet"], Format::Nvue, "routing.balance=flowlet"),
        (
            "dcqcn",
            &[TRIMMING[1], "routing.balance=adaptive-packet"],
            Format::Sonic,
            "routing.balance=",
        ),
        ("dcqcn", &["nic.ack_priority=6"], Format::Mlxconfig, "nic.ack_priority=6"),
        ("dcqcn", &["pfc.quanta=30000"], Format::Sonic, "pfc.quanta=30000"),
        ("dcqcn", &["nic.qps=200"], Format::Nccl, "nic.qps=200"),
        ("dcqcn", &TRIMMING, Format::Nvue, "switch.trimming.threshold_bdps="),
    ] {
        let export = export(label, sets);
        let summary = export.summary(&[format], "out");
        assert!(summary.split_once("cannot express").unwrap().1.contains(key), "{key}: {summary}");
        assert!(text(&export, "notes.md").contains(key), "{key}");
    }
}

#[test]
fn every_sonic_port_has_the_headroom_and_the_marking_that_it_was_simulated_with() {
    // Hosts and spines are at the same speed and distance, and need different headroom.
    for uplinks in ["topology.leaf_spine.rate=100Gbps", "topology.leaf_spine.rate=400Gbps"] {
        let scenario = load("dcqcn", [uplinks.to_owned()].into_iter()).unwrap();
        let fabric = scenario.build("dcqcn", 1).unwrap().fabric;
        let switch = fabric.topology.switches(fabric_model::topology::Tier::Leaf)[0];
        let patch = leaf(&export("dcqcn", &[uplinks]));
        let mut ports = Vec::from_iter(patch["PORT"].as_object().unwrap().keys());
        ports.sort_by_key(|name| name["Ethernet".len()..].parse::<u32>().unwrap());
        assert_eq!(ports.len(), fabric.topology.ports(switch).len());

        let mut set_aside = 0;
        for (index, port) in ports.into_iter().enumerate() {
            let (speed, cable) =
                (&patch["PORT"][port]["speed"], &patch["CABLE_LENGTH"]["AZURE"][port]);
            let name = &patch["BUFFER_PG"][format!("{port}|3-4")]["profile"];
            let expected =
                format!("pg_lossless_{}_{}_profile", number(speed), cable.as_str().unwrap());
            assert_eq!(*name, expected, "SONiC would replace any other profile");
            let profile = referred(&patch, "BUFFER_PROFILE", name);
            assert_eq!(number(&profile["xoff"]) as u64, fabric.headrooms(switch)[index].0);
            assert_eq!(number(&profile["dynamic_th"]), -3);
            set_aside += 2 * (number(&profile["xoff"]) + number(&profile["size"]));

            let ecn = fabric.ecn.at(fabric.topology.ports(switch)[index].cable.rate).unwrap();
            for queue in [3, 4] {
                let queue = &patch["QUEUE"][format!("{port}|{queue}")];
                let wred = referred(&patch, "WRED_PROFILE", &queue["wred_profile"]);
                assert_eq!(number(&wred["green_min_threshold"]) as u64, ecn.kmin.0);
                assert_eq!(number(&wred["green_max_threshold"]) as u64, ecn.kmax.0);
                assert_eq!(number(&wred["green_drop_probability"]), 20);
            }
        }
        let pool = number(&patch["BUFFER_POOL"]["ingress_lossless_pool"]["size"]);
        assert_eq!((pool + set_aside) as u64, fabric.settings.switch.buffer.0);
    }
}

#[test]
fn the_dscp_that_nccl_and_cnps_use_leads_to_their_priority_on_a_sonic_switch() {
    let export = export("dcqcn", &[]);
    let value = |file: &str, name: &str| -> u32 {
        let text = text(&export, file);
        text.split_once(name).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
    };
    let map = &leaf(&export)["DSCP_TO_TC_MAP"]["AZURE"];
    assert_eq!(value("nccl.env", "NCCL_IB_TC="), 106);
    assert_eq!(map[(106 / 4).to_string()], "3");
    assert_eq!(map[value("mlxconfig.sh", "CNP_DSCP_P1=").to_string()], "6");
    assert_eq!(leaf(&export)["PORT_QOS_MAP"]["Ethernet0"]["pfc_enable"], "3,4");
}

#[test]
fn shares_of_a_link_add_up_to_a_hundred_and_keep_the_ratios_of_the_weights() {
    let shares = |sets: &[&str]| -> Vec<u32> {
        let script = text(&export("dcqcn", sets), "mlnx_qos.sh");
        let list = script.split_once("--tcbw ").unwrap().1.lines().next().unwrap();
        let shares = Vec::from_iter(list.split(',').map(|share| share.parse().unwrap()));
        assert_eq!(shares.iter().sum::<u32>(), 100);
        shares
    };
    let lossless = shares(&[]);
    assert_eq!((lossless[3], lossless[6]), (3 * lossless[4], 0));
    let trimming = shares(&[&TRIMMING[..], &["priorities.weights=[1,1,1,2,1,1,1,1]"]].concat());
    assert_eq!((trimming[3], trimming[5]), (2 * trimming[4], trimming[4]));
}

#[test]
fn the_files_have_the_rounded_values_and_so_does_the_scenario_beside_them() {
    let sets = [
        "switch.preset=tomahawk-5",
        "switch.alpha=0.3",
        "watchdog.action=drop",
        "packet.payload=1000B",
    ];
    let export = export("dcqcn", &sets);
    let patch = leaf(&export);
    let profile =
        referred(&patch, "BUFFER_PROFILE", &patch["BUFFER_PG"]["Ethernet0|3-4"]["profile"]);
    assert_eq!(profile["dynamic_th"], "-2");
    assert_eq!(patch["PFC_WD"]["Ethernet0"]["detection_time"], "100");
    assert_eq!(number(&patch["WRED_PROFILE"]["ecn_100000"]["green_min_threshold"]) % 254, 0);
    assert!(text(&export, "nvue/leaf-0.sh").contains("shared-alpha alpha_1_4\n"));
    assert!(export.summary(&Format::ALL, "out").contains("switch.alpha: 0.3 becomes 0.25"));

    let request = Request { text: Some(text(&export, "rounded.toml")), ..Request::default() };
    let again = Export::new("dcqcn", |_| Scenario::load(&request).map(Arc::new)).unwrap();
    assert_eq!(again.roundings(), []);
    for format in Format::ALL {
        assert_eq!(again.files_of(format), export.files_of(format));
    }
}

#[test]
fn one_rounding_is_enough_under_every_scheme_profile_and_kind_of_chip() {
    let profiles = ["none", "ideal", "hpcc-ns3", "uet-htsim", "simai"];
    let mut tried = 0;
    for (scheme, profile) in AnyScheme::all().iter().flat_map(|it| profiles.map(|name| (it, name)))
    {
        for chip in ["switch.preset=tomahawk-4", "switch.preset=spectrum-4"] {
            let (label, profile) = (scheme.name(), format!("profile={profile}"));
            let sets = [&profile, chip, "switch.alpha=0.3", "switch.ecn.kmax=33kB", "nic.rto=3ms"];
            // A profile that sprays packets cannot run the schemes that need telemetry.
            if load(label, sets.iter().map(|&set| set.to_owned())).is_err() {
                continue;
            }
            let text = Some(text(&export(label, &sets), "rounded.toml"));
            let request = Request { text, ..Request::default() };
            let again = Export::new(label, |_| Scenario::load(&request).map(Arc::new)).unwrap();
            assert_eq!(again.roundings(), [], "{label} with {sets:?}");
            tried += 1;
        }
    }
    assert!(tried >= 6 * AnyScheme::all().len(), "only {tried} scenarios could be loaded");
}

#[test]
fn every_cable_is_listed_once_and_in_the_order_of_each_devices_ports() {
    let (cables, mut seen) = (text(&export("dcqcn", &[]), "cables.csv"), BTreeMap::new());
    for cable in cables.lines().skip(1) {
        let fields = Vec::from_iter(cable.split(','));
        for (device, port) in [(fields[0], fields[7]), (fields[2], fields[8])] {
            let count = seen.entry(device).or_insert(0);
            *count += 1;
            assert!(device.starts_with("host") || port == format!("swp{count}"), "{cable}");
        }
    }
    assert_eq!((seen.len(), seen["host-7"]), (12, 1));
    assert_eq!(seen["leaf-0"], 4 + seen["spine-0"]);
}

#[test]
fn the_hosts_of_reads_are_listed_whatever_the_format() {
    let [packed, spread] =
        ["reads.placement=packed", "reads.placement=spread"].map(|set| export("dcqcn", &[set]));
    let hosts = text(&packed, "placement.csv");
    assert_eq!((hosts.matches(",server,").count(), hosts.matches(",client,").count()), (3, 1));
    assert_ne!(hosts, text(&spread, "placement.csv"));
    assert!(packed.files(&[Format::Sonic]).iter().any(|it| it.path.ends_with("placement.csv")));
    assert!(packed.summary(&[Format::Sonic], "out").contains("placement.csv"));
}

#[test]
fn a_host_of_inference_is_listed_once_for_all_lengths_of_prompt() {
    let load = "inference=[{ prefill = '0-1', decode = '4-5', model = { name = 'llama-3-8b' }, count = 6, \
                prompts = [10, 20, 30], batch = 1, layer_time = '1us' }]";
    let hosts = text(&export("dcqcn", &["training=[]", "reads=[]", load]), "placement.csv");
    assert_eq!((hosts.matches(",server,").count(), hosts.matches(",client,").count()), (2, 2));
}

#[test]
fn the_pool_of_a_spectrum_is_written_without_its_shared_headroom() {
    for (chip, includes_headroom) in [("spectrum-3", false), ("tomahawk-3", true)] {
        let sets = [&format!("switch.preset={chip}")[..], "switch.shared_headroom=6MB"];
        let pools = &leaf(&export("dcqcn", &sets))["BUFFER_POOL"];
        let [ingress, lossy] = ["ingress_lossless_pool", "egress_lossy_pool"].map(|it| &pools[it]);
        let headroom = if includes_headroom { number(&ingress["xoff"]) } else { 0 };
        assert_eq!(number(&ingress["size"]), number(&lossy["size"]) + headroom, "{chip}");
    }
}

#[test]
fn the_algorithm_and_channels_of_the_jobs_are_written_if_they_agree_and_else_reported() {
    let agreed = export("dcqcn", &["training.algorithm=tree", "training.channels=8"]);
    let variables = text(&agreed, "nccl.env");
    for line in ["NCCL_ALGO=allreduce:tree", "NCCL_MIN_NCHANNELS=8", "NCCL_MAX_NCHANNELS=8"] {
        assert!(variables.lines().any(|it| it == line), "{variables}");
    }
    assert!(account(&agreed, "training.algorithm").gaps.is_empty());

    let jobs = "training=[{ ranks = 2, bytes = '1MB', channels = 2, algorithm = 'tree', chunk = '8kB' }, \
                { ranks = 2, bytes = '1MB' }]";
    let differing = export("dcqcn", &[jobs]);
    let variables = text(&differing, "nccl.env");
    assert!(!variables.contains("ALGO") && !variables.contains("NCHANNELS"), "{variables}");
    for key in ["training.algorithm", "training.channels", "training.chunk"] {
        assert_eq!(account(&differing, key).gaps.len(), 1, "{key}");
    }
}

#[test]
fn the_loss_of_links_is_reported() {
    let lossy = export("dcqcn", &["topology.loss=0.01"]);
    assert!(lossy.summary(&Format::ALL, "out").contains("topology.loss"));
}

#[test]
fn firmware_features_that_were_not_simulated_are_turned_off() {
    let plain = text(&export("dcqcn", &[]), "mlxconfig.sh");
    assert!(plain.contains("set RDMA_SELECTIVE_REPEAT_EN=0"), "{plain}");
    assert!(plain.contains("set ROCE_ADAPTIVE_ROUTING_EN=0"), "{plain}");
    let selective = text(&export("dcqcn", &["nic.recovery=selective-repeat"]), "mlxconfig.sh");
    assert!(selective.contains("REPEAT_EN=1") && !selective.contains("REPEAT_EN=0"), "{selective}");
}

#[test]
fn nics_are_told_to_run_the_dcqcn_whose_parameters_they_are_given() {
    let commands = text(&export("dcqcn", &[]), "mlxconfig.sh").to_owned();
    assert!(commands.contains("set ROCE_CC_LEGACY_DCQCN=1"), "{commands}");
    assert!(commands.contains("set USER_PROGRAMMABLE_CC=0"), "{commands}");
}

#[test]
fn the_firmware_script_sets_the_ports_that_a_nic_has() {
    let script = text(&export("dcqcn", &["servers.gpus=1", "servers.nics=2"]), "mlxconfig.sh");
    for (ports, has_second) in [("CNP_DSCP_P1", false), ("CNP_DSCP_P1 CNP_DSCP_P2", true)] {
        let stand_in = format!("mlxconfig() {{ [ $3 = query ] && echo {ports} || echo $*; }}");
        let words = ["-ec", &format!("{stand_in}\n{script}"), "sh", "mlx5_0"];
        let ran = std::process::Command::new("sh").args(words).output().unwrap();
        let commands = String::from_utf8(ran.stdout).unwrap();
        assert!(ran.status.success() && commands.contains("RPG_AI_RATE_P1="), "{commands}");
        assert_eq!(commands.contains("_P2="), has_second, "{commands}");
    }
}

//! NVIDIA's names set the same keys as ours in every layer, and former names do in a stored run.

use fabric_model::schemes::AnyScheme;
use fabric_model::schemes::dcqcn::Dcqcn;
use fabric_model::units::{Bytes, Duration, Rate};
use fabric_scenario::canonical_table;

use crate::{SMALL, assert_refused, first_run, load};

const CLOS: &str = r#"[topology]
kind = "clos"
hosts_per_leaf = 4
leaves = 4
spines = 2
core = 2
[[reads]]
servers = 4
clients = 1
bytes = "1kB"
"#;

/// The resolved scenario of the first scheme.
fn resolved(toml: &str, sets: &[&str]) -> String {
    let scenario = load(toml, sets).unwrap();
    scenario.resolved(&scenario.labels()[0], 1).toml
}

fn dcqcn(sets: &[&str]) -> Dcqcn {
    match first_run(load(SMALL, sets)).fabric.scheme {
        AnyScheme::Dcqcn(parameters) => parameters,
        AnyScheme::DcqcnWindow(window) => window.0,
        other => panic!("{other:?}"),
    }
}

/// The list is what `fabric-bench settings` printed at that commit. No key takes a list of tables
/// of tables, so a key that is known refuses that value, and one that is not is itself refused.
#[test]
fn every_key_of_the_first_version_is_known_or_is_told_its_current_name() {
    let lists = "background = [{}]\nfaults = [{}]\nflows = [{}]\nrandom_faults = [{}]\n\
                 reads = [{}]\ntraining = [{}]\nnic.slow_receivers = [{}]";
    let is_known = |key: &str| {
        let table = key.split('.').next().unwrap();
        let list = lists.lines().find(|it| key.starts_with(&it.replace(" = [{}]", ".")));
        let mut sets = Vec::from_iter(list.map(str::to_owned));
        sets.push(format!("{key}=[[[true]]]"));
        let place = format!("--set {}: ", sets.last().unwrap());
        let kinds: &[&str] = if table == "topology" { &["clos", "star", "file"] } else { &[] };
        let others = kinds.iter().map(|kind| format!("topology.kind = '{kind}'"));
        others.chain([SMALL.to_owned()]).any(|toml| {
            let sets = Vec::from_iter(sets.iter().map(String::as_str));
            let error = load(&toml, &sets).expect_err(key);
            let error = format!("{error}; {}", error.remedy());
            error.starts_with(&place)
                && (!error.contains("unknown") || error.contains("current name"))
        })
    };
    let keys = Vec::from_iter(include_str!("keys-of-9a084fb.txt").lines());
    assert!(keys.len() > 200);
    assert_eq!(Vec::from_iter(keys.into_iter().filter(|key| !is_known(key))), [""; 0]);
    for key in ["switch.pause_gap", "topology.aggregate", "reads.size", "scheme.hpcc.gain"] {
        assert!(!is_known(key), "{key}");
    }
}

#[test]
fn a_former_name_loads_from_a_stored_run_and_is_otherwise_told_the_current_one() {
    for (former, current, value) in [
        ("switch.ecn.min", "switch.ecn.kmin", "30kB"),
        ("switch.ecn.max", "switch.ecn.kmax", "900kB"),
        ("switch.ecn.probability", "switch.ecn.pmax", "0.5"),
        ("switch.pause_threshold", "switch.xoff", "500kB"),
        ("switch.resume_gap", "switch.xon_offset", "5kB"),
        ("nic.connections", "nic.qps", "4"),
        ("nic.retransmit_timeout", "nic.rto", "2ms"),
        ("dependencies.notice_delay", "dependencies.out_of_band_delay", "3us"),
        ("topology.aggregation", "topology.spines", "4"),
        ("topology.aggregation_uplinks", "topology.spine_uplinks", "2"),
        ("topology.leaf_aggregation.delay", "topology.leaf_spine.delay", "2us"),
        ("topology.aggregation_core.delay", "topology.spine_core.delay", "2us"),
    ] {
        let new = resolved(CLOS, &[&format!("{current}={value}")]);
        assert_ne!(new, resolved(CLOS, &[]), "{former}");
        let mut stored = new.parse::<toml::Table>().unwrap();
        let mut table = &mut stored;
        for (old, name) in former.split('.').zip(current.split('.')) {
            if old != name {
                let moved = table.remove(name).unwrap();
                table.insert(old.to_owned(), moved);
                let set = format!("{former}={value}");
                assert_refused(load(CLOS, &[&set]), &set, &format!("write `{name}`"));
                break;
            }
            table = table[name].as_table_mut().unwrap();
        }
        assert_eq!(resolved(&stored.to_string(), &[]), new, "{former}");
    }
    let written = CLOS.replace("spines", "aggregation");
    assert_refused(load(&written, &[]), "s.toml:5", "write `spines`");
}

#[test]
fn the_later_layer_wins_whichever_names_the_layers_use() {
    // The profile sets `xon_offset` and `gain`.
    let sets = ["profile=hpcc-ns3", "switch.xon_offset=5kB", "scheme.dcqcn.dce_tcp_g=512"];
    assert_eq!(first_run(load(SMALL, &sets)).fabric.settings.switch.xon_offset, Bytes(5000));
    assert_eq!(dcqcn(&sets).gain, 0.5);
    assert_eq!(dcqcn(&["scheme.dcqcn.dce_tcp_g=512", "scheme.dcqcn.gain=0.25"]).gain, 0.25);
}

#[test]
fn two_names_for_one_key_in_one_layer_are_refused() {
    let both = format!("scheme.dcqcn = {{ gain = 0.5, dce_tcp_g = 512 }}\n{SMALL}");
    assert_refused(load(&both, &[]), "s.toml:1", "`dce_tcp_g` and `gain` are two names");
}

#[test]
fn an_error_points_at_the_alias_and_says_which_key_it_sets() {
    let set = "scheme.dcqcn.rpg_time_reset=1ns";
    assert_refused(load(SMALL, &[set]), set, "(`rpg_time_reset` sets `increase_period`)");
}

#[test]
fn nvidias_defaults_under_nvidias_names_are_our_defaults() {
    let table = "[scheme.dcqcn]
        rpg_time_reset = '300us'
        rpg_byte_reset = '2097088B'
        rpg_threshold = 1
        rpg_ai_rate = '5Mbps'
        rpg_hai_rate = '50Mbps'
        rpg_min_rate = '1Mbps'
        rpg_gd = 11
        rpg_min_dec_fac = 50
        rate_to_set_on_first_cnp = 0
        rate_reduce_monitor_period = '4us'
        clamp_tgt_rate = 0
        clamp_tgt_rate_after_time_inc = 1
        dce_tcp_g = 1019
        dce_tcp_rtt = '1us'
        initial_alpha_value = 1023
        min_time_between_cnps = '4us'";
    assert_eq!(resolved(&format!("{SMALL}{table}"), &[]), resolved(SMALL, &[]));
}

#[test]
fn each_of_nvidias_names_sets_its_own_parameter_under_any_label_that_is_based_on_dcqcn() {
    let values = "rpg_time_reset=55us rpg_byte_reset=0 rpg_threshold=5 rpg_ai_rate=50Mbps \
                  rpg_hai_rate=1Gbps rpg_min_rate=7Mbps rate_to_set_on_first_cnp=40Gbps \
                  rate_reduce_monitor_period=8us clamp_tgt_rate=1 dce_tcp_g=768 dce_tcp_rtt=2us \
                  initial_alpha_value=512 min_time_between_cnps=3us";
    let expected = Dcqcn {
        sends_cnps: true,
        increase_period: Duration::from_micros(55),
        increase_bytes: Bytes(0),
        fast_recovery_steps: 5,
        additive_increase: Rate::from_mbps(50.0),
        hyper_increase: Rate::from_gbps(1.0),
        min_rate: Rate::from_mbps(7.0),
        rate_on_first_cnp: Some(Rate::from_gbps(40.0)),
        cut_period: Duration::from_micros(8),
        clamp_target: true,
        gain: 0.25,
        alpha_period: Duration::from_micros(2),
        initial_alpha: 0.5,
        cnp_interval: Duration::from_micros(3),
    };
    for label in ["dcqcn", "dcqcn-window", "mine"] {
        let mut sets = Vec::from_iter(values.split(' ').map(|it| format!("scheme.{label}.{it}")));
        sets.extend([format!("schemes=['{label}']"), "scheme.mine.base=dcqcn".to_owned()]);
        assert_eq!(dcqcn(&Vec::from_iter(sets.iter().map(String::as_str))), expected, "{label}");
    }
    assert_eq!(dcqcn(&["scheme.dcqcn.rate_to_set_on_first_cnp=0Mbps"]).rate_on_first_cnp, None);
}

#[test]
fn a_value_that_could_be_misread_under_nvidias_name_is_refused_with_the_reason() {
    for (set, words) in [
        ("dcqcn.rpg_ai_rate=50", "write \"50Mbps\""),
        ("dcqcn.rpg_time_reset='300'", "write \"300us\""),
        ("dcqcn.rpg_byte_reset=32767", "write \"2097088B\""),
        ("dcqcn.dce_tcp_g=0.0039", "give a fraction as `gain`"),
        ("dcqcn.initial_alpha_value=1.0", "counts 1024ths"),
        ("dcqcn.clamp_tgt_rate=2", "write 0 or 1"),
        ("dcqcn.rpg_gd=10", "α / 2"),
        ("dcqcn-paper.rpg_ai_rate=50Mbps", "as in `scheme.dcqcn.rpg_ai_rate`"),
        ("hpcc.rpg_ai_rate=50Mbps", "unknown key `rpg_ai_rate`"),
    ] {
        let set = format!("scheme.{set}");
        assert_refused(load(SMALL, &[&set]), &set, words);
    }
}

#[test]
fn both_ends_of_a_range_that_the_reference_gives_are_accepted() {
    let reference = include_str!("../../../../docs/settings.md");
    for key in ["scheme.dcqcn.dce_tcp_g", "scheme.dcqcn.initial_alpha_value", "switch.ecn.pmax"] {
        let start = format!("| `{}` |", key.rsplit('.').next().unwrap());
        let row = reference.lines().find(|line| line.starts_with(&start)).unwrap();
        let words = Vec::from_iter(row.split([' ', ',', '.']));
        for range in words.windows(4).filter(|it| it[0] == "from" && it[2] == "to") {
            for end in [range[1], range[3]] {
                load(SMALL, &[&format!("{key}={end}")]).expect(row);
            }
        }
    }
}

#[test]
fn other_words_of_the_field_are_answered_with_the_key_that_was_meant() {
    for (set, words) in [
        ("switch.xon=8kB", "`switch.xon_offset`"),
        ("switch.kmin=8kB", "did you mean `switch.ecn.kmin`?"),
        ("switch.ecn.enabled=false", "`switch.leaf.ecn.enabled`"),
        ("cbfc.packet_overhead=200", "a whole number from -128 to 127"),
        ("nic.qps_per_pair=4", "`nic.qps`"),
        ("nic.retransmit_timout=1ms", "did you mean `rto`?"),
        ("topology.spine=4", "did you mean `spines`?"),
        ("requirements.fct_p99=1ms", "FCT slowdown"),
        ("scheme.dcqcn.RPG_AI_RATE_P1=5", "did you mean `rpg_ai_rate`?"),
        ("scheme.dcqcn.rp_hai_rate=5", "did you mean `rpg_hai_rate`?"),
        ("scheme.dcqcn.rpg_time_rest=5us", "did you mean `rpg_time_reset`?"),
    ] {
        assert_refused(load(CLOS, &[set]), set, words);
    }
}

#[test]
fn a_resolved_scenario_under_former_names_compares_equal() {
    let current = resolved(CLOS, &[]);
    let former = current.replace("\nspines", "\naggregation").replace("\nkmin", "\nmin");
    assert_ne!(former, current);
    assert_eq!(canonical_table(&former).unwrap(), current.parse().unwrap());
}

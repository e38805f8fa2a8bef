//! A setting that is not used as it was given, or that can have no effect, is warned of.

use crate::{SMALL, load};

fn warnings(sets: &[&str]) -> String {
    let sets = [&["schemes=['dcqcn']"], sets].concat();
    load(SMALL, &sets).unwrap().warnings().join("\n")
}

#[track_caller]
fn assert_warns(sets: &[&str], words: &str) {
    let warnings = warnings(sets);
    assert!(warnings.contains(words), "{warnings}");
}

#[test]
fn ordinary_settings_bring_no_warning() {
    assert_eq!(warnings(&["topology.rate=400Gbps", "switch.queue_limit=2MB"]), "");
    assert_eq!(warnings(&["topology.rate=400Gbps", "profile=hpcc-ns3"]), "");
    assert_eq!(warnings(&["switch.queue_limit=100kB", "schemes=['hpcc']"]), "");
}

#[test]
fn a_kmin_beyond_what_a_queue_can_hold() {
    assert_warns(&["switch.queue_limit=400kB"], "not below `switch.queue_limit` (400kB), so PFC");
    // Seven ports can each put 50 kB and a reserve of 4,096 B into one queue.
    assert_warns(&["switch.xoff=50kB"], "the 378672B that the buffer of leaf-0");
    assert_eq!(warnings(&["switch.xoff=60kB"]), "");
    assert_warns(&["switch.buffer=800kB"], "PFC pauses the senders before any packet is marked");
    assert_warns(&["switch.buffer=800kB", "priorities.lossless=[]"], "packets are dropped before");
}

#[test]
fn a_fabric_with_neither_pfc_nor_congestion_control() {
    assert_warns(&["schemes=['pfc-only']", "priorities.lossless=[]"], "neither PFC nor congestion");
    assert_eq!(warnings(&["schemes=['pfc-only']"]), "");
    assert_eq!(warnings(&["priorities.lossless=[]"]), "");
}

#[test]
fn a_flowlet_gap_that_is_shorter_than_the_queueing_delay_under_go_back_n() {
    let of = |set: &str| {
        let scenario = "schemes = ['dcqcn']\n\
                        topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 4, spines = 2 }\n\
                        routing = { balance = 'adaptive-flowlet', flowlet_gap = '5us' }\n\
                        [[training]]\nranks = 8\nbytes = '1MB'\n";
        load(scenario, &[set]).unwrap().warnings().join("\n")
    };
    for set in ["routing.flowlet_gap=100us", "routing.balance=flowlet", "schemes=['hpcc']"] {
        assert!(of(set).contains("flowlets can overtake each other"), "{set}");
    }
    for set in
        ["routing.flowlet_gap=256us", "routing.balance=ecmp", "nic.recovery=selective-repeat"]
    {
        assert_eq!(of(set), "", "{set}");
    }
}

#[test]
fn a_timeout_that_is_shorter_than_the_round_trip() {
    assert_warns(&["nic.rto=2us"], "`nic.rto` (2us) is shorter than the longest round trip");
    assert_warns(&["nccl.rto=2us"], "`nccl.rto` (2us) is shorter than the longest round trip");
}

#[test]
fn thresholds_for_a_speed_that_no_port_has() {
    assert_warns(&["switch.ecn.by_rate.400Gbps.kmin=1kB"], "no switch has a 400Gbps port");
}

#[test]
fn an_alpha_that_a_profile_scales() {
    let sets = ["profile=hpcc-ns3", "topology.rate=400Gbps", "switch.alpha=0.25"];
    assert_warns(&sets, "which gives 1 on 400Gbps ports");
    assert_eq!(warnings(&[&sets[..], &["switch.alpha_scales_with_rate=true"]].concat()), "");
}

#[test]
fn a_min_rate_that_leaves_a_sender_nothing_to_give_up() {
    assert_warns(&["scheme.dcqcn.min_rate=100Gbps"], "it will never slow down");
}

#[test]
fn a_path_that_doca_rtt_always_takes_for_congested() {
    let with = |set| warnings(&["schemes=['doca-rtt']", "switch.buffer=100MB", set]);
    assert!(with("topology.delay=40us").contains("fall to their lowest rate"));
    assert_eq!(with("topology.delay=30us"), "");
}

#[test]
fn each_parameter_of_doca_rtt_that_is_too_low_is_named() {
    let with =
        |sets: &[&str]| warnings(&[&["schemes=['doca-rtt']", "switch.buffer=1GB"], sets].concat());
    let (long, raised) = ("topology.delay=200us", "scheme.doca-rtt.max_rtt=5ms");
    assert_eq!(with(&[long, raised]), "");
    let words = with(&[long, raised, "scheme.doca-rtt.initial_min_rtt=200us"]);
    assert!(words.ends_with("raise `scheme.doca-rtt.initial_min_rtt`"), "{words}");
    let slow = "nic.slow_receivers=[{ hosts = '0', rate = '200Mbps' }]";
    let read = "reads=[{ clients = '0', servers = '1-4', bytes = '1kB' }]";
    assert!(with(&[slow, read]).contains("`max_rtt` (150us) is too low"));
    assert!(!with(&[slow, read, raised]).contains("lowest rate"));
}

#[test]
fn doca_rtt_is_held_against_the_real_round_trip_whatever_the_nic_assumes() {
    let long = ["schemes=['doca-rtt']", "switch.buffer=1GB", "topology.delay=100us"];
    assert_warns(&long, "`max_rtt` (150us) is too low");
    let assuming = [&long[..], &["nic.base_rtt=13us"]].concat();
    assert_warns(&assuming, "`max_rtt` (150us) is too low");
    assert_warns(&assuming, "takes up to 405us, so raise `scheme.doca-rtt.max_rtt`");
}

#[test]
fn doca_rtt_is_said_to_collapse_only_at_a_slow_host_that_is_sent_data() {
    let read = "reads=[{ clients = '0', servers = '1-4', bytes = '1MB' }]";
    let with = |set: &str| {
        let scenario = load(SMALL, &["schemes=['doca-rtt']", read, set]).unwrap();
        let fabric = scenario.build("doca-rtt", 1).unwrap().fabric;
        fabric.parameter_out_of_range("doca-rtt").unwrap_or_default()
    };
    let fault = |host, lasts| {
        let keys = "kind = 'slow_receiver', at = '1s', rate = '100Mbps'";
        with(&format!("faults=[{{ {keys}, a = {host}, for = '{lasts}' }}]"))
    };
    let lasting =
        |host| with(&format!("nic.slow_receivers=[{{ hosts = '{host}', rate = '100Mbps' }}]"));
    for words in [lasting(7), lasting(1), fault(7, "1s"), fault(0, "1us")] {
        assert_eq!(words, "");
    }
    assert!(lasting(0).contains("fall to their lowest rate"));
    assert!(fault(0, "1s").contains("so senders may collapse while"));
}

#[test]
fn the_settings_of_a_mechanism_that_is_not_turned_on() {
    assert_warns(&["cbfc.credits=100"], "until you set `cbfc.enabled = true`");
    assert_warns(&["switch.fast_cnp.delay=3us"], "`switch.fast_cnp.enabled = true`");
    assert_eq!(warnings(&["cbfc.credits=100", "cbfc.enabled=false"]), "");
}

#[test]
fn a_watchdog_bound_that_slow_links_stretch() {
    assert_warns(&["topology.rate=10Mbps"], "for a `watchdog.bound` of 10ms");
}

#[test]
fn a_headroom_below_the_worst_case() {
    let sets = ["profile=ideal", "switch.headroom=45kB"];
    assert_warns(&sets, "gives port 1 of leaf-0 only 45kB, but up to 46kB can arrive");
    assert_warns(&["switch.headroom=99%"], "lossless packets may be dropped");
    assert_eq!(warnings(&["profile=ideal", "switch.headroom=45278B"]), "");
    assert_eq!(warnings(&["switch.headroom=1kB", "priorities.lossless=[]"]), "");
}

#[test]
fn a_shared_headroom_that_can_run_out() {
    // Each of the eight ports can take 45,278 B.
    let with = |sets: &[&str]| warnings(&[&["profile=ideal"], sets].concat());
    assert_eq!(with(&["switch.shared_headroom=362224B"]), "");
    assert!(with(&["switch.shared_headroom=362223B"]).contains("gives leaf-0 only 360kB"));
    let uneven = with(&["switch.shared_headroom=362224B", "switch.slices=3"]);
    assert!(uneven.contains("slice 1 of leaf-0 only 120kB, but its ports can take 140kB"));
    assert_eq!(with(&["switch.shared_headroom=362224B", "switch.headroom=1MB"]), "");
    assert_eq!(with(&["switch.shared_headroom=auto", "switch.slices=3"]), "");
}

#[test]
fn a_kmin_beyond_what_a_lossy_queue_can_take_of_its_slice() {
    let sets = ["switch.buffer=2MB", "priorities.lossless=[]"];
    assert_eq!(warnings(&sets), "");
    assert_warns(&[&sets[..], &["switch.slices=4"]].concat(), "the 250kB that the buffer");
}

#[test]
fn an_oversubscription_that_no_whole_number_of_uplinks_gives() {
    let of = |sets: &[&str]| {
        let scenario = "schemes = ['dcqcn']\n\
                        servers = { count = 32, gpus = 2 }\n\
                        topology = { kind = 'rail-optimised', servers_per_leaf = 8 }\n\
                        reads = [{ clients = '0', servers = '8-15', bytes = '1MB' }]";
        load(scenario, sets).unwrap().warnings().join("\n")
    };
    assert_eq!(of(&["topology.oversubscription=4"]), "");
    let rounded = of(&["topology.oversubscription=5"]);
    assert!(
        rounded.contains("`topology.oversubscription` is 5, but") && rounded.contains("4.00:1")
    );
    let pods = ["topology.pods=2", "topology.spines=4"];
    assert_eq!(of(&[&pods[..], &["topology.spine_oversubscription=2"]].concat()), "");
    assert!(
        of(&[&pods[..], &["topology.spine_oversubscription=7"]].concat()).contains("is 7, but")
    );
}

#[test]
fn too_little_headroom_is_blamed_on_the_key_that_is_in_force() {
    for table in ["switch", "switch.leaf"] {
        for key in ["headroom", "shared_headroom"] {
            assert_warns(&[&format!("{table}.{key}=10%")], &format!("`{table}.{key}` gives"));
        }
    }
}

//! The promises on drops and pauses, where a fault or a NIC makes frames slower than their cable.

use serde_json::Value;

use crate::harness::TestDir;

/// Runs the scenario, and returns its summary once it has finished with every promise kept.
#[track_caller]
fn finish_without_drops(test_dir: &TestDir, flags: &str) -> Value {
    test_dir.call(&format!("run scenario.toml --out o --threads 2 {flags}")).exits(0);
    test_dir.call("check o").exits(0);
    let run = test_dir.run_folder("o", "pfc-only", 1);
    assert_eq!(run.rows("drops").len(), 0);
    run.summary()
}

#[test]
fn a_pause_outlasts_a_refresh_that_waits_behind_a_frame_on_a_slow_link() {
    for (quanta, payload) in [(150, "4KiB"), (1024, "4KiB"), (2048, "9000B")] {
        let test_dir = TestDir::with_scenario(&format!(
            "schemes = ['pfc-only']\npfc.quanta = {quanta}\npacket.payload = '{payload}'\nswitch.xoff = '50kB'
             topology = {{ kind = 'clos', hosts_per_leaf = 8, leaves = 2, spines = 1, leaf_uplinks = 1 }}
             nic.slow_receivers = [{{ hosts = [0], rate = '1Gbps' }}]
             reads = [{{ clients = '0', servers = '8-9', bytes = '1MiB' }},
                      {{ clients = '8', servers = '1-2', bytes = '4MiB' }}]
             faults = [{{ kind = 'slow_link', a = 'leaf-0', b = 'spine-0', rate = '6.25Gbps', at = '0us' }}]"
        ));
        finish_without_drops(&test_dir, "");
    }
}

#[test]
fn a_pause_outlasts_a_refresh_that_waits_behind_a_frame_of_a_slow_nic() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\npfc.quanta = 256\ntopology = { kind = 'star', hosts = 3 }
         nic = { efficiency = 0.25, slow_receivers = [{ hosts = [0], rate = '1Gbps' }] }
         reads = [{ clients = '0', servers = '1', bytes = '2MiB' },
                  { clients = '2', servers = '0', bytes = '16MiB' }]",
    );
    finish_without_drops(&test_dir, "");
}

#[test]
fn the_watchdog_waits_for_the_answer_of_a_healthy_switch_on_a_slow_link() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\nwatchdog.bound = '200us'\nswitch.xoff = '50kB'
         topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 2, spines = 1, leaf_uplinks = 1, rate = '25Gbps' }
         nic.slow_receivers = [{ hosts = [0, 8], rate = '500Mbps' }]
         reads = [{ clients = '0', servers = '8-9', bytes = '1MiB' },
                  { clients = '8', servers = '1-2', bytes = '1MiB' }]
         faults = [{ kind = 'slow_link', a = 'leaf-0', b = 'spine-0', rate = '1575Mbps', at = '0us' }]",
    );
    assert_eq!(finish_without_drops(&test_dir, "")["watchdog"]["storms"], 0);
}

#[test]
fn a_bound_that_a_slow_link_makes_impossible_is_refused_for_one_that_holds() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\nwatchdog.bound = '1ms'\ntopology = { kind = 'star', hosts = 257 }
         reads = [{ clients = '0', servers = '1-256', bytes = '256KiB' }]
         faults = [{ kind = 'slow_link', a = 'leaf-0', b = 0, rate = '6.25Gbps', at = '0us' }]",
    );
    test_dir.call("run scenario.toml --out tight --threads 2").exits(2);
    let summary = test_dir.run_folder("tight", "pfc-only", 1).summary();
    assert_eq!(summary["reason"], "bound_too_tight");
    let safe_ns = &summary["pause"]["safe_bound_ns"];
    finish_without_drops(&test_dir, &format!("--set watchdog.bound={safe_ns}ns"));
}

#[test]
fn a_frame_on_a_slow_link_or_from_a_slow_nic_is_not_taken_for_a_deadlock() {
    for slowness in [
        "topology.rate = '10Gbps'
         faults = [{ kind = 'slow_link', a = 0, b = 'leaf-0', rate = '625Mbps', at = '0us' }]",
        "topology.rate = '100Mbps'\nnic.efficiency = 0.25\nswitch.headroom = 'auto'",
    ] {
        let test_dir = TestDir::with_scenario(&format!(
            "schemes = ['pfc-only']\nprofile = 'hpcc-ns3'\npacket.payload = '9000B'
             topology.kind = 'star'\ntopology.hosts = 3\n{slowness}
             reads = [{{ clients = '0', servers = '1-2', bytes = '200KiB' }}]"
        ));
        assert_eq!(finish_without_drops(&test_dir, "")["messages"]["delivered"], 2);
    }
}

#[test]
fn a_message_that_is_alone_has_its_ideal_time_on_a_slow_nic() {
    for topology in
        ["kind = 'star', hosts = 2", "kind = 'clos', hosts_per_leaf = 1, leaves = 2, spines = 1"]
    {
        for bytes in ["100B", "10kB", "4MiB"] {
            let test_dir = TestDir::with_scenario(&format!(
                "schemes = ['pfc-only']\nnic = {{ efficiency = 0.45, reaction = '30us' }}
                 topology = {{ {topology} }}\nreads = [{{ clients = '0', servers = '1', bytes = '{bytes}' }}]"
            ));
            finish_without_drops(&test_dir, "");
            let run = test_dir.run_folder("o", "pfc-only", 1);
            assert_eq!(run.column("messages", "acked_ns"), run.column("messages", "ideal_ns"));
        }
    }
}

/// The link is slower than the sender's pacer at first, so the sender is always ready when its port is.
#[test]
fn a_sender_keeps_to_its_pacer_when_its_slow_link_recovers() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\nscheme.dcqcn.increase_bytes = '0B'\ntopology = { kind = 'star', hosts = 3 }
         reads = [{ clients = '0', servers = '1-2', bytes = '20MB' }]
         faults = [{ kind = 'slow_link', a = 1, b = 'leaf-0', rate = '6.25Gbps', \
                     at = '500us', for = '20us', every = '50us', times = 20 }]",
    );
    // A QP that is traced decides on each packet by itself, and host 0 sends nothing.
    let [in_bursts, one_by_one] = ["0-0", "1-2"].map(|hosts| {
        let run = format!("run scenario.toml --out {hosts} --set records.trace_from={hosts}");
        test_dir.call(&run).exits(0);
        test_dir.run_folder(hosts, "dcqcn", 1).export("messages")
    });
    assert_eq!(in_bursts, one_by_one);
}

#[test]
fn a_slow_link_at_another_time_does_not_delay_the_watchdog() {
    let later =
        ", { kind = 'slow_link', a = 0, b = 'leaf-0', rate = '625Mbps', at = '10s', for = '1us' }";
    let [without, with] = ["", later].map(|later| {
        let test_dir = TestDir::with_scenario(&format!(
            "schemes = ['pfc-only']\nwatchdog.bound = '150us'
             topology = {{ kind = 'star', hosts = 3, rate = '10Gbps' }}
             reads = [{{ clients = '0', servers = '1', bytes = '1MB' }}]
             faults = [{{ kind = 'pause_storm', a = 0, at = '100us', for = '3ms' }}{later}]"
        ));
        test_dir.call("run scenario.toml --out o").exits(0);
        test_dir.run_folder("o", "pfc-only", 1).export("pauses")
    });
    assert_eq!(without, with);
}

#[test]
fn explain_takes_a_slow_nics_sending_for_sending() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\nnic.efficiency = 0.45\ntopology = { kind = 'star', hosts = 2 }
         reads = [{ clients = '0', servers = '1', bytes = '16MiB' }]\nrequirements.read_p99 = 'under 2ms'",
    );
    finish_without_drops(&test_dir, "");
    for (flags, wrong) in [("", "under one round trip"), ("--causes", "on idle links")] {
        let said = test_dir.call(&format!("explain o {flags}")).exits(0).stdout;
        assert!(!Vec::from_iter(said.split_whitespace()).join(" ").contains(wrong), "{said}");
    }
}

//! Runs with one digest have one share of time paused, whatever is known of their paths.

use serde_json::Value;

use crate::harness::TestDir;

/// The digest and the `paused_share` of the load `job` on each seed.
fn shares(test_dir: &TestDir, flags: &str) -> Vec<(Value, f64)> {
    let printed = test_dir.call(&format!("run scenario.toml --json --threads 2 {flags}")).stdout;
    let runs = serde_json::from_str::<Value>(&printed).unwrap()["runs"].take();
    let share = |run: &Value| {
        (run["summary"]["digest"].clone(), run["metrics"]["job.paused_share"].as_f64().unwrap())
    };
    runs.as_array().unwrap().iter().map(share).collect()
}

#[track_caller]
fn assert_alike(expected: &[(Value, f64)], found: &[(Value, f64)], case: &str) {
    for (expected, found) in expected.iter().zip(found) {
        assert!(
            expected.0 == found.0 && (expected.1 - found.1).abs() < 0.05,
            "{case}: {found:?} for {expected:?}"
        );
    }
}

#[test]
fn a_qp_that_timeouts_move_is_followed_also_if_paths_are_recorded_or_there_are_faults() {
    // A bad cable makes timeouts move the job's QP, and a slow receiver keeps one uplink paused.
    for (server, client, loss, rto, seeds) in
        [(0, 8, 0.5, "100us", "--seeds 8"), (8, 0, 0.9, "300us", "--seed 30 --seeds 26")]
    {
        let test_dir = TestDir::with_scenario(&format!(
            "schemes = ['pfc-only']
            switch.xoff = '50kB'
            nic = {{ rto = '{rto}', slow_receivers = [{{ hosts = '4', rate = '10Gbps' }}] }}
            reads = [
                {{ servers = '1', clients = '4', bytes = '10MB', tag = 'slow' }},
                {{ servers = '{server}', clients = '{client}', bytes = '4kB', count = 20, every = '300us', tag = 'job' }},
            ]
            [topology]
            kind = 'clos'
            leaves = 3
            hosts_per_leaf = 4
            spines = 2
            leaf_uplinks = 2
            links = [{{ a = 'leaf-2', b = 'spine-0', loss = {loss} }}]"
        ));
        let plain = shares(&test_dir, seeds);
        assert!(plain.iter().any(|it| it.1 > 0.5) && plain.iter().any(|it| it.1 < 0.05));
        for set in
            ["records.paths=true", "faults=[{kind='slow_sender',a=11,rate='10Gbps',at='100s'}]"]
        {
            assert_alike(&plain, &shares(&test_dir, &format!("{seeds} --set {set}")), set);
        }
    }
}

#[test]
fn a_sprayed_load_is_not_charged_for_pauses_that_its_acks_bypass() {
    // Host 1 is a server of an incast, so its own port is paused, but not on the priority of ACKs.
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 12 }
        switch.xoff = '50kB'
        nic = { ack_priority = 6, recovery = 'selective-repeat' }
        reads = [
            { servers = '1,3-11', clients = '0', bytes = '4MB' },
            { servers = '2', clients = '1', bytes = '20MB', tag = 'job' },
        ]",
    );
    let hashed = shares(&test_dir, "");
    assert_eq!(hashed[0].1, 0.0);
    assert_alike(&hashed, &shares(&test_dir, "--set routing.balance=spray"), "spraying");
}

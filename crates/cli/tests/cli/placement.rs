//! Where the nodes run changes nothing that is recorded.

use std::collections::BTreeSet;

use fabric_records::{FaultKind, Incident, Run};

use crate::harness::{INCAST, RunFolder, TestDir};
use crate::random_scenario;
use crate::side_by_side::check_seeds;

/// Runs `scenario.toml` on one thread and in each of `placements`, and returns the first run.
pub fn same_everywhere<'a>(
    test_dir: &'a TestDir,
    scheme: &str,
    placements: &[&str],
) -> RunFolder<'a> {
    let run = |placement: &str| {
        let out = placement.replace(['-', ' '], "");
        let ended =
            test_dir.call(&format!("run scenario.toml --scheme {scheme} --out {out} {placement}"));
        let seed = Run::find(&test_dir.path(&out)).unwrap()[0].summary.seed;
        let run = test_dir.run_folder(&out, scheme, seed);
        // A deadlock is a result like any other.
        let is_deadlocked = ended.code == Some(3) && run.summary()["reason"] == "deadlock";
        ended.exits(if is_deadlocked { 3 } else { 0 });
        assert_eq!(run.summary()["attempts"], 1, "{placement}");
        run
    };
    let alone = run("--threads 1");
    placements.iter().for_each(|placement| run(placement).assert_same_result_as(&alone));
    alone
}

/// `SCENARIO_SEEDS=100..200` tries other seeds.
#[test]
fn random_scenarios_give_the_same_records_in_every_placement() {
    let schemes = random_scenario::DRAWN_SCHEMES;
    let seeds = random_scenario::seeds("SCENARIO_SEEDS", 0..15);
    let seen = check_seeds("SCENARIO_SEEDS", seeds.clone(), |seed| {
        let scheme = schemes[seed as usize % schemes.len()];
        let test_dir = TestDir::new();
        random_scenario::write(&test_dir, seed);
        let threads = format!("--threads {}", 2 + seed % 3);
        let processes = format!("--processes {}", 1 + seed % 7);
        let run =
            same_everywhere(&test_dir, scheme, &[&threads, &processes, "--processes per-node"]);

        test_dir.call(&format!("run {}/scenario.toml --out again", run.dir));
        assert_eq!(test_dir.run_folder("again", scheme, 1).digest(), run.digest(), "when repeated");
        let summary = run.summary();
        let troubles = ["/pause/frames", "/drops/overflow", "/drops/lossy", "/drops/link_error"];
        Vec::from_iter(troubles.into_iter().filter(|&field| summary.pointer(field).unwrap() != 0))
    });
    let seen = BTreeSet::from_iter(seen.concat());
    let is_a_replay = seeds.count() == 1;
    assert!(is_a_replay || seen.len() == 4, "these scenarios are too tame: they had only {seen:?}");
}

#[test]
fn rccc_gives_the_same_records_in_every_placement() {
    for seed in 0..3 {
        let test_dir = TestDir::new();
        random_scenario::write(&test_dir, seed);
        same_everywhere(&test_dir, "rccc", &["--threads 3", "--processes 2"]);
    }
}

/// `FAULT_SEEDS=100..200` tries other seeds. They are the campaign's.
#[test]
fn faults_give_the_same_records_in_every_placement() {
    let (mut kinds, mut incidents) = (BTreeSet::new(), BTreeSet::new());
    let seeds = random_scenario::seeds("FAULT_SEEDS", 0..12);
    let seen = check_seeds("FAULT_SEEDS", seeds.clone(), |seed| {
        let test_dir = TestDir::new();
        let (_, scheme) = random_scenario::write_with_faults(&test_dir, seed);
        let threads = format!("--threads {}", 2 + seed % 3);
        let patient = TestDir::new();
        random_scenario::write_with_faults(&patient, seed);
        same_everywhere(&patient, scheme, &[&threads]);

        // Processes meet for every window, and a node that pauses for ever fills very many of them.
        let scenario = std::fs::read_to_string(test_dir.path("scenario.toml")).unwrap();
        test_dir.write("scenario.toml", scenario.replace("after = '400ms'", "after = '5ms'"));
        let processes = ["--processes per-node", "--processes 3"][seed as usize % 2];
        let run = same_everywhere(&test_dir, scheme, &[&threads, processes]);

        test_dir.call(&format!("run {}/scenario.toml --out again", run.dir));
        assert_eq!(
            test_dir.run_folder("again", scheme, seed + 1).digest(),
            run.digest(),
            "when repeated"
        );
        (run.rows("faults"), run.rows("watchdog"))
    });
    for (faults, watchdog) in seen {
        kinds.extend(faults.iter().map(|row| row["kind"].clone()));
        incidents.extend(watchdog.iter().map(|row| row["incident"].clone()));
    }
    let mut findings = Incident::ALL.iter().filter(|incident| incident.is_finding());
    let has_all = kinds.len() == FaultKind::ALL.iter().filter(|it| !it.degrades_links()).count()
        && findings.all(|finding| incidents.contains(finding.name()));
    assert!(seeds.count() == 1 || has_all, "these are too tame: only {kinds:?} and {incidents:?}");
}

#[test]
fn neighbours_that_both_send_more_than_a_socket_holds_do_not_block_each_other() {
    // Switches 32 and 33 hold the hosts. Both hang on 34, so their own socket is off the tree.
    let mut links: Vec<_> = (0..32).map(|host| (host, 32 + host / 16)).collect();
    links.extend([(32, 33); 64].into_iter().chain([(32, 34), (33, 34)]));
    let lines: String = links.iter().map(|(a, b)| format!("{a} {b} 800Gbps 16us 0\n")).collect();
    let flows: String =
        (0..32).map(|src| format!("{src},{},512000,0\n", (src + 16) % 32)).collect();
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'file', file = 'topology.txt' }\nflows = [{ file = 'flows.csv' }]\n\
         packet.payload = '256B'\nswitch.buffer = '2GB'\n",
    );
    test_dir.write("topology.txt", format!("35 3 {}\n32 33 34\n{lines}", links.len()));
    test_dir.write("flows.csv", format!("src,dst,bytes,start_ns\n{flows}"));

    let run = same_everywhere(&test_dir, "pfc-only", &["--processes per-node"]);

    // So 32,000 packets went each way within two 16 µs windows, at over 20 bytes of mail each.
    // A Linux socket holds 213 kB.
    assert!(run.column("messages", "delivered_ns").iter().all(|&at| at < (3 + 2) * 16_000));
}

#[test]
fn a_deadlock_is_diagnosed_alike_in_every_placement() {
    // Five switches in a ring, and each host sends two switches on.
    let link = |a, b| format!("{a} {b} 100Gbps 1us 0\n");
    let links: String = (0..5).map(|n| link(n, 5 + n) + &link(5 + n, 5 + (n + 1) % 5)).collect();
    let flows: String = (0..5).map(|n| format!("{n},{},10000000,0\n", (n + 2) % 5)).collect();
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'file', file = 'ring.txt' }\nflows = [{ file = 'flows.csv' }]\n\
         switch.queue_limit = '30kB'\nwatchdog.action = 'off'\n",
    );
    test_dir.write("ring.txt", format!("10 5 10\n5 6 7 8 9\n{links}"));
    test_dir.write("flows.csv", format!("src,dst,bytes,start_ns\n{flows}"));

    let run = same_everywhere(&test_dir, "pfc-only", &["--threads 3", "--processes per-node"]);

    let summary = run.summary();
    assert_eq!([&summary["status"], &summary["reason"]], ["incomplete", "deadlock"]);
    let diagnosis = summary["diagnosis"].to_string();
    assert!(diagnosis.contains("cycle") && diagnosis.contains("message 0 from host-0"));

    let watched = TestDir::with_scenario(include_str!("../../../../scenarios/deadlock.toml"));
    let run = same_everywhere(&watched, "dcqcn", &["--threads 3", "--processes 2"]);
    assert_ne!(run.summary()["watchdog"]["deadlocks"], 0);
}

#[test]
fn every_scheme_and_seed_has_a_digest_of_its_own() {
    let test_dir = TestDir::with_scenario(INCAST);
    let sets = "--set reads.count=3 --set reads.within=100us";
    test_dir
        .call(&format!("run scenario.toml --scheme dcqcn,hpcc,pfc-only --seeds 3 --out o {sets}"))
        .exits(0);

    let digests = ["dcqcn", "hpcc", "pfc-only"]
        .map(|scheme| [1, 2, 3].map(|seed| test_dir.run_folder("o", scheme, seed).digest()));
    assert_eq!(BTreeSet::from_iter(digests.concat()).len(), 9);
}

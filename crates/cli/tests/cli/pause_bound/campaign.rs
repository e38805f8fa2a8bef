//! Under slow receivers and large incasts, a scenario keeps its bound or is refused for good reason.
//!
//! `BOUND_SEEDS=0..10000` tries other seeds, as `LATENCY_BOUND_SEEDS` does for the test with
//! latencies. `CAMPAIGN_THREADS` limits the cores.

use std::collections::BTreeMap;

use fabric_check::CheckStatus;
use fabric_records::{MessageRow, Outcome, Run, Summary};
use fabric_scenario::Scenario;

use super::generator::{Drawn, draw};
use crate::campaign::{Troubles, rows, run_scenario, try_all, try_on_test_dir};
use crate::harness::TestDir;
use crate::random_scenario::{
    AMPLE_BUFFER_KB, buffer_settings, least_from, load_with_limits, seeds,
};

/// The watchdog releases each port after 0.7 of the bound, so it needs 1.43 rounds of frames in a
/// bound. A refusal with more than this many is the watchdog's failure, and not the scenario's.
const ENOUGH_ROUNDS: f64 = 2.0;

#[test]
fn every_accepted_scenario_keeps_its_bound_and_every_refusal_names_one_that_holds() {
    let seeds = seeds("BOUND_SEEDS", 0..100);
    let count = seeds.clone().count();
    let seeds_with: BTreeMap<_, _> = try_all(seeds, |seed| {
        try_on_test_dir("BOUND_SEEDS", seed, |test_dir| try_scenario(test_dir, &draw(seed)))
    });
    for trouble in ["accepted, and served by the watchdog", "slow receiver", "over 100 hosts"] {
        assert!(count < 100 || seeds_with[trouble] >= count / 10, "too few have had: {trouble}");
    }
}

/// In these, a receiver of about 50 Mb/s has more data queued than it takes in while a last try
/// waits for its answer.
#[test]
fn seeds_that_once_failed_messages_behind_a_slow_receiver_deliver_them_all() {
    for seed in [604, 909, 1529] {
        try_all(seed..seed + 1, |seed| {
            try_on_test_dir("BOUND_SEEDS", seed, |test_dir| try_scenario(test_dir, &draw(seed)))
        });
    }
}

/// The watchdog lends only from a port's own slice, and cannot count on headroom that is shared.
#[test]
fn the_bound_is_kept_in_sliced_buffers_and_with_shared_headroom() {
    try_all(seeds("SLICED_BOUND_SEEDS", 0..30), |seed| {
        let mut drawn = draw(seed);
        drawn.text.insert_str(0, &buffer_settings::draw(seed, &buffer_settings::SUFFICIENT));
        try_on_test_dir("SLICED_BOUND_SEEDS", seed, |test_dir| try_scenario(test_dir, &drawn))
    });
}

#[test]
fn the_same_holds_whatever_the_latencies_of_switches_and_nics() {
    try_all(seeds("LATENCY_BOUND_SEEDS", 0..30), |seed| {
        let (mut drawn, mut rng) = (draw(seed), fastrand::Rng::with_seed(!seed));
        for key in ["switch.latency", "nic.send_latency", "nic.receive_latency"] {
            let nanos = rng.choice([0, 300, 900, 5_000]).unwrap();
            drawn.text.insert_str(0, &format!("{key} = '{nanos}ns'\n"));
        }
        try_on_test_dir("LATENCY_BOUND_SEEDS", seed, |test_dir| try_scenario(test_dir, &drawn))
    });
}

/// `CBFC_BOUND_SEEDS=0..1000` tries other seeds.
#[test]
fn the_same_holds_with_credits_in_place_of_pfc() {
    let seeds_with = try_all(seeds("CBFC_BOUND_SEEDS", 0..20), |seed| {
        let mut drawn = draw(seed);
        let lines = drawn.text.lines().filter(|it| !it.starts_with("switch.queue_limit"));
        drawn.text = Vec::from_iter(["cbfc.enabled = true"].into_iter().chain(lines)).join("\n");
        try_on_test_dir("CBFC_BOUND_SEEDS", seed, |test_dir| try_scenario(test_dir, &drawn))
    });
    assert!(seeds_with["accepted, and served by the watchdog"] > 0);
}

fn try_scenario(test_dir: &TestDir, drawn: &Drawn) -> Result<Troubles, String> {
    if let Some(ring) = &drawn.ring {
        test_dir.write("topology.txt", ring);
    }
    let load = |bound_us, buffer_kb| load_with_limits(test_dir, &drawn.text, bound_us, buffer_kb);
    load(100_000, 100 * AMPLE_BUFFER_KB)?;
    let buffer_kb = least_from(drawn.buffer_kb, |kb| load(100_000, kb).is_ok());
    let run = |scenario: Scenario, name| run_scenario(test_dir, &scenario, drawn.scheme, name).1;

    // Only a bound under twelve round trips of a link is refused before the run.
    let bound_us = least_from(drawn.bound_us, |us| load(us, buffer_kb).is_ok());
    let first = run(load(bound_us, buffer_kb)?, "first");
    let is_refused = first.summary.reason.as_deref() == Some(Summary::BOUND_TOO_TIGHT);
    let last = if is_refused {
        if bound_us as f64 >= ENOUGH_ROUNDS * drawn.round_us {
            return Err(format!("It is refused, though a round takes {:.0} us.", drawn.round_us));
        }
        let named_ns = first.summary.pause.safe_bound_ns.ok_or("It names no bound.")?;
        let again = run(load(named_ns.div_ceil(1000), buffer_kb)?, "again");
        load(bound_us, buffer_kb)?;
        again
    } else {
        first
    };
    keeps_every_promise(&last)?;

    // No fault is permanent, so the watchdog must let every message through.
    if let failed @ 1.. = undelivered(&last) {
        return Err(format!("{failed} messages on lossless priorities were not delivered."));
    }
    Ok(vec![
        ("refused", is_refused),
        (
            "refused, though one round of frames fits in the bound",
            is_refused && drawn.round_us < bound_us as f64,
        ),
        (
            "accepted, though one round of frames does not fit",
            !is_refused && drawn.round_us > bound_us as f64,
        ),
        ("accepted, and served by the watchdog", !is_refused && last.summary.watchdog.releases > 0),
        ("deadlock reported", last.summary.watchdog.deadlocks > 0),
        ("slow receiver", drawn.has_slow_receiver),
        ("over 100 hosts", drawn.hosts > 100),
        ("several lossless priorities", drawn.priorities > 1),
        ("faults", drawn.has_faults),
    ])
}

fn keeps_every_promise(run: &Run) -> Result<(), String> {
    let report = fabric_check::check(run).unwrap();
    if report.status() != CheckStatus::Kept {
        return Err(format!("{report}\n{}", run.summary.diagnosis.join("\n")));
    }
    Ok(())
}

/// How many messages on lossless priorities did not arrive.
fn undelivered(run: &Run) -> usize {
    let is_lossless = |row: &MessageRow| run.summary.lossless_priorities.contains(&row.priority);
    let messages = rows::<MessageRow>(run).into_iter().filter(is_lossless);
    messages.filter(|row| row.outcome != Outcome::Delivered).count()
}

//! Any number of threads gives the same records as one thread. The tuner would soon reduce a fabric
//! this small to one thread, so these tests script the number of threads.

use std::ops::Range;

use fabric_engine::{Placement, SpareCores};
use fastrand::Rng;

use crate::harness::{Results, Setup, flow};

const SCHEMES: [&str; 4] = ["dcqcn", "hpcc", "credit", "pfc-only"];
const RATES: [&str; 3] = ["25Gbps", "100Gbps", "400Gbps"];
/// The delays of cables between switches. They are not shorter, because on a busy machine each
/// lookahead between threads can cost a time slice of the kernel's scheduler.
const DELAYS: [&str; 4] = ["400ns", "1us", "3us", "20us"];
const HOST_DELAYS: [&str; 3] = ["0ns", "10ns", "1us"];
const HOSTS: u32 = 12;

/// Checks that the digest is the same on one thread, on four, and on a number of threads that
/// changes at every barrier, and returns the results.
#[track_caller]
fn same_on_every_thread_count(setup: &Setup) -> Results {
    let alone = setup.run();
    assert!(alone.summary().digest.is_some());
    for counts in [vec![4], vec![3, 2, 4, 1]] {
        let together = setup.run_on(&Placement::ScriptedThreadCounts(counts.clone()));
        assert_eq!(together.summary().placement, "4 threads");
        assert_eq!(together.summary().digest, alone.summary().digest, "on {counts:?} threads");
    }
    alone
}

/// Four leaves under two or three spines, with no two cables alike, and sometimes a link between
/// two leaves.
fn uneven_fabric(rng: &mut Rng) -> Setup {
    let (leaves, spines) = (HOSTS..HOSTS + 4, HOSTS + 4..HOSTS + rng.u32(6..8));
    let mut ends = Vec::from_iter((0..HOSTS).map(|host| (host, HOSTS + host % 4)));
    ends.extend(leaves.flat_map(|leaf| spines.clone().map(move |spine| (leaf, spine))));
    ends.extend(rng.bool().then_some((HOSTS, HOSTS + 1)));
    let cable = |(a, b)| {
        let delay = if a < HOSTS { rng.choice(HOST_DELAYS) } else { rng.choice(DELAYS) };
        format!("{a} {b} {} {}", rng.choice(RATES).unwrap(), delay.unwrap())
    };
    Setup::graph(HOSTS, spines.end - HOSTS, &Vec::from_iter(ends.into_iter().map(cable)))
}

/// A random scenario with faults. Every third seed has no dependencies between flows, because the
/// engine then relies on there being no out-of-band event until a sender can first give up.
fn scenario_with_faults(seed: u64) -> Setup {
    let (rng, has_dependencies) = (&mut Rng::with_seed(seed), !seed.is_multiple_of(3));
    let fabric = uneven_fabric(rng).scheme(SCHEMES[seed as usize % SCHEMES.len()]);
    let flows = Vec::from_iter((0..60).map(|id| {
        let src = rng.u32(..HOSTS);
        let dst = (src + rng.u32(1..HOSTS)) % HOSTS;
        let after = (has_dependencies && id > 0 && rng.u8(..3) == 0).then(|| rng.u64(..id));
        let start_ns = if rng.bool() { 0 } else { rng.u64(..100_000) };
        flow(src, dst, rng.u64(1..200_000)).start_ns(start_ns).after(after)
    }));
    let faults = "count = 4, within = '60us', longest = '100us', permanent = 0.3";
    let ring = format!("ranks = '0-{}', bytes = '24kB', iterations = 1", rng.u32(1..4));
    (fabric.flows(flows).load("random_faults", faults).load("training", &ring))
        .set("seed", seed + 1)
        .set("switch.buffer", "256MB")
        .set("switch.queue_limit", "60kB")
        .set("routing.reconvergence", "30us")
        .set("nic.rto", "150us")
        .set("nic.give_up_after", "250us")
        .set("dependencies.out_of_band_delay", rng.choice(DELAYS).unwrap())
}

/// The seeds to try. Set `THREAD_COUNT_SEEDS=1000` in the environment to try more.
fn seeds() -> Range<u64> {
    0..std::env::var("THREAD_COUNT_SEEDS").map_or(6, |count| count.parse().unwrap())
}

#[test]
fn uneven_cables_dependencies_and_faults_give_the_same_records_on_every_thread_count() {
    let (mut failed, mut delivered) = (0, 0);
    for seed in seeds() {
        println!("seed {seed}");
        let results = same_on_every_thread_count(&scenario_with_faults(seed));
        failed += results.summary().messages.failed;
        delivered += results.summary().messages.delivered;
    }
    assert!(0 < failed && failed < delivered, "{failed} failed and {delivered} were delivered");
}

#[test]
fn threads_that_send_each_other_more_than_their_rings_hold_lose_nothing() {
    // A ring holds under a hundred arrivals, and each of these cables over five thousand.
    let hosts = (0..4).map(|host| format!("{host} {} 400Gbps 1us", 4 + host));
    let cables =
        (0..4).map(|number| format!("{} {} 400Gbps 40us", 4 + number, 4 + (number + 1) % 4));
    let setup = Setup::graph(4, 4, &Vec::from_iter(hosts.chain(cables)))
        .flows((0..4).map(|src| flow(src, src ^ 1, 4_000_000)))
        .set("packet.payload", "256B")
        .set("switch.buffer", "256MB");

    assert_eq!(same_on_every_thread_count(&setup).summary().messages.delivered, 4);
}

#[test]
fn the_first_out_of_band_event_is_in_time_though_it_is_faster_than_every_cable() {
    let cables = (0..4).flat_map(|host| [(host, 4 + host), (4 + host, 8)]);
    let cables = cables.map(|(a, b)| format!("{a} {b} 100Gbps 20us"));
    let setup = Setup::graph(4, 5, &Vec::from_iter(cables))
        .load("training", "ranks = '0-3', bytes = '24kB', iterations = 1")
        .load("faults", "kind = 'crash', a = 8, at = '1us'")
        .set("switch.buffer", "256MB")
        .set("nic.give_up_after", "250us")
        .set("dependencies.out_of_band_delay", "1us");

    let results = same_on_every_thread_count(&setup);
    assert_eq!(results.summary().messages.failed, results.summary().messages.total);
}

#[test]
fn a_run_that_borrows_spare_cores_gives_the_same_records_and_returns_the_cores() {
    let (setup, spare) = (scenario_with_faults(1), SpareCores::default());
    spare.give(5);

    let grown = setup.run_on(&Placement::Shared(spare.share(1, 4)));
    assert_eq!(grown.summary().digest, setup.run().summary().digest);
    assert_eq!(spare.take(usize::MAX), 5);
    let cores = std::thread::available_parallelism().unwrap().get();
    assert!(grown.summary().placement.starts_with(&format!("{} thread", cores.min(4))));
}

#[test]
fn pfc_frames_that_overtake_packets_in_the_pipelines_change_nothing() {
    for seed in 0..8 {
        let rng = &mut Rng::with_seed(!seed);
        let latencies = [(); 3].map(|()| rng.choice([0, 300, 700, 2_500]).unwrap());
        same_on_every_thread_count(&scenario_with_faults(seed).latencies(latencies));
    }
}

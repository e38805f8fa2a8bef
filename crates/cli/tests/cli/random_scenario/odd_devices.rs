//! The scenarios with faults again, with single switches that differ, slow hosts, storms of one priority and
//! reads among all hosts.

use std::fmt::Write;

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::pause_bound::SafeBound;
use fabric_scenario::Scenario;
use fastrand::Rng;

use super::{least_from, load_with_limits, write_with_faults};
use crate::harness::TestDir;

const OWN_KEYS: [&[&str]; 5] = [
    &["ecn.enabled = false", "ecn = { kmin = '2kB', kmax = '20kB' }"],
    &["cell = '144B'", "cell = '420B'"],
    &["alpha = 0.01", "alpha = 2", "xoff = '10kB'"],
    &["reserve = '0B'", "xon_offset = '2kB'"],
    &["slices = 2", "shared_headroom = 'auto'"],
];

fn one_of<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

/// Writes `scenario.toml` in `test_dir`, and returns it with its one scheme. If it `forwards`, it has the watchdog
/// with that action. Otherwise it has to keep every promise.
pub fn write(test_dir: &TestDir, seed: u64, forwards: bool) -> (Scenario, &'static str) {
    let (plain, scheme) = write_with_faults(test_dir, seed);
    let fabric = plain.build(scheme, plain.seed()).unwrap().fabric;
    let text = std::fs::read_to_string(test_dir.path("scenario.toml")).unwrap();
    let is_kept =
        |line: &&str| ["watchdog.bound", "switch.buffer"].iter().all(|it| !line.starts_with(it));
    let text = Vec::from_iter(text.lines().filter(is_kept)).join("\n");
    let text = text + "\n" + &draw(&mut Rng::with_seed(!seed), &fabric);

    let buffer_kb = fabric.settings.switch.buffer.0 / 1000;
    let buffer_kb =
        least_from(buffer_kb, |kb| load_with_limits(test_dir, &text, 10_000, kb).is_ok());
    let scenario = load_with_limits(test_dir, &text, 10_000, buffer_kb).unwrap();
    let safe = SafeBound::of(&scenario.build(scheme, plain.seed()).unwrap()).bound;
    let bound_us = safe.max(fabric.promised_bound).as_nanos().div_ceil(1000);
    let watchdog =
        format!("watchdog.action = 'forward'\nwatchdog.detection_time = '{bound_us}us'\n");
    let text = if forwards { watchdog + &text } else { text };
    (load_with_limits(test_dir, &text, bound_us, buffer_kb).unwrap(), scheme)
}

fn draw(rng: &mut Rng, fabric: &Fabric) -> String {
    let topology = &fabric.topology;
    let linked = topology.nodes().filter(|&node| !topology.ports(node).is_empty());
    let (hosts, switches): (Vec<_>, Vec<_>) = linked.partition(|&node| topology.is_host(node));
    let mut text = String::new();
    for &switch in &switches {
        if rng.u8(..3) == 0 {
            let keys = OWN_KEYS.iter().filter_map(|it| it.get(rng.usize(..2 * it.len())).copied());
            _ = writeln!(
                text,
                "[switch.named.{}]\n{}",
                topology.name(switch),
                Vec::from_iter(keys).join("\n")
            );
        }
    }
    let slower = |rng: &mut Rng, host: NodeId| {
        topology.capacity(host) * one_of(rng, &[0.05, 0.3, 0.6, 0.99])
    };
    if topology.servers().len() == 0 && rng.u8(..3) == 0 {
        _ = writeln!(text, "[servers]\ngpus = 1\npcie_rate = '{}'", slower(rng, hosts[0]));
    }
    let are_joined =
        topology.hosts().all(|it| topology.hosts().all(|other| topology.connects(it, other)));
    if are_joined && rng.bool() {
        let fan_in = rng.usize(1..hosts.len());
        _ = writeln!(
            text,
            "[[reads]]\nservers = 'all'\nclients = 'all'\nfan_in = {fan_in}\nbytes = '30kB'\ncount = 4\nwithin = '50us'"
        );
    }
    let lossless = Vec::from_iter(fabric.settings.priorities.lossless.iter());
    for _ in 0..rng.u8(1..6) {
        let host = one_of(rng, &hosts);
        let what = match one_of(rng, &["slow_receiver", "slow_sender", "pause_storm"]) {
            "pause_storm" => {
                let node = if rng.bool() { host } else { one_of(rng, &switches) };
                format!("'pause_storm'\na = {node}\npriority = {}", one_of(rng, &lossless))
            }
            kind => format!("'{kind}'\na = {host}\nrate = '{}'", slower(rng, host)),
        };
        let (lasts, every) =
            (one_of(rng, &[200, 20_000, 400_000, 30_000_000]), one_of(rng, &[2, 50, 900]));
        let (at, times) = (rng.u32(..100), one_of(rng, &[1, 6]));
        _ = writeln!(
            text,
            "[[faults]]\nkind = {what}\nat = '{at}us'\nfor = '{lasts}ns'\ntimes = {times}\nevery = '{every}us'"
        );
    }
    text
}

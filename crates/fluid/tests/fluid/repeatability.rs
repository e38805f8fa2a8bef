//! A run gives one result, whatever its threads, its calls and its checkpoints.

use fabric_fluid::{Fluid, State};
use fabric_model::Experiment;
use fabric_model::record::Record;
use fabric_model::units::Duration;

use crate::harness::{Figures, SPRAYED, TRIMMED, experiment, fluid};

const MIXED: &str = "
    servers = { count = 24, gpus = 4 }
    storage = { hosts = 8, attach = 'own-leaves' }
    topology = { kind = 'multi-plane', planes = 2, servers_per_leaf = 4, rate = '100Gbps' }
    switch.buffer = '3MB'
    nic.rto = '1ms'
    nccl.rto = '1ms'
    training = [{ ranks = 'all', bytes = '6MiB', collective = 'all-to-all', iterations = 2 }]
    reads = [{ servers = 'storage', clients = '0-1', fan_in = 8, bytes = '1MB', count = 4, within = '1ms' }]
    background = [{ hosts = '0-15', sizes = [['10kB', 0], ['1MB', 100]], load = 0.2, duration = '1ms', priority = 1 }]
    faults = [{ kind = 'crash', a = 'spine-0', at = '250us', for = '500us' }]
";

/// Runs in calls of this many `micros`, and goes through a checkpoint after each.
fn in_pieces(experiment: &Experiment, threads: usize, micros: u64) -> Vec<Record> {
    let (mut run, mut records) = (Fluid::new(experiment).unwrap(), Vec::new());
    let mut has_used_threads = false;
    while !run.is_idle() {
        run.advance(run.now() + Duration::from_micros(micros), threads, &mut records);
        has_used_threads |= run.has_used_threads();
        let saved = run.state().pack(threads);
        run = Fluid::from_state(experiment, State::unpack(&saved, threads).unwrap()).unwrap();
    }
    assert!(has_used_threads);
    run.finish(&mut records);
    records
}

#[test]
fn threads_cuts_and_checkpoints_change_no_record() {
    for (scheme, sets) in [
        ("dcqcn", &[][..]),
        ("dcqcn", SPRAYED),
        // A run this small has turns and rounds only with long steps.
        ("dcqcn", &["fluid_steps=long"]),
        ("hpcc", &["fluid_steps=long", "training.collective=all-reduce"]),
        // These have joined units.
        ("hpcc", &["fluid_steps=long", "training.ranks=0-15", "training.bytes=60MB"]),
        ("hpcc", &["routing.balance=adaptive-flowlet"]),
        ("nscc", TRIMMED),
        (
            "dctcp",
            &["training.collective=all-reduce", "training.algorithm=ring", "nccl.max_nchannels=2"],
        ),
        ("rccc", &["nic.qps=per-message"]),
    ] {
        let experiment = experiment(MIXED, scheme, sets);
        let whole = fluid(&experiment);
        let figures = Figures::of(&experiment, &whole);
        assert!(figures.peak_queue > 200_000, "{scheme}: {figures:?}");
        assert!(whole.is_sorted_by_key(|record| record.at));
        for (threads, micros) in [(2, 300), (5, 700)] {
            assert!(
                in_pieces(&experiment, threads, micros) == whole,
                "{scheme} {sets:?} on {threads}"
            );
        }
    }
}

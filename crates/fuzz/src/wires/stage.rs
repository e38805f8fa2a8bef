//! Small runs in which much happens: pauses, faults, losses and dependencies, under every scheme.

use std::cell::Cell;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fabric_engine::{RunControl, RunOutput};
use fabric_model::Experiment;
use fabric_model::schemes::AnyScheme;
use fabric_records::RunWriter;
use fabric_scenario::{Request, Scenario};

const FABRIC: &str = "
    topology = { kind = 'clos', hosts_per_leaf = 2, leaves = 2, spines = 2, rate = '10Gbps', delay = '3us' }
    switch = { buffer = '200kB', queue_limit = '4kB' }
    packet.payload = '1kB'
    records = { queue_floor = '1kB', queue_interval = '20us' }
    routing.reconvergence = '30us'
    nic.rto = '100us'
    nic.give_up_after = '500us'
    reads = [{ clients = '0', servers = '1-3', count = 2, every = '90us', bytes = '9kB' }]
";

const PLOTS: [&str; 4] = [
    "nic.slow_receivers = [{ hosts = '0', rate = '4Gbps' }]
     nic.receive_buffer = '32kB'",
    "nic.recovery = 'selective-repeat'
     faults = [{ kind = 'link_down', a = 4, b = 6, at = '12us', for = '60us' }]",
    "watchdog.bound = '200us'
     faults = [{ kind = 'pause_storm', a = 0, at = '15us', for = '300us' },
               { kind = 'crash', a = 2, at = '20us', for = '30us' }]",
    "routing.balance = 'flowlet'
     training = [{ ranks = '0-3', collective = 'all-reduce', bytes = '8kB', iterations = 2 }]",
];

/// Each plot under each scheme.
pub static EXPERIMENTS: LazyLock<Vec<Experiment>> = LazyLock::new(|| {
    let dir = super::scratch();
    let build = |scheme: &AnyScheme| {
        PLOTS.map(|plot| {
            load(&format!("{FABRIC}{plot}"), scheme.name(), dir.path())
                .build(scheme.name(), 1)
                .unwrap()
        })
    };
    AnyScheme::all().iter().flat_map(build).collect()
});

pub fn experiment(choice: usize) -> &'static Experiment {
    &EXPERIMENTS[choice % EXPERIMENTS.len()]
}

pub fn seeds() -> Vec<Vec<u8>> {
    super::forger::seeds(EXPERIMENTS.len())
}

/// The fabric without a plot, for targets that need a scenario.
pub fn scenario(dir: &Path) -> Scenario {
    load(FABRIC, "hpcc", dir)
}

fn load(toml: &str, scheme: &str, dir: &Path) -> Scenario {
    let path = dir.join("scenario.toml");
    std::fs::write(&path, toml).unwrap();
    let request =
        Request { scenario: Some(path), schemes: vec![scheme.into()], ..Request::default() };
    Scenario::load(&request).unwrap_or_else(|error| panic!("{error}"))
}

/// Gives `run` a new run folder, and presses Ctrl-C at so many `stops`. A run that heeds that has not hung.
pub fn perform<T>(
    experiment: &Experiment,
    stops: usize,
    run: impl FnOnce(RunOutput, &RunControl<'_>) -> T,
) -> T {
    fabric_durable::treat_files_as_scratch();
    let (dir, outline) =
        (super::scratch(), fabric_engine::initial_summary(experiment, "fuzz", "fuzz"));
    let writer = RunWriter::create(&dir.path().join("run"), &outline, "").unwrap();
    let (seen, should_stop) = (Cell::new(0), &AtomicBool::new(false));
    let on_progress = &|_| should_stop.store(seen.replace(seen.get() + 1) >= stops, Relaxed);
    run(RunOutput { writer, summary: outline }, &RunControl { on_progress, should_stop })
}

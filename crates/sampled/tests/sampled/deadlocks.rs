//! A window answers only for the cycles of pauses that form in it.

use fabric_measure::Metric;
use fabric_scenario::{Request, Scenario};

use crate::runs::{Means, run_scenario};

/// Each read causes long pauses. Without a watchdog, the fabric locks once, when the link fails.
const LATE_DEADLOCK: &str = r#"
topology = { kind = "clos", leaves = 4, spines = 2, hosts_per_leaf = 4 }
training = [{ ranks = "1-15", bytes = "16MB", iterations = 70 }]
nic.slow_receivers = [{ hosts = [0], rate = "1Gbps" }]
switch.buffer = "4MB"
watchdog.bound = "1ms"
nccl.rto = "1ms"
reads = [{ clients = "0", servers = "1-3", bytes = "1MB", count = 10, every = "28ms" }]
faults = [{ kind = "link_down", a = "spine-0", b = "leaf-3", at = "250ms", for = "3ms" }]
"#;

#[test]
fn windows_do_not_count_the_deadlock_of_a_later_fault() {
    let request = Request {
        text: Some(LATE_DEADLOCK.to_owned()),
        schemes: vec!["dcqcn".into()],
        sets: crate::for_estimates(crate::gaps::SAMPLED),
        ..Request::default()
    };
    let outcome = run_scenario(&Scenario::load(&request).unwrap(), "dcqcn", &Means::default());
    let [low, high] = outcome.sources[&Metric::Deadlocks.into()].interval.unwrap().map(|it| it.0);
    assert!((low..=high).contains(&1.0), "{low} to {high}");
}

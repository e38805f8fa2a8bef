//! Tests of the hand-over and of whole fluid and sampled runs.

mod contradictions;
mod deadlocks;
mod exact;
mod far_off;
mod faults;
mod figures;
mod full_coverage;
mod gaps;
mod hand_over;
mod inputs;
mod intervals;
mod runs;
mod turns;
mod unequal_paths;

use fabric_model::Experiment;
use fabric_scenario::{Request, Scenario};

/// Incasts that pause a bystander, and a ring across an oversubscribed spine, for about 20 ms.
const TENANTS: &str = r#"
requirements = { read_p99 = "under 1s", bus_bandwidth = "over 1MB/s", overflow = "none" }
topology = { kind = "clos", hosts_per_leaf = 8, leaves = 4, spines = 2 }
switch = { buffer = "6MB", queue_limit = "none" }
watchdog.bound = "100ms"
packet.payload = "4096B"
training = [{ ranks = 8, placement = "spread", bytes = "8MiB", iterations = 4, compute = "2ms" }]
reads = [{ servers = 16, clients = 2, placement = "spread", bytes = "256KiB", count = 30, within = "20ms" }]
background = [{ hosts = 6, placement = "spread", bytes = "256KiB", load = 0.2, duration = "20ms" }]
"#;

/// Returns these `sets`, after one that lets an unsure estimate stand. The tests are of estimates, unless they say otherwise.
fn for_estimates(sets: &[&str]) -> Vec<String> {
    ["max_exact_work=0"].iter().chain(sets).map(|&set| set.to_owned()).collect()
}

fn scenario(scheme: &str, sets: &[&str]) -> Scenario {
    let sets = for_estimates(sets);
    let (text, schemes) = (Some(TENANTS.to_owned()), vec![scheme.to_owned()]);
    Scenario::load(&Request { text, schemes, sets, ..Request::default() }).unwrap()
}

fn experiment(scheme: &str, sets: &[&str]) -> Experiment {
    scenario(scheme, sets).build(scheme, 1).unwrap()
}

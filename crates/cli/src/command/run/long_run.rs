//! Tells a user at once if the packet engine will take long.

use fabric_bench::Scenario;
use fabric_model::settings::Engine;

use super::Args;
use crate::describe::estimate::{Effort, rough_time};

const LONG_SECONDS: f64 = 600.0;

/// Returns a warning that names the faster command, if the packet runs of so many `seeds` will take over ten
/// minutes. The first scheme stands for all.
pub fn warning(args: &Args, scenario: &Scenario, seeds: u64) -> Option<String> {
    let inner: &fabric_scenario::Scenario = scenario.as_ref();
    if inner.engine(inner.labels().first()?).ok()? != Engine::Packet {
        return None;
    }
    let [each, seconds] = seconds_with_packets(args, scenario, inner.labels(), seeds)?;
    // Many small runs gain nothing, because the sampled engine gives packets to all of a small run.
    (seconds > LONG_SECONDS && each > LONG_SECONDS / 2.0).then(|| {
        format!(
            "with every packet this will take {}; add `--engine sampled` for a verdict in a \
             fraction of that time",
            rough_time(seconds)
        )
    })
}

/// Returns how long each packet run of these `schemes` on so many `seeds` is expected to take, and how long all do.
pub fn seconds_with_packets(
    args: &Args,
    scenario: &Scenario,
    schemes: &[String],
    seeds: u64,
) -> Option<[f64; 2]> {
    let scenario: &fabric_scenario::Scenario = scenario.as_ref();
    let mut experiment = scenario.build(schemes.first()?, scenario.seed()).ok()?;
    experiment.fabric.settings.engine = Engine::Packet;
    let runs = schemes.len().saturating_mul(seeds as usize).max(1);
    let cores = fabric_study::usable_cores(args.threads);
    let each = Effort::of(&experiment).seconds_on((cores / runs).max(1));
    Some([each, each * (runs as f64 / cores as f64).max(1.0)])
}

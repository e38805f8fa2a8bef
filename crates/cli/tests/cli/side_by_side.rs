//! Tries a campaign's seeds on several threads. `CAMPAIGN_THREADS` limits how many.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

/// Returns what `try_seed` gives for each of the `seeds`, in their order.
pub fn map_seeds<T: Send>(
    seeds: impl Iterator<Item = u64> + Send,
    try_seed: impl Fn(u64) -> T + Sync,
) -> Vec<T> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = std::env::var("CAMPAIGN_THREADS").map_or(cores, |text| text.parse().unwrap());
    let (untried, outcomes) = (Mutex::new(seeds.enumerate()), Mutex::new(BTreeMap::new()));
    let next_seed = || untried.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some((place, seed)) = next_seed() {
                    let outcome = try_seed(seed);
                    outcomes.lock().unwrap().insert(place, outcome);
                }
            });
        }
    });
    outcomes.into_inner().unwrap().into_values().collect()
}

/// As [`map_seeds`], for a trial that fails by panicking. It then says how to set the `variable` that
/// repeats each failed seed.
pub fn check_seeds<T: Send>(
    variable: &str,
    seeds: impl Iterator<Item = u64> + Send,
    check: impl Fn(u64) -> T + Sync,
) -> Vec<T> {
    let outcomes = map_seeds(seeds, |seed| {
        catch_unwind(AssertUnwindSafe(|| check(seed)))
            .map_err(|_| format!("{variable}={seed}..{}", seed + 1))
    });
    let failed = Vec::from_iter(outcomes.iter().filter_map(|it| it.as_ref().err()));
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    outcomes.into_iter().flatten().collect()
}

#[test]
#[should_panic(expected = r#"["SEEDS=3..4", "SEEDS=7..8"]"#)]
fn every_seed_that_fails_is_named() {
    check_seeds("SEEDS", 0..9, |seed| assert_ne!(seed % 4, 3));
}

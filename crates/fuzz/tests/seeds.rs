//! The fuzzer is not run with the tests, so this keeps its targets in working order.

use fabric_fuzz::TARGETS;

#[test]
fn every_target_has_seeds_and_survives_them() {
    for target in TARGETS {
        println!("{} has {} words", target.name, (target.words)().len());
        let seeds = (target.seeds)();
        assert!(!seeds.is_empty());
        seeds.iter().for_each(|seed| (target.run)(seed));
    }
}

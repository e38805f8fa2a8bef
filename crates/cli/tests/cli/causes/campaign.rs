//! A random campaign of planted causes. `journal/055-causes-of-missed-requirements.md` has its results.
//!
//! Each case runs one scenario with and without a cause. If that changes a metric at least twofold,
//! a requirement is set between the two figures, so that it is missed only because of the cause.
//! Something that nobody planted can also be to blame, as when DCQCN recovers slowly from a
//! collision, or a short fault costs a retransmission timeout. Such an answer is accepted only if a
//! further run without that cause closes most of the gap.
//!
//! `CAUSE_SEEDS=0..2000` tries other seeds, and `CAMPAIGN_THREADS` limits the cores.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use fabric_explain::Cause;
use fastrand::Rng;

use super::outcome::{Outcome, requirement_between};
use super::plan::{Plan, Shape};
use super::plants::Pair;
use crate::random_scenario::seeds;
use crate::side_by_side::map_seeds;

const CAUSES: [Cause; 9] = [
    Cause::LineRate,
    Cause::Latency,
    Cause::Straggler,
    Cause::SlowReceiver,
    Cause::PathCollisions,
    Cause::OtherTraffic,
    Cause::Pauses,
    Cause::CongestionControl,
    Cause::Fault,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Answer {
    Named(Cause),
    /// Something else than the plant was named, and taking it away closes most of the gap.
    Confirmed(Cause),
}

#[test]
fn planted_causes_are_named_and_no_bound_is_beaten() {
    run_campaign(seeds("CAUSE_SEEDS", 0..90), |balance| balance);
}

/// `ADAPTIVE_CAUSE_SEEDS=0..2000` tries other seeds.
#[test]
fn planted_causes_are_named_under_adaptive_routing() {
    run_campaign(seeds("ADAPTIVE_CAUSE_SEEDS", 0..45), |balance| match balance {
        "spray" => "adaptive-packet",
        _ => "adaptive-flowlet",
    });
}

/// Each of these was given a wrong cause. `journal/bugs/wrong-causes-on-drawn-scenarios.md` says why.
#[test]
fn causes_that_another_trouble_hides_are_named() {
    assert_none_is_wrong(&[30_236, 31_129, 31_242, 31_540, 31_545, 31_878, 32_697]);
}

#[test]
fn a_scheme_is_not_blamed_for_collisions_that_equal_shares_would_not_cure() {
    assert_none_is_wrong(&[32_638, 50_467, 51_718, 71_356]);
}

#[test]
fn a_short_fault_is_not_blamed_if_latency_leaves_most_of_the_gap() {
    assert_none_is_wrong(&[50_005, 70_606]);
}

/// This cause is not in [`CAUSES`], whose length decides what the seeds above plant.
#[test]
fn planted_early_timeouts_are_named() {
    let answers = Mutex::new(BTreeMap::<_, Vec<_>>::new());
    map_seeds(seeds("TIMEOUT_CAUSE_SEEDS", 0..30), |seed| {
        if let Some(answer) = try_seed(seed, Cause::EarlyTimeouts, |balance| balance) {
            answers.lock().unwrap().entry(answer).or_default().push(seed);
        }
    });
    let answers = answers.into_inner().unwrap();
    println!("{answers:?}");
    let named = answers.keys().filter(|it| matches!(it, Answer::Named(_)));
    assert_eq!(Vec::from_iter(named), [&Answer::Named(Cause::EarlyTimeouts)]);
}

fn assert_none_is_wrong(seeds: &[u64]) {
    let is_wrong = |&seed: &u64| {
        let planted = CAUSES[seed as usize % CAUSES.len()];
        let answer = try_seed(seed, planted, |balance| balance);
        matches!(answer, Some(Answer::Named(cause)) if cause != planted)
    };
    assert_eq!(Vec::from_iter(seeds.iter().copied().filter(is_wrong)), [0; 0]);
}

#[test]
fn the_fastest_fabric_that_a_plant_can_make_has_buffer_for_its_headroom() {
    let mut plan = Plan::draw(Cause::LineRate, &mut Rng::with_seed(0));
    (plan.gbps, plan.delay_ns, plan.bytes) = (400.0 * 15.0, 100, 100_000);
    plan.shape = Shape::Star;
    // Without the pipelines of switches and NICs, the headroom fits in the buffer that was drawn.
    let is_as_drawn = plan.scenario().contains("buffer = '33MB'");
    assert_eq!(is_as_drawn, crate::PROFILE.is_some(), "{}", plan.scenario());
    outcome_of(&plan);
}

/// Gives the `routing.balance` to use in place of the one that a plan has drawn.
type Rebalance = fn(&'static str) -> &'static str;

fn run_campaign(seeds: Range<u64>, rebalance: Rebalance) {
    let answers = Mutex::new(BTreeMap::<_, BTreeMap<_, Vec<_>>>::new());
    map_seeds(seeds, |seed| {
        let planted = CAUSES[seed as usize % CAUSES.len()];
        if let Some(named) = try_seed(seed, planted, rebalance) {
            let mut answers = answers.lock().unwrap();
            answers.entry(planted).or_default().entry(named).or_default().push(seed);
        }
    });

    let (mut right, mut confirmed, mut unknown, mut wrong) = (0, 0, 0, Vec::<u64>::new());
    for (planted, named) in answers.into_inner().unwrap() {
        println!(
            "{planted}: {:?}",
            BTreeMap::from_iter(named.iter().map(|(it, seeds)| (it, seeds.len())))
        );
        for (answer, seeds) in named {
            match answer {
                Answer::Named(cause) if cause == planted => right += seeds.len(),
                Answer::Named(Cause::Unknown) => unknown += seeds.len(),
                Answer::Confirmed(_) => confirmed += seeds.len(),
                Answer::Named(_) => wrong.extend(seeds),
            }
        }
    }
    println!("{right} right, {confirmed} confirmed, {unknown} unknown, {} wrong", wrong.len());
    assert!(wrong.is_empty(), "the wrong cause was named for the seeds {wrong:?}");
    assert!(right > 0 && unknown * 10 <= right, "{right} right and {unknown} unknown");
}

/// The cause that is named, unless the plant did too little harm.
fn try_seed(seed: u64, planted: Cause, rebalance: Rebalance) -> Option<Answer> {
    let rng = &mut Rng::with_seed(seed);
    let Pair { mut without, mut with, metric } = Pair::draw(planted, rng);
    without.balance = rebalance(without.balance);
    with.balance = rebalance(with.balance);
    let [mut good, mut bad] = [&without, &with].map(outcome_of);
    good.check_bounds(seed);
    bad.check_bounds(seed);

    let requirement = requirement_between(metric, &good, &bad, rng)?;
    let (key, limit) = (requirement.key(), requirement.limit);
    let (best, worst) = (good.metrics.get(&key)?, bad.metrics.get(&key)?);
    let (_, diagnosis) = bad.diagnose(vec![requirement]).remove(0);
    if diagnosis.cause != planted {
        let closes_gap = |remedy: &Plan| {
            let figure = outcome_of(remedy).metrics.get(&key).unwrap();
            (figure - worst) / (limit - worst) > 0.5
        };
        if with.remedies(diagnosis.cause).iter().any(closes_gap) {
            return Some(Answer::Confirmed(diagnosis.cause));
        }
        println!("Seed {seed}, planted {planted}: {metric} is {worst} for {best}, limit {limit}.");
        println!("{diagnosis:?}\n{}", with.scenario());
    }
    Some(Answer::Named(diagnosis.cause))
}

fn outcome_of(plan: &Plan) -> Outcome {
    Outcome::of(&plan.scenario(), &plan.flow_file())
}

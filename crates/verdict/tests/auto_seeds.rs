//! The rule of `--seeds auto`, on drawn figures whose truth is known. To see the measured rates, run
//! these tests with `--nocapture`.

use std::collections::BTreeMap;

use fabric_measure::{Metric, MetricKey, Metrics, Provenances, Requirement};
use fabric_model::random::Random;
use fabric_records::{Status, Summary};
use fabric_verdict::{AutoSeeds, Certainty, Grade, RunResult, Verdict};

const CASES: u64 = 2000;

/// A scheme's typical read time in milliseconds, its bus bandwidth in GB/s, and the standard deviation
/// of their logarithms.
type Truth = (f64, f64, f64);

fn draw(
    random: &mut Random,
    scheme: usize,
    seed: u64,
    (read_ms, bandwidth, noise): Truth,
) -> RunResult {
    let mut factor = || (noise * ((0..12).map(|_| random.unit()).sum::<f64>() - 6.0)).exp();
    let metrics =
        [(Metric::ReadP99, 1e6 * read_ms * factor()), (Metric::BusBandwidth, bandwidth * factor())];
    run_with(scheme, seed, metrics.into_iter().collect())
}

/// Each scheme is named after its position.
fn run_with(scheme: usize, seed: u64, metrics: Metrics) -> RunResult {
    let (scheme, status) = (scheme.to_string(), Status::Finished);
    let summary = Summary { scheme, seed, status, auto_seeds: true, ..Summary::default() };
    RunResult::new(&summary, metrics, Provenances::new(), Vec::new(), Vec::new())
}

fn settle(case: u64, schemes: &[Truth], requirements: &[Requirement]) -> Verdict {
    let random = &mut Random::new(case, "figures", 0);
    settle_with(schemes.len(), requirements, |it, seed| draw(random, it, seed, schemes[it]))
}

/// Adds seeds as the command does, and gets each `run` by its scheme and seed.
fn settle_with(
    schemes: usize,
    requirements: &[Requirement],
    mut run: impl FnMut(usize, u64) -> RunResult,
) -> Verdict {
    let (mut runs, mut counts) = (Vec::new(), BTreeMap::new());
    let mut open = Vec::from_iter(0..schemes);
    loop {
        for &scheme in &open {
            let count: &mut u64 = counts.entry(scheme).or_default();
            let next = AutoSeeds::next_count(*count).unwrap();
            runs.extend((*count + 1..=next).map(|seed| run(scheme, seed)));
            *count = next;
        }
        let verdict = Verdict::of(&runs, requirements);
        open = state(&verdict).open.iter().map(|it| it.parse().unwrap()).collect();
        open.retain(|scheme| counts[scheme] < AutoSeeds::LIMIT);
        if open.is_empty() {
            return verdict;
        }
    }
}

fn state(verdict: &Verdict) -> &AutoSeeds {
    verdict.auto_seeds.as_ref().unwrap()
}

/// The share of the cases in which the last verdict is settled, and `holds`.
fn rate(schemes: &[Truth], requirements: &[Requirement], holds: impl Fn(&Verdict) -> bool) -> f64 {
    let verdicts = Vec::from_iter((0..CASES).map(|case| settle(case, schemes, requirements)));
    let settled = || verdicts.iter().filter(|it| state(it).open.is_empty());
    let share = |count: usize| count as f64 / CASES as f64;
    let rate = share(settled().filter(|it| holds(it)).count());
    let runs = share(verdicts.iter().map(|it| it.scope.runs.len()).sum());
    let limits = Vec::from_iter(requirements.iter().map(|it| &it.written));
    println!(
        "{schemes:?} {limits:?}: {rate} of the cases, {} settled, {runs} runs",
        share(settled().count())
    );
    rate
}

fn has_sure_winner(verdict: &Verdict) -> bool {
    state(verdict).level.is_empty() && state(verdict).unsure.is_empty()
}

fn read_limit(limit: &str) -> [Requirement; 1] {
    [Requirement::parse(Metric::ReadP99, limit).unwrap()]
}

#[test]
fn one_of_two_equal_schemes_is_seldom_called_the_sure_winner() {
    for noise in [0.02, 0.2] {
        for requirements in [&[][..], &read_limit("2ms"), &read_limit("5.5ms")] {
            assert!(rate(&[(5.0, 8.0, noise); 2], requirements, has_sure_winner) < 0.05);
        }
    }
}

#[test]
fn an_even_trade_off_is_seldom_called_for_either_side() {
    assert!(rate(&[(5.0, 8.0, 0.1), (10.0, 16.0, 0.1)], &[], has_sure_winner) < 0.05);
}

#[test]
fn the_worse_scheme_is_seldom_called_the_winner_or_level() {
    for (slower, noise) in [(5.1, 0.1), (5.25, 0.1), (5.55, 0.05), (6.0, 0.2)] {
        let is_far = slower > 5.5;
        let is_wrong = |it: &Verdict| match has_sure_winner(it) {
            true => it.best.as_deref() == Some("1"),
            false => is_far,
        };
        assert!(rate(&[(5.0, 8.0, noise), (slower, 8.0, noise)], &[], is_wrong) < 0.025);
    }
}

#[test]
fn a_better_scheme_is_found_and_close_ones_are_shown_to_be_level() {
    let wins = |it: &Verdict| it.best.as_deref() == Some("0") && it.certainty == Certainty::Clear;
    assert!(rate(&[(5.0, 8.0, 0.1), (6.5, 8.0, 0.1)], &[], wins) > 0.95);
    assert!(rate(&[(5.0, 8.0, 0.02); 2], &[], |it| !has_sure_winner(it)) > 0.95);
}

#[test]
fn a_pass_that_one_seed_in_ten_would_miss_is_seldom_called_clear() {
    let passes = |it: &Verdict| it.schemes[0].grade == Grade::Passes;
    assert!(rate(&[(5.0, 8.0, 0.1)], &read_limit("5.68ms"), passes) < 0.06);
    assert!(rate(&[(5.0, 8.0, 0.1)], &read_limit("8ms"), passes) > 0.95);
}

#[test]
fn a_scheme_that_has_clearly_lost_is_dropped_while_its_rivals_go_on() {
    let verdict =
        settle(1, &[(5.0, 8.0, 0.2), (5.0, 8.0, 0.2), (50.0, 8.0, 0.2)], &read_limit("2ms"));
    assert_eq!(Vec::from_iter(verdict.schemes.iter().map(|it| it.seeds.len())), [15, 15, 5]);
    assert!(verdict.schemes[2].missing_seeds.is_empty());
    assert!(verdict.notes.iter().any(|it| it.contains("The place of 2 was settled after 5 seeds")));
    assert!(verdict.statements.certainty.ends_with("higher; --seeds auto stops at 15."));
}

#[test]
fn a_trade_off_between_two_failures_ends_the_seeds_without_claiming_their_order() {
    let bandwidth = Requirement::parse(Metric::BusBandwidth, "over 40GB/s").unwrap();
    let limits = &[read_limit("2ms")[0].clone(), bandwidth];
    let even = &[(5.0, 8.0, 0.1), (10.0, 16.0, 0.1)];
    assert!(rate(even, limits, has_sure_winner) < 0.05);
    assert!(rate(even, limits, |it| it.seeds.len() == 5) > 0.9);
    let statement = settle(0, even, limits).statements.certainty;
    assert!(statement.ends_with("higher, but cannot undo a failure."), "{statement}");

    let is_trade_off = |it: &Verdict| it.certainty == Certainty::TradeOff;
    assert!(rate(&[(5.0, 8.0, 0.1), (6.0, 8.0, 0.1)], limits, is_trade_off) < 0.025);
}

/// Settles Kestrel's verdict on its simulated figures, of which seed n gets those of the `row_of(n)`.
fn settle_kestrel(row_of: impl Fn(u64) -> usize) -> Verdict {
    let table = Vec::from_iter(include_str!("kestrel-seeds.csv").lines());
    let keys = || table[0].split(',').skip(2).map(|it| it.parse::<MetricKey>().unwrap());
    let limits = keys().zip(["6.85ms", "9.19GB/s", "none", "20%", "20%"]);
    let requirements = Vec::from_iter(limits.map(|(MetricKey { load, metric }, limit)| {
        Requirement { load, ..Requirement::parse(metric, limit).unwrap() }
    }));
    settle_with(2, &requirements, |scheme, seed| {
        let figures = table[1 + 15 * scheme + row_of(seed)].split(',').skip(2);
        run_with(scheme, seed, keys().zip(figures.map(|it| it.parse::<f64>().unwrap())).collect())
    })
}

#[test]
fn kestrel_is_settled_on_five_seeds_and_seldom_wrongly_on_others() {
    let verdict = settle_kestrel(|seed| seed as usize - 1);
    assert_eq!((verdict.scope.runs.len(), verdict.certainty), (10, Certainty::TradeOff));
    assert!(state(&verdict).open.is_empty() && verdict.best.as_deref() == Some("1"));

    let verdicts = Vec::from_iter((0..CASES).map(|case| {
        settle_kestrel(|seed| (15.0 * Random::new(case, "rows", seed).unit()) as usize)
    }));
    let share = |holds: &dyn Fn(&&Verdict) -> bool| {
        verdicts.iter().filter(holds).count() as f64 / CASES as f64
    };
    let is_reversed = |it: &&Verdict| it.best != verdict.best;
    let wrong = share(&|it| is_reversed(it) && has_sure_winner(it));
    println!(
        "{} take 10 runs, and the mean is {}; {} are reversed, and {wrong} are called sure too",
        share(&|it| it.scope.runs.len() == 10),
        verdicts.iter().map(|it| it.scope.runs.len()).sum::<usize>() as f64 / CASES as f64,
        share(&is_reversed),
    );
    assert!(wrong < 0.025);
}

#[test]
fn estimates_are_level_or_in_order_only_if_their_intervals_show_it() {
    let state_of = |figures: [[f64; 2]; 2], error: f64| {
        let verdict = settle_with(2, &[], |scheme, seed| {
            let figures = [Metric::ReadP99, Metric::BusBandwidth].into_iter().zip(figures[scheme]);
            let mut run = run_with(scheme, seed, figures.clone().collect());
            for (metric, figure) in figures {
                let interval = [figure / error, figure * error].map(fabric_measure::Figure);
                run.sources.entry(metric.into()).or_default().interval = Some(interval);
            }
            run
        });
        assert_eq!(verdict.scope.runs.len(), 10);
        [&state(&verdict).level, &state(&verdict).unsure].map(|it| it.len())
    };
    let (close, trade_off) = ([[5e6, 8.0], [5.02e6, 8.0]], [[5e6, 8.0], [11e6, 16.0]]);
    assert_eq!([state_of(close, 1.005), state_of(close, 1.2)], [[1, 0], [0, 1]]);
    assert_eq!([state_of(trade_off, 1.005), state_of(trade_off, 1.2)], [[0, 0], [0, 1]]);
}

#[test]
fn no_scheme_ends_without_a_rank_or_below_one_that_misses_more_on_seeds_that_it_lacks() {
    let limits = [(Metric::ReadP99, "under 10ms"), (Metric::BusBandwidth, "over 10GB/s")];
    let requirements = limits.map(|(metric, text)| Requirement::parse(metric, text).unwrap());
    let schemes = [(8.0, 12.0, 0.12), (8.2, 11.8, 0.12), (5.0, 7.0, 0.02), (14.0, 20.0, 0.02)];
    let misses = |it: &fabric_verdict::SchemeResult| it.shortfalls().count();
    for case in 0..CASES / 4 {
        let results = settle(case, &schemes, &requirements).schemes;
        assert!(results.iter().all(|it| it.rank.is_some()), "case {case}");
        for [above, below] in results.array_windows() {
            let has_more_seeds = above.seeds.len() > below.seeds.len();
            assert!(!has_more_seeds || misses(above) <= misses(below), "case {case}");
        }
    }
}

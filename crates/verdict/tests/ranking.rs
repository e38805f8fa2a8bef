//! Properties of the ranking, on drawn figures. Each failure names the seed that drew its case.

use fabric_measure::{Figure, Metric, MetricKey, Provenance, Provenances, Requirement};
use fabric_model::random::Random;
use fabric_records::{Status, Summary};
use fabric_verdict::{Certainty, RunResult, Verdict};
use itertools::Itertools;

const CASES: u64 = 1500;

fn pick<T: Copy>(random: &mut Random, choices: &[T]) -> T {
    choices[(random.unit() * choices.len() as f64) as usize]
}

/// Draws from few values, so that ties are common. A run may lose messages, lack a metric or have no PFC.
fn run(random: &mut Random, scheme: &str, seed: u64, has_pfc: bool) -> RunResult {
    let mut metrics = vec![
        (MetricKey::from(Metric::BusBandwidth), pick(random, &[2.0, 6.0, 7.0, 11.0])),
        (Metric::PausedShare.into(), if has_pfc { pick(random, &[0.0, 0.1, 0.9]) } else { 0.0 }),
        (Metric::Overflow.into(), 0.0),
    ];
    metrics.extend(
        pick(random, &[None, Some(0.5), Some(1.0)]).map(|it| (Metric::Fairness.into(), it)),
    );
    let (mut sources, mut read_ns) = (Provenances::new(), pick(random, &[3e6, 4e6, 9e6, 20e6]));
    let lost = pick(random, &[0, 0, 0, 0, 0, 1, 2]);
    for key in [Metric::Undelivered.into(), MetricKey::of_load("storage", Metric::Undelivered)] {
        let messages = lost * pick(random, &[1, 8, 32]);
        metrics.push((key.clone(), messages as f64));
        sources.insert(key, Provenance { lost_operations: Some(lost), ..Provenance::default() });
    }
    if lost > 0 {
        let source = sources.entry(Metric::ReadP99.into()).or_default();
        source.never_finished = Some(lost);
        source.of_finished = pick(random, &[None, Some(Figure(read_ns))]);
        read_ns = f64::INFINITY;
    }
    metrics.push((Metric::ReadP99.into(), read_ns));
    let summary = Summary {
        scheme: scheme.into(),
        seed,
        status: Status::Finished,
        lossless_priorities: if has_pfc { vec![3] } else { Vec::new() },
        ..Summary::default()
    };
    let broken = Vec::from_iter((random.unit() < 0.03).then(|| "promise 1".to_owned()));
    RunResult::new(&summary, metrics.into_iter().collect(), sources, Vec::new(), broken)
}

/// Four variants with their requirements. Unless `has_equal_seeds`, each may lack any seed but the first.
fn case(number: u64, has_equal_seeds: bool) -> (Vec<RunResult>, Vec<Requirement>) {
    let random = &mut Random::new(number, "variants", 0);
    let (seeds, mut runs) = (pick(random, &[1, 2, 3, 5]), Vec::new());
    for scheme in ["a", "b", "c", "d"] {
        let has_pfc = random.unit() < 0.8;
        for seed in 1..=seeds {
            if has_equal_seeds || seed == 1 || random.unit() < 0.7 {
                runs.push(run(random, scheme, seed, has_pfc));
            }
        }
    }
    let limits = [
        (None, Metric::ReadP99, "under 8ms"),
        (None, Metric::BusBandwidth, "over 6.5GB/s"),
        (None, Metric::Fairness, "over 0.9"),
        (None, Metric::Undelivered, "at most 20"),
        (Some("storage"), Metric::Undelivered, "at most 10"),
    ];
    let parse = |(load, metric, text): (Option<&str>, _, _)| Requirement {
        load: load.map(str::to_owned),
        ..Requirement::parse(metric, text).unwrap()
    };
    (runs, limits.into_iter().filter(|_| random.unit() < 0.4).map(parse).collect())
}

fn among(runs: &[RunResult], schemes: [&str; 2], requirements: &[Requirement]) -> Verdict {
    let runs = runs.iter().filter(|run| schemes.contains(&run.scheme.as_str()));
    Verdict::of(&Vec::from_iter(runs.cloned()), requirements)
}

#[test]
fn any_two_ranked_variants_are_in_the_order_that_they_have_alone() {
    for (number, has_equal_seeds) in (0..CASES).cartesian_product([true, false]) {
        let (runs, requirements) = case(number, has_equal_seeds);
        let verdict = Verdict::of(&runs, &requirements);
        let ranked = Vec::from_iter(verdict.schemes.iter().filter(|it| it.rank.is_some()));
        assert!(ranked.len() == 4 || !has_equal_seeds, "case {number}");
        assert_eq!(ranked.len() < 4, verdict.notes.iter().any(|it| it.contains("no rank for")));
        for [ahead, behind] in ranked.iter().array_combinations() {
            let alone = among(&runs, [&ahead.scheme, &behind.scheme], &requirements);
            assert_eq!(alone.best.as_ref(), Some(&ahead.scheme), "case {number}");
        }
    }
}

#[test]
fn the_call_is_the_least_sure_of_those_that_the_leader_has_against_each_rival_alone() {
    for (number, has_equal_seeds) in (0..CASES).cartesian_product([true, false]) {
        let (runs, requirements) = case(number, has_equal_seeds);
        let verdict = Verdict::of(&runs, &requirements);
        let rivals = verdict.schemes[1..].iter().filter(|it| it.rank.is_some());
        let calls = rivals.map(|rival| {
            let alone = among(&runs, [&verdict.schemes[0].scheme, &rival.scheme], &requirements);
            // If the first place may be luck, the intervals depend on the number of schemes, but not on their figures.
            let leader = &verdict.schemes[0].scheme;
            let ranked = verdict.schemes.iter().filter(|it| it.rank.is_some()).count();
            let copies = if verdict.certainty < Certainty::TradeOff { ranked - 2 } else { 0 };
            let of = |scheme| runs.iter().filter(move |run| &run.scheme == scheme).cloned();
            let copy =
                |it| of(leader).map(move |run| RunResult { scheme: format!("z{it}"), ..run });
            let padded = of(leader).chain(of(&rival.scheme)).chain((0..copies).flat_map(copy));
            let padded = Verdict::of(&Vec::from_iter(padded), &requirements);
            let same = padded.schemes.iter().find(|it| it.scheme == rival.scheme).unwrap();
            assert_eq!(same.gaps, rival.gaps, "case {number}");
            for (alone, gap) in alone.schemes[1].gaps.iter().zip_eq(&rival.gaps) {
                assert!(alone.is_sure || !gap.is_sure, "case {number}");
                if let Some(([low, high], [least, most])) = alone.interval.zip(gap.interval) {
                    assert!(least.0 <= low.0 && high.0 <= most.0, "case {number}");
                }
                assert_eq!(
                    (alone.figure, alone.leader, alone.lead),
                    (gap.figure, gap.leader, gap.lead)
                );
            }
            alone.certainty
        });
        assert_eq!(calls.min(), Some(verdict.certainty), "case {number}");
    }
}

#[test]
fn no_variant_that_is_far_behind_on_every_seed_is_too_close_to_call() {
    let mut far_behind = 0;
    for number in 0..CASES {
        let (runs, requirements) = case(number, true);
        let figures = |scheme| {
            let own = runs.iter().filter(move |run| run.scheme == scheme);
            own.map(|run| run.metrics.get(Metric::BusBandwidth).unwrap())
        };
        if figures("a").zip(figures("b")).all(|(a, b)| a > 1.5 * b) {
            let verdict = among(&runs, ["a", "b"], &requirements);
            assert_ne!(verdict.certainty, Certainty::TooClose, "case {number}");
            far_behind += 1;
        }
    }
    assert!(far_behind > 100, "{far_behind}");
}

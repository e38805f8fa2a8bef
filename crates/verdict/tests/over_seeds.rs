//! Figures over seeds of which some are exact, some estimates and some unfinished.

use fabric_measure::{Figure, Metric, MetricKey, Metrics, Provenance, Provenances, Requirement};
use fabric_model::random::Random;
use fabric_records::{Engine, Status, Summary};
use fabric_verdict::{Assessment, Gap, OverSeeds, RelativeRank, RunResult, Verdict};

type Run = (Metrics, Provenances);

fn run(metric: Metric, figure: f64, source: Provenance) -> Run {
    ([(metric, figure)].into_iter().collect(), [(metric.into(), source)].into())
}

fn estimate(ends: [f64; 2]) -> Provenance {
    Provenance { basis: Engine::Sampled, interval: Some(ends.map(Figure)), ..Provenance::default() }
}

fn gap(own: &[Run], leaders: &[Run]) -> Gap {
    let key = MetricKey::from(Metric::ReadP99);
    let [own, leaders] = [own, leaders]
        .map(|runs| OverSeeds::of(&key, runs.iter().map(|it| (&it.0, &it.1))).unwrap());
    Gap::between(&own, &leaders, 1)
}

/// Exact runs with these read times. One that is infinite has lost a read, and has no figure of the others.
fn reads(times: &[f64]) -> Vec<Run> {
    let source = |time: f64| Provenance {
        never_finished: time.is_infinite().then_some(1),
        ..Provenance::default()
    };
    times.iter().map(|&time| run(Metric::ReadP99, time, source(time))).collect()
}

#[test]
fn the_interval_of_the_worst_figure_holds_the_worst_of_any_figures_within_the_seeds_intervals() {
    for case in 0..2000 {
        let random = &mut Random::new(case, "seeds", 0);
        let (metric, limit, worse): (_, _, fn(f64, f64) -> f64) = match case % 2 {
            0 => (Metric::ReadP99, "under 15ns", f64::max),
            _ => (Metric::BusBandwidth, "over 15GB/s", f64::min),
        };
        let mut draw = |_| {
            let figure = 10.0 + 10.0 * random.unit();
            let ends = [figure * (1.0 - random.unit() / 2.0), figure * (1.0 + random.unit())];
            match random.unit() < 0.5 {
                true => (run(metric, figure, Provenance::default()), figure),
                false => (
                    run(metric, figure, estimate(ends)),
                    ends[0] + random.unit() * (ends[1] - ends[0]),
                ),
            }
        };
        let (runs, truths): (Vec<_>, Vec<_>) = (0..1 + case % 7).map(&mut draw).unzip();
        let runs = Vec::from_iter(runs.iter().map(|it| (&it.0, &it.1)));
        let mark = Assessment::of(&Requirement::parse(metric, limit).unwrap(), &runs);
        let [low, high] = mark.source.interval.unwrap_or([mark.worst.unwrap(); 2]);
        let truth = truths.into_iter().reduce(worse).unwrap();
        assert!((low.0..=high.0).contains(&truth), "case {case}: {truth} and {mark:?}");
        assert_eq!(mark.figure().unwrap().text.starts_with('~'), low != high, "case {case}");
    }
}

#[test]
fn a_seed_with_packets_counts_with_no_error() {
    let side = |exact: f64, estimated: f64| {
        let mut runs = reads(&[exact; 7]);
        runs.push(run(Metric::ReadP99, estimated, estimate([estimated / 2.0, estimated * 2.0])));
        runs
    };
    let wide = gap(&side(1.44e6, 1.44e6), &side(1e6, 1e6));
    assert!(wide.has_estimates && !wide.is_within_error && wide.is_sure, "{wide:?}");
    assert!(gap(&side(1.1e6, 1.1e6), &side(1e6, 1e6)).is_within_error);
}

#[test]
fn unfinished_seeds_are_counted_and_the_others_compared() {
    const NEVER: f64 = f64::INFINITY;
    let side = |time: f64, unfinished: usize| {
        reads(&Vec::from_iter(
            (0..10).map(|it| if it < unfinished { NEVER } else { time + it as f64 }),
        ))
    };
    let outcome = |own: Vec<Run>, leaders: Vec<Run>| {
        let gap = gap(&own, &leaders);
        (gap.lead, gap.is_sure, gap.word())
    };
    assert_eq!(outcome(side(4e6, 2), side(1e6, 2)), (RelativeRank::Behind, true, "behind"));
    assert_eq!(outcome(side(1e6, 2), side(4e6, 1)), (RelativeRank::Ahead, true, "ahead"));
    assert_eq!(outcome(side(1e6, 10), side(1e6, 1)), (RelativeRank::Behind, true, "behind"));
    assert_eq!(outcome(side(1e6, 2), side(1e6, 1)), (RelativeRank::Behind, false, "too close"));
    assert_eq!(outcome(side(1e6, 10), side(4e6, 10)).2, "both unfinished");
}

#[test]
fn a_scheme_that_is_faster_on_the_seeds_that_finish_ranks_first() {
    let runs = [("a-slow", 5e6), ("fast", 1e6)].into_iter().flat_map(|(scheme, time)| {
        let times = Vec::from_iter(
            [f64::INFINITY].into_iter().chain((1..10).map(|it| time + f64::from(it))),
        );
        (1..).zip(reads(&times)).map(move |(seed, (metrics, sources))| {
            let summary = Summary {
                scheme: scheme.into(),
                seed,
                status: Status::Finished,
                ..Summary::default()
            };
            RunResult::new(&summary, metrics, sources, Vec::new(), Vec::new())
        })
    });
    let verdict = Verdict::of(&Vec::from_iter(runs), &[]);
    assert_eq!(verdict.schemes[0].scheme, "fast");
    assert_eq!(verdict.schemes[1].gaps[0].word(), "behind");
}

//! An analysis that another machine has sent stands for a run's tables, and changes no word of a report.

use fabric_measure::Setup;
use fabric_records::Run;
use fabric_verdict::{Comparison, EncodedAnalyses, encoded_analysis};

use crate::campaign::{try_all, try_on_test_dir};
use crate::harness::{INCAST, TestDir};
use crate::random_scenario::{seeds, write_with_faults};

fn all_that_is_shown(comparison: &Comparison) -> [String; 4] {
    let (table, brief) = (fabric_report::table(comparison), fabric_report::brief(comparison, 99));
    [comparison.verdict.json(), fabric_report::html(comparison), table, brief]
}

fn analyses_of(runs: &[Run], schemes: usize) -> EncodedAnalyses {
    runs.iter().map(|run| (run.dir.clone(), encoded_analysis(run, schemes).unwrap())).collect()
}

fn compare(runs: &[Run], analyses: &EncodedAnalyses) -> Option<Comparison> {
    Comparison::with_analyses(runs, runs.first(), &Setup::of, analyses).ok()
}

fn remove_messages(runs: &[Run]) {
    runs.iter().for_each(|run| std::fs::remove_file(run.dir.join("messages.parquet")).unwrap());
}

fn assert_analyses_stand_for_tables(test_dir: &TestDir, args: &str) {
    test_dir.call(&format!("run {args} --threads 1 --out o"));
    let mut runs = Run::find(&test_dir.path("o")).unwrap();
    let schemes = fabric_measure::timeline::runs_to_plot(&runs).len();
    let analyses = analyses_of(&runs, schemes);
    // A cluster changes these after the worker has analysed the run.
    runs.iter_mut().for_each(|run| (run.summary.saved, run.summary.copies) = (true, 3));
    let from_tables = compare(&runs, &EncodedAnalyses::new()).unwrap();

    remove_messages(&runs);
    let from_analyses = compare(&runs, &analyses).unwrap();
    assert!(all_that_is_shown(&from_analyses) == all_that_is_shown(&from_tables), "{args}");
}

/// `ANALYSIS_SEEDS=0..1000` tries other seeds.
#[test]
fn the_analyses_of_runs_with_random_faults_stand_for_their_tables() {
    try_all(seeds("ANALYSIS_SEEDS", 0..24), |seed| {
        try_on_test_dir("ANALYSIS_SEEDS", seed, |test_dir| {
            let (_, scheme) = write_with_faults(test_dir, seed);
            assert_analyses_stand_for_tables(test_dir, &format!("scenario.toml --scheme {scheme}"));
            Ok(Vec::new())
        })
    });
}

#[test]
fn the_analyses_of_jobs_misses_and_estimates_stand_for_their_tables() {
    for args in [
        "incast --seeds 2",
        "deadlock --seeds 1",
        "victim --seeds 1",
        "collectives --seeds 1 --engine sampled",
        "experts --seeds 1 --engine fluid --scheme dcqcn",
    ] {
        assert_analyses_stand_for_tables(&TestDir::new(), args);
    }
}

#[test]
fn an_analysis_of_another_run_or_for_another_verdict_is_not_used() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --seeds 1 --out o").exits(0);
    let runs = Run::find(&test_dir.path("o")).unwrap();
    let (own, for_three_schemes) = (analyses_of(&runs, 2), analyses_of(&runs, 3));
    let swapped = runs.iter().zip(runs.iter().rev());
    let swapped = swapped.map(|(run, other)| (run.dir.clone(), own[&other.dir].clone())).collect();
    let cut_short =
        own.iter().map(|(dir, it)| (dir.clone(), it[..it.len() - 1].to_vec())).collect();
    let expected = all_that_is_shown(&compare(&runs, &own).unwrap());
    let unfit = [for_three_schemes, swapped, cut_short];
    assert!(unfit.iter().all(|it| all_that_is_shown(&compare(&runs, it).unwrap()) == expected));

    remove_messages(&runs);
    assert!(unfit.iter().all(|analyses| compare(&runs, analyses).is_none()));
    let requirements = fabric_scenario::requirements_in("[requirements]\nread_p99 = 'under 1us'");
    let stricter = |run: &Run| Ok(Setup { requirements: requirements.clone()?, ..Setup::of(run)? });
    assert!(Comparison::with_analyses(&runs, runs.first(), &stricter, &own).is_err());
}

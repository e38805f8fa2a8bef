//! Search spaces, budgets, fresh seeds and the tuned scenario.

use std::collections::BTreeSet;

use fabric_measure::Metric;
use fabric_model::schemes::AnyScheme;
use fabric_study::tune::{Gain, Space, Tuned, Tuning, for_label};
use fabric_study::{Error, Key, Planner, SearchRuns, Seeds};

use super::*;

/// Notes the scheme and seed of each job that it is asked for.
struct Counting(LocalRunner, Mutex<Vec<(String, u64)>>);

impl Runner for Counting {
    fn run(&self, batch: &Batch, control: &BatchControl<'_>) -> Result<Vec<Outcome>, Error> {
        let asked = batch.jobs.iter().map(|(job, _)| (job.label.clone(), job.seed));
        self.1.lock().unwrap().extend(asked);
        self.0.run(batch, control)
    }

    fn cancel(&self, batch: Key) -> Result<(), Error> {
        self.0.cancel(batch)
    }
}

/// Seeks the shortest queue with 8 choices on seeds 1 and 2, and confirms on 3 to 6.
fn tune(planner: &Planner, runner: &dyn Runner) -> Tuned {
    let tuning = Tuning {
        budget: 17,
        fresh_seeds: 4,
        objective: Some(Metric::PeakQueue.into()),
        axes: Vec::new(),
    };
    let control = BatchControl { on_progress: &|_| (), should_stop: &Default::default() };
    let tuner = tuning
        .plan(planner.clone(), &planner.load(None, &[]).unwrap(), Seeds { first: None, count: 2 })
        .unwrap();
    tuner.run(&mut SearchRuns::new("test".into(), runner, &control)).unwrap()
}

#[test]
fn every_scheme_accepts_both_ends_of_its_space_and_the_docs_list_it() {
    let test_dir = TestDir::with(INCAST);
    let planner = Planner::new(test_dir.request(&[]), Default::default());
    let page = include_str!("../../../../docs/tuning.md");
    for scheme in AnyScheme::all() {
        let name = scheme.name();
        let fabric = planner.load(Some(name), &[]).unwrap().build(name, 1).unwrap().fabric;
        for end in [0.0, 1.0] {
            let axes = Space::of(&fabric, name, &[]).0.into_iter();
            let changes = axes.map(|axis| (axis.key, axis.values.at(end))).collect();
            planner.load(Some(name), &for_label(name, &changes)).unwrap();
        }
        let row =
            page.lines().find(|line| line.starts_with('|') && line.contains(&format!("`{name}`")));
        let row = row.unwrap_or_else(|| panic!("docs/tuning.md has no row for {name}"));
        for (key, _) in scheme.tunable() {
            assert!(row.contains(&format!("`{key}`")), "docs/tuning.md: {name} lacks {key}");
        }
    }
}

#[test]
fn each_scheme_gets_the_same_budget_and_winners_are_confirmed_on_other_seeds() {
    let test_dir = TestDir::with(INCAST);
    let runner = Counting(test_dir.runner(Retention::Metrics), Mutex::default());
    let planner = Planner::new(
        test_dir.request(&[r#"schemes=["dcqcn", "credit", "pfc-only"]"#]),
        Default::default(),
    );
    let tuned = tune(&planner, &runner);

    let asked = runner.1.lock().unwrap().clone();
    let searched = |scheme| asked.iter().filter(|it| it.0 == scheme && it.1 <= 2).count();
    assert_eq!(["dcqcn", "credit", "pfc-only"].map(searched), [16, 16, 2]);
    let confirming = asked.iter().skip_while(|it| it.1 <= 2).map(|it| it.1);
    assert_eq!(BTreeSet::from_iter(confirming), [3, 4, 5, 6].into());

    // With NVIDIA's defaults nothing is marked before the queue is 400 kB deep.
    assert_eq!(tuned.schemes[0].confirmation.gain, Gain::Holds);
    assert_eq!(tuned.schemes[2].confirmation.gain, Gain::None);
    assert_eq!(tune(&planner, &runner).scenario(), tuned.scenario());
}

#[test]
fn the_tuned_scenario_builds_exactly_the_runs_that_were_confirmed() {
    let test_dir = TestDir::with(&format!(
        r#"{INCAST}
        schemes = ["dcqcn", "eager", "hpcc"]
        profile = "hpcc-ns3"
        switch.preset = "spectrum-2"
        scheme.eager = {{ base = "dcqcn", clamp_target = true, set.switch.buffer = "9MB" }}"#
    ));
    let planner = Planner::new(test_dir.request(&[]), Default::default());
    let tuned = tune(&planner, &test_dir.runner(Retention::Metrics));
    assert!(!tuned.schemes[0].changes.is_empty());

    let written = TestDir::with(&tuned.scenario()).scenario(&[]);
    for scheme in &tuned.schemes {
        let label = &scheme.scheme;
        let confirmed = planner.load(Some(label), &for_label(label, &scheme.changes)).unwrap();
        let [ours, theirs] = [&written, &confirmed].map(|scenario| {
            let mut fabric = scenario.build(label, 3).unwrap().fabric;
            fabric.settings.switch.preset = None;
            (fabric.scheme, fabric.settings, fabric.loads)
        });
        assert_eq!(ours, theirs, "{label}");
    }
}

#[test]
fn a_value_that_is_the_default_anyway_is_not_listed_as_a_change() {
    let test_dir = TestDir::with(INCAST);
    let planner = Planner::new(test_dir.request(&[r#"schemes=["dcqcn"]"#]), Default::default());
    // Every draw on this axis is the default.
    let axes = vec!["nic.qps=1".parse().unwrap()];
    let tuning =
        Tuning { budget: 8, fresh_seeds: 2, objective: Some(Metric::PeakQueue.into()), axes };
    let (scenario, seeds) = (planner.load(None, &[]).unwrap(), Seeds { first: None, count: 1 });
    let control = BatchControl { on_progress: &|_| (), should_stop: &Default::default() };
    let runner = test_dir.runner(Retention::Metrics);
    let tuner = tuning.plan(planner, &scenario, seeds).unwrap();
    let tuned = tuner.run(&mut SearchRuns::new("test".into(), &runner, &control)).unwrap();
    let changes = &tuned.schemes[0].changes;
    assert!(!changes.is_empty() && changes.iter().all(|it| it.0 != "set.nic.qps"), "{changes:?}");
}

#[test]
fn no_run_of_a_tuning_has_a_pmax_that_the_chip_lacks() {
    struct Checking(LocalRunner);
    impl Runner for Checking {
        fn run(&self, batch: &Batch, control: &BatchControl<'_>) -> Result<Vec<Outcome>, Error> {
            for (job, _) in &batch.jobs {
                let fabric = job.load().unwrap().build(&job.label, job.seed).unwrap().fabric;
                let pmax = fabric.ecn.by_rate()[0].pmax;
                let chip = fabric_scenario::Chip::of(Some("tomahawk-3"));
                assert_eq!(chip.nearest_marking(pmax), Some(pmax));
            }
            self.0.run(batch, control)
        }

        fn cancel(&self, batch: Key) -> Result<(), Error> {
            self.0.cancel(batch)
        }
    }
    let test_dir =
        TestDir::with(&format!("{INCAST}\nschemes = ['dcqcn']\nswitch.preset = 'tomahawk-3'"));
    let planner = Planner::new(test_dir.request(&[]), Default::default());
    let tuned = tune(&planner, &Checking(test_dir.runner(Retention::Metrics)));
    assert_eq!(tuned.schemes[0].candidates, 8);
}

#[test]
fn the_tuned_scenario_keeps_the_profile_and_the_chip() {
    let own_chip = "scheme.hpcc.set.switch.preset = 'tomahawk-4'\nswitch.buffer = '20MB'";
    for keys in ["profile = 'simai'", "switch.preset = 'tomahawk-3'", own_chip] {
        let test_dir = TestDir::with(&format!("{INCAST}\nschemes = ['dcqcn', 'hpcc']\n{keys}"));
        let planner = Planner::new(test_dir.request(&[]), Default::default());
        let tuned = tune(&planner, &test_dir.runner(Retention::Metrics));
        let written = TestDir::with(&tuned.scenario()).scenario(&[]);
        for scheme in &tuned.schemes {
            let label = &scheme.scheme;
            let confirmed = planner.load(Some(label), &for_label(label, &scheme.changes)).unwrap();
            assert_eq!(written.resolved(label, 3), confirmed.resolved(label, 3), "{keys}");
        }
        assert!(!tuned.scenario().contains("give_up_after"), "{}", tuned.scenario());
    }
}

#[test]
fn a_key_with_one_value_has_it_in_every_run_of_a_tuning() {
    struct Checking(LocalRunner);
    impl Runner for Checking {
        fn run(&self, batch: &Batch, control: &BatchControl<'_>) -> Result<Vec<Outcome>, Error> {
            assert!(batch.jobs.iter().all(|(job, _)| job.scenario.contains("\nqps = \"4\"")));
            self.0.run(batch, control)
        }

        fn cancel(&self, batch: Key) -> Result<(), Error> {
            self.0.cancel(batch)
        }
    }
    let test_dir = TestDir::with(INCAST);
    let planner = Planner::new(test_dir.request(&["schemes=['pfc-only']"]), Default::default());
    let (objective, axes) = (Some(Metric::PeakQueue.into()), vec!["nic.qps=4".parse().unwrap()]);
    let tuning = Tuning { budget: 4, fresh_seeds: 2, objective, axes };
    let (scenario, seeds) = (planner.load(None, &[]).unwrap(), Seeds { first: None, count: 1 });
    let tuner = tuning.plan(planner, &scenario, seeds).unwrap();
    let control = BatchControl { on_progress: &|_| (), should_stop: &Default::default() };
    let runner = Checking(test_dir.runner(Retention::Metrics));
    let tuned = tuner.run(&mut SearchRuns::new("test".into(), &runner, &control)).unwrap();
    assert!(tuned.scenario().contains("qps = \"4\""), "{}", tuned.scenario());
}

#[test]
fn a_threshold_that_is_varied_for_one_speed_is_simulated_and_a_replaced_one_is_refused() {
    let test_dir = TestDir::with(INCAST);
    let planner = Planner::new(test_dir.request(&[r#"schemes=["dcqcn"]"#]), Default::default());
    let plan = |axes: &[&str]| {
        let axes = axes.iter().map(|axis| axis.parse().unwrap()).collect();
        let objective = Some(Metric::PeakQueue.into());
        let (scenario, seeds) = (planner.load(None, &[]).unwrap(), Seeds { first: None, count: 1 });
        Tuning { budget: 8, fresh_seeds: 2, objective, axes }.plan(
            planner.clone(),
            &scenario,
            seeds,
        )
    };
    let control = BatchControl { on_progress: &|_| (), should_stop: &Default::default() };
    let runner = test_dir.runner(Retention::Metrics);
    for values in ["7kB", "7kB,7001B"] {
        let tuner = plan(&[&format!("switch.ecn.by_rate.100Gbps.kmin={values}")]).unwrap();
        let tuned = tuner.run(&mut SearchRuns::new("test".into(), &runner, &control)).unwrap();
        let scheme = &tuned.schemes[0];
        assert!(scheme.candidates == 8 && scheme.changes.len() > 1, "{scheme:?}");
        assert!((7000..=7001).contains(&scheme.ecn[0].kmin_bytes), "{scheme:?}");
    }

    let refused = plan(&["switch.ecn.kmin=8kB,9kB", "switch.ecn.by_rate.100Gbps.kmin=6kB,7kB"]);
    assert!(refused.map(drop).unwrap_err().to_string().contains("would not be simulated"));
}

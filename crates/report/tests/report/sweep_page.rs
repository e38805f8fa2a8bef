use fabric_browser::{Browser, HOSTILE};
use fabric_measure::{Metric, Requirement};
use fabric_report::{Sweep, SweepRun};
use serde_json::json;

fn run(scheme: &str, buffer: &str, read_p99_ms: f64, paused_share: f64) -> SweepRun {
    let figures = [(Metric::ReadP99, read_p99_ms * 1e6), (Metric::PausedShare, paused_share)];
    SweepRun {
        scheme: scheme.into(),
        values: vec![buffer.into()],
        metrics: figures.into_iter().collect(),
        ..SweepRun::default()
    }
}

fn sweep(runs: impl IntoIterator<Item = SweepRun>) -> Sweep {
    Sweep {
        settings: vec!["switch.buffer".into()],
        runs: runs.into_iter().collect(),
        ..Sweep::default()
    }
}

#[test]
fn the_summary_says_if_the_best_point_lost_messages() {
    let lossy = SweepRun {
        metrics: [(Metric::PauseFrames, 0.0), (Metric::Undelivered, 9.0)].into_iter().collect(),
        requirements: vec![Requirement::parse(Metric::PauseFrames, "none").unwrap()],
        ..run("impatient", "16MB", 0.0, 0.0)
    };
    let findings = sweep([lossy]).summary().unwrap().findings;
    assert_eq!(findings, ["It meets no pause frames: 0.", "It leaves 9 messages undelivered."]);
}

#[test]
fn a_point_is_not_the_best_if_another_lost_fewer_messages() {
    let headline = |frames: [f64; 2]| {
        let point = |(scheme, lost), frames| SweepRun {
            metrics: [(Metric::PauseFrames, frames), (Metric::Undelivered, lost)]
                .into_iter()
                .collect(),
            requirements: vec![Requirement::parse(Metric::PauseFrames, "at most 10").unwrap()],
            ..run(scheme, "", 0.0, 0.0)
        };
        let points = [point(("impatient", 9.0), frames[0]), point(("patient", 1.0), frames[1])];
        sweep(points).summary().unwrap().headline
    };
    for frames in [[0.0, 5.0], [0.0, 50.0]] {
        assert_eq!(
            headline(frames),
            "None of 2 points meets the requirements. Of those that lose the fewest reads, flows and iterations, the \
             nearest miss is patient."
        );
    }
    assert!(headline([20.0, 50.0]).ends_with("the nearest miss is patient."));
}

#[test]
fn the_best_point_is_not_set_apart_from_one_that_wins_on_other_seeds() {
    let headline = |others_ms: [f64; 3]| {
        let point = |buffer, times: [f64; 3]| {
            (1..).zip(times).map(move |(seed, read_ms)| SweepRun {
                seed,
                requirements: vec![Requirement::parse(Metric::ReadP99, "9ms").unwrap()],
                ..run("hpcc", buffer, read_ms, 0.0)
            })
        };
        sweep(point("8MB", [4.0, 6.0, 5.0]).chain(point("9MB", others_ms)))
            .summary()
            .unwrap()
            .headline
    };
    assert!(
        headline([6.1, 4.0, 5.0])
            .ends_with("too close to call against hpcc with switch.buffer=9MB.")
    );
    assert!(headline([4.4, 6.6, 5.5]).ends_with("is hpcc with switch.buffer=8MB."));
}

fn starred_read_times(browser: &Browser) -> serde_json::Value {
    browser.wait_for_plots();
    browser.eval("byId('front').data.find(trace => trace.uid === 'front').y")
}

#[test]
fn the_stars_are_the_points_that_nothing_beats_among_those_shown() {
    let page = sweep([
        run("dcqcn", "16MB", 4.0, 0.3),
        SweepRun { seed: 2, ..run("dcqcn", "16MB", 6.0, 0.3) },
        run("dcqcn", "32MB", 8.0, 0.2),
        run("dcqcn", "64MB", f64::INFINITY, 0.0),
        run("hpcc", "16MB", 7.0, 0.1),
        run("hpcc", "32MB", 7.0, 0.15),
        SweepRun { trouble: Some("deadlock".into()), ..run("hpcc", "64MB", 1.0, 0.0) },
    ]);
    let browser = Browser::showing(&page.html());
    assert_eq!(starred_read_times(&browser), json!([7, 5]));

    assert!(browser.texts("#best li")[0].starts_with("hpcc · switch.buffer = 16MB"));

    browser.click("#only-best");
    assert_eq!(browser.texts("#run-rows td:nth-child(6)"), ["7 ms", "4 ms", "6 ms"]);

    browser.click("#shown label:nth-child(2)");
    assert_eq!(starred_read_times(&browser), json!([8, 5]));

    browser.choose("#filters select", "32MB");
    assert_eq!(starred_read_times(&browser), json!([8]));

    browser.choose("#up", "time paused");
    assert_eq!(starred_read_times(&browser), json!([20]));
    browser.assert_is_quiet();
}

#[test]
fn ten_thousand_runs_make_a_small_page_whose_table_sorts_and_turns() {
    let of_number = |number: u32| {
        let figure = |metric: &Metric| f64::from(number + 1) * (*metric as u8 as f64 + 1.0).sqrt();
        SweepRun {
            metrics: Metric::ALL.iter().map(|metric| (*metric, figure(metric))).collect(),
            ..run(&format!("scheme-{}", number % 10), &format!("{}MB", number / 10), 0.0, 0.0)
        }
    };
    let html = sweep((0..10_000).map(of_number)).html();
    assert!(html.len() < 10_000_000, "{} bytes", html.len());

    let browser = Browser::showing(&html);
    browser.click("#run-headings th:nth-child(3) button");
    browser.click("#run-headings th:nth-child(3) button");
    browser.click("#next");
    assert_eq!(browser.text("#rows-shown"), "51–100 of 10,000");
    assert_eq!(browser.texts("#run-rows td:nth-child(3)")[0], "994MB");
    browser.assert_is_quiet();
}

#[test]
fn values_that_were_drawn_at_random_are_plotted_in_order_of_size() {
    let drawn = [("2MB", 2.0), ("1GB", 3.0), ("900kB", 1.0)];
    let browser = Browser::showing(&sweep(drawn.map(|(size, ms)| run("a", size, ms, 0.0))).html());

    assert_eq!(browser.texts("#metric-plots .xtick"), ["900kB", "2MB", "1GB"]);
    let line = browser.eval("document.querySelector('#metric-plots .plot').data[0].y");
    assert_eq!(line, json!([1, 2, 3]));
}

#[test]
fn a_sweep_in_which_nothing_was_measured_still_lists_its_runs() {
    let stopped = SweepRun { trouble: Some("interrupted".into()), ..SweepRun::default() };
    let browser = Browser::showing(&sweep([stopped]).html());

    assert!(browser.text("#run-rows").contains("interrupted"));
    browser.assert_is_quiet();
}

#[test]
fn hostile_settings_and_labels_are_shown_as_text() {
    let mut page = sweep([run(HOSTILE, HOSTILE, 1.0, 0.2), run("b", "2MB", 2.0, 0.1)]);
    (page.title, page.settings) = (HOSTILE.into(), vec![HOSTILE.into()]);
    let browser = Browser::showing(&page.html());
    browser.eval("Plotly.Fx.hover('front', [{curveNumber: 0, pointNumber: 0}])");
    browser.wait_until("document.querySelector('.hovertext')");

    for place in ["h1", "#run-rows", "#front .legendtext", ".hovertext", ".xtick", ".xtitle"] {
        assert!(browser.text(place).contains(HOSTILE), "{place}: {}", browser.text(place));
    }
    browser.assert_is_quiet();
}

/// The point with the fastest reads and no pauses has the least bus bandwidth. The point at 3MB has
/// the most on average, but one bad seed.
fn sweep_that_requires(bus_bandwidth: &str) -> Sweep {
    let requirements = [(Metric::ReadP99, "under 8ms"), (Metric::BusBandwidth, bus_bandwidth)]
        .map(|(metric, limit)| Requirement::parse(metric, limit).unwrap());
    let runs = [
        ("1MB", 2.0, 0.0, 25.0),
        ("2MB", 5.0, 0.2, 32.0),
        ("3MB", 4.0, 0.1, 50.0),
        ("3MB", 4.0, 0.1, 28.0),
        ("4MB", 6.0, 0.3, 31.0),
    ];
    sweep(runs.map(|(buffer, read_ms, paused_share, bandwidth)| {
        let run = run("dcqcn", buffer, read_ms, paused_share);
        let bandwidth = (&Metric::BusBandwidth.into(), bandwidth);
        let metrics = run.metrics.iter().chain([bandwidth]).collect();
        SweepRun { metrics, requirements: requirements.to_vec(), ..run }
    }))
}

#[test]
fn only_points_that_meet_the_requirements_on_every_seed_get_stars() {
    let browser = Browser::showing(&sweep_that_requires("over 30GB/s").html());
    browser.wait_for_plots();

    let headline = browser.text("#summary .headline");
    assert!(headline.starts_with("2 of 4 points meet the requirements."), "{headline}");
    assert!(headline.ends_with("dcqcn with switch.buffer=2MB."), "{headline}");
    let stars = browser
        .eval("(({x, y}) => [x, y])(byId('front').data.find(trace => trace.uid === 'front'))");
    assert_eq!(stars, json!([[5], [32]]), "the axes are those of the requirements");
    let lines = browser.eval("(([x, y]) => [x.x0, y.y0])(byId('front').layout.shapes)");
    assert_eq!(lines, json!([8, 30]));
    browser.assert_is_quiet();
}

#[test]
fn when_no_point_meets_the_requirements_the_nearest_miss_is_called_that() {
    let browser = Browser::showing(&sweep_that_requires("over 35GB/s").html());
    browser.wait_for_plots();

    assert_eq!(
        browser.text("#summary .headline"),
        "None of 4 points meets the requirements. The nearest miss is dcqcn with switch.buffer=2MB."
    );
    let [only] = &browser.texts("#best li")[..] else { panic!("one point is singled out") };
    assert!(only.starts_with("Nearest miss: dcqcn · switch.buffer = 2MB"), "{only}");
    assert!(!browser.text("#run-rows").contains('★'));
    browser.assert_is_quiet();
}

#[test]
fn a_row_has_the_mark_of_its_own_run_and_not_of_its_point() {
    let requirements = vec![Requirement::parse(Metric::ReadP99, "under 5ms").unwrap()];
    let runs = [(1, 4.0), (2, 6.0)].map(|(seed, ms)| SweepRun {
        seed,
        requirements: requirements.clone(),
        ..run("hpcc", "16MB", ms, 0.0)
    });
    let browser = Browser::showing(&sweep(runs).html());
    assert_eq!(browser.texts("#run-rows td:nth-child(2)"), ["✓ pass", "✗ fail"]);
}

#[test]
fn runs_without_a_result_make_a_sweep_partial_and_count_as_no_failure() {
    let limit = Requirement::parse(Metric::ReadP99, "under 5ms").unwrap();
    for requirements in [vec![limit], Vec::new()] {
        let queued = SweepRun {
            trouble: Some("not done".into()),
            is_missing: true,
            metrics: Default::default(),
            ..run("hpcc", "32MB", 0.0, 0.0)
        };
        let page = sweep([SweepRun { requirements, ..run("hpcc", "16MB", 4.0, 0.0) }, queued]);
        let browser = Browser::showing(&page.html());
        assert!(
            browser.text(".headline").starts_with("This is partial: 1 of 2 runs has no result")
        );
        assert!(
            browser.texts("header aside").is_empty() && !browser.text("#run-rows").contains('✗')
        );
    }
}

#[test]
fn a_run_whose_interval_holds_the_limit_is_shown_as_unsure() {
    let mut estimate = run("hpcc", "16MB", 4.0, 0.0);
    estimate.requirements = vec![Requirement::parse(Metric::ReadP99, "under 5ms").unwrap()];
    estimate.sources.entry(Metric::ReadP99.into()).or_default().interval =
        Some([2e6, 8e6].map(fabric_measure::Figure));
    let exact =
        SweepRun { requirements: estimate.requirements.clone(), ..run("dcqcn", "16MB", 5.5, 0.0) };
    let worse = SweepRun { metrics: run("", "", 6.0, 0.0).metrics, ..estimate.clone() };
    assert!(sweep([exact, worse]).summary().unwrap().headline.contains("The likeliest is hpcc"));

    let browser = Browser::showing(&sweep([estimate]).html());
    browser.wait_for_plots();
    assert_eq!(browser.texts("#run-rows td:nth-child(-n+2)"), ["likeliest", "? unsure"]);
    browser.assert_is_quiet();
}

#[test]
fn the_median_of_two_points_is_halfway_between_them() {
    let runs = [("1MB", "1", 2.0), ("1MB", "2", 4.0), ("2MB", "1", 6.0), ("2MB", "2", 8.0)];
    let runs = runs.map(|(buffer, qps, ms)| SweepRun {
        values: vec![buffer.into(), qps.into()],
        ..run("hpcc", "", ms, 0.0)
    });
    let page = Sweep { settings: vec!["switch.buffer".into(), "nic.qps".into()], ..sweep(runs) };
    let browser = Browser::showing(&page.html());
    browser.wait_for_plots();
    let plots = "[...document.querySelectorAll('.js-plotly-plot')]";
    let medians =
        browser.eval(&format!("{plots}.flatMap(plot => plot.data).find(trace => trace.error_y).y"));
    assert_eq!(medians, json!([3, 7]));
}

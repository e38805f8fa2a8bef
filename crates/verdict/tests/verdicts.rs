//! Verdicts on figures that are made up to tell one story each.

use fabric_measure::{Figure, Metric, MetricKey, Provenances, Requirement};
use fabric_model::hardware::Hardware;
use fabric_model::schemes::AnyScheme;
use fabric_model::settings::Settings;
use fabric_records::{Engine, Status, Summary};
use fabric_verdict::{
    Certainty, Gap, Grade, RelativeRank, RequirementStatus, RunResult, SchemeResult, Termination,
    Verdict, WatchdogActions,
};

/// Runs of a scheme on seeds 1, 2, ..., with these read times in milliseconds.
fn reads(scheme: &str, milliseconds: &[f64]) -> Vec<RunResult> {
    let run = |(seed, time): (u64, &f64)| RunResult {
        has_auto_seeds: false,
        scheme: scheme.into(),
        seed,
        digest: None,
        basis: Default::default(),
        coverage: 1.0,
        termination: Termination::Finished,
        diagnoses: Vec::new(),
        metrics: [(Metric::ReadP99, time * 1e6)].into_iter().collect(),
        sources: Provenances::new(),
        broken_promises: Vec::new(),
        is_pfc_off: false,
        kinds_of_failure: 0,
        hardware: None,
        lossless_queues_at_limit: 0,
        watchdog: WatchdogActions::default(),
    };
    (1..).zip(milliseconds).map(run).collect()
}

fn with(mut runs: Vec<RunResult>, metric: Metric, figure: f64) -> Vec<RunResult> {
    for run in &mut runs {
        run.metrics = run.metrics.iter().chain([(&metric.into(), figure)]).collect();
    }
    runs
}

fn judge<const N: usize>(schemes: [Vec<RunResult>; N], asked: &[(Metric, &str)]) -> Verdict {
    let parse = |&(metric, text)| Requirement::parse(metric, text).unwrap();
    Verdict::of(&schemes.concat(), &Vec::from_iter(asked.iter().map(parse)))
}

const UNDER_8_MS: (Metric, &str) = (Metric::ReadP99, "under 8ms");

fn result<'a>(verdict: &'a Verdict, scheme: &str) -> &'a SchemeResult {
    verdict.schemes.iter().find(|result| result.scheme == scheme).unwrap()
}

#[test]
fn a_fabric_without_pfc_counts_as_free_of_pauses_and_a_note_says_so() {
    let mut lossy = with(reads("lossy", &[5.5; 3]), Metric::PausedShare, 0.0);
    for run in &mut lossy {
        run.is_pfc_off = true;
    }
    let verdict = judge([lossy, with(reads("lossless", &[5.0; 3]), Metric::PausedShare, 0.9)], &[]);
    assert_eq!(verdict.best.as_deref(), Some("lossy"));
    assert!(verdict.notes[0].starts_with("PFC is off under lossy"), "{:?}", verdict.notes);
}

#[test]
fn pairing_sees_a_small_steady_lead_through_large_hash_luck() {
    let slow = reads("slow", &[5.5, 11.1, 21.8, 7.7, 33.2]);
    let verdict = judge([slow, reads("fast", &[5.0, 10.0, 20.0, 7.0, 30.0])], &[]);
    assert_eq!(
        verdict.sentences,
        [
            "Choose fast: it ranks first of 2 schemes when fast, fair and free of pauses count \
             equally.",
            "Over 5 seeds, with 95% confidence, fast beats slow on read p99."
        ]
    );
}

#[test]
fn a_steady_lead_between_estimates_is_sure_only_beyond_their_intervals() {
    let estimated = |scheme, milliseconds: f64| {
        let mut runs = reads(scheme, &[milliseconds; 5]);
        for run in &mut runs {
            let source = run.sources.entry(Metric::ReadP99.into()).or_default();
            source.interval = Some([0.9e6, 1.1e6].map(|it| Figure(it * milliseconds)));
        }
        runs
    };
    let against = |slow| judge([estimated("fast", 10.0), estimated("slow", slow)], &[]);
    assert_eq!(against(11.0).certainty, Certainty::TooClose);
    let verdict = against(15.0);
    assert_eq!(verdict.certainty, Certainty::Clear);
    assert_eq!(verdict.schemes[1].gaps[0].by(), " (by +2.5 ms to +7.5 ms)");
}

#[test]
fn the_interval_is_students_on_the_log_ratios() {
    // The log ratios are 0.1, 0.2 and 0.3, and the tables give t = 4.303 for 2 degrees of freedom.
    let slow = reads("slow", &[0.1, 0.2, 0.3].map(f64::exp));
    let verdict = judge([reads("fast", &[1.0; 3]), slow], &[]);
    let [Figure(low), Figure(high)] = verdict.schemes[1].gaps[0].interval.unwrap();
    let reach = 4.303 * 0.1 / 3_f64.sqrt();
    assert!((low / 1e6 - (0.2 - reach).exp_m1()).abs() < 1e-3, "{low}");
    assert!((high / 1e6 - (0.2 + reach).exp_m1()).abs() < 1e-3, "{high}");
}

#[test]
fn a_lead_that_changes_sides_with_the_seed_is_too_close_to_call() {
    let verdict = judge([reads("a", &[5.0, 7.0, 5.0]), reads("b", &[6.0, 6.0, 6.0])], &[]);
    assert_eq!(verdict.certainty, Certainty::TooClose);
    assert_eq!(verdict.sentences[1], "Over 3 seeds, a and b are too close to call.");
    assert!(!verdict.sentences[0].contains("Choose"));
}

#[test]
fn a_scheme_that_is_far_behind_on_every_seed_is_not_among_those_that_are_too_close() {
    let (best, near) = (reads("best", &[5.0, 7.0, 5.0]), reads("near", &[6.0; 3]));
    let slow = reads("slow", &[10.0, 90.0, 25.0]);
    let verdict = judge([best.clone(), near, slow.clone()], &[]);
    assert_eq!(verdict.sentences[1], "Over 3 seeds, best and near are too close to call.");
    assert!(verdict.text().contains("behind on each seed"), "{}", verdict.text());

    let verdict = judge([best, slow], &[]);
    assert_eq!(verdict.certainty, Certainty::Unsure);
    assert_eq!(
        verdict.sentences[1],
        "On each of 3 seeds, best beats slow on read p99. Their order is not sure, though."
    );
}

#[test]
fn a_third_scheme_with_fewer_seeds_does_not_swap_two_that_have_them_all() {
    let (steady, lucky) = (reads("steady", &[5.0; 3]), reads("lucky", &[4.0, 9.0, 9.0]));
    let ranks = |third_ms| {
        let verdict = judge([steady.clone(), lucky.clone(), reads("third", &[third_ms])], &[]);
        ["steady", "lucky", "third"].map(|it| result(&verdict, it).rank)
    };
    assert_eq!(ranks(20.0), [Some(1), Some(2), Some(3)]);
    assert_eq!(ranks(1.0), [Some(2), Some(3), Some(1)]);
    // It beats the better of the two and loses to the worse, so no place is right for it.
    assert_eq!(ranks(4.5), [Some(1), Some(2), None]);
}

#[test]
fn a_scheme_that_lost_part_of_its_load_is_not_said_to_have_finished() {
    let verdict = judge([with(reads("a", &[f64::INFINITY]), Metric::Undelivered, 8.0)], &[]);
    assert!(verdict.sentences[0].starts_with("a did not finish its load,"), "{verdict:?}");
}

#[test]
fn a_result_that_the_lossless_watchdog_has_shaped_is_not_on_sale() {
    let mut helped = on_hardware("dcqcn", reads("helped", &[5.0, 5.0]));
    helped[1].watchdog.releases = 1;
    let verdict = judge([helped, on_hardware("dcqcn", reads("plain", &[6.0, 6.0]))], &[]);
    assert_eq!(verdict.best_on_sale.as_deref(), Some("plain"));
    let said =
        "As it ran here, helped cannot be bought: it needs switches with a lossless watchdog.";
    assert!(verdict.sentences[0].contains(said), "{}", verdict.sentences[0]);
}

#[test]
fn a_lossless_queue_at_its_limit_fails_any_limit_on_overflow_and_surely_loses() {
    let real = limited(reads("real", &[5.0; 3]), false);
    let verdict = judge(
        [limited(reads("limited", &[5.0; 3]), true), real],
        &[(Metric::Overflow, "at most 100")],
    );
    assert_eq!(result(&verdict, "limited").grade, Grade::Fails);
    assert_eq!(verdict.certainty, Certainty::Clear);
    assert!(verdict.sentences[1].ends_with("real beats limited on overflow."), "{verdict:?}");
}

/// The `runs` with no overflow, but with a lossless queue at its limit if `is_at_limit`.
fn limited(runs: Vec<RunResult>, is_at_limit: bool) -> Vec<RunResult> {
    let mut runs = with(runs, Metric::Overflow, 0.0);
    for run in &mut runs {
        fabric_measure::note_queues_at_limit(&mut run.sources, is_at_limit.into());
    }
    runs
}

#[test]
fn a_scheme_whose_queues_are_at_their_limit_on_every_seed_is_not_too_close_to_call() {
    let both = [limited(reads("a", &[5.0; 2]), true), limited(reads("b", &[5.0; 2]), false)];
    let verdict = judge(both, &[(Metric::Overflow, "none")]);
    assert_eq!(verdict.certainty, Certainty::Unsure);
    assert!(verdict.sentences[1].starts_with("On each of 2 seeds, b beats a on overflow."));
}

#[test]
fn a_leader_whose_queues_are_at_their_limit_loses_on_overflow() {
    let slow = limited(reads("slow", &[f64::INFINITY; 5]), false);
    let both = [limited(reads("fast", &[5.0; 5]), true), slow];
    let verdict = judge(both, &[UNDER_8_MS, (Metric::Overflow, "none")]);
    assert_eq!(verdict.certainty, Certainty::TradeOff);
    assert!(verdict.sentences[1].ends_with("on read p99, but loses on overflow."), "{verdict:?}");
}

#[test]
fn one_seed_is_a_quick_look_however_large_the_lead() {
    let verdict = judge([reads("a", &[1.0]), reads("b", &[100.0])], &[]);
    assert_eq!(verdict.certainty, Certainty::QuickLook);
    assert!(verdict.sentences[1].contains("one seed: a quick look"));
    assert_eq!(verdict.schemes[1].gaps[0].interval, None);
}

#[test]
fn faster_against_fairer_is_a_trade_off_until_a_requirement_settles_it() {
    let fast = with(reads("fast", &[5.0, 5.1, 5.2]), Metric::Fairness, 0.5);
    let fair = with(reads("fair", &[7.0, 7.1, 7.3]), Metric::Fairness, 0.99);
    let verdict = judge([fast.clone(), fair.clone()], &[]);
    assert_eq!(verdict.certainty, Certainty::TradeOff);
    assert!(verdict.sentences[1].ends_with("on incast fairness, but loses on read p99."));

    let verdict = judge([fast, fair], &[UNDER_8_MS, (Metric::Fairness, "over 0.9")]);
    assert_eq!(verdict.sentences[0], "Choose fair: it alone meets both requirements.");
}

#[test]
fn the_worst_seed_decides_a_requirement_and_gives_its_margin() {
    let (steady, unlucky) = (reads("steady", &[6.0, 5.9, 6.0]), reads("unlucky", &[2.0, 2.0, 9.0]));
    let verdict = judge([unlucky, steady], &[UNDER_8_MS]);
    let [steady, unlucky] = [0, 1].map(|rank| &verdict.schemes[rank].requirements[0]);
    assert_eq!((steady.status, steady.margin), (RequirementStatus::Pass, Some(Figure(0.25))));
    assert_eq!(unlucky.finding(), "9 ms, 1 ms over; met on 2 of 3 seeds");
    assert_eq!(verdict.certainty, Certainty::TooClose, "one bad seed may be luck");
}

#[test]
fn a_requirement_that_could_not_be_measured_never_passes() {
    let verdict = judge([reads("a", &[1.0, 1.0])], &[(Metric::BusBandwidth, "over 10GB/s")]);
    assert_eq!(verdict.schemes[0].grade, Grade::Fails);
    assert_eq!(verdict.sentences[0], "a fails bus bandwidth over 10 GB/s (not measured).");
    assert!(verdict.notes[0].contains("--set requirements.bus_bandwidth=any"));
}

#[test]
fn when_all_fail_the_nearest_is_named_but_not_chosen() {
    let verdict = judge([reads("far", &[30.0, 30.0]), reads("near", &[9.0, 9.0])], &[UNDER_8_MS]);
    assert_eq!(
        verdict.sentences[0],
        "No scheme meets the requirement. near comes closest, but fails read p99 under 8 ms (9 ms on its \
         worst seed)."
    );
}

#[test]
fn a_scheme_that_meets_the_most_but_misses_by_far_is_not_called_the_closest() {
    let timid = with(reads("timid", &[80.0, 80.0]), Metric::PausedShare, 0.0);
    let near = with(reads("near", &[9.0, 9.0]), Metric::PausedShare, 0.02);
    let verdict = judge([near, timid], &[UNDER_8_MS, (Metric::PausedShare, "under 1%")]);
    assert_eq!(
        verdict.sentences[0],
        "No scheme meets both requirements. timid meets the most, but fails read p99 under 8 ms \
         (80 ms on its worst seed). near fails more of them, but by less in total. That has a price: \
         against near, in geometric means of 2 seeds, timid is better on time paused (0% against 2%), but 8.9 times worse on read p99 (80 ms \
         against 9 ms)."
    );
}

#[test]
fn an_interval_that_stops_at_a_leaders_zero_has_one_sign() {
    let paused = |scheme, shares: [f64; 3]| {
        let runs = reads(scheme, &[5.0; 3]).into_iter().zip(shares);
        runs.flat_map(|(it, share)| with(vec![it], Metric::PausedShare, share)).collect()
    };
    let text = judge([paused("a", [0.0; 3]), paused("b", [0.0, 0.001, 0.1])], &[]).text();
    assert!(text.contains("by +0% to"), "{text}");
}

#[test]
fn a_read_that_never_finished_loses_and_is_shown() {
    let lossy = with(reads("lossy", &[f64::INFINITY; 4]), Metric::Undelivered, 3.0);
    let sound = with(reads("sound", &[7.0; 4]), Metric::Undelivered, 0.0);
    let verdict = judge([lossy, sound], &[UNDER_8_MS]);
    assert_eq!(verdict.certainty, Certainty::Clear);
    let why = [
        "It fails read p99 under 8 ms (never on its worst seed).",
        "It left 12 messages undelivered.",
    ];
    assert_eq!(result(&verdict, "lossy").why[..2], why);
    assert!(verdict.json().contains(r#""worst": "inf""#));
}

#[test]
fn a_cycle_that_was_not_tested_is_named_in_the_verdict_unless_the_scheme_has_deadlocked_anyway() {
    let mut doubted = reads("doubted", &[1.0, 1.0]);
    let mut freed = with(reads("freed", &[1.0, 1.0]), Metric::Deadlocks, 1.0);
    doubted[1].watchdog.untested_cycles = 1;
    freed[1].watchdog.untested_cycles = 1;
    let said = judge([doubted, freed, reads("slow", &[7.0, 7.0])], &[]).sentences.join(" ");
    assert!(said.contains("A deadlock is not ruled out under doubted:"), "{said}");
}

#[test]
fn a_scheme_that_deadlocks_on_any_seed_fails_even_if_a_watchdog_freed_it() {
    let mut frozen = reads("frozen", &[1.0, 1.0]);
    frozen[1].termination = Termination::Stuck;
    let freed = with(reads("freed", &[1.0, 1.0]), Metric::Deadlocks, 1.0);
    let verdict = judge([frozen.clone(), freed, reads("slow", &[7.0, 7.0])], &[]);
    assert_eq!(verdict.sentences[0], "slow alone finished without a deadlock.");
    assert!(verdict.schemes[1..].iter().all(|it| (it.grade, it.rank) == (Grade::Deadlocked, None)));
    assert!(verdict.notes[0].starts_with("A watchdog broke every deadlock of freed, and"));
    assert_eq!(judge([frozen], &[]).sentences[0], "No scheme can be recommended.");
}

#[test]
fn the_reason_why_no_scheme_is_ranked_does_not_seem_to_explain_the_queue_limit() {
    let mut frozen = reads("frozen", &[1.0]);
    (frozen[0].termination, frozen[0].lossless_queues_at_limit) = (Termination::Stuck, 1);
    let [answer, reason] = judge([frozen], &[]).sentences;
    assert!(answer.ends_with("where the model pauses the senders."), "{answer}");
    assert!(reason.starts_with("No scheme is ranked, because frozen deadlocked"), "{reason}");
}

#[test]
fn an_interrupted_run_is_never_ranked_and_takes_its_seed_out_of_the_pairs() {
    let (mut cut, mut stopped) = (reads("cut", &[6.0, 6.1, 0.1]), reads("stopped", &[0.1]));
    (cut[2].termination, stopped[0].termination) =
        (Termination::Interrupted, Termination::Interrupted);
    let verdict = judge([stopped, cut, reads("whole", &[5.0, 5.0, 7.9])], &[UNDER_8_MS]);
    assert_eq!(verdict.seeds, [1, 2]);
    assert_eq!(verdict.leader().unwrap().scheme, "whole");
    let stopped = result(&verdict, "stopped");
    assert_eq!(
        (stopped.rank, stopped.requirements[0].status),
        (None, RequirementStatus::Unmeasured)
    );
    assert_eq!(verdict.notes.len(), 3, "{:?}", verdict.notes);
}

#[test]
fn schemes_with_no_seed_in_common_are_not_ranked() {
    let other = reads("b", &[9.0; 4]).split_off(2);
    let verdict = judge([reads("a", &[1.0, 1.0]), other], &[]);
    assert_eq!((verdict.certainty, verdict.leader()), (Certainty::NoRanking, None));
}

#[test]
fn a_scheme_that_broke_a_promise_ranks_lower_and_is_never_chosen() {
    let mut careless = reads("careless", &[1.0, 1.0]);
    careless[0].broken_promises.push("promise 1".into());
    let verdict = judge([careless.clone(), reads("careful", &[2.0, 2.0])], &[]);
    assert_eq!(verdict.leader().unwrap().scheme, "careful");
    assert!(verdict.sentences[1].contains("careless broke promise 1"));

    let verdict = judge([careless, reads("careful", &[9.0, 9.0])], &[UNDER_8_MS]);
    assert_eq!(
        verdict.sentences[0],
        "careless ranks first and misses no limit, but fails because it broke promise 1."
    );
}

#[test]
fn slight_leads_in_speed_and_fairness_do_not_outweigh_pausing_half_the_time() {
    let scheme = |name, read_ms, fairness, paused| {
        with(with(reads(name, &[read_ms]), Metric::Fairness, fairness), Metric::PausedShare, paused)
    };
    let (pausing, gentle) = (scheme("pausing", 5.5, 1.0, 0.5), scheme("gentle", 6.0, 0.97, 0.05));
    assert_eq!(judge([pausing.clone(), gentle], &[]).leader().unwrap().scheme, "gentle");
    let crawling = scheme("crawling", 55.0, 1.0, 0.0);
    assert_eq!(judge([crawling, pausing], &[]).leader().unwrap().scheme, "pausing");
}

#[test]
fn every_miss_counts_towards_who_comes_closest() {
    let narrow = with(reads("narrow", &[25.0]), Metric::BusBandwidth, 1.0);
    let wide = with(reads("wide", &[25.1]), Metric::BusBandwidth, 3.0);
    let verdict = judge([narrow, wide], &[UNDER_8_MS, (Metric::BusBandwidth, "over 10GB/s")]);
    assert_eq!(verdict.leader().unwrap().scheme, "wide");
}

#[test]
fn seeds_that_change_nothing_are_not_passed_off_as_evidence() {
    let same = judge([reads("a", &[5.0; 3]), reads("b", &[6.0; 3])], &[]);
    assert!(same.notes[0].starts_with("These 3 seeds all gave the same figures"));
    assert_eq!(same.schemes[1].gaps[0].finding(), "6 ms against 5 ms (by +1 ms)");
    assert_eq!(judge([reads("a", &[5.0; 3]), reads("b", &[6.0, 6.0, 6.1])], &[]).notes, [""; 0]);
}

#[test]
fn two_seeds_give_no_interval_beyond_what_is_possible_or_means_anything() {
    let paused = |runs: Vec<RunResult>, shares: [f64; 2]| {
        let pairs = runs.into_iter().zip(shares);
        pairs.flat_map(|(it, share)| with(vec![it], Metric::PausedShare, share)).collect()
    };
    let steady = paused(reads("steady", &[5.0, 5.0]), [0.0, 0.0]);
    let verdict = judge([steady, paused(reads("erratic", &[6.0, 20.0]), [0.002, 0.3])], &[]);

    let [reads, pauses] = &verdict.schemes[1].gaps[..] else { panic!("two metrics are compared") };
    assert_eq!(reads.finding(), "11 ms against 5 ms (too few seeds for an interval)");
    assert_eq!(reads.interval.unwrap()[1], Figure(f64::INFINITY));
    assert_eq!(pauses.interval, Some([Figure(0.0), Figure(1.0)]));
}

#[test]
fn a_first_place_that_costs_far_more_than_it_gains_says_so() {
    let asked = [UNDER_8_MS, (Metric::BusBandwidth, "over 35GB/s")];
    let first_sentence = |read_ms| {
        let wide = with(reads("wide", &[read_ms]), Metric::BusBandwidth, 26.0);
        let quick = with(reads("quick", &[3.8]), Metric::BusBandwidth, 25.0);
        judge([wide, quick], &asked).sentences[0].clone()
    };
    assert_eq!(
        first_sentence(7.959),
        "No scheme meets both requirements. wide comes closest, but fails bus bandwidth over 35 \
         GB/s (26 GB/s). That has a price: against quick, wide is 4% better on bus bandwidth (26 \
         GB/s against 25 GB/s), but 2.1 times worse on read p99 (7.96 ms against 3.8 ms), where it \
         meets the limit with only 41 µs to spare."
    );
    assert!(!first_sentence(3.9).contains("price"));
}

/// Makes the `metric` of these `runs` a sampled estimate that may be off by this `factor`.
fn estimated(mut runs: Vec<RunResult>, metric: Metric, factor: f64) -> Vec<RunResult> {
    for run in &mut runs {
        let figure = run.metrics.get(metric).unwrap();
        let source = run.sources.entry(metric.into()).or_default();
        source.interval = Some([figure / factor, figure * factor].map(Figure));
        (source.basis, run.basis) = (Engine::Sampled, Engine::Sampled);
    }
    runs
}

#[test]
fn no_sentence_or_table_makes_a_difference_of_intervals_that_overlap() {
    for seeds in [1, 2, 5] {
        let scheme = |name, read_ms, bandwidth, factor| {
            let runs = with(reads(name, &vec![read_ms; seeds]), Metric::BusBandwidth, bandwidth);
            estimated(runs, Metric::ReadP99, factor)
        };
        let verdict = |factor| {
            let schemes = [scheme("wide", 7.85, 26.0, factor), scheme("quick", 5.0, 25.0, factor)];
            judge(schemes, &[(Metric::BusBandwidth, "over 35GB/s")])
        };
        let text = verdict(1.5).text();
        for claim in ["price", "loses on", "ahead"] {
            assert!(!text.contains(claim), "{seeds} seeds: {text}");
        }
        assert!(text.contains("intervals overlap") && text.contains("~5 ms"), "{text}");
        let apart = verdict(1.1);
        assert!(apart.sentences[0].contains(" worse on read p99 (~7.85 ms against ~5 ms)"));
        assert!(!apart.sentences[0].contains("57%"), "{}", apart.sentences[0]);
        assert!(apart.headline().contains("That rests on sampled estimates."));
    }
}

#[test]
fn a_price_says_how_it_combines_seeds_and_states_no_gain_that_may_be_luck() {
    let fair = |mut runs: Vec<RunResult>, figures: [f64; 3]| {
        let with_figure = |(run, it)| with(vec![run], Metric::Fairness, it).remove(0);
        Vec::from_iter(runs.drain(..).zip(figures).map(with_figure))
    };
    let price = |figures| {
        let slow = fair(reads("slow", &[7.0, 7.2, 8.4]), figures);
        let quick = fair(reads("quick", &[4.9, 5.04, 5.88]), [0.8; 3]);
        let asked = [(Metric::ReadP99, "under 1ms"), (Metric::Fairness, "over 0.805")];
        judge([slow, quick], &asked).statements.drawback.unwrap()
    };
    assert_eq!(
        price([0.9; 3]),
        "That has a price: against quick, in geometric means of 3 seeds, slow is 12% better on incast \
         fairness (0.9 against 0.8), but 43% worse on read p99 (7.51 ms against 5.26 ms), where its \
         worst seed fails with 8.4 ms."
    );
    assert!(
        price([0.81, 0.99, 0.81])
            .contains("slow is not surely better on anything, and is 43% worse")
    );
}

#[test]
fn a_first_place_between_intervals_that_overlap_is_not_stated_as_a_fact() {
    let answer = |asked: &[(Metric, &str)], rival_ms| {
        let schemes = [("a", 5.0), ("b", rival_ms)];
        let runs = schemes.map(|(name, ms)| estimated(reads(name, &[ms]), Metric::ReadP99, 1.3));
        judge(runs, asked).statements.answer
    };
    assert!(answer(&[], 6.0).starts_with("a may rank first of 2"));
    assert!(answer(&[], 60.0).starts_with("a ranks first of 2"));
    let too_tight = [(Metric::ReadP99, "under 1ms")];
    assert!(answer(&too_tight, 6.0).contains("a may come closest"));
    assert!(answer(&too_tight, 60.0).contains("a comes closest"));
}

#[test]
fn only_packets_settle_a_place_that_an_unsure_mark_decides() {
    let verdict = |rival_ms| {
        let schemes = [("sure", 5.0), ("rival", rival_ms)];
        let runs = schemes.map(|(name, ms)| estimated(reads(name, &[ms]), Metric::ReadP99, 1.3));
        judge(runs, &[UNDER_8_MS])
    };
    assert_eq!(verdict(7.0).left_open_by_estimates().unwrap().scheme, "rival");
    assert_eq!(verdict(5.5).left_open_by_estimates().unwrap().scheme, "rival");
    assert!(verdict(20.0).left_open_by_estimates().is_none());
}

#[test]
fn slowdowns_are_compared_by_their_ratio_and_no_interval_goes_under_one() {
    let gap = |figures: [f64; 2]| Gap::paired(&Metric::SlowdownP99.into(), &figures, &[1.25; 2], 1);
    assert_eq!(gap([1.27, 1.27]).lead, RelativeRank::Behind);
    assert_eq!(gap([1.2, 1.5]).interval.unwrap()[0], Figure(-0.25));
}

#[test]
fn a_scheme_that_is_refused_on_one_seed_is_not_ranked_on_its_others() {
    let mut tight = reads("tight", &[1.0, 1.0, 1.0]);
    tight[1].termination = Termination::Refused;
    let verdict = judge([tight, reads("slow", &[9.0, 9.0, 9.0])], &[]);
    assert_eq!(verdict.leader().unwrap().scheme, "slow");
    let tight = &verdict.schemes[1];
    assert_eq!((tight.rank, tight.grade), (None, Grade::Refused));
    assert!(tight.why[0].starts_with("On seed 2 a pause exceeded"), "{:?}", tight.why);
}

/// The `runs`, as those of the scheme called `base` on default settings.
fn on_hardware(base: &str, mut runs: Vec<RunResult>) -> Vec<RunResult> {
    let hardware = Hardware::of(AnyScheme::named(base).unwrap().hardware(), &Settings::default());
    runs.iter_mut().for_each(|run| run.hardware = Some(hardware.clone()));
    runs
}

#[test]
fn a_leader_that_cannot_be_bought_is_not_chosen_and_the_best_on_sale_is_named() {
    let fast = || on_hardware("hpcc", reads("fast", &[1.0, 1.1, 1.2]));
    let usual = || on_hardware("dcqcn", reads("usual", &[9.0, 9.9, 10.8]));
    let verdict = judge([usual(), fast()], &[UNDER_8_MS]);
    assert_eq!(verdict.certainty, Certainty::Clear);
    assert_eq!(
        [&verdict.best, &verdict.best_on_sale].map(Option::as_deref),
        [Some("fast"), Some("usual")]
    );
    assert_eq!(
        verdict.sentences[0],
        "fast alone meets the requirement. fast cannot be bought: it needs custom NICs and per-hop \
         telemetry in switches. The best that can be bought is usual, which fails the requirement."
    );

    let close = on_hardware("timely", reads("close", &[8.5, 10.5, 10.5]));
    let on_sale = judge([usual(), close, fast()], &[]).statements.on_sale.unwrap();
    assert!(on_sale.contains("is not surely ahead of the others on sale."), "{on_sale}");
    let special = on_hardware("dctcp", reads("special", &[9.0, 9.9, 10.8]));
    let on_sale = judge([special, fast()], &[UNDER_8_MS]).statements.on_sale.unwrap();
    let ending = "which fails the requirement. It needs special hardware: NICs that run DCTCP.";
    assert!(on_sale.ends_with(ending), "{on_sale}");
    assert_eq!(judge([fast()], &[]).best_on_sale, None);
}

#[test]
fn a_scheme_does_not_lead_because_it_lacks_the_seed_that_a_rival_failed_on() {
    let whole = || reads("whole", &[5.0, 5.0, 9.0]);
    let verdict = judge([reads("cut", &[6.0, 6.0]), whole()], &[UNDER_8_MS]);
    assert_eq!(verdict.best.as_deref(), Some("whole"));
    assert_eq!(result(&verdict, "whole").grade, Grade::Fails);
    assert_eq!(
        verdict.sentences[0],
        "No scheme is known to meet the requirement on every seed. whole ranks first on the seeds \
         that it shares with each rival, but fails read p99 under 8 ms (9 ms on its worst seed)."
    );

    // Nor is it nearer to a limit that both miss.
    let verdict = judge([reads("cut", &[10.0]), reads("whole", &[9.0, 30.0])], &[UNDER_8_MS]);
    assert_eq!(verdict.best.as_deref(), Some("whole"));

    // A scheme that passes on that seed is named, although it is slower on the others.
    let steady = reads("steady", &[7.0; 3]);
    let answer =
        judge([reads("cut", &[4.0, 4.0]), whole(), steady], &[UNDER_8_MS]).statements.answer;
    assert!(answer.starts_with("steady is known to meet the requirement on every seed. cut"));
}

#[test]
fn a_leader_that_lacks_the_seed_that_a_rival_failed_on_neither_passes_nor_is_chosen() {
    let cut = || reads("cut", &[4.0, 4.0]);
    let verdict = judge([cut(), reads("whole", &[5.0, 5.0, 9.0])], &[UNDER_8_MS]);
    assert_ne!(verdict.leader().unwrap().grade, Grade::Passes);
    assert_eq!(
        verdict.sentences[0],
        "No scheme is known to meet the requirement on every seed. cut ranks first on the seeds \
         that it shares with each rival, but did not finish seed 3, on which another scheme failed."
    );

    let mut frozen = reads("frozen", &[5.0; 3]);
    frozen[2].termination = Termination::Stuck;
    let answer = judge([cut(), frozen], &[]).statements.answer;
    assert!(!answer.contains("Choose") && !answer.contains("alone"), "{answer}");
}

#[test]
fn a_scheme_that_broke_an_invariant_on_one_seed_is_not_ranked_on_its_others() {
    let mut broken = reads("broken", &[1.0, 1.0]);
    let summary = Summary {
        scheme: "broken".into(),
        seed: 3,
        status: Status::Incomplete,
        reason: Some(Summary::INVARIANT_VIOLATED.into()),
        ..Summary::default()
    };
    broken.push(RunResult::new(&summary, Default::default(), Default::default(), vec![], vec![]));
    let verdict = judge([broken, reads("slow", &[7.0; 3])], &[UNDER_8_MS]);
    assert_eq!((verdict.best.as_deref(), &verdict.seeds[..]), (Some("slow"), &[1, 2, 3][..]));
    assert_eq!(result(&verdict, "broken").rank, None);
}

#[test]
fn a_scheme_is_not_chosen_over_one_that_delivered_what_it_lost() {
    let scheme = |name, frames, lost| {
        with(with(reads(name, &[5.0; 3]), Metric::PauseFrames, frames), Metric::Undelivered, lost)
    };
    let schemes = [scheme("impatient", 0.0, 9.0), scheme("patient", 50.0, 0.0)];
    let no_pauses = (Metric::PauseFrames, "none");
    let verdict = judge(schemes.clone(), &[no_pauses]);
    assert_eq!(verdict.best.as_deref(), Some("patient"));
    assert_eq!(
        verdict.statements.answer,
        "No scheme that delivers every message meets the requirement. patient comes closest, but \
         fails no pause frames (50 on its worst seed)."
    );

    // A scenario can allow for losses, and then the requirements decide.
    let answer = judge(schemes, &[no_pauses, (Metric::Undelivered, "at most 9")]).statements.answer;
    assert!(answer.starts_with("impatient alone meets both requirements. Note that"), "{answer}");
}

#[test]
fn if_every_scheme_loses_a_message_the_one_that_is_paused_more_does_not_come_closest() {
    let scheme = |name, paused| {
        let mut runs = with(reads(name, &[5.0; 3]), Metric::PausedShare, paused);
        for run in &mut runs {
            run.sources.entry(Metric::PausedShare.into()).or_default().never_finished = Some(1);
        }
        with(runs, Metric::Undelivered, 1.0)
    };
    let schemes = [scheme("calm", 0.0), scheme("blocked", 0.9)];
    assert_eq!(judge(schemes, &[(Metric::PausedShare, "under 1%")]).best.as_deref(), Some("calm"));
}

#[test]
fn no_scheme_is_chosen_on_figures_that_a_queue_limit_has_shaped() {
    for limited in 0..2 {
        let mut schemes = [reads("fast", &[5.0; 3]), reads("slow", &[9.0; 3])];
        schemes[limited][0].lossless_queues_at_limit = 1;
        let statements = judge(schemes, &[UNDER_8_MS]).statements;
        assert_eq!(statements.answer, "fast alone meets the requirement.");
        assert!(statements.queue_limit.is_some());
    }
}

#[test]
fn a_lead_is_not_clear_if_speed_could_not_be_compared() {
    let scheme = |name, paused| with(reads(name, &[f64::INFINITY; 3]), Metric::PausedShare, paused);
    let verdict = judge([scheme("a", 0.1), scheme("b", 0.9)], &[]);
    assert_eq!(verdict.certainty, Certainty::Unsure);
}

#[test]
fn of_schemes_that_all_lose_messages_the_one_that_lost_more_ranks_lower() {
    let scheme = |name, paused, lost| {
        with(with(reads(name, &[5.0; 5]), Metric::PausedShare, paused), Metric::Undelivered, lost)
    };
    let schemes = || [scheme("impatient", 0.0, 9.0), scheme("patient", 0.9, 8.0)];
    let calm = (Metric::PausedShare, "under 1%");
    assert_eq!(
        judge(schemes(), &[calm]).statements.answer,
        "No scheme that loses the fewest reads, flows and iterations meets the requirement. patient comes closest, \
         but fails time paused under 1% (90% on its worst seed). Note that patient left 40 messages undelivered."
    );
    assert_eq!(
        judge(schemes(), &[]).statements.answer,
        "patient ranks first of 2 schemes, because it lost the fewest reads, flows and iterations. Note that patient \
         left 40 messages undelivered."
    );

    // An allowance excuses only the losses that stay within it.
    let best = |limit| judge(schemes(), &[calm, (Metric::Undelivered, limit)]).best.unwrap();
    assert_eq!(
        ["at most 7", "at most 8", "at most 9"].map(best),
        ["patient", "patient", "impatient"]
    );
}

#[test]
fn a_limit_on_the_losses_of_one_load_excuses_those_of_no_other() {
    let key = MetricKey::of_load("bulk", Metric::Undelivered);
    let scheme = |name, time, of_bulk, in_all| {
        let mut runs = with(reads(name, &[time; 5]), Metric::Undelivered, in_all);
        for run in &mut runs {
            run.metrics = run.metrics.iter().chain([(&key, of_bulk)]).collect();
        }
        runs
    };
    let limit = Requirement::parse(Metric::Undelivered, "at most 10").unwrap();
    let limit = [Requirement { load: key.load.clone(), ..limit }];
    let best = |of_bulk| {
        let runs = [scheme("impatient", 1.0, of_bulk, 9.0), scheme("patient", 9.0, 8.0, 8.0)];
        Verdict::of(&runs.concat(), &limit).best.unwrap()
    };
    assert_eq!([9.0, 2.0].map(best), ["impatient", "patient"]);
}

#[test]
fn on_two_seeds_a_read_that_never_finished_loses_but_not_surely() {
    let lossy = with(reads("lossy", &[f64::INFINITY; 2]), Metric::Undelivered, 3.0);
    let sound = with(reads("sound", &[7.0, 7.0]), Metric::Undelivered, 0.0);
    let verdict = judge([lossy, sound], &[UNDER_8_MS]);
    assert_eq!(verdict.statements.answer, "sound alone meets the requirement.");
    assert_eq!(verdict.certainty, Certainty::Unsure);
    let why = [
        "It fails read p99 under 8 ms (never on its worst seed).",
        "It left 6 messages undelivered.",
    ];
    assert_eq!(result(&verdict, "lossy").why[..2], why);
    assert!(verdict.json().contains(r#""worst": "inf""#));
}

#[test]
fn among_equal_schemes_one_is_surely_first_at_most_one_time_in_twenty() {
    let mut random = fabric_model::random::Random::new(1, "equal schemes", 0);
    // The sum of twelve uniform draws is close to normal.
    let mut time = || (0..12).map(|_| random.unit() / 10.0).sum::<f64>().exp();
    for schemes in [2, 3, 12] {
        let is_sure = |_: &u32| {
            let copy = |it| reads(&format!("copy-{it}"), &[(); 5].map(|()| time()));
            let runs = Vec::from_iter((0..schemes).flat_map(copy));
            Verdict::of(&runs, &[]).certainty >= Certainty::TradeOff
        };
        let wrong = (0..2000).filter(is_sure).count();
        println!("{schemes} schemes: {wrong} of 2,000");
        assert!(wrong <= 100);
    }
}

#[test]
fn a_mishap_on_each_of_a_few_seeds_may_be_luck() {
    for (metric, bad, good) in
        [(Metric::ReadP99, f64::INFINITY, 5e6), (Metric::Undelivered, 1.0, 0.0)]
    {
        let is_sure = |(seeds, family)| {
            Gap::paired(&metric.into(), &vec![bad; seeds], &vec![good; seeds], family).is_sure
        };
        assert_eq!([(2, 1), (3, 1), (3, 2), (4, 2)].map(is_sure), [false, true, false, true]);
    }
}

/// The share of `clear` calls between two equal schemes, if a collision of paths doubles each of the
/// `metrics` on half of all seeds. Every such outcome is judged once.
fn share_of_clear_calls(seeds: usize, metrics: &[Metric], jitter: f64) -> f64 {
    let outcomes = 1_u32 << (2 * seeds * metrics.len());
    let is_clear = |&outcome: &u32| {
        let mut times = (0..).map(|bit| f64::from(1 + (outcome >> bit & 1)) + jitter * bit as f64);
        let mut runs = [reads("a", &vec![0.0; seeds]), reads("b", &vec![0.0; seeds])].concat();
        for run in &mut runs {
            run.metrics = metrics.iter().map(|&it| (it, times.next().unwrap() * 1e6)).collect();
        }
        Verdict::of(&runs, &[]).certainty == Certainty::Clear
    };
    (0..outcomes).filter(is_clear).count() as f64 / f64::from(outcomes)
}

#[test]
fn collisions_that_happen_to_repeat_choose_between_equal_schemes_at_most_one_time_in_twenty() {
    let (one, two) = (&[Metric::ReadP99][..], &[Metric::ReadP99, Metric::WriteP99][..]);
    let mut too_often = Vec::new();
    for (seeds, metrics) in [(2, one), (2, two), (3, one), (3, two), (4, one), (5, one)] {
        for jitter in [0.0, 0.0005] {
            let share = share_of_clear_calls(seeds, metrics, jitter);
            too_often.extend((share > 0.05).then_some((seeds, metrics, jitter, share)));
        }
    }
    assert_eq!(too_often, []);
}

#[test]
fn a_steady_lead_is_named_on_two_seeds_and_is_sure_on_three() {
    let on = |seeds| judge([reads("a", &vec![5.0; seeds]), reads("b", &vec![6.0; seeds])], &[]);
    assert_eq!(on(2).best.as_deref(), Some("a"));
    assert_eq!(on(2).schemes[1].gaps[0].finding(), "6 ms against 5 ms");
    assert_eq!(
        on(2).sentences[1],
        "Over 2 seeds, a and b are too close to call: no lead is sure on fewer than 3."
    );
    assert_eq!(on(3).certainty, Certainty::Clear);
}

#[test]
fn on_three_seeds_a_lead_must_exceed_the_luck_that_another_metric_shows() {
    let call = |seeds, read_ms, first_write_ms: f64| {
        let steady = with(reads("steady", &vec![1.0; seeds]), Metric::WriteP99, 1e6);
        let mut other = with(reads("other", &vec![read_ms; seeds]), Metric::WriteP99, 1e6);
        other[0] = with(vec![other[0].clone()], Metric::WriteP99, first_write_ms * 1e6).remove(0);
        judge([steady, other], &[]).certainty
    };
    assert_eq!(call(3, 1.5, 2.0), Certainty::Unsure);
    assert_eq!([call(3, 1.5, 1.0), call(3, 3.0, 2.0), call(5, 1.5, 2.0)], [Certainty::Clear; 3]);
}

#[test]
fn a_broken_promise_or_a_deadlock_makes_a_clear_call_only_on_enough_seeds() {
    let mishaps: [fn(&mut RunResult); 2] = [
        |run| run.broken_promises.push("no drops".into()),
        |run| run.termination = Termination::Stuck,
    ];
    for mishap in mishaps {
        let is_clear = |(count, seeds)| {
            let mut unlucky = reads("a", &vec![5.0; seeds]);
            unlucky[..count].iter_mut().for_each(mishap);
            let verdict = judge([unlucky, reads("b", &vec![5.0; seeds])], &[UNDER_8_MS]);
            assert_eq!(Vec::from_iter(verdict.passing().map(|it| &it.scheme)), ["b"]);
            verdict.certainty == Certainty::Clear
        };
        let cases = [(1, 2), (2, 2), (2, 15), (3, 3), (5, 15)];
        assert_eq!(cases.map(is_clear), [false, false, false, true, true]);
    }
}

#[test]
fn automatic_seeds_recall_a_rival_once_the_leader_fails_on_a_seed_that_it_lacks() {
    let open = |last_queue: f64| {
        let mut leader = with(reads("leader", &[9.0; 10]), Metric::PeakQueue, 1e3);
        leader[9] = with(vec![leader[9].clone()], Metric::PeakQueue, last_queue).remove(0);
        let mut runs = [leader, with(reads("rival", &[20.0; 5]), Metric::PeakQueue, 1e3)];
        runs.iter_mut().flatten().for_each(|run| run.has_auto_seeds = true);
        let verdict = judge(runs, &[UNDER_8_MS, (Metric::PeakQueue, "under 1MB")]);
        verdict.auto_seeds.unwrap().open.contains("rival")
    };
    assert_eq!([1e3, 2e6].map(open), [false, true]);
}

#[test]
fn estimates_of_what_did_finish_give_no_sure_lead() {
    let estimated = |scheme, milliseconds: f64| {
        let mut runs = reads(scheme, &[f64::INFINITY; 10]);
        for run in &mut runs {
            let source = run.sources.entry(Metric::ReadP99.into()).or_default();
            source.interval = Some([0.0, f64::INFINITY].map(Figure));
            (source.never_finished, source.of_finished) =
                (Some(1), Some(Figure(milliseconds * 1e6)));
        }
        runs
    };
    let verdict = judge([estimated("fast", 10.0), estimated("slow", 11.0)], &[]);
    assert!(!verdict.schemes[1].gaps[0].is_sure);
    assert_eq!(verdict.certainty, Certainty::TooClose);
}

#[test]
fn an_estimate_passes_only_if_it_is_sure_that_every_message_is_delivered() {
    let grade = |[figure, low, high]: [f64; 3]| {
        let mut runs = with(reads("a", &[5.0]), Metric::Undelivered, figure);
        runs[0].sources.entry(Metric::Undelivered.into()).or_default().interval =
            Some([low, high].map(Figure));
        judge([runs], &[UNDER_8_MS]).schemes[0].grade
    };
    let cases = [[0.0; 3], [0.0, 0.0, 9.0], [4.0, 0.0, 9.0], [4.0, 1.0, 9.0]];
    assert_eq!(cases.map(grade), [Grade::Passes, Grade::Unsure, Grade::Unsure, Grade::Fails]);
}

#[test]
fn among_twelve_equal_schemes_some_gap_is_sure_at_most_one_time_in_twenty() {
    let mut random = fabric_model::random::Random::new(1, "equal schemes", 0);
    // The sum of twelve uniform draws is close to normal.
    let mut time = || (0..12).map(|_| random.unit() / 10.0).sum::<f64>().exp();
    let has_sure_gap = |_: &u32| {
        let runs = (0..12).flat_map(|it| reads(&format!("copy-{it}"), &[(); 5].map(|()| time())));
        let verdict = Verdict::of(&Vec::from_iter(runs), &[]);
        verdict.schemes.iter().flat_map(|it| &it.gaps).any(|gap| gap.is_sure)
    };
    let wrong = (0..2000).filter(has_sure_gap).count();
    println!("{wrong} of 2,000");
    assert!(wrong <= 100);
}

#[test]
fn the_interval_of_a_gap_stays_within_what_is_possible() {
    let scheme = |name, bandwidths: [f64; 3]| {
        let mut runs = reads(name, &[0.0; 3]);
        for (run, bandwidth) in runs.iter_mut().zip(bandwidths) {
            let paused = (Metric::PausedShare, 1.0 - bandwidth / 13.0);
            run.metrics = [(Metric::BusBandwidth, bandwidth), paused].into_iter().collect();
            run.sources.entry(paused.0.into()).or_default().interval = Some([0.0, 1.0].map(Figure));
        }
        runs
    };
    let verdict = judge([scheme("a", [12.0, 6.0, 9.0]), scheme("b", [5.0, 7.0, 6.0])], &[]);
    for (gap, most) in verdict.schemes[1].gaps.iter().zip([12.0, 1.0]) {
        assert!(gap.interval.unwrap().iter().all(|end| end.0.abs() <= most), "{gap:?}");
    }
}

#[test]
fn a_search_that_accounts_for_losses_itself_does_not_pass_an_estimate_that_may_have_some() {
    let mut runs = with(reads("a", &[5.0]), Metric::Undelivered, 0.0);
    runs[0].sources.entry(Metric::Undelivered.into()).or_default().interval =
        Some([0.0, f64::INFINITY].map(Figure));
    assert!(fabric_verdict::advice::Evaluation::of(&runs, &[], true).is_unsure());
}

#[test]
fn more_rivals_need_more_evidence_for_a_gap_while_the_first_place_may_be_luck() {
    let (best, next) = (reads("best", &[5.0; 4]), reads("next", &[5.4, 5.9, 5.5, 6.0]));
    assert_eq!(judge([best.clone(), next.clone()], &[]).certainty, Certainty::Clear);
    let near = (0..8).flat_map(|it| reads(&format!("near-{it}"), &[4.9, 5.3, 4.8, 5.4])).collect();
    let crowded = judge([best, next, near], &[]);
    assert!(!result(&crowded, "next").gaps[0].is_sure);
    assert_eq!(crowded.certainty, Certainty::TooClose);
}

//! The quick form of `validate fluid`.

use fabric_validation::fluid::{Plan, validate};

#[test]
fn packets_contradict_no_sure_mark_under_drawn_settings_and_faults() {
    let plan = Plan {
        numbers: 0..0,
        halls: 0,
        varied: 1..41,
        packet_runs: 3,
        coverage: "10%".to_owned(),
        threads: 4,
    };
    let cases = validate(&plan, &|_| {}).unwrap();
    for case in &cases {
        for figure in &case.figures {
            assert!(!figure.is_contradicted(), "{} in\n{}", figure.key, case.drawn.toml);
        }
    }
    let figures = || cases.iter().flat_map(|it| &it.figures);
    let unsure: usize = figures().map(|it| it.unsure(it.sampled)).sum();
    let all: usize = figures().map(|it| it.limits().len()).sum();
    assert!(3 * unsure < 2 * all, "{unsure} of {all} sampled marks are unsure");
}

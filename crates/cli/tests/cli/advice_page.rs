//! The report of `advise`, in a browser.

use fabric_browser::{Browser, HOSTILE};
use serde_json::json;

use crate::harness::TestDir;

/// Ranks that are scattered over the leaves share one slow spine, and packed ones need not.
const SCATTERED: &str = r#"schemes = ["dcqcn"]
topology = { kind = "clos", hosts_per_leaf = 8, leaves = 2, spines = 1 }
training = [{ ranks = 8, bytes = "4MiB", placement = "random" }]
"#;

fn advise(flags: &str) -> (TestDir, Browser) {
    let test_dir = TestDir::with_scenario(&format!("name = {}\n{SCATTERED}", json!(HOSTILE)));
    test_dir.call(&format!("advise scenario.toml --out o --threads 2 {flags}")).exits(0);
    let page = std::fs::read_to_string(test_dir.path("o/report.html")).unwrap();
    (test_dir, Browser::showing(&page))
}

#[test]
fn an_answer_has_its_changes_and_its_evidence_on_one_sheet_and_can_be_made_again() {
    let (test_dir, browser) = advise("--set requirements.bus_bandwidth=>7GB/s --fresh-seeds 2");
    assert!(browser.text(".verdict").contains("dcqcn meets the requirement"));
    assert!(browser.text("#tested").starts_with("16 hosts at 100 Gb/s"));
    assert!(browser.text("#changes").contains("Without it, bus bandwidth is"));
    let columns = browser.text("#results thead");
    assert!(["As it stands", "As advised", "20% more load"].iter().all(|it| columns.contains(it)));
    assert_eq!(
        Vec::from_iter(browser.texts("#results .status")[..2].iter().map(|it| it.starts_with('✓'))),
        [false, true]
    );
    let seeds = browser.texts("#results thead .standing");
    assert_eq!(seeds[0], seeds[1], "a gain is between runs on the same seeds");
    assert!(browser.text("#certainty").contains("Confirmed on seeds"));
    assert!(browser.text("#assumed").contains("watchdog"));
    assert_eq!(browser.text("h1"), HOSTILE);
    assert!(browser.share_of_a_sheet(".sheet") < 1.0);
    browser.assert_is_quiet();

    let page = || std::fs::read(test_dir.path("o/report.html")).unwrap();
    let first = page();
    std::fs::remove_file(test_dir.path("o/report.html")).unwrap();
    test_dir.call("report o").exits(0).prints("dcqcn meets the requirement");
    assert!(page() == first);
    assert!(test_dir.path("o/runs.html").exists());
}

#[test]
fn an_impossible_requirement_has_its_proof_and_no_recommendation() {
    let (_test_dir, browser) = advise("--set requirements.bus_bandwidth=>100GB/s");
    assert!(browser.text("#proofs .status").ends_with(" GB/s"));
    assert_eq!(browser.texts("#changes, #results"), [""; 0]);
}

#[test]
fn the_closest_candidate_is_not_recommended_and_its_miss_is_explained() {
    let (_test_dir, browser) =
        advise("--set requirements.bus_bandwidth=>12GB/s --pin nic,scheme,switch --budget 8");
    assert!(browser.text(".verdict").contains("Nothing was confirmed"));
    assert!(browser.text(".remaining").starts_with("Why it misses"));
    let page = browser.text("main").to_lowercase();
    assert!(!page.contains("what to choose") && !page.contains("to change"), "{page}");
}

#[test]
fn a_gain_is_never_shown_between_two_different_seeds() {
    let (test_dir, _browser) = advise("--set requirements.bus_bandwidth=>7GB/s --fresh-seeds 2");
    let stored = std::fs::read(test_dir.path("o/advice.json")).unwrap();
    let mut advice: fabric_verdict::advice::Advice = serde_json::from_slice(&stored).unwrap();
    let gain = advice.best.as_mut().unwrap().gain.take().unwrap();
    assert!(gain.before.seeds == gain.after.seeds && !gain.before.passes && gain.after.passes);

    let browser = Browser::showing(&fabric_report::advice_html(&advice));
    assert!(!browser.text("#results thead").contains("As it stands"));
    assert!(browser.text("#unpaired").starts_with("As it stands, dcqcn misses"));
}

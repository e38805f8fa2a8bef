//! What is hard to bring about in a real run. The command's own tests have the rest.

use fabric_browser::{Browser, HOSTILE};
use fabric_records::{LoadKind, MessageRow, Outcome};
use serde_json::json;

use crate::folders::*;

/// Reads of one message each, which take these times or else never end.
fn reads(scheme: &str, times_ns: &[Option<u64>]) -> Folder {
    let read = |(id, time_ns): (u64, &Option<u64>)| match *time_ns {
        Some(time_ns) => delivered(id, 0, time_ns),
        None => undelivered(id, 0, Outcome::Failed),
    };
    let folder = Folder::new(scheme).load(LoadKind::Reads, 0, times_ns.len() as u64, 1);
    folder.messages((0..).zip(times_ns).map(read))
}

#[test]
fn reads_that_never_finished_keep_their_curve_under_100_percent() {
    let folder = reads("dcqcn", &[Some(2_000), None, Some(5_000), None]);
    let browser = Browser::showing(&fabric_report::html(&compare([folder])));

    let curve = browser.eval("(({x, y}) => [x, y])(byId('read-times').data[0])");
    assert_eq!(curve, json!([[2, 2, 5, 5], [0, 25, 50, 50]]));
    assert_eq!(browser.text("#read-times .legendtext"), "dcqcn (2 of 4 never finished)");
    assert!(browser.text("#slowdown").contains("never finished"));
    assert!(browser.text(".scorecard").contains("failed or unfinished messages2"));
    browser.assert_is_quiet();
}

#[test]
fn an_interrupted_run_has_no_plots_and_its_promises_are_not_called_kept() {
    let browser = Browser::showing(&fabric_report::html(&compare([
        Folder::new("a").incomplete("interrupted")
    ])));

    assert_eq!(browser.texts(".promises td")[..3], ["not judged"; 3]);
    assert!(browser.text(".sheet .alert").starts_with("Incomplete: 1 of 1 run did not finish"));
    assert_eq!(browser.texts(".plot"), [""; 0]);
    browser.assert_is_quiet();
}

#[test]
fn hostile_labels_and_reasons_are_shown_as_text() {
    let tagged = MessageRow { tag: HOSTILE.into(), ..delivered(9, 0, 900) };
    let folder = reads(HOSTILE, &[Some(2_000)]).messages([tagged]).incomplete(HOSTILE);
    let folder =
        folder.with(|run| (run.scenario, run.diagnosis) = (HOSTILE.into(), vec![HOSTILE.into()]));
    let browser =
        Browser::showing(&fabric_report::html(&compare([folder, reads("b", &[Some(1_000)])])));
    browser.eval("Plotly.Fx.hover('read-times', [{curveNumber: 0, pointNumber: 1}])");
    browser.eval("Plotly.Fx.hover('slowdown', [{curveNumber: 1, pointNumber: 0}])");
    browser.wait_until("document.querySelectorAll('.hovertext').length === 2");

    let in_plots = ["#read-times .legend", "#read-times .hovertext", "#slowdown .hovertext"];
    let elsewhere = ["title", "h1", "nav", ".decision", ".scorecard", "aside li", "#queues h4"];
    for place in in_plots.into_iter().chain(elsewhere) {
        assert!(browser.text(place).contains(HOSTILE), "{place}: {}", browser.text(place));
    }
    assert_eq!(browser.texts("img, a[href*='x.test'], svg a"), [""; 0]);
    browser.assert_is_quiet();
}

#[test]
fn a_dozen_schemes_get_a_row_each_on_the_first_screen_and_a_colour_each() {
    let folders =
        (0..12).map(|place| reads(&format!("scheme-{place}"), &[Some(9_000 - 500 * place)]));
    let browser = Browser::showing(&fabric_report::html(&compare(folders)));

    assert_eq!(browser.texts(".league .scheme")[0], "scheme-11");
    let fits = "(it => it.bottom < 750 && it.right < innerWidth)";
    let league = "document.querySelector('.league').getBoundingClientRect()";
    assert_eq!(browser.eval(&format!("{fits}({league})")), true);
    assert_eq!(browser.eval("new Set(byId('read-times').data.map(it => it.line.color)).size"), 12);
    assert!(browser.share_of_a_sheet(".sheet") < 1.0);
    browser.assert_is_quiet();
}

#[test]
fn the_page_and_its_plots_follow_the_system_and_the_button_but_print_light() {
    let browser =
        Browser::showing(&fabric_report::html(&compare([reads("dcqcn", &[Some(2_000)])])));
    let page = "getComputedStyle(document.body).backgroundColor";
    let plot = "byId('read-times').querySelector('.main-svg').style.background";
    let both = format!("[{page}, {plot}]");
    let (light, dark) = ("rgb(255, 255, 255)", "rgb(20, 24, 31)");
    let wait_for = |it: &str| browser.wait_until(&format!("{both}.every(it => it === '{it}')"));

    browser.prefer_theme("dark");
    wait_for(dark);
    let while_printing = format!("(dispatchEvent(new Event('beforeprint')), {both})");
    assert_eq!(browser.eval(&while_printing), json!([light, light]));
    browser.eval("dispatchEvent(new Event('afterprint'))");
    wait_for(dark);
    browser.click("#theme");
    wait_for(light);
    browser.assert_is_quiet();
}

//! Lays out a comparison, a sweep or advice, for a terminal and as a web page that needs no other file.
//!
//! It measures and judges nothing. `render` makes the tables and sentences, and `page` the pages.

mod page;
mod render;

use fabric_verdict::Comparison;

pub use page::{
    Sweep, SweepRun, SweepSummary, advice_html, best_run_of_page, designs_html, differences_html,
    differences_markup, headline_of_page, html, is_page_of_comparison, linked_to_site, prepare,
    theme,
};
pub use render::answers::where_kept;
pub use render::differences::differences_text;
pub use render::ended::{MAIN_METRICS, ended_scheme};
pub use render::{answers_text as answers, collectives, explanations, nccl_tests, so_far, table};

/// The verdict and the little that it rests on, for a terminal, with no final newline. It has at
/// most `max_lines` lines if that is 20 or more, and none is wider than [`fabric_measure::text::WIDTH`].
pub fn brief(comparison: &Comparison, max_lines: usize) -> String {
    render::brief(comparison, max_lines).join("\n")
}

//! The comparison on one screen: the verdict first, and then the little that it rests on.
//!
//! A scenario may have any number of schemes and requirements, but the number of lines is fixed. So
//! the text is laid out in full, and then again with less [`Detail`] until it fits. The verdict, runs
//! that are incomplete and checks that failed are never left out.

mod figures;
pub(super) mod schemes;

use fabric_measure::phrases::counted;
use fabric_measure::text::{WIDTH, clipped, first_sentence};
use fabric_verdict::{Comparison, SchemeResult, Statements};
use itertools::Itertools;

use super::alerts::Alert;

/// How much of each part is shown.
#[derive(Clone, Copy)]
struct Detail {
    /// The most lines of any one paragraph.
    paragraph_lines: usize,
    has_drawback: bool,
    has_settings: bool,
    notes: usize,
    /// Whether causes that do not fit beside their row get a line under it.
    has_lines_of_causes: bool,
    /// The most rows of figures that no requirement names.
    figures: usize,
    /// Whether a requirement that all those schemes meet has a row of its own.
    has_passing_rows: bool,
    /// The most requirements that have a row.
    requirements: usize,
    /// Whether each scheme may have sentences, and not only a row of a table.
    has_answers_in_sentences: bool,
    /// The most schemes that have such a row.
    scheme_rows: usize,
    has_blank_lines: bool,
}

impl Detail {
    fn full(max_lines: usize) -> Self {
        Self {
            paragraph_lines: 4,
            has_drawback: true,
            has_settings: true,
            notes: 3,
            has_lines_of_causes: true,
            figures: 6,
            has_passing_rows: true,
            requirements: max_lines,
            has_answers_in_sentences: true,
            scheme_rows: max_lines,
            has_blank_lines: true,
        }
    }

    /// Gives up the least important thing that is still shown. Returns false if nothing is left to
    /// give up.
    fn reduce(&mut self) -> bool {
        let lower = |count: &mut usize, least: usize| {
            let is_above = *count > least;
            *count -= usize::from(is_above);
            is_above
        };
        let clear = std::mem::take::<bool>;
        clear(&mut self.has_settings)
            || lower(&mut self.notes, 1)
            || lower(&mut self.figures, 2)
            || clear(&mut self.has_drawback)
            || clear(&mut self.has_answers_in_sentences)
            || clear(&mut self.has_lines_of_causes)
            || lower(&mut self.figures, 0)
            || clear(&mut self.has_passing_rows)
            || lower(&mut self.scheme_rows, 4)
            || lower(&mut self.notes, 0)
            || clear(&mut self.has_blank_lines)
            || lower(&mut self.scheme_rows, 3)
            || lower(&mut self.paragraph_lines, 2)
            || lower(&mut self.requirements, 1)
            || lower(&mut self.paragraph_lines, 1)
    }
}

/// The schemes in the order in which they keep their place on the screen: the best, the best on sale, the one that the
/// user named first and so probably compares the others with, and then the rest by rank.
fn by_importance(comparison: &Comparison) -> impl Iterator<Item = &SchemeResult> {
    let verdict = &comparison.verdict;
    let is_first = |it: &&SchemeResult| it.scheme == comparison.variants[0].scheme;
    let featured =
        [verdict.leader(), verdict.leader_on_sale(), verdict.schemes.iter().find(is_first)];
    featured.into_iter().flatten().chain(&verdict.schemes).unique_by(|result| &result.scheme)
}

/// Returns the lines, each at most [`WIDTH`] characters wide. There are at most `max_lines` of them,
/// unless that is too few for the parts that are never left out.
pub fn brief(comparison: &Comparison, max_lines: usize) -> Vec<String> {
    let mut detail = Detail::full(max_lines);
    loop {
        let lines = lay_out(comparison, detail);
        if lines.len() <= max_lines || !detail.reduce() {
            return lines;
        }
    }
}

fn lay_out(comparison: &Comparison, detail: Detail) -> Vec<String> {
    let mut parts = vec![
        verdict(comparison, detail),
        alerts(comparison),
        tested(comparison, detail),
        figures::lines(comparison, detail),
        schemes::lines(comparison, detail),
        notes(comparison, detail),
    ];
    parts.retain(|lines| !lines.is_empty());
    if detail.has_blank_lines { parts.join(&String::new()) } else { parts.concat() }
}

fn verdict(comparison: &Comparison, detail: Detail) -> Vec<String> {
    let Statements { answer, drawback, on_sale, queue_limit, basis, certainty, caution } =
        &comparison.verdict.statements;
    let drawback = drawback.as_ref().filter(|_| detail.has_drawback);
    let failures = comparison.verdict.failure_sentences().next();
    let rest = [
        drawback,
        on_sale.as_ref(),
        queue_limit.as_ref(),
        comparison.verdict.passing_settings.as_ref().filter(|_| detail.has_settings),
        failures.as_ref(),
        Some(certainty),
        basis.as_ref(),
        caution.as_ref(),
    ];
    let rest = rest.into_iter().flatten().map(|text| ("  ", text));
    let statements = [("Verdict: ", answer)].into_iter().chain(rest);
    statements.flat_map(|(start, text)| clipped(start, text, detail.paragraph_lines)).collect()
}

/// Each line starts with the kind of trouble, so that no clipping can hide it.
fn alerts(comparison: &Comparison) -> Vec<String> {
    let line = |Alert { label, text }| clipped(&format!("{}: ", label.to_uppercase()), &text, 1);
    super::alerts(comparison).into_iter().flat_map(line).collect()
}

fn tested(comparison: &Comparison, detail: Detail) -> Vec<String> {
    let lines = |it: &fabric_measure::Description| {
        clipped("Tested: ", &it.to_string(), detail.paragraph_lines)
    };
    comparison.description().map(lines).unwrap_or_default()
}

/// A long note is cut to its first sentence, which says what it is about.
fn notes(comparison: &Comparison, detail: Detail) -> Vec<String> {
    let all = &comparison.verdict.notes;
    let shown = all.len().min(detail.notes);
    let note = |(index, note): (usize, &String)| {
        let is_long = note.len() > 3 * WIDTH / 2;
        let mut text = if is_long { first_sentence(note) } else { note }.to_owned();
        if index + 1 == shown && shown < all.len() {
            text +=
                &format!(" (The report has {}.)", counted((all.len() - shown) as u64, "more note"));
        }
        clipped("Note: ", &text, 2)
    };
    all.iter().enumerate().take(shown).flat_map(note).collect()
}

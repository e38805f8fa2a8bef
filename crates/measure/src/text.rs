//! Fitting text to a terminal.

use std::ops::Range;

use comfy_table::{ContentArrangement, Table, presets};
use itertools::Itertools;

/// The width of a terminal, in characters.
pub const WIDTH: usize = 100;
/// A scheme's label is the user's own, and must leave room for what is said about it.
pub const MAX_NAME_WIDTH: usize = 18;

/// Tags and labels come from the user's files, and must not send commands to the terminal.
pub fn printable(text: impl AsRef<str>) -> String {
    text.as_ref().replace(char::is_control, "\u{fffd}")
}

/// The width of `text`, in characters.
pub fn width(text: &str) -> usize {
    text.chars().count()
}

/// Breaks `text` at spaces into lines of at most [`WIDTH`] characters. The first line starts with
/// `first`, and the others with `rest`.
pub fn wrapped(text: &str, first: &str, rest: &str) -> Vec<String> {
    let options = textwrap::Options::new(WIDTH)
        .initial_indent(first)
        .subsequent_indent(rest)
        .word_splitter(textwrap::WordSplitter::NoHyphenation)
        .word_separator(textwrap::WordSeparator::AsciiSpace);
    textwrap::wrap(&printable(text), options).into_iter().map(String::from).collect()
}

/// Breaks `text` into at most `max_lines` lines of a terminal, of which the first begins with
/// `start`. If some of the text does not fit, the last line ends in an ellipsis.
pub fn clipped(start: &str, text: &str, max_lines: usize) -> Vec<String> {
    let indent = if start.starts_with(' ') && !start.trim().is_empty() { "    " } else { "  " };
    let mut lines = wrapped(text, start, indent);
    if lines.len() > max_lines {
        let rest = lines.split_off(max_lines.max(1) - 1);
        let joined =
            format!("{} {}", rest[0], rest[1..].iter().map(|it| it.trim_start()).join(" "));
        lines.push(shortened(&joined, WIDTH));
    }
    lines
}

/// `text` on one line, cut to at most `max_width` characters with an ellipsis.
pub fn shortened(text: &str, max_width: usize) -> String {
    let text = printable(text);
    if width(&text) <= max_width {
        return text;
    }
    text.chars().take(max_width - 1).chain(['…']).collect()
}

/// A line for each row, with the cells of each column starting one below another.
pub fn aligned<'a>(rows: impl Iterator<Item = &'a [String]> + Clone) -> Vec<String> {
    let column_width =
        |column: usize| rows.clone().map(|row| width(&row[column])).max().unwrap_or(0);
    let widths = Vec::from_iter((0..rows.clone().next().map_or(0, <[_]>::len)).map(column_width));
    let line = |row: &[String]| {
        let mut cells = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}"));
        cells.join("   ").trim_end().to_owned()
    };
    rows.clone().map(line).collect()
}

/// Does as [`aligned`], in as many blocks as it takes to fit a terminal. Each repeats the first column, and an empty line
/// parts them.
pub fn aligned_in_blocks(rows: &[Vec<String>]) -> Vec<String> {
    let block = |columns: Range<usize>| {
        let part = |row: &Vec<String>| [&row[..1], &row[columns.clone()]].concat();
        aligned(Vec::from_iter(rows.iter().map(part)).iter().map(Vec::as_slice))
    };
    let (mut blocks, mut from, count) = (Vec::new(), 1, rows.first().map_or(0, Vec::len));
    while from < count {
        let fits = |&until: &usize| block(from..until).iter().all(|line| width(line) <= WIDTH);
        let until = (from + 2..=count).take_while(fits).last().unwrap_or(from + 1);
        blocks.push(block(from..until));
        from = until;
    }
    blocks.join(&String::new())
}

/// `text` up to its first full stop.
pub fn first_sentence(text: &str) -> &str {
    text.find(". ").map_or(text, |end| &text[..=end])
}

/// An empty table that fits a terminal.
pub fn table_of(headings: impl IntoIterator<Item: ToString>) -> Table {
    let mut table = Table::new();
    table
        .load_style(presets::UTF8_BORDERS_ONLY)
        .set_content_arrangement(ContentArrangement::Dynamic)
        .set_width(WIDTH as u16)
        .set_header(headings.into_iter().map(|heading| heading.to_string()));
    table
}

/// A heading and its points, unless there are none.
pub fn bullets(heading: &str, points: &[String]) -> Option<String> {
    let lines = points.iter().map(|point| wrapped(point, "  - ", "    ").join("\n"));
    let lines: Vec<_> = [printable(heading)].into_iter().chain(lines).collect();
    (!points.is_empty()).then(|| lines.join("\n"))
}

/// Indented, and left on one line so that it can be searched for and pasted.
pub fn paragraph(text: &str) -> String {
    format!("  {}", printable(text))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_that_does_not_fit_ends_in_an_ellipsis_and_other_text_is_whole() {
        let text = "word ".repeat(50);
        let lines = clipped("Note: ", text.trim_end(), 2);
        assert_eq!(Vec::from_iter(lines.iter().map(|line| line.ends_with('…'))), [false, true]);
        assert!(lines.iter().all(|line| width(line) <= WIDTH));
        assert_eq!(clipped("Note: ", text.trim_end(), 3).concat().matches("word").count(), 50);
    }
}

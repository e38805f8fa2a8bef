//! Divides a log among the processes that wrote it.
//!
//! Launchers such as `srun`, `mpirun`, `pdsh` and `kubectl` each put their own kind of label before a line. So a
//! label is whatever stands before the header of a table, and also begins other lines.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex::Regex;

/// Longer text than this before a header is no label.
const MAX_LABEL_BYTES: usize = 200;

/// A line that is not blank.
#[derive(Clone, Copy)]
pub(super) struct Line<'a> {
    pub number: usize,
    pub text: &'a str,
}

/// Removes a terminal's colours, and the timestamps that would make each line's label differ.
pub(super) fn undecorated(text: &str) -> Cow<'_, str> {
    static DECORATION: LazyLock<Regex> = LazyLock::new(|| {
        let pattern = r"(?xm-u) \x1b\[ [0-9;?]* [A-Za-z]
            | \b (\d{4}[-/]\d\d[-/]\d\d[T\ ] | [A-Z][a-z]{2}\ +\d\d?\ )?
              \d\d:\d\d:\d\d ([.,]\d+)? (Z | [+-]\d\d:?\d\d)? \b
            | ^\[\ *\d+\.\d+s?\] | ^\d{10}\.\d+";
        Regex::new(pattern).expect("the pattern is valid")
    });
    DECORATION.replace_all(text, "")
}

pub(super) fn lines_of(text: &str) -> impl Iterator<Item = Line<'_>> {
    let lines = (1..).zip(text.lines().flat_map(|it| it.trim_end().split('\r')));
    lines.map(|(number, text)| Line { number, text: text.trim() }).filter(|it| !it.text.is_empty())
}

/// Returns the lines of each label, without it. The lines that have none are under the empty label.
/// `header_at` gives the offset at which a table's header begins in a line.
pub(super) fn by_label(
    text: &str,
    header_at: impl Fn(&str) -> Option<usize>,
) -> BTreeMap<&str, Vec<Line<'_>>> {
    let prefixes = lines_of(text).filter_map(|it| Some(it.text[..header_at(it.text)?].trim_end()));
    let mut labels = BTreeSet::from_iter(prefixes.filter(|it| it.len() <= MAX_LABEL_BYTES));
    for (label, lines) in divide(text, &labels) {
        if lines.iter().all(|it| header_at(it.text).is_some()) {
            labels.remove(label);
        }
    }
    divide(text, &labels)
}

fn divide<'a>(text: &'a str, labels: &BTreeSet<&'a str>) -> BTreeMap<&'a str, Vec<Line<'a>>> {
    let lengths = BTreeSet::from_iter(labels.iter().map(|it| it.len()));
    let is_labelled = |&(label, rest): &(&str, &str)| {
        let cuts_word =
            label.ends_with(char::is_alphanumeric) && !rest.starts_with(char::is_whitespace);
        labels.contains(label) && !cuts_word
    };
    let mut streams = BTreeMap::<_, Vec<_>>::new();
    for line in lines_of(text) {
        let mut splits = lengths.iter().rev().filter_map(|&at| line.text.split_at_checked(at));
        let (label, rest) = splits.find(is_labelled).unwrap_or(("", line.text));
        streams.entry(label).or_default().push(Line { text: rest.trim_start(), ..line });
    }
    streams
}

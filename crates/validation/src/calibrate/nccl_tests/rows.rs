//! The rows of a table of nccl-tests.
//!
//! nccl-tests prints the start of a row, runs the collective, and then prints its figures. Whatever NCCL logs
//! meanwhile is glued to the last word of the start, and moves the figures to a later line.

use std::iter::Peekable;
use std::str::SplitWhitespace;

use super::ONE_COPY;
use crate::Error;
use crate::calibrate::section::{Figure, Section, row_start};
use crate::calibrate::streams::Line;

const ELEMENT_BYTES: [(u64, &[&str]); 4] = [
    (1, &["int8", "uint8", "f8", "fp8"]),
    (2, &["half", "bfloat16"]),
    (4, &["float", "int32", "uint32"]),
    (8, &["double", "int64", "uint64"]),
];
const REDUCTIONS: [&str; 6] = ["sum", "prod", "max", "min", "avg", "mulsum"];

/// What the header of a table says about its rows.
pub(super) struct Columns<'a> {
    /// The headings between `type` and the time.
    descriptions: Vec<&'a str>,
    /// How many columns after the first `busbw` each count of errors is. One is out of place, and one in place.
    checks: Vec<usize>,
    /// Whether the time is only that which the CPU took to launch the collective.
    pub has_cpu_time: bool,
}

/// What a row says before its collective runs.
#[derive(Clone, Copy)]
pub(super) struct RowStart {
    pub line: usize,
    pub bytes: u64,
    /// Whether the count is that of one rank's part of the size, if the type is known.
    pub is_divided: Option<bool>,
    pub reduces: bool,
    pub has_root: bool,
}

pub(super) struct Row {
    pub start: RowStart,
    /// In µs.
    pub time: Figure,
    /// In GB/s, as `busbw` is.
    pub algbw: Figure,
    pub busbw: Figure,
    /// Whether the result was checked out of place, but not in place.
    pub skips_in_place: bool,
}

impl<'a> Columns<'a> {
    pub fn of(header: &'a str) -> Option<Self> {
        let names =
            Vec::from_iter(header.split_whitespace().skip_while(|&it| it != "type").skip(1));
        let time = names
            .array_windows()
            .position(|it| matches!(it, ["time" | "cputime", "algbw", "busbw"]))?;
        let checks = (0..).zip(&names[time + 3..]).filter(|it| ["#wrong", "error"].contains(it.1));
        Some(Self {
            descriptions: names[..time].to_vec(),
            checks: checks.map(|it| it.0).collect(),
            has_cpu_time: names[time] == "cputime",
        })
    }

    /// Returns the start of the row on a `line`, and the words after it.
    fn start<'b>(&self, line: Line<'b>) -> Option<(RowStart, Peekable<SplitWhitespace<'b>>)> {
        let (bytes, count, words) = row_start(line.text)?;
        let mut words = words.peekable();
        let is_among = |word: &str, names: &[&str]| names.iter().any(|it| word.starts_with(it));
        let kind = words.next().unwrap_or_default();
        let element = ELEMENT_BYTES.iter().find(|it| is_among(kind, it.1));
        let is_divided = element.map(|it| bytes / it.0 != count);
        let mut start =
            RowStart { line: line.number, bytes, is_divided, reduces: false, has_root: false };
        for &heading in &self.descriptions {
            // Some releases leave `redop` blank if nothing is reduced.
            let word = words.next_if(|it| heading != "redop" || it.parse::<f64>().is_err());
            match (heading, word) {
                ("redop", Some(word)) => start.reduces = is_among(word, &REDUCTIONS),
                ("root", Some(word)) => start.has_root = !word.starts_with("-1"),
                _ => {}
            }
        }
        Some((start, words))
    }

    /// Returns the whole row, if these `words` begin with its figures.
    fn finish<'b>(
        &self,
        start: RowStart,
        mut words: impl Iterator<Item = &'b str> + Clone,
    ) -> Option<Row> {
        let mut figure = || words.next().and_then(Figure::parse);
        let (time, algbw, busbw) = (figure()?, figure()?, figure()?);
        let is_skipped = |&at: &usize| Some(words.clone().nth(at)?.starts_with("N/A"));
        let skips_in_place = self.checks.iter().map(is_skipped).eq([Some(false), Some(true)]);
        Some(Row { start, time, algbw, busbw, skips_in_place })
    }
}

/// Returns the rows of a table, of which there is at least one.
pub(super) fn read(section: &Section<'_>, columns: &Columns<'_>) -> Result<Vec<Row>, Error> {
    let is_footer = |line: &&Line<'_>| line.text.contains("Out of bounds values");
    if let Some(second) =
        section.body.iter().filter(is_footer).filter(|it| it.text.starts_with('#')).nth(1)
    {
        let problem = format!("a second test ends here, under the header of another; {ONE_COPY}");
        return Err(Error::at_line(section.path, second.number, problem));
    }
    let (mut rows, mut unfinished) = (Vec::new(), None);
    for &line in section.body.iter().take_while(|it| !is_footer(it)) {
        let (start, words) = match (columns.start(line), unfinished) {
            (Some(begun), None) => begun,
            (None, Some(start)) => (start, line.text.split_whitespace().peekable()),
            (None, None) => continue,
            (Some(_), Some(_)) => break,
        };
        let row = columns.finish(start, words);
        unfinished = row.is_none().then_some(start);
        if let Some(row) = row.as_ref().filter(|_| !columns.has_cpu_time) {
            check_time(section, row)?;
        }
        rows.extend(row);
    }
    match unfinished {
        Some(start) => Err(section.garbled_row(start.line)),
        None if rows.is_empty() => Err(section.error(
            "this table has no rows; check that the test ran, and that no other wrote to this log meanwhile",
        )),
        None => Ok(rows),
    }
}

/// Refuses a row whose size, time and `algbw` do not follow from each other.
fn check_time(section: &Section<'_>, row: &Row) -> Result<(), Error> {
    let Row { start: RowStart { line, bytes, .. }, time, algbw, .. } = *row;
    if time.value > 0.0 && time.inverse().times(bytes as f64 / 1e3).agrees_with(algbw) {
        return Ok(());
    }
    let (time, algbw) = (time.value, algbw.value);
    Err(section
        .bad_row(line, format!("has an algbw of {algbw}, which is not {bytes} bytes in {time} µs")))
}

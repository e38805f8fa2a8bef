//! One table of a log, and the test that it stands for.

use std::collections::BTreeMap;
use std::path::Path;

use fabric_model::units::Bytes;
use fabric_model::workload::Operation;

use crate::Error;

/// One table of results.
pub(super) struct Test {
    /// The file and the line of its header.
    pub place: String,
    pub kind: TestKind,
    /// The nanoseconds that one operation of each size took, each time that the size was run.
    pub times: BTreeMap<u64, Vec<f64>>,
}

#[derive(Clone, PartialEq)]
pub(super) enum TestKind {
    /// With the number of ranks on each server.
    Collective(Operation, Vec<usize>),
    /// perftest halves the round trip of a write or a send, but not that of a read.
    Latency {
        is_round_trip: bool,
    },
    Bandwidth,
}

/// A table in a log.
pub(super) struct Section<'a> {
    pub path: &'a Path,
    /// The lines since the table before it.
    pub preamble: &'a [&'a str],
    pub header: &'a str,
    /// The number of the header's line.
    pub line: usize,
    /// The lines until the next table.
    pub body: &'a [&'a str],
}

/// A line that starts with a size and a count.
pub(super) struct Row<'a> {
    line: usize,
    pub bytes: u64,
    pub words: Vec<&'a str>,
}

impl<'a> Section<'a> {
    pub fn error(&self, problem: impl std::fmt::Display) -> Error {
        Error::at_line(self.path, self.line, problem)
    }

    /// Returns its rows, of which there is at least one. A size of 0 sends nothing, and is left out.
    pub fn rows(&self) -> Result<Vec<Row<'a>>, Error> {
        let row = |(line, text): (usize, &&'a str)| {
            let words = Vec::from_iter(text.split_whitespace());
            words.get(1)?.parse::<u64>().ok()?;
            Some(Row { line, bytes: words[0].parse().ok().filter(|&bytes| bytes > 0)?, words })
        };
        let rows = Vec::from_iter((self.line + 1..).zip(self.body).filter_map(row));
        if rows.is_empty() {
            Err(self.error("this table has no rows; check that the test ran"))
        } else {
            Ok(rows)
        }
    }

    /// Reads a figure of a `row`, which is not negative.
    pub fn figure(&self, row: &Row<'_>, column: usize) -> Result<f64, Error> {
        match row.words.get(column).map(|it| it.parse()) {
            Some(Ok(figure @ 0.0..1e15)) if Bytes(row.bytes) <= Bytes::MAX_INPUT => Ok(figure),
            _ => Err(Error::at_line(
                self.path,
                row.line,
                "this row is cut short or garbled; mend or remove it",
            )),
        }
    }

    /// Returns its test, given how to find the `nanoseconds` of a row.
    pub fn test(
        &self,
        kind: TestKind,
        nanoseconds: impl Fn(&Row<'_>) -> Result<f64, Error>,
    ) -> Result<Test, Error> {
        let mut times = BTreeMap::<_, Vec<_>>::new();
        for row in self.rows()? {
            let time = Some(nanoseconds(&row)?).filter(|time| time.is_normal());
            let zero = || Error::at_line(self.path, row.line, "this row measured 0; remove it");
            times.entry(row.bytes).or_default().push(time.ok_or_else(zero)?);
        }
        Ok(Test { place: format!("{}:{}", self.path.display(), self.line), kind, times })
    }
}

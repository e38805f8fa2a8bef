//! One table of a log, and the test that it stands for.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::Path;
use std::str::SplitWhitespace;

use fabric_config::import::NcclEnvironment;
use fabric_model::units::Bytes;
use fabric_model::workload::Operation;

use super::streams::Line;
use crate::Error;

/// Two figures that follow from each other may differ by this share, besides their rounding.
const SLACK: f64 = 0.001;

/// One table of results.
pub(super) struct Test {
    /// The file and the line of its header.
    pub place: String,
    pub kind: TestKind,
    /// The nanoseconds that one operation of each size took, each time that the size was run.
    pub times: BTreeMap<u64, Vec<f64>>,
    /// The line of its last row.
    pub last_line: usize,
    /// For a collective, the variables with which it ran.
    pub environment: NcclEnvironment,
    /// The names and values of further variables, with which its log shows that it may have run.
    pub possible_values: std::collections::BTreeSet<(String, String)>,
    /// Whether its log leaves it open which ranks shared a server.
    pub has_doubtful_servers: bool,
}

#[derive(Debug, Clone, PartialEq)]
pub(super) enum TestKind {
    /// With the number of ranks on each server.
    Collective(Operation, Vec<usize>),
    /// perftest halves the round trip of a write or a send, but not that of a read.
    Latency {
        is_round_trip: bool,
    },
    Bandwidth {
        qps: usize,
        ports: Ports,
        send_queue: SendQueue,
    },
}

/// What a bandwidth test keeps in flight on each QP.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct SendQueue {
    /// The most messages that may be outstanding.
    pub depth: usize,
    /// How many messages share one completion, and so leave the queue together. It is from 1 to `depth`.
    pub batch: usize,
}

impl SendQueue {
    /// Returns the least mean time between the messages of one QP, if a message takes `round_trip_ns` from its
    /// post to its completion, and messages that are posted together complete `spacing_ns` apart.
    pub fn least_interval_ns(self, round_trip_ns: f64, spacing_ns: f64) -> f64 {
        // The start of the last batch fits into the queue early, and a completion lets the rest of it in.
        let Self { depth, batch } = self;
        let (whole_batches, rest) = (depth / batch, batch - depth % batch);
        (round_trip_ns + (rest - 1) as f64 * spacing_ns) / (whole_batches * batch) as f64
    }
}

/// What the log of a bandwidth test says about the ports of its NIC.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Ports {
    Dual,
    Bonded,
    Unstated,
}

/// A table in a log, with the other lines of the process that printed it.
pub(super) struct Section<'a> {
    pub path: &'a Path,
    /// If the table has a launcher's label, these are the lines without one that name a program, since the
    /// table before it.
    pub script: &'a [Line<'a>],
    /// The lines since the table before it.
    pub preamble: &'a [Line<'a>],
    pub header: &'a str,
    /// The number of the header's line.
    pub line: usize,
    /// The lines until the next table.
    pub body: &'a [Line<'a>],
    /// Whether the process printed no other table.
    pub is_alone: bool,
}

/// A number that is not negative, as a program printed it.
#[derive(Clone, Copy)]
pub(super) struct Figure {
    pub value: f64,
    /// The most by which the true value can differ.
    pub rounding: f64,
}

impl Figure {
    pub fn parse(word: &str) -> Option<Self> {
        let value = word.parse().ok().filter(|it| (0.0..1e15).contains(it))?;
        let (digits, exponent) = word.split_once(['e', 'E']).unwrap_or((word, "0"));
        let decimals = digits.split_once('.').map_or(0, |it| it.1.len());
        let unit = 10f64.powf(exponent.parse::<f64>().ok()? - decimals as f64);
        Some(Self { value, rounding: unit / 2.0 })
    }

    pub fn times(self, factor: f64) -> Self {
        Self { value: self.value * factor, rounding: self.rounding * factor }
    }

    /// Returns the reciprocal of a figure that is not 0.
    pub fn inverse(self) -> Self {
        let value = 1.0 / self.value;
        Self { value, rounding: 1.0 / (self.value - self.rounding) - value }
    }

    pub fn agrees_with(self, other: Self) -> bool {
        (self.value - other.value).abs() <= self.rounding + other.rounding + SLACK * other.value
    }
}

/// Returns the size and the count with which a row begins, and its other words. A size of 0 sends nothing, and
/// is left out.
pub(super) fn row_start(line: &str) -> Option<(u64, u64, SplitWhitespace<'_>)> {
    let mut words = line.split_whitespace();
    let bytes = words.next()?.parse().ok().filter(|&bytes| bytes > 0)?;
    Some((bytes, words.next()?.parse().ok()?, words))
}

impl<'a> Section<'a> {
    pub fn place(&self) -> String {
        format!("{}:{}", self.path.display(), self.line)
    }

    /// Returns the name of its file, in lower case.
    pub fn file_name(&self) -> String {
        self.path.file_name().unwrap_or_default().to_string_lossy().to_lowercase()
    }

    /// Iterates over the lines that could hold the command of this test.
    pub fn introduction(&self) -> impl DoubleEndedIterator<Item = &'a str> {
        self.script.iter().chain(self.preamble).map(|it| it.text)
    }

    pub fn error(&self, problem: impl Display) -> Error {
        Error::at_line(self.path, self.line, problem)
    }

    /// Refuses the row on a `line`.
    pub fn bad_row(&self, line: usize, problem: impl Display) -> Error {
        Error::at_line(self.path, line, format!("this row {problem}; mend or remove it"))
    }

    pub fn garbled_row(&self, line: usize) -> Error {
        self.bad_row(line, "is cut short or garbled")
    }

    /// Returns its test, given the line, the size and the nanoseconds of each row.
    pub fn test(
        &self,
        kind: TestKind,
        rows: impl Iterator<Item = Result<(usize, u64, f64), Error>>,
    ) -> Result<Test, Error> {
        let (mut times, mut last_line) = (BTreeMap::<_, Vec<_>>::new(), self.line);
        for row in rows {
            let (line, bytes, nanoseconds) = row?;
            if Bytes(bytes) > Bytes::MAX_INPUT {
                return Err(self.garbled_row(line));
            }
            if !nanoseconds.is_normal() {
                return Err(self.bad_row(line, "measured 0"));
            }
            times.entry(bytes).or_default().push(nanoseconds);
            last_line = last_line.max(line);
        }
        let environment = NcclEnvironment::default();
        Ok(Test {
            place: self.place(),
            kind,
            times,
            last_line,
            environment,
            possible_values: Default::default(),
            has_doubtful_servers: false,
        })
    }
}

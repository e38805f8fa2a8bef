//! The tables of perftest, such as those of `ib_write_lat` and `ib_write_bw`.

use super::section::{Figure, Ports, Section, SendQueue, Test, TestKind, row_start};
use super::streams::Line;
use crate::Error;

/// Each unit of bandwidth in bytes a nanosecond. perftest's MB has 2²⁰ bytes.
const UNITS: [(&str, f64); 3] =
    [("[Gb/sec]", 0.125), ("[MB/sec]", 1.048576e-3), ("[MiB/sec]", 1.048576e-3)];

/// Each verb, and whether its latency is a whole round trip.
const VERBS: [(&str, bool); 4] =
    [("read", true), ("atomic", true), ("write", false), ("send", false)];

/// The `TX depth` of a bandwidth test whose log gives none, as a server's does not.
const DEFAULT_TX_DEPTH: usize = 128;

/// A row, and the table whose header explains it.
struct Row<'a> {
    section: &'a Section<'a>,
    headings: &'a [&'a str],
    line: Line<'a>,
    bytes: u64,
}

/// Returns where the header of a table begins in a `line`.
pub(super) fn header_at(line: &str) -> Option<usize> {
    line.split_once("#iterations")?.0.rfind("#bytes")
}

/// A server and a client that write to one log both print their titles before either prints a header. This gives
/// such a preamble to as many tables as it has titles.
pub(super) fn share_preambles(sections: &mut [Section<'_>]) -> Result<(), Error> {
    let (mut shared, mut unused, mut is_mixed) = (&[][..], 0, false);
    for section in sections.iter_mut().filter(|it| header_at(it.header).is_some()) {
        if let [first, others @ ..] = &Vec::from_iter(titles(section))[..] {
            shared = section.preamble;
            unused = others.len();
            is_mixed = others.iter().any(|it| it != first);
        } else if unused > 0 && is_mixed {
            return Err(section
                .error("different tests wrote to this log at once; give each a log of its own"));
        } else if unused > 0 {
            section.preamble = shared;
            unused -= 1;
        }
    }
    Ok(())
}

/// Returns the test of a table, unless it has no rows.
pub(super) fn read(section: &Section<'_>) -> Result<Option<Test>, Error> {
    // Every heading has one word with `#` or with a unit.
    let headings =
        &Vec::from_iter(section.header.split_whitespace().filter(|it| it.contains(['#', '['])));
    let rows = section
        .body
        .iter()
        .filter_map(|&line| Some(Row { section, headings, line, bytes: row_start(line.text)?.0 }));
    if rows.clone().next().is_none() {
        return Ok(None);
    }
    if titles(section).last().is_some_and(|it| it.contains("Bidirectional")) {
        return Err(section.error("this test sums both directions; run it without -b"));
    }
    let test = |kind, nanoseconds: &dyn Fn(&Row<'_>) -> Result<f64, Error>| {
        section
            .test(kind, rows.map(|row| Ok((row.line.number, row.bytes, nanoseconds(&row)?))))
            .map(Some)
    };
    if let Some(heading) =
        ["t_typical[usec]", "t_avg[usec]"].iter().find(|it| headings.contains(it))
    {
        let kind = TestKind::Latency { is_round_trip: is_round_trip(section)? };
        return test(kind, &|row| row.latency(heading));
    }
    let mut averages = UNITS.iter().map(|&(name, unit)| (format!("average{name}"), unit));
    let Some((heading, unit)) = averages.find(|it| headings.contains(&it.0.as_str())) else {
        return Err(
            section.error("this table has no `t_typical`, `t_avg` or `BW average` in a known unit")
        );
    };
    let qps = count(section, "Number of qps").unwrap_or(1);
    let ports = match (option(section, "Dual-port"), option(section, "Device")) {
        (Some("ON"), _) => Ports::Dual,
        (_, Some(device)) if device.contains("bond") => Ports::Bonded,
        _ => Ports::Unstated,
    };
    let kind = TestKind::Bandwidth { qps, ports, send_queue: send_queue(section) };
    test(kind, &|row| row.interval(&heading, unit))
}

fn send_queue(section: &Section<'_>) -> SendQueue {
    let depth = count(section, "TX depth").unwrap_or(DEFAULT_TX_DEPTH);
    match count(section, "Outstand reads") {
        // The NIC holds further reads back, and issues one as soon as another has been answered.
        Some(reads) if reads < depth => SendQueue { depth: reads, batch: 1 },
        _ => SendQueue { depth, batch: count(section, "CQ Moderation").unwrap_or(1).min(depth) },
    }
}

/// Returns the value of an [`option`] that is a count above 0.
fn count(section: &Section<'_>, name: &str) -> Option<usize> {
    option(section, name)?.parse().ok().filter(|&it| it > 0)
}

/// Reads a line such as `Mtu : 4096[B]`.
pub(super) fn mtu(section: &Section<'_>) -> Option<u64> {
    option(section, "Mtu")?.trim_end_matches("[B]").parse().ok()
}

/// Returns the last value of `name : value` before a table. One line may have two such pairs.
fn option<'a>(section: &Section<'a>, name: &str) -> Option<&'a str> {
    section.preamble.iter().rev().find_map(|line| {
        line.text.split_once(name)?.1.trim_start().strip_prefix(':')?.split_whitespace().next()
    })
}

fn titles<'a>(section: &Section<'a>) -> impl Iterator<Item = &'a str> + use<'a> {
    let lines = section.preamble.iter().map(|it| it.text);
    let is_kind = |word| word == "BW" || word == "Latency";
    lines.filter(move |it| it.ends_with("Test") && it.split_whitespace().any(is_kind))
}

/// Takes the verb from the title, or else from the commands before the table, or else from the file's name.
fn is_round_trip(section: &Section<'_>) -> Result<bool, Error> {
    let title = titles(section).last().unwrap_or_default().to_lowercase();
    let words = section.introduction().flat_map(|it| it.split([' ', '/']));
    let commands = Vec::from_iter(words.filter(|it| it.starts_with("ib_") && it.contains("_lat")));
    let by_verbs = |text: String| {
        let words = text.split(|it: char| !it.is_alphabetic());
        let words = words.map(|it| {
            it.trim_start_matches("ib").trim_end_matches("latency").trim_end_matches("lat")
        });
        let mut kinds = words.filter_map(|word| Some(VERBS.iter().find(|it| it.0 == word)?.1));
        kinds.next().filter(|&first| kinds.all(|it| it == first))
    };
    [title, commands.join(" "), section.file_name()].into_iter().find_map(by_verbs).ok_or_else(|| {
        section.error(
            "the log does not say whether these are the round trips of a read or the one-way times of a write \
             or a send; give the whole log, or name its file after the program, as in ib_write_lat.txt",
        )
    })
}

impl Row<'_> {
    /// Returns the figure under a `heading`, if the table has that.
    fn optional(&self, heading: &str) -> Result<Option<Figure>, Error> {
        self.headings.contains(&heading).then(|| self.figure(heading)).transpose()
    }

    fn figure(&self, heading: &str) -> Result<Figure, Error> {
        let mut cells = self.headings.iter().zip(self.line.text.split_whitespace());
        let figure = cells.find(|it| *it.0 == heading).and_then(|it| Figure::parse(it.1));
        figure.ok_or_else(|| self.section.garbled_row(self.line.number))
    }

    /// Returns the latency under a `heading`, in nanoseconds.
    fn latency(&self, heading: &str) -> Result<f64, Error> {
        let micros = self.figure(heading)?.value;
        if self.optional("t_min[usec]")?.is_some_and(|it| micros < it.value)
            || self.optional("t_max[usec]")?.is_some_and(|it| micros > it.value)
        {
            let problem =
                format!("has a latency of {micros} µs, which is not between its t_min and t_max");
            return Err(self.section.bad_row(self.line.number, problem));
        }
        Ok(micros * 1e3)
    }

    /// Returns the nanoseconds from one message to the next, given the `heading` and `unit` of the bandwidth.
    fn interval(&self, heading: &str, mut unit: f64) -> Result<f64, Error> {
        let (bandwidth, bytes) = (self.figure(heading)?, self.bytes as f64);
        if let Some(rate) = self.optional("MsgRate[Mpps]")? {
            // A server prints its client's figure under its own unit, and only one may have `--report_gbits`.
            let mut units = [unit].into_iter().chain(UNITS.map(|it| it.1));
            let agrees = |&unit: &f64| bandwidth.times(unit / bytes * 1e3).agrees_with(rate);
            unit = units.find(agrees).ok_or_else(|| {
                let (bandwidth, rate) = (bandwidth.value, rate.value);
                let problem = format!(
                    "has a BW average of {bandwidth}, which is not {rate} Mpps of {bytes} bytes"
                );
                self.section.bad_row(self.line.number, problem)
            })?;
        }
        Ok(bytes / (bandwidth.value * unit))
    }
}

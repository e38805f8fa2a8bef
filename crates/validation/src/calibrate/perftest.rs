//! The tables of perftest, such as those of `ib_write_lat` and `ib_write_bw`.

use super::section::{Section, Test, TestKind};
use crate::Error;

/// Each unit of bandwidth in bytes a nanosecond. perftest's MB has 2²⁰ bytes.
const UNITS: [(&str, f64); 3] =
    [("[Gb/sec]", 0.125), ("[MB/sec]", 1.048576e-3), ("[MiB/sec]", 1.048576e-3)];

pub(super) fn is_header(line: &str) -> bool {
    line.trim_start().starts_with("#bytes") && line.contains("#iterations")
}

pub(super) fn read(section: &Section<'_>) -> Result<Test, Error> {
    // Every heading has one word with `#` or with a unit.
    let headings =
        Vec::from_iter(section.header.split_whitespace().filter(|it| it.contains(['#', '['])));
    let column = |start| headings.iter().position(|it| it.starts_with(start));
    let title =
        section.preamble.iter().rfind(|it| it.contains("BW Test") || it.contains("Latency Test"));
    let has = |word| title.is_some_and(|title| title.contains(word));
    if has("Bidirectional") {
        return Err(section.error("this test sums both directions; run it without -b"));
    }
    if let Some(at) = column("t_typical[usec]").or(column("t_avg[usec]")) {
        let kind = TestKind::Latency { is_round_trip: has("Read") || has("Atomic") };
        return section.test(kind, |row| Ok(section.figure(row, at)? * 1e3));
    }
    let with_unit = |at: usize| Some((at, UNITS.iter().find(|it| headings[at].ends_with(it.0))?.1));
    let Some((at, unit)) = column("average[").and_then(with_unit) else {
        return Err(
            section.error("this table has no `t_typical`, `t_avg` or `BW average` in a known unit")
        );
    };
    section
        .test(TestKind::Bandwidth, |row| Ok(row.bytes as f64 / (section.figure(row, at)? * unit)))
}

/// Reads a line such as `Mtu : 4096[B]`.
pub(super) fn mtu(section: &Section<'_>) -> Option<u64> {
    let mut pairs = section.preamble.iter().filter_map(|line| line.split_once(':'));
    pairs.rfind(|(name, _)| name.trim() == "Mtu")?.1.trim().trim_end_matches("[B]").parse().ok()
}

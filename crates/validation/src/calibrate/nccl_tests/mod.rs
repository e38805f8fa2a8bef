//! The tables of nccl-tests. Their out-of-place times are used.

mod program;
mod rows;

use std::collections::{BTreeMap, BTreeSet};

use super::section::{Section, Test, TestKind};
use crate::Error;
pub(super) use program::is_command;
use rows::{Columns, Row};

/// A time is worked out from a bandwidth only if rounding has changed that by no more than this share.
const MAX_ROUNDING: f64 = 0.02;

/// Older releases print a GPU's bus without its PCI domain. Where each GPU has a domain of its own, all have one of
/// these, and a launcher that gives each rank one GPU makes each device 0.
const FIRST_BUSES: [&str; 2] = ["[0x00]", "[0x01]"];

const ONE_COPY: &str = "give each run a log of its own, and build nccl-tests with MPI=1 to run it on several \
                        processes";

/// Returns where the header of a table begins in a `line`.
pub(super) fn header_at(line: &str) -> Option<usize> {
    let (before, _) = line.split_once("algbw").filter(|it| it.1.contains("busbw"))?;
    let before = before.rsplit_once("count")?.0.trim_end().strip_suffix("size")?;
    Some(before.trim_end().strip_suffix('#').unwrap_or(before).len())
}

pub(super) fn read(section: &Section<'_>, notes: &mut Vec<String>) -> Result<Test, Error> {
    let columns = Columns::of(section.header)
        .ok_or_else(|| section.error("give this table as nccl-tests printed it"))?;
    let (servers, has_doubtful_servers) = ranks_by_server(section)?;
    let mut options = section.preamble.iter().filter_map(|it| it.text.split_once("agg iters:"));
    if options.next_back().is_some_and(|it| it.1.split_whitespace().next() != Some("1")) {
        return Err(section.error(
            "with these `agg iters`, several collectives ran as one and share its time; run the test without -m",
        ));
    }
    let mut rows = rows::read(section, &columns)?;
    let operation = program::operation(section, &rows, servers.iter().sum())?;
    if columns.has_cpu_time {
        let problem = "under `cputime`, only `algbw` gives the time, and it has too few digits";
        let count = rows.len();
        rows.retain(|it| it.algbw.rounding <= MAX_ROUNDING * it.algbw.value);
        if rows.is_empty() {
            return Err(section.error(format!("{problem}; run the test without -C 1")));
        } else if rows.len() < count {
            let place = section.place();
            notes.push(format!("{place}: {problem} at the smallest sizes, which were left out."));
        }
    }
    let nanoseconds = |row: &Row| match columns.has_cpu_time {
        true => row.start.bytes as f64 / row.algbw.value,
        false => row.time.value * 1e3,
    };
    let times = rows.iter().map(|row| Ok((row.start.line, row.start.bytes, nanoseconds(row))));
    Ok(Test {
        has_doubtful_servers,
        ..section.test(TestKind::Collective(operation, servers), times)?
    })
}

/// Reads lines such as `# Rank 0 Group 0 Pid 17 on gpu1 device 0 [0x18]`. It returns the number of ranks on each
/// server, and whether that is in doubt.
///
/// nccl-tests cuts a host's name at its first dot, so several servers can print the same. NCCL refuses two ranks on
/// one GPU, so a GPU that comes again under one name is in another server.
fn ranks_by_server(section: &Section<'_>) -> Result<(Vec<usize>, bool), Error> {
    let (mut counts, mut positions, mut ranks) = (Vec::new(), BTreeMap::new(), BTreeSet::new());
    let (mut repeats, mut may_repeat) = (BTreeMap::new(), false);
    for line in section.preamble {
        let after = |word| line.text.split_whitespace().skip_while(|&it| it != word).nth(1);
        let Some(rank) = after("Rank") else { continue };
        let Some(server) = after("Pid").and(after("on")) else { continue };
        if after("Group").is_some_and(|group| group != "0") {
            return Err(section
                .error("this test has several groups of ranks; run it without NCCL_TESTS_SPLIT"));
        }
        if !ranks.insert(rank) {
            let problem = format!("rank {rank:.9} appears twice before one table; {ONE_COPY}");
            return Err(Error::at_line(section.path, line.number, problem));
        }
        let mut words = line.text.split_whitespace().skip_while(|&it| it != "device").skip(1);
        let (device, bus) = (words.next(), words.next().filter(|it| it.starts_with('[')));
        let earlier = repeats.entry((server, device, bus)).or_insert(0);
        let is_identified = bus.is_some_and(|it| !FIRST_BUSES.contains(&it));
        may_repeat |= *earlier > 0 && device.is_some() && !is_identified;
        let server = (server, if is_identified { *earlier } else { 0 });
        *earlier += 1;
        let position = *positions.entry(server).or_insert(counts.len());
        counts.resize(positions.len(), 0);
        counts[position] += 1;
    }
    if ranks.len() < 2 {
        return Err(section.error(
            "fewer than two `Rank` lines say where this test ran; give the whole log, and check that nccl-tests \
             was built with MPI=1",
        ));
    }
    let is_in_doubt = may_repeat && counts.len() == 1;
    Ok((counts, is_in_doubt))
}

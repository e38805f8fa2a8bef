//! The tables of nccl-tests. Their out-of-place times are used.

use fabric_model::workload::Operation::{self, *};

use super::section::{Row, Section, Test, TestKind};
use crate::Error;

/// The programs, without `_` and `perf`. A name comes before any that is part of it.
const PROGRAMS: [(&str, Option<Operation>); 11] = [
    ("allreduce", Some(AllReduce)),
    ("allgather", Some(AllGather)),
    ("reducescatter", Some(ReduceScatter)),
    ("alltoallv", None),
    ("alltoall", Some(AllToAll)),
    ("broadcast", Some(Broadcast)),
    ("reduce", Some(Reduce)),
    ("gather", Some(Gather)),
    ("scatter", None),
    ("sendrecv", None),
    ("hypercube", None),
];

pub(super) fn is_header(line: &str) -> bool {
    ["size", "count", "algbw", "busbw"].iter().all(|word| line.contains(word))
}

pub(super) fn read(section: &Section<'_>) -> Result<Test, Error> {
    let names =
        Vec::from_iter(section.header.split_whitespace().skip_while(|&word| word != "size"));
    let column = |name| names.iter().position(|&it| it == name);
    let algbw =
        column("algbw").ok_or_else(|| section.error("give this table as nccl-tests printed it"))?;
    let servers = ranks_by_server(section)?;
    let ranks = servers.iter().sum();

    let rows = section.rows()?;
    let largest = rows.iter().max_by_key(|row| row.bytes).expect("there is a row");
    let operation = match named_program(section) {
        Some((_, Some(operation))) => operation,
        Some((name, None)) => return Err(section.error(format!("{name}_perf cannot be simulated; use all_reduce_perf"))),
        None => implied_operation(largest, column("redop"), column("root")).ok_or_else(|| {
            section.error("the log does not say which collective this is; put that in its name, as in all_gather.log")
        })?,
    };
    // This notices a wrong collective, and a list of ranks that was shortened. Both figures are rounded.
    let (algorithm, bus) = (section.figure(largest, algbw)?, section.figure(largest, algbw + 1)?);
    if (algorithm * operation.bus_factor(ranks) - bus).abs() > 0.02 + 0.001 * bus {
        return Err(section.error(format!(
            "a busbw of {bus} at an algbw of {algorithm} is not that of {operation} on {ranks} ranks; give the \
             whole log, and put the program in its name, as in all_reduce.log"
        )));
    }
    section.test(TestKind::Collective(operation, servers), |row| {
        section.figure(row, algbw + 1)?;
        Ok(section.figure(row, algbw - 1)? * 1e3)
    })
}

/// Reads lines such as `# Rank 0 Group 0 Pid 17 on gpu1 device 0`.
fn ranks_by_server(section: &Section<'_>) -> Result<Vec<usize>, Error> {
    let mut servers = Vec::<(&str, usize)>::new();
    for line in section.preamble {
        let words = Vec::from_iter(line.split_whitespace());
        let after = |word| words.iter().skip_while(|&&it| it != word).nth(1).copied();
        let Some(server) = after("Rank").and(after("Pid")).and(after("on")) else { continue };
        if after("Group").is_some_and(|group| group != "0") {
            return Err(section
                .error("this test has several groups of ranks; run it without NCCL_TESTS_SPLIT"));
        }
        match servers.iter_mut().rfind(|(name, _)| *name == server) {
            Some((_, ranks)) => *ranks += 1,
            None => servers.push((server, 1)),
        }
    }
    let counts = Vec::from_iter(servers.into_iter().map(|(_, ranks)| ranks));
    if counts.iter().sum::<usize>() < 2 {
        return Err(section
            .error("fewer than two `Rank` lines say where this test ran; give the whole log"));
    }
    Ok(counts)
}

/// Returns the last program that the log names before the table, or else the one in the file's name.
fn named_program(section: &Section<'_>) -> Option<(&'static str, Option<Operation>)> {
    let find = |text: &str, ending: &str| {
        let text = text.to_lowercase().replace(['_', '-'], "");
        PROGRAMS.into_iter().find(|(name, _)| text.contains(&format!("{name}{ending}")))
    };
    let mut lines = section.preamble.iter().rev().filter(|line| line.contains("_perf"));
    lines
        .find_map(|line| find(line, "perf"))
        .or_else(|| find(section.path.file_name()?.to_str()?, ""))
}

/// The rows of an all-gather and of an all-to-all look alike, so only reductions can be told by theirs.
fn implied_operation(
    row: &Row<'_>,
    redop: Option<usize>,
    root: Option<usize>,
) -> Option<Operation> {
    row.words.get(redop?).filter(|&&it| it != "none")?;
    let element: u64 = match *row.words.get(2)? {
        "double" | "int64" | "uint64" => 8,
        "float" | "int32" | "uint32" => 4,
        "half" | "bfloat16" => 2,
        _ => 1,
    };
    Some(match root.and_then(|at| row.words.get(at)) {
        _ if row.words[1].parse() != Ok(row.bytes / element) => ReduceScatter,
        None | Some(&"-1") => AllReduce,
        Some(_) => Reduce,
    })
}

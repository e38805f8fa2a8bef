//! Tells which program of nccl-tests printed a table.

use fabric_model::workload::Operation::{self, *};

use super::rows::Row;
use crate::Error;
use crate::calibrate::section::Section;

/// Releases since June 2025 print this before the name of the program.
const TITLE: &str = "Collective test starting:";

#[derive(Clone, Copy, PartialEq)]
struct Program {
    /// Without `_perf`.
    name: &'static str,
    /// What it does, if that can be simulated.
    operation: Option<Operation>,
}

/// A name comes before any that is part of it.
const PROGRAMS: [Program; 11] = [
    Program { name: "all_reduce", operation: Some(AllReduce) },
    Program { name: "all_gather", operation: Some(AllGather) },
    Program { name: "reduce_scatter", operation: Some(ReduceScatter) },
    Program { name: "alltoallv", operation: None },
    Program { name: "alltoall", operation: Some(AllToAll) },
    Program { name: "broadcast", operation: Some(Broadcast) },
    Program { name: "reduce", operation: Some(Reduce) },
    Program { name: "gather", operation: Some(Gather) },
    Program { name: "scatter", operation: None },
    Program { name: "sendrecv", operation: None },
    Program { name: "hypercube", operation: None },
];

impl Program {
    /// Returns whether it describes its collective as this `row` does.
    fn prints(self, row: &Row) -> bool {
        let is = |names: &str| names.split(' ').any(|it| it == self.name);
        let is_divided = !is("all_reduce broadcast reduce sendrecv");
        row.start.is_divided.is_none_or(|it| it == is_divided)
            && row.start.reduces == is("all_reduce reduce_scatter reduce sendrecv")
            && row.start.has_root == is("broadcast reduce gather scatter")
            && (!row.skips_in_place || is("alltoall alltoallv sendrecv"))
    }
}

/// Returns the collective that these `rows` measured on this many `ranks`.
pub(super) fn operation(
    section: &Section<'_>,
    rows: &[Row],
    ranks: usize,
) -> Result<Operation, Error> {
    let title = section.preamble.iter().rev().find_map(|it| it.text.split_once(TITLE));
    let program = match title.and_then(|it| named_in(it.1).pop()) {
        Some(program) => program,
        None => untitled_program(section, rows)?,
    };
    let operation = program.operation.ok_or_else(|| {
        section.error(format!("{}_perf cannot be simulated; use all_reduce_perf", program.name))
    })?;
    // This notices a wrong collective, and a list of ranks that was shortened.
    match rows.iter().rfind(|it| !it.algbw.times(operation.bus_factor(ranks)).agrees_with(it.busbw))
    {
        None => Ok(operation),
        Some(row) => {
            let (bus, algorithm) = (row.busbw.value, row.algbw.value);
            let problem = format!(
                "a busbw of {bus} at an algbw of {algorithm} is not that of {operation} on {ranks} ranks; give \
                 the whole log, and put the program in its name, as in all_reduce.log"
            );
            Err(Error::at_line(section.path, row.start.line, problem))
        }
    }
}

/// Chooses among the programs that print such `rows`. A command counts for more than the file's name, and that
/// for more than a line which only mentions a program.
fn untitled_program(section: &Section<'_>, rows: &[Row]) -> Result<Program, Error> {
    let possible =
        Vec::from_iter(PROGRAMS.into_iter().filter(|it| rows.iter().all(|row| it.prints(row))));
    let fitting = |named: &[Program]| {
        Vec::from_iter(possible.iter().copied().filter(|it| named.contains(it)))
    };
    let (commands, mentions) = commands_and_mentions(section.introduction());
    let of_file = named_in(&section.file_name());
    let refuse = |problem: &str| {
        Err(section.error(format!(
            "{problem}; give the table a file that is named after its program, as in all_gather.log, or put a \
             line such as `# {TITLE} all_gather_perf` before it"
        )))
    };
    // The name of a file with several tables need not speak of this one.
    let claimed = if commands.is_empty() && section.is_alone { &of_file } else { &commands };
    if let Some(&program) = claimed.last().filter(|_| fitting(claimed).is_empty()) {
        return match program.operation {
            Some(_) => refuse(&format!("these rows are not those of {}_perf", program.name)),
            None => Ok(program),
        };
    }
    let unsaid = "the log does not say which collective this is";
    match (&fitting(&commands)[..], &fitting(&of_file)[..], &fitting(&mentions)[..]) {
        (&[program], _, _) => Ok(program),
        ([_, _, ..], _, _) if !section.is_alone => refuse(unsaid),
        (_, [named], [mentioned]) if named != mentioned && !section.is_alone => refuse(unsaid),
        (_, &[program], _) | ([], _, &[program]) => Ok(program),
        // sendrecv_perf describes its rows as all_reduce_perf does. Its `busbw` tells it apart.
        _ => match possible[..] {
            [program] | [program @ Program { operation: Some(AllReduce), .. }, ..] => Ok(program),
            _ => refuse(unsaid),
        },
    }
}

/// Returns whether `line` runs one of the programs.
pub(in crate::calibrate) fn is_command(line: &str) -> bool {
    !commands_and_mentions(std::iter::once(line)).0.is_empty()
}

/// Returns the programs that these `lines` run, by a shell or with options, and those that are only named.
/// The output of a build, which names object files, counts for nothing.
fn commands_and_mentions<'a>(lines: impl Iterator<Item = &'a str>) -> (Vec<Program>, Vec<Program>) {
    let (mut commands, mut mentions) = (Vec::new(), Vec::new());
    let is_of_build = |line: &str| line.split_whitespace().any(|it| it.ends_with(".o"));
    for line in lines.filter(|it| it.contains("_perf") && !is_of_build(it)) {
        let (mut words, mut previous) = (line.split_whitespace().peekable(), "");
        while let Some(word) = words.next() {
            let file = word.rsplit('/').next().unwrap_or(word);
            if let Some((name, _)) = file.split_once("_perf") {
                let has_option = words.peek().is_some_and(|it| is_option(it));
                let follows_prompt = previous == "+" || previous.ends_with('$');
                let list = if has_option || follows_prompt { &mut commands } else { &mut mentions };
                list.extend(named_in(name));
            }
            previous = word;
        }
    }
    (commands, mentions)
}

fn is_option(word: &str) -> bool {
    word.starts_with('-') && word.contains(char::is_alphabetic)
}

/// Returns the programs whose names are in `text`, however their words are joined.
fn named_in(text: &str) -> Vec<Program> {
    let mut text = text.to_lowercase().replace(['_', '-', ' '], "");
    let is_named = |program: &Program| {
        let name = program.name.replace('_', "");
        let is_named = text.contains(&name);
        text = text.replace(&name, " ");
        is_named
    };
    PROGRAMS.into_iter().filter(is_named).collect()
}

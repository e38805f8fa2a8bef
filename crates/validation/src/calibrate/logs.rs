//! Reads the output of nccl-tests, perftest and `ethtool -S`. One file may hold several tests.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use super::section::{Section, Test};
use super::streams::{self, Line};
use super::{counters, environment, nccl_tests, perftest};
use crate::Error;

/// These bound the memory that one log takes, and the simulations that all of them ask for.
const MAX_LINES: usize = 10_000_000;
const MAX_SIZES: usize = 100_000;

/// What some files hold.
#[derive(Default)]
pub(super) struct Logs {
    pub tests: Vec<Test>,
    /// Every reading of each counter.
    pub counters: counters::Readings,
    /// The path MTUs that perftest reported.
    pub mtus: BTreeSet<u64>,
    /// What was left out, and why.
    pub notes: Vec<String>,
}

impl Logs {
    pub fn add(&mut self, path: &Path) -> Result<(), Error> {
        self.add_text(path, &crate::reference::read_text(path)?)
    }

    pub fn add_text(&mut self, path: &Path, text: &str) -> Result<(), Error> {
        let headers = streams::lines_of(text).filter(|it| header_at(it.text).is_some());
        if streams::lines_of(text).nth(MAX_LINES).is_some() || headers.count() > MAX_SIZES {
            let problem = format!("this has over {MAX_LINES} lines or {MAX_SIZES} tables");
            return Err(Error::about(path, problem + "; give only a few tests"));
        }
        let text = streams::undecorated(text);
        let tests = self.tests_in(path, &text)?;
        let mut counters =
            streams::lines_of(&text).filter_map(|it| counters::read(it.text)).peekable();
        if tests.is_empty() && counters.peek().is_none() {
            let problem = "this has no table of nccl-tests or perftest with its header, no `rx_prio` counters \
                           of `ethtool -S` and no `hw_counters`; give the whole output of one of those";
            return Err(Error::about(path, problem));
        }
        for (name, value) in counters {
            self.counters.entry(name.to_owned()).or_default().push(value);
        }
        self.tests.extend(tests);
        if self.tests.iter().map(|it| it.times.len()).sum::<usize>() > MAX_SIZES {
            let problem = format!("the tests have over {MAX_SIZES} sizes in all; give fewer");
            return Err(Error::about(path, problem));
        }
        Ok(())
    }

    /// Returns the tests of one log, in its order.
    fn tests_in(&mut self, path: &Path, text: &str) -> Result<Vec<Test>, Error> {
        let streams = streams::by_label(text, header_at);
        let names_program = |it: &&Line<'_>| it.text.contains("_perf") || it.text.contains("ib_");
        let script =
            Vec::from_iter(streams.get("").into_iter().flatten().filter(names_program).copied());
        let (mut tests, mut empty) = (BTreeMap::new(), Vec::new());
        for (label, lines) in &streams {
            let mut sections = sections(path, lines, if label.is_empty() { &[] } else { &script });
            perftest::share_preambles(&mut sections)?;
            for section in sections {
                if nccl_tests::header_at(section.header).is_some() {
                    tests.insert(section.line, nccl_tests::read(&section, &mut self.notes)?);
                } else if let Some(test) = perftest::read(&section)? {
                    tests.insert(section.line, test);
                    self.mtus.extend(perftest::mtu(&section));
                } else {
                    empty.push(section);
                }
            }
        }
        if let Some(section) = empty.first().filter(|_| tests.is_empty()) {
            return Err(section.error("this table has no rows; check that the test ran"));
        }
        let failed = empty.iter().filter(|it| !it.body.is_empty());
        self.notes.extend(failed.map(|it| format!("{}: this table has no rows.", it.place())));
        environment::add_to(&mut tests, text);
        Ok(tests.into_values().collect())
    }
}

/// Reads the `text` of one log as a calibration does, and returns the sizes of all its tests. It simulates nothing.
pub fn measured_sizes(path: &Path, text: &str) -> Result<Vec<u64>, Error> {
    let mut logs = Logs::default();
    logs.add_text(path, text)?;
    Ok(logs.tests.into_iter().flat_map(|it| it.times.into_keys()).collect())
}

fn header_at(line: &str) -> Option<usize> {
    nccl_tests::header_at(line).or_else(|| perftest::header_at(line))
}

/// Cuts the `lines` of one process at its headers. The `script` has the lines that no launcher labelled.
fn sections<'a>(path: &'a Path, lines: &'a [Line<'a>], script: &'a [Line<'a>]) -> Vec<Section<'a>> {
    let headers =
        Vec::from_iter((0..).zip(lines).filter_map(|(at, it)| Some((at, header_at(it.text)?))));
    let script_until = |at: usize| script.partition_point(|it| it.number < lines[at].number);
    let section = |(position, &(at, offset)): (usize, &(usize, usize))| {
        let previous = position.checked_sub(1).map(|it| headers[it].0);
        let end = headers.get(position + 1).map_or(lines.len(), |it| it.0);
        Section {
            path,
            script: &script[previous.map_or(0, script_until)..script_until(at)],
            preamble: &lines[previous.unwrap_or(0)..at],
            header: &lines[at].text[offset..],
            line: lines[at].number,
            body: &lines[at + 1..end],
            is_alone: headers.len() == 1,
        }
    };
    headers.iter().enumerate().map(section).collect()
}

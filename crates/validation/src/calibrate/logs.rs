//! Reads the output of nccl-tests, perftest and `ethtool -S`. One file may hold several tests.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Read;
use std::path::Path;

use super::section::{Section, Test};
use super::{nccl_tests, perftest};
use crate::Error;

const MAX_BYTES: u64 = 256 << 20;

/// What some files hold.
#[derive(Default)]
pub(super) struct Logs {
    pub tests: Vec<Test>,
    /// The sum of each counter over all files.
    pub counters: BTreeMap<String, f64>,
    /// The path MTUs that perftest reported.
    pub mtus: BTreeSet<u64>,
    /// Whether NCCL reported any variable of its environment.
    pub has_nccl_variables: bool,
}

impl Logs {
    pub fn add(&mut self, path: &Path) -> Result<(), Error> {
        let text = read(path).map_err(|error| Error::about(path, error))?;
        let lines = Vec::from_iter(text.lines().flat_map(|it| it.split('\r')).map(without_label));
        let is_header =
            |&at: &usize| nccl_tests::is_header(lines[at]) || perftest::is_header(lines[at]);
        let headers = Vec::from_iter((0..lines.len()).filter(is_header));
        let bounds = [&[0], &headers[..], &[lines.len()]].concat();
        for &[before, at, next] in bounds.array_windows() {
            let (preamble, header, body) = (&lines[before..at], lines[at], &lines[at + 1..next]);
            let section = Section { path, preamble, header, line: at + 1, body };
            if nccl_tests::is_header(header) {
                self.tests.push(nccl_tests::read(&section)?);
            } else {
                self.tests.push(perftest::read(&section)?);
                self.mtus.extend(perftest::mtu(&section));
            }
        }
        self.has_nccl_variables |= text.contains(" set by environment to ");
        if text.contains("rx_prio") {
            for (name, value) in lines.iter().filter_map(|line| line.split_once(':')) {
                if let Ok(value) = value.trim().parse::<u64>() {
                    *self.counters.entry(name.trim().to_owned()).or_default() += value as f64;
                }
            }
        } else if headers.is_empty() {
            let problem = "this has no table of nccl-tests or perftest with its header, and no `rx_prio` \
                           counters of `ethtool -S`; give the whole output of one of those";
            return Err(Error::about(path, problem));
        }
        Ok(())
    }
}

fn read(path: &Path) -> std::io::Result<String> {
    let limited = |from: &mut dyn Read| {
        let mut bytes = Vec::new();
        match from.take(MAX_BYTES).read_to_end(&mut bytes)? as u64 {
            MAX_BYTES => Err(std::io::Error::other("it holds 256 MiB or more")),
            _ => Ok(bytes),
        }
    };
    let mut bytes = limited(&mut File::open(path)?)?;
    if bytes.starts_with(&[0x1f, 0x8b]) {
        bytes = limited(&mut flate2::read::MultiGzDecoder::new(&bytes[..]))?;
    }
    Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
}

/// Removes what `srun --label` or `mpirun --tag-output` puts before a line.
fn without_label(line: &str) -> &str {
    match line.split_once(':') {
        Some((label, rest))
            if label.ends_with("<stdout>") || label.trim().parse::<u32>().is_ok() =>
        {
            rest
        }
        _ => line,
    }
}

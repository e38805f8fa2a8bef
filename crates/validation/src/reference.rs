//! The reference simulator's results for one scheme on one case: `<scheme>.json` and
//! `<scheme>.fct.csv`.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use fabric_model::workload::Flow;
use serde::Deserialize;

use crate::Error;
use crate::results::{Completion, RunResults};

pub(crate) struct Reference {
    pub results: RunResults,
    pub noise: Noise,
}

/// The furthest that any of the reference simulator's reruns moved each figure, in percent.
#[derive(Debug, Clone, Copy, Default, Deserialize)]
pub(crate) struct Noise {
    pub mean: Option<f64>,
    pub p50: Option<f64>,
    pub p95: Option<f64>,
    pub p99: Option<f64>,
    pub makespan_ns: Option<f64>,
    pub paused_ns_total: Option<f64>,
}

#[derive(Deserialize)]
struct SummaryFile {
    results: Results,
    noise: Option<Reruns>,
}

#[derive(Deserialize)]
struct Results {
    pfc: Pauses,
}

#[derive(Deserialize)]
struct Pauses {
    paused_ns_total: u64,
}

#[derive(Deserialize)]
struct Reruns {
    max_deviation_percent: Noise,
}

#[derive(Deserialize)]
struct FlowRow {
    src: u32,
    dst: u32,
    bytes: u64,
    start_ns: u64,
    fct_ns: NonZeroU64,
    ideal_fct_ns: NonZeroU64,
}

impl Reference {
    /// Reads the results in `dir`, which must be for these `flows`.
    pub fn read(dir: &Path, scheme: &str, flows: &[Flow]) -> Result<Self, Error> {
        let path = plain_or_gzipped(dir, &format!("{scheme}.json"))?;
        let summary: SummaryFile = serde_json::from_str(&read_text(&path)?)
            .map_err(|error| Error::at_line(&path, error.line(), error))?;
        let flows = completions(&plain_or_gzipped(dir, &format!("{scheme}.fct.csv"))?, flows)?;
        Ok(Self {
            results: RunResults { flows, paused_ns: summary.results.pfc.paused_ns_total as f64 },
            noise: summary.noise.map(|reruns| reruns.max_deviation_percent).unwrap_or_default(),
        })
    }
}

fn completions(path: &Path, flows: &[Flow]) -> Result<Vec<Completion>, Error> {
    let text = read_text(path)?;
    let mut completions = Vec::new();
    for (position, row) in csv::Reader::from_reader(text.as_bytes()).deserialize().enumerate() {
        // The header is line 1.
        let refuse = |problem: String| Error::at_line(path, position + 2, problem);
        let row: FlowRow = row.map_err(|error| refuse(error.to_string()))?;
        let key = |flow: &Flow| (flow.src.0, flow.message.dst.0, flow.message.bytes.0);
        if flows.get(position).map(key) != Some((row.src, row.dst, row.bytes)) {
            return Err(refuse(format!("this is not flow {} of the flow file", position + 1)));
        }
        completions.push(Completion {
            start_ns: row.start_ns as f64,
            took_ns: row.fct_ns.get() as f64,
            ideal_ns: row.ideal_fct_ns.get() as f64,
        });
    }
    let found = completions.len();
    if found == 0 || found < flows.len() {
        let problem = format!("the file ends after {found} of the case's {} flows", flows.len());
        return Err(Error::at_line(path, found + 1, problem));
    }
    Ok(completions)
}

/// Returns the text of a user's file, which may be gzipped.
pub(crate) fn read_text(path: &Path) -> Result<String, Error> {
    fabric_opener::read_text(path, fabric_opener::MAX_BYTES)
        .map_err(|error| Error::unopened(path, &error))
}

/// The file called `name`, or its gzipped form if there is only that.
pub(crate) fn plain_or_gzipped(dir: &Path, name: &str) -> Result<PathBuf, Error> {
    let (plain, packed) = (dir.join(name), dir.join(format!("{name}.gz")));
    let path = if !plain.exists() && packed.exists() { packed } else { plain };
    fabric_opener::refuse_stray_pipe(&path).map_err(|error| Error::unopened(&path, &error))?;
    Ok(path)
}

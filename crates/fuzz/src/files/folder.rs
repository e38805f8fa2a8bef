//! A run folder whose `summary.json` or `scenario.toml` is damaged.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, io};

use fabric_explain::MessageTrace;
use fabric_export::Timeline;
use fabric_records::{Run, Summary, renew_hashes};
use fabric_validation::Export;
use fabric_verdict::Comparison;

use super::{EDGES, trial};
use crate::{Target, words};

pub const TARGET: Target = Target {
    name: "summary",
    run,
    seeds: || TEXTS.map(|name| GOOD[Path::new(name)].clone()).into(),
    words: || words(EDGES),
};

const TEXTS: [&str; 2] = ["summary.json", "scenario.toml"];

/// The files of a good run.
static GOOD: LazyLock<BTreeMap<PathBuf, Vec<u8>>> = LazyLock::new(|| {
    let out = tempfile::tempdir().unwrap();
    let scenario = trial::load(&trial::request("busy.toml"), None).unwrap();
    let run = trial::run_for(&scenario, &out.path().join("run"), Duration::MAX).unwrap();
    let files = fs::read_dir(run.dir).unwrap().map(Result::unwrap);
    files.map(|it| (it.file_name().into(), fs::read(it.path()).unwrap())).collect()
});

pub fn good_folder() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    GOOD.iter().for_each(|(name, contents)| fs::write(dir.path().join(name), contents).unwrap());
    dir
}

fn run(input: &[u8]) {
    let is_summary = serde_json::from_slice::<Summary>(input).is_ok();
    let is_scenario = || {
        !super::scenario::has_large_topology(input)
            && trial::load(&trial::request("s.toml"), Some(("s.toml", input))).is_some()
    };
    if is_summary || is_scenario() {
        let dir = good_folder();
        fs::write(dir.path().join(TEXTS[usize::from(!is_summary)]), input).unwrap();
        read_every_way(dir.path());
    }
}

/// Opens a run with new hashes, because whoever forges a folder can forge those too.
pub fn open_forged(dir: &Path) -> Result<Run, fabric_records::Error> {
    renew_hashes(dir)?;
    Run::open(dir)
}

/// Does what `check`, `report`, `explain` and `export` do. Any of them may refuse.
pub fn read_every_way(dir: &Path) {
    let Ok(run) = open_forged(dir) else { return };
    let runs = std::slice::from_ref(&run);
    _ = fabric_check::check(&run).map(|judgement| judgement.to_string());
    _ = Comparison::of(runs).inspect(trial::report);
    // Long tables are streamed, by other code.
    _ = Comparison::within(runs, 1 << 10).inspect(trial::report);
    _ = MessageTrace::of_message(&run, 25)
        .map(|found| found.map(|message_trace| message_trace.text("run")));
    _ = Timeline { span: 0..u64::MAX, nodes: Vec::new() }.write(&run, io::sink());
    _ = [Export::Completions, Export::Pauses].map(|text| text.write(&run, io::sink()));
}

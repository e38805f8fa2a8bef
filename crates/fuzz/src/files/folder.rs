//! A run folder with one damaged file. The first byte says which, and the rest is its contents.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, io};

use fabric_export::Timeline;
use fabric_records::{Run, TABLES};
use fabric_report::Comparison;
use fabric_report::explain::Journey;
use fabric_validation::Export;

use super::{EDGES, trial};
use crate::{Target, words};

pub const TARGET: Target = Target {
    name: "folder",
    run,
    seeds: || (0..).zip(&*GOOD).map(|(which, (_, it))| [&[which], &it[..]].concat()).collect(),
    words: || words(EDGES),
};

/// The files of a good run, in order of name.
static GOOD: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(|| {
    let out = tempfile::tempdir().unwrap();
    let scenario = trial::load(&trial::request("busy.toml"), None).unwrap();
    let run = trial::run_for(&scenario, &out.path().join("run"), Duration::MAX);
    let files = fs::read_dir(run.dir).unwrap().map(Result::unwrap);
    let mut files: Vec<(PathBuf, _)> =
        Vec::from_iter(files.map(|it| (it.file_name().into(), fs::read(it.path()).unwrap())));
    files.sort();
    files
});

pub fn good_folder() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    GOOD.iter().for_each(|(name, contents)| fs::write(dir.path().join(name), contents).unwrap());
    dir
}

fn run(input: &[u8]) {
    let Some((&which, contents)) = input.split_first() else { return };
    let (name, _) = &GOOD[usize::from(which) % GOOD.len()];
    if !super::scenario::has_large_topology(contents) {
        super::narrate(name);
        let dir = good_folder();
        fs::write(dir.path().join(name), contents).unwrap();
        read_every_way(dir.path());
    }
}

/// Does what `check`, `report`, `explain` and `export` do. Any of them may refuse.
pub fn read_every_way(dir: &Path) {
    let Ok(run) = Run::open(dir) else { return };
    let runs = std::slice::from_ref(&run);
    TABLES.iter().for_each(|table| _ = run.export_csv(table, io::sink()));
    _ = fabric_check::check(&run).map(|judgement| judgement.to_string());
    _ = Comparison::of(runs).inspect(trial::report);
    // Long tables are streamed, by other code.
    _ = Comparison::within(runs, 1 << 10).inspect(trial::report);
    _ = Journey::of_message(&run, 25).map(|found| found.map(|journey| journey.text("run")));
    _ = Timeline { span: 0..u64::MAX, nodes: Vec::new() }.write(&run, io::sink());
    _ = [Export::Completions, Export::Pauses].map(|text| text.write(&run, io::sink()));
}

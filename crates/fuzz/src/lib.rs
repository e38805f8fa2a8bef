//! What the fuzzer does with each input. See `docs/bad-input.md`.
//!
//! The targets are ordinary functions in the ordinary workspace, so the tests build them and run
//! their seeds. Only the few lines in `fuzz/` need libFuzzer.

#![allow(clippy::print_stderr, reason = "it is no part of the program")]

mod files;
mod wires;

use std::path::Path;
use std::{env, fs, io, process};

/// Every target. A new one is a file and a line here.
pub const TARGETS: &[Target] = &[
    files::scenario::TARGET,
    files::settings::PACKET,
    files::settings::FLUID,
    files::settings::SAMPLED,
    files::sweep::TARGET,
    files::imports::TOPOLOGY,
    files::imports::FAT_TREE,
    files::imports::SIMAI_TOPOLOGY,
    files::imports::HPCC,
    files::imports::CSV,
    files::imports::HTSIM,
    files::imports::GOAL,
    files::imports::SIMAI,
    files::imports::CHAKRA,
    files::imports::CHAKRA_GROUPS,
    files::imports::SIZES,
    files::imports::FAULTS,
    files::configuration::TARGET,
    files::calibration::LOGS,
    files::calibration::FIT,
    files::plugin::MODULE,
    files::plugin::DECLARATION,
    files::reference::TARGET,
    files::parquet::TARGET,
    files::folder::TARGET,
    files::cells::TARGET,
    wires::frames::TARGET,
    wires::runs::PROCESSES,
    wires::runs::SPLIT,
    wires::checkpoints::CHECKPOINT,
    wires::live::LINKS,
    wires::live::FILES,
    wires::clients::NIC,
    wires::clients::CLIENT,
    wires::endpoints::DATAGRAMS,
    wires::endpoints::BACKUPS,
    wires::endpoints::JOURNAL,
    wires::api::TARGET,
    wires::cluster_files::BUNDLE,
    wires::cluster_files::SETTINGS,
];

/// One way in for bad input.
pub struct Target {
    /// What `scripts/fuzz` calls it.
    pub name: &'static str,
    /// Handles one input. It panics if the code under test breaks a promise.
    pub run: fn(&[u8]),
    /// Makes good inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Makes a dictionary: pieces that are worth splicing into an input.
    pub words: fn() -> Vec<String>,
}

impl Target {
    /// The one that `FUZZ_TARGET` names.
    pub fn chosen() -> &'static Self {
        let name = env::var("FUZZ_TARGET").unwrap_or_default();
        let target = TARGETS.iter().find(|target| target.name == name);
        target.unwrap_or_else(|| panic!("FUZZ_TARGET is `{name}`, which is no target"))
    }

    /// Adds the seeds to `dir/corpus`, and writes `dir/dictionary`.
    pub fn prepare(&self, dir: &Path) -> io::Result<()> {
        fs::create_dir_all(dir.join("corpus"))?;
        for (number, seed) in (self.seeds)().iter().enumerate() {
            fs::write(dir.join(format!("corpus/seed-{number}")), seed)?;
        }
        let escaped =
            |word: &str| word.bytes().map(|it| format!("\\x{it:02x}")).collect::<String>();
        // libFuzzer refuses an empty dictionary.
        let words = (self.words)().into_iter().chain(["\n".to_owned()]);
        let lines = words.map(|word| format!("\"{}\"\n", escaped(&word)));
        fs::write(dir.join("dictionary"), lines.collect::<String>())
    }
}

/// If `FUZZ_PREPARE` names a folder, prepares the chosen target there and exits. If no target is
/// chosen, lists them and exits.
pub fn prepare_if_asked() {
    if env::var_os("FUZZ_TARGET").is_none() {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit(0);
    }
    if let Some(dir) = env::var_os("FUZZ_PREPARE") {
        Target::chosen().prepare(dir.as_ref()).expect("the folder can be written");
        process::exit(0);
    }
}

/// The parts of `text` between white space.
fn words(text: &str) -> Vec<String> {
    text.split_whitespace().map(str::to_owned).collect()
}

//! Scenarios as users write them, from files on disk to experiments or errors.

mod absurd;
mod aliases;
mod as_saved;
mod cabled;
mod cables;
mod chakra;
mod collectives;
mod ecn;
mod fat_trees;
mod flows;
mod hardware;
mod hostile;
mod jobs;
mod kestrel;
mod load_scale;
mod loads;
mod names;
mod placement;
mod presets;
mod profiles;
mod rails;
mod requirements;
mod resolved;
mod schedules;
mod schema;
mod settings;
mod simai_topology;
mod simai_workloads;
mod topology;
mod uet_htsim;
mod warnings;

use std::io::Read;
use std::path::PathBuf;

use fabric_model::Experiment;
use fabric_model::workload::LoadKind;
use fabric_model::workload::job::Programs;
use fabric_scenario::{Error, Request, Scenario};

/// Eight hosts on one switch, with one read.
const SMALL: &str = r#"[topology]
kind = "star"
hosts = 8
[[reads]]
servers = 4
clients = 1
bytes = "1kB"
"#;

/// A folder of input files.
struct Folder(tempfile::TempDir);

impl Folder {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn write(&self, name: &str, contents: impl AsRef<[u8]>) -> PathBuf {
        let path = self.0.path().join(name);
        std::fs::write(&path, contents).unwrap();
        path
    }

    /// Loads `toml`, as the file `s.toml`.
    fn load(&self, toml: &str, sets: &[&str]) -> Result<Scenario, Error> {
        Scenario::load(&request(self.write("s.toml", toml), sets))
    }
}

fn request(scenario: PathBuf, sets: &[&str]) -> Request {
    let sets = sets.iter().map(|&set| set.to_owned()).collect();
    Request { scenario: Some(scenario), sets, ..Request::default() }
}

fn load(toml: &str, sets: &[&str]) -> Result<Scenario, Error> {
    Folder::new().load(toml, sets)
}

fn shipped(name: &str, sets: &[&str]) -> Result<Scenario, Error> {
    Scenario::load(&request(name.into(), sets))
}

/// The run of its first scheme, with its own seed.
fn first_run(scenario: Result<Scenario, Error>) -> Experiment {
    let scenario = scenario.unwrap();
    scenario.build(&scenario.labels()[0], scenario.seed()).unwrap()
}

/// The programs of a run whose first load is a job.
fn programs_of(run: &Experiment) -> &Programs {
    let LoadKind::Job(job) = &run.fabric.loads[0].kind else { panic!("it is not a job") };
    job.programs()
}

fn gzip(text: &str) -> Vec<u8> {
    let mut packed = Vec::new();
    let mut encoder = flate2::read::GzEncoder::new(text.as_bytes(), Default::default());
    encoder.read_to_end(&mut packed).unwrap();
    packed
}

/// Expects an error at `place`, whose problem or remedy has `words`.
#[track_caller]
fn assert_refused(result: Result<Scenario, Error>, place: &str, words: &str) {
    let Err(error) = result else { panic!("accepted; expected `{words}` at {place}") };
    let message = format!("{error} | {}", error.remedy());
    assert!(message.contains(&format!("{place}: ")) && message.contains(words), "{message}");
}

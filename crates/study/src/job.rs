//! One run's inputs, complete, and the key that says whether it has been done before.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fabric_scenario::{Loader, Request, Scenario};
use serde::{Deserialize, Serialize};

use crate::{BUILD, Error, ScenarioText};

/// A BLAKE3 hash. It prints as hex, and parses from it.
pub type Key = blake3::Hash;

/// One scheme on one seed, with all that it needs. A clone shares the files.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Job {
    /// The scheme's label.
    pub label: String,
    /// The seed.
    pub seed: u64,
    /// The resolved scenario.
    pub scenario: ScenarioText,
    /// The files that the scenario names. It can reach no others.
    pub files: BTreeMap<String, InputFile>,
}

/// The contents of an input file, which are hashed at most once however many jobs share them.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct InputFile {
    contents: Bytes,
    #[serde(skip)]
    hash: Arc<OnceLock<Key>>,
}

impl InputFile {
    /// A file that holds `contents`.
    pub fn new(contents: Bytes) -> Self {
        Self { contents, hash: Arc::default() }
    }

    /// Its bytes.
    pub fn contents(&self) -> &[u8] {
        &self.contents
    }

    /// The hash of its bytes.
    pub fn hash(&self) -> Key {
        *self.hash.get_or_init(|| blake3::hash(&self.contents))
    }
}

/// Makes jobs that share their files.
#[derive(Debug, Default)]
pub struct JobFactory(std::sync::Mutex<Vec<InputFile>>);

impl JobFactory {
    /// The job for one of the `scenario`'s labels.
    pub fn job(&self, scenario: &Scenario, label: &str, seed: u64) -> Job {
        let resolved = scenario.resolved(label, seed);
        let mut known = self.0.lock().expect("nothing panics while it is locked");
        let files = resolved.files.into_iter().map(|(name, contents)| {
            let same = known.iter().find(|it| std::ptr::eq(it.contents(), &*contents)).cloned();
            (name, same.unwrap_or_else(|| known.push_mut(InputFile::new(contents)).clone()))
        });
        Job {
            label: label.to_owned(),
            seed,
            scenario: resolved.toml.into(),
            files: files.collect(),
        }
    }

    /// The jobs for a label on each of the `seeds`.
    pub fn jobs(&self, scenario: &Scenario, label: &str, seeds: Range<u64>) -> Vec<Job> {
        let resolve = |seed| scenario.resolved(label, seed).toml;
        // Sharing the text takes three resolutions.
        match seeds.clone().nth(3).and_then(|_| ScenarioText::for_any_seed(resolve)) {
            Some(text) => {
                let first = self.job(scenario, label, seeds.start);
                seeds.map(|seed| Job { seed, scenario: text(seed), ..first.clone() }).collect()
            }
            None => seeds.map(|seed| self.job(scenario, label, seed)).collect(),
        }
    }
}

impl Job {
    /// A hash of the inputs and of this [`BUILD`]. Jobs with equal keys give equal results.
    pub fn key(&self) -> Key {
        let files = self.files.iter().map(|(name, file)| (name.as_str(), file.hash()));
        Self::key_of(BUILD, &self.label, self.seed, &self.scenario.text(), files)
    }

    /// [`Self::key`], for whoever has only the files' hashes. They go in order of name.
    pub fn key_of<'a>(
        build: &str,
        label: &str,
        seed: u64,
        scenario: &str,
        files: impl IntoIterator<Item = (&'a str, Key)>,
    ) -> Key {
        // BLAKE3 hashes several kilobytes side by side only if it is given them at once.
        let mut bytes = Vec::with_capacity(scenario.len() + 256);
        let mut add = |part: &[u8]| {
            bytes.extend((part.len() as u64).to_le_bytes());
            bytes.extend(part);
        };
        for part in [build.as_bytes(), label.as_bytes(), &seed.to_le_bytes(), scenario.as_bytes()] {
            add(part);
        }
        for (name, hash) in files {
            add(name.as_bytes());
            add(hash.as_bytes());
        }
        blake3::hash(&bytes)
    }

    /// Whether `toml` is this job's resolved scenario. An earlier version wrote the same scenario
    /// with other names for its keys, so text that differs is resolved again before it is judged.
    pub(crate) fn has_scenario(&self, toml: &[u8]) -> bool {
        if toml == self.scenario.as_bytes() {
            return true;
        }
        let other =
            Self { scenario: String::from_utf8_lossy(toml).into_owned().into(), ..self.clone() };
        // An earlier version's scenario implies these keys, which change no result.
        let matters = |line: &&str| {
            !line.contains("unsent_before_ports") && !line.contains("digest_in_order")
        };
        other.load().is_ok_and(|it| {
            let resolved = it.resolved(&self.label, it.seed()).toml;
            resolved.lines().filter(matters).eq(self.scenario.lines().filter(matters))
        })
    }

    /// A hash that jobs with the same files have in common if they differ only in their seeds.
    pub fn key_without_seed(&self) -> Key {
        let (text, line) = (self.scenario.text(), format!("\nseed = {}\n", self.seed));
        let text = format!("\n{text}").replacen(&line, "\n", 1);
        Self::key_of(BUILD, &self.label, 0, &text, [])
    }

    /// Resolves the scenario of this job, which another build was asked for, as this build would for the same command.
    /// `take` gets the text for each of the `seeds` in turn. It gets none if this build refuses the scenario, which
    /// should then stay as it is, so that its run says why.
    pub fn carry_over(&self, seeds: &[u64], mut take: impl FnMut(&str)) {
        let files = self.files.iter().map(|(name, file)| (name.into(), file.contents.clone()));
        let (text, schemes) = (Some(self.scenario.text().into()), vec![self.label.clone()]);
        let request = Request { text, schemes, is_carried_over: true, ..Request::default() };
        let Ok(scenario) = Loader::sealed(files).load(&request) else { return };
        let files = scenario.resolved(&self.label, self.seed).files;
        if files.iter().any(|(name, _)| !self.files.contains_key(name)) {
            return;
        }
        let resolve = |seed| scenario.resolved(&self.label, seed).toml;
        match seeds.get(3).and_then(|_| ScenarioText::for_any_seed(resolve)) {
            Some(text) => seeds.iter().for_each(|&seed| take(&text(seed))),
            None => seeds.iter().for_each(|&seed| take(&resolve(seed))),
        }
    }

    /// Reads and checks the scenario, without opening any file on this machine.
    pub fn load(&self) -> Result<Scenario, Error> {
        let path = PathBuf::from("scenario.toml");
        let files = self.files.iter().map(|(name, file)| (name.into(), file.contents.clone()));
        let loader =
            Loader::sealed(files.chain([(path.clone(), self.scenario.text().into_owned().into())]));
        let schemes = vec![self.label.clone()];
        Ok(loader.load(&Request { scenario: Some(path), schemes, ..Request::default() })?)
    }
}

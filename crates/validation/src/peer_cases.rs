//! What the comparisons with uet-htsim and with SimAI have in common. Each case of theirs is a folder,
//! on the disk or compiled in, with the other simulator's input files and its results in `expected.csv`.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};

use fabric_scenario::Loader;
use include_dir::Dir;
use rayon::prelude::*;
use serde::de::DeserializeOwned;

use crate::Error;
use crate::scratch::on_threads;

const EXPECTED: &str = "expected.csv";

/// The cases of one simulator.
pub(crate) struct Suite {
    /// The cases that come with the program.
    pub built_in: &'static Dir<'static>,
    /// The input files that a case has, for an error.
    pub inputs: &'static str,
}

/// One case's folder.
pub(crate) struct PeerCase {
    pub name: String,
    pub dir: PathBuf,
    /// Opens the files of the case, wherever they are.
    pub loader: Loader,
    expected: Vec<u8>,
}

impl Suite {
    /// Returns the cases in `folder`, or else the built-in ones, in order of name. If any `names` are
    /// given, only those cases are returned.
    pub fn cases(&self, folder: Option<&Path>, names: &[String]) -> Result<Vec<PeerCase>, Error> {
        let mut cases = match folder {
            Some(folder) => self.in_folder(folder)?,
            None => self.built_in.dirs().map(|dir| self.open_built_in(dir)).collect(),
        };
        cases.sort_by(|a, b| a.name.cmp(&b.name));
        let known: Vec<_> = cases.iter().map(|case| case.name.as_str()).collect();
        if let Some(name) = names.iter().find(|name| !known.contains(&name.as_str())) {
            let problem = format!("there is no case `{name}`; the cases are {}", known.join(", "));
            return Err(Error::Reference(problem));
        }
        cases.retain(|case| is_chosen(names, &case.name));
        Ok(cases)
    }

    fn open_built_in(&self, dir: &'static Dir<'static>) -> PeerCase {
        let files = dir.files().map(|file| (file.path().to_owned(), file.contents().into()));
        let expected = self.built_in.get_file(dir.path().join(EXPECTED));
        PeerCase {
            name: dir.path().display().to_string(),
            dir: dir.path().to_owned(),
            loader: Loader::sealed(files),
            expected: expected.expect("a case has results").contents().to_vec(),
        }
    }

    /// Returns `folder` if it is a case, and otherwise the cases in it.
    fn in_folder(&self, folder: &Path) -> Result<Vec<PeerCase>, Error> {
        let folder = folder.canonicalize().map_err(|error| Error::about(folder, error))?;
        let is_case = |dir: &PathBuf| dir.join(EXPECTED).is_file();
        let dirs =
            if is_case(&folder) { vec![folder.clone()] } else { crate::case::entries(&folder)? };
        let open = |dir: PathBuf| {
            let path = dir.join(EXPECTED);
            let expected = crate::reference::read_text(&path)?.into_bytes();
            let name = dir.file_name().unwrap_or_default().to_string_lossy().into_owned();
            Ok(PeerCase { name, dir, loader: Loader::default(), expected })
        };
        let cases: Vec<_> =
            dirs.into_iter().filter(is_case).map(open).collect::<Result<_, Error>>()?;
        if cases.is_empty() {
            let problem = format!(
                "there is no case here; a case is a folder with {} and {EXPECTED}",
                self.inputs
            );
            return Err(Error::about(&folder, problem));
        }
        Ok(cases)
    }
}

impl PeerCase {
    pub fn expected_path(&self) -> PathBuf {
        self.dir.join(EXPECTED)
    }

    /// Reads the rows of the other simulator's results. `problem_with` says what is wrong with a row,
    /// if anything is.
    pub fn expected_rows<R: DeserializeOwned>(
        &self,
        problem_with: impl Fn(&R) -> Option<&'static str>,
    ) -> Result<Vec<R>, Error> {
        let read = |(position, row): (usize, csv::Result<R>)| {
            // The header is line 1.
            let refuse =
                |problem: &str| Error::at_line(&self.expected_path(), position + 2, problem);
            let row = row.map_err(|error| refuse(&error.to_string()))?;
            problem_with(&row).map_or(Ok(row), |problem| Err(refuse(problem)))
        };
        csv::Reader::from_reader(&self.expected[..]).deserialize().enumerate().map(read).collect()
    }
}

/// Returns whether `item` is among the `chosen`. An empty list chooses everything.
pub(crate) fn is_chosen<T: PartialEq>(chosen: &[T], item: &T) -> bool {
    chosen.is_empty() || chosen.contains(item)
}

/// Calls `measure` for each of the `variants` with each of its seeds, on at most this many `threads`,
/// and returns the results by variant. It tells `on_progress` the share that is done.
pub(crate) fn measure_all<V: Sync, M: Send>(
    variants: &[V],
    seeds_of: impl Fn(&V) -> &[u64] + Sync,
    measure: impl Fn(&V, u64) -> Result<M, Error> + Sync,
    threads: usize,
    on_progress: &(dyn Fn(f64) + Sync),
) -> Result<Vec<Vec<M>>, Error> {
    let runs: usize = variants.iter().map(|variant| seeds_of(variant).len()).sum();
    let done = AtomicUsize::new(0);
    let of_variant = |variant: &V| {
        let measured = seeds_of(variant).par_iter().map(|&seed| {
            let measured = measure(variant, seed);
            on_progress((done.fetch_add(1, Ordering::Relaxed) + 1) as f64 / runs as f64);
            measured
        });
        measured.collect()
    };
    on_threads(threads.min(runs), || variants.par_iter().map(of_variant).collect())
}

/// Gathers the rows that have the same `key`, in the order in which the keys first appear.
pub(crate) fn grouped<'a, R, K: PartialEq>(
    rows: impl Iterator<Item = &'a R>,
    key: impl Fn(&'a R) -> K,
) -> Vec<Vec<&'a R>> {
    let mut groups: Vec<Vec<&R>> = Vec::new();
    for row in rows {
        match groups.iter_mut().find(|group| key(group[0]) == key(row)) {
            Some(group) => group.push(row),
            None => groups.push(vec![row]),
        }
    }
    groups
}

pub(crate) fn mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len() as f64;
    values.sum::<f64>() / count
}

/// Names come from a case's files, and must not be able to control the terminal.
pub(crate) fn printable(name: &str) -> String {
    name.replace(char::is_control, "\u{fffd}")
}

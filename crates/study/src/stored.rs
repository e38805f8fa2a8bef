//! What a sweep, a search or a comparison of designs has left in its folder, for programs that open it.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use fabric_records::read_plain;
use serde::{Deserialize, Serialize};

use crate::earlier_estimates::without_sure_marks;
use crate::error::At;
use crate::reports::{self, DESIGNS, PAGE, TABLE_AS_PARQUET, VERDICTS_OF_SWEEP};
use crate::sweep::SweepFolder;
use crate::{Error, SearchKind, files};

const PRINTED: &str = ".fabric-bench-printed";

/// The kind of command whose results a folder has.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StudyKind {
    /// `sweep` or `sweeps attach`, or a search that has a table of runs and no answer.
    Sweep,
    /// A search that has its answer.
    Search(SearchKind),
    /// `run` with several scenarios.
    Designs,
}

/// What a command printed, if that cannot be made again from its other files.
#[derive(Serialize, Deserialize)]
pub struct Printed {
    /// The answer, as the terminal showed it.
    pub text: String,
    /// The file of the cluster that has the runs, if one does.
    pub cluster: Option<PathBuf>,
    /// A hash of the text and of the results that it is about. An earlier release replaces only the results.
    hash: String,
}

impl StudyKind {
    /// The kind of the latest command that left results in `dir`, unless that compared only schemes.
    pub fn latest_in(dir: &Path) -> Option<Self> {
        if reports::is_comparison_latest(dir) {
            return None;
        }
        let state = SweepFolder(dir.to_owned()).state::<serde_json::Value>().ok().flatten();
        let is_attached = Self::Sweep.printed(dir).is_some();
        let searches = match SearchKind::latest_in(dir) {
            _ if is_attached || state.is_some_and(|it| it.get("batch").is_some()) => Vec::new(),
            Some(kind) => vec![kind],
            None => vec![SearchKind::Advise, SearchKind::Tune, SearchKind::Buffer],
        };
        let mut kinds = searches.into_iter().map(Self::Search).chain([Self::Sweep, Self::Designs]);
        kinds.find(|kind| dir.join(kind.main_file()).exists())
    }

    /// The name of the file that has the answer.
    pub fn main_file(self) -> &'static str {
        match self {
            Self::Sweep => TABLE_AS_PARQUET,
            Self::Search(kind) => kind.files()[0],
            Self::Designs => DESIGNS,
        }
    }

    /// Reads the files in `dir` that have figures, by name. It refuses one that has changed since it was written.
    /// The marks of [another build's estimates](Self::has_earlier_estimates) are unsure.
    pub fn read_figures(self, dir: &Path) -> Result<BTreeMap<&'static str, Vec<u8>>, Error> {
        let others = [TABLE_AS_PARQUET, VERDICTS_OF_SWEEP].into_iter();
        let others = others.filter(|&name| name != self.main_file() && dir.join(name).exists());
        let is_earlier = self.has_earlier_estimates(dir);
        let read = |name| match read_unchanged(dir, name)? {
            contents if is_earlier => without_sure_marks(name, &contents).map_err(|why| {
                Error::Refused(format!("cannot read {}: {why}", dir.join(name).display()))
            }),
            contents => Ok(contents),
        };
        others.chain([self.main_file()]).map(|name| Ok((name, read(name)?))).collect()
    }

    /// Keeps the `text` that was printed about the results in `dir`, and the file of their `cluster`.
    pub fn keep_printed(self, dir: &Path, text: &str, cluster: Option<&Path>) -> Result<(), Error> {
        let cluster = cluster.and_then(|file| std::path::absolute(file).ok());
        // JSON cannot hold a path that is not UTF-8.
        let cluster = cluster.filter(|file| file.to_str().is_some());
        let printed = Printed { text: text.to_owned(), cluster, hash: self.hash(dir, text)? };
        files::write_json(&dir.join(PRINTED), &printed)
    }

    /// Returns what was kept about the results that are in `dir` now, if anything.
    pub fn printed(self, dir: &Path) -> Option<Printed> {
        let printed: Printed = files::read_json(&dir.join(PRINTED)).ok()??;
        (self.hash(dir, &printed.text).ok()? == printed.hash).then_some(printed)
    }

    fn hash(self, dir: &Path, text: &str) -> Result<String, Error> {
        let results = read_unchanged(dir, self.main_file())?;
        Ok(blake3::Hasher::new().update(&results).update(text.as_bytes()).finalize().to_string())
    }
}

/// Removes what was printed about the table in `dir`. A later command may write the same table of runs that are
/// somewhere else.
pub(crate) fn forget_printed(dir: &Path) -> Result<(), Error> {
    fabric_durable::remove_file(&dir.join(PRINTED)).at(dir)
}

/// Reads the report in `dir`, unless it has changed since it was written.
pub fn read_page(dir: &Path) -> Result<Vec<u8>, Error> {
    read_unchanged(dir, PAGE)
}

fn read_unchanged(dir: &Path, name: &str) -> Result<Vec<u8>, Error> {
    let path = dir.join(name);
    let problem = match read_plain(&path) {
        Ok(bytes) if !reports::in_folder(dir).has_changed(Path::new(name), &bytes) => {
            return Ok(bytes);
        }
        Ok(_) => {
            "it has changed since it was written; move it away, and give the same command again"
                .to_owned()
        }
        Err(error) if error.kind() == ErrorKind::NotFound => "there is no such file".to_owned(),
        Err(error) => error.to_string(),
    };
    Err(Error::Refused(format!("cannot read {}: {problem}", path.display())))
}

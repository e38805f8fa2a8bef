//! Finds runs in a folder, and chooses those that may share a verdict.

use std::path::{Path, PathBuf};
use std::{fs, io};

use fabric_measure::{comparable_groups, latest_run};
use fabric_records::Run;

use crate::{Error, Result};

/// The run in `dir`, or else all the runs below it, without reading their tables.
///
/// # Errors
/// [`Error::InvalidInput`] if there is none, or if one's summary or inputs are damaged.
pub fn find_runs(dir: impl AsRef<Path>) -> Result<Vec<Run>> {
    find_with(dir.as_ref(), Run::find)
}

/// The folders of the runs that [`find_runs`] finds, whether or not those can be opened.
///
/// # Errors
/// [`Error::InvalidInput`] if there is none.
pub fn find_run_folders(dir: impl AsRef<Path>) -> Result<Vec<PathBuf>> {
    find_with(dir.as_ref(), Run::find_folders)
}

fn find_with<T>(
    dir: &Path,
    find: fn(&Path) -> std::result::Result<Vec<T>, fabric_records::Error>,
) -> Result<Vec<T>> {
    if dir.is_file() {
        let remedy = "give the folder that `run` wrote, or check a scenario with `describe`";
        return Err(Error::InvalidInput(format!("{} is a file; {remedy}", dir.display())));
    }
    let found = find(dir).map_err(Error::invalid_input)?;
    if found.is_empty() {
        return Err(Error::InvalidInput(format!("there are no runs in {}", dir.display())));
    }
    Ok(found)
}

/// The runs that one verdict covers.
pub(super) struct Selection {
    pub runs: Vec<Run>,
    /// The run whose requirements all of them are held to.
    pub judged_by: Option<Run>,
    /// How many other runs in their folder had other inputs, or repeat a seed.
    pub left_out: usize,
    /// What else the verdict must say of the runs in their folder.
    pub notes: Vec<String>,
}

impl Selection {
    /// The latest of the `candidates`, and those of `all` that are comparable with it.
    pub fn like_the_latest(candidates: &[Run], all: &[Run]) -> Result<Self> {
        let latest = Vec::from_iter(latest_run(candidates).map_err(Error::incomplete)?.cloned());
        let mut selection = Self::with_comparable(&latest, all.to_vec())?;
        selection.runs.sort_by_key(scheme_and_seed);
        Ok(selection)
    }

    /// The same runs, held to the requirements of the latest of them.
    pub fn judged_by_the_latest(self) -> Result<Self> {
        let judged_by = latest_run(&self.runs).map_err(Error::incomplete)?.cloned();
        Ok(Self { judged_by, ..self })
    }

    /// The `runs` that were just made in `out`, and the comparable ones that were there before.
    pub fn with_earlier_runs(runs: &[Run], out: &Path) -> Result<Self> {
        let Present { runs: mut present, forbidden } = runs_in(out, Error::Incomplete)?;
        present.sort_by_key(scheme_and_seed);
        let mut selection = Self::with_comparable(runs, present)?;
        if !forbidden.is_empty() {
            let folders = Vec::from_iter(forbidden.iter().map(|it| it.display().to_string()));
            selection.notes.push(format!(
                "Any runs in these folders are left out, because you may not read them: {}.",
                folders.join(", ")
            ));
        }
        selection.noting_broken_links(out)
    }

    /// Mentions each link directly in `out` that leads nowhere. It may stand for a scheme's folder on an
    /// absent disk, but its name does not show that.
    pub fn noting_broken_links(mut self, out: &Path) -> Result<Self> {
        let unlisted = |error| Error::Incomplete(format!("cannot read {}: {error}", out.display()));
        let links = below(out).map_err(unlisted)?.into_iter().filter(|it| is_broken_link(it));
        let links = Vec::from_iter(links.map(|it| it.display().to_string()));
        if !links.is_empty() {
            self.notes.push(format!(
                "Any runs behind these links are left out, because they cannot be followed: {}.",
                links.join(", ")
            ));
        }
        Ok(self)
    }

    /// The `runs`, and those `others` that are comparable with them.
    fn with_comparable(runs: &[Run], mut others: Vec<Run>) -> Result<Self> {
        others.retain(|other| runs.iter().all(|run| run.dir != other.dir));
        let judged_by = runs.first().cloned();
        if runs.is_empty() || others.is_empty() {
            return Ok(Self {
                runs: runs.to_vec(),
                judged_by,
                left_out: others.len(),
                notes: Vec::new(),
            });
        }
        let build = &runs[0].summary.build;
        let (others, foreign): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|other| other.summary.build == *build);
        let mut notes = Vec::new();
        if !foreign.is_empty() {
            notes.push(format!(
                "Runs in this folder that another build made are left out, because builds may give \
                 other results: {}. `fabric-bench report DIR --like RUN` reports on them.",
                foreign.len()
            ));
        }
        let count = runs.len() + others.len();
        let runs = comparable_groups(runs.iter().cloned().chain(others));
        let runs = runs.map_err(Error::incomplete)?.swap_remove(0);
        if build.is_none() && runs.len() > 1 {
            let doubt = "These runs do not say which build made them, so they may be of several.";
            notes.push(doubt.to_owned());
        }
        Ok(Self { left_out: count - runs.len(), runs, judged_by, notes })
    }
}

/// What [`runs_in`] finds.
#[derive(Default)]
pub(super) struct Present {
    pub runs: Vec<Run>,
    /// Folders that the user may not list. Each may be a scheme's, or have nothing to do with runs.
    forbidden: Vec<PathBuf>,
}

/// The runs that commands have made in `out`. That may be any folder, such as a home folder, so only
/// the places of runs are searched, and another program's `summary.json` is passed over.
///
/// A verdict that lacked a damaged run could name another winner, so such a run is a `failure`, and so is
/// a read that fails.
pub(super) fn runs_in(out: &Path, failure: fn(String) -> Error) -> Result<Present> {
    let unlisted = |dir: &Path, error: io::Error| {
        let (dir, out) = (dir.display(), out.display());
        failure(format!("cannot read {dir}: {error}; the verdict covers the runs in {out}"))
    };
    let (mut present, mut places) = (Present::default(), Vec::new());
    for dir in below(out).map_err(|error| unlisted(out, error))? {
        match below(&dir) {
            Ok(found) => places.extend(found),
            Err(_) if Run::is_staged(&dir) || dir.ends_with("lost+found") => {}
            Err(_) if is_broken_link(&dir) => {}
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                present.forbidden.push(dir);
            }
            Err(error) => return Err(unlisted(&dir, error)),
        }
    }
    for dir in places.into_iter().filter(|dir| !Run::is_staged(dir) && Run::is_run_folder(dir)) {
        match Run::open(&dir) {
            Ok(run) => present.runs.push(run),
            Err(error) if Run::has_tables(&dir) => {
                let out = out.display();
                return Err(failure(format!(
                    "{error}; the verdict covers the runs in {out}, so move that run out of it"
                )));
            }
            Err(_) => {}
        }
    }
    Ok(present)
}

fn is_broken_link(path: &Path) -> bool {
    path.is_symlink() && !path.exists()
}

/// What is in `dir`, in order. That is nothing if it is no folder.
fn below(dir: &Path) -> io::Result<Vec<PathBuf>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    let mut paths = match fs::read_dir(dir) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Vec::new(),
        entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
    };
    paths.sort();
    Ok(paths)
}

fn scheme_and_seed(run: &Run) -> (String, u64) {
    (run.summary.scheme.clone(), run.summary.seed)
}

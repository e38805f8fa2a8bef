//! Finds the runs in a folder.

use std::path::{Path, PathBuf};
use std::{fs, io};

use fabric_records::{Found, Run};
use fabric_study::reports;
use fabric_study::sweep::SweepFolder;

use crate::{Error, Result, SweepHandle};

/// The run in `dir`, or else all the runs below it, without reading their tables.
///
/// # Errors
/// [`Error::InvalidInput`] if there is none, or if one's summary or inputs are damaged.
pub fn find_runs(dir: impl AsRef<Path>) -> Result<Vec<Run>> {
    Ok(runs_below(dir.as_ref())?.runs)
}

/// The folders of the runs that [`find_runs`] finds, whether or not those can be opened.
///
/// # Errors
/// [`Error::InvalidInput`] if there is none.
pub fn find_run_folders(dir: impl AsRef<Path>) -> Result<Vec<PathBuf>> {
    Ok(search(dir.as_ref())?.folders)
}

fn search(dir: &Path) -> Result<Found> {
    if dir.is_file() {
        let remedy = "give the folder that `run` wrote, or check a scenario with `describe`";
        return Err(Error::InvalidInput(format!("{} is a file; {remedy}", dir.display())));
    }
    let found = Run::search(dir).map_err(Error::invalid_input)?;
    if found.folders.is_empty() {
        return Err(Error::InvalidInput(format!("there are no runs in {}", dir.display())));
    }
    Ok(found)
}

/// Refuses the folder `dir`, which has these `runs`, if it is a sweep's. A verdict on one of its points would
/// replace its answer.
pub(super) fn ensure_not_of_sweep(dir: &Path, runs: &[Run]) -> Result<()> {
    // A sweep that is under way, or was killed, has no table yet.
    let is_unfinished = !runs.is_empty()
        && runs.iter().all(|run| run.dir.starts_with(dir.join(SweepFolder::RUNS)))
        && SweepHandle::new(dir).last_status().is_ok();
    if is_unfinished || (dir.join("sweep.csv").exists() && !reports::is_comparison_latest(dir)) {
        return Err(Error::invalid_input(
            "this folder's report.html is a sweep's; name a folder of runs below it, or repeat the sweep's command",
        ));
    }
    Ok(())
}

/// The runs at any depth below `dir`.
pub(super) fn runs_below(dir: &Path) -> Result<Present> {
    let Found { folders, broken_links } = search(dir)?;
    let runs = folders.iter().map(|dir| Run::open(dir).map_err(Error::invalid_input));
    let mut runs = runs.collect::<Result<Vec<_>>>()?;
    runs.sort_by_cached_key(|run| (run.dir.parent().map(Path::to_owned), run.summary.seed));
    Ok(Present { runs, broken_links, forbidden: Vec::new() })
}

/// The runs in a folder, and the places in it that could not be searched.
#[derive(Default)]
pub(super) struct Present {
    pub runs: Vec<Run>,
    /// Folders that the user may not list. Each may be a scheme's, or have nothing to do with runs.
    pub forbidden: Vec<PathBuf>,
    /// Links that lead nowhere. Each may stand for runs on an absent disk.
    pub broken_links: Vec<PathBuf>,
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
            _ if dir.is_symlink() && !dir.exists() => present.broken_links.push(dir),
            Ok(found) => places.extend(found),
            Err(_) if Run::is_staged(&dir) || dir.ends_with("lost+found") => {}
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

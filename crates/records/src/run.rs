//! Finds and reads run folders.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use crate::error::{Error, WithPath};
use crate::folder::{
    SCENARIO, SUMMARY, has_name_of_run, is_table_file, read_plain, table_file, table_path,
};
use crate::hashes::{Hashes, summary_json};
use crate::tables::open::export_by_name;
use crate::{ProgressFile, Row, Rows, Summary, TABLES, format, plausible};

/// A folder that has this many of the tables is taken for a run, whatever its name.
const MIN_TABLES_OF_A_RUN: usize = 8;

/// A run folder. Its tables are read only when asked for, and each is then compared with its hash.
#[derive(Clone, Debug)]
pub struct Run {
    /// The folder.
    pub dir: PathBuf,
    /// What its `summary.json` said when it was opened.
    pub summary: Summary,
    /// The number of its format, unless it is from before those were numbered.
    format: Option<u32>,
    /// `None` for a folder of an earlier version.
    hashes: Option<Arc<Hashes>>,
    /// Whether a table that differs from its hash is refused.
    verifies_tables: bool,
    /// While this flag lives and is set, no more of the tables is read.
    should_stop: Weak<AtomicBool>,
}

/// What a search for runs found.
#[derive(Debug, Default)]
pub struct Found {
    /// The run folders. Of those in one parent, shorter names come first, which puts `seed-2` before `seed-10`.
    pub folders: Vec<PathBuf>,
    /// The links that lead nowhere. Each may stand for runs on an absent disk, but its name does not show that.
    pub broken_links: Vec<PathBuf>,
}

impl Run {
    /// Opens the run in `dir`, unless its summary, its scenario or a file that the scenario names
    /// has changed since the run wrote it.
    pub fn open(dir: &Path) -> Result<Self, Error> {
        let run = Self::open_unverified(dir)?;
        run.verify_each(|name| !is_table_file(name)).collect::<Result<(), _>>()?;
        Ok(Self { verifies_tables: true, ..run })
    }

    /// Opens the run in `dir` so that its files are read even if they have changed. It is for the
    /// checker, which reports [`Self::damage`] and still judges what is there.
    pub fn open_unverified(dir: &Path) -> Result<Self, Error> {
        let (path, json) = (dir.join(SUMMARY), read_summary(dir)?);
        let format = format::number_in(&json).reading(&path)?;
        let mut summary: Summary = serde_json::from_slice(&json).reading(&path)?;
        summary.is_under_way = summary.can_resume() && ProgressFile::read(dir).is_some();
        plausible::check("", &serde_json::from_slice(&json).reading(&path)?).reading(&path)?;
        let hashes = Hashes::of_summary(&json).reading(&path)?.map(Arc::new);
        Ok(Self {
            dir: dir.to_owned(),
            summary,
            format,
            hashes,
            verifies_tables: false,
            should_stop: Weak::new(),
        })
    }

    /// The run in `dir`, for a caller who has its summary already. Only the format and the hashes are read.
    pub fn with_summary(dir: &Path, summary: Summary) -> Result<Self, Error> {
        let (path, json) = (dir.join(SUMMARY), read_summary(dir)?);
        let format = format::number_in(&json).reading(&path)?;
        let hashes = Hashes::of_summary(&json).reading(&path)?.map(Arc::new);
        Ok(Self {
            dir: dir.to_owned(),
            summary,
            format,
            hashes,
            verifies_tables: true,
            should_stop: Weak::new(),
        })
    }

    /// The run in `dir`, whose tables this process has just closed. No summary has their hashes yet.
    pub(crate) fn being_finished(dir: &Path, summary: Summary) -> Result<Self, Error> {
        Ok(Self { hashes: None, ..Self::with_summary(dir, summary)? })
    }

    /// Makes reading the tables fail once `should_stop` is set, for as long as that flag lives. A
    /// table is opened again for each group of rows, so measuring a long run then ends soon.
    #[must_use]
    pub fn stopped_by(self, should_stop: &Arc<AtomicBool>) -> Self {
        Self { should_stop: Arc::downgrade(should_stop), ..self }
    }

    /// Whether the folder has hashes. Without them, damage to it may go unnoticed.
    pub fn has_hashes(&self) -> bool {
        self.hashes.is_some()
    }

    /// An error for each file that was changed or lost after the run wrote it.
    pub fn damage(&self) -> Vec<Error> {
        self.verify_each(|_| true).filter_map(Result::err).collect()
    }

    /// Fails if there is any [`Self::damage`].
    pub fn verify(&self) -> Result<(), Error> {
        self.verify_each(|_| true).collect()
    }

    /// As [`Self::verify`], but it also hashes the files that have been verified before.
    pub fn verify_again(&self) -> Result<(), Error> {
        Self::with_summary(&self.dir, self.summary.clone())?.verify()
    }

    /// Fails if the summary has changed since the run wrote it.
    pub fn verify_summary(&self) -> Result<(), Error> {
        self.verify_each(|_| false).collect()
    }

    /// Verifies the summary, and then the files whose names it `is_wanted` for.
    fn verify_each(&self, is_wanted: fn(&str) -> bool) -> impl Iterator<Item = Result<(), Error>> {
        self.hashes.iter().flat_map(move |hashes| {
            let names = hashes.files.keys().filter(move |name| is_wanted(name));
            let files = names.map(|name| hashes.verify(&self.dir, name));
            std::iter::once(hashes.verify_summary(&self.dir)).chain(files)
        })
    }

    /// Opens `dir` if it is a run, and otherwise every run below it, in order of parent folder and
    /// then seed. Symbolic links below `dir` are not followed, and one that stands in for the folder of a
    /// seed or a scheme is an error, because a verdict would lack its runs.
    pub fn find(dir: &Path) -> Result<Vec<Self>, Error> {
        let runs = Self::search(dir)?.folders.into_iter().map(|dir| Self::open(&dir));
        let mut runs = runs.collect::<Result<Vec<_>, _>>()?;
        runs.sort_by(|a, b| a.place().cmp(&b.place()));
        Ok(runs)
    }

    /// Finds the folders that [`Self::find`] opens.
    pub fn search(root: &Path) -> Result<Found, Error> {
        let (mut folders, mut broken_links) = (Vec::new(), Vec::new());
        let mut unvisited = vec![root.to_owned()];
        while let Some(dir) = unvisited.pop() {
            if Self::is_run_folder(&dir) {
                folders.push(dir);
                continue;
            }
            for entry in fs::read_dir(&dir).reading(&dir)? {
                let entry = entry.reading(&dir)?;
                let path = entry.path();
                if Self::is_staged(&path) {
                    continue;
                }
                let file_type = entry.file_type().reading(&path)?;
                if file_type.is_dir() {
                    unvisited.push(path);
                } else if file_type.is_symlink() && hides_runs(&path, root) {
                    let problem = "it is a link to runs, and links are not followed; put the runs \
                                   themselves in its place, or remove it";
                    return Err(problem).reading(&path);
                } else if file_type.is_symlink() && !path.exists() {
                    broken_links.push(path);
                }
            }
        }
        folders.sort_by_cached_key(|dir| {
            (dir.parent().map(Path::to_owned), dir.as_os_str().len(), dir.clone())
        });
        broken_links.sort();
        Ok(Found { folders, broken_links })
    }

    /// Whether a run wrote `dir`, even if its summary has since been lost. A user's own folder may have a
    /// `summary.json` too, so one that cannot be read counts only with the name of a run or one of its tables.
    pub fn is_run_folder(dir: &Path) -> bool {
        let is_there = |path: PathBuf| path.symlink_metadata().is_ok();
        let is_ours = || {
            has_name_of_run(dir)
                || TABLES.iter().any(|table| is_there(table_path(dir, table)))
                || Self::open_unverified(dir).err().is_none_or(|error| error.may_pass())
        };
        (is_there(dir.join(SUMMARY)) && is_ours()) || Self::has_tables(dir)
    }

    /// Whether `dir` holds what is left of a run's tables. A user's own folder may well hold a copy
    /// of one table, so it takes many of them unless the folder has the name of a run.
    /// A folder with such a name is also taken to have them if it cannot be searched, and so is a link
    /// that leads nowhere.
    pub fn has_tables(dir: &Path) -> bool {
        use io::ErrorKind::{NotADirectory, NotFound};
        let is_named = has_name_of_run(dir);
        let is_there = |table: &&&str| match table_path(dir, table).symlink_metadata() {
            Ok(_) => true,
            Err(error) => is_named && !matches!(error.kind(), NotFound | NotADirectory),
        };
        let enough = if is_named { 1 } else { MIN_TABLES_OF_A_RUN };
        let is_out_of_reach = || is_named && dir.is_symlink() && !dir.exists();
        TABLES.iter().filter(is_there).count() >= enough || is_out_of_reach()
    }

    /// Whether `dir` is one that a command had not yet put in place. If it was killed, that stays.
    pub fn is_staged(dir: &Path) -> bool {
        dir.file_name()
            .is_some_and(|name| name.to_string_lossy().starts_with(fabric_durable::STAGING_PREFIX))
    }

    fn place(&self) -> (Option<&Path>, u64, &Path) {
        (self.dir.parent(), self.summary.seed, &self.dir)
    }

    /// The path of the resolved scenario that repeats it.
    pub fn scenario(&self) -> PathBuf {
        self.dir.join(SCENARIO)
    }

    /// Whether its summary has a hash for the file of this `name`.
    pub fn lists_file(&self, name: &str) -> bool {
        self.hashes.as_ref().is_some_and(|hashes| hashes.files.contains_key(name))
    }

    /// The hash of the input file with this plain `name`, if the folder has one.
    pub fn hash_of_input(&self, name: &str) -> Option<String> {
        let listed = self.hashes.as_ref().and_then(|it| it.files.get(name)).cloned();
        listed.or_else(|| Some(blake3::hash(&read_plain(&self.dir.join(name)).ok()?).to_string()))
    }

    /// The hash that its summary has for that scenario, if it has any.
    pub fn scenario_hash(&self) -> Option<&str> {
        self.hashes.as_ref()?.files.get(SCENARIO).map(String::as_str)
    }

    /// The text of a `summary.json` with [`Self::summary`] and the hashes that the run recorded.
    pub fn summary_json(&self) -> Vec<u8> {
        summary_json(&self.summary, self.format, self.hashes.as_ref().map(|hashes| &hashes.files))
    }

    /// Replaces its `summary.json`, atomically, with [`Self::summary_json`].
    pub fn write_summary(&self) -> Result<(), Error> {
        crate::writer::write_summary(&self.dir, &self.summary_json())
    }

    /// Streams the rows of a table.
    pub fn rows<R: Row>(&self) -> Result<Rows<R>, Error> {
        if self.should_stop.upgrade().is_some_and(|flag| flag.load(Ordering::Relaxed)) {
            return Err("reading was cancelled").reading(&self.dir);
        }
        if let Some(hashes) = self.hashes.as_ref().filter(|_| self.verifies_tables) {
            hashes.verify(&self.dir, &table_file(R::TABLE))?;
        }
        let path = table_path(&self.dir, R::TABLE);
        let was_interrupted = self.summary.reason.as_deref() == Some(Summary::INTERRUPTED);
        // A run closes its tables before its last summary lists them. If it died in between, the
        // summary has none of their totals.
        let lists_no_table = |it: &Arc<Hashes>| !it.files.keys().any(|name| is_table_file(name));
        if was_interrupted && self.hashes.as_ref().is_some_and(lists_no_table) {
            return Err(Error::Unclosed(path));
        }
        Rows::open(&path)
            .map_err(|error| if was_interrupted { Error::Unclosed(path) } else { error })
    }

    /// Whether the folder lacks this table because the version that wrote it had no such table.
    pub fn predates_table<R: Row>(&self) -> bool {
        let is_listed = |hashes: &Arc<Hashes>| hashes.files.contains_key(&table_file(R::TABLE));
        format::may_lack_table(R::TABLE, &self.summary)
            && !self.hashes.as_ref().is_some_and(is_listed)
            && !table_path(&self.dir, R::TABLE).exists()
    }

    /// Writes the named table as CSV, with a header even if it has no rows. A null is an empty cell.
    pub fn export_csv(&self, table: &str, out: impl Write) -> Result<(), Error> {
        export_by_name(self, table, out)
    }

    pub(crate) fn export<R: Row>(&self, out: impl Write) -> Result<(), Error> {
        let rows = if self.predates_table::<R>() { None } else { Some(self.rows::<R>()?) };
        let mut csv = csv::WriterBuilder::new().has_headers(false).from_writer(out);
        csv.write_record(R::COLUMNS).map_err(export_error)?;
        for row in rows.into_iter().flatten() {
            csv.serialize(row?).map_err(export_error)?;
        }
        csv.flush().map_err(Error::Export)
    }
}

/// Whether a `link` stands in for the folder of a seed or a scheme that was moved out of `root`.
fn hides_runs(link: &Path, root: &Path) -> bool {
    let is_of_seed = |dir: &Path| {
        let name = dir.file_name().unwrap_or_default();
        name.as_encoded_bytes().starts_with(b"seed-") && Run::has_tables(dir)
    };
    let places = link.canonicalize().ok().zip(root.canonicalize().ok());
    let leads_out = places.is_none_or(|(target, root)| !target.starts_with(root));
    let entries = || fs::read_dir(link).into_iter().flatten().flatten();
    leads_out && (is_of_seed(link) || entries().any(|it| is_of_seed(&it.path())))
}

fn read_summary(dir: &Path) -> Result<Vec<u8>, Error> {
    let path = dir.join(SUMMARY);
    match read_plain(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && !Run::is_run_folder(dir) => {
            Err(Error::NotARun(dir.to_owned()))
        }
        read => read.reading(&path),
    }
}

/// Keeps the kind of an I/O error, so that the caller can tell a closed pipe from a full disk.
fn export_error(error: csv::Error) -> Error {
    let kind = match error.kind() {
        csv::ErrorKind::Io(cause) => cause.kind(),
        _ => io::ErrorKind::Other,
    };
    Error::Export(io::Error::new(kind, error))
}

//! Writes a run folder. A dead run cannot mark itself, so the folder says `incomplete` from the
//! moment it appears until the last, atomic step.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use fabric_durable::{AtomicFile, STAGING_PREFIX, sync_together};

use crate::error::{Error, WithPath};
use crate::folder::{SCENARIO, SUMMARY, table_path};
use crate::table::UNPOISONED;
use crate::tables::open::Tables;
use crate::{FolderLock, Row, Run, Status, Summary, TABLES};

/// A run folder that is being written. Dropping it leaves the run `incomplete`.
pub struct RunWriter {
    dir: PathBuf,
    tables: Tables,
    tasks: BackgroundTasks,
    /// Shows that the run is alive, for exactly as long as it is.
    _lock: FolderLock,
}

/// Waits for the disk that a run need not share. They are over before the folder is given up.
#[derive(Default)]
struct BackgroundTasks(Vec<JoinHandle<Result<(), Error>>>);

impl BackgroundTasks {
    fn begin(&mut self, task: impl FnOnce() -> Result<(), Error> + Send + 'static) {
        self.0.push(thread::spawn(task));
    }

    fn wait(&mut self) -> Result<(), Error> {
        let ends = self.0.drain(..).map(|task| task.join().expect("tasks do not panic"));
        Vec::from_iter(ends).into_iter().collect()
    }
}

impl Drop for BackgroundTasks {
    fn drop(&mut self) {
        _ = self.wait();
    }
}

impl RunWriter {
    /// Makes the folder and its parents, with the resolved scenario and with `summary` marked as
    /// interrupted. Of several callers that race for one folder, all but one get [`Error::Exists`].
    pub fn create(dir: &Path, summary: &Summary, scenario_toml: &str) -> Result<Self, Error> {
        let taken = || dir.symlink_metadata().is_ok();
        if taken() {
            return Err(Error::Exists(dir.to_owned()));
        }
        let parent = fabric_durable::folder_of(dir);
        fabric_durable::create_dir_all(parent).writing(parent)?;

        // The folder is filled under another name, so that it is never seen without its summary.
        let mut staged =
            tempfile::Builder::new().prefix(STAGING_PREFIX).tempdir_in(parent).writing(dir)?;
        let lock = FolderLock::take(staged.path())?;
        let [summary_path, scenario_path] = [SUMMARY, SCENARIO].map(|it| staged.path().join(it));
        fs::write(&summary_path, json(dir, &interrupted(summary))?).writing(dir)?;
        fs::write(&scenario_path, scenario_toml).writing(dir)?;
        sync_together(&[summary_path, scenario_path, staged.path().to_owned()]).writing(dir)?;

        // A rename never replaces a folder that holds anything, which settles a race.
        match fs::rename(staged.path(), dir) {
            Err(_) if taken() => return Err(Error::Exists(dir.to_owned())),
            renamed => renamed.writing(dir)?,
        }
        staged.disable_cleanup(true);
        let (mut tasks, parent) = (BackgroundTasks::default(), parent.to_owned());
        tasks.begin(move || fabric_durable::sync(&parent).writing(&parent));
        Ok(Self { dir: dir.to_owned(), tables: Tables::create(dir)?, tasks, _lock: lock })
    }

    /// Takes over the folder of a run that was cut short, with empty tables, and says how many
    /// times it has been started. A run that has a result is left alone, with [`Error::Exists`].
    pub fn reopen(dir: &Path) -> Result<(Self, u32), Error> {
        let lock = FolderLock::take(dir)?;
        let summary = Run::open(dir)?.summary;
        if !summary.can_resume() {
            return Err(Error::Exists(dir.to_owned()));
        }
        write_summary(dir, &interrupted(&summary))?;
        let (tables, tasks) = (empty_tables(dir)?, BackgroundTasks::default());
        let writer = Self { dir: dir.to_owned(), tables, tasks, _lock: lock };
        Ok((writer, summary.attempts))
    }

    /// Fails with [`Error::Alive`] if the run in `dir` is being written.
    pub fn ensure_idle(dir: &Path) -> Result<(), Error> {
        FolderLock::take(dir).map(drop)
    }

    /// Adds a row to its table.
    pub fn push<R: Row>(&self, row: R) -> Result<(), Error> {
        self.extend([row])
    }

    /// Adds rows to their table. Threads may do so side by side, each for tables of its own.
    pub fn extend<R: Row>(&self, rows: impl IntoIterator<Item = R>) -> Result<(), Error> {
        let mut table = R::writer(&self.tables).lock().expect(UNPOISONED);
        rows.into_iter().try_for_each(|row| table.push(row))
    }

    /// Adds a row for each of the `items`, in order. The rows are made side by side, and each
    /// thread has some `Scratch` of its own for that.
    pub fn extend_side_by_side<Item: Sync, Scratch: Default, R: Row>(
        &self,
        items: &[Item],
        row_of: impl Fn(&mut Scratch, &Item) -> R + Sync,
    ) -> Result<(), Error> {
        R::writer(&self.tables).lock().expect(UNPOISONED).extend_side_by_side(items, row_of)
    }

    /// Puts an extra file in the folder, such as an input that the scenario refers to. It is
    /// written beside the run, and is there by the time that this writer is finished or dropped.
    pub fn attach(&mut self, name: &str, bytes: Bytes) -> Result<(), Error> {
        let path = self.dir.join(name);
        let is_reserved = [SUMMARY, SCENARIO].contains(&name)
            || TABLES.iter().any(|table| table_path(&self.dir, table) == path);
        if is_reserved || Path::new(name).file_name() != Some(name.as_ref()) {
            return Err("an attachment needs a plain file name of its own").writing(&path);
        }
        self.tasks.begin(move || fabric_durable::write(&path, &bytes).writing(&path));
        Ok(())
    }

    /// Empties the tables for a new attempt.
    pub fn restart(&mut self) -> Result<(), Error> {
        self.tables = empty_tables(&self.dir)?;
        Ok(())
    }

    /// Makes the tables durable, and only then replaces the summary, which may still say
    /// `incomplete`.
    pub fn finish(mut self, summary: &Summary) -> Result<(), Error> {
        self.tables.close()?;
        self.tasks.wait()?;
        let tables = TABLES.iter().map(|table| table_path(&self.dir, table));
        let (path, json) = (self.dir.join(SUMMARY), json(&self.dir, summary)?);
        let staged = AtomicFile::replacing(&path).and_then(|it| it.with(&json)).writing(&path)?;
        // The summary is synced with the tables, so that committing it has little left to wait for.
        let others = [self.dir.clone(), staged.staged_path().to_owned()];
        sync_together(&Vec::from_iter(tables.chain(others))).writing(&self.dir)?;
        staged.commit().writing(&path)
    }
}

/// The summary while an attempt is under way, which is what stays if it is killed.
fn interrupted(summary: &Summary) -> Summary {
    Summary {
        status: Status::Incomplete,
        reason: Some(Summary::INTERRUPTED.to_owned()),
        saved: false,
        digest: None,
        attempts: summary.attempts + 1,
        ..summary.clone()
    }
}

fn empty_tables(dir: &Path) -> Result<Tables, Error> {
    // Not truncated, because the old writers flush into their files as they are dropped.
    for table in TABLES {
        let path = table_path(dir, table);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            removed => removed.writing(&path)?,
        }
    }
    Tables::create(dir)
}

pub(crate) fn write_summary(dir: &Path, summary: &Summary) -> Result<(), Error> {
    let path = dir.join(SUMMARY);
    fabric_durable::write(&path, &json(dir, summary)?).writing(&path)
}

fn json(dir: &Path, summary: &Summary) -> Result<Vec<u8>, Error> {
    Ok((serde_json::to_string_pretty(summary).writing(&dir.join(SUMMARY))? + "\n").into_bytes())
}

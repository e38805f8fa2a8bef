//! Writes a run folder. A dead run cannot mark itself, so the folder says `incomplete` from the
//! moment it appears until the last, atomic step.

use std::fs;
use std::io;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use fabric_durable::{AtomicFile, STAGING_PREFIX, sync_together};

use crate::error::{Error, WithPath};
use crate::folder::{
    MAX_BYTES, SCENARIO, SUMMARY, ensure_plain_folder, is_plain_name, is_table_file, table_path,
};
use crate::format::FORMAT;
use crate::hashes::{FileHashes, hash_of_file, summary_json};
use crate::table::UNPOISONED;
use crate::tables::open::Tables;
use crate::{FolderLock, Row, Run, Status, Summary, TABLES};

/// A file that a run's scenario names: its name in the run folder, and its bytes.
pub type Input<'a> = (&'a str, &'a [u8]);

/// A run folder that is being written. Dropping it leaves the run `incomplete`.
pub struct RunWriter {
    dir: PathBuf,
    tables: Tables,
    /// The hashes of the scenario and of the files that it names.
    inputs: FileHashes,
    /// Shows that the run is alive, for exactly as long as it is.
    _lock: FolderLock,
}

impl RunWriter {
    /// Does as [`Self::create_with_inputs`], for a scenario that names no files.
    pub fn create(dir: &Path, summary: &Summary, scenario_toml: &str) -> Result<Self, Error> {
        Self::create_with_inputs(dir, summary, scenario_toml, &[])
    }

    /// Makes the folder and its parents, with the resolved scenario, the files that it names, and
    /// `summary` marked as interrupted. Of several callers that race for one folder, all but one
    /// get [`Error::Exists`].
    pub fn create_with_inputs(
        dir: &Path,
        summary: &Summary,
        scenario_toml: &str,
        inputs: &[Input<'_>],
    ) -> Result<Self, Error> {
        let taken = || dir.symlink_metadata().is_ok();
        if taken() {
            return Err(Error::Exists(dir.to_owned()));
        }
        check_names(dir, inputs)?;
        let parent = fabric_durable::folder_of(dir);
        fabric_durable::create_dir_all(parent).writing(parent)?;

        // The folder is filled under another name, so that it is never seen without its summary, or
        // without anything that resuming it needs.
        let mut staged =
            tempfile::Builder::new().prefix(STAGING_PREFIX).tempdir_in(parent).writing(dir)?;
        let lock = FolderLock::take(staged.path())?;
        let mut files = [&[(SCENARIO, scenario_toml.as_bytes())], inputs].concat();
        let hashed =
            |(name, bytes): &Input<'_>| (name.to_string(), blake3::hash(bytes).to_string());
        let inputs = files.iter().map(hashed).collect();
        let json = summary_json(&interrupted(summary), Some(FORMAT), Some(&inputs));
        files.push((SUMMARY, &json));
        if let Some((name, _)) = files.iter().find(|(_, bytes)| bytes.len() as u64 > MAX_BYTES) {
            return Err("it would hold more than 1 GiB, which no command reads")
                .writing(&dir.join(name));
        }
        let mut written = vec![staged.path().to_owned()];
        for (name, bytes) in files {
            fs::write(written.push_mut(staged.path().join(name)), bytes).writing(dir)?;
        }
        sync_together(&written).writing(dir)?;

        // A rename never replaces a folder that holds anything, which settles a race.
        match fs::rename(staged.path(), dir) {
            Err(_) if taken() => return Err(Error::Exists(dir.to_owned())),
            renamed => renamed.writing(dir)?,
        }
        staged.disable_cleanup(true);
        fabric_durable::sync(parent).writing(parent)?;
        Ok(Self { dir: dir.to_owned(), tables: Tables::create(dir)?, inputs, _lock: lock })
    }

    /// Takes over the folder of a run that was cut short, with empty tables, and says how many
    /// times it has been started. A run that has a result is left alone, with [`Error::Exists`].
    ///
    /// An earlier version could be killed before it had written all of the `inputs`, so those that
    /// are missing are written now.
    pub fn reopen(dir: &Path, inputs: &[Input<'_>]) -> Result<(Self, u32), Error> {
        let lock = FolderLock::take(dir)?;
        let summary = Run::open(dir)?.summary;
        if !summary.can_resume() {
            return Err(Error::Exists(dir.to_owned()));
        }
        ensure_plain_folder(dir)?;
        check_names(dir, inputs)?;
        for (name, bytes) in inputs.iter().filter(|(name, _)| !dir.join(name).exists()) {
            fabric_durable::write(&dir.join(name), bytes).writing(&dir.join(name))?;
        }
        let hashed = |name: &str| {
            let path = dir.join(name);
            Ok((name.to_owned(), hash_of_file(&path).reading(&path)?))
        };
        let names = inputs.iter().map(|&(name, _)| name).chain([SCENARIO]);
        let inputs = names.map(hashed).collect::<Result<_, Error>>()?;
        write_summary(dir, &summary_json(&interrupted(&summary), Some(FORMAT), Some(&inputs)))?;
        let writer = Self { dir: dir.to_owned(), tables: empty_tables(dir)?, inputs, _lock: lock };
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

    /// Adds `pieces` of rows to their table, in order, without copying them.
    pub fn append<R: Row>(&self, pieces: Vec<Vec<R>>) -> Result<(), Error> {
        R::writer(&self.tables).lock().expect(UNPOISONED).append(pieces)
    }

    /// Empties the tables for a new attempt.
    pub fn restart(&mut self) -> Result<(), Error> {
        self.tables = empty_tables(&self.dir)?;
        Ok(())
    }

    /// Makes the tables durable, and only then replaces the summary, which may still say
    /// `incomplete`.
    pub fn finish(self, summary: &Summary) -> Result<(), Error> {
        self.finish_with(summary.clone(), |run| Ok::<_, Error>(Some(run.summary))).map(drop)
    }

    /// Does as [`Self::finish`] with the summary that `conclude` returns. That is given the run with
    /// the `summary` so far, and can read its tables. On disk the run says `incomplete` until then. If it finds that an
    /// invariant was violated, the tables are emptied.
    ///
    /// If it returns no summary, the run is not finished, and the writer comes back with empty tables.
    pub fn finish_with<E: From<Error>>(
        mut self,
        summary: Summary,
        conclude: impl FnOnce(Run) -> Result<Option<Summary>, E>,
    ) -> Result<ControlFlow<Summary, Self>, E> {
        let mut files = self.tables.close()?;
        let Some(summary) = conclude(Run::being_finished(&self.dir, summary)?)? else {
            return Ok(ControlFlow::Continue(Self { tables: empty_tables(&self.dir)?, ..self }));
        };
        if summary.reason.as_deref() == Some(Summary::INVARIANT_VIOLATED) {
            files = empty_tables(&self.dir)?.close()?;
        }
        files.append(&mut self.inputs);
        let tables = TABLES.iter().map(|table| table_path(&self.dir, table));
        let (path, json) =
            (self.dir.join(SUMMARY), summary_json(&summary, Some(FORMAT), Some(&files)));
        let staged = AtomicFile::replacing(&path).and_then(|it| it.with(&json)).writing(&path)?;
        // The summary is synced with the tables, so that committing it has little left to wait for.
        let others = [self.dir.clone(), staged.staged_path().to_owned()];
        sync_together(&Vec::from_iter(tables.chain(others))).writing(&self.dir)?;
        staged.commit().writing(&path)?;
        Ok(ControlFlow::Break(summary))
    }
}

fn check_names(dir: &Path, inputs: &[Input<'_>]) -> Result<(), Error> {
    let is_reserved = |name| [SUMMARY, SCENARIO].contains(&name) || is_table_file(name);
    match inputs.iter().find(|(name, _)| is_reserved(name) || !is_plain_name(name)) {
        Some((name, _)) => {
            Err("an input needs a plain file name of its own").writing(&dir.join(name))
        }
        None => Ok(()),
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

pub(crate) fn write_summary(dir: &Path, json: &[u8]) -> Result<(), Error> {
    let path = dir.join(SUMMARY);
    fabric_durable::write(&path, json).writing(&path)
}

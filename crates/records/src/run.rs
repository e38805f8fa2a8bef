//! Finds and reads run folders.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::error::{Error, WithPath};
use crate::folder::{SCENARIO, SUMMARY, read_plain, table_path};
use crate::tables::open::export_by_name;
use crate::{
    Load, LoadKind, OperationRow, PathRow, PortPriorityRow, QpTraceRow, Row, Rows, Summary,
    TrimRow, plausible,
};

/// A run folder. Its tables are read only when asked for.
#[derive(Clone, Debug)]
pub struct Run {
    /// The folder.
    pub dir: PathBuf,
    /// What its `summary.json` said when it was opened.
    pub summary: Summary,
}

impl Run {
    /// Opens the run in `dir`.
    pub fn open(dir: &Path) -> Result<Self, Error> {
        let path = dir.join(SUMMARY);
        let json = match read_plain(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(Error::NotARun(dir.to_owned()));
            }
            read => read.reading(&path)?,
        };
        let summary = serde_json::from_slice(&json).reading(&path)?;
        plausible::check("", &serde_json::from_slice(&json).reading(&path)?).reading(&path)?;
        Ok(Self { dir: dir.to_owned(), summary })
    }

    /// Opens `dir` if it is a run, and otherwise every run below it, in order of parent folder and
    /// then seed. Symbolic links below `dir` are not followed.
    pub fn find(dir: &Path) -> Result<Vec<Self>, Error> {
        let mut runs = Vec::new();
        let mut unvisited = vec![dir.to_owned()];
        while let Some(dir) = unvisited.pop() {
            if dir.join(SUMMARY).exists() {
                runs.push(Self::open(&dir)?);
                continue;
            }
            for entry in fs::read_dir(&dir).reading(&dir)? {
                let entry = entry.reading(&dir)?;
                let path = entry.path();
                if !Self::is_staged(&path) && entry.file_type().reading(&path)?.is_dir() {
                    unvisited.push(path);
                }
            }
        }
        runs.sort_by(|a, b| a.place().cmp(&b.place()));
        Ok(runs)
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

    /// Replaces its `summary.json`, atomically, with [`Self::summary`].
    pub fn write_summary(&self) -> Result<(), Error> {
        crate::writer::write_summary(&self.dir, &self.summary)
    }

    /// Streams the rows of a table.
    pub fn rows<R: Row>(&self) -> Result<Rows<R>, Error> {
        let path = table_path(&self.dir, R::TABLE);
        let was_interrupted = self.summary.reason.as_deref() == Some(Summary::INTERRUPTED);
        Rows::open(&path)
            .map_err(|error| if was_interrupted { Error::Unclosed(path) } else { error })
    }

    /// Whether the folder lacks this table because the version that wrote it had no such table.
    pub fn predates_table<R: Row>(&self) -> bool {
        let is_job = |load: &Load| matches!(load.kind, LoadKind::Job { .. });
        let would_be_empty = (R::TABLE == PathRow::TABLE && self.summary.path_records.is_none())
            || (R::TABLE == TrimRow::TABLE && self.summary.trimmed_packets == 0)
            || (R::TABLE == OperationRow::TABLE && !self.summary.loads.iter().any(is_job));
        let may_be_absent =
            would_be_empty || [PortPriorityRow::TABLE, QpTraceRow::TABLE].contains(&R::TABLE);
        may_be_absent && !table_path(&self.dir, R::TABLE).exists()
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

/// Keeps the kind of an I/O error, so that the caller can tell a closed pipe from a full disk.
fn export_error(error: csv::Error) -> Error {
    let kind = match error.kind() {
        csv::ErrorKind::Io(cause) => cause.kind(),
        _ => io::ErrorKind::Other,
    };
    Error::Export(io::Error::new(kind, error))
}

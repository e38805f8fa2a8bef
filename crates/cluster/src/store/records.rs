//! The store's own copy of every committed result's record, and of every deletion.
//!
//! Each is a file in `store/records/`, which holds a checksum on one line and JSON on the next.
//! They are written only after the ledger's transaction, so each says something that did happen.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use fabric_durable::{AtomicFile, STAGING_PREFIX};
use serde::{Deserialize, Serialize};

use crate::error::{At, Result};
use crate::record::{Deletion, RecordId};
use crate::{Hash, RunRecord};

/// Each takes an open file until it has its name.
const WRITES_AT_ONCE: usize = 32;
/// The extension of a result that has been set aside.
const DAMAGED: &str = "damaged";

/// What the ledger must never forget.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum StoredRecord {
    Result(Box<RunRecord>),
    Deletion(Deletion),
}

/// Names a [`StoredRecord`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RecordName {
    Result(RecordId),
    Deletion(RecordId),
}

/// Every method may wait for the disk.
#[derive(Clone)]
pub(crate) struct Records(PathBuf);

impl StoredRecord {
    pub fn name(&self) -> RecordName {
        match self {
            Self::Result(record) => RecordName::Result(record.id()),
            Self::Deletion(deletion) => RecordName::Deletion(deletion.id),
        }
    }
}

impl RecordName {
    fn file_name(self) -> String {
        match self {
            Self::Result(id) => format!("{}.{}.result", id.key, id.submitted_us),
            Self::Deletion(id) => format!("{}.{}.deleted", id.key, id.submitted_us),
        }
    }

    fn of_file(name: &str) -> Option<Self> {
        let (key, rest) = name.split_once('.')?;
        let (submitted_us, kind) = rest.split_once('.')?;
        let id = RecordId { key: key.parse().ok()?, submitted_us: submitted_us.parse().ok()? };
        match kind {
            "result" => Some(Self::Result(id)),
            "deleted" => Some(Self::Deletion(id)),
            _ => None,
        }
    }
}

impl Records {
    /// Removes what a crash has left half written, and takes back the sound results that were set
    /// aside. An earlier build takes one that has been renewed for damaged.
    pub(super) fn open(dir: PathBuf) -> Self {
        let records = Self(dir);
        let names = records.file_names().unwrap_or_default();
        for name in names.iter().filter(|name| name.starts_with(STAGING_PREFIX)) {
            _ = fs::remove_file(records.0.join(name));
        }
        let set_aside = names.iter().filter(|name| name.ends_with(DAMAGED));
        for path in set_aside.map(|name| records.0.join(name)) {
            if let Ok(Some(record)) = read_intact(&path)
                && !records.has(record.name())
            {
                _ = fs::rename(path, records.path(record.name()));
            }
        }
        records
    }

    /// It fails if the folder cannot be read, since a store that seems empty makes servers deny results.
    pub fn list(&self) -> Result<BTreeSet<RecordName>> {
        let names = self.file_names().at(&self.0)?;
        Ok(names.iter().filter_map(|name| RecordName::of_file(name)).collect())
    }

    pub fn has(&self, name: RecordName) -> bool {
        self.path(name).exists()
    }

    /// Returns `None` for a record that is missing or damaged. It fails for one that may be sound, but
    /// cannot be opened, as when it has the wrong owner.
    pub fn read(&self, name: RecordName) -> Result<Option<StoredRecord>> {
        let path = self.path(name);
        Ok(read_intact(&path).at(&path)?.filter(|record| record.name() == name))
    }

    /// Makes records durable. A deletion takes the place of the result that it names, and a result
    /// that has been renewed takes that of its former self.
    ///
    /// They are small, and deleting is how a full disk is freed. So they may use the room that
    /// files must leave for etcd.
    pub fn write(&self, records: &[StoredRecord]) -> Result<()> {
        fabric_durable::create_dir_all(&self.0).at(&self.0)?;
        for records in records.chunks(WRITES_AT_ONCE) {
            self.write_contents(records).at(&self.0)?;
        }
        fabric_durable::sync(&self.0).at(&self.0)?;
        for record in records {
            let (RecordName::Result(id) | RecordName::Deletion(id)) = record.name();
            if self.has(RecordName::Deletion(id)) {
                _ = fs::remove_file(self.path(RecordName::Result(id)));
            } else if let StoredRecord::Result(record) = record {
                for &former in &record.former_ids {
                    _ = fs::remove_file(self.path(RecordName::Result(former)));
                }
            }
        }
        Ok(())
    }

    /// Renames the damaged results, so that the next comparison with the ledger writes them again.
    /// A damaged deletion stays, since its name says all that matters.
    ///
    /// Returns the runs whose results cannot be opened. Those may be sound, and so stay listed.
    pub fn set_damaged_results_aside(&self) -> Vec<Hash> {
        let mut unopened = Vec::new();
        for name in self.list().unwrap_or_default() {
            let (RecordName::Result(id), path) = (name, self.path(name)) else { continue };
            match self.read(name) {
                Ok(Some(_)) => {}
                Ok(None) => {
                    if fs::rename(&path, path.with_extension(DAMAGED)).is_ok() {
                        tracing::warn!("{} is damaged", path.display());
                    }
                }
                Err(error) => {
                    tracing::warn!("cannot open a record: {error}");
                    unopened.push(id.key);
                }
            }
        }
        unopened
    }

    fn write_contents(&self, records: &[StoredRecord]) -> io::Result<()> {
        let mut files = Vec::new();
        for record in records {
            let (path, json) = (self.path(record.name()), serde_json::to_string(record)?);
            let text = format!("{}\n{json}", Hash::of(json.as_bytes()));
            if !fs::read(&path).is_ok_and(|present| present == text.as_bytes()) {
                files.push(AtomicFile::private(&path)?.with(text.as_bytes())?);
            }
        }
        if files.len() > 1 {
            let paths = files.iter().map(|file| file.staged_path().to_owned());
            fabric_durable::sync_together(&Vec::from_iter(paths))?;
        }
        files.into_iter().try_for_each(AtomicFile::commit_contents)
    }

    fn file_names(&self) -> io::Result<Vec<String>> {
        let Some(entries) = unless_missing(fs::read_dir(&self.0))? else { return Ok(Vec::new()) };
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn path(&self, name: RecordName) -> PathBuf {
        self.0.join(name.file_name())
    }
}

fn unless_missing<T>(opened: io::Result<T>) -> io::Result<Option<T>> {
    match opened {
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        opened => opened.map(Some),
    }
}

/// A file that is opened and then cannot be read has a bad sector, which is damage like any other.
fn read_intact(path: &Path) -> io::Result<Option<StoredRecord>> {
    let file = unless_missing(File::open(path))?;
    Ok(file.and_then(|file| parse_intact(&io::read_to_string(file).ok()?)))
}

fn parse_intact(text: &str) -> Option<StoredRecord> {
    let (checksum, json) = text.split_once('\n')?;
    let is_intact = checksum.parse::<Hash>().ok()? == Hash::of(json.as_bytes());
    is_intact.then(|| serde_json::from_str(json).ok())?
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn records_that_cannot_be_opened_are_not_taken_to_be_missing() {
        let dir = tempfile::tempdir().unwrap();
        let records = Records::open(dir.path().join("records"));
        let name = RecordName::Result(RecordId { key: Hash::of(b"run"), submitted_us: 1 });
        assert!(records.list().unwrap().is_empty() && records.read(name).unwrap().is_none());

        // Not even root can open a link to itself.
        symlink(&records.0, &records.0).unwrap();
        assert!(records.list().is_err());

        fs::remove_file(&records.0).unwrap();
        fs::create_dir(&records.0).unwrap();
        symlink(records.path(name), records.path(name)).unwrap();
        assert_eq!(records.list().unwrap(), [name].into());
        assert!(records.read(name).is_err());

        fs::remove_file(records.path(name)).unwrap();
        fs::write(records.path(name), [0xff]).unwrap();
        assert!(records.read(name).unwrap().is_none());
    }

    #[test]
    fn a_result_that_cannot_be_opened_is_still_listed_after_a_scrub() {
        let dir = tempfile::tempdir().unwrap();
        let records = Records::open(dir.path().to_owned());
        let name =
            |submitted_us| RecordName::Result(RecordId { key: Hash::of(b"run"), submitted_us });
        symlink(records.path(name(1)), records.path(name(1))).unwrap();
        fs::write(records.path(name(2)), [0xff]).unwrap();

        assert_eq!(records.set_damaged_results_aside(), [Hash::of(b"run")]);
        assert_eq!(records.list().unwrap(), [name(1)].into());
    }
}

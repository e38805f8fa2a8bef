//! The store's records. Each is the file `store/records/<subject>.<time>.<checksum of its text>`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use fabric_durable::{AtomicFile, STAGING_PREFIX};

use crate::catalog::{Name, Record, Sealed};
use crate::error::{At, Kind, Result};

/// Each takes an open file until it has its name.
const WRITES_AT_ONCE: usize = 32;

/// Every method may wait for the disk.
#[derive(Clone)]
pub(crate) struct Records(pub(crate) PathBuf);

/// All that is in the folder.
#[derive(Default)]
pub(crate) struct Contents {
    pub records: Vec<(Name, Arc<Record>)>,
    /// The records that are damaged, or cannot be opened.
    pub unreadable: BTreeSet<Name>,
}

impl Records {
    /// Removes what a crash has left half written. Nothing may be writing.
    pub fn read_all(&self) -> Result<Contents> {
        let mut contents = Contents::default();
        for file in self.file_names()? {
            if file.starts_with(STAGING_PREFIX) {
                _ = fs::remove_file(self.0.join(file));
            } else if let Some(name) = name_of(&file) {
                match self.read(name) {
                    Ok(sealed) => contents.records.push((name, sealed.record)),
                    Err(error) => {
                        tracing::warn!("{error}");
                        contents.unreadable.insert(name);
                    }
                }
            }
        }
        Ok(contents)
    }

    pub fn list(&self) -> Result<BTreeSet<Name>> {
        Ok(self.file_names()?.iter().filter_map(|file| name_of(file)).collect())
    }

    pub fn read(&self, name: Name) -> Result<Sealed> {
        let path = self.path(name);
        let text = File::open(&path).and_then(io::read_to_string).at(&path)?;
        let sealed = Sealed::parse(text).filter(|sealed| sealed.name == name);
        sealed.ok_or_else(|| Kind::Local.because(format!("{} is damaged", path.display())))
    }

    /// Makes records durable, in place of any damaged copies.
    ///
    /// They are small, and deleting is how a full disk is freed. So they may use the room that
    /// files must leave for etcd.
    pub fn write(&self, records: &[Sealed]) -> Result<()> {
        fabric_durable::create_dir_all(&self.0).at(&self.0)?;
        for records in records.chunks(WRITES_AT_ONCE) {
            self.write_contents(records).at(&self.0)?;
        }
        fabric_durable::sync(&self.0).at(&self.0)
    }

    /// How long ago this store got a record.
    pub fn age(&self, name: Name) -> Option<Duration> {
        super::age_of(&self.path(name))
    }

    pub fn remove(&self, name: Name) {
        _ = fs::remove_file(self.path(name));
    }

    /// It fails if the folder is there and cannot be read, since the store is then not empty.
    pub fn file_names(&self) -> Result<Vec<String>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.at(&self.0)?,
        };
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        names.collect::<io::Result<_>>().at(&self.0)
    }

    fn write_contents(&self, records: &[Sealed]) -> io::Result<()> {
        let mut files = Vec::new();
        for Sealed { name, text, .. } in records {
            files.push(AtomicFile::private(&self.path(*name))?.with(text.as_bytes())?);
        }
        if files.len() > 1 {
            let paths = files.iter().map(|file| file.staged_path().to_owned());
            fabric_durable::sync_together(&Vec::from_iter(paths))?;
        }
        files.into_iter().try_for_each(AtomicFile::commit_contents)
    }

    fn path(&self, Name(subject, time, checksum): Name) -> PathBuf {
        self.0.join(format!("{subject}.{time}.{checksum}"))
    }
}

fn name_of(file: &str) -> Option<Name> {
    let (subject, rest) = file.split_once('.')?;
    let (time, checksum) = rest.split_once('.')?;
    Some(Name(subject.parse().ok()?, time.parse().ok()?, checksum.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;
    use crate::Hash;

    #[test]
    fn records_that_cannot_be_read_are_not_taken_to_be_missing() {
        let dir = tempfile::tempdir().unwrap();
        let records = Records(dir.path().join("records"));
        assert!(records.read_all().unwrap().records.is_empty());

        // Not even root can open a link to itself.
        symlink(&records.0, &records.0).unwrap();
        assert!(records.read_all().is_err());
        fs::remove_file(&records.0).unwrap();

        fs::create_dir(&records.0).unwrap();
        let [unopened, damaged] = [b"a", b"b"].map(|it| Name(Hash::of(it), 1, Hash::of(b"text")));
        symlink(records.path(unopened), records.path(unopened)).unwrap();
        fs::write(records.path(damaged), [0xff]).unwrap();
        assert_eq!(records.read_all().unwrap().unreadable, [unopened, damaged].into());
    }
}

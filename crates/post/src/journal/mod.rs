//! The ledger on disk: one frame with a snapshot, then a frame with each commit's time and entries.
//!
//! A commit is synced before the next begins, so a crash can tear only the last frame. That one is
//! dropped. Damage anywhere else is refused.

#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use serde::{Deserialize, Serialize};

use crate::ledger::{Entry, Ledger};
use crate::{Config, Error, LastCommit, frame};

const NAME: &str = "journal";
const NEXT_NAME: &str = "journal.new";
const FORMAT: u32 = 2;
/// A journal is rewritten when it is this much more than twice its ledger's weight.
const SLACK_BYTES: usize = 8 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Owner {
    format: u32,
    fabric_id: u128,
    host: u32,
}

type Commit = (u64, Vec<Entry>);

pub struct Journal {
    dir: PathBuf,
    owner: Owner,
    file: File,
    /// Held so that no second process writes here.
    lock: File,
    rewrite: Option<Rewrite>,
}

/// A snapshot being written on a thread, since that can take far longer than a commit.
struct Rewrite {
    writer: JoinHandle<io::Result<File>>,
    /// Where the commits that it lacks begin in the old file.
    tail_offset: u64,
}

impl Journal {
    pub fn open(config: &Config) -> Result<(Self, Ledger, LastCommit), Error> {
        let dir = config.dir.clone();
        let owner = Owner { format: FORMAT, fabric_id: config.fabric_id, host: config.host };
        let on_disk = |error| disk_error(&config.dir, &error);
        let (lock, file) = open_files(&dir, owner).map_err(on_disk)?;
        let bytes = fs::read(dir.join(NAME)).map_err(on_disk)?;
        let (found, ledger, last, length) =
            replay(&bytes).map_err(|offset| Error::Corrupt { dir: dir.clone(), offset })?;
        if found != owner {
            return Err(Error::Foreign { dir });
        }
        let mut journal = Self { dir, owner, file, lock, rewrite: None };
        journal.resume_at(length as u64).map_err(on_disk)?;
        Ok((journal, ledger, last))
    }

    /// Makes `entries` durable. `ledger` has them applied.
    pub fn commit(&mut self, now_ns: u64, entries: &[Entry], ledger: &Ledger) -> Result<(), Error> {
        let committed = self.append(now_ns, entries).and_then(|()| self.compact(ledger));
        committed.map_err(|error| disk_error(&self.dir, &error))
    }

    /// Cuts off a torn frame. What a killed process left may not have reached the disk yet.
    fn resume_at(&mut self, length: u64) -> io::Result<()> {
        self.file.set_len(length)?;
        self.file.seek(SeekFrom::End(0))?;
        self.file.sync_all()?;
        sync_dir(&self.dir)
    }

    fn append(&mut self, now_ns: u64, entries: &[Entry]) -> io::Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let length = self.file.stream_position()?;
        let written = self.file.write_all(&frame::encode(&(now_ns, entries)));
        // After a failed sync the cache may hold what the disk never will. No restart may read it.
        written.and_then(|()| self.file.sync_data()).inspect_err(|_| _ = self.file.set_len(length))
    }

    fn compact(&mut self, ledger: &Ledger) -> io::Result<()> {
        if let Some(rewrite) = self.rewrite.take_if(|rewrite| rewrite.writer.is_finished()) {
            let mut file = rewrite.writer.join().expect("writing a snapshot does not panic")?;
            self.file.seek(SeekFrom::Start(rewrite.tail_offset))?;
            io::copy(&mut self.file, &mut file)?;
            file.sync_data()?;
            fs::rename(self.dir.join(NEXT_NAME), self.dir.join(NAME))?;
            sync_dir(&self.dir)?;
            self.file = file;
        }
        let length = self.file.stream_position()?;
        if self.rewrite.is_none() && length as usize > 2 * ledger.weight() + SLACK_BYTES {
            let (dir, owner, ledger) = (self.dir.clone(), self.owner, ledger.clone());
            let writer = thread::Builder::new().spawn(move || write_next(&dir, owner, &ledger))?;
            self.rewrite = Some(Rewrite { writer, tail_offset: length });
        }
        Ok(())
    }
}

impl Drop for Journal {
    fn drop(&mut self) {
        // The next holder of the lock must not find this one's thread still writing.
        if let Some(rewrite) = self.rewrite.take() {
            _ = rewrite.writer.join();
        }
        _ = self.lock.unlock();
    }
}

fn disk_error(dir: &Path, error: &io::Error) -> Error {
    Error::Disk { dir: dir.to_owned(), problem: error.to_string() }
}

fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// The lock and the journal, which is made if there is none.
fn open_files(dir: &Path, owner: Owner) -> io::Result<(File, File)> {
    fs::create_dir_all(dir)?;
    let lock = File::create(dir.join("journal.lock"))?;
    lock.try_lock().map_err(|error| io::Error::other(format!("is it in use? {error}")))?;
    _ = fs::remove_file(dir.join(NEXT_NAME));
    if !dir.join(NAME).try_exists()? {
        write_next(dir, owner, &Ledger::default())?;
        fs::rename(dir.join(NEXT_NAME), dir.join(NAME))?;
        // The folders above may be as new as this one. Those that cannot be opened are not.
        for above in dir.canonicalize()?.ancestors().skip(1) {
            _ = sync_dir(above);
        }
    }
    Ok((lock, File::options().read(true).write(true).open(dir.join(NAME))?))
}

/// Writes a journal of just a snapshot, to be renamed into place.
fn write_next(dir: &Path, owner: Owner, ledger: &Ledger) -> io::Result<File> {
    let mut options = File::options();
    let mut file =
        options.read(true).write(true).create(true).truncate(true).open(dir.join(NEXT_NAME))?;
    file.write_all(&frame::encode(&(owner, ledger)))?;
    file.sync_all()?;
    Ok(file)
}

/// The owner, the ledger, the last commit and the length of the sound frames; or the offset
/// of the damage.
fn replay(bytes: &[u8]) -> Result<(Owner, Ledger, LastCommit, usize), usize> {
    let ((owner, mut ledger), mut offset): ((Owner, Ledger), _) =
        frame::decode(bytes).ok_or(0_usize)?;
    if !ledger.is_sound() {
        return Err(0);
    }
    let mut last = LastCommit::default();
    while let Some(((at_ns, entries), length)) = frame::decode::<Commit>(&bytes[offset..]) {
        last = LastCommit { at_ns, notes: Vec::new() };
        for entry in entries {
            if !ledger.admits(&entry) {
                return Err(offset);
            }
            last.notes.extend(ledger.note_for(&entry));
            ledger.apply(entry);
        }
        offset += length;
    }
    let rest = &bytes[offset..];
    let is_last = match frame::length(rest) {
        Some(length) => length >= rest.len(),
        None => (1..rest.len()).all(|start| frame::decode::<Commit>(&rest[start..]).is_none()),
    };
    if is_last { Ok((owner, ledger, last, offset)) } else { Err(offset) }
}

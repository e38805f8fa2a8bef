//! The durable state on disk: one frame with a snapshot, then a frame with each commit's entries.
//!
//! A commit is synced before the next begins, so a crash can tear only the last frame. That one is
//! dropped. Damage anywhere else is refused. A journal of an earlier format is rewritten when it is
//! opened.

#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use fabric_durable::sync_name;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::state::{DurableState, Entry, format_2, format_3};
use crate::{Error, frame};

/// The extension of a journal that is being rewritten.
const NEXT: &str = "new";
const FORMAT: u32 = 5;
/// A journal is rewritten when it is this much more than twice its durable state's weight.
const SLACK_BYTES: usize = 8 << 20;

/// Whose durable state a journal holds.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    format: u32,
    fabric_id: u128,
    host: u32,
}

impl Owner {
    pub fn new(fabric_id: u128, host: u32) -> Self {
        Self { format: FORMAT, fabric_id, host }
    }
}

pub struct Journal {
    path: PathBuf,
    owner: Owner,
    file: File,
    /// Held so that no second process writes here.
    lock: File,
    rewrite: Option<Rewrite>,
    /// What was wrong with the journal that this one replaced, if one was set aside.
    pub damage: Option<Error>,
}

/// A snapshot being written on a thread, since that can take far longer than a commit.
struct Rewrite {
    writer: JoinHandle<io::Result<File>>,
    /// Where the commits that it lacks begin in the old file.
    tail_offset: u64,
}

impl Journal {
    /// Opens the journal at `path`, or creates an empty one.
    pub fn open(path: &Path, owner: Owner) -> Result<(Self, DurableState), Error> {
        let on_disk = |error| Error::disk(path, &error);
        let (lock, mut file) = open_files(path, owner).map_err(on_disk)?;
        let (state, mut length, format) = read_any_format(path, owner)?;
        if format != FORMAT {
            file = write_next(path, owner, &state).map_err(on_disk)?;
            length = file.stream_position().map_err(on_disk)? as usize;
            fabric_durable::rename(&path.with_extension(NEXT), path).map_err(on_disk)?;
        }
        let mut journal =
            Self { path: path.to_owned(), owner, file, lock, rewrite: None, damage: None };
        journal.resume_at(length as u64).map_err(on_disk)?;
        Ok((journal, state))
    }

    /// Like [`Self::open`], but a corrupt journal is renamed, and an empty one takes its place.
    /// That is safe because an empty journal is never trusted either, until it has caught up.
    pub fn open_or_set_aside(path: &Path, owner: Owner) -> Result<(Self, DurableState), Error> {
        match Self::open(path, owner) {
            Err(damage @ Error::Corrupt { .. }) => {
                let renamed = fs::rename(path, path.with_extension("corrupt"));
                renamed.map_err(|error| Error::disk(path, &error))?;
                let (mut journal, state) = Self::open(path, owner)?;
                journal.damage = Some(damage);
                Ok((journal, state))
            }
            opened => opened,
        }
    }

    /// Makes `entries` durable. `state` has them applied.
    pub fn commit(&mut self, entries: &[Entry], state: &DurableState) -> Result<(), Error> {
        self.write(entries).and_then(|()| self.rewrite_if_due(state))
    }

    /// Whether [`Self::write`] has a rewrite to put in place, even if it is given no entries.
    pub fn has_finished_rewrite(&self) -> bool {
        self.rewrite.as_ref().is_some_and(|rewrite| rewrite.writer.is_finished())
    }

    /// The first half of [`Self::commit`], which is all that waits for the disk.
    pub fn write(&mut self, entries: &[Entry]) -> Result<(), Error> {
        let written = self.append(entries).and_then(|()| self.finish_rewrite());
        written.map_err(|error| Error::disk(&self.path, &error))
    }

    /// The second half of [`Self::commit`]. `state` has every entry applied that was written, and no other.
    pub fn rewrite_if_due(&mut self, state: &DurableState) -> Result<(), Error> {
        self.start_rewrite(state).map_err(|error| Error::disk(&self.path, &error))
    }

    /// Cuts off a torn frame. What a killed process left may not have reached the disk yet.
    fn resume_at(&mut self, length: u64) -> io::Result<()> {
        self.file.set_len(length)?;
        self.file.seek(SeekFrom::End(0))?;
        self.file.sync_all()?;
        sync_name(&self.path)
    }

    fn append(&mut self, entries: &[Entry]) -> io::Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let length = self.file.stream_position()?;
        let written = self.file.write_all(&frame::encode(&entries));
        // After a failed sync the cache may hold what the disk never will. No restart may read it.
        written.and_then(|()| self.file.sync_data()).inspect_err(|_| _ = self.file.set_len(length))
    }

    fn finish_rewrite(&mut self) -> io::Result<()> {
        if let Some(rewrite) = self.rewrite.take_if(|rewrite| rewrite.writer.is_finished()) {
            let mut file = rewrite.writer.join().expect("writing a snapshot does not panic")?;
            self.file.seek(SeekFrom::Start(rewrite.tail_offset))?;
            io::copy(&mut self.file, &mut file)?;
            file.sync_data()?;
            fabric_durable::rename(&self.path.with_extension(NEXT), &self.path)?;
            self.file = file;
        }
        Ok(())
    }

    fn start_rewrite(&mut self, state: &DurableState) -> io::Result<()> {
        let length = self.file.stream_position()?;
        if self.rewrite.is_none() && length as usize > 2 * state.weight() + SLACK_BYTES {
            let (path, owner, state) = (self.path.clone(), self.owner, state.clone());
            let writer = thread::Builder::new().spawn(move || write_next(&path, owner, &state))?;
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

/// The durable state in the journal at `path`, and the length of its valid frames. It changes
/// nothing.
pub fn read(path: &Path, owner: Owner) -> Result<(DurableState, usize), Error> {
    read_any_format(path, owner).map(|(state, length, _)| (state, length))
}

/// Returns what [`read`] does, and the journal's format.
fn read_any_format(path: &Path, owner: Owner) -> Result<(DurableState, usize, u32), Error> {
    let bytes = fs::read(path).map_err(|error| Error::disk(path, &error))?;
    // The owner comes first in every format, so it can be read even if the durable state cannot.
    let found = frame::decode::<Owner>(&bytes).map_or(owner, |(found, _)| found);
    let replayed = if found == owner {
        replay(&bytes)
    } else if found == (Owner { format: 3, ..owner }) {
        replay_with(&bytes, format_3::DurableState::upgraded, format_3::Commit::apply_to)
    } else if found == (Owner { format: 2, ..owner }) {
        replay_with(&bytes, format_2::DurableState::upgraded, format_2::Commit::apply_to)
    } else {
        return Err(Error::Foreign { path: path.to_owned() });
    };
    let (state, length) =
        replayed.map_err(|offset| Error::Corrupt { path: path.to_owned(), offset })?;
    Ok((state, length, found.format))
}

/// The lock and the journal, which is made if there is none.
fn open_files(path: &Path, owner: Owner) -> io::Result<(File, File)> {
    path.parent().map_or(Ok(()), fabric_durable::create_private_dir)?;
    let lock = File::create(path.with_extension("lock"))?;
    lock.try_lock().map_err(|error| io::Error::other(format!("is it in use? {error}")))?;
    _ = fs::remove_file(path.with_extension(NEXT));
    if !path.try_exists()? {
        write_next(path, owner, &DurableState::default())?;
        fs::rename(path.with_extension(NEXT), path)?;
        // The folders above may be as new as this one. Those that cannot be opened are not.
        for above in path.canonicalize()?.ancestors().skip(1) {
            _ = sync_name(above);
        }
    }
    Ok((lock, File::options().read(true).write(true).open(path)?))
}

/// Returns a journal of just a snapshot.
pub fn encode(owner: Owner, state: &DurableState) -> Vec<u8> {
    frame::encode(&(owner, state))
}

/// Writes a journal of just a snapshot, to be renamed into place.
fn write_next(path: &Path, owner: Owner, state: &DurableState) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(true);
    let mut file = options.open(path.with_extension(NEXT))?;
    file.write_all(&encode(owner, state))?;
    file.sync_all()?;
    Ok(file)
}

/// The durable state and the length of the valid frames, or else the offset of the damage.
fn replay(bytes: &[u8]) -> Result<(DurableState, usize), usize> {
    replay_with(bytes, Some, |entries: Vec<Entry>, state| {
        entries.into_iter().try_for_each(|entry| state.admits(&entry).then(|| state.apply(entry)))
    })
}

/// Replays a journal of any format. `restore` takes its snapshot and `apply` each commit, and they return
/// `None` for one that no endpoint could have made.
fn replay_with<S: DeserializeOwned, C: DeserializeOwned>(
    bytes: &[u8],
    restore: fn(S) -> Option<DurableState>,
    apply: fn(C, &mut DurableState) -> Option<()>,
) -> Result<(DurableState, usize), usize> {
    let ((_, snapshot), mut offset): ((Owner, S), _) = frame::decode(bytes).ok_or(0_usize)?;
    let mut state = restore(snapshot).filter(DurableState::is_valid).ok_or(0_usize)?;
    while let Some((commit, length)) = frame::decode(&bytes[offset..]) {
        apply(commit, &mut state).ok_or(offset)?;
        offset += length;
    }
    let rest = &bytes[offset..];
    let is_last = match frame::length(rest) {
        Some(length) => length >= rest.len(),
        None => (1..rest.len()).all(|start| frame::decode::<C>(&rest[start..]).is_none()),
    };
    if is_last { Ok((state, offset)) } else { Err(offset) }
}

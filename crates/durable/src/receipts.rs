//! The hidden file in which a folder of outputs says what was written there.
//!
//! Each line is a receipt: a hash of a file's contents, its owner and its name. A receipt is made
//! durable before its file gets its name, so no crash leaves a file without one. Receipts are only
//! ever appended, so commands that share a folder need no lock. In a folder that several users share,
//! one who may not write that file keeps receipts in the next, whose name ends in a number.
//!
//! A second receipt, with a fourth field, may say which build wrote the file. Earlier versions pass over that line.
//!
//! In the place of an owner, a receipt of an earlier version may have `@` and the time at which the file
//! was asked for, in nanoseconds since 1970.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use blake3::Hash;

use crate::sync;
use crate::syncing::sync_open;

pub(crate) const FILE: &str = ".fabric-bench-outputs";
/// A larger file would hold half a million receipts, so it is taken for damaged and passed over.
const MAX_BYTES: u64 = 64 << 20;

/// Whether a file with this `name` holds a folder's receipts.
pub fn is_receipts(name: &OsStr) -> bool {
    let is_number = |text: &str| text.parse::<u32>().is_ok();
    let ending = name.to_str().and_then(|name| name.strip_prefix(FILE));
    ending.is_some_and(|it| it.is_empty() || it.strip_prefix('-').is_some_and(is_number))
}

/// The hashes and the owners of all that has had each name.
#[derive(Default)]
pub(crate) struct Receipts {
    owners: HashMap<String, Vec<(Hash, String)>>,
    /// The names and the hashes that each build has written.
    builds: HashSet<(String, Hash, String)>,
}

impl Receipts {
    /// Reads the receipts in `dir`. One that cannot be read only makes a command refuse to replace
    /// its file, so it is passed over.
    pub fn read(dir: &Path) -> Self {
        let mut receipts = Self::default();
        contents(dir).flatten().for_each(|bytes| receipts.parse(&bytes));
        receipts
    }

    fn parse(&mut self, bytes: &[u8]) {
        for line in String::from_utf8_lossy(bytes).lines() {
            let fields = Vec::from_iter(line.split('\t'));
            match (Hash::from_hex(fields[0]), &fields[1..]) {
                (Ok(hash), &[owner, name]) => {
                    self.owners.entry(name.to_owned()).or_default().push((hash, owner.to_owned()));
                }
                (Ok(hash), &[_, name, build]) => {
                    _ = self.builds.insert((name.into(), hash, build.into()))
                }
                _ => {}
            }
        }
    }

    /// Whether anything has been written under this name.
    pub fn has(&self, name: &Path) -> bool {
        self.owners.contains_key(&escaped(name))
    }

    /// Those who wrote these contents under this name.
    pub fn owners(&self, name: &Path, contents: Hash) -> Vec<&str> {
        let all = self.owners.get(&escaped(name)).into_iter().flatten();
        all.filter(|(hash, _)| *hash == contents).map(|(_, owner)| owner.as_str()).collect()
    }

    /// Whether this `build` wrote these contents under this name.
    pub fn is_by(&self, build: &str, name: &Path, contents: Hash) -> bool {
        self.builds.contains(&(escaped(name), contents, build.to_owned()))
    }

    /// Durably appends to the receipts in `dir` those for `files` that these lack.
    pub fn add(
        &self,
        dir: &Path,
        owner: &str,
        build: Option<&str>,
        files: &[(&Path, Hash)],
    ) -> io::Result<()> {
        let new = files.iter().filter(|&&(name, hash)| !self.owners(name, hash).contains(&owner));
        // A full disk may have cut the last line short, so each receipt begins a line itself.
        let line = |(name, hash): &(&Path, Hash)| format!("\n{hash}\t{owner}\t{}", escaped(name));
        let mut lines: String = new.map(line).collect();
        if let Some(build) = build {
            let new = files.iter().filter(|&&(name, hash)| !self.is_by(build, name, hash));
            lines.extend(new.map(|file| format!("{}\t{build}", line(file))));
        }
        if lines.is_empty() {
            return Ok(());
        }
        for path in paths(dir) {
            let present = path.symlink_metadata().ok();
            match &present {
                Some(present) if !present.is_file() => break,
                Some(present) if present.permissions().readonly() || present.len() > MAX_BYTES => {
                    continue;
                }
                _ => {}
            }
            match File::options().append(true).create(true).open(path) {
                Err(error) if error.kind() == ErrorKind::PermissionDenied && present.is_some() => {}
                opened => {
                    let mut file = opened?;
                    file.write_all(lines.as_bytes())?;
                    return sync_open(&file).and_then(|()| sync(dir));
                }
            }
        }
        Ok(())
    }
}

/// When some files below a folder were asked for, as the receipts of an earlier version say.
pub struct WriteTimes {
    dir: PathBuf,
    receipts: Receipts,
    /// Whether another user keeps receipts there that we may not read.
    has_private: bool,
}

impl WriteTimes {
    /// Reads those that were recorded in `dir`. A read that fails is an error, unless it is not permitted.
    pub fn read(dir: &Path) -> io::Result<Self> {
        let (mut receipts, mut has_private) = (Receipts::default(), false);
        for read in contents(dir) {
            match read {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => has_private = true,
                read => receipts.parse(&read?),
            }
        }
        Ok(Self { dir: dir.to_owned(), receipts, has_private })
    }

    /// Whether a file without a time may have one in receipts that we may not read.
    pub fn has_private(&self) -> bool {
        self.has_private
    }

    /// The time that was recorded last for the file `name`, with the contents that it has now.
    pub fn of(&self, name: &Path) -> io::Result<Option<SystemTime>> {
        if !self.receipts.has(name) {
            return Ok(None);
        }
        let owners = self.receipts.owners(name, hash_of(&self.dir.join(name))?);
        let nanos = owners.iter().rev().find_map(|it| it.strip_prefix('@')?.parse().ok());
        Ok(nanos.and_then(|nanos| UNIX_EPOCH.checked_add(Duration::from_nanos(nanos))))
    }
}

/// What each file of receipts in `dir` holds. They end with the first look-up that fails.
fn contents(dir: &Path) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    let mut has_failed = false;
    paths(dir).map_while(move |path| match path.symlink_metadata() {
        _ if has_failed => None,
        Ok(found) if found.len() > MAX_BYTES => Some(Ok(Vec::new())),
        Ok(found) => found.is_file().then(|| fs::read(path)),
        Err(error) => {
            has_failed = true;
            (error.kind() != ErrorKind::NotFound).then_some(Err(error))
        }
    })
}

/// The files that may hold the receipts of `dir`. They are made in this order.
fn paths(dir: &Path) -> impl Iterator<Item = PathBuf> {
    let further = (2..).map(|number: u32| format!("{FILE}-{number}"));
    [FILE.to_owned()].into_iter().chain(further).map(|name| dir.join(name))
}

/// A name without tabs and line breaks.
fn escaped(name: &Path) -> String {
    name.as_os_str().as_encoded_bytes().escape_ascii().to_string()
}

pub(crate) fn hash_of(path: &Path) -> io::Result<Hash> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize())
}

//! The hidden file in which a folder of outputs says what was written there.
//!
//! Each line is a receipt: a hash of a file's contents, its owner and its name. A receipt is made
//! durable before its file gets its name, so no crash leaves a file without one. Receipts are only
//! ever appended, so commands that share a folder need no lock.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use blake3::Hash;

use crate::sync;
use crate::syncing::sync_open;

pub(crate) const FILE: &str = ".fabric-bench-outputs";

/// The hashes and the owners of all that has had each name.
pub(crate) struct Receipts(HashMap<String, Vec<(Hash, String)>>);

impl Receipts {
    /// Reads the receipts in `dir`. One that cannot be read only makes a command refuse to replace
    /// its file, so it is passed over.
    pub fn read(dir: &Path) -> Self {
        let path = dir.join(FILE);
        let is_plain = path.symlink_metadata().is_ok_and(|it| it.is_file());
        let bytes = is_plain.then(|| fs::read(path).ok()).flatten().unwrap_or_default();
        let mut receipts = HashMap::<_, Vec<_>>::new();
        for line in String::from_utf8_lossy(&bytes).lines() {
            if let [hash, owner, name] = Vec::from_iter(line.split('\t'))[..]
                && let Ok(hash) = Hash::from_hex(hash)
            {
                receipts.entry(name.to_owned()).or_default().push((hash, owner.to_owned()));
            }
        }
        Self(receipts)
    }

    /// Whether anything has been written under this name.
    pub fn has(&self, name: &Path) -> bool {
        self.0.contains_key(&escaped(name))
    }

    /// Those who wrote these contents under this name.
    pub fn owners(&self, name: &Path, contents: Hash) -> Vec<&str> {
        let all = self.0.get(&escaped(name)).into_iter().flatten();
        all.filter(|(hash, _)| *hash == contents).map(|(_, owner)| owner.as_str()).collect()
    }

    /// Durably appends to the receipts in `dir` those for `files` that these lack.
    pub fn add(&self, dir: &Path, owner: &str, files: &[(&Path, Hash)]) -> io::Result<()> {
        let new = files.iter().filter(|&&(name, hash)| !self.owners(name, hash).contains(&owner));
        // A full disk may have cut the last line short, so each receipt begins a line itself.
        let lines: String =
            new.map(|(name, hash)| format!("\n{hash}\t{owner}\t{}", escaped(name))).collect();
        let path = dir.join(FILE);
        if lines.is_empty() || path.symlink_metadata().is_ok_and(|it| !it.is_file()) {
            return Ok(());
        }
        match File::options().append(true).create(true).open(path) {
            // In a folder such as /tmp the receipts may be another user's, and ours are not kept.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
            opened => {
                let mut file = opened?;
                file.write_all(lines.as_bytes())?;
                sync_open(&file).and_then(|()| sync(dir))
            }
        }
    }
}

/// A name without tabs and line breaks.
fn escaped(name: &Path) -> String {
    name.as_os_str().as_encoded_bytes().escape_ascii().to_string()
}

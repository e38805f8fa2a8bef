//! The hashes by which a run folder shows that a file was damaged or lost.
//!
//! Beside the fields of a [`Summary`], `summary.json` has `files`, with the BLAKE3 hash of each other
//! file of the run, and a `checksum` of its own text. They guard against accidents and not against
//! forgery, because anyone can work them out again.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Mutex;

use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use crate::Summary;
use crate::checksum::{ALTERED, add_checksum, has_valid_checksum};
use crate::error::{Error, WithPath};
use crate::folder::{SUMMARY, is_plain_name, open_plain, read_plain};

/// The hash of each file in hex, by the file's name.
pub(crate) type FileHashes = BTreeMap<String, String>;

/// What a `summary.json` says of its folder, and how much of that has been verified.
#[derive(Debug)]
pub(crate) struct Hashes {
    pub files: FileHashes,
    is_summary_intact: bool,
    /// A long table is opened again for each group of rows, but is hashed only once.
    is_verified: BTreeMap<String, Mutex<bool>>,
}

impl Hashes {
    /// Reads the hashes in the text of a `summary.json`. Earlier versions wrote none.
    pub fn of_summary(json: &[u8]) -> serde_json::Result<Option<Self>> {
        #[derive(Deserialize)]
        struct Fields {
            files: Option<FileHashes>,
            checksum: Option<String>,
        }
        let Fields { files, checksum } = serde_json::from_slice(json)?;
        // Damage to the name of one field must not turn the folder into one without hashes.
        if files.is_none() && checksum.is_none() {
            return Ok(None);
        }
        let files = files.unwrap_or_default();
        let is_verified = files.keys().map(|name| (name.clone(), Mutex::default())).collect();
        Ok(Some(Self { files, is_summary_intact: has_valid_checksum(json), is_verified }))
    }

    pub fn verify_summary(&self, dir: &Path) -> Result<(), Error> {
        if self.is_summary_intact { Ok(()) } else { Err(ALTERED).reading(&dir.join(SUMMARY)) }
    }

    /// Fails if the file `name` is listed, and is missing from `dir` or has another hash.
    pub fn verify(&self, dir: &Path, name: &str) -> Result<(), Error> {
        let Some(is_verified) = self.is_verified.get(name) else { return Ok(()) };
        if !is_plain_name(name) {
            return Err(format!("it lists {name:?}, which is not a plain name"))
                .reading(&dir.join(SUMMARY));
        }
        let mut is_verified = is_verified.lock().expect("hashing does not panic");
        let path = dir.join(name);
        if !*is_verified && hash_of_file(&path).reading(&path)? != self.files[name] {
            return Err(ALTERED).reading(&path);
        }
        *is_verified = true;
        Ok(())
    }
}

/// The text of a `summary.json`. That of a run without hashes is as earlier versions wrote it.
pub(crate) fn summary_json(
    summary: &Summary,
    format: Option<u32>,
    files: Option<&FileHashes>,
) -> Vec<u8> {
    #[derive(Serialize)]
    struct Fields<'a> {
        #[serde(skip_serializing_if = "Option::is_none")]
        format: Option<u32>,
        #[serde(flatten)]
        summary: &'a Summary,
        #[serde(skip_serializing_if = "Option::is_none")]
        files: Option<&'a FileHashes>,
    }
    let json =
        serde_json::to_vec_pretty(&Fields { format, summary, files }).expect("its keys are text");
    if files.is_some() { add_checksum(&json) } else { json }
}

pub(crate) fn hash_of_file(path: &Path) -> io::Result<String> {
    Ok(blake3::Hasher::new().update_reader(open_plain(path)?)?.finalize().to_string())
}

/// Makes the summary in `dir` vouch for the folder as it now is, and drops from its list the files
/// that are gone. It is for tests that doctor a run, and must reach the code behind the hashes.
pub fn renew_hashes(dir: &Path) -> Result<(), Error> {
    let path = dir.join(SUMMARY);
    let mut fields: serde_json::Map<String, Json> =
        serde_json::from_slice(&read_plain(&path).reading(&path)?).reading(&path)?;
    let listed = fields.get("files").and_then(Json::as_object).into_iter().flatten();
    let hashed = |name: &String| Some((name.clone(), hash_of_file(&dir.join(name)).ok()?.into()));
    let files = listed.filter_map(|(name, _)| hashed(name)).collect();
    fields.insert("files".to_owned(), Json::Object(files));
    fields.remove("checksum");
    let json = add_checksum(&serde_json::to_vec_pretty(&fields).writing(&path)?);
    fs::write(&path, json).writing(&path)
}

/// A file that hashes what is written to it, so that the hash is of what the disk was given.
pub(crate) struct HashedFile {
    file: File,
    hasher: blake3::Hasher,
}

impl HashedFile {
    pub fn create_new(path: &Path) -> io::Result<Self> {
        Ok(Self { file: File::create_new(path)?, hasher: blake3::Hasher::new() })
    }

    pub fn hash(&self) -> String {
        self.hasher.finalize().to_string()
    }
}

impl Write for HashedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.file.write(bytes)?;
        self.hasher.update(&bytes[..written]);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

//! The only place where files are read. Each is read once, and kept.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use flate2::read::MultiGzDecoder;
use rayon::prelude::*;

use crate::error::Error;
use crate::shipped;
use crate::source::{Location, Source};

/// The most that a file may hold, before or after it is unpacked.
pub(crate) const MAX_BYTES: u64 = 1 << 30;
/// A packed file may grow by this factor, or to this size. Flow files grow tenfold, and a bomb a
/// thousandfold.
const MAX_GROWTH: u64 = 100;
const HARMLESS_BYTES: u64 = 16 << 20;
/// A large file is read in parallel, in chunks of this size.
const CHUNK_BYTES: usize = 2 << 20;
const BYTE_ORDER_MARK: char = '\u{feff}';
const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];

/// Where files come from, and those that have been read.
#[derive(Debug, Default)]
pub(crate) struct FileCache {
    files: Mutex<BTreeMap<PathBuf, Cached>>,
    reach: DiskAccess,
    /// Whether these are the files of a run or a live fabric, which has been simulated with them already.
    pub is_stored: bool,
}

/// Which files on the disk may be read.
#[derive(Debug, Default)]
enum DiskAccess {
    #[default]
    Any,
    /// The plain files in this folder itself.
    Within(PathBuf),
    Nothing,
}

#[derive(Debug, Clone)]
struct Cached {
    contents: Bytes,
    /// The same memory, if it was read here and is plain text.
    text: Option<Arc<Source>>,
}

/// Lends a file's text as its contents.
struct SourceBytes(Arc<Source>);

/// The files that a scenario refers to.
#[derive(Debug, Clone)]
pub(crate) struct Inputs {
    cache: Arc<FileCache>,
    /// Each one's name in a run folder, and its contents.
    by_path: BTreeMap<PathBuf, (String, Bytes)>,
}

impl FileCache {
    /// A cache that holds these files and will never hold another.
    pub fn sealed(files: impl IntoIterator<Item = (PathBuf, Bytes)>) -> Self {
        let files = files.into_iter().map(|(path, contents)| (path, contents.into()));
        Self { files: Mutex::new(files.collect()), reach: DiskAccess::Nothing, is_stored: false }
    }

    /// A cache that reads only the plain files in `folder`, and follows no link out of it.
    pub fn within(folder: &Path) -> Self {
        Self {
            files: Mutex::default(),
            reach: DiskAccess::Within(folder.to_owned()),
            is_stored: true,
        }
    }

    /// Every file that has been read, with its contents.
    pub fn files(&self) -> Vec<(PathBuf, Bytes)> {
        let files = self.files.lock().expect("nothing panics while it is locked");
        files.iter().map(|(path, cached)| (path.clone(), cached.contents.clone())).collect()
    }

    /// The path of the scenario that a user calls `name`.
    pub fn locate_scenario(&self, name: &Path) -> Result<PathBuf, Error> {
        if !matches!(self.reach, DiskAccess::Any) {
            return Ok(name.to_owned());
        }
        shipped::ensure_not_misspelt(name)?;
        Ok(shipped::locate(name))
    }

    /// A file's contents, and its text, which is unpacked if it is gzipped.
    pub fn read(&self, path: &Path) -> Result<(Bytes, Arc<Source>), Error> {
        let Cached { contents, text } = self.cached(path)?;
        let source = text.map_or_else(|| decode(path, &contents, most_unpacked(&contents)), Ok)?;
        Ok((contents, source))
    }

    /// Returns a file as it is on the disk.
    pub fn contents(&self, path: &Path) -> Result<Bytes, Error> {
        self.cached(path).map(|cached| cached.contents)
    }

    fn cached(&self, path: &Path) -> Result<Cached, Error> {
        let files = || self.files.lock().expect("nothing panics while it is locked");
        let known = files().get(path).cloned();
        Ok(match known {
            Some(known) => known,
            // It is not locked meanwhile: a thread that waits for its chunks takes on other work.
            None => {
                self.reach.allow(path)?;
                let shipped = shipped::contents(path).map(|it| Bytes::from(it).into());
                let read = shipped.map_or_else(|| Cached::read(path), Ok)?;
                files().entry(path.into()).or_insert(read).clone()
            }
        })
    }
}

impl DiskAccess {
    fn allow(&self, path: &Path) -> Result<(), Error> {
        let is_special = || path.symlink_metadata().is_ok_and(|it| !it.is_file());
        match self {
            Self::Within(folder) if path.parent() != Some(folder) || is_special() => {
                let problem = format!("{} is not a plain file in the run's folder", path.display());
                Err(Error::new(problem, "a run's scenario can name no other"))
            }
            Self::Any | Self::Within(_) => Ok(()),
            Self::Nothing => {
                let problem = format!("{} is not one of the attached files", path.display());
                Err(Error::new(problem, "a submitted scenario can name no other"))
            }
        }
    }
}

impl Cached {
    fn read(path: &Path) -> Result<Self, Error> {
        let contents = read_from_disk(path).map_err(|error| unreadable(path, &error))?;
        Ok(match String::from_utf8(contents) {
            Ok(text) if text.starts_with(BYTE_ORDER_MARK) => Bytes::from(text).into(),
            Ok(text) => {
                let text = Source::file(path, text);
                Self { contents: Bytes::from_owner(SourceBytes(text.clone())), text: Some(text) }
            }
            Err(not_text) => Bytes::from(not_text.into_bytes()).into(),
        })
    }
}

impl From<Bytes> for Cached {
    fn from(contents: Bytes) -> Self {
        Self { contents, text: None }
    }
}

impl AsRef<[u8]> for SourceBytes {
    fn as_ref(&self) -> &[u8] {
        self.0.text().as_bytes()
    }
}

impl Inputs {
    pub fn on(cache: &Arc<FileCache>) -> Self {
        Self { cache: cache.clone(), by_path: BTreeMap::new() }
    }

    /// Opens the file that `name`, written at `location`, refers to, and changes `name` to that of
    /// its copy in a run folder.
    pub fn import(&mut self, name: &mut String, location: &Location) -> Result<Arc<Source>, Error> {
        let path = location.locate(Path::new(name));
        let (contents, source) = self.cache.read(&path).map_err(|error| error.at(location))?;
        let format = if is_csv(&source) { "csv" } else { "txt" };
        *name = self.attach(path, format, contents);
        Ok(source)
    }

    /// Makes `contents`, which stand for what is at `path`, an input of the run, and returns their
    /// name in a run folder.
    pub fn attach(&mut self, path: PathBuf, extension: &str, contents: Bytes) -> String {
        let packing = if is_packed(&contents) { ".gz" } else { "" };
        let local_name = format!("input-{}.{extension}{packing}", self.by_path.len() + 1);
        self.by_path.entry(path).or_insert((local_name, contents)).0.clone()
    }

    /// Whether a run or a live fabric has been simulated with these files already.
    pub fn are_of_stored_run(&self) -> bool {
        self.cache.is_stored
    }

    /// Returns a file as it is on the disk. That does not make it an input of the run.
    pub fn contents(&self, path: &Path) -> Result<Bytes, Error> {
        self.cache.contents(path)
    }

    /// Lists what is in `folder`, unless it is no folder or the scenario is not trusted with the disk.
    pub fn list(&self, folder: &Path) -> Result<Option<Vec<PathBuf>>, Error> {
        if !matches!(self.cache.reach, DiskAccess::Any) {
            return Ok(None);
        }
        let listed = Path::new(".").join(folder).read_dir().and_then(|entries| {
            entries.map(|entry| Ok(folder.join(entry?.file_name()))).collect::<io::Result<Vec<_>>>()
        });
        match listed {
            Ok(mut paths) => {
                paths.sort();
                Ok(Some(paths))
            }
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
            Err(error) if folder.as_os_str().is_empty() => Err(unreadable(Path::new("."), &error)),
            Err(error) => Err(unreadable(folder, &error)),
        }
    }

    /// Each file's local name, and its contents as they were on disk.
    pub fn into_files(self) -> Vec<(String, Bytes)> {
        self.by_path.into_values().collect()
    }
}

/// Whether a file starts with a CSV header. HPCC's formats have no commas.
pub(crate) fn is_csv(source: &Arc<Source>) -> bool {
    source.lines().next().is_some_and(|line| line.text.contains(','))
}

pub(crate) fn is_packed(contents: &[u8]) -> bool {
    contents.starts_with(GZIP_MAGIC)
}

/// Returns the first `length` bytes of a file, or as many as can be unpacked.
pub(crate) fn head(contents: &[u8], length: usize) -> Vec<u8> {
    if !is_packed(contents) {
        return contents[..length.min(contents.len())].to_vec();
    }
    let mut head = Vec::new();
    // Whoever reads the whole file reports any damage.
    let _ = MultiGzDecoder::new(contents).take(length as u64).read_to_end(&mut head);
    head
}

/// Returns the bytes of a binary file, which are unpacked if it is gzipped.
pub(crate) fn unpack(path: &Path, contents: &Bytes) -> Result<Bytes, Error> {
    if !is_packed(contents) {
        return Ok(contents.clone());
    }
    let mut unpacked = Vec::new();
    match gunzip(contents, most_unpacked(contents), &mut unpacked) {
        Ok(()) => Ok(unpacked.into()),
        Err(error) => Err(error.at(&Location::in_binary(path, format!("byte {}", unpacked.len())))),
    }
}

fn most_unpacked(contents: &[u8]) -> u64 {
    (contents.len() as u64 * MAX_GROWTH).clamp(HARMLESS_BYTES, MAX_BYTES)
}

fn unreadable(path: &Path, error: &io::Error) -> Error {
    let remedy = "check the path; in a scenario file it is relative to that file";
    let is_there = !matches!(error.kind(), NotFound | NotADirectory);
    Error::new(format!("cannot read {}: {error}", path.display()), remedy)
        .of_failed_read(is_there && error.raw_os_error().is_some())
}

fn read_from_disk(path: &Path) -> io::Result<Vec<u8>> {
    let mut file = File::open(path)?;
    // A pipe claims no length, and is read to its end below.
    let (length, mut contents) = (file.metadata()?.len(), Vec::new());
    if (CHUNK_BYTES as u64..=MAX_BYTES).contains(&length) {
        contents = vec![0; length as usize];
        let parsed_chunks = contents.par_chunks_mut(CHUNK_BYTES).enumerate();
        parsed_chunks
            .try_for_each(|(at, parsed)| file.read_exact_at(parsed, (at * CHUNK_BYTES) as u64))?;
        file.seek(SeekFrom::Start(length))?;
    }
    read_at_most(file, MAX_BYTES, &mut contents).map(|()| contents)
}

fn decode(path: &Path, contents: &[u8], most_bytes: u64) -> Result<Arc<Source>, Error> {
    // Prose after the records may be in any encoding. A byte order mark can choose UTF-16.
    let source = |bytes: &[u8]| {
        let (text, ..) = encoding_rs::UTF_8.decode(bytes);
        Source::file(path, text.trim_start_matches(BYTE_ORDER_MARK).to_owned())
    };
    if !is_packed(contents) {
        return Ok(source(contents));
    }
    let mut unpacked = Vec::new();
    match gunzip(contents, most_bytes, &mut unpacked) {
        Ok(()) => Ok(source(&unpacked)),
        Err(error) => Err(error.at(&source(&unpacked).last_line())),
    }
}

/// If the data is damaged, `unpacked` has what came before the damage.
fn gunzip(contents: &[u8], most_bytes: u64, unpacked: &mut Vec<u8>) -> Result<(), Error> {
    read_at_most(MultiGzDecoder::new(contents), most_bytes, unpacked).map_err(|error| {
        if error.kind() == io::ErrorKind::FileTooLarge {
            *unpacked = Vec::new();
            let remedy = "if that is no mistake, unpack it yourself; a plain file may hold 1 GiB";
            return Error::new(format!("once unpacked, {error}"), remedy);
        }
        let problem = format!("the gzip data is truncated or damaged ({error})");
        Error::new(problem, "copy or pack the file again")
    })
}

/// Adds all of `from`, unless `into` would then be longer than `most_bytes`.
fn read_at_most(from: impl Read, most_bytes: u64, into: &mut Vec<u8>) -> io::Result<()> {
    let mut from = from.take(most_bytes - into.len() as u64);
    from.read_to_end(into)?;
    if from.into_inner().read(&mut [0])? == 0 {
        return Ok(());
    }
    let problem = format!("the file holds more than {most_bytes} bytes");
    Err(io::Error::new(io::ErrorKind::FileTooLarge, problem))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unpacking_stops_at_the_limit() {
        let mut packed = Vec::new();
        let spaces = io::repeat(b' ').take(100_000);
        flate2::read::GzEncoder::new(spaces, Default::default()).read_to_end(&mut packed).unwrap();

        assert!(decode(Path::new("bomb.gz"), &packed, 100_000).is_ok());
        let error = decode(Path::new("bomb.gz"), &packed, 99_999).err().unwrap();
        assert_eq!(
            error.to_string(),
            "bomb.gz:1: once unpacked, the file holds more than 99999 bytes"
        );
    }
}

//! The files of a scenario. Each is read once, and kept.

use std::collections::BTreeMap;
use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use fabric_opener::{BYTE_ORDER_MARK, MAX_BYTES, is_packed};

use crate::error::Error;
use crate::shipped;
use crate::source::{Location, Source};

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
        let source = text.map_or_else(|| decode(path, &contents), Ok)?;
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
        let contents =
            fabric_opener::read(path, MAX_BYTES).map_err(|error| unreadable(path, error))?;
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
        let is_in_run_folder = |(path, (local_name, _)): (&PathBuf, &(String, Bytes))| {
            path.ends_with(local_name) && path.with_file_name("summary.json").is_file()
        };
        let is_on_disk = matches!(self.cache.reach, DiskAccess::Any) && !self.by_path.is_empty();
        self.cache.is_stored || (is_on_disk && self.by_path.iter().all(is_in_run_folder))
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
            Err(error) if folder.as_os_str().is_empty() => {
                Err(unreadable(Path::new("."), error.into()))
            }
            Err(error) => Err(unreadable(folder, error.into())),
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

/// Returns the bytes of a binary file, which are unpacked if it is gzipped.
pub(crate) fn unpack(path: &Path, contents: &Bytes) -> Result<Bytes, Error> {
    if !is_packed(contents) {
        return Ok(contents.clone());
    }
    fabric_opener::gunzip(contents, MAX_BYTES).map(Bytes::from).map_err(|error| {
        let place = format!("byte {}", error.unpacked.unwrap_or_default().len());
        Error::new(error.problem, error.remedy).at(&Location::in_binary(path, place))
    })
}

fn decode(path: &Path, contents: &[u8]) -> Result<Arc<Source>, Error> {
    let text = fabric_opener::text_of(contents, MAX_BYTES).map_err(|error| {
        let before = Source::file(path, fabric_opener::decode(&error.unpacked.unwrap_or_default()));
        Error::new(error.problem, error.remedy).at(&before.last_line())
    })?;
    Ok(Source::file(path, text))
}

fn unreadable(path: &Path, error: fabric_opener::Error) -> Error {
    let remedy = "check the path; in a scenario file it is relative to that file";
    Error::new(format!("cannot read {}: {}", path.display(), error.problem), remedy)
        .of_failed_read(error.is_failed_read)
}

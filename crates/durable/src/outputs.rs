//! A command's files in a folder that may hold a user's own.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use blake3::Hash;

use crate::receipts::{self, Receipts, hash_of};
use crate::syncing::sync_those_there;
use crate::{AtomicFile, STAGING_PREFIX, create_dir_all, folder_of, sync_together};

/// How much of a file is examined to recognise it without a receipt.
const RECOGNISED_BYTES: u64 = 1 << 20;

/// The files that one owner, such as a command, keeps in a folder.
///
/// It replaces or removes only a file that the same owner wrote and that nobody has changed since,
/// and never an input. Otherwise it refuses before it changes anything. A file that is empty, or
/// that already holds what is to be written, is no obstacle. Names are relative to the folder.
#[derive(Debug, Clone)]
pub struct Outputs {
    dir: PathBuf,
    owner: &'static str,
    inputs: Vec<PathBuf>,
    recognise: fn(&str) -> bool,
    build: Option<&'static str>,
}

/// Why an output was not written or removed.
#[derive(Debug, thiserror::Error)]
pub enum OutputError {
    /// The file at this path must be kept, for this reason. Nothing has been changed.
    #[error("this would overwrite {0}, which {1}; move it, or write to another place")]
    Refused(PathBuf, String),
    /// The file system failed at this path.
    #[error("cannot write {0}: {1}")]
    Failed(PathBuf, io::Error),
}

type Result<T, E = OutputError> = std::result::Result<T, E>;

impl Outputs {
    /// The outputs of `owner` in `dir`, which need not exist yet.
    pub fn new(dir: &Path, owner: &'static str) -> Self {
        Self { dir: dir.to_owned(), owner, inputs: Vec::new(), recognise: |_| false, build: None }
    }

    /// The outputs of `owner` in the folder of `file`, and the name that `file` has there.
    pub fn beside<'a>(file: &'a Path, owner: &'static str) -> Result<(Self, &'a Path)> {
        let name = file.file_name().filter(|_| !file.to_string_lossy().ends_with('/'));
        let name = name.ok_or_else(|| refusal(file, "is not a plain file"))?;
        Ok((Self::new(file.parent().unwrap_or(file), owner), Path::new(name)))
    }

    /// Keeps the files that the command has read, under whatever names.
    #[must_use]
    pub fn with_inputs(mut self, inputs: impl IntoIterator<Item = PathBuf>) -> Self {
        self.inputs.extend(inputs);
        self
    }

    /// Also takes a file for the owner's if its name has no receipt and `recognise` accepts its
    /// first mebibyte. That is for files which can be made again, and which an earlier version of
    /// the program wrote or a user copied without the receipts. Nothing shows whether such a file
    /// has been edited, so it is moved to a name such as `report.kept-1.html`, and never lost.
    #[must_use]
    pub fn recognising(self, recognise: fn(&str) -> bool) -> Self {
        Self { recognise, ..self }
    }

    /// Notes that this `build` of the program writes the files. Another build may give other results, so what one
    /// of those wrote is moved to a name such as `report.kept-1.html`, and never replaced or removed.
    #[must_use]
    pub fn by_build(self, build: &'static str) -> Self {
        Self { build: Some(build), ..self }
    }

    /// Whether the file `name` is there, and is not known to be from the build of [`Self::by_build`].
    pub fn is_of_other_build(&self, name: &Path) -> bool {
        self.present(name).is_ok_and(|it| self.is_foreign(name, it, &Receipts::read(&self.dir)))
    }

    /// Refuses unless each of these files could be written now, whatever its contents.
    pub fn check(&self, names: &[impl AsRef<Path>]) -> Result<()> {
        self.examine(names.iter().map(|name| (name.as_ref(), None))).map(drop)
    }

    /// Refuses if the folder `name` is a link or is reached through one. It could lead to anybody's files.
    pub fn check_no_link(&self, name: &Path) -> Result<()> {
        let parts = name.ancestors().filter(|part| *part != "");
        let link = parts.map(|part| self.dir.join(part)).filter(|path| path.is_symlink()).last();
        link.map_or(Ok(()), |link| Err(refusal(&link, "is a symbolic link")))
    }

    /// Refuses unless each of these files could be written now, with these contents.
    pub fn check_contents(&self, files: &[(impl AsRef<Path>, impl AsRef<[u8]>)]) -> Result<()> {
        let hashes =
            files.iter().map(|(name, it)| (name.as_ref(), Some(blake3::hash(it.as_ref()))));
        self.examine(hashes).map(drop)
    }

    /// Writes files durably, with the folders above them. They get their names in order, and only
    /// once all are whole, so a full disk leaves the earlier ones. A `.sh` file is made executable.
    pub fn write(&self, files: &[(impl AsRef<Path>, impl AsRef<[u8]>)]) -> Result<()> {
        let hashes = files.iter().map(|(name, it)| (name.as_ref(), blake3::hash(it.as_ref())));
        let hashes = Vec::from_iter(hashes);
        let (present, receipts) =
            self.examine(hashes.iter().map(|&(name, it)| (name, Some(it))))?;
        let (mut staged, mut owned, mut folders) = (Vec::new(), Vec::new(), BTreeSet::new());
        let (mut unsynced, mut replaced) = (Vec::new(), Vec::new());
        for ((&(name, hash), (_, contents)), present) in hashes.iter().zip(files).zip(present) {
            let path = self.dir.join(name);
            folders.insert(folder_of(&path).to_owned());
            if present != Some(hash) {
                replaced.push((name, present));
                let file = stage(&path).and_then(|file| file.with(contents.as_ref()));
                staged.push((file.map_err(failed(&path))?.close(), path));
            } else {
                // Whoever put it there may not have synced it.
                unsynced.push(path);
            }
            // A user's file does not become ours by holding what we would have written.
            if present != Some(hash) || !receipts.owners(name, hash).is_empty() {
                owned.push((name, hash));
            }
        }
        // If another command removes a file that was right already, that comes after this write.
        let right_already = unsynced.clone();
        unsynced.extend(staged.iter().map(|(staged, _)| staged.to_path_buf()));
        sync_those_there(&unsynced, &right_already).map_err(failed(self.dir()))?;
        for (name, present) in replaced {
            self.keep_unless_known(name, present, &receipts)?;
        }
        self.add_receipts(&receipts, &owned)?;
        for (staged, path) in staged {
            staged.persist(&path).map_err(io::Error::from).map_err(failed(&path))?;
        }
        sync_together(&Vec::from_iter(folders)).map_err(failed(self.dir()))
    }

    /// Writes one file durably, which `fill` makes piece by piece. The folder must exist.
    pub fn write_with<E: From<OutputError>>(
        &self,
        name: &Path,
        fill: impl FnOnce(&AtomicFile) -> Result<(), E>,
    ) -> Result<(), E> {
        self.check(&[name])?;
        let path = self.dir.join(name);
        let staged = AtomicFile::replacing(&path).map_err(failed(&path))?;
        fill(&staged)?;
        let hash = hash_of(staged.staged_path()).map_err(failed(&path))?;
        // Filling may take long, and a user may have put something there meanwhile.
        let (present, receipts) = self.examine([(name, None)])?;
        self.keep_unless_known(name, present[0], &receipts)?;
        self.add_receipts(&receipts, &[(name, hash)])?;
        Ok(staged.commit().map_err(failed(&path))?)
    }

    /// Durably removes those of these files that are there, in order.
    pub fn remove(&self, names: &[impl AsRef<Path>]) -> Result<()> {
        let (present, receipts) = self.examine(names.iter().map(|name| (name.as_ref(), None)))?;
        names.iter().zip(present).try_for_each(|(name, present)| {
            self.keep_unless_known(name.as_ref(), present, &receipts)?;
            let path = self.dir.join(name);
            crate::remove_file(&path).map_err(failed(&path))
        })
    }

    /// Durably moves those of these files that are there to names such as `report.kept-1.html`.
    pub fn keep(&self, names: &[impl AsRef<Path>]) -> Result<()> {
        let (present, _) = self.examine(names.iter().map(|name| (name.as_ref(), None)))?;
        names.iter().zip(present).try_for_each(|(name, it)| self.move_aside(name.as_ref(), it))
    }

    /// Whether something was written under this `name`, and it never had these `contents`.
    pub fn has_changed(&self, name: &Path, contents: &[u8]) -> bool {
        let receipts = Receipts::read(&self.dir);
        receipts.has(name) && receipts.owners(name, blake3::hash(contents)).is_empty()
    }

    /// The names of the files directly in the folder that the owner wrote and nobody has changed.
    pub fn written(&self) -> Result<Vec<PathBuf>> {
        let receipts = Receipts::read(&self.dir);
        let is_ours = |name: &PathBuf| {
            let present = receipts.has(name).then(|| self.present(name).ok()?).flatten();
            present.is_some_and(|hash| receipts.owners(name, hash).contains(&self.owner))
        };
        Ok(self.names()?.into_iter().filter(is_ours).collect())
    }

    /// The names of all that is directly in the folder, but for the receipts and staged files.
    pub fn names(&self) -> Result<Vec<PathBuf>> {
        let entries = match fs::read_dir(self.dir()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.and_then(Iterator::collect::<io::Result<Vec<_>>>),
        };
        let names = entries.map_err(failed(self.dir()))?.into_iter().map(|it| it.file_name());
        let names = names.filter(|name| {
            !receipts::is_receipts(name) && !name.to_string_lossy().starts_with(STAGING_PREFIX)
        });
        Ok(Vec::from_iter(BTreeSet::from_iter(names.map(PathBuf::from))))
    }

    /// Writes receipts for all the files of a folder that the owner has just made and filled.
    pub fn adopt_all(&self) -> Result<()> {
        let (names, mut files) = (self.names()?, Vec::new());
        for name in &names {
            files.extend(self.present(name)?.map(|hash| (name.as_path(), hash)));
        }
        self.add_receipts(&Receipts::read(&self.dir), &files)
    }

    /// A bare file name has an empty path for its folder.
    fn dir(&self) -> &Path {
        if self.dir == Path::new("") { Path::new(".") } else { &self.dir }
    }

    fn add_receipts(&self, receipts: &Receipts, files: &[(&Path, Hash)]) -> Result<()> {
        let path = self.dir.join(receipts::FILE);
        receipts.add(self.dir(), self.owner, self.build, files).map_err(failed(&path))
    }

    /// Moves the file `name`, whose hash is `present`, aside if it was only recognised or is another build's.
    /// That must come before the name's first receipt, or a crash would leave a file that seems to have been edited.
    fn keep_unless_known(
        &self,
        name: &Path,
        present: Option<Hash>,
        receipts: &Receipts,
    ) -> Result<()> {
        let is_known = receipts.has(name) && !self.is_foreign(name, present, receipts);
        if is_known { Ok(()) } else { self.move_aside(name, present) }
    }

    fn is_foreign(&self, name: &Path, present: Option<Hash>, receipts: &Receipts) -> bool {
        self.build.zip(present).is_some_and(|(build, hash)| !receipts.is_by(build, name, hash))
    }

    fn move_aside(&self, name: &Path, present: Option<Hash>) -> Result<()> {
        if present.is_none_or(|hash| hash == blake3::hash(b"")) {
            return Ok(());
        }
        let path = self.dir.join(name);
        let contents = match fs::read(&path) {
            // Another command has kept and removed it.
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            read => read.map_err(failed(&path))?,
        };
        let extension = name.extension().unwrap_or_default().to_string_lossy();
        for number in 1_u32.. {
            let kept = name.with_extension(format!("kept-{number}.{extension}"));
            let path = self.dir.join(&kept);
            match crate::write_new(&path, &contents) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                    return Err(OutputError::Failed(path, error));
                }
                Err(_) if self.present(&kept).ok().flatten() != present => {}
                _ => break,
            }
        }
        crate::remove_file(&path).map_err(failed(&path))
    }

    /// Refuses unless each name may get new contents, whose hash is given if it is known. Returns
    /// the hash of what each holds now.
    fn examine<'a>(
        &self,
        files: impl IntoIterator<Item = (&'a Path, Option<Hash>)>,
    ) -> Result<(Vec<Option<Hash>>, Receipts)> {
        let files = Vec::from_iter(files);
        let present = files.iter().map(|(name, _)| self.present(name));
        let present = present.collect::<Result<Vec<_>>>()?;
        // Another command may be writing here. It adds a receipt before its file appears, so
        // receipts that are read after the files lack none of them.
        let receipts = Receipts::read(&self.dir);
        for (&(name, new), &present) in files.iter().zip(&present) {
            if let Some(hash) = present.filter(|_| present != new)
                && let Some(reason) = self.reason_to_keep(name, hash, &receipts)
            {
                return Err(refusal(&self.dir.join(name), &reason));
            }
        }
        Ok((present, receipts))
    }

    /// The hash of the file `name`, if there is one. A link is refused, in any part of the name.
    fn present(&self, name: &Path) -> Result<Option<Hash>> {
        let mut path = self.dir.clone();
        let mut parts = name.components().peekable();
        while let Some(part) = parts.next() {
            path.push(part);
            let found = match path.symlink_metadata() {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                found => found.map_err(failed(&path))?,
            };
            match parts.peek() {
                None if !found.is_file() => return Err(refusal(&path, "is not a plain file")),
                Some(_) if !found.is_dir() => return Err(refusal(&path, "is not a plain folder")),
                _ => {}
            }
        }
        match hash_of(&path) {
            // Another command has just removed it.
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            hash => hash.map(Some).map_err(failed(&path)),
        }
    }

    fn reason_to_keep(&self, name: &Path, hash: Hash, receipts: &Receipts) -> Option<String> {
        let path = self.dir.join(name);
        let identity = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
        let own = identity(&path);
        let owners = receipts.owners(name, hash);
        if own.is_some() && self.inputs.iter().any(|input| identity(input) == own) {
            Some("is an input of this command".into())
        } else if let Some(other) = owners.iter().find(|&&owner| owner != self.owner) {
            Some(format!("belongs to the output of `{}`", other.escape_debug()))
        } else if !owners.is_empty() || hash == blake3::hash(b"") {
            None
        } else if receipts.has(name) {
            Some("has been changed since it was written".into())
        } else if start_of(&path).is_ok_and(|start| (self.recognise)(&start)) || !path.exists() {
            None
        } else {
            Some("this command is not known to have written".into())
        }
    }
}

fn stage(path: &Path) -> io::Result<AtomicFile> {
    create_dir_all(folder_of(path))?;
    let is_script = path.extension() == Some("sh".as_ref());
    AtomicFile::with_mode(path, if is_script { 0o777 } else { 0o666 })
}

fn start_of(path: &Path) -> io::Result<String> {
    let mut start = Vec::new();
    File::open(path)?.take(RECOGNISED_BYTES).read_to_end(&mut start)?;
    Ok(String::from_utf8_lossy(&start).into_owned())
}

fn refusal(path: &Path, reason: &str) -> OutputError {
    OutputError::Refused(path.to_owned(), reason.to_owned())
}

fn failed(path: &Path) -> impl FnOnce(io::Error) -> OutputError {
    move |cause| OutputError::Failed(path.to_owned(), cause)
}

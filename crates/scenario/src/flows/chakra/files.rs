//! Finds the files of a set of traces, which are called `PREFIX.RANK.et`.
//!
//! A job can have thousands of ranks, so its traces travel with a run as one tar archive. Such an
//! archive can therefore be read as well.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};

use bytes::Bytes;

use crate::error::Error;
use crate::inputs::{self, Inputs};
use crate::source::Location;

/// A tar header has this size, and this text at this offset.
const TAR_HEADER_BYTES: usize = 512;
const TAR_MAGIC: (&[u8], usize) = (b"ustar", 257);

/// One rank's trace, as it is on the disk.
pub(in crate::flows) struct TraceFile {
    pub path: PathBuf,
    pub contents: Bytes,
}

/// Returns the trace of each rank, if `name` is a trace, their prefix, their folder or an archive of
/// them. It then changes `name` to that of their archive in a run folder.
pub(in crate::flows) fn import(
    name: &mut String,
    location: &Location,
    inputs: &mut Inputs,
) -> Result<Option<Vec<TraceFile>>, Error> {
    let path = location.locate(Path::new(name));
    let Some(files) = find(&path, inputs).map_err(|error| error.at(location))? else {
        return Ok(None);
    };
    *name = inputs.attach(path, "tar", pack(&files));
    Ok(Some(files))
}

fn find(path: &Path, inputs: &Inputs) -> Result<Option<Vec<TraceFile>>, Error> {
    let with_prefix = |wanted: &str| -> Result<Vec<PathBuf>, Error> {
        let mut siblings = inputs.list(path.parent().unwrap_or(path))?.unwrap_or_default();
        siblings.retain(|it| prefix_and_rank(it).is_some_and(|it| it.0 == wanted));
        Ok(siblings)
    };
    let contents = inputs.contents(path);
    let listed = if contents.is_ok() { None } else { inputs.list(path)? };
    let paths = match (listed, contents) {
        (Some(paths), _) => paths,
        (None, Ok(contents)) => {
            let head = fabric_opener::head(&contents, TAR_HEADER_BYTES);
            if is_archive(&head) {
                return in_rank_order(path, members(path, &contents)?).map(Some);
            }
            if !is_trace(&head) && prefix_and_rank(path).is_none() {
                return Ok(None);
            }
            let paths = prefix_and_rank(path).map_or(Ok(Vec::new()), |it| with_prefix(it.0))?;
            if paths.len() <= 1 {
                return Ok(Some(vec![TraceFile { path: path.to_owned(), contents }]));
            }
            paths
        }
        (None, Err(error)) => {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            Some(with_prefix(&name)?).filter(|paths| !paths.is_empty()).ok_or(error)?
        }
    };
    let mut total_bytes = 0;
    let read = |path: PathBuf| {
        let contents = inputs.contents(&path)?;
        total_bytes += (contents.len() + 2 * TAR_HEADER_BYTES) as u64;
        if total_bytes > fabric_opener::MAX_BYTES {
            return Err(Error::new("the traces hold over 1 GiB in all", "gzip each of them"));
        }
        Ok(TraceFile { path, contents })
    };
    let traces = paths.into_iter().filter(|path| prefix_and_rank(path).is_some());
    in_rank_order(path, traces.map(read).collect::<Result<_, _>>()?).map(Some)
}

/// Whether a file begins with the length of a `GlobalMetadata` and then one of its two fields. A
/// text can begin like that too, but it has no control characters.
fn is_trace(head: &[u8]) -> bool {
    let mut rest = head;
    let has_metadata = match prost::decode_length_delimiter(&mut rest) {
        Ok(0) => !rest.is_empty(),
        Ok(_) => matches!(rest.first(), Some(0x0a | 0x12)),
        Err(_) => false,
    };
    has_metadata
        && head.iter().take(32).any(|it| it.is_ascii_control() && !it.is_ascii_whitespace())
}

fn prefix_and_rank(path: &Path) -> Option<(&str, u32)> {
    let name = path.file_name()?.to_str()?;
    let stem = name.strip_suffix(".gz").unwrap_or(name).strip_suffix(".et")?;
    let (prefix, rank) = stem.rsplit_once('.')?;
    // macOS adds a hidden file of attributes for each file that it copies.
    Some((prefix, rank.parse().ok()?)).filter(|_| !name.starts_with("._"))
}

/// Checks that the `files`, which are all named as traces, are those of the ranks from 0 on.
fn in_rank_order(place: &Path, files: Vec<TraceFile>) -> Result<Vec<TraceFile>, Error> {
    let set_of = |file: &TraceFile| {
        let prefix = prefix_and_rank(&file.path).expect("it is named as a trace").0;
        file.path.with_file_name(prefix)
    };
    let Some(set) = files.first().map(set_of) else {
        let problem = format!("{} holds no Chakra trace", place.display());
        return Err(Error::new(problem, "name each rank's trace PREFIX.RANK.et"));
    };
    if let Some(other) = files.iter().map(set_of).find(|other| *other != set) {
        let (set, other) = (set.display(), other.display());
        let problem = format!("there are several sets of traces, such as {set} and {other}");
        return Err(Error::new(problem, "name one by its prefix, or by one of its files"));
    }
    let mut by_rank = BTreeMap::new();
    for file in files {
        let rank = prefix_and_rank(&file.path).expect("it is named as a trace").1;
        if by_rank.insert(rank, file).is_some() {
            let problem = format!("{} has two traces of rank {rank}", set.display());
            return Err(Error::new(problem, "remove one"));
        }
    }
    if let Some((missing, later)) = (0..).zip(by_rank.keys()).find(|(wanted, rank)| wanted != *rank)
    {
        let problem =
            format!("there is a trace of rank {later}, but no {}.{missing}.et", set.display());
        return Err(Error::new(problem, "add the trace of every rank, counting from 0"));
    }
    Ok(by_rank.into_values().collect())
}

fn is_archive(head: &[u8]) -> bool {
    head.get(TAR_MAGIC.1..).is_some_and(|rest| rest.starts_with(TAR_MAGIC.0))
}

/// Returns the files that are named as traces in a tar archive, or in several that were joined.
fn members(path: &Path, contents: &Bytes) -> Result<Vec<TraceFile>, Error> {
    let (mut rest, mut files, mut is_unpacked) = (contents.clone(), Vec::new(), false);
    while !rest.is_empty() {
        // Only one layer is unpacked, so that the limit on unpacked bytes holds for the whole file.
        if fabric_opener::is_packed(&rest) && !std::mem::replace(&mut is_unpacked, true) {
            rest = inputs::unpack(path, &rest)?;
        }
        if !is_archive(&rest) {
            let (path, bytes) = (path.display(), rest.len());
            let problem = format!("{bytes} bytes that are no archive follow the archive in {path}");
            return Err(Error::new(problem, "pack all the traces into one archive"));
        }
        let end = add_members(path, &rest, &mut files)?;
        let zeros = rest[end..].iter().take_while(|&&byte| byte == 0).count();
        rest = rest.slice(end + zeros..);
    }
    Ok(files)
}

/// Adds the traces of the archive with which `archive` begins, and returns where that one ends.
fn add_members(path: &Path, archive: &Bytes, files: &mut Vec<TraceFile>) -> Result<usize, Error> {
    let damaged = |error: std::io::Error| {
        let problem = format!("the archive {} is truncated or damaged ({error})", path.display());
        Error::new(problem, "copy or pack it again")
    };
    // A whole archive ends with a header of zeros, but the library also takes the end of its input for
    // the end. So it is given a spare header of zeros, which it reads only if the archive has none.
    let (mut unread, mut spare) = (&archive[..], &[0; TAR_HEADER_BYTES][..]);
    for entry in
        tar::Archive::new(Read::chain(&mut unread, &mut spare)).entries().map_err(damaged)?
    {
        let entry = entry.map_err(damaged)?;
        let name = entry.path().map_err(damaged)?;
        let path = path.join(name.strip_prefix("/").unwrap_or(&name));
        if prefix_and_rank(&path).is_none() {
            continue;
        }
        let start = entry.raw_file_position() as usize;
        let end = start.saturating_add(entry.size() as usize);
        if !entry.header().entry_type().is_file() || end > archive.len() {
            let problem = format!("{} is not a whole, plain file", path.display());
            return Err(damaged(std::io::Error::other(problem)));
        }
        files.push(TraceFile { path, contents: archive.slice(start..end) });
    }
    if spare.len() < TAR_HEADER_BYTES {
        return Err(damaged(std::io::Error::other("it lacks the zeros that end an archive")));
    }
    Ok(archive.len() - unread.len())
}

/// The archive depends on nothing but the contents of the `files`, so that equal traces give equal runs.
fn pack(files: &[TraceFile]) -> Bytes {
    let mut archive = tar::Builder::new(Vec::new());
    for (rank, TraceFile { contents, .. }) in files.iter().enumerate() {
        let mut header = tar::Header::new_ustar();
        header.set_size(contents.len() as u64);
        header.set_mode(0o644);
        let packing = if fabric_opener::is_packed(contents) { ".gz" } else { "" };
        let name = format!("trace.{rank}.et{packing}");
        archive.append_data(&mut header, name, &contents[..]).expect("memory can be written");
    }
    archive.into_inner().expect("memory can be written").into()
}

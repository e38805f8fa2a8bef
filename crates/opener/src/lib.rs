//! Opens a user's file for any reader. It limits the size, unpacks gzip and decodes text.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;

use flate2::read::MultiGzDecoder;
use rayon::prelude::*;

/// The most that a file may hold, before or after it is unpacked.
pub const MAX_BYTES: u64 = 1 << 30;
/// A packed file may grow by this factor, or to this size. Flow files grow tenfold, and a bomb a
/// thousandfold.
const MAX_GROWTH: u64 = 100;
const HARMLESS_BYTES: u64 = 16 << 20;
/// A large file is read in parallel, in chunks of this size.
const CHUNK_BYTES: usize = 2 << 20;
/// Some editors begin a file with this. It is no part of the text.
pub const BYTE_ORDER_MARK: char = '\u{feff}';
const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];

/// Why a file could not be opened. Each reader adds the path, in its own kind of error.
#[derive(Debug)]
pub struct Error {
    /// What is wrong.
    pub problem: String,
    /// What to do about it.
    pub remedy: &'static str,
    /// Whether the system failed to read a file that is there, so that the file may well be sound.
    pub is_failed_read: bool,
    /// If the file could not be unpacked, this is what came before any damage.
    pub unpacked: Option<Vec<u8>>,
}

impl Error {
    /// Returns the line at which unpacking failed, if it did.
    pub fn line(&self) -> Option<usize> {
        Some(self.unpacked.as_ref()?.split(|&byte| byte == b'\n').count())
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        let is_there =
            !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory);
        let is_failed_read = is_there && error.raw_os_error().is_some();
        Self {
            problem: error.to_string(),
            remedy: "check the path",
            is_failed_read,
            unpacked: None,
        }
    }
}

/// Returns the text of a file, which may be gzipped. It may hold `most_bytes`, which is [`MAX_BYTES`] unless files
/// of its kind are always small. A pipe is read to its end.
pub fn read_text(path: &Path, most_bytes: u64) -> Result<String, Error> {
    text_of(&read(path, most_bytes)?, most_bytes)
}

/// Refuses a pipe or a device at a `path` that was only found in a folder, since nobody may ever write to it.
pub fn refuse_stray_pipe(path: &Path) -> Result<(), Error> {
    if path.metadata().is_ok_and(|it| !it.is_file()) {
        return Err(io::Error::other("this is not a plain file").into());
    }
    Ok(())
}

/// Returns whether a file is gzipped.
pub fn is_packed(contents: &[u8]) -> bool {
    contents.starts_with(GZIP_MAGIC)
}

/// Returns the first `length` bytes of a file, or as many as can be unpacked.
pub fn head(contents: &[u8], length: usize) -> Vec<u8> {
    if !is_packed(contents) {
        return contents[..length.min(contents.len())].to_vec();
    }
    let mut head = Vec::new();
    // Whoever reads the whole file reports any damage.
    let _ = MultiGzDecoder::new(contents).take(length as u64).read_to_end(&mut head);
    head
}

/// Returns a file as it is on the disk, unless it holds more than `most_bytes`.
pub fn read(path: &Path, most_bytes: u64) -> Result<Vec<u8>, Error> {
    let mut file = File::open(path)?;
    // A pipe claims no length, and is read to its end below.
    let (length, mut contents) = (file.metadata()?.len(), Vec::new());
    if length > most_bytes {
        return Err(too_large(most_bytes).into());
    }
    if length >= CHUNK_BYTES as u64 {
        contents = vec![0; length as usize];
        let parsed_chunks = contents.par_chunks_mut(CHUNK_BYTES).enumerate();
        parsed_chunks
            .try_for_each(|(at, parsed)| file.read_exact_at(parsed, (at * CHUNK_BYTES) as u64))?;
        file.seek(SeekFrom::Start(length))?;
    }
    read_at_most(file, most_bytes, &mut contents)?;
    Ok(contents)
}

/// Returns the text of a file with these `contents`, as [`read_text`] does.
pub fn text_of(contents: &[u8], most_bytes: u64) -> Result<String, Error> {
    Ok(if is_packed(contents) { decode(&gunzip(contents, most_bytes)?) } else { decode(contents) })
}

/// Decodes UTF-8, or UTF-16 after a byte order mark. Other bytes are replaced, since prose may be in any encoding.
pub fn decode(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.trim_start_matches(BYTE_ORDER_MARK).to_owned()
}

/// Unpacks gzipped `contents`, unless they grow implausibly or to more than `most_bytes`.
pub fn gunzip(contents: &[u8], most_bytes: u64) -> Result<Vec<u8>, Error> {
    let most_bytes = (contents.len() as u64 * MAX_GROWTH).max(HARMLESS_BYTES).min(most_bytes);
    let mut unpacked = Vec::new();
    let (problem, remedy) =
        match read_at_most(MultiGzDecoder::new(contents), most_bytes, &mut unpacked) {
            Ok(()) => return Ok(unpacked),
            Err(error) if error.kind() == io::ErrorKind::FileTooLarge => {
                unpacked = Vec::new();
                let remedy =
                    "if that is no mistake, unpack it yourself; a plain file may hold 1 GiB";
                (format!("once unpacked, {error}"), remedy)
            }
            Err(error) => (
                format!("the gzip data is truncated or damaged ({error})"),
                "copy or pack the file again",
            ),
        };
    Err(Error { problem, remedy, is_failed_read: false, unpacked: Some(unpacked) })
}

/// Adds all of `from`, unless `into` would then be longer than `most_bytes`.
fn read_at_most(from: impl Read, most_bytes: u64, into: &mut Vec<u8>) -> io::Result<()> {
    let mut from = from.take(most_bytes - into.len() as u64);
    from.read_to_end(into)?;
    if from.into_inner().read(&mut [0])? == 0 {
        return Ok(());
    }
    Err(too_large(most_bytes))
}

fn too_large(most_bytes: u64) -> io::Error {
    let problem = format!("the file holds more than {most_bytes} bytes");
    io::Error::new(io::ErrorKind::FileTooLarge, problem)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unpacking_stops_at_the_limit() {
        let mut packed = Vec::new();
        let spaces = io::repeat(b' ').take(100_000);
        flate2::read::GzEncoder::new(spaces, Default::default()).read_to_end(&mut packed).unwrap();

        assert!(text_of(&packed, 100_000).is_ok());
        let error = text_of(&packed, 99_999).unwrap_err();
        assert_eq!(error.problem, "once unpacked, the file holds more than 99999 bytes");
        assert_eq!(error.line(), Some(1));
    }
}

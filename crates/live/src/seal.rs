//! Checksums for what a node keeps on its disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};

const CHECKSUM_BYTES: usize = 8;
/// It divides a sector, so a number at a multiple of it is never torn.
pub(crate) const NUMBER_BYTES: usize = size_of::<u64>() + CHECKSUM_BYTES;

pub(crate) fn checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(body).as_bytes().first_chunk().expect("it has 32")
}

/// `body`, and then its checksum.
pub(crate) fn close(body: &[u8]) -> Vec<u8> {
    [body, &checksum(body)].concat()
}

/// The body, if it is as it was closed.
pub(crate) fn open(sealed: &[u8]) -> Option<&[u8]> {
    let (body, sum) = sealed.split_last_chunk()?;
    (checksum(body) == *sum).then_some(body)
}

/// A value as a whole file.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    close(&postcard::to_stdvec(value).expect("it is plain data"))
}

/// The value, if its file is as it was written.
pub(crate) fn decode<'a, T: Deserialize<'a>>(sealed: &'a [u8]) -> Option<T> {
    postcard::from_bytes(open(sealed)?).ok()
}

/// Overwrites the start of a file.
pub(crate) fn write_numbers(file: &File, numbers: impl IntoIterator<Item = u64>) -> io::Result<()> {
    let sealed = numbers.into_iter().flat_map(|number| close(&number.to_le_bytes()));
    file.write_all_at(&Vec::from_iter(sealed), 0)
}

/// The number at the start of `bytes`, if it is sound.
pub(crate) fn read_number(bytes: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(open(bytes.get(..NUMBER_BYTES)?)?.try_into().ok()?))
}

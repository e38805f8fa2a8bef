//! Checksums for what a node keeps on its disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};

pub(crate) const CHECKSUM_BYTES: usize = 8;
/// It divides a sector, so a number at a multiple of it is never torn.
pub(crate) const NUMBER_BYTES: usize = size_of::<u64>() + CHECKSUM_BYTES;

pub(crate) fn compute(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(body).as_bytes().first_chunk().expect("it has 32")
}

/// Returns `body` followed by its checksum.
pub(crate) fn append(body: &[u8]) -> Vec<u8> {
    [body, &compute(body)].concat()
}

/// Returns the bytes before the checksum, if the checksum matches them.
pub(crate) fn verify(checksummed: &[u8]) -> Option<&[u8]> {
    let (body, sum) = checksummed.split_last_chunk()?;
    (compute(body) == *sum).then_some(body)
}

/// A value as a whole file.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    append(&postcard::to_stdvec(value).expect("it is plain data"))
}

/// The value, if its file is as it was written.
pub(crate) fn decode<'a, T: Deserialize<'a>>(checksummed: &'a [u8]) -> Option<T> {
    postcard::from_bytes(verify(checksummed)?).ok()
}

/// Overwrites the start of a file.
pub(crate) fn write_numbers(file: &File, numbers: impl IntoIterator<Item = u64>) -> io::Result<()> {
    file.write_all_at(&encode_numbers(numbers), 0)
}

/// Returns the `numbers`, each with a checksum of its own.
pub(crate) fn encode_numbers(numbers: impl IntoIterator<Item = u64>) -> Vec<u8> {
    numbers.into_iter().flat_map(|number| append(&number.to_le_bytes())).collect()
}

/// The number at the start of `bytes`, if it is valid.
pub(crate) fn read_number(bytes: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(verify(bytes.get(..NUMBER_BYTES)?)?.try_into().ok()?))
}

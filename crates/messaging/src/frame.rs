//! A value with its length and checksum, as the journal and datagrams hold it.
//!
//! The length has a checksum of its own, so that a damaged one never passes for a short file.

use serde::Serialize;
use serde::de::DeserializeOwned;

pub const HEADER_BYTES: usize = 12;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_extend(value, vec![0; HEADER_BYTES]).expect("it is plain data");
    let (header, body) = frame.split_at_mut(HEADER_BYTES);
    let length = u32::try_from(body.len()).expect("the limits are far below 4 GiB").to_le_bytes();
    let [of_length, of_body] = [&length, &*body].map(|part| crc32fast::hash(part).to_le_bytes());
    header.copy_from_slice([length, of_length, of_body].as_flattened());
    frame
}

/// How long the frame at the start of `bytes` should be, if its header is valid.
pub fn length(bytes: &[u8]) -> Option<usize> {
    let ([length, checksum, _, ..], _) = bytes.as_chunks() else { return None };
    let is_valid = crc32fast::hash(length).to_le_bytes() == *checksum;
    is_valid.then(|| HEADER_BYTES + u32::from_le_bytes(*length) as usize)
}

/// The value at the start of `bytes` and the length of its frame, if that is whole and valid.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, usize)> {
    let length = length(bytes)?;
    let (header, body) = bytes.get(..length)?.split_at(HEADER_BYTES);
    if !header.ends_with(&crc32fast::hash(body).to_le_bytes()) {
        return None;
    }
    Some((postcard::from_bytes(body).ok()?, length))
}

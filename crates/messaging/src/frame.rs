//! A value with its length and checksum, as the journal and datagrams hold it.
//!
//! The length has a checksum of its own, so that a damaged one never passes for a short file. A
//! snapshot grows with every message, so its length may not fit into the header's 32 bits. The
//! header then says [`LONG`], and is followed by a length of 64 bits and that length's checksum.

use std::io::{self, Read};

use serde::Serialize;
use serde::de::DeserializeOwned;

const HEADER_BYTES: usize = 12;
const LONG: [u8; 4] = [u8::MAX; 4];

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let frame = postcard::to_extend(value, vec![0; HEADER_BYTES]).expect("it is plain data");
    let length = u32::try_from(frame.len() - HEADER_BYTES).map_or(LONG, u32::to_le_bytes);
    with_header(frame, length)
}

/// Fills in the room for a header with which `frame` begins.
fn with_header(mut frame: Vec<u8>, length: [u8; 4]) -> Vec<u8> {
    let (header, body) = frame.split_at_mut(HEADER_BYTES);
    header.copy_from_slice([length, checksum(&length), checksum(body)].as_flattened());
    if length == LONG {
        let length = (body.len() as u64).to_le_bytes();
        frame.splice(HEADER_BYTES..HEADER_BYTES, length.into_iter().chain(checksum(&length)));
    }
    frame
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    crc32fast::hash(bytes).to_le_bytes()
}

/// How many bytes come before the value in the frame at the start of `bytes`.
fn body_offset(bytes: &[u8]) -> usize {
    if bytes.starts_with(&LONG) { 2 * HEADER_BYTES } else { HEADER_BYTES }
}

/// How long the frame at the start of `bytes` should be, if its header is valid.
pub fn length(bytes: &[u8]) -> Option<usize> {
    let ([short, of_short, _, ..], _) = bytes.as_chunks() else { return None };
    if checksum(short) != *of_short {
        return None;
    }
    if *short != LONG {
        return Some(HEADER_BYTES + u32::from_le_bytes(*short) as usize);
    }
    let (long, rest) = bytes[HEADER_BYTES..].split_first_chunk()?;
    let length = usize::try_from(u64::from_le_bytes(*long)).ok()?;
    length.checked_add(body_offset(bytes)).filter(|_| rest.starts_with(&checksum(long)))
}

/// The value at the start of `bytes` and the length of its frame, if that is whole and valid.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, usize)> {
    let length = length(bytes)?;
    let (header, body) = bytes.get(..length)?.split_at(body_offset(bytes));
    if !header[..HEADER_BYTES].ends_with(&checksum(body)) {
        return None;
    }
    Some((postcard::from_bytes(body).ok()?, length))
}

/// Reads one frame, and nothing beyond it.
pub fn read<T: DeserializeOwned>(mut reader: impl Read) -> io::Result<T> {
    let mut bytes = vec![0; HEADER_BYTES];
    reader.read_exact(&mut bytes)?;
    bytes.resize(body_offset(&bytes), 0);
    reader.read_exact(&mut bytes[HEADER_BYTES..])?;
    let length = length(&bytes).ok_or(io::ErrorKind::InvalidData)?;
    reader.take((length - bytes.len()) as u64).read_to_end(&mut bytes)?;
    Ok(decode(&bytes).ok_or(io::ErrorKind::InvalidData)?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_with_a_long_length_is_read_unless_it_is_cut_short_or_has_any_bit_flipped() {
        let frame = with_header(encode(&"text"), LONG);
        assert_eq!(decode(&frame), Some(("text".to_owned(), frame.len())));
        let mut two = &frame.repeat(2)[..];
        assert_eq!([(); 2].map(|()| read::<String>(&mut two).unwrap()), ["text"; 2]);
        for bit in 0..frame.len() * 8 {
            let mut damaged = frame.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(length(&damaged).is_none_or(|length| length == frame.len()));
            assert!([&damaged, &frame[..bit / 8]].iter().all(|it| decode::<String>(it).is_none()));
        }
    }
}

//! The format of messages between processes and between machines: a 32-bit little-endian length,
//! followed by that many bytes in the postcard encoding.

use std::io::{self, Read};

use serde::Serialize;
use serde::de::DeserializeOwned;

const LENGTH_BYTES: usize = size_of::<u32>();

/// Replaces the contents of `buffer` with the length prefix and the encoding of `message`.
pub(crate) fn encode(message: &impl Serialize, buffer: &mut Vec<u8>) -> io::Result<()> {
    buffer.clear();
    buffer.extend([0; LENGTH_BYTES]);
    *buffer = postcard::to_extend(message, std::mem::take(buffer)).map_err(io::Error::other)?;
    let length = u32::try_from(buffer.len() - LENGTH_BYTES).map_err(io::Error::other)?;
    buffer[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(())
}

/// Reads the next message from `stream`, and replaces the contents of `body` with its encoding.
pub(crate) fn read(stream: &mut impl Read, body: &mut Vec<u8>) -> io::Result<()> {
    let mut length = [0; LENGTH_BYTES];
    stream.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length);
    body.clear();
    // The length may be forged, so memory is allocated only for bytes that actually arrive.
    if stream.take(length.into()).read_to_end(body)? < length as usize {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(())
}

/// Decodes a message that [`read`] has put in `body`.
pub(crate) fn decode<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    postcard::from_bytes(body).map_err(io::Error::other)
}

/// Returns an `InvalidData` error that says `problem`, unless `condition` holds. It is for checks
/// on received messages.
pub(crate) fn ensure(condition: bool, problem: &str) -> io::Result<()> {
    if condition { Ok(()) } else { Err(io::Error::new(io::ErrorKind::InvalidData, problem)) }
}

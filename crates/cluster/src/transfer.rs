//! A file as a stream of chunks, and back.

use std::path::Path;

use axum::body::Bytes;
use futures_util::{Stream, TryStreamExt};
use tokio::io::AsyncWriteExt;

use crate::Hash;
use crate::api::MAX_FILE_BYTES;
use crate::error::{At, Kind, Result};

const CHUNK_BYTES: usize = 256 << 10;

pub(crate) async fn chunks_of(
    path: &Path,
) -> Result<tokio_util::io::ReaderStream<tokio::fs::File>> {
    let file = tokio::fs::File::open(path).await.at(path)?;
    Ok(tokio_util::io::ReaderStream::with_capacity(file, CHUNK_BYTES))
}

/// Streams into a file, and fails unless what came has the `expected` hash.
pub(crate) async fn receive(
    chunks: impl Stream<Item = Result<Bytes>>,
    expected: Hash,
    path: &Path,
) -> Result<()> {
    let file = tokio::fs::File::create(path).await.at(path)?;
    let mut file = tokio::io::BufWriter::with_capacity(CHUNK_BYTES, file);
    let (mut hasher, mut chunks) = (blake3::Hasher::new(), std::pin::pin!(chunks));
    while let Some(chunk) = chunks.try_next().await? {
        check_size(hasher.update(&chunk).count())?;
        file.write_all(&chunk).await.at(path)?;
    }
    file.flush().await.at(path)?;
    if Hash::from(hasher.finalize()) != expected {
        let problem = format!("file {} arrived with another checksum", expected.short());
        return Err(Kind::MissingFile.because(problem));
    }
    Ok(())
}

pub(crate) fn check_size(file_bytes: u64) -> Result<()> {
    if file_bytes > MAX_FILE_BYTES {
        return Err(Kind::TooLarge.because(format!("a file is over {MAX_FILE_BYTES} bytes")));
    }
    Ok(())
}

//! The *annex* of a run's checkpoints, in which the caller keeps work that follows the simulation.

use std::collections::HashSet;
use std::io;

use blake3::Hash;

use super::{BLOB_BYTES, Checkpoint, Checkpoints};

/// An annex begins with this where a manifest has its run's key, so it is never taken for a checkpoint.
const MARK: &str = "annex";

impl Checkpoints<'_> {
    /// Publishes `contents` beside the checkpoints, in place of an earlier annex. The next checkpoint removes it.
    pub fn write_annex(&self, contents: &[u8]) -> io::Result<()> {
        let pieces = contents.chunks(BLOB_BYTES).map(|piece| self.write(piece));
        let pieces = pieces.collect::<io::Result<Vec<_>>>()?;
        let bytes = postcard::to_stdvec(&(MARK, self.key, &pieces)).map_err(io::Error::other)?;
        let (annex, checkpoints) = (self.write(&bytes)?, Vec::from_iter(self.list()));
        let published = Vec::from_iter(checkpoints.iter().map(|it| it.hash).take(1).chain([annex]));
        let needed = checkpoints.iter().take(1).flat_map(Checkpoint::blobs).chain(pieces);
        self.store.publish(&published, &Vec::from_iter(needed.chain([annex])))
    }

    /// Returns the contents of this run's annex, if it has a valid one.
    pub fn read_annex(&self) -> Option<Vec<u8>> {
        self.store.published().into_iter().find_map(|hash| {
            let bytes = self.read(hash)?;
            let (mark, key, pieces): (&str, &str, Vec<Hash>) = postcard::from_bytes(&bytes).ok()?;
            // One that repeated a blob could make the reader allocate any amount of memory.
            let has_no_repeats = HashSet::<_>::from_iter(&pieces).len() == pieces.len();
            ((mark, key) == (MARK, self.key) && has_no_repeats).then_some(())?;
            Some(pieces.iter().map(|&it| self.read(it)).collect::<Option<Vec<_>>>()?.concat())
        })
    }
}

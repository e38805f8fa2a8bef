//! The *annex* of a run's checkpoints: one blob in which the caller keeps work that follows the simulation.

use std::io;

use super::{BLOB_BYTES, Checkpoint, Checkpoints};

/// An annex begins with this where a manifest has its run's key, so it is never taken for a checkpoint.
const MARK: &str = "annex";

impl Checkpoints<'_> {
    /// Publishes `contents` beside the checkpoints, in place of an earlier annex. The next checkpoint removes it.
    pub fn write_annex(&self, contents: &[u8]) -> io::Result<()> {
        let bytes = postcard::to_stdvec(&(MARK, self.key, contents)).map_err(io::Error::other)?;
        if bytes.len() > BLOB_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let (annex, checkpoints) = (self.write(&bytes)?, Vec::from_iter(self.list()));
        let published = Vec::from_iter(checkpoints.iter().map(|it| it.hash).take(1).chain([annex]));
        let needed = checkpoints.iter().take(1).flat_map(Checkpoint::blobs).chain([annex]);
        self.store.publish(&published, &Vec::from_iter(needed))
    }

    /// Returns the contents of this run's annex, if it has a valid one.
    pub fn read_annex(&self) -> Option<Vec<u8>> {
        self.store.published().into_iter().find_map(|hash| {
            let bytes = self.read(hash)?;
            let (mark, key, contents): (&str, &str, &[u8]) = postcard::from_bytes(&bytes).ok()?;
            ((mark, key) == (MARK, self.key)).then(|| contents.to_vec())
        })
    }
}

//! Writes a checkpoint's state piece by piece, so that storing it takes no more memory than a few blobs.

use std::io::{self, BufWriter, Write};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use blake3::Hash;

use super::{BLOB_BYTES, Checkpoints};

/// The nodes pass their state to the writer thread in pieces of this size, of which so many may wait.
const PIECE_BYTES: usize = 256 << 10;
const MAX_WAITING_PIECES: usize = 4;

/// Stores what is written to it, in blobs of the largest size.
pub(super) struct BlobWriter<'a> {
    checkpoints: Checkpoints<'a>,
    compresses: bool,
    tail: Vec<u8>,
    blobs: Vec<Hash>,
    /// All that has been written, before it was compressed.
    pub bytes: usize,
}

impl<'a> BlobWriter<'a> {
    pub fn new(checkpoints: Checkpoints<'a>, compresses: bool) -> Self {
        Self { checkpoints, compresses, tail: Vec::new(), blobs: Vec::new(), bytes: 0 }
    }

    /// Stores the rest, and returns the hashes of all the blobs in order.
    pub fn finish(mut self) -> io::Result<Vec<Hash>> {
        self.flush().map(|()| self.blobs)
    }
}

impl Write for BlobWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.tail.len() == BLOB_BYTES {
            self.flush()?;
        }
        let taken = bytes.len().min(BLOB_BYTES - self.tail.len());
        self.tail.extend_from_slice(&bytes[..taken]);
        self.bytes += taken;
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.blobs.extend(self.checkpoints.write_in_pieces(&self.tail, self.compresses)?);
        self.tail.clear();
        Ok(())
    }
}

/// Takes the encoded state of the nodes, and holds its caller up while the writer thread is behind.
pub(crate) type StateSender = BufWriter<PieceSender>;

/// It sends `None` after the last piece.
pub(crate) struct PieceSender(SyncSender<Option<Vec<u8>>>);

pub(super) struct StateReceiver(Receiver<Option<Vec<u8>>>);

pub(super) fn state_channel() -> (StateSender, StateReceiver) {
    let (sender, receiver) = sync_channel(MAX_WAITING_PIECES);
    (BufWriter::with_capacity(PIECE_BYTES, PieceSender(sender)), StateReceiver(receiver))
}

/// Says that the state which the `sender` has taken is whole.
pub(super) fn end_state(sender: StateSender) {
    // This fails only if the writer thread has given the checkpoint up.
    _ = sender.into_inner().map(|it| it.0.send(None));
}

impl Write for PieceSender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let piece = &bytes[..bytes.len().min(PIECE_BYTES)];
        self.0.send(Some(piece.to_vec())).map(|()| piece.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl StateReceiver {
    /// Fails if the sender is dropped before the state is whole.
    pub fn copy_to(self, blobs: &mut BlobWriter<'_>) -> io::Result<()> {
        while let Some(piece) = self.0.recv().map_err(io::Error::other)? {
            blobs.write_all(&piece)?;
        }
        Ok(())
    }
}

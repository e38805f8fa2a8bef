//! Checkpoints, which hold everything that a run needs to resume from a barrier, in any placement.
//!
//! A checkpoint is a [`Manifest`] that names blobs in a content-addressed store. Some of the blobs
//! hold a snapshot of every node, and the state of the digest and of the open totals. The others hold the
//! *log* of all the records and totals that have rows so far, of which successive checkpoints share the older
//! blobs. Replaying the log into a new recorder rebuilds the tables and the summary. See `docs/checkpoints.md`.

mod annex;
mod checkpointer;
mod folder;
mod pieces;

use std::cmp::Reverse;
use std::collections::HashSet;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use blake3::Hash;
use fabric_model::Experiment;
use fabric_model::record::Record;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub(crate) use checkpointer::{Checkpointer, LogWriter};
pub use folder::CheckpointFolder;
pub(crate) use pieces::StateSender;

use crate::barrier::BarrierState;
use crate::error::Error;
use crate::initial_state::{InitialState, Snapshot};
use crate::recorder::{Recorder, SliceTotals};

/// The largest size of a blob.
const BLOB_BYTES: usize = 4 << 20;

/// A piece that would shrink more than this is stored as it is, so a small forged blob cannot take much memory.
const MAX_COMPRESSION: usize = 256;

/// A content-addressed store for the checkpoints of one run. The engine verifies everything that it
/// reads back, so a store that loses or damages data costs only time.
pub trait CheckpointStore: Sync {
    /// Stores a blob of at most 4 MiB under its BLAKE3 hash.
    fn put(&self, hash: Hash, bytes: &[u8]) -> io::Result<()>;
    /// Reads the blob that was stored under `hash`.
    fn get(&self, hash: Hash) -> io::Result<Vec<u8>>;
    /// Replaces the list of available `checkpoints`, which are the hashes of manifests, newest
    /// first. Afterwards the store may delete every blob that is not in `needed`.
    fn publish(&self, checkpoints: &[Hash], needed: &[Hash]) -> io::Result<()>;
    /// Returns the list of checkpoints that was last published, in any order.
    fn published(&self) -> Vec<Hash>;
    /// Returns the shortest wall time between checkpoints, unless the caller fixes the interval.
    /// Repeating less work than this is cheaper than saving it in this store.
    fn min_interval(&self) -> Duration {
        Duration::from_secs(10)
    }
    /// Returns the most wall time that a crash should cost. A run keeps to that, unless it is less than five
    /// times what a checkpoint takes.
    fn max_loss(&self) -> Duration {
        Duration::MAX
    }
    /// Is told that the run has stopped, and that it will publish nothing more. It has yet to finish its tables.
    fn run_has_stopped(&self) {}
    /// Is told that the run has taken its last checkpoint, so that a stop would lose whatever it does from now on.
    fn run_is_past_checkpoints(&self) {}
}

/// Where and when a run takes checkpoints.
#[derive(Clone, Copy)]
pub struct Checkpoints<'a> {
    /// The store to which the run writes checkpoints, and in which it looks for one to resume from.
    pub store: &'a dyn CheckpointStore,
    /// Identifies the run's inputs and the build of the simulator. A checkpoint with a different
    /// key is ignored.
    pub key: &'a str,
    /// The wall time between checkpoints. With `None`, the interval adapts to what checkpoints
    /// cost, so that they pause the run for at most about 1% of its time.
    pub interval: Option<Duration>,
}

/// The root of a checkpoint, which names all its other blobs. It is stored after the run's key.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub barrier: BarrierState,
    /// The wall time that the run took to reach this checkpoint, including that of the checkpoint
    /// it resumed from.
    pub wall_time: Duration,
    /// The blobs that, when concatenated, hold all the records so far.
    log: Vec<Hash>,
    /// The blobs that, when concatenated, hold the [`State`].
    nodes: Vec<Hash>,
}

/// What a checkpoint holds besides its log.
#[derive(Serialize, Deserialize)]
struct State {
    nodes: Vec<Snapshot>,
    #[serde(with = "serde_bytes")]
    recorder: Vec<u8>,
}

/// A manifest that is in the store, and the hash under which it is stored.
#[derive(Clone)]
pub(crate) struct Checkpoint {
    hash: Hash,
    pub manifest: Manifest,
}

impl Checkpoints<'_> {
    /// Returns whether the store has a checkpoint with this run's key.
    pub fn has_any(&self) -> bool {
        self.list().next().is_some()
    }

    /// Returns the published checkpoints that have a valid manifest and this run's key, newest
    /// first.
    pub(crate) fn list(&self) -> impl Iterator<Item = Checkpoint> {
        let published =
            HashSet::<Hash>::from_iter(self.store.published()).into_iter().filter_map(|hash| {
                let bytes = self.read(hash)?;
                let (key, manifest) = postcard::take_from_bytes::<&str>(&bytes).ok()?;
                let manifest = postcard::from_bytes(manifest).ok().filter(Manifest::is_valid)?;
                (key == self.key).then_some(Checkpoint { hash, manifest })
            });
        let mut checkpoints: Vec<_> = published.collect();
        checkpoints.sort_by_key(|Checkpoint { hash, manifest }| {
            (Reverse((manifest.barrier.from, manifest.wall_time)), *hash.as_bytes())
        });
        checkpoints.into_iter()
    }

    /// Replays the checkpoint's log into `recorder`, and returns the nodes' states in order of id.
    ///
    /// Returns `None` if a blob is missing, damaged or invalid. The recorder may then have received
    /// some of the log, so the caller must discard it and its tables. A long log takes minutes to
    /// replay, so that is broken off with an error if `should_stop` is set.
    pub(crate) fn restore(
        &self,
        manifest: &Manifest,
        experiment: &Experiment,
        recorder: &mut Recorder<'_>,
        should_stop: &AtomicBool,
    ) -> Result<Option<Vec<InitialState>>, Error> {
        let Some(states) = self.read_state(manifest, experiment, recorder) else { return Ok(None) };
        Ok(self.replay_log(manifest, experiment, recorder, should_stop)?.then_some(states))
    }

    /// Does the first half of [`Self::restore`], and returns whether the whole log was valid.
    pub(crate) fn replay_log(
        &self,
        manifest: &Manifest,
        experiment: &Experiment,
        recorder: &mut Recorder<'_>,
        should_stop: &AtomicBool,
    ) -> Result<bool, Error> {
        let mut log = Vec::new();
        for (index, &hash) in manifest.log.iter().enumerate() {
            if index > 0 && should_stop.load(Ordering::Relaxed) {
                return Err(Error::StoppedWhileRestoring);
            }
            let Some(blob) = self.read_piece(hash) else { return Ok(false) };
            log.extend(blob);
            // A log entry can span blobs, so undecoded bytes are kept and joined to the next blob.
            let mut unread = log.as_slice();
            while let Ok(((records, totals), rest)) =
                postcard::take_from_bytes::<(Vec<Record>, SliceTotals)>(unread)
            {
                if !records.iter().all(|record| record.is_well_formed(experiment)) {
                    return Ok(false);
                }
                recorder.replay(&Vec::from_iter(&records), &totals)?;
                unread = rest;
            }
            log = unread.to_vec();
        }
        Ok(log.is_empty())
    }

    /// Restores the `recorder`'s state, and reads the checkpoint's snapshots. Returns `None` unless there is exactly one valid snapshot
    /// for each node.
    fn read_state(
        &self,
        manifest: &Manifest,
        experiment: &Experiment,
        recorder: &mut Recorder<'_>,
    ) -> Option<Vec<InitialState>> {
        let mut snapshots = self.read_snapshots(manifest, recorder)?;
        snapshots.sort_by_key(|snapshot| snapshot.node);
        let is_whole = snapshots.iter().map(|it| it.node).eq(experiment.fabric.topology.nodes())
            && snapshots
                .par_iter()
                .all(|it| it.is_valid(&experiment.fabric, manifest.barrier.from));
        is_whole.then(|| snapshots.into_iter().map(InitialState::Snapshot).collect())
    }

    /// Restores the `recorder`'s state, and reads the checkpoint's snapshots without checking what they hold.
    pub(crate) fn read_snapshots(
        &self,
        manifest: &Manifest,
        recorder: &mut Recorder<'_>,
    ) -> Option<Vec<Snapshot>> {
        let mut bytes = Vec::new();
        for &hash in &manifest.nodes {
            bytes.extend(self.read_piece(hash)?);
        }
        let state: State = postcard::from_bytes(&bytes).ok()?;
        recorder.restore(&state.recorder).then_some(state.nodes)
    }

    /// Reads a blob, and returns `None` if it is missing or does not match its hash.
    fn read(&self, hash: Hash) -> Option<Vec<u8>> {
        self.store.get(hash).ok().filter(|bytes| blake3::hash(bytes) == hash)
    }

    /// Reads a piece of the log or of the state, which is compressed if its blob is a Zstandard frame.
    fn read_piece(&self, hash: Hash) -> Option<Vec<u8>> {
        let blob = self.read(hash)?;
        let room = BLOB_BYTES.min(blob.len() * MAX_COMPRESSION);
        Some(zstd::bulk::decompress(&blob, room).unwrap_or(blob))
    }

    fn write_in_pieces(&self, bytes: &[u8], compresses: bool) -> io::Result<Vec<Hash>> {
        let write = |piece: &[u8]| {
            let sizes = piece.len().div_ceil(MAX_COMPRESSION)..piece.len();
            let compressed = compresses.then(|| zstd::bulk::compress(piece, 1)).transpose()?;
            self.write(
                compressed.as_deref().filter(|it| sizes.contains(&it.len())).unwrap_or(piece),
            )
        };
        bytes.chunks(BLOB_BYTES).map(write).collect()
    }

    fn write(&self, bytes: &[u8]) -> io::Result<Hash> {
        let hash = blake3::hash(bytes);
        self.store.put(hash, bytes).map(|()| hash)
    }
}

/// Serialises a `value` that is mostly long strings of bytes. A list that grew would copy those, and take up to thrice the memory.
pub fn to_exact_vec(value: &impl Serialize) -> postcard::Result<Vec<u8>> {
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())?;
    postcard::to_extend(value, Vec::with_capacity(size))
}

impl Manifest {
    /// Returns whether the barrier state is valid and no blob is named twice. A forged manifest
    /// that repeated a blob could otherwise make the reader allocate any amount of memory.
    fn is_valid(&self) -> bool {
        let mut seen = HashSet::new();
        self.barrier.is_valid() && self.log.iter().chain(&self.nodes).all(|hash| seen.insert(hash))
    }
}

impl Checkpoint {
    /// Returns the hashes of all the blobs that this checkpoint needs, including its manifest.
    fn blobs(&self) -> impl Iterator<Item = Hash> {
        self.manifest.log.iter().chain(&self.manifest.nodes).copied().chain([self.hash])
    }
}

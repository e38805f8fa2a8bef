//! Checkpoints: all that a run needs to go on from one of the conductor's stops, in any placement.
//!
//! A checkpoint is a [`Manifest`] that names blobs by their hashes. Some hold a snapshot of every
//! node. The others are the *log* of all that nodes have written down, which successive checkpoints
//! share. Playing the log to a fresh recorder makes the tables, the totals and the digest again.

mod checkpointer;
mod folder;

use std::cmp::Reverse;
use std::collections::HashSet;
use std::io;
use std::time::Duration;

use blake3::Hash;
use fabric_model::Experiment;
use fabric_model::record::Record;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub(crate) use checkpointer::Checkpointer;
pub use folder::CheckpointFolder;

use crate::barrier::BarrierState;
use crate::initial_state::{InitialState, Snapshot};
use crate::recorder::Recorder;

const BLOB_BYTES: usize = 4 << 20;

/// Where one run's checkpoints are kept. Nothing that it returns is trusted before it is checked.
pub trait CheckpointStore: Sync {
    /// Keeps a blob of at most 4 MiB under its BLAKE3 hash.
    fn put(&self, hash: Hash, bytes: &[u8]) -> io::Result<()>;
    /// Reads a blob back.
    fn get(&self, hash: Hash) -> io::Result<Vec<u8>>;
    /// Replaces the list of checkpoints, newest first. Only the `needed` blobs matter afterwards.
    fn publish(&self, checkpoints: &[Hash], needed: &[Hash]) -> io::Result<()>;
    /// The checkpoints that were last published, in any order.
    fn published(&self) -> Vec<Hash>;
    /// A run that is shorter than this is cheaper to do again than to keep here.
    fn min_interval(&self) -> Duration {
        Duration::from_secs(10)
    }
}

/// Where and when a run takes checkpoints.
#[derive(Clone, Copy)]
pub struct Checkpoints<'a> {
    /// Where they go, and where the run looks for one to start from.
    pub store: &'a dyn CheckpointStore,
    /// Stands for the inputs and the build. A checkpoint with another key is passed over.
    pub key: &'a str,
    /// The wall time between them. With `None` they are paced to cost next to nothing.
    pub interval: Option<Duration>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub barrier: BarrierState,
    /// How long it took to get there.
    pub wall_time: Duration,
    log: Vec<Hash>,
    /// The pieces of one list of snapshots.
    nodes: Vec<Hash>,
}

/// A checkpoint that is in the store.
#[derive(Clone)]
pub(crate) struct Checkpoint {
    hash: Hash,
    pub manifest: Manifest,
}

impl Checkpoints<'_> {
    /// Those that belong to this run, newest first.
    pub(crate) fn list(&self) -> impl Iterator<Item = Checkpoint> {
        let published =
            HashSet::<Hash>::from_iter(self.store.published()).into_iter().filter_map(|hash| {
                let bytes = self.read(hash)?;
                let (key, manifest) = postcard::take_from_bytes::<&str>(&bytes).ok()?;
                let manifest = postcard::from_bytes(manifest).ok().filter(Manifest::is_valid)?;
                (key == self.key).then_some(Checkpoint { hash, manifest })
            });
        let mut checkpoints: Vec<_> = published.collect();
        checkpoints.sort_by_key(|it| (Reverse(it.manifest.barrier.from), *it.hash.as_bytes()));
        checkpoints.into_iter()
    }

    /// Plays the log to `recorder` and returns the nodes, by id. If a blob is missing or damaged it
    /// returns `None`, and the recorder is spoilt.
    pub(crate) fn restore(
        &self,
        manifest: &Manifest,
        experiment: &Experiment,
        recorder: &mut Recorder<'_>,
    ) -> Result<Option<Vec<InitialState>>, fabric_records::Error> {
        let Some(states) = self.read_nodes(manifest, experiment) else { return Ok(None) };
        let mut log = Vec::new();
        for &hash in &manifest.log {
            let Some(blob) = self.read(hash) else { return Ok(None) };
            log.extend(blob);
            // What is left over runs on into the next blob.
            let mut unread = log.as_slice();
            while let Ok((records, rest)) = postcard::take_from_bytes::<Vec<Record>>(unread) {
                if !records.iter().all(|record| record.is_well_formed(experiment)) {
                    return Ok(None);
                }
                recorder.write(&Vec::from_iter(&records))?;
                unread = rest;
            }
            log = unread.to_vec();
        }
        Ok(log.is_empty().then_some(states))
    }

    fn read_nodes(
        &self,
        manifest: &Manifest,
        experiment: &Experiment,
    ) -> Option<Vec<InitialState>> {
        let mut bytes = Vec::new();
        for &hash in &manifest.nodes {
            bytes.extend(self.read(hash)?);
        }
        let mut snapshots: Vec<Snapshot> = postcard::from_bytes(&bytes).ok()?;
        snapshots.sort_by_key(|snapshot| snapshot.node);
        let is_whole = snapshots.iter().map(|it| it.node).eq(experiment.fabric.topology.nodes())
            && snapshots
                .par_iter()
                .all(|it| it.is_valid(&experiment.fabric, manifest.barrier.from));
        is_whole.then(|| snapshots.into_iter().map(InitialState::Snapshot).collect())
    }

    fn read(&self, hash: Hash) -> Option<Vec<u8>> {
        self.store.get(hash).ok().filter(|bytes| blake3::hash(bytes) == hash)
    }

    fn write_in_pieces(&self, bytes: &[u8]) -> io::Result<Vec<Hash>> {
        bytes.chunks(BLOB_BYTES).map(|piece| self.write(piece)).collect()
    }

    fn write(&self, bytes: &[u8]) -> io::Result<Hash> {
        let hash = blake3::hash(bytes);
        self.store.put(hash, bytes).map(|()| hash)
    }
}

impl Manifest {
    /// One that named a blob over and over could ask for any amount of memory.
    fn is_valid(&self) -> bool {
        let mut seen = HashSet::new();
        self.barrier.is_valid() && self.log.iter().chain(&self.nodes).all(|hash| seen.insert(hash))
    }
}

impl Checkpoint {
    fn blobs(&self) -> impl Iterator<Item = Hash> {
        self.manifest.log.iter().chain(&self.manifest.nodes).copied().chain([self.hash])
    }
}

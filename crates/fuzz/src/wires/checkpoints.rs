//! Runs that go on from a forged checkpoint, whose hashes have been made right.

use std::collections::HashMap;
use std::io;
use std::sync::{LazyLock, Mutex};

use blake3::Hash;
use fabric_engine::{CheckpointStore, Checkpoints, Placement, run_with_checkpoints};
use fabric_model::Experiment;
use fabric_records::Summary;

use super::forger::forgers;
use super::stage::{self, EXPERIMENTS};
use crate::Target;

pub const CHECKPOINT: Target =
    Target { name: "checkpoint", run: checkpoint, seeds: stage::seeds, words: Vec::new };

const STOPS: usize = 12;

/// A node's id, and its state.
type Snapshot = (u32, Vec<u8>);

#[derive(Default)]
struct Store {
    blobs: Mutex<HashMap<Hash, Vec<u8>>>,
    order: Mutex<Vec<Hash>>,
}

/// The blobs of one checkpoint, and the digest that its run comes to.
struct Taken {
    log: Vec<u8>,
    nodes: Vec<u8>,
    manifest: Vec<u8>,
    digest: Option<String>,
}

static TAKEN: LazyLock<Vec<Taken>> = LazyLock::new(|| {
    let take = |experiment| {
        let store = Store::default();
        run(experiment, &store, 1);
        let blob = |&hash: &Hash| store.get(hash).unwrap();
        let blobs: Vec<_> = store.order.lock().unwrap().iter().map(blob).collect();
        let [log, nodes, manifest] = blobs.try_into().unwrap();
        Taken { log, nodes, manifest, digest: run(experiment, &Store::default(), STOPS).digest }
    };
    EXPERIMENTS.iter().map(take).collect()
});

/// Corrupts everything in a checkpoint but the nodes' own state. The manifest, the log and the list
/// of nodes with the recorder's state each have a forger, and a fourth damages the bytes of the files.
fn checkpoint(input: &[u8]) {
    let (choice, mut forgers) = forgers(input, 4);
    let taken = &TAKEN[choice % TAKEN.len()];
    let (genuine, recorder): (Vec<Snapshot>, Vec<u8>) = postcard::from_bytes(&taken.nodes).unwrap();
    let places: Vec<_> = (0_usize..).zip(&genuine).map(|(place, &(id, _))| (id, place)).collect();
    let places = forgers[2].forge(&postcard::to_stdvec(&places).unwrap());
    let places: Vec<(u32, usize)> = postcard::from_bytes(&places).unwrap_or_default();
    let own = |id| genuine.iter().find(|it| it.0 == id).unwrap_or(&genuine[0]);
    let nodes: Vec<_> = places.into_iter().map(|(id, _)| (id, &own(id).1)).collect();
    let (log, nodes) = (
        forgers[1].forge(&taken.log),
        postcard::to_stdvec(&(nodes, forgers[2].forge(&recorder))).unwrap(),
    );
    let store = taken.with(log, nodes, |manifest| forgers[0].forge(manifest));
    for hash in store.order.lock().unwrap().iter() {
        let mut blobs = store.blobs.lock().unwrap();
        blobs.entry(*hash).and_modify(|blob| *blob = forgers[3].forge(blob));
    }
    let summary = run(stage::experiment(choice), &store, STOPS);
    if forgers[..3].iter().all(|it| it.is_honest())
        && summary.digest.is_some()
        && taken.digest.is_some()
    {
        assert_eq!(summary.digest, taken.digest, "damage changed the result");
    }
}

fn run(experiment: &Experiment, store: &Store, stops: usize) -> Summary {
    let checkpoints = Checkpoints { store, key: "key", interval: None };
    stage::perform(experiment, stops, |folder, control| {
        run_with_checkpoints(experiment, &Placement::Threads(1), folder, control, checkpoints)
            .unwrap()
    })
}

impl Taken {
    fn with(&self, log: Vec<u8>, nodes: Vec<u8>, forge: impl FnOnce(&[u8]) -> Vec<u8>) -> Store {
        let mut manifest = self.manifest.clone();
        for (old, new) in [(&self.log, &log), (&self.nodes, &nodes)] {
            let [old, new] = [old, new].map(|blob| *blake3::hash(blob).as_bytes());
            let place = manifest.windows(old.len()).position(|it| it == old).unwrap();
            manifest[place..][..new.len()].copy_from_slice(&new);
        }
        let store = Store::default();
        for blob in [log, nodes, forge(&manifest)] {
            store.put(blake3::hash(&blob), &blob).unwrap();
        }
        store
    }
}

impl CheckpointStore for Store {
    fn put(&self, hash: Hash, bytes: &[u8]) -> io::Result<()> {
        self.order.lock().unwrap().push(hash);
        self.blobs.lock().unwrap().insert(hash, bytes.to_vec());
        Ok(())
    }

    fn get(&self, hash: Hash) -> io::Result<Vec<u8>> {
        self.blobs.lock().unwrap().get(&hash).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    fn publish(&self, _: &[Hash], _: &[Hash]) -> io::Result<()> {
        Ok(())
    }

    /// A manifest is stored last.
    fn published(&self) -> Vec<Hash> {
        Vec::from_iter(self.order.lock().unwrap().last().copied())
    }
}

//! An attempt's checkpoints. They are made in its folder, and each is then copied to two servers.

use std::io;
use std::path::Path;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use fabric_engine::{CheckpointFolder, CheckpointStore};
use futures_util::future::join_all;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::time::timeout;

use super::child::report;
use super::task::{Report, Task};
use crate::api::{Blob, GetBlob, ListCheckpoints, PublishCheckpoints, PutBlob, Role};
use crate::error::{Error, Kind, Result};
use crate::process::{local, single_threaded_runtime};
use crate::server_client::ServerClient;
use crate::{ClusterFile, Hash};

const COPIES: usize = 2;
/// A server that is stopped or cut off must not hold up a run's return.
const TIME_TO_LIST: Duration = Duration::from_secs(2);
/// A worker that is killed costs each of its runs at most this much, unless its checkpoints are slow.
const MAX_LOSS: Duration = Duration::from_secs(20);
/// A checkpoint takes memory too.
const INTERVAL_WHEN_SHORT_OF_MEMORY: Duration = Duration::from_secs(120);

pub(super) struct ServerCheckpoints<'a> {
    task: &'a Task,
    here: CheckpointFolder,
    /// Most runs are over before they need this, or any client.
    runtime: OnceLock<Result<Runtime>>,
    /// The cluster as the worker knows it now, and the clients for the list that was last seen.
    servers: Mutex<(watch::Receiver<ClusterFile>, Vec<ServerClient>)>,
    /// Which servers had which checkpoints when the attempt began.
    found: OnceLock<Vec<(ServerClient, Vec<Hash>)>>,
}

struct Connection<'a> {
    runtime: &'a Runtime,
    /// Each run has an order of its own, which spreads the runs over the servers.
    servers: Vec<ServerClient>,
}

impl<'a> ServerCheckpoints<'a> {
    pub fn new(task: &'a Task, cluster: watch::Receiver<ClusterFile>, dir: &Path) -> Self {
        Self {
            task,
            here: CheckpointFolder::of(dir),
            runtime: OnceLock::new(),
            servers: Mutex::new((cluster, Vec::new())),
            found: OnceLock::new(),
        }
    }

    fn connect(&self) -> io::Result<Connection<'_>> {
        let runtime = self.runtime.get_or_init(single_threaded_runtime).as_ref();
        let runtime = runtime.map_err(|error| io::Error::other(error.clone()))?;
        let (cluster, servers) =
            &mut *self.servers.lock().expect("nothing panics while it is locked");
        let cluster = cluster.borrow_and_update();
        if servers.is_empty() || cluster.has_changed() {
            *servers = ServerClient::to_each(&cluster).map_err(io::Error::other)?;
            let first = blake3::Hash::from(self.task.attempt.run).as_bytes()[0];
            servers.rotate_left(usize::from(first) % cluster.servers.len());
        }
        Ok(Connection { runtime, servers: servers.clone() })
    }

    fn found(&self) -> &[(ServerClient, Vec<Hash>)] {
        self.found.get_or_init(|| {
            let connection = (!matches!(self.task.role, Role::First)).then(|| self.connect());
            let Some(Ok(Connection { runtime, servers })) = connection else { return Vec::new() };
            let list = &ListCheckpoints { run: self.task.attempt.run };
            let lists = servers.iter().map(|server| async move {
                Some((server.clone(), timeout(TIME_TO_LIST, server.call(list)).await.ok()?.ok()?))
            });
            runtime.block_on(join_all(lists)).into_iter().flatten().collect()
        })
    }

    async fn copy_to(&self, server: &ServerClient, publish: &PublishCheckpoints) -> Result<()> {
        let lacking = server.call(publish).await?;
        for &hash in &lacking {
            let blob = Blob(self.here.get(hash.into()).map_err(local)?);
            server.call(&PutBlob { run: self.task.attempt.run, blob }).await?;
        }
        let is_whole = lacking.is_empty() || server.call(publish).await?.is_empty();
        is_whole.then_some(()).ok_or(Kind::MissingFile.because("a piece has gone"))
    }
}

impl CheckpointStore for ServerCheckpoints<'_> {
    fn put(&self, hash: blake3::Hash, bytes: &[u8]) -> io::Result<()> {
        self.here.put(hash, bytes)
    }

    /// What it fetches stays here, since later checkpoints need the same log.
    fn get(&self, hash: blake3::Hash) -> io::Result<Vec<u8>> {
        self.here.get(hash).or_else(|missing| {
            let runtime = self.connect()?.runtime;
            let get = GetBlob { run: self.task.attempt.run, blob: hash.into() };
            let copies = self.found().iter().map(|(server, _)| runtime.block_on(server.call(&get)));
            let sound = copies.flatten().find(|Blob(bytes)| blake3::hash(bytes) == hash);
            let Blob(bytes) = sound.ok_or(missing)?;
            self.here.put(hash, &bytes).map(|()| bytes)
        })
    }

    /// A checkpoint that reaches no server is not made again: the next will come soon enough.
    fn publish(&self, checkpoints: &[blake3::Hash], needed: &[blake3::Hash]) -> io::Result<()> {
        self.here.publish(checkpoints, needed)?;
        let began = Instant::now();
        let Connection { runtime, servers } = self.connect()?;
        let [checkpoints, needed] =
            [checkpoints, needed].map(|hashes| hashes.iter().map(|&it| it.into()).collect());
        let publish = PublishCheckpoints { attempt: self.task.attempt, checkpoints, needed };
        let copies = servers.iter().map(|server| runtime.block_on(self.copy_to(server, &publish)));
        let is_refused = |copy: &Result<()>| matches!(copy, Err(Error { kind: Kind::Gone, .. }));
        copies.take_while(|copy| !is_refused(copy)).flatten().take(COPIES).for_each(drop);
        report(&Report::Checkpointed(began.elapsed()));
        Ok(())
    }

    /// The attempt's own are among them, since a sampled run publishes them again beside its samples.
    fn published(&self) -> Vec<blake3::Hash> {
        let earlier = self.found().iter().flat_map(|(_, list)| list).map(|&hash| hash.into());
        self.here.published().into_iter().chain(earlier).collect()
    }

    fn min_interval(&self) -> Duration {
        if self.task.lacked_memory {
            INTERVAL_WHEN_SHORT_OF_MEMORY
        } else {
            self.here.min_interval()
        }
    }

    fn max_loss(&self) -> Duration {
        MAX_LOSS
    }

    /// Nobody will read this attempt's tables, so the next need not wait for them.
    fn run_has_stopped(&self) {
        report(&Report::HandedOn);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn task() -> Task {
        let task = serde_json::json!({
            "cluster": { "servers": ["http://127.0.0.1:1"], "token": "token" },
            "attempt": { "worker": 1, "claim": 0, "run": Hash::of(b"run") },
            "job": { "label": "dcqcn", "seed": 1, "scenario": "", "inputs": {} },
            "role": "First", "worker": "worker", "inputs": "", "threads": 1, "max_threads": 1,
        });
        serde_json::from_value(task).unwrap()
    }

    #[test]
    fn checkpoints_go_to_the_servers_that_the_cluster_has_now() {
        let (task, dir) = (task(), tempfile::tempdir().unwrap());
        let (changes, cluster) = watch::channel(task.cluster.clone());
        let store = ServerCheckpoints::new(&task, cluster, dir.path());
        assert_eq!(store.connect().unwrap().servers.len(), 1);

        changes.send_modify(|cluster| cluster.servers.push("http://127.0.0.1:2".into()));
        assert_eq!(store.connect().unwrap().servers.len(), 2);
    }

    #[test]
    fn a_run_that_has_lacked_memory_takes_no_early_checkpoint() {
        let task = Task { role: Role::Successor, lacked_memory: true, ..task() };
        let (_changes, cluster) = watch::channel(task.cluster.clone());
        let store = ServerCheckpoints::new(&task, cluster, Path::new("run"));
        assert_eq!(store.min_interval(), INTERVAL_WHEN_SHORT_OF_MEMORY);
    }

    #[test]
    fn an_attempt_lists_the_checkpoint_that_it_has_published_itself() {
        let (task, dir, hash) = (task(), tempfile::tempdir().unwrap(), blake3::hash(b"manifest"));
        let (_changes, cluster) = watch::channel(task.cluster.clone());
        let store = ServerCheckpoints::new(&task, cluster, dir.path());
        store.put(hash, b"manifest").unwrap();
        store.publish(&[hash], &[hash]).unwrap();

        assert_eq!(store.published(), [hash]);
    }
}

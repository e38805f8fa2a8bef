//! An attempt's checkpoints. They are made in its folder, and each is then copied to two servers.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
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
/// A run would lose its work if it did without its checkpoints, so it outwaits an outage of the servers of this length.
const TIME_TO_RETRY: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A worker that is killed costs each of its runs at most this much, unless its checkpoints are slow.
const MAX_LOSS: Duration = Duration::from_secs(20);
/// A checkpoint takes memory too.
const INTERVAL_WHEN_SHORT_OF_MEMORY: Duration = Duration::from_secs(120);

pub(super) struct ServerCheckpoints<'a> {
    task: &'a Task,
    here: CheckpointFolder,
    should_stop: &'a AtomicBool,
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
    pub fn new(
        task: &'a Task,
        cluster: watch::Receiver<ClusterFile>,
        dir: &Path,
        should_stop: &'a AtomicBool,
    ) -> Self {
        Self {
            task,
            here: CheckpointFolder::of(dir),
            should_stop,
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
            let ask = || {
                let lists = servers.iter().map(|server| async move {
                    let answer = timeout(TIME_TO_LIST, server.call(list)).await;
                    Some((server.clone(), answer.ok()?.ok()?))
                });
                Vec::from_iter(runtime.block_on(join_all(lists)).into_iter().flatten())
            };
            retry_while(|lists: &Vec<_>| 2 * lists.len() <= servers.len(), ask)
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
            let fetch = || {
                let mut is_unavailable = false;
                for (server, _) in self.found().iter().filter(|(_, list)| !list.is_empty()) {
                    match runtime.block_on(server.call(&get)) {
                        Ok(Blob(bytes)) if blake3::hash(&bytes) == hash => return Ok(bytes),
                        other => is_unavailable |= is_unavailable_in(&other),
                    }
                }
                Err(is_unavailable)
            };
            let bytes = retry_while(|it| matches!(it, Err(true)), fetch).map_err(|_| missing)?;
            self.here.put(hash, &bytes).map(|()| bytes)
        })
    }

    /// A checkpoint that reaches no server is sent again only if the run is stopping. Otherwise the next will come soon.
    fn publish(&self, checkpoints: &[blake3::Hash], needed: &[blake3::Hash]) -> io::Result<()> {
        self.here.publish(checkpoints, needed)?;
        let began = Instant::now();
        let Connection { runtime, servers } = self.connect()?;
        let [checkpoints, needed] =
            [checkpoints, needed].map(|hashes| hashes.iter().map(|&it| it.into()).collect());
        let publish = PublishCheckpoints { attempt: self.task.attempt, checkpoints, needed };
        let should_retry = || {
            let (mut copies, mut is_unavailable) = (0, false);
            for server in &servers {
                match runtime.block_on(self.copy_to(server, &publish)) {
                    Ok(()) if copies + 1 == COPIES => return false,
                    Ok(()) => copies += 1,
                    Err(Error { kind: Kind::Gone, .. }) => return false,
                    failed => is_unavailable |= is_unavailable_in(&failed),
                }
            }
            copies == 0 && is_unavailable && self.should_stop.load(Relaxed)
        };
        retry_while(|&it| it, should_retry);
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

    fn run_is_past_checkpoints(&self) {
        report(&Report::PastCheckpoints);
    }
}

fn is_unavailable_in<T>(answer: &Result<T>) -> bool {
    matches!(answer, Err(Error { kind: Kind::Unavailable, .. }))
}

/// Repeats `ask` while its answer `is_wanting`, for up to [`TIME_TO_RETRY`], and returns the last answer.
fn retry_while<T>(is_wanting: impl Fn(&T) -> bool, ask: impl Fn() -> T) -> T {
    let began = Instant::now();
    loop {
        let answer = ask();
        if !is_wanting(&answer) || began.elapsed() >= TIME_TO_RETRY {
            return answer;
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;

    use axum::body::Bytes;
    use axum::http::{StatusCode, Uri};
    use axum::{Json, Router};
    use serde_json::json;
    use tokio::net::TcpListener;

    use super::*;
    use crate::api::Call;

    static GOES_ON: AtomicBool = AtomicBool::new(false);

    fn task() -> Task {
        let task = json!({
            "cluster": { "servers": ["http://127.0.0.1:1"], "token": "token" },
            "attempt": { "worker": 1, "claim": 0, "run": Hash::of(b"run") },
            "job": { "label": "dcqcn", "seed": 1, "scenario": "", "inputs": {} },
            "role": "First", "worker": "worker", "inputs": "", "threads": 1, "max_threads": 1,
        });
        serde_json::from_value(task).unwrap()
    }

    /// A server that has a checkpoint, and takes any. It answers only every third request, and counts those.
    fn faltering_server(runtime: &Runtime, answered: Arc<AtomicUsize>) -> String {
        let requests = Arc::new(AtomicUsize::new(1));
        let answer = move |uri: Uri, _body: Bytes| async move {
            if !requests.fetch_add(1, Relaxed).is_multiple_of(3) {
                return Err(StatusCode::SERVICE_UNAVAILABLE);
            }
            answered.fetch_add(1, Relaxed);
            Ok(Json(match uri.path() {
                ListCheckpoints::PATH => json!([Hash::of(b"manifest")]),
                GetBlob::PATH => json!(Blob(b"manifest".to_vec())),
                _ => json!([]),
            }))
        };
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
        url
    }

    #[test]
    fn a_successor_and_a_run_that_is_stopping_outwait_an_outage_of_the_servers() {
        let (runtime, answered) = (Runtime::new().unwrap(), Arc::<AtomicUsize>::default());
        let mut task = Task { role: Role::Successor, ..task() };
        task.cluster.servers = vec![faltering_server(&runtime, answered.clone())];
        let (dir, hash) = (tempfile::tempdir().unwrap(), blake3::hash(b"manifest"));
        let ((_changes, cluster), should_stop) =
            (watch::channel(task.cluster.clone()), false.into());
        let store = ServerCheckpoints::new(&task, cluster, dir.path(), &should_stop);
        assert_eq!(store.published(), [hash]);
        assert_eq!(store.get(hash).unwrap(), b"manifest");

        for (is_stopping, answers) in [(false, 2), (true, 3)] {
            should_stop.store(is_stopping, Relaxed);
            store.publish(&[hash], &[hash]).unwrap();
            assert_eq!(answered.load(Relaxed), answers);
        }
    }

    #[test]
    fn checkpoints_go_to_the_servers_that_the_cluster_has_now() {
        let (task, dir) = (task(), tempfile::tempdir().unwrap());
        let (changes, cluster) = watch::channel(task.cluster.clone());
        let store = ServerCheckpoints::new(&task, cluster, dir.path(), &GOES_ON);
        assert_eq!(store.connect().unwrap().servers.len(), 1);

        changes.send_modify(|cluster| cluster.servers.push("http://127.0.0.1:2".into()));
        assert_eq!(store.connect().unwrap().servers.len(), 2);
    }

    #[test]
    fn a_run_that_has_lacked_memory_takes_no_early_checkpoint() {
        let task = Task { role: Role::Successor, lacked_memory: true, ..task() };
        let (_changes, cluster) = watch::channel(task.cluster.clone());
        let store = ServerCheckpoints::new(&task, cluster, Path::new("run"), &GOES_ON);
        assert_eq!(store.min_interval(), INTERVAL_WHEN_SHORT_OF_MEMORY);
    }

    #[test]
    fn an_attempt_lists_the_checkpoint_that_it_has_published_itself() {
        let (task, dir, hash) = (task(), tempfile::tempdir().unwrap(), blake3::hash(b"manifest"));
        let (_changes, cluster) = watch::channel(task.cluster.clone());
        let store = ServerCheckpoints::new(&task, cluster, dir.path(), &GOES_ON);
        store.put(hash, b"manifest").unwrap();
        store.publish(&[hash], &[hash]).unwrap();

        assert_eq!(store.published(), [hash]);
    }
}

//! An attempt's checkpoints. They are made in its folder, and go on from those that the servers have.

use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fabric_engine::{CheckpointFolder, CheckpointStore};
use futures_util::future::join_all;
use tokio::sync::watch;
use tokio::time::timeout;

use super::child::report;
use super::task::{Report, Task};
use super::uploader::{Connection, TIME_TO_RETRY, Uploader};
use crate::api::{Blob, GetBlob, ListCheckpoints, Role};
use crate::error::{Error, Kind, Result};
use crate::server_client::ServerClient;
use crate::{ClusterFile, Hash};

/// A server that is stopped or cut off must not hold up a run's return.
const TIME_TO_LIST: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A worker that is killed costs each of its runs at most this much, unless its checkpoints are slow.
const MAX_LOSS: Duration = Duration::from_secs(20);
/// A checkpoint takes memory too.
const INTERVAL_WHEN_SHORT_OF_MEMORY: Duration = Duration::from_secs(120);
/// The interval is at least this many times as long as the last checkpoint took to reach the servers.
const INTERVAL_PER_UPLOAD_TIME: u32 = 3;

pub(super) struct ServerCheckpoints<'a> {
    task: &'a Task,
    uploader: Arc<Uploader>,
    /// Which servers had which checkpoints when the attempt began.
    found: OnceLock<Vec<(ServerClient, Vec<Hash>)>>,
}

impl<'a> ServerCheckpoints<'a> {
    pub fn new(task: &'a Task, cluster: watch::Receiver<ClusterFile>, dir: &Path) -> Self {
        let uploader = Uploader::new(task.attempt, CheckpointFolder::of(dir), cluster);
        Self { task, uploader, found: OnceLock::new() }
    }

    /// Waits for the last checkpoint of a run that has stopped, and says whether the servers have it.
    pub fn hand_on(&self) -> Report {
        if self.uploader.finish() { Report::HandedOn } else { Report::StoppedUnsaved }
    }

    fn here(&self) -> &CheckpointFolder {
        &self.uploader.here
    }

    fn found(&self) -> &[(ServerClient, Vec<Hash>)] {
        self.found.get_or_init(|| {
            // The folder has checkpoints at the start only if they are later than the servers'.
            let may_have_any = !matches!(self.task.role, Role::First) && !self.here().exists();
            let connection = may_have_any.then(|| self.uploader.connect());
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
}

impl Drop for ServerCheckpoints<'_> {
    fn drop(&mut self) {
        self.uploader.abandon();
    }
}

impl CheckpointStore for ServerCheckpoints<'_> {
    fn put(&self, hash: blake3::Hash, bytes: &[u8]) -> io::Result<()> {
        self.here().put(hash, bytes)
    }

    /// What it fetches stays here, since later checkpoints need the same log.
    fn get(&self, hash: blake3::Hash) -> io::Result<Vec<u8>> {
        self.here().get(hash).or_else(|missing| {
            let runtime = self.uploader.connect()?.runtime;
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
            self.here().put(hash, &bytes).map(|()| bytes)
        })
    }

    fn publish(&self, checkpoints: &[blake3::Hash], needed: &[blake3::Hash]) -> io::Result<()> {
        self.uploader.publish(checkpoints, needed)
    }

    /// The attempt's own are among them, since a sampled run publishes them again beside its samples.
    fn published(&self) -> Vec<blake3::Hash> {
        let earlier = self.found().iter().flat_map(|(_, list)| list).map(|&hash| hash.into());
        self.here().published().into_iter().chain(earlier).collect()
    }

    fn min_interval(&self) -> Duration {
        if self.task.lacked_memory {
            INTERVAL_WHEN_SHORT_OF_MEMORY
        } else {
            self.here().min_interval().max(INTERVAL_PER_UPLOAD_TIME * self.uploader.last_time())
        }
    }

    fn max_loss(&self) -> Duration {
        MAX_LOSS.saturating_sub(2 * self.uploader.last_time())
    }

    /// Nobody will read this attempt's tables, so the next need not wait for them.
    fn run_has_stopped(&self) {
        report(&self.hand_on());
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
    use std::sync::Mutex;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use axum::body::Bytes;
    use axum::http::{StatusCode, Uri};
    use axum::{Json, Router};
    use serde_json::json;
    use tokio::net::TcpListener;
    use tokio::runtime::Runtime;

    use super::*;
    use crate::api::{Call, PublishCheckpoints};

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
        serve(runtime, Router::new().fallback(answer))
    }

    fn serve(runtime: &Runtime, router: Router) -> String {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, router).into_future());
        url
    }

    #[test]
    fn a_successor_and_a_run_that_is_stopping_outwait_an_outage_of_the_servers() {
        let (runtime, answered) = (Runtime::new().unwrap(), Arc::<AtomicUsize>::default());
        let mut task = Task { role: Role::Successor, ..task() };
        task.cluster.servers = vec![faltering_server(&runtime, answered.clone())];
        let (dir, hash) = (tempfile::tempdir().unwrap(), blake3::hash(b"manifest"));
        let (_changes, cluster) = watch::channel(task.cluster.clone());
        let store = ServerCheckpoints::new(&task, cluster, dir.path());
        assert_eq!(store.published(), [hash]);
        assert_eq!(store.get(hash).unwrap(), b"manifest");

        store.publish(&[hash], &[hash]).unwrap();
        assert_eq!((store.uploader.wait_until_idle(), answered.load(Relaxed)), (false, 2));
        assert!(matches!(store.hand_on(), Report::HandedOn));
        assert_eq!(answered.load(Relaxed), 3);
    }

    #[test]
    fn a_run_goes_on_while_the_servers_are_busy_and_they_then_get_only_its_newest_checkpoint() {
        let (runtime, taken) = (Runtime::new().unwrap(), Arc::<Mutex<Vec<_>>>::default());
        let shared = taken.clone();
        let answer = move |Json(publish): Json<PublishCheckpoints>| async move {
            let is_last = publish.unsaved.is_none();
            shared.lock().unwrap().extend(is_last.then_some(publish.checkpoints));
            Json(is_last.then(Vec::<Hash>::new))
        };
        let (mut task, dir) = (task(), tempfile::tempdir().unwrap());
        task.cluster.servers = vec![serve(&runtime, Router::new().fallback(answer))];
        let (_changes, cluster) = watch::channel(task.cluster.clone());
        let store = ServerCheckpoints::new(&task, cluster, dir.path());
        for blob in [b"1", b"2", b"3"] {
            store.put(blake3::hash(blob), blob).unwrap();
            store.publish(&[blake3::hash(blob)], &[blake3::hash(blob)]).unwrap();
        }
        assert!(matches!(store.hand_on(), Report::HandedOn));
        assert_eq!(*taken.lock().unwrap(), [[Hash::of(b"3")]]);
    }

    #[test]
    fn checkpoints_go_to_the_servers_that_the_cluster_has_now() {
        let (task, dir) = (task(), tempfile::tempdir().unwrap());
        let (changes, cluster) = watch::channel(task.cluster.clone());
        let store = ServerCheckpoints::new(&task, cluster, dir.path());
        assert_eq!(store.uploader.connect().unwrap().servers.len(), 1);

        changes.send_modify(|cluster| cluster.servers.push("http://127.0.0.1:2".into()));
        assert_eq!(store.uploader.connect().unwrap().servers.len(), 2);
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

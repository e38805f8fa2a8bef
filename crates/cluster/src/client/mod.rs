//! Asking a cluster, through whichever server answers.

mod backoff;
mod deletion;
mod remote;
mod reporter;
mod results;
mod servers;
mod status;
mod submission;

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

pub use remote::Remote;
pub use results::Fetched;
pub(crate) use results::upload_again;

use backoff::Backoff;
use fabric_records::ScratchFolder;
use futures_util::future::join_all;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::api::{Call, JobOptions, ShareMembers};
use crate::error::{Error, Kind, Result};
use crate::members::Members;
use crate::server_client::ServerClient;
use crate::{ClusterFile, Hash};

/// Work resumes within 15 s of a fault, so a cluster that is silent for longer needs a person.
const RETRY_TIMEOUT: Duration = Duration::from_secs(20);
/// A warning is logged once a call has been failing for this long.
const WARN_AFTER: Duration = Duration::from_secs(5);
/// A worker's heartbeat may wait this long, then meet a silent server, and still be in time for its lease.
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// The pause grows for so many rounds of the servers, each as slow as the last one.
const MAX_ROUNDS_COUNTED: u32 = 4;

/// A cluster's client. Clones share their connections, and their choice of server.
#[derive(Clone)]
pub struct Client {
    server_clients: watch::Sender<Arc<[ServerClient]>>,
    /// The file of those servers.
    file: Arc<Mutex<ClusterFile>>,
    current: Arc<AtomicUsize>,
    retry_timeout: Duration,
    max_backoff: Duration,
    /// Wakes the calls that are backing off, when another has been answered.
    answered: Arc<Notify>,
    /// The bundles that have been downloaded ahead of their fetches, each in a folder of its own.
    downloaded: Arc<Mutex<HashMap<Hash, ScratchFolder>>>,
    /// How the jobs that it submits are to be run.
    pub job_options: JobOptions,
    /// Whether somebody is waiting for the batches that it submits, if they are small.
    pub is_interactive: bool,
    /// The [`crate::api::Sweep::settings`] of those batches.
    pub settings: String,
    /// How many of this machine's cores may make the tables that a result was stored without.
    pub cores: usize,
}

impl Client {
    /// It connects when it is first used, to a server chosen at random.
    pub fn new(cluster: &ClusterFile) -> Result<Self> {
        let server_clients: Arc<[_]> = ServerClient::to_each(cluster)?.into();
        let current = Arc::new(fastrand::usize(..server_clients.len()).into());
        Ok(Self {
            server_clients: watch::Sender::new(server_clients),
            file: Mutex::new(cluster.clone()).into(),
            current,
            retry_timeout: RETRY_TIMEOUT,
            max_backoff: MAX_BACKOFF,
            answered: Arc::default(),
            downloaded: Arc::default(),
            job_options: JobOptions::default(),
            is_interactive: false,
            settings: String::new(),
            cores: fabric_study::usable_cores(None),
        })
    }

    /// Returns a client that retries for this long. It always tries every server at least once.
    pub fn with_retry_timeout(&self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self.clone() }
    }

    /// Returns a client that stays away from silent servers for up to this long, or until they answer a clone.
    pub(crate) fn with_max_backoff(&self, max_backoff: Duration) -> Self {
        Self { max_backoff, ..self.clone() }
    }

    /// Has this client and its clones go on with the servers of `cluster`, from one chosen at random.
    pub(crate) fn move_to(&self, cluster: &ClusterFile) -> Result<()> {
        self.server_clients.send_replace(ServerClient::to_each(cluster)?.into());
        *self.file() = cluster.clone();
        self.current.store(fastrand::usize(..cluster.servers.len()), Relaxed);
        Ok(())
    }

    fn file(&self) -> MutexGuard<'_, ClusterFile> {
        self.file.lock().expect("nothing panics while it is locked")
    }

    /// Goes on with the servers that these `known` ones list too. A full server can pass no file on, and those with
    /// room may have been added since the caller's file was written.
    async fn add_listed_servers(&self, known: &[ServerClient]) {
        let ask = known.iter().map(|it| it.call_although_unhealthy(&ShareMembers { known: None }));
        let Some(members) = join_all(Vec::from_iter(ask)).await.into_iter().flatten().max() else {
            return;
        };
        let file = self.file().clone();
        let mut all = file.with(&members);
        // A file that names none of the list's addresses reaches its servers through a tunnel.
        let is_direct = file.servers.iter().any(|url| all.servers.contains(url));
        if is_direct && all.servers.iter().any(|url| !file.servers.contains(url)) {
            let unlisted =
                Vec::from_iter(file.servers.into_iter().filter(|url| !all.servers.contains(url)));
            all.servers.extend(unlisted);
            _ = self.move_to(&all);
        }
    }

    /// The list of servers, as any one of them knows it.
    pub(crate) async fn members(&self) -> Result<Members> {
        self.on_any_server(|server| async move {
            server.call_although_unhealthy(&ShareMembers { known: None }).await
        })
        .await
    }

    /// Makes a call.
    pub async fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        self.on_any_server(|server_client| async move { server_client.call(call).await }).await
    }

    /// Does `steps` on one server after another, until one carries them through or refuses for good.
    /// One server may be of another build while it is being upgraded, or have come back with an earlier
    /// token. So only a majority's refusal of this build or this token is final.
    pub(crate) async fn on_any_server<T, F: Future<Output = Result<T>>>(
        &self,
        steps: impl Fn(ServerClient) -> F,
    ) -> Result<T> {
        let (started, mut spent, mut has_warned) = (Instant::now(), Duration::ZERO, false);
        loop {
            let (mut errors, servers) = (Vec::new(), self.server_clients.borrow().clone());
            let (first, round) = (self.current.load(Relaxed), Instant::now());
            for index in (first..first + servers.len()).map(|index| index % servers.len()) {
                match steps(servers[index].clone()).await {
                    Err(error) if error.kind.is_transient() || is_of_the_caller(&error) => {
                        errors.push(error)
                    }
                    answer => {
                        self.answered.notify_waiters();
                        return answer;
                    }
                }
                let next = (index + 1) % servers.len();
                _ = self.current.compare_exchange(index, next, Relaxed, Relaxed);
            }
            let mut refusals = errors.iter().filter(|error| is_of_the_caller(error));
            if let Some(refusal) = refusals.nth(servers.len() / 2) {
                return Err(refusal.clone());
            }
            let last_error = combine_errors(&errors);
            if started.elapsed() >= self.retry_timeout {
                return Err(last_error);
            }
            if last_error.kind == Kind::DiskFull {
                self.add_listed_servers(&servers).await;
            }
            if started.elapsed() > WARN_AFTER && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!("still trying: {last_error}");
            }
            // Servers that refuse at once are back, and may soon have their quorum.
            spent = (spent + round.elapsed()).min(MAX_ROUNDS_COUNTED * round.elapsed());
            let asked = errors.iter().filter_map(|error| error.retry_after_ms).max().unwrap_or(0);
            let Backoff { least, unless_answered } =
                Backoff::new(Duration::from_millis(asked.into()), spent, self.max_backoff);
            _ = tokio::join!(sleep(least), timeout(unless_answered, self.answered.notified()));
        }
    }
}

/// Whether a server has refused the caller, and not its request.
fn is_of_the_caller(error: &Error) -> bool {
    matches!(error.kind, Kind::OtherBuild | Kind::Unauthorized)
}

fn combine_errors(errors: &[Error]) -> Error {
    let full = errors.iter().find(|error| error.kind == Kind::DiskFull).cloned();
    let each: Vec<_> = errors.iter().map(|error| &*error.message).collect();
    full.unwrap_or(Kind::Unavailable.because(format!("no server can answer: {}", each.join("; "))))
}

//! Copies an attempt's newest checkpoint from its folder to two servers. The run goes on meanwhile, however busy
//! the servers are, and waits only for its last checkpoint.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use fabric_engine::{CheckpointFolder, CheckpointStore};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use super::child::report;
use super::task::Report;
use crate::api::{Blob, PublishCheckpoints, PutBlob};
use crate::error::{Kind, Result};
use crate::process::{local, single_threaded_runtime};
use crate::server_client::ServerClient;
use crate::{AttemptId, ClusterFile, Hash};

const COPIES: usize = 2;
/// A run would lose its work if it did without its checkpoints, so it outwaits an outage of the servers of this length.
pub(super) const TIME_TO_RETRY: Duration = Duration::from_secs(30);
/// A server that is busy is asked again after a quarter of the wait so far, within these limits.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(3)];
/// The bytes that a server is taken to receive in a second, until an upload has been timed.
const ASSUMED_RATE: f64 = 100e6;
/// A smaller upload takes mostly round trips, and says little about that rate.
const MIN_BYTES_TO_TIME: u64 = 4 << 20;

pub(super) struct Uploader {
    attempt: AttemptId,
    pub here: CheckpointFolder,
    /// Most runs are over before they need this, or any client.
    runtime: OnceLock<Result<Runtime>>,
    /// The cluster as the worker knows it now, and the clients for the list that was last seen.
    servers: Mutex<(watch::Receiver<ClusterFile>, Vec<ServerClient>)>,
    state: Mutex<State>,
    changed: Condvar,
}

pub(super) struct Connection<'a> {
    pub runtime: &'a Runtime,
    /// Each run has an order of its own, which spreads the runs over the servers. One that fails goes last.
    pub servers: Vec<ServerClient>,
}

/// What the run has published at one time.
#[derive(Default)]
struct Published {
    checkpoints: Vec<Hash>,
    needed: BTreeSet<Hash>,
}

struct State {
    newest: Arc<Published>,
    /// What a thread is copying, if one is. Its blobs must stay in the folder.
    in_flight: Option<Arc<Published>>,
    /// The last that reached any server, and when it did.
    stored: (Arc<Published>, Instant),
    /// How long the last copying took, with its wait for the servers.
    took: Duration,
    bytes_per_second: f64,
    has_stopped: bool,
    is_over: bool,
    /// Whether a server has said that the attempt has ended, as when its heir waited no longer.
    is_gone: bool,
}

/// How the servers have answered in one round.
#[derive(Default)]
struct Round {
    copies: usize,
    busy: usize,
    is_unavailable: bool,
}

impl Uploader {
    pub fn new(
        attempt: AttemptId,
        here: CheckpointFolder,
        cluster: watch::Receiver<ClusterFile>,
    ) -> Arc<Self> {
        let nothing = Arc::<Published>::default();
        let state = State {
            newest: nothing.clone(),
            in_flight: None,
            stored: (nothing, Instant::now()),
            took: Duration::ZERO,
            bytes_per_second: ASSUMED_RATE,
            has_stopped: false,
            is_over: false,
            is_gone: false,
        };
        let (runtime, changed) = Default::default();
        let servers = Mutex::new((cluster, Vec::new()));
        Arc::new(Self { attempt, here, runtime, servers, state: state.into(), changed })
    }

    pub fn connect(&self) -> io::Result<Connection<'_>> {
        let runtime = self.runtime.get_or_init(single_threaded_runtime).as_ref();
        let runtime = runtime.map_err(|error| io::Error::other(error.clone()))?;
        let (cluster, servers) = &mut *lock(&self.servers);
        let cluster = cluster.borrow_and_update();
        if servers.is_empty() || cluster.has_changed() {
            *servers = ServerClient::to_each(&cluster).map_err(io::Error::other)?;
            let first = blake3::Hash::from(self.attempt.run).as_bytes()[0];
            servers.rotate_left(usize::from(first) % cluster.servers.len());
        }
        Ok(Connection { runtime, servers: servers.clone() })
    }

    /// Publishes `checkpoints` in the folder, and begins to copy them. An older one that still waits is passed over.
    pub fn publish(
        self: &Arc<Self>,
        checkpoints: &[blake3::Hash],
        needed: &[blake3::Hash],
    ) -> io::Result<()> {
        let mut state = lock(&self.state);
        let in_flight = state.in_flight.iter().flat_map(|it| &it.needed).map(|&it| it.into());
        self.here.publish(checkpoints, &Vec::from_iter(in_flight.chain(needed.iter().copied())))?;
        state.newest = Arc::new(Published {
            checkpoints: checkpoints.iter().map(|&it| it.into()).collect(),
            needed: needed.iter().map(|&it| it.into()).collect(),
        });
        self.report_transfer_time(&state);
        if state.begin_unless_in_flight() {
            drop(state);
            let this = self.clone();
            if std::thread::Builder::new().spawn(move || this.copy_until_done()).is_err() {
                self.copy_until_done();
            }
        }
        Ok(())
    }

    /// Waits for the copies of a run that has stopped. Returns false if it still has an attempt, and no server has its
    /// newest checkpoint.
    pub fn finish(&self) -> bool {
        let must_copy = {
            let mut state = lock(&self.state);
            let is_first_call = !std::mem::replace(&mut state.has_stopped, true);
            is_first_call && !state.is_stored() && state.begin_unless_in_flight()
        };
        self.changed.notify_all();
        if must_copy {
            self.copy_until_done();
        }
        self.wait_until_idle() || lock(&self.state).is_gone
    }

    /// Returns whether any server has the newest checkpoint, once none is being copied.
    pub fn wait_until_idle(&self) -> bool {
        let state = self.changed.wait_while(lock(&self.state), |it| it.in_flight.is_some());
        state.expect("nothing panics while it is locked").is_stored()
    }

    /// Gives up any copying, since the attempt has ended.
    pub fn abandon(&self) {
        lock(&self.state).is_over = true;
        self.changed.notify_all();
    }

    /// How long the last checkpoint took to reach the servers.
    pub fn last_time(&self) -> Duration {
        lock(&self.state).took
    }

    fn copy_until_done(&self) {
        let (began, mut answered, mut holders) = (Instant::now(), Instant::now(), Vec::new());
        let mut published = lock(&self.state).take_newest();
        loop {
            let round = self.copy_round(&published, &mut holders);
            if round.copies + round.busy > 0 {
                answered = Instant::now();
            }
            let mut state = lock(&self.state);
            // A checkpoint that reaches no server is sent again only if the run has stopped. Otherwise the next will come soon.
            let should_retry = match state.has_stopped {
                true if round.copies > 0 => false,
                true => {
                    round.busy > 0 || round.is_unavailable && answered.elapsed() < TIME_TO_RETRY
                }
                false => round.busy > 0,
            };
            if state.is_over || !should_retry && Arc::ptr_eq(&published, &state.newest) {
                (state.in_flight, state.took) = (None, began.elapsed());
                return self.changed.notify_all();
            }
            if should_retry {
                let longest = if state.has_stopped { PAUSES[1] / 6 } else { PAUSES[1] };
                let pause = (began.elapsed() / 4).clamp(PAUSES[0], longest);
                let pause = pause.mul_f64(0.5 + fastrand::f64());
                state = self.changed.wait_timeout(state, pause).expect("nothing panics").0;
            }
            if !Arc::ptr_eq(&published, &state.newest) {
                (published, holders) = (state.take_newest(), Vec::new());
            }
        }
    }

    /// Asks the servers in order, until enough have a copy or are only busy. `holders` are those that have one.
    fn copy_round(&self, published: &Arc<Published>, holders: &mut Vec<ServerClient>) -> Round {
        let mut round = Round { copies: holders.len(), ..Round::default() };
        let Ok(Connection { runtime, mut servers }) = self.connect() else { return round };
        servers.retain(|it| !holders.contains(it));
        for server in servers {
            if round.copies + round.busy >= COPIES || lock(&self.state).passes_over(published) {
                break;
            }
            match runtime.block_on(self.copy_to(&server, published)) {
                Ok(true) => {
                    round.copies += 1;
                    holders.push(server);
                    let mut state = lock(&self.state);
                    (state.stored, state.is_gone) = ((published.clone(), Instant::now()), false);
                    self.report_transfer_time(&state);
                }
                Ok(false) => round.busy += 1,
                Err(error) if error.kind == Kind::Gone => {
                    lock(&self.state).is_gone = true;
                    return Round::default();
                }
                Err(error) => {
                    round.is_unavailable |= error.kind == Kind::Unavailable;
                    lock(&self.servers).1.sort_by_key(|it| *it == server);
                }
            }
        }
        round
    }

    /// Returns false if the server is busy with other runs' checkpoints.
    async fn copy_to(&self, server: &ServerClient, published: &Arc<Published>) -> Result<bool> {
        let unsaved = {
            let state = lock(&self.state);
            let is_last = state.has_stopped && Arc::ptr_eq(published, &state.newest);
            (!is_last).then(|| state.stored.1.elapsed())
        };
        let (checkpoints, needed) = (published.checkpoints.clone(), published.needed.iter());
        let (attempt, needed) = (self.attempt, needed.copied().collect());
        let publish = &PublishCheckpoints { attempt, checkpoints, needed, unsaved };
        let Some(lacking) = server.call(publish).await? else { return Ok(false) };
        let (began, mut bytes) = (Instant::now(), 0);
        for &hash in &lacking {
            if lock(&self.state).passes_over(published) {
                return Ok(false);
            }
            let blob = Blob(self.here.get(hash.into()).map_err(local)?);
            bytes += blob.0.len() as u64;
            server.call(&PutBlob { run: attempt.run, blob }).await?;
        }
        if bytes >= MIN_BYTES_TO_TIME {
            lock(&self.state).bytes_per_second = bytes as f64 / began.elapsed().as_secs_f64();
        }
        if lacking.is_empty() {
            return Ok(true);
        }
        match server.call(publish).await? {
            Some(lost) if !lost.is_empty() => Err(Kind::MissingFile.because("a piece has gone")),
            answer => Ok(answer.is_some()),
        }
    }

    /// A move sends what the servers lack to two of them, and then all of the checkpoint to the next worker.
    fn report_transfer_time(&self, state: &State) {
        let bytes = state.newest.needed.iter().map(|&hash| {
            let trips = if state.stored.0.needed.contains(&hash) { 1 } else { 1 + COPIES as u64 };
            trips * self.here.bytes_of(hash.into())
        });
        let seconds = bytes.sum::<u64>() as f64 / state.bytes_per_second;
        let transfer_time = Duration::try_from_secs_f64(seconds).unwrap_or_default();
        if !state.is_over {
            report(&Report::Checkpointed { transfer_time, is_stored: state.is_stored() });
        }
    }
}

impl State {
    fn is_stored(&self) -> bool {
        Arc::ptr_eq(&self.newest, &self.stored.0)
    }

    /// Whether the caller is now the one that must copy.
    fn begin_unless_in_flight(&mut self) -> bool {
        let was_idle = self.in_flight.is_none();
        self.in_flight.get_or_insert_with(|| self.newest.clone());
        was_idle
    }

    fn take_newest(&mut self) -> Arc<Published> {
        self.in_flight.insert(self.newest.clone()).clone()
    }

    /// Whether the copying of what was `published` should be broken off.
    fn passes_over(&self, published: &Arc<Published>) -> bool {
        self.is_over || self.has_stopped && !Arc::ptr_eq(published, &self.newest)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it is locked")
}

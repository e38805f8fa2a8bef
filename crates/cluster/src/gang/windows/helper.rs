//! A helper's side. It takes windows from the leader while it has cores, and gives back each core that gets none.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use fabric_engine::{CoreShare, SpareCores};
use fabric_model::Experiment;
use fabric_sampled::WindowTask;

use super::growing::Growing;
use super::sources::Source;
use super::thread_limits::ThreadLimits;
use super::wire::{self, HEARTBEAT_EVERY, Hello, News, Order, Request};
use crate::Hash;
use crate::api::Invitation;
use crate::gang::Gang;
use crate::gang::endpoint::{Endpoint, OutgoingStream};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Building the fabric may have taken seconds, so a helper without cores waits this long to be given some.
const WAIT_FOR_CORES: Duration = Duration::from_secs(10);
/// After this long each core goes back to the servers, which may have work that comes first.
const MAX_STAY: Duration = Duration::from_secs(30);
/// The leader answers only once somebody is free to send a state.
const WAIT_FOR_A_SOURCE: Duration = Duration::from_secs(60);

/// What a helper needs from its worker.
pub(crate) struct Helper<'a> {
    pub gang: &'a Gang<'a>,
    pub invitation: &'a Invitation,
    /// The cores that the worker has given it, and that it has not looked at yet.
    pub new_cores: &'a SpareCores,
    /// How many cores its worker has no work for, and lets its windows use meanwhile.
    pub worker_idles: &'a AtomicUsize,
    /// Ends its stay early.
    pub should_leave: &'a AtomicBool,
    /// Gives so many cores back.
    pub free: &'a dyn Fn(usize),
    /// Says how many more cores its spans deserve, or `None` if it has neither spans nor other windows.
    pub demand: &'a dyn Fn(Option<usize>),
    pub build: &'a (dyn Fn() -> io::Result<Experiment> + Sync),
}

/// The last states that a helper has fetched, oldest first. Another helper may have been sent for the one before
/// the latest.
struct States {
    last: Mutex<[Option<State>; 2]>,
    /// Where other helpers can get them.
    address: SocketAddr,
}

type State = (Hash, Arc<[u8]>);

impl Helper<'_> {
    /// Does windows until it has had none for a while. It passes states on until its process ends.
    pub fn help(&self) -> io::Result<()> {
        let Gang { cluster, attempt, .. } = *self.gang;
        let endpoint = Endpoint::open(cluster, attempt, &self.invitation.keys)?;
        let states = Arc::new(States { last: Mutex::default(), address: endpoint.address()? });
        let (dial, shared) = (endpoint.dialler(), states.clone());
        thread::Builder::new().spawn(move || shared.pass_on(&endpoint))?;
        let (built, idle_cores) = (&OnceLock::new(), &SpareCores::default());
        let (under_way, growing) = (&AtomicUsize::new(0), &Growing::default());
        let (mut stays_until, mut busy_at) = (Instant::now() + MAX_STAY, Instant::now());
        let mut told = None;
        thread::scope(|scope| {
            while busy_at.elapsed() < WAIT_FOR_CORES || under_way.load(Relaxed) > 0 {
                if let cores @ 1.. = self.new_cores.take(usize::MAX) {
                    idle_cores.give(cores);
                    stays_until = Instant::now() + MAX_STAY;
                }
                if self.should_leave.swap(false, Relaxed) {
                    stays_until = Instant::now();
                }
                if under_way.load(Relaxed) > 0 {
                    busy_at = Instant::now();
                }
                growing.note_overdue(Instant::now());
                let free_cores = growing.top_up(idle_cores.take(usize::MAX));
                growing.use_idle(self.worker_idles.load(Relaxed));
                let demand = (under_way.load(Relaxed) > 0).then(|| growing.lacking());
                if std::mem::replace(&mut told, demand) != demand {
                    (self.demand)(demand);
                }
                if free_cores == 0 {
                    thread::sleep(POLL_INTERVAL);
                    continue;
                }
                let asked =
                    (Instant::now() < stays_until).then(|| self.ask(&dial, free_cores, &states));
                let Some(Ok((mut leader, Order { task, threads, missing, allowed, .. }))) = asked
                else {
                    (self.free)(free_cores);
                    if built.get().is_none() {
                        break;
                    }
                    continue;
                };
                if built.get().is_none() {
                    let build = |_: &_| (self.build)().map(|it| (ThreadLimits::of(&it), it));
                    _ = built.set(with_heartbeats(&mut leader, &|| News::Building, build)??);
                }
                let (limits, experiment) = built.get().expect("it has just been set");
                let begins_with = limits.threads(threads, free_cores);
                let most = limits.most(begins_with);
                let cores = growing.begin(begins_with, most.min(threads + missing), most);
                growing.allow(&cores, allowed);
                idle_cores.give(free_cores - begins_with);
                under_way.fetch_add(1, Relaxed);
                busy_at = Instant::now();
                thread::Builder::new().spawn_scoped(scope, move || {
                    _ = answer(leader, &task, experiment, &cores.share);
                    idle_cores.give(growing.end(cores));
                    under_way.fetch_sub(1, Relaxed);
                })?;
            }
            Ok(())
        })
    }

    /// Asks the leader for a window, and fetches the state that it starts from.
    fn ask(
        &self,
        dial: &(impl Fn(SocketAddr, &Hello) -> io::Result<OutgoingStream> + Sync),
        free_cores: usize,
        states: &States,
    ) -> io::Result<(OutgoingStream, Order)> {
        let has_start = states.last()[1].as_ref().map(|&(hash, _)| hash);
        let request = Request { address: states.address, free_cores, has_start };
        let mut leader = dial(self.invitation.address, &Hello::Window(request))?;
        leader.sock.set_read_timeout(Some(WAIT_FOR_A_SOURCE))?;
        let mut order: Order = wire::receive(&mut leader)?;
        if let Some(source) = order.source {
            let address = match source {
                Source::Leader => self.invitation.address,
                Source::Helper(address) => address,
            };
            let fetch =
                |_: &_| wire::receive_bytes(&mut dial(address, &Hello::State(order.start))?);
            states.add(with_heartbeats(&mut leader, &|| News::Fetching, fetch)??);
        }
        order.task.start = states.get(order.start).ok_or(io::ErrorKind::InvalidData)?.into();
        wire::send(&mut leader, &News::Building).map(|()| (leader, order))
    }
}

impl States {
    fn last(&self) -> MutexGuard<'_, [Option<State>; 2]> {
        self.last.lock().expect("nothing panics while it is locked")
    }

    fn add(&self, bytes: Vec<u8>) {
        let (state, mut last) = ((Hash::of(&bytes), bytes.into()), self.last());
        *last = [last[1].take(), Some(state)];
    }

    fn get(&self, hash: Hash) -> Option<Arc<[u8]>> {
        self.last().iter().flatten().find(|it| it.0 == hash).map(|(_, bytes)| bytes.clone())
    }

    /// Sends them to the helpers that ask.
    fn pass_on(&self, endpoint: &Endpoint<Hello>) {
        loop {
            if let Some((Hello::State(hash), mut stream)) =
                endpoint.accept(Instant::now() + MAX_STAY)
                && let Some(bytes) = self.get(hash)
            {
                _ = thread::Builder::new().spawn(move || wire::send_bytes(&mut stream, &bytes));
            }
        }
    }
}

fn answer(
    mut leader: OutgoingStream,
    task: &WindowTask,
    experiment: &Experiment,
    cores: &CoreShare,
) -> io::Result<()> {
    let simulate = |should_stop: &_| task.run_on(experiment, cores, should_stop);
    let result = with_heartbeats(&mut leader, &|| News::of(task, cores), simulate)?;
    wire::send(&mut leader, &News::Done(result.map_err(io::Error::other)?.into()))
}

/// Keeps sending `news` while another thread does `work`, whose flag is set if the leader hangs up.
fn with_heartbeats<T: Send>(
    leader: &mut OutgoingStream,
    news: &dyn Fn() -> News,
    work: impl FnOnce(&AtomicBool) -> T + Send,
) -> io::Result<T> {
    let (should_stop, (sender, results)) = (&AtomicBool::new(false), channel());
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, move || _ = sender.send(work(should_stop)))?;
        loop {
            match results.recv_timeout(HEARTBEAT_EVERY) {
                Err(RecvTimeoutError::Timeout) if should_stop.load(Relaxed) => {}
                Err(RecvTimeoutError::Timeout) => {
                    should_stop.store(wire::send(leader, &news()).is_err(), Relaxed);
                }
                result => return result.map_err(io::Error::other),
            }
        }
    })
}

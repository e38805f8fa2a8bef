//! The leader's side. It offers its windows to the servers, feeds the helpers that come, and does the rest itself.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use fabric_engine::{CoreShare, SpareCores};
use fabric_model::Experiment;
use fabric_sampled::{Error, Sample, WindowExecutor, WindowTask};
use tokio::sync::watch;

use super::board::{Board, Taker, Ticket};
use super::copy::Standing;
use super::growing::Growing;
use super::thread_limits::ThreadLimits;
use super::totals::Totals;
use super::wire::{self, HEARTBEAT_EVERY, Hello, News, Order, Request};
use crate::api::{Invitation, OfferWindows};
use crate::gang::Stop;
use crate::gang::endpoint::{self, Endpoint, IncomingStream};
use crate::process::single_threaded_runtime;
use crate::{AttemptId, Client, ClusterFile, Hash};

const OFFER_INTERVAL: Duration = Duration::from_millis(200);
/// An offer of nothing is repeated too, since it shows the servers that the leader is at work.
const EMPTY_OFFER_INTERVAL: Duration = Duration::from_secs(2);
/// How often a window's thread looks for a window that no helper has taken.
const STEP_IN_INTERVAL: Duration = Duration::from_millis(250);
/// How often the first helper that waits for a source looks for one.
const SOURCE_INTERVAL: Duration = Duration::from_millis(10);
/// How often a leader looks whether it should stop.
const STOP_INTERVAL: Duration = Duration::from_millis(50);
/// The log has each span that takes longer than this, and says this often how far it has come.
const LOG_SPANS_FROM: Duration = Duration::from_secs(5);
const LOG_SPANS_EVERY: Duration = Duration::from_secs(60);

/// It listens from the start of the fluid pass until the run needs no more windows.
pub(crate) struct WindowLeader<'a> {
    shared: Arc<Shared>,
    /// The leader's cores that have no window.
    idle_cores: &'a SpareCores,
    /// How many windows have the others.
    under_way: Mutex<usize>,
    growing: Growing,
    limits: OnceLock<ThreadLimits>,
    /// Is told whether the run has windows, whenever that changes.
    on_change: &'a (dyn Fn(bool) + Sync),
    /// See [`WindowExecutor::is_short_of_memory`].
    pub lacked_memory: bool,
}

struct Shared {
    cluster: watch::Receiver<ClusterFile>,
    attempt: AttemptId,
    board: Mutex<Board<Arc<Posted>>>,
    /// Helpers wait here in turn while nobody is free to send them a state.
    line: Mutex<()>,
    stop: Stop,
    is_over: AtomicBool,
    log: fn(String),
}

/// A window on the board.
struct Posted {
    task: WindowTask,
    start: Hash,
    results: Sender<Result<Sample, Error>>,
    /// Set once its result is not needed.
    is_over: AtomicBool,
}

impl<'a> WindowLeader<'a> {
    pub fn new(
        cluster: watch::Receiver<ClusterFile>,
        attempt: AttemptId,
        idle_cores: &'a SpareCores,
        stop: Stop,
        on_change: &'a (dyn Fn(bool) + Sync),
        log: fn(String),
    ) -> Self {
        let board = Mutex::new(Board::new(1));
        let (line, is_over, under_way, growing, limits) = Default::default();
        let shared = Arc::new(Shared { cluster, attempt, board, line, stop, is_over, log });
        Self { shared, idle_cores, under_way, growing, limits, on_change, lacked_memory: false }
    }

    pub fn totals(&self) -> Totals {
        self.shared.board().totals
    }

    /// Does a window that no helper has taken. Returns false if there is none, or no core for it.
    fn step_in(&self, experiment: &Experiment) -> bool {
        let limits = self.limits.get_or_init(|| ThreadLimits::of(experiment));
        let lock = || self.under_way.lock().expect("nothing panics while it is locked");
        let (mut under_way, free_cores) = (lock(), self.idle_cores.take(usize::MAX));
        let fits = free_cores >= if *under_way == 0 { 1 } else { limits.min };
        let fits = fits && !self.shared.stop.at_once.load(Relaxed);
        let take = || self.shared.board().take(Taker::Leader(free_cores), Instant::now());
        let Some((ticket, window)) = fits.then(take).flatten() else {
            self.idle_cores.give(free_cores);
            return false;
        };
        let threads = limits.threads(ticket.threads, free_cores);
        self.idle_cores.give(free_cores - threads);
        *under_way += 1;
        drop(under_way);
        let cores = self.growing.begin(threads, threads, limits.most(threads));
        self.share_idle_cores();
        let result = self.simulate(ticket, &window, experiment, &cores.share);
        self.idle_cores.give(self.growing.end(cores));
        *lock() -= 1;
        self.share_idle_cores();
        self.shared.finish(ticket, &window, result);
        true
    }

    /// Does a window on the leader's own `cores`, and keeps the board informed as a helper would.
    fn simulate(
        &self,
        ticket: Ticket,
        Posted { task, is_over, .. }: &Posted,
        experiment: &Experiment,
        cores: &CoreShare,
    ) -> Result<Sample, Error> {
        thread::scope(|scope| {
            let (_until_the_end, ended) = channel::<()>();
            let inform = move || {
                while ended.recv_timeout(HEARTBEAT_EVERY) == Err(RecvTimeoutError::Timeout) {
                    self.shared.hear(ticket, task, &News::of(task, cores));
                }
            };
            _ = thread::Builder::new().spawn_scoped(scope, inform);
            task.run_on(experiment, cores, is_over)
        })
    }

    /// Once the pass has ended, the leader's own windows use the cores that have no window.
    fn share_idle_cores(&self) {
        let _no_other_takes_cores = self.under_way.lock();
        if self.totals().pass_ended.is_some() {
            self.growing.use_idle(self.idle_cores.total());
        }
    }
}

impl WindowExecutor for WindowLeader<'_> {
    fn pass_has_begun(&self, has_spans: bool) {
        self.shared.board().has_spans = has_spans;
        (self.on_change)(true);
        // Without a listener or its threads, the leader does every window itself.
        _ = spawn(&self.shared, Shared::listen);
        _ = spawn(&self.shared, Shared::stop_when_asked);
        if has_spans {
            _ = spawn(&self.shared, Shared::keep_logging);
        }
    }

    fn set_pass_waiting(&self, is_waiting: bool) {
        self.shared.board().is_awaited = is_waiting;
    }

    fn is_short_of_memory(&self) -> bool {
        self.lacked_memory
    }

    fn pass_has_ended(&self) {
        self.set_pass_waiting(true);
        self.shared.board().totals.pass_ended = Some(Instant::now());
        self.share_idle_cores();
        if self.shared.board().has_spans {
            (self.shared.log)("its fluid pass has ended".to_owned());
        }
    }

    fn windows_have_ended(&self) {
        self.shared.is_over.store(true, Relaxed);
        self.shared.board().clear().for_each(|window| window.is_over.store(true, Relaxed));
        (self.on_change)(false);
    }

    fn backlog(&self) -> usize {
        self.shared.board().backlog()
    }

    fn cost_done(&self) -> f64 {
        self.shared.board().cost_done()
    }

    fn run(
        &self,
        task: &WindowTask,
        experiment: &Experiment,
        should_stop: &AtomicBool,
    ) -> Result<Sample, Error> {
        let ((results, result), start) = (channel(), Hash::of(&task.start.bytes()?));
        let window = Posted { task: task.clone(), start, results, is_over: false.into() };
        self.shared.board().work_of_run = task.work_of_run();
        let number = self.shared.board().add(window.into(), start, task.cost(), Instant::now());
        let mut wait = STEP_IN_INTERVAL;
        while !should_stop.load(Relaxed) {
            if let Ok(result) = result.recv_timeout(wait) {
                return result;
            }
            // At random, so that of many threads one is always about to look.
            let pause = STEP_IN_INTERVAL.mul_f64(0.5 + fastrand::f64());
            wait = if self.step_in(experiment) { Duration::ZERO } else { pause };
        }
        self.shared.board().remove(number);
        Err(fabric_engine::Error::StoppedInWindow.into())
    }
}

impl Drop for WindowLeader<'_> {
    fn drop(&mut self) {
        self.shared.is_over.store(true, Relaxed);
    }
}

impl Posted {
    fn end(&self, result: Result<Sample, Error>) {
        self.is_over.store(true, Relaxed);
        _ = self.results.send(result);
    }
}

fn spawn(
    shared: &Arc<Shared>,
    work: impl FnOnce(Arc<Shared>) -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let shared = shared.clone();
    thread::Builder::new().spawn(move || work(shared)).map(drop)
}

impl Shared {
    fn board(&self) -> MutexGuard<'_, Board<Arc<Posted>>> {
        self.board.lock().expect("nothing panics while it is locked")
    }

    fn listen(self: Arc<Self>) -> io::Result<()> {
        let keys = endpoint::make_keys()?;
        let cluster = self.cluster.borrow().clone();
        let endpoint = Endpoint::<Hello>::open(&cluster, self.attempt, &keys)?;
        let invitation = Invitation { address: endpoint.address()?, keys };
        spawn(&self, |shared| shared.keep_offering(invitation))?;
        while !self.is_over.load(Relaxed) {
            if let Some((hello, stream)) = endpoint.accept(Instant::now() + OFFER_INTERVAL) {
                _ = spawn(&self, move |shared| match hello {
                    Hello::Window(request) => shared.serve(&request, stream),
                    Hello::State(start) => shared.send_state(start, stream),
                });
            }
        }
        Ok(())
    }

    /// Ends the run's turn once none of its windows is under way, since those have no checkpoints.
    fn stop_when_asked(self: Arc<Self>) -> io::Result<()> {
        while !self.is_over.load(Relaxed) {
            let mut board = self.board();
            board.is_closing = self.stop.after_turn.load(Relaxed);
            self.stop.at_once.fetch_or(board.is_drained(Instant::now()), Relaxed);
            drop(board);
            thread::sleep(STOP_INTERVAL);
        }
        Ok(())
    }

    fn keep_logging(self: Arc<Self>) -> io::Result<()> {
        loop {
            thread::sleep(LOG_SPANS_EVERY);
            if self.is_over.load(Relaxed) {
                return Ok(());
            }
            let line = self.board().to_string();
            (self.log)(line);
        }
    }

    /// The helpers that have come go on even if no server answers.
    fn keep_offering(&self, invitation: Invitation) -> io::Result<()> {
        let runtime = single_threaded_runtime().map_err(io::Error::other)?;
        let mut cluster = self.cluster.clone();
        let client = Client::new(&cluster.borrow_and_update()).map_err(io::Error::other)?;
        let client = client.with_retry_timeout(Duration::ZERO);
        let mut offer = OfferWindows {
            attempt: self.attempt,
            invitation,
            cores: 0,
            helping: 0,
            is_awaited: false,
        };
        let mut emptied_at = None::<Instant>;
        while !self.is_over.load(Relaxed) {
            offer.cores = self.board().wanted(Instant::now());
            offer.helping = self.board().helping();
            offer.is_awaited = self.board().is_awaited;
            if offer.cores == 0 && emptied_at.is_some_and(|at| at.elapsed() < EMPTY_OFFER_INTERVAL)
            {
                thread::sleep(OFFER_INTERVAL / 10);
                continue;
            }
            emptied_at = None;
            if cluster.has_changed().unwrap_or(false) {
                client.move_to(&cluster.borrow_and_update()).map_err(io::Error::other)?;
            }
            if let Ok(share) = runtime.block_on(client.call(&offer)) {
                self.board().cores = share;
                emptied_at = (offer.cores == 0).then(Instant::now);
            }
            thread::sleep(OFFER_INTERVAL);
        }
        Ok(())
    }

    fn send_state(&self, start: Hash, mut stream: IncomingStream) -> io::Result<()> {
        let window = self.board().task_with(start).ok_or(io::ErrorKind::NotFound)?;
        self.board().totals.sent_bytes += window.task.start.len();
        wire::send_bytes(&mut stream, &window.task.start.bytes().map_err(io::Error::other)?)
    }

    /// Notes the `news` of a copy of a `task`, and returns whether its result is needed.
    fn hear(&self, ticket: Ticket, task: &WindowTask, news: &News) -> bool {
        let mut board = self.board();
        let before = board.standing(ticket);
        let is_needed = board.hear(ticket, news, Instant::now());
        let after = board.standing(ticket);
        drop(board);
        let turn = |it: Standing| it.time.as_secs() / LOG_SPANS_EVERY.as_secs();
        if let Some((before, after)) = before.zip(after)
            && task.is_span()
            && turn(before) < turn(after)
        {
            (self.log)(format!("{task} is {:.0}% done {after}", after.done * 100.0));
        }
        is_needed
    }

    /// Takes the `result` of a copy of a `window`.
    fn finish(&self, ticket: Ticket, window: &Posted, result: Result<Sample, Error>) {
        let mut board = self.board();
        let standing = board.standing(ticket).filter(|it| it.time >= LOG_SPANS_FROM);
        if !board.finish(ticket, Instant::now()) {
            return;
        }
        drop(board);
        let work = result.as_ref().ok().and_then(Sample::work_of_span);
        if let Some((standing, work)) = standing.zip(work) {
            (self.log)(format!("{} has ended {standing}. It had {work}", window.task));
        }
        window.end(result);
    }

    /// Returns `None` once no window wants a helper.
    fn wait_for_window(&self, request: &Request) -> Option<(Ticket, Arc<Posted>)> {
        let mut first_in_line = None;
        loop {
            let taken = self.board().take(Taker::Helper(request), Instant::now());
            if taken.is_some() || self.board().wanted(Instant::now()) == 0 {
                return taken;
            }
            match first_in_line {
                None => first_in_line = Some(self.line.lock()),
                Some(_) => thread::sleep(SOURCE_INTERVAL),
            }
        }
    }

    /// Gives a helper one window, if there is any.
    fn serve(&self, request: &Request, mut stream: IncomingStream) -> io::Result<()> {
        let Some((ticket, window)) = self.wait_for_window(request) else { return Ok(()) };
        let result = self.delegate(&mut stream, ticket, &window);
        let result = result.inspect_err(|_| self.board().lose(ticket, Instant::now()))?;
        self.finish(ticket, &window, Ok(result));
        Ok(())
    }

    /// Has a helper do a window. It fails if the helper falls silent, or if another is first.
    fn delegate(
        &self,
        stream: &mut IncomingStream,
        ticket: Ticket,
        Posted { task, start, .. }: &Posted,
    ) -> io::Result<Sample> {
        let Ticket { threads, missing, cost_per_thread, source, .. } = ticket;
        let allowed =
            Duration::try_from_secs_f64(task.seconds() / task.cost() * cost_per_thread).ok();
        wire::send(
            stream,
            &Order { task: task.clone(), threads, missing, allowed, start: *start, source },
        )?;
        loop {
            match wire::receive(stream)? {
                News::Done(result) => return Ok(*result),
                news if self.hear(ticket, task, &news) => {}
                _ => return Err(io::ErrorKind::Interrupted.into()),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use fabric_study::Job;

    use super::*;
    use crate::WorkerId;

    /// It has traffic for days of a core.
    const ENDLESS: &str = r#"schemes = ["dcqcn"]
topology = { kind = "star", hosts = 4 }
training = [{ ranks = 4, bytes = "1GiB", iterations = 100000 }]
"#;

    /// Has a leader with so many `cores` begin an endless window of a `scenario`, and ends the run after `meanwhile`.
    fn with_window(scenario: &str, cores: usize, meanwhile: impl FnOnce(&WindowLeader<'_>)) {
        let (label, files) = ("dcqcn".to_owned(), Default::default());
        let job = Job { label, seed: 1, scenario: scenario.to_owned().into(), files };
        let experiment = &job.load().unwrap().build("dcqcn", 1).unwrap();
        let task = &serde_json::from_value(serde_json::json!({
            "window": { "span": { "from": 0, "until": 1_u64 << 50 }, "purpose": "" },
            "required_tags": [], "cost": 1.0, "share": 1.0, "bounds": null,
        }))
        .unwrap();
        let cluster = ClusterFile { servers: Vec::new(), token: String::new(), authority: None };
        let attempt = AttemptId { worker: WorkerId(1), claim: 0, run: Hash::MIN };
        let (idle, (after_turn, at_once)) = (SpareCores::default(), Default::default());
        idle.give(cores);
        let (cluster, stop) = (watch::channel(cluster).1, Stop { after_turn, at_once });
        let leader = &WindowLeader::new(cluster, attempt, &idle, stop, &|_| {}, drop);
        leader.pass_has_ended();

        let is_over = &AtomicBool::new(false);
        thread::scope(|scope| {
            let window = scope.spawn(|| leader.run(task, experiment, is_over));
            while leader.totals().copies == 0 {
                thread::sleep(STOP_INTERVAL);
            }
            meanwhile(leader);
            is_over.store(true, Relaxed);
            leader.windows_have_ended();
            assert!(window.join().unwrap().is_err());
        });
    }

    #[test]
    fn a_window_on_the_leaders_own_cores_ends_when_the_run_needs_no_more() {
        with_window(ENDLESS, 1, |_| {});
    }

    #[test]
    fn a_window_that_begins_on_one_thread_comes_to_use_the_idle_cores() {
        let clos = r#""clos", hosts_per_leaf = 16, leaves = 16, spines = 8"#;
        let scenario = ENDLESS.replace(r#""star", hosts = 4"#, clos);
        let (cores, mut threads) = (thread::available_parallelism().unwrap().get().min(2), 0);
        with_window(&scenario, cores, |leader| {
            let deadline = Instant::now() + Duration::from_secs(60);
            while threads < cores && Instant::now() < deadline {
                thread::sleep(STOP_INTERVAL);
                threads = leader.shared.board().threads();
            }
        });
        assert_eq!(threads, cores);
    }
}

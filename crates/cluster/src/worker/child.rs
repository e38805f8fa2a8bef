//! The process that does a run. It reads a [`Task`] from the run's folder, and prints [`Report`]s.

use std::io::Write;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use fabric_engine::{MemoryNeeds, Mesh, Placement, RunControl, SpareCores, serve_as_follower};
use fabric_model::Census;
use fabric_model::settings::Engine;
use fabric_records::Run;
use fabric_study::{InputFile, Job, MeasuredRun, PreparedRun, Recovery, encoded_analysis};
use signal_hook::consts::{SIGINT, SIGTERM, SIGUSR1};
use tokio::sync::watch;

use super::checkpoints::ServerCheckpoints;
use super::task::{BUNDLE, Instruction, Report, TASK, Task, identity};
use crate::api::{Invitation, JobSpec, Role, SharedScenario};
use crate::error::{At, Error, Kind, Result};
use crate::gang::windows::{Helper, Totals, WindowLeader};
use crate::gang::{Gang, Stop, room_for};
use crate::process::local;
use crate::{Cause, ClusterFile, Hash, RunResult, bundle};

/// A process stays for another run only after one that took less than this.
const SHORT_RUN: Duration = Duration::from_secs(2);
/// A client analyses a smaller run in less time than that would take to arrange.
const MIN_MESSAGES_TO_ANALYSE: u64 = 10_000;
const TELL_SHARE_EVERY: Duration = Duration::from_millis(200);

/// What the worker changes while a task is under way.
#[derive(Clone)]
struct Updates {
    cluster: watch::Sender<ClusterFile>,
    /// The cores that it has been given and has not taken up. A sampled run's fluid pass and its windows take
    /// turns on the same cores, so each counts them for itself.
    for_run: SpareCores,
    for_windows: SpareCores,
    /// See [`Instruction::Idle`].
    idle: Arc<AtomicUsize>,
    should_stop: Arc<AtomicBool>,
    should_end_turn: Arc<AtomicBool>,
}

impl Updates {
    fn stop(&self) -> Stop {
        Stop { after_turn: self.should_end_turn.clone(), at_once: self.should_stop.clone() }
    }
}

/// Does the run that a worker has prepared in `dir`, and any that follow it. `start_pool` starts rayon's
/// global pool with at most so many threads, and says whether it could.
pub fn run_attempt(dir: &Path, start_pool: impl FnOnce(usize) -> bool) -> Result<()> {
    report(&Report::Began(identity()));
    crate::process::set_process_name();
    // If memory runs out, it is the run that should go, and not its worker or etcd.
    _ = fs::write("/proc/self/oom_score_adj", "1000");
    // A process that is stopped cannot see that its worker has gone.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL));
    fabric_durable::treat_files_as_scratch();
    let (mut dir, mut task) = (dir.to_owned(), Task::read(dir)?);
    let ((sender, further_folders), (for_run, for_windows)) = (channel(), Default::default());
    let (cluster, should_stop) = (watch::Sender::new(task.cluster.clone()), Arc::default());
    // A terminal, Slurm and systemd may signal all of a worker's processes at once.
    for signal in [SIGTERM, SIGINT, SIGUSR1] {
        signal_hook::flag::register(signal, Arc::clone(&should_stop)).map_err(local)?;
    }
    let (should_end_turn, idle) = Default::default();
    let updates = Updates { cluster, for_run, for_windows, idle, should_stop, should_end_turn };
    let given = updates.clone();
    let watcher = thread::Builder::new().spawn(move || follow_instructions(&sender, &given));
    if watcher.is_err() || !start_pool(task.max_threads) {
        report(&no_thread());
        return Ok(());
    }
    loop {
        let began = Instant::now();
        let Some(mut outcome) = task.play_role(&dir, &updates)? else { return Ok(()) };
        if let Report::Done { is_staying, .. } = &mut outcome {
            *is_staying = began.elapsed() < SHORT_RUN;
        }
        report(&outcome);
        if !matches!(outcome, Report::Done { is_staying: true, .. }) {
            return Ok(());
        }
        let Ok(name) = further_folders.recv() else { return Ok(()) };
        dir.set_file_name(name);
        task = Task::read(&dir)?;
    }
}

/// Ends the process when its worker has gone.
fn follow_instructions(folders: &Sender<String>, updates: &Updates) {
    let pools = [&updates.for_run, &updates.for_windows];
    for line in io::stdin().lines().map_while(io::Result::ok) {
        match serde_json::from_str(&line) {
            Ok(Instruction::Cores(count)) => pools.iter().for_each(|pool| pool.give(count)),
            Ok(Instruction::Idle(count)) => updates.idle.store(count, Relaxed),
            Ok(Instruction::Servers(cluster)) => _ = updates.cluster.send_replace(cluster),
            Ok(Instruction::HandOn) => updates.should_stop.store(true, Relaxed),
            Ok(Instruction::EndTurn(is_so)) => updates.should_end_turn.store(is_so, Relaxed),
            Ok(Instruction::Next(name)) => {
                updates.should_stop.store(false, Relaxed);
                updates.should_end_turn.store(false, Relaxed);
                pools.iter().for_each(|pool| _ = pool.take(usize::MAX));
                _ = folders.send(name);
            }
            Err(_) => break,
        }
    }
    std::process::exit(1);
}

fn no_thread() -> Report {
    let reason = "the worker cannot start a thread; raise its limit on tasks";
    Report::Failed(Cause::WorkerFault, reason.to_owned())
}

/// Whether the job's estimate of its memory is more than this process may have.
fn is_too_large(job: &Job) -> bool {
    let experiment = job.load().ok().and_then(|it| it.build(&job.label, job.seed).ok());
    experiment.is_some_and(|it| MemoryNeeds::of(&it, &Census::of(&it)).reserve().is_err())
}

fn cause_of(error: &fabric_study::Error, job: &Job) -> Cause {
    use fabric_engine::Error::{MachineLost, NoThread, Records as EnginesRecords};
    use fabric_records::Error::Write;
    use fabric_study::Error::{Engine, Folder, Records, Refused, Scenario};
    match error {
        Scenario(_) => Cause::InvalidScenario,
        Refused(_) if is_too_large(job) => Cause::OutOfMemory,
        Engine(MachineLost(_)) => Cause::Lost,
        Folder(_) | Records(Write(..)) | Engine(EnginesRecords(Write(..)) | NoThread(_)) => {
            Cause::WorkerFault
        }
        _ => Cause::Crashed,
    }
}

impl Task {
    fn read(dir: &Path) -> Result<Self> {
        serde_json::from_slice(&fs::read(dir.join(TASK)).at(dir)?).at(dir)
    }

    /// Returns how the attempt has ended, unless it is another worker's.
    fn play_role(&self, dir: &Path, updates: &Updates) -> Result<Option<Report>> {
        updates.for_windows.give(self.threads);
        let wanted = self.job.job_options.followers;
        // A leader can do with fewer followers, but a follower does not know how many will come.
        let needed = if matches!(self.role, Role::Follower(_)) { wanted } else { wanted.min(1) };
        let followers = room_for(wanted);
        if followers < needed {
            return Ok(Some(no_thread()));
        }
        let gang = Gang { cluster: &self.cluster, attempt: self.attempt, name: &self.worker };
        let report_if_partial = |mesh: &Mesh| {
            if mesh.size() <= followers {
                report(&Report::PartialGang(mesh.size()));
            }
        };
        if let Role::Follower(invitation) = &self.role {
            let mesh = gang.join(invitation, self.too_few, updates.stop());
            let mesh = mesh.inspect(report_if_partial).map_err(local)?;
            report(&Report::MostlyWaiting);
            return serve_as_follower(&mesh).map(|()| None).map_err(local);
        }
        if let Role::Helper(invitation) = &self.role {
            return self.help(&gang, invitation, updates).map(|()| None);
        }
        // This comes first, because the cluster hands out no run while a leader gathers its followers.
        let lead = || {
            gang.lead(followers, &self.role, |at_once| report(&Report::FollowerLeaves { at_once }))
        };
        let mesh = match (followers > 0).then(lead).transpose() {
            Ok(mesh) => mesh.inspect(report_if_partial),
            Err(error) => {
                // The servers may be away, or another run may have the rendezvous.
                let of_servers = error.get_ref().and_then(|it| it.downcast_ref::<Error>());
                let is_put_off = of_servers.is_some_and(|it| it.kind == Kind::Unavailable);
                let cause = if is_put_off { Cause::Released } else { Cause::Lost };
                return Ok(Some(Report::Failed(cause, error.to_string())));
            }
        };
        let outcome = self.execute(mesh, dir, updates);
        Ok(Some(outcome.unwrap_or_else(|error| Report::Failed(Cause::WorkerFault, error.message))))
    }

    /// An error is one of the worker's own disk.
    fn execute(&self, mesh: Option<Mesh>, dir: &Path, updates: &Updates) -> Result<Report> {
        let mut job = self.load()?;
        let earlier = job.files.remove(&bundle::to_measure_again());
        let earlier =
            earlier.and_then(|it| bundle::open(it.contents(), &job, &dir.join("earlier")));
        let failed = |error| Report::Failed(cause_of(&error, &job), error.to_string());
        let store = ServerCheckpoints::new(self, updates.cluster.subscribe(), dir);
        let run = match earlier.map_or_else(|| self.run(&job, mesh, dir, &store, updates), Ok) {
            Ok(run) if run.summary.can_resume() => return Ok(store.hand_on()),
            Ok(run) => run,
            Err(_) if updates.should_stop.load(Relaxed) => return Ok(store.hand_on()),
            Err(error) => return Ok(failed(error)),
        };
        let measured = match MeasuredRun::for_reuse(&run) {
            Ok(measured) => measured,
            Err(error) => {
                // Damage to the folder says nothing against the run.
                run.verify_again()?;
                return Ok(failed(error));
            }
        };
        // Tables are made again only if a digest can show that they are the same.
        let is_metrics_only = self.job.job_options.is_metrics_only && run.summary.digest.is_some();
        let is_left_out = |name: &str| {
            job.files.contains_key(name) || is_metrics_only && name != bundle::SCENARIO
        };
        let is_large = run.summary.messages.total >= MIN_MESSAGES_TO_ANALYSE;
        let schemes = self.job.job_options.schemes_compared.filter(|_| is_large);
        let analysis = schemes.and_then(|schemes| encoded_analysis(&run, schemes));
        let (shared, analysis) = (self.job.shared.as_ref(), analysis.as_deref());
        let bundle = bundle::pack(&run, is_left_out, shared, analysis, &dir.join(BUNDLE))?;
        let result = RunResult { is_metrics_only, ..RunResult::new(bundle, measured) }.into();
        Ok(Report::Done { result, is_staying: false })
    }

    /// Does another worker's windows on each of its cores, and gives each back when none is left for it.
    fn help(&self, gang: &Gang<'_>, invitation: &Invitation, updates: &Updates) -> Result<()> {
        let job = self.load()?;
        let build = || Ok::<_, fabric_study::Error>(job.load()?.build(&job.label, job.seed)?);
        let build = &|| build().map_err(|error| io::Error::other(error.to_string()));
        let free = &|cores| report(&Report::Freed(cores));
        let (new_cores, should_leave) = (&updates.for_windows, &*updates.should_end_turn);
        let (worker_idles, demand) = (&*updates.idle, &|cores| report(&Report::SpansLack(cores)));
        Helper { gang, invitation, new_cores, worker_idles, should_leave, free, demand, build }
            .help()
            .map_err(local)
    }

    fn run(
        &self,
        job: &Job,
        mesh: Option<Mesh>,
        dir: &Path,
        store: &ServerCheckpoints<'_>,
        updates: &Updates,
    ) -> Result<Run, fabric_study::Error> {
        let (next_share, is_done) = (Mutex::new(Instant::now()), AtomicBool::new(false));
        let on_progress = |share: f64| {
            let mut next = next_share.lock().expect("nothing panics while it is locked");
            if *next <= Instant::now() || share >= 1.0 && !is_done.swap(true, Relaxed) {
                *next = Instant::now() + TELL_SHARE_EVERY;
                report(&Report::Share(share));
            }
        };
        let control = RunControl { on_progress: &on_progress, should_stop: &updates.should_stop };
        let follower = &so_far_reporter();
        let (scenario, cluster) = (job.load()?, updates.cluster.subscribe());
        if scenario.stops_at_miss() {
            report(&Report::NoCheckpoints);
        }
        if scenario.engine(&job.label)? == Engine::Sampled {
            report(&Report::IsSampled);
        }
        let interval = self.job.job_options.checkpoint_every;
        let recovery = Recovery { store: Some(store), interval, may_resume: false };
        let prepared = PreparedRun::new(&scenario, &job.label, job.seed)?.with(recovery);
        let useful = prepared.useful_threads();
        let threads = if mesh.is_some() { 1 } else { useful.clamp(1, self.threads) };
        let is_split = mesh.as_ref().is_some_and(|mesh| mesh.size() > 1);
        report(&if is_split {
            Report::MostlyWaiting
        } else {
            Report::Threads { now: threads, useful }
        });
        let share = updates.for_run.share(threads, useful.clamp(threads, self.max_threads));
        let placement = mesh.map_or(Placement::Shared(share), Placement::Machines);
        let on_change =
            &|has_any| report(&if has_any { Report::WindowsBegin } else { Report::WindowsEnd });
        let mut windows = WindowLeader::new(
            cluster,
            self.attempt,
            &updates.for_windows,
            updates.stop(),
            on_change,
            |note| report(&Report::Note(note)),
        );
        windows.lacked_memory = self.lacked_memory;
        let mut run = prepared.with_windows_on(&windows).run_followed(
            &dir.join("run"),
            &placement,
            &control,
            follower,
        )?;
        if let totals @ Totals { helped: helped @ 1.., .. } = windows.totals() {
            report(&Report::Note(totals.to_string()));
            run.summary.placement += &format!(", with {helped} of its windows on other workers");
            run.write_summary()?;
        }
        Ok(run)
    }

    /// Reads the job's inputs into memory, and checks that what it has read is the run that was asked
    /// for. A damaged input is removed, so that the next attempt on this worker fetches it again.
    fn load(&self) -> Result<Job> {
        let read = |name: &str, hash: Hash| {
            let path = self.inputs.join(hash.to_string());
            let file = InputFile::new(fs::read(&path).at(&path)?.into());
            if hash != file.hash().into() {
                _ = fs::remove_file(&path);
                return Err(Kind::Local.because(format!("the worker's copy of {name} is damaged")));
            }
            Ok(file)
        };
        let JobSpec { label, seed, mut scenario, shared, inputs, .. } = self.job.clone();
        if let Some(SharedScenario { base, delta }) = shared {
            scenario = delta.apply(read("the scenario", base)?.contents())?;
        }
        let files = inputs.into_iter().map(|(name, hash)| read(&name, hash).map(|it| (name, it)));
        let job =
            Job { label, seed, scenario: scenario.into(), files: files.collect::<Result<_>>()? };
        if self.attempt.run != job.key().into() {
            return Err(Kind::Local.because("the worker's copy of the job is damaged"));
        }
        Ok(job)
    }
}

/// Returns a function that reports a run's figures so far. Each report is a write to etcd, so a short run makes none,
/// and a long one makes fewer as it goes on.
fn so_far_reporter() -> impl Fn(&fabric_records::SoFar) {
    const INTERVALS: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(20)];
    let (began, due) = (Instant::now(), std::cell::Cell::new(INTERVALS[0]));
    move |so_far| {
        let now = began.elapsed();
        if now >= due.get() {
            due.set(now + (now / 4).clamp(INTERVALS[0], INTERVALS[1]));
            report(&Report::SoFar(so_far.clone().into()));
        }
    }
}

pub(super) fn report(report: &Report) {
    let line = serde_json::to_string(report).expect("a report is plain data");
    _ = writeln!(io::stdout(), "{line}");
}

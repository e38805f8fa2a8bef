//! Decides when to take checkpoints, and takes them. The simulation pauses only while the nodes are
//! serialised. A background thread then writes the blobs to the store. If the process has no room for that copy of
//! the nodes, they are serialised only as fast as the store takes them.

use std::io;
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use blake3::Hash;
use fabric_model::Experiment;
use fabric_model::record::Record;
use rayon::prelude::*;

use super::pieces::{BlobWriter, StateReceiver, end_state, state_channel};
use super::{BLOB_BYTES, Checkpoint, Checkpoints, Manifest, State};
use crate::barrier::BarrierState;
use crate::error::Error;
use crate::executor::Executor;
use crate::initial_state::Snapshot;
use crate::memory::has_room_for_snapshots;
use crate::recorder::SliceTotals;

/// The capacity of the writer thread's queue. The simulation waits for the store only when the
/// queue is full.
const MAX_TASKS: usize = 8;
/// The log is cut into entries of this many records, so that they can be encoded in parallel.
const RECORDS_PER_ENTRY: usize = 1 << 12;
/// The adaptive interval is at least this many times as long as the last checkpoint paused the
/// simulation.
const INTERVAL_PER_SNAPSHOT_TIME: u32 = 100;
/// The adaptive interval is also at least this many times as long as the last checkpoint took to
/// store. This factor is smaller, because storing is mostly waiting for I/O in the background.
const INTERVAL_PER_STORE_TIME: u32 = 10;
/// Whatever the store's limit on losses, the interval is at least this many times as long as a checkpoint takes.
const MIN_INTERVAL_PER_CHECKPOINT_TIME: u32 = 4;
/// A state that is larger than this, before it is compressed, replaces the previous one. Two would take more of
/// the disk than all the tables.
const MAX_BYTES_KEPT_TWICE: usize = 128 << 20;

/// The coordinator's side of checkpointing, which sends records and snapshots to the
/// [`CheckpointWriter`].
pub(crate) struct Checkpointer {
    /// The fixed interval between checkpoints, or `None` if the interval is adaptive.
    interval: Option<Duration>,
    /// When the next checkpoint is due. With an adaptive interval, this is `None` while the
    /// previous checkpoint is being stored.
    due: Option<Instant>,
    began: Instant,
    earlier_wall_time: Duration,
    node_count: usize,
    tasks: SyncSender<Task>,
    /// After each checkpoint, the writer sends the time at which the adaptive interval ends.
    next_due: Receiver<Instant>,
    /// The recorder's state after the last entry of the log, which the next checkpoint takes.
    pub recorder_state: Vec<u8>,
}

/// A piece of work for the writer thread.
enum Task {
    /// Appends these encoded entries to the log.
    Log(Vec<Vec<u8>>),
    /// Stores and publishes a checkpoint, whose log is everything that has been appended so far.
    Checkpoint { barrier: BarrierState, source: Source, wall_time: Duration },
    /// Tells the store that the run has stopped.
    Stop,
}

/// Where the writer thread gets a checkpoint's [`State`] from.
enum Source {
    /// The simulation has paused for so long to make this copy, and goes on.
    Copy(State, Duration),
    /// The simulation sends the encoded state, and then waits until the sender is dropped.
    Nodes(StateReceiver, Sender<()>),
}

/// Sends entries of the log to the [`CheckpointWriter`], unless that has given up.
pub(crate) struct LogWriter(SyncSender<Task>);

/// Records that are serialised as their slice would be, but are prefetched meanwhile.
struct Prefetched<'a>(&'a [&'a Record]);

impl serde::Serialize for Prefetched<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(crate::recorder::prefetching(self.0))
    }
}

impl LogWriter {
    /// Appends `records` and `totals` to the log. They must be in the order in which their rows are written.
    pub fn append(&self, records: &[&Record], totals: &SliceTotals) {
        let encode = |records: &[&Record], totals: &SliceTotals| {
            let room = Vec::with_capacity(32 * records.len());
            postcard::to_extend(&(Prefetched(records), totals), room)
                .expect("records are plain data")
        };
        let chunks = records.par_chunks(RECORDS_PER_ENTRY);
        let mut entries: Vec<_> = chunks.map(|it| encode(it, &SliceTotals::default())).collect();
        entries.extend((!totals.is_empty()).then(|| encode(&[], totals)));
        _ = self.0.send(Task::Log(entries));
    }
}

impl Checkpointer {
    /// Starts the writer thread, which continues the log of the `last` checkpoint if there is one.
    /// The thread has finished all its tasks by the end of `scope`.
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        checkpoints: Checkpoints<'scope>,
        last: Option<Checkpoint>,
        experiment: &Experiment,
    ) -> Result<Self, Error> {
        let (tasks, to_do) = sync_channel(MAX_TASKS);
        let (done, next_due) = channel();
        let (log, earlier_wall_time) = match &last {
            Some(last) => (last.manifest.log.clone(), last.manifest.wall_time),
            None => Default::default(),
        };
        // Any other run has a short log, but one that comes so fast that compressing it would take a whole core.
        let compresses = experiment.is_condensed();
        let write = move || {
            CheckpointWriter { checkpoints, compresses, log, tail: Vec::new(), last }
                .work(to_do, &done)
                .inspect(|()| checkpoints.store.run_is_past_checkpoints())
        };
        thread::Builder::new().spawn_scoped(scope, write).map_err(Error::no_thread)?;
        let (began, interval) = (Instant::now(), checkpoints.interval);
        let due = began.checked_add(interval.unwrap_or(checkpoints.store.min_interval()));
        Ok(Self {
            interval,
            due,
            began,
            earlier_wall_time,
            node_count: experiment.fabric.topology.node_count(),
            tasks,
            next_due,
            recorder_state: Vec::new(),
        })
    }

    pub fn log(&self) -> LogWriter {
        LogWriter(self.tasks.clone())
    }

    pub fn is_due(&mut self) -> bool {
        let paced = self.next_due.try_recv().ok().filter(|_| self.interval.is_none());
        self.due = paced.or(self.due);
        self.due.is_some_and(|due| due <= Instant::now())
    }

    /// Takes a checkpoint at the current barrier. All records up to the barrier must already be in
    /// the log.
    pub fn take(
        &mut self,
        executor: &mut dyn Executor,
        barrier: BarrierState,
    ) -> Result<(), Error> {
        if has_room_for_snapshots() {
            return self.take_with(|| executor.save(), barrier);
        }
        let ((mut state, receiver), (on_stored, stored)) = (state_channel(), channel());
        self.send_checkpoint(barrier, Source::Nodes(receiver, on_stored));
        // These are the fields of a `State`. Writing fails only if the writer thread has given the checkpoint up.
        _ = postcard::to_io(&self.node_count, &mut state);
        executor.save_to(&mut state)?;
        let recorder = std::mem::take(&mut self.recorder_state);
        _ = postcard::to_io(serde_bytes::Bytes::new(&recorder), &mut state);
        end_state(state);
        // Whatever the run does next may take the last of its memory.
        _ = stored.recv();
        self.set_due();
        Ok(())
    }

    /// Does as [`Self::take`], with the snapshots that `save` returns.
    pub fn take_with(
        &mut self,
        save: impl FnOnce() -> Result<Vec<Snapshot>, Error>,
        barrier: BarrierState,
    ) -> Result<(), Error> {
        let started = Instant::now();
        let state = State { nodes: save()?, recorder: std::mem::take(&mut self.recorder_state) };
        self.send_checkpoint(barrier, Source::Copy(state, started.elapsed()));
        self.set_due();
        Ok(())
    }

    fn send_checkpoint(&self, barrier: BarrierState, source: Source) {
        let wall_time = self.earlier_wall_time.saturating_add(self.began.elapsed());
        self.send(Task::Checkpoint { barrier, source, wall_time });
    }

    fn set_due(&mut self) {
        self.due = self.interval.and_then(|interval| Instant::now().checked_add(interval));
    }

    /// Says that the checkpoint which has just been taken is the run's last.
    pub fn note_stop(&self) {
        self.send(Task::Stop);
    }

    fn send(&self, task: Task) {
        // Sending fails if the writer has given up. The run then continues without new checkpoints.
        _ = self.tasks.send(task);
    }
}

/// The state of the background thread that writes to the store.
struct CheckpointWriter<'a> {
    checkpoints: Checkpoints<'a>,
    compresses: bool,
    log: Vec<Hash>,
    /// The end of the log, which has not been stored in a blob yet.
    tail: Vec<u8>,
    last: Option<Checkpoint>,
}

impl CheckpointWriter<'_> {
    /// Performs `tasks` until the checkpointer is dropped. Gives up if a blob of the log cannot be
    /// stored, because every later checkpoint would need that blob.
    fn work(mut self, tasks: Receiver<Task>, next_due: &Sender<Instant>) -> io::Result<()> {
        for task in tasks {
            match task {
                Task::Log(entries) => {
                    for entry in entries {
                        if self.tail.len() + entry.len() > BLOB_BYTES {
                            self.store_tail()?;
                        }
                        self.tail.extend(entry);
                    }
                }
                Task::Stop => self.checkpoints.store.run_has_stopped(),
                Task::Checkpoint { barrier, source, wall_time } => {
                    let started = Instant::now();
                    self.store_tail()?;
                    // Later checkpoints do not depend on this one, so a failure is ignored.
                    let snapshot_time = match source {
                        Source::Copy(state, snapshot_time) => {
                            _ = self.store(barrier, wall_time, move |blobs| {
                                postcard::to_io(&state, blobs).map(drop).map_err(io::Error::other)
                            });
                            snapshot_time
                        }
                        Source::Nodes(state, _on_stored) => {
                            _ = self.store(barrier, wall_time, |blobs| state.copy_to(blobs));
                            started.elapsed()
                        }
                    };
                    let store = self.checkpoints.store;
                    let interval = interval(snapshot_time, started.elapsed(), store.max_loss());
                    _ = next_due.send(started + interval.max(store.min_interval()));
                }
            }
        }
        Ok(())
    }

    fn store_tail(&mut self) -> io::Result<()> {
        self.log.extend(self.checkpoints.write_in_pieces(&self.tail, self.compresses)?);
        self.tail.clear();
        Ok(())
    }

    /// Stores a checkpoint and publishes it. The previous checkpoint stays published too, in case
    /// the new one is damaged, unless they are large.
    fn store(
        &mut self,
        barrier: BarrierState,
        wall_time: Duration,
        write_state: impl FnOnce(&mut BlobWriter<'_>) -> io::Result<()>,
    ) -> io::Result<()> {
        let checkpoints = self.checkpoints;
        let mut blobs = BlobWriter::new(checkpoints, self.compresses);
        write_state(&mut blobs)?;
        let previous = self.last.as_ref().filter(|_| blobs.bytes <= MAX_BYTES_KEPT_TWICE);
        let nodes = blobs.finish()?;
        let manifest = Manifest { barrier, wall_time, log: self.log.clone(), nodes };
        let bytes = postcard::to_stdvec(&(checkpoints.key, &manifest)).map_err(io::Error::other)?;
        let newest = Checkpoint { hash: checkpoints.write(&bytes)?, manifest };

        let kept = || [&newest].into_iter().chain(previous);
        let mut needed: Vec<_> = kept().flat_map(Checkpoint::blobs).collect();
        needed.sort_unstable_by_key(|hash| *hash.as_bytes());
        needed.dedup();
        checkpoints.store.publish(&kept().map(|kept| kept.hash).collect::<Vec<_>>(), &needed)?;
        self.last = Some(newest);
        Ok(())
    }
}

/// The adaptive interval after a checkpoint. A crash loses the interval and the time that the next checkpoint
/// takes, which may be twice as long as this one's.
fn interval(snapshot_time: Duration, store_time: Duration, max_loss: Duration) -> Duration {
    let cheap =
        (snapshot_time * INTERVAL_PER_SNAPSHOT_TIME).max(store_time * INTERVAL_PER_STORE_TIME);
    let took = snapshot_time + store_time;
    cheap.min(max_loss.saturating_sub(2 * took).max(took * MIN_INTERVAL_PER_CHECKPOINT_TIME))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crash_costs_at_most_the_stores_limit_or_five_checkpoints() {
        let limit = Duration::from_secs(20);
        for times in [[1, 5], [300, 400], [900, 2_000], [4_000, 100], [20_000, 60_000]] {
            let [snapshot, store] = times.map(Duration::from_millis);
            let loss = interval(snapshot, store, limit) + snapshot + store;
            assert!(loss <= limit.max(5 * (snapshot + store)), "{times:?}");
            assert!(interval(snapshot, store, Duration::MAX) >= 100 * snapshot);
        }
    }
}

//! Takes checkpoints. The run stands still only for the snapshots; a thread of its own stores them.

use std::io;
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::thread::Scope;
use std::time::{Duration, Instant};

use blake3::Hash;
use fabric_model::record::Record;
use rayon::prelude::*;

use super::{BLOB_BYTES, Checkpoint, Checkpoints, Manifest};
use crate::Error;
use crate::barrier::BarrierState;
use crate::executor::Executor;
use crate::initial_state::Snapshot;

/// The run waits for the store only once this many pieces of the log are waiting for it.
const MAX_TASKS: usize = 8;
/// Entries of the log are encoded side by side.
const RECORDS_PER_ENTRY: usize = 1 << 12;
/// A run goes on for this many times as long as it last stood still.
const INTERVAL_PER_SNAPSHOT_TIME: u32 = 50;
/// The store rests for this many times as long as it last took. Most of that time is waiting.
const INTERVAL_PER_STORE_TIME: u32 = 10;

pub(crate) struct Checkpointer {
    interval: Option<Duration>,
    /// Unless the interval is fixed, this is `None` until the last checkpoint has been stored.
    due: Option<Instant>,
    began: Instant,
    earlier_wall_time: Duration,
    tasks: SyncSender<Task>,
    next_due: Receiver<Instant>,
}

enum Task {
    /// Some entries of the log.
    Log(Vec<Vec<u8>>),
    Checkpoint {
        barrier: BarrierState,
        snapshots: Vec<Snapshot>,
        wall_time: Duration,
        snapshot_time: Duration,
    },
}

impl Checkpointer {
    /// Carries on from `last`. All that it was given is stored by the end of `scope`.
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        checkpoints: Checkpoints<'scope>,
        last: Option<Checkpoint>,
    ) -> Self {
        let ((tasks, to_do), (done, next_due)) = (sync_channel(MAX_TASKS), channel());
        let (log, earlier_wall_time) = match &last {
            Some(last) => (last.manifest.log.clone(), last.manifest.wall_time),
            None => Default::default(),
        };
        scope.spawn(move || {
            CheckpointWriter { checkpoints, log, tail: Vec::new(), last }.work(to_do, &done)
        });
        let (began, interval) = (Instant::now(), checkpoints.interval);
        let due = began.checked_add(interval.unwrap_or(checkpoints.store.min_interval()));
        Self { interval, due, began, earlier_wall_time, tasks, next_due }
    }

    /// Adds records to the log, in the order in which they are written.
    pub fn log(&mut self, records: &[&Record]) {
        let encode = |records| postcard::to_stdvec(records).expect("records are plain data");
        self.send(Task::Log(records.par_chunks(RECORDS_PER_ENTRY).map(encode).collect()));
    }

    pub fn is_due(&mut self) -> bool {
        let paced = self.next_due.try_recv().ok().filter(|_| self.interval.is_none());
        self.due = paced.or(self.due);
        self.due.is_some_and(|due| due <= Instant::now())
    }

    pub fn take(
        &mut self,
        executor: &mut dyn Executor,
        barrier: BarrierState,
    ) -> Result<(), Error> {
        let started = Instant::now();
        let snapshots = executor.save()?;
        let wall_time = self.earlier_wall_time.saturating_add(self.began.elapsed());
        self.send(Task::Checkpoint {
            barrier,
            snapshots,
            wall_time,
            snapshot_time: started.elapsed(),
        });
        self.due = self.interval.and_then(|interval| Instant::now().checked_add(interval));
        Ok(())
    }

    fn send(&self, task: Task) {
        // If the scribe has given up, the run goes on with the checkpoints that it has.
        _ = self.tasks.send(task);
    }
}

struct CheckpointWriter<'a> {
    checkpoints: Checkpoints<'a>,
    log: Vec<Hash>,
    /// The end of the log, which is not yet in a blob.
    tail: Vec<u8>,
    last: Option<Checkpoint>,
}

impl CheckpointWriter<'_> {
    /// Gives up if a piece of the log cannot be stored, since every later checkpoint needs it.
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
                Task::Checkpoint { barrier, snapshots, wall_time, snapshot_time } => {
                    self.store_tail()?;
                    let started = Instant::now();
                    // The next one may have better luck.
                    _ = self.store(barrier, snapshots, wall_time);
                    let interval = (snapshot_time * INTERVAL_PER_SNAPSHOT_TIME)
                        .max(started.elapsed() * INTERVAL_PER_STORE_TIME);
                    _ = next_due
                        .send(started + interval.max(self.checkpoints.store.min_interval()));
                }
            }
        }
        Ok(())
    }

    fn store_tail(&mut self) -> io::Result<()> {
        self.log.extend(self.checkpoints.write_in_pieces(&self.tail)?);
        self.tail.clear();
        Ok(())
    }

    /// Keeps the one before as well, in case this one gets damaged.
    fn store(
        &mut self,
        barrier: BarrierState,
        nodes: Vec<Snapshot>,
        wall_time: Duration,
    ) -> io::Result<()> {
        let checkpoints = self.checkpoints;
        let bytes = postcard::to_stdvec(&nodes).map_err(io::Error::other)?;
        drop(nodes);
        let nodes = checkpoints.write_in_pieces(&bytes)?;
        let manifest = Manifest { barrier, wall_time, log: self.log.clone(), nodes };
        let bytes = postcard::to_stdvec(&(checkpoints.key, &manifest)).map_err(io::Error::other)?;
        let newest = Checkpoint { hash: checkpoints.write(&bytes)?, manifest };

        let kept = || [&newest].into_iter().chain(&self.last);
        let mut needed: Vec<_> = kept().flat_map(Checkpoint::blobs).collect();
        needed.sort_unstable_by_key(|hash| *hash.as_bytes());
        needed.dedup();
        checkpoints.store.publish(&kept().map(|kept| kept.hash).collect::<Vec<_>>(), &needed)?;
        self.last = Some(newest);
        Ok(())
    }
}

//! Collects records into batches, so that writing them takes little of the run's wall time.
//!
//! Records accumulate over many epochs. When there are enough, all the run's cores write them in parallel during
//! a barrier. A run that has a whole large machine leaves half of its cores' time unused, and writing scales badly
//! to so many, so a few threads write its batches while the simulation goes on. See journal 270.
//! A fluid pass lends some of its own cores to that; see journal 2050.

use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use fabric_forkjoin::LentCores;
use fabric_model::units::Time;
use fabric_records::parallel;
use rayon::ThreadPool;
use rayon::prelude::*;

use crate::background::Background;
use crate::checkpoint::{Checkpointer, LogWriter};
use crate::control::observer::Observer;
use crate::error::Error;
use crate::recorder::{EpochRecords, Recorder};

/// A batch has this many records for each thread. They fit in its cache, and take it a few milliseconds, which
/// is enough to be worth waking it.
const RECORDS_PER_THREAD: usize = 1 << 14;

/// Records wait no longer than this for a batch to fill, so that an [`Observer`] is up to date.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// One thread writes in the background for each so many that simulate.
const THREADS_PER_BACKGROUND_THREAD: usize = 4;
const MIN_BACKGROUND_THREADS: usize = 4;

/// Buffers the records of successive epochs, and passes them on in sorted batches.
pub(crate) struct RecordBatcher<'a> {
    /// It is `None` while a batch is being written in the background.
    recorder: Option<Recorder<'a>>,
    pub checkpointer: Option<Checkpointer>,
    pool: &'a ThreadPool,
    /// The records that have not been written yet, epoch by epoch.
    pending: Vec<EpochRecords>,
    pending_records: usize,
    last_batch: Instant,
    observer: Option<&'a dyn Observer>,
    background: Option<Background<'a>>,
    /// The cores that the simulation has now, if it can lend some to the background.
    pub lender: Option<(usize, LentCores)>,
}

/// Some records, with all that is needed to write them.
pub(crate) struct Batch<'a> {
    epochs: Vec<EpochRecords>,
    recorder: Recorder<'a>,
    log: Option<LogWriter>,
}

impl<'a> Batch<'a> {
    /// Sorts the records, and passes them to the recorder and to the checkpoints' log.
    pub fn write(self, pool: &ThreadPool) -> Result<Recorder<'a>, Error> {
        let Self { epochs, mut recorder, log } = self;
        pool.install(|| {
            let mut log = |records: &[&_], totals: &_| {
                if let Some(log) = &log {
                    log.append(records, totals);
                }
            };
            // Reading the records as they lie in memory costs far less than reading them in order of time.
            let (pieces, observer) =
                (epochs.iter().flatten().map(Vec::as_slice), recorder.observer);
            let observe = || observer.inspect(|it| it.observe(&Vec::from_iter(pieces)));
            parallel::join(|| recorder.write(&Recorder::sort(&epochs), &mut log), observe).0?;
            epochs.into_par_iter().flatten().for_each(drop);
            Ok(recorder)
        })
    }
}

impl<'a> RecordBatcher<'a> {
    pub fn new(
        recorder: Recorder<'a>,
        checkpointer: Option<Checkpointer>,
        pool: &'a ThreadPool,
    ) -> Self {
        Self {
            observer: recorder.observer,
            recorder: Some(recorder),
            checkpointer,
            pool,
            pending: Vec::new(),
            pending_records: 0,
            last_batch: Instant::now(),
            background: None,
            lender: None,
        }
    }

    /// Has batches written in the background, if the run has all the cores of a large machine. Any other run
    /// would then use more cores than it was given.
    pub fn with_background<'scope>(
        mut self,
        scope: &'scope Scope<'scope, '_>,
    ) -> Result<Self, Error>
    where
        'a: 'scope,
    {
        let threads = self.threads() / THREADS_PER_BACKGROUND_THREAD;
        let cores = thread::available_parallelism().map_or(usize::MAX, usize::from);
        if threads < MIN_BACKGROUND_THREADS || self.threads() < cores {
            return Ok(self);
        }
        self.background = Some(Background::start(scope, Some(threads))?);
        Ok(self)
    }

    /// Has batches written in the background, on as many cores of its [`Self::lender`] as keep up with that.
    pub fn with_lent_cores<'scope>(self, scope: &'scope Scope<'scope, '_>) -> Result<Self, Error>
    where
        'a: 'scope,
    {
        Ok(Self { background: Some(Background::start(scope, None)?), ..self })
    }

    /// Takes the recorder, once it has written the batch that is under way.
    pub fn take_recorder(&mut self) -> Result<Recorder<'a>, Error> {
        let written = || self.background.as_mut()?.wait();
        self.recorder.take().map(Ok).or_else(written).expect("no earlier batch has failed")
    }

    /// Returns how many threads the run may use while none of its nodes is running.
    pub fn threads(&self) -> usize {
        self.pool.current_num_threads()
    }

    /// Does as [`Self::add`], for the barrier at `now`.
    pub fn add_until(&mut self, now: Time, records: EpochRecords) -> Result<(), Error> {
        if let Some(observer) = self.observer {
            observer.reach(now);
        }
        self.add(records)
    }

    /// Adds all the records of one epoch, and writes the batch if it is now large enough.
    pub fn add(&mut self, records: EpochRecords) -> Result<(), Error> {
        self.pending_records += records.iter().map(Vec::len).sum::<usize>();
        if !records.is_empty() {
            self.pending.push(records);
        }
        let is_late = self.pending_records > 0 && self.last_batch.elapsed() >= MAX_WAIT;
        if is_late || self.pending_records >= RECORDS_PER_THREAD * self.threads() {
            self.write_pending()?;
        }
        Ok(())
    }

    /// Ends the batch, so that later records are not sorted into it.
    pub fn write_pending(&mut self) -> Result<(), Error> {
        if self.pending_records > 0 {
            let batch = self.take_batch()?;
            let written = match &mut self.background {
                Some(background) => background.write(batch, self.lender.as_ref()),
                None => Some(batch.write(self.pool)),
            };
            self.recorder = written.transpose()?;
        }
        Ok(())
    }

    /// Writes all pending records, and readies the checkpointer for a checkpoint that follows them.
    pub fn flush(&mut self) -> Result<(), Error> {
        let recorder = self.take_batch()?.write(self.pool)?;
        if let Some(checkpointer) = &mut self.checkpointer {
            checkpointer.recorder_state = recorder.save();
        }
        self.recorder = Some(recorder);
        Ok(())
    }

    fn take_batch(&mut self) -> Result<Batch<'a>, Error> {
        self.pending_records = 0;
        self.last_batch = Instant::now();
        let (epochs, log) =
            (std::mem::take(&mut self.pending), self.checkpointer.as_ref().map(Checkpointer::log));
        Ok(Batch { epochs, recorder: self.take_recorder()?, log })
    }
}

//! Gets records written with as little of the run's time as it can.
//!
//! A thread that wrote beside the run would hold up whichever shard lost its core, and so all of
//! them. Instead records pile up, and at one stop in many all the run's cores work through them.

use rayon::ThreadPool;
use rayon::prelude::*;

use crate::Error;
use crate::checkpoint::Checkpointer;
use crate::recorder::{EpochRecords, Recorder};

/// Some milliseconds of work, which is enough to be worth waking threads for.
const RECORDS_PER_BATCH: usize = 1 << 17;

pub(crate) struct RecordBatcher<'a> {
    pub recorder: Recorder<'a>,
    pub checkpointer: Option<Checkpointer>,
    pool: &'a ThreadPool,
    /// What has yet to be written.
    pending: Vec<EpochRecords>,
    pending_records: usize,
}

impl<'a> RecordBatcher<'a> {
    pub fn new(
        recorder: Recorder<'a>,
        checkpointer: Option<Checkpointer>,
        pool: &'a ThreadPool,
    ) -> Self {
        Self { recorder, checkpointer, pool, pending: Vec::new(), pending_records: 0 }
    }

    /// Takes all the records of one stretch of simulated time.
    pub fn add(&mut self, pieces: EpochRecords) -> Result<(), Error> {
        self.pending_records += pieces.iter().map(Vec::len).sum::<usize>();
        self.pending.extend((!pieces.is_empty()).then_some(pieces));
        if self.pending_records < RECORDS_PER_BATCH { Ok(()) } else { self.flush() }
    }

    /// Passes all that it has to the recorder, and to the keeper's log.
    pub fn flush(&mut self) -> Result<(), Error> {
        let Self { recorder, checkpointer, pool, pending, pending_records } = self;
        *pending_records = 0;
        Ok(pool.install(|| {
            let sorted = Recorder::sort(pending);
            let log = || checkpointer.iter_mut().for_each(|checkpointer| checkpointer.log(&sorted));
            let written = rayon::join(|| recorder.write(&sorted), log).0;
            pending.par_drain(..).for_each(drop);
            written
        })?)
    }
}

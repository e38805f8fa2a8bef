//! Gets records written with as little of the run's time as it can.
//!
//! A thread that wrote beside the run would hold up whichever shard lost its core, and so all of
//! them. Instead records pile up, and at one stop in many all the run's cores work through them.

use rayon::ThreadPool;
use rayon::prelude::*;

use crate::Error;
use crate::checkpoint::Keeper;
use crate::recorder::{Recorder, Stretch};

/// Some milliseconds of work, which is enough to be worth waking threads for.
const RECORDS_AT_ONCE: usize = 1 << 17;

pub(crate) struct Clerk<'a> {
    pub recorder: Recorder<'a>,
    pub keeper: Option<Keeper>,
    helpers: &'a ThreadPool,
    /// What has yet to be written.
    pile: Vec<Stretch>,
    piled: usize,
}

impl<'a> Clerk<'a> {
    pub fn new(recorder: Recorder<'a>, keeper: Option<Keeper>, helpers: &'a ThreadPool) -> Self {
        Self { recorder, keeper, helpers, pile: Vec::new(), piled: 0 }
    }

    /// Takes all the records of one stretch of simulated time.
    pub fn add(&mut self, pieces: Stretch) -> Result<(), Error> {
        self.piled += pieces.iter().map(Vec::len).sum::<usize>();
        self.pile.extend((!pieces.is_empty()).then_some(pieces));
        if self.piled < RECORDS_AT_ONCE { Ok(()) } else { self.catch_up() }
    }

    /// Passes all that it has to the recorder, and to the keeper's log.
    pub fn catch_up(&mut self) -> Result<(), Error> {
        let Self { recorder, keeper, helpers, pile, piled } = self;
        *piled = 0;
        Ok(helpers.install(|| {
            let sorted = Recorder::sort(pile);
            let log = || keeper.iter_mut().for_each(|keeper| keeper.log(&sorted));
            let written = rayon::join(|| recorder.write(&sorted), log).0;
            pile.par_drain(..).for_each(drop);
            written
        })?)
    }
}

//! Passes on those records of a window that are measured. A large window has millions, so they are not held.

use fabric_model::Fabric;
use fabric_model::record::{Event, Record};
use fabric_model::units::Time;

use super::kept;

/// A window that may hold the whole run keeps the records that only such a window needs, up to so many. Most are of messages
/// inside scale-up domains, which no budget limits.
const MAX_RECORDS_FOR_WHOLE_RUN: usize = 1 << 19;

pub(super) struct Selection<'a> {
    /// The end of the warm-up.
    from: Time,
    fabric: &'a Fabric,
    write: &'a mut dyn FnMut(Vec<Record>),
    /// A window that begins with the run may turn out to hold all of it. For that case these are all its records, with the
    /// number of those that it would otherwise drop.
    all: Option<(Vec<Record>, usize)>,
    drops: Vec<Record>,
}

impl<'a> Selection<'a> {
    pub fn new(from: Time, fabric: &'a Fabric, write: &'a mut dyn FnMut(Vec<Record>)) -> Self {
        let all = (from == Time::ZERO).then(Default::default);
        Self { from, fabric, write, all, drops: Vec::new() }
    }

    pub fn add(&mut self, batch: Vec<Record>) {
        let Some((all, spare)) = &mut self.all else { return self.select(batch) };
        *spare +=
            batch.iter().filter(|&it| kept(it.clone(), self.from, self.fabric).is_none()).count();
        all.extend(batch);
        if let Some((all, _)) = self.all.take_if(|it| it.1 > MAX_RECORDS_FOR_WHOLE_RUN) {
            self.select(all);
        }
    }

    /// Returns whether no record has been left out yet.
    pub fn has_all(&self) -> bool {
        self.all.is_some()
    }

    /// Passes on what it holds, all of it if the window `is_whole_run`, and then some `more`. Returns the records of drops.
    pub fn finish(mut self, is_whole_run: bool, more: impl Iterator<Item = Record>) -> Vec<Record> {
        let (held, _) = self.all.take().unwrap_or_default();
        if is_whole_run {
            self.pass_on(held)
        } else {
            self.select(held)
        }
        self.pass_on(more.collect());
        self.drops
    }

    fn select(&mut self, batch: Vec<Record>) {
        let (from, fabric) = (self.from, self.fabric);
        self.pass_on(batch.into_iter().filter_map(|it| kept(it, from, fabric)).collect());
    }

    fn pass_on(&mut self, batch: Vec<Record>) {
        let drops = batch.iter().filter(|it| matches!(it.event, Event::Dropped { .. }));
        self.drops.extend(drops.cloned());
        (self.write)(batch);
    }
}

//! Counts what a user loses when messages are not delivered: reads, writes, iterations and flows.
//!
//! The number of messages says little about that, because QPs, slices and channels cut one iteration
//! into more or fewer of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use fabric_records::{Error, LongTable, MessageRow, Outcome, Summary};
use rustc_hash::FxHashSet;

use crate::Loads;

/// An operation counts once, under the tag of its load. A message outside any operation is a flow.
pub(crate) fn lost_by_tag(
    summary: &Summary,
    messages: &LongTable<MessageRow>,
) -> Result<BTreeMap<Arc<str>, u64>, Error> {
    let loads = Loads::of(summary);
    let (mut operations, mut by_tag) = (FxHashSet::default(), BTreeMap::new());
    messages.for_each(|message| {
        if message.outcome == Outcome::Delivered {
            return;
        }
        let tag = match loads.checkpoint_or_owner(message) {
            None => message.tag.clone(),
            // A job's checkpoints have its first id too, so only the tag tells them apart.
            Some((load, number)) if operations.insert((load.first_id, &load.tag, number)) => {
                Arc::from(load.tag.as_str())
            }
            Some(_) => return,
        };
        *by_tag.entry(tag).or_default() += 1;
    })?;
    Ok(by_tag)
}

/// The checkpoints that the jobs of each tag lost, by the tag of those checkpoints.
pub(crate) fn lost_checkpoints<'a>(
    summary: &'a Summary,
    messages: &LongTable<MessageRow>,
) -> Result<BTreeMap<&'a str, BTreeMap<String, u64>>, Error> {
    let loads = Loads::of(summary);
    let (mut seen, mut by_job) = (FxHashSet::default(), BTreeMap::<_, BTreeMap<_, _>>::new());
    messages.except_slices().for_each(|message| {
        if message.outcome != Outcome::Delivered
            && let Some((writes, number)) = loads.checkpoint_of(message)
            && let Some((job, _)) = loads.owner(message.id)
            && seen.insert((job.first_id, number))
        {
            *by_job.entry(job.tag.as_str()).or_default().entry(writes.tag.clone()).or_default() +=
                1;
        }
    })?;
    Ok(by_job)
}

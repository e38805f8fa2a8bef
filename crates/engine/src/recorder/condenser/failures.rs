//! Limits the rows of slices that failed without being sent. One failure fails all that wait for it, which may be
//! the rest of a job.

use fabric_model::Fabric;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::collectives::Collective;
use super::thinning::budget;
use crate::recorder::shards::SHARDS;

/// The unsent slices of one shard that have failed.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Failures {
    listed: u64,
    /// The iterations and tags that have a row. The metrics need one for each, to see that it never ended.
    shown: FxHashSet<(u64, u32)>,
    /// For each tag, how many have no row.
    pub unlisted: FxHashMap<u32, u64>,
}

impl Failures {
    /// Counts a failed slice of a `collective`, and returns whether it keeps its row.
    pub fn keeps(&mut self, collective: &Collective, fabric: &Fabric) -> bool {
        let is_kept = self.shown.insert((collective.iteration, collective.tag.0))
            || self.listed < budget(fabric) / SHARDS as u64;
        let count = if is_kept {
            &mut self.listed
        } else {
            self.unlisted.entry(collective.tag.0).or_default()
        };
        *count = count.saturating_add(1);
        is_kept
    }
}

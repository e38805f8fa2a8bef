//! Limits the rows of slices that failed without being sent. One failure fails all that wait for it, which may be
//! the rest of a job.

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::workload::Message;
use fabric_records::Via;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::collectives::Collective;
use super::slowdowns::Group;
use super::thinning::budget;
use crate::recorder::shards::SHARDS;

/// The metrics need only the counts of unsent slices, and a run's estimate of memory has room for few of their rows.
const MAX_LISTED: u64 = 1 << 14;

/// The unsent slices of one shard that have failed.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Failures {
    listed: u64,
    /// The iterations and tags that have a row. The metrics need one for each, to see that it never ended.
    shown: FxHashSet<(u64, u32)>,
    /// How many have no row.
    pub unlisted: FxHashMap<(Group, Via), u64>,
}

impl Failures {
    /// Counts a failed slice of a `collective`, and returns whether it keeps its row.
    pub fn keeps(
        &mut self,
        (src, slice): (NodeId, &Message),
        collective: &Collective,
        fabric: &Fabric,
    ) -> bool {
        let is_kept = self.shown.insert((collective.iteration, collective.tag.0))
            || self.listed < budget(fabric).min(MAX_LISTED) / SHARDS as u64;
        let count = if is_kept {
            &mut self.listed
        } else {
            let decade = Group::decade_of(slice.bytes.0);
            let group = Group { load: collective.load, tag: slice.tag.0, decade };
            let is_local = fabric.topology.share_domain(src, slice.dst);
            let via = if is_local { Via::ScaleUp } else { Via::Network };
            self.unlisted.entry((group, via)).or_default()
        };
        *count = count.saturating_add(1);
        is_kept
    }
}

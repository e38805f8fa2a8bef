//! The totals that a condensed run keeps for each QP, in place of a record for each slice.

use std::ops::Range;

use fabric_model::Fabric;
use fabric_model::ids::MessageId;
use fabric_model::record::Slices;
use fabric_model::units::Duration;
use fabric_model::workload::launch_of;
use serde::{Deserialize, Serialize};

/// The slices of one record were posted within this time, so that a timeline can place them.
const MAX_SPAN: Duration = Duration::from_millis(20);

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// The message ids of the collective that `open` belongs to.
    ids: Range<u64>,
    /// The slices that have been acknowledged and are in no record yet.
    pub open: Option<Slices>,
}

impl Tally {
    /// Counts some `new` slices, and returns the earlier ones if the two cannot share a record.
    #[inline]
    pub fn add(&mut self, new: Slices, fabric: &Fabric) -> Option<Slices> {
        let id @ MessageId(number) = new.first.id;
        if !self.ids.contains(&number) {
            let launch = launch_of(&fabric.loads, id).expect("a slice belongs to a collective");
            self.ids = launch.first_id.0..launch.first_id.0 + launch.plan.ids();
        } else if let Some(open) = &mut self.open
            && new.posting.start < open.posting.start + MAX_SPAN
        {
            open.add(&new);
            return None;
        }
        self.open.replace(new)
    }
}

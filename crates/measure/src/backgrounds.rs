//! Tells apart the `[[background]]` loads that have the same tag, by the ids of their messages.

use fabric_model::Fabric;
use fabric_model::workload::LoadKind;

/// A run's background loads. Their ids are interleaved: in each stride of ids, every load has a
/// block of one id for each of its hosts.
#[derive(Default)]
pub struct Backgrounds {
    /// The first id of each load, in rising order.
    first_ids: Vec<u64>,
    stride: u64,
}

impl Backgrounds {
    /// Without the run's `fabric` the stride is not known, so no message is given to any load.
    pub fn of(fabric: Option<&Fabric>) -> Self {
        let mut all = Self::default();
        for load in fabric.iter().flat_map(|fabric| fabric.loads.iter()) {
            if let LoadKind::Background(plan) = &load.kind {
                all.first_ids.push(load.first_id.0);
                all.stride = plan.id_stride;
            }
        }
        all
    }

    /// The first id of the background load that made a message, if one did.
    pub fn owner(&self, id: u64) -> Option<u64> {
        let first = *self.first_ids.first()?;
        let in_first_stride = first + id.checked_sub(first)?.checked_rem(self.stride)?;
        self.first_ids.iter().copied().rfind(|&first_id| first_id <= in_first_stride)
    }
}

//! The most that each priority group (PG) has held, which switches call its watermarks.

use super::SharedBuffer;
use crate::ids::{PortId, PrioritySet};
use crate::record::{PortTotals, PriorityTotals};
use crate::switch::port_priority_table::PgId;
use crate::units::Bytes;

impl SharedBuffer {
    /// Notes that a PG has put more into its headroom.
    pub(super) fn observe_headroom(&mut self, ingress: PgId) {
        let peak = &mut self.headroom_peaks[ingress];
        *peak = self.pgs[ingress].in_headroom().max(*peak);
    }

    /// Adds the watermarks of the PGs of `port` to the port's totals.
    pub fn complete(&self, port: PortId, totals: &mut PortTotals) {
        for priority in PrioritySet::ALL.iter() {
            let shared = self.pgs[(port, priority)].pool_peak;
            let headroom = self.headroom_peaks[(port, priority)];
            if shared + headroom > Bytes::ZERO {
                let totals = PriorityTotals::find_or_add(&mut totals.by_priority, priority);
                totals.peak_shared = shared;
                totals.peak_headroom = headroom;
            }
        }
    }
}

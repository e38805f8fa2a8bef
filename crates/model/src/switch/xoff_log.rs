//! Records which egress queues held a priority group's packets when the switch paused it. That shows
//! which queues set a pause off, as opposed to those that only kept it going.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Switch;
use super::port_priority_table::PgId;
use crate::context::Context;
use crate::record::{Event, PortGroup};

/// The ports that were last recorded for each PG. Most XOFFs of one PG have the same, and get no record.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct XoffLog(BTreeMap<PgId, Groups>);

type Groups = SmallVec<[PortGroup; 2]>;

impl Switch {
    /// Decides to send XOFF for a PG, unless it is pausing already.
    #[cold]
    pub(super) fn pause(&mut self, pg @ (port, priority): PgId, cx: &mut Context<'_>) {
        if self.ports[port.index()].is_pausing(priority) {
            return;
        }
        self.ports[port.index()].set_pausing(priority, true);
        self.pausing_pgs += 1;
        let mut fed = Groups::new();
        for egress in self.queues.ports_holding(pg) {
            match fed.last_mut().filter(|it| egress.0 - it.first.0 <= PortGroup::MAX_SPREAD) {
                Some(group) => group.insert(egress),
                None => fed.push(PortGroup::only(egress)),
            }
        }
        let last = self.xoff_log.0.entry(pg).or_default();
        if *last != fed {
            for &egress in &fed {
                cx.record(Event::XoffSent { port, priority, egress });
            }
            *last = fed;
        }
    }
}

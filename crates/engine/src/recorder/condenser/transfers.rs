//! The totals of a connection's slices, which show what used each path at each time.

use fabric_model::ids::NodeId;
use fabric_model::record::Slices;
use fabric_model::units::{Duration, Time};
use fabric_records::{Real, TransferRow, Via};
use serde::{Deserialize, Serialize};

use super::turns::Turns;
use crate::recorder::lookups::Lookup;

/// Beyond a table's budget, a transfer may span this long, and twice as long after each further eighth of it.
const FIRST_MAX_SPAN: Duration = Duration::from_millis(10);

/// Returns for how long a transfer takes in further collectives, in a run that has so many `transfers`.
pub(super) fn max_span(transfers: u64, budget: u64) -> Option<Duration> {
    let doublings = (transfers.checked_sub(budget)? / (budget / 8)).min(24);
    Some(Duration::from_picos(FIRST_MAX_SPAN.as_picos() << doublings))
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Transfer {
    pub src: NodeId,
    pub slices: Slices,
    pub acked: Time,
    /// The sum of the slices' slowdowns.
    pub slowdowns: f64,
    pub uses_network: bool,
    pub series: u64,
    /// The place of its first collective in the series.
    pub place: u64,
    pub turns: Turns,
    /// The first id of its last collective.
    pub last_id: u64,
    /// How often routes had changed when each slice started, and when it was acknowledged.
    pub routes: (u32, u32),
}

impl Transfer {
    /// Takes in the `later` slices of the same connection and series, unless they need a row of their own.
    #[inline]
    pub fn absorb(&mut self, later: &Self, max_span: Option<Duration>) -> bool {
        let is_soon = |span| later.slices.posting.start <= self.slices.posting.start + span;
        let place = later.place.checked_sub(self.place).filter(|_| self.routes == later.routes);
        let turns = place.and_then(|place| match self.turns.has(place) {
            true => Some(self.turns),
            false if max_span.is_some_and(is_soon) => self.turns.with(place),
            false => None,
        });
        let Some(turns) = turns else { return false };
        self.slices.add(&later.slices);
        self.acked = later.acked;
        self.slowdowns += later.slowdowns;
        self.turns = turns;
        self.last_id = self.last_id.max(later.last_id);
        true
    }

    /// Returns the key by which the transfers that are open at the end of a run are sorted.
    pub fn order(&self) -> (Time, NodeId) {
        (self.acked, self.src)
    }

    pub fn row(&self, lookup: &mut Lookup<'_>) -> TransferRow {
        let Slices { first, count, posting, delivered, .. } = self.slices;
        TransferRow {
            id: first.id.0,
            last_id: self.last_id.max(first.id.0),
            src: self.src.0,
            dst: first.dst.0,
            priority: first.priority.into(),
            tag: lookup.tag(first.tag),
            connection: lookup.experiment.fabric.qp_number(self.src, posting.qp),
            sequence: posting.sequence,
            via: if self.uses_network { Via::Network } else { Via::ScaleUp },
            slices: count,
            bytes: first.bytes.0,
            start_ns: posting.start.as_nanos(),
            delivered_ns: delivered.as_nanos(),
            acked_ns: self.acked.as_nanos(),
            // The low bits would not compress.
            slowdown: Real(f64::from((self.slowdowns / count.max(1) as f64) as f32)),
            pattern: Some(self.turns.pattern),
            period: Some(self.turns.period),
        }
    }
}

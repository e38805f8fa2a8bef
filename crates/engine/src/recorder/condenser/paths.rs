//! Thins the records of paths, once a run has very many.
//!
//! The share of time paused needs only the first and the last time at which a connection used a port,
//! between two changes of routes. Those records are kept.

use fabric_model::ids::NodeId;
use fabric_model::record::{Event, PathUse, Record};
use fabric_model::units::Time;
use serde::{Deserialize, Serialize};

/// The latest use of each port that one connection has used.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct UsedPorts(Vec<LatestUse>);

#[derive(Serialize, Deserialize)]
struct LatestUse {
    at: Time,
    node: NodeId,
    used: PathUse,
    routes: (u32, u32),
    is_kept: bool,
}

impl LatestUse {
    fn unless_kept(&self) -> Option<Record> {
        let event = Event::PathUsed(self.used);
        (!self.is_kept).then_some(Record { at: self.at, node: self.node, event })
    }
}

impl UsedPorts {
    /// Notes the `record` of a use under these `routes`. Returns an earlier record that has turned out
    /// to be the last under its routes, and whether this one must be kept.
    pub fn note(
        &mut self,
        &Record { at, node, .. }: &Record,
        used: PathUse,
        routes: (u32, u32),
    ) -> (Option<Record>, bool) {
        let mut new = LatestUse { at, node, used, routes, is_kept: true };
        let is_same = |it: &&mut LatestUse| {
            (it.node, it.used.ingress, it.used.egress) == (node, used.ingress, used.egress)
        };
        let Some(latest) = self.0.iter_mut().find(is_same) else {
            self.0.reserve_exact(1);
            self.0.push(new);
            return (None, true);
        };
        new.is_kept = latest.routes != routes;
        let earlier = std::mem::replace(latest, new);
        (earlier.unless_kept().filter(|_| latest.is_kept), latest.is_kept)
    }

    /// Takes the last records that have not been kept yet.
    pub fn drain(&mut self) -> impl Iterator<Item = Record> {
        self.0.drain(..).filter_map(|latest| latest.unless_kept())
    }
}

//! Thins the records of paths, once a run has very many.
//!
//! The share of time paused needs only the first and the last time at which a connection used a port,
//! between two changes of routes. Those records are kept.

use fabric_model::ids::NodeId;
use fabric_model::record::{Event, PathUse, PortGroup, Record};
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
    /// Those of its ports that no later record has, as [`ports_of`] gives them.
    ports: u128,
    routes: (u32, u32),
    is_kept: bool,
}

impl LatestUse {
    fn unless_kept(&self) -> Option<Record> {
        let event = Event::PathUsed(self.used);
        (!self.is_kept).then_some(Record { at: self.at, node: self.node, event })
    }
}

/// Returns which two blocks of ports a record's ingress and egress ports are in, and a bit for each of its ports.
fn ports_of(used: &PathUse) -> ([u16; 2], u128) {
    let groups = [used.ingress, used.egress];
    let [ingress, egress] =
        groups.map(|it| u128::from((it.more << 1 | 1) << (it.first.0 % PortGroup::MAX_SPREAD)));
    (groups.map(|it| it.first.0 / PortGroup::MAX_SPREAD), ingress << u64::BITS | egress)
}

impl UsedPorts {
    /// Notes the `record` of a use under these `routes`, and returns whether it must be kept. Calls `keep` with
    /// each earlier record that has turned out to be a port's last under its routes.
    pub fn note(
        &mut self,
        &Record { at, node, .. }: &Record,
        used: PathUse,
        routes: (u32, u32),
        mut keep: impl FnMut(Record),
    ) -> bool {
        let (blocks, ports) = ports_of(&used);
        let (mut first_of, mut last_of) = (ports, ports);
        self.0.retain_mut(|earlier| {
            let shared = earlier.ports & ports;
            if earlier.node != node || shared == 0 || ports_of(&earlier.used).0 != blocks {
                return true;
            }
            if earlier.routes == routes {
                first_of &= !shared;
            } else if let Some(record) = earlier.unless_kept() {
                keep(record);
                earlier.is_kept = true;
            }
            if earlier.routes == routes && earlier.used.until > used.until {
                last_of &= !shared;
            } else {
                earlier.ports &= !shared;
            }
            earlier.ports != 0
        });
        let is_kept = first_of != 0;
        if last_of != 0 {
            self.0.reserve_exact(1);
            self.0.push(LatestUse { at, node, used, ports: last_of, routes, is_kept });
        }
        is_kept
    }

    /// Takes the last records that have not been kept yet.
    pub fn drain(&mut self) -> impl Iterator<Item = Record> {
        self.0.drain(..).filter_map(|latest| latest.unless_kept())
    }
}

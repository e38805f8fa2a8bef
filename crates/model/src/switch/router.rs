//! A switch's routes as links fail and return, by a small link-state protocol.
//!
//! Link-state advertisements (LSAs) spread at the speed of the links, but each switch goes on using
//! its old forwarding table until it has reconverged. Meanwhile a switch whose next hop has failed
//! sends packets to any other neighbour, which may send them back. That is how transient loops
//! arise, and with them PFC deadlocks.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::control::Lsa;
use crate::ids::{NodeId, PortId};
use crate::random::Random;
use crate::topology::{Outages, Routes, Topology};
use crate::units::Time;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Router {
    /// The forwarding table that ordinary packets follow. After a fault it is out of date for a
    /// while.
    installed: Routes,
    /// How often `installed` has been replaced.
    revision: u64,
    /// When `installed` is next to be replaced by `current`.
    install_at: Time,
    /// The forwarding table for the fabric without any fault.
    configured: Box<Routes>,
    /// The newest LSA from each switch, including this one.
    lsas: BTreeMap<NodeId, Lsa>,
    /// The forwarding table for the fabric as the LSAs describe it. It is computed when first
    /// needed.
    current: Option<Box<Routes>>,
    escape: Option<Box<Routes>>,
    lsas_made: u64,
    random: Random,
}

impl Router {
    pub fn new(id: NodeId, topology: &Topology, seed: u64) -> Self {
        let configured = Routes::of(id, topology);
        Self {
            installed: configured.clone(),
            revision: 0,
            install_at: Time::NEVER,
            configured: Box::new(configured),
            lsas: BTreeMap::new(),
            current: None,
            escape: None,
            lsas_made: 0,
            random: Random::new(seed, "router", id.0.into()),
        }
    }

    /// Prefetches the installed table, if that is worth it for so many `lookups`.
    pub fn prefetch_for(&self, lookups: usize) {
        self.installed.prefetch_for(lookups);
    }

    /// Returns the table that ordinary packets follow.
    pub fn installed(&self) -> &Routes {
        &self.installed
    }

    /// Returns the equal-cost ports towards `host` in the installed table.
    ///
    /// If `host` is unreachable, these are the configured ports. Its packets then travel as far as
    /// the failure and are dropped there, and not on some healthy switch.
    #[inline(always)]
    pub fn ports_to<'a>(&'a self, host: NodeId, topology: &'a Topology) -> &'a [PortId] {
        match self.installed.ports_to(host, topology) {
            [] => self.configured.ports_to(host, topology),
            ports => ports,
        }
    }

    /// Returns the ports towards `host` for the escape class. Those routes have no cyclic buffer
    /// dependency, and they follow every LSA at once.
    pub fn escape_ports_to<'a>(&'a mut self, host: NodeId, cx: &Context<'a>) -> &'a [PortId] {
        let topology = &cx.fabric.topology;
        if !self.can_reach(host, cx) {
            return self.configured.ports_to(host, topology);
        }
        let build = || Routes::up_down(cx.node, topology, &outages(&self.lsas, topology));
        self.escape.get_or_insert_with(|| Box::new(build())).ports_to(host, topology)
    }

    /// Whether the newest LSAs show a path to `host`, or to the one switch that it is attached to.
    pub fn can_reach(&mut self, host: NodeId, cx: &Context<'_>) -> bool {
        !self.current(cx).ports_to(host, &cx.fabric.topology).is_empty()
    }

    pub fn lsas(&self) -> impl Iterator<Item = &Lsa> {
        self.lsas.values()
    }

    /// Makes this switch's LSA, unless it would only repeat the last one. A switch that has
    /// restarted has forgotten its last one, and so always makes a new one.
    pub fn originate_lsa(&mut self, lost: Vec<NodeId>, cx: &Context<'_>) -> Option<Lsa> {
        if self.lsas.get(&cx.node).is_some_and(|last| last.lost == lost) {
            return None;
        }
        self.lsas_made += 1;
        Some(Lsa { origin: cx.node, version: (cx.now, self.lsas_made), lost })
    }

    /// Stores an LSA, and returns whether it is new and so should be flooded further.
    pub fn learn(&mut self, lsa: &Lsa, cx: &Context<'_>) -> bool {
        if self.lsas.get(&lsa.origin).is_some_and(|known| known.version >= lsa.version) {
            return false;
        }
        if self.lost_by(lsa.origin) != lsa.lost {
            self.current = None;
            self.escape = None;
            if self.install_at == Time::NEVER {
                let share = 0.5 + self.random.unit() / 2.0;
                self.install_at = cx.now + cx.fabric.settings.routing.reconvergence.scaled(share);
            }
        }
        self.lsas.insert(lsa.origin, lsa.clone());
        true
    }

    /// Returns a number that changes whenever the answers of [`Self::ports_to`] may.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn install_at(&self) -> Time {
        self.install_at
    }

    pub fn install(&mut self, cx: &Context<'_>) {
        self.installed = self.current(cx).clone();
        self.revision += 1;
        self.install_at = Time::NEVER;
    }

    /// Forgets all LSAs, because a switch restarts with only its configured routes.
    pub fn crash(&mut self) {
        self.lsas.clear();
        self.current = None;
        self.escape = None;
        self.install_at = Time::NEVER;
        self.installed = Routes::clone(&self.configured);
        self.revision += 1;
    }

    fn lost_by(&self, switch: NodeId) -> &[NodeId] {
        self.lsas.get(&switch).map_or(&[], |lsa| &lsa.lost)
    }

    fn current(&mut self, cx: &Context<'_>) -> &Routes {
        let topology = &cx.fabric.topology;
        let build = || Routes::around(cx.node, topology, &outages(&self.lsas, topology));
        self.current.get_or_insert_with(|| Box::new(build()))
    }
}

fn outages(lsas: &BTreeMap<NodeId, Lsa>, topology: &Topology) -> Outages {
    let pairs = lsas.values().flat_map(|lsa| lsa.lost.iter().map(|&peer| (lsa.origin, peer)));
    Outages::between(pairs, topology)
}

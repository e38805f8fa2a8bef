//! A switch's routes as links fail and return: a small link-state protocol.
//!
//! News spreads at the speed of the links, but each switch goes on using its old table for a while.
//! Meanwhile one whose way is blocked sends packets to any other neighbour, which may well send
//! them back. That is how loops arise.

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
    /// What packets follow.
    installed: Routes,
    /// When `installed` is next to catch up with the adverts.
    install_at: Time,
    /// For the fabric as it was built.
    configured: Routes,
    /// The newest from each switch, this one included.
    lsas: BTreeMap<NodeId, Lsa>,
    /// For the fabric as the adverts have it, worked out when first needed.
    current: Option<Routes>,
    escape: Option<Routes>,
    lsas_made: u64,
    random: Random,
}

impl Router {
    pub fn new(id: NodeId, topology: &Topology, seed: u64) -> Self {
        let configured = Routes::of(id, topology);
        Self {
            installed: configured.clone(),
            install_at: Time::NEVER,
            configured,
            lsas: BTreeMap::new(),
            current: None,
            escape: None,
            lsas_made: 0,
            random: Random::new(seed, "router", id.0.into()),
        }
    }

    /// The ports by which `host` is believed to be nearest.
    ///
    /// For a host that is out of reach these are the original ones. Its packets then go as far as
    /// the failure, and are dropped there and not on some healthy switch.
    #[inline(always)]
    pub fn ports_to<'a>(&'a self, host: NodeId, topology: &'a Topology) -> &'a [PortId] {
        match self.installed.ports_to(host, topology) {
            [] => self.configured.ports_to(host, topology),
            ports => ports,
        }
    }

    /// The ports for the escape class, whose routes make no cycle. They are never stale.
    pub fn escape_ports_to<'a>(&'a mut self, host: NodeId, cx: &Context<'a>) -> &'a [PortId] {
        let topology = &cx.fabric.topology;
        if !self.can_reach(host, cx) {
            return self.configured.ports_to(host, topology);
        }
        let build = || Routes::up_then_down(cx.node, topology, &outages(&self.lsas, topology));
        self.escape.get_or_insert_with(build).ports_to(host, topology)
    }

    /// Whether, by the latest news, some path leads to `host` or to the one switch that it is on.
    pub fn can_reach(&mut self, host: NodeId, cx: &Context<'_>) -> bool {
        !self.current(cx).ports_to(host, &cx.fabric.topology).is_empty()
    }

    pub fn lsas(&self) -> impl Iterator<Item = &Lsa> {
        self.lsas.values()
    }

    /// Makes this switch's advert, unless it would only repeat the last. One that has restarted
    /// does not know what it last said, and so always speaks.
    pub fn originate_lsa(&mut self, lost: Vec<NodeId>, cx: &Context<'_>) -> Option<Lsa> {
        if self.lsas.get(&cx.node).is_some_and(|last| last.lost == lost) {
            return None;
        }
        self.lsas_made += 1;
        Some(Lsa { origin: cx.node, version: (cx.now, self.lsas_made), lost })
    }

    /// Takes in an advert, and says whether it is news that should be passed on.
    pub fn learn(&mut self, lsa: &Lsa, cx: &Context<'_>) -> bool {
        if self.lsas.get(&lsa.origin).is_some_and(|known| known.version >= lsa.version) {
            return false;
        }
        if self.lost_by(lsa.origin) != lsa.lost {
            (self.current, self.escape) = (None, None);
            if self.install_at == Time::NEVER {
                let share = 0.5 + self.random.unit() / 2.0;
                self.install_at = cx.now + cx.fabric.settings.routing.reconvergence.scaled(share);
            }
        }
        self.lsas.insert(lsa.origin, lsa.clone());
        true
    }

    pub fn install_at(&self) -> Time {
        self.install_at
    }

    pub fn install(&mut self, cx: &Context<'_>) {
        self.installed = self.current(cx).clone();
        self.install_at = Time::NEVER;
    }

    /// A switch starts again from the routes of its configuration.
    pub fn crash(&mut self) {
        self.lsas.clear();
        (self.current, self.escape, self.install_at) = (None, None, Time::NEVER);
        self.installed = self.configured.clone();
    }

    fn lost_by(&self, switch: NodeId) -> &[NodeId] {
        self.lsas.get(&switch).map_or(&[], |lsa| &lsa.lost)
    }

    fn current(&mut self, cx: &Context<'_>) -> &Routes {
        let topology = &cx.fabric.topology;
        let build = || Routes::around(cx.node, topology, &outages(&self.lsas, topology));
        self.current.get_or_insert_with(build)
    }
}

fn outages(lsas: &BTreeMap<NodeId, Lsa>, topology: &Topology) -> Outages {
    let pairs = lsas.values().flat_map(|lsa| lsa.lost.iter().map(|&peer| (lsa.origin, peer)));
    Outages::between(pairs, topology)
}

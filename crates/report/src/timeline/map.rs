//! The fabric as it is drawn. On a large one, neighbouring nodes share a place.

use std::collections::{BTreeMap, BTreeSet};

use fabric_records::{Records, Tier};
use rustc_hash::FxHashMap;
use serde::Serialize;

const MAX_SWITCH_PLACES_PER_TIER: usize = 64;
const MAX_HOST_PLACES: usize = 2_048;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Map {
    places: Vec<Place>,
    /// The pairs of switches' places that any link joins.
    links: BTreeSet<(usize, usize)>,
    #[serde(skip)]
    place_of: FxHashMap<u32, usize>,
    #[serde(skip)]
    peer_of: FxHashMap<(u32, u16), u32>,
}

/// Its tier from the hosts' 0, its first and last node, how many it has, and for hosts the place
/// of their leaf. There are thousands, so they are written without names.
#[derive(Clone, Debug, Serialize)]
struct Place(usize, u32, u32, usize, Option<usize>);

impl Map {
    pub fn of(records: &Records) -> Self {
        let peers = records.ports.iter().map(|port| ((port.node, port.port), port.peer));
        let mut map = Self { peer_of: peers.collect(), ..Self::default() };
        let mut tiers = BTreeMap::<Tier, Vec<u32>>::new();
        records.nodes.iter().for_each(|row| tiers.entry(row.tier).or_default().push(row.node));
        let hosts = tiers.remove(&Tier::Host).unwrap_or_default();
        for (tier, switches) in tiers {
            let per_place = switches.len().div_ceil(MAX_SWITCH_PLACES_PER_TIER);
            map.add(tier, switches, per_place, None);
        }
        let ends = |(&(node, _), &peer)| Some((map.place(node)?, map.place(peer)?));
        map.links = map.peer_of.iter().filter_map(ends).filter(|(a, b)| a < b).collect();

        let per_place = hosts.len().div_ceil(MAX_HOST_PLACES);
        let mut racks = BTreeMap::<_, Vec<u32>>::new();
        for host in hosts {
            let leaf = map.peer(host, 1).and_then(|leaf| map.place(leaf));
            racks.entry(leaf).or_default().push(host);
        }
        racks.into_iter().for_each(|(leaf, hosts)| map.add(Tier::Host, hosts, per_place, leaf));
        map
    }

    fn add(&mut self, tier: Tier, mut nodes: Vec<u32>, per_place: usize, leaf: Option<usize>) {
        nodes.sort_unstable();
        for together in nodes.chunks(per_place) {
            self.place_of.extend(together.iter().map(|&node| (node, self.places.len())));
            let (first, last) = (together[0], together[together.len() - 1]);
            self.places.push(Place(tier as usize, first, last, together.len(), leaf));
        }
    }

    pub fn place(&self, node: u32) -> Option<usize> {
        self.place_of.get(&node).copied()
    }

    pub fn peer(&self, node: u32, port: u16) -> Option<u32> {
        self.peer_of.get(&(node, port)).copied()
    }

    pub fn tier_at(&self, place: usize) -> Tier {
        Tier::ALL[self.places[place].0]
    }

    pub fn tier(&self, node: u32) -> Option<Tier> {
        self.place(node).map(|place| self.tier_at(place))
    }

    pub fn switch_places(&self) -> usize {
        self.places.partition_point(|place| place.0 != Tier::Host as usize)
    }

    /// Such as "leaf 2048" or "host 3".
    pub fn name(&self, node: u32) -> String {
        format!("{} {node}", self.tier(node).map_or("node", Tier::title))
    }
}
